//! The disks that no copy serves now.
//!
//! A disk counts only once something is known against its owner. So the pause of a handoff does not, and neither does a new
//! leader's wait for its first reports.

use std::collections::BTreeSet;

use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::{Cluster, Flaw, flaws};
use tidewater_ownership::{DiskId, DiskRecord, Epoch};

use crate::reverts;

/// Why nobody serves the disk, if nobody does.
pub fn why_unserved(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let Some(flaw) = flaw(cluster, record) else {
        return reverts::why_stuck(cluster, record);
    };
    Some(match cluster.waiting(record) {
        Some(waiting) => format!("it waits, because {}", waiting.reason),
        None => format!("its copy on {} {flaw}", record.owner.host),
    })
}

fn flaw<'a>(cluster: &'a Cluster, record: &DiskRecord) -> Option<Flaw<'a>> {
    let is_made = !record.deleted && record.epoch > Epoch::UNINITIALIZED;
    (is_made && !cluster.is_serving(record)).then_some(())?;
    flaws(cluster, record, &record.owner).find(|flaw| match flaw {
        Flaw::Unconfirmed => cluster.waiting(record).is_some(),
        Flaw::Stale | Flaw::Differs => false,
        _ => true,
    })
}

/// All such disks. This looks only at the hosts and the disks that are in some trouble.
pub fn unserved(cluster: &Cluster) -> BTreeSet<DiskId> {
    let Cluster { catalog, fleet, .. } = cluster;
    let silent = fleet.attention.unheard_since(cluster.now - UP_SECONDS);
    let on_hosts = (silent.chain(&fleet.attention.troubled)).flat_map(|host| catalog.on_host(host));
    let others = catalog
        .index
        .ownerless
        .iter()
        .chain(&catalog.index.reverting)
        .chain(fleet.roll_calls.open.keys());
    let suspects = on_hosts.chain(catalog.records(others));
    let unserved = suspects.filter(|record| {
        flaw(cluster, record).is_some() || reverts::why_stuck(cluster, record).is_some()
    });
    unserved.map(|record| record.id).collect()
}
