//! The checksums of an image's blocks: no crash makes a sound block look bad, and no wrong block is served.

mod combined;
mod lasting;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Validity};
use tidewater_simulation::{
    Disk, Fault, SilentFault, explore, explore_backups, explore_common_points,
    explore_early_writes, explore_growth, explore_owner_rollback, explore_pipelining,
    explore_returns, new_identity, seeds, with_checksums,
};
use tidewater_volume::storage::{Directory, Limits, RESERVE_FILE, Reserve, WithReserve};
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, Checksums, Volume, WriteOp, block_count, block_on,
};

const IMAGE: &str = "image";
/// The first blocks of the three stretches that are written. The others cross from one page of the table to the next.
const PLACES: [u64; 3] = [0, 1004, 2012];
const PLACE_BLOCKS: u64 = 8;
/// The disk ends inside the last block of the last stretch.
const SIZE_BYTES: u64 = 2019 * BLOCK_BYTES + 1024;
const RESERVE_BYTES: u64 = 8 << 20;

fn any<T: Copy>(choices: &[T]) -> T {
    choices[fastrand::usize(..choices.len())]
}

fn any_block() -> u64 {
    any(&PLACES) + fastrand::u64(..PLACE_BLOCKS - 1)
}

fn noise(bytes: std::ops::Range<u64>) -> WriteOp {
    let mut data = vec![0; usize::try_from(bytes.end - bytes.start).unwrap()];
    fastrand::fill(&mut data);
    WriteOp::Data {
        offset: bytes.start,
        data: data.into(),
    }
}

struct Host {
    disk: Disk,
    volume: Arc<Volume>,
    reserve: Option<Arc<Reserve>>,
}

impl Host {
    fn new() -> Self {
        Self::listing(Limits::default().damaged_blocks)
    }

