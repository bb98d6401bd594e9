//! The planner's part in a handoff: the preparation, and the cutover message.

use std::io;
use std::time::{Duration, Instant};

use tidewater_ownership::Epoch;

use super::in_flight::AckAction;
use super::pre_sync::PreSync;
use crate::protocol::message::{CutoverMessage, Message};
use crate::sender::cutover::Cutover;

use super::{Outbound, Preparation, SendAllowance};

impl Outbound {
    /// Begins to prepare a handoff from `epoch`. The peer gets ready to ask for the next epoch, and
    /// then the pre-sync has it sync what it has received.
    pub fn prepare(&mut self, epoch: Epoch) {
        self.preparation = Preparation::Requested;
        self.plan(Message::Prepare(epoch).into(), AckAction::Prepared);
    }

    /// Returns whether no preparation is under way.
    pub fn is_prepared(&self) -> bool {
        matches!(self.preparation, Preparation::Done)
    }

    /// Advances the pre-sync, and returns whether its next round starts now.
    pub(super) fn is_time_to_sync(&mut self, now: Instant, allowance: &SendAllowance) -> bool {
        if self.is_prepared() {
            return false;
        }
        let written = self.volume.backpressure().written();
        let queued = self
            .planned_cost_bytes
            .saturating_sub(self.arrived_cost_bytes) as f64;
        let rate = allowance
            .bytes_per_second
            .map_or(f64::MAX, |rate| rate.max(1) as f64);
        let travel = self.in_flight.round_trip() + Duration::from_secs_f64(queued / rate);
        match &mut self.preparation {
            Preparation::Acknowledged => {
                self.preparation = Preparation::Syncing(PreSync::new(written, now))
            }
            Preparation::Syncing(pre_sync) if self.checkpoints.are_saved() => {
                if !pre_sync.needs_another_round(written, travel, now) {
                    self.preparation = Preparation::Done;
                }
            }
            _ => return false,
        }
        !self.is_prepared()
    }

    /// Plans the last writes and the cutover message, and returns whether it planned that message.
    /// It does not if a block is dirty, or if the source has given the handoff up and won a later
    /// epoch since `cutover` was made. After `true`, the caller must plan nothing more.
    pub fn send_cutover(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
        cutover: Cutover,
    ) -> io::Result<bool> {
        self.plan_round(now, unix_millis, allowance, None, true)?;
        let backlog = self.peer_tracker.backlog();
        if !backlog.is_consistent()
            || backlog.is_ahead_of_image()
            || backlog.queued_write_bytes() > 0
        {
            return Ok(false);
        }
        let checkpoint = self.checkpoint(&backlog, self.checkpoints.number());
        drop(backlog);
        // The destination asks for the epoch after the checkpoint's. If that is not the epoch at
        // which the gate was drained, it could win while the source is serving again.
        if !cutover.attempt.may_cut_over_at(checkpoint.position.epoch) {
            return Ok(false);
        }
        let Cutover {
            attempt,
            move_stats,
            standbys,
        } = cutover;
        let cutover = CutoverMessage {
            id: attempt.id,
            frames: self.in_flight.planned(),
            checkpoint,
            move_stats,
            standbys,
        };
        self.plan(
            Message::Cutover(Box::new(cutover)).into(),
            AckAction::Nothing,
        );
        Ok(true)
    }
}
