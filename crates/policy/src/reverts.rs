//! Decides whether disks may go back to a snapshot, and when that begins. [`Revert`] has the steps.
//!
//! Invariant: all the disks of a VM go back to one instant, or none does.
//!
//! They are ordered back in one transaction, and begin in another, once each owner has stored the order. Say that the registry is
//! then restored, and that only one owner has heard of the beginning. The roll call finds the order on the others, so they begin too.

use tidewater_api::units::show_size;
use tidewater_api::{BackupSubject, NamedSnapshot};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{
    Change, CopyLocation, DiskId, DiskRecord, PlainClient, REVERT_ROOM_BYTES, Revert, RevertChange,
    RevertId, RevertRoom, RevertStage, Snapshot, halted_revert_advice,
};
use tidewater_version::Version;

use crate::changes::random_id;
use crate::disks::revise_within;
use crate::facts::guests::has_guest;
use crate::facts::snapshots::holders;
use crate::{capacity, checks, vms};

/// An order to revert, and its disks.
pub type Ordered = (RevertId, Vec<DiskId>);

/// The update that orders the reverts.
pub fn order(cluster: &Cluster, request: &NamedSnapshot) -> ApiResult<(RegistryUpdate, Ordered)> {
    let (id, name) = (RevertId(random_id()), &request.name);
    let (mut update, mut disks, mut instant) = (cluster.new_update(), Vec::new(), None);
    for record in checks::records_of(cluster, &request.of)? {
        let (record, disk) = (cluster.record(&record.name)?, &record.name);
        checks::expect_settled(cluster, record)?;
        let snapshot = record.snapshot_named(name).ok_or_else(|| {
            ApiError::not_found(format!("{disk} has no snapshot {name}. `tidewater snapshot list {disk}` shows those that it has"))
        })?;
        if *instant.get_or_insert(snapshot.id) != snapshot.id {
            return Err(ApiError::conflict(format!(
                "the snapshots {name} of the VM's disks were not taken together. Revert each disk by itself"
            )));
        }
        expect_possible(cluster, record, snapshot)?;
        disks.push(record.id);
        let order = Change::Revert(RevertChange::Order {
            id,
            to: snapshot.id,
        });
        update = revise_within(cluster, update, record, &[order], None)?;
    }
    Ok((update, (id, disks)))
}

fn expect_possible(cluster: &Cluster, record: &DiskRecord, snapshot: &Snapshot) -> ApiResult<()> {
    let (disk, name) = (&record.name, &snapshot.name);
    let refuse = |why: String| Err(ApiError::conflict(format!("cannot revert {disk}: {why}")));
    let mut hosts = record.attachments.live().iter().map(|it| &it.host);
    if let Some(host) = hosts.find(|host| has_guest(cluster, record, host)) {
        return refuse(format!("a guest on {host} is using it. Stop that first"));
    }
    // Until then, an owner forgets a plain client as soon as the connection from that client's host has ended.
    if cluster.catalog.cluster_version() < Version::ADDITIONS
        && record.attachments.live().is_empty()
    {
        let host = &record.owner.host;
        return refuse(format!(
            "until `tidewater upgrade finish`, nothing shows whether a client of its plain exports could come back with an \
             outdated cache. Make sure that each has ended, and then run `tidewater disk attach {disk} --host {host}`"
        ));
    }
    if let Some(client) = plain_writer(cluster, record) {
        let host = &record.owner.host;
        return refuse(format!(
            "{client} has written through a plain export, and has not closed its connection. It could come back with an \
             outdated cache. Make sure that it has ended, and then run `tidewater disk attach {disk} --host {host}`"
        ));
    }
    let machine = (record.vm.as_ref()).and_then(|vm| cluster.catalog.machines.get(vm));
    if machine.is_some_and(|it| it.is_novas() && it.migration.is_some()) {
        return refuse("Nova is migrating its server. Try again when that has ended".to_owned());
    }
    if let Some(why) = vms::why_guest_differs(cluster, record) {
        return refuse(why);
    }
    if capacity::spare_bytes(cluster, &record.owner).is_some_and(|it| it < REVERT_ROOM_BYTES) {
        let host = &record.owner.host;
        return refuse(format!(
            "its drive on {host} is full. Make room there, or move the disk first"
        ));
    }
    // A standby that takes over halfway should be able to finish. One that is down must not keep a VM from its recovery.
    let standby =
        (record.standby.iter().map(|it| &it.location)).filter(|at| is_following(cluster, at));
    for at in [&record.owner].into_iter().chain(standby) {
        let host = &at.host;
        if !holders(cluster, record, snapshot.id).any(|it| it == at) {
            return refuse(match *at == record.owner {
                true => format!("its owner, {host}, is down or lacks the snapshot {name}"),
                false => format!(
                    "its standby on {host} lacks the snapshot {name}. Wait for that standby, or remove it"
                ),
            });
        }
        // Later snapshots keep what the revert overwrites, which is at most what all have saved so far.
        if record.snapshots.taken.last() != Some(snapshot) {
            capacity::expect_room(cluster, host, disk, &[cluster.snapshot_bytes(at)])?;
        }
    }
    Ok(())
}

