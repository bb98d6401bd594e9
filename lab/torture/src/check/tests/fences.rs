//! Histories of rival attachments: each breach, and its nearest honest neighbour.

use super::scenario::{Scenario, breaches};
use crate::{
    attachment::{
        AttachMode::{self, Exclusive, Force, Migrating},
        AttachmentCommand, AttachmentOrder, LATE_EFFECT,
    },
    check::{
        Breach::{self, *},
        Counts,
        ledger::{EIO, EPERM},
    },
    history::{
        Action, Answer, Content::*, Export, FaultKind, HEADER_SECTORS, NEVER, Order, Outcome,
        SECOND, Span,
    },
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
    fn attach(&mut self, host: &str, mode: AttachMode, number: u32) -> usize {
        let export = format!("follow/db@{}/{number}", self.now);
        let order = AttachmentOrder::Attach(host.into(), mode);
        let command = self.give(order, Outcome::Done, Some(export));
        self.open(host, Export::Attached(command))
    }

    /// Reads the disk's first sectors, which must be empty.
    fn read_zeroes(&mut self, on: usize, sectors: u32) {
        self.read(on, &vec![Zero; sectors as usize]);
    }

    fn fail_to_attach(&mut self, host: &str, mode: AttachMode, outcome: Outcome) {
        self.give(AttachmentOrder::Attach(host.into(), mode), outcome, None);
    }

    fn detach(&mut self, host: &str, outcome: Outcome) {
        self.give(AttachmentOrder::Detach(host.into()), outcome, None);
    }
}

fn unknown() -> Outcome {
    Outcome::Unknown(String::new())
}

