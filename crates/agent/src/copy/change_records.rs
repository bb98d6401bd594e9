//! Which backlogs an owner keeps, and what a copy stores when an evacuation has retired it.
//!
//! See [`tidewater_volume::Volume::store_final_checkpoint`].

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tidewater_ownership::{CopyId, DiskRecord, Epoch, Validity};
use tidewater_volume::unblock;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::handle::{LocalCopy, LocalRole};
use super::task::CopyTask;

/// How long a copy waits to hear whether its imported file must be read, since the file's device may hang. The
/// value is a judgement.
const ANNOUNCEMENT_TIME: Duration = Duration::from_secs(2);

/// Returns the peers whose backlogs an owner must keep.
pub(super) fn backlogs_to_keep(record: &DiskRecord) -> Vec<CopyId> {
    let mut kept = Vec::from_iter(record.replicas().map(|replica| replica.copy));
    kept.extend(record.tracked_backups().map(|backup| backup.id.as_peer()));
    kept
}

impl LocalCopy {
    /// Starts to track writes ahead of a handoff that brings backups' change records. The syncs that this takes
    /// would otherwise lengthen the guest's pause.
    pub(super) async fn prepare_change_record(&self, record: &DiskRecord) {
        if record.backups.is_empty() {
            return;
        }
        let volume = Arc::clone(&self.volume);
        let started = unblock(move || volume.track(|tracker| tracker.sync_image()));
        if let Err(error) = started.await {
            tracing::warn!(%error, "cannot start to track writes ahead of the handoff");
        }
    }
}

impl LocalCopy {
    /// Starts [`tidewater_volume::Volume::read_import`], which can take hours and so gets a thread of its own.
    pub(super) async fn read_import_in_background(&self) {
        if self.volume.identity().image.is_relative() {
            return;
        }
        let (volume, context) = (Arc::clone(&self.volume), Arc::clone(&self.context));
        let (begun, has_begun) = oneshot::channel();
        let read = move || {
            let is_due = volume.begin_reading_import();
            drop(begun);
            if is_due && let Err(error) = volume.read_import() {
                tracing::warn!(%error, "cannot read the imported file of a retired copy to its end");
            }
            context.report_due.notify_one();
        };
        if let Err(error) = thread::Builder::new().name("digest".into()).spawn(read) {
            tracing::warn!(%error, "cannot start to read the imported file of a retired copy");
        }
        // The report that ends the retirement must already show the reading.
        let _: Result<Result<(), _>, _> = timeout(ANNOUNCEMENT_TIME, has_begun).await;
    }
}

impl CopyTask {
    /// Stores the final checkpoint of a copy that has just been retired, once its streams have ended, and
    /// stops tracking its writes.
    pub(super) async fn finish_retiring(&mut self) {
        if !self.copy.status.borrow().is_retiring || self.outgoing.is_stopping() {
            return;
        }
        if self.deserves_final_checkpoint() {
            self.inbound.end().await;
            let handed_over = self.copy.standby_seed().map(|seed| seed.checkpoint);
            let volume = Arc::clone(&self.copy.volume);
            if let Err(error) = unblock(move || volume.store_final_checkpoint(handed_over)).await {
                tracing::warn!(%error, "cannot store a final checkpoint");
            }
        }
        if self.copy.volume.epochs().validity == Validity::Stale {
            // Nothing waits for this, because the copy may have been replaced for a device that hangs.
            let volume = Arc::clone(&self.copy.volume);
            let was_watched = self.copy.local_role() != LocalRole::Unknown;
            let releasing = tokio::task::spawn_blocking(move || {
                if let Err(error) = volume.track_only(&[]) {
                    tracing::debug!(%error, "cannot remove the logs of a stale copy");
                } else if let Err(error) = volume.release_import(was_watched) {
                    tracing::warn!(%error, "a change of the imported file would go unnoticed");
                }
                if let Err(error) = volume.note_retirement() {
                    tracing::debug!(%error, "the stale copy will have no date after a reboot");
                }
            });
            self.copy.read_import_in_background().await;
            // A copy without a final checkpoint has nothing to read until its file has been released.
            let copy = Arc::downgrade(&self.copy);
            tokio::spawn(async move {
                if releasing.await.is_ok()
                    && let Some(copy) = copy.upgrade()
                {
                    copy.read_import_in_background().await;
                }
            });
        }
        (self.copy.status).send_modify(|status| status.is_retiring = false);
        self.copy.context.report_due.notify_one();
    }

    fn deserves_final_checkpoint(&self) -> bool {
        let copy = &self.copy;
        let is_tracked = (copy.record_cache.record())
            .is_some_and(|record| record.tracked_retired_copies().any(|id| id == copy.id()));
        let epochs = copy.volume.epochs();
        let is_known = if epochs.won > Epoch::UNINITIALIZED {
            copy.standby_seed().is_some()
        } else {
            // An operator may have changed an imported file while this agent was down, knowing that
            // its standby had been replaced.
            copy.volume.identity().image.is_relative() || copy.local_role() == LocalRole::Replica
        };
        is_tracked && is_known && epochs.validity == Validity::Stale
    }
}
