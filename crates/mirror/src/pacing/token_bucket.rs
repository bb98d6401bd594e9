//! A token bucket that shares one link among classes of traffic, by priority.
//!
//! The bucket's *level* is the number of bytes that may be sent. It rises at the link's rate, and
//! may be negative. A sender waits until the level reaches the threshold of its class, sends, and
//! is charged afterwards. A class with a lower threshold uses the tokens before they pile up to a
//! higher one. That gives strict priority without a list of waiters, and tokens that one sender
//! cannot use go to the next within a few milliseconds.
//!
//! Every class waits while the level is far below zero. So no sender may be charged for more than a
//! few milliseconds of the link without waiting again.
//!
//! `journal/convergence.md` and `journal/forwarding.md` have measurements of the whole. The
//! constants are judgements, and were not tuned one by one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pacing::bandwidth::{BandwidthEstimator, DeliverySample};
use crate::pacing::burst_limit::BurstLimit;
use crate::pacing::saturating_u64;

/// The distance between two thresholds, as time on the link. It is also how long unused tokens take
/// to reach the next class.
const STEP: Duration = Duration::from_millis(4);
/// The shortest step, which is the size of the smallest full frame.
const STEP_BYTES_MIN: f64 = 16384.0;
/// How many thresholds bulk copies have. All copies from the last place on share one.
const PLACES: usize = 3;
/// Bulk copy may send one byte for this many that other classes send, which is an eighth of a full
/// link. Without that, a busy guest could keep a move from ever ending.
pub(crate) const BULK_GUARANTEE: u64 = 7;

/// Bulk traffic with a priority value from here on is background traffic. It gets only what all other
/// traffic leaves, and has no part in the [`BULK_GUARANTEE`].
pub(crate) const BACKGROUND_RANKS: u64 = 3 << 62;

/// A bulk copy's priority, and a number that is unique to the copy. The lowest priority value goes
/// first, and copies with the same value share a threshold.
pub(crate) type Rank = (u64, u64);

/// The kind of traffic, which decides its priority. The variants are in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Mirrored writes for which a guest is waiting, or soon would be.
    Guest,
    /// Writes for an asynchronous standby, and the blocks of any standby's catch-up. They go after
    /// the class above, but are guaranteed one byte for each byte that it sends.
    Standby,
    /// The requests of a guest whose disk is on another host. They go after the classes above,
    /// but are guaranteed one byte for each byte that any other class sends.
    Forwarded,
    /// The blocks that are copied for a move, or to fill a new standby.
    Bulk {
        /// The copy's priority, of which the lowest value goes first, and a number unique to it.
        rank: Rank,
    },
}

/// The rate limit of one link, shared by everything that this host sends over it.
///
/// A sender calls [`delay`](Self::delay) until that returns zero, sends a little, and calls
/// [`charge`](Self::charge). The bucket never sleeps or reads a clock. The default has no limit.
#[derive(Debug, Default)]
pub struct PriorityTokenBucket {
    bucket: Mutex<Bucket>,
    /// The streams that are waiting to send their guests' writes.
    pub(crate) waiting_guests: MemberCount,
    /// The moves that cross this link. They share the memory for writes that are in flight.
    pub(crate) moves: MemberCount,
    /// The background moves that cross this link. They share as much memory again.
    pub(crate) background_moves: MemberCount,
    /// The busy standbys whose streams cross this link. They share the memory for queued writes.
    pub(crate) busy_standbys: MemberCount,
}

/// Counts the values that [`MemberCount::join`] has returned and that have not been dropped.
#[derive(Debug, Default)]
pub(crate) struct MemberCount(Arc<()>);

#[derive(Debug, Default)]
struct Bucket {
    bytes_per_second: Option<u64>,
    /// The tokens in the bucket, in bytes. It is negative after a charge for more than there were.
    level: f64,
    refilled_at: Option<Instant>,
    /// The link's time whose tokens were lost because the bucket was full.
    idle: Duration,
    /// The bytes that bulk copy has earned under [`BULK_GUARANTEE`], and may send ahead of its
    /// class.
    bulk_credit: f64,
    /// The bytes that standbys have earned, and may send ahead of their class.
    standby_credit: f64,
    /// The bytes that forwarded requests have earned, and may send ahead of their class.
    forwarding_credit: f64,
    /// The bulk copies that have blocks to send.
    ranks: BTreeSet<Rank>,
    /// Present if the rate is estimated. An estimate may be too low, so it delays only bulk copy.
    estimator: Option<BandwidthEstimator>,
    burst_limit: BurstLimit,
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
    /// Creates a bucket with the given rate. Without one, the bucket estimates the link's rate from
    /// what its streams deliver.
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

