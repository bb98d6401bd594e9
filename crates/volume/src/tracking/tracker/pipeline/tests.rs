use super::*;

/// Returns an empty pipeline with a task, whose batches hold up to 4 MiB.
fn with_task(now: Instant) -> Pipeline {
    let mut pipeline = Pipeline::new(Sequence::ZERO, 0, true, Limits::default(), now);
    pipeline.attach_task();
    pipeline
}

/// Stages `count` writes of one block each.
fn write(pipeline: &mut Pipeline, count: u64, now: Instant) {
    for _ in 0..count {
        pipeline.begin_write().unwrap();
        end_write(pipeline, now);
    }
}

fn end_write(pipeline: &mut Pipeline, now: Instant) -> bool {
    pipeline.end_write(|batch| {
        batch.since.get_or_insert(now);
        batch.push(WriteOp::zero(0..4096), &[], None);
    })
}

fn log(pipeline: &mut Pipeline, contents: Contents) {
    let Sealing::Sealed(batch) = pipeline.seal() else {
        panic!("the batch cannot be sealed")
    };
    pipeline.note_logged(batch.sequence, contents);
}

#[test]
fn the_next_batch_is_logged_while_the_last_is_applied_but_no_third() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    write(&mut pipeline, 400, now);
    log(&mut pipeline, Contents::Bare);
    write(&mut pipeline, 400, now);
    assert_eq!(pipeline.start_stage(now), Some((Stage::Apply, Sequence(1))));
    assert_eq!(pipeline.start_stage(now), Some((Stage::Log, Sequence(2))));

    log(&mut pipeline, Contents::Bare);
    pipeline.end_stage(Stage::Log, true, now);
    write(&mut pipeline, 400, now);
    assert_eq!(pipeline.start_stage(now), None);
    pipeline.note_applied(Sequence(1), Vec::new(), now);
    assert_eq!(pipeline.start_stage(now), Some((Stage::Log, Sequence(3))));
}

#[test]
fn a_guest_that_commits_wakes_the_task_once_for_many_batches() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    pipeline.sleep();
    write(&mut pipeline, 1, now);
    assert!(pipeline.must_wake_task());
    assert_eq!(pipeline.sleep(), Some(now + BATCH_DELAY));
    for _ in 0..20 {
        pipeline.want_flush();
        log(&mut pipeline, Contents::Proof);
        write(&mut pipeline, 1, now);
        assert!(!pipeline.must_wake_task());
    }
    let started = pipeline.start_stage(now + BATCH_DELAY);
    assert_eq!(started, Some((Stage::Apply, Sequence(20))));
}

#[test]
fn writes_that_no_peer_needs_share_the_record_of_their_guests_next_flush() {
    // A guest writes every millisecond, and flushes after every 15 writes.
    let records_without_a_flush = |has_peers| {
        let start = Instant::now();
        let mut pipeline = with_task(start);
        pipeline.set_has_peers(has_peers);
        let mut records = 0;
        for millis in 1..=150 {
            let now = start + Duration::from_millis(millis);
            write(&mut pipeline, 1, now);
            let is_flushed = millis % 15 == 0;
            if is_flushed || pipeline.due(Stage::Log) <= Due::At(now) {
                records += u32::from(!is_flushed);
                log(&mut pipeline, Contents::Proof);
            }
        }
        write(&mut pipeline, 1, start);
        assert!(pipeline.due(Stage::Log) <= Due::At(start + LONE_BATCH_DELAY));
        records
    };
    assert_eq!([false, true].map(records_without_a_flush), [0, 20]);
}

#[test]
fn a_batch_is_not_sealed_in_the_middle_of_a_write() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    write(&mut pipeline, 1, now);
    pipeline.begin_write().unwrap();
    pipeline.begin_write().unwrap();
    assert!(matches!(pipeline.seal(), Sealing::AfterWrites));
    assert!(!end_write(&mut pipeline, now) && end_write(&mut pipeline, now));
    assert!(matches!(pipeline.seal(), Sealing::Sealed(batch) if batch.writes.len() == 3));
}

#[test]
fn a_record_with_data_is_durable_only_once_the_bare_ones_before_it_are_synced() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    for contents in [Contents::Bare, Contents::Data] {
        write(&mut pipeline, 1, now);
        log(&mut pipeline, contents);
    }
    assert!(!pipeline.is_durable(Sequence(1)));
    pipeline.note_applied(Sequence(1), Vec::new(), now);
    pipeline.note_synced(Sequence(1));
    assert!(pipeline.is_durable(Sequence(2)));
}

#[test]
fn logging_a_batch_does_not_clear_the_fault_of_the_image() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    write(&mut pipeline, 1, now);
    log(&mut pipeline, Contents::Bare);
    write(&mut pipeline, 1, now);
    pipeline.fail_apply(&io::ErrorKind::Other.into());
    log(&mut pipeline, Contents::Bare);
    assert!(pipeline.fault().is_some());
    pipeline.note_applied(Sequence(2), Vec::new(), now);
    assert!(pipeline.fault().is_none());
}

#[test]
fn an_image_that_was_never_synced_is_synced_at_once() {
    let now = Instant::now();
    let mut fresh = Pipeline::new(Sequence::ZERO, 0, false, Limits::default(), now);
    fresh.attach_task();
    assert_eq!(fresh.start_stage(now), Some((Stage::Sync, Sequence::ZERO)));
    assert_eq!(with_task(now).start_stage(now), None);
}

#[test]
fn only_an_idle_task_parks_and_the_next_write_asks_once_for_its_thread() {
    let now = Instant::now();
    let mut pipeline = with_task(now);
    assert!(!pipeline.park_idle_task());
    pipeline.start_stage(now + SYNC_INTERVAL).unwrap();
    pipeline.end_stage(Stage::Sync, true, now);
    assert!(pipeline.park_idle_task() && !pipeline.has_task());

    write(&mut pipeline, 1, now);
    assert!(pipeline.must_wake_task() && pipeline.unpark_task());
    assert!(pipeline.has_task() && !pipeline.unpark_task());
}

#[test]
fn while_staged_writes_are_late_one_is_admitted_for_every_two_that_land() {
    let began = Instant::now();
    let mut pipeline = with_task(began);
    write(&mut pipeline, 40, began);
    log(&mut pipeline, Contents::Bare);
    let now = began + 2 * STAGED_TIME_MAX;
    let mut admitted = 0;
    for _ in 0..40 {
        pipeline.note_landed(4096);
        pipeline.ration_room(4096, now);
        while pipeline.begin_write().is_some() {
            end_write(&mut pipeline, now);
            admitted += 1;
        }
    }
    assert_eq!(admitted, 21);

    pipeline.note_applied(Sequence(1), Vec::new(), now);
    write(&mut pipeline, 400, now);
}
