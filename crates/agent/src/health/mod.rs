//! Measures this host's drives and the paths to its peers. The leader judges the figures.
//!
//! All of them come from counters that the kernel keeps anyway, and are read as a report is made. So they
//! need no thread and no timer, and cost a guest's request nothing. `journal/slow-machines.md` has the reasons.

mod drive;
mod outages;
mod paths;
mod samples;

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::health::{Health, HostPart, SlowVerdict};

pub(crate) use self::drive::DriveMeter;
pub(crate) use self::outages::{Outages, Search};
use self::paths::Paths;
use crate::drives::Drives;

/// The least time between two looks at the counters. It is a little less than that between an idle host's reports.
const LOOK_INTERVAL: Duration = Duration::from_millis(950);

/// The host's measurements, apart from those that each drive keeps.
#[derive(Debug, Default)]
pub(crate) struct Monitor {
    pub paths: Paths,
    pub outages: Outages,
    /// What the leader has last found to be slow here.
    pub verdicts: Mutex<Vec<SlowVerdict>>,
    looked_at: Mutex<Option<Instant>>,
}

impl Monitor {
    /// Takes new samples if they are due, and sums up the recent ones.
    pub(crate) fn measure(&self, drives: &Drives, now: Instant) -> Health {
        let mut looked_at = self.looked_at.lock();
        let elapsed = now.saturating_duration_since(*looked_at.get_or_insert(now));
        let (drives, verdicts) = (drives.usable(), self.verdicts.lock().clone());
        if elapsed >= LOOK_INTERVAL {
            *looked_at = Some(now);
            self.paths.look(elapsed);
            for drive in &drives {
                let part = HostPart::Drive(drive.id());
                (drive.meter).look(elapsed, verdicts.iter().any(|it| it.part == part));
            }
        }
        Health {
            drives: (drives.iter().filter_map(|it| it.meter.report(it.id()))).collect(),
            unreached: self.outages.unreached(now),
            outages: self.outages.report(now),
            verdicts,
            ..self.paths.report()
        }
    }
}
