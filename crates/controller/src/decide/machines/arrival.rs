//! Decides whether the guest at a migration's destination may become the writer of the VM's disks.
//!
//! That guest's memory is from the instant of the switch. If libvirt's last reply is lost, the source
//! resumes its guest, and once that has written, the other must never write. A disk's owner cannot tell
//! such a write from one before the switch, and each owner sees only one disk. So two rules are added to
//! the owners' own:
//!
//! 1. The destination's guest takes all the disks in one transaction, or none.
//! 2. It takes them only once the source is known to have ended its guest, or has just shown that it has
//!    not resumed it. No detach or fence of the source makes it the writer at any other time.

use tidewater_api::libvirt::DomainState;
use tidewater_ownership::{
    AttachMode, AttachmentNumber, Change, DiskRecord, HostName, NewcomerStage, NewcomerStep,
};

use super::migration::{fence, has_no_guest, has_source_let_go, stage_result, verdict};
use super::verdict::{Fence, Verdict};
use crate::changes::apply_to_record;
use crate::cluster::Cluster;
use crate::failure::{ApiError, ApiResult};
use crate::store::{Migration, RegistryUpdate, Stage, Versioned, VmEntry};

/// What becomes of an owner's request to let a newcomer take a disk over.
pub(crate) enum Takeover {
    /// The owner's disk gets this step, in one transaction with the update.
    Now(NewcomerStep, RegistryUpdate),
    /// The owner is to ask again. The update prepares the VM's other disks.
    Later(Option<RegistryUpdate>),
    /// The libvirt service on this host must survey its domains, and the request be decided again.
    AfterSurvey(HostName),
}

/// The migration whose destination's hook has attached the disk, with the entry of its VM.
fn migration_of<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
) -> Option<(&'a String, &'a Versioned<VmEntry>, &'a Migration)> {
    let (vm, entry) = cluster.catalog.machines.named(record.vm.as_ref()?)?;
    let migration = entry.migration.as_ref()?;
    (migration.disks.contains(&record.id)).then_some((vm, entry, migration))
}

/// The attachment of the guest on `host`, unless that is the writer already.
fn newcomer_on(record: &DiskRecord, host: &HostName) -> Option<AttachmentNumber> {
    let attachment = record.attachments.on(host)?;
    (attachment.stage != NewcomerStage::Writer).then_some(attachment.number)
}

