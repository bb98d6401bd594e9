//! Whom to believe after a restore that only a host has told of.
//!
//! A host could make up both a restore and a copy, to be given any disk. So on hearsay it needs the
//! record, the disk's owner or an operator to bear it out.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{DiskRecord, HostName};

use super::hosts::{awaited_hosts, post_restore_report};
use super::lost_cas::owner_epoch;
use crate::cluster::Cluster;

/// Whether a reported copy may change the record of its disk, or take the name of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReportTrust {
    Believed,
    Unfounded,
    /// The disk's owner has yet to report.
    Pending,
    /// A stranger says that it has the disk, and the owner can't tell. Only an operator can.
    Disputed,
}

pub(crate) fn report_trust(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> ReportTrust {
    let Some(record) = affected_record(cluster, host, copy) else {
        return ReportTrust::Believed;
    };
    let is_same_disk = record.id == copy.disk;
    let is_newer = owner_epoch(cluster, copy).epoch > record.epoch && copy.kept.is_none();
    let is_a_claim = is_newer || !is_same_disk;
    // No host can make another's record vanish, so this loss was real. The record names only
    // whoever reported first, and its owner can't vouch for the copies that it has left behind.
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
    // Only its standby can have won without a serving owner's knowing.
    let is_standby =
        owner.standbys.contains_key(&copy.copy) && (is_named || (is_same_disk && named.is_none()));
    // The owner has also noted which replicas could have taken the disk from it.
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

/// Each disk that is disputed, and the host that claims it. A claim from before this generation
/// counts, or the owner would thaw whenever it was the first of the two to report again.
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

/// The record of another host's disk that `copy` bears on, if the restore is hearsay.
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
