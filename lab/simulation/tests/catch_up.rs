//! What a standby's stream costs and waits for, counted in operations and bytes instead of time.

use std::sync::Arc;
use std::time::Instant;

use tidewater_mirror::{Content, Inbound, Message, Outbound, SendAllowance, Span};
use tidewater_ownership::{CopyId, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{BLOCK_BYTES, BlockRange, Checkpoint, RecoveryPoint, Volume, WriteOp};

const BLOCKS: u64 = 256;
const SIZE_BYTES: u64 = BLOCKS * BLOCK_BYTES;
const UNFOLDED_BLOCKS: u64 = 8;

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

fn write(block: u64, mark: u8) -> WriteOp {
    WriteOp::Data {
        offset: block * BLOCK_BYTES,
        data: vec![mark; 4096].into(),
    }
}

fn count_blocks(image: &[u8], mark: u8) -> u64 {
    image.chunks(4096).filter(|block| block[0] == mark).count() as u64
}

fn blocks_in_image(volume: &Volume, mark: u8) -> u64 {
    count_blocks(&volume.image().read(0..SIZE_BYTES).unwrap(), mark)
}

fn blocks_at_point(volume: &Volume, mark: u8) -> u64 {
    let reader = volume.replica().open_frozen_view(0).unwrap().unwrap();
    count_blocks(&reader.read(0..SIZE_BYTES).unwrap(), mark)
}

/// Returns a standby at point 0, in a catch-up that has filled every block with ones.
fn catching_up() -> (Disk, Volume) {
    let disk = Disk::new(Limits {
        segment_bytes: 32 * BLOCK_BYTES,
        fold_bytes: BLOCK_BYTES,
        unfolded_bytes: UNFOLDED_BLOCKS * BLOCK_BYTES,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(2));
    let volume = Volume::create(Arc::new(disk.clone()), &identity, SIZE_BYTES).unwrap();
    volume.replica().seal_point(point(0), true).unwrap();
    volume.replica().begin_catch_up().unwrap();
    (0..BLOCKS).for_each(|block| volume.replica().apply(write(block, 1)).unwrap());
    (disk, volume)
}

#[test]
fn streams_go_on_before_a_catch_up_has_reached_the_image() {
    let (_, volume) = catching_up();
    let replica = volume.replica();
    replica.seal_point(point(1), true).unwrap();
    replica.apply(write(0, 2)).unwrap();
    replica.seal_point(point(2), true).unwrap();
    replica.apply(write(1, 9)).unwrap();
    replica.begin_stream().unwrap();
    replica.seal_point(point(3), true).unwrap();
    assert_eq!(blocks_in_image(&volume, 0), BLOCKS);
    assert_eq!(volume.durable_position(), point(3).position);

    while replica.fold_some().unwrap() {}
    let marks = [1, 2].map(|mark| blocks_in_image(&volume, mark));
    assert_eq!(marks, [BLOCKS - 1, 1]);
}

#[test]
fn a_stream_that_outruns_folding_waits_for_one_block_for_each_that_it_brings() {
    let (_, volume) = catching_up();
    let replica = volume.replica();
    replica.seal_point(point(1), true).unwrap();
    for brought in 1..100 {
        replica.apply(write(0, 2)).unwrap();
        replica.seal_point(point(1 + brought), true).unwrap();
        let folded = blocks_in_image(&volume, 1);
        assert!(folded <= brought && brought <= folded + UNFOLDED_BLOCKS);
    }
}

#[test]
fn a_catch_up_resumes_from_its_checkpoint_without_writing_into_holes() {
    seeds(0..20, || {
        let (disk, volume) = catching_up();
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position: point(1).position,
        };
        volume.replica().save(checkpoint).unwrap();
        volume.replica().apply(write(0, 2)).unwrap();
        disk.crash(fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap());
        drop(volume);
        disk.restart();

        let volume = Volume::open(Arc::new(disk.clone())).unwrap().unwrap();
        assert_eq!(volume.replica().checkpoint(), Some(checkpoint));
        assert_eq!(blocks_at_point(&volume, 0), BLOCKS);
        assert!(disk.open("spill".as_ref()).unwrap().is_none());
        volume.replica().seal_point(point(1), true).unwrap();
        assert_eq!(blocks_at_point(&volume, 1), BLOCKS);
    });
}

#[test]
fn a_catch_up_that_waits_for_room_is_not_read_again_for_each_stream() {
    let run_out_of_room = |seed| {
        fastrand::seed(seed);
        let (disk, volume) = catching_up();
        let replica = volume.replica();
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position: point(1).position,
        };
        replica.save(checkpoint).unwrap();
        disk.fill();
        let refused = replica.apply_all((0..BLOCKS).map(|block| write(block, 2)).collect());
        disk.make_room();
        // The simulated disk admits only sometimes that it is full. Otherwise a write fails.
        let was_foreseen = refused.unwrap_err().to_string().contains("has room");
        was_foreseen.then_some((disk, volume))
    };
    let (disk, volume) = (0..64).find_map(run_out_of_room).unwrap();
    let replica = volume.replica();

    // The disk fails after fewer operations than the catch-up has records.
    disk.arm(Fault::Error, 100);
    replica.begin_stream().unwrap();
    disk.heal();
    replica.seal_point(point(1), true).unwrap();
    assert_eq!(blocks_at_point(&volume, 1), BLOCKS);
}

