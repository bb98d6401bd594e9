//! Rollouts from their first host to their last.

use fastrand::Rng;
use tidewater_schedule::{Limits, Obstacle, Search, Slot, Stage, Strategy, Waves, forecast};

use crate::world::{Apart, World, add, fill, hosts, limits};

/// A fleet of any shape that is at most 80% full, under any options.
fn any_world(seed: u64) -> World {
    println!("seed {seed}");
    let mut random = Rng::with_seed(seed);
    let mut fleet = hosts(random.usize(12..24), random.usize(3..6));
    let pairs = Vec::from_iter(
        (0..4).map(|host| (add(&mut fleet, 3, &[host]), add(&mut fleet, 4, &[host + 1]))),
    );
    fill(&mut fleet, random.i64(20..60), &mut random);
    let (max_out, max_down, canary) = (random.usize(1..6), random.usize(1..4), random.usize(..3));
    let limits = Limits {
        max_out,
        max_down,
        max_out_per_rack: None,
        keep_standbys: random.bool(),
        go_home: random.u8(..3) == 0,
    };
    let mut world = World {
        random,
        rules: Apart(pairs),
        ..World::new(fleet, limits)
    };
    world.terms.quorums.push((vec![0, 1, 2], 1));
    world.terms.waves.ends.push(canary);
    world
}

#[test]
fn waves_soak_with_no_copy_sent_to_them_and_racks_keep_their_limit() {
    for seed in 3000..3100 {
        let mut world = any_world(seed);
        world.terms.limits.max_out_per_rack = Some(world.random.usize(1..=2));
        world.terms.waves = Waves {
            ends: vec![1, world.random.usize(2..9)],
            soak_seconds: 30.0,
        };
        let expected = forecast(&world.fleet, &world.rules, &world.terms, &world.strategy);
        assert!(expected.blocked.is_empty() && expected.seconds > 60.0);
        assert_eq!(expected.turns.len(), world.fleet.hosts.len());
        if seed % 2 == 0 {
            let (search, mut tries) = (Search::new(&world.fleet, &world.rules, &world.terms), 0..2);
            (world.strategy, _) = search.improve(world.strategy.clone(), 0.0, seed, |_| {
                tries.next().is_some()
            });
        }
        let last = world.play(|_| {});
        world.assert_completed(&last);
    }
}

#[test]
fn every_rollout_completes_within_its_limits_with_two_handoffs_a_vm() {
    for seed in 0..150 {
        let mut world = any_world(seed);
        let last = world.play(|_| {});
        world.assert_completed(&last);
        assert!(world.handoffs_max() <= 2);
        let mut places = world.fleet.groups.iter().flat_map(|it| &it.places);
        assert!(!world.terms.limits.go_home || places.all(|it| it.host == it.home));
    }
}

#[test]
fn a_rollout_completes_although_leaders_forget_and_destinations_fail() {
    for seed in 1000..1150 {
        let mut world = any_world(seed);
        let last = world.play(|world| {
            world
                .fleet
                .hosts
                .iter_mut()
                .for_each(|host| host.is_open = true);
            let host = world.random.usize(..world.fleet.hosts.len());
            match world.random.u8(..20) {
                0 => {
                    world
                        .fleet
                        .hosts
                        .iter_mut()
                        .for_each(|host| host.turn = None);
                    world
                        .fleet
                        .groups
                        .iter_mut()
                        .flat_map(|it| &mut it.places)
                        .for_each(|it| it.berth = None);
                    world.strategy = Strategy::new(&world.fleet, world.terms.limits);
                }
                1 if world.count(|it| matches!(it, Stage::Down { .. })) > 0 => world.close(host),
                _ => {}
            }
        });
        world.assert_completed(&last);
    }
}

