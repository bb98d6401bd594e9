//! Keeps the machines' entries in step with what one host's libvirt service reports.

use tidewater_api::agent::RegistryMark;
use tidewater_api::libvirt::{Definition, Domain, DomainState, Report};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::LibvirtStatus;
use tidewater_cluster::store::{HostEntry, RegistryUpdate, Versioned, VmEntry};
use tidewater_ownership::{Change, DiskName, DiskRecord, HostName};

use super::restart::has_usable_definition;
use super::{detach, revise_each, store};
use crate::disks::revise_within;
use crate::facts::{guests, machines};

/// The updates that the latest report of `host` calls for.
pub fn observe(cluster: &Cluster, host: &HostName) -> Vec<RegistryUpdate> {
    let Some(status) = cluster.libvirt(host) else {
        return Vec::new();
    };
    let known = cluster.catalog.machines.of_libvirt(host);
    let changed = known.filter_map(|(vm, entry)| match entry.host == *host {
        true => refresh(cluster, status, vm, entry),
        false => clear_leftover(cluster, host, status, vm, entry),
    });
    let domains =
        || (status.report.domains.iter()).filter(|(vm, _)| !cluster.has_namesake(host, vm));
    let found = domains().filter_map(|(vm, domain)| discover(cluster, host, vm, domain));
    let labelled = domains().flat_map(|(vm, domain)| label(cluster, host, vm, domain));
    changed.chain(found).chain(labelled).collect()
}

/// The update that notes that `host` has a libvirt service, unless the registry knows that.
pub fn note_service(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let entry = (cluster.catalog.hosts.get(host)).filter(|entry| !entry.has_libvirt)?;
    let noted = HostEntry {
        has_libvirt: true,
        ..entry.value.clone()
    };
    Some(cluster.new_update().replace(host, Some(entry), &noted))
}

/// Makes the disks that a running domain uses part of its VM, if they belong to none, or to a machine that
/// has given them up. The hook labels disks too, but it is not run for a disk that is plugged in later.
fn label<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
    vm: &'a str,
    domain: &'a Domain,
) -> impl Iterator<Item = RegistryUpdate> {
    let records = domain
        .disks
        .iter()
        .filter_map(|disk| cluster.catalog.named(disk));
    let unlabelled = records.filter(move |record| {
        let is_given_up = |other: &str| {
            let entry = cluster
                .catalog
                .machines
                .stored(other)
                .filter(|_| other != vm);
            entry
                .is_some_and(|it| it.is_absent || (!it.is_in_transit() && it.is_without(record.id)))
        };
        record.vm.as_deref().is_none_or(is_given_up)
            && record.attachments.on(host).is_some()
            && domain.state.is_active()
            && vm.parse::<DiskName>().is_ok()
    });
    unlabelled.filter_map(move |record| {
        // Of two domains with one name, only the one that gets the entry may give its disks that label.
        let update = match cluster.catalog.machines.get(vm) {
            Some(entry) => cluster.new_update().expect(vm, Some(entry)),
            None => store(
                cluster,
                vm,
                &described(cluster, vm, &VmEntry::on(host), domain),
            ),
        };
        let label = [Change::SetVm(Some(vm.to_owned()))];
        revise_within(cluster, update, record, &label, None).ok()
    })
}

/// The update that deletes the entry of a machine, and its definition.
pub fn forget_machine(cluster: &Cluster, vm: &str) -> RegistryUpdate {
    (cluster.new_update())
        .expect(vm, cluster.catalog.machines.stored(vm))
        .delete::<VmEntry>(vm)
        .delete::<Definition>(vm)
        .note(format!("{vm} has no machine any more"))
}

