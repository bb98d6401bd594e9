//! What `DiskRecord::settle` decides, by example. `roll_call_model` searches for the cases that
//! nobody has thought of.

mod common;

use std::cell::Cell;

use common::{ASH, ASH_AGAIN, BIRCH, CEDAR, FIRST, SIZE_BYTES, add_standby, location, start_move};
use tidewater_ownership::Attendance::{Answered, Silent, Waived};
use tidewater_ownership::{
    Answer, AttachMode, AttachmentNumber, Attendance, Change, CopyId, Difference, DiskRecord,
    DurableEpochs, Epoch, Event, HostName, KeepReason, Mode, Obstacle, OwnershipMachine, Position,
    Process, Refusal, Role, RollCall, RunId, Sequence, Settlement, Validity, Wait,
};

/// The generation in which the records are made, and the one after a cold start.
const WARM: u64 = 0;
const COLD: u64 = 1;

fn at(epoch: u64, sequence: u64) -> Position {
    Position {
        epoch: Epoch(epoch),
        sequence: Sequence(sequence),
    }
}

fn host(copy: CopyId) -> HostName {
    location(copy).host
}

/// Returns the record of a disk that ash owned at epoch 1, after these changes.
fn record_after(changes: &[Change]) -> DiskRecord {
    let claim = Change::Claim {
        copy: ASH,
        from: Epoch(0),
        lost_writes: false,
        size_bytes: SIZE_BYTES,
    };
    let apply = |record: DiskRecord, change| record.apply(change, 0).unwrap().record;
    let changes = [&claim].into_iter().chain(changes);
    changes.fold(common::uninitialized_disk(), apply)
}

fn with_standby_in_sync() -> DiskRecord {
    let mark = Change::MarkInSync {
        copy: ASH,
        standby: BIRCH,
        from: at(1, 0),
    };
    record_after(&[add_standby(BIRCH, Mode::Sync), mark])
}

fn replica(copy: CopyId, position: Position) -> Answer {
    Answer {
        location: location(copy),
        epochs: DurableEpochs::default(),
        position,
        furthest: position,
        doubt: None,
        is_serving: false,
        has_point: true,
        has_proof: false,
        may_predate_registry: true,
        may_be_incomplete: false,
        notes: Default::default(),
        kept: None,
        no_loss_since: None,
        size_bytes: SIZE_BYTES,
        attachments: Default::default(),
    }
}

fn owner(copy: CopyId, position: Position) -> Answer {
    let mut answer = replica(copy, position);
    (answer.epochs.won, answer.epochs.asked) = (position.epoch, position.epoch);
    (answer.is_serving, answer.has_proof, answer.has_point) = (true, true, false);
    answer
}

fn rebooted(mut answer: Answer) -> Answer {
    (answer.doubt, answer.is_serving) = (Some(7), false);
    answer
}

fn stale(mut answer: Answer) -> Answer {
    (answer.epochs.validity, answer.is_serving) = (Validity::Stale, false);
    answer
}

/// Holds a roll call in which the hosts without an answer have the attendance `others`.
fn hold<T>(
    generation: u64,
    answers: &[Answer],
    others: Attendance,
    decide: impl FnOnce(&RollCall) -> T,
) -> T {
    let has_answer = |host: &HostName| answers.iter().any(|at| at.location.host == *host);
    thread_local! {
        static LAST_ID: Cell<u64> = const { Cell::new(100) };
    }
    decide(&RollCall {
        generation,
        answers,
        unreadable: &[],
        attendance: &|host| if has_answer(host) { Answered } else { others },
        everyone: others,
        high_water_mark: Position::default(),
        is_move_forgotten: false,
        is_being_created: false,
        deletion: None,
        new_copy_id: &|| CopyId(LAST_ID.replace(LAST_ID.get() + 1)),
        now: 0,
    })
}

fn settle(
    record: &DiskRecord,
    generation: u64,
    answers: &[Answer],
    others: Attendance,
) -> Settlement {
    hold(generation, answers, others, |call| record.settle(call))
}

#[test]
fn an_owner_that_distrusts_its_image_waits_although_nobody_remembers_its_writes() {
    let mut restored = rebooted(owner(ASH, at(1, 0)));
    for (known, wait) in [(0, None), (5, Some(Obstacle::Behind(host(ASH))))] {
        restored.furthest = at(1, known);
        for generation in [WARM, COLD] {
            let answers = [restored.clone()];
            let settled = settle(&record_after(&[]), generation, &answers, Answered);
            assert_eq!(settled.wait, wait.clone().map(Wait::Operator));
        }
    }
}

#[test]
fn a_cold_start_waits_only_for_the_owner_if_that_has_not_rebooted() {
    let record = record_after(&[]);
    let settled = settle(&record, COLD, &[owner(ASH, at(1, 5))], Silent);
    assert_eq!(settled.record.unwrap().generation, COLD);

    let settled = settle(&record, COLD, &[rebooted(owner(ASH, at(1, 5)))], Silent);
    assert_eq!(
        (settled.record, settled.wait),
        (None, Some(Wait::EveryHost))
    );
}

