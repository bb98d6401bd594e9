//! Changes a disk's record to say what a roll call has decided.

use super::{Answer, Attendance, Obstacle, RollCall, Settlement, Wait};
use crate::attachments::Attachments;
use crate::gaps::Gap;
use crate::ids::{Epoch, Position, Sequence};
use crate::record::{CopyLocation, DiskRecord, KeepReason, Move, Outcome, Role};

/// The least by which the epoch rises when an operator overrules the roll call of a registry in
/// doubt. It is a judgement of how many epochs a registry may have forgotten.
const EPOCHS_SKIPPED: u64 = 1000;
/// No real epoch is this far beyond the registry's generation. A host that names one must not use up the numbers.
const EPOCHS_AHEAD_MAX: u64 = 1 << 32;

impl DiskRecord {
    /// Decides what follows from `call`. It may be called at any time, and changes nothing if
    /// nothing is in doubt.
    pub fn settle(&self, call: &RollCall) -> Settlement {
        let mut next = self.clone();
        // Any host can have a copy listed under any id. That must not hide the copy whose id it is.
        next.retired
            .retain(|old| !(old.was_found && call.is_impostor(&old.location)));
        if next.retired.len() < self.retired.len() {
            let mut settlement = next.settle(call);
            // A record that is not settled must not change.
            if settlement.record.is_none() && self.generation == call.generation {
                settlement.record = Some(self.succeeded_by(next, call));
            }
            return settlement;
        }
        let wait = if self.deleted {
            next.confirm(call);
            next.list_other_copies(call, None);
            None
        } else if self.epoch == Epoch::UNINITIALIZED && !self.is_in_doubt(call) {
            None
        } else {
            let wait = self.apply_verdict(&mut next, call);
            next.remember_last_owner(call);
            wait
        };
        Settlement {
            record: (next != *self).then(|| self.succeeded_by(next, call)),
            wait,
        }
    }

    /// Returns the record in which `chosen`, one of the [`DiskRecord::candidates`], owns the disk
    /// because an operator says so.
    pub fn force_start(&self, chosen: &Answer, call: &RollCall) -> Self {
        let mut next = self.clone();
        self.start(&mut next, chosen, true, call);
        // `chosen` does not know what the replicas of another owner lack. And if its image may be an older one, it knows
        // nothing of any copy: one that is silent or behind may have more, and so may the owner before it.
        let may_be_older = self.doubts(chosen) && chosen.distrusts_its_image();
        if chosen.location != self.owner || may_be_older {
            for replica in Vec::from_iter(next.replica_locations().cloned()) {
                next.keep_copy(&replica, self.epoch, KeepReason::AheadOfOwner, call);
            }
        }
        let stale = next.retired.iter().filter(|old| old.is_expendable());
        let last_owner = stale.filter_map(|old| Some((old.owned?, old.location.clone())));
        if may_be_older && let Some((owned, old)) = last_owner.max_by_key(|(owned, _)| *owned) {
            next.keep_copy(&old, owned, KeepReason::AheadOfOwner, call);
        }
        next.keep_unreadable_copies(chosen, call);
        let has_every_write = chosen.location == self.owner
            && chosen.has_owned()
            && chosen.doubt.is_none()
            && !self.may_have_successor(chosen, call);
        if !has_every_write {
            next.outdate_guests();
            next.note_missed_revert(chosen);
        }
        self.succeeded_by(next, call)
    }

    /// Returns the record in which the standby owns the disk, because an operator gives up what only the silent owner has.
    ///
    /// This is a forced start of a disk that does not wait. Nothing stops an owner that is only cut off, so its copy is
    /// kept with all that it goes on to acknowledge. A record that no roll call has settled may name the wrong copies, and so is
    /// left alone. So is a provisional one that some other copy contradicts.
    pub fn start_from_standby(&self, call: &RollCall) -> Option<Self> {
        let standby = &self.standby.as_ref()?.location;
        let is_known =
            self.generation == call.generation && self.other_claimants(call).next().is_none();
        let is_abandoned = !self.deleted && is_known && !call.has_answered(&self.owner.host);
        let mut candidates = self.candidates(call).into_iter();
        let chosen =
            candidates.find(|it| it.location == *standby && !self.differs(standby.copy))?;
        is_abandoned.then(|| self.force_start(chosen, call))
    }

