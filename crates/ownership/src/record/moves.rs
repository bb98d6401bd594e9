//! A move as the disk record lists it, and the ways in which it can end.

use serde::{Deserialize, Serialize};

use super::{CopyLocation, UnixSeconds};
use crate::ids::{CopyId, MoveId};

/// A request to pass a disk's ownership to a copy on another host. A move whose destination is the
/// disk's standby is a *promotion*.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// The move's id.
    pub id: MoveId,
    /// The destination. For a promotion, this is the standby's own location.
    pub to: CopyLocation,
    /// The id that the old owner's data gets if it becomes the standby, as it does after a
    /// promotion.
    pub successor: CopyId,
    /// Whether the controller has let the move start. Until then the move is queued. A promotion that
    /// may not fail over is admitted only once the standby has been compared with the owner.
    pub admitted: bool,
    /// Whether the move must stop short of its handoff. `--hold` sets this, and releasing the hold
    /// clears it for good.
    pub held: bool,
    /// Whether an in-sync standby may take the disk from an owner that is silent.
    pub may_fail_over: bool,
    /// Whether the move was admitted as a promotion, and then redirected. It cannot go back to the
    /// standby, because a delayed commit from its first try would then match the record again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_left_standby: bool,
    /// The operator's rate limit for this move, if there is one.
    pub limit_bytes_per_second: Option<u64>,
    /// How long the move may be without its peer before it fails. `--give-up` sets this.
    pub give_up_seconds: u64,
    /// The id of the evacuation that started this move, if one did.
    pub evacuation: Option<String>,
    /// The move's priority. Among the moves that share a link, the one with the lowest rank goes
    /// first.
    pub rank: u64,
    /// When the move was requested.
    pub started_at: UnixSeconds,
    /// Whether the move only copies ahead, for an evacuation that is being prepared. Such a move is
    /// always held. It uses only what other streams leave of links and drives, never slows the guest,
    /// and gives way to any other move of its disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub background: bool,
    /// Whether the move brings a disk back to a host that an evacuation took it from.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_return: bool,
    /// Whether the move takes a disk from its home, for a rollout that will bring it back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_round_trip: bool,
    /// Whether an operator has asked for the move and named no destination, so that another may be chosen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_go_elsewhere: bool,
}

impl Move {
    /// Returns whether the disk is likely to go back to the copy that this move retires.
    pub fn may_be_returned(&self) -> bool {
        self.is_round_trip || (self.evacuation.is_some() && !self.is_return)
    }
}

/// How a move ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// The destination owns the disk.
    Completed(MoveStats),
    /// The move was called off. There is a cause unless the abort itself was requested.
    Aborted(Option<String>),
    /// The move could not be completed, for this reason.
    Failed(String),
    /// The move gave way to something else, for this reason. Unlike an abort, that does not
    /// mean that the disk should stay where it is.
    Withdrawn(String),
}

/// The statistics of one move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveStats {
    /// The number of passes that the source has made over the disk's dirty blocks.
    pub passes: u64,
    /// The number of bytes that the source has sent to the destination.
    pub bytes_sent: u64,
    /// How long the handoff paused the guest.
    pub pause_micros: u64,
}

impl MoveStats {
    /// Combines two reports about the same move. Each figure only rises, so the higher is the
    /// newer.
    #[must_use]
    pub fn higher(self, other: Self) -> Self {
        Self {
            passes: self.passes.max(other.passes),
            bytes_sent: self.bytes_sent.max(other.bytes_sent),
            pause_micros: self.pause_micros.max(other.pause_micros),
        }
    }
}
