//! Decides what goes on one stream, and what the peer's replies mean.
//!
//! [`Outbound`] is the central type. Its methods are spread by subject over [`round`], [`handoff`],
//! [`early`], [`idle`], [`memory_share`], [`outrun`], [`strict`], [`timing`] and [`verify`]. The other modules are small state machines that it owns, and that do no
//! I/O.
//!
//! Amounts of the guest's writes are measured in *cost bytes*, on the scale of
//! `Backpressure::written`. That counter rises with every write that the volume accepts. The *lag*
//! is how far it is ahead of what the peer has applied, and the *window* is the lag that is
//! allowed.

mod checkpoints;
mod convergence;
mod early;
mod first_pass;
mod handoff;
mod hold;
mod idle;
mod in_flight;
mod lateness;
mod lead;
mod memory_share;
mod mending;
mod outrun;
pub(crate) mod pre_sync;
mod round;
mod scatter;
mod scrub_rest;
mod slow_peer;
mod sparing;
mod strict;
mod sync_wait;
mod timing;
mod verify;

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tidewater_ownership::{CopyId, Cut, Sequence};
use tidewater_volume::{
    AuditState, Backlog, BlockSet, Checkpoint, CopyBatch, PeerTracker, ResumeState, Runs,
    StandbyProgress, Tracker, Volume,
};

use self::checkpoints::{Checkpoints, highest_used_number};
use self::convergence::{Convergence, Mode};
use self::first_pass::{FirstPass, Measurement};
use self::handoff::RunUp;
pub use self::idle::IdleState;
use self::in_flight::{AckAction, InFlight};
pub use self::lateness::{LATE_AFTER, Lateness, SATURATED_BYTES_PER_SECOND};
pub(crate) use self::lead::Lead;
use self::outrun::Pace;
use self::pre_sync::PreSync;
use self::slow_peer::SlowPeer;
use self::sparing::Sparing;
use self::strict::Strictness;
use self::sync_wait::SyncWait;
pub use self::verify::Settlement;
use crate::pacing::bytes_in;
use crate::protocol::error::ProtocolError;
use crate::protocol::lane::Placeholder;
use crate::protocol::message::{Frame, Key, Message, ReceiverHello};
use crate::sender::compressor::Compressor;
use crate::sender::error::Error;
use crate::sender::reader::Reader;
use crate::sender::verification::{Verification, VerifyMode};

/// A peer that is silent for this long is stalled, and causes no more backpressure. This is a
/// judgement of how long a guest should wait for a peer that may be dead.
const STALL_TIMEOUT: Duration = Duration::from_millis(600);
/// The time between a standby's durable recovery points, and between the pings of a quiet stream.
/// With this value the 99th percentile of a standby's lag was 0.27 s (`journal/standby.md`).
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The smallest window, which lets a guest make progress however low the rate limit is.
const WINDOW_BYTES_MIN: u64 = 64 << 10;
/// The largest window. It is half of what the mirror queue holds, so that backpressure sets in
/// before the queue overflows.
const WINDOW_BYTES_MAX: u64 = 32 << 20;
/// Writes that the peer lacks are held in memory, so the windows of one host's moves share this
/// much. `journal/data-path.md` has the memory use that led to this limit.
const WINDOWS_BYTES_MAX: u64 = 128 << 20;
/// One planned frame of the stream.
#[derive(Debug)]
pub enum Item {
    /// A frame that can be sent as it is.
    Ready(Frame),
    /// Blocks that become a frame through [`Reader::read`].
    Unread(CopyBatch),
}

impl Item {
    /// Returns what keeps this frame's place if it is sent on a lane, for a disk of `size_bytes`.
    pub fn placeholder(&self, size_bytes: u64) -> Message {
        Message::OnLane(match self {
            Self::Ready(frame) => Placeholder::of_frame(frame),
            Self::Unread(copy_batch) => Placeholder::of_copy_batch(copy_batch, size_bytes),
        })
    }

