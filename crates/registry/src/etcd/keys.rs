//! Where the registry's keys lie among etcd's, which other programs may share.

const ENTRIES: &str = "tidewater/entries/";
pub(super) const LEADER: &[u8] = b"tidewater/leader";

pub(super) fn encode(key: &str) -> Vec<u8> {
    [ENTRIES, key].concat().into_bytes()
}

pub(super) fn decode(key: &[u8]) -> String {
    String::from_utf8_lossy(key.strip_prefix(ENTRIES.as_bytes()).unwrap_or(key)).into_owned()
}

/// A key above all that start with `prefix`, and below any other: no UTF-8 has the byte 0xff.
pub(super) fn end_of(prefix: &str) -> Vec<u8> {
    let mut end = encode(prefix);
    end.push(0xff);
    end
}
