//! Which backlogs an owner keeps.

use std::sync::Arc;

use tidewater_ownership::{CopyId, DiskRecord};
use tidewater_volume::unblock;

use super::handle::LocalCopy;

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
