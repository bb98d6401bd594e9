//! How far a standby may be behind its owner.
//!
//! The lag that is shown must never be less than the true lag. So the leader does not store a lag.
//! It stores a time before which the standby has every acknowledged write, and the lag then grows
//! by itself while no reports arrive.
//!
//! A measurement is valid only for the copy as it was measured. An owner goes on repeating its
//! measurement for a while after the standby has come back with older data, so each measurement
//! carries the standby's position at the time.
//!
//! Only monotonic clocks are used. Where they give no bound, the lag is unknown. A wall clock may
//! be wrong by any amount, so it is never used to fill the gap.

use tidewater_api::agent::LagBound;
use tidewater_ownership::Position;

use super::host_status::Seconds;

/// A standby with more lag than this is shown as behind, and raises the `standby_lag` alert.
pub const LAG_SECONDS_MAX: Seconds = 5.0;

/// A `standby_lag` alert ends at this lag, or once the standby has caught up. A lag that hovers around
/// [`LAG_SECONDS_MAX`] therefore raises one alert and not many. The value is a judgement.
pub const LAG_SECONDS_RESOLVED: Seconds = 3.0;

/// A durable position that a standby has reported, to its owner or to the leader.
#[derive(Clone, Copy, Debug)]
pub struct ReportedPosition {
    /// A random number that changes each time that the copy is opened.
    pub open_id: u64,
    pub durable: Position,
}

/// One measurement of a standby's lag.
#[derive(Clone, Copy, Debug)]
struct Measurement {
    /// The standby has every write that was acknowledged before this time.
    complete_until: Seconds,
    /// The standby's position when it was measured.
    of: ReportedPosition,
}

/// What the leader knows about one standby's lag, and about whether it has been seeded.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    /// The best measurement that the owner has reported to this leader.
    measurement: Option<Measurement>,
    /// An earlier leader's measurement. The standby's host keeps it and reports it back, so the lag
    /// is still known if the owner and the leader die together.
    relayed: Option<Measurement>,
    /// The position that the standby last reported to its owner.
    told_owner: Option<ReportedPosition>,
    /// When the standby was added, or else when this leader took office.
    pub since: Seconds,
    /// When this leader first learnt that the standby has finished seeding.
    pub seeded_at: Option<Seconds>,
    /// Whether its owner has reported a lag since the standby was added, or last reported that it has no
    /// point. The measurement need not be valid any more.
    pub was_measured: bool,
    /// Whether it is known to have had a point, or known never to have had one.
    pub had_point: Option<bool>,
    /// When its owner last found it caught up, and so with a point.
    pub caught_up_at: Option<Seconds>,
    /// When this leader first received the owner's report that the standby is caught up. The standby
    /// certainly had a recovery point by then, even if it never reported one itself.
    pub point_reported_at: Option<Seconds>,
    /// When this standby took the place of one that was promoted.
    pub inherited_at: Option<Seconds>,
}

impl ReportedPosition {
    /// Whether a standby that reports this position still has what it had when it was `measured`. A
    /// copy loses nothing while it stays open, so with the same open id a lower position is only an
    /// older report.
    fn confirms(self, measured: Self) -> bool {
        self.open_id == measured.open_id || self.durable >= measured.durable
    }
}

impl Lag {
    /// For a standby that has just been added.
    pub fn new(now: Seconds) -> Self {
        Self {
            since: now,
            had_point: Some(false),
            ..Self::default()
        }
    }

    /// The lag of a former owner that becomes the standby. It has all that the promoted standby
    /// had, so it takes over that standby's measurement.
    pub(super) fn inherited(self, now: Seconds) -> Self {
        Self {
            measurement: self.measurement.or(self.relayed),
            inherited_at: Some(now),
            ..Self::new(now)
        }
    }

    /// Records the owner's report that the standby has a recovery point, and is at `position`.
    pub(super) fn observe_position(&mut self, position: ReportedPosition, now: Seconds) {
        self.told_owner = Some(position);
        if self.had_point == Some(false) {
            self.seeded_at.get_or_insert(now);
        }
    }

    /// Records the `bound` that the standby's host repeats, in a report that was made at `measured`
    /// or later.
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

    /// The owner's measurement, in the form that the standby's host keeps for the next leader.
    pub(super) fn to_relay(self, now: Seconds) -> Option<LagBound> {
        let Measurement { complete_until, of } = self.measurement?;
        Some(LagBound {
            seconds: now - complete_until,
            open_id: of.open_id,
            durable: of.durable,
        })
    }

    /// Records that the owner measured `lag_seconds` at `measured` or later. A better earlier
    /// measurement is kept, unless the standby has since been rolled back.
    pub(super) fn observe(&mut self, measured: Seconds, lag_seconds: f64, of: ReportedPosition) {
        self.was_measured = true;
        let complete_until = measured - lag_seconds.max(0.0);
        let is_better =
            |known: Measurement| known.complete_until > complete_until && of.confirms(known.of);
        if !self.measurement.is_some_and(is_better) {
            self.measurement = Some(Measurement { complete_until, of });
        }
    }

    /// The lag at `now`, or `None` if no measurement is valid for the standby as it is now. `own`
    /// is the position in the standby's latest report to the leader, if there is one.
    pub fn seconds(&self, now: Seconds, own: Option<ReportedPosition>) -> Option<f64> {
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
