//! Histories of rival attachments: each breach, and its nearest honest neighbour.

use super::scenario::{Scenario, breaches};
use crate::{
    attachment::{
        AttachMode::{self, Exclusive, Force, Successor},
        AttachmentCommand, AttachmentOrder, LATE_EFFECT,
    },
    check::{
        Breach::*,
        Counts,
        ledger::{EIO, EPERM},
    },
    history::{Answer, Content::*, Export, FaultKind, NEVER, Order, Outcome, Span},
};

impl Scenario {
    fn give(&mut self, order: AttachmentOrder, outcome: Outcome, export: Option<String>) -> usize {
        let span = self.tick();
        let commands = &mut self.disk().attachment_commands;
        commands.push(AttachmentCommand {
            span,
            order,
            outcome,
            export,
        });
        commands.len() - 1
    }

    /// `disk attach` prints the attachment `number`. Returns a connection to that attachment.
    pub(super) fn attach(&mut self, host: &str, mode: AttachMode, number: u32) -> usize {
        let export = format!("follow/db@{}/{number}", self.now);
        let order = AttachmentOrder::Attach(host.into(), mode);
        let command = self.give(order, Outcome::Done, Some(export));
        self.open(host, Export::Attached(command))
    }

    pub(super) fn hand_over(&mut self, host: &str, outcome: Outcome) {
        self.give(AttachmentOrder::HandOver(host.into()), outcome, None);
    }

    pub(super) fn fail_to_attach(&mut self, host: &str, mode: AttachMode, outcome: Outcome) {
        self.give(AttachmentOrder::Attach(host.into(), mode), outcome, None);
    }

    pub(super) fn detach(&mut self, host: &str, outcome: Outcome) {
        self.give(AttachmentOrder::Detach(host.into()), outcome, None);
    }
}

pub(super) fn unknown() -> Outcome {
    Outcome::Unknown(String::new())
}

pub(super) fn refused() -> Outcome {
    Outcome::Refused(String::new())
}

#[test]
fn a_second_host_needs_a_flag_unless_the_first_may_have_been_detached() {
    let attach_birch = |mode, between: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.attach("ash", Exclusive, 1);
            between(scenario);
            scenario.attach("birch", mode, 2);
        })
    };
    assert_eq!(attach_birch(Exclusive, |_| {}), [SecondAttachment]);
    assert_eq!(attach_birch(Successor, |_| {}), []);
    assert_eq!(attach_birch(Force, |_| {}), []);
    assert_eq!(
        attach_birch(Exclusive, |scenario| scenario.detach("ash", Outcome::Done)),
        []
    );
    assert_eq!(
        attach_birch(Exclusive, |scenario| scenario.detach("ash", unknown())),
        []
    );
    assert_eq!(
        attach_birch(Exclusive, |scenario| scenario.detach("ash", refused())),
        [SecondAttachment]
    );
    let detach_another = |scenario: &mut Scenario| scenario.detach("cedar", Outcome::Done);
    assert_eq!(attach_birch(Exclusive, detach_another), [SecondAttachment]);
    let maybe_attach =
        |scenario: &mut Scenario| scenario.fail_to_attach("birch", Successor, unknown());
    assert_eq!(attach_birch(Exclusive, maybe_attach), []);
}

#[test]
fn a_plain_export_may_not_write_while_the_disk_is_attached() {
    let write = |answer, then: fn(&mut Scenario), found| {
        breaches(|scenario| {
            scenario.attach("ash", Exclusive, 1);
            scenario.write(0, 0, Stamp(1)).answer = answer;
            then(scenario);
            scenario.read_afresh("ash", Export::Follow, &[found]);
        })
    };
    let detach = |scenario: &mut Scenario| scenario.detach("ash", Outcome::Done);
    assert_eq!(write(Answer::Error(EPERM), |_| {}, Zero), []);
    assert_eq!(
        write(Answer::Done, detach, Stamp(1)),
        [PlainWriteWhileAttached]
    );
    assert_eq!(
        write(Answer::Abandoned, |_| {}, Stamp(1)),
        [PlainWriteWhileAttached]
    );
    assert_eq!(write(Answer::Abandoned, detach, Stamp(1)), []);
}

