//! What becomes of the replicas that a change drops, and of the seeds that they were to take over.

use tidewater_cluster::{Cluster, Flaw, flaws, may_hold_data, owner_flaw};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, KeepReason, Move, Position, Retired};

use crate::changes::keep;
use crate::facts::snapshots::may_hold_last_instant;

/// The changes that keep each replica which `after` no longer has, if that replica may hold flushed
/// writes that the owner has lost. A standby that is in sync makes the other replicas expendable,
/// and whoever deletes a disk gives up its standby too.
pub(super) fn keep_dropped_replicas(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Vec<Change> {
    let standby = before.standby.as_ref().map(|standby| &standby.location);
    let is_needed = |replica: &CopyLocation| {
        if Some(replica) == standby {
            !after.deleted
        } else {
            before.in_sync().is_none()
        }
    };
    let dropped = before.replica_locations().filter(|replica| {
        after
            .replica_locations()
            .all(|remaining| remaining != *replica)
            && flaws(cluster, before, &before.owner).any(Flaw::may_have_lost_writes)
            && is_needed(replica)
            && after.keep_reason(replica.copy).is_none()
            && may_hold_data(cluster, replica)
    });
    dropped
        .map(|replica| keep(replica, before.epoch, KeepReason::AheadOfOwner))
        .collect()
}

/// The changes that keep the image from which a newly kept replica was to be made, if its host may not have done so.
pub(super) fn keep_unused_seeds(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Vec<Change> {
    let is_newly_kept = |at: &&CopyLocation| after.keep_reason(at.copy).is_some();
    let has_kept_heir = |old: &&Retired| {
        before
            .replica_locations()
            .filter(is_newly_kept)
            .any(|at| at.host == old.location.host)
    };
    let seeds = unheard_discards(cluster, before).filter(has_kept_heir);
    Vec::from_iter(seeds.map(|old| {
        keep(
            &old.location,
            old.owned.unwrap_or(before.epoch),
            KeepReason::AheadOfOwner,
        )
    }))
}

/// The whole copies that have been discarded, and whose hosts may not have heard of that.
pub(super) fn unheard_discards<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a Retired> {
    record.retired.iter().filter(|old| {
        let host = &old.location.host;
        old.discard
            && old.kept.is_none()
            && !old.is_abandoned()
            && cluster.catalog.hosts.contains_key(host)
            && !cluster.is_up(host)
    })
}

/// The changes that take back the seeds of the replicas which `after` no longer has, if those replicas
/// were never made. The seeds are then ordinary stale copies again.
pub(super) fn spare_unused_seeds(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Vec<Change> {
    let is_unused = |seed: &&Retired| {
        seed.is_seed()
            && !after.deleted
            && is_untouched_seed(cluster, before, seed)
            && after
                .replica_locations()
                .all(|at| at.host != seed.location.host)
    };
    let spare = |seed: &Retired| Change::Spare {
        copy: seed.location.copy,
    };
    after.retired.iter().filter(is_unused).map(spare).collect()
}

/// The change that takes back a discard which no host has carried out, because the present owner is lost or damaged.
///
/// The image is an ordinary stale copy again. But one that a failover has left is kept if the owner is damaged, or
/// once the owner's host has reported less than that image holds.
pub(crate) fn save_seed(cluster: &Cluster, record: &DiskRecord) -> Option<Change> {
    let is_damaged = flaws(cluster, record, &record.owner).any(Flaw::is_damage);
    let is_at_risk = |old: &&Retired| match cluster.is_up(&old.location.host) {
        true => is_damaged && is_untouched_seed(cluster, record, old),
        false => flaws(cluster, record, &record.owner).any(|it| it != Flaw::Stale),
    };
    let mut discarded = record
        .retired
        .iter()
        .filter(|old| old.relies_on_owner() && !record.deleted);
    if let Some(old) = discarded.find(is_at_risk) {
        return Some(
            match old.owned.filter(|_| is_damaged && !old.stopped_first) {
                Some(owned) => keep(&old.location, owned, KeepReason::AheadOfOwner),
                None => Change::Spare {
                    copy: old.location.copy,
                },
            },
        );
    }
    cluster.is_owner_lost(record).then_some(())?;
    let untouched = |old: &&Retired| is_untouched_seed(cluster, record, old);
    record.retired.iter().filter(untouched).find_map(|old| {
        let furthest = cluster.copy_report(&old.location)?.furthest;
        let is_newest = !old.stopped_first
            && record.in_sync().is_none()
            && cluster.is_up(&record.owner.host)
            && cluster.copy_report(&record.owner)?.durable < furthest;
        let copy = old.location.copy;
        match is_newest {
            true => Some(keep(&old.location, old.owned?, KeepReason::AheadOfOwner)),
            false => old.discard.then_some(Change::Spare { copy }),
        }
    })
}

/// The change that makes a stale copy a seed again, once nothing is known against the owner. Its host must be down, and
/// the replica there must not be known to have received anything.
pub(crate) fn reuse_seed(cluster: &Cluster, record: &DiskRecord) -> Option<Change> {
    let is_wanted = |old: &&Retired| {
        old.owned.is_some()
            && old.is_expendable()
            && cluster.is_known_down(&old.location.host)
            && has_empty_heir(cluster, record, old)
            && !may_hold_last_instant(cluster, record, old)
    };
    let copy = record.retired.iter().find(is_wanted)?.location.copy;
    (cluster.is_serving(record) && owner_flaw(cluster, record).is_none())
        .then_some(Change::Discard { copy })
}

/// Whether the host of `old` is to have a replica, of which no data has been reported.
fn has_empty_heir(cluster: &Cluster, record: &DiskRecord, old: &Retired) -> bool {
    let is_empty = |replica: &CopyLocation| {
        (cluster.copy_report(replica)).is_none_or(|copy| copy.furthest == Position::default())
    };
    (record.replica_locations()).any(|at| at.host == old.location.host && is_empty(at))
}

/// Whether `old` is a former owner that its host still has, while the replica there has received nothing.
fn is_untouched_seed(cluster: &Cluster, record: &DiskRecord, old: &Retired) -> bool {
    old.owned.is_some()
        && old.kept.is_none()
        && old.successor.is_none()
        && cluster.is_up(&old.location.host)
        && cluster.copy_report(&old.location).is_some()
        && !cluster.is_missing(&old.location)
        && has_empty_heir(cluster, record, old)
}

/// The changes that free the space of a background move which `before` has and `after` has not. An
/// ordinary move's copies stay for a while, because the move may soon be tried again.
pub(crate) fn discard_prepared_copies(before: &DiskRecord, after: &DiskRecord) -> Vec<Change> {
    let has_ended = |job: &&Move| after.moving.as_ref().is_none_or(|next| next.id != job.id);
    let job = before.moving.as_ref().filter(has_ended);
    let Some(job) = job.filter(|job| job.background) else {
        return Vec::new();
    };
    // A redirection leaves a copy behind as well.
    let is_prepared = |retired: &&Retired| {
        let is_of_move = retired.location == job.to || retired.since >= job.started_at;
        is_of_move && retired.is_abandoned() && retired.is_expendable()
    };
    let prepared = after.retired.iter().filter(is_prepared);
    let discard = |retired: &Retired| Change::Discard {
        copy: retired.location.copy,
    };
    prepared.map(discard).collect()
}
