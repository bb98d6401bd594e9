//! Lists a file's new blocks as it is written, and undoes those writes if they may have been lost.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use rustix::fs::FallocateFlags;
use tidewater_bitmap::RangeSet;

use super::LocalFile;
use crate::error::VolumeError;
use crate::local::direct::Direct;
use crate::local::extent_map::{self, Lack};
use crate::local::hole_map::{HOLE_MAP_FILE, HoleMap};
use crate::local::new_blocks::{Former, ListedWrite, NewBlocks};
use crate::local::unsynced_blocks::UnsyncedBlocks;
use crate::local::written_ranges::WrittenRanges;
use crate::queue::{self, block_on, write_all};
use crate::range_lock::RangeGuard;
use crate::units::{BLOCK_BYTES, ByteRange, pieces};
use crate::{Access, Directory, File, Witness, is_media_error};

/// No file system has larger blocks. One that names a larger size means the best size for a request.
const SYSTEM_BLOCK_BYTES_MAX: u64 = 64 << 10;
/// How much is unshared at a time. It is a quarter of what the list can save.
const UNSHARED_BYTES_MAX: u64 = 1 << 20;

/// What a file keeps once its new blocks are watched.
#[derive(Debug)]
pub(super) struct Watch {
    pub list: Arc<NewBlocks>,
    unsynced: UnsyncedBlocks,
    /// Present on a file system that never shares blocks.
    written: Option<WrittenRanges>,
    hole_map: OnceLock<Arc<HoleMap>>,
    pub is_map_paused: AtomicBool,
    /// The size of the file system's blocks, unless it has no map of them. It then keeps them in memory or on a
    /// server, or has checksums for them.
    block_bytes: Option<u64>,
}

impl Watch {
    /// A write to a part of a larger block would also fill the rest, which its writer does not know.
    pub(super) fn has_unused_map(&self) -> bool {
        self.block_bytes == Some(BLOCK_BYTES)
            && self.hole_map.get().is_none_or(|map| map.is_unused())
    }
}

impl LocalFile {
    pub(super) fn start_watch(&self, witness: Option<Arc<Witness>>) -> io::Result<()> {
        let block_bytes = self.plain.metadata()?.blksize().next_power_of_two();
        let watch = Watch {
            list: NewBlocks::open(witness)?.into(),
            unsynced: UnsyncedBlocks::default(),
            written: (rustix::fs::fstatfs(&self.plain)?.f_type == libc::EXT4_SUPER_MAGIC)
                .then(WrittenRanges::default),
            hole_map: OnceLock::new(),
            is_map_paused: false.into(),
            block_bytes: extent_map::exists(&self.plain)?
                .then(|| block_bytes.clamp(BLOCK_BYTES, SYSTEM_BLOCK_BYTES_MAX)),
        };
        assert!(self.watch.set(watch).is_ok(), "a file is watched once");
        Ok(())
    }

    pub(super) fn hole_map(&self) -> Option<&Arc<HoleMap>> {
        let watch = self.watch.get()?;
        (watch.hole_map.get()).filter(|_| !watch.is_map_paused.load(Ordering::SeqCst))
    }

    /// See [`File::start_hole_map`].
    pub(super) fn create_hole_map(&self, directory: &Arc<dyn Directory>) -> io::Result<()> {
        let is_due = |watch: &&Watch| watch.block_bytes.is_some() && watch.hole_map.get().is_none();
        if let Some(watch) = self.watch.get().filter(is_due)
            && self.has_drive_cache
            && let Some(map) = HoleMap::create(directory, &self.plain)?
        {
            watch.hole_map.get_or_init(|| map.into());
        }
        Ok(())
    }

