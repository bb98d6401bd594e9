//! What `DiskRecord::apply` accepts and refuses, one change at a time.

mod common;

use common::{
    ASH, ASH_AGAIN, BIRCH, CEDAR, FIRST, SECOND, SIZE_BYTES, add_standby, job, location, promote,
    start_move, uninitialized_disk,
};
use tidewater_ownership::{
    AttachMode, Change, CopyId, Difference, DiskRecord, Epoch, KeepReason, Mode, Move, MoveId,
    MoveStats, Outcome, Position, Refusal, ReplicaPurpose, ReplicaStage, Role, Sequence,
};

fn claim(copy: CopyId, from: u64, lost_writes: bool) -> Change {
    Change::Claim {
        copy,
        from: Epoch(from),
        lost_writes,
        size_bytes: SIZE_BYTES,
    }
}

fn commit(copy: CopyId, from: u64) -> Change {
    Change::Commit {
        copy,
        from: Epoch(from),
        id: FIRST,
        move_stats: MoveStats::default(),
    }
}

fn fail_over(copy: CopyId, from: u64) -> Change {
    Change::Failover {
        copy,
        from: Epoch(from),
        id: FIRST,
        lost_writes: false,
    }
}

fn mark_in_sync(standby: CopyId, epoch: u64) -> Change {
    Change::MarkInSync {
        copy: ASH,
        standby,
        from: Position {
            epoch: Epoch(epoch),
            sequence: Sequence(7),
        },
    }
}

/// The record of a disk that ash owned at epoch 1, after these changes.
#[track_caller]
fn after(changes: &[Change]) -> DiskRecord {
    let mut record = uninitialized_disk();
    for change in [claim(ASH, 0, false)].iter().chain(changes) {
        record = record
            .apply(change, 0)
            .expect("the change is accepted")
            .record;
    }
    record
}

#[track_caller]
fn refusal(record: &DiskRecord, change: &Change) -> Refusal {
    record.apply(change, 0).expect_err("the change is refused")
}

fn occupied(copy: CopyId) -> Refusal {
    Refusal::Occupied(location(copy).host)
}

#[test]
fn only_the_first_claim_sets_the_size() {
    let sized = |from, size_bytes| Change::Claim {
        copy: ASH,
        from,
        lost_writes: false,
        size_bytes,
    };
    let born = uninitialized_disk()
        .apply(&sized(Epoch::UNINITIALIZED, 512), 0)
        .unwrap()
        .record;
    let restarted = born.apply(&sized(Epoch(1), 4096), 0).unwrap().record;
    assert_eq!(
        (restarted.size_bytes, restarted.epoch, restarted.version),
        (512, Epoch(2), 2)
    );
}

#[test]
fn an_uninitialized_disk_is_not_copied() {
    for change in [start_move(FIRST, BIRCH), add_standby(BIRCH, Mode::Async)] {
        assert_eq!(
            refusal(&uninitialized_disk(), &change),
            Refusal::Uninitialized
        );
    }
}

#[test]
fn lost_writes_are_remembered_through_later_epochs() {
    assert_eq!(
        after(&[claim(ASH, 1, true), claim(ASH, 2, false)]).no_loss_since,
        Epoch(2)
    );
}

#[test]
fn of_a_commit_and_a_claim_exactly_one_wins() {
    let committed = after(&[start_move(FIRST, BIRCH), commit(BIRCH, 1)]);
    assert_eq!(
        (committed.role(BIRCH), committed.role(ASH)),
        (Some(Role::Owner), Some(Role::Retired))
    );
    assert_eq!(
        refusal(&committed, &claim(ASH, 1, false)),
        Refusal::Copy(ASH)
    );

    let taken_back = after(&[start_move(FIRST, BIRCH), claim(ASH, 1, false)]);
    let too_late = Refusal::Epoch {
        expected: Epoch(1),
        now: Epoch(2),
    };
    assert_eq!(refusal(&taken_back, &commit(BIRCH, 1)), too_late);
    assert_eq!(taken_back.role(BIRCH), Some(Role::Incoming));
}

