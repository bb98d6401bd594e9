//! Decides whether libvirt may start a domain on a host, and attaches the domain's disks if so.
//!
//! A refusal is final, and the hook passes it on at once. A request that is only *unavailable* may succeed
//! soon, so the hook repeats it for a few seconds.

use std::collections::BTreeSet;

use tidewater_api::libvirt::{Admission, DomainState};
use tidewater_ownership::{AttachMode, Change, DiskName, DiskRecord, HostName};

use super::migration::new_migration;
use super::{saved_memory, store};
use crate::assess;
use crate::changes::random_id;
use crate::cluster::Cluster;
use crate::decide::revise_within;
use crate::domains::namesake_problem;
use crate::failure::{ApiError, ApiResult};
use crate::store::{Migration, RegistryUpdate, Stage, Versioned, VmEntry};

type Records<'a> = Vec<&'a Versioned<DiskRecord>>;

/// Checks what can be checked at once, and returns the other hosts that the disks are attached to. Before
/// the domain may boot, those must be asked whether they still use the disks.
pub(crate) fn hosts_to_ask(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
) -> ApiResult<BTreeSet<HostName>> {
    let records = records(cluster, host, request)?;
    let entry = cluster.catalog.machines.get(&request.vm);
    if let Some(entry) = entry {
        expect_no_namesake(cluster, host, request, entry)?;
    }
    if let Some(entry) = cluster.catalog.machines.stored(&request.vm) {
        check_entry(cluster, host, request, entry)?;
    }
    // libvirt does not tell the hook whether a migration is live. Every boot is noted in the entry before it happens.
    if let Some(disk) = &request.formatted_disk
        && request.is_migration
        && entry.is_none_or(|it| it.is_running)
    {
        return Err(ApiError::conflict(format!(
            "QEMU keeps an image format, encryption or an offset on {disk}, so it would read that disk on {host} while \
             the VM still writes it, and be fenced as a second boot. Shut the VM down to move it, or give it a raw disk"
        )));
    }
    for record in records.iter().filter(|_| request.is_restore) {
        saved_memory::expect_unchanged(cluster, host, &request.vm, record)?;
    }
    if let Some(entry) = entry.filter(|it| request.is_migration && it.host != *host) {
        expect_no_other_guest(cluster, entry, request)?;
    }
    if is_arriving(entry, request) {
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

/// The update that attaches the domain's disks to `host`, and notes that the machine is there or is coming.
/// The hosts that [`hosts_to_ask`] names must have reported since the machine's entry last changed.
pub(crate) fn admit(
    cluster: &Cluster,
    host: &HostName,
    request: &Admission,
) -> ApiResult<RegistryUpdate> {
    let vm = &request.vm;
    let others = hosts_to_ask(cluster, host, request)?;
    let records = records(cluster, host, request)?;
    let entry = cluster.catalog.machines.get(vm);
    for other in &others {
        expect_unused(cluster, other, host, vm, &records)?;
    }
    let source = other_hosts(&records, host).pop_first();
    let source = entry.map(|it| it.host.clone()).or(source);
    let mut next = entry.map_or(VmEntry::on(source.as_ref().unwrap_or(host)), |it| {
        it.value.clone()
    });
    next.memory_bytes = request.memory_bytes;
    // The domain on the entry's host remains the machine until a migration has ended.
    if !is_arriving(entry, request) || entry.is_none() {
        next.uuid.clone_from(&request.uuid);
        next.disks.clear();
    }
    next.disks.extend(records.iter().map(|record| record.id));
    let mode = if is_arriving(entry, request) && next.host != *host {
        // The latest report may be from before a restore, and the entry knows of that.
        let state = next.may_be_paused.then_some(DomainState::Paused);
        let state = state.or(cluster.domain_state(&next.host, vm));
        next.migration = Some(Migration {
            agent: cluster.host_status(host).map(|status| status.incarnation),
            ..announced(next.migration.take(), host, &records, state)
        });
        AttachMode::Migrating
    } else {
        boot(cluster, &mut next, vm, host);
        next.found.clear();
        // libvirt does not tell the hook whether the memory is that of a paused guest.
        next.may_be_paused |= request.is_restore;
        saved_memory::note_disks(cluster, &mut next, records.iter().copied());
        match (request.is_migration, others.is_empty()) {
            (true, _) => AttachMode::Migrating,
            (false, true) => AttachMode::Exclusive,
            (false, false) => AttachMode::Force,
        }
    };
    next.leftovers.remove(host);
    let mut update = store(cluster, vm, &next)
        .expect(host, Some(cluster.host_entry(host)?))
        .note(format!("{vm} is admitted to {host} ({mode:?})"));
    // libvirt calls the hook twice for a restore, and the first call has noted that the machine runs.
    let may_resume =
        entry.is_some_and(|it| it.host == *host && (request.is_restore || it.is_running));
    for record in records {
        // A guest that is resumed where its machine already is replaces nobody. Its memory may still name the
        // attachment which it has migrated from, and only this mode keeps that in the lineage. A boot must not
        // keep it, because memory may have been saved there.
        let mode = match (mode, record.attachments.live()) {
            (AttachMode::Exclusive, [_]) if may_resume => AttachMode::Migrating,
            _ => mode,
        };
        let mut changes = vec![Change::Attach(host.clone(), mode)];
        changes.extend(others.iter().cloned().map(Change::Detach));
        if record.vm.is_none() && record.foreground_move().is_none() {
            changes.push(Change::SetVm(Some(vm.clone())));
        }
        update = revise_within(cluster, update, record, &changes, None)?;
    }
    Ok(update)
}

/// Whether the request is part of a migration, and not a boot. libvirt announces a migration to the hook
/// before it starts the hypervisor for it.
fn is_arriving(entry: Option<&Versioned<VmEntry>>, request: &Admission) -> bool {
    let migration = entry.and_then(|entry| entry.migration.as_ref());
    request.is_migration || migration.is_some_and(Migration::is_announced)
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
    Migration {
        disks: records.iter().map(|record| record.id).collect(),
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
    entry
        .adoption
        .take_if(|it| matches!(it.result, Some(Ok(_))));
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
    if entry.leftovers.contains_key(host) && !assess::has_all_disks(cluster, vm, host) {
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
    match entry.migration.as_ref().map(|migration| &migration.to) {
        Some(to) if to == host && is_arriving(Some(entry), request) => Ok(()),
        // The source may be asked again just after a migration that has only now been seen to end.
        // So may the destination of a machine that has moved while it was shut off.
        Some(to) if there == host || request.is_migration || (to == host && !entry.is_running) => {
            Err(ApiError::unavailable(format!(
                "the migration of {vm} to {to} has not ended"
            )))
        }
        Some(to) => Err(ApiError::conflict(format!(
            "{vm} is already running, and is migrating from {there} to {to}"
        ))),
        None if entry.restart.is_some() && there != host => Err(ApiError::conflict(format!(
            "{vm} is being started on {there} after a failover"
        ))),
        None => Ok(()),
    }
}

/// The state of the machine's domain. While its host's libvirt service is silent, that is the last one known.
fn last_state(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Option<DomainState> {
    match cluster.libvirt(&entry.host) {
        Some(_) => cluster.domain_state(&entry.host, vm),
        None => (!entry.is_running).then_some(DomainState::ShutOff),
    }
}

/// Refuses to move a domain that is shut off while a guest on its host uses one of its disks. That is another
/// VM's guest, which needs the disk. The reports may be a moment old, so the refusal is not final.
fn expect_no_other_guest(cluster: &Cluster, entry: &VmEntry, request: &Admission) -> ApiResult<()> {
    let (vm, source) = (&request.vm, &entry.host);
    let status = (cluster.host_status(source))
        .filter(|_| last_state(cluster, vm, entry) == Some(DomainState::ShutOff));
    // A guest that has yet to reconnect may have been this VM's own, and surely was if no other VM runs there.
    let is_absent = |disk: &&DiskName| status.is_some_and(|it| it.absent_guests.contains(*disk));
    let has_other_vm = cluster
        .libvirt(source)
        .is_none_or(|it| (it.report.domains.values()).any(|domain| domain.state.is_active()));
    if let Some(disk) = request
        .disks
        .iter()
        .find(is_absent)
        .filter(|_| has_other_vm)
    {
        return Err(ApiError::unavailable(format!(
            "{vm} is shut off, but a guest that used {disk} on {source} before its agent restarted may be idle \
             there. If no other VM uses that disk, run `tidewater disk detach {disk} --host {source}`"
        )));
    }
    let has_guest = |disk: &&DiskName| status.is_some_and(|it| it.guests.contains_key(*disk));
    request.disks.iter().find(has_guest).map_or(Ok(()), |disk| {
        Err(ApiError::unavailable(format!(
            "{vm} is shut off, but a guest on {source} is using {disk}. Stop that guest first"
        )))
    })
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
    let status = cluster.host_status(other);
    let has_guest = |disk: &&DiskName| status.is_some_and(|it| it.guests.contains_key(disk));
    let used = records.iter().map(|record| &record.name).find(has_guest);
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
             there names it. Copy those writes to {disk}, and remove the note"
        )));
    }
    Err(ApiError::conflict(match (domain, used) {
        (Some(domain), _) if domain.state.is_active() => format!(
            "{vm} is already running on {other}. Stop it there first, or bring it here with \
             `tidewater vm move {vm} --to {host}`"
        ),
        (Some(domain), _) if domain.is_saved => format!(
            "{vm} has saved its memory on {other}. Start it there, or first discard that memory with \
             `virsh managedsave-remove {vm}`"
        ),
        (_, Some(disk)) => format!(
            "a guest on {other} is using {disk}, or may be reconnecting to it. Stop that guest first"
        ),
        _ => return Ok(()),
    }))
}
