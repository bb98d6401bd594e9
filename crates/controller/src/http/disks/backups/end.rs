//! Ends a backup, and finds out whether its exports had lasted until then.

use std::collections::HashSet;

use axum::extract::State;
use axum::{Extension, Json};
use futures_util::future::{join_all, try_join_all};
use tidewater_api::agent::HostTask;
use tidewater_api::{BackupSubject, EndBackup, EndedBackup, GivenUpExport};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Backup, BackupChange, BackupState, CopyLocation, DiskRecord};
use tidewater_policy::checks;

use super::{records_of, revise_each};
use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState, TASKS_PER_HOST_MAX};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Shared};

/// How many exports are checked at a time. A host takes only so many tasks, so this is half of that number.
const CHECKS_AT_ONCE: usize = TASKS_PER_HOST_MAX / 2;

/// Closes a backup's exports, and frees the space that they held. Unless the backup is abandoned, the
/// blocks that are written from its instant on are still recorded, so that a later backup can follow it.
#[utoipa::path(post, path = "/v1/backups/end", tag = "backups",
    responses((status = OK, body = EndedBackup)))]
pub(super) async fn end_backup(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<EndBackup>,
) -> Reply<EndedBackup> {
    controller.await_hosts().await;
    let records = controller.read_current(|cluster| records_with(cluster, &request));
    let records = records.await?;
    let backups = Vec::from_iter(
        (records.iter()).filter_map(|record| Some((record, record.backup_named(&request.name)?))),
    );
    let mut given_up = Vec::new();
    if !request.abandon {
        for batch in backups.chunks(CHECKS_AT_ONCE) {
            let checks = (batch.iter()).map(|(record, backup)| check(&controller, record, backup));
            given_up.extend(try_join_all(checks).await?);
        }
    }
    if !request.abandon && matches!(request.of, BackupSubject::Vm(_)) {
        given_up.push(find_missing_disk(&backups));
    }

    let decision = controller.decide(&caller, |cluster| {
        if backups.is_empty() {
            return Err(ApiError::not_found(format!(
                "there is no backup {}. `tidewater backup list DISK` shows those of a disk",
                request.name
            )));
        }
        let mut given_up = Vec::from_iter(given_up.iter().flatten().cloned());
        // The roll call that finds this out may have ended only after the checks.
        let is_in_doubt = |(record, backup): &&(&DiskRecord, &Backup)| {
            let now = cluster.catalog.disks.get(&record.id);
            !request.abandon
                && (now.and_then(|now| now.backup(backup.id))).is_some_and(|it| it.may_be_replaced)
        };
        if let Some((record, _)) = backups.iter().find(is_in_doubt) {
            return Err(ApiError::conflict(format!(
                "the backup {} of {} had ended before the registry went back. If you have begun another \
                 with that name since, that one has been given up. Discard its copy, and begin again",
                request.name, record.name
            )));
        }
        // Another request may have ended the backup since it was checked.
        let has_failed = |(record, backup): &&(&DiskRecord, &Backup)| {
            let now = cluster.catalog.disks.get(&record.id);
            now.and_then(|now| now.backup(backup.id))
                .is_some_and(|now| now.state == BackupState::GivenUp)
        };
        if given_up.is_empty() && !request.abandon {
            let failed = backups.iter().filter(has_failed);
            given_up.extend(failed.map(|(record, _)| GivenUpExport {
                disk: record.name.clone(),
                reason: "an earlier `backup end` has found that this backup failed".into(),
            }));
        }
        // An operator discards a VM's backup as a whole, so it fails on all of its disks.
        let change = match (request.abandon, given_up.is_empty()) {
            (true, _) => BackupChange::Forget,
            (false, true) => BackupChange::End,
            (false, false) => BackupChange::GiveUp,
        };
        let changes = (backups.iter()).map(|(record, backup)| (record.id, change(backup.id)));
        let ended = EndedBackup {
            disks: (backups.iter().map(|(record, _)| record.name.clone())).collect(),
            given_up,
        };
        Ok((revise_each(cluster, changes)?, ended))
    });
    let ended = decision.await?;

    // Each host closes its export once it sees the record. This only makes the response wait for that.
    let closings = backups.iter().filter_map(|(_, backup)| {
        let (at, id) = (backup.exporter()?, backup.id);
        Some(ask(&controller, at, HostTask::CloseBackup(at.copy, id)))
    });
    tokio::time::timeout(REPORT_TIMEOUT, join_all(closings))
        .await
        .ok();
    Ok(Json(ended))
}