#[test]
fn of_a_commit_and_an_abort_exactly_one_wins() {
    let moving = after(&[start_move(FIRST, BIRCH)]);
    let abort = Change::Abort(FIRST);
    for (winner, outcome, loser) in [
        (
            &commit(BIRCH, 1),
            Outcome::Completed(MoveStats::default()),
            &abort,
        ),
        (&abort, Outcome::Aborted(None), &commit(BIRCH, 1)),
    ] {
        let applied = moving.apply(winner, 0).unwrap();
        assert_eq!(applied.ended, Some((job(FIRST, BIRCH), outcome)));
        assert_eq!(refusal(&applied.record, loser), Refusal::MoveEnded(FIRST));
    }
}

#[test]
fn a_move_hands_over_only_when_admitted_and_released() {
    let start = Change::StartMove(Move {
        admitted: false,
        held: true,
        ..job(FIRST, BIRCH)
    });
    let admit = Change::Admit(FIRST);
    let release_hold = Change::ReleaseHold(FIRST);
    for half in [&admit, &release_hold] {
        let record = after(&[start.clone(), half.clone()]);
        assert_eq!(refusal(&record, &commit(BIRCH, 1)), Refusal::Held(FIRST));
    }
    assert_eq!(
        after(&[start, admit, release_hold, commit(BIRCH, 1)]).owner,
        location(BIRCH)
    );
}

#[test]
fn a_redirected_move_refuses_its_old_destination() {
    let redirect = Change::Redirect {
        id: FIRST,
        to: location(CEDAR),
    };
    let record = after(&[start_move(FIRST, BIRCH), redirect, Change::Admit(FIRST)]);
    assert_eq!(refusal(&record, &commit(BIRCH, 1)), Refusal::Copy(BIRCH));
    assert_eq!(record.role(BIRCH), Some(Role::Retired));
}

#[test]
fn a_disk_has_one_move_one_standby_and_one_live_copy_a_host() {
    let moving = after(&[start_move(FIRST, BIRCH)]);
    assert_eq!(
        refusal(&moving, &start_move(SECOND, CEDAR)),
        Refusal::Moving(FIRST)
    );
    assert_eq!(
        refusal(&moving, &add_standby(ASH_AGAIN, Mode::Sync)),
        occupied(ASH)
    );

    let guarded = after(&[add_standby(BIRCH, Mode::Async)]);
    let has_one = Refusal::HasStandby(location(BIRCH).host);
    assert_eq!(refusal(&guarded, &add_standby(CEDAR, Mode::Sync)), has_one);
}

#[test]
fn an_order_that_arrives_twice_never_revives_a_retired_copy() {
    let start = start_move(FIRST, BIRCH);
    let add = add_standby(BIRCH, Mode::Async);
    let redirect = Change::Redirect {
        id: FIRST,
        to: location(CEDAR),
    };
    let rehome = Change::RehomeStandby(Some(location(CEDAR)));
    for (changes, again, copy) in [
        (vec![start.clone(), Change::Abort(FIRST)], &start, BIRCH),
        (
            vec![start.clone(), redirect.clone(), Change::Admit(FIRST)],
            &redirect,
            CEDAR,
        ),
        (vec![add.clone(), Change::RemoveStandby], &add, BIRCH),
        (vec![add.clone(), rehome.clone()], &rehome, CEDAR),
    ] {
        assert_eq!(refusal(&after(&changes), again), occupied(copy));
    }
}