#[test]
fn an_owner_that_has_rebooted_waits_for_its_standby_and_is_approved_once() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let answers = [rebooted(owner(ASH, at(1, 5))), replica(BIRCH, at(1, 5))];
    let wait = settle(&record, WARM, &answers[..1], Silent).wait;
    assert_eq!(wait, Some(Wait::Replicas(vec![host(BIRCH)])));

    let approved = settle(&record, WARM, &answers, Silent).record.unwrap();
    assert!(approved.approves_owner(Some(7)));
    assert!(!approved.approves_owner(Some(8)), "it has rebooted again");
}

#[test]
fn an_owner_that_is_behind_is_rebuilt_only_from_a_standby_that_is_not_in_doubt() {
    let record = with_standby_in_sync();
    let (old, standby) = (rebooted(owner(ASH, at(1, 5))), replica(BIRCH, at(1, 9)));
    let settled = settle(&record, WARM, &[old.clone(), standby.clone()], Silent);
    assert!(settled.record.unwrap().rebuilding.is_some());

    let settled = settle(&record, WARM, &[old, rebooted(standby)], Silent);
    let obstacle = Obstacle::StandbyInDoubt(host(BIRCH));
    assert_eq!(settled.wait, Some(Wait::Operator(obstacle)));
}

#[test]
fn a_standby_that_differs_replaces_its_owner_only_if_an_operator_says_so() {
    let verified = Change::Verified {
        equal: Vec::new(),
        found: vec![Difference {
            replica: location(BIRCH),
            owner: host(ASH),
            repaired_in: None,
        }],
    };
    let answers = [rebooted(owner(ASH, at(1, 5))), replica(BIRCH, at(1, 9))];
    let settled = settle(&with_standby_in_sync(), WARM, &answers, Silent);
    let record = settled.record.unwrap().apply(&verified, 0).unwrap().record;
    assert_eq!(record.rebuilding, None, "the rebuild goes on");

    let wait = settle(&record, WARM, &answers, Silent).wait;
    assert_eq!(wait, Some(Wait::Operator(Obstacle::Behind(host(ASH)))));
    let forced = hold(WARM, &answers, Silent, |call| {
        record.force_start(&answers[1], call)
    });
    assert!(forced.keep_reason(ASH).is_some() && !forced.differs(BIRCH));
}

#[test]
fn a_restored_record_catches_up_and_never_goes_back() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let answers = [stale(owner(ASH, at(1, 5))), owner(BIRCH, at(5, 9))];
    let record = settle(&record, COLD, &answers, Silent).record.unwrap();
    assert_eq!(
        (record.epoch, &record.owner, &record.moving),
        (Epoch(5), &location(BIRCH), &None)
    );
    assert_eq!(record.role(ASH), Some(Role::Retired));

    let answers = [owner(ASH, at(4, 5)), owner(BIRCH, at(5, 9))];
    let record = settle(&record, COLD + 1, &answers, Answered)
        .record
        .unwrap();
    assert_eq!((record.epoch, &record.owner), (Epoch(5), &location(BIRCH)));
    assert_eq!(record.keep_reason(ASH), Some(KeepReason::Diverged));
}

#[test]
fn a_host_without_proof_cannot_take_the_disk() {
    let mut liar = owner(CEDAR, at(9, 0));
    liar.has_proof = false;
    let answers = [rebooted(owner(ASH, at(1, 5))), liar];
    let settled = settle(&record_after(&[]), COLD, &answers, Answered);
    let wait = Wait::Operator(Obstacle::Unproven(host(CEDAR)));
    assert_eq!((settled.record, settled.wait), (None, Some(wait)));
}

#[test]
fn a_waived_standby_that_turns_up_ahead_is_kept() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let old = rebooted(owner(ASH, at(1, 5)));
    let record = settle(&record, WARM, std::slice::from_ref(&old), Waived);
    let record = record.record.unwrap();
    assert!(record.overlooks(BIRCH, Epoch(0), at(1, 9), None));
    assert!(!record.overlooks(BIRCH, Epoch(0), at(1, 5), None));

    let settled = settle(&record, WARM, &[old, replica(BIRCH, at(1, 9))], Answered);
    let kept = settled.record.unwrap().keep_reason(BIRCH);
    assert_eq!(kept, Some(KeepReason::AheadOfOwner));
}

#[test]
fn an_owner_stays_behind_after_the_copy_that_showed_it_has_been_kept() {
    // Birch won the disk and began to move it to cedar. Then birch and the registry went back.
    let mut source = owner(ASH, at(1, 5));
    (source.is_serving, source.epochs.asked) = (false, Epoch(2));
    source.notes.replicas.push(location(BIRCH));
    let mut witness = replica(CEDAR, at(2, 9));
    witness.has_point = false;
    let answers = [source, rebooted(replica(BIRCH, at(1, 5))), witness];
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let record = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!(record.keep_reason(CEDAR), Some(KeepReason::AheadOfOwner));

    let behind = Wait::Operator(Obstacle::Behind(host(ASH)));
    assert_eq!(settle(&record, COLD, &answers, Answered).wait, Some(behind));
}

