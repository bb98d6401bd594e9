//! Disks as operators see them.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_api::{AttachmentState, CopyRole, Disk, DiskCopy, Leftover};
use tidewater_cluster::{Cluster, reported_copies};
use tidewater_ownership::{
    Attachment, CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Process, Role,
};

use super::standbys::standby;
use crate::disks::{self, path};
use crate::facts::guests::has_ended;

/// A disk as the API shows it.
pub fn disk(cluster: &Cluster, record: &DiskRecord) -> Disk {
    let unserved = super::why_unserved(cluster, record);
    let corrected = with_last_known_owner(cluster, record);
    let record = corrected.as_ref().unwrap_or(record);
    let owner = cluster.copy_report(&record.owner);
    let attachments = &record.attachments;
    let fenced = record
        .attached
        .iter()
        .filter(|host| attachments.on(host).is_none());
    let attached = (attachments.live().iter())
        .filter(|attachment| attachments.on(&attachment.host) == Some(attachment))
        .map(|attachment| attachment.host.clone())
        .collect();
    let is_failing = |host: &&HostName| {
        let status = cluster.host_status(host).filter(|_| cluster.is_up(host));
        status.is_some_and(|status| status.failing_guests.contains(&record.name))
    };
    let (mut copies, mut leftovers) = (Vec::new(), Vec::new());
    for (location, role) in record.copies() {
        match copy(cluster, record, location, role) {
            Some(copy) => copies.push(copy),
            None => leftovers.extend(leftover(cluster, record, location, role)),
        }
    }
    let allocated_bytes = match record.epoch {
        Epoch::UNINITIALIZED if !record.is_written_off() => {
            Some(owner.map_or(0, |copy| copy.allocated_bytes))
        }
        _ => owner.and_then(known_allocation),
    };
    Disk {
        name: record.name.clone(),
        id: record.id,
        serial: record.serial(),
        size_bytes: record.size_bytes,
        epoch: record.epoch,
        owner: record.owner.host.clone(),
        attach_uri: uri(
            cluster,
            &record.owner.host,
            format_args!("follow/{}", record.name),
        ),
        copies,
        leftovers,
        unserved,
        standby: standby(cluster, record),
        vm: record.vm.clone(),
        attached,
        writer: attachments.live().first().map(|writer| writer.host.clone()),
        holder: attachments
            .holder()
            .map(|it| attachment_state(cluster, record, it)),
        successor: attachments
            .successor()
            .map(|it| attachment_state(cluster, record, it)),
        failing_guests: record.attached.iter().filter(is_failing).cloned().collect(),
        fenced: fenced.cloned().collect(),
        moving: record.moving.as_ref().map(|job| job.id),
        serving: cluster.is_serving(record),
        waiting: cluster.waiting(record).cloned(),
        allocated_bytes: allocated_bytes.unwrap_or(record.size_bytes),
        is_allocation_unknown: allocated_bytes.is_none(),
        unchecked_bytes: owner.and_then(|copy| copy.unchecked_bytes),
        write_bytes_per_second: owner
            .filter(|_| cluster.is_up(&record.owner.host))
            .map_or(0, |copy| copy.write_bytes_per_second),
        provisioning: record.provisioning,
        limits: record.io_limits,
        filling: cluster.filling(record).cloned(),
        reverting_to: attachments
            .reverting()
            .filter(|it| !it.is_halted())
            .map(|revert| {
                (record.snapshot(revert.to)).map_or(revert.to.to_string(), |it| it.name.to_string())
            }),
        recovered_from: None,
    }
}

/// The space that a copy takes, unless its host cannot find or open it.
fn known_allocation(copy: &CopyReport) -> Option<u64> {
    (copy.state != CopyState::Missing && !copy.is_unreadable).then_some(copy.allocated_bytes)
}

fn attachment_state(
    cluster: &Cluster,
    record: &DiskRecord,
    attachment: &Attachment,
) -> AttachmentState {
    AttachmentState {
        host: attachment.host.clone(),
        attachment: attachment.number,
        run: record.run_name(attachment.run()),
        process: attachment.process().map(|process| match process {
            Process::Local { pid, .. } => pid.to_string(),
            Process::Remote => "remote".to_owned(),
        }),
        booted_in: Some(record.run_name(attachment.oldest_memory().unwrap_or(attachment.run()))),
        ended_run: has_ended(cluster, record, attachment)
            .then(|| record.resume_name(attachment.run())),
    }
}

