//! A sync standby that has writes which its owner has not logged.

use std::sync::Arc;

use tidewater_ownership::{CopyId, Epoch, Position, Sequence};
use tidewater_simulation::Peer::Standby;
use tidewater_simulation::{Disk, Fault, World, new_identity, seeds};
use tidewater_volume::storage::{Directory, Limits, Piece};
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
    let frozen_view = replica.open_frozen_view(u64::MAX).unwrap().unwrap();
    frozen_view.read(0..BLOCK_BYTES).unwrap()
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
        let listed = Vec::from_iter(volume.replica().tail().unwrap().blocks().iter());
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
            .blocks()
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

/// Writes `block`, and seals a point whose tail has it. The write is acknowledged if this succeeds.
fn write_to_tail(volume: &Volume, block: u64) -> std::io::Result<()> {
    let (offset, data) = (block * BLOCK_BYTES, vec![1; 4096].into());
    volume.replica().apply(WriteOp::Data { offset, data })?;
    (volume.replica()).seal_with_tail(point(1), Sequence(3), false)
}

/// Returns a standby that has acknowledged a write of block 1, which is only in its log's buffer.
fn standby_with_buffered_write() -> (Disk, Volume) {
    let (disk, volume) = standby_with_early_write();
    volume.rely_on_cache().unwrap();
    write_to_tail(&volume, 1).unwrap();
    assert!(disk.used_memory(Piece::Frames).len() > 4096);
    (disk, volume)
}

fn after_kill(disk: &Disk) -> Volume {
    disk.crash(Fault::Kill);
    disk.restart();
    Volume::open(Arc::new(disk.clone())).unwrap().unwrap()
}

/// Returns how many of the first blocks have been written. All others must be untouched.
fn written_blocks(volume: &Volume) -> u64 {
    let image = volume.image().read(0..volume.size_bytes()).unwrap();
    let (written, rest) = image.split_at(image.iter().take_while(|it| **it == 1).count());
    assert!(written.len() % 4096 == 0 && rest == vec![0; rest.len()]);
    written.len() as u64 / BLOCK_BYTES
}

#[test]
fn kills_at_any_two_moments_lose_no_buffered_write() {
    seeds(0..300, || {
        let (disk, volume) = standby_with_buffered_write();
        disk.fill_memory(fastrand::bool());
        let flushed_every = [1, 3, 100][fastrand::usize(..3)];
        disk.arm(Fault::Kill, fastrand::u32(..600));
        let mut acknowledged = 2;
        while acknowledged < 200 && write_to_tail(&volume, acknowledged).is_ok() && !disk.is_down()
        {
            acknowledged += 1;
            if acknowledged % flushed_every == 0
                && volume.replica().sync_sealed_writes(|| ()).is_err()
            {
                break;
            }
        }
        disk.crash(Fault::Kill);
        drop(volume);
        disk.restart();
        disk.arm(Fault::Kill, fastrand::u32(..60));
        drop(Volume::open(Arc::new(disk.clone())));

        let volume = after_kill(&disk);
        let is_whole = written_blocks(&volume) >= acknowledged && !volume.lost_writes();
        assert!(is_whole, "a kill loses no acknowledged write");
    });
}

#[test]
fn a_standby_whose_buffer_is_gone_admits_the_loss() {
    let (disk, _volume) = standby_with_buffered_write();
    disk.memory().remove(Piece::Frames).unwrap();
    let volume = after_kill(&disk);
    assert!(volume.lost_writes() && written_blocks(&volume) == 1);
}

#[test]
fn damage_to_a_standbys_buffer_is_repaired_or_admitted() {
    seeds(0..200, || {
        let (disk, _volume) = standby_with_buffered_write();
        let mut used = disk.used_memory(Piece::Frames);
        used.retain(|offset| offset % BLOCK_BYTES < 64);
        let offset = fastrand::choice(used).unwrap();
        disk.damage_memory(Piece::Frames, offset, fastrand::bool());
        let volume = after_kill(&disk);
        assert_eq!(written_blocks(&volume), 2 - u64::from(volume.lost_writes()));
    });
}

#[test]
fn a_flush_covers_buffered_writes_and_those_that_have_left_the_buffer() {
    seeds(0..30, || {
        let (disk, volume) = standby_with_buffered_write();
        let blocks = fastrand::u64(2..150);
        (2..blocks).for_each(|block| write_to_tail(&volume, block).unwrap());
        volume.replica().sync_sealed_writes(|| ()).unwrap();
        disk.crash(Fault::PowerCut);
        disk.restart();
        let volume = Volume::open(Arc::new(disk)).unwrap().unwrap();
        assert_eq!(written_blocks(&volume), blocks);
    });
}

