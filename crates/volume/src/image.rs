//! A copy's image, which is a sparse file with the disk's raw contents.

mod bad_sectors;
mod blocking;
mod density;
mod failed_reads;
mod heat_map;
mod known_sums;
mod lost_blocks;
mod moving_block;
mod space;
pub(crate) mod sync_counter;
mod thick;
pub(crate) mod unreadable;
mod write;
mod write_depth;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::stream::{self};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_device::{Buffer, Extent};

pub(crate) use self::bad_sectors::TRIAL_FILE;
pub use self::density::Density;
use self::failed_reads::FailedReads;
use self::heat_map::WriteHeatMap;
use self::moving_block::MovingBlock;
use self::sync_counter::SyncCounter;
pub use self::unreadable::UnreadableBlocks;
pub(crate) use self::write::{Room, WriteBatch};
pub(crate) use self::write_depth::WriteDepth;
use crate::checksums::Checksums;
use crate::error::VolumeError;
use crate::extents::extents;
use crate::history::History;
use crate::state::{Cache, StateFile};
use crate::storage::{
    Allocation, File, Operation, Reserve, Word, block_on, data_in, is_media_error, is_mismatch,
    is_stopped, unblock,
};
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, ByteRange, block_count};
use crate::write_op::WriteOp;

/// How many of one group's reads the device is given at once. A drive needs about this many.
const READ_DEPTH: usize = 32;

/// Reads, writes and syncs a copy's image. Any number of threads may use it.
///
/// The first failed sync is remembered, and every later write and sync fails too. The device may
/// have dropped unsynced writes by then, and a later sync that succeeded would hide that. A flush
/// that the drive fails for any other file counts too.
#[derive(Debug)]
pub struct Image {
    file: Arc<dyn File>,
    /// If present, this is `file` too.
    checksums: Option<Arc<Checksums>>,
    /// The disk's size, which only rises.
    size_bytes: AtomicU64,
    /// Counts finished writes. It starts at one, for whatever an earlier process left unsynced.
    write_count: AtomicU64,
    /// How many writes are durable. The lock is held during a sync, because the kernel reports a
    /// failure to only one of the syncs that it concerns.
    synced: tokio::sync::Mutex<u64>,
    /// Why a sync failed, if one has.
    failure: OnceLock<String>,
    failed_reads: Arc<FailedReads>,
    moving: Arc<MovingBlock>,
    unreadable: OnceLock<Arc<UnreadableBlocks>>,
    heat_map: WriteHeatMap,
    /// The state file of the copy whose image this is. A failure of either counts as a failure of
    /// both.
    state: Option<Arc<StateFile>>,
    /// The reserve of the file system that the image is on.
    reserve: Arc<Reserve>,
    allocation: Allocation,
    thickness: thick::Thickness,
    /// Present if the image can be rolled back without the state file.
    sync_counter: Option<Box<SyncCounter>>,
    /// The blocks that have been written, while the image is being migrated. The lock is never held over I/O.
    changes: Mutex<Option<BlockBitmap>>,
    /// Whether `changes` may be present, so that no other write takes its lock.
    is_migrating: AtomicBool,
    is_drive_slow: AtomicBool,
    /// Whether the file has a [seal](crate::provenance::seal), which is no part of the disk.
    is_sealed: AtomicBool,
    /// Only the image of a copy has one.
    history: Option<Box<History>>,
}

impl Image {
    pub(crate) fn new(file: Arc<dyn File>, size_bytes: u64, state: Option<Arc<StateFile>>) -> Self {
        Self {
            moving: MovingBlock::new(Arc::clone(&file)),
            file,
            checksums: None,
            size_bytes: size_bytes.into(),
            write_count: 1.into(),
            synced: 0.into(),
            failure: OnceLock::new(),
            failed_reads: Arc::default(),
            unreadable: OnceLock::new(),
            heat_map: WriteHeatMap::default(),
            state,
            reserve: Arc::default(),
            allocation: Allocation::default(),
            thickness: thick::Thickness::default(),
            sync_counter: None,
            changes: Mutex::default(),
            is_migrating: false.into(),
            is_drive_slow: false.into(),
            is_sealed: false.into(),
            history: None,
        }
    }

    /// Makes every read and write go through `checksums`, which must be those of this image's file.
    pub(crate) fn with_checksums(self, checksums: Arc<Checksums>) -> Self {
        Self {
            checksums: Some(Arc::clone(&checksums)),
            moving: MovingBlock::new(checksums.clone()),
            file: checksums,
            ..self
        }
    }

