//! The instants of backups that a copy holds for their exports.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::BackupId;
pub(crate) use tidewater_volume::OpenBackup;

/// The backups that one copy exports. One that has been given up stays here until it is ended, so that
/// its clients can be told why.
#[derive(Debug, Default)]
pub(super) struct OpenBackups(pub Mutex<BTreeMap<BackupId, Arc<OpenBackup>>>);
