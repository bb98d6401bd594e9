//! Carries staged writes through the intent log into the image and the peers' backlogs.

mod admission;
mod background;
mod commits;
mod compaction;
mod start;

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tidewater_ownership::{CopyId, Position, Sequence};

use tokio::sync::Notify;

use self::admission::Admission;
use self::commits::Commits;
use super::backlog::{AppliedBatch, Backlog, ResumeState};
use super::backpressure::Backpressure;
use super::commit_log::COMMIT_LOG_FILE;
use super::intent_log::{Entry, IntentLog, file_name};
use super::peer_tracker::PeerTracker;
use super::staging_log::{Batch, STAGING_FILES, StagingLog};
use crate::crash;
use crate::error::VolumeError;
use crate::image::Image;
use crate::state::StateFile;
use crate::storage::Directory;
use crate::units::{BLOCK_BYTES, BlockBitmap, ByteRange, PackedBlocks, block_count};
use crate::write_op::WriteOp;

/// Writes that wait for room in the staging log are woken each time this much has reached the image.
const ROOM_STEP_BYTES: u64 = 128 << 10;

/// Stages a guest's writes, and applies them in batches to the image and to every peer's backlog.
///
/// A volume has a tracker while any peer needs its writes. Guests' requests stage the writes. A
/// batch is applied by the thread that [`Tracker::run_in_background`] starts, or by a blocking
/// caller that needs it in the image first. Streams add their peers with
/// [`Tracker::reset_peer_tracker`], and report progress with [`Tracker::complete_checkpoint`].
///
/// No write reaches the image or a backlog before a log durably lists its blocks. Locks
/// are taken in this order: `log`, its successor's, a backlog, `admission`, the reserve's, `shared`.
#[derive(Debug)]
pub struct Tracker {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    image: Arc<Image>,
    backpressure: Arc<Backpressure>,
    /// Held while a write is staged and while a batch is sealed, so that the two never overlap.
    admission: Mutex<Admission>,
    /// Never held over I/O, because guests' reads and the agent's thread for ownership decisions
    /// take it.
    shared: Mutex<Shared>,
    /// Held from sealing a batch until it is applied, so its holder sees the image between two
    /// batches.
    log: Mutex<Log>,
    /// Wakes the background thread that applies batches.
    apply_due: Condvar,
    /// Wakes the guests' requests that wait for that thread.
    progress: Notify,
    /// Set once the tracker runs in the background, so that it can start the thread that syncs.
    this: OnceLock<Weak<Self>>,
}

/// The part of a tracker's state that can be read without waiting for I/O.
#[derive(Debug)]
struct Shared {
    staging_log: StagingLog,
    peer_trackers: Vec<Arc<PeerTracker>>,
    /// The newest batch that is completely in the image.
    applied: Sequence,
    /// The newest batch that is durable in the image. It is `None` until the first sync.
    synced: Option<Sequence>,
    /// The newest batch that is durable, in the image or in the commit log.
    durable: Option<Sequence>,
    /// The newest batch that a flush has waited for.
    flush_wanted: Sequence,
    /// Why the last batch could not be applied. New writes are refused until a retry succeeds.
    fault: Option<(io::ErrorKind, String)>,
    /// Whether somebody is waiting for the staged writes to be applied.
    is_apply_requested: bool,
    /// Whether the background thread that syncs the image is running.
    has_syncer: bool,
    /// Set once tracking has stopped or the copy has been closed.
    halted: bool,
}

/// The intent log, and how far it has got.
#[derive(Debug)]
struct Log {
    intents: IntentLog,
    commits: Commits,
    /// The newest batch in the log. It is ahead of the image while applying that batch is being
    /// retried.
    logged: Sequence,
    /// The sequence number in the log's last [`Entry::Synced`].
    synced: Option<Sequence>,
    /// The value of [`Backpressure::written`] up to the last batch that was applied.
    cost_bytes: u64,
}

