//! Bounds how many blocking threads the requests of one copy's guests use at once.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One flush runs at a time, since it covers the writes of all that wait behind it.
const FLUSHES_MAX: usize = 1;
/// The other work is mostly trims, which a file system makes one at a time. A second thread has the
/// next one ready.
const OTHERS_MAX: usize = 2;

/// The blocking threads that one copy's guests may use. A guest may have a thousand requests
/// running, and its connection may share its threads with other guests.
#[derive(Debug)]
pub(crate) struct ThreadShares {
    flushes: Arc<Semaphore>,
    others: Arc<Semaphore>,
}

impl Default for ThreadShares {
    fn default() -> Self {
        Self {
            flushes: Arc::new(Semaphore::new(FLUSHES_MAX)),
            others: Arc::new(Semaphore::new(OTHERS_MAX)),
        }
    }
}

impl ThreadShares {
    /// Waits until a flush may use a thread. A flush never queues behind trims.
    pub(crate) async fn for_flush(&self) -> OwnedSemaphorePermit {
        acquire(&self.flushes).await
    }

    /// Waits until any other work may use a thread.
    pub(crate) async fn for_other_work(&self) -> OwnedSemaphorePermit {
        acquire(&self.others).await
    }
}

async fn acquire(shares: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    let acquired = Arc::clone(shares).acquire_owned().await;
    acquired.expect("the semaphore is never closed")
}
