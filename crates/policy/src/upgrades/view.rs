//! The versions of the cluster and of its daemons, as operators see them.

use std::collections::BTreeMap;

use tidewater_api::{DaemonVersion, Upgrade};
use tidewater_cluster::Cluster;
use tidewater_version::Version;

/// How far an upgrade has got. `controllers` has the version of each running one, by its address.
pub fn upgrade(cluster: &Cluster, controllers: &BTreeMap<String, Version>) -> Upgrade {
    let controllers = controllers.iter().map(|(address, version)| DaemonVersion {
        name: address.clone(),
        version: *version,
        is_down: false,
    });
    let hosts = cluster.catalog.hosts.iter();
    let hosts = hosts.map(|(name, entry)| DaemonVersion {
        name: name.to_string(),
        version: entry.protocol_version,
        is_down: cluster.is_known_down(name),
    });
    Upgrade {
        cluster_version: cluster.catalog.cluster_version(),
        controllers: controllers.collect(),
        hosts: hosts.collect(),
    }
}
