//! Rebalancings as operators see them.

use tidewater_api::{
    EvacuationState, Move, MoveState, RebalancedHost, Rebalancing, RebalancingStep,
};
use tidewater_cluster::store::{MoveEntry, Producer, Put};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_schedule::Reason;

use super::Plan;
use crate::changes::new_move;
use crate::intents;
use crate::moves::show_move;

pub fn empty(id: &str) -> Rebalancing {
    Rebalancing {
        id: id.to_owned(),
        state: EvacuationState::Planned,
        steps: Vec::new(),
        moves: Vec::new(),
        bytes_sent: 0,
        bytes_remaining: 0,
        hosts: Vec::new(),
        misplaced: Vec::new(),
    }
}

fn step(
    cluster: &Cluster,
    put: &Put,
    state: EvacuationState,
    note: Option<String>,
) -> Option<RebalancingStep> {
    let disk = || {
        put.group
            .records(cluster.catalog)
            .next()
            .map(|it| it.name.to_string())
    };
    Some(RebalancingStep {
        name: put
            .group
            .vm()
            .cloned()
            .or_else(disk)
            .unwrap_or_else(|| put.group.to_string()),
        standby: put.owner.is_none(),
        to: put.owner.clone().or(put.standby.clone())?,
        state,
        note,
    })
}

/// What `plan` would do.
pub fn planned(cluster: &Cluster, plan: &Plan) -> Rebalancing {
    let (Plan { survey, chosen, .. }, mut shown) = (plan, empty(&plan.id));
    for (put, (order, reason)) in plan.puts().zip(&chosen.moves) {
        let from = survey.name(survey.fleet.groups[order.slot.group].places[order.slot.place].host);
        let to = survey.name(order.to);
        let note = match reason {
            Reason::BrokenRule => format!("it breaks a rule on {from}"),
            Reason::SharedRack => format!("{from} is in the rack of its owner"),
            Reason::FullHost => format!("{from} is too full"),
            Reason::EmptyHost => format!("{to} is much emptier than {from}"),
        };
        shown
            .steps
            .extend(step(cluster, &put, EvacuationState::Planned, Some(note)));
        for record in put.group.records(cluster.catalog) {
            let bytes_remaining = cluster.bytes_of_data(&record.owner);
            if put.owner.is_some() && record.owner.host != to {
                let job = show_move(
                    cluster,
                    &MoveEntry::new(record, new_move(record, &to), None),
                );
                shown.moves.push(Move {
                    state: MoveState::Queued,
                    bytes_remaining,
                    ..job
                });
            } else if put.owner.is_some() || record.standby.is_none() {
                continue;
            }
            shown.bytes_remaining = shown.bytes_remaining.saturating_add(bytes_remaining);
        }
    }
    let changed = chosen
        .fills
        .iter()
        .enumerate()
        .filter(|(_, [before, after])| before != after);
    shown
        .hosts
        .extend(changed.map(|(host, [before, after])| RebalancedHost {
            name: survey.name(host),
            percent_before: 100.0 * before,
            percent_after: 100.0 * after,
        }));
    shown
        .misplaced
        .extend(chosen.misplaced.iter().map(|slot| survey.subject(*slot)));
    shown
}

/// The rebalancing `id`, as far as its intents have got.
pub fn stored(cluster: &Cluster, id: &str) -> ApiResult<Rebalancing> {
    let (catalog, producer, mut shown) = (
        cluster.catalog,
        Producer::Rebalance(id.to_owned()),
        empty(id),
    );
    let mut all = Vec::from_iter(
        catalog
            .intents
            .of_producer(&producer)
            .filter_map(|it| Some((it, it.put()?))),
    );
    all.sort_by_key(|(_, put)| put.rank);
    for (intent, put) in all {
        let progress = intents::progress(cluster, intent);
        let sent = progress
            .bytes_sent
            .saturating_add(progress.bytes_seeded.unwrap_or(0));
        shown.bytes_sent = shown.bytes_sent.saturating_add(sent);
        let left = progress.bytes_remaining * u64::from(intent.is_active());
        shown.bytes_remaining = shown.bytes_remaining.saturating_add(left);
        let note = intent
            .error
            .clone()
            .or(progress.blocked.into_iter().next().map(|it| it.reason));
        shown.steps.extend(step(cluster, put, intent.state, note));
        let moves = put
            .group
            .records(catalog)
            .filter_map(|it| catalog.latest_move(&intent.id, it.id));
        shown.moves.extend(moves.map(|it| show_move(cluster, it)));
    }
    let states = [
        EvacuationState::Running,
        EvacuationState::Cancelled,
        EvacuationState::Failed,
        EvacuationState::Completed,
    ];
    let state = states
        .into_iter()
        .find(|state| shown.steps.iter().any(|it| it.state == *state));
    shown.state =
        state.ok_or_else(|| ApiError::not_found(format!("there is no rebalancing {id}")))?;
    Ok(shown)
}
