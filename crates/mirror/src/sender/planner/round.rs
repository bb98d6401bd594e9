//! One planning round.
//!
//! A round plans the guest's queued writes, then some copy batches, then a recovery point and a
//! checkpoint if they are due. It holds the backlog's lock throughout. No write can therefore join
//! the backlog in between, and the recovery point and the checkpoint describe exactly the frames
//! before them.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use tidewater_ownership::{Cut, Position, Sequence};
use tidewater_volume::{Backlog, Front, RecoveryPoint, StandbyProgress, WriteOp};

use super::convergence::{Mode, Observation};
use super::in_flight::AckAction;
use super::slow_peer::SlowPeer;
use super::sparing::Sparing;
use crate::pacing::token_bucket::BULK_GUARANTEE;
use crate::protocol::message::{Blocks, Message};

use super::first_pass::Measurement;
use super::{HEARTBEAT_INTERVAL, Item, Outbound, Preparation, STALL_TIMEOUT, SendAllowance};

/// The most that copying saves up of its share. It is about the share of a full mirror queue of 64
/// MiB.
const COPY_SHARE_BYTES_MAX: u64 = 8 << 20;
/// A large write that a guest waits for is cut this small, so that several lanes carry it at once
/// (`journal/commit-timeline.md`).
const AWAITED_FRAME_BYTES_MAX: u64 = 256 << 10;

