//! Each kind of fault excuses what it must, and nothing more.

use super::scenario::{Scenario, breaches};
use crate::{
    check::Breach::*,
    history::{Content::*, Export::*, FaultKind, FaultKind::*, Order, Outcome, SECOND, Span},
};

#[test]
fn no_fault_may_lose_a_flushed_write_and_only_a_power_cut_or_a_failed_sync_may_lose_an_unflushed_one()
 {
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
        let is_like_a_cut = [
            PowerCut,
            DeviceRolledBack,
            FailingSyncs,
            DroppedCache,
            FailingDevice,
            MachineRolledBack,
            MachineEmptied,
            HostGone,
        ]
        .contains(&kind);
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
fn an_evacuation_before_a_restore_explains_neither_an_unlisted_move_nor_an_unlisted_standby() {
    let change_owner = breaches(|scenario| {
        scenario.evacuate("ash");
        scenario.show(2, "birch", 0.0);
        scenario.fault(RegistryRestored);
    });
    assert_eq!(change_owner, [OwnerChanged]);
    let read_elsewhere = breaches(|scenario| {
        scenario.evacuate("cedar");
        scenario.read_afresh("dogwood", Frozen, &[Zero]);
        scenario.fault(RegistryRestored);
        scenario.show(1, "ash", 0.0);
    });
    assert_eq!(read_elsewhere, [StaleCopyRead]);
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
fn a_restore_may_forget_a_move_but_never_changes_its_ending() {
    let show_again = |state: Option<&str>, is_during_restore| {
        breaches(|scenario| {
            scenario.show_move("completed");
            scenario.show(2, "birch", 0.0);
            scenario.fault(RegistryRestored);
            state.inspect(|state| scenario.show_move(state));
            if is_during_restore {
                scenario.history.faults[0].span.end = scenario.tick().end;
            }
        })
    };
    assert_eq!(show_again(None, false), []);
    assert_eq!(show_again(Some("completed"), false), []);
    assert_eq!(show_again(Some("aborted"), false), [MoveFaked]);
    assert_eq!(show_again(Some("aborted"), true), [MoveFaked]);
    assert_eq!(show_again(Some("switching"), false), [MoveFaked]);
    assert_eq!(show_again(Some("switching"), true), []);
}

#[test]
fn a_deleted_disks_move_may_end_again_only_once_for_each_restore() {
    let show_after_deletion = |faults: &[FaultKind], states: &[&str]| {
        breaches(|scenario| {
            scenario.show_move("completed");
            scenario.show(2, "birch", 0.0);
            let disk = scenario.disk().moves[0].value.disk.clone();
            scenario.order(Order::Other(format!("disk delete {disk}")), Outcome::Done);
            for fault in faults {
                scenario.fault(*fault);
            }
            for state in states {
                scenario.show_move(state);
            }
        })
    };
    let both = [FaultKind::MachineRolledBack, RegistryRestored];
    assert_eq!(show_after_deletion(&both, &["copying"]), []);
    assert_eq!(show_after_deletion(&both, &["copying", "completed"]), []);
    for faults in [&[], &both[..1], &both[1..]] {
        assert!(show_after_deletion(faults, &["copying"]).contains(&MoveFaked));
    }
    assert_eq!(
        show_after_deletion(&both, &["completed", "copying"]),
        [MoveFaked]
    );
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
fn a_lost_write_is_excused_only_if_every_connection_that_read_it_ended_first() {
    let lose = |fault, reader_goes_on: fn(&mut Scenario, usize)| {
        breaches(|scenario| {
            scenario.write(0, 0, Stamp(1));
            if fault == FailingSyncs {
                scenario.fault(fault);
            }
            let reader = scenario.open("ash", Follow);
            scenario.read(reader, &[Stamp(1)]);
            scenario.read_afresh("ash", Copy, &[Stamp(1)]);
            if fault == PowerCut {
                scenario.fault(fault);
            }
            reader_goes_on(scenario, reader);
        })
    };
    fn end(scenario: &mut Scenario, _: usize) {
        scenario.read_afresh("ash", Follow, &[Zero]);
    }
    let flush_and_read = |scenario: &mut Scenario, reader| {
        scenario.flush(reader);
        scenario.read(reader, &[Zero]);
    };
    let read = |scenario: &mut Scenario, reader| scenario.read(reader, &[Zero]);
    let write_later = |scenario: &mut Scenario, reader| {
        end(scenario, reader);
        scenario.write(reader, 1, Stamp(2));
    };
    assert_eq!(lose(FailingSyncs, end), []);
    assert_eq!(lose(FailingSyncs, flush_and_read), [HiddenLoss]);
    assert_eq!(lose(FailingSyncs, read), [Diverged]);
    assert_eq!(lose(FailingSyncs, write_later), [Diverged]);
    assert_eq!(lose(PowerCut, end), []);
    assert_eq!(lose(PowerCut, flush_and_read), [HiddenLoss]);
}

#[test]
fn a_guest_may_wait_long_only_for_its_own_host_the_owner_the_network_or_the_registry() {
    let wait = |seconds, kind, node: &str| {
        breaches(|scenario| {
            let calm = scenario.tick();
            scenario.history.calms.push(calm);
            scenario
                .history
                .registry_hosts
                .insert("controller-0".into());
            scenario.fault(kind);
            scenario.history.faults[0].node = Some(node.into());
            scenario.write(0, 0, Stamp(1)).span.end += seconds * SECOND;
            scenario.now += seconds * SECOND;
            scenario.show(1, "ash", 0.0);
        })
    };
    assert_eq!(wait(9, Pause, "cedar"), []);
    assert_eq!(wait(11, Pause, "cedar"), [GuestStalled]);
    assert_eq!(wait(11, ClockJump, "ash"), [GuestStalled]);
    assert_eq!(wait(11, Partition, "cedar"), []);
    for needed in ["ash", "birch", "controller-0"] {
        assert_eq!(wait(11, Pause, needed), []);
    }
}
