//! What the readers, the writers and the upkeep of one image's checksums share. Nothing here does I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slab::Slab;
use tidewater_bitmap::RangeSet;

use super::cache::CachedPages;
use super::damage::DamagedBlocks;
use super::listing::Listings;
use super::log::runs_of;
use super::sums::{Sums, SumsChange, by_page, covers};
use super::table::{PAGE_BLOCKS, Page, UNKNOWN};
use super::written::Written;
use crate::units::{BlockRange, Runs, in_memory, within};

/// One change gathers this many single blocks, and is then no larger than that of a write of 1 MiB.
const SCATTERED_MAX: usize = 128;

/// A page of the table, with its number and its generation.
pub(super) type LoadedPage = ((u64, u32), Page);

#[derive(Debug, Default)]
pub(super) struct State {
    pub sums: Sums,
    /// The unproven blocks that the drive could not read, and that proving passes over for now.
    pub postponed: RangeSet,
    /// The changes to `sums` that the log lacks, oldest first.
    pub unlogged: Vec<SumsChange>,
    /// The blocks that may be written. The log calls at least these open.
    pub open: RangeSet,
    /// The records that stand for some of those.
    pub listings: Listings,
    /// What the open blocks hold, for the next process.
    pub written: Written,
    /// The blocks of each [`Intent`].
    intents: Slab<Runs>,
    /// How many of those are for whole batches.
    batches: usize,
    /// The regions in which single writes were made in this period, and in the one before.
    pub regions: [RangeSet; 2],
    /// The blocks that were found to be wrong.
    pub damaged: DamagedBlocks,
    /// What `damaged` held at the last settling that has ended, and at one that is under way.
    pub confirmed: DamagedBlocks,
    pub confirming: DamagedBlocks,
    /// Whether a block in any of those has been written since the last settling began.
    pub has_written_damage: bool,
    /// Whether `sums.old` may call a block damaged that has been written or repaired since.
    pub has_outdated_list: bool,
    /// The generation that a merge gives to its pages.
    pub generation: u32,
    cache: CachedPages,
    /// Since when the drive has failed the reads of each page of the table.
    unreadable_pages: BTreeMap<u64, Instant>,
}

impl State {
    pub(super) fn change(&mut self, change: SumsChange) {
        self.sums.apply(&change);
        self.written.add(&change);
        let single = match &change {
            SumsChange::Written { first, sums } if sums.len() == 1 => (*first, sums[0]),
            _ => return self.unlogged.push(change),
        };
        match self.unlogged.last_mut() {
            Some(SumsChange::Scattered(sums)) if sums.len() < SCATTERED_MAX => sums.push(single),
            _ => self.unlogged.push(SumsChange::Scattered(vec![single])),
        }
    }

