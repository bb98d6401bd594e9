//! Disks and standbys that return to an image which they left, with only the recorded changes.

use std::collections::BTreeSet;

use tidewater_simulation::{Fault, Peer, World, seeds};
use tidewater_volume::BlockRange;
use tidewater_volume::storage::Limits;

const SECTORS: u64 = 160;

/// Returns a world whose disk is full of data, and whose moves leave change records.
fn full_world() -> World {
    let mut world = World::new(SECTORS, 0..0, Limits::default());
    world.record_changes();
    world.write(0..SECTORS);
    world
}

/// Brings `peer` up to date, and returns the blocks that were sent to it as data or as hashes.
fn blocks_copied_to(world: &mut World, peer: Peer) -> Vec<u64> {
    world.converge(peer);
    let copied = world.take_copied(peer).into_iter();
    let blocks = copied.flat_map(|bytes| BlockRange::covering(bytes).numbers());
    Vec::from_iter(BTreeSet::from_iter(blocks))
}

#[test]
fn a_disk_returns_with_only_its_changes_although_its_new_owner_lost_power() {
    seeds(0..20, || {
        let mut world = full_world();
        world.hand_over(Peer::Destination);
        world.write(17..18);
        assert!(world.flush());
        world.crash(None, Fault::PowerCut);
        world.write(80..88);
        assert_eq!(blocks_copied_to(&mut world, Peer::Destination), [2, 10]);
    });
}

#[test]
fn a_change_record_follows_the_disk_to_a_third_host() {
    seeds(0..20, || {
        let mut world = full_world();
        world.hand_over(Peer::Destination);
        world.write(8..16);
        world.hand_over(Peer::Standby);
        world.write(80..88);
        assert_eq!(blocks_copied_to(&mut world, Peer::Destination), [1, 10]);
    });
}

#[test]
fn a_standby_returns_with_only_its_changes() {
    seeds(0..20, || {
        let mut world = full_world();
        world.converge(Peer::Standby);
        world.return_standby();
        world.write(24..32);
        assert_eq!(blocks_copied_to(&mut world, Peer::Standby), [3]);
    });
}

/// A standby can take the disk by a failover, which brings no new backlogs.
#[test]
fn a_standby_drops_the_change_records_of_a_failed_handoff_before_it_is_written_again() {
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
        assert!(!has_backlogs(&world), "no change record misses a write");
    });
}
