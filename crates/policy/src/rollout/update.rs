//! Turns a step of the machine into a transaction, together with all that follows from it.

use jiff::SignedDuration;
use tidewater_api::RolloutState;
use tidewater_cluster::store::rollouts::{
    JourneyEntry, RolloutEntry, Roster, Sequence, Stage, Stored, Turn, journey_id, turn_id,
};
use tidewater_cluster::store::{Avoid, Hold, Producer, RegistryUpdate, Wish};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;
use tidewater_registry::Transaction;

use super::machine::Draft;
use super::stops::{is_patched, next_stop};
use crate::{hosts, intents};

/// An empty update, which commits only if no rollout has changed since.
pub(super) fn in_sequence(cluster: &Cluster) -> RegistryUpdate {
    with_last_stop(cluster, cluster.catalog.rollouts.last_stop())
}

/// Like [`in_sequence`], but it also sets [`Sequence::last_stop`].
pub(super) fn with_last_stop(cluster: &Cluster, last_stop: u64) -> RegistryUpdate {
    let read = cluster.catalog.rollouts.sequence.as_ref();
    cluster
        .new_update()
        .replace(Sequence::ID, read, &Sequence { last_stop })
}

/// The update that stores `draft`.
pub fn of(cluster: &Cluster, draft: Draft) -> RegistryUpdate {
    let Draft {
        stored,
        entry,
        turns,
        ..
    } = draft;
    let id = stored.id();
    let has_stopped = entry.state != stored.entry.state && entry.state != RolloutState::Running;
    let undoes_patch = (turns.iter())
        .any(|(host, turn)| is_patched(stored.turn(host).stage) && !is_patched(turn.stage));
    let update = match has_stopped || undoes_patch {
        true => with_last_stop(cluster, next_stop(cluster)),
        false => in_sequence(cluster),
    };
    let mut update = update.put(id, &entry);
    if entry.state != stored.entry.state {
        update = update.note(format!("rollout {id} is {}", entry.state));
    }
    for (host, turn) in turns {
        update = close_or_open(cluster, update, stored, &host, turn.stage);
        update = hold_or_lift(cluster, update, stored, &host, &turn);
        let note = format!("{host} is {:?} in rollout {id}", turn.stage);
        update = update.put(&*turn_id(id, &host), &turn).note(note);
    }
    update
}

/// A host is avoided for exactly as long as it is out. The intent moves nothing, because the scheduler does that.
fn close_or_open(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    rollout: Stored,
    host: &HostName,
    stage: Stage,
) -> RegistryUpdate {
    let id = format!("{}-{host}", rollout.id());
    match (rollout.turn(host).stage.is_out(), stage.is_out()) {
        (false, true) => {
            // A cancelled rollout may still hold the host, which must not be open in between.
            if let Some(former) = cluster.catalog.rollouts.holding(host) {
                update = close_or_open(cluster, update, former, host, Stage::Waiting)
                    .put(&*turn_id(former.id(), host), &Turn::default());
            }
            let wish = Wish::Avoid(Avoid {
                hosts: [host.clone()].into(),
                keep_standbys: rollout.entry.options.keep_standbys,
                is_directed: true,
                ..Avoid::default()
            });
            let mut intent = crate::intents::new_intent(
                cluster,
                wish,
                Producer::Rollout(rollout.id().to_owned()),
            );
            intent.id = id;
            intents::store(cluster, update, &intent)
        }
        (true, false) => intents::withdraw(cluster, update, &id),
        _ => update,
    }
}

/// Holds a host that is given up on after its patch may have begun, because that may be bad or may still reboot it.
/// The hold is lifted when the host is done after all, in this rollout or another.
fn hold_or_lift(
    cluster: &Cluster,
    update: RegistryUpdate,
    rollout: Stored,
    host: &HostName,
    after: &Turn,
) -> RegistryUpdate {
    let Some(entry) = cluster.catalog.hosts.get(host) else {
        return update;
    };
    let before = rollout.turn(host);
    // An orchestrator need not take a host. After a cancellation, a skip is how an operator says that it has not begun.
    let may_go_untaken = !rollout.entry.options.exec && !rollout.entry.state.is_final();
    let may_have_begun = before.has_gone_down() || (before.may_be_patching() && may_go_untaken);
    let held = || hosts::held_for_patch(cluster, host, entry, after.before.as_ref());
    let changed = match after.stage {
        Stage::Failed => held(),
        Stage::Skipped if may_have_begun => held(),
        Stage::Done if entry.has(Hold::Patch) => hosts::lifted(entry, &[Hold::Patch]),
        _ => return update,
    };
    update.replace(host, Some(entry), &changed)
}

/// The next updates that delete the rollouts which ended over `keep` ago. A rollout's own entry goes last.
pub fn expired(cluster: &Cluster, keep: SignedDuration) -> Option<RegistryUpdate> {
    const AT_ONCE: usize = Transaction::OPERATIONS_MAX / 2 - 2;
    let is_old = |it: &Stored| {
        it.count(Stage::OUT) == 0 && it.entry.ended_at.is_some_and(|at| clock::age(at) > keep)
    };
    let has_intents = |it: &Stored| {
        cluster
            .catalog
            .intents
            .of_producer(&Producer::Rollout(it.id().to_owned()))
            .next()
            .is_some()
    };
    let old = cluster
        .catalog
        .rollouts
        .all()
        .find(|it| is_old(it) && !has_intents(it))?;
    let (id, parts, mut update) = (old.id(), old.parts, in_sequence(cluster));
    for host in parts.turns.keys().take(AT_ONCE) {
        update = update.delete::<Turn>(&turn_id(id, host));
    }
    for group in parts.journeys.keys().take(AT_ONCE) {
        update = update.delete::<JourneyEntry>(&journey_id(id, group));
    }
    if parts.turns.len().max(parts.journeys.len()) <= AT_ONCE {
        update = update.delete::<Roster>(id).delete::<RolloutEntry>(id);
    }
    Some(update)
}
