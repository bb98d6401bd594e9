//! Turns a rising counter into a rate.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The period that a rate is averaged over. It is the longest interval between two reports.
const WINDOW: Duration = Duration::from_secs(1);

/// The recent samples of one counter.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    samples: VecDeque<(Instant, u64)>,
}

impl Meter {
    /// Records `count`, and returns how much it has risen per second over about the last
    /// [`WINDOW`]. The period is taken to be at least 0.1 s, so that two close samples do not give
    /// a huge rate.
    pub(crate) fn rate(&mut self, count: u64, now: Instant) -> u64 {
        self.samples.push_back((now, count));
        while self
            .samples
            .get(1)
            .is_some_and(|(at, _)| now.duration_since(*at) >= WINDOW)
        {
            self.samples.pop_front();
        }
        let (since, before) = self.samples[0];
        let micros = now.duration_since(since).as_micros().max(100_000);
        u64::try_from(u128::from(count.saturating_sub(before)) * 1_000_000 / micros)
            .unwrap_or(u64::MAX)
    }
}
