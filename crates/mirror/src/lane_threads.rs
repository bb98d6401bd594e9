//! Keeps the end of a fast stream out of its guest's pause.
//!
//! Threads that end, and buffers that are freed, hold the lock of the process's address space for milliseconds. Suppose
//! that a handoff ends a stream with eight lanes. The destination then needs a thread and memory to store its new epoch,
//! and so does the source to forward its guest's requests. So the lanes' threads linger, and the last one frees the buffers.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tidewater_volume::Buffer;

/// Several times a usual pause (`journal/handoff-pause.md`).
const LINGER: Duration = Duration::from_millis(50);

static COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts as one of this process's lanes until it is dropped.
#[derive(Debug)]
pub(crate) struct LaneThread(());

impl LaneThread {
    pub(crate) fn begin() -> Self {
        COUNT.fetch_add(1, SeqCst);
        Self(())
    }

    /// Call this once the lane has closed its connection.
    pub(crate) async fn linger(self) {
        tokio::time::sleep(LINGER).await;
    }
}

impl Drop for LaneThread {
    fn drop(&mut self) {
        COUNT.fetch_sub(1, SeqCst);
        free_spare_buffers();
    }
}

/// Frees the buffers that streams have left unused, unless a lane will do that later.
pub(crate) fn free_spare_buffers() {
    if COUNT.load(SeqCst) == 0 {
        Buffer::free_spare();
    }
}
