//! One bad sector costs that sector, and not the disk. Whatever it does cost is admitted.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_simulation::Peer::Destination;
use tidewater_simulation::{BadSector, Disk, Fault, World, interleaved, seeds};
use tidewater_volume::storage::{Directory, Limits, block_on};
use tidewater_volume::{BLOCK_BYTES, BlockRange, Volume};

const IMAGE: &str = "image";

/// Returns a world whose owner has three flushed blocks, and tracks its writes for a move.
fn moving() -> World {
    let mut world = World::new(24, 0..0, Limits::default());
    world.write(0..24);
    assert!(world.flush());
    world.converge(Destination);
    world
}

fn contents(volume: &Arc<Volume>) -> Vec<u8> {
    block_on(volume.read(0..volume.size_bytes()))
        .unwrap()
        .to_vec()
}

/// Ends the owner with `fault`, and returns its disk and what the guest had written.
fn end(world: World, fault: Fault) -> (Disk, Vec<u8>) {
    let (disk, written) = (world.disk(None).clone(), contents(world.volume(None)));
    disk.crash(fault);
    drop(world);
    disk.restart();
    (disk, written)
}

fn open(disk: &Disk) -> Arc<Volume> {
    Arc::new(Volume::open(Arc::new(disk.clone())).unwrap().unwrap())
}

/// Spoils each block of each file of the owner that `prepare` leaves, in turn, and has `check` open the copy.
fn with_each_block_spoilt(
    prepare: impl Fn() -> (Disk, Vec<u8>) + Sync,
    how: BadSector,
    check: impl Fn(&str, &Arc<Volume>, &[u8]) + Sync,
) {
    seeds(0..3, || {
        let seed = fastrand::get_seed();
        let (sound, _) = prepare();
        for (name, _) in sound.list().iter().filter(|(name, _)| name != IMAGE) {
            for block in sound.sound_blocks(name) {
                fastrand::seed(seed);
                let (disk, written) = prepare();
                disk.spoil(name, block, how);
                check(&name.to_string_lossy(), &open(&disk), &written);
            }
        }
    });
}

fn staged() -> (Disk, Vec<u8>) {
    let mut world = moving();
    world.write(0..1);
    world.write(8..24);
    end(world, Fault::Kill)
}

#[test]
fn staged_writes_that_go_with_a_bad_sector_are_admitted_after_a_kill() {
    for how in [BadSector::Erased, BadSector::Unreadable] {
        with_each_block_spoilt(staged, how, |name, volume, written| {
            assert!(
                volume.lost_writes() || contents(volume) == written,
                "{name}"
            );
        });
    }
}

/// The destination would otherwise never be sent the blocks of the last batch.
#[test]
fn an_erased_end_of_the_change_index_does_not_pass_for_a_torn_write() {
    seeds(0..3, || {
        let seed = fastrand::get_seed();
        for block in 0..2 {
            fastrand::seed(seed);
            let mut world = moving();
            // These entries fill the log's first block.
            let log = |disk: &Disk| {
                let mut names = disk.list().into_iter().map(|(name, _)| name);
                (names.find(|name| name.to_string_lossy().starts_with("intents"))).unwrap()
            };
            let is_short = |disk: &Disk| disk.used_bytes(&log(disk)).len() < 4000;
            while is_short(world.disk(None)) {
                world.write(0..1);
                world.volume(None).apply_staged().unwrap();
            }
            for _ in 0..20 {
                world.write(8..9);
                world.volume(None).apply_staged().unwrap();
            }
            let disk = world.disk(None).clone();
            let last = disk.used_bytes(&log(&disk)).last().unwrap() / BLOCK_BYTES;
            let reached = world.volume(None).sent_position();
            let (disk, _) = end(world, Fault::Kill);
            disk.spoil(&log(&disk), last - block, BadSector::Erased);
            assert!(open(&disk).sent_position() >= reached);
        }
    });
}

