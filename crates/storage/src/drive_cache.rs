//! Tells every file on a drive of a failed sync, although the kernel tells only one.
//!
//! A write that has left the page cache, or has bypassed it, waits in the drive's cache until a sync of
//! any file *flushes* that cache. A drive that fails a flush may drop all that the cache held, and does
//! not report it again. So a failed flush counts as a failed sync of every file that had unsynced
//! writes.
//!
//! A flush that succeeds may have directly followed one that failed, whose thread has yet to learn of
//! that. A sync therefore ends only when the flushes that were under way beside it have ended too.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{block_on, is_out_of_space};
use crate::error::VolumeError;

static FAILED_FLUSHES: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

/// Returns a receiver that changes whenever a flush of any drive has failed in this process.
pub fn failed_flushes() -> watch::Receiver<()> {
    FAILED_FLUSHES.subscribe()
}

/// Something that must leave a trace of a failed flush, in case the process dies next.
pub trait FlushWatcher: Send + Sync {
    /// Called before the failed flush returns. Its caller may hold any lock, so this must wait for none
    /// that is held across I/O.
    fn flush_failed(&self);
}

/// What this process knows about the write cache under one file system.
#[derive(Debug, Default)]
pub struct DriveCache {
    failures: AtomicU64,
    /// The other file systems that have the same drive under them.
    neighbours: Mutex<Vec<Weak<Self>>>,
    watchers: Mutex<Vec<Weak<dyn FlushWatcher>>>,
    flushes: Mutex<Flushes>,
    flush_ended: Notify,
}

#[derive(Debug, Default)]
struct Flushes {
    begun: u64,
    /// The numbers of those that have not ended.
    running: BTreeSet<u64>,
    /// Since when some flush has always been running, and for how long that was so before.
    running_since: Option<Instant>,
    time_running: Duration,
}

/// A flush that is under way. Dropping it says that it has not failed.
#[derive(Debug)]
pub struct Flush {
    cache: Arc<DriveCache>,
    number: u64,
}

impl DriveCache {
    /// Makes each of two file systems count the other's failures. Neither waits for the other's
    /// flushes, because one volume of a drive can be suspended alone.
    pub(crate) fn share_with(self: &Arc<Self>, other: &Arc<Self>) {
        self.neighbours.lock().push(Arc::downgrade(other));
        other.neighbours.lock().push(Arc::downgrade(self));
    }

    /// Tells `watcher` of every later failure, for as long as it exists.
    pub fn watch(&self, watcher: Weak<dyn FlushWatcher>) {
        let mut watchers = self.watchers.lock();
        watchers.retain(|watcher| watcher.strong_count() > 0);
        watchers.push(watcher);
    }

    /// Counts a failed flush, and tells the watchers of it.
    pub fn note_failure(self: &Arc<Self>) {
        let mut caches = Vec::from_iter(self.neighbours.lock().iter().filter_map(Weak::upgrade));
        caches.push(Arc::clone(self));
        for cache in &caches {
            cache.failures.fetch_add(1, SeqCst);
        }
        let watchers = caches.iter().flat_map(|it| it.watchers.lock().clone());
        for watcher in watchers.filter_map(|watcher| watcher.upgrade()) {
            watcher.flush_failed();
        }
        FAILED_FLUSHES.send_replace(());
    }

    /// Returns how many flushes have failed.
    pub fn failures(&self) -> u64 {
        self.failures.load(SeqCst)
    }

