//! The work beside guests' requests: settling, merging into the table, proving and repairing.
//! Every function here blocks, unless it says otherwise.
//!
//! A guest may be waiting for a close or a repair, so those wait for only one step of the other work. Suppose that a
//! sweep has 300,000 pages to merge when its agent is stopped. It ends with the page at hand, and the log keeps the rest.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_device::Buffer;

use super::damage::sum_of_sectors;
use super::listing::Listings;
use super::log::{self, Log, Settlement, SumsEntry, runs_of};
use super::state::State;
use super::sums::{SumsChange, blocks_of};
use super::table::{self, sums_of};
use super::{Checksums, TABLE_FILE};
use crate::error::VolumeError;
use crate::storage::{
    Access, File, Operation, block_on, expect_room, is_media_error, read_each_block,
};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, in_memory};

/// A region is closed once it has had no write for one or two periods of this many rounds. A shorter time would leave
/// less unproven after a crash, and make more writes wait for a sync. The constants here are judgements.
const REGION_ROUNDS: u64 = 8;
/// One step of proving reads this many blocks, which are 1 MiB.
const STEP_BLOCKS: u64 = 256;
/// One entry of the log has at most this many changes.
const ENTRY_CHANGES_MAX: usize = 4096;
/// An idle disk keeps one part in this many of the pending checksums that a busy one may have.
const IDLE_SHARE: usize = 64;

/// Lets one thread at a time do this work.
#[derive(Debug, Default)]
pub(super) struct Upkeep {
    progress: Mutex<Progress>,
    /// How many of the threads that wait for the lock may have a guest waiting for them.
    urgent_waiters: AtomicUsize,
}

/// How far the work has got.
#[derive(Debug, Default)]
struct Progress {
    rounds: u64,
    /// The page at which the sweep goes on, and the block at which proving does.
    merged_to: u64,
    proven_to: u64,
    is_closed: bool,
}

impl Checksums {
    /// Whether [`Checksums::keep_up`] has anything to do. This never waits for I/O.
    pub fn needs_upkeep(&self) -> bool {
        let has_log = (self.log.try_lock()).is_some_and(|log| matches!(*log, Log::Open { .. }));
        let state = self.state.lock();
        !(has_log && state.unlogged.is_empty() && state.open.is_empty())
            || state.damaged != state.confirmed
            || state.listings.stored != state.listings.next
            || state.sums.pending.len() > self.directory.limits().pending_sums / IDLE_SHARE
    }

    /// Does one round of upkeep. It stores the new checksums, closes idle blocks, and frees memory.
    pub fn keep_up(&self) -> io::Result<()> {
        let mut upkeep = self.lock_upkeep()?;
        upkeep.rounds += 1;
        let pending_max = self.directory.limits().pending_sums;
        let mut state = self.state.lock();
        if upkeep.rounds.is_multiple_of(REGION_ROUNDS) {
            state.regions[1] = std::mem::take(&mut state.regions[0]);
        }
        let kept = pending_max
            / if state.unlogged.is_empty() {
                IDLE_SHARE
            } else {
                1
            };
        let must_merge = state.sums.pending.len() > kept;
        // The log gets a generation before any page does, so that none is ever used twice.
        state.generation += u32::from(must_merge);
        drop(state);
        self.settle(must_merge)?;
        let compacted = self.compact();
        if must_merge {
            self.sweep(&mut upkeep, kept).inspect_err(|_| {
                let mut state = self.state.lock();
                if state.sums.pending.len() > 2 * pending_max {
                    tracing::warn!("the checksums cannot be stored, and will be computed anew");
                    state.change(SumsChange::Unproven(self.all_blocks()));
                    state.sums.pending = Default::default();
                }
            })?;
        }
        compacted
    }

