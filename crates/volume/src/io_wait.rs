//! Tells whether any of a copy's guests is waiting for the device.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The number of requests that are waiting.
#[derive(Debug, Default)]
pub(crate) struct IoWaits(AtomicUsize);

/// Stands for one wait, which ends when this is dropped.
pub(crate) struct IoWaitGuard<'a>(&'a IoWaits);

impl IoWaits {
    pub(crate) fn begin(&self) -> IoWaitGuard<'_> {
        self.0.fetch_add(1, SeqCst);
        IoWaitGuard(self)
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.0.load(SeqCst) > 0
    }
}

impl Drop for IoWaitGuard<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, SeqCst);
    }
}
