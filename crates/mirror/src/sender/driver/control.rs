//! The loop that has a stream's frames planned, carries out its commands, applies backpressure to
//! the guest, and publishes the stream's status.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_volume::{Buffer, crash};
use tidewater_waits::BottleneckKind;
use tokio::sync::{mpsc, oneshot, watch};

use super::budget::SLEEP_MAX;
use super::line::Terms;
use super::{Queued, SILENCE_TIMEOUT, Stream, Way, respond};
use crate::pacing::awake::Awake;
use crate::protocol::compression::free_spare_encoders;
use crate::sender::error::{CommandError, Error};
use crate::sender::handle::{Command, Purpose, Status, unix_millis};
use crate::sender::planner::pre_sync::{BUSY_DEVICE_TIMEOUT, BUSY_SYNC};
use crate::sender::planner::{Item, Lead, Outbound, SendAllowance, Settlement};
use crate::sender::suspicion::Presence;
use crate::sender::verification::{Comparison, VerifyAction, VerifyMode};

/// A stream that waits this long for its peer, or for a read, is reported as lost. This is a
/// judgement between stalling guests and dropping a sync standby too readily.
const LOST_AFTER: Duration = Duration::from_millis(1500);
/// A step that comes this late shows that this host has paused, which is not the peer's fault.
const OWN_PAUSE: Duration = Duration::from_millis(100);
/// A lane's read that takes this long is taken to be why the peer is silent. The value is a judgement.
const SLOW_READ: Duration = Duration::from_millis(100);
/// A copy that is reading a slow drive keeps later ones off it for this long, which covers this loop's longest sleep.
const SLOW_CLAIM_TIME: Duration = Duration::from_millis(120);
/// A drive that gives one copy this much is faster than SATA, and works on many requests at once. The lock of that copy's
/// file then holds it back before the drive does, so it keeps no other copy off (`journal/scattered-disks.md`).
const PARALLEL_DRIVE_BYTES_PER_SECOND: u64 = 600_000_000;
/// No file on such a drive is as slow as this, even while it shares the link and its guest fills holes.
const SERIAL_DRIVE_BYTES_PER_SECOND: u64 = 250_000_000;
/// A stream that is older than this has a rate by which its drives can be judged.
const RATE_KNOWN_AFTER: Duration = Duration::from_millis(300);
/// A lesser drive keeps a copy waiting for up to this long at each sync, and later copies would take that for room
/// (`journal/crowded-drives.md`).
const SERIAL_CLAIM_TIME: Duration = Duration::from_millis(85);
/// While a guest's thread is busy on the line, this loop looks at the stream only this often.
const ATTENDED_PAUSE: Duration = Duration::from_millis(5);
/// It takes the line back once a reply is this late, in case that thread is stuck. Both values are judgements.
const ATTENDED_SILENCE_MAX: Duration = Duration::from_millis(50);
/// How many commands may wait. A handoff and a verification each have only one at a time.
const COMMANDS_MAX: usize = 16;

type VerifyRequest = (
    VerifyMode,
    oneshot::Sender<Result<Comparison, CommandError>>,
);

/// The state of the control loop. Dropping it releases the guest from backpressure, and marks the
/// mirror as disconnected.
pub(super) struct ControlLoop<'a> {
    stream: &'a Stream<'a>,
    queue: &'a mpsc::UnboundedSender<Queued>,
    // The next five fields are the commands that are under way.
    prepared: Option<(oneshot::Sender<()>, Instant)>,
    final_throttle: Option<FinalThrottle>,
    /// The requests that the running verification answers. They all came before it began.
    verifying: Vec<VerifyRequest>,
    /// The requests for later verifications.
    to_verify: Vec<VerifyRequest>,
    /// The requests for a settlement, each with its own once that has been planned.
    settling: Vec<(oneshot::Sender<()>, Option<Settlement>)>,
    has_sent_cutover: bool,
    /// Whether guests have been told of the line, and whether one of their threads is driving it.
    offers_line: bool,
    is_attended: bool,
    /// How many frames had been planned when this loop last sent any.
    own_frames: u64,
    /// The latest time for the next step.
    due_at: Instant,
}

