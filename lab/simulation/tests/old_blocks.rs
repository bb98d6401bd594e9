//! No copy becomes the owner with an old or a damaged block, whatever has happened to the image that it has taken over.
//!
//! Every image here has checksums. [`World::hand_over`] checks that the new owner equals the disk.

use std::collections::HashMap;
use std::sync::LazyLock;

use tidewater_simulation::{Fault, Mishap, Peer, World, seeds, with_checksums};
use tidewater_volume::storage::Limits;
use tidewater_volume::{BLOCK_BYTES, BlockRange, BlockSet, WriteOp, sums_of};

const SECTORS: u64 = 160;
/// The guest writes this block only before the copy is retired.
const QUIET_BLOCK: u64 = 5;

/// Runs `story` for a disk that returns and for a standby that does, each on a disk that is nearly full of data.
fn for_both(story: impl Fn(World, Peer) + Sync) {
    seeds(0..8, || {
        for peer in [Peer::Destination, Peer::Standby] {
            with_checksums(|| story(full_world(), peer));
        }
    });
}

fn full_world() -> World {
    let mut world = World::new(SECTORS, 0..0, Limits::default());
    world.record_changes();
    world.write(0..SECTORS - 16);
    world.converge(Peer::Standby);
    world
}

/// Retires the owner or the standby. A new replica in the part of `peer` takes over its image.
fn leave(world: &mut World, peer: Peer) {
    world.converge(Peer::Standby);
    match peer {
        Peer::Destination => world.hand_over(peer),
        Peer::Standby => world.return_standby(),
    }
}

/// The host that [`leave`] is about to retire.
fn leaver(peer: Peer) -> Option<Peer> {
    Some(peer).filter(|it| *it == Peer::Standby)
}

fn other_than(peer: Peer) -> Peer {
    match peer {
        Peer::Destination => Peer::Standby,
        Peer::Standby => Peer::Destination,
    }
}

fn come_back(mut world: World, peer: Peer) {
    world.hand_over(peer);
    world.read();
    world.crash(None, Fault::PowerCut);
}

fn change(world: &mut World) {
    world.write(17..18);
    world.write(80..96);
    assert!(world.flush());
}

/// Two contents of a block that have the same checksum.
static TWINS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let block = |stamp: u64| stamp.to_le_bytes().repeat(512);
    let mut seen = HashMap::new();
    let pair = |stamp| Some([seen.insert(sums_of([&block(stamp)[..]]), stamp)?, stamp]);
    (1..).find_map(pair).unwrap().map(block)
});

fn write_twin(world: &mut World, which: usize) {
    let (offset, data) = (QUIET_BLOCK * BLOCK_BYTES, TWINS[which].clone().into());
    assert!(world.submit_write(&WriteOp::Data { offset, data }) && world.flush());
}

#[test]
fn a_bit_that_flips_or_is_edited_in_data_or_in_a_hole_does_not_come_back() {
    for mishap in [Mishap::Rot, Mishap::Edit] {
        for offset in [QUIET_BLOCK * BLOCK_BYTES + 99, (SECTORS - 1) * 512] {
            for_both(|mut world, peer| {
                world.plan_mishap(mishap(offset));
                leave(&mut world, peer);
                change(&mut world);
                come_back(world, peer);
            });
        }
    }
}

#[test]
fn a_bit_that_flips_after_the_image_was_taken_over_does_not_come_back() {
    for_both(|mut world, peer| {
        leave(&mut world, peer);
        world.disk(Some(peer)).rot(QUIET_BLOCK * BLOCK_BYTES);
        come_back(world, peer);
    });
}

#[test]
fn an_overwrite_that_keeps_its_blocks_checksum_is_sent() {
    for fault in [None, Some(Fault::Kill), Some(Fault::PowerCut)] {
        for_both(|mut world, peer| {
            write_twin(&mut world, 0);
            leave(&mut world, peer);
            write_twin(&mut world, 1);
            fault.inspect(|fault| world.crash(None, *fault));
            come_back(world, peer);
        });
    }
}

#[test]
fn an_edit_that_keeps_its_blocks_checksum_does_not_come_back() {
    for_both(|mut world, peer| {
        write_twin(&mut world, 0);
        let offset = QUIET_BLOCK * BLOCK_BYTES;
        world.plan_mishap(Mishap::Overwrite(offset, TWINS[1].clone()));
        leave(&mut world, peer);
        come_back(world, peer);
    });
}