    /// Returns the most data that the frame will carry. A copy batch's hashes count as none.
    pub(crate) fn payload_bytes(&self) -> u64 {
        match self {
            Self::Ready(frame) => frame.payload_bytes(),
            Self::Unread(copy_batch) if copy_batch.compare => 0,
            Self::Unread(copy_batch) => copy_batch.data_bytes(),
        }
    }
}

/// What the rate limits allow one planning round to do.
#[derive(Clone, Copy, Debug)]
pub struct SendAllowance {
    /// The amount of data to put into one frame. It must not be zero.
    pub frame_bytes: u64,
    /// The least data whose hashes go into one frame.
    pub compared_bytes_min: u64,
    /// Whether there are tokens for a copy batch now.
    pub may_copy: bool,
    /// The lowest rate limit that applies to this stream's mirrored writes, if there is any.
    pub bytes_per_second: Option<u64>,
    /// How many other moves are leaving this host.
    pub other_moves: u64,
    /// See [`crate::MirrorConfig::is_background`].
    pub is_background: bool,
}

/// Plans the frames of one stream from the owner to a peer.
///
/// The caller creates it with [`open`](Self::open), and then repeats these steps:
///
/// - Call [`plan_frames`](Self::plan_frames) after any write or reply, and by the
///   [`deadline`](Self::deadline) at the latest.
/// - Take the frames from [`next_item`](Self::next_item), and call [`sending`](Self::sending) as
///   each goes to the socket. They must be sent in that order.
/// - Pass the peer's replies to [`applied`](Self::applied) and [`saved`](Self::saved).
/// - Apply the [`backpressure_limit`](Self::backpressure_limit) to the volume.
///
/// A block that the peer lacks is always accounted for in the peer's backlog, until a checkpoint
/// after it has been saved. Dropping the planner rewinds the backlog, so that the next stream sends
/// again whatever was not saved.
///
/// The planner uses no socket and never sleeps, and its timeouts use the `now` that it is given.
/// But it is not pure. Opening may sync the change index and draws random numbers, planning looks up
/// the image's extents, and the age of a recovery point comes from the volume's clock.
#[derive(Debug)]
pub struct Outbound {
    volume: Arc<Volume>,
    tracker: Arc<Tracker>,
    peer_tracker: Arc<PeerTracker>,
    reader: Arc<Reader>,
    /// The frames that have been planned, and that the caller has not yet taken.
    items: VecDeque<Item>,
    in_flight: InFlight,
    convergence: Convergence,
    slow_peer: SlowPeer,
    strictness: Strictness,
    /// `None` for a move's destination, which keeps no recovery points.
    standby: Option<StandbyState>,
    first_pass: FirstPass,
    scatter: scatter::Scatter,
    /// The bytes that copying has earned as its share of the mirrored writes, and not yet used.
    copy_share_bytes: u64,
    checkpoints: Checkpoints,
    /// The guest's writes up to this value of `Backpressure::written` have been planned.
    planned_cost_bytes: u64,
    /// The peer has applied the writes up to this value. It is at most `planned_cost_bytes`.
    arrived_cost_bytes: u64,
    /// The lead when the guest was last within its window, or was first held to that. It is `None` while it is not.
    tolerated_lead: Option<Lead>,
    /// The sequence number in the last [`Message::Reached`].
    announced: Option<Sequence>,
    /// Whether the peer has been silent for [`STALL_TIMEOUT`].
    is_stalled: bool,
    preparation: Preparation,
    run_up: RunUp,
    verification: Option<Verification>,
    /// See [`ReceiverHello::open_id`].
    peers_open_id: u64,
    scrub_rest: scrub_rest::ScrubRest,
    /// Set while the peer is known to differ.
    sparing: Option<Sparing>,
    /// The blocks that the peer has asked for, and that this copy cannot read either.
    unmended: BlockSet,
    /// All that the peer has last asked for.
    peers_unreadable: Runs,
    /// When the next heartbeat is due, unless the stream is idle.
    heartbeat_at: Instant,
}

