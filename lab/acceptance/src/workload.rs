//! Where a guest writes, and how.

use std::ops::Range;

use fastrand::Rng;
use tidewater_device::SECTOR_BYTES;

const BLOCK_SECTORS: u64 = 8;
const PIECE_SECTORS: u64 = 512;
/// A piece starts with this much data, and the rest of it is a hole until the guest writes there.
const FILLED_SECTORS: u64 = 384;

/// The parts of a disk that a guest uses. They are pieces of 256 KiB, so that even a huge disk is
/// quick to fill and to check.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The size of the whole disk.
    pub size_bytes: u64,
    /// The first sector of each piece.
    starts: Vec<u64>,
}

impl Layout {
    /// Spreads pieces of about `data_bytes` in all evenly over the disk. One lies at each end. The
    /// others straddle evenly spaced offsets, which are powers of two if both sizes are.
    pub fn scattered(size_bytes: u64, data_bytes: u64) -> Self {
        let sectors = size_bytes / SECTOR_BYTES;
        let pieces = data_bytes / SECTOR_BYTES / PIECE_SECTORS;
        assert!(
            pieces > 0 && sectors / pieces >= 2 * PIECE_SECTORS,
            "the pieces would overlap"
        );
        let inner = (1..pieces).map(|index| index * (sectors / pieces) - PIECE_SECTORS / 2);
        let starts = [0]
            .into_iter()
            .chain(inner)
            .chain([sectors - PIECE_SECTORS])
            .collect();
        Self { size_bytes, starts }
    }

    /// What the disk holds once it is filled, before any other write.
    pub fn filled_bytes(&self) -> u64 {
        self.starts.len() as u64 * FILLED_SECTORS * SECTOR_BYTES
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = Range<u64>> {
        self.starts
            .iter()
            .map(|&start| start..start + PIECE_SECTORS)
    }

    /// Every sector of the disk, in ranges of a piece's length.
    pub(crate) fn whole_disk(&self) -> impl Iterator<Item = Range<u64>> {
        let sectors = self.size_bytes / SECTOR_BYTES;
        let starts = (0..sectors.div_ceil(PIECE_SECTORS)).map(|index| index * PIECE_SECTORS);
        starts.map(move |start| start..sectors.min(start + PIECE_SECTORS))
    }

    /// The writes that give the disk its first data. They fill the end of each piece, so that the
    /// disk's last sector has data.
    pub(crate) fn filling(&self) -> impl Iterator<Item = Step> {
        self.pieces()
            .map(|piece| Step::write(piece.end - FILLED_SECTORS..piece.end))
    }
}

/// The kind of requests that a guest sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// Random writes of 4 KiB, with many in flight at once.
    Random,
    /// Sequential writes of 64 KiB.
    Sequential,
    /// Random writes of 16 KiB, each with FUA or followed by a flush.
    FlushHeavy,
    /// Writes and trims of any sectors, many at once, and half of them in one small hot spot.
    Overlapping,
}

#[derive(Clone, Debug)]
pub(crate) struct Step {
    pub(crate) sectors: Range<u64>,
    pub(crate) is_zero: bool,
    pub(crate) fua: bool,
    pub(crate) then_flush: bool,
}

impl Step {
    fn write(sectors: Range<u64>) -> Self {
        Self {
            sectors,
            is_zero: false,
            fua: false,
            then_flush: false,
        }
    }
}

impl Pattern {
    pub(crate) fn depth(self) -> usize {
        match self {
            Self::Random | Self::Overlapping => 8,
            Self::Sequential | Self::FlushHeavy => 2,
        }
    }

    pub(crate) fn steps(self, layout: &Layout, mut random: Rng) -> impl Iterator<Item = Step> {
        let pieces = layout.starts.len() as u64;
        let start_of = |piece: u64| layout.starts[usize::try_from(piece).expect("an index")];
        (0..).map(move |number: u64| {
            let mut anywhere = |length: u64| {
                let within = random.u64(..PIECE_SECTORS / length) * length;
                let start = start_of(random.u64(..pieces)) + within;
                Step::write(start..start + length)
            };
            match self {
                Self::Random => anywhere(BLOCK_SECTORS),
                Self::FlushHeavy => {
                    let fua = number.is_multiple_of(4);
                    Step {
                        fua,
                        then_flush: !fua,
                        ..anywhere(4 * BLOCK_SECTORS)
                    }
                }
                Self::Sequential => {
                    let length = 16 * BLOCK_SECTORS;
                    let piece = number * length / PIECE_SECTORS;
                    let within = number * length;
                    let start = start_of(piece % pieces) + within % PIECE_SECTORS;
                    Step::write(start..start + length)
                }
                Self::Overlapping => {
                    let (piece, span) = match random.bool() {
                        true => (pieces / 2, 6 * BLOCK_SECTORS),
                        false => (random.u64(..pieces), PIECE_SECTORS),
                    };
                    let length = random.u64(1..=5 * BLOCK_SECTORS);
                    let start = start_of(piece) + random.u64(..=span - length);
                    Step {
                        is_zero: random.u8(..4) == 0,
                        ..Step::write(start..start + length)
                    }
                }
            }
        })
    }
}
