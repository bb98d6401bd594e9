//! A standby of a protected VM that becomes the owner keeps the VM's last common point. So does one whose
//! drive refuses writes, or fails reads for a while.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidewater_ownership::{CopyId, Cut, CutId, DiskId, DurableEpochs, Epoch, Position, Sequence};
use tidewater_simulation::{BadSector, Disk, Fault, interleaved, new_identity, seeds};
use tidewater_volume::storage::{Limits, PointKeeper, Reserve, Stake, WithReserve, block_on};
use tidewater_volume::{BLOCK_BYTES, RecoveryPoint, StandbyGroup, Volume, WriteOp};

const BLOCKS: u64 = 16;
const SIZE_BYTES: u64 = BLOCKS * BLOCK_BYTES;
/// At the cut, this many blocks are full of ones, and the others are holes.
const FILLED_BLOCKS: u64 = 12;

fn write(offset: u64, length: u64, mark: u8) -> WriteOp {
    let data = vec![mark; usize::try_from(length).unwrap()].into();
    WriteOp::Data { offset, data }
}

fn group(volume: &Arc<Volume>) -> StandbyGroup {
    StandbyGroup::from_iter([Arc::clone(volume)])
}

/// Returns a standby that has pinned a cut, has received a later write, and has then won the disk.
fn winner() -> (Disk, Arc<Volume>) {
    winner_with(Limits::default())
}

fn seal(volume: &Volume, sequence: u64) -> std::io::Result<()> {
    let position = Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    };
    let taken_at = 0;
    (volume
        .replica()
        .seal_point(RecoveryPoint { position, taken_at }, true))
    .map(drop)
}

/// Returns a standby that has pinned a cut, and has received a later write.
fn standby_with(limits: Limits) -> (Disk, Arc<Volume>) {
    let disk = Disk::new(limits);
    let identity = new_identity(CopyId(2));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, SIZE_BYTES).unwrap());
    let replica = volume.replica();
    let seal = |sequence| seal(&volume, sequence).unwrap();
    seal(0);
    (replica.apply(write(0, FILLED_BLOCKS * BLOCK_BYTES, 1))).unwrap();
    seal(1);
    let cut = Cut {
        id: CutId(1),
        disks: vec![identity.disk],
        taken_at: 0,
    };
    replica.mark_cut(cut).unwrap();
    replica.apply(write(0, BLOCK_BYTES, 2)).unwrap();
    seal(2);
    assert!(group(&volume).advance().unwrap().is_some());
    (disk, volume)
}

