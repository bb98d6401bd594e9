//! The traits through which a volume reaches its files, and the two formats of its own metadata.
//!
//! [`File`] and [`Directory`] have a real implementation, [`LocalDirectory`], and one in the
//! simulation. A [`Slot`] holds one small value, and [`Writer`] and [`Reader`] handle logs of
//! records.
//!
//! A volume assumes only this about a power cut: a synced write survives, any subset of the
//! 512-byte sectors of unsynced writes may survive, and a change to a directory survives once the
//! directory has been synced.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod bad_sectors;
mod catch_ups;
pub mod data_hash;
mod drive_cache;
pub mod error;
mod failed_tries;
mod limits;
mod local;
mod memory;
mod overwritten;
mod queue;
mod range_lock;
mod records;
mod reserve;
mod room;
mod slot;
pub mod units;
mod witness;
pub mod write_op;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tidewater_bitmap::RangeSet;
use tidewater_device::Buffer;
use tidewater_ownership::DiskId;

use crate::error::VolumeError;
use crate::units::{BLOCK_BYTES, ByteRange};

pub use bad_sectors::is_mismatch;
pub use bad_sectors::{
    Mismatch, is_media_error, read_around, read_each_block, set_aside_if_bad, set_log_aside_if_bad,
};
pub use catch_ups::{CrowdedCatchUps, Place};
pub(crate) use drive_cache::Flush;
pub use drive_cache::{DriveCache, failed_flushes};
pub use failed_tries::FailedTries;
pub use failed_tries::{PointKeeper, Stake};
pub use limits::Limits;
pub use local::{DriveWork, ImportedFile, LocalDirectory, OtherUsers, WorkCounter, sync_plain};
pub use local::{HOLE_MAP_FILE, Mounting, SharedNote, cache_under, stopped_file_systems};
pub use local::{forget_earlier_flushes, record_flushes, remove_orphaned_memory};
pub use memory::{Mapping, Memory, Piece};
pub use memory::{checked_word, free_memory};
pub use overwritten::Overwritten;
pub use overwritten::{OVERWRITTEN_FILES, OverwrittenOnDrive};
pub use queue::{DEPENDENT_JOBS_MAX, block_on, has_io_uring, is_blocking, poll_ring, unblock};
pub use queue::{Worker, on_blocking_thread, on_spare_thread};
pub use range_lock::{Access, RangeGuard, RangeLock};
pub use records::{Reader, Writer};
pub use reserve::{RESERVE_FILE, Reservation, Reserve, WithReserve};
pub use room::{Borrower, Rank, RoomClaim, RoomMaker, expect_room};
pub use slot::LazySlot;
pub use slot::Slot;
pub use witness::Witness;
pub use witness::{Word, file_clock};

/// The file that makes a directory a copy. It is written once the image is complete.
pub const IDENTITY_FILE: &str = "identity";

/// Without a map of a file's extents, a range up to this long is searched for holes block by block.
/// It covers any data that a standby is sent in one write, and takes 256 quick system calls at most.
const PROBED_BYTES_MAX: u64 = 1 << 20;

/// A read, a write or a sync of a disk's data, which does not go through the page cache.
#[derive(Debug)]
pub enum Operation {
    /// Reads these bytes. What lies past the end of the file reads as zeroes.
    Read(ByteRange),
    /// Writes whole sectors.
    Write {
        /// Where the first part goes.
        offset: u64,
        /// The data, whose parts follow each other in the file.
        parts: Vec<Bytes>,
        /// Whether the write must be durable when it completes.
        durably: bool,
    },
    /// Completes once every write that was submitted before it has.
    Drain,
    /// Does what [`File::sync`] does, without blocking.
    Sync,
}

impl Operation {
    /// Returns a write of `data` that need not be durable.
    pub fn write(offset: u64, data: Bytes) -> Self {
        Self::Write {
            offset,
            parts: vec![data],
            durably: false,
        }
    }
}

/// The end of an [`Operation`], with what it has read.
pub type Completion = BoxFuture<'static, io::Result<Buffer>>;

/// An open file that several threads may use at once.
///
/// A disk's data goes through [`File::submit`], many operations at a time. Every other method may
/// block. Those that have defaults are protections that not all storage can offer.
pub trait File: Debug + Send + Sync {
    /// Queues `operation`, which starts when its completion is first polled. Operations that overlap
    /// take effect in the order of these calls, and the others in any order.
    ///
    /// A write whose completion is dropped may still land, but never after a later one that it
    /// overlaps.
    fn submit(self: Arc<Self>, operation: Operation) -> Completion;

    /// Waits until no write that an earlier process submitted can land any more.
    fn claim(&self) -> io::Result<()> {
        Ok(())
    }

