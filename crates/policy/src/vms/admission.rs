//! Decides whether libvirt may start a domain on a host, and attaches the domain's disks if so.
//!
//! A refusal is final, and the hook passes it on at once. A request that is only *unavailable* may succeed
//! soon, so the hook repeats it for a few seconds.

use std::collections::BTreeSet;

use tidewater_api::libvirt::{Admission, DomainState};
use tidewater_cluster::store::{Migration, RegistryUpdate, Stage, Succession, Versioned, VmEntry};
use tidewater_cluster::{ApiError, ApiResult, Cluster, namesake_problem};
use tidewater_ownership::{AttachMode, Change, DiskName, DiskRecord, HostName, Process};

use super::migration::{arrive, new_migration};
use super::store;
use super::succession::{self, Disks};
use crate::changes::random_id;
use crate::disks::revise_within;
use crate::facts::guests::has_guest;
use crate::facts::machines::holds;
use crate::placement;

type Records<'a> = Vec<&'a Versioned<DiskRecord>>;

/// Checks what can be checked at once, and returns the other hosts that the disks are attached to. Before
/// the domain may boot, those must be asked whether they still use the disks.
pub fn hosts_to_ask(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
) -> ApiResult<BTreeSet<HostName>> {
    let records = records(cluster, host, request)?;
    if request.is_arrival {
        return succession::expect_awaited(&records, host, request).map(|()| BTreeSet::new());
    }
    if let Some(entry) = cluster.catalog.machines.get(&request.vm) {
        expect_no_namesake(cluster, host, request, entry)?;
    }
    if let Some(entry) = cluster.catalog.machines.stored(&request.vm) {
        check_entry(cluster, host, request, entry)?;
    }
    if request.is_migration || request.is_restore {
        return Ok(BTreeSet::new());
    }
    let others = other_hosts(&records, host);
    let vm = &request.vm;
    for other in &others {
        if cluster.is_known_down(other) {
            return Err(ApiError::conflict(format!(
                "{vm} was last on {other}, which does not answer, so it may still be running there. If \
                 {other} has failed, run `tidewater failover --host {other}`, or fence it with \
                 `tidewater disk attach DISK --host {host} --force` for each disk"
            )));
        } else if !cluster.is_up(other) {
            return Err(ApiError::unavailable(format!("{other} has yet to report")));
        }
    }
    Ok(others)
}

/// The host from which the domain migrates to `host`. There is none if no other host has the machine or its disks.
pub fn migration_source<'a>(
    cluster: &Cluster<'a>,
    host: &HostName,
    request: &Admission,
) -> Option<&'a HostName> {
    let home = cluster.catalog.machines.get(&request.vm).map(|it| &it.host);
    let records = (request.disks.iter()).filter_map(|disk| cluster.catalog.named(disk));
    let holders = records.filter_map(|it| Some(&it.attachments.holder()?.host));
    (home.into_iter().chain(holders)).find(|source| request.is_migration && *source != host)
}

