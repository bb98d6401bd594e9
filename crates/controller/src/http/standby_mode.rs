//! The call that exchanges a disk's standby for one of the other mode.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{AddStandby, Disk};
use tidewater_cluster::ApiError;
use tidewater_ownership::{Change, DiskName, Mode};
use tidewater_planner::Purpose;
use tidewater_policy::{standbys, views};
use utoipa_axum::routes;

use super::destination;
use super::openstack::revise_despite_move;
use super::reply::{Reply, Routes, Shared};
use crate::controller::Caller;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(set_standby_mode))
}

/// If the standby has the other mode, removes it and starts to seed a new one. A refusal leaves the old one in place.
#[utoipa::path(put, path = "/v1/disks/{disk}/standby", tag = "standbys", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn set_standby_mode(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(AddStandby { to, sync }): Json<AddStandby>,
) -> Reply<Disk> {
    destination::await_sizes(&controller, &disk, to.as_ref()).await;
    let mode = if sync { Mode::Sync } else { Mode::Async };
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        if (record.standby.as_ref()).is_some_and(|standby| standby.mode == mode) {
            return Ok((cluster.new_update(), ()));
        }
        let update = revise_despite_move(cluster, &caller, record, |record| {
            let without = (record.apply(&Change::RemoveStandby, 0))
                .map_err(|why| ApiError::conflict(format!("cannot change disk {disk}: {why}")))?;
            let host =
                destination::choose(cluster, &without.record, to.as_ref(), Purpose::Standby)?;
            let mut changes = vec![Change::RemoveStandby];
            changes.extend(
                (!record.protected_with.is_empty()).then_some(Change::ProtectWith(Vec::new())),
            );
            changes.extend(standbys::await_removed_standby(cluster, record));
            changes.extend(standbys::standby_changes(&without.record, &host, mode)?);
            Ok(changes)
        });
        Ok((update?, ()))
    });
    decision.await?;
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}
