//! Tells whether the agent's threads are waiting for processors. From outside, a thread that waits for one looks just
//! like a thread that waits for its drive.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The threads lack processors if their waits add up to this share of the time. Threads that mostly sleep on a drive
/// stay far below it, even on a crowded host. The value is a judgement.
const WAITING_SHARE_MIN: f64 = 0.7;

/// The last look at how long each thread has waited in the kernel's run queue.
#[derive(Debug, Default)]
pub(super) struct RunQueue(Option<(Instant, HashMap<PathBuf, u64>)>);

impl RunQueue {
    /// Returns whether the threads have lacked processors since the last call. It looks only if that `matters`.
    pub(super) fn is_long(&mut self, matters: bool, now: Instant) -> Option<bool> {
        let earlier = std::mem::replace(&mut self.0, matters.then(|| (now, waited_nanos())));
        let ((then, before), (_, after)) = earlier.zip(self.0.as_ref())?;
        let added = |(thread, nanos): (&PathBuf, &u64)| {
            nanos.saturating_sub(before.get(thread).copied().unwrap_or(0))
        };
        let waited = Duration::from_nanos(after.iter().map(added).sum());
        Some(waited > (now - then).mul_f64(WAITING_SHARE_MIN))
    }
}

/// The threads that poll guests' queues are left out, since they want a processor all the time.
fn waited_nanos() -> HashMap<PathBuf, u64> {
    let waited = |thread: PathBuf| {
        let read = |name| fs::read_to_string(thread.join(name)).ok();
        read("comm").filter(|name| !name.starts_with("vhost"))?;
        let nanos = read("schedstat")?.split(' ').nth(1)?.parse().ok()?;
        Some((thread, nanos))
    };
    let threads = fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten();
    threads.filter_map(|thread| waited(thread.path())).collect()
}