    /// Returns a host that lists at most this many `damaged_blocks`.
    fn listing(damaged_blocks: usize) -> Self {
        let disk = Disk::new(Limits {
            open_region_bytes: any(&[4 << 10, 16 << 10, 16 << 20]),
            pending_sums: any(&[0, 8, 1 << 20]),
            log_slack_bytes: any(&[0, 8 << 20]),
            log_step_bytes: 4 << 10,
            log_bytes_min: 32 << 10,
            commit_bytes: any(&[0, 16 << 10]),
            damaged_blocks,
            ..Limits::default()
        });
        disk.free_removed_files();
        let create =
            || Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), SIZE_BYTES);
        let volume = Arc::new(with_checksums(create).unwrap());
        let host = Self {
            disk,
            volume,
            reserve: None,
        };
        host.sums().start();
        if fastrand::u8(..4) > 0 {
            host.volume.allow_newest_format();
        }
        host
    }

    /// Returns a host whose stretches are full of data, with all checksums stored. Its writes may be tracked.
    fn filled() -> Self {
        Self::new().fill()
    }

    fn fill(self) -> Self {
        let mut host = self;
        host.blocks().for_each(|block| drop(host.overwrite(block)));
        host.stop_and_start();
        if fastrand::bool() {
            host.volume.track(|_| Ok(())).unwrap();
        }
        host.sums().keep_up().unwrap();
        host
    }

    fn sums(&self) -> &Arc<Checksums> {
        self.volume.image().checksums().unwrap()
    }

    fn blocks(&self) -> impl Iterator<Item = u64> + use<> {
        let [first, second, last] = PLACES;
        let last = last..block_count(self.volume.size_bytes());
        [first, second]
            .into_iter()
            .flat_map(|start| start..start + PLACE_BLOCKS)
            .chain(last)
    }

    fn bytes(&self, block: u64) -> std::ops::Range<u64> {
        BlockRange::single(block).to_bytes(self.volume.size_bytes())
    }

    fn read(&self, block: u64) -> io::Result<Vec<u8>> {
        Ok(block_on(self.volume.read(self.bytes(block)))?.to_vec())
    }

    fn commit(&self, write: &WriteOp) {
        self.volume.write_blocking(write).unwrap();
        self.volume.flush().unwrap();
        self.volume.apply_staged().unwrap();
    }

    fn overwrite(&self, block: u64) -> Vec<u8> {
        let write = noise(self.bytes(block));
        self.commit(&write);
        write.payload().to_vec()
    }

    fn flip(&self, block: u64) {
        self.disk
            .damage(Path::new(IMAGE), fastrand::u64(self.bytes(block)));
    }

    /// Opens the copy again. With `has_faults`, its recovery may be cut short a few times.
    fn start(&mut self, has_faults: bool) {
        loop {
            self.disk.restart();
            let directory = self.directory();
            let is_armed = has_faults && fastrand::u8(..3) == 0;
            if is_armed {
                self.disk
                    .arm(any(&[Fault::PowerCut, Fault::Kill]), fastrand::u32(..120));
            }
            let opened = with_checksums(|| Volume::open(directory));
            self.disk.heal();
            if !self.disk.is_down() {
                self.volume = Arc::new(opened.unwrap().unwrap());
                self.sums().start();
                return;
            }
        }
    }

    fn directory(&mut self) -> Arc<dyn Directory> {
        let directory = self.disk.clone();
        let Some(reserve) = &mut self.reserve else {
            return Arc::new(directory);
        };
        *reserve = Arc::new(Reserve::open(Arc::new(directory.clone())).unwrap());
        let reserve = Arc::clone(reserve);
        self.top_up_reserve();
        Arc::new(WithReserve { directory, reserve })
    }

    fn add_reserve(&mut self) {
        self.reserve = Some(Arc::default());
        self.stop_and_start();
    }

    /// Does what an agent does every second. A file system's journal soon makes that durable.
    fn top_up_reserve(&self) {
        self.reserve.as_ref().unwrap().resize(RESERVE_BYTES).ok();
        let file = self.disk.open(Path::new(RESERVE_FILE)).unwrap().unwrap();
        file.sync().and_then(|()| self.disk.sync()).unwrap();
    }

    fn stop_and_start(&mut self) {
        self.volume.close().unwrap();
        self.crash();
    }

    fn crash(&mut self) {
        self.disk.crash(any(&[Fault::PowerCut, Fault::Kill]));
        self.start(false);
    }

    fn prove(&self) {
        while self.sums().unproven_bytes() > 0 {
            self.sums().prove_some().unwrap();
        }
    }

    fn random_write(&self) -> WriteOp {
        let size_bytes = self.volume.size_bytes();
        let unit = any(&[512, BLOCK_BYTES]);
        let block = fastrand::choice(Vec::from_iter(self.blocks())).unwrap();
        let start = fastrand::u64(self.bytes(block)) / unit * unit;
        let end = size_bytes.min(start + unit * fastrand::u64(1..4));
        match fastrand::u8(..12) {
            0 => WriteOp::zero(start..end.max(any_block() * BLOCK_BYTES + 512)),
            1 | 2 => WriteOp::zero(start..end),
            _ => noise(start..end),
        }
    }

    fn random_step(&self) -> io::Result<()> {
        let volume = &self.volume;
        match fastrand::u8(..40) {
            0 => volume.grow(volume.size_bytes() + 512 * any(&[1, 3, 8])),
            1 => volume.track(|_| Ok(())),
            2 => volume.stop_tracking_if_unused(),
            3..6 => volume.flush(),
            6..9 => volume.apply_staged(),
            9..12 => self.sums().prove_some().map(drop),
            12..18 => (0..any(&[1, 1, 16])).try_for_each(|_| self.sums().keep_up()),
            18..21 => self.read(any_block()).map(drop),
            _ => volume.write_blocking(&self.random_write()),
        }
    }
}

