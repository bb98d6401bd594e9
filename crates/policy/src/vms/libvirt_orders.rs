//! Builds the orders of each host's libvirt service.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_api::libvirt::{
    AdoptedDisk, Arriving, Exports, NbdExport, Orders, Resident, Stamp, Task, TaskId,
};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Migration, Stage, VmEntry};
use tidewater_ownership::{AttachmentNumber, DiskName, DiskRecord, HostName, Process, RunName};

use super::succession::{self, Disks};
use crate::facts::guests;
use crate::facts::machines::{self, has_lost_restart};

/// The current orders of the libvirt service on `host`.
///
/// The token changes with each entry that concerns the host. The service then lists its domains again, and
/// its next report shows that it has.
pub fn libvirt_orders(cluster: &Cluster, host: &HostName) -> Orders {
    let mut hasher = DefaultHasher::new();
    let mut orders = Orders {
        mark: cluster.catalog.mark(),
        tasks: (cluster.fleet.libvirt_tasks.get(host).cloned()).unwrap_or_default(),
        runs: runs(cluster, host),
        latest: latest(cluster, host),
        last_written: last_written(cluster, host),
        questions: cluster.fleet.prerequisites.asked(),
        ..Orders::default()
    };
    for (vm, entry) in cluster.catalog.machines.of_libvirt(host) {
        (vm, entry.version.0).hash(&mut hasher);
        let identity = cluster.identity(host, vm);
        orders
            .identities
            .extend(identity.map(|it| (vm.clone(), it)));
        orders.tasks.extend(task(cluster, host, vm, entry));
        orders.tasks.extend(adoption_task(cluster, host, vm, entry));
        if entry.host == *host && entry.last_ran_on.as_ref() == Some(host) {
            orders.returning.push(vm.clone());
        }
        // An earlier migration may still owe this host the mark, which its domain then lacks.
        let is_owed = entry.settling.is_some_and(|it| it.autostart);
        let needs_mark = |it: &Migration| match entry.host == *host {
            true => !is_owed,
            false => it.to == *host && it.evacuation.is_some(),
        };
        if entry.migration.as_ref().is_some_and(needs_mark) {
            orders.autostart.insert(vm.clone(), entry.autostart);
        }
        if let Some(migration) = &entry.migration
            && entry.host == *host
        {
            orders.running.insert(vm.clone(), migration.is_held);
        }
        orders
            .arriving
            .extend(arriving(cluster, host, vm, entry).map(|it| (vm.clone(), it)));
        if entry.host == *host && !entry.is_in_transit() {
            let resident = Resident {
                definition: entry.definition.clone(),
                exports: exports(cluster, host, vm),
            };
            orders.residents.insert(vm.clone(), resident);
        }
    }
    (orders.mark.generation, &orders.tasks, &orders.residents).hash(&mut hasher);
    (&orders.identities, &orders.runs, &orders.latest).hash(&mut hasher);
    (&orders.last_written, &orders.arriving).hash(&mut hasher);
    orders.questions.keys().for_each(|id| id.hash(&mut hasher));
    orders.token = hasher.finish();
    orders
}

/// The name of the NBD export of one attachment.
pub fn export_name(record: &DiskRecord, number: AttachmentNumber) -> String {
    format!("follow/{}@{}/{number}", record.name, record.write_session())
}

/// How a machine stands that is migrating live to `host`, unless that has its disks.
fn arriving(cluster: &Cluster, host: &HostName, vm: &str, entry: &VmEntry) -> Option<Arriving> {
    let migration = (entry.migration.as_ref()).filter(|it| it.to == *host && it.is_live())?;
    // The records may have been rolled back to before the handover.
    machines::are_disks_settled(cluster, vm).then_some(())?;
    match succession::disks(cluster, migration) {
        Disks::HandedOver => None,
        Disks::Lost if migration.stage == Stage::Receiving => Some(Arriving::InVain),
        Disks::Waiting | Disks::Lost => Some(Arriving::Waiting),
    }
}

/// What `host` has to do about one machine.
fn task(cluster: &Cluster, host: &HostName, vm: &str, entry: &VmEntry) -> Option<(TaskId, Task)> {
    let migration = entry.migration.as_ref();
    if let Some(migration) = migration.filter(|it| entry.host == *host || it.to == *host) {
        return migration_task(cluster, host, vm, entry, migration);
    }
    // The entry may have been rolled back, and only the attachments can contradict it.
    machines::are_disks_settled(cluster, vm).then_some(())?;
    if let Some(settling) =
        (entry.settling).filter(|_| entry.host == *host && entry.restart.is_none())
    {
        let settle = Task::Settle {
            vm: vm.to_owned(),
            autostart: settling.autostart,
            resume: settling.resume,
        };
        return Some((settling.task, settle));
    } else if entry.host == *host {
        let restart = Task::Restart {
            vm: vm.to_owned(),
            start: entry.is_running,
            autostart: entry.autostart,
            exports: exports(cluster, host, vm),
        };
        let id = entry
            .restart
            .filter(|_| !has_lost_restart(cluster, vm, entry))?;
        return Some((id, restart));
    }
    // The old domain stays until the new one has been started, because the VM may have to go back to it.
    let id = entry
        .leftovers
        .get(host)
        .filter(|_| entry.restart.is_none())?;
    // Only the host can say which disks its domain has now.
    let is_lost =
        machines::has_surveyed(cluster, host) && !machines::holds_its_disks(cluster, vm, host);
    is_lost.then(|| (*id, Task::Remove { vm: vm.to_owned() }))
}

