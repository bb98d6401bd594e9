//! Reads and checks the header at the start of an image.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;

use crate::{Error, number};

/// The bits of a version 3 header's incompatible features. An image that is dirty has only reference
/// counts that are out of date.
const DIRTY: u64 = 1 << 0;
const CORRUPT: u64 = 1 << 1;
const DATA_FILE: u64 = 1 << 2;
const COMPRESSION_TYPE: u64 = 1 << 3;
const SUBCLUSTERS: u64 = 1 << 4;

/// QEMU's own limits: clusters of 512 bytes to 2 MiB, and an L1 table of up to 32 MiB.
const CLUSTER_BITS: RangeInclusive<u64> = 9..=21;
const L1_ENTRIES_MAX: u64 = 4 << 20;
/// A subcluster is a 32nd of a cluster, and must have at least 512 bytes.
const CLUSTER_BITS_MIN_WITH_SUBCLUSTERS: u64 = 14;

/// What a reader needs from the header. The L1 table is known to cover the whole disk.
#[derive(Debug)]
pub(crate) struct Header {
    pub size_bytes: u64,
    pub cluster_bits: u64,
    pub l1_offset: u64,
    /// Whether each L2 entry has a second word, which describes the 32 parts of its cluster.
    pub has_subclusters: bool,
    pub compression: Compression,
}

/// How the image's compressed clusters are encoded.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Compression {
    Deflate,
    Zstd,
}

impl Header {
    pub(crate) fn read(file: &File) -> Result<Self, Error> {
        let mut bytes = [0; 105];
        match file.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(Error::NotQcow2),
            read => Self::parse(&read.map(|()| bytes)?),
        }
    }

    fn parse(bytes: &[u8; 105]) -> Result<Self, Error> {
        let features = match (&bytes[..4], number(&bytes[4..8])) {
            (b"QFI\xfb", 2) => 0,
            (b"QFI\xfb", 3) => number(&bytes[72..80]),
            _ => return Err(Error::NotQcow2),
        };
        let (backing_file_offset, encryption) = (number(&bytes[8..16]), number(&bytes[32..36]));
        if backing_file_offset != 0 {
            return Err(Error::NamesAnotherFile("backing"));
        } else if features & DATA_FILE != 0 {
            return Err(Error::NamesAnotherFile("data"));
        } else if encryption != 0 {
            return Err(Error::Unsupported("is encrypted"));
        } else if features & CORRUPT != 0 {
            return Err(Error::Damaged("QEMU has marked it as corrupt"));
        } else if features & !(DIRTY | COMPRESSION_TYPE | SUBCLUSTERS) != 0 {
            return Err(Error::Unsupported("has an unknown feature"));
        }
        let header = Self {
            size_bytes: number(&bytes[24..32]),
            cluster_bits: number(&bytes[20..24]),
            l1_offset: number(&bytes[40..48]),
            has_subclusters: features & SUBCLUSTERS != 0,
            compression: match (features & COMPRESSION_TYPE, bytes[104]) {
                (0, _) => Compression::Deflate,
                (_, 1) => Compression::Zstd,
                _ => return Err(Error::Unsupported("has an unknown kind of compression")),
            },
        };
        header.check(number(&bytes[36..40])).map(|()| header)
    }

    fn check(&self, l1_entries: u64) -> Result<(), Error> {
        if !CLUSTER_BITS.contains(&self.cluster_bits)
            || (self.has_subclusters && self.cluster_bits < CLUSTER_BITS_MIN_WITH_SUBCLUSTERS)
        {
            return Err(Error::Damaged("its clusters have an impossible size"));
        }
        let needed_entries = self.size_bytes.div_ceil(self.bytes_per_table());
        let is_placed = (1..1 << 56).contains(&self.l1_offset)
            && self.l1_offset.is_multiple_of(self.cluster_bytes());
        if !(needed_entries..=L1_ENTRIES_MAX).contains(&l1_entries) || !is_placed {
            return Err(Error::Damaged("its L1 table does not fit its disk"));
        }
        Ok(())
    }

    pub(crate) fn cluster_bytes(&self) -> u64 {
        1 << self.cluster_bits
    }

    pub(crate) fn l2_entry_bytes(&self) -> u64 {
        if self.has_subclusters { 16 } else { 8 }
    }

    /// Returns how much of the disk one L2 table covers. Each table fills one cluster.
    pub(crate) fn bytes_per_table(&self) -> u64 {
        self.cluster_bytes() / self.l2_entry_bytes() * self.cluster_bytes()
    }
}
