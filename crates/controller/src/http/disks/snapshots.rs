//! The calls on snapshots.
//!
//! An attempt lists a snapshot as pending under a new id, has the disks' owner take it, and then confirms it. No id is
//! used twice, so an attempt that is still running somewhere cannot change what an operator has been given.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::agent::HostTask;
use tidewater_api::{BackupSubject, NamedSnapshot, Snapshot as Shown};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, DiskRecord, Snapshot, SnapshotId};
use tidewater_policy::facts::snapshots::holders;
use tidewater_policy::{changes, snapshots};
use utoipa_axum::routes;

use super::instants::{self, ATTEMPTS_MAX};
use crate::controller::{Caller, Controller};
use crate::http::reply::{Reply, Routes, Shared};

/// How long an answer waits for the standbys that are up to have a snapshot or a revert too. It is a judgement.
pub(super) const STANDBY_TIMEOUT: Duration = Duration::from_secs(10);

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(list_disk_snapshots))
        .routes(routes!(list_vm_snapshots))
        .merge(super::reverts::routes())
}

/// A snapshot that its owners hold, and that the records still list as pending.
struct Taken {
    id: SnapshotId,
    records: Vec<DiskRecord>,
    stored: Vec<Snapshot>,
}

/// Takes a snapshot of a disk, or of all the disks of a VM at one instant. It has every write that was acknowledged
/// before the request. The answer waits for up to ten seconds until the standbys hold it too, and `missing_on` names any that does not.
#[utoipa::path(post, path = "/v1/snapshots", tag = "snapshots", responses((status = OK, body = Shown)))]
async fn create_snapshot(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<NamedSnapshot>,
) -> Reply<Shown> {
    controller.await_hosts().await;
    let _turn = controller.request_locks.take_turn(&caller).await;
    // If another try of this request has ended, this fails, and the decision below returns that try's result.
    let taken = take(&controller, &caller, &request).await;
    let decision = controller.decide(&caller, |cluster| {
        let Taken {
            id,
            records,
            stored,
        } = taken.as_ref().map_err(ApiError::clone)?;
        let update = snapshots::confirm(cluster, records, *id, stored)?;
        Ok((update, snapshots::show(cluster, records.iter().zip(stored))))
    });
    let shown = decision.await;
    if let (Err(_), Ok(Taken { id, records, .. })) = (&shown, &taken) {
        // If this fails too, the attempt expires.
        let _left = abandon(&controller, &caller, records, *id).await;
    }
    shown.map(Json)
}

/// Makes attempts until the owners hold one. One that fails is removed from the records.
async fn take(
    controller: &Controller,
    caller: &Caller,
    request: &NamedSnapshot,
) -> ApiResult<Taken> {
    let (step, mut attempts) = (instants::step_of(caller), 0);
    loop {
        attempts += 1;
        let id = changes::new_snapshot_id();
        instants::await_one_owner(controller, &request.of).await;
        let listed = controller.decide(&step, |cluster| {
            if !caller.may_act(cluster) {
                return Err(ApiError::unavailable("another try has come first"));
            }
            let records = instants::check(cluster, &request.of, "take a snapshot of")?;
            Ok((snapshots::begin(cluster, &records, request, id)?, records))
        });
        let records = listed.await?;
        let owners = records.iter().map(|record| record.owner.copy).collect();
        let task = HostTask::TakeSnapshot { id, owners };
        let failure =
            match instants::ask_owner(controller, &records, task, "take the snapshot").await {
                Ok(done) => {
                    let are_held =
                        |cluster: &Cluster| records.iter().all(|it| is_held(cluster, it, id));
                    controller.wait_at_most(STANDBY_TIMEOUT, are_held).await;
                    let stored = done.snapshots;
                    match controller.read(|it| instants::have_changed_owner(it, &records)) {
                        false => {
                            return Ok(Taken {
                                id,
                                records,
                                stored,
                            });
                        }
                        true => ApiError::conflict(
                            "the disk changed hands as the snapshot was taken. Try again",
                        ),
                    }
                }
                Err(failure) => failure,
            };
        abandon(controller, caller, &records, id).await?;
        if attempts == ATTEMPTS_MAX {
            return Err(failure);
        }
    }
}

/// Whether the disk's owner reports the snapshot, and so does its standby unless that is down.
fn is_held(cluster: &Cluster, record: &DiskRecord, id: SnapshotId) -> bool {
    let standby = record.standby.iter().map(|it| &it.location);
    let mut awaited = standby
        .chain([&record.owner])
        .filter(|at| cluster.is_up(&at.host));
    awaited.all(|at| holders(cluster, record, id).any(|it| it == at))
}

async fn abandon(
    controller: &Controller,
    caller: &Caller,
    records: &[DiskRecord],
    id: SnapshotId,
) -> ApiResult<()> {
    let abandon = |cluster: &Cluster| Ok((snapshots::abandon(cluster, records, id)?, ()));
    controller.decide(&instants::step_of(caller), abandon).await
}

/// Deletes a snapshot of a disk, or of each disk of a VM. Each copy frees its space once it has heard of that.
#[utoipa::path(post, path = "/v1/snapshots/delete", tag = "snapshots", responses((status = OK)))]
async fn delete_snapshot(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<NamedSnapshot>,
) -> Reply<()> {
    controller.await_hosts().await;
    let delete = |cluster: &Cluster| Ok((snapshots::delete(cluster, &request)?, ()));
    controller.decide(&caller, delete).await.map(Json)
}

/// A disk's snapshots. The oldest is first.
#[utoipa::path(get, path = "/v1/disks/{disk}/snapshots", tag = "snapshots", params(("disk" = String, Path)),
    responses((status = OK, body = Vec<Shown>)))]
async fn list_disk_snapshots(
    State(controller): Shared,
    Path(disk): Path<DiskName>,
) -> Reply<Vec<Shown>> {
    list(&controller, BackupSubject::Disk(disk)).await
}

/// The snapshots of a VM's disks. The oldest is first.
#[utoipa::path(get, path = "/v1/vms/{vm}/snapshots", tag = "snapshots", params(("vm" = String, Path)),
    responses((status = OK, body = Vec<Shown>)))]
async fn list_vm_snapshots(State(controller): Shared, Path(vm): Path<String>) -> Reply<Vec<Shown>> {
    list(&controller, BackupSubject::Vm(vm)).await
}

async fn list(controller: &Controller, of: BackupSubject) -> Reply<Vec<Shown>> {
    controller.await_hosts().await;
    (controller
        .read_current(|cluster| snapshots::list(cluster, &of))
        .await)
        .map(Json)
}
