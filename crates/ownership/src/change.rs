//! Every way in which a disk record can change.
//!
//! A request for a change may be delayed for any time, and may arrive twice. So each change that a
//! copy requests names what it expects to find in the record, using values that are never reused:
//! an epoch, a move's id or a copy's id. A controller's change that arrives twice may be applied
//! twice, but it never gives one copy two roles.

use serde::{Deserialize, Serialize};

use crate::attachments::{AttachMode, AttachmentNumber};
use crate::backups::BackupChange;
use crate::ids::{CopyId, DiskId, Epoch, HostName, MoveId, Position};
use crate::io_limits::IoLimits;
use crate::memory::{LastStop, Reliance};
use crate::provisioning::Provisioning;
use crate::record::{CopyLocation, Difference, KeepReason, Mode, Move, MoveStats};
use crate::revert::RevertChange;
use crate::runs::{Process, RunId, RunName};

/// One change to a [`crate::DiskRecord`], which [`crate::DiskRecord::apply`] carries out or
/// refuses.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    // The changes that a copy requests for itself.
    /// The owner takes the next epoch. It does so at start-up, after a cutover that got no
    /// response, and in order to carry on without its sync standby.
    Claim {
        /// The owner's copy.
        copy: CopyId,
        /// The epoch that the record must be at.
        from: Epoch,
        /// Whether acknowledged writes that were not flushed may be gone. This ends the write
        /// session.
        lost_writes: bool,
        /// The size of the copy's image. Only the first claim stores it, which an import relies on.
        size_bytes: u64,
    },
    /// A move's destination takes the next epoch, after it has received the cutover.
    Commit {
        /// The destination's copy.
        copy: CopyId,
        /// The epoch that the cutover named, which the record must be at.
        from: Epoch,
        /// The move that this completes.
        id: MoveId,
        /// The statistics to store with the move's outcome.
        move_stats: MoveStats,
    },
    /// An in-sync standby that has fenced the owner takes the next epoch.
    Failover {
        /// The standby's copy.
        copy: CopyId,
        /// The epoch that the standby has fenced, which the record must be at.
        from: Epoch,
        /// The promotion that this completes.
        id: MoveId,
        /// Whether acknowledged writes that were not flushed may be gone. This ends the write
        /// session.
        lost_writes: bool,
    },
    /// A copy that was rebuilt from the standby's recovery point takes the next epoch.
    PromoteRebuilt {
        /// The rebuilt copy.
        copy: CopyId,
        /// The epoch that the standby had fenced, which the record must be at.
        from: Epoch,
    },
    /// The owner marks its sync standby, or that standby's enrolled replacement, as in sync.
    MarkInSync {
        /// The owner's copy.
        copy: CopyId,
        /// The standby's copy.
        standby: CopyId,
        /// A position that the standby durably holds. The record must be at this position's epoch.
        from: Position,
    },
    /// A host reports that it has deleted a discarded copy, which removes the copy from the record.
    Release {
        /// The deleted copy.
        copy: CopyId,
    },

    // The changes that a controller decides on.
    /// Starts or queues a move. The disk must not have another one, unless that is a background move.
    /// A background move is withdrawn, and the new move may take over its destination's copy.
    StartMove(Move),
    /// Takes a move out of the queue, so that its source starts to send.
    Admit(MoveId),
    /// Gives a move another destination, and puts it back in the queue.
    Redirect {
        /// The move to redirect.
        id: MoveId,
        /// The new destination. If it is the standby, the move becomes a promotion.
        to: CopyLocation,
    },
    /// Lets a held move go on to its handoff. This activates a background move.
    ReleaseHold(MoveId),
    /// Changes a move's rate limit.
    SetLimit {
        /// The move to limit.
        id: MoveId,
        /// The new limit, or `None` to remove it.
        bytes_per_second: Option<u64>,
    },
    /// Ends a move on request. The disk stays with its owner.
    Abort(MoveId),
    /// Ends a move that cannot be completed. The disk stays with its owner.
    Fail {
        /// The move that has failed.
        id: MoveId,
        /// The explanation that operators see.
        reason: String,
    },
    /// Gives the disk a standby. It must not have one yet.
    AddStandby {
        /// The standby's new copy.
        location: CopyLocation,
        /// Whether guests' writes are to wait for the standby.
        mode: Mode,
    },
    /// Discards the standby and any replacement for it. This is refused during a promotion.
    RemoveStandby,
    /// Starts, changes or cancels the seeding of a replacement for the standby.
    RehomeStandby(Option<CopyLocation>),
    /// Makes the replacement the standby, and retires the old standby. This is refused if the replacement
    /// differs from the owner, or if only the old standby is in sync.
    ReplaceStandby {
        /// The replacement's copy.
        with: CopyId,
    },
    /// Stores the result of a verification.
    Verified {
        /// The replicas in which it found no difference.
        equal: Vec<CopyId>,
        /// The differences that it found.
        found: Vec<Difference>,
    },
    /// Lets a retired copy's host delete it. This is refused for a copy that is kept.
    Discard {
        /// The retired copy.
        copy: CopyId,
    },
    /// Retires a copy that may hold flushed writes which the owner lacks, and keeps it until an
    /// operator discards it. The record need not name the copy yet.
    Keep {
        /// The copy to keep.
        location: CopyLocation,
        /// The epoch of the copy's newest writes.
        owned: Epoch,
        /// Why the copy may hold writes that the owner lacks.
        reason: KeepReason,
        /// If the copy has a role in the disk, a new copy with this id takes that role on the same
        /// host. A new replica is then seeded. A new owner has no data, so the disk is unavailable.
        replacement: CopyId,
    },
    /// Lets a kept copy's host delete it. Only an operator may order this.
    DiscardKept {
        /// The kept copy.
        copy: CopyId,
    },
    /// Makes the disk larger. This is refused during any move but a background move.
    Grow {
        /// The new size, which must not be smaller than the current one.
        size_bytes: u64,
    },
    /// Attaches the disk to a host. The mode says what happens to attachments on other hosts.
    Attach(HostName, AttachMode),
    /// Fences the host's attachments, if it has any, and removes its socket. A successor ends with its holder.
    Detach(HostName),
    /// Deletes the disk. This ends its move and its attachments, and discards every copy that is
    /// not kept.
    Delete,
    /// Turns a background move into an ordinary one, which is still held.
    Activate(MoveId),
    /// Ends a move that gives way to something else. The disk stays with its owner.
    Withdraw {
        /// The move to end.
        id: MoveId,
        /// The explanation that operators see.
        reason: String,
    },
    /// Starts or changes the seeding of a replacement for the standby, in the background.
    PrepareReplacement(CopyLocation),
    /// Turns a background replacement into an ordinary one.
    ActivateReplacement,
    /// Sets [`crate::DiskRecord::protected_with`]. An empty list takes the disk out of its unit.
    ProtectWith(Vec<DiskId>),
    /// Sets or clears the label of the disk's VM. This is refused during any move but a background
    /// move, because the moves of one VM are planned together.
    SetVm(Option<String>),
    /// Replaces the limits on guests' I/O.
    SetIoLimits(IoLimits),
    /// Begins, ends or forgets a backup.
    Backup(BackupChange),
    /// Fences the host's attachment, if it has one. The host keeps its socket, so that a guest which
    /// still runs there gets errors and does not hang.
    Fence(HostName),
    /// Activates the standby's replacement, and records that an operator has asked for it.
    OrderReplacement,
    /// Asks the owner to make guests wait for the replacement of its sync standby too.
    EnrollReplacement {
        /// The replacement's copy.
        copy: CopyId,
    },
    /// Makes the replacement the standby, whatever it lacks. This is for a standby whose host has been
    /// removed, and for a cluster whose version cannot enroll a replacement.
    AbandonStandby {
        /// The replacement's copy.
        with: CopyId,
    },
    /// Takes back the discard of a retired copy that its host has not deleted yet.
    Spare {
        /// The retired copy.
        copy: CopyId,
    },
    /// Lets a sync standby that has just been removed keep its stream, until it is dismissed.
    Await {
        /// The retired standby.
        copy: CopyId,
    },
    /// Ends the stream to a retired standby, because guests no longer wait for it.
    Dismiss {
        /// The retired standby.
        copy: CopyId,
    },
    /// Records that no copy uses the imported file in place any more.
    EndImport,
    /// Adds a successor on the host, for memory that was saved from this run. The run must be the holder's
    /// latest, and its process must have gone.
    Resume(HostName, RunName),
    /// Makes the successor the holder, and fences the former one. It changes nothing if that has been done.
    HandOver {
        /// The run whose guest has stopped for good, which must be the holder's latest.
        from: Option<RunId>,
        /// The successor that has that guest's memory.
        to: AttachmentNumber,
    },
    /// Follows the making of a successor, and lets that take memory from any run, on an operator's word.
    TrustMemory,

    // The changes that an attachment's host requests.
    /// Gives an attachment to a process. The host vouches that the earlier runs have ended.
    Bind {
        /// The attachment's host.
        host: HostName,
        /// The run that begins, as [`crate::Attachments::entry`] has named it.
        run: RunId,
        /// The process that has connected.
        process: Process,
    },
    /// Says that a run's process has exited, and that its connections have closed.
    EndRun {
        /// The attachment's host.
        host: HostName,
        /// The run that has ended.
        run: RunId,
    },

    // The changes of a disk's provisioning.
    /// Sets the provisioning, on an operator's order.
    Provision(Provisioning),
    /// Makes a disk thick while it is being imported, because its file was preallocated.
    ImportThick {
        /// The disk's first copy.
        copy: CopyId,
    },

    /// Sets [`crate::Standby::is_excused`].
    ExcuseStandby(bool),
    /// Sets [`crate::DiskRecord::abandoned`].
    SetAbandoned(Vec<HostName>),
    /// Sets [`crate::DiskRecord::told_size_bytes`], or clears it if the guest knows the disk's size.
    NoteToldSize {
        /// The holder's host.
        host: HostName,
        /// The size that its guest has been told.
        size_bytes: u64,
    },
    /// What an agent of version 11 may send in place of [`Change::EndRun`].
    EndRunAfterStops {
        /// The run's host.
        host: HostName,
        /// The run that has ended.
        run: RunId,
        /// Nothing reads this.
        outdated_stops: Vec<u64>,
    },
    /// Like [`Change::TrustMemory`], for memory of an earlier run after which nothing has written. No operator has
    /// vouched for it, so it is still refused if its guest has run on.
    TrustEarlierRun,
    /// Like [`Change::EndRun`], for a run that has had a guest on vhost-user.
    EndRunAt {
        /// The run's host.
        host: HostName,
        /// The run that has ended.
        run: RunId,
        /// Where its guest was last seen.
        last_stop: LastStop,
    },
    /// Sets [`crate::DiskRecord::reliance`].
    NoteReliance {
        /// The holder's host.
        host: HostName,
        /// The holder's latest run.
        run: RunId,
        /// What its guest may rely on.
        reliance: Reliance,
    },
    /// Takes, deletes or adopts a snapshot.
    Snapshot(crate::SnapshotChange),
    /// Takes the disk back to a snapshot.
    Revert(RevertChange),
}

impl Change {
    /// Returns the copy that requests this change, if a copy does. Only that
    /// copy's host is allowed to send the request.
    pub fn requesting_copy(&self) -> Option<CopyId> {
        match self {
            Self::Claim { copy, .. }
            | Self::Commit { copy, .. }
            | Self::Failover { copy, .. }
            | Self::PromoteRebuilt { copy, .. }
            | Self::MarkInSync { copy, .. }
            | Self::ImportThick { copy }
            | Self::Revert(RevertChange::End { copy, .. })
            | Self::Release { copy } => Some(*copy),
            _ => None,
        }
    }

    /// Returns the host that requests this change for one of its attachments. No other may send it.
    pub fn requesting_host(&self) -> Option<&HostName> {
        match self {
            Self::Bind { host, .. }
            | Self::EndRun { host, .. }
            | Self::EndRunAfterStops { host, .. }
            | Self::EndRunAt { host, .. }
            | Self::NoteReliance { host, .. }
            | Self::NoteToldSize { host, .. } => Some(host),
            _ => None,
        }
    }

    /// Returns the epoch that the requesting copy wins if this change is applied, if it wins any.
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
