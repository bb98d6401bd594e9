//! Sends one instant of the disk to a standby whose guest writes faster than the link carries.
//!
//! Such a backlog is never empty, so its stream would never reach a recovery point. Instead the backlog
//! is *frozen* between two batches. The blocks that are dirty then become *owed*, and are read from a
//! frozen view. Later writes make their blocks dirty as usual, but those are left for the next instant. Once
//! every owed block has been taken, the stream so far equals the disk as it was when it was frozen.
//!
//! The frozen view saves only owed blocks that have yet to be read, so it never takes more space than the
//! standby lacked. The change index treats an owed block like a dirty one. A large trim of owed blocks gives
//! the instant up, because the guest would have to wait until all of them had been saved.
//!
//! A protected VM's standby must also pass through a cut, which may lie among the writes that are still staged
//! when the backlog is frozen. So those writes are kept as the instant's *tail*, up to the end of the batch
//! that reaches the cut, and are sent after it. They make their blocks dirty all the same.

use std::sync::Arc;

use tidewater_ownership::Cut;

use super::{Backlog, Front};
use crate::history::FrozenView;
use crate::tracking::cut::PendingCut;
use crate::units::{BlockBitmap, BlockRange};
use crate::write_op::WriteOp;

/// The instant that a stream is sending, or is waiting to send.
#[derive(Debug)]
pub(super) struct Instant {
    frozen_view: Arc<FrozenView>,
    frozen: Option<Frozen>,
}

/// The writes that follow a frozen instant, until they have reached `cut`.
#[derive(Debug)]
struct Tail {
    cut: PendingCut,
    writes: Vec<WriteOp>,
    /// How far `writes` reach.
    front: Front,
}

impl Tail {
    fn is_complete(&self) -> bool {
        self.front.cost_bytes >= self.cut.cost_bytes
    }
}

#[derive(Debug)]
struct Frozen {
    front: Front,
    /// The frozen view shares this, and clears the blocks that have been read.
    owed: Arc<BlockBitmap>,
    /// What is left of the run of owed blocks that is being taken. It is empty once all have been.
    run: BlockRange,
    tail: Option<Tail>,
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
            && !self.owes_audit()
            && !self.is_mirroring()
            && self.unscanned().is_empty()
            && !self.has_open_copy_batches()
    }

    /// Has the backlog frozen as soon as it is between two batches. No block may be taken until then.
    pub(in crate::tracking) fn request_instant(&mut self, frozen_view: Arc<FrozenView>) {
        assert!(self.may_request_instant(), "the stream is not ready");
        let frozen = None;
        self.instant = Some(Instant {
            frozen_view,
            frozen,
        });
        self.freeze_if_due();
    }

    /// The tracker announces each batch here before it shows it to the frozen view and writes it. So while
    /// none has been announced, the image is the instant, and the frozen view will see every later write.
    pub(super) fn freeze_if_due(&mut self) {
        let is_between_batches =
            self.begun == self.applied.sequence && !self.has_copied_unrecorded_writes();
        if !is_between_batches || !self.is_waiting_to_freeze() {
            return;
        }
        self.receive_cut();
        let front = self.front();
        let cut = (self.next_cut).take_if(|cut| cut.cost_bytes >= front.cost_bytes);
        if let Some(instant) = &mut self.instant
            && (cut.is_some() || !self.expects_cuts)
        {
            let writes = Vec::new();
            let tail = cut.map(|cut| Tail { cut, writes, front });
            let none = BlockBitmap::new(self.blocks);
            let owed = Arc::new(std::mem::replace(&mut self.dirty, none));
            instant.frozen_view.begin_to_keep(Arc::clone(&owed));
            let run = BlockRange::default();
            let mut frozen = Frozen {
                front,
                owed,
                run,
                tail,
            };
            frozen.advance_to(0);
            instant.frozen = Some(frozen);
        }
    }

    /// Whether an instant has been requested, and the backlog has not been frozen for it yet.
    pub fn is_waiting_to_freeze(&self) -> bool {
        (self.instant.as_ref()).is_some_and(|instant| instant.frozen.is_none())
    }

    /// Says whether an instant must wait for a cut of the disk's VM, because one is sure to be taken.
    pub fn expect_cuts(&mut self, expects_cuts: bool) {
        self.expects_cuts = expects_cuts;
        self.freeze_if_due();
    }

    /// Adds the `writes` of the batch that has just been recorded to a tail that has yet to reach its cut.
    pub(super) fn extend_tail(&mut self, writes: &[WriteOp]) {
        let front = self.front();
        let tail = self.frozen_mut().and_then(|frozen| frozen.tail.as_mut());
        if let Some(tail) = tail.filter(|tail| !tail.is_complete()) {
            tail.writes.extend_from_slice(writes);
            tail.front = front;
        }
    }

    /// Takes the instant's tail, if that has reached its cut, and moves [`Backlog::frozen_front`] to its end.
    /// Returns the writes before the cut, the cut, and the writes after it.
    pub fn take_tail(&mut self) -> Option<(Vec<WriteOp>, Arc<Cut>, Vec<WriteOp>)> {
        let frozen = self.frozen_mut()?;
        let mut tail = frozen.tail.take().filter(Tail::is_complete)?;
        let mut cost_bytes = frozen.front.cost_bytes;
        let precedes_cut = |write: &&WriteOp| {
            cost_bytes += write.cost_bytes();
            cost_bytes <= tail.cut.cost_bytes
        };
        let count = tail.writes.iter().take_while(precedes_cut).count();
        let after = tail.writes.split_off(count);
        frozen.front = tail.front;
        Some((tail.writes, tail.cut.cut, after))
    }

    /// Gives up the cut that the frozen instant was to lead to.
    pub(super) fn drop_tail(&mut self) {
        if let Some(frozen) = self.frozen_mut() {
            frozen.tail = None;
        }
    }

    /// Returns the frozen view of the instant that has been requested, until [`Backlog::end_instant`].
    pub fn frozen_view(&self) -> Option<&Arc<FrozenView>> {
        Some(&self.instant.as_ref()?.frozen_view)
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
        (self.frozen_mut().expect("blocks are owed")).advance_to(blocks.end);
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

    fn frozen_mut(&mut self) -> Option<&mut Frozen> {
        self.instant.as_mut()?.frozen.as_mut()
    }

    fn frozen(&self) -> Option<&Frozen> {
        self.instant.as_ref()?.frozen.as_ref()
    }
}
