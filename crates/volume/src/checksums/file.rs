//! The reads and writes of an image that has checksums.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::join;
use tidewater_bitmap::RangeSet;
use tidewater_device::{Buffer, SECTOR_BYTES};

use super::Checksums;
use super::damage::{sectors_in, sum_of_sectors};
use super::state::{Intent, State};
use super::sums::{SumsChange, pages_of};
use super::table::{self, PAGE_BLOCKS, Page, UNKNOWN, sums_of};
use crate::storage::{
    Access, Completion, DriveCache, File, Mismatch, Operation, Witness, block_on, is_blocking,
    is_media_error, is_out_of_space, on_blocking_thread, on_spare_thread, unblock, zeroes,
};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, ByteRange, in_memory, pieces, within};

/// A block of which a write changes only a part.
struct Edge {
    block: u64,
    old: Buffer,
    /// The checksum that the block had, unless it is a bad sector.
    found: Option<u32>,
    /// Its [proof](super::damage), if it is damaged and has been written since.
    proof: Option<u32>,
}

impl Checksums {
    /// Returns the checksums that `blocks` should have. They stay true only while the caller holds their range.
    pub(super) async fn look_up(&self, blocks: BlockRange) -> io::Result<Vec<u32>> {
        self.look_up_and(blocks, State::correct).await
    }

    /// Returns the [proof](super::damage) of `block`, which is damaged and partly overwritten, unless a crash has lost it.
    pub(super) async fn proof_of(&self, block: u64) -> io::Result<Option<u32>> {
        let stored = self.look_up_and(BlockRange::single(block), |_, _, _| ());
        Ok(Some(stored.await?[0]).filter(|it| *it != UNKNOWN))
    }

    async fn look_up_and(
        &self,
        blocks: BlockRange,
        correct: fn(&State, BlockRange, &mut [u32]),
    ) -> io::Result<Vec<u32>> {
        let (pages, mut loaded, mut unreadable) = (pages_of(blocks), Vec::new(), Vec::new());
        loop {
            let generations = {
                let mut state = self.state.lock();
                let patience = || self.directory.limits().unreadable_time;
                for page @ ((number, _), _) in &loaded {
                    if !unreadable.contains(number) || state.gives_up_page(*number, patience()) {
                        state.admit(page);
                    }
                }
                if let Some(mut sums) = state.look_up(blocks, &loaded) {
                    correct(&state, blocks, &mut sums);
                    return Ok(sums);
                }
                Vec::from_iter(pages.clone().map(|page| state.sums.generation(page)))
            };
            let stored;
            (stored, unreadable) =
                table::read(self.table.get(), self.table_salt, pages.start, &generations).await?;
            let stored = stored.chunks(in_memory(PAGE_BLOCKS)).map(Page::from);
            loaded = pages.clone().zip(generations).zip(stored).collect();
        }
    }

    /// Returns the data of `blocks`, the checksums that it has, and those that it should have. An unproven block
    /// is taken as it is. A mismatch proves damage only if the caller holds their range.
    pub(super) async fn read_with_sums(
        &self,
        blocks: BlockRange,
    ) -> io::Result<(Buffer, Vec<u32>, Vec<u32>)> {
        let read = Arc::clone(&self.file).submit(Operation::Read(blocks.to_bytes(u64::MAX)));
        let (data, right) = join(read, self.look_up(blocks)).await;
        let (data, mut right) = (data?, right?);
        let found = sums_of([&data[..]]);
        if right.contains(&UNKNOWN) {
            let mut state = self.state.lock();
            state.adopt(blocks, &found, &mut right);
            if !right.contains(&UNKNOWN) {
                state.postponed.remove(blocks.numbers());
            }
        }
        Ok((data, found, right))
    }

    /// Like [`Checksums::read_with_sums`] for the blocks of `bytes`, which may have bad sectors outside of it. Such a
    /// block cannot be checked, so its other sectors are taken as they are, unless it is known to be damaged.
    async fn read_beside_bad_sectors(
        &self,
        bytes: &ByteRange,
    ) -> io::Result<(Buffer, Vec<u32>, Vec<u32>)> {
        let blocks = BlockRange::covering(bytes.clone());
        let wanted = Arc::clone(&self.file).submit(Operation::Read(bytes.clone()));
        let (mut data, start) = (
            zeroes(in_memory(blocks.len_bytes())),
            blocks.start * BLOCK_BYTES,
        );
        let wanted = wanted.await?;
        data[within(bytes, start)].copy_from_slice(&wanted);
        let (mut found, mut right) = (Vec::new(), Vec::new());
        for block in blocks.pieces(1) {
            let sums = match self.read_with_sums(block).await {
                Ok((whole, found, right)) => {
                    data[within(&block.to_bytes(u64::MAX), start)].copy_from_slice(&whole);
                    (found[0], right[0])
                }
                Err(error) if !is_media_error(&error) => return Err(error),
                Err(error) if self.state.lock().damaged.contains(block.start) => {
                    return Err(error);
                }
                Err(_) => (UNKNOWN, UNKNOWN),
            };
            found.push(sums.0);
            right.push(sums.1);
        }
        Ok((data, found, right))
    }