    /// Stores everything and closes every block. No file changes afterwards, even if this fails.
    pub(crate) fn close(&self) -> io::Result<()> {
        let Ok(mut upkeep) = self.interrupt_upkeep() else {
            return Ok(());
        };
        upkeep.is_closed = true;
        if !self.is_started() {
            *self.log.lock() = Log::Closed;
            return Ok(());
        }
        let (settling, mut state) = (self.settling.lock(), self.state.lock());
        (state.regions, state.listings.next) = Default::default();
        drop((state, settling));
        let settled = self
            .settle(false)
            .inspect_err(|_| self.close_unwritten_blocks());
        let stored = settled.and_then(|()| self.compact());
        *self.log.lock() = Log::Closed;
        self.state.lock().open = Default::default();
        stored
    }

    /// Follows a settling that has failed. Only the blocks that have changed since the last one become unproven,
    /// and not their whole regions. If the log does not take that, it is as after a crash.
    fn close_unwritten_blocks(&self) {
        let _settling = self.settling.lock();
        let (mut log, state) = (self.log.lock(), self.state.lock());
        let changed = BlockSet::from_iter(state.unlogged.iter().flat_map(SumsChange::blocks));
        let settled = SumsEntry::Settled(self.settlement(&state));
        drop(state);
        let entries = entries_of(changed.iter().map(SumsChange::Unproven)).chain([settled]);
        log.offer(&*self.directory, entries);
    }

