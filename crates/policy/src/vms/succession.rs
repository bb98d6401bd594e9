//! How a guest that brings its memory gets its disks.
//!
//! Memory is valid only while the runs that it comes from are their disks' latest. So a migration and a restore
//! both make successors, whose requests wait, and one transaction hands all the disks over once the memory is known
//! to have left those runs for good. A migration's source says so as libvirt ends its guest. A restore's host
//! says so once the memory has been loaded, so that a restore which fails leaves it valid.

use tidewater_api::libvirt::{Admission, Handover, SavedMemory};
use tidewater_cluster::store::{Migration, RegistryUpdate, Succession, Versioned, VmEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{AttachMode, Change, DiskName, DiskRecord, HostName, RunId, RunName};

use super::{detach, revise_each, store};
use crate::checks::expect_settled;
use crate::disks::revise_within;
use crate::facts::guests::{is_unused, resuming};

/// Where the disks of a migration stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disks {
    /// They can be handed over to the destination's guest.
    Waiting,
    /// The destination holds them all.
    HandedOver,
    /// One of them will never be handed over.
    Lost,
}

pub(super) fn disks(cluster: &Cluster, migration: &Migration) -> Disks {
    let records = (cluster.catalog.records(&migration.disks)).filter(|it| !it.deleted);
    let standing = |record: &Versioned<DiskRecord>| match record.attachments.holder() {
        Some(holder) if holder.host == migration.to => Disks::HandedOver,
        _ if handover(record, migration).is_some() => Disks::Waiting,
        _ => Disks::Lost,
    };
    let worst = |one, other| match (one, other) {
        (Disks::Lost, _) | (_, Disks::HandedOver) => one,
        _ => other,
    };
    records.map(standing).reduce(worst).unwrap_or(Disks::Lost)
}

/// Whether two names may be of one run. A guest on NBD connects only when it has a request, so its run may get its
/// count after it was noted or stamped. No later run can begin in between, because the disk has a successor.
fn is_same_run(one: RunId, other: RunId) -> bool {
    one.attachment == other.attachment && one.count.max(1) == other.count.max(1)
}

fn is_run_of(record: &DiskRecord, name: &RunName, run: RunId) -> bool {
    record.run_name(name.run) == *name && is_same_run(name.run, run)
}

/// The handover that `migration` has prepared for a disk, unless either side has changed since.
pub(super) fn handover(record: &DiskRecord, migration: &Migration) -> Option<Change> {
    let from = record.attachments.holder().map(|holder| holder.run());
    let successor = record.attachments.successor();
    let to = successor.filter(|it| it.host == migration.to)?.number;
    let is_unchanged = |noted: &Succession| {
        noted.to == to && noted.from.zip(from).is_some_and(|(a, b)| is_same_run(a, b))
    };
    let noted = migration.successions.get(&record.id);
    (migration.disks.contains(&record.id) && noted.is_none_or(is_unchanged))
        .then_some(Change::HandOver { from, to })
}

/// The change that ends a disk's successor on `host`. A holder there is an operator's doing, and stays.
pub(super) fn end(record: &DiskRecord, host: &HostName) -> Vec<Change> {
    let is_due = record.attached.contains(host)
        && (record.attachments.holder()).is_none_or(|holder| holder.host != *host);
    Vec::from_iter(is_due.then(|| Change::Detach(host.clone())))
}

/// Like [`end`], but `host` keeps its socket. A hypervisor that is starting there then fails, whereas QEMU waits for
/// ever for a socket that has gone.
pub(super) fn fence(record: &DiskRecord, host: &HostName) -> Vec<Change> {
    let list = &record.attachments;
    match (list.holder(), list.successor()) {
        (Some(holder), Some(successor)) if successor.host == *host => {
            vec![Change::Attach(holder.host.clone(), AttachMode::Force)]
        }
        _ => end(record, host),
    }
}

