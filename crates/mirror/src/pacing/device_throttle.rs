//! Slows bulk copy for guests that wait on the same device.
//!
//! A device states no rate, and what it gives depends on the mix. So copying backs off while guests
//! suffer, and creeps up again when they don't. Guests' own writes are never held back by this.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pacing::saturating_u64;
use crate::pacing::token_bucket::{Class, PriorityTokenBucket};

const PERIOD: Duration = Duration::from_millis(100);
/// After a pause this long, nothing that was learnt of the device is kept.
const RESET_AFTER: Duration = Duration::from_secs(5);
const DECREASE_FACTOR: f64 = 0.75;
/// These are shares of the best rate that copying has reached. It keeps the first however guests
/// fare, since they may be suffering from something else.
const GUARANTEED_SHARE: f64 = 0.25;
const INCREASE_SHARE: f64 = 0.04;
/// Guests may suffer before copying has shown what it can do. Any SSD does this much.
const BEST_MIN: f64 = 400e6;

#[derive(Debug, Default)]
pub struct DeviceThrottle {
    is_under_pressure: AtomicBool,
    aimd: Mutex<Aimd>,
    pub(crate) bucket: PriorityTokenBucket,
}

/// The rates are in bytes a second.
#[derive(Debug, Default)]
struct Aimd {
    started: Option<Instant>,
    copied_bytes: u64,
    best: f64,
    rate: Option<f64>,
}

impl DeviceThrottle {
    /// Whether guests are getting less done than they used to, for waiting on the device.
    pub fn is_under_pressure(&self) -> bool {
        self.is_under_pressure.load(Ordering::Relaxed)
    }

    pub fn set_under_pressure(&self, is_under_pressure: bool) {
        self.is_under_pressure
            .store(is_under_pressure, Ordering::Relaxed);
    }

    pub(crate) fn charge(&self, class: Class, bytes: u64, now: Instant) {
        self.bucket.charge(class, bytes, 1.0, now);
        let mut aimd = self.aimd.lock();
        aimd.observe(bytes, self.is_under_pressure(), now);
        self.bucket.set_rate(aimd.rate.map(saturating_u64));
    }
}

impl Aimd {
    fn observe(&mut self, bytes: u64, is_under_pressure: bool, now: Instant) {
        let elapsed = now.saturating_duration_since(*self.started.get_or_insert(now));
        if elapsed >= RESET_AFTER {
            *self = Self::default();
        } else if elapsed >= PERIOD {
            self.end_period(
                self.copied_bytes as f64 / elapsed.as_secs_f64(),
                is_under_pressure,
            );
            self.started = Some(now);
            self.copied_bytes = 0;
        }
        self.copied_bytes += bytes;
    }

    fn end_period(&mut self, copied: f64, is_under_pressure: bool) {
        self.best = self.best.max(copied).max(BEST_MIN);
        self.rate = if is_under_pressure {
            let slower = self.rate.unwrap_or(copied).min(copied) * DECREASE_FACTOR;
            Some(slower.max(self.best * GUARANTEED_SHARE))
        } else {
            self.rate
                .map(|rate| rate + self.best * INCREASE_SHARE)
                .filter(|rate| *rate < self.best)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEVICE: f64 = 1e9;

    /// Copying's mean share of the device in the last of `rooms`, and the share of the time in which
    /// guests suffered. Each lasts ten seconds, and says how much copying they can bear.
    fn outcome(rooms: &[f64]) -> (f64, f64) {
        let mut aimd = Aimd::default();
        let mut now = Instant::now();
        let mut last = (0.0, 0.0);
        for room in rooms {
            last = (0.0, 0.0);
            for _ in 0..1000 {
                now += Duration::from_millis(10);
                let share = aimd.rate.unwrap_or(DEVICE) / DEVICE;
                aimd.observe(saturating_u64(share * DEVICE / 100.0), share > *room, now);
                last = (
                    last.0 + share / 1000.0,
                    last.1 + f64::from(share > *room) / 1000.0,
                );
            }
        }
        last
    }

    #[test]
    fn copying_takes_most_of_what_guests_can_bear_and_seldom_more() {
        let (share, suffering) = outcome(&[0.6]);
        assert!(
            (0.48..0.6).contains(&share) && suffering < 0.25,
            "{share}, {suffering}"
        );
    }

    #[test]
    fn copying_keeps_its_share_if_guests_suffer_regardless_and_gets_all_back_afterwards() {
        assert!((0.25..0.3).contains(&outcome(&[2.0, 0.0]).0));
        assert!(outcome(&[2.0, 0.0, 2.0]).0 > 0.85);
    }
}
