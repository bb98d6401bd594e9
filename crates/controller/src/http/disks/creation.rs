//! Creates and imports disks.
//!
//! The handler stores a record that is *uninitialized*: its epoch has never been won. The owner's
//! agent finds the record in its orders, makes the copy and claims the first epoch. If that fails,
//! the leader deletes the record, and the handler passes the agent's error on.

use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use tidewater_api::{CreateDisk, Disk, ImportDisk};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster, hung_drive_of_fill, hung_drive_of_unmade};
use tidewater_device::is_disk_size;
use tidewater_ownership::{DiskId, DiskName, DiskRecord, Epoch, Origin};
use tidewater_policy::changes::new_copy_on;
use tidewater_policy::disks::{self, NewDisk, new_record};
use tidewater_policy::{capacity, checks, placement};
use tokio::time::Instant;
use utoipa_axum::routes;

use crate::controller::{Caller, Controller};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

/// Linux's `PATH_MAX`.
const PATH_BYTES_MAX: usize = 4096;
/// How long to wait for a new owner's report that it serves. The wait only makes the response more
/// current.
const SERVING_TIMEOUT: Duration = Duration::from_millis(500);

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_disk))
        .routes(routes!(import_disk))
}

/// Makes a disk of zeroes or a copy of a template, and waits until its owner has claimed it. While
/// the answer is awaited, the disk's `filling` shows the progress of a copy.
#[utoipa::path(post, path = "/v1/disks", tag = "disks", responses((status = OK, body = Disk)))]
async fn create_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<CreateDisk>,
) -> Reply<Disk> {
    request.size_bytes.map(check_size).transpose()?;
    controller.await_hosts().await;
    // Two disks of one VM that are made at once must not each be placed as if it were the first, and even an empty
    // disk counts against the limit on overcommitment.
    let needs_turn = request.host.is_none() || controller.config.overcommit_max.is_some();
    let id = controller.decide(&caller, |cluster| {
        let NewDisk {
            size_bytes,
            origin,
            host,
        } = disks::new_disk(cluster, &request, None)?;
        let (name, vm) = (request.name.clone(), request.vm.clone());
        let mut record = new_record(cluster, name, size_bytes, origin, new_copy_on(&host), vm)?;
        record.provisioning = request.provisioning;
        let (update, id) = placed(cluster, &record)?;
        Ok((update.taking_room_if(needs_turn), id))
    });
    let id = id.await?;
    await_created(&controller, &caller, id, &request.name)
        .await
        .map(Json)
}

/// Makes a disk of a raw or qcow2 image on a host. While the answer is awaited, the disk's `filling` shows
/// the progress of the copy.
#[utoipa::path(post, path = "/v1/imports", tag = "disks", responses((status = OK, body = Disk)))]
async fn import_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<ImportDisk>,
) -> Reply<Disk> {
    let ImportDisk {
        name, path, host, ..
    } = &request;
    if !path.is_absolute() || path.as_os_str().len() > PATH_BYTES_MAX {
        return Err(ApiError::invalid(format!(
            "give the image's absolute path on {host}"
        )));
    }
    if request.is_qcow2 && request.is_declared_raw {
        return Err(ApiError::invalid("an image is either raw or qcow2"));
    } else if request.is_qcow2 && request.is_moved {
        return Err(ApiError::invalid(
            "only a raw image can be moved. Import a qcow2 image without --move, and then delete it",
        ));
    }
    let owner = new_copy_on(host);
    controller.await_hosts().await;
    let id = controller.decide(&caller, |cluster| {
        let (origin, vm) = (origin_of(&request), request.vm.clone());
        let record = new_record(cluster, name.clone(), 0, origin, owner.clone(), vm)?;
        checks::expect_usable(cluster, host)?;
        capacity::expect_may_provision(cluster, host, 0)?;
        placed(cluster, &record)
    });
    await_created(&controller, &caller, id.await?, name)
        .await
        .map(Json)
}

/// Decides the [`insertion`] of a disk whose host has been chosen for it, and so must suit its VM.
pub(super) fn placed(
    cluster: &Cluster,
    record: &DiskRecord,
) -> ApiResult<(RegistryUpdate, DiskId)> {
    let (update, vm) = (insertion(cluster, record)?, record.vm.as_deref());
    Ok((
        placement::arrive(cluster, update, vm, &record.owner.host)?,
        record.id,
    ))
}

fn origin_of(request: &ImportDisk) -> Origin {
    let path = request.path.clone();
    match request.is_qcow2 {
        true => Origin::Qcow2 { path },
        false => Origin::Raw {
            path,
            is_declared_raw: request.is_declared_raw,
            is_moved: request.is_moved,
        },
    }
}

