//! Reads an image's checksums in bulk, so that two copies can be checked against each other without being read.
//!
//! Invariant: two ranges have the same [digest](StoredSums::digest) if their blocks have the same checksums, however each
//! copy stores those. One copy may have a page of its table for blocks that were trimmed, and the other none.

use std::io;
use std::sync::Arc;

use futures_util::future::join;
use tidewater_device::xxh3;

use super::Checksums;
use super::table::{UNKNOWN, sums_of};
use crate::storage::{Operation, block_on};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, in_memory, within};

/// Digests are made in aligned chunks of this many blocks, which are 4 MiB. Both ends of a stream must agree on it.
const CHUNK_BLOCKS: u64 = 1024;
/// One read of the table covers this many chunks, and takes 128 KiB.
const READ_CHUNKS: u64 = 32;
/// One look makes this many reads, which takes an SSD less than a millisecond. A sync standby's guest may wait for it.
const READS_MAX: usize = 4;

/// The checksums that a range of blocks had at one moment.
#[derive(Debug, Default)]
pub struct StoredSums {
    /// The first block and the checksums of each chunk that is not all zeroes, in order.
    chunks: Vec<(u64, Vec<u32>)>,
    end: u64,
}

impl StoredSums {
    /// Says of `blocks` that none has a checksum.
    pub(crate) fn unknown(blocks: BlockRange) -> Self {
        let end = blocks.end.min(chunk_end(blocks.start));
        let sums = vec![UNKNOWN; in_memory(end - blocks.start)];
        Self {
            chunks: vec![(blocks.start, sums)],
            end,
        }
    }

    /// Returns the first block that was not looked up.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Returns the blocks from `start` on that have one chunk of data at most. They are all compared if their digests differ.
    pub fn piece_at(&self, start: u64) -> BlockRange {
        let end = match self.from(start).first() {
            Some((first, _)) if *first < chunk_end(start) => chunk_end(start),
            Some((first, _)) => first / CHUNK_BLOCKS * CHUNK_BLOCKS,
            None => self.end,
        };
        BlockRange::new(start, end.min(self.end))
    }

    /// Returns a hash of the checksums of `blocks`, unless any has none or was not looked up.
    pub fn digest(&self, blocks: BlockRange) -> Option<u64> {
        let mut digest = (blocks.end <= self.end).then_some(0)?;
        for (first, sums) in self.from(blocks.start) {
            let chunk = BlockRange::new(*first, first + sums.len() as u64);
            let Some(part) = chunk.overlap(blocks) else {
                break;
            };
            let sums = &sums[within(&part.numbers(), *first)];
            if sums.contains(&UNKNOWN) {
                return None;
            }
            let is_data = |sum: &u32| *sum != 0;
            let ends = (sums.iter().position(is_data)).zip(sums.iter().rposition(is_data));
            if let Some((start, last)) = ends {
                let words = Vec::from_iter(sums[start..=last].iter().map(|it| it.to_le_bytes()));
                digest = xxh3(digest ^ (part.start + start as u64), words.as_flattened());
            }
        }
        Some(digest)
    }

    /// Returns the chunks that end after `block`.
    fn from(&self, block: u64) -> &[(u64, Vec<u32>)] {
        let is_before = |(first, sums): &(u64, Vec<u32>)| first + sums.len() as u64 <= block;
        &self.chunks[self.chunks.partition_point(is_before)..]
    }
}

fn chunk_end(block: u64) -> u64 {
    (block / CHUNK_BLOCKS + 1) * CHUNK_BLOCKS
}

