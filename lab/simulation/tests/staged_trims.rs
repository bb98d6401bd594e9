//! A comparison with zeroes reads what a standby has staged, and must not read a staged trim of holes.

use tidewater_simulation::{Peer, World};
use tidewater_volume::WriteOp;
use tidewater_volume::storage::Limits;

#[test]
fn a_trim_of_holes_is_not_listed_for_reading() {
    const SIZE_BYTES: u64 = 8 << 20;
    let mut world = World::new(SIZE_BYTES / 512, 0..0, Limits::default());
    world.converge(Peer::Standby);
    let replica = world.volume(Some(Peer::Standby)).replica();
    replica.begin_catch_up().unwrap();
    replica.apply(WriteOp::zero(0..SIZE_BYTES)).unwrap();
    let (offset, data) = (SIZE_BYTES / 2, vec![7; 4096].into());
    replica.apply(WriteOp::Data { offset, data }).unwrap();

    let (mut from, mut read) = (0, Vec::new());
    while let Some(staged) = replica.first_staged_in(from..SIZE_BYTES).unwrap() {
        from = staged.end;
        read.extend(replica.read(staged).unwrap());
    }
    assert!(read.ends_with(&[7; 4096]));
    assert!(read.len() <= 8192, "{} bytes were read", read.len());
}