/// Operators may have moved any copy since the rollout began, and removed or added any standby.
#[test]
fn a_small_rollout_completes_from_wherever_operators_have_left_its_disks() {
    for seed in 0..2000 {
        let (mut random, mut fleet) = (Rng::with_seed(seed), hosts(4, 2));
        for _ in 0..3 {
            let mut all = [0, 1, 2, 3];
            random.shuffle(&mut all);
            let group = add(&mut fleet, 1, &all[..random.usize(1..=2)]);
            fleet.groups[group].handoffs = random.u8(..8).saturating_sub(2);
            for place in &mut fleet.groups[group].places {
                place.home = random.usize(..4);
            }
        }
        for stage in [Stage::Draining, Stage::Done, Stage::Done] {
            fleet.hosts[random.usize(..4)].stage = [stage, Stage::Waiting][random.usize(..2)];
        }
        let (max_out, max_down) = (random.usize(1..=3), random.usize(1..=2));
        let canary = random.usize(..=2);
        let limits = Limits {
            max_out,
            max_down,
            max_out_per_rack: None,
            keep_standbys: random.bool(),
            go_home: random.bool(),
        };
        let mut world = World {
            random,
            ..World::new(fleet, limits)
        };
        world.terms.quorums.push((vec![0, 1, 2], 1));
        world.terms.waves.ends.push(canary);
        if seed % 2 == 0 {
            let (search, mut tries) = (Search::new(&world.fleet, &world.rules, &world.terms), 0..2);
            (world.strategy, _) = search.improve(world.strategy.clone(), 0.0, seed, |_| {
                tries.next().is_some()
            });
        }
        let last = world.play(|_| {});
        let is_complete = last.is_settled && world.count(|it| it == Stage::Done) == 4;
        assert!(is_complete, "seed {seed}: {last:?} in {:?}", world.fleet);
    }
}

#[test]
fn a_fleet_that_is_ninety_percent_full_is_patched_without_a_deadlock() {
    for seed in 0..30 {
        println!("seed {seed}");
        let mut fleet = hosts(16, 4);
        fill(&mut fleet, 10, &mut Rng::with_seed(seed));
        let mut world = World::new(fleet, limits(6));
        let last = world.play(|_| {});
        world.assert_completed(&last);
    }
}

#[test]
fn a_copy_that_makes_room_is_never_sent_to_a_host_that_is_out() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut fleet = hosts(12, 6);
        fill(&mut fleet, 10, &mut Rng::with_seed(seed));
        let limits = Limits {
            go_home: true,
            keep_standbys: false,
            ..limits(3)
        };
        let mut world = World::new(fleet, limits);
        let last = world.play(|_| {});
        world.assert_completed(&last);
    }
}

#[test]
fn a_plan_completes_with_two_handoffs_a_vm_in_whatever_order_things_end() {
    let mut plans = 0;
    for seed in 2000..2100 {
        let mut world = any_world(seed);
        if seed % 2 == 0 {
            add(&mut world.fleet, 18, &[5]);
            fill(&mut world.fleet, 10, &mut world.random);
        }
        let (search, mut tries) = (Search::new(&world.fleet, &world.rules, &world.terms), 0..2);
        (world.strategy, _) = search.improve(world.strategy.clone(), 1.0, seed, |_| {
            tries.next().is_some()
        });
        if !world.strategy.plan.is_empty() {
            plans += 1;
            world.terms.may_compromise = false;
            let last = world.play(|world| {
                let waiting = world.count(|it| it == Stage::Waiting);
                assert!(waiting == 0 || !world.strategy.plan.is_empty());
            });
            assert!(world.strategy.plan.is_empty() && world.handoffs_max() <= 2);
            if !world.terms.limits.go_home {
                world.assert_completed(&last);
            }
        }
    }
    assert!(plans >= 80, "{plans}");
}

