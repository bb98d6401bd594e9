//! A thread that was stalled while a copy was closed must not write over the copy's next opening.

mod common;

use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch, KeepReason, Position};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Volume, WriteOp};

/// Returns an owner of epoch 1 that was closed with a write that no report has covered yet.
fn closed_owner(folder: &Path) -> Arc<Volume> {
    let directory = Arc::new(LocalDirectory(folder.into()));
    let volume = Arc::new(Volume::create(directory, &common::identity(), 1 << 20).unwrap());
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
    let noted = reopened
        .notes()
        .update(|notes| notes.kept = Some(KeepReason::Diverged));
    noted.unwrap();

    let late = closed.notes().update(|notes| notes.proof = Some(7));

    assert!(open(folder.path()).notes().get().kept.is_some());
    assert!(late.is_err());
}

#[test]
fn a_closed_copy_does_not_end_its_doubt() {
    let folder = tempfile::tempdir().unwrap();
    closed_owner(folder.path());
    std::fs::remove_file(folder.path().join("doubt")).unwrap();
    let closed = open(folder.path());
    closed.close().unwrap();

    let late_win = closed.persist_epochs(won(2));
    let late_stream = closed.admit_owner(Position::default());

    assert!(open(folder.path()).is_in_doubt());
    assert!(late_win.is_err() && late_stream.is_err());
}

#[test]
fn a_closed_copy_does_not_start_new_logs() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_owner(folder.path());

    assert!(closed.track(|_| Ok(())).is_err());
    assert!(!folder.path().join("log").exists());
}

/// The destination of a cutover takes the source's last position. If a replica heard of a later one,
/// it would take the new owner for one that was rolled back.
#[test]
fn the_sequence_stands_still_during_a_handoff_even_if_tracking_has_stopped() {
    let folder = tempfile::tempdir().unwrap();
    closed_owner(folder.path());
    let source = Arc::new(open(folder.path()));
    source.write_blocking(&WriteOp::zero(0..4096)).unwrap();
    let asked = Epoch(2);
    let handing_over = DurableEpochs { asked, ..won(1) };
    source.persist_epochs(handing_over).unwrap();
    let at_cutover = source.durable_position();

    source.bump_durable_sequence().unwrap();
    assert_eq!(source.durable_position(), at_cutover);

    source.gate().open();
    source.bump_durable_sequence().unwrap();
    assert!(source.durable_position() > at_cutover);
}