    /// Returns whether this record's move may have ended without its knowledge. A roll call or a
    /// forced start that drops such a move must forget it, and not say how it ended.
    pub fn may_have_missed_ending(&self, call: &RollCall) -> bool {
        let has_later_epoch = |answer: &Answer| answer.epochs.won > self.epoch;
        let destination = self.moving.as_ref().and_then(|job| call.answer(&job.to));
        // A destination in doubt may have been rolled back together with the registry.
        let has_witness = destination.is_some_and(|answer| answer.doubt.is_none());
        let lacks_answers =
            call.everyone != Attendance::Answered || call.answer(&self.owner).is_none();
        // The destination can show that it never had the disk, but only the source notes an abort.
        let is_source_unheard = !call.has_answered(&self.owner.host)
            || call.answer(&self.owner).is_some_and(|it| it.kept.is_some());
        self.is_in_doubt(call)
            && (call.is_move_forgotten
                || is_source_unheard
                || (lacks_answers && !has_witness)
                || self.unreadable_copy(call).is_some()
                || self.is_outdated(call)
                || self.credible_copies(call).any(has_later_epoch))
    }

    fn succeeded_by(&self, mut next: Self, call: &RollCall) -> Self {
        assert!(next.epoch >= self.epoch, "a disk's epoch never falls");
        next.version += 1;
        next.discard_pointless_rebuild(call.now);
        next.keep_differing_copies();
        next.dismiss_needless_standbys(&self.owner);
        next
    }

    fn apply_verdict(&self, next: &mut Self, call: &RollCall) -> Option<Wait> {
        let verdict = match self.verdict(call) {
            Ok(verdict) => verdict,
            Err(wait) => return Some(wait),
        };
        if self.is_outdated(call) {
            next.doubt_backup_names();
        }
        let is_unborn = self.epoch == Epoch::UNINITIALIZED
            && call.answers.iter().all(|answer| !answer.has_owned());
        if is_unborn {
            let has_no_data = |answer: &Answer| answer.furthest == Position::default();
            let has_heard_all = !verdict.is_overruled && call.unreadable.is_empty();
            // A disk that was used and then lost or deleted has no copy either. So only its host can
            // show that the creation is unfinished.
            let is_unfinished = call.is_being_created || call.answer(&self.owner).is_some();
            // Every other copy comes from the first, so a waived host has none if that has never served.
            let has_never_served = call.is_being_created || call.has_never_won(&self.owner);
            if (has_heard_all || has_never_served)
                && is_unfinished
                && call.answers.iter().all(has_no_data)
            {
                next.confirm(call);
            } else {
                next.forget_first_owner(call);
            }
            return None;
        }
        match verdict.owner {
            Ok(owner) => {
                self.start(next, owner, verdict.is_overruled, call);
                None
            }
            Err(obstacle) if self.other_claimants(call).next().is_some() => {
                Some(Wait::Operator(obstacle))
            }
            Err(_) if self.epoch == Epoch::UNINITIALIZED => {
                next.forget_first_owner(call);
                None
            }
            Err(obstacle) => match self.unreadable_copy(call) {
                // Going on without that copy would forget the move, and the copy may yet be opened.
                Some(unreadable) if self.moving.is_some() && self.generation != call.generation => {
                    Some(Wait::Operator(unreadable))
                }
                _ => self.go_without_owner(next, obstacle, verdict.is_overruled, call),
            },
        }
    }

