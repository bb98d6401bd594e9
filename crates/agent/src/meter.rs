//! Turns a counter into a rate.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Meter {
    samples: VecDeque<(Instant, u64)>,
}

impl Meter {
    /// How fast `count` has risen, each second, over about the last second.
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
