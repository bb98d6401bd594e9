//! Model-checks the start of a protected VM from its common point, with the record's rules and the roll call that ship.
//!
//! The VM has two disks on `ash`, which has died, and their standbys on `birch` are past the common point. At any step the registry
//! may be restored, twice, to the backup from before the start or to one from any later step. `ash` may come back. Nobody forces a start.

use stateright::{Checker, Model, Property};
use tidewater_ownership::{
    Answer, Attendance, Change, CopyId, CopyLocation, CutId, DiskId, DiskRecord, DurableEpochs,
    Epoch, Gaps, HostName, Mode, Origin, PinnedPoint, Position, RollCall, Sequence,
};

const WHOLE: &str = "the disks are never served from different instants";
const TIMELY: &str = "no guest's write is undone";
const LIVE: &str = "a start that the registry still has can always end";
const STARTED: &str = "both disks are served from the common point after a restore";
const CUT: CutId = CutId(1);
const RESTORES_MAX: u64 = 2;

/// A rule of the real system that a search leaves out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A disk is released when its own standby has gone back.
    ReleasesAlone,
    NotesNothing,
    /// A standby gives up its pin once it is released, and not once it has won.
    UnpinsEarly,
}

struct Vm(Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Instant {
    /// What `ash` had.
    Last,
    /// The standby's own newest point.
    Own,
    Common,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Disk {
    record: DiskRecord,
    /// The record that `birch` has last been sent.
    seen: Option<DiskRecord>,
    image: Instant,
    has_pin: bool,
    has_reported: bool,
    noted: Gaps,
    epochs: DurableEpochs,
    /// The epoch that the registry has granted, and that the standby has yet to store.
    granted: Option<Epoch>,
    /// The last epoch that `ash` has won.
    old_epoch: Epoch,
    /// The instant from which guests were last served.
    served: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; 2],
    backups: Vec<[DiskRecord; 2]>,
    generation: u64,
    is_ash_back: bool,
    has_undone_writes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start,
    Learn(usize),
    Rewind(usize),
    Release,
    Claim(usize),
    Open(usize),
    Backup,
    /// The standbys' agent restarts too.
    Restore(usize),
    Settle(usize),
    AshReturns,
    AshClaims(usize),
}

fn at(host: &str, copy: u64) -> CopyLocation {
    let (host, copy) = (host.parse().unwrap(), CopyId(copy));
    CopyLocation { host, copy }
}

fn position(epoch: Epoch, sequence: u64) -> Position {
    let sequence = Sequence(sequence);
    Position { epoch, sequence }
}

fn answer(location: CopyLocation, epochs: DurableEpochs, position: Position) -> Answer {
    let has_owned = epochs.won > Epoch::UNINITIALIZED;
    Answer {
        location,
        epochs,
        position,
        furthest: position,
        doubt: None,
        is_serving: false,
        has_point: !has_owned,
        may_be_incomplete: false,
        has_proof: true,
        may_predate_registry: false,
        notes: Default::default(),
        kept: None,
        no_loss_since: None,
        size_bytes: 4096,
        attachments: Default::default(),
    }
}

impl Disk {
    fn has_won(&self) -> bool {
        self.epochs.won > Epoch::UNINITIALIZED
    }

    fn change(&mut self, change: &Change) -> Option<()> {
        self.record = self.record.apply(change, 0).ok()?.record;
        Some(())
    }

    fn claim(&mut self, copy: CopyId, from: Epoch, generation: u64) -> Option<Epoch> {
        let claim = Change::Claim {
            copy,
            from,
            lost_writes: false,
            size_bytes: 4096,
        };
        self.record
            .is_settled_for(&claim, generation)
            .then_some(())?;
        self.change(&claim).map(|()| self.record.epoch)
    }
}

impl State {
    fn call<T>(&self, disk: &Disk, decide: impl FnOnce(&RollCall) -> T) -> T {
        let reached = position(disk.epochs.won.max(Epoch(1)), 2);
        let mut new = answer(at("birch", 1), disk.epochs, reached);
        new.notes.gaps = disk.noted.clone();
        let (won, asked) = (disk.old_epoch, disk.old_epoch);
        let epochs = DurableEpochs {
            won,
            asked,
            ..DurableEpochs::default()
        };
        let mut old = answer(at("ash", 0), epochs, position(won, 3));
        old.notes.replicas = vec![new.location.clone()];
        let everyone = match self.is_ash_back {
            true => Attendance::Answered,
            false => Attendance::Silent,
        };
        let attendance = |host: &HostName| match host.as_str() == "ash" {
            true => everyone,
            false => Attendance::Answered,
        };
        decide(&RollCall {
            generation: self.generation,
            answers: &[new, old][..=usize::from(self.is_ash_back)],
            unreadable: &[],
            attendance: &attendance,
            everyone,
            high_water_mark: Position::default(),
            is_move_forgotten: false,
            is_being_created: false,
            deletion: None,
            new_copy_id: &|| CopyId(9),
            now: 0,
        })
    }

    fn is_settled(&self, disk: &Disk) -> bool {
        disk.record.generation == self.generation && disk.record.provisional.is_none()
    }
}

impl Vm {
    fn can_end(&self, state: &State) -> bool {
        use Step::*;
        let mut state = state.clone();
        let each = |step: fn(usize) -> Step| [step(0), step(1)];
        let steps = [each(Settle), each(Learn), each(Rewind), [Release; 2]];
        for step in steps.concat() {
            state = self.next_state(&state, step).unwrap_or(state);
        }
        // A roll call may need an operator, as after any restore.
        let mut disks = state.disks.iter();
        !disks.clone().all(|it| state.is_settled(it))
            || disks.all(|it| it.record.rewind_to.is_none())
    }
}

impl Model for Vm {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let ids = [1, 2].map(DiskId::from_u128);
        let disks = ids.map(|id| {
            let name = "db".parse().unwrap();
            let new = DiskRecord::new(id, name, 4096, Origin::Zeroes, at("ash", 0));
            let mut disk = Disk {
                record: DiskRecord {
                    epoch: Epoch(1),
                    protected_with: ids.to_vec(),
                    ..new
                },
                seen: None,
                image: Instant::Own,
                has_pin: true,
                has_reported: false,
                noted: Gaps::default(),
                epochs: DurableEpochs::default(),
                granted: None,
                old_epoch: Epoch(1),
                served: None,
            };
            let (location, mode) = (at("birch", 1), Mode::Async);
            disk.change(&Change::AddStandby { location, mode }).unwrap();
            disk
        });
        vec![State {
            backups: vec![disks.clone().map(|it| it.record)],
            disks,
            generation: 0,
            is_ash_back: false,
            has_undone_writes: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Start, Release, Backup, AshReturns]);
        for step in [Learn, Rewind, Claim, Open, Settle, AshClaims] {
            steps.extend([step(0), step(1)]);
        }
        if state.generation < RESTORES_MAX {
            steps.extend((0..state.backups.len()).map(Restore));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let (generation, new) = (before.generation, CopyId(1));
        match step {
            Step::Start if before.generation == 0 => {
                let position = position(Epoch(1), 1);
                let point = PinnedPoint { cut: CUT, position };
                for disk in &mut state.disks {
                    disk.record = before.call(disk, |call| {
                        disk.record.start_from_common_point(point, call)
                    })?;
                }
            }
            Step::Learn(index) if before.is_settled(&before.disks[index]) => {
                let disk = &mut state.disks[index];
                let is_claiming = disk.record.owner.copy == new && !disk.has_won();
                let waits = is_claiming && self.0 != Some(Flaw::UnpinsEarly);
                disk.has_pin &= disk.record.needs_common_point() || waits;
                disk.seen = Some(disk.record.clone()).filter(|it| it.owner.copy == new);
            }
            Step::Rewind(index) => {
                let disk = &mut state.disks[index];
                let seen = disk.seen.as_ref().filter(|it| it.rewind_to.is_some())?;
                // The agent would refuse this by itself too.
                state.has_undone_writes |= disk.has_won();
                if self.0 != Some(Flaw::NotesNothing) {
                    disk.noted = seen.gaps.overruled();
                }
                if disk.has_pin {
                    (disk.image, disk.has_reported) = (Instant::Common, true);
                }
            }
            Step::Release => {
                let is_done = |it: &Disk| it.has_reported && before.is_settled(it);
                let is_member = |it: &Disk| it.record.rewind_to.is_some();
                let are_all_done = before.disks.iter().all(|it| !is_member(it) || is_done(it));
                for disk in state.disks.iter_mut().filter(|it| is_member(it)) {
                    if are_all_done || (is_done(disk) && self.0 == Some(Flaw::ReleasesAlone)) {
                        disk.change(&Change::EndRewind)?;
                    }
                }
            }
            Step::Claim(index) if !before.disks[index].has_won() => {
                let disk = &mut state.disks[index];
                let from = disk
                    .seen
                    .as_ref()
                    .filter(|it| it.rewind_to.is_none())?
                    .epoch;
                disk.granted.is_none().then_some(())?;
                disk.epochs.asked = disk.epochs.asked.max(from.next());
                disk.epochs.fence = disk.epochs.fence.max(from);
                disk.granted = disk.claim(new, from, generation);
            }
            Step::Open(index) => {
                let disk = &mut state.disks[index];
                disk.epochs.won = disk.granted.take()?;
                (disk.served, disk.has_pin) = (Some(disk.image), false);
            }
            Step::Backup if state.backups.len() == 1 => {
                state.backups.push(state.disks.clone().map(|it| it.record));
            }
            Step::Restore(backup) => {
                state.generation += 1;
                for (disk, record) in state.disks.iter_mut().zip(&before.backups[backup]) {
                    disk.record = record.clone();
                    (disk.seen, disk.granted, disk.has_reported) = (None, None, false);
                }
            }
            Step::Settle(index) if !before.is_settled(&before.disks[index]) => {
                let disk = &mut state.disks[index];
                let next = before.call(disk, |call| disk.record.settle(call)).record?;
                let version = disk.record.version;
                disk.record = DiskRecord { version, ..next };
            }
            Step::AshReturns => state.is_ash_back = true,
            Step::AshClaims(index) if before.is_ash_back => {
                let disk = &mut state.disks[index];
                // If it returns before the start, that is refused.
                (generation > 0 && disk.served != Some(Instant::Last)).then_some(())?;
                disk.old_epoch = disk.claim(CopyId(0), disk.record.epoch, generation)?;
                // Its stream then gives the standby a later common point.
                (disk.served, disk.image, disk.has_pin) =
                    (Some(Instant::Last), Instant::Own, false);
                disk.has_reported = false;
            }
            _ => return None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, State { disks: [a, b], .. }| {
                let is_torn = a.served.zip(b.served).is_some_and(|(a, b)| a != b);
                !is_torn && ![a.served, b.served].contains(&Some(Instant::Own))
            }),
            Property::always(TIMELY, |_, state: &State| !state.has_undone_writes),
            Property::always(LIVE, |vm: &Self, state: &State| {
                // Once the old host has served again, the start is outdated, and its pins may be gone.
                state.disks.iter().any(|it| it.old_epoch > Epoch(1)) || vm.can_end(state)
            }),
            Property::sometimes(STARTED, |_, state: &State| {
                let is_started = |it: &Disk| it.served == Some(Instant::Common);
                state.disks.iter().all(is_started) && state.generation > 0
            }),
        ]
    }
}

fn ensure_caught(flaw: Flaw, property: &'static str) {
    let until = stateright::HasDiscoveries::AnyOf([property].into());
    let checker = Vm(Some(flaw)).checker().finish_when(until);
    checker.spawn_bfs().join().assert_any_discovery(property);
}

#[test]
fn a_vm_is_served_from_one_instant_whatever_the_registry_forgets() {
    let checker = Vm(None).checker();
    let checker = checker.finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_disk_that_is_released_alone_is_caught() {
    ensure_caught(Flaw::ReleasesAlone, WHOLE);
}

#[test]
fn a_standby_that_does_not_note_the_start_is_caught() {
    ensure_caught(Flaw::NotesNothing, WHOLE);
}

#[test]
fn a_pin_that_is_released_before_the_disk_is_won_is_caught() {
    ensure_caught(Flaw::UnpinsEarly, LIVE);
}
