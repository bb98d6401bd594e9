//! A bitmap whose memory use and search time depend on how much is set, and not on its length.
//!
//! The bitmap is a tree. Each level has summary bits that say which parts below it have a set bit:
//!
//! ```text
//!            covers, of a disk     summary bit, one level up, means    memory
//! branch     8 GiB                 "some leaf here has a set bit"      2 KiB, from first use
//!   leaf     128 MiB               "this leaf has a set bit"           4 KiB, from a second run
//!     word   256 KiB               "this word is not zero"
//! ```
//!
//! Invariant: whenever a leaf is unlocked and has a set bit, the summary bits above it are set.
//! A leaf's summary bit changes only under the leaf's lock, and a branch's summary bit only under
//! the branch's lock. The branch's lock is taken second, and only when a leaf becomes empty or
//! stops being empty. Searches read the summaries without a lock, and yet never miss a bit that
//! stays set while they run.

use std::{
    fmt, iter,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
};

use parking_lot::{Mutex, MutexGuard};

use crate::leaf::{LEAF_BITS, Leaf, WORD_BITS, first_one};
use crate::packed::{PackedSet, Packer};

const LEAVES_PER_BRANCH: usize = WORD_BITS;

/// A set of block numbers below a fixed length, which threads can share. A *run* is a range of
/// consecutive set bits.
///
/// An operation is atomic for each bit, but not for a whole range. Whatever a thread did before it
/// set a bit is visible to the thread that finds or takes that bit, even if the bit was set
/// already.
pub struct Bitmap {
    len: usize,
    /// The number of set bits.
    count: AtomicU64,
    /// The memory that has been allocated for branches and leaves.
    heap_bytes: AtomicUsize,
    /// One bit for each branch, which is set if any leaf of that branch has a set bit.
    summary: Box<[AtomicU64]>,
    branches: Box<[OnceLock<Box<Branch>>]>,
}

/// The middle level of the tree. It is allocated when one of its bits is first set.
struct Branch {
    /// One bit for each leaf, which is set if that leaf has a set bit.
    summary: AtomicU64,
    /// Held while `summary`, and this branch's bit in the bitmap's summary, are changed.
    summary_writer: Mutex<()>,
    leaves: [Mutex<Leaf>; LEAVES_PER_BRANCH],
}

impl Bitmap {
    /// Makes a bitmap of `len` clear bits. An empty bitmap of 2^29 bits, for a 2 TiB disk, takes 4
    /// KiB.
    pub fn new(len: u64) -> Self {
        let len = usize::try_from(len).expect("a bitmap's length fits the address size");
        let branches = len.div_ceil(LEAF_BITS * LEAVES_PER_BRANCH);
        let summary = (0..branches.div_ceil(WORD_BITS))
            .map(|_| AtomicU64::new(0))
            .collect();
        let branches = (0..branches).map(|_| OnceLock::new()).collect();
        Self {
            len,
            count: AtomicU64::new(0),
            heap_bytes: AtomicUsize::new(0),
            summary,
            branches,
        }
    }

    /// Adds clear bits at the end, so that there are `len`.
    pub fn grow(&mut self, len: u64) {
        assert!(len >= self.len(), "a bitmap never shrinks");
        let mut grown = Self::new(len);
        grown.summary[..self.summary.len()].swap_with_slice(&mut self.summary);
        grown.branches[..self.branches.len()].swap_with_slice(&mut self.branches);
        (self.len, self.summary, self.branches) = (grown.len, grown.summary, grown.branches);
    }

    /// Returns the number of bits, whether they are set or clear.
    pub fn len(&self) -> u64 {
        self.len as u64
    }

    /// Returns the number of set bits.
    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    /// Returns whether no bit is set.
    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    /// Returns the memory that the bitmap uses. A leaf's memory is freed when the leaf becomes all
    /// clear or all set. A branch's memory is never freed.
    pub fn memory_bytes(&self) -> usize {
        let fixed = size_of::<Self>() + size_of_val(&*self.summary) + size_of_val(&*self.branches);
        fixed + self.heap_bytes.load(SeqCst)
    }

    /// Sets every bit in `bits`.
    ///
    /// # Panics
    ///
    /// Panics if `bits` reaches past the end. Ignoring those bits would lose track of a guest's
    /// write.
    pub fn set(&self, bits: Range<u64>) {
        assert!(
            bits.is_empty() || bits.end <= self.len(),
            "{bits:?} is outside {self:?}"
        );
        let mut rest = self.clip(bits);
        while !rest.is_empty() {
            let mut leaf = self.lock(rest.start / LEAF_BITS);
            leaf.assign(&rest, true);
            rest.start = leaf.end();
        }
    }

