//! What becomes of prepared copies when their evacuation is started, taken over or cancelled.
//!
//! A host is part of at most one operator's evacuation that has not ended. So an evacuation that is ordered for
//! real takes its hosts away from any that is only preparing, and then takes over their background
//! moves together with what those have copied.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::EvacuationState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Intent, RegistryUpdate, Wish};

use super::ending::ended;
use super::storing::store;

/// The update that stores a new evacuation, and the id that it has then. Its hosts must not be part of
/// any evacuation but a preparation. A preparation of exactly those hosts is started instead, with the
/// new options.
pub fn order_evacuation(cluster: &Cluster, mut entry: Intent) -> (RegistryUpdate, String) {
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