fn winner_with(limits: Limits) -> (Disk, Arc<Volume>) {
    let (disk, volume) = standby_with(limits);
    let epochs = DurableEpochs {
        won: Epoch(2),
        asked: Epoch(2),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    (disk, volume)
}

/// Makes a guest's random requests, until one fails.
fn serve(volume: &Arc<Volume>, is_tracked: bool) -> std::io::Result<()> {
    volume.become_owner_with(true)?;
    if is_tracked {
        volume.track(|_| Ok(()))?;
    }
    for _ in 0..fastrand::u8(1..12) {
        let (offset, length) = (
            fastrand::u64(..BLOCKS * 7) * 512,
            fastrand::u64(1..16) * 512,
        );
        match fastrand::u8(..6) {
            0 => volume.flush()?,
            1 => volume.apply_staged()?,
            2 => volume.write_blocking(&WriteOp::Zero { offset, length })?,
            _ => volume.write_blocking(&write(offset, length, 7))?,
        }
    }
    Ok(())
}

/// Checks the common point if there is one, and returns whether there is.
fn check_cut(volume: &Arc<Volume>) -> bool {
    let point = group(volume).open(|_| true, u64::MAX).unwrap();
    for reader in point.iter().flat_map(|point| point.readers.values()) {
        let found = reader.read(0..SIZE_BYTES).unwrap();
        let mut blocks = (0..).zip(found.chunks(4096));
        let is_right = |(number, block): (u64, &[u8])| {
            (block.iter()).all(|byte| *byte == u8::from(number < FILLED_BLOCKS))
        };
        assert!(blocks.all(is_right), "the common point has changed");
    }
    point.is_some()
}

/// Checks that there is a common point, which lacks just `lost` and has all other blocks right.
fn expect_cut_without(volume: &Arc<Volume>, lost: u64) {
    let point = group(volume).open(|_| true, u64::MAX).unwrap();
    let (_, reader) = point.expect("it is kept").readers.pop_first().unwrap();
    for block in 0..SIZE_BYTES / BLOCK_BYTES {
        let right = vec![u8::from(block < FILLED_BLOCKS); 4096];
        let found = reader.read(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES);
        assert!(found.ok() == (block != lost).then_some(right), "{block}");
    }
}

#[test]
fn an_owner_shows_its_last_cut_after_writes_and_crashes_and_never_another() {
    seeds(0..1500, || {
        let (disk, mut volume) = winner();
        let mut has_had_error = false;
        for _ in 0..3 {
            let crash = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
            let has_error = fastrand::u8(..4) == 0;
            has_had_error |= has_error;
            let fault = if has_error { Fault::Error } else { crash };
            disk.arm(fault, fastrand::u32(..120));
            serve(&volume, fastrand::bool()).ok();
            disk.crash(crash);
            drop(volume);
            disk.restart();
            disk.heal();
            volume = Arc::new(Volume::open(Arc::new(disk.clone())).unwrap().unwrap());
            assert!(check_cut(&volume) || has_had_error, "the cut was lost");
        }
    });
}

#[test]
fn a_reader_of_an_owners_cut_stays_at_it_and_released_pins_stay_released() {
    seeds(0..50, || {
        let (disk, volume) = winner();
        volume.become_owner_with(true).unwrap();
        let point = group(&volume).open(|_| true, u64::MAX).unwrap().unwrap();
        let reader = point.readers.into_values().next().unwrap();
        let before = reader.read(0..SIZE_BYTES).unwrap();
        volume.write_blocking(&write(0, SIZE_BYTES, 7)).unwrap();
        assert!(reader.read(0..SIZE_BYTES).unwrap() == before);

        volume.replica().discard_pins().unwrap();
        serve(&volume, fastrand::bool()).unwrap();
        disk.crash(Fault::PowerCut);
        drop((reader, volume));
        disk.restart();
        let volume = Arc::new(Volume::open(Arc::new(disk)).unwrap().unwrap());
        assert!(!check_cut(&volume));
    });
}

#[test]
fn a_large_trim_leaves_little_to_be_saved_while_later_requests_wait() {
    let (disk, volume) = winner_with(Limits {
        batch_bytes: BLOCK_BYTES,
        ..Limits::default()
    });
    volume.become_owner_with(true).unwrap();
    volume.track(|_| Ok(())).unwrap();
    let saved_bytes = || disk.used_bytes(Path::new("layer.0")).len() as u64;
    let trim = WriteOp::zero(0..SIZE_BYTES);
    volume.write_blocking(&trim).unwrap();
    let before = saved_bytes();
    volume.flush().unwrap();
    volume.apply_staged().unwrap();
    assert!(saved_bytes() - before <= 2 * BLOCK_BYTES);
    assert!(check_cut(&volume));
}

/// Returns a standby whose pin has a layer, and whose journal holds a write that must be saved there.
fn standby_about_to_save() -> (Disk, Arc<Volume>) {
    let (disk, volume) = standby_with(Limits::default());
    volume.replica().reset_to_last_point().unwrap();
    (volume.replica().apply(write(BLOCK_BYTES, BLOCK_BYTES, 3))).unwrap();
    seal(&volume, 3).unwrap();
    (disk, volume)
}

#[test]
fn a_standby_keeps_its_cut_while_its_drive_refuses_writes() {
    let (disk, volume) = standby_about_to_save();
    disk.refuse_writes(Path::new("layer.0"), true);
    for _ in 0..3 {
        let folded = volume.replica().reset_to_last_point();
        assert!(
            folded.is_err(),
            "a block was overwritten without being saved"
        );
    }
    disk.refuse_writes(Path::new("layer.0"), false);
    volume.replica().reset_to_last_point().unwrap();
    assert!(check_cut(&volume), "the cut was lost");
}

#[test]
fn a_standby_keeps_its_cut_and_goes_on_past_an_unwritable_sector_in_its_layer() {
    let (disk, volume) = standby_about_to_save();
    // The first saved block is in block 1, after the head.
    disk.spoil(Path::new("layer.0"), 2, BadSector::Unwritable);
    volume.replica().reset_to_last_point().unwrap();
    assert!(check_cut(&volume), "the cut was lost");
}

/// Returns an owner that has saved a block for its pin, and has not saved the next one.
fn owner_about_to_save() -> (Disk, Arc<Volume>) {
    let (disk, volume) = winner();
    volume.become_owner_with(true).unwrap();
    volume.write_blocking(&write(0, BLOCK_BYTES, 7)).unwrap();
    volume.flush().unwrap();
    (disk, volume)
}

#[test]
fn an_owner_keeps_its_cut_while_its_drive_refuses_writes() {
    let (disk, volume) = owner_about_to_save();
    disk.fail_syncs();
    for _ in 0..3 {
        (volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7))).ok();
    }
    disk.heal();
    assert!(check_cut(&volume), "the cut was lost");
    (volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7))).unwrap();
    assert!(check_cut(&volume), "the cut was lost");
}

