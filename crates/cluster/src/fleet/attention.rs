//! Says which hosts the leader's loops must look at, so that none of them has to look at all.
//!
//! Nearly every report says that all is as it was. That is decided once, as the report arrives.
//! `journal/controller-cost.md` has the reasons and the figures.

use std::collections::BTreeMap;

use imbl::OrdSet;
use tidewater_api::agent::{CopyReport, Report, StandbyReport};
use tidewater_api::pulse::Pulse;
use tidewater_ownership::HostName;

use super::has_point;
use super::host_status::{HostStatus, Seconds};
use crate::store::Catalog;

/// A report that shows more lag than this is news. With [`OVERDUE_SECONDS`] it stays well below the lag of an alert.
pub const ROUTINE_LAG_SECONDS: Seconds = 1.5;
/// A host whose last report was made longer ago than this has missed one.
pub const OVERDUE_SECONDS: Seconds = 2.5;

/// See the module's documentation.
#[derive(Clone, Debug, Default)]
pub struct Attention {
    /// Each registered host, after the [`date`] of its last report.
    by_date: OrdSet<(Option<u64>, HostName)>,
    /// The hosts that have a troubled copy, or whose reports lack one of their drives.
    pub troubled: OrdSet<HostName>,
    /// The hosts that the next check of the alerts must look at.
    pub for_alerts: OrdSet<HostName>,
    /// The hosts that may need another share of their racks' uplinks.
    pub for_grants: OrdSet<HostName>,
    /// Rises whenever some host's addresses may have changed.
    pub address_changes: u64,
}

/// When the report was made. Times are never negative, so their bits are in the same order.
fn date(status: Option<&HostStatus>) -> Option<u64> {
    Some(status?.measured?.to_bits())
}

impl Attention {
    pub fn new(catalog: &Catalog) -> Self {
        Self {
            by_date: catalog.hosts.keys().map(|it| (None, it.clone())).collect(),
            ..Self::default()
        }
    }

    pub(super) fn host_count(&self) -> usize {
        self.by_date.len()
    }

    /// The hosts that have made no report which is known to be from `moment` or later.
    pub fn unheard_since(&self, moment: Seconds) -> impl Iterator<Item = &HostName> {
        let earlier = self
            .by_date
            .iter()
            .take_while(move |(date, _)| date.is_none_or(|bits| Seconds::from_bits(bits) < moment));
        earlier.map(|(_, host)| host)
    }

    /// Has every loop look at `host`.
    pub fn draw_to(&mut self, host: &HostName) {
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
        let has_addresses =
            |it: &HostStatus| report.changed_since.is_some() || it.addresses == report.addresses;
        self.address_changes += u64::from(!previous.is_some_and(has_addresses));
        self.compare_streams(
            host,
            previous,
            &report.standbys,
            &report.forwarding_demand,
            now,
        );
        if !previous.is_some_and(|it| is_routine(it, report)) {
            self.draw_to(host);
        } else if !report.moves.is_empty() {
            self.for_grants.insert(host.clone());
        }
    }

    /// Like [`Attention::compare`], for a pulse.
    pub(super) fn compare_pulse(
        &mut self,
        host: &HostName,
        previous: &HostStatus,
        pulse: &Pulse,
        now: Seconds,
    ) {
        self.compare_streams(
            host,
            Some(previous),
            &pulse.standbys,
            &pulse.forwarding_demand,
            now,
        );
    }

    fn compare_streams(
        &mut self,
        host: &HostName,
        previous: Option<&HostStatus>,
        standbys: &[StandbyReport],
        demand: &BTreeMap<HostName, u64>,
        now: Seconds,
    ) {
        self.by_date.remove(&(date(previous), host.clone()));
        match previous.filter(|it| it.is_fresh(now) && keep_up(it, standbys)) {
            None => self.draw_to(host),
            Some(previous) if has_same_traffic(previous, standbys, demand) => {}
            Some(_) => drop(self.for_grants.insert(host.clone())),
        }
    }