    /// Fills `buffer` from `offset` on. What lies past the end of the file reads as zeroes.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes `parts` one after the other.
    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()>;

    /// Makes `bytes` read as zeroes, and frees their space.
    fn punch(&self, bytes: ByteRange) -> io::Result<()>;

    /// Makes `bytes` read as zeroes, and keeps the space that they have.
    fn zero_in_place(&self, bytes: ByteRange) -> io::Result<()> {
        self.punch(bytes.clone())?;
        self.allocate(bytes)
    }

    /// Gives `bytes` their blocks, so that a later write to them needs no free space. Neither the
    /// file's content nor its length changes.
    fn allocate(&self, _bytes: ByteRange) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Makes `bytes`, which are whole blocks, equal to those of `source` by sharing its blocks. Fails if
    /// the file system cannot do that, or does not hold both files.
    fn share_from(&self, _source: &dyn File, _bytes: ByteRange) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether any of `bytes` is known to have blocks. Those that were never written read as a hole.
    fn takes_space(&self, _bytes: &ByteRange) -> bool {
        false
    }

    /// Whether `bytes`, which lie past the file's end, have been allocated. Fails if the file system does not tell.
    fn is_allocated_past_end(&self, _bytes: &ByteRange) -> io::Result<bool> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Whether another file may share any block of `bytes`, so that a write to it needs free space.
    fn is_shared(&self, _bytes: &ByteRange) -> bool {
        false
    }

    /// Like [`File::allocate`], but also gives the file its own copy of the blocks that are shared.
    fn unshare(&self, _bytes: ByteRange) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns the space on the file's file system that is available to this process.
    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(self.descriptor().ok_or(io::ErrorKind::Unsupported)?)?;
        Ok(space.f_bavail * space.f_frsize)
    }

    /// Returns the file's descriptor, if it has one.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Makes all finished writes and the file's length durable. After an error, any unsynced write
    /// may have been lost, even if a later sync succeeds. It always fails once the drive has failed a flush,
    /// for whichever file.
    fn sync(&self) -> io::Result<()>;

    /// Returns the cache of the drive under this file.
    fn drive_cache(&self) -> Option<&Arc<DriveCache>> {
        None
    }

    /// Lists the blocks that [`File::submit`] gives the file from now on, until they have been synced. A failed flush
    /// can leave another file's old data in those, so every read and sync then fails. A `witness` passes the list on
    /// to the next process. Call this at most once, for every file whose data has no checksums.
    fn watch_new_blocks(&self, _witness: Option<Arc<Witness>>) -> io::Result<()> {
        Ok(())
    }

    /// Whether the drive may have dropped what was written to a listed block.
    fn has_lost_new_blocks(&self) -> bool {
        false
    }

    /// Durably puts back what the file had in the place of the listed blocks, as a power cut may.
    fn undo_new_blocks(&self) -> io::Result<()> {
        Ok(())
    }

    /// Keeps a map in `directory` from now on, with which the listed writes can be undone after a reboot too, if the
    /// drive has a volatile cache. Nothing that ignores the map may write to the file afterwards. It blocks.
    fn start_hole_map(&self, _directory: &Arc<dyn Directory>) {}

    /// Whether the file keeps such a map or will, and has yet to mark anything in it. No write may be under way.
    fn can_pause_hole_map(&self) -> bool {
        false
    }

    /// Leaves the map empty while it `is_paused`, so that the caller must undo the new blocks itself.
    fn pause_hole_map(&self, _is_paused: bool) {}

    /// Syncs the file and removes the map that an earlier process has kept, if there is one. If it `undoes`, that
    /// process's unsynced writes to new blocks are undone first. It must come before any write.
    fn end_earlier_hole_map(
        &self,
        _directory: &Arc<dyn Directory>,
        _undoes: bool,
    ) -> io::Result<()> {
        Ok(())
    }

    /// Returns the file's length in bytes.
    fn length(&self) -> io::Result<u64>;

    /// Cuts the file short, or extends it with a hole.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Returns the space that the file takes on its file system.
    fn allocated_bytes(&self) -> io::Result<u64>;

    /// The first byte from `offset` on that is not in a hole.
    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>>;

    /// Like [`File::seek_data`] within `bytes`. That walks all blocks which have been allocated ahead of their writes, so
    /// whoever asks about one range must use this.
    fn seek_data_in(&self, bytes: &ByteRange) -> io::Result<Option<u64>> {
        Ok(self.seek_data(bytes.start)?.filter(|at| *at < bytes.end))
    }

    /// The first byte from `offset` on that is in a hole, or the file's end. This may walk the whole
    /// file, so use [`data_in`] instead.
    fn seek_hole(&self, offset: u64) -> io::Result<u64>;

    /// Returns an offset up to which the start of `bytes` is not a hole, if that can be told with a
    /// bounded amount of work.
    fn mapped_data_end(&self, _bytes: &ByteRange) -> Option<u64> {
        None
    }

    /// Keeps QEMU, and the copies of every other disk, from writing to an imported image for as long as this
    /// file is open. Fails with `ResourceBusy` if one of them is using the image already.
    fn lock_for(&self, _disk: DiskId) -> io::Result<()> {
        Ok(())
    }

    /// Returns the number that [`File::set_sync_counter`] left with the file, or 0 if it has none.
    fn sync_counter(&self) -> io::Result<u64> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Atomically replaces a number that is kept in the file's attributes, so that a snapshot of
    /// the file includes it. It may become durable at any time, even before earlier writes do.
    fn set_sync_counter(&self, _value: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Like [`File::sync`], but also makes the sync counter durable.
    fn sync_with_attributes(&self) -> io::Result<()> {
        self.sync()
    }

    /// Whether the latest writes would have been faster after [`File::expect_writes`]. This never blocks.
    fn needs_notice(&self) -> bool {
        false
    }

    /// Hints that `runs` are about to be written. It may give them their space.
    fn expect_writes(&self, _runs: &RangeSet) {}

    /// Hints that `bytes` will soon be synced, so that the device can start on them.
    fn start_writeback(&self, _bytes: ByteRange) {}

    /// Hints that `bytes` need not stay in memory.
    fn evict(&self, _bytes: ByteRange) {}
}

