//! Decides what becomes of the copies that a roll call has found beside the owner.

use super::{Answer, RollCall};
use crate::ids::{Epoch, Position};
use crate::record::{CopyLocation, DiskRecord, KeepReason, Role};

/// A roll call lists no further copies in a record that has this many retired ones. An honest disk
/// has far fewer. The bound stops a dishonest host from inflating another host's record.
const RETIRED_MAX: usize = 32;

impl DiskRecord {
    /// Lists every copy that the record does not know, and keeps those that may hold flushed writes
    /// which the owner lacks. If the owner has lost writes, `left` is the position that it has now.
    pub(super) fn list_other_copies(&mut self, call: &RollCall, left: Option<Position>) {
        let candidates = self.candidates(call);
        let is_served = call
            .answer(&self.owner)
            .is_some_and(|owner| owner.is_serving);
        for answer in call.answers {
            let is_left_alone = match self.role(answer.location.copy) {
                Some(role) => role == Role::Owner,
                // Retiring a candidate would make it stale, and an operator could then not choose it.
                None if self.provisional.is_some() && candidates.contains(&answer) => true,
                None => self.retired.len() >= RETIRED_MAX,
            };
            if !is_left_alone && !self.disregards(answer) && !call.is_impostor(&answer.location) {
                self.list_copy(answer, call, left, is_served);
            }
        }
    }

    /// Keeps the retired standbys that were left their stream, unless they are known to hold nothing.
    /// Their owner is lost, so they may be the last whole copies, although they have been discarded.
    pub(super) fn keep_awaited_copies(&mut self, call: &RollCall) {
        for location in Vec::from_iter(self.awaited_copies().cloned()) {
            let may_hold_data = match call.answer(&location) {
                Some(answer) => answer.furthest > Position::default(),
                None => !call.has_answered(&location.host) || call.unreadable.contains(&location),
            };
            if may_hold_data {
                self.keep_copy(&location, self.epoch, KeepReason::AheadOfOwner, call);
            }
        }
    }

    /// Keeps the retired copies that cannot be opened, or whose hosts are silent, unless they are from before `chosen`,
    /// which an operator has started. A host that cannot tell what such a copy holds would not spare it once it expires.
    pub(super) fn keep_unreadable_copies(&mut self, chosen: &Answer, call: &RollCall) {
        let epoch = chosen.position.epoch;
        for old in self
            .retired
            .clone()
            .iter()
            .filter(|old| old.is_expendable())
        {
            let is_silent = old.owned.is_some() && !call.has_answered(&old.location.host);
            let owned = old.owned.unwrap_or(epoch);
            if (is_silent || call.unreadable.contains(&old.location)) && owned >= epoch {
                self.keep_copy(&old.location, owned, KeepReason::AheadOfOwner, call);
            }
        }
    }

    fn list_copy(
        &mut self,
        answer: &Answer,
        call: &RollCall,
        left: Option<Position>,
        is_served: bool,
    ) {
        let (location, won) = (&answer.location, answer.epochs.won);
        self.unheard_destination.take_if(|at| at == location);
        let refuses_streams = answer.has_owned() || !answer.is_live();
        if refuses_streams && self.moving.as_ref().is_some_and(|job| job.to == *location) {
            // The destination has seen this move end, so the move must not get a second ending.
            self.forget_move(call);
        }
        let role = self.role(location.copy);
        if let Some(job) =
            (self.moving.as_mut()).filter(|job| job.to == *location && role.is_none())
        {
            // The record has forgotten that this move was admitted. Its old destination is about to be retired.
            job.to.copy = (call.new_copy_id)();
        }
        if let Some(job) = (self.moving.as_mut()).filter(|job| job.successor == location.copy) {
            // The record has forgotten that this promotion made its new standby. That id is now taken.
            job.successor = (call.new_copy_id)();
        }
        if let Some(reason) = self.why_keep(answer, call, left) {
            self.keep_copy(location, won.max(answer.furthest.epoch), reason, call);
        } else if role.is_none() {
            self.retire(location.clone(), None, call.now).discard = self.deleted;
        } else if refuses_streams || (is_served && self.has_lost_change(answer)) {
            // If the copy is a replica, a new one gets its role. Otherwise this is refused.
            self.reseed(location, (call.new_copy_id)(), call.now).ok();
        }
        if let Ok(retired) = self.retired_mut(location.copy) {
            retired.owned = retired.owned.max(answer.has_owned().then_some(won));
            retired.was_found |= role.is_none();
        }
    }

    /// Returns whether a replica has taken in a change that the registry and the owner have lost, and
    /// that it cannot undo. One that has grown can follow its owner no further, and one with other
    /// attachments would fence the running guest if it became the owner. Its word alone must neither
    /// grow the disk nor fence a guest.
    fn has_lost_change(&self, answer: &Answer) -> bool {
        let is_too_large =
            answer.size_bytes > self.size_bytes && self.in_sync() != Some(&answer.location);
        self.provisional.is_none()
            && (is_too_large || !self.attachments.includes(&answer.attachments))
    }

    /// Returns why the copy must be kept, if it must.
    fn why_keep(
        &self,
        answer: &Answer,
        call: &RollCall,
        left: Option<Position>,
    ) -> Option<KeepReason> {
        let (won, furthest) = (answer.epochs.won, answer.furthest);
        // A stale copy from before the owner's time has handed its writes on.
        let has_diverged = won > self.last_epoch_of(answer.location.copy)
            && (answer.is_live() || won >= self.owner_since);
        let is_unknown = self.role(answer.location.copy).is_none();
        let is_ahead = self.gaps.contain(furthest)
            || (is_unknown && self.gaps.may_have_cut_off(furthest))
            || (furthest.epoch > self.epoch && self.provisional.is_none());
        let would_expire = matches!(self.role(answer.location.copy), None | Some(Role::Retired));
        let may_be_newest = left.is_some_and(|left| {
            // A move's destination holds data before it has stored any position.
            let is_all_that_is_left = left.max(furthest) == Position::default();
            // The operator is about to be offered an older copy.
            let is_passed_over =
                (self.candidates(call).first()).is_some_and(|it| furthest > it.position);
            is_all_that_is_left
                || is_passed_over
                || (furthest.epoch >= self.epoch && furthest > left)
        });
        let was_overlooked =
            is_unknown && self.was_deleted_in_doubt && furthest > Position::default();
        let may_be_ahead = is_ahead || (would_expire && may_be_newest);
        answer
            .kept
            .or(has_diverged.then_some(KeepReason::Diverged))
            .or(may_be_ahead.then_some(KeepReason::AheadOfOwner))
            .or(was_overlooked.then_some(KeepReason::DeletedWhileAway))
    }

    pub(super) fn keep_copy(
        &mut self,
        location: &CopyLocation,
        at: Epoch,
        why: KeepReason,
        call: &RollCall,
    ) {
        let kept = self.keep(location, at, why, (call.new_copy_id)(), call.now);
        kept.expect("the copy is on that host, and the id of its replacement is new");
    }
}
