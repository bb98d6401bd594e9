//! What the records and the reports say about a VM that is protected as a unit.
//!
//! A *unit* is the disks that list each other in [`DiskRecord::protected_with`].

use std::collections::BTreeMap;

use tidewater_api::agent::CopyState;
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{Cluster, reported_copies};
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, HostName, Retired, Role};

use super::proofs;
use super::standbys::{is_caught_up, is_out_of_service, is_seeding, standby_error, standby_report};

/// The records of the unit that `record` belongs to, including its own. A disk that has left the unit is
/// not among them, even if `record` still lists it.
pub fn unit<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a Versioned<DiskRecord>> {
    let listed = cluster.catalog.records(&record.protected_with);
    listed.filter(|member| member.vm == record.vm && member.protected_with.contains(&record.id))
}

/// The one host on which the standbys of `records` belong. That is where most of their replacements are being seeded,
/// or else where most of them are.
pub fn standbys_host<'a>(
    records: impl Iterator<Item = &'a Versioned<DiskRecord>>,
) -> Option<&'a HostName> {
    let mut counts = BTreeMap::<&HostName, (usize, usize)>::new();
    for record in records {
        match (record.active_replacement(), &record.standby) {
            (Some(new), _) => counts.entry(&new.host).or_default().0 += 1,
            (None, Some(standby)) => counts.entry(&standby.location.host).or_default().1 += 1,
            (None, None) => {}
        }
    }
    Some(counts.into_iter().max_by_key(|(_, count)| *count)?.0)
}

