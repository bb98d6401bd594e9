//! What a controller does around the shipped `DiskRecord`.
//!
//! The comments name the code in `crates/controller` that each function stands for.

use std::cell::Cell;

use tidewater_ownership::{
    Answer, AttachMode, Attendance, Change, CopyId, DiskId, DiskRecord, Epoch, Event, Gaps,
    HostName, KeepReason, Move, MoveId, Origin, Position, RollCall, Settlement, Wait,
};

use crate::promises::WAITS_END;
use crate::scenario::{Flaw, HOSTS, HostId, Order, Scenario};
use crate::shared::Shared;
use crate::world::{LocalCopy, SIZE_BYTES, World, host_id, location, name};

/// The attendance of each host.
pub(crate) type Roll = [Attendance; 3];
pub(crate) const EVERYONE: Roll = [Attendance::Answered; 3];

/// Returns `roll` after `host waive --silent`.
pub(crate) fn waive(roll: Roll) -> Roll {
    roll.map(|attendance| attendance.min(Attendance::Waived))
}

impl LocalCopy {
    /// `answer` in `roll_call/mod.rs`.
    fn answer(&self, host: HostId, record: Option<&DiskRecord>) -> Answer {
        Answer {
            location: location(host, self.id),
            epochs: self.machine.epochs(),
            position: self.stored_position.unwrap_or(self.position),
            furthest: record.map_or(self.position, |record| self.furthest(record)),
            doubt: self.doubt(),
            is_serving: self.machine.serving().is_some(),
            has_point: self.has_point,
            has_proof: self.has_proof,
            may_predate_registry: true,
            may_be_incomplete: false,
            notes: self.notes.clone(),
            kept: self.kept,
            no_loss_since: None,
            size_bytes: SIZE_BYTES,
            attachments: self.attachments.clone(),
        }
    }
}

impl World {
    /// Returns the answers of the hosts that have answered in `roll`.
    pub(crate) fn answers(&self, roll: Roll) -> Vec<Answer> {
        let heard = self
            .copies()
            .filter(|(host, _)| roll[*host] == Attendance::Answered);
        heard
            .map(|(host, copy)| copy.answer(host, self.hosts[host].record.as_deref()))
            .collect()
    }

    /// Returns the id of the record's move.
    pub(crate) fn move_id(&self) -> Option<MoveId> {
        Some(self.record.as_ref()?.moving.as_ref()?.id)
    }

    /// `hold` in `roll_call/mod.rs`. The controller is assumed to remember no position.
    pub(crate) fn hold<T>(
        &self,
        roll: Roll,
        answers: &[Answer],
        flaw: Option<Flaw>,
        decide: impl FnOnce(&RollCall) -> T,
    ) -> T {
        let attendance = |host: &HostName| roll[host_id(host)];
        let mut sorted = roll;
        sorted.sort();
        let everyone = match (flaw, &self.record) {
            (Some(Flaw::Majority), _) => sorted[1],
            (Some(Flaw::OnlyNamedHosts), Some(record)) => {
                let named = record.hosts().map(attendance);
                named.fold(Attendance::Answered, Attendance::max)
            }
            _ => sorted[2],
        };
        let heard = HOSTS
            .into_iter()
            .filter(|host| roll[*host] == Attendance::Answered);
        let unreadable = Vec::from_iter(
            heard.filter_map(|host| Some(location(host, self.hosts[host].unreadable.as_ref()?.id))),
        );
        let last_id = Cell::new(self.last_id);
        decide(&RollCall {
            generation: self.generation,
            answers,
            unreadable: &unreadable,
            attendance: &attendance,
            everyone,
            high_water_mark: Position::default(),
            is_move_forgotten: self.forgotten_move.is_some()
                && self.forgotten_move == self.move_id(),
            is_being_created: false,
            deletion: None,
            new_copy_id: &|| {
                last_id.set(last_id.get() + 1);
                CopyId(last_id.get())
            },
            now: 0,
        })
    }

    pub(crate) fn settlement(&self, roll: Roll, flaw: Option<Flaw>) -> Option<Settlement> {
        let record = self.record.as_ref()?;
        let mut answers = self.answers(roll);
        if flaw == Some(Flaw::OnlyOwnerIsHeard) {
            answers.retain(|answer| answer.location == record.owner);
        }
        Some(self.hold(roll, &answers, flaw, |call| record.settle(call)))
    }

