//! Decides on snapshots, and shows them. [`tidewater_ownership::Snapshots`] has the states that one goes through.
//!
//! Invariant: the disks of one snapshot list it, confirm it and lose it in one transaction each.
//!
//! Say that the leader dies while a VM's host takes a snapshot of its two disks. Both records list that as pending, which
//! no operator sees. A retry replaces it with a new attempt, or else it expires, and the host then releases it.

use std::collections::BTreeMap;

use tidewater_api::{
    BackupSubject, NamedSnapshot, Snapshot as Shown, SnapshotDisk, snapshot_export,
};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{
    Change, CopyLocation, DiskRecord, HostName, Origin, Snapshot, SnapshotChange, SnapshotId,
};
use tidewater_registry::Transaction;
use tidewater_version::Version;

use crate::disks::{revise, revise_within};
use crate::facts::snapshots::{copies, holders, may_hold_last_snapshot, report};
use crate::{checks, views};

/// A snapshot that is still pending after this long is dropped. It is a judgement, which allows for a slow drive.
pub(crate) const PENDING_SECONDS_MAX: u64 = 300;
/// How much the records of one VM may say of snapshots. A handover and a failover store them all in one transaction.
const VM_BYTES_MAX: usize = Transaction::BYTES_MAX / 2;

/// The update that lists the snapshot `id` as pending in each of `records`.
pub fn begin(
    cluster: &Cluster,
    records: &[DiskRecord],
    request: &NamedSnapshot,
    id: SnapshotId,
) -> ApiResult<RegistryUpdate> {
    expect_room_in(cluster, records[0].vm.as_deref(), None)?;
    let begin = SnapshotChange::Begin {
        id,
        name: request.name.clone(),
        disks: records.len().try_into().unwrap_or(u32::MAX),
    };
    revise_each(cluster, records.iter().map(|it| (it, begin.clone())))
}

/// Refuses if the records of `vm` say too much of snapshots. That of a disk which is `joining` it counts too.
pub fn expect_room_in(
    cluster: &Cluster,
    vm: Option<&str>,
    joining: Option<&Versioned<DiskRecord>>,
) -> ApiResult<()> {
    let Some(vm) = vm else { return Ok(()) };
    let bytes =
        |it: &Versioned<DiskRecord>| serde_json::to_vec(&it.snapshots).map_or(0, |it| it.len());
    match cluster
        .catalog
        .of_vm(vm)
        .chain(joining)
        .map(bytes)
        .sum::<usize>()
        > VM_BYTES_MAX
    {
        true => Err(ApiError::conflict(format!(
            "the disks of {vm} would have more snapshots than the registry can store for one VM. Delete some with \
             `tidewater snapshot delete`"
        ))),
        false => Ok(()),
    }
}

/// Refuses an order to discard the copy `at`, if that may cost a snapshot.
pub fn expect_not_last_holder(
    cluster: &Cluster,
    record: &DiskRecord,
    at: &CopyLocation,
) -> ApiResult<()> {
    match may_hold_last_snapshot(cluster, record, at) {
        true => Err(ApiError::conflict(format!(
            "the copy on {} may be the last to hold a snapshot of {1}. `tidewater snapshot list {1}` shows \
             which the owner lacks. Delete those first",
            at.host, record.name
        ))),
        false => Ok(()),
    }
}

/// The update that confirms `id`, which the owners of `records` have `taken`.
pub fn confirm(
    cluster: &Cluster,
    records: &[DiskRecord],
    id: SnapshotId,
    taken: &[Snapshot],
) -> ApiResult<RegistryUpdate> {
    if taken.len() != records.len() || taken.iter().any(|it| it.id != id) {
        let host = &records[0].owner.host;
        return Err(ApiError::conflict(format!(
            "{host} has not taken the snapshot of every disk"
        )));
    }
    let changes = records.iter().zip(taken).map(|(record, taken)| {
        let (owner, size_bytes) = (record.owner.copy, taken.size_bytes);
        (
            record,
            SnapshotChange::Confirm {
                id,
                owner,
                size_bytes,
            },
        )
    });
    revise_each(cluster, changes)
}

/// The update that has the copies of `records` release what a failed attempt has left.
pub fn abandon(
    cluster: &Cluster,
    records: &[DiskRecord],
    id: SnapshotId,
) -> ApiResult<RegistryUpdate> {
    let is_pending = |it: &&DiskRecord| {
        (cluster.catalog.disks.get(&it.id))
            .is_some_and(|now| now.snapshots.pending.iter().any(|it| it.id == id))
    };
    let pending = records.iter().filter(is_pending);
    revise_each(cluster, pending.map(|it| (it, SnapshotChange::Delete(id))))
}

/// The update that deletes the snapshot with this name from each disk that has one.
pub fn delete(cluster: &Cluster, request: &NamedSnapshot) -> ApiResult<RegistryUpdate> {
    let (records, name) = (checks::records_of(cluster, &request.of)?, &request.name);
    let found = Vec::from_iter(
        records
            .iter()
            .filter_map(|it| Some((it, it.snapshot_named(name)?.id))),
    );
    if found.is_empty() {
        records
            .iter()
            .try_for_each(|it| checks::expect_settled(cluster, it))?;
        return Err(ApiError::not_found(format!(
            "there is no snapshot {name}. `tidewater snapshot list` shows those of a disk or a VM"
        )));
    }
    for new in cluster
        .catalog
        .records(&cluster.catalog.index.uninitialized)
    {
        if let Origin::Template {
            disk,
            snapshot: Some(id),
            ..
        } = new.origin
            && found
                .iter()
                .any(|(record, it)| (record.id, *it) == (disk, id))
        {
            return Err(ApiError::conflict(format!(
                "{} is being copied from the snapshot {name}. Wait for that to end, or delete that disk",
                new.name
            )));
        }
    }
    revise_each(
        cluster,
        found
            .into_iter()
            .map(|(it, id)| (it, SnapshotChange::Delete(id))),
    )
}

