//! Standbys as operators see them.

use tidewater_api::{DiskStandby, Standby, StandbyState, Standbys, VmProtection};
use tidewater_cluster::Cluster;
use tidewater_ownership::{CopyLocation, DiskRecord, Mode};

use crate::facts::{standbys, units};
use crate::standbys::check_failover;

/// How many standbys the summary lists. The limit keeps the response small in a cluster with
/// thousands.
const WORST_SHOWN: usize = 100;

/// Shown as the lag where none was measured. The API promises a number that is an upper bound,
/// and no disk is this old: it is over 31 years.
const UNKNOWN_LAG_SECONDS: f64 = 1e9;

/// The number of standbys in each state, and those with the largest lag.
pub fn standbys(cluster: &Cluster) -> Standbys {
    let records = cluster.catalog.records(&cluster.catalog.index.protected);
    let mut all: Vec<_> = records
        .filter_map(|record| {
            Some(DiskStandby {
                disk: record.name.clone(),
                standby: standby(cluster, record)?,
            })
        })
        .collect();
    let count = |state| {
        all.iter()
            .filter(|shown| shown.standby.state == state)
            .count() as u64
    };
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

/// The disk's standby as the API shows it, if there is one.
pub fn standby(cluster: &Cluster, record: &DiskRecord) -> Option<Standby> {
    let standby = record.standby.as_ref()?;
    let location = &standby.location;
    let report = standbys::standby_report(cluster, record, location);
    let is_listed = standby.mode == Mode::Async || standby.in_sync_from.is_some();
    let state = if offers_no_point(cluster, record, location) {
        StandbyState::Seeding
    } else if is_listed && standbys::is_caught_up(cluster, record, location) {
        StandbyState::Current
    } else {
        StandbyState::Behind
    };
    let obstacle = check_failover(cluster, record).err();
    Some(Standby {
        host: location.host.clone(),
        mode: standby.mode,
        state,
        lag_seconds: (lag_seconds(cluster, record, location) * 1000.0).ceil() / 1000.0,
        lag_is_known: standbys::measured_lag(cluster, record, location).is_some(),
        can_promote: obstacle.is_none(),
        promotion_obstacle: obstacle.map(|obstacle| obstacle.to_string()),
        bytes_remaining: report.map_or(0, |report| report.bytes_remaining),
        bytes_per_second: report
            .filter(|_| cluster.is_up(&record.owner.host))
            .map_or(0, |report| report.bytes_per_second),
        moving_to: standby
            .replacement_location()
            .map(|location| location.host.clone()),
        error: standbys::standby_error(cluster, record, location).map(str::to_owned),
        scrubbed_at: (cluster.catalog.scrubs.get(&record.id)).and_then(|scrub| scrub.finished_at),
    })
}

/// The standbys of a VM taken together, if it is protected as a unit.
pub(crate) fn protection(cluster: &Cluster, vm: &str) -> Option<VmProtection> {
    let (members, others): (Vec<_>, Vec<_>) =
        (cluster.catalog.of_vm(vm)).partition(|record| !record.protected_with.is_empty());
    members.first()?;
    let standbys = Vec::from_iter(members.iter().filter_map(|record| standby(cluster, record)));
    let is_any = |state| standbys.iter().any(|standby| standby.state == state);
    let state = if standbys.len() < members.len() || is_any(StandbyState::Seeding) {
        StandbyState::Seeding
    } else if is_any(StandbyState::Behind) {
        StandbyState::Behind
    } else {
        StandbyState::Current
    };
    let lag_seconds = standbys
        .iter()
        .map(|standby| standby.lag_seconds)
        .reduce(f64::max);
    let mut unprotected_disks = Vec::from_iter(others.iter().map(|record| record.name.clone()));
    unprotected_disks.sort();
    Some(VmProtection {
        host: units::standbys_host(members.iter().copied()).cloned(),
        mode: standbys.first().map_or(Mode::Async, |standby| standby.mode),
        state,
        lag_seconds: lag_seconds
            .filter(|_| standbys.len() == members.len())
            .unwrap_or(UNKNOWN_LAG_SECONDS),
        unprotected_disks,
    })
}

/// Whether the standby is shown as seeding. One that needs a common point offers its readers no other.
fn offers_no_point(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    if standbys::why_unreadable(cluster, standby).is_some() {
        return standbys::awaits_first_point(cluster, record, standby);
    }
    standbys::is_seeding(cluster, record, standby)
        || units::lacks_common_point(cluster, record, standby)
}

/// The number that is shown as [`Standby::lag_seconds`]. A standby that is known to be waiting for
/// its first point shows the time since it was added. Any other lag that was not measured is unknown.
pub(crate) fn lag_seconds(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> f64 {
    standbys::measured_lag(cluster, record, standby).unwrap_or_else(|| {
        let since = cluster
            .fleet
            .lags
            .get(&standby.copy)
            .map_or(0.0, |lag| lag.since);
        let is_new = offers_no_point(cluster, record, standby)
            && standbys::awaits_first_point(cluster, record, standby);
        cluster.now - since + if is_new { 0.0 } else { UNKNOWN_LAG_SECONDS }
    })
}
