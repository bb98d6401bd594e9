//! Takes a copy's snapshots, releases those that its record disowns, and reports on both.
//!
//! Invariant: a copy that reports a record as acted on holds no snapshot which that disowns, and never will.
//!
//! Say that an attempt is deleted while the owner still takes it. Taking and releasing share a lock, and a snapshot is taken only
//! if the newest record wants it. So either it is never taken, or it is released before that record is reported.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ownership::{DiskName, DiskRecord, Snapshot, SnapshotId, SnapshotReport};
use tidewater_volume::{FrozenView, Volume, unblock};
use tokio::time::{sleep, timeout};

use super::handle::LocalCopy;

/// How long an owner may take to learn of a snapshot and to be serving. It is a judgement, which allows for a
/// restart of the agent or a handoff that is given up.
const SERVING_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Why a snapshot could not be taken or opened. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SnapshotError {
    #[error("the owner of {0} is not serving it")]
    NotServing(DiskName),
    #[error("the snapshot has been deleted")]
    Deleted,
    #[error("this copy does not hold the snapshot")]
    NotHeld,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What one copy has done about its record's snapshots.
#[derive(Debug, Default)]
pub(crate) struct SnapshotKeeper {
    /// Held while the copy comes to hold a snapshot, or releases any.
    changing: Arc<tokio::sync::Mutex<()>>,
    acted_on: Mutex<Option<Arc<DiskRecord>>>,
    pub(super) revert_claim: super::revert_room::RevertClaim,
}

/// Takes one instant of the disks that `owners` serve, and keeps it as their pending snapshot `id`.
pub(crate) async fn take_snapshot(
    mut owners: Vec<Arc<LocalCopy>>,
    id: SnapshotId,
) -> Result<Vec<Snapshot>, SnapshotError> {
    let order = Vec::from_iter(owners.iter().map(|it| it.id()));
    // All tasks take the locks in one order.
    owners.sort_by_key(|it| it.id());
    owners.dedup_by_key(|it| it.id());
    for copy in &owners {
        copy.await_order(id).await?;
    }
    let mut locks = Vec::new();
    for copy in &owners {
        locks.push(copy.snapshots.changing.lock().await);
    }
    // An agent that has restarted is given the task again.
    if !owners.iter().all(|it| it.stored_snapshot(id).is_some()) {
        let parts = owners.iter().map(|copy| {
            let record = copy.record_cache.record().ok_or(SnapshotError::Deleted)?;
            let pending = record.snapshots.pending.iter().find(|it| it.id == id);
            Ok((
                Arc::clone(&copy.volume),
                pending.ok_or(SnapshotError::Deleted)?.clone(),
            ))
        });
        let parts = parts.collect::<Result<Vec<_>, SnapshotError>>()?;
        unblock(move || Volume::take_snapshots(&parts)).await?;
    }
    drop(locks);
    for copy in &owners {
        // An owner whose sync standby has replaced it may hold writes that the disk never had.
        (copy.volume.wait_for_standby(false).await).map_err(io::Error::other)?;
    }
    futures_util::future::join_all(owners.iter().map(|it| it.spread_snapshot())).await;
    let stored = |wanted| {
        owners
            .iter()
            .find(|it| it.id() == wanted)?
            .stored_snapshot(id)
    };
    (order.into_iter().map(stored).collect::<Option<_>>()).ok_or(SnapshotError::NotHeld)
}

/// Releases the snapshots that the copy's record disowns, for as long as the copy is open.
pub(super) async fn keep_current(copy: &LocalCopy) {
    let mut records = copy.record_cache.subscribe();
    loop {
        records.mark_unchanged();
        match copy.release_disowned().await {
            Ok(true) if records.changed().await.is_err() => return,
            Ok(true) => {}
            Ok(false) => sleep(RETRY_INTERVAL).await,
            Err(error) => {
                tracing::warn!(%error, "cannot release a snapshot; will try again");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

impl LocalCopy {
    /// Waits until this copy serves under a record that wants the snapshot `id`. That record was made after the operator's
    /// command began, so the copy has every write that was acknowledged before then.
    async fn await_order(&self, id: SnapshotId) -> Result<(), SnapshotError> {
        let mut records = self.record_cache.subscribe();
        let is_ready = async {
            let listed =
                records.wait_for(|it| it.as_ref().is_some_and(|it| it.record.wants_snapshot(id)));
            let owner = listed
                .await
                .ok()
                .and_then(|it| Some(it.as_ref()?.record.owner.copy));
            owner == Some(self.id()) && self.volume.gate().decided().await
        };
        match timeout(SERVING_TIMEOUT, is_ready).await {
            Ok(true) => Ok(()),
            Ok(false) | Err(_) => Err(SnapshotError::NotServing(self.disk_name())),
        }
    }

    /// Has `keep` make this replica hold the snapshot `id`, unless the newest record no longer wants that.
    pub(super) async fn keep_snapshot_if_wanted(
        &self,
        id: SnapshotId,
        keep: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let _changing = self.snapshots.changing.lock().await;
        if !self
            .record_cache
            .record()
            .is_some_and(|it| it.wants_snapshot(id))
        {
            return Err(io::Error::other(SnapshotError::Deleted));
        }
        unblock(keep).await?;
        self.context.report_due.notify_one();
        Ok(())
    }

    /// Keeps this copy from taking or releasing any snapshot until the result is dropped.
    pub(super) async fn hold_snapshots(&self) -> tokio::sync::OwnedMutexGuard<()> {
        Arc::clone(&self.snapshots.changing).lock_owned().await
    }

    fn stored_snapshot(&self, id: SnapshotId) -> Option<Snapshot> {
        self.volume.snapshots().into_iter().find(|it| it.id == id)
    }

    /// Returns false if one must stay until this standby has all of a revert.
    async fn release_disowned(&self) -> io::Result<bool> {
        let _changing = self.snapshots.changing.lock().await;
        let Some(record) = self.record_cache.record() else {
            return Ok(true);
        };
        if self.volume.are_snapshots_unread() {
            let volume = Arc::clone(&self.volume);
            unblock(move || volume.restore_snapshots()).await?;
        }
        let is_needed =
            |it: &Snapshot| record.disowns_snapshot(it) && self.may_revert_to(&record, it.id);
        if self.volume.has_snapshot(is_needed) {
            return Ok(false);
        }
        let (held, judge) = (self.volume.snapshots(), Arc::clone(&record));
        // Of one that has been lost only a note is left, which matters while the record lists it.
        let is_unwanted = move |it: &Snapshot| {
            judge.disowns_snapshot(it) || (!judge.wants_snapshot(it.id) && !held.contains(it))
        };
        if self.volume.has_snapshot(&is_unwanted) {
            let volume = Arc::clone(&self.volume);
            unblock(move || volume.release_snapshots(is_unwanted)).await?;
            self.context.report_due.notify_one();
        }
        *self.snapshots.acted_on.lock() = Some(record);
        Ok(true)
    }

    pub(super) fn snapshot_report(&self) -> SnapshotReport {
        let (volume, record) = (&self.volume, self.snapshots.acted_on.lock().clone());
        let (stored, bytes) = (volume.snapshots(), volume.snapshot_bytes());
        let mut lost = volume.lost_snapshots();
        lost.extend(self.received_snapshots.refused.lock().clone());
        let is_owner = record.as_ref().is_some_and(|it| it.owner.copy == self.id());
        SnapshotReport {
            damaged: match is_owner {
                true => volume.doubted_snapshots(),
                false => Vec::new(),
            },
            is_unread: volume.are_snapshots_unread(),
            revert_room: self.revert_room(),
            ..SnapshotReport::new(record.as_deref(), self.id(), &stored, &lost, bytes)
        }
    }

    /// Opens the snapshot `id` for reading.
    pub(crate) async fn open_snapshot(
        &self,
        id: SnapshotId,
    ) -> Result<Arc<FrozenView>, SnapshotError> {
        let volume = Arc::clone(&self.volume);
        let view = unblock(move || volume.open_snapshot(id)).await?;
        view.ok_or(SnapshotError::NotHeld)
    }
}
