//! What must hold in every state, and the bookkeeping that the checks need.

use tidewater_ownership::{
    AttachmentNumber, Attachments, Attendance, CopyId, DiskRecord, Epoch, Move, MoveId, Outcome,
    Role,
};

use crate::controller::{EVERYONE, Roll};
use crate::scenario::{Machine, Scenario};
use crate::world::{Rollback, World, host_id};

pub(crate) type Promise = &'static str;

// These four hold until an operator overrules a roll call.
pub(crate) const ONE_WRITER: Promise = "at most one copy can answer a guest";
pub(crate) const NOTHING_LOST: Promise = "whoever answers has every acknowledged write";
pub(crate) const STAYS_FENCED: Promise = "a fenced attachment stays fenced";
pub(crate) const MARK_IS_TRUE: Promise = "guests wait for the standby that is listed as in sync";

pub(crate) const STAYS_REPLACED: Promise =
    "an owner that a forced start has replaced does not begin to serve again";
pub(crate) const NOTHING_DESTROYED: Promise =
    "no copy loses acknowledged writes that the owner lacks";
pub(crate) const ENDING_STANDS: Promise = "a move ends in no other way than a copy has seen it end";
pub(crate) const NOTHING_KEPT: Promise = "nothing is kept without a rollback or an operator";
pub(crate) const SERVED_AGAIN: Promise = "the disk is served again, if any copy can serve it";
pub(crate) const RECOVERABLE: Promise = "a disk that cannot be served can be recovered";
pub(crate) const NO_OPERATOR: Promise = "only a rollback or a copy out of reach needs an operator";
pub(crate) const WAITS_END: Promise = "nothing waits for a host that has answered or is waived";
pub(crate) const HAS_EPOCH: Promise = "a disk that may exist does not look like a new one";
pub(crate) const FIXED_POINT: Promise = "the record stops changing";

/// No path changes the record this often, unless it would go on for ever.
const VERSIONS_MAX: u64 = 300;

/// A set of the guest's writes, with one bit for each.
pub(crate) type Writes = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ending {
    pub id: MoveId,
    is_completed: bool,
}

/// What has really happened. The hosts and the registry never read this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ledger {
    pub writes_made: u8,
    /// The writes that a guest has been told of, less those that the rollback excuses.
    acknowledged: Writes,
    /// The writes that reached a tail although their owner never logged them. No flush rests on that tail.
    pub unlogged: Writes,
    /// The copy that won the last epoch, and the writes that it held then.
    last_grant: Option<(CopyId, Writes)>,
    /// The attachments that a serving copy has fenced.
    fenced: u8,
    pub last_ending: Option<Ending>,
    pub was_overruled: bool,
    /// The owner that the operator's last overruling has replaced, unless it has served ever since.
    pub replaced: Option<CopyId>,
    /// Whether a roll call after a cold start has ended before any host had heard of the new disk. It gives the
    /// creation up, because a disk that was used and then lost looks the same.
    pub was_never_made: bool,
    pub broken: Option<Promise>,
}

impl Ledger {
    pub(crate) fn next_write(&mut self) -> Writes {
        self.writes_made += 1;
        1 << (self.writes_made - 1)
    }

    pub(crate) fn note(&mut self, promise: Promise, is_kept: bool) {
        if !is_kept {
            self.broken.get_or_insert(promise);
        }
    }
}

/// Returns the fenced attachments, with one bit for each number.
fn fenced(attachments: &Attachments) -> u8 {
    let numbers = (1..8).filter(|number| attachments.is_fenced(AttachmentNumber(*number)));
    numbers.map(|number| 1 << number).sum()
}

impl World {
    /// Notes what guests have been told in this state, and checks it.
    pub(crate) fn check(&mut self) {
        let mut ledger = self.ledger.clone();
        let mut answering = 0;
        for (_, copy) in self.copies().filter(|(_, copy)| self.can_answer(copy)) {
            answering += 1;
            if !ledger.was_overruled {
                ledger.note(ONE_WRITER, answering == 1);
                ledger.note(NOTHING_LOST, ledger.acknowledged & !copy.writes == 0);
                let owned = self.settled().filter(|record| {
                    record.owner.copy == copy.id && record.epoch == copy.machine.epochs().won
                });
                let listed = owned.and_then(|record| record.in_sync());
                let is_true = listed.is_none_or(|at| copy.awaited().any(|it| it == at.copy));
                ledger.note(MARK_IS_TRUE, is_true);
                ledger.note(
                    STAYS_FENCED,
                    ledger.fenced & !fenced(&copy.attachments) == 0,
                );
                // A fence that the registry lost before any owner had enforced it was never promised.
                let recorded = self.record.as_ref().map(|record| &record.attachments);
                ledger.fenced |= fenced(&copy.attachments) & recorded.map_or(0, fenced);
            }
            if self.has_drained(copy) {
                ledger.acknowledged |= copy.writes;
            }
        }
        if let Some(record) = &self.record {
            ledger.note(FIXED_POINT, record.version < VERSIONS_MAX);
            let has_epoch = record.epoch > Epoch::UNINITIALIZED;
            ledger.note(HAS_EPOCH, has_epoch || record.provisional.is_none());
        }
        self.ledger = ledger;
    }

