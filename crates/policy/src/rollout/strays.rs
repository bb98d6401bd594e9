//! Brings back the disks that the scheduler's returns have missed.
//!
//! The scheduler knows one home for each group. But a VM may have begun on several hosts, and a disk may have joined
//! or left a VM since. So each journey also notes where each disk was, and a last intent puts any stray there.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::Cluster;
use tidewater_cluster::store::rollouts::{JourneyEntry, Stored, journey_id};
use tidewater_cluster::store::{Group, Home, Put, RegistryUpdate};
use tidewater_ownership::DiskId;

use super::input::is_given_up;
use super::puts::{INTENTS_PER_STEP_MAX, new_intent};
use super::update;
use crate::intents;

/// The [`JourneyEntry::disks`] of a group that is about to be moved.
pub(super) fn note(
    cluster: &Cluster,
    rollout: Stored,
    group: &Group,
) -> BTreeMap<DiskId, (u64, Home)> {
    let earlier = rollout.parts.journeys.get(group);
    let mut disks = earlier.map(|it| it.disks.clone()).unwrap_or_default();
    for record in (group.records(cluster.catalog)).filter(|_| rollout.entry.options.returns) {
        let home = Home {
            owner: Some(record.owner.host.clone()),
            standby: record.standby.as_ref().map(|it| it.location.host.clone()),
        };
        disks
            .entry(record.id)
            .or_insert((cluster.catalog.revision.0, home));
    }
    disks
}

/// The update that sends some strays home, if there are any. No other move of the rollout may be under way.
pub fn send_home(cluster: &Cluster, rollout: Stored) -> Option<RegistryUpdate> {
    let (catalog, journeys) = (cluster.catalog, &rollout.parts.journeys);
    let mut notes = Vec::from_iter(journeys.values().flat_map(|it| &it.disks));
    // A disk's first note is inserted last, and so counts.
    notes.sort_by_key(|(_, (revision, _))| std::cmp::Reverse(*revision));
    let homes = BTreeMap::from_iter(notes.into_iter().map(|(disk, (_, home))| (*disk, home)));
    let strays = homes.iter().filter_map(|(disk, home)| {
        let (record, home) = (catalog.disks.get(disk)?, home.owner.as_ref()?);
        let is_due = !record.deleted && record.owner.host != *home;
        (is_due && !is_given_up(cluster, rollout, home)).then(|| Group::of(record))
    });
    let strays = strays.filter(|group| journeys.get(group).is_none_or(|it| !it.is_over));
    let strays = BTreeSet::from_iter(strays.take(INTENTS_PER_STEP_MAX));
    strays.first()?;
    strays
        .into_iter()
        .try_fold(update::in_sequence(cluster), |update, group| {
            let has_failed = |home: &Home| home.hosts().any(|it| is_given_up(cluster, rollout, it));
            let records = || group.records(catalog);
            let disks = records().filter_map(|it| Some((it.id, (*homes.get(&it.id)?).clone())));
            let put = Put {
                group: group.clone(),
                owner: None,
                standby: None,
                disks: disks.filter(|(_, home)| !has_failed(home)).collect(),
                may_go_elsewhere: false,
                leaves_machine: false,
                rank: 0,
            };
            let journey = JourneyEntry {
                home: records().next()?.owner.host.clone(),
                standby_home: None,
                handoffs: 0,
                disks: note(cluster, rollout, &group),
                is_over: true,
            };
            let intent = new_intent(cluster, rollout, put);
            Some(
                intents::store(cluster, update, &intent)
                    .put(&*journey_id(rollout.id(), &group), &journey),
            )
        })
}