    /// Notes which of `blocks` are damaged, and that the others are not. The caller holds their range.
    pub(super) fn judge(&self, blocks: BlockRange, found: &[u32], right: &[u32]) {
        let count_max = self.directory.limits().damaged_blocks;
        let mut state = self.state.lock();
        for (block, (found, right)) in blocks.numbers().zip(found.iter().zip(right)) {
            if found == right {
                state.damaged.unlisted.remove(block..block + 1);
                // The list may have been all that knew this checksum.
                if state.damaged.listed.remove(&block).is_some() {
                    let (first, sums) = (block, vec![*right]);
                    state.change(SumsChange::Written { first, sums });
                }
            } else {
                state.damaged.add(block, *right, count_max);
            }
        }
    }

    /// Fails as a read would if the file has a hole among `blocks` where it should have data. Whoever skips a
    /// hole instead of reading it calls this. The thread must be allowed to block.
    pub(crate) async fn check_hole(self: &Arc<Self>, mut blocks: BlockRange) -> io::Result<()> {
        let mut result = Ok(());
        let next = |blocks| self.state.lock().sums.first_unblank(blocks);
        while let Some(part) = next(blocks) {
            blocks.start = part.end;
            // No range is held, so only the read decides.
            for (block, sum) in part.numbers().zip(self.look_up(part).await?) {
                let block = BlockRange::single(block);
                if ![0, UNKNOWN].contains(&sum) && self.hole_at(block)?.is_some() {
                    let read = Arc::clone(self).queue_read(block.to_bytes(u64::MAX));
                    result = result.and(read.await.map(drop));
                }
            }
        }
        result
    }

    async fn read_any_sectors(
        &self,
        bytes: &ByteRange,
    ) -> io::Result<(Buffer, Vec<u32>, Vec<u32>)> {
        let blocks = BlockRange::covering(bytes.clone());
        match self.read_with_sums(blocks).await {
            Err(error) if is_media_error(&error) && *bytes != blocks.to_bytes(u64::MAX) => {
                Box::pin(self.read_beside_bad_sectors(bytes)).await
            }
            read => read,
        }
    }

    /// Reads the blocks of `bytes` while no write can change them, and fails if any is damaged.
    async fn read_and_judge(self: Arc<Self>, bytes: ByteRange) -> io::Result<Buffer> {
        let blocks = BlockRange::covering(bytes.clone());
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        range.granted().await;
        let (data, found, right) = self.read_any_sectors(&bytes).await?;
        if found == right {
            return Ok(data);
        }
        self.judge(blocks, &found, &right);
        drop(range);
        self.has_ever_failed.store(true, Ordering::SeqCst);
        // These fail if the drive has dropped its cache, and old data is then no damage.
        self.image()?.check_readable()?;
        self.settle_damage()?;
        Err(io::Error::other(Mismatch))
    }

    /// A read holds no range while its caller may stop polling it, for example to block on another read. A write
    /// between the two would then wait for ever. So a mismatch may only be a race, and is judged on a thread of its own.
    fn queue_read(self: Arc<Self>, bytes: ByteRange) -> Completion {
        if !self.is_started() {
            return Arc::clone(&self.file).submit(Operation::Read(bytes));
        }
        Box::pin(async move {
            let blocks = BlockRange::covering(bytes.clone());
            let (mut data, found, right) = self.read_any_sectors(&bytes).await?;
            if found != right {
                let judge = || Box::pin(Arc::clone(&self).read_and_judge(bytes.clone()));
                let has_runtime = tokio::runtime::Handle::try_current().is_ok();
                data = match (has_runtime, is_blocking()) {
                    // Blocking here would neglect the caller's other reads, which a write may be queued behind.
                    (true, true) => on_spare_thread(judge()).await?,
                    // The simulation has no other thread, and polls every request itself.
                    (true, false) | (false, true) => on_blocking_thread(judge()).await?,
                    (false, false) => judge().await?,
                };
            }
            let wanted = within(&bytes, blocks.start * BLOCK_BYTES);
            if wanted.len() == data.len() {
                return Ok(data);
            }
            let mut part = Buffer::new(wanted.len());
            part.copy_from_slice(&data[wanted]);
            Ok(part)
        })
    }