impl Outbound {
    /// Plans whatever is due. `unix_millis` is the time of day, which only labels recovery points.
    pub fn plan_frames(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
    ) -> io::Result<()> {
        self.checkpoints.advance_to(now);
        self.in_flight.limit_bytes_per_second = allowance
            .bytes_per_second
            .filter(|_| self.standby.is_none());
        self.measure_first_pass(now);
        self.choose_mode(now, allowance);
        self.note_lead(allowance);
        let allowance = &SendAllowance {
            frame_bytes: allowance.frame_bytes.min(self.slow_peer.frame_bytes()),
            compared_bytes_min: (allowance.compared_bytes_min).min(self.slow_peer.frame_bytes()),
            ..*allowance
        };
        self.observe_sync_wait(now);
        if self.is_time_to_sync(now, allowance) {
            return self.plan_round(now, unix_millis, allowance, None, true);
        }
        let copy_bytes =
            (allowance.may_copy && self.wants_to_copy()).then_some(allowance.frame_bytes);
        let is_due =
            copy_bytes.is_some() || now >= self.next_heartbeat() || self.has_urgent_work(allowance);
        if !is_due || !self.in_flight.has_room() {
            return Ok(());
        }
        self.plan_round(now, unix_millis, allowance, copy_bytes, false)?;
        if self.in_flight.is_empty() && now >= self.heartbeat_at {
            self.plan(Message::Ping.into(), AckAction::Nothing);
        }
        if self
            .standby
            .as_ref()
            .is_none_or(|standby| standby.is_catching_up)
        {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        Ok(())
    }

    /// Returns when the peer last acknowledged a frame, if only a drive keeps this stream from copying
    /// more now.
    pub(crate) fn last_progress_at_full_depth(&self) -> Option<Instant> {
        (self.in_flight.last_progress_at_full_depth()).filter(|_| self.has_blocks_to_copy())
    }

    /// Returns whether the stream is copying pieces so small that it leaves a fast drive and a fast link partly idle.
    pub(crate) fn has_small_pieces(&self) -> bool {
        self.scatter.has_small_pieces()
    }

    /// Returns the best recent rate, in which each small piece counts as a large one.
    pub(crate) fn plain_bytes_per_second(&self) -> u64 {
        self.scatter.as_plain_rate(self.bytes_per_second())
    }

    fn observe_sync_wait(&mut self, now: Instant) {
        // The standby is not late with a write that the owner's own device is holding up.
        let wanted = self.wanted().map(|wanted| {
            let backlog = self.peer_tracker.backlog();
            self.hurry_tracker(wanted, &backlog);
            self.attainable(wanted, &backlog)
        });
        let is_outrun = self.is_outrun();
        if let Some(standby) = &mut self.standby {
            // An outrun standby goes from one catch-up straight to the next.
            let is_catching_up = standby.is_catching_up && !is_outrun;
            (standby.sync_wait).observe(wanted, is_catching_up, now);
        }
    }

    fn measure_first_pass(&mut self, now: Instant) {
        let written_ahead_bytes = self.peer_tracker.backlog().written_ahead_bytes();
        if self.first_pass.needs_measuring(written_ahead_bytes, now) {
            let allocated_bytes = self.volume.image().allocated_bytes();
            self.first_pass.measured(
                Measurement {
                    allocated_bytes,
                    written_ahead_bytes,
                },
                now,
            );
        }
    }

    /// Starts or stops mirroring the guest's writes.
    fn choose_mode(&mut self, now: Instant, allowance: &SendAllowance) {
        self.is_stalled = self.in_flight.silence(now) >= STALL_TIMEOUT;
        debug_assert!(
            self.arrived_cost_bytes <= self.planned_cost_bytes,
            "the peer cannot have more than was planned"
        );
        let window = self.window(allowance);
        let lag_bytes = self.lag_bytes();
        let is_ahead = lag_bytes >= window;
        let bytes_remaining = self.bytes_remaining();
        let mut backlog = self.peer_tracker.backlog();
        // The end of a background first pass must mean that the whole disk has been copied.
        backlog.set_deferring(!allowance.is_background);
        if self.standby.is_some() {
            drop(backlog);
            return self.choose_pace(now, allowance);
        }
        let pass = backlog.resume_state().passes;
        let rewrites = backlog.rewrites();
        // Writes ahead of the first pass cost the link nothing.
        let is_window_full = self.planned_cost_bytes - self.arrived_cost_bytes >= window
            || backlog.queued_write_bytes() >= window
            || self.slow_peer.is_slow();
        let observation = Observation {
            pass,
            bytes_remaining,
            is_scanned: backlog.unscanned().is_empty(),
            added_bytes: self.first_pass.added_bytes(),
            deferred_bytes: self.first_pass.deferred_bytes(),
            negligible_bytes: window,
            rewrites,
            is_window_full,
        };
        let mode = match allowance.is_background {
            true => self
                .convergence
                .observe_in_background(observation, allowance.may_copy),
            false => self.convergence.observe(observation, now),
        };
        if allowance.is_background {
            // Its destination may be reading slowly on purpose.
            self.slow_peer = SlowPeer::default();
        } else if mode == Mode::Converging {
            let written = self.volume.backpressure().written();
            (self.slow_peer).observe(written, lag_bytes, self.is_stalled, now);
        }
        self.in_flight.width_bytes = self.slow_peer.width_bytes();
        // A guest that is far ahead of a stalled peer would have to wait for all of that lag once
        // the peer returned. Its writes are marked as dirty instead.
        if mode == Mode::Passes || (self.is_stalled && is_ahead) {
            backlog.stop_mirroring();
        } else if !backlog.is_mirroring() && !self.is_stalled {
            backlog.start_mirroring();
            self.planned_cost_bytes = backlog.applied_cost_bytes();
            self.arrived_cost_bytes = self.planned_cost_bytes;
        }
    }

    /// Returns whether there is something to send that should not wait for the next heartbeat.
    fn has_urgent_work(&self, allowance: &SendAllowance) -> bool {
        let sync_window = self.sync_window(allowance);
        let mut backlog = self.peer_tracker.backlog();
        let Some(standby) = &self.standby else {
            return backlog.is_mirroring()
                && backlog.applied_cost_bytes() > self.planned_cost_bytes;
        };
        let is_awaited = self.is_point_awaited(standby.sent, &backlog);
        let can_end_catch_up = standby.is_catching_up && backlog.is_consistent();
        let is_point_full = backlog.queued_write_bytes() >= standby.point_bytes();
        let unplanned_bytes =
            (backlog.applied_cost_bytes()).saturating_sub(self.planned_cost_bytes);
        let is_window_closing = sync_window.is_some_and(|window| unplanned_bytes >= window / 4);
        // Each point costs the standby a sync, so the next one gathers writes until the last has been acknowledged.
        let is_hurried = self.run_up.expects_cutover || self.strictness.are_writes_waiting();
        let holds_up_guest = is_hurried && unplanned_bytes > 0 && self.in_flight.is_empty();
        is_awaited
            || holds_up_guest
            || can_end_catch_up
            || is_point_full
            || is_window_closing
            || self.is_instant_due(&backlog)
            || backlog.has_queued_cut()
    }

    /// Plans one round. `copy_bytes` is how much the rate limits allow it to copy. If it
    /// `is_forced`, its recovery point is durable, and during a pre-sync it also begins a
    /// checkpoint.
    pub(super) fn plan_round(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
        copy_bytes: Option<u64>,
        is_forced: bool,
    ) -> io::Result<()> {
        self.plan_round_then(
            now,
            unix_millis,
            allowance,
            copy_bytes,
            is_forced,
            |_, _| {},
        )
    }

    /// Like [`Self::plan_round`], but runs `then` before any write can join the backlog.
    pub(super) fn plan_round_then(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
        copy_bytes: Option<u64>,
        is_forced: bool,
        then: impl FnOnce(&mut Self, &mut Backlog),
    ) -> io::Result<()> {
        let as_of = self.tracker.applied_until();
        let peer_tracker = Arc::clone(&self.peer_tracker);
        let backlog = &mut *peer_tracker.backlog();
        self.mark_unmended(backlog);
        let is_consistent = backlog.is_consistent();
        if let Some(standby) = self
            .standby
            .as_mut()
            .filter(|standby| !is_consistent && !standby.is_catching_up)
        {
            standby.is_catching_up = true;
            self.plan(Message::CatchUp.into(), AckAction::Nothing);
        }
        self.begin_instant(backlog, as_of);
        self.plan_position(backlog);
        let sealed = self.queue_early(backlog);
        let follows_point = (self.standby.as_ref())
            .is_some_and(|standby| standby.has_sealed_point && !standby.is_catching_up);
        let cut = backlog.take_queued_cut().filter(|_| follows_point);
        let has_cut = cut.is_some();
        let frame_bytes = match self.is_awaited() {
            true => allowance.frame_bytes.min(AWAITED_FRAME_BYTES_MAX),
            false => allowance.frame_bytes,
        };
        let queued_write_bytes = self.plan_queued_writes(backlog, cut, frame_bytes);

        // However much the guest writes, copying gets a share of the stream.
        let share = queued_write_bytes / BULK_GUARANTEE;
        let mut wanted = copy_bytes.map_or(0, |bytes| bytes.max(share));
        if self.always_mirrors(allowance) && backlog.has_blocks_to_copy() {
            // The guest's writes may keep the link full, and an earlier copy may take all the tokens
            // that are guaranteed to copying. The share is therefore saved up, and used without
            // waiting for those tokens (`journal/large-writes.md`).
            self.copy_share_bytes = COPY_SHARE_BYTES_MAX.min(self.copy_share_bytes + share);
            if !is_forced && self.checkpoints.may_copy() {
                wanted = wanted
                    .max(self.copy_share_bytes / allowance.frame_bytes * allowance.frame_bytes);
            }
        }
        while wanted > 0 && self.may_take_blocks(backlog) {
            let is_first_pass = !backlog.unscanned().is_empty();
            let batch_bytes = match backlog.is_comparing() {
                true => allowance.frame_bytes.max(allowance.compared_bytes_min),
                false => allowance.frame_bytes,
            };
            let copy_batch = peer_tracker.take_copy_batch(backlog, batch_bytes)?;
            let sparing = self.sparing.as_mut().filter(|_| !copy_batch.compare);
            let keep =
                |it: &mut Sparing| it.keep(&copy_batch, is_first_pass, self.volume.size_bytes());
            if let Some(frame) = sparing.and_then(keep) {
                self.plan(frame, AckAction::Kept);
            }
            let bytes = copy_batch.data_bytes();
            wanted = wanted.saturating_sub(allowance.frame_bytes);
            self.copy_share_bytes = self.copy_share_bytes.saturating_sub(allowance.frame_bytes);
            self.first_pass
                .count_copy_batch(bytes, copy_batch.deferred_bytes);
            if let Some(verification) = &mut self.verification {
                verification.note_sent(copy_batch.runs());
            }
            self.scatter.count_batch(bytes, copy_batch.piece_count());
            self.checkpoints.count_copied(bytes);
            self.in_flight.plan(bytes, AckAction::CopyBatch);
            self.items.push_back(Item::Unread(copy_batch));
        }
        if is_consistent {
            let sealed = backlog.is_ahead_of_image().then_some(sealed);
            self.plan_point(
                backlog,
                sealed,
                now,
                unix_millis,
                as_of,
                is_forced || has_cut,
            );
        }
        self.plan_checkpoint(backlog, now, is_forced && !self.is_prepared());
        self.end_instant(backlog, now, unix_millis, allowance.frame_bytes);
        then(self, backlog);
        Ok(())
    }

    /// Returns whether the stream goes on mirroring however full its link is, and must advance all
    /// the same.
    fn always_mirrors(&self, allowance: &SendAllowance) -> bool {
        let is_foreground_standby = self.standby.is_some() && !allowance.is_background;
        is_foreground_standby || self.convergence.mode() == Mode::Converging
    }

    /// Announces the owner's position, if it has changed and no recovery point will carry it.
    fn plan_position(&mut self, backlog: &Backlog) {
        let position = self.sent_position(backlog);
        let sequence = position.sequence;
        let has_points = (self.standby.as_ref()).is_some_and(|standby| standby.has_sealed_point);
        if !has_points && self.announced.replace(sequence) != Some(sequence) {
            self.plan(Message::Reached(position).into(), AckAction::Nothing);
        }
    }

    /// Plans all writes in the mirror queue, and returns their cost in bytes. A `cut` is planned after
    /// as many of them as it comes with.
    fn plan_queued_writes(
        &mut self,
        backlog: &mut Backlog,
        mut cut: Option<(usize, Arc<Cut>)>,
        frame_bytes: u64,
    ) -> u64 {
        let writes = backlog.take_queued_writes();
        if let Some(verification) = &mut self.verification {
            writes.iter().for_each(|it| verification.note_mirrored(it));
        }
        let total: u64 = writes.iter().map(WriteOp::cost_bytes).sum();
        // Early writes that have to be sent again were counted the first time.
        let applied = backlog.front().cost_bytes.max(self.planned_cost_bytes);
        if writes.is_empty() && self.arrived_cost_bytes == self.planned_cost_bytes {
            self.arrived_cost_bytes = applied;
        } else if writes.is_empty() && applied > self.planned_cost_bytes {
            self.plan(
                Message::Ping.into(),
                AckAction::Writes {
                    cost_bytes: applied,
                },
            );
        }
        self.planned_cost_bytes = applied;

        // A frame is paid for after it is sent, so a long one would leave its link deep in debt.
        let mut blocks = Blocks::default();
        let mut bytes = 0;
        let mut left = total;
        for (index, write) in writes.into_iter().enumerate() {
            let left_after = left - write.cost_bytes();
            let mut cut_before = cut.take_if(|(count, _)| *count == index);
            for part in write.split(frame_bytes) {
                if bytes >= frame_bytes || (bytes > 0 && cut_before.is_some()) {
                    let frame = std::mem::take(&mut blocks).into();
                    self.plan(
                        frame,
                        AckAction::Writes {
                            cost_bytes: applied - left,
                        },
                    );
                    bytes = 0;
                }
                self.plan_cut(cut_before.take());
                bytes += part.cost_bytes();
                left -= part.payload().len() as u64;
                blocks.push(part);
            }
            left = left_after;
        }
        if bytes > 0 {
            self.plan(
                blocks.into(),
                AckAction::Writes {
                    cost_bytes: applied,
                },
            );
        }
        self.plan_cut(cut);
        total
    }

    pub(super) fn plan_cut(&mut self, cut: Option<(usize, Arc<Cut>)>) {
        let Some((_, cut)) = cut else { return };
        self.plan(Message::Cut(Cut::clone(&cut)).into(), AckAction::Nothing);
        if let Some(standby) = &mut self.standby {
            standby.cut_in_flight = Some((cut, self.in_flight.planned()));
        }
    }

    /// Plans a recovery point, if the peer is a standby. The frames so far must bring the standby to
    /// one instant of the disk, which is the backlog's frozen one if it has any. If they are ahead of the image,
    /// `sealed` is a batch of which they hold every write.
    pub(super) fn plan_point(
        &mut self,
        backlog: &Backlog,
        sealed: Option<Sequence>,
        now: Instant,
        unix_millis: u64,
        as_of: Instant,
        is_forced: bool,
    ) {
        let epoch = self.sent_position(backlog).epoch;
        let may_have_tail = self.may_have_tail();
        let Some(standby) = &mut self.standby else {
            return;
        };
        let wanted = self.volume.sync_acks().wanted(self.peer_tracker.peer());
        let Front {
            cost_bytes,
            logged: sequence,
            ..
        } = backlog.frozen_front().unwrap_or(backlog.front());
        let whole = sequence.max(sealed.unwrap_or_default());
        let must_sync = wanted.is_some_and(|wanted| wanted.synced.min(whole) > standby.sent.synced);
        let must_store = wanted
            .is_none_or(|wanted| wanted.durable.min(sequence) > standby.sent.durable)
            || (must_sync && !may_have_tail);
        let durably = is_forced || must_store || now >= self.heartbeat_at;
        let mut progress = StandbyProgress {
            written: cost_bytes,
            received: sequence,
            ticket: wanted.map_or(0, |wanted| wanted.ticket),
            ..standby.sent
        };
        if durably {
            (progress.durable, progress.synced) = (sequence, whole);
        }
        let synced = (must_sync && !durably).then_some(StandbyProgress {
            synced: whole,
            ..progress
        });
        standby.sent = synced.unwrap_or(progress);
        standby.is_catching_up = false;
        if durably {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        let age = u64::try_from(now.saturating_duration_since(as_of).as_millis()).unwrap_or(0);
        let point = RecoveryPoint {
            position: Position { epoch, sequence },
            taken_at: unix_millis.saturating_sub(age),
        };
        let action = AckAction::Point {
            progress,
            as_of: durably.then_some(as_of),
        };
        let message = match sealed {
            Some(_) => Message::Tail {
                point,
                through: backlog.front().newest,
                durably,
            },
            None => Message::Point { point, durably },
        };
        self.plan(message.into(), action);
        if let Some(progress) = synced {
            self.plan(
                Message::Sync.into(),
                AckAction::Point {
                    progress,
                    as_of: None,
                },
            );
        }
    }

    /// Plans a checkpoint, if there is anything to save and one is due or forced.
    pub(super) fn plan_checkpoint(&mut self, backlog: &mut Backlog, now: Instant, is_forced: bool) {
        // A round of the pre-sync ends when every checkpoint is saved. If syncs took longer than
        // the usual interval, routine checkpoints would keep that from ever happening.
        let is_due = !matches!(self.preparation, Preparation::Syncing(_))
            && self.checkpoints.is_due(backlog.has_blocks_to_copy());
        if backlog.needs_checkpoint() && (is_forced || is_due) {
            if is_forced {
                self.plan_fold();
            }
            let number = self.checkpoints.begin(now);
            backlog.begin_checkpoint(number);
            self.plan(
                Message::Checkpoint(self.checkpoint(backlog, number)).into(),
                AckAction::Checkpoint,
            );
        }
    }
}