#[test]
fn a_standby_fails_over_only_while_it_is_listed_as_in_sync() {
    let add = add_standby(BIRCH, Mode::Sync);
    let promotion = promote(FIRST, BIRCH);
    let unlisted = after(&[add.clone(), promotion.clone()]);
    assert_eq!(refusal(&unlisted, &fail_over(BIRCH, 1)), Refusal::OutOfSync);

    let dropped = after(&[
        add.clone(),
        mark_in_sync(BIRCH, 1),
        promotion.clone(),
        claim(ASH, 1, false),
    ]);
    assert_eq!(refusal(&dropped, &fail_over(BIRCH, 2)), Refusal::OutOfSync);
    assert!(matches!(
        refusal(&dropped, &mark_in_sync(BIRCH, 1)),
        Refusal::Epoch { .. }
    ));

    let promoted = after(&[add, mark_in_sync(BIRCH, 1), promotion, fail_over(BIRCH, 1)]);
    let roles = [BIRCH, ASH, ASH_AGAIN].map(|copy| promoted.role(copy));
    assert_eq!(
        roles,
        [Role::Owner, Role::Discarded, Role::Standby].map(Some)
    );
    assert_eq!(promoted.standby.unwrap().in_sync_from, None);
}

#[test]
fn a_plain_move_to_the_standby_is_no_licence_to_fail_over() {
    let record = after(&[
        add_standby(BIRCH, Mode::Sync),
        mark_in_sync(BIRCH, 1),
        start_move(FIRST, BIRCH),
    ]);
    assert_eq!(refusal(&record, &fail_over(BIRCH, 1)), Refusal::Held(FIRST));
    assert_eq!(
        refusal(&record, &Change::RemoveStandby),
        Refusal::Moving(FIRST)
    );
}

#[test]
fn an_async_standby_is_never_listed_as_in_sync() {
    let record = after(&[add_standby(BIRCH, Mode::Async)]);
    assert_eq!(
        refusal(&record, &mark_in_sync(BIRCH, 1)),
        Refusal::Copy(BIRCH)
    );
}

#[test]
fn a_replacement_does_not_inherit_being_in_sync() {
    let record = after(&[
        add_standby(BIRCH, Mode::Sync),
        mark_in_sync(BIRCH, 1),
        Change::RehomeStandby(Some(location(CEDAR))),
        Change::AbandonStandby { with: CEDAR },
    ]);
    assert_eq!(
        refusal(&record, &mark_in_sync(BIRCH, 1)),
        Refusal::Copy(BIRCH)
    );
    assert_eq!(record.role(BIRCH), Some(Role::Retired));
    assert_eq!(record.standby.unwrap().in_sync_from, None);
}

/// The changes after which birch is in sync, and the owner is to enroll cedar as its replacement.
fn enrolling() -> Vec<Change> {
    vec![
        add_standby(BIRCH, Mode::Sync),
        mark_in_sync(BIRCH, 1),
        Change::RehomeStandby(Some(location(CEDAR))),
        Change::EnrollReplacement { copy: CEDAR },
    ]
}

#[test]
fn a_standby_that_is_in_sync_gives_way_only_to_a_replacement_that_its_owner_has_marked() {
    let replace = Change::ReplaceStandby { with: CEDAR };
    assert_eq!(refusal(&after(&enrolling()), &replace), Refusal::OutOfSync);

    let marked = [enrolling(), vec![mark_in_sync(CEDAR, 1)]].concat();
    let outdated = [&marked[..], &[claim(ASH, 1, false), mark_in_sync(BIRCH, 2)]].concat();
    assert_eq!(refusal(&after(&outdated), &replace), Refusal::OutOfSync);

    let replaced = after(&[marked, vec![replace]].concat());
    assert_eq!(replaced.in_sync(), Some(&location(CEDAR)));
}

