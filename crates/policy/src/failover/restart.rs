//! Chooses the host on which a failed host's machine is restarted, once its disks are served elsewhere.

use std::cmp::Reverse;

use tidewater_api::libvirt::DomainState;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::LIBVIRT_UP_SECONDS;
use tidewater_cluster::store::{
    FailoverGroup, Migration, NamedMachine, RegistryUpdate, Stage, VmEntry,
};
use tidewater_ownership::{AttachMode, Change, DiskRecord, HostName};
use tidewater_planner::{Candidate, MachineNeeds, Seat, Share, may_take};

use super::lost::Lost;
use crate::disks::revise_within;
use crate::placement;
use crate::vms::{arrived_on, has_usable_definition, restart_machine};

/// Whether the group's VM had its machine on the failed `host`, and nobody has attached all of its disks
/// elsewhere since they were fenced. The other end of a migration that was under way does not count.
pub(super) fn is_due(cluster: &Cluster, host: &HostName, group: &FailoverGroup) -> bool {
    machine(cluster, group).is_some_and(|(vm, machine)| {
        let has_left_source = cluster.libvirt(&machine.host).is_some()
            && !cluster.is_domain_active(&machine.host, vm);
        let is_here = machine.host == *host || (is_coming(machine, host) && has_left_source);
        let records = || cluster.catalog.records(&group.disks);
        // The failover has fenced the host, so it has been given these since. The registry may have been restored.
        let is_back = records().any(|record| record.attachments.on(host).is_some());
        is_here && !is_back && !records().all(|record| third_host(machine, record).is_some())
    })
}

/// Whether the machine was migrating to the failed `host`, and its source has yet to say whether it has left.
/// A migration that goes on for longer has not ended at the failure, and is left to its verdict.
pub(super) fn is_undecided(cluster: &Cluster, host: &HostName, group: &FailoverGroup) -> bool {
    machine(cluster, group).is_some_and(|(_, machine)| {
        let stage = machine.migration.as_ref().map(|migration| migration.stage);
        is_coming(machine, host)
            && (matches!(stage, Some(Stage::Sending | Stage::Watching))
                || cluster.libvirt(&machine.host).is_none())
            && cluster.now - cluster.fleet.failovers.seen_at(host) < LIBVIRT_UP_SECONDS
    })
}

/// The group's machine, unless it is for Nova to restart that.
fn machine<'a>(cluster: &Cluster<'a>, group: &FailoverGroup) -> Option<NamedMachine<'a>> {
    cluster
        .catalog
        .machines
        .named(group.vm.as_ref()?)
        .filter(|(_, it)| !it.is_novas())
}

fn is_coming(machine: &VmEntry, host: &HostName) -> bool {
    (machine.migration.as_ref()).is_some_and(|migration| migration.to == *host)
}

/// A host that the disk is attached to, other than the two ends of the machine's migration.
fn third_host<'a>(machine: &VmEntry, record: &'a DiskRecord) -> Option<&'a HostName> {
    let mut hosts = record.attachments.live().iter().map(|it| &it.host);
    hosts.find(|host| {
        machine.migration.is_none() || (**host != machine.host && !is_coming(machine, host))
    })
}