/// A time that the file system keeps for a file, as seconds and nanoseconds. Only a difference
/// between two such times is ever relied on, so a wrong clock can at worst raise a false alarm.
pub type FileTime = (i64, u32);

/// Whether `time` is `other`, perhaps rounded down. A file system that a file is copied to may round its
/// times, and so may a program that puts them back after it has read the file.
pub fn is_same_time(time: FileTime, other: FileTime) -> bool {
    is_same_moment(time, other) || time == (other.0, 0)
}

/// Like [`is_same_time`], for a time that is to prove that no write has followed. A whole second leaves room for many.
pub fn is_same_moment(time: FileTime, other: FileTime) -> bool {
    const STEPS_NANOS: [u32; 4] = [1, 100, 1_000, 1_000_000];
    (STEPS_NANOS.iter()).any(|step| time == (other.0, other.1 - other.1 % step))
}

/// Whether `time` is before `other`, and not merely because it has been rounded down.
pub fn is_earlier(time: FileTime, other: FileTime) -> bool {
    time < other && !is_same_time(time, other)
}

/// Facts about a file. Apart from `modified` no program can set them, so a copy does not share them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// The device that holds the file. The number may differ after a reboot.
    pub device: (u32, u32),
    /// The number of the file's inode.
    pub inode: u64,
    /// When the inode was made, or zero if the file system does not keep that.
    pub created: FileTime,
    /// When the file's content or attributes last changed.
    pub changed: FileTime,
    /// When the file was last written.
    pub modified: FileTime,
    /// Whether the last change was a write. Programs that restore a file set its times afterwards.
    pub was_last_written: bool,
    /// Whether the file system can go back to a snapshot, with all of these facts, while mounted.
    pub can_revert_while_mounted: bool,
}

/// How a file system gives a file its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allocation {
    /// A write that needs a new block may take all of the aligned unit of this size around it.
    pub unit_bytes: u64,
    /// Whether the file has holes that [`File::seek_data`] takes for data, as on NFS 3.
    pub hides_holes: bool,
    /// Whether every write needs new blocks, even one over data that no other file shares.
    pub copies_on_write: bool,
}

impl Default for Allocation {
    fn default() -> Self {
        Self {
            unit_bytes: BLOCK_BYTES,
            hides_holes: false,
            copies_on_write: false,
        }
    }
}

impl Allocation {
    /// Returns the most space that a write to `bytes` can take, apart from metadata.
    pub fn room_for(self, bytes: &ByteRange) -> u64 {
        (bytes.end.div_ceil(self.unit_bytes) - bytes.start / self.unit_bytes) * self.unit_bytes
    }
}

/// The directory that holds one copy's files. Every method may block.
pub trait Directory: Debug + Send + Sync {
    /// Opens a file in the directory, or an image that is in place by its absolute path.
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>>;

    /// Keeps the absolute path `name` standing for `file` until [`Directory::release`], even if that is deleted or
    /// replaced. Where the file can get a second name, this outlasts the process and a power cut.
    fn hold(&self, _name: &Path, _file: &dyn File) -> io::Result<()> {
        Ok(())
    }

    /// Ends a [`Directory::hold`], if there is one.
    fn release(&self) {}

    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>>;