/// Shrinks the replication lag before the gate closes.
///
/// Stopping the guest until the lag had gone would add all of that time to its pause. So the guest
/// may write one byte for every two that reach the peer. For a guest that wrote faster than the
/// link, that cut the stall from 160 ms to 23 ms (`journal/convergence.md`).
struct FinalThrottle {
    /// Becomes true, and stays so, once the lag is small enough to close the gate.
    is_lag_small: watch::Sender<bool>,
    /// The guest's lead when the throttle began.
    lead: Lead,
}

impl FinalThrottle {
    fn backpressure_limit(&self, arrived: u64) -> u64 {
        if *self.is_lag_small.borrow() {
            0
        } else {
            self.lead.limit(arrived)
        }
    }
}

impl<'a> ControlLoop<'a> {
    pub(super) fn new(stream: &'a Stream<'a>, queue: &'a mpsc::UnboundedSender<Queued>) -> Self {
        Self {
            stream,
            queue,
            prepared: None,
            final_throttle: None,
            verifying: Vec::new(),
            to_verify: Vec::new(),
            settling: Vec::new(),
            has_sent_cutover: false,
            offers_line: false,
            is_attended: false,
            own_frames: 0,
            due_at: Instant::now(),
        }
    }

    /// Calls [`Self::step`] whenever something has changed or is due, until that fails.
    pub(super) async fn run(mut self) -> Result<Infallible, Error> {
        let Stream { mirror, line, .. } = self.stream;
        let (sender, mut commands) = mpsc::channel(COMMANDS_MAX);
        *mirror.commands.lock() = Some(sender);
        let mut mirror_config = mirror.mirror_config.subscribe();
        let peer_tracker = Arc::clone(line.outbound().peer_tracker());
        let mut command = None;
        let mut awake = Awake::default();
        loop {
            let more_wanted = mirror.volume.sync_acks().more_wanted();
            mirror_config.mark_unchanged();
            let wake_at = self.step(command.take())?;
            self.due_at = wake_at;
            if wake_at <= Instant::now() {
                tokio::task::yield_now().await;
                command = commands.try_recv().ok();
                continue;
            }
            let throttle_released = async {
                match &self.final_throttle {
                    Some(final_throttle) => final_throttle.is_lag_small.closed().await,
                    None => std::future::pending().await,
                }
            };
            let backlog_changed = async {
                if self.is_attended {
                    tokio::time::sleep(ATTENDED_PAUSE).await;
                }
                peer_tracker.changed().await;
            };
            let event = async {
                tokio::select! {
                    next = commands.recv() => command = next,
                    () = backlog_changed => {}
                    () = line.changed.notified() => {}
                    () = more_wanted, if mirror.purpose == Purpose::Standby => {}
                    () = throttle_released => {}
                    Ok(()) = mirror_config.changed() => {}
                    () = tokio::time::sleep_until(wake_at.into()) => {}
                }
            };
            let is_awaited = !self.is_attended && mirror.volume.sync_acks().awaits(mirror.peer);
            awake.wait_for(is_awaited, event).await;
        }
    }

