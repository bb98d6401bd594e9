//! A list in shared memory of the changes to the checksums that the log may lack, and of the writes that are under way.
//!
//! Invariant: while the list is whole, it and the log that it names say what each block of the image's cache holds. Suppose
//! that a guest writes block 7, which opens blocks 0 to 4095, and that the agent is killed. The next one finds the new checksum
//! of 7 here, and the other blocks keep theirs. So an older image that has been put in place meanwhile fails its checksums.
//! After a power cut there is no list, and the whole region is unproven.
//!
//! ```text
//! the log's salt ^ LAYOUT: u64 | the fewest and the most entries that it can have: u32 | u32
//! the same for a draft that is about to replace it, or zeroes
//! the length of each half: u64 | u64, the half that takes entries: u64, and when the last write began: u64
//! two halves of entries, each of which is its first block << 24 | its kind << 21 | its length, and any checksums
//! ```
//!
//! Whoever writes to the image without this list must first add to the log, so the list no longer counts afterwards.

use std::io;

use bytes::Buf;

use super::log::LogEnd;
use super::sums::SumsChange;
use crate::storage::{Directory, Mapping, Piece, file_clock, free_memory};
use crate::units::{BLOCK_BYTES, BlockRange, in_memory};

/// A half has room for 2 s of 250,000 writes a second, and takes memory only as far as it is used.
const HALF_BYTES: u64 = 16 << 20;
const RUN_BLOCKS_MAX: u64 = (1 << 21) - 1;
/// It keeps a list of another layout from fitting any log.
const LAYOUT: u64 = 2;
/// The length of a half that has had no room for an entry.
const GAP: u64 = u64::MAX;
/// Where each part begins.
const LOG: u64 = 0;
const DRAFT: u64 = 16;
const LENGTHS: u64 = 32;
const CURRENT: u64 = 48;
const BEGAN: u64 = 56;
const HEAD_BYTES: u64 = 64;
/// The kinds of entries.
const WRITING: u64 = 0;
const ZEROING: u64 = 1;
const WRITTEN: u64 = 2;
const ZEROED: u64 = 3;
const UNPROVEN: u64 = 4;

/// One entry of the list.
#[derive(Debug)]
pub(super) enum Entry {
    /// The blocks are about to get these checksums, or to become zeroes if there are none.
    Begun(BlockRange, Vec<u32>),
    Ended(SumsChange),
}

/// What the last process has listed.
#[derive(Debug)]
pub(super) struct Listed {
    /// Oldest first.
    pub entries: Vec<Entry>,
    /// The [`file_clock`] before its last write.
    pub began: u64,
}

/// The list. No method waits for a drive.
#[derive(Debug, Default)]
pub(super) struct Written {
    mapping: Option<Box<dyn Mapping>>,
    salt: u64,
    /// A settling empties one half, while the `current` one takes the later entries.
    halves: [Half; 2],
    current: usize,
    encoded: Vec<u8>,
}

#[derive(Debug, Default)]
struct Half {
    length: u64,
    allocated_bytes: u64,
    /// How many of its writes have begun and not ended.
    unfinished: usize,
}

fn pair(low: u64, high: u64) -> u64 {
    low | high << 32
}

/// The first half shares its first page with the head.
fn start_of(half: usize) -> u64 {
    [HEAD_BYTES, HALF_BYTES + BLOCK_BYTES][half]
}

fn encode(encoded: &mut Vec<u8>, kind: u64, blocks: BlockRange, mut sums: &[u32]) {
    for run in blocks.pieces(RUN_BLOCKS_MAX) {
        encoded.extend((run.start << 24 | kind << 21 | run.len()).to_le_bytes());
        let own;
        (own, sums) = sums.split_at(sums.len().min(in_memory(run.len())));
        encoded.extend(own.iter().flat_map(|sum| sum.to_le_bytes()));
    }
}

