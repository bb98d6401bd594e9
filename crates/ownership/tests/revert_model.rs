//! Model-checks a revert, with the record's rules, the roll call and the guests' fence that ship.
//!
//! The disk has two blocks and an async standby, which may be cut off for any time. Its owner may lose unflushed writes, hand the
//! disk over or die at any step, and the registry may be restored twice, to either of two backups. The standby may understate its position.
//! An operator may replace the order once, which counts as a fault, and abandons a revert that is halted. A search has at most
//! two of these faults, or three if it has a planted flaw. `TIDEWATER_MODEL_DEPTH` lifts that limit.

use stateright::{Checker, Model, Property};
use tidewater_ownership::{
    Access, Admission, Answer, AttachMode, AttachmentNumber, Attachments, Attendance, Change,
    CopyId, CopyLocation, DiskId, DiskRecord, DurableEpochs, Epoch, GuestFence, HostName, Mode,
    Origin, Position, Requester, Revert, RevertChange, RevertId, RevertStage, RollCall, Sequence,
    SnapshotChange, SnapshotId,
};

const WHOLE: &str = "no guest reads a disk that is half reverted";
const FENCED: &str = "no guest from before a revert uses the disk after it";
const TIMELY: &str = "no revert undoes what a guest wrote after it had ended, or had been lost";
const LASTING: &str =
    "no guest reads the old disk after a revert has ended, unless the registry is restored";
const LIVE: &str =
    "the owner, a controller and an operator can always let a guest in again, with no standby";
const HALTED: &str = "a standby that takes over has its revert halted";
const SNAPSHOT: SnapshotId = SnapshotId(1);
const FIRST_GUEST: AttachmentNumber = AttachmentNumber(1);

/// A rule of the real system that a search leaves out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The end names a position that the standby may have with half of the writes.
    EndsTooLow,
    EndsInAnyEpoch,
    /// The leader does not wait until the owner has stored the order.
    BeginsAtOnce,
    /// A stream goes on when the revert's stage changes.
    StreamsUntold,
    /// A halted revert is ordered again, although nobody has asked for that.
    RepeatsUnasked,
}

