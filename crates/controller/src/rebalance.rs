//! Starts, shows and cancels the rebalancings that [`tidewater_policy::rebalance`] plans.

use std::sync::Arc;

use tidewater_api::{EvacuationState, Rebalancing};
use tidewater_cluster::store::{Producer, Wish};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_policy::intents;
use tidewater_policy::rebalance::{Plan, expect_no_rollout, running, running_id, view};
use tokio::task::spawn_blocking;

use crate::controller::{Caller, Controller};
use crate::reconciler::planning;

/// Makes a plan on a thread of its own, since a large fleet's takes long.
async fn make_plan(controller: &Arc<Controller>) -> ApiResult<Plan> {
    let controller = Arc::clone(controller);
    let made = spawn_blocking(move || controller.read(Plan::make));
    made.await.map_err(ApiError::unavailable)
}

/// Starts a rebalancing, or only plans one. If one is running, this shows it instead.
pub(crate) async fn start(
    controller: &Arc<Controller>,
    caller: &Caller,
    is_dry_run: bool,
) -> ApiResult<Rebalancing> {
    // Two plans that were made at once would both count on the same room.
    let _guard = controller.rebalancing.lock().await;
    let earlier = controller.read_current(|cluster| {
        let id = running_id(cluster);
        if id.is_none() {
            expect_no_rollout(cluster)?;
        }
        Ok(id)
    });
    if let Some(id) = earlier.await? {
        return show(controller, &id).await;
    }
    let plan = make_plan(controller).await?;
    let planned = controller.scan(|cluster| view::planned(cluster, &plan));
    if is_dry_run {
        return Ok(planned);
    }
    let id = controller
        .once(caller, store(controller, caller, &plan))
        .await?;
    let stored = match id {
        Some(id) => show(controller, &id).await?,
        None => Rebalancing {
            state: EvacuationState::Completed,
            ..view::empty(&plan.id)
        },
    };
    Ok(Rebalancing {
        hosts: planned.hosts,
        misplaced: planned.misplaced,
        ..stored
    })
}

/// Stores the plan's intents, and returns its id if it has any. Each move is of use by itself, so no harm is done if a
/// crash leaves only some.
async fn store(controller: &Controller, caller: &Caller, plan: &Plan) -> ApiResult<Option<String>> {
    let (puts, mut updates) = (Vec::from_iter(plan.puts()), Vec::new());
    controller.scan(|cluster| {
        updates.extend(puts.iter().map(|put| {
            let intent = intents::new_intent(
                cluster,
                Wish::Put(put.clone()),
                Producer::Rebalance(plan.id.clone()),
            );
            intents::store(cluster, cluster.new_update(), &intent)
        }));
    });
    controller.commit_all(updates, &caller.name).await?;
    planning::act_now(controller).await?;
    Ok(puts.first().map(|_| plan.id.clone()))
}

pub(crate) async fn show(controller: &Controller, id: &str) -> ApiResult<Rebalancing> {
    controller
        .read_moves(None, |cluster| view::stored(cluster, id))
        .await
}

/// Cancels the rebalancing that is running, and returns its id.
pub(crate) async fn cancel(controller: &Controller, caller: &Caller) -> ApiResult<String> {
    let _guard = controller.rebalancing.lock().await;
    let id = controller
        .read(running_id)
        .ok_or_else(|| ApiError::conflict("no rebalancing is running"))?;
    // An update conflicts only if its intent has just ended by itself, or if this controller's catalog is behind.
    while controller
        .read_current(|cluster| Ok(running_id(cluster).is_some()))
        .await?
    {
        let updates = controller.read(|cluster| {
            let ended = running(cluster)
                .map(|(_, it)| intents::ended(cluster, it, EvacuationState::Cancelled));
            ended
                .map(|it| intents::store(cluster, cluster.new_update(), &it))
                .collect()
        });
        controller.commit_all(updates, &caller.name).await?;
    }
    planning::act_now(controller).await?;
    Ok(id)
}