impl Tracker {
    /// Returns the trackers of all peers.
    pub fn peer_trackers(&self) -> Vec<Arc<PeerTracker>> {
        self.shared.lock().peer_trackers.clone()
    }

    /// Returns the tracker of `peer`, if it has one.
    pub fn peer_tracker(&self, peer: CopyId) -> Option<Arc<PeerTracker>> {
        self.shared
            .lock()
            .peer_trackers
            .iter()
            .find(|peer_tracker| peer_tracker.peer() == peer)
            .cloned()
    }

    /// Durably gives `resume_state.peer` a new backlog, in place of any that it had. The backlog
    /// holds the `unreplicated` blocks and every block from the durable cursor on.
    pub fn reset_peer_tracker(
        &self,
        resume_state: ResumeState,
        unreplicated: impl Into<PackedBlocks>,
    ) -> io::Result<Arc<PeerTracker>> {
        let dirty = BlockBitmap::new(block_count(self.image.size_bytes()));
        let unreplicated = unreplicated.into();
        dirty.set_packed(&unreplicated, resume_state.durable_cursor);
        let mut log = self.log.lock();
        self.finish_batch(&mut log)?;
        self.record(
            &mut log,
            Entry::PeerTracker {
                resume_state,
                unreplicated,
            },
        )?;
        let backlog = Backlog::new(
            resume_state,
            dirty,
            AppliedBatch {
                sequence: log.logged,
                cost_bytes: log.cost_bytes,
            },
            self.directory.limits(),
        );
        let peer_tracker = PeerTracker::new(backlog, &self.image);
        let peer_trackers = &mut self.shared.lock().peer_trackers;
        peer_trackers.retain(|old| old.peer() != resume_state.peer);
        peer_trackers.push(Arc::clone(&peer_tracker));
        Ok(peer_tracker)
    }

    /// Drops the tracker of every peer that is not in `kept`, and returns how many are left.
    pub fn retain_peer_trackers(&self, kept: &[CopyId]) -> io::Result<usize> {
        for peer in self
            .peer_trackers()
            .iter()
            .map(|peer_tracker| peer_tracker.peer())
            .filter(|peer| !kept.contains(peer))
        {
            let mut log = self.log.lock();
            self.record(&mut log, Entry::Dropped { peer })?;
            self.shared
                .lock()
                .peer_trackers
                .retain(|peer_tracker| peer_tracker.peer() != peer);
        }
        Ok(self.shared.lock().peer_trackers.len())
    }

    /// Records durably that the peer has made checkpoint `number` durable, so that the blocks which
    /// the checkpoint covers are not sent again.
    pub fn complete_checkpoint(
        &self,
        peer_tracker: &Arc<PeerTracker>,
        number: u64,
    ) -> io::Result<()> {
        // The lock is released after each part, so that batches can go on.
        loop {
            let mut log = self.log.lock();
            // A batch that is logged but not in the backlog would be forgotten with the rest.
            self.finish_batch(&mut log)?;
            let is_live = self
                .peer_tracker(peer_tracker.peer())
                .is_some_and(|live| Arc::ptr_eq(&live, peer_tracker));
            let Some(delta) = peer_tracker.backlog().complete_checkpoint(number) else {
                return Ok(());
            };
            if is_live {
                crash::point("checkpoint-before-settle");
                self.record(&mut log, Entry::CheckpointCompleted(delta))?;
                crash::point("checkpoint-after-settle");
            }
            if log.intents.needs_compaction() {
                self.sync_soon();
            }
            drop(log);
            self.compact_if_urgent();
        }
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
        self.shared.lock().applied
    }

    /// Returns the number of the batch that holds the newest write, whether or not it has been
    /// applied.
    pub fn newest_sequence(&self) -> Sequence {
        self.shared.lock().staging_log.newest_sequence()
    }