#[test]
fn an_operator_can_start_the_destination_of_a_handoff_that_the_registry_has_lost() {
    let mut destination = replica(BIRCH, at(1, 5));
    (destination.has_point, destination.epochs.asked) = (false, Epoch(2));
    let answers = [stale(owner(ASH, at(1, 5))), destination];
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let record = settle(&record, COLD, &answers, Answered).record.unwrap();
    let started = hold(COLD, &answers, Answered, |call| {
        record.force_start(record.candidates(call)[0], call)
    });
    assert_eq!(started.owner, location(BIRCH));
    assert_eq!(started.kept_copies().count(), 0);
}

#[test]
fn the_owner_remembers_a_waiver_that_the_registry_has_forgotten() {
    let backup = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let waived = settle(&backup, WARM, &[rebooted(owner(ASH, at(1, 5)))], Waived);
    let mut serving = owner(ASH, at(3, 5));
    serving.notes.gaps = waived.record.unwrap().gaps.overruled();
    let restored = settle(&backup, COLD, &[serving], Silent).record.unwrap();
    assert!(restored.overlooks(BIRCH, Epoch(0), at(1, 9), None));
}

#[test]
fn a_forced_start_skips_the_epochs_of_one_that_the_registry_has_forgotten() {
    let record = record_after(&[]);
    let answers = [rebooted(owner(ASH, at(1, 5)))];
    let [first, second] = [5_000, 9_000].map(|generation| {
        let settled = settle(&record, generation, &answers, Waived);
        settled.record.unwrap().epoch
    });
    assert_eq!((first, second), (Epoch(5_000), Epoch(9_000)));
}

#[test]
fn a_host_without_proof_gets_a_lost_owners_disk_only_after_every_host_has_answered() {
    let mut liar = owner(CEDAR, at(9, 0));
    liar.has_proof = false;
    let mut answers = vec![stale(owner(ASH, at(1, 5))), liar];
    let settled = settle(&record_after(&[]), COLD, &answers, Silent);
    assert_eq!(
        (settled.record, settled.wait),
        (None, Some(Wait::EveryHost))
    );

    answers.push(rebooted(owner(BIRCH, at(2, 9))));
    let settled = settle(&record_after(&[]), COLD, &answers, Answered);
    let wait = Wait::Operator(Obstacle::Unproven(host(CEDAR)));
    assert_eq!((settled.record, settled.wait), (None, Some(wait)));
}

#[test]
fn a_standby_cannot_change_the_record_of_an_owner_that_is_not_in_doubt() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let mut liar = replica(BIRCH, at(1, 5));
    liar.size_bytes *= 2;
    let settled = settle(&record, COLD, &[owner(ASH, at(1, 5)), liar], Answered);
    assert_eq!(settled.record.unwrap().size_bytes, SIZE_BYTES);
}

#[test]
fn an_owner_that_returns_late_does_not_wait_for_a_standby_that_was_removed_long_ago() {
    let mut late = rebooted(owner(ASH, at(1, 5)));
    late.notes.replicas.push(location(BIRCH));
    late.notes.in_sync = Some((BIRCH, Epoch(1)));
    let provisional = settle(&record_after(&[]), COLD, &[], Waived).record;
    let settled = settle(&provisional.unwrap(), COLD, &[late], Answered);
    assert_eq!(settled.wait, None);
    assert!(settled.record.unwrap().approves_owner(Some(7)));
}

#[test]
fn a_move_outlasts_a_cold_start_at_which_its_source_cannot_be_opened() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let settled = hold(COLD, &[], Answered, |call| {
        let unreadable = &[location(ASH)];
        record.settle(&RollCall {
            unreadable,
            ..*call
        })
    });
    let wait = Wait::Operator(Obstacle::Unreadable(host(ASH)));
    assert_eq!((settled.record, settled.wait), (None, Some(wait)));
}

#[test]
fn an_owner_that_cannot_be_opened_is_not_called_lost() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let mut answers = [replica(BIRCH, at(1, 5))];
    answers[0].has_point = true;
    let wait = |unreadable: &[_]| {
        hold(WARM, &answers, Answered, |call| {
            let call = RollCall {
                unreadable,
                ..*call
            };
            record.settle(&call).wait
        })
    };
    assert_eq!(wait(&[]), Some(Wait::Operator(Obstacle::OwnerLost)));
    let obstacle = Obstacle::Unreadable(host(ASH));
    assert_eq!(wait(&[location(ASH)]), Some(Wait::Operator(obstacle)));
}

#[test]
fn a_move_whose_source_is_lost_is_forgotten_only_if_it_may_have_ended() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let destination = [replica(BIRCH, at(1, 5))];
    let winner = [owner(BIRCH, at(2, 5))];
    let after = |answers, others| settle(&record, COLD, answers, others).record.unwrap();
    assert_eq!(after(&destination, Answered).moving, record.moving);
    // A source that is only waived may have seen the move aborted.
    assert_eq!(after(&destination, Waived).moving, None);
    assert_eq!(after(&[], Waived).moving, None);
    // A destination that has won an epoch shows that the move has ended.
    assert_eq!(after(&winner, Answered).moving, None);
    assert_eq!(after(&winner, Waived).moving, None);
}

