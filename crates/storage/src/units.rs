//! Ranges of bytes, ranges of blocks, and the conversions between them.
//!
//! Guests and files address a disk in bytes, while changes are tracked in blocks of
//! [`BLOCK_BYTES`]. The two kinds of range have different types, so that one cannot be passed where
//! the other is meant.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_bitmap::{Bitmap, PackedSet, Packer, RangeSet};

/// The granularity of change tracking. A disk's last block may be shorter.
pub const BLOCK_BYTES: u64 = 4096;

/// A range of byte offsets in a disk or a file.
pub type ByteRange = Range<u64>;

/// A list of runs. A run is a range of consecutive blocks.
pub type Runs = Vec<BlockRange>;

/// Returns how many blocks a disk of `size_bytes` has, counting a short last block.
pub fn block_count(size_bytes: u64) -> u64 {
    size_bytes.div_ceil(BLOCK_BYTES)
}

/// A range of block numbers. It is stored and sent exactly as a `Range<u64>` would be.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRange {
    /// The first block in the range.
    pub start: u64,
    /// The first block after the range.
    pub end: u64,
}

impl BlockRange {
    /// Returns the blocks from `start` up to, but not including, `end`.
    pub const fn new(start: u64, end: u64) -> Self {
        Self { start, end }
    }

    /// Returns the range that holds only `block`.
    pub const fn single(block: u64) -> Self {
        Self::new(block, block + 1)
    }

    /// Returns every block that `bytes` touches, even in part.
    pub fn covering(bytes: ByteRange) -> Self {
        Self::new(bytes.start / BLOCK_BYTES, bytes.end.div_ceil(BLOCK_BYTES))
    }

    /// Returns the blocks that lie wholly inside `bytes`, which may be none.
    pub fn inside(bytes: ByteRange) -> Self {
        Self::new(bytes.start.div_ceil(BLOCK_BYTES), bytes.end / BLOCK_BYTES)
    }

    /// Returns the bytes of these blocks, cut off at the end of a disk of `size_bytes`.
    pub fn to_bytes(self, size_bytes: u64) -> ByteRange {
        (self.start * BLOCK_BYTES).min(size_bytes)..(self.end * BLOCK_BYTES).min(size_bytes)
    }

    /// Returns the number of blocks.
    pub fn len(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    /// Returns the size of the blocks in bytes, counting a disk's short last block as a whole one.
    pub fn len_bytes(self) -> u64 {
        self.len().saturating_mul(BLOCK_BYTES)
    }

    /// Whether the range holds no block.
    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    /// Whether `block` is in the range.
    pub fn contains(self, block: u64) -> bool {
        self.numbers().contains(&block)
    }

    /// Returns the blocks that are in both ranges, if there are any.
    pub fn overlap(self, other: Self) -> Option<Self> {
        let shared = Self::new(self.start.max(other.start), self.end.min(other.end));
        (!shared.is_empty()).then_some(shared)
    }

    /// Returns the blocks of this range that come before block `end`, if there are any.
    pub fn before(self, end: u64) -> Option<Self> {
        self.overlap(Self::new(0, end))
    }

    /// Cuts the range into consecutive pieces of at most `blocks_max` blocks.
    pub fn pieces(self, blocks_max: u64) -> impl Iterator<Item = Self> {
        pieces(self.numbers(), blocks_max).map(Self::from_numbers)
    }

    /// Returns the plain block numbers, for example to iterate over them.
    pub fn numbers(self) -> Range<u64> {
        self.start..self.end
    }

    fn from_numbers(numbers: Range<u64>) -> Self {
        Self::new(numbers.start, numbers.end)
    }
}

impl fmt::Debug for BlockRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "blocks {}..{}", self.start, self.end)
    }
}

/// A [`RangeSet`] of blocks. It suits a few long runs, such as the blocks that are in flight.
#[derive(Debug, Default)]
pub struct BlockSet(RangeSet);

impl FromIterator<BlockRange> for BlockSet {
    fn from_iter<Ranges: IntoIterator<Item = BlockRange>>(runs: Ranges) -> Self {
        Self(runs.into_iter().map(BlockRange::numbers).collect())
    }
}

impl BlockSet {
    /// Returns the blocks that hold any of `bytes`.
    pub fn covering(bytes: &RangeSet) -> Self {
        Self(
            bytes
                .iter()
                .map(|it| BlockRange::covering(it).numbers())
                .collect(),
        )
    }

    /// Whether the set holds no block.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of separate runs.
    pub fn range_count(&self) -> usize {
        self.0.range_count()
    }

    /// Adds `blocks`, and merges them with any runs that they touch.
    pub fn insert(&mut self, blocks: BlockRange) {
        self.0.insert(blocks.numbers());
    }

    /// Removes those of `blocks` that are in the set.
    pub fn remove(&mut self, blocks: BlockRange) {
        self.0.remove(blocks.numbers());
    }

    /// Returns the runs, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = BlockRange> {
        self.0.iter().map(BlockRange::from_numbers)
    }

    /// Returns the parts of the runs that lie in `within`, in order.
    pub fn overlapping(&self, within: BlockRange) -> impl Iterator<Item = BlockRange> {
        self.0
            .overlapping(within.numbers())
            .map(BlockRange::from_numbers)
    }
}

