//! An image on a file system of its own, which can be reverted while the copy's state is not.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Position, Validity};
use tidewater_simulation::{Disk, Fault, SavedImage, interleaved, new_identity, seeds};
use tidewater_volume::{PackedBlocks, ResumeState, Volume, WriteOp};

const SIZE_BYTES: u64 = 1 << 16;

fn create() -> (Disk, Arc<Volume>) {
    let disk = Disk::default();
    disk.separate_image();
    let identity = new_identity(CopyId(1));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, SIZE_BYTES).unwrap());
    (disk, volume)
}

fn open(disk: &Disk) -> io::Result<Arc<Volume>> {
    Volume::open(Arc::new(disk.clone())).map(|volume| Arc::new(volume.expect("the copy exists")))
}

fn revert(disk: &Disk, saved_state: SavedImage) -> Arc<Volume> {
    disk.revert_image(saved_state);
    disk.restart();
    open(disk).unwrap()
}

fn write(volume: &Arc<Volume>, value: u8) -> io::Result<()> {
    volume.write_blocking(&WriteOp::Data {
        offset: 0,
        data: vec![value; 512].into(),
    })
}

fn write_and_flush(volume: &Arc<Volume>, value: u8) -> io::Result<()> {
    write(volume, value).and_then(|()| volume.flush())
}

fn read(volume: &Arc<Volume>) -> u8 {
    volume.image().read(0..512).unwrap()[0]
}

fn track(volume: &Arc<Volume>) -> io::Result<()> {
    volume.track(|_| Ok(()))
}

fn is_quarantined(volume: &Arc<Volume>) -> bool {
    volume.epochs().validity == Validity::Quarantined
}

/// Runs `work`, and returns a snapshot of the image from just before any one of its operations.
fn save_during(disk: &Disk, work: impl FnOnce()) -> SavedImage {
    let saved_states = Rc::new(RefCell::new(Vec::new()));
    let (disk, taken) = (disk.clone(), Rc::clone(&saved_states));
    interleaved(move || taken.borrow_mut().push(disk.save_image()), work);
    fastrand::choice(saved_states.take()).expect("the work does some I/O")
}

fn take_random_step(volume: &Arc<Volume>) -> io::Result<()> {
    match fastrand::u8(..12) {
        0 => track(volume),
        1 => volume.track_only(&[]),
        2 => volume.grow(volume.size_bytes() + 4096),
        3 => volume.close(),
        4 | 5 => volume.bump_durable_sequence(),
        6..9 => volume.flush(),
        _ => write(volume, fastrand::u8(..)),
    }
}

#[test]
fn no_crash_or_failure_at_any_operation_looks_like_a_rollback() {
    seeds(0..2000, || {
        let (disk, _) = create();
        let faults = [Fault::Kill, Fault::PowerCut, Fault::Error, Fault::Full];
        for _ in 0..8 {
            disk.arm(fastrand::choice(faults).unwrap(), fastrand::u32(..150));
            if let Ok(volume) = open(&disk) {
                assert!(!is_quarantined(&volume));
                (0..30).try_for_each(|_| take_random_step(&volume)).ok();
            }
            disk.crash(fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap());
            disk.restart();
        }
        assert!(!is_quarantined(&open(&disk).unwrap()));
    });
}

#[test]
fn a_tracked_flush_is_never_undone_without_notice() {
    seeds(0..1000, || {
        let (disk, volume) = create();
        track(&volume).unwrap();
        let saved_state = save_during(&disk, || {
            write_and_flush(&volume, 1).unwrap();
            // Recovery applies the last batch again, which would repair the image by chance.
            volume.write_blocking(&WriteOp::zero(4096..8192)).unwrap();
            volume.apply_staged().unwrap();
        });
        let volume = revert(&disk, saved_state);
        assert!(is_quarantined(&volume) || read(&volume) == 1);
    });
}

#[test]
fn an_untracked_flush_is_protected_by_a_report_a_new_peer_a_stop_or_a_restart() {
    seeds(0..1000, || {
        let (disk, volume) = create();
        let saved_state = save_during(&disk, || {
            write_and_flush(&volume, 1).unwrap();
            match fastrand::u8(..4) {
                0 => volume.bump_durable_sequence().unwrap(),
                1 => track(&volume).unwrap(),
                2 => volume.close().unwrap(),
                _ => drop(open(&disk).unwrap()),
            }
        });
        let volume = revert(&disk, saved_state);
        assert!(is_quarantined(&volume) || read(&volume) == 1);
    });
}

#[test]
fn logs_that_were_rolled_back_are_never_replayed_over_a_later_flush() {
    seeds(0..1000, || {
        let (disk, volume) = create();
        track(&volume).unwrap();
        let saved_states = Rc::new(RefCell::new(Vec::new()));
        let (watched, taken) = (disk.clone(), Rc::clone(&saved_states));
        let take = move || taken.borrow_mut().push(watched.save_beside_image());
        interleaved(take, || {
            write(&volume, 1).unwrap();
            volume.apply_staged().unwrap();
            if fastrand::bool() {
                volume.flush().unwrap();
            }
            write(&volume, 2).unwrap();
        });
        write_and_flush(&volume, 3).unwrap();

        disk.revert_beside_image(fastrand::choice(saved_states.take()).unwrap());
        disk.restart();
        let volume = open(&disk).unwrap();
        assert_eq!(read(&volume), 3);
        assert!(!volume.is_tracked(), "no backlog is trusted");
    });
}

