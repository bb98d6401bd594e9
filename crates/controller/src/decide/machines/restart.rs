//! Restarts a machine on another host, after a failover has taken its disks from the old one.

use tidewater_api::libvirt::TaskId;
use tidewater_ownership::{AttachMode, Change, HostName};

use super::store;
use crate::assess;
use crate::changes::random_id;
use crate::cluster::Cluster;
use crate::decide::{expect_usable, revise_within};
use crate::domains::namesake_problem;
use crate::failure::{ApiError, ApiResult};
use crate::store::{RegistryUpdate, VmEntry};

/// The update that has the machine of `vm` defined on `to`, and started there if it was running. The
/// domain on its old host is removed when that host returns.
///
/// The disks must be attached to no other host than `to`, at the latest by the same transaction. There is no update if the VM is only a
/// label, or if its machine is on `to` already.
pub(crate) fn restart_machine(
    cluster: &Cluster,
    vm: &str,
    to: &HostName,
) -> Option<RegistryUpdate> {
    let entry = cluster
        .catalog
        .machines
        .get(vm)
        .filter(|it| it.host != *to)?;
    let mut next = VmEntry {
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

/// The update that fences every other guest of the disks of `vm`, and restarts its machine on `to`. It is for
/// a VM whose host has failed while its disks are served elsewhere.
pub(crate) fn order_restart(
    cluster: &Cluster,
    vm: &str,
    to: &HostName,
) -> ApiResult<RegistryUpdate> {
    let refuse = |why: String| Err(ApiError::conflict(format!("cannot restart {vm}: {why}")));
    let Some(entry) = cluster.catalog.machines.get(vm) else {
        return refuse("no host's libvirt has reported a domain of that name".to_owned());
    };
    let host = &entry.host;
    if host == to && entry.restart.is_some() {
        return Ok(cluster.new_update());
    } else if !cluster.is_known_down(host) {
        return refuse(format!(
            "its host {host} is up. Use `tidewater vm move {vm}`"
        ));
    }
    expect_usable(cluster, to)?;
    if cluster.libvirt(to).is_none() {
        return refuse(assess::libvirt_problem(cluster, to));
    } else if cluster.has_namesake(to, vm) {
        return refuse(namesake_problem(to, vm));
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

/// The update that ends the restart, once it has succeeded or the disks have gone to another host.
pub(super) fn finish(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    task: TaskId,
) -> Option<RegistryUpdate> {
    let outcome = cluster.libvirt(&entry.host).and_then(|it| it.outcome(task));
    let is_elsewhere = cluster.catalog.of_vm(vm).any(|record| {
        let attachments = &record.attachments;
        !attachments.live().is_empty() && attachments.on(&entry.host).is_none()
    });
    let is_pointless = is_elsewhere && assess::are_disks_settled(cluster, vm);
    let ended = VmEntry {
        restart: None,
        ..entry.clone()
    };
    (is_pointless || outcome.is_some_and(Result::is_ok)).then(|| store(cluster, vm, &ended))
}
