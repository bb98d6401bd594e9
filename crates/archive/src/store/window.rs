//! Keeps as many large writes under way as the link ends soon.
//!
//! A store says nothing until a write has arrived whole, so silence is all that a slow link shows. Sixteen chunks that share
//! 4 Mbit/s take over two minutes, and would all time out. One at a time they take 8 s each.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A smaller write does not wait, so that a run's heartbeat passes its chunks. The constants here are judgements.
const LARGE_BYTES: usize = 256 << 10;
/// A write that takes less than the first widens the window, and one that takes more than the second narrows it.
const QUICK: Duration = Duration::from_secs(3);
const SLOW: Duration = Duration::from_secs(10);
const FIRST_WIDTH: usize = 2;

#[derive(Debug)]
pub(crate) struct Window {
    places: Semaphore,
    width: Mutex<usize>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            places: Semaphore::new(FIRST_WIDTH),
            width: FIRST_WIDTH.into(),
        }
    }
}

impl Window {
    /// Runs `write`, which sends this many `bytes`, once it has a place.
    pub(crate) async fn pass<T>(&self, bytes: usize, write: impl Future<Output = T>) -> T {
        if bytes < LARGE_BYTES {
            return write.await;
        }
        let place = self.places.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let written = write.await;
        let mut width = self.width.lock();
        if began.elapsed() < QUICK && *width < crate::CHUNKS_IN_FLIGHT {
            *width += 1;
            self.places.add_permits(1);
        } else if began.elapsed() > SLOW && *width > 1 {
            *width -= 1;
            place.forget();
        }
        written
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_opens_wholly_for_quick_writes_and_closes_to_one_for_slow_ones() {
        let window = Window::default();
        for (seconds, width) in [(1, crate::CHUNKS_IN_FLIGHT), (20, 1)] {
            for _ in 0..20 {
                let write = async { tokio::time::sleep(Duration::from_secs(seconds)).await };
                window.pass(LARGE_BYTES, write).await;
            }
            assert_eq!(window.places.available_permits(), width);
        }
    }
}
