//! Rebalancing. [`tidewater_schedule::rebalance`] chooses the moves, and each is stored as an intent of the lowest
//! precedence. A rebalancing is no more than those intents, so the reconciler does the rest.

pub mod view;

use tidewater_cluster::store::{Intent, Producer, Put};
use tidewater_cluster::{ApiError, ApiResult, Cluster};

use crate::changes::new_evacuation_id;
use crate::schedule::Survey;

/// The moves that would balance the fleet now.
#[derive(Debug)]
pub struct Plan {
    pub id: String,
    survey: Survey,
    chosen: tidewater_schedule::Rebalancing,
}

impl Plan {
    /// Surveys the cluster, and chooses the moves.
    pub fn make(cluster: &Cluster) -> Self {
        let survey = Survey::take(cluster, &Default::default(), &Default::default());
        let chosen = tidewater_schedule::rebalance(survey.fleet.clone(), &survey);
        Self {
            id: new_evacuation_id(),
            survey,
            chosen,
        }
    }

    pub fn puts(&self) -> impl Iterator<Item = Put> {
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
pub fn running<'a>(
    cluster: &Cluster<'a>,
) -> impl Iterator<Item = (&'a String, &'a Intent)> + use<'a> {
    cluster
        .catalog
        .intents
        .active()
        .filter_map(|intent| match &intent.producer {
            Producer::Rebalance(id) => Some((id, &intent.value)),
            _ => None,
        })
}

pub fn running_id(cluster: &Cluster) -> Option<String> {
    running(cluster).next().map(|(id, _)| id.clone())
}

pub fn expect_no_rollout(cluster: &Cluster) -> ApiResult<()> {
    let mut all = cluster.catalog.intents.active();
    all.find(|it| matches!(it.producer, Producer::Rollout(_))).map_or(Ok(()), |it| {
        Err(ApiError::conflict(format!(
            "{} needs the free space, and leaves the fleet in balance by itself. Wait for it, or cancel it",
            it.value
        )))
    })
}
