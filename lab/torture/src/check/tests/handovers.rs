//! Histories of successors and handovers: each breach, and its nearest honest neighbour.

use super::{
    fences::{refused, unknown},
    scenario::{Scenario, breaches},
};
use crate::{
    attachment::AttachMode::{Exclusive, Force, Successor},
    check::{
        Breach::{self, *},
        ledger::{EIO, EPERM},
    },
    history::{
        Answer, Content::*, Export, FaultKind, GUEST_WAIT_MAX, HEADER_SECTORS, NEVER, Outcome,
        SECOND, Span,
    },
};

/// The breaches if `then` is given a connection to the holder on ash, and one to its successor on birch.
fn with_successor(then: impl FnOnce(&mut Scenario, usize, usize)) -> Vec<Breach> {
    breaches(|scenario| {
        let holder = scenario.attach("ash", Exclusive, 1);
        let successor = scenario.attach("birch", Successor, 2);
        then(scenario, holder, successor);
    })
}

#[test]
fn before_a_handover_a_successor_may_only_flush_and_read_the_first_4_kib() {
    let read = |sectors: u32| {
        with_successor(|scenario, _, successor| {
            scenario.flush(successor);
            scenario.read(successor, &vec![Zero; sectors as usize]);
        })
    };
    assert_eq!(read(HEADER_SECTORS), []);
    assert_eq!(read(HEADER_SECTORS + 1), [SuccessorServed]);
    let write = |answer, found| {
        with_successor(|scenario, _, successor| {
            scenario.write(successor, 0, Stamp(1)).answer = answer;
            scenario.read_afresh("ash", Export::Follow, &[found]);
        })
    };
    assert_eq!(write(Answer::Abandoned, Zero), []);
    assert_eq!(write(Answer::Done, Stamp(1)), [SuccessorServed]);
    assert_eq!(write(Answer::Error(EIO), Stamp(1)), [SuccessorServed]);
}

#[test]
fn nothing_but_a_handover_to_its_host_lets_a_successor_write() {
    let write_after = |between: &dyn Fn(&mut Scenario)| {
        with_successor(|scenario, _, successor| {
            between(scenario);
            scenario.write(successor, 0, Stamp(1));
        })
    };
    assert_eq!(write_after(&|it| it.hand_over("birch", Outcome::Done)), []);
    assert_eq!(write_after(&|it| it.hand_over("birch", unknown())), []);
    let vain: [&dyn Fn(&mut Scenario); 5] = [
        &|it| it.hand_over("birch", refused()),
        &|it| it.hand_over("cedar", unknown()),
        &|it| it.detach("ash", Outcome::Done),
        &|it| it.now += 60 * SECOND,
        &|it| {
            it.attach("birch", Successor, 3);
            it.hand_over("birch", unknown());
        },
    ];
    for between in vain {
        assert_eq!(write_after(between), [SuccessorServed]);
    }
    for fault in FaultKind::all() {
        assert_eq!(write_after(&|it| it.fault(fault)), [SuccessorServed]);
    }
}

#[test]
fn a_late_handover_does_not_reach_a_later_successor() {
    let found = with_successor(|scenario, _, _| {
        scenario.hand_over("birch", unknown());
        let later = scenario.attach("birch", Successor, 3);
        scenario.write(later, 0, Stamp(1));
    });
    assert_eq!(found, [SuccessorServed]);
}

#[test]
fn a_handover_fences_the_old_guest_through_every_fault_once_it_has_exited_0() {
    for fault in FaultKind::all() {
        let old_guest_writes = |outcome, answer| {
            with_successor(|scenario, holder, _| {
                scenario.hand_over("birch", outcome);
                scenario.fault(fault);
                scenario.write(holder, 0, Stamp(1)).answer = answer;
            })
        };
        let (served, denied) = (Answer::Done, Answer::Error(EPERM));
        assert_eq!(old_guest_writes(Outcome::Done, denied), []);
        assert_eq!(old_guest_writes(Outcome::Done, served), [FencedGuestServed]);
        assert_eq!(old_guest_writes(unknown(), denied), []);
        assert_eq!(old_guest_writes(unknown(), served), []);
        assert_eq!(old_guest_writes(refused(), denied), [WronglyFenced]);
        assert_eq!(old_guest_writes(refused(), served), []);
    }
}

