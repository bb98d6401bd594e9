//! Which hosts a restored registry still waits for, and which of their reports are recent enough to
//! repair it from.

use tidewater_ownership::HostName;

use crate::cluster::Cluster;
use crate::fleet::{HostStatus, UP_SECONDS};

/// The registered hosts whose reports the records have yet to be repaired from.
pub(crate) fn awaited_hosts<'a>(cluster: &'a Cluster) -> impl Iterator<Item = &'a HostName> {
    cluster
        .catalog
        .hosts
        .keys()
        .filter(|host| cluster.catalog.awaits(host))
}

/// The latest report of `host`, if it was made in this generation. An older report may lack an
/// epoch that the lost registry gave out just before the end.
pub(crate) fn post_restore_report<'a>(
    cluster: &'a Cluster,
    host: &HostName,
) -> Option<&'a HostStatus> {
    cluster
        .host_status(host)
        .filter(|status| status.measured_since(cluster.fleet.generation_since))
}

/// Whether every host that is up has had time to report to this leader in this generation.
pub(crate) fn have_hosts_had_time(cluster: &Cluster) -> bool {
    let since = cluster
        .fleet
        .generation_since
        .max(cluster.fleet.listening_since);
    cluster.now - since >= UP_SECONDS
}
