//! Builds a host's [`Ledger`] from its last report and from the records that name it.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::agent::CopyReport;
use tidewater_api::drives::{FillLimit, Placement};
use tidewater_cluster::fleet::HostStatus;
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{Cluster, clock, has_drives, is_drive_cordoned, reported_drives};
use tidewater_ownership::{CopyId, CopyLocation, DiskRecord, Epoch, HostName, Origin, Role};
use tidewater_planner::{DriveKey, Holding, Ledger, Need};
use tidewater_space::{Account, Margins};

use super::stale::{Fate, fate};
use crate::facts::snapshots::awaited_by;
use crate::health;

/// How long both ends of a move may take to report its handoff. It is a judgement.
const SETTLING_SECONDS: u64 = 3;

/// The ledger of `host`. It has no drive if the host has not reported.
pub(crate) fn ledger(cluster: &Cluster, host: &HostName) -> Ledger {
    let mut ledger = ledger_without_relocations(cluster, host);
    super::emptying::enter_relocations(cluster, host, &mut ledger);
    ledger
}

pub(super) fn ledger_without_relocations(cluster: &Cluster, host: &HostName) -> Ledger {
    let mut ledger = Ledger::new(
        reported_accounts(cluster, host),
        cluster.space_policy.fill_max,
    );
    let drives = reported_drives(cluster, host).iter();
    ledger.file_bytes_max = drives
        .filter_map(|it| Some((it.id, it.file_bytes_max?)))
        .collect();
    for record in records_in_flux(cluster, host) {
        enter_old_images(cluster, host, record, &mut ledger);
        enter_need(cluster, host, record, &mut ledger);
    }
    for (drive, account) in &mut ledger.drives {
        if drive.is_some_and(|id| is_drive_cordoned(cluster, host, id))
            || health::is_drive_avoided(cluster, host, *drive)
        {
            *account = account.closed();
        }
    }
    ledger
}

pub(crate) fn records_in_flux<'a>(
    cluster: &Cluster<'a>,
    host: &HostName,
) -> impl Iterator<Item = &'a Versioned<DiskRecord>> + use<'a> {
    let catalog = cluster.catalog;
    (catalog.index.loads.in_flux(host)).filter_map(|id| catalog.disks.get(id))
}

/// Whether `host` is unheard, or has a drive that could take an image of `data_bytes` as it is now. This is a
/// quick first guess, which ignores promises.
pub fn has_plenty(cluster: &Cluster, host: &HostName, data_bytes: u64) -> bool {
    let fits = |it: &Account| {
        it.room_bytes(cluster.space_policy.fill_max) >= tidewater_space::copy_bytes(data_bytes)
    };
    cluster.host_status(host).is_none() || reported_accounts(cluster, host).values().any(fits)
}

/// How much the copy `at` could write before its drive has only the reserve and the headroom left, once its stale copies
/// have given way, if that is known.
pub(crate) fn spare_bytes(cluster: &Cluster, at: &CopyLocation) -> Option<u64> {
    let accounts = ledger(cluster, &at.host).drives;
    let account = accounts.get(&cluster.copy_report(at)?.drive)?;
    let kept_bytes = account.used_bytes.saturating_add(account.reserved_bytes);
    Some((account.capacity_bytes + account.reclaimable_bytes).saturating_sub(kept_bytes))
}

/// The accounts of the drives that take new copies, with nothing promised and nothing reclaimable.
fn reported_accounts(cluster: &Cluster, host: &HostName) -> BTreeMap<DriveKey, Account> {
    let Some(status) = cluster.host_status(host) else {
        return BTreeMap::new();
    };
    if status.drives.is_empty() {
        return [account(
            status,
            None,
            status.capacity_bytes,
            status.free_bytes,
        )]
        .into();
    }
    let entry = cluster.catalog.hosts.get(host);
    let is_retired = |id| entry.is_some_and(|entry| entry.drives.retired.contains(&id));
    (status.drives.iter())
        .filter(|it| {
            it.problem.is_none() && it.capacity_bytes > 0 && !it.id.is_some_and(is_retired)
        })
        .map(|it| account(status, it.id, it.capacity_bytes, it.free_bytes))
        .collect()
}

