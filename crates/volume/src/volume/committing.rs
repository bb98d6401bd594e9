//! Gives a disk that has no replica a log, for as long as its guest commits.
//!
//! A *commit* is a flush that follows only a little data. Through the log it takes one small durable write in place, whereas
//! the image needs a write, a sync, and for a hole the file system's journal too. A move then changes nothing for that guest.
//! For anything else the image alone is faster, and needs no space, memory or thread. `journal/one-flush.md` has the figures.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Volume;
use crate::storage::{Worker, on_blocking_thread};

/// The log starts after this many commits within [`PAUSE`]. Starting and stopping it cost about a dozen
/// syncs, for few of which the guest waits. The constants here are judgements.
const COMMITS_MIN: u64 = 32;
/// The log stops after this long without a commit.
const PAUSE: Duration = Duration::from_secs(3);
/// It also stops once the guest has written this much without a commit.
const BULK_BYTES: u64 = 64 << 20;
/// The log is settled this often. An older image is then noticed as soon as it would be without a log.
const SETTLE_INTERVAL: Duration = Duration::from_secs(1);
/// What the commit of one block takes in a log.
const FRAME_BYTES: u64 = 12 << 10;

/// What a volume knows of its guest's commits.
#[derive(Debug, Default)]
pub(super) struct Commits {
    count: AtomicU64,
    /// When the count was last a multiple of [`COMMITS_MIN`], while the disk had no log.
    counted_at: Mutex<Option<Instant>>,
    /// What the guest had written at its last flush, and at its last commit.
    flushed_bytes: AtomicU64,
    committed_bytes: AtomicU64,
    is_watched: AtomicBool,
    /// Whether tracking goes on although no peer needs it.
    keeps_log: AtomicBool,
    /// What the log would take in [`SETTLE_INTERVAL`], at the pace of the commits that have started it.
    logged_bytes: AtomicU64,
    bulk: Arc<Notify>,
}

impl Commits {
    /// Returns how long a new log should be. A shorter one would be settled and lengthened several times, with
    /// the guest waiting, in its first second.
    pub(super) fn wanted_log_bytes(&self) -> u64 {
        // A log is settled once it is half full.
        2 * self.logged_bytes.load(Relaxed) * u64::from(self.keeps_log.load(Relaxed))
    }

    /// Call after every [`COMMITS_MIN`] commits without a log. Returns whether they came fast enough for one.
    fn take_pace(&self, now: Instant) -> bool {
        let took = self.counted_at.lock().replace(now).map(|at| now - at);
        let Some(took) = took.filter(|it| *it < PAUSE) else {
            return false;
        };
        let times = SETTLE_INTERVAL.as_micros() / took.as_micros().max(1);
        let bytes = u64::try_from(times).unwrap_or(0) * COMMITS_MIN * FRAME_BYTES;
        self.logged_bytes.store(bytes, Relaxed);
        true
    }

    /// Call after each write, with all that the guest has written.
    pub(super) fn note_write(&self, written_bytes: u64) {
        if self.keeps_log.load(Relaxed)
            && written_bytes > self.committed_bytes.load(Relaxed) + BULK_BYTES
        {
            self.bulk.notify_waiters();
        }
    }
}

impl Volume {
    /// Whether tracking must go on for the sake of the guest's commits.
    pub(super) fn is_committing(&self) -> bool {
        self.commits.keeps_log.load(Relaxed) && !self.gate.is_refusing()
    }

    /// Counts a guest's flush, and has the log started if that is due. This waits for no drive.
    pub(crate) fn count_flush(self: &Arc<Self>) {
        self.flushes.fetch_add(1, Relaxed);
        // Without stamps a log would cost each commit a second flush.
        if !self.state.allows_stamps() {
            return;
        }
        let (commits, written_bytes) = (&self.commits, self.written_bytes.load(Relaxed));
        let new_bytes =
            written_bytes.saturating_sub(commits.flushed_bytes.fetch_max(written_bytes, Relaxed));
        if !(1..=self.limits().commit_bytes).contains(&new_bytes) {
            return;
        }
        commits.committed_bytes.store(written_bytes, Relaxed);
        let is_due = commits
            .count
            .fetch_add(1, Relaxed)
            .is_multiple_of(COMMITS_MIN)
            && self.starts_tasks.load(Relaxed)
            && !self.is_tracked()
            && !self.image.has_sync_counter()
            && commits.take_pace(Instant::now());
        if is_due && !commits.is_watched.swap(true, Relaxed) {
            let task = log_while_committing(Arc::downgrade(self), Arc::clone(&commits.bulk));
            if let Err(error) = Worker::spawn(self.drive, async { task.await.unwrap_or(()) }) {
                tracing::warn!(%error, "cannot start a log, so flushes are slower");
                commits.is_watched.store(false, Relaxed);
            }
        }
    }

    /// Starts the log, unless space is scarce. It blocks.
    fn start_log(&self) -> std::io::Result<()> {
        let directory = &self.directory;
        if directory.reserve().is_whole() && directory.free_bytes()? >= self.limits().plenty_bytes()
        {
            let switching = self.switching.lock();
            // A copy that has handed its disk over must leave its files as they are.
            if self.gate.is_open() {
                self.commits.keeps_log.store(true, Relaxed);
                self.start_tracking(&switching)?;
            }
        }
        Ok(())
    }
}

/// Keeps the log of `volume` until its guest stops committing. It ends early if the copy is gone.
async fn log_while_committing(volume: Weak<Volume>, bulk: Arc<Notify>) -> Option<()> {
    let run = |work: fn(&Volume) -> std::io::Result<()>| {
        let volume = Weak::clone(&volume);
        on_blocking_thread(async move {
            let volume = volume.upgrade()?;
            if let Err(error) = work(&volume) {
                tracing::debug!(%error, "cannot keep a log for a guest that commits");
            }
            Some(volume.commits.count.load(Relaxed))
        })
    };
    let (mut count, mut committed_at) = (run(Volume::start_log).await?, Instant::now());
    while committed_at.elapsed() < PAUSE
        && tokio::time::timeout(SETTLE_INTERVAL, bulk.notified())
            .await
            .is_err()
    {
        let settled = run(|volume| volume.tracker().map_or(Ok(()), |it| it.record_sync()));
        let newest = settled.await?;
        if std::mem::replace(&mut count, newest) != newest {
            committed_at = Instant::now();
        }
    }
    let stopped = run(|volume| {
        volume.commits.keeps_log.store(false, Relaxed);
        let stopped = volume.stop_tracking_if_unused();
        volume.commits.is_watched.store(false, Relaxed);
        stopped
    });
    stopped.await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_log_has_room_for_two_seconds_of_the_commits_that_have_started_it() {
        let wanted_after = |millis| {
            let (commits, now) = (Commits::default(), Instant::now());
            assert!(!commits.take_pace(now));
            let is_due = commits.take_pace(now + Duration::from_millis(millis));
            commits.keeps_log.store(is_due, Relaxed);
            is_due.then(|| commits.wanted_log_bytes())
        };
        assert_eq!(wanted_after(100), Some(640 * FRAME_BYTES));
        assert_eq!(wanted_after(2000), Some(0));
        assert_eq!(wanted_after(3000), None);
    }
}
