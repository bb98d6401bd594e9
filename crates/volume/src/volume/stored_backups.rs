//! Lets an open backup outlast its agent.
//!
//! Invariant: a backup is restored only with both its instant and its bitmap. The bitmap's file is written first, and the
//! history then holds the instant. Suppose that the copy's files are put back from a file-level backup, so that the layers may
//! not fit the image. Those files are removed as the copy is opened, and the instant is then released because it has none.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_bitmap::Packer;
use tidewater_ownership::{BACKUPS_MAX, BackupId, BackupName};
use tidewater_version::FILE_FORMAT_STAMPS;

use super::{ChangedBlocks, Volume};
use crate::error::{Corruption, VolumeError};
use crate::history::{FrozenView, Holder, Opener, Terms};
use crate::state::RecoveryPoint;
use crate::storage::{Directory, File, Reader, Writer};
use crate::units::PackedBlocks;

/// A copy may still hold some backups that the disk's record has forgotten.
const FILES: usize = 2 * BACKUPS_MAX;
/// The files hold no guest's data, so their salt need not be secret.
const SALT: u64 = u64::from_le_bytes(*b"tidebkup");

/// One instant of a disk that a copy exports.
#[derive(Debug)]
pub struct OpenBackup {
    /// The instant.
    pub frozen_view: Arc<FrozenView>,
    /// The name of an earlier backup, and the blocks that may have been written since.
    pub changes: Option<(BackupName, ChangedBlocks)>,
}

/// One record of a backup's file.
#[derive(Debug, Serialize, Deserialize)]
enum BackupEntry {
    Begin {
        id: BackupId,
        since: Option<BackupName>,
        pinned_bytes_max: u64,
    },
    Changed(PackedBlocks),
    End,
}

fn file_name(number: usize) -> PathBuf {
    format!("backup.{number}").into()
}

/// Durably keeps the backups of a copy that is not open from being restored.
pub(super) fn distrust(directory: &dyn Directory) -> io::Result<()> {
    if crate::history::exists(directory)? {
        (0..FILES).try_for_each(|number| directory.remove(&file_name(number)))?;
        directory.sync()?;
    }
    Ok(())
}

impl Volume {
    /// Returns the names that the files of a copy's open backups may have. They pass to a successor with the history.
    pub fn backup_files() -> Vec<PathBuf> {
        (0..FILES).map(file_name).collect()
    }

    /// Makes backup `id` outlast this process until its view is disconnected, if that was opened as one that
    /// [may last](Terms::may_last). No earlier release can open the copy afterwards. It blocks.
    pub fn keep_backup(&self, id: BackupId, backup: &OpenBackup) -> io::Result<()> {
        if backup.frozen_view.opener() != Opener::Backup {
            return Ok(());
        }
        let mut files = self.backup_files.lock();
        let holders = self.image.history().holders();
        // Clients must never see two instants under one id.
        if holders.contains(&Holder::Backup(id)) {
            return Err(VolumeError::ChangeRecordExists.into());
        }
        self.state.raise_format(FILE_FORMAT_STAMPS)?;
        files.retain(|_, it| holders.contains(&Holder::Backup(*it)) || *it == id);
        let own = files
            .iter()
            .find(|(_, it)| **it == id)
            .map(|(number, _)| *number);
        let number = own.or_else(|| (0..FILES).find(|it| !files.contains_key(it)));
        let number = number.ok_or(VolumeError::HistoryFull)?;
        files.insert(number, id);

        let mut writer = Writer::new(self.directory.create(&file_name(number))?, SALT);
        let begin = BackupEntry::Begin {
            id,
            since: backup.changes.as_ref().map(|(since, _)| since.clone()),
            pinned_bytes_max: backup.frozen_view.pinned_bytes_max(),
        };
        writer.append(&begin, &[])?;
        for blocks in backup.changes.iter().map(|(_, it)| &it.blocks) {
            for slice in blocks.whole_disk().pieces(1 << 23) {
                let mut packer = Packer::for_speed();
                blocks.pack(slice, &mut packer);
                writer.append(&BackupEntry::Changed(PackedBlocks(packer.finish())), &[])?;
            }
        }
        writer.append(&BackupEntry::End, &[])?;
        writer.sync_records()?;
        self.directory.sync()?;
        backup.frozen_view.keep_for(Holder::Backup(id))
    }