    /// Clears every bit in `bits`. Bits past the end are ignored.
    pub fn clear(&self, bits: Range<u64>) {
        let mut rest = self.clip(bits);
        while let Some(mut leaf) = self.next_leaf(&rest) {
            leaf.assign(&rest, false);
            rest.start = leaf.end();
        }
    }

    /// Adds the set bits in `within` to `packer`.
    pub fn pack(&self, within: Range<u64>, packer: &mut Packer) {
        let mut rest = self.clip(within);
        while let Some(leaf) = self.next_leaf(&rest) {
            leaf.leaf.pack(leaf.local(&rest), leaf.start(), packer);
            rest.start = leaf.end();
        }
    }

    /// Sets the bits of the numbers in `packed` that are less than `end` and than the bitmap's length.
    pub fn set_packed(&self, packed: &PackedSet, end: u64) {
        let clipped = packed
            .pieces()
            .map(|piece| (self.clip(piece.bits.start..piece.bits.end.min(end)), piece));
        let mut pieces = clipped.filter(|(bits, _)| !bits.is_empty()).peekable();
        while let Some((first, _)) = pieces.peek().cloned() {
            let start = first.start - first.start % LEAF_BITS;
            let is_in_leaf =
                |bits: &Range<usize>| start <= bits.start && bits.end <= start + LEAF_BITS;
            // Only a run can reach into another leaf.
            if pieces.next_if(|(bits, _)| !is_in_leaf(bits)).is_some() {
                self.set(first.start as u64..first.end as u64);
                continue;
            }
            self.lock(start / LEAF_BITS).edit(|leaf| {
                while let Some((bits, piece)) = pieces.next_if(|(bits, _)| is_in_leaf(bits)) {
                    let bits = bits.start - start..bits.end - start;
                    match piece.is_run() {
                        true => leaf.assign(bits, true),
                        false => leaf.set_words(bits, piece.words()),
                    }
                }
            });
        }
    }

    /// Returns whether `bit` is set.
    pub fn contains(&self, bit: u64) -> bool {
        self.next_run(bit..bit.saturating_add(1)).is_some()
    }

    /// Returns the first run of set bits, clipped to `within`.
    ///
    /// The time taken grows with the run's length. Skipping clear bits costs one load for every
    /// 2^27 of them.
    pub fn next_run(&self, within: Range<u64>) -> Option<Range<u64>> {
        self.find_run(self.clip(within), usize::MAX, |_, _| {})
    }

    /// Returns the runs of set bits in ascending order, clipped to `within`. No lock is held
    /// between two runs, so a bit that is set after the iteration has begun may be missed.
    pub fn runs(&self, within: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let mut rest = self.clip(within);
        iter::from_fn(move || {
            self.find_run(rest.clone(), usize::MAX, |leaf, part| {
                // Looking ahead now saves locking this leaf again to find nothing more.
                let next = leaf.next_run(&(part.end..rest.end), 1);
                rest.start = next.map_or(leaf.end(), |next| next.start);
            })
        })
    }

    /// Clears and returns the first run in `within`, or the first `len_max` bits of that run.
    ///
    /// A bit that another thread sets meanwhile is either returned or stays set. Two threads that
    /// take runs at once never both get a bit that was set only once.
    pub fn take_run(&self, within: Range<u64>, len_max: u64) -> Option<Range<u64>> {
        assert!(len_max > 0, "a run has at least one bit");
        let len_max = usize::try_from(len_max).unwrap_or(usize::MAX);
        self.find_run(self.clip(within), len_max, |leaf, part| {
            leaf.assign(part, false)
        })
    }

    /// Finds the first run in `within`, up to `len_max` bits. It calls `visit` with each leaf's
    /// part of the run, before it releases the lock under which it found that part.
    fn find_run(
        &self,
        mut within: Range<usize>,
        len_max: usize,
        mut visit: impl FnMut(&mut LockedLeaf, &Range<usize>),
    ) -> Option<Range<u64>> {
        let mut run = loop {
            let mut leaf = self.next_leaf(&within)?;
            if let Some(part) = leaf.next_run(&within, len_max) {
                visit(&mut leaf, &part);
                break part;
            }
            within.start = leaf.end();
        };
        let limit = within.end.min(run.start.saturating_add(len_max));
        while run.end % LEAF_BITS == 0
            && run.end < limit
            && let Some(mut leaf) = self.next_leaf(&(run.end..run.end + 1))
            && let Some(part) = leaf.next_run(&(run.end..limit), len_max)
            && part.start == run.end
        {
            visit(&mut leaf, &part);
            run.end = part.end;
        }
        Some(run.start as u64..run.end as u64)
    }

