//! A log that starts by itself hides no rollback, and its write buffer neither outlives nor endangers its copy.

mod common;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_device::Request;
use tidewater_ownership::{DurableEpochs, Epoch, Requester, Validity};
use tidewater_volume::Volume;
use tidewater_volume::storage::{LocalDirectory, block_on};

const SIZE_BYTES: u64 = 1 << 20;

fn owner(folder: &Path) -> Arc<Volume> {
    let directory = Arc::new(LocalDirectory(folder.into()));
    let volume = Volume::create(directory, &common::identity(), SIZE_BYTES).unwrap();
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    volume.gate().open();
    Arc::new(volume)
}

fn open(folder: &Path) -> Volume {
    let directory = Arc::new(LocalDirectory(folder.into()));
    Volume::open(directory).unwrap().unwrap()
}

fn commit(volume: &Arc<Volume>, block: u64, fill: u8) {
    let write = Request::Write {
        offset: block * 4096,
        data: vec![fill; 4096].into(),
        fua: true,
    };
    block_on(volume.execute(Requester::Plain, write, std::future::pending())).unwrap();
}

/// Returns an owner that has sampled block 0, and has then started a log.
fn committing_owner(folder: &Path) -> Arc<Volume> {
    let volume = owner(folder);
    commit(&volume, 0, 1);
    volume.bump_durable_sequence().unwrap();
    volume.run_trackers_in_background();
    volume.allow_newest_format();
    while !volume.is_tracked() {
        // No sample of zeroes can tell the image from an empty one.
        commit(&volume, 1, 0);
    }
    volume
}

/// Stops all work on the copy, and leaves no time of the image's last write, as after a crash.
fn stop(volume: &Volume, folder: &Path) {
    volume.close().unwrap();
    fs::remove_file(folder.join("closed")).unwrap();
}

fn make_hole(path: &Path, bytes: u64) {
    fs::File::create(path).unwrap().set_len(bytes).unwrap();
}

/// Leaves a tracked copy as a kill would, and returns its write buffer.
fn killed_owner(folder: &Path) -> PathBuf {
    owner(folder).track(|_| Ok(())).unwrap();
    let found = fs::metadata(folder).unwrap();
    let (user, device, inode) = (found.uid(), found.dev(), found.ino());
    let start = format!("/dev/shm/tidewater-writes-{user}-{device:x}-{inode:x}-");
    let paths = fs::read_dir("/dev/shm")
        .unwrap()
        .map(|it| it.unwrap().path());
    // The name ends with the directory's time of birth.
    let newest = paths
        .filter(|it| it.to_string_lossy().starts_with(&start))
        .max();
    newest.unwrap()
}

#[test]
fn an_older_image_is_noticed_just_after_a_log_has_started() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    stop(&committing_owner(folder.path()), folder.path());

    make_hole(&folder.path().join("image"), SIZE_BYTES);

    assert_eq!(open(folder.path()).epochs().validity, Validity::Quarantined);
}

#[test]
fn a_logged_write_to_the_sampled_block_is_not_taken_for_an_older_image() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let volume = committing_owner(folder.path());
    commit(&volume, 0, 2);
    stop(&volume, folder.path());

    let reopened = open(folder.path());

    assert_eq!(reopened.epochs().validity, Validity::Live);
    reopened.close().unwrap();
}

#[test]
fn a_buffer_that_never_had_room_has_lost_nothing_unlike_one_that_was_cut_short() {
    for is_cut_short in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let buffer = killed_owner(folder.path());
        // Before Linux 6.8 every kill counts as a loss.
        let is_lost_anyway = open(folder.path()).lost_writes();
        let bytes = fs::metadata(&buffer).unwrap().len();
        make_hole(&buffer, if is_cut_short { 0 } else { bytes });

        let reopened = open(folder.path());

        assert_eq!(reopened.lost_writes(), is_cut_short || is_lost_anyway);
        reopened.close().unwrap();
    }
}

#[test]
fn something_else_in_the_place_of_a_buffer_counts_as_its_loss() {
    let folder = tempfile::tempdir().unwrap();
    let buffer = killed_owner(folder.path());
    fs::remove_file(&buffer).unwrap();
    std::os::unix::fs::symlink(folder.path().join("other"), &buffer).unwrap();

    let reopened = open(folder.path());

    assert!(reopened.lost_writes());
    reopened.close().unwrap();
}