    /// Returns the backups that were kept when the copy was opened. Only the first call gets them.
    pub fn take_restored_backups(&self) -> Vec<(BackupId, OpenBackup)> {
        std::mem::take(&mut self.restored_backups.lock())
    }

    /// Opens the backups that have been kept, and releases those that cannot be read.
    pub(super) fn restore_backups(&self) -> io::Result<()> {
        let mut files = self.backup_files.lock();
        let history = self.image.history();
        let restored = &mut *self.restored_backups.lock();
        for number in 0..FILES {
            let Some(file) = self.directory.open(&file_name(number))? else {
                continue;
            };
            match self.read_backup(file) {
                Ok(Some((id, backup))) if restored.iter().all(|(other, _)| *other != id) => {
                    files.insert(number, id);
                    restored.push((id, backup));
                }
                Ok(_) => self.directory.remove(&file_name(number))?,
                Err(error) => {
                    tracing::warn!(%error, "an open backup cannot be read, and is given up");
                    self.directory.remove(&file_name(number))?;
                }
            }
        }
        let is_lost =
            |holder| matches!(holder, Holder::Backup(id) if !files.values().any(|it| *it == id));
        history.release(&self.image, is_lost)
    }

    fn read_backup(&self, file: Arc<dyn File>) -> io::Result<Option<(BackupId, OpenBackup)>> {
        let mut reader = Reader::new(file, SALT);
        let Some((
            BackupEntry::Begin {
                id,
                since,
                pinned_bytes_max,
            },
            _,
        )) = reader.read()?
        else {
            return Ok(None);
        };
        let terms = Terms {
            pinned_bytes_max,
            may_last: true,
        };
        let view = FrozenView::open_held(
            &self.image,
            Holder::Backup(id),
            RecoveryPoint::default(),
            terms,
        )?;
        let Some(frozen_view) = view else {
            return Ok(None);
        };
        let changed = ChangedBlocks::new(frozen_view.size_bytes());
        loop {
            match reader.read()? {
                Some((BackupEntry::Changed(part), _)) => changed.add(&part),
                Some((BackupEntry::End, _)) => break,
                _ => {
                    return Err(Corruption::DamagedLog {
                        offset: reader.offset(),
                    }
                    .into());
                }
            }
        }
        let changes = since.map(|since| (since, changed));
        Ok(Some((
            id,
            OpenBackup {
                frozen_view,
                changes,
            },
        )))
    }

    /// Ends backup `id`, and frees all its space. It blocks.
    pub fn end_backup(&self, id: BackupId, backup: &OpenBackup) -> io::Result<()> {
        backup.frozen_view.disconnect("the backup has been ended");
        self.image.history().merge_unwanted(&self.image);
        let mut files = self.backup_files.lock();
        self.state.check_open()?;
        for (number, _) in files.extract_if(.., |_, it| *it == id) {
            self.directory.remove(&file_name(number))?;
        }
        drop(files);
        self.stop_tracking_if_unused()
    }

    /// Waits until [`Volume::keep_up_history`] may have work.
    pub async fn await_history_upkeep(&self) {
        self.image.history().await_upkeep().await;
    }

    /// Stores how much has been saved for the copy's lasting instants, so that its loss would be noticed even after a power cut.
    /// It also frees what is no longer needed. It blocks.
    pub fn keep_up_history(&self) -> io::Result<()> {
        self.image.history().keep_up(&self.image)
    }

    /// Gives up every backup that may last, for this reason. It blocks.
    pub fn give_up_backups(&self, why: &str) {
        self.image.history().disconnect(Opener::Backup, why);
    }
}
