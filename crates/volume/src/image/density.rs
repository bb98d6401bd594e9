//! Estimates how much of an image is data, and how scattered that is. The space that it takes says the first only while it is thin.

use std::io;

use super::Image;
use crate::units::{BLOCK_BYTES, ByteRange, pieces};

/// An estimate is made from this many equal slices, and from the first [`SAMPLED_EXTENTS`] of each. A thin
/// disk of 2 TiB can have tens of millions of extents, and a peer would give its stream up before all were
/// counted. Both values are judgements.
const SAMPLED_SLICES: u64 = 128;
const SAMPLED_EXTENTS: usize = 32;

/// What is estimated of a part of an image.
#[derive(Clone, Copy, Debug, Default)]
pub struct Density {
    /// How much data it has.
    pub data_bytes: u64,
    /// In how many pieces that lies, with holes between them.
    pub pieces: u64,
}

impl Image {
    /// Estimates the data in `bytes`. It blocks.
    pub fn estimate_density(&self, bytes: ByteRange) -> io::Result<Density> {
        let slice_bytes = bytes
            .end
            .saturating_sub(bytes.start)
            .div_ceil(SAMPLED_SLICES);
        let mut total = Density::default();
        for slice in pieces(bytes, slice_bytes.max(1).next_multiple_of(BLOCK_BYTES)) {
            let density = self.estimate_slice(slice)?;
            total.data_bytes += density.data_bytes;
            total.pieces += density.pieces;
        }
        total.data_bytes = total.data_bytes.min(self.allocated_bytes());
        Ok(total)
    }

    /// Counts the first extents of `slice`, and assumes that the rest is as dense.
    fn estimate_slice(&self, slice: ByteRange) -> io::Result<Density> {
        let (mut counted, mut end) = (Density::default(), slice.start);
        for (index, data) in self.unchecked_data_in(slice.clone()).enumerate() {
            let data = data?;
            if index == SAMPLED_EXTENTS {
                let scale = |count: u64| {
                    let scaled = u128::from(count) * u128::from(slice.end - slice.start);
                    let estimate = u64::try_from(scaled / u128::from(data.start - slice.start));
                    estimate.expect("the data is no longer than the slice")
                };
                return Ok(Density {
                    data_bytes: scale(counted.data_bytes),
                    pieces: scale(counted.pieces),
                });
            }
            counted.data_bytes += data.end - data.start;
            counted.pieces += u64::from(std::mem::replace(&mut end, data.end) < data.start);
        }
        Ok(counted)
    }
}
