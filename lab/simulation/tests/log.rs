//! An owner's log and write buffer: what a commit costs, and what damage to either may cost.

use std::cell::Cell;
use std::future::pending;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_device::Request;
use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Requester, Sequence};
use tidewater_simulation::{BadSector, Disk, Fault, SilentFault, interleaved, new_identity, seeds};
use tidewater_volume::log::{Form, Record};
use tidewater_volume::storage::Directory;
use tidewater_volume::storage::Piece;
use tidewater_volume::{
    BLOCK_BYTES, PackedBlocks, ResumeState, Tracker, TrackerTask, Volume, WriteOp, block_on,
};

const LOG: &str = "log";
/// A log begins with two receipts, and its first record takes two blocks.
const FIRST_BLOCKS: u64 = 4;
const COMMITS: u8 = 3;

const FORMS: [Form; 2] = [Form::Stamped, Form::Framed];

/// A record of [`with_commits`] takes two blocks and their parity. Without stamps it also has a head at each end.
fn frame_blocks(form: Form) -> u64 {
    if form == Form::Stamped { 3 } else { 5 }
}

fn owner(size_bytes: u64) -> (Disk, Arc<Volume>) {
    owner_with(Form::Stamped, size_bytes)
}

/// Returns an owner that has a log, and nothing unsynced.
fn owner_with(form: Form, size_bytes: u64) -> (Disk, Arc<Volume>) {
    let disk = Disk::default();
    let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), size_bytes);
    let volume = Arc::new(volume.unwrap());
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    volume.gate().open();
    if form == Form::Stamped {
        volume.allow_newest_format();
    }
    volume.track(|tracker| tracker.record_sync()).unwrap();
    (disk, volume)
}

fn data(offset: u64, length: usize, value: u8) -> WriteOp {
    let data = vec![value; length].into();
    WriteOp::Data { offset, data }
}

fn commit(volume: &Arc<Volume>, write: &WriteOp) -> io::Result<()> {
    volume.write_blocking(write).and_then(|()| volume.flush())
}

fn contents(volume: &Arc<Volume>) -> Vec<u8> {
    block_on(volume.read(0..64 << 10)).unwrap().to_vec()
}

fn reopen(disk: &Disk, fault: Fault) -> io::Result<Arc<Volume>> {
    disk.crash(fault);
    disk.restart();
    Ok(Arc::new(Volume::open(Arc::new(disk.clone()))?.unwrap()))
}

/// Returns a disk on which only the log has some flushed writes, and what the guest has written.
fn with_commits(form: Form) -> (Disk, Vec<u8>) {
    let (disk, volume) = owner_with(form, 64 << 10);
    for value in 1..=COMMITS {
        commit(&volume, &data(u64::from(value) * 4608, 5120, value)).unwrap();
    }
    (disk, contents(&volume))
}

fn expect_refusal(disk: &Disk) {
    let error = reopen(disk, Fault::PowerCut).expect_err("the damage is noticed");
    assert!(error.to_string().contains("log is damaged"), "{error}");
}

/// There is no runtime here, so a change of thread would panic.
#[test]
fn a_commit_is_one_durable_write_on_the_guests_own_thread() {
    let (_disk, volume) = owner(1 << 20);
    commit(&volume, &data(0, 64 << 10, 1)).unwrap();
    let operations = Rc::new(Cell::new(0));
    for block in 0..6 {
        let (offset, data) = (block * BLOCK_BYTES, vec![2; 4096].into());
        let run = |request| {
            let reply = volume.execute(Requester::Plain, request, pending());
            reply.now_or_never().expect("it waits for no task").unwrap();
        };
        run(Request::Write {
            offset,
            data,
            fua: false,
        });
        let counter = Rc::clone(&operations);
        interleaved(
            move || counter.update(|count| count + 1),
            || run(Request::Flush),
        );
        // The simulated drive counts a durable write as a write and a sync.
        assert_eq!(operations.take(), 2);
    }
}

#[test]
fn damage_to_any_byte_or_any_block_of_the_log_loses_nothing() {
    expect_one_bad_block_to_lose_nothing(Form::Stamped);
}

