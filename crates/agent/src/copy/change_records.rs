//! Which backlogs an owner keeps.

use tidewater_ownership::{CopyId, DiskRecord};

/// Returns the peers whose backlogs an owner must keep.
pub(super) fn backlogs_to_keep(record: &DiskRecord) -> Vec<CopyId> {
    let mut kept = Vec::from_iter(record.replica_locations().map(|replica| replica.copy));
    kept.extend(record.tracked_backups().map(|backup| backup.id.as_peer()));
    kept
}
