//! Takes the instants of backups, and keeps them for their exports.
//!
//! The disk's owner leads ([`owner`]), because it keeps the change records. It has its standby take the
//! frozen view if that can be done within a few seconds ([`frozen_views`]), and otherwise takes one itself.
//! `tidewater_volume::Volume::begin_change_record` and its module say why the steps are in their order.
//! A sync standby is also given change records of its own ([`sharing`]).
//!
//! A frozen view lives only in this process. If the agent restarts or the copy is closed, the backup has been
//! given up, and its export is refused. The change records are not affected.

mod exchange;
mod frozen_views;
mod owner;
mod sharing;

use std::io;
use std::sync::Arc;

use tidewater_ownership::{Backup, BackupId, DiskName};
use tidewater_volume::{ChangedBlocks, FrozenView, unblock};

pub(crate) use self::frozen_views::export_for_owner;
pub(crate) use self::owner::begin_backup;
pub(super) use self::sharing::keep_shared;
pub(crate) use self::sharing::take_change_record;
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
    #[error("its host has restarted, or no longer has that copy")]
    Gone,
    #[error("{0}")]
    GivenUp(String),
    #[error(transparent)]
    Io(#[from] io::Error),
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
        let closed = unblock(move || {
            open.frozen_view.disconnect("the backup has been ended");
            volume.stop_tracking_if_unused()
        });
        if let Err(error) = closed.await {
            tracing::warn!(%error, "cannot stop tracking writes after a backup");
        }
        self.backups.0.lock().remove(&id);
    }

    /// Exports `frozen_view` for as long as the disk's record wants `backup` from this copy.
    fn export_backup(
        self: &Arc<Self>,
        backup: &Backup,
        frozen_view: Arc<FrozenView>,
        changes: ChangedBlocks,
    ) {
        let (id, copy) = (backup.id, Arc::clone(self));
        let changes = backup.since.clone().map(|since| (since, changes));
        let open = Arc::new(OpenBackup {
            frozen_view,
            changes,
        });
        // Clients must never see two instants under one id.
        self.backups.0.lock().entry(id).or_insert(open);
        self.context.runtime.spawn(async move {
            let is_unwanted = |cached: &Option<CachedRecord>| {
                let backup = cached.as_ref().and_then(|cached| cached.record.backup(id));
                backup.is_none_or(|backup| !backup.is_wanted_from(copy.id()))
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
