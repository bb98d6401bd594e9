//! Writes straight to the image of a replica that has no recovery point, from several threads at once.

use std::io;

use super::{Replica, StagingArea};
use crate::drive_queue::CopyQueue;
use crate::image::{Room, WriteBatch};
use crate::write_op::WriteOp;

impl Replica {
    /// Applies `writes` to the image and returns `true`, unless they must be staged. The caller sees to it
    /// that writes on different threads do not overlap, and that no recovery point is sealed meanwhile.
    pub(super) fn try_fill(&self, writes: &[WriteOp], turns: &CopyQueue) -> io::Result<bool> {
        if self.point().is_some() {
            return Ok(false);
        }
        let _filling = self.filling.read();
        let is_admitted = self.run_step(|inner| match inner.area {
            StagingArea::Spill(_) => Ok(false),
            _ => {
                let bytes = writes.iter().map(WriteOp::cost_bytes).sum();
                self.admit_write(inner, bytes).map(|()| true)
            }
        })?;
        if is_admitted {
            (self
                .image
                .write_blocking(WriteBatch::of_copy(writes, turns), Room::Free))
            .inspect_err(|_| self.distrust_staging(&mut self.inner.lock()))?;
        }
        Ok(is_admitted)
    }
}
