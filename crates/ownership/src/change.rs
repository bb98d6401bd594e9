//! Every way in which a record can change.
//!
//! A change may be delayed for any time, and may arrive twice. So each that a copy asks for names
//! what it expects to find, in terms that never recur: an epoch, a move or a copy. A controller's
//! order that arrives twice may be obeyed twice, but never gives one copy two parts.

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachMode, AttachmentNumber, Attachments};
use crate::ids::{CopyId, Epoch, HostName, MoveId, Position};
use crate::record::{CopyLocation, KeepReason, Mode, Move, MoveStats};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    // What a copy asks for itself.
    /// The owner takes the next epoch: at start-up, after a "go" that went unanswered, and to
    /// carry on without its sync standby. `lost_writes` admits that unflushed ones may be gone.
    Claim {
        copy: CopyId,
        from: Epoch,
        lost_writes: bool,
        size_bytes: u64,
    },
    /// The destination takes the next epoch, after "go".
    Commit {
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        #[serde(rename = "tally")]
        move_stats: MoveStats,
    },
    /// An in-sync standby that has fenced `from` takes the next epoch.
    #[serde(rename = "Seize")]
    Failover {
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        lost_writes: bool,
    },
    /// A rebuilt copy takes the next epoch, with the point of a standby that has fenced `from`.
    #[serde(rename = "Supplant")]
    PromoteRebuilt {
        copy: CopyId,
        from: Epoch,
    },
    /// The owner lists its sync standby as in sync.
    #[serde(rename = "Enrol")]
    MarkInSync {
        copy: CopyId,
        standby: CopyId,
        from: Position,
    },
    /// A discarded copy has been deleted.
    Release {
        copy: CopyId,
    },
    /// A migrating guest is about to write for the first time, so the owner has every older
    /// attachment fenced.
    TakeOver {
        copy: CopyId,
        attachment: AttachmentNumber,
    },

    // What a controller decides.
    StartMove(Move),
    Admit(MoveId),
    /// Sends a move elsewhere, and back to the queue.
    Redirect {
        id: MoveId,
        to: CopyLocation,
    },
    #[serde(rename = "LetGo")]
    ReleaseHold(MoveId),
    SetLimit {
        id: MoveId,
        bytes_per_second: Option<u64>,
    },
    Abort(MoveId),
    Fail {
        id: MoveId,
        reason: String,
    },
    AddStandby {
        #[serde(rename = "holder")]
        location: CopyLocation,
        mode: Mode,
    },
    RemoveStandby,
    /// Starts, changes or cancels the seeding of a replacement for the standby.
    RehomeStandby(Option<CopyLocation>),
    ReplaceStandby {
        with: CopyId,
    },
    /// Has the owner's host make this copy from the standby.
    Rebuild {
        copy: CopyId,
    },
    /// Retires a standby or a move's destination that can take no stream any more. A new copy with
    /// the id `replacement` takes its part, on the same host.
    Reseed {
        #[serde(rename = "holder")]
        location: CopyLocation,
        replacement: CopyId,
    },
    /// Lets its host delete a retired copy. This is refused for a copy that is kept.
    Discard {
        copy: CopyId,
    },
    /// Retires a copy that may hold flushed writes which the owner lacks, and keeps it until an
    /// operator discards it. The record need not name the copy yet.
    Keep {
        #[serde(rename = "holder")]
        location: CopyLocation,
        /// The epoch of the copy's newest writes.
        owned: Epoch,
        reason: KeepReason,
        /// If the copy has a part in the disk, a new copy with this id takes it, on the same host.
        /// A replica is then seeded again. An owner is missing, so the disk is unavailable.
        replacement: CopyId,
    },
    /// An operator's order to delete a copy that is kept.
    DiscardKept {
        copy: CopyId,
    },
    Grow {
        size_bytes: u64,
    },
    Attach(HostName, AttachMode),
    Detach(HostName),
    /// Brings a record that was restored from a backup up to the attachments that a copy stored.
    AdoptAttachments(Attachments),
    Delete,
    /// Brings a record that was restored from a backup up to what a copy has won since.
    Adopt {
        owner: CopyLocation,
        epoch: Epoch,
        #[serde(rename = "unbroken_since")]
        no_loss_since: Epoch,
        size_bytes: u64,
    },
}

impl Change {
    /// The copy that asks for this. Only its host may; all other changes are a controller's.
    pub fn requesting_copy(&self) -> Option<CopyId> {
        match self {
            Self::Claim { copy, .. }
            | Self::Commit { copy, .. }
            | Self::Failover { copy, .. }
            | Self::PromoteRebuilt { copy, .. }
            | Self::MarkInSync { copy, .. }
            | Self::TakeOver { copy, .. }
            | Self::Release { copy } => Some(*copy),
            _ => None,
        }
    }

    /// The epoch that this would win.
    pub fn target_epoch(&self) -> Option<Epoch> {
        match self {
            Self::Claim { from, .. }
            | Self::Commit { from, .. }
            | Self::Failover { from, .. }
            | Self::PromoteRebuilt { from, .. } => Some(from.next()),
            _ => None,
        }
    }
}
