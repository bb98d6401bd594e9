//! Begins a backup.
//!
//! An attempt lists the backup in the disks' records under a new id, has their owner take the instant, and
//! then records who exports it. No id is used twice, so an attempt that is still running somewhere cannot
//! change what an operator has been given.

use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use tidewater_api::agent::{BackupExport, HostTask};
use tidewater_api::{BackupDisk, BackupSubject, BeginBackup, BegunBackup, backup_export};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{BackupChange, BackupId, Change, DiskRecord, VmBackup};
use tidewater_policy::{changes, checks, disks, views, vms};

use super::{records_of, revise_each};
use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::reply::{Reply, Shared};

/// How much overwritten data an export may keep, unless the request says otherwise. It is a judgement.
/// If all of it is in scattered blocks, its index takes about 200 MB of memory.
const PINNED_BYTES_MAX: u64 = 16 << 30;
/// How many attempts a request gets. A handoff or a restart of an agent makes one fail.
const ATTEMPTS_MAX: usize = 3;
/// How long the disks of a VM may be on different hosts before a request is refused. They are so for a
/// moment whenever the VM is moved.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(5);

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
        });
        let disks = shown.collect();
        Ok((revise_each(cluster, changes)?, BegunBackup { disks }))
    });
    decision.await.map(Json)
}

/// Makes attempts until one has taken the instant. One that fails is removed from the records.
async fn take(controller: &Controller, caller: &Caller, request: &BeginBackup) -> ApiResult<Taken> {
    // These steps are made anew by each try of the request.
    let step = Caller {
        is_retry: false,
        ..caller.without_request()
    };
    let mut attempts = 0;
    loop {
        attempts += 1;
        let id = changes::new_backup_id();
        let is_together = |cluster: &Cluster| {
            records_of(cluster, &request.of).map_or(true, |records| has_one_owner(&records))
        };
        controller.wait_at_most(SPLIT_TIMEOUT, is_together).await;
        let listed = controller.decide(&step, |cluster| {
            if !caller.may_act(cluster) {
                return Err(ApiError::unavailable("another try has come first"));
            }
            let records = check(cluster, request)?;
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

/// Returns the records of the disks to back up, if their owner can be asked to.
fn check(cluster: &Cluster, request: &BeginBackup) -> ApiResult<Vec<DiskRecord>> {
    let records = records_of(cluster, &request.of)?;
    if let Some(lost) = records.iter().find(|record| cluster.is_owner_lost(record)) {
        return Err(ApiError::conflict(format!(
            "cannot back up {}: {} does not serve it. `tidewater disk show {0}` says why",
            lost.name, lost.owner.host
        )));
    }
    for record in &records {
        if let Some(why) = vms::why_guest_differs(cluster, record) {
            return Err(ApiError::conflict(format!(
                "cannot back up {}: {why}",
                record.name
            )));
        }
    }
    if !has_one_owner(&records) {
        return Err(ApiError::conflict(
            "the VM's disks are on several hosts, which cannot take one instant together. Bring them \
             to one host with `tidewater vm move`, or back up each disk by itself",
        ));
    }
    expect_responsive_owners(cluster, &records)?;
    Ok(records)
}

fn expect_responsive_owners(cluster: &Cluster, records: &[DiskRecord]) -> ApiResult<()> {
    (records.iter()).try_for_each(|record| checks::expect_responsive(cluster, &record.owner))
}

fn has_one_owner(records: &[DiskRecord]) -> bool {
    (records.iter()).all(|record| record.owner.host == records[0].owner.host)
}

/// Has the host that owns the disks take the instant, and returns an export for each of `records`.
async fn ask_owner(
    controller: &Controller,
    records: &[DiskRecord],
    id: BackupId,
) -> ApiResult<Vec<BackupExport>> {
    let host = &records[0].owner.host;
    let refuse =
        |why: &str| ApiError::conflict(format!("cannot begin the backup on {host}: {why}"));
    let owners = records.iter().map(|record| record.owner.copy).collect();
    let host_task = HostTaskHandle::new(controller, host, HostTask::BeginBackup { id, owners })
        .ok_or_else(|| refuse("it is busy with too many other tasks. Try again later"))?;
    let is_interrupted = |cluster: &Cluster| {
        records.iter().any(|before| {
            let now = cluster.catalog.disks.get(&before.id);
            now.is_none_or(|now| now.owner != before.owner || cluster.is_owner_lost(now))
        })
    };
    let outcome = controller.until(|cluster| match host_task.state(cluster) {
        HostTaskState::Done(outcome) => Some(outcome.map_err(|why| refuse(&why))),
        HostTaskState::Running if is_interrupted(cluster) => {
            Some(Err(refuse("it no longer serves")))
        }
        HostTaskState::Running => expect_responsive_owners(cluster, records).err().map(Err),
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    let exports = outcome.await?.exports;
    // An operator must not be sent to a host that has no part in the disk.
    let is_plausible = |(record, export): (&DiskRecord, &BackupExport)| {
        export.exporter == record.owner
            || record.replica_locations().any(|at| *at == export.exporter)
    };
    match exports.len() == records.len() && records.iter().zip(&exports).all(is_plausible) {
        true => Ok(exports),
        false => Err(refuse("the disk's copies have changed meanwhile")),
    }
}
