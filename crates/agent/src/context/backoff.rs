//! Trying again.

use std::time::Duration;

/// Pauses between tries, longer each time.
#[derive(Debug)]
pub(crate) struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub(crate) fn up_to(longest: Duration) -> Self {
        Self { next: Duration::from_millis(10), longest }
    }

    /// With jitter, so that a fleet that failed together doesn't come back together.
    pub(crate) async fn pause(&mut self) {
        tokio::time::sleep(self.next.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
        self.next = self.longest.min(2 * self.next);
    }
}
