//! A set of numbers in a compact form, for files and messages.
//!
//! The form is a sequence of *pieces*. A piece is a run of numbers or, where runs are so dense that
//! listing them would be slow and long, the plain bits of a range:
//!
//! ```text
//! gap: varint | 2 × length:     varint
//! gap: varint | 2 × length + 1: varint | length / 64 words of bits, each a little-endian u64
//! ```
//!
//! A varint has seven bits in each byte, the lowest first. The gap is the distance from the end of the
//! previous piece, doubled, or one less than that for a step backwards. So pieces may come in any order
//! and overlap, but they are shortest in ascending order. Plain bits are whole words within one leaf.

use std::{fmt, iter, ops::Range};

use crate::leaf::{LEAF_BITS, WORD_BITS, runs_of_word};

const WORD_BYTES: usize = WORD_BITS / 8;

/// A set of numbers that a [`Packer`] has encoded.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PackedSet(Vec<u8>);

/// Builds a [`PackedSet`] from runs, and from parts of a [`crate::Bitmap`].
#[derive(Debug)]
pub struct Packer {
    bytes: Vec<u8>,
    /// The end of the last piece in `bytes`.
    position: u64,
    /// The last run, which is not in `bytes` yet, because the next one may continue it.
    open: Range<u64>,
    runs_per_word_max: usize,
}

/// One decoded piece.
#[derive(Clone, Debug)]
pub(crate) struct Piece<'a> {
    pub bits: Range<u64>,
    /// The plain bits, or nothing if the piece is a run.
    bytes: &'a [u8],
}

impl Packer {
    /// Returns a packer whose result is about as short as it can be.
    pub fn for_size() -> Self {
        Self::new(4)
    }

    /// Returns a packer that prefers plain bits sooner. Its result may be four times as long, but the
    /// time to pack or unpack it is bounded by one run for each word of the bitmap.
    pub fn for_speed() -> Self {
        Self::new(1)
    }

    fn new(runs_per_word_max: usize) -> Self {
        Self {
            bytes: Vec::new(),
            position: 0,
            open: 0..0,
            runs_per_word_max,
        }
    }

    /// Returns the length of the result so far, apart from the few bytes of its last run.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Adds the numbers in `run`, which may be empty.
    #[inline]
    pub fn push(&mut self, run: Range<u64>) {
        if run.is_empty() {
            return;
        }
        if run.start != self.open.end {
            self.close_run();
            self.open.start = run.start;
        }
        self.open.end = run.end;
    }

    /// Returns the set of all the numbers that were added.
    pub fn finish(mut self) -> PackedSet {
        self.close_run();
        PackedSet(self.bytes)
    }

    /// Adds the set bits of `words`, whose first bit stands for `start`. They must be of one leaf.
    pub(crate) fn push_words(&mut self, start: u64, words: &[u64]) {
        let runs_in = |word: &u64| (word & !(word << 1)).count_ones() as usize;
        if words.iter().map(runs_in).sum::<usize>() > words.len() * self.runs_per_word_max {
            self.close_run();
            self.put_head(&(start..start + (words.len() * WORD_BITS) as u64), true);
            let length = self.bytes.len();
            self.bytes.resize(length + size_of_val(words), 0);
            let (room, _) = self.bytes[length..].as_chunks_mut::<WORD_BYTES>();
            iter::zip(room, words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
            return;
        }
        for (index, word) in words.iter().enumerate().filter(|(_, word)| **word != 0) {
            let first = start + (index * WORD_BITS) as u64;
            runs_of_word(*word, first).for_each(|run| self.push(run));
        }
    }

    fn close_run(&mut self) {
        let run = std::mem::take(&mut self.open);
        if !run.is_empty() {
            self.put_head(&run, false);
        }
    }

    fn put_head(&mut self, bits: &Range<u64>, has_words: bool) {
        assert!(bits.end < 1 << 62, "{bits:?} is too large to be packed");
        let gap = match bits.start.checked_sub(self.position) {
            Some(forwards) => 2 * forwards,
            None => 2 * (self.position - bits.start) - 1,
        };
        self.put_varint(gap);
        self.put_varint(2 * (bits.end - bits.start) + u64::from(has_words));
        self.position = bits.end;
    }

    fn put_varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.bytes.push(number.to_le_bytes()[0] | 0x80);
            number >>= 7;
        }
        self.bytes.push(number.to_le_bytes()[0]);
    }
}

impl PackedSet {
    /// Takes `bytes` for the encoding of a set, without checking them. Whatever follows the first
    /// malformed piece is ignored, and [`PackedSet::is_below`] tells if there is one.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns whether the encoding is well formed, and every number is less than `end`.
    pub fn is_below(&self, end: u64) -> bool {
        let (mut rest, mut position) = (self.as_bytes(), 0);
        while !rest.is_empty() {
            let Some(piece) = take_piece(&mut rest, &mut position) else {
                return false;
            };
            if piece.bits.end > end && piece.runs().any(|run| run.end > end) {
                return false;
            }
        }
        true
    }

    /// Returns runs that together make up the set. They may touch or overlap.
    pub fn runs(&self) -> impl Iterator<Item = Range<u64>> {
        self.pieces().flat_map(Piece::runs)
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        let (mut rest, mut position) = (self.as_bytes(), 0);
        iter::from_fn(move || take_piece(&mut rest, &mut position)).fuse()
    }
}

impl fmt::Debug for PackedSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a set of {} packed bytes", self.0.len())
    }
}

impl<'a> Piece<'a> {
    pub(crate) fn is_run(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns the plain bits, of which a run has none.
    pub(crate) fn words(&self) -> impl Iterator<Item = u64> + use<'a> {
        let (words, _) = self.bytes.as_chunks::<WORD_BYTES>();
        words.iter().map(|word| u64::from_le_bytes(*word))
    }

    fn runs(self) -> impl Iterator<Item = Range<u64>> + use<'a> {
        let firsts = (self.bits.start..self.bits.end).step_by(WORD_BITS);
        let plain = (self.words().zip(firsts)).flat_map(|(word, first)| runs_of_word(word, first));
        self.is_run().then_some(self.bits).into_iter().chain(plain)
    }
}

/// Decodes the piece at the start of `rest`, which follows one that ended at `position`.
#[inline]
fn take_piece<'a>(rest: &mut &'a [u8], position: &mut u64) -> Option<Piece<'a>> {
    let (gap, size) = (take_varint(rest)?, take_varint(rest)?);
    let start = match gap % 2 {
        0 => position.checked_add(gap / 2)?,
        _ => position.checked_sub(gap.div_ceil(2))?,
    };
    let bits = start..start.checked_add(size / 2).filter(|end| *end > start)?;
    *position = bits.end;
    if size % 2 == 0 {
        return Some(Piece { bits, bytes: &[] });
    }
    let is_whole_words = (bits.start | bits.end).is_multiple_of(WORD_BITS as u64);
    let is_in_one_leaf = bits.start / LEAF_BITS as u64 == (bits.end - 1) / LEAF_BITS as u64;
    let bytes = rest.split_off(..usize::try_from(size / 2 / 8).ok()?)?;
    (is_whole_words && is_in_one_leaf).then_some(Piece { bits, bytes })
}

#[inline]
fn take_varint(rest: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
