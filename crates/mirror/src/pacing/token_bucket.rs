//! A link's budget: a token bucket whose level is its priority queue.
//!
//! A sender waits until the level reaches its class's threshold, sends, and is charged afterwards.
//! A class with a lower threshold takes the tokens before they pile up to a higher one, so it has
//! strict priority with no list of waiters, and a sender that can't use its turn leaves it to the
//! next within a few milliseconds.
//!
//! Every class waits while the level is in debt, so no sender may be charged for more than a few
//! milliseconds of the link without waiting again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pacing::bandwidth::{BandwidthEstimator, DeliverySample};
use crate::pacing::saturating_u64;

/// The distance between thresholds, in time on the link.
const STEP: Duration = Duration::from_millis(4);
const STEP_BYTES_MIN: f64 = 16384.0;
/// Bulk copies past this place in the order share what is left.
const PLACES: usize = 3;
/// Bulk copy is guaranteed one byte for this many that go ahead of it.
pub(crate) const BULK_GUARANTEE: u64 = 7;

/// A copy's rank, and something unique to it. Copies of one rank share their turn.
pub(crate) type Rank = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A guest is waiting for it, or soon would be.
    Guest,
    Standby,
    /// The requests of a guest whose disk is on another host. They go after the classes above,
    /// but are guaranteed one byte for each byte that any other class sends.
    Forwarded,
    /// The lowest rank goes first.
    Bulk {
        rank: Rank,
    },
}

#[derive(Debug, Default)]
pub struct PriorityTokenBucket {
    bucket: Mutex<Bucket>,
    /// The streams that are waiting to send their guests' writes.
    pub(crate) waiting_guests: MemberCount,
    pub(crate) moves: MemberCount,
}

/// Counts its members for as long as they are kept.
#[derive(Debug, Default)]
pub(crate) struct MemberCount(Arc<()>);

#[derive(Debug, Default)]
struct Bucket {
    bytes_per_second: Option<u64>,
    level: f64,
    refilled_at: Option<Instant>,
    /// What bulk copy may send ahead of its class.
    bulk_credit: f64,
    /// What forwarded requests may send ahead of their class.
    forwarding_credit: f64,
    ranks: BTreeSet<Rank>,
    /// Present if the rate is found by trial. It may be too low, so it holds back only bulk copy.
    estimator: Option<BandwidthEstimator>,
}

impl MemberCount {
    pub(crate) fn join(&self) -> Arc<()> {
        Arc::clone(&self.0)
    }

    pub(crate) fn count(&self) -> u64 {
        Arc::strong_count(&self.0) as u64 - 1
    }
}

fn step_bytes(bytes_per_second: f64) -> f64 {
    (bytes_per_second * STEP.as_secs_f64()).max(STEP_BYTES_MIN)
}

impl PriorityTokenBucket {
    /// A link of this rate, or else one that finds its own from what its streams deliver.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        let estimator = bytes_per_second.is_none().then(BandwidthEstimator::default);
        let link = Self {
            bucket: Mutex::new(Bucket {
                estimator,
                ..Bucket::default()
            }),
            ..Self::default()
        };
        link.set_rate(bytes_per_second);
        link
    }

    /// `None` lifts the limit.
    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        self.bucket.lock().bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
    }

    pub fn rate(&self) -> Option<u64> {
        self.bucket.lock().bytes_per_second
    }

    /// The most that a sender should be charged for between two waits, if this link has a limit.
    pub fn slice_bytes(&self) -> Option<u64> {
        self.rate()
            .map(|rate| saturating_u64(step_bytes(rate as f64)))
    }

    /// The rate that one guest's writes can count on, while others wait for the link too.
    pub(crate) fn guest_share(&self) -> Option<u64> {
        Some(self.rate()? / self.waiting_guests.count().max(1))
    }

    pub(crate) fn observe(&self, sample: DeliverySample, overhead: f64, now: Instant) {
        let mut bucket = self.bucket.lock();
        bucket.refill(now);
        if let Some(estimator) = &mut bucket.estimator {
            estimator.observe(sample, overhead, now);
            bucket.bytes_per_second = estimator.rate().map(|rate| saturating_u64(rate).max(1));
        }
    }

    /// How long `class` must wait from `now` before it sends. Ask again afterwards.
    pub fn delay(&self, class: Class, now: Instant) -> Duration {
        let mut bucket = self.bucket.lock();
        let Some((rate, step)) = bucket.refill(now) else {
            return Duration::ZERO;
        };
        let steps = match class {
            Class::Guest | Class::Standby | Class::Forwarded if bucket.estimator.is_some() => {
                return Duration::ZERO;
            }
            Class::Guest => -2.0,
            Class::Standby => -1.0,
            Class::Forwarded if bucket.forwarding_credit >= step => -3.0,
            Class::Forwarded => -0.5,
            Class::Bulk { rank } => {
                match bucket.ranks.range(..(rank.0, 0)).take(PLACES - 1).count() {
                    0 if bucket.bulk_credit >= step => -3.0,
                    place => place as f64,
                }
            }
        };
        Duration::from_secs_f64((steps * step - bucket.level).max(0.0) / rate)
    }

    /// `overhead` is the bytes on the link for each of `bytes`.
    pub fn charge(&self, class: Class, bytes: u64, overhead: f64, now: Instant) {
        let mut bucket = self.bucket.lock();
        let Some((_, step)) = bucket.refill(now) else {
            return;
        };
        let bytes = bytes as f64 * overhead;
        let is_bulk = matches!(class, Class::Bulk { .. });
        // What is never held back must not run up a debt that bulk copy could not pay.
        let floor = if bucket.estimator.is_some() && !is_bulk {
            -2.5 * step
        } else {
            f64::MIN
        };
        bucket.level = (bucket.level - bytes).max(floor.min(bucket.level));
        let earned = if is_bulk {
            -bytes
        } else {
            bytes / BULK_GUARANTEE as f64
        };
        bucket.bulk_credit = (bucket.bulk_credit + earned).clamp(0.0, 4.0 * step);
        let earned = if class == Class::Forwarded {
            -bytes
        } else {
            bytes
        };
        bucket.forwarding_credit = (bucket.forwarding_credit + earned).clamp(0.0, 4.0 * step);
    }

    pub(crate) fn refund(&self, bytes: u64) {
        self.bucket.lock().level += bytes as f64;
    }

    /// Enters or leaves the order of bulk copies.
    pub(crate) fn set_queued(&self, rank: Rank, is_queued: bool) {
        let ranks = &mut self.bucket.lock().ranks;
        if is_queued {
            ranks.insert(rank);
        } else {
            ranks.remove(&rank);
        }
    }
}