#[test]
fn an_epoch_that_a_forgotten_moves_destination_may_have_won_is_skipped() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let mut source = owner(ASH, at(1, 5));
    source.notes.seen.version = record.version + 1;
    source.notes.replicas.push(location(BIRCH));
    let mut destination = replica(BIRCH, at(1, 5));
    destination.epochs.asked = Epoch(2);
    let settled = settle(&record, COLD, &[rebooted(source), destination], Answered);
    let record = settled.record.unwrap();
    assert_eq!((record.epoch, &record.owner), (Epoch(3), &location(ASH)));
    assert!(record.approves_owner(Some(7)));
}

#[test]
fn an_unlisted_copy_that_cannot_be_opened_is_waited_for_only_after_a_cold_start() {
    let answers = [rebooted(owner(ASH, at(1, 5)))];
    let wait = |generation| {
        hold(generation, &answers, Answered, |call| {
            let unreadable = &[location(CEDAR)];
            let call = RollCall {
                unreadable,
                ..*call
            };
            record_after(&[]).settle(&call).wait
        })
    };
    assert_eq!(wait(WARM), None);
    let obstacle = Obstacle::Unreadable(host(CEDAR));
    assert_eq!(wait(COLD), Some(Wait::Operator(obstacle)));
}

#[test]
fn a_destination_that_has_rebooted_does_not_show_that_its_move_is_unfinished() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let answers = [rebooted(replica(BIRCH, at(1, 5)))];
    let settled = settle(&record, COLD, &answers, Waived).record.unwrap();
    assert_eq!(settled.moving, None);
}

#[test]
fn a_move_whose_source_is_gone_after_a_cold_start_is_forgotten() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    for answers in [vec![], vec![rebooted(replica(BIRCH, at(1, 5)))]] {
        let settled = settle(&record, COLD, &answers, Answered).record.unwrap();
        assert_eq!(settled.moving, None);
        let may_have_missed = |call: &RollCall| record.may_have_missed_ending(call);
        assert!(hold(COLD, &answers, Answered, may_have_missed));
        assert!(!hold(WARM, &answers, Answered, may_have_missed));
    }
}

#[test]
fn a_forced_start_reuses_no_epoch_that_is_ahead_of_the_generation() {
    const GENERATION: u64 = 1_800_000_000_000;
    let record = record_after(&[]);
    let answers = [
        replica(BIRCH, at(GENERATION + 7, 5)),
        replica(CEDAR, at(u64::MAX, 0)),
    ];
    let started = hold(GENERATION, &answers, Answered, |call| {
        record.force_start(&answers[0], call)
    });
    assert!((GENERATION + 8..2 * GENERATION).contains(&started.epoch.0));
}

#[test]
fn a_forced_start_ends_the_write_session_if_a_replica_may_have_had_the_disk() {
    let record = with_standby_in_sync();
    let mut chosen = owner(ASH, at(1, 5));
    chosen.notes.replicas.push(location(BIRCH));
    chosen.notes.in_sync = Some((BIRCH, Epoch(1)));
    let ends_session = |answers: &[Answer], others| {
        let started = hold(COLD, answers, others, |call| {
            record.force_start(&answers[0], call)
        });
        started.has_session_ended(record.write_session())
    };
    let answers = [chosen, replica(BIRCH, at(1, 5))];
    let wait = settle(&record, COLD, &answers[..1], Answered).wait;
    let obstacle = Obstacle::SuccessorGone(host(BIRCH));
    assert_eq!(wait, Some(Wait::Operator(obstacle)));
    assert!(ends_session(&answers[..1], Answered));
    assert!(ends_session(&answers[..1], Waived));
    assert!(!ends_session(&answers, Answered));
}

#[test]
fn a_restored_record_adopts_an_attachment_that_only_its_standby_has_stored() {
    let attach = |copy| Change::Attach(host(copy), AttachMode::Force);
    let standby = || add_standby(CEDAR, Mode::Sync);
    let record = record_after(&[standby(), attach(BIRCH)]);
    let later = record_after(&[standby(), attach(BIRCH), attach(CEDAR)]).attachments;
    let mut answers = [owner(ASH, at(1, 5)), replica(CEDAR, at(1, 5))];
    answers[0].attachments = record.attachments.clone();
    answers[1].attachments = later.clone();
    let settled = settle(&record, COLD, &answers, Answered).record;
    assert_eq!(settled.unwrap().attachments, later);
}

#[test]
fn a_silent_standby_is_overruled_only_by_an_owner_that_has_answered_and_is_in_no_doubt() {
    let record = record_after(&[add_standby(CEDAR, Mode::Sync)]);
    let (sure, standby) = (owner(ASH, at(1, 5)), replica(CEDAR, at(1, 5)));
    let overruled = |record: &DiskRecord, answers: &[Answer]| {
        let settled = settle(record, COLD, answers, Waived).record.unwrap();
        settled.overruled_standby
    };
    assert_eq!(overruled(&record, &[owner(ASH, at(1, 5))]), Some(CEDAR));

    // The registry has gone back again, so the standby may be the last witness of a later fence.
    let record = DiskRecord {
        overruled_standby: Some(CEDAR),
        ..record
    };
    assert_eq!(overruled(&record, &[sure.clone(), standby.clone()]), None);
    assert_eq!(overruled(&record, &[rebooted(sure)]), None);
    assert_eq!(overruled(&record, &[standby]), None);
}