    /// Makes `next` the record under which `owner` may claim an epoch.
    fn start(&self, next: &mut Self, owner: &Answer, is_overruled: bool, call: &RollCall) {
        let epoch = self.epoch_of(owner).max(self.epoch);
        let is_new_owner = owner.location != self.owner;
        if self.is_in_doubt(call) {
            next.gaps
                .adopt(&owner.notes.gaps, epoch.max(owner.position.epoch));
            next.learn_from(owner);
            next.adopt_attachments(&owner.attachments);
            next.settle_revert(owner, call.generation);
            self.clear_doubtful_marks(next, Some(owner), call);
            if owner.doubt.is_some() || is_new_owner {
                next.learn_from_replicas(call);
            }
            // A replica may have stored an attachment that the owner never heard of. Its number must not
            // be issued again.
            for replica in self.replica_locations().filter_map(|at| call.answer(at)) {
                next.adopt_fences(&replica.attachments);
            }
            // A fence is confirmed only once the owner has stored it.
            let knows_every_fence = owner.doubt.is_none() && owner.is_live() && !is_new_owner;
            next.overruled_standby = (self.standby.as_ref().map(|it| &it.location))
                .filter(|at| knows_every_fence && !call.has_answered(&at.host))
                .map(|at| at.copy);
        }
        // A replica that missed the roll call after a rollback may hold a fence that the record has
        // forgotten. It enforces that fence once it owns the disk, so the record must show it. One that was
        // overruled has dropped it, although its latest report may be from before that.
        if is_new_owner || self.overruled_standby != Some(owner.location.copy) {
            next.adopt_attachments(&owner.attachments);
        }
        let is_outdated =
            self.is_outdated(call) || (self.is_in_doubt(call) && call.is_move_forgotten);
        // A destination that was not heard may have seen its move complete.
        let is_unheard =
            |job: &Move| !call.has_answered(&job.to.host) || call.unreadable.contains(&job.to);
        let may_have_completed =
            is_overruled && self.is_in_doubt(call) && self.moving.as_ref().is_some_and(is_unheard);
        if is_new_owner || epoch > self.epoch || is_outdated || may_have_completed {
            next.forget_move(call);
        }
        if is_new_owner {
            next.replace_owner(&owner.location, call);
        }
        if epoch > self.epoch || is_new_owner {
            next.jump_to(epoch);
            next.no_loss_since = owner.no_loss_since.map_or(epoch, |since| since.min(epoch));
        }
        let has_forked = is_new_owner && self.has_served_beside(owner, call);
        // A replica may have won the next epoch and never learnt of it. No two copies share one.
        let is_rival = |other: &Answer| {
            other.epochs.asked > epoch && owner.notes.replicas.contains(&other.location)
        };
        let skips_epoch = is_outdated && self.copies_in_use(call).any(is_rival);
        if is_overruled {
            next.jump_to(self.unused_epoch(epoch, call));
        } else if skips_epoch {
            next.jump_to(epoch.next().next());
        }
        if is_new_owner {
            next.owner_since = next.epoch;
        }
        // An owner that has rebooted may have been rolled back, which only a waived host might know.
        if has_forked || (is_overruled && owner.doubt.is_some()) {
            next.outdate_guests();
        }
        if is_overruled || skips_epoch || self.doubts(owner) {
            next.approve(owner, is_overruled);
        }
        next.confirm(call);
        next.list_other_copies(call, None);
    }

    /// Returns whether the recorded owner may have acknowledged writes that `claimant` lacks. One that
    /// has lost the disk in a handoff or a failover has not, because it has answered no guest since.
    fn has_served_beside(&self, claimant: &Answer, call: &RollCall) -> bool {
        let has_missed_loss =
            (claimant.no_loss_since).is_some_and(|since| since < self.no_loss_since);
        // The claimant saw the record when it won its epoch. If the record was confirmed in a later
        // generation, that roll call did not know of the claimant, and let the recorded owner serve.
        let was_passed_over =
            self.provisional.is_none() && self.generation > claimant.notes.seen.generation;
        let serves_alone = |old: &Answer| old.is_serving && !self.may_have_successor(old, call);
        has_missed_loss || was_passed_over || call.answer(&self.owner).is_some_and(serves_alone)
    }

    /// Returns an epoch above `epoch` that no silent host has seen.
    ///
    /// A registry in doubt may have forgotten epochs, and even an earlier jump like this one. A
    /// replica from a forgotten epoch would be overwritten if that epoch were given out again. So
    /// the jump goes at least to the number of the generation, which a rollback does not lower.
    /// It also passes every copy's epoch, because generations rise only by one while the clock is behind.
    fn unused_epoch(&self, epoch: Epoch, call: &RollCall) -> Epoch {
        if self.is_in_doubt(call) {
            let reached = (call.answers.iter().map(|answer| answer.furthest.epoch))
                .filter(|it| it.0.saturating_sub(call.generation) < EPOCHS_AHEAD_MAX);
            let last = reached.fold(epoch, Epoch::max);
            Epoch(last.0.saturating_add(EPOCHS_SKIPPED).max(call.generation))
        } else {
            epoch.next()
        }
    }

    /// Lets `owner` claim an epoch from its present position, whatever it was before.
    fn approve(&mut self, owner: &Answer, is_overruled: bool) {
        self.approved = Some(owner.doubt.unwrap_or_default());
        self.reached = owner.position;
        let may_be_ahead =
            is_overruled || (owner.has_owned() && self.replica_locations().next().is_some());
        if may_be_ahead {
            let mut after = owner.position;
            if owner.has_owned() && owner.doubt.is_none() {
                // This copy has skipped nothing of its own epoch, and may still be writing in it.
                after.sequence = Sequence(u64::MAX);
            }
            self.gaps.add(Gap {
                after,
                until: self.epoch.next(),
                is_overruled,
            });
        }
    }

