//! A thick image, which has a block for every byte, so that no write to it needs free space.
//!
//! The record decides that. A copy's notes keep the decision, so that its recovery frees no block either.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use super::Image;
use crate::storage::{Directory, expect_room, is_out_of_space};
use crate::units::{ByteRange, in_memory, pieces};

/// How much one step gives its blocks. Shared blocks are copied, and the copy cannot close meanwhile. It is
/// a judgement.
const STEP_BYTES: u64 = 256 << 20;
/// The free space that no neighbour takes during one call. It is a judgement.
const SLACK_BYTES: u64 = 64 << 20;
const WRITE_BYTES_MAX: u64 = 1 << 20;

#[derive(Debug, Default)]
pub(super) struct Thickness {
    is_wanted: AtomicBool,
    /// Every byte before this is known to have its block.
    provisioned_bytes: AtomicU64,
}

impl Image {
    /// Says whether trims must keep their space from now on. This never waits.
    pub fn set_thick(&self, is_thick: bool) {
        if self.thickness.is_wanted.swap(is_thick, SeqCst) != is_thick {
            self.thickness.provisioned_bytes.store(0, SeqCst);
        }
    }

    /// Whether the image is to be thick.
    pub fn is_thick(&self) -> bool {
        self.thickness.is_wanted.load(SeqCst)
    }

    /// Whether the image is to be thick, and may still have holes.
    pub fn awaits_blocks(&self) -> bool {
        self.is_thick() && !self.is_provisioned_to(self.size_bytes())
    }

    /// Whether the image is to be thick, and its file system has not given it all its blocks when it was asked to.
    pub fn forgoes_blocks(&self) -> bool {
        let size_bytes = self.size_bytes();
        self.is_provisioned_to(size_bytes) && self.allocated_bytes() < size_bytes
    }

    pub(super) fn is_provisioned_to(&self, end: u64) -> bool {
        let thickness = &self.thickness;
        thickness.is_wanted.load(SeqCst) && thickness.provisioned_bytes.load(SeqCst) >= end
    }

    /// Whether a trim would free space in `hole`, such as what the image was given while it was thick.
    pub(super) fn has_spare_blocks(&self, hole: &ByteRange) -> bool {
        !self.is_thick() && self.file.takes_space(hole)
    }

    /// XFS zeroes blocks by freeing them and allocating others, which a neighbour on a full drive would take first.
    /// So there a thick image's zeroes are written.
    pub(super) fn erase(&self, blocks: ByteRange) -> io::Result<()> {
        if !self.is_thick() {
            return self.file.punch(blocks);
        } else if self.file.free_bytes()? >= SLACK_BYTES {
            return self.file.zero_in_place(blocks);
        }
        for data in self.data_in(blocks) {
            for piece in pieces(data?, WRITE_BYTES_MAX) {
                let zeroes = vec![0; in_memory(piece.end - piece.start)];
                self.fill(piece.start, zeroes.into())?;
            }
        }
        Ok(())
    }

    /// Gives the next part of the image its blocks. It takes nothing unless all of the rest fits. It blocks.
    pub(crate) fn provision_step(&self, directory: &dyn Directory) -> io::Result<()> {
        let provisioned = &self.thickness.provisioned_bytes;
        let (start, size_bytes) = (provisioned.load(SeqCst), self.size_bytes());
        let bytes = start..size_bytes.min(start + STEP_BYTES);
        let hole_bytes = size_bytes.saturating_sub(self.allocated_bytes());
        let is_shared = self.file.is_shared(&bytes);
        let needed_bytes = hole_bytes + if is_shared { bytes.end - start } else { 0 };
        if needed_bytes > 0 {
            expect_room(directory, needed_bytes)?;
        }
        let result = match is_shared.then(|| self.file.unshare(bytes.clone())) {
            // Btrfs cannot unshare blocks, but can fill the holes between them.
            Some(Err(error)) if error.kind() == io::ErrorKind::Unsupported => {
                self.file.allocate(bytes.clone())
            }
            Some(result) => result,
            None => self.file.allocate(bytes.clone()),
        };
        match result {
            // A full XFS refuses to allocate even the blocks that a file already has.
            Err(error) if is_out_of_space(&error) && needed_bytes == 0 => {}
            // Such a file system can promise nothing, and refusing it would only keep the disk from moving.
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
            result => result?,
        }
        // This fails if the image has been thin meanwhile, and must start again.
        (provisioned.compare_exchange(start, bytes.end, SeqCst, SeqCst)).ok();
        Ok(())
    }
}