#[test]
fn a_record_that_is_in_no_doubt_adopts_the_fences_of_its_owner() {
    let attach = |copy| Change::Attach(host(copy), AttachMode::Force);
    let record = record_after(&[attach(BIRCH)]);
    let later = record_after(&[attach(BIRCH), attach(CEDAR)]).attachments;
    let mut answers = [owner(ASH, at(1, 5)), replica(CEDAR, at(1, 5))];
    answers[1].attachments = later.clone();
    let settled = settle(&record, WARM, &answers, Answered).record;
    assert_eq!(settled.unwrap().attachments, record.attachments);
    answers[0].attachments = later.clone();
    let settled = settle(&record, WARM, &answers, Answered).record;
    assert_eq!(settled.unwrap().attachments, later);
}

#[test]
fn a_record_without_an_epoch_gets_one_before_it_becomes_provisional() {
    // The disk was created and moved after the backup, and its owner is waived.
    let answers = [stale(owner(ASH, at(1, 5)))];
    let mut record = common::uninitialized_disk();
    while let Some(next) = settle(&record, COLD, &answers, Waived).record {
        assert!(next.is_written_off(), "{next:?}");
        assert!(next.epoch > Epoch::UNINITIALIZED, "{next:?}");
        record = next;
    }
    assert_eq!(record.generation, COLD);

    let answers = [answers[0].clone(), owner(BIRCH, at(2, 9))];
    let record = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!((record.epoch, record.owner), (Epoch(2), location(BIRCH)));
}

#[test]
fn a_record_without_an_epoch_stands_only_if_its_host_shows_that_the_creation_is_unfinished() {
    let record = common::uninitialized_disk();
    let settled = |answers: &[Answer], is_being_created| {
        let settled = hold(COLD, answers, Answered, |call| {
            record.settle(&RollCall {
                is_being_created,
                ..*call
            })
        });
        settled.record.unwrap()
    };
    assert!(settled(&[], false).is_written_off());
    assert_eq!(settled(&[], true).epoch, Epoch::UNINITIALIZED);
    let unclaimed = [replica(ASH, Position::default())];
    assert_eq!(settled(&unclaimed, false).epoch, Epoch::UNINITIALIZED);
}

#[test]
fn a_forgotten_standby_is_kept_after_a_failover_under_a_provisional_record() {
    let heard = [replica(BIRCH, at(1, 5))];
    let settled = settle(&with_standby_in_sync(), COLD, &heard, Waived);
    let promotion = common::promote(FIRST, BIRCH);
    let mut record = settled.record.unwrap().apply(&promotion, 0).unwrap().record;
    record.reached = at(1, 5);
    let failover = Change::Failover {
        copy: BIRCH,
        from: Epoch(1),
        id: FIRST,
        lost_writes: false,
    };
    let record = record.apply(&failover, 0).unwrap().record;

    // The former owner may have gone on in the same epoch, or in one that is now used again.
    for (held, is_kept) in [(at(1, 5), false), (at(1, 6), true), (at(2, 6), true)] {
        let answers = [owner(BIRCH, at(2, 9)), replica(CEDAR, held)];
        let next = settle(&record, COLD, &answers, Silent).record.unwrap();
        assert_eq!(next.keep_reason(CEDAR).is_some(), is_kept, "{held}");
    }
}

#[test]
fn a_record_without_an_epoch_waits_for_every_host_if_its_owner_has_rebooted() {
    let answers = [rebooted(owner(ASH, at(1, 5)))];
    let settled = settle(&common::uninitialized_disk(), COLD, &answers, Silent);
    assert_eq!(
        (settled.record, settled.wait),
        (None, Some(Wait::EveryHost))
    );
}

fn unproven_owner(copy: CopyId, position: Position) -> Answer {
    Answer {
        has_proof: false,
        ..owner(copy, position)
    }
}

#[test]
fn a_host_without_proof_gets_no_disk_that_the_registry_has_made() {
    let answers = [unproven_owner(CEDAR, at(9, 0))];
    let mut written_off = common::uninitialized_disk();
    written_off.mark_owner_unknown();
    let lost = with_standby_in_sync();
    for record in [common::uninitialized_disk(), lost, written_off] {
        let settled = settle(&record, COLD, &answers, Answered);
        let owner = &settled.record.as_ref().unwrap_or(&record).owner;
        assert_eq!(owner.host, host(ASH));
        let wait = Wait::Operator(Obstacle::Unproven(host(CEDAR)));
        assert_eq!(settled.wait, Some(wait));
    }
}

#[test]
fn only_a_host_from_before_the_registry_needs_no_proof_for_a_disk_that_the_registry_lacks() {
    let mut record = common::uninitialized_disk();
    record.size_bytes = 0;
    record.mark_owner_unknown();
    let mut answers = [unproven_owner(CEDAR, at(9, 0))];
    let settled = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!(settled.owner, location(CEDAR));

    answers[0].may_predate_registry = false;
    let wait = Wait::Operator(Obstacle::Unproven(host(CEDAR)));
    assert_eq!(settle(&record, COLD, &answers, Answered).wait, Some(wait));
}

