//! The work beside guests' requests: settling, merging into the table, and proving.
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

use parking_lot::{Mutex, MutexGuard};

use super::listing::Listings;
use super::log::{self, Draft, Log, Settlement, SumsEntry, runs_of};
use super::state::State;
use super::sums::{SumsChange, blocks_of, pages_of};
use super::table::{self, sums_of};
use super::{Checksums, TABLE_FILE, room};
use crate::error::VolumeError;
use crate::storage::{
    Access, File, Operation, block_on, is_media_error, is_out_of_space, read_each_block,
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
pub(super) const IDLE_SHARE: usize = 64;
/// A pending checksum takes at most this much of a log's summary.
const SUMMARY_BYTES: u64 = 16;
/// On a full drive a log's summary, and what follows it, may each take one part in this many of the room that is left.
const ROOM_SHARE: u64 = 8;

/// Lets one thread at a time do this work.
#[derive(Debug, Default)]
pub(super) struct Upkeep {
    progress: Mutex<Progress>,
    /// How many of the threads that wait for the lock may have a guest waiting for them.
    urgent_waiters: AtomicUsize,
}

/// How far the work has got.
#[derive(Debug, Default)]
pub(super) struct Progress {
    rounds: u64,
    /// The page at which the sweep goes on, and the block at which proving does.
    merged_to: u64,
    proven_to: u64,
    is_closed: bool,
}

impl Checksums {
    /// Whether [`Checksums::keep_up`] has anything to do. This never waits for I/O.
    pub fn needs_upkeep(&self) -> bool {
        let has_log = (self.log.try_lock()).is_some_and(|log| log.is_whole());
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
        let left_bytes = room::left_bytes(&*self.directory);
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
        let kept = left_bytes.map_or(kept, |it| {
            kept.min(in_memory(it / ROOM_SHARE / SUMMARY_BYTES))
        });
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
                    tracing::warn!("new checksums cannot be stored, and will be computed anew");
                    let blocks = state.sums.pending.range(self.all_blocks()).map(|it| it.0);
                    let pages = blocks.map(|it| blocks_of(pages_of(BlockRange::single(it))));
                    for run in BlockSet::from_iter(pages).iter() {
                        state.change(SumsChange::Unproven(run));
                    }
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
    pub(super) fn interrupt_upkeep(&self) -> io::Result<MutexGuard<'_, Progress>> {
        self.upkeep.urgent_waiters.fetch_add(1, Ordering::Relaxed);
        let upkeep = self.lock_upkeep();
        self.upkeep.urgent_waiters.fetch_sub(1, Ordering::Relaxed);
        upkeep
    }

    /// Makes the list of damaged blocks durable. The caller holds no range.
    pub(super) fn settle_damage(&self) -> io::Result<()> {
        self.settle_if(State::has_unsettled_damage)
    }

    /// Syncs the image, logs the changes that this has made durable, and closes their blocks.
    pub(super) fn settle(&self, is_forced: bool) -> io::Result<()> {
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
            was_open.is_none() && state.unlogged.is_empty() && !state.has_unsettled_damage();
        let Listings { stored, next } = state.listings;
        if is_current && stored == next && has_log && !is_forced {
            return Ok(());
        }
        state
            .damaged
            .join_runs(self.directory.limits().damaged_blocks);
        state.has_written_damage = false;
        let (changes, damaged) = (state.take_unlogged(), state.damaged.clone());
        let is_outdated = state.has_outdated_list
            || !(damaged.upholds(&state.confirmed) && damaged.upholds(&state.confirming));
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
        let settlement = self.settlement(&self.state.lock()).with(&damaged);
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
        let is_new = |block: &u64| !state.confirmed.contains(*block);
        let found = BlockSet::from_iter(
            (damaged.listed)
                .keys()
                .copied()
                .filter(is_new)
                .map(BlockRange::single),
        );
        state.confirmed = damaged;
        state.confirming = Default::default();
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
            ..Settlement::default()
        }
        .with(&state.confirmed)
    }

    /// Writes a new log, if that is due. The caller holds `upkeep`, and has settled since it took that. So any
    /// checksum in memory that is not true of the durable image belongs to an open block.
    pub(super) fn compact(&self) -> io::Result<()> {
        let slack_bytes = self.directory.limits().log_slack_bytes;
        let left_bytes = room::left_bytes(&*self.directory);
        let slack_bytes = left_bytes.map_or(slack_bytes, |it| slack_bytes.min(it / ROOM_SHARE));
        let _settling = self.settling.lock();
        let mut log = self.log.lock();
        // A twin must not take the last room.
        if !log.wants_summary(slack_bytes, left_bytes.is_none()) {
            return Ok(());
        }
        // A settling that has failed since then has closed blocks that are not durable.
        self.image()?.check()?;
        self.shut_out_older_versions()?;
        let state = self.state.lock();
        let count = state.sums.generations.len() + state.sums.pending.len();
        // A retired log has the list of damaged blocks.
        let may_reuse =
            matches!(*log, Log::Absent) && state.damaged.is_empty() && state.confirmed.is_empty();
        drop(state);
        let stored = room::expect(&*self.directory, SUMMARY_BYTES * count as u64)
            .and_then(|()| self.summarize(&mut log, Draft::New));
        match stored {
            Err(error) if is_out_of_space(&error) && may_reuse && matches!(*log, Log::Absent) => {
                let file = log::reclaim_retired(&*self.directory)?.ok_or(error)?;
                self.summarize(&mut log, Draft::Reused(file))
            }
            stored => stored,
        }
    }

    fn summarize(&self, log: &mut Log, draft: Draft) -> io::Result<()> {
        let state = self.state.lock();
        let generations = state.sums.generations.clone();
        let unproven = runs_of(&state.sums.unproven)
            .into_iter()
            .map(SumsChange::Unproven);
        let (settlement, listing) = (self.settlement(&state), state.listings.stored);
        drop(state);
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
        log.replace(&*self.directory, draft, entries, announce)?;
        self.follow(log, 0);
        Ok(())
    }

    /// Merges pending checksums into the table until only `kept` are left. It writes no page twice.
    pub(super) fn sweep(
        &self,
        upkeep: &mut MutexGuard<'_, Progress>,
        kept: usize,
    ) -> io::Result<()> {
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
        let (directory, bytes) = (&*self.directory, (pages.end - first) * BLOCK_BYTES);
        if generations().contains(&0) {
            room::expect(directory, bytes)?;
        }
        let table = match self.table.get() {
            Some(table) => table,
            None => {
                let table = room::spend(directory, 0, || directory.create(Path::new(TABLE_FILE)))?;
                self.directory.sync()?;
                self.table.get_or_init(|| table)
            }
        };
        let range = self.ranges.enqueue(blocks.numbers(), Access::Read);
        block_on(range.granted());
        let mut generations = generations();
        let (mut sums, _) = block_on(table::read(
            Some(table),
            self.table_salt,
            first,
            &generations,
        ))?;
        let state = self.state.lock();
        state.sums.overlay(blocks, &mut sums);
        generations.fill(state.generation);
        drop(state);
        let write = || table::write(self.table_salt, first, generations[0], &sums);
        room::spend(directory, bytes, || {
            block_on(Arc::clone(table).submit(write()))
        })?;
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
    pub(super) fn examine(&self, blocks: BlockRange) -> io::Result<Vec<u32>> {
        let (found, right) = match block_on(self.read_with_sums(blocks)) {
            Ok((_, found, right)) => (found, right),
            Err(error) if is_media_error(&error) => {
                let mut data = vec![0; in_memory(blocks.len_bytes())];
                let unreadable =
                    read_each_block(&self.file, &mut data, blocks.start * BLOCK_BYTES)?;
                let (mut found, mut right) =
                    (sums_of([&data[..]]), block_on(self.look_up(blocks))?);
                let state = self.state.lock();
                // A block that cannot be read shows nothing, so what is known of it stays.
                for block in unreadable {
                    let at = in_memory(block - blocks.start);
                    found[at] = right[at] ^ u32::from(state.damaged.contains(block));
                }
                state.adopt(blocks, &found, &mut right);
                (found, right)
            }
            Err(error) => return Err(error),
        };
        self.judge(blocks, &found, &right);
        Ok(right)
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