    /// See [`File::end_earlier_hole_map`].
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn replay_hole_map(
        &self,
        directory: &Arc<dyn Directory>,
        undoes: bool,
    ) -> io::Result<()> {
        let name = Path::new(HOLE_MAP_FILE);
        let Some(file) = directory.open(name)? else {
            return Ok(());
        };
        if undoes && let Some(map) = HoleMap::of(directory, &self.plain, &*file)? {
            self.put_back(map.to_undo()?)?;
        }
        block_on(self.sync_new_blocks())?;
        directory.remove(name)?;
        directory.sync()
    }

    /// Returns the range that a write to `bytes` must lock. Writes to one block take turns, so that only the first
    /// is listed. Undoing a second could undo a first that has been synced.
    pub(super) fn blocks_around(&self, bytes: &ByteRange) -> ByteRange {
        let unit = self.watch.get().and_then(|it| it.block_bytes).unwrap_or(1);
        bytes.start - bytes.start % unit..bytes.end.next_multiple_of(unit)
    }

    /// Lists a write to `blocks`, if it will give any of them a new place on the drive. Their `guard` is held for as
    /// long as that takes, even if this future is dropped, and is then given back.
    pub(super) async fn list_write(
        &self,
        direct: &Direct,
        blocks: &ByteRange,
        guard: Option<RangeGuard>,
    ) -> io::Result<(Option<ListedWrite>, Option<RangeGuard>)> {
        let Some(watch) = self.watch.get().filter(|it| it.block_bytes.is_some()) else {
            return Ok((None, guard));
        };
        let (mut parts, mut is_incomplete) = (Vec::new(), false);
        for (bytes, lack) in self.lacking_parts(watch, blocks)? {
            let former = match lack {
                Lack::Hole => Former::Hole,
                Lack::Unwritten => Former::Unwritten,
                Lack::Shared => {
                    match Box::pin(queue::run(direct.read(&bytes, None), direct.helpers)).await {
                        // A write over a bad sector heals it, and so must go ahead. It is synced at once instead.
                        Err(error) if is_media_error(&error) => {
                            is_incomplete = true;
                            continue;
                        }
                        data => Former::Shared(data?.freeze()),
                    }
                }
            };
            parts.push((bytes, former));
        }
        // The map has room for one former state of each block.
        if self.hole_map().is_some() && parts.iter().any(|(bytes, _)| watch.list.overlaps(bytes)) {
            Box::pin(self.sync_new_blocks()).await?;
        }
        let listed = (is_incomplete || !parts.is_empty()).then(|| {
            let mut listed = watch.list.begin_write(parts.clone());
            listed.needs_sync |= is_incomplete;
            listed
        });
        let Some(map) = self.hole_map().cloned() else {
            return Ok((listed, guard));
        };
        if map.note_write(blocks) {
            Box::pin(self.clear_marks(0)).await?;
        }
        let Some(mut listed) = listed else {
            return Ok((None, guard));
        };
        self.cache.check()?;
        listed.needs_sync |= watch.list.take_early_sync();
        let protect = move || {
            let is_protected = map.protect(&parts);
            listed.needs_sync |= !matches!(is_protected, Ok(true));
            let held = (Some(listed), guard);
            is_protected.map(|_| held)
        };
        Box::pin(direct.helpers.run(protect)).await
    }

    /// Returns the parts of `blocks`, whose range is held, that a write would not simply overwrite.
    fn lacking_parts(
        &self,
        watch: &Watch,
        blocks: &ByteRange,
    ) -> io::Result<Vec<(ByteRange, Lack)>> {
        let ask = |bytes: &ByteRange| extent_map::without_own_data(&self.plain, bytes);
        let Some(written) = &watch.written else {
            return ask(blocks);
        };
        if written.covers(blocks) {
            return Ok(Vec::new());
        }
        let parts = ask(blocks)?;
        match parts.is_empty() {
            true => written.learn(blocks, |range| ask(range).is_ok_and(|it| it.is_empty())),
            false => written.note_new_blocks(blocks),
        }
        Ok(parts)
    }

    /// Call once `bytes` may have lost their blocks, and before their range is unlocked.
    pub(super) fn note_trim(&self, bytes: &ByteRange) {
        if let Some(written) = self.watch.get().and_then(|it| it.written.as_ref()) {
            written.note_trim(bytes);
        }
    }