    /// Makes `next` the record of a disk whose recorded owner must not serve, and that no other
    /// copy claims. Returns what the disk waits for, unless it can be rebuilt or has nothing left.
    fn go_without_owner(
        &self,
        next: &mut Self,
        obstacle: Obstacle,
        is_overruled: bool,
        call: &RollCall,
    ) -> Option<Wait> {
        let owner = call.answer(&self.owner);
        let is_silent = !call.has_answered(&self.owner.host) && !self.is_written_off();
        if self.is_in_doubt(call) {
            self.make_provisional(next, call);
        }
        if let Some(owner) = owner {
            // The copies that show this owner to be behind may be kept or gone by the next roll call.
            next.reached = next.reached.max(self.known_position(owner, call));
        }
        let is_lost = !is_silent && matches!(obstacle, Obstacle::Behind(_) | Obstacle::OwnerLost);
        let standby = next.in_sync().cloned();
        let is_beyond_repair =
            is_lost && standby.is_none() && !call.unreadable.contains(&self.owner);
        let left = owner.map(|owner| owner.position).unwrap_or_default();
        next.list_other_copies(call, is_beyond_repair.then_some(left));
        if is_beyond_repair {
            next.keep_awaited_copies(call);
        }

        let obstacle = match standby.map(|standby| (call.answer(&standby), standby.host)) {
            Some((Some(answer), host)) if answer.doubt.is_some() && (is_silent || is_lost) => {
                Obstacle::StandbyInDoubt(host)
            }
            _ if is_silent => return None,
            Some((_, host)) if is_lost && (call.attendance)(&host) == Attendance::Silent => {
                return Some(Wait::Replicas(vec![host]));
            }
            Some((Some(answer), _))
                if is_lost && answer.has_point && next.can_rebuild() && !is_overruled =>
            {
                // This is refused if a rebuild is under way already.
                next.rebuild((call.new_copy_id)()).ok();
                return None;
            }
            _ if obstacle == Obstacle::OwnerLost && call.unreadable.contains(&self.owner) => {
                Obstacle::Unreadable(self.owner.host.clone())
            }
            _ => obstacle,
        };
        if !next.candidates(call).is_empty() {
            return Some(Wait::Operator(obstacle));
        }
        if let Some(owner) = owner.filter(|owner| !owner.is_live()) {
            // This copy never serves again, but `disk recover` can read it once it is kept.
            next.keep_copy(&self.owner, owner.epochs.won, KeepReason::Diverged, call);
            next.owner_since = next.epoch.next();
        }
        None
    }

    /// Makes `next` the record of a registry in doubt, whose roll call has confirmed no owner.
    fn make_provisional(&self, next: &mut Self, call: &RollCall) {
        next.provisional = Some(self.mark());
        next.overruled_standby = None;
        next.generation = call.generation;
        next.learn_from_replicas(call);
        // The owner may answer only after the copies from later epochs have been kept.
        let positions = self.copies_in_use(call).map(|answer| answer.furthest);
        let later = positions.filter(|position| position.epoch > self.epoch);
        next.reached = later.fold(self.reached, Position::max);
        self.clear_doubtful_marks(next, None, call);
        for old in next.retired.iter_mut().filter(|old| old.relies_on_owner()) {
            let at = &old.location;
            old.discard = call.has_answered(&at.host)
                && call.answer(at).is_none()
                && !call.unreadable.contains(at);
        }
        if self.is_outdated(call) || call.unreadable.contains(&self.owner) {
            next.clear_in_sync();
        }
        let is_first = self.generation != call.generation;
        if self.is_outdated(call) || (is_first && self.may_have_missed_ending(call)) {
            // No owner can say how the move ended. Its destination is not retired, because an
            // operator may want to start the disk from it.
            if let Some(job) = next.moving.take()
                && self.role(job.to.copy) == Some(Role::Incoming)
                && !call.has_answered(&job.to.host)
            {
                next.unheard_destination = Some(job.to);
            }
        }
    }

    /// Clears the in-sync marks of copies that guests may have stopped waiting for within this epoch, by
    /// a change that this record has lost. An owner that serves has them marked again.
    ///
    /// A replacement may have been called off, and a standby may have been exchanged for its replacement.
    /// The `owner` has noted that replacement. Without an owner, the replacement itself shows that guests
    /// may have gone on with it: it has more than the standby, or the record does not know it.
    fn clear_doubtful_marks(&self, next: &mut Self, owner: Option<&Answer>, call: &RollCall) {
        let Some(standby) = &mut next.standby else {
            return;
        };
        standby.unmark_replacement();
        if owner.is_none() && self.rebuilding.is_some() {
            // No exchange can follow a record in which the owner is being rebuilt.
            return;
        }
        let held = call.answer(&standby.location).map(|answer| answer.furthest);
        let may_have_replaced = |other: &Answer| match self.role(other.location.copy) {
            Some(role) => role == Role::Standby && held.is_some_and(|held| other.furthest > held),
            None => other.has_point && other.furthest.epoch == self.epoch,
        };
        let is_noted = |owner: &Answer| self.has_other_standby_noted(owner);
        if owner.or(call.answer(&self.owner)).is_some_and(is_noted)
            || (owner.is_none() && self.copies_in_use(call).any(may_have_replaced))
        {
            standby.in_sync_from = None;
        }
    }