#[test]
fn a_plain_write_from_before_the_attachment_may_not_land_over_its_data() {
    let find = |found| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1)).answer = Answer::Abandoned;
            let guest = scenario.attach("ash", Exclusive, 1);
            scenario.write(guest, 0, Stamp(2));
            scenario.read(guest, &[found]);
        })
    };
    assert_eq!(find(Stamp(2)), []);
    assert_eq!(find(Stamp(1)), [PlainWriteWhileAttached]);
}

#[test]
fn a_forced_fence_holds_through_every_fault_once_the_command_has_exited_0() {
    for fault in FaultKind::all() {
        let write = |is_forced, answer, found| {
            breaches(|scenario| {
                let old = scenario.attach("ash", Exclusive, 1);
                if is_forced {
                    scenario.attach("birch", Force, 2);
                } else {
                    scenario.fail_to_attach("birch", Force, unknown());
                }
                scenario.fault(fault);
                scenario.write(old, 0, Stamp(1)).answer = answer;
                scenario.read_afresh("ash", Export::Follow, &[found]);
            })
        };
        assert_eq!(write(true, Answer::Error(EPERM), Zero), []);
        assert_eq!(
            write(true, Answer::Done, Stamp(1)),
            [FencedGuestServed, FencedWriteLanded]
        );
        assert_eq!(
            write(true, Answer::Error(EIO), Stamp(1)),
            [FencedWriteLanded]
        );
        assert_eq!(write(false, Answer::Done, Stamp(1)), []);
        assert_eq!(write(false, Answer::Error(EPERM), Zero), []);
    }
}

#[test]
fn an_earlier_write_may_land_but_not_over_the_successors_data() {
    for mode in [Force, Successor] {
        let find = |found: [_; 2]| {
            breaches(|scenario| {
                let old = scenario.attach("ash", Exclusive, 1);
                scenario.write(old, 0, Stamp(1)).answer = Answer::Abandoned;
                scenario.write(old, 1, Stamp(2)).answer = Answer::Abandoned;
                let successor = scenario.attach("birch", mode, 2);
                if mode == Successor {
                    scenario.hand_over("birch", unknown());
                }
                scenario.write(successor, 0, Stamp(3));
                scenario.read(successor, &found);
            })
        };
        assert_eq!(find([Stamp(3), Stamp(2)]), []);
        assert_eq!(find([Stamp(1), Stamp(2)]), [FencedWriteLanded]);
    }
}

#[test]
fn attachments_of_unknown_age_may_not_write_in_turns() {
    let write_in_order = |order: &[usize]| {
        breaches(|scenario| {
            scenario.fail_to_attach("ash", Exclusive, unknown());
            let guests = [
                scenario.attach("birch", Successor, 2),
                scenario.attach("ash", Exclusive, 1),
            ];
            scenario.hand_over("birch", unknown());
            for (stamp, guest) in (1..).zip(order) {
                scenario.write(guests[*guest], 0, Stamp(stamp));
            }
        })
    };
    assert_eq!(write_in_order(&[1, 1, 0, 0]), []);
    assert_eq!(write_in_order(&[1, 0, 1]), [FencedGuestServed]);
}

#[test]
fn attaching_a_fenced_host_again_does_not_revive_its_old_attachment() {
    let write_through = |number| {
        breaches(|scenario| {
            scenario.attach("ash", Exclusive, 1);
            scenario.attach("birch", Force, 2);
            let guest = scenario.attach("ash", Force, number);
            scenario.write(guest, 0, Stamp(1));
        })
    };
    assert_eq!(write_through(3), []);
    assert_eq!(write_through(1), [FencedGuestServed]);
}

