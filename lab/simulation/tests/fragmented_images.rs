//! What a stream costs on an image with very many extents, counted in operations instead of time.

use std::sync::Arc;
use std::time::Instant;

use tidewater_mirror::{Inbound, Outbound};
use tidewater_ownership::CopyId;
use tidewater_simulation::{Disk, Fault, new_identity};
use tidewater_volume::{BLOCK_BYTES, Volume, WriteOp};

const EXTENTS: u32 = 30_000;

#[test]
fn a_first_pass_that_resumes_does_not_walk_the_rest_of_the_image() {
    let data_bytes = u64::from(EXTENTS) * BLOCK_BYTES;
    let copy = |disk: Disk, id| {
        let identity = new_identity(CopyId(id));
        Arc::new(Volume::create(Arc::new(disk), &identity, 4 * data_bytes).unwrap())
    };
    let disk = Disk::default();
    let owner = copy(disk.clone(), 1);
    for extent in 0..u64::from(EXTENTS) {
        let write = WriteOp::Data {
            offset: 3 * extent * BLOCK_BYTES,
            data: vec![1; 512].into(),
        };
        owner.write_blocking(&write).unwrap();
    }
    let density = owner.image().estimate_density(0..owner.size_bytes());
    let pieces = density.unwrap().pieces;
    assert!(pieces.abs_diff(EXTENTS.into()) < 3000, "{pieces} pieces");
    let (_, hello) = Inbound::open(&copy(Disk::default(), 2), 0).unwrap();
    let outbound = Outbound::open(&owner, CopyId(2), false, &hello, Instant::now()).unwrap();
    let peer_tracker = outbound.peer_tracker();
    let mut left_bytes = data_bytes;
    while left_bytes > data_bytes * 3 / 4 {
        let taken = peer_tracker.take_copy_batch(&mut peer_tracker.backlog(), 1 << 20);
        left_bytes -= taken.unwrap().data_bytes();
    }

    // The disk fails after fewer operations than there are extents left.
    disk.arm(Fault::Error, EXTENTS * 2 / 3);
    let estimate = peer_tracker.unscanned_data_bytes().unwrap();
    assert!(
        estimate.abs_diff(left_bytes) < left_bytes / 10,
        "{estimate} is far from {left_bytes}"
    );
}