    /// A write whose blocks must first be opened fails with `WouldBlock`, unless its thread may block. A write
    /// of whole blocks may come with their `hashes`.
    pub(crate) fn queue_write(
        self: Arc<Self>,
        offset: u64,
        parts: Vec<Bytes>,
        hashes: Option<Vec<u32>>,
        durably: bool,
    ) -> Completion {
        let bytes = offset..offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let blocks = BlockRange::covering(bytes.clone());
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        Box::pin(async move {
            let range = range;
            range.granted().await;
            if self.skips_change() {
                let write = Operation::Write {
                    offset,
                    parts,
                    durably,
                };
                return Arc::clone(&self.file).submit(write).await;
            }
            // The intent is dropped first, so nobody reads what a failed write has left before it is unproven.
            let intent = self.open_for_write(blocks).await?;
            let concerns_damage = self.write(intent, bytes, parts, hashes, durably).await?;
            drop(range);
            if concerns_damage {
                unblock(move || self.settle_damage()).await?;
            }
            Ok(Buffer::new(0))
        })
    }

    async fn open_for_write(self: &Arc<Self>, blocks: BlockRange) -> io::Result<Intent> {
        let mut intent = self.intend_write(blocks);
        if !intent.to_open.is_empty() {
            if !is_blocking() {
                return Err(io::ErrorKind::WouldBlock.into());
            }
            let (this, runs) = (Arc::clone(self), std::mem::take(&mut intent.to_open));
            Box::pin(unblock(move || this.open_blocks(runs))).await?;
        }
        Ok(intent)
    }

    /// Makes a write whose range is held. Returns whether it has met a damaged block.
    async fn write(
        &self,
        mut intent: Intent,
        bytes: ByteRange,
        parts: Vec<Bytes>,
        hashes: Option<Vec<u32>>,
        durably: bool,
    ) -> io::Result<bool> {
        let blocks = BlockRange::covering(bytes.clone());
        let whole = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let edges = match whole == bytes {
            true => Vec::new(),
            false => Box::pin(self.read_edges(&bytes, &whole)).await?,
        };
        let old = |part: ByteRange| {
            let edge = edges
                .iter()
                .find(|edge| edge.block == part.start / BLOCK_BYTES);
            edge.map_or(&[][..], |edge| {
                &edge.old[within(&part, edge.block * BLOCK_BYTES)]
            })
        };
        let (before, after) = (
            old(whole.start..bytes.start),
            old(bytes.end..whole.end.max(bytes.end)),
        );
        let new = parts.iter().map(|part| &part[..]);
        let new = std::iter::once(before).chain(new).chain([after]);
        let mut sums = match hashes {
            Some(hashes) => {
                let sums = Vec::from_iter(hashes.into_iter().map(table::sum_of_hash));
                debug_assert_eq!(sums, sums_of(new), "the hashes are those of the data");
                sums
            }
            None => sums_of(new),
        };

        intent.begin(blocks, &sums);
        let offset = bytes.start;
        let write = Operation::Write {
            offset,
            parts: parts.clone(),
            durably,
        };
        if let Err(error) = Arc::clone(&self.file).submit(write).await {
            if is_out_of_space(&error) {
                intent.is_writing = Box::pin(self.doubt_landed(&bytes, &parts)).await.is_err();
            }
            return Err(error);
        }
        intent.is_writing = false;

        let mut state = self.state.lock();
        let is_edge = |block| u64::from(edges.iter().any(|edge| edge.block == block));
        let (start, end) = (
            blocks.start + is_edge(blocks.start),
            blocks.end - is_edge(blocks.end - 1),
        );
        let mut concerns_damage = start < end && state.clear_damage(BlockRange::new(start, end));
        for edge in &edges {
            let Edge { block, found, .. } = *edge;
            let sum = &mut sums[in_memory(block - blocks.start)];
            *sum = found.map_or(UNKNOWN, |_| *sum);
            let mut is_sound = true;
            if let Some(damage) = state.damaged.listed.get_mut(&block) {
                // The right checksum changes by as much as the wrong one does.
                let change = found.map_or(0, |found| found ^ *sum);
                let replaced = sectors_in(block, &bytes) & !damage.overwritten;
                let proof = edge.proof.unwrap_or(damage.right) ^ change;
                damage.right ^= change;
                damage.overwritten |= replaced;
                is_sound = damage.overwritten == sectors_in(block, &whole);
                if !is_sound {
                    *sum = proof ^ sum_of_sectors(&edge.old, replaced);
                }
            }
            concerns_damage |= !is_sound || state.clear_damage(BlockRange::single(block));
        }
        state.change(SumsChange::Written {
            first: blocks.start,
            sums,
        });
        for edge in edges.iter().filter(|edge| edge.found.is_none()) {
            state.change(SumsChange::Unproven(BlockRange::single(edge.block)));
        }
        Ok(concerns_damage)
    }

