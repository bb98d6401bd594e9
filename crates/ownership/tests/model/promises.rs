//! What must hold in every state, and the search that checks it.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tidewater_ownership::{CopyId, EnrollmentOperation, HandoffOperation, Validity};

use crate::common::index;
use crate::scenario::Scenario;
use crate::steps::{Message, Step};
use crate::world::{COPIES, World};

pub(crate) const ONE_WRITER: &str = "at most one copy can acknowledge a write or serve a read";
pub(crate) const STALE_STAYS_SHUT: &str = "a stale copy never serves again";
pub(crate) const ONE_OWNER_AN_EPOCH: &str = "epochs only rise, and each has one owner";
pub(crate) const NOTHING_LOST: &str = "the copy that serves has every acknowledged write";
pub(crate) const ONE_ROLE_A_COPY: &str = "the record gives a copy one role";
pub(crate) const CAS_IS_FINAL: &str = "an owner serves nothing once the record names another";
pub(crate) const NOT_HELD: &str = "a guest at an open gate is not held by a finished attempt";
pub(crate) const DROPS_STANDBY: &str = "a lost standby is dropped without waiting for a handoff";
pub(crate) const RECOVERS: &str = "once faults end, the disk is served again";

type Promise = fn(&Scenario, &World) -> bool;

const PROMISES: [(&str, Promise); 9] = [
    (ONE_WRITER, |_, world| serving(world).count() <= 1),
    (STALE_STAYS_SHUT, |_, world| stale_stays_shut(world)),
    (ONE_OWNER_AN_EPOCH, |_, world| one_owner_an_epoch(world)),
    (NOTHING_LOST, |_, world| {
        serving(world).all(|copy| world[copy].directory.is_current)
    }),
    (ONE_ROLE_A_COPY, |_, world| one_role_a_copy(world)),
    (CAS_IS_FINAL, |_, world| cas_is_final(world)),
    (NOT_HELD, |_, world| {
        let is_held = |copy| world[copy].is_open && world[copy].spent_stream.is_some();
        !COPIES.into_iter().any(is_held)
    }),
    (DROPS_STANDBY, drops_standby),
    (RECOVERS, recovers),
];

fn serving(world: &World) -> impl Iterator<Item = CopyId> {
    COPIES
        .into_iter()
        .filter(|&copy| world.can_acknowledge(copy))
}

fn stale_stays_shut(world: &World) -> bool {
    COPIES
        .into_iter()
        .all(|copy| !(world.was_stale[index(copy)] && world[copy].is_open))
        && serving(world).all(|copy| world[copy].opened == Some(world.highest_opened))
}

/// Checks that only the record's owner serves, with one exception. A standby that is rolled back
/// while its failover is in flight loses its fence until it learns that it has won. The former
/// owner is the only writer meanwhile, and the standby gets all of its writes.
fn cas_is_final(world: &World) -> bool {
    let owner = world.registry.record().owner.copy;
    world.rolled_back == Some(owner) || serving(world).all(|copy| copy == owner)
}

fn one_owner_an_epoch(world: &World) -> bool {
    let versions = || world.registry.versions();
    let in_order = versions().zip(versions().skip(1)).all(|(old, new)| {
        new.epoch > old.epoch || (new.epoch == old.epoch && new.owner == old.owner)
    });
    let owned =
        |copy, epoch| versions().any(|record| record.epoch == epoch && record.owner.copy == copy);
    in_order
        && COPIES
            .into_iter()
            .all(|copy| world[copy].opened.is_none_or(|at| owned(copy, at)))
}

fn one_role_a_copy(world: &World) -> bool {
    let roles = |copy| {
        world
            .registry
            .record()
            .copies()
            .filter(|(location, _)| location.copy == copy)
            .count()
    };
    COPIES.into_iter().all(|copy| roles(copy) <= 1)
}

/// Checks that a source whose drain waits for a lost sync standby asks for a new epoch at once. The
/// guest would otherwise wait for the drain's timeout too, and for each longer one after it.
fn drops_standby(scenario: &Scenario, world: &World) -> bool {
    let owner = world.registry.record().owner.copy;
    let is_draining = matches!(world[owner].handoff, Some(HandoffOperation::Drain { .. }));
    let Some(standby) = world[owner].waits_for.filter(|_| is_draining) else {
        return true;
    };
    let mut world = world.clone();
    let standby_lost = Message::Situation {
        version: world.registry.newest(),
        is_caught_up: COPIES.map(|copy| copy != standby),
    };
    world.take(scenario, Step::Deliver(owner, standby_lost));
    if world[owner].enrollment == Some(EnrollmentOperation::CheckController) {
        world.take(scenario, Step::Deliver(owner, Message::ControllerChecked));
    }
    world[owner].machine.ownership().is_asking_for_epoch()
}

