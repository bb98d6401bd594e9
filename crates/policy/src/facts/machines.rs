//! Where a VM is, and what it has of its disks.

use std::collections::BTreeSet;

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Migration, VmEntry};
use tidewater_ownership::{DiskName, DiskRecord, HostName};

use super::guests::has_guest;

/// The VMs whose [`vm_host`] is `host`. This looks only at that host's disks and machines.
pub fn vms_on<'a>(cluster: &Cluster<'a>, host: &HostName) -> BTreeSet<&'a str> {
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
pub fn vm_host<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a HostName> {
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

/// Whether the domain of `vm` on `host` has lost none of its disks, and so is the VM's machine whatever the entry says.
///
/// The entry may have been restored from a backup, so this rests on the attachments and on what the host reports.
/// One disk proves nothing, because a disk that was lost with its host keeps its attachment there.
pub(crate) fn holds_its_disks(cluster: &Cluster, vm: &str, host: &HostName) -> bool {
    let domain = cluster.domain(host, vm);
    let of_guest = domain.and(cluster.libvirt(host));
    let of_guest = of_guest.and_then(|it| it.report.guest_disks.get(vm));
    let defined = domain.map_or(&[][..], |it| &it.disks);
    holds(cluster, vm, host, of_guest.map_or(defined, Vec::as_slice))
}

/// Whether `host` holds some of these `disks` of `vm`, and no other host holds any. If none is named, as in a domain
/// that runs on overlays, those count that the machine was last seen to use.
pub(crate) fn holds(cluster: &Cluster, vm: &str, host: &HostName, disks: &[DiskName]) -> bool {
    let entry = cluster.catalog.machines.stored(vm);
    let used = cluster.catalog.of_vm(vm).filter(|record| match disks {
        [] => entry.is_none_or(|it| !it.is_without(record.id)),
        named => named.contains(&record.name),
    });
    let holders = used.filter_map(|record| Some(&record.attachments.holder()?.host));
    BTreeSet::from_iter(holders) == BTreeSet::from([host])
}

/// Whether the disks that the machine uses have been attached elsewhere since its restart was ordered.
pub(crate) fn has_lost_restart(cluster: &Cluster, vm: &str, entry: &VmEntry) -> bool {
    let mut used = (cluster.catalog.of_vm(vm)).filter(|it| !entry.is_without(it.id));
    used.any(|it| !it.attachments.live().is_empty() && it.attachments.on(&entry.host).is_none())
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

/// Whether `host` has listed its domains since the registry last started cold.
pub(crate) fn has_surveyed(cluster: &Cluster, host: &HostName) -> bool {
    let generation = cluster.catalog.mark().generation;
    (cluster.libvirt(host)).is_some_and(|it| it.report.surveyed_after.generation == generation)
}

/// Whether a roll call has settled every disk of `vm`, so that their attachments can be believed.
pub(crate) fn are_disks_settled(cluster: &Cluster, vm: &str) -> bool {
    (cluster.catalog.of_vm(vm)).all(|record| cluster.catalog.is_settled(record))
}

/// Why the libvirt service on `host` cannot be used, as a clause for an operator.
pub fn libvirt_problem(cluster: &Cluster, host: &HostName) -> String {
    let status = cluster.fleet.libvirt.get(host);
    let heard = status.filter(|status| status.is_heard(cluster.now));
    match heard.and_then(|status| status.report.problem.as_ref()) {
        Some(problem) => format!("libvirt on {host} does not answer ({problem})"),
        None => format!("tidewater-libvirt on {host} does not report"),
    }
}

/// Whether the intent that has ordered `migration` has ended.
pub(crate) fn is_called_off(cluster: &Cluster, migration: &Migration) -> bool {
    let evacuations = &cluster.catalog.intents;
    let evacuation = migration
        .evacuation
        .as_ref()
        .and_then(|id| evacuations.get(id));
    evacuation.is_none_or(|evacuation| evacuation.state.is_final())
}