fn account(
    status: &HostStatus,
    drive: DriveKey,
    capacity_bytes: u64,
    free_bytes: u64,
) -> (DriveKey, Account) {
    let (reserved_bytes, held_bytes) = match status.space.iter().find(|it| it.drive == drive) {
        Some(space) => (space.reserved_bytes, space.held_bytes),
        // An agent of version 9 does not say. Its reserve counts as used, and it leaves about as much again.
        None => (Margins::new(capacity_bytes, None).reserved_bytes(), 0),
    };
    let account = Account {
        capacity_bytes,
        used_bytes: capacity_bytes.saturating_sub(free_bytes.saturating_add(held_bytes)),
        reserved_bytes,
        ..Account::default()
    };
    (drive, account)
}

/// The report of the copy at `location`, if that copy is open.
fn open_copy<'a>(cluster: &'a Cluster, location: &CopyLocation) -> Option<&'a CopyReport> {
    (cluster.copy_report(location)).filter(|it| !it.is_unreadable && !cluster.is_missing(location))
}

/// The space of the stale copies on `host` that is not reclaimable yet, and soon will be. That goes for copies which
/// have just been left, and for those of a host that `is_rebooting` or has yet to open them.
pub(crate) fn freeing_bytes(cluster: &Cluster, host: &HostName, is_rebooting: bool) -> u64 {
    let freeing = records_in_flux(cluster, host).flat_map(|record| {
        let here = record
            .retired
            .iter()
            .filter(|it| it.location.host == *host && it.is_expendable());
        here.filter_map(|retired| {
            let copy = cluster.copy_report(&retired.location)?;
            if copy.is_unreadable {
                return copy
                    .error
                    .is_none()
                    .then(|| freed_bytes(data_bytes(cluster, record)));
            }
            let is_recent = clock::unix_seconds().abs_diff(retired.since) <= SETTLING_SECONDS;
            let is_pending = fate(cluster, record, retired, copy) == Fate::MaySeed;
            (is_pending && (is_recent || is_rebooting)).then(|| freed_bytes(copy.space_bytes()))
        })
    });
    freeing.fold(0, u64::saturating_add)
}

/// What the discard of a stale copy frees, if its image takes `bytes`. One with an empty image never gives way.
pub(crate) fn freed_bytes(bytes: u64) -> u64 {
    match bytes {
        0 => 0,
        _ => bytes.saturating_add(tidewater_space::stale_files_bytes(bytes)),
    }
}

fn enter_old_images(cluster: &Cluster, host: &HostName, record: &DiskRecord, ledger: &mut Ledger) {
    for retired in record.retired.iter().filter(|it| it.location.host == *host) {
        let Some(copy) = open_copy(cluster, &retired.location) else {
            continue;
        };
        let mut holding = Holding {
            drive: copy.drive,
            bytes: copy.space_bytes(),
            is_fixed: false,
        };
        match (
            fate(cluster, record, retired, copy),
            ledger.drives.get_mut(&copy.drive),
        ) {
            (Fate::Stays, _) | (_, None) => continue,
            (Fate::MaySeed, _) => {}
            (Fate::MayGiveWay | Fate::Goes, Some(account)) => {
                let bytes = freed_bytes(std::mem::take(&mut holding.bytes));
                account.reclaimable_bytes = account.reclaimable_bytes.saturating_add(bytes);
            }
        }
        ledger.holdings.insert(record.id, holding);
    }
}