    /// Does everything that is due, and returns the latest time for the next call.
    fn step(&mut self, command: Option<Command>) -> Result<Instant, Error> {
        let now = Instant::now();
        let unix_millis = unix_millis();
        let Stream {
            line,
            budget,
            busy_at,
            cas_result: awaited_result,
            ..
        } = self.stream;
        let outbound = &mut *line.outbound();
        let taken_frames = outbound.taken_frames();
        self.follow_lanes(outbound, now);
        let pause = now.saturating_duration_since(self.due_at);
        if pause >= OWN_PAUSE {
            outbound.discount_silence(pause, now);
        }
        if outbound
            .silence(now)
            .min(now.saturating_duration_since(busy_at.get()))
            > SILENCE_TIMEOUT
        {
            return Err(Error::PeerSilent(SILENCE_TIMEOUT));
        }
        self.follow_drive(outbound, now);
        let allowance = budget.allowance(now);
        outbound.share_memory_with(budget.other_busy_standbys(outbound.is_busy_standby()));
        if self.stream.mirror.findings() > 0 {
            outbound.spare_peers_blocks(unix_millis);
        } else {
            outbound.stop_sparing();
        }
        match command {
            None => {}
            // The cutover message is a stream's last. A handoff that is retried needs a new stream.
            Some(_) if self.has_sent_cutover => {}
            Some(Command::Prepare(epoch, others, done)) => {
                crash::point("stream-before-prepare");
                outbound.prepare(epoch, &others);
                self.prepared = Some((done, now + BUSY_DEVICE_TIMEOUT));
            }
            Some(Command::FinalThrottle(is_lag_small)) => {
                crash::point("stream-before-throttle");
                self.final_throttle = Some(FinalThrottle {
                    is_lag_small,
                    lead: outbound.lead(),
                });
            }
            Some(Command::Verify(mode, done)) => self.to_verify.push((mode, done)),
            Some(Command::Settle(done)) => self.settling.push((done, None)),
            Some(Command::Hashed(step)) => outbound.hashed(step?),
            Some(Command::Cutover(cutover, cas_result)) => {
                crash::point("stream-before-go");
                self.has_sent_cutover =
                    outbound.send_cutover(now, unix_millis, &allowance, cutover)?;
                awaited_result.replace(self.has_sent_cutover.then_some(cas_result));
            }
        }
        if !self.has_sent_cutover {
            // A verification step just ahead of the cutover would add the peer's read to the
            // guest's pause.
            if self.prepared.is_none() && self.final_throttle.is_none() {
                while let Some(mode) = self.verification_mode(outbound, now) {
                    let action = outbound.verify(mode, now, unix_millis, &allowance)?;
                    self.advance_verification(mode, action);
                    if !self.verifying.is_empty() || outbound.owes_audit() {
                        break;
                    }
                }
                self.settling.retain(|(done, _)| !done.is_closed());
                for (_, planned) in self.settling.iter_mut().filter(|(_, it)| it.is_none()) {
                    *planned = outbound.plan_settlement(now, unix_millis, &allowance)?;
                }
                let is_done =
                    |(_, it): &mut (_, Option<_>)| it.is_some_and(|it| outbound.is_settled(it));
                for (done, _) in self.settling.extract_if(.., is_done) {
                    respond(done, ());
                }
            }
            outbound.expect_cutover(self.prepared.is_some() || self.final_throttle.is_some());
            outbound.expect_cuts(self.stream.mirror.is_cut_regularly());
            outbound.plan_frames(now, unix_millis, &allowance)?;
        }
        self.dispatch_items(outbound, &allowance, now)?;
        // A round copies one batch, and every lane can do with one.
        let lanes = &self.stream.lanes;
        for _ in 1..lanes.count() {
            let has_tokens = allowance.may_copy && budget.copy_delay(now).is_zero();
            if self.has_sent_cutover || !has_tokens || !outbound.wants_to_copy() {
                break;
            }
            outbound.plan_frames(now, unix_millis, &allowance)?;
            self.dispatch_items(outbound, &allowance, now)?;
        }
        if let Some(progressed_at) = outbound.last_progress_at_full_depth()
            && !self.leaves_room(outbound, now)
            && outbound.bytes_per_second() < PARALLEL_DRIVE_BYTES_PER_SECOND
        {
            let is_source_slow = self.stream.reads.has_waiting()
                || 2 * lanes.jobs.reading_count() > lanes.count().into();
            let extra = SERIAL_CLAIM_TIME * self.has_serial_drive(outbound, now).into();
            budget.claim_drive(is_source_slow, progressed_at + extra);
        }
        budget.steer(&outbound.reader().compressor, now);

        // The guest's pause includes a sync on this host too. So the handoff waits, for a limited
        // time, while staged writes are being applied late.
        let is_time = |(_, wait_until): &mut (_, Instant)| {
            let is_late = outbound.tracker().applied_until() + BUSY_SYNC < now;
            outbound.is_prepared() && (!is_late || now >= *wait_until)
        };
        if let Some((done, _)) = self.prepared.take_if(is_time) {
            respond(done, ());
        }
        self.final_throttle
            .take_if(|final_throttle| final_throttle.is_lag_small.is_closed());
        let is_held = self.stream.mirror.mirror_config.borrow().is_held;
        outbound.mirror_strictly(is_held, now, &allowance);
        self.apply_backpressure(outbound, &allowance);
        budget.set_queued(outbound.has_blocks_to_copy());
        self.publish(outbound, now);
        outbound.answer_writes();
        self.note_view_failure(outbound);
        if outbound.taken_frames() > taken_frames {
            self.own_frames = outbound.taken_frames();
        }
        self.offer_line(outbound, allowance, now);

        let wake_at = if self.has_sent_cutover {
            now + SLEEP_MAX
        } else if outbound.wants_to_copy() {
            now + budget.copy_delay(now).min(SLEEP_MAX)
        } else {
            outbound.deadline(now).max(now)
        };
        Ok((outbound.strictness_deadline(now)).map_or(wake_at, |at| at.min(wake_at)))
    }