    /// Follows a write of `parts` to `bytes` that has found no space. A block that has none of its sectors was left
    /// alone, and keeps its checksum. The others become unproven.
    async fn doubt_landed(&self, bytes: &ByteRange, parts: &[Bytes]) -> io::Result<()> {
        let found = Arc::clone(&self.file).submit(Operation::Read(bytes.clone()));
        let (found, new) = (found.await?, parts.concat());
        let has_landed = |sector: &ByteRange| {
            found[within(sector, bytes.start)] == new[within(sector, bytes.start)]
        };
        let landed = pieces(bytes.clone(), SECTOR_BYTES).filter(has_landed);
        let landed = BlockSet::from_iter(landed.map(BlockRange::covering));
        let mut state = self.state.lock();
        (landed.iter()).for_each(|run| state.change(SumsChange::Unproven(run)));
        Ok(())
    }

    /// Reads and judges the blocks that `whole` has and `bytes` has only in part.
    async fn read_edges(&self, bytes: &ByteRange, whole: &ByteRange) -> io::Result<Vec<Edge>> {
        let rests = [whole.start..bytes.start, bytes.end..whole.end];
        let rests = rests.iter().filter(|rest| !rest.is_empty());
        let mut blocks = Vec::from_iter(rests.map(|rest| rest.start / BLOCK_BYTES));
        blocks.dedup();
        let mut edges = Vec::new();
        for block in blocks {
            let (old, found) = match self.read_with_sums(BlockRange::single(block)).await {
                Ok((old, found, right)) => {
                    self.judge(BlockRange::single(block), &found, &right);
                    if found != right {
                        // However long the list is, since the write would otherwise give the damage a checksum.
                        self.state.lock().damaged.list(block, right[0]);
                    }
                    (old, Some(found[0]))
                }
                Err(error) if is_media_error(&error) => {
                    let damaged = &mut self.state.lock().damaged;
                    if damaged.contains(block) {
                        damaged.list(block, UNKNOWN);
                    }
                    (zeroes(in_memory(BLOCK_BYTES)), None)
                }
                Err(error) => return Err(error),
            };
            let proof = match self.is_partly_overwritten(block) {
                true => self.proof_of(block).await?,
                false => None,
            };
            edges.push(Edge {
                block,
                old,
                found,
                proof,
            });
        }
        Ok(edges)
    }

    /// Returns the file's first `data` in `bytes`, or an earlier damaged block. That is never a hole, or it would be copied as
    /// zeroes and no trim would reach it.
    fn or_damage(&self, data: Option<u64>, bytes: &ByteRange) -> Option<u64> {
        let rest = BlockRange::new(bytes.start / BLOCK_BYTES, u64::MAX);
        let damaged = self.state.lock().damaged.first_in(rest);
        let damaged = damaged.map(|block| bytes.start.max(block * BLOCK_BYTES));
        (data.into_iter().chain(damaged).min()).filter(|at| *at < bytes.end)
    }

    /// Runs `work`, which replaces the whole blocks `bytes` without a write, and then makes the change `outcome`.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn replace(
        &self,
        bytes: &ByteRange,
        outcome: fn(BlockRange) -> SumsChange,
        work: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let blocks = BlockRange::covering(bytes.clone());
        let whole = blocks.to_bytes(self.length.load(Ordering::Acquire));
        assert!(bytes.start == whole.start, "only whole blocks are replaced");
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        block_on(range.granted());
        if self.skips_change() {
            return work();
        }
        let mut intent = self.intend_write(blocks);
        if !intent.to_open.is_empty() {
            self.open_blocks(std::mem::take(&mut intent.to_open))?;
        }
        intent.begin(blocks, &[]);
        if let unproven @ SumsChange::Unproven(_) = outcome(blocks) {
            self.state.lock().change(unproven);
        }
        work()?;
        intent.is_writing = false;
        let mut state = self.state.lock();
        state.change(outcome(blocks));
        let concerns_damage = state.clear_damage(blocks);
        drop((state, intent, range));
        match concerns_damage {
            true => self.settle_damage(),
            false => Ok(()),
        }
    }
}

