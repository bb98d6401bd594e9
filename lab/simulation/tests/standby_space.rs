//! What a standby and its readers take of a host that has little to spare.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use tidewater_ownership::{CopyId, Cut, CutId, DiskId, Epoch, Position, Sequence};
use tidewater_simulation::{Disk, Fault, new_identity, seeds};
use tidewater_volume::storage::{Directory, File, Limits, Metadata, Reserve};
use tidewater_volume::{Checkpoint, ReaderBudget, RecoveryPoint, StandbyGroup, Volume, WriteOp};

const MIB: u64 = 1 << 20;
const SIZE_MIB: u64 = 12;
/// A replica leaves this much of its file system free.
const HEADROOM_BYTES: u64 = 8 * MIB;

/// A simulated file system of a given size, which no file may exceed.
#[derive(Debug)]
struct Small {
    disk: Disk,
    room_bytes: AtomicU64,
    /// The directories that share the room, including this one.
    all: Arc<Mutex<Vec<Disk>>>,
    reserve: Arc<Reserve>,
}

impl Small {
    fn new(room_mib: u64) -> Arc<Self> {
        Self::among(room_mib * MIB, Arc::default(), Arc::default())
    }

    /// Returns another directory on the same file system.
    fn neighbour(&self) -> Arc<Self> {
        let room_bytes = self.room_bytes.load(SeqCst);
        Self::among(room_bytes, Arc::clone(&self.all), Arc::clone(&self.reserve))
    }

    fn among(room_bytes: u64, all: Arc<Mutex<Vec<Disk>>>, reserve: Arc<Reserve>) -> Arc<Self> {
        let disk = Disk::new(Limits {
            fold_bytes: 64 << 10,
            ..Limits::default()
        });
        all.lock().unwrap().push(disk.clone());
        Arc::new(Self {
            disk,
            room_bytes: room_bytes.into(),
            all,
            reserve,
        })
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
        for disk in self.all.lock().unwrap().iter() {
            for name in ["image", "standby.0", "standby.1", "spill", "layer.0"] {
                let file = disk.open(name.as_ref())?;
                used_bytes += file.map_or(Ok(0), |file| file.allocated_bytes())?;
            }
        }
        let free_bytes = (HEADROOM_BYTES + self.room_bytes.load(SeqCst)).checked_sub(used_bytes);
        Ok(free_bytes.expect("the files fit"))
    }

    fn reserve(&self) -> Arc<Reserve> {
        Arc::clone(&self.reserve)
    }