    /// Returns whether other moves should copy beside this one, even though it waits for a drive.
    fn leaves_room(&self, outbound: &Outbound, now: Instant) -> bool {
        outbound.has_small_pieces()
            && !self.has_serial_drive(outbound, now)
            && !outbound.is_destination_slow()
            && self.stream.mirror.drive.queue.slow_room(now).is_none()
    }

    /// Returns whether the stream is slower than its file alone would make it, so that a drive which holds it back has no room.
    fn has_serial_drive(&self, outbound: &Outbound, now: Instant) -> bool {
        now >= self.stream.started + RATE_KNOWN_AFTER
            && outbound.plain_bytes_per_second() < SERIAL_DRIVE_BYTES_PER_SECOND
    }

    /// Opens the line to guests' threads for as long as the stream has no other work.
    fn offer_line(&mut self, outbound: &Outbound, allowance: SendAllowance, now: Instant) {
        let Stream {
            mirror,
            line,
            budget,
            ..
        } = self.stream;
        let is_handing_over =
            self.prepared.is_some() || self.final_throttle.is_some() || self.has_sent_cutover;
        let is_plain = !is_handing_over
            && outbound.only_serves_guests()
            && outbound.silence(now) < ATTENDED_SILENCE_MAX;
        let fare = is_plain.then(|| budget.guest_fare()).flatten();
        let offered_before = std::mem::replace(&mut self.offers_line, fare.is_some());
        let own_frames = self.own_frames;
        self.is_attended = line.set_terms(fare.map(|fare| Terms {
            allowance,
            fare,
            own_frames,
        }));
        if self.offers_line != offered_before {
            let line = self.offers_line.then(|| Arc::clone(line) as _);
            mirror.volume.sync_acks().set_line(mirror.peer, line);
        }
    }

    /// Tells the drive's queue how long staged writes wait, and adapts the stream if the drive is slow.
    fn follow_drive(&self, outbound: &Outbound, now: Instant) {
        let queue = &self.stream.mirror.drive.queue;
        let staged_wait = now.saturating_duration_since(outbound.tracker().applied_until());
        queue.note_staged_wait(staged_wait, now);
        let is_slow = queue.slow_room(now).is_some();
        self.stream.mirror.volume.image().set_drive_slow(is_slow);
        if is_slow && self.stream.reading_since().is_some() {
            self.stream.budget.claim_drive(true, now + SLOW_CLAIM_TIME);
        }
    }

    /// Takes in what the lanes have done, and asks for more of them if the stream's rate needs that.
    fn follow_lanes(&self, outbound: &mut Outbound, now: Instant) {
        let lanes = &self.stream.lanes;
        if (lanes.jobs.reading_since()).is_some_and(|since| now >= since + SLOW_READ) {
            outbound.excuse_silence(now);
        }
        lanes.acknowledged(outbound.acknowledged_frames());
        let sent_bytes = lanes.jobs.take_sent_bytes();
        if sent_bytes > 0 {
            outbound.count_sent(sent_bytes);
            let needs_spare =
                outbound.reader().compressor.is_compressing() || outbound.is_awaited();
            lanes.keep_up_with(outbound.bytes_per_second(), needs_spare);
        }
    }

    /// Returns the mode of the verification that is running, or else of the one that is to begin now.
    fn verification_mode(&mut self, outbound: &mut Outbound, now: Instant) -> Option<VerifyMode> {
        if outbound.owes_audit() {
            return Some(VerifyMode::Audit);
        } else if self.verifying.is_empty() {
            let mut modes = self.to_verify.iter().map(|(mode, _)| *mode);
            let next = modes.find(|mode| outbound.may_begin_verification(*mode, now))?;
            (self.verifying).extend(self.to_verify.extract_if(.., |(mode, _)| *mode == next));
        } else if self.verifying.iter().all(|(_, done)| done.is_closed()) {
            outbound.abandon_verification();
        }
        Some(self.verifying[0].0)
    }

