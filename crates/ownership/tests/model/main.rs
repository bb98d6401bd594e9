//! Model-checks the `DiskRecord::apply` and `CopyMachine` that ship.
//!
//! Every search allows any number of writes, pauses, timeouts, reconnections and old records. Any
//! compare-and-swap may be lost, delayed or repeated. Only crashes, epochs and the operator's
//! orders are bounded. The registry is never restored from a backup.
//!
//! `--nocapture` shows the number of states, and the trace for each flaw.

mod agent;
#[path = "../common/mod.rs"]
mod common;
mod driver;
mod fence;
mod newcomers;
mod promises;
mod registry;
mod scenario;
mod shared;
mod steps;
mod world;

use common::{
    ASH_AGAIN, BIRCH, CEDAR, FIRST, SECOND, add_standby, job, location, promote, start_move,
};
use promises::{NOT_HELD, NOTHING_LOST, ONE_WRITER};
use scenario::{Flaw, Rollback, Scenario};
use tidewater_ownership::{Change, Mode, Move};

/// Returns a scenario in which the operator gives `orders`. Searches with a sync standby are the
/// largest, so their handoffs prepare at once unless a test says otherwise.
fn story(orders: &[Change], crashes_max: u8, epoch_max: u64) -> Scenario {
    let prepares_at_once = orders.iter().any(|order| {
        matches!(
            order,
            Change::AddStandby {
                mode: Mode::Sync,
                ..
            }
        )
    });
    Scenario {
        orders: orders.to_vec(),
        crashes_max,
        epoch_max,
        prepares_at_once,
        ..Scenario::default()
    }
}

fn one_move() -> Scenario {
    story(&[start_move(FIRST, BIRCH)], 2, 4)
}

fn sync_promotion() -> Scenario {
    story(
        &[add_standby(BIRCH, Mode::Sync), promote(FIRST, BIRCH)],
        1,
        3,
    )
}

/// The owner's copy is said to be lost at any moment, whether or not it is.
fn rebuilding() -> Scenario {
    Scenario {
        loses_owner: true,
        ..story(&[add_standby(BIRCH, Mode::Sync)], 1, 3)
    }
}

fn move_then_promotion(mode: Mode) -> Scenario {
    story(
        &[
            add_standby(CEDAR, mode),
            start_move(FIRST, BIRCH),
            promote(SECOND, CEDAR),
        ],
        1,
        4,
    )
}

fn rolled_back(scenario: Scenario, rollback: Rollback) -> Scenario {
    Scenario {
        rollback: Some(rollback),
        crashes_max: 0,
        ..scenario
    }
}

fn flawed(scenario: Scenario, flaw: Flaw) -> Scenario {
    Scenario {
        flaw: Some(flaw),
        ..scenario
    }
}

#[test]
fn a_move_survives_crashes_and_an_abort() {
    Scenario {
        interruptions: vec![Change::Abort(FIRST)],
        interruptions_max: 1,
        ..one_move()
    }
    .keeps_every_promise();
}

#[test]
fn a_held_move_survives_redirection_and_repeated_orders() {
    let start = Change::StartMove(Move {
        admitted: false,
        held: true,
        ..job(FIRST, BIRCH)
    });
    let redirect = Change::Redirect {
        id: FIRST,
        to: location(CEDAR),
    };
    Scenario {
        interruptions: vec![
            redirect,
            Change::Admit(FIRST),
            Change::Abort(FIRST),
            start.clone(),
        ],
        interruptions_max: 3,
        ..story(
            &[start, Change::Admit(FIRST), Change::ReleaseHold(FIRST)],
            0,
            2,
        )
    }
    .keeps_every_promise();
}

#[test]
fn a_disk_moves_there_and_back() {
    story(
        &[start_move(FIRST, BIRCH), start_move(SECOND, ASH_AGAIN)],
        1,
        4,
    )
    .keeps_every_promise();
}

#[test]
fn a_sync_standby_is_promoted_by_handoff_or_failover() {
    Scenario {
        prepares_at_once: false,
        ..sync_promotion()
    }
    .keeps_every_promise();
}

#[test]
fn a_promotion_survives_slow_and_failing_checks_at_the_owner_and_the_standby() {
    Scenario {
        prepares_at_once: false,
        has_slow_checks: true,
        ..sync_promotion()
    }
    .keeps_every_promise();
}

/// The failover of a VM holds each promotion, so its standby fences the owner and is refused the disk. Any
/// of those requests may still land after the hold has been released.
#[test]
fn a_held_promotion_is_released_or_aborted_after_its_standby_has_fenced_the_owner() {
    let held = Change::StartMove(Move {
        may_fail_over: true,
        held: true,
        ..job(FIRST, BIRCH)
    });
    let orders = [
        add_standby(BIRCH, Mode::Sync),
        held,
        Change::ReleaseHold(FIRST),
    ];
    let scenario = Scenario {
        interruptions: vec![Change::Abort(FIRST)],
        interruptions_max: 1,
        ..story(&orders, 1, 3)
    };
    scenario.clone().keeps_every_promise();
    flawed(scenario, Flaw::DropStandbyAtOnce).breaks(NOTHING_LOST);
}

