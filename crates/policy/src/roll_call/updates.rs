//! Builds the registry updates that store what roll calls have decided.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use tidewater_api::agent::CopyReport;
use tidewater_cluster::fleet::{UP_SECONDS, has_failed_to_open};
use tidewater_cluster::store::{
    LostStandby, MoveEntry, NameEntry, RegistryUpdate, Tombstone, Versioned,
};
use tidewater_cluster::{Cluster, clock, is_disputed, reported_copies, spare_name};
use tidewater_ownership::{
    CopyLocation, DiskId, DiskRecord, HostName, KeepReason, Origin, Outcome, Position, Retired,
    RollCall,
};

use super::{is_unborn, names};
use crate::changes::{new_copy_on, reported_figures};
use crate::facts::proofs::{has_proof, has_proof_of_name, may_predate_registry};

/// A host that is named in this many records gets no further one made on its word alone. The value
/// is a judgement, far above the disks of any real host.
const RECORDS_WITHOUT_PROOF_MAX: usize = 4000;

/// Counts the records that one round makes for disks without a proof, by the host that reports them.
#[derive(Debug, Default)]
pub(crate) struct UnprovenRecords(HashMap<HostName, usize>);

impl UnprovenRecords {
    /// Returns whether `host` may have one more.
    fn admit(&mut self, cluster: &Cluster, host: &HostName) -> bool {
        let made = self.0.entry(host.clone()).or_default();
        let room = RECORDS_WITHOUT_PROOF_MAX.saturating_sub(cluster.catalog.count_on(host));
        if *made == room {
            tracing::warn!(%host, "a host reports too many unknown disks that it has no proof of, so some get no record");
        }
        *made += 1;
        *made <= room
    }
}

/// Adds to `update` that the record `read` is replaced by `next`, which `call` has made of it.
pub fn store_settlement(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    read: &Versioned<DiskRecord>,
    mut next: DiskRecord,
    call: &RollCall,
) -> RegistryUpdate {
    if let Some(job) = read.moving.as_ref().filter(|_| next.moving.is_none()) {
        update = if read.may_have_missed_ending(call) {
            update.delete::<MoveEntry>(&job.id)
        } else {
            let cause = "a roll call has replaced its source or its destination".to_owned();
            let ended = (job.clone(), Outcome::Withdrawn(cause));
            update.end_move(
                cluster.catalog,
                read,
                ended,
                None,
                reported_figures(cluster, job.id),
            )
        };
    }
    // A copy that an earlier record has kept was no longer the standby when the registry forgot it.
    let is_found_standby = |(location, copy): &(&CopyLocation, &CopyReport)| {
        copy.point_taken_at.is_some()
            && copy.kept.is_none()
            && read.role(location.copy).is_none()
            && next.role(location.copy).is_some()
    };
    let found = reported_copies(cluster, read.id).find(is_found_standby);
    let former_standby = read
        .standby_locations()
        .chain(found.map(|(at, _)| at))
        .next();
    if let Some(standby) = former_standby.filter(|_| next.standby.is_none() && !next.deleted) {
        let lost = LostStandby::new(&standby.host, read);
        update = update.put(&read.id, &lost);
    }
    let owner = cluster.copy_report(&next.owner);
    let is_origin_outdated = |owner: &&CopyReport| {
        let path = owner.imported_path.as_ref();
        (read.is_written_off() && !next.is_written_off())
            || (read.owner != next.owner
                && path.is_some()
                && path != next.imported_path(owner.copy))
    };
    if let Some(owner) = owner.filter(is_origin_outdated) {
        next.origin = origin_of(owner);
    }
    // Nearly every disk is settled with no other change after a cold start. Those are not logged.
    if next.epoch != read.epoch || next.copies().ne(read.copies()) {
        let (owner, epoch) = (&next.owner.host, next.epoch);
        let note = format!(
            "a roll call leaves {} on {owner} at epoch {epoch}",
            next.name
        );
        update = update.note(note);
    }
    update.replace(&read.id, Some(read), &next)
}

/// The update that makes a record for a disk which hosts have reported and the registry lacks.
///
/// The new record's owner is a copy that does not exist, so nothing is served until a roll call has
/// found the true one. If it is too early to say whether this disk or a namesake has the name, both are added to
/// `undecided`.
pub(crate) fn record_unknown_disk(
    cluster: &Cluster,
    disk: DiskId,
    unproven: &mut UnprovenRecords,
    undecided: &mut BTreeSet<DiskId>,
) -> Option<RegistryUpdate> {
    let tombstone = cluster.catalog.tombstones.get(&disk);
    let copies = reported_copies(cluster, disk).filter(|(_, copy)| {
        let may_hold_data = copy.furthest > Position::default()
            || copy.kept.is_some()
            || has_failed_to_open(copy)
            || (is_unborn(copy) && copy.is_in_doubt);
        may_hold_data && tombstone.is_none_or(|tombstone| !tombstone.covers(copy))
    });
    // The record takes its name from the copy whose word counts most.
    let (location, copy) = copies.min_by_key(|(at, copy)| {
        let (name, grant) = (
            has_proof_of_name(cluster, at, copy),
            has_proof(cluster, at, copy),
        );
        Reverse((name, grant, may_predate_registry(cluster, &at.host)))
    })?;
    if !has_proof(cluster, location, copy) && !unproven.admit(cluster, &location.host) {
        return None;
    }
    let owner = new_copy_on(&location.host);
    let mut record = DiskRecord::new(disk, copy.name.clone(), 0, Origin::Zeroes, owner);
    record.provisioning = copy.provisioning;
    let mut update = cluster.new_update().expect(&disk, tombstone);
    if let Some(tombstone) = tombstone {
        // The deletion was not meant for this copy, so the deleted record comes back to keep it.
        record.deleted = true;
        record.size_bytes = copy.size_bytes;
        record.origin = origin_of(copy);
        record.epoch = copy.epochs.won;
        (record.owner.copy, record.owner_since) = tombstone.last_owner;
        record.retired.push(Retired {
            location: location.clone(),
            owned: Some(copy.epochs.won),
            since: clock::unix_seconds(),
            discard: false,
            kept: Some(KeepReason::DeletedWhileAway),
            was_found: true,
            stopped_first: false,
            is_awaited: false,
            recovered_as: None,
            is_tracked: false,
            successor: None,
        });
        let update = update.delete::<Tombstone>(&disk);
        return Some(update.replace(&disk, None, &record));
    }
    record.mark_owner_unknown();
    let Some(namesake) = cluster.catalog.named(&copy.name) else {
        if is_disputed(cluster, &copy.name) {
            record.name = spare_name(&record);
        }
        return Some(update.create(&record));
    };
    let is_settled = cluster.catalog.is_settled(namesake);
    match names::winner(cluster, location, copy, namesake) {
        Some(winner) if winner == disk => {
            let update = names::rename(cluster, update, namesake, spare_name(namesake));
            let update = update.put(&record.name, &NameEntry(disk));
            return Some(update.replace(&disk, None, &record));
        }
        Some(_) if !is_settled => return None,
        Some(_) => {}
        // The hosts that are up may yet show that one of the two is gone.
        None if !is_settled && cluster.seconds_in_generation() < UP_SECONDS => {
            undecided.extend([disk, namesake.id]);
            return None;
        }
        None => {
            update = names::rename(cluster, update, namesake, spare_name(namesake))
                .note(format!("two disks claim the name {}", copy.name));
        }
    }
    record.name = spare_name(&record);
    Some(update.create(&record))
}

/// Returns the origin for a record that is made again. Only an import matters, because its image is
/// outside the data directory.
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
