//! Puts Nova's rules into the terms of the rule of placement.
//!
//! Nova's scheduler can be asked only by starting a migration, and a server's disks are copied before that. So these
//! facts foretell its answer. It still has the last word.

use tidewater_api::nova::{Disabler, NovaServer};
use tidewater_api::{Apart, ApartScope};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::VmEntry;
use tidewater_ownership::HostName;
use tidewater_planner::{Compute, MachineNeeds, Share, Unfit};

use super::orders::SILENCE;

fn server<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a NovaServer> {
    let entry = cluster
        .catalog
        .machines
        .get(vm)
        .filter(|it| it.is_novas())?;
    entry.hosts().find_map(|host| cluster.nova_server(host, vm))
}

fn share(server: &NovaServer) -> Share {
    Share {
        memory_bytes: server.memory_bytes,
        vcpus: server.vcpus,
    }
}

/// What `host` has for servers, unless Nova would send it none.
pub(crate) fn compute(cluster: &Cluster, host: &HostName) -> Option<Compute> {
    let status = cluster.nova_host(host).filter(|it| {
        cluster.hears_nova() && it.is_up && it.disabled_by != Some(Disabler::Operator)
    })?;
    // Placement counts a server at its destination too, once Nova has begun to migrate it.
    let coming = cluster
        .catalog
        .machines
        .in_transit(host)
        .filter_map(|(vm, entry)| {
            let server = cluster.nova_server(&entry.host, vm)?;
            (entry.host != *host && server.task.is_none()).then(|| (vm.clone(), share(server)))
        });
    Some(Compute {
        is_novas: true,
        free: Share {
            memory_bytes: status.free_memory_bytes,
            vcpus: status.free_vcpus,
        },
        promised: coming.collect(),
        processors: Some(u32::MAX),
        unmet: status.unmet.clone(),
        ..Compute::default()
    })
}

pub(crate) fn machine_needs(cluster: &Cluster, vm: &str, entry: &VmEntry) -> MachineNeeds {
    let obstacle = |why: &String| format!("{vm} cannot migrate: {why}");
    let Some(server) = server(cluster, vm) else {
        return MachineNeeds {
            is_novas: true,
            obstacle: Some(obstacle(&absence(cluster, entry))),
            ..MachineNeeds::default()
        };
    };
    // Members that are planned as one group may take each other's places. Any other counts as fixed.
    let has_own_rule = |vm| cluster.catalog.rules.apart(vm).is_some();
    let fixed = server.peers.iter().filter(|(peer, _)| {
        has_own_rule(vm) || has_own_rule(peer) || cluster.catalog.machines.get(peer).is_none()
    });
    let taken =
        fixed.map(|(peer, host)| (host.clone(), format!("has {peer} of the same server group")));
    MachineNeeds {
        is_novas: true,
        share: share(server),
        processors: 0,
        prerequisites: Vec::from_iter(server.prerequisites.clone()),
        barred: taken.chain(server.barred.clone()).collect(),
        obstacle: server.tie.as_ref().map(obstacle),
    }
}

/// The rule that the server group of `vm` amounts to.
pub(crate) fn apart(cluster: &Cluster, vm: &str) -> Option<Apart> {
    Some(Apart {
        group: server(cluster, vm)?.group.clone()?,
        scope: ApartScope::Host,
    })
}

/// The other members of `group`, if that is the server group of `vm`.
pub(crate) fn peers<'a>(
    cluster: &Cluster<'a>,
    vm: &str,
    group: &str,
) -> impl Iterator<Item = &'a String> + use<'a> {
    let member = server(cluster, vm).filter(|it| it.group.as_deref() == Some(group));
    member.into_iter().flat_map(|it| it.peers.keys())
}

/// Why Nova must not be asked to migrate `vm` just now.
pub(crate) fn hindrance(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Option<String> {
    let Some(server) = cluster.nova_server(&entry.host, vm) else {
        return Some(absence(cluster, entry));
    };
    if let Some(task) = &server.task {
        return Some(format!("Nova is busy with it ({task})"));
    } else if cluster.nova_host(&entry.host).is_some_and(|it| !it.is_up) {
        return Some(format!("nova-compute on {} is down", entry.host));
    }
    // Nova would give up the old attachment, and then be refused the new one.
    if let Some(record) =
        (cluster.catalog.of_vm(vm)).find(|it| it.attachments.reverting().is_some())
    {
        return Some(format!("its disk {} is being reverted", record.name));
    }
    // A nova-compute that restarts clears the task, although libvirt carries its migration on.
    let successor = (cluster.catalog.of_vm(vm)).find_map(|it| it.attachments.successor())?;
    Some(format!(
        "Nova has yet to conclude its migration to {}",
        successor.host
    ))
}

/// Why it is no use waiting until Nova lets `vm` go to `host`.
pub(crate) fn refusal(cluster: &Cluster, vm: &str, host: &HostName) -> Option<Unfit> {
    let entry = cluster.catalog.machines.get(vm)?;
    let server = server(cluster, vm).filter(|_| entry.hosts().all(|it| it != host))?;
    let is_disabled =
        (cluster.nova_host(host)).is_none_or(|it| it.disabled_by == Some(Disabler::Operator));
    (server.barred.get(host.as_str()).cloned().map(Unfit::Barred))
        .or(is_disabled.then_some(Unfit::NoNova))
}

fn absence(cluster: &Cluster, entry: &VmEntry) -> String {
    match cluster.hears_nova() {
        true => format!(
            "Nova does not list it on {}, which holds its volumes (if it has been deleted, delete its attachments in Cinder)",
            entry.host
        ),
        false => SILENCE.to_owned(),
    }
}