impl Checksums {
    /// Looks up the checksums of a first part of `blocks`. That of a block which is being written may be old or new. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn stored(&self, blocks: BlockRange) -> io::Result<StoredSums> {
        let (mut chunks, mut rest) = (Vec::new(), blocks);
        for _ in 0..READS_MAX {
            let Some(start) = self.first_not_zero(rest) else {
                rest.start = rest.end;
                break;
            };
            let end = chunk_end(start) + (READ_CHUNKS - 1) * CHUNK_BLOCKS;
            let mut run = BlockRange::new(start, end.min(rest.end));
            let sums = block_on(self.look_up(run))?;
            rest.start = run.end;
            while let Some(chunk) = run.before(chunk_end(run.start)) {
                let sums = &sums[within(&chunk.numbers(), start)];
                if sums.iter().any(|sum| *sum != 0) {
                    chunks.push((chunk.start, sums.to_vec()));
                }
                run.start = chunk.end;
            }
        }
        let end = rest.start;
        Ok(StoredSums { chunks, end })
    }

    /// Returns the checksum that `block` should have, if that is known. No write to it may be under way. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn right_sum(&self, block: u64) -> Option<u32> {
        let sums = block_on(self.look_up(BlockRange::single(block))).ok()?;
        Some(sums[0]).filter(|it| self.is_started() && *it != UNKNOWN)
    }

    /// Stores every checksum, and closes the regions that single writes have opened. It blocks.
    pub(crate) fn close_regions(&self) -> io::Result<()> {
        if !self.is_started() {
            return Ok(());
        }
        self.state.lock().regions = Default::default();
        self.settle_if(|state| !state.open.is_empty() || !state.unlogged.is_empty())
    }

    /// Returns the first of `blocks` that may have no checksum, or another than that of zeroes.
    fn first_not_zero(&self, blocks: BlockRange) -> Option<u64> {
        let state = self.state.lock();
        let unproven = state.sums.unproven.overlapping(blocks.numbers()).next();
        let unproven = unproven.map(|run| run.start);
        let before = BlockRange::new(blocks.start, unproven.unwrap_or(blocks.end));
        let stored = state.sums.first_unblank(before);
        stored.map(|part| part.start).or(unproven)
    }

    /// Returns the first of `blocks` that may have another checksum than that of zeroes. This does no I/O.
    pub(crate) fn first_unblank(&self, blocks: BlockRange) -> Option<u64> {
        let blocks = Some(blocks).filter(|it| !it.is_empty())?;
        Some(self.state.lock().sums.first_unblank(blocks)?.start)
    }

    /// Returns those of `blocks` whose checksums say that they are not zeroes.
    pub(crate) async fn with_data_in(&self, blocks: BlockRange) -> io::Result<BlockSet> {
        let (sums, is_data) = (self.look_up(blocks).await?, |it: &u32| {
            ![0, UNKNOWN].contains(it)
        });
        let (mut found, mut start) = (BlockSet::default(), blocks.start);
        for run in sums.chunk_by(|one, next| is_data(one) == is_data(next)) {
            let end = start + run.len() as u64;
            if is_data(&run[0]) {
                found.insert(BlockRange::new(start, end));
            }
            start = end;
        }
        Ok(found)
    }

    /// Reads `blocks`, drops `turn`, and returns those that their checksums do not vouch for. Nothing is judged, since a
    /// block may be written meanwhile. One that has no checksum is left to whoever looks at the [`StoredSums`].
    pub(crate) async fn doubtful_in<T>(&self, blocks: BlockRange, turn: T) -> io::Result<BlockSet> {
        let read = Arc::clone(&self.file).submit(Operation::Read(blocks.to_bytes(u64::MAX)));
        let (data, right) = join(read, self.look_up(blocks)).await;
        drop(turn);
        let (data, right) = (data?, right?);
        let found = sums_of([&data[..]]);
        let each = (blocks.numbers().zip(data.chunks(in_memory(BLOCK_BYTES)))).zip(found);
        // The checksum 0 also stands for a hole, so it vouches only for zeroes.
        let doubtful = each
            .zip(right)
            .filter(|(((_, data), found), right)| match *right {
                UNKNOWN => false,
                0 => data.iter().fold(0, |all, byte| all | byte) != 0,
                right => *found != right,
            });
        Ok(BlockSet::from_iter(
            doubtful.map(|(((block, _), _), _)| BlockRange::single(block)),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sums(chunks: &[(u64, &[u32])]) -> StoredSums {
        let chunks = chunks.iter().map(|(first, sums)| (*first, sums.to_vec()));
        StoredSums {
            chunks: chunks.collect(),
            end: 5000,
        }
    }

    #[test]
    fn a_digest_depends_on_each_checksum_and_its_place_and_not_on_how_zeroes_are_stored() {
        let digest = |chunks| sums(chunks).digest(BlockRange::new(1, 5000));
        let plain = digest(&[(2, &[7, 0, 8]), (2048, &[9])]);
        assert_eq!(plain, digest(&[(0, &[5, 0, 7, 0, 8, 0]), (2048, &[9, 0])]));
        assert_ne!(plain, digest(&[(3, &[7, 0, 8]), (2048, &[9])]));
        assert_ne!(plain, digest(&[(2, &[7, 1, 8]), (2048, &[9])]));
        assert_ne!(plain, digest(&[(2, &[7, 0, 8])]));
        assert_eq!(None, digest(&[(2, &[7, UNKNOWN, 8]), (2048, &[9])]));
        assert_eq!(None, sums(&[]).digest(BlockRange::new(1, 5001)));
    }

    #[test]
    fn a_piece_is_one_chunk_of_data_or_a_whole_hole() {
        let sums = sums(&[(2, &[7; 1022]), (3100, &[9; 996])]);
        let ends = [0, 1024, 3072, 4096].map(|start| sums.piece_at(start).end);
        assert_eq!(ends, [1024, 3072, 4096, 5000]);
    }
}
