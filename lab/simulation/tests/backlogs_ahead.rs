//! Backlogs go to the next owner while the guest still runs, and a standby folds its log meanwhile.

use std::ops::Range;

use tidewater_simulation::{Fault, Peer, World, seeds};
use tidewater_volume::BLOCK_BYTES;
use tidewater_volume::storage::Limits;

const BLOCKS: u64 = 64;

fn sectors(block: u64) -> Range<u64> {
    8 * block..8 * block + 8
}

/// Returns 20 blocks that are scattered, and so take many parts.
fn changed() -> impl Iterator<Item = u64> {
    (0..40).step_by(2)
}

/// Returns a world in which those blocks have changed since a backup, and a peer that has caught up.
fn changed_world(slice_blocks: u64) -> (World, Peer) {
    let limits = Limits {
        slice_blocks,
        ..Limits::default()
    };
    let mut world = World::new(8 * BLOCKS, 0..0, limits);
    world.write(0..8 * BLOCKS);
    world.back_up(false);
    changed().for_each(|block| write(&mut world, block));
    let to = [Peer::Destination, Peer::Standby][fastrand::usize(..2)];
    world.converge(to);
    (world, to)
}

fn write(world: &mut World, block: u64) {
    world.write(sectors(block));
    world.volume(None).apply_staged().unwrap();
}

fn blocks_listed_on(world: &World, peer: Peer) -> u64 {
    let backlogs = world.volume(Some(peer)).tracker().unwrap().peer_trackers();
    let bytes = backlogs.iter().map(|it| it.backlog().dirty_bytes());
    bytes.sum::<u64>() / BLOCK_BYTES
}

/// Checks the changes on the new owner, also after it has lost power.
fn expect_changes(world: &mut World, later: impl IntoIterator<Item = u64>) {
    let expected = Some(Vec::from_iter(changed().chain(later)));
    for _ in 0..2 {
        let changes = world.changes_since_backup();
        assert_eq!(changes, expected, "a record is exact after a handoff");
        world.crash(None, Fault::PowerCut);
    }
}

#[test]
fn the_next_owner_has_a_record_before_the_gate_closes_and_the_cutover_completes_it() {
    seeds(0..40, || {
        let (mut world, to) = changed_world(1);
        (0..2).for_each(|_| world.step_handoff(to));
        assert!((1..20).contains(&blocks_listed_on(&world, to)));
        write(&mut world, 50);
        world.prepare_handoff(to);
        assert_eq!(blocks_listed_on(&world, to), 21);
        write(&mut world, 60);
        world.finish_handoff(to);
        expect_changes(&mut world, [50, 60]);
    });
}

#[test]
fn a_record_with_too_many_additions_travels_whole() {
    seeds(0..20, || {
        let (mut world, to) = changed_world(8);
        world.prepare_handoff(to);
        (40..60).for_each(|block| write(&mut world, block));
        world.finish_handoff(to);
        expect_changes(&mut world, 40..60);
    });
}

#[test]
fn parts_from_before_a_crash_or_a_new_stream_are_not_relied_on() {
    seeds(0..120, || {
        let (mut world, to) = changed_world(1);
        assert!(world.flush());
        (0..fastrand::u8(1..6)).for_each(|_| world.step_handoff(to));
        let fault = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
        match fastrand::u8(..3) {
            0 => world.disconnect(to),
            1 => world.crash(Some(to), fault),
            _ => world.crash(None, fault),
        }
        world.abort_move();
        write(&mut world, 50);
        world.hand_over(to);
        expect_changes(&mut world, [50]);
    });
}

#[test]
fn backups_may_begin_and_be_forgotten_after_the_records_were_sent() {
    seeds(0..20, || {
        let (mut world, to) = changed_world(1);
        (0..3).for_each(|_| world.step_handoff(to));
        world.back_up(false);
        world.forget_backup();
        write(&mut world, 50);
        world.finish_handoff(to);
        assert_eq!(world.changes_since_backup(), Some(vec![50]));
    });
}

#[test]
fn a_standby_that_was_away_is_sent_just_what_it_lacks_by_the_next_owner() {
    seeds(0..20, || {
        let mut world = World::new(8 * BLOCKS, 0..0, Limits::default());
        world.write(0..8 * BLOCKS);
        world.converge(Peer::Standby);
        world.disconnect(Peer::Standby);
        write(&mut world, 3);
        world.converge(Peer::Destination);
        world.prepare_handoff(Peer::Destination);
        assert_eq!(blocks_listed_on(&world, Peer::Destination), 1);
        write(&mut world, 9);
        // Its blocks are then in flight, and no longer dirty.
        if fastrand::bool() {
            world.connect(Peer::Standby);
            world.plan_round(Peer::Standby);
        }
        write(&mut world, 20);
        world.finish_handoff(Peer::Destination);
        world.converge(Peer::Standby);
        let lacking = [3, 9, 20].map(|block| block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES);
        assert_eq!(world.take_copied(Peer::Standby), lacking);
    });
}

#[test]
fn a_prepared_standby_has_folded_all_that_it_was_sent() {
    seeds(0..20, || {
        let mut world = World::new(8 * BLOCKS, 0..0, Limits::default());
        world.converge(Peer::Standby);
        world.step_handoff(Peer::Standby);
        write(&mut world, 0);
        world.prepare_handoff(Peer::Standby);
        let read = |peer| world.volume(peer).image().read_shared(0..BLOCK_BYTES);
        assert!(read(Some(Peer::Standby)).unwrap() == read(None).unwrap());
    });
}
