//! What an evacuation has left to do. It is worked out from the disk records each time, and not
//! stored, so it includes disks that arrive after the evacuation began.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::MoveState;
use tidewater_ownership::{DiskId, DiskRecord, Move};

use super::homes::remaining_to_return;
use crate::cluster::Cluster;
use crate::moves::is_copied;
use crate::standbys::{bytes_lacking, is_seeded};
use crate::store::{EvacuationEntry, Versioned};

/// The disks and standbys that are still on an evacuation's hosts.
#[derive(Debug, Default)]
pub(crate) struct RemainingWork<'a> {
    /// The disks that are owned by one of the hosts, or are being moved to one.
    pub disks: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
    /// The disks that have a standby on one of the hosts.
    pub standbys: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
}

impl RemainingWork<'_> {
    /// Each record once, even if both the disk and its standby have to leave.
    pub(crate) fn records(&self) -> impl Iterator<Item = &Versioned<DiskRecord>> {
        let standbys = self
            .standbys
            .iter()
            .filter(|(id, _)| !self.disks.contains_key(id));
        self.disks.iter().chain(standbys).map(|(_, record)| *record)
    }
}

/// What is still on the hosts of `evacuation` or, if that is a return, has yet to come back.
pub(crate) fn remaining_work<'a>(
    cluster: &'a Cluster,
    evacuation: &EvacuationEntry,
) -> RemainingWork<'a> {
    if evacuation.is_return() {
        return remaining_to_return(cluster, evacuation);
    }
    let mut remaining = RemainingWork::default();
    for host in &evacuation.hosts {
        for record in cluster
            .catalog
            .on_host(host)
            .filter(|record| !record.deleted)
        {
            // A preparation can do nothing about a disk or a standby before it has arrived.
            let is_coming = !evacuation.is_preparing
                && (record.moving.as_ref()).is_some_and(|job| job.admitted && job.to.host == *host);
            if record.owner.host == *host || is_coming {
                remaining.disks.insert(record.id, record);
            }
            let considered = if evacuation.is_preparing { 1 } else { 2 };
            let mut standbys = record.standby_locations().take(considered);
            if standbys.any(|location| location.host == *host) {
                remaining.standbys.insert(record.id, record);
            }
        }
    }
    remaining
}

/// Whether an operator has aborted the evacuation's latest move of this disk, so that the disk is to stay
/// where it is. A move that merely gives way is withdrawn instead.
pub(crate) fn is_spared(cluster: &Cluster, evacuation: &str, disk: DiskId) -> bool {
    let latest = cluster
        .catalog
        .index
        .evacuated
        .get(evacuation)
        .and_then(|all| all.get(&disk));
    let ending = latest.and_then(|(_, id)| cluster.catalog.moves.get(id)?.ending.as_ref());
    ending.is_some_and(|ending| ending.state == MoveState::Aborted && !ending.is_withdrawn)
}

/// The disk's move, if `evacuation` has made it. No other move counts as that evacuation's progress.
pub(crate) fn own_move<'a>(
    evacuation: &EvacuationEntry,
    record: &'a DiskRecord,
) -> Option<&'a Move> {
    (record.moving.as_ref()).filter(|job| job.evacuation.as_ref() == Some(&evacuation.id))
}

/// Whether everything that a preparation can copy ahead has been copied once. That leaves out a disk
/// that an operator has spared or has let go, and a standby whose disk must move first.
pub(crate) fn is_prepared(
    cluster: &Cluster,
    evacuation: &EvacuationEntry,
    remaining: &RemainingWork,
) -> bool {
    let is_disk_ready = |record: &&Versioned<DiskRecord>| match own_move(evacuation, record) {
        Some(job) => !job.background || is_copied(cluster, record, job),
        None => is_spared(cluster, &evacuation.id, record.id),
    };
    let is_standby_ready = |record: &&Versioned<DiskRecord>| {
        let replacement = record.standby_locations().nth(1);
        cluster.catalog.evacuation_of(&record.owner.host).is_some()
            || replacement.is_some_and(|location| is_seeded(cluster, record, location))
    };
    let mut hosts = evacuation.hosts.iter();
    hosts.all(|host| !cluster.has_unsettled_disks(host))
        && remaining.disks.values().all(is_disk_ready)
        && remaining.standbys.values().all(is_standby_ready)
}

/// How much data the evacuation's new standbys have been given. It is not known while some disk's owner has not
/// reported.
pub(crate) fn bytes_seeded(cluster: &Cluster, entry: &EvacuationEntry) -> Option<u64> {
    if entry.state.is_final() {
        return entry.bytes_seeded;
    }
    let mut listed = BTreeSet::from_iter(entry.homes.keys().copied());
    let leaving = remaining_work(cluster, entry).standbys;
    listed.extend(leaving.keys());
    let seeded = |record: &Versioned<DiskRecord>| {
        let Some(standby) = &record.standby else {
            return Some(0);
        };
        let home = entry.homes.get(&record.id).cloned().unwrap_or_default();
        let host = &standby.location.host;
        let is_replaced = home.standby.is_some_and(|first| match entry.is_return() {
            // A standby that has gone ahead of its disk is on the disk's home.
            true => {
                first == *host || (first == record.owner.host && home.owner.as_ref() == Some(host))
            }
            false => {
                let had_to_leave = entry.hosts.contains(&first) || first == record.owner.host;
                had_to_leave && !entry.hosts.contains(host)
            }
        });
        let seeding = (standby.replacement.as_ref()).filter(|_| leaving.contains_key(&record.id));
        if !is_replaced && seeding.is_none() {
            return Some(0);
        }
        let whole = cluster.copy_report(&record.owner)?.allocated_bytes;
        let lacking = seeding.map_or(0, |at| bytes_lacking(cluster, record, at).unwrap_or(whole));
        Some(whole.saturating_sub(lacking))
    };
    (cluster.catalog.records(&listed))
        .try_fold(0, |sum: u64, it| Some(sum.saturating_add(seeded(it)?)))
}
