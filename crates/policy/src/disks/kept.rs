//! Copies that may hold flushed writes which their disk's owner lacks.
//!
//! Such a copy is *kept*: it serves nobody, raises an alert, can be recovered from, and is deleted
//! only on an operator's order. Its disk's record lists it, even after the disk has been deleted.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{Cluster, reported_copies, spare_name};
use tidewater_ownership::{
    Change, CopyLocation, DiskName, DiskRecord, Epoch, HostName, KeepReason, Retired,
};

use crate::changes::keep;
use crate::facts::proofs::is_genuine;

/// The change that keeps a deleted disk's last copy, if its host turns out to have been down.
/// A host that has just died still counts as up when the disk is deleted.
pub(crate) fn keep_unreached_copy(cluster: &Cluster, record: &DiskRecord) -> Option<Change> {
    let host = &record.owner.host;
    let is_unreached = record.deleted
        && record.epoch > Epoch::UNINITIALIZED
        && !record.is_written_off()
        && record.retired.iter().any(|retired| {
            retired.location == record.owner && retired.discard && retired.kept.is_none()
        })
        && cluster.catalog.hosts.contains_key(host)
        && cluster.is_known_down(host);
    is_unreached.then(|| keep(&record.owner, record.epoch, KeepReason::DeletedWhileAway))
}

/// Every kept copy, with its disk's record and the reason why it is kept.
pub(crate) fn kept_copies<'a>(
    cluster: &'a Cluster,
) -> impl Iterator<Item = (&'a Versioned<DiskRecord>, &'a Retired, KeepReason)> {
    cluster
        .catalog
        .records(&cluster.catalog.index.keeping)
        .flat_map(|record| {
            record
                .kept_copies()
                .map(move |(retired, reason)| (record, retired, reason))
        })
}

/// The name by which an operator addresses the kept copies of `record`. A deleted disk keeps its name only
/// while that can mean no other disk, and is `NAME.ID` otherwise.
pub(crate) fn kept_name(cluster: &Cluster, record: &DiskRecord) -> DiskName {
    let is_namesake = |other: &DiskRecord| other.name == record.name && other.id != record.id;
    let is_ambiguous = record.deleted
        && (cluster.catalog.names.contains_key(&record.name)
            || kept_copies(cluster).any(|(other, retired, _)| {
                is_namesake(other) && !cluster.is_missing(&retired.location)
            }));
    match is_ambiguous {
        true => spare_name(record),
        false => record.name.clone(),
    }
}

/// The copy on `host` that is kept for the disk with this [`kept_name`], which may have been deleted. If
/// there are several, this is the newest that the host still has, and a whole one if there is any.
pub fn kept_copy<'a>(
    cluster: &'a Cluster,
    disk: &DiskName,
    host: &HostName,
) -> Option<(&'a Versioned<DiskRecord>, &'a Retired)> {
    let is_meant = |record: &DiskRecord| {
        (record.deleted && spare_name(record) == *disk)
            || (record.name == *disk && kept_name(cluster, record) == *disk)
    };
    kept_copies(cluster)
        .filter(|(record, retired, _)| retired.location.host == *host && is_meant(record))
        .map(|(record, retired, _)| (record, retired))
        .max_by_key(|(record, retired)| {
            (
                !cluster.is_missing(&retired.location),
                record.id,
                !is_unfinished(cluster, &retired.location),
                retired.owned,
            )
        })
}

/// Whether the copy has never owned the disk and has no recovery point, so that its image may be
/// incomplete.
pub(crate) fn is_unfinished(cluster: &Cluster, location: &CopyLocation) -> bool {
    cluster.copy_report(location).is_some_and(|copy| {
        copy.epochs.won == Epoch::UNINITIALIZED && copy.point_taken_at.is_none()
    })
}

/// Whether the copy has a recovery point of which its image may lack writes, because its files were put back
/// and have yet to be compared with the owner's.
pub fn has_unproven_point(cluster: &Cluster, location: &CopyLocation) -> bool {
    (cluster.copy_report(location))
        .is_some_and(|copy| copy.may_be_incomplete && copy.point_taken_at.is_some())
}

/// The newest standby that the record does not list, while no roll call has confirmed an owner. If `host`
/// is given, only the standby there counts.
pub(crate) fn forgotten_standby<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
    host: Option<&HostName>,
) -> Option<&'a CopyLocation> {
    let is_offered = |location: &CopyLocation, copy: &CopyReport| match cluster.waiting(record) {
        Some(waiting) => (waiting.candidates.iter()).any(|listed| listed.host == location.host),
        // A disk whose owner has been waived no longer waits, but its roll call leaves such a standby unlisted.
        None => {
            record.provisional.is_some()
                && copy.state == CopyState::Replica
                && (host.is_some() || is_genuine(cluster, record, location))
        }
    };
    let standbys = reported_copies(cluster, record.id).filter(|(location, copy)| {
        record.role(location.copy).is_none()
            && copy.point_taken_at.is_some()
            && host.is_none_or(|host| location.host == *host)
            && is_offered(location, copy)
    });
    Some(standbys.max_by_key(|(_, copy)| copy.durable)?.0)
}

/// Whether the host of a kept copy still has it, as far as this leader can tell. A host that
/// was removed has none until it returns.
pub(crate) fn has_kept_copy(cluster: &Cluster, location: &CopyLocation) -> bool {
    match cluster.host_status(&location.host) {
        Some(_) => cluster.copy_report(location).is_some() && !cluster.is_gone(location),
        None => cluster.catalog.hosts.contains_key(&location.host),
    }
}