#[test]
fn no_crash_torn_write_or_failure_makes_a_sound_block_look_bad() {
    let (cuts, probes, caught) = <(AtomicU64, AtomicU64, AtomicU64)>::default();
    seeds(0..600, || {
        let mut host = Host::new();
        for _ in 0..10 {
            let fault = any(&[
                Fault::PowerCut,
                Fault::PowerCut,
                Fault::Kill,
                Fault::Error,
                Fault::Full,
            ]);
            host.disk.arm(fault, fastrand::u32(..any(&[20, 300])));
            for _ in 0..fastrand::u8(..50) {
                if host.random_step().is_err() && host.disk.is_down() {
                    break;
                }
                assert_eq!(host.sums().damaged_blocks(), [0_u64; 0]);
            }
            if fastrand::u8(..6) == 0 {
                host.volume.close().ok();
            }
            cuts.fetch_add(
                u64::from(fault != Fault::Kill || !host.disk.is_down()),
                Relaxed,
            );
            host.disk.crash(Fault::PowerCut);
            host.start(true);
            host.blocks()
                .for_each(|block| drop(host.read(block).unwrap()));
        }
        // Forgetting every checksum at every crash would pass too, but for this.
        let block = any_block();
        host.flip(block);
        probes.fetch_add(1, Relaxed);
        caught.fetch_add(host.read(block).is_err().into(), Relaxed);
    });
    let [cuts, probes, caught] = [cuts, probes, caught].map(AtomicU64::into_inner);
    println!("{cuts} power cuts, after which {caught} of {probes} blocks had their checksums");
    assert!(probes < 100 || caught > probes / 4);
}

/// The threads run freely, so a seed does not replay this test.
#[test]
fn no_race_of_writes_reads_and_upkeep_with_a_power_cut_makes_a_sound_block_look_bad() {
    seeds(0..60, || {
        let mut host = Host::filled();
        for _ in 0..5 {
            host.disk.arm(Fault::PowerCut, fastrand::u32(..3000));
            let write = |host: &Host| host.volume.write_blocking(&host.random_write());
            let steps: [fn(&Host) -> io::Result<()>; 6] = [
                write,
                write,
                |host| host.read(any_block()).map(drop),
                |host| host.volume.apply_staged(),
                |host| host.sums().keep_up(),
                |host| host.sums().prove_some().map(drop),
            ];
            std::thread::scope(|scope| {
                for step in steps {
                    let host = &host;
                    scope.spawn(move || {
                        while !host.disk.is_down() {
                            let result = step(host);
                            assert!(result.is_ok() || host.disk.is_down(), "{result:?}");
                            std::thread::yield_now();
                        }
                    });
                }
            });
            host.start(false);
            host.blocks()
                .for_each(|block| drop(host.read(block).unwrap()));
        }
    });
}

#[test]
fn a_flipped_lost_or_misplaced_write_to_the_image_is_never_served() {
    seeds(0..300, || {
        let mut host = Host::filled();
        let (block, other) = (any_block(), any_block());
        let elsewhere = SilentFault::Misplaced(other * BLOCK_BYTES);
        let fault = any(&[SilentFault::Flipped, SilentFault::Lost, elsewhere]);
        host.disk.arm_silently(Path::new(IMAGE), fault);
        host.overwrite(block);
        // A tracked write would be replayed, or its sample would have the whole copy quarantined.
        host.volume.stop_tracking_if_unused().unwrap();
        match fastrand::u8(..3) {
            0 => {}
            1 => host.stop_and_start(),
            _ => {
                (0..16).for_each(|_| host.sums().keep_up().unwrap());
                host.crash();
            }
        }
        let is_wrong = |it: &u64| match fault == elsewhere {
            true => block != other && [block, other].contains(it),
            false => *it == block,
        };
        let wrong = Vec::from_iter(host.blocks().filter(is_wrong));
        assert_eq!(
            Vec::from_iter(host.blocks().filter(|it| host.read(*it).is_err())),
            wrong
        );
        assert_eq!(host.sums().damaged_blocks(), wrong);
    });
}

#[test]
fn a_flipped_lost_or_misplaced_write_to_the_checksums_costs_no_block() {
    let struck = AtomicU64::new(0);
    seeds(0..400, || {
        let mut host = Host::filled();
        let elsewhere = SilentFault::Misplaced(fastrand::u64(..3) * BLOCK_BYTES);
        let fault = any(&[SilentFault::Flipped, SilentFault::Lost, elsewhere]);
        let armed_at = fastrand::u8(..4);
        for round in 0..4 {
            host.overwrite(any_block());
            if round == armed_at {
                host.disk
                    .arm_silently(Path::new(any(&["sums", "sums.log", "sums.new"])), fault);
            }
            host.overwrite(any_block());
            host.sums().keep_up().unwrap();
        }
        let contents = |host: &Host| Vec::from_iter(host.blocks().map(|it| host.read(it).unwrap()));
        let before = contents(&host);
        host.stop_and_start();
        struck.fetch_add((!host.disk.is_armed_silently()).into(), Relaxed);
        assert!(contents(&host) == before);

        host.prove();
        host.blocks().for_each(|block| host.flip(block));
        assert!(host.blocks().all(|block| host.read(block).is_err()));
    });
    assert!(struck.into_inner() > 100 || std::env::var_os("TIDEWATER_SEEDS").is_some());
}