/// A [`PackedSet`] of blocks, which is how any number of them is stored or sent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PackedBlocks(pub PackedSet);

impl PackedBlocks {
    /// Returns how much of a record or a frame the set takes.
    pub fn len_bytes(&self) -> usize {
        self.0.as_bytes().len()
    }

    /// Whether the set is well formed, and lies within a disk of `blocks` blocks.
    pub fn fits(&self, blocks: u64) -> bool {
        self.0.is_below(blocks)
    }

    /// Returns runs that together make up the set. They may touch or overlap.
    pub fn runs(&self) -> impl Iterator<Item = BlockRange> {
        self.0.runs().map(BlockRange::from_numbers)
    }
}

impl From<Runs> for PackedBlocks {
    fn from(runs: Runs) -> Self {
        let mut packer = Packer::for_size();
        runs.iter().for_each(|run| packer.push(run.numbers()));
        Self(packer.finish())
    }
}

impl Serialize for PackedBlocks {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.0.as_bytes())
    }
}

impl<'a> Deserialize<'a> for PackedBlocks {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(PackedSet::from_bytes(bytes.to_vec())))
    }
}

/// A [`Bitmap`] with one bit for each block of a disk. It suits any number of scattered blocks.
#[derive(Debug)]
pub struct BlockBitmap(Bitmap);

impl BlockBitmap {
    /// Returns a bitmap for a disk of `blocks` blocks, with no bit set.
    pub fn new(blocks: u64) -> Self {
        Self(Bitmap::new(blocks))
    }

    /// Extends the disk to `blocks`, and leaves the new bits clear.
    pub fn grow(&mut self, blocks: u64) {
        self.0.grow(blocks);
    }

    /// Returns all the blocks of the disk, whether their bits are set or not.
    pub fn whole_disk(&self) -> BlockRange {
        BlockRange::new(0, self.0.len())
    }

    /// Returns the size in bytes of the blocks whose bits are set.
    pub fn set_bytes(&self) -> u64 {
        self.0.count() * BLOCK_BYTES
    }

    /// Returns how much memory the bitmap takes.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes() as u64
    }

    /// Whether no bit is set.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the bit of `block` is set.
    pub fn contains(&self, block: u64) -> bool {
        self.0.contains(block)
    }

    /// Sets the bits of `blocks`.
    pub fn set(&self, blocks: BlockRange) {
        self.0.set(blocks.numbers());
    }

    /// Clears the bits of `blocks`.
    pub fn clear(&self, blocks: BlockRange) {
        self.0.clear(blocks.numbers());
    }

    /// Sets the bits of those `blocks` that come before block `end`, and lie within the disk.
    pub fn set_packed(&self, blocks: &PackedBlocks, end: u64) {
        self.0.set_packed(&blocks.0, end);
    }

    /// Adds the blocks in `within` whose bits are set to `packer`.
    pub fn pack(&self, within: BlockRange, packer: &mut Packer) {
        self.0.pack(within.numbers(), packer);
    }

    /// Returns the first run of set bits in `within`.
    pub fn next_run(&self, within: BlockRange) -> Option<BlockRange> {
        self.0
            .next_run(within.numbers())
            .map(BlockRange::from_numbers)
    }

    /// Returns the runs of set bits in `within`, in order.
    pub fn runs(&self, within: BlockRange) -> impl Iterator<Item = BlockRange> {
        self.0.runs(within.numbers()).map(BlockRange::from_numbers)
    }

    /// Clears and returns up to `blocks_max` blocks of the first run of set bits in `within`.
    pub fn take_run(&self, within: BlockRange, blocks_max: u64) -> Option<BlockRange> {
        self.0
            .take_run(within.numbers(), blocks_max)
            .map(BlockRange::from_numbers)
    }
}

/// Returns the bytes that are in both ranges, if there are any.
pub fn overlap(one: &ByteRange, other: &ByteRange) -> Option<ByteRange> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|shared| !shared.is_empty())
}

/// Returns where `bytes` lies in a buffer that holds the disk from `offset` on.
pub fn within(bytes: &ByteRange, offset: u64) -> Range<usize> {
    in_memory(bytes.start - offset)..in_memory(bytes.end - offset)
}

/// Converts a length on the disk to the length of a buffer.
pub fn in_memory(length: u64) -> usize {
    usize::try_from(length).expect("a buffer's length fits the address space")
}

/// Cuts `range` into consecutive pieces that are no longer than `length_max`.
pub fn pieces(range: Range<u64>, length_max: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range
        .step_by(in_memory(length_max))
        .map(move |start| start..end.min(start + length_max))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_range_is_stored_as_a_plain_range_was() {
        let typed = postcard::to_stdvec(&BlockRange::new(3, 1 << 40)).unwrap();
        assert_eq!(typed, postcard::to_stdvec(&(3..1u64 << 40)).unwrap());
    }

    #[test]
    fn conversions_round_partial_blocks_and_stop_at_the_end_of_the_disk() {
        assert_eq!(BlockRange::covering(512..8704), BlockRange::new(0, 3));
        assert_eq!(BlockRange::inside(512..8704), BlockRange::single(1));
        assert!(BlockRange::inside(512..1024).is_empty());
        assert_eq!(BlockRange::new(1, 3).to_bytes(8704), 4096..8704);
    }
}
