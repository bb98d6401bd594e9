//! The two formats in which a volume keeps its records, under power cuts and damage.

use std::io::{self, ErrorKind};
use std::path::Path;

use tidewater_simulation::{Disk, Fault, seeds};
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_MIN};
use tidewater_volume::storage::{Directory, Reader, Slot, Writer};

const SALT: u64 = 7;

fn name() -> &'static Path {
    Path::new("file")
}

fn cut_power(disk: &Disk) {
    disk.crash(Fault::PowerCut);
    disk.restart();
}

fn slot_value(disk: &Disk) -> io::Result<Option<u64>> {
    Ok(Slot::open(disk, name())?.map(|(_, value)| value))
}

/// Makes a log that holds three synced records.
fn log() -> (Disk, Writer) {
    let disk = Disk::default();
    let mut writer = Writer::new(disk.create(name()).unwrap(), SALT);
    disk.sync().unwrap();
    (0..3_u64).for_each(|number| writer.append(&number, b"payload").unwrap());
    writer.sync().unwrap();
    (disk, writer)
}

fn records(disk: &Disk, salt: u64) -> io::Result<Vec<u64>> {
    let mut reader = Reader::new(disk.open(name())?.unwrap(), salt);
    let numbers = std::iter::from_fn(|| reader.read().unwrap())
        .map(|(number, _)| number)
        .collect();
    reader.finish().map(|_| numbers)
}

#[test]
fn a_slot_appears_whole_or_not_at_all_and_is_then_old_or_new() {
    seeds(0..500, || {
        let disk = Disk::default();
        disk.arm(Fault::PowerCut, fastrand::u32(..12));
        let stored = Slot::create(&disk, name(), &1_u64).map(|mut slot| slot.store(&u64::MAX));
        cut_power(&disk);
        let allowed: &[_] = match stored {
            Err(_) => &[None, Some(1)],
            Ok(Err(_)) => &[Some(1), Some(u64::MAX)],
            Ok(Ok(())) => &[Some(u64::MAX)],
        };
        assert!(allowed.contains(&slot_value(&disk).unwrap()));
    });
}

#[test]
fn a_slot_mends_any_one_damaged_byte_and_refuses_when_both_halves_are_damaged() {
    let disk = Disk::default();
    Slot::create(&disk, name(), &1_u64)
        .unwrap()
        .store(&2)
        .unwrap();
    for offset in disk.used_bytes(name()) {
        disk.damage(name(), offset);
        assert_eq!(slot_value(&disk).unwrap(), Some(2), "byte {offset}");
    }
    disk.damage(name(), 0);
    disk.damage(name(), 8192);
    assert_eq!(
        slot_value(&disk).unwrap_err().kind(),
        ErrorKind::InvalidData
    );
}

#[test]
fn a_slot_has_its_documented_layout_and_an_unknown_format_is_refused() {
    let disk = Disk::default();
    let file = disk.create(name()).unwrap();
    for (version, expected) in [
        (FILE_FORMAT, Ok(Some(42))),
        (FILE_FORMAT_MIN, Ok(Some(42))),
        (FILE_FORMAT_MIN - 1, Err(ErrorKind::Unsupported)),
        (FILE_FORMAT + 1, Err(ErrorKind::Unsupported)),
    ] {
        let version = version.to_le_bytes();
        let revision = [1; 8];
        let length = 1_u32.to_le_bytes();
        let checked = [&b"TIDE"[..], &version, &revision, &length, &[42]].concat();
        let crc = crc_fast::crc32_iscsi(&checked).to_le_bytes();
        [0, 8192]
            .into_iter()
            .for_each(|at| file.write_at(&[&crc, &checked], at).unwrap());
        assert_eq!(slot_value(&disk).map_err(|error| error.kind()), expected);
    }
}

#[test]
fn a_torn_log_keeps_what_was_synced_and_an_unbroken_run_of_the_rest() {
    seeds(0..500, || {
        let (disk, mut writer) = log();
        (3..9_u64).for_each(|number| {
            writer
                .append(&number, &vec![1; fastrand::usize(..900)])
                .unwrap()
        });
        cut_power(&disk);
        let found = records(&disk, SALT).unwrap();
        assert!(
            found.len() >= 3 && found.iter().copied().eq(0..found.len() as u64),
            "{found:?}"
        );
    });
}

#[test]
fn a_log_that_goes_on_after_a_tear_never_brings_back_a_record_from_past_it() {
    seeds(0..500, || {
        let (disk, mut writer) = log();
        (3..9_u64).for_each(|number| writer.append(&number, &[1; 600]).unwrap());
        cut_power(&disk);
        let mut expected = records(&disk, SALT).unwrap();
        let mut reader = Reader::new(disk.open(name()).unwrap().unwrap(), SALT);
        while reader.read::<u64>().unwrap().is_some() {}
        let mut writer = reader.finish_and_erase(disk.reserve()).unwrap();
        writer.append(&99_u64, &[1; 600]).unwrap();
        expected.push(99);
        assert_eq!(records(&disk, SALT).unwrap(), expected);
    });
}

#[test]
fn damage_to_any_byte_of_a_synced_record_is_an_error() {
    const MARK_BYTES: u64 = 28;
    for offset in 0..log().1.length() - MARK_BYTES {
        let (disk, _) = log();
        disk.damage(name(), offset);
        assert_eq!(
            records(&disk, SALT).unwrap_err().kind(),
            ErrorKind::InvalidData,
            "{offset}"
        );
    }
}

#[test]
fn records_of_an_earlier_use_of_the_file_are_never_read() {
    let (disk, _) = log();
    let mut writer = Writer::new(disk.open(name()).unwrap().unwrap(), SALT + 1);
    writer.append(&9_u64, b"payload").unwrap();
    assert_eq!(records(&disk, SALT + 1).unwrap(), [9]);
}