#[test]
fn only_a_forced_start_that_ends_the_write_session_may_replace_an_attachment() {
    let replace = |outcome: Option<Outcome>, session: &str| {
        breaches(|scenario| {
            let order = AttachmentOrder::Attach("ash".into(), Exclusive);
            let first = scenario.give(order.clone(), Outcome::Done, Some("db@0/1".into()));
            let guest = scenario.open("ash", Export::Attached(first));
            if let Some(outcome) = outcome {
                scenario.order(Order::ForceStart, outcome);
            }
            scenario.write(guest, 0, Stamp(1)).answer = Answer::Error(EPERM);
            scenario.give(order, Outcome::Done, Some(format!("db@{session}/2")));
        })
    };
    assert_eq!(replace(Some(Outcome::Done), "7"), []);
    assert_eq!(replace(Some(Outcome::Done), "0"), [WronglyFenced]);
    assert_eq!(replace(Some(refused()), "7"), [WronglyFenced]);
    assert_eq!(replace(None, "7"), [WronglyFenced]);
}

#[test]
fn a_forced_start_excuses_no_fence_of_an_attachment_that_it_has_left_alone_or_made() {
    // The disk is attached to ash, once more after a power cut, and once more after the forced start.
    let refuse = |exports: [&str; 3], refused: usize| {
        breaches(|scenario| {
            let attach = |scenario: &mut Scenario, (host, mode): (&str, _), export: &str| {
                let order = AttachmentOrder::Attach(host.into(), mode);
                scenario.give(order, Outcome::Done, Some(export.into()))
            };
            attach(scenario, ("ash", Exclusive), exports[0]);
            attach(scenario, ("ash", Exclusive), exports[1]);
            scenario.order(Order::ForceStart, Outcome::Done);
            let is_elsewhere = exports[2].ends_with("/3");
            let last = [("ash", Exclusive), ("birch", Successor)][usize::from(is_elsewhere)];
            attach(scenario, last, exports[2]);
            let guest = scenario.open("ash", Export::Attached(refused));
            scenario.write(guest, 0, Stamp(1)).answer = Answer::Error(EPERM);
        })
    };
    assert_eq!(refuse(["db@0/1", "db@4/1", "db@7/2"], 1), []);
    assert_eq!(refuse(["db@0/1", "db@4/1", "db@7/3"], 1), []);
    assert_eq!(refuse(["db@0/1", "db@4/1", "db@4/3"], 1), [WronglyFenced]);
    assert_eq!(refuse(["db@0/1", "db@4/1", "db@7/1"], 2), [WronglyFenced]);
    assert_eq!(refuse(["db@0/1", "db@4/1", "db@7/2"], 2), [WronglyFenced]);
}

#[test]
fn a_live_attachment_is_neither_replaced_nor_disturbed() {
    let after_attaching = |then: fn(&mut Scenario, usize)| {
        breaches(|scenario| {
            scenario.history.calms.push(Span {
                start: 0,
                end: NEVER,
            });
            let guest = scenario.attach("ash", Exclusive, 1);
            scenario.write(guest, 0, Stamp(1));
            then(scenario, guest);
        })
    };
    let attach_again = |scenario: &mut Scenario, guest| {
        scenario.attach("ash", Exclusive, 1);
        scenario.write(guest, 0, Stamp(2));
    };
    assert_eq!(after_attaching(attach_again), []);
    let replace = |scenario: &mut Scenario, _| {
        scenario.attach("ash", Exclusive, 2);
    };
    assert_eq!(after_attaching(replace), [WronglyFenced]);
    let drop_guest =
        |scenario: &mut Scenario, on| scenario.write(on, 0, Stamp(2)).answer = Answer::Dropped;
    assert_eq!(after_attaching(drop_guest), [GuestDisturbed]);
    assert_eq!(
        after_attaching(|scenario, guest| scenario.read(guest, &[Zero])),
        [LostWrite]
    );
}