#[test]
fn hosts_that_need_each_others_room_take_turns() {
    let mut fleet = hosts(3, 1);
    for host in 0..3 {
        add(&mut fleet, 40, &[host]);
    }
    // The third host's guests have filled it since the others went out.
    fleet.hosts[2].room_bytes = 0;
    (fleet.hosts[0].stage, fleet.hosts[1].stage) = (Stage::Draining, Stage::Draining);
    let mut world = World::new(fleet, limits(2));
    let last = world.play(|_| {});
    world.assert_completed(&last);
    assert!(world.handoffs_max() <= 2);
}

#[test]
fn a_host_that_cannot_be_emptied_after_all_gives_its_place_to_the_others() {
    let mut fleet = hosts(3, 1);
    fleet.hosts[0].room_bytes += 100;
    add(&mut fleet, 150, &[0]);
    add(&mut fleet, 10, &[1]);
    fleet.hosts[0].stage = Stage::Draining;
    let mut world = World::new(fleet, limits(1));
    assert!(world.play(|_| {}).blocked.contains_key(&0));
    assert_eq!(world.count(|it| it == Stage::Done), 2);
}

#[test]
fn a_fleet_begins_although_every_host_has_a_vm_that_fits_no_gap() {
    let mut fleet = hosts(14, 1);
    for host in 0..14 {
        add(&mut fleet, 30, &[host]);
        (0..20).for_each(|_| _ = add(&mut fleet, 3, &[host]));
    }
    let mut world = World::new(fleet, limits(3));
    let last = world.play(|_| {});
    world.assert_completed(&last);
    assert!(world.handoffs_max() <= 2);
}

#[test]
fn a_waiting_host_that_makes_room_counts_as_out() {
    for max_out in 1..=3 {
        let mut fleet = hosts(14, 1);
        for host in 0..14 {
            (0..2).for_each(|_| _ = add(&mut fleet, 21, &[host]));
            (0..16).for_each(|_| _ = add(&mut fleet, 3, &[host]));
        }
        let mut world = World::new(fleet, limits(max_out));
        let last = world.play(|_| {});
        match max_out {
            1 => assert_eq!((last.blocked.len(), world.copied_bytes), (14, 0)),
            _ => world.assert_completed(&last),
        }
    }
}

#[test]
fn a_host_that_has_sent_a_vm_keeps_its_place_although_it_is_stuck() {
    let mut fleet = hosts(3, 1);
    fleet.hosts[0].room_bytes += 100;
    add(&mut fleet, 150, &[0]);
    add(&mut fleet, 10, &[0]);
    fleet.hosts[0].stage = Stage::Draining;
    let mut world = World::new(fleet, limits(1));
    world.terms.may_compromise = false;
    world.play(|_| {});
    world.terms.may_compromise = true;
    assert!(world.play(|_| {}).blocked.contains_key(&0));
    assert_eq!(world.count(|it| it == Stage::Waiting), 2);
}

#[test]
fn room_is_made_for_a_vm_that_fits_nowhere() {
    let mut fleet = hosts(4, 1);
    let giant = add(&mut fleet, 90, &[0]);
    for host in 1..4 {
        fleet.hosts[host].stage = Stage::Skipped;
        for _ in 0..5 {
            add(&mut fleet, 10, &[host]);
        }
    }
    let mut world = World::new(fleet, limits(1));
    let mut was_away = false;
    let last = world.play(|world| was_away |= world.fleet.groups[giant].places[0].host != 0);
    world.assert_completed(&last);
    assert!(was_away && world.handoffs_max() <= 2);
}

#[test]
fn two_hosts_exchange_vms_only_if_that_makes_enough_room() {
    for stage in [Stage::Waiting, Stage::Draining] {
        for (giant_bytes, moved_bytes) in [(50, 50 + 12 + 25), (70, 0)] {
            let mut fleet = hosts(3, 1);
            for (host, bytes) in [(0, giant_bytes), (1, 30), (1, 25), (2, 68), (2, 12)] {
                add(&mut fleet, bytes, &[host]);
            }
            (fleet.hosts[1].stage, fleet.hosts[2].stage) = (Stage::Skipped, Stage::Skipped);
            fleet.hosts[0].stage = stage;
            let mut world = World::new(fleet, limits(1));
            let foreseen = forecast(&world.fleet, &world.rules, &world.terms, &world.strategy);
            let last = world.play(|_| {});
            assert_eq!(foreseen.blocked, last.blocked);
            match moved_bytes {
                0 => assert_eq!((last.blocked.len(), world.copied_bytes), (1, 0)),
                _ => world.assert_completed(&last),
            }
            assert!(world.copied_bytes >= moved_bytes && world.handoffs_max() <= 2);
        }
    }
}