    /// See [`HoleMap::clear`].
    async fn clear_marks(&self, covered: u64) -> io::Result<()> {
        let Some((watch, map)) = self.watch.get().zip(self.hole_map().cloned()) else {
            return Ok(());
        };
        self.cache.check()?;
        let list = Arc::clone(&watch.list);
        let clear = move || map.clear(&list, covered);
        let cleared = self.direct()?.helpers.run(clear).await;
        let confirmed = match cleared {
            Ok(()) => self.cache.confirm().await,
            failed => failed,
        };
        // The drive may still have marks that the page cache lacks, so no later sync can keep its promise.
        confirmed.inspect_err(|_| watch.list.note_loss())
    }

    /// Copies the shared blocks in `bytes` to new ones, which the drive can drop like those of any write.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn unshare_and_list(&self, bytes: ByteRange) -> io::Result<()> {
        let direct = self.direct()?;
        let flags = FallocateFlags::UNSHARE_RANGE | FallocateFlags::KEEP_SIZE;
        for piece in pieces(bytes, UNSHARED_BYTES_MAX) {
            let blocks = self.blocks_around(&piece);
            let guard = direct.lock(&blocks, Access::Write);
            block_on(guard.granted());
            let (listed, guard) = block_on(self.list_write(direct, &blocks, Some(guard)))?;
            self.cache.check()?;
            let result = rustix::io::retry_on_intr(|| {
                rustix::fs::fallocate(&self.plain, flags, piece.start, piece.end - piece.start)
            });
            let needs_sync = listed.is_some_and(|listed| listed.needs_sync);
            drop(guard);
            if needs_sync {
                block_on(self.sync_new_blocks())?;
            }
            result?;
        }
        Ok(())
    }

    /// Runs `sync`, and takes the writes that it covers off the list before anybody learns that they are durable.
    pub(super) async fn covering_new_blocks(
        &self,
        sync: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let begun = (self.watch.get())
            .map(|watch| (watch, watch.list.begin_sync(), watch.unsynced.begin_sync()));
        let mut result = sync.await;
        if let Some((watch, covered, number)) = begun {
            if result.is_ok() && !watch.list.is_lost() {
                result = Box::pin(self.clear_marks(covered)).await;
            }
            watch.list.end_sync(covered, &result);
            if result.is_ok() {
                watch.unsynced.end_sync(number);
            }
        }
        result.and_then(|()| self.check_new_blocks())
    }

    /// Empties a list that is full. The file's next real sync still reports any failure.
    pub(super) async fn sync_new_blocks(&self) -> io::Result<()> {
        (self.covering_new_blocks(self.flush()).await)
            .inspect_err(|_| self.has_failed_sync.store(true, Ordering::Release))
    }

    fn check_new_blocks(&self) -> io::Result<()> {
        match self.has_lost_new_blocks() {
            true => Err(VolumeError::EarlierSyncFailed.into()),
            false => Ok(()),
        }
    }

    /// Makes later reads of `bytes`, which have just been written, wait as [`LocalFile::confirm_read`] says.
    pub(super) fn note_unsynced(&self, bytes: &ByteRange) {
        if let Some(watch) = self.watch.get().filter(|_| self.has_drive_cache) {
            watch.unsynced.insert(bytes);
        }
    }

    /// Fails unless what has just been read from `bytes` is what was last written there. A drive drops its cache before it says
    /// so, and so a read of an unsynced block waits for the flushes that are under way.
    pub(super) async fn confirm_read(&self, bytes: &ByteRange) -> io::Result<()> {
        self.cache.check()?;
        let Some(watch) = self.watch.get() else {
            return Ok(());
        };
        if self.has_drive_cache && (watch.unsynced.may_overlap(bytes) || watch.list.overlaps(bytes))
        {
            self.cache.confirm().await?;
        }
        self.check_new_blocks()
    }

    /// See [`File::undo_new_blocks`].
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(super) fn undo(&self) -> io::Result<()> {
        let Some(Watch { list, .. }) = self.watch.get() else {
            return Ok(());
        };
        let guard = (self.direct()?.range_lock).enqueue(0..u64::MAX, Access::Write);
        block_on(guard.granted());
        let parts = list.to_undo();
        if parts.is_empty() {
            return Ok(());
        }
        self.put_back(parts)?;
        block_on(self.flush())?;
        list.forget_all();
        Ok(())
    }

    /// Gives `parts` their former contents. No other write may be under way.
    fn put_back(&self, parts: Vec<(ByteRange, Former)>) -> io::Result<()> {
        let length = self.plain.metadata()?.len();
        for (bytes, former) in parts {
            match former {
                Former::Hole => self.zero_locked(bytes, FallocateFlags::PUNCH_HOLE)?,
                Former::Unwritten => self.unwrite(bytes)?,
                Former::Shared(mut data) => {
                    let inside = length.saturating_sub(bytes.start);
                    data.truncate(usize::try_from(inside).unwrap_or(usize::MAX));
                    write_all(&self.plain, &[&data], bytes.start, false)?;
                }
            }
        }
        Ok(())
    }

    /// Makes `bytes` read as zeroes, and keeps the blocks that they have. A crash may have undone their allocation, and
    /// a full drive could not give them new ones.
    fn unwrite(&self, bytes: ByteRange) -> io::Result<()> {
        let mut allocated = RangeSet::from_iter([bytes.clone()]);
        for (part, lack) in extent_map::without_own_data(&self.plain, &bytes)? {
            if matches!(lack, Lack::Hole) {
                allocated.remove(part);
            }
        }
        (allocated.iter()).try_for_each(|part| self.zero_locked(part, FallocateFlags::ZERO_RANGE))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;
    use crate::Operation;

    #[test]
    fn a_write_to_a_trimmed_block_of_a_range_that_was_wholly_written_is_listed() {
        let file = Arc::new(LocalFile::new(tempfile::tempfile().unwrap()).unwrap());
        file.watch_new_blocks(None).unwrap();
        let watch = file.watch.get().unwrap();
        let is_listed_after_write = |bytes| {
            let write = Operation::write(0, vec![1; bytes].into());
            block_on(Arc::clone(&file).submit(write)).unwrap();
            let is_listed = watch.list.overlaps(&(0..4096));
            file.sync().unwrap();
            is_listed
        };
        let lists_new_blocks = is_listed_after_write(1 << 20);
        for trim in [LocalFile::punch, LocalFile::zero_in_place] {
            assert!(!is_listed_after_write(4096));
            assert!((watch.written.iter()).all(|it| it.covers(&(0..1 << 20))));
            trim(&file, 0..4096).unwrap();
            assert_eq!(is_listed_after_write(4096), lists_new_blocks);
        }
    }

    #[test]
    fn a_read_of_an_unsynced_block_waits_for_the_result_of_a_flush_beside_it() {
        let file = Arc::new(LocalFile {
            cache: Arc::default(),
            has_drive_cache: true,
            ..LocalFile::new(tempfile::tempfile().unwrap()).unwrap()
        });
        file.watch_new_blocks(None).unwrap();
        let write = |bytes| {
            let write = Operation::write(0, vec![1; bytes].into());
            block_on(Arc::clone(&file).submit(write)).unwrap();
        };
        write(8192);
        file.sync().unwrap();
        write(4096);
        let flush = file.cache.begin_flush();

        assert!(file.confirm_read(&(4096..8192)).now_or_never().is_some());
        let mut confirmed = pin!(file.confirm_read(&(0..512)));
        assert!(confirmed.as_mut().now_or_never().is_none());
        flush.end(&Err(io::Error::other("the drive has failed")));
        assert!(confirmed.now_or_never().unwrap().is_err());
    }
}