    fn advance_verification(&mut self, mode: VerifyMode, action: VerifyAction) {
        match action {
            VerifyAction::Wait => {}
            VerifyAction::Read(reader) => {
                let commands = self.stream.mirror.commands.lock().clone();
                let commands = commands.expect("the control loop is running");
                // Sending fails only if the stream has ended, and the verification with it.
                tidewater_blocking::spawn_blocking(move || {
                    commands
                        .blocking_send(Command::Hashed(reader.run()))
                        .is_ok()
                });
            }
            VerifyAction::Finish(comparison) => {
                let mirror = self.stream.mirror;
                if comparison.vouches_for_peer(mode) {
                    mirror.stats.lock().checked_at = Some(Instant::now());
                }
                for (_, done) in self.verifying.drain(..) {
                    respond(done, Ok(comparison));
                }
            }
        }
    }

    /// Queues the planned frames for the writer, and starts reading the copy batches that no lane will.
    fn dispatch_items(
        &self,
        outbound: &mut Outbound,
        allowance: &SendAllowance,
        now: Instant,
    ) -> io::Result<()> {
        let Stream { budget, lanes, .. } = self.stream;
        // A planning round may take more copy batches than there are tokens for. The rest wait for
        // their tokens when they are written.
        let mut may_prepay = allowance.may_copy;
        // A move opens its stream just before the link becomes free, and must then fill it at once.
        let is_next = self.stream.mirror.purpose == Purpose::Move && !allowance.is_background;
        if is_next || allowance.may_copy {
            lanes.note_copying(|| outbound.bytes_to_send(), allowance.bytes_per_second, now);
        }
        while let Some(item) = outbound.next_item() {
            let bytes = item.payload_bytes();
            let mut prepaid = None;
            let is_unread = matches!(item, Item::Unread(_));
            outbound
                .reader()
                .unread
                .fetch_add(is_unread.into(), Relaxed);
            if is_unread && may_prepay {
                budget.charge_copy_batch(bytes, now);
                prepaid = Some(bytes);
                may_prepay = budget.copy_delay(now).is_zero();
            }
            let way = match (lanes.take(bytes, outbound.taken_frames()), item) {
                (true, item) => Way::OnLane(item),
                (false, Item::Ready(frame)) => Way::Ready(frame),
                (false, Item::Unread(batch)) => Way::Reading(self.stream.reads.push(batch)),
            };
            self.queue
                .send(Queued { way, prepaid })
                .map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    }

    /// Sets the guest's backpressure limit to the lower of the planner's and the final throttle's.
    fn apply_backpressure(&self, outbound: &Outbound, allowance: &SendAllowance) {
        let mirror = self.stream.mirror;
        let mut limit = outbound.backpressure_limit(Instant::now(), allowance);
        if let Some(final_throttle) = &self.final_throttle {
            let is_lag_small = outbound.is_lag_small(allowance);
            final_throttle
                .is_lag_small
                .send_if_modified(|was_small| is_lag_small && !std::mem::replace(was_small, true));
            limit =
                limit.map(|limit| limit.min(final_throttle.backpressure_limit(outbound.arrived())));
        }
        mirror.volume.backpressure().set_limit(mirror.peer, limit);
    }

    fn note_view_failure(&self, outbound: &mut Outbound) {
        if let Some(why) = outbound.take_view_failure() {
            self.stream.mirror.stats.lock().obstacle = Some(format!(
                "its guest writes faster than the link carries, and the owner cannot keep a frozen view \
                 to send instead: {why}"
            ));
        }
    }

    /// Updates the mirror's statistics and status.
    fn publish(&self, outbound: &mut Outbound, now: Instant) {
        let mirror = self.stream.mirror;
        let resume_state = outbound.resume_state();
        let is_mirroring = outbound.is_mirroring_whole_disk();
        let unread = outbound.inspection().filter(|_| outbound.owes_audit());
        let bytes_remaining = (outbound.bytes_lacking()).max(unread.map_or(0, |it| it.bytes_left));
        let is_comparing = outbound.is_comparing() || unread.is_some();
        let is_copied = outbound.is_copied();
        let is_scanned = outbound.peer_tracker().backlog().unscanned().is_empty();
        let is_sending_instants = outbound.is_sending_instants();
        let is_ready_for_cut = is_sending_instants && outbound.is_ready_for_cut();
        let reading_since = self.stream.reading_since();
        let is_queued_behind_guests = reading_since.is_some()
            && mirror.drive.queue.is_limited_by_guests(now)
            && !self.stream.budget.is_link_bound(now);
        let leaves_room = self.leaves_room(outbound, now) && !self.stream.budget.is_link_bound(now);
        let lateness = outbound.take_lateness();
        let is_limping;
        let waits_for_drive = reading_since.is_some()
            || (outbound.has_blocks_to_copy()
                && self.stream.budget.held_by(now) == Some(BottleneckKind::SourceDrive));
        let is_yielding =
            is_queued_behind_guests || (waits_for_drive && mirror.drive.is_yielding(now));
        {
            let mut stats = mirror.stats.lock();
            is_limping = stats.is_limping;
            stats.lateness.add(lateness);
            stats.is_destination_slow = outbound.is_destination_slow();
            stats.cannot_converge = outbound.cannot_converge();
            stats.passes = resume_state.passes;
            stats.bytes_sent = resume_state.bytes_sent;
            stats.bytes_remaining = bytes_remaining;
            stats.is_comparing = is_comparing;
            stats.is_copied = is_copied;
            stats.leaves_room = leaves_room;
            stats.is_yielding = is_yielding;
            stats.is_outrun = outbound.is_outrun();
            stats.is_sending_instants = is_sending_instants;
            stats.is_ready_for_cut = is_ready_for_cut;
            // A standby may take long to fold a catch-up, and its lag already says how it is doing.
            stats.is_sync_overdue = (mirror.purpose == Purpose::Move
                && outbound.saving_time(now) > SILENCE_TIMEOUT)
                || outbound.inspection().is_some_and(|it| it.is_overdue(now));
            if stats.is_in_first_pass {
                (stats.checked_at, stats.is_in_first_pass) = (Some(now), !is_scanned);
            }
            stats.has_old_image = resume_state.compare;
            // A stream that is waiting for tokens still counts as in contact, as long as the peer
            // has acknowledged every frame that was sent.
            if outbound.silence(now).is_zero()
                && self.stream.is_established()
                && !stats.is_sync_overdue
            {
                stats.heard_at = now;
            }
            if let Some(as_of) = outbound.standby_as_of() {
                if stats.as_of.replace(as_of) != Some(as_of) {
                    stats.obstacle = None;
                }
                stats.has_point = Some(true);
            }
        }
        if let Some(idle_state) = outbound.idle_state() {
            *mirror.idle_state.lock() = Some(idle_state);
        }
        if !lateness.held.is_zero() {
            mirror.guest_was_held.notify_one();
        }
        let is_gone = mirror.note_silence(outbound.silence(now), || {
            let round_trip = outbound.round_trip();
            (self.has_sent_cutover || outbound.keeps_guest_waiting())
                .then_some(Presence::Doubted { round_trip })
        });
        let is_waiting = || outbound.keeps_guest_waiting();
        let is_crawling = mirror.note_hold(outbound.held_since(now), is_waiting, now);
        let is_lost = outbound.silence(now) >= LOST_AFTER
            || is_gone
            || is_crawling
            || is_limping
            || reading_since.is_some_and(|since| now >= since + LOST_AFTER)
            || outbound.is_sync_wait_overdue();
        let is_caught_up = outbound.is_caught_up();
        let status = Status {
            is_connected: true,
            is_mirroring,
            is_caught_up,
            is_ready: is_caught_up && !is_lost && outbound.is_ready(),
            is_lost,
        };
        mirror
            .status
            .send_if_modified(|old| std::mem::replace(old, status) != status);
    }
}

impl Drop for ControlLoop<'_> {
    fn drop(&mut self) {
        let mirror = self.stream.mirror;
        mirror.volume.backpressure().set_limit(mirror.peer, None);
        self.note_view_failure(&mut self.stream.line.outbound());
        Buffer::free_spare();
        free_spare_encoders();
        *mirror.idle_state.lock() = None;
        *mirror.commands.lock() = None;
        mirror.presence.send_replace(Presence::Assumed);
        mirror.hold.send_replace(None);
        let mut stats = mirror.stats.lock();
        (stats.is_destination_slow, stats.cannot_converge) = (false, false);
        drop(stats);
        mirror.report_lost();
        mirror.volume.backpressure().set_arrived(mirror.peer, None);
    }
}
