//! The bottom of the tree: a fixed number of bits, used by one thread at a time.

use std::ops::Range;

pub(crate) const WORD_BITS: usize = u64::BITS as usize;
const WORDS: usize = 512;
/// 4 KiB of memory, for 128 MiB of a disk with 4 KiB blocks.
pub(crate) const LEAF_BITS: usize = WORDS * WORD_BITS;

/// Invariant: `Mixed` has both set and clear bits, so only a mixture takes memory.
#[derive(Default)]
pub(crate) enum Leaf {
    #[default]
    Clear,
    Mixed(Box<Words>),
    Full,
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
            Self::Clear => 0,
            Self::Mixed(mixed) => mixed.count,
            Self::Full => LEAF_BITS,
        }
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        if matches!(self, Self::Mixed(_)) { size_of::<Words>() } else { 0 }
    }

    /// `bits` must not be empty.
    pub(crate) fn assign(&mut self, bits: Range<usize>, value: bool) {
        let (uniform, uniform_count) =
            if value { (Self::Full, LEAF_BITS) } else { (Self::Clear, 0) };
        if bits.len() == LEAF_BITS || self.count() == uniform_count {
            *self = uniform;
        } else if let Self::Mixed(mixed) = self {
            mixed.assign(bits, value);
            if mixed.count == uniform_count {
                *self = uniform;
            }
        } else {
            let mut mixed = Words::filled(!value);
            mixed.assign(bits, value);
            *self = Self::Mixed(mixed);
        }
    }

    /// The first run of set bits, clipped to `within`, and to `len_max` bits.
    pub(crate) fn next_run(&self, within: Range<usize>, len_max: usize) -> Option<Range<usize>> {
        let start = match self {
            Self::Clear => None,
            Self::Mixed(mixed) => mixed.next_set(within.start),
            Self::Full => Some(within.start),
        };
        let start = start.filter(|start| *start < within.end)?;
        let limit = within.end.min(start.saturating_add(len_max));
        let end = match self {
            Self::Mixed(mixed) => first_one(start..limit, |index| !mixed.words[index]),
            Self::Clear | Self::Full => None,
        };
        Some(start..end.unwrap_or(limit))
    }
}

impl Words {
    fn filled(value: bool) -> Box<Self> {
        let (count, word) = if value { (LEAF_BITS, u64::MAX) } else { (0, 0) };
        Box::new(Self { count, summary: [word; _], words: [word; _] })
    }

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