#[test]
fn no_crash_at_any_operation_makes_the_image_look_newer_than_its_logs() {
    seeds(0..1000, || {
        let (disk, volume) = create();
        track(&volume).unwrap();
        for _ in 0..8 {
            let fault = fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap();
            disk.arm(fault, fastrand::u32(..120));
            if let Ok(volume) = open(&disk) {
                assert!(volume.is_tracked());
                while write_and_flush(&volume, fastrand::u8(..)).is_ok() {}
            }
            disk.restart();
        }
    });
}

#[test]
fn a_flush_is_never_undone_without_notice_although_the_counter_is_refused() {
    let (disk, volume) = create();
    write_and_flush(&volume, 1).unwrap();
    volume.bump_durable_sequence().unwrap();
    disk.fill();
    let saved_state = disk.save_image();
    write_and_flush(&volume, 2).unwrap();
    volume.bump_durable_sequence().unwrap();

    assert!(is_quarantined(&revert(&disk, saved_state)));
}

#[test]
fn a_reverted_image_is_left_as_it_was_and_has_no_position() {
    let (disk, volume) = create();
    track(&volume).unwrap();
    write_and_flush(&volume, 1).unwrap();
    let saved_state = disk.save_image();
    volume.grow(2 * SIZE_BYTES).unwrap();
    write_and_flush(&volume, 2).unwrap();
    volume.bump_durable_sequence().unwrap();
    write(&volume, 3).unwrap();

    let mut volume = revert(&disk, saved_state);
    for _ in 0..10 {
        assert!(is_quarantined(&volume));
        assert_eq!(volume.durable_position(), Position::default());
        assert_eq!(read(&volume), 1);
        volume.close().unwrap();
        volume = open(&disk).unwrap();
    }
}

#[test]
fn a_file_system_that_refuses_the_counter_still_takes_flushes() {
    let (disk, volume) = create();
    write_and_flush(&volume, 1).unwrap();
    let saved_state = disk.save_image();
    disk.fill();
    write_and_flush(&volume, 2).unwrap();
    volume.bump_durable_sequence().unwrap();

    disk.make_room();
    volume.close().unwrap();
    assert!(is_quarantined(&revert(&disk, saved_state)));
}

/// Makes an owner that tracks its writes for a peer.
fn create_with_backlog() -> (Disk, Arc<Volume>) {
    let (disk, volume) = create();
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    let (peer, blocks) = (
        ResumeState::new(CopyId(2), 1, false),
        PackedBlocks::default(),
    );
    (volume.track(|tracker| tracker.reset_peer_tracker(peer, blocks))).unwrap();
    (disk, volume)
}

fn has_backlog(volume: &Volume) -> bool {
    (volume.tracker()).is_some_and(|tracker| !tracker.peer_trackers().is_empty())
}

#[test]
fn no_backlog_is_trusted_that_was_rolled_back_before_the_counter_had_risen() {
    seeds(0..20, || {
        let (disk, volume) = create_with_backlog();
        let saved_state = disk.save_beside_image();
        write(&volume, 1).unwrap();
        volume.apply_staged().unwrap();

        disk.revert_beside_image(saved_state);
        disk.restart();
        assert!(!has_backlog(&open(&disk).unwrap()));
    });
}

/// Makes an owner whose image is beside its other files, and that tracks no writes.
fn create_owner() -> (Disk, Arc<Volume>) {
    let (disk, identity) = (Disk::default(), new_identity(CopyId(1)));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, SIZE_BYTES).unwrap());
    volume.persist_epochs(first_epoch(Validity::Live)).unwrap();
    (disk, volume)
}

fn first_epoch(validity: Validity) -> DurableEpochs {
    DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        validity,
        ..DurableEpochs::default()
    }
}

#[test]
fn no_crash_quarantines_an_untracked_owner_whose_last_write_is_sampled() {
    seeds(0..3000, || {
        let (disk, mut volume) = create_owner();
        for _ in 0..4 {
            write_and_flush(&volume, fastrand::u8(..)).unwrap();
            let fault = fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap();
            disk.arm(fault, fastrand::u32(..60));
            let _ = (volume.bump_durable_sequence()).and_then(|()| {
                (0..20).try_for_each(|_| match fastrand::u8(..8) {
                    0 => volume.write_blocking(&WriteOp::Zero {
                        offset: 0,
                        length: 4096,
                    }),
                    1 => track(&volume),
                    2 => volume.track_only(&[]),
                    3 | 4 => volume.flush().and_then(|()| volume.bump_durable_sequence()),
                    _ => write(&volume, fastrand::u8(..)),
                })
            });
            if !disk.is_down() {
                disk.crash(fault);
            }
            disk.heal();
            disk.restart();
            volume = open(&disk).unwrap();
            assert!(!is_quarantined(&volume));
        }
    });
}

#[test]
fn an_evacuated_image_outlasts_a_power_cut() {
    seeds(0..50, || {
        let (disk, volume) = create_owner();
        write(&volume, 1).unwrap();
        volume.persist_epochs(first_epoch(Validity::Stale)).unwrap();
        volume.sync_retired(None).unwrap();
        disk.crash(Fault::PowerCut);
        disk.restart();
        let volume = open(&disk).unwrap();
        assert_eq!(read(&volume), 1, "a retired image outlasts a power cut");
    });
}
