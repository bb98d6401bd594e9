//! The alerts about a host's guests, attachments and machines.

use tidewater_api::AlertKind;
use tidewater_api::libvirt::NOT_CATCHING_UP;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{Seconds, VACANT_SECONDS_MAX};
use tidewater_ownership::{DiskRecord, HostName};

use crate::facts::guests::has_guest;
use crate::facts::machines;
use crate::firing::Firing;
use crate::views::{self, machine_error};

/// How long a request may wait for a handover. It is a judgement, and a third of the time after which Linux
/// begins to complain of a disk.
const HANDOVER_SECONDS_MAX: Seconds = 10.0;
/// How many migrations of one VM fail in a row before its alert starts. It is a judgement.
const FAILURES_MIN: u32 = 3;

/// Checks the guests on `host`, and its attachments that have none.
pub(super) fn check_guests(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    let Some(status) = cluster.host_status(host).filter(|_| cluster.is_up(host)) else {
        return;
    };
    let record_of = |disk| (cluster.record(disk).ok()).filter(|it| !status.means_namesake(it));
    for record in status.failing_guests.iter().filter_map(record_of) {
        let disk = &record.name;
        let message = match record.attachments.live().first() {
            Some(writer) if writer.host != *host => format!(
                "a guest on {host} gets only errors from {disk}, which only the guest on {} may \
                 write. Stop the VM on {host}, and run `tidewater disk detach {disk} --host {host}`",
                writer.host
            ),
            _ => format!(
                "a guest on {host} gets only errors from {disk}, because its unflushed writes may \
                 have been lost or it was fenced. Restart its VM with what `tidewater disk attach \
                 {disk} --host {host}` prints. After a fence, or if no firmware opens its disks, that takes a new hypervisor. \
                 If the disk has just returned from another VM, it is enough to unplug it, run \
                 `tidewater disk set {disk} --vm VM`, and plug it in again"
            ),
        };
        firing.about_disk(AlertKind::GuestFailing, record, host, message);
    }
    for (disk, (first, second)) in &status.second_writers {
        if let Some(record) = record_of(disk) {
            let message = format!(
                "{first} has written to {disk}, so the writes of {second} wait or fail. If a VM was started twice, \
                 stop the second first. Give a guest what `tidewater disk attach {disk} --host HOST` prints"
            );
            firing.about_disk(AlertKind::SecondWriter, record, host, message);
        }
    }
    for record in status.mute_guests.iter().filter_map(record_of) {
        let message = format!(
            "a guest on {host} cannot use {}, because its hypervisor has connected and does not set the \
             disk up. QEMU 7.2 does that for good if the agent restarts while the VM is paused or is arriving. \
             Unless the VM is still starting, restart it. Only if it is still paused, migrate it instead",
            record.name
        );
        firing.about_disk(AlertKind::VmStuck, record, host, message);
    }
    let awaiting = (status.awaiting_since.iter())
        .filter(|(_, since)| status.received - **since >= HANDOVER_SECONDS_MAX);
    for record in cluster.catalog.records(awaiting.map(|(disk, _)| disk)) {
        check_handover(cluster, record, firing);
    }
    let left_behind = (status.vacant_since.iter())
        .filter(|(_, since)| status.received - **since >= VACANT_SECONDS_MAX)
        .filter_map(|(disk, _)| cluster.record(disk).ok())
        .filter(|record| record.attached.contains(host));
    for record in left_behind {
        let (disk, attachments) = (&record.name, &record.attachments);
        let is_holder = attachments.holder().is_some_and(|it| it.host == *host);
        if attachments
            .on(host)
            .is_some_and(|it| it.has_local_process())
            || (is_holder && check_handover(cluster, record, firing))
        {
            continue;
        }
        if let Some(other) = attachments.live().iter().find(|other| other.host != *host) {
            let unused = if is_holder { &other.host } else { host };
            let message = format!(
                "{disk} is attached to {host} and to {}, and a migration or a failover has left it \
                 without a guest on {unused}. Unless a VM is about to migrate there, run \
                 `tidewater disk detach {disk} --host {unused}`",
                other.host
            );
            firing.about_disk(AlertKind::AttachmentLeftBehind, record, unused, message);
        }
    }
}

