//! Decides what goes on one stream, and what the peer's replies mean.
//!
//! The stream is planned in turns. A turn takes the guest's mirrored writes, then some blocks to
//! copy, then perhaps marks a point or a checkpoint, all under one lock of the backlog. Frames must
//! be sent in the order in which they were planned.

mod checkpoints;
mod convergence;
mod first_pass;
mod handoff;
mod idle;
mod in_flight;
pub(crate) mod pre_sync;
mod round;
mod sync_wait;
mod verify;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::CopyId;
use tidewater_volume::{
    Backlog, COUNT_MAX, Checkpoint, CopyBatch, PeerTracker, ResumeState, Runs, StandbyProgress,
    Tracker, Volume,
};

use self::checkpoints::{Checkpoints, highest_used_number};
use self::convergence::{Convergence, Mode};
use self::first_pass::{FirstPass, Measurement};
pub use self::idle::IdleState;
use self::in_flight::{AckAction, InFlight};
use self::pre_sync::PreSync;
use self::sync_wait::SyncWait;
use crate::pacing::bytes_in;
use crate::protocol::compression::Compressor;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Frame, Key, Message, ReceiverHello};
use crate::sender::error::Error;
use crate::sender::reader::Reader;
use crate::sender::verification::Verification;

/// A peer that is silent for this long no longer holds the guest back.
const STALL_TIMEOUT: Duration = Duration::from_millis(600);
/// Between a standby's durable points, and an idle stream's signs of life.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const WINDOW_BYTES_MAX: u64 = 32 << 20;
/// What trails a guest is held in memory, so the moves of one host share this much.
const WINDOWS_BYTES_MAX: u64 = 128 << 20;
/// A standby's writes are sent early once they weigh this much.
const POINT_BYTES: u64 = 24 << 20;

/// One frame of the stream.
#[derive(Debug)]
pub enum Item {
    Ready(Frame),
    /// Becomes a frame through [`Reader::read`].
    Unread(CopyBatch),
}

/// What the link allows a turn.
#[derive(Clone, Copy, Debug)]
pub struct SendAllowance {
    pub frame_bytes: u64,
    pub may_copy: bool,
    /// The tightest limit on the guest's writes, if there is any.
    pub bytes_per_second: Option<u64>,
    /// How many other moves are leaving this host.
    pub other_moves: u64,
}

#[derive(Debug)]
pub struct Outbound {
    volume: Arc<Volume>,
    tracker: Arc<Tracker>,
    peer_tracker: Arc<PeerTracker>,
    reader: Arc<Reader>,
    items: VecDeque<Item>,
    in_flight: InFlight,
    convergence: Convergence,
    /// `None` for a move's destination, which keeps no points.
    standby: Option<StandbyState>,
    first_pass: FirstPass,
    /// What copying may still claim as its share of the writes that have been mirrored.
    copy_share_bytes: u64,
    checkpoints: Checkpoints,
    /// How much of `Backpressure::written` has been planned, and how much has arrived.
    planned_cost_bytes: u64,
    arrived_cost_bytes: u64,
    is_stalled: bool,
    preparation: Preparation,
    verification: Option<Verification>,
    heartbeat_at: Instant,
}

#[derive(Debug)]
enum Preparation {
    Requested,
    Acknowledged,
    Syncing(PreSync),
    Done,
}

#[derive(Debug, Default)]
struct StandbyState {
    is_catching_up: bool,
    sent: StandbyProgress,
    /// Whether any has been committed on this stream.
    has_sealed_point: bool,
    /// The standby durably has all that was acknowledged before this.
    as_of: Option<Instant>,
    sync_wait: SyncWait,
}