/// Returns the machine's new host with the update that attaches its disks there and has it restarted, or
/// says why it is not restarted. Returns `None` while a new leader has yet to hear from the hosts' libvirt.
pub(super) fn decide(
    cluster: &Cluster,
    failed: &HostName,
    group: &FailoverGroup,
) -> Option<Result<(HostName, RegistryUpdate), String>> {
    let (vm, machine) = machine(cluster, group)?;
    let mut records = cluster
        .catalog
        .records(&group.disks)
        .filter(|it| !it.deleted);
    let by_hand = format!("`tidewater vm restart {vm} --host HOST`");
    for record in cluster.catalog.records(&group.disks) {
        if let Some(other) = third_host(machine, record) {
            return Some(Err(format!(
                "its disk {} is attached to {other}, where a guest may be using it. To fence that \
                 guest and start the VM, run {by_hand}",
                record.name
            )));
        }
    }
    if let Some(to) = arrived_on(cluster, vm, machine).filter(|to| *to != failed) {
        return Some(Ok((to.clone(), restart_machine(cluster, vm, to)?)));
    }
    let is_heard = |host| cluster.fleet.libvirt.contains_key(host);
    let destination = (machine.migration.iter().map(|it| &it.to)).filter(|to| *to != failed);
    let owners = cluster.catalog.of_vm(vm).map(|record| &record.owner.host);
    if cluster.seconds_in_generation() < LIBVIRT_UP_SECONDS
        && !destination.chain(owners).all(is_heard)
    {
        return None;
    }
    let Some(to) = choose_host(cluster, failed, vm, machine) else {
        let mut why =
            "no host has a libvirt service that reports, and enough free memory".to_owned();
        let migration = machine.migration.as_ref().filter(|it| it.to != *failed);
        why.extend(migration.map(|Migration { to, .. }| {
            format!(
                " (to use {to}, to which it was migrating, destroy any domain of it there and run \
                 `tidewater vm restart {vm} --host {to}`)"
            )
        }));
        return Some(Err(format!(
            "{why}. Make room, and run `tidewater failover --host {failed}` again"
        )));
    };
    // Such a domain may well run on without Tidewater's disks, and its host may have its only definition.
    if !has_usable_definition(cluster, vm, machine) {
        return Some(Err(format!(
            "the registry has no definition of it that names its current storage, so its domain on {failed} \
             is left alone. If {failed} will not return, define the domain on another host by hand, and \
             run {by_hand}"
        )));
    }
    if machine.is_unwatched {
        return Some(Err(format!(
            "it was running on NBD, so a snapshot or a block copy may have put it on other storage just before \
             {failed} failed. If one was made, its latest writes are in that file. Otherwise run {by_hand}"
        )));
    }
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

/// Prefers a host that the rule of placement
/// allows, then the host that has most of its data, and then any open host with the most free memory. The disks
/// follow the machine later.
fn choose_host<'a>(
    cluster: &Cluster<'a>,
    failed: &HostName,
    vm: &str,
    machine: &'a VmEntry,
) -> Option<&'a HostName> {
    let state = |host| cluster.domain_state(host, vm);
    let destination = machine.migration.as_ref().map(|migration| &migration.to);
    let wants = placement::wants(cluster, placement::needs_of_vm(cluster, vm));
    // A VM that breaks a rule or is short of processors is better than one that is down.
    let essential = MachineNeeds {
        share: Share {
            memory_bytes: machine.memory_needed(),
            vcpus: 0,
        },
        ..MachineNeeds::default()
    };
    let lost = Lost::stored(cluster, failed, cluster.catalog.failovers.get(failed)?);
    let rank = |host: &'a HostName| {
        let compute = placement::compute(cluster, host)?;
        compute.can_run(vm, &essential).ok()?;
        let candidate = Candidate {
            name: host,
            rack: cluster.catalog.rack_of(host)?,
            up: true,
            is_closed: false,
            is_insisted_on: true,
            has_room: true,
            traits: &placement::traits(cluster, host),
            compute: Some(&compute),
        };
        let suits = may_take(&candidate, &wants.needs, Seat::Owner, &wants.members).is_ok();
        let memory = compute.room_for(vm).memory_bytes;
        let here = (cluster.catalog.of_vm(vm)).filter(|record| record.owner.host == *host);
        let bytes_here: u64 = here.map(|record| record.size_bytes).sum();
        let is_open = !cluster.is_closed(host);
        // A domain that is active there would be taken for the restarted machine. A migration's destination
        // may get such a domain at any moment, whatever it has reported.
        let is_usable = !lost.includes(cluster, host)
            && !cluster.catalog.rollouts.is_patching(host)
            && Some(host) != destination
            && cluster.is_up(host)
            && cluster.catalog.emptying(host).is_none()
            && !state(host).is_some_and(DomainState::is_active);
        is_usable.then_some((suits, bytes_here, is_open, memory, Reverse(host)))
    };
    let owners = cluster.catalog.of_vm(vm).map(|record| &record.owner.host);
    let best = (owners.filter_map(rank).max())
        .filter(|(suits, ..)| *suits)
        .or_else(|| cluster.catalog.hosts.keys().filter_map(rank).max());
    best.map(|(.., Reverse(host))| host)
}