#[test]
fn an_unreadable_sector_beside_the_image_costs_no_flushed_write() {
    let flushed = || {
        let mut world = moving();
        for sector in 0..7 {
            world.write(sector..sector + 1);
            assert!(world.flush());
        }
        end(world, Fault::PowerCut)
    };
    with_each_block_spoilt(flushed, BadSector::Unreadable, |name, volume, written| {
        assert!(contents(volume) == written, "{name}");
    });
}

#[test]
fn a_whole_block_is_moved_off_a_bad_sector_while_its_copy_serves() {
    seeds(0..150, || {
        let mut world = moving();
        let volume = Arc::clone(world.volume(None));
        let old = contents(&volume);
        (world.disk(None)).spoil(Path::new(IMAGE), 1, BadSector::Unwritable);
        world.write(0..24);
        let written = contents(&volume);
        let fault = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
        let disk = world.disk(None).clone();

        disk.arm(fault, fastrand::u32(..90));
        let is_applied = volume.apply_staged().is_ok();
        assert!(is_applied || disk.is_down());

        disk.crash(fault);
        drop((volume, world));
        disk.restart();
        let volume = open(&disk);
        let may_lose = fault == Fault::PowerCut || (!is_applied && volume.lost_writes());
        let found = contents(&volume);
        let is_right = |at: usize| found[at] == written[at] || (may_lose && found[at] == old[at]);
        assert!((0..found.len()).all(is_right));
    });
}

#[test]
fn no_reader_sees_a_hole_while_a_partly_written_block_is_moved() {
    seeds(0..20, || {
        let mut world = moving();
        let volume = Arc::clone(world.volume(None));
        volume.image().set_thick(fastrand::bool());
        (world.disk(None)).spoil(Path::new(IMAGE), 1, BadSector::Unwritable);
        world.write(8..9);
        let written = contents(&volume);
        let (reader, rest) = (Arc::clone(&volume), written[4608..8192].to_vec());
        let read = move || {
            let image = reader.image();
            assert!(!image.is_hole(&(4096..8192)).unwrap());
            let data = image.data_in(4096..8192).next().unwrap().unwrap();
            assert_eq!(data, 4096..8192);
            assert!(image.read(4608..8192).unwrap() == rest);
        };
        interleaved(read, || volume.apply_staged()).unwrap();
        assert!(contents(&volume) == written);
        world.write(8..10);
        volume.apply_staged().unwrap();
        assert!(contents(&volume) != written);
        assert!(volume.unreadable().get().is_empty());
    });
}

#[test]
fn the_unreadable_sectors_of_a_moved_block_are_lost_and_its_flushed_write_is_kept() {
    seeds(0..150, || {
        let mut world = moving();
        let (disk, volume) = (world.disk(None).clone(), Arc::clone(world.volume(None)));
        world.write(8..9);
        let written = contents(&volume);
        disk.spoil(Path::new(IMAGE), 1, BadSector::Unwritable);
        disk.spoil(Path::new(IMAGE), 1, BadSector::Unreadable);
        volume.flush().unwrap();
        let check = |volume: &Arc<Volume>| {
            for sector in 0..24 {
                let read = block_on(volume.read(512 * sector as u64..512 * (sector as u64 + 1)));
                let expected = &written[512 * sector..][..512];
                let is_lost = (9..16).contains(&sector);
                assert_eq!(read.ok().as_deref(), Some(expected).filter(|_| !is_lost));
            }
            assert_eq!(volume.unreadable().get(), [BlockRange::single(1)]);
        };

        let fault = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
        if fastrand::bool() {
            volume.apply_staged().unwrap();
            check(&volume);
        }
        disk.arm(fault, fastrand::u32(..150));
        assert!(volume.apply_staged().is_ok() || disk.is_down());
        disk.crash(fault);
        drop((volume, world));
        disk.restart();
        check(&open(&disk));
    });
}

