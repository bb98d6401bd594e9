//! VMs as operators see them.

use std::collections::BTreeSet;

use tidewater_api::Vm;

use crate::assess;
use crate::cluster::Cluster;

/// The VM with this name as the API shows it.
pub(crate) fn vm(cluster: &Cluster, name: &str) -> Vm {
    let records = || cluster.catalog.of_vm(name);
    let disks = BTreeSet::from_iter(records().map(|record| record.name.clone()));
    let disk_hosts = BTreeSet::from_iter(records().map(|record| record.owner.host.clone()));
    Vm {
        name: name.to_owned(),
        host: assess::vm_host(cluster, name).cloned(),
        disks: Vec::from_iter(disks),
        disk_hosts: Vec::from_iter(disk_hosts),
        size_bytes: records().map(|record| record.size_bytes).sum(),
    }
}