fn encode_change(encoded: &mut Vec<u8>, change: &SumsChange) {
    match change {
        SumsChange::Written { first, sums } => {
            let blocks = BlockRange::new(*first, first + sums.len() as u64);
            encode(encoded, WRITTEN, blocks, sums);
        }
        SumsChange::Scattered(sums) => {
            for (block, sum) in sums {
                encode(encoded, WRITTEN, BlockRange::single(*block), &[*sum]);
            }
        }
        SumsChange::Zeroed(blocks) => encode(encoded, ZEROED, *blocks, &[]),
        SumsChange::Unproven(blocks) => encode(encoded, UNPROVEN, *blocks, &[]),
        SumsChange::Merged { .. } => {}
    }
}

fn decode(encoded: &mut &[u8]) -> Option<Entry> {
    let word = encoded.try_get_u64_le().ok()?;
    let (first, kind) = (word >> 24, word >> 21 & 7);
    let blocks = BlockRange::new(first, first + (word & RUN_BLOCKS_MAX));
    let count = blocks.len() * u64::from([WRITING, WRITTEN].contains(&kind));
    let sums = (0..count).map(|_| encoded.try_get_u32_le().ok());
    let sums = sums.collect::<Option<_>>().filter(|_| !blocks.is_empty())?;
    match kind {
        WRITING | ZEROING => Some(Entry::Begun(blocks, sums)),
        WRITTEN => Some(Entry::Ended(SumsChange::Written { first, sums })),
        ZEROED => Some(Entry::Ended(SumsChange::Zeroed(blocks))),
        UNPROVEN => Some(Entry::Ended(SumsChange::Unproven(blocks))),
        _ => None,
    }
}

impl Written {
    /// Returns what the last process has listed, if that list is whole and belongs to the log that ends at `end`.
    pub(super) fn recover(directory: &dyn Directory, end: LogEnd) -> io::Result<Option<Listed>> {
        let Some(mapping) = directory.memory().open(Piece::Written)? else {
            return Ok(None);
        };
        let mut head = [[0; 8]; 8];
        mapping.read(head.as_flattened_mut(), 0)?;
        let [logs @ .., first, second, current, began] = head.map(u64::from_le_bytes);
        let fits = |log: &[u64]| {
            let entries = log[1] & u64::from(u32::MAX)..=log[1] >> 32;
            log[0] == end.salt ^ LAYOUT && entries.contains(&end.entries)
        };
        if !logs.chunks(2).any(fits) || first.max(second) > HALF_BYTES {
            return Ok(None);
        }
        let mut entries = Vec::new();
        for half in [current == 0, current != 0].map(usize::from) {
            let mut encoded = vec![0; in_memory([first, second][half])];
            mapping.read(&mut encoded, start_of(half))?;
            let mut rest = &encoded[..];
            while !rest.is_empty() {
                let Some(entry) = decode(&mut rest) else {
                    return Ok(None);
                };
                entries.push(entry);
            }
        }
        Ok(Some(Listed { entries, began }))
    }

    /// Atomically replaces any list with one of `changes`, for the log that ends at `end`.
    pub(super) fn create(directory: &dyn Directory, end: LogEnd, changes: &[SumsChange]) -> Self {
        let mut entries = Vec::new();
        (changes.iter()).for_each(|change| encode_change(&mut entries, change));
        let mut list = Self {
            salt: end.salt,
            ..Self::default()
        };
        list.halves[0].length = entries.len() as u64;
        if list.halves[0].length > HALF_BYTES {
            (list.halves[0].length, entries) = (GAP, Vec::new());
        }
        let (log, length) = (pair(end.entries, end.entries), list.halves[0].length);
        let head = [end.salt ^ LAYOUT, log, 0, 0, length, 0, 0, 0].map(u64::to_le_bytes);
        let (start, bytes) = ([head.as_flattened(), &entries].concat(), start_of(1));
        match (directory.memory()).create(Piece::Written, bytes + HALF_BYTES, &start) {
            Ok(mapping) => list.mapping = Some(mapping),
            Err(error) => {
                tracing::warn!(%error, "a kill would cost as many checksums as a power cut");
                free_memory(directory, Piece::Written);
            }
        }
        list
    }

