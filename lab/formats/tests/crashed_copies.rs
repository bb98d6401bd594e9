//! The files that crashes have left in each format are recovered as they were by the version that
//! wrote them.
//!
//! The copies come from the simulation, because its crashes can strike between any two operations.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidewater_formats::{ADVICE, bless, golden_path};
use tidewater_ownership::{CopyId, Snapshot, SnapshotId};
use tidewater_simulation::{Disk, Fault, Peer, World, new_identity, with_checksums};
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN};
use tidewater_volume::storage::{Directory, Limits, RESERVE_FILE};
use tidewater_volume::{Volume, WriteOp};

const COPIES: &str = "crashed-copies.lz4";
/// Format 7 was in use before its logs had stamps.
const STAMPED_COPIES: &str = "stamped-crashed-copies.lz4";
/// What 7da652d4 left. Format 4 still grew after that commit.
const EARLY_COPIES: &str = "early-crashed-copies.lz4";
const SECTORS: u64 = 256;
/// The beginnings of the names of the logs. Recovery tolerates a log that it cannot read, so the test
/// makes sure that each of these makes a difference to some copy.
const LOGS: [&str; 4] = ["log", "intents", "standby", "spill"];
/// The same for formats 3 and 4.
const OLD_LOGS: [&str; 5] = ["stage", "intents", "commits", "journal", "spill"];

/// The contents of a copy's files, by name.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Runs a short history, crashes the owner and the standby, and returns the files of both.
fn crash_copies(seed: u64) -> [Files; 2] {
    fastrand::seed(seed);
    let limits = Limits {
        log_step_bytes: 4 << 10,
        mirror_queue_bytes: 32 << 10,
        catch_up_slack_bytes: 0,
        ..Limits::default()
    };
    let mut world = World::new(SECTORS, 0..0, limits);
    world.converge(Peer::Standby);
    let flushes_often = fastrand::bool();
    for _ in 0..fastrand::u32(10..60) {
        let start = fastrand::u64(..SECTORS - 16);
        world.write(start..start + fastrand::u64(1..16));
        if flushes_often || fastrand::u8(..10) == 0 {
            world.flush();
        }
        match fastrand::u8(..10) {
            0 => world.disconnect(Peer::Standby),
            1 => world.converge(Peer::Standby),
            2..6 => {
                world.connect(Peer::Standby);
                world.exchange(Peer::Standby);
            }
            _ => {}
        }
    }
    if fastrand::u8(..4) == 0 {
        begin_spilling(world.volume(Some(Peer::Standby))).unwrap();
    }
    [None, Some(Peer::Standby)].map(|host| {
        let disk = world.disk(host);
        disk.crash([Fault::Kill, Fault::PowerCut][fastrand::usize(..2)]);
        disk.restart();
        files_of(disk)
    })
}

fn files_of(disk: &Disk) -> Files {
    let read = |(name, length): (PathBuf, u64)| {
        let mut contents = vec![0; length.try_into().unwrap()];
        let file = disk.open(&name).unwrap().unwrap();
        file.read_at(&mut contents, 0).unwrap();
        (name, contents)
    };
    let files = disk.list().into_iter();
    (files
        .filter(|(name, _)| name != Path::new(RESERVE_FILE))
        .map(read))
    .collect()
}

/// Gives a standby a catch-up that keeps rewriting one block, and so moves to the spill.
fn begin_spilling(standby: &Volume) -> io::Result<()> {
    let replica = standby.replica();
    replica.begin_catch_up()?;
    for byte in 1..8 {
        let data = vec![byte; 4096].into();
        replica.apply(WriteOp::Data { offset: 0, data })?;
    }
    let mut checkpoint = replica.checkpoint().expect("the standby was seeded");
    checkpoint.number += 1;
    replica.save(checkpoint)
}

fn open(files: &Files) -> io::Result<Volume> {
    let disk = Disk::default();
    for (name, contents) in files {
        disk.create(name)?.write_at(&[contents], 0)?;
    }
    Ok(Volume::open(Arc::new(disk))?.expect("it has an identity"))
}

/// Opens a copy, and describes its data and what its replicas lack.
fn recover(files: &Files) -> io::Result<String> {
    let volume = open(files)?;
    let whole = 0..volume.size_bytes();
    let data = match volume.replica().open_frozen_view(1 << 20)? {
        Some(point) => point.read(whole).map_err(io::Error::other)?,
        None => volume.image().read(whole)?,
    };
    let mut found = format!("data {}", blake3::hash(&data));
    found += &format!(", durable at {}", volume.durable_position());
    found += &format!(", epoch {}", volume.epochs().won);
    if let Some(checkpoint) = volume.replica().checkpoint() {
        found += &format!(", checkpoint {}", checkpoint.number);
    }
    for peer in volume.tracker().iter().flat_map(|it| it.peer_trackers()) {
        let backlog = peer.backlog();
        found += &format!(", {} lacks {} bytes", peer.peer(), backlog.dirty_bytes());
    }
    Ok(found)
}

