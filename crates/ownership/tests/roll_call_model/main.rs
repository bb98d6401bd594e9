//! Model-checks the rule of doubt: the `DiskRecord::settle`, `force_start` and `apply` that ship,
//! with the shipped `OwnershipMachine` in every copy.
//!
//! One disk lives on three hosts. Any host may be silent for any time, and may act on an old record.
//! Once, one machine goes back to any earlier state or is emptied. `promises.rs` has the checks, and
//! `journal/roll-call-model.md` says what the model leaves out.
//!
//! `TIDEWATER_MODEL_DEPTH=n` allows `n` more faults in each search, and takes ten times as many
//! walks for each. `--nocapture` shows the number of states, and the trace for each flaw.

mod agent;
mod controller;
mod forgotten_starts;
mod liar;
mod promises;
mod scenario;
mod search;
#[path = "../model/shared.rs"]
mod shared;
mod steps;
mod tails;
mod world;

use promises::{NOTHING_DESTROYED, NOTHING_LOST, ONE_WRITER, Promise};
use scenario::Order::{
    Abort, AddStandby, Attach, CallOffReplacement, EnrollReplacement, Exchange, Move, Promote,
    Rehome, RemoveStandby, ReplaceStandby,
};
use scenario::{ASH, BIRCH, CEDAR, Flaw, Machine, Order, Scenario};
use search::{Random, in_parallel, search, walk};
use tidewater_ownership::Mode::{Async, Sync};

fn depth() -> u8 {
    let depth = std::env::var("TIDEWATER_MODEL_DEPTH");
    depth.map_or(0, |depth| depth.parse().expect("a small number"))
}

fn story(setup: &[Order], orders: &[Order], faults_max: usize) -> Scenario {
    Scenario {
        setup: setup.to_vec(),
        orders: orders.to_vec(),
        writes_max: 1,
        faults_max,
        ..Scenario::default()
    }
}

impl Scenario {
    fn with_rash_operator(self) -> Self {
        Self {
            has_rash_operator: true,
            ..self
        }
    }

    /// Searches the story once for each machine that could go back.
    fn keeps_every_promise(&self) {
        let states = in_parallel(&Vec::from_iter(Machine::all()), |machine| {
            let scenario = Self {
                machine: Some(*machine),
                faults_max: self.faults_max + usize::from(depth()),
                ..self.clone()
            };
            Some(search(&scenario).unwrap_or_else(|path| panic!("{scenario:?}\n{path}")))
        });
        println!("{} states", states.iter().sum::<usize>());
    }

    /// Asserts that `flaw` breaks one of `promises` when `machine` goes back.
    fn fails_with(self, flaw: Flaw, machine: Machine, promises: &[Promise]) {
        let scenario = Self {
            machine: Some(machine),
            flaw: Some(flaw),
            ..self
        };
        let path = search(&scenario).expect_err("the flaw breaks a promise");
        println!("{path}");
        assert!(promises.contains(&path.broken().expect("a promise is broken")));
    }
}

fn one_move() -> Scenario {
    story(&[], &[Move(BIRCH)], 1)
}

fn sync_promotion() -> Scenario {
    story(&[AddStandby(BIRCH, Sync)], &[Promote], 0)
}

fn async_standby() -> Scenario {
    story(&[], &[AddStandby(BIRCH, Async), RemoveStandby], 1)
}

#[test]
fn a_move() {
    one_move().keeps_every_promise();
}

#[test]
fn an_aborted_move() {
    story(&[], &[Move(BIRCH), Abort], 0).keeps_every_promise();
}

#[test]
fn two_moves() {
    story(&[], &[Move(BIRCH), Move(CEDAR)], 0).keeps_every_promise();
}

#[test]
fn a_move_there_and_back() {
    story(&[], &[Move(BIRCH), Move(ASH)], 0).keeps_every_promise();
}

#[test]
fn a_sync_standby_is_promoted() {
    sync_promotion().keeps_every_promise();
}

