//! Finds a disk's copies in the hosts' reports, whether or not its record names them.

use tidewater_api::agent::CopyReport;
use tidewater_ownership::{CopyLocation, DiskId, DiskRecord};

use super::{Cluster, drives};

/// Returns every reported copy of `disk`, with its host.
pub fn reported_copies<'a>(
    cluster: &'a Cluster,
    disk: DiskId,
) -> impl Iterator<Item = (&'a CopyLocation, &'a CopyReport)> {
    let locations = cluster.fleet.roll_calls.copies_of(disk);
    locations
        .filter_map(|location| Some((location, cluster.copy_report(location)?)))
        .filter(move |(_, copy)| copy.disk == disk)
}

/// Returns whether a roll call has ended with no trace of the disk, and none has turned up since. Its record then
/// names a single copy, which does not exist.
pub fn has_found_no_copy(cluster: &Cluster, record: &DiskRecord) -> bool {
    let has_every_drive = || {
        let host = &record.owner.host;
        (drives::reported_drives(cluster, host).iter()).all(|it| it.problem.is_none())
            && drives::missing_drives(cluster, host).next().is_none()
    };
    record.has_no_known_owner()
        && record.copies().count() == 1
        && cluster.catalog.is_settled(record)
        && reported_copies(cluster, record.id).all(|(at, _)| *at == record.owner)
        && has_every_drive()
}