/// The update that attaches the domain's disks to `host`, and notes that the machine is there or is coming.
/// The hosts that [`hosts_to_ask`] names must have reported since the machine's entry last changed.
/// `is_surveyed` says that the [`migration_source`] has listed its domains since the request came.
pub fn admit(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
    is_surveyed: bool,
) -> ApiResult<RegistryUpdate> {
    let vm = &request.vm;
    let others = hosts_to_ask(cluster, host, request)?;
    let records = records(cluster, host, request)?;
    let entry = cluster.catalog.machines.get(vm);
    let earlier = entry.and_then(|entry| entry.migration.as_ref());
    let is_repeat = earlier.is_some_and(|it| it.attempt.is_some() && it.attempt == request.attempt);
    if request.is_arrival || is_repeat {
        return Ok(cluster.new_update());
    }
    for other in &others {
        expect_unused(cluster, other, host, vm, &records)?;
    }
    let source = migration_source(cluster, host, request);
    let mut next = entry.map_or(VmEntry::on(source.unwrap_or(host)), |it| it.value.clone());
    next.memory_bytes = request.memory_bytes;
    // The domain on the entry's host remains the machine until a migration has ended.
    if source.is_none() || entry.is_none() {
        next.uuid.clone_from(&request.uuid);
        next.disks.clear();
        next.is_unwatched = !request.exported.is_empty() && !request.is_without_overlays;
    }
    next.disks.extend(records.iter().map(|record| record.id));
    next.leftovers.remove(host);
    if let Some(source) = source {
        // libvirt does not tell the hook whether a migration is live. Every boot is noted in the entry before it
        // happens, and only a running domain has a stamp.
        let mut holders = records.iter().filter_map(|it| it.attachments.holder());
        let has_ended = holders.any(|it| it.run().count > 0 && it.process().is_none());
        let is_live = match is_surveyed {
            true => cluster.is_domain_active(source, vm),
            false => {
                !has_ended && (entry.is_none_or(|it| it.is_running) || !request.stamp.is_empty())
            }
        };
        check_migration(cluster, source, request, &records, earlier, is_live)?;
        // The latest report may be from before a restore, and the entry knows of that.
        let state = next.may_be_paused.then_some(DomainState::Paused);
        let state = state.or(cluster.domain_state(source, vm));
        next.host = source.clone();
        let migration = announced(next.migration.take(), host, &records, state);
        next.migration = Some(Migration {
            agent: cluster.host_status(host).map(|status| status.incarnation),
            is_offline: !is_live,
            attempt: request.attempt,
            // libvirt keeps a guest paused that was so as its migration began. An ordered one looks for itself.
            is_held: migration.is_held || (request.is_held && migration.stage != Stage::Sending),
            ..migration
        });
    } else {
        if let Some(ended) = next.migration.take().filter(|it| it.to == *host) {
            arrive(cluster, &mut next, &ended, false);
        }
        boot(cluster, &mut next, vm, host);
        // The service has yet to store the definition that is booted, and the one before names other disks.
        if !request.is_restore && entry.is_some_and(|it| next.disks != it.disks) {
            next.definition = None;
        }
        // libvirt does not tell the hook whether the memory is that of a paused guest.
        next.may_be_paused |= request.is_restore;
        // A guest that is restored is still on the storage that its adoption gave it.
        (next.adoption).take_if(|it| !request.is_restore && matches!(it.result, Some(Ok(_))));
    }
    let mut update = store(cluster, vm, &next)
        .expect(host, Some(cluster.host_entry(host)?))
        .note(format!("{vm} is admitted to {host}"));
    // A migration that was ordered has been checked. A boot is never refused for a rule, and raises an alert.
    if source.is_some() && earlier.is_none_or(|it| it.to != *host) {
        update = placement::arrive(cluster, update, Some(vm), host)?;
    }
    for record in records {
        let mut changes = if request.is_restore {
            succession::resume(cluster, host, request, record)?
        } else if source.is_some() && is_held_elsewhere(record, host) {
            vec![Change::Attach(host.clone(), AttachMode::Successor)]
        } else {
            changes_for_boot(record, host, earlier)
        };
        // The hosts that the changes leave without an attachment need no socket either.
        let former = others.iter().chain(earlier.map(|it| &it.to));
        let unused = former.filter(|it| *it != host && Some(*it) != source);
        changes.extend(unused.cloned().map(Change::Detach));
        if record.vm.is_none() && record.foreground_move().is_none() {
            changes.push(Change::SetVm(Some(vm.clone())));
        }
        update = revise_within(cluster, update, record, &changes, None)?;
    }
    Ok(update)
}

fn is_held_elsewhere(record: &DiskRecord, host: &HostName) -> bool {
    (record.attachments.holder()).is_some_and(|holder| holder.host != *host)
}

/// The changes after which the next process on `host` begins a new run as the disk's holder.
fn changes_for_boot(
    record: &DiskRecord,
    host: &HostName,
    earlier: Option<&Migration>,
) -> Vec<Change> {
    // A definition that has just moved here names the export of its successor.
    let moved = earlier.filter(|it| it.is_offline && it.to == *host);
    let mut changes = Vec::from_iter(moved.and_then(|it| succession::handover(record, it)));
    // An agent cannot tell one client on TCP from the next, but libvirt runs only one for each domain.
    let remote = (record.attachments.holder()).filter(|it| it.process() == Some(Process::Remote));
    changes.extend(remote.map(|holder| Change::EndRun {
        host: holder.host.clone(),
        run: holder.run(),
    }));
    changes.push(Change::Attach(host.clone(), AttachMode::Force));
    changes
}

