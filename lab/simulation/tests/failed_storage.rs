//! An owner whose storage has failed or is damaged must refuse, instead of serving old data.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;

use tidewater_device::Request;
use tidewater_ownership::Requester;
use tidewater_simulation::Peer::Destination;
use tidewater_simulation::{Disk, Fault, World, seeds};
use tidewater_volume::storage::{Directory, Limits, Slot, block_on};
use tidewater_volume::{Volume, WriteOp};

/// Returns a world whose owner tracks its writes for a move.
fn moving() -> World {
    let mut world = World::new(24, 0..0, Limits::default());
    world.converge(Destination);
    world
}

/// The destination may have the write from the owner's memory, so a flush would succeed there
/// although the guest had read old data here.
#[test]
fn a_guest_cannot_read_from_a_moving_disk_whose_image_failed_to_sync() {
    seeds(0..20, || {
        let mut world = moving();
        world.write(0..8);
        let volume = world.volume(None);
        volume.apply_staged().unwrap();
        world.disk(None).fail_syncs();
        volume.flush().unwrap_err();
        world.disk(None).heal();

        let read = Request::Read {
            offset: 0,
            length: 4096,
        };
        let answer = block_on(volume.execute(Requester::Plain, read, pending()));
        let error = answer.expect_err("the read is refused");
        assert!(error.to_string().contains("syncing the image failed"));
    });
}

/// The drive may have dropped the first write. Writing the log anew would not bring that back.
#[test]
fn a_failed_flush_for_another_file_counts_for_an_image_with_unsynced_writes() {
    seeds(0..20, || {
        let mut world = moving();
        world.write(0..8);
        let volume = Arc::clone(world.volume(None));
        volume.apply_staged().unwrap();
        world.write(8..16);
        world.disk(None).fail_flush();

        assert!(volume.flush().is_err());
        assert!(volume.lost_writes());
    });
}

#[test]
fn a_failed_flush_of_a_full_drive_is_admitted_after_a_kill() {
    seeds(0..20, || {
        let mut world = moving();
        world.write(0..8);
        world.volume(None).apply_staged().unwrap();
        let disk = world.disk(None).clone();
        disk.fill();
        disk.fail_flush();
        disk.crash(Fault::Kill);
        drop(world);
        disk.make_room();
        disk.restart();
        assert!(Volume::open(Arc::new(disk)).unwrap().unwrap().lost_writes());
    });
}

/// The drive may have dropped a part of the journal, behind which nothing is durable.
#[test]
fn a_disk_without_unflushed_writes_confirms_nothing_between_a_failed_flush_and_the_replay() {
    seeds(0..20, || {
        let mut world = moving();
        world.write(0..8);
        assert!(world.flush());
        let disk = world.disk(None).clone();
        disk.fail_flush();

        assert!(!world.flush());
        assert!(Volume::open(Arc::new(disk)).is_err());
        world.crash(None, Fault::Kill);
        world.write(8..16);
        assert!(world.flush());
        world.crash(None, Fault::PowerCut);
    });
}

#[test]
fn a_small_file_can_only_be_read_between_a_failed_flush_and_the_replay() {
    let (disk, name) = (Disk::default(), Path::new("value"));
    let mut slot = Slot::create(&disk, name, &1_u8).unwrap();
    disk.fail_flush();
    assert_eq!(Slot::<u8>::read(&disk, name).unwrap(), Some(1));
    assert!(Slot::<u8>::open(&disk, name).is_err());
    assert!(slot.store(&2).is_err() && disk.sync().is_err());

    disk.restart();
    let (mut slot, _) = Slot::<u8>::open(&disk, name).unwrap().unwrap();
    slot.store(&3).unwrap();
}

/// The destination's sender would otherwise forget blocks that the drive has dropped.
#[test]
fn a_failed_sync_of_another_file_keeps_a_destination_from_storing_a_checkpoint() {
    seeds(0..20, || {
        let world = moving();
        let volume = world.volume(Some(Destination));
        let data = vec![1; 4096].into();
        (volume.replica().apply(WriteOp::Data { offset: 0, data })).unwrap();
        world.disk(Some(Destination)).fail_flush();

        let checkpoint = volume.replica().checkpoint().unwrap();
        assert!(volume.replica().save(checkpoint).is_err());
    });
}

/// The process is killed before it can act on the failure, and the page cache has the new value.
#[test]
fn a_small_file_that_was_read_after_its_sync_had_failed_survives_a_power_cut() {
    seeds(0..50, || {
        let (disk, name) = (Disk::default(), Path::new("value"));
        let mut slot = Slot::create(&disk, name, &1_u8).unwrap();
        disk.fail_syncs();
        slot.store(&2).unwrap_err();
        let reopen = |fault| {
            disk.crash(fault);
            disk.restart();
            Slot::<u8>::open_and_rewrite(&disk, name)
                .unwrap()
                .unwrap()
                .1
        };
        assert_eq!([Fault::Kill, Fault::PowerCut].map(reopen), [2, 2]);
    });
}

/// The first power cut can leave one copy of the value new and the other old. The second can tear the new one.
#[test]
fn a_large_value_that_was_read_after_a_power_cut_survives_another() {
    seeds(0..20, || {
        let name = Path::new("value");
        for (first, second) in (0..4).flat_map(|first| (0..4).map(move |second| (first, second))) {
            let disk = Disk::default();
            let interrupt = |slot: &mut Slot<Vec<u8>>, byte, operations| {
                disk.arm(Fault::PowerCut, operations);
                let _interrupted = slot.store_large(&vec![byte; 2000]);
                disk.crash(Fault::PowerCut);
                disk.restart();
                Slot::<Vec<u8>>::open(&disk, name).unwrap().unwrap()
            };
            let mut slot = Slot::create(&disk, name, &vec![1; 2000]).unwrap();
            let (mut slot, read) = interrupt(&mut slot, 2, first);
            let (_, last) = interrupt(&mut slot, 3, second);
            assert!(last[0] >= read[0], "{} came after {}", last[0], read[0]);
        }
    });
}

/// After a promotion, an image that was closed without an error becomes the standby, and is not compared.
#[test]
fn a_copy_whose_commits_do_not_reach_its_image_fails_to_close() {
    let mut world = moving();
    for sector in 0..7 {
        world.write(sector..sector + 1);
        assert!(world.flush());
    }
    world.volume(None).apply_staged().unwrap();
    // The next operation is the sync of the image.
    world.disk(None).arm(Fault::Error, 0);

    assert!(world.volume(None).close().is_err());
}

#[test]
fn an_epoch_needs_no_new_answer_about_the_page_cache() {
    let world = moving();
    let disk = world.disk(None).clone();
    disk.hide_cache_identity();
    let mut epochs = world.volume(None).epochs();
    epochs.won.0 += 1;
    epochs.asked = epochs.won;

    world.volume(None).persist_epochs(epochs).unwrap();

    assert!(!world.volume(None).lost_writes());
}