/// How far the preparation for a handoff has come.
#[derive(Debug)]
enum Preparation {
    /// [`Message::Prepare`] has been planned.
    Requested,
    /// The peer has acknowledged that message.
    Acknowledged,
    /// The pre-sync is running.
    Syncing(PreSync),
    /// The preparation has finished, or none was requested.
    Done,
}

/// What a stream to a standby knows about its recovery points.
#[derive(Debug, Default)]
struct StandbyState {
    /// Whether [`Message::CatchUp`] has been planned, and no recovery point since.
    is_catching_up: bool,
    /// What the standby will have confirmed once it has applied the last planned recovery point.
    sent: StandbyProgress,
    /// Whether the standby has acknowledged any recovery point on this stream.
    has_sealed_point: bool,
    /// The standby durably has every write that was acknowledged to the guest before this time.
    as_of: Option<Instant>,
    sync_wait: SyncWait,
    lateness: Lateness,
    pace: Pace,
    /// The mirror queue's share of the host's memory, if the queue must keep to one.
    queue_share_bytes: Option<u64>,
    /// The last cut that was planned, until the standby has applied this many frames. Holding it keeps
    /// the next cut from being taken.
    cut_in_flight: Option<(Arc<Cut>, u64)>,
}

impl Outbound {
    /// Starts a stream to `peer`, and plans its first frame. The stream resumes if the owner has a
    /// backlog that covers the checkpoint in the peer's hello. Otherwise it starts a first pass.
    /// This may block on the disk.
    pub fn open(
        volume: &Arc<Volume>,
        peer: CopyId,
        is_standby: bool,
        hello: &ReceiverHello,
        now: Instant,
    ) -> Result<Self, Error> {
        let known = volume
            .tracker()
            .and_then(|tracker| tracker.peer_tracker(peer));
        let resume_state = known
            .as_ref()
            .map(|peer_tracker| peer_tracker.backlog().resume_state());
        let mut shared = None;
        let (tracker, peer_tracker) = volume.track(|tracker| {
            let resumable = tracker.peer_tracker(peer).filter(|own| {
                let backlog = own.backlog();
                let is_covered = |theirs| backlog.resume_state().covers(&theirs);
                backlog.audit != AuditState::Failed && hello.checkpoint.is_some_and(is_covered)
            });
            shared = hello.checkpoint.filter(|_| resumable.is_some());
            let peer_tracker = match resumable {
                Some(peer_tracker) => peer_tracker,
                None => {
                    let compare = hello.has_data || hello.point.is_some();
                    let fresh = ResumeState::new(peer, fastrand::u64(..), compare);
                    let bytes_sent = resume_state.map_or(0, |resume_state| resume_state.bytes_sent);
                    tracker.reset_peer_tracker(
                        ResumeState {
                            bytes_sent,
                            ..fresh
                        },
                        Runs::new(),
                    )?
                }
            };
            Ok((Arc::clone(tracker), peer_tracker))
        })?;

        // The first recovery point must have every write that an earlier stream has sent early.
        if !hello.early_blocks.is_empty() || volume.sync_acks().awaits(peer) {
            tracker.apply_staged()?;
        }

        let mut backlog = peer_tracker.backlog();
        backlog.rewind();
        if !hello.is_heir || shared.is_none() {
            backlog.audit = AuditState::Unasked;
        } else if backlog.audit != AuditState::Passed(hello.open_id) {
            backlog.audit = AuditState::Owed;
        }
        expect_within(&hello.early_blocks, &backlog)?;
        hello.early_blocks.iter().for_each(|run| backlog.mark(*run));
        let uncounted = hello
            .bytes_received
            .saturating_sub(backlog.resume_state().bytes_sent);
        backlog.count_sent(uncounted);
        let ResumeState {
            lineage,
            bytes_sent,
            ..
        } = backlog.resume_state();
        let cost_bytes = backlog.applied_cost_bytes();
        let last_checkpoint_number = backlog.last_checkpoint_number();
        let written_ahead_bytes = backlog.written_ahead_bytes();
        drop(backlog);
        let allocated_bytes = volume.image().allocated_bytes();
        let measurement = Measurement {
            allocated_bytes,
            written_ahead_bytes,
        };

        let mut key = Key::default();
        getrandom::fill(&mut key).map_err(|error| io::Error::other(error.to_string()))?;
        let resumed_from = shared.map_or(0, |checkpoint| checkpoint.number);
        let number = highest_used_number(volume.epochs().won, last_checkpoint_number, resumed_from);
        let mut outbound = Self {
            first_pass: FirstPass::new(peer_tracker.unscanned_data_bytes()?, measurement, now),
            scatter: Default::default(),
            copy_share_bytes: 0,
            volume: Arc::clone(volume),
            tracker,
            reader: Arc::new(Reader {
                peer_tracker: Arc::clone(&peer_tracker),
                key,
                compressor: Compressor::default(),
                repair_id: OnceLock::new(),
                reading: Default::default(),
                encoding: Default::default(),
                unread: 0.into(),
            }),
            peer_tracker,
            items: VecDeque::new(),
            in_flight: InFlight::new(now),
            convergence: Convergence::default(),
            slow_peer: SlowPeer::default(),
            strictness: Strictness::Loose,
            standby: is_standby.then(StandbyState::default),
            checkpoints: Checkpoints::after(number, now),
            planned_cost_bytes: cost_bytes,
            arrived_cost_bytes: cost_bytes,
            tolerated_lead: None,
            announced: None,
            is_stalled: false,
            preparation: Preparation::Done,
            run_up: RunUp::default(),
            verification: None,
            peers_open_id: hello.open_id,
            scrub_rest: Default::default(),
            sparing: None,
            unmended: BlockSet::default(),
            peers_unreadable: Runs::new(),
            heartbeat_at: now,
        };
        let resumes = shared.is_some();
        let size_bytes = volume.size_bytes();
        let start = Message::Start {
            lineage,
            resumes,
            key,
            bytes_sent,
            size_bytes,
        };
        outbound.plan(start.into(), AckAction::Nothing);
        Ok(outbound)
    }