    /// `roll_call/task.rs`: holds one roll call, and stores its result.
    pub(crate) fn call_roll(&mut self, mut roll: Roll, scenario: &Scenario) -> Option<()> {
        let is_overruled = roll.contains(&Attendance::Waived);
        if scenario.flaw == Some(Flaw::WaitTimesOut) {
            roll = waive(roll);
        }
        let Some(Settlement { record, wait }) = self.settlement(roll, scenario.flaw) else {
            return self.record_unknown_disk(roll);
        };
        let waits_for_hosts = matches!(wait, Some(Wait::EveryHost | Wait::Replicas(_)));
        if waits_for_hosts && !roll.contains(&Attendance::Silent) {
            self.ledger.note(WAITS_END, false);
            return Some(());
        }
        let is_unheard_of = |before: &DiskRecord| {
            before.epoch == Epoch::UNINITIALIZED
                && before.generation != self.generation
                && (self.hosts.iter()).all(|host| {
                    host.record.is_none() && host.copies.is_empty() && host.unreadable.is_none()
                })
        };
        let was_never_made = roll == EVERYONE && self.record.as_deref().is_some_and(is_unheard_of);
        self.store_settlement(record?, scenario);
        self.ledger.was_never_made |= was_never_made;
        self.ledger.was_overruled |= is_overruled;
        // An owner that was only cut off has been a second writer all along. No wait would close its gate.
        let replaced = self.ledger.replaced.and_then(|id| self.find(id));
        if is_overruled || replaced.is_some_and(|(_, old)| old.machine.serving().is_some()) {
            self.ledger.replaced = None;
        }
        self.check_fixed_point(roll, scenario);
        Some(())
    }

    /// `http/disks/force_start.rs`. Without a `host`, this is the command that the alert shows.
    pub(crate) fn force_start(
        &mut self,
        roll: Roll,
        host: Option<HostId>,
        scenario: &Scenario,
    ) -> Option<()> {
        let settlement = self.settlement(roll, scenario.flaw)?;
        (settlement.wait.is_some() && settlement.record.is_none()).then_some(())?;
        let record = self.record.as_ref()?;
        let is_chosen = |answer: &&Answer| host.is_none_or(|at| answer.location.host == name(at));
        let next = self.hold(roll, &self.answers(roll), scenario.flaw, |call| {
            let chosen = record.candidates(call).into_iter().find(is_chosen)?;
            Some(record.force_start(chosen, call))
        })?;
        self.overrule(next, scenario)
    }

    /// `policy/failover/loss.rs`.
    pub(crate) fn accept_loss(&mut self, roll: Roll, scenario: &Scenario) -> Option<()> {
        let record = self.record.as_ref()?;
        let next = self.hold(roll, &self.answers(roll), scenario.flaw, |call| {
            record.start_from_standby(call)
        })?;
        self.overrule(next, scenario)
    }

    fn overrule(&mut self, next: DiskRecord, scenario: &Scenario) -> Option<()> {
        let owner = &self.record.as_ref()?.owner;
        self.ledger.replaced = (next.owner != *owner).then_some(owner.copy);
        self.store_settlement(next, scenario);
        self.ledger.was_overruled = true;
        Some(())
    }

    pub(crate) fn store_settlement(&mut self, mut next: DiskRecord, scenario: &Scenario) {
        if scenario.flaw == Some(Flaw::NoGaps) {
            next.gaps = Gaps::default();
        }
        let before = self.record.as_ref().and_then(|record| record.approved);
        self.approvals += u64::from(next.approved.is_some() && next.approved != before);
        let ids = next.copies().map(|(at, _)| at.copy);
        let successor = next.moving.as_ref().map(|job| job.successor);
        self.last_id = ids
            .chain(successor)
            .fold(self.last_id, |max, id| max.max(id.0));
        self.record = Some(Shared::new(next));
    }

    /// `roll_call/updates.rs`: makes a record whose owner does not exist.
    fn record_unknown_disk(&mut self, roll: Roll) -> Option<()> {
        let mut answers = self.answers(roll).into_iter();
        let found = answers.find(|answer| answer.furthest > Position::default())?;
        let owner = location(host_id(&found.location.host), self.new_copy_id());
        let disk = "db".parse().expect("a valid name");
        let mut record = DiskRecord::new(DiskId::nil(), disk, 0, Origin::Zeroes, owner);
        record.epoch = Epoch::UNINITIALIZED.next();
        record.owner_since = record.epoch.next();
        self.record = Some(Shared::new(record));
        Some(())
    }

    /// `http/compare_and_swap.rs`: the registry takes the copy's request. The response may be lost.
    pub(crate) fn swap(
        &mut self,
        id: CopyId,
        is_answered: bool,
        scenario: &Scenario,
    ) -> Option<()> {
        let (host, copy) = self.find(id)?;
        let change = copy.memory.request.clone()?;
        let mut record = DiskRecord::clone(self.record.as_ref()?);
        record
            .is_settled_for(&change, self.generation)
            .then_some(())?;
        let wins_epoch = change.target_epoch().is_some();
        if wins_epoch {
            record.reached = copy.position;
        }
        let won = self.apply(&record, &change).is_some();
        if won && wins_epoch {
            self.note_grant(id);
        }
        if is_answered {
            let record = DiskRecord::clone(self.record.as_ref()?);
            let copy = self.copy_mut(id);
            copy.memory.request = None;
            copy.raise(Event::CasResult {
                change,
                won,
                record,
            });
            self.receive_record(host, scenario);
        }
        Some(())
    }