/// Returns a standby that has acknowledged a write of block 0, and wants each frame written behind. Its first sync ends a segment.
fn standby_that_writes_behind() -> (Disk, Volume) {
    let disk = Disk::new(Limits {
        segment_bytes: 1,
        commit_bytes: 16 << 10,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(2));
    let volume = Volume::create(Arc::new(disk.clone()), &identity, 4 << 20).unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    volume.rely_on_cache().unwrap();
    write_to_tail(&volume, 0).unwrap();
    (disk, volume)
}

fn blocks_after_power_cut(disk: &Disk) -> u64 {
    disk.crash(Fault::PowerCut);
    disk.restart();
    written_blocks(&Volume::open(Arc::new(disk.clone())).unwrap().unwrap())
}

#[test]
fn a_fault_beside_a_late_helper_loses_no_more_than_it_may() {
    seeds(0..200, || {
        let (disk, volume) = standby_that_writes_behind();
        let fault = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
        disk.arm(fault, fastrand::u32(..200));
        let (mut acknowledged, mut flushed, mut helper) = (1, 0, None);
        while acknowledged < 40 && write_to_tail(&volume, acknowledged).is_ok() && !disk.is_down() {
            acknowledged += 1;
            helper = helper.or_else(|| volume.replica().write_behind());
            if let Some(helper) = helper.take_if(|_| fastrand::u8(..4) == 0) {
                helper.run();
            }
            let flushes = fastrand::u8(..6) == 0;
            if flushes && volume.replica().sync_sealed_writes(|| ()).is_ok() && !disk.is_down() {
                flushed = acknowledged;
            }
        }
        disk.crash(fault);
        drop(volume);
        disk.restart();
        let found = written_blocks(&Volume::open(Arc::new(disk)).unwrap().unwrap());
        assert!(found >= flushed, "a flush covers what was written behind");
        assert!(fault != Fault::Kill || found >= acknowledged);
    });
}

#[test]
fn a_flush_covers_the_frames_that_were_written_behind() {
    seeds(0..30, || {
        let (disk, volume) = standby_that_writes_behind();
        volume.replica().write_behind().unwrap().run();
        assert!(volume.replica().write_behind().is_none());
        write_to_tail(&volume, 1).unwrap();
        volume.replica().sync_sealed_writes(|| ()).unwrap();
        let found = blocks_after_power_cut(&disk);
        assert_eq!(found, 2, "a flush covers what was written behind");
    });
}

#[test]
fn a_helper_that_comes_after_its_segment_has_ended_leaves_the_next_ones_frames_alone() {
    let (disk, volume) = standby_that_writes_behind();
    let late = volume.replica().write_behind().unwrap();
    volume.replica().sync_sealed_writes(|| ()).unwrap();
    write_to_tail(&volume, 1).unwrap();

    late.run();

    let is_unwritten = volume.replica().write_behind().is_some();
    assert!(is_unwritten, "a helper keeps to its segment");
    volume.replica().sync_sealed_writes(|| ()).unwrap();
    assert_eq!(blocks_after_power_cut(&disk), 2);
}

#[test]
fn a_helper_that_comes_after_its_log_has_gone_writes_nothing() {
    let (disk, volume) = standby_that_writes_behind();
    let late = volume.replica().write_behind().unwrap();
    disk.arm(Fault::Error, 0);
    volume.replica().sync_sealed_writes(|| ()).unwrap_err();

    disk.arm(Fault::Kill, 0);
    late.run();
    assert!(!disk.is_down());
}

#[test]
fn a_closed_standby_leaves_the_buffer_of_its_next_opening_alone() {
    let (disk, closed) = standby_with_buffered_write();
    closed.replica().sync_sealed_writes(|| ()).unwrap();
    disk.arm(Fault::Error, 0);
    closed.close().unwrap_err();

    let volume = Volume::open(Arc::new(disk.clone())).unwrap().unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    volume.rely_on_cache().unwrap();
    write_to_tail(&volume, 2).unwrap();
    closed.close().unwrap_err();
    assert_eq!(written_blocks(&after_kill(&disk)), 3);
}
