//! The agent's handle on the replication to one peer.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;
use tidewater_ownership::{
    Attempt, CopyId, CutId, DiskRecord, Epoch, HostName, MoveStats, Position,
};
use tidewater_volume::{Runs, Volume};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::pacing::drive_share::DriveShare;
use crate::pacing::token_bucket::{BACKGROUND_RANKS, PriorityTokenBucket};
use crate::sender::compressor::Compression;
use crate::sender::cutover::{Cutover, OtherCopies, StandbySeed};
use crate::sender::error::CommandError;
use crate::sender::planner::{IdleState, Lateness};
use crate::sender::suspicion::Presence;
use crate::sender::verification::{Comparison, HashedStep, VerifyMode};

/// Why a peer is mirrored to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The peer is a move's destination. Its copy must be consistent only at the handoff.
    Move,
    /// The peer is a standby. It is sent recovery points, and can be recovered from at any time.
    Standby,
}

/// The settings that may change while a stream runs.
#[derive(Clone, Debug, Default)]
pub struct MirrorConfig {
    /// The token buckets of the shared links that the stream crosses. The host's uplink comes
    /// first.
    pub links: Vec<Arc<PriorityTokenBucket>>,
    /// The host that the stream goes to, unless that has several drives. Streams to one host share its drive.
    pub to: Option<HostName>,
    /// The rate limit of this stream alone, if the operator has set one.
    pub limit_bytes_per_second: Option<u64>,
    /// The stream's priority among bulk copies. The lowest value goes first.
    pub rank: u64,
    /// Whether the stream only copies ahead of need. It then goes after all other traffic, whatever
    /// its `rank` is, and applies no backpressure.
    pub is_background: bool,
    /// Whether a handoff is wanted.
    pub must_converge: bool,
    /// Whether that handoff waits for an order, so that the move should become [ready](Status::is_ready).
    pub is_held: bool,
    /// The rate above which a new stream opens lanes, if the operator has set one.
    pub lanes_above_bytes_per_second: Option<u64>,
    /// What the stream may compress with, unless the operator has turned compression off.
    pub compression: Option<Compression>,
}

/// The state of the stream, for tasks that wait for it to change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Whether a stream is running.
    pub is_connected: bool,
    /// Whether the first pass is over, and the guest's writes are being mirrored.
    pub is_mirroring: bool,
    /// Whether the peer lacks nothing but the guest's latest writes, which are on their way.
    pub is_caught_up: bool,
    /// Whether the peer also has every write that has been acknowledged.
    pub is_ready: bool,
    /// Whether guests should stop waiting for this stream. It is disconnected or stuck, or its peer
    /// is silent, limps, or has left a guest's request unconfirmed for too long.
    pub is_lost: bool,
}

/// Figures about one peer, for the agent's reports. They cover all streams to that peer.
#[derive(Clone, Debug)]
pub struct MirrorStats {
    /// How many passes over the disk have begun.
    pub passes: u64,
    /// The total size of all frames that were sent.
    pub bytes_sent: u64,
    /// How much is left to copy. During the first pass this is an estimate.
    pub bytes_remaining: u64,
    /// Whether that is being compared with an old image on the peer, or is expected to be, so that only hashes are sent.
    pub is_comparing: bool,
    /// Whether the peer has durably been sent every block once. It may lack any amount of later writes.
    pub is_copied: bool,
    /// Whether the copy is waiting for its reads, which are limited for the sake of guests.
    pub is_yielding: bool,
    /// Whether the copy is in pieces so small that it cannot fill its link.
    pub(crate) leaves_room: bool,
    /// Where the running stream's frames have lately been stuck most often.
    pub waits_for: Option<tidewater_waits::BottleneckKind>,
    /// Whether the move has no stream yet, because it waits in its host's [`crate::MoveQueue`].
    pub is_waiting: bool,
    /// When the peer last showed that it works. At first it is when the mirror was created.
    pub heard_at: Instant,
    /// Whether a move's destination has been saving one checkpoint, or any peer reading one part of its image, for so long
    /// that its drive may have hung. Its other replies then do not show that it works.
    pub is_sync_overdue: bool,
    /// Whether the peer began with an image whose blocks were not all sent.
    pub has_old_image: bool,
    /// When a pass over all of the peer's blocks last ended, in which each was sent or was found to be sound.
    /// It is forgotten when the peer's copy is opened anew.
    pub checked_at: Option<Instant>,
    /// Whether a first pass that began at the first block has yet to end.
    pub(crate) is_in_first_pass: bool,
    /// Whether a move's destination has been taking its frames very slowly.
    pub is_destination_slow: bool,
    /// Whether it is too slow for the guest to be held to its pace, so that the move cannot end.
    pub cannot_converge: bool,
    /// See [`Mirror::set_limping`].
    pub is_limping: bool,
    /// See [`Mirror::take_lateness`].
    pub(crate) lateness: Lateness,
    /// The position that the peer last reported as durable.
    pub durable: Position,
    /// Which opening of the peer's copy reported `durable`.
    pub open_id: u64,
    /// Whether the peer has a recovery point, or `None` before its first hello.
    pub has_point: Option<bool>,
    /// The standby durably has every write that was acknowledged to the guest before this time.
    pub as_of: Option<Instant>,
    /// Whether the guest writes faster than the stream carries, so that instants are sent instead.
    pub is_outrun: bool,
    /// Whether that is so, the first pass is over, and the standby answers.
    pub is_sending_instants: bool,
    /// Whether the next of those instants is about to begin, and would pass through a cut that was taken now.
    pub is_ready_for_cut: bool,
    /// Why such an instant could not be sent, until the standby has had another recovery point.
    pub obstacle: Option<String>,
    /// The common point of the VM's standbys, as the latest stream was last told it.
    pub common_point: Option<CutId>,
}

