//! What a disk holds before its guest starts. Any block of it can be worked out again.

use std::{ops::Range, path::Path};

use anyhow::Result;
use serde::Deserialize;

use crate::{
    direct,
    images::ImageBytes,
    units::{BLOCK, MIB, index},
};

/// Where a disk's first data lies.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Layout {
    Front,
    /// In equal pieces, which are spread over the whole disk.
    Scattered,
}

/// The first content of one disk, which is computed and need not be stored.
#[derive(Clone, Debug)]
pub(crate) struct Content {
    pub(crate) size_bytes: u64,
    /// Sorted and apart.
    pub(crate) ranges: Vec<Range<u64>>,
    /// This much of every block is zeroes.
    pub(crate) compressible_percent: u8,
    /// If there is an image, the ranges hold it over and over instead of random bytes.
    pub(crate) image: Option<ImageBytes>,
    pub(crate) seed: u64,
}

impl Content {
    /// Incompressible.
    pub(crate) fn new(size_mib: u64, allocated_mib: u64, layout: Layout, seed: u64) -> Self {
        Self::in_pieces(size_mib, allocated_mib, layout, MIB, seed)
    }

    /// Like `new`, with pieces of another size than 1 MiB.
    pub(crate) fn in_pieces(
        size_mib: u64,
        allocated_mib: u64,
        layout: Layout,
        piece_bytes: u64,
        seed: u64,
    ) -> Self {
        let data_bytes = allocated_mib.min(size_mib) * MIB;
        let (pieces, piece_bytes, stride) = match layout {
            Layout::Scattered if allocated_mib < size_mib => {
                let pieces = data_bytes / piece_bytes;
                (
                    pieces,
                    piece_bytes,
                    size_mib * MIB / piece_bytes / pieces.max(1),
                )
            }
            _ => (1, data_bytes, 1),
        };
        let mut random = fastrand::Rng::with_seed(seed);
        let starts = (0..pieces).map(|n| (n * stride + random.u64(..stride)) * piece_bytes);
        let ranges = direct::merged(starts.map(|start| start..start + piece_bytes).collect());
        Self {
            size_bytes: size_mib * MIB,
            ranges,
            compressible_percent: 0,
            image: None,
            seed,
        }
    }

    pub(crate) fn full(size_mib: u64, seed: u64) -> Self {
        Self::new(size_mib, size_mib, Layout::Front, seed)
    }

    pub(crate) fn allocated_bytes(&self) -> u64 {
        self.ranges
            .iter()
            .map(|range| range.end - range.start)
            .sum()
    }

    /// Writes the content with direct I/O, so that the next reader finds none of it cached.
    pub(crate) fn write(&self, path: &Path) -> Result<()> {
        direct::create(path, self.size_bytes, &self.ranges, |offset, buffer| {
            let offsets = (offset..).step_by(index(BLOCK));
            offsets
                .zip(buffer.chunks_mut(index(BLOCK)))
                .for_each(|(at, to)| self.block(at, to));
            Ok(())
        })
    }

    pub(crate) fn block(&self, offset: u64, block: &mut [u8]) {
        let next = self
            .ranges
            .get(self.ranges.partition_point(|range| range.end <= offset));
        let allocated = next.is_some_and(|range| range.contains(&offset));
        if let (Some(ImageBytes(image)), true) = (self.image, allocated) {
            return block.copy_from_slice(&image[index(offset) % image.len()..][..block.len()]);
        }
        let noise_percent = if allocated {
            100 - self.compressible_percent.min(100)
        } else {
            0
        };
        let (noise, zeroes) = block.split_at_mut(block.len() * usize::from(noise_percent) / 100);
        fastrand::Rng::with_seed(self.seed << 48 ^ offset)
            .fork()
            .fill(noise);
        zeroes.fill(0);
    }
}
