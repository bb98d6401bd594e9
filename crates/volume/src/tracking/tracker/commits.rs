//! Decides which batches go through the commit log, and opens and closes that log.

use std::io;

use super::{Log, Tracker};
use crate::crash;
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
    pub is_open: bool,
    small_flushes: u32,
    /// The intents of the batches that only the commit log has. They go into the intent log ahead
    /// of its next entry, so that it has everything in order.
    pub intents: Vec<Entry>,
}

impl Tracker {
    /// Makes `batch` durable in the commit log, if that is worthwhile. Otherwise this closes the
    /// commit log and returns `false`, and the caller must record the batch's intent.
    pub(super) fn try_commit(&self, log: &mut Log, batch: &Batch) -> io::Result<bool> {
        let is_small = batch.cost_bytes() <= self.directory.limits().commit_batch_bytes;
        let is_flushed = self.shared.lock().flush_wanted >= batch.sequence;
        let commits = &mut log.commits;
        commits.small_flushes = match is_small {
            true => commits.small_flushes.saturating_add(is_flushed.into()),
            false => 0,
        };
        // The log's file must not take space from the host's reserve. An image on a volume of its own
        // must hold every flushed write itself, because that volume can be snapshotted alone.
        let is_wanted = commits.small_flushes >= FLUSHES_BEFORE_OPENING
            && !self.image.has_sync_counter()
            && !log.intents.is_broken()
            && self.directory.reserve().is_whole();
        if is_wanted && (commits.is_open || is_flushed) {
            match self.commit(commits, batch) {
                Ok(true) => return Ok(true),
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot use the commit log");
                    commits.small_flushes = 0;
                }
            }
        }
        self.close_commit_log(log).map(|()| false)
    }

    fn commit(&self, commits: &mut Commits, batch: &Batch) -> io::Result<bool> {
        if !commits.is_open {
            let salt = self.directory.salt()?;
            commits.log = Some(match commits.log.take() {
                Some(log) => log.restart(salt),
                None => CommitLog::create(&*self.directory, salt)?,
            });
            self.sync_image()?;
            commits.is_open = true;
            self.state.update(|state| state.commits = Some(salt))?;
        }
        let log = commits.log.as_mut().expect("an open log has a file");
        // A durable write that fails is a failed sync, which may have cost the image earlier commits.
        // They are put back when the copy is opened anew.
        let appended = log.append(batch.sequence, &batch.writes);
        if !appended.inspect_err(|error| self.image.fail(error))? {
            return Ok(false);
        }
        crash::point("batch-after-commit");
        commits.intents.push(batch.intent());
        let mut shared = self.shared.lock();
        shared.durable = Some(batch.sequence);
        drop(shared);
        self.progress.notify_waiters();
        Ok(true)
    }

    /// Makes the image and the intent log durable up to the last commit, so that the commit log is no
    /// longer needed.
    pub(super) fn close_commit_log(&self, log: &mut Log) -> io::Result<()> {
        if !log.commits.is_open {
            return Ok(());
        }
        self.finish_batch(log)?;
        self.sync_image()?;
        self.record_all(log, [])?;
        crash::point("commits-before-close");
        self.state.update(|state| state.commits = None)?;
        log.commits.is_open = false;
        Ok(())
    }
}
