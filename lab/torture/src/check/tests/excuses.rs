//! Each kind of fault excuses what it must, and nothing more.

use super::scenario::{Scenario, breaches};
use crate::{
    check::Breach::*,
    history::{Content::*, Export::*, FaultKind, FaultKind::*, Order, Outcome, SECOND, Span},
    replicas,
};

#[test]
fn no_fault_may_lose_a_flushed_write_and_only_four_may_lose_an_unflushed_one() {
    for kind in FaultKind::all() {
        let lose = |is_flushed| {
            breaches(|scenario| {
                scenario.write(0, 0, Stamp(1));
                if is_flushed {
                    scenario.flush(0);
                }
                scenario.fault(kind);
                scenario.read_afresh("ash", Follow, &[Zero]);
            })
        };
        let is_like_a_cut =
            [PowerCut, DeviceRolledBack, FailingSyncs, FailingDevice].contains(&kind);
        assert_eq!(lose(true), [LostWrite], "{kind:?}");
        assert_eq!(lose(false).is_empty(), is_like_a_cut, "{kind:?}");
    }
}

#[test]
fn a_flush_that_succeeds_while_syncs_fail_must_be_true() {
    let found = breaches(|scenario| {
        let start = scenario.now;
        scenario.write(0, 0, Stamp(1));
        scenario.flush(0);
        scenario.fault(FailingSyncs);
        scenario.history.faults[0].span.start = start;
        scenario.read_afresh("ash", Follow, &[Zero]);
    });
    assert_eq!(found, [HiddenLoss]);
}

#[test]
fn an_epoch_may_be_stale_during_a_restore_but_not_after_it() {
    let show_an_old_epoch = |is_during| {
        breaches(|scenario| {
            scenario.show(2, "ash", 0.0);
            scenario.fault(RegistryRestored);
            scenario.show(1, "ash", 0.0);
            if is_during {
                scenario.history.faults[0].span.end = scenario.tick().end;
            }
            scenario.show(2, "ash", 0.0);
        })
    };
    assert_eq!(show_an_old_epoch(true), []);
    assert_eq!(show_an_old_epoch(false), [Epoch]);
}

#[test]
fn a_restore_may_abort_only_a_move_that_was_under_way() {
    let end = |state, between: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.show_move("copying");
            scenario.fault(RegistryLost);
            between(scenario);
            scenario.show_move(state);
        })
    };
    assert_eq!(end("aborted", |_| {}), []);
    assert_eq!(end("failed", |_| {}), [MoveFaked]);
    assert_eq!(
        end("aborted", |scenario| scenario.show_move("copying")),
        [MoveFaked]
    );
    assert_eq!(
        end("aborted", |scenario| scenario.now += 60 * SECOND),
        [MoveFaked]
    );
}

#[test]
fn a_move_that_a_restore_erased_explains_no_later_change_of_owner() {
    let found = breaches(|scenario| {
        scenario.show_move("copying");
        scenario.fault(RegistryLost);
        scenario.show(1, "ash", 0.0);
        scenario.show(2, "birch", 0.0);
    });
    assert_eq!(found, [OwnerChanged]);
}

#[test]
fn an_unlisted_move_is_believed_only_if_its_source_was_evacuated_and_a_restore_then_erased_it() {
    let change_owner = |evacuated, epoch, then: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.evacuate(evacuated);
            scenario.show(1, "ash", 0.0);
            scenario.show(epoch, "birch", 0.0);
            then(scenario);
        })
    };
    fn restore(scenario: &mut Scenario) {
        scenario.fault(RegistryRestored);
    }
    fn restore_after_a_calm(scenario: &mut Scenario) {
        let calm = scenario.tick();
        scenario.history.calms.push(calm);
        restore(scenario);
    }
    assert_eq!(change_owner("ash", 2, restore), []);
    assert_eq!(change_owner("ash", 2, |_| {}), [OwnerChanged]);
    assert_eq!(change_owner("ash", 2, restore_after_a_calm), [OwnerChanged]);
    assert_eq!(change_owner("ash", 3, restore), [OwnerChanged]);
    assert_eq!(change_owner("cedar", 2, restore), [OwnerChanged]);
}

