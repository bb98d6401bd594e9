//! The calls on backups. [`tidewater_ownership::Backup`] has the states that a backup goes through.

mod begin;
mod end;

use axum::Json;
use axum::extract::{Path, State};
use futures_util::future::join_all;
use tidewater_api::{ListedBackup, backup_export};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{BackupChange, BackupState, Change, CopyLocation, DiskId, DiskName};
use tidewater_policy::checks::records_of;
use tidewater_policy::{disks, views};
use utoipa_axum::routes;

use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(begin::begin_backup))
        .routes(routes!(end::end_backup))
        .routes(routes!(list_backups))
}

/// A disk's backups that are open, or that a later one can be based on. The oldest is first.
#[utoipa::path(get, path = "/v1/disks/{disk}/backups", tag = "backups", params(("disk" = String, Path)),
    responses((status = OK, body = Vec<ListedBackup>)))]
async fn list_backups(
    State(controller): Shared,
    Path(disk): Path<DiskName>,
) -> Reply<Vec<ListedBackup>> {
    let record = controller.read_current(|cluster| Ok(cluster.record(&disk)?.value.clone()));
    let record = record.await?;
    // Only its host knows whether an export has outlasted a restart or an evacuation.
    let checks = (record.backups.iter()).map(|backup| end::is_gone(&controller, &record, backup));
    let backups = record.backups.iter().zip(join_all(checks).await);
    let listed = backups.map(|(backup, is_gone)| {
        let state = match backup.state {
            BackupState::Beginning => "beginning",
            BackupState::Open(_) if !is_gone => "open",
            BackupState::Ended => "ended",
            BackupState::Open(_) | BackupState::GivenUp => "given_up",
        };
        let uri = |at: &CopyLocation| {
            controller.read(|it| views::uri(it, &at.host, backup_export(&disk, backup.id)))
        };
        ListedBackup {
            name: backup.name.clone(),
            since: backup.since.clone(),
            state: state.to_owned(),
            uri: backup.exporter().filter(|_| !is_gone).map(uri),
        }
    });
    Ok(Json(listed.collect()))
}

/// Returns one registry update that makes each of `changes` to its disk.
fn revise_each(
    cluster: &Cluster,
    changes: impl IntoIterator<Item = (DiskId, BackupChange)>,
) -> ApiResult<RegistryUpdate> {
    let mut update = cluster.new_update();
    for (disk, change) in changes {
        let record = cluster.catalog.disks.get(&disk);
        let record = record.ok_or_else(|| ApiError::conflict("the disk has been deleted"))?;
        update = disks::revise_within(cluster, update, record, &[Change::Backup(change)], None)?;
    }
    Ok(update)
}
