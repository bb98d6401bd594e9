//! Keeps the entries of Nova's servers in step with their disks' holders.
//!
//! Nothing here attaches, detaches or hands over. The drivers do that, whoever has asked Nova for a migration.

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Migration, RegistryUpdate, VmEntry};
use tidewater_ownership::HostName;

use super::{observation, store, vm_move};
use crate::facts::machines;

/// The update that goes with one in which Cinder makes `host` the holder of a disk of `vm`.
pub fn note_attachment(cluster: &Cluster, vm: &str, host: &HostName) -> RegistryUpdate {
    let entry = match cluster.catalog.machines.get(vm) {
        Some(entry) if !entry.is_novas() => return cluster.new_update(),
        Some(entry) => VmEntry {
            wants_disks: true,
            ..entry.value.clone()
        },
        None => VmEntry::of_nova(host),
    };
    store(cluster, vm, &entry)
}

/// The next step for `vm`, unless its machine is libvirt's.
pub(crate) fn advance(cluster: &Cluster, vm: &str) -> Option<RegistryUpdate> {
    let host = common_holder(cluster, vm);
    let Some(entry) = cluster.catalog.machines.stored(vm) else {
        // A registry that was restored or rebuilt gets the disks back from the hosts, but not the machines.
        let host = host.filter(|it| {
            cluster
                .nova_host(it)
                .is_some_and(|it| it.servers.contains_key(vm))
        })?;
        let found = store(cluster, vm, &VmEntry::of_nova(host));
        return machines::are_disks_settled(cluster, vm).then_some(found);
    };
    (entry.is_novas() && machines::are_disks_settled(cluster, vm)).then_some(())?;
    match (&entry.migration, host) {
        (Some(migration), _) => conclude(cluster, vm, entry, migration),
        (None, None) => (holders(cluster, vm).next().is_none())
            .then(|| observation::forget_machine(cluster, vm)),
        (None, Some(host)) if *host != entry.host => {
            let moved = store(cluster, vm, &arrived(entry, host));
            Some(moved.note(format!("Nova has moved {vm} to {host}")))
        }
        (None, Some(_)) => entry
            .wants_disks
            .then(|| vm_move::follow(cluster, vm, entry))?,
    }
}

/// Ends a migration once Nova is done with it. Nova may report a failure for a guest that has arrived, so the disks
/// decide.
fn conclude(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<RegistryUpdate> {
    let (error, to) = (cluster.fleet.cloud.ended.get(&migration.id)?, &migration.to);
    if common_holder(cluster, vm) == Some(to) {
        let ended = VmEntry {
            moved_by: migration.evacuation.clone(),
            ..arrived(entry, to)
        };
        return Some(store(cluster, vm, &ended).note(format!("Nova has migrated {vm} to {to}")));
    }
    let reason = error
        .as_deref()
        .unwrap_or("its volumes are not attached there");
    let failed = VmEntry {
        migration: None,
        failure: Some(entry.next_failure(migration, reason)),
        ..entry.clone()
    };
    Some(store(cluster, vm, &failed).note(format!("Nova has not migrated {vm} to {to}: {reason}")))
}

fn arrived(entry: &VmEntry, host: &HostName) -> VmEntry {
    VmEntry {
        moved_by: entry.moved_by.clone(),
        ..VmEntry::of_nova(host)
    }
}

fn holders<'a>(cluster: &Cluster<'a>, vm: &str) -> impl Iterator<Item = &'a HostName> {
    (cluster.catalog.of_vm(vm)).filter_map(|it| Some(&it.attachments.holder()?.host))
}

/// The host that holds all of those disks of `vm` that any host holds.
fn common_holder<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a HostName> {
    let mut holders = holders(cluster, vm);
    holders
        .next()
        .filter(|first| holders.all(|it| it == *first))
}
