//! Begins a backup.
//!
//! An attempt lists the backup in the disks' records under a new id, has their owner take the instant, and
//! then records who exports it. No id is used twice, so an attempt that is still running somewhere cannot
//! change what an operator has been given.

use axum::extract::State;
use axum::{Extension, Json};
use tidewater_api::agent::{BackupExport, HostTask};
use tidewater_api::{BackupDisk, BackupSubject, BeginBackup, BegunBackup, backup_export};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{BackupChange, BackupId, Change, DiskRecord, VmBackup};
use tidewater_policy::{changes, disks, views};

use super::revise_each;
use crate::controller::{Caller, Controller};
use crate::http::disks::instants::{self, ATTEMPTS_MAX};
use crate::http::reply::{Reply, Shared};

/// How much overwritten data an export may keep, unless the request says otherwise. It is a judgement.
/// If all of it is in scattered blocks, its index takes about 200 MB of memory.
const PINNED_BYTES_MAX: u64 = 16 << 30;

/// A backup whose instant has been taken, and that the records still list as beginning.
struct Taken {
    id: BackupId,
    disks: Vec<(DiskRecord, BackupExport)>,
}

/// Takes one instant of a disk, or of all the disks of a VM, and opens a read-only NBD export of each.
/// The instant has every write that was flushed before the request.
#[utoipa::path(post, path = "/v1/backups", tag = "backups",
    responses((status = OK, body = BegunBackup)))]
pub(super) async fn begin_backup(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<BeginBackup>,
) -> Reply<BegunBackup> {
    if request.since.as_ref() == Some(&request.name) {
        return Err(ApiError::invalid(
            "a backup needs another name than the one that it follows",
        ));
    }
    controller.await_hosts().await;
    let _turn = controller.request_locks.take_turn(&caller).await;
    // If another try of this request has ended, this fails, and the decision below returns that try's result.
    let taken = take(&controller, &caller, &request).await;
    let decision = controller.decide(&caller, |cluster| {
        let Taken { id, disks } = taken.as_ref().map_err(ApiError::clone)?;
        let changes = disks.iter().map(|(record, export)| {
            let exporter = export.exporter.clone();
            (record.id, BackupChange::Export(*id, exporter))
        });
        let shown = disks.iter().map(|(record, export)| BackupDisk {
            disk: record.name.clone(),
            uri: views::uri(
                cluster,
                &export.exporter.host,
                backup_export(&record.name, *id),
            ),
            host: export.exporter.host.clone(),
            changed_bytes: export.changed_bytes,
            id: Some(id.to_string()),
            base: (cluster.catalog.disks.get(&record.id))
                .and_then(|it| Some(it.backup(*id)?.base?.to_string())),
        });
        let disks = shown.collect();
        Ok((revise_each(cluster, changes)?, BegunBackup { disks }))
    });
    decision.await.map(Json)
}

/// Makes attempts until one has taken the instant. One that fails is removed from the records.
async fn take(controller: &Controller, caller: &Caller, request: &BeginBackup) -> ApiResult<Taken> {
    let step = instants::step_of(caller);
    let mut attempts = 0;
    loop {
        attempts += 1;
        let id = changes::new_backup_id();
        instants::await_one_owner(controller, &request.of).await;
        let listed = controller.decide(&step, |cluster| {
            if !caller.may_act(cluster) {
                return Err(ApiError::unavailable("another try has come first"));
            }
            let records = instants::check(cluster, &request.of, "back up")?;
            let begin = BackupChange::Begin {
                id,
                name: request.name.clone(),
                since: request.since.clone(),
                pinned_bytes_max: request.pinned_bytes_max.unwrap_or(PINNED_BYTES_MAX),
            };
            let mut changes = vec![Change::Backup(begin)];
            if let BackupSubject::Vm(vm) = &request.of {
                let (vm, disks) = (vm.clone(), records.len() as u64);
                changes.push(Change::Backup(BackupChange::SetVm(
                    id,
                    VmBackup { vm, disks },
                )));
            }
            let mut update = cluster.new_update();
            for record in &records {
                let stored = &cluster.catalog.disks[&record.id];
                update = disks::revise_within(cluster, update, stored, &changes, None)?;
            }
            Ok((update, records))
        });
        let records = listed.await?;
        let failure = match ask_owner(controller, &records, id).await {
            Ok(exports) => {
                let disks = records.into_iter().zip(exports).collect();
                return Ok(Taken { id, disks });
            }
            Err(failure) => failure,
        };
        let forget = |cluster: &Cluster| {
            let changes = (records.iter()).map(|record| (record.id, BackupChange::Forget(id)));
            Ok((revise_each(cluster, changes)?, ()))
        };
        controller.decide(&step, forget).await?;
        if attempts == ATTEMPTS_MAX {
            return Err(failure);
        }
    }
}

/// Has the host that owns the disks take the instant, and returns an export for each of `records`.
async fn ask_owner(
    controller: &Controller,
    records: &[DiskRecord],
    id: BackupId,
) -> ApiResult<Vec<BackupExport>> {
    let owners = records.iter().map(|record| record.owner.copy).collect();
    let task = HostTask::BeginBackup { id, owners };
    let exports = instants::ask_owner(controller, records, task, "begin the backup")
        .await?
        .exports;
    // An operator must not be sent to a host that has no part in the disk.
    let is_plausible = |(record, export): (&DiskRecord, &BackupExport)| {
        export.exporter == record.owner
            || record.replica_locations().any(|at| *at == export.exporter)
    };
    match exports.len() == records.len() && records.iter().zip(&exports).all(is_plausible) {
        true => Ok(exports),
        false => Err(ApiError::conflict(format!(
            "cannot begin the backup on {}: the disk's copies have changed meanwhile",
            records[0].owner.host
        ))),
    }
}