#[test]
fn a_refused_layer_is_not_taken_for_a_bad_sector_of_the_image() {
    let (disk, volume) = owner_about_to_save();
    volume.track(|_| Ok(())).unwrap();
    volume.write_blocking(&write(0, BLOCK_BYTES, 8)).unwrap();
    volume.flush().unwrap();
    (volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7))).unwrap();
    let refuse_new_data = |refuses| {
        disk.refuse_writes(Path::new("layer.0"), refuses);
        disk.refuse_writes_to_new_files(refuses);
    };

    refuse_new_data(true);
    // The refusal lasts until the owner has looked for bad sectors.
    let (mut task, mut now) = (volume.tracker().unwrap().task().unwrap(), Instant::now());
    for _ in 0..200 {
        now += Duration::from_secs(1);
        task.start_due(now);
        while block_on(task.finish_one(|| now)) {}
    }
    assert!(volume.apply_staged().is_err());
    refuse_new_data(false);

    volume.apply_staged().unwrap();
    assert!(check_cut(&volume), "the cut was lost");
}

#[test]
fn one_error_does_not_cost_an_owner_its_cut() {
    for operations in 0..20 {
        let (disk, volume) = owner_about_to_save();
        disk.arm(Fault::Error, operations);
        // An error in a flush would stop the whole drive.
        tidewater_simulation::Drives::KeepingCaches
            .run(|| volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7)));
        disk.heal();
        assert!(check_cut(&volume), "the cut was lost at {operations}");
    }
}

#[test]
fn a_layer_that_alone_refuses_writes_does_not_stop_a_guest() {
    let (disk, volume) = owner_about_to_save();
    disk.refuse_writes(Path::new("layer.0"), true);
    (volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7))).unwrap();
    assert!(!check_cut(&volume));
}

#[test]
fn an_owner_keeps_its_cut_while_its_drive_fails_reads_for_a_while() {
    let (disk, volume) = owner_about_to_save();
    disk.set_unreadable_time(Duration::MAX);
    disk.spoil(Path::new("image"), 1, BadSector::Unreadable);
    // The fault outlasts several tries, each of which takes about thirty operations.
    let (faulty, mut operations) = (disk.clone(), 0);
    let end_fault = move || {
        operations += 1;
        if operations == 150 {
            faulty.make_readable();
        }
    };
    let write = write(BLOCK_BYTES, BLOCK_BYTES, 7);
    interleaved(end_fault, || volume.write_blocking(&write)).unwrap();
    assert!(check_cut(&volume), "the cut was lost");
}

#[test]
fn an_old_block_that_stays_unreadable_stops_no_guest_and_costs_the_cut_only_that_block() {
    let (disk, volume) = owner_about_to_save();
    // The time of the failed tries is kept with a reserve, which this gives the copy.
    let volume = kill(&disk, volume)().unwrap();
    assert!(check_cut(&volume));
    disk.set_unreadable_time(Duration::from_millis(20));
    disk.spoil(Path::new("image"), 1, BadSector::Unreadable);
    (volume.write_blocking(&write(BLOCK_BYTES, BLOCK_BYTES, 7))).unwrap();
    expect_cut_without(&volume, 1);
}

/// Makes one block of each of a standby's files unreadable in turn. `go_on` must then read that block.
fn with_each_file_unreadable(go_on: impl Fn(Disk, Arc<Volume>)) {
    // The log repairs any one block, and a layer has each head twice.
    for (name, blocks) in [
        ("image", &[1][..]),
        ("standby.0", &[1, 2]),
        ("layer.0", &[0, 257]),
    ] {
        println!("the blocks {blocks:?} of {name} are unreadable");
        let (disk, volume) = standby_about_to_save();
        disk.set_unreadable_time(Duration::MAX);
        (blocks.iter())
            .for_each(|block| disk.spoil(Path::new(name), *block, BadSector::Unreadable));
        go_on(disk, volume);
    }
}

/// Kills the standby's agent. Returns what opens the copy in the next one.
fn kill(disk: &Disk, volume: Arc<Volume>) -> impl Fn() -> std::io::Result<Arc<Volume>> {
    disk.crash(Fault::Kill);
    drop(volume);
    disk.restart();
    let directory = Arc::new(WithReserve {
        directory: disk.clone(),
        reserve: Arc::<Reserve>::default(),
    });
    move || Ok(Arc::new(Volume::open(directory.clone())?.unwrap()))
}

fn expect_both_points(volume: &Arc<Volume>) {
    assert!(check_cut(volume), "the cut was lost");
    assert_eq!(volume.replica().durable_position().sequence, Sequence(3));
}

#[test]
fn a_standby_keeps_its_points_while_its_drive_fails_reads_for_a_while() {
    with_each_file_unreadable(|disk, volume| {
        for _ in 0..3 {
            volume.replica().reset_to_last_point().ok();
        }
        disk.make_readable();
        volume.replica().reset_to_last_point().unwrap();
        expect_both_points(&volume);
    });
}

