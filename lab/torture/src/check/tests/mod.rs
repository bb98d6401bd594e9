//! Each promise is broken by one short history, and kept by its nearest honest neighbour.

mod backups;
mod destroyed_replicas;
mod evacuations;
mod excuses;
mod fences;
mod forced_starts;
mod handovers;
mod rollouts;
mod scenario;
mod snapshots;
mod unreadable;

use self::scenario::{Scenario, breaches};
use super::{Breach::*, *};
use crate::history::{
    Action, Content, Content::*, Export::*, FaultKind, Order, Outcome, Recovery, SECOND, Seen, Span,
};

#[test]
fn only_a_power_cut_may_lose_a_write_and_only_an_unflushed_one() {
    let lose = |is_flushed, fua, fault| {
        breaches(|scenario| {
            scenario.ask(
                0,
                Action::Write {
                    sectors: 0..1,
                    content: Stamp(1),
                    fua,
                },
                Answer::Done,
            );
            if is_flushed {
                let other = scenario.open("ash", Copy);
                scenario.flush(other);
            }
            scenario.fault(fault);
            let after = scenario.open("ash", Follow);
            scenario.flush(after);
            scenario.read(after, &[Zero]);
        })
    };
    assert_eq!(lose(false, false, FaultKind::PowerCut), []);
    assert_eq!(lose(true, false, FaultKind::PowerCut), [LostWrite]);
    assert_eq!(lose(false, true, FaultKind::PowerCut), [LostWrite]);
    for fault in [
        FaultKind::Kill,
        FaultKind::RegistryPowerCut,
        FaultKind::RolledBack,
    ] {
        assert_eq!(lose(false, false, fault), [LostWrite]);
    }
}

#[test]
fn a_surviving_connection_may_not_hide_a_loss() {
    let after_a_cut = |then: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            scenario.fault(FaultKind::PowerCut);
            then(scenario);
        })
    };
    assert_eq!(after_a_cut(|scenario| scenario.read(0, &[Stamp(1)])), []);
    assert_eq!(
        after_a_cut(|scenario| scenario.read(0, &[Zero])),
        [HiddenLoss]
    );
    let flush_then_look = |scenario: &mut Scenario| {
        scenario.flush(0);
        scenario.read_afresh("ash", Copy, &[Zero]);
    };
    assert_eq!(after_a_cut(flush_then_look), [HiddenLoss]);
}

#[test]
fn a_write_may_land_late_only_if_it_failed_and_never_if_it_was_refused() {
    let land_late = |answer| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1)).answer = answer;
            scenario.write(0, 0, Stamp(2));
            scenario.read(0, &[Stamp(1)]);
        })
    };
    assert_eq!(land_late(Answer::Dropped), []);
    assert_eq!(land_late(Answer::Error(5)), []);
    assert_eq!(land_late(Answer::Done), [LostWrite]);
    assert_eq!(land_late(Answer::Error(1)), [RefusedWriteLanded]);
}

#[test]
fn trimmed_sectors_read_as_zeroes_and_none_as_what_nobody_wrote() {
    let after_a_trim = |found| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            scenario.write(0, 0, Zero);
            scenario.read(0, &[found]);
        })
    };
    assert_eq!(after_a_trim(Zero), []);
    assert_eq!(after_a_trim(Stamp(1)), [LostWrite]);
    assert_eq!(after_a_trim(Stamp(9)), [Corruption]);
    assert_eq!(after_a_trim(Garbage), [Corruption]);
}

#[test]
fn racing_writes_may_land_in_either_order_but_in_the_same_on_every_copy() {
    let read_twice = |first, second| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1)).span.end += 10;
            scenario.write(0, 0, Stamp(2));
            scenario.read(0, &[first]);
            scenario.read(0, &[second]);
        })
    };
    assert_eq!(read_twice(Stamp(1), Stamp(1)), []);
    assert_eq!(read_twice(Stamp(2), Stamp(2)), []);
    assert_eq!(read_twice(Stamp(2), Stamp(1)), [Diverged]);
}

