//! Bringing a restored registry up to what the hosts know.
//!
//! Each round mends what one host's report shows to be wrong. Once a round finds nothing, the
//! host counts as heard, and its disks thaw. Until then no swap on them is judged.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{
    Change, Epoch, Holder, HostName, Origin, Record, Reign, Retired, Standing,
};

use crate::clock;
use crate::controller::Controller;
use crate::failure::Answer;
use crate::fleet::{Doubt, Presence};
use crate::store::{Edit, Heard, NameEntry, Versioned};
use crate::view::{Cluster, Credit, Verdict, new_holder};

const RESTORED: &str = "the registry was restored from a backup";

/// Catches up, and begins a new generation if any of `doubts`, all raised before the call, stands.
pub(crate) async fn settle_doubts(controller: &Controller, doubts: &[Doubt]) -> Answer<()> {
    let proof = controller.read_current(|Cluster { catalog, .. }| {
        let standing = doubts.iter().find(|doubt| doubt.stands(catalog));
        Ok(standing
            .map(|doubt| (&doubt.host, catalog.mark().generation.max(doubt.seen.generation))))
    });
    let Some((host, spoiled)) = proof.await? else { return Ok(()) };
    controller.store.begin_generation_for(host, spoiled).await?;
    controller.catch_up().await
}

pub(super) fn adopt(cluster: &Cluster) -> Vec<Edit> {
    // These wait too: if the claim is true, they must not win an epoch.
    let disputed: Vec<_> =
        cluster.disputes().map(|(record, _)| record.owner.host.clone()).collect();
    let mut edits = Vec::new();
    for host in cluster.awaited_hosts() {
        let Some(presence) = cluster.testimony(host) else { continue };
        let (mut mends, mut is_pending) = (Vec::new(), disputed.contains(host));
        for copy in presence.copies.values() {
            if cluster.catalog.tombstones.contains_key(&copy.disk) {
                continue;
            }
            if cluster.verdict(copy) == Some(Verdict::Pending) {
                is_pending = true;
                continue;
            }
            // This needs no credit: a host can fail its own replica in any case.
            if let Some(mend) = relieve(cluster, host, copy) {
                mends.push(mend);
                continue;
            }
            let Some(mend) = adopt_copy(cluster, host, copy) else { continue };
            match cluster.credit(host, copy) {
                Credit::Believed => mends.push(mend),
                Credit::Unfounded => {
                    tracing::warn!(%host, disk = %copy.name, "its owner does not bear a report out")
                }
                Credit::Pending | Credit::Disputed => is_pending = true,
            }
        }
        if mends.is_empty() && !is_pending {
            mends = distrust(cluster, host);
        }
        edits.extend(mends);
    }
    edits
}

/// Takes back what the backup says about the disks that `host` owns, and may be untrue by now.
/// If there is nothing to take back, marks the host as heard.
pub(crate) fn distrust(cluster: &Cluster, host: &HostName) -> Vec<Edit> {
    let owned = cluster.catalog.on_host(host).filter(|record| record.owner.host == *host);
    let mends: Vec<_> =
        owned.filter_map(|it| distrust_record(cluster, it, cluster.presence(host))).collect();
    if !mends.is_empty() {
        return mends;
    }
    let heard = Heard::In(cluster.catalog.mark().generation);
    vec![cluster.edit().put(host, &heard).note(format!("the records agree with {host} again"))]
}

fn distrust_record(
    cluster: &Cluster,
    record: &Versioned<Record>,
    owner: Option<&Presence>,
) -> Option<Edit> {
    // It may have been made and moved since, to a host that nothing here names, and must not be
    // made again. So its owner becomes a copy that is missing. Any that has moved has a later epoch.
    if record.epoch == Epoch::UNBORN && !record.deleted {
        let lose = Change::Adopt {
            owner: new_holder(&record.owner.host),
            epoch: Epoch::UNBORN.next(),
            unbroken_since: record.unbroken_since,
            size_bytes: record.size_bytes,
        };
        return change(cluster, record, lose);
    }
    if record.standby.as_ref().is_some_and(|standby| standby.in_sync_from.is_some()) {
        return Some(amend(
            cluster.edit(),
            record,
            "its standby is no longer listed in sync",
            |record| {
                record.standby.iter_mut().for_each(|standby| standby.in_sync_from = None);
            },
        ));
    }
    let job = record.moving.as_ref()?;
    let is_forgotten = job.admitted
        && cluster.is_serving(record)
        && owner.is_some_and(|owner| !owner.moves.contains_key(&job.id));
    let fail = Change::Fail { id: job.id, reason: RESTORED.to_owned() };
    (job.may_seize || is_forgotten).then(|| change(cluster, record, fail)).flatten()
}

