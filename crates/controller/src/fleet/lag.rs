//! How far a standby may be behind.
//!
//! Invariant: the lag that is shown is never less than the true one. So what is kept is not a lag
//! but a moment, before which the standby has every acknowledged write. Silence then makes the
//! lag grow by itself. And the moment holds only of the copy that was measured: an owner goes on
//! repeating its figure for a while after the standby has come back with an older disk.
//!
//! Only monotonic clocks are used. Where they give no bound, the lag is unknown: a wall clock may
//! be wrong by any amount, so it is never used to fill the gap.

use tidewater_api::agent::LagBound;
use tidewater_ownership::Position;

use super::host_status::Seconds;

/// Past this, an alert fires.
pub(crate) const LAG_SECONDS_MAX: Seconds = 5.0;

/// Where a standby has said that it stands, to its owner or to the leader.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReportedPosition {
    pub open_id: u64,
    pub durable: Position,
}

#[derive(Clone, Copy, Debug)]
struct Measurement {
    complete_until: Seconds,
    of: ReportedPosition,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lag {
    /// The best that an owner has reported to this leader.
    measurement: Option<Measurement>,
    /// What an earlier leader knew, as the standby's host has kept it.
    relayed: Option<Measurement>,
    /// Where the standby last told its owner that it stands.
    told_owner: Option<ReportedPosition>,
    /// When the standby was added, or else when this leader took office.
    pub since: Seconds,
    /// When this leader first heard that the standby has finished seeding.
    pub seeded_at: Option<Seconds>,
    /// Whether it is known to have had a point, or known never to have had one.
    pub had_point: Option<bool>,
    /// When its owner last found it caught up, and so with a point.
    pub caught_up_at: Option<Seconds>,
    /// When this leader first received the owner's report that the standby is caught up. The standby
    /// certainly had a recovery point by then, even if it never reported one itself.
    pub point_reported_at: Option<Seconds>,
    /// When it took over from a standby that was promoted.
    pub inherited_at: Option<Seconds>,
}

impl ReportedPosition {
    /// Within one opening a copy loses nothing, so a lower position is only older news.
    fn confirms(self, measured: Self) -> bool {
        self.open_id == measured.open_id || self.durable >= measured.durable
    }
}

impl Lag {
    /// For a standby that has just been added.
    pub(super) fn new(now: Seconds) -> Self {
        Self {
            since: now,
            had_point: Some(false),
            ..Self::default()
        }
    }

    /// For a former owner that becomes the standby: it has all that the old standby had.
    pub(super) fn inherited(self, now: Seconds) -> Self {
        Self {
            measurement: self.measurement.or(self.relayed),
            inherited_at: Some(now),
            ..Self::new(now)
        }
    }

    /// The owner reports that the standby has a point, and stands at `footing`.
    pub(super) fn observe_position(&mut self, position: ReportedPosition, now: Seconds) {
        self.told_owner = Some(position);
        if self.had_point == Some(false) {
            self.seeded_at.get_or_insert(now);
        }
    }

    /// The standby's host repeats `bound` in a report that was measured at `measured` or later.
    pub(super) fn observe_relayed(&mut self, measured: Seconds, bound: LagBound) {
        let of = ReportedPosition {
            open_id: bound.open_id,
            durable: bound.durable,
        };
        self.relayed = Some(Measurement {
            complete_until: measured - bound.seconds.max(0.0),
            of,
        });
    }

    /// The owner's figure, for the standby's host to keep.
    pub(super) fn to_relay(self, now: Seconds) -> Option<LagBound> {
        let Measurement { complete_until, of } = self.measurement?;
        Some(LagBound {
            seconds: now - complete_until,
            open_id: of.open_id,
            durable: of.durable,
        })
    }

    /// The owner measured `lag_seconds` at `measured` or later.
    pub(super) fn observe(&mut self, measured: Seconds, lag_seconds: f64, of: ReportedPosition) {
        let complete_until = measured - lag_seconds.max(0.0);
        let is_better =
            |known: Measurement| known.complete_until > complete_until && of.confirms(known.of);
        if !self.measurement.is_some_and(is_better) {
            self.measurement = Some(Measurement { complete_until, of });
        }
    }

    /// The lag at `now`, or `None` if no measurement holds for the standby as it is now. `own` is
    /// the standby's latest word to the leader, if there is any.
    pub(crate) fn seconds(&self, now: Seconds, own: Option<ReportedPosition>) -> Option<f64> {
        let holds = |measurement: &Measurement| {
            own.iter()
                .chain(&self.told_owner)
                .all(|position| position.confirms(measurement.of))
        };
        let measurement = self
            .measurement
            .filter(holds)
            .or(self.relayed.filter(holds))?;
        Some((now - measurement.complete_until).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::Sequence;

    use super::*;

    fn at(open_id: u64, sequence: u64) -> ReportedPosition {
        ReportedPosition {
            open_id,
            durable: Position {
                sequence: Sequence(sequence),
                ..Position::default()
            },
        }
    }

    #[test]
    fn lag_includes_the_age_of_the_report_and_grows_in_silence() {
        let mut lag = Lag::new(0.0);
        assert_eq!(lag.seconds(10.0, None), None);
        lag.observe(10.0, 0.5, at(1, 9));
        assert_eq!(lag.seconds(10.25, Some(at(1, 8))), Some(0.75));
        assert_eq!(lag.seconds(30.0, None), Some(20.5));
    }

    #[test]
    fn a_vaguer_report_takes_nothing_back() {
        let mut lag = Lag::new(0.0);
        lag.observe(10.0, 0.0, at(1, 9));
        lag.observe(11.0, 8.0, at(1, 9));
        assert_eq!(lag.seconds(11.0, None), Some(1.0));
    }

    #[test]
    fn a_figure_holds_through_a_restart_of_the_standby_but_not_through_a_rollback() {
        let mut lag = Lag::new(0.0);
        lag.observe(10.0, 0.0, at(1, 9));
        assert_eq!(lag.seconds(11.0, Some(at(2, 9))), Some(1.0));
        assert_eq!(lag.seconds(11.0, Some(at(2, 4))), None);
    }

    #[test]
    fn an_owner_that_finds_its_standby_rolled_back_takes_its_figure_back() {
        let mut lag = Lag::new(0.0);
        lag.observe(10.0, 0.0, at(1, 9));
        lag.observe(11.0, 8.0, at(2, 4));
        assert_eq!(lag.seconds(11.0, Some(at(2, 4))), Some(8.0));
    }

    #[test]
    fn a_rollback_that_only_the_owner_has_seen_makes_the_lag_unknown() {
        let mut lag = Lag::new(0.0);
        lag.observe(10.0, 0.0, at(1, 9));
        lag.observe_position(at(2, 4), 11.0);
        assert_eq!(lag.seconds(11.0, Some(at(1, 9))), None);
    }

    #[test]
    fn a_relayed_figure_stands_in_for_the_owners_but_does_not_survive_a_rollback() {
        let mut earlier = Lag::new(0.0);
        earlier.observe(100.0, 0.5, at(1, 9));
        let bound = earlier.to_relay(101.0).unwrap();

        let mut lag = Lag::default();
        lag.observe_relayed(
            2.0,
            LagBound {
                seconds: bound.seconds + 10.0,
                ..bound
            },
        );
        assert_eq!(lag.seconds(3.0, Some(at(1, 9))), Some(12.5));
        assert_eq!(lag.seconds(3.0, Some(at(2, 4))), None);
    }
}