#[test]
fn only_the_owner_serves_its_copy() {
    let use_copy = |host, export| {
        breaches(|scenario| {
            let rogue = scenario.open(host, export);
            scenario.write(rogue, 1, Stamp(1));
            scenario.read(rogue, &[Zero]);
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(use_copy("ash", Copy), []);
    assert_eq!(use_copy("birch", Copy), [SecondWriter, StaleCopyRead]);
    assert_eq!(use_copy("birch", Frozen), [SecondWriter, StaleCopyRead]);
    assert_eq!(use_copy("cedar", Frozen), [SecondWriter]);
}

#[test]
fn a_former_owner_serves_a_point_only_if_its_standby_took_over() {
    let read_the_former_owner = |epoch, successor| {
        breaches(|scenario| {
            scenario.order(Order::Promote, Outcome::Done);
            scenario.read_afresh("ash", Frozen, &[Zero]);
            scenario.show(epoch, successor, 0.0);
        })
    };
    assert_eq!(read_the_former_owner(2, "cedar"), []);
    assert_eq!(read_the_former_owner(2, "birch"), [StaleCopyRead]);
    assert_eq!(read_the_former_owner(1, "ash"), [StaleCopyRead]);
}

#[test]
fn a_former_owner_that_was_the_standby_between_two_views_may_still_serve_its_point() {
    let read_ash_after_a_move = |to, is_shown_as_stale| {
        breaches(|scenario| {
            scenario.show_move_to(to, "copying", None);
            scenario.show_move_to(to, "completed", None);
            scenario.show(2, to, 0.0);
            if is_shown_as_stale {
                scenario.with_stale_copy("ash");
            }
            scenario.read_afresh("ash", Frozen, &[Zero]);
            scenario.show(2, to, 0.0);
        })
    };
    assert_eq!(read_ash_after_a_move("cedar", false), []);
    assert_eq!(read_ash_after_a_move("cedar", true), [StaleCopyRead]);
    assert_eq!(read_ash_after_a_move("birch", false), [StaleCopyRead]);
}

#[test]
fn a_handoff_to_the_standbys_replacement_also_makes_a_standby_of_the_owner() {
    let read_ash = |role_on_birch, to, is_handoff_shown| {
        breaches(|scenario| {
            scenario.with_copy("birch", role_on_birch);
            scenario.show_move_to(to, "copying", None);
            scenario.show_move_to(to, "completed", None);
            if is_handoff_shown {
                scenario.show(2, to, 0.0);
            }
            scenario.read_afresh("ash", Frozen, &[Zero]);
            scenario.show(2, to, 0.0);
        })
    };
    for is_shown in [false, true] {
        assert_eq!(read_ash("standby", "birch", is_shown), []);
        for (role, to) in [
            ("standby", "dogwood"),
            ("incoming", "birch"),
            ("stale", "birch"),
        ] {
            assert_eq!(read_ash(role, to, is_shown), [StaleCopyRead]);
        }
    }
}

#[test]
fn an_unseen_epoch_makes_a_standby_of_the_owner_only_after_a_promotion_or_a_move_to_the_standby() {
    let read_ash = |before: fn(&mut Scenario), after: fn(&mut Scenario)| {
        breaches(|scenario| {
            before(scenario);
            scenario.read_afresh("ash", Frozen, &[Zero]);
            scenario.show(4, "ash", 0.0);
            after(scenario);
        })
    };
    let nothing = |_: &mut Scenario| {};
    let promote = |scenario: &mut Scenario| scenario.order(Order::Promote, Outcome::Done);
    let refuse =
        |scenario: &mut Scenario| scenario.order(Order::Promote, Outcome::Refused("no".into()));
    let to_the_standby = |scenario: &mut Scenario| {
        scenario.show_move_to("cedar", "ready", None);
        scenario.show_move_to("cedar", "switching", None);
    };
    let elsewhere = |scenario: &mut Scenario| scenario.show_move("switching");
    assert_eq!(read_ash(promote, nothing), []);
    assert_eq!(read_ash(to_the_standby, nothing), []);
    assert_eq!(read_ash(nothing, nothing), [StaleCopyRead]);
    assert_eq!(read_ash(refuse, nothing), [StaleCopyRead]);
    assert_eq!(read_ash(elsewhere, nothing), [StaleCopyRead]);
    assert_eq!(read_ash(nothing, promote), [StaleCopyRead]);
    assert_eq!(read_ash(nothing, to_the_standby), [StaleCopyRead]);
}

#[test]
fn a_move_that_was_undecided_afterwards_does_not_explain_a_new_owner() {
    let found = breaches(|scenario| {
        scenario.show(2, "birch", 0.0);
        scenario.show_move("copying");
    });
    assert_eq!(found, [OwnerChanged]);
}

#[test]
fn epochs_only_rise_and_have_one_owner() {
    assert_eq!(breaches(|scenario| scenario.show(2, "ash", 0.0)), []);
    assert_eq!(breaches(|scenario| scenario.show(0, "ash", 0.0)), [Epoch]);
    assert_eq!(
        breaches(|scenario| scenario.show(1, "birch", 0.0)),
        [Epoch, OwnerChanged]
    );
}

#[test]
fn a_move_ends_as_it_is_said_to() {
    let end = |order: fn(String) -> Order, state, owner| {
        breaches(|scenario| {
            scenario.order(Order::Hold("m".into()), Outcome::Done);
            scenario.show_move("ready");
            scenario.order(order("m".into()), Outcome::Done);
            scenario.show_move(state);
            scenario.show(2, owner, 0.0);
        })
    };
    assert_eq!(end(Order::Complete, "completed", "birch"), []);
    assert_eq!(end(Order::Abort, "aborted", "ash"), []);
    assert_eq!(end(Order::Complete, "completed", "ash"), [MoveFaked]);
    assert_eq!(end(Order::Complete, "failed", "ash"), [MoveFaked]);
    assert_eq!(end(Order::Abort, "failed", "ash"), [MoveFaked]);
    assert_eq!(end(Order::Abort, "completed", "birch"), [MoveFaked]);
    assert_eq!(end(Order::Other, "completed", "birch"), [MoveFaked]);
    assert_eq!(end(Order::Abort, "aborted", "birch"), [OwnerChanged]);
}

#[test]
fn deleting_a_disk_aborts_its_move_and_says_so() {
    let end_after = |order: &str, outcome, state, error| {
        breaches(|scenario| {
            scenario.show_move("copying");
            scenario.order(Order::Other(order.into()), outcome);
            scenario.show_move_to("birch", state, error);
        })
    };
    let delete = "disk delete db";
    let why = Some("the disk was deleted");
    assert_eq!(end_after(delete, Outcome::Done, "aborted", why), []);
    assert_eq!(end_after(delete, Outcome::Done, "failed", why), [MoveFaked]);
    assert_eq!(
        end_after(delete, Outcome::Done, "aborted", None),
        [MoveFaked]
    );
    assert_eq!(
        end_after(delete, Outcome::Refused(String::new()), "aborted", why),
        [MoveFaked]
    );
    assert_eq!(
        end_after("disk delete db-as-1", Outcome::Done, "aborted", why),
        [MoveFaked]
    );
}

#[test]
fn a_refused_promotion_ends_its_own_move_and_no_other() {
    let end_move = |host: &str, state, error: Option<&str>| {
        breaches(|scenario| {
            scenario.order(
                Order::Promote,
                Outcome::Refused("cannot promote: cedar went down".into()),
            );
            scenario.show_move_to(host, state, error);
        })
    };
    let quoted = Some("cedar went down");
    assert_eq!(end_move("cedar", "aborted", quoted), []);
    assert_eq!(end_move("birch", "aborted", quoted), [MoveFaked]);
    assert_eq!(end_move("cedar", "failed", quoted), [MoveFaked]);
    for error in [None, Some(""), Some("the link broke")] {
        assert_eq!(end_move("cedar", "aborted", error), [MoveFaked]);
    }
}

#[test]
fn a_refused_promotion_may_have_gone_to_a_standby_that_came_during_it_but_not_after() {
    let replaced = |is_during| {
        breaches(|scenario| {
            scenario.order(Order::Promote, Outcome::Refused("no".into()));
            scenario.show(1, "ash", 0.0);
            let disk = scenario.disk();
            let view = disk.views.last_mut().unwrap();
            view.value.standby.as_mut().unwrap().host = "birch".into();
            if is_during {
                disk.commands[0].span.end = view.span.end;
            }
            scenario.show_move_to("birch", "aborted", Some("no"));
        })
    };
    assert_eq!(replaced(true), []);
    assert_eq!(replaced(false), [MoveFaked]);
}

#[test]
fn a_standby_shows_one_point_that_respects_flush_order() {
    let images = |is_flushed, images: &[[Content; 2]]| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            if is_flushed {
                scenario.flush(0);
            }
            scenario.write(0, 1, Stamp(2));
            let reader = scenario.open("cedar", Frozen);
            images.iter().for_each(|image| scenario.read(reader, image));
        })
    };
    assert_eq!(images(true, &[[Stamp(1), Zero]]), []);
    assert_eq!(images(false, &[[Zero, Stamp(2)]]), []);
    assert_eq!(images(true, &[[Zero, Stamp(2)]]), [InconsistentPoint]);
    assert_eq!(
        images(true, &[[Zero, Zero], [Stamp(1), Zero]]),
        [PointNotFrozen]
    );
}

