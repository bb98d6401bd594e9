//! Asks the scheduler which hosts drain next and where their groups go, and stores its choices.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{Rollout, RolloutState};
use tidewater_cluster::store::rollouts::{Parts, RolloutEntry, Roster, Stage, Stored};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiResult, Cluster, State};
use tidewater_policy::rollout::{
    self, Draft, TURNS_PER_STEP_MAX, input, outlook, puts, strays, update,
};
use tidewater_policy::schedule::Roll;
use tokio::time::Instant;

use super::scheduler::Scheduler;
use super::{STEPS_PER_TURN_MAX, Turn};
use crate::controller::Controller;

/// What would become of a rollout that is not stored.
pub(crate) async fn dry_run(
    controller: &Arc<Controller>,
    (value, roster): (RolloutEntry, Roster),
) -> ApiResult<Rollout> {
    let version = Default::default();
    let (entry, parts) = (&Versioned { value, version }, &Parts::new(roster.0));
    let proposed = Stored { entry, parts };
    let roll = Roll {
        may_start: true,
        ..controller.scan(|cluster| input::gather(cluster, proposed))
    };
    let next = Scheduler::default().next(controller, &Arc::new(roll)).await;
    Ok(controller.scan(|cluster| Rollout {
        dry_run: true,
        ..rollout::whole(cluster, proposed, Some(&outlook(cluster, proposed, next)))
    }))
}

/// The ids of the rollouts that have not ended, or still have intents for groups.
pub(super) fn in_need(cluster: &Cluster) -> Vec<String> {
    let all = cluster.catalog.rollouts.all();
    let needy = all.filter(|it| !it.entry.state.is_final() || !puts::of(cluster, *it).is_empty());
    needy.map(|it| it.id().to_owned()).collect()
}

/// Steers the rollout `id` once. Returns for how long it has read the state.
pub(super) async fn steer(
    controller: &Arc<Controller>,
    id: &str,
    scheduler: &mut Scheduler,
) -> ApiResult<Duration> {
    // A step withdraws only so many intents, and thousands can end during one round of a large fleet.
    let turn = Turn::take(controller).await;
    for _ in 0..STEPS_PER_TURN_MAX {
        if !step(&turn, id, puts::tend).await? {
            break;
        }
    }
    drop(turn);
    let began = Instant::now();
    let roll = controller.scan(|cluster| {
        let stored = cluster.catalog.rollouts.get(id)?;
        ApiResult::Ok((!stored.entry.state.is_final()).then(|| input::gather(cluster, stored)))
    });
    let Some(roll) = roll?.map(Arc::new) else {
        return Ok(Duration::ZERO);
    };
    let work = began.elapsed();
    let next = scheduler.next(controller, &roll).await;
    let turn = Turn::take(controller).await;
    for hosts in next.retreat.chunks(TURNS_PER_STEP_MAX) {
        edit(&turn, id, |_, draft| {
            hosts.iter().for_each(|host| draft.retreat(host))
        })
        .await?;
    }
    for hosts in next.drain.chunks(TURNS_PER_STEP_MAX) {
        edit(&turn, id, |cluster, draft| {
            // A cancelled rollout hands a host on, unless that has gone down after all.
            let turn = |host| cluster.catalog.rollouts.turn_of(host);
            (hosts.iter())
                .filter(|host| turn(host).is_none_or(|it| !it.has_gone_down()))
                .for_each(|host| draft.drain(host))
        })
        .await?;
    }
    for wishes in next.moves.chunks(puts::INTENTS_PER_STEP_MAX) {
        step(&turn, id, |cluster, draft| {
            // No byte may leave a host that a pause or a limit has just kept from going out.
            let is_as_planned = next
                .drain
                .iter()
                .all(|host| draft.turn(host).stage.is_out());
            (is_as_planned && draft.entry.state == RolloutState::Running)
                .then(|| puts::order(cluster, draft, wishes))?
        })
        .await?;
    }
    step(&turn, id, |cluster, mut draft| {
        skip_removed(cluster, &mut draft);
        // The scheduler must have seen each host as it is now, because one that is back may be due its VMs.
        let is_seen = draft.stored.hosts_left() == 0
            && (roll.hosts.iter())
                .all(|(host, seen)| *seen == input::stage(cluster, draft.stored, host));
        if next.is_settled && is_seen && puts::of(cluster, draft.stored).is_empty() {
            let is_running = draft.entry.state == RolloutState::Running;
            if is_running && let Some(update) = strays::send_home(cluster, draft.stored) {
                return Some(update);
            }
            draft.complete();
        }
        (!draft.is_unchanged()).then(|| update::of(cluster, draft))
    })
    .await?;
    drop(turn);
    let began = Instant::now();
    let outlook =
        controller.scan(|it| ApiResult::Ok(outlook(it, it.catalog.rollouts.get(id)?, next)));
    let outlook = Arc::new(outlook?);
    let work = work + began.elapsed();
    let State { catalog, fleet, .. } = &mut *controller.state.write();
    fleet.rollouts.insert(id.to_owned(), outlook);
    fleet.rollouts.retain(|id, _| {
        catalog
            .rollouts
            .get(id)
            .is_ok_and(|it| !it.entry.state.is_final())
    });
    Ok(work)
}

async fn step(
    turn: &Turn<'_>,
    id: &str,
    decide: impl FnOnce(&Cluster, Draft) -> Option<RegistryUpdate>,
) -> ApiResult<bool> {
    turn.commit(|cluster| {
        decide(
            cluster,
            rollout::draft(cluster, cluster.catalog.rollouts.get(id).ok()?),
        )
    })
    .await
}

async fn edit(
    turn: &Turn<'_>,
    id: &str,
    change: impl FnOnce(&Cluster, &mut Draft),
) -> ApiResult<bool> {
    step(turn, id, |cluster, mut draft| {
        change(cluster, &mut draft);
        (!draft.is_unchanged()).then(|| update::of(cluster, draft))
    })
    .await
}

fn skip_removed(cluster: &Cluster, draft: &mut Draft) {
    let removed = cluster
        .catalog
        .waivers
        .keys()
        .filter(|host| cluster.catalog.is_removed(host));
    for host in removed {
        if draft.turn(host).stage == Stage::Waiting && draft.turns.len() < TURNS_PER_STEP_MAX {
            // A host that is not the rollout's is refused.
            draft.skip(host).ok();
        }
    }
}
