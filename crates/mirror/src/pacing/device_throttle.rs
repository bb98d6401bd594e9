//! Slows bulk copy while guests wait for the same storage device.
//!
//! A device has no fixed rate, because what it delivers depends on the mix of requests. So the
//! throttle uses additive increase and multiplicative decrease (AIMD): copying slows sharply while
//! guests suffer, and speeds up gradually while they do not. The agent judges whether they suffer.
//! The throttle never delays a guest's own writes, mirrored or not.
//!
//! `journal/device.md` has measurements of the whole. The constants are judgements, and were not
//! tuned one by one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pacing::saturating_u64;
use crate::pacing::token_bucket::{Class, PriorityTokenBucket};

/// How often the rate is adjusted. The agent judges its guests equally often.
const PERIOD: Duration = Duration::from_millis(100);
/// After a pause in copying of this length, the throttle forgets what it knew of the device.
const RESET_AFTER: Duration = Duration::from_secs(5);
/// The rate is multiplied by this after each period under pressure.
const DECREASE_FACTOR: f64 = 0.75;
/// Copying always keeps this share of its best rate, because guests may be slow for another reason.
const GUARANTEED_SHARE: f64 = 0.25;
/// The rate rises by this share of the best rate after each period without pressure.
const INCREASE_SHARE: f64 = 0.04;
/// The best rate is taken to be at least this, which any SSD can do. Guests may suffer before
/// copying has shown its full speed.
const BEST_MIN: f64 = 400e6;

/// The limit on bulk copy to or from one host's device.
///
/// The agent calls [`set_under_pressure`](Self::set_under_pressure), and streams charge the
/// throttle for what they copy. The rate changes only during a charge.
#[derive(Debug, Default)]
pub struct DeviceThrottle {
    is_under_pressure: AtomicBool,
    aimd: Mutex<Aimd>,
    /// Enforces the current rate, and shares it among the copies by rank.
    pub(crate) bucket: PriorityTokenBucket,
}

/// Chooses the rate. All rates are in bytes a second.
#[derive(Debug, Default)]
struct Aimd {
    /// When the current period began.
    started: Option<Instant>,
    copied_bytes: u64,
    /// The highest rate at which copying has run.
    best: f64,
    /// The current limit, if there is one.
    rate: Option<f64>,
}

impl DeviceThrottle {
    /// Returns whether guests get less done than they used to, because they wait for the device.
    pub fn is_under_pressure(&self) -> bool {
        self.is_under_pressure.load(Ordering::Relaxed)
    }

    /// Records the latest judgement of whether guests suffer.
    pub fn set_under_pressure(&self, is_under_pressure: bool) {
        self.is_under_pressure
            .store(is_under_pressure, Ordering::Relaxed);
    }

    /// Counts `bytes` that are being copied, and adjusts the rate if a period has ended.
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