/// One update that makes each change to the present record of its disk, and drops the tombstones that it needs no more.
fn revise_each<'a>(
    cluster: &Cluster,
    changes: impl Iterator<Item = (&'a DiskRecord, SnapshotChange)>,
) -> ApiResult<RegistryUpdate> {
    let mut update = cluster.new_update();
    for (DiskRecord { id, name, .. }, change) in changes {
        let record = cluster.catalog.disks.get(id);
        let record =
            record.ok_or_else(|| ApiError::conflict(format!("{name} has been deleted")))?;
        let changes = pruning(cluster, record).into_iter().chain([change]);
        let changes = Vec::from_iter(changes.map(Change::Snapshot));
        update = revise_within(cluster, update, record, &changes, None)?;
    }
    Ok(update)
}

/// The change that drops the tombstones on which every copy has acted.
fn pruning(cluster: &Cluster, record: &DiskRecord) -> Option<SnapshotChange> {
    let (_, oldest) = record.snapshots.deleted.first()?;
    let present = copies(cluster, record).filter(|at| !cluster.is_gone(at));
    let through = present.map(|at| report(cluster, at)?.as_of).min()??;
    (through >= *oldest).then_some(SnapshotChange::Prune(through))
}

/// The changes that drop the pending snapshots which nobody waits for any more.
pub(crate) fn expiries(record: &DiskRecord) -> impl Iterator<Item = Change> {
    let is_old = |it: &&Snapshot| clock::unix_seconds().abs_diff(it.taken_at) > PENDING_SECONDS_MAX;
    let old = record.snapshots.pending.iter().filter(is_old);
    old.map(|it| Change::Snapshot(SnapshotChange::Expire(it.id)))
}

/// The updates that list the snapshots which the copies on `host` hold, and which the registry has forgotten.
pub(crate) fn adoptions(cluster: &Cluster, host: &HostName) -> Vec<RegistryUpdate> {
    let Some(status) = cluster.host_status(host) else {
        return Vec::new();
    };
    let reports = (status.snapshot_troubles.iter()).filter_map(|copy| status.copies.get(copy));
    let updates = reports.filter_map(|copy| {
        let record = cluster.catalog.disks.get(&copy.disk)?;
        copies(cluster, record).find(|at| at.copy == copy.copy && at.host == *host)?;
        let mut after = record.value.clone();
        let adoptions = copy.snapshots.forgotten.iter().filter_map(|stored| {
            let change = Change::Snapshot(SnapshotChange::Adopt(stored.clone()));
            after = after.apply(&change, 0).ok()?.record;
            Some(change)
        });
        let mut changes = Vec::from_iter(adoptions);
        // A standby that has outlived the registry can prove itself only until its host has been taken in.
        if !changes.is_empty()
            && cluster.catalog.cluster_version() >= Version::ADDITIONS
            && record
                .retired_copy(copy.copy)
                .is_some_and(|it| it.was_found)
        {
            changes.push(Change::Snapshot(SnapshotChange::Believe(copy.copy)));
        }
        (!changes.is_empty()).then(|| revise(cluster, record, &changes).ok())?
    });
    updates.collect()
}

/// The snapshots of a disk or a VM, oldest first.
pub fn list(cluster: &Cluster, of: &BackupSubject) -> ApiResult<Vec<Shown>> {
    let mut by_id = BTreeMap::<SnapshotId, (_, Shown)>::new();
    for record in &checks::records_of(cluster, of)? {
        checks::expect_settled(cluster, record)?;
        for (place, snapshot) in record.snapshots.taken.iter().enumerate() {
            let part = show(cluster, [(record, snapshot)]);
            (by_id.entry(snapshot.id))
                .and_modify(|(_, shown)| shown.disks.extend(part.disks.clone()))
                .or_insert((place, part));
        }
    }
    let mut all = Vec::from_iter(by_id.into_values());
    // A disk's own order is exact. Only the clock orders the snapshots of different disks.
    let is_one_disk = matches!(of, BackupSubject::Disk(_));
    all.sort_by_key(|(place, shown)| ((!is_one_disk).then_some(shown.taken_at), *place));
    Ok(Vec::from_iter(all.into_iter().map(|(_, shown)| shown)))
}

/// Shows the `parts` of one snapshot, of which there is at least one.
pub fn show<'a>(
    cluster: &Cluster,
    parts: impl IntoIterator<Item = (&'a DiskRecord, &'a Snapshot)>,
) -> Shown {
    let parts = Vec::from_iter(parts);
    let disks = parts.iter().map(|(record, snapshot)| {
        let hosts = Vec::from_iter(holders(cluster, record, snapshot.id).map(|at| at.host.clone()));
        let export = snapshot_export(&record.name, snapshot.id);
        let standby = record.standby.as_ref().map(|it| &it.location);
        let lacking =
            standby.filter(|at| holders(cluster, record, snapshot.id).all(|it| it != *at));
        SnapshotDisk {
            missing_on: lacking.map(|at| at.host.clone()),
            disk: record.name.clone(),
            size_bytes: snapshot.size_bytes,
            uri: hosts.first().map(|host| views::uri(cluster, host, export)),
            hosts,
        }
    });
    let (_, first) = parts[0];
    Shown {
        name: first.name.clone(),
        taken_at: clock::from_unix_seconds(first.taken_at),
        disks: disks.collect(),
        disks_taken: first.disks,
    }
}
