//! Gives a disk its name back, after another disk has claimed that name too.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::Disk;
use tidewater_cluster::{ApiError, own_name};
use tidewater_ownership::DiskName;
use tidewater_policy::{disks, roll_call, views};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(restore_name))
}

/// Gives a disk that is listed as `NAME.ID` the name `NAME` again. Refused while another disk has that name. If a later
/// disk may have had it, the certificates of that name's guests are revoked.
#[utoipa::path(post, path = "/v1/disks/{disk}/restore-name", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn restore_name(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let name = own_name(cluster, record).ok_or_else(|| {
            ApiError::conflict(format!(
                "{disk} has its own name. This command is for a disk that is listed as NAME.ID"
            ))
        })?;
        if cluster.catalog.names.contains_key(&name) {
            return Err(ApiError::conflict(format!(
                "another disk is called {name}. Delete that one first, or go on using this one as {disk}"
            )));
        }
        let mut renamed = record.value.clone();
        renamed.name = name.clone();
        let update = disks::revoke_successors(cluster, cluster.new_update(), record, &name);
        let update = roll_call::rename(cluster, update, record, name);
        Ok((update, views::disk(cluster, &renamed)))
    });
    let disk = decision.await?;
    // A revocation's time is rounded up, and must cover nothing that is issued after the answer.
    if controller.security.is_tls() {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    Ok(Json(disk))
}
