//! Gathers the host's [`Activity`] once in each of the leader's periods.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_api::activity::{Activity, DiskActivity, GuestRequests, PERIOD, period_at};
use tidewater_api::agent::MonotonicTimestamp;
use tidewater_ownership::DiskId;
use tidewater_waits::{Period, Waits};

use super::processors::RunQueue;
use crate::host::Host;

/// Each receipt shows the leader's clock late, by however long it took to arrive. So the best estimate is kept, but
/// loses this much with each receipt. That is more than two clocks drift apart in a second.
const DRIFT: Duration = Duration::from_micros(200);

/// What must be carried from one report to the next.
#[derive(Debug, Default)]
pub(super) struct ActivityMeter {
    /// What the leader's clock showed at one moment.
    clock: Option<(MonotonicTimestamp, Instant)>,
    /// The period that was under way at the last call.
    period: Option<u64>,
    /// What the leader has yet to receive.
    unsent: Option<Activity>,
    run_queue: RunQueue,
}

fn micros(nanos: u128) -> u64 {
    u64::try_from(nanos.div_ceil(1000)).unwrap_or(u64::MAX)
}

impl ActivityMeter {
    /// Notes that the leader has answered a report with `stamp`.
    pub(super) fn note_receipt(&mut self, mut stamp: MonotonicTimestamp, now: Instant) {
        match self.clock.filter(|(known, _)| known.clock == stamp.clock) {
            Some(known) => {
                let expected = time_at(known, now).saturating_sub(DRIFT);
                // A clock that is a whole period late has stood still, as in a machine that was suspended.
                if expected < Duration::from_micros(stamp.micros) + PERIOD {
                    stamp.micros = stamp.micros.max(micros(expected.as_nanos()));
                }
            }
            None => (self.period, self.unsent) = (None, None),
        }
        self.clock = Some((stamp, now));
    }

    /// Notes that the leader has taken the last report in.
    pub(super) fn note_delivery(&mut self) {
        self.unsent = None;
    }

    /// Returns what belongs in the next report.
    pub(super) fn measure(&mut self, host: &Host) -> Option<Activity> {
        let (context, now) = (&host.context, Instant::now());
        let time = time_at(self.clock?, now);
        let period = period_at(time);
        if self.period < Some(period) {
            self.period = Some(period);
            let since_end = time - Duration::from_secs(period * PERIOD.as_secs());
            context.guest_waits.end_period(now.checked_sub(since_end)?);
            let activity = Activity {
                period: 0,
                disks: disks(host),
                lacks_processors: self.run_queue.is_long(copies_disks(host), now),
                has_held_copies_back: context.has_held_copies_back.swap(false, Relaxed),
            };
            let ended = (period.checked_sub(1)).filter(|_| activity != Activity::default());
            self.unsent = ended.map(|period| Activity { period, ..activity });
        }
        self.unsent.clone()
    }
}

fn time_at((stamp, then): (MonotonicTimestamp, Instant), now: Instant) -> Duration {
    Duration::from_micros(stamp.micros) + now.saturating_duration_since(then)
}

/// Whether the host has a part in a disk that is moving, or whose standby is being replaced.
fn copies_disks(host: &Host) -> bool {
    let mut records = (host.disks().into_iter()).filter_map(|disk| disk.record_cache.record());
    records.any(|it| {
        it.moving.as_ref().is_some_and(|job| job.admitted) || it.standby_locations().count() > 1
    })
}

fn disks(host: &Host) -> BTreeMap<DiskId, DiskActivity> {
    let guest_waits = &host.context.guest_waits;
    let mut disks = BTreeMap::<_, DiskActivity>::new();
    let mut add = |disk, waits: &Waits, is_of_guests: bool| {
        guest_waits.align(waits);
        let period = waits.last_period();
        if is_of_guests && period.waited.nanos > 0 {
            disks.entry(disk).or_default().guests = Some(requests(&period));
        }
        for (cause, nanos) in period.waited.causes() {
            let causes = &mut disks.entry(disk).or_default().causes;
            *causes.entry(cause).or_default() += micros(nanos);
        }
    };
    for (disk, entry) in guest_waits.all() {
        add(disk, &entry.waits, true);
    }
    for copy in host.copies() {
        add(copy.volume.identity().disk, &copy.volume.waits, false);
    }
    disks
}

fn requests(period: &Period) -> GuestRequests {
    GuestRequests {
        counts: period.counts,
        bytes: period.bytes,
        waiting: period.waiting,
        mean_micros: micros(period.mean.as_nanos()),
        longest_micros: micros(period.longest.as_nanos()),
        waited_micros: micros(period.waited.nanos),
    }
}