/// Whether the guest of `domain` runs, or would but for a fault. One that has ended with its host is started again if
/// it is marked for autostart, or by the failover of a host that has come back without its agent.
fn should_run(cluster: &Cluster, vm: &str, entry: &VmEntry, domain: &Domain) -> bool {
    let is_due = |report: &Report, since| {
        let is_interrupted = entry.is_running && report.interrupted.contains(vm);
        match domain.autostart || entry.settling.is_some_and(|it| it.autostart) {
            true => is_interrupted || report.deferred.contains(vm),
            false => is_interrupted && !cluster.has_reported_since(&entry.host, since),
        }
    };
    domain.state.is_active()
        || (!domain.is_saved
            && cluster
                .libvirt(&entry.host)
                .is_some_and(|it| is_due(&it.report, it.since)))
}

/// The value of [`VmEntry::is_unwatched`] for a `domain` in `report`.
fn may_have_overlay(report: &Report, vm: &str, domain: &Domain) -> bool {
    let is_on_nbd = |disk: &DiskName| {
        !report.on_vhost_user.contains(disk) || report.on_nbd.iter().any(|(it, _)| it == disk)
    };
    domain.state.is_active()
        && domain.disks.iter().any(is_on_nbd)
        && !report.without_overlays.contains(vm)
}

/// `entry` with what the report of its host says of its `domain`.
fn described(cluster: &Cluster, vm: &str, entry: &VmEntry, domain: &Domain) -> VmEntry {
    let disks = (domain.disks.iter()).filter_map(|disk| cluster.catalog.named(disk));
    let status = cluster.libvirt(&entry.host);
    VmEntry {
        uuid: domain.uuid.clone(),
        disks: disks.map(|record| record.id).collect(),
        is_running: should_run(cluster, vm, entry, domain),
        is_unwatched: status.is_none_or(|it| may_have_overlay(&it.report, vm, domain)),
        may_be_paused: domain.state == DomainState::Paused,
        memory_bytes: domain.memory_bytes,
        autostart: domain.autostart,
        ..entry.clone()
    }
}

/// Updates or ends the entry of a machine on the reporting host.
fn refresh(
    cluster: &Cluster,
    status: &LibvirtStatus,
    vm: &str,
    entry: &Versioned<VmEntry>,
) -> Option<RegistryUpdate> {
    let written = RegistryMark {
        revision: entry.version.0,
        ..cluster.catalog.mark()
    };
    if entry.is_in_transit() || status.report.surveyed_after < written {
        return None;
    }
    match cluster.domain(&entry.host, vm) {
        Some(domain) if domain.is_unread => {
            let current = VmEntry {
                is_running: should_run(cluster, vm, entry, domain),
                ..entry.value.clone()
            };
            (current != entry.value).then(|| store(cluster, vm, &current))
        }
        Some(domain) if uses_disks(cluster, vm, entry, domain) => {
            let is_bypassed = |disk: &&DiskName| status.report.bypassed.contains(*disk);
            let mut current = VmEntry {
                bypassed: domain.disks.iter().find(is_bypassed).cloned(),
                ..described(cluster, vm, entry, domain)
            };
            let is_done = |task| status.outcome(task).is_some_and(Result::is_ok);
            current.settling.take_if(|it| is_done(it.task));
            current.autostart |= current.settling.is_some_and(|it| it.autostart);
            (current != entry.value).then(|| store(cluster, vm, &current))
        }
        _ if cluster.may_have_forgotten_disks() => None,
        // A host that has been reinstalled has lost its domains, and its failover is to restart them.
        None if awaits_failover(cluster, vm, &entry.host) => None,
        domain => Some(end_machine(cluster, vm, entry, domain.is_none())),
    }
}

/// Whether `host` is being failed over, or has come back without serving its disks of `vm`.
fn awaits_failover(cluster: &Cluster, vm: &str, host: &HostName) -> bool {
    let mut records = cluster.catalog.of_vm(vm);
    (cluster.catalog.failovers.get(host)).is_some_and(|failover| failover.is_active())
        || (!cluster.is_known_down(host)
            && records.any(|it| it.owner.host == *host && !cluster.is_serving(it)))
}

