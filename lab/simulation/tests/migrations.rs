//! An image that is in place becomes the copy's own as the copy is opened, with a fault at any operation. A copy
//! that serves gets a new image on another drive.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{CopyId, DurableEpochs, Epoch, Validity};
use tidewater_simulation::{BadSector, Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::{Directory, block_on};
use tidewater_volume::{BlockRange, Identity, Migration, Volume, WriteOp};

const BLOCKS: usize = 24;
const FILE: &str = "/images/db.raw";

/// For each block, the values that it may hold. The last is the newest.
struct Guest([Vec<u8>; BLOCKS]);

impl Guest {
    fn write(&mut self, volume: &Arc<Volume>) -> io::Result<()> {
        let (block, value) = (
            fastrand::usize(..BLOCKS),
            fastrand::u8(..4) * fastrand::u8(..64),
        );
        let offset = block as u64 * 4096;
        self.0[block].push(value);
        volume.write_blocking(&match value {
            0 => WriteOp::zero(offset..offset + 4096),
            _ => WriteOp::Data {
                offset,
                data: vec![value; 4096].into(),
            },
        })
    }

    fn note_flush(&mut self) {
        for values in &mut self.0 {
            values.drain(..values.len() - 1);
        }
    }

    /// Checks every sector, and then gives each block one known value again.
    fn check(&mut self, volume: &Arc<Volume>) {
        assert_eq!(volume.epochs().validity, Validity::Live);
        volume.apply_staged().unwrap();
        for (values, offset) in self.0.iter_mut().zip((0..).step_by(4096)) {
            let data = volume.image().read(offset..offset + 4096).unwrap();
            let is_known = data.iter().all(|byte| values.contains(byte));
            assert!(is_known, "a migration keeps every flushed write");
            if data.iter().any(|byte| *byte != data[0]) {
                let data = vec![data[0]; 4096].into();
                (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
            }
            *values = vec![data[0]];
        }
        volume.flush().unwrap();
    }
}

fn win_next_epoch(volume: &Volume) {
    let next = volume.epochs().won.next();
    let epochs = DurableEpochs {
        won: next,
        asked: next,
        ..volume.epochs()
    };
    volume.persist_epochs(epochs).unwrap();
}

fn create_in_place() -> (Disk, Arc<Volume>) {
    let disk = Disk::default();
    disk.create(Path::new(FILE)).unwrap();
    let identity = Identity {
        image: FILE.into(),
        ..new_identity(CopyId(1))
    };
    let volume = Volume::create(Arc::new(disk.clone()), &identity, BLOCKS as u64 * 4096).unwrap();
    assert_eq!(volume.epochs().won, Epoch::UNINITIALIZED);
    win_next_epoch(&volume);
    (disk, Arc::new(volume))
}

fn open(disk: &Disk) -> io::Result<Arc<Volume>> {
    let name = new_identity(CopyId(1)).image;
    let volume = Volume::open_imported(Arc::new(disk.clone()), &name, &Arc::default(), 0, true)?;
    Ok(Arc::new(volume.unwrap()))
}

/// Crashes, and returns whether that was a power cut.
fn crash(disk: &Disk) -> bool {
    let fault = fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap();
    disk.crash(fault);
    disk.restart();
    disk.heal();
    fault == Fault::PowerCut
}

#[test]
fn no_fault_at_any_operation_of_a_migration_loses_a_flushed_write() {
    seeds(0..2000, || {
        let (disk, volume) = create_in_place();
        let mut guest = Guest(std::array::from_fn(|_| vec![0]));
        if fastrand::bool() {
            volume.track(|_| Ok(())).unwrap();
        }
        for _ in 0..fastrand::u8(12..28) {
            match fastrand::u8(..8) {
                0 => volume.flush().map(|()| guest.note_flush()),
                _ => guest.write(&volume),
            }
            .unwrap();
        }
        let position = volume.vouched_position();
        let has_lost_power = crash(&disk);
        for _ in 0..fastrand::u8(..4) {
            let faults = [Fault::Kill, Fault::PowerCut, Fault::Error, Fault::Full];
            disk.arm(fastrand::choice(faults).unwrap(), fastrand::u32(..400));
            let opened = open(&disk);
            assert!(!opened.iter().any(|it| it.identity().is_in_place()));
            crash(&disk);
        }
        let volume = open(&disk).unwrap();
        assert!(!volume.identity().is_in_place());
        assert!(volume.vouched_position() >= position, "it is still trusted");
        assert!(!has_lost_power || (volume.is_in_doubt() && volume.lost_writes()));
        guest.check(&volume);
        let file = disk.open(Path::new(FILE)).unwrap();
        assert!(file.is_some(), "the operator's file stays");
    });
}

#[test]
fn a_migration_after_a_kill_loses_no_acknowledged_write_and_admits_no_loss() {
    seeds(0..200, || {
        let (disk, volume) = create_in_place();
        let mut guest = Guest(std::array::from_fn(|_| vec![0]));
        if fastrand::bool() {
            volume.track(|_| Ok(())).unwrap();
        }
        (0..12).for_each(|_| guest.write(&volume).unwrap());
        disk.crash(Fault::Kill);
        disk.restart();
        let volume = open(&disk).unwrap();
        assert!(!volume.lost_writes());
        guest.note_flush();
        guest.check(&volume);
    });
}

/// Such a kernel cannot tell a crash from a power cut, so the first start must admit a loss.
#[test]
fn a_migration_on_an_old_kernel_reports_a_loss_once() {
    let (disk, volume) = create_in_place();
    disk.hide_cache_identity();
    win_next_epoch(&volume);
    disk.crash(Fault::Kill);
    disk.restart();
    let volume = open(&disk).unwrap();
    assert!(volume.lost_writes());
    win_next_epoch(&volume);

    volume.close().unwrap();
    assert!(!open(&disk).unwrap().lost_writes());
}

#[test]
fn a_bad_sector_is_given_up_only_by_a_disks_only_copy_and_costs_no_other_block() {
    seeds(0..100, || {
        let (disk, volume) = create_in_place();
        if fastrand::bool() {
            volume.track(|_| Ok(())).unwrap();
        }
        let (offset, data) = (0, vec![7; BLOCKS * 4096].into());
        (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
        volume.close().unwrap();
        disk.set_unreadable_time(Duration::ZERO);
        disk.spoil(Path::new(FILE), 1, BadSector::Unreadable);
        let name = new_identity(CopyId(1)).image;
        Volume::open_imported(Arc::new(disk.clone()), &name, &Arc::default(), 0, false)
            .unwrap_err();

        let fault = fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap();
        disk.arm(fault, fastrand::u32(..1500));
        open(&disk).ok();
        crash(&disk);
        let volume = open(&disk).unwrap();
        assert!(!volume.identity().is_in_place());
        for block in 0..BLOCKS as u64 {
            let read = block_on(volume.read(block * 4096..(block + 1) * 4096));
            let expected = Some(&[7; 4096][..]).filter(|_| block != 1);
            assert_eq!(read.ok().as_deref(), expected);
        }
        assert_eq!(volume.unreadable().get(), [BlockRange::single(1)]);
    });
}

/// A copy moves to another drive while it serves, so each round must hear of the writes and trims of the one before.
#[test]
fn a_migration_to_another_drive_misses_nothing_that_its_guest_does_meanwhile() {
    seeds(0..200, || {
        let (identity, size_bytes) = (new_identity(CopyId(1)), BLOCKS as u64 * 4096);
        let volume = Volume::create(Arc::new(Disk::default()), &identity, size_bytes);
        let volume = Arc::new(volume.unwrap());
        win_next_epoch(&volume);
        let mut guest = Guest(std::array::from_fn(|_| vec![0]));
        if fastrand::bool() {
            volume.track(|_| Ok(())).unwrap();
        }
        (0..24).for_each(|_| guest.write(&volume).unwrap());
        let target = Disk::default();
        let directory: Arc<dyn Directory> = Arc::new(target.clone());
        let mut migration = Migration::begin(&volume, &directory, &Arc::default(), 0).unwrap();
        for _ in 0..fastrand::u8(..40) {
            match fastrand::u8(..4) {
                0 => migration.step().map(drop),
                _ => guest.write(&volume),
            }
            .unwrap();
        }
        volume.close().unwrap();
        guest.note_flush();
        migration.finish_image(&identity.image).unwrap();
        target.sync().unwrap();
        target.crash(Fault::PowerCut);
        target.restart();

        let image = target.open(&identity.image).unwrap().unwrap();
        for (values, offset) in guest.0.iter().zip((0..).step_by(4096)) {
            let mut data = [0; 4096];
            image.read_at(&mut data, offset).unwrap();
            let is_known = data.iter().all(|byte| values.contains(byte));
            assert!(is_known, "a migration keeps every flushed write");
        }
    });
}
