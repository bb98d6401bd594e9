//! The planner's part in a verification: when a step is read, and when its hashes are sent.

use std::io;
use std::time::Instant;

use tidewater_volume::{AuditState, Backlog, Runs};

use super::in_flight::AckAction;
use super::sparing::Sparing;
use super::{Outbound, SendAllowance, expect_within};
use crate::protocol::error::ProtocolError;
use crate::protocol::message::Message;
use crate::sender::audit::{Audit, AwaitedInspection};
use crate::sender::verification::{Comparison, HashedStep, Verification, VerifyAction, VerifyMode};

/// Three steps keep the peer's disk busy across a round trip. A guest that waits for a sync standby
/// also waits for the steps ahead of its request, so then there is only one.
const UNACKNOWLEDGED_STEPS_MAX: usize = 3;

/// A place in the stream at which the peer lacks nothing. See [`Outbound::plan_settlement`].
#[derive(Clone, Copy, Debug)]
pub struct Settlement {
    frames: u64,
    checkpoint: u64,
}

impl Outbound {
    /// Advances the comparison with the peer, and starts one in `mode` if none is under way. It
    /// reads nothing itself. Blocks that are to be repaired are copied while it goes on.
    pub fn verify(
        &mut self,
        mode: VerifyMode,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
    ) -> io::Result<VerifyAction> {
        if self.verification.is_none() {
            let scanned = self.peer_tracker.backlog().unscanned().start;
            self.verification = Some(match mode {
                VerifyMode::Audit => Verification::audit(scanned, self.plan_inspection(now)),
                _ => Verification::new(scanned, mode, unix_millis),
            });
        }
        if let Some(comparison) = self.take_result()? {
            return Ok(VerifyAction::Finish(comparison));
        }
        // The pre-sync of a handoff goes first. A step would add a checkpoint to each of its
        // rounds.
        if !self.is_prepared() || !self.in_flight.has_room() {
            return Ok(VerifyAction::Wait);
        }
        // The standby would differ wherever it has writes that the image has yet to get.
        if self.peer_tracker.backlog().is_ahead_of_image() {
            return Ok(VerifyAction::Wait);
        }
        if self.may_plan_step() {
            // This round lets the stream catch up with the image, and gives a standby a recovery
            // point to compare.
            self.plan_round_then(now, unix_millis, allowance, None, true, Self::plan_step)?;
        }
        if let Some(comparison) = self.take_result()? {
            return Ok(VerifyAction::Finish(comparison));
        }
        let needs_step = self
            .verification
            .as_ref()
            .is_some_and(Verification::needs_step);
        if needs_step && self.peer_tracker.backlog().queued_write_bytes() > 0 {
            // Writes that are sent before the step opens are compared like any other block.
            self.plan_round(now, unix_millis, allowance, None, false)?;
        }
        let has_open_copy_batches = self.peer_tracker.backlog().has_open_copy_batches();
        let frames_before = if has_open_copy_batches {
            self.in_flight.planned()
        } else {
            0
        };
        Ok(match self.verification.as_mut().filter(|_| needs_step) {
            Some(verification) => VerifyAction::Read(verification.open_step(
                &self.volume,
                &self.peer_tracker,
                self.reader.key,
                frames_before,
            )),
            None => VerifyAction::Wait,
        })
    }

    /// Whether the peer has an inherited image that has yet to pass an audit. The caller must then keep calling
    /// [`Outbound::verify`] for one, and for no other verification.
    pub fn owes_audit(&self) -> bool {
        self.peer_tracker.backlog().owes_audit()
    }

    /// Ends the verification, if it has a result. An heir that has failed its audit ends the stream, so that the next
    /// begins a first pass.
    fn take_result(&mut self) -> io::Result<Option<Comparison>> {
        let result = |it: &Verification| Some((it.result()?, it.mode, it.inspection()));
        let Some((comparison, mode, inspection)) = self.verification.as_ref().and_then(result)
        else {
            return Ok(None);
        };
        self.verification = None;
        if inspection.is_some() {
            self.plan(Message::EndInspection.into(), AckAction::Nothing);
        }
        let mut backlog = self.peer_tracker.backlog();
        if mode == VerifyMode::Audit && backlog.owes_audit() {
            if !comparison.vouches_for_peer(mode) {
                backlog.audit = AuditState::Failed;
                return Err(io::Error::other(
                    "the old image there has failed its audit, so it is compared in full",
                ));
            }
            backlog.audit = AuditState::Passed(self.peers_open_id);
            tracing::info!("the old image there has passed its audit");
        }
        Ok(Some(comparison))
    }

    fn plan_inspection(&mut self, now: Instant) -> AwaitedInspection {
        let (id, resumes) = (self.in_flight.planned(), self.owes_audit());
        self.plan(Message::Inspect { id, resumes }.into(), AckAction::Nothing);
        AwaitedInspection {
            id,
            bytes_left: self.volume.image().allocated_bytes(),
            advanced_at: now,
        }
    }

    /// Returns the peer's inspection, if one is under way.
    pub(crate) fn inspection(&self) -> Option<AwaitedInspection> {
        self.verification.as_ref()?.inspection()
    }

