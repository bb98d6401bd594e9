//! Ends a disk's wait with a copy that an operator has chosen.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use bytes::Bytes;
use tidewater_api::{Disk, ForceStart};
use tidewater_cluster::{ApiError, Cluster};
use tidewater_ownership::DiskName;
use tidewater_policy::{failover, views};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(force_start_disk))
}

/// Has a waiting disk served from its owner's copy, or from another of its candidates. The disk may
/// then lack flushed writes. Every copy that may hold those is kept, also if it turns up later.
/// Refused, without `own_point`, if the disk might then not fit the others of its protected VM.
#[utoipa::path(post, path = "/v1/disks/{disk}/force-start", tag = "disks", params(("disk" = String, Path)),
    request_body = ForceStart, responses((status = OK, body = Disk)))]
async fn force_start_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    body: Bytes,
) -> Reply<Disk> {
    let request = match &body[..] {
        [] => ForceStart::default(),
        json => serde_json::from_slice(json).map_err(ApiError::invalid)?,
    };
    controller.await_hosts().await;
    controller.await_roll_call(&disk).await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let host = request.host.as_ref().unwrap_or(&record.owner.host);
        let update = failover::force_start(cluster, record, host, request.own_point)?;
        Ok((update, ()))
    });
    decision.await?;
    let is_serving = |cluster: &Cluster| {
        let record = cluster.record(&disk);
        record.is_ok_and(|record| {
            cluster.is_serving(record)
                && record.approved.is_none()
                && cluster.waiting(record).is_none()
        })
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_serving).await;
    controller
        .read_current(|cluster| Ok(views::disk(cluster, cluster.record(&disk)?)))
        .await
        .map(Json)
}
