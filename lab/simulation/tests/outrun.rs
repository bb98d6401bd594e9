//! Standbys whose guest writes faster than the link carries.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use tidewater_mirror::{Inbound, Outbound, SendAllowance};
use tidewater_ownership::{CopyId, Cut, CutId};
use tidewater_simulation::{Disk, Fault, Peer, World, new_identity, seeds};
use tidewater_volume::storage::{Limits, block_on};
use tidewater_volume::{BLOCK_BYTES, FrozenView, StandbyGroup, Volume, WriteOp, take_cut};

const SECTORS: u64 = 1024;
const MIB: u64 = 1 << 20;
const STANDBY: CopyId = CopyId(2);

fn world_with_data() -> World {
    let limits = Limits {
        mirror_queue_bytes: 4 * BLOCK_BYTES,
        ..Limits::default()
    };
    let mut world = World::new(SECTORS, 0..0, limits);
    world.write(0..SECTORS);
    world
}

/// The guest writes or trims eight blocks' worth, while the link carries four.
fn outrun_once(world: &mut World) {
    world.connect(Peer::Standby);
    for _ in 0..2 {
        let start = fastrand::u64(..SECTORS - 32);
        world.write(start..start + 32);
    }
    if fastrand::u8(..8) == 0 {
        let start = fastrand::u64(..SECTORS / 2);
        world.submit_write(&WriteOp::zero(start * 512..(start + 200) * 512));
    }
    world.volume(None).apply_staged().unwrap();
    world.exchange(Peer::Standby);
    world.check_standby();
}

#[test]
fn an_async_standby_gets_one_point_after_another() {
    seeds(0..10, || {
        let mut world = world_with_data();
        let mut positions = BTreeSet::new();
        for _ in 0..300 {
            outrun_once(&mut world);
            let point = world.volume(Some(Peer::Standby)).replica().point();
            positions.extend(point.map(|point| point.position));
        }
        assert!(positions.len() >= 4, "it has had only {positions:?}");
        world.converge(Peer::Standby);
    });
}

#[test]
fn a_crash_while_an_instant_is_sent_loses_no_owed_block() {
    seeds(0..40, || {
        let mut world = world_with_data();
        (0..fastrand::u8(30..120)).for_each(|_| outrun_once(&mut world));
        world.flush();
        let host = fastrand::choice([None, Some(Peer::Standby)]).unwrap();
        world.crash(host, Fault::PowerCut);
        world.converge(Peer::Standby);
    });
}

#[test]
fn a_large_trim_gives_the_instant_up_instead_of_waiting_for_its_blocks_to_be_saved() {
    seeds(0..10, || {
        let limits = Limits {
            mirror_queue_bytes: 4 * BLOCK_BYTES,
            batch_bytes: 8 * BLOCK_BYTES,
            ..Limits::default()
        };
        let mut world = World::new(SECTORS, 0..0, limits);
        world.write(0..SECTORS);
        let frozen_view = (0..300).find_map(|_| {
            for _ in 0..4 {
                let start = fastrand::u64(..SECTORS - 64);
                world.write(start..start + 64);
            }
            world.volume(None).apply_staged().unwrap();
            let before = frozen_view_of(&world);
            world.connect(Peer::Standby);
            world.exchange(Peer::Standby);
            frozen_view_of(&world).filter(|_| before.is_none())
        });
        let frozen_view = frozen_view.expect("the standby is outrun");
        world.submit_write(&WriteOp::zero(0..SECTORS * 512));
        world.flush();
        world.volume(None).apply_staged().unwrap();
        assert!(frozen_view.was_trimmed());
        (0..50).for_each(|_| outrun_once(&mut world));
        world.converge(Peer::Standby);
    });
}

#[test]
fn an_outrun_standby_passes_through_cuts_that_lie_among_staged_writes() {
    seeds(0..10, || {
        let mut world = world_with_data();
        let owner = Arc::clone(world.volume(None));
        let group = StandbyGroup::from_iter([Arc::clone(world.volume(Some(Peer::Standby)))]);
        let (mut contents, mut seen) = (Vec::new(), BTreeSet::new());
        let standby = world.volume(Some(Peer::Standby)).identity().copy;
        outrun_once(&mut world);
        let peer_tracker = owner.tracker().unwrap().peer_tracker(standby).unwrap();
        peer_tracker.backlog().expect_cuts(true);
        for _ in 0..400 {
            if peer_tracker.backlog().is_waiting_to_freeze() {
                for _ in 0..fastrand::u8(..3) {
                    let start = fastrand::u64(..SECTORS - 32);
                    world.write(start..start + 32);
                }
                let cut = Arc::new(Cut {
                    id: CutId(contents.len() as u64),
                    disks: vec![owner.identity().disk],
                    taken_at: 0,
                });
                assert!(take_cut(&cut, &[(&owner, standby)]));
                contents.push(block_on(owner.read(0..SECTORS * 512)).unwrap().to_vec());
            }
            outrun_once(&mut world);
            if group
                .advance()
                .unwrap()
                .is_some_and(|cut| seen.insert(cut.id))
            {
                let point = group.open(|_| true, u64::MAX).unwrap().unwrap();
                let reader = point.readers.values().next().unwrap();
                let expected = &contents[usize::try_from(point.cut.id.0).unwrap()];
                assert!(reader.read(0..SECTORS * 512).unwrap() == *expected);
            }
        }
        assert!(seen.len() >= 3, "it has had only {seen:?}");
        peer_tracker.backlog().expect_cuts(false);
        world.converge(Peer::Standby);
    });
}

fn frozen_view_of(world: &World) -> Option<Arc<FrozenView>> {
    let standby = world.volume(Some(Peer::Standby)).identity().copy;
    let peer_tracker = world.volume(None).tracker()?.peer_tracker(standby)?;
    peer_tracker.backlog().frozen_view().cloned()
}

/// Returns the limit that the stream to a standby of an empty disk sets, once its first pass is over.
fn backpressure_limit(is_sync: bool, is_awaited: bool) -> Option<u64> {
    let copy = |id| {
        let identity = new_identity(id);
        Arc::new(Volume::create(Arc::new(Disk::default()), &identity, MIB).unwrap())
    };
    let (owner, now) = (copy(CopyId(1)), Instant::now());
    let standbys = Vec::from_iter(is_sync.then_some(STANDBY));
    owner.backpressure().grant_to_sync_standbys(standbys);
    if is_awaited {
        owner.sync_acks().engage(STANDBY);
    }
    let (_, hello) = Inbound::open(&copy(STANDBY), 0).unwrap();
    let mut outbound = Outbound::open(&owner, STANDBY, true, &hello, now).unwrap();
    let allowance = SendAllowance {
        frame_bytes: MIB,
        compared_bytes_min: 0,
        may_copy: true,
        bytes_per_second: Some(50 * MIB),
        other_moves: 0,
        is_background: false,
    };
    (0..2).for_each(|_| outbound.plan_frames(now, 0, &allowance).unwrap());
    outbound.backpressure_limit(now, &allowance)
}

#[test]
fn only_a_sync_standby_slows_its_guest_while_it_catches_up() {
    assert!(backpressure_limit(true, false).is_some_and(|limit| limit < 8 * MIB));
    assert_eq!(backpressure_limit(false, false), None);
}

#[test]
fn writes_that_wait_for_a_sync_standby_cannot_overflow_its_queue() {
    let queue_bytes = Limits::default().mirror_queue_bytes;
    assert!(backpressure_limit(true, true).is_some_and(|limit| limit <= queue_bytes / 2));
}
