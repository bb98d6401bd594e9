//! Stops a whole file system once its drive has failed a flush.
//!
//! A write that has left the page cache, or has bypassed it, waits in the drive's cache until a sync of any file
//! *flushes* that cache. A drive that fails a flush may drop all that the cache held, and tells only the thread that
//! asked. That may include the file system's journal and metadata, without which no later sync means anything. So
//! **nothing is confirmed after a failed flush**, until the file system has been mounted anew.
//!
//! Say that `db` has an unsynced write, and the flush for `web` fails. The flush for `db` follows at once and succeeds,
//! before the thread of `web` has learnt anything. So a sync ends only when the flushes that were under way beside it
//! have ended too, and the sync of `db` then fails.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::local::{Mounting, stop_drive_of};
use super::{block_on, is_out_of_space};
use crate::error::VolumeError;

static FAILED_FLUSHES: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

/// Returns a receiver that changes whenever a flush of any drive has failed in this process.
pub fn failed_flushes() -> watch::Receiver<()> {
    FAILED_FLUSHES.subscribe()
}

/// What this process knows about the write cache under one mounting of a file system.
#[derive(Debug, Default)]
pub struct DriveCache {
    /// It is `None` for a simulated drive.
    mounting: Option<Mounting>,
    is_stopped: AtomicBool,
    is_doubted: bool,
    has_refused_write: AtomicBool,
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
pub(crate) struct Flush {
    cache: Arc<DriveCache>,
    number: u64,
}

impl DriveCache {
    pub(crate) fn of(mounting: Mounting, is_stopped: bool, is_doubted: bool) -> Self {
        Self {
            mounting: Some(mounting),
            is_stopped: is_stopped.into(),
            is_doubted,
            ..Self::default()
        }
    }

    /// Whether the drive has failed a flush. That never ends.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    /// Fails if the drive [is stopped](DriveCache::is_stopped).
    pub fn check(&self) -> io::Result<()> {
        match self.is_stopped() {
            true => Err(VolumeError::DriveFailedFlush.into()),
            false => Ok(()),
        }
    }

    /// Whether the last process was killed during a flush whose result nobody knows, so that its unsynced writes
    /// count as lost.
    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// Whether a durable write has met a bad sector.
    pub fn has_refused_write(&self) -> bool {
        self.has_refused_write.load(SeqCst)
    }

    /// Returns whether the drive was running until now.
    pub(crate) fn stop(&self) -> bool {
        !self.is_stopped.swap(true, SeqCst)
    }

    /// Returns for how long in all any flush has been under way.
    pub(crate) fn time_flushing(&self) -> Duration {
        let flushes = self.flushes.lock();
        flushes.time_running + (flushes.running_since).map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// Runs `flush`, and confirms its result. The data must have been handed to the drive before, so that a bad
    /// sector is not taken for a failed flush. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn flush(self: &Arc<Self>, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.flush_unconfirmed(flush)?;
        block_on(self.confirm())
    }

    /// Like [`DriveCache::flush`], but waits for nothing else. [`DriveCache::confirm`] must follow.
    pub(crate) fn flush_unconfirmed(
        self: &Arc<Self>,
        flush: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.check()?;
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

    /// Waits for the flushes that are under way, and fails if any has ever failed.
    pub(crate) async fn confirm(&self) -> io::Result<()> {
        let last = self.flushes.lock().begun;
        loop {
            let ended = self.flush_ended.notified();
            if (self.flushes.lock().running.first()).is_none_or(|first| *first > last) {
                return self.check();
            }
            ended.await;
        }
    }
}

/// Whether a sync that has ended with `error` may have cost the drive its cache. A lack of space is the file system's
/// own refusal, and so is the answer of one that has no syncs.
pub(crate) fn is_failed_flush(error: &io::Error) -> bool {
    !is_out_of_space(error) && error.kind() != io::ErrorKind::InvalidInput
}

impl Flush {
    pub(crate) fn end(self, result: &io::Result<()>) {
        if let Err(error) = result
            && is_failed_flush(error)
            && self.cache.stop()
        {
            tracing::error!(%error, "a sync failed, so its drive is stopped until its file system has been replayed");
            self.cache.mounting.inspect(|it| stop_drive_of(*it));
            FAILED_FLUSHES.send_replace(());
        }
    }

    /// Ends the flush of a durable write that a bad sector has refused, and that therefore never got as far.
    pub(crate) fn end_as_refused(self) {
        self.cache.has_refused_write.store(true, SeqCst);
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

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    fn failure() -> io::Result<()> {
        Err(io::Error::other("the drive has failed"))
    }

    #[test]
    fn no_flush_reaches_a_drive_that_has_failed_one() {
        let cache = Arc::<DriveCache>::default();
        cache.flush(failure).unwrap_err();
        for _ in 0..2 {
            cache.flush(|| panic!("the drive is used")).unwrap_err();
        }
    }

    #[test]
    fn a_lack_of_space_is_no_failed_flush() {
        let cache = Arc::<DriveCache>::default();
        for code in [libc::ENOSPC, libc::EDQUOT] {
            let full = || Err(io::Error::from_raw_os_error(code));
            cache.flush(full).unwrap_err();
        }
        cache.flush(|| Ok(())).unwrap();
    }

    #[test]
    fn a_sync_waits_for_the_result_of_a_flush_that_ran_beside_it() {
        let cache = Arc::<DriveCache>::default();
        let beside = cache.begin_flush();
        let mut confirmed = pin!(cache.confirm());
        assert!(confirmed.as_mut().now_or_never().is_none());
        let _later = cache.begin_flush();
        beside.end(&failure());
        assert!(confirmed.now_or_never().unwrap().is_err());
    }
}
