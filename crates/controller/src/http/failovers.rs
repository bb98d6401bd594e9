//! The calls that order the failover of a host, and show how it stands.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{AcceptLoss, Failover, FailoverQuery};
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
    order(&controller, &caller, &host, Terms::Lossless).await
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
    order(
        &controller,
        &caller,
        &host,
        Terms::Losing(request.loss_seconds),
    )
    .await
}

async fn order(
    controller: &Controller,
    caller: &Caller,
    host: &HostName,
    terms: Terms,
) -> Reply<Failover> {
    let decision = controller.decide(caller, |cluster| {
        checks::expect_host(cluster, host)?;
        Ok((failover::order(cluster, host, terms)?, ()))
    });
    decision.await?;
    controller.read(|cluster| views::failover(cluster, host).map(Json))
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
    let asked_at = controller.read_current(|it| checks::expect_host(it, &host).map(|()| it.now));
    let asked_at = asked_at.await?;
    let terms = query.loss_seconds.map_or(Terms::Lossless, Terms::Losing);
    let plan = controller.until(|cluster| {
        failover::is_foreseeable(cluster, &host, asked_at)
            .then(|| views::failover_plan(cluster, &host, terms, asked_at))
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
