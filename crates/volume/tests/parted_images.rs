//! An image that has changed without the copy's other files, or the other way round.

mod common;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Position, Validity};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{
    Checkpoint, Identity, PackedBlocks, RecoveryPoint, ResumeState, Volume, WriteOp,
};

const BACKUP: CopyId = CopyId(2);

struct Files {
    _root: TempDir,
    directory: PathBuf,
    image: PathBuf,
}

impl Files {
    /// Makes an owner that tracks its writes for a peer.
    fn create(is_imported: bool) -> (Self, Arc<Volume>) {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().canonicalize().unwrap().join("copy");
        fs::create_dir(&directory).unwrap();
        let mut identity = common::identity();
        if is_imported {
            let image = directory.with_file_name("db.raw");
            fs::write(&image, [0; 1 << 16]).unwrap();
            identity = Identity { image, ..identity };
        }
        let local = Arc::new(LocalDirectory(directory.clone()));
        let volume = Arc::new(Volume::create(local, &identity, 1 << 16).unwrap());
        win(&volume, Validity::Live);
        let resume_state = ResumeState::new(BACKUP, 1, false);
        let blocks = PackedBlocks::default();
        (volume.track(|tracker| tracker.reset_peer_tracker(resume_state, blocks))).unwrap();
        let files = Self {
            image: directory.join(identity.image),
            directory,
            _root: root,
        };
        (files, volume)
    }

    fn open(&self) -> Arc<Volume> {
        let directory = Arc::new(LocalDirectory(self.directory.clone()));
        Arc::new(open(directory).unwrap())
    }

    /// Writes to the image as another program would, and leaves it with the time `modified`.
    fn edit(&self, value: u8, modified: SystemTime) {
        let image = fs::File::options().write(true).open(&self.image).unwrap();
        image.write_all_at(&[value; 4096], 0).unwrap();
        image.set_modified(modified).unwrap();
        image.sync_all().unwrap();
    }

    fn first_byte(&self) -> u8 {
        fs::read(&self.image).unwrap()[0]
    }
}

fn open(directory: Arc<LocalDirectory>) -> std::io::Result<Volume> {
    let name = common::identity().image;
    Volume::open_imported(directory, &name, &Arc::default(), 0, false).map(Option::unwrap)
}

fn win(volume: &Volume, validity: Validity) {
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        validity,
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
}