#[test]
fn a_lost_registry_does_not_order_two_forced_starts_by_their_clocks() {
    let mut lost = common::uninitialized_disk();
    lost.size_bytes = 0;
    lost.mark_owner_unknown();
    let start = |record: &DiskRecord, copy, clock| {
        let answers = [replica(copy, at(1, 5))];
        let started = hold(clock, &answers, Answered, |call| {
            record.force_start(&answers[0], call)
        });
        let mut answer = unproven_owner(copy, at(started.epoch.next().0, 9));
        answer.notes.gaps = started.gaps.clone();
        (started, answer)
    };
    let (remembering, ash) = start(&lost, ASH, 1_800_000_000_000);
    for record in [&lost, &remembering] {
        let answers = [ash.clone(), start(record, BIRCH, 1_700_000_000_000).1];
        let wait = settle(&lost, COLD, &answers, Answered).wait;
        assert!(matches!(wait, Some(Wait::Operator(_))), "{wait:?}");
    }
    let forced = Wait::Operator(Obstacle::Forced(host(ASH)));
    assert_eq!(settle(&lost, COLD, &[ash], Answered).wait, Some(forced));
}

#[test]
fn a_stranger_cannot_take_the_id_of_a_copy_that_a_move_has_yet_to_make() {
    let mut record = record_after(&[start_move(FIRST, BIRCH)]);
    let job = record.moving.as_mut().unwrap();
    job.admitted = false;
    for copy in [job.successor, job.to.copy] {
        let mut stranger = replica(CEDAR, at(0, 0));
        stranger.location.copy = copy;
        let answers = [owner(ASH, at(1, 5)), stranger];
        assert_eq!(settle(&record, WARM, &answers, Answered).record, None);
    }
}

#[test]
fn a_stranger_cannot_have_the_move_of_a_sound_owner_forgotten() {
    let record = record_after(&[start_move(FIRST, BIRCH)]);
    let mut stranger = replica(CEDAR, at(7, 0));
    stranger.notes.seen.generation = u64::MAX;
    let answers = [owner(ASH, at(1, 5)), replica(BIRCH, at(1, 5)), stranger];
    let settled = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!(settled.moving, record.moving);
    // That roll call has listed the stranger's copy, which gives it no more weight.
    let settled = settle(&settled, COLD + 1, &answers, Answered).record;
    assert_eq!(settled.unwrap().moving, record.moving);
}

#[test]
fn a_queued_move_does_not_go_to_a_copy_that_a_roll_call_has_retired() {
    let queued = tidewater_ownership::Move {
        admitted: false,
        ..common::job(FIRST, BIRCH)
    };
    let record = record_after(&[Change::StartMove(queued)]);
    let answers = [owner(ASH, at(1, 5)), replica(BIRCH, at(0, 0))];
    let settled = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!(settled.role(BIRCH), Some(Role::Retired));
    let destination = settled.moving.unwrap().to;
    assert_eq!(destination.host, host(BIRCH));
    assert_ne!(destination.copy, BIRCH);
}

#[test]
fn an_owner_that_has_not_seen_a_move_end_waits_for_its_destination() {
    let record = record_after(&[start_move(FIRST, BIRCH), Change::Abort(FIRST)]);
    let mut answers = [rebooted(owner(ASH, at(1, 5)))];
    let wait = settle(&record, WARM, &answers, Silent).wait;
    assert_eq!(wait, Some(Wait::Replicas(vec![host(BIRCH)])));

    answers[0].notes.seen = record.mark();
    assert_eq!(settle(&record, WARM, &answers, Silent).wait, None);
}

#[test]
fn displacing_an_owner_that_has_served_by_itself_ends_the_write_session() {
    let record = with_standby_in_sync();
    let mut claimant = owner(BIRCH, at(3, 9));
    claimant.no_loss_since = Some(record.no_loss_since);
    let ends_session = |old: &Answer| {
        let settled = settle(&record, COLD, &[old.clone(), claimant.clone()], Answered);
        (settled.record.unwrap()).has_session_ended(record.write_session())
    };
    let mut old = owner(ASH, at(1, 5));
    assert!(ends_session(&old));
    // An owner whose guests wait for the claimant has acknowledged nothing that the claimant lacks.
    old.notes.replicas.push(location(BIRCH));
    old.notes.in_sync = Some((BIRCH, Epoch(1)));
    assert!(!ends_session(&old));
}

#[test]
fn a_standby_that_is_larger_than_its_disk_starts_over() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let mut grown = replica(BIRCH, at(1, 5));
    grown.size_bytes *= 2;
    let settled = settle(&record, COLD, &[owner(ASH, at(1, 5)), grown], Answered);
    let record = settled.record.unwrap();
    assert_eq!(record.role(BIRCH), Some(Role::Retired));
    assert_eq!(record.standby.unwrap().location.host, host(BIRCH));
}

