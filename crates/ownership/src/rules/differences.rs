//! The rules for a replica that a verification has found to differ from its owner.
//!
//! Nobody knows which of the two copies is right, so neither may replace the other. The replica
//! does not become the owner and is not the source of a rebuild. If it loses its role, it is kept.
//! This lasts until a verification finds no difference, or until an operator deletes the disk or
//! forces it to start from that replica.
//!
//! A repair makes one exception. The owner that was told to repair the replica may hand over to it,
//! because a handoff first sends every dirty block. A crash makes the owner forget those blocks, so
//! the exception ends with the owner's epoch, and does not cover a failover or a rebuild.

use crate::ids::CopyId;
use crate::record::{
    CopyLocation, Difference, DiskRecord, KeepReason, Move, Outcome, Role, UnixSeconds,
};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    /// Returns whether `copy` was found to differ from its owner, and has not been found equal since.
    pub fn differs(&self, copy: CopyId) -> bool {
        self.difference(copy).is_some()
    }

    /// Checks that `replica` is not known to differ, so that its data may be used without the owner.
    pub fn expect_no_difference(&self, replica: &CopyLocation) -> Result<(), Refusal> {
        let refusal = Refusal::Differs(replica.host.clone());
        require(!self.differs(replica.copy), refusal)
    }

    /// Checks that a handoff in the present epoch would leave `replica` with no known difference.
    pub fn expect_equal_after_handoff(&self, replica: &CopyLocation) -> Result<(), Refusal> {
        let found = self.difference(replica.copy);
        let is_equal = found.is_none_or(|found| found.repaired_in == Some(self.epoch));
        require(is_equal, Refusal::Differs(replica.host.clone()))
    }

    pub(super) fn store_verification(&mut self, equal: &[CopyId], found: &[Difference]) {
        self.differences
            .retain(|old| !equal.contains(&old.replica.copy));
        for difference in found {
            // The replica may have been discarded while it was compared.
            let role = self.role(difference.replica.copy);
            if role.is_some_and(|role| role != Role::Discarded) {
                if self.take_difference(difference.replica.copy).is_none() {
                    self.distrust_backups();
                }
                self.differences.push(difference.clone());
            }
        }
    }

    /// Fails a move that must not hand over, unless an operator holds it and so can still repair it.
    ///
    /// The move ends in the change that rules its handoff out. Otherwise a commit could be refused,
    /// and a delayed copy of that request be accepted after the next verification.
    pub(super) fn fail_move_to_differing_copy(
        &mut self,
        now: UnixSeconds,
    ) -> Option<(Move, Outcome)> {
        let goes_on_by_itself = |job: &&Move| !job.held || job.evacuation.is_some();
        let job = self.moving.as_ref().filter(goes_on_by_itself)?;
        self.expect_equal_after_handoff(&job.to).err()?;
        let reason = format!("its copy on {} was found to differ", job.to.host);
        self.end_any_move(Outcome::Failed(reason), now)
    }

    /// Keeps each copy that differs and has been retired. This follows every change to a record, so
    /// no other rule needs to know of differences when it retires or discards a copy.
    pub(crate) fn keep_differing_copies(&mut self) {
        self.reverse_owners_difference();
        for found in self.differences.clone() {
            if let Ok(retired) = self.retired_mut(found.replica.copy) {
                if retired.kept.is_none() {
                    retired.kept = Some(KeepReason::Differs);
                    retired.discard = false;
                }
                self.take_difference(found.replica.copy);
            }
        }
    }

    /// Moves a finding about the owner to the copy that has the former owner's data. The owner has
    /// one if an operator forced the disk to start there, or if a handoff overtook the verification.
    fn reverse_owners_difference(&mut self) {
        let found = self.take_difference(self.owner.copy);
        let Some(found) = found.filter(|found| found.repaired_in.is_none()) else {
            return;
        };
        let former_owners = self
            .copies()
            .filter(|(at, role)| at.host == found.owner && *role != Role::Discarded)
            .filter(|(at, _)| **at != self.owner);
        let reversed = Vec::from_iter(former_owners.map(|(at, _)| Difference {
            replica: at.clone(),
            owner: self.owner.host.clone(),
            repaired_in: None,
        }));
        self.store_verification(&[], &reversed);
    }

    fn difference(&self, copy: CopyId) -> Option<&Difference> {
        let mut differences = self.differences.iter();
        differences.find(|found| found.replica.copy == copy)
    }

    fn take_difference(&mut self, copy: CopyId) -> Option<Difference> {
        let is_about_copy = |found: &mut Difference| found.replica.copy == copy;
        self.differences.extract_if(.., is_about_copy).next()
    }
}
