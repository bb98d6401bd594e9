//! A drive's *service time*: how long it is busy for each unit of work.
//!
//! A busy drive answers late because its queue is long, but gets much done. A limping one is busy just as
//! constantly, and gets little done. Latency is high for both, and service time only for the second.

use std::fs;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::health::{DriveHealth, Spread};
use tidewater_ownership::DriveId;
use tidewater_volume::storage::{DriveWork, WorkCounter};

use super::samples::Samples;

/// A request is one unit of work, and so are this many bytes. Flash takes about as long for either.
const UNIT_BYTES: u64 = 256 << 10;
/// A drive that is mostly idle gives a sample once it has done this much, because the kernel counts in milliseconds.
const UNITS_PER_SAMPLE: u64 = 32;
/// After this many looks without a sample, the old ones no longer show that the drive is slow.
const STALE_LOOKS: u32 = 30;

/// Measures one drive, if its file system allows that.
#[derive(Debug)]
pub(crate) struct DriveMeter {
    counter: Option<WorkCounter>,
    state: Mutex<ServiceTime>,
}

#[derive(Debug, Default)]
struct ServiceTime {
    /// The totals at the last sample and at the last look.
    sampled: DriveWork,
    seen: DriveWork,
    looks_since_sample: u32,
    all: Samples,
    /// The same samples, with zero for those in which the drive was mostly idle. It may have been waking up.
    under_load: Samples,
    is_judged: bool,
}

impl DriveMeter {
    pub(crate) fn under(directory: &fs::File) -> Self {
        let counter = WorkCounter::under(directory)
            .inspect_err(|error| tracing::info!(%error, "a drive's speed cannot be measured"))
            .ok();
        let first = counter.as_ref().and_then(WorkCounter::read);
        let state = ServiceTime {
            sampled: first.unwrap_or_default(),
            seen: first.unwrap_or_default(),
            ..ServiceTime::default()
        };
        Self {
            counter,
            state: state.into(),
        }
    }

    pub(super) fn look(&self, elapsed: Duration, is_judged: bool) {
        let work = self.counter.as_ref().and_then(WorkCounter::read);
        let mut state = self.state.lock();
        state.is_judged = is_judged;
        if let Some(work) = work {
            state.observe(work, elapsed);
        }
    }

    pub(super) fn report(&self, drive: Option<DriveId>) -> Option<DriveHealth> {
        let (counter, state) = (self.counter.as_ref()?, self.state.lock());
        (counter.is_in_memory() || !state.all.is_empty()).then(|| DriveHealth {
            drive,
            spins: counter.spins,
            service_micros: state.spread(),
        })
    }

    /// Whether the leader has found the drive to be slow.
    pub(crate) fn is_judged(&self) -> bool {
        self.state.lock().is_judged
    }

    /// Whether the drive should be given some work. One that is avoided could otherwise never show that it is well.
    pub(crate) fn wants_exercise(&self) -> bool {
        let state = self.state.lock();
        state.is_judged && state.looks_since_sample > 0
    }
}

/// For how long the drive was busy between two readings.
fn busy_between(before: &DriveWork, now: &DriveWork) -> Duration {
    let rise = |of: fn(&DriveWork) -> Duration| of(now).saturating_sub(of(before));
    (rise(|it| it.busy).min(rise(|it| it.waited))).max(rise(|it| it.syncing))
}

impl ServiceTime {
    fn observe(&mut self, work: DriveWork, elapsed: Duration) {
        let is_loaded =
            busy_between(&std::mem::replace(&mut self.seen, work), &work) >= elapsed / 3;
        let units = work.requests.saturating_sub(self.sampled.requests)
            + work.bytes.saturating_sub(self.sampled.bytes) / UNIT_BYTES;
        self.looks_since_sample = self.looks_since_sample.saturating_add(1);
        if units >= UNITS_PER_SAMPLE || (units > 0 && (is_loaded || self.is_judged)) {
            let micros = busy_between(&self.sampled, &work).as_micros() / u128::from(units);
            self.all.add(micros);
            self.under_load.add(if is_loaded { micros } else { 0 });
            (self.sampled, self.looks_since_sample) = (work, 0);
        } else if self.looks_since_sample == STALE_LOOKS {
            self.under_load = Samples::default();
        } else if work.requests < self.sampled.requests {
            // One drive of an array has gone, and its counts with it.
            self.sampled = work;
        }
    }

    fn spread(&self) -> Spread {
        Spread {
            low: self.under_load.spread().low,
            high: self.all.spread().high,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One second of a drive: how many milliseconds it was busy, the sum of its requests' durations, how many of
    /// those ended, and the KiB of each.
    type Second = (u64, u64, u64, u64);

    fn spread_after(seconds: &[&[Second]]) -> (u32, u32) {
        let (mut meter, mut work) = (ServiceTime::default(), DriveWork::default());
        for (busy, waited, requests, kib) in seconds.concat() {
            work.busy += Duration::from_millis(busy);
            work.waited += Duration::from_millis(waited);
            work.requests += requests;
            work.bytes += (requests * kib) << 10;
            meter.observe(work, Duration::from_secs(1));
        }
        (meter.spread().low, meter.spread().high)
    }

    const LIMPING: Second = (1000, 1000, 100, 0);
    const IDLE: Second = (0, 0, 0, 0);

    #[test]
    fn a_long_queue_is_not_slow_and_the_same_latency_without_a_queue_is() {
        let crowded = (1000, 1_000_000, 100_000, 0);
        assert_eq!(spread_after(&[&[crowded; 6]]), (10, 10));
        assert_eq!(spread_after(&[&[LIMPING; 5]]), (10_000, 10_000));
    }

    #[test]
    fn large_requests_count_by_their_size() {
        assert_eq!(spread_after(&[&[(1000, 1000, 100, 9984); 6]]), (250, 250));
    }

    #[test]
    fn one_stall_is_one_sample_however_long_it_lasts() {
        let (well, stalled) = ((500, 500, 5000, 0), (1000, 0, 0, 0));
        let seconds: [&[_]; 3] = [&[well; 6], &[stalled; 20], &[(1000, 21_000, 1, 0)]];
        assert_eq!(spread_after(&seconds), (100, 100));
    }

    #[test]
    fn rare_requests_are_not_charged_the_ticks_that_an_old_kernel_counts_for_them() {
        assert_eq!(spread_after(&[&[(800, 20, 200, 0); 6]]), (0, 100));
    }

    #[test]
    fn a_drive_that_has_gone_idle_stays_a_peer_and_is_no_suspect() {
        assert_eq!(spread_after(&[&[LIMPING; 6], &[IDLE; 30]]), (0, 10_000));
    }
}
