//! The rules for growing and deleting a disk.

use crate::ids::Epoch;
use crate::record::{DiskRecord, Move, Outcome, UnixSeconds};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    pub(super) fn grow(&mut self, size_bytes: u64) -> Result<(), Refusal> {
        self.expect_no_foreground_move()?;
        require(
            size_bytes >= self.size_bytes,
            Refusal::Shrink(self.size_bytes),
        )?;
        self.size_bytes = size_bytes;
        Ok(())
    }

    pub(super) fn delete(&mut self, now: UnixSeconds) -> Option<(Move, Outcome)> {
        for host in self.attached.clone() {
            self.detach(&host);
        }
        let cause = "the disk was deleted".to_owned();
        let ended = self.end_any_move(Outcome::Aborted(Some(cause)), now);
        self.discard_standbys(now);
        self.retire(self.owner.clone(), Some(self.epoch), now);
        for retired in &mut self.retired {
            retired.discard |= retired.kept.is_none();
        }
        self.differences.clear();
        self.protected_with.clear();
        self.backups.clear();
        self.snapshots = crate::Snapshots::default();
        self.deleted = true;
        self.was_deleted_in_doubt = self.provisional.is_some();
        ended
    }

    /// Checks that the disk is initialized, which means that its first copy exists and has claimed
    /// an epoch.
    pub(crate) fn expect_initialized(&self) -> Result<(), Refusal> {
        require(self.epoch > Epoch::UNINITIALIZED, Refusal::Uninitialized)
    }
}
