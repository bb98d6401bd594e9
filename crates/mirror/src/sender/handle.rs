//! The owner's handle on one peer. It outlives the streams that serve it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_ownership::{Attempt, CopyId, DiskRecord, Epoch, MoveStats, Position};
use tidewater_volume::Volume;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot, watch};

use crate::pacing::device_throttle::DeviceThrottle;
use crate::pacing::token_bucket::PriorityTokenBucket;
use crate::sender::cutover::{Cutover, StandbySeed, export_standby_state};
use crate::sender::error::CommandError;
use crate::sender::planner::IdleState;
use crate::sender::verification::{Comparison, HashedStep};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    Standby,
}

/// What may change while a stream runs.
#[derive(Clone, Debug, Default)]
pub struct MirrorConfig {
    /// The shared links that the stream crosses, its host's first.
    pub links: Vec<Arc<PriorityTokenBucket>>,
    /// What all of its host's streams read from.
    pub device: Arc<DeviceThrottle>,
    pub limit_bytes_per_second: Option<u64>,
    pub rank: u64,
    /// A handoff is wanted, so the guest is slowed if it must be.
    pub must_converge: bool,
}

/// What others wait on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub is_connected: bool,
    /// The first pass is over, and writes are being mirrored.
    pub is_mirroring: bool,
    /// The peer lacks nothing but the guest's latest writes.
    pub is_caught_up: bool,
    /// Guests should stop waiting for this peer, if it is a sync standby. It is disconnected or
    /// silent, or it answers but has left a guest's request unconfirmed for too long.
    pub is_lost: bool,
}

/// What is reported.
#[derive(Clone, Debug)]
pub struct MirrorStats {
    pub passes: u64,
    pub bytes_sent: u64,
    pub bytes_remaining: u64,
    /// Copying is being slowed for guests that wait on the device at either end.
    pub is_yielding: bool,
    /// When the peer last took anything, or else when this mirror was made.
    pub heard_at: Instant,
    /// What the peer has said it holds durably.
    pub durable: Position,
    /// Which opening of the peer's copy said that.
    pub open_id: u64,
    pub has_point: Option<bool>,
    /// The standby durably has all that was acknowledged before this.
    pub as_of: Option<Instant>,
}

#[derive(Debug)]
pub(crate) enum Command {
    Prepare(Epoch, oneshot::Sender<()>),
    /// Holds the guest back until little trails it, and then for as long as the receiver is kept.
    FinalThrottle(watch::Sender<bool>),
    Cutover(Cutover, oneshot::Sender<DiskRecord>),
    Verify(oneshot::Sender<Comparison>),
    /// The read for a step of a verification has ended, on another thread.
    Hashed(io::Result<HashedStep>),
}

#[derive(Debug)]
pub struct Mirror {
    pub(crate) volume: Arc<Volume>,
    pub(crate) peer: CopyId,
    pub(crate) purpose: Purpose,
    pub(crate) mirror_config: watch::Sender<MirrorConfig>,
    pub(crate) status: watch::Sender<Status>,
    pub(crate) stats: Mutex<MirrorStats>,
    /// The peer has given a stream up, and saved nothing since.
    pub(crate) has_failed: AtomicBool,
    /// The running stream's latest.
    pub(crate) idle_state: Mutex<Option<IdleState>>,
    /// To the stream that is running. A command never reaches a later one.
    pub(crate) commands: Mutex<Option<mpsc::Sender<Command>>>,
}

pub(crate) fn unix_millis() -> u64 {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    u64::try_from(since.as_millis()).unwrap_or(u64::MAX)
}

