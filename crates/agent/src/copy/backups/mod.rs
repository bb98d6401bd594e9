//! Takes the instants of backups, and keeps them for their exports.
//!
//! The disk's owner leads ([`owner`]), because it keeps the change records. It has its standby take the
//! frozen view if that can be done within a few seconds ([`frozen_views`]), and otherwise takes one itself.
//! `tidewater_volume::Volume::begin_change_record` and its module say why the steps are in their order.
//! A sync standby is also given change records of its own ([`sharing`]).
//!
//! The copy's history keeps the instant, so it outlasts the agent. Until a controller has admitted the agent it lives only in this
//! process, since version 11 would write to the image without saving anything.

mod exchange;
mod frozen_views;
mod owner;
mod sharing;
mod snapshot_transfer;

use std::io;
use std::sync::Arc;

use tidewater_ownership::{Backup, BackupId, DiskName};
use tidewater_version::Version;
use tidewater_volume::{ChangedBlocks, FrozenView, Terms, unblock};

pub(crate) use self::frozen_views::export_for_owner;
pub(crate) use self::owner::begin_backup;
pub(super) use self::sharing::keep_shared;
pub(crate) use self::sharing::take_change_record;
pub(super) use self::snapshot_transfer::fetch_snapshots;
pub(super) use self::snapshot_transfer::{ReceivedSnapshots, SentSnapshots, keep_sent};
pub(crate) use self::snapshot_transfer::{lend_snapshots, take_snapshots};
use super::handle::LocalCopy;
use super::open_backups::OpenBackup;
use crate::context::CachedRecord;

/// Why a backup could not be begun, or has no export. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum BackupError {
    #[error("the owner of {0} is not serving it")]
    NotServing(DiskName),
    #[error("the standby {0}")]
    Standby(&'static str),
    #[error("its host has lost its instant, or no longer has that copy")]
    Gone,
    #[error("{0}")]
    GivenUp(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Does the background work on the copy's lasting instants, for as long as it is open.
pub(super) async fn keep_history(copy: &LocalCopy) {
    loop {
        copy.volume.await_history_upkeep().await;
        tokio::time::sleep(super::checksums::UPKEEP_INTERVAL).await;
        let volume = Arc::clone(&copy.volume);
        if let Err(error) = unblock(move || volume.keep_up_history()).await {
            tracing::debug!(%error, "cannot store the list of layers; will try again");
        }
    }
}

impl LocalCopy {
    /// Returns the backup `id`, if this copy exports it and has not given it up.
    pub(crate) fn open_backup(&self, id: BackupId) -> Result<Arc<OpenBackup>, BackupError> {
        let open = self.backups.0.lock().get(&id).cloned();
        let open = open.ok_or(BackupError::Gone)?;
        match open.frozen_view.failure() {
            Some(why) => Err(BackupError::GivenUp(why.to_owned())),
            None => Ok(open),
        }
    }

    /// Whether this copy exports any backup that it has not given up.
    pub(super) fn exports_backup(&self) -> bool {
        (self.backups.0.lock().values()).any(|open| open.frozen_view.failure().is_none())
    }

    /// Closes the export of backup `id`, if this copy has it, and frees its space.
    pub(crate) async fn close_backup(&self, id: BackupId) {
        let Some(open) = self.backups.0.lock().get(&id).cloned() else {
            return;
        };
        let volume = Arc::clone(&self.volume);
        if let Err(error) = unblock(move || volume.end_backup(id, &open)).await {
            tracing::warn!(%error, "cannot tidy up after a backup");
        }
        self.backups.0.lock().remove(&id);
    }

    /// Returns the terms of a backup's frozen view.
    fn backup_terms(&self, pinned_bytes_max: u64) -> Terms {
        Terms {
            pinned_bytes_max,
            may_last: self.context.has_version(Version::FIRST),
        }
    }

    /// Keeps `frozen_view` as the instant of `backup`, and exports it.
    async fn export_backup(
        self: &Arc<Self>,
        backup: &Backup,
        frozen_view: Arc<FrozenView>,
        changes: ChangedBlocks,
    ) -> io::Result<()> {
        let (id, copy) = (backup.id, Arc::clone(self));
        let changes = backup.since.clone().map(|since| (since, changes));
        let open = OpenBackup {
            frozen_view,
            changes,
        };
        // This runs to its end even if the caller has gone, so that whatever is kept is also released.
        let export = self.context.runtime.spawn(async move {
            let volume = Arc::clone(&copy.volume);
            let open = unblock(move || volume.keep_backup(id, &open).map(|()| open)).await?;
            copy.serve_backup(id, open);
            Ok(())
        });
        export.await?
    }

    /// Exports the backups that the copy kept when it was last closed.
    pub(super) fn restore_backups(self: &Arc<Self>) {
        for (id, open) in self.volume.take_restored_backups() {
            self.serve_backup(id, open);
        }
    }

    /// Exports `open` for as long as the disk's record wants backup `id` from this copy.
    fn serve_backup(self: &Arc<Self>, id: BackupId, open: OpenBackup) {
        let copy = Arc::clone(self);
        // Clients must never see two instants under one id.
        self.backups.0.lock().entry(id).or_insert(open.into());
        self.context.runtime.spawn(async move {
            let is_unwanted = |cached: &Option<CachedRecord>| {
                (cached.as_ref()).is_some_and(|it| !it.record.wants_backup_from(id, copy.id()))
            };
            let mut records = copy.record_cache.subscribe();
            let unwanted = async { records.wait_for(is_unwanted).await.is_ok() };
            // Closing the copy disconnects its frozen views.
            if copy.stopped.run_until_cancelled(unwanted).await.is_some() {
                copy.close_backup(id).await;
            }
        });
    }
}
