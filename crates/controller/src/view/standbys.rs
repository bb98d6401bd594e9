//! What two hosts' reports say about a standby.

use jiff::Timestamp;
use tidewater_api::agent::StandbyReport;
use tidewater_api::{DiskStandby, Standby, StandbyState, Standbys};
use tidewater_ownership::{CopyLocation, DiskRecord, Mode, Position};

use super::Cluster;
use crate::clock;
use crate::fleet::{LAG_SECONDS_MAX, ReportedPosition, UP_SECONDS, has_point};

const WORST_SHOWN: usize = 100;
/// How long a former owner gets to report that it has become the standby.
const SUCCESSOR_SECONDS: f64 = 1.5;
/// Shown as the lag where none was measured. The API promises a number that is an upper bound,
/// and no disk is this old: it is over 31 years.
const UNKNOWN_LAG_SECONDS: f64 = 1e9;

impl Cluster {
    pub(crate) fn standbys(&self) -> Standbys {
        let records = self.catalog.records(&self.catalog.index.protected);
        let mut all: Vec<_> = records
            .filter_map(|it| {
                Some(DiskStandby {
                    disk: it.name.clone(),
                    standby: self.standby(it)?,
                })
            })
            .collect();
        let count = |state| all.iter().filter(|it| it.standby.state == state).count() as u64;
        let [seeding, current, behind] = [
            StandbyState::Seeding,
            StandbyState::Current,
            StandbyState::Behind,
        ]
        .map(count);
        let urgency = |DiskStandby { standby, .. }: &DiskStandby| match standby.state {
            StandbyState::Seeding => -1.0,
            StandbyState::Current | StandbyState::Behind => standby.lag_seconds,
        };
        all.sort_by(|one, other| urgency(other).total_cmp(&urgency(one)));
        all.truncate(WORST_SHOWN);
        Standbys {
            seeding,
            current,
            behind,
            worst: all,
        }
    }

    pub(crate) fn standby(&self, record: &DiskRecord) -> Option<Standby> {
        let standby = record.standby.as_ref()?;
        let location = &standby.location;
        let report = self.standby_report(record, location);
        let is_listed = standby.mode == Mode::Async || standby.in_sync_from.is_some();
        let state = if self.is_seeding(record, location) {
            StandbyState::Seeding
        } else if is_listed && self.is_caught_up(record, location) {
            StandbyState::Current
        } else {
            StandbyState::Behind
        };
        let obstacle = self.check_promotion(record, self.is_serving(record)).err();
        Some(Standby {
            host: location.host.clone(),
            mode: standby.mode,
            state,
            lag_seconds: (self.lag_seconds(record, location) * 1000.0).ceil() / 1000.0,
            lag_is_known: self.measured_lag(record, location).is_some(),
            can_promote: obstacle.is_none(),
            promotion_obstacle: obstacle.map(|obstacle| obstacle.to_string()),
            bytes_remaining: report.map_or(0, |report| report.bytes_remaining),
            bytes_per_second: report
                .filter(|_| self.is_up(&record.owner.host))
                .map_or(0, |report| report.bytes_per_second),
            moving_to: standby
                .replacement
                .as_ref()
                .map(|location| location.host.clone()),
            error: self.standby_error(record, location).cloned(),
        })
    }

    /// What the present owner says, at the present epoch.
    pub(super) fn standby_report(
        &self,
        record: &DiskRecord,
        standby: &CopyLocation,
    ) -> Option<&StandbyReport> {
        let report = self
            .presence(&record.owner.host)?
            .standbys
            .get(&standby.copy)?;
        (report.epoch == record.epoch).then_some(report)
    }

    pub(super) fn standby_error(
        &self,
        record: &DiskRecord,
        standby: &CopyLocation,
    ) -> Option<&String> {
        let own = self
            .copy_report(standby)
            .and_then(|copy| copy.error.as_ref());
        own.or_else(|| self.standby_report(record, standby)?.error.as_ref())
    }

    /// Whether it has a point. It knows best itself, unless its owner has later news.
    pub(crate) fn is_seeded(&self, record: &DiskRecord, standby: &CopyLocation) -> bool {
        let report = self.standby_report(record, standby);
        let says_owner = report.and_then(|report| report.seeded);
        match self.presence(&standby.host).zip(self.copy_report(standby)) {
            Some((own, copy)) if has_point(copy) => {
                own.is_fresh(self.fleet.now()) || says_owner != Some(false)
            }
            Some((own, _)) => {
                let caught_up_at = self
                    .fleet
                    .lags
                    .get(&standby.copy)
                    .and_then(|lag| lag.caught_up_at);
                // That news stands even if the owner has restarted since, and says nothing.
                says_owner != Some(false) && caught_up_at >= Some(own.received)
            }
            // A standby's position is witnessed only once it has a point.
            None => says_owner.unwrap_or_else(|| self.high_water_mark(standby).is_some()),
        }
    }

