//! A file on this host. Queued operations use direct I/O, and the blocking calls the page cache.

mod undoing;

use std::fs;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::TryFutureExt;
use rustix::fs::{Advice, FallocateFlags, SeekFrom, XattrFlags};
use rustix::io::Errno;
use tidewater_bitmap::RangeSet;
use tidewater_device::Buffer;
use tidewater_ownership::DiskId;

use super::direct::Direct;
use super::extent_map::DataStart;
use super::{Flusher, Receipt, drives, extent_map, imported};
use crate::error::VolumeError;
use crate::queue::{
    self, Attempt, Direction, Helpers, Transfer, block_on, read_all, unblock, write_all,
};
use crate::range_lock::Access;
use crate::units::{ByteRange, in_memory, pieces, within};
use crate::write_op::WriteOp;
use crate::{
    Completion, Directory, DriveCache, File, Operation, Witness, data_in, is_out_of_space,
};

/// From this size on, an image on ext4 allocates the blocks of isolated writes itself.
/// `journal/data-path.md` describes the failure that this avoids.
const HUGE_IMAGE_BYTES_MIN: u64 = 64 << 30;
/// A write this close after other data is taken to continue that data. The value is a judgement,
/// and was not measured.
const NEARBY_BYTES: u64 = 64 << 10;
/// The extended attribute that holds a file's sync counter, as eight bytes in big-endian order.
const SYNC_COUNTER_ATTRIBUTE: &str = "user.tidewater.syncs";

#[derive(Debug)]
pub(super) struct LocalFile {
    plain: Arc<fs::File>,
    /// Opened when it is first needed.
    direct: OnceLock<Arc<Direct>>,
    is_on_ext4: OnceLock<bool>,
    is_huge_on_ext4: OnceLock<bool>,
    /// Set when a queued write has had to allocate its own blocks, until a batch has needed none.
    has_allocated_late: AtomicBool,
    /// Set once a write has failed that was synced too. The kernel tells no later sync of that.
    has_failed_sync: AtomicBool,
    cache: Arc<DriveCache>,
    flusher: Flusher,
    records_writes: bool,
    has_drive_cache: bool,
    watch: OnceLock<undoing::Watch>,
}

impl LocalFile {
    pub(super) fn new(file: fs::File) -> io::Result<Self> {
        let drive = drives::drive_under(&file)?;
        Ok(Self {
            cache: drive.cache,
            flusher: drive.flusher,
            records_writes: drive.records_writes,
            has_drive_cache: drive.has_cache,
            plain: Arc::new(file),
            direct: OnceLock::new(),
            is_on_ext4: OnceLock::new(),
            is_huge_on_ext4: OnceLock::new(),
            has_allocated_late: false.into(),
            has_failed_sync: false.into(),
            watch: OnceLock::new(),
        })
    }

    fn direct(&self) -> io::Result<&Direct> {
        if let Some(direct) = self.direct.get() {
            return Ok(direct);
        }
        let direct = Direct::of(&self.plain)?;
        Ok(self.direct.get_or_init(|| direct))
    }

    fn queue_read(self: Arc<Self>, bytes: ByteRange) -> io::Result<Completion> {
        let direct = self.direct()?;
        let guard = direct.lock(&bytes, Access::Read);
        let blocks = direct.widen(&bytes);
        let wanted = within(&bytes, blocks.start);
        let mut transfer = direct.read(&blocks, None);
        let helpers = direct.helpers;
        Ok(Box::pin(async move {
            transfer.guard.insert(guard).granted().await;
            let blocks = queue::run(transfer, helpers).await?;
            self.confirm_read(&bytes).await?;
            if blocks.len() == wanted.len() {
                return Ok(blocks);
            }
            let mut part = Buffer::new(wanted.len());
            part.copy_from_slice(&blocks[wanted]);
            Ok(part)
        }))
    }