#[test]
fn damage_to_any_byte_or_any_block_of_a_log_without_stamps_loses_nothing() {
    expect_one_bad_block_to_lose_nothing(Form::Framed);
}

fn expect_one_bad_block_to_lose_nothing(form: Form) {
    seeds(0..1, || {
        let expect_repair = |damage: &dyn Fn(&Disk)| {
            let (disk, written) = with_commits(form);
            damage(&disk);
            let found = contents(&reopen(&disk, Fault::PowerCut).unwrap());
            assert!(found == written, "flushed writes survive one bad block");
        };
        let next = FIRST_BLOCKS + frame_blocks(form) * u64::from(COMMITS);
        let mut used = with_commits(form).0.used_bytes(LOG.as_ref());
        // The blocks after the next one have only their stamps, so one byte of each will do.
        used.dedup_by_key(|it| {
            (
                *it / BLOCK_BYTES,
                (*it / BLOCK_BYTES <= next).then_some(*it),
            )
        });
        for offset in &used {
            expect_repair(&|disk| disk.damage(LOG.as_ref(), *offset));
        }
        for block in 0..=next.max(used.last().unwrap() / BLOCK_BYTES) {
            for how in [BadSector::Erased, BadSector::Unreadable] {
                expect_repair(&|disk| disk.spoil(LOG.as_ref(), block, how));
            }
        }
    });
}

#[test]
fn any_two_bad_blocks_of_a_commit_are_repaired_or_keep_the_copy_from_opening() {
    FORMS
        .into_iter()
        .for_each(expect_two_bad_blocks_to_be_noticed);
}

fn expect_two_bad_blocks_to_be_noticed(form: Form) {
    let pairs = (0..frame_blocks(form)).flat_map(|one| (0..one).map(move |other| [one, other]));
    let mut refusals = 0;
    for (how, commits) in [
        (BadSector::Erased, COMMITS),
        (BadSector::Unreadable, COMMITS),
    ] {
        for (frame, pair) in
            (0..commits.into()).flat_map(|it: u64| pairs.clone().map(move |pair| (it, pair)))
        {
            let (disk, written) = with_commits(form);
            for block in pair {
                disk.spoil(
                    LOG.as_ref(),
                    FIRST_BLOCKS + frame * frame_blocks(form) + block,
                    how,
                );
            }
            if !reopen(&disk, Fault::PowerCut).is_ok_and(|volume| contents(&volume) == written) {
                expect_refusal(&disk);
                refusals += 1;
            }
        }
    }
    assert!(refusals > 0);
}

#[test]
fn no_erased_blocks_of_the_last_commit_and_its_receipts_hide_its_loss() {
    FORMS.into_iter().for_each(expect_no_erasure_to_hide_a_loss);
}

fn expect_no_erasure_to_hide_a_loss(form: Form) {
    let last = FIRST_BLOCKS + frame_blocks(form) * u64::from(COMMITS - 1);
    let blocks = Vec::from_iter((0..2).chain(last..last + frame_blocks(form)));
    for erased in 0..1 << blocks.len() {
        let (disk, written) = with_commits(form);
        for (_, block) in (blocks.iter().enumerate()).filter(|(bit, _)| erased >> bit & 1 == 1) {
            disk.spoil(LOG.as_ref(), *block, BadSector::Erased);
        }
        match reopen(&disk, Fault::PowerCut) {
            Ok(volume) => assert!(contents(&volume) == written, "{erased:#b} hides a loss"),
            Err(_) => expect_refusal(&disk),
        }
    }
}

/// Returns the numbers of the log's blocks that `commit` changes.
fn blocks_changed_by(disk: &Disk, commit: impl FnOnce()) -> Vec<u64> {
    let read = || {
        let log = disk.open(LOG.as_ref()).unwrap().unwrap();
        let mut bytes = vec![0; log.length().unwrap().try_into().unwrap()];
        log.read_at(&mut bytes, 0).unwrap();
        bytes
    };
    let (before, (), after) = (read(), commit(), read());
    let pairs = (0..).zip(before.chunks(4096).zip(after.chunks(4096)));
    Vec::from_iter(pairs.filter(|(_, it)| it.0 != it.1).map(|it| it.0))
}

