//! What becomes of prepared copies when their evacuation is started, taken over or cancelled.
//!
//! A host is part of at most one operator's evacuation that has not ended. So an evacuation that is ordered for
//! real takes its hosts away from any that is only preparing, and then takes over their background
//! moves together with what those have copied.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::EvacuationState;
use tidewater_ownership::{Change, DiskRecord, Move, Retired};

use super::ending::ended;
use super::storing::store;
use crate::cluster::Cluster;
use crate::store::{Intent, RegistryUpdate, Wish};

/// The update that stores a new evacuation, and the id that it has then. Its hosts must not be part of
/// any evacuation but a preparation. A preparation of exactly those hosts is started instead, with the
/// new options.
pub(crate) fn order_evacuation(cluster: &Cluster, mut entry: Intent) -> (RegistryUpdate, String) {
    let hosts = BTreeSet::from_iter(entry.hosts().cloned());
    let others = (hosts.iter()).filter_map(|host| cluster.catalog.evacuation_of(host));
    let others = BTreeMap::from_iter(others.map(|other| (&other.id, other)));
    let mut update = cluster.new_update();
    for (id, other) in others {
        assert!(other.is_preparing, "evacuation {id} cannot be taken over");
        if other.hosts().eq(&hosts) {
            (entry.id, entry.started_at) = (id.clone(), other.started_at);
            continue;
        }
        let mut rest = other.value.clone();
        match &mut rest.wish {
            Wish::Avoid(avoid) if !avoid.hosts.is_subset(&hosts) => {
                avoid.hosts = &avoid.hosts - &hosts
            }
            _ => {
                rest = ended(cluster, other, EvacuationState::Cancelled);
                rest.error = Some(format!("{entry} took over its hosts"));
            }
        }
        update = store(cluster, update, &rest);
    }
    let note = format!("{entry} of {:?} is ordered", Vec::from_iter(hosts));
    (store(cluster, update, &entry).note(note), entry.id)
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