    /// Returns the checksums of the image's blocks, if it keeps any.
    pub fn checksums(&self) -> Option<&Arc<Checksums>> {
        self.checksums.as_ref()
    }

    /// Makes every write save what `history` needs, which must be that of this image's copy.
    pub(crate) fn with_history(self, history: History) -> Self {
        let history = Some(history.into());
        Self { history, ..self }
    }

    /// Returns the earlier instants of the copy whose image this is.
    pub(crate) fn history(&self) -> &History {
        self.history.as_ref().expect("it is the image of a copy")
    }

    /// Returns how much of the disk a read would not be checked in. That may include holes. This never waits for I/O.
    pub fn unchecked_bytes(&self) -> u64 {
        let sums = self.checksums.as_ref().filter(|it| it.is_started());
        sums.map_or(u64::MAX, |it| it.unchecked_bytes())
            .min(self.size_bytes())
    }

    /// Lets the image draw on `reserve`, which must be on the same file system.
    pub(crate) fn with_reserve(self, reserve: Arc<Reserve>) -> Self {
        Self { reserve, ..self }
    }

    /// Says how the image gets its blocks.
    pub(crate) fn with_allocation(self, allocation: Allocation) -> Self {
        Self { allocation, ..self }
    }

    /// Makes the image's syncs raise `sync_counter`, if there is one.
    pub(crate) fn with_sync_counter(self, sync_counter: Option<SyncCounter>) -> Self {
        Self {
            sync_counter: sync_counter.map(Box::new),
            ..self
        }
    }

    /// Marks the blocks of later writes in `next`, and returns those that have been marked so far.
    pub(crate) fn swap_changes(&self, next: Option<BlockBitmap>) -> Option<BlockBitmap> {
        let mut changes = self.changes.lock();
        self.is_migrating.store(next.is_some(), Ordering::SeqCst);
        std::mem::replace(&mut changes, next)
    }

    /// Says whether the drive does few requests a second, so that copying and tracking should save them.
    pub fn set_drive_slow(&self, is_slow: bool) {
        self.is_drive_slow.store(is_slow, Ordering::Relaxed);
    }

    /// See [`Image::set_drive_slow`].
    pub fn is_drive_slow(&self) -> bool {
        self.is_drive_slow.load(Ordering::Relaxed)
    }