    /// Returns the tracker of the blocks that this peer lacks.
    pub fn peer_tracker(&self) -> &Arc<PeerTracker> {
        &self.peer_tracker
    }

    /// Returns the volume's write tracker.
    pub fn tracker(&self) -> &Arc<Tracker> {
        &self.tracker
    }

    /// Returns the reader for this stream's [`Item::Unread`] frames.
    pub fn reader(&self) -> &Arc<Reader> {
        &self.reader
    }

    /// Takes the oldest planned frame.
    pub fn next_item(&mut self) -> Option<Item> {
        self.items.pop_front()
    }

    /// Returns how many frames have been taken with [`Self::next_item`].
    pub(crate) fn taken_frames(&self) -> u64 {
        self.in_flight.planned() - self.items.len() as u64
    }

    /// Returns how many frames have been sent, which is the number of the next.
    pub(crate) fn sent_frames(&self) -> u64 {
        self.in_flight.sent()
    }

    /// Returns how many frames the peer has acknowledged.
    pub(crate) fn acknowledged_frames(&self) -> u64 {
        self.in_flight.applied()
    }

    /// Records that the next frame is going to the socket. Call it once for each item, in order.
    pub fn sending(&mut self, now: Instant) {
        if let (AckAction::Checkpoint, Preparation::Syncing(pre_sync)) =
            (self.in_flight.sending(now), &mut self.preparation)
        {
            pre_sync.checkpoint_sent(now);
        }
    }

    /// Returns how long the peer has sent no acknowledgement although one is due.
    pub fn silence(&self, now: Instant) -> Duration {
        self.in_flight.silence(now)
    }

    /// Records that the peer could not have acknowledged more by `now`, because a frame that has been
    /// announced to it is still being read.
    pub(crate) fn excuse_silence(&mut self, now: Instant) {
        self.in_flight.excuse_silence(now);
    }

