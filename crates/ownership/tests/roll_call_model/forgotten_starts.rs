//! The registry forgets a forced start. That takes three faults, which is too many for a search.

use tidewater_ownership::Attendance::{Answered, Silent};
use tidewater_ownership::CopyId;
use tidewater_ownership::Mode::Async;

use crate::scenario::Order::AddStandby;
use crate::scenario::{ASH, BIRCH, Machine, Scenario};
use crate::steps::Step;
use crate::world::World;
use crate::{assert_walks_keep_every_promise, depth, one_move, random_scenario, story};

const OWNER: CopyId = CopyId(1);
const REPLICA: CopyId = CopyId(2);

fn swap(copy: CopyId) -> Step {
    let is_answered = true;
    Step::Swap { copy, is_answered }
}

/// After `prelude`, an operator starts the disk on birch while ash is away, and the registry goes back.
fn assert_old_owner_waits(story: Scenario, prelude: &[Step]) {
    let scenario = Scenario {
        machine: Some(Machine::Registry),
        ..story.with_rash_operator()
    };
    let forgotten_start = [
        Step::SaveState,
        Step::Restart(ASH),
        Step::Restart(BIRCH),
        Step::StartCold,
        Step::ForceStart([Silent, Answered, Answered], Some(BIRCH)),
        Step::ReceiveRecord(BIRCH),
        swap(REPLICA),
        Step::RollBack,
    ];
    let take = |world: World, step: &Step| {
        (world.after(*step, &scenario)).unwrap_or_else(|| panic!("{step:?} is impossible"))
    };
    let history = prelude.iter().chain(&forgotten_start);
    let world = history.fold(World::set_up(&scenario), take);

    let without_birch = Step::CallRoll([Answered, Silent, Answered]);
    assert_eq!(world.after(without_birch, &scenario), None);
    let world = take(world, &Step::CallRoll([Answered; 3]));
    assert_eq!(world.settled().map(|it| it.owner.copy), Some(REPLICA));
}

#[test]
fn the_old_owner_waits_for_its_async_standby() {
    assert_old_owner_waits(story(&[AddStandby(BIRCH, Async)], &[], 0), &[]);
}

/// A destination stays a candidate after its source has given the handoff up, and has served again.
#[test]
fn the_old_owner_waits_for_its_moves_destination() {
    let abandoned_handoff = [
        Step::NextOrder,
        Step::ReceiveRecord(ASH),
        Step::ReceiveRecord(BIRCH),
        Step::HandOver {
            source: OWNER,
            arrives: true,
        },
        Step::AbandonHandoff(OWNER),
        swap(OWNER),
    ];
    assert_old_owner_waits(one_move(), &abandoned_handoff);
}

#[test]
fn random_walks_beside_an_async_standby() {
    let seeds = Vec::from_iter(0..20_000 * 10_u64.pow(depth().into()));
    assert_walks_keep_every_promise(&seeds, |random| Scenario {
        setup: vec![AddStandby(BIRCH, Async)],
        machine: Some(Machine::Registry),
        ..random_scenario(random).with_rash_operator()
    });
}