    /// Locks the first leaf that overlaps `within` and, by the summaries, has a set bit.
    fn next_leaf(&self, within: &Range<usize>) -> Option<LockedLeaf<'_>> {
        if within.is_empty() {
            return None;
        }
        let mut leaves = within.start / LEAF_BITS..within.end.div_ceil(LEAF_BITS);
        loop {
            let branches = leaves.start / LEAVES_PER_BRANCH..leaves.end.div_ceil(LEAVES_PER_BRANCH);
            let index = first_one(branches, |word| self.summary[word].load(SeqCst))?;
            let first = leaves.start.max(index * LEAVES_PER_BRANCH);
            leaves.start = (index + 1) * LEAVES_PER_BRANCH;
            let summary = self.branch(index).summary.load(SeqCst);
            if let Some(leaf) = first_one(first..leaves.start.min(leaves.end), |_| summary) {
                return Some(self.lock(leaf));
            }
        }
    }

    fn lock(&self, index: usize) -> LockedLeaf<'_> {
        let leaf = self.branch(index / LEAVES_PER_BRANCH).leaves[index % LEAVES_PER_BRANCH].lock();
        LockedLeaf {
            bitmap: self,
            index,
            leaf,
        }
    }

    fn branch(&self, index: usize) -> &Branch {
        self.branches[index].get_or_init(|| {
            self.heap_bytes.fetch_add(size_of::<Branch>(), SeqCst);
            let leaves = std::array::from_fn(|_| Mutex::default());
            Box::new(Branch {
                summary: AtomicU64::new(0),
                summary_writer: Mutex::new(()),
                leaves,
            })
        })
    }

    /// Records that a leaf, which the caller has locked, became or stopped being empty.
    fn flip_summaries(&self, leaf_index: usize) {
        let index = leaf_index / LEAVES_PER_BRANCH;
        let branch = self.branch(index);
        // Without this lock, a `set` in a sibling leaf could return before the branch's bit was
        // set.
        let _writer = branch.summary_writer.lock();
        let leaf_bit = 1 << (leaf_index % LEAVES_PER_BRANCH);
        let other_leaves = branch.summary.fetch_xor(leaf_bit, SeqCst) & !leaf_bit;
        if other_leaves == 0 {
            self.summary[index / WORD_BITS].fetch_xor(1 << (index % WORD_BITS), SeqCst);
        }
    }

    fn clip(&self, bits: Range<u64>) -> Range<usize> {
        let clip = |bit| usize::try_from(bit).unwrap_or(usize::MAX).min(self.len);
        clip(bits.start)..clip(bits.end)
    }
}

impl fmt::Debug for Bitmap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Bitmap")
            .field("len", &self.len)
            .field("count", &self.count())
            .finish()
    }
}

/// A leaf whose lock is held. It translates the bitmap's bit numbers to the leaf's, and keeps the
/// bitmap's totals and summaries consistent with the leaf.
///
/// A range that is passed to it must overlap the leaf, and is clipped to the leaf.
struct LockedLeaf<'a> {
    bitmap: &'a Bitmap,
    index: usize,
    leaf: MutexGuard<'a, Leaf>,
}

impl LockedLeaf<'_> {
    fn start(&self) -> usize {
        self.index * LEAF_BITS
    }

    fn end(&self) -> usize {
        self.start() + LEAF_BITS
    }

    fn local(&self, bits: &Range<usize>) -> Range<usize> {
        bits.start.saturating_sub(self.start())..bits.end.min(self.end()) - self.start()
    }

    fn next_run(&self, within: &Range<usize>, len_max: usize) -> Option<Range<usize>> {
        let run = self.leaf.next_run(self.local(within), len_max)?;
        Some(self.start() + run.start..self.start() + run.end)
    }

    fn assign(&mut self, bits: &Range<usize>, value: bool) {
        let bits = self.local(bits);
        self.edit(|leaf| leaf.assign(bits, value));
    }

    fn edit(&mut self, edit: impl FnOnce(&mut Leaf)) {
        let old_count = self.leaf.count();
        let old_bytes = self.leaf.heap_bytes();
        edit(&mut self.leaf);
        let count = self.leaf.count();
        let bytes = self.leaf.heap_bytes();
        // If a total has fallen, the difference wraps around, and adding it subtracts.
        if count != old_count {
            self.bitmap
                .count
                .fetch_add((count as u64).wrapping_sub(old_count as u64), SeqCst);
        }
        if bytes != old_bytes {
            self.bitmap
                .heap_bytes
                .fetch_add(bytes.wrapping_sub(old_bytes), SeqCst);
        }
        if (count == 0) != (old_count == 0) {
            self.bitmap.flip_summaries(self.index);
        }
    }
}
