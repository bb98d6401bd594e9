//! Measures for how long a guest has had to wait for the device.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The total time during which at least one request was waiting. Waits that overlap count once.
#[derive(Debug, Default)]
pub(crate) struct IoWaitTime(Mutex<WaitTotals>);

#[derive(Debug, Default)]
struct WaitTotals {
    waiting: u32,
    since: Option<Instant>,
    ended: Duration,
}

/// Stands for one wait, which ends when this is dropped.
pub(crate) struct IoWaitGuard<'a>(&'a IoWaitTime);

impl IoWaitTime {
    pub(crate) fn begin(&self) -> IoWaitGuard<'_> {
        let totals = &mut *self.0.lock();
        totals.waiting += 1;
        totals.since.get_or_insert_with(Instant::now);
        IoWaitGuard(self)
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.0.lock().waiting > 0
    }

    /// Returns the total so far, including a wait that has yet to end.
    pub(crate) fn total(&self) -> Duration {
        let totals = self.0.lock();
        totals.ended
            + totals
                .since
                .map(|since| since.elapsed())
                .unwrap_or_default()
    }
}

impl Drop for IoWaitGuard<'_> {
    fn drop(&mut self) {
        let totals = &mut *self.0.0.lock();
        totals.waiting -= 1;
        if let Some(since) = totals.since.take_if(|_| totals.waiting == 0) {
            totals.ended += since.elapsed();
        }
    }
}
