//! Two ways to look for a broken promise: a search of every state, and long random walks.
//!
//! The search is breadth-first, and takes the paths with fewer faults first. So a state need not
//! count the faults that led to it, and each is visited once. Stateright cannot do that.

use std::collections::{HashSet, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use tidewater_ownership::Attendance;

use crate::controller::{EVERYONE, Roll};
use crate::promises::{FIXED_POINT, Promise};
use crate::scenario::{HOSTS, Order, Scenario};
use crate::shared::digest;
use crate::steps::{Kind, Step};
use crate::world::World;

/// A world that is still busy after this many steps without a fault would go on for ever.
const STEPS_TO_REST_MAX: usize = 100;

/// A state, and the steps that led to it.
#[derive(Clone)]
pub(crate) struct Path {
    pub world: World,
    steps: Option<Rc<Link>>,
}

struct Link(Step, Option<Rc<Link>>);

impl Path {
    fn start(scenario: &Scenario) -> Self {
        let world = World::set_up(scenario);
        Self { world, steps: None }
    }

    fn then(&self, step: Step, world: World) -> Self {
        let steps = Some(Rc::new(Link(step, self.steps.clone())));
        Self { world, steps }
    }

    pub(crate) fn broken(&self) -> Option<Promise> {
        self.world.ledger.broken
    }

    fn steps(&self) -> Vec<Step> {
        let links = std::iter::successors(self.steps.as_deref(), |link| link.1.as_deref());
        let mut steps: Vec<_> = links.map(|link| link.0).collect();
        steps.reverse();
        steps
    }

    fn successors(&self, scenario: &Scenario, is_wanted: fn(Kind) -> bool) -> Vec<(Kind, Self)> {
        let steps = self.world.steps(scenario).into_iter();
        let wanted = steps.filter(|(_, kind)| is_wanted(*kind));
        let take = |(step, kind)| Some((kind, self.then(step, self.world.after(step, scenario)?)));
        wanted.filter_map(take).collect()
    }

    fn check_at_rest(mut self, scenario: &Scenario) -> Self {
        self.world.check_at_rest(EVERYONE, scenario);
        self
    }

    /// Takes `steps` again, leaving out those that are impossible, until a promise is broken.
    fn replay(scenario: &Scenario, steps: &[Step]) -> Self {
        let mut path = Self::start(scenario);
        for step in steps {
            let is_offered = path.world.steps(scenario).iter().any(|(at, _)| at == step);
            let next = is_offered.then(|| path.world.after(*step, scenario));
            if let Some(next) = next.flatten().filter(|_| path.broken().is_none()) {
                path = path.then(*step, next);
            }
        }
        if path.world.due(EVERYONE, scenario).is_empty() {
            path = path.check_at_rest(scenario);
        }
        path
    }

    /// Drops every step that is not needed to break the promise.
    fn shrink(mut self, scenario: &Scenario) -> Self {
        loop {
            let steps = self.steps();
            let without = |index| [&steps[..index], &steps[index + 1..]].concat();
            let mut shorter = (0..steps.len()).map(|index| Self::replay(scenario, &without(index)));
            match shorter.find(|path| path.broken() == self.broken()) {
                Some(path) => self = path,
                None => return self,
            }
        }
    }
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "Broken: {:?}", self.broken())?;
        for step in self.steps() {
            writeln!(formatter, "  {step:?}")?;
        }
        for (host, copy) in self.world.copies() {
            writeln!(formatter, "On host {host}: {copy:?}")?;
        }
        write!(formatter, "{:?}", self.world.record.as_deref())
    }
}

/// Calls `work` for every item, on all cores, and returns the results in no particular order.
pub(crate) fn in_parallel<T: Sync, U: Send>(
    items: &[T],
    work: impl Fn(&T) -> Option<U> + Sync,
) -> Vec<U> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let next = AtomicUsize::new(0);
    let take = || items.get(next.fetch_add(1, Ordering::Relaxed));
    thread::scope(|scope| {
        let run = || Vec::from_iter(std::iter::from_fn(take).filter_map(&work));
        let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(run)));
        let results = threads.into_iter().map(|thread| thread.join());
        Vec::from_iter(results.flat_map(|results| results.expect("no thread panics")))
    })
}

