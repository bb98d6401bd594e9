//! The rules for winning the next epoch.
//!
//! Each request names the epoch that it expects the record to be at. Of all requests that name the
//! same epoch, the first valid one wins, and the others are refused.

use crate::gaps::Gap;
use crate::ids::{CopyId, Epoch, MoveId};
use crate::record::{CopyLocation, DiskRecord, KeepReason, Move, MoveStats, Outcome, UnixSeconds};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    pub(super) fn claim(
        &mut self,
        copy: CopyId,
        from: Epoch,
        lost_writes: bool,
        size_bytes: u64,
    ) -> Result<(), Refusal> {
        require(self.owner.copy == copy, Refusal::Copy(copy))?;
        if self.epoch == Epoch::UNINITIALIZED {
            self.size_bytes = size_bytes;
        }
        self.advance(from, lost_writes)
    }

    pub(super) fn commit(
        &mut self,
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        move_stats: MoveStats,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        if let Some(job) = &self.moving {
            self.expect_equal_after_handoff(&job.to)?;
        }
        self.advance(from, false)?;
        let former_owner = self.owner.copy;
        let is_promotion = (self.moving.as_ref()).is_some_and(|job| self.is_promotion(job));
        let (job, outcome) = self.hand_over(id, copy, from, move_stats, now)?;
        if is_promotion {
            self.name_successor(former_owner, &job)?;
        }
        Ok((job, outcome))
    }

    /// Records that the new standby may trust the image of `former_owner`, which stopped serving
    /// before it lost the disk. After a failover that is not so.
    fn name_successor(&mut self, former_owner: CopyId, job: &Move) -> Result<(), Refusal> {
        self.retired_mut(former_owner)?.successor = Some(job.successor);
        self.pass_exports_on(former_owner, job.successor);
        Ok(())
    }

    pub(super) fn fail_over(
        &mut self,
        copy: CopyId,
        from: Epoch,
        id: MoveId,
        lost_writes: bool,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        let standby = self.standby_mut()?;
        require(standby.location.copy == copy, Refusal::Copy(copy))?;
        let mark = standby.in_sync_from.ok_or(Refusal::OutOfSync)?;
        let standby = standby.location.clone();
        self.expect_no_difference(&standby)?;
        require(self.move_mut(id)?.may_fail_over, Refusal::Held(id))?;
        let is_provisional = self.provisional.is_some();
        self.advance(from, lost_writes)?;
        let former_owner = self.owner.copy;
        let ended = self.hand_over(id, copy, from, MoveStats::default(), now)?;
        if !self.snapshots.taken.is_empty() {
            // Only the reports show whether the standby had received them. The former owner becomes a seed once they do.
            self.retired_mut(former_owner)?.discard = false;
        }
        if is_provisional {
            // The former owner has not confirmed that its standby was still in sync.
            let retired = self.retired_mut(former_owner)?;
            retired.discard = false;
            retired.kept = Some(KeepReason::Diverged);
            // It may also have gone on with replicas that this record has forgotten.
            self.gaps.add(Gap {
                after: self.reached.max(mark),
                until: self.epoch,
                is_overruled: true,
            });
        }
        // The former owner may have sent a replacement writes that it could no longer acknowledge.
        let replacement = self.standby_mut()?.replacement_location().cloned();
        self.rehome_standby(None, now)?;
        if let Some(replacement) = replacement.filter(|_| is_provisional) {
            // If the standby was no longer in sync, those writes were acknowledged.
            let retired = self.retired_mut(replacement.copy)?;
            (retired.discard, retired.owned) = (false, Some(from));
            retired.kept = Some(KeepReason::AheadOfOwner);
        }
        Ok(ended)
    }

    pub(super) fn promote_rebuilt(
        &mut self,
        copy: CopyId,
        from: Epoch,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        require(self.in_sync().is_some(), Refusal::OutOfSync)?;
        let new = self.rebuilding.take_if(|location| location.copy == copy);
        let old = std::mem::replace(&mut self.owner, new.ok_or(Refusal::Copy(copy))?);
        // The write session ends, because the standby may have lost power along with the owner.
        self.advance(from, true)?;
        self.retire(old, Some(from), now).stopped_first = true;
        self.rehome_standby(None, now)
    }

    pub(crate) fn expect_epoch(&self, expected: Epoch) -> Result<(), Refusal> {
        require(
            self.epoch == expected,
            Refusal::Epoch {
                expected,
                now: self.epoch,
            },
        )
    }

    /// Raises the epoch by one, if the record is at `from`, and clears the standby's in-sync mark.
    fn advance(&mut self, from: Epoch, lost_writes: bool) -> Result<(), Refusal> {
        self.expect_epoch(from)?;
        self.epoch = from.next();
        if lost_writes {
            self.no_loss_since = self.epoch;
        }
        self.known_owner = None;
        self.provisional = None;
        self.approved = None;
        self.clear_in_sync();
        Ok(())
    }

    /// Makes the move's destination the owner, and retires the old owner. After a promotion, a new
    /// copy on the old owner's host becomes the standby.
    fn hand_over(
        &mut self,
        id: MoveId,
        copy: CopyId,
        from: Epoch,
        move_stats: MoveStats,
        now: UnixSeconds,
    ) -> Result<(Move, Outcome), Refusal> {
        let job = self.move_mut(id)?.clone();
        require(job.to.copy == copy, Refusal::Copy(copy))?;
        require(job.admitted && !job.held, Refusal::Held(id))?;
        let old = std::mem::replace(&mut self.owner, job.to.clone());
        if self.is_promotion(&job) {
            self.standby_mut()?.location = CopyLocation {
                host: old.host.clone(),
                copy: job.successor,
            };
            // The new standby reuses the old owner's data, unless that is in an imported file.
            self.retire(old, Some(from), now).discard = true;
        } else {
            let retired = self.retire(old, Some(from), now);
            retired.stopped_first = true;
            retired.is_tracked = job.may_be_returned();
        }
        self.moving = None;
        Ok((job, Outcome::Completed(move_stats)))
    }
}
