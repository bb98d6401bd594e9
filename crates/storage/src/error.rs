//! The errors that this crate finds itself, as opposed to those that the operating system reports.
//!
//! The functions that find these errors also do I/O, so they return them inside an [`io::Error`].
//! Callers decide what to do by that error's kind, which [`VolumeError::kind`] chooses.

use std::io;
use std::path::PathBuf;

use tidewater_ownership::Sequence;
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN};

/// Why an operation on a copy failed. This converts to an [`io::Error`] with the same text.
#[derive(Debug, thiserror::Error)]
pub enum VolumeError {
    /// One of the copy's own files is damaged.
    #[error("corrupt metadata: {0}")]
    Corrupt(Corruption),
    /// The image does not exist, or is shorter than the disk.
    #[error("{} is missing, or has been cut short", image.display())]
    ImageMissing {
        /// The image's path.
        image: PathBuf,
    },
    /// The drive has failed a flush, for whichever file.
    #[error("the drive has failed a flush, and is stopped until its file system has been replayed")]
    DriveFailedFlush,
    /// A sync of this file has failed, though the drive has failed no flush.
    #[error("an earlier sync of the file has failed")]
    EarlierSyncFailed,
    /// A file was written by a newer version of Tidewater.
    #[error("the file `{}` has format {found}, and this version reads none after {FILE_FORMAT}. A newer \
         version has used it, so run that version again", file.display())]
    FormatTooNew {
        /// The file's name.
        file: PathBuf,
        /// The format that the file has.
        found: u32,
    },
    /// A file was written by a version of Tidewater whose format is no longer read.
    #[error("the file `{}` has format {found}, and this version reads none before {FILE_FORMAT_MIN}. Run \
         the version that wrote it, and move or copy the disks off this host", file.display())]
    FormatTooOld {
        /// The file's name.
        file: PathBuf,
        /// The format that the file has.
        found: u32,
    },
    /// The copy has been closed, so its files may no longer change.
    #[error("the copy has been closed")]
    Closed,
    /// An earlier failure of the image or the state file has stopped all writes to the copy.
    #[error("{failure}")]
    Failed {
        /// The description of the first failure.
        failure: String,
    },
    /// The path of an imported image is not absolute, or names no file.
    #[error("{} is not a resolved path of a file", path.display())]
    UnresolvedPath {
        /// The path that was given.
        path: PathBuf,
    },
    /// An imported image could not be locked.
    #[error("cannot lock {}: {cause}", image.display())]
    CannotLock {
        /// The image's path.
        image: PathBuf,
        /// Why the lock was not taken. This error has the same kind.
        cause: io::Error,
    },
    /// Another program holds an exclusive lock on an imported image.
    #[error("another program has locked it")]
    LockedByAnotherProgram,
    /// QEMU's locks show that it may write to or resize an imported image.
    #[error("QEMU has it open for writing")]
    OpenInQemu,
    /// Another copy's lock shows that the image has been imported already.
    #[error("it is the image of another Tidewater disk")]
    ImageOfAnotherDisk,
    /// Another process has the file open for writing, or was killed and still has writes in flight.
    #[error("an earlier process may still be writing to the file")]
    EarlierWriter,
    /// The log is missing, damaged or cut short, so the image may lack flushed writes.
    #[error(
        "the log is damaged, so the image may lack the writes that were flushed in its last seconds. \
         If no other copy is as new, copy that `image.raw` elsewhere and give it to `tidewater disk import`"
    )]
    LogDamaged,
    /// The log of the checksums can be neither written nor removed, so the image must not change.
    #[error("cannot store which checksums are about to change: {0}")]
    ChecksumLog(io::Error),
    /// The tracker has halted, and logs no more batches.
    #[error("change tracking has stopped")]
    TrackingStopped,
    /// The tracker's last attempt at its background work failed, so it admits no writes.
    #[error("{message}")]
    TrackerFault {
        /// The kind of the original error, which this error has too.
        kind: io::ErrorKind,
        /// The text of the original error.
        message: String,
    },
    /// An earlier write to the change index failed, and the log has not been rewritten yet.
    #[error("the change index could not be written")]
    ChangeIndexBroken,
    /// The sender asked for a checkpoint while the journal held unsealed writes.
    #[error("the sender began a checkpoint in the middle of a recovery point")]
    CheckpointInsidePoint,
    /// The writes of one recovery point are more than a standby's log may hold.
    #[error("the sender made a point too large to stage")]
    PointTooLarge {
        /// What the journal would hold with the refused write.
        bytes: u64,
    },
    /// A stream tried to write to a copy that has won an epoch.
    #[error("the copy has owned the disk, and takes no replicated writes")]
    NotReplica,
    /// A step of the replica failed, and the replica has not been reloaded since.
    #[error("the copy is recovering from an earlier error")]
    Recovering,
    /// A standby has dropped damaged files, which held writes of the stream that is running.
    #[error("the standby's staged writes were damaged, so it must be compared with the owner")]
    StagingDropped,
    /// A replica was sent the mark of a lost sector, for a block of which it has a version.
    #[error(
        "the owner has lost the block at byte {offset}, and this copy keeps what may be the last version of it. \
         Have the guest write that block, or else abort this move or remove this standby"
    )]
    HasLostBlock {
        /// Where the block starts in the disk.
        offset: u64,
    },
    /// A copy cannot read a block that it needs, and has not yet taken that for a bad sector.
    #[error(
        "the drive cannot read the block at byte {offset} of one of the copy's files. Nothing is given up unless that lasts"
    )]
    UnreadableForNow {
        /// Where the block starts in its file.
        offset: u64,
    },
    /// A standby cannot read its recovery point or its VM's common point, and no owner has come to give it another.
    #[error(
        "the drive cannot read the block at byte {offset} of a file with one of the standby's points, which is kept \
         until its owner is back. If neither that owner nor the drive can be repaired, `tidewater standby remove` \
         keeps the copy, and `tidewater disk recover --from` then reads its image, which may be incomplete"
    )]
    PointUnreadable {
        /// Where the block starts in its file.
        offset: u64,
    },
    /// A replica's write would use up the free space that its host must keep.
    #[error("No space left for this copy; it carries on once its host has room")]
    NoHeadroom {
        /// The space for the write, plus the space that must stay free.
        needed_bytes: u64,
        /// The free space on the file system.
        free_bytes: u64,
    },
    /// A write would change blocks that a snapshot or a pin needs, and that the drive has no room to save.
    #[error(
        "No space left for the old blocks of a snapshot or a common point; delete snapshots, or make other room on its host"
    )]
    NoRoomForOldBlocks,
    /// A copy is still in the file that an earlier version imported in place.
    #[error("it is still in {}, and is not served until that file has been copied to the agent's drive: {cause}. \
             The agent tries again. Leave the file alone, and remove the cause. Otherwise promote the disk's standby, \
             or import a copy of the file as a new disk", file.display())]
    NoOwnImage {
        /// The imported file.
        file: PathBuf,
        /// Why it has not been copied.
        cause: io::Error,
    },
    /// An imported file has no name left, and its copying has failed.
    #[error(
        "{0}. That file has been deleted. Do not stop this agent, which has the only copy of it"
    )]
    OnlyCopyIsOpen(io::Error),
    /// An owner cannot tell whether its standby has lost writes in some blocks, or damage.
    #[error("the standby differs from the owner between bytes {} and {}. The owner was writing there when it crashed, \
             but its old log does not say to which sectors, so either copy may be the right one", bytes.start, bytes.end)]
    UnsureBlocks {
        /// The first such blocks.
        bytes: std::ops::Range<u64>,
    },
    /// A program that ignores locks has written to an imported file.
    #[error("another program wrote to the file while it was being copied")]
    WrittenWhileCopied,
    /// A drive has too little room for a copy's new image.
    #[error("its drive has {} MiB free, and needs {} MiB", free_bytes >> 20, needed_bytes.div_ceil(1 << 20))]
    NoRoomForImage {
        /// The space for the image, plus the space that must stay free.
        needed_bytes: u64,
        /// The free space on the file system.
        free_bytes: u64,
    },
    /// The disk has grown since a migration began.
    #[error("the disk grew while it was being copied")]
    GrewDuringMigration,
    /// More of a frozen view has been overwritten than may be kept for it.
    #[error("more than {bytes_max} bytes of it have been overwritten")]
    FrozenViewTooLarge {
        /// The most that may be kept.
        bytes_max: u64,
    },
    /// The data that is kept for a frozen view would use up the free space that its host must keep.
    #[error("its host is running out of space")]
    FrozenViewWithoutRoom,
    /// A copy keeps as many earlier instants as it can.
    #[error("the copy keeps too many earlier instants")]
    HistoryFull,
    /// An earlier instant has left the copy's history.
    #[error("that instant has been given up")]
    InstantGivenUp,
    /// A standby was offered a change record that it could not go on from.
    #[error("the standby is not at the owner's position")]
    StandbyElsewhere,
    /// An earlier process has begun this backup, and may have taken its frozen view.
    #[error("the backup has been begun before")]
    ChangeRecordExists,
    /// An encoded value does not fit in its slot file.
    #[error("a value is too large for its file")]
    ValueTooLarge {
        /// The length of the value with its header.
        bytes: usize,
        /// The length that would have fitted.
        bytes_max: usize,
    },
    /// A record is longer than a reader of the log would accept.
    #[error("a record of {bytes} bytes could not be read back")]
    RecordTooLarge {
        /// The length of the record's body.
        bytes: usize,
    },
    /// A value could not be encoded for storage.
    #[error(transparent)]
    Encoding(postcard::Error),
    /// The operating system gave no random number for a salt.
    #[error("no randomness: {0}")]
    NoRandomness(getrandom::Error),
}