#[test]
fn a_promotion_that_is_retried_leaves_no_point_to_be_folded_over_a_guests_write() {
    for operations in 0..40 {
        let (disk, volume) = catching_up();
        let replica = volume.replica();
        replica.seal_point(point(1), true).unwrap();
        replica.apply(write(0, 2)).unwrap();
        replica.seal_point(point(2), true).unwrap();
        replica.begin_catch_up().unwrap();
        replica.apply(write(1, 3)).unwrap();
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position: point(3).position,
        };
        replica.save(checkpoint).unwrap();
        // The agent does this when it fences the old owner.
        replica.reset_to_last_point().unwrap();

        disk.arm(Fault::Error, operations);
        let first_try = volume.become_owner();
        disk.heal();
        if volume.image().failure().is_some() {
            // Such a copy serves no guest until it has been opened anew.
            continue;
        }
        first_try.or_else(|_| volume.become_owner()).unwrap();
        let volume = Arc::new(volume);
        volume.write_blocking(&write(0, 7)).unwrap();
        volume.flush().unwrap();
        disk.crash(Fault::Kill);
        drop(volume);
        disk.restart();

        let volume = Volume::open(Arc::new(disk)).unwrap().unwrap();
        let marks = [7, 1].map(|mark| blocks_in_image(&volume, mark));
        assert_eq!(marks, [1, BLOCKS - 1], "operation {operations} failed");
    }
}

#[test]
fn a_comparison_with_zeroes_sees_a_point_that_has_not_been_folded() {
    let (_, volume) = catching_up();
    volume.replica().seal_point(point(1), true).unwrap();
    assert_eq!(
        blocks_that_are_not_zeroes(volume),
        [BlockRange::new(0, BLOCKS)]
    );
}

#[test]
fn a_comparison_with_zeroes_sees_an_unfinished_catch_up_over_holes() {
    for is_spilled in [false, true] {
        let (_, volume) = catching_up();
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position: point(1).position,
        };
        if is_spilled {
            volume.replica().read(0..BLOCK_BYTES).unwrap();
        }
        volume.replica().save(checkpoint).unwrap();
        assert_eq!(
            blocks_that_are_not_zeroes(volume),
            [BlockRange::new(0, BLOCKS)]
        );
    }
}

