//! Estimates the rate of a link that has no configured rate, from what its sockets deliver.
//!
//! A link shows its rate only while data is queued for it. So the estimator cycles through three
//! phases, much as BBR does. It *probes* by offering a little more than the best recent rate. If a
//! queue forms, it *drains* the queue by offering a little less. Then it *cruises* at the best
//! rate.
//!
//! `journal/convergence.md` has the rules that failed, and a measurement of the whole. The
//! constants are judgements, which this file's tests check against a simulated link.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How long each measurement of the delivered rate lasts.
const PERIOD: Duration = Duration::from_millis(100);
/// The estimate is the best rate in this many of the last periods in which the link was full.
const PERIODS_KEPT: usize = 8;
/// A queue that outlasts this many periods of draining is on the path to one peer, and not on the
/// shared link. A probe follows, so that the rate does not keep falling for the other peers.
const DRAIN_PERIODS: u32 = 4;
/// With the probe's own period, this makes two probes a second.
const CRUISE_PERIODS: u32 = 4;
/// The rate that is offered while probing, as a multiple of the best.
const PROBE_GAIN: f64 = 1.15;
/// The rate that is offered while draining, as a multiple of the best.
const DRAIN_GAIN: f64 = 0.9;
/// A socket has a standing queue once this much has been waiting in it for [`QUEUE_TIME`].
const QUEUE_BYTES: u64 = 32 << 10;
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// On a fast link some frames are always on their way into the sockets. So a queue must also hold what is
/// delivered in this time.
const QUEUE_DELAY: Duration = Duration::from_millis(2);
const BACKED_UP_DELAY: Duration = Duration::from_micros(700);
/// Only a queue in this last part of a period counts. An earlier one has already drained.
const QUEUE_NOTICED_FOR: Duration = Duration::from_millis(25);
/// Reading a socket's counters waits for the thread that is sending on it, so it is done only this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);

/// What the kernel reports about the sending side of one socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketCounters {
    /// The bytes that the peer has acknowledged since the socket was opened.
    pub delivered_bytes: u64,
    /// The bytes that are now waiting in the socket, or in a queue on the way.
    pub waiting_bytes: u64,
    /// For how long in all the peer's receive window was full. That shows a slow disk at the peer,
    /// and not a full link.
    pub held_by_peer: Duration,
}

/// What one socket has delivered since its previous sample.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DeliverySample {
    pub delivered_bytes: u64,
    /// Whether the socket has a standing queue that is moving, which means that the link is full.
    pub is_queued: bool,
    /// Whether it has even a short queue that is moving, at this moment.
    pub is_backed_up: bool,
}

/// Turns the running totals of one socket into samples.
#[derive(Debug, Default)]
pub(crate) struct SocketSampler {
    last: SocketCounters,
    sampled_at: Option<Instant>,
    queued_since: Option<Instant>,
}

/// Estimates one link's rate from the samples of all the sockets that use it.
#[derive(Debug, Default)]
pub(crate) struct BandwidthEstimator {
    /// When the current period began. The next two fields cover that period.
    started: Option<Instant>,
    delivered_bytes: f64,
    is_queued: bool,
    /// The rates of the last periods in which the link was full, newest first.
    full_rates: VecDeque<f64>,
    phase: Phase,
}

/// The estimator's phase. The numbers count the periods for which the phase has lasted.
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
    pub(crate) fn is_due(&self, now: Instant) -> bool {
        self.sampled_at.is_none_or(|at| now >= at + SAMPLE_INTERVAL)
    }

    pub(crate) fn sample(&mut self, counters: SocketCounters, now: Instant) -> DeliverySample {
        let last = std::mem::replace(&mut self.last, counters);
        let delivered_bytes = counters
            .delivered_bytes
            .saturating_sub(last.delivered_bytes);
        let elapsed = now.saturating_duration_since(self.sampled_at.replace(now).unwrap_or(now));
        let waits_for = |delay: Duration| {
            let is_long = u128::from(counters.waiting_bytes) * elapsed.as_micros()
                >= u128::from(delivered_bytes) * delay.as_micros();
            is_long
                && counters.waiting_bytes >= QUEUE_BYTES
                && counters.held_by_peer == last.held_by_peer
        };
        self.queued_since = waits_for(QUEUE_DELAY).then(|| self.queued_since.unwrap_or(now));
        // A peer that is cut off has a queue too, but it doesn't move.
        let is_standing = self
            .queued_since
            .is_some_and(|since| now >= since + QUEUE_TIME);
        DeliverySample {
            delivered_bytes,
            is_queued: is_standing && delivered_bytes > 0,
            is_backed_up: waits_for(BACKED_UP_DELAY) && delivered_bytes > 0,
        }
    }
}

impl BandwidthEstimator {
    /// Adds a sample. `overhead` is the number of bytes on the link for each that was delivered.
    pub(crate) fn observe(&mut self, sample: DeliverySample, overhead: f64, now: Instant) {
        self.delivered_bytes += sample.delivered_bytes as f64 * overhead;
        let elapsed = now.saturating_duration_since(*self.started.get_or_insert(now));
        self.is_queued |= sample.is_queued && elapsed + QUEUE_NOTICED_FOR >= PERIOD;
        if elapsed >= PERIOD {
            self.end_period(self.delivered_bytes / elapsed.as_secs_f64());
            self.started = Some(now);
            self.delivered_bytes = 0.0;
            self.is_queued = false;
        }
    }

    /// Returns the rate to offer now, in bytes a second, or `None` if the link has never been full.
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
                is_backed_up: another_is_queued,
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
