//! The instants of backups that a copy holds for their exports.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::{BackupId, BackupName};
use tidewater_volume::{ChangedBlocks, FrozenView};

/// One instant of a disk, which this host exports.
#[derive(Debug)]
pub(crate) struct OpenBackup {
    pub frozen_view: Arc<FrozenView>,
    /// The name of an earlier backup, and the blocks that may have been written since.
    pub changes: Option<(BackupName, ChangedBlocks)>,
}

/// The backups that one copy exports. One that has been given up stays here until it is ended, so that
/// its clients can be told why.
#[derive(Debug, Default)]
pub(super) struct OpenBackups(pub Mutex<BTreeMap<BackupId, Arc<OpenBackup>>>);
