//! A checksum lasts from the write that made it, and damage that has been found stays known.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::CopyId;
use tidewater_simulation::{
    BadSector, Disk, Fault, SilentFault, new_identity, seeds, with_checksums,
};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{BLOCK_BYTES, Migration, NewImage, Volume};

use super::{Host, IMAGE, SIZE_BYTES, any, any_block, noise};

impl Host {
    fn failing_blocks(&self) -> Vec<u64> {
        Vec::from_iter(self.blocks().filter(|it| self.read(*it).is_err()))
    }

    /// Makes the copy whose image has been finished on `disk`.
    fn of_new_image(disk: Disk) -> Self {
        let (directory, identity) = (Arc::new(disk.clone()), new_identity(CopyId(2)));
        let volume = with_checksums(|| Volume::create_filled(directory, &identity, SIZE_BYTES));
        Self {
            disk,
            volume: volume.unwrap().into(),
            reserve: None,
        }
    }
}

fn new_drive() -> Disk {
    Disk::new(Limits {
        pending_sums: any(&[0, 8, 1 << 20]),
        ..Limits::default()
    })
}

#[test]
fn damage_beyond_the_limit_of_its_list_outlasts_the_checksums_until_it_is_overwritten() {
    seeds(0..100, || {
        let mut host = Host::listing(any(&[1, 2, 4])).fill();
        host.volume.stop_tracking_if_unused().unwrap();
        let mut wrong = Vec::from_iter(host.blocks().filter(|it| *it > 0 && fastrand::bool()));
        wrong.iter().for_each(|block| host.flip(*block));
        assert_eq!(host.failing_blocks(), wrong);
        host.overwrite(0);
        host.disk.crash(Fault::PowerCut);
        host.start(false);
        host.prove();
        assert_eq!(host.failing_blocks(), wrong);

        host.overwrite(wrong.pop().unwrap_or(0));
        host.volume.close().unwrap();
        host.disk.remove(Path::new("sums.log")).unwrap();
        host.disk.sync().unwrap();
        host.crash();
        host.prove();
        let failing = host.failing_blocks();
        assert!(wrong.iter().all(|block| failing.contains(block)));
        failing
            .iter()
            .for_each(|block| drop(host.overwrite(*block)));
        assert_eq!(host.failing_blocks(), [0_u64; 0]);
    });
}

#[test]
fn damage_beyond_the_limit_of_its_list_is_repaired_in_turn() {
    seeds(0..20, || {
        let host = Host::listing(2).fill();
        let right = Vec::from_iter((0..8).map(|block| host.read(block).unwrap()));
        (0..8).for_each(|block| host.flip(block));
        assert_eq!(host.failing_blocks().len(), 8);
        for _ in 0..4 {
            host.sums().list_more_damage().unwrap();
            for block in host.sums().damaged_blocks() {
                let data = right[usize::try_from(block).unwrap()].clone();
                assert!(host.sums().repair(block, data.into()).unwrap());
            }
        }
        assert_eq!(host.failing_blocks(), [0_u64; 0]);
    });
}

#[test]
fn damage_to_any_byte_of_the_log_costs_no_checksum() {
    seeds(0..300, || {
        let mut host = Host::filled();
        for _ in 0..3 {
            host.overwrite(any_block());
            host.sums().keep_up().unwrap();
            host.volume.close().unwrap();
            let (log, first_bytes) = (Path::new("sums.log"), Vec::from_iter(0..8));
            let offset = any(any(&[&first_bytes, &host.disk.used_bytes(log)]));
            host.disk.damage(log, offset);
            host.disk.crash(Fault::Kill);
            host.start(false);
            assert_eq!(host.sums().unproven_bytes(), 0);
            assert_eq!(host.failing_blocks(), [0_u64; 0]);
        }
    });
}

#[test]
fn a_restart_of_an_idle_disk_after_a_kill_costs_no_checksum() {
    seeds(0..20, || {
        let mut host = Host::filled();
        host.volume.stop_tracking_if_unused().unwrap();
        host.overwrite(0);
        host.sums().keep_up().unwrap();
        host.disk.crash(Fault::Kill);
        host.start(false);
        host.stop_and_start();
        assert_eq!(host.sums().unproven_bytes(), 0);
    });
}

#[test]
fn read_errors_of_the_table_that_pass_cost_no_checksum() {
    seeds(0..30, || {
        let host = Host::filled();
        if host.disk.open(Path::new("sums")).unwrap().is_none() {
            return;
        }
        host.disk.set_unreadable_time(Duration::MAX);
        host.disk.spoil(Path::new("sums"), 0, BadSector::Unreadable);
        assert_eq!(host.failing_blocks(), [0_u64; 0]);
        host.disk.make_readable();
        host.flip(1);
        assert_eq!(host.failing_blocks(), [1]);
    });
}

