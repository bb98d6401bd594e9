//! The latest [`Activity`] of one host, and the periods for which it is known.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_api::activity::{self, Activity};
use tidewater_api::pulse::PackedActivity;

use super::host_status::Seconds;

/// A period is shown this long after its end, when every host that is well has reported on it.
const REPORTING_SECONDS: Seconds = 1.5;
/// The period that is shown is one of the last two.
const KEPT: usize = 2;

fn period_at(time: Seconds) -> u64 {
    activity::period_at(Duration::try_from_secs_f64(time).unwrap_or_default())
}

/// Returns the number of the period that operators are shown at `now`.
pub fn shown_period(now: Seconds) -> u64 {
    period_at(now - REPORTING_SECONDS).saturating_sub(1)
}

/// One period's figures. Most are never looked at, so those of a pulse stay packed until then.
pub enum Period {
    Plain(Activity),
    Packed(PackedActivity, OnceLock<Activity>),
}

impl Period {
    pub fn packed(packed: PackedActivity) -> Self {
        Self::Packed(packed, OnceLock::new())
    }

    fn number(&self) -> u64 {
        match self {
            Self::Plain(activity) => activity.period,
            Self::Packed(packed, _) => packed.period,
        }
    }

    fn activity(&self) -> &Activity {
        match self {
            Self::Plain(activity) => activity,
            Self::Packed(packed, unpacked) => unpacked.get_or_init(|| packed.unpack()),
        }
    }
}

impl std::fmt::Debug for Period {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.activity().fmt(formatter)
    }
}

/// A host says nothing about a period in which it was idle, so this also keeps what its silence can be trusted for.
#[derive(Clone, Debug, Default)]
pub struct Activities {
    latest: VecDeque<Arc<Period>>,
    /// The periods that the host has reported on without a gap. The range ends with the one that was under way.
    known: Option<Range<u64>>,
}

impl Activities {
    /// Takes in a report. `measured` is its time, unless that is unknown or its agent is too old to measure.
    pub fn add(mut self, activity: Option<Period>, measured: Option<Seconds>) -> Self {
        let Some(period) = measured.map(period_at) else {
            return Self::default();
        };
        // The host may only now have learnt when this leader's periods end.
        let unbroken = self.known.filter(|known| period <= known.end + 1);
        self.known = Some(unbroken.map_or(period + 1..period, |it| it.start..it.end.max(period)));
        if let Some(activity) = activity {
            self.latest.retain(|it| it.number() != activity.number());
            self.latest.push_front(Arc::new(activity));
            self.latest.truncate(KEPT);
        }
        self
    }

    /// Whether the host's agent measures its guests at all.
    pub fn are_measured(&self) -> bool {
        self.known.is_some()
    }

    /// Whether the host's figures for `period` are known.
    pub fn cover(&self, period: u64) -> bool {
        (self.known.as_ref()).is_some_and(|known| known.contains(&period))
    }

    /// Returns the newest figures, if they are recent. They need not cover the same time as another host's.
    pub fn newest(&self, now: Seconds) -> Option<&Activity> {
        let newest = self.latest.front()?;
        (newest.number() >= shown_period(now)).then(|| newest.activity())
    }

    /// Returns the figures for `period`, unless they are unknown or the host was idle.
    pub fn of(&self, period: u64) -> Option<&Activity> {
        let found = self.latest.iter().find(|it| it.number() == period)?;
        self.cover(period).then(|| found.activity())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn covered(reports: &[Seconds]) -> Vec<u64> {
        let add = |all: Activities, at: &Seconds| all.add(None, Some(*at));
        let all = reports.iter().fold(Activities::default(), add);
        Vec::from_iter((0..20).filter(|period| all.cover(*period)))
    }

    #[test]
    fn silence_means_idleness_only_for_whole_periods_between_unbroken_reports() {
        assert_eq!(covered(&[2.5, 3.5, 4.5, 5.5, 6.5, 7.5, 8.5]), [2, 3]);
        assert_eq!(covered(&[2.5, 4.5, 6.5, 12.5, 14.5, 16.5]), [7]);
    }
}