/// Refuses a size that no disk can have.
pub(in crate::http) fn check_size(size_bytes: u64) -> ApiResult<()> {
    if !is_disk_size(size_bytes) {
        return Err(ApiError::invalid(format!(
            "a disk cannot have {size_bytes} bytes: give a multiple of 512, from 512 up to 64T"
        )));
    }
    Ok(())
}

/// Decides the update that stores a new record, provided that its name is not in use.
pub(in crate::http) fn insertion(
    cluster: &Cluster,
    record: &DiskRecord,
) -> ApiResult<RegistryUpdate> {
    let name = &record.name;
    let host = &record.owner.host;
    if cluster.catalog.names.contains_key(name) {
        return Err(ApiError::conflict(format!(
            "disk {name} already exists. Choose another name, or delete that disk first"
        )));
    }
    Ok(cluster
        .new_update()
        .expect(host, Some(cluster.host_entry(host)?))
        .create(&DiskRecord {
            generation: cluster.catalog.mark().generation,
            ..record.clone()
        }))
}

/// Waits until the owner has claimed the disk and stored its epoch, or the leader has given up on
/// creating the disk.
pub(in crate::http) async fn await_created(
    controller: &Controller,
    caller: &Caller,
    id: DiskId,
    name: &DiskName,
) -> ApiResult<Disk> {
    /// A copy that needs no data, and is not open after this long, may be on any drive that hangs. On a
    /// sound drive it opens well within a second. The value is a judgement.
    const OPENING_TIME: Duration = Duration::from_secs(3);
    let began = Instant::now();
    let outcome = controller.until(|cluster| match cluster.catalog.disks.get(&id) {
        // A roll call gives such a record an epoch, which no copy has won.
        Some(record) if record.is_written_off() && !record.deleted => {
            caller.has_failed_for_good.get_or_init(|| ());
            Some(Err(ApiError::conflict(format!(
                "cannot make disk {name}: it was given up before {} had confirmed it, and only its name is \
                 left. Unless that host is down and may have it, run `tidewater disk delete {name}`, and try again",
                record.owner.host
            ))))
        }
        Some(record) if record.epoch > Epoch::UNINITIALIZED => Some(Ok(())),
        Some(record) if !record.deleted => checks::expect_responsive(cluster, &record.owner)
            .and_then(|()| checks::expect_no_operator_needed(cluster, record))
            .err()
            .or_else(|| hung_drive_of_fill(cluster, record).map(ApiError::unavailable))
            .or_else(|| {
                let is_raw = matches!(record.origin, Origin::Import { .. } | Origin::Raw { .. });
                let is_quick = (record.origin == Origin::Zeroes && !record.provisioning.is_thick())
                    || (is_raw && cluster.filling(record).is_none());
                (began.elapsed() > OPENING_TIME && is_quick).then_some(())?;
                hung_drive_of_unmade(cluster, &record.owner).map(ApiError::unavailable)
            })
            .map(Err),
        _ => {
            let why = cluster
                .fleet
                .creation_failure(id)
                .unwrap_or("it was deleted. See its host's log");
            Some(Err(ApiError::conflict(format!(
                "cannot make disk {name}: {why}"
            ))))
        }
    });
    outcome.await?;
    // A registry that was lost is rebuilt only from copies that have stored an epoch. Until its owner
    // has, the disk could still be forgotten.
    let has_stored_epoch = |cluster: &Cluster| {
        let record = cluster.catalog.disks.get(&id).filter(|it| !it.deleted);
        record.is_none_or(|record| {
            let report = cluster.copy_report(&record.owner);
            report.is_some_and(|copy| copy.epochs.won > Epoch::UNINITIALIZED)
        })
    };
    if !controller
        .wait_at_most(REPORT_TIMEOUT, has_stored_epoch)
        .await
    {
        return Err(ApiError::unavailable(format!(
            "disk {name} is recorded, but its host has not yet confirmed that it has the disk"
        )));
    }
    once_serving(controller, name).await
}

/// Shows a disk that has just got a new owner, after a brief wait for that owner to report that it
/// serves.
pub(in crate::http) async fn once_serving(
    controller: &Controller,
    name: &DiskName,
) -> ApiResult<Disk> {
    let is_serving = |cluster: &Cluster| {
        cluster
            .catalog
            .named(name)
            .is_none_or(|record| cluster.is_serving(record))
    };
    controller.wait_at_most(SERVING_TIMEOUT, is_serving).await;
    controller.disk_after_role_change(name).await
}