/// Starts a new stream, which asks whether the whole disk is zeroes.
fn blocks_that_are_not_zeroes(volume: Volume) -> Vec<BlockRange> {
    let (mut inbound, _) = Inbound::open(&Arc::new(volume), 0).unwrap();
    let start = Message::Start {
        lineage: 1,
        resumes: false,
        key: [0; 32],
        bytes_sent: 0,
        size_bytes: SIZE_BYTES,
    };
    inbound.apply(start, Vec::new().into()).unwrap();
    let span = Span {
        bytes: 0..SIZE_BYTES,
        content: Content::ExpectZeroes,
    };
    let differing = inbound.apply_blocks(vec![(vec![span], Vec::new().into())]);
    differing.unwrap().concat()
}

#[test]
fn a_reader_sees_exactly_one_point_while_the_stream_and_folding_run_on_other_threads() {
    const POINTS: u8 = 100;
    seeds(0..8, || {
        let (_, volume) = catching_up();
        let replica = volume.replica();
        replica.seal_point(point(1), true).unwrap();
        std::thread::scope(|scope| {
            let stream = scope.spawn(|| {
                for mark in 2..=POINTS {
                    if mark % 7 == 0 {
                        replica.begin_catch_up().unwrap();
                    }
                    (0..16).for_each(|block| replica.apply(write(block, mark)).unwrap());
                    replica
                        .seal_point(point(mark.into()), mark % 3 == 0)
                        .unwrap();
                }
            });
            let reading = scope.spawn(move || {
                while !stream.is_finished() {
                    let reader = replica.open_frozen_view(u64::MAX).unwrap().unwrap();
                    std::thread::yield_now();
                    let mark = u8::try_from(reader.point().position.sequence.0).unwrap();
                    assert_eq!(
                        count_blocks(&reader.read(0..16 * BLOCK_BYTES).unwrap(), mark),
                        16
                    );
                }
            });
            while !reading.is_finished() {
                replica.fold_some().unwrap();
            }
        });
        assert_eq!(blocks_at_point(&volume, POINTS), 16);
    });
}

#[test]
fn saving_old_blocks_for_a_reader_never_walks_the_image() {
    let (disk, volume) = catching_up();
    let replica = volume.replica();
    replica.seal_point(point(1), true).unwrap();
    let reader = replica.open_frozen_view(u64::MAX).unwrap().unwrap();
    let trim = WriteOp::zero(8 * BLOCK_BYTES..40 * BLOCK_BYTES);
    replica.apply_all(vec![write(3, 2), trim]).unwrap();
    replica.seal_point(point(2), true).unwrap();
    replica.fold_all().unwrap();
    assert_eq!(disk.hole_searches(), 0);
    assert_eq!(
        count_blocks(&reader.read(0..SIZE_BYTES).unwrap(), 1),
        BLOCKS
    );
}

#[test]
fn twenty_standbys_that_answer_nothing_queue_no_more_than_one_would() {
    const MIB: u64 = 1 << 20;
    let copy = |id| {
        let identity = new_identity(CopyId(id));
        Arc::new(Volume::create(Arc::new(Disk::default()), &identity, 8 * MIB).unwrap())
    };
    let owner = copy(1);
    let now = Instant::now();
    let (_, hello) = Inbound::open(&copy(2), 0).unwrap();
    let mut outbound = Outbound::open(&owner, CopyId(2), true, &hello, now).unwrap();
    let allowance = SendAllowance {
        frame_bytes: MIB,
        compared_bytes_min: 0,
        may_copy: true,
        bytes_per_second: None,
        other_moves: 0,
        is_background: false,
    };
    outbound.share_memory_with(19);
    outbound.plan_frames(now, 0, &allowance).unwrap();
    for mebibyte in 0..8 {
        let write = WriteOp::Data {
            offset: mebibyte * MIB,
            data: vec![1; 1 << 20].into(),
        };
        owner.write_blocking(&write).unwrap();
        owner.apply_staged().unwrap();
        assert!(outbound.is_busy_standby());
        let queued_bytes = outbound.peer_tracker().backlog().queued_write_bytes();
        assert!(20 * queued_bytes <= Limits::default().mirror_queue_bytes);
    }
    assert_eq!(outbound.bytes_remaining(), 8 * MIB);
}
