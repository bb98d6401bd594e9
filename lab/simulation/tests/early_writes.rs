//! A sync standby that has writes which its owner has not logged.

use std::sync::Arc;

use tidewater_ownership::{CopyId, Epoch, Position, Sequence};
use tidewater_simulation::Peer::Standby;
use tidewater_simulation::{Disk, Fault, World, new_identity, seeds};
use tidewater_volume::storage::Limits;
use tidewater_volume::{BLOCK_BYTES, BlockRange, RecoveryPoint, Volume, WriteOp};

const EARLY_BLOCK: BlockRange = BlockRange { start: 0, end: 1 };

/// Returns a world in which the standby has a write to its first block that is only staged on the owner.
fn world_with_early_write() -> World {
    let mut world = World::new(64, 0..0, Limits::default());
    world.write(0..64);
    world.converge(Standby);
    let tracker = world.volume(None).tracker().unwrap();
    tracker.sync_image().unwrap();
    tracker.record_sync().unwrap();
    world.set_sync(true);
    world.write(0..8);
    world.exchange(Standby);
    assert!(first_block_of_standby(&world) != world.volume(None).image().read(0..4096).unwrap());
    world
}

/// Returns the first block as the standby's newest recovery point has it.
fn first_block_of_standby(world: &World) -> Vec<u8> {
    let replica = world.volume(Some(Standby)).replica();
    let snapshot = replica.open_snapshot(u64::MAX).unwrap().unwrap();
    snapshot.read(0..BLOCK_BYTES).unwrap()
}

#[test]
fn a_write_that_the_owner_loses_is_undone_without_a_comparison_of_the_whole_disk() {
    seeds(0..20, || {
        let mut world = world_with_early_write();
        world.crash(None, Fault::PowerCut);
        world.converge(Standby);
        let copied = world.take_copied(Standby);
        assert!(copied.iter().all(|bytes| bytes.end <= BLOCK_BYTES));
    });
}

#[test]
fn an_early_write_is_sent_again_if_older_data_has_followed_it() {
    let mut world = world_with_early_write();
    let tracker = world.volume(None).tracker().unwrap();
    tracker.peer_trackers()[0].backlog().mark(EARLY_BLOCK);
    (0..3).for_each(|_| world.exchange(Standby));
    world.converge(Standby);
}

#[test]
fn a_stream_that_starts_over_never_takes_an_early_write_away() {
    let mut world = world_with_early_write();
    let written = first_block_of_standby(&world);
    world.disconnect(Standby);
    let replica = world.volume(Some(Standby)).replica();
    replica.forget_checkpoint().unwrap();

    world.connect(Standby);
    for _ in 0..20 {
        world.exchange(Standby);
        let kept = first_block_of_standby(&world);
        assert!(kept == written, "an acknowledged write is kept");
    }
}

fn point(sequence: u64) -> RecoveryPoint {
    let position = Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    };
    RecoveryPoint {
        position,
        taken_at: 0,
    }
}

fn write(volume: &Volume, block: u64) {
    let write = WriteOp::Data {
        offset: block * BLOCK_BYTES,
        data: vec![1; 4096].into(),
    };
    volume.replica().apply(write).unwrap();
}

/// Returns a standby whose log has an early write of batch 2, in a segment that is full.
fn standby_with_early_write() -> (Disk, Volume) {
    let disk = Disk::new(Limits {
        segment_bytes: 1,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(2));
    let volume = Volume::create(Arc::new(disk.clone()), &identity, 1 << 20).unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    write(&volume, 0);
    let sealed = volume.replica().seal_with_tail(point(1), Sequence(2), true);
    sealed.unwrap();
    (disk, volume)
}

/// Cuts the power twice, since the first start empties the log.
fn expect_listed_after_power_cuts(disk: &Disk) {
    for _ in 0..2 {
        disk.crash(Fault::PowerCut);
        disk.restart();
        let volume = Volume::open(Arc::new(disk.clone())).unwrap().unwrap();
        let listed = Vec::from_iter(volume.replica().tail().unwrap().blocks.iter());
        assert!(listed == [EARLY_BLOCK], "early writes stay listed");
    }
}

#[test]
fn early_writes_stay_listed_when_they_are_folded() {
    let (disk, volume) = standby_with_early_write();
    volume.replica().fold_all().unwrap();
    expect_listed_after_power_cuts(&disk);
}

#[test]
fn early_writes_stay_listed_when_a_catch_up_moves_to_the_spill() {
    let (disk, volume) = standby_with_early_write();
    volume.replica().begin_catch_up().unwrap();
    write(&volume, 1);
    volume.replica().read(BLOCK_BYTES..2 * BLOCK_BYTES).unwrap();
    expect_listed_after_power_cuts(&disk);
}

#[test]
fn a_segment_is_retired_once_its_early_writes_are_logged_although_later_ones_are_not() {
    let (_disk, volume) = standby_with_early_write();
    let replica = volume.replica();
    replica.fold_all().unwrap();
    write(&volume, 1);
    replica.seal_with_tail(point(2), Sequence(3), true).unwrap();
    assert!(replica.fold_some().unwrap());
    replica.begin_stream().unwrap();
    assert!(
        replica
            .tail()
            .unwrap()
            .blocks
            .iter()
            .eq([BlockRange::single(1)])
    );
}

/// The kernel reports a failed sync only once, so the next process cannot find it out by itself.
#[test]
fn a_standby_that_is_killed_after_a_failed_sync_still_admits_the_loss() {
    let (disk, volume) = standby_with_early_write();
    volume.rely_on_cache().unwrap();
    write(&volume, 1);
    volume.replica().seal_point(point(2), false).unwrap();
    disk.arm(Fault::Error, 0);
    volume.replica().begin_catch_up().unwrap_err();

    disk.crash(Fault::Kill);
    disk.restart();
    let volume = Volume::open(Arc::new(disk)).unwrap().unwrap();
    assert!(volume.lost_writes(), "the standby admits the loss");
}
