//! Corners of one copy's state machine that the model reaches late, or not at all.

use tidewater_ownership::{
    Action, Change, CopyId, CopyLocation, DiskId, DiskRecord, DurableEpochs, Epoch, Event, MoveId,
    Origin, OwnershipMachine, Position, Sequence, Validity,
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
fn swap(mut actions: Vec<Action>) -> Change {
    match actions.pop() {
        Some(Action::CompareAndSwap(change)) => change,
        other => panic!("expected a swap, not {other:?}"),
    }
}

fn answer(change: Change, won: bool, epoch: u64) -> Event {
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
    let memory = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    OwnershipMachine::new(OWNER, 512, memory, lost_writes)
}

fn serving_at_epoch_2() -> OwnershipMachine {
    let mut custody = restarted(false);
    let claim = swap(custody.step(Event::RecordReceived(record(1))));
    let _ = custody.step(answer(claim, true, 2));
    custody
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
    let mut custody = restarted(true);
    let first = swap(custody.step(Event::RecordReceived(record(1))));
    let second = swap(custody.step(answer(first.clone(), false, 2)));
    assert!(admits(&first) && admits(&second));

    let _ = custody.step(answer(second, true, 3));
    assert!(!admits(&swap(custody.step(Event::StandbyLost))));
}

#[test]
fn news_of_a_standby_that_was_dropped_changes_nothing() {
    let mut custody = serving_at_epoch_2();
    let enrol = swap(custody.step(caught_up(2)));
    let claim = swap(custody.step(Event::StandbyLost));
    assert_eq!(custody.step(answer(enrol, true, 2)), []);

    assert_eq!(
        custody.step(answer(claim, true, 3)).last(),
        Some(&Action::Open(Epoch(3)))
    );
    assert_eq!(custody.step(caught_up(2)), []);
}

#[test]
fn a_source_that_gave_up_claims_again_once_a_restored_record_has_caught_up() {
    let mut custody = serving_at_epoch_2();
    let _ = custody.step(Event::StartHandoff);
    let _ = custody.step(Event::Drained);
    let claim = swap(custody.step(Event::HandoffAbandoned));
    assert_eq!(custody.step(answer(claim.clone(), false, 1)), []);

    assert_eq!(swap(custody.step(Event::RecordReceived(record(2)))), claim);
}

#[test]
fn a_rolled_back_standby_that_finds_itself_owner_fences_the_former_owner_for_good() {
    let before_seizing = DurableEpochs {
        asked: Epoch(2),
        fence: Epoch(1),
        ..DurableEpochs::default()
    };
    let actions = OwnershipMachine::new(OWNER, 512, before_seizing, false)
        .step(Event::RecordReceived(record(2)));
    let Action::Persist(memory) = actions[0] else {
        panic!("{actions:?}")
    };
    assert!(!OwnershipMachine::new(OWNER, 512, memory, false).accepts_stream(Epoch(1)));
}

#[test]
fn an_epoch_that_a_copy_never_asked_for_proves_a_rollback() {
    let mut custody = restarted(false);
    assert_eq!(
        custody.step(Event::RecordReceived(record(2)))[0],
        Action::Refuse
    );
    assert_eq!(custody.epochs().validity, Validity::Quarantined);
}

#[test]
fn a_standby_admits_the_writes_that_it_finds_lost_while_it_fences_the_owner() {
    let from = Epoch(1);
    let fenced = Event::OwnerFenced {
        from,
        id: MoveId(1),
        lost_writes: true,
    };
    let mut custody = OwnershipMachine::new(CopyId(2), 512, DurableEpochs::default(), false);
    assert_eq!(custody.step(fenced.clone()), [], "the fence comes first");

    let actions = custody.step(Event::OwnerSilent { from });
    assert!(matches!(
        actions[..],
        [Action::Persist(DurableEpochs {
            fence: Epoch(2),
            ..
        })]
    ));
    assert!(matches!(
        swap(custody.step(fenced)),
        Change::Failover {
            lost_writes: true,
            ..
        }
    ));
}

#[test]
#[should_panic(expected = "a copy's epochs never fall")]
fn durable_epochs_that_have_fallen_fail_an_assertion() {
    DurableEpochs::default().assert_follows(&serving_at_epoch_2().epochs());
}