#[test]
fn a_sync_standby_is_added_and_promoted() {
    story(&[], &[AddStandby(BIRCH, Sync), Promote], 0).keeps_every_promise();
}

#[test]
fn an_async_standby_is_added_and_removed() {
    async_standby().keeps_every_promise();
}

#[test]
fn an_async_standby_lives_through_a_move() {
    story(&[AddStandby(CEDAR, Async)], &[Move(BIRCH)], 0).keeps_every_promise();
}

#[test]
fn a_guest_is_fenced_and_the_disk_moves() {
    story(&[Attach(ASH)], &[Attach(BIRCH), Move(BIRCH)], 0).keeps_every_promise();
}

#[test]
fn a_guest_is_fenced_beside_a_standby() {
    story(&[Attach(ASH), AddStandby(BIRCH, Sync)], &[Attach(CEDAR)], 0).keeps_every_promise();
}

#[test]
fn an_operator_overrules_the_roll_call_during_a_move() {
    one_move().with_rash_operator().keeps_every_promise();
}

#[test]
fn an_operator_overrules_the_roll_call_beside_a_sync_standby() {
    story(&[AddStandby(BIRCH, Sync)], &[], 1)
        .with_rash_operator()
        .keeps_every_promise();
}

/// The owner may be serving all the while, or be handing the disk over.
#[test]
fn an_operator_accepts_the_loss_of_a_silent_owners_writes() {
    for orders in [&[][..], &[Promote]] {
        let scenario = Scenario {
            accepts_losses: true,
            ..story(&[AddStandby(BIRCH, Async)], orders, 1)
        };
        scenario.keeps_every_promise();
    }
}

#[test]
fn random_walks_in_which_losses_are_accepted() {
    let seeds = Vec::from_iter(0..20_000 * 10_u64.pow(depth().into()));
    assert_walks_keep_every_promise(&seeds, |random| Scenario {
        setup: vec![AddStandby(BIRCH, random.pick(&[Async, Sync]))],
        accepts_losses: true,
        ..random_scenario(random)
    });
}

/// The controllers replace a standby that is out of service. If the owner was rolled back and an operator
/// has waived that standby's host, the old standby may hold the only flushed writes.
#[test]
fn a_standby_is_replaced_after_an_operator_has_overruled_the_roll_call() {
    story(
        &[AddStandby(BIRCH, Sync)],
        &[Rehome(CEDAR), ReplaceStandby],
        0,
    )
    .with_rash_operator()
    .keeps_every_promise();
}

/// Searches a story that begins with a sync standby and its replacement both marked as in sync. There are
/// too many states to let every machine go back, so the walks below do that.
fn search_exchange(orders: &[Order], machine: Machine) {
    let setup = [AddStandby(BIRCH, Sync), Rehome(CEDAR), EnrollReplacement];
    let scenario = Scenario {
        exchanges_standbys: true,
        machine: Some(machine),
        ..story(&setup, orders, depth().into())
    };
    let states = search(&scenario).unwrap_or_else(|path| panic!("{path}"));
    println!("{states} states");
}

/// The standby changes within an epoch, so a restored record may list the old one as in sync.
#[test]
fn an_exchange_is_forgotten() {
    search_exchange(&[Exchange], Machine::Registry);
}

#[test]
fn an_exchange_is_forgotten_and_the_owner_is_lost() {
    search_exchange(&[Exchange], Machine::HostAndRegistry(ASH));
}

/// A restored record may have the mark of a replacement that guests no longer wait for.
#[test]
fn an_exchange_is_called_off_and_then_ordered_from_a_restored_record() {
    search_exchange(&[CallOffReplacement, Exchange], Machine::Registry);
}

#[test]
fn random_walks_through_an_exchange() {
    // In these, a cold start once cleared the mark of a standby from which the owner was being rebuilt.
    let rare = [83_912, 162_408];
    let seeds = Vec::from_iter((0..20_000 * 10_u64.pow(depth().into())).chain(rare));
    assert_walks_keep_every_promise(&seeds, random_exchange);
}

