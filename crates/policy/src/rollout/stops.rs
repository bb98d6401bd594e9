//! Ends the rollouts of a registry that has gone back, because they no longer know which hosts have been patched.
//!
//! `registry restore` knows that it goes back, and cancels every rollout. A store that is put back by other means
//! looks like one that has only restarted, after which a rollout must go on. So each *stop* has a number, and the
//! hosts keep the latest with a proof. A report that has a later one than the registry cancels the rollouts before it
//! is applied, and no host is handed out without a report.
//!
//! A host that a running rollout has patched keeps the number after that. Suppose that the store goes back to before its
//! patch. Its number is then too high in the same way, so it is not patched again.

use jiff::Timestamp;
use serde_json::value::{RawValue, to_raw_value};
use tidewater_api::RolloutState;
use tidewater_api::agent::{Report, RolloutStop};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::rollouts::{RolloutEntry, Stage, Stored, Turn, turn_id};
use tidewater_cluster::store::{Catalog, Entry, RegistryUpdate};
use tidewater_ownership::HostName;

use super::machine::{Draft, TURNS_PER_STEP_MAX};
use super::{puts, update};

/// The number for a new stop. The clock helps to find one above those that the registry has lost.
pub(super) fn next_stop(cluster: &Cluster) -> u64 {
    let now = Timestamp::now().as_millisecond().unsigned_abs();
    now.max(cluster.catalog.rollouts.last_stop() + 2)
}

/// Whether a host in `stage` keeps a higher number than the others. It takes a new stop for one to leave such a stage.
pub(super) fn is_patched(stage: Stage) -> bool {
    matches!(stage, Stage::Patched | Stage::Done)
}

fn number_for(catalog: &Catalog, host: &HostName) -> u64 {
    let mut unfinished = (catalog.rollouts.all()).filter(|it| !it.entry.state.is_final());
    let is_patched = unfinished.any(|it| is_patched(it.turn(host).stage));
    catalog.rollouts.last_stop() + u64::from(is_patched)
}

/// The stop that `host` is to keep.
pub(crate) fn last_stop(catalog: &Catalog, host: &HostName) -> Option<RolloutStop> {
    let number = Some(number_for(catalog, host)).filter(|it| *it > 0)?;
    Some(catalog.generation.as_ref()?.rollout_stop(number))
}

/// The next update that follows from a stop which `report` proves and the registry lacks. The stop itself is taken
/// in last, once every rollout has ended.
pub(crate) fn recall_stop(
    cluster: &Cluster,
    host: &HostName,
    report: &Report,
) -> Option<RegistryUpdate> {
    let (catalog, stop) = (cluster.catalog, report.standing?.last_stop?);
    (stop.number > number_for(catalog, host)).then_some(())?;
    (catalog.generation.as_ref()?.rollout_stop(stop.number) == stop).then_some(())?;
    let running = (catalog.rollouts.all()).find_map(|it| Some((it, ended(it.entry)?)));
    Some(match running {
        Some((rollout, entry)) => {
            let turns = rollout.parts.turns.iter();
            let doubted = turns.filter_map(|(host, turn)| Some((host, turn.in_doubt()?)));
            let update = update::in_sequence(cluster).put(rollout.id(), &entry);
            (doubted.take(4 * TURNS_PER_STEP_MAX)).fold(update, |update, (host, turn)| {
                update.put(&*turn_id(rollout.id(), host), &turn)
            })
        }
        None => update::with_last_stop(cluster, next_stop(cluster).max(stop.number + 1))
            .note("the registry had forgotten how far a rollout had got".to_owned()),
    })
}

/// The value with which a backup's entry is restored, if that is a rollout which has not ended, or the turn of a host that was
/// handed out.
pub fn ended_by_restore(key: &str, json: &RawValue) -> Option<Box<RawValue>> {
    if key.starts_with(&Turn::key("")) {
        return to_raw_value(&serde_json::from_str::<Turn>(json.get()).ok()?.in_doubt()?).ok();
    }
    key.strip_prefix(&RolloutEntry::key(""))?;
    to_raw_value(&ended(&serde_json::from_str(json.get()).ok()?)?).ok()
}

/// What becomes of `entry` in a registry that has gone back, if it has not ended.
fn ended(entry: &RolloutEntry) -> Option<RolloutEntry> {
    let reason = "the registry was restored, and may not know all that has been patched. Start a new rollout for the \
                  hosts that still need it";
    (!entry.state.is_final()).then(|| RolloutEntry {
        state: RolloutState::Cancelled,
        reason: Some(reason.to_owned()),
        ended_at: Some(Timestamp::now()),
        ..entry.clone()
    })
}

/// Whether the rollout's hosts and intents are as its state asks, and the hosts that it has out would remember that.
pub fn has_taken_effect(cluster: &Cluster, rollout: Stored) -> bool {
    let draft = Draft::new(rollout, Timestamp::now());
    let is_behind = |host| match (rollout.entry.state, rollout.turn(host).stage) {
        (RolloutState::Running, _) => false,
        (RolloutState::Cancelled, Stage::Draining | Stage::Clearing)
            if !draft.awaits_report(rollout.turn(host)) =>
        {
            true
        }
        (_, Stage::Ready) => true,
        _ => (cluster.host_status(host).filter(|_| cluster.is_up(host)))
            .and_then(|status| status.standing)
            .is_some_and(|standing| standing.last_stop != last_stop(cluster.catalog, host)),
    };
    !rollout.hosts_in(Stage::OUT).any(is_behind) && puts::have_obeyed(cluster, rollout)
}