    /// Returns the best rate at which the peer has lately acknowledged data.
    pub(crate) fn bytes_per_second(&self) -> u64 {
        self.in_flight.bytes_per_second()
    }

    /// Returns how long the peer has been saving one checkpoint. It goes on acknowledging frames meanwhile.
    pub fn saving_time(&self, now: Instant) -> Duration {
        self.checkpoints.owed_for(now)
    }

    /// Returns the latest time for the next planning round, if nothing happens before then.
    pub fn deadline(&self, now: Instant) -> Instant {
        match self.preparation {
            Preparation::Syncing(_) if self.checkpoints.are_saved() => now,
            Preparation::Syncing(_) => now + Duration::from_millis(10),
            _ if self.in_flight.is_empty() => self.next_heartbeat(),
            _ => now + STALL_TIMEOUT / 6,
        }
    }

    /// Returns how much is left to copy. During the first pass this is an estimate.
    pub fn bytes_remaining(&self) -> u64 {
        let backlog = self.peer_tracker.backlog();
        let unscanned = if backlog.unscanned().is_empty() {
            0
        } else {
            self.first_pass.unscanned_bytes()
        };
        unscanned + backlog.dirty_bytes()
    }

    /// Like [`Self::bytes_remaining`], with the writes that are queued for a standby. No window bounds those.
    pub fn bytes_lacking(&self) -> u64 {
        let is_queueing = self.standby.is_some() && self.is_mirroring_whole_disk();
        self.bytes_remaining() + if is_queueing { self.lag_bytes() } else { 0 }
    }

    /// Like [`Self::bytes_remaining`], but zero while only hashes are being sent.
    pub(crate) fn bytes_to_send(&self) -> u64 {
        match self.is_comparing() {
            true => 0,
            false => self.bytes_remaining(),
        }
    }

    /// Returns whether the next copy batch would be sent as hashes.
    pub(crate) fn is_comparing(&self) -> bool {
        self.peer_tracker.backlog().is_comparing()
    }

    /// Adds a frame of `bytes` to the peer's count of bytes sent.
    pub(crate) fn count_sent(&self, bytes: u64) {
        self.peer_tracker.backlog().count_sent(bytes);
    }

    /// Returns where a later stream would resume, with the counts of passes and bytes so far.
    pub(crate) fn resume_state(&self) -> ResumeState {
        self.peer_tracker.backlog().resume_state()
    }

    /// Returns whether any block has yet to be read from the image and sent.
    pub(crate) fn has_blocks_to_copy(&self) -> bool {
        self.peer_tracker.backlog().has_blocks_to_copy()
    }

    /// Returns whether the peer has durably been sent every block once.
    pub fn is_copied(&self) -> bool {
        let backlog = self.peer_tracker.backlog();
        let resume_state = backlog.resume_state();
        // A first pass that compares hashes leaves the blocks that differ to the second.
        let has_sent_differences = !resume_state.compare || resume_state.passes > 2;
        resume_state.durable_cursor == backlog.unscanned().end
            && !backlog.owes_audit()
            && (has_sent_differences || !backlog.has_blocks_to_copy())
    }

    /// Returns whether the first pass is over, and the guest's writes are being mirrored.
    pub(crate) fn is_mirroring_whole_disk(&self) -> bool {
        let backlog = self.peer_tracker.backlog();
        backlog.is_mirroring() && backlog.unscanned().is_empty() && !backlog.owes_audit()
    }

    /// Returns whether a planning round would copy blocks, if the rate limits allowed it.
    pub fn wants_to_copy(&self) -> bool {
        let has_room = self.in_flight.has_room_to_copy() && self.checkpoints.may_copy();
        has_room && self.may_take_blocks(&self.peer_tracker.backlog())
    }