    pub fn enter(&mut self, catalog: &Catalog, host: &HostName, status: Option<&HostStatus>) {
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

/// Whether the host has the same copies in the same states as before.
fn is_routine(previous: &HostStatus, report: &Report) -> bool {
    let condition = |it: &CopyReport| (it.open_id, it.state, has_point(it));
    let is_same =
        |now: &CopyReport| previous.copies.get(&now.copy).map(condition) == Some(condition(now));
    previous.incarnation == report.incarnation
        && (&previous.guests, &previous.tools) == (&report.guests, &report.tools)
        && (report.changed_since.is_some() || previous.copies.len() == report.copies.len())
        && report.copies.iter().all(is_same)
}

/// Whether the host's disks have the same `standbys` as before, and all of those keep up.
fn keep_up(previous: &HostStatus, standbys: &[StandbyReport]) -> bool {
    let keeps_up = |now: &StandbyReport| {
        let before = previous.standbys.get(&now.copy);
        before.is_some_and(|it| (it.epoch, it.open_id) == (now.epoch, now.open_id))
            && now.seeded == Some(true)
            && now.error.is_none()
            && !now.is_limping
            && now.lag_seconds.is_some_and(|it| it <= ROUTINE_LAG_SECONDS)
    };
    previous.standbys.len() == standbys.len() && standbys.iter().all(keeps_up)
}

/// Whether the host's streams, apart from its moves, want within a tenth of what they did.
fn has_same_traffic(
    previous: &HostStatus,
    standbys: &[StandbyReport],
    demand: &BTreeMap<HostName, u64>,
) -> bool {
    let of_standby = |it: &StandbyReport| it.bytes_per_second.saturating_add(it.bytes_remaining);
    let before = (previous.standbys.values().map(of_standby))
        .chain(previous.forwarding_demand.values().copied())
        .fold(0, u64::saturating_add);
    let now = (standbys.iter().map(of_standby))
        .chain(demand.values().copied())
        .fold(0, u64::saturating_add);
    previous.forwarding_demand.len() == demand.len() && before.abs_diff(now) <= before / 10
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tidewater_registry::Revision;

    use super::*;
    use crate::view::State;

    fn registration() -> Value {
        json!({"rack": "r", "peer_address": "a:1", "nbd_address": "a:2", "data_directory": "/data"})
    }

    fn register(state: &mut State, host: &str, is_present: bool) {
        let entry =
            json!({"registration": registration(), "protocol_version": 10, "cordoned": false});
        let (key, entry) = (format!("host/{host}"), entry.to_string());
        let change =
            (state.catalog).apply(&key, is_present.then_some(entry.as_bytes()), Revision(1));
        if change.is_some() {
            (state.fleet).follow_host(&state.catalog, &host.parse().unwrap());
        }
    }

    /// A report that was made just now, by a host which has one standby and owns the disk of another.
    fn routine(state: &State, number: u64) -> Value {
        let (disk, at) = (uuid::Uuid::nil(), json!({"epoch": 1, "sequence": 1}));
        let copy = json!({"disk": disk, "name": "db", "copy": "1", "size_bytes": 1, "state": "Replica",
            "epochs": tidewater_ownership::DurableEpochs::default(), "durable": at, "furthest": at,
            "notes": tidewater_ownership::ReplicaNotes::default(), "open_id": 1, "point_taken_at": number,
            "allocated_bytes": number, "write_bytes_per_second": 0, "writes_per_second": 0,
            "flushes_per_second": 0, "bytes_received": number});
        let standby = json!({"disk": disk, "copy": "2", "epoch": 1, "seeded": true, "caught_up": true,
            "lag_seconds": 0.5, "durable": at, "open_id": 1, "bytes_per_second": 100 + number, "bytes_remaining": 0});
        json!({"registration": registration(), "protocol_version": 10, "incarnation": 1, "number": number,
            "echo": [state.fleet.stamp(), 0], "seen": {"generation": 0, "revision": 0}, "guests": {}, "sockets": {},
            "capacity_bytes": 1_u64 << 44, "free_bytes": 1_u64 << 43, "forwarded_bytes_per_second": 0,
            "failing_guests": [], "copies": [copy], "moves": [], "standbys": [standby], "host_tasks": []})
    }

    fn hear(state: &mut State, host: &str, report: Value) {
        let report = serde_json::from_value(report).unwrap();
        (state.fleet).apply_report(&state.catalog, &host.parse().unwrap(), report);
    }

    /// Whether a report that differs from the routine by `change` has its host's alerts and its grant looked at.
    fn attention_for(change: Option<(&str, Value)>) -> (bool, bool) {
        let state = &mut State::new(false, None, None, Default::default());
        register(state, "ash", true);
        hear(state, "ash", routine(state, 1));
        let (host, mut report) = ("ash".parse().unwrap(), routine(state, 2));
        if let Some((path, value)) = change {
            *report.pointer_mut(path).unwrap() = value;
        }
        let (mut attention, report) = (
            Attention::default(),
            serde_json::from_value(report).unwrap(),
        );
        attention.compare(&host, state.fleet.hosts.get(&host), &report, 0.0);
        let status = HostStatus::new(report, 0.0, None, None);
        attention.enter(&state.catalog, &host, Some(&status));
        (
            attention.for_alerts.contains(&host),
            attention.for_grants.contains(&host),
        )
    }

    #[test]
    fn only_a_report_with_news_draws_attention() {
        assert_eq!(attention_for(None), (false, false));
        assert_eq!(
            attention_for(Some(("/standbys/0/bytes_remaining", json!(50)))),
            (false, true)
        );
        for (path, value) in [
            ("/incarnation", json!(2)),
            ("/free_bytes", json!(1)),
            ("/failing_guests", json!(["db"])),
            ("/copies", json!([])),
            ("/copies/0/open_id", json!(2)),
            ("/copies/0/state", json!("Missing")),
            ("/copies/0/point_taken_at", json!(null)),
            ("/standbys", json!([])),
            ("/standbys/0/seeded", json!(false)),
            ("/standbys/0/lag_seconds", json!(2.0)),
            ("/standbys/0/lag_seconds", json!(null)),
        ] {
            assert!(attention_for(Some((path, value))).0, "{path}");
        }
    }

    #[test]
    fn the_unheard_hosts_are_those_that_a_scan_would_find() {
        let state = &mut State::new(false, None, None, Default::default());
        let (mut random, mut moment) = (fastrand::Rng::with_seed(1), 0.0);
        for number in 1..2000 {
            let host = format!("h{}", random.u8(..6));
            let (mut report, is_known) = (
                routine(state, number),
                state
                    .catalog
                    .hosts
                    .contains_key(&host.parse::<HostName>().unwrap()),
            );
            match random.u8(..20) {
                0 => state.fleet = state.fleet.renewed(&state.catalog, &state.catalog),
                1 | 2 => moment = state.fleet.now(),
                kind @ 3..15 if is_known => {
                    if kind < 6 {
                        report["echo"].take();
                    }
                    hear(state, &host, report);
                }
                kind => register(state, &host, kind < 18),
            }
            let cluster = state.current();
            let scanned =
                (state.catalog.hosts.keys()).filter(|it| !cluster.has_reported_since(it, moment));
            let mut indexed = Vec::from_iter(state.fleet.attention.unheard_since(moment));
            indexed.sort();
            assert_eq!(indexed, Vec::from_iter(scanned));
        }
    }
}