fn write_and_flush(volume: &Arc<Volume>, value: u8) {
    let data = vec![value; 4096].into();
    (volume.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
    volume.flush().unwrap();
}

fn later() -> SystemTime {
    SystemTime::now() + Duration::from_secs(10)
}

fn has_backlog(volume: &Volume) -> bool {
    (volume.tracker()).is_some_and(|tracker| tracker.peer_tracker(BACKUP).is_some())
}

fn copy_directory(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

#[test]
fn a_batch_that_is_durable_in_the_image_is_not_applied_again() {
    let (files, volume) = Files::create(true);
    write_and_flush(&volume, 1);
    volume.tracker().unwrap().record_sync().unwrap();
    drop(volume);
    files.edit(7, later());

    files.open();
    assert_eq!(files.first_byte(), 7);
}

#[test]
fn an_older_imported_file_that_is_put_back_after_a_kill_is_not_vouched_for() {
    for restore in ["mv old db.raw", "cp -a old db.raw", "cp -p old db.raw"] {
        let (files, volume) = Files::create(true);
        let run = |script: &str| {
            let tick = "touch then; until touch now && [ now -nt then ]; do :; done";
            let mut shell = std::process::Command::new("bash");
            shell.current_dir(files.image.parent().unwrap());
            shell.args(["-ec", &format!("{tick}; {script}; {tick}")]);
            assert!(shell.status().unwrap().success());
        };
        volume.track_only(&[]).unwrap();
        run("cp -a db.raw old");
        write_and_flush(&volume, 1);
        volume.bump_durable_sequence().unwrap();
        let reached = volume.vouched_position();
        drop(volume);

        run(restore);

        assert!(files.open().vouched_position() < reached, "{restore}");
    }
}

#[test]
fn a_stale_copy_replays_nothing_into_an_imported_file() {
    let (files, volume) = Files::create(true);
    write_and_flush(&volume, 1);
    win(&volume, Validity::Stale);
    drop(volume);
    files.edit(7, later());

    files.open();
    assert_eq!(files.first_byte(), 7);
}

#[test]
fn a_directory_that_was_put_back_leaves_an_imported_file_alone_and_has_no_backlog() {
    let (files, volume) = Files::create(true);
    (0..8).for_each(|_| write_and_flush(&volume, 1));
    let saved = files.directory.with_file_name("saved");
    copy_directory(&files.directory, &saved);
    write_and_flush(&volume, 2);
    volume.close().unwrap();
    drop(volume);
    fs::remove_dir_all(&files.directory).unwrap();
    fs::rename(&saved, &files.directory).unwrap();

    let volume = files.open();
    assert_eq!(files.first_byte(), 2);
    assert!(!has_backlog(&volume));
}

#[test]
fn an_image_that_nothing_has_written_keeps_its_backlog() {
    for is_imported in [false, true] {
        let (files, mut volume) = Files::create(is_imported);
        for value in 1..4 {
            write_and_flush(&volume, value);
            // The copy is opened after a kill too, when an earlier close must not count.
            if value != 2 || is_imported {
                volume.close().unwrap();
            }
            drop(volume);
            let permissions = fs::metadata(&files.image).unwrap().permissions();
            fs::set_permissions(&files.image, permissions).unwrap();
            volume = files.open();
            assert!(has_backlog(&volume));
            assert_eq!(volume.epochs().validity, Validity::Live);
        }
    }
}

/// A backup program that puts a file's time of access back may set both times, with less precision.
#[test]
fn an_image_whose_time_was_rounded_down_keeps_its_backlog() {
    for is_imported in [false, true] {
        for nanos in [123_456_700, 123_456_000, 123_000_000, 0] {
            let (files, volume) = Files::create(is_imported);
            let set_time = |nanos| {
                let time = SystemTime::UNIX_EPOCH + Duration::new(1 << 30, nanos);
                (fs::File::open(&files.image).unwrap().set_modified(time)).unwrap();
            };
            write_and_flush(&volume, 1);
            set_time(123_456_789);
            volume.close().unwrap();
            drop(volume);
            set_time(nanos);

            let volume = files.open();
            assert_eq!(volume.epochs().validity, Validity::Live);
            assert!(has_backlog(&volume));
        }
    }
}

#[test]
fn an_imported_file_that_was_edited_serves_without_its_backlog() {
    let (files, volume) = Files::create(true);
    // The edit leaves the guest's last write alone.
    let data = vec![1; 4096].into();
    (volume.write_blocking(&WriteOp::Data { offset: 4096, data })).unwrap();
    volume.close().unwrap();
    let position = volume.sent_position();
    drop(volume);
    files.edit(7, later());

    let volume = files.open();
    assert!(!has_backlog(&volume));
    assert_eq!(volume.epochs().validity, Validity::Live);
    assert_eq!(volume.durable_position(), position);
}

#[test]
fn an_overwritten_image_or_an_older_imported_file_is_quarantined_for_good() {
    for (is_imported, modified) in [(false, later()), (true, SystemTime::UNIX_EPOCH)] {
        let (files, mut volume) = Files::create(is_imported);
        write_and_flush(&volume, 1);
        volume.close().unwrap();
        files.edit(7, modified);
        for _ in 0..2 {
            drop(volume);
            volume = files.open();
            assert_eq!(volume.epochs().validity, Validity::Quarantined);
            assert_eq!(volume.durable_position(), Position::default());
            volume.close().unwrap();
        }
    }
}

/// `cp` leaves a later time, as an edit does, and a kill leaves no time to compare it with.
#[test]
fn an_image_that_lacks_a_durable_write_is_quarantined_for_good() {
    for (is_imported, is_killed) in [(false, true), (true, true), (true, false)] {
        for is_renamed in [false, true] {
            let (files, mut volume) = Files::create(is_imported);
            (1..9).for_each(|value| write_and_flush(&volume, value));
            let older = files.image.with_extension("older");
            volume.apply_staged().unwrap();
            fs::copy(&files.image, &older).unwrap();
            write_and_flush(&volume, 9);
            volume.tracker().unwrap().record_sync().unwrap();
            if !is_killed {
                volume.close().unwrap();
            }
            files.edit(8, later());
            if is_renamed {
                fs::rename(&older, &files.image).unwrap();
            }
            for _ in 0..2 {
                drop(volume);
                volume = files.open();
                assert_eq!(volume.epochs().validity, Validity::Quarantined);
                assert_eq!(volume.durable_position(), Position::default());
            }
        }
    }
}

/// Makes an owner that tracks no writes, and whose last write has been flushed and reported.
fn create_untracked(is_imported: bool) -> (Files, Arc<Volume>) {
    let (files, volume) = Files::create(is_imported);
    volume.track_only(&[]).unwrap();
    for value in [1, 2] {
        write_and_flush(&volume, value);
        volume.bump_durable_sequence().unwrap();
    }
    (files, volume)
}

#[test]
fn an_untracked_image_that_lacks_its_last_write_after_a_kill_is_quarantined_for_good() {
    let (files, volume) = create_untracked(false);
    drop(volume);
    files.edit(1, later());
    for _ in 0..2 {
        assert_eq!(files.open().epochs().validity, Validity::Quarantined);
    }
}

#[test]
fn an_untracked_imported_file_may_have_its_last_write_edited() {
    let (files, volume) = create_untracked(true);
    drop(volume);
    files.edit(1, later());
    assert_eq!(files.open().epochs().validity, Validity::Live);
}

#[test]
fn an_imported_file_that_was_edited_after_a_kill_serves_without_its_backlog() {
    for (is_settled, delay) in [(true, 10), (false, 100), (false, 10), (false, 0)] {
        let (files, volume) = Files::create(true);
        let data = vec![1; 4096].into();
        (volume.write_blocking(&WriteOp::Data { offset: 4096, data })).unwrap();
        volume.flush().unwrap();
        if is_settled {
            volume.tracker().unwrap().record_sync().unwrap();
        }
        drop(volume);
        files.edit(7, SystemTime::now() + Duration::from_secs(delay));

        let volume = files.open();
        assert!(!has_backlog(&volume));
        assert_eq!(volume.epochs().validity, Validity::Live);
        assert_eq!(fs::read(&files.image).unwrap()[4095..4097], [7, 1]);
    }
}

/// Waits until a file that is written gets a later time than any that was written before.
fn let_time_pass() {
    std::thread::sleep(Duration::from_millis(20));
}

#[test]
fn a_failed_attempt_to_open_a_copy_hides_no_edit_of_its_imported_file() {
    let (files, volume) = Files::create(true);
    let data = vec![1; 4096].into();
    (volume.write_blocking(&WriteOp::Data { offset: 4096, data })).unwrap();
    volume.flush().unwrap();
    volume.tracker().unwrap().record_sync().unwrap();
    drop(volume);
    let_time_pass();
    files.edit(7, SystemTime::now());
    let_time_pass();

    let aside = files.image.with_extension("aside");
    fs::rename(&files.image, &aside).unwrap();
    open(Arc::new(LocalDirectory(files.directory.clone()))).unwrap_err();
    fs::rename(&aside, &files.image).unwrap();
    let volume = files.open();
    assert_eq!(volume.epochs().validity, Validity::Live);
    assert!(!has_backlog(&volume));
}

#[test]
fn a_replica_whose_image_was_cut_short_cannot_ask_for_the_disk() {
    let root = tempfile::tempdir().unwrap();
    let (directory, identity) = (LocalDirectory(root.path().to_owned()), common::identity());
    let volume = Volume::create(Arc::new(directory), &identity, 1 << 16).unwrap();
    let image = (fs::File::options().write(true)).open(root.path().join(identity.image));
    image.unwrap().set_len(4096).unwrap();

    let epochs = DurableEpochs {
        asked: Epoch(2),
        ..DurableEpochs::default()
    };
    let error = volume.persist_epochs(epochs).unwrap_err();
    assert!(error.to_string().contains("cut short"), "{error}");
}

#[test]
fn only_the_imported_file_of_a_stale_copy_has_been_given_back() {
    for is_imported in [true, false] {
        let (files, volume) = Files::create(is_imported);
        assert_eq!(volume.given_back_file(), None);
        win(&volume, Validity::Stale);
        let expected = is_imported.then_some(&*files.image);
        assert_eq!(volume.given_back_file(), expected);
        drop(volume);
        assert_eq!(files.open().given_back_file(), expected);
    }
}

/// The disk may have left while the agent was down, and the operator may have reused the file before it was copied.
#[test]
fn the_copy_of_an_imported_file_is_trusted_only_once_it_has_won_an_epoch() {
    for has_won in [false, true] {
        let (files, volume) = Files::create(true);
        drop(volume);
        let volume = files.open();
        let won = Epoch(1 + u64::from(has_won));
        for validity in [Validity::Live, Validity::Stale] {
            let epochs = DurableEpochs {
                won,
                asked: won,
                validity,
                ..volume.epochs()
            };
            volume.persist_epochs(epochs).unwrap();
        }
        let expected = (!has_won).then_some(&*files.image);
        assert_eq!(volume.given_back_file(), expected);
        drop(volume);
        assert_eq!(files.open().given_back_file(), expected);
    }
}

#[test]
fn an_imported_file_is_never_opened_for_use() {
    let (files, volume) = Files::create(true);
    write_and_flush(&volume, 1);
    drop(volume);
    let directory = || Arc::new(LocalDirectory(files.directory.clone()));
    Volume::open(directory()).unwrap_err();
    let name = common::identity().image;
    let refusal =
        Volume::open_imported(directory(), &name, &Arc::default(), 1 << 60, false).unwrap_err();
    assert_eq!(refusal.kind(), std::io::ErrorKind::StorageFull);
    assert!(refusal.to_string().contains("db.raw"), "{refusal}");

    let volume = files.open();
    assert!(!volume.identity().is_in_place());
    assert_eq!(volume.image().read(0..512).unwrap(), [1; 512]);
}

#[test]
fn a_file_that_is_deleted_or_replaced_after_a_failed_copying_is_still_copied() {
    for loss in ["deleted", "replaced", "deleted with every name"] {
        let (files, volume) = Files::create(true);
        write_and_flush(&volume, 1);
        volume.close().unwrap();
        drop(volume);
        let link = files.directory.join("imported");
        if loss == "deleted with every name" {
            // No link can be made, as on another file system with a read-only directory.
            std::os::unix::fs::symlink("/nowhere/at/all", &link).unwrap();
            fs::create_dir(files.image.with_file_name(".tidewater-copy")).unwrap();
        }
        let fail = || {
            let directory = Arc::new(LocalDirectory(files.directory.clone()));
            let name = common::identity().image;
            let opened = Volume::open_imported(directory, &name, &Arc::default(), 1 << 60, false);
            opened.unwrap_err().to_string()
        };
        fail();
        fs::remove_file(&files.image).unwrap();
        if loss == "replaced" {
            fs::write(&files.image, [7; 1 << 16]).unwrap();
        }
        let is_warned = fail().contains("Do not stop this agent");
        assert_eq!(is_warned, loss == "deleted with every name");

        let volume = files.open();
        assert!(has_backlog(&volume) && !volume.lost_writes() && !volume.is_in_doubt());
        assert_eq!(volume.image().read(0..512).unwrap(), [1; 512]);
        assert!(
            fs::symlink_metadata(link).is_err(),
            "the file is still held"
        );
    }
}

#[test]
fn a_migration_keeps_the_backlog_and_leaves_the_file_as_it_was() {
    let (files, volume) = Files::create(true);
    write_and_flush(&volume, 2);
    volume.close().unwrap();
    drop(volume);

    let volume = files.open();
    assert!(has_backlog(&volume) && !volume.lost_writes() && !volume.is_in_doubt());
    assert_eq!(volume.image().read(0..512).unwrap(), [2; 512]);
    write_and_flush(&volume, 3);
    volume.close().unwrap();
    assert_eq!(files.first_byte(), 2);
}

#[test]
fn a_former_owner_is_no_longer_whole_once_an_older_image_has_been_put_back() {
    let (files, volume) = Files::create(false);
    volume.track_only(&[]).unwrap();
    write_and_flush(&volume, 1);
    win(&volume, Validity::Stale);
    volume.note_retirement().unwrap();
    drop(volume);
    assert!(files.open().was_retired_whole());

    files.edit(7, SystemTime::now() - Duration::from_secs(3600));
    for _restart in 0..2 {
        let volume = files.open();
        volume.note_retirement().unwrap();
        assert!(volume.is_in_doubt() && !volume.was_retired_whole());
    }
}

#[test]
fn a_standby_in_an_imported_file_keeps_its_point_after_a_kill_and_is_compared() {
    for is_killed in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let directory = Arc::new(LocalDirectory(root.path().to_owned()));
        let image = root.path().join("db.raw");
        fs::write(&image, [0; 1 << 16]).unwrap();
        let position = Position {
            epoch: Epoch(1),
            ..Position::default()
        };
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position,
        };
        let point = RecoveryPoint {
            position,
            taken_at: 0,
        };
        let identity = Identity {
            image,
            ..common::identity()
        };
        let volume = Volume::create(directory.clone(), &identity, 1 << 16).unwrap();
        volume.admit_owner(position).unwrap();
        volume.replica().seal_point(point, true).unwrap();
        volume.replica().save(checkpoint).unwrap();
        if !is_killed {
            volume.close().unwrap();
        }
        drop(volume);

        let volume = open(directory).unwrap();
        assert_eq!(volume.replica().point(), Some(point));
        assert_eq!(volume.replica().checkpoint() != Some(checkpoint), is_killed);
    }
}