    /// Changes the rate. `None` removes the limit.
    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        self.bucket.lock().bytes_per_second = bytes_per_second.map(|rate| rate.max(1));
    }

    /// Returns the configured or estimated rate in bytes a second, or `None` if there is no limit.
    pub fn rate(&self) -> Option<u64> {
        self.bucket.lock().bytes_per_second
    }

    /// Returns whether the rate follows what the network delivers, and was not configured.
    pub(crate) fn is_estimated(&self) -> bool {
        self.bucket.lock().estimator.is_some()
    }

    /// Returns the most that a sender should be charged for between two waits, if there is a limit.
    pub fn slice_bytes(&self) -> Option<u64> {
        self.rate()
            .map(|rate| saturating_u64(step_bytes(rate as f64)))
    }

    /// Returns the rate that one guest's writes can count on, while others wait for the link too.
    pub(crate) fn guest_share(&self) -> Option<u64> {
        Some(self.rate()? / self.waiting_guests.count().max(1))
    }

    /// Updates the estimate of the rate, or if the rate was configured, lets any queue drain.
    pub(crate) fn observe(&self, sample: DeliverySample, overhead: f64, now: Instant) {
        let mut bucket = self.bucket.lock();
        bucket.refill(now);
        if let Some(estimator) = &mut bucket.estimator {
            estimator.observe(sample, overhead, now);
            bucket.bytes_per_second = estimator.rate().map(|rate| saturating_u64(rate).max(1));
        } else if sample.is_backed_up {
            bucket.burst_limit.note_queue(now);
        }
    }

    /// Returns how long `class` must wait before it sends. The caller must ask again after waiting,
    /// because others may have used the tokens meanwhile.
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
            Class::Standby if bucket.standby_credit >= step => -3.0,
            Class::Standby => -1.0,
            Class::Forwarded if bucket.forwarding_credit >= step => -3.0,
            Class::Forwarded => -0.5,
            // The extra half step puts it behind the copies that share the last place.
            Class::Bulk { rank } if rank.0 >= BACKGROUND_RANKS => {
                let ahead = bucket.ranks.range(..(rank.0, 0)).take(PLACES).count();
                (ahead as f64).min(PLACES as f64 - 0.5)
            }
            Class::Bulk { rank } => {
                match bucket.ranks.range(..(rank.0, 0)).take(PLACES - 1).count() {
                    0 if bucket.bulk_credit >= step => -3.0,
                    place => place as f64,
                }
            }
        };
        Duration::from_secs_f64((steps * step - bucket.level).max(0.0) / rate)
    }

    /// Takes the tokens for `bytes` that were sent. `overhead` is the number of bytes on the link
    /// for each of them, which covers packet headers.
    pub fn charge(&self, class: Class, bytes: u64, overhead: f64, now: Instant) {
        let mut bucket = self.bucket.lock();
        let Some((_, step)) = bucket.refill(now) else {
            return;
        };
        // The tokens must run out before the burst limit does, or frames would pile up unsent.
        let bytes = bytes as f64 * overhead * bucket.burst_limit.cost_factor(now);
        let is_bulk = matches!(class, Class::Bulk { .. });
        // With an estimated rate, the other classes are never delayed. Their debt must be bounded,
        // or bulk copy could never pay it off.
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
        // Standbys earn nothing from the classes below them. Those earn from standbys, so together they
        // could otherwise keep the link from mirrored writes for good.
        let earned = match class {
            Class::Guest => bytes,
            Class::Standby => -bytes,
            Class::Forwarded | Class::Bulk { .. } => 0.0,
        };
        bucket.standby_credit = (bucket.standby_credit + earned).clamp(0.0, 4.0 * step);
    }

    /// Records that a guest's request of any kind is being forwarded over this link. An estimated
    /// rate is not exact enough for the burst limit that this turns on.
    pub fn note_forwarding(&self, now: Instant) {
        let mut bucket = self.bucket.lock();
        if bucket.estimator.is_none() {
            bucket.burst_limit.note_forwarding(now);
        }
    }

    /// Records that `bytes` are going to a socket now, however long ago they were charged.
    pub fn note_sending(&self, bytes: u64, overhead: f64, now: Instant) {
        let mut bucket = self.bucket.lock();
        if let Some(time) = bucket.time_for(bytes, overhead) {
            bucket.burst_limit.sending(time, now);
        }
    }

    /// Books the link's next free time for `bytes` that were charged at `paid_at`, and returns how long
    /// their sender should wait.
    pub(crate) fn book(
        &self,
        bytes: u64,
        overhead: f64,
        paid_at: Instant,
        now: Instant,
    ) -> Duration {
        let mut bucket = self.bucket.lock();
        let Some(time) = bucket.time_for(bytes, overhead) else {
            return Duration::ZERO;
        };
        let delay = bucket.burst_limit.time_to_wait(now);
        bucket.burst_limit.sending(time, now);
        // Tokens are saved up during a slow moment, but the link's time is not. The frames that they have
        // bought would stay queued for good, so tokens are a little scarcer until those have gone.
        if !delay.is_zero() && now > paid_at + STEP {
            bucket.level -= bytes as f64 / 16.0;
        }
        delay
    }

    /// Frees the time that was booked for `bytes`, which have not been sent.
    pub(crate) fn cancel_booking(&self, bytes: u64, overhead: f64) {
        let mut bucket = self.bucket.lock();
        if let Some(time) = bucket.time_for(bytes, overhead) {
            bucket.burst_limit.cancel(time);
        }
    }

    /// Returns how long a copy batch that has been charged for must still wait, so that forwarded
    /// requests do not queue behind it.
    pub(crate) fn burst_delay(&self, now: Instant) -> Duration {
        self.bucket.lock().burst_limit.delay(now)
    }

    /// Returns for how long in all nothing has used the link, while it had a limit.
    pub(crate) fn idle_time(&self, now: Instant) -> Duration {
        let mut bucket = self.bucket.lock();
        bucket.refill(now);
        bucket.idle
    }

    /// Returns tokens that were charged in advance and then not needed.
    pub(crate) fn refund(&self, bytes: u64) {
        self.bucket.lock().level += bytes as f64;
    }

    /// Adds a bulk copy to those that compete for the link, or removes it.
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
    /// Returns how long `bytes` take on the link, if its rate is known.
    fn time_for(&self, bytes: u64, overhead: f64) -> Option<Duration> {
        let rate = self.bytes_per_second? as f64;
        Some(Duration::from_secs_f64(bytes as f64 * overhead / rate))
    }

    /// Adds the tokens earned up to `now`. Returns the rate and the step in bytes, if there is a
    /// limit.
    fn refill(&mut self, now: Instant) -> Option<(f64, f64)> {
        let rate = self.bytes_per_second? as f64;
        let step = step_bytes(rate);
        let since = self.refilled_at.unwrap_or(now);
        self.refilled_at = Some(now.max(since));
        let earned = rate * now.saturating_duration_since(since).as_secs_f64();
        let uncapped = self.level + earned;
        self.level = uncapped.min(step * PLACES as f64);
        self.idle += Duration::from_secs_f64((uncapped - self.level) / rate);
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
    fn background_traffic_gets_only_what_all_else_leaves() {
        let background = Class::Bulk {
            rank: (BACKGROUND_RANKS, 0),
        };
        assert_eq!(
            shares([(Class::Standby, 9.0), (background, 9.0)]),
            [1.0, 0.0]
        );
        assert_eq!(shares([(SECOND, 9.0), (background, 9.0)]), [1.0, 0.0]);
        assert_eq!(shares([(SECOND, 0.4), (background, 9.0)]), [0.4, 0.6]);
    }

    #[test]
    fn standbys_keep_up_to_half_of_a_link_that_mirrored_writes_would_fill() {
        assert_eq!(
            shares([(Class::Guest, 9.0), (Class::Standby, 0.3), (FIRST, 9.0)]),
            [0.58, 0.3, 0.12]
        );
        assert_eq!(
            shares([(Class::Guest, 9.0), (Class::Standby, 9.0)]),
            [0.5, 0.5]
        );
    }

    #[test]
    fn bulk_copy_keeps_its_share_of_a_saturated_link() {
        assert_eq!(shares([(Class::Guest, 9.0), (FIRST, 9.0)]), [0.88, 0.12]);
    }
}