fn run_task(task: &mut TrackerTask, now: Instant) {
    task.start_due(now);
    while block_on(task.finish_one(|| now)) {}
}

#[test]
fn an_erased_last_commit_is_noticed_wherever_it_lies_in_a_ring_that_grows() {
    seeds(0..150, || {
        let (disk, volume) = owner(fastrand::choice([1 << 20, 4 << 20]).unwrap());
        let mut task = volume.tracker().unwrap().task().unwrap();
        let now = Instant::now();
        let mut commit_any = || {
            run_task(&mut task, now);
            let write = data(0, 512 * fastrand::usize(1..40), fastrand::u8(..));
            blocks_changed_by(&disk, || commit(&volume, &write).unwrap())
        };
        for block in (0..fastrand::u8(1..40))
            .map(|_| commit_any())
            .reduce(|_, it| it)
            .unwrap()
        {
            disk.spoil(LOG.as_ref(), block, BadSector::Erased);
        }
        expect_refusal(&disk);
    });
}

#[test]
fn a_commit_that_the_drive_has_dropped_is_noticed_once_the_log_has_been_idle() {
    let (disk, volume) = owner(64 << 10);
    let mut task = volume.tracker().unwrap().task().unwrap();
    disk.arm_silently(LOG.as_ref(), SilentFault::Lost);
    commit(&volume, &data(0, 4096, 1)).unwrap();

    run_task(&mut task, Instant::now() + Duration::from_millis(4));

    expect_refusal(&disk);
}

#[test]
fn a_log_gets_its_stamps_with_the_first_commit_after_an_upgrade() {
    seeds(0..200, || {
        let (disk, volume) = owner_with(Form::Framed, 64 << 10);
        commit(&volume, &data(0, 4096, 1)).unwrap();
        volume.allow_newest_format();
        disk.arm(Fault::PowerCut, fastrand::u32(..60));
        let has_committed = commit(&volume, &data(0, 4096, 2)).is_ok();
        let found = contents(&reopen(&disk, Fault::PowerCut).unwrap())[0];
        assert!(found == 2 || (found == 1 && !has_committed));
    });
    let (disk, volume) = owner_with(Form::Framed, 64 << 10);
    volume.allow_newest_format();
    let commit_one = || commit(&volume, &data(0, 4096, 1)).unwrap();
    commit_one();
    assert_eq!(blocks_changed_by(&disk, commit_one).len(), 3);
}

/// The previous release would take any other record for a torn one.
#[test]
fn a_block_gets_the_tables_hash_only_once_the_previous_release_refuses_its_copy() {
    let (disk, volume) = owner_with(Form::Framed, 64 << 10);
    let has_old_checksums = |value| {
        let write = data(0, 4096, value);
        commit(&volume, &write).unwrap();
        let file = disk.open(LOG.as_ref()).unwrap().unwrap();
        let mut log = vec![0; file.length().unwrap().try_into().unwrap()];
        file.read_at(&mut log, 0).unwrap();
        let header = Record::new(Sequence::ZERO, &[write]).header;
        let encoded = postcard::to_stdvec(&header).unwrap();
        log.windows(encoded.len() - 1).any(|it| *it == encoded[1..])
    };
    assert!(has_old_checksums(1));
    volume.allow_newest_format();
    // This one is staged before the state has been stored.
    assert!(has_old_checksums(2));
    assert!(!has_old_checksums(3));
    assert_eq!(contents(&reopen(&disk, Fault::PowerCut).unwrap())[0], 3);
}

#[test]
fn a_copy_needs_its_log_after_a_crash_but_not_after_an_orderly_close() {
    let remove_log = |disk: &Disk| {
        disk.remove(LOG.as_ref())
            .and_then(|()| disk.sync())
            .unwrap()
    };
    let (disk, _) = with_commits(Form::Stamped);
    remove_log(&disk);
    expect_refusal(&disk);

    let (disk, written) = with_commits(Form::Stamped);
    reopen(&disk, Fault::Kill).unwrap().close().unwrap();
    remove_log(&disk);
    assert!(contents(&reopen(&disk, Fault::PowerCut).unwrap()) == written);
}