    fn queue_write(
        self: Arc<Self>,
        offset: u64,
        parts: Vec<Bytes>,
        durably: bool,
    ) -> io::Result<Completion> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        let bytes = offset..offset + length;
        let direct = self.direct()?;
        direct.claim()?;
        let blocks = self.blocks_around(&bytes);
        let guard = direct.lock(&blocks, Access::Write);
        Ok(Box::pin(async move {
            guard.granted().await;
            let direct = self.direct()?;
            let mut transfer = if direct.widen(&bytes) == bytes {
                direct.write(&bytes, parts, durably, guard)
            } else {
                Box::pin(direct.write_in_part(&self.plain, &bytes, parts, durably, guard)).await?
            };
            (transfer.listed, transfer.guard) =
                (self.list_write(direct, &blocks, transfer.guard.take())).await?;
            let needs_sync = transfer.listed.as_ref().is_some_and(|it| it.needs_sync)
                || (durably && self.hole_map().is_some());
            let is_synced = transfer.is_synced();
            self.cache.check()?;
            transfer.flush = is_synced.then(|| self.cache.begin_flush());
            // Without direct I/O no image has unsynced writes that a flush could cost it.
            transfer.flusher =
                (is_synced && self.records_writes && direct.is_direct).then_some(self.flusher);
            let mut result = if transfer.flusher.is_none() && self.is_huge_on_ext4() {
                Box::pin(self.write_to_huge(transfer, bytes, direct.helpers)).await
            } else {
                queue::run(transfer, direct.helpers).await
            };
            // Without FUA the drive takes a write and then a flush, and another may fail in between.
            if is_synced && let Ok(nothing) = result {
                result = self.cache.confirm().await.map(|()| nothing);
            }
            if is_synced && result.as_ref().is_err_and(|error| !is_out_of_space(error)) {
                self.has_failed_sync.store(true, Ordering::Release);
            }
            self.note_unsynced(&blocks);
            if needs_sync {
                Box::pin(self.sync_new_blocks()).await?;
            }
            result
        }))
    }

    /// Makes a write that may need [`LocalFile::allocate_if_isolated`]. Finding that out waits for the
    /// file's lock, so the write is first tried in a way that succeeds only if it needs no new blocks.
    async fn write_to_huge(
        self: &Arc<Self>,
        transfer: Transfer,
        bytes: ByteRange,
        helpers: Helpers,
    ) -> io::Result<Buffer> {
        let transfer = match queue::try_on_ring(transfer, Attempt::WithoutWaiting).await {
            Ok(result) => return result,
            Err(transfer) => transfer,
        };
        let file = Arc::clone(self);
        let allocate = move || {
            if file.allocate_if_isolated(bytes) {
                file.has_allocated_late.store(true, Ordering::Relaxed);
            }
            transfer
        };
        let transfer = helpers.run(allocate).await;
        queue::run(*transfer, helpers).await
    }

    fn queue_drain(&self) -> io::Result<Completion> {
        let guard = self.direct()?.range_lock.enqueue(0..u64::MAX, Access::Read);
        Ok(Box::pin(async move {
            guard.granted().await;
            Ok(Buffer::new(0))
        }))
    }

    async fn sync_on_ring(self: Arc<Self>) -> io::Result<()> {
        if !self.flusher.is_recording() || self.has_failed_sync.load(Ordering::Acquire) {
            return unblock(move || self.sync()).await;
        }
        self.covering_new_blocks(self.flush()).await
    }

    /// Syncs the file, and leaves its list of new blocks as it is.
    async fn flush(&self) -> io::Result<()> {
        self.cache.check()?;
        let helpers = self.direct()?.helpers;
        let mut transfer = Transfer::new(&self.plain, 0, Direction::Sync, None);
        transfer.flush = Some(self.cache.begin_flush());
        transfer.flusher = Some(self.flusher);
        match self.flusher.is_recording() {
            true => queue::run(transfer, helpers).await.map(drop),
            false => {
                helpers
                    .run(|| transfer.run_with_plain_calls().map(drop))
                    .await
            }
        }?;
        self.cache.confirm().await
    }

    fn is_on_ext4(&self) -> bool {
        *self.is_on_ext4.get_or_init(|| {
            let system = rustix::fs::fstatfs(&self.plain);
            system.is_ok_and(|system| system.f_type == libc::EXT4_SUPER_MAGIC)
        })
    }

    fn is_huge_on_ext4(&self) -> bool {
        *self.is_huge_on_ext4.get_or_init(|| {
            self.is_on_ext4()
                && self
                    .length()
                    .is_ok_and(|bytes| bytes >= HUGE_IMAGE_BYTES_MIN)
        })
    }

    /// Allocates `bytes` ahead of a write to a huge image on ext4, if no data lies just before them.
    ///
    /// ext4 sets up to 8 MiB aside around each block that it allocates for a write. Scattered
    /// writes to a huge image soon set the whole file system aside, and then syncs become very slow
    /// or fail for lack of space. An explicit allocation is not rounded up.
    ///
    /// A failure only skips the allocation. The write that follows reports any error that matters.
    /// Returns whether it has tried.
    fn allocate_if_isolated(&self, bytes: ByteRange) -> bool {
        let is_isolated = self.is_isolated(&bytes);
        if is_isolated {
            self.allocate_ahead(bytes);
        }
        is_isolated
    }

    fn is_isolated(&self, bytes: &ByteRange) -> bool {
        let nearby = bytes.start.saturating_sub(NEARBY_BYTES)..bytes.end;
        !self.takes_space(&nearby)
            || !(self.takes_space(bytes) || extent_map::has_written_blocks(&self.plain, &nearby))
    }

    fn allocate_ahead(&self, bytes: ByteRange) {
        if let Err(error) = self.allocate(bytes) {
            tracing::debug!(%error, "cannot allocate blocks ahead of a write");
        }
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn write_out_and_flush(&self, data_only: bool) -> io::Result<()> {
        let mut receipt = Receipt::default();
        let flush = || self.flusher.sync(&self.plain, data_only, &mut receipt);
        let sync = async {
            self.cache.check().and_then(|()| write_out(&self.plain))?;
            self.cache.flush(flush)
        };
        block_on(self.covering_new_blocks(sync))
    }

    /// Makes `bytes` read as zeroes, by the `mode` of `fallocate` if the file system has that.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn zero(&self, bytes: ByteRange, mode: FallocateFlags) -> io::Result<()> {
        let guard = self.direct()?.lock(&bytes, Access::Write);
        block_on(guard.granted());
        self.zero_locked(bytes, mode)
    }

    fn zero_locked(&self, bytes: ByteRange, mode: FallocateFlags) -> io::Result<()> {
        self.cache.check()?;
        let flags = mode | FallocateFlags::KEEP_SIZE;
        let zeroed =
            rustix::fs::fallocate(&self.plain, flags, bytes.start, bytes.end - bytes.start);
        self.note_trim(&bytes);
        match zeroed {
            Err(Errno::OPNOTSUPP) => self.overwrite_with_zeroes(bytes),
            result => Ok(result?),
        }
    }

    /// Zeroes `bytes` on a file system that has no faster way. What reads as zeroes already is left
    /// alone, because it may be a hole that the file system does not report, for which there is no room.
    fn overwrite_with_zeroes(&self, bytes: ByteRange) -> io::Result<()> {
        let zeroes = vec![0; 1 << 20];
        for data in data_in(self, bytes) {
            for piece in pieces(data?, zeroes.len() as u64) {
                let mut old = vec![0; in_memory(piece.end - piece.start)];
                // A sector that cannot be read holds data, and is healed by the write.
                if self.read_at(&mut old, piece.start).is_err() {
                    old.fill(1);
                }
                for run in
                    WriteOp::sparse(piece.start, &old.into()).filter(|run| run.data().is_some())
                {
                    let zeroes = &zeroes[..run.payload().len()];
                    let (file, offset) = (&self.plain, run.bytes().start);
                    let write = || write_all(file, &[zeroes], offset, true);
                    let mut receipt = Receipt::default();
                    let flush =
                        || (self.flusher).write(file, &[zeroes], offset, &mut receipt, write);
                    self.cache.flush(flush)?;
                }
            }
        }
        Ok(())
    }
}