fn refused() -> Outcome {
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
    assert_eq!(attach_birch(Migrating, |_| {}), []);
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
        |scenario: &mut Scenario| scenario.fail_to_attach("birch", Migrating, unknown());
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
fn a_migration_fences_the_old_guest_at_the_newcomers_first_write() {
    let old_guest_writes = |newcomer_does: fn(&mut Scenario, usize), answer| {
        breaches(|scenario| {
            let old = scenario.attach("ash", Exclusive, 1);
            let newcomer = scenario.attach("birch", Migrating, 2);
            newcomer_does(scenario, newcomer);
            scenario.write(old, 0, Stamp(1)).answer = answer;
        })
    };
    let flush = |scenario: &mut Scenario, on| scenario.flush(on);
    let write = |scenario: &mut Scenario, on| scenario.write(on, 1, Stamp(2)).answer = Answer::Done;
    let try_write =
        |scenario: &mut Scenario, on| scenario.write(on, 1, Stamp(2)).answer = Answer::Dropped;
    assert_eq!(old_guest_writes(flush, Answer::Done), []);
    assert_eq!(
        old_guest_writes(flush, Answer::Error(EPERM)),
        [WronglyFenced]
    );
    assert_eq!(old_guest_writes(write, Answer::Done), [FencedGuestServed]);
    assert_eq!(old_guest_writes(write, Answer::Error(EPERM)), []);
    assert_eq!(old_guest_writes(try_write, Answer::Done), []);
    assert_eq!(old_guest_writes(try_write, Answer::Error(EPERM)), []);
}

#[test]
fn a_newcomer_may_be_fenced_only_if_the_other_guest_wrote_after_it_had_read_past_the_header() {
    let refuse_newcomer = |sectors_read, is_read_first| {
        breaches(|scenario| {
            let old = scenario.attach("ash", Exclusive, 1);
            let newcomer = scenario.attach("birch", Migrating, 2);
            if is_read_first {
                scenario.read_zeroes(newcomer, sectors_read);
            }
            scenario.write(old, 100, Stamp(1));
            if !is_read_first {
                scenario.read_zeroes(newcomer, sectors_read);
            }
            scenario.write(newcomer, 101, Stamp(2)).answer = Answer::Error(EPERM);
        })
    };
    assert_eq!(refuse_newcomer(HEADER_SECTORS + 1, true), []);
    assert_eq!(refuse_newcomer(HEADER_SECTORS, true), [WronglyFenced]);
    assert_eq!(refuse_newcomer(HEADER_SECTORS + 1, false), [WronglyFenced]);
}

#[test]
fn a_newcomer_that_has_not_read_may_be_refused_only_after_a_new_boot_on_the_old_host() {
    let refuse_newcomer = |last_answer, seconds_away: u64, is_overlapping, has_written| {
        breaches(|scenario| {
            let first = scenario.attach("ash", Exclusive, 1);
            scenario.write(first, 100, Stamp(1));
            let newcomer = scenario.attach("birch", Migrating, 2);
            scenario.read_zeroes(newcomer, HEADER_SECTORS);
            let second = scenario.open("ash", Export::Attached(0));
            if is_overlapping {
                scenario.flush(second);
            }
            scenario.write(first, 100, Stamp(2)).answer = last_answer;
            scenario.now += seconds_away * SECOND;
            scenario.flush(second);
            if has_written {
                scenario.write(second, 100, Stamp(3));
            }
            scenario.write(newcomer, 101, Stamp(4)).answer = Answer::Error(EPERM);
        })
    };
    let (goodbye, broken) = (Answer::Done, Answer::Dropped);
    assert_eq!(refuse_newcomer(goodbye, 0, false, true), []);
    assert_eq!(refuse_newcomer(broken, 16, false, true), []);
    assert_eq!(refuse_newcomer(broken, 14, false, true), [WronglyFenced]);
    assert_eq!(refuse_newcomer(goodbye, 16, true, true), [WronglyFenced]);
    assert_eq!(refuse_newcomer(goodbye, 16, false, false), [WronglyFenced]);
}

/// The breaches if the last of three attachments is refused, although it has read only the disk's first 4 KiB.
/// `then` is given a connection to each of the other two, which are the writer's on ash and a newcomer's on birch.
fn refuse_third(then: impl FnOnce(&mut Scenario, usize, usize)) -> Vec<Breach> {
    breaches(|scenario| {
        let writer = scenario.attach("ash", Exclusive, 1);
        scenario.write(writer, 100, Stamp(1));
        let middle = scenario.attach("birch", Migrating, 2);
        scenario.flush(middle);
        let newcomer = scenario.attach("cedar", Migrating, 3);
        scenario.read_zeroes(newcomer, HEADER_SECTORS);
        then(scenario, writer, middle);
        scenario.write(newcomer, 101, Stamp(9)).answer = Answer::Error(EPERM);
    })
}

#[test]
fn a_boot_on_a_third_attachment_excuses_a_fence_only_after_a_write() {
    let after_boot = |has_source_written, has_boot_written| {
        refuse_third(|scenario, writer, _| {
            let boot = scenario.open("birch", Export::Attached(1));
            scenario.read_zeroes(boot, HEADER_SECTORS + 1);
            if has_source_written {
                scenario.write(writer, 100, Stamp(2));
            }
            if has_boot_written {
                let write = scenario.write(boot, 100, Stamp(3));
                if has_source_written {
                    write.answer = Answer::Error(EPERM);
                }
            }
        })
    };
    assert_eq!(after_boot(false, true), []);
    assert_eq!(after_boot(false, false), [WronglyFenced]);
    assert_eq!(after_boot(true, false), []);
    assert_eq!(after_boot(true, true), []);
}

#[test]
fn a_vacancy_excuses_a_fence_only_after_a_write_through_the_attachment_that_was_vacant() {
    let after_vacancy = |is_its_own| {
        refuse_third(|scenario, writer, middle| {
            scenario.ask(middle, Action::Flush, Answer::Dropped);
            scenario.now += 16 * SECOND;
            scenario.flush(writer);
            let through = match is_its_own {
                true => scenario.open("birch", Export::Attached(1)),
                false => writer,
            };
            scenario.write(through, 100, Stamp(2));
        })
    };
    assert_eq!(after_vacancy(true), []);
    assert_eq!(after_vacancy(false), [WronglyFenced]);
}

#[test]
fn a_boot_on_the_writers_attachment_excuses_a_fence_after_a_write_through_any_older_one() {
    let write_between = |has_booted| {
        refuse_third(|scenario, _, middle| {
            if has_booted {
                let boot = scenario.open("ash", Export::Attached(0));
                scenario.flush(boot);
            }
            scenario.write(middle, 100, Stamp(2));
        })
    };
    assert_eq!(write_between(true), []);
    assert_eq!(write_between(false), [WronglyFenced]);
}

#[test]
fn a_newcomer_that_connects_only_after_a_vacancy_may_be_refused_if_it_was_attached_in_time() {
    let refuse_newcomer = |is_attached_in_time: bool| {
        breaches(|scenario| {
            let first = scenario.attach("ash", Exclusive, 1);
            scenario.write(first, 100, Stamp(1));
            scenario.write(first, 100, Stamp(2)).answer = Answer::Dropped;
            scenario.now += 16 * SECOND;
            let attach = |scenario: &mut Scenario| {
                let order = AttachmentOrder::Attach("birch".into(), Migrating);
                scenario.give(order, Outcome::Done, Some("follow/db@0/2".into()))
            };
            let early = is_attached_in_time.then(|| attach(scenario));
            let second = scenario.open("ash", Export::Attached(0));
            scenario.flush(second);
            let command = early.unwrap_or_else(|| attach(scenario));
            scenario.write(second, 100, Stamp(3));
            let newcomer = scenario.open("birch", Export::Attached(command));
            scenario.write(newcomer, 101, Stamp(4)).answer = Answer::Error(EPERM);
        })
    };
    assert_eq!(refuse_newcomer(true), []);
    assert_eq!(refuse_newcomer(false), [WronglyFenced]);
}

#[test]
fn a_second_boot_is_fenced_for_good_and_the_running_guest_is_not() {
    let after_second_boot = |then: fn(&mut Scenario, usize, usize)| {
        breaches(|scenario| {
            let running = scenario.attach("ash", Exclusive, 1);
            let newcomer = scenario.attach("birch", Migrating, 2);
            scenario.read_zeroes(newcomer, HEADER_SECTORS + 1);
            scenario.write(running, 100, Stamp(1));
            then(scenario, running, newcomer);
        })
    };
    let served = after_second_boot(|scenario, _, newcomer| {
        scenario.write(newcomer, 0, Stamp(2));
    });
    assert_eq!(served, [SecondBootServed]);
    let landed = after_second_boot(|scenario, running, newcomer| {
        scenario.write(newcomer, 0, Stamp(2)).answer = Answer::Error(EIO);
        scenario.read(running, &[Stamp(2)]);
    });
    assert_eq!(landed, [SecondBootServed]);
    let running_guest_refused = after_second_boot(|scenario, running, newcomer| {
        scenario.write(newcomer, 0, Stamp(2)).answer = Answer::Error(EPERM);
        scenario.write(running, 0, Stamp(3)).answer = Answer::Error(EPERM);
    });
    assert_eq!(running_guest_refused, [WronglyFenced]);
    let revived = after_second_boot(|scenario, _, newcomer| {
        scenario.write(newcomer, 0, Stamp(2)).answer = Answer::Error(EPERM);
        scenario.detach("ash", Outcome::Done);
        scenario.write(newcomer, 0, Stamp(3));
    });
    assert_eq!(revived, [WronglyFenced, FencedGuestServed]);
    let forced = after_second_boot(|scenario, _, _| {
        let guest = scenario.attach("birch", Force, 2);
        scenario.write(guest, 0, Stamp(2));
    });
    assert_eq!(forced, []);
}

#[test]
fn a_migration_back_to_a_leftover_attachment_fences_the_guest_that_it_leaves() {
    let found = breaches(|scenario| {
        scenario.attach("ash", Exclusive, 1);
        let left = scenario.attach("birch", Migrating, 2);
        let returned = scenario.attach("ash", Migrating, 1);
        scenario.write(returned, 0, Stamp(1));
        scenario.write(left, 0, Stamp(2));
    });
    assert_eq!(found, [FencedGuestServed]);
}

#[test]
fn an_earlier_write_may_land_but_not_over_the_successors_data() {
    for mode in [Force, Migrating] {
        let find = |found: [_; 2]| {
            breaches(|scenario| {
                let old = scenario.attach("ash", Exclusive, 1);
                scenario.write(old, 0, Stamp(1)).answer = Answer::Abandoned;
                scenario.write(old, 1, Stamp(2)).answer = Answer::Abandoned;
                let successor = scenario.attach("birch", mode, 2);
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
                scenario.attach("birch", Migrating, 2),
                scenario.attach("ash", Exclusive, 1),
            ];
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
            let last = [("ash", Exclusive), ("birch", Migrating)][usize::from(is_elsewhere)];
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
fn a_plain_write_may_be_refused_in_a_calm_only_while_an_attachment_may_exist() {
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

    let hand_over = |scenario: &mut Scenario| scenario.show_move("completed");
    assert_eq!(fail_after(EIO, hand_over), [GuestDisturbed]);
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
    assert_eq!(fail_after(EPERM, attach_and_detach), [GuestDisturbed]);
    let detach_one_of_two = |scenario: &mut Scenario| {
        scenario.attach("ash", Exclusive, 1);
        scenario.attach("birch", Migrating, 2);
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
    let newcomer = scenario.attach("cedar", Migrating, 3);
    scenario.write(newcomer, 0, Stamp(1));
    scenario.attach("ash", Migrating, 4);
    scenario.fail_to_attach("birch", Force, unknown());
    let targets = "fences=3,fences:forced=1,fences:by-first-write=1".parse()?;
    assert_eq!(
        Counts::of(&scenario.history).shortfalls(&targets),
        ["2 fences, of 3"]
    );
    Ok(())
}
