//! The planner's part in a handoff: the preparation, and the cutover message.

use std::io;
use std::time::{Duration, Instant};

use tidewater_ownership::Epoch;
use tidewater_volume::{SentAhead, block_count};

use super::in_flight::AckAction;
use super::pre_sync::PreSync;
use crate::protocol::message::{CutoverMessage, Message};
use crate::sender::cutover::{Cutover, OtherCopies};

use super::{Outbound, Preparation, SendAllowance};

/// How many parts of backlogs are sent in one round trip. The guest's writes queue behind them, so a standby that
/// guests wait for gets only one, and a slow link only what fills one of its frames. The value is a judgement.
const PARTS_MAX: u64 = 8;
/// The size of a full part, roughly.
const PART_BYTES: u64 = 32 << 10;
/// A handoff that may turn into a failover sends backlogs ahead for only this long, and leaves the others to its
/// cutover. It is a small part of [`tidewater_ownership::Timing::promotion`].
const HURRIED_TIME: Duration = Duration::from_secs(1);

/// What a stream does ahead of a cutover, so that the guest's pause has little left to do.
#[derive(Debug, Default)]
pub(super) struct RunUp {
    /// See [`Outbound::expect_cutover`].
    pub expects_cutover: bool,
    backlogs: SentAhead,
    /// How many frames had been planned after the latest parts of those.
    frames: u64,
    is_hurried: bool,
    /// When the first parts were due.
    since: Option<Instant>,
}

impl Outbound {
    /// Begins to prepare a handoff from `epoch`. The peer gets ready to ask for the next epoch, and is sent
    /// the backlogs of the `others`. Then the pre-sync has it sync what it has received.
    pub fn prepare(&mut self, epoch: Epoch, others: &OtherCopies) {
        self.preparation = Preparation::Requested;
        self.plan(Message::Prepare(epoch).into(), AckAction::Prepared);
        let mut peers = others.peers(self.peer_tracker.peer()).peekable();
        if peers.peek().is_some() || others.successor.is_some() {
            // This has the peer start its change index, even if every backlog is empty.
            self.plan(Message::Backlogs(Vec::new()).into(), AckAction::Nothing);
            self.run_up.frames = self.in_flight.planned();
        }
        self.run_up.backlogs = SentAhead::begin(&self.tracker, peers);
        (self.run_up.is_hurried, self.run_up.since) = (others.may_fail_over, None);
    }

    /// Says whether the gate is about to close. A standby's writes then do not wait for its next heartbeat.
    pub fn expect_cutover(&mut self, expects_cutover: bool) {
        self.run_up.expects_cutover = expects_cutover;
    }

    /// Plans the next parts of the backlogs if they are due, and returns whether the peer has yet to store any.
    fn is_sending_backlogs(&mut self, now: Instant, allowance: &SendAllowance) -> bool {
        if self.run_up.is_hurried && now > *self.run_up.since.get_or_insert(now) + HURRIED_TIME {
            return false;
        }
        let is_waiting = |this: &Self| this.in_flight.applied() < this.run_up.frames;
        let is_awaited = self.volume.sync_acks().awaits(self.peer_tracker.peer());
        let parts = match is_awaited {
            true => 1,
            false => (allowance.frame_bytes / PART_BYTES).clamp(1, PARTS_MAX),
        };
        while !is_waiting(self) && !self.run_up.backlogs.has_covered_disk() {
            (0..parts).for_each(|_| self.plan_backlogs());
        }
        is_waiting(self)
    }

    fn plan_backlogs(&mut self) {
        let parts = self.run_up.backlogs.take_parts(&self.tracker);
        if !parts.is_empty() {
            self.plan(Message::Backlogs(parts).into(), AckAction::Nothing);
            self.run_up.frames = self.in_flight.planned();
        }
    }

    /// Makes a round of the pre-sync cover a standby's image. Its checkpoint covers only the log.
    pub(super) fn plan_fold(&mut self) {
        if self.standby.is_some() && !self.is_prepared() {
            self.plan(Message::Fold.into(), AckAction::Nothing);
        }
    }

    /// Returns whether no preparation is under way.
    pub fn is_prepared(&self) -> bool {
        matches!(self.preparation, Preparation::Done)
    }

    /// Advances the pre-sync, and returns whether its next round starts now.
    pub(super) fn is_time_to_sync(&mut self, now: Instant, allowance: &SendAllowance) -> bool {
        let is_acknowledged = matches!(self.preparation, Preparation::Acknowledged);
        if self.is_prepared() || (is_acknowledged && self.is_sending_backlogs(now, allowance)) {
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
        if !self.is_prepared() {
            self.plan_backlogs();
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
            others,
            seed,
        } = cutover;
        let mut standbys = others.backlogs(&self.tracker, attempt.to, &self.run_up.backlogs);
        standbys.extend(seed.map(|seed| seed.backlog(block_count(self.volume.size_bytes()))));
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