/// The replacement has been called off, but still has its stream when the owner is lost.
#[test]
fn a_cancelled_replacement_is_kept_when_its_owner_is_lost() {
    let seeds = [239_869, 348_118, 457_341, 859_332, 1_392_268];
    assert_walks_keep_every_promise(&seeds, random_exchange);
}

#[test]
fn a_failover_under_a_provisional_record_keeps_the_replacement() {
    assert_walks_keep_every_promise(&[690_150], random_exchange);
}

#[test]
fn a_forced_start_forgets_a_move_whose_destination_cannot_be_opened() {
    assert_walks_keep_every_promise(&[213_249], random_exchange);
}

/// In these, a promotion that only an unheard owner had seen aborted once completed after all.
#[test]
fn rare_walks_through_an_exchange() {
    let seeds = [1_141_306, 1_162_089, 1_878_859, 1_958_823];
    assert_walks_keep_every_promise(&seeds, random_exchange);
}

fn random_exchange(random: &mut Random) -> Scenario {
    Scenario {
        setup: vec![AddStandby(BIRCH, Sync), Rehome(CEDAR), EnrollReplacement],
        exchanges_standbys: true,
        ..random_scenario(random)
    }
}

/// The registry may go back to a record that has no epoch.
#[test]
fn a_disk_is_created_and_moved() {
    let scenario = Scenario {
        begins_unborn: true,
        ..story(&[], &[Move(BIRCH)], 0)
    };
    scenario.keeps_every_promise();
}

#[test]
fn random_walks_from_before_the_first_epoch() {
    let seeds = Vec::from_iter(0..20_000 * 10_u64.pow(depth().into()));
    assert_walks_keep_every_promise(&seeds, |random| Scenario {
        begins_unborn: true,
        ..random_scenario(random)
    });
}

#[test]
fn random_walks_through_a_restore_and_with_proofs_missing() {
    let seeds = Vec::from_iter(0..20_000 * 10_u64.pow(depth().into()));
    assert_walks_keep_every_promise(&seeds, |random| Scenario {
        restores_backup: random.one_in(2),
        lacks_proof: random.pick(&[None, Some(BIRCH), Some(CEDAR)]),
        ..random_scenario(random)
    });
}

fn random_scenario(random: &mut Random) -> Scenario {
    Scenario {
        takes_any_order: true,
        has_unreadable_copies: random.one_in(3),
        machine: Some(random.pick(&Vec::from_iter(Machine::all()))),
        has_rash_operator: random.one_in(2),
        writes_max: 8,
        ..Scenario::default()
    }
}

/// The walks have no bound on faults or orders.
#[test]
fn long_random_walks() {
    // These once found a broken promise that the first 100,000 did not.
    let rare = [2_325_606, 5_812_124, 7_275_966, 9_146_567, 9_159_202];
    let seeds = Vec::from_iter((0..100_000 * 10_u64.pow(depth().into())).chain(rare));
    assert_walks_keep_every_promise(&seeds, random_scenario);
}

