//! Says which disks are due for an off-site backup, and alerts on those that are overdue.
//!
//! Both follow from the registry alone, so the alert fires even if nothing serves the schedule. For example, `db` is to be
//! backed up every six hours, and its last backup began at 06:00. It is due at 12:00, and overdue at 18:00.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{AlertKind, ArchiveId, ArchivedBackup, BackupSubject, DueBackups, SetSchedule};
use tidewater_cluster::store::{Period, RegistryUpdate, ScheduleEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{BackupState, DiskName, DiskRecord, Epoch};

use crate::firing::Firing;

/// If more of an archive's disks than this are overdue, they share one alert. The limits here are judgements.
const DISKS_LISTED_MAX: usize = 20;
/// These keep the registry's entries, and each check, small.
const VMS_MAX: usize = 1000;
const ARCHIVES_MAX: usize = 16;
const EVERY_SECONDS_MAX: u64 = 366 * 24 * 3600;

/// Decides the update that stores `request`. It is empty if the registry has that already.
pub fn set(
    cluster: &Cluster,
    archive: ArchiveId,
    request: &SetSchedule,
) -> ApiResult<RegistryUpdate> {
    if request
        .every_seconds
        .is_some_and(|it| !(1..=EVERY_SECONDS_MAX).contains(&it))
    {
        return Err(ApiError::invalid(
            "the time between backups must be from a second to a year",
        ));
    }
    let stored = cluster.catalog.schedules.get(&archive);
    let before = stored.map_or_else(ScheduleEntry::default, |it| it.value.clone());
    let period = |old: Option<Period>| {
        let since = old.map_or_else(Timestamp::now, |it| it.since);
        (request.every_seconds).map(|every_seconds| Period {
            every_seconds,
            since,
        })
    };
    let mut entry = before.clone();
    if request.vms.is_empty() {
        entry.all = period(entry.all);
    }
    for vm in &request.vms {
        vm.parse::<DiskName>().map_err(ApiError::invalid)?;
        let old = entry.vms.remove(vm);
        entry.vms.extend(period(old).map(|it| (vm.clone(), it)));
    }
    let (update, id) = (cluster.new_update(), &archive);
    if entry == before && request.every_seconds.is_none() {
        Err(ApiError::not_found(format!(
            "the archive {archive} has no such schedule"
        )))
    } else if entry == before {
        Ok(update)
    } else if entry == ScheduleEntry::default() {
        Ok(update.expect(id, stored).delete::<ScheduleEntry>(id))
    } else if entry.vms.len() > VMS_MAX
        || (stored.is_none() && cluster.catalog.schedules.len() >= ARCHIVES_MAX)
    {
        Err(ApiError::conflict(format!(
            "a cluster has schedules for at most {ARCHIVES_MAX} archives, each with at most {VMS_MAX} VMs by name"
        )))
    } else {
        Ok(update.replace(id, stored, &entry))
    }
}

/// The schedules of `archive`, and the disks and VMs that are due for a backup to it.
pub fn due(cluster: &Cluster, archive: ArchiveId) -> DueBackups {
    let now = Timestamp::now();
    let Some(entry) = cluster.catalog.schedules.get(&archive) else {
        return DueBackups {
            now: Some(now),
            ..DueBackups::default()
        };
    };
    let due = scheduled(cluster, archive).filter(|(record, period)| {
        last_backup(record, archive, *period, now)
            .is_none_or(|at| now.duration_since(at) >= every(*period))
    });
    let subjects = due.map(|(record, _)| {
        record.vm.clone().map_or_else(
            || BackupSubject::Disk(record.name.clone()),
            BackupSubject::Vm,
        )
    });
    DueBackups {
        all: entry.all.map(|it| it.every_seconds),
        vms: (entry
            .vms
            .iter()
            .map(|(vm, it)| (vm.clone(), it.every_seconds)))
        .collect(),
        due: Vec::from_iter(BTreeSet::from_iter(subjects)),
        now: Some(now),
    }
}

/// Alerts on the disks that have missed a whole period, and on the VMs that a schedule names and that have no disk.
pub(crate) fn check(cluster: &Cluster, firing: &mut Firing) {
    let (now, mut shared) = (Timestamp::now(), Vec::new());
    for (&archive, entry) in cluster.catalog.schedules.iter() {
        let mut empty = entry.vms.iter().filter(|(vm, period)| {
            now.duration_since(period.since) > every(**period)
                && cluster.catalog.of_vm(vm).next().is_none()
        });
        if let Some((vm, _)) = empty.next() {
            let others = match empty.count() {
                0 => String::new(),
                count => format!(", or those of {count} more VMs"),
            };
            shared.push(format!(
                "no disk has the label {vm}{others}, so the schedule of the archive {archive} backs nothing of it up. \
                 Run `tidewater disk set DISK --vm {vm}`, or `tidewater archive unschedule {archive} --vm {vm}`"
            ));
        }
        let is_overdue = |(record, period): &(&DiskRecord, Period)| {
            let created_at = clock::from_unix_millis((record.id.as_u128() >> 80) as u64);
            let since =
                last_backup(record, archive, *period, now).unwrap_or(period.since.max(created_at));
            now.duration_since(since) > 2 * every(*period)
        };
        let overdue = Vec::from_iter(scheduled(cluster, archive).filter(is_overdue));
        let advice = format!(
            "overdue for a backup to the archive {archive}. See whether `tidewater archive serve` runs, and what it logs. \
             `tidewater archive unschedule {archive}` ends a schedule"
        );
        if overdue.len() > DISKS_LISTED_MAX {
            shared.push(format!("{} disks are {advice}", overdue.len()));
            continue;
        }
        for (record, _) in overdue {
            let key = (AlertKind::BackupOverdue, Some(record.name.clone()), None);
            firing
                .messages
                .insert(key, format!("{} is {advice}", record.name));
        }
    }
    if !shared.is_empty() {
        firing.about_host(AlertKind::BackupOverdue, None, shared.join(". "));
    }
}

/// The disks that the archive's schedules cover, each with the shortest of its periods.
fn scheduled<'a>(
    cluster: &'a Cluster,
    archive: ArchiveId,
) -> impl Iterator<Item = (&'a DiskRecord, Period)> {
    let catalog = cluster.catalog;
    catalog
        .schedules
        .get(&archive)
        .into_iter()
        .flat_map(move |entry| {
            let all = entry
                .all
                .iter()
                .flat_map(|_| catalog.records(&catalog.index.live));
            let named =
                (entry.vms.keys().filter(|_| entry.all.is_none())).flat_map(|vm| catalog.of_vm(vm));
            all.chain(named)
                .filter(|it| it.epoch > Epoch::UNINITIALIZED)
                .filter_map(|record| {
                    let own = record.vm.as_ref().and_then(|vm| entry.vms.get(vm));
                    let period = own
                        .into_iter()
                        .chain(&entry.all)
                        .min_by_key(|it| it.every_seconds)?;
                    Some((&record.value, *period))
                })
        })
}

/// A time that is a whole period ahead is from a wrong clock, and must not put further backups off.
fn last_backup(
    record: &DiskRecord,
    archive: ArchiveId,
    period: Period,
    now: Timestamp,
) -> Option<Timestamp> {
    (record
        .backups
        .iter()
        .filter(|it| it.state == BackupState::Ended))
    .filter_map(|it| ArchivedBackup::named(&it.name))
    .filter(|it| it.archive == archive && it.at.duration_since(now) < every(period))
    .map(|it| it.at)
    .max()
}

fn every(period: Period) -> SignedDuration {
    SignedDuration::from_secs(period.every_seconds.cast_signed())
}
