//! Decides operators' requests to attach, hand over and detach disks. The record has the rules that keep
//! guests apart. These are further reasons to refuse, which catch a script's mistakes before they stop a guest.

use tidewater_api::{AttachOptions, Handover};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{AttachMode, Attachment, Change, DiskRecord, HostName, Refusal};

use super::revise::revise_within;
use crate::facts::guests::{
    has_guest, host_of_fenced_guest, is_unused, reports_fenced_guest, resuming,
};

/// The changes that a request to attach a disk to `host` asks for.
pub fn attaching(
    cluster: &Cluster,
    record: &DiskRecord,
    host: &HostName,
    options: &AttachOptions,
) -> ApiResult<Vec<Change>> {
    let attach = |mode| Change::Attach(host.clone(), mode);
    match (options.mode, options.saved(), &options.from) {
        (AttachMode::Migrating, ..) => Err(ApiError::invalid(Refusal::Migrating)),
        (mode, None, None) | (mode @ AttachMode::Successor, None, _) => Ok(vec![attach(mode)]),
        (AttachMode::Successor, Some(name), None) => {
            match resuming(cluster, record, host, name.run) {
                // The record refuses outdated memory with its own words.
                None => Ok(vec![Change::Resume(host.clone(), name.run)]),
                Some(changes) if name == record.resume_name(name.run.run) => Ok(changes),
                Some(_) => Err(ApiError::conflict(format!(
                    "{name} is not the name of a run that has ended, so the guest may have run on after its memory was \
                 saved. If it has not, pass the name that `tidewater disk show {}` gives as `ended_run` once the \
                 hypervisor has exited",
                    record.name
                ))),
            }
        }
        (AttachMode::Force, Some(_), None) => Ok(vec![
            attach(AttachMode::Force),
            attach(AttachMode::Successor),
            Change::TrustMemory,
        ]),
        _ => Err(ApiError::invalid(
            "`ended_run` needs the mode `successor` or `force`, and `from` needs `successor` without `ended_run`",
        )),
    }
}

/// Refuses a successor whose memory cannot be that of the holder's guest.
pub fn expect_source(
    cluster: &Cluster,
    record: &DiskRecord,
    options: &AttachOptions,
) -> ApiResult<()> {
    let holder = record.attachments.holder();
    let Some(holder) = holder.filter(|_| options.mode == AttachMode::Successor) else {
        return Ok(());
    };
    let (disk, host, run) = (&record.name, &holder.host, record.run_name(holder.run()));
    let is_holder = |from: &String| [host.to_string(), run.to_string()].contains(from);
    // The connection may be a fenced hypervisor's. Any other would have a run, or will be refused one.
    let is_only_fenced =
        || holder.process().is_none() && reports_fenced_guest(cluster, record, host);
    let problem = match (&options.from, options.saved()) {
        (Some(from), _) if !is_holder(from) => format!(
            "{disk} is held by the run {run} on {host}, and not by {from}. A guest that has lost the \
             disk cannot migrate with it, so stop that guest"
        ),
        (_, None) if holder.run().count > 0 && holder.process().is_none() => format!(
            "the guest of {disk} on {host} has stopped, so none can migrate from there. For saved memory \
             pass --resume. For a boot, detach {host} and attach the disk without a flag"
        ),
        (None, None) if let Some(other) = host_of_fenced_guest(cluster, record) => format!(
            "a guest that has lost {disk} may still run on {other}, and must not be migrated. Pass --from \
             with the migration's source, which is its run if that is on {other} too"
        ),
        (_, None)
            if is_unused(cluster, record, holder)
                && host_of_fenced_guest(cluster, record).is_some() =>
        {
            format!(
                "no guest has used {disk} since it was last attached to {host}, so any guest there has lost the disk \
             and cannot migrate with it. Stop that guest, and boot it anew"
            )
        }
        (Some(from), _) if from == host.as_str() && reports_fenced_guest(cluster, record, host) => {
            format!(
                "a guest that has lost {disk} may still run on {host}, and must not be migrated. Pass --from with \
             the run of the migration's source"
            )
        }
        (_, Some(_)) if is_seen(cluster, record, host) && !is_only_fenced() => {
            format!("a guest on {host} is using {disk}, so no saved memory matches it")
        }
        _ => return Ok(()),
    };
    Err(ApiError::conflict(problem))
}

/// The one transaction that hands every disk of `request` over.
pub fn hand_over(cluster: &Cluster, request: &Handover) -> ApiResult<RegistryUpdate> {
    let mut disks = request.disks.iter();
    disks.try_fold(cluster.new_update(), |update, part| {
        let record = cluster.record(&part.disk)?;
        if (part.from).is_some_and(|from| from != record.run_name(from.run)) {
            let message = format!("the run is not one of the present disk {}", part.disk);
            return Err(ApiError::conflict(message));
        }
        let change = Change::HandOver {
            from: part.from.map(|from| from.run),
            to: part.to,
        };
        revise_within(cluster, update, record, &[change], None)
    })
}

/// Refuses to detach `host` if that would fence a guest, whether its own or its successor's.
pub fn expect_no_guest(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> ApiResult<()> {
    let (disk, attachments) = (&record.name, &record.attachments);
    let is_holder = attachments.holder().is_some_and(|it| it.host == *host);
    let is_waiting = |it: &&Attachment| {
        it.host != *host && (it.process().is_some() || is_seen(cluster, record, &it.host))
    };
    let mut own = attachments.live().iter().filter(|it| it.host == *host);
    let process = own.find(|it| it.has_local_process());
    let problem = if let Some(Attachment { host: to, .. }) =
        (attachments.live().iter().find(is_waiting)).filter(|_| is_holder)
    {
        format!(
            "a guest on {to} is waiting for {disk}, and a detach never hands over. If the migration has \
             succeeded, first run `tidewater disk handover {disk} --to {to}`. If not, first detach {to}"
        )
    } else if let Some(process) = process.and_then(Attachment::process) {
        format!(
            "{process} on {host} is using {disk}, even if it is not connected now. Stop or migrate it \
             first, or pass --force to fence it"
        )
    } else if is_seen(cluster, record, host) {
        format!(
            "a guest on {host} is using {disk}, or may be reconnecting. Stop or migrate it first, or \
             pass --force to fence it"
        )
    } else {
        return Ok(());
    };
    Err(ApiError::conflict(problem))
}

/// Whether a host that answers may have a guest. An operator's word is taken for a client on TCP whose host is silent.
fn is_seen(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    cluster.is_up(host) && has_guest(cluster, record, host)
}
