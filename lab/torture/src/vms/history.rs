//! What a VM's guest has written, and the images that were taken of the VM.

use serde::{Deserialize, Serialize};

use crate::history::{Seen, Span, Time};

/// How many blocks of 4 KiB the guest uses, at the start of each disk.
pub const BLOCKS: usize = 128;

/// Everything that was done to one VM, and everything that was seen of it.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct VmHistory {
    /// The guest's writes, in order. The first has the stamp 1. Each was durable before the next was sent.
    pub writes: Vec<VmWrite>,
    /// The images, in the order in which they were taken. Their spans do not overlap.
    pub images: Vec<Seen<VmImage>>,
    /// Each `vm recover` that was refused because the standbys had no point in common.
    pub refusals: Vec<Span>,
    /// Each other reason for which an image was not taken. They only explain a breach, and are not judged.
    #[serde(default)]
    pub failures: Vec<Seen<String>>,
    /// How many moves of its disks were seen to complete.
    pub moves: u64,
}

/// One write, which is sent again and again until it is durable.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct VmWrite {
    /// From its first try until it was known to be durable.
    pub span: Span,
    /// The index of the disk.
    pub disk: usize,
    /// The block that it fills with its stamp.
    pub block: usize,
}

/// The contents of all of a VM's disks.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct VmImage {
    /// For each block of each disk, the lowest and the highest stamp in it. Zeroes have the stamp 0.
    pub disks: Vec<Vec<(u32, u32)>>,
    /// Whether it came from `vm recover`, and not from the standbys' exports.
    pub is_recovered: bool,
    /// By the lag that was shown just before, it has every write that was acknowledged before this time.
    pub promised_until: Time,
}

impl VmImage {
    /// Returns the stamp of the newest write that the image has any part of.
    pub fn newest(&self) -> usize {
        let stamps = self.disks.iter().flatten().map(|(_, highest)| *highest);
        stamps.max().unwrap_or(0) as usize
    }
}

impl VmHistory {
    /// Whether the latest image has a write that was first sent after `time`.
    pub(super) fn has_image_of_write_after(&self, time: Time) -> bool {
        let newest = self.images.last().map_or(0, |image| image.value.newest());
        let write = newest
            .checked_sub(1)
            .and_then(|index| self.writes.get(index));
        write.is_some_and(|write| write.span.start > time)
    }
}