/// Decides the first write of the newcomer `number`, which the owner of `record` would allow. The catalog
/// must be as new as the record. `is_surveyed` says that the survey has been made which the last call asked for,
/// and has found the source's guest paused by the migration.
pub(crate) fn take_over(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    number: AttachmentNumber,
    is_surveyed: bool,
) -> ApiResult<Takeover> {
    let arriving = migration_of(cluster, record)
        .filter(|(.., migration)| newcomer_on(record, &migration.to) == Some(number));
    let Some((vm, entry, migration)) = arriving else {
        return Ok(Takeover::Now(NewcomerStep::TakeOver, cluster.new_update()));
    };
    let unchanged = cluster.new_update().expect(vm.as_str(), Some(entry));
    let fence = fence(cluster, &entry.host, migration);
    if fence == Fence::Lost {
        return Ok(Takeover::Now(NewcomerStep::MarkSecondBoot, unchanged));
    }

    let others = (cluster.catalog.records(&migration.disks))
        .filter(|other| other.id != record.id && !other.deleted)
        .filter_map(|other| Some((other, newcomer_on(other, &migration.to)?)));
    let others = Vec::from_iter(others);
    if !(others.iter()).all(|(other, _)| cluster.catalog.is_settled(other)) {
        return Ok(Takeover::Later(None));
    }
    let step_each = |others: &[(&Versioned<DiskRecord>, AttachmentNumber)], step, update| {
        others.iter().try_fold(update, |update, (other, number)| {
            let change = Change::Newcomer {
                copy: other.owner.copy,
                attachment: *number,
                step,
            };
            let applied = apply_to_record(cluster, update, other, &[change], None);
            applied.map(|it| it.0).map_err(ApiError::unavailable)
        })
    };
    if !migration.is_confirmed() {
        // An owner may be cut off before it hears of the takeover, and would then serve a source that resumes.
        // So each must first enforce that the newcomer has read. The old guest's next write then needs the
        // registry, and only its earlier ones are left to be ruled out.
        let all = Vec::from_iter(others.iter().copied().chain([(record, number)]));
        let mut unread = all.clone();
        unread.retain(|(disk, number)| {
            (disk.attachments.get(*number)).is_some_and(|it| it.stage == NewcomerStage::Unread)
        });
        if !unread.is_empty() {
            let marked = step_each(&unread, NewcomerStep::MarkReading, unchanged)?;
            return Ok(Takeover::Later(Some(marked)));
        } else if !cluster.leading {
            return Err(ApiError::unavailable("only the leader hears the hosts"));
        } else if !(all.iter()).all(|(disk, _)| cluster.are_fences_enforced(disk)) {
            return Ok(Takeover::Later(None));
        }
        let source = &entry.host;
        let is_migrating = matches!(migration.stage, Stage::Sending | Stage::Watching)
            && stage_result(cluster, source, migration, migration.stage).is_none();
        // A guest that has gone may have resumed first, so that case is left to the verdict.
        let is_paused = cluster.domain_state(source, vm) == Some(DomainState::Paused);
        match fence {
            Fence::Open if has_source_let_go(cluster, vm, entry, migration) => {}
            Fence::Open if is_migrating && !is_surveyed => {
                return Ok(Takeover::AfterSurvey(source.clone()));
            }
            Fence::Open if !is_migrating || !is_paused => return Ok(Takeover::Later(None)),
            _ => {}
        }
    }
    let taken = step_each(&others, NewcomerStep::TakeOver, unchanged)?;
    Ok(Takeover::Now(NewcomerStep::TakeOver, taken))
}

/// Checks a controller's `changes`, which turn `record` into `after`. If they would make a guest the writer
/// whose memory may be out of date, this returns the change that fences it. It refuses changes that choose
/// that guest by name.
pub(crate) fn fence_outdated_guest(
    cluster: &Cluster,
    record: &DiskRecord,
    changes: &[Change],
    after: &DiskRecord,
) -> ApiResult<Option<Change>> {
    let Some((vm, entry, migration)) = migration_of(cluster, record) else {
        return Ok(None);
    };
    let (from, to) = (&entry.host, &migration.to);
    let is_promoted = newcomer_on(record, to).is_some_and(|number| {
        after.attachments.get(number).is_some() && after.attachments.on(from).is_none()
    });
    let may_be_outdated = is_promoted
        && record.attachments.on(from).is_some()
        && !migration.is_confirmed()
        && fence(cluster, from, migration) != Fence::Won
        && verdict(cluster, vm, entry, migration) != Some(Verdict::Arrived);
    if !may_be_outdated {
        return Ok(None);
    } else if changes.contains(&Change::Detach(from.clone()))
        && has_no_guest(cluster, from, migration)
    {
        // The migration has probably succeeded, but the old guest may have resumed before it ended.
        return Err(ApiError::unavailable(format!(
            "the libvirt service on {from} has yet to say how the migration of {vm} has ended. {from} is \
             detached as soon as that is known to have succeeded. `tidewater vm show {vm}` says more"
        )));
    } else if !changes.contains(&Change::Attach(to.clone(), AttachMode::Force)) {
        return Ok(Some(Change::Fence(to.clone())));
    }
    let has_guest = match cluster.libvirt(to) {
        Some(_) => cluster.is_domain_active(to, vm),
        None => !has_no_guest(cluster, to, migration),
    };
    match has_guest {
        false => Ok(None),
        true => Err(ApiError::conflict(format!(
            "{from} has not confirmed the migration of {vm} to {to}, and may have resumed its own guest. \
             The memory of the guest on {to} may then be out of date. Bring {from} back, or run `virsh \
             destroy {vm}` on {to} and try again"
        ))),
    }
}
