//! Adds, changes and withdraws intents, in whichever form each is stored.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::EvacuationState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{
    EvacuationEntry, HomesEntry, Intent, Producer, RegistryUpdate, Wish,
};

use super::demand::arrivals;
use super::homes::all_homes;
use crate::changes::{GIVE_UP_SECONDS, new_evacuation_id};

/// A running intent with a new id.
pub fn new_intent(cluster: &Cluster, wish: Wish, producer: Producer) -> Intent {
    let (catalog, intents) = (cluster.catalog, &cluster.catalog.intents);
    let started_at = match &wish {
        Wish::Put(put) => {
            let moves = (put.group.records(catalog)).flat_map(|it| arrivals(cluster, it.id));
            now_but_after(moves.map(|it| it.1))
        }
        _ => now_but_after(intents.all().filter_map(|it| it.avoid().and(it.ended_at))),
    };
    let mut intent = Intent {
        id: new_evacuation_id(),
        started_at,
        wish,
        producer,
        state: EvacuationState::Running,
        is_preparing: false,
        hold: false,
        all_at_once: false,
        give_up_seconds: GIVE_UP_SECONDS,
        ended_at: None,
        error: None,
        returned_by: None,
        bytes_seeded: None,
    };
    date_after_evacuations(&mut intent, cluster);
    intent
}

/// Dates a put after the ended evacuations of all its destinations, whatever the clock says. Whoever gives it
/// another destination must call this, or that host may count as not to be filled.
pub(crate) fn date_after_evacuations(intent: &mut Intent, cluster: &Cluster) {
    let destinations = intent.put().into_iter().flat_map(|put| {
        let homes = put.disks.values().flat_map(|home| home.hosts());
        put.owner.iter().chain(&put.standby).chain(homes)
    });
    let evacuations = destinations.flat_map(|host| cluster.catalog.intents.avoiding(host));
    intent.started_at = after(intent.started_at, evacuations.filter_map(|it| it.ended_at));
}

/// Keeps stored times in the order of their events, whatever the clock has done. They tell whether a host was
/// evacuated before or after something was sent to it.
pub(super) fn now_but_after(times: impl Iterator<Item = Timestamp>) -> Timestamp {
    after(Timestamp::now(), times)
}

/// The first moment, from `earliest` on, that is later than all `times`.
fn after(earliest: Timestamp, times: impl Iterator<Item = Timestamp>) -> Timestamp {
    let later = times.filter_map(|at| at.checked_add(SignedDuration::from_micros(1)).ok());
    later.fold(earliest, Timestamp::max)
}

/// Makes `update` require that the intent `id` is as the catalog has it, or is still absent.
pub(crate) fn expect(cluster: &Cluster, update: RegistryUpdate, id: &str) -> RegistryUpdate {
    let version = cluster.catalog.intents.get(id).map(|it| it.version);
    match cluster.catalog.intents.is_in_old_form(id) {
        true => update.expect_version::<EvacuationEntry>(id, version),
        false => update.expect_version::<Intent>(id, version),
    }
}

/// Makes `update` add `intent`, or change the one that has its id.
pub fn store(cluster: &Cluster, update: RegistryUpdate, intent: &Intent) -> RegistryUpdate {
    let id = intent.id.as_str();
    let update = expect(cluster, update, id);
    match cluster.catalog.intents.is_in_old_form(id) {
        true => update.put(
            id,
            &EvacuationEntry::new(intent, all_homes(cluster, intent)),
        ),
        false => update.put(id, intent),
    }
}

/// Makes `update` delete the intent `id`. The reconciler then drops whatever only that intent has wanted.
pub fn withdraw(cluster: &Cluster, update: RegistryUpdate, id: &str) -> RegistryUpdate {
    let update = expect(cluster, update, id);
    match cluster.catalog.intents.is_in_old_form(id) {
        true => update.delete::<EvacuationEntry>(id),
        false => update.delete::<Intent>(id),
    }
}

/// The next updates that give `intent` the new form, if version 9 has stored it. Its homes go first, because
/// they may need many transactions.
pub(crate) fn migration(cluster: &Cluster, intent: &Intent) -> Vec<RegistryUpdate> {
    let (catalog, id) = (cluster.catalog, intent.id.as_str());
    if !catalog.intents.is_in_old_form(id) {
        return Vec::new();
    }
    let taken = intent.hosts().filter(|_| !intent.is_preparing);
    let mut parts = BTreeMap::from_iter(taken.map(|host| (host, HomesEntry::default())));
    for (_, homes) in catalog.homes.of_intent(id) {
        for (disk, home) in &homes.disks {
            if let Some(host) = home.hosts().next() {
                let part = parts.entry(host).or_default();
                part.disks.insert(*disk, home.clone());
            }
        }
        for (vm, host) in &homes.machines {
            let part = parts.entry(host).or_default();
            part.machines.insert(vm.clone(), host.clone());
        }
    }
    let missing = parts.into_iter().filter_map(|(host, part)| {
        let key = HomesEntry::id(id, host);
        (!catalog.homes.contains(&key))
            .then(|| expect(cluster, cluster.new_update(), id).put(key.as_str(), &part))
    });
    let mut updates = Vec::from_iter(missing);
    if updates.is_empty() {
        updates.push(withdraw(cluster, cluster.new_update(), id).put(id, intent));
    }
    updates
}
