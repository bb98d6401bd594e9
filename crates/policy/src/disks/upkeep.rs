//! The changes to a disk's record that follow from its hosts' reports alone.

use tidewater_api::agent::CopyState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_ownership::{
    Change, CopyLocation, Difference, DiskRecord, HostName, KeepReason, Origin,
};

use super::revise::{revise, revise_within};
use crate::{changes, roll_call};

/// Why the creation of the disk has failed, if it has.
pub(crate) fn why_creation_failed(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let is_unmade = cluster.catalog.index.uninitialized.contains(&record.id)
        && cluster.catalog.is_settled(record)
        && record.provisional.is_none()
        && !roll_call::has_been_granted(cluster, record.id);
    is_unmade.then_some(())?;
    let host = &record.owner.host;
    let error = (cluster.copy_report(&record.owner)).and_then(|copy| copy.error.clone());
    error.or_else(|| (cluster.is_known_down(host)).then(|| format!("{host} went down")))
}

/// Whether each copy that the record takes to be in its imported file has an image of its own.
pub(crate) fn has_left_import(cluster: &Cluster, record: &DiskRecord) -> bool {
    let mut users = (record.copies()).filter(|(at, _)| record.imported_path(at.copy).is_some());
    let has_own_image = |at| {
        cluster.copy_report(at).is_some_and(|copy| {
            // A copy that is not open reports no path.
            let is_open = !matches!(copy.state, CopyState::Missing | CopyState::Closed);
            is_open && copy.imported_path.is_none()
        })
    };
    matches!(record.origin, Origin::Import { .. })
        && !record.deleted
        && users.all(|(at, _)| has_own_image(at))
}

/// Whether `replica` itself reports that it was found to differ, which a restored record may not know yet.
pub(crate) fn says_it_differs(cluster: &Cluster, replica: &CopyLocation) -> bool {
    (cluster.host_status(&replica.host).into_iter())
        .flat_map(|status| &status.differing)
        .any(|it| it.owner == replica.copy && it.replica == replica.copy)
}

/// Stores the differences that `host` reports and the records lack. A verification may have been cut short
/// after it had found one, and a restore may have undone its result. A retired copy that remembers its own
/// difference is kept.
pub(crate) fn reported_differences(
    cluster: &Cluster,
    host: &HostName,
) -> impl Iterator<Item = RegistryUpdate> {
    let reported = (cluster.host_status(host).into_iter()).flat_map(|status| &status.differing);
    reported.filter_map(move |found| {
        let record = cluster.catalog.disks.get(&found.disk)?;
        let is_own = (record.replica_locations())
            .any(|at| at.copy == found.replica && says_it_differs(cluster, at));
        if found.owner == found.replica && !is_own {
            let own = (record.retired_copy(found.replica))
                .filter(|it| it.location.host == *host && it.is_expendable())?;
            let epoch = cluster.copy_report(&own.location)?.durable.epoch;
            let keep = changes::keep(&own.location, epoch.min(record.epoch), KeepReason::Differs);
            return revise(cluster, record, &[keep]).ok();
        }
        let is_owner = record.owner.copy == found.owner && record.owner.host == *host;
        // A roll call retires a replica that the registry has forgotten. Its difference makes it a kept copy.
        let forgotten = record.retired.iter().filter(|it| it.is_expendable());
        let replica = record
            .standby_locations()
            .chain(record.moving.iter().map(|job| &job.to))
            .chain(forgotten.map(|it| &it.location));
        let mut replica =
            replica.filter(|_| (is_owner || is_own) && !record.differs(found.replica));
        let change = Change::Verified {
            equal: Vec::new(),
            found: vec![Difference {
                replica: replica.find(|it| it.copy == found.replica)?.clone(),
                owner: record.owner.host.clone(),
                repaired_in: None,
            }],
        };
        revise(cluster, record, &[change]).ok()
    })
}

/// The update that deletes a disk whose creation has failed. If it was part of the recovery of a VM, the
/// other disks go with it, unless somebody has attached them already.
pub(crate) fn abandon_creation(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let cut_of = |record: &DiskRecord| match record.origin {
        Origin::CommonPoint { cut, .. } => Some(cut),
        _ => None,
    };
    let is_sibling = |other: &&Versioned<DiskRecord>| {
        cut_of(record).is_some_and(|cut| cut_of(other) == Some(cut))
            && other.id != record.id
            && other.attached.is_empty()
    };
    let of_vm = record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm));
    (of_vm.filter(is_sibling).chain([record])).try_fold(cluster.new_update(), |update, disk| {
        revise_within(cluster, update, disk, &[Change::Delete], None).ok()
    })
}