/// The epoch and the owner's host of a written-off disk may be placeholders, or out of date. This
/// returns such a record with the last that the record knows of, or that a host now reports.
fn with_last_known_owner(cluster: &Cluster, record: &DiskRecord) -> Option<DiskRecord> {
    if !record.is_written_off() {
        return None;
    }
    let stored = record.last_known_owner();
    let copies = reported_copies(cluster, record.id);
    let reported = copies.map(|(location, copy)| (copy.epochs.won, &location.host));
    let later = reported.max().filter(|(won, _)| *won > stored.0);
    let (epoch, host) = later.unwrap_or(stored);
    let mut corrected = record.clone();
    (corrected.epoch, corrected.owner.host) = (epoch, host.clone());
    corrected.owner_since = epoch.next();
    let sizes = reported_copies(cluster, record.id).map(|(_, copy)| copy.size_bytes);
    corrected.size_bytes = sizes.fold(record.size_bytes, u64::max);
    Some(corrected)
}

/// One of a disk's copies as the API shows it, or `None` if the copy is not listed because it holds
/// nothing that an operator could use.
fn copy(
    cluster: &Cluster,
    record: &DiskRecord,
    location: &CopyLocation,
    role: Role,
) -> Option<DiskCopy> {
    let (role, epoch) = match role {
        Role::Owner => (CopyRole::Owner, record.epoch),
        Role::Incoming => (CopyRole::Incoming, record.epoch),
        // The standby of a lost owner gets no further, and an operator compares it with the stale copies.
        Role::Standby if cluster.is_owner_lost(record) => {
            let seeded = (cluster.copy_report(location)).filter(|it| it.point_taken_at.is_some());
            (
                CopyRole::Standby,
                seeded.map_or(record.epoch, |it| it.durable.epoch),
            )
        }
        Role::Standby => (CopyRole::Standby, record.epoch),
        Role::Retired if cluster.is_gone(location) => return None,
        Role::Retired => {
            let retired = record.retired_copy(location.copy)?;
            // A replica that never owned the disk is listed only if it is kept.
            let reported = cluster.copy_report(location).map(|copy| copy.durable.epoch);
            let kept = retired.kept.map(|_| reported.unwrap_or(record.epoch));
            (CopyRole::Stale, retired.owned.or(kept)?)
        }
        Role::Discarded => return None,
    };
    if *location == record.owner && cluster.is_owner_placeholder(record) {
        return Some(DiskCopy {
            host: location.host.clone(),
            role,
            epoch,
            uri: uri(cluster, &location.host, &record.name),
            path: Default::default(),
            problem: Some("it came back older than it was, and is now listed as stale".to_owned()),
        });
    }
    let problem = cluster.copy_report(location).and_then(|copy| {
        copy.error.clone().or(match copy.state {
            CopyState::Quarantined => Some("quarantined".to_owned()),
            CopyState::Missing => Some("missing".to_owned()),
            _ => None,
        })
    });
    let kept = record.keep_reason(location.copy).map(explain);
    let problem = problem.or(
        kept.map(|why| match disks::is_unfinished(cluster, location) {
            true => format!("kept, because {why}. Its image may be incomplete"),
            false => format!("kept, because {why}"),
        }),
    );
    Some(DiskCopy {
        host: location.host.clone(),
        role,
        epoch,
        uri: uri(cluster, &location.host, &record.name),
        path: path(cluster, record, location),
        problem,
    })
}

/// Describes a retired copy that is not listed among the disk's copies, unless its host says that it is gone.
fn leftover(
    cluster: &Cluster,
    record: &DiskRecord,
    location: &CopyLocation,
    role: Role,
) -> Option<Leftover> {
    let report = cluster.copy_report(location);
    let is_unheard = cluster.host_status(&location.host).is_none();
    (is_unheard || (report.is_some() && !cluster.is_gone(location))).then(|| Leftover {
        host: location.host.clone(),
        path: path(cluster, record, location),
        allocated_bytes: report.and_then(known_allocation),
        is_discarded: role == Role::Discarded,
    })
}

/// The URI of one of `host`'s exports. Its scheme tells a client whether to use TLS.
pub fn uri(cluster: &Cluster, host: &HostName, export: impl std::fmt::Display) -> String {
    let address = cluster
        .catalog
        .hosts
        .get(host)
        .map(|entry| entry.registration.nbd_address.as_str());
    let scheme = if cluster.uses_tls { "nbds" } else { "nbd" };
    format!("{scheme}://{}/{export}", address.unwrap_or(host.as_str()))
}

/// Why a copy is kept, as a clause that follows "because".
pub(crate) fn explain(reason: KeepReason) -> &'static str {
    match reason {
        KeepReason::HostRemoved => "its host was removed while it may have had the newest data",
        KeepReason::DeletedWhileAway => "the disk was deleted while its host was down",
        KeepReason::Diverged => "it has owned the disk, and may not have handed it on",
        KeepReason::Differs => "it was found to differ from the owner, and either may be damaged",
        KeepReason::AheadOfOwner => "the owner's copy may be older than it, damaged or lost",
    }
}
