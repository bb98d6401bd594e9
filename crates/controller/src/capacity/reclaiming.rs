//! The leader's loop that has stale copies give way, to incoming copies and to guests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_api::agent::CopyReport;
use tidewater_ownership::{Change, DiskRecord, HostName, Retired, Role};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::accounts::{ledger, records_in_flux};
use super::stale::{Fate, fate};
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::disks;
use crate::fleet::{HostStatus, Seconds};
use crate::reading::Reader;
use crate::store::{RegistryUpdate, Versioned};

/// The pause before another look at a host whose shortage has to wait for a report. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two rounds, in which further hosts may come up.
const INTERVAL_MIN: Duration = Duration::from_millis(2);

/// The hosts that may have come to lack space.
#[derive(Debug, Default)]
pub(crate) struct Suspects {
    hosts: parking_lot::Mutex<BTreeSet<HostName>>,
    added: Notify,
}

impl Suspects {
    pub(crate) fn add(&self, host: &HostName) {
        self.hosts.lock().insert(host.clone());
        self.added.notify_one();
    }
}

/// Runs for as long as this controller leads. A wake-up that is missed costs only time, because a host that
/// is refused space says so in its reports.
pub(crate) async fn run(controller: &Controller) {
    let suspects = &controller.may_lack_space;
    let mut short_since = BTreeMap::<HostName, Seconds>::new();
    loop {
        let patience = if short_since.is_empty() {
            Duration::MAX
        } else {
            RETRY_INTERVAL
        };
        timeout(patience, suspects.added.notified()).await.ok();
        let now = controller.read_briefly(|cluster| cluster.now);
        for host in std::mem::take(&mut *suspects.hosts.lock()) {
            short_since.entry(host).or_insert(now);
        }
        let (hosts, mut updates) = (Vec::from_iter(std::mem::take(&mut short_since)), Vec::new());
        controller.read_in_slices(&hosts, |cluster, hosts| {
            for (host, since) in hosts {
                let discards = discards(cluster, host, *since);
                let is_held_back = |it: &RegistryUpdate| it.why_held_back().is_some();
                if (discards.as_ref()).is_none_or(|all| all.iter().any(is_held_back)) {
                    short_since.insert(host.clone(), *since);
                }
                updates.extend(discards.into_iter().flatten());
            }
        });
        if !updates.is_empty()
            && let Err(error) = controller.commit_all(updates, "controller").await
        {
            tracing::warn!(%error, "cannot discard stale copies to make room");
        }
        sleep(INTERVAL_MIN).await;
    }
}

/// A retired copy, as its host has reported it.
struct OldImage<'a> {
    record: &'a Versioned<DiskRecord>,
    retired: &'a Retired,
    copy: &'a CopyReport,
    fate: Fate,
}

/// The updates that free what `host` lacks. `since` is when its shortage was first seen. It is `None` if another
/// report of `host` must come first.
fn discards(cluster: &Cluster, host: &HostName, since: Seconds) -> Option<Vec<RegistryUpdate>> {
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
                image.copy.allocated_bytes,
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
        let sizes = Vec::from_iter(candidates.iter().map(|(_, it)| it.copy.allocated_bytes));
        for index in fewest(&sizes, for_writers.max(for_copies)) {
            let OldImage { record, copy, .. } = candidates[index].1;
            let update = disks::revise(cluster, record, &[Change::Discard { copy: copy.copy }]);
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
                .filter(|it| it.allocated_bytes > 0)?;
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
