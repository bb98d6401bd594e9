//! Keeps a standby that is newer than the copy which a restored record names as the owner.
//!
//! A standby that was added after the backup is unknown to the record, and is normally retired as
//! a leftover. But if the disk's last owner is gone too, the record names an outdated or missing
//! copy, and that standby may hold flushed writes that no other copy has.
//!
//! This is checked in every round, and not only while the standby's host is awaited, because that
//! host may have reported before the disk had a record at all.

use std::collections::HashMap;

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch, KeepReason};

use super::hosts::{awaited_hosts, have_hosts_had_time};
use super::trust::{ReportTrust, report_trust};
use super::updates::single_change;
use crate::changes::keep;
use crate::cluster::Cluster;
use crate::store::RegistryUpdate;

/// No more standbys are kept for a disk that has this many kept copies. An honest disk has far
/// fewer. The bound stops a dishonest host from inflating another host's record.
const KEPT_COPIES_MAX: usize = 16;

/// The retired copies of `record` that are standbys with writes which its owner lacks, each with
/// the epoch of its recovery point. They may or may not have been kept yet.
pub(crate) fn newer_standbys<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = (&'a CopyLocation, Epoch)> {
    let retired = record.retired.iter().filter(|retired| !retired.discard);
    retired.filter_map(|retired| {
        let copy = cluster.copy_report(&retired.location)?;
        is_newer_standby(cluster, record, copy).then_some((&retired.location, copy.durable.epoch))
    })
}

/// The changes that keep each of the [`newer_standbys`] that is not kept yet.
pub(crate) fn keep_newer_standbys(cluster: &Cluster, record: &DiskRecord) -> Vec<Change> {
    newer_standbys(cluster, record)
        .filter(|(location, _)| record.keep_reason(location.copy).is_none())
        .map(|(location, epoch)| keep(location, epoch, KeepReason::AheadOfOwner))
        .collect()
}

/// Keeps the newer standbys of every disk whose owner cannot serve.
///
/// Only an operator can release a kept copy, so this waits until the disk's true owner has had its
/// chance to report. Until then the standby is safe, because retired copies neither expire nor
/// become seeds while the owner cannot serve.
pub(super) fn keep_all_newer_standbys(cluster: &Cluster) -> Vec<RegistryUpdate> {
    if !is_restored(cluster)
        || !have_hosts_had_time(cluster)
        || awaited_hosts(cluster).next().is_some()
    {
        return Vec::new();
    }
    let ownerless: HashMap<_, _> = cluster
        .fleet
        .hosts
        .values()
        .flat_map(|status| {
            status
                .troubled
                .iter()
                .filter_map(|copy| status.copies.get(copy))
        })
        .filter_map(|copy| {
            let record = cluster.catalog.disks.get(&copy.disk)?;
            let is_wanted = record.owner.copy == copy.copy
                && first_epoch_that_owner_lacks(cluster, record).is_some()
                && record.kept_copies().count() < KEPT_COPIES_MAX;
            is_wanted.then_some((record.id, record))
        })
        .collect();
    if ownerless.is_empty() {
        return Vec::new();
    }
    let mut updates = Vec::new();
    for (host, status) in &cluster.fleet.hosts {
        for copy in status.copies.values() {
            let Some(record) = ownerless.get(&copy.disk) else {
                continue;
            };
            let location = CopyLocation {
                host: host.clone(),
                copy: copy.copy,
            };
            let is_expendable = record
                .retired
                .iter()
                .any(|retired| retired.location == location && retired.is_expendable());
            // A copy that was kept and is no longer listed has been discarded by an operator.
            let was_overlooked = record.role(copy.copy).is_none()
                && record.rebuilt_in == Some(cluster.catalog.mark().generation)
                && copy.kept.is_none()
                && report_trust(cluster, host, copy) == ReportTrust::Believed;
            if (is_expendable || was_overlooked) && is_newer_standby(cluster, record, copy) {
                let change = keep(&location, copy.durable.epoch, KeepReason::AheadOfOwner);
                updates.extend(single_change(cluster, record, change));
            }
        }
    }
    updates
}

fn is_restored(cluster: &Cluster) -> bool {
    let generation = cluster.catalog.generation.as_ref();
    generation.is_some_and(|generation| generation.restored)
}

fn is_newer_standby(cluster: &Cluster, record: &DiskRecord, copy: &CopyReport) -> bool {
    is_restored(cluster)
        && copy.point_taken_at.is_some()
        && copy.state != CopyState::Missing
        && first_epoch_that_owner_lacks(cluster, record)
            .is_some_and(|epoch| copy.durable.epoch >= epoch)
}

/// If the recorded owner will never serve again, the first epoch whose writes it may lack.
fn first_epoch_that_owner_lacks(cluster: &Cluster, record: &DiskRecord) -> Option<Epoch> {
    let owner = cluster
        .copy_report(&record.owner)
        .filter(|_| !record.deleted)?;
    match owner.state {
        CopyState::Stale => Some(record.epoch.next()),
        CopyState::Quarantined => Some(record.epoch),
        CopyState::Missing if !owner.cannot_open => Some(record.epoch),
        _ => None,
    }
}
