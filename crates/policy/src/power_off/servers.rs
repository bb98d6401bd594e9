//! What Nova knows against powering a host off.

use tidewater_cluster::Cluster;
use tidewater_ownership::HostName;

use super::Obstacle;

/// Nova's reasons why `host` must stay on. Its servers need not have any of Tidewater's disks.
pub(crate) fn power_off_obstacles<'a>(
    cluster: &Cluster<'a>,
    host: &HostName,
) -> Vec<(Obstacle, Option<&'a str>)> {
    if cluster.misses_nova(host) {
        return vec![(Obstacle::UnknownServers, None)];
    }
    let Some(status) = cluster.nova_host(host) else {
        return Vec::new();
    };
    let is_enabled = status.disabled_by.is_none();
    (status.servers.iter())
        .filter(|(_, it)| it.state.is_active() || it.task.is_some())
        .map(|(id, _)| (Obstacle::Server, Some(id.as_str())))
        .chain(is_enabled.then_some((Obstacle::EnabledInNova, None)))
        .collect()
}