    /// Returns whether the peer lacks only the guest's latest writes, and those are on their way.
    pub fn is_caught_up(&self) -> bool {
        let backlog = self.peer_tracker.backlog();
        let has_point = self
            .standby
            .as_ref()
            .is_none_or(|standby| standby.has_sealed_point && !standby.is_catching_up);
        backlog.is_mirroring()
            && !backlog.owes_audit()
            && !backlog.has_blocks_to_copy()
            && !backlog.has_open_copy_batches()
            && has_point
            && !self.is_stalled
    }

    /// Returns whether guests have waited too long for this standby, even if it acknowledges
    /// frames.
    pub fn is_sync_wait_overdue(&self) -> bool {
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.sync_wait.is_overdue())
    }

    /// Returns the time before which every write acknowledged to the guest is durable on the
    /// standby.
    pub fn standby_as_of(&self) -> Option<Instant> {
        self.standby.as_ref()?.as_of
    }

    /// Returns the value of `Backpressure::written` up to which the peer has applied the writes.
    pub fn arrived(&self) -> u64 {
        self.arrived_cost_bytes
    }

    /// Returns the cost of the guest's writes that the peer has not yet applied.
    pub fn lag_bytes(&self) -> u64 {
        self.volume
            .backpressure()
            .written()
            .saturating_sub(self.arrived_cost_bytes)
    }

    /// Returns how much the stream carries in `time`, at the rate limit or else at the measured
    /// rate.
    pub fn bytes_in(&self, time: Duration, allowance: &SendAllowance) -> u64 {
        bytes_in(
            time,
            allowance
                .bytes_per_second
                .unwrap_or(self.in_flight.bytes_per_second()),
        )
    }

    /// Returns the value of `Backpressure::written` at which the guest's writes should wait, or
    /// `None` if this stream needs no backpressure now.
    pub fn backpressure_limit(&self, now: Instant, allowance: &SendAllowance) -> Option<u64> {
        let pre_sync = match &self.preparation {
            Preparation::Syncing(pre_sync) => pre_sync.backpressure_limit(
                self.volume.backpressure().longest_wait(now),
                self.volume.backpressure().written(),
                now,
            ),
            _ => None,
        };
        if self.standby.is_some()
            && !(self.volume.backpressure()).is_granted_to(self.peer_tracker.peer())
        {
            return self.sync_limit(allowance);
        }
        self.is_guest_held_to_window(allowance).then(|| {
            // A guest may be far beyond its window when that first applies, or has shrunk. It is not stopped.
            let gradual =
                (self.tolerated_lead.unwrap_or_else(|| self.lead())).limit(self.arrived());
            let by_window = gradual.max(self.arrived() + self.window(allowance));
            let tighter = [pre_sync, self.strictness.backpressure_limit(self.arrived())];
            (tighter.into_iter().flatten())
                .fold(by_window.max(self.slow_peer.least_limit()), u64::min)
        })
    }

    fn is_guest_held_to_window(&self, allowance: &SendAllowance) -> bool {
        let must_keep_up = match self.standby {
            Some(_) => (self.volume.backpressure()).is_granted_to(self.peer_tracker.peer()),
            None => self.convergence.mode() == Mode::Converging,
        };
        let may_slow = must_keep_up && !allowance.is_background && !self.is_stalled;
        may_slow && self.peer_tracker.backlog().is_mirroring()
    }

    fn note_lead(&mut self, allowance: &SendAllowance) {
        let earlier = (self.tolerated_lead).filter(|_| self.lag_bytes() > self.window(allowance));
        let is_held = self.is_guest_held_to_window(allowance);
        self.tolerated_lead = is_held.then(|| earlier.unwrap_or_else(|| self.lead()));
    }

    /// Returns how far the guest's writes and the peer have got.
    pub(crate) fn lead(&self) -> Lead {
        Lead {
            written: self.volume.backpressure().written(),
            arrived: self.arrived(),
        }
    }

    /// Returns how far the guest may run ahead of the peer. At a limited rate that is 150 ms of the
    /// link, so that a full window arrives well before the peer would count as stalled.
    fn window(&self, allowance: &SendAllowance) -> u64 {
        let by_limit = allowance
            .bytes_per_second
            .map_or(u64::MAX, |rate| bytes_in(STALL_TIMEOUT / 4, rate));
        by_limit
            .min(WINDOWS_BYTES_MAX / (allowance.other_moves + 1))
            .clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
            .min(self.slow_peer.width_bytes())
    }

    /// Handles the peer's acknowledgement of its next frame. The `differing` blocks become dirty,
    /// unless they were found by a verification that only counts them.
    pub fn applied(&mut self, differing: &Runs, now: Instant) -> Result<(), Error> {
        expect_within(differing, &self.peer_tracker.backlog())?;
        let Some((action, exchange)) = self.in_flight.acknowledge(now) else {
            return Err(ProtocolError::TooManyReplies.into());
        };
        self.time_exchange(exchange, &action, now);
        let mut backlog = self.peer_tracker.backlog();
        let mode = self.verification.as_ref().map(|running| running.mode);
        if !matches!(
            (&action, mode),
            (
                AckAction::Comparison,
                Some(VerifyMode::Count | VerifyMode::Scrub { .. } | VerifyMode::Audit)
            ) | (AckAction::Kept, _)
        ) {
            differing.iter().for_each(|run| backlog.mark(*run));
            if let Some(sparing) = &mut self.sparing {
                sparing.note_kept(differing);
            }
        }
        match (action, &mut self.standby, &mut self.verification) {
            (AckAction::Writes { cost_bytes }, ..) => {
                self.arrived_cost_bytes = cost_bytes.max(self.arrived_cost_bytes)
            }
            (AckAction::CopyBatch, ..) => backlog.close_copy_batch(),
            (AckAction::Comparison, _, Some(verification)) => {
                verification.acknowledged(differing, &self.peers_unreadable)
            }
            (AckAction::Point { progress, as_of }, Some(standby), _) => {
                standby.has_sealed_point = true;
                (standby.cut_in_flight).take_if(|(_, frames)| *frames < self.in_flight.applied());
                standby.sync_wait.confirm(progress, now);
                standby.as_of = standby.as_of.max(as_of);
                self.volume
                    .sync_acks()
                    .confirm(self.peer_tracker.peer(), progress);
            }
            (AckAction::Checkpoint, ..) => self.checkpoints.arrived(now),
            (AckAction::Prepared, ..) => self.preparation = Preparation::Acknowledged,
            (
                AckAction::Nothing
                | AckAction::Kept
                | AckAction::Comparison
                | AckAction::Point { .. },
                ..,
            ) => {}
        }
        Ok(())
    }

    /// Records that the peer has made checkpoint `number` durable. The caller must then call
    /// [`Tracker::complete_checkpoint`], which blocks.
    pub fn saved(&mut self, number: u64) {
        self.checkpoints.saved(number);
    }

    fn checkpoint(&self, backlog: &Backlog, number: u64) -> Checkpoint {
        let position = self.sent_position(backlog);
        Checkpoint {
            lineage: backlog.resume_state().lineage,
            number,
            position,
        }
    }

    /// Appends `frame` to the stream. `action` is carried out when the peer acknowledges it.
    fn plan(&mut self, frame: Frame, action: AckAction) {
        self.in_flight.plan(frame.payload_bytes(), action);
        self.items.push_back(Item::Ready(frame));
    }
}

/// Checks runs of blocks that the peer has named.
fn expect_within(runs: &Runs, backlog: &Backlog) -> Result<(), ProtocolError> {
    let blocks = backlog.unscanned().end;
    match runs
        .iter()
        .any(|run| run.start >= run.end || run.end > blocks)
    {
        true => Err(ProtocolError::DifferenceOutsideDisk),
        false => Ok(()),
    }
}

impl Drop for Outbound {
    fn drop(&mut self) {
        self.peer_tracker.backlog().rewind();
        self.strictness = Strictness::Loose;
        self.answer_writes();
    }
}