/// A request to the running stream. Each sender in it carries the result back.
#[derive(Debug)]
pub(crate) enum Command {
    /// See [`Mirror::prepare`].
    Prepare(Epoch, OtherCopies, oneshot::Sender<()>),
    /// See [`Mirror::final_throttle`]. The value becomes true once the lag is small, and the
    /// throttle ends when its receiver is dropped.
    FinalThrottle(watch::Sender<bool>),
    /// See [`Mirror::send_cutover`].
    Cutover(Cutover, oneshot::Sender<DiskRecord>),
    /// See [`Mirror::verify`].
    Verify(
        VerifyMode,
        oneshot::Sender<Result<Comparison, CommandError>>,
    ),
    /// See [`Mirror::settle`].
    Settle(oneshot::Sender<()>),
    /// The read for a step of a verification has ended, on another thread.
    Hashed(io::Result<HashedStep>),
}

/// The owner's handle on the replication to one peer.
///
/// The agent creates one for each replica, and calls [`send`](Self::send) with one connection after
/// another. Meanwhile other tasks watch its [`status`](Self::status), and give commands to the
/// stream that is running. A handoff calls [`prepare`](Self::prepare), then
/// [`final_throttle`](Self::final_throttle), then drains the gate, and then calls
/// [`send_cutover`](Self::send_cutover).
///
/// At most one stream runs at a time. A command goes only to the stream that is running when it is
/// given, and fails if that stream ends first.
#[derive(Debug)]
pub struct Mirror {
    pub(crate) volume: Arc<Volume>,
    pub(crate) drive: Arc<DriveShare>,
    pub(crate) peer: CopyId,
    pub(crate) purpose: Purpose,
    pub(crate) mirror_config: watch::Sender<MirrorConfig>,
    /// The bucket for [`MirrorConfig::limit_bytes_per_second`].
    pub(crate) limit: Arc<PriorityTokenBucket>,
    /// What [side copies](crate::SideCopy) have sent.
    pub(crate) side_bytes: AtomicU64,
    pub(crate) status: watch::Sender<Status>,
    pub(crate) stats: Arc<Mutex<MirrorStats>>,
    pub(crate) presence: watch::Sender<Presence>,
    /// See [`Mirror::await_hold`].
    pub(crate) hold: watch::Sender<Option<Instant>>,
    /// See [`Mirror::set_crawling`].
    pub(crate) is_crawling: AtomicBool,
    /// See [`Mirror::await_lateness`].
    pub(crate) guest_was_held: Notify,
    /// Whether the peer has ended a stream with an error, and has saved no checkpoint since.
    pub(crate) has_failed: AtomicBool,
    /// Alive for as long as a [`crate::Cutter`] will take a cut whenever this stream is ready for one.
    pub(crate) cutter: Mutex<Weak<()>>,
    /// The blocks that the peer has said on its latest stream that it cannot read.
    pub(crate) peers_unreadable: Mutex<Runs>,
    /// Zero unless the peer is known to differ. It rises whenever a verification finds more.
    pub(crate) findings: AtomicU64,
    /// The running stream's latest idle state, from which an idle standby's lag is computed.
    pub(crate) idle_state: Mutex<Option<IdleState>>,
    /// The running stream's queue of commands. Each stream has a new queue.
    pub(crate) commands: Mutex<Option<mpsc::Sender<Command>>>,
    /// Held while a stream is being opened on another thread.
    pub(crate) opening: Arc<tokio::sync::Mutex<()>>,
}