#[test]
fn a_vm_that_no_host_could_take_blocks_only_its_own_host_and_is_named() {
    let mut fleet = hosts(6, 3);
    fill(&mut fleet, 50, &mut Rng::with_seed(1));
    fleet.hosts[2].room_bytes += 200;
    let slot = Slot {
        group: add(&mut fleet, 150, &[2]),
        place: 0,
    };
    let obstacle = Obstacle::NoPlace {
        slot,
        closed: 0,
        full: 5,
        refusal: None,
    };
    let mut world = World::new(fleet, limits(2));
    let foreseen = forecast(&world.fleet, &world.rules, &world.terms, &world.strategy).blocked;
    assert_eq!(foreseen, [(2, obstacle)].into());
    assert_eq!(world.play(|_| {}).blocked, foreseen);
    assert_eq!(world.count(|it| it == Stage::Done), 5);
}

#[test]
fn disks_with_standbys_that_stay_are_not_copied() {
    let mut fleet = hosts(2, 2);
    add(&mut fleet, 50, &[0, 1]);
    add(&mut fleet, 50, &[1, 0]);
    let mut world = World::new(fleet, limits(2));
    let last = world.play(|_| {});
    world.assert_completed(&last);
    assert_eq!((world.copied_bytes, world.handoffs_max()), (0, 2));
}

#[test]
fn the_model_ends_near_the_bound_and_in_balance() {
    for (count, max_out) in [(18, 3), (400, 10)] {
        let mut fleet = hosts(count, 6);
        fill(&mut fleet, 30, &mut Rng::with_seed(7));
        let unprotected = fleet.groups.iter().filter(|it| !it.can_hand_over);
        let least_bytes: f64 = unprotected.map(|it| it.places[0].data_bytes).sum();
        let bound = (least_bytes / 10.0 + 2.0 * count as f64) / max_out as f64;
        let (strategy, mut tries) = (Strategy::new(&fleet, limits(max_out)), 0..1200 / count);
        let (rules, terms) = (Apart::default(), limits(max_out).into());
        let search = Search::new(&fleet, &rules, &terms);
        let (_, found) = search.improve(strategy, 0.0, 0, |_| tries.next().is_some());
        assert_eq!((found.turns.len(), found.excess_handoffs), (count, 0));
        assert!(
            (bound..1.25 * bound).contains(&found.seconds),
            "{} s, and the bound is {bound}",
            found.seconds
        );
        assert!(
            (least_bytes..1.15 * least_bytes).contains(&found.bytes),
            "{} bytes for {least_bytes}",
            found.bytes
        );
        assert!(
            found.fills.iter().all(|fill| (0.54..=0.86).contains(fill)),
            "{:?}",
            found.fills
        );
    }
}

#[test]
fn a_standby_goes_to_its_owners_rack_only_as_a_compromise() {
    let mut fleet = hosts(3, 2);
    add(&mut fleet, 10, &[0, 1]);
    (fleet.hosts[0].stage, fleet.hosts[2].stage) = (Stage::Skipped, Stage::Skipped);
    let mut world = World::new(
        fleet,
        Limits {
            keep_standbys: false,
            ..limits(1)
        },
    );
    world.terms.may_compromise = false;
    assert!(world.play(|_| {}).blocked.contains_key(&1));
    world.terms.may_compromise = true;
    let last = world.play(|_| {});
    world.assert_completed(&last);
}