#[test]
fn a_standby_keeps_its_points_if_its_drive_fails_reads_while_it_is_opened() {
    with_each_file_unreadable(|disk, volume| {
        let open = kill(&disk, volume);
        // The agent starts a replica over if it is told that the copy is damaged.
        assert_ne!(open().unwrap_err().kind(), std::io::ErrorKind::InvalidData);
        disk.make_readable();
        expect_both_points(&open().unwrap());
    });
}

#[test]
fn a_standby_that_must_keep_what_it_cannot_read_is_opened_without_it() {
    #[derive(Debug)]
    struct OwnerIsDead;
    impl PointKeeper for OwnerIsDead {
        fn may_give_up(&self, _: CopyId, _: Stake, _: std::time::Instant) -> bool {
            false
        }
    }
    with_each_file_unreadable(|disk, volume| {
        disk.set_unreadable_time(Duration::ZERO);
        disk.crash(Fault::Kill);
        drop(volume);
        disk.restart();
        let (directory, reserve) = (disk.clone(), Arc::<Reserve>::default());
        reserve.point_keeper.get_or_init(|| Box::new(OwnerIsDead));
        let opened = Volume::open(Arc::new(WithReserve { directory, reserve }));
        let volume = Arc::new(opened.unwrap().unwrap());
        let replica = volume.replica();
        assert!(replica.point().is_some() && replica.why_unread().is_some());
        assert!(replica.begin_stream().is_err() && replica.retry_reading().is_err());
        assert!(replica.open_frozen_view(u64::MAX).is_err());

        disk.make_readable();
        replica.retry_reading().unwrap();
        assert_eq!(replica.why_unread(), None);
        expect_both_points(&volume);
    });
}

#[test]
fn a_standby_is_opened_once_a_block_has_stayed_unreadable() {
    with_each_file_unreadable(|disk, volume| {
        disk.set_unreadable_time(Duration::from_millis(20));
        let is_in_image = disk.sound_blocks(Path::new("image")).is_empty();
        let open = kill(&disk, volume);
        let mut tries = (0..1000).map(|_| {
            std::thread::sleep(Duration::from_millis(5));
            open()
        });
        let volume = tries.find_map(Result::ok).unwrap();
        match is_in_image {
            true => expect_cut_without(&volume, 1),
            false => assert!(!check_cut(&volume)),
        }
    });
}

#[test]
fn a_reader_does_not_wait_while_the_common_point_is_being_moved_on() {
    let disks = [1, 2].map(DiskId::from_u128);
    let standbys = disks.map(|disk| {
        let mut identity = new_identity(CopyId(2));
        identity.disk = disk;
        Arc::new(Volume::create(Arc::new(Disk::default()), &identity, SIZE_BYTES).unwrap())
    });
    let receive_cut = |volume: &Volume, number: u8| {
        (volume.replica().apply(write(0, BLOCK_BYTES, number))).unwrap();
        let cut = Cut {
            id: CutId(number.into()),
            disks: disks.into(),
            taken_at: 0,
        };
        volume.replica().mark_cut(cut).unwrap();
        seal(volume, number.into()).unwrap();
    };
    for volume in &standbys {
        seal(volume, 0).unwrap();
        receive_cut(volume, 1);
    }
    let group = StandbyGroup::from_iter(standbys.clone());
    assert!(group.advance().unwrap().is_some());
    receive_cut(&standbys[0], 2);

    // The first standby's drive does not store its next pin until the second has been read.
    let mut readers_group = Some(group.clone());
    let read_meanwhile = move || {
        let Some(group) = readers_group.take() else {
            return;
        };
        let (opened, reader) = mpsc::channel();
        std::thread::spawn(move || opened.send(group.open_one(disks[1], u64::MAX)).ok());
        let reader = reader.recv_timeout(Duration::from_secs(30));
        let reader = reader.expect("the reader waits").unwrap().unwrap();
        assert_eq!(reader.read(0..BLOCK_BYTES).unwrap()[0], 1);
    };
    interleaved(read_meanwhile, || group.advance()).unwrap();
    assert_eq!(standbys[0].replica().pinned_cuts().len(), 2);
}

#[test]
fn a_standby_keeps_its_points_if_reads_fail_twice_with_a_long_pause() {
    with_each_file_unreadable(|disk, volume| {
        let time = Duration::from_millis(20);
        disk.set_unreadable_time(time);
        let open = kill(&disk, volume);
        assert!(open().is_err());
        // Nothing is read meanwhile, so the drive may have been sound.
        std::thread::sleep(2 * time);
        assert!(open().is_err(), "the block was taken for a bad sector");
        disk.make_readable();
        expect_both_points(&open().unwrap());
    });
}