struct Disk {
    flaw: Option<Flaw>,
    faults_max: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Image {
    /// How many of the two blocks have been written back.
    reverted: u8,
    /// Whether a guest has written while the record had no revert under way, after the order.
    has_later_writes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Standby {
    image: Image,
    epoch: Epoch,
    stored: Attachments,
    /// The revert that it was told of as its stream began.
    told: Option<Revert>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    record: DiskRecord,
    backups: Vec<DiskRecord>,
    fence: GuestFence,
    image: Image,
    flushed: Image,
    standby: Option<Standby>,
    /// The end that the owner is about to ask for.
    end: Option<RevertChange>,
    orders: u64,
    /// Whether an operator has taken the disk as it is.
    is_abandoned: bool,
    has_ended: bool,
    /// Whether the owner has crashed or handed the disk over. A search has one of these.
    was_interrupted: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Order,
    Learn,
    Enforce,
    Decide,
    Abandon,
    WriteBack,
    Finish,
    End,
    StandbyLearns,
    Connect,
    Replicate,
    Crash,
    Move,
    /// The owner dies, and an operator starts the standby, perhaps after a restore to this backup.
    FailOver(Option<usize>),
    /// Like that, but the standby claims no more than the start of its epoch.
    FailOverModestly,
    Attach,
    Use(Requester),
    Backup,
    Restore(usize),
}

fn at(host: &str, copy: u64) -> CopyLocation {
    let (host, copy) = (host.parse().unwrap(), CopyId(copy));
    CopyLocation { host, copy }
}

impl Image {
    fn position(self, epoch: Epoch) -> Position {
        let sequence = Sequence((self.reverted + 3 * u8::from(self.has_later_writes)).into());
        Position { epoch, sequence }
    }
}

/// The answer of a copy that owns the disk in the epoch `won`, or else of a standby.
fn answer(
    location: CopyLocation,
    won: Option<Epoch>,
    position: Position,
    stored: &Attachments,
) -> Answer {
    let epoch = won.unwrap_or_default();
    Answer {
        location,
        epochs: DurableEpochs {
            won: epoch,
            asked: epoch,
            ..DurableEpochs::default()
        },
        position,
        furthest: position,
        doubt: None,
        is_serving: won.is_some(),
        has_point: won.is_none(),
        may_be_incomplete: false,
        has_proof: won.is_some(),
        may_predate_registry: false,
        notes: Default::default(),
        kept: None,
        no_loss_since: None,
        size_bytes: 8192,
        attachments: stored.clone(),
    }
}

/// Runs `decide` on a roll call to which only the host of `answer` has come.
fn call<T>(generation: u64, answer: &Answer, decide: impl FnOnce(&RollCall) -> T) -> T {
    let attendance = |host: &HostName| match *host == answer.location.host {
        true => Attendance::Answered,
        false => Attendance::Silent,
    };
    decide(&RollCall {
        generation,
        answers: std::slice::from_ref(answer),
        unreadable: &[],
        attendance: &attendance,
        everyone: Attendance::Silent,
        high_water_mark: Position::default(),
        is_move_forgotten: false,
        is_being_created: false,
        deletion: None,
        new_copy_id: &|| CopyId(9),
        now: 0,
    })
}

impl State {
    fn change(&mut self, change: Change) -> Option<()> {
        self.record = self.record.apply(&change, 0).ok()?.record;
        Some(())
    }

    /// The owner wins an epoch with the list that it has `stored`. It sees the record before it serves.
    fn begin_epoch(&mut self, stored: Attachments) {
        self.record.epoch = self.record.epoch.next();
        self.flushed = self.image;
        self.fence = GuestFence::new(stored);
        self.fence.learn(&self.record.attachments);
    }

    fn admits(&self, requester: Requester, access: Access) -> bool {
        self.fence.clone().admit(requester, access) == Admission::Admit
    }

    fn note(&mut self, is_broken: bool, property: &'static str) {
        self.broken = self.broken.or(is_broken.then_some(property));
    }

    fn use_disk(&mut self, guest: Requester) {
        let reverted = self.image.reverted;
        self.note(reverted == 1 && !self.is_abandoned, WHOLE);
        self.note(
            reverted > 0 && guest == Requester::Attached(FIRST_GUEST),
            FENCED,
        );
        self.note(
            reverted == 0 && self.has_ended && self.record.generation == 0 && !self.is_abandoned,
            LASTING,
        );
        let is_later = self.orders > 0 && self.record.attachments.reverting().is_none();
        if is_later && self.admits(guest, Access::Write) {
            self.image.has_later_writes = true;
            self.flushed = self.image;
        }
    }
}

impl Disk {
    fn lets_a_guest_in(&self, state: &State) -> bool {
        use Step::*;
        let mut state = state.clone();
        for step in [
            Learn, Enforce, Decide, Abandon, Learn, Enforce, WriteBack, WriteBack, Finish, End,
            Learn, Enforce,
        ] {
            state = self.next_state(&state, step).unwrap_or(state);
        }
        let holder = state.record.attachments.holder();
        state.admits(
            holder.map_or(Requester::Plain, |it| Requester::Attached(it.number)),
            Access::Write,
        )
    }
}

impl Model for Disk {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (owner, name) = (at("ash", 0), "db".parse().unwrap());
        let new = DiskRecord::new(DiskId::nil(), name, 8192, Origin::Zeroes, owner.clone());
        let (id, name) = (SNAPSHOT, "monday".parse().unwrap());
        let changes = [
            Change::Attach(owner.host, AttachMode::Exclusive),
            Change::AddStandby {
                location: at("birch", 1),
                mode: Mode::Async,
            },
            Change::Snapshot(SnapshotChange::Begin { id, name, disks: 1 }),
            Change::Snapshot(SnapshotChange::Confirm {
                id,
                owner: owner.copy,
                size_bytes: 8192,
            }),
        ];
        let epoch = Epoch(1);
        let record = DiskRecord { epoch, ..new };
        let record =
            (changes.iter()).fold(record, |it, change| it.apply(change, 0).unwrap().record);
        let (image, stored) = (Image::default(), record.attachments.clone());
        vec![State {
            backups: vec![record.clone()],
            fence: GuestFence::new(stored.clone()),
            record,
            image,
            flushed: image,
            standby: Some(Standby {
                image,
                epoch,
                stored,
                told: None,
            }),
            end: None,
            orders: 0,
            is_abandoned: false,
            has_ended: false,
            was_interrupted: false,
            broken: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Learn,
            Enforce,
            Decide,
            WriteBack,
            Finish,
            End,
            StandbyLearns,
            Connect,
            Replicate,
        ]);
        steps.extend([Attach, Backup, Abandon]);
        let issued = 1..=state.record.attachments.issued().0 + 1;
        let attached = issued.map(|it| Requester::Attached(AttachmentNumber(it)));
        steps.extend(attached.chain([Requester::Plain]).map(Use));
        let restores = state.record.generation;
        let faults = restores
            + u64::from(state.was_interrupted)
            + u64::from(state.standby.is_none())
            + u64::from(state.orders > 1);
        steps.extend((state.orders == 0 || faults < self.faults_max).then_some(Order));
        if faults < self.faults_max {
            steps.extend([Crash, Move, FailOver(None), FailOverModestly]);
            for backup in (0..state.backups.len()).filter(|_| restores < 2) {
                steps.extend([Restore(backup), FailOver(Some(backup))]);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let DiskRecord {
            owner,
            epoch,
            generation,
            attachments,
            ..
        } = &before.record;
        let (open, enforced) = (attachments.reverting(), before.fence.enforced());
        let end = |position| {
            Some(RevertChange::End {
                copy: owner.copy,
                count: open?.count,
                position,
            })
        };
        match step {
            Step::Order
                if state.orders == 0
                    || (state.orders == 1 && open?.stage == RevertStage::Begun) =>
            {
                state.orders += 1;
                state.change(Change::Revert(RevertChange::Order {
                    id: RevertId(state.orders),
                    to: SNAPSHOT,
                }))?;
            }
            Step::Abandon if open?.is_halted() && self.flaw == Some(Flaw::RepeatsUnasked) => {
                let (id, to) = (RevertId(9), SNAPSHOT);
                state.change(Change::Revert(RevertChange::Order { id, to }))?;
            }
            Step::Abandon if open?.is_halted() => {
                state.change(Change::Revert(RevertChange::CallOff(open?.id)))?;
                state.is_abandoned = true;
            }
            Step::Learn => drop(state.fence.learn(attachments)),
            Step::Enforce => assert!(state.fence.enforce(before.fence.unenforced()?)),
            Step::Decide if open?.stage == RevertStage::Ordered => {
                let id = open?.id;
                let is_stored = enforced.revert().is_some_and(|it| it.id == id)
                    || self.flaw == Some(Flaw::BeginsAtOnce);
                state.change(Change::Revert(match open?.ordered_in == *generation {
                    true => is_stored.then_some(RevertChange::Begin(id))?,
                    false => RevertChange::Withdraw(id),
                }))?;
            }
            Step::WriteBack if state.admits(Requester::Revert(open?.count), Access::Write) => {
                state.image.reverted = 2.min(state.image.reverted + 1);
                state.note(state.image.has_later_writes, TIMELY);
            }
            Step::Finish
                if state.image.reverted == 2
                    && state.admits(Requester::Revert(open?.count), Access::Probe) =>
            {
                state.flushed = state.image;
                let mut position = state.image.position(*epoch);
                position.sequence.0 -= u64::from(self.flaw == Some(Flaw::EndsTooLow));
                state.end = end(position);
            }
            Step::End => {
                let end = state.end.take()?;
                state.has_ended |= state.change(Change::Revert(end)).is_some();
            }
            Step::StandbyLearns => {
                let standby = state.standby.as_mut()?;
                standby.stored = standby.stored.merge(attachments);
            }
            Step::Connect => {
                let standby = state.standby.as_mut()?;
                (standby.stored, standby.told) =
                    (standby.stored.merge(enforced), enforced.revert().copied());
            }
            Step::Replicate => {
                let standby = state.standby.as_mut()?;
                let is_told = standby.told.as_ref() == enforced.revert();
                (is_told || self.flaw == Some(Flaw::StreamsUntold)).then_some(())?;
                (standby.image, standby.epoch) = (before.image, *epoch);
            }
            Step::Crash if !state.was_interrupted => {
                (state.image, state.was_interrupted) = (state.flushed, true);
                state.begin_epoch(enforced.clone());
                if self.flaw == Some(Flaw::EndsInAnyEpoch) && before.image.reverted == 2 {
                    state.end = end(before.image.position(state.record.epoch));
                }
            }
            // The destination's stream has told it all that the source enforces.
            Step::Move if !state.was_interrupted && state.standby.is_some() => {
                (state.record.owner, state.was_interrupted) = (at("cedar", 2), true);
                state.begin_epoch(enforced.clone());
            }
            Step::FailOver(_) | Step::FailOverModestly => {
                let standby = state.standby.take()?;
                let (backup, image) = match step {
                    Step::FailOver(backup) => (backup, standby.image),
                    _ => (None, Image::default()),
                };
                let position = image.position(standby.epoch);
                let chosen = answer(at("birch", 1), None, position, &standby.stored);
                let record = backup.map_or(&before.record, |it| &before.backups[it]);
                let generation = generation + u64::from(backup.is_some());
                state.record = call(generation, &chosen, |call| {
                    record.force_start(&chosen, call)
                });
                state.image = standby.image;
                state.begin_epoch(standby.stored);
            }
            Step::Attach if attachments.issued().0 == 2 => {
                state.change(Change::Attach(
                    "dogwood".parse().unwrap(),
                    AttachMode::Force,
                ))?;
            }
            Step::Use(guest) if state.admits(guest, Access::Read) => state.use_disk(guest),
            Step::Backup if state.backups.len() == 1 => state.backups.push(state.record.clone()),
            Step::Restore(backup) => {
                let known = before.fence.unenforced().unwrap_or(enforced);
                let owner = answer(
                    owner.clone(),
                    Some(*epoch),
                    before.image.position(*epoch),
                    known,
                );
                let settled = call(generation + 1, &owner, |call| {
                    before.backups[backup].settle(call)
                });
                state.record = settled.record.expect("the owner is certain");
                assert_eq!(state.record.owner, owner.location);
                // A standby that the roll call has retired can be started no more.
                state.standby.take_if(|_| state.record.standby.is_none());
            }
            _ => return None,
        }
        // No rule here reads the version.
        state.record.version = before.record.version;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| state.broken != Some(WHOLE)),
            Property::always(FENCED, |_, state: &State| state.broken != Some(FENCED)),
            Property::always(TIMELY, |_, state: &State| state.broken != Some(TIMELY)),
            Property::always(LASTING, |_, state: &State| state.broken != Some(LASTING)),
            Property::always(LIVE, Self::lets_a_guest_in),
            Property::sometimes(HALTED, |_, state: &State| {
                (state.record.attachments.revert())
                    .is_some_and(|it| it.is_halted() && state.orders == 1)
            }),
        ]
    }
}

fn ensure_caught(flaw: Flaw, property: &'static str) {
    let until = stateright::HasDiscoveries::AnyOf([property].into());
    let checker = Disk {
        flaw: Some(flaw),
        faults_max: if flaw == Flaw::RepeatsUnasked { 1 } else { 3 },
    }
    .checker()
    .finish_when(until);
    checker.spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn a_revert_ends_before_any_guest_reads_the_disk() {
    let faults_max = std::env::var_os("TIDEWATER_MODEL_DEPTH").map_or(2, |_| u64::MAX);
    let checker = Disk {
        flaw: None,
        faults_max,
    }
    .checker()
    .finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = checker
        .threads(if faults_max > 2 { 4 } else { 1 })
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn an_end_below_the_last_write_is_caught() {
    ensure_caught(Flaw::EndsTooLow, WHOLE);
}

#[test]
fn a_revert_that_ends_after_lost_writes_is_caught() {
    ensure_caught(Flaw::EndsInAnyEpoch, WHOLE);
}

#[test]
fn a_revert_that_begins_before_it_is_stored_is_caught() {
    ensure_caught(Flaw::BeginsAtOnce, TIMELY);
}

#[test]
fn a_standby_that_is_not_told_of_the_revert_is_caught() {
    ensure_caught(Flaw::StreamsUntold, WHOLE);
}

#[test]
fn a_revert_that_is_repeated_unasked_is_caught() {
    ensure_caught(Flaw::RepeatsUnasked, TIMELY);
}
