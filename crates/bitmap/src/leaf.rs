//! The bottom level of a bitmap's tree. A leaf holds a fixed number of bits, and is used by one
//! thread at a time.

use std::{iter, ops::Range};

use crate::packed::Packer;

pub(crate) const WORD_BITS: usize = u64::BITS as usize;
const WORDS: usize = 512;
/// The number of bits in a leaf. They take one 4 KiB page, and cover 128 MiB of a disk with 4 KiB
/// blocks.
pub(crate) const LEAF_BITS: usize = WORDS * WORD_BITS;

/// The bits of one leaf, in one of two representations.
pub(crate) enum Leaf {
    /// The set bits are one consecutive run, which needs no allocation. This covers a leaf that is
    /// clear, one that is full, a single write and a sequential writer.
    Run(Range<usize>),
    /// The bits are stored one by one. Invariant: some of them are set, and some are clear.
    Mixed(Box<Words>),
}

impl Default for Leaf {
    fn default() -> Self {
        Self::Run(0..0)
    }
}

/// A leaf's bits as an array, with a summary that lets a search skip words that are zero.
///
/// Invariant: bit `n` of `summary` is set exactly when `words[n]` is not zero, and `count` is the
/// number of set bits in `words`.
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

    /// Sets or clears `bits`, which must not be empty.
    pub(crate) fn assign(&mut self, bits: Range<usize>, value: bool) {
        debug_assert!(
            bits.start <= bits.end && bits.end <= LEAF_BITS,
            "{bits:?} is outside a leaf"
        );
        if let Self::Run(run) = self {
            let edited = if value {
                union(run, &bits)
            } else {
                difference(run, &bits)
            };
            if let Some(edited) = edited {
                *run = edited;
                return;
            }
        }
        self.edit_words(|mixed| mixed.assign(bits, value));
    }

    /// Sets those of `bits` that are set in `words`, whose first bit is the first of `bits`. That
    /// must be the first bit of a word.
    pub(crate) fn set_words(&mut self, bits: Range<usize>, words: impl Iterator<Item = u64>) {
        self.edit_words(|mixed| {
            let indices = word_indices(&bits);
            let last = indices.end - 1;
            let past_end = !mask(&bits, last) & !mixed.words[last];
            for (old, word) in mixed.words[indices].iter_mut().zip(words) {
                *old |= word;
            }
            mixed.words[last] &= !past_end;
            mixed.recount();
        });
    }

    fn edit_words(&mut self, edit: impl FnOnce(&mut Words)) {
        if let Self::Run(run) = self {
            let mut mixed = Box::new(Words {
                count: 0,
                summary: [0; _],
                words: [0; _],
            });
            mixed.assign(run.clone(), true);
            *self = Self::Mixed(mixed);
        }
        if let Self::Mixed(mixed) = self {
            edit(mixed);
            if let count @ (0 | LEAF_BITS) = mixed.count {
                *self = Self::Run(0..count);
            }
        }
    }

    /// Adds the set bits in `within` to `packer`. The leaf's first bit stands for the number `base`.
    pub(crate) fn pack(&self, within: Range<usize>, base: usize, packer: &mut Packer) {
        let number = |bit| (base + bit) as u64;
        match self {
            Self::Run(run) => {
                packer.push(number(run.start.max(within.start))..number(run.end.min(within.end)))
            }
            Self::Mixed(mixed) => {
                // Only the first and the last word can have bits that are not wanted.
                let whole = within.start.div_ceil(WORD_BITS)..within.end / WORD_BITS;
                let (mut index, end) = (within.start / WORD_BITS, within.end.div_ceil(WORD_BITS));
                while index < end {
                    let part = [mixed.words[index] & mask(&within, index)];
                    let words = match whole.contains(&index) {
                        true => &mixed.words[whole.clone()],
                        false => &part,
                    };
                    packer.push_words(number(index * WORD_BITS), words);
                    index += words.len();
                }
            }
        }
    }

    /// Returns the first run of set bits, clipped to `within` and to at most `len_max` bits.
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

/// Returns `run` with `bits` added, or `None` if that makes two separate runs.
fn union(run: &Range<usize>, bits: &Range<usize>) -> Option<Range<usize>> {
    if run.is_empty() {
        return Some(bits.clone());
    }
    let touching = bits.start <= run.end && run.start <= bits.end;
    touching.then(|| run.start.min(bits.start)..run.end.max(bits.end))
}

/// Returns `run` with `bits` removed, or `None` if that makes two separate runs.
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
        for index in word_indices(&bits) {
            let old = self.words[index];
            let new = assign_mask(old, mask(&bits, index), value);
            self.words[index] = new;
            self.count = self.count + new.count_ones() as usize - old.count_ones() as usize;
            let summary = &mut self.summary[index / WORD_BITS];
            *summary = assign_mask(*summary, 1 << (index % WORD_BITS), new != 0);
        }
    }

    /// Works out the count and the summary from the words.
    fn recount(&mut self) {
        self.count = self
            .words
            .iter()
            .map(|word| word.count_ones() as usize)
            .sum();
        for (summary, words) in self.summary.iter_mut().zip(self.words.chunks(WORD_BITS)) {
            *summary = (words.iter().rev()).fold(0, |bits, word| bits << 1 | u64::from(*word != 0));
        }
    }

    /// Returns the first set bit at or after `from`.
    fn next_set(&self, from: usize) -> Option<usize> {
        let mut next_word = from / WORD_BITS;
        // This loops at most twice, because only the first word can have all of its set bits before
        // `from`.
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

/// Returns the indices of the words that hold `bits`.
fn word_indices(bits: &Range<usize>) -> Range<usize> {
    bits.start / WORD_BITS..bits.end.div_ceil(WORD_BITS)
}

/// Returns those bits of the word at `index` that are among `bits`. It must be one of
/// [`word_indices`].
fn mask(bits: &Range<usize>, index: usize) -> u64 {
    let base = index * WORD_BITS;
    let from_start = u64::MAX << bits.start.saturating_sub(base);
    let before_end = u64::MAX >> (base + WORD_BITS).saturating_sub(bits.end);
    from_start & before_end
}

/// Returns the runs of set bits in `word`, whose lowest bit stands for the number `first`.
#[inline]
pub(crate) fn runs_of_word(mut word: u64, first: u64) -> impl Iterator<Item = Range<u64>> {
    iter::from_fn(move || {
        let start = (word != 0).then(|| word.trailing_zeros())?;
        // The carry clears the lowest run, and sets the bit after it.
        let carried = word.wrapping_add(1 << start);
        word &= carried;
        Some(first + u64::from(start)..first + u64::from(carried.trailing_zeros()))
    })
}

fn assign_mask(word: u64, mask: u64, value: bool) -> u64 {
    if value { word | mask } else { word & !mask }
}

/// Returns the first set bit among `bits`, in an array whose word at an index is `word(index)`.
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
