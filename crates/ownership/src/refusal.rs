//! Why a record would not take a change.

use crate::attachments::{ATTACHED_MAX, AttachmentNumber};
use crate::ids::{CopyId, Epoch, HostName, MoveId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the disk has been deleted")]
    Deleted,
    #[error("the disk is still being created; try again shortly")]
    Uninitialized,
    #[error("the disk is at epoch {now}, not {expected}")]
    Epoch { expected: Epoch, now: Epoch },
    #[error("copy {0} does not have that role in the disk")]
    Copy(CopyId),
    #[error("copy {0} may hold flushed writes that the owner lacks, so it is kept")]
    Kept(CopyId),
    #[error("move {0} is under way; wait for it, or end it with `tidewater move abort {0}`")]
    Moving(MoveId),
    #[error("move {0} has ended")]
    MoveEnded(MoveId),
    #[error("move {0} may not hand over yet")]
    Held(MoveId),
    #[error("{0} already holds a copy of the disk; choose another host")]
    Occupied(HostName),
    #[error("the disk already has a standby, on {0}; remove that one first")]
    HasStandby(HostName),
    #[error("the disk has no standby; add one with `tidewater standby add`")]
    NoStandby,
    #[error("the standby is not in sync, so it may lack flushed writes")]
    OutOfSync,
    #[error("a disk can only grow, and this one has {0} bytes")]
    Shrink(u64),
    #[error("the disk is attached to {ATTACHED_MAX} hosts; free one with `tidewater disk detach`")]
    Attachments,
    #[error(
        "it is attached to {0}, and only one guest may write. Detach it there first, or pass \
         --migrating for a live migration, or --force to fence the guest on {0}"
    )]
    AttachedElsewhere(HostName),
    #[error("attachment {0} has been fenced")]
    Fenced(AttachmentNumber),
}

pub(crate) fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}
