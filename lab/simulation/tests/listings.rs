//! A log's records stand for the opening of their checksums: that takes no sync, and costs no other block its checksum.

use std::path::Path;
use std::sync::Arc;

use tidewater_simulation::{BadSector, Fault, Peer, World, seeds, with_checksums};
use tidewater_volume::storage::Limits;
use tidewater_volume::{Checksums, Volume};

const STANDBY: Option<Peer> = Some(Peer::Standby);
/// The guest writes only to the first half of these.
const SECTORS: u64 = 256;
const IDLE_BLOCK: u64 = 24;

fn sums(world: &World, host: Option<Peer>) -> Arc<Checksums> {
    Arc::clone(world.volume(host).image().checksums().unwrap())
}

/// Returns an owner and its standby, whose every block has a stored checksum and is closed.
fn settled_world() -> World {
    let limits = Limits {
        log_bytes_min: fastrand::choice([48 << 10, 128 << 10]).unwrap(),
        commit_bytes: fastrand::choice([0, 1 << 20]).unwrap(),
        segment_bytes: fastrand::choice([32 << 10, 1 << 20]).unwrap(),
        log_slack_bytes: fastrand::choice([0, 8 << 20]).unwrap(),
        log_step_bytes: 4 << 10,
        ..Limits::default()
    };
    let mut world = World::new(SECTORS, 0..0, limits);
    world.write(0..SECTORS);
    world.converge(Peer::Standby);
    for host in [None, STANDBY] {
        let sums = sums(&world, host);
        while sums.has_unproven_blocks() {
            sums.prove_some().unwrap();
        }
        (0..20).for_each(|_| sums.keep_up().unwrap());
    }
    world
}

/// Makes a commit, and takes any of the steps that follow one.
fn commit_and_go_on(world: &mut World) {
    let start = fastrand::u64(..SECTORS / 2 - 16);
    world.write(start..start + fastrand::u64(1..16));
    world.flush();
    let owner = Arc::clone(world.volume(None));
    let standby = Arc::clone(world.volume(STANDBY));
    match fastrand::u8(..12) {
        0 => drop(sums(world, fastrand::choice([None, STANDBY]).unwrap()).keep_up()),
        1 => drop(owner.tracker().unwrap().record_sync()),
        2..5 => world.converge(Peer::Standby),
        5..8 => drop(standby.replica().fold_some()),
        _ => drop(owner.apply_staged()),
    }
}

fn expect_no_damage(volume: &Volume) {
    volume.image().read(0..volume.size_bytes()).unwrap();
}

#[test]
fn a_power_cut_costs_only_the_checksums_of_the_blocks_that_a_log_lists() {
    seeds(0..300, || {
        with_checksums(|| {
            let mut world = settled_world();
            for _ in 0..3 {
                (0..fastrand::u8(..40)).for_each(|_| commit_and_go_on(&mut world));
                let host = fastrand::choice([None, STANDBY]).unwrap();
                for _ in 0..fastrand::u8(1..3) {
                    world.crash(host, Fault::PowerCut);
                }
                expect_no_damage(world.volume(host));
                let unproven = sums(&world, host).unproven_runs();
                let is_kept = !unproven.iter().any(|run| run.contains(IDLE_BLOCK));
                assert!(is_kept, "an idle block keeps its checksum");
                let bytes: u64 = unproven.iter().map(|run| run.len_bytes()).sum();
                assert_eq!(world.volume(host).image().unchecked_bytes(), bytes);
            }
        });
    });
}

#[test]
fn a_standby_whose_log_is_damaged_calls_no_block_of_its_image_damaged() {
    seeds(0..300, || {
        with_checksums(|| {
            let mut world = settled_world();
            (0..fastrand::u8(..30)).for_each(|_| commit_and_go_on(&mut world));
            let disk = world.disk(STANDBY).clone();
            disk.crash(Fault::PowerCut);
            disk.restart();
            let name = Path::new(fastrand::choice(["standby.0", "standby.1"]).unwrap());
            if disk.list().iter().any(|(it, _)| it == name) {
                let blocks = disk.sound_blocks(name);
                let start = fastrand::usize(..=blocks.len());
                for block in blocks.iter().skip(start).take(3) {
                    disk.spoil(name, *block, BadSector::Erased);
                }
            }
            expect_no_damage(&Volume::open(Arc::new(disk)).unwrap().unwrap());
        });
    });
}
