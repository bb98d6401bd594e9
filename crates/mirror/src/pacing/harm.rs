//! Measures what copying costs the guests of one drive, by comparing how they do with and without it.
//!
//! No one figure shows that. Any copying lengthens the requests of a guest that has time to spare, and a guest's rate
//! falls whenever it has less to do. So a guest counts as having lost only what both of these show. `journal/rests.md`
//! has the measurements.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewater_volume::DriveUsage;

/// The weight of the latest comparison, once there have been several. The value is a judgement.
const WEIGHT: f64 = 0.2;
/// A guest's own thread wakes later during a copy too, which its agent cannot see. So it may lose this much more than
/// its longer waits explain.
const UNSEEN_FACTOR: f64 = 5.0;

/// What happened on a drive during some time.
#[derive(Debug, Default)]
pub(super) struct Interval {
    pub time: Duration,
    /// The share of that time in which the copies had a request on the drive.
    pub occupancy: f64,
    guests: BTreeMap<u64, Pace>,
}

#[derive(Clone, Copy, Debug)]
struct Pace {
    requests_per_second: f64,
    /// How many requests were under way, on average.
    depth: f64,
}

/// The running averages of one drive's comparisons.
#[derive(Debug, Default)]
pub(super) struct Harm {
    comparisons: u32,
    occupancy: Option<f64>,
    /// Each guest's pace beside the copies, and without them.
    guests: BTreeMap<u64, [Pace; 2]>,
}

impl Interval {
    pub(super) fn between(from: &(Instant, DriveUsage), to: &(Instant, DriveUsage)) -> Self {
        let ((began, before), (ended, after)) = (from, to);
        let time = (*ended - *began).max(Duration::from_micros(1));
        let pace = |number: &u64| {
            let (before, after) = (before.guests.get(number)?, after.guests.get(number)?);
            let pace = Pace {
                requests_per_second: (after.requests - before.requests) as f64 / time.as_secs_f64(),
                depth: (after.waited.saturating_sub(before.waited)).div_duration_f64(time),
            };
            Some((*number, pace))
        };
        Self {
            time,
            occupancy: (after.copying.saturating_sub(before.copying)).div_duration_f64(time),
            guests: after.guests.keys().filter_map(pace).collect(),
        }
    }

    /// Returns the most of its rate that any guest can have lost to the copies.
    pub(super) fn loss_max(&self) -> f64 {
        let depths = self.guests.values().map(|pace| pace.depth);
        (UNSEEN_FACTOR * depths.fold(0.0, f64::max)).min(self.occupancy)
    }
}

impl Harm {
    /// Takes in a `run` of the copies, and the `rest` that followed it.
    pub(super) fn compare(&mut self, run: &Interval, rest: &Interval) {
        // A standby's catch-up does not rest.
        if rest.occupancy > run.occupancy / 2.0 {
            return;
        }
        self.comparisons = self.comparisons.saturating_add(1);
        let weight = WEIGHT.max(1.0 / f64::from(self.comparisons));
        let blend = |average: &mut f64, latest: f64| *average += weight * (latest - *average);
        blend(self.occupancy.get_or_insert(run.occupancy), run.occupancy);
        self.guests
            .retain(|number, _| rest.guests.contains_key(number));
        for (number, beside) in &run.guests {
            let Some(alone) = rest.guests.get(number) else {
                continue;
            };
            let averages = self.guests.entry(*number).or_insert([*beside, *alone]);
            for (average, latest) in averages.iter_mut().zip([beside, alone]) {
                blend(&mut average.requests_per_second, latest.requests_per_second);
                blend(&mut average.depth, latest.depth);
            }
        }
    }

    /// Returns the share of its rate that the worst-hit guest loses at this `occupancy`. It is never more than that
    /// occupancy, so guests that are slow for another reason cannot keep the copies off the drive.
    pub(super) fn loss_at(&self, occupancy: f64) -> f64 {
        let worst = self.guests.values().map(loss).fold(0.0, f64::max);
        (self.occupancy).map_or(0.0, |usual| occupancy * (worst / usual).min(1.0))
    }
}

fn loss([beside, alone]: &[Pace; 2]) -> f64 {
    if beside.requests_per_second >= alone.requests_per_second {
        return 0.0;
    }
    let kept = beside.requests_per_second / alone.requests_per_second;
    let added_waiting = beside.depth - kept * alone.depth;
    (1.0 - kept).min(UNSEEN_FACTOR * added_waiting)
}