    pub(crate) fn release(&mut self, copy: CopyId) -> Option<()> {
        self.revise(&Change::Release { copy })
    }

    /// `tasks/gc.rs`: a retired copy expires, but only while the owner serves and is confirmed.
    pub(crate) fn expire(&mut self) -> Option<()> {
        let record = self.settled().filter(|it| it.provisional.is_none())?;
        let (_, owner) = self.find(record.owner.copy)?;
        owner.machine.serving()?;
        let expired = record.retired.iter().find(|old| old.is_expendable())?;
        let copy = expired.location.copy;
        self.revise(&Change::Discard { copy })
    }

    /// `disks/revise.rs`: carries out an operator's order, unless the record refuses it.
    pub(crate) fn obey(&mut self, order: Order) -> Option<()> {
        let record = self.settled()?.clone();
        let change = match order {
            Order::AddStandby(host, mode) => Change::AddStandby {
                location: location(host, self.new_copy_id()),
                mode,
            },
            Order::RemoveStandby => Change::RemoveStandby,
            Order::Rehome(host) => Change::RehomeStandby(Some(location(host, self.new_copy_id()))),
            Order::ReplaceStandby => {
                let with = record.standby.as_ref()?.replacement_location()?.copy;
                let (_, owner) = self.find(record.owner.copy)?;
                let is_caught_up = self.find(with)?.1.position == owner.position;
                (is_caught_up && self.can_answer(owner))
                    .then_some(Change::AbandonStandby { with })?
            }
            Order::EnrollReplacement => Change::EnrollReplacement {
                copy: record.standby.as_ref()?.replacement_location()?.copy,
            },
            Order::Exchange => {
                let with = record
                    .standby
                    .as_ref()?
                    .enrolled_replacement()?
                    .location
                    .copy;
                record.in_sync().map(|_| Change::ReplaceStandby { with })?
            }
            Order::CallOffReplacement => Change::RehomeStandby(None),
            Order::Dismiss => Change::Dismiss {
                copy: record.awaited_copies().next()?.copy,
            },
            Order::Promote => {
                let standby = &record.standby.as_ref()?.location;
                self.start_move(host_id(&standby.host), standby.copy)
            }
            Order::Move(host) => {
                let copy = self.new_copy_id();
                self.start_move(host, copy)
            }
            Order::Abort => Change::Abort(record.moving.as_ref()?.id),
            Order::Attach(host) => Change::Attach(name(host), AttachMode::Force),
        };
        self.revise(&change)?;

        // `disks/kept.rs`: a dropped replica may have writes that an unfit owner has lost. Dropping
        // it overrules the roll call, as a waiver does.
        let owner = self.find(record.owner.copy);
        if owner.is_none_or(|(_, owner)| !record.approves_owner(owner.doubt())) {
            let after = self.record.clone()?;
            for replica in record.replica_locations() {
                if after
                    .replica_locations()
                    .all(|remaining| remaining != replica)
                {
                    let keep = Change::Keep {
                        location: replica.clone(),
                        owned: record.epoch,
                        reason: KeepReason::AheadOfOwner,
                        replacement: self.new_copy_id(),
                    };
                    let holds_data = |(_, copy): (_, &LocalCopy)| copy.writes != 0;
                    let is_unreadable = self.hosts[host_id(&replica.host)].unreadable.is_some();
                    if is_unreadable || self.find(replica.copy).is_some_and(holds_data) {
                        self.revise(&keep)?;
                        self.ledger.was_overruled = true;
                    } else if self.find(replica.copy).is_some() {
                        self.copy_mut(replica.copy).was_given_up = true;
                    }
                }
            }
        }
        Some(())
    }

    fn start_move(&mut self, host: HostId, copy: CopyId) -> Change {
        let successor = self.new_copy_id();
        Change::StartMove(Move {
            id: MoveId(successor.0),
            to: location(host, copy),
            successor,
            admitted: true,
            held: false,
            may_fail_over: true,
            has_left_standby: false,
            limit_bytes_per_second: None,
            give_up_seconds: 600,
            evacuation: None,
            rank: 0,
            started_at: 0,
            background: false,
            is_return: false,
            is_round_trip: false,
            may_go_elsewhere: false,
        })
    }

    fn revise(&mut self, change: &Change) -> Option<()> {
        let record = self.settled()?.clone();
        self.apply(&record, change)
    }

    fn apply(&mut self, record: &DiskRecord, change: &Change) -> Option<()> {
        let applied = record.apply(change, 0).ok()?;
        self.record = Some(Shared::new(applied.record));
        if let Some((job, outcome)) = applied.ended {
            self.note_ending(&job, &outcome);
        }
        Some(())
    }

    fn new_copy_id(&mut self) -> CopyId {
        self.last_id += 1;
        CopyId(self.last_id)
    }
}