/// The client that has written through a plain export of the disk, and may come back.
pub fn plain_writer<'a>(cluster: &'a Cluster, record: &DiskRecord) -> Option<&'a PlainClient> {
    let owner = cluster.copy_report(&record.owner)?;
    let is_attached_since = owner.attachments.issued() < record.attachments.issued();
    owner.plain_writer.as_ref().filter(|_| !is_attached_since)
}

/// Whether the standby `at` is up, and has a recovery point.
fn is_following(cluster: &Cluster, at: &CopyLocation) -> bool {
    cluster.is_up(&at.host)
        && (cluster.copy_report(at)).is_some_and(|it| it.point_taken_at.is_some())
}

/// The record's revert, if that has been ordered and has yet to begin.
pub(crate) fn waiting(record: &DiskRecord) -> Option<&Revert> {
    (record.attachments.revert()).filter(|it| it.stage == RevertStage::Ordered && !it.is_halted())
}

/// The update that begins the record's revert with those of its VM's other disks, or that calls them all off.
pub(crate) fn decide(cluster: &Cluster, record: &Versioned<DiskRecord>) -> Option<RegistryUpdate> {
    let &Revert { id, ordered_in, .. } = waiting(record)?;
    let all = match &record.vm {
        Some(vm) => Vec::from_iter(cluster.catalog.of_vm(vm)),
        None => vec![record],
    };
    let is_known = |it: &DiskRecord| cluster.catalog.is_settled(it) && it.provisional.is_none();
    all.iter().all(|it| is_known(it)).then_some(())?;
    let has_acted = |it: &DiskRecord| {
        it.attachments
            .revert()
            .is_some_and(|it| it.has_acted_on(id))
    };
    // A plain client may have begun to write just before its owner heard of the order.
    let is_unwritten = all
        .iter()
        .all(|it| waiting(it).is_none() || plain_writer(cluster, it).is_none());
    let has_room = (all.iter()).all(|it| lacking_bytes(cluster, it, id).is_none());
    let may_begin = (ordered_in == record.generation && is_unwritten && has_room)
        || all.iter().any(|it| has_acted(it));
    let is_stored = |it: &DiskRecord| {
        let stored = cluster
            .copy_report(&it.owner)
            .and_then(|it| it.attachments.revert());
        stored.is_some_and(|it| it.id == id)
            && revert_room(cluster, it) != Some(RevertRoom::Unclaimed)
    };
    let members = Vec::from_iter(
        all.into_iter()
            .filter(|it| waiting(it).is_some_and(|it| it.id == id)),
    );
    let change = match may_begin {
        _ if members.first()?.id != record.id => return None,
        true => (members.iter().all(|it| is_stored(it))).then_some(RevertChange::Begin(id))?,
        false => RevertChange::Withdraw(id),
    };
    members
        .into_iter()
        .try_fold(cluster.new_update(), |update, member| {
            revise_within(
                cluster,
                update,
                member,
                &[Change::Revert(change.clone())],
                None,
            )
            .ok()
        })
}

fn revert_room(cluster: &Cluster, record: &DiskRecord) -> Option<RevertRoom> {
    cluster.copy_report(&record.owner)?.snapshots.revert_room
}

/// How much room the revert `id` needs, if the disk's owner has found that it does not fit.
fn lacking_bytes(cluster: &Cluster, record: &DiskRecord, id: RevertId) -> Option<u64> {
    match revert_room(cluster, record)? {
        RevertRoom::Lacking { revert, bytes } => (revert == id).then_some(bytes),
        RevertRoom::Unclaimed => None,
    }
}