#[test]
fn a_destination_that_was_only_prepared_for_a_handoff_is_no_candidate() {
    let record = record_after(&[add_standby(CEDAR, Mode::Async), start_move(FIRST, BIRCH)]);
    let mut destination = replica(BIRCH, at(1, 9));
    (destination.has_point, destination.may_be_incomplete) = (false, true);
    destination.epochs.asked = Epoch(2);
    let answers = [destination, replica(CEDAR, at(1, 5))];
    let candidates = hold(WARM, &answers, Answered, |call| {
        Vec::from_iter(record.candidates(call).iter().map(|it| it.location.copy))
    });
    assert_eq!(candidates, [CEDAR]);
}

#[test]
fn displacing_a_silent_owner_that_was_confirmed_without_the_claimant_ends_the_write_session() {
    let restored = record_after(&[]);
    let mut claimant = owner(BIRCH, at(3, 9));
    claimant.no_loss_since = Some(restored.no_loss_since);
    let ends_session = |record: &DiskRecord| {
        let settled = settle(record, COLD + 1, std::slice::from_ref(&claimant), Silent);
        let settled = settled.record.unwrap();
        assert_eq!(settled.owner, location(BIRCH));
        settled.has_session_ended(record.write_session())
    };
    assert!(!ends_session(&restored));
    let confirmed = settle(&restored, COLD, &[owner(ASH, at(1, 5))], Answered);
    assert!(ends_session(&confirmed.record.unwrap()));
}

#[test]
fn a_stranger_cannot_hide_a_silent_owner_by_using_the_id_of_its_copy() {
    let true_owner = owner(BIRCH, at(2, 9));
    let mut stranger = stale(replica(CEDAR, at(0, 0)));
    stranger.location.copy = BIRCH;
    let returns_after = |old: Answer| {
        let mut answers = vec![old, stranger.clone()];
        let record = settle(&record_after(&[]), COLD, &answers, Waived).record;
        let mut record = record.unwrap();
        assert_eq!(record.role(BIRCH), Some(Role::Retired));
        answers.push(true_owner.clone());
        while let Some(next) = settle(&record, COLD, &answers, Answered).record {
            assert!(next.version < 100, "{next:?}");
            record = next;
        }
        record
    };
    let record = returns_after(stale(owner(ASH, at(1, 5))));
    assert_eq!(record.owner, location(BIRCH));

    // If the disk has gone on without the true owner, that copy is kept.
    let record = returns_after(rebooted(owner(ASH, at(1, 5))));
    let retired = record.retired_copy(BIRCH).unwrap();
    assert_eq!(retired.location, location(BIRCH));
    assert!(retired.kept.is_some());
}

#[test]
fn a_promotion_does_not_name_a_copy_that_a_roll_call_has_retired_as_its_new_standby() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async), start_move(FIRST, BIRCH)]);
    let successor = record.moving.as_ref().unwrap().successor;
    let mut found = replica(ASH, at(0, 0));
    found.location.copy = successor;
    let answers = [owner(ASH, at(1, 5)), replica(BIRCH, at(1, 5)), found];
    let settled = settle(&record, COLD, &answers, Answered).record.unwrap();
    assert_eq!(settled.role(successor), Some(Role::Retired));
    let commit = Change::Commit {
        copy: BIRCH,
        from: Epoch(1),
        id: FIRST,
        move_stats: Default::default(),
    };
    settled.apply(&commit, 0).unwrap();
}

#[test]
fn a_copy_from_before_the_owners_time_does_not_prevent_a_rebuild() {
    let mut record = with_standby_in_sync();
    (record.epoch, record.owner_since) = (Epoch(3), Epoch(3));
    let old = rebooted(owner(ASH_AGAIN, at(1, 5)));
    let answers = [old, replica(BIRCH, at(3, 9))];
    let settled = settle(&record, COLD, &answers, Answered);
    assert_eq!(settled.wait, None);
    assert!(settled.record.unwrap().rebuilding.is_some());
}

#[test]
fn a_new_owner_without_its_proof_is_believed_if_its_source_can_have_had_no_other_successor() {
    let mut source = stale(owner(ASH, at(1, 5)));
    (source.epochs.asked, source.notes.replicas) = (Epoch(2), vec![location(BIRCH)]);
    let owner_after = |source: &Answer, claimant, others| {
        let mut claimant = owner(claimant, at(2, 5));
        claimant.has_proof = false;
        let settled = settle(
            &record_after(&[]),
            COLD,
            &[source.clone(), claimant],
            others,
        );
        settled.record.map(|record| record.owner.copy)
    };
    assert_eq!(owner_after(&source, BIRCH, Answered), Some(BIRCH));
    assert_eq!(owner_after(&source, BIRCH, Waived), None);
    assert_eq!(owner_after(&source, CEDAR, Answered), None);
    source.notes.replicas.push(location(CEDAR));
    assert_eq!(owner_after(&source, BIRCH, Answered), None);
}

#[test]
fn a_standby_that_returns_with_a_fence_which_everyone_else_has_lost_is_seeded_anew() {
    let attach = |copy| Change::Attach(host(copy), AttachMode::Force);
    let record = record_after(&[add_standby(BIRCH, Mode::Async), attach(ASH)]);
    let mut answers = [owner(ASH, at(1, 5)), replica(BIRCH, at(1, 5))];
    answers[1].attachments = record.attachments.clone();
    assert_eq!(settle(&record, WARM, &answers, Answered).record, None);

    answers[1].attachments = record.apply(&attach(CEDAR), 0).unwrap().record.attachments;
    let settled = settle(&record, WARM, &answers, Answered).record.unwrap();
    assert_eq!(settled.attachments, record.attachments);
    assert_eq!(settled.role(BIRCH), Some(Role::Retired));
    assert_eq!(settled.standby.unwrap().location.host, host(BIRCH));
}

