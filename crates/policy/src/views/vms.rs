//! VMs as operators see them.

use std::collections::BTreeSet;

use tidewater_api::libvirt::DomainState;
use tidewater_api::{Adoption, AdoptionState, Machine, MachineState, Vm};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Migration, Stage, VmEntry};

use super::standbys;
use crate::facts::machines;
use crate::nova;

/// The VM with this name as the API shows it.
pub fn vm(cluster: &Cluster, name: &str) -> Vm {
    let records = || cluster.catalog.of_vm(name);
    let disks = BTreeSet::from_iter(records().map(|record| record.name.clone()));
    let disk_hosts = BTreeSet::from_iter(records().map(|record| record.owner.host.clone()));
    Vm {
        name: name.to_owned(),
        host: machines::vm_host(cluster, name).cloned(),
        disks: Vec::from_iter(disks),
        disk_hosts: Vec::from_iter(disk_hosts),
        size_bytes: records().map(|record| record.size_bytes).sum(),
        machine: (cluster.catalog.machines.stored(name))
            .filter(|entry| !entry.is_absent || entry.definition.is_some())
            .map(|entry| machine(cluster, name, entry)),
        adoption: adoption(cluster, name),
        moving: cluster.catalog.move_of_vm(name).map(|it| it.id.clone()),
        protection: standbys::protection(cluster, name),
        apart: cluster.catalog.rules.apart(name),
        require: (cluster
            .catalog
            .rules
            .of_vm(name)
            .map(|it| it.require.clone()))
        .unwrap_or_default(),
        broken_rule: crate::placement::broken_rule(cluster, name),
        recovered_from: None,
    }
}

fn adoption(cluster: &Cluster, vm: &str) -> Option<Adoption> {
    let adoption = cluster.catalog.machines.get(vm)?.adoption.as_ref()?;
    let (state, note) = match (&adoption.result, cluster.libvirt(&adoption.host)) {
        (Some(Ok(warning)), _) => (AdoptionState::Completed, warning.clone()),
        (Some(Err(reason)), _) => (AdoptionState::Failed, reason.clone()),
        (None, None) => (
            AdoptionState::Running,
            machines::libvirt_problem(cluster, &adoption.host),
        ),
        (None, Some(status)) => {
            let progress = status.progress(adoption.task).unwrap_or_default();
            (AdoptionState::Running, progress.to_owned())
        }
    };
    let note = match state == AdoptionState::Running && adoption.is_cancelled {
        true if note.is_empty() => "being cancelled".to_owned(),
        true => format!("being cancelled: {note}"),
        false => note,
    };
    let note = Some(note).filter(|note| !note.is_empty());
    Some(Adoption { state, note })
}

fn machine(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Machine {
    let status = cluster.libvirt(&entry.host);
    let server = entry.hosts().find_map(|host| cluster.nova_server(host, vm));
    let state = match server
        .map(|it| it.state)
        .or(cluster.domain_state(&entry.host, vm))
    {
        _ if entry.is_absent => MachineState::Undefined,
        _ if entry.migration.is_some() => MachineState::Migrating,
        _ if entry.restart.is_some() => MachineState::Restarting,
        Some(DomainState::Running) => MachineState::Running,
        Some(DomainState::Paused) => MachineState::Paused,
        Some(DomainState::ShutOff) => MachineState::ShutOff,
        None => MachineState::Unknown,
    };
    let note = match &entry.migration {
        _ if entry.is_novas() && !cluster.hears_nova() => Some(nova::SILENCE.to_owned()),
        Some(_) if entry.is_novas() => None,
        Some(migration) => migration_note(cluster, entry, migration),
        None if entry.is_absent => Some(format!(
            "libvirt on {} no longer has its domain. `tidewater vm restart {vm} --host HOST` defines it again",
            entry.host
        )),
        None if status.is_none() && !entry.is_novas() => {
            Some(machines::libvirt_problem(cluster, &entry.host))
        }
        None => cluster.fleet.waiting_machines.get(vm).cloned(),
    };
    Machine {
        state,
        memory_bytes: server.map_or(entry.memory_bytes, |it| it.memory_bytes),
        migrating_to: entry.migration.as_ref().map(|it| it.to.clone()),
        note,
        error: machine_error(cluster, entry),
        has_definition: entry.definition.is_some(),
    }
}

/// Why the latest attempt to restart or to migrate the machine failed.
pub(crate) fn machine_error(cluster: &Cluster, entry: &VmEntry) -> Option<String> {
    let host = &entry.host;
    if let Some(task) = entry.restart {
        let reason = cluster.libvirt(host)?.outcome(task)?.as_ref().err()?;
        return Some(format!("it cannot be started on {host}: {reason}"));
    }
    if entry.bypassed.is_some() {
        return entry.bypass();
    }
    let failure = entry.failure.as_ref()?;
    Some(format!(
        "its migration to {} failed: {}",
        failure.to, failure.reason
    ))
}

/// Why a machine that should run does not, with the next step. A restart that fails has a [`machine_error`] instead.
pub(crate) fn why_down(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Option<String> {
    let host = &entry.host;
    if !entry.is_running || entry.is_novas() {
        return None;
    }
    let groups = (cluster.catalog.failovers.get(host).into_iter()).flat_map(|it| &it.groups);
    let mut own = groups.filter(|group| group.vm.as_deref() == Some(vm));
    if let Some(why) = own.find_map(|group| group.restart.as_ref()?.as_ref().err())
        && !entry.is_absent
        && !machines::holds_its_disks(cluster, vm, host)
    {
        return Some(format!(
            "the failover of {host} has not started it, because {why}"
        ));
    }
    let Some(status) = cluster.libvirt(host) else {
        return (cluster.is_known_down(host) && cluster.is_libvirt_down(host)).then(|| {
            format!(
                "{host} does not answer. If it has failed, run `tidewater failover --host {host}`"
            )
        });
    };
    if entry.is_in_transit() || cluster.is_domain_active(host, vm) {
        None
    } else if status.report.deferred.contains(vm) {
        Some(format!(
            "its start on {host} has been put off, and is being tried again. `virsh start {vm}` there says why"
        ))
    } else if !status.report.interrupted.contains(vm) {
        None
    } else if !entry.is_absent {
        Some(format!(
            "its guest ended when {host} stopped. Run `virsh start {vm}` there"
        ))
    } else {
        entry.autostart.then(|| {
            format!("{host} has stopped, and has lost its domain. Run `tidewater vm restart {vm} --host {host}`")
        })
    }
}

fn migration_note(cluster: &Cluster, entry: &VmEntry, migration: &Migration) -> Option<String> {
    let mut hosts = [&entry.host, &migration.to].into_iter();
    if let Some(silent) = hosts.find(|host| cluster.is_libvirt_down(host)) {
        let problem = machines::libvirt_problem(cluster, silent);
        return Some(format!("it is not known where it runs, because {problem}"));
    }
    let progress = cluster
        .libvirt(&entry.host)?
        .progress(migration.task(Stage::Sending));
    progress.map(str::to_owned)
}