/// The update that notes that `vm` has no machine any more, because its domain `has_gone` or has stopped
/// using the disks. A domain may have been lost by accident, so its definition is kept while the VM has disks.
fn end_machine(cluster: &Cluster, vm: &str, entry: &VmEntry, has_gone: bool) -> RegistryUpdate {
    let keeps_definition = has_gone && has_usable_definition(cluster, vm, entry);
    let is_needed = keeps_definition || !entry.leftovers.is_empty();
    if !is_needed || cluster.catalog.of_vm(vm).next().is_none() {
        return forget_machine(cluster, vm);
    }
    let absent = VmEntry {
        is_absent: true,
        definition: entry.definition.clone().filter(|_| keeps_definition),
        wants_disks: false,
        failure: None,
        adoption: None,
        ..entry.clone()
    };
    store(cluster, vm, &absent).note(format!("{vm} has no domain on {} any more", entry.host))
}

/// Whether the domain has any of Tidewater's disks, or is about to. One that an operator has taken out of
/// Tidewater must not be restarted from its old disks by a failover, which would also destroy the real one.
fn uses_disks(cluster: &Cluster, vm: &str, entry: &VmEntry, domain: &Domain) -> bool {
    let is_named =
        !domain.disks.is_empty() || entry.definition.is_none() || entry.adopting().is_some();
    // A running domain keeps the disks that its stored definition has lost.
    let host = &entry.host;
    (cluster.catalog.of_vm(vm))
        .any(|record| is_named || !cluster.is_up(host) || guests::has_guest(cluster, record, host))
}

/// Notes that `host` has removed its leftover domain, or that the VM has been given back to that host.
fn clear_leftover(
    cluster: &Cluster,
    host: &HostName,
    status: &LibvirtStatus,
    vm: &str,
    entry: &VmEntry,
) -> Option<RegistryUpdate> {
    let mut cleared = entry.clone();
    let task = cleared.leftovers.remove(host)?;
    let update = store(cluster, vm, &cleared);
    machines::has_surveyed(cluster, host).then_some(())?;
    if machines::holds_its_disks(cluster, vm, host) {
        return machines::are_disks_settled(cluster, vm).then_some(update);
    }
    status.outcome(task)?.as_ref().ok()?;
    // The host had removed that leftover before the registry was restored, and this domain is a later one.
    if cluster.domain(host, vm).is_some() {
        return Some(update);
    }
    let update = update.note(format!("the leftover of {vm} on {host} is removed"));
    revise_each(cluster, update, vm, |it| detach(cluster, vm, it, host)).ok()
}

/// Makes an entry for a domain that has none, or moves the entry to the host that really runs the domain.
/// The second is needed if the hook did not run, or if the registry has been rolled back.
fn discover(
    cluster: &Cluster,
    host: &HostName,
    vm: &str,
    domain: &Domain,
) -> Option<RegistryUpdate> {
    let entry = cluster.catalog.machines.get(vm);
    let stored = cluster.catalog.machines.stored(vm);
    if stored.is_some_and(|entry| {
        entry.is_novas() || entry.is_in_transit() || entry.hosts().any(|it| it == host)
    }) {
        return None;
    }
    let disks = || (cluster.catalog.of_vm(vm)).filter(|it| domain.disks.contains(&it.name));
    let is_on_this_host = |record: &Versioned<DiskRecord>| {
        let writer = record.attachments.live().first();
        writer.map_or(entry.is_none(), |writer| writer.host == *host)
    };
    let is_here = disks().next().is_some()
        && disks().all(is_on_this_host)
        && (entry.is_none() || domain.state.is_active())
        && machines::are_disks_settled(cluster, vm);
    is_here.then(|| {
        let former = entry.map_or(VmEntry::on(host), |entry| entry.value.clone());
        let moved = VmEntry {
            host: host.clone(),
            ..former
        };
        let found = described(cluster, vm, &moved, domain);
        store(cluster, vm, &found).note(format!("{vm} is found on {host}"))
    })
}
