//! Carries staged writes through the log into the image and the peers' backlogs.
//!
//! [`pipeline`] holds the batches and makes the decisions. [`logging`], [`applying`] and [`settling`] do the
//! I/O of its three stages, and [`task`] starts each when it is due. A caller that needs a stage's result runs
//! the same function itself, which saves it two changes of thread.

mod admission;
mod applying;
mod compaction;
mod frozen_views;
mod logging;
mod peers;
mod pipeline;
mod saving_ahead;
mod settling;
mod start;
mod task;

use std::io;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, Position, Sequence};
use tokio::sync::{Notify, OwnedMutexGuard};

use self::admission::Admission;
use self::pipeline::Pipeline;
pub use self::task::TrackerTask;
use super::backlog::{Backlog, Front};
use super::backpressure::Backpressure;
use super::change_index::{ChangeIndex, file_name};
use super::peer_tracker::PeerTracker;
use super::write_buffer::WriteBuffer;
use crate::checksums::ListingLog;
use crate::error::VolumeError;
use crate::image::{Image, WriteDepth};
use crate::log::Log;
use crate::state::{LOG_FILE, StateFile};
use crate::storage::{Directory, Piece, block_on, unblock};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// Stages a guest's writes, and applies them in batches to the image and to every peer's backlog.
///
/// A volume has a tracker while any peer needs its writes, or its guest commits. Guests' requests stage the writes. The
/// task that [`Tracker::run_in_background`] starts logs and applies them, and so does any caller that
/// cannot wait for it. Streams add their peers with [`Tracker::reset_peer_tracker`], and report
/// progress with [`Tracker::complete_checkpoint`].
///
/// No write reaches the image before the log durably lists its blocks. Nor does it reach a backlog,
/// except through [`Tracker::queue_early`].
///
/// `log`, `index` and `applying` are each held for the length of a stage, and are taken in that order.
/// They are awaited, and never from inside a stage's blocking call.
#[derive(Debug)]
pub struct Tracker {
    this: Weak<Self>,
    /// The device whose threads the task shares, if any.
    drive: Option<(u32, u32)>,
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    image: Arc<Image>,
    backpressure: Arc<Backpressure>,
    /// This lock and the next are never held over I/O, because guests' reads and the agent's thread
    /// for ownership decisions take them.
    pipeline: Mutex<Pipeline>,
    peer_trackers: Mutex<Vec<Arc<PeerTracker>>>,
    /// The batches that recovery has found not to have been synced, until they have been dealt with.
    pub(crate) interrupted: Mutex<super::recovery::Interrupted>,
    admission: Admission,
    write_depth: WriteDepth,
    buffer: WriteBuffer,
    /// It is `None` while the state file names no log.
    log: Arc<tokio::sync::Mutex<Option<Log>>>,
    /// The salt of that log, if it has stamps. Without those, a lost record can go unnoticed.
    stamped_salt: Mutex<Option<u64>>,
    index: Arc<tokio::sync::Mutex<Index>>,
    /// Held while batches are written to the image, so that overlapping writes are never in flight
    /// together. It has the frozen views for which each batch must save what it overwrites.
    applying: tokio::sync::Mutex<()>,
    /// Set from the start of a block's move off a bad sector until that has durably ended.
    is_moving_blocks: std::sync::atomic::AtomicBool,
    /// Lets one flush run on a blocking thread and one more be ready there, however many wait.
    flushes_on_threads: tokio::sync::Semaphore,
    /// Wakes the task.
    due: Notify,
    /// Wakes the writes that wait for room, and whoever waits for a batch to be sealed.
    progress: Notify,
    /// Wakes the flushes that wait for another to log their batch.
    logged: Notify,
}

#[derive(Debug)]
struct Index {
    file: ChangeIndex,
    /// The sequence number in the file's last `Entry::Synced`.
    synced: Option<Sequence>,
}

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

    /// Queues the staged writes that a sync standby's `backlog` lacks. They become its [`crate::Tail`].
    pub fn queue_early(&self, backlog: &mut Backlog) {
        let pipeline = self.pipeline.lock();
        let writes = pipeline.writes_after(backlog.front().cost_bytes);
        let front = pipeline.front();
        drop(pipeline);
        backlog.queue_early(writes, front);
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

    /// Returns the newest batch whose record proves its data: a snapshot of the drive that has the record
    /// also has every write up to it.
    pub(crate) fn proven_sequence(&self) -> Sequence {
        self.pipeline.lock().proven()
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
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn stop(self: &Arc<Self>) -> io::Result<()> {
        self.apply_staged()?;
        let _log = block_on(self.log.lock());
        self.sync_image()?;
        let mut index = block_on(self.index.lock());
        // This must be durable before any write bypasses the log. Otherwise recovery could put an
        // older one over it.
        let sequence = self.applied_sequence();
        self.state.update(|state| {
            state.intents = None;
            state.commits = None;
            state.sequence = sequence;
        })?;
        self.halt_with(&mut index);
        Ok(())
    }

    /// Ends the task. Once this returns, the tracker writes nothing more.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn halt(&self) {
        let _log = block_on(self.log.lock());
        self.halt_with(&mut block_on(self.index.lock()));
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn halt_with(&self, index: &mut Index) {
        let _applying = block_on(self.applying.lock());
        index.file.abandon_successor();
        self.advance(Pipeline::halt);
        self.due.notify_one();
    }

    pub(crate) fn remove_files(&self) {
        if let Err(error) = self.image.sync_and_end_listing() {
            tracing::warn!(%error, "a power cut could cost the image its checksums");
        }
        remove_files(&*self.directory);
    }

    /// Names the log for the image's checksums, if they can rely on its records.
    fn listing_log(&self) -> Option<ListingLog> {
        (*self.stamped_salt.lock()).map(|salt| ListingLog::Owner { salt })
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
            self.wake_task();
        }
        result
    }

    /// Like [`Tracker::update`], for a change that concerns the writes which wait for room.
    fn advance(&self, change: impl FnOnce(&mut Pipeline)) {
        self.update(change);
        self.progress.notify_waiters();
    }

    async fn lock_index(&self) -> OwnedMutexGuard<Index> {
        Arc::clone(&self.index).lock_owned().await
    }

    /// Runs `work` on a thread that may block, and then releases the index.
    async fn with_index<T: Send + 'static>(
        self: &Arc<Self>,
        mut index: OwnedMutexGuard<Index>,
        work: impl FnOnce(&Self, &mut Index) -> T + Send + 'static,
    ) -> T {
        let this = Arc::clone(self);
        unblock(move || work(&this, &mut index)).await
    }
}

/// What is left behind is ignored, and is started over when tracking next starts.
fn remove_files(directory: &dyn Directory) {
    let names = [
        file_name(0),
        file_name(1),
        LOG_FILE.into(),
        super::bare_writes::FILE.into(),
    ];
    let removals = names.iter().map(|name| directory.remove(name));
    for error in removals
        .chain([directory.memory().remove(Piece::Writes)])
        .filter_map(Result::err)
    {
        tracing::warn!(%error, "cannot remove a log");
    }
}
