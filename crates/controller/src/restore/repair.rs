//! One round of repairs, which brings a restored registry closer to what the hosts know.
//!
//! For each awaited host, a round goes through three stages, and stops at the first that finds
//! something to do. It repairs the records from the copies that the host reports. It replaces the
//! replicas that the host no longer has. It withdraws what the backup says about the host's own
//! disks. If no stage finds anything, the wait for the host ends.
//!
//! A disk stays frozen beyond that while a replica may have taken it from its recorded owner.
//! `possible_owners` decides that.

use super::adopt::adopt_copy;
use super::branches::{keep_copy, keep_despite_deletion, keep_unfounded_winner};
use super::hosts::{awaited_hosts, post_restore_report};
use super::invalidate::invalidate_restored;
use super::lost_cas::{LostCasOutcome, lost_cas_outcome};
use super::newer_standbys::keep_all_newer_standbys;
use super::possible_owners::rule_out_possible_owners;
use super::replicas::{replace_absent_replicas, replace_spent_replica};
use super::trust::{ReportTrust, disputes, report_trust};
use crate::cluster::Cluster;
use crate::fleet::UP_SECONDS;
use crate::store::{Heard, RegistryUpdate};

/// The registry updates of one round. Several may be for the same record. Only one of those then
/// commits, and the others are worked out again in the next round.
pub(crate) fn repair_records(cluster: &Cluster) -> Vec<RegistryUpdate> {
    // The owners of disputed disks stay awaited too. If the other host is right, they must not win
    // an epoch.
    let disputed: Vec<_> = disputes(cluster)
        .map(|(record, _)| record.owner.host.clone())
        .collect();
    let contested = cluster.catalog.records(&cluster.catalog.index.contested);
    let mut updates: Vec<_> = contested
        .filter_map(|record| rule_out_possible_owners(cluster, record))
        .collect();
    updates.extend(keep_all_newer_standbys(cluster));
    for host in awaited_hosts(cluster) {
        let Some(status) = post_restore_report(cluster, host) else {
            continue;
        };
        let mut repairs = Vec::new();
        let mut is_pending = disputed.contains(host);
        for copy in status.copies.values() {
            if let Some(tombstone) = cluster.catalog.tombstones.get(&copy.disk) {
                if !tombstone.covers(copy) {
                    repairs.push(keep_despite_deletion(cluster, host, copy, tombstone));
                }
                continue;
            }
            // A kept copy may have a higher epoch than the true owner. The owner therefore gets
            // time to report first, so that the record is not rebuilt from the kept copy.
            let is_early = copy.kept.is_some()
                && !cluster.catalog.disks.contains_key(&copy.disk)
                && cluster.seconds_listening() < UP_SECONDS;
            if is_early || lost_cas_outcome(cluster, copy) == Some(LostCasOutcome::Pending) {
                is_pending = true;
                continue;
            }
            // A repair to a copy that the record puts on this host needs no trust, because a host
            // can put its own copy out of use in any case.
            let kept = || keep_copy(cluster, host, copy);
            let is_named = cluster.catalog.disks.get(&copy.disk).is_some_and(|record| {
                record
                    .copies()
                    .any(|(location, _)| location.copy == copy.copy && location.host == *host)
            });
            if is_named
                && let Some(repair) = kept().or_else(|| replace_spent_replica(cluster, host, copy))
            {
                repairs.push(repair);
                continue;
            }
            let Some(repair) = kept().or_else(|| adopt_copy(cluster, host, copy)) else {
                continue;
            };
            match report_trust(cluster, host, copy) {
                ReportTrust::Believed => repairs.push(repair),
                ReportTrust::Unfounded => {
                    tracing::warn!(%host, disk = %copy.name, "the disk's owner does not confirm this host's report");
                    if is_named {
                        repairs.extend(keep_unfounded_winner(cluster, host, copy));
                    }
                }
                ReportTrust::Pending | ReportTrust::Disputed => is_pending = true,
            }
        }
        if repairs.is_empty() && !is_pending {
            repairs = replace_absent_replicas(cluster, host, status);
        }
        if repairs.is_empty() && !is_pending {
            repairs =
                invalidate_restored(cluster, host, Heard::In(cluster.catalog.mark().generation));
        }
        updates.extend(repairs);
    }
    updates
}
