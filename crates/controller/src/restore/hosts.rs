//! Which hosts a restored registry still waits for, and which of their reports are recent enough to
//! repair it from.

use tidewater_ownership::HostName;

use crate::cluster::Cluster;
use crate::fleet::HostStatus;

pub(crate) fn awaited_hosts<'a>(cluster: &'a Cluster) -> impl Iterator<Item = &'a HostName> {
    cluster
        .catalog
        .hosts
        .keys()
        .filter(|host| cluster.catalog.awaits(host))
}

/// An older report may predate an epoch that the lost registry gave out.
pub(crate) fn post_restore_report<'a>(
    cluster: &'a Cluster,
    host: &HostName,
) -> Option<&'a HostStatus> {
    cluster
        .host_status(host)
        .filter(|it| it.measured_since(cluster.fleet.generation_since))
}
