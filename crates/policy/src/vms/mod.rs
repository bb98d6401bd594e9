//! Decisions about the machines of VMs, which are libvirt's domains.
//!
//! The registry has a [`VmEntry`] for each machine. Five things change it:
//!
//! - `admission`: libvirt's hook asks whether a domain may start on its host, or migrate there.
//! - `adoption`: an operator has a running domain's disks taken over.
//! - `migration`: an evacuation orders a migration, or one that is under way takes its next step. Its end
//!   is judged by `verdict`.
//! - `observation`: a host's report shows that a domain has appeared, changed or gone.
//! - `restart`: a failover has the machine started on another host.
//!
//! `succession` has the rules by which a guest that brings its memory gets the disks.
//! `input` describes the machines to the planner, and `vm_move` orders the move of a whole VM.
//! Those two also serve the machines that OpenStack runs, whose entries `servers` keeps.

mod admission;
mod adoption;
mod contents;
mod input;
mod libvirt_orders;
mod migration;
mod observation;
mod restart;
mod servers;
mod succession;
mod verdict;
mod vm_move;

use tidewater_cluster::store::{RegistryUpdate, VmEntry};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::{Change, DiskRecord, HostName};

pub use self::admission::{admit, hosts_to_ask, migration_source};
pub use self::adoption::{
    begin_adoption, cancel_adoption, expect_adoptable, expect_not_being_adopted, note_switches,
    unconfirmed_switch,
};
pub use self::contents::why_guest_differs;
pub(crate) use self::input::MachineInput;
pub use self::libvirt_orders::{export_name, libvirt_orders};
pub use self::migration::start_migration;
pub use self::observation::{forget_machine, note_service, observe};
pub use self::restart::order_restart;
pub(crate) use self::restart::{arrived_on, has_usable_definition, restart_machine};
pub(crate) use self::servers::advance;
pub use self::servers::note_attachment;
pub use self::succession::hand_over;
pub use self::vm_move::{choose_host, order_vm_move};
use crate::disks::revise_within;
use crate::facts::machines::is_lent;

/// The next step for a domain that is in transit, is being adopted, or has left its disks behind.
pub(crate) fn advance_machine(cluster: &Cluster, vm: &str) -> Option<RegistryUpdate> {
    let entry = cluster
        .catalog
        .machines
        .stored(vm)
        .filter(|it| !it.is_novas())?;
    match (&entry.migration, entry.restart) {
        (Some(migration), _) => migration::advance(cluster, vm, entry, migration),
        (None, Some(task)) => restart::finish(cluster, vm, entry, task),
        (None, None) if entry.adopting().is_some() => adoption::advance(cluster, vm, entry),
        (None, None) => vm_move::follow(cluster, vm, entry),
    }
}

/// An update that stores `new` as the entry of `vm`, provided that the present one is unchanged. A
/// machine that takes the place of an absent one inherits its leftovers.
pub(crate) fn store(cluster: &Cluster, vm: &str, new: &VmEntry) -> RegistryUpdate {
    let present = cluster.catalog.machines.stored(vm);
    let mut new = new.clone();
    if let Some(absent) = present.filter(|present| present.is_absent && !new.is_absent) {
        new.leftovers.extend(absent.leftovers.clone());
        new.leftovers.remove(&new.host);
    }
    cluster.new_update().replace(vm, present, &new)
}

/// Adds to `update` the changes that `changes_of` returns for each disk of `vm`.
fn revise_each(
    cluster: &Cluster,
    update: RegistryUpdate,
    vm: &str,
    changes_of: impl Fn(&DiskRecord) -> Vec<Change>,
) -> ApiResult<RegistryUpdate> {
    // A disk that was being moved as its migration began has yet to get its label.
    let migration = (cluster.catalog.machines.get(vm)).and_then(|it| it.migration.as_ref());
    let migrating = cluster
        .catalog
        .records(migration.iter().flat_map(|it| &it.disks));
    let unlabelled = migrating.filter(|it| !it.deleted && it.vm.as_deref() != Some(vm));
    let mut records = cluster.catalog.of_vm(vm).chain(unlabelled);
    records.try_fold(update, |update, record| match changes_of(record) {
        changes if changes.is_empty() => Ok(update),
        changes => revise_within(cluster, update, record, &changes, None),
    })
}

/// The change that detaches `host` from a disk of `vm`, unless another guest uses it there.
fn detach(cluster: &Cluster, vm: &str, record: &DiskRecord, host: &HostName) -> Vec<Change> {
    let is_due = record.attached.contains(host) && !is_lent(cluster, vm, record, host);
    Vec::from_iter(is_due.then(|| Change::Detach(host.clone())))
}
