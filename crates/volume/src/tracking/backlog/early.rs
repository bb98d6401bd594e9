//! Queues staged writes for a sync standby before they are in the image, or even logged.
//! `replica/tail.rs` says why that is safe.
//!
//! Each such *early* write is queued once, and is skipped when its batch is recorded. That holds only
//! while nothing older can follow it on the stream. So as soon as blocks are read from the image or
//! the queue is dropped, the early writes count as not sent. The peer is then inconsistent until all
//! of them have been recorded in the usual way.

use tidewater_ownership::Sequence;

use super::Backlog;
use crate::write_op::WriteOp;

/// How far a prefix of the guest's writes reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Front {
    /// The value of [`crate::Backpressure::written`] after the last of the writes.
    pub cost_bytes: u64,
    /// The newest batch that may hold any of them.
    pub newest: Sequence,
    /// A batch that is logged, and all of whose writes are among them.
    pub logged: Sequence,
}

impl Backlog {
    /// Returns how far the writes reach that have been queued or marked.
    pub fn front(&self) -> Front {
        self.early.unwrap_or(Front {
            cost_bytes: self.applied.cost_bytes,
            newest: self.applied.sequence,
            logged: self.applied.sequence,
        })
    }

    /// Whether the stream holds writes whose batch has yet to be recorded here.
    pub fn is_ahead_of_image(&self) -> bool {
        self.early.is_some()
    }

    /// Whether writes may be queued before they are in the image.
    pub fn may_queue_early(&self) -> bool {
        self.is_mirroring() && self.is_consistent()
    }

    /// Queues `writes`, which are those from [`Backlog::front`] up to `front`.
    pub(crate) fn queue_early(&mut self, writes: Vec<WriteOp>, front: Front) {
        assert!(
            self.may_queue_early(),
            "older data would follow early writes"
        );
        let cost_bytes: u64 = writes.iter().map(WriteOp::cost_bytes).sum();
        assert_eq!(
            self.front().cost_bytes + cost_bytes,
            front.cost_bytes,
            "early writes leave no gap"
        );
        self.receive_cut();
        let mut queued_bytes = self.front().cost_bytes;
        for write in writes {
            self.reach(queued_bytes, false);
            queued_bytes += write.cost_bytes();
            self.mirror_queue.get_or_insert_default().push(write);
        }
        self.early = Some(front).filter(|front| front.newest > self.applied.sequence);
    }

    /// Makes the early writes count as not sent.
    pub(super) fn forget_early_writes(&mut self) {
        if let Some(early) = self.early.take() {
            self.read = self.read.max(early.newest);
        }
    }
}
