//! Decides how many of a group's writes the device is given at once.
//!
//! Every other request on the drive waits behind them, and a full queue takes a failing drive over a second. So
//! a depth that adapts gives the device only what it can write in [`QUEUE_TIME`] (`journal/slow-source.md`).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// An idle drive needs about 32 small writes to reach its rate. Beside a move's reads each takes about 1 ms, so 75,000 a
/// second need more. See `journal/device.md`.
pub(super) const DEPTH_MAX: usize = 128;
const DEPTH_MIN: usize = 1;
/// A sound drive leaves this behind with its first write.
const DEPTH_AT_FIRST: usize = 16;
/// A sound drive needs far less for the greatest depth, even while its host is overloaded.
const QUEUE_TIME: Duration = Duration::from_millis(40);
/// On a drive that is known to be slow, each step of a guest's flush waits behind that queue, and a flush has several.
const SLOW_QUEUE_TIME: Duration = Duration::from_millis(20);

/// The default is always the greatest depth, which keeps a simulation independent of the clock.
#[derive(Debug, Default)]
pub(crate) struct WriteDepth {
    /// Zero unless the depth adapts.
    adapted: AtomicUsize,
}

impl WriteDepth {
    /// Makes the depth follow the device's speed from now on.
    pub(crate) fn adapt(&self) {
        self.adapted.store(DEPTH_AT_FIRST, Relaxed);
    }

    pub(crate) fn adapts(&self) -> bool {
        self.adapted.load(Relaxed) > 0
    }

    pub(super) fn get(&self) -> usize {
        match self.adapted.load(Relaxed) {
            0 => DEPTH_MAX,
            depth => depth,
        }
    }

    /// Records that a write which was the last of `queued` has taken `time`.
    pub(super) fn note_written(&self, queued: usize, time: Duration, is_drive_slow: bool) {
        let queue_time = match is_drive_slow {
            true => SLOW_QUEUE_TIME,
            false => QUEUE_TIME,
        };
        let depth = (queued as u128 * queue_time.as_micros()).div_ceil(time.as_micros().max(1));
        if self.adapts() {
            let depth = usize::try_from(depth).unwrap_or(DEPTH_MAX);
            self.adapted
                .store(depth.clamp(DEPTH_MIN, DEPTH_MAX), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_drive_that_does_few_writes_a_second_gets_a_short_queue() {
        let settled = |millis_for: fn(usize) -> usize, is_slow| {
            let depth = WriteDepth::default();
            depth.adapt();
            depth.note_written(1, Duration::from_secs(5), is_slow);
            for _ in 0..20 {
                let time = Duration::from_millis(millis_for(depth.get()) as u64);
                depth.note_written(depth.get(), time, is_slow);
            }
            depth.get()
        };
        assert_eq!(settled(|queued| 10 * queued, false), 4);
        assert_eq!(settled(|queued| 10 * queued, true), 2);
        assert_eq!(settled(|_| 30, false), DEPTH_MAX);
    }
}
