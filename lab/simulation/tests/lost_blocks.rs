//! A sector that no copy can read travels with its disk as an error, and never replaces data.

use std::sync::Arc;
use std::time::Duration;

use tidewater_simulation::Peer::{Destination, Standby};
use tidewater_simulation::{Fault, World};
use tidewater_volume::storage::{Limits, block_on};
use tidewater_volume::{BlockRange, CopyQueue, Volume, WriteOp};

/// The first sector of the second block.
const BAD: std::ops::Range<u64> = 4096..4608;

/// Returns a world whose owner has three flushed blocks, and cannot read [`BAD`]. Its standby has them all.
fn with_bad_sector() -> World {
    let mut world = World::new(24, 0..0, Limits::default());
    world.write(0..24);
    assert!(world.flush());
    world.converge(Standby);
    world.disk(None).make_unreadable([8].into_iter());
    world.disk(None).set_unreadable_time(Duration::ZERO);
    world.volume(None).unreadable().allow_giving_up(true);
    world
}

/// Returns what a stream would send of the whole disk.
fn copy_all(world: &World) -> std::io::Result<Vec<WriteOp>> {
    let peer = world
        .volume(None)
        .tracker()
        .unwrap()
        .peer_trackers()
        .remove(0);
    let mut backlog = peer.backlog();
    backlog.mark(BlockRange::new(0, 3));
    let batch = peer.take_copy_batch(&mut backlog, 1 << 20)?;
    drop(backlog);
    block_on(peer.read(&batch, &CopyQueue::default()))
}

#[test]
fn a_copy_of_a_bad_sector_is_an_error_through_a_power_cut_until_it_is_overwritten() {
    let world = with_bad_sector();
    let (copy, disk) = (
        world.volume(Some(Destination)),
        world.disk(Some(Destination)).clone(),
    );
    copy.replica().apply_all(copy_all(&world).unwrap()).unwrap();
    copy.flush().unwrap();
    let rest = world.volume(None).image().read(BAD.end..12288).unwrap();
    disk.crash(Fault::PowerCut);
    drop(world);
    disk.restart();

    let copy = Arc::new(Volume::open(Arc::new(disk)).unwrap().unwrap());
    assert_eq!(copy.unreadable().get(), [BlockRange::single(1)]);
    assert!(block_on(copy.read(BAD)).is_err());
    assert_eq!(block_on(copy.read(BAD.end..12288)).unwrap()[..], rest);
    copy.write_blocking(&WriteOp::zero(BAD)).unwrap();
    assert_eq!(block_on(copy.read(BAD)).unwrap()[..], [0; 512]);
    copy.unreadable().retry(copy.image());
    assert_eq!(copy.unreadable().get(), []);
}

#[test]
fn a_sector_is_given_up_only_with_leave_and_once_it_has_been_bad_for_long() {
    let world = with_bad_sector();
    world.volume(None).unreadable().allow_giving_up(false);
    assert!(copy_all(&world).is_err());

    let world = with_bad_sector();
    world.disk(None).set_unreadable_time(Duration::MAX);
    assert!(copy_all(&world).is_err());
}

#[test]
fn a_replica_keeps_a_sector_that_its_owner_has_lost() {
    let world = with_bad_sector();
    let standby = world.volume(Some(Standby)).replica();
    let sound = standby.read(BAD).unwrap();
    assert!(standby.apply_all(copy_all(&world).unwrap()).is_err());
    assert_eq!(standby.read(BAD).unwrap(), sound);
}

#[test]
fn a_mark_in_any_other_place_is_data() {
    let world = with_bad_sector();
    let owner = world.volume(None);
    let data = owner.unreadable().marks().at(512).to_vec();
    let write = WriteOp::Data {
        offset: 0,
        data: data.clone().into(),
    };
    owner.write_blocking(&write).unwrap();
    assert_eq!(block_on(owner.read(0..512)).unwrap()[..], data);
}