    fn lock_upkeep(&self) -> io::Result<MutexGuard<'_, Progress>> {
        let upkeep = self.upkeep.progress.lock();
        Ok(Some(upkeep)
            .filter(|it| !it.is_closed)
            .ok_or(VolumeError::Closed)?)
    }

    /// Like [`Checksums::lock_upkeep`], but a sweep gives way.
    fn interrupt_upkeep(&self) -> io::Result<MutexGuard<'_, Progress>> {
        self.upkeep.urgent_waiters.fetch_add(1, Ordering::Relaxed);
        let upkeep = self.lock_upkeep();
        self.upkeep.urgent_waiters.fetch_sub(1, Ordering::Relaxed);
        upkeep
    }

    /// Makes the list of damaged blocks durable. The caller holds no range.
    pub(super) fn settle_damage(&self) -> io::Result<()> {
        self.settle_if(|state| state.damaged != state.confirmed || !state.confirming.is_empty())
    }

    /// Syncs the image, logs the changes that this has made durable, and closes their blocks.
    fn settle(&self, is_forced: bool) -> io::Result<()> {
        self.settle_alone(&self.settling.lock(), is_forced)
    }

    /// Settles if that `is_due` once any settling that is under way has ended.
    pub(super) fn settle_if(&self, is_due: impl FnOnce(&State) -> bool) -> io::Result<()> {
        let settling = self.settling.lock();
        let is_due = is_due(&self.state.lock());
        match is_due {
            true => self.settle_alone(&settling, true),
            false => Ok(()),
        }
    }

    pub(super) fn settle_alone(
        &self,
        _settling: &MutexGuard<()>,
        is_forced: bool,
    ) -> io::Result<()> {
        let has_log = matches!(*self.log.lock(), Log::Open { .. });
        let mut state = self.state.lock();
        let was_open = state.close_idle_blocks();
        let is_current =
            was_open.is_none() && state.unlogged.is_empty() && state.damaged == state.confirmed;
        let Listings { stored, next } = state.listings;
        if is_current && stored == next && has_log && !is_forced {
            return Ok(());
        }
        let (changes, damaged) = (state.take_unlogged(), state.damaged.clone());
        let is_outdated = state.has_outdated_list
            || (state.confirmed.iter().chain(&state.confirming))
                .any(|(block, damage)| damaged.get(block) != Some(damage));
        state.has_outdated_list = is_outdated;
        let has_new_list = is_outdated || damaged != state.confirmed;
        state.confirming.extend(&damaged);
        drop((state, was_open));

        if let Err(error) = self.image().and_then(|image| image.sync_regardless()) {
            // The image never syncs again, so only a close needs them.
            self.state.lock().unlogged.splice(..0, changes);
            return Err(error);
        }
        // After an error from here on, the changes are not needed again, because the log is replaced.
        let mut log = self.log.lock();
        let settlement = Settlement {
            damaged: damaged.clone(),
            ..self.settlement(&self.state.lock())
        };
        let entries = entries_of(changes).chain([SumsEntry::Settled(settlement)]);
        // A crash between the two leaves the earlier listing, which covers more.
        let listed = (next != stored).then_some(SumsEntry::Listed(next));
        self.append(&mut log, entries.chain(listed).collect())?;
        self.state.lock().listings.stored = next;
        if has_new_list {
            log::store_damage(&*self.directory, &damaged, is_outdated)?;
        }

        let mut state = self.state.lock();
        state.written.end_settling();
        state.has_outdated_list = false;
        let is_new = |block: &u64| !state.confirmed.contains_key(block);
        let found = BlockSet::from_iter(
            damaged
                .keys()
                .copied()
                .filter(is_new)
                .map(BlockRange::single),
        );
        state.confirmed = damaged;
        state.confirming.clear();
        drop(state);
        for run in found.iter() {
            let (offset, blocks) = (run.start * BLOCK_BYTES, run.len());
            tracing::error!(damaged_disk = %self.disk, offset, blocks, "the image fails its checksums");
        }
        Ok(())
    }

    pub(super) fn settlement(&self, state: &State) -> Settlement {
        Settlement {
            table_salt: self.table_salt,
            generation: state.generation,
            open: runs_of(&state.open),
            damaged: state.confirmed.clone(),
        }
    }

    /// Writes a new log, if that is due. The caller holds `upkeep`, and has settled since it took that. So any
    /// checksum in memory that is not true of the durable image belongs to an open block.
    fn compact(&self) -> io::Result<()> {
        let _settling = self.settling.lock();
        let mut log = self.log.lock();
        if !log.wants_summary(self.directory.limits().log_slack_bytes) {
            return Ok(());
        }
        // A settling that has failed since then has closed blocks that are not durable.
        self.image()?.check()?;
        self.shut_out_older_versions()?;
        let state = self.state.lock();
        let generations = state.sums.generations.clone();
        let bytes_max = 16 * (generations.len() + state.sums.pending.len()) as u64;
        let unproven = runs_of(&state.sums.unproven)
            .into_iter()
            .map(SumsChange::Unproven);
        let (settlement, listing) = (self.settlement(&state), state.listings.stored);
        drop(state);
        expect_room(&*self.directory, bytes_max)?;
        let mut from = 0;
        let pending = std::iter::from_fn(|| {
            let change;
            (change, from) = self.state.lock().sums.pending_from(from)?;
            Some(SumsEntry::Changed(vec![change]))
        });
        let entries = entries_of([SumsChange::Merged {
            first: 0,
            generations,
        }])
        .chain(pending)
        .chain(entries_of(unproven))
        .chain(listing.map(|it| SumsEntry::Listed(Some(it))))
        .chain([SumsEntry::Settled(settlement)]);
        let announce = |end| self.state.lock().written.expect(end);
        log.replace(&*self.directory, entries, announce)?;
        self.follow(&log, 0);
        Ok(())
    }

    /// Merges pending checksums into the table until only `kept` are left. It writes no page twice.
    fn sweep(&self, upkeep: &mut MutexGuard<'_, Progress>, kept: usize) -> io::Result<()> {
        let (start, round) = (upkeep.merged_to, upkeep.rounds);
        for mut rest in [start..u64::MAX, 0..start] {
            loop {
                let state = self.state.lock();
                let pages = state.sums.next_merge(rest.start);
                let is_due =
                    |pages: &Range<u64>| pages.start < rest.end && state.sums.pending.len() > kept;
                let Some(pages) = pages.filter(is_due) else {
                    break;
                };
                drop(state);
                rest.start = pages.end.min(rest.end);
                upkeep.merged_to = rest.start;
                self.merge(pages.start..rest.start)?;
                if self.upkeep.urgent_waiters.load(Ordering::Relaxed) > 0 {
                    // The waiter may log the pages so far as merged.
                    self.sync_table()?;
                    MutexGuard::bump(upkeep);
                    if upkeep.is_closed || upkeep.rounds != round {
                        return Ok(());
                    }
                }
            }
        }
        self.sync_table()
    }

    /// A page that is lost all the same shows that by its generation.
    fn sync_table(&self) -> io::Result<()> {
        self.table.get().map_or(Ok(()), |table| table.sync())
    }

    fn merge(&self, pages: Range<u64>) -> io::Result<()> {
        let (first, blocks) = (pages.start, blocks_of(pages.clone()));
        let generations = || {
            let state = self.state.lock();
            Vec::from_iter(pages.clone().map(|page| state.sums.generation(page)))
        };
        if generations().contains(&0) {
            expect_room(&*self.directory, (pages.end - first) * BLOCK_BYTES)?;
        }
        let table = match self.table.get() {
            Some(table) => table,
            None => {
                let table = self.directory.create(Path::new(TABLE_FILE))?;
                self.directory.sync()?;
                self.table.get_or_init(|| table)
            }
        };
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        let mut generations = generations();
        let mut sums = block_on(table::read(
            Some(table),
            self.table_salt,
            first,
            &generations,
        ))?;
        let state = self.state.lock();
        state.sums.overlay(blocks, &mut sums);
        generations.fill(state.generation);
        drop(state);
        block_on(Arc::clone(table).submit(table::write(
            self.table_salt,
            first,
            generations[0],
            &sums,
        )))?;
        let mut state = self.state.lock();
        state.sums.pending.remove(blocks);
        state.change(SumsChange::Merged { first, generations });
        Ok(())
    }

    /// Gives checksums to the next unproven blocks, which are taken as they are. Returns how many bytes it has read.
    pub fn prove_some(&self) -> io::Result<u64> {
        let mut upkeep = self.lock_upkeep()?;
        let (state, end) = (self.state.lock(), self.all_blocks().end);
        let next = |from: u64| state.to_prove(from.min(end)..end).next();
        let Some(run) = next(upkeep.proven_to).or_else(|| next(0)) else {
            return Ok(0);
        };
        drop(state);
        let run = BlockRange::new(run.start, run.end);
        if let Some(hole) = self
            .sound_hole_at(run)?
            .filter(|hole| hole.len() >= STEP_BLOCKS)
        {
            let range = self.ranges.enqueue(hole.numbers(), Access::Read);
            block_on(range.granted());
            // A write that nobody waits for any more may still be on its way.
            block_on(Arc::clone(&self.file).submit(Operation::Drain))?;
            if let Some(hole) = self.sound_hole_at(hole)? {
                self.state.lock().change(SumsChange::Zeroed(hole));
                upkeep.proven_to = hole.end;
            }
            return Ok(0);
        }
        let blocks = BlockRange::new(run.start, run.end.min(run.start + STEP_BLOCKS));
        upkeep.proven_to = blocks.end;
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        let (first, sums) = (blocks.start, self.examine(blocks)?);
        let unreadable = (first..)
            .zip(&sums)
            .filter(|(_, it)| **it == table::UNKNOWN);
        let unreadable = BlockSet::from_iter(unreadable.map(|(it, _)| BlockRange::single(it)));
        let mut state = self.state.lock();
        state.change(SumsChange::Written { first, sums });
        for run in unreadable.iter() {
            state.change(SumsChange::Unproven(run));
            state.postponed.insert(run.numbers());
        }
        Ok(blocks.len_bytes())
    }

    /// Returns the hole with which `blocks` begin, if any.
    pub(super) fn hole_at(&self, blocks: BlockRange) -> io::Result<Option<BlockRange>> {
        let data = self.file.seek_data(blocks.start * BLOCK_BYTES)?;
        Ok(blocks.before(data.map_or(u64::MAX, |offset| offset / BLOCK_BYTES)))
    }

    /// Like [`Checksums::hole_at`], but it ends at a block that is known to be damaged.
    fn sound_hole_at(&self, blocks: BlockRange) -> io::Result<Option<BlockRange>> {
        let data = self.seek_data(blocks.start * BLOCK_BYTES)?;
        Ok(blocks.before(data.map_or(u64::MAX, |offset| offset / BLOCK_BYTES)))
    }

    /// Reads `blocks`, and brings [`Checksums::damaged_blocks`] up to date for them.
    pub fn check(&self, blocks: BlockRange) -> io::Result<()> {
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        self.examine(blocks)?;
        drop(range);
        self.settle_damage()
    }

    /// Judges `blocks`, whose range is held, and returns the checksums that they should have.
    fn examine(&self, blocks: BlockRange) -> io::Result<Vec<u32>> {
        let (found, right) = match block_on(self.read_with_sums(blocks)) {
            Ok((_, found, right)) => (found, right),
            Err(error) if is_media_error(&error) => {
                let mut data = vec![0; in_memory(blocks.len_bytes())];
                let unreadable =
                    read_each_block(&self.file, &mut data, blocks.start * BLOCK_BYTES)?;
                let (mut found, mut right) =
                    (sums_of([&data[..]]), block_on(self.look_up(blocks))?);
                for (block, (found, right)) in
                    blocks.numbers().zip(found.iter_mut().zip(&mut right))
                {
                    if unreadable.contains(&block) {
                        // A block that cannot be read shows nothing, so what is known of it stays.
                        let is_damaged = self.state.lock().damaged.contains_key(&block);
                        *found = *right ^ u32::from(is_damaged);
                    } else if *right == table::UNKNOWN {
                        *right = *found;
                    }
                }
                (found, right)
            }
            Err(error) => return Err(error),
        };
        self.judge(blocks, &found, &right);
        Ok(right)
    }

    /// Ends the damage of a partly overwritten `block` by making it `data`, and returns whether it has. That takes
    /// agreement in the overwritten sectors, or in all unless this `may_replace` the others.
    ///
    /// No checksum is known for such a block. So `data` must be from a copy that has checked it, that has every write
    /// from before the damage was found, and that has none which this image has yet to get.
    pub fn accept_current(&self, block: u64, data: &[u8], may_replace: bool) -> io::Result<bool> {
        let _upkeep = self.interrupt_upkeep()?;
        let blocks = BlockRange::single(block);
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        block_on(range.granted());
        let damage = self.state.lock().damaged.get(&block).copied();
        let Some(damage) = damage.filter(|it| it.overwritten != 0) else {
            return Ok(false);
        };
        let read = || block_on(Arc::clone(&self.file).submit(Operation::Read(bytes.clone())));
        let present = read()?;
        if present[..] != *data {
            let is_lost = self.image()?.lost_in(bytes.start, data).next().is_some();
            let fits = data.len() == present.len() && !damage.would_undo_write(data, &present);
            if !may_replace || !fits || is_lost {
                return Ok(false);
            }
            let write = Operation::write(bytes.start, Bytes::copy_from_slice(data));
            block_on(Arc::clone(&self.file).submit(write))?;
            // The drive has been wrong here before.
            if read()?[..] != *data {
                return Ok(false);
            }
        }
        let (mut state, sums) = (self.state.lock(), sums_of([data]));
        state.change(SumsChange::Written { first: block, sums });
        state.damaged.remove(&block);
        drop((state, range));
        self.settle_damage().map(|()| true)
    }

    /// Whether `block` is damaged, and some of its sectors have been written since. This never waits for I/O.
    pub fn is_partly_overwritten(&self, block: u64) -> bool {
        (self.state.lock().damaged.get(&block)).is_some_and(|damage| damage.overwritten != 0)
    }

    /// Lays the overwritten sectors of a damaged `block` over `data`, which is from a copy that may lack those writes.
    /// If that copy has the block as it was before its damage, [`Checksums::repair`] takes the result.
    pub fn add_overwritten(&self, block: u64, data: &mut [u8]) -> io::Result<()> {
        let blocks = BlockRange::single(block);
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        let damage = self.state.lock().damaged.get(&block).copied();
        let Some(damage) = damage.filter(|it| it.overwritten != 0) else {
            return Ok(());
        };
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let present = block_on(Arc::clone(&self.file).submit(Operation::Read(bytes)))?;
        let proof = sum_of_sectors(data, u8::MAX) ^ sum_of_sectors(&present, damage.overwritten);
        damage.copy_overwritten(&present, data);
        if data.len() == present.len()
            && block_on(self.proof_of(block))? == Some(proof)
            && let Some(damage) = self.state.lock().damaged.get_mut(&block)
        {
            damage.right = sum_of_sectors(data, u8::MAX);
        }
        Ok(())
    }

    /// Puts `data` in the place of a damaged `block`, if it is what the block should hold. Returns whether it was.
    ///
    /// The data may come from any copy at any time, because the checksum decides. The disk's contents do not
    /// change, so no log, replica or frozen view needs to hear of this. A crash leaves the block listed as damaged.
    pub fn repair(&self, block: u64, data: Bytes) -> io::Result<bool> {
        Ok(self.repair_all(vec![(block, data)])? == [block])
    }

    /// Like [`Checksums::repair`] for each of `blocks`, which share one set of syncs. Returns those that were repaired.
    pub fn repair_all(&self, blocks: Vec<(u64, Bytes)>) -> io::Result<Vec<u64>> {
        let _upkeep = self.interrupt_upkeep()?;
        let (mut repaired, mut has_written) = (Vec::new(), false);
        let result = blocks.into_iter().try_for_each(|(block, data)| {
            let outcome = self.write_repair(block, data)?;
            has_written |= outcome.is_some();
            repaired.extend((outcome == Some(true)).then_some(block));
            Ok(())
        });
        let settled = if has_written {
            self.settle_damage()
        } else {
            Ok(())
        };
        result.and(settled).map(|()| repaired)
    }

    /// Writes `data` if it repairs `block`, and then returns whether the drive has kept it.
    fn write_repair(&self, block: u64, data: Bytes) -> io::Result<Option<bool>> {
        let blocks = BlockRange::single(block);
        let bytes = blocks.to_bytes(self.length.load(Ordering::Acquire));
        let range = self.ranges.enqueue(blocks.numbers(), Access::Write);
        block_on(range.granted());
        let damage = self.state.lock().damaged.get(&block).copied();
        let Some(damage) = damage.filter(|_| data.len() as u64 == bytes.end - bytes.start) else {
            return Ok(None);
        };
        let present = match damage.overwritten {
            0 => Buffer::new(0),
            _ => block_on(Arc::clone(&self.file).submit(Operation::Read(bytes.clone())))?,
        };
        if !damage.is_repaired_by(&data, &present) {
            return Ok(None);
        }
        block_on(Arc::clone(&self.file).submit(Operation::write(bytes.start, data)))?;
        // The drive has been wrong here before.
        self.examine(blocks)?;
        Ok(Some(!self.state.lock().damaged.contains_key(&block)))
    }
}

pub(super) fn entries_of(
    changes: impl IntoIterator<Item = SumsChange>,
) -> impl Iterator<Item = SumsEntry> {
    let mut changes = changes.into_iter();
    std::iter::from_fn(move || {
        let some = Vec::from_iter(changes.by_ref().take(ENTRY_CHANGES_MAX));
        (!some.is_empty()).then_some(SumsEntry::Changed(some))
    })
}