/// The migration to `host` once its hook has run. Any stage but the first begins again, because the hosts
/// may have answered before this domain existed.
fn announced(
    known: Option<Migration>,
    host: &HostName,
    records: &Records,
    state: Option<DomainState>,
) -> Migration {
    let migration = match known {
        Some(ordered) if ordered.stage == Stage::Sending => ordered,
        Some(other) => Migration {
            evacuation: other.evacuation,
            is_held: other.is_held,
            was_paused: other.was_paused,
            ..new_migration(host, Stage::Watching, state)
        },
        None => new_migration(host, Stage::Watching, state),
    };
    let succession = |record: &DiskRecord| Succession {
        from: record.attachments.holder().map(|holder| holder.run()),
        to: record.attachments.next_number(),
    };
    Migration {
        disks: records.iter().map(|record| record.id).collect(),
        successions: records.iter().map(|it| (it.id, succession(it))).collect(),
        ..migration
    }
}

/// Notes in `entry` that the machine boots on `host`.
fn boot(cluster: &Cluster, entry: &mut VmEntry, vm: &str, host: &HostName) {
    let former = std::mem::replace(&mut entry.host, host.clone());
    let domain = cluster.domain(&former, vm);
    let may_have_memory = domain.is_some_and(|it| it.state.is_active() || it.is_saved)
        || cluster.libvirt(&former).is_none()
        || cluster.is_known_down(&former);
    // An operator has fenced the former host by hand, so its domain must not come back.
    if former != *host && may_have_memory {
        entry.leftovers.insert(former.clone(), random_id());
    }
    // A disk that an operator has moved away stays there when its VM merely reboots.
    entry.wants_disks |= former != *host || cluster.catalog.machines.get(vm).is_none();
    entry.is_running = true;
}

/// The records of the domain's disks, provided that they belong to no other VM and that `host` can offer them.
fn records<'a>(
    cluster: &'a Cluster,
    host: &HostName,
    request: &Admission,
) -> ApiResult<Records<'a>> {
    let vm = &request.vm;
    if !cluster.is_up(host) {
        return Err(ApiError::unavailable(format!(
            "the agent on {host} is not running"
        )));
    }
    let check = |disk| {
        let record = match cluster.record(disk) {
            Err(_) if cluster.may_have_forgotten_disks() => {
                return Err(ApiError::unavailable("the registry has just restarted"));
            }
            found => found?,
        };
        if let Some(other) = record.vm.as_ref().filter(|label| *label != vm) {
            return Err(ApiError::conflict(format!(
                "{disk} belongs to the VM {other}. If it is now part of {vm}, run `tidewater disk set \
                 {disk} --vm {vm}`"
            )));
        }
        Ok(record)
    };
    request.disks.iter().map(check).collect()
}

/// Refuses a domain whose name belongs to the machine of another VM. Both would get the same label, and so
/// be moved and fenced as one.
fn expect_no_namesake(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
    entry: &VmEntry,
) -> ApiResult<()> {
    let (vm, there) = (&request.vm, &entry.host);
    let identity = cluster.identity(host, vm).unwrap_or_default();
    // A host has only one domain of each name, so on the machine's own host this one has replaced it.
    let is_replacement = !entry.is_in_transit()
        && (there == host
            || cluster
                .catalog
                .of_vm(vm)
                .all(|it| request.disks.contains(&it.name)));
    if is_replacement || identity.matches(request.uuid.as_deref(), &request.disks) {
        return Ok(());
    }
    Err(ApiError::conflict(format!(
        "another VM is named {vm}, and is on {there}. Give this domain another name with `virsh domrename`"
    )))
}