/// An image that has a sync counter or is in place has no checksums, so the methods for those are left out.
impl File for Checksums {
    fn submit(self: Arc<Self>, operation: Operation) -> Completion {
        match operation {
            Operation::Read(bytes) if !bytes.is_empty() => self.queue_read(bytes),
            Operation::Write {
                offset,
                parts,
                durably,
            } if parts.iter().any(|it| !it.is_empty()) => {
                self.queue_write(offset, parts, None, durably)
            }
            Operation::Drain => {
                let range = self.ranges.enqueue(0..u64::MAX, Access::Read);
                Box::pin(async move {
                    range.granted().await;
                    drop(range);
                    Arc::clone(&self.file).submit(Operation::Drain).await
                })
            }
            other => Arc::clone(&self.file).submit(other),
        }
    }

    fn claim(&self) -> io::Result<()> {
        self.file.claim()
    }

    /// An image's data goes only through [`File::submit`].
    fn read_at(&self, _buffer: &mut [u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _parts: &[&[u8]], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn punch(&self, bytes: ByteRange) -> io::Result<()> {
        self.replace(&bytes, SumsChange::Zeroed, || {
            self.file.punch(bytes.clone())
        })
    }

    fn zero_in_place(&self, bytes: ByteRange) -> io::Result<()> {
        self.replace(&bytes, SumsChange::Zeroed, || {
            self.file.zero_in_place(bytes.clone())
        })
    }

    fn share_from(&self, source: &dyn File, bytes: ByteRange) -> io::Result<()> {
        self.replace(&bytes, SumsChange::Unproven, || {
            self.file.share_from(source, bytes.clone())
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)?;
        self.length.store(length, Ordering::Release);
        Ok(())
    }

    fn seek_data(&self, offset: u64) -> io::Result<Option<u64>> {
        Ok(self.or_damage(self.file.seek_data(offset)?, &(offset..u64::MAX)))
    }

    fn seek_data_in(&self, bytes: &ByteRange) -> io::Result<Option<u64>> {
        Ok(self.or_damage(self.file.seek_data_in(bytes)?, bytes))
    }

    fn seek_hole(&self, offset: u64) -> io::Result<u64> {
        self.file.seek_hole(offset)
    }

    fn mapped_data_end(&self, bytes: &ByteRange) -> Option<u64> {
        self.file.mapped_data_end(bytes)
    }

    fn allocate(&self, bytes: ByteRange) -> io::Result<()> {
        self.file.allocate(bytes)
    }

    fn is_shared(&self, bytes: &ByteRange) -> bool {
        self.file.is_shared(bytes)
    }

    fn unshare(&self, bytes: ByteRange) -> io::Result<()> {
        self.file.unshare(bytes)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.file.free_bytes()
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.file.descriptor()
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn sync_with_attributes(&self) -> io::Result<()> {
        self.file.sync_with_attributes()
    }

    fn drive_cache(&self) -> Option<&Arc<DriveCache>> {
        self.file.drive_cache()
    }

    fn is_allocated_past_end(&self, bytes: &ByteRange) -> io::Result<bool> {
        self.file.is_allocated_past_end(bytes)
    }

    fn takes_space(&self, bytes: &ByteRange) -> bool {
        self.file.takes_space(bytes)
    }

    fn watch_new_blocks(&self, witness: Option<Arc<Witness>>) -> io::Result<()> {
        self.file.watch_new_blocks(witness)
    }

    fn can_pause_hole_map(&self) -> bool {
        self.file.can_pause_hole_map()
    }

    fn pause_hole_map(&self, is_paused: bool) {
        self.file.pause_hole_map(is_paused);
    }

    fn has_lost_new_blocks(&self) -> bool {
        self.file.has_lost_new_blocks()
    }

    /// No sync has covered those writes, so the log still calls their blocks open or unproven.
    fn undo_new_blocks(&self) -> io::Result<()> {
        self.file.undo_new_blocks()
    }

    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        self.file.allocated_bytes()
    }

    fn needs_notice(&self) -> bool {
        self.file.needs_notice()
    }

    fn expect_writes(&self, runs: &RangeSet) {
        self.file.expect_writes(runs);
    }

    fn evict(&self, bytes: ByteRange) {
        self.file.evict(bytes);
    }
}