    /// Returns the disk's size.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::Acquire)
    }

    /// Durably makes the file long enough for `size_bytes`. [`Image::grow`] then puts the space to
    /// use.
    pub(crate) fn lengthen(&self, size_bytes: u64) -> io::Result<()> {
        if self.file.length()? < size_bytes {
            self.file.set_length(size_bytes)?;
        }
        self.sync_regardless()
    }

    pub(crate) fn grow(&self, size_bytes: u64) {
        self.size_bytes.fetch_max(size_bytes, Ordering::Release);
    }

    pub(crate) fn set_sealed(&self, is_sealed: bool) {
        self.is_sealed.store(is_sealed, Ordering::Relaxed);
    }

    /// Returns the space that the image takes on its file system, or 0 if that cannot be found out.
    pub fn allocated_bytes(&self) -> u64 {
        let seal_bytes = BLOCK_BYTES * u64::from(self.is_sealed.load(Ordering::Relaxed));
        match self.file.allocated_bytes() {
            Ok(bytes) => bytes.saturating_sub(seal_bytes).min(self.size_bytes()),
            Err(error) => {
                tracing::debug!(%error, "cannot find out how much space an image takes");
                0
            }
        }
    }

    /// Returns why this image takes no more writes. Only opening the volume anew clears that.
    pub fn failure(&self) -> Option<&str> {
        self.own_failure()
            .or_else(|| self.state.as_ref()?.failure())
    }

    /// Returns why the image itself may have lost writes.
    fn own_failure(&self) -> Option<&str> {
        if is_stopped(&*self.file) {
            self.note_failure(&VolumeError::DriveFailedFlush.into());
        } else if self.file.has_lost_new_blocks() {
            self.note_failure(&VolumeError::EarlierSyncFailed.into());
        }
        self.failure.get().map(String::as_str)
    }

    /// Queues a read of `bytes`. It fails once a sync has.
    pub fn submit_read(
        &self,
        bytes: ByteRange,
    ) -> impl Future<Output = io::Result<Buffer>> + Send + Unpin + use<> {
        let queued = self
            .check_readable()
            .map(|()| self.submit_unchecked_read(bytes));
        std::future::ready(queued).try_flatten()
    }

    /// Queues a read whose data may be used only if [`Image::check_readable`] succeeds afterwards.
    /// Every read of the image begins here, so that no bad sector goes unnoticed.
    pub(crate) fn submit_unchecked_read(
        &self,
        bytes: ByteRange,
    ) -> impl Future<Output = io::Result<Buffer>> + Send + Unpin + use<> {
        let failed_reads = Arc::clone(&self.failed_reads);
        let read = Arc::clone(&self.moving).read(bytes.clone());
        read.inspect_err(move |error| {
            if is_media_error(error) {
                failed_reads.note_failure(bytes);
            }
        })
    }

    pub(crate) fn failed_reads(&self) -> &FailedReads {
        &self.failed_reads
    }

    /// Reads `bytes`. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn read(&self, bytes: ByteRange) -> io::Result<Vec<u8>> {
        Ok(block_on(self.submit_read(bytes))?.to_vec())
    }

    /// Like [`Image::read`], but without a copy of the data.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn read_shared(&self, bytes: ByteRange) -> io::Result<Bytes> {
        block_on(self.submit_read(bytes)).map(Buffer::freeze)
    }

    /// Reads each of `pieces`, many at once. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn read_all(&self, pieces: &[ByteRange]) -> io::Result<Vec<Bytes>> {
        let read = |piece: &ByteRange| self.submit_read(piece.clone()).map_ok(Buffer::freeze);
        block_on(
            stream::iter(pieces)
                .map(read)
                .buffered(READ_DEPTH)
                .try_collect(),
        )
    }

    pub(crate) fn read_as_write(&self, bytes: ByteRange) -> io::Result<WriteOp> {
        Ok(WriteOp::Data {
            offset: bytes.start,
            data: self.read_shared(bytes)?,
        })
    }

    /// Returns the parts of `bytes` that are not holes, in order. Data that has wrongly become a hole counts as
    /// data, so that its reader gets an error. It blocks.
    pub fn data_in(&self, mut bytes: ByteRange) -> impl Iterator<Item = io::Result<ByteRange>> {
        std::iter::from_fn(move || {
            let data = self.first_data_in(&bytes);
            bytes.start = data.iter().flatten().next().map_or(bytes.end, |it| it.end);
            data.transpose()
        })
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn first_data_in(&self, bytes: &ByteRange) -> io::Result<Option<ByteRange>> {
        let mut wrong = None;
        loop {
            let data = self.unchecked_data_in(bytes.clone()).next().transpose()?;
            let hole = bytes.start..data.as_ref().map_or(bytes.end, |it| it.start);
            if self.checksums.is_none() || hole.is_empty() {
                return Ok(data);
            } else if wrong.as_ref() == Some(&hole) {
                // A damaged block is no hole, so the drive has reported this mismatch itself.
                return Ok(wrong);
            }
            match block_on(self.check_hole(BlockRange::covering(hole.clone()))) {
                Err(error) if is_mismatch(&error) => wrong = Some(hole),
                checked => return checked.map(|()| data),
            }
        }
    }

    /// Like [`Image::data_in`], but believes the file system. A caller that takes a hole for zeroes must
    /// call [`Image::check_hole`] first.
    pub(crate) fn unchecked_data_in(
        &self,
        mut bytes: ByteRange,
    ) -> impl Iterator<Item = io::Result<ByteRange>> {
        std::iter::from_fn(move || {
            let search = || data_in(&*self.file, bytes.clone()).next().transpose();
            let (data, moving) = self.moving.search(&bytes, search);
            let data = data.map(|it| it.into_iter().chain(moving).min_by_key(|it| it.start));
            bytes.start = data.iter().flatten().next().map_or(bytes.end, |it| it.end);
            data.transpose()
        })
    }

    /// Returns the first byte from `offset` on that the file system does not call a hole.
    pub(crate) fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        let search = || self.file.seek_data(offset);
        let (data, moving) = self.moving.search(&(offset..u64::MAX), search);
        Ok(data?.into_iter().chain(moving.map(|it| it.start)).min())
    }

    /// Whether all of `bytes` is rightly a hole. It blocks.
    pub fn is_hole(&self, bytes: &ByteRange) -> io::Result<bool> {
        Ok(!self.may_have_data(bytes)? && self.first_data_in(bytes)?.is_none())
    }

    /// Whether the file system calls any of `bytes` data.
    pub(crate) fn may_have_data(&self, bytes: &ByteRange) -> io::Result<bool> {
        let (data, moving) = (self.moving).search(bytes, || self.file.seek_data_in(bytes));
        Ok(data?.is_some() || moving.is_some())
    }

    /// Fails if the checksums show that any of `blocks` has wrongly become a hole. Such a block is no hole afterwards.
    pub(crate) async fn check_hole(&self, blocks: BlockRange) -> io::Result<()> {
        match &self.checksums {
            Some(checksums) => Box::pin(checksums.check_hole(blocks)).await,
            None => Ok(()),
        }
    }

    /// Describes the data and the holes in `bytes`, or in a first part of it. It blocks.
    pub(crate) fn extents(&self, bytes: ByteRange) -> io::Result<Vec<Extent>> {
        extents(self.data_in(bytes.clone()), bytes)
    }

    /// Makes sure that no version which keeps no checksums can open this image's copy. It blocks.
    pub(crate) fn shut_out_older_versions(&self) -> io::Result<()> {
        let format = tidewater_version::FILE_FORMAT_CHECKSUMS;
        (self.state.as_ref()).map_or(Ok(()), |it| it.raise_format(format))
    }

    /// Makes sure that no version which knows no stamps can open this image's copy. It blocks.
    pub(crate) fn take_stamped_format(&self) -> io::Result<()> {
        let format = tidewater_version::FILE_FORMAT_STAMPS;
        (self.state.as_ref()).map_or(Ok(()), |it| it.raise_format(format))
    }

    /// Makes every finished write durable, and makes sure that the checksums need no record of any log. It blocks.
    pub(crate) fn sync_and_end_listing(&self) -> io::Result<()> {
        self.sync_with(Checksums::end_listing)
    }

    /// Like [`Image::sync_and_end_listing`], for just the records that have been applied.
    pub(crate) fn sync_and_shorten_listing(&self) -> io::Result<()> {
        self.sync_with(Checksums::shorten_listing)
    }

    fn sync_with(&self, settle: fn(&Checksums) -> io::Result<()>) -> io::Result<()> {
        let wanted = self.write_count();
        self.checksums.as_deref().map_or(Ok(()), settle)?;
        self.sync_through(wanted, self.sync_counter.as_deref())
    }

    /// Adds a guest's write to the write heat map.
    pub(crate) fn record_write(&self, blocks: BlockRange) {
        self.heat_map
            .record_write(blocks, block_count(self.size_bytes()));
    }

    /// If the guest writes around `block` far more than elsewhere, returns the block at which that
    /// region ends.
    pub(crate) fn hot_until(&self, block: u64) -> Option<u64> {
        self.heat_map
            .hot_until(block, block_count(self.size_bytes()))
    }

    pub(crate) fn file(&self) -> &dyn File {
        &*self.file
    }

    pub(crate) fn write_count(&self) -> u64 {
        self.write_count.load(Ordering::Acquire)
    }

    /// Makes every finished write durable, and then raises the sync counter if the image has one.
    /// Callers that arrive together share one sync.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_through(self.write_count(), self.sync_counter.as_deref())
    }

    /// Like [`Image::sync`], but also for changes of the file that have not been counted.
    pub(crate) fn sync_regardless(&self) -> io::Result<()> {
        self.write_count.fetch_add(1, Ordering::Release);
        self.sync()
    }

    /// Like [`Image::sync`], but leaves the sync counter for a later [`Image::raise_sync_counter`].
    pub(crate) fn sync_data_only(&self) -> io::Result<()> {
        self.sync_through(self.write_count(), None)
    }

    /// Like [`Image::sync_data_only`], on this thread's ring.
    pub(crate) async fn submit_sync(self: &Arc<Self>) -> io::Result<()> {
        let wanted = self.write_count();
        let mut synced = self.synced.lock().await;
        if *synced < wanted && self.check().is_ok() {
            let covered = self.write_count();
            match Arc::clone(&self.file).submit(Operation::Sync).await {
                Ok(_) => *synced = covered,
                Err(error) => self.note_failure(&error),
            }
        }
        drop(synced);
        if self.check().is_err() {
            let image = Arc::clone(self);
            unblock(move || image.store_failure()).await;
        }
        self.check()
    }

    /// Makes the file's times and other attributes durable.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn sync_attributes(&self) -> io::Result<()> {
        let _synced = block_on(self.synced.lock());
        self.check()?;
        (self.file.sync_with_attributes()).inspect_err(|error| self.fail(error))
    }

    /// Whether the writes up to this [`Image::write_count`] are known to be durable. It never waits.
    pub(crate) fn has_synced(&self, write_count: u64) -> bool {
        (self.synced.try_lock()).is_ok_and(|synced| *synced >= write_count)
    }

    /// Makes sure that a rollback of any finished write would be noticed. This does nothing to an
    /// image without a sync counter.
    pub(crate) fn raise_sync_counter(&self) -> io::Result<()> {
        self.sync_counter.as_ref().map_or(Ok(()), |_| self.sync())
    }

    /// Whether the image can be rolled back without the state file.
    pub fn has_sync_counter(&self) -> bool {
        self.sync_counter.is_some()
    }

    /// Refuses every later change of the sync counter.
    pub(crate) fn close_sync_counter(&self) {
        if let Some(sync_counter) = &self.sync_counter {
            sync_counter.close();
        }
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn sync_through(&self, wanted: u64, sync_counter: Option<&SyncCounter>) -> io::Result<()> {
        let mut synced = block_on(self.synced.lock());
        self.check().inspect_err(|_| self.store_failure())?;
        if *synced < wanted {
            let covered = self.write_count();
            self.file.sync().inspect_err(|error| self.fail(error))?;
            *synced = covered;
        }
        sync_counter
            .map_or(Ok(()), |counter| counter.cover(*synced))
            .inspect_err(|error| self.fail(error))
    }

    /// Fails if the image may return old data, because a sync has failed. A failure of the state
    /// file does not count.
    pub fn check_readable(&self) -> io::Result<()> {
        self.own_failure().map_or(Ok(()), |_| self.check())
    }

    /// Fails if another program has cut the file short, and then takes no more writes. What lies past the
    /// file's end reads as zeroes, so no read would show that.
    pub fn check_length(&self) -> io::Result<()> {
        // The file grows before the size does.
        let size_bytes = self.size_bytes();
        if self.file.length()? < size_bytes {
            (self.failure).get_or_init(|| "the image has been cut short".to_owned());
            self.store_failure();
            return self.check();
        }
        Ok(())
    }

    /// Records a failed sync.
    fn fail(&self, error: &io::Error) {
        self.note_failure(error);
        self.store_failure();
    }

    /// Records a failed sync in memory, without blocking. [`Image::store_failure`] must follow.
    pub(crate) fn note_failure(&self, error: &io::Error) {
        self.failure
            .get_or_init(|| format!("syncing the image failed: {error}"));
    }

    /// Stores that a sync has failed, if one has. The kernel reports that only once, so the next
    /// process must read of it in the state file. A stopped drive is next used as after a power cut, which says as much.
    pub(crate) fn store_failure(&self) {
        if let Some(state) = self.own_failure().and(self.state.as_ref())
            && !is_stopped(&*self.file)
            && let Err(error) = state.update(|state| state.cache = Cache::Lost)
        {
            tracing::error!(%error, "cannot store that unflushed writes may have been lost");
        }
    }

    /// Undoes the unsynced writes that gave the image new blocks, if the drive may have dropped any of them. It blocks.
    pub(crate) fn undo_lost_blocks(&self) -> io::Result<()> {
        match self.state.as_ref().map(|state| state.witness()) {
            Some(witness) if witness.get(Word::HasLostBlocks) != 0 => {
                self.reserve.spend(0, || self.file.undo_new_blocks())
            }
            _ => Ok(()),
        }
    }

    /// Fails if the image or the state file has had a failure.
    pub(crate) fn check(&self) -> io::Result<()> {
        self.failure().map_or(Ok(()), |failure| {
            let failure = failure.to_owned();
            Err(VolumeError::Failed { failure }.into())
        })
    }
}

/// Returns the whole blocks in `bytes`. If there is none, that is an empty range inside `bytes`.
fn whole_blocks_in(bytes: &ByteRange) -> ByteRange {
    let start = bytes.start.next_multiple_of(BLOCK_BYTES).min(bytes.end);
    start..(bytes.end - bytes.end % BLOCK_BYTES).max(start)
}
