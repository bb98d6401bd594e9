//! When a copy is in doubt, and what ends that.

mod common;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch, Position, Sequence};
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{Checkpoint, RecoveryPoint, Volume};

fn create(folder: &Path) -> Volume {
    let directory = Arc::new(LocalDirectory(folder.into()));
    Volume::create(directory, &common::identity(), 1 << 20).unwrap()
}

fn open(folder: &Path) -> Volume {
    let directory = Arc::new(LocalDirectory(folder.into()));
    Volume::open(directory).unwrap().unwrap()
}

/// Opens a copy of the files in `original`, as if they had been put back from a backup.
fn open_backup(original: &Path, backup: &Path) -> Volume {
    for entry in std::fs::read_dir(original).unwrap() {
        let entry = entry.unwrap();
        std::fs::copy(entry.path(), backup.join(entry.file_name())).unwrap();
    }
    open(backup)
}

fn at(sequence: u64) -> Position {
    Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    }
}

fn advance(replica: &Volume, sequence: u64) {
    let checkpoint = Checkpoint {
        lineage: 1,
        number: sequence,
        position: at(sequence),
    };
    replica.replica().save(checkpoint).unwrap();
}

fn win(owner: &Volume, epoch: u64) {
    let epochs = DurableEpochs {
        won: Epoch(epoch),
        asked: Epoch(epoch),
        ..DurableEpochs::default()
    };
    owner.persist_epochs(epochs).unwrap();
}

#[test]
fn an_owner_whose_files_were_put_back_is_in_doubt_until_it_wins_an_epoch() {
    let [original, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let owner = create(original.path());
    win(&owner, 1);
    assert!(!owner.is_in_doubt());
    owner.close().unwrap();

    let restored = open_backup(original.path(), backup.path());
    assert!(restored.is_in_doubt());
    restored.close().unwrap();
    let restarted = open(backup.path());
    assert!(restarted.is_in_doubt(), "a second start ends no doubt");

    win(&restarted, 2);
    assert!(!restarted.is_in_doubt());
}

#[test]
fn a_replica_stays_in_doubt_until_it_has_got_as_far_as_its_owner_was() {
    let [original, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let replica = create(original.path());
    replica.admit_owner(at(0)).unwrap();
    advance(&replica, 5);
    assert!(!replica.is_in_doubt());
    replica.close().unwrap();

    let restored = open_backup(original.path(), backup.path());
    restored.admit_owner(at(9)).unwrap();
    advance(&restored, 8);
    assert!(restored.is_in_doubt());
    restored.close().unwrap();
    let restarted = open(backup.path());
    assert!(restarted.is_in_doubt(), "a second start ends no doubt");

    restarted.admit_owner(at(9)).unwrap();
    advance(&restarted, 9);
    assert!(!restarted.is_in_doubt());
}

/// A sync standby may have the lost writes at the owner's own position, so no roll call notices them.
#[test]
fn an_owner_whose_files_were_overwritten_in_place_admits_that_it_may_have_lost_writes() {
    let folder = tempfile::tempdir().unwrap();
    win(&create(folder.path()), 1);
    overwrite_identity(folder.path());

    assert!(open(folder.path()).lost_writes());
}

#[test]
fn such_an_owner_claims_no_write_if_a_sync_standby_can_rebuild_it() {
    for (in_sync, vouched) in [
        (None, at(1)),
        (Some((common::identity().copy, Epoch(1))), at(0)),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let owner = create(folder.path());
        win(&owner, 1);
        owner
            .notes()
            .update(|it| it.replicas.in_sync = in_sync)
            .unwrap();
        owner.flush().unwrap();
        owner.bump_durable_sequence().unwrap();
        drop(owner);
        overwrite_identity(folder.path());

        assert_eq!(open(folder.path()).vouched_position(), vouched);
    }
}

fn overwrite_identity(folder: &Path) {
    let identity = folder.join("identity");
    let modified = || identity.metadata().unwrap().modified().unwrap();
    let (contents, before) = (std::fs::read(&identity).unwrap(), modified());
    // The file system's clock may not have ticked yet.
    while modified() == before {
        std::fs::write(&identity, &contents).unwrap();
    }
}

#[test]
fn no_stream_resumes_from_the_checkpoint_of_a_replica_whose_files_were_copied() {
    let [original, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let replica = create(original.path());
    replica.admit_owner(at(0)).unwrap();
    advance(&replica, 5);
    drop(replica);

    let restored = open_backup(original.path(), backup.path());
    let restarted = open(original.path());

    for (volume, number) in [(restored, 0), (restarted, 5)] {
        let checkpoint = volume.replica().checkpoint().unwrap();
        assert_eq!((checkpoint.number, checkpoint.position), (number, at(5)));
    }
}

#[test]
fn nor_does_one_resume_if_only_the_image_was_overwritten_with_an_older_one() {
    let folder = tempfile::tempdir().unwrap();
    let replica = create(folder.path());
    replica.admit_owner(at(0)).unwrap();
    advance(&replica, 5);
    drop(replica);
    let image = std::fs::File::open(folder.path().join("image")).unwrap();
    let changed = || {
        image
            .metadata()
            .map(|it| (it.ctime(), it.ctime_nsec()))
            .unwrap()
    };
    let before = changed();
    // The file system's clock may not have ticked yet.
    while changed() <= before {
        image.set_modified(std::time::UNIX_EPOCH).unwrap();
    }

    let restored = open(folder.path());

    assert_eq!(restored.replica().checkpoint().unwrap().number, 0);
}

#[test]
fn a_standby_whose_files_were_copied_is_in_doubt_until_its_next_point_even_if_the_disk_is_idle() {
    let [original, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let point = RecoveryPoint {
        position: at(5),
        taken_at: 1,
    };
    let distrust = |it: &Volume| [it.is_in_doubt(), it.replica().may_be_incomplete()];
    let standby = create(original.path());
    standby.admit_owner(at(0)).unwrap();
    standby.replica().seal_point(point, true).unwrap();
    drop(standby);

    let restored = open_backup(original.path(), backup.path());
    restored.admit_owner(at(5)).unwrap();
    assert_eq!(distrust(&restored), [true; 2]);
    restored.close().unwrap();
    let restarted = open(backup.path());
    assert_eq!(distrust(&restarted), [true; 2]);

    restarted.replica().seal_point(point, true).unwrap();
    assert_eq!(distrust(&restarted), [false; 2]);
    restarted.close().unwrap();
    assert_eq!(distrust(&open(backup.path())), [false; 2]);
}
