//! Gathers from the cluster the plain data that the rule works on.

use std::collections::BTreeSet;

use tidewater_api::libvirt::{Domain, Prerequisite};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::VmEntry;
use tidewater_ownership::{DiskRecord, HostName};
use tidewater_planner::{Compute, MachineNeeds, Member, Needs, Share, Traits, Wants};

use crate::{health, nova};

pub(crate) fn traits(cluster: &Cluster, host: &HostName) -> Traits {
    let entry = cluster.catalog.hosts.get(host);
    Traits {
        labels: entry.map(|it| it.labels.clone()).unwrap_or_default(),
        file_bytes_max: cluster.host_status(host).and_then(|it| it.file_bytes_max),
        ailment: health::ailment(cluster, host),
        is_suspect: health::is_suspect(cluster, host),
    }
}

/// What `host` has for machines, with what is promised to those that are migrating there.
pub(crate) fn compute(cluster: &Cluster, host: &HostName) -> Option<Compute> {
    if cluster.nova_host(host).is_some() {
        return nova::compute(cluster, host);
    }
    let report = &cluster.libvirt(host)?.report;
    let coming = (cluster.catalog.machines.in_transit(host))
        .filter(|(vm, entry)| next_host(entry) == host && !cluster.is_domain_active(host, vm));
    let whole = Share {
        memory_bytes: report.memory_bytes,
        vcpus: report.vcpus.unwrap_or(u32::MAX),
    };
    let active = report.domains.values().filter(|it| it.state.is_active());
    let unmet = report.answers.iter().filter(|(_, is_met)| !**is_met);
    Some(Compute {
        is_novas: false,
        free: active.map(share_of).fold(whole, Share::less),
        promised: (coming.map(|(vm, it)| (vm.clone(), share(cluster, vm, it)))).collect(),
        processors: report.processors,
        namesakes: cluster.namesakes(host).cloned().collect(),
        unmet: unmet.map(|(id, _)| *id).collect(),
    })
}

/// What one disk asks of a host, with the rules and the machine of its VM.
pub(crate) fn needs(cluster: &Cluster, record: &DiskRecord) -> Needs {
    let of_vm = record.vm.as_ref().map(|vm| needs_of_vm(cluster, vm));
    Needs {
        largest_disk_bytes: record.size_bytes,
        unreached: health::unreached_hosts(cluster, record),
        avoided: health::avoided_hosts(cluster, record),
        ..of_vm.unwrap_or_default()
    }
}

pub(crate) fn needs_of_vm(cluster: &Cluster, vm: &str) -> Needs {
    let sizes = cluster.catalog.of_vm(vm).map(|record| record.size_bytes);
    let rules = rules_of(cluster, vm);
    Needs {
        apart: rules.apart.or_else(|| nova::apart(cluster, vm)),
        largest_disk_bytes: sizes.max().unwrap_or(0),
        machine: (cluster.catalog.machines.get(vm)).map(|it| machine_needs(cluster, vm, it)),
        ..rules
    }
}

/// The part of [`needs_of_vm`] that operators' rules depend on.
pub(super) fn rules_of(cluster: &Cluster, vm: &str) -> Needs {
    let catalog = cluster.catalog;
    let mut owners = catalog.of_vm(vm).map(|record| &record.owner.host);
    let of_all_disks = || owners.next().filter(|first| owners.all(|it| it == *first));
    let of_machine = catalog.machines.get(vm).map(|entry| next_host(entry));
    Needs {
        vm: Some(vm.to_owned()),
        apart: catalog.rules.apart(vm),
        require: (catalog.rules.of_vm(vm).map(|it| it.require.clone())).unwrap_or_default(),
        resides_on: of_machine.or_else(of_all_disks).cloned(),
        ..Needs::default()
    }
}

/// What the planner must know in order to place something that has these `needs`.
pub(crate) fn wants(cluster: &Cluster, needs: Needs) -> Wants {
    let members = members(cluster, &needs);
    Wants { needs, members }
}