fn assert_walks_keep_every_promise(seeds: &[u64], scenario: fn(&mut Random) -> Scenario) {
    let mut failures = in_parallel(seeds, |seed| {
        let random = &mut Random(*seed);
        let scenario = scenario(random);
        let path = walk(&scenario, 20 + random.below(100), random)?;
        Some(format!("Seed {seed}: {scenario:?}\n{path}"))
    });
    failures.sort_by_key(|failure| failure.lines().count());
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn a_lying_host_takes_no_disk_and_cannot_crash_or_busy_the_controller() {
    let seeds = Vec::from_iter(0..50_000 * 10_u64.pow(depth().into()));
    in_parallel(&seeds, |seed| {
        let random = &mut Random(*seed);
        liar::check_lies(&random_scenario(random), random);
        None::<()>
    });
}

const SAFETY: &[Promise] = &[ONE_WRITER, NOTHING_LOST];

#[test]
fn rule_1_is_needed_for_an_owner() {
    async_standby().fails_with(Flaw::OwnerNeverInDoubt, Machine::Host(ASH), SAFETY);
}

#[test]
fn rule_1_is_needed_for_a_standby() {
    sync_promotion().fails_with(Flaw::StandbyNeverInDoubt, Machine::Host(BIRCH), SAFETY);
}

#[test]
fn rule_2_is_needed() {
    one_move().fails_with(Flaw::RegistryNeverInDoubt, Machine::Registry, SAFETY);
}

#[test]
fn rule_2_needs_more_than_the_hosts_that_the_record_names() {
    one_move().fails_with(Flaw::OnlyNamedHosts, Machine::HostAndRegistry(ASH), SAFETY);
}

#[test]
fn rule_2_needs_more_than_a_majority() {
    one_move().fails_with(Flaw::Majority, Machine::HostAndRegistry(ASH), SAFETY);
}

#[test]
fn rule_2_needs_the_owners_notes() {
    one_move().fails_with(Flaw::NoNotes, Machine::Registry, SAFETY);
}

#[test]
fn rule_3_is_needed() {
    async_standby().fails_with(Flaw::OnlyOwnerIsHeard, Machine::Host(ASH), SAFETY);
}

#[test]
fn rule_4_is_needed_to_end_a_wait() {
    async_standby().fails_with(Flaw::WaitTimesOut, Machine::Host(ASH), SAFETY);
}

#[test]
fn rule_4_is_needed_to_keep_a_copy_that_turns_up_later() {
    let scenario = async_standby().with_rash_operator();
    scenario.fails_with(Flaw::NoGaps, Machine::Host(ASH), &[NOTHING_DESTROYED]);
}

/// The first write's flush waits for the standby's position, and the second's rests on its tail.
fn parallel_flushes() -> Scenario {
    Scenario {
        has_tails: true,
        writes_max: 2,
        ..story(&[AddStandby(BIRCH, Sync)], &[], 1)
    }
}

#[test]
fn a_sync_standby_is_ahead_of_its_owner() {
    let scenario = Scenario {
        faults_max: 0,
        ..parallel_flushes()
    };
    scenario.keeps_every_promise();
}

#[test]
fn random_walks_with_standbys_that_are_ahead() {
    let seeds = Vec::from_iter(0..20_000 * 10_u64.pow(depth().into()));
    assert_walks_keep_every_promise(&seeds, |random| Scenario {
        has_tails: true,
        ..match random.below(3) {
            0 => random_scenario(random),
            1 => random_exchange(random),
            _ => Scenario {
                setup: vec![AddStandby(BIRCH, Sync)],
                ..random_scenario(random)
            },
        }
    });
}

const FLUSHES: &[Promise] = &[NOTHING_LOST, NOTHING_DESTROYED];

#[test]
fn a_doubtful_tail_must_be_taken_over() {
    parallel_flushes().fails_with(Flaw::TailNotTakenOver, Machine::Host(ASH), FLUSHES);
}

#[test]
fn the_doubtful_tail_of_a_waived_standby_must_be_kept() {
    let scenario = Scenario {
        faults_max: 2,
        machine: Some(Machine::Host(ASH)),
        ..parallel_flushes().with_rash_operator()
    };
    scenario.fails_with(Flaw::TailNotKept, Machine::Host(ASH), FLUSHES);
}

#[test]
fn the_first_flush_with_a_new_standby_must_not_rest_on_its_tail() {
    let scenario = Scenario {
        has_tails: true,
        ..story(&[], &[AddStandby(BIRCH, Sync)], 1)
    };
    let machine = Machine::HostAndRegistry(ASH);
    scenario.fails_with(Flaw::TailTrustedAtOnce, machine, FLUSHES);
}
