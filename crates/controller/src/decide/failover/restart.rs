//! Chooses the host on which a failed host's machine is restarted, once its disks are served elsewhere.

use std::cmp::Reverse;

use tidewater_api::libvirt::DomainState;
use tidewater_ownership::{AttachMode, Change, HostName};

use crate::cluster::Cluster;
use crate::decide::machines::{memory, restart_machine};
use crate::decide::revise_within;
use crate::fleet::LIBVIRT_UP_SECONDS;
use crate::store::{FailoverGroup, Migration, RegistryUpdate, VmEntry};

/// Whether the group's VM has a machine on the failed `host`, and nobody has attached its disks since they
/// were fenced. The destination of a migration that was under way does not count.
pub(super) fn is_due(cluster: &Cluster, host: &HostName, group: &FailoverGroup) -> bool {
    let machine = (group.vm.as_ref()).and_then(|vm| cluster.catalog.machines.get(vm));
    machine.is_some_and(|machine| {
        let destination = machine.migration.as_ref().map(|migration| &migration.to);
        let records = cluster.catalog.records(&group.disks);
        let mut attachments = records.flat_map(|record| record.attachments.live());
        machine.host == *host && attachments.all(|it| Some(&it.host) == destination)
    })
}

/// Returns the machine's new host with the update that attaches its disks there and has it restarted, or
/// says why no host can take it. Returns `None` while a new leader has yet to hear from the hosts' libvirt.
pub(super) fn decide(
    cluster: &Cluster,
    group: &FailoverGroup,
) -> Option<Result<(HostName, RegistryUpdate), String>> {
    let (vm, machine) = cluster.catalog.machines.named(group.vm.as_ref()?)?;
    let mut records = cluster
        .catalog
        .records(&group.disks)
        .filter(|it| !it.deleted);
    let is_heard = |host| cluster.fleet.libvirt.contains_key(host);
    let destination = machine.migration.iter().map(|migration| &migration.to);
    let owners = cluster.catalog.of_vm(vm).map(|record| &record.owner.host);
    if cluster.seconds_in_generation() < LIBVIRT_UP_SECONDS
        && !destination.chain(owners).all(is_heard)
    {
        return None;
    }
    let Some(to) = choose_host(cluster, vm, machine) else {
        let mut why =
            "no host has a libvirt service that reports, and enough free memory".to_owned();
        why.extend(machine.migration.as_ref().map(|Migration { to, .. }| {
            format!(
                " (to use {to}, to which it was migrating, destroy any domain of it there and run \
                 `tidewater vm restart {vm} --host {to}`)"
            )
        }));
        return Some(Err(why));
    };
    let attach = [Change::Attach(to.clone(), AttachMode::Force)];
    let update = records.try_fold(restart_machine(cluster, vm, to)?, |update, record| {
        revise_within(cluster, update, record, &attach, None)
    });
    Some(
        update
            .map(|update| (to.clone(), update))
            .map_err(|why| why.to_string()),
    )
}

/// Prefers a host on which a migration has already left the machine running, then the host that has most
/// of its data, and then any open host with the most free memory. The disks follow the machine later.
fn choose_host<'a>(cluster: &Cluster<'a>, vm: &str, machine: &'a VmEntry) -> Option<&'a HostName> {
    let state = |host| cluster.domain_state(host, vm);
    let destination = machine.migration.as_ref().map(|migration| &migration.to);
    // The guest there has been fenced together with the source's, if its memory may be out of date.
    let has_disks = |to| {
        let disks = machine.migration.iter().flat_map(|it| &it.disks);
        (cluster.catalog.records(disks)).all(|it| it.deleted || it.attachments.on(to).is_some())
    };
    if let Some(to) =
        destination.filter(|to| state(to) == Some(DomainState::Running) && has_disks(to))
    {
        return Some(to);
    }
    let rank = |host: &'a HostName| {
        let memory = memory(cluster, host).filter(|it| it.fits(vm, machine.memory_needed()))?;
        let here = (cluster.catalog.of_vm(vm)).filter(|record| record.owner.host == *host);
        let bytes_here: u64 = here.map(|record| record.size_bytes).sum();
        let is_open = !cluster.catalog.hosts.get(host)?.cordoned;
        // A domain that is active there would be taken for the restarted machine. A migration's destination
        // may get such a domain at any moment, whatever it has reported.
        let is_usable = *host != machine.host
            && Some(host) != destination
            && cluster.is_up(host)
            && cluster.catalog.emptying(host).is_none()
            && !state(host).is_some_and(DomainState::is_active);
        is_usable.then_some((bytes_here, is_open, memory.room_for(vm), Reverse(host)))
    };
    let owners = cluster.catalog.of_vm(vm).map(|record| &record.owner.host);
    let best = (owners.filter_map(rank).max())
        .or_else(|| cluster.catalog.hosts.keys().filter_map(rank).max());
    best.map(|(.., Reverse(host))| host)
}
