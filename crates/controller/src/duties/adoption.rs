//! Bringing a restored registry up to what the hosts know.
//!
//! Each round mends what one host's report shows to be wrong. Once a round finds nothing, the
//! host counts as heard, and its disks thaw. Until then no swap on them is judged.
//!
//! A disk stays frozen beyond that while a replica may have taken it from its recorded owner, which
//! `view/rivals.rs` decides.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Move, Origin,
    OwnerEpoch, Retired, Role, Validity,
};

use crate::clock;
use crate::controller::Controller;
use crate::failure::ApiResult;
use crate::fleet::{HostStatus, RestoreEvidence, UP_SECONDS};
use crate::store::{Heard, NameEntry, RegistryUpdate, Tombstone, Versioned};
use crate::view::{Cluster, LostCasOutcome, POSSIBLE_OWNERS_MAX, ReportTrust, keep, new_copy_on};

const ENDED: &str = "it had ended before the registry was restored from a backup";

/// Catches up, and begins a new generation if any of `restore_evidence`, all raised before the call, stands.
pub(crate) async fn check_restore_evidence(
    controller: &Controller,
    restore_evidence: &[RestoreEvidence],
) -> ApiResult<()> {
    let proof = controller.read_current(|Cluster { catalog, .. }| {
        let standing = restore_evidence.iter().find(|doubt| doubt.stands(catalog));
        Ok(standing.map(|doubt| {
            (
                &doubt.host,
                catalog.mark().generation.max(doubt.seen.generation),
            )
        }))
    });
    let Some((host, spoiled)) = proof.await? else {
        return Ok(());
    };
    controller.store.begin_generation_for(host, spoiled).await?;
    controller.catch_up().await
}

pub(super) fn adopt(cluster: &Cluster) -> Vec<RegistryUpdate> {
    // These wait too: if the claim is true, they must not win an epoch.
    let disputed: Vec<_> = cluster
        .disputes()
        .map(|(record, _)| record.owner.host.clone())
        .collect();
    let contested = cluster.catalog.records(&cluster.catalog.index.contested);
    let mut edits: Vec<_> = contested
        .filter_map(|record| rule_out_possible_owners(cluster, record))
        .collect();
    for host in cluster.awaited_hosts() {
        let Some(presence) = cluster.post_restore_report(host) else {
            continue;
        };
        let (mut mends, mut is_pending) = (Vec::new(), disputed.contains(host));
        for copy in presence.copies.values() {
            if let Some(tombstone) = cluster.catalog.tombstones.get(&copy.disk) {
                if !tombstone.covers(copy) {
                    mends.push(keep_despite_deletion(cluster, host, copy, tombstone));
                }
                continue;
            }
            // A kept copy may have a higher epoch than the owner, so the owner gets time to report.
            let is_early = copy.kept.is_some()
                && !cluster.catalog.disks.contains_key(&copy.disk)
                && cluster.seconds_listening() < UP_SECONDS;
            if is_early || cluster.verdict(copy) == Some(LostCasOutcome::Pending) {
                is_pending = true;
                continue;
            }
            // This needs no credit: a host can put its own copy out of use in any case.
            let kept = || keep_copy(cluster, host, copy);
            let is_named = cluster.catalog.disks.get(&copy.disk).is_some_and(|record| {
                record
                    .copies()
                    .any(|(location, _)| location.copy == copy.copy && location.host == *host)
            });
            if is_named
                && let Some(mend) = kept().or_else(|| replace_spent_replica(cluster, host, copy))
            {
                mends.push(mend);
                continue;
            }
            let Some(mend) = kept().or_else(|| adopt_copy(cluster, host, copy)) else {
                continue;
            };
            match cluster.credit(host, copy) {
                ReportTrust::Believed => mends.push(mend),
                ReportTrust::Unfounded => {
                    tracing::warn!(%host, disk = %copy.name, "its owner does not bear a report out");
                    if is_named {
                        mends.extend(keep_unfounded_winner(cluster, host, copy));
                    }
                }
                ReportTrust::Pending | ReportTrust::Disputed => is_pending = true,
            }
        }
        if mends.is_empty() && !is_pending {
            mends = replace_absent_replicas(cluster, host, presence);
        }
        if mends.is_empty() && !is_pending {
            mends =
                invalidate_restored(cluster, host, Heard::In(cluster.catalog.mark().generation));
        }
        edits.extend(mends);
    }
    edits
}

/// Takes back what the backup says about the disks that `host` owns, and may be untrue by now.
/// If there is nothing to take back, ends the wait for the host by storing `heard`.
pub(crate) fn invalidate_restored(
    cluster: &Cluster,
    host: &HostName,
    heard: Heard,
) -> Vec<RegistryUpdate> {
    let owned = cluster
        .catalog
        .on_host(host)
        .filter(|record| record.owner.host == *host);
    let mends: Vec<_> = owned
        .filter_map(|it| distrust_record(cluster, it, cluster.presence(host)))
        .collect();
    if !mends.is_empty() {
        return mends;
    }
    vec![
        cluster
            .edit()
            .put(host, &heard)
            .note(format!("the records agree with {host} again")),
    ]
}