fn enter_need(cluster: &Cluster, host: &HostName, record: &DiskRecord, ledger: &mut Ledger) {
    let Some((location, role)) = live_copy_on(record, host) else {
        if (record.moving.as_ref()).is_some_and(|job| job.to.host == *host) {
            let data_bytes = data_bytes(cluster, record);
            ledger.promise(
                record.id,
                Need {
                    data_bytes,
                    size_bytes: record.size_bytes,
                    is_active: false,
                },
            );
        }
        return;
    };
    let copy = open_copy(cluster, location);
    let data_bytes = match role {
        Role::Owner if record.epoch == Epoch::UNINITIALIZED => first_bytes(cluster, record),
        // The report is from before the handoff, and may lack much of what has arrived.
        Role::Owner if copy.is_none_or(|it| it.epochs.won == Epoch::UNINITIALIZED) => {
            let former = record.retired.iter().max_by_key(|old| old.owned);
            let former = former.filter(|_| !cluster.is_missing(location));
            (former.and_then(|old| cluster.copy_report(&old.location)))
                .map_or(0, CopyReport::space_bytes)
        }
        Role::Owner => 0,
        Role::Standby if let Some(copy) = copy.filter(|it| it.point_taken_at.is_some()) => {
            match awaited_by(cluster, record, location).next() {
                Some(_) => {
                    (copy.allocated_bytes).saturating_add(cluster.snapshot_bytes(&record.owner))
                }
                None => 0,
            }
        }
        _ => data_bytes(cluster, record),
    };
    let snapshot_bytes = copy.map_or(0, |it| it.snapshots.bytes);
    let data_bytes = data_bytes.max(thick_bytes(record).saturating_add(snapshot_bytes));
    let own = copy
        .map(|copy| (copy.drive, copy.space_bytes()))
        .or_else(|| {
            let status = cluster.host_status(host)?;
            let drive = status.filled_drives.get(&record.id).copied();
            let filling = cluster
                .filling(record)
                .filter(|_| drive.is_some() || status.drives.is_empty())?;
            Some((drive, filling.bytes_copied))
        });
    // A copy that exists and is not open has its space already.
    let is_closed = (cluster.copy_report(location)).is_some_and(|it| it.is_unreadable);
    if is_closed || data_bytes <= own.map_or(0, |(_, bytes)| bytes) {
        return;
    }
    if let Some((drive, bytes)) = own {
        ledger.holdings.insert(
            record.id,
            Holding {
                drive,
                bytes,
                is_fixed: true,
            },
        );
    }
    ledger.promise(
        record.id,
        Need {
            data_bytes,
            size_bytes: record.size_bytes,
            is_active: true,
        },
    );
}

/// The disk's live copy on `host`. One that is being rebuilt goes before the lost owner beside it.
pub(super) fn live_copy_on<'a>(
    record: &'a DiskRecord,
    host: &HostName,
) -> Option<(&'a CopyLocation, Role)> {
    let here = record
        .copies()
        .filter(|(location, _)| location.host == *host);
    here.filter(|(_, role)| !matches!(role, Role::Retired | Role::Discarded))
        .last()
}

/// The disk's size if it is thick, and otherwise zero.
pub fn thick_bytes(record: &DiskRecord) -> u64 {
    match record.provisioning.is_thick() {
        true => record.size_bytes,
        false => 0,
    }
}

/// The space that the image and the snapshots of a further copy of the disk would take.
pub(crate) fn data_bytes(cluster: &Cluster, record: &DiskRecord) -> u64 {
    // An owner that is being rebuilt reports no size.
    let sources = record
        .standby_locations()
        .filter(|_| record.rebuilding.is_some());
    let sizes = sources.chain([&record.owner]).map(|at| {
        let (image, snapshots) =
            (cluster.copy_report(at)).map_or((0, 0), |it| (it.allocated_bytes, it.snapshots.bytes));
        image.max(thick_bytes(record)).saturating_add(snapshots)
    });
    sizes.max().unwrap_or(0)
}

/// The space that a further copy of the disk would take in all.
pub fn copy_bytes(cluster: &Cluster, record: &DiskRecord) -> u64 {
    tidewater_space::copy_bytes(data_bytes(cluster, record))
}