/// Returns whether a copy is recovered differently if the files of `log` hold only zeroes.
fn depends_on(files: &Files, log: &str) -> bool {
    let mut blanked = files.clone();
    for (name, contents) in &mut blanked {
        if name.to_string_lossy().starts_with(log) {
            contents.fill(0);
        }
    }
    recover(&blanked).ok() != recover(files).ok()
}

/// Finds two copies that depend on each log, and encodes them with what this version recovers.
fn make_golden() -> Vec<u8> {
    let for_log = |log| {
        let copies = (0..500).flat_map(crash_copies);
        copies.filter(move |files| depends_on(files, log)).take(2)
    };
    let copies = LOGS.into_iter().flat_map(for_log);
    let copies = Vec::from_iter(copies.map(|files| (recover(&files).unwrap(), files)));
    lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&copies).unwrap())
}

#[test]
fn the_crashed_copies_of_every_format_that_is_still_read_are_recovered() {
    let present = golden_path("files", FILE_FORMAT, COPIES);
    bless(&present, make_golden);
    bless(&golden_path("files", 7, STAMPED_COPIES), make_golden);
    assert!(present.exists(), "{ADVICE}");
    let formats = (FILE_FORMAT_MIN..=FILE_FORMAT).map(|format| (format, COPIES));
    for (format, name) in formats.chain([(4, EARLY_COPIES), (7, STAMPED_COPIES)]) {
        let Ok(golden) = fs::read(golden_path("files", format, name)) else {
            continue;
        };
        let golden = lz4_flex::block::decompress_size_prepended(&golden).unwrap();
        let copies: Vec<(String, Files)> = postcard::from_bytes(&golden).unwrap();
        for (expected, files) in &copies {
            let found = recover(files).unwrap_or_else(|error| error.to_string());
            assert_eq!(found, *expected, "format {format}. {ADVICE}");
        }
        for log in if format < 5 { &OLD_LOGS[..] } else { &LOGS } {
            let is_covered = copies.iter().any(|(_, files)| depends_on(files, log));
            assert!(is_covered, "no copy of format {format} depends on {log}");
        }
    }
}

/// Returns a copy of four blocks after a kill. The first has its checksum in the table, the second has it in the log, and
/// the third is open. The last is known to be damaged.
fn make_checked_copy() -> io::Result<Files> {
    let disk = Disk::new(Limits {
        open_region_bytes: 4096,
        pending_sums: 1,
        log_step_bytes: 4 << 10,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(1));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, 4 * 4096)?);
    let sums = volume.image().checksums().expect("they are kept");
    let write = |block: u64| {
        let data = std::iter::repeat_with(|| fastrand::u8(..))
            .take(4096)
            .collect();
        volume.write_blocking(&WriteOp::Data {
            offset: block * 4096,
            data,
        })?;
        volume.flush()
    };
    sums.start();
    (0..4).try_for_each(write)?;
    (0..20).try_for_each(|_| sums.keep_up())?;
    write(1)?;
    volume.close()?;
    disk.crash(Fault::Kill);
    disk.restart();
    let volume = Arc::new(Volume::open(Arc::new(disk.clone()))?.expect("it has an identity"));
    disk.damage(Path::new("image"), 3 * 4096);
    assert!(volume.image().read(3 * 4096..4 * 4096).is_err());
    volume.write_blocking(&WriteOp::zero(8192..8704))?;
    volume.flush()?;
    disk.crash(Fault::Kill);
    disk.restart();
    Ok(files_of(&disk))
}

#[test]
fn the_checksums_of_every_format_tell_sound_blocks_from_damaged_ones() {
    let path = |format| golden_path("files", format, "checked-copy.lz4");
    bless(&path(FILE_FORMAT), || {
        fastrand::seed(0);
        let files = with_checksums(make_checked_copy).unwrap();
        lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&files).unwrap())
    });
    let readable = |files: &Files| {
        let volume = with_checksums(|| open(files)).unwrap();
        assert_eq!(volume.image().checksums().unwrap().damaged_blocks(), [3]);
        [0, 4096, 8192, 12288].map(|at| volume.image().read(at..at + 4096).is_ok())
    };
    for format in 6..=FILE_FORMAT {
        let golden = lz4_flex::block::decompress_size_prepended(&fs::read(path(format)).unwrap());
        let mut files: Files = postcard::from_bytes(&golden.unwrap()).unwrap();
        assert_eq!(readable(&files), [true, true, true, false], "{ADVICE}");
        let image = files.get_mut(Path::new("image")).unwrap();
        image[0] ^= 1;
        image[4096] ^= 1;
        assert_eq!(readable(&files), [false, false, true, false], "{ADVICE}");
    }
}