/// Checks that the owner can serve again by itself, if its timeouts fire and the registry responds.
/// It gets no help from a peer, an operator or a restart. An owner that was rolled back may end up
/// quarantined instead.
fn recovers(scenario: &Scenario, world: &World) -> bool {
    let owner = world.registry.record().owner.copy;
    let mut world = world.clone();
    for _ in 0..3 {
        world.take(
            scenario,
            Step::Deliver(
                owner,
                Message::Record {
                    version: world.registry.newest(),
                },
            ),
        );
        if world[owner].handoff.is_some() {
            world.take(scenario, Step::Deliver(owner, Message::HandoffStepFailed));
        }
        if world[owner].waits_for.is_some() {
            let version = world.registry.newest();
            let all_lost = Message::Situation {
                version,
                is_caught_up: [false; 4],
            };
            world.take(scenario, Step::Deliver(owner, all_lost));
        }
        if world[owner].enrollment == Some(EnrollmentOperation::CheckController) {
            world.take(scenario, Step::Deliver(owner, Message::ControllerChecked));
        }
        if let Some(pending_cas) = world[owner].pending_cas.clone() {
            world.take(scenario, Step::Land(pending_cas.change));
            let has_won = world[owner]
                .pending_cas
                .as_ref()
                .is_some_and(|pending_cas| pending_cas.has_won);
            let message = if has_won {
                Message::Won
            } else {
                Message::Refused {
                    version: world.registry.newest(),
                }
            };
            world.take(scenario, Step::Deliver(owner, message));
        }
        if world[owner].pending_cas.is_none() && world.can_acknowledge(owner) {
            return true;
        }
    }
    world.rolled_back == Some(owner)
        && world[owner].directory.epochs.validity == Validity::Quarantined
}

struct Search {
    scenario: Scenario,
    properties: Vec<Property<Self>>,
}

impl Model for Search {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.steps(&self.scenario, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(&self.scenario, step);
        Some(next)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world
            .agents
            .iter()
            .all(|agent| agent.directory.epochs.asked.0 <= self.scenario.epoch_max)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.properties.clone()
    }
}

fn promise<const N: usize>() -> Property<Search> {
    Property::always(PROMISES[N].0, |search: &Search, world| {
        PROMISES[N].1(&search.scenario, world)
    })
}

fn promises() -> Vec<Property<Search>> {
    vec![
        promise::<0>(),
        promise::<1>(),
        promise::<2>(),
        promise::<3>(),
        promise::<4>(),
        promise::<5>(),
        promise::<6>(),
        promise::<7>(),
        promise::<8>(),
    ]
}

/// Requires the search to reach the end of its story, which shows that it explored something.
fn ending() -> Property<Search> {
    Property::sometimes(
        "every order is carried out, and a new owner serves",
        |search: &Search, world: &World| {
            let first = world.registry.version(0);
            let record = world.registry.record();
            world.orders_given == search.scenario.order_count()
                && world.interruptions == 0
                && record.moving.is_none()
                && record.owner != first.owner
                && world.can_acknowledge(record.owner.copy)
        },
    )
}

impl Scenario {
    pub(crate) fn keeps_every_promise(self) {
        self.keeps_all_but(&[]);
    }

    /// Visits every state within the bounds. `TIDEWATER_MODEL_DEPTH=N` allows N more crashes.
    pub(crate) fn keeps_all_but(mut self, excused: &[&str]) {
        let deeper: u8 = std::env::var("TIDEWATER_MODEL_DEPTH").map_or(0, |depth| {
            depth
                .parse()
                .expect("TIDEWATER_MODEL_DEPTH is a small number")
        });
        self.crashes_max += deeper;
        let mut properties = promises();
        properties.retain(|property| !excused.contains(&property.name));
        properties.push(ending());
        let search = Search {
            scenario: self,
            properties,
        }
        .checker();
        let threads = 1 + 2 * usize::from(deeper);
        let done = search
            .threads(threads)
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let test = std::thread::current();
        println!(
            "{}: {} states",
            test.name().unwrap_or_default(),
            done.unique_state_count()
        );
        done.assert_properties();
    }

    /// Prints a shortest way to break the promise.
    pub(crate) fn breaks(self, promise: &'static str) {
        let mut properties = promises();
        properties.retain(|property| property.name == promise);
        let done = Search {
            scenario: self,
            properties,
        }
        .checker()
        .spawn_bfs()
        .join();
        println!(
            "not kept: {promise}\n{}",
            done.assert_any_discovery(promise)
        );
    }
}
