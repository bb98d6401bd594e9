//! Begins, advances and ends the adoption of a running domain's disks.
//!
//! One update creates an empty disk for each of the domain's, and notes them in the machine's entry. The
//! leader attaches them once they exist, and the host's libvirt service then fills them and switches the
//! domain over. An adoption overwrites its disks, so it uses none but those that it has created, and
//! never one that a guest has been switched to.
//!
//! Only the service knows whether a switch is under way. So an adoption that is cancelled goes on until the
//! service has confirmed its end, and until then its disks cannot be deleted and its VM cannot migrate.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::libvirt::{Definition, LocalDisk};
use tidewater_cluster::store::{Adoption, RegistryUpdate, Versioned, VmEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{AttachMode, Change, DiskId, DiskRecord, Epoch, HostName, Origin};

use super::store;
use crate::changes::{new_copy_on, random_id};
use crate::disks::{new_record, revise_within};
use crate::facts::machines;

/// Refuses to adopt a domain on `host` if a VM of that name is somewhere else, or is on its way.
pub fn expect_adoptable(cluster: &Cluster, vm: &str, host: &HostName) -> ApiResult<()> {
    let entry = cluster.catalog.machines.get(vm);
    if let Some(other) = machines::vm_host(cluster, vm).filter(|other| *other != host) {
        return Err(ApiError::conflict(format!(
            "the VM {vm} is on {other}. If the domain on {host} is another VM, give it another name"
        )));
    } else if entry.is_some_and(|entry| entry.is_in_transit()) {
        return Err(ApiError::conflict(format!(
            "{vm} is being migrated or restarted. Try again afterwards"
        )));
    } else if entry.is_some_and(|entry| entry.adopting().is_some_and(|it| it.is_cancelled)) {
        return Err(ApiError::conflict(format!(
            "the last adoption of {vm} is still being cancelled. Try again afterwards"
        )));
    }
    Ok(())
}

/// The update that begins to adopt the `local` disks of `vm`. It reuses the disks of an adoption that has
/// failed, and calls `create` with a target and a size for each of the others.
pub fn begin_adoption(
    cluster: &Cluster,
    vm: &str,
    host: &HostName,
    local: &BTreeMap<String, LocalDisk>,
    create: impl Fn(&str, u64) -> ApiResult<(RegistryUpdate, DiskId)>,
) -> ApiResult<RegistryUpdate> {
    expect_adoptable(cluster, vm, host)?;
    let entry = cluster.catalog.machines.get(vm);
    let mut entry = entry.map_or(VmEntry::on(host), |entry| entry.value.clone());
    let (mut disks, switched) = match entry.adoption.take() {
        Some(Adoption { result: None, .. }) => return Ok(cluster.new_update()),
        Some(failed) if failed.result.as_ref().is_some_and(Result::is_err) => {
            (failed.disks, failed.switched)
        }
        _ => (BTreeMap::new(), BTreeSet::new()),
    };
    disks.retain(|target, id| {
        let would_overwrite_data = switched.contains(id) && local.contains_key(target);
        disk_of(cluster, vm, id).is_some() && !would_overwrite_data
    });
    if disks.is_empty() && local.is_empty() {
        return match cluster.catalog.of_vm(vm).next() {
            Some(_) => Ok(cluster.new_update()),
            None => Err(ApiError::conflict(format!(
                "{vm} has no writable disk in a file or on a block device"
            ))),
        };
    }

    let new = Vec::from_iter(
        local
            .iter()
            .filter(|(target, _)| !disks.contains_key(*target)),
    );
    // The originals are kept, so they give no space back.
    let sizes = new
        .iter()
        .map(|(_, disk)| disk.allocated_bytes.min(disk.size_bytes));
    crate::capacity::expect_room(cluster, host, vm, &Vec::from_iter(sizes))?;
    let mut update = cluster.new_update();
    for (target, disk) in new {
        let (creation, id) = create(target, disk.size_bytes)?;
        update = update.and(creation)?;
        disks.insert(target.clone(), id);
    }
    entry.is_running = true;
    let domain = (cluster.libvirt(host)).and_then(|status| status.report.domains.get(vm));
    entry.uuid = domain.and_then(|domain| domain.uuid.clone());
    entry.adoption = Some(Adoption {
        host: host.clone(),
        task: random_id(),
        disks,
        switched,
        is_cancelled: false,
        result: None,
    });
    let update = update.and(store(cluster, vm, &entry))?;
    Ok(update.note(format!("the adoption of {vm} on {host} begins")))
}

/// The update that tells the host to stop the adoption of `vm`. The disks that it has switched over stay in use.
pub fn cancel_adoption(cluster: &Cluster, vm: &str) -> ApiResult<RegistryUpdate> {
    let entry = cluster.catalog.machines.get(vm);
    let entry = entry.filter(|entry| entry.adopting().is_some());
    let entry = entry.ok_or_else(|| ApiError::conflict(format!("{vm} is not being adopted")))?;
    let mut cancelled = entry.value.clone();
    match &mut cancelled.adoption {
        Some(adoption) if adoption.host == entry.host => adoption.is_cancelled = true,
        // A failover has fenced the guest that was being adopted.
        _ => return Ok(end(cluster, vm, entry, Err("it was cancelled".into()))),
    }
    Ok(store(cluster, vm, &cancelled).note(format!("the adoption of {vm} is being cancelled")))
}

/// Refuses to delete a disk to which an adoption may be copying or switching a guest, unless the
/// adoption's host has failed.
pub fn expect_not_being_adopted(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    let has_failed = |host: &HostName| cluster.is_known_down(host) && cluster.is_libvirt_down(host);
    let is_adopting = |entry: &VmEntry| {
        entry.adopting().is_some_and(|it| {
            it.disks.values().any(|id| *id == record.id)
                && it.host == entry.host
                && !has_failed(&it.host)
        })
    };
    match (cluster.catalog.machines.busy()).find(|(_, entry)| is_adopting(entry)) {
        Some((vm, _)) => Err(ApiError::conflict(format!(
            "{vm} is being adopted, and its guest may be switched to {} at any moment. Run `tidewater \
             vm adopt {vm} --cancel` first, and wait for that to end",
            record.name
        ))),
        None => Ok(()),
    }
}

/// Notes in `entry` which of its adoption's disks the new `definition` uses.
pub fn note_switches(cluster: &Cluster, entry: &mut VmEntry, definition: &Definition) {
    if let Some(adoption) = &mut entry.adoption {
        let records = cluster.catalog.records(adoption.disks.values());
        let named = records.filter(|it| definition.xml.contains(&format!("/{}.sock", it.name)));
        adoption.switched.extend(named.map(|record| record.id));
    }
}

/// Returns a disk to which the guest may have been switched, although the registry's definition still
/// names its original. A boot from that definition could use an original that is out of date.
pub fn unconfirmed_switch<'a>(
    cluster: &'a Cluster,
    vm: &str,
    entry: &VmEntry,
) -> Option<&'a DiskRecord> {
    let adoption = entry.adoption.as_ref()?;
    let mut unconfirmed = (adoption.disks.values()).filter(|id| !adoption.switched.contains(id));
    unconfirmed.find_map(|id| disk_of(cluster, vm, id))
}

