//! Sets the limits on a disk's I/O, and fetches the statistics of it.
//!
//! Statistics are asked of the owner's host when somebody wants them. If they were in the hosts'
//! reports, every disk that is merely read would be in every report.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::agent::HostTask;
use tidewater_api::{Disk, DiskStats, LimitDisk};
use tidewater_ownership::{Change, DiskName};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::disks;
use crate::failure::ApiError;
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(limit_disk))
        .routes(routes!(disk_stats))
}

/// Changes the limits on a disk's I/O. They apply to running guests as soon as the owner hears of
/// them, and stay with the disk wherever it goes.
#[utoipa::path(post, path = "/v1/disks/{disk}/limits", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn limit_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<LimitDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let change = Change::SetIoLimits(request.applied_to(record.io_limits));
        Ok((disks::revise(cluster, record, &[change])?, ()))
    });
    decision.await?;
    controller.read(|cluster| Ok(Json(disks::disk(cluster, cluster.record(&disk)?))))
}

/// The counters of the requests that the disk's owner has served. They start again at zero when the
/// disk moves, and when its agent restarts.
#[utoipa::path(get, path = "/v1/disks/{disk}/stats", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = DiskStats)))]
async fn disk_stats(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<DiskStats> {
    controller.await_hosts().await;
    let owner = controller.read_current(|cluster| Ok(cluster.record(&disk)?.owner.clone()));
    let owner = owner.await?;
    let host = &owner.host;
    let refuse =
        |why: &str| ApiError::conflict(format!("{host} has no statistics of {disk}: {why}"));
    let host_task = HostTaskHandle::new(&controller, host, HostTask::IoStats(owner.copy))
        .ok_or_else(|| ApiError::unavailable(format!("{host} is busy with too many requests")))?;
    let outcome = controller.until(|cluster| match host_task.state(cluster) {
        HostTaskState::Done(outcome) => Some(outcome.map_err(|why| refuse(&why))),
        HostTaskState::Running if cluster.is_up(host) => None,
        HostTaskState::Running => Some(Err(refuse("it is down"))),
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    let io_stats = outcome.await?.io_stats;
    let io = *io_stats.ok_or_else(|| refuse("it answered without them"))?;
    Ok(Json(DiskStats {
        disk,
        owner: host.clone(),
        io,
    }))
}