#[test]
fn a_plain_write_may_be_refused_in_a_calm_only_if_its_connection_may_have_met_an_attachment() {
    let fail_after = |error, commands: fn(&mut Scenario)| {
        breaches(|scenario| {
            scenario.history.calms.push(Span {
                start: 0,
                end: NEVER,
            });
            scenario.write(0, 0, Stamp(1));
            commands(scenario);
            scenario.write(0, 0, Stamp(2)).answer = Answer::Error(error);
        })
    };
    let attach = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
    };
    assert_eq!(fail_after(EPERM, |_| {}), [GuestDisturbed]);
    assert_eq!(fail_after(EPERM, attach), []);
    assert_eq!(fail_after(EIO, attach), [GuestDisturbed]);

    let maybe_attach =
        |scenario: &mut Scenario| scenario.fail_to_attach("ash", Exclusive, unknown());
    assert_eq!(fail_after(EPERM, maybe_attach), []);
    assert_eq!(fail_after(EIO, maybe_attach), [GuestDisturbed]);

    let hand_off = |scenario: &mut Scenario| scenario.show_move("completed");
    assert_eq!(fail_after(EIO, hand_off), [GuestDisturbed]);
    let attach_and_hand_over = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.show_move("completed");
    };
    assert_eq!(fail_after(EIO, attach_and_hand_over), []);

    let attach_and_detach = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.attach("birch", Force, 2);
        scenario.detach("birch", Outcome::Done);
    };
    assert_eq!(fail_after(EPERM, attach_and_detach), []);
    let fail_on_a_later_connection = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.detach("ash", Outcome::Done);
        let later = scenario.open("ash", crate::history::Export::Follow);
        scenario.write(later, 1, Stamp(3));
        scenario.write(later, 1, Stamp(4)).answer = Answer::Error(EPERM);
    };
    assert_eq!(
        fail_after(EPERM, fail_on_a_later_connection),
        [GuestDisturbed]
    );
    let detach_one_of_two = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.attach("birch", Successor, 2);
        scenario.detach("birch", Outcome::Done);
    };
    assert_eq!(fail_after(EPERM, detach_one_of_two), []);
    let maybe_detach = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.detach("ash", unknown());
    };
    assert_eq!(fail_after(EPERM, maybe_detach), []);
}

#[test]
fn a_command_with_an_unknown_outcome_may_take_effect_late_but_not_for_ever() {
    let refuse_after = |wait| {
        breaches(|scenario| {
            scenario.fail_to_attach("birch", Force, unknown());
            scenario.now += wait;
            let guest = scenario.attach("ash", Force, 1);
            scenario.write(guest, 0, Stamp(1)).answer = Answer::Error(EPERM);
        })
    };
    assert_eq!(refuse_after(0), []);
    assert_eq!(refuse_after(LATE_EFFECT), [WronglyFenced]);
}

#[test]
fn a_refusal_changes_nothing_even_if_the_registry_was_replaced_during_the_command() {
    let write_after_refused_detach = |is_during_restore| {
        breaches(|scenario| {
            scenario.attach("ash", Exclusive, 1);
            scenario.fault(FaultKind::RegistryLost);
            scenario.detach("ash", refused());
            if is_during_restore {
                scenario.history.faults[0].span.end = scenario.now;
            }
            scenario.write(0, 0, Stamp(1));
        })
    };
    assert_eq!(write_after_refused_detach(true), [PlainWriteWhileAttached]);
    assert_eq!(write_after_refused_detach(false), [PlainWriteWhileAttached]);
}

#[test]
fn an_attached_disk_is_not_deleted_without_force() {
    let delete = |is_detached, outcome| {
        breaches(|scenario| {
            scenario.attach("ash", Exclusive, 1);
            scenario.detach(
                "ash",
                if is_detached {
                    Outcome::Done
                } else {
                    refused()
                },
            );
            scenario.give(AttachmentOrder::Delete, outcome, None);
        })
    };
    assert_eq!(delete(false, refused()), []);
    assert_eq!(delete(false, Outcome::Done), [DeletedWhileAttached]);
    assert_eq!(delete(true, Outcome::Done), []);
}

#[test]
fn only_proved_fences_are_counted() -> anyhow::Result<()> {
    let mut scenario = Scenario::default();
    scenario.attach("ash", Exclusive, 1);
    scenario.attach("birch", Force, 2);
    scenario.attach("cedar", Successor, 3);
    scenario.hand_over("cedar", Outcome::Done);
    scenario.attach("ash", Successor, 4);
    scenario.hand_over("ash", unknown());
    scenario.fail_to_attach("birch", Force, unknown());
    let targets = "fences=3,fences:forced=1,fences:by-handover=1".parse()?;
    assert_eq!(
        Counts::of(&scenario.history).shortfalls(&targets),
        ["2 fences, of 3"]
    );
    Ok(())
}
