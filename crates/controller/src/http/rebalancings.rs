//! The calls that start, show and cancel a rebalancing.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{Rebalancing, StartRebalancing};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::Caller;
use crate::rebalance;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(start_rebalancing, cancel_rebalancing))
        .routes(routes!(show_rebalancing))
}

/// Moves few VMs and standbys, so that broken rules are mended and the hosts are about equally full. The moves are
/// stored, and give way to every other order. If a rebalancing is running already, the answer is that one.
#[utoipa::path(post, path = "/v1/rebalancings", tag = "evacuations", responses((status = OK, body = Rebalancing)))]
async fn start_rebalancing(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<StartRebalancing>,
) -> Reply<Rebalancing> {
    controller.await_hosts().await;
    controller.await_libvirt().await;
    rebalance::start(&controller, &caller, request.dry_run)
        .await
        .map(Json)
}

/// One rebalancing.
#[utoipa::path(get, path = "/v1/rebalancings/{id}", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Rebalancing)))]
async fn show_rebalancing(State(controller): Shared, Path(id): Path<String>) -> Reply<Rebalancing> {
    controller.await_figures().await;
    rebalance::show(&controller, &id).await.map(Json)
}

/// Ends the rebalancing that is running. What has moved stays where it is.
#[utoipa::path(delete, path = "/v1/rebalancings", tag = "evacuations", responses((status = OK, body = Rebalancing)))]
async fn cancel_rebalancing(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
) -> Reply<Rebalancing> {
    let id = controller
        .once(&caller, rebalance::cancel(&controller, &caller))
        .await?;
    rebalance::show(&controller, &id).await.map(Json)
}
