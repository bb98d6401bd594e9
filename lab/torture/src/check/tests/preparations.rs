//! Histories with a prepared evacuation of ash.

use super::scenario::{Scenario, breaches};
use crate::check::Breach::MoveFaked;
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
