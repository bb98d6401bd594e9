//! A copy's image, which is a sparse file with the disk's raw contents.

mod bad_sectors;
mod density;
mod failed_reads;
mod lost_blocks;
mod moving_block;
mod thick;
mod write_depth;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_device::{Buffer, Extent, SECTOR_BYTES};

pub(crate) use self::bad_sectors::TRIAL_FILE;
use self::failed_reads::FailedReads;
use self::moving_block::MovingBlock;
pub(crate) use self::write_depth::WriteDepth;
use crate::checksums::{Checksums, Intent};
use crate::drive_queue::CopyQueue;
use crate::error::VolumeError;
use crate::extents::extents;
use crate::heat_map::WriteHeatMap;
use crate::state::{Cache, StateFile};
use crate::storage::is_mismatch;
use crate::storage::{
    Access, Allocation, File, Operation, Reservation, Reserve, Word, block_on, data_in, file_clock,
    is_media_error, is_out_of_space, is_stopped, unblock,
};
use crate::sync_counter::SyncCounter;
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, ByteRange, block_count, in_memory};
use crate::unreadable::UnreadableBlocks;
use crate::write_op::{WriteOp, net_effect};

/// How many of one group's reads the device is given at once. A drive needs about this many.
const READ_DEPTH: usize = 32;
/// The most data that is in flight for one group of writes, which is what a read may queue behind.
const WRITE_DEPTH_BYTES: u64 = 4 << 20;
/// Adjacent writes are joined until they have this much data, or [`JOINED_PARTS_MAX`] parts.
const JOINED_BYTES_MAX: u64 = 1 << 20;
/// A quarter of what the kernel takes in one call.
const JOINED_PARTS_MAX: usize = 256;

