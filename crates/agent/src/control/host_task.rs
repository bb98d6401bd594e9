//! Runs host tasks, which are single jobs that the controller gives this host for an operator.
//!
//! A task arrives in the orders, and runs once. Its result is repeated in every report until the
//! orders no longer list the task.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tidewater_api::agent::{HostTask, ScrubSlice, Verified};
use tidewater_mirror::VerifyMode;
use tidewater_ownership::{BackupId, CopyId, DiskId, SnapshotId};
use tidewater_volume::{CommonPoint, WriteOp, pieces, unblock};

use crate::context::Holder;
use crate::copy::{self, BackupError, LocalCopy, VerifyError};
use crate::host::Host;
use crate::host::copy_store::{CopyStore, StoreError};
use crate::host::cuts::group_of;
use crate::request_stats;

/// Why a host task failed. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
enum HostTaskError {
    #[error("the disk's owner is not on this host; try again")]
    OwnerNotHere,
    #[error("its copy is not open; try again")]
    CopyNotOpen,
    #[error("its standbys have no point in common")]
    NoCommonPoint,
    #[error("some of its standbys cannot be opened")]
    GroupIncomplete,
    #[error("cannot read its standbys: {0}")]
    Unreadable(std::io::Error),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    Snapshot(#[from] copy::SnapshotError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Runs the task with the number `id`, and has its result reported.
pub(super) async fn run(host: Arc<Host>, id: u64, host_task: HostTask) {
    let mut held = None;
    let result = match host_task {
        HostTask::HoldCommonPoint(standbys) => {
            hold_common_point(&host, &standbys)
                .await
                .map(|point| Verified {
                    held: Some(held.insert(point).cut.clone()),
                    ..Verified::default()
                })
        }
        HostTask::Verify(disk) => {
            verify(&host, disk, VerifyMode::Count, withdrawal(&host, id)).await
        }
        HostTask::Audit { disk, is_hurried } => audit(&host, id, disk, is_hurried).await,
        HostTask::Repair(disk) => verify(&host, disk, VerifyMode::Repair, pending()).await,
        HostTask::Scrub(disk, slice) => scrub(&host, id, disk, slice).await,
        HostTask::Fit { copy, size_bytes } => check_fit(&host, copy, size_bytes).await,
        HostTask::CountData(copy) => count_data(&host, copy).await,
        HostTask::IoStats(copy) => io_stats(&host, copy),
        HostTask::GuestStats(disk) => Ok(guest_stats(&host, disk)),
        HostTask::BeginBackup { id, owners } => begin_backup(&host, id, &owners).await,
        HostTask::CheckBackup(copy, id) => check_backup(&host, copy, id).await,
        HostTask::TakeSnapshot { id, owners } => take_snapshot(&host, id, &owners).await,
        HostTask::CloseBackup(copy, id) => close_backup(&host, copy, id).await,
    };
    if let Some(slot) = host.host_tasks.lock().get_mut(&id) {
        *slot = Some(result.map_err(|error| error.to_string()));
    }
    host.context.report_due.notify_one();
    if held.is_some() {
        withdrawal(&host, id).await;
    }
}

/// Waits until the orders no longer list the task `id`.
async fn withdrawal(host: &Host, id: u64) {
    let mut orders = host.has_orders.subscribe();
    let withdrawn = orders.wait_for(|_| !host.host_tasks.lock().contains_key(&id));
    withdrawn.await.expect("the host keeps the sender alive");
}

/// Opens the common point of `standbys`, for the disks that will be made from it.
async fn hold_common_point(
    host: &Host,
    standbys: &[CopyId],
) -> Result<Arc<CommonPoint>, HostTaskError> {
    let group = group_of(host, standbys)
        .await
        .ok_or(HostTaskError::GroupIncomplete)?;
    let opened = unblock(move || group.open(|_| true, u64::MAX)).await;
    let point = opened.map_err(HostTaskError::Unreadable)?;
    let point = Arc::new(point.ok_or(HostTaskError::NoCommonPoint)?);
    host.context.common_points.hold(Holder::Recovery, &point);
    Ok(point)
}

async fn verify(
    host: &Host,
    disk: DiskId,
    mode: VerifyMode,
    called_off: impl Future<Output = ()>,
) -> Result<Verified, HostTaskError> {
    Ok(copy::verify(&*owner(host, disk)?, mode, called_off).await?)
}

async fn audit(
    host: &Host,
    id: u64,
    disk: DiskId,
    is_hurried: bool,
) -> Result<Verified, HostTaskError> {
    let owner = owner(host, disk)?;
    Ok(copy::audit_standby(&owner, is_hurried, withdrawal(host, id)).await?)
}

async fn scrub(
    host: &Host,
    id: u64,
    disk: DiskId,
    slice: ScrubSlice,
) -> Result<Verified, HostTaskError> {
    let is_wanted = || host.host_tasks.lock().contains_key(&id);
    Ok(copy::scrub(&*owner(host, disk)?, slice, is_wanted).await?)
}

fn owner(host: &Host, disk: DiskId) -> Result<Arc<LocalCopy>, HostTaskError> {
    host.disk(disk)
        .and_then(|disk| disk.copy(disk.record_cache.record()?.owner.copy))
        .ok_or(HostTaskError::OwnerNotHere)
}

async fn check_fit(host: &Host, id: CopyId, size_bytes: u64) -> Result<Verified, HostTaskError> {
    let copy = host.copy(id).ok_or(HostTaskError::CopyNotOpen)?;
    let store = CopyStore::new(&host.context, &copy.drive);
    unblock(move || store.check_fit(copy.volume.identity(), size_bytes)).await?;
    Ok(Verified::default())
}

async fn count_data(host: &Host, id: CopyId) -> Result<Verified, HostTaskError> {
    const PIECE_BYTES: u64 = 1 << 20;
    let copy = host.copy(id).ok_or(HostTaskError::CopyNotOpen)?;
    let count = move || {
        let (image, mut data_bytes) = (copy.volume.image(), 0);
        for extent in image.data_in(0..image.size_bytes()) {
            for piece in pieces(extent?, PIECE_BYTES) {
                let data = image.read_shared(piece.clone())?;
                let parts = WriteOp::sparse(piece.start, &data);
                data_bytes += parts.map(|it| it.payload().len() as u64).sum::<u64>();
            }
        }
        Ok::<_, StoreError>(data_bytes)
    };
    Ok(Verified {
        data_bytes: Some(unblock(count).await?),
        ..Verified::default()
    })
}

fn io_stats(host: &Host, id: CopyId) -> Result<Verified, HostTaskError> {
    let copy = host.copy(id).ok_or(HostTaskError::CopyNotOpen)?;
    Ok(Verified {
        io_stats: Some(copy.io_stats().into()),
        ..Verified::default()
    })
}

fn guest_stats(host: &Host, disk: DiskId) -> Verified {
    let entry = host.context.guest_waits.all().remove(&disk);
    Verified {
        io_stats: entry.map(|it| request_stats::io_stats(&it.waits, Duration::ZERO).into()),
        ..Verified::default()
    }
}

async fn begin_backup(
    host: &Host,
    id: BackupId,
    owners: &[CopyId],
) -> Result<Verified, HostTaskError> {
    let owners: Option<Vec<_>> = owners.iter().map(|copy| host.copy(*copy)).collect();
    let owners = owners.ok_or(HostTaskError::CopyNotOpen)?;
    Ok(Verified {
        exports: copy::begin_backup(owners, id).await?,
        ..Verified::default()
    })
}

async fn take_snapshot(
    host: &Host,
    id: SnapshotId,
    owners: &[CopyId],
) -> Result<Verified, HostTaskError> {
    let owners: Option<Vec<_>> = owners.iter().map(|copy| host.copy(*copy)).collect();
    Ok(Verified {
        snapshots: copy::take_snapshot(owners.ok_or(HostTaskError::CopyNotOpen)?, id).await?,
        ..Verified::default()
    })
}

async fn check_backup(host: &Host, copy: CopyId, id: BackupId) -> Result<Verified, HostTaskError> {
    if host.copy(copy).is_none() {
        crate::host::drive_watch::await_opened(&host.disks()).await;
        // A former owner's successor may be about to be made.
        for (disk, _) in host
            .records()
            .filter(|(_, it)| it.role(copy) == Some(tidewater_ownership::Role::Standby))
        {
            disk.await_copy(copy).await;
        }
    }
    host.copy(copy).ok_or(BackupError::Gone)?.open_backup(id)?;
    Ok(Verified::default())
}

async fn close_backup(host: &Host, copy: CopyId, id: BackupId) -> Result<Verified, HostTaskError> {
    if let Some(copy) = host.copy(copy) {
        copy.close_backup(id).await;
    }
    Ok(Verified::default())
}