#[test]
fn a_replacement_passes_through_its_stages_and_is_stored_as_the_flags_of_earlier_releases() {
    let mark = after(&enrolling()).standby.unwrap().in_sync_from.unwrap();
    let steps = [
        (
            Change::PrepareReplacement(location(CEDAR)),
            ReplicaStage::Preparing,
            &["background_replacement"][..],
        ),
        (Change::ActivateReplacement, ReplicaStage::Following, &[]),
        (
            Change::EnrollReplacement { copy: CEDAR },
            ReplicaStage::Enrolling,
            &["enrolls_replacement"],
        ),
        (
            mark_in_sync(CEDAR, 1),
            ReplicaStage::InSync(mark),
            &["enrolls_replacement", "replacement_in_sync_from"],
        ),
        (
            Change::EnrollReplacement { copy: CEDAR },
            ReplicaStage::InSync(mark),
            &["enrolls_replacement", "replacement_in_sync_from"],
        ),
        (
            claim(ASH, 1, false),
            ReplicaStage::Enrolling,
            &["enrolls_replacement"],
        ),
        (
            Change::OrderReplacement,
            ReplicaStage::Enrolling,
            &["enrolls_replacement", "ordered_replacement"],
        ),
    ];
    let mut changes = vec![add_standby(BIRCH, Mode::Sync), mark_in_sync(BIRCH, 1)];
    for (change, stage, flags) in steps {
        changes.push(change);
        let record = after(&changes);
        assert_eq!(record.replacement().unwrap().stage, stage, "{changes:?}");
        let stored = serde_json::to_value(&record.standby).unwrap();
        let mut keys = Vec::from_iter(stored.as_object().unwrap().keys());
        keys.retain(|key| key.contains("replacement") && *key != "replacement");
        keys.sort();
        assert_eq!(keys, Vec::from_iter(flags), "{changes:?}");
    }
}

#[test]
fn the_replicas_are_listed_with_their_purposes_and_stages() {
    use {ReplicaPurpose::*, ReplicaStage::*};
    let listed = |changes: &[Change]| {
        let record = after(changes);
        Vec::from_iter(
            record
                .replicas()
                .map(|it| (it.location.copy, it.purpose, it.stage)),
        )
    };
    let in_sync = InSync(after(&enrolling()).standby.unwrap().in_sync_from.unwrap());
    assert_eq!(
        listed(&[add_standby(BIRCH, Mode::Async), start_move(FIRST, CEDAR)]),
        [(BIRCH, Standby, Following), (CEDAR, Destination, Following)]
    );
    assert_eq!(
        listed(&[add_standby(BIRCH, Mode::Sync)]),
        [(BIRCH, Standby, Enrolling)]
    );
    assert_eq!(
        listed(&enrolling()),
        [
            (BIRCH, Standby, in_sync),
            (CEDAR, Replacement { is_ordered: false }, Enrolling)
        ]
    );
    assert_eq!(
        listed(&[enrolling(), vec![Change::RehomeStandby(None)]].concat()),
        [(BIRCH, Standby, in_sync), (CEDAR, Retired, Enrolling)]
    );
}

#[test]
fn a_standby_that_guests_may_wait_for_keeps_its_stream_until_it_is_dismissed() {
    let cases = [
        (Change::ReplaceStandby { with: CEDAR }, BIRCH),
        (Change::RehomeStandby(None), CEDAR),
    ];
    for (change, copy) in cases {
        let mut changes = [enrolling(), vec![mark_in_sync(CEDAR, 1), change]].concat();
        assert!(
            after(&changes)
                .replica_locations()
                .any(|at| at.copy == copy)
        );
        assert_eq!(after(&changes).role(copy), Some(Role::Retired));
        changes.push(Change::Dismiss { copy });
        assert!(
            after(&changes)
                .replica_locations()
                .all(|at| at.copy != copy)
        );
    }
}

#[test]
fn a_replacement_that_differs_does_not_become_the_standby() {
    let record = after(&[
        add_standby(BIRCH, Mode::Async),
        Change::RehomeStandby(Some(location(CEDAR))),
        differs(CEDAR, None),
    ]);
    assert_eq!(
        refusal(&record, &Change::ReplaceStandby { with: CEDAR }),
        Refusal::Differs(location(CEDAR).host)
    );
}

#[test]
fn only_a_retired_copy_gets_a_tombstone_and_only_then_is_it_released() {
    let record = after(&[start_move(FIRST, BIRCH), commit(BIRCH, 1)]);
    assert_eq!(
        refusal(&record, &Change::Discard { copy: BIRCH }),
        Refusal::Copy(BIRCH)
    );
    assert_eq!(
        refusal(&record, &Change::Release { copy: ASH }),
        Refusal::Copy(ASH)
    );
}

