//! The calls that order the failover of a host or a rack, and show how it stands.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{AcceptLoss, Failover, FailoverQuery};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::failover::Terms;
use tidewater_policy::{checks, failover, views};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::{Caller, Controller};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(start_failover, show_failover))
        .routes(routes!(accept_loss))
        .routes(routes!(plan_failover))
        .routes(routes!(start_rack_failover))
        .routes(routes!(accept_rack_loss))
        .routes(routes!(plan_rack_failover))
}

/// Orders that every disk of the host which can be promoted without loss is promoted, a VM's disks all
/// or none, and that their guests on the host are fenced. The order is stored, and outlives its controller.
#[utoipa::path(post, path = "/v1/failovers/{host}", tag = "standbys", params(("host" = String, Path)),
    responses((status = OK, body = Failover)))]
async fn start_failover(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Failover> {
    order(&controller, &caller, Scope::Host(host), Terms::Lossless)
        .await
        .map(only)
}

/// Like a plain failover, but a standby that may lack flushed writes takes over too, under its disk's own name, once the host
/// is down. Its old copy is kept. Nothing stops a host that is only cut off, so power it off first.
#[utoipa::path(post, path = "/v1/failovers/{host}/accept-loss", tag = "standbys", params(("host" = String, Path)),
    request_body = AcceptLoss, responses((status = OK, body = Failover)))]
async fn accept_loss(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Json(request): Json<AcceptLoss>,
) -> Reply<Failover> {
    let terms = Terms::Losing(request.loss_seconds);
    order(&controller, &caller, Scope::Host(host), terms)
        .await
        .map(only)
}

/// What a failover of the host would do now, and what each disk would lose. If the host has only just fallen silent, this takes
/// a few seconds.
#[utoipa::path(get, path = "/v1/failovers/{host}/plan", tag = "standbys", params(("host" = String, Path), FailoverQuery),
    responses((status = OK, body = Failover)))]
async fn plan_failover(
    State(controller): Shared,
    Path(host): Path<HostName>,
    Query(query): Query<FailoverQuery>,
) -> Reply<Failover> {
    plan(&controller, Scope::Host(host), query).await.map(only)
}

/// Orders the failover of all the rack's hosts at once, and returns that of each. A VM that has disks on several of them is decided
/// as a whole, and no standby in the rack takes over.
#[utoipa::path(post, path = "/v1/racks/{rack}/failover", tag = "standbys", params(("rack" = String, Path)),
    responses((status = OK, body = [Failover])))]
async fn start_rack_failover(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(rack): Path<String>,
) -> Reply<Vec<Failover>> {
    order(&controller, &caller, Scope::Rack(rack), Terms::Lossless).await
}

/// Like the rack's plain failover, but accepts a loss as for one host.
#[utoipa::path(post, path = "/v1/racks/{rack}/failover/accept-loss", tag = "standbys", params(("rack" = String, Path)),
    request_body = AcceptLoss, responses((status = OK, body = [Failover])))]
async fn accept_rack_loss(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(rack): Path<String>,
    Json(request): Json<AcceptLoss>,
) -> Reply<Vec<Failover>> {
    let terms = Terms::Losing(request.loss_seconds);
    order(&controller, &caller, Scope::Rack(rack), terms).await
}

/// What a failover of the rack would do now, for each of its hosts.
#[utoipa::path(get, path = "/v1/racks/{rack}/failover/plan", tag = "standbys", params(("rack" = String, Path), FailoverQuery),
    responses((status = OK, body = [Failover])))]
async fn plan_rack_failover(
    State(controller): Shared,
    Path(rack): Path<String>,
    Query(query): Query<FailoverQuery>,
) -> Reply<Vec<Failover>> {
    plan(&controller, Scope::Rack(rack), query).await
}

/// What a request gives up.
enum Scope {
    Host(HostName),
    Rack(String),
}

impl Scope {
    fn hosts(&self, cluster: &Cluster) -> ApiResult<Vec<HostName>> {
        match self {
            Self::Host(host) => checks::expect_host(cluster, host).map(|()| vec![host.clone()]),
            Self::Rack(rack) => {
                checks::expect_rack(cluster, rack)?;
                let hosts = Vec::from_iter(cluster.catalog.index.hosts.in_rack(rack).cloned());
                failover::expect_few_enough(&hosts).map(|()| hosts)
            }
        }
    }
}

fn only(Json(mut all): Json<Vec<Failover>>) -> Json<Failover> {
    Json(all.remove(0))
}

async fn order(
    controller: &Controller,
    caller: &Caller,
    scope: Scope,
    terms: Terms,
) -> Reply<Vec<Failover>> {
    let decision = controller.decide(caller, |cluster| {
        Ok((failover::order(cluster, &scope.hosts(cluster)?, terms)?, ()))
    });
    decision.await?;
    controller.read(|cluster| {
        let hosts = scope.hosts(cluster).map_err(ApiError::unavailable)?;
        let ordered = hosts
            .iter()
            .filter_map(|host| views::failover(cluster, host).ok());
        let ordered = Some(Vec::from_iter(ordered)).filter(|it| !it.is_empty());
        ordered
            .map(Json)
            .ok_or_else(|| ApiError::unavailable("the registry has forgotten the failover"))
    })
}

async fn plan(controller: &Controller, scope: Scope, query: FailoverQuery) -> Reply<Vec<Failover>> {
    let asked = controller.read_current(|it| Ok((scope.hosts(it)?, it.now)));
    let (hosts, asked_at) = asked.await?;
    let terms = query.loss_seconds.map_or(Terms::Lossless, Terms::Losing);
    let plan = controller.until(|cluster| {
        failover::is_foreseeable(cluster, &hosts, terms, asked_at)
            .then(|| views::failover_plan(cluster, &hosts, terms, asked_at))
    });
    Ok(Json(plan.await))
}

/// The host's latest failover. Once it has ended, it lists the disks that still depend on the host.
#[utoipa::path(get, path = "/v1/failovers/{host}", tag = "standbys", params(("host" = String, Path)),
    responses((status = OK, body = Failover)))]
async fn show_failover(State(controller): Shared, Path(host): Path<HostName>) -> Reply<Failover> {
    // The reasons for refusals come from the hosts' reports, which a new leader has yet to receive.
    if controller.read(|cluster| {
        (cluster.catalog.failovers.get(&host)).is_some_and(|entry| {
            !entry.is_active() && !cluster.fleet.failovers.has_seen(&host, entry.id)
        })
    }) {
        controller.await_hosts().await;
    }
    controller
        .read_current(|cluster| views::failover(cluster, &host).map(Json))
        .await
}
