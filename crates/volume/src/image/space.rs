//! Gives an image's writes their blocks, before they are acknowledged.
//!
//! Invariant: a write that has been acknowledged finds room. Suppose that a guest writes into a hole while its file
//! system is nearly full. The block is allocated first, and if that would take from the host's reserve, the write fails
//! while its guest can still be told.

use std::io;

use tidewater_device::SECTOR_BYTES;

use super::{Image, Room, whole_blocks_in};
use crate::storage::Reservation;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory};
use crate::write_op::WriteOp;

/// The free space that a write needs if its image is copied on write. It is twice what a disk can stage.
const COPY_ON_WRITE_HEADROOM_BYTES: u64 = 16 << 20;

impl Image {
    /// Fails if `writes` need new blocks that `room` lacks. It blocks.
    pub(super) fn secure(&self, writes: &[WriteOp], room: Room) -> io::Result<()> {
        for write in writes.iter().filter(|_| room == Room::Spare) {
            if write.data().is_none() {
                for part in self.admit_zeroing(&write.bytes())? {
                    self.allocate(part)?;
                }
            } else if !self.reserve.is_whole() {
                self.allocate(write.bytes())?;
            }
        }
        Ok(())
    }

    /// Returns the parts of a guest's zeroing that will be written as data, and so need room as any write.
    ///
    /// Fails if the zeroing would cut a shared extent while half of the reserve is gone. That takes
    /// metadata and may free nothing, so one guest could otherwise use up the rest.
    pub(crate) fn admit_zeroing(&self, bytes: &ByteRange) -> io::Result<Vec<ByteRange>> {
        let ends = [bytes.start, bytes.end.saturating_sub(1)];
        if self.reserve.is_half_spent() && ends.iter().any(|at| self.file.is_shared(&(*at..at + 1)))
        {
            self.reserve.refill()?;
        }
        self.data_at_ends(bytes)
    }

    /// Returns the parts of blocks at the ends of `bytes`, unless they are holes.
    pub(super) fn data_at_ends(&self, bytes: &ByteRange) -> io::Result<Vec<ByteRange>> {
        let blocks = whole_blocks_in(bytes);
        let mut parts = Vec::new();
        for part in [bytes.start..blocks.start, blocks.end..bytes.end] {
            if !part.is_empty() && !self.is_hole(&part)? {
                parts.push(part);
            }
        }
        Ok(parts)
    }

    /// Returns the most space that a write to one block can take.
    pub(crate) fn allocation_unit_bytes(&self) -> u64 {
        self.allocation.unit_bytes
    }

    /// Reserves enough of the host's reserve for a later write to `bytes`, and for its old blocks if it `must_save` any, if that
    /// much can be spared.
    pub(crate) fn reserve_for(&self, bytes: ByteRange, must_save: bool) -> Option<Reservation> {
        let old_bytes = BlockRange::covering(bytes.clone()).len_bytes() * u64::from(must_save);
        (self.reserve).try_reserve(self.allocation.room_for(&bytes) + old_bytes)
    }

    /// Makes sure that `bytes` have their blocks, so that a later write to them needs no free space.
    /// Returns `false` if the file system gives out blocks only for a write.
    pub(crate) fn allocate(&self, bytes: ByteRange) -> io::Result<bool> {
        // No block can be set aside in such a file, so writes stop while those before them still fit.
        if self.allocation.copies_on_write {
            self.reserve.refill()?;
            return match self.file.free_bytes()? >= COPY_ON_WRITE_HEADROOM_BYTES {
                true => Ok(true),
                false => Err(io::ErrorKind::StorageFull.into()),
            };
        }
        // A full XFS refuses to allocate even the blocks that a file already has.
        if self.has_blocks(bytes.clone())? {
            return Ok(true);
        }
        let allocate = |()| match self.file.is_shared(&bytes) {
            true => self.file.unshare(bytes),
            false => self.file.allocate(bytes),
        };
        match self.reserve.refill().and_then(allocate) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Gives `bytes` their blocks by writing what they hold already. No other write to them may be under way.
    pub(crate) fn allocate_by_writing(&self, bytes: ByteRange) -> io::Result<()> {
        let data = self.read_shared(bytes.clone())?;
        let may_be_hole = |sector: &[u8]| sector.iter().all(|byte| *byte == 0);
        if data.chunks(in_memory(SECTOR_BYTES)).any(may_be_hole) || self.file.is_shared(&bytes) {
            self.fill(bytes.start, data)?;
        }
        Ok(())
    }

    /// Whether every block of `bytes` holds data that no other file shares. This asks about each block,
    /// because a search for the next hole may walk the whole file.
    pub(crate) fn has_blocks(&self, bytes: ByteRange) -> io::Result<bool> {
        if self.allocation.hides_holes || self.allocation.copies_on_write {
            return Ok(false);
        } else if self.is_provisioned_to(bytes.end) {
            return Ok(!self.file.is_shared(&bytes));
        }
        for block in BlockRange::covering(bytes.clone()).numbers() {
            let offset = bytes.start.max(block * BLOCK_BYTES);
            if self.file.seek_data(offset)? != Some(offset) {
                return Ok(false);
            }
        }
        Ok(!self.file.is_shared(&bytes))
    }
}
