//! The time before the order in which a contender copies ahead, and then keeps its copies near.

use anyhow::Result;

use super::{meter::Reading, mover::Mover, trial::Trial};
use crate::{
    drives::Activity,
    report::Figures,
    units::{now, sleep},
};

/// What a preparation took, and what it cost to keep the copies near afterwards.
#[derive(Debug)]
pub(super) struct Preparation {
    first_copy_seconds: f64,
    waiting_seconds: f64,
    /// At the start and at the end of the wait.
    readings: [Reading; 2],
    /// What the sources' drives did during the wait.
    sources: Activity,
    estimated_seconds: f64,
}

impl Preparation {
    /// Prepares the evacuation and waits, if the trial asks for that and the contender can do it.
    pub(super) fn run(trial: &Trial, mover: &mut dyn Mover) -> Result<Option<Self>> {
        let began = now();
        let Some(waiting_seconds) = trial.prepared_seconds else {
            return Ok(None);
        };
        if !mover.copy_ahead(trial.timeout_seconds)? {
            return Ok(None);
        }
        let first_copy_seconds = now() - began;
        let first = Reading::default().next(&mover.hosts()?)?;
        let sources_at_first = Activity::of(trial.source_drives)?;
        sleep(waiting_seconds);
        Ok(Some(Self {
            first_copy_seconds,
            waiting_seconds,
            readings: [first, first.next(&mover.hosts()?)?],
            sources: Activity::of(trial.source_drives)?.since(sources_at_first),
            estimated_seconds: mover.estimated_seconds()?,
        }))
    }

    pub(super) fn report(&self, trial: &Trial, figures: &mut Figures) {
        figures.cost(
            "first_copy_over_wire_limit",
            self.first_copy_seconds / trial.wire_limit_seconds,
        );
        figures.cost("estimated_time_s", self.estimated_seconds);
        let [first, last] = &self.readings;
        last.report_rates_since(first, "prepared", self.waiting_seconds, figures);
        if !trial.source_drives.is_empty() {
            let read_bytes_per_second = self.sources.read_bytes as f64 / self.waiting_seconds;
            figures.cost("prepared_source_read_mb_s", read_bytes_per_second / 1e6);
        }
    }
}
