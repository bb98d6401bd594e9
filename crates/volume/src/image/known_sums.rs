//! Finds the checksums that a log already has for the parts of a batch which reach the image.
//!
//! Invariant: a part gets checksums only for blocks that both it and its write cover wholly. Suppose that a batch writes blocks
//! 4 to 7, and then a sector of block 5. The parts before and after that sector are hashed anew, since neither consists of whole blocks.
//! Had all of block 5 been written again, all three parts would have their checksums.

use crate::log::DataSum;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, within};
use crate::write_op::WriteOp;

/// The first block of each write of a batch, and the checksums from that on.
pub(super) struct KnownSums<'a>(Vec<(u64, &'a [DataSum])>);

impl<'a> KnownSums<'a> {
    /// `sums` must be empty, or have one for each block that each of `writes` puts data into.
    pub(super) fn of(writes: &[WriteOp], mut sums: &'a [DataSum]) -> Self {
        let writes = if sums.is_empty() { &[] } else { writes };
        let take = |write: &WriteOp| {
            let own;
            (own, sums) = sums.split_at(DataSum::count_for(write));
            (write.blocks().start, own)
        };
        let known = Self(writes.iter().map(take).collect());
        assert!(sums.is_empty(), "the checksums are those of the writes");
        known
    }

    /// Returns the checksums of `bytes`, which are a part of write number `source`.
    pub(super) fn of_part(&self, source: usize, bytes: ByteRange) -> Option<&'a [DataSum]> {
        let (first, sums) = self.0.get(source)?;
        let is_whole = (bytes.start | bytes.end).is_multiple_of(BLOCK_BYTES);
        is_whole.then(|| &sums[within(&BlockRange::covering(bytes).numbers(), *first)])
    }

    /// Returns the hashes of consecutive `parts` for the table, if it can use all of them.
    pub(super) fn for_table(parts: &[Option<&[DataSum]>]) -> Option<Vec<u32>> {
        let mut hashes = Vec::new();
        for part in parts {
            for sum in (*part)? {
                hashes.push(sum.for_table()?);
            }
        }
        Some(hashes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Hashing, checksums};
    use crate::units::in_memory;
    use crate::write_op::net_effect_with_sources;

    #[test]
    fn each_part_of_whole_blocks_gets_the_hashes_of_its_own_data() {
        let mut random = fastrand::Rng::with_seed(1);
        let once = |write: &WriteOp| checksums(write, Hashing::Once);
        for _ in 0..300 {
            let write = |_| {
                let unit = [512, BLOCK_BYTES][usize::from(random.u8(..4) > 0)];
                let (offset, length) = (unit * random.u64(..12), unit * random.u64(1..10));
                let mut data = vec![0; in_memory(length)];
                random.fill(&mut data);
                let data = data.into();
                match random.u8(..5) {
                    0 => WriteOp::Zero { offset, length },
                    _ => WriteOp::Data { offset, data },
                }
            };
            let writes = Vec::from_iter((0..5).map(write));
            let sums = Vec::from_iter(writes.iter().flat_map(once));
            let known = KnownSums::of(&writes, &sums);
            for (part, source) in net_effect_with_sources(&writes) {
                if part.data().is_some() {
                    let found = KnownSums::for_table(&[known.of_part(source, part.bytes())]);
                    assert_eq!(found, KnownSums::for_table(&[Some(&once(&part))]));
                }
            }
        }
    }
}