/// The space that the image of a disk which is being created will take, as far as that is known.
fn first_bytes(cluster: &Cluster, record: &DiskRecord) -> u64 {
    let template = match &record.origin {
        Origin::Upload { data_bytes } => return *data_bytes,
        Origin::Template { disk, .. } => cluster.catalog.disks.get(disk),
        _ => None,
    };
    let counted = cluster
        .filling(record)
        .map_or(0, |it| it.bytes_copied.saturating_add(it.bytes_remaining));
    let source = match record.origin {
        Origin::Recovery { from } | Origin::CommonPoint { from, .. } => Some(CopyLocation {
            host: record.owner.host.clone(),
            copy: from,
        }),
        _ => template.map(|it| it.owner.clone()),
    };
    // A snapshot may have data that the image has since lost.
    let is_of_snapshot = matches!(
        record.origin,
        Origin::Template {
            snapshot: Some(_),
            ..
        }
    );
    counted.max(source.map_or(0, |at| match is_of_snapshot {
        true => cluster.bytes_of_data(&at).min(record.size_bytes),
        false => cluster.bytes_of_image(&at),
    }))
}

/// The ledger of `host` without the copies whose owners are down. A host's death is what calls for a recovery, and its
/// moves send nothing.
pub(super) fn ledger_without_stalled(cluster: &Cluster, host: &HostName) -> Ledger {
    let mut ledger = ledger(cluster, host);
    let stalled = records_in_flux(cluster, host).filter(|it| cluster.is_known_down(&it.owner.host));
    stalled.for_each(|record| ledger.release(record.id));
    ledger
}

/// The limit on the new disks of `host` whose need nobody knew when they were ordered. Those are imports, recoveries,
/// and the copies of a local template, which may share its blocks. They may take only the room that no other copy was given.
pub fn fill_limit(cluster: &Cluster, host: &HostName) -> Option<FillLimit> {
    let catalog = cluster.catalog;
    let is_unannounced = |record: &&Versioned<DiskRecord>| match &record.origin {
        Origin::Template { disk, snapshot, .. } => {
            snapshot.is_none()
                && !record.provisioning.is_thick()
                && (catalog.disks.get(disk)).is_some_and(|it| it.owner.host == *host)
        }
        Origin::Zeroes | Origin::Upload { .. } => false,
        _ => true,
    };
    let filled =
        records_in_flux(cluster, host).filter(|it| it.epoch == Epoch::UNINITIALIZED && !it.deleted);
    let disks = BTreeSet::from_iter(filled.filter(is_unannounced).map(|it| it.id));
    let status = cluster.host_status(host).filter(|_| !disks.is_empty())?;
    let mut ledger = ledger_without_stalled(cluster, host);
    disks.iter().for_each(|disk| ledger.release(*disk));
    let floor = |(drive, account): (DriveKey, Account)| {
        let reported = status.drives.iter().find(|it| it.id == drive);
        let free_bytes = reported.map_or(status.free_bytes, |it| it.free_bytes);
        (
            drive,
            free_bytes.saturating_sub(account.opened().room_bytes(ledger.fill_max)),
        )
    };
    let free_bytes_min = ledger.accounts().into_iter().map(floor).collect();
    Some(FillLimit {
        disks,
        free_bytes_min,
    })
}

/// Chooses a drive for each copy with data that `host` has yet to make, so that queued moves still fit too.
pub(crate) fn placements(cluster: &Cluster, host: &HostName) -> BTreeMap<CopyId, Placement> {
    if !has_drives(cluster, host) {
        return BTreeMap::new();
    }
    let ledger = ledger(cluster, host);
    let placed = ledger.assign().into_iter().filter_map(|(disk, drive)| {
        let (location, _) = live_copy_on(cluster.catalog.disks.get(&disk)?, host)?;
        let (drive, bytes) = (drive?, ledger.need(disk)?.data_bytes);
        Some((location.copy, Placement { drive, bytes }))
    });
    placed.collect()
}
