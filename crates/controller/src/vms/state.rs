//! Where a VM is, and what it has of its disks.

use std::collections::BTreeSet;

use tidewater_ownership::{DiskRecord, HostName};

use crate::cluster::Cluster;
use crate::disks::has_guest;
use crate::store::VmEntry;

/// The VMs whose [`vm_host`] is `host`. This looks only at that host's disks and machines.
pub(crate) fn vms_on<'a>(cluster: &Cluster<'a>, host: &HostName) -> BTreeSet<&'a str> {
    let attached = (cluster.catalog.on_host(host))
        .filter(|record| !record.deleted && record.attachments.on(host).is_some())
        .filter_map(|record| record.vm.as_deref());
    let machines = cluster.catalog.machines.concerning(host);
    let candidates = attached.chain(machines.map(|(vm, _)| vm.as_str()));
    candidates
        .filter(|vm| vm_host(cluster, vm) == Some(host))
        .collect()
}

/// The host on which the machine of `vm` runs or, if it is shut off, is defined. Without libvirt, that
/// is the host whose guest may write its disks.
pub(crate) fn vm_host<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a HostName> {
    if let Some(machine) = cluster.catalog.machines.get(vm) {
        return Some(&machine.host);
    }
    // A machine that has just migrated may have written only some of its disks. The older attachments
    // of the others are still listed, and do not count.
    let disks = || cluster.catalog.of_vm(vm).map(|record| &record.attachments);
    let mut writers = disks().filter_map(|attachments| Some(&attachments.live().first()?.host));
    let has_all =
        |host: &&HostName| disks().all(|it| it.live().is_empty() || it.on(host).is_some());
    let first = writers.next()?;
    Some(
        [first]
            .into_iter()
            .chain(writers)
            .find(has_all)
            .unwrap_or(first),
    )
}

/// Whether every disk of `vm` has an attachment to `host` that is not fenced. One disk proves nothing,
/// because a disk that was lost with its host keeps its attachment there.
pub(crate) fn has_all_disks(cluster: &Cluster, vm: &str, host: &HostName) -> bool {
    let mut records = cluster.catalog.of_vm(vm).peekable();
    records.peek().is_some() && records.all(|record| record.attachments.on(host).is_some())
}

/// Whether a disk that has the label `vm` is in use on `host` by another guest than that VM's machine.
pub(crate) fn is_lent(cluster: &Cluster, vm: &str, record: &DiskRecord, host: &HostName) -> bool {
    // A leftover has lost its attachments, so one that remains on its host is not its own.
    let is_absent =
        |entry: &VmEntry| entry.is_without(record.id) || entry.leftovers.contains_key(host);
    (cluster.catalog.machines.get(vm)).is_some_and(|entry| is_absent(entry))
        && record.attachments.on(host).is_some()
        && has_guest(cluster, record, host)
}

/// The disks that the active domain of `vm` has on vhost-user. A domain that has not booted since its adoption
/// still uses NBD, whatever its definition says.
pub(crate) fn on_vhost_user<'a>(
    cluster: &Cluster<'a>,
    vm: &str,
    entry: &VmEntry,
) -> Vec<&'a DiskRecord> {
    let status = (cluster.libvirt(&entry.host)).filter(|_| entry.adoption.is_none());
    let domain = cluster
        .domain(&entry.host, vm)
        .filter(|it| it.state.is_active());
    let disks = domain.into_iter().flat_map(|domain| &domain.disks);
    let disks =
        disks.filter(|disk| status.is_some_and(|it| it.report.on_vhost_user.contains(disk)));
    (disks.filter_map(|disk| Some(&cluster.catalog.named(disk)?.value))).collect()
}

/// Whether a roll call has settled every disk of `vm`, so that their attachments can be believed.
pub(crate) fn are_disks_settled(cluster: &Cluster, vm: &str) -> bool {
    (cluster.catalog.of_vm(vm)).all(|record| cluster.catalog.is_settled(record))
}

/// Why the libvirt service on `host` cannot be used, as a clause for an operator.
pub(crate) fn libvirt_problem(cluster: &Cluster, host: &HostName) -> String {
    let status = cluster.fleet.libvirt.get(host);
    let heard = status.filter(|status| status.is_heard(cluster.now));
    match heard.and_then(|status| status.report.problem.as_ref()) {
        Some(problem) => format!("libvirt on {host} does not answer ({problem})"),
        None => format!("tidewater-libvirt on {host} does not report"),
    }
}
