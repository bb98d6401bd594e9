//! A standby's change records for backups. `replica/change_log.rs` has their steps and their rule.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{BackupId, Position};

use super::{Folder, Replica};
use crate::error::VolumeError;
use crate::replica::change_log::StandbyChanges;
use crate::units::block_count;
use crate::write_op::WriteOp;

impl Folder {
    /// Lists the trims among `writes`, which are bound for the spill. That forgets a trim of a hole, so no fold would.
    pub(super) fn record_trims(&mut self, writes: &[WriteOp]) -> io::Result<()> {
        let trims = writes
            .iter()
            .filter(|it| matches!(it, WriteOp::Zero { .. }));
        self.changes.prepare_for(&Vec::from_iter(trims.cloned()))
    }
}

impl Replica {
    /// Begins this standby's change record for backup `id`, unless it has one. `position` must cover every
    /// write in the backup. This fails unless the standby has durably reached it, and has no point from a
    /// later epoch, of whose writes the owner might know nothing. It blocks.
    pub fn begin_change_record(
        &self,
        id: BackupId,
        position: Position,
    ) -> io::Result<Option<Arc<StandbyChanges>>> {
        let mut folder = self.folder.lock();
        let is_in_epoch =
            (self.point()).is_some_and(|point| point.position.epoch == position.epoch);
        if folder.is_given_up || !is_in_epoch || self.durable_position() < position {
            return Err(VolumeError::StandbyElsewhere.into());
        }
        let blocks = block_count(self.image.size_bytes());
        Ok(folder.changes.begin(id, blocks))
    }

    /// Stores `record`, to which the owner's record has been added. The owner must have read that after
    /// this one began. It blocks.
    pub fn confirm_change_record(&self, record: &Arc<StandbyChanges>) -> io::Result<()> {
        let mut folder = self.folder.lock();
        if folder.is_given_up {
            return Err(VolumeError::NotReplica.into());
        }
        folder.changes.confirm(record)
    }

    /// Drops the change records of the backups that are not `wanted`. It blocks.
    pub fn retain_change_records(&self, wanted: impl Fn(BackupId) -> bool) -> io::Result<()> {
        let mut folder = self.folder.lock();
        match folder.is_given_up {
            true => Ok(()),
            false => folder.changes.retain(wanted),
        }
    }

    /// Returns whether this standby had change records when it was opened.
    pub fn had_change_records(&self) -> bool {
        self.had_change_records
    }

    /// Durably adds the blocks of `write` to every change record, without making it. It blocks.
    pub(crate) fn record_change(&self, write: &WriteOp) -> io::Result<()> {
        (self.folder.lock().changes).prepare_for(std::slice::from_ref(write))
    }

    /// Returns the confirmed change records. It blocks.
    pub(crate) fn change_records(&self) -> Vec<Arc<StandbyChanges>> {
        self.folder.lock().changes.records().to_vec()
    }

    /// Durably drops every change record. It blocks.
    pub(crate) fn discard_change_records(&self) -> io::Result<()> {
        self.folder.lock().changes.discard_all()
    }
}
