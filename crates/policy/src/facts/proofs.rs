//! Whether a reported copy can prove that this registry has made it, or has named it.

use tidewater_api::agent::{CopyReport, Report};
use tidewater_cluster::{Cluster, reported_copies};
use tidewater_ownership::{CopyLocation, DiskName, DiskRecord, DriveId, HostName, SnapshotReport};

/// Returns whether `copy` can prove that the registry granted it the epoch that it says it has won.
pub(crate) fn has_proof(cluster: &Cluster, location: &CopyLocation, copy: &CopyReport) -> bool {
    // A copy that was made while its disk had a spare name reports that name, even after a restore.
    let recorded = (cluster.catalog.disks.get(&copy.disk)).map(|record| &record.name);
    let mut names = [Some(&copy.name), None, recorded].into_iter();
    names.any(|name| is_proof_for(cluster, location, copy, name))
}

/// Returns whether anything but its own host's word says that the copy at `location` is one of this disk.
pub(crate) fn is_genuine(cluster: &Cluster, record: &DiskRecord, location: &CopyLocation) -> bool {
    record.copies().any(|(named, _)| named == location) || is_proven(cluster, record, location)
}

/// Like [`is_genuine`], but it is not enough that the record lists the copy.
pub(crate) fn is_proven(cluster: &Cluster, record: &DiskRecord, location: &CopyLocation) -> bool {
    let has_any_proof = |at: &CopyLocation, copy: &CopyReport| {
        let generation = cluster.catalog.generation.as_ref();
        let of_replica = generation.map(|it| it.proof_of_replica(record.id, at));
        has_proof(cluster, at, copy) || (copy.proof.is_some() && copy.proof == of_replica)
    };
    let confirms = |(at, copy): (&CopyLocation, &CopyReport)| match at == location {
        true => has_any_proof(at, copy),
        false => copy.notes.replicas.contains(location) && has_proof(cluster, at, copy),
    };
    may_predate_registry(cluster, &location.host)
        || reported_copies(cluster, record.id).any(confirms)
}

/// Returns whether `copy` can prove that the registry knew its disk by the name that it reports.
pub(crate) fn has_proof_of_name(
    cluster: &Cluster,
    location: &CopyLocation,
    copy: &CopyReport,
) -> bool {
    is_proof_for(cluster, location, copy, Some(&copy.name))
}

fn is_proof_for(
    cluster: &Cluster,
    location: &CopyLocation,
    copy: &CopyReport,
    name: Option<&DiskName>,
) -> bool {
    let known = cluster.catalog.generation.as_ref().zip(copy.proof);
    known.is_some_and(|(generation, proof)| {
        proof == generation.proof(copy.disk, name, location, copy.epochs.won)
    })
}

/// Returns whether `host` may have disks from an earlier registry that this one has yet to take in.
pub(crate) fn may_predate_registry(cluster: &Cluster, host: &HostName) -> bool {
    (cluster.catalog.hosts.get(host)).is_some_and(|entry| !entry.needs_proofs)
}

/// Returns whether `report` shows that `host` has no disk from an earlier registry left, and the
/// registry has yet to store that. See `HostEntry::needs_proofs`.
pub fn comes_to_need_proofs(cluster: &Cluster, host: &HostName, report: &Report) -> bool {
    let catalog = cluster.catalog;
    let known = catalog.hosts.get(host);
    if known.is_some_and(|entry| entry.needs_proofs) {
        return false;
    }
    let is_taken_in = |copy: &CopyReport| match catalog.disks.get(&copy.disk) {
        Some(record) => {
            let is_known = |id: &_| record.wants_snapshot(*id) || record.snapshots.is_deleted(*id);
            let SnapshotReport {
                held, is_unread, ..
            } = &copy.snapshots;
            !record.is_hearsay() && (record.deleted || (!is_unread && held.iter().all(is_known)))
        }
        None => catalog.tombstones.contains_key(&copy.disk),
    };
    let mut drives = report.registration.drives.clone();
    known.inspect(|entry| drives.merge(&entry.drives));
    let is_present = |id: &DriveId| report.drives.iter().any(|drive| drive.id == Some(*id));
    report.changed_since.is_none()
        && report.copies.iter().all(is_taken_in)
        && report.drives.iter().all(|drive| drive.problem.is_none())
        && drives.in_use.keys().all(is_present)
}
