//! Whether a former owner's writes are part of the disk, when a restored registry cannot tell.
//!
//! An owner with a lower epoch is usually a predecessor of the one with the higher. But a registry
//! that had gone back may have let it win an epoch after the disk was taken from it. The later
//! owner's own list of its predecessors tells the two cases apart.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{DiskRecord, Epoch, Validity};

use super::Cluster;

impl Cluster {
    /// If the recorded owner may hold writes that `winner` lacks, the last epoch that it owned.
    /// `winner` has a higher epoch than the record, and is about to take the owner's place.
    pub(crate) fn branch_of_displaced_owner(
        &self,
        record: &DiskRecord,
        winner: &CopyReport,
    ) -> Option<Epoch> {
        let owner = &record.owner;
        if owner.copy == winner.copy || record.is_written_off() {
            return None;
        }
        if let Some(presence) = self.post_restore_report(&owner.host) {
            let copy = presence.copies.get(&owner.copy)?;
            let is_branch = Self::serves_alone(copy)
                || (has_last_writes(copy)
                    && !winner.predecessors.include(copy.copy, copy.epochs.won));
            return is_branch.then_some(copy.epochs.won);
        }
        let is_branch = match winner.predecessors.last_epoch_of(owner.copy) {
            Some(last) => last < record.epoch,
            // The copy may have been deleted long ago. A report that is still awaited will tell.
            None => !self.catalog.awaits(&owner.host) && record.epoch > Epoch::UNINITIALIZED,
        };
        is_branch.then_some(record.epoch)
    }

    /// Whether `copy` is a former owner whose last writes the recorded owner cannot be shown to have.
    pub(crate) fn is_stranded_owner(&self, record: &DiskRecord, copy: &CopyReport) -> bool {
        let won = copy.epochs.won;
        if !has_last_writes(copy)
            || copy.copy == record.owner.copy
            || won > record.epoch
            || record.deleted
        {
            return false;
        }
        let owner = self
            .copy_report(&record.owner)
            .filter(|own| own.state != CopyState::Missing);
        // A copy that was made by an older version lists no predecessors.
        let noted = owner
            .map(|own| &own.predecessors)
            .filter(|noted| !noted.is_empty());
        match noted {
            Some(predecessors) => !predecessors.include(copy.copy, won),
            None => !record
                .retired
                .iter()
                .any(|retired| retired.location.copy == copy.copy && retired.owned >= Some(won)),
        }
    }
}

/// Whether the copy has owned the disk, and has never heard of a successor.
fn has_last_writes(copy: &CopyReport) -> bool {
    copy.epochs.won > Epoch::UNINITIALIZED && copy.epochs.validity == Validity::Live
}