    fn memory(&self) -> &dyn tidewater_volume::storage::Memory {
        self.disk.memory()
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
    let reader = volume.replica().open_frozen_view(0).unwrap().unwrap();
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

/// Returns a standby whose image is full of ones, at point 1.
fn filled_standby(directory: Arc<dyn Directory>) -> Volume {
    let volume = Volume::create(directory, &new_identity(CopyId(2)), SIZE_MIB * MIB).unwrap();
    let data = vec![1; 12 << 20].into();
    (volume.replica().apply(WriteOp::Data { offset: 0, data })).unwrap();
    volume.replica().seal_point(point(1), true).unwrap();
    volume
}

/// Sends the next MiB of a catch-up that has had `sent` of them, as a stream that goes on from its
/// checkpoint would. Returns how many it has had afterwards, which is one more than all once it is sealed.
fn send_next(volume: &Volume, sent: u64) -> u64 {
    let replica = volume.replica();
    let step = || {
        replica.begin_catch_up()?;
        if sent == SIZE_MIB {
            replica.seal_point(point(2), true)?;
            return replica.reset_to_last_point();
        }
        let (offset, data) = (sent * MIB, vec![2; 1 << 20].into());
        replica.apply(WriteOp::Data { offset, data })?;
        replica.save(Checkpoint {
            lineage: 1,
            number: sent + 1,
            position: point(2).position,
        })
    };
    match step() {
        Ok(()) => sent + 1,
        Err(error) => {
            assert_eq!(error.kind(), io::ErrorKind::StorageFull);
            replica.begin_stream().unwrap();
            assert!(is_filled_with(volume, 1));
            replica.checkpoint().map_or(0, |saved| saved.number)
        }
    }
}

#[test]
fn catch_ups_that_do_not_fit_together_take_turns() {
    let first = Small::new(4 * SIZE_MIB + 3);
    let directories = [first.neighbour(), first.neighbour(), first];
    let mut standbys = directories.map(|directory| (filled_standby(directory), 0));
    for _ in 0..6 * SIZE_MIB {
        for (volume, sent) in standbys.iter_mut().filter(|(_, sent)| *sent <= SIZE_MIB) {
            *sent = send_next(volume, *sent);
        }
    }
    assert!(standbys.iter().all(|(volume, _)| is_filled_with(volume, 2)));
}

/// A standby that is full of ones, and has pinned those as its VM's common point.
struct Pinned {
    directory: Arc<Small>,
    volume: Arc<Volume>,
    group: StandbyGroup,
}

impl Pinned {
    fn new(room_mib: u64) -> Self {
        let directory = Small::new(room_mib);
        let volume = Arc::new(filled_standby(Arc::clone(&directory) as _));
        let cut = Cut {
            id: CutId(1),
            disks: vec![volume.identity().disk],
            taken_at: 0,
        };
        volume.replica().mark_cut(cut.clone()).unwrap();
        volume.replica().seal_point(point(2), true).unwrap();
        let group = StandbyGroup::from_iter([Arc::clone(&volume)]);
        assert_eq!(group.advance().unwrap(), Some(cut));
        Self {
            directory,
            volume,
            group,
        }
    }

    /// Has another program take all the room but `bytes`.
    fn leave_room(&self, bytes: u64) {
        let spare_bytes = self.directory.free_bytes().unwrap() - HEADROOM_BYTES;
        (self.directory.room_bytes).fetch_sub(spare_bytes - bytes, SeqCst);
    }

    #[track_caller]
    fn assert_kept(&self) {
        self.volume.replica().reset_to_last_point().unwrap();
        let common = self.group.open(|_| true, 0).unwrap().expect("it is kept");
        let reader = &common.readers[&self.volume.identity().disk];
        assert!(reader.read(0..SIZE_MIB * MIB).unwrap() == vec![1; 12 << 20]);
    }
}

#[test]
fn a_catch_up_makes_room_for_its_vms_common_point_while_it_is_applied() {
    let pinned = Pinned::new(2 * SIZE_MIB + 4);
    send(&pinned.volume, 2).unwrap();
    pinned.volume.replica().seal_point(point(3), true).unwrap();
    assert!(is_filled_with(&pinned.volume, 2));
    pinned.assert_kept();
}

#[test]
fn a_catch_up_in_the_log_starts_over_rather_than_leave_no_room_for_the_common_point() {
    let pinned = Pinned::new(1000);
    let (volume, replica) = (&pinned.volume, pinned.volume.replica());
    send(volume, 2).unwrap();
    pinned.leave_room(4 * MIB);
    let sealed = replica.seal_point(point(3), true);
    pinned.assert_kept();

    assert_eq!(sealed.unwrap_err().kind(), io::ErrorKind::StorageFull);
    replica.begin_stream().unwrap();
    send(volume, 2).unwrap();
    replica.seal_point(point(3), true).unwrap();
    assert!(is_filled_with(volume, 2));
    pinned.assert_kept();
}

#[test]
fn later_writes_leave_the_room_that_the_common_point_needs_for_a_sealed_catch_up() {
    let pinned = Pinned::new(1000);
    send(&pinned.volume, 2).unwrap();
    pinned.leave_room((SIZE_MIB + 4) * MIB);
    let replica = pinned.volume.replica();
    replica.seal_point(point(3), true).unwrap();
    let send_point = |mebibyte: u64| {
        let (offset, data) = (mebibyte * MIB, vec![3; 1 << 20].into());
        replica.apply(WriteOp::Data { offset, data })?;
        replica.seal_point(point(4 + mebibyte), true)
    };
    (0..SIZE_MIB).try_for_each(send_point).ok();
    pinned.assert_kept();
}

#[test]
fn a_spill_waits_for_the_room_that_the_common_point_needs_for_its_first_step() {
    let pinned = Pinned::new(2 * SIZE_MIB + 4);
    send(&pinned.volume, 2).unwrap();
    pinned.leave_room(MIB / 2);
    let sealed = pinned.volume.replica().seal_point(point(3), true);
    pinned.assert_kept();
    assert_eq!(sealed.unwrap_err().kind(), io::ErrorKind::StorageFull);
}

/// Placement fills a host until it has one and a half headrooms left.
#[test]
fn a_pinned_standby_goes_on_following_on_a_host_that_is_filled_to_its_limit() {
    const HEADROOM_BYTES: u64 = MIB / 2;
    let pinned = Pinned::new(1000);
    pinned.directory.reserve.set_headroom(HEADROOM_BYTES);
    let excess_bytes = pinned.directory.free_bytes().unwrap() - 3 * HEADROOM_BYTES / 2;
    (pinned.directory.room_bytes).fetch_sub(excess_bytes, SeqCst);
    let (replica, data) = (pinned.volume.replica(), vec![2; 4096].into());
    replica.apply(WriteOp::Data { offset: 0, data }).unwrap();
    replica.seal_point(point(3), true).unwrap();
}

#[test]
fn a_large_trim_frees_the_room_that_the_common_point_needs_for_it() {
    let pinned = Pinned::new(SIZE_MIB + 4);
    let replica = pinned.volume.replica();
    replica.apply(WriteOp::zero(0..SIZE_MIB * MIB)).unwrap();
    replica.seal_point(point(3), true).unwrap();
    assert!(is_filled_with(&pinned.volume, 0));
    pinned.assert_kept();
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
    let open = |_| {
        volume
            .replica()
            .open_frozen_view(u64::MAX)
            .unwrap()
            .unwrap()
    };
    let readers = Vec::from_iter((0..8).map(open));
    (readers.iter()).for_each(|reader| budget.admit(DiskId::nil(), reader));
    advance(2);

    let reads = readers.iter().filter_map(|it| it.read(0..512).ok());
    assert_eq!(Vec::from_iter(reads), vec![vec![1; 512]; 64 / 12]);
}

#[test]
fn the_disk_whose_readers_use_most_of_the_hosts_memory_loses_them() {
    let budget = Arc::new(ReaderBudget::with_memory(MIB));
    let written_with_readers = |disk, readers, writes| {
        let volume = standby(Arc::new(Disk::default()), 64 << 30);
        let open = |_| {
            volume
                .replica()
                .open_frozen_view(u64::MAX)
                .unwrap()
                .unwrap()
        };
        let readers = Vec::from_iter((0..readers).map(open));
        (readers.iter()).for_each(|reader| budget.admit(DiskId::from_u128(disk), reader));
        let write = |number: u64| WriteOp::Data {
            offset: number * 64 * MIB,
            data: vec![1; 512].into(),
        };
        (volume.replica().apply_all((0..writes).map(write).collect())).unwrap();
        volume.replica().seal_point(point(1), true).unwrap();
        volume.replica().fold_all().unwrap();
        readers
    };
    // A reader takes 2 KiB for each of these writes.
    let modest = written_with_readers(1, 1, 200);
    let greedy = written_with_readers(2, 16, 100);
    assert_eq!(modest[0].failure(), None);
    let connected = greedy.iter().filter(|reader| reader.failure().is_none());
    assert_eq!(connected.count(), 2);
}
