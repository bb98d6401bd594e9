//! What the leader knows of the other controllers.
//!
//! Controllers are not stored in the registry. But each follower checks several times a second that
//! it can reach the leader, and gives its address and its version as it does so.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_version::Version;
use tokio::time::Instant;

/// Carries the address of the follower that asks for `/healthz`.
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