#[test]
fn a_clock_jump_is_no_reason_to_refuse_a_promotion() {
    let refuse = |of_the_owner, other| {
        breaches(|scenario| {
            scenario.fault(of_the_owner);
            scenario.fault(other);
            scenario.show(1, "ash", 0.0);
            scenario.order(Order::Promote, Outcome::Refused("no".into()));
            scenario.history.faults[0].span = Span {
                start: 0,
                end: scenario.tick().end,
            };
        })
    };
    assert_eq!(refuse(Pause, ClockJump), [PromotionRefused]);
    assert_eq!(refuse(Pause, SlowSyncs), []);
    assert_eq!(refuse(ThreadStall, ClockJump), []);
}

#[test]
fn a_wait_is_overruled_only_for_a_replica_that_was_given_up_in_this_round() {
    let is_given_up = |host, events: fn(&mut Scenario)| {
        let mut scenario = Scenario::default();
        scenario.show_move_to("dogwood", "aborted", None);
        scenario.disk().moves[0].value.id = "earlier".into();
        let start = scenario.tick().end;
        scenario.show(1, "ash", 0.0);
        events(&mut scenario);
        let end = scenario.tick().end;
        replicas::was_given_up(scenario.disk(), host, Span { start, end })
    };
    fn remove_standby(scenario: &mut Scenario, outcome: Outcome) {
        scenario.order(Order::Other("standby remove db".into()), outcome);
    }
    assert!(!is_given_up("cedar", |_| {}));
    assert!(!is_given_up("dogwood", |_| {}));
    assert!(is_given_up("cedar", |scenario| remove_standby(
        scenario,
        Outcome::Done
    )));
    assert!(!is_given_up("birch", |scenario| remove_standby(
        scenario,
        Outcome::Done
    )));
    assert!(!is_given_up("cedar", |scenario| remove_standby(
        scenario,
        Outcome::Refused("no".into())
    )));
    assert!(!is_given_up("birch", |scenario| scenario.show_move("copying")));
    assert!(is_given_up("birch", |scenario| scenario.show_move("aborted")));
    assert!(is_given_up("birch", |scenario| {
        scenario.show_move("copying");
        scenario.order(Order::Abort("m".into()), Outcome::Done);
    }));
}

#[test]
fn an_epoch_may_fall_only_if_both_its_owner_and_the_registry_were_lost() {
    let fall = |destroyed_epoch, fault| {
        breaches(|scenario| {
            scenario.show(2, "ash", 0.0);
            scenario.disk().destroyed_epoch = destroyed_epoch;
            scenario.fault(fault);
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(fall(Some(2), RegistryLost), []);
    assert_eq!(fall(Some(2), Kill), [Epoch]);
    assert_eq!(fall(Some(1), RegistryLost), [Epoch]);
    assert_eq!(fall(None, RegistryLost), [Epoch]);
}

#[test]
fn a_restore_may_forget_a_standby_that_an_evacuation_sent_elsewhere_before_any_view_showed_it() {
    let read_then_restore = |evacuated: &str, is_viewed_in_between| {
        breaches(|scenario| {
            scenario.show(1, "ash", 0.0);
            scenario.evacuate(evacuated);
            scenario.read_afresh("dogwood", Frozen, &[Zero]);
            if is_viewed_in_between {
                scenario.show(1, "ash", 0.0);
            }
            scenario.fault(RegistryRestored);
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(read_then_restore("cedar", false), []);
    assert_eq!(read_then_restore("cedar", true), [StaleCopyRead]);
    assert_eq!(read_then_restore("birch", false), [StaleCopyRead]);
}