impl VolumeError {
    /// Returns the kind of the [`io::Error`] that this converts to. `InvalidData` is reserved for
    /// damaged files, because a copy that meets it may discard its tracking or its staged writes.
    pub fn kind(&self) -> io::ErrorKind {
        match self {
            Self::Corrupt(_) | Self::ImageMissing { .. } => io::ErrorKind::InvalidData,
            Self::FormatTooNew { .. } | Self::FormatTooOld { .. } => io::ErrorKind::Unsupported,
            Self::UnresolvedPath { .. } | Self::RecordTooLarge { .. } => {
                io::ErrorKind::InvalidInput
            }
            Self::EarlierWriter
            | Self::LockedByAnotherProgram
            | Self::OpenInQemu
            | Self::ImageOfAnotherDisk => io::ErrorKind::ResourceBusy,
            Self::NoHeadroom { .. }
            | Self::NoRoomForOldBlocks
            | Self::NoRoomForImage { .. }
            | Self::HistoryFull => io::ErrorKind::StorageFull,
            Self::CannotLock { cause, .. }
            | Self::NoOwnImage { cause, .. }
            | Self::OnlyCopyIsOpen(cause) => cause.kind(),
            Self::TrackerFault { kind, .. } => *kind,
            Self::Closed
            | Self::LogDamaged
            | Self::ChecksumLog(_)
            | Self::DriveFailedFlush
            | Self::EarlierSyncFailed
            | Self::Failed { .. }
            | Self::GrewDuringMigration
            | Self::WrittenWhileCopied
            | Self::UnsureBlocks { .. }
            | Self::NotReplica
            | Self::TrackingStopped
            | Self::ChangeIndexBroken
            | Self::CheckpointInsidePoint
            | Self::PointTooLarge { .. }
            | Self::Recovering
            | Self::StagingDropped
            | Self::HasLostBlock { .. }
            | Self::UnreadableForNow { .. }
            | Self::PointUnreadable { .. }
            | Self::FrozenViewTooLarge { .. }
            | Self::FrozenViewWithoutRoom
            | Self::InstantGivenUp
            | Self::StandbyElsewhere
            | Self::ChangeRecordExists
            | Self::ValueTooLarge { .. }
            | Self::Encoding(_)
            | Self::NoRandomness(_) => io::ErrorKind::Other,
        }
    }
}

