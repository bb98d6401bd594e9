//! Writes straight to the image of a replica that has no recovery point, from several threads at once.

use std::io;
use std::sync::Arc;

use tidewater_bitmap::RangeSet;
use tidewater_ownership::Epoch;

use super::{Replica, StagingArea, expect_room};
use crate::drive_queue::CopyQueue;
use crate::history::{FrozenView, Opener, Terms};
use crate::image::{Room, WriteBatch};
use crate::state::{Checkpoint, RecoveryPoint};
use crate::write_op::WriteOp;

impl Replica {
    /// Opens a view of the image of a replica that has no recovery point, and returns it with the checkpoint that it has reached.
    /// The view is no instant of the disk.
    pub(crate) fn open_unfinished_image(
        &self,
        terms: Terms,
    ) -> io::Result<Option<(Arc<FrozenView>, Option<Checkpoint>)>> {
        self.image.history().prepare(&self.image)?;
        let _no_writes = (self.filling.write(), self.inner.lock());
        if self.point().is_some() || self.patience.is_owner() {
            return Ok(None);
        }
        let view = FrozenView::open(
            &self.image,
            Opener::Replica,
            RecoveryPoint::default(),
            terms,
        )?;
        Ok(Some((view, self.checkpoint())))
    }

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
            self.fill_image(writes, turns)
                .inspect_err(|_| self.distrust_staging(&mut self.inner.lock()))?;
            self.note_filled(writes);
        }
        Ok(is_admitted)
    }

    pub(super) fn fill_image(&self, writes: &[WriteOp], turns: &CopyQueue) -> io::Result<()> {
        let write = |part: &[WriteOp]| {
            (self.image).write_blocking(WriteBatch::of_copy(part, turns), Room::Free)
        };
        (self.fill_log).record(writes, || self.image.for_each_part(writes, write))
    }

    /// Hints that `runs` will soon be filled. It blocks.
    pub fn expect_writes(&self, runs: &RangeSet) {
        let bytes = runs.iter().map(|run| run.end - run.start).sum();
        if expect_room(&*self.directory, bytes).is_ok() {
            self.image.file().expect_writes(runs);
        }
    }

    /// Lets a new replica do without its map of holes. Call this before a first pass.
    pub(super) fn begin_fill_log(&self) -> io::Result<()> {
        let state = self.state.get();
        match state.checkpoint.is_none()
            && self.point().is_none()
            && state.epochs.won == Epoch::UNINITIALIZED
        {
            true => self.fill_log.begin(),
            false => Ok(()),
        }
    }

    /// Durably goes back to the map of holes. Other threads may be filling the image.
    pub(super) fn end_fill_log(&self) -> io::Result<()> {
        if !self.fill_log.exists() {
            return Ok(());
        }
        self.fill_log.stop();
        drop(self.filling.write());
        self.fill_log.remove()
    }

    /// Syncs the image, so that `checkpoint` can be stored.
    pub(super) fn sync_filled(&self, checkpoint: Option<Checkpoint>) -> io::Result<()> {
        match checkpoint {
            Some(checkpoint) if self.fill_log.sync_image(checkpoint)? => Ok(()),
            Some(_) => self.end_fill_log(),
            None => self.image.sync(),
        }
    }
}
