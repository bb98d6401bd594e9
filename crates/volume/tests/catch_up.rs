//! A standby's position is what tells others that it has been rolled back, and must not be promoted.

mod common;

use std::sync::Arc;

use tidewater_ownership::{Epoch, Position, Sequence};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Checkpoint, RecoveryPoint, Volume, WriteOp};

fn at(sequence: u64) -> Position {
    Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    }
}

#[test]
fn a_standby_stays_at_its_point_until_a_catch_up_is_committed() {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Volume::create(directory.clone(), &common::identity(), 1 << 20).unwrap();
    let replica = volume.replica();
    replica
        .seal_point(
            RecoveryPoint {
                position: at(4),
                taken_at: 0,
            },
            true,
        )
        .unwrap();

    replica.begin_catch_up().unwrap();
    replica
        .apply(WriteOp::Data {
            offset: 0,
            data: vec![7; 4096].into(),
        })
        .unwrap();
    replica
        .save(Checkpoint {
            lineage: 1,
            number: 1,
            position: at(9),
        })
        .unwrap();
    assert_eq!(
        (volume.durable_position(), volume.highest_known_position()),
        (at(4), at(9))
    );
    drop(volume);

    let volume = Volume::open(directory).unwrap().unwrap();
    assert_eq!(volume.durable_position(), at(4));
    volume
        .replica()
        .seal_point(
            RecoveryPoint {
                position: at(10),
                taken_at: 0,
            },
            true,
        )
        .unwrap();
    assert_eq!(volume.durable_position(), at(10));
}