#[test]
fn damage_to_the_last_entry_before_a_power_cut_costs_no_block() {
    seeds(0..300, || {
        let mut host = Host::filled();
        host.overwrite(any_block());
        (0..16).for_each(|_| host.sums().keep_up().unwrap());
        let fault = any(&[SilentFault::Flipped, SilentFault::Lost]);
        host.disk.arm_silently(Path::new("sums.log"), fault);
        let block = any_block();
        let written = host.overwrite(block);
        host.disk.crash(Fault::PowerCut);
        host.start(false);
        assert!(host.read(block).unwrap() == written);
    });
}

#[test]
fn no_error_or_full_drive_hides_known_damage_or_brings_back_what_was_overwritten() {
    seeds(0..300, || {
        let mut host = Host::filled();
        host.flip(1);
        assert!(host.read(1).is_err());
        host.disk
            .arm(any(&[Fault::Error, Fault::Full]), fastrand::u32(..8));
        host.volume.write_blocking(&noise(host.bytes(1005))).ok();
        host.sums().keep_up().ok();
        host.disk.heal();
        let write = noise(host.bytes(1));
        let overwritten = fastrand::bool()
            .then(|| (host.volume.write_blocking(&write)).and_then(|()| host.volume.flush()));
        host.crash();
        match overwritten {
            None => assert!(host.read(1).is_err()),
            Some(Ok(())) => assert!(host.read(1).unwrap() == write.payload()),
            Some(Err(_)) => {}
        }
    });
}

#[test]
fn a_crash_of_a_tracked_disk_leaves_only_its_last_writes_unproven() {
    seeds(0..50, || {
        let mut host = Host::filled();
        host.volume.track(|_| Ok(())).unwrap();
        host.flip(1);
        host.overwrite(2);
        host.crash();
        assert!(host.sums().unproven_bytes() <= BLOCK_BYTES);
        assert!(host.read(1).is_err());
    });
}

#[test]
fn kills_cost_only_the_checksums_of_the_blocks_that_were_being_written() {
    seeds(0..300, || {
        let mut host = Host::filled();
        host.volume.stop_tracking_if_unused().unwrap();
        host.overwrite(1);
        host.sums().keep_up().unwrap();
        host.flip(1);
        for _ in 0..3 {
            host.disk.arm(Fault::Kill, fastrand::u32(..60));
            for _ in 0..4 {
                let write = noise(host.bytes(any(&[0, 2, 1005])));
                host.volume.write_blocking(&write).ok();
                fastrand::bool().then(|| host.sums().keep_up());
            }
            host.disk.crash(Fault::Kill);
            host.start(false);
        }
        host.prove();
        let wrong = Vec::from_iter(host.blocks().filter(|it| host.read(*it).is_err()));
        assert_eq!(wrong, [1]);
    });
}

#[test]
fn a_write_that_has_ended_keeps_its_checksum_through_kills() {
    seeds(0..300, || {
        let mut host = Host::filled();
        host.volume.stop_tracking_if_unused().unwrap();
        let mut blocks = Vec::from_iter(host.blocks());
        fastrand::shuffle(&mut blocks);
        let (ended, others) = blocks.split_at(3);
        for block in ended {
            host.overwrite(*block);
            fastrand::bool().then(|| host.sums().keep_up());
        }
        for block in &others[..fastrand::usize(1..4)] {
            host.disk.arm(Fault::Kill, fastrand::u32(..40));
            host.volume.write_blocking(&noise(host.bytes(*block))).ok();
            fastrand::bool().then(|| host.sums().keep_up());
            host.disk.crash(Fault::Kill);
            host.start(false);
        }
        ended.iter().for_each(|block| host.flip(*block));
        for block in &blocks {
            assert_eq!(host.read(*block).is_err(), ended.contains(block));
        }
    });
}

