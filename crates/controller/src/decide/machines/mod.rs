//! Decisions about the machines of VMs, which are libvirt's domains.
//!
//! The registry has a [`VmEntry`] for each machine. Five things change it:
//!
//! - `admission`: libvirt's hook asks whether a domain may start on its host, or migrate there.
//! - `adoption`: an operator has a running domain's disks taken over.
//! - `migration`: an evacuation orders a migration, or one that is under way takes its next step. Its end
//!   is judged by `verdict`, from what both hosts really run and from the disks' attachments.
//! - `observation`: a host's report shows that a domain has appeared, changed or gone.
//! - `restart`: a failover has the machine started on another host.
//!
//! `arrival` says when a migrated guest may take the disks, and `saved_memory` when a saved one may.
//! `input` describes the machines to the planner, and `vm_move` orders the move of a whole VM.

mod admission;
mod adoption;
mod arrival;
mod input;
mod migration;
mod observation;
mod restart;
mod saved_memory;
mod verdict;
mod vm_move;

pub(crate) use admission::{admit, hosts_to_ask};
pub(crate) use adoption::{
    begin_adoption, cancel_adoption, expect_adoptable, expect_not_being_adopted, note_switches,
    unconfirmed_switch,
};
pub(crate) use arrival::{Takeover, fence_outdated_guest, take_over};
pub(crate) use input::MachineInput;
pub(super) use input::{add_machines, memory};
pub(crate) use migration::start_migration;
pub(crate) use observation::{forget_machine, note_service, observe};
pub(crate) use restart::order_restart;
pub(super) use restart::{has_usable_definition, restart_machine};
use tidewater_ownership::{Change, DiskRecord, HostName};
pub(crate) use vm_move::{choose_host, order_vm_move};

use super::revise::revise_within;
use crate::assess;
use crate::cluster::Cluster;
use crate::failure::ApiResult;
use crate::store::{RegistryUpdate, VmEntry};

/// The next step for each machine that is in transit, is being adopted, or has left its disks behind, and a
/// note for each that nothing watches.
pub(crate) fn advance_machines(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let next = |(vm, entry): crate::store::NamedMachine| match (&entry.migration, entry.restart) {
        (Some(migration), _) => migration::advance(cluster, vm, entry, migration),
        (None, Some(task)) => restart::finish(cluster, vm, entry, task),
        (None, None) if entry.adopting().is_some() => adoption::advance(cluster, vm, entry),
        (None, None) => vm_move::follow(cluster, vm, entry),
    };
    let steps = cluster.catalog.machines.busy().filter_map(next);
    steps.chain(observation::note_unwatched(cluster)).collect()
}

/// An update that stores `new` as the entry of `vm`, provided that the present one is unchanged. A
/// machine that takes the place of an absent one inherits its leftovers.
fn store(cluster: &Cluster, vm: &str, new: &VmEntry) -> RegistryUpdate {
    let present = cluster.catalog.machines.stored(vm);
    let mut new = new.clone();
    if let Some(absent) = present.filter(|present| present.is_absent && !new.is_absent) {
        new.leftovers.extend(absent.leftovers.clone());
        new.leftovers.remove(&new.host);
    }
    cluster.new_update().replace(vm, present, &new)
}

/// Adds to `update` the end of the attachment that each disk of `vm` has to the host `host_of` it. The update then
/// also fails if any of those disks has changed, as it does when a guest takes one over. A disk that
/// another guest uses there is left alone. If `is_barred`, no memory from that attachment may go on under a later one.
fn detach<'a>(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    vm: &str,
    host_of: impl Fn(&DiskRecord) -> &'a HostName,
    is_barred: bool,
) -> ApiResult<RegistryUpdate> {
    for record in cluster.catalog.of_vm(vm) {
        let host = host_of(record);
        if !record.attached.contains(host) || assess::is_lent(cluster, vm, record, host) {
            continue;
        }
        let fence = is_barred.then(|| Change::Fence(host.clone()));
        let changes = Vec::from_iter(fence.into_iter().chain([Change::Detach(host.clone())]));
        update = revise_within(cluster, update, record, &changes, None)?;
    }
    Ok(update)
}