#[test]
fn a_deleted_disk_stays_until_every_copy_is_released() {
    let mut record = after(&[
        add_standby(CEDAR, Mode::Async),
        start_move(FIRST, BIRCH),
        Change::Delete,
    ]);
    assert_eq!(refusal(&record, &commit(BIRCH, 1)), Refusal::Deleted);
    for copy in [ASH, BIRCH, CEDAR] {
        assert!(!record.is_gone());
        record = record.apply(&Change::Release { copy }, 0).unwrap().record;
    }
    assert!(record.is_gone());
}

#[test]
fn a_disk_grows_only_without_a_move_and_never_shrinks() {
    let grow = |size_bytes| Change::Grow { size_bytes };
    assert_eq!(after(&[grow(2 * SIZE_BYTES)]).size_bytes, 2 * SIZE_BYTES);
    assert_eq!(
        refusal(&after(&[]), &grow(512)),
        Refusal::Shrink(SIZE_BYTES)
    );
    let moving = after(&[start_move(FIRST, BIRCH)]);
    assert_eq!(
        refusal(&moving, &grow(2 * SIZE_BYTES)),
        Refusal::Moving(FIRST)
    );
}

#[test]
fn an_attachment_outlives_moves_and_ends_with_the_disk() {
    let cedar = location(CEDAR).host;
    let attach = Change::Attach(cedar.clone(), AttachMode::Exclusive);
    let moved = after(&[
        attach.clone(),
        attach.clone(),
        start_move(FIRST, BIRCH),
        commit(BIRCH, 1),
    ]);
    assert_eq!(moved.hosts().filter(|host| **host == cedar).count(), 1);
    assert_eq!(after(&[attach.clone(), Change::Detach(cedar)]).attached, []);
    assert_eq!(after(&[attach, Change::Delete]).attached, []);
}

#[test]
fn a_record_survives_json() {
    let record = after(&[
        add_standby(CEDAR, Mode::Sync),
        mark_in_sync(CEDAR, 1),
        start_move(FIRST, BIRCH),
    ]);
    let text = serde_json::to_string(&record).unwrap();
    assert_eq!(serde_json::from_str::<DiskRecord>(&text).unwrap(), record);
}

#[test]
fn a_kept_copy_outlasts_every_change_but_an_operators_discard() {
    let apply = |record: DiskRecord, change: Change| record.apply(&change, 0).unwrap().record;
    let keep = Change::Keep {
        location: location(BIRCH),
        owned: Epoch(1),
        reason: KeepReason::AheadOfOwner,
        replacement: CopyId(99),
    };
    let record = after(&[add_standby(BIRCH, Mode::Sync), keep]);
    assert_eq!(record.role(CopyId(99)), Some(Role::Standby));
    assert_eq!(
        refusal(&record, &Change::Discard { copy: BIRCH }),
        Refusal::Kept(BIRCH)
    );

    let deleted = apply(record, Change::Delete);
    assert_eq!(deleted.role(BIRCH), Some(Role::Retired));
    let discarded = apply(deleted, Change::DiscardKept { copy: BIRCH });
    assert_eq!(discarded.role(BIRCH), Some(Role::Discarded));
}

#[test]
fn a_copy_that_has_won_an_epoch_which_the_record_does_not_know_of_is_spared() {
    let record = after(&[start_move(FIRST, BIRCH), commit(BIRCH, 1)]);
    let overlooks = |copy, won| record.overlooks(copy, Epoch(won), Position::default(), None);
    let kept = Some(tidewater_ownership::KeepReason::Differs);
    assert!(
        record.overlooks(CEDAR, Epoch(0), Position::default(), kept),
        "a copy that a lost record has kept"
    );
    assert!(!overlooks(ASH, 1), "the predecessor that the record lists");
    assert!(!overlooks(BIRCH, 2), "the owner");
    assert!(!overlooks(CEDAR, 0), "a replica");
    assert!(overlooks(ASH, 2), "a second winner of the owner's epoch");
    assert!(overlooks(CEDAR, 5), "a successor");
}

