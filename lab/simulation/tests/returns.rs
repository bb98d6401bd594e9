//! Disks and standbys that return to an image which they left, and which may have changed on its drive.

use std::collections::BTreeSet;

use tidewater_simulation::{Fault, Peer, World, seeds};
use tidewater_volume::storage::{Directory, Limits, OVERWRITTEN_FILES};
use tidewater_volume::{BlockRange, ByteRange, WriteOp};

const SECTORS: u64 = 160;

/// Returns a world whose disk is full of data, and whose moves are part of an evacuation.
fn full_world() -> World {
    let mut world = World::new(SECTORS, 0..0, Limits::default());
    world.record_changes();
    world.write(0..SECTORS);
    world
}

/// Changes a block of the old image on `peer` that the guest has not written since, and checks that the
/// peer equals the disk once it has caught up. Each block's hash must be sent once, and as data only that
/// block and those that the guest has `changed`.
fn damage_and_converge(world: &mut World, peer: Peer, changed: &[u64]) {
    let damage = WriteOp::Data {
        offset: 5 * 4096,
        data: vec![0xee; 512].into(),
    };
    world.volume(Some(peer)).replica().apply(damage).unwrap();
    world.converge(peer);
    let data = blocks_in(world.take_data(peer));
    let mut expected = [changed, &[5]].concat();
    expected.sort_unstable();
    assert_eq!(data, expected, "only the blocks that differ are sent");
    expected.extend(0..SECTORS / 8);
    expected.sort_unstable();
    let copied = blocks_in(world.take_copied(peer));
    assert_eq!(copied, expected, "each block is compared once");
}

/// Returns the blocks in order, each as often as it occurs.
fn blocks_in(ranges: Vec<ByteRange>) -> Vec<u64> {
    let ranges = ranges.into_iter().map(BlockRange::covering);
    let mut blocks = Vec::from_iter(ranges.flat_map(BlockRange::numbers));
    blocks.sort_unstable();
    blocks
}

#[test]
fn a_disk_returns_whole_to_a_damaged_image_although_its_new_owner_lost_power() {
    seeds(0..20, || {
        let mut world = full_world();
        world.hand_over(Peer::Destination);
        world.write(17..18);
        assert!(world.flush());
        world.crash(None, Fault::PowerCut);
        world.write(80..88);
        damage_and_converge(&mut world, Peer::Destination, &[2, 10]);
    });
}

#[test]
fn a_disk_returns_whole_to_a_damaged_image_from_a_third_host() {
    seeds(0..20, || {
        let mut world = full_world();
        world.hand_over(Peer::Destination);
        world.write(8..16);
        world.hand_over(Peer::Standby);
        world.write(80..88);
        damage_and_converge(&mut world, Peer::Destination, &[1, 10]);
    });
}

#[test]
fn a_standby_returns_whole_to_a_damaged_image() {
    seeds(0..20, || {
        let mut world = full_world();
        world.converge(Peer::Standby);
        world.return_standby();
        world.write(24..32);
        damage_and_converge(&mut world, Peer::Standby, &[3]);
    });
}

/// A standby can take the disk by a failover, which brings no new backlogs.
#[test]
fn a_standby_drops_the_backlogs_of_a_failed_handoff_before_it_is_written_again() {
    seeds(0..20, || {
        let mut world = full_world();
        world.hand_over(Peer::Destination);
        world.converge(Peer::Standby);
        world.order_cutover(Peer::Standby);
        world.deliver(Peer::Standby);
        world.abort_move();
        world.give_up();
        world.disconnect(Peer::Standby);
        let has_backlogs = |world: &World| world.volume(Some(Peer::Standby)).tracker().is_some();
        assert!(
            has_backlogs(&world),
            "the story needs the cutover to arrive"
        );

        world.write(8..16);
        world.connect(Peer::Standby);
        world.exchange(Peer::Standby);
        assert!(!has_backlogs(&world), "no backlog misses a write");
    });
}