/// Hands the file's dirty pages to the drive, and waits for that. It flushes nothing, so a bad
/// sector fails here without alarming other files, and their syncs need not wait for this part.
pub(crate) fn write_out(file: &fs::File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no memory, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } == 0 {
        return Ok(());
    }
    let error = io::Error::last_os_error();
    match error.raw_os_error() {
        // The call itself is refused, as a sandbox may do. The sync that follows does its work.
        Some(libc::ENOSYS | libc::EPERM | libc::EINVAL | libc::ESPIPE) => Ok(()),
        _ => Err(error),
    }
}

impl File for LocalFile {
    fn submit(self: Arc<Self>, operation: Operation) -> Completion {
        let queued = match operation {
            Operation::Read(bytes) => self.queue_read(bytes),
            Operation::Write {
                offset,
                parts,
                durably,
            } => self.queue_write(offset, parts, durably),
            Operation::Drain => self.queue_drain(),
            Operation::Sync => return Box::pin(self.sync_on_ring().map_ok(|()| Buffer::new(0))),
        };
        queued.unwrap_or_else(|error| Box::pin(async { Err(error) }))
    }

    fn claim(&self) -> io::Result<()> {
        self.direct()?.claim()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        read_all(&self.plain, buffer, offset)
    }

    fn write_at(&self, parts: &[&[u8]], offset: u64) -> io::Result<()> {
        let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
        let bytes = offset..offset + length;
        if self.is_huge_on_ext4() {
            self.allocate_if_isolated(bytes);
        }
        self.cache.check()?;
        write_all(&self.plain, parts, offset, false)
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        self.zero(bytes, FallocateFlags::PUNCH_HOLE)
    }

