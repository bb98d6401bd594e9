//! A copy's image, which is a sparse file with the disk's raw contents.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::buffer::Buffer;
use crate::error::VolumeError;
use crate::heat_map::WriteHeatMap;
use crate::range_lock::{Access, RangeLock};
use crate::state::{Cache, StateFile};
use crate::storage::{File, Reservation, Reserve, data_in};
use crate::sync_counter::SyncCounter;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, block_count, in_memory, pieces};
use crate::write_op::WriteOp;

/// The smallest part of the image that is written back by itself. See "Syncing the source" in
/// `journal/data-path.md` for its effect on other guests' stalls.
const SLICE_BYTES_MIN: u64 = 2 << 20;
/// How much dirty data is written back at once, if the kernel can tell what is dirty. The value is
/// a judgement, and was not measured.
const SLICE_DIRTY_BYTES: u64 = 512 << 10;
/// Into how many slices an image is cut if the kernel cannot tell. The value is a judgement, and
/// was not measured.
const FALLBACK_SLICES: u64 = 1024;

/// Reads, writes and syncs a copy's image. Any number of threads may use it.
///
/// The first failed sync or write-back is remembered, and every later write and sync fails too. The
/// kernel may have dropped unsynced writes by then, and a later sync that succeeded would hide
/// that.
#[derive(Debug)]
pub struct Image {
    file: Arc<dyn File>,
    /// The disk's size, which only rises.
    size_bytes: AtomicU64,
    /// Counts finished writes. It starts at one, for whatever an earlier process left unsynced.
    write_count: AtomicU64,
    /// How many writes are durable. The lock is held during a sync, because the kernel reports a
    /// failure to only one of the syncs that it concerns.
    synced: Mutex<u64>,
    /// Why a sync or a write-back failed, if one has.
    failure: OnceLock<String>,
    range_lock: RangeLock,
    heat_map: WriteHeatMap,
    /// The state file of the copy whose image this is. A failure of either counts as a failure of
    /// both.
    state: Option<Arc<StateFile>>,
    /// The reserve of the file system that the image is on.
    reserve: Arc<Reserve>,
    /// Present if the image can be rolled back without the state file.
    sync_counter: Option<Box<SyncCounter>>,
}

impl Image {
    pub(crate) fn new(file: Arc<dyn File>, size_bytes: u64, state: Option<Arc<StateFile>>) -> Self {
        Self {
            file,
            size_bytes: size_bytes.into(),
            write_count: 1.into(),
            synced: 0.into(),
            failure: OnceLock::new(),
            range_lock: RangeLock::default(),
            heat_map: WriteHeatMap::default(),
            state,
            reserve: Arc::default(),
            sync_counter: None,
        }
    }

    /// Lets the image draw on `reserve`, which must be on the same file system.
    pub(crate) fn with_reserve(self, reserve: Arc<Reserve>) -> Self {
        Self { reserve, ..self }
    }

    /// Makes the image's syncs raise `sync_counter`, if there is one.
    pub(crate) fn with_sync_counter(self, sync_counter: Option<SyncCounter>) -> Self {
        Self {
            sync_counter: sync_counter.map(Box::new),
            ..self
        }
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
        self.write_count.fetch_add(1, Ordering::Release);
        self.sync()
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
        self.failure
            .get()
            .map(String::as_str)
            .or_else(|| self.state.as_ref()?.failure())
    }

