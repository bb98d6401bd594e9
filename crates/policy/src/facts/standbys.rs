//! What the reports of a standby's host and of its owner say about the standby.
//!
//! A standby is *seeded* once it has a *recovery point*, which is a complete and consistent state
//! of the disk. The two hosts report at different times, so these functions have to decide which of
//! two conflicting reports is the newer.

use jiff::Timestamp;
use tidewater_api::agent::{FaultKind, StandbyReport};
use tidewater_cluster::fleet::{LAG_SECONDS_MAX, ReportedPosition, UP_SECONDS, has_point};
use tidewater_cluster::{Cluster, clock, drive_problem};
use tidewater_ownership::{CopyLocation, DiskRecord, Position};

use crate::capacity::is_nearly_full;

/// How long a former owner gets to report that it has become the standby. Agents report at least
/// once a second, and the rest is a margin.
const SUCCESSOR_SECONDS: f64 = 1.5;

/// A standby that lacks more than this fraction of its disk is not promoted by an evacuation. Its
/// catch-up would come before the seeding of its replacement, and a plain copy is then nearly as fast.
/// The value is a judgement.
const PROMOTABLE_LACK_DIVISOR: u64 = 4;
/// A standby may always lack this much, however small its disk is. It is what an owner queues in memory
/// for a standby that is keeping up.
const PROMOTABLE_LACK_BYTES_MIN: u64 = 64 << 20;

/// What the present owner reports about the standby, at the present epoch.
pub(crate) fn standby_report<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> Option<&'a StandbyReport> {
    let report = cluster
        .host_status(&record.owner.host)?
        .standbys
        .get(&standby.copy)?;
    (report.epoch == record.epoch).then_some(report)
}

/// Why the standby cannot advance. Its own error and its drive's come before the one that its owner reports.
pub(crate) fn standby_error<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> Option<&'a str> {
    let own = cluster
        .copy_report(standby)
        .and_then(|copy| copy.error.as_ref());
    // The new owner would only say that its calls time out.
    let verdict = has_unheard_verdict(cluster, record, standby).then_some(StandbyReport::LIMPS);
    (own.map(String::as_str)
        .or_else(|| drive_problem(cluster, standby))
        .or(verdict))
    .or_else(|| standby_report(cluster, record, standby)?.error.as_deref())
}

/// Whether the standby's owner, or an earlier one, has found that it limps.
pub fn is_limping(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    standby_report(cluster, record, standby).is_some_and(|it| it.is_limping)
        || has_unheard_verdict(cluster, record, standby)
}

/// Whether the standby limped before this epoch, in which no stream to it has been reported yet. Its drive may delay that.
fn has_unheard_verdict(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let last =
        (cluster.host_status(&record.owner.host)).and_then(|it| it.standbys.get(&standby.copy));
    let has_limped = last.is_some_and(|it| it.is_limping)
        || (cluster.copy_report(standby)).is_some_and(|it| it.is_on_probation);
    has_limped && standby_report(cluster, record, standby).is_none_or(|it| it.seeded.is_none())
}

/// Whether a standby or its replacement has stopped following its owner. A host that only the
/// controllers cannot hear still protects the disk.
pub fn is_out_of_service(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let is_followed = standby_report(cluster, record, standby).is_some_and(|it| it.caught_up);
    !is_followed
        && (cluster.is_known_down(&standby.host)
            || cluster.is_missing(standby)
            || standby_error(cluster, record, standby).is_some())
}

/// Why the standby's host cannot open it. Nobody can then tell what it holds, and it may hold everything.
pub fn why_unreadable<'a>(cluster: &'a Cluster, standby: &CopyLocation) -> Option<&'a str> {
    let copy = cluster.copy_report(standby)?;
    copy.error.as_deref().filter(|_| copy.is_unreadable)
}

/// Whether the standby is known to have a recovery point. Its own report decides, unless the owner's is newer.
pub fn is_seeded(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let report = standby_report(cluster, record, standby);
    let says_owner = report.and_then(|report| report.seeded);
    match cluster
        .host_status(&standby.host)
        .zip(cluster.copy_report(standby))
    {
        Some((own, copy)) if has_point(copy) => {
            own.is_fresh(cluster.now) || says_owner != Some(false)
        }
        Some((own, _)) => {
            let caught_up_at = cluster
                .fleet
                .lags
                .get(&standby.copy)
                .and_then(|lag| lag.caught_up_at);
            // The owner found the standby caught up after the standby's own report. That remains
            // true even if the owner has restarted since, and reports nothing.
            says_owner != Some(false) && caught_up_at >= Some(own.received)
        }
        // A standby gets a high-water mark only once it has a recovery point.
        None => says_owner.unwrap_or_else(|| {
            cluster.high_water_mark(standby).is_some()
                || had_point(cluster, standby) == Some(true)
                || record.inherits_point(standby.copy)
        }),
    }
}