    /// Notes that `blocks` are about to get `sums`, or to become zeroes if there are none. Returns the half to name
    /// to [`Written::end_write`].
    pub(super) fn begin_write(&mut self, blocks: BlockRange, sums: &[u32]) -> usize {
        let kind = if sums.is_empty() { ZEROING } else { WRITING };
        encode(&mut self.encoded, kind, blocks, sums);
        self.append();
        self.publish(file_clock(), BEGAN);
        self.halves[self.current].unfinished += 1;
        self.current
    }

    /// Follows the [`Written::add`] of whatever a write has changed.
    pub(super) fn end_write(&mut self, half: usize) {
        self.halves[half].unfinished -= 1;
    }

    /// Adds a `change` that is true of the image's cache.
    pub(super) fn add(&mut self, change: &SumsChange) {
        encode_change(&mut self.encoded, change);
        self.append();
    }

    fn append(&mut self) {
        let (half, start) = (&mut self.halves[self.current], start_of(self.current));
        if let Some(mapping) = self.mapping.as_ref().filter(|_| !self.encoded.is_empty()) {
            let length = half.length.saturating_add(self.encoded.len() as u64);
            let mut allocate = || {
                if length <= half.allocated_bytes {
                    return Some(());
                }
                // Doubling keeps the system calls few.
                let end = (start + HALF_BYTES.min(2 * length)).next_multiple_of(BLOCK_BYTES);
                let is_done = mapping.allocate(start + half.allocated_bytes..end).is_ok();
                is_done.then(|| half.allocated_bytes = end - start)
            };
            let fits = length <= HALF_BYTES && allocate().is_some();
            if fits {
                mapping.write(&self.encoded, start + half.length);
            }
            half.length = if fits { length } else { GAP };
            mapping.publish(half.length, LENGTHS + 8 * self.current as u64);
        }
        self.encoded.clear();
    }

    /// Whether a settling must come before further writes, because the list would soon have no room for them.
    pub(super) fn is_crowded(&self) -> bool {
        (HALF_BYTES / 8 * 7..GAP).contains(&self.halves[self.current].length)
    }

    /// Notes that a settling takes the changes so far.
    pub(super) fn begin_settling(&mut self) {
        if self.halves[1 - self.current].length == 0 {
            self.current = 1 - self.current;
            self.publish(self.current as u64, CURRENT);
        }
    }

    /// Drops the entries whose changes that settling has logged, unless one of their writes is still under way.
    pub(super) fn end_settling(&mut self) {
        let (older, start) = (1 - self.current, start_of(1 - self.current));
        let half = &mut self.halves[older];
        if let Some(mapping) = self.mapping.as_ref().filter(|_| half.unfinished == 0) {
            mapping.publish(0, LENGTHS + 8 * older as u64);
            half.length = 0;
            let kept = start + BLOCK_BYTES - start % BLOCK_BYTES;
            if kept < start + half.allocated_bytes {
                mapping.free(kept..start + half.allocated_bytes);
                half.allocated_bytes = kept - start;
            }
        }
    }

    /// Names the log that ends at `end`, and is about to get up to `coming` further entries.
    pub(super) fn follow(&mut self, end: LogEnd, coming: u64) {
        if std::mem::replace(&mut self.salt, end.salt) != end.salt {
            self.publish(0, LOG + 8);
            self.publish(end.salt ^ LAYOUT, LOG);
        }
        self.publish(pair(end.entries, end.entries + coming), LOG + 8);
        self.publish(0, DRAFT + 8);
    }

    /// Names the draft that ends at `end` too, until the next [`Written::follow`].
    pub(super) fn expect(&self, end: LogEnd) {
        self.publish(0, DRAFT + 8);
        self.publish(end.salt ^ LAYOUT, DRAFT);
        self.publish(pair(end.entries, end.entries), DRAFT + 8);
    }

    fn publish(&self, word: u64, offset: u64) {
        (self.mapping.as_ref()).inspect(|it| it.publish(word, offset));
    }
}