    /// Reads `bytes`. It takes no range lock, so it may see part of a concurrent write.
    pub fn read(&self, bytes: ByteRange) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; in_memory(bytes.end - bytes.start)];
        self.file.read_at(&mut buffer, bytes.start)?;
        Ok(buffer)
    }

    /// Reads `bytes` without keeping them in the page cache. No guest may be writing to this image.
    pub(crate) fn read_once(&self, bytes: ByteRange) -> io::Result<Bytes> {
        let mut buffer = Buffer::new(in_memory(bytes.end - bytes.start));
        self.file
            .read_once(&mut buffer, bytes.start, true)
            .map(|()| buffer.freeze())
    }

    pub(crate) fn read_as_write(&self, bytes: ByteRange) -> io::Result<WriteOp> {
        Ok(WriteOp::Data {
            offset: bytes.start,
            data: Bytes::from(self.read(bytes)?),
        })
    }

    /// Returns the parts of `bytes` that are not holes, in order.
    pub fn data_in(&self, bytes: ByteRange) -> impl Iterator<Item = io::Result<ByteRange>> {
        data_in(&*self.file, bytes)
    }

    /// Whether all of `bytes` is a hole.
    pub fn is_hole(&self, bytes: &ByteRange) -> io::Result<bool> {
        Ok(self
            .file
            .seek_data(bytes.start)?
            .is_none_or(|data| data >= bytes.end))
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

    /// Runs `read` while nothing writes to `bytes`.
    pub(crate) fn with_read_lock<T>(
        &self,
        bytes: ByteRange,
        read: impl FnOnce(&dyn File) -> T,
    ) -> T {
        self.range_lock
            .with(bytes, Access::Read, || read(&*self.file))
    }

    pub(crate) fn write_count(&self) -> u64 {
        self.write_count.load(Ordering::Acquire)
    }

    pub(crate) fn apply(&self, write: &WriteOp) -> io::Result<()> {
        self.check()?;
        let result = self
            .range_lock
            .with(write.bytes(), Access::Write, || match write {
                WriteOp::Data { offset, data } => self.overwrite(data, *offset),
                WriteOp::Zero { .. } => self.zero(write.bytes()),
            });
        self.write_count.fetch_add(1, Ordering::Release);
        result
    }

    /// Applies a write that must not fail for lack of space. That is one that has been
    /// acknowledged, or a trim, which on XFS needs a few free blocks itself.
    pub(crate) fn apply_from_reserve(&self, write: &WriteOp) -> io::Result<()> {
        self.reserve
            .spend(write.payload().len() as u64, || self.apply(write))
    }

    /// Applies a guest's write that has not been acknowledged yet. It fails if it needs new blocks
    /// while the file system is full, or while the reserve needs them.
    pub(crate) fn apply_if_room(&self, write: &WriteOp) -> io::Result<()> {
        if matches!(write, WriteOp::Zero { .. }) {
            return self.apply_from_reserve(write);
        }
        if !self.reserve.is_whole() {
            self.allocate(write.bytes())?;
        }
        self.apply(write)
    }

    /// Reserves enough of the host's reserve for a later write to `bytes`, if that much can be
    /// spared.
    pub(crate) fn reserve_for(&self, bytes: ByteRange) -> Option<Reservation> {
        self.reserve
            .try_reserve(BlockRange::covering(bytes).len_bytes())
    }

    /// Makes sure that `bytes` have their blocks, so that a later write to them needs no free space.
    pub(crate) fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        // A full XFS refuses to allocate even the blocks that a file already has.
        if self.has_blocks(bytes.clone())? {
            return Ok(());
        }
        match self
            .reserve
            .refill()
            .and_then(|()| self.file.allocate(bytes))
        {
            // Nothing can be promised on such a file system, but it must still take writes.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            result => result,
        }
    }

    /// Whether every block of `bytes` holds data. This asks about each block, because a search for
    /// the next hole may walk the whole file.
    fn has_blocks(&self, bytes: ByteRange) -> io::Result<bool> {
        for block in BlockRange::covering(bytes.clone()).numbers() {
            let offset = bytes.start.max(block * BLOCK_BYTES);
            if self.file.seek_data(offset)? != Some(offset) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes `data` so that a power cut does not leave half of a sector changed.
    ///
    /// The kernel lets a page change while it is being written back, which can put a mixed sector
    /// on the device. So this waits for any write-back first. Write-back can still begin just after
    /// that wait, in which case the data is synced.
    fn overwrite(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let bytes = offset..offset + data.len() as u64;
        self.file
            .await_write_back(bytes)
            .inspect_err(|error| self.fail(error))?;
        self.file.write_at(&[data], offset)?;
        self.file
            .sync_if_raced(data, offset)
            .inspect_err(|error| self.fail(error))
    }

    /// Punches a hole. Part of a block cannot become a hole, so it is overwritten like any data.
    fn zero(&self, bytes: ByteRange) -> io::Result<()> {
        let start = bytes.start.next_multiple_of(BLOCK_BYTES).min(bytes.end);
        let end = (bytes.end - bytes.end % BLOCK_BYTES).max(start);
        for part in [bytes.start..start, end..bytes.end] {
            if !part.is_empty() && !self.is_hole(&part)? {
                self.overwrite(&vec![0; in_memory(part.end - part.start)], part.start)?;
            }
        }
        if start == end || self.is_hole(&(start..end))? {
            return Ok(());
        }
        self.file.punch(start..end)
    }

    /// Like [`Image::apply`], for consecutive data that no other thread is reading or writing.
    pub(crate) fn fill(&self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        self.check()?;
        let parts: Vec<_> = parts.iter().map(|part| &part[..]).collect();
        let result = self.file.write_once(&parts, offset);
        self.write_count.fetch_add(1, Ordering::Release);
        result
    }

    /// Makes every finished write durable, and then raises the sync counter if the image has one.
    /// Callers that arrive together share one sync.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_and_raise(self.sync_counter.as_deref())
    }

    /// Like [`Image::sync`], but leaves the sync counter for a later [`Image::raise_sync_counter`].
    pub(crate) fn sync_data_only(&self) -> io::Result<()> {
        self.sync_and_raise(None)
    }

    /// Makes sure that a rollback of any finished write would be noticed. This does nothing to an
    /// image without a sync counter.
    pub(crate) fn raise_sync_counter(&self) -> io::Result<()> {
        self.sync_counter.as_ref().map_or(Ok(()), |_| self.sync())
    }

    /// Refuses every later change of the sync counter.
    pub(crate) fn close_sync_counter(&self) {
        if let Some(sync_counter) = &self.sync_counter {
            sync_counter.close();
        }
    }

    fn sync_and_raise(&self, sync_counter: Option<&SyncCounter>) -> io::Result<()> {
        let wanted = self.write_count();
        let mut synced = self.synced.lock();
        self.check()?;
        if *synced < wanted {
            let covered = self.write_count();
            self.file.sync().inspect_err(|error| self.fail(error))?;
            *synced = covered;
        }
        sync_counter
            .map_or(Ok(()), |counter| counter.cover(*synced))
            .inspect_err(|error| self.fail(error))
    }

    /// Writes back most of the dirty pages, a slice at a time, ahead of a sync. A sync queues all
    /// of them at once, and every other guest's flush on the device then waits behind that.
    pub(crate) fn write_back_in_slices(&self) -> io::Result<()> {
        let whole = 0..self.size_bytes();
        let mut before = u64::MAX;
        let mut slow_rounds = 0;
        // Each round writes back what the guest wrote during the previous one. The loop ends once
        // little is dirty, or once two rounds have failed to reduce the amount by a quarter.
        loop {
            let Some(dirty) = self.file.dirty_bytes(whole.clone()) else {
                return self.write_back_in(FALLBACK_SLICES, whole);
            };
            slow_rounds += u32::from(dirty > std::mem::replace(&mut before, dirty) / 4 * 3);
            if dirty <= SLICE_DIRTY_BYTES || slow_rounds == 2 {
                return Ok(());
            }
            self.write_back_in(dirty.div_ceil(SLICE_DIRTY_BYTES), whole.clone())?;
        }
    }

    /// Writes `bytes` back in about `slices` parts, and divides again any part that has too much
    /// dirty data.
    fn write_back_in(&self, slices: u64, bytes: ByteRange) -> io::Result<()> {
        let slice_bytes = (bytes.end - bytes.start).div_ceil(slices);
        pieces(bytes, slice_bytes.next_multiple_of(SLICE_BYTES_MIN)).try_for_each(|slice| {
            let is_divisible = slice.end - slice.start > SLICE_BYTES_MIN;
            match self.file.dirty_bytes(slice.clone()) {
                Some(0) => Ok(()),
                Some(dirty) if is_divisible && dirty > 2 * SLICE_DIRTY_BYTES => {
                    self.write_back_in(dirty / SLICE_DIRTY_BYTES, slice)
                }
                _ => self.write_back(slice),
            }
        })
    }

    fn write_back(&self, bytes: ByteRange) -> io::Result<()> {
        let synced = self.synced.lock();
        self.check()?;
        let written = self
            .file
            .write_back(bytes)
            .inspect_err(|error| self.fail(error));
        MutexGuard::unlock_fair(synced);
        written
    }

    /// Fails if the image may return old data, because a write-back has failed. It asks the kernel
    /// too, since no sync may have reported that yet. A failure of the state file does not count.
    pub(crate) fn check_readable(&self) -> io::Result<()> {
        let nothing = self.size_bytes()..self.size_bytes() + 1;
        self.file
            .await_write_back(nothing)
            .inspect_err(|error| self.fail(error))?;
        self.failure.get().map_or(Ok(()), |_| self.check())
    }

    fn fail(&self, error: &io::Error) {
        self.failure
            .get_or_init(|| format!("syncing the image failed: {error}"));
        // The kernel reports a failed sync only once, so the next process must read of it here.
        if let Some(state) = &self.state
            && let Err(error) = state.update(|state| state.cache = Cache::Lost)
        {
            tracing::error!(%error, "cannot store that unflushed writes may have been lost");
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A file that records the calls that change it, and fails the tenth of them.
    #[derive(Debug, Default)]
    struct RecordingFile(Mutex<Vec<(&'static str, ByteRange)>>);

    impl RecordingFile {
        fn note(&self, call: &'static str, bytes: ByteRange) -> io::Result<()> {
            let calls = &mut *self.0.lock();
            calls.push((call, bytes));
            if calls.len() == 10 {
                Err(io::ErrorKind::Other.into())
            } else {
                Ok(())
            }
        }
    }

    impl File for RecordingFile {
        fn await_write_back(&self, bytes: ByteRange) -> io::Result<()> {
            self.note("await", bytes)
        }

        fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
            self.note("write", offset..offset + parts[0].len() as u64)
        }

        fn sync_if_raced(&self, data: &[u8], offset: u64) -> io::Result<()> {
            self.note("sync_if_raced", offset..offset + data.len() as u64)
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
            unreachable!()
        }

        fn punch(&self, bytes: ByteRange) -> io::Result<()> {
            self.note("punch", bytes)
        }

        fn length(&self) -> io::Result<u64> {
            unreachable!()
        }

        fn set_length(&self, _: u64) -> io::Result<()> {
            unreachable!()
        }

        fn allocated_bytes(&self) -> io::Result<u64> {
            unreachable!()
        }

        fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
            Ok(Some(offset))
        }

        fn seek_hole(&self, _: u64) -> io::Result<u64> {
            unreachable!()
        }
    }

    #[test]
    fn the_ragged_ends_of_a_trim_are_kept_from_write_back_as_data_is() {
        let file = Arc::new(RecordingFile::default());
        Image::new(file.clone(), 16384, None)
            .apply(&WriteOp::zero(512..8704))
            .unwrap();
        let guarded = |bytes: ByteRange| {
            ["await", "write", "sync_if_raced"].map(|call| (call, bytes.clone()))
        };
        let expected = [
            &guarded(512..4096)[..],
            &guarded(8192..8704),
            &[("punch", 4096..8192)],
        ];
        assert_eq!(*file.0.lock(), expected.concat());
    }

    #[test]
    fn a_failure_of_write_back_that_a_write_hears_of_fails_every_later_sync() {
        let image = Image::new(Arc::new(RecordingFile::default()), 4096, None);
        let write = || {
            image.apply(&WriteOp::Data {
                offset: 512,
                data: vec![1; 512].into(),
            })
        };
        assert!((0..3).all(|_| write().is_ok()) && image.sync().is_ok());
        assert!(write().is_err() && image.sync().is_err());
    }
}