#[test]
fn a_promotion_survives_an_abort_and_the_standbys_removal() {
    Scenario {
        interruptions: vec![Change::Abort(FIRST), Change::RemoveStandby],
        interruptions_max: 2,
        crashes_max: 0,
        ..sync_promotion()
    }
    .keeps_every_promise();
}

fn replacement() -> Scenario {
    let orders = [
        add_standby(BIRCH, Mode::Sync),
        Change::RehomeStandby(Some(location(CEDAR))),
        Change::EnrollReplacement { copy: CEDAR },
        Change::ReplaceStandby { with: CEDAR },
        promote(FIRST, CEDAR),
    ];
    story(&orders, 0, 2)
}

#[test]
fn a_sync_standby_is_replaced_and_either_copy_is_promoted() {
    Scenario {
        interruptions: vec![promote(SECOND, BIRCH), Change::RehomeStandby(None)],
        interruptions_max: 1,
        ..replacement()
    }
    .keeps_every_promise();
}

#[test]
fn a_replacement_that_guests_do_not_wait_for_loses_writes() {
    flawed(replacement(), Flaw::NoWaitForReplacement).breaks(NOTHING_LOST);
}

#[test]
fn a_copy_is_rebuilt_through_a_crash_and_the_standbys_removal() {
    Scenario {
        interruptions: vec![Change::RemoveStandby],
        interruptions_max: 1,
        ..rebuilding()
    }
    .keeps_every_promise();
}

/// `TIDEWATER_MODEL_DEPTH=1` adds a crash, which takes too long for every run.
#[test]
fn a_copy_is_rebuilt_or_the_standby_is_promoted_but_not_both() {
    Scenario {
        interruptions: vec![promote(FIRST, BIRCH)],
        interruptions_max: 1,
        crashes_max: 0,
        ..rebuilding()
    }
    .keeps_every_promise();
}

#[test]
fn without_a_fence_at_the_standby_a_rebuilt_copy_loses_writes() {
    flawed(rebuilding(), Flaw::NoFenceAtFetch).breaks(NOTHING_LOST);
}

#[test]
fn an_async_standby_lives_through_a_move_and_is_promoted() {
    move_then_promotion(Mode::Async).keeps_every_promise();
}

#[test]
fn a_sync_standby_lives_through_a_move_and_is_promoted() {
    Scenario {
        crashes_max: 0,
        epoch_max: 3,
        ..move_then_promotion(Mode::Sync)
    }
    .keeps_every_promise();
}

#[test]
fn a_detectable_rollback_during_a_move_loses_nothing() {
    rolled_back(one_move(), Rollback::Detectable).keeps_every_promise();
}

#[test]
fn a_detectable_rollback_during_a_promotion_loses_nothing() {
    rolled_back(sync_promotion(), Rollback::Detectable).keeps_every_promise();
}

#[test]
fn an_undetectable_rollback_can_lose_writes_but_never_makes_two_writers() {
    for scenario in [one_move(), sync_promotion()] {
        let scenario = rolled_back(scenario, Rollback::Undetectable);
        scenario.clone().breaks(NOTHING_LOST);
        scenario.keeps_all_but(&[NOTHING_LOST]);
    }
}

#[test]
fn without_the_epoch_check_there_are_two_writers() {
    flawed(one_move(), Flaw::NoEpochCheck).breaks(ONE_WRITER);
}

#[test]
fn reopening_after_the_cutover_without_a_cas_makes_two_writers() {
    flawed(one_move(), Flaw::ReopenAfterCutover).breaks(ONE_WRITER);
}

#[test]
fn a_stream_that_obeys_a_late_cutover_loses_writes() {
    flawed(one_move(), Flaw::ObeyLateCutover).breaks(NOTHING_LOST);
}

#[test]
fn a_cutover_that_outlives_its_stream_lets_the_next_stream_overwrite_the_new_owner() {
    flawed(one_move(), Flaw::CutoverOutlivesStream).breaks(NOTHING_LOST);
}

#[test]
fn a_stream_that_is_kept_after_its_cutover_holds_the_guest() {
    flawed(one_move(), Flaw::KeepStreamAfterCutover).breaks(NOT_HELD);
}

#[test]
fn dropping_a_sync_standby_without_a_cas_loses_writes() {
    flawed(sync_promotion(), Flaw::DropStandbyAtOnce).breaks(NOTHING_LOST);
}

#[test]
fn without_a_fence_at_connection_a_former_owner_overwrites_the_next() {
    flawed(move_then_promotion(Mode::Async), Flaw::NoFenceAtConnection).breaks(NOTHING_LOST);
}

#[test]
fn checking_for_a_rollback_only_at_start_up_misses_a_late_commit() {
    let scenario = rolled_back(one_move(), Rollback::Detectable);
    flawed(scenario, Flaw::RollbackCheckOnlyAtStart).breaks(NOTHING_LOST);
}
