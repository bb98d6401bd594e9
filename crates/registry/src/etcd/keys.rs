//! The mapping from the registry's keys to etcd's. A prefix lets other programs share the cluster.

const ENTRIES: &str = "tidewater/entries/";
pub(super) const LEADER: &[u8] = b"tidewater/leader";
/// A candidate that cannot reach the leader writes this key.
pub(super) const COMPLAINT: &[u8] = b"tidewater/complaint";
/// The name of the store's current run.
pub(super) const RUN: &[u8] = b"tidewater/run";
/// This key exists while a client is waiting for another to vouch for the run.
pub(super) const QUESTION: &[u8] = b"tidewater/run-question";
/// A random name that the members' guards store. An etcd that was made anew has another, even if it has the old ids.
pub(super) const LINEAGE: &[u8] = b"tidewater/lineage";
/// This key never exists. Deleting it takes a commit, and changes nothing.
pub(super) const NOTHING: &[u8] = b"tidewater/nothing";

pub(super) fn encode(key: &str) -> Vec<u8> {
    [ENTRIES, key].concat().into_bytes()
}

pub(super) fn decode(key: &[u8]) -> String {
    String::from_utf8_lossy(key.strip_prefix(ENTRIES.as_bytes()).unwrap_or(key)).into_owned()
}

/// Returns the exclusive end of the range of keys that start with `prefix`. Appending 0xff gives
/// that, because the byte never occurs in UTF-8.
pub(super) fn end_of(prefix: &str) -> Vec<u8> {
    let mut end = encode(prefix);
    end.push(0xff);
    end
}
