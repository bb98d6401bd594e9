//! Keeps a stream's thread awake for a moment, while a guest waits for each of its round trips.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use tidewater_device::Polling;

/// A guest with one request at a time waits for three wake-ups of the stream's threads, and a thread's
/// wait spans the other two. See `journal/early-writes.md`.
const POLL_MAX: Duration = Duration::from_micros(400);

/// Decides for one end of a stream whether its thread polls or sleeps.
#[derive(Debug)]
pub(crate) struct Awake(Polling);

impl Default for Awake {
    fn default() -> Self {
        Self(Polling::for_at_most(POLL_MAX))
    }
}

impl Awake {
    /// Waits for `event`. If a guest may be waiting for it, the thread polls while that pays.
    pub(crate) async fn wait_for<T>(
        &mut self,
        is_awaited: bool,
        event: impl Future<Output = T>,
    ) -> T {
        if !is_awaited {
            return event.await;
        }
        let mut event = pin!(event);
        poll_fn(|context| {
            let polled = event.as_mut().poll(context);
            if polled.is_ready() {
                self.0.found_work(Instant::now);
                self.0.count_request(Instant::now);
            } else if self.0.should_poll(Instant::now(), false)
                // Yielding lets the runtime look at its sockets, and then poll this task again.
                && pin!(tokio::task::yield_now()).poll(context) == Poll::Ready(())
            {
                context.waker().wake_by_ref();
            }
            polled
        })
        .await
    }
}
