//! Tells when one thread is too busy for all its rings.

use std::time::{Duration, Instant};

/// The load is judged over periods of this length. The constants here are judgements.
const PERIOD: Duration = Duration::from_millis(4);
/// A thread is too busy if it works on requests for more than this share of a period. Polling does not count.
const BUSY_SHARE: f64 = 0.6;
/// A ring is busy if it had at least this fraction of the busiest one's requests.
const BUSY_RING_DIVISOR: u32 = 4;

/// What one thread has done in the present period.
#[derive(Debug)]
pub(crate) struct Load {
    since: Instant,
    worked: Duration,
    requests_by_ring: Vec<u32>,
}

impl Load {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            since: now,
            worked: Duration::ZERO,
            requests_by_ring: Vec::new(),
        }
    }

    pub(crate) fn count_request(&mut self, ring: usize) {
        let counts = &mut self.requests_by_ring;
        counts.resize(counts.len().max(ring + 1), 0);
        counts[ring] = counts[ring].saturating_add(1);
    }

    pub(crate) fn count_work(&mut self, time: Duration) {
        self.worked += time;
    }

    /// Ends the period if it is over. If the thread was too busy in it, this returns the busy rings.
    pub(crate) fn busy_rings(&mut self, now: Instant) -> Option<Vec<usize>> {
        let period = Some(now - self.since).filter(|it| *it >= PERIOD)?;
        let ended = std::mem::replace(self, Self::new(now));
        let least = ended
            .requests_by_ring
            .iter()
            .max()?
            .div_ceil(BUSY_RING_DIVISOR);
        let busy = (0..)
            .zip(ended.requests_by_ring)
            .filter(|(_, count)| *count >= least);
        (ended.worked > period.mul_f64(BUSY_SHARE)).then(|| busy.map(|(ring, _)| ring).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_names_rings_and_only_its_busy_ones() {
        let start = Instant::now();
        for (worked, expected) in [(PERIOD / 10, None), (PERIOD, Some(vec![1, 3]))] {
            let mut load = Load::new(start);
            for (ring, requests) in [(0, 2), (1, 100), (3, 60)] {
                (0..requests).for_each(|_| load.count_request(ring));
            }
            load.count_work(worked);
            assert_eq!(load.busy_rings(start + PERIOD / 2), None);
            assert_eq!(load.busy_rings(start + PERIOD), expected);
        }
    }
}
