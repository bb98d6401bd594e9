//! The calls that take disks back to a snapshot.

use axum::extract::State;
use axum::{Extension, Json};
use tidewater_api::{AbandonRevert, NamedSnapshot};
use tidewater_cluster::{ApiError, Cluster};
use tidewater_policy::{checks, reverts};
use utoipa_axum::routes;

use super::in_use;
use super::snapshots::STANDBY_TIMEOUT;
use crate::controller::Caller;
use crate::http::reply::{Reply, Routes, Shared};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(revert_to_snapshot))
        .routes(routes!(abandon_revert))
}

/// Takes a disk, or all the disks of a VM, back to a snapshot, and answers once that is done. It is refused while a guest uses
/// one. The revert goes on if the request is given up, and no guest can start until it has ended. The answer waits for up to
/// ten seconds until the standbys have it too.
#[utoipa::path(post, path = "/v1/snapshots/revert", tag = "snapshots", responses((status = OK)))]
async fn revert_to_snapshot(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<NamedSnapshot>,
) -> Reply<()> {
    controller.await_hosts().await;
    let disks = (controller.read_current(|it| checks::records_of(it, &request.of))).await?;
    let disks = Vec::from_iter(disks.into_iter().map(|it| it.name));
    let counted = in_use::await_counts(&controller, &disks, "").await;
    // The owner hears that a client has closed its connection a moment after that client's host.
    let has_no_writer = |cluster: &Cluster| {
        let mut records = disks.iter().filter_map(|it| cluster.catalog.named(it));
        records.all(|it| {
            reverts::plain_writer(cluster, it).is_none()
                || in_use::guest_host(cluster, &it.name).is_some()
        })
    };
    (controller.wait_at_most(in_use::DISCONNECT_TIMEOUT, has_no_writer)).await;
    // If another try of this request has given the order, the decision returns that.
    let ordered = controller.decide(&caller, |cluster| {
        counted.clone()?;
        for record in checks::records_of(cluster, &request.of)? {
            if let Some(host) = in_use::guest_host(cluster, &record.name) {
                return Err(ApiError::conflict(format!(
                    "cannot revert {}: a guest on {host} is using it, or may be reconnecting. Stop that first",
                    record.name
                )));
            }
        }
        reverts::order(cluster, &request)
    });
    let ordered = ordered.await?;
    controller.catch_up().await?;
    (controller.until(|it| reverts::outcome(it, &ordered))).await?;
    let is_everywhere = |cluster: &Cluster| reverts::has_reached_standbys(cluster, &ordered);
    controller
        .wait_at_most(STANDBY_TIMEOUT, is_everywhere)
        .await;
    Ok(Json(()))
}

/// Gives up the unfinished reverts of a disk or a VM. Guests can then use the disks, which may be half reverted.
#[utoipa::path(post, path = "/v1/snapshots/revert/abandon", tag = "snapshots", responses((status = OK)))]
async fn abandon_revert(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<AbandonRevert>,
) -> Reply<()> {
    controller.await_hosts().await;
    let abandon = |cluster: &Cluster| Ok((reverts::abandon(cluster, &request.of)?, ()));
    controller.decide(&caller, abandon).await.map(Json)
}
