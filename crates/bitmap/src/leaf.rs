//! The bottom of the tree: a fixed number of bits, used by one thread at a time.

use std::ops::Range;

pub(crate) const WORD_BITS: usize = u64::BITS as usize;
const WORDS: usize = 512;
/// 4 KiB of memory, for 128 MiB of a disk with 4 KiB blocks.
pub(crate) const LEAF_BITS: usize = WORDS * WORD_BITS;

/// Invariant: `Mixed` has both set and clear bits.
pub(crate) enum Leaf {
    /// Clear, full, one lone write or a sequential writer's trail: none needs memory of its own.
    Run(Range<usize>),
    Mixed(Box<Words>),
}

impl Default for Leaf {
    fn default() -> Self {
        Self::Run(0..0)
    }
}

/// Invariant: bit `n` of `summary` is set exactly when `words[n]` is not zero.
#[repr(C)] // Keeps the count and the summary side by side.
pub(crate) struct Words {
    count: usize,
    summary: [u64; WORDS / WORD_BITS],
    words: [u64; WORDS],
}

impl Leaf {
    pub(crate) fn count(&self) -> usize {
        match self {
            Self::Run(run) => run.len(),
            Self::Mixed(mixed) => mixed.count,
        }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if matches!(self, Self::Mixed(_)) {
            size_of::<Words>()
        } else {
            0
        }
    }

    /// `bits` must not be empty.
    pub(crate) fn assign(&mut self, bits: Range<usize>, value: bool) {
        debug_assert!(
            bits.start <= bits.end && bits.end <= LEAF_BITS,
            "{bits:?} is outside a leaf"
        );
        match self {
            Self::Run(run) => {
                let edited = if value {
                    union(run, &bits)
                } else {
                    difference(run, &bits)
                };
                if let Some(edited) = edited {
                    *run = edited;
                } else {
                    let mut mixed = Box::new(Words {
                        count: 0,
                        summary: [0; _],
                        words: [0; _],
                    });
                    mixed.assign(run.clone(), true);
                    mixed.assign(bits, value);
                    *self = Self::Mixed(mixed);
                }
            }
            Self::Mixed(mixed) => {
                mixed.assign(bits, value);
                if let count @ (0 | LEAF_BITS) = mixed.count {
                    *self = Self::Run(0..count);
                }
            }
        }
    }

    /// The first run of set bits, clipped to `within`, and to `len_max` bits.
    pub(crate) fn next_run(&self, within: Range<usize>, len_max: usize) -> Option<Range<usize>> {
        let start = match self {
            Self::Run(run) => run.start.max(within.start),
            Self::Mixed(mixed) => mixed.next_set(within.start)?,
        };
        let limit = within.end.min(start.saturating_add(len_max));
        let end = match self {
            Self::Run(run) => run.end.min(limit),
            Self::Mixed(mixed) => {
                first_one(start..limit, |index| !mixed.words[index]).unwrap_or(limit)
            }
        };
        (start < end).then_some(start..end)
    }
}

/// `None` if the result is two runs.
fn union(run: &Range<usize>, bits: &Range<usize>) -> Option<Range<usize>> {
    if run.is_empty() {
        return Some(bits.clone());
    }
    let touching = bits.start <= run.end && run.start <= bits.end;
    touching.then(|| run.start.min(bits.start)..run.end.max(bits.end))
}

/// `None` if the result is two runs.
fn difference(run: &Range<usize>, bits: &Range<usize>) -> Option<Range<usize>> {
    let before = run.start..run.end.min(bits.start);
    let after = run.start.max(bits.end)..run.end;
    match (before.is_empty(), after.is_empty()) {
        (true, true) => Some(0..0),
        (true, false) => Some(after),
        (false, true) => Some(before),
        (false, false) => None,
    }
}

impl Words {
    fn assign(&mut self, bits: Range<usize>, value: bool) {
        for index in bits.start / WORD_BITS..bits.end.div_ceil(WORD_BITS) {
            let base = index * WORD_BITS;
            let from_start = u64::MAX << bits.start.saturating_sub(base);
            let before_end = u64::MAX >> (base + WORD_BITS).saturating_sub(bits.end);
            let old = self.words[index];
            let new = assign_mask(old, from_start & before_end, value);
            self.words[index] = new;
            self.count = self.count + new.count_ones() as usize - old.count_ones() as usize;
            let summary = &mut self.summary[index / WORD_BITS];
            *summary = assign_mask(*summary, 1 << (index % WORD_BITS), new != 0);
        }
    }

    fn next_set(&self, from: usize) -> Option<usize> {
        let mut next_word = from / WORD_BITS;
        // Twice at most: only the first word can have all its bits before `from`.
        loop {
            let index = first_one(next_word..WORDS, |index| self.summary[index])?;
            let bits = from.max(index * WORD_BITS)..(index + 1) * WORD_BITS;
            if let Some(bit) = first_one(bits, |index| self.words[index]) {
                return Some(bit);
            }
            next_word = index + 1;
        }
    }
}

fn assign_mask(word: u64, mask: u64, value: bool) -> u64 {
    if value { word | mask } else { word & !mask }
}

/// The first set bit among `bits`, in the array whose words `word` reads.
pub(crate) fn first_one(bits: Range<usize>, word: impl Fn(usize) -> u64) -> Option<usize> {
    let mut at = bits.start;
    while at < bits.end {
        let rest = word(at / WORD_BITS) >> (at % WORD_BITS);
        if rest != 0 {
            return Some(at + rest.trailing_zeros() as usize).filter(|bit| *bit < bits.end);
        }
        at = (at / WORD_BITS + 1) * WORD_BITS;
    }
    None
}
