//! How far a standby may be behind.
//!
//! Invariant: the lag that is shown is never less than the true one. So what is kept is not a lag
//! but a moment, before which the standby has every acknowledged write. Silence then makes the
//! lag grow by itself.

use tidewater_ownership::Position;

use super::presence::Seconds;

/// Past this, an alert fires.
pub(crate) const LAG_SECONDS_MAX: Seconds = 5.0;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lag {
    complete_until: Option<Seconds>,
    /// The most that the standby itself has said it holds durably.
    highest: Option<Position>,
    /// It now says less, so what its owner has measured is of a copy that is gone.
    is_rolled_back: bool,
    /// Whether it is known to have had a point, or known never to have had one.
    pub had_point: Option<bool>,
    /// When its owner last found it caught up, and so with a point.
    pub caught_up_at: Option<Seconds>,
    /// When it took over from a standby that was promoted.
    pub inherited_at: Option<Seconds>,
}

impl Lag {
    pub(super) const NEW: Self = Self {
        complete_until: None,
        highest: None,
        is_rolled_back: false,
        had_point: Some(false),
        caught_up_at: None,
        inherited_at: None,
    };

    /// For a former owner that becomes the standby: it has all that the old standby had.
    pub(super) fn inherited(self, now: Seconds) -> Self {
        Self { complete_until: self.complete_until, inherited_at: Some(now), ..Self::NEW }
    }

    /// The owner measured `lag_seconds` at `measured` or later.
    pub(super) fn observe(&mut self, measured: Seconds, lag_seconds: f64) {
        let moment = measured - lag_seconds.max(0.0);
        self.complete_until = Some(self.complete_until.map_or(moment, |known| known.max(moment)));
    }

    /// The standby itself says whether it has a point.
    pub(super) fn observe_point(&mut self, has_point: bool) {
        if has_point {
            self.had_point = Some(true);
        } else if self.had_point == Some(true) {
            self.complete_until = None;
        }
    }

    pub(super) fn observe_position(&mut self, durable: Position) {
        self.is_rolled_back = Some(durable) < self.highest;
        self.highest = self.highest.max(Some(durable));
    }

    pub(crate) fn seconds(&self, now: Seconds) -> Option<f64> {
        self.complete_until.filter(|_| !self.is_rolled_back).map(|moment| (now - moment).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_includes_the_age_of_the_report_and_grows_in_silence() {
        let mut lag = Lag::NEW;
        assert_eq!(lag.seconds(10.0), None);
        lag.observe(10.0, 0.5);
        assert_eq!(lag.seconds(10.25), Some(0.75));
        assert_eq!(lag.seconds(30.0), Some(20.5));
    }

    #[test]
    fn a_vaguer_report_takes_nothing_back() {
        let mut lag = Lag::NEW;
        lag.observe(10.0, 0.0);
        lag.observe(11.0, 8.0);
        assert_eq!(lag.seconds(11.0), Some(1.0));
    }

    #[test]
    fn a_standby_that_was_rolled_back_is_credited_with_nothing_until_it_has_caught_up() {
        let (mut lag, at) = (Lag::NEW, |sequence| Position { sequence, ..Position::default() });
        lag.observe_position(at(9));
        lag.observe_position(at(4));
        lag.observe(10.0, 0.0);
        assert_eq!(lag.seconds(11.0), None);
        lag.observe_position(at(9));
        assert_eq!(lag.seconds(11.0), Some(1.0));
    }

    #[test]
    fn a_standby_that_lost_its_point_is_not_credited_with_it() {
        let mut lag = Lag::NEW;
        lag.observe(10.0, 0.0);
        lag.observe_point(true);
        lag.observe_point(false);
        assert_eq!(lag.seconds(11.0), None);
        assert_eq!(lag.had_point, Some(true));
    }
}