#[test]
fn no_kill_after_a_failed_sync_makes_a_sound_block_look_bad() {
    seeds(0..300, || {
        let mut host = Host::filled();
        for _ in 0..10 {
            let fault = any(&[Fault::Kill, Fault::Error, Fault::Full]);
            host.disk.arm(fault, fastrand::u32(..any(&[20, 300])));
            for _ in 0..fastrand::u8(..50) {
                if host.random_step().is_err() && host.disk.is_down() {
                    break;
                }
            }
            host.disk.crash(Fault::Kill);
            host.start(true);
            host.blocks()
                .for_each(|block| drop(host.read(block).unwrap()));
        }
    });
}

#[test]
fn known_damage_outlasts_damage_to_the_checksums_log_unless_it_has_been_overwritten() {
    seeds(0..50, || {
        let mut host = Host::filled();
        for block in [1, 2] {
            host.flip(block);
            assert!(host.read(block).is_err());
        }
        host.overwrite(2);
        (0..3).for_each(|_| host.sums().keep_up().unwrap());
        for _ in 0..2 {
            host.volume.close().unwrap();
            for name in ["sums.log", "sums.twin"] {
                host.disk.damage(Path::new(name), 30);
            }
            host.crash();
            assert!(host.sums().unproven_bytes() > 0);
            host.prove();
            let wrong = Vec::from_iter(host.blocks().filter(|it| host.read(*it).is_err()));
            assert_eq!(wrong, [1]);
        }
    });
}

#[test]
fn a_quarantined_copy_keeps_its_checksums_and_its_wrong_sample_stays_bad() {
    seeds(0..50, || {
        let mut host = Host::filled();
        host.volume.stop_tracking_if_unused().unwrap();
        let won = Epoch(1);
        let epochs = DurableEpochs {
            won,
            asked: won,
            ..Default::default()
        };
        host.volume.persist_epochs(epochs).unwrap();
        host.volume.gate().open();
        host.overwrite(1);
        host.volume.bump_durable_sequence().unwrap();
        host.flip(1);
        host.flip(2012);
        for _ in 0..2 {
            host.crash();
            assert_eq!(host.volume.epochs().validity, Validity::Quarantined);
            let wrong = Vec::from_iter(host.blocks().filter(|it| host.read(*it).is_err()));
            assert!(
                wrong.starts_with(&[1]) && wrong.iter().all(|it| [1, 2012].contains(it)),
                "{wrong:?}"
            );
        }
    });
}

#[test]
fn a_damaged_block_stays_bad_through_crashes_until_all_of_it_is_overwritten() {
    seeds(0..100, || {
        let mut host = Host::filled();
        host.flip(1);
        assert!(host.read(1).is_err());
        host.commit(&noise(BLOCK_BYTES - 512..BLOCK_BYTES + any(&[0, 512])));
        host.crash();
        host.prove();
        assert!(host.read(1).is_err());

        let write = any(&[noise, WriteOp::zero])(host.bytes(1));
        host.volume.write_blocking(&write).unwrap();
        let written = host.read(1).unwrap();
        host.volume.flush().unwrap();
        host.crash();
        assert!(host.read(1).unwrap() == written);
        assert_eq!(host.sums().damaged_blocks(), [0_u64; 0]);
    });
}

#[test]
fn a_check_finds_damage_and_only_the_right_data_repairs_it() {
    seeds(0..50, || {
        let mut host = Host::filled();
        let block = any(&[3, 1008, 2019]);
        let (stale, right) = (host.read(block).unwrap(), host.overwrite(block));
        if fastrand::bool() {
            host.flip(block);
            host.sums().check(BlockRange::single(block)).unwrap();
        } else {
            let image = host.disk.open(Path::new(IMAGE)).unwrap().unwrap();
            image.punch(host.bytes(block)).unwrap();
            let extents = host.volume.extents(host.bytes(block)).unwrap();
            assert!(extents.iter().all(|extent| !extent.hole));
            assert!(host.read(block).is_err());
        }
        assert_eq!(host.sums().damaged_blocks(), [block]);
        assert!(!host.sums().repair(block, stale.into()).unwrap());
        assert!(host.sums().repair(block, right.clone().into()).unwrap());
        host.crash();
        assert!(host.read(block).unwrap() == right);
        assert_eq!(host.sums().damaged_blocks(), [0_u64; 0]);
    });
}