impl From<VolumeError> for io::Error {
    fn from(error: VolumeError) -> Self {
        Self::new(error.kind(), error)
    }
}

/// The damage that was found in one of a copy's own files.
#[derive(Debug, thiserror::Error)]
pub enum Corruption {
    /// The copy has an identity file, but no state file.
    #[error("the state file is missing")]
    StateMissing,
    /// The state file holds a size or a sequence number above the limit.
    #[error("the state file has an impossible size or sequence")]
    ImpossibleState {
        /// The stored size of the disk.
        size_bytes: u64,
        /// The stored sequence number.
        sequence: Sequence,
    },
    /// Neither of the two copies of the value in a slot file is intact.
    #[error("{} fails its checksum", file.display())]
    Checksum {
        /// The file's name.
        file: PathBuf,
    },
    /// A stored value passes its checksum, but cannot be decoded.
    #[error("{0}")]
    Undecodable(postcard::Error),
    /// A record cannot be read, although a later record shows that it had been synced.
    #[error("a log is damaged at byte {offset}")]
    DamagedLog {
        /// Where the record starts in its file.
        offset: u64,
    },
    /// The drive has a bad sector in the file.
    #[error("the drive cannot read or write the block at byte {offset}")]
    BadSector {
        /// Where the block starts in its file.
        offset: u64,
    },
    /// The log is missing or too old, among files that were copied while they were in use.
    #[error("the log does not belong to the copy's state")]
    LogOutOfStep,
    /// No change index was found.
    #[error("no change index")]
    ChangeIndexMissing,
    /// The change index lacks the records with which every change index starts.
    #[error("the change index has no beginning")]
    ChangeIndexWithoutBeginning,
    /// The change index ends on a batch that is too early or too late to be the last one.
    #[error("the change index has been cut short, or ends on an impossible batch")]
    ChangeIndexEnd {
        /// The batch on which the log ends.
        sequence: Sequence,
        /// The earliest batch on which it could end.
        sequence_min: Sequence,
    },
    /// A record in an old staging log does not describe a valid write.
    #[error("the staging log has an impossible write")]
    ImpossibleStagedWrite,
    /// A write that recovery has found reaches beyond the end of the disk.
    #[error("a staged write lies outside the disk")]
    StagedWriteOutsideDisk,
    /// The state file refers to a journal that does not exist.
    #[error("a standby's log is missing")]
    JournalMissing,
    /// A record in a standby's log does not describe a valid write.
    #[error("a standby's log has an impossible write")]
    ImpossibleJournalWrite,
    /// The state file refers to a spill, and one of the spill's files does not exist.
    #[error("no {name} file")]
    SpillFileMissing {
        /// The file's name.
        name: &'static str,
    },
    /// A spill holds less than the state file says was synced.
    #[error("a standby's spill has been cut short")]
    SpillCutShort,
    /// A block of a spill that was being applied is not what was staged.
    #[error("a standby's spill fails its checksum at byte {offset}")]
    SpillBlock {
        /// Where the block begins.
        offset: u64,
    },
    /// An entry in a spill's index is not valid.
    #[error("a spill's index")]
    SpillIndex,
    /// The list of a copy's layers makes no sense.
    #[error("the list of layers")]
    HistoryList,
    /// Neither copy of a layer's head has an entry that was durable.
    #[error("a layer's list of blocks at byte {offset}")]
    LayerHead {
        /// Where the first copy of the head is.
        offset: u64,
    },
}

impl From<Corruption> for io::Error {
    fn from(damage: Corruption) -> Self {
        VolumeError::Corrupt(damage).into()
    }
}