    /// Returns an instant such that every write that was acknowledged before it is in the backlogs.
    pub fn applied_until(&self) -> Instant {
        let now = Instant::now();
        self.shared
            .lock()
            .staging_log
            .waiting_since()
            .map_or(now, |since| since.min(now))
    }

    /// Returns why the last batch could not be applied, until a retry succeeds.
    pub fn fault(&self) -> Option<String> {
        self.shared.lock().fault.clone().map(|(_, message)| message)
    }

    /// Returns the staged writes that touch `bytes`, oldest first.
    pub(crate) fn staged_in(&self, bytes: &ByteRange) -> Vec<WriteOp> {
        self.shared.lock().staging_log.writes_in(bytes)
    }

    /// Makes sure that there will be a batch after `sequence`, which must have been applied. If the
    /// guest has not written since, that batch is empty, and only advances the disk's position.
    pub(crate) fn require_batch_after(&self, sequence: Sequence) {
        let mut shared = self.shared.lock();
        if !shared.halted && shared.staging_log.newest_sequence() <= sequence {
            shared.staging_log.require_open_batch();
            self.apply_due.notify_one();
        }
    }

    /// Applies every staged write to the image. After an error the writes stay staged.
    pub fn apply_staged(&self) -> io::Result<()> {
        self.apply_through(self.newest_sequence())
    }

    fn apply_through(&self, wanted: Sequence) -> io::Result<()> {
        while self.applied_sequence() < wanted {
            let mut log = self.log.lock();
            let Some(batch) = self.seal_unless_applied(wanted) else {
                break;
            };
            self.apply_staged_batch(&mut log, &batch)?;
            drop(log);
            self.compact_if_urgent();
        }
        Ok(())
    }

    /// Makes every staged write durable. It blocks.
    pub(crate) fn flush(&self) -> io::Result<()> {
        self.flush_through(self.want_flush())
    }

    fn flush_through(&self, wanted: Sequence) -> io::Result<()> {
        self.apply_through(wanted)?;
        if self.shared.lock().durable < Some(wanted) {
            self.sync_image()?;
        }
        self.image.check()
    }

    /// Records that a flush waits for the newest batch, and returns that batch's number.
    fn want_flush(&self) -> Sequence {
        let shared = &mut *self.shared.lock();
        shared.flush_wanted = shared.staging_log.newest_sequence();
        shared.flush_wanted
    }

    /// Makes every applied batch durable.
    pub fn sync_image(&self) -> io::Result<()> {
        let Shared {
            applied, synced, ..
        } = *self.shared.lock();
        // The first sync also stands for the untracked writes, of which some may still be in flight.
        if synced.is_none() {
            self.image.drain()?;
        }
        self.image.sync()?;
        let shared = &mut *self.shared.lock();
        shared.synced = shared.synced.max(Some(applied));
        shared.durable = shared.durable.max(shared.synced);
        Ok(())
    }

    /// Records in the intent log how much of the image is durable, unless the log says so already.
    /// This also closes the commit log.
    pub fn record_sync(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        self.close_commit_log(&mut log)?;
        let synced = self.shared.lock().synced;
        match synced.filter(|_| synced > log.synced) {
            Some(sequence) => self.record(&mut log, Entry::Synced { sequence }),
            None => Ok(()),
        }
    }

    /// Applies the batch that is in the intent log but not yet in the image, if an error left one.
    fn finish_batch(&self, log: &mut Log) -> io::Result<()> {
        let unfinished = self.seal_unless_applied(log.logged);
        unfinished.map_or(Ok(()), |batch| self.apply_staged_batch(log, &batch))
    }

    /// Returns the oldest batch that is not in the image, unless batch `wanted` already is.
    /// The caller holds `log`, so no batch is applied meanwhile.
    fn seal_unless_applied(&self, wanted: Sequence) -> Option<Arc<Batch>> {
        if self.applied_sequence() >= wanted {
            return None;
        }
        let _no_append = self.admission.lock();
        self.shared.lock().staging_log.seal()
    }

