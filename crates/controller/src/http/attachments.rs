//! Where a disk's guest plugs in.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{Attachment, Disk};
use tidewater_ownership::{Change, DiskName, HostName};
use utoipa_axum::routes;

use super::reply::{REPORT_PATIENCE, Reply, Routes, Shared};
use crate::controller::Caller;
use crate::failure::Failure;
use crate::view::Cluster;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(attach_disk, detach_disk))
}

/// Has a host keep a vhost-user-blk socket that follows the disk, and waits for it.
#[utoipa::path(put, path = "/v1/disks/{disk}/attachments/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path)), responses((status = OK, body = Attachment)))]
async fn attach_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
) -> Reply<Attachment> {
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        cluster.expect_up(&host)?;
        let (edit, attach) =
            (cluster.edit().expect(&host, Some(entry)), Change::Attach(host.clone()));
        Ok((cluster.revise_within(edit, cluster.record(&disk)?, &[attach], None)?, ()))
    });
    decision.await?;
    let socket = |cluster: &Cluster| cluster.presence(&host)?.sockets.get(&disk).cloned();
    controller.briefly(REPORT_PATIENCE, |cluster| socket(cluster).is_some()).await;
    controller.read(|cluster| {
        let socket = socket(cluster)
            .ok_or_else(|| Failure::unavailable(format!("{host} has yet to make the socket")))?
            .map_err(|why| {
                Failure::conflict(format!("{host} {why}. It keeps trying; check its --vhost-dir"))
            })?;
        let nbd_export = format!("follow/{disk}@{}", cluster.record(&disk)?.continuity());
        let nbd_address = cluster.host_entry(&host)?.registration.nbd_address.clone();
        let nbd_uri = format!("nbd://{nbd_address}/{nbd_export}");
        let (disk, host, nbd_tls) = (disk.clone(), host.clone(), controller.security.is_tls());
        Ok(Json(Attachment { disk, host, socket, nbd_uri, nbd_address, nbd_export, nbd_tls }))
    })
}

/// Removes a host's socket for the disk. Refused while a guest there uses the disk.
#[utoipa::path(delete, path = "/v1/disks/{disk}/attachments/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path)), responses((status = OK, body = Disk)))]
async fn detach_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    // A guest that has only just come, or just left, is in no report yet.
    let is_vacant = |cluster: &Cluster| {
        let presence = cluster.presence(&host).filter(|_| cluster.is_up(&host));
        presence.is_none_or(|it| it.measured_since(asked_at) && !it.guests.contains_key(&disk))
    };
    if !controller.briefly(REPORT_PATIENCE, is_vacant).await {
        return Err(Failure::conflict(format!(
            "a guest on {host} is using {disk}, or may be reconnecting. Stop or migrate it first"
        )));
    }
    let detach = [Change::Detach(host.clone())];
    controller.decide(&caller, |it| Ok((it.revise(it.record(&disk)?, &detach)?, ()))).await?;
    controller.read(|cluster| Ok(Json(cluster.disk(cluster.record(&disk)?))))
}