    /// Checks a state in which nothing more happens by itself. The hosts that have not answered in
    /// `roll` are dead.
    pub(crate) fn check_at_rest(&mut self, roll: Roll, scenario: &Scenario) {
        let is_excused = roll != EVERYONE || scenario.has_unreadable_copies;
        let is_served = self.copies().any(|(_, copy)| self.can_answer(copy));
        let is_blameless = self.rollback != Rollback::Done && !self.ledger.was_overruled;
        let needs_no_operator =
            is_served || (self.ledger.was_never_made && self.copies().next().is_none());
        self.ledger.note(
            NO_OPERATOR,
            needs_no_operator || !is_blameless || is_excused,
        );
        let mut next = self.clone();
        if !is_served && next.force_start(roll, None, scenario).is_none() {
            let has_candidate = self.record.as_ref().is_some_and(|record| {
                let answers = self.answers(roll);
                // A disk whose owner is dead waits for `standby promote` or `disk recover`.
                let is_owner_dead = roll[host_id(&record.owner.host)] != Attendance::Answered;
                !is_owner_dead
                    && self.hold(roll, &answers, None, |call| {
                        !record.candidates(call).is_empty()
                    })
            });
            self.ledger.note(SERVED_AGAIN, !has_candidate);
            if roll == EVERYONE {
                self.ledger.note(RECOVERABLE, self.is_recoverable());
            }
        }
    }

    /// Returns whether `disk recover` can reach every acknowledged write that some whole copy
    /// still holds. It takes a standby, a former owner or a kept copy.
    fn is_recoverable(&self) -> bool {
        let (mut left, mut reachable) = (0, 0);
        for (_, copy) in self.copies().filter(|(_, copy)| !copy.was_given_up) {
            let is_whole = copy.has_owned()
                || copy.has_point
                || copy.machine.epochs().asked > copy.position.epoch;
            left |= if is_whole { copy.writes } else { 0 };
            let is_offered = self.record.as_ref().is_some_and(|record| {
                let retired = record.retired_copy(copy.id);
                retired.is_some_and(|old| old.owned.is_some())
                    || (copy.has_point && record.role(copy.id) == Some(Role::Standby))
            });
            reachable |= if is_offered { copy.writes } else { 0 };
        }
        left & self.ledger.acknowledged & !reachable == 0
    }

    /// Checks that the roll call which has just changed the record does not go on changing it.
    pub(crate) fn check_fixed_point(&mut self, roll: Roll, scenario: &Scenario) {
        let is_blameless = self.rollback != Rollback::Done && !self.ledger.was_overruled;
        let mut later = self.clone();
        for _ in 0..3 {
            let settlement = later.settlement(roll, scenario.flaw);
            match settlement.and_then(|settlement| settlement.record) {
                Some(next) => later.store_settlement(next, scenario),
                None => {
                    let mut kept = later.record.iter().flat_map(|record| record.kept_copies());
                    // Nobody can tell whether a standby that has been removed with such a tail holds a flush.
                    let has_tail = |id| later.find(id).is_some_and(|(_, it)| it.tail.is_some());
                    let keeps = kept.any(|(old, _)| !has_tail(old.location.copy))
                        && !scenario.has_unreadable_copies;
                    return self.ledger.note(NOTHING_KEPT, !(is_blameless && keeps));
                }
            }
        }
        self.ledger.note(FIXED_POINT, false);
    }