/// Takes a replica's part from a copy that has since owned the disk or been retired, and so will
/// never take a stream again. A standby gets a new copy on the same host, and a move fails.
fn relieve(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> Option<Edit> {
    let is_spent = copy.memory.won > Epoch::UNBORN || copy.memory.standing != Standing::Live;
    let record = cluster.catalog.disks.get(&copy.disk);
    let record = record.filter(|record| is_spent && cluster.reign(copy).epoch <= record.epoch)?;
    let holder = Holder { host: host.clone(), copy: copy.copy };
    if let Some(job) = record.moving.as_ref().filter(|job| job.to == holder) {
        return change(cluster, record, Change::Fail { id: job.id, reason: RESTORED.to_owned() });
    }
    record.standby_holders().find(|it| **it == holder)?;
    let note = format!("its standby on {host} has been something else since, and starts over");
    Some(amend(cluster.edit(), record, &note, |record| {
        let Some(standby) = &mut record.standby else { return };
        if standby.holder == holder {
            (standby.holder, standby.in_sync_from) = (new_holder(host), None);
        } else {
            standby.replacement = Some(new_holder(host));
        }
        record.retired.push(retirement(cluster, holder, copy, false));
    }))
}

fn adopt_copy(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> Option<Edit> {
    let holder = Holder { host: host.clone(), copy: copy.copy };
    let Reign { epoch: won, unbroken_since, .. } = cluster.reign(copy);
    let Some(record) = cluster.catalog.disks.get(&copy.disk) else {
        return (won > Epoch::UNBORN).then(|| recreate(cluster, holder, copy));
    };
    if record.keep_reason(copy.copy).is_some() {
        return None;
    }
    // Even a copy that no longer serves: its epoch proves that the recorded owner must not.
    if won > record.epoch && !record.deleted {
        // A stale copy only stands in until the true owner reports, and guests are dropped on what
        // the record says meanwhile. Nothing can serve on its word, unless it has a move to commit.
        let may_commit = record.owner == holder && record.moving.is_some();
        let stands_in = copy.memory.standing == Standing::Stale && !may_commit;
        let unbroken_since = if stands_in { record.unbroken_since } else { unbroken_since };
        let adopt = Change::Adopt {
            owner: holder,
            epoch: won,
            unbroken_since,
            size_bytes: copy.size_bytes,
        };
        return change(cluster, record, adopt);
    }
    if copy.size_bytes > record.size_bytes && record.role(copy.copy).is_some() {
        let grow = |record: &mut Record| record.size_bytes = copy.size_bytes;
        return Some(amend(cluster.edit(), record, "it has grown since the backup", grow));
    }
    let lacks_attachments = !record.attachments().includes(&copy.attachments);
    if lacks_attachments && !record.deleted && record.role(copy.copy).is_some() {
        return change(cluster, record, Change::AdoptAttachments(copy.attachments.clone()));
    }
    let is_queued = record.moving.as_ref().is_some_and(|job| job.to == holder);
    if record.role(copy.copy).is_some() || is_queued || copy.state == CopyState::Missing {
        return None;
    }
    let retired = retirement(cluster, holder, copy, record.deleted);
    let note = format!("a copy on {host} that is newer than the backup is retired");
    Some(amend(cluster.edit(), record, &note, |record| {
        record.retired.push(retired);
        // The promotion that made this copy may yet be committed anew, and must not revive it.
        if let Some(job) = record.moving.as_mut().filter(|job| job.successor == copy.copy) {
            job.successor = new_holder(host).copy;
        }
    }))
}

/// The point of a standby that may have been promoted stays at hand for `disk recover`: its former
/// owner's copy is deleted at once.
fn retirement(cluster: &Cluster, holder: Holder, copy: &CopyReport, discard: bool) -> Retired {
    let may_be_promoted =
        copy.point_taken_at.is_some() && cluster.verdict(copy) == Some(Verdict::Unknown);
    let last = if may_be_promoted { copy.memory.asked } else { copy.memory.won };
    let owned = (last > Epoch::UNBORN).then_some(last);
    Retired { holder, owned, since: clock::unix_seconds(), discard, kept: None }
}

/// For a disk that was made after the backup.
fn recreate(cluster: &Cluster, owner: Holder, copy: &CopyReport) -> Edit {
    let origin = match copy.imported_path.clone() {
        Some(path) => Origin::Import { copy: copy.copy, path, is_declared_raw: false },
        None => Origin::Zeroes,
    };
    let mut record = Record::new(copy.disk, copy.name.clone(), copy.size_bytes, origin, owner);
    Reign { epoch: record.epoch, unbroken_since: record.unbroken_since, .. } = cluster.reign(copy);
    if copy.memory.standing == Standing::Stale {
        record.unbroken_since = Epoch::UNBORN;
    }
    record.rebuilt_in = Some(cluster.catalog.mark().generation);
    let Some(namesake) = cluster.catalog.named(&copy.name) else {
        return cluster.edit().create(&record);
    };
    // The older of the two had been deleted. Its bytes are kept, under a name of its own.
    let aside = |record: &Record| {
        let name: String = record.name.as_str().chars().take(80).collect();
        format!("{name}.{}", record.id.simple()).parse().expect("a name with hex digits added")
    };
    if record.id < namesake.id {
        record.name = aside(&record);
        return cluster.edit().create(&record);
    }
    let name = aside(namesake);
    let edit =
        cluster.edit().replace(&record.id, None, &record).put(&record.name, &NameEntry(record.id));
    let edit = edit.replace(&name, None, &NameEntry(namesake.id));
    amend(edit, namesake, &format!("renamed to {name}"), |record| record.name = name)
}

fn change(cluster: &Cluster, record: &Versioned<Record>, change: Change) -> Option<Edit> {
    cluster.change(cluster.edit(), record, &[change], None).ok().map(|(edit, _)| edit)
}

/// For repairs that give no copy any right, and so need no [`Change`].
fn amend(edit: Edit, read: &Versioned<Record>, note: &str, mend: impl FnOnce(&mut Record)) -> Edit {
    let mut record = read.value.clone();
    record.version += 1;
    mend(&mut record);
    edit.replace(&read.id, Some(read), &record).note(format!("disk {}: {note}", read.name))
}
