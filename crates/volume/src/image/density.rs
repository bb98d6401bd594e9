//! Estimates how much of an image is data. The space that it takes says that only while it is thin.

use std::io;

use super::Image;
use crate::units::{BLOCK_BYTES, ByteRange, pieces};

/// An estimate is made from this many equal slices, and from the first [`SAMPLED_EXTENTS`] of each. A thin
/// disk of 2 TiB can have tens of millions of extents, and a peer would give its stream up before all were
/// counted. Both values are judgements.
const SAMPLED_SLICES: u64 = 128;
const SAMPLED_EXTENTS: usize = 32;

impl Image {
    /// Estimates how much data there is in `bytes`. It blocks.
    pub fn estimate_data_bytes(&self, bytes: ByteRange) -> io::Result<u64> {
        let slice_bytes = bytes
            .end
            .saturating_sub(bytes.start)
            .div_ceil(SAMPLED_SLICES);
        let slices = pieces(bytes, slice_bytes.max(1).next_multiple_of(BLOCK_BYTES));
        let estimate: u64 = slices
            .map(|it| self.estimate_slice(it))
            .sum::<io::Result<_>>()?;
        Ok(estimate.min(self.allocated_bytes()))
    }

    /// Counts the data in the first extents of `slice`, and assumes that the rest is as dense.
    fn estimate_slice(&self, slice: ByteRange) -> io::Result<u64> {
        let mut data_bytes = 0;
        for (index, data) in self.unchecked_data_in(slice.clone()).enumerate() {
            let data = data?;
            if index == SAMPLED_EXTENTS {
                let scaled = u128::from(data_bytes) * u128::from(slice.end - slice.start);
                let estimate = u64::try_from(scaled / u128::from(data.start - slice.start));
                return Ok(estimate.expect("the data is no longer than the slice"));
            }
            data_bytes += data.end - data.start;
        }
        Ok(data_bytes)
    }
}