/// The task that fills the disks of an adoption, once they are all attached. It stays in the orders during
/// a roll call, because cancelling it would end a copy that may have taken hours.
fn adoption_task(
    cluster: &Cluster,
    host: &HostName,
    vm: &str,
    entry: &VmEntry,
) -> Option<(TaskId, Task)> {
    let adoption = entry.adopting().filter(|it| it.host == *host)?;
    let mut disks = BTreeMap::new();
    for (target, id) in &adoption.disks {
        let record = cluster.catalog.disks.get(id);
        let export = record.and_then(|it| Some(export_name(it, it.attachments.on(host)?.number)));
        // Stopping needs no export, and must be confirmed whatever has become of the disks.
        if export.is_none() && !adoption.is_cancelled {
            return None;
        } else if let Some(record) = record {
            let disk = AdoptedDisk {
                name: record.name.clone(),
                export: export.unwrap_or_default(),
                id: *id,
                was_switched: adoption.switched.contains(id),
            };
            disks.insert(target.clone(), disk);
        }
    }
    let vm = vm.to_owned();
    let task = match adoption.is_cancelled {
        true => Task::StopAdoption { vm, disks },
        false => Task::Adopt { vm, disks },
    };
    Some((adoption.task, task))
}

fn migration_task(
    cluster: &Cluster,
    host: &HostName,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<(TaskId, Task)> {
    let (vm, to) = (vm.to_owned(), migration.to.clone());
    let is_source = entry.host == *host;
    let (stage, task) = match migration.stage {
        Stage::Sending if is_source => {
            let peer_address = &cluster.catalog.hosts.get(&to)?.registration.peer_address;
            let migrate = Task::Migrate {
                vm,
                to,
                address: peer_address.rsplit_once(':')?.0.to_owned(),
                bytes_per_second: migration.bytes_per_second,
            };
            (Stage::Sending, migrate)
        }
        // A source that was silent is still asked, because only its word ends a guest's wait for its disks.
        Stage::Watching | Stage::Receiving if is_source => {
            (Stage::Watching, Task::AwaitIdle { vm })
        }
        Stage::Receiving => {
            // An operator who migrates a domain by hand also decides whether it starts by itself.
            let autostart = entry.autostart && migration.evacuation.is_some();
            (Stage::Receiving, Task::Receive { vm, autostart })
        }
        _ => return None,
    };
    Some((migration.task(stage), task))
}

fn exports(cluster: &Cluster, host: &HostName, vm: &str) -> Exports {
    let settled = (cluster.catalog.of_vm(vm)).filter(|record| cluster.catalog.is_settled(record));
    let exports = settled.filter_map(|record| {
        // A boot uses the holder, and ends the successor that a restore has left.
        let holder = record.attachments.holder().filter(|it| it.host == *host);
        let export = NbdExport {
            name: export_name(record, holder.or(record.attachments.on(host))?.number),
            address: cluster
                .catalog
                .hosts
                .get(host)?
                .registration
                .nbd_address
                .clone(),
        };
        Some((record.name.clone(), export))
    });
    exports.collect()
}

fn runs(cluster: &Cluster, host: &HostName) -> BTreeMap<DiskName, (RunName, Process)> {
    let runs = cluster.catalog.on_host(host).filter_map(|record| {
        let holder = record.attachments.holder().filter(|it| it.host == *host)?;
        let run = (record.run_name(holder.run()), holder.process()?);
        Some((record.name.clone(), run))
    });
    runs.collect()
}

fn latest(cluster: &Cluster, host: &HostName) -> Stamp {
    let runs = cluster.catalog.on_host(host).filter_map(|record| {
        let holder = record.attachments.holder().filter(|it| it.host == *host)?;
        (!record.deleted).then(|| (record.name.clone(), record.run_name(holder.run())))
    });
    runs.collect()
}

fn last_written(cluster: &Cluster, host: &HostName) -> Stamp {
    let runs = cluster.catalog.on_host(host).filter_map(|record| {
        let run = guests::last_written(cluster, record)?;
        Some((record.name.clone(), record.run_name(run)))
    });
    runs.collect()
}
