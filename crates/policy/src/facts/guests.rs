//! Says whether a guest may still be there. One that has no connection has not thereby left: an idle guest on NBD
//! does not connect again after its agent's restart, and a fenced one may live on for as long as it likes.

use tidewater_cluster::Cluster;
use tidewater_ownership::{Attachment, Change, DiskRecord, HostName, RunId, RunName};

/// Whether a guest on `host` may be using the disk. It may be connected, be a process that has a run, or be an active
/// domain that has an attachment's export. Nothing else shows a guest on TCP, whose run outlasts it.
pub(crate) fn has_guest(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    let is_in_domain = |attachment: &Attachment| {
        let export = (record.name.clone(), attachment.number);
        (cluster.libvirt(host)).is_some_and(|it| it.report.on_nbd.contains(&export))
    };
    let mut here = (record.attachments.live().iter()).filter(|it| it.host == *host);
    // A silent host's last report counts for as long as that host has not been fenced.
    let status = (cluster.host_status(host))
        .filter(|_| cluster.is_up(host) || record.attachments.on(host).is_some());
    here.any(|it| it.has_local_process() || is_in_domain(it))
        || status.is_some_and(|it| it.has_guest_of(record))
}

/// A host on which a guest may live on that has lost the disk, or an earlier disk of its name.
pub(crate) fn host_of_fenced_guest<'a>(
    cluster: &'a Cluster,
    record: &DiskRecord,
) -> Option<&'a HostName> {
    let (disk, list) = (&record.name, &record.attachments);
    let has_fenced_any = usize::try_from(list.issued().0) != Ok(list.live().len());
    cluster.catalog.hosts.keys().find(|host| {
        let is_unheard = !cluster.is_up(host)
            && (record.abandoned.contains(host)
                || (record.attached.contains(host) && list.on(host).is_none()));
        let Some(status) = cluster.host_status(host) else {
            return is_unheard || (has_fenced_any && list.on(host).is_some());
        };
        let is_from_before_fence = (status.attachments.get(disk))
            .is_some_and(|number| list.get(*number).is_none_or(|it| it.host != **host));
        let is_reported = match &status.fenced_guests {
            Some(fenced) => fenced.contains(disk),
            None if list.on(host).is_some() => status.failing_guests.contains(disk),
            None => record.attached.contains(host) || status.failing_guests.contains(disk),
        };
        is_from_before_fence || is_reported || is_unheard
    })
}

/// Whether `host` reports a guest that has lost the disk, or an earlier disk of its name.
pub(crate) fn reports_fenced_guest(
    cluster: &Cluster,
    record: &DiskRecord,
    host: &HostName,
) -> bool {
    let fenced = cluster
        .host_status(host)
        .and_then(|it| it.fenced_guests.as_ref());
    fenced.is_some_and(|it| it.contains(&record.name))
}

/// Whether the `holder` has replaced an earlier attachment, as after a revert or a loss, and no guest has had it since.
/// Any guest or memory that is on offer then belongs to the earlier one.
pub(crate) fn is_unused(cluster: &Cluster, record: &DiskRecord, holder: &Attachment) -> bool {
    let run = last_written(cluster, record).unwrap_or(holder.run());
    holder.number.0 > 1 && run.count == 0 && holder.oldest_memory().is_none()
}

/// The change that remembers the detached hosts which may still have a guest, for a leader that cannot ask them.
pub(crate) fn note_abandoned_hosts(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Option<Change> {
    if before.attached == after.attached || after.deleted {
        return None;
    }
    let is_vacant = |host: &HostName| {
        let status = cluster.host_status(host);
        let fenced = status.and_then(|it| it.fenced_guests.as_ref());
        let is_from_before_fence = before.attachments.on(host).is_none()
            && status.is_some_and(|it| it.attachments.contains_key(&before.name));
        cluster.is_up(host)
            && !is_from_before_fence
            && !has_guest(cluster, before, host)
            && (before.attachments.on(host)).is_none_or(|it| it.process().is_none())
            && fenced.is_some_and(|it| !it.contains(&before.name))
    };
    let detached = (before.attached.iter())
        .filter(|host| !after.attached.contains(host) && !before.abandoned.contains(host));
    let abandoned = (before.abandoned.iter().chain(detached))
        .filter(|host| cluster.catalog.hosts.contains_key(*host) && !is_vacant(host));
    let abandoned = Vec::from_iter(abandoned.cloned());
    (abandoned != before.abandoned).then_some(Change::SetAbandoned(abandoned))
}

/// The changes that make a successor on `host` for memory from the run `saved`. There are none if a later run may
/// have written.
pub fn resuming(
    cluster: &Cluster,
    record: &DiskRecord,
    host: &HostName,
    saved: RunName,
) -> Option<Vec<Change>> {
    let holder = record.attachments.holder()?;
    let latest = record.run_name(holder.run());
    let resume = Change::Resume(host.clone(), latest);
    let oldest = last_written(cluster, record).unwrap_or(holder.run());
    let trust = match record.last_stop {
        _ if oldest == holder.run() => None,
        Some((run, _)) if run == oldest => Some(Change::TrustEarlierRun),
        _ => Some(Change::TrustMemory),
    };
    let is_unchanged = (record.run_name(oldest)..=latest).contains(&saved);
    is_unchanged.then(|| Vec::from_iter([resume].into_iter().chain(trust)))
}

/// Whether `attachment` holds the disk, and its latest run is over, so that no guest can go on under that run's name.
pub(crate) fn has_ended(cluster: &Cluster, record: &DiskRecord, attachment: &Attachment) -> bool {
    attachment.is_holder()
        && attachment.run().count > 0
        && (attachment.process().is_none() || last_written(cluster, record).is_some())
}

/// The last run that may have written, if the holder's host has said so once the latest run was over.
pub(crate) fn last_written(cluster: &Cluster, record: &DiskRecord) -> Option<RunId> {
    let holder = record.attachments.holder()?;
    let &(written, ended) = (cluster.host_status(&holder.host)?.unwritten_runs).get(&record.id)?;
    (ended == holder.run()).then_some(written)
}