/// Returns what the file `name` on the destination has.
fn file_of(world: &World, name: &str) -> Vec<u8> {
    let file = world.disk(Some(Peer::Destination)).open(name.as_ref());
    file.unwrap().map_or(Vec::new(), |file| {
        let mut data = vec![0; file.length().unwrap().try_into().unwrap()];
        file.read_at(&mut data, 0).unwrap();
        data
    })
}

/// Returns a world whose destination has an old image. A fault while a world is made can empty that.
fn world_with_old_image() -> World {
    let new = || World::new(SECTORS, 0..SECTORS, Limits::default());
    let has_data = |world: &World| file_of(world, "image").iter().any(|byte| *byte != 0);
    std::iter::repeat_with(new).find(has_data).unwrap()
}

/// Returns the blocks of `old` that the destination has kept and listed.
fn kept_blocks(world: &World, old: &[u8]) -> BTreeSet<usize> {
    let [data, list] = OVERWRITTEN_FILES.map(|name| file_of(world, name));
    let range = |line: &str| {
        let (offset, length) = line.split_once(' ')?;
        let (offset, length): (usize, usize) = (offset.parse().ok()?, length.parse().ok()?);
        Some(offset / 4096..(offset + length) / 4096)
    };
    let listed = String::from_utf8_lossy(&list);
    let listed = BTreeSet::from_iter(listed.lines().filter_map(range).flatten());
    &listed & &equal_blocks(&data, old)
}

fn equal_blocks(one: &[u8], other: &[u8]) -> BTreeSet<usize> {
    let pairs = one.chunks(4096).zip(other.chunks(4096)).enumerate();
    (pairs.filter_map(|(block, (one, other))| (one == other).then_some(block))).collect()
}

/// The source may be the damaged one, so the old image may have the only good version of each block.
#[test]
fn no_power_cut_costs_a_comparison_the_blocks_that_it_overwrites() {
    const PEER: Peer = Peer::Destination;
    for operations in (0..240).step_by(3) {
        seeds(0..3, || {
            let mut world = world_with_old_image();
            world.write(0..SECTORS);
            let (old, mut has_written) = (file_of(&world, "image"), false);
            world.disk(Some(PEER)).arm(Fault::PowerCut, operations);
            for _ in 0..40 {
                world.connect(PEER);
                world.exchange(PEER);
                // This write is mirrored at once, with no checkpoint between it and its block's comparison.
                let compared = blocks_in(world.take_copied(PEER));
                if let Some(block) = compared
                    .first()
                    .filter(|_| !has_written && fastrand::bool())
                {
                    world.write(8 * block..8 * block + 8);
                    has_written = true;
                }
            }
            world.crash(Some(PEER), Fault::PowerCut);
            let intact = equal_blocks(&file_of(&world, "image"), &old);
            let safe = &intact | &kept_blocks(&world, &old);
            assert_eq!(safe.len(), old.len() / 4096, "each old block is kept");

            world.converge(PEER);
            world.crash(Some(PEER), Fault::PowerCut);
            let lost = &intact - &kept_blocks(&world, &old);
            assert!(
                lost.len() <= has_written.into(),
                "each old block is kept: {lost:?}"
            );
        });
    }
}

#[test]
fn kept_blocks_take_no_sync_until_one_of_them_is_overwritten() {
    seeds(0..8, || {
        let mut world = World::new(SECTORS, 0..SECTORS, Limits::default());
        let (old, peer) = (file_of(&world, "image"), Some(Peer::Destination));
        let (volume, syncs) = (world.volume(peer), world.disk(peer).syncs());
        for block in [3, 7] {
            let blocks = [BlockRange::single(block)];
            volume.replica().keep_overwritten(&blocks, &[]).unwrap();
        }
        assert_eq!(world.disk(peer).syncs(), syncs);

        (volume
            .replica()
            .apply(WriteOp::zero(7 * 4096..7 * 4096 + 512)))
        .unwrap();
        world.crash(peer, Fault::PowerCut);
        assert!(
            kept_blocks(&world, &old).contains(&7),
            "each old block is kept"
        );
    });
}
