//! A guest may be waiting for a close or a repair, so neither waits for a whole sweep of checksums into their table.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewater_ownership::CopyId;
use tidewater_simulation::{Disk, Fault, interleaved, new_identity, with_checksums};
use tidewater_volume::storage::Limits;
use tidewater_volume::{BLOCK_BYTES, Volume, WriteOp};

const WRITES: u64 = 1000;
/// Each write has its own page of the table, which is merged alone.
const STRIDE_BYTES: u64 = 16 << 20;
const DATA: [u8; 4096] = [7; 4096];

fn scattered() -> (Disk, Arc<Volume>) {
    let disk = Disk::new(Limits {
        pending_sums: 0,
        ..Limits::default()
    });
    let (directory, identity) = (Arc::new(disk.clone()), new_identity(CopyId(1)));
    let create = || Volume::create(directory, &identity, WRITES * STRIDE_BYTES);
    let volume = Arc::new(with_checksums(create).unwrap());
    volume.image().checksums().unwrap().start();
    for offset in (0..WRITES).map(|index| index * STRIDE_BYTES) {
        let data = DATA[..].into();
        (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
    }
    (disk, volume)
}

fn merged_pages(disk: &Disk) -> u64 {
    disk.sound_blocks(Path::new("sums")).len() as u64
}

/// Runs `urgent` on another thread once a sweep has begun. Returns how many pages had been merged when it ended.
fn during_a_sweep(disk: &Disk, volume: &Arc<Volume>, urgent: fn(&Volume)) -> u64 {
    let (start, has_started) = mpsc::channel();
    let (end, has_ended) = mpsc::channel::<()>();
    let (its_disk, its_volume) = (disk.clone(), Arc::clone(volume));
    let other = std::thread::spawn(move || {
        has_started.recv().unwrap();
        urgent(&its_volume);
        let pages = merged_pages(&its_disk);
        drop(end);
        pages
    });
    let disk = disk.clone();
    // The drive is slow for as long as the other thread is at work.
    let before_each_operation = move || {
        if disk.list().iter().any(|(name, _)| name == "sums") {
            start.send(()).ok();
            has_ended.recv_timeout(Duration::from_millis(10)).ok();
        }
    };
    let sums = volume.image().checksums().unwrap();
    interleaved(before_each_operation, || sums.keep_up()).unwrap();
    other.join().unwrap()
}

#[test]
fn a_close_ends_a_sweep_and_keeps_every_checksum() {
    let (disk, volume) = scattered();
    let pages = during_a_sweep(&disk, &volume, |volume| volume.close().unwrap());
    assert!(pages < WRITES);
    assert_eq!(merged_pages(&disk), pages);

    disk.crash(Fault::PowerCut);
    disk.restart();
    let opened = with_checksums(|| Volume::open(Arc::new(disk.clone())));
    let volume = opened.unwrap().unwrap();
    for offset in (0..WRITES).map(|index| index * STRIDE_BYTES) {
        let read = || volume.image().read(offset..offset + BLOCK_BYTES);
        assert!(read().unwrap() == DATA);
        disk.damage(Path::new("image"), offset);
        if offset.is_multiple_of(111 * STRIDE_BYTES) {
            assert!(read().is_err());
        }
    }
}

#[test]
fn a_repair_goes_ahead_of_the_rest_of_a_sweep() {
    let (disk, volume) = scattered();
    disk.damage(Path::new("image"), 0);
    assert!(volume.image().read(0..BLOCK_BYTES).is_err());
    let pages = during_a_sweep(&disk, &volume, |volume| {
        let sums = volume.image().checksums().unwrap();
        assert!(sums.repair(0, DATA[..].into()).unwrap());
    });
    assert!(pages < WRITES);
    assert_eq!(merged_pages(&disk), WRITES);
}
