//! A destination's commit of a handoff can take effect after its source has started a new stream.

mod common;

use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch, Position, Sequence};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Checkpoint, Volume};

#[test]
fn a_destination_that_may_have_won_keeps_its_position_when_the_sender_starts_over() {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Volume::create(directory.clone(), &common::identity(), 1 << 20).unwrap();
    let epochs = DurableEpochs {
        fence: Epoch(7),
        asked: Epoch(8),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    let position = Position {
        epoch: Epoch(7),
        sequence: Sequence(6),
    };
    let cutover = Checkpoint {
        lineage: 1,
        number: 3,
        position,
    };
    volume.replica().save(cutover).unwrap();

    volume.replica().forget_checkpoint().unwrap();

    let volume = Volume::open(directory).unwrap().unwrap();
    assert_eq!(volume.durable_position(), position);
    let kept = volume.replica().checkpoint().unwrap();
    assert_eq!(kept.number, 0, "no stream can resume from it");
}
