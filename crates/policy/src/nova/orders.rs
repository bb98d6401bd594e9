//! The bridge's orders, and what a host lacks in Nova's eyes.

use tidewater_api::nova::{NovaMigration, NovaOrders};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{HostEntry, RegistryUpdate};
use tidewater_ownership::HostName;
use tidewater_version::Version;

use crate::facts::machines;

/// Why nothing is known of Nova, as a clause for an operator.
pub(crate) const SILENCE: &str = "tidewater-bridge does not report, or cannot ask Nova";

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
            .filter(|it| cluster.is_closed(it))
            .cloned()
            .collect(),
        migrations: migrations.collect(),
    }
}

/// The update that stores whether `host` is Nova's, for a leader that does not hear the bridge.
pub(crate) fn note_host(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let entry = cluster.catalog.hosts.get(host)?;
    let has_nova = cluster.nova_host(host).is_some();
    let may_store = cluster.hears_nova() && cluster.catalog.cluster_version() >= Version::ADDITIONS;
    (may_store && has_nova != entry.has_nova).then(|| {
        let noted = HostEntry {
            has_nova,
            ..entry.value.clone()
        };
        cluster.new_update().replace(host, Some(entry), &noted)
    })
}

/// What keeps a patched host from counting as back in Nova, which takes a minute to notice that a nova-compute has
/// stopped. So a heartbeat must come from the present boot, and from after the patch if that was `patched_at`.
pub(crate) fn lack(
    cluster: &Cluster,
    host: &HostName,
    patched_at: Option<f64>,
) -> Option<&'static str> {
    if cluster.misses_nova(host) {
        return Some(SILENCE);
    }
    let is_alive = (cluster.fleet.cloud.heartbeats.get(host.as_str()))
        .is_some_and(|it| Some(it.boot) == cluster.fleet.boot_of(host) && it.after >= patched_at);
    let is_back = cluster.nova_host(host)?.is_up && (!cluster.is_closed(host) || is_alive);
    (!is_back).then_some("its nova-compute does not report")
}