    /// Returns for how long in all any flush has been under way.
    pub(crate) fn time_flushing(&self) -> Duration {
        let flushes = self.flushes.lock();
        flushes.time_running + (flushes.running_since).map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// Runs `flush`, which syncs something other than a file's data, and counts its failure.
    pub fn flush(self: &Arc<Self>, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let running = self.begin_flush();
        let result = flush();
        running.end(&result);
        result
    }

    pub(crate) fn begin_flush(self: &Arc<Self>) -> Flush {
        let mut flushes = self.flushes.lock();
        flushes.begun += 1;
        let number = flushes.begun;
        flushes.running.insert(number);
        flushes.running_since.get_or_insert_with(Instant::now);
        Flush {
            cache: Arc::clone(self),
            number,
        }
    }

    /// Waits for the flushes that are under way.
    pub(crate) async fn await_flushes(&self) {
        let last = self.flushes.lock().begun;
        loop {
            let ended = self.flush_ended.notified();
            if (self.flushes.lock().running.first()).is_none_or(|first| *first > last) {
                break;
            }
            ended.await;
        }
    }

    /// Like [`DriveCache::await_flushes`], and fails unless there have been just `failures`.
    pub async fn confirm(&self, failures: u64) -> io::Result<()> {
        self.await_flushes().await;
        match self.failures() == failures {
            true => Ok(()),
            false => Err(VolumeError::DriveFailedFlush.into()),
        }
    }
}

impl Flush {
    /// Ends the flush. A lack of space is the file system's own refusal, and costs no other file
    /// anything.
    pub fn end(self, result: &io::Result<()>) {
        if result.as_ref().is_err_and(|error| !is_out_of_space(error)) {
            self.cache.note_failure();
        }
    }
}

impl Drop for Flush {
    fn drop(&mut self) {
        let mut flushes = self.cache.flushes.lock();
        flushes.running.remove(&self.number);
        if flushes.running.is_empty()
            && let Some(since) = flushes.running_since.take()
        {
            flushes.time_running += since.elapsed();
        }
        drop(flushes);
        self.cache.flush_ended.notify_waiters();
    }
}

/// The writes to one open file that may be only in its drive's cache.
#[derive(Debug)]
pub struct UnsyncedWrites {
    cache: Arc<DriveCache>,
    /// How many of the drive's failures came before the oldest unsynced write, or have been reported by
    /// a sync. It changes only while `counts` is held.
    known_failures: AtomicU64,
    counts: Mutex<Counts>,
}

#[derive(Debug, Default)]
struct Counts {
    begun: u64,
    ended: u64,
    synced: u64,
    has_failed_sync: bool,
}

/// A write that is under way, until this is dropped.
#[derive(Debug)]
pub struct WriteInFlight(Arc<UnsyncedWrites>);

impl UnsyncedWrites {
    /// Starts the account of a file that has just been opened.
    pub fn new(cache: Arc<DriveCache>) -> Arc<Self> {
        Arc::new(Self {
            known_failures: cache.failures().into(),
            cache,
            counts: Mutex::default(),
        })
    }

    /// Returns the cache that the writes wait in.
    pub fn cache(&self) -> &Arc<DriveCache> {
        &self.cache
    }

    /// Call before the file is changed.
    pub fn begin_write(self: &Arc<Self>) -> WriteInFlight {
        let mut counts = self.counts.lock();
        if counts.synced == counts.begun {
            self.known_failures.store(self.cache.failures(), SeqCst);
        }
        counts.begun += 1;
        WriteInFlight(Arc::clone(self))
    }

    /// Whether the drive may have dropped any of the writes, and no sync has reported that yet.
    pub fn may_be_lost(&self) -> bool {
        let has_news = || self.known_failures.load(SeqCst) != self.cache.failures();
        has_news() && {
            let counts = self.counts.lock();
            counts.synced < counts.begun && has_news()
        }
    }

    /// Like [`UnsyncedWrites::may_be_lost`], but it stays true once a sync has reported that.
    pub(crate) fn may_ever_have_been_lost(&self) -> bool {
        self.may_be_lost() || self.counts.lock().has_failed_sync
    }

    /// Runs `write`, which replaces every unsynced write that matters. Earlier failures of the drive then
    /// no longer count for this file.
    pub fn replace(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let failures = self.cache.failures();
        write()?;
        let _counts = self.counts.lock();
        self.known_failures.fetch_max(failures, SeqCst);
        Ok(())
    }