impl Outbound {
    /// Resumes from the checkpoint that both ends name. If there is none, starts a first pass.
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
        let shared = hello
            .checkpoint
            .filter(|theirs| theirs.number < COUNT_MAX)
            .filter(|theirs| {
                resume_state.is_some_and(|ours| {
                    ours.lineage == theirs.lineage
                        && (1..=theirs.number).contains(&ours.durable_checkpoint)
                })
            });
        let (tracker, peer_tracker) = volume.track(|tracker| {
            let peer_tracker = match tracker.peer_tracker(peer).filter(|_| shared.is_some()) {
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

        let mut backlog = peer_tracker.backlog();
        backlog.rewind();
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
            copy_share_bytes: 0,
            volume: Arc::clone(volume),
            tracker,
            reader: Arc::new(Reader {
                peer_tracker: Arc::clone(&peer_tracker),
                key,
                compressor: Compressor::default(),
            }),
            peer_tracker,
            items: VecDeque::new(),
            in_flight: InFlight::new(now),
            convergence: Convergence::default(),
            standby: is_standby.then(StandbyState::default),
            checkpoints: Checkpoints::after(number, now),
            planned_cost_bytes: cost_bytes,
            arrived_cost_bytes: cost_bytes,
            is_stalled: false,
            preparation: Preparation::Done,
            verification: None,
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

    pub fn peer_tracker(&self) -> &Arc<PeerTracker> {
        &self.peer_tracker
    }

    pub fn tracker(&self) -> &Arc<Tracker> {
        &self.tracker
    }

    pub fn reader(&self) -> &Arc<Reader> {
        &self.reader
    }

    pub fn next_item(&mut self) -> Option<Item> {
        self.items.pop_front()
    }

    /// Call as each item, in order, goes to the socket.
    pub fn sending(&mut self, now: Instant) {
        if let (AckAction::Checkpoint, Preparation::Syncing(pre_sync)) =
            (self.in_flight.sending(now), &mut self.preparation)
        {
            pre_sync.checkpoint_sent(now);
        }
    }

    pub fn silence(&self, now: Instant) -> Duration {
        self.in_flight.silence(now)
    }

    /// The latest time for the next turn, if nothing happens before.
    pub fn deadline(&self, now: Instant) -> Instant {
        match self.preparation {
            Preparation::Syncing(_) if self.checkpoints.are_saved() => now,
            Preparation::Syncing(_) => now + Duration::from_millis(10),
            _ if self.in_flight.is_empty() => self.next_heartbeat(),
            _ => now + STALL_TIMEOUT / 6,
        }
    }

    pub fn bytes_remaining(&self) -> u64 {
        let backlog = self.peer_tracker.backlog();
        let unscanned = if backlog.unscanned().is_empty() {
            0
        } else {
            self.first_pass.unscanned_bytes()
        };
        unscanned + backlog.dirty_bytes()
    }

    /// Whether a turn would copy, if the link let it.
    pub fn wants_to_copy(&self) -> bool {
        let has_room = self.in_flight.has_room() && self.checkpoints.may_copy();
        has_room && self.peer_tracker.backlog().has_blocks_to_copy()
    }

    /// Whether the peer lacks nothing but the guest's latest writes, and those are on their way.
    pub fn is_caught_up(&self) -> bool {
        let backlog = self.peer_tracker.backlog();
        let has_point = self
            .standby
            .as_ref()
            .is_none_or(|standby| standby.has_sealed_point && !standby.is_catching_up);
        backlog.is_mirroring()
            && !backlog.has_blocks_to_copy()
            && !backlog.has_open_copy_batches()
            && has_point
            && !self.is_stalled
    }

    /// Whether guests have waited too long for this standby, however promptly it answers.
    pub fn is_sync_wait_overdue(&self) -> bool {
        self.standby
            .as_ref()
            .is_some_and(|standby| standby.sync_wait.is_overdue())
    }

    /// The standby durably has all that was acknowledged before this.
    pub fn standby_as_of(&self) -> Option<Instant> {
        self.standby.as_ref()?.as_of
    }

    /// How much of `Backpressure::written` the peer has applied.
    pub fn arrived(&self) -> u64 {
        self.arrived_cost_bytes
    }

    /// How much the guest has written that the peer has not applied.
    pub fn lag_bytes(&self) -> u64 {
        self.volume
            .backpressure()
            .written()
            .saturating_sub(self.arrived_cost_bytes)
    }

    /// What the link carries in `time`, by the limit if there is one, or else by measurement.
    pub fn bytes_in(&self, time: Duration, allowance: &SendAllowance) -> u64 {
        bytes_in(
            time,
            allowance
                .bytes_per_second
                .unwrap_or(self.in_flight.bytes_per_second()),
        )
    }

    /// How far `Backpressure::written` may go, if this stream is to hold the guest back.
    pub fn backpressure_limit(&self, now: Instant, allowance: &SendAllowance) -> Option<u64> {
        let pre_sync = match &self.preparation {
            Preparation::Syncing(pre_sync) => pre_sync.backpressure_limit(now),
            _ => None,
        };
        let must_keep_up = self.standby.is_some() || self.convergence.mode() == Mode::Converging;
        let holds = must_keep_up && !self.is_stalled && self.peer_tracker.backlog().is_mirroring();
        holds.then(|| {
            pre_sync
                .unwrap_or(u64::MAX)
                .min(self.arrived_cost_bytes + self.window(allowance))
        })
    }

    /// How far the guest may run ahead of the peer.
    fn window(&self, allowance: &SendAllowance) -> u64 {
        let by_limit = allowance
            .bytes_per_second
            .map_or(u64::MAX, |rate| bytes_in(STALL_TIMEOUT / 4, rate));
        by_limit
            .min(WINDOWS_BYTES_MAX / (allowance.other_moves + 1))
            .clamp(64 << 10, WINDOW_BYTES_MAX)
    }

    /// The peer has applied its next frame.
    pub fn applied(&mut self, differing: &Runs, now: Instant) -> Result<(), Error> {
        let blocks = self.peer_tracker.backlog().unscanned().end;
        if differing
            .iter()
            .any(|run| run.start >= run.end || run.end > blocks)
        {
            return Err(ProtocolError::DifferenceOutsideDisk.into());
        }
        let Some(action) = self.in_flight.acknowledge(now) else {
            return Err(ProtocolError::TooManyReplies.into());
        };
        let mut backlog = self.peer_tracker.backlog();
        for run in differing {
            backlog.mark(*run);
        }
        match (action, &mut self.standby, &mut self.verification) {
            (AckAction::Writes { cost_bytes }, ..) => {
                self.arrived_cost_bytes = cost_bytes.max(self.arrived_cost_bytes)
            }
            (AckAction::CopyBatch, ..) => backlog.close_copy_batch(),
            (AckAction::Comparison, _, Some(verification)) => verification.acknowledged(differing),
            (AckAction::Point { progress, as_of }, Some(standby), _) => {
                standby.has_sealed_point = true;
                standby.sync_wait.confirm(progress);
                standby.as_of = standby.as_of.max(as_of);
                self.volume
                    .sync_acks()
                    .confirm(self.peer_tracker.peer(), progress);
            }
            (AckAction::Prepared, ..) => self.preparation = Preparation::Acknowledged,
            (
                AckAction::Nothing
                | AckAction::Checkpoint
                | AckAction::Comparison
                | AckAction::Point { .. },
                ..,
            ) => {}
        }
        Ok(())
    }

    /// The peer has made checkpoint `number` durable. The caller then has the tracker settle it.
    pub fn saved(&mut self, number: u64) {
        self.checkpoints.saved(number);
    }

    fn checkpoint(&self, backlog: &Backlog, number: u64) -> Checkpoint {
        let position = self.tracker.position(backlog.sequence());
        Checkpoint {
            lineage: backlog.resume_state().lineage,
            number,
            position,
        }
    }

    fn plan(&mut self, frame: Frame, action: AckAction) {
        self.in_flight.plan(frame.payload_bytes(), action);
        self.items.push_back(Item::Ready(frame));
    }
}

impl Drop for Outbound {
    fn drop(&mut self) {
        self.peer_tracker.backlog().rewind();
    }
}