/// Whether the standby is shown as seeding. That includes the moment after it gets its first
/// recovery point, until its owner has had time to report the lag.
pub(crate) fn is_seeding(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let seeded_at = cluster
        .fleet
        .lags
        .get(&standby.copy)
        .filter(|lag| !lag.was_measured)
        .and_then(|lag| lag.seeded_at);
    let is_just_seeded = seeded_at.is_some_and(|at| cluster.now - at < UP_SECONDS);
    !is_seeded(cluster, record, standby)
        || (is_just_seeded && measured_lag(cluster, record, standby).is_none())
}

/// Whether a standby that offers no point is known to be waiting for its first one. That takes evidence:
/// this leader has added the standby, or has been told that it was being seeded.
pub(crate) fn awaits_first_point(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> bool {
    let lag = cluster.fleet.lags.get(&standby.copy);
    let was_seen_seeding = cluster.fleet.seeding.contains_key(&standby.copy)
        || lag.is_some_and(|lag| lag.seeded_at.is_some())
        || standby_report(cluster, record, standby).is_some_and(|it| it.seeded == Some(false));
    // A standby that has a point of its own may still be waiting for its VM's first common point.
    let is_waiting =
        is_seeding(cluster, record, standby) || !lag.is_some_and(|lag| lag.was_measured);
    was_seen_seeding && is_waiting && !has_lost_point(cluster, record, standby)
}

/// Whether the standby had a point, and has none now.
pub(crate) fn has_lost_point(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> bool {
    !is_seeded(cluster, record, standby)
        && (had_point(cluster, standby) == Some(true) || has_reported_since_point(cluster, standby))
}

/// Whether the standby's host made its latest report after the owner had reported a recovery point.
/// An earlier report may lack the point only because the first seeding had not ended yet.
fn has_reported_since_point(cluster: &Cluster, standby: &CopyLocation) -> bool {
    let lag = cluster.fleet.lags.get(&standby.copy);
    let reported_at = lag.and_then(|lag| lag.point_reported_at);
    reported_at.is_some_and(|at| cluster.has_reported_since(&standby.host, at))
}

/// Whether the owner and the standby have just exchanged roles, and the former owner has yet to
/// report as the new standby. It has a recovery point unless it crashed, and only it can tell.
pub fn awaits_successor(cluster: &Cluster, record: &DiskRecord) -> bool {
    record.standby.as_ref().is_some_and(|standby| {
        let since = cluster
            .fleet
            .lags
            .get(&standby.location.copy)
            .and_then(|lag| lag.inherited_at);
        since.is_some_and(|since| cluster.now - since < SUCCESSOR_SECONDS)
            && cluster.is_up(&standby.location.host)
            && cluster.copy_report(&standby.location).is_none()
    })
}

fn had_point(cluster: &Cluster, standby: &CopyLocation) -> Option<bool> {
    let known = cluster
        .fleet
        .lags
        .get(&standby.copy)
        .and_then(|lag| lag.had_point);
    known.or(cluster.stored_high_water_mark(standby).map(|_| true))
}

/// Whether both hosts are up, the owner has recently reported the standby as caught up, and the lag
/// is below the level of the alert.
pub(crate) fn is_caught_up(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    cluster
        .host_status(&record.owner.host)
        .is_some_and(|owner| owner.is_fresh(cluster.now))
        && standby_report(cluster, record, standby).is_some_and(|report| report.caught_up)
        && cluster.is_up(&standby.host)
        && measured_lag(cluster, record, standby).is_some_and(|lag| lag < LAG_SECONDS_MAX)
}

/// How much the standby lacks, if its owner has counted that.
pub(crate) fn bytes_lacking(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> Option<u64> {
    let report = standby_report(cluster, record, standby)?;
    (report.seeded == Some(true) || report.bytes_remaining > 0).then_some(report.bytes_remaining)
}

/// How much the record's standby lacks, if an evacuation may hand the disk over to it. The owner's
/// image must be able to take the standby's place, so that the disk stays protected.
///
/// A disk that needs a common point is copied instead. Its VM would have no such point from the first
/// promotion until shortly after the last.
pub(crate) fn promotable_standby_lacks(cluster: &Cluster, record: &DiskRecord) -> Option<u64> {
    (!record.needs_common_point()).then_some(())?;
    let standby = &record.standby.as_ref()?.location;
    let report = standby_report(cluster, record, standby)?;
    let owner = cluster.copy_report(&record.owner)?;
    let may_lack = (owner.allocated_bytes / PROMOTABLE_LACK_DIVISOR).max(PROMOTABLE_LACK_BYTES_MIN);
    let is_near = report.caught_up || report.bytes_remaining <= may_lack;
    // A stream that was broken by a restart of the standby's agent is about to be opened again. Its
    // error may then be reported for a moment longer, although the standby has caught up.
    let is_back = (cluster.copy_report(standby)).is_some_and(|own| {
        own.error.is_none()
            && drive_problem(cluster, standby).is_none()
            && (report.caught_up || own.open_id != report.open_id)
    });
    let is_sound = report.seeded == Some(true)
        && is_seeded(cluster, record, standby)
        && (is_back || standby_error(cluster, record, standby).is_none())
        && !record.differs(standby.copy)
        && !is_nearly_full(cluster, standby);
    let can_succeed = match owner.fault() {
        // Such an image cannot be copied, so a promotion is the only way off its drive.
        Some((FaultKind::BadSector, _)) => true,
        Some(_) => false,
        None => owner.imported_path.is_none() && !is_nearly_full(cluster, &record.owner),
    };
    let has_left = (record.moving.as_ref()).is_some_and(|job| job.has_left_standby);
    (is_near && is_sound && can_succeed && !has_left).then_some(report.bytes_remaining)
}

/// An upper bound on the standby's lag in seconds, if it has a recovery point and some measurement
/// is still valid for it.
pub fn measured_lag(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> Option<f64> {
    // The standby may have gone back since it was measured. Only its own host can tell, because an idle stream is
    // caught up until it has timed out.
    cluster.host_status(&standby.host)?;
    let own = cluster.copy_report(standby);
    let own = own.map(|copy| ReportedPosition {
        open_id: copy.open_id,
        durable: copy.durable,
    });
    let seconds = cluster
        .fleet
        .lags
        .get(&standby.copy)?
        .seconds(cluster.now, own)?;
    is_seeded(cluster, record, standby).then_some(seconds)
}

/// Whether the owner reports a low lag, and the standby's host still has time to confirm that
/// in its first report to this leader.
pub(crate) fn awaits_confirmation(
    cluster: &Cluster,
    record: &DiskRecord,
    standby: &CopyLocation,
) -> bool {
    cluster.host_status(&standby.host).is_none()
        && !cluster.is_known_down(&standby.host)
        && standby_report(cluster, record, standby)
            .is_some_and(|it| it.lag_seconds.is_some_and(|lag| lag <= LAG_SECONDS_MAX))
}

/// Whether this leader has had reports from the hosts that can tell it the lag of the record's
/// standby. That is the owner, and the standby's host too if the owner has no valid measurement.
///
/// A measurement from before the election is as old as the election was long. If it is too old to
/// show that the standby is current, an owner that is still connecting gets time to make a new one.
pub fn is_lag_reported(cluster: &Cluster, record: &DiskRecord) -> bool {
    let has_reported = |location: &CopyLocation| {
        cluster.has_reported_since(&location.host, cluster.fleet.listening_since)
    };
    has_reported(&record.owner)
        && record.standby.as_ref().is_none_or(|standby| {
            let lag = measured_lag(cluster, record, &standby.location);
            lag.is_some_and(|lag| lag <= LAG_SECONDS_MAX)
                || ((lag.is_some() || has_reported(&standby.location))
                    && !is_connecting(cluster, record, &standby.location))
        })
}

/// Whether the owner has just started or just won the disk, and has neither reached the standby nor
/// failed to.
fn is_connecting(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    match standby_report(cluster, record, standby) {
        Some(report) => {
            report.lag_seconds.is_none() && report.error.is_none() && report.seeded != Some(false)
        }
        None => !cluster.is_owner_lost(record),
    }
}

/// Whether the standby is known to have a recovery point, and the registry does not say so yet.
pub fn has_unrecorded_point(cluster: &Cluster, standby: &CopyLocation) -> bool {
    cluster.stored_high_water_mark(standby).is_none()
        && cluster.high_water_mark(standby) > Some(Position::default())
}

/// When the standby's recovery point was taken, by its owner's wall clock.
pub fn point_taken_at(cluster: &Cluster, standby: &CopyLocation) -> Option<Timestamp> {
    cluster
        .copy_report(standby)?
        .point_taken_at
        .map(clock::from_unix_millis)
}