/// Refuses a domain that a migration or a failover has made way for elsewhere.
fn check_entry(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
    entry: &Versioned<VmEntry>,
) -> ApiResult<()> {
    let (vm, there) = (&request.vm, &entry.host);
    if entry.leftovers.contains_key(host) && !holds(cluster, vm, host, &request.disks) {
        let message = format!(
            "{vm} now belongs on {there}, and the domain on {host} is left over from before. It is \
             being removed. To bring the VM back, run `tidewater vm move {vm} --to {host}`"
        );
        return Err(match request.is_migration {
            true => ApiError::unavailable(message),
            false => ApiError::conflict(message),
        });
    }
    if request.is_migration && cluster.has_running_clone(host, vm) {
        return Err(ApiError::conflict(namesake_problem(host, vm)));
    }
    if request.is_migration && entry.adopting().is_some() {
        return Err(ApiError::conflict(format!(
            "{vm} is being adopted. Migrate it afterwards, or run `tidewater vm adopt {vm} --cancel`"
        )));
    }
    if let Some(bypass) = entry.bypass()
        && there != host
        && !cluster.is_known_down(there)
    {
        return Err(ApiError::conflict(format!(
            "{vm} must stay on {there}, because {bypass}"
        )));
    }
    let Some(migration) = &entry.migration else {
        return match entry.restart.is_some() && there != host {
            true => Err(ApiError::conflict(format!(
                "{vm} is being started on {there} after a failover"
            ))),
            false => Ok(()),
        };
    };
    let to = &migration.to;
    // libvirt answers nothing about a domain while the hook runs for it, so no start can wait for a verdict that
    // needs this host's answer.
    let is_over = match migration.is_offline {
        true => migration.evacuation.is_none() || to == host,
        false => to == host && succession::disks(cluster, migration) == Disks::HandedOver,
    };
    if is_over || (to == host && request.is_migration) {
        Ok(())
    } else if there == host
        || request.is_migration
        || (to == host && (request.is_restore || migration.is_confirmed() || !entry.is_running))
    {
        Err(has_not_ended(vm, migration))
    } else {
        Err(ApiError::conflict(format!(
            "{vm} is already running, and is migrating from {there} to {to}"
        )))
    }
}

fn has_not_ended(vm: &str, Migration { to, .. }: &Migration) -> ApiError {
    ApiError::unavailable(format!("the migration of {vm} to {to} has not ended"))
}

/// Refuses a migration from `source` whose successors would be of no use, or would do harm.
fn check_migration(
    cluster: &Cluster,
    source: &HostName,
    request: &Admission,
    records: &Records,
    earlier: Option<&Migration>,
    is_live: bool,
) -> ApiResult<()> {
    let vm = &request.vm;
    // Only a source that still runs shows that the successors of an earlier try will never be needed.
    if let Some(earlier) = earlier.filter(|it| it.is_live() && (it.is_confirmed() || !is_live)) {
        return Err(has_not_ended(vm, earlier));
    } else if let Some(disk) = request.formatted_disk.as_ref().filter(|_| is_live) {
        return Err(ApiError::conflict(format!(
            "QEMU keeps an image format, encryption or an offset on {disk}, so its destination would read that disk \
             while the VM still writes it. Shut the VM down to move it, or give it a raw disk"
        )));
    }
    records.iter().try_for_each(|record| match is_live {
        true => succession::expect_holder(record, source, request),
        false => expect_no_other_guest(cluster, source, vm, record),
    })
}