    /// Whether the standby is shown as seeding. That includes the moment after it gets its point,
    /// until its owner has had time to report the lag.
    pub(super) fn is_seeding(&self, record: &DiskRecord, standby: &CopyLocation) -> bool {
        let seeded_at = self
            .fleet
            .lags
            .get(&standby.copy)
            .and_then(|lag| lag.seeded_at);
        let is_just_seeded = seeded_at.is_some_and(|at| self.fleet.now() - at < UP_SECONDS);
        !self.is_seeded(record, standby)
            || (is_just_seeded && self.measured_lag(record, standby).is_none())
    }

    /// Whether the standby had a point, and has none now.
    pub(super) fn has_lost_point(&self, record: &DiskRecord, standby: &CopyLocation) -> bool {
        !self.is_seeded(record, standby) && self.had_point(standby) == Some(true)
    }

    /// Whether the roles have just been swapped, and the former owner has yet to say if it has a
    /// point. It does unless it crashed, which only it can tell.
    pub(crate) fn awaits_successor(&self, record: &DiskRecord) -> bool {
        record.standby.as_ref().is_some_and(|standby| {
            let since = self
                .fleet
                .lags
                .get(&standby.location.copy)
                .and_then(|lag| lag.inherited_at);
            since.is_some_and(|since| self.fleet.now() - since < SUCCESSOR_SECONDS)
                && self.is_up(&standby.location.host)
                && self.copy_report(&standby.location).is_none()
        })
    }

    fn had_point(&self, standby: &CopyLocation) -> Option<bool> {
        let known = self
            .fleet
            .lags
            .get(&standby.copy)
            .and_then(|lag| lag.had_point);
        known.or(self.stored_high_water_mark(standby).map(|_| true))
    }

    pub(crate) fn is_caught_up(&self, record: &DiskRecord, standby: &CopyLocation) -> bool {
        self.presence(&record.owner.host)
            .is_some_and(|owner| owner.is_fresh(self.fleet.now()))
            && self
                .standby_report(record, standby)
                .is_some_and(|report| report.caught_up)
            && self.is_up(&standby.host)
            && self
                .measured_lag(record, standby)
                .is_some_and(|lag| lag < LAG_SECONDS_MAX)
    }

    /// An upper bound on the standby's lag, if it has a point and a measurement holds for it.
    pub(crate) fn measured_lag(&self, record: &DiskRecord, standby: &CopyLocation) -> Option<f64> {
        let own = self.copy_report(standby);
        let own = own.map(|copy| ReportedPosition {
            open_id: copy.open_id,
            durable: copy.durable,
        });
        let seconds = self
            .fleet
            .lags
            .get(&standby.copy)?
            .seconds(self.fleet.now(), own)?;
        self.is_seeded(record, standby).then_some(seconds)
    }

    /// The number that is shown as [`Standby::lag_seconds`].
    pub(super) fn lag_seconds(&self, record: &DiskRecord, standby: &CopyLocation) -> f64 {
        self.measured_lag(record, standby).unwrap_or_else(|| {
            let since = self
                .fleet
                .lags
                .get(&standby.copy)
                .map_or(0.0, |lag| lag.since);
            let is_new = self.is_seeding(record, standby) && !self.has_lost_point(record, standby);
            self.fleet.now() - since + if is_new { 0.0 } else { UNKNOWN_LAG_SECONDS }
        })
    }

    /// Whether a new leader has heard from the hosts that can tell it the lag of the record's
    /// standby: the owner, and the standby's host too if the owner has no figure.
    pub(crate) fn has_heard_of_lag(&self, record: &DiskRecord) -> bool {
        let has_reported = |location: &CopyLocation| {
            let presence = self.presence(&location.host);
            presence.is_some_and(|presence| presence.measured_since(self.fleet.listening_since))
        };
        has_reported(&record.owner)
            && record.standby.as_ref().is_none_or(|standby| {
                has_reported(&standby.location)
                    || self.measured_lag(record, &standby.location).is_some()
            })
    }

    /// Whether the standby is known to have a point, and the registry does not say so yet.
    pub(crate) fn has_unrecorded_point(&self, standby: &CopyLocation) -> bool {
        self.stored_high_water_mark(standby).is_none()
            && self.high_water_mark(standby) > Some(Position::default())
    }

    /// When the standby's point was taken, by its owner's wall clock.
    pub(crate) fn point_taken_at(&self, standby: &CopyLocation) -> Option<Timestamp> {
        self.copy_report(standby)?
            .point_taken_at
            .map(clock::from_unix_millis)
    }
}
