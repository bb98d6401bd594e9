//! Cordons or retires one of a host's drives.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{CordonDrive, Host, RetireDrive};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster, find_drive, reported_drives};
use tidewater_ownership::{CopyLocation, DiskRecord, DriveId, HostName, Role};
use tidewater_policy::{capacity, disks, hosts, views};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(retire_drive))
        .routes(routes!(cordon_drive))
}

/// Keeps placement from choosing one drive, or lets it do so again.
#[utoipa::path(post, path = "/v1/hosts/{host}/cordon-drive", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn cordon_drive(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Json(request): Json<CordonDrive>,
) -> Reply<Host> {
    let decision = controller.decide(&caller, |cluster| {
        let drive = find_drive(cluster, &host, &request.drive)?;
        if let Some(intent) =
            capacity::emptying(cluster, &host, drive).filter(|_| !request.cordoned)
        {
            return Err(ApiError::conflict(format!(
                "that drive is being emptied. Cancel {intent} first"
            )));
        }
        Ok((
            hosts::cordon_drive(
                cluster,
                cluster.new_update(),
                &host,
                drive,
                request.cordoned,
            )?,
            (),
        ))
    });
    decision.await?;
    let show = |cluster: &Cluster| Ok(views::host(cluster, &host, cluster.host_entry(&host)?));
    controller.read_current(show).await.map(Json)
}

/// Gives up a drive for good. Its copies count as lost, as if it had been emptied, and its host never
/// uses it again. Nothing on it is deleted.
#[utoipa::path(post, path = "/v1/hosts/{host}/retire-drive", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn retire_drive(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Json(request): Json<RetireDrive>,
) -> Reply<Host> {
    controller.await_hosts().await;
    let id = request.drive;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        if entry.drives.retired.contains(&id) {
            return Ok((cluster.new_update(), ()));
        }
        if !entry.drives.in_use.contains_key(&id) {
            return Err(ApiError::not_found(format!(
                "{host} has no drive {id}. `tidewater host drives {host}` lists them"
            )));
        }
        let update = match request.force {
            true => cluster.new_update(),
            false => expect_unneeded(cluster, &host, id)?,
        };
        let mut changed = entry.value.clone();
        changed.drives.retire(id);
        let update = update.replace(&host, Some(entry), &changed);
        Ok((update.note(format!("drive {id} of {host} is retired")), ()))
    });
    decision.await?;
    let show = |cluster: &Cluster| Ok(views::host(cluster, &host, cluster.host_entry(&host)?));
    controller.read_current(show).await.map(Json)
}

/// Fails unless the drive is known to be missing or to have failed, or holds no copy that a disk needs.
/// Returns an empty update, which is held back while that is unknown.
fn expect_unneeded(cluster: &Cluster, host: &HostName, id: DriveId) -> ApiResult<RegistryUpdate> {
    let refuse = |why: String| {
        ApiError::conflict(format!(
            "cannot retire drive {id} of {host}: {why}, or pass --force to give up its copies"
        ))
    };
    if !cluster.is_up(host) {
        return Err(refuse(format!("{host} is down. Start its agent first")));
    }
    let mut drives = reported_drives(cluster, host).iter();
    if !drives.any(|drive| drive.id == Some(id) && drive.problem.is_none()) {
        return Ok(cluster.new_update());
    }
    if capacity::awaits_relocation(cluster, host, id) {
        return Err(refuse(
            "a copy is on its way there from another drive. Empty this drive first".to_owned(),
        ));
    }
    // A copy that is not open may be on any drive.
    let may_be_there = |location: &CopyLocation| {
        let drive = cluster.copy_report(location).and_then(|copy| copy.drive);
        location.host == *host && drive.is_none_or(|drive| drive == id)
    };
    let needs_it = |record: &DiskRecord| {
        record.copies().any(|(location, role)| {
            let is_needed = !matches!(role, Role::Retired | Role::Discarded)
                || record.keep_reason(location.copy).is_some();
            is_needed && may_be_there(location)
        })
    };
    let mut update = cluster.new_update();
    for record in cluster.catalog.on_host(host).filter(|it| !it.deleted) {
        let stale = (record.retired.iter().filter(|it| it.is_expendable())).map(|it| &it.location);
        for at in stale.filter(|at| may_be_there(at) && !cluster.is_missing(at)) {
            update = disks::rely_on(cluster, update, record, &record.owner, at)
                .map_err(|why| refuse(format!("it works, and {why}")))?;
        }
    }
    match cluster.catalog.on_host(host).find(|it| needs_it(it)) {
        Some(record) => Err(refuse(format!(
            "it works, and may hold a copy of {}. Move that away first",
            record.name
        ))),
        None if cluster.has_unsettled_disks(host) => Err(refuse(
            "it works, and its disks have yet to be settled. Wait for that".to_owned(),
        )),
        None => Ok(update),
    }
}