fn distrust_record(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    owner: Option<&HostStatus>,
) -> Option<RegistryUpdate> {
    // It may have been made and moved since, to a host that nothing here names, and must not be
    // made again. So its owner becomes a copy that is missing. Any that has moved has a later epoch.
    if record.epoch == Epoch::UNINITIALIZED && !record.deleted {
        let lose = Change::Adopt {
            owner: new_copy_on(&record.owner.host),
            epoch: Epoch::UNINITIALIZED.next(),
            no_loss_since: record.no_loss_since,
            size_bytes: record.size_bytes,
        };
        return change(cluster, record, lose);
    }
    if record
        .standby
        .as_ref()
        .is_some_and(|standby| standby.in_sync_from.is_some())
    {
        return Some(amend(
            cluster.edit(),
            record,
            "its standby is no longer listed in sync",
            |record| {
                record
                    .standby
                    .iter_mut()
                    .for_each(|standby| standby.in_sync_from = None);
            },
        ));
    }
    let mut unlisted = cluster.reported_possible_owners(record);
    unlisted.retain(|rival| !record.possible_owners.contains(rival));
    let has_resumed = record
        .resumed_from(cluster.catalog.mark().generation)
        .is_some();
    if !unlisted.is_empty()
        && record.possible_owners.len() < POSSIBLE_OWNERS_MAX
        && !record.deleted
        && !has_resumed
    {
        let note = "a replica may have taken it over since the backup";
        return Some(amend(cluster.edit(), record, note, |record| {
            record.possible_owners.extend(unlisted)
        }));
    }
    // An evacuation would take an aborted move for an operator's wish to leave the disk where it is.
    let job = record
        .moving
        .as_ref()
        .filter(|job| job.evacuation.is_none())?;
    let is_forgotten = job.admitted
        && cluster.is_serving(record)
        && owner.is_some_and(|owner| !owner.moves.contains_key(&job.id));
    is_forgotten
        .then(|| end_move(cluster, record, job))
        .flatten()
}

/// Ends a move that had ended after the backup, and would otherwise start again.
fn end_move(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    job: &Move,
) -> Option<RegistryUpdate> {
    let ended = cluster.change(
        cluster.edit(),
        record,
        &[Change::Abort(job.id)],
        Some(ENDED),
    );
    ended.ok().map(|(edit, _)| edit)
}

/// Stops waiting for the rivals that are now known not to have won.
fn rule_out_possible_owners(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let mut remaining = record.possible_owners.clone();
    remaining.retain(|rival| cluster.may_have_won(record, rival));
    let note = "a replica has turned out not to have taken it over";
    (remaining != record.possible_owners).then(|| {
        amend(cluster.edit(), record, note, |record| {
            record.possible_owners = remaining
        })
    })
}

/// Lets the recorded owner win an epoch without the hosts that have yet to report.
pub(crate) fn overrule_wait(cluster: &Cluster, record: &Versioned<DiskRecord>) -> RegistryUpdate {
    let note = "its owner no longer waits for the hosts that have not reported since the restore";
    amend(cluster.edit(), record, note, |record| {
        record.resume(cluster.catalog.mark().generation)
    })
}