/// A verification on ash that finds `copy` to differ, and repairs it in this epoch, if any.
fn differs(copy: CopyId, repaired_in: Option<u64>) -> Change {
    let difference = Difference {
        replica: location(copy),
        owner: location(ASH).host,
        repaired_in: repaired_in.map(Epoch),
    };
    Change::Verified {
        equal: Vec::new(),
        found: vec![difference],
    }
}

fn hold(id: MoveId, to: CopyId) -> Change {
    Change::StartMove(Move {
        held: true,
        ..job(id, to)
    })
}

#[track_caller]
fn assert_move_fails(record: &DiskRecord, change: &Change) {
    let applied = record.apply(change, 0).unwrap();
    assert!(matches!(applied.ended, Some((_, Outcome::Failed(_)))));
    assert_eq!(applied.record.moving, None);
}

#[test]
fn a_copy_that_differs_gets_no_handoff_until_it_is_found_equal() {
    let refused = Refusal::Differs(location(BIRCH).host);
    let standby = after(&[add_standby(BIRCH, Mode::Sync), differs(BIRCH, None)]);
    assert_eq!(refusal(&standby, &promote(FIRST, BIRCH)), refused);
    let held = after(&[hold(FIRST, BIRCH), differs(BIRCH, None)]);
    assert_eq!(refusal(&held, &Change::ReleaseHold(FIRST)), refused);
    assert_eq!(refusal(&held, &commit(BIRCH, 1)), refused);

    let equal = |copy| Change::Verified {
        equal: vec![copy],
        found: Vec::new(),
    };
    assert!(held.apply(&equal(CEDAR), 0).unwrap().record.differs(BIRCH));
    assert!(!held.apply(&equal(BIRCH), 0).unwrap().record.differs(BIRCH));
}

#[test]
fn a_move_that_no_operator_holds_fails_with_the_finding() {
    assert_move_fails(&after(&[start_move(FIRST, BIRCH)]), &differs(BIRCH, None));

    let of_evacuation = Change::StartMove(Move {
        held: true,
        evacuation: Some("rack".into()),
        ..job(FIRST, BIRCH)
    });
    assert_move_fails(&after(&[of_evacuation]), &differs(BIRCH, None));
}

#[test]
fn a_repair_allows_only_a_handoff_from_the_same_epoch() {
    let repaired = after(&[
        add_standby(BIRCH, Mode::Sync),
        mark_in_sync(BIRCH, 1),
        differs(BIRCH, Some(1)),
        promote(FIRST, BIRCH),
    ]);
    let handed_over = repaired.apply(&commit(BIRCH, 1), 0).unwrap().record;
    assert_eq!(handed_over.differences, []);

    let refused = Refusal::Differs(location(BIRCH).host);
    assert_eq!(refusal(&repaired, &fail_over(BIRCH, 1)), refused);
    assert_move_fails(&repaired, &claim(ASH, 1, false));
}

#[test]
fn a_copy_that_differs_is_kept_however_it_loses_its_role() {
    let standby = add_standby(BIRCH, Mode::Async);
    let rehome = |to| Change::RehomeStandby(Some(location(to)));
    let redirect = Change::Redirect {
        id: FIRST,
        to: location(CEDAR),
    };
    let cases = [
        (vec![hold(FIRST, BIRCH)], Change::Abort(FIRST)),
        (vec![hold(FIRST, BIRCH)], redirect),
        (vec![standby.clone()], Change::RemoveStandby),
        (
            vec![standby, rehome(CEDAR)],
            Change::ReplaceStandby { with: CEDAR },
        ),
        (
            vec![add_standby(CEDAR, Mode::Async), rehome(BIRCH)],
            Change::RehomeStandby(None),
        ),
    ];
    for (mut changes, last) in cases {
        changes.extend([differs(BIRCH, None), last]);
        let kept = after(&changes).keep_reason(BIRCH);
        assert_eq!(kept, Some(KeepReason::Differs), "{changes:?}");
    }
}

