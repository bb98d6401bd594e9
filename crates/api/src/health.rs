//! What agents measure of their drives and of the paths to their peers, and what the leader makes of it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskId, DriveId, HostName};

/// How many samples a [`Spread`] covers. An agent takes at most one a second.
pub const SAMPLES: usize = 6;
/// A drive whose service time is below this is so fast that the figure changes no verdict.
const PROMPT_MICROS: u32 = 400;
/// The most entries that count in each list of a [`Health`]. A host has a few dozen peers.
const ENTRIES_MAX: usize = 256;

/// One host's measurements. An idle host that is well has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The drives that have been measured. A report that leaves out unchanged copies lists them only if some
    /// are not prompt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<DriveHealth>,
    /// The paths from this host that have lately lost packets or kept data waiting.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub paths: Vec<PathHealth>,
    /// The most that has lately been delivered over all paths together, if any is in use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_bytes_per_second: Option<u64>,
    /// Whether some other path has lately carried enough to show that it loses nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_sound_path: bool,
    /// The destinations of moves that this host has been asked to reach for its guests, and could not.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unreached: BTreeSet<HostName>,
    /// The guests on this host that cannot reach their disks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outages: Vec<Outage>,
    /// The last [`Receipt::verdicts`](crate::agent::Receipt::verdicts), from which a new leader takes them over.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub verdicts: Vec<SlowVerdict>,
}

/// The range of the last [`SAMPLES`] of a figure, without the lowest and the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    /// Nearly all samples were at least this high.
    pub low: u32,
    /// Nearly none was higher than this.
    pub high: u32,
}

/// How fast one drive works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveHealth {
    /// The drive, unless the host has only its data directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drive: Option<DriveId>,
    /// Whether it is a hard disk, and so is compared only with others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spins: bool,
    /// The time for which it was busy, for each request and each 256 KiB. Unlike latency, this does not rise
    /// with the length of its queue.
    pub service_micros: Spread,
}

/// How well this host's data reaches one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathHealth {
    /// The other end.
    pub peer: HostName,
    /// How many of a thousand packets had to be sent again.
    pub lost_per_mille: Spread,
    /// For how much of the time the network kept data waiting that the peer had room for.
    pub held_percent: Spread,
    /// The most that has lately been delivered.
    pub bytes_per_second: u64,
    /// Whether a stream has found the peer too slow to wait for. The leader adds this from the rest of the report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_late: bool,
}

/// Says that a guest's host cannot reach the owner of its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// The disk.
    pub disk: DiskId,
    /// The host that is being tried.
    pub owner: HostName,
    /// How long ago the first try failed.
    pub seconds: u64,
}

/// A drive or a path of the host that reports on it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HostPart {
    /// As in [`DriveHealth::drive`].
    Drive(Option<DriveId>),
    /// The path to this peer.
    Path(HostName),
}

/// What was found to be far worse than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symptom {
    /// As in [`DriveHealth::service_micros`].
    ServiceMicros(u32),
    /// As in [`PathHealth::lost_per_mille`].
    LostPerMille(u32),
    /// As in [`PathHealth::bytes_per_second`].
    BytesPerSecond(u64),
    /// As in [`PathHealth::is_late`].
    Lateness,
}

/// The leader's finding that a drive or a path is slow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowVerdict {
    /// What is slow.
    pub part: HostPart,
    /// How that showed.
    pub symptom: Symptom,
    /// How often it has become slow again soon after it seemed well.
    pub relapses: u8,
}

impl Health {
    /// Whether there is nothing to say.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Leaves out what only a full report has.
    pub fn abridge(&mut self) {
        if (self.drives.iter()).all(|it| it.service_micros.high < PROMPT_MICROS) {
            self.drives.clear();
        }
    }

    /// Bounds what one host can make the leader keep.
    pub fn truncate(&mut self) {
        self.drives.truncate(ENTRIES_MAX);
        self.paths.truncate(ENTRIES_MAX);
        self.outages.truncate(ENTRIES_MAX);
        self.verdicts.truncate(ENTRIES_MAX);
        while self.unreached.len() > ENTRIES_MAX {
            self.unreached.pop_last();
        }
    }
}