#[test]
fn a_log_that_was_rolled_back_alone_is_never_replayed_over_the_newer_image() {
    let (disk, volume) = owner(64 << 10);
    commit(&volume, &data(0, 4096, 1)).unwrap();
    let log = disk.open(LOG.as_ref()).unwrap().unwrap();
    let mut older = vec![0; log.length().unwrap().try_into().unwrap()];
    log.read_at(&mut older, 0).unwrap();
    commit(&volume, &data(0, 4096, 2)).unwrap();
    volume.bump_durable_sequence().unwrap();
    volume.image().sync().unwrap();

    log.write_at(&[&older], 0)
        .and_then(|()| log.sync())
        .unwrap();
    expect_refusal(&disk);
    assert_eq!(volume.image().read(0..512).unwrap(), [2; 512]);
}

#[test]
fn a_busy_log_grows_in_proportion_to_its_disk_and_keeps_every_commit() {
    seeds(0..40, || {
        let size_bytes = fastrand::choice([1 << 20, 16 << 20]).unwrap();
        let (disk, volume) = owner(size_bytes);
        let mut task = volume.tracker().unwrap().task().unwrap();
        let (now, mut flushed) = (Instant::now(), [0; 16]);
        for round in 0_u32.. {
            if round == 200 {
                let log_bytes = disk.open(LOG.as_ref()).unwrap().unwrap().length().unwrap();
                assert_eq!(log_bytes, (size_bytes / 16).max(128 << 10));
                disk.arm(Fault::PowerCut, fastrand::u32(..600));
            }
            let (block, value) = (fastrand::usize(..16), fastrand::u8(1..));
            if commit(&volume, &data(block as u64 * BLOCK_BYTES, 4096, value)).is_err() {
                let found = contents(&reopen(&disk, Fault::PowerCut).unwrap());
                let is_right = |at: usize| {
                    found[at * 4096] == flushed[at] || (at, found[at * 4096]) == (block, value)
                };
                return assert!((0..16).all(is_right), "flushed writes survive");
            }
            flushed[block] = value;
            task.start_due(now);
            while block_on(task.finish_one(|| now)) {}
        }
    });
}

#[test]
fn damage_to_any_byte_or_any_page_of_a_staged_write_is_admitted_after_a_kill() {
    let prepare = || {
        let (disk, volume) = owner(64 << 10);
        for write in [data(0, 512, 1), WriteOp::zero(0..512), data(4096, 4096, 2)] {
            volume.write_blocking(&write).unwrap();
        }
        (disk, contents(&volume))
    };
    let mut admissions = 0;
    for offset in prepare().0.used_memory(Piece::Writes) {
        for erases in [false, true]
            .into_iter()
            .filter(|erases| !erases || offset % 512 < 8)
        {
            let (disk, written) = prepare();
            disk.damage_memory(Piece::Writes, offset, erases);
            let volume = reopen(&disk, Fault::Kill).unwrap();
            admissions += usize::from(volume.lost_writes());
            assert!(volume.lost_writes() || contents(&volume) == written);
        }
    }
    assert!(admissions > 0);

    let (disk, _) = prepare();
    disk.memory().remove(Piece::Writes).unwrap();
    assert!(reopen(&disk, Fault::Kill).unwrap().lost_writes());
}

#[test]
fn damage_to_the_write_buffer_undoes_no_flushed_write() {
    let mut offsets = with_commits(Form::Stamped).0.used_memory(Piece::Writes);
    offsets.dedup_by_key(|offset| *offset / BLOCK_BYTES);
    for offset in offsets {
        let (disk, written) = with_commits(Form::Stamped);
        disk.damage_memory(Piece::Writes, offset, true);
        let found = contents(&reopen(&disk, Fault::Kill).unwrap());
        assert!(found == written, "flushed writes survive");
    }
}

/// The host has not rebooted, so its memory has a write that followed the snapshot.
#[test]
fn the_write_buffer_hides_no_rollback_of_the_device() {
    let (disk, volume) = owner(64 << 10);
    let (saved_state, position) = (disk.save_beside_image(), volume.sent_position());
    commit(&volume, &data(0, 4096, 1)).unwrap();
    disk.revert_beside_image(saved_state);
    assert_eq!(
        reopen(&disk, Fault::Kill).unwrap().sent_position(),
        position
    );
}