#[test]
fn a_block_that_is_written_in_part_while_it_cannot_be_read_is_sound_afterwards() {
    seeds(0..20, || {
        let host = Host::filled();
        host.disk.make_unreadable([7].into_iter());
        host.sums().check(BlockRange::single(0)).unwrap();
        host.commit(&noise(3584..4096));
        host.read(0).unwrap();
    });
}

#[test]
fn nothing_is_stored_before_the_start_and_earlier_writes_then_get_checksums() {
    seeds(0..50, || {
        let disk = Disk::default();
        let create =
            || Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), SIZE_BYTES);
        let mut host = Host {
            volume: with_checksums(create).unwrap().into(),
            disk,
            reserve: None,
        };
        let format = |host: &Host| {
            let (state, mut format) = (host.disk.open(Path::new("state")).unwrap().unwrap(), [0]);
            state.read_at(&mut format, 8).unwrap();
            format[0]
        };
        let written = host.overwrite(5);
        if fastrand::bool() {
            host.volume.close().unwrap();
            let opened = with_checksums(|| Volume::open(Arc::new(host.disk.clone())));
            host.volume = opened.unwrap().unwrap().into();
        }
        assert!(host.disk.open(Path::new("sums.log")).unwrap().is_none());
        assert_eq!(format(&host), 5);

        host.sums().start();
        host.sums().keep_up().unwrap();
        host.crash();
        assert_eq!(format(&host), 6);
        assert!(host.read(5).unwrap() == written);
        host.prove();
        host.flip(5);
        assert!(host.read(5).is_err());
    });
}

#[test]
fn a_write_to_another_sector_of_a_damaged_block_leaves_it_repairable() {
    seeds(0..20, || {
        let host = Host::filled();
        let mut right = host.read(0).unwrap();
        host.disk.damage(Path::new(IMAGE), 2000);
        let write = noise(0..512);
        host.commit(&write);
        assert_eq!(host.sums().damaged_blocks(), [0]);
        right[..512].copy_from_slice(write.payload());
        assert!(host.sums().repair(0, right.clone().into()).unwrap());
        assert!(host.read(0).unwrap() == right);
    });
}

#[test]
fn no_repair_undoes_a_flushed_write_to_a_part_of_the_block() {
    seeds(0..300, || {
        let mut host = Host::filled();
        // Only a later flush than a tracker's first can leave its write in the log.
        let stale = host.overwrite(0);
        host.flip(0);
        assert!(host.read(0).is_err());
        host.volume.write_blocking(&noise(0..512)).unwrap();
        host.volume.flush().unwrap();
        host.disk
            .arm(any(&[Fault::Kill, Fault::PowerCut]), fastrand::u32(..20));
        host.volume.apply_staged().ok();
        host.crash();
        assert!(!host.sums().repair(0, stale.into()).unwrap());
    });
}

#[test]
fn a_failed_sync_costs_only_the_checksums_of_what_was_written() {
    seeds(0..300, || {
        let mut host = Host::filled();
        let damaged = PLACES[1] - 1;
        host.overwrite(damaged);
        host.sums().keep_up().unwrap();
        for is_last in [false, true] {
            for _ in 0..fastrand::u8(..4) {
                let write = noise(host.bytes(PLACES[1] + fastrand::u64(..PLACE_BLOCKS)));
                host.volume.write_blocking(&write).unwrap();
            }
            host.volume.apply_staged().unwrap();
            if is_last {
                host.volume.write_blocking(&noise(host.bytes(0))).unwrap();
                host.volume.apply_staged().unwrap();
                host.disk.fail_syncs();
            }
            assert_eq!(host.sums().keep_up().is_err(), is_last);
        }
        host.disk.heal();
        host.volume.close().ok();
        host.crash();
        host.blocks()
            .for_each(|block| drop(host.read(block).unwrap()));
        host.flip(damaged);
        assert!(host.read(damaged).is_err());
    });
}

#[test]
fn the_error_of_a_damaged_block_names_its_checksum() {
    let host = Host::filled();
    host.flip(0);
    let error = host.read(0).unwrap_err().to_string();
    assert!(error.contains("fails its checksum"), "{error}");
}

