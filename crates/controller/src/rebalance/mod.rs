//! Rebalancing. [`tidewater_schedule::rebalance`] chooses the moves, and each is stored as an intent of the lowest
//! precedence. A rebalancing is no more than those intents, so the reconciler does the rest.

mod view;

use std::sync::Arc;

use tidewater_api::{EvacuationState, Rebalancing};
use tokio::task::spawn_blocking;

use crate::changes::new_evacuation_id;
use crate::cluster::Cluster;
use crate::controller::{Caller, Controller};
use crate::failure::{ApiError, ApiResult};
use crate::reading::Reader;
use crate::schedule::Survey;
use crate::store::{Intent, Producer, Put, Wish};
use crate::{intents, reconciler};

/// The moves that would balance the fleet now.
struct Plan {
    id: String,
    survey: Survey,
    chosen: tidewater_schedule::Rebalancing,
}

/// Makes a plan on a thread of its own, since a large fleet's takes long.
async fn make_plan(controller: &Arc<Controller>) -> ApiResult<Plan> {
    let controller = Arc::clone(controller);
    let made = spawn_blocking(move || Plan::make(&controller));
    made.await.map_err(ApiError::unavailable)
}

impl Plan {
    /// Surveys the cluster, and chooses the moves.
    fn make(reader: &impl Reader) -> Self {
        let survey = Survey::take(reader, &Default::default(), &Default::default());
        let chosen = tidewater_schedule::rebalance(survey.fleet.clone(), &survey);
        Self {
            id: new_evacuation_id(),
            survey,
            chosen,
        }
    }

    fn puts(&self) -> impl Iterator<Item = Put> {
        self.chosen
            .moves
            .iter()
            .zip(0..)
            .map(|((order, _), rank)| Put {
                group: self.survey.groups[order.slot.group].key.clone(),
                owner: order.slot.is_owner().then(|| self.survey.name(order.to)),
                standby: (!order.slot.is_owner()).then(|| self.survey.name(order.to)),
                disks: Default::default(),
                may_go_elsewhere: false,
                leaves_machine: false,
                rank,
            })
    }
}

/// The intents of rebalancings that have not ended, each with the id of its rebalancing.
fn running<'a>(cluster: &Cluster<'a>) -> impl Iterator<Item = (&'a String, &'a Intent)> + use<'a> {
    cluster
        .catalog
        .intents
        .active()
        .filter_map(|intent| match &intent.producer {
            Producer::Rebalance(id) => Some((id, &intent.value)),
            _ => None,
        })
}

fn running_id(cluster: &Cluster) -> Option<String> {
    running(cluster).next().map(|(id, _)| id.clone())
}

fn expect_no_rollout(cluster: &Cluster) -> ApiResult<()> {
    let mut all = cluster.catalog.intents.active();
    all.find(|it| matches!(it.producer, Producer::Rollout(_))).map_or(Ok(()), |it| {
        Err(ApiError::conflict(format!(
            "{} needs the free space, and leaves the fleet in balance by itself. Wait for it, or cancel it",
            it.value
        )))
    })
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
    let planned = view::planned(controller, &plan);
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
    controller.read_in_slices(&puts, |cluster, puts| {
        updates.extend(puts.iter().map(|put| {
            let intent = crate::intents::new_intent(
                cluster,
                Wish::Put(put.clone()),
                Producer::Rebalance(plan.id.clone()),
            );
            intents::store(cluster, cluster.new_update(), &intent)
        }));
    });
    controller.commit_all(updates, &caller.name).await?;
    reconciler::act_now(controller).await?;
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
    reconciler::act_now(controller).await?;
    Ok(id)
}