    /// Handles [`crate::Reply::Inspecting`].
    pub fn inspecting(&mut self, id: u64, bytes_left: u64, now: Instant) {
        if let Some(inspection) = self.audit_with(id).and_then(|it| it.inspection.as_mut()) {
            (inspection.bytes_left, inspection.advanced_at) = (bytes_left, now);
        }
    }

    /// Handles [`crate::Reply::Inspected`].
    pub fn inspected(&mut self, id: u64, doubtful: &Runs) -> Result<(), ProtocolError> {
        expect_within(doubtful, &self.peer_tracker.backlog())?;
        if let Some(audit) = self.audit_with(id) {
            audit.inspection = None;
            audit.doubt(doubtful);
        }
        Ok(())
    }

    /// Returns the audit that awaits the inspection `id`. The replies to an earlier one may still arrive.
    fn audit_with(&mut self, id: u64) -> Option<&mut Audit> {
        let audit = self.verification.as_mut()?.audit.as_mut()?;
        (audit.inspection?.id == id).then_some(audit)
    }

    /// Whether a verification needs the peer to be in step with the image.
    pub(super) fn is_taking_steps(&self) -> bool {
        (self.verification.as_ref()).is_some_and(|it| !it.only_awaits_inspection())
    }

    /// Has the verification that is under way end early. Nobody may use its result.
    pub fn abandon_verification(&mut self) {
        if let Some(verification) = &mut self.verification {
            verification.cut_short();
        }
    }

    /// Takes the result of the read that [`Outbound::verify`] last asked for.
    pub fn hashed(&mut self, step: HashedStep) {
        if let Some(verification) = &mut self.verification {
            verification.hashed(step);
        }
    }

    /// Returns whether the verification that is under way has found blocks that differ.
    pub fn has_found_difference(&self) -> bool {
        (self.verification.as_ref()).is_some_and(Verification::has_found_difference)
    }

    /// Tells the stream that the peer is known to differ, and so may have the only good version of some
    /// blocks. From now on the peer keeps each block that a copy batch is to replace, as it does
    /// in a repair, and a trim is not widened to blocks that the guest has left alone.
    pub fn spare_peers_blocks(&mut self, unix_millis: u64) {
        if self.reader.repair_id.set(unix_millis).is_ok() {
            self.peer_tracker.backlog().stop_widening_holes();
        }
        (self.sparing).get_or_insert_with(|| Sparing::new(unix_millis));
    }

    /// Tells the stream that the peer is not known to differ, so that dirty blocks may simply replace its own.
    pub fn stop_sparing(&mut self) {
        self.sparing = None;
    }

    /// Has the peer make all that it has been sent durable, if it then lacks nothing. Returns `None`
    /// if blocks have yet to be copied, and the caller must then try again later.
    ///
    /// A verification leaves out the blocks that are being sent, and compares some that the peer could
    /// still lose. So it shows that an earlier difference has ended only once a settlement has followed.
    pub fn plan_settlement(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
    ) -> io::Result<Option<Settlement>> {
        let is_consistent = self.peer_tracker.backlog().is_consistent();
        if !is_consistent || !self.is_prepared() || !self.in_flight.has_room() {
            return Ok(None);
        }
        let mut settlement = None;
        self.plan_round_then(now, unix_millis, allowance, None, true, |this, backlog| {
            let has_point = this.standby.as_ref().is_none_or(|it| !it.is_catching_up);
            if has_point && backlog.is_consistent() {
                this.plan_checkpoint(backlog, now, true);
                settlement = Some(Settlement {
                    frames: this.in_flight.planned(),
                    checkpoint: this.checkpoints.number(),
                });
            }
        })?;
        Ok(settlement)
    }

    /// Returns whether the peer durably has everything up to `settlement`.
    pub fn is_settled(&self, settlement: Settlement) -> bool {
        self.in_flight.applied() >= settlement.frames
            && self.checkpoints.is_saved(settlement.checkpoint)
    }

    /// Closes the open step, and plans its frame. The mirror queue must be empty, because a queued write
    /// makes a dirty block look as if it had been sent.
    fn plan_step(&mut self, backlog: &mut Backlog) {
        debug_assert_eq!(
            backlog.queued_write_bytes(),
            0,
            "the queue was just planned"
        );
        let size_bytes = self.volume.size_bytes();
        let frame = (self.verification.as_mut()).and_then(|verification| {
            let blocks = verification.close_step(backlog, size_bytes)?;
            Some(match verification.mode {
                VerifyMode::Repair => blocks.into_repair(verification.began_at),
                VerifyMode::Count | VerifyMode::Scrub { .. } | VerifyMode::Audit => blocks.into(),
            })
        });
        if let Some(frame) = frame {
            self.plan(frame, AckAction::Comparison);
        }
    }

    fn may_plan_step(&self) -> bool {
        let is_awaited = self.volume.sync_acks().awaits(self.peer_tracker.peer());
        let unacknowledged_max = if is_awaited {
            1
        } else {
            UNACKNOWLEDGED_STEPS_MAX
        };
        self.verification.as_ref().is_some_and(|verification| {
            verification.unacknowledged() < unacknowledged_max
                && verification
                    .is_step_ready(&self.peer_tracker.backlog(), self.in_flight.applied())
        })
    }
}
