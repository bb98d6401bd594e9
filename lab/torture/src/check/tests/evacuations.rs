//! Histories with evacuations, of a disk that starts on ash.

use super::scenario::{Scenario, breaches};
use crate::check::Breach::{MoveFaked, UnsafeHost};
use crate::history::{Order, Outcome};

/// Shows the evacuation's move to birch.
fn show_prepared(scenario: &mut Scenario, state: &str, error: Option<&str>, background: bool) {
    scenario.show_move_to("birch", state, error);
    let job = &mut scenario.disk().moves.last_mut().unwrap().value;
    job.other.insert("evacuation".into(), "first".into());
    job.other.insert("background".into(), background.into());
}

#[test]
fn a_prepared_move_completes_only_once_its_evacuation_is_started() {
    let complete_after = |evacuated: &str| {
        breaches(|scenario| {
            scenario.order(Order::Prepare("first".into()), Outcome::Done);
            show_prepared(scenario, "ready", None, true);
            scenario.evacuate(evacuated);
            show_prepared(scenario, "completed", None, false);
            scenario.show(2, "birch", 0.0);
        })
    };
    assert_eq!(complete_after("ash"), []);
    assert_eq!(complete_after("cedar"), [MoveFaked]);
}

#[test]
fn a_move_gives_way_only_to_a_command_that_was_given() {
    let abort = |order: &Order, outcome, error: &str, background| {
        breaches(|scenario| {
            show_prepared(scenario, "ready", None, background);
            scenario.order(order.clone(), outcome);
            show_prepared(scenario, "aborted", Some(error), background);
        })
    };
    let other = |what: &str| Order::Other(what.into());
    let causes = [
        (
            Order::Cancel("first".into()),
            "its evacuation was cancelled",
        ),
        (other("move start --to cedar"), "move 7 took its place"),
        (
            other("standby add db"),
            "birch was chosen for the disk's standby",
        ),
        (other("evacuate birch"), "birch is being evacuated"),
    ];
    for (order, own_error) in &causes {
        for (_, error) in &causes {
            let found = abort(order, Outcome::Done, error, true);
            assert_eq!(found.is_empty(), error == own_error, "{order:?}, {error}");
        }
        let refused = Outcome::Refused(String::new());
        assert_eq!(abort(order, refused, own_error, true), [MoveFaked]);
        let found = abort(order, Outcome::Done, own_error, false);
        assert_eq!(found.is_empty(), matches!(order, Order::Cancel(_)));
    }
}

#[test]
fn a_returns_move_ends_only_if_its_destination_is_evacuated_after_the_return() {
    let abort = |before: &str, returned: &str, after: &str| {
        breaches(|scenario| {
            scenario.evacuate(before);
            scenario.order(Order::Return(returned.into()), Outcome::Done);
            scenario.history.returns.insert("first".into());
            show_prepared(scenario, "copying", None, false);
            scenario.evacuate(after);
            let error = Some("birch is no longer to be filled");
            show_prepared(scenario, "aborted", error, false);
        })
    };
    assert_eq!(abort("birch", "birch", "birch"), []);
    assert_eq!(abort("birch", "birch", "cedar"), [MoveFaked]);
    assert_eq!(abort("cedar", "cedar", "birch"), [MoveFaked]);
}

#[test]
fn only_a_prepared_move_gives_way_to_a_return_and_only_to_one_that_was_ordered() {
    let abort = |error, outcome, background| {
        breaches(|scenario| {
            show_prepared(scenario, "ready", None, background);
            scenario.order(Order::Return("cedar".into()), outcome);
            show_prepared(scenario, "aborted", Some(error), background);
        })
    };
    for error in [
        "move 7 took its place",
        "the disk's standby is returning to birch",
    ] {
        assert_eq!(abort(error, Outcome::Done, true), []);
        assert_eq!(abort(error, Outcome::Done, false), [MoveFaked]);
        let refused = Outcome::Refused(String::new());
        assert_eq!(abort(error, refused, true), [MoveFaked]);
    }
}

#[test]
fn a_queued_move_gives_way_only_to_an_order_that_comes_before_its_own() {
    let abort = |state, order: &Order| {
        breaches(|scenario| {
            scenario.evacuate("ash");
            show_prepared(scenario, state, None, false);
            scenario.order(order.clone(), Outcome::Done);
            show_prepared(scenario, "aborted", Some("move 7 took its place"), false);
        })
    };
    for order in [
        Order::Other("move start --to cedar".into()),
        Order::Cancel("first".into()),
    ] {
        assert_eq!(abort("queued", &order), []);
        assert_eq!(abort("copying", &order), [MoveFaked]);
    }
    for order in [
        Order::Other("evacuate ash".into()),
        Order::Return("birch".into()),
        Order::Return("cedar".into()),
        Order::Prepare("second".into()),
    ] {
        assert_eq!(abort("queued", &order), [MoveFaked]);
    }
}

#[test]
fn only_a_returns_own_queued_move_gives_way_to_an_evacuation() {
    let abort = |outcome, printed: Option<&str>| {
        breaches(|scenario| {
            scenario.order(Order::Return("birch".into()), outcome);
            scenario.history.returns.extend(printed.map(Into::into));
            show_prepared(scenario, "queued", None, false);
            scenario.evacuate("ash");
            show_prepared(scenario, "aborted", Some("move 7 took its place"), false);
        })
    };
    assert_eq!(abort(Outcome::Done, Some("first")), []);
    assert_eq!(abort(Outcome::Unknown(String::new()), None), []);
    assert_eq!(abort(Outcome::Done, Some("second")), [MoveFaked]);
}

#[test]
fn a_move_makes_way_only_for_a_standby_that_it_would_hold_up() {
    let abort = |to: &str, home: &str, has_standby: bool| {
        breaches(|scenario| {
            scenario.order(Order::Return(home.into()), Outcome::Done);
            let error = format!("the disk's standby is returning to {home}");
            show_prepared(scenario, "ready", None, true);
            show_prepared(scenario, "aborted", Some(&error), true);
            scenario.show(1, "ash", 0.0);
            let disk = scenario.disk();
            for seen in &mut disk.moves {
                seen.value.to = Some(to.into());
            }
            for view in &mut disk.views {
                view.value.standby.take_if(|_| !has_standby);
            }
        })
    };
    // The standby is on cedar.
    assert_eq!(abort("birch", "birch", true), []);
    assert_eq!(abort("cedar", "birch", true), []);
    assert_eq!(abort("birch", "birch", false), [MoveFaked]);
    assert_eq!(abort("birch", "dogwood", true), [MoveFaked]);
    assert_eq!(abort("cedar", "cedar", true), [MoveFaked]);
}

#[test]
fn a_host_that_owns_a_disk_is_never_called_safe() {
    let wait_for = |host: &str| {
        breaches(|scenario| {
            scenario.order(Order::AwaitSafe(host.into()), Outcome::Done);
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(wait_for("birch"), []);
    assert_eq!(wait_for("ash"), [UnsafeHost]);
}
