//! Chooses the stale copies that go, because their retention has ended or because incoming copies and guests need the room.

use std::collections::BTreeSet;

use tidewater_api::agent::CopyReport;
use tidewater_cluster::fleet::{HostStatus, Seconds};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{Cluster, Flaw, clock, owner_flaw_beside};
use tidewater_ownership::{Change, DiskId, DiskRecord, HostName, KeepReason, Retired, Role};

use super::revise;
use crate::capacity::{Fate, fate, ledger, records_in_flux};
use crate::changes::keep;
use crate::facts::snapshots::may_hold_last_instant;

/// A retired copy, as its host has reported it.
struct OldImage<'a> {
    record: &'a Versioned<DiskRecord>,
    retired: &'a Retired,
    copy: &'a CopyReport,
    fate: Fate,
}

/// The updates that free what `host` lacks. `since` is when its shortage was first seen. It is `None` if another
/// report of `host` must come first.
pub fn discards(cluster: &Cluster, host: &HostName, since: Seconds) -> Option<Vec<RegistryUpdate>> {
    let mut updates = Vec::new();
    let Some(status) = (cluster.host_status(host)).filter(|it| it.is_fresh(cluster.now)) else {
        return Some(updates);
    };
    let ledger = ledger(cluster, host);
    for (drive, account) in ledger.accounts_with(|need| need.is_active) {
        let reported = status.space.iter().find(|it| it.drive == drive);
        let mut for_writers = reported.map_or(0, |it| it.lacking_bytes);
        let mut for_copies = account.shortfall_bytes(ledger.fill_max);
        if for_writers.max(for_copies) == 0 || account.reclaimable_bytes == 0 {
            continue;
        } else if is_deleting(cluster, status, since) {
            return None;
        }
        let mut candidates = Vec::new();
        for image in old_images(cluster, host).filter(|it| it.copy.drive == drive) {
            let (bytes, is_seed) = (
                image.copy.space_bytes(),
                ledger.need(image.record.id).is_some(),
            );
            match (image.fate, is_seed) {
                (Fate::Goes, _) => {
                    for_copies = for_copies.saturating_sub(bytes);
                    for_writers = for_writers.saturating_sub(if is_seed { 0 } else { bytes });
                }
                (Fate::MayGiveWay, _) => {
                    candidates.push((usefulness(image.retired, is_seed), image))
                }
                (Fate::Stays | Fate::MaySeed, _) => {}
            }
        }
        candidates.sort_by_key(|(usefulness, _)| *usefulness);
        let sizes = Vec::from_iter(candidates.iter().map(|(_, it)| it.copy.space_bytes()));
        for index in fewest(&sizes, for_writers.max(for_copies)) {
            let OldImage { record, copy, .. } = candidates[index].1;
            let update = revise::revise(cluster, record, &[Change::Discard { copy: copy.copy }]);
            let note = format!(
                "the stale copy of {} on {host} gives way, for lack of space",
                record.name
            );
            updates.extend(update.map(|update| update.note(note)));
        }
    }
    Some(updates)
}

fn old_images<'a>(cluster: &'a Cluster, host: &'a HostName) -> impl Iterator<Item = OldImage<'a>> {
    records_in_flux(cluster, host).flat_map(move |record| {
        let here = record
            .retired
            .iter()
            .filter(move |it| it.location.host == *host);
        here.filter_map(move |retired| {
            let copy = cluster
                .copy_report(&retired.location)
                .filter(|it| it.space_bytes() > 0)?;
            let fate = fate(cluster, record, retired, copy);
            Some(OldImage {
                record,
                retired,
                copy,
                fate,
            })
        })
    })
}

/// Whether the report was made while a copy was being deleted, so that more space is about to be free than it
/// shows. A copy that no record lists may also be there for good, so that counts only for a while.
fn is_deleting(cluster: &Cluster, status: &HostStatus, since: Seconds) -> bool {
    status.copies.values().any(|copy| {
        let record = cluster.catalog.disks.get(&copy.disk);
        match record.and_then(|record| record.role(copy.copy)) {
            Some(Role::Discarded) => copy.is_unreadable && copy.error.is_none(),
            None => !status.measured_since(since),
            Some(_) => false,
        }
    })
}