#[test]
fn a_restart_on_a_full_drive_costs_no_checksum() {
    seeds(0..60, || {
        let mut host = Host::filled();
        // Without a reserve the log is retired, and its blocks are used again.
        fastrand::bool().then(|| host.add_reserve());
        host.volume.stop_tracking_if_unused().unwrap();
        host.flip(1);
        host.disk.fill();
        for _ in 0..200 {
            host.overwrite(any(&[0, 2, 1005, 2013]));
            let kept_up = host.sums().keep_up();
            assert!(kept_up.is_ok() || host.reserve.is_none());
        }
        host.volume.close().unwrap();
        if host.reserve.is_none() {
            host.disk.make_room();
        }
        host.crash();
        assert_eq!(host.sums().unproven_bytes(), 0);
        assert_eq!(host.failing_blocks(), [1]);
    });
}

#[test]
fn the_first_write_with_checksums_shuts_out_the_versions_that_keep_no_map_of_holes() {
    let disk = Disk::default();
    let create = || Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), SIZE_BYTES);
    let volume = Arc::new(with_checksums(create).unwrap());
    volume.image().checksums().unwrap().start();
    volume.write_blocking(&noise(0..BLOCK_BYTES)).unwrap();
    let (state, mut format) = (disk.open(Path::new("state")).unwrap().unwrap(), [0]);
    state.read_at(&mut format, 8).unwrap();
    assert_eq!(format, [6]);
}

#[test]
fn a_repair_first_keeps_what_it_replaces() {
    seeds(0..100, || {
        let mut host = Host::filled();
        let (right, offset) = (host.read(3).unwrap(), 3 * BLOCK_BYTES);
        let stored = |host: &Host, name: &str| {
            let (file, mut data) = (host.disk.open(Path::new(name)).unwrap()?, vec![0; 4096]);
            file.read_at(&mut data, offset).unwrap();
            Some(data)
        };
        let mut replaced = Vec::new();
        for _ in 0..6 {
            host.flip(3);
            assert!(host.read(3).is_err());
            let present = stored(&host, IMAGE);
            host.disk.arm(Fault::PowerCut, fastrand::u32(..60));
            host.sums().repair(3, right.clone().into()).ok();
            host.disk.crash(Fault::PowerCut);
            host.start(false);
            replaced.extend((stored(&host, IMAGE) != present).then_some(present));
            let kept = Vec::from_iter(
                (1..=6).map(|it| stored(&host, &format!("replaced-damaged-{it}.raw"))),
            );
            assert!(replaced.iter().all(|data| kept.contains(data)));
        }
    });
}

#[test]
fn what_a_drive_does_to_a_new_image_is_never_served() {
    seeds(0..50, || {
        let (disk, block) = (new_drive(), any_block());
        let create = || {
            NewImage::create(
                Arc::new(disk.clone()),
                IMAGE.as_ref(),
                SIZE_BYTES,
                &Arc::default(),
            )
        };
        let image = with_checksums(create).unwrap();
        for number in Host::new().blocks() {
            if number == block {
                disk.arm_silently(
                    Path::new(IMAGE),
                    any(&[SilentFault::Flipped, SilentFault::Lost]),
                );
            }
            let start = number * BLOCK_BYTES;
            image
                .write(&[noise(start..SIZE_BYTES.min(start + BLOCK_BYTES))])
                .unwrap();
        }
        image.finish().unwrap();
        drop(image);
        let mut host = Host::of_new_image(disk);
        host.crash();
        assert_eq!(host.sums().unproven_bytes(), 0);
        assert_eq!(host.failing_blocks(), [block]);
    });
}

#[test]
fn what_a_new_drive_does_during_a_migration_is_never_served() {
    seeds(0..50, || {
        let (old, disk) = (Host::filled(), new_drive());
        let directory: Arc<dyn Directory> = Arc::new(disk.clone());
        let begin = || Migration::begin(&old.volume, &directory, &Arc::default(), 0);
        let mut migration = with_checksums(begin).unwrap();
        while !migration.step().unwrap() {}
        disk.damage(Path::new("image.new"), 5 * BLOCK_BYTES + 9);
        old.commit(&noise(512..1024));
        let written = old.read(0).unwrap();
        old.volume.close().unwrap();
        migration.finish_image(Path::new(IMAGE)).unwrap();
        drop(migration);
        let host = Host::of_new_image(disk);
        assert_eq!(host.sums().unproven_bytes(), 0);
        assert_eq!(host.failing_blocks(), [5]);
        assert!(host.read(0).unwrap() == written);
    });
}