    /// Renames a file atomically, in place of any that has the name `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file, and also succeeds if there is none. Whoever has it open can go on using it.
    fn remove(&self, name: &Path) -> io::Result<()>;

    /// Makes the creation, renaming and removal of files durable.
    fn sync(&self) -> io::Result<()>;

    /// Returns the space on the file system that is available to this process.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Returns the shared memory of the copy in this directory.
    fn memory(&self) -> &dyn Memory;

    /// The space that is set aside for the files in this directory. By default there is none.
    fn reserve(&self) -> Arc<Reserve> {
        Arc::default()
    }

    /// Whether the file `name` is on this directory's file system. An image that is in place may not be.
    fn shares_space_with(&self, _name: &Path) -> io::Result<bool> {
        Ok(true)
    }

    /// Returns how `file`, which was opened as `name`, gets its blocks.
    fn allocation(&self, _name: &Path, _file: &dyn File) -> Allocation {
        Allocation::default()
    }

    /// Returns a number that stays the same only for as long as unsynced writes to `name` are sure
    /// to be kept. It changes after a reboot or a remount. Returns `None` if that cannot be told.
    fn cache_identity(&self, name: &Path) -> Option<u64>;

    /// What the file system says about the life of the file `name`. `None` if it can't be told.
    fn metadata(&self, name: &Path) -> Option<Metadata>;

    /// Returns a random salt for a file of records. A guest that could predict the salt could write
    /// data that passes for a record.
    fn salt(&self) -> io::Result<u64> {
        getrandom::u64().map_err(|error| VolumeError::NoRandomness(error).into())
    }

    /// Returns the size limits for the copy in this directory.
    fn limits(&self) -> Limits {
        Limits::default()
    }
}

/// Makes reads of `file` return what the device has. Call this before relying on what an earlier
/// writer left there. Unsynced data is synced, and the cached pages are evicted, because those that
/// a failed sync dropped look clean.
pub fn sync_and_evict(file: &dyn File) -> io::Result<()> {
    file.sync()?;
    file.evict(0..file.length()?.next_multiple_of(1 << 20));
    Ok(())
}

/// Whether the drive may have dropped writes of `file`, so that it must not be used any more.
pub fn may_have_lost_writes(file: &dyn File) -> bool {
    is_stopped(file) || file.has_lost_new_blocks()
}

/// Whether the drive under `file` has failed a flush.
pub fn is_stopped(file: &dyn File) -> bool {
    file.drive_cache().is_some_and(|cache| cache.is_stopped())
}

/// Returns an aligned buffer of `length` zeroes.
pub fn zeroes(length: usize) -> Buffer {
    let mut buffer = Buffer::new(length);
    buffer.fill(0);
    buffer
}

/// Whether `error` reports a damaged file, as every [`Corruption`](error::Corruption) does.
pub fn is_corrupt(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Opens a file of records that is about to be started over with a new salt, or makes it. A file
/// that is left from before keeps its blocks, which a full file system might never give back.
pub fn reuse_or_create(directory: &dyn Directory, name: &Path) -> io::Result<Arc<dyn File>> {
    match directory.open(name)? {
        Some(file) => Ok(file),
        None => directory.reserve().create(directory, name, u64::MAX),
    }
}

/// Whether `error` says that the file system, or this user's quota on it, is full.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// The parts of `bytes` that are not holes, in order. One part may directly follow another.
pub fn data_in(file: &dyn File, bytes: ByteRange) -> impl Iterator<Item = io::Result<ByteRange>> {
    let Range {
        start: mut offset,
        end,
    } = bytes;
    let mut next = move || {
        let from = std::mem::replace(&mut offset, end);
        let found = if from < end {
            file.seek_data_in(&(from..end))?
        } else {
            None
        };
        let Some(start) = found else {
            return Ok(None);
        };
        // A trim may come between the two seeks. Calling a hole data is harmless.
        offset = data_end(file, start..end)?.max(start + 512).min(end);
        Ok(Some(start..offset))
    };
    std::iter::from_fn(move || next().transpose())
}

/// Returns where the data at the start of `bytes` ends, or some earlier offset. It avoids a search
/// for the next hole, which does not stop at the end of `bytes`.
fn data_end(file: &dyn File, bytes: ByteRange) -> io::Result<u64> {
    let mut offset = (bytes.start + 1).next_multiple_of(BLOCK_BYTES);
    if offset >= bytes.end {
        return Ok(bytes.end);
    }
    if let Some(end) = file.mapped_data_end(&bytes) {
        return Ok(end);
    }
    if bytes.end - bytes.start > PROBED_BYTES_MAX {
        return file.seek_hole(bytes.start);
    }
    while offset < bytes.end && file.seek_data(offset)? == Some(offset) {
        offset += BLOCK_BYTES;
    }
    Ok(offset)
}