/// Returns the time of day. It only labels recovery points, and decides nothing.
pub(crate) fn unix_millis() -> u64 {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    u64::try_from(since.as_millis()).unwrap_or(u64::MAX)
}

impl Mirror {
    /// Whether an instant should wait for the next cut of the disk's VM.
    pub(crate) fn is_cut_regularly(&self) -> bool {
        self.cutter.lock().strong_count() > 0
    }

    /// Returns the blocks that the peer is known to be unable to read.
    pub fn peers_unreadable(&self) -> Runs {
        self.peers_unreadable.lock().clone()
    }

    /// Creates the handle for `peer`. Nothing is sent before [`Mirror::send`] is called.
    pub fn new(
        volume: &Arc<Volume>,
        drive: &Arc<DriveShare>,
        peer: CopyId,
        purpose: Purpose,
    ) -> Self {
        let peer_tracker = volume
            .tracker()
            .and_then(|tracker| tracker.peer_tracker(peer));
        let resume_state = peer_tracker.map(|peer_tracker| peer_tracker.backlog().resume_state());
        let stats = MirrorStats {
            passes: resume_state.map_or(0, |resume_state| resume_state.passes),
            bytes_sent: resume_state.map_or(0, |resume_state| resume_state.bytes_sent),
            bytes_remaining: volume.image().allocated_bytes(),
            is_comparing: false,
            leaves_room: false,
            is_copied: false,
            is_yielding: false,
            waits_for: None,
            is_waiting: false,
            heard_at: Instant::now(),
            is_sync_overdue: false,
            has_old_image: false,
            checked_at: None,
            is_in_first_pass: false,
            is_destination_slow: false,
            cannot_converge: false,
            is_limping: false,
            lateness: Lateness::default(),
            durable: Position::default(),
            open_id: 0,
            has_point: None,
            as_of: None,
            is_outrun: false,
            is_sending_instants: false,
            is_ready_for_cut: false,
            obstacle: None,
            common_point: None,
        };
        Self {
            volume: Arc::clone(volume),
            drive: Arc::clone(drive),
            peer,
            purpose,
            mirror_config: watch::Sender::default(),
            limit: Arc::default(),
            side_bytes: 0.into(),
            status: watch::Sender::new(Status {
                is_lost: true,
                ..Status::default()
            }),
            stats: Arc::new(stats.into()),
            presence: watch::Sender::default(),
            hold: watch::Sender::default(),
            is_crawling: false.into(),
            guest_was_held: Notify::new(),
            has_failed: false.into(),
            cutter: Mutex::default(),
            peers_unreadable: Mutex::default(),
            findings: 0.into(),
            idle_state: None.into(),
            commands: None.into(),
            opening: Arc::default(),
        }
    }

    /// Says that the peer should have an old image of the disk. The first stream finds out whether it has.
    pub fn expect_comparison(&self) {
        self.stats.lock().is_comparing = true;
    }

    /// Returns the copy that this mirror sends to.
    pub fn peer(&self) -> CopyId {
        self.peer
    }

    /// Raises the count of bytes sent to at least `bytes_sent`. Call it before the first stream,
    /// since the stored count can be too low after a crash.
    pub fn count_from(&self, bytes_sent: u64) {
        let mut stats = self.stats.lock();
        stats.bytes_sent = stats.bytes_sent.max(bytes_sent);
    }

    /// Replaces the settings, for the running stream and for later ones.
    pub fn configure(&self, mirror_config: MirrorConfig) {
        self.mirror_config.send_replace(mirror_config);
    }

    /// Returns the stream's priority among bulk copies. Among background streams, those that have yet to
    /// copy their disk once go first, so that busy guests cannot keep any disk from being copied.
    pub(crate) fn rank(&self) -> u64 {
        let is_copied = self.stats.lock().is_copied;
        let config = self.mirror_config.borrow();
        match (config.is_background, is_copied) {
            (false, _) => config.rank.min(BACKGROUND_RANKS - 1),
            (true, false) => (config.rank | BACKGROUND_RANKS).min(u64::MAX - 1),
            (true, true) => u64::MAX,
        }
    }

