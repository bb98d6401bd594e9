//! Holds a guest back while a move's mirror is too far behind it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Notify};

/// Counts in [`crate::Edit::weight`], from the opening of the volume.
#[derive(Debug)]
pub struct Brake {
    written: AtomicU64,
    ceiling: AtomicU64,
    raised: Notify,
    /// First come, first served, so that no connection starves.
    queue: Mutex<()>,
    held_micros: AtomicU64,
}

impl Default for Brake {
    fn default() -> Self {
        Self {
            written: 0.into(),
            ceiling: u64::MAX.into(),
            raised: Notify::new(),
            queue: Mutex::new(()),
            held_micros: 0.into(),
        }
    }
}

impl Brake {
    /// How much has been staged.
    pub fn written(&self) -> u64 {
        self.written.load(Ordering::SeqCst)
    }

    /// Lets writes in only while less than `ceiling` has been written.
    pub fn limit(&self, ceiling: u64) {
        if self.ceiling.swap(ceiling, Ordering::SeqCst) < ceiling {
            self.raised.notify_waiters();
        }
    }

    pub fn release(&self) {
        self.limit(u64::MAX);
    }

    /// For how long in all the guest has been held back.
    pub fn held(&self) -> Duration {
        Duration::from_micros(self.held_micros.load(Ordering::Relaxed))
    }

    pub(crate) fn count(&self, weight: u64) {
        self.written.fetch_add(weight, Ordering::SeqCst);
    }

    /// Waits for room. `hurry` is called before each wait.
    pub(crate) async fn admit(&self, hurry: impl Fn()) {
        if self.ceiling.load(Ordering::SeqCst) == u64::MAX {
            return;
        }
        let _first = self.queue.lock().await;
        loop {
            let raised = self.raised.notified();
            if self.written() < self.ceiling.load(Ordering::SeqCst) {
                return;
            }
            hurry();
            let since = Instant::now();
            raised.await;
            let micros = u64::try_from(since.elapsed().as_micros()).unwrap_or(u64::MAX);
            self.held_micros.fetch_add(micros, Ordering::Relaxed);
        }
    }
}
