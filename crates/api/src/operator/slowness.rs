//! Why guests and moves are no faster than they are.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
pub use tidewater_waits::{BottleneckKind, Cause};
use utoipa::{IntoParams, ToSchema};

use super::moves::Move;

/// What a disk's guests have asked and waited for in a recent period of two seconds, as their own hosts saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskLoad {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The host that owns it.
    #[schema(value_type = String)]
    pub owner: HostName,
    /// The hosts on which guests had requests.
    #[schema(value_type = Vec<String>)]
    pub guest_hosts: Vec<HostName>,
    /// The hosts of the owner or of guests whose figures are missing.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<HostName>,
    /// The period's number. It starts again with each leader.
    pub period: u64,
    /// The reads that have succeeded.
    pub reads_per_second: f64,
    /// The writes and trims that have succeeded.
    pub writes_per_second: f64,
    /// The flushes that have succeeded.
    pub flushes_per_second: f64,
    /// The data that they carried.
    pub bytes_per_second: u64,
    /// How many requests were still waiting at the period's end.
    pub waiting: u64,
    /// The mean latency, if there were requests. Those that were still waiting count with their age, unless that
    /// would lower it.
    pub mean_seconds: Option<f64>,
    /// The longest latency or age.
    pub longest_seconds: Option<f64>,
    /// Each cause's share of the time that requests have waited, from 0 to 1. The causes are `drive`, `path`,
    /// `standby`, `limit`, `move`, `uplink`, `rack_cap`, `owner` and `unknown`.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub causes: BTreeMap<Cause, f64>,
}

/// What keeps a move from being faster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bottleneck {
    /// One of `limit`, `uplink`, `rack_cap`, `source_drive`, `destination_drive`, `path`, `processor`, `guest_writes`
    /// and `turn`.
    #[schema(value_type = String)]
    pub kind: BottleneckKind,
    /// The host or the rack, or `SOURCE to DESTINATION` for a path.
    pub at: Option<String>,
}

/// The moves and new standbys that one kind of bottleneck limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SharedBottleneck {
    /// As in a move's `limited_by`.
    #[schema(value_type = String)]
    pub kind: BottleneckKind,
    /// Up to three of its places, those with the most left to send.
    pub at: Vec<String>,
    /// How many more places there are.
    pub elsewhere: u64,
    /// How many copies it limits.
    pub copies: u64,
    /// How much they have left to send.
    pub bytes_remaining: u64,
}

/// The query that chooses what [`Top`] lists.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TopFilter {
    /// What the disks are ranked by. The default is `latency`.
    #[param(inline)]
    pub by: Option<TopOrder>,
    /// How many disks to list, and how many moves. The default is 20, and the maximum 1,000.
    pub limit: Option<usize>,
    /// Only the disks that are owned or used on this host, and the moves from or to it.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
}

/// What disks are ranked by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TopOrder {
    /// The mean latency.
    #[default]
    Latency,
    /// The requests in a second.
    Iops,
    /// The bytes in a second.
    Bandwidth,
}

/// The slowest or the busiest disks, and what limits the moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Top {
    /// How many disks had requests.
    pub busy_disks: u64,
    /// Their requests that have succeeded.
    pub requests_per_second: f64,
    /// The data that those carried.
    pub bytes_per_second: u64,
    /// How many hosts' figures are missing.
    pub unheard_hosts: u64,
    /// The first of the busy disks.
    pub disks: Vec<DiskLoad>,
    /// How many moves are queued or under way.
    pub active_moves: u64,
    /// What limits them, with the most important first.
    pub limited_by: Vec<SharedBottleneck>,
    /// Those with the most left to send. Moves that wait for their turn come last.
    pub moves: Vec<Move>,
}

fn describe(kind: BottleneckKind, at: &str, formatter: &mut fmt::Formatter) -> fmt::Result {
    match kind {
        BottleneckKind::Limit => write!(formatter, "its own --limit"),
        BottleneckKind::Uplink => write!(formatter, "the uplink of {at}"),
        BottleneckKind::RackCap => write!(formatter, "the cap of rack {at}"),
        BottleneckKind::SourceDrive => write!(formatter, "the source's drive on {at}"),
        BottleneckKind::DestinationDrive => write!(formatter, "the destination's drive on {at}"),
        BottleneckKind::Path => write!(formatter, "the path from {at}"),
        BottleneckKind::Processor => write!(formatter, "the processors of {at}"),
        BottleneckKind::GuestWrites => write!(formatter, "the guest's writes"),
        BottleneckKind::Turn => write!(formatter, "the wait for its turn"),
    }
}

/// The words follow "limited by".
impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        describe(self.kind, self.at.as_deref().unwrap_or_default(), formatter)
    }
}

impl fmt::Display for SharedBottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut at = self.at.join(", ");
        if self.elsewhere > 0 {
            at += &format!(" and {} more", self.elsewhere);
        }
        describe(self.kind, &at, formatter)?;
        let noun = if self.copies == 1 { "copy" } else { "copies" };
        write!(formatter, " ({} {noun})", self.copies)
    }
}