#[test]
fn a_standby_may_not_keep_a_write_that_its_owner_lost() {
    let found = breaches(|scenario| {
        scenario.write(0, 0, Stamp(1));
        scenario.fault(FaultKind::PowerCut);
        let guest = scenario.open("ash", Follow);
        scenario.read(guest, &[Zero]);
        scenario.flush(guest);
        scenario.write(guest, 1, Stamp(2));
        scenario.read_afresh("cedar", Frozen, &[Stamp(1), Stamp(2)]);
    });
    assert_eq!(found, [Diverged]);
}

#[test]
fn lag_is_never_under_reported() {
    let report = |lag_seconds| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            scenario.now += 2 * SECOND;
            scenario.show(1, "ash", lag_seconds);
            scenario.read_afresh("cedar", Frozen, &[Zero]);
        })
    };
    assert_eq!(report(2.1), []);
    assert_eq!(report(1.9), [LagUnderReported]);
}

#[test]
fn lag_past_five_seconds_raises_an_alert_within_two() {
    let look_after = |wait, value| {
        breaches(|scenario| {
            scenario.show(1, "ash", 5.1);
            scenario.now += wait;
            let span = scenario.tick();
            scenario.disk().lag_alerts.push(Seen { span, value });
            scenario.show(1, "ash", 8.1);
        })
    };
    assert_eq!(look_after(SECOND, false), []);
    assert_eq!(look_after(3 * SECOND, true), []);
    assert_eq!(look_after(3 * SECOND, false), [AlertMissing]);
}

