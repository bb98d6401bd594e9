//! Model-checks how the standbys of a VM move from one common point to the next, with the `PinTable` that
//! ships.
//!
//! Any standby may miss any cut, and may be any number of cuts behind the others. Background folding pins
//! a cut at any moment. An *advance* reads the pins and then has one standby after another release what it
//! need not keep, and the host may lose power between any two steps. The simulation checks that a pin
//! shows the right bytes. This model checks that the standbys always have one in common.

use stateright::{Checker, Model, Property};
use tidewater_ownership::{Cut, CutId, DiskId, PINS_MAX, PinTable};

const KEPT: &str = "a common point is kept, and never goes back";
const CATCHES_UP: &str = "two more cuts that reach every standby make the second the common point";

/// A rule of the real system that a search leaves out, to show that it is needed.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A standby takes a cut for committed as soon as it has pinned that cut itself.
    CommitsAlone,
    /// Two advances may run at once.
    NoLock,
}

struct Standbys {
    disks: usize,
    cuts: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// For each disk, the number of the next cut on its stream.
    next: Vec<u64>,
    /// For each disk, the cuts that it has pinned.
    pins: Vec<Vec<u64>>,
    /// For each advance that is under way, the pins that it has read, and the next disk to release some.
    advances: Vec<(Vec<Vec<u64>>, usize)>,
    /// The newest common point that an advance has found. Readers and the owner learn of no other.
    promised: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Pin { disk: usize },
    Miss { disk: usize },
    BeginAdvance,
    Release { advance: usize },
    PowerCut,
}

fn disk_id(disk: usize) -> DiskId {
    DiskId::from_u128(disk as u128)
}

fn table(pins: &[Vec<u64>]) -> PinTable {
    let cut = |number: &u64| Cut {
        id: CutId(*number),
        disks: (0..pins.len()).map(disk_id).collect(),
        taken_at: 0,
    };
    let cuts = pins.iter().map(|numbers| numbers.iter().map(cut).collect());
    PinTable((0..).map(disk_id).zip(cuts).collect())
}

impl State {
    fn common_point(&self) -> Option<u64> {
        table(&self.pins).common_point().map(|cut| cut.id.0)
    }
}

impl Standbys {
    fn take(&self, mut state: State, step: Step) -> State {
        match step {
            Step::Pin { disk } => {
                state.pins[disk].push(state.next[disk]);
                state.pins[disk].truncate(PINS_MAX);
                state.next[disk] += 1;
            }
            Step::Miss { disk } => state.next[disk] += 1,
            Step::BeginAdvance => {
                state.promised = state.promised.max(state.common_point());
                state.advances.push((state.pins.clone(), 0));
            }
            Step::Release { advance } => {
                let (read, disk) = state.advances.remove(advance);
                let keeps = |cut: &u64| match self.flaw {
                    Some(Flaw::CommitsAlone) => read[disk].last() == Some(cut),
                    _ => table(&read).keeps(disk_id(disk), CutId(*cut)),
                };
                state.pins[disk].retain(|cut| keeps(cut) || !read[disk].contains(cut));
                state
                    .advances
                    .extend((disk + 1 < self.disks).then_some((read, disk + 1)));
            }
            Step::PowerCut => state.advances.clear(),
        }
        state
    }

    fn catches_up(&self, state: &State) -> bool {
        let mut state = self.take(state.clone(), Step::PowerCut);
        state.next.fill(self.cuts);
        for _ in 0..2 {
            let pins = (0..self.disks).map(|disk| Step::Pin { disk });
            let releases = (0..self.disks).map(|_| Step::Release { advance: 0 });
            let steps = pins.chain([Step::BeginAdvance]).chain(releases);
            state = steps.fold(state, |state, step| self.take(state, step));
        }
        state.pins.iter().all(|pins| *pins == [self.cuts + 1])
    }
}

impl Model for Standbys {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            next: vec![0; self.disks],
            pins: vec![Vec::new(); self.disks],
            advances: Vec::new(),
            promised: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for disk in (0..self.disks).filter(|disk| state.next[*disk] < self.cuts) {
            steps.extend([Step::Pin { disk }, Step::Miss { disk }]);
        }
        if state.advances.len() <= usize::from(self.flaw == Some(Flaw::NoLock)) {
            steps.push(Step::BeginAdvance);
        }
        steps.extend((0..state.advances.len()).map(|advance| Step::Release { advance }));
        steps.push(Step::PowerCut);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(self.take(state.clone(), step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.common_point() >= state.promised
            }),
            Property::always(CATCHES_UP, Self::catches_up),
        ]
    }
}

fn check(disks: usize, cuts: u64, flaw: Option<Flaw>) -> impl Checker<Standbys> {
    let checker = Standbys { disks, cuts, flaw }.checker().spawn_bfs().join();
    println!(
        "{disks} disks, {cuts} cuts: {} states",
        checker.unique_state_count()
    );
    checker
}

#[test]
fn the_standbys_always_have_a_common_point_once_they_have_had_one() {
    check(2, 5, None).assert_properties();
    check(3, 3, None).assert_properties();
}

#[test]
fn a_standby_that_commits_its_point_alone_is_caught() {
    check(2, 2, Some(Flaw::CommitsAlone)).assert_any_discovery(KEPT);
}

#[test]
fn two_advances_at_once_are_caught() {
    check(2, 3, Some(Flaw::NoLock)).assert_any_discovery(KEPT);
}

#[test]
fn a_vm_keeps_its_common_point_while_a_disk_joins_or_leaves() {
    let mut pins = table(&[vec![7], vec![7]]);
    let joined = table(&[vec![8], Vec::new(), Vec::new()]);
    pins.0.insert(disk_id(2), Vec::new());
    (pins.0.entry(disk_id(0)).or_default()).extend(joined.0[&disk_id(0)].clone());
    assert_eq!(pins.common_point().map(|cut| cut.id), Some(CutId(7)));

    let mut pins = table(&[vec![7, 8], vec![7, 8], vec![7]]);
    pins.0.remove(&disk_id(2));
    assert_eq!(pins.common_point().map(|cut| cut.id), Some(CutId(8)));
}