/// The copies on `host` that are standbys of the record's unit, if every disk of the unit has one there.
pub fn standbys_on(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> Option<Vec<CopyId>> {
    let standby = |member: &Versioned<DiskRecord>| {
        let location = member.standby_locations().find(|at| at.host == *host)?;
        (!cluster.is_missing(location)).then_some(location.copy)
    };
    unit(cluster, record).map(standby).collect()
}

/// Whether the standby needs a point in common with others, and is known to have none. Nothing is known
/// while its host has not reported it, or has not opened it yet.
pub fn lacks_common_point(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    record.needs_common_point()
        && (reports_common_point(cluster, standby) == Some(false)
            || standbys_on(cluster, record, &standby.host).is_none())
}

/// Whether the standby `old` may be replaced by one that has no common point, because its host has opened it and
/// found no part of one. Silence says nothing: a host keeps its point while the unit gains a disk, or has one promoted.
pub(crate) fn has_no_point_to_lose(
    cluster: &Cluster,
    record: &DiskRecord,
    old: &CopyLocation,
) -> bool {
    record.needs_common_point()
        && (cluster.copy_report(old))
            .is_some_and(|copy| !copy.is_unreadable && copy.common_point_taken_at.is_none())
}

/// Whether `host` has been down for all of `--replace-standby-after`, so that its common points are not waited for.
pub(crate) fn is_given_up(cluster: &Cluster, host: &HostName) -> bool {
    cluster.is_known_down(host)
        && (cluster.replace_standby_after)
            .is_some_and(|delay| cluster.seconds_silent(host) >= delay.as_secs_f64())
}

/// Whether the former owner `retired` may have pins that its VM still needs, because the disk's standby has no
/// part in a common point. Such a copy neither expires nor seeds another.
pub(super) fn may_hold_last_common_point(
    cluster: &Cluster,
    record: &DiskRecord,
    retired: &Retired,
) -> bool {
    let has_newer_point = |standby: &CopyLocation| {
        !lacks_common_point(cluster, record, standby)
            && reports_common_point(cluster, standby) == Some(true)
    };
    record.needs_common_point()
        && retired.owned.is_some()
        && !cluster.is_missing(&retired.location)
        && reports_common_point(cluster, &retired.location) != Some(false)
        && (record.standby.as_ref()).is_some_and(|it| !has_newer_point(&it.location))
}

/// Whether the standby's host says that it has a common point, or `None` if that host cannot tell yet.
///
/// A host that has just started lists the copies that it has found before it has opened them. Such a
/// report says nothing about what a copy holds.
fn reports_common_point(cluster: &Cluster, standby: &CopyLocation) -> Option<bool> {
    let copy = cluster.copy_report(standby)?;
    let is_unopened = copy.state == CopyState::Closed && copy.is_unreadable;
    (!is_unopened).then_some(copy.common_point_taken_at.is_some())
}

/// The copies that have a part in a common point of which the record knows nothing, because the registry has gone back
/// to before the VM's protection, or to before its standbys moved.
pub fn forgotten_holders<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a CopyLocation> {
    reported_copies(cluster, record.id)
        .filter(move |(at, copy)| {
            record.provisional.is_some()
                && (!record.needs_common_point() || record.role(at.copy).is_none())
                && copy.common_point_taken_at.is_some()
                && record.role(at.copy) != Some(Role::Discarded)
                && proofs::is_genuine(cluster, record, at)
        })
        .map(|(at, _)| at)
}

/// The command that recovers the record's VM from its common point, unless the disk is known to have no part in one.
pub fn vm_recovery_command(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let vm = record.vm.as_ref()?;
    let host = hosts_with_part(cluster, record).next()?;
    let is_whole = (cluster.catalog.of_vm(vm))
        .all(|member| hosts_with_part(cluster, member).any(|it| it == host));
    let partial = if is_whole { "" } else { " --partial" };
    Some(format!("tidewater vm recover {vm} --as NEW{partial}"))
}

/// The hosts on which the disk may have a part in a common point.
fn hosts_with_part<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a HostName> {
    let known = record.copies().filter(|(at, role)| {
        record.needs_common_point()
            && reports_common_point(cluster, at).unwrap_or(*role == Role::Standby)
            && *role != Role::Discarded
    });
    let holders = known
        .map(|(at, _)| at)
        .chain(forgotten_holders(cluster, record));
    holders.map(|at| &at.host)
}

/// Whether some standby of the unit is still being seeded, so that no common point can be expected yet.
pub(crate) fn is_unit_seeding(cluster: &Cluster, record: &DiskRecord) -> bool {
    unit(cluster, record).any(|member| {
        let mut standbys = member.standby_locations();
        standbys.any(|standby| is_seeding(cluster, member, standby))
    })
}

/// Whether `replacement` durably has a newer point than the record's standby, which is behind
/// too. Neither ever catches up while their guest outruns the link.
///
/// In a unit, the lags are those of the common points, and all its disks must be ready at once. So it is enough for
/// the stream of a quieter disk to be caught up, since its two standbys take turns at being ahead.
fn has_overtaken_standby(
    cluster: &Cluster,
    record: &DiskRecord,
    replacement: &CopyLocation,
) -> bool {
    let Some(standby) = (record.standby.as_ref()).filter(|it| it.in_sync_from.is_none()) else {
        return false;
    };
    let old = &standby.location;
    let reports = [old, replacement].map(|copy| standby_report(cluster, record, copy));
    let [Some(old_report), Some(report)] = reports else {
        return false;
    };
    let owner = cluster.host_status(&record.owner.host);
    let old_marks = [cluster.high_water_mark(old), Some(old_report.durable)];
    let is_level = record.needs_common_point() && report.caught_up;
    owner.is_some_and(|owner| owner.is_fresh(cluster.now))
        && cluster.is_up(&replacement.host)
        && !is_caught_up(cluster, record, old)
        && (report.lag_seconds)
            .is_some_and(|lag| old_report.lag_seconds.is_none_or(|old| lag < old))
        && !is_seeding(cluster, record, replacement)
        && standby_error(cluster, record, replacement).is_none()
        && (is_level || old_marks.iter().all(|mark| *mark <= Some(report.durable)))
}

/// Whether the disks of the record's unit are on several hosts, so that they get no new common point.
pub(crate) fn is_unit_apart(cluster: &Cluster, record: &DiskRecord) -> bool {
    unit(cluster, record).any(|member| member.owner.host != record.owner.host)
}

/// Whether `replacement` can take the place of the record's standby, without protecting less.
///
/// In a unit, a standby's lag is that of the common point. So a replacement counts as caught up only once
/// the new host has such a point. That host must have reported the point too, because its report decides
/// what is shown afterwards. There is no need to wait for that if the old host is known to have none either.
/// Only its own copies tell that, because it keeps its point while the unit gains a disk.
///
/// A unit that is apart would wait for ever. It does without the point once its old host has been down for
/// `--replace-standby-after`, unless a move is about to bring it together. It also waits while one of its disks
/// is not served, because the point may then be all that is left of the VM at one instant.
pub(crate) fn may_replace_standby(
    cluster: &Cluster,
    record: &DiskRecord,
    replacement: &CopyLocation,
) -> bool {
    if record.differs(replacement.copy) {
        return false;
    }
    let has_none_to_lose = record.standby.as_ref().is_some_and(|standby| {
        let old = &standby.location;
        let runs_apart = || {
            is_unit_apart(cluster, record)
                && unit(cluster, record).all(|it| {
                    cluster.is_serving(it)
                        && (it.foreground_move()).is_none_or(|job| it.is_promotion(job) || job.held)
                })
        };
        has_no_point_to_lose(cluster, record, old)
            || (is_given_up(cluster, &old.host)
                && is_out_of_service(cluster, record, old)
                && runs_apart())
    });
    let has_needed_point =
        !record.needs_common_point() || reports_common_point(cluster, replacement) == Some(true);
    let is_as_good = is_caught_up(cluster, record, replacement)
        || has_overtaken_standby(cluster, record, replacement);
    (has_needed_point && is_as_good)
        || (has_none_to_lose
            && cluster.is_up(&replacement.host)
            && cluster.is_up(&record.owner.host)
            && standby_report(cluster, record, replacement).is_some_and(|report| report.caught_up))
}
