//! Starts a flush before the guest asks for it, if the guest has lately flushed after each of its writes.
//!
//! The drive then works during the guest's own turn, and during the write's round trip to a sync standby.
//! `journal/one-log.md` and `journal/commit-timeline.md` have the figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::{self, ThreadId};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::Volume;

/// After this many flushes of one write each, another is expected. A wrong guess costs one needless sync.
const STREAK_MIN: u32 = 8;

type Flush = BoxFuture<'static, ()>;

#[derive(Debug, Default)]
pub(crate) struct EagerFlush {
    unflushed_writes: AtomicU32,
    streak: AtomicU32,
    running: Mutex<Option<(ThreadId, WeakShared<Flush>)>>,
}

impl EagerFlush {
    /// Counts a guest's flush, and returns the one that was started for it. The guest's request should drive that,
    /// because a thread that polls for its guest seldom runs its other tasks.
    ///
    /// A flush of another thread's is left alone. That thread ends with its connection, and cancels the flush's I/O.
    pub(crate) fn take(&self) -> Option<Shared<Flush>> {
        match self.unflushed_writes.swap(0, Relaxed) {
            0 => {}
            1 => self
                .streak
                .store(STREAK_MIN.min(self.streak.load(Relaxed) + 1), Relaxed),
            _ => self.streak.store(0, Relaxed),
        }
        let (starter, flush) = self.running.lock().take()?;
        (starter == thread::current().id()).then(|| flush.upgrade())?
    }

    fn note_started(&self, flush: &Shared<Flush>) {
        *self.running.lock() = Some(thread::current().id()).zip(flush.downgrade());
    }
}

impl Volume {
    /// Follows a guest's write that need not be durable.
    pub(crate) fn flush_if_expected(self: &Arc<Self>) {
        let EagerFlush {
            unflushed_writes,
            streak,
            ..
        } = &self.eager_flush;
        if unflushed_writes.fetch_add(1, Relaxed) == 0
            && streak.load(Relaxed) == STREAK_MIN
            && let Ok(runtime) = Handle::try_current()
        {
            let volume = Arc::clone(self);
            // The tracker or the image keeps a failure for the guest's own flush.
            let flush = async move {
                match volume.tracker() {
                    Some(tracker) => drop(volume.flush_everywhere(&tracker).await),
                    None => drop(volume.image.submit_sync().await),
                }
            };
            let flush = flush.boxed().shared();
            self.eager_flush.note_started(&flush);
            if flush.clone().now_or_never().is_none() {
                runtime.spawn(flush);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_waits_only_for_a_flush_that_its_own_thread_has_started() {
        let eager = EagerFlush::default();
        let flush = std::future::pending().boxed().shared();
        eager.note_started(&flush);
        assert!(eager.take().is_some());
        thread::scope(|scope| drop(scope.spawn(|| eager.note_started(&flush))));
        assert!(eager.take().is_none());
    }
}
