//! The blocks that a replica keeps before they are replaced must never fill its drive.

mod common;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tidewater_volume::storage::{LocalDirectory, OVERWRITTEN_FILES, Reserve, WithReserve};
use tidewater_volume::{BlockRange, Volume, WriteOp};

/// A replica of 8 MiB that has data only in its first block.
fn replica(folder: &Path) -> (Arc<Volume>, Arc<Reserve>) {
    let reserve = Arc::<Reserve>::default();
    let directory = Arc::new(WithReserve {
        directory: LocalDirectory(folder.into()),
        reserve: Arc::clone(&reserve),
    });
    let volume = Arc::new(Volume::create(directory, &common::identity(), 8 << 20).unwrap());
    let data = vec![7; 4096].into();
    (volume.write_blocking(&WriteOp::Data { offset: 0, data })).unwrap();
    (volume, reserve)
}

#[test]
fn kept_zeroes_take_no_space() {
    let folder = tempfile::tempdir().unwrap();
    let (volume, _) = replica(folder.path());
    let all = vec![BlockRange::new(0, 2048)];
    volume.replica().keep_replaced(1, &all).unwrap();

    let path = folder.path().join("replaced-1.raw");
    assert!(path.metadata().unwrap().blocks() * 512 < 1 << 20);
    assert!(std::fs::read(path).unwrap() == volume.image().read(0..8 << 20).unwrap()[..]);
}

#[test]
fn overwritten_blocks_stay_until_they_expire_or_their_space_is_needed() {
    let folder = tempfile::tempdir().unwrap();
    let (volume, reserve) = replica(folder.path());
    let keep = || {
        let (replica, block) = (volume.replica(), BlockRange::single(0));
        let (offset, data) = (0, replica.read(0..4096).unwrap());
        replica.keep_overwritten(&[block], &[]).unwrap();
        replica.apply(WriteOp::Data { offset, data }).unwrap();
    };
    let exist = || OVERWRITTEN_FILES.map(|name| folder.path().join(name).exists());
    keep();
    reserve.reclaim();
    reserve.overwritten.expire((0, 0));
    assert_eq!(exist(), [true; 2]);
    reserve.overwritten.expire((i64::MAX, 0));
    assert_eq!(exist(), [false; 2]);

    keep();
    assert!(reserve.overwritten.bytes() > 0);
    reserve.set_headroom(1 << 60);
    reserve.reclaim();
    keep();
    assert_eq!((exist(), reserve.overwritten.bytes()), ([false; 2], 0));
}
