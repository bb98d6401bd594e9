//! Says which groups pass their stages together, and which standbys must win their disks in one transaction.
//!
//! Each lost host's entry has its own group of a VM. Those that one decision has begun all list the same disks.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{FailoverEntry, FailoverGroup, FailoverStage, Versioned};
use tidewater_ownership::{Change, DiskId, DiskRecord, HostName};

/// The active groups of one unit, each with its host. They are at the same stage.
#[derive(Debug)]
pub(super) struct Crew<'a> {
    pub disks: &'a BTreeSet<DiskId>,
    pub is_preparing: bool,
    pub members: Vec<(&'a HostName, &'a FailoverGroup)>,
}

impl<'a> Crew<'a> {
    pub(super) fn hosts(&self) -> impl Iterator<Item = &'a HostName> + Clone {
        self.members.iter().map(|(host, _)| *host)
    }
}

/// Sorts the active groups of these hosts' entries into crews.
pub(super) fn crews<'a>(entries: &[(&'a HostName, &'a FailoverEntry)]) -> Vec<Crew<'a>> {
    let mut crews = BTreeMap::<_, Vec<_>>::new();
    for (host, entry) in entries {
        for group in entry.groups.iter().filter(|it| it.is_active()) {
            let key = (&group.disks, group.stage == FailoverStage::Preparing);
            crews.entry(key).or_default().push((*host, group));
        }
    }
    let crew = |((disks, is_preparing), members)| Crew {
        disks,
        is_preparing,
        members,
    };
    crews.into_iter().map(crew).collect()
}

/// The other disks that must change hands together with `record`, if `change` gives that to its standby.
/// There are none once some disk of its group has left the failed host.
pub fn companions<'a>(
    cluster: &Cluster<'a>,
    record: &DiskRecord,
    change: &Change,
) -> Vec<&'a Versioned<DiskRecord>> {
    let (Change::Failover { id, .. } | Change::Commit { id, .. }) = change else {
        return Vec::new();
    };
    let catalog = cluster.catalog;
    let promoting = |it: &DiskRecord| {
        let group = catalog.failovers.get(&it.owner.host)?.group_of(it.id)?;
        (group.is_active() && group.promotions.contains_key(&it.id)).then_some(group)
    };
    let Some(own) = promoting(record).filter(|it| it.promotions[&record.id] == *id) else {
        return Vec::new();
    };
    let mut promoted = catalog.records(own.promotions.keys());
    if promoted.any(|it| !it.deleted && it.owner.host != record.owner.host) {
        return Vec::new();
    }
    let is_of_crew = |it: &FailoverGroup| (&it.disks, &it.stage) == (&own.disks, &own.stage);
    let others = (catalog.records(&own.disks)).filter(|it| it.id != record.id && !it.deleted);
    others
        .filter(|it| promoting(it).is_some_and(is_of_crew))
        .collect()
}
