//! Which moves a rebalancing chooses.

use fastrand::Rng;
use tidewater_schedule::{Fleet, Reason, Rebalancing, Slot, Stage, rebalance};

use crate::world::{Apart, add, fill, hosts};

fn rebalanced(fleet: &Fleet, rules: &Apart) -> Rebalancing {
    let mut fleet = fleet.clone();
    fleet
        .hosts
        .iter_mut()
        .for_each(|host| host.stage = Stage::Skipped);
    rebalance(fleet, rules)
}

fn moved_bytes(fleet: &Fleet, result: &Rebalancing) -> i64 {
    result
        .moves
        .iter()
        .map(|(it, _)| fleet.groups[it.slot.group].places[0].space_bytes)
        .sum()
}

#[test]
fn new_hosts_are_filled_with_no_more_bytes_than_their_share() {
    let mut fleet = hosts(12, 3);
    fill(&mut fleet, 20, &mut Rng::with_seed(1));
    fleet.hosts.extend(hosts(4, 1).hosts);
    let result = rebalanced(&fleet, &Apart::default());
    assert!(
        result
            .fills
            .iter()
            .all(|[_, after]| (after - 0.6).abs() < 0.051),
        "{:?}",
        result.fills
    );
    assert!(moved_bytes(&fleet, &result) <= 4 * 60);
    assert!(result.moves.iter().all(|(it, _)| it.to >= 12));
}

#[test]
fn only_the_full_host_is_relieved_and_a_cordoned_one_takes_nothing() {
    let mut fleet = hosts(12, 3);
    fill(&mut fleet, 50, &mut Rng::with_seed(2));
    for _ in 0..9 {
        add(&mut fleet, 5, &[0]);
    }
    fleet.hosts[1].is_open = false;
    let result = rebalanced(&fleet, &Apart::default());
    assert!(result.fills[0][1] < 0.6);
    for (order, reason) in &result.moves {
        let from = fleet.groups[order.slot.group].places[order.slot.place].host;
        assert_eq!((from, *reason), (0, Reason::FullHost));
        assert_ne!(order.to, 1);
    }
}

#[test]
fn a_fleet_that_no_move_would_improve_is_left_alone() {
    let mut even = hosts(8, 2);
    fill(&mut even, 40, &mut Rng::with_seed(3));
    let mut lumpy = hosts(3, 1);
    add(&mut lumpy, 80, &[0]);
    for fleet in [even, lumpy, hosts(2, 1), Fleet::default()] {
        assert_eq!(rebalanced(&fleet, &Apart::default()).moves, []);
    }
}

#[test]
fn broken_rules_are_mended_by_the_smaller_vm_and_by_the_standby() {
    let mut fleet = hosts(6, 2);
    let (large, small) = (add(&mut fleet, 20, &[0]), add(&mut fleet, 2, &[0]));
    let protected = add(&mut fleet, 3, &[2, 4]);
    fill(&mut fleet, 50, &mut Rng::with_seed(4));
    let result = rebalanced(&fleet, &Apart(vec![(large, small)]));
    let moves = Vec::from_iter(
        result
            .moves
            .iter()
            .map(|(it, reason)| (it.slot.group, it.slot.place, *reason)),
    );
    assert_eq!(
        moves,
        [
            (small, 0, Reason::BrokenRule),
            (protected, 1, Reason::SharedRack)
        ]
    );
    assert_eq!(fleet.hosts[result.moves[1].0.to].rack, 1);
    assert_eq!(result.misplaced, []);
}

#[test]
fn a_rule_that_cannot_be_mended_is_reported() {
    let mut fleet = hosts(1, 1);
    let pair = (add(&mut fleet, 1, &[0]), add(&mut fleet, 2, &[0]));
    let result = rebalanced(&fleet, &Apart(vec![pair]));
    assert_eq!(
        result.misplaced,
        [0, 1].map(|group| Slot { group, place: 0 })
    );
}

#[test]
fn two_hosts_do_not_merely_trade_places() {
    let mut fleet = hosts(2, 1);
    (fleet.hosts[0].room_bytes, fleet.hosts[1].room_bytes) = (100_000, 101_000);
    add(&mut fleet, 40_000, &[0]);
    assert!(rebalanced(&fleet, &Apart::default()).moves.is_empty());
}
