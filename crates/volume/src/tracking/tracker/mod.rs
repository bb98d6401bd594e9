//! Carries staged writes through the intent log into the image and the peers' backlogs.
//!
//! [`pipeline`] holds the batches and makes the decisions, [`stages`] does their I/O, and [`task`]
//! joins the two.

mod admission;
mod commits;
mod compaction;
mod peers;
mod pipeline;
mod snapshots;
mod stages;
mod start;
mod task;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, Position, Sequence};
use tokio::sync::{Notify, OwnedMutexGuard};

use self::admission::Admission;
use self::commits::Commits;
use self::pipeline::Pipeline;
pub use self::task::TrackerTask;
use super::backlog::{Backlog, Front};
use super::backpressure::Backpressure;
use super::commit_log::COMMIT_LOG_FILE;
use super::intent_log::{IntentLog, file_name};
use super::peer_tracker::PeerTracker;
use super::staging_log::STAGING_FILES;
use crate::error::VolumeError;
use crate::image::Image;
use crate::replica::CopyOnWriteImage;
use crate::state::StateFile;
use crate::storage::{Directory, block_on, unblock};
use crate::units::{ByteRange, Runs};
use crate::write_op::WriteOp;

/// Stages a guest's writes, and applies them in batches to the image and to every peer's backlog.
///
/// A volume has a tracker while any peer needs its writes. Guests' requests stage the writes. The
/// task that [`Tracker::run_in_background`] starts logs and applies them, and so does any caller that
/// cannot wait for it. Streams add their peers with [`Tracker::reset_peer_tracker`], and report
/// progress with [`Tracker::complete_checkpoint`].
///
/// No write reaches the image before a log durably lists its blocks. Nor does it reach a backlog,
/// except through [`Tracker::queue_early`].
///
/// `logs` and `applying` are each held for the length of a stage, and are taken in that order. They
/// are awaited, and never from inside a stage's blocking call. No stage takes `admission`.
#[derive(Debug)]
pub struct Tracker {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    image: Arc<Image>,
    backpressure: Arc<Backpressure>,
    /// This lock and the next are never held over I/O, because guests' reads and the agent's thread
    /// for ownership decisions take them.
    pipeline: Mutex<Pipeline>,
    peer_trackers: Mutex<Vec<Arc<PeerTracker>>>,
    /// The batches that recovery has found not to have been synced, until they have been dealt with.
    pub(crate) interrupted: Mutex<super::recovery::Batches>,
    /// Held while a write is staged.
    admission: Mutex<Admission>,
    logs: Arc<tokio::sync::Mutex<Logs>>,
    /// Held while batches are written to the image, so that overlapping writes are never in flight
    /// together. It has the snapshots for which each batch must save what it overwrites.
    applying: tokio::sync::Mutex<CopyOnWriteImage>,
    /// Whether `applying` may have readers. It spares the trims of most disks a wait for that lock.
    may_have_readers: std::sync::atomic::AtomicBool,
    /// Lets one flush run on a blocking thread and one more be ready there, however many wait.
    flushes_on_threads: tokio::sync::Semaphore,
    /// Wakes the task.
    due: Notify,
    /// Wakes whoever waits for room in the staging log, or for a batch to be sealed.
    progress: Notify,
}

/// The two durable logs.
#[derive(Debug)]
struct Logs {
    intents: IntentLog,
    commits: Commits,
    /// The sequence number in the intent log's last `Entry::Synced`.
    synced: Option<Sequence>,
}

type LogsGuard = OwnedMutexGuard<Logs>;

impl Tracker {
    /// Returns the trackers of all peers.
    pub fn peer_trackers(&self) -> Vec<Arc<PeerTracker>> {
        self.peer_trackers.lock().clone()
    }

    /// Returns the tracker of `peer`, if it has one.
    pub fn peer_tracker(&self, peer: CopyId) -> Option<Arc<PeerTracker>> {
        self.peer_trackers
            .lock()
            .iter()
            .find(|peer_tracker| peer_tracker.peer() == peer)
            .cloned()
    }

    /// Returns the disk's position once batch `sequence` has been applied.
    pub fn position(&self, sequence: Sequence) -> Position {
        Position {
            epoch: self.state.get().epochs.won,
            sequence,
        }
    }

    /// Returns the number of the newest batch that is completely in the image.
    pub fn applied_sequence(&self) -> Sequence {
        self.pipeline.lock().applied()
    }

    /// Returns the number of the batch that holds the newest write, whether or not it has been
    /// applied.
    pub fn newest_sequence(&self) -> Sequence {
        self.pipeline.lock().newest()
    }

    /// Returns how far the staged writes reach.
    pub fn front(&self) -> Front {
        self.pipeline.lock().front()
    }

    /// Calls `note` with the index of each of `trackers` and the cost of its writes so far. No write
    /// joins any of them from the first call until the last has returned.
    pub(super) fn with_writes_held(trackers: &[&Self], mut note: impl FnMut(usize, u64)) {
        let pipelines = Vec::from_iter(trackers.iter().map(|tracker| tracker.pipeline.lock()));
        for (index, pipeline) in pipelines.iter().enumerate() {
            note(index, pipeline.front().cost_bytes);
        }
    }

