//! A list in shared memory of the blocks that may have changed since their checksums were last logged.
//!
//! Invariant: while the list is whole, an open block that it lacks still fits the log that it names. Suppose that a guest
//! writes block 7, which opens blocks 0 to 4095, and that the agent is killed. The next one finds 7 here, so the other
//! blocks keep their checksums. After a power cut there is no list, and the whole region is unproven.
//!
//! ```text
//! the log's salt: u64 | the fewest and the most entries that it can have: u32 | u32
//! the same for a draft that is about to replace it, or zeroes
//! the place of the oldest run in the ring, and the number of runs: u32 | u32
//! a ring of runs, each of which is its first block << 24 | its length
//! ```
//!
//! Whoever writes to the image without this list must first add to the log, so the list no longer counts afterwards.

use std::io;

use tidewater_bitmap::RangeSet;

use super::log::LogEnd;
use crate::storage::{Directory, Mapping, Piece, free_memory};
use crate::units::{BLOCK_BYTES, BlockRange, in_memory};

/// The ring has room for 2 s of 32,000 writes a second, in 512 KiB. A kill of a busier disk counts as a power cut.
const RUNS_MAX: u64 = 1 << 16;
const RUN_BLOCKS_MAX: u64 = (1 << 24) - 1;
/// Where each part begins.
const LOG: u64 = 0;
const DRAFT: u64 = 16;
const SPAN: u64 = 32;
const RING: u64 = 40;

/// The list. No method waits for a drive.
#[derive(Debug, Default)]
pub(super) struct Written {
    mapping: Option<Box<dyn Mapping>>,
    allocated_bytes: u64,
    salt: u64,
    /// Runs are numbered as they are added. Those from `first` on count, and a settling covers those before `settling`.
    first: u64,
    settling: u64,
    next: u64,
    /// The number after that of the last run for which there was no room.
    whole_from: u64,
}

fn pair(low: u64, high: u64) -> u64 {
    low | high << 32
}

fn unpair(word: [u8; 8]) -> (u64, u64) {
    let word = u64::from_le_bytes(word);
    (word & u64::from(u32::MAX), word >> 32)
}

fn words_of(blocks: BlockRange) -> impl Iterator<Item = u64> {
    (blocks.pieces(RUN_BLOCKS_MAX)).map(|run| run.start << 24 | run.len())
}

impl Written {
    /// Returns the blocks that the last process has listed, if that list is whole and belongs to the log that ends at `end`.
    pub(super) fn recover(directory: &dyn Directory, end: LogEnd) -> io::Result<Option<RangeSet>> {
        let Some(mapping) = directory.memory().open(Piece::Written)? else {
            return Ok(None);
        };
        let mut head = [[0; 8]; 5];
        mapping.read(head.as_flattened_mut(), 0)?;
        let fits = |log: &[[u8; 8]]| {
            let (fewest, most) = unpair(log[1]);
            log[0] == end.salt.to_le_bytes() && (fewest..=most).contains(&end.entries)
        };
        let (first, count) = unpair(head[4]);
        if !head[..4].chunks(2).any(fits) || count > RUNS_MAX {
            return Ok(None);
        }
        let mut ring = vec![[0; 8]; in_memory(RUNS_MAX.min(first + count))];
        mapping.read(ring.as_flattened_mut(), RING)?;
        let words = (first..first + count).map(|at| ring[in_memory(at % RUNS_MAX)]);
        let runs = words.map(u64::from_le_bytes);
        let runs = runs.map(|word| word >> 24..(word >> 24) + (word & RUN_BLOCKS_MAX));
        Ok(Some(runs.collect()))
    }

    /// Atomically replaces any list with one of `runs`, for the log that ends at `end`.
    pub(super) fn create(directory: &dyn Directory, end: LogEnd, runs: &[BlockRange]) -> Self {
        let mut ring = Vec::from_iter(runs.iter().copied().flat_map(words_of));
        let mut list = Self {
            salt: end.salt,
            next: ring.len() as u64,
            ..Self::default()
        };
        if list.next > RUNS_MAX {
            (list.whole_from, ring) = (list.next, Vec::new());
        }
        let head = [end.salt, pair(end.entries, end.entries), 0, 0, list.span()];
        let start = Vec::from_iter(head.into_iter().chain(ring).flat_map(u64::to_le_bytes));
        let length = (RING + 8 * RUNS_MAX).next_multiple_of(BLOCK_BYTES);
        match directory.memory().create(Piece::Written, length, &start) {
            Ok(mapping) => list.mapping = Some(mapping),
            Err(error) => {
                tracing::warn!(%error, "a kill would cost as many checksums as a power cut");
                free_memory(directory, Piece::Written);
            }
        }
        list
    }

    /// Adds `blocks`, which must happen before they are written.
    pub(super) fn add(&mut self, blocks: BlockRange) {
        for word in words_of(blocks) {
            let offset = RING + 8 * (self.next % RUNS_MAX);
            self.next += 1;
            // After one gap, nothing counts before the next settling.
            let is_useful = self.whole_from <= self.settling && self.next - self.first <= RUNS_MAX;
            match is_useful && self.has_page_for(offset) {
                true => self.publish(word, offset),
                false => self.whole_from = self.next,
            }
        }
        self.publish(self.span(), SPAN);
    }

    fn has_page_for(&mut self, offset: u64) -> bool {
        let missing = self.allocated_bytes..(offset + 8).next_multiple_of(BLOCK_BYTES);
        if !missing.is_empty()
            && (self.mapping.as_ref()).is_some_and(|it| it.allocate(missing.clone()).is_ok())
        {
            self.allocated_bytes = missing.end;
        }
        offset < self.allocated_bytes
    }

    /// Notes that a settling takes the changes so far. The writes that are `unfinished` are not among those.
    pub(super) fn begin_settling(&mut self, unfinished: impl Iterator<Item = BlockRange>) {
        self.settling = self.next;
        unfinished.for_each(|blocks| self.add(blocks));
    }

    /// Drops the runs whose changes that settling has logged.
    pub(super) fn end_settling(&mut self) {
        self.first = self.settling;
        // A disk that rests now and then needs only the ring's first pages.
        if self.first == self.next {
            (self.first, self.settling, self.next, self.whole_from) = (0, 0, 0, 0);
        }
        self.publish(self.span(), SPAN);
    }

    /// Names the log that ends at `end`, and is about to get up to `coming` further entries.
    pub(super) fn follow(&mut self, end: LogEnd, coming: u64) {
        if std::mem::replace(&mut self.salt, end.salt) != end.salt {
            self.publish(0, LOG + 8);
            self.publish(end.salt, LOG);
        }
        self.publish(pair(end.entries, end.entries + coming), LOG + 8);
        self.publish(0, DRAFT + 8);
    }

    /// Names the draft that ends at `end` too, until the next [`Written::follow`].
    pub(super) fn expect(&self, end: LogEnd) {
        self.publish(0, DRAFT + 8);
        self.publish(end.salt, DRAFT);
        self.publish(pair(end.entries, end.entries), DRAFT + 8);
    }

    fn span(&self) -> u64 {
        match self.first >= self.whole_from {
            true => pair(self.first % RUNS_MAX, self.next - self.first),
            false => u64::MAX,
        }
    }

    fn publish(&self, word: u64, offset: u64) {
        (self.mapping.as_ref()).inspect(|it| it.publish(word, offset));
    }
}
