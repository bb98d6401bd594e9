//! Keeps a second boot on a migration's old host from writing beside the guest that has migrated.
//!
//! An owner marks a newcomer as a second boot if the old attachment writes after that newcomer has read. A guest
//! that has migrated and is idle has read nothing, but its memory is just as outdated by such a write. Only the
//! hosts' reports show that it has arrived: its source has gone, and it is connected.

use tidewater_ownership::{
    Attachment, Change, DiskName, DiskRecord, HostName, NewcomerStage, NewcomerStep,
};

use super::revise::revise;
use crate::cluster::Cluster;
use crate::fleet::Seconds;
use crate::store::RegistryUpdate;

/// How long the writer's host must have had no guest. A source that has lost only its connection is back sooner,
/// and an agent that has restarted counts its guests as present for a while. It is a judgement.
const VACANT_SECONDS_MIN: Seconds = 15.0;

/// The updates that treat each newcomer whose source has gone as one that has read.
pub(crate) fn note_arrivals(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let vacant = cluster.fleet.hosts.iter().flat_map(|(host, status)| {
        let disks = (status.vacant_since.keys()).filter(|disk| is_vacant(cluster, host, disk));
        disks.filter_map(move |disk| Some((host, cluster.catalog.named(disk)?)))
    });
    let updates = vacant.filter_map(|(host, record)| {
        revise(cluster, record, &[arrival(cluster, record, host)?]).ok()
    });
    updates.collect()
}

/// Whether `host` has had no guest of `disk` for so long that none is on its way back.
fn is_vacant(cluster: &Cluster, host: &HostName, disk: &DiskName) -> bool {
    cluster.host_status(host).is_some_and(|status| {
        let since = status.vacant_since.get(disk);
        since.is_some_and(|since| status.received - *since >= VACANT_SECONDS_MIN)
            && cluster.is_up(host)
    })
}

/// The change that marks a newcomer which has a guest, if the writer is on the host that is `vacant`.
///
/// The VM may be on any attachment that it has not left, and be migrating on from there. So only the oldest of those is marked.
fn arrival(cluster: &Cluster, record: &DiskRecord, vacant: &HostName) -> Option<Change> {
    let attachments = record.attachments.live();
    attachments.first().filter(|it| it.host == *vacant)?;
    let has_left = |it: &&Attachment| {
        it.stage == NewcomerStage::SecondBoot
            || (is_vacant(cluster, &it.host, &record.name)
                && !may_have_domain(cluster, record, &it.host))
    };
    let newcomer = attachments.iter().find(|it| !has_left(it))?;
    let has_guest = (cluster.host_status(&newcomer.host)?.guests).contains_key(&record.name);
    (newcomer.stage == NewcomerStage::Unread && has_guest).then_some(Change::Newcomer {
        copy: record.owner.copy,
        attachment: newcomer.number,
        step: NewcomerStep::MarkReading,
    })
}

/// Whether libvirt on `host` may still run the disk's machine. An idle guest on NBD can be without a connection
/// for any time, and libvirt's hook refuses a second boot there anyway.
fn may_have_domain(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    let machine = (record.vm.as_ref()).and_then(|vm| cluster.catalog.machines.named(vm));
    machine.is_some_and(|(vm, entry)| {
        entry.host == *host
            && (cluster.libvirt(host).is_none() || cluster.is_domain_active(host, vm))
    })
}

/// The change that must precede `changes`, if they detach a host through which the VM has passed without writing,
/// while an older attachment may still write.
///
/// The VM's memory names that host's attachment until it runs again, and the lineage keeps the attachment only while
/// every write is recorded. So the newest attachment counts as having read if its socket has a hypervisor, and no
/// guest is left on an older one.
pub(super) fn note_passage(
    cluster: &Cluster,
    record: &DiskRecord,
    changes: &[Change],
) -> Option<Change> {
    let is_detached = |it: &Attachment| changes.contains(&Change::Detach(it.host.clone()));
    let (newest, older) = record.attachments.live().split_last()?;
    let writer = older.first()?;
    let has_guest = |it: &Attachment| {
        cluster.host_status(&it.host).is_none_or(|status| {
            let used = status.used_attachments.get(&record.name);
            match it.host == newest.host {
                true => used.is_some_and(|used| used.contains(&it.number)),
                false => status.guests.contains_key(&record.name),
            }
        })
    };
    let has_passed = record.lineage.is_some()
        && (cluster.host_status(&newest.host)?.hypervisors).contains(&record.id)
        && (writer.stage == NewcomerStage::Writer && !is_detached(writer))
        && (newest.stage == NewcomerStage::Unread && !is_detached(newest))
        && (older.iter()).any(|it| it.stage == NewcomerStage::Reading && is_detached(it))
        && (older.iter()).all(|it| is_detached(it) || !has_guest(it));
    has_passed.then_some(Change::Newcomer {
        copy: record.owner.copy,
        attachment: newest.number,
        step: NewcomerStep::MarkReading,
    })
}
