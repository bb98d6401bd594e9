//! Makes the frozen views of a history into backups that outlast their agents.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_ownership::{BACKUPS_MAX, BackupId};
use tidewater_volume::{FrozenView, OpenBackup, Terms};

use crate::drives::has_kept_backups;
use crate::guest::Stamps;
use crate::host::Host;

/// The backups of one host.
#[derive(Debug, Default)]
pub(crate) struct KeptBackups {
    /// What each backup held that any process has tried to keep.
    contents: BTreeMap<BackupId, Stamps>,
    open: Vec<(BackupId, OpenBackup)>,
}

/// Returns the terms for a new view. It may last only in a history that keeps backups.
pub(crate) fn any_terms(pinned_bytes_max: u64) -> Terms {
    Terms {
        pinned_bytes_max,
        may_last: has_kept_backups() && fastrand::u8(..4) > 0,
    }
}

impl Host {
    /// Has every later check make sure that `reader` still sees `content`. It may become a backup, and another may end.
    pub(crate) fn add_reader(&mut self, reader: Arc<FrozenView>, content: Stamps) {
        if has_kept_backups() && fastrand::u8(..4) > 0 {
            let open = &mut self.backups.open;
            while fastrand::usize(..BACKUPS_MAX) < open.len() {
                let (id, ended) = open.remove(fastrand::usize(..open.len()));
                crate::tolerate(self.volume.end_backup(id, &ended));
            }
            let (id, frozen_view) = (BackupId(fastrand::u64(..)), Arc::clone(&reader));
            let changes = None;
            let backup = OpenBackup {
                frozen_view,
                changes,
            };
            crate::tolerate(self.volume.keep_backup(id, &backup));
            self.backups.contents.insert(id, content.clone());
            open.push((id, backup));
        } else if has_kept_backups() {
            crate::tolerate(self.volume.keep_up_history());
        }
        self.readers.push((reader, content));
    }

    /// Has a successor go on with the backups of its `predecessor`, and checks them.
    pub(crate) fn inherit_backups(&mut self, predecessor: &Self) {
        self.backups.contents = predecessor.backups.contents.clone();
        self.restore_backups();
    }

    /// Takes over the backups that a new process has found, and checks them.
    pub(crate) fn restore_backups(&mut self) {
        self.backups.open = self.volume.take_restored_backups();
        for (id, backup) in &self.backups.open {
            let content = self.backups.contents[id].clone();
            (self.readers).push((Arc::clone(&backup.frozen_view), content));
        }
        self.check_readers();
    }
}
