//! Sends one instant of the disk to a standby whose guest writes faster than the link carries.
//!
//! Such a backlog is never empty, so its stream would never reach a recovery point. Instead the backlog
//! is *frozen* between two batches. The blocks that are dirty then become *owed*, and are read from a
//! snapshot. Later writes make their blocks dirty as usual, but those are left for the next instant. Once
//! every owed block has been taken, the stream so far equals the disk as it was when it was frozen.
//!
//! The snapshot saves only owed blocks that have yet to be read, so it never takes more space than the
//! standby lacked. The intent log treats an owed block like a dirty one. A large trim of owed blocks gives
//! the instant up, because the guest would have to wait until all of them had been saved.

use std::sync::Arc;

use super::{Backlog, Front};
use crate::replica::SnapshotReader;
use crate::units::{BlockBitmap, BlockRange};

/// The instant that a stream is sending, or is waiting to send.
#[derive(Debug)]
pub(super) struct Instant {
    snapshot: Arc<SnapshotReader>,
    frozen: Option<Frozen>,
}

#[derive(Debug)]
struct Frozen {
    front: Front,
    /// The snapshot shares this, and clears the blocks that have been read.
    owed: Arc<BlockBitmap>,
    /// What is left of the run of owed blocks that is being taken. It is empty once all have been.
    run: BlockRange,
}

impl Frozen {
    fn advance_to(&mut self, block: u64) {
        self.run.start = block;
        if self.run.is_empty() {
            let rest = BlockRange::new(block, self.owed.whole_disk().end);
            self.run = self.owed.next_run(rest).unwrap_or_default();
        }
    }
}

impl Backlog {
    /// Whether an instant may be requested, because nothing that is newer could precede it on the stream.
    pub fn may_request_instant(&self) -> bool {
        self.instant.is_none()
            && !self.is_mirroring()
            && self.unscanned().is_empty()
            && !self.has_open_copy_batches()
    }

    /// Has the backlog frozen as soon as it is between two batches. No block may be taken until then.
    pub(in crate::tracking) fn request_instant(&mut self, snapshot: Arc<SnapshotReader>) {
        assert!(self.may_request_instant(), "the stream is not ready");
        let frozen = None;
        self.instant = Some(Instant { snapshot, frozen });
        self.freeze_if_due();
    }

    /// The tracker announces each batch here before it shows it to the snapshot and writes it. So while
    /// none has been announced, the image is the instant, and the snapshot will see every later write.
    pub(super) fn freeze_if_due(&mut self) {
        let is_between_batches =
            self.begun == self.applied.sequence && !self.has_copied_unrecorded_writes();
        let front = self.front();
        let Some(instant @ Instant { frozen: None, .. }) = &mut self.instant else {
            return;
        };
        if is_between_batches {
            let none = BlockBitmap::new(self.blocks);
            let owed = Arc::new(std::mem::replace(&mut self.dirty, none));
            instant.snapshot.begin_to_keep(Arc::clone(&owed));
            let run = BlockRange::default();
            let mut frozen = Frozen { front, owed, run };
            frozen.advance_to(0);
            instant.frozen = Some(frozen);
        }
    }

    /// Returns the snapshot of the instant that has been requested, until [`Backlog::end_instant`].
    pub fn snapshot(&self) -> Option<&Arc<SnapshotReader>> {
        Some(&self.instant.as_ref()?.snapshot)
    }

    /// Returns how far the writes reach that the frozen instant has.
    pub fn frozen_front(&self) -> Option<Front> {
        Some(self.frozen()?.front)
    }

    /// Returns the next run of owed blocks that have yet to be taken.
    pub fn next_owed(&self) -> Option<BlockRange> {
        Some(self.frozen()?.run).filter(|run| !run.is_empty())
    }

    /// Takes `blocks`, which must be a first part of [`Backlog::next_owed`].
    pub(in crate::tracking) fn take_owed(&mut self, blocks: BlockRange) {
        let instant = self.instant.as_mut().and_then(|it| it.frozen.as_mut());
        instant.expect("blocks are owed").advance_to(blocks.end);
        self.sent.insert(blocks);
    }

    /// Goes back to reading from the image. The owed blocks that have not been taken become dirty again.
    pub fn end_instant(&mut self) {
        let Some(frozen) = self.instant.take().and_then(|instant| instant.frozen) else {
            return;
        };
        if !frozen.run.is_empty() {
            for run in (frozen.owed).runs(BlockRange::new(frozen.run.start, self.blocks)) {
                self.dirty.set(run);
            }
        }
    }

    /// Returns the owed blocks that have yet to be read.
    pub(super) fn owed(&self) -> Option<&BlockBitmap> {
        Some(&self.frozen()?.owed)
    }

    fn frozen(&self) -> Option<&Frozen> {
        self.instant.as_ref()?.frozen.as_ref()
    }
}
