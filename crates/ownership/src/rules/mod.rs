//! What each [`Change`] requires of a disk record, and what it does to the record.
//!
//! The rules work on a clone of the record. So a rule may modify the record before it has checked
//! everything, and a refusal halfway through still changes nothing.

mod attachments;
mod copies;
mod differences;
mod disk;
mod epochs;
mod moves;
mod standbys;

use crate::change::Change;
use crate::record::{DiskRecord, Move, Outcome, ReplicaStage, UnixSeconds};
use crate::refusal::{Refusal, require};

/// The result of a change that a record has accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The record after the change.
    pub record: DiskRecord,
    /// The move that the change ended, if any. It must be stored in the same transaction as the
    /// record.
    pub ended: Option<(Move, Outcome)>,
}

impl DiskRecord {
    /// Returns the record as it is after `change`, or the reason why the change is refused.
    ///
    /// The caller must store the result with a compare-and-swap against this version of the record.
    /// `now` is used only to note when copies were retired and snapshots were ordered.
    pub fn apply(&self, change: &Change, now: UnixSeconds) -> Result<Applied, Refusal> {
        let concerns_retired_copy = matches!(
            change,
            Change::Release { .. } | Change::Keep { .. } | Change::DiscardKept { .. }
        );
        require(!self.deleted || concerns_retired_copy, Refusal::Deleted)?;
        self.expect_no_revert_in_the_way(change)?;
        let mut record = self.clone();
        record.version += 1;
        // An older build could store such a record. The live role is the one that counts.
        (record.retired).retain(|retired| !self.is_in_use(retired.location.copy));
        let ended = record.change(change, now)?;
        let ended = ended.or_else(|| record.fail_move_to_differing_copy(now));
        assert!(
            record.epoch >= self.epoch,
            "a disk's epoch never falls, but {change:?} lowered it"
        );
        if record.owner != self.owner {
            // An owner that is replaced without a new epoch was written off as lost. Its
            // replacement has not held any epoch yet.
            let has_won = record.epoch > self.epoch;
            record.owner_since = if has_won {
                record.epoch
            } else {
                record.epoch.next()
            };
        }
        record.discard_pointless_rebuild(now);
        record.keep_differing_copies();
        record.dismiss_needless_standbys(&self.owner);
        let mut retired = record.retired.iter().map(|retired| retired.location.copy);
        if let Some(copy) = retired.find(|copy| record.is_in_use(*copy)) {
            return Err(Refusal::Copy(copy));
        }
        Ok(Applied { record, ended })
    }

    /// Returns whether a copy's request for `change` may be answered in the registry's present
    /// `generation`. If not, the copy must ask again once a roll call has settled the record. A
    /// provisional record answers every copy but its owner, and binds no process.
    pub fn is_settled_for(&self, change: &Change, generation: u64) -> bool {
        let is_from_owner = change.requesting_copy() == Some(self.owner.copy);
        let needs_owner = is_from_owner || matches!(change, Change::Bind { .. });
        self.generation == generation && !(self.provisional.is_some() && needs_owner)
    }

