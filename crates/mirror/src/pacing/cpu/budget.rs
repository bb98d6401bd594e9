//! Decides how much CPU time a host spends on compression. Nothing here does I/O or reads a clock.
//!
//! The budget is a token bucket of CPU time, which fills at a share of what the host's CPUs have to
//! spare. The fuller the bucket is, the stronger the codec that may be used. So the level settles where
//! a mix of two neighbouring codecs spends exactly the budget, and no codec's speed has to be known.

use std::time::{Duration, Instant};

/// This share of the CPUs must be idle before compression gets any. An idle CPU may be the sibling of
/// one that runs a guest, and guests' load rises faster than it is measured. The value is a judgement.
const RESERVED_SHARE: f64 = 0.25;
/// Compression gets this share of the CPUs that are idle beyond the reserve. The value is a judgement.
const SPARE_SHARE: f64 = 0.5;
/// The most CPUs that compression gets by itself. They fill a link of 10 Gb/s
/// (`journal/compression.md`).
const CPUS_MAX: f64 = 6.0;
/// The bucket holds what it gains in this time.
const BUCKET_TIME: Duration = Duration::from_millis(100);
/// The most CPU time that can be owed, so that one thread that was paused does not stop compression for
/// long.
const DEBT_MAX: Duration = Duration::from_millis(100);

/// How the CPUs on which the agent may run were used for some time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Load {
    pub cpus: f64,
    pub idle_cpus: f64,
}

/// The CPU time that a host may spend on compressing and decompressing.
#[derive(Debug)]
pub(super) struct CpuBudget {
    /// The rate at which the bucket fills.
    cpus: f64,
    /// The CPU time in the bucket. It is negative after more was spent than there was.
    level_seconds: f64,
    refilled_at: Instant,
    /// When the load was last observed, and what has been spent since.
    observed_at: Instant,
    spent: Duration,
}

impl CpuBudget {
    /// Starts with a full bucket that fills at the rate of `cpus`.
    pub(super) fn new(cpus: f64, now: Instant) -> Self {
        Self {
            cpus,
            level_seconds: cpus * BUCKET_TIME.as_secs_f64(),
            refilled_at: now,
            observed_at: now,
            spent: Duration::ZERO,
        }
    }

    /// Sets the rate from the `load` since the previous call. What compression itself has used counts
    /// as idle, or the budget would shrink whenever it is used.
    pub(super) fn observe(&mut self, load: Load, now: Instant) {
        let elapsed = now.saturating_duration_since(self.observed_at);
        let own_cpus = (self.spent.div_duration_f64(elapsed)).min(self.cpus);
        let spare_cpus = load.idle_cpus + own_cpus - RESERVED_SHARE * load.cpus;
        self.cpus = (SPARE_SHARE * spare_cpus).clamp(0.0, CPUS_MAX);
        self.observed_at = now;
        self.spent = Duration::ZERO;
    }

    /// Returns how full the bucket is, up to 1, or `None` if it is empty.
    pub(super) fn fullness(&mut self, now: Instant) -> Option<f64> {
        let elapsed = now.saturating_duration_since(self.refilled_at);
        self.refilled_at += elapsed;
        let capacity = self.cpus * BUCKET_TIME.as_secs_f64();
        self.level_seconds = capacity.min(self.level_seconds + self.cpus * elapsed.as_secs_f64());
        (self.level_seconds > 0.0).then(|| self.level_seconds / capacity)
    }

    /// Takes `time` from the bucket, after the work has been done.
    pub(super) fn spend(&mut self, time: Duration) {
        self.spent += time;
        self.level_seconds = (self.level_seconds - time.as_secs_f64()).max(-DEBT_MAX.as_secs_f64());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compresses as much as the budget allows on a host whose guests keep `guest_cpus` busy, and
    /// returns the CPUs that this used in each second.
    fn used_cpus<const N: usize>(cpus: f64, guest_cpus: [f64; N]) -> [f64; N] {
        let mut now = Instant::now();
        let mut budget = CpuBudget::new(0.0, now);
        guest_cpus.map(|guest_cpus| {
            let mut total = 0.0;
            for _ in 0..5 {
                let mut used = 0.0;
                for _ in 0..2000 {
                    now += Duration::from_micros(100);
                    if budget.fullness(now).is_some() {
                        budget.spend(Duration::from_millis(1));
                        used += 0.005;
                    }
                }
                let idle_cpus = f64::max(cpus - guest_cpus - used, 0.0);
                budget.observe(Load { cpus, idle_cpus }, now);
                total += used / 5.0;
            }
            (total * 10.0).round() / 10.0
        })
    }

    #[test]
    fn a_busy_host_spends_nothing() {
        assert_eq!(used_cpus(64.0, [48.0, 64.0]), [0.0, 0.0]);
    }

    #[test]
    fn an_idle_host_spends_no_more_than_the_limit() {
        assert_eq!(used_cpus(256.0, [0.0, 0.0])[1], CPUS_MAX);
    }

    #[test]
    fn a_steady_load_gives_a_steady_share_of_the_spare_cpus() {
        assert_eq!(used_cpus(16.0, [8.0; 3])[1..], [2.0, 2.0]);
    }

    #[test]
    fn cpus_go_back_to_guests_within_a_second_and_return_afterwards() {
        let used = used_cpus(32.0, [0.0, 32.0, 32.0, 0.0, 0.0]);
        assert!(used[1] <= CPUS_MAX / 4.0, "{used:?}");
        assert_eq!([used[2], used[4]], [0.0, CPUS_MAX]);
    }
}