    pub(crate) fn check_deletion(&mut self, id: CopyId) {
        let recorded = self.record.as_ref().map(|record| record.owner.copy);
        let winner = self.ledger.last_grant.map(|(winner, _)| winner);
        // A copy that was being rebuilt may go, if the standby that filled it is kept.
        let kept = self.record.iter().flat_map(|record| record.kept_copies());
        let kept = kept.filter(|_| self.copy(id).was_rebuilt);
        let kept = kept.map(|(old, _)| old.location.copy);
        let others = kept.chain(recorded).chain(winner).filter(|at| *at != id);
        let others = Vec::from_iter(others);
        let stored = self
            .hosts
            .iter()
            .flat_map(|host| host.copies.iter().chain(&host.unreadable));
        let others = stored.filter(|other| others.contains(&other.id));
        let held = others.fold(0, |held, other| held | other.writes);
        self.check_overwrite(id, held);
    }

    /// Checks that the copy `id` may be replaced by one that holds `writes`.
    pub(crate) fn check_overwrite(&mut self, id: CopyId, writes: Writes) {
        let copy = self.copy(id);
        let lost = copy.writes & self.ledger.acknowledged & !writes;
        let is_harmless = lost == 0 || copy.was_given_up;
        self.ledger.note(NOTHING_DESTROYED, is_harmless);
    }

    pub(crate) fn note_grant(&mut self, winner: CopyId) {
        self.ledger.last_grant = Some((winner, self.copy(winner).writes));
        // A copy that has gone back to being a replica may be handed the disk.
        let replaced = self.ledger.replaced.take_if(|old| *old == winner);
        let is_revived = replaced.is_some() && self.copy(winner).has_owned();
        self.ledger.note(STAYS_REPLACED, !is_revived);
    }

    pub(crate) fn note_ending(&mut self, job: &Move, outcome: &Outcome) {
        let ending = Ending {
            id: job.id,
            is_completed: matches!(outcome, Outcome::Completed(_)),
        };
        let mut seen = self.copies().filter_map(|(_, copy)| copy.seen_ending);
        let is_unchanged = seen.all(|seen| seen.id != ending.id || seen == ending);
        drop(seen);
        // After a restore, the move may have had an ending that no copy has seen.
        let is_revived = self.forgotten_move == Some(job.id);
        self.ledger.note(ENDING_STANDS, is_unchanged && !is_revived);
        self.ledger.last_ending = Some(ending);
    }

    /// Excuses what only `machine` knew. `before` is the record from just before it went back.
    ///
    /// A write is still owed if another host's copy holds it, unless the record had given that copy
    /// up: it was discarded, or was an abandoned replica. A write is also owed if a surviving
    /// registry has granted an epoch to a copy that held it.
    ///
    /// A fence that the registry has lost is still owed if a copy whose word counts has stored it.
    /// That is a live owner, or a replica that the surviving record lists and that can be opened.
    pub(crate) fn excuse_losses(
        &mut self,
        machine: Machine,
        before: &DiskRecord,
        scenario: &Scenario,
    ) {
        let (mut writes, mut fences) = (0, 0);
        let listed = self
            .record
            .iter()
            .flat_map(|record| record.replica_locations());
        let listed = listed.filter(|_| !scenario.has_unreadable_copies);
        let listed = Vec::from_iter(listed.map(|replica| replica.copy));
        for (id, host) in self.hosts.iter_mut().enumerate() {
            let has_survived = machine.host() != Some(id);
            let host = &mut **host;
            for copy in host.copies.iter_mut().chain(&mut host.unreadable) {
                let restored = self.record.as_deref().filter(|_| !has_survived);
                let record = restored.unwrap_or(before);
                let retired = record.retired_copy(copy.id);
                copy.was_given_up = record.role(copy.id).is_none()
                    || retired.is_some_and(|old| old.discard || old.owned.is_none());
                if has_survived && !copy.was_given_up {
                    writes |= copy.writes & !copy.tail.map_or(0, |_| self.ledger.unlogged);
                    if copy.machine.is_live() && (copy.has_owned() || listed.contains(&copy.id)) {
                        fences |= fenced(&copy.attachments);
                    }
                }
            }
        }
        if !machine.has_registry() {
            writes |= self.ledger.last_grant.map_or(0, |(_, held)| held);
            fences = u8::MAX;
        }
        self.ledger.acknowledged &= writes;
        self.ledger.fenced &= fences;
        let has_successor = |old: &CopyId| {
            self.copies().any(|(host, copy)| {
                let is_owner = copy.id == before.owner.copy && copy.has_owned();
                is_owner && copy.id != *old && machine.host() != Some(host)
            })
        };
        self.ledger.replaced = self.ledger.replaced.filter(has_successor);
    }
}
