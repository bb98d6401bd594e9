//! Overrules an owner that waits for another host before it serves.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::Disk;
use tidewater_api::agent::HostTask;
use tidewater_ownership::DiskName;
use utoipa_axum::routes;

use super::host_tasks::{HostTaskHandle, HostTaskState};
use crate::cluster::Cluster;
use crate::controller::Caller;
use crate::decide;
use crate::failure::ApiError;
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};
use crate::render;
use crate::restore;
use crate::restore::overrule_wait;

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(force_start_disk))
}

/// Has an owner that waits for another host serve without it. The disk may then lack flushed writes
/// which only that host holds. If so, that host's copy is kept when it returns.
#[utoipa::path(post, path = "/v1/disks/{disk}/force-start", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn force_start_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let refuse = |why: &str| ApiError::conflict(format!("cannot force {disk} to start: {why}"));
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        if decide::owner_wait(cluster, record).is_none() {
            return Err(refuse(
                "its owner is not waiting for another host. `tidewater alerts` says what else may \
                 be wrong",
            ));
        }
        // The operator accepts the loss of writes that are out of reach. These are not.
        if let Some((claimant, epoch)) = restore::later_claim(cluster, record) {
            return Err(refuse(&format!(
                "{claimant} has reported a copy that won epoch {epoch}, and the owner {} has only \
                 epoch {}, so flushed writes would be lost. To confirm that claim, run `tidewater \
                 registry new-generation`. To reject it, stop or revoke {claimant}, and run \
                 `tidewater host remove {claimant}`",
                record.owner.host, record.epoch
            )));
        }
        // The registry itself holds an owner back after a restore. Any other wait is the agent's.
        let edit = match restore::wait_after_restore(cluster, record) {
            Some(_) => overrule_wait(cluster, record),
            None => cluster.new_update(),
        };
        Ok((
            edit,
            (
                record.owner.clone(),
                cluster.reported_wait(record).is_some(),
            ),
        ))
    });
    let (owner, is_agent_waiting) = decision.await?;
    if is_agent_waiting {
        let host_task =
            HostTaskHandle::new(&controller, &owner.host, HostTask::ForceStart(owner.copy))
                .ok_or_else(|| refuse("its owner is busy with too many others. Try again later"))?;
        let outcome = controller.until(|cluster| match host_task.state(cluster) {
            HostTaskState::Done(outcome) => Some(outcome.map_err(|why| refuse(&why))),
            HostTaskState::Running if cluster.is_up(&owner.host) => None,
            HostTaskState::Running | HostTaskState::Forgotten => Some(Err(ApiError::unavailable(
                format!("{} did not answer", owner.host),
            ))),
        });
        outcome.await?;
    }
    tracing::warn!(%disk, owner = %owner.host, "an operator has overruled an owner's wait");
    let is_serving = |cluster: &Cluster| {
        cluster
            .record(&disk)
            .is_ok_and(|record| cluster.is_serving(record))
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_serving).await;
    controller
        .read_current(|cluster| Ok(render::disk(cluster, cluster.record(&disk)?)))
        .await
        .map(Json)
}