    /// Syncs the file: `write_out` hands its data to the drive, and `flush` makes that durable. Only the
    /// second concerns other files. Like the kernel, this reports each failure once. It blocks.
    pub fn sync(
        &self,
        write_out: impl FnOnce() -> io::Result<()>,
        flush: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        block_on(self.cover_with(async { write_out().and_then(|()| self.cache.flush(flush)) }))
    }

    /// Runs `sync`, which must tell the cache of its flush, and accounts for the writes that it covers.
    pub(crate) async fn cover_with(
        &self,
        sync: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let (covered, exposed_since) = {
            let counts = self.counts.lock();
            let covered = (counts.ended == counts.begun).then_some(counts.begun);
            (
                covered,
                (counts.synced < counts.begun).then(|| self.known_failures.load(SeqCst)),
            )
        };
        let result = match (sync.await, exposed_since) {
            (Ok(()), Some(failures)) => self.cache.confirm(failures).await,
            (result, _) => result,
        };
        let mut counts = self.counts.lock();
        match result {
            Ok(()) => counts.synced = counts.synced.max(covered.unwrap_or(0)),
            Err(_) => {
                counts.has_failed_sync = true;
                self.known_failures.store(self.cache.failures(), SeqCst);
            }
        }
        result
    }
}

impl Drop for WriteInFlight {
    fn drop(&mut self) {
        self.0.counts.lock().ended += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    fn sync(file: &UnsyncedWrites) -> io::Result<()> {
        file.sync(|| Ok(()), || Ok(()))
    }

    fn synced_file(cache: &Arc<DriveCache>) -> Arc<UnsyncedWrites> {
        let file = UnsyncedWrites::new(Arc::clone(cache));
        drop(file.begin_write());
        sync(&file).unwrap();
        file
    }

    fn failure() -> io::Result<()> {
        Err(io::Error::other("the drive has failed"))
    }

    #[test]
    fn a_failed_flush_fails_one_sync_of_each_file_that_had_unsynced_writes() {
        let (cache, neighbour) = (Arc::<DriveCache>::default(), Arc::<DriveCache>::default());
        cache.share_with(&neighbour);
        let [written, idle, beside] = [&cache, &cache, &neighbour].map(synced_file);
        drop([written.begin_write(), beside.begin_write()]);
        cache.flush(failure).unwrap_err();
        drop(idle.begin_write());

        assert!(written.may_be_lost() && beside.may_be_lost() && !idle.may_be_lost());
        assert!(sync(&written).is_err() && sync(&beside).is_err() && sync(&idle).is_ok());
        assert!(sync(&written).is_ok());
    }

    #[test]
    fn a_write_that_outlasts_a_sync_stays_unsynced() {
        let cache = Arc::default();
        let file = synced_file(&cache);
        let write = file.begin_write();
        sync(&file).unwrap();
        drop(write);
        cache.flush(failure).unwrap_err();
        assert!(file.may_be_lost());
    }

    #[test]
    fn a_bad_sector_or_a_lack_of_space_concerns_only_its_own_file() {
        let cache = Arc::default();
        let [file, other] = [&cache; 2].map(synced_file);
        drop(file.begin_write());
        other.sync(failure, || Ok(())).unwrap_err();
        let full = || Err(io::ErrorKind::StorageFull.into());
        other.sync(|| Ok(()), full).unwrap_err();
        assert!(sync(&file).is_ok());
    }

    #[test]
    fn a_sync_waits_for_the_result_of_a_flush_that_ran_beside_it() {
        let cache = Arc::<DriveCache>::default();
        let beside = cache.begin_flush();
        let mut confirmed = pin!(cache.confirm(0));
        assert!(confirmed.as_mut().now_or_never().is_none());
        let _later = cache.begin_flush();
        beside.end(&failure());
        assert!(confirmed.now_or_never().unwrap().is_err());
    }
}
