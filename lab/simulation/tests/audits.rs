//! An audit spares the owner its reading, and lets no standby pass that a checksum shows to be wrong.

use tidewater_simulation::{Fault, Peer, World, seeds, with_checksums};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{BLOCK_BYTES, BlockRange, BlockSet, WriteOp};

const STANDBY: Peer = Peer::Standby;
/// The disk has three chunks of checksums, with data at the start of the first and of the last.
const BLOCKS: u64 = 2048 + 12;
const DATA: [u64; 2] = [0, 2048];

fn protected(story: impl Fn(World) + Sync) {
    seeds(0..4, || {
        with_checksums(|| {
            let limits = Limits {
                open_region_bytes: 8 << 10,
                ..Limits::default()
            };
            let mut world = World::new(8 * BLOCKS, 0..0, limits);
            world.converge(STANDBY);
            DATA.iter().for_each(|it| world.write(8 * it..8 * it + 64));
            world.converge(STANDBY);
            world.take_copied(STANDBY);
            story(world);
        });
    });
}

/// Returns the blocks that the owner has read for the standby.
fn take_read(world: &mut World) -> Vec<BlockRange> {
    let read = world.take_copied(STANDBY).into_iter();
    Vec::from_iter(BlockSet::from_iter(read.map(BlockRange::covering)).iter())
}

#[test]
fn a_sound_standby_passes_although_the_owner_can_read_nothing() {
    protected(|mut world| {
        world.disk(None).make_unreadable(0..8 * BLOCKS);
        assert!(world.audit(STANDBY, |_| {}));
        assert_eq!(take_read(&mut world), []);
    });
}

#[test]
fn a_sound_standby_passes_while_the_guest_writes_parts_of_blocks_and_trims() {
    protected(|mut world| {
        let mut writes = 0..30;
        let guest = |world: &mut World| {
            let start = 8 * DATA[fastrand::usize(..2)] + fastrand::u64(..80);
            match writes.next().map(|_| fastrand::bool()) {
                Some(true) => world.write(start..start + fastrand::u64(1..12)),
                Some(false) => {
                    assert!(world.submit_write(&WriteOp::zero(512 * start..512 * start + 4608)));
                }
                None => {}
            }
        };
        assert!(world.audit(STANDBY, guest));
    });
}

#[test]
fn a_flipped_bit_or_a_bad_sector_fails_it_in_data_and_in_a_hole() {
    for block in [3, 1500, BLOCKS - 1] {
        protected(|mut world| {
            world.disk(Some(STANDBY)).rot(block * BLOCK_BYTES + 7);
            assert!(!world.audit(STANDBY, |_| {}));
        });
    }
    protected(|mut world| {
        world.disk(Some(STANDBY)).make_unreadable(9..10);
        assert!(!world.audit(STANDBY, |_| {}));
    });
}

#[test]
fn data_that_has_become_a_hole_fails_it() {
    for blocks in [3..4, 0..8, DATA[1]..BLOCKS] {
        protected(|mut world| {
            let image = world.disk(Some(STANDBY)).open("image".as_ref());
            let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
            image.unwrap().unwrap().punch(bytes).unwrap();
            assert!(!world.audit(STANDBY, |_| {}));
        });
    }
}

#[test]
fn a_reader_of_the_standby_outlasts_the_repair_of_a_damaged_block() {
    protected(|mut world| {
        let (standby, bytes) = (world.volume(Some(STANDBY)).clone(), 0..8 * BLOCK_BYTES);
        let reader = (standby.replica().open_frozen_view(u64::MAX).unwrap()).unwrap();
        let sound = reader.read(bytes.clone()).unwrap();
        world.disk(Some(STANDBY)).rot(7);
        reader.read(bytes.clone()).unwrap_err();

        let (offset, data) = (0, sound[..4096].to_vec().into());
        (standby.write_blocking(&WriteOp::Data { offset, data })).unwrap();
        assert!(reader.read(bytes).unwrap() == sound);
        world.converge(STANDBY);
    });
}

/// The standby's own checksums fit these blocks, so only the owner's can show that they are wrong.
#[test]
fn a_block_that_has_another_checksum_on_the_standby_fails_it() {
    for (block, byte) in [(3, 7), (3, 0), (1500, 7), (BLOCKS - 1, 7)] {
        protected(|mut world| {
            let (offset, data) = (block * BLOCK_BYTES, vec![byte; 4096].into());
            let standby = world.volume(Some(STANDBY));
            (standby.write_blocking(&WriteOp::Data { offset, data })).unwrap();
            assert!(!world.audit(STANDBY, |_| {}));
        });
    }
}

#[test]
fn blocks_without_checksums_are_compared_by_hash_and_no_others() {
    for is_damaged in [false, true] {
        protected(|mut world| {
            let standby = world.volume(Some(STANDBY)).clone();
            let bytes = DATA[1] * BLOCK_BYTES..(DATA[1] + 1) * BLOCK_BYTES;
            let (offset, data) = (bytes.start, standby.image().read(bytes).unwrap().into());
            world.crash(Some(STANDBY), Fault::Kill);
            let standby = world.volume(Some(STANDBY)).clone();
            let sums = standby.image().checksums().unwrap();
            while sums.has_unproven_blocks() {
                sums.prove_some().unwrap();
            }
            standby.close().unwrap();
            world.crash(Some(STANDBY), Fault::Kill);
            // The power fails while a write has its region open.
            (world
                .volume(Some(STANDBY))
                .write_blocking(&WriteOp::Data { offset, data }))
            .unwrap();
            world.crash(Some(STANDBY), Fault::PowerCut);
            world.converge(STANDBY);
            world.take_copied(STANDBY);
            if is_damaged {
                world.disk(Some(STANDBY)).rot(offset);
            }

            assert_eq!(world.audit(STANDBY, |_| {}), !is_damaged);
            assert_eq!(
                take_read(&mut world),
                [BlockRange::new(DATA[1], DATA[1] + 8)]
            );
        });
    }
}
