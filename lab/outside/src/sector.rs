//! The contents of sectors. Every byte follows from the write that made it and from its place.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

pub(crate) const SECTOR_BYTES: usize = 512;
/// Every disk has this many sectors, which is 32 MiB.
pub(crate) const DISK_SECTORS: usize = 1 << 16;

/// Names one write. No two writes of a run share a stamp, except that all trims have `ZERO`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
pub(crate) struct Stamp(pub(crate) u32);

impl Stamp {
    pub(crate) const ZERO: Self = Self(0);
    /// Stands for bytes that no write can have put into their sector.
    pub(crate) const GARBAGE: Self = Self(u32::MAX);

    /// Three writes in four are compressible, so that streams carry both kinds of block.
    fn sector(self, index: usize) -> [u8; SECTOR_BYTES] {
        let mut bytes = [0; SECTOR_BYTES];
        if self != Self::ZERO {
            let noise_bytes = if self.0.is_multiple_of(4) {
                SECTOR_BYTES
            } else {
                64
            };
            Rng::with_seed(u64::from(self.0) << 32 | index as u64).fill(&mut bytes[..noise_bytes]);
            bytes[..4].copy_from_slice(&self.0.to_le_bytes());
        }
        bytes
    }

    /// Returns the data that this write puts into `sectors`.
    pub(crate) fn encode(self, sectors: impl Iterator<Item = usize>) -> Vec<u8> {
        Vec::from_iter(sectors.map(|index| self.sector(index))).into_flattened()
    }

    /// Names the write in each sector of `data`, which was read from the sector `first` on.
    pub(crate) fn decode(data: &[u8], first: usize) -> Vec<Self> {
        let decode = |(bytes, index): (&[u8; SECTOR_BYTES], usize)| {
            let stamp = Self(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]));
            match stamp.sector(index) == *bytes {
                true => stamp,
                false => Self::GARBAGE,
            }
        };
        data.as_chunks().0.iter().zip(first..).map(decode).collect()
    }
}
