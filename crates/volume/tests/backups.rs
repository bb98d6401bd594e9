//! An owner's change records and frozen views.

mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_ownership::BackupId;
use tidewater_volume::storage::LocalDirectory;
use tidewater_volume::{ChangedBlocks, Volume, WriteOp};

const BACKUP: BackupId = BackupId(5);

fn owner(size_bytes: u64) -> (TempDir, Arc<Volume>) {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let volume = Volume::create(directory, &common::identity(), size_bytes).unwrap();
    (folder, Arc::new(volume))
}

fn block(number: u64, value: u8) -> WriteOp {
    WriteOp::Data {
        offset: number * 4096,
        data: vec![value; 4096].into(),
    }
}

#[test]
fn a_tracker_that_a_backup_has_started_applies_writes_that_nobody_flushes() {
    let (_folder, volume) = owner(1 << 20);
    assert!(volume.run_trackers_in_background().is_none());
    volume.begin_change_record(BACKUP).unwrap();
    volume.write_blocking(&block(0, 7)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(30);
    while volume.image().read(0..512).unwrap()[0] != 7 {
        assert!(Instant::now() < deadline, "the write stays staged");
        std::thread::sleep(Duration::from_millis(5));
    }
    volume.close().unwrap();
}

#[test]
fn all_the_space_by_which_a_disk_has_grown_counts_as_changed() {
    const OLD_BYTES: u64 = 8192 + 512;
    for new_bytes in [OLD_BYTES + 512, 1 << 20] {
        let (folder, volume) = owner(OLD_BYTES);
        volume.begin_change_record(BACKUP).unwrap();
        volume.confirm_change_record(BACKUP).unwrap();
        volume.grow(new_bytes).unwrap();
        let expect_changes = |volume: &Volume| {
            let changed = ChangedBlocks::new(new_bytes);
            let parts = volume.changes_since(BACKUP).unwrap();
            parts.iter().for_each(|part| changed.add(part));
            let extents = changed.extents(0..new_bytes).into_iter();
            let extents = Vec::from_iter(extents.map(|extent| (extent.length, extent.is_changed)));
            assert_eq!(extents, [(8192, false), (new_bytes - 8192, true)]);
        };
        expect_changes(&volume);
        drop(volume);
        let directory = Arc::new(LocalDirectory(folder.path().into()));
        expect_changes(&Volume::open(directory).unwrap().unwrap());
    }
}