impl Bucket {
    /// Brings the level up to `now`. Returns the rate and the step, in bytes, if there is a limit.
    fn refill(&mut self, now: Instant) -> Option<(f64, f64)> {
        let rate = self.bytes_per_second? as f64;
        let step = step_bytes(rate);
        let since = self.refilled_at.unwrap_or(now);
        self.refilled_at = Some(now.max(since));
        let earned = rate * now.saturating_duration_since(since).as_secs_f64();
        self.level = (self.level + earned).min(step * PLACES as f64);
        Some((rate, step))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 100_000_000;
    const FIRST: Class = Class::Bulk { rank: (1, 0) };
    const SECOND: Class = Class::Bulk { rank: (2, 0) };

    /// Each sender's share of the link over ten seconds, given the share that it asks for.
    fn shares<const N: usize>(senders: [(Class, f64); N]) -> [f64; N] {
        let link = PriorityTokenBucket::default();
        let start = Instant::now();
        link.set_rate(Some(RATE));
        link.set_queued((1, 0), true);
        link.set_queued((2, 0), true);
        let mut sent = [0.0; N];
        for tick in 0..10_000 {
            let now = start + Duration::from_millis(tick);
            for (index, (class, demand)) in senders.into_iter().enumerate().rev() {
                let offered = demand * RATE as f64 * tick as f64 / 1000.0;
                while sent[index] < offered && link.delay(class, now).is_zero() {
                    link.charge(class, 200_000, 1.0, now);
                    sent[index] += 200_000.0;
                }
            }
        }
        sent.map(|bytes| (bytes / (10.0 * RATE as f64) * 50.0).round() / 50.0)
    }

    #[test]
    fn the_first_copy_takes_the_link_and_the_second_what_it_leaves() {
        assert_eq!(shares([(FIRST, 9.0), (SECOND, 9.0)]), [1.0, 0.0]);
        assert_eq!(shares([(FIRST, 0.4), (SECOND, 9.0)]), [0.4, 0.6]);
    }

    #[test]
    fn guests_go_first_and_standbys_next() {
        assert_eq!(
            shares([(Class::Guest, 0.3), (Class::Standby, 0.5), (FIRST, 9.0)]),
            [0.3, 0.5, 0.2]
        );
    }

    #[test]
    fn forwarded_requests_and_mirrored_writes_cannot_starve_each_other() {
        assert_eq!(
            shares([(Class::Guest, 9.0), (Class::Forwarded, 9.0)]),
            [0.5, 0.5]
        );
        assert_eq!(
            shares([(Class::Standby, 0.3), (Class::Forwarded, 9.0)]),
            [0.3, 0.7]
        );
        assert_eq!(shares([(Class::Forwarded, 0.7), (FIRST, 9.0)]), [0.7, 0.3]);
        assert_eq!(
            shares([(Class::Forwarded, 9.0), (FIRST, 9.0)]),
            [0.88, 0.12]
        );
    }

    #[test]
    fn bulk_copy_keeps_its_share_of_a_saturated_link() {
        assert_eq!(shares([(Class::Guest, 9.0), (FIRST, 9.0)]), [0.88, 0.12]);
    }
}