/// The update that gives up the unfinished reverts of a disk or a VM.
pub fn abandon(cluster: &Cluster, of: &BackupSubject) -> ApiResult<RegistryUpdate> {
    let mut update = None;
    for record in checks::records_of(cluster, of)? {
        checks::expect_settled(cluster, &record)?;
        if let Some(revert) = record.attachments.reverting() {
            let so_far = update.unwrap_or_else(|| cluster.new_update());
            let (record, change) = (
                cluster.record(&record.name)?,
                RevertChange::CallOff(revert.id),
            );
            update = Some(revise_within(
                cluster,
                so_far,
                record,
                &[Change::Revert(change)],
                None,
            )?);
        }
    }
    update.ok_or_else(|| ApiError::conflict("no revert is under way"))
}

/// How the reverts have ended, or `None` while any may still end well by itself.
pub fn outcome(cluster: &Cluster, (id, disks): &Ordered) -> Option<ApiResult<()>> {
    let (mut failed, mut is_open) = (Vec::new(), false);
    for disk in disks {
        let Some(record) = cluster.catalog.disks.get(disk).filter(|it| !it.deleted) else {
            return Some(Err(ApiError::conflict("the disk has been deleted")));
        };
        let list = &record.attachments;
        let is_ordered = (list.reverting()).is_some_and(|it| it.id == *id && !it.is_halted());
        if is_ordered || !cluster.catalog.is_settled(record) {
            if let Err(error) = checks::expect_no_operator_needed(cluster, record) {
                return Some(Err(error));
            }
            is_open = true;
        }
        let is_done = list.revert().is_some_and(|it| it.has_done(*id));
        if let Some(bytes) = lacking_bytes(cluster, record, *id).filter(|_| !is_done && !is_open) {
            return Some(Err(ApiError::conflict(format!(
                "cannot revert {}: that takes {}, and its drive on {} is too full. The disk's data is unchanged, but \
                 memory that was saved before now needs `disk attach --resume` with `--force`. Make room there, or move \
                 the disk first",
                record.name,
                show_size(bytes),
                record.owner.host
            ))));
        }
        failed.extend((!is_done).then_some(record.name.as_str()));
    }
    (!is_open).then(|| match failed.is_empty() {
        true => Ok(()),
        false => Err(ApiError::conflict(format!(
            "the revert of {} was replaced, given up, or called off by a new client or a restart of the controllers. Run the command again",
            failed.join(", ")
        ))),
    })
}

/// Whether each standby of the ordered disks that is up has all of its revert.
pub fn has_reached_standbys(cluster: &Cluster, (_, disks): &Ordered) -> bool {
    let standbys =
        (cluster.catalog.records(disks)).filter_map(|it| Some(&it.standby.as_ref()?.location));
    (standbys.filter(|at| is_following(cluster, at))).all(|at| !may_be_half_reverted(cluster, at))
}

/// Why guests are kept out of the disk, if its revert does not end by itself.
pub fn why_stuck(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let revert = record.attachments.reverting().filter(|_| !record.deleted)?;
    if revert.is_halted() {
        return Some(halted_revert_advice(&record.name));
    }
    let (kind, error) = cluster.copy_report(&record.owner)?.fault()?;
    (!kind.is_damage()).then(|| format!("its revert has not ended, and its owner {error}"))
}

/// Says why the disk's revert would not end by itself, if the copy `at` were its owner.
pub(crate) fn why_stuck_on(
    cluster: &Cluster,
    record: &DiskRecord,
    at: &CopyLocation,
) -> Option<String> {
    let (revert, disk) = (record.attachments.reverting()?, &record.name);
    if revert.is_halted() {
        return Some(format!("{disk}: {}", halted_revert_advice(disk)));
    }
    let lacks_snapshot = !holders(cluster, record, revert.to).any(|it| it == at);
    (lacks_snapshot && cluster.is_up(&at.host)).then(|| {
        format!(
            "{disk} is being reverted to a snapshot that {} lacks. To take it as it is, run `tidewater snapshot revert \
             {disk} --abandon`",
            at.host
        )
    })
}

/// Whether the copy `at` may have some of a revert's writes, and lack others.
pub fn may_be_half_reverted(cluster: &Cluster, at: &CopyLocation) -> bool {
    cluster.copy_report(at).is_some_and(|copy| {
        let recorded =
            (cluster.catalog.disks.get(&copy.disk)).and_then(|it| it.attachments.revert());
        (recorded.max(copy.attachments.revert()))
            .is_some_and(|it| it.may_be_half_done_at(copy.durable))
    })
}
