//! The data that guests write, and where it lies on a disk.
//!
//! Each sector carries its own number and its write's number, so a reader can tell which write it
//! came from.

use std::ops::Range;

use crate::history::{Content, SECTORS};

pub(crate) const SECTOR_BYTES: usize = 512;

/// The sectors in use form islands spread over the disk, so that even a large one is quick to
/// read. No request leaves its island.
pub(crate) const ISLAND_SECTORS: u32 = 1024;

/// The size of a disk that the islands fill completely.
pub(crate) const SMALLEST_DISK_BYTES: u64 = SECTORS as u64 * SECTOR_BYTES as u64;

/// Maps the sectors that guests use to offsets and contents on one disk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(crate) size_bytes: u64,
    /// Differs between disks, so that one's data is garbage on another.
    pub(crate) salt: u64,
}

pub(crate) fn islands() -> impl Iterator<Item = Range<u32>> {
    (0..SECTORS / ISLAND_SECTORS).map(|index| index * ISLAND_SECTORS..(index + 1) * ISLAND_SECTORS)
}

impl Layout {
    pub(crate) fn offset(self, sector: u32) -> u64 {
        let pitch_bytes = self.size_bytes / u64::from(SECTORS / ISLAND_SECTORS);
        u64::from(sector / ISLAND_SECTORS) * pitch_bytes
            + u64::from(sector % ISLAND_SECTORS) * SECTOR_BYTES as u64
    }

    pub(crate) fn encode(self, stamp: u32, sectors: Range<u32>) -> Vec<u8> {
        sectors
            .flat_map(|sector| self.sector(stamp, sector))
            .collect()
    }

    pub(crate) fn decode(self, sectors: Range<u32>, data: &[u8]) -> Vec<(u32, Content)> {
        let mut runs: Vec<(u32, Content)> = Vec::new();
        for (sector, bytes) in sectors.zip(data.chunks(SECTOR_BYTES)) {
            let stamp = u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]);
            let content = if bytes == [0; SECTOR_BYTES] {
                Content::Zero
            } else if bytes == self.sector(stamp, sector) {
                Content::Stamp(stamp)
            } else {
                Content::Garbage
            };
            match runs.last_mut() {
                Some((count, last)) if *last == content => *count += 1,
                _ => runs.push((1, content)),
            }
        }
        runs.shrink_to_fit();
        runs
    }

    /// Every other write compresses well, so that both of a mirror's paths are taken.
    fn sector(self, stamp: u32, sector: u32) -> [u8; SECTOR_BYTES] {
        let identity = u64::from(sector) << 32 | u64::from(stamp);
        let mut bytes = [stamp.to_le_bytes()[0]; SECTOR_BYTES];
        let noise_end = if stamp.is_multiple_of(2) {
            SECTOR_BYTES
        } else {
            24
        };
        bytes[..8].copy_from_slice(&identity.to_le_bytes());
        fastrand::Rng::with_seed(self.salt ^ identity).fill(&mut bytes[8..noise_end]);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_misplaced_and_foreign_sectors_are_garbage() {
        let layout = Layout {
            size_bytes: SMALLEST_DISK_BYTES,
            salt: 1,
        };
        let mut data = layout.encode(7, 4..6);
        assert_eq!(layout.decode(4..6, &data), [(2, Content::Stamp(7))]);
        assert_eq!(layout.decode(5..7, &data), [(2, Content::Garbage)]);
        assert_eq!(
            Layout { salt: 2, ..layout }.decode(4..6, &data),
            [(2, Content::Garbage)]
        );
        data[1023] ^= 1;
        assert_eq!(
            layout.decode(4..6, &data),
            [(1, Content::Stamp(7)), (1, Content::Garbage)]
        );
    }
}
