//! Keeps the [mark](crate::lost_marks) of a lost sector from replacing data that a replica can read.

use std::io;

use super::{Replica, is_unreadable};
use crate::error::VolumeError;
use crate::units::BlockSet;
use crate::write_op::WriteOp;

impl Replica {
    /// Returns the blocks to which `writes` give marks. Fails if this copy may have the last good version of any.
    pub(super) fn admit_marks(&self, writes: &[WriteOp]) -> io::Result<BlockSet> {
        let marked =
            (writes.iter()).flat_map(|it| self.image.lost_in(it.bytes().start, it.payload()));
        let lost = BlockSet::from_iter(marked);
        for block in lost.iter().flat_map(|run| run.pieces(1)) {
            let bytes = block.to_bytes(self.image.size_bytes());
            let offset = bytes.start;
            let own = match self.read(bytes) {
                Err(error) if is_unreadable(&error) => continue,
                own => own?,
            };
            let is_unwritten = self.point().is_none() && own.iter().all(|byte| *byte == 0);
            if !is_unwritten && self.image.lost_in(offset, &own).next().is_none() {
                return Err(VolumeError::HasLostBlock { offset }.into());
            }
        }
        Ok(lost)
    }
}