#[test]
fn a_kill_loses_no_acknowledged_write_although_shared_memory_runs_out() {
    seeds(0..300, || {
        let (disk, volume) = owner(64 << 10);
        disk.arm(Fault::Kill, fastrand::u32(..400));
        let mut acknowledged = [0; 4];
        for value in 1.. {
            disk.fill_memory(fastrand::u8(..4) > 0);
            let part = fastrand::usize(..4);
            let written = volume.write_blocking(&data(part as u64 * (16 << 10), 16 << 10, value));
            if disk.is_down() {
                let volume = reopen(&disk, Fault::Kill).unwrap();
                let found = Vec::from_iter(contents(&volume).into_iter().step_by(16 << 10));
                let is_right =
                    |at: usize| found[at] == acknowledged[at] || (at, found[at]) == (part, value);
                return assert!((0..4).all(is_right) && !volume.lost_writes());
            }
            written.unwrap();
            acknowledged[part] = value;
        }
    });
}

#[test]
fn a_kill_keeps_the_order_of_writes_that_several_threads_have_staged_at_once() {
    seeds(0..10, || {
        let (disk, volume) = owner(64 << 10);
        commit(&volume, &data(0, 64 << 10, 9)).unwrap();
        std::thread::scope(|scope| {
            for thread in 0..4 {
                let volume = &volume;
                scope.spawn(move || {
                    for round in 0..50 {
                        let write = data(fastrand::u64(..64) * 512, 32 << 10, 50 * thread + round);
                        volume.write_blocking(&write).unwrap();
                        if round % 16 == thread {
                            volume.flush().unwrap();
                        }
                    }
                });
            }
        });
        let written = contents(&volume);
        assert!(contents(&reopen(&disk, Fault::Kill).unwrap()) == written);
    });
}

#[test]
fn a_log_goes_with_the_last_reason_to_keep_it() {
    let (disk, volume) = owner(64 << 10);
    commit(&volume, &data(0, 4096, 1)).unwrap();
    volume.stop_tracking_if_unused().unwrap();
    assert!(
        disk.open(Path::new(LOG)).unwrap().is_none() && disk.used_memory(Piece::Writes).is_empty()
    );
    assert_eq!(contents(&reopen(&disk, Fault::PowerCut).unwrap())[0], 1);
}

#[test]
fn no_erased_end_of_the_change_index_or_of_the_log_hides_a_write_from_a_peers_backlog() {
    seeds(0..300, || {
        let (disk, volume) = owner(4 << 20);
        let peer = ResumeState::new(CopyId(2), 1, false);
        let backlog = |it: &Arc<Tracker>| it.reset_peer_tracker(peer, PackedBlocks::default());
        volume.track(backlog).unwrap();
        let (tracker, mut last_record) = (volume.tracker().unwrap(), Vec::new());
        for value in 0..fastrand::u8(1..6) {
            // The log has only the places of a large write.
            let write = data(0, [4096, 2 << 20][fastrand::usize(..2)], value);
            last_record = blocks_changed_by(&disk, || commit(&volume, &write).unwrap());
            fastrand::bool().then(|| tracker.record_sync().unwrap());
        }
        let newest = tracker.applied_sequence();
        fastrand::bool().then(|| volume.close().unwrap());

        let names = disk.list().into_iter().map(|(name, _)| name);
        let index = names
            .into_iter()
            .find(|it| it.to_string_lossy().starts_with("intents"));
        let (name, blocks) = match index.filter(|_| fastrand::bool()) {
            Some(index) => {
                let last = disk.used_bytes(&index).last().unwrap() / BLOCK_BYTES;
                (index, Vec::from_iter(last.saturating_sub(1)..=last))
            }
            None => (LOG.into(), last_record),
        };
        (blocks.into_iter()).for_each(|block| disk.spoil(&name, block, BadSector::Erased));
        if let Some(tracker) = reopen(&disk, Fault::PowerCut)
            .ok()
            .and_then(|it| it.tracker())
        {
            let has_backlog = tracker.peer_tracker(CopyId(2)).is_some();
            assert!(!has_backlog || tracker.applied_sequence() >= newest);
        }
    });
}
