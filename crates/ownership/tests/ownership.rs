//! Corners of one copy's state machine that the model reaches late, or not at all.

use tidewater_ownership::{
    Action, Change, CopyId, CopyLocation, DiskId, DiskRecord, DurableEpochs, Epoch, Event, MoveId,
    MoveStats, Origin, OwnershipMachine, Position, Sequence, Validity,
};

const OWNER: CopyId = CopyId(1);

fn record(epoch: u64) -> DiskRecord {
    let owner = CopyLocation {
        host: "ash".parse().expect("a valid name"),
        copy: OWNER,
    };
    let name = "db".parse().expect("a valid name");
    DiskRecord {
        epoch: Epoch(epoch),
        ..DiskRecord::new(DiskId::nil(), name, 512, Origin::Zeroes, owner)
    }
}

#[track_caller]
fn requested_change(mut actions: Vec<Action>) -> Change {
    match actions.pop() {
        Some(Action::CompareAndSwap(change)) => change,
        other => panic!("expected a compare-and-swap, not {other:?}"),
    }
}

fn cas_result(change: Change, won: bool, epoch: u64) -> Event {
    Event::CasResult {
        change,
        won,
        record: record(epoch),
    }
}

fn caught_up(epoch: u64) -> Event {
    Event::StandbyCaughtUp {
        standby: CopyId(2),
        at: Position {
            epoch: Epoch(epoch),
            sequence: Sequence(0),
        },
    }
}

fn restarted(lost_writes: bool) -> OwnershipMachine {
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    OwnershipMachine::new(OWNER, 512, epochs, lost_writes)
}

fn serving_at_epoch_2() -> OwnershipMachine {
    let mut machine = restarted(false);
    let claim = requested_change(machine.step(Event::RecordReceived(record(1))));
    let actions = machine.step(cas_result(claim, true, 2));
    assert_eq!(actions.last(), Some(&Action::Open(Epoch(2))));
    machine
}

#[test]
fn lost_writes_are_admitted_until_a_claim_is_known_to_have_won() {
    let admits = |change: &Change| {
        matches!(
            change,
            Change::Claim {
                lost_writes: true,
                ..
            }
        )
    };
    let mut machine = restarted(true);
    let first = requested_change(machine.step(Event::RecordReceived(record(1))));
    let second = requested_change(machine.step(cas_result(first.clone(), false, 2)));
    assert!(admits(&first) && admits(&second));

    let actions = machine.step(cas_result(second, true, 3));
    assert_eq!(actions.last(), Some(&Action::Open(Epoch(3))));
    assert!(!admits(&requested_change(machine.step(Event::StandbyLost))));
}

#[test]
fn a_late_event_about_a_standby_that_was_dropped_changes_nothing() {
    let mut machine = serving_at_epoch_2();
    let mark_in_sync = requested_change(machine.step(caught_up(2)));
    let claim = requested_change(machine.step(Event::StandbyLost));
    assert_eq!(machine.step(cas_result(mark_in_sync, true, 2)), []);

    assert_eq!(
        machine.step(cas_result(claim, true, 3)).last(),
        Some(&Action::Open(Epoch(3)))
    );
    assert_eq!(machine.step(caught_up(2)), []);
}

#[test]
fn a_source_that_gave_up_claims_again_once_a_restored_record_has_caught_up() {
    let mut machine = serving_at_epoch_2();
    assert_eq!(
        machine.step(Event::StartHandoff).last(),
        Some(&Action::Drain)
    );
    assert_eq!(machine.step(Event::Drained), []);
    let claim = requested_change(machine.step(Event::HandoffAbandoned));
    assert_eq!(machine.step(cas_result(claim.clone(), false, 1)), []);

    assert_eq!(
        requested_change(machine.step(Event::RecordReceived(record(2)))),
        claim
    );
}

#[test]
fn a_rolled_back_standby_that_finds_itself_owner_fences_the_former_owner_for_good() {
    let before_failover = DurableEpochs {
        asked: Epoch(2),
        fence: Epoch(1),
        ..DurableEpochs::default()
    };
    let actions = OwnershipMachine::new(OWNER, 512, before_failover, false)
        .step(Event::RecordReceived(record(2)));
    let [Action::EndInbound, Action::Persist(epochs), ..] = actions[..] else {
        panic!("{actions:?}")
    };
    assert!(!OwnershipMachine::new(OWNER, 512, epochs, false).accepts_stream(Epoch(1)));
}

#[test]
fn an_epoch_that_a_copy_never_asked_for_proves_a_rollback() {
    let mut machine = restarted(false);
    assert_eq!(
        machine.step(Event::RecordReceived(record(2)))[0],
        Action::Refuse
    );
    assert_eq!(machine.epochs().validity, Validity::Quarantined);
}

#[test]
fn a_standby_admits_the_writes_that_it_finds_lost_while_it_fences_the_owner() {
    let from = Epoch(1);
    let fenced = Event::OwnerFenced {
        from,
        id: MoveId(1),
        lost_writes: true,
    };
    let mut machine = OwnershipMachine::new(CopyId(2), 512, DurableEpochs::default(), false);
    assert_eq!(machine.step(fenced.clone()), [], "the fence comes first");

    let actions = machine.step(Event::OwnerSilent { from });
    assert!(matches!(
        actions[..],
        [
            Action::EndInbound,
            Action::Persist(DurableEpochs {
                fence: Epoch(2),
                ..
            })
        ]
    ));
    assert!(matches!(
        requested_change(machine.step(fenced)),
        Change::Failover {
            lost_writes: true,
            ..
        }
    ));
}

#[test]
fn a_replica_that_a_cutover_has_made_whole_claims_without_admitting_an_old_loss() {
    let mut machine = OwnershipMachine::new(OWNER, 512, DurableEpochs::default(), true);
    let commit = requested_change(machine.step(Event::Cutover {
        from: Epoch(1),
        id: MoveId(1),
        move_stats: MoveStats::default(),
    }));
    // An earlier try of the commit was applied, so this one is refused.
    let claim = requested_change(machine.step(cas_result(commit, false, 2)));
    assert!(matches!(
        claim,
        Change::Claim {
            lost_writes: false,
            ..
        }
    ));
}

#[test]
#[should_panic(expected = "a copy's epochs never fall")]
fn durable_epochs_that_have_fallen_fail_an_assertion() {
    DurableEpochs::default().assert_follows(&serving_at_epoch_2().epochs());
}

#[test]
fn a_claim_after_a_restart_is_told_from_a_handoff_however_often_the_owner_restarts() {
    let claim_after_restart = |epochs| {
        let mut machine = OwnershipMachine::new(OWNER, 512, epochs, false);
        let actions = machine.step(Event::RecordReceived(record(2)));
        let stored = actions.iter().find_map(|action| match action {
            Action::Persist(stored) => Some(*stored),
            _ => None,
        });
        assert_eq!(requested_change(actions).target_epoch(), Some(Epoch(3)));
        stored.unwrap_or(epochs)
    };
    let mut machine = serving_at_epoch_2();
    let unanswered = claim_after_restart(machine.epochs());
    assert!(!unanswered.may_have_sent_cutover());
    assert!(!claim_after_restart(unanswered).may_have_sent_cutover());

    let _ = machine.step(Event::StartHandoff);
    assert!(machine.epochs().may_have_sent_cutover());
    assert!(claim_after_restart(machine.epochs()).may_have_sent_cutover());
}
