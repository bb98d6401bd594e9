//! Decides from a roll call which copy may serve, or what the disk must wait for.

use super::{Answer, Attendance, Obstacle, RollCall, Wait};
use crate::ids::{Epoch, Position};
use crate::record::{CopyLocation, DiskRecord};

/// The result of a roll call that needs no further answer.
#[derive(Debug)]
pub(super) struct Verdict<'a> {
    /// The copy that has every write, or else why there is none.
    pub owner: Result<&'a Answer, Obstacle>,
    /// Whether the roll call has done without a host, because an operator waived it.
    pub is_overruled: bool,
}

impl DiskRecord {
    /// Returns the verdict of `call`, or the hosts that it still needs.
    pub(super) fn verdict<'a>(&self, call: &RollCall<'a>) -> Result<Verdict<'a>, Wait> {
        let deletion = self.forgotten_deletion(call);
        if let Some(owner) = self.certain_owner(call).filter(|_| deletion.is_none()) {
            return Ok(Verdict {
                owner: Ok(owner),
                is_overruled: false,
            });
        }
        let owner = self.likeliest_owner(call);
        let is_overruled = self.check_attendance(owner, call)? == Attendance::Waived;
        let owner = match (owner, self.other_claimants(call).next()) {
            (Some(owner), _) => self.obstacle_to(owner, call).map_or(Ok(owner), Err),
            (None, Some(claimant)) => Err(Obstacle::Unproven(claimant.location.host.clone())),
            (None, None) => Err(Obstacle::OwnerLost),
        };
        Ok(Verdict {
            owner: deletion.map_or(owner, Err),
            is_overruled,
        })
    }

    /// Returns the obstacle of a deletion that this record has lost, if any copy could serve. A record
    /// that was confirmed after that deletion may have been in use since, so it stands.
    fn forgotten_deletion(&self, call: &RollCall) -> Option<Obstacle> {
        let (witness, generation) = call.deletion?;
        let is_lost = self.is_in_doubt(call) && generation >= self.mark().generation;
        (is_lost && !self.candidates(call).is_empty()).then(|| Obstacle::Deleted(witness.clone()))
    }

    /// Returns whether the owner has gone back to before it had the whole disk, and no other copy
    /// could serve either. Such a disk is unavailable, and has no wait that an operator could end.
    pub fn is_owner_unfinished(&self, call: &RollCall) -> bool {
        let is_behind = |verdict: Verdict| matches!(verdict.owner, Err(Obstacle::Behind(_)));
        !self.deleted && self.verdict(call).is_ok_and(is_behind) && self.candidates(call).is_empty()
    }

    /// Returns the live copies that say that they own the disk, although the record names another.
    /// They count only while the record is in doubt. Otherwise they are kept, as is a copy whose
    /// epoch is from before the recorded owner's time.
    pub(super) fn other_claimants<'a>(
        &self,
        call: &RollCall<'a>,
    ) -> impl Iterator<Item = &'a Answer> {
        let is_in_doubt = self.is_in_doubt(call);
        self.copies_in_use(call).filter(move |answer| {
            is_in_doubt
                && answer.is_live()
                && answer.location != self.owner
                && answer.epochs.won > self.last_epoch_of(answer.location.copy)
                && (answer.epochs.won >= self.owner_since || self.is_written_off())
        })
    }

    /// Returns the live owner with the highest epoch. One host's word cannot take another host's
    /// disk, so a claimant needs the registry's proof, unless the disk may be from before the registry.
    fn likeliest_owner<'a>(&self, call: &RollCall<'a>) -> Option<&'a Answer> {
        let has_answered = call.has_answered(&self.owner.host);
        let recorded = self
            .copies_in_use(call)
            .find(|answer| has_answered && answer.location == self.owner && answer.is_live());
        let needs_no_proof = |claimant: &Answer| self.is_hearsay() && claimant.may_predate_registry;
        self.other_claimants(call)
            .filter(|it| it.has_proof || needs_no_proof(it) || self.is_heir(it, call))
            .chain(recorded)
            .max_by_key(|owner| (self.is_proven(owner), self.epoch_of(owner)))
    }

    /// Returns whether a proven owner has handed the disk over, and can have given it to no copy but
    /// `claimant`. That stands in for the proof, which a new owner stores only after its epoch.
    fn is_heir(&self, claimant: &Answer, call: &RollCall) -> bool {
        let is_ruled_out =
            |noted: &CopyLocation| *noted == claimant.location || call.has_never_won(noted);
        let is_predecessor = |old: &Answer| {
            self.is_proven(old)
                && old.is_stale()
                && old.may_have_handed_over()
                && old.epochs.won.next() == claimant.epochs.won
                && old.location.host != claimant.location.host
                && old.notes.replicas.contains(&claimant.location)
                && old.notes.replicas.iter().all(is_ruled_out)
        };
        call.everyone == Attendance::Answered && self.copies_in_use(call).any(is_predecessor)
    }

    /// Returns the owner that has every write whatever the other hosts say, if there is one.
    pub(super) fn certain_owner<'a>(&self, call: &RollCall<'a>) -> Option<&'a Answer> {
        let owner = self.likeliest_owner(call);
        owner.filter(|owner| self.is_certainly_latest(owner, call))
    }

    /// Returns whether the registry has made `owner` an owner, by this record or by its proof.
    fn is_proven(&self, owner: &Answer) -> bool {
        owner.location == self.owner || owner.has_proof
    }

    /// Returns the last epoch that `owner` has won. The recorded owner may have won the record's
    /// epoch and never got the response, or may have been given that epoch by a roll call.
    pub(super) fn epoch_of(&self, owner: &Answer) -> Epoch {
        let holds_recorded_epoch = owner.location == self.owner
            && (owner.epochs.asked >= self.epoch || self.approved.is_some());
        if holds_recorded_epoch {
            owner.epochs.won.max(self.epoch)
        } else {
            owner.epochs.won
        }
    }

    /// Returns whether `owner` has every write, whatever any other host could say. That is so if it
    /// is not in doubt, and either the record or each of its possible successors confirms it.
    fn is_certainly_latest(&self, owner: &Answer, call: &RollCall) -> bool {
        call.has_answered(&owner.location.host)
            && self.is_proven(owner)
            && !self.doubts(owner)
            && self.epoch_of(owner) >= self.known_epoch().max(Epoch::UNINITIALIZED.next())
            && !self.may_have_successor(owner, call)
            && !self.may_have_rival_start(owner)
    }

    /// Returns whether the registry was lost, and an operator had once let `owner` go on without another copy.
    ///
    /// That copy may have been forced to start since, and may be on a host that nobody remembers. If both answer, only
    /// the controllers' clocks would say which start came later.
    fn may_have_rival_start(&self, owner: &Answer) -> bool {
        self.is_hearsay()
            && !self.was_approved(owner)
            && owner.may_predate_registry
            && owner.notes.gaps.has_overruled_since(Epoch::UNINITIALIZED)
    }

    /// Returns whether a replica may have taken the disk from `owner`, and the record forgotten it.
    ///
    /// An operator can start the disk from any replica, and the owner is not told. So an owner must hear
    /// of them all before it opens its gate. If the gate is open already, no wait would close it.
    pub(super) fn may_have_successor(&self, owner: &Answer, call: &RollCall) -> bool {
        let is_ruled_out = |successor: &CopyLocation| {
            call.has_never_won(successor)
                || (self.provisional.is_none() && self.has_dropped(owner, successor))
        };
        self.is_in_doubt(call)
            && match owner.is_serving {
                true => !owner.possible_successors(self).all(is_ruled_out),
                false => !owner.notes.replicas.iter().all(is_ruled_out),
            }
    }

    /// Returns whether this record dropped a replica after `owner` had noted it.
    fn has_dropped(&self, owner: &Answer, noted: &CopyLocation) -> bool {
        // A provisional record may have forgotten a move, which says nothing about its destination.
        let may_be_forgotten = self.provisional.is_some() && owner.may_have_handed_over();
        owner.location == self.owner
            && self.mark() >= owner.notes.seen
            && self.replica_locations().all(|replica| replica != noted)
            && !may_be_forgotten
    }

    /// Fails unless every host that could contradict `owner` has answered or has been waived.
    fn check_attendance(
        &self,
        owner: Option<&Answer>,
        call: &RollCall,
    ) -> Result<Attendance, Wait> {
        let noted = owner.into_iter().flat_map(|owner| &owner.notes.replicas);
        let attendance = |location: &CopyLocation| (call.attendance)(&location.host);
        if self.is_in_doubt(call) {
            // A provisional record has had its roll call. It needs another only once there is news.
            let has_news = self.generation != call.generation
                || owner.is_some()
                || call.has_answered(&self.owner.host);
            let hosts = noted.chain([&self.owner]).map(attendance);
            return match hosts.fold(call.everyone, Attendance::max) {
                Attendance::Silent if has_news => Err(Wait::EveryHost),
                Attendance::Silent | Attendance::Waived => Ok(Attendance::Waived),
                Attendance::Answered => Ok(Attendance::Answered),
            };
        }
        if owner.is_none() {
            return Ok(Attendance::Answered);
        }
        // A replica that the record has dropped is worth waiting for until it is discarded. A standby
        // that has been replaced is not, because its replacement had caught up.
        let dropped = noted.filter(|noted| {
            self.retired_copy(noted.copy)
                .is_some_and(|retired| retired.is_expendable() && !retired.is_tracked)
        });
        // An owner that lacks the present record may have gone back to before it noted such a replica.
        let is_uninformed = owner.is_some_and(|owner| owner.notes.seen < self.mark());
        let abandoned = self.abandoned_replicas().filter(|_| is_uninformed);
        let asked: Vec<_> = self
            .replica_locations()
            .chain(dropped)
            .chain(abandoned)
            .collect();
        let silent: Vec<_> = asked
            .iter()
            .filter(|location| attendance(location) == Attendance::Silent)
            .map(|location| location.host.clone())
            .collect();
        if !silent.is_empty() {
            return Err(Wait::Replicas(silent));
        }
        let hosts = asked.into_iter().map(attendance);
        Ok(hosts.fold(Attendance::Answered, Attendance::max))
    }

    /// Returns what a complete roll call has against `owner`.
    fn obstacle_to(&self, owner: &Answer, call: &RollCall) -> Option<Obstacle> {
        let epoch = self.epoch_of(owner);
        if let Some(claimant) = self
            .other_claimants(call)
            .find(|claimant| claimant.epochs.won > epoch)
        {
            return Some(Obstacle::Unproven(claimant.location.host.clone()));
        }
        if self.may_have_rival_start(owner) {
            return Some(Obstacle::Forced(owner.location.host.clone()));
        }
        let has_later_epoch = |other: &Answer| {
            other.furthest.epoch > epoch || (other.has_owned() && other.epochs.won >= epoch)
        };
        let is_behind = epoch < self.known_epoch()
            || self.witnesses(owner, call).any(has_later_epoch)
            || (self.doubts(owner) && owner.position < self.known_position(owner, call));
        if is_behind {
            return Some(Obstacle::Behind(owner.location.host.clone()));
        }
        if let Some(unreadable) = self.unreadable_copy(call) {
            return Some(unreadable);
        }
        // A copy that cannot be opened may be the true owner, so this comes second.
        if self.doubts(owner) && owner.distrusts_its_image() {
            return Some(Obstacle::Behind(owner.location.host.clone()));
        }
        // The successor may have passed the disk on to the very machine that was lost together with
        // the registry. An operator who has started this owner has accepted that already.
        let may_have_succeeded = self.is_in_doubt(call) && !self.was_approved(owner);
        owner
            .possible_successors(self)
            .filter(|noted| may_have_succeeded && !self.has_dropped(owner, noted))
            .find(|noted| call.has_answered(&noted.host) && call.answer(noted).is_none())
            .map(|gone| Obstacle::SuccessorGone(gone.host.clone()))
    }

    /// Returns the obstacle of a copy that cannot be opened, unless that copy is known to be old.
    pub(super) fn unreadable_copy(&self, call: &RollCall) -> Option<Obstacle> {
        let may_be_in_use = |location: &&CopyLocation| match self.role(location.copy) {
            Some(_) => self.retired_copy(location.copy).is_none(),
            None => self.is_in_doubt(call),
        };
        let in_use = call.unreadable.iter().find(may_be_in_use)?;
        Some(Obstacle::Unreadable(in_use.host.clone()))
    }

    /// Returns whether a roll call has approved `owner`, and it has won no epoch since.
    fn was_approved(&self, owner: &Answer) -> bool {
        owner.location == self.owner && self.approved.is_some() && !self.doubts(owner)
    }

    /// Returns the highest epoch that the disk is known to have had.
    fn known_epoch(&self) -> Epoch {
        self.epoch.max(self.reached.epoch)
    }

    /// Returns the highest position that `owner` is known to have reached.
    pub(super) fn known_position(&self, owner: &Answer, call: &RollCall) -> Position {
        // A copy that has yet to learn that it won the disk is still in its predecessor's epoch. In
        // that epoch other copies may be further on, by writes that were never acknowledged.
        let others = self
            .witnesses(owner, call)
            .map(|other| other.furthest)
            .filter(|other| owner.has_owned() || other.epoch > owner.position.epoch);
        others.fold(self.reached.max(call.high_water_mark), Position::max)
    }

    /// Returns the other copies whose data must be part of the history of `owner`.
    fn witnesses<'a>(
        &self,
        owner: &Answer,
        call: &RollCall<'a>,
    ) -> impl Iterator<Item = &'a Answer> {
        self.copies_in_use(call)
            .filter(|other| other.location != owner.location && !self.gaps.contain(other.furthest))
    }
}
