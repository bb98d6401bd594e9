//! Says which hosts the leader's loops must look at, so that none of them has to look at all.
//!
//! Nearly every report says that all is as it was. That is decided once, as the report arrives.
//! `journal/controller-cost.md` has the reasons and the figures.

use std::collections::BTreeSet;

use tidewater_api::agent::{CopyReport, Report, StandbyReport};
use tidewater_ownership::HostName;

use super::{HostStatus, Seconds, has_point};
use crate::store::Catalog;

/// A report that shows more lag than this is news. With [`OVERDUE_SECONDS`] it stays well below the lag of an alert.
pub(crate) const ROUTINE_LAG_SECONDS: Seconds = 1.5;
/// A host whose last report was made longer ago than this has missed one.
pub(crate) const OVERDUE_SECONDS: Seconds = 2.5;

/// See the module's documentation.
#[derive(Debug, Default)]
pub(crate) struct Attention {
    /// Each registered host, after the [`date`] of its last report.
    by_date: BTreeSet<(Option<u64>, HostName)>,
    /// The hosts that have a troubled copy, or whose reports lack one of their drives.
    pub troubled: BTreeSet<HostName>,
    /// The hosts that the next check of the alerts must look at.
    pub for_alerts: BTreeSet<HostName>,
    /// The hosts that may need another share of their racks' uplinks.
    pub for_grants: BTreeSet<HostName>,
    /// Rises whenever some host's addresses may have changed.
    pub address_changes: u64,
}

/// When the report was made. Times are never negative, so their bits are in the same order.
fn date(status: Option<&HostStatus>) -> Option<u64> {
    Some(status?.measured?.to_bits())
}

impl Attention {
    pub(super) fn new(catalog: &Catalog) -> Self {
        Self {
            by_date: catalog.hosts.keys().map(|it| (None, it.clone())).collect(),
            ..Self::default()
        }
    }

    /// The hosts that have made no report which is known to be from `moment` or later.
    pub(crate) fn unheard_since(&self, moment: Seconds) -> impl Iterator<Item = &HostName> {
        let earlier = self
            .by_date
            .iter()
            .take_while(move |(date, _)| date.is_none_or(|bits| Seconds::from_bits(bits) < moment));
        earlier.map(|(_, host)| host)
    }

    /// Has every loop look at `host`.
    pub(crate) fn draw_to(&mut self, host: &HostName) {
        self.for_alerts.insert(host.clone());
        self.for_grants.insert(host.clone());
    }

    /// Notes that the registry's entry for `host`, whose last report is `status`, has changed.
    pub(crate) fn note_entry(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        status: Option<&HostStatus>,
    ) {
        self.by_date.remove(&(date(status), host.clone()));
        self.enter(catalog, host, status);
    }

    /// Notes that `report` is about to replace `previous`. A call of [`Attention::enter`] must follow.
    pub(super) fn compare(
        &mut self,
        host: &HostName,
        previous: Option<&HostStatus>,
        report: &Report,
        now: Seconds,
    ) {
        self.by_date.remove(&(date(previous), host.clone()));
        let has_addresses =
            |it: &HostStatus| report.changed_since.is_some() || it.addresses == report.addresses;
        self.address_changes += u64::from(!previous.is_some_and(has_addresses));
        match previous.filter(|it| it.is_fresh(now) && is_routine(it, report)) {
            None => self.draw_to(host),
            Some(previous) if has_same_traffic(previous, report) => {}
            Some(_) => drop(self.for_grants.insert(host.clone())),
        }
    }

    pub(super) fn enter(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        status: Option<&HostStatus>,
    ) {
        self.troubled.remove(host);
        let Some(entry) = catalog.hosts.get(host) else {
            return;
        };
        self.by_date.insert((date(status), host.clone()));
        let Some(status) = status else { return };
        let is_missing = |id| status.drives.iter().all(|it| it.id.as_ref() != Some(id));
        let is_troubled = !status.troubled.is_empty() || entry.drives.in_use.keys().any(is_missing);
        self.troubled.extend(is_troubled.then(|| host.clone()));
        if is_troubled || status.may_need_alert() {
            self.for_alerts.insert(host.clone());
        }
    }
}

/// Whether the host has the same copies in the same states as before, and all its disks' standbys keep up.
fn is_routine(previous: &HostStatus, report: &Report) -> bool {
    let condition = |it: &CopyReport| (it.open_id, it.state, has_point(it));
    let is_same =
        |now: &CopyReport| previous.copies.get(&now.copy).map(condition) == Some(condition(now));
    let keeps_up = |now: &StandbyReport| {
        let before = previous.standbys.get(&now.copy);
        before.is_some_and(|it| (it.epoch, it.open_id) == (now.epoch, now.open_id))
            && now.seeded == Some(true)
            && now.error.is_none()
            && now.lag_seconds.is_some_and(|it| it <= ROUTINE_LAG_SECONDS)
    };
    previous.incarnation == report.incarnation
        && previous.guests == report.guests
        && (report.changed_since.is_some() || previous.copies.len() == report.copies.len())
        && report.copies.iter().all(is_same)
        && previous.standbys.len() == report.standbys.len()
        && report.standbys.iter().all(keeps_up)
}

/// Whether the host has no moves, and its other streams want within a tenth of what they did.
fn has_same_traffic(previous: &HostStatus, report: &Report) -> bool {
    let of_standby = |it: &StandbyReport| it.bytes_per_second.saturating_add(it.bytes_remaining);
    let before = (previous.standbys.values().map(of_standby))
        .chain(previous.forwarding_demand.values().copied())
        .fold(0, u64::saturating_add);
    let now = (report.standbys.iter().map(of_standby))
        .chain(report.forwarding_demand.values().copied())
        .fold(0, u64::saturating_add);
    report.moves.is_empty()
        && previous.forwarding_demand.len() == report.forwarding_demand.len()
        && before.abs_diff(now) <= before / 10
}
