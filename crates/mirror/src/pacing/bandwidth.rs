//! Finds the rate of a link that nobody has stated, from what its sockets deliver. No I/O.
//!
//! A link shows its rate only while data waits for it. So the sender now and then offers a little
//! more than the best that it has seen, and then a little less, until the queue has drained.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(100);
/// The rate is the best of this many periods in which the link was full.
const PERIODS_KEPT: usize = 8;
/// A queue that outlasts this many periods of draining is on one peer's path, not on the link.
/// With a probe after them, the rate stays where the other peers need it.
const DRAIN_PERIODS: u32 = 4;
const CRUISE_PERIODS: u32 = 4;
const PROBE_GAIN: f64 = 1.15;
const DRAIN_GAIN: f64 = 0.9;
/// A socket has a standing queue once this much has been waiting in it for this long.
const QUEUE_BYTES: u64 = 32 << 10;
const QUEUE_TIME: Duration = Duration::from_millis(50);

/// How one socket's sending fares. The totals count from its opening.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketCounters {
    pub delivered_bytes: u64,
    /// In the socket, or in a queue on the way.
    pub waiting_bytes: u64,
    /// For how long the peer had no room. That is its disk's doing, and not the link's.
    pub held_by_peer: Duration,
}

/// What one socket has seen since it last told.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DeliverySample {
    pub delivered_bytes: u64,
    pub is_queued: bool,
}

/// Turns one socket's totals into sightings.
#[derive(Debug, Default)]
pub(crate) struct SocketSampler {
    last: SocketCounters,
    queued_since: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct BandwidthEstimator {
    started: Option<Instant>,
    delivered_bytes: f64,
    is_queued: bool,
    full_rates: VecDeque<f64>,
    phase: Phase,
}

/// With the number of periods that it has lasted.
#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    /// The link has never been full.
    #[default]
    Unlimited,
    Drain(u32),
    Cruise(u32),
    Probe,
}

impl SocketSampler {
    pub(crate) fn sample(&mut self, counters: SocketCounters, now: Instant) -> DeliverySample {
        let last = std::mem::replace(&mut self.last, counters);
        let delivered_bytes = counters
            .delivered_bytes
            .saturating_sub(last.delivered_bytes);
        let is_waiting =
            counters.waiting_bytes >= QUEUE_BYTES && counters.held_by_peer == last.held_by_peer;
        self.queued_since = is_waiting.then(|| self.queued_since.unwrap_or(now));
        // A peer that is cut off has a queue too, but it doesn't move.
        let is_standing = self
            .queued_since
            .is_some_and(|since| now >= since + QUEUE_TIME);
        DeliverySample {
            delivered_bytes,
            is_queued: is_standing && delivered_bytes > 0,
        }
    }
}

impl BandwidthEstimator {
    /// `overhead` is the bytes on the link for each that was delivered.
    pub(crate) fn observe(&mut self, sample: DeliverySample, overhead: f64, now: Instant) {
        self.delivered_bytes += sample.delivered_bytes as f64 * overhead;
        self.is_queued |= sample.is_queued;
        let elapsed = now.saturating_duration_since(*self.started.get_or_insert(now));
        if elapsed >= PERIOD {
            self.end_period(self.delivered_bytes / elapsed.as_secs_f64());
            self.started = Some(now);
            self.delivered_bytes = 0.0;
            self.is_queued = false;
        }
    }

    /// What to offer the link now, in bytes a second.
    pub(crate) fn rate(&self) -> Option<f64> {
        match self.phase {
            Phase::Unlimited => None,
            Phase::Drain(_) => Some(self.best() * DRAIN_GAIN),
            Phase::Cruise(_) => Some(self.best()),
            Phase::Probe => Some(self.best() * PROBE_GAIN),
        }
    }

