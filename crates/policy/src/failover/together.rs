//! Says which standbys of a group must win their disks in one transaction.

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{FailoverGroup, Versioned};
use tidewater_ownership::{Change, DiskRecord};

/// The other disks that must change hands together with `record`, if `change` gives that to its standby.
/// There are none once some disk of the group has left the failed host.
pub fn companions<'a>(
    cluster: &Cluster<'a>,
    record: &DiskRecord,
    change: &Change,
) -> Vec<&'a Versioned<DiskRecord>> {
    let (Change::Failover { id, .. } | Change::Commit { id, .. }) = change else {
        return Vec::new();
    };
    let host = &record.owner.host;
    let group = (cluster.catalog.failovers.get(host)).and_then(|it| it.group_of(record.id));
    let is_its_own =
        |group: &&FailoverGroup| group.is_active() && group.promotions.get(&record.id) == Some(id);
    let disks = (group.filter(is_its_own).into_iter()).flat_map(|it| it.promotions.keys());
    let others = (cluster.catalog.records(disks)).filter(|it| it.id != record.id && !it.deleted);
    let others = Vec::from_iter(others);
    match others.iter().all(|other| other.owner.host == *host) {
        true => others,
        false => Vec::new(),
    }
}