/// No checksum can tell the older image from the newer.
#[test]
fn an_image_or_a_device_that_is_put_back_brings_no_old_block() {
    for is_whole_device in [false, true] {
        for_both(|mut world, peer| {
            write_twin(&mut world, 0);
            world.converge(Peer::Standby);
            world.crash(leaver(peer), Fault::Kill);
            world.plan_mishap(match is_whole_device {
                true => Mishap::Revert(world.save_state(leaver(peer))),
                false => Mishap::PutBack(world.disk(leaver(peer)).save_image()),
            });
            write_twin(&mut world, 1);
            leave(&mut world, peer);
            come_back(world, peer);
        });
    }
}

#[test]
fn the_power_may_fail_at_each_step_of_a_retirement() {
    for operations in 0..60 {
        for_both(|mut world, peer| {
            write_twin(&mut world, 0);
            world.converge(Peer::Standby);
            world.write(0..3);
            write_twin(&mut world, 1);
            world.plan_mishap(Mishap::PowerCut(operations));
            leave(&mut world, peer);
            change(&mut world);
            come_back(world, peer);
        });
    }
}

#[test]
fn the_power_may_fail_on_either_side_at_each_step_of_a_return_to_a_damaged_image() {
    for operations in 0..120 {
        for_both(|mut world, peer| {
            write_twin(&mut world, 0);
            if fastrand::bool() {
                world.plan_mishap(Mishap::Rot(0));
            }
            leave(&mut world, peer);
            write_twin(&mut world, 1);
            change(&mut world);
            let host = Some(peer).filter(|_| fastrand::bool());
            world.disk(host).arm(Fault::PowerCut, operations);
            for _ in 0..20 {
                world.connect(peer);
                world.exchange(peer);
            }
            world.disk(host).heal();
            world.restart_crashed_hosts();
            come_back(world, peer);
        });
    }
}

#[test]
fn a_disk_that_has_moved_on_brings_back_the_changes_of_both_owners() {
    for_both(|mut world, peer| {
        write_twin(&mut world, 0);
        leave(&mut world, peer);
        write_twin(&mut world, 1);
        world.hand_over(other_than(peer));
        change(&mut world);
        come_back(world, peer);
    });
}

#[test]
fn a_disk_that_has_grown_and_been_trimmed_comes_back_as_it_is() {
    for_both(|mut world, peer| {
        world.grow(3);
        world.write(SECTORS..SECTORS + 3);
        leave(&mut world, peer);
        world.grow(21);
        world.write(SECTORS + 4..SECTORS + 12);
        for bytes in [512..1024, 3 * BLOCK_BYTES..9 * BLOCK_BYTES + 512] {
            assert!(world.submit_write(&WriteOp::zero(bytes)));
        }
        come_back(world, peer);
    });
}

/// The other stories would pass too if every return compared in full.
#[test]
fn only_the_changes_are_read_although_both_hosts_lose_power_and_the_disk_moves_on() {
    for_both(|mut world, peer| {
        // No backlog survives a power cut until the owner has once synced its image.
        let tracker = world.volume(None).tracker().unwrap();
        tracker.sync_image().unwrap();
        tracker.record_sync().unwrap();
        leave(&mut world, peer);
        change(&mut world);
        world.crash(None, Fault::PowerCut);
        world.crash(Some(peer), Fault::PowerCut);
        if fastrand::bool() {
            world.hand_over(other_than(peer));
        }
        // The power cut may have cost some blocks their checksums.
        let sums = world.volume(None).image().checksums().unwrap().clone();
        while sums.has_unproven_blocks() {
            sums.prove_some().unwrap();
        }
        world.converge(peer);
        let read = world.take_copied(peer).into_iter();
        let read = BlockSet::from_iter(read.map(BlockRange::covering));
        let changed = [BlockRange::single(2), BlockRange::new(10, 12)];
        assert_eq!(Vec::from_iter(read.iter()), changed);
        come_back(world, peer);
    });
}

#[test]
fn a_standby_that_returns_has_no_recovery_point_before_it_has_passed_its_audit() {
    for_both(|mut world, _| {
        world.plan_mishap(Mishap::Rot(QUIET_BLOCK * BLOCK_BYTES));
        leave(&mut world, Peer::Standby);
        for _ in 0..30 {
            world.connect(Peer::Standby);
            world.exchange(Peer::Standby);
            let standby = world.volume(Some(Peer::Standby));
            let is_whole = standby.image().read(0..standby.size_bytes()).is_ok();
            assert!(is_whole || standby.replica().point().is_none());
        }
        assert!(
            world
                .volume(Some(Peer::Standby))
                .replica()
                .point()
                .is_some()
        );
    });
}