/// Refuses to move a domain that is shut off while a guest on its host uses one of its disks. That is another
/// VM's guest, which needs the disk. The reports may be a moment old, so the refusal is not final.
fn expect_no_other_guest(
    cluster: &Cluster,
    source: &HostName,
    vm: &str,
    record: &DiskRecord,
) -> ApiResult<()> {
    let disk = &record.name;
    // A guest that has yet to reconnect may have been this VM's own, and surely was if no other VM runs there.
    let is_absent = (cluster.host_status(source)).is_some_and(|it| it.absent_guests.contains(disk));
    let has_other_vm = cluster
        .libvirt(source)
        .is_none_or(|it| (it.report.domains.values()).any(|domain| domain.state.is_active()));
    // A run on TCP outlasts its domain, so only the service can tell whether its guest is still there.
    let is_on_tcp = (record.attachments.holder())
        .is_some_and(|it| it.host == *source && it.process() == Some(Process::Remote));
    if is_absent && has_other_vm {
        Err(ApiError::unavailable(format!(
            "{vm} is shut off, but a guest that used {disk} on {source} before its agent restarted may be idle \
             there. If no other VM uses that disk, run `tidewater disk detach {disk} --host {source}`"
        )))
    } else if has_guest(cluster, record, source) {
        Err(ApiError::unavailable(format!(
            "{vm} is shut off, but a guest on {source} is using {disk}. Stop that guest first"
        )))
    } else if is_on_tcp && cluster.libvirt(source).is_none() {
        Err(ApiError::unavailable(format!(
            "{vm} is shut off, but the libvirt service on {source} does not report, so another VM there may be \
             using {disk}. Start that service, or run `tidewater disk detach {disk} --host {source}` if none is"
        )))
    } else {
        Ok(())
    }
}

/// The hosts other than `host` that any of the disks is attached to.
fn other_hosts(records: &Records, host: &HostName) -> BTreeSet<HostName> {
    let live = records.iter().flat_map(|record| record.attachments.live());
    (live
        .map(|it| &it.host)
        .filter(|other| *other != host)
        .cloned())
    .collect()
}

/// Refuses a boot on `host` if `other` runs the VM, or has anything of it that the boot would make outdated.
fn expect_unused(
    cluster: &Cluster,
    other: &HostName,
    host: &HostName,
    vm: &str,
    records: &Records,
) -> ApiResult<()> {
    let used = records.iter().find(|it| has_guest(cluster, it, other));
    let used = used.map(|record| &record.name);
    let domain = cluster.domain(other, vm);
    // A transient domain takes the machine's entry with it as it stops, and only the attachments remain.
    let may_have_been_there = match cluster.catalog.machines.get(vm) {
        Some(entry) => entry.host == *other,
        None => (cluster.catalog.hosts.get(other)).is_some_and(|it| it.has_libvirt),
    };
    if may_have_been_there && used.is_none() && cluster.libvirt(other).is_none() {
        return Err(ApiError::unavailable(format!(
            "the libvirt service on {other} does not report, so {vm} may have saved its memory there, or \
             have written to other storage. To start it regardless, run `tidewater disk attach DISK --host \
             {host} --force` for each disk"
        )));
    }
    // Without an entry, only that host knows this.
    let is_bypassed = |disk: &&DiskName| {
        cluster
            .libvirt(other)
            .is_some_and(|it| it.report.bypassed.contains(*disk))
    };
    if let Some(disk) = records.iter().map(|record| &record.name).find(is_bypassed) {
        return Err(ApiError::conflict(format!(
            "{disk} lacks its guest's latest writes, because a snapshot or a block copy has put that guest on \
             other storage on {other}. The note bypassed/{disk} in the state directory of tidewater-libvirt \
             there names it. Copy those writes to {disk} unless a guest has used that since, and remove the note"
        )));
    }
    let entry = cluster.catalog.machines.get(vm);
    let was_running = entry.is_some_and(|it| it.host == *other && it.is_running);
    Err(ApiError::conflict(match (domain, used) {
        (Some(domain), _) if domain.state.is_active() => format!(
            "{vm} is already running on {other}. Stop it there first, or bring it here with \
             `tidewater vm move {vm} --to {host}`"
        ),
        (Some(domain), _) if domain.is_saved => format!(
            "{vm} has saved its memory on {other}. Start it there, or first discard that memory with \
             `virsh managedsave-remove {vm}`. If it was saved to a file, restore that, or remove saved/{vm} in the \
             state directory of tidewater-libvirt there"
        ),
        (_, Some(disk)) if was_running && cluster.libvirt(other).is_none() => format!(
            "{vm} is already running on {other}, as far as is known without its libvirt service, and a \
             guest on {other} is using {disk}. Stop that guest first"
        ),
        (_, Some(disk)) => format!(
            "a guest on {other} is using {disk}, or may be reconnecting to it. Stop that guest first"
        ),
        _ => return Ok(()),
    }))
}
