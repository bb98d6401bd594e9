//! Decides which reports to trust when only a host says that the registry was restored.
//!
//! A host could invent both a restore and a copy, in order to be given any disk. So while the
//! generation is unconfirmed, a report may change another host's disk only if the disk record, the
//! disk's owner or an operator confirms it. An operator does so with `registry new-generation`.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{DiskRecord, Epoch, HostName};

use super::hosts::{awaited_hosts, post_restore_report};
use super::lost_cas::owner_epoch;
use crate::cluster::Cluster;

/// Whether a reported copy may change the record of its disk, or take the name of another disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReportTrust {
    /// The report is trusted, and the record is repaired from it.
    Believed,
    /// The disk's owner contradicts the report, or nothing supports it, so it is ignored.
    Unfounded,
    /// The disk's owner has yet to report.
    Pending,
    /// A host that the record does not name says that it has the disk, and the recorded owner
    /// cannot tell whether that is true. Both hosts stay awaited until an operator decides.
    Disputed,
}

/// How far the report of `copy` by `host` is trusted.
pub(crate) fn report_trust(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> ReportTrust {
    let Some(record) = affected_record(cluster, host, copy) else {
        return ReportTrust::Believed;
    };
    let is_same_disk = record.id == copy.disk;
    let is_newer = owner_epoch(cluster, copy).epoch > record.epoch && copy.kept.is_none();
    let is_a_claim = is_newer || !is_same_disk;
    // No host can make another host's record vanish, so this registry really was lost. The rebuilt
    // record names only the copy that reported first, which cannot confirm the old copies that the
    // disk has left behind.
    if !is_a_claim && record.rebuilt_in == Some(cluster.catalog.mark().generation) {
        return ReportTrust::Believed;
    }
    let Some(owner) = post_restore_report(cluster, &record.owner.host) else {
        let is_removed = cluster.catalog.is_removed(&record.owner.host);
        return if is_removed {
            ReportTrust::Believed
        } else {
            ReportTrust::Pending
        };
    };
    let named = record
        .copies()
        .find(|(location, _)| location.copy == copy.copy)
        .map(|(location, _)| &location.host);
    let is_named = is_same_disk && named == Some(host);
    // Only the standby can have won the disk without the knowledge of an owner that is serving.
    let is_standby =
        owner.standbys.contains_key(&copy.copy) && (is_named || (is_same_disk && named.is_none()));
    // The owner has also stored which replicas could have taken the disk from it.
    let noted = owner
        .copies
        .get(&record.owner.copy)
        .into_iter()
        .flat_map(|copy| &copy.possible_owners);
    let is_possible_owner = is_same_disk
        && noted
            .chain(&record.possible_owners)
            .any(|candidate| candidate.copy == copy.copy && candidate.host == *host);
    match owner.copies.get(&record.owner.copy).map(|own| own.state) {
        None | Some(CopyState::Stale | CopyState::Missing) => ReportTrust::Believed,
        _ if is_standby || is_possible_owner => ReportTrust::Believed,
        _ if cluster.is_serving(record) => ReportTrust::Unfounded,
        _ if is_named => ReportTrust::Believed,
        _ if is_a_claim => ReportTrust::Disputed,
        _ => ReportTrust::Unfounded,
    }
}

/// Each disk that is disputed, and the host that says it has the disk. A report from before this
/// generation counts too. Otherwise the owner would be unfrozen whenever it was the first of the
/// two hosts to report again.
pub(crate) fn disputes<'a>(
    cluster: &'a Cluster,
) -> impl Iterator<Item = (&'a DiskRecord, &'a HostName)> {
    awaited_hosts(cluster).flat_map(move |host| {
        let copies = cluster
            .host_status(host)
            .into_iter()
            .flat_map(|status| status.copies.values());
        let disputed =
            copies.filter(move |copy| report_trust(cluster, host, copy) == ReportTrust::Disputed);
        disputed.filter_map(move |copy| Some((affected_record(cluster, host, copy)?, host)))
    })
}

/// A host whose copy of the disk has won a later epoch than `record` knows, and that epoch. Such a
/// claim stands until the record adopts the copy or keeps it, or an operator removes the host. It
/// does not matter whether the claim is trusted, or whether its host is still up.
///
/// This reads every copy of every host, so it suits only an operator's command.
pub(crate) fn later_claim<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
) -> Option<(&'a HostName, Epoch)> {
    let is_other_copy_in_use = |copy: &&CopyReport| {
        copy.disk == record.id
            && copy.copy != record.owner.copy
            && copy.kept.is_none()
            && record.keep_reason(copy.copy).is_none()
    };
    let claims = cluster.catalog.hosts.keys().flat_map(|host| {
        cluster
            .host_status(host)
            .into_iter()
            .flat_map(|status| status.copies.values())
            .filter(is_other_copy_in_use)
            .map(move |copy| (host, owner_epoch(cluster, copy).epoch))
    });
    claims
        .filter(|(_, epoch)| *epoch > record.epoch)
        .max_by_key(|(_, epoch)| *epoch)
}

/// The record of another host's disk that `copy` would change or take the name of. It is `None` if
/// the restore is confirmed, because every host is then trusted.
fn affected_record<'a>(
    cluster: &'a Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<&'a DiskRecord> {
    cluster
        .catalog
        .generation
        .as_ref()
        .filter(|generation| generation.is_unconfirmed)?;
    let record = cluster
        .catalog
        .disks
        .get(&copy.disk)
        .or_else(|| cluster.catalog.named(&copy.name));
    record
        .map(|record| &record.value)
        .filter(|record| record.owner.host != *host && !record.deleted)
}