#[test]
fn a_promotion_is_forgotten_if_the_owner_that_may_have_seen_it_aborted_is_waived() {
    let promotion = common::promote(FIRST, BIRCH);
    let record = with_standby_in_sync().apply(&promotion, 0).unwrap().record;
    let settled = settle(&record, COLD, &[replica(BIRCH, at(1, 5))], Waived);
    let settled = settled.record.unwrap();
    assert_eq!(settled.moving, None);
    settled
        .apply(&common::promote(common::SECOND, BIRCH), 0)
        .unwrap();
}

fn attach(copy: CopyId, mode: AttachMode) -> Change {
    Change::Attach(host(copy), mode)
}

#[test]
fn a_restored_record_refuses_memory_from_before_a_run_that_it_had_forgotten() {
    let attachment = AttachmentNumber(1);
    let bind = |count| Change::Bind {
        host: host(ASH),
        run: RunId { attachment, count },
        process: Process::Remote,
    };
    let backup = record_after(&[attach(ASH, AttachMode::Exclusive), bind(1)]);
    let saved = backup.run_name(backup.attachments.holder().unwrap().run());
    let resume = Change::Resume(host(CEDAR), saved);
    assert!(backup.apply(&resume, 0).is_ok());
    for forgotten in [bind(2), attach(BIRCH, AttachMode::Force)] {
        let mut answer = owner(ASH, at(1, 5));
        answer.attachments = backup.apply(&forgotten, 0).unwrap().record.attachments;
        let record = settle(&backup, COLD, &[answer], Silent).record.unwrap();
        assert_eq!(record.apply(&resume, 0), Err(Refusal::OutdatedMemory));
    }
}

#[test]
fn a_start_that_may_lose_flushed_writes_fences_every_guest_and_leaves_its_host_attached() {
    let attached = attach(CEDAR, AttachMode::Exclusive);
    let record = record_after(&[add_standby(BIRCH, Mode::Async), attached]);
    let guest = record.attachments.holder().unwrap().number;
    let answers = [rebooted(owner(ASH, at(1, 5))), replica(BIRCH, at(1, 5))];
    let waived = settle(&record, WARM, &answers[..1], Waived).record.unwrap();
    let forced = hold(WARM, &answers[..1], Silent, |call| {
        record.force_start(&answers[0], call)
    });
    for started in [waived, forced] {
        assert!(started.attachments.is_fenced(guest));
        assert!(started.attachments.on(&host(CEDAR)).is_some());
        assert_ne!(started.write_session(), record.write_session());
    }
    let proven = settle(&record, WARM, &answers, Silent).record.unwrap();
    assert_eq!(proven.attachments, record.attachments);
}

#[test]
fn a_lost_async_standby_is_no_obstacle_to_an_owner_whose_claim_was_not_answered() {
    let record = record_after(&[add_standby(BIRCH, Mode::Async)]);
    let mut claimant = owner(ASH, at(1, 5));
    claimant.notes.replicas.push(location(BIRCH));
    let mut machine = OwnershipMachine::new(ASH, SIZE_BYTES, claimant.epochs, false);
    let _ = machine.step(Event::RecordReceived(record.clone()));
    (claimant.is_serving, claimant.epochs) = (false, machine.epochs());
    let wait = |answer: &Answer| settle(&record, COLD, std::slice::from_ref(answer), Answered).wait;
    assert_eq!(wait(&claimant), None);

    // This is what a source stores, which may have handed the disk to that standby.
    claimant.epochs.fence = Epoch(0);
    let gone = Wait::Operator(Obstacle::SuccessorGone(host(BIRCH)));
    assert_eq!(wait(&claimant), Some(gone));
}

#[test]
fn a_forced_start_keeps_a_retired_copy_that_cannot_be_opened() {
    let record = record_after(&[
        add_standby(BIRCH, Mode::Async),
        start_move(FIRST, CEDAR),
        Change::Abort(FIRST),
    ]);
    let answers = [replica(BIRCH, at(1, 5))];
    let forced = hold(WARM, &answers, Answered, |call| {
        let unreadable = &[location(CEDAR)];
        record.force_start(
            &answers[0],
            &RollCall {
                unreadable,
                ..*call
            },
        )
    });
    assert_eq!(forced.keep_reason(CEDAR), Some(KeepReason::AheadOfOwner));
}

#[test]
fn a_creation_that_its_host_shows_to_be_unfinished_outlasts_the_waiver_of_another_host() {
    let record = common::uninitialized_disk();
    let first = Answer {
        has_point: false,
        ..replica(ASH, Position::default())
    };
    let after = |answer| settle(&record, COLD, &[answer], Waived).record.unwrap();
    assert_eq!(after(first.clone()).owner, record.owner);
    assert!(after(rebooted(first)).is_written_off());
}
