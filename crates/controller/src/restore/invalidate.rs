//! Withdraws what a backup says about a host's disks if it may no longer be true, and then ends the
//! wait for that host.

use tidewater_ownership::{Change, DiskRecord, Epoch, HostName};

use super::possible_owners::{POSSIBLE_OWNERS_MAX, reported_possible_owners};
use super::updates::{amend, end_move, single_change};
use crate::changes::new_copy_on;
use crate::cluster::Cluster;
use crate::fleet::HostStatus;
use crate::store::{Heard, RegistryUpdate, Versioned};

/// The updates that withdraw what the backup says about the disks that `host` owns, where it may be
/// untrue by now. If there is nothing to withdraw, the one update ends the wait for the host by
/// storing `heard`.
pub(crate) fn invalidate_restored(
    cluster: &Cluster,
    host: &HostName,
    heard: Heard,
) -> Vec<RegistryUpdate> {
    let owned = cluster
        .catalog
        .on_host(host)
        .filter(|record| record.owner.host == *host);
    let repairs: Vec<_> = owned
        .filter_map(|record| invalidate_record(cluster, record, cluster.host_status(host)))
        .collect();
    if !repairs.is_empty() {
        return repairs;
    }
    vec![
        cluster
            .new_update()
            .put(host, &heard)
            .note(format!("the records agree with {host} again")),
    ]
}

/// The next update that one record needs, if any. `owner` is the latest report of its owner's host.
fn invalidate_record(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    owner: Option<&HostStatus>,
) -> Option<RegistryUpdate> {
    // The backup caught the disk being created. It may have been created and moved since, to a host
    // that the record does not name, so it must not be created again, empty. Its owner therefore
    // becomes a copy that does not exist. A copy that the disk has moved to has a later epoch, and
    // will take that place.
    if record.epoch == Epoch::UNINITIALIZED && !record.deleted {
        let lose = Change::Adopt {
            owner: new_copy_on(&record.owner.host),
            epoch: Epoch::UNINITIALIZED.next(),
            no_loss_since: record.no_loss_since,
            size_bytes: record.size_bytes,
        };
        return single_change(cluster, record, lose);
    }
    if record
        .standby
        .as_ref()
        .is_some_and(|standby| standby.in_sync_from.is_some())
    {
        return Some(amend(
            cluster.new_update(),
            record,
            "its standby is no longer listed in sync",
            |record| {
                record
                    .standby
                    .iter_mut()
                    .for_each(|standby| standby.in_sync_from = None);
            },
        ));
    }
    let mut unlisted = reported_possible_owners(cluster, record);
    unlisted.retain(|candidate| !record.possible_owners.contains(candidate));
    let has_resumed = record
        .resumed_from(cluster.catalog.mark().generation)
        .is_some();
    if !unlisted.is_empty()
        && record.possible_owners.len() < POSSIBLE_OWNERS_MAX
        && !record.deleted
        && !has_resumed
    {
        let note = "a replica may have taken it over since the backup";
        return Some(amend(cluster.new_update(), record, note, |record| {
            record.possible_owners.extend(unlisted)
        }));
    }
    // A move that the serving owner does not report has ended since the backup. An evacuation's
    // move is left to start over, because an evacuation takes an aborted move for an operator's
    // wish to leave the disk where it is.
    let job = record
        .moving
        .as_ref()
        .filter(|job| job.evacuation.is_none())?;
    let is_forgotten = job.admitted
        && cluster.is_serving(record)
        && owner.is_some_and(|owner| !owner.moves.contains_key(&job.id));
    is_forgotten
        .then(|| end_move(cluster, record, job))
        .flatten()
}