#[test]
fn a_write_that_a_bad_sector_keeps_refusing_is_given_up_and_the_rest_is_served() {
    seeds(0..10, || {
        let mut world = moving();
        let volume = Arc::clone(world.volume(None));
        let old = contents(&volume);
        (world.disk(None)).spoil(Path::new(IMAGE), 1, BadSector::Unwritable);
        // The block cannot be moved, because the drive takes no write to a new block either.
        world.disk(None).refuse_writes_to_new_files(true);
        world.write(0..15);
        world.write(16..24);
        let mut task = volume.tracker().unwrap().task().unwrap();
        let mut now = Instant::now();
        for round in 0..200 {
            now += Duration::from_secs(1);
            task.start_due(now);
            while block_on(task.finish_one(|| now)) {}
            if round == 50 {
                assert!(!volume.lost_writes(), "an error may yet pass");
                assert!(!volume.is_waiting_for_device(), "the device has answered");
            }
        }
        assert!(volume.image().failure().is_some());
        drop((task, volume));
        world.disk(None).refuse_writes_to_new_files(false);

        let (disk, mut expected) = end(world, Fault::Kill);
        expected[4096..8192].copy_from_slice(&old[4096..8192]);
        let volume = open(&disk);
        assert!(volume.lost_writes() && contents(&volume) == expected);
    });
}

#[test]
fn a_flushed_write_is_moved_off_a_bad_sector_whenever_the_power_fails() {
    seeds(0..150, || {
        let mut world = moving();
        for sector in 0..7 {
            world.write(sector..sector + 1);
            assert!(world.flush());
        }
        for block in [1, 2] {
            (world.disk(None)).spoil(Path::new(IMAGE), block, BadSector::Unwritable);
        }
        world.write(15..17);
        assert!(world.flush(), "the log takes the write");
        let (disk, written) = end(world, Fault::PowerCut);

        disk.arm(Fault::PowerCut, fastrand::u32(..120));
        drop(Volume::open(Arc::new(disk.clone())));
        disk.restart();
        assert!(contents(&open(&disk)) == written);
    });
}

#[test]
fn a_state_file_is_moved_off_a_sector_that_cannot_be_written() {
    let (disk, written) = staged();
    disk.spoil(Path::new("state"), 0, BadSector::Unwritable);
    assert!(contents(&open(&disk)) == written);
}

#[test]
fn a_log_is_moved_off_a_sector_that_cannot_be_written() {
    let mut world = moving();
    let commit = |world: &mut World| {
        (0..12).all(|sector| {
            world.write(sector..sector + 1);
            world.flush()
        })
    };
    assert!(commit(&mut world));
    world.volume(None).close().unwrap();
    let disk = world.disk(None).clone();
    disk.spoil(Path::new("log"), 0, BadSector::Unwritable);
    world.crash(None, Fault::Kill);
    // A commit that fails on a real drive counts in this way.
    disk.fail_syncs();
    let neighbour = disk.create(Path::new("neighbour")).unwrap();
    neighbour.sync().unwrap_err();
    disk.heal();

    assert!(commit(&mut world));
}

/// Recovery appends to the change index, and one that replaces a damaged one is written to the same file.
#[test]
fn a_change_index_is_moved_off_a_sector_that_cannot_be_written() {
    for (is_applied, is_unreadable) in [(true, false), (false, false), (true, true)] {
        let mut world = moving();
        world.write(0..8);
        if is_applied {
            world.volume(None).apply_staged().unwrap();
        }
        let (disk, written) = end(world, Fault::Kill);
        let mut names = disk.list().into_iter().map(|(name, _)| name);
        let log = (names.find(|name| name.to_string_lossy().starts_with("intents"))).unwrap();
        disk.spoil(&log, 0, BadSector::Unwritable);
        if is_unreadable {
            disk.spoil(&log, 0, BadSector::Unreadable);
        }

        let volume = open(&disk);
        assert!(volume.lost_writes() || contents(&volume) == written);
        assert!((0..2).any(|_| volume.track(|_| Ok(())).is_ok()));
    }
}

#[test]
fn a_small_file_is_read_although_its_damaged_half_cannot_be_repaired() {
    let (disk, written) = staged();
    for how in [BadSector::Unreadable, BadSector::Unwritable] {
        disk.spoil(Path::new("identity"), 0, how);
    }
    assert!(contents(&open(&disk)) == written);
}