/// Keeps a copy that the lost registry had kept, or that has served beside the recorded owner.
fn keep_copy(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> Option<RegistryUpdate> {
    let record = cluster.catalog.disks.get(&copy.disk)?;
    let won = copy.epochs.won;
    let generation = cluster.catalog.mark().generation;
    let is_spared = record.discards_unknown_winner(copy.copy, won, generation);
    let is_possible_owner = is_spared
        || record.has_diverged(copy.copy, won, generation)
        || (Cluster::serves_alone(copy) && record.owner.copy != copy.copy && won <= record.epoch)
        || cluster.is_stranded_owner(record, copy);
    let reason = copy
        .kept
        .or(is_possible_owner.then_some(KeepReason::Diverged))?;
    let is_discarded = copy.kept.is_some() && record.role(copy.copy) == Some(Role::Discarded);
    if (is_discarded && !is_spared) || record.keep_reason(copy.copy).is_some() {
        return None;
    }
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    change(
        cluster,
        record,
        keep(&location, won.max(copy.durable.epoch), reason),
    )
}

/// Keeps a listed copy whose claim to a later epoch is not believed. If the claim is true, the copy
/// holds writes that the owner lacks. Left as it is, it would also tell of a restore again and again.
fn keep_unfounded_winner(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let won = copy.epochs.won;
    let record = cluster
        .catalog
        .disks
        .get(&copy.disk)
        .filter(|record| won > record.epoch)?;
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    change(cluster, record, keep(&location, won, KeepReason::Diverged))
}

/// Brings back the record of a deleted disk, to list a copy that the deletion was not meant for.
fn keep_despite_deletion(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
    tombstone: &Versioned<Tombstone>,
) -> RegistryUpdate {
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let mut record = DiskRecord::new(
        copy.disk,
        copy.name.clone(),
        copy.size_bytes,
        origin_of(copy),
        location.clone(),
    );
    record.deleted = true;
    record.epoch = copy.epochs.won;
    record.owner_since = tombstone.last_owner.map(|(_, since)| since);
    let kept = Some(KeepReason::DeletedWhileAway);
    record.retired.push(Retired {
        kept,
        ..retirement(cluster, location, copy, false)
    });
    let edit = cluster
        .edit()
        .expect(&copy.disk, Some(tombstone))
        .delete::<Tombstone>(&copy.disk);
    let note = format!(
        "the copy of the deleted disk {} on {host} is kept",
        copy.name
    );
    edit.replace(&record.id, None, &record).note(note)
}

/// Gives new ids to the replicas that the records put on `host`, and that are not there. Its agent
/// would make them again, and an empty copy would then pass for proof that the old one never won.
fn replace_absent_replicas(
    cluster: &Cluster,
    host: &HostName,
    presence: &HostStatus,
) -> Vec<RegistryUpdate> {
    let replace = |record: &Versioned<DiskRecord>| {
        let location = record.replicas().find(|location| location.host == *host)?;
        let replacement = replacement_id(cluster, record, host);
        let is_there =
            presence.copies.contains_key(&location.copy) && !cluster.is_missing(location);
        if is_there || location.copy == replacement {
            return None;
        }
        change(
            cluster,
            record,
            Change::Reseed {
                location: location.clone(),
                replacement,
            },
        )
    };
    cluster.catalog.on_host(host).filter_map(replace).collect()
}

/// The id of the copy that replaces a disk's replica on `host` in this generation. It is derived
/// and not random, so that a later round can tell that the replacement has been made.
fn replacement_id(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> CopyId {
    let mut hasher = DefaultHasher::new();
    (cluster.catalog.mark().generation, record.id, host).hash(&mut hasher);
    CopyId(hasher.finish())
}

/// Takes a replica's part from a copy that has since owned the disk or been retired, and so will
/// never take a stream again. A new copy on the same host takes that part, unless it is the
/// destination of an operator's move: that move had ended.
fn replace_spent_replica(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let is_spent = copy.epochs.won > Epoch::UNINITIALIZED || copy.epochs.validity != Validity::Live;
    let record = cluster.catalog.disks.get(&copy.disk);
    let record =
        record.filter(|record| is_spent && cluster.owner_epoch(copy).epoch <= record.epoch)?;
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let job = record
        .moving
        .as_ref()
        .filter(|job| job.to == location && job.evacuation.is_none());
    if let Some(job) = job {
        return end_move(cluster, record, job);
    }
    let replacement = replacement_id(cluster, record, host);
    let reseed = Change::Reseed {
        location: location.clone(),
        replacement,
    };
    let mut mended = record.apply(&reseed, clock::unix_seconds()).ok()?.record;
    mended
        .retired
        .retain(|retired| retired.location != location);
    mended
        .retired
        .push(retirement(cluster, location, copy, false));
    let note = format!("its replica on {host} has been something else since, and starts over");
    Some(amend(cluster.edit(), record, &note, |record| {
        *record = mended
    }))
}

fn adopt_copy(cluster: &Cluster, host: &HostName, copy: &CopyReport) -> Option<RegistryUpdate> {
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let OwnerEpoch {
        epoch: won,
        no_loss_since,
        ..
    } = cluster.owner_epoch(copy);
    let Some(record) = cluster.catalog.disks.get(&copy.disk) else {
        return (won > Epoch::UNINITIALIZED).then(|| recreate(cluster, location, copy));
    };
    if record.keep_reason(copy.copy).is_some() {
        return None;
    }
    // Even a copy that no longer serves: its epoch proves that the recorded owner must not.
    if won > record.epoch && !record.deleted {
        // A stale copy only stands in until the true owner reports, and guests are dropped on what
        // the record says meanwhile. Nothing can serve on its word, unless it has a move to commit.
        let may_commit = record.owner == location && record.moving.is_some();
        let stands_in = copy.epochs.validity == Validity::Stale && !may_commit;
        let no_loss_since = if stands_in {
            record.no_loss_since
        } else {
            no_loss_since
        };
        let adopt = Change::Adopt {
            owner: location,
            epoch: won,
            no_loss_since,
            size_bytes: copy.size_bytes,
        };
        let branch = cluster.branch_of_displaced_owner(record, copy);
        let kept = branch.map(|owned| keep(&record.owner, owned, KeepReason::Diverged));
        let changes: Vec<_> = std::iter::once(adopt).chain(kept).collect();
        return cluster
            .change(cluster.edit(), record, &changes, None)
            .ok()
            .map(|(edit, _)| edit);
    }
    if copy.size_bytes > record.size_bytes && record.role(copy.copy).is_some() {
        let grow = |record: &mut DiskRecord| record.size_bytes = copy.size_bytes;
        return Some(amend(
            cluster.edit(),
            record,
            "it has grown since the backup",
            grow,
        ));
    }
    let lacks_attachments = !record.attachments().includes(&copy.attachments);
    if lacks_attachments && !record.deleted && record.role(copy.copy).is_some() {
        return change(
            cluster,
            record,
            Change::AdoptAttachments(copy.attachments.clone()),
        );
    }
    let is_queued = record.moving.as_ref().is_some_and(|job| job.to == location);
    if record.role(copy.copy).is_some() || is_queued || copy.state == CopyState::Missing {
        return None;
    }
    let retired = retirement(cluster, location, copy, record.deleted);
    let note = format!("a copy on {host} that is newer than the backup is retired");
    Some(amend(cluster.edit(), record, &note, |record| {
        record.retired.push(retired);
        // The promotion that made this copy may yet be committed anew, and must not revive it.
        if let Some(job) = record
            .moving
            .as_mut()
            .filter(|job| job.successor == copy.copy)
        {
            job.successor = new_copy_on(host).copy;
        }
    }))
}

/// The point of a standby that may have been promoted stays at hand for `disk recover`: its former
/// owner's copy is deleted at once.
fn retirement(
    cluster: &Cluster,
    location: CopyLocation,
    copy: &CopyReport,
    discard: bool,
) -> Retired {
    let may_be_promoted =
        copy.point_taken_at.is_some() && cluster.verdict(copy) == Some(LostCasOutcome::Unknown);
    let last = if may_be_promoted {
        copy.epochs.asked
    } else {
        copy.epochs.won
    };
    let owned = (last > Epoch::UNINITIALIZED).then_some(last);
    Retired {
        location,
        owned,
        since: clock::unix_seconds(),
        discard,
        kept: None,
    }
}

fn origin_of(copy: &CopyReport) -> Origin {
    match copy.imported_path.clone() {
        Some(path) => Origin::Import {
            copy: copy.copy,
            path,
            is_declared_raw: false,
        },
        None => Origin::Zeroes,
    }
}

/// For a disk that was made after the backup.
fn recreate(cluster: &Cluster, owner: CopyLocation, copy: &CopyReport) -> RegistryUpdate {
    let origin = origin_of(copy);
    let mut record = DiskRecord::new(copy.disk, copy.name.clone(), copy.size_bytes, origin, owner);
    OwnerEpoch {
        epoch: record.epoch,
        no_loss_since: record.no_loss_since,
        ..
    } = cluster.owner_epoch(copy);
    if copy.epochs.validity == Validity::Stale {
        record.no_loss_since = Epoch::UNINITIALIZED;
    }
    record.owner_since = Some(record.epoch);
    record.rebuilt_in = Some(cluster.catalog.mark().generation);
    let Some(namesake) = cluster.catalog.named(&copy.name) else {
        return cluster.edit().create(&record);
    };
    // The older of the two had been deleted. Its bytes are kept, under a name of its own.
    let aside = |record: &DiskRecord| {
        let name: String = record.name.as_str().chars().take(80).collect();
        format!("{name}.{}", record.id.simple())
            .parse()
            .expect("a name with hex digits added")
    };
    if record.id < namesake.id {
        record.name = aside(&record);
        return cluster.edit().create(&record);
    }
    let name = aside(namesake);
    let edit = cluster
        .edit()
        .replace(&record.id, None, &record)
        .put(&record.name, &NameEntry(record.id));
    let edit = edit.replace(&name, None, &NameEntry(namesake.id));
    amend(edit, namesake, &format!("renamed to {name}"), |record| {
        record.name = name
    })
}

fn change(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    change: Change,
) -> Option<RegistryUpdate> {
    cluster
        .change(cluster.edit(), record, &[change], None)
        .ok()
        .map(|(edit, _)| edit)
}

/// For repairs that give no copy any right, and so need no [`Change`].
fn amend(
    edit: RegistryUpdate,
    read: &Versioned<DiskRecord>,
    note: &str,
    mend: impl FnOnce(&mut DiskRecord),
) -> RegistryUpdate {
    let mut record = read.value.clone();
    record.version += 1;
    mend(&mut record);
    edit.replace(&read.id, Some(read), &record)
        .note(format!("disk {}: {note}", read.name))
}