    /// Queues the staged writes that a sync standby's `backlog` lacks, and returns their blocks. The
    /// standby must be told those: see [`crate::EarlyWrites`].
    pub fn queue_early(&self, backlog: &mut Backlog) -> Runs {
        let pipeline = self.pipeline.lock();
        let writes = pipeline.writes_after(backlog.front().cost_bytes);
        let front = pipeline.front();
        drop(pipeline);
        let blocks = writes.iter().map(WriteOp::blocks).collect();
        backlog.queue_early(writes, front);
        blocks
    }

    /// Returns an instant such that every write that was acknowledged before it is in the backlogs.
    pub fn applied_until(&self) -> Instant {
        let now = Instant::now();
        let since = self.pipeline.lock().waiting_since();
        since.map_or(now, |since| since.min(now))
    }

    /// Returns why the last batch could not be applied, until a retry succeeds.
    pub fn fault(&self) -> Option<String> {
        Some(self.pipeline.lock().fault()?.message.clone())
    }

    /// Whether a write is being staged, or is staged and has yet to reach the image.
    pub(crate) fn has_unapplied_writes(&self) -> bool {
        self.pipeline.lock().has_unapplied_writes()
    }

    /// The highest sequence that recovery could find in any snapshot that has been taken so far.
    pub(crate) fn highest_recoverable_sequence(&self) -> Sequence {
        self.pipeline.lock().highest_recoverable()
    }

    /// Returns the staged writes that touch `bytes`, oldest first.
    pub(crate) fn staged_in(&self, bytes: &ByteRange) -> Vec<WriteOp> {
        self.pipeline.lock().writes_in(bytes)
    }

    /// Makes sure that there will be a batch after `sequence`, which must have been logged. If the
    /// guest has not written since, that batch is empty, and only advances the disk's position.
    /// Returns `false` if tracking has stopped.
    pub(crate) fn require_batch_after(&self, sequence: Sequence) -> bool {
        self.update(|pipeline| pipeline.require_batch_after(sequence, Instant::now()))
    }

    /// Asks the task to apply the staged writes now, because somebody is waiting for them.
    pub fn request_apply(&self) {
        self.update(Pipeline::want_applied);
    }

    /// Ends tracking for good. No write may be staged or made meanwhile.
    pub(crate) fn stop(self: &Arc<Self>) -> io::Result<()> {
        self.apply_staged()?;
        let mut logs = block_on(self.lock_logs_between_batches())?;
        self.close_commit_log(&mut logs)?;
        // This must be durable before any write bypasses the staging log. Otherwise recovery could
        // put an old staged write over it.
        let sequence = self.applied_sequence();
        self.state.update(|state| {
            state.intents = None;
            state.sequence = sequence;
        })?;
        self.halt_with(&mut logs);
        Ok(())
    }

    /// Ends the task. Once this returns, the tracker writes nothing more.
    pub(crate) fn halt(&self) {
        self.halt_with(&mut block_on(self.logs.lock()));
    }

    fn halt_with(&self, logs: &mut Logs) {
        let mut image = block_on(self.applying.lock());
        image.disconnect_all("the copy has been closed");
        logs.intents.abandon_successor();
        self.advance(Pipeline::halt);
        self.due.notify_one();
    }

    pub(crate) fn remove_files(&self) {
        remove_files(&*self.directory);
    }

    fn check_running(&self) -> io::Result<()> {
        match self.pipeline.lock().is_halted() {
            true => Err(VolumeError::TrackingStopped.into()),
            false => Ok(()),
        }
    }

    /// Changes the pipeline, and wakes the task if that has made a stage due sooner.
    fn update<T>(&self, change: impl FnOnce(&mut Pipeline) -> T) -> T {
        let mut pipeline = self.pipeline.lock();
        let result = change(&mut pipeline);
        let must_wake = pipeline.must_wake_task();
        drop(pipeline);
        if must_wake {
            self.due.notify_one();
        }
        result
    }

    /// Like [`Tracker::update`], for a change that concerns the writes which wait for room.
    fn advance(&self, change: impl FnOnce(&mut Pipeline)) {
        self.update(change);
        self.progress.notify_waiters();
    }

    async fn lock_logs(&self) -> LogsGuard {
        Arc::clone(&self.logs).lock_owned().await
    }

    /// Takes the logs once every batch in them is in the image and in the backlogs.
    async fn lock_logs_between_batches(&self) -> io::Result<LogsGuard> {
        let logs = self.lock_logs().await;
        self.apply_logged(&logs).await?;
        Ok(logs)
    }

    fn assert_between_batches(&self) {
        let pipeline = self.pipeline.lock();
        assert_eq!(
            pipeline.applied(),
            pipeline.logged(),
            "a batch is under way"
        );
    }

    /// Runs `work` on a thread that may block, and then releases the logs.
    async fn with_logs<T: Send + 'static>(
        self: &Arc<Self>,
        mut logs: LogsGuard,
        work: impl FnOnce(&Self, &mut Logs) -> T + Send + 'static,
    ) -> T {
        let this = Arc::clone(self);
        unblock(move || work(&this, &mut logs)).await
    }
}

fn remove_files(directory: &dyn Directory) {
    for name in STAGING_FILES
        .map(Into::into)
        .into_iter()
        .chain([0, 1].map(file_name))
        .chain([COMMIT_LOG_FILE.into()])
    {
        // A file that is left behind is ignored, and is started over when tracking next starts.
        if let Err(error) = directory.remove(Path::new(&name)) {
            tracing::warn!(%error, file = %name.display(), "cannot remove a log");
        }
    }
}
