//! Restarts a machine on another host, after a failover has taken its disks from the old one.

use tidewater_api::EvacuationState;
use tidewater_api::libvirt::TaskId;
use tidewater_cluster::store::{RegistryUpdate, VmEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster, namesake_problem};
use tidewater_ownership::{AttachMode, Change, HostName};

use super::adoption::unconfirmed_switch;
use super::migration::arrive;
use super::store;
use super::succession::{Disks, disks};
use crate::changes::random_id;
use crate::checks::expect_usable;
use crate::disks::revise_within;
use crate::facts::guests;
use crate::facts::machines::{self, has_lost_restart};

/// The update that has the machine of `vm` defined on `to`, and started there if it was running. The
/// domain on its old host is removed once that has succeeded and that host has returned.
///
/// The disks must be attached to no other host than `to`, at the latest by the same transaction. There is no update if the VM is only a
/// label, or if its machine is settled on `to` already. A guest that has just migrated there carries on.
pub(crate) fn restart_machine(
    cluster: &Cluster,
    vm: &str,
    to: &HostName,
) -> Option<RegistryUpdate> {
    let entry = cluster
        .catalog
        .machines
        .stored(vm)
        .filter(|it| it.host != *to || it.is_absent || it.migration.is_some())?;
    if let Some(migration) = &entry.migration
        && arrived_on(cluster, vm, entry) == Some(to)
    {
        let mut arrived = entry.value.clone();
        let resume = migration.is_held || entry.settling.is_some_and(|it| it.resume);
        arrive(cluster, &mut arrived, migration, resume);
        arrived.leftovers.insert(entry.host.clone(), random_id());
        return Some(store(cluster, vm, &arrived).note(format!("{vm} carries on on {to}")));
    }
    let last_ran_on = match entry.restart {
        Some(_) => (entry.last_ran_on.clone()).filter(|_| has_failed_to_start(cluster, vm, entry)),
        None => entry.migration.is_none().then(|| entry.host.clone()),
    };
    let mut next = VmEntry {
        last_ran_on,
        is_absent: false,
        is_unwatched: false,
        settling: None,
        host: to.clone(),
        migration: None,
        restart: Some(random_id()),
        failure: None,
        wants_disks: true,
        ..entry.value.clone()
    };
    let destination = entry.migration.iter().map(|migration| &migration.to);
    let losers = destination.chain([&entry.host]);
    (next.leftovers).extend(losers.map(|host| (host.clone(), random_id())));
    next.leftovers.remove(to);
    let note = format!("{vm} is to restart on {to}, in place of {}", entry.host);
    Some(store(cluster, vm, &next).note(note))
}

/// The destination of the machine's migration, if that has been given the disks and its guest is not known to be lost.
/// Without a handover, the memory there may be out of date.
pub(crate) fn arrived_on<'a>(
    cluster: &Cluster,
    vm: &str,
    entry: &'a VmEntry,
) -> Option<&'a HostName> {
    let migration = entry.migration.as_ref().filter(|it| it.is_live())?;
    let to = &migration.to;
    let may_have_guest = match cluster.libvirt(to) {
        Some(_) => (cluster.domain(to, vm)).is_some_and(|it| it.state.is_active() || it.is_saved),
        None => true,
    };
    let mut holders =
        (cluster.catalog.records(&migration.disks)).filter_map(|it| it.attachments.holder());
    let has_arrived = disks(cluster, migration) == Disks::HandedOver
        && !cluster.is_known_down(to)
        && (may_have_guest || holders.any(|it| it.has_local_process()));
    has_arrived.then_some(to)
}

/// Whether the machine is to be restarted, and its new host says that the latest try has failed.
pub(super) fn has_failed_to_start(cluster: &Cluster, vm: &str, entry: &VmEntry) -> bool {
    let outcome = (entry.restart).and_then(|task| cluster.libvirt(&entry.host)?.outcome(task));
    outcome.is_some_and(Result::is_err) && !cluster.is_domain_active(&entry.host, vm)
}

/// Whether the registry has a definition of the machine that names all of its current storage.
pub(crate) fn has_usable_definition(cluster: &Cluster, vm: &str, entry: &VmEntry) -> bool {
    entry.definition.is_some()
        && entry.bypassed.is_none()
        && !entry.has_left_its_disks()
        && unconfirmed_switch(cluster, vm, entry).is_none()
}

