//! What an agent reports about its guests' recent requests.
//!
//! Time is cut into periods of [`PERIOD`] on the leader's clock, which agents know from their receipts. So the
//! figures of a guest's host and of its disk's owner cover the same time, and one can be taken from the other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_ownership::DiskId;
use tidewater_waits::Cause;
pub use tidewater_waits::PERIOD;

/// Returns the number of the period that is under way when the leader's clock shows `time`.
pub fn period_at(time: std::time::Duration) -> u64 {
    time.as_secs() / PERIOD.as_secs()
}

/// What has happened on a host in one period. It is in the first report after that period, unless it is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Activity {
    /// The period's number.
    pub period: u64,
    /// The disks that had requests from guests here, or at an owner here.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub disks: BTreeMap<DiskId, DiskActivity>,
    /// Whether some thread was waiting for a processor most of the time. That is measured only while disks are copied.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lacks_processors: Option<bool>,
    /// Whether the host has read some arriving copies slowly, so that others could go first.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_held_copies_back: bool,
}

/// One disk's part of an [`Activity`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskActivity {
    /// The requests of the guests on this host, if they had any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub guests: Option<GuestRequests>,
    /// The microseconds that any guest's requests have waited on this host, by cause.
    pub causes: BTreeMap<Cause, u64>,
}

/// The requests of one host's guests in one period. [`tidewater_waits::Period`] describes the fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are described there")]
pub struct GuestRequests {
    pub counts: [u64; 3],
    pub bytes: u64,
    pub waiting: u64,
    pub mean_micros: u64,
    pub longest_micros: u64,
    pub waited_micros: u64,
}
