//! Ends a disk's wait with a copy that an operator has chosen.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use bytes::Bytes;
use tidewater_api::{Disk, ForceStart};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, DiskRecord, HostName};
use tidewater_policy::facts::units;
use tidewater_policy::roll_call::{self, Absentees};
use tidewater_policy::{disks, views};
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
        let update = forced_start(cluster, record, host)?;
        match disks::why_start_tears(cluster, record, host).filter(|_| !request.own_point) {
            Some(why) => {
                let recovery = units::vm_recovery_command(cluster, record);
                let recovery = recovery.map(|it| format!("`{it}` makes new disks from one instant. "));
                Err(ApiError::conflict(format!(
                    "cannot force {disk} to start: {why}. {}To start it all the same, add --own-point",
                    recovery.unwrap_or_default()
                )))
            }
            None => Ok((update, ())),
        }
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

/// Decides the update that makes the copy on `host` the owner of a waiting disk.
fn forced_start(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    host: &HostName,
) -> ApiResult<RegistryUpdate> {
    let disk = &record.name;
    let refuse = |why: &str| ApiError::conflict(format!("cannot force {disk} to start: {why}"));
    let open = cluster.fleet.roll_calls.open.get(&record.id);
    let Some(open) = open.filter(|open| open.waiting.is_some()) else {
        return Err(refuse(
            "it is not waiting. `tidewater alerts` says what else may be wrong",
        ));
    };
    if open.question.record != record.version {
        return Err(ApiError::unavailable(format!("{disk} has just changed")));
    }
    let absentees = Absentees::of(cluster);
    let note = format!("an operator has started {disk} from the copy on {host}");
    let update = roll_call::hold(cluster, record, &absentees, open.since, |call| {
        let mut candidates = record.candidates(call).into_iter();
        let chosen = candidates.find(|answer| answer.location.host == *host && cluster.is_up(host));
        let next = record.force_start(chosen?, call);
        let update = cluster.new_update().note(note);
        Some(roll_call::store_settlement(
            cluster, update, record, next, call,
        ))
    });
    update.ok_or_else(|| {
        refuse(&format!(
            "{host} has offered no copy that can serve. `tidewater disk show {disk}` lists the \
             candidates for --use"
        ))
    })
}
