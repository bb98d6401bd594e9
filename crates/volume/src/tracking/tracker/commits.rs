//! Decides which batches go through the commit log, and opens and closes that log.

use std::io;
use std::sync::Arc;

use tidewater_ownership::Sequence;

use super::{Logs, Tracker};
use crate::crash;
use crate::storage::{block_on, unblock};
use crate::tracking::commit_log::CommitLog;
use crate::tracking::intent_log::Entry;
use crate::tracking::staging_log::Batch;

/// The commit log is opened once a guest has flushed this many small batches, with no large one in
/// between. Opening and closing cost about five syncs, and each flush then saves one.
const FLUSHES_BEFORE_OPENING: u32 = 4;

/// The tracker's use of the commit log.
#[derive(Debug, Default)]
pub(super) struct Commits {
    /// Present once the file has been prepared, and also while the log is closed.
    log: Option<CommitLog>,
    is_open: bool,
    small_flushes: u32,
    /// The intents of the batches that only the commit log has. They go into the intent log ahead
    /// of its next entry, so that it has everything in order.
    pub intents: Vec<Entry>,
}

impl Commits {
    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }
}

impl Tracker {
    /// Commits the batches up to `wanted`, for as long as the commit log is open and takes them.
    ///
    /// This never blocks, so a guest's flush does it on its own thread. If it is cancelled, the
    /// commit log counts as full, and is closed before the batch is logged again.
    pub(super) async fn commit_through(&self, wanted: Sequence) -> io::Result<()> {
        let mut logs = self.logs.lock().await;
        let committed = self.commit_each(&mut logs, wanted).await;
        drop(logs);
        if committed.is_err() {
            self.store_failure().await;
        }
        committed
    }

    /// The logs must not be held, because the threads that may block could all be waiting for them.
    pub(super) async fn store_failure(&self) {
        let image = Arc::clone(&self.image);
        unblock(move || image.store_failure()).await;
    }

    async fn commit_each(&self, logs: &mut Logs, wanted: Sequence) -> io::Result<()> {
        while logs.commits.is_open
            && let Some(batch) = self.seal(logs, wanted).await?
            && self.wants_commit(logs, &batch)
            && self.commit(logs, &batch).await?
        {}
        Ok(())
    }

    /// Counts `batch`, and returns whether it should go through the commit log.
    pub(super) fn wants_commit(&self, logs: &mut Logs, batch: &Batch) -> bool {
        let is_small = batch.cost_bytes() <= self.directory.limits().commit_batch_bytes;
        let is_flushed = self.pipeline.lock().is_flush_waiting_for(batch.sequence);
        let commits = &mut logs.commits;
        commits.small_flushes = match is_small {
            true => commits.small_flushes.saturating_add(is_flushed.into()),
            false => 0,
        };
        // The log's file must not take space from the host's reserve. An imported image must hold
        // every flushed write itself, because no log is replayed into one that may have parted from it.
        commits.small_flushes >= FLUSHES_BEFORE_OPENING
            && (commits.is_open || is_flushed)
            && !self.image.can_part_from_logs()
            && !logs.intents.is_broken()
            && self.directory.reserve().is_whole()
    }

    /// Makes `batch` durable in the commit log, which must be open. Returns `false` if that is full.
    /// After an error the caller must release the logs, and then call [`Tracker::store_failure`].
    pub(super) async fn commit(&self, logs: &mut Logs, batch: &Batch) -> io::Result<bool> {
        self.check_running()?;
        self.image.check()?;
        logs.intents.sampler.note_batch(batch);
        let log = logs.commits.log.as_mut().expect("an open log has a file");
        // A durable write that fails is a failed sync, which may have cost the image earlier commits.
        // They are put back when the copy is opened anew.
        let appended = log.append(batch.sequence, &batch.writes).await;
        if !appended.inspect_err(|error| self.image.note_failure(error))? {
            return Ok(false);
        }
        crash::point("batch-after-commit");
        logs.commits.intents.push(batch.intent());
        self.update(|pipeline| pipeline.note_logged(batch.sequence, true));
        Ok(true)
    }

    /// Opens the commit log and commits `batch`, and returns whether that has worked. It blocks.
    pub(super) fn open_and_commit(&self, logs: &mut Logs, batch: &Batch) -> bool {
        let opened = self.open_commit_log(&mut logs.commits);
        let committed = opened.and_then(|()| block_on(self.commit(logs, batch)));
        committed.unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot use the commit log");
            logs.commits.small_flushes = 0;
            false
        })
    }

    fn open_commit_log(&self, commits: &mut Commits) -> io::Result<()> {
        self.check_running()?;
        self.assert_between_batches();
        let salt = self.directory.salt()?;
        commits.log = Some(match commits.log.take() {
            Some(log) => log.restart(salt),
            None => CommitLog::create(&*self.directory, salt)?,
        });
        self.sync_image()?;
        commits.is_open = true;
        self.state.update(|state| state.commits = Some(salt))
    }

    /// Makes the image and the intent log durable up to the last commit, so that the commit log is no
    /// longer needed. It blocks.
    pub(super) fn close_commit_log(&self, logs: &mut Logs) -> io::Result<()> {
        if !logs.commits.is_open {
            return Ok(());
        }
        self.assert_between_batches();
        self.sync_image()?;
        self.record(logs, [])?;
        crash::point("commits-before-close");
        self.state.update(|state| state.commits = None)?;
        logs.commits.is_open = false;
        Ok(())
    }
}
