//! The calls that off-site backups need beside those on backups.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{ArchiveId, BeginUpload, DueBackups, SetSchedule, UPLOAD_EXPORTS, Upload};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_policy::changes::new_copy_on;
use tidewater_policy::disks::{self, NewDisk, new_record};
use tidewater_policy::{schedules, views};
use utoipa_axum::routes;

use super::creation::{check_size, placed};
use crate::controller::Caller;
use crate::http::reply::{Reply, Routes, Shared};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(set_schedule))
        .routes(routes!(due_backups))
        .routes(routes!(begin_upload))
}

/// Sets or ends a schedule of backups to an archive. `backup_overdue` fires for a disk that has missed a whole period.
#[utoipa::path(put, path = "/v1/archives/{archive}/schedule", tag = "backups", params(("archive" = String, Path)),
    responses((status = OK)))]
async fn set_schedule(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(archive): Path<String>,
    Json(request): Json<SetSchedule>,
) -> Reply<()> {
    let archive = parse(&archive)?;
    let decision = controller.decide(&caller, |cluster| {
        Ok((schedules::set(cluster, archive, &request)?, ()))
    });
    decision.await.map(Json)
}

/// An archive's schedules, and the disks and VMs that are due for a backup to it.
#[utoipa::path(get, path = "/v1/archives/{archive}/due", tag = "backups", params(("archive" = String, Path)),
    responses((status = OK, body = DueBackups)))]
async fn due_backups(State(controller): Shared, Path(archive): Path<String>) -> Reply<DueBackups> {
    let archive = parse(&archive)?;
    (controller.read_current(|cluster| Ok(Json(schedules::due(cluster, archive))))).await
}

/// Makes a disk whose first contents the caller then writes to an NBD export. It is not served until that has ended.
#[utoipa::path(post, path = "/v1/uploads", tag = "disks", responses((status = OK, body = Upload)))]
async fn begin_upload(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<BeginUpload>,
) -> Reply<Upload> {
    let disk = &request.disk;
    disk.size_bytes.map(check_size).transpose()?;
    if disk.from.is_some() || Some(request.data_bytes) > disk.size_bytes {
        return Err(ApiError::invalid(
            "an upload needs a size that holds its data, and has no template",
        ));
    }
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let NewDisk {
            size_bytes,
            origin,
            host,
        } = disks::new_disk(cluster, disk, Some(request.data_bytes))?;
        let (name, vm) = (disk.name.clone(), disk.vm.clone());
        let mut record = new_record(cluster, name, size_bytes, origin, new_copy_on(&host), vm)?;
        (record.provisioning, record.io_limits) = (disk.provisioning, request.limits);
        if let Some(serial) = &request.serial {
            record.id = disks::id_with_serial(cluster, &record, serial)?;
        }
        let (update, id) = placed(cluster, &record)?;
        let uri = views::uri(
            cluster,
            &host,
            format!("{UPLOAD_EXPORTS}{}/{id}", disk.name),
        );
        Ok((
            update.taking_room_if(true),
            Upload {
                disk: record.name,
                id,
                uri,
            },
        ))
    });
    decision.await.map(Json)
}

fn parse(archive: &str) -> ApiResult<ArchiveId> {
    (archive.parse())
        .map_err(|_| ApiError::invalid("an archive's name is eight hexadecimal digits"))
}