#[test]
fn an_alert_is_missing_only_if_the_lag_cannot_have_dropped_between_the_views() {
    let look_between = |lags: &[f64], step, host: &str| {
        breaches(|scenario| {
            let (last, earlier) = lags.split_last().unwrap();
            for lag in earlier {
                scenario.show(1, "ash", *lag);
                scenario.now += step;
            }
            let span = scenario.tick();
            scenario.disk().lag_alerts.push(Seen { span, value: false });
            scenario.show(1, "ash", *last);
            let view = &mut scenario.disk().views.last_mut().unwrap().value;
            view.standby.as_mut().unwrap().host = host.into();
        })
    };
    // The standby has caught up in between, or may have, or is another one.
    assert_eq!(look_between(&[5.4, 5.3], 6 * SECOND, "cedar"), []);
    assert_eq!(look_between(&[5.4, 1e9], 3 * SECOND, "cedar"), []);
    assert_eq!(look_between(&[5.4, 8.4], 3 * SECOND, "birch"), []);
    // It is stuck, or advances and stays behind, or its lag stays unknown.
    let missing = [AlertMissing];
    assert_eq!(look_between(&[5.4, 8.4], 3 * SECOND, "cedar"), missing);
    assert_eq!(look_between(&[5.2; 25], SECOND / 10, "cedar"), missing);
    assert_eq!(look_between(&[1e9; 25], SECOND / 10, "cedar"), missing);
}