    /// Returns the runs among `blocks` that are unproven and not postponed, in order.
    pub(super) fn to_prove(&self, mut blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            loop {
                let run = self.sums.unproven.overlapping(blocks.clone()).next()?;
                let postponed = self.postponed.overlapping(run.clone()).next();
                let postponed = postponed.unwrap_or(run.end..run.end);
                blocks.start = postponed.end;
                if run.start < postponed.start {
                    return Some(run.start..postponed.start);
                }
            }
        })
    }

    /// Returns the checksums that are stored for `blocks`, or `None` if that takes a page which is neither
    /// cached nor `loaded`.
    pub(super) fn look_up(&self, blocks: BlockRange, loaded: &[LoadedPage]) -> Option<Vec<u32>> {
        let mut sums = vec![0; in_memory(blocks.len())];
        for (page, part) in by_page(blocks).filter(|(_, part)| self.sums.needs_table(*part)) {
            let key = (page, self.sums.generation(page));
            let stored = match loaded.iter().find(|(found, _)| *found == key) {
                Some((_, stored)) => Page::clone(stored),
                None => self.cache.get(page, key.1)?,
            };
            sums[within(&part.numbers(), blocks.start)]
                .copy_from_slice(&stored[within(&part.numbers(), page * PAGE_BLOCKS)]);
        }
        self.sums.overlay(blocks, &mut sums);
        Some(sums)
    }

    /// Turns the `sums` that are stored for `blocks` into those that they should have.
    pub(super) fn correct(&self, blocks: BlockRange, sums: &mut [u32]) {
        for (block, damage) in self.damaged.listed.range(blocks.numbers()) {
            sums[in_memory(block - blocks.start)] = damage.right;
        }
    }

    /// Follows a failed read of `page`, and returns whether that has lasted for longer than `patience`. Errors that pass
    /// must not cost its checksums.
    pub(super) fn gives_up_page(&mut self, page: u64, patience: Duration) -> bool {
        (self
            .unreadable_pages
            .entry(page)
            .or_insert_with(Instant::now))
        .elapsed()
            >= patience
    }

    /// Takes in a page that has been read, unless it has changed meanwhile.
    pub(super) fn admit(&mut self, loaded: &LoadedPage) {
        let ((page, generation), stored) = loaded;
        self.unreadable_pages.remove(page);
        if self.sums.generation(*page) != *generation {
            return;
        }
        if stored.contains(&UNKNOWN) {
            for run in runs_of(&self.sums.lost_in(page * PAGE_BLOCKS, stored)) {
                tracing::warn!(blocks = ?run, "some checksums are damaged, and will be computed anew");
                self.change(SumsChange::Unproven(run));
            }
        }
        self.cache.insert(*page, *generation, Page::clone(stored));
    }

    /// Takes each of `blocks` that has no `right` checksum as it was `found`, unless it is known to be damaged.
    pub(super) fn adopt(&self, blocks: BlockRange, found: &[u32], right: &mut [u32]) {
        for (block, (found, right)) in blocks.numbers().zip(found.iter().zip(right)) {
            if *right == UNKNOWN && !self.damaged.contains(block) {
                *right = *found;
            }
        }
    }

    /// Whether a crash could leave other damage listed than there is.
    pub(super) fn has_unsettled_damage(&self) -> bool {
        self.damaged != self.confirmed || self.has_written_damage || !self.confirming.is_empty()
    }

    /// Notes that `blocks` have been replaced. Returns whether a crash could still bring any back as damaged.
    pub(super) fn clear_damage(&mut self, blocks: BlockRange) -> bool {
        let lists = [&self.damaged, &self.confirming, &self.confirmed];
        let was_listed = (lists.iter()).any(|it| it.first_in(blocks).is_some());
        if was_listed {
            self.damaged.remove(blocks);
            self.has_written_damage = true;
        }
        was_listed
    }

    /// Takes the changes that the log lacks, for a settling.
    pub(super) fn take_unlogged(&mut self) -> Vec<SumsChange> {
        self.written.begin_settling();
        std::mem::take(&mut self.unlogged)
    }

    /// Closes every block that no write needs. Returns what was open before, if that was more.
    pub(super) fn close_idle_blocks(&mut self) -> Option<RangeSet> {
        let intended = self.intents.iter().flat_map(|(_, runs)| runs);
        let needed =
            (intended.map(|run| run.numbers())).chain(self.regions.iter().flat_map(RangeSet::iter));
        let open = RangeSet::from_iter(needed.flat_map(|run| self.open.overlapping(run)));
        (open != self.open).then(|| std::mem::replace(&mut self.open, open))
    }
}

/// Keeps the blocks of coming writes from being closed, until it is dropped.
#[derive(Debug)]
pub(crate) struct Intent {
    state: Arc<Mutex<State>>,
    key: usize,
    is_batch: bool,
    /// What the log must call open before the first write.
    pub(super) to_open: Runs,
    /// Whether the blocks may hold anything, because their write has begun and has not succeeded.
    pub(super) is_writing: bool,
    /// The half of [`Written`] that lists the write.
    half: Option<usize>,
}

impl Intent {
    /// Announces one write to `blocks`. It opens all of `region`, so that the next writes there need not wait.
    pub(super) fn of_write(
        shared: &Arc<Mutex<State>>,
        blocks: BlockRange,
        region: BlockRange,
    ) -> Self {
        let mut state = shared.lock();
        let is_open = covers(&state.open, blocks);
        if (!is_open || state.batches == 0) && !covers(&state.regions[0], region) {
            state.regions[0].insert(region.numbers());
        }
        Self {
            state: Arc::clone(shared),
            key: state.intents.insert(vec![blocks]),
            is_batch: false,
            to_open: Vec::from_iter((!is_open).then_some(region)),
            is_writing: false,
            half: None,
        }
    }

    /// Notes that the write begins, which gives `blocks` these `sums`, or makes them zeroes if there are none.
    pub(super) fn begin(&mut self, blocks: BlockRange, sums: &[u32]) {
        self.half = Some(self.state.lock().written.begin_write(blocks, sums));
        self.is_writing = true;
    }

    /// Announces the writes of a batch, and opens no more than their `runs`.
    pub(super) fn of_batch(shared: &Arc<Mutex<State>>, runs: Runs) -> Self {
        let mut state = shared.lock();
        state.batches += 1;
        let closed = runs.iter().filter(|run| !covers(&state.open, **run));
        Self {
            state: Arc::clone(shared),
            to_open: closed.copied().collect(),
            key: state.intents.insert(runs),
            is_batch: true,
            half: None,
            is_writing: false,
        }
    }
}

impl Drop for Intent {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.batches -= usize::from(self.is_batch);
        let runs = state.intents.remove(self.key);
        if self.is_writing {
            (runs.into_iter()).for_each(|run| state.change(SumsChange::Unproven(run)));
        }
        if let Some(half) = self.half {
            state.written.end_write(half);
        }
    }
}
