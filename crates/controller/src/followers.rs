//! What the leader knows of the other controllers, and a follower of the hosts that cannot reach the leader.
//!
//! Controllers are not stored in the registry. But each follower checks several times a second that
//! it can reach the leader, and gives its address and its version as it does so.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ownership::HostName;
use tidewater_version::Version;
use tokio::time::Instant;

/// Carries the address of the follower that asks for `/healthz`. The response has it once for each follower.
pub(crate) const FOLLOWER_HEADER: &str = "tidewater-follower";

/// A follower that has been silent for this long is forgotten, as a host is found to be down.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// The version of each follower, and when it was last heard, by its address.
#[derive(Debug, Default)]
pub(crate) struct Followers(Mutex<BTreeMap<String, (Version, Instant)>>);

impl Followers {
    /// Records that the follower at `address` has just been heard.
    pub(crate) fn hear(&self, address: &str, version: Version) {
        let mut followers = self.0.lock();
        followers.retain(|_, (_, heard_at)| heard_at.elapsed() < FORGOTTEN_AFTER);
        followers.insert(address.to_owned(), (version, Instant::now()));
    }

    /// Returns the version of each follower that was heard lately.
    pub(crate) fn versions(&self) -> BTreeMap<String, Version> {
        let followers = self.0.lock();
        (followers.iter())
            .filter(|(_, (_, heard_at))| heard_at.elapsed() < FORGOTTEN_AFTER)
            .map(|(address, (version, _))| (address.clone(), *version))
            .collect()
    }
}

/// A few of the hosts whose reports this controller has lately had no leader to pass on to.
#[derive(Debug, Default)]
pub(crate) struct StrandedHosts(Mutex<BTreeMap<HostName, Instant>>);

impl StrandedHosts {
    /// This keeps a complaint small. One host is evidence enough.
    const KEPT_MAX: usize = 32;

    /// Records that a report of `host` has just been turned away.
    pub(crate) fn add(&self, host: HostName) {
        let mut hosts = self.0.lock();
        hosts.retain(|_, heard_at| heard_at.elapsed() < FORGOTTEN_AFTER);
        if hosts.len() < Self::KEPT_MAX || hosts.contains_key(&host) {
            hosts.insert(host, Instant::now());
        }
    }

    /// Returns the names of those hosts, with spaces between them.
    pub(crate) fn names(&self) -> String {
        let hosts = self.0.lock();
        let recent = (hosts.iter()).filter(|(_, heard_at)| heard_at.elapsed() < FORGOTTEN_AFTER);
        Vec::from_iter(recent.map(|(host, _)| host.as_str())).join(" ")
    }
}