/// Returns the records that may list the backup to end. For a VM, those are of the disks that it had when the
/// backup began, whichever VM they belong to now.
fn records_with(cluster: &Cluster, request: &EndBackup) -> ApiResult<Vec<DiskRecord>> {
    let BackupSubject::Vm(vm) = &request.of else {
        return records_of(cluster, &request.of);
    };
    let listed = Vec::from_iter(
        (cluster.catalog.disks.values())
            .filter_map(|record| Some((&record.value, record.backup_named(&request.name)?))),
    );
    let is_meant = |(record, backup): &&(&DiskRecord, &Backup)| {
        let is_in_vm = record.vm.as_ref() == Some(vm);
        // A disk that has left may still list an earlier backup with this name.
        (backup.of_vm.as_ref()).map_or(is_in_vm, |of| {
            of.vm == *vm && (is_in_vm || backup.exporter().is_some())
        })
    };
    let ids: HashSet<_> = (listed.iter().filter(is_meant))
        .map(|(_, backup)| backup.id)
        .collect();
    let parts = listed.iter().filter(|(_, backup)| ids.contains(&backup.id));
    let mut records = Vec::from_iter(parts.map(|(record, _)| (*record).clone()));
    records.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(records)
}

/// Returns a failure if a VM's backup is open, and one of the disks that it began with no longer lists it.
fn find_missing_disk(backups: &[(&DiskRecord, &Backup)]) -> Option<GivenUpExport> {
    let is_incomplete = |backup: &Backup| {
        let left = backups.iter().filter(|(_, it)| it.id == backup.id).count() as u64;
        backup.exporter().is_some() && backup.of_vm.as_ref().is_some_and(|of| left < of.disks)
    };
    let (record, _) = backups.iter().find(|(_, backup)| is_incomplete(backup))?;
    Some(GivenUpExport {
        disk: record.name.clone(),
        reason: "another disk of this backup has been deleted, or its part was abandoned".into(),
    })
}

/// Whether `backup` is open, and its host says that its export has been given up. A silent host may still serve it.
pub(super) async fn is_gone(controller: &Controller, record: &DiskRecord, backup: &Backup) -> bool {
    let checked = tokio::time::timeout(REPORT_TIMEOUT, check(controller, record, backup)).await;
    let is_heard = |at: &CopyLocation| controller.read(|it| it.is_up(&at.host));
    matches!(checked, Ok(Ok(Some(_)))) && backup.exporter().is_some_and(is_heard)
}

/// Returns why the export of `backup` has been given up, if it is open and has been.
async fn check(
    controller: &Controller,
    record: &DiskRecord,
    backup: &Backup,
) -> ApiResult<Option<GivenUpExport>> {
    let Some(at) = backup.exporter() else {
        return Ok(None);
    };
    let outcome = if backup.may_be_damaged && *at != record.owner {
        Err(format!(
            "a verification has found the disk's copies to differ, so what was read from {} may be damaged",
            at.host
        ))
    } else {
        let task = HostTask::CheckBackup(at.copy, backup.id);
        ask(controller, at, task).await?
    };
    Ok(outcome.err().map(|reason| GivenUpExport {
        disk: record.name.clone(),
        reason,
    }))
}

/// Gives a task to the host of the copy `at`, and returns its outcome. The task of a host that is down fails.
async fn ask(
    controller: &Controller,
    at: &CopyLocation,
    task: HostTask,
) -> ApiResult<Result<(), String>> {
    let host = &at.host;
    let host_task = HostTaskHandle::new(controller, host, task).ok_or_else(|| {
        ApiError::unavailable(format!("{host} is busy with too many other tasks"))
    })?;
    let outcome = controller.until(|cluster| match host_task.state(cluster) {
        HostTaskState::Done(outcome) => Some(Ok(outcome.map(drop))),
        HostTaskState::Running if cluster.is_up(host) => {
            checks::expect_responsive(cluster, at).err().map(Err)
        }
        HostTaskState::Running => Some(Ok(Err(format!("{host} is down")))),
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    outcome.await
}
