//! The alert for the snapshots that a copy has lost, wholly or in part.

use tidewater_api::AlertKind;
use tidewater_api::agent::CopyReport;
use tidewater_cluster::Cluster;
use tidewater_ownership::{DiskRecord, HostName, Role, Snapshot};

use crate::facts::snapshots::{copies, holders, may_hold_last_snapshot};
use crate::firing::Firing;

/// Alerts if `copy` may have wrong blocks in snapshots, and is the first from which those are read.
fn check_damage(
    cluster: &Cluster,
    record: &DiskRecord,
    host: &HostName,
    copy: &CopyReport,
    firing: &mut Firing,
) {
    let is_read = |it: &&Snapshot| {
        (holders(cluster, record, it.id).next())
            .is_some_and(|at| (at.copy, &at.host) == (copy.copy, host))
    };
    let mut damaged =
        (copy.snapshots.damaged.iter()).filter_map(|id| record.snapshot(*id).filter(is_read));
    if let Some(Snapshot { name, .. }) = damaged.next() {
        let (disk, others) = (&record.name, and_more(damaged.count()));
        let message = format!(
            "the copy of {disk} on {host} has had a bad block, which the snapshot {name}{others} may have lost. \
             `tidewater snapshot list {disk}` shows any other host that holds it. To give it up, run \
             `tidewater snapshot delete {disk} --name {name}`"
        );
        firing.about_disk(AlertKind::SnapshotLost, record, host, message);
    }
}

fn and_more(count: usize) -> String {
    match count {
        0 => String::new(),
        count => format!(" (and {count} more)"),
    }
}

/// Alerts on each copy on `host` that has lost listed snapshots. The alert lasts until an operator deletes those.
pub(super) fn check_snapshots(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    let Some(status) = cluster.host_status(host) else {
        return;
    };
    for copy in (status.snapshot_troubles.iter()).filter_map(|copy| status.copies.get(copy)) {
        let Some(record) = cluster.catalog.disks.get(&copy.disk) else {
            continue;
        };
        let is_own = |(at, role): (&tidewater_ownership::CopyLocation, Role)| {
            (at.copy, &at.host) == (copy.copy, host) && matches!(role, Role::Owner | Role::Standby)
        };
        check_damage(cluster, record, host, copy, firing);
        let mut lost =
            (copy.snapshots.lost.iter()).filter_map(|(id, why)| Some((record.snapshot(*id)?, why)));
        let Some((first, why)) = lost.next().filter(|_| record.copies().any(is_own)) else {
            continue;
        };
        let (disk, name) = (&record.name, &first.name);
        let others = and_more(lost.count());
        let is_unheard =
            |at: &&_| **at != record.owner && may_hold_last_snapshot(cluster, record, at);
        let unheard = copies(cluster, record)
            .filter(|at| !cluster.is_up(&at.host))
            .find(is_unheard);
        let remedy = match (holders(cluster, record, first.id).next(), unheard) {
            (Some(at), _) => format!(
                "{} still holds {name}, and `tidewater snapshot list {disk}` gives its export there",
                at.host
            ),
            (None, Some(at)) => format!("{} is down, and may hold {name}", at.host),
            (None, None) => format!("No host is known to hold {name}"),
        };
        let message = format!(
            "the copy of {disk} on {host} lacks the snapshot {name}{others}, because {why}. {remedy}. To give it \
             up, run `tidewater snapshot delete {disk} --name {name}`"
        );
        firing.about_disk(AlertKind::SnapshotLost, record, host, message);
    }
}