    fn apply_staged_batch(&self, log: &mut Log, batch: &Batch) -> io::Result<()> {
        let result = self.log_and_apply(log, batch);
        self.shared.lock().fault = result
            .as_ref()
            .err()
            .map(|error| (error.kind(), error.to_string()));
        self.progress.notify_waiters();
        result
    }

    fn log_and_apply(&self, log: &mut Log, batch: &Batch) -> io::Result<()> {
        let Batch {
            sequence,
            ref writes,
            ..
        } = *batch;
        if log.logged < sequence {
            crash::point("batch-before-intent");
            if !self.try_commit(log, batch)? {
                self.record(log, batch.intent())?;
            }
            log.logged = sequence;
            crash::point("batch-after-intent");
        }
        let peer_trackers = self.peer_trackers();
        peer_trackers
            .iter()
            .for_each(|peer_tracker| peer_tracker.backlog().begin_batch(sequence));
        let mut written_bytes = 0;
        self.image.apply_all_from_reserve(writes, |bytes| {
            written_bytes += bytes.max(BLOCK_BYTES);
            if written_bytes >= ROOM_STEP_BYTES {
                let written_bytes = std::mem::take(&mut written_bytes);
                self.shared.lock().staging_log.written(written_bytes);
                self.progress.notify_waiters();
            }
        })?;
        log.cost_bytes += batch.cost_bytes();
        for peer_tracker in &peer_trackers {
            peer_tracker.backlog().record_batch(
                writes,
                AppliedBatch {
                    sequence,
                    cost_bytes: log.cost_bytes,
                },
            );
            peer_tracker.notify();
        }
        let mut shared = self.shared.lock();
        shared.staging_log.applied();
        shared.applied = sequence;
        drop(shared);
        self.sync_soon();
        Ok(())
    }

    fn record(&self, log: &mut Log, entry: Entry) -> io::Result<()> {
        self.record_all(log, [entry])
    }

    /// Makes `entries` durable with one sync. A power cut before then may keep only the first few.
    fn record_all(
        &self,
        log: &mut Log,
        entries: impl IntoIterator<Item = Entry>,
    ) -> io::Result<()> {
        let Shared {
            applied,
            synced,
            halted,
            ..
        } = *self.shared.lock();
        if halted {
            return Err(VolumeError::TrackingStopped.into());
        }
        if log.intents.is_broken() {
            if applied < log.logged {
                let logged = log.logged;
                return Err(VolumeError::IntentLogAwaitsBatch { applied, logged }.into());
            }
            self.image.sync()?;
            log.intents.rewrite(&self.peer_trackers(), applied, true)?;
            log.commits.intents.clear();
        }
        let newly_synced = synced
            .filter(|_| synced > log.synced)
            .map(|sequence| Entry::Synced { sequence });
        let committed = log.commits.intents.drain(..);
        let entries: Vec<_> = committed.chain(newly_synced).chain(entries).collect();
        log.intents.record(&entries)?;
        log.synced = synced;
        Ok(())
    }

    /// Ends tracking for good. No write may be staged or made meanwhile.
    pub(crate) fn stop(&self) -> io::Result<()> {
        self.apply_staged()?;
        let mut log = self.log.lock();
        self.close_commit_log(&mut log)?;
        // This must be durable before any write bypasses the staging log. Otherwise recovery could
        // put an old staged write over it.
        self.state.update(|state| {
            state.intents = None;
            state.sequence = log.logged;
        })?;
        self.shared.lock().halted = true;
        drop(log);
        self.halt();
        Ok(())
    }

    /// Ends the background threads. Once this returns, the tracker writes nothing more.
    pub(crate) fn halt(&self) {
        let mut log = self.log.lock();
        log.intents.abandon_successor();
        self.shared.lock().halted = true;
        self.apply_due.notify_all();
        self.progress.notify_waiters();
    }

    pub(crate) fn remove_files(&self) {
        remove_files(&*self.directory);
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
