//! The calls that order the failover of a host, and show how it stands.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::Failover;
use tidewater_ownership::HostName;
use tidewater_policy::{checks, failover, views};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(start_failover, show_failover))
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
    let decision = controller.decide(&caller, |cluster| {
        checks::expect_host(cluster, &host)?;
        Ok((failover::order(cluster, &host, false)?, ()))
    });
    decision.await?;
    controller.read(|cluster| views::failover(cluster, &host).map(Json))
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
