//! Marks a cut's place among the writes in the mirror queue. `tracking/cut.rs` says what a cut is.
//!
//! The mark is made only if the stream up to it equals the disk at the cut. In any other case the cut
//! is dropped. That is always safe, because the standbys then keep their previous common point.

use std::sync::Arc;

use tidewater_ownership::Cut;

use super::Backlog;
use crate::tracking::cut::CutInbox;

impl Backlog {
    pub(in crate::tracking) fn cut_inbox(&self) -> CutInbox {
        Arc::clone(&self.cut_inbox)
    }

    /// Returns whether the mirror queue holds the mark of a cut.
    pub fn has_queued_cut(&mut self) -> bool {
        self.receive_cut();
        self.freeze_if_due();
        self.reach(self.front().cost_bytes, self.has_copied_unrecorded_writes());
        (self.mirror_queue.as_ref()).is_some_and(|queue| queue.has_cut())
    }

    /// Takes the mark of a cut out of the mirror queue. It is returned with the number of the queued
    /// writes that must be sent before it.
    pub fn take_queued_cut(&mut self) -> Option<(usize, Arc<Cut>)> {
        self.has_queued_cut().then_some(())?;
        self.mirror_queue.as_mut()?.take_cut()
    }

    /// Drops every cut that has not been sent. Call this once the disk has grown, because the standby
    /// would show such a cut with a size that the disk did not have then.
    pub(crate) fn drop_cuts(&mut self) {
        self.receive_cut();
        self.next_cut = None;
        self.drop_tail();
        if let Some(queue) = &mut self.mirror_queue {
            queue.take_cut();
        }
    }

    /// Looks for a new cut. Call this after taking writes from the pipeline and before queueing them,
    /// so that no cut among them is overlooked.
    pub(super) fn receive_cut(&mut self) {
        self.next_cut = self.cut_inbox.lock().take().or(self.next_cut.take());
    }

    /// Marks the next cut if it lies at `cost_bytes`, which is how far the queued writes reach. If the
    /// peer `may_have_later_writes`, or lacks any block, the cut is dropped.
    pub(super) fn reach(&mut self, cost_bytes: u64, may_have_later_writes: bool) {
        let Some(next) = self.next_cut.take_if(|next| next.cost_bytes <= cost_bytes) else {
            return;
        };
        let is_exact = next.cost_bytes == cost_bytes
            && !may_have_later_writes
            && !self.has_blocks_to_copy()
            && !self.has_open_copy_batches();
        if is_exact && let Some(queue) = &mut self.mirror_queue {
            queue.push_cut(next.cut);
        }
    }
}