/// Returns the disk `id`, unless it has been deleted or given to another VM than `vm`.
fn disk_of<'a>(cluster: &'a Cluster, vm: &str, id: &DiskId) -> Option<&'a DiskRecord> {
    let record = &cluster.catalog.disks.get(id)?.value;
    (!record.deleted && record.vm.as_deref() == Some(vm)).then_some(record)
}

/// The update that attaches the adoption's disks, or notes how it has ended.
pub(super) fn advance(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Option<RegistryUpdate> {
    let Adoption {
        host,
        task,
        disks,
        is_cancelled,
        ..
    } = entry.adopting()?;
    let fail = |reason| Some(end(cluster, vm, entry, Err(reason)));
    if let Some(result) = cluster
        .libvirt(host)
        .and_then(|status| status.outcome(*task))
    {
        return Some(end(cluster, vm, entry, result.clone()));
    } else if entry.host != *host {
        return fail(format!("the VM has left {host}"));
    } else if *is_cancelled {
        return None;
    }
    let mut update = None;
    for (target, id) in disks {
        let Some(record) = cluster.catalog.disks.get(id).filter(|it| !it.deleted) else {
            let reason = cluster
                .fleet
                .creation_failure(*id)
                .unwrap_or("it was deleted");
            return fail(format!("there is no disk for {target}: {reason}"));
        };
        if record.epoch == Epoch::UNINITIALIZED || !cluster.catalog.is_settled(record) {
            return None;
        } else if record.attachments.on(host).is_none() {
            if record.has_no_known_owner() {
                return match is_certainly_unused(cluster, vm, entry, target, record)? {
                    true => create_anew(cluster, vm, entry, target, record),
                    false => fail(format!(
                        "no copy of {0} has been found since the registry restarted, and the guest \
                         may have used it. If the domain still uses its original, run `tidewater \
                         disk delete {0}` and adopt it again",
                        record.name
                    )),
                };
            }
            let attach = [Change::Attach(host.clone(), AttachMode::Exclusive)];
            let so_far = update.unwrap_or_else(|| cluster.new_update());
            match revise_within(cluster, so_far, record, &attach, None) {
                Ok(attached) => update = Some(attached),
                Err(refusal) => return fail(refusal.to_string()),
            }
        }
    }
    update
}

/// Whether the guest has never been switched to `record`, a disk whose creation a roll call has given up. A
/// restored registry cannot tell, but the domain's definition can. Returns `None` until that has been read.
fn is_certainly_unused(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    target: &str,
    record: &DiskRecord,
) -> Option<bool> {
    let report = &cluster.libvirt(&entry.host)?.report;
    let domain = report.domains.get(vm);
    let is_fresh = report.surveyed_after.generation == cluster.catalog.mark().generation;
    if !is_fresh || domain.is_some_and(|domain| domain.is_unread) {
        return None;
    }
    let has_original = domain.is_some_and(|domain| {
        !domain.disks.contains(&record.name) && (entry.uuid.is_none() || domain.uuid == entry.uuid)
    });
    // A disk that has lost its name to a namesake has been followed by another adoption.
    let has_its_name = record.name.as_str() == format!("{vm}-{target}");
    let was_switched = entry.adopting()?.switched.contains(&record.id);
    Some(has_original && has_its_name && !was_switched && record.retired.is_empty())
}

/// The update that gives the adoption a new, empty disk for `target`, in place of `old`.
fn create_anew(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    target: &str,
    old: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let (name, owner) = (old.name.clone(), new_copy_on(&entry.host));
    let new = new_record(
        cluster,
        name,
        old.size_bytes,
        Origin::Zeroes,
        owner,
        old.vm.clone(),
    );
    let new = DiskRecord {
        generation: cluster.catalog.mark().generation,
        provisioning: old.provisioning,
        ..new.ok()?
    };
    let mut entry = entry.clone();
    (entry.adoption.as_mut()?.disks).insert(target.to_owned(), new.id);
    let host = cluster.host_entry(&entry.host).ok()?;
    let update = cluster.new_update().expect(&entry.host, Some(host));
    (update.supersede(old, &new).and(store(cluster, vm, &entry))).ok()
}

fn end(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    result: Result<String, String>,
) -> RegistryUpdate {
    let note = match &result {
        Ok(_) => format!("{vm} is adopted"),
        Err(reason) => format!("the adoption of {vm} has failed: {reason}"),
    };
    let mut ended = entry.clone();
    if let Some(adoption) = &mut ended.adoption {
        adoption.result = Some(result);
    }
    store(cluster, vm, &ended).note(note)
}