#[test]
fn a_buffer_is_freed_when_its_copy_is_opened_without_its_logs() {
    let folder = tempfile::tempdir().unwrap();
    let buffer = killed_owner(folder.path());
    fs::remove_file(folder.path().join("intents.0")).unwrap();

    assert!(!open(folder.path()).is_tracked());
    assert!(!buffer.exists());
}

#[test]
fn a_log_whose_removal_a_crash_has_undone_goes_when_its_copy_is_opened() {
    let folder = tempfile::tempdir().unwrap();
    let (volume, log) = (owner(folder.path()), folder.path().join("log"));
    volume.track(|_| Ok(())).unwrap();
    let bytes = fs::read(&log).unwrap();
    volume.stop_tracking_if_unused().unwrap();
    assert!(!log.exists());
    fs::write(&log, bytes).unwrap();
    drop(volume);

    assert!(!open(folder.path()).is_tracked());
    assert!(!log.exists());
}

#[test]
fn a_buffer_is_freed_when_its_copy_is_deleted_unopened() {
    let folder = tempfile::tempdir().unwrap();
    let buffer = killed_owner(folder.path());

    Volume::erase_identity(&LocalDirectory(folder.path().into())).unwrap();

    assert!(!buffer.exists());
}

#[test]
fn files_that_were_copied_without_their_log_are_quarantined() {
    let folder = tempfile::tempdir().unwrap();
    killed_owner(folder.path());
    fs::remove_file(folder.path().join("log")).unwrap();

    assert_eq!(validity_once_copied(folder.path()), Validity::Quarantined);
}

#[test]
fn files_whose_log_was_copied_while_in_use_are_quarantined() {
    let folder = tempfile::tempdir().unwrap();
    let (volume, log) = (owner(folder.path()), folder.path().join("log"));
    volume.track(|_| Ok(())).unwrap();
    commit(&volume, 0, 1);
    commit(&volume, 1, 2);
    drop(volume);
    let mut bytes = fs::read(&log).unwrap();
    let last_data = bytes.chunks(4096).position(|it| it == [2; 4096]).unwrap();
    bytes[..(last_data - 1) * 4096].fill(0);
    fs::write(log, bytes).unwrap();

    assert_eq!(validity_once_copied(folder.path()), Validity::Quarantined);
}

#[test]
fn files_that_were_copied_after_their_image_or_their_log_are_quarantined() {
    for (older, is_tracked) in [("image", false), ("image", true), ("log", true)] {
        let folder = tempfile::tempdir().unwrap();
        let (volume, path) = (owner(folder.path()), folder.path().join(older));
        if is_tracked {
            volume.track(|_| Ok(())).unwrap();
        }
        let bytes = fs::read(&path).unwrap();
        commit(&volume, 0, 1);
        volume.bump_durable_sequence().unwrap();
        if let Some(tracker) = volume.tracker() {
            tracker.record_sync().unwrap();
        }
        drop(volume);
        fs::write(path, bytes).unwrap();

        let found = validity_once_copied(folder.path());
        assert_eq!(found, Validity::Quarantined, "{older}, {is_tracked}");
    }
}

#[test]
fn copied_files_vouch_for_their_writes_only_after_an_orderly_close() {
    for is_closed in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let volume = owner(folder.path());
        commit(&volume, 0, 1);
        volume.bump_durable_sequence().unwrap();
        let reached = volume.vouched_position();
        if is_closed {
            volume.close().unwrap();
        }
        drop(volume);

        let vouched = once_copied(folder.path(), Volume::vouched_position);
        assert_eq!(vouched >= reached, is_closed);
    }
}

fn validity_once_copied(folder: &Path) -> Validity {
    once_copied(folder, |volume| volume.epochs().validity)
}

fn once_copied<T>(folder: &Path, look: impl FnOnce(&Volume) -> T) -> T {
    let other = tempfile::tempdir().unwrap();
    for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let copy = other.path().join(file.file_name());
        fs::copy(file.path(), &copy).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        fs::File::open(copy)
            .unwrap()
            .set_modified(modified)
            .unwrap();
    }
    Volume::erase_identity(&LocalDirectory(folder.into())).unwrap();
    look(&open(other.path()))
}
