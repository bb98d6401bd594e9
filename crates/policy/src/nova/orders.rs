//! The bridge's orders, and what a host lacks in Nova's eyes.

use tidewater_api::nova::{NovaMigration, NovaOrders};
use tidewater_cluster::Cluster;
use tidewater_ownership::HostName;

use crate::facts::machines;

/// Why nothing is known of Nova, as a clause for an operator.
pub(crate) const SILENCE: &str = "tidewater-bridge does not report, or cannot ask Nova";

fn is_closed(cluster: &Cluster, host: &HostName) -> bool {
    cluster.is_closed(host) || cluster.catalog.rollouts.is_patching(host)
}

pub fn orders(cluster: &Cluster) -> NovaOrders {
    let catalog = cluster.catalog;
    let servers = catalog.machines.busy().filter(|(_, it)| it.is_novas());
    let migrations = servers.filter_map(|(vm, entry)| {
        let migration = entry.migration.as_ref()?;
        let order = NovaMigration {
            server: vm.clone(),
            from: entry.host.clone(),
            to: migration.to.clone(),
            is_called_off: machines::is_called_off(cluster, migration),
        };
        Some((migration.id, order))
    });
    let known = cluster.fleet.cloud.hosts.iter();
    let mut questions = cluster.fleet.cloud.questions.iter();
    NovaOrders {
        stamp: Some(cluster.fleet.stamp()),
        is_survey_due: questions.any(|(host, (at, _))| !cluster.has_asked_nova_since(host, *at)),
        digests: known
            .map(|(name, it)| (name.clone(), it.digest.clone()))
            .collect(),
        closed: catalog
            .hosts
            .keys()
            .filter(|it| is_closed(cluster, it))
            .cloned()
            .collect(),
        migrations: migrations.collect(),
    }
}

/// What keeps a patched host from counting as back in Nova. A reboot can be too short for Nova to notice.
pub(crate) fn lack(cluster: &Cluster, host: &HostName) -> Option<&'static str> {
    if cluster.misses_nova(host) {
        return Some(SILENCE);
    }
    let alive_in = cluster.fleet.cloud.alive_in_boot.get(host.as_str());
    let is_back = cluster.nova_host(host)?.is_up
        && (!is_closed(cluster, host) || alive_in.copied() == cluster.fleet.boot_of(host));
    (!is_back).then_some("its nova-compute does not report")
}