    /// Runs the rule for `change`, and returns the move that it ended, if any.
    fn change(
        &mut self,
        change: &Change,
        now: UnixSeconds,
    ) -> Result<Option<(Move, Outcome)>, Refusal> {
        let mut ended = None;
        match change {
            Change::Claim {
                copy,
                from,
                lost_writes,
                size_bytes,
            } => self.claim(*copy, *from, *lost_writes, *size_bytes)?,
            Change::Commit {
                copy,
                from,
                id,
                move_stats,
            } => ended = Some(self.commit(*copy, *from, *id, *move_stats, now)?),
            Change::Failover {
                copy,
                from,
                id,
                lost_writes,
            } => ended = Some(self.fail_over(*copy, *from, *id, *lost_writes, now)?),
            Change::PromoteRebuilt { copy, from } => self.promote_rebuilt(*copy, *from, now)?,

            Change::StartMove(job) => ended = self.start_move(job, now)?,
            Change::Admit(id) => self.admit(*id)?,
            Change::Redirect { id, to } => self.redirect(*id, to, now)?,
            Change::ReleaseHold(id) => self.release_hold(*id)?,
            Change::Activate(id) => self.move_mut(*id)?.background = false,
            Change::Withdraw { id, reason } => {
                ended = Some(self.end_move(*id, Outcome::Withdrawn(reason.clone()), now)?)
            }
            Change::SetLimit {
                id,
                bytes_per_second,
            } => self.move_mut(*id)?.limit_bytes_per_second = *bytes_per_second,
            Change::Abort(id) => ended = Some(self.end_move(*id, Outcome::Aborted(None), now)?),
            Change::Fail { id, reason } => {
                ended = Some(self.end_move(*id, Outcome::Failed(reason.clone()), now)?)
            }

            Change::AddStandby { location, mode } => self.add_standby(location, *mode)?,
            Change::MarkInSync {
                copy,
                standby,
                from,
            } => self.mark_in_sync(*copy, *standby, *from)?,
            Change::RemoveStandby => self.remove_standby(now)?,
            Change::RehomeStandby(to) => self.rehome_standby(to.as_ref(), now)?,
            Change::PrepareReplacement(to) => {
                self.rehome_standby(Some(to), now)?;
                (self.standby_mut()?).advance_replacement(|_| ReplicaStage::Preparing);
            }
            Change::ActivateReplacement => self.standby_mut()?.activate_replacement(),
            Change::OrderReplacement => self.standby_mut()?.order_replacement(),
            Change::ReplaceStandby { with } => self.replace_standby(*with, now)?,
            Change::EnrollReplacement { copy } => self.enroll_replacement(*copy)?,
            Change::AbandonStandby { with } => self.abandon_standby(*with, now)?,
            Change::ExcuseStandby(is_excused) => self.standby_mut()?.is_excused = *is_excused,
            Change::Await { copy } => self.retired_mut(*copy)?.is_awaited = true,
            Change::Dismiss { copy } => self.retired_mut(*copy)?.is_awaited = false,
            Change::ProtectWith(disks) => self.protected_with.clone_from(disks),

            Change::Verified { equal, found } => self.store_verification(equal, found),
            Change::Discard { copy } => self.discard(*copy)?,
            Change::EndImport => self.end_import(),
            Change::Spare { copy } => self.retired_mut(*copy)?.discard = false,
            Change::Keep {
                location,
                owned,
                reason,
                replacement,
            } => self.keep(location, *owned, *reason, *replacement, now)?,
            Change::DiscardKept { copy } => self.discard_kept(*copy)?,
            Change::Release { copy } => self.release(*copy)?,

            Change::Backup(change) => self.change_backups(change)?,
            Change::Snapshot(change) => self.change_snapshots(change, now)?,
            Change::Revert(change) => self.change_revert(change)?,
            Change::Grow { size_bytes } => self.grow(*size_bytes)?,
            Change::NoteToldSize { host, size_bytes } => self.note_told_size(host, *size_bytes)?,
            Change::SetVm(vm) => {
                self.expect_no_foreground_move()?;
                self.vm.clone_from(vm);
                self.protected_with.clear();
            }
            Change::SetIoLimits(limits) => self.io_limits = *limits,
            Change::Provision(provisioning) => self.provisioning = *provisioning,
            Change::ImportThick { copy } => {
                let is_importing = self.owner.copy == *copy && self.is_being_filled();
                require(is_importing, Refusal::Copy(*copy))?;
                self.provisioning = crate::Provisioning::Thick;
            }
            Change::Attach(host, mode) => self.attach(host, *mode)?,
            Change::Resume(host, saved) => self.resume(host, *saved)?,
            Change::TrustMemory => {
                self.attachments.trust_memory();
                self.last_stop = None;
            }
            Change::TrustEarlierRun => self.attachments.trust_memory(),
            Change::HandOver { from, to } => {
                self.change_attachments(|list| list.hand_over(*from, *to))?;
            }
            Change::Bind { host, run, process } => {
                self.change_attachments(|list| list.bind(host, *run, *process))?;
            }
            Change::EndRun { host, run } | Change::EndRunAfterStops { host, run, .. } => {
                self.attachments.end_run(host, *run);
            }
            Change::EndRunAt {
                host,
                run,
                last_stop,
            } => self.end_run_at(host, *run, *last_stop),
            Change::NoteReliance {
                host,
                run,
                reliance,
            } => {
                require(self.is_held_by(host, *run), Refusal::Superseded)?;
                self.reliance = *reliance;
            }
            Change::Detach(host) => self.detach(host),
            Change::SetAbandoned(hosts) => self.abandoned.clone_from(hosts),
            Change::Fence(host) => self.attachments.detach(host),
            Change::Delete => ended = self.delete(now),
        }
        Ok(ended)
    }
}