impl Mirror {
    pub fn new(volume: &Arc<Volume>, peer: CopyId, purpose: Purpose) -> Self {
        let peer_tracker = volume
            .tracker()
            .and_then(|tracker| tracker.peer_tracker(peer));
        let resume_state = peer_tracker.map(|peer_tracker| peer_tracker.backlog().resume_state());
        let stats = MirrorStats {
            passes: resume_state.map_or(0, |resume_state| resume_state.passes),
            bytes_sent: resume_state.map_or(0, |resume_state| resume_state.bytes_sent),
            bytes_remaining: volume.image().allocated_bytes(),
            is_yielding: false,
            heard_at: Instant::now(),
            durable: Position::default(),
            open_id: 0,
            has_point: None,
            as_of: None,
        };
        Self {
            volume: Arc::clone(volume),
            peer,
            purpose,
            mirror_config: watch::Sender::default(),
            status: watch::Sender::new(Status {
                is_lost: true,
                ..Status::default()
            }),
            stats: stats.into(),
            has_failed: false.into(),
            idle_state: None.into(),
            commands: None.into(),
        }
    }

    pub fn peer(&self) -> CopyId {
        self.peer
    }

    /// Before the first stream: this much is known to have been sent, whatever the ledger says.
    pub fn count_from(&self, bytes_sent: u64) {
        let mut stats = self.stats.lock();
        stats.bytes_sent = stats.bytes_sent.max(bytes_sent);
    }

    pub fn configure(&self, mirror_config: MirrorConfig) {
        self.mirror_config.send_replace(mirror_config);
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub fn stats(&self) -> MirrorStats {
        let stats = self.stats.lock().clone();
        let idle_state = self.idle_state.lock().clone();
        MirrorStats {
            as_of: stats
                .as_of
                .max(idle_state.and_then(|idle_state| idle_state.as_of())),
            ..stats
        }
    }

    /// Has the peer get ready for "go". Like the other commands, `None` if the stream ends first.
    pub async fn prepare(&self, epoch: Epoch) -> Result<(), CommandError> {
        self.request(|done| Command::Prepare(epoch, done)).await
    }

    /// Slows the guest until what trails it would take a moment to send. It is then held until the
    /// result is dropped.
    pub async fn final_throttle(&self) -> Result<impl Sized + Send + use<>, CommandError> {
        let (sender, mut is_lag_small) = watch::channel(false);
        self.submit(Command::FinalThrottle(sender))?;
        is_lag_small
            .wait_for(|is_lag_small| *is_lag_small)
            .await
            .or(Err(CommandError::StreamEnded))?;
        Ok(is_lag_small)
    }

    /// Says "go", if nothing is dirty. The gate must be drained, and the stage committed. With a
    /// `successor`, the new owner will keep that copy as its standby.
    ///
    /// Returns at once, with what the successor may assume, and the destination's verdict to come.
    pub fn send_cutover(
        &self,
        attempt: Attempt,
        move_stats: MoveStats,
        successor: Option<CopyId>,
    ) -> Result<(Option<StandbySeed>, oneshot::Receiver<DiskRecord>), CommandError> {
        let (standbys, standby_seed) =
            export_standby_state(&self.volume, self.peer, successor, unix_millis())
                .ok_or(CommandError::NotTracking)?;
        let (cas_result, result) = oneshot::channel();
        let cutover = Cutover {
            attempt,
            move_stats,
            standbys,
        };
        self.submit(Command::Cutover(cutover, cas_result))?;
        Ok((standby_seed, result))
    }

    /// Compares the peer with this copy. What differs is sent again.
    pub async fn verify(&self) -> Result<Comparison, CommandError> {
        self.request(Command::Verify).await
    }

    async fn request<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, CommandError> {
        let (done, result) = oneshot::channel();
        self.submit(command(done))?;
        result.await.or(Err(CommandError::StreamEnded))
    }

    /// Queues `command` for the running stream, without waiting.
    fn submit(&self, command: Command) -> Result<(), CommandError> {
        let commands = self.commands.lock();
        let commands = commands.as_ref().ok_or(CommandError::NotConnected)?;
        commands.try_send(command).map_err(|error| match error {
            TrySendError::Full(_) => CommandError::QueueFull,
            TrySendError::Closed(_) => CommandError::StreamEnded,
        })
    }
}
