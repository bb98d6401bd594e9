//! The reasons for which a disk record refuses a change.

use crate::attachments::AttachmentNumber;
use crate::ids::{BackupName, CopyId, Epoch, HostName, MoveId};
use crate::runs::Process;

/// Why [`crate::DiskRecord::apply`] refused a change. Operators see these messages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The disk is deleted, and the change is not about one of its retired copies.
    #[error("the disk has been deleted")]
    Deleted,
    /// The disk's first copy has not claimed an epoch yet.
    #[error("the disk is still being created; try again shortly")]
    Uninitialized,
    /// The change does not fit the record's epoch, usually because another request won first.
    #[error("the disk is at epoch {now}, not {expected}")]
    Epoch {
        /// The epoch that the change named.
        expected: Epoch,
        /// The record's epoch.
        now: Epoch,
    },
    /// The change needs this copy to have a role that it does not have.
    #[error("copy {0} does not have that role in the disk")]
    Copy(CopyId),
    /// The change would discard or reuse a copy that is kept for an operator.
    #[error("copy {0} may hold flushed writes that the owner lacks, so it is kept")]
    Kept(CopyId),
    /// The change would lead to the disk being served from this host's copy, which differs.
    #[error(
        "a verification found that the copy on {0} differs from the owner. `tidewater alerts` says \
         what to do"
    )]
    Differs(HostName),
    /// The change must wait until this move has ended.
    #[error("move {0} is under way; wait for it, or end it with `tidewater move abort {0}`")]
    Moving(MoveId),
    /// The change is about a move that is not the disk's current one.
    #[error("move {0} has ended")]
    MoveEnded(MoveId),
    /// The move is queued or held, or does not allow a failover.
    #[error("move {0} may not hand over yet")]
    Held(MoveId),
    /// This host already has a live copy of the disk, or the new copy's id is in use.
    #[error("{0} already holds a copy of the disk; choose another host")]
    Occupied(HostName),
    /// The disk already has a standby, which is on this host.
    #[error("the disk already has a standby, on {0}; remove that one first")]
    HasStandby(HostName),
    /// The change needs a standby, and the disk has none.
    #[error("the disk has no standby; add one with `tidewater standby add`")]
    NoStandby,
    /// The change needs a standby that is marked as in sync.
    #[error("the standby is not in sync, so it may lack flushed writes")]
    OutOfSync,
    /// The requested size is below the disk's current size, which is this many bytes.
    #[error("a disk can only grow, and this one has {0} bytes")]
    Shrink(u64),
    /// No number is left for another attachment.
    #[error("the disk has used up the numbers of its attachments; copy it to a new disk")]
    Attachments,
    /// An exclusive attachment was requested while the disk is attached to this other host.
    #[error(
        "it is attached to {0}, and only one guest may write. Detach it there first, or pass \
         --successor for a live migration, or --force to fence the guest on {0}"
    )]
    AttachedElsewhere(HostName),
    /// A backup of this name is open.
    #[error(
        "its backup {0} is open; end that one with `tidewater backup end`, or use another name"
    )]
    BackupOpen(BackupName),
    /// The record lists as many backups as it may, and none of them can be forgotten.
    #[error("it has too many open backups; end one with `tidewater backup end`")]
    Backups,
    /// The change is about a backup that is not listed, or that is in another state.
    #[error("the backup has been abandoned or replaced, or has not begun yet")]
    NoBackup,
    /// A snapshot of this name has been taken.
    #[error(
        "it has a snapshot {0} already; delete that with `tidewater snapshot delete`, or use another name"
    )]
    SnapshotExists(crate::SnapshotName),
    /// The record lists as many snapshots as it may.
    #[error(
        "it has the most snapshots that a disk may have, which is {}; delete one with `tidewater snapshot delete`",
        crate::SNAPSHOTS_MAX
    )]
    Snapshots,
    /// The change is about a snapshot that is not listed, or that is in another state.
    #[error("the snapshot has been deleted or replaced meanwhile")]
    NoSnapshot,
    /// The disk is being reverted.
    #[error("it is being reverted to a snapshot; try again once that has ended")]
    Reverting,
    /// The disk may be half reverted, and waits for an operator.
    #[error(
        "it may be half reverted. Revert it again, or take it as it is with `tidewater snapshot revert --abandon`"
    )]
    RevertHalted,
    /// The change is about a revert that is over, or that another has replaced.
    #[error("its revert has ended or been replaced meanwhile")]
    NoRevert,
    /// A backup or a snapshot is about to take its instant.
    #[error("a backup or a snapshot of it is being taken; try again shortly")]
    InstantDue,
    /// The record is provisional.
    #[error("it is not known which snapshots it has until a copy serves it again")]
    SnapshotsInDoubt,
    /// The change is about an attachment that has ended.
    #[error("attachment {0} has been fenced or replaced")]
    Fenced(AttachmentNumber),
    /// The request is from before there were handovers.
    #[error(
        "a migration now takes two steps. Attach the destination with `tidewater disk attach \
         --successor`, and once the migration has succeeded, run `tidewater disk handover` before you \
         detach the source"
    )]
    Migrating,
    /// A successor was requested for a disk that has no holder.
    #[error("no guest holds it, so there is none to succeed. Attach it without a flag")]
    NoHolder,
    /// A process has connected on a host, or to an export, that has no attachment.
    #[error("that attachment to {0} has ended. `tidewater disk attach` makes another")]
    NotAttached(HostName),
    /// The change needs this process to have gone.
    #[error("{1} on {0} is using it. Stop that first")]
    Running(HostName, Process),
    /// A new process has connected while this host waits for a handover.
    #[error(
        "a successor on {0} is waiting for it, so no other guest may start. Run `tidewater disk \
         handover`, or end the successor with `tidewater disk attach --force` for the holder's host"
    )]
    HasSuccessor(HostName),
    /// The run that was to begin is not later than the attachment's latest.
    #[error("another process has been given the attachment")]
    Superseded,
    /// The memory that was to go on is not that of the disk's latest run.
    #[error(
        "the guest's memory is not from the disk's latest run, so the disk may have changed under it. \
         Discard that memory, and boot the VM anew"
    )]
    OutdatedMemory,
    /// A new attachment was requested on a provisional record, which may lack the disk's latest ones.
    #[error(
        "its owner has not answered since the registry restarted, so it may be attached elsewhere. \
         Bring the owner back or promote the standby first"
    )]
    AttachmentsUnknown,
}

/// Returns `refusal` as an error unless `condition` holds.
pub(crate) fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}
