//! Says when an intent has been fulfilled or must give up, and ends it.

use tidewater_api::{EvacuationState, MoveState};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Intent, Producer, Put, RegistryUpdate};
use tidewater_ownership::DiskRecord;

use super::demand::{demand, is_overtaken, may_be_filled};
use super::progress::{bytes_seeded, is_done, remaining_work};
use super::storing::{now_but_after, store};
use crate::{health, nova};

/// The move of one VM gives up after this many migrations, which take at least half a minute. The value is
/// a judgement.
const MIGRATION_TRIES: u32 = 5;

/// `intent` as it is once it has ended in `state`. That fixes the figures which follow from where its disks are.
pub fn ended(cluster: &Cluster, intent: &Intent, state: EvacuationState) -> Intent {
    let overlapping = (cluster.catalog.intents.active()).take_while(|_| intent.avoid().is_some());
    Intent {
        state,
        ended_at: Some(now_but_after(overlapping.map(|it| it.started_at))),
        bytes_seeded: bytes_seeded(cluster, intent),
        ..intent.clone()
    }
}

/// The update that ends `intent`, if it is done or gives up. It has failed if some disk stays because its move was
/// aborted. A preparation does not end by itself, and a producer's hosts stay closed until it withdraws its intent.
pub(crate) fn conclusion(cluster: &Cluster, intent: &Intent) -> Option<RegistryUpdate> {
    let lasts = intent.is_preparing || (intent.avoid().is_some() && !intent.is_operators());
    (intent.is_active() && !lasts).then_some(())?;
    let failure = (intent.put()).and_then(|put| why_put_fails(cluster, intent, put));
    (failure.is_some() || is_done(cluster, intent)).then_some(())?;
    let error = failure.or_else(|| {
        let staying = remaining_work(cluster, intent).disks;
        let (count, first) = (staying.len(), &staying.values().next()?.name);
        Some(format!(
            "{count} disks, such as {first}, stay because their moves were aborted"
        ))
    });
    let state = match error {
        Some(_) => EvacuationState::Failed,
        None => EvacuationState::Completed,
    };
    let ended = Intent {
        error,
        ..ended(cluster, intent, state)
    };
    let note = match intent.put().filter(|_| !intent.is_operators()) {
        Some(put) => format!("the move of {} for {intent} is {state}", put.group),
        None => format!("{intent} is {state}"),
    };
    Some(store(cluster, cluster.new_update(), &ended).note(note))
}

/// Why a put gives up. An evacuation must empty its hosts, and so tries for ever. But a put has one destination,
/// and whoever waits for it may choose another.
fn why_put_fails(cluster: &Cluster, intent: &Intent, put: &Put) -> Option<String> {
    let catalog = cluster.catalog;
    let records = || put.group.records(catalog);
    let machine = put.group.vm().and_then(|vm| catalog.machines.get(vm));
    let mut destinations = put.owner.iter().chain(&put.standby);
    if let Some(to) = destinations.find(|to| !may_be_filled(cluster, intent, to)) {
        return Some(format!("{to} is no longer to be filled"));
    }
    if let Some(moved) = records().find(|it| is_overtaken(cluster, intent, it.id)) {
        return Some(format!("another order has moved {}", moved.name));
    }
    if let Some((vm, to)) = intent.moved_vm().filter(|_| !put.leaves_machine)
        && let Some(why) = nova::refusal(cluster, vm, to)
    {
        return Some(format!("{to} {why}"));
    }
    // A rebalancing is not worth a slow host. Other producers choose another themselves.
    if let (Producer::Rebalance(_), Some(to)) = (&intent.producer, &put.owner)
        && machine.is_none_or(|it| it.hosts().all(|host| host != to))
        && records().all(|it| it.owner.host != *to)
        && let Some(why) = records().find_map(|it| health::why_leave(cluster, it, to))
    {
        return Some(format!("{to} {why}"));
    }
    // A move that has been admitted counts its own silence, and a migration has its own end.
    let seconds = intent.give_up_seconds;
    let is_admitted = |record: &DiskRecord| record.foreground_move().is_some_and(|it| it.admitted);
    let demand = demand(cluster, intent, &put.group);
    let next = demand
        .owners
        .values()
        .chain(demand.standbys.values())
        .next();
    if let Some(to) = next.and_then(|it| it.host())
        && cluster.is_known_down(to)
        && cluster.seconds_silent(to) >= seconds as f64
        && !records().any(|record| is_admitted(record))
        && machine.is_none_or(|it| it.migration.is_none() && it.host != *to)
    {
        return Some(format!(
            "gave up after {seconds} s without contact with {to}"
        ));
    }
    let mut endings =
        records().filter_map(|it| catalog.latest_move(&intent.id, it.id)?.ending.as_ref());
    if let Some(failed) = endings.find(|ending| ending.state == MoveState::Failed) {
        return failed.error.clone();
    }
    let failure = machine?.failure.as_ref()?;
    let is_hopeless =
        failure.evacuation.as_ref() == Some(&intent.id) && failure.count >= MIGRATION_TRIES;
    is_hopeless.then(|| format!("{MIGRATION_TRIES} migrations failed: {}", failure.reason))
}
