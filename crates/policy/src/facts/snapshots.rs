//! Which copies hold a disk's snapshots.
//!
//! Invariant: a copy that may hold a snapshot goes only while the owner or the standby is known to hold it too.
//!
//! Say that a disk fails over just after a snapshot, before its standby has received that. The former owner is silent, so
//! it may hold the snapshot. It neither expires nor seeds a new standby until an operator has deleted the snapshot.

use tidewater_cluster::{Cluster, may_hold_data};
use tidewater_ownership::{
    CopyLocation, DiskRecord, Retired, Role, Snapshot, SnapshotId, SnapshotReport,
};

use super::{proofs, units};

/// What the copy `at` says of its snapshots, unless it is unheard or has not been opened.
pub(crate) fn report<'a>(cluster: &'a Cluster, at: &CopyLocation) -> Option<&'a SnapshotReport> {
    let copy = cluster
        .copy_report(at)
        .filter(|it| !it.is_unreadable && !it.snapshots.is_unread)?;
    (!cluster.is_missing(at) || cluster.is_gone(at)).then_some(())?;
    Some(&copy.snapshots)
}

/// A copy that was found to differ from its owner may have wrong blocks in its snapshots too.
fn holds(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation, id: SnapshotId) -> bool {
    cluster.is_up(&at.host)
        && !record.differs(at.copy)
        && report(cluster, at).is_some_and(|it| it.holds(id))
}

/// Whether only its own host says that the copy `at` is one of this disk. Any host can have a copy listed as found.
fn is_hearsay(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation) -> bool {
    record.retired_copy(at.copy).is_some_and(|it| it.was_found)
        && !record.snapshots.believed.contains(&at.copy)
        && cluster.copy_report(at).is_some()
        && !proofs::is_proven(cluster, record, at)
}

/// The copies whose word about the disk's snapshots counts, the owner and the standby first.
pub(crate) fn copies<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a CopyLocation> {
    let copies = record.copies().filter(|(_, role)| *role != Role::Discarded);
    (copies.map(|(at, _)| at)).filter(|at| !is_hearsay(cluster, record, at))
}

/// The snapshots that the owner can send to the standby `at`, and that this lacks.
pub(crate) fn awaited_by<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    at: &'a CopyLocation,
) -> impl Iterator<Item = &'a Snapshot> {
    (record.snapshots.taken.iter()).filter(|it| {
        holds(cluster, record, &record.owner, it.id) && !holds(cluster, record, at, it.id)
    })
}

/// A snapshot that would be left on the owner alone, if `replacement` took the place of the standby now.
pub(crate) fn lost_by_replacing<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    replacement: &'a CopyLocation,
) -> Option<&'a Snapshot> {
    let old = &record.standby.as_ref()?.location;
    awaited_by(cluster, record, replacement).find(|it| holds(cluster, record, old, it.id))
}

/// The copies from which the snapshot can be read now.
pub fn holders<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    id: SnapshotId,
) -> impl Iterator<Item = &'a CopyLocation> {
    copies(cluster, record).filter(move |at| holds(cluster, record, at, id))
}

/// Whether the copy `at`, which is neither the owner nor the standby, may hold a snapshot that those are not known to hold whole.
pub(crate) fn may_hold_last_snapshot(
    cluster: &Cluster,
    record: &DiskRecord,
    at: &CopyLocation,
) -> bool {
    let snapshots = &record.snapshots;
    let is_damaged =
        |copy: &CopyLocation, id| report(cluster, copy).is_some_and(|it| it.damaged.contains(&id));
    let is_needed = |id: SnapshotId| {
        let mut survivors = (record.standby.iter().map(|it| &it.location)).chain([&record.owner]);
        let is_as_good =
            |it| holds(cluster, record, it, id) && (!is_damaged(it, id) || is_damaged(at, id));
        !survivors.any(is_as_good) && !snapshots.is_deleted(id)
    };
    // The removal of a host is an operator's word that its copies are gone.
    if record.deleted || !cluster.catalog.hosts.contains_key(&at.host) {
        return false;
    }
    match report(cluster, at) {
        // One that is not listed may be about to be adopted.
        Some(report) => {
            report.held.iter().copied().any(is_needed) && !is_hearsay(cluster, record, at)
        }
        None => snapshots.taken.iter().any(|it| is_needed(it.id)) && may_hold_data(cluster, at),
    }
}

/// Whether `retired` may be the last to hold a snapshot, or a common point of its VM. Such a copy neither expires nor
/// gives way, and seeds no other.
pub(crate) fn may_hold_last_instant(
    cluster: &Cluster,
    record: &DiskRecord,
    retired: &Retired,
) -> bool {
    units::may_hold_last_common_point(cluster, record, retired)
        || may_hold_last_snapshot(cluster, record, &retired.location)
}
