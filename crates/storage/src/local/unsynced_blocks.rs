//! Remembers roughly which blocks of a file have been written since its last sync.

use parking_lot::Mutex;

use crate::units::{BlockRange, ByteRange, in_memory};

/// Blocks that are this far apart share a bit. It is a judgement, which makes a file take 16 KiB.
const BITS: u64 = 1 << 16;

/// A set of blocks that may have too many, but never too few. The lock is never held over I/O.
#[derive(Debug, Default)]
pub(super) struct UnsyncedBlocks(Mutex<Sets>);

/// An empty set takes no memory.
#[derive(Debug, Default)]
struct Sets {
    syncs_begun: u64,
    /// The writes that ended after the last sync began.
    newer: Vec<u64>,
    /// The earlier ones, until that sync has succeeded.
    older: Vec<u64>,
}

impl UnsyncedBlocks {
    /// Call once a write to `bytes` has ended.
    pub(super) fn insert(&self, bytes: &ByteRange) {
        let newer = &mut self.0.lock().newer;
        newer.resize(in_memory(BITS / 64), 0);
        bits_of(bytes).for_each(|(word, bit)| newer[word] |= bit);
    }

    pub(super) fn may_overlap(&self, bytes: &ByteRange) -> bool {
        let sets = self.0.lock();
        let has = |set: &Vec<u64>| {
            !set.is_empty() && bits_of(bytes).any(|(word, bit)| set[word] & bit != 0)
        };
        has(&sets.newer) || has(&sets.older)
    }

    /// Returns the number of a sync that is about to begin.
    pub(super) fn begin_sync(&self) -> u64 {
        let sets = &mut *self.0.lock();
        let newer = std::mem::take(&mut sets.newer);
        match sets.older.is_empty() {
            true => sets.older = newer,
            false => (sets.older.iter_mut().zip(newer)).for_each(|(old, new)| *old |= new),
        }
        sets.syncs_begun += 1;
        sets.syncs_begun
    }

    /// Notes that the sync with this `number` has succeeded.
    pub(super) fn end_sync(&self, number: u64) {
        let sets = &mut *self.0.lock();
        if sets.syncs_begun == number {
            sets.older = Vec::new();
        }
    }
}

fn bits_of(bytes: &ByteRange) -> impl Iterator<Item = (usize, u64)> {
    let blocks = BlockRange::covering(bytes.clone()).numbers();
    blocks.map(|block| (in_memory(block % BITS / 64), 1 << (block % 64)))
}