    fn zero_in_place(&self, bytes: ByteRange) -> io::Result<()> {
        self.zero(bytes, FallocateFlags::ZERO_RANGE)
    }

    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        self.cache.check()?;
        let length = bytes.end - bytes.start;
        Ok(rustix::io::retry_on_intr(|| {
            rustix::fs::fallocate(&self.plain, FallocateFlags::KEEP_SIZE, bytes.start, length)
        })?)
    }

    fn share_from(&self, source: &dyn File, bytes: ByteRange) -> io::Result<()> {
        let source = source.descriptor().ok_or(io::ErrorKind::Unsupported)?;
        let range = libc::file_clone_range {
            src_fd: source.as_raw_fd().into(),
            src_offset: bytes.start,
            src_length: bytes.end - bytes.start,
            dest_offset: bytes.start,
        };
        self.cache.check()?;
        // SAFETY: both descriptors are open, and the call only reads `range`.
        let result = match unsafe {
            libc::ioctl(self.plain.as_raw_fd(), libc::FICLONERANGE, &raw const range)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        // This is not listed, and so its blocks could be marked as holes until it has ended.
        if let Some(map) = self.hole_map() {
            map.note_write(&bytes);
        }
        result
    }

    fn takes_space(&self, bytes: &ByteRange) -> bool {
        extent_map::takes_space(&self.plain, bytes)
    }

    fn is_allocated_past_end(&self, bytes: &ByteRange) -> io::Result<bool> {
        extent_map::is_allocated(&self.plain, bytes)
    }

    fn is_shared(&self, bytes: &ByteRange) -> bool {
        extent_map::is_shared(&self.plain, bytes)
    }

    fn unshare(&self, bytes: ByteRange) -> io::Result<()> {
        self.unshare_and_list(bytes)
    }

    fn watch_new_blocks(&self, witness: Option<Arc<Witness>>) -> io::Result<()> {
        self.start_watch(witness)
    }

    fn has_lost_new_blocks(&self) -> bool {
        self.watch.get().is_some_and(|watch| watch.list.is_lost())
    }

    fn undo_new_blocks(&self) -> io::Result<()> {
        self.undo()
    }

    fn start_hole_map(&self, directory: &Arc<dyn Directory>) {
        if let Err(error) = self.create_hole_map(directory) {
            tracing::warn!(%error, "cannot make a map of the image's holes");
        }
    }

    fn can_pause_hole_map(&self) -> bool {
        self.has_drive_cache && self.watch.get().is_some_and(undoing::Watch::has_unused_map)
    }

    fn pause_hole_map(&self, is_paused: bool) {
        if let Some(watch) = self.watch.get() {
            watch.is_map_paused.store(is_paused, Ordering::SeqCst);
        }
    }

    fn end_earlier_hole_map(&self, directory: &Arc<dyn Directory>, undoes: bool) -> io::Result<()> {
        self.replay_hole_map(directory, undoes)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.plain.as_fd())
    }

    fn sync(&self) -> io::Result<()> {
        if self.has_failed_sync.load(Ordering::Acquire) {
            return Err(VolumeError::EarlierSyncFailed.into());
        }
        self.write_out_and_flush(true)
    }

    fn drive_cache(&self) -> Option<&Arc<DriveCache>> {
        Some(&self.cache)
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.plain.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.cache.check()?;
        let result = self.plain.set_len(length);
        self.note_trim(&(length..u64::MAX / 2));
        result
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.plain.metadata()?.blocks() * 512)
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match rustix::fs::seek(&self.plain, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    fn seek_data_in(&self, bytes: &ByteRange) -> io::Result<Option<u64>> {
        let mapped = (self.is_on_ext4()).then(|| extent_map::data_start(&self.plain, bytes));
        match mapped {
            Some(DataStart::Nowhere) => Ok(None),
            Some(DataStart::At(offset)) => Ok(Some(offset)),
            Some(DataStart::Unknown) | None => {
                Ok(self.seek_data(bytes.start)?.filter(|at| *at < bytes.end))
            }
        }
    }

    fn mapped_data_end(&self, bytes: &ByteRange) -> Option<u64> {
        extent_map::data_end(&self.plain, bytes)
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        match rustix::fs::seek(&self.plain, SeekFrom::Hole(offset)) {
            Err(Errno::NXIO) => Ok(offset),
            result => Ok(result?),
        }
    }

    fn lock_for(&self, disk: DiskId) -> io::Result<()> {
        imported::lock(&self.plain, disk)
    }

    fn sync_counter(&self) -> io::Result<u64> {
        let mut value = [0; 8];
        match rustix::fs::fgetxattr(&self.plain, SYNC_COUNTER_ATTRIBUTE, &mut value) {
            Ok(8) => Ok(u64::from_be_bytes(value)),
            Ok(_) | Err(Errno::NODATA | Errno::RANGE) => Ok(0),
            Err(error) => Err(error.into()),
        }
    }

    fn set_sync_counter(&self, value: u64) -> io::Result<()> {
        Ok(rustix::fs::fsetxattr(
            &self.plain,
            SYNC_COUNTER_ATTRIBUTE,
            &value.to_be_bytes(),
            XattrFlags::empty(),
        )?)
    }

    fn sync_with_attributes(&self) -> io::Result<()> {
        self.write_out_and_flush(false)
    }

    fn needs_notice(&self) -> bool {
        self.has_allocated_late.load(Ordering::Relaxed)
    }

    /// An allocation on ext4 waits for all of the file's reads and writes, and keeps later ones waiting. Those would slip in
    /// between two allocations, and each would wait anew. So several take the whole file once, as a trim of all of it would.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn expect_writes(&self, runs: &RangeSet) {
        if !self.is_huge_on_ext4() {
            return;
        }
        let isolated = Vec::from_iter(runs.iter().filter(|run| self.is_isolated(run)));
        if isolated.is_empty() {
            self.has_allocated_late.store(false, Ordering::Relaxed);
        }
        let direct = self.direct().ok().filter(|_| isolated.len() > 1);
        let guard = direct.map(|it| it.range_lock.enqueue(0..u64::MAX, Access::Write));
        if let Some(guard) = &guard {
            block_on(guard.granted());
        }
        for run in isolated {
            self.allocate_ahead(run);
        }
    }

    /// This does not wait for the writes, so it leaves any failure of theirs for the next sync to report.
    fn start_writeback(&self, bytes: ByteRange) {
        let [offset, length] = [bytes.start, bytes.end - bytes.start].map(u64::cast_signed);
        let descriptor = self.plain.as_raw_fd();
        // SAFETY: the call takes no memory, and the descriptor is open.
        unsafe { libc::sync_file_range(descriptor, offset, length, libc::SYNC_FILE_RANGE_WRITE) };
    }

    fn evict(&self, bytes: ByteRange) {
        if let Some(length) = NonZeroU64::new(bytes.end - bytes.start)
            && let Err(error) =
                rustix::fs::fadvise(&self.plain, bytes.start, Some(length), Advice::DontNeed)
        {
            tracing::debug!(%error, "the kernel refused advice about the page cache");
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;

    /// The file ends inside a sector of the device, and many writes to one sector are in flight.
    #[test]
    fn writes_of_small_sectors_to_a_device_with_large_ones_change_only_their_own_bytes() {
        const SECTORS: usize = 61;
        let seed = fastrand::u64(..);
        println!("seed {seed}");
        let mut random = fastrand::Rng::with_seed(seed);
        let file = Arc::new(LocalFile::new(tempfile::tempfile().unwrap()).unwrap());
        let direct = Direct::with_large_sectors(&file.plain);
        file.direct.set(Arc::new(direct)).unwrap();
        let mut expected = vec![0; SECTORS * 512];
        file.set_length(expected.len() as u64).unwrap();
        for _ in 0..20 {
            let write = |mark: u8| {
                let first = random.usize(..SECTORS);
                let bytes = first * 512..SECTORS.min(first + random.usize(1..20)) * 512;
                expected[bytes.clone()].fill(mark);
                let data = vec![mark; bytes.len()].into();
                Arc::clone(&file).submit(Operation::write(bytes.start as u64, data))
            };
            let writes: Vec<_> = (1..=8).map(write).collect();
            block_on(try_join_all(writes)).unwrap();
            let read = Arc::clone(&file).submit(Operation::Read(0..expected.len() as u64));
            assert!(*block_on(read).unwrap() == expected);
        }
        assert_eq!(file.length().unwrap(), expected.len() as u64);
    }
}