    /// Subscribes to the stream's status.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    /// Publishes that the stream is lost. A stream that is still running publishes its own status
    /// again at its next step.
    pub fn report_lost(&self) {
        self.status.send_replace(Status {
            is_lost: true,
            ..Status::default()
        });
    }

    /// Returns the current figures.
    pub fn stats(&self) -> MirrorStats {
        let stats = self.stats.lock().clone();
        let idle_state = self.idle_state.lock().clone();
        // No stream counts what the guest writes while the peer is cut off.
        let is_connected = self.status().borrow().is_connected;
        let dirty_bytes = (self.volume.tracker().filter(|_| !is_connected))
            .and_then(|it| it.peer_tracker(self.peer)?.try_dirty_bytes());
        MirrorStats {
            bytes_remaining: stats.bytes_remaining.max(dirty_bytes.unwrap_or(0)),
            as_of: stats
                .as_of
                .max(idle_state.and_then(|idle_state| idle_state.as_of())),
            bytes_sent: stats.bytes_sent + self.side_bytes.load(SeqCst),
            ..stats
        }
    }

    /// Has the peer get ready for a handoff from `epoch`, sends it the backlogs of the `others`, and
    /// waits for the pre-sync, which syncs both ends in advance so that the guest's pause is short.
    pub async fn prepare(&self, epoch: Epoch, others: OtherCopies) -> Result<(), CommandError> {
        self.request(|done| Command::Prepare(epoch, others, done))
            .await
    }

    /// Slows the guest until the writes that the peer lacks would take only a few milliseconds to
    /// send. A mirrored guest's writes then wait until the returned guard is dropped and the
    /// stream's thread has noticed that, or until the stream loses its grant of backpressure.
    pub async fn final_throttle(&self) -> Result<impl Sized + Send + use<>, CommandError> {
        let (sender, mut is_lag_small) = watch::channel(false);
        self.submit(Command::FinalThrottle(sender))?;
        is_lag_small
            .wait_for(|is_lag_small| *is_lag_small)
            .await
            .or(Err(CommandError::StreamEnded))?;
        Ok(is_lag_small)
    }

    /// Orders the stream to send the cutover message. The gate must be drained, and all staged
    /// writes applied.
    ///
    /// This does not wait for the stream. It returns the successor's seed, and a receiver for the
    /// result of the destination's compare-and-swap. The receiver fails if the stream ends first,
    /// or if the stream declines to send the message, as [`crate::Outbound::send_cutover`]
    /// describes.
    pub fn send_cutover(
        &self,
        attempt: Attempt,
        move_stats: MoveStats,
        others: OtherCopies,
    ) -> Result<(Option<StandbySeed>, oneshot::Receiver<DiskRecord>), CommandError> {
        let tracker = self.volume.tracker().ok_or(CommandError::NotTracking)?;
        let cutover = Cutover::new(&tracker, attempt, move_stats, others, unix_millis());
        let standby_seed = cutover.seed;
        let (cas_result, result) = oneshot::channel();
        self.submit(Command::Cutover(cutover, cas_result))?;
        Ok((standby_seed, result))
    }

    /// Compares the peer with this copy.
    pub async fn verify(&self, mode: VerifyMode) -> Result<Comparison, CommandError> {
        self.request(|done| Command::Verify(mode, done)).await?
    }

    /// Returns a number that is zero unless the peer is known to differ from this copy. It rises as soon
    /// as a verification finds a difference, whether or not that verification ends.
    pub fn findings(&self) -> u64 {
        self.findings.load(SeqCst)
    }

    /// Notes that the peer differs from this copy.
    pub fn note_difference(&self) {
        self.findings.fetch_add(1, SeqCst);
    }

    /// Notes that the peer no longer differs, unless more has been found since there were this many
    /// [`findings`](Self::findings).
    pub fn forget_difference(&self, findings: u64) {
        let _found_anew = self.findings.compare_exchange(findings, 0, SeqCst, SeqCst);
    }

    /// Waits until the peer durably has every block that it lacks now. That takes as long as it takes
    /// to catch up, which may be for ever.
    pub async fn settle(&self) -> Result<(), CommandError> {
        self.request(Command::Settle).await
    }

    /// Gives a command to the running stream, and waits for its result.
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
