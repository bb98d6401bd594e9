//! What two hosts' reports say about a standby.

use jiff::Timestamp;
use tidewater_api::agent::StandbyReport;
use tidewater_api::{DiskStandby, Standby, StandbyState, Standbys};
use tidewater_ownership::{Holder, Mode, Record};

use super::Cluster;
use crate::clock;
use crate::fleet::{Footing, LAG_SECONDS_MAX, has_point};

const WORST_SHOWN: usize = 100;
/// How long a former owner gets to report that it has become the standby.
const SUCCESSOR_SECONDS: f64 = 1.5;

impl Cluster {
    pub(crate) fn standbys(&self) -> Standbys {
        let records = self.catalog.records(&self.catalog.index.protected);
        let mut all: Vec<_> = records
            .filter_map(|it| {
                Some(DiskStandby { disk: it.name.clone(), standby: self.standby(it)? })
            })
            .collect();
        let count = |state| all.iter().filter(|it| it.standby.state == state).count() as u64;
        let [seeding, current, behind] =
            [StandbyState::Seeding, StandbyState::Current, StandbyState::Behind].map(count);
        let urgency = |DiskStandby { standby, .. }: &DiskStandby| match standby.state {
            StandbyState::Seeding => -1.0,
            StandbyState::Current | StandbyState::Behind => standby.lag_seconds,
        };
        all.sort_by(|one, other| urgency(other).total_cmp(&urgency(one)));
        all.truncate(WORST_SHOWN);
        Standbys { seeding, current, behind, worst: all }
    }

    pub(crate) fn standby(&self, record: &Record) -> Option<Standby> {
        let standby = record.standby.as_ref()?;
        let holder = &standby.holder;
        let report = self.standby_report(record, holder);
        let is_listed = standby.mode == Mode::Async || standby.in_sync_from.is_some();
        let state = if !self.is_seeded(record, holder) {
            StandbyState::Seeding
        } else if is_listed && self.is_caught_up(record, holder) {
            StandbyState::Current
        } else {
            StandbyState::Behind
        };
        Some(Standby {
            host: holder.host.clone(),
            mode: standby.mode,
            state,
            lag_seconds: (self.lag_seconds(record, holder) * 1000.0).ceil() / 1000.0,
            bytes_remaining: report.map_or(0, |report| report.bytes_remaining),
            bytes_per_second: report.map_or(0, |report| report.bytes_per_second),
            moving_to: standby.replacement.as_ref().map(|holder| holder.host.clone()),
            error: self.standby_error(record, holder).cloned(),
        })
    }

    /// What the present owner says, at the present epoch.
    pub(super) fn standby_report(
        &self,
        record: &Record,
        standby: &Holder,
    ) -> Option<&StandbyReport> {
        let report = self.presence(&record.owner.host)?.standbys.get(&standby.copy)?;
        (report.epoch == record.epoch).then_some(report)
    }

    pub(super) fn standby_error(&self, record: &Record, standby: &Holder) -> Option<&String> {
        let own = self.copy_report(standby).and_then(|copy| copy.error.as_ref());
        own.or_else(|| self.standby_report(record, standby)?.error.as_ref())
    }

    /// Whether it has a point. It knows best itself, unless its owner has later news.
    pub(crate) fn is_seeded(&self, record: &Record, standby: &Holder) -> bool {
        let report = self.standby_report(record, standby);
        let says_owner = report.and_then(|report| report.seeded);
        match self.presence(&standby.host).zip(self.copy_report(standby)) {
            Some((own, copy)) if has_point(copy) => {
                own.is_fresh(self.fleet.now()) || says_owner != Some(false)
            }
            Some((own, _)) => {
                let caught_up_at =
                    self.fleet.lags.get(&standby.copy).and_then(|lag| lag.caught_up_at);
                // That news stands even if the owner has restarted since, and says nothing.
                says_owner != Some(false) && caught_up_at >= Some(own.received)
            }
            None => says_owner.unwrap_or(self.had_point(standby) != Some(false)),
        }
    }

    /// Whether the roles have just been swapped, and the former owner has yet to say if it has a
    /// point. It does unless it crashed, which only it can tell.
    pub(crate) fn awaits_successor(&self, record: &Record) -> bool {
        record.standby.as_ref().is_some_and(|standby| {
            let since = self.fleet.lags.get(&standby.holder.copy).and_then(|lag| lag.inherited_at);
            since.is_some_and(|since| self.fleet.now() - since < SUCCESSOR_SECONDS)
                && self.is_up(&standby.holder.host)
                && self.copy_report(&standby.holder).is_none()
        })
    }

    pub(super) fn had_point(&self, standby: &Holder) -> Option<bool> {
        let known = self.fleet.lags.get(&standby.copy).and_then(|lag| lag.had_point);
        known.or(self.stored_witness(standby).map(|_| true))
    }

    pub(crate) fn is_caught_up(&self, record: &Record, standby: &Holder) -> bool {
        self.presence(&record.owner.host).is_some_and(|owner| owner.is_fresh(self.fleet.now()))
            && self.standby_report(record, standby).is_some_and(|report| report.caught_up)
            && self.is_up(&standby.host)
            && self.is_seeded(record, standby)
            && self.lag_seconds(record, standby) < LAG_SECONDS_MAX
    }

    /// The owner's figure if there is one that holds, else the age of the standby's point, else the
    /// age of the disk: no write is older than that.
    pub(crate) fn lag_seconds(&self, record: &Record, standby: &Holder) -> f64 {
        let is_seeded = self.is_seeded(record, standby);
        let own = self.copy_report(standby);
        let own = own.map(|copy| Footing { opening: copy.opening, durable: copy.durable });
        let lag = self.fleet.lags.get(&standby.copy);
        let lag = lag.and_then(|lag| lag.seconds(self.fleet.now(), own));
        lag.filter(|_| is_seeded).unwrap_or_else(|| {
            let created = record.id.get_timestamp().map_or(0, |it| it.to_unix().0);
            let point = self.point_taken_at(standby).filter(|_| is_seeded);
            clock::age(point.unwrap_or(clock::from_unix_seconds(created))).as_secs_f64()
        })
    }

    pub(crate) fn point_taken_at(&self, standby: &Holder) -> Option<Timestamp> {
        self.copy_report(standby)?.point_taken_at.map(clock::from_unix_millis)
    }
}