/// Returns a copy after a power cut. Only its stamped log says that its first block has changed, and its second has not.
fn make_listed_copy() -> io::Result<Files> {
    let disk = Disk::new(Limits {
        log_step_bytes: 4 << 10,
        log_bytes_min: 32 << 10,
        commit_bytes: 0,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(1));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, 2 * 4096)?);
    let sums = volume.image().checksums().expect("they are kept");
    volume.allow_newest_format();
    sums.start();
    sums.keep_up()?;
    volume.track(|_| Ok(()))?;
    let data = vec![1; 4096].into();
    volume.write_blocking(&WriteOp::Data { offset: 0, data })?;
    volume.flush()?;
    disk.crash(Fault::PowerCut);
    disk.restart();
    Ok(files_of(&disk))
}

#[test]
fn the_blocks_that_a_stored_log_lists_are_open_and_no_others() {
    let path = golden_path("files", 7, "listed-copy.lz4");
    bless(&path, || {
        let files = with_checksums(make_listed_copy).unwrap();
        lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&files).unwrap())
    });
    let golden = lz4_flex::block::decompress_size_prepended(&fs::read(path).unwrap());
    let mut files: Files = postcard::from_bytes(&golden.unwrap()).unwrap();
    files.get_mut(Path::new("image")).unwrap()[4096] ^= 1;
    let volume = with_checksums(|| open(&files)).unwrap();
    assert_eq!(volume.image().read(0..4096).unwrap(), [1; 4096]);
    assert!(volume.image().read(4096..8192).is_err(), "{ADVICE}");
}

/// Returns a closed copy with two snapshots. Its three blocks held 1, 1 and 0 at the first, and 2, 1 and 2 at the second.
fn make_copy_with_snapshots() -> io::Result<Files> {
    let disk = Disk::new(Limits {
        fold_bytes: 8 << 10,
        log_step_bytes: 4 << 10,
        log_bytes_min: 32 << 10,
        ..Limits::default()
    });
    let identity = new_identity(CopyId(1));
    let volume = Arc::new(Volume::create(Arc::new(disk.clone()), &identity, 3 * 4096)?);
    volume.gate().open();
    for (byte, blocks) in [(1, &[0, 1][..]), (2, &[0, 2]), (3, &[0, 1, 2])] {
        for block in blocks {
            let (offset, data) = (block * 4096, vec![byte; 4096].into());
            volume.write_blocking(&WriteOp::Data { offset, data })?;
        }
        let snapshot = Snapshot {
            id: SnapshotId(byte.into()),
            name: format!("day-{byte}").parse().unwrap(),
            taken_at: Default::default(),
            size_bytes: 0,
            disks: 1,
            listed: Default::default(),
        };
        if byte < 3 {
            Volume::take_snapshots(&[(Arc::clone(&volume), snapshot)])?;
        }
    }
    volume.close()?;
    Ok(files_of(&disk))
}

#[test]
fn the_stored_layers_show_their_snapshots() {
    let path = golden_path("files", 7, "snapshots.lz4");
    bless(&path, || {
        let files = make_copy_with_snapshots().unwrap();
        lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&files).unwrap())
    });
    let golden = lz4_flex::block::decompress_size_prepended(&fs::read(path).unwrap());
    let volume = open(&postcard::from_bytes(&golden.unwrap()).unwrap()).unwrap();
    for (id, blocks) in [(1, [1, 1, 0]), (2, [2, 1, 2])] {
        let view = volume.open_snapshot(SnapshotId(id)).unwrap().expect(ADVICE);
        let right = blocks.map(|byte| [byte; 4096]).concat();
        assert!(view.read(0..3 * 4096).unwrap() == right, "{ADVICE}");
    }
}

/// Offers an owner other data for each of its interrupted writes, and returns whether it took each. What it refuses
/// stays as it was.
fn offer_other_data(files: &Files) -> Vec<bool> {
    let volume = open(files).unwrap();
    let interrupted = volume.interrupted_bytes_in(volume.durable_position());
    let offer = |bytes: std::ops::Range<u64>| {
        let held = volume.image().read(bytes.clone()).unwrap();
        volume.put_back(bytes.start, &held.clone().into()).unwrap();
        let other = held.iter().map(|byte| !byte).collect();
        let is_taken = volume.put_back(bytes.start, &other).is_ok();
        if !is_taken {
            volume.put_back_hole(bytes.clone()).ok();
        }
        assert_eq!(volume.image().read(bytes).unwrap() != held, is_taken);
        is_taken
    };
    interrupted.iter().map(offer).collect()
}

#[test]
fn an_owner_takes_back_only_the_sectors_that_its_logs_know_to_have_been_written() {
    let copies = [COPIES, EARLY_COPIES].into_iter().flat_map(|name| {
        let golden = fs::read(golden_path("files", 4, name)).unwrap();
        let golden = lz4_flex::block::decompress_size_prepended(&golden).unwrap();
        postcard::from_bytes::<Vec<(String, Files)>>(&golden).unwrap()
    });
    let old = Vec::from_iter(copies.flat_map(|(_, files)| offer_other_data(&files)));
    assert!(old.contains(&false), "{old:?}");

    let owners = (0..50).map(|seed| crash_copies(seed)[0].clone());
    let present = Vec::from_iter(owners.flat_map(|files| offer_other_data(&files)));
    assert!(!present.is_empty() && !present.contains(&false));
}
