//! Changes the space of a disk: its size, and whether it is thick. The record changes once, and each copy
//! follows when its agent sees that.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::agent::{CopyReport, HostTask};
use tidewater_api::{Disk, ProvisionDisk, ResizeDisk, StandbyState};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Change, CopyLocation, DiskName, DiskRecord};
use tidewater_policy::{capacity, checks, views};
use utoipa_axum::routes;

use super::creation::check_size;
use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::openstack;
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(resize_disk))
        .routes(routes!(provision_disk))
}

/// Grows a disk, and waits until new connections see that. Open NBD connections keep the size that
/// they had, whereas a hypervisor on vhost-user-blk is told of the new one.
#[utoipa::path(put, path = "/v1/disks/{disk}/size", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn resize_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(ResizeDisk { size_bytes }): Json<ResizeDisk>,
) -> Reply<Disk> {
    check_size(size_bytes)?;
    controller.await_hosts().await;
    let before = controller
        .read_current(|cluster| Ok(cluster.record(&disk)?.value.clone()))
        .await?;
    let was_current = controller.read(|cluster| has_current_standby(cluster, &before));
    // A disk cannot shrink, so a size that its hosts cannot hold must be refused now.
    let fit = match size_bytes > before.size_bytes {
        true => expect_fit(&controller, &before, size_bytes).await,
        false => Ok(()),
    };
    let grow = |cluster: &Cluster| {
        let edit = revise_within_room(cluster, &caller, &disk, Change::Grow { size_bytes })?;
        fit.clone().map(|()| (edit, ()))
    };
    controller.decide(&caller, grow).await?;

    let has_grown = |cluster: &Cluster, location: &CopyLocation| {
        cluster.copy_report(location).is_some_and(|copy| {
            copy.size_bytes >= size_bytes
                && (!before.provisioning.is_thick() || has_space(copy, size_bytes))
        })
    };
    let owner_has_grown = controller.until(|cluster| {
        let Some(record) = cluster.catalog.named(&disk) else {
            return Some(Ok(()));
        };
        let host = &record.owner.host;
        let report = cluster.copy_report(&record.owner);
        match report.and_then(|copy| copy.error.as_ref()) {
            _ if has_grown(cluster, &record.owner) => Some(Ok(())),
            // It may only be cut off, and would then go on offering the old size.
            _ if cluster.is_known_down(host) => Some(Err(ApiError::unavailable(format!(
                "{disk} will grow once {host} is back"
            )))),
            // An owner that does not serve grows before it does.
            _ if cluster.is_owner_lost(record) => Some(Ok(())),
            Some(error) => Some(Err(ApiError::unavailable(format!(
                "{disk} will grow once {host} is over this: {error}"
            )))),
            None => checks::expect_responsive(cluster, &record.owner)
                .err()
                .map(Err),
        }
    });
    owner_has_grown.await?;
    let standby_has_grown = |cluster: &Cluster| {
        cluster
            .catalog
            .named(&disk)
            .filter(|_| was_current)
            .is_none_or(|record| {
                record
                    .standby_locations()
                    .all(|location| has_grown(cluster, location))
                    && has_current_standby(cluster, record)
            })
    };
    controller
        .wait_at_most(REPORT_TIMEOUT, standby_has_grown)
        .await;
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}

/// Makes a disk thin, thick or sparse. A disk that becomes thick takes its space at once, and one that ceases
/// to be gives space back as its guest trims.
#[utoipa::path(put, path = "/v1/disks/{disk}/provisioning", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn provision_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(ProvisionDisk { provisioning }): Json<ProvisionDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let change = |cluster: &Cluster| {
        Ok((
            revise_within_room(cluster, &caller, &disk, Change::Provision(provisioning))?,
            (),
        ))
    };
    controller.decide(&caller, change).await?;
    let has_its_space = |cluster: &Cluster| {
        (cluster.catalog.named(&disk)).is_none_or(|it| {
            let wanted_bytes = capacity::thick_bytes(it);
            wanted_bytes == 0
                || cluster
                    .copy_report(&it.owner)
                    .is_some_and(|copy| has_space(copy, wanted_bytes))
        })
    };
    if !controller.wait_at_most(REPORT_TIMEOUT, has_its_space).await {
        return Err(ApiError::unavailable(format!(
            "{disk} is to be thick, but its host has yet to confirm that it has taken the space"
        )));
    }
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}

/// Whether a thick copy has taken `bytes`, or all that it ever will.
fn has_space(copy: &CopyReport, bytes: u64) -> bool {
    copy.allocated_bytes >= bytes || (copy.forgoes_blocks && copy.size_bytes >= bytes)
}

/// The update that makes any `first` change and then `change` to `disk`, if its hosts have room for the result.
fn revise_within_room(
    cluster: &Cluster,
    caller: &Caller,
    disk: &DiskName,
    change: Change,
) -> ApiResult<RegistryUpdate> {
    openstack::revise_despite_move(cluster, caller, cluster.record(disk)?, |record| {
        if let Ok(after) = record.apply(&change, 0) {
            capacity::expect_room_to_become(cluster, record, &after.record)?;
        }
        let guest = record
            .attachments
            .holder()
            .filter(|it| matches!(change, Change::Grow { .. }) && it.run().count > 0);
        let note = guest.map(|it| Change::NoteToldSize {
            host: it.host.clone(),
            size_bytes: record.told_size_bytes.unwrap_or(record.size_bytes),
        });
        Ok([change.clone()].into_iter().chain(note).collect())
    })
}

fn has_current_standby(cluster: &Cluster, record: &DiskRecord) -> bool {
    views::standby(cluster, record).is_some_and(|standby| standby.state == StandbyState::Current)
}

/// Asks the hosts of the owner and the replicas whether their file systems allow an image of
/// `size_bytes`. A replica that is down is skipped.
async fn expect_fit(
    controller: &Controller,
    record: &DiskRecord,
    size_bytes: u64,
) -> ApiResult<()> {
    for location in [&record.owner]
        .into_iter()
        .chain(record.replica_locations())
    {
        let CopyLocation { host, copy } = location;
        let refuse =
            |why: &str| ApiError::conflict(format!("cannot grow {} on {host}: {why}", record.name));
        let host_task = HostTaskHandle::new(
            controller,
            host,
            HostTask::Fit {
                copy: *copy,
                size_bytes,
            },
        )
        .ok_or_else(|| refuse("it is busy with too many others. Try again later"))?;
        let outcome = controller.until(|cluster| match host_task.state(cluster) {
            HostTaskState::Done(outcome) => Some(outcome.map(drop).map_err(|why| refuse(&why))),
            HostTaskState::Running if cluster.is_up(host) => {
                checks::expect_responsive(cluster, location).err().map(Err)
            }
            HostTaskState::Running if *copy != record.owner.copy => Some(Ok(())),
            HostTaskState::Running => Some(Err(refuse("it is down. Bring it back first"))),
            HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
        });
        outcome.await?;
    }
    Ok(())
}