/// The update that fences every other guest of the disks of `vm`, and restarts its machine on `to`. It is for
/// a VM whose host has failed while its disks are served elsewhere, that cannot be started on its new host,
/// or whose domain is absent.
pub fn order_restart(cluster: &Cluster, vm: &str, to: &HostName) -> ApiResult<RegistryUpdate> {
    let refuse = |why: String| Err(ApiError::conflict(format!("cannot restart {vm}: {why}")));
    let stored = cluster.catalog.machines.stored(vm);
    let Some(entry) = stored.filter(|it| !it.is_absent || it.definition.is_some()) else {
        return refuse("no host's libvirt has reported a domain of that name".to_owned());
    };
    let host = &entry.host;
    if entry.is_novas() {
        return refuse(format!(
            "Nova runs it. Use `openstack server evacuate {vm}`"
        ));
    } else if host == to && entry.restart.is_some() {
        return Ok(cluster.new_update());
    } else if entry.is_absent {
        expect_unused(cluster, vm, entry)?;
    } else if !cluster.is_known_down(host) && !has_failed_to_start(cluster, vm, entry) {
        return refuse(format!(
            "its host {host} is up. Use `tidewater vm move {vm}`"
        ));
    }
    expect_usable(cluster, to)?;
    if cluster.libvirt(to).is_none() {
        return refuse(machines::libvirt_problem(cluster, to));
    } else if cluster.has_namesake(to, vm) {
        return refuse(namesake_problem(to, vm));
    }
    let arrived = arrived_on(cluster, vm, entry);
    if let Some(there) = arrived.filter(|there| *there != to) {
        return refuse(format!(
            "its guest has migrated to {there}. Run `tidewater vm restart {vm} --host {there}` to keep it"
        ));
    }
    // The restart would take a guest that has been fenced for the new one.
    let old = cluster.domain(to, vm).filter(|it| it.state.is_active());
    if arrived.is_none() && old.is_some_and(|it| it.is_unread || !it.disks.is_empty()) {
        return refuse(format!(
            "an old guest of it still runs on {to}. Run `virsh destroy {vm}` there first"
        ));
    }
    let mut update = restart_machine(cluster, vm, to).unwrap_or_else(|| cluster.new_update());
    for record in cluster.catalog.of_vm(vm) {
        let (disk, owner) = (&record.name, &record.owner.host);
        if !cluster.is_serving(record) {
            return refuse(format!(
                "{owner} does not serve {disk}. Run `tidewater standby promote {disk}` first"
            ));
        }
        let attach = [Change::Attach(to.clone(), AttachMode::Force)];
        update = revise_within(cluster, update, record, &attach, None)?;
    }
    Ok(update)
}

/// Refuses to bring back a VM whose domain is absent, if anything has taken its place.
fn expect_unused(cluster: &Cluster, vm: &str, entry: &VmEntry) -> ApiResult<()> {
    let refuse = |why: String| Err(ApiError::conflict(format!("cannot restart {vm}: {why}")));
    if cluster.domain(&entry.host, vm).is_some() {
        return refuse(format!("{} has a domain of that name again", entry.host));
    }
    for record in cluster.catalog.of_vm(vm) {
        for host in record.attached.iter().filter(|host| cluster.is_up(host)) {
            if guests::has_guest(cluster, record, host) {
                return refuse(format!("a guest on {host} is using {}", record.name));
            }
        }
    }
    Ok(())
}

/// The update that ends the restart, once it has succeeded or the disks have gone to another host. A
/// restart that has failed is sent to the host to which an operator is moving the VM.
pub(super) fn finish(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    task: TaskId,
) -> Option<RegistryUpdate> {
    let moving = (cluster.catalog.move_of_vm(vm)).filter(|it| it.state == EvacuationState::Running);
    if let Some(to) =
        moving.and_then(|it| it.put().filter(|put| !put.leaves_machine)?.owner.as_ref())
        && *to != entry.host
        && has_failed_to_start(cluster, vm, entry)
        && let Ok(redirected) = order_restart(cluster, vm, to)
    {
        return Some(redirected);
    }
    let outcome = cluster.libvirt(&entry.host).and_then(|it| it.outcome(task));
    let is_pointless =
        has_lost_restart(cluster, vm, entry) && machines::are_disks_settled(cluster, vm);
    let ended = VmEntry {
        restart: None,
        last_ran_on: None,
        ..entry.clone()
    };
    (is_pointless || outcome.is_some_and(Result::is_ok)).then(|| store(cluster, vm, &ended))
}