#[test]
fn a_current_sync_standby_of_a_dead_owner_is_promoted() {
    let found = breaches(|scenario| {
        scenario.fault(FaultKind::Kill);
        scenario.history.faults[0].span.end += SECOND;
        scenario.show(1, "ash", 0.0);
        scenario.order(Order::Promote, Outcome::Refused("no".into()));
    });
    assert_eq!(found, [PromotionRefused]);
}

#[test]
fn without_faults_a_guest_sees_no_error() {
    let fail = |calm_end| {
        breaches(|scenario| {
            scenario.history.calms.push(Span {
                start: 0,
                end: calm_end,
            });
            scenario.flush(0);
            scenario.write(0, 0, Stamp(1)).answer = Answer::Dropped;
        })
    };
    assert_eq!(fail(1), []);
    assert_eq!(fail(SECOND), [GuestDisturbed]);
}

#[test]
fn recovery_takes_thirty_seconds_at_most() {
    let recover = |end, still_wrong| {
        let recovery = Recovery {
            span: Span { start: 0, end },
            disk: None,
            still_wrong,
        };
        breaches(|scenario| scenario.history.recoveries.push(recovery))
    };
    assert_eq!(recover(29 * SECOND, None), []);
    assert_eq!(recover(31 * SECOND, None), [NoRecovery]);
    assert_eq!(
        recover(29 * SECOND, Some("a move is stuck".into())),
        [NoRecovery]
    );
}

#[test]
fn a_run_in_which_nothing_happened_falls_short() {
    assert!(
        !Counts::of(&History::default())
            .shortfalls(&Counts::least())
            .is_empty()
    );
}

#[test]
fn a_stale_copys_host_serves_a_point_only_if_evacuations_sent_the_standby_there_and_on() {
    let read_birch = |before: &[&str], after: &[&str], is_still_there| {
        breaches(|scenario| {
            scenario.with_stale_copy("birch");
            before.iter().for_each(|host| scenario.evacuate(host));
            scenario.read_afresh("birch", Frozen, &[Zero]);
            after.iter().for_each(|host| scenario.evacuate(host));
            scenario.show(1, "ash", 0.0);
            if is_still_there {
                scenario.with_stale_copy("birch");
            }
            // An old move that is first listed now changes nothing.
            scenario.show_move("completed");
        })
    };
    assert_eq!(read_birch(&["cedar"], &["birch"], false), []);
    assert_eq!(read_birch(&["cedar", "birch"], &[], false), []);
    assert_eq!(read_birch(&["cedar"], &["birch"], true), [StaleCopyRead]);
    assert_eq!(read_birch(&[], &[], false), [StaleCopyRead]);
    assert_eq!(read_birch(&["cedar"], &[], false), [StaleCopyRead]);
    assert_eq!(read_birch(&["birch", "cedar"], &[], false), [StaleCopyRead]);
    assert_eq!(read_birch(&[], &["cedar", "birch"], false), [StaleCopyRead]);
}

#[test]
fn a_failed_sync_may_lose_a_visible_write_until_a_flush_succeeds() {
    let see_then_lose = |fault, before: fn(&mut Scenario), after: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            scenario.fault(fault);
            before(scenario);
            scenario.read_afresh("ash", Copy, &[Stamp(1)]);
            scenario.read_afresh("ash", Follow, &[Zero]);
            after(scenario);
        })
    };
    let nothing = |_: &mut Scenario| {};
    let flush = |scenario: &mut Scenario| {
        let other = scenario.open("ash", Copy);
        scenario.flush(other);
    };
    let keep_writing = |scenario: &mut Scenario| {
        scenario.write(0, 1, Stamp(2));
    };
    let failing_syncs = FaultKind::FailingSyncs;
    assert_eq!(see_then_lose(failing_syncs, nothing, nothing), []);
    assert_eq!(see_then_lose(failing_syncs, flush, nothing), [Diverged]);
    assert_eq!(
        see_then_lose(failing_syncs, nothing, keep_writing),
        [Diverged]
    );
    assert_eq!(
        see_then_lose(FaultKind::PowerCut, nothing, nothing),
        [Diverged]
    );
}