    /// Returns whether some copy has seen this record get further than it is now.
    fn is_outdated(&self, call: &RollCall) -> bool {
        self.is_in_doubt(call)
            && self.credible_copies(call).any(|answer| {
                let has_role = matches!(
                    self.role(answer.location.copy),
                    Some(Role::Owner | Role::Standby | Role::Incoming)
                );
                answer.notes.seen > self.mark()
                    || answer.furthest.epoch > self.epoch
                    || answer.epochs.asked.max(answer.epochs.fence) > self.epoch.next()
                    || (has_role && answer.is_stale())
            })
    }

    /// Gives the disk to `new`. The displaced owner is kept, unless it has handed the disk on.
    fn replace_owner(&mut self, new: &CopyLocation, call: &RollCall) {
        if self.standby_locations().any(|old| old.host == new.host) {
            for location in self.standby_locations().cloned().collect::<Vec<_>>() {
                self.retire(location, None, call.now);
            }
            self.standby = None;
        }
        self.retired.retain(|retired| retired.location != *new);
        self.rebuilding.take_if(|location| location == new);
        let never_existed = self.is_written_off();
        let old = std::mem::replace(&mut self.owner, new.clone());
        self.known_owner = None;
        let may_have_last_writes = match call.answer(&old) {
            Some(answer) => !answer.is_stale(),
            None => !call.has_answered(&old.host) || call.unreadable.contains(&old),
        };
        if !never_existed {
            let retired = self.retire(old, Some(self.epoch), call.now);
            retired.kept = may_have_last_writes.then_some(KeepReason::Diverged);
        }
    }

    /// Gives a record that has no epoch an owner that does not exist, and leaves the rest to the next
    /// roll call. The disk may have been created and moved since, so it must neither be created again
    /// nor be taken for a creation that has failed.
    fn forget_first_owner(&mut self, call: &RollCall) {
        self.owner.copy = (call.new_copy_id)();
        self.mark_owner_unknown();
    }

    /// Says that the disk may exist, although no host is known to have owned it. The owner must be
    /// a copy that does not exist. The record gets the first epoch, so that the disk is never
    /// created anew.
    pub fn mark_owner_unknown(&mut self) {
        self.jump_to(Epoch::UNINITIALIZED.next());
        self.owner_since = self.epoch.next();
        self.known_owner = Some((Epoch::UNINITIALIZED, self.owner.host.clone()));
    }

    /// Stores the last owner that has answered for a written-off disk, because that copy may be gone
    /// by the next roll call. A record that is not settled must not change.
    fn remember_last_owner(&mut self, call: &RollCall) {
        if !self.is_written_off() || self.generation != call.generation {
            return;
        }
        let answers = call.answers.iter();
        let last = answers.map(|answer| (answer.epochs.won, &answer.location.host));
        if let Some((epoch, host)) = last.max()
            && epoch > self.last_known_owner().0
        {
            self.known_owner = Some((epoch, host.clone()));
        }
    }

    fn jump_to(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        self.approved = None;
        self.clear_in_sync();
    }

    /// Drops the move, whose ending may have been lost with the registry.
    pub(super) fn forget_move(&mut self, call: &RollCall) {
        self.end_any_move(Outcome::Aborted(None), call.now);
    }

    fn learn_from_replicas(&mut self, call: &RollCall) {
        let replicas: Vec<_> = self
            .replica_locations()
            .filter_map(|at| call.answer(at))
            .collect();
        for replica in replicas {
            self.learn_from(replica);
        }
    }

    /// Takes over what the copy knows and a rolled-back record may lack.
    fn learn_from(&mut self, answer: &Answer) {
        self.size_bytes = self.size_bytes.max(answer.size_bytes);
        self.adopt_fences(&answer.attachments);
    }

    /// Adopts all of `stored` but its revert. That overwrites the disk, so only the owner's word counts for it.
    fn adopt_fences(&mut self, stored: &Attachments) {
        self.adopt_attachments(&stored.without_revert());
    }

    fn confirm(&mut self, call: &RollCall) {
        self.generation = call.generation;
        self.provisional = None;
        self.unheard_destination = None;
    }
}