/// Says that a handover is overdue, if the disk's successor has a guest. Returns whether it has.
fn check_handover(cluster: &Cluster, record: &DiskRecord, firing: &mut Firing) -> bool {
    let disk = &record.name;
    let waiting = record.attachments.successor().filter(|successor| {
        has_guest(cluster, record, &successor.host) || record.attachments.has_reading_successor()
    });
    let Some(to) = waiting.map(|successor| &successor.host) else {
        return false;
    };
    // A detach would end a holder on the same host too, and with it the memory that is being restored.
    let ending = match record.attachments.holder() {
        Some(holder) if holder.host == *to => format!("attach {disk} --host {to} --force"),
        _ => format!("detach {disk} --host {to}"),
    };
    let message = format!(
        "a guest on {to} is waiting for {disk} to be handed over. If its migration or restore has \
         succeeded, and the old guest has not run since, run `tidewater disk handover {disk} --to {to}`. \
         Otherwise stop the guest on {to}, and run `tidewater disk {ending}`"
    );
    firing.about_disk(AlertKind::HandoverPending, record, to, message);
    true
}

/// Names each VM on `host` that should run, and is not known to.
fn check_stopped(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    let machines = &cluster.catalog.machines;
    let present = machines.concerning(host).map(|(vm, _)| vm);
    let interrupted = (cluster.libvirt(host).into_iter()).flat_map(|it| &it.report.interrupted);
    for vm in present.chain(interrupted) {
        if let Some(entry) = machines.stored(vm).filter(|it| it.host == *host)
            && let Some(why) = views::why_down(cluster, vm, entry)
            && let Some(record) = cluster.catalog.of_vm(vm).next()
        {
            let message = format!("the VM {vm} should run, but {why}");
            firing.about_disk(AlertKind::VmStuck, record, host, message);
        }
    }
}

/// Names each disk of `host` that cinder-volume cannot bring into line with its volume.
fn check_volumes(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    for (disk, why) in cluster.unmended_volumes() {
        if let Some(record) = (cluster.catalog.named(disk)).filter(|it| it.owner.host == *host) {
            let message = format!(
                "{disk} does not have the attachments, standby or limits that Cinder records, and \
                 cinder-volume keeps trying to mend that: {why}"
            );
            firing.about_disk(AlertKind::VolumeUnmended, record, host, message);
        }
    }
}

/// Checks the machines of the VMs on `host`.
pub(super) fn check_machines(cluster: &Cluster, host: &HostName, firing: &mut Firing) {
    check_volumes(cluster, host, firing);
    check_stopped(cluster, host, firing);
    let catalog = cluster.catalog;
    let machines = catalog.machines.concerning(host);
    let has = |is_novas| {
        catalog
            .machines
            .concerning(host)
            .any(|(_, it)| it.is_novas() == is_novas)
    };
    // One bridge serves every host, so only those that wait for it are named.
    let problem = if cluster.is_bridge_down() && catalog.emptying(host).is_some() && has(true) {
        Some(crate::nova::SILENCE.to_owned())
    } else {
        (cluster.is_libvirt_down(host) && has(false))
            .then(|| machines::libvirt_problem(cluster, host))
    };
    if let Some(problem) = problem.filter(|_| cluster.is_up(host)) {
        let message = format!("the VMs on {host} cannot be migrated, because {problem}");
        return firing.about_host(AlertKind::VmStuck, Some(host), message);
    }
    for (vm, entry) in machines.filter(|(_, entry)| entry.host == *host) {
        let progress = (entry.adopting()).and_then(|it| cluster.libvirt(host)?.progress(it.task));
        if let Some(progress) = progress.filter(|it| it.starts_with(NOT_CATCHING_UP))
            && let Some(record) = catalog.of_vm(vm).next()
        {
            let message = format!("the adoption of {vm} is stuck, because {progress}");
            firing.about_disk(AlertKind::VmStuck, record, host, message);
        }
        let keeps_failing = entry.failure.as_ref().is_some_and(|failure| {
            let evacuation = failure
                .evacuation
                .as_ref()
                .and_then(|id| catalog.intents.get(id));
            failure.count >= FAILURES_MIN && evacuation.is_some_and(|it| !it.state.is_final())
        });
        if (keeps_failing || entry.restart.is_some())
            && let Some(error) = machine_error(cluster, entry)
            && let Some(record) = catalog.of_vm(vm).next()
        {
            let message = format!("the VM {vm} is stuck, and is being tried again: {error}");
            firing.about_disk(AlertKind::VmStuck, record, host, message);
        }
    }
}
