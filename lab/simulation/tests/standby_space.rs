//! What a standby and its readers take of a host that has little to spare.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tidewater_ownership::{CopyId, DiskId, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::{Directory, File, Limits, Metadata};
use tidewater_volume::{Checkpoint, ReaderBudget, RecoveryPoint, Volume, WriteOp};

const MIB: u64 = 1 << 20;
const SIZE_MIB: u64 = 12;
/// A replica leaves this much of its file system free.
const HEADROOM_BYTES: u64 = 8 * MIB;

/// A simulated file system of a given size, which no file may exceed.
#[derive(Debug)]
struct Small {
    disk: Disk,
    room_bytes: AtomicU64,
}

impl Small {
    fn new(room_mib: u64) -> Arc<Self> {
        let disk = Disk::new(Limits {
            fold_bytes: 64 << 10,
            ..Limits::default()
        });
        let room_bytes = (room_mib * MIB).into();
        Arc::new(Self { disk, room_bytes })
    }
}

impl Directory for Small {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        self.disk.open(name)
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        self.disk.create(name)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let mut used_bytes = 0;
        for name in ["image", "journal.0", "journal.1", "spill"] {
            let file = self.disk.open(name.as_ref())?;
            used_bytes += file.map_or(Ok(0), |file| file.allocated_bytes())?;
        }
        let free_bytes = (HEADROOM_BYTES + self.room_bytes.load(SeqCst)).checked_sub(used_bytes);
        Ok(free_bytes.expect("the files fit"))
    }

    fn cache_identity(&self, name: &Path) -> Option<u64> {
        self.disk.cache_identity(name)
    }

    fn metadata(&self, name: &Path) -> Option<Metadata> {
        self.disk.metadata(name)
    }

    fn salt(&self) -> io::Result<u64> {
        self.disk.salt()
    }

    fn limits(&self) -> Limits {
        self.disk.limits()
    }
}

fn point(sequence: u64) -> RecoveryPoint {
    let position = Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    };
    RecoveryPoint {
        position,
        taken_at: 0,
    }
}

fn standby(directory: Arc<dyn Directory>, size_bytes: u64) -> Volume {
    let volume = Volume::create(directory, &new_identity(CopyId(2)), size_bytes).unwrap();
    volume.replica().seal_point(point(0), true).unwrap();
    volume
}

/// Sends the whole disk as part of a catch-up, with a checkpoint after each MiB.
fn send(volume: &Volume, mark: u8) -> io::Result<()> {
    volume.replica().begin_catch_up()?;
    for mebibyte in 0..SIZE_MIB {
        let (offset, data) = (mebibyte * MIB, vec![mark; 1 << 20].into());
        volume.replica().apply(WriteOp::Data { offset, data })?;
        volume.replica().save(Checkpoint {
            lineage: 1,
            number: 1,
            position: point(1).position,
        })?;
    }
    Ok(())
}

fn is_filled_with(volume: &Volume, mark: u8) -> bool {
    let reader = volume.replica().open_snapshot(0).unwrap().unwrap();
    reader.read(0..SIZE_MIB * MIB).unwrap() == vec![mark; 12 << 20]
}

#[test]
fn a_catch_up_that_rewrites_its_blocks_leaves_the_journal_while_there_is_room() {
    let volume = standby(Small::new(3 * SIZE_MIB), SIZE_MIB * MIB);
    (1..=5).for_each(|mark| send(&volume, mark).unwrap());
    volume.replica().seal_point(point(1), true).unwrap();
    assert!(is_filled_with(&volume, 5));
}

#[test]
fn a_catch_up_whose_own_journal_has_taken_the_room_starts_over() {
    let directory = Small::new(1000);
    let volume = standby(Arc::clone(&directory) as _, SIZE_MIB * MIB);
    (1..=3).for_each(|mark| send(&volume, mark).unwrap());
    directory.room_bytes.store(3 * SIZE_MIB * MIB, SeqCst);
    send(&volume, 4).unwrap_err();

    volume.replica().begin_stream().unwrap();
    assert_eq!(volume.replica().checkpoint(), None);
    assert!(is_filled_with(&volume, 0));
    send(&volume, 5).unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    assert!(is_filled_with(&volume, 5));
}

#[test]
fn a_catch_up_into_holes_needs_its_room_only_once_and_survives_a_crash_while_it_is_applied() {
    seeds(0..24, || {
        let directory = Small::new(SIZE_MIB + 4);
        let volume = standby(Arc::clone(&directory) as _, SIZE_MIB * MIB);
        send(&volume, 1).unwrap();
        let fault = fastrand::choice([Fault::Kill, Fault::PowerCut]).unwrap();
        directory.disk.arm(fault, fastrand::u32(..400));
        volume.replica().seal_point(point(1), true).ok();
        directory.disk.crash(fault);
        drop(volume);
        directory.disk.restart();
        directory.disk.heal();

        let volume = Volume::open(directory).unwrap().unwrap();
        let is_sealed = volume.replica().point() == Some(point(1));
        assert!(is_filled_with(&volume, is_sealed.into()));
        volume.replica().seal_point(point(1), true).unwrap();
        assert!(is_filled_with(&volume, 1));
    });
}

#[test]
fn the_readers_of_a_disk_share_one_limit_on_old_data() {
    let volume = standby(Arc::new(Disk::default()), SIZE_MIB * MIB);
    let advance = |sequence: u8| {
        send(&volume, sequence).unwrap();
        let point = point(sequence.into());
        volume.replica().seal_point(point, true).unwrap();
        volume.replica().fold_all().unwrap();
    };
    advance(1);
    let budget = Arc::new(ReaderBudget::default());
    let open = |_| volume.replica().open_snapshot(u64::MAX).unwrap().unwrap();
    let readers = Vec::from_iter((0..8).map(open));
    (readers.iter()).for_each(|reader| budget.admit(DiskId::nil(), reader));
    advance(2);

    let reads = readers.iter().filter_map(|it| it.read(0..512).ok());
    assert_eq!(Vec::from_iter(reads), vec![vec![1; 512]; 64 / 12]);
}

#[test]
fn the_disk_whose_readers_use_most_of_the_hosts_memory_loses_them() {
    let budget = Arc::new(ReaderBudget::with_memory(MIB));
    let trimmed_with_readers = |disk, readers, trims| {
        let volume = standby(Arc::new(Disk::default()), 64 << 30);
        let open = |_| volume.replica().open_snapshot(u64::MAX).unwrap().unwrap();
        let readers = Vec::from_iter((0..readers).map(open));
        (readers.iter()).for_each(|reader| budget.admit(DiskId::from_u128(disk), reader));
        let trim = |number: u64| WriteOp::zero(number * 64 * MIB..number * 64 * MIB + 4096);
        (volume.replica().apply_all((0..trims).map(trim).collect())).unwrap();
        volume.replica().seal_point(point(1), true).unwrap();
        volume.replica().fold_all().unwrap();
        readers
    };
    // A reader takes 2 KiB for each of these trims.
    let modest = trimmed_with_readers(1, 1, 200);
    let greedy = trimmed_with_readers(2, 16, 100);
    assert_eq!(modest[0].failure(), None);
    let connected = greedy.iter().filter(|reader| reader.failure().is_none());
    assert_eq!(connected.count(), 2);
}
