//! What becomes of prepared copies when their evacuation is started, taken over or cancelled.
//!
//! A host is part of at most one evacuation that has not ended. So an evacuation that is ordered for
//! real takes its hosts away from any that is only preparing, and then takes over their background
//! moves together with what those have copied.

use std::collections::BTreeMap;

use jiff::Timestamp;
use tidewater_api::EvacuationState;
use tidewater_ownership::{Change, DiskRecord, Move, Retired};

use crate::changes::new_move;
use crate::cluster::Cluster;
use crate::disks::may_lack_owner;
use crate::store::{EvacuationEntry, RegistryUpdate};

/// The update that stores a new evacuation, and the id that it has then. Its hosts must not be part of
/// any evacuation but a preparation. A preparation of exactly those hosts is started instead, with the
/// new options.
pub(crate) fn order_evacuation(
    cluster: &Cluster,
    mut entry: EvacuationEntry,
) -> (RegistryUpdate, String) {
    let others = (entry.hosts.iter()).filter_map(|host| cluster.catalog.evacuation_of(host));
    let others = BTreeMap::from_iter(others.map(|other| (&other.id, other)));
    let same = (others.values().copied()).find(|other| other.hosts == entry.hosts);
    let mut update = cluster.new_update();
    if let Some(same) = same {
        entry.id.clone_from(&same.id);
        entry.started_at = same.started_at;
    }
    for (id, other) in others.into_iter().filter(|(id, _)| **id != entry.id) {
        assert!(other.is_preparing, "evacuation {id} cannot be taken over");
        let mut rest = other.value.clone();
        rest.hosts.retain(|host| !entry.hosts.contains(host));
        if rest.hosts.is_empty() {
            rest = EvacuationEntry {
                state: EvacuationState::Cancelled,
                ended_at: Some(Timestamp::now()),
                error: Some(format!("evacuation {} took over its hosts", entry.id)),
                ..other.value.clone()
            };
        }
        update = update.replace(id.as_str(), Some(other), &rest);
    }
    let note = format!("evacuation {} of {:?} is ordered", entry.id, entry.hosts);
    let update = update.replace(entry.id.as_str(), same, &entry).note(note);
    (update, entry.id)
}

/// The change that passes the background move `job` on, if its source has become part of another
/// evacuation.
pub(crate) fn take_over(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<Change> {
    let evacuation = cluster.catalog.evacuation_of(&record.owner.host)?;
    let is_foreign = job.evacuation.as_ref() != Some(&evacuation.id);
    // A new preparation starts afresh, so that cancelling the old one always frees its space.
    (job.background && is_foreign && !evacuation.is_preparing).then(|| {
        Change::StartMove(Move {
            id: new_move(record, &job.to.host).id,
            evacuation: Some(evacuation.id.clone()),
            give_up_seconds: evacuation.give_up_seconds,
            ..job.clone()
        })
    })
}

/// The changes that free the space of a background move which `before` has and `after` has not. An
/// ordinary move's copies stay for a while, because the move may soon be tried again.
pub(crate) fn discard_prepared_copies(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Vec<Change> {
    let has_ended = |job: &&Move| after.moving.as_ref().is_none_or(|next| next.id != job.id);
    let job = before.moving.as_ref().filter(has_ended);
    let Some(job) = job.filter(|job| job.background && !may_lack_owner(cluster, before)) else {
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