#[test]
fn a_handover_on_one_host_fences_the_old_guest_too() {
    let found = breaches(|scenario| {
        let holder = scenario.attach("ash", Exclusive, 1);
        scenario.attach("ash", Successor, 2);
        scenario.hand_over("ash", Outcome::Done);
        scenario.write(holder, 0, Stamp(1));
    });
    assert_eq!(found, [FencedGuestServed]);
}

#[test]
fn a_successor_that_is_served_proves_a_handover_of_unknown_outcome() {
    let found = with_successor(|scenario, holder, successor| {
        scenario.hand_over("birch", unknown());
        scenario.read(successor, &[Zero; HEADER_SECTORS as usize + 1]);
        scenario.write(holder, 0, Stamp(1));
    });
    assert_eq!(found, [FencedGuestServed]);
}

#[test]
fn no_request_of_a_successor_excuses_a_fence_of_the_holder() {
    let found = with_successor(|scenario, holder, successor| {
        scenario.write(successor, 0, Stamp(1)).answer = Answer::Abandoned;
        scenario.write(holder, 0, Stamp(2)).answer = Answer::Error(EPERM);
    });
    assert_eq!(found, [WronglyFenced]);
}

#[test]
fn no_write_or_boot_or_vacancy_elsewhere_excuses_a_fence_of_a_migrated_guest() {
    let found = with_successor(|scenario, holder, abandoned| {
        scenario.flush(abandoned);
        let destination = scenario.attach("cedar", Successor, 3);
        scenario.read(destination, &[Zero]);
        scenario.now += 16 * SECOND;
        let stray = scenario.open("birch", Export::Attached(1));
        scenario.write(stray, 100, Stamp(1)).answer = Answer::Error(EPERM);
        scenario.write(holder, 100, Stamp(2));
        scenario.hand_over("cedar", Outcome::Done);
        scenario.write(destination, 101, Stamp(3)).answer = Answer::Error(EPERM);
    });
    assert_eq!(found, [WronglyFenced]);
}

#[test]
fn what_ends_a_successor_does_not_end_it_once_it_holds_the_disk() {
    let refuse_after = |is_handed_over, command: fn(&mut Scenario)| {
        with_successor(|scenario, _, successor| {
            if is_handed_over {
                scenario.hand_over("birch", Outcome::Done);
            }
            command(scenario);
            scenario.write(successor, 0, Stamp(1)).answer = Answer::Error(EPERM);
        })
    };
    let commands: [fn(&mut Scenario); 3] = [
        |it| it.detach("ash", Outcome::Done),
        |it| it.detach("ash", unknown()),
        |it| it.fail_to_attach("cedar", Successor, unknown()),
    ];
    for command in commands {
        assert_eq!(refuse_after(false, command), []);
        assert_eq!(refuse_after(true, command), [WronglyFenced]);
    }
    assert_eq!(refuse_after(false, |_| {}), [WronglyFenced]);
    let of_a_bystander = |it: &mut Scenario| it.detach("cedar", Outcome::Done);
    assert_eq!(refuse_after(false, of_a_bystander), [WronglyFenced]);
    assert_eq!(refuse_after(false, |it| it.detach("birch", unknown())), []);
    let with_no_flag = |it: &mut Scenario| it.fail_to_attach("ash", Exclusive, unknown());
    assert_eq!(refuse_after(false, with_no_flag), [WronglyFenced]);
    let repeat = |it: &mut Scenario| it.hand_over("birch", Outcome::Done);
    assert_eq!(refuse_after(true, repeat), [WronglyFenced]);
    let force = |it: &mut Scenario| it.fail_to_attach("cedar", Force, unknown());
    assert_eq!(refuse_after(true, force), []);
}

#[test]
fn a_guests_wait_counts_from_its_handover() {
    let wait = |after_handover| {
        with_successor(|scenario, _, successor| {
            let (start, end) = (0, NEVER);
            scenario.history.calms.push(Span { start, end });
            scenario.write(successor, 0, Stamp(1));
            scenario.now += 2 * GUEST_WAIT_MAX;
            scenario.hand_over("birch", Outcome::Done);
            let answered = scenario.now + after_handover;
            scenario.disk().connections[successor].requests[0].span.end = answered;
        })
    };
    assert_eq!(wait(GUEST_WAIT_MAX - SECOND), []);
    assert_eq!(wait(GUEST_WAIT_MAX + SECOND), [GuestStalled]);
}
