//! Shows the slowest disks, and what limits the moves.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::{Query, State};
use tidewater_api::{BottleneckKind, Top, TopFilter};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_policy::disks::load;
use tidewater_policy::facts::bottleneck::{self, bottleneck};
use tidewater_policy::facts::moves;
use tidewater_policy::moves::show_move;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};

const LIMIT: usize = 20;
const LIMIT_MAX: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(top))
}

/// The disks whose guests wait longest or ask most, what they wait for, and what limits the moves.
#[utoipa::path(get, path = "/v1/top", tag = "disks", params(TopFilter), responses((status = OK, body = Top)))]
async fn top(State(controller): Shared, Query(filter): Query<TopFilter>) -> Reply<Top> {
    controller
        .read_current(|cluster| show(cluster, &filter))
        .await
        .map(Json)
}

fn show(cluster: &Cluster, filter: &TopFilter) -> ApiResult<Top> {
    let (limit, host) = (filter.limit.unwrap_or(LIMIT), filter.host.as_ref());
    if !(1..=LIMIT_MAX).contains(&limit) {
        return Err(ApiError::invalid(format!(
            "the limit must be from 1 to {LIMIT_MAX}"
        )));
    }
    host.map(|host| cluster.host_entry(host)).transpose()?;
    let is_chosen = |name| host.is_none_or(|host| host == name);
    let busiest = load::busiest(cluster, filter.by.unwrap_or_default(), limit, host);
    let hosts = cluster.catalog.hosts.keys().filter(|it| is_chosen(*it));

    let jobs = cluster.moves_under_way();
    let jobs =
        jobs.filter(|(record, job)| is_chosen(&record.owner.host) || is_chosen(&job.to.host));
    let mut jobs = Vec::from_iter(jobs.map(|(record, job)| {
        let left = moves::bytes_remaining(cluster, record, job);
        (job.id, bottleneck(cluster, record, job), left)
    }));
    jobs.sort_by_key(|(id, found, left)| {
        let is_queued = (found.as_ref()).is_some_and(|it| it.kind == BottleneckKind::Turn);
        (is_queued, Reverse(*left), *id)
    });
    let first = (jobs.iter().take(limit)).filter_map(|(id, ..)| cluster.catalog.moves.get(id));
    Ok(Top {
        busy_disks: busiest.count,
        requests_per_second: busiest.requests_per_second,
        bytes_per_second: busiest.bytes_per_second,
        unheard_hosts: hosts.filter(|it| load::is_unheard(cluster, it)).count() as u64,
        disks: busiest.first,
        active_moves: jobs.len() as u64,
        moves: first.map(|entry| show_move(cluster, entry)).collect(),
        limited_by: bottleneck::shared(
            jobs.into_iter()
                .filter_map(|(_, it, left)| Some((it?, left))),
        ),
    })
}
