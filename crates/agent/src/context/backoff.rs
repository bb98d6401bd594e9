//! Exponential backoff with jitter, for loops that retry.

use std::time::Duration;

/// The pauses between the tries of one loop. They begin at 10 ms, and double up to a limit.
#[derive(Debug)]
pub(crate) struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    pub(crate) fn up_to(longest: Duration) -> Self {
        Self {
            next: Duration::from_millis(10),
            longest,
        }
    }

    pub(crate) async fn pause(&mut self) {
        sleep_with_jitter(self.next).await;
        self.next = self.longest.min(2 * self.next);
    }
}

/// Sleeps for between half and all of `duration`, so that hosts that failed together do not all
/// try again together.
pub(crate) async fn sleep_with_jitter(duration: Duration) {
    tokio::time::sleep(duration.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
}