/// Keeps what an owner's writes overwrite.
pub(crate) trait Preserver: Send + Sync {
    /// Saves what `writes` are about to change. They must not be made after an error. It blocks.
    fn preserve(&self, writes: &[WriteOp]) -> io::Result<()>;
}
/// The free space that a write needs if its image is copied on write. It is twice what a disk can stage.
const COPY_ON_WRITE_HEADROOM_BYTES: u64 = 16 << 20;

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
    /// Present while an owner keeps pins. The lock is never held over I/O.
    preserver: Mutex<Option<Weak<dyn Preserver>>>,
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
            preserver: Mutex::default(),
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

    /// Prepares any checksums for a batch of `writes`, which must end before the result is dropped.
    async fn intend(&self, writes: &[WriteOp]) -> io::Result<Option<Intent>> {
        match self.checksums.as_ref().filter(|it| it.is_started()) {
            Some(checksums) => checksums.intend(writes).await.map(Some),
            None => Ok(None),
        }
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

    /// Call once a change of `bytes` has been queued or made. A mark that came sooner could be taken, and the
    /// old blocks be copied, before the change.
    fn note_change(&self, bytes: ByteRange) {
        self.failed_reads.note_write(&bytes);
        if self.is_migrating.load(Ordering::SeqCst)
            && let Some(changes) = &*self.changes.lock()
            && let Some(blocks) = BlockRange::covering(bytes).overlap(changes.whole_disk())
        {
            changes.set(blocks);
        }
    }

    /// Makes `blocks` a hole, which in a thick image keeps its space.
    fn punch(&self, blocks: ByteRange) -> io::Result<()> {
        let began = file_clock();
        let result = self.erase(blocks.clone());
        self.note_change(blocks);
        result.map(|()| self.tell_witness(began))
    }

    /// Shows an owner's writes to `preserver` before they are made. To set one, no write may be under way.
    pub(crate) fn set_preserver(&self, preserver: Option<Weak<dyn Preserver>>) {
        *self.preserver.lock() = preserver;
    }

    /// Whether a write must first be shown to a [`Preserver`], which [`Image::submit_write`] does not do.
    pub(crate) fn has_preserver(&self) -> bool {
        self.preserver.lock().is_some()
    }

    /// Shows the [`Preserver`] the first `step_bytes` of a coming trim of `bytes` that begin with data, and
    /// returns the rest of the trim. The image does not change. It blocks.
    pub(crate) fn preserve_part(&self, bytes: ByteRange, step_bytes: u64) -> io::Result<ByteRange> {
        let Some(data) = self.data_in(bytes.clone()).next().transpose()? else {
            return Ok(bytes.end..bytes.end);
        };
        let end = bytes.end.min(data.start + step_bytes);
        self.preserve(&[WriteOp::zero(data.start..end)])?;
        Ok(end..bytes.end)
    }

    fn preserve(&self, writes: &[WriteOp]) -> io::Result<()> {
        let Some(preserver) = self.preserver.lock().clone() else {
            return Ok(());
        };
        (preserver.upgrade().ok_or(VolumeError::Closed)?).preserve(writes)
    }

    /// Says whether the drive does few requests a second, so that copying and tracking should save them.
    pub fn set_drive_slow(&self, is_slow: bool) {
        self.is_drive_slow.store(is_slow, Ordering::Relaxed);
    }

    pub(crate) fn is_drive_slow(&self) -> bool {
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

    /// Returns the space that the image takes on its file system, or 0 if that cannot be found out.
    pub fn allocated_bytes(&self) -> u64 {
        match self.file.allocated_bytes() {
            Ok(bytes) => bytes.min(self.size_bytes()),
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
    pub fn read(&self, bytes: ByteRange) -> io::Result<Vec<u8>> {
        Ok(block_on(self.submit_read(bytes))?.to_vec())
    }

    /// Like [`Image::read`], but without a copy of the data.
    pub fn read_shared(&self, bytes: ByteRange) -> io::Result<Bytes> {
        block_on(self.submit_read(bytes)).map(Buffer::freeze)
    }

    /// Reads each of `pieces`, many at once. It blocks.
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

    fn first_data_in(&self, bytes: &ByteRange) -> io::Result<Option<ByteRange>> {
        let mut wrong = None;
        loop {
            let data = self.unchecked_data_in(bytes.clone()).next().transpose()?;
            let hole = bytes.start..data.as_ref().map_or(bytes.end, |it| it.start);
            if self.checksums.is_none() || hole.is_empty() {
                return Ok(data);
            } else if wrong.as_ref() == Some(&hole) {
                // A listed block is no hole, so the list of damaged blocks is full.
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
        let next_data = self.seek_data(bytes.start)?;
        Ok(next_data.is_none_or(|data| data >= bytes.end) && self.first_data_in(bytes)?.is_none())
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

    /// Queues a write of consecutive `parts`. It has its place in the order of writes on return.
    pub(crate) fn submit_write(
        &self,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> impl Future<Output = io::Result<()>> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        assert!(
            offset + length <= self.size_bytes(),
            "a write lies within the disk"
        );
        let write = Operation::Write {
            offset,
            parts,
            durably: false,
        };
        let began = file_clock();
        let queued = self.check().map(|()| Arc::clone(&self.file).submit(write));
        self.note_change(offset..offset + length);
        async move {
            let result = queued?.await;
            self.write_count.fetch_add(1, Ordering::Release);
            result.map(|_| self.tell_witness(began))
        }
    }

    /// Notes that a change which `began` at this time has been made.
    fn tell_witness(&self, began: u64) {
        if let Some(state) = &self.state {
            state.witness().set(Word::ImageWritten, began);
        }
    }

    /// Waits until every write that was queued has ended, so that the next sync covers it.
    pub(crate) async fn drained(&self) -> io::Result<()> {
        Arc::clone(&self.file).submit(Operation::Drain).await?;
        self.write_count.fetch_add(1, Ordering::Release);
        Ok(())
    }

    /// Makes one write. It blocks.
    pub(crate) fn apply(&self, write: &WriteOp) -> io::Result<()> {
        match write {
            WriteOp::Data { offset, data } => self.fill(*offset, vec![data.clone()]),
            WriteOp::Zero { .. } => {
                self.check()?;
                let result = self.zero(write.bytes());
                self.write_count.fetch_add(1, Ordering::Release);
                result
            }
        }
    }

    /// Has the effect of making `writes` in order, but gives the device many at once. It blocks.
    ///
    /// No write is put over a later one, even for a moment. After an error any of them may have
    /// landed.
    pub(crate) fn apply_all(&self, writes: &[WriteOp]) -> io::Result<()> {
        let _intent = block_on(self.intend(writes))?;
        self.apply_in_turns(writes, &CopyQueue::default())
    }

    /// Like [`Image::apply_all`], on a drive that is shared.
    pub(crate) fn apply_in_turns(&self, writes: &[WriteOp], turns: &CopyQueue) -> io::Result<()> {
        let (data, trims) = net_data_and_trims(writes);
        trims.iter().try_for_each(|trim| self.apply(trim))?;
        let request_bytes = turns.request_bytes(Access::Write);
        let data = data
            .into_iter()
            .flat_map(|write| write.split(request_bytes));
        let data: Vec<_> = data.collect();
        let results = adjacent_runs(&data, request_bytes).map(|(run, bytes)| {
            turns.in_turn(Access::Write, bytes, async move || {
                let parts = run.iter().filter_map(WriteOp::data).cloned().collect();
                self.submit_write(run[0].bytes().start, parts).await
            })
        });
        // Every write has ended by the time that this returns, also after an error.
        let results = stream::iter(results).buffer_unordered(write_depth::DEPTH_MAX);
        block_on(results.fold(Ok(()), async |all, result| all.and(result)))
    }

    /// Like [`Image::apply_all`], for writes that must not fail for lack of space.
    pub(crate) fn apply_all_from_reserve(self: &Arc<Self>, writes: &[WriteOp]) -> io::Result<()> {
        block_on(self.write_from_reserve(writes, &WriteDepth::default(), |_| {}))
    }

    /// Like [`Image::apply_all_from_reserve`], but it does not block. `on_written` is told the size of
    /// each part of the data that has landed.
    pub(crate) async fn write_from_reserve(
        self: &Arc<Self>,
        writes: &[WriteOp],
        depth: &WriteDepth,
        on_written: impl FnMut(u64),
    ) -> io::Result<()> {
        if self.has_preserver() {
            let (image, writes) = (Arc::clone(self), writes.to_vec());
            unblock(move || image.preserve(&writes)).await?;
        }
        let _intent = self.intend(writes).await?;
        let (data, trims) = net_data_and_trims(writes);
        self.apply_each_from_reserve(trims).await?;
        let without_space = self.write_at_depth(&data, depth, on_written).await?;
        self.apply_each_from_reserve(without_space).await
    }

    async fn apply_each_from_reserve(self: &Arc<Self>, writes: Vec<WriteOp>) -> io::Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let image = Arc::clone(self);
        unblock(move || (writes.iter()).try_for_each(|write| image.apply_from_reserve(write))).await
    }

    /// Writes `data`, many writes at once, and returns those that have found no space.
    async fn write_at_depth(
        &self,
        data: &[WriteOp],
        depth: &WriteDepth,
        mut on_written: impl FnMut(u64),
    ) -> io::Result<Vec<WriteOp>> {
        assert!(
            data.is_sorted_by(|write, next| write.bytes().end <= next.bytes().start),
            "overlapping writes are never in flight together"
        );
        let mut runs = adjacent_runs(data, JOINED_BYTES_MAX).peekable();
        let mut without_space = Vec::new();
        let mut result = Ok(());
        let mut in_flight = FuturesUnordered::new();
        let mut bytes_in_flight = 0;
        loop {
            while let Some((run, bytes)) = runs.next_if(|_| {
                result.is_ok()
                    && in_flight.len() < depth.get()
                    && bytes_in_flight < WRITE_DEPTH_BYTES
            }) {
                let parts = run.iter().filter_map(WriteOp::data).cloned().collect();
                let written = self.submit_write(run[0].bytes().start, parts);
                let (queued, began) = (in_flight.len() + 1, Instant::now());
                in_flight.push(async move {
                    let written = written.await;
                    depth.note_written(queued, began.elapsed());
                    (run, bytes, written)
                });
                bytes_in_flight += bytes;
            }
            let Some((run, bytes, written)) = in_flight.next().await else {
                break;
            };
            bytes_in_flight -= bytes;
            match written {
                Ok(()) => on_written(bytes),
                Err(error) if is_out_of_space(&error) => without_space.extend_from_slice(run),
                Err(error) => result = Err(error),
            }
        }
        result.map(|()| without_space)
    }

    /// Applies a write that must not fail for lack of space. That is one that has been
    /// acknowledged, or a trim, which on XFS needs a few free blocks itself.
    pub(crate) fn apply_from_reserve(&self, write: &WriteOp) -> io::Result<()> {
        let bytes = (write.data()).map_or(0, |_| self.allocation.room_for(&write.bytes()));
        self.reserve.spend(bytes, || self.apply(write))
    }

    /// Applies a guest's write that has not been acknowledged yet. It fails if it needs new blocks
    /// while the file system is full, or while the reserve needs them.
    pub(crate) fn apply_if_room(&self, write: &WriteOp) -> io::Result<()> {
        self.preserve(std::slice::from_ref(write))?;
        if matches!(write, WriteOp::Zero { .. }) {
            for part in self.admit_zeroing(&write.bytes())? {
                self.allocate(part)?;
            }
            return self.apply_from_reserve(write);
        }
        if !self.reserve.is_whole() {
            self.allocate(write.bytes())?;
        }
        self.apply(write)
    }

    /// Returns the parts of a guest's zeroing that will be written as data, and so need room as any write.
    ///
    /// Fails if the zeroing would cut a shared extent while half of the reserve is gone. That takes
    /// metadata and may free nothing, so one guest could otherwise use up the rest.
    pub(crate) fn admit_zeroing(&self, bytes: &ByteRange) -> io::Result<Vec<ByteRange>> {
        let ends = [bytes.start, bytes.end.saturating_sub(1)];
        if self.reserve.is_half_spent() && ends.iter().any(|at| self.file.is_shared(&(*at..at + 1)))
        {
            self.reserve.refill()?;
        }
        self.data_at_ends(bytes)
    }

    /// Returns the parts of blocks at the ends of `bytes`, unless they are holes.
    fn data_at_ends(&self, bytes: &ByteRange) -> io::Result<Vec<ByteRange>> {
        let blocks = whole_blocks_in(bytes);
        let mut parts = Vec::new();
        for part in [bytes.start..blocks.start, blocks.end..bytes.end] {
            if !part.is_empty() && !self.is_hole(&part)? {
                parts.push(part);
            }
        }
        Ok(parts)
    }

    /// Returns the most space that a write to one block can take.
    pub(crate) fn allocation_unit_bytes(&self) -> u64 {
        self.allocation.unit_bytes
    }

    /// Reserves enough of the host's reserve for a later write to `bytes`, if that much can be
    /// spared.
    pub(crate) fn reserve_for(&self, bytes: ByteRange) -> Option<Reservation> {
        self.reserve.try_reserve(self.allocation.room_for(&bytes))
    }

    /// Makes sure that `bytes` have their blocks, so that a later write to them needs no free space.
    /// Returns `false` if the file system gives out blocks only for a write.
    pub(crate) fn allocate(&self, bytes: ByteRange) -> io::Result<bool> {
        // No block can be set aside in such a file, so writes stop while those before them still fit.
        if self.allocation.copies_on_write {
            self.reserve.refill()?;
            return match self.file.free_bytes()? >= COPY_ON_WRITE_HEADROOM_BYTES {
                true => Ok(true),
                false => Err(io::ErrorKind::StorageFull.into()),
            };
        }
        // A full XFS refuses to allocate even the blocks that a file already has.
        if self.has_blocks(bytes.clone())? {
            return Ok(true);
        }
        let allocate = |()| match self.file.is_shared(&bytes) {
            true => self.file.unshare(bytes),
            false => self.file.allocate(bytes),
        };
        match self.reserve.refill().and_then(allocate) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Gives `bytes` their blocks by writing what they hold already. No other write to them may be under way.
    pub(crate) fn allocate_by_writing(&self, bytes: ByteRange) -> io::Result<()> {
        let data = self.read_shared(bytes.clone())?;
        let may_be_hole = |sector: &[u8]| sector.iter().all(|byte| *byte == 0);
        if data.chunks(in_memory(SECTOR_BYTES)).any(may_be_hole) || self.file.is_shared(&bytes) {
            self.fill(bytes.start, vec![data])?;
        }
        Ok(())
    }

    /// Whether every block of `bytes` holds data that no other file shares. This asks about each block,
    /// because a search for the next hole may walk the whole file.
    pub(crate) fn has_blocks(&self, bytes: ByteRange) -> io::Result<bool> {
        if self.allocation.hides_holes || self.allocation.copies_on_write {
            return Ok(false);
        } else if self.is_provisioned_to(bytes.end) {
            return Ok(!self.file.is_shared(&bytes));
        }
        for block in BlockRange::covering(bytes.clone()).numbers() {
            let offset = bytes.start.max(block * BLOCK_BYTES);
            if self.file.seek_data(offset)? != Some(offset) {
                return Ok(false);
            }
        }
        Ok(!self.file.is_shared(&bytes))
    }

    /// Punches a hole. Part of a block cannot become a hole, so it is overwritten like any data.
    fn zero(&self, bytes: ByteRange) -> io::Result<()> {
        for part in self.data_at_ends(&bytes)? {
            let zeroes = vec![0; in_memory(part.end - part.start)];
            self.fill(part.start, vec![zeroes.into()])?;
        }
        let blocks = whole_blocks_in(&bytes);
        if blocks.is_empty() || (self.is_hole(&blocks)? && !self.has_spare_blocks(&blocks)) {
            return Ok(());
        }
        self.punch(blocks)
    }

    /// Like [`Image::apply`], for consecutive `parts` of data.
    pub(crate) fn fill(&self, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        block_on(async { self.submit_write(offset, parts).await })
    }

    /// See [`Reserve::reclaim`].
    pub(crate) fn reclaim_space(&self) {
        self.reserve.reclaim();
    }

    /// Whether a write may take new blocks without first asking the host's reserve.
    pub(crate) fn has_whole_reserve(&self) -> bool {
        self.reserve.is_whole()
    }

    /// Makes every finished write durable, and then raises the sync counter if the image has one.
    /// Callers that arrive together share one sync.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_and_raise(self.sync_counter.as_deref())
    }

    /// Like [`Image::sync`], but also for changes of the file that have not been counted.
    pub(crate) fn sync_regardless(&self) -> io::Result<()> {
        self.write_count.fetch_add(1, Ordering::Release);
        self.sync()
    }

    /// Like [`Image::sync`], but leaves the sync counter for a later [`Image::raise_sync_counter`].
    pub(crate) fn sync_data_only(&self) -> io::Result<()> {
        self.sync_and_raise(None)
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

    fn sync_and_raise(&self, sync_counter: Option<&SyncCounter>) -> io::Result<()> {
        let wanted = self.write_count();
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

/// Returns the net effect of `writes`, as sorted data and sorted trims.
fn net_data_and_trims(writes: &[WriteOp]) -> (Vec<WriteOp>, Vec<WriteOp>) {
    let is_data = |write: &WriteOp| matches!(write, WriteOp::Data { .. });
    net_effect(writes).into_iter().partition(is_data)
}

/// Groups `writes`, which are sorted data, into runs that can each be one write. Each comes with its
/// size.
fn adjacent_runs(
    mut writes: &[WriteOp],
    bytes_max: u64,
) -> impl Iterator<Item = (&[WriteOp], u64)> {
    std::iter::from_fn(move || {
        let mut bytes = writes.first()?.bytes();
        let mut count = 1;
        while let Some(next) = writes.get(count).map(WriteOp::bytes)
            && next.start == bytes.end
            && next.end - bytes.start <= bytes_max
            && count < JOINED_PARTS_MAX
        {
            bytes.end = next.end;
            count += 1;
        }
        let run;
        (run, writes) = writes.split_at(count);
        Some((run, bytes.end - bytes.start))
    })
}
