//! What the checker demands of a disk that was written off, and then started from its standby.

use super::{Scenario, breaches};
use crate::{
    check::Breach::{self, InconsistentPoint},
    history::{
        Action, Answer,
        Content::{self, Stamp, Zero},
        Export::{Follow, Recovered},
        FaultKind, Order, Outcome,
    },
};

/// A guest flushes sectors 0 and 1 in turn, and the disk is lost and written off. `then` adds the
/// later events, after which the disk holds `image`.
fn after_a_loss(then: impl FnOnce(&mut Scenario), image: [Content; 3]) -> Vec<Breach> {
    breaches(|scenario| {
        for sector in [0, 1] {
            scenario.write(0, sector, Stamp(sector));
            scenario.flush(0);
        }
        scenario.fault(FaultKind::MachineRolledBack);
        scenario.disk().written_off = Some(scenario.tick().end);
        then(scenario);
        scenario.read_afresh("cedar", Recovered, &image);
    })
}

/// Writes to sector 2. No answer is recorded for a disk that has been written off.
fn write_late(scenario: &mut Scenario, on: usize) {
    scenario.write(on, 2, Stamp(2)).answer = Answer::Abandoned;
}

fn start_and_write(scenario: &mut Scenario) {
    scenario.order(Order::ForceStart, Outcome::Done);
    let guest = scenario.open("birch", Follow);
    write_late(scenario, guest);
}

#[test]
fn a_new_guest_may_write_on_top_of_any_point() {
    for image in [[Zero, Zero, Stamp(2)], [Stamp(0), Zero, Stamp(2)]] {
        assert_eq!(after_a_loss(start_and_write, image), []);
    }
}

#[test]
fn the_rest_of_the_image_must_still_be_a_point() {
    let found = after_a_loss(start_and_write, [Zero, Stamp(1), Stamp(2)]);
    assert_eq!(found, [InconsistentPoint]);
}

#[test]
fn a_guest_from_before_the_start_may_not_write_on_top_of_a_loss() {
    let writer = |scenario: &mut Scenario| {
        scenario.order(Order::ForceStart, Outcome::Done);
        write_late(scenario, 0);
    };
    let waiter = |scenario: &mut Scenario| {
        let guest = scenario.open("birch", Follow);
        scenario.ask(guest, Action::Flush, Answer::Abandoned);
        scenario.order(Order::ForceStart, Outcome::Done);
        write_late(scenario, guest);
    };
    let image = [Zero, Zero, Stamp(2)];
    assert_eq!(after_a_loss(writer, image), [InconsistentPoint]);
    assert_eq!(after_a_loss(waiter, image), [InconsistentPoint]);
}

#[test]
fn a_start_that_was_refused_excuses_no_guest() {
    let writer = |scenario: &mut Scenario| {
        scenario.order(Order::ForceStart, Outcome::Refused(String::new()));
        let guest = scenario.open("birch", Follow);
        write_late(scenario, guest);
    };
    let found = after_a_loss(writer, [Zero, Zero, Stamp(2)]);
    assert_eq!(found, [InconsistentPoint]);
}
