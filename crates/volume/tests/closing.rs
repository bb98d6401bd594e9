//! A thread that was stalled while a copy was closed must not write over the copy's next opening.

mod common;

use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch, RestartHistory, StartGrounds};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Volume, WriteOp};

/// Returns an owner of epoch 1 that was closed with a write that no report has covered yet.
fn closed_owner(folder: &Path) -> Volume {
    let directory = Arc::new(LocalDirectory(folder.into()));
    let volume = Volume::create(directory, &common::identity(), 1 << 20).unwrap();
    volume.persist_epochs(won(1)).unwrap();
    volume.write_blocking(&WriteOp::zero(0..4096)).unwrap();
    volume.close().unwrap();
    volume
}

fn open(folder: &Path) -> Volume {
    Volume::open(Arc::new(LocalDirectory(folder.into())))
        .unwrap()
        .unwrap()
}

fn won(epoch: u64) -> DurableEpochs {
    DurableEpochs {
        won: Epoch(epoch),
        asked: Epoch(epoch),
        ..DurableEpochs::default()
    }
}

#[test]
fn a_late_bump_of_the_sequence_does_not_bring_back_an_old_epoch() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_owner(folder.path());
    open(folder.path()).persist_epochs(won(2)).unwrap();

    let late = closed.bump_durable_sequence();

    assert_eq!(open(folder.path()).epochs(), won(2));
    assert!(late.is_err());
}

#[test]
fn a_late_note_does_not_replace_newer_notes() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_owner(folder.path());
    let reopened = open(folder.path());
    let noted = reopened.notes().update(|notes| notes.was_overtaken = true);
    noted.unwrap();

    let late = closed.notes().update(|notes| notes.generation = 7);

    assert!(open(folder.path()).notes().get().was_overtaken);
    assert!(late.is_err());
}

#[test]
fn a_closed_copy_adds_nothing_to_its_restart_history() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_owner(folder.path());

    closed.begin_restart(StartGrounds::Presumed);
    let late = closed.persist_epochs(won(2));

    let history = open(folder.path()).restart_history();
    assert_eq!(history, RestartHistory::default());
    assert!(late.is_err());
}

#[test]
fn a_closed_copy_does_not_start_new_logs() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_owner(folder.path());

    assert!(closed.track(|_| Ok(())).is_err());
    assert!(!folder.path().join("stage.0").exists());
}