/// The update that hands the waiting disks over, because the source has ended its guest for the `migration`.
pub(super) fn complete(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> ApiResult<RegistryUpdate> {
    let mut confirmed = entry.clone();
    confirmed.migration = Some(Migration {
        result: Some(Ok(())),
        ..migration.clone()
    });
    let note = format!("the disks of {vm} are handed over to {}", migration.to);
    let changes_of = |record: &DiskRecord| {
        let handover = handover(record, migration).into_iter();
        Vec::from_iter(handover.chain(detach(cluster, vm, record, &entry.host)))
    };
    revise_each(
        cluster,
        store(cluster, vm, &confirmed).note(note),
        vm,
        changes_of,
    )
}

/// The update that `host` asks for, once it has ended a guest for a migration or has restored one.
pub fn hand_over(
    cluster: &Cluster,
    host: &HostName,
    request: &Handover,
) -> ApiResult<RegistryUpdate> {
    let vm = &request.vm;
    let outdated = || ApiError::conflict(format!("the disks of {vm} have changed hands since"));
    // The host forgets a request that is refused, so it is put off while the records may be out of date.
    let settled = |disk: &DiskName| match cluster.record(disk) {
        Err(_) if cluster.may_have_forgotten_disks() => {
            Err(ApiError::unavailable("the registry has just restarted"))
        }
        found => found.and_then(|record| {
            expect_settled(cluster, record).map_err(ApiError::unavailable)?;
            Ok(record)
        }),
    };
    let Some(successors) = &request.to else {
        let entry = (cluster.catalog.machines.get(vm)).filter(|entry| entry.host == *host);
        let migration = entry.and_then(|entry| entry.migration.as_ref());
        let (entry, migration) = entry.zip(migration).ok_or_else(outdated)?;
        for record in cluster.catalog.records(&migration.disks) {
            let holder = settled(&record.name)?.attachments.holder();
            let ended = request.from.get(&record.name).zip(holder);
            if !ended.is_some_and(|(name, holder)| is_run_of(record, name, holder.run())) {
                return Err(outdated());
            }
        }
        return match migration.is_live() && disks(cluster, migration) == Disks::Waiting {
            true => complete(cluster, vm, entry, migration),
            false => Err(outdated()),
        };
    };
    let mut update = cluster.new_update();
    for (disk, to) in successors {
        let record = settled(disk)?;
        let own = record.attachments.get(to.run.attachment);
        if !own.is_some_and(|it| it.host == *host && is_run_of(record, to, it.run())) {
            return Err(outdated());
        }
        let handover = Change::HandOver {
            from: request.from.get(disk).map(|from| from.run),
            to: to.run.attachment,
        };
        update = revise_within(cluster, update, record, &[handover], None)?;
    }
    Ok(update.note(format!("{vm} has been restored on {host}")))
}

/// Refuses to migrate a guest that does not hold the disk on `source`. It has been fenced, or has yet to be given the
/// disk, and a handover would make its memory the successor of another run.
pub(super) fn expect_holder(
    record: &DiskRecord,
    source: &HostName,
    request: &Admission,
) -> ApiResult<()> {
    let (vm, disk) = (&request.vm, &record.name);
    let holder = record.attachments.holder().filter(|it| it.host == *source);
    let is_own =
        holder.is_some_and(
            |holder| match (request.stamp.get(disk), request.exported.get(disk)) {
                (Some(name), _) => is_run_of(record, name, holder.run()),
                (None, Some(number)) => *number == holder.number,
                (None, None) => holder.process().is_some(),
            },
        );
    is_own.then_some(()).ok_or_else(|| {
        ApiError::unavailable(format!(
            "the guest of {vm} is not known to hold {disk} on {source}. If it has been fenced, shut it \
             down and start it again. `tidewater disk show {disk}` says who holds the disk"
        ))
    })
}

/// Refuses to start the hypervisor of a migration or a restore whose successors have ended since they were made.
pub(super) fn expect_awaited(
    records: &[&Versioned<DiskRecord>],
    host: &HostName,
    request: &Admission,
) -> ApiResult<()> {
    let has_ended = |record: &&&Versioned<DiskRecord>| {
        let successor = record.attachments.successor().filter(|it| it.host == *host);
        let awaited = request.stamp.get(&record.name).zip(successor);
        !awaited.is_some_and(|(name, successor)| is_run_of(record, name, successor.run()))
    };
    records.iter().find(has_ended).map_or(Ok(()), |record| {
        Err(ApiError::conflict(format!(
            "its migration or restore has lost its attachment to {}. Try again",
            record.name
        )))
    })
}

/// The changes that make a successor on `host` for saved memory, unless the disk may have changed under that.
pub(super) fn resume(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
    record: &DiskRecord,
) -> ApiResult<Vec<Change>> {
    let (vm, disk) = (&request.vm, &record.name);
    expect_settled(cluster, record).map_err(ApiError::unavailable)?;
    let refuse = |problem: String, way_out: &str| {
        Err(ApiError::conflict(format!(
            "the saved memory of {vm} may not match its disks, because {problem}. Discard that memory, with \
             `virsh managedsave-remove {vm}` if libvirt keeps it, and boot the VM anew{way_out}"
        )))
    };
    let trust = format!(
        ". If you are sure that nothing has used the disks since it was saved, create the file \
         trusted/{vm} in the state directory of tidewater-libvirt on {host}, and try again"
    );
    let Some(holder) = record.attachments.holder().filter(|it| it.host == *host) else {
        return refuse(format!("{disk} is not attached to {host}"), "");
    };
    let latest = record.run_name(holder.run());
    let saved = request.stamp.get(disk);
    // An operator's word only makes up for what is not known. No memory comes from an attachment that no guest has used.
    let is_possible = saved.is_some() || !is_unused(cluster, record, holder);
    let changes = resuming(cluster, record, host, *saved.unwrap_or(&latest));
    let Some(mut changes) = changes.filter(|_| is_possible) else {
        let since = "has been used, attached elsewhere or started from an older copy since";
        return refuse(format!("{disk} {since}"), "");
    };
    match (&request.memory, saved) {
        (Some(SavedMemory::Trusted), _) => {}
        (_, None) => {
            return refuse(
                format!("it does not say which run of {disk} it is from"),
                &trust,
            );
        }
        (None, _) => {
            return refuse(
                "its guest may have run on after it was saved".to_owned(),
                &trust,
            );
        }
        (Some(SavedMemory::Final), _) => {}
    }
    if holder.has_local_process() {
        Err(ApiError::unavailable(format!(
            "a process on {host} is using {disk}"
        )))
    } else if !cluster.is_serving(record) || record.approved.is_some() {
        // The disk may yet be started from an older copy.
        Err(ApiError::unavailable(format!(
            "{} does not serve {disk}. `tidewater alerts` says why",
            record.owner.host
        )))
    } else {
        let is_trusted = matches!(request.memory, Some(SavedMemory::Trusted));
        changes.extend(is_trusted.then_some(Change::TrustMemory));
        Ok(changes)
    }
}
