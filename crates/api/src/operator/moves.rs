//! Moves, each of which copies a disk to another host and then hands ownership over.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, MoveId};
use utoipa::{IntoParams, ToSchema};

use super::slowness::Bottleneck;

/// The move of one disk to another host, and its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Move {
    /// The id by which the move is shown, completed or aborted.
    #[schema(value_type = String)]
    pub id: MoveId,
    /// The disk that moves.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The source host.
    #[schema(value_type = String)]
    pub from: HostName,
    /// The destination host.
    #[schema(value_type = String)]
    pub to: HostName,
    /// How far the move has got, or how it ended.
    pub state: MoveState,
    /// How many passes the move has made over the disk.
    pub passes: u64,
    /// All that the move has sent, across restarts. It trails a little while the move is under way.
    pub bytes_sent: u64,
    /// How much is left to send, at most. Blocks that the destination has in an old copy are not sent.
    pub bytes_remaining: u64,
    /// Whether the source has not reported to the leader, so that more may have been sent and less may be left.
    #[serde(default)]
    pub is_unheard: bool,
    /// How long the guest waited for the handoff. It is 0 until the handoff.
    pub pause_ms: f64,
    /// Why it failed, or what is in its way now.
    pub error: Option<String>,
    /// Whether the move stays `ready` until it is completed or aborted.
    pub held: bool,
    /// Whether the move only copies ahead for its evacuation, at the lowest priority.
    #[serde(default)]
    pub background: bool,
    /// The move's rate limit.
    pub limit_bytes_per_second: Option<u64>,
    /// How fast the move sends.
    pub copy_bytes_per_second: u64,
    /// How fast the guest makes new data for the move to send.
    pub dirty_bytes_per_second: u64,
    /// The share of the last second in which the guest was under backpressure, from 0 to 1.
    pub throttled: f64,
    /// An estimate of the time left. There is one only while the move is measured to come closer to its end.
    pub seconds_left: Option<f64>,
    /// What it is waiting for.
    pub waiting: Option<String>,
    /// What keeps the move from being faster, if it is trying to copy and that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limited_by: Option<Bottleneck>,
    /// The VM label of the disk.
    pub vm: Option<String>,
    /// The evacuation that the move is part of.
    pub evacuation: Option<String>,
    /// When the move was started or queued.
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    /// When the move ended.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    /// The disk in equal slices, and how much of each is left, from 0 to 255. Not in lists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub dirty_map: Vec<u8>,
}

/// How far a move has got, or how it ended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum MoveState {
    /// The move waits to be admitted by its evacuation, or for the comparison of the standby that it goes to.
    Queued,
    /// The source is sending the disk's existing data.
    Copying,
    /// The source is sending the guest's writes as they happen, and prepares for the handoff.
    Mirroring,
    /// The destination has caught up, and the move is held until it is told to hand over.
    Ready,
    /// The handoff is under way.
    Switching,
    /// The destination owns the disk.
    Completed,
    /// The move was called off, and did not hand the disk over.
    Aborted,
    /// The move gave up, and did not hand the disk over.
    Failed,
}

impl MoveState {
    /// Whether the move has ended.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Completed | Self::Aborted | Self::Failed)
    }
}

/// The query that narrows a list of moves.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MoveFilter {
    /// Only moves of this disk.
    #[param(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    /// Only moves from or to this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Only moves that are part of this evacuation.
    pub evacuation: Option<String>,
    /// Only moves under way, or only those that have ended.
    pub active: Option<bool>,
}

/// A request to move a disk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartMove {
    /// The disk to move.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The destination host. If it is left out, the controller chooses one.
    #[schema(value_type = Option<String>)]
    pub to: Option<HostName>,
    /// A rate limit for the move.
    pub limit_bytes_per_second: Option<u64>,
    /// Whether the move stays `ready` until it is completed or aborted.
    #[serde(default)]
    pub hold: bool,
    /// How long it may be without its peer before it fails. The default is 600.
    pub give_up_seconds: Option<u64>,
}