/// Where the members of the group in `needs` are, and where they are going.
pub(crate) fn members(cluster: &Cluster, needs: &Needs) -> Vec<Member> {
    let catalog = cluster.catalog;
    let vms = (needs.apart.iter()).flat_map(|apart| {
        let peers = needs
            .vm
            .iter()
            .flat_map(|vm| nova::peers(cluster, vm, &apart.group));
        catalog.rules.members(&apart.group).chain(peers)
    });
    let places = vms.flat_map(|vm| hosts_of(cluster, vm).into_iter().map(move |it| (vm, it)));
    let member = |(vm, host): (&String, &HostName)| {
        Some(Member {
            vm: vm.clone(),
            rack: catalog.rack_of(host)?.to_owned(),
            host: host.clone(),
        })
    };
    places.filter_map(member).collect()
}

/// The hosts that have the machine or an owner of `vm`, or are to get one. A move that is only queued or
/// prepared counts, because nothing checks the rules again at its handoff.
pub(super) fn hosts_of<'a>(cluster: &Cluster<'a>, vm: &str) -> BTreeSet<&'a HostName> {
    let machine = cluster.catalog.machines.get(vm).into_iter();
    let mut hosts = BTreeSet::from_iter(machine.flat_map(|it| [&it.host, next_host(it)]));
    for record in cluster.catalog.of_vm(vm) {
        hosts.insert(&record.owner.host);
        hosts.extend(record.moving.iter().map(|job| &job.to.host));
    }
    hosts
}

fn next_host(entry: &VmEntry) -> &HostName {
    entry.migration.as_ref().map_or(&entry.host, |it| &it.to)
}

fn share_of(domain: &Domain) -> Share {
    Share {
        memory_bytes: domain.memory_bytes,
        vcpus: domain.vcpus.unwrap_or(0),
    }
}

/// What the machine uses. The report of its host may be old, because that host may have failed.
fn share(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Share {
    let status = cluster.fleet.libvirt.get(&entry.host);
    let domain = (status.and_then(|it| it.report.domains.get(vm))).filter(|_| entry.is_running);
    Share {
        memory_bytes: entry.memory_needed(),
        ..domain.map(share_of).unwrap_or_default()
    }
}

fn machine_needs(cluster: &Cluster, vm: &str, entry: &VmEntry) -> MachineNeeds {
    if entry.is_novas() {
        return nova::machine_needs(cluster, vm, entry);
    }
    let mut needs = MachineNeeds {
        share: share(cluster, vm, entry),
        ..MachineNeeds::default()
    };
    let host = &entry.host;
    let reported = cluster.libvirt(host).zip(cluster.domain(host, vm));
    // A machine that is being restarted goes from host to host by its definition, and not by a migration.
    let Some((status, domain)) = reported.filter(|_| entry.restart.is_none()) else {
        return needs;
    };
    let report = &status.report;
    // A guest that has more vCPUs than its host has processors may go to another such host.
    needs.processors = needs.share.vcpus.min(report.processors.unwrap_or(0));
    let mut tie = (domain.tie.clone()).map(|tie| entry.bypass().unwrap_or(tie));
    for id in &domain.prerequisites {
        match report.prerequisites.get(id) {
            Some(Prerequisite::File(path)) if cluster.fleet.prerequisites.is_asked(*id) => {
                let what = format!("{path}, which {vm} uses. Eject that, or copy it there");
                needs.prerequisites.push((*id, what));
            }
            Some(Prerequisite::File(path)) => {
                tie.get_or_insert(format!(
                    "it uses {path}, which is on {host}. Eject that, or keep it on shared storage"
                ));
            }
            // libvirt's comparison is not believed if it rules out the host that is running the guest.
            Some(Prerequisite::Processor { .. }) if report.answers.get(id) == Some(&true) => {
                let what =
                    format!("the processor features or the machine type that {vm} runs with");
                needs.prerequisites.push((*id, what));
            }
            Some(Prerequisite::Processor { .. }) | None => {}
        }
    }
    needs.obstacle = tie.map(|tie| format!("{vm} cannot migrate: {tie}"));
    needs
}
