//! Replaces the replicas that a restored record names, but that can no longer serve as replicas.
//!
//! A *replica* is a copy that receives the owner's writes: a standby, or the destination of a move.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_api::agent::CopyReport;
use tidewater_ownership::{Change, CopyId, CopyLocation, DiskRecord, Epoch, HostName, Validity};

use super::lost_cas::owner_epoch;
use super::updates::{amend, end_move, retirement, single_change};
use crate::clock;
use crate::cluster::Cluster;
use crate::fleet::HostStatus;
use crate::store::{RegistryUpdate, Versioned};

/// Gives new ids to the replicas that the records put on `host`, and that are not there. Its agent
/// would make them again, and an empty copy would then pass for proof that the old one never won.
pub(super) fn replace_absent_replicas(
    cluster: &Cluster,
    host: &HostName,
    status: &HostStatus,
) -> Vec<RegistryUpdate> {
    let replace = |record: &Versioned<DiskRecord>| {
        let location = record.replicas().find(|location| location.host == *host)?;
        let replacement = replacement_id(cluster, record, host);
        let is_there = status.copies.contains_key(&location.copy) && !cluster.is_missing(location);
        if is_there || location.copy == replacement {
            return None;
        }
        single_change(
            cluster,
            record,
            Change::Reseed {
                location: location.clone(),
                replacement,
            },
        )
    };
    cluster.catalog.on_host(host).filter_map(replace).collect()
}

/// The id of the copy that replaces a disk's replica on `host` in this generation. It is derived
/// and not random, so that a later round can tell that the replacement has been made.
fn replacement_id(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> CopyId {
    let mut hasher = DefaultHasher::new();
    (cluster.catalog.mark().generation, record.id, host).hash(&mut hasher);
    CopyId(hasher.finish())
}

/// Replaces a *spent* replica: a copy that has owned the disk or been retired since the backup, and
/// so will never accept a stream again. A new copy on the same host takes its role. If it is the
/// destination of an operator's move, that move had ended, and is ended again instead.
pub(super) fn replace_spent_replica(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let is_spent = copy.epochs.won > Epoch::UNINITIALIZED || copy.epochs.validity != Validity::Live;
    let record = cluster.catalog.disks.get(&copy.disk);
    let record =
        record.filter(|record| is_spent && owner_epoch(cluster, copy).epoch <= record.epoch)?;
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let job = record
        .moving
        .as_ref()
        .filter(|job| job.to == location && job.evacuation.is_none());
    if let Some(job) = job {
        return end_move(cluster, record, job);
    }
    let replacement = replacement_id(cluster, record, host);
    let reseed = Change::Reseed {
        location: location.clone(),
        replacement,
    };
    let mut repaired = record.apply(&reseed, clock::unix_seconds()).ok()?.record;
    repaired
        .retired
        .retain(|retired| retired.location != location);
    repaired
        .retired
        .push(retirement(cluster, location, copy, false));
    let note = format!("its replica on {host} has been something else since, and starts over");
    Some(amend(cluster.new_update(), record, &note, |record| {
        *record = repaired
    }))
}