/// Visits every state of `scenario`. Returns how many there are, or a path that breaks a promise.
pub(crate) fn search(scenario: &Scenario) -> Result<usize, Box<Path>> {
    let mut visited = HashSet::new();
    let mut queue = VecDeque::from([Path::start(scenario)]);
    for faults in 0..=scenario.faults_max {
        let mut reached = Vec::new();
        while let Some(path) = queue.pop_front() {
            let successors = path.successors(scenario, |kind| kind != Kind::Fault);
            let is_at_rest = successors.iter().all(|(kind, _)| *kind != Kind::Due);
            // A flaw is only asked to break the promises about data.
            let path = if is_at_rest && scenario.flaw.is_none() {
                path.check_at_rest(scenario)
            } else {
                path
            };
            if path.broken().is_some() {
                return Err(Box::new(path));
            }
            let successors = successors.into_iter().map(|(_, next)| next);
            queue.extend(successors.filter(|next| visited.insert(digest(&next.world))));
            reached.extend((faults < scenario.faults_max).then_some(path));
        }
        for path in reached {
            let successors = path.successors(scenario, |kind| kind == Kind::Fault);
            let successors = successors.into_iter().map(|(_, next)| next);
            queue.extend(successors.filter(|next| visited.insert(digest(&next.world))));
        }
    }
    Ok(visited.len())
}

/// SplitMix64, so that a seed gives the same walk on every machine.
pub(crate) struct Random(pub u64);

impl Random {
    pub(crate) fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        usize::try_from((mixed ^ mixed >> 31) % bound as u64).expect("it is below a usize")
    }

    pub(crate) fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    pub(crate) fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }
}

/// Takes up to `length` random steps.
pub(crate) fn wander(scenario: &Scenario, length: usize, random: &mut Random) -> Path {
    let mut path = Path::start(scenario);
    // Each walk has its own odds for each kind of step, and one host that may be slow to learn.
    let fault_odds = random.pick(&[10, 40, 150]);
    let rollback_odds = random.pick(&[6, 20, 60]);
    let order_odds = random.pick(&[6, 25]);
    let slow_host = random.pick(&HOSTS);
    let slow_odds = random.pick(&[1, 4, 20]);
    for _ in 0..length {
        let world = &path.world;
        let is_swapping = world
            .copies()
            .any(|(_, copy)| copy.memory.request.is_some());
        let is_slow = |copy| world.find(copy).is_some_and(|(host, _)| host == slow_host);
        let mut steps = path.world.steps(scenario);
        steps.retain(|(step, kind)| match (step, kind) {
            (Step::ReceiveRecord(host), _) if *host == slow_host => random.one_in(slow_odds),
            (Step::Swap { copy, .. }, Kind::Due) if is_slow(*copy) => random.one_in(slow_odds),
            (Step::SaveState, _) if is_swapping => random.one_in(3),
            (Step::SaveState, _) => random.one_in(rollback_odds / 2),
            (Step::OpenUnreadable(_), _) => random.one_in(6),
            (Step::RollBack, _) => random.one_in(rollback_odds),
            (Step::Give(Order::Promote | Order::ReplaceStandby), _) => random.one_in(3),
            (Step::Give(_), _) => random.one_in(order_odds),
            (Step::Write(_) | Step::Expire, _) => random.one_in(3),
            (Step::CallRoll(_) | Step::ForceStart(..) | Step::Swap { .. }, Kind::Fault) => {
                random.one_in(4)
            }
            (_, Kind::Fault) => random.one_in(fault_odds),
            (_, Kind::Due | Kind::Optional) => true,
        });
        while !steps.is_empty() && path.broken().is_none() {
            let (step, _) = steps.swap_remove(random.below(steps.len()));
            if let Some(next) = path.world.after(step, scenario) {
                path = path.then(step, next);
                break;
            }
        }
    }
    path
}

/// Lets the world come to rest, with an operator who runs the command that each alert shows. The
/// hosts that have not answered in `roll` are dead.
fn come_to_rest(mut path: Path, roll: Roll, scenario: &Scenario, random: &mut Random) -> Path {
    for steps in 0.. {
        let ledger = &mut path.world.ledger;
        ledger.note(FIXED_POINT, steps < STEPS_TO_REST_MAX);
        if path.broken().is_some() {
            break;
        }
        let mut due = path.world.due(roll, scenario);
        if due.is_empty() {
            path.world.check_at_rest(roll, scenario);
            let command = Step::ForceStart(roll, None);
            match path.world.after(command, scenario) {
                Some(next) => due.push((command, next)),
                None => break,
            }
        }
        let (step, next) = random.pick(&due);
        path = path.then(step, next);
    }
    path
}

/// Wanders and then comes to rest, perhaps first without one host. Returns the path if it breaks a
/// promise.
pub(crate) fn walk(scenario: &Scenario, length: usize, random: &mut Random) -> Option<Path> {
    let mut path = wander(scenario, length, random);
    if scenario.has_rash_operator {
        let dead = random.pick(&HOSTS);
        if let Some(next) = path.world.after(Step::Reboot(dead), scenario) {
            path = path.then(Step::Reboot(dead), next);
        }
        let mut roll = EVERYONE;
        roll[dead] = Attendance::Waived;
        path = come_to_rest(path, roll, scenario, random);
    }
    path = come_to_rest(path, EVERYONE, scenario, random);
    path.broken().map(|_| path.shrink(scenario))
}