/// Ranks a stale copy by how much would be lost with it. `is_seed` says whether a queued move is to take it over.
fn usefulness(retired: &Retired, is_seed: bool) -> impl Ord + Copy + use<> {
    // What a failover has left may hold writes that were never acknowledged, and that an operator may want.
    let was_overtaken = retired.owned.is_some() && !retired.stopped_first;
    (
        was_overtaken,
        is_seed,
        !retired.is_abandoned(),
        retired.is_tracked,
        retired.since,
    )
}

/// The indexes of the first of `sizes` that add up to `wanted_bytes`, without those that later ones have made
/// needless. If all together are too little, those are all.
fn fewest(sizes: &[u64], wanted_bytes: u64) -> Vec<usize> {
    let (mut count, mut total) = (0, 0_u64);
    while total < wanted_bytes && count < sizes.len() {
        total = total.saturating_add(sizes[count]);
        count += 1;
    }
    let is_needed = |index: &usize| {
        let without = total.saturating_sub(sizes[*index]);
        if without >= wanted_bytes {
            total = without;
        }
        without < wanted_bytes
    };
    (0..count).rev().filter(is_needed).collect()
}

/// How long a retired copy is kept.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// For what a move that was given up has left at its destination.
    pub abandoned: jiff::SignedDuration,
    /// For any other copy.
    pub stale: jiff::SignedDuration,
}

/// The updates that discard those retired copies of `disks` whose retention has ended, or keep them for an
/// operator if their owner has never compared them. The disks whose updates
/// are held back stay in the set, to be looked at again.
pub fn expired_copies(
    cluster: &Cluster,
    retention: Retention,
    disks: &mut BTreeSet<DiskId>,
) -> Vec<RegistryUpdate> {
    let now = clock::unix_seconds();
    let is_expired = |retired: &&Retired| {
        let keep = match retired.is_abandoned() {
            true => retention.abandoned,
            false => retention.stale,
        };
        retired.is_expendable() && now.saturating_sub(retired.since) > keep.unsigned_abs().as_secs()
    };
    let due = std::mem::take(disks);
    let records = cluster.catalog.records(&due);
    let discards = records.filter_map(|record| {
        // A move that is queued for that host will take the copy over.
        let destination = record.moving.as_ref().map(|job| &job.to.host);
        let flaw = |it: &Retired| owner_flaw_beside(cluster, record, it.location.copy);
        let mut expired = (record.retired.iter().filter(is_expired))
            .filter(|it| matches!(flaw(it), None | Some(Flaw::Uncompared)))
            .filter(|retired| !may_hold_last_instant(cluster, record, retired));
        let unwanted = expired.find(|retired| Some(&retired.location.host) != destination)?;
        let at = &unwanted.location;
        let change = match flaw(unwanted) {
            // A retired copy cannot be compared any more, so this flaw would never end.
            Some(_) => keep(at, record.epoch, KeepReason::AheadOfOwner),
            None => Change::Discard { copy: at.copy },
        };
        let update = revise::revise(cluster, record, &[change]).ok()?;
        disks.extend(update.why_held_back().map(|_| record.id));
        Some(update)
    });
    discards.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_useful_copies_go_and_no_more_than_are_needed() {
        assert_eq!(fewest(&[3, 3, 3], 0), [0; 0]);
        assert_eq!(fewest(&[3, 3, 3], 3), [0]);
        assert_eq!(fewest(&[3, 3, 3], 4), [1, 0]);
        assert_eq!(fewest(&[1, 1, 9, 9], 5), [2]);
        assert_eq!(fewest(&[1, 1, 9, 9], 10), [2, 0]);
        assert_eq!(fewest(&[1, 2], 9), [1, 0]);
    }
}
