//! After a failed flush, an image shows no block that the drive may never have written.

mod common;

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{DurableEpochs, Epoch};
use tidewater_volume::storage::{Directory, LocalDirectory};
use tidewater_volume::{Volume, WriteOp};

fn open(directory: &Arc<LocalDirectory>) -> Arc<Volume> {
    Arc::new(Volume::open(directory.clone()).unwrap().unwrap())
}

fn write(volume: &Arc<Volume>, sector: u64, value: u8) {
    let (offset, data) = (sector * 512, vec![value; 512].into());
    (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
}

/// Fails a flush for another file on the drive.
fn fail_flush(directory: &LocalDirectory) {
    let other = directory.create(Path::new("other")).unwrap();
    let cache = other.unsynced_writes().unwrap().cache();
    (cache.flush(|| Err(io::Error::other("the drive has failed")))).unwrap_err();
}

/// A failure counts for a whole process, so these cases must not run side by side. To drop a volume is to kill it.
#[test]
fn only_the_unsynced_writes_to_holes_are_undone() {
    for steps in [
        "kill fail close",
        "fail close",
        "fail kill",
        "fail unrecorded",
        "fail close thick",
    ] {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let directory = Arc::new(LocalDirectory(folder.path().to_owned()));
        let created = Volume::create(directory.clone(), &common::identity(), 1 << 20);
        let mut volume = Arc::new(created.unwrap());
        let epochs = DurableEpochs {
            won: Epoch(1),
            asked: Epoch(1),
            ..DurableEpochs::default()
        };
        volume.persist_epochs(epochs).unwrap();
        volume.image().set_thick(steps.ends_with("thick"));
        volume.provision().unwrap();
        write(&volume, 0, 1);
        volume.flush().unwrap();
        let image = directory.open(Path::new("image")).unwrap().unwrap();
        if !image.takes_space(&(0..512)) {
            return eprintln!("skipped: the file system has no map of extents");
        }
        for sector in [1, 1024, 1025] {
            write(&volume, sector, 2);
        }

        for step in steps.split(' ') {
            match step {
                "fail" => {
                    fail_flush(&directory);
                    volume.image().read(512 << 10..513 << 10).unwrap_err();
                    continue;
                }
                "close" => drop(volume.close()),
                "unrecorded" => directory.remove(Path::new("lost-writes")).unwrap(),
                _ => {}
            }
            drop(volume);
            volume = open(&directory);
        }

        let first = |sector: u64| {
            volume
                .image()
                .read(sector * 512..sector * 512 + 512)
                .unwrap()[0]
        };
        assert_eq!([0, 1, 1024, 1025].map(first), [1, 2, 0, 0], "{steps}");
        assert!(volume.lost_writes(), "{steps}");
        let is_thick = volume.image().allocated_bytes() == 1 << 20;
        assert_eq!(is_thick, steps.ends_with("thick"), "{steps}");
        Volume::erase_identity(&*directory).unwrap();
    }
}