#[test]
fn deleting_a_disk_discards_a_replica_that_differs() {
    let record = after(&[
        add_standby(BIRCH, Mode::Async),
        differs(BIRCH, None),
        Change::Delete,
    ]);
    assert_eq!(record.role(BIRCH), Some(Role::Discarded));
}

#[test]
fn a_finding_that_a_handoff_has_overtaken_passes_to_the_former_owner() {
    let late = [
        start_move(FIRST, BIRCH),
        commit(BIRCH, 1),
        differs(BIRCH, None),
    ];
    assert_eq!(after(&late).keep_reason(ASH), Some(KeepReason::Differs));

    let promoted = after(&[&[add_standby(BIRCH, Mode::Async)], &late[..]].concat());
    assert!(promoted.differs(ASH_AGAIN) && !promoted.differs(BIRCH));
}

/// Starts a background move to birch. It does not ask to be held.
fn prepare_move() -> Change {
    Change::StartMove(Move {
        background: true,
        ..job(FIRST, BIRCH)
    })
}

#[test]
fn a_background_move_hands_over_only_once_it_is_released() {
    for changes in [
        &[prepare_move()][..],
        &[prepare_move(), Change::Activate(FIRST)],
    ] {
        assert_eq!(
            refusal(&after(changes), &commit(BIRCH, 1)),
            Refusal::Held(FIRST)
        );
    }
    let released = after(&[prepare_move(), Change::ReleaseHold(FIRST)]);
    assert!(released.foreground_move().is_some());
    assert!(released.apply(&commit(BIRCH, 1), 0).is_ok());
}

#[test]
fn a_background_move_gives_way_to_another_which_may_take_over_its_copy() {
    for (to, role_of_birch) in [(BIRCH, Role::Incoming), (CEDAR, Role::Retired)] {
        let applied = after(&[prepare_move()])
            .apply(&start_move(SECOND, to), 0)
            .unwrap();
        assert!(matches!(applied.ended, Some((_, Outcome::Withdrawn(_)))));
        assert_eq!(applied.record.role(BIRCH), Some(role_of_birch));
        assert_eq!(
            refusal(&applied.record, &commit(BIRCH, 1)),
            Refusal::MoveEnded(FIRST)
        );
    }
}

#[test]
fn a_move_that_is_withdrawn_can_no_longer_commit() {
    let withdraw = Change::Withdraw {
        id: FIRST,
        reason: String::new(),
    };
    let applied = after(&[start_move(FIRST, BIRCH)])
        .apply(&withdraw, 0)
        .unwrap();
    assert!(matches!(applied.ended, Some((_, Outcome::Withdrawn(_)))));
    assert_eq!(
        refusal(&applied.record, &commit(BIRCH, 1)),
        Refusal::MoveEnded(FIRST)
    );
}

#[test]
fn a_move_is_no_obstacle_only_until_it_is_activated() {
    let grow = Change::Grow {
        size_bytes: 2 * SIZE_BYTES,
    };
    for change in [grow, start_move(SECOND, CEDAR)] {
        assert!(after(&[prepare_move()]).apply(&change, 0).is_ok());
        let activated = after(&[prepare_move(), Change::Activate(FIRST)]);
        assert_eq!(refusal(&activated, &change), Refusal::Moving(FIRST));
    }
}

#[test]
fn a_copy_that_is_in_use_is_not_discarded_although_it_is_also_listed_as_retired() {
    let mut record = after(&[start_move(FIRST, BIRCH), commit(BIRCH, 1)]);
    record.retired[0].location = location(BIRCH);
    let discard = Change::Discard { copy: BIRCH };
    assert_eq!(refusal(&record, &discard), Refusal::Copy(BIRCH));
}