    fn end_period(&mut self, delivered: f64) {
        let has_grown = delivered > self.best() * PROBE_GAIN.sqrt();
        if self.is_queued || (delivered > self.best() && self.rate().is_some()) {
            self.full_rates.truncate(PERIODS_KEPT - 1);
            self.full_rates.push_front(delivered);
        }
        self.phase = match (self.phase, self.is_queued) {
            (Phase::Unlimited, false) => Phase::Unlimited,
            (Phase::Probe, _) if has_grown => Phase::Probe,
            (Phase::Drain(DRAIN_PERIODS), true) | (Phase::Cruise(CRUISE_PERIODS), false) => {
                Phase::Probe
            }
            (Phase::Drain(periods), true) => Phase::Drain(periods + 1),
            (Phase::Cruise(periods), false) => Phase::Cruise(periods + 1),
            (Phase::Unlimited | Phase::Cruise(_) | Phase::Probe, true) => Phase::Drain(1),
            (Phase::Drain(_) | Phase::Probe, false) => Phase::Cruise(1),
        };
    }

    fn best(&self) -> f64 {
        self.full_rates.iter().copied().fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pacing::saturating_u64;

    const TICK: Duration = Duration::from_millis(2);
    const LINK: u64 = 100_000_000;

    /// A sender that always has more, and keeps at most 4 MB waiting, on a link whose rate may
    /// change every ten seconds. Returns the share of the link that it used in the last five, and
    /// its mean queue in milliseconds.
    fn outcome(rates: &[u64], another_is_queued: bool) -> (f64, f64) {
        let mut estimator = BandwidthEstimator::default();
        let mut sampler = SocketSampler::default();
        let mut now = Instant::now();
        let mut counters = SocketCounters::default();
        let mut ticks = Vec::new();
        for rate in rates.iter().flat_map(|rate| [*rate; 5000]) {
            now += TICK;
            let offered = estimator
                .rate()
                .map_or(u64::MAX, |rate| saturating_u64(rate / 500.0));
            let waiting = counters
                .waiting_bytes
                .saturating_add(offered)
                .min(4_000_000);
            let delivered = waiting.min(rate / 500);
            counters.delivered_bytes += delivered;
            counters.waiting_bytes = waiting - delivered;
            estimator.observe(sampler.sample(counters, now), 1.0, now);
            let other = DeliverySample {
                delivered_bytes: 0,
                is_queued: another_is_queued,
            };
            estimator.observe(other, 1.0, now);
            let millis = |bytes: u64| bytes as f64 / rate as f64 * 1e3;
            ticks.push((millis(delivered) / 2.0, millis(counters.waiting_bytes)));
        }
        let add = |sum: (f64, f64), tick: &(f64, f64)| (sum.0 + tick.0, sum.1 + tick.1);
        let (share, queue) = ticks.iter().rev().take(2500).fold((0.0, 0.0), add);
        (share / 2500.0, queue / 2500.0)
    }

    #[test]
    fn the_link_is_kept_full_with_a_short_queue_however_its_rate_changes() {
        for rates in [&[LINK][..], &[LINK, LINK / 4], &[LINK / 10, 4 * LINK]] {
            let (share, queue_millis) = outcome(rates, false);
            assert!(
                share > 0.97 && queue_millis < 8.0,
                "{rates:?}: {share}, {queue_millis} ms"
            );
        }
    }

    #[test]
    fn a_queue_on_one_peers_path_does_not_starve_the_others() {
        let (share, _) = outcome(&[LINK], true);
        assert!(share > 0.9, "{share}");
    }

    #[test]
    fn a_peer_that_is_slow_to_read_or_cut_off_says_nothing_of_the_link() {
        let mut slow = SocketSampler::default();
        let mut cut_off = SocketSampler::default();
        let start = Instant::now();
        for tick in 1..500 {
            let time = TICK * tick;
            let waiting_bytes = 1 << 20;
            let counters = SocketCounters {
                delivered_bytes: tick.into(),
                waiting_bytes,
                held_by_peer: time,
            };
            assert!(!slow.sample(counters, start + time).is_queued);
            assert!(
                !cut_off
                    .sample(
                        SocketCounters {
                            waiting_bytes,
                            ..SocketCounters::default()
                        },
                        start + time
                    )
                    .is_queued
            );
        }
    }
}