#[test]
fn a_partly_overwritten_block_takes_only_its_other_sectors_from_a_current_copy() {
    seeds(0..20, || {
        let mut host = Host::filled();
        let stale = host.read(0).unwrap();
        for offset in [100, 2000] {
            host.disk.damage(Path::new(IMAGE), offset);
        }
        let write = noise(0..512);
        host.commit(&write);
        let right = [write.payload(), &stale[512..]].concat();
        assert!(!host.sums().accept_current(0, &stale, true).unwrap());
        assert!(!host.sums().accept_current(0, &[], true).unwrap());
        assert!(!host.sums().accept_current(0, &right, false).unwrap());
        assert!(host.sums().accept_current(0, &right, true).unwrap());
        host.crash();
        assert!(host.read(0).unwrap() == right);
    });
}

#[test]
fn a_copy_that_has_missed_writes_to_the_damaged_sectors_repairs_their_block() {
    seeds(0..60, || {
        let mut host = Host::filled();
        let older = host.read(0).unwrap();
        host.commit(&noise(3584..4096));
        let (lent, mut right) = (host.read(0).unwrap(), host.read(0).unwrap());
        for _ in 0..fastrand::u8(1..3) {
            host.disk.damage(Path::new(IMAGE), fastrand::u64(..1536));
        }
        assert!(host.read(0).is_err());
        for bytes in [0..512, 0..1024, 512..1024] {
            let write = noise(bytes.clone());
            host.commit(&write);
            right[usize::try_from(bytes.start).unwrap()..][..write.payload().len()]
                .copy_from_slice(write.payload());
            match fastrand::u8(..3) {
                0 => host.stop_and_start(),
                1 => host.sums().keep_up().unwrap(),
                _ => {}
            }
        }
        let repair = |mut data: Vec<u8>| {
            host.sums().add_overwritten(0, &mut data).unwrap();
            host.sums().repair(0, data.into()).unwrap()
        };
        assert!(!repair(older) && !repair(Vec::new()));
        if fastrand::bool() {
            // Nothing vouches for a written sector that has been damaged in its turn.
            host.disk.damage(Path::new(IMAGE), 7);
            assert!(!repair(lent) && host.read(0).is_err());
        } else {
            assert!(repair(lent));
            host.crash();
            assert!(host.read(0).unwrap() == right);
        }
    });
}

#[test]
fn a_damaged_block_is_sound_once_each_of_its_sectors_has_been_written() {
    seeds(0..20, || {
        let host = Host::filled();
        host.flip(0);
        for sector in 0..8 {
            assert!(host.read(0).is_err());
            host.commit(&noise(512 * sector..512 * (sector + 1)));
        }
        host.read(0).unwrap();
    });
}

#[test]
fn an_image_that_was_written_without_checksums_gains_new_ones() {
    seeds(0..20, || {
        let mut host = Host::filled();
        host.volume.close().unwrap();
        host.volume = Volume::open(Arc::new(host.disk.clone()))
            .unwrap()
            .unwrap()
            .into();
        assert!(host.disk.open(Path::new("sums.log")).unwrap().is_none());
        let written = host.overwrite(5);
        host.crash();
        assert!(host.read(5).unwrap() == written);
        // Recovery may have written that block again.
        assert!(host.sums().unproven_bytes() >= SIZE_BYTES - BLOCK_BYTES);

        host.prove();
        host.stop_and_start();
        host.flip(5);
        assert!(host.read(5).is_err());
    });
}

/// In this history a new replica takes over an image that has pages which a failed sync never wrote.
#[test]
fn no_checksum_is_taken_from_a_page_that_the_drive_lacks() {
    for history in [explore, explore_early_writes] {
        fastrand::seed(2763);
        with_checksums(history);
    }
}

#[test]
fn moves_standbys_and_backups_keep_every_promise_with_checksums() {
    let histories: [fn(); 8] = [
        explore,
        explore_pipelining,
        explore_early_writes,
        explore_growth,
        explore_returns,
        explore_owner_rollback,
        explore_backups,
        || _ = explore_common_points(),
    ];
    for history in histories {
        seeds(0..200, || with_checksums(history));
    }
}
