//! Two disks share one small drive, with snapshots, readers, deletions, trims, backups, transfers, bad sectors and crashes.
//!
//! No snapshot is lost, every acknowledged write lands, no write is refused while room could be freed, and every layer that nobody
//! wants goes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use tidewater_ownership::{BackupId, CopyId, DurableEpochs, Epoch, Position, Snapshot, SnapshotId};
use tidewater_simulation::{
    BadSector, Disk, Fault, SharedDrive, interleaved, new_identity, seeds, with_checksums,
};
use tidewater_volume::storage::{
    Directory, Limits, Reserve, RoomMaker, WithReserve, is_out_of_space,
};
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, FrozenView, OldRun, OpenBackup, SnapshotOffer, SnapshotReceiver,
    Terms, Volume, WriteOp, is_layer_file,
};

use crate::new_snapshot;

const BLOCKS: u64 = 48;
const SIZE_BYTES: u64 = BLOCKS * BLOCK_BYTES;
const HEADROOM_BYTES: u64 = 16 * BLOCK_BYTES;
const RESERVE_BYTES: u64 = 2 << 20;

fn index(bytes: u64) -> usize {
    usize::try_from(bytes).unwrap()
}

fn data(blocks: std::ops::Range<u64>) -> WriteOp {
    let data = vec![fastrand::u8(1..); index((blocks.end - blocks.start) * BLOCK_BYTES)].into();
    let offset = blocks.start * BLOCK_BYTES;
    WriteOp::Data { offset, data }
}

/// What an instant must read as.
#[derive(Clone)]
struct Instant {
    content: Vec<u8>,
    /// How many of its blocks may fail, which is one for each bad sector since it was taken.
    bad_blocks: usize,
}

impl Instant {
    fn check(&self, view: &FrozenView) {
        if view.read(0..SIZE_BYTES).is_ok_and(|it| it == self.content) {
            return;
        }
        let fails = |(block, right): &(u64, &[u8])| {
            let found = view.read(BlockRange::single(*block).to_bytes(SIZE_BYTES));
            let check = |it: &Vec<u8>| assert!(it == right, "block {block} has changed");
            found.inspect(check).is_err()
        };
        let failed = (0..).zip(self.content.chunks(4096)).filter(fails).count();
        assert!(
            failed <= self.bad_blocks || view.failure().is_some(),
            "{failed} blocks cannot be read"
        );
    }
}

/// One disk on the drive.
struct Tenant {
    disk: Disk,
    volume: Arc<Volume>,
    content: Vec<u8>,
    /// The blocks that have been given data since the newest instant, and so need no room again.
    rewritten: BTreeSet<u64>,
    snapshots: BTreeMap<SnapshotId, Instant>,
    backups: Vec<(BackupId, OpenBackup, Instant)>,
    /// Each may be that of a snapshot.
    readers: Vec<(Option<SnapshotId>, Arc<FrozenView>, Instant)>,
    incoming: Option<(SnapshotReceiver, Instant, BTreeSet<u64>)>,
}

impl Tenant {
    fn now(&self) -> Instant {
        let content = self.content.clone();
        Instant {
            content,
            bad_blocks: 0,
        }
    }

    fn layers(&self) -> Vec<PathBuf> {
        let names = self.disk.list().into_iter().map(|(name, _)| name);
        names.filter(|it| is_layer_file(it)).collect()
    }

    /// Makes `write`, and returns whether it was acknowledged. Nothing but a lack of space may refuse it.
    fn write(&mut self, write: &WriteOp) -> bool {
        let (result, before) = (self.volume.write_blocking(write), self.content.clone());
        write.overlay(&mut self.content, 0);
        let mut blocks = write.blocks().numbers();
        if write.data().is_none() {
            self.rewritten.retain(|it| !blocks.contains(it));
        }
        let Err(error) = result else {
            self.rewritten
                .extend(blocks.filter(|_| write.data().is_some()));
            return true;
        };
        let needs_room = blocks.any(|it| !self.rewritten.contains(&it));
        assert!(needs_room, "a write that needs no room has been refused");
        assert!(is_out_of_space(&error), "{error}");
        let found = self.read();
        let mut sectors = (found.chunks(512)).zip(before.chunks(512).zip(self.content.chunks(512)));
        assert!(sectors.all(|(found, (old, new))| found == old || found == new));
        self.content = found;
        false
    }

    fn read(&self) -> Vec<u8> {
        (self
            .volume
            .flush()
            .and_then(|()| self.volume.apply_staged()))
        .expect("every acknowledged write lands");
        self.volume.image().read(0..SIZE_BYTES).unwrap()
    }

    fn take(&mut self) -> io::Result<SnapshotId> {
        self.rewritten.clear();
        let snapshot @ Snapshot { id, .. } = new_snapshot();
        Volume::take_snapshots(&[(Arc::clone(&self.volume), snapshot)])?;
        self.snapshots.insert(id, self.now());
        Ok(id)
    }

    fn delete(&mut self, id: SnapshotId) {
        (self.volume.release_snapshots(|it| it.id == id)).expect("a deletion needs no room");
        self.snapshots.remove(&id);
        self.readers.retain(|(of, ..)| *of != Some(id));
    }

    fn back_up(&mut self) -> io::Result<()> {
        self.rewritten.clear();
        let frozen_view = self.volume.open_owner_view(Terms {
            pinned_bytes_max: u64::MAX,
            may_last: true,
        })?;
        let (id, changes) = (BackupId(fastrand::u64(..)), None);
        let backup = OpenBackup {
            frozen_view,
            changes,
        };
        let kept = self.volume.keep_backup(id, &backup);
        match kept {
            Ok(()) => self.backups.push((id, backup, self.now())),
            Err(_) => self.volume.end_backup(id, &backup)?,
        }
        kept
    }

    fn open_reader(&mut self) -> io::Result<()> {
        let id = fastrand::choice(self.snapshots.keys().copied()).filter(|_| fastrand::bool());
        self.readers.push(match id {
            Some(id) => {
                let view = self.volume.open_snapshot(id).unwrap().unwrap();
                (Some(id), view, self.snapshots[&id].clone())
            }
            None => (None, self.volume.open_owner_view(u64::MAX)?, self.now()),
        });
        Ok(())
    }

    /// Begins to receive a snapshot from another copy, or goes on with that.
    fn receive(&mut self) -> io::Result<()> {
        let Some((mut receiver, mut instant, mut blocks)) = self.incoming.take() else {
            let Some((anchor, instant)) = fastrand::choice(&self.snapshots) else {
                return Ok(());
            };
            let offer = SnapshotOffer {
                number: 1,
                snapshot: Snapshot {
                    size_bytes: SIZE_BYTES,
                    ..new_snapshot()
                },
                anchor: Some(*anchor),
                position: Position::default(),
                bytes: 0,
            };
            let receiver = SnapshotReceiver::begin(&self.volume, &offer)?;
            self.incoming = Some((receiver, instant.clone(), BTreeSet::new()));
            return Ok(());
        };
        if fastrand::u8(..3) == 0 {
            let id = receiver.offer().snapshot.id;
            receiver.finish(blocks.len() as u64)?;
            self.snapshots.insert(id, instant);
            return Ok(());
        }
        for block in (0..4)
            .map(|_| fastrand::u64(..BLOCKS))
            .filter(|it| blocks.insert(*it))
        {
            let write = data(block..block + 1);
            write.overlay(&mut instant.content, 0);
            let (blocks, data) = (write.blocks(), write.data().unwrap().clone());
            receiver.add(&[OldRun { blocks, data }])?;
        }
        self.incoming = Some((receiver, instant, blocks));
        Ok(())
    }

    /// Puts a bad sector into the data of a layer.
    fn spoil_layer(&mut self, slots: u64) {
        let Some(name) = fastrand::choice(self.layers()) else {
            return;
        };
        let mut blocks = self.disk.sound_blocks(&name);
        blocks.retain(|it| (1..=slots).contains(&(it % (slots + 2))));
        if let Some(block) = fastrand::choice(blocks) {
            let how = [BadSector::Erased, BadSector::Unreadable][fastrand::usize(..2)];
            self.disk.spoil(&name, block, how);
            let readers = self.readers.iter_mut().map(|it| &mut it.2);
            (self.snapshots.values_mut().chain(readers))
                .chain(self.incoming.as_mut().map(|it| &mut it.1))
                .chain(self.backups.iter_mut().map(|it| &mut it.2))
                .for_each(|it| it.bad_blocks += 1);
        }
    }

    fn check(&self) {
        for (id, instant) in &self.snapshots {
            let view = self.volume.open_snapshot(*id).unwrap();
            let view = view.expect("no snapshot is lost");
            instant.check(&view);
            assert_eq!(view.failure(), None);
        }
        for (id, view, instant) in &self.readers {
            instant.check(view);
            assert!(id.is_none() || view.failure().is_none(), "it frees nothing");
        }
        (self.backups.iter()).for_each(|(_, it, instant)| instant.check(&it.frozen_view));
    }

    /// Ends all but the snapshots.
    fn end_readers(&mut self) {
        (self.incoming, self.readers) = (None, Vec::new());
        for (id, backup, _) in self.backups.drain(..) {
            self.volume.end_backup(id, &backup).unwrap();
        }
    }
}

struct Host {
    drive: Arc<SharedDrive>,
    reserve: Arc<Reserve>,
    /// The directory of the reserve, and of the files of others.
    root: Disk,
    tenants: [Tenant; 2],
    slots: u64,
}

impl Host {
    /// Returns two disks with plenty of space, whose first `filled` blocks have been written.
    fn new(filled: u64) -> Self {
        let slots = [2, 4, 16][fastrand::usize(..3)];
        let limits = Limits {
            batch_bytes: 4 * BLOCK_BYTES,
            fold_bytes: slots * BLOCK_BYTES,
            ..Limits::default()
        };
        let drive = SharedDrive::new();
        let root = drive.directory(limits);
        let reserve = Arc::new(Reserve::open(Arc::new(root.clone())).unwrap());
        reserve.resize(RESERVE_BYTES).unwrap();
        reserve.set_headroom(HEADROOM_BYTES);
        let tenants = [1, 2].map(|copy| {
            let disk = drive.directory(limits);
            let (directory, reserve) = (disk.clone(), Arc::clone(&reserve));
            let directory = Arc::new(WithReserve { directory, reserve });
            let volume = Volume::create(directory, &new_identity(CopyId(copy)), SIZE_BYTES);
            let volume = Arc::new(volume.unwrap());
            let epochs = DurableEpochs {
                won: Epoch(1),
                asked: Epoch(1),
                ..DurableEpochs::default()
            };
            volume.persist_epochs(epochs).unwrap();
            serve(&volume);
            let mut tenant = Tenant {
                disk,
                volume,
                content: vec![0; index(SIZE_BYTES)],
                rewritten: BTreeSet::new(),
                snapshots: BTreeMap::new(),
                backups: Vec::new(),
                readers: Vec::new(),
                incoming: None,
            };
            assert!(tenant.write(&data(0..filled)));
            tenant
        });
        Self {
            drive,
            reserve,
            root,
            tenants,
            slots,
        }
    }

    /// Overwrites a disk's `blocks` one by one, and returns how many were acknowledged.
    fn overwrite(&mut self, which: usize, blocks: std::ops::Range<u64>) -> u64 {
        let tenant = &mut self.tenants[which];
        let written = blocks.filter(|it| tenant.write(&data(*it..it + 1))).count();
        assert!(tenant.read() == tenant.content);
        written as u64
    }

    fn write_at_random(&mut self, which: usize, refusals: &AtomicU64) {
        let start = fastrand::u64(..BLOCKS);
        let write = match fastrand::u8(..6) {
            0 => WriteOp::zero(start * BLOCK_BYTES + 512 * fastrand::u64(..2)..SIZE_BYTES),
            _ => data(start..BLOCKS.min(start + fastrand::u64(1..6))),
        };
        if self.tenants[which].write(&write) {
            return;
        }
        refusals.fetch_add(1, Relaxed);
        assert!(!self.reserve.has_lent(), "something could have given way");
        let (used_bytes, had_reserve) = (self.spare_bytes(), !self.reserve.is_half_spent());
        let needed_bytes = 2 * write.payload().len() as u64 + 8 * BLOCK_BYTES;
        let before = self.tenants.each_ref().map(|it| it.volume.snapshot_bytes());
        self.keep_up();
        let after = self.tenants.each_ref().map(|it| it.volume.snapshot_bytes());
        assert!(
            !had_reserve || after >= before,
            "a merge could have made room"
        );
        assert!(
            write.data().is_none() || used_bytes < RESERVE_BYTES + needed_bytes,
            "a write that fits has been refused"
        );
    }

    /// Returns the free space and the reserve together.
    fn spare_bytes(&self) -> u64 {
        self.drive.free_bytes() + self.reserve.held_bytes()
    }

    /// Does an agent's background work.
    fn keep_up(&self) {
        (self.tenants.iter()).for_each(|it| it.volume.keep_up_history().unwrap());
        self.reserve.reclaim();
        self.reserve.refill().ok();
    }

    /// Crashes a disk's process in the middle of its merges.
    fn crash(&mut self, which: usize) {
        let (tenant, crash) = (&mut self.tenants[which], any_crash());
        tenant.volume.flush().unwrap();
        tenant.disk.arm(crash, fastrand::u32(..300));
        tenant.volume.keep_up_history().ok();
        tenant.disk.crash(crash);
        tenant.volume.close().ok();
        (tenant.incoming, tenant.readers) = (None, Vec::new());
        let backups = std::mem::take(&mut tenant.backups);
        tenant.disk.restart();
        let (directory, reserve) = (tenant.disk.clone(), Arc::clone(&self.reserve));
        let opened = Volume::open(Arc::new(WithReserve { directory, reserve }));
        tenant.volume = Arc::new(opened.unwrap().unwrap());
        serve(&tenant.volume);
        for (id, backup) in tenant.volume.take_restored_backups() {
            match backups.iter().find(|it| it.0 == id) {
                Some((.., instant)) => tenant.backups.push((id, backup, instant.clone())),
                None => tenant.volume.end_backup(id, &backup).unwrap(),
            }
        }
    }

    fn step(&mut self, refusals: &AtomicU64) {
        let which = fastrand::usize(..2);
        let tenant = &mut self.tenants[which];
        let any = fastrand::choice(tenant.snapshots.keys().copied());
        // Whatever begins an instant may find no room.
        match (fastrand::u8(..32), any) {
            (0..4, _) => drop(tenant.take()),
            (4..7, Some(id)) => tenant.delete(id),
            (7, _) => drop(tenant.back_up()),
            (8, _) => tenant.end_readers(),
            (9, _) => drop(tenant.open_reader()),
            (10..12, _) => drop(tenant.receive()),
            (12, _) if fastrand::u8(..3) == 0 => tenant.spoil_layer(self.slots),
            (13, _) => assert!(tenant.read() == tenant.content),
            (14, _) => self.keep_up(),
            (15, _) if fastrand::bool() => self.crash(which),
            (16, _) => self.drive.leave_free(0),
            (17, _) => self.drive.leave_free(fastrand::u64(..2 * SIZE_BYTES)),
            _ => self.write_at_random(which, refusals),
        }
        self.tenants.iter().for_each(Tenant::check);
    }

    /// Checks that only the snapshots' layers are left once the rest has ended, although the drive stays full.
    fn finish(&mut self) {
        self.drive.leave_free(RESERVE_BYTES);
        self.reserve.refill().unwrap();
        for tenant in &self.tenants {
            assert!(tenant.read() == tenant.content);
        }
        self.drive.leave_free(0);
        self.tenants.iter_mut().for_each(Tenant::end_readers);
        self.keep_up();
        for tenant in &self.tenants {
            tenant.check();
            let spare = usize::from(tenant.layers().iter().any(|it| is_empty(&tenant.disk, it)));
            assert!(
                tenant.layers().len() <= tenant.snapshots.len() + spare,
                "every unwanted layer goes"
            );
        }
    }
}

fn is_empty(disk: &Disk, name: &Path) -> bool {
    disk.open(name).unwrap().unwrap().length().unwrap() == 0
}

fn any_crash() -> Fault {
    [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)]
}

pub(crate) fn serve(volume: &Volume) {
    volume.become_owner().unwrap();
    volume.image().checksums().inspect(|sums| sums.start());
    volume.gate().open();
}

#[test]
fn two_disks_on_a_small_drive_keep_their_snapshots_and_their_acknowledged_writes() {
    let [stories, refusals] = [(); 2].map(|()| AtomicU64::new(0));
    let tell = || {
        let mut host = Host::new(fastrand::u64(1..=BLOCKS));
        host.drive.leave_free(fastrand::u64(..3 * SIZE_BYTES));
        (0..120).for_each(|_| host.step(&refusals));
        host.finish();
        stories.fetch_add(1, Relaxed);
    };
    seeds(0..60, tell);
    seeds(60..90, || with_checksums(tell));
    let (stories, refusals) = (stories.into_inner(), refusals.into_inner());
    assert!(
        stories < 50 || refusals > 2 * stories,
        "only {refusals} writes were refused"
    );
}

#[test]
fn writes_that_were_acknowledged_before_the_drive_filled_up_land_and_later_ones_are_refused() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        let tenant = &mut host.tenants[0];
        let id = tenant.take().unwrap();
        assert!(tenant.write(&data(0..2)) && tenant.write(&WriteOp::zero(8192..SIZE_BYTES / 2)));
        host.drive.leave_free(0);
        assert!(tenant.read() == tenant.content);
        host.drive.leave_free(0);
        assert_eq!(host.overwrite(0, BLOCKS / 2..BLOCKS), 0);
        assert_eq!(host.overwrite(0, 0..2), 2, "these have been saved");
        host.tenants[0].check();
        host.tenants[0].delete(id);
        assert_eq!(host.overwrite(0, BLOCKS / 2..BLOCKS), BLOCKS / 2);
    });
}

#[test]
fn a_large_trim_needs_room_for_one_step() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        host.tenants[0].take().unwrap();
        // The layer's heads take the rest.
        host.drive
            .leave_free(2 * SIZE_BYTES / host.slots + 8 * BLOCK_BYTES);
        assert!(host.tenants[0].write(&WriteOp::zero(0..SIZE_BYTES)));
        host.tenants[0].check();
    });
}

#[test]
fn deleting_snapshots_frees_room_on_a_full_drive() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        let ids = [0..16, 0..BLOCKS, 0..0].map(|blocks| {
            let id = host.tenants[0].take().unwrap();
            host.overwrite(0, blocks);
            id
        });
        host.drive.leave_free(0);
        let spare_bytes = host.spare_bytes();
        host.tenants[0].delete(ids[1]);
        host.keep_up();
        assert!(host.spare_bytes() >= spare_bytes + 16 * BLOCK_BYTES);
        assert_eq!(host.tenants[0].layers().len(), 2);
        host.tenants[0].check();
    });
}

#[test]
fn a_reader_sees_its_snapshot_between_any_two_operations_of_a_merge_on_a_full_drive() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        let ids = [0..8, 4..20].map(|blocks| {
            let id = host.tenants[0].take().unwrap();
            host.overwrite(0, blocks);
            id
        });
        host.drive.leave_free(0);
        let tenant = &mut host.tenants[0];
        let view = tenant.volume.open_snapshot(ids[0]).unwrap().unwrap();
        let (instant, volume) = (
            tenant.snapshots[&ids[0]].clone(),
            Arc::clone(&tenant.volume),
        );
        instant.check(&view);
        tenant.delete(ids[1]);
        // The whole merge runs at one of the read's operations.
        let mut operations = fastrand::u32(..8);
        let merge = move || {
            operations = operations.wrapping_sub(1);
            (operations == 0).then(|| volume.keep_up_history().unwrap());
        };
        let found = interleaved(merge, || view.read(0..SIZE_BYTES).unwrap());
        assert!(found == instant.content);
    });
}

/// Stands for the leader, which deletes a stale copy when it is asked to.
#[derive(Debug)]
struct StaleCopy(Disk, Arc<AtomicBool>);

impl RoomMaker for StaleCopy {
    fn await_room(&self, _bytes: u64) -> bool {
        self.0.remove(Path::new("stale")).unwrap();
        !self.1.swap(true, Relaxed)
    }
}

#[test]
fn a_stale_copy_gives_way_first_and_then_a_view_and_then_another_disks_backup() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        let stale = host.root.create(Path::new("stale")).unwrap();
        stale.write_at(&[&[1; 32 << 10]], 0).unwrap();
        drop(stale);
        let is_discarded = Arc::new(AtomicBool::new(false));
        (host.reserve).set_room_maker(StaleCopy(host.root.clone(), Arc::clone(&is_discarded)));
        host.tenants[1].back_up().unwrap();
        host.tenants[1].open_reader().unwrap();
        host.overwrite(1, 0..8);
        host.tenants[0].take().unwrap();
        host.drive.leave_free(HEADROOM_BYTES + 8 * BLOCK_BYTES);

        let mut states = Vec::new();
        for block in 0..BLOCKS {
            host.overwrite(0, block..block + 1);
            let other = &host.tenants[1];
            let views = [&other.readers[0].1, &other.backups[0].1.frozen_view];
            let [has_lost_view, has_lost_backup] = views.map(|it| it.failure().is_some());
            states.push([is_discarded.load(Relaxed), has_lost_view, has_lost_backup]);
        }
        states.dedup();
        let expected = [0, 1, 2, 3].map(|gone| [gone > 0, gone > 1, gone > 2]);
        assert_eq!(states, expected);
        host.tenants[0].check();
    });
}

#[test]
fn a_bad_sector_in_a_deleted_snapshot_costs_the_others_only_that_block() {
    seeds(0..10, || {
        let mut host = Host::new(BLOCKS);
        let ids = [(); 2].map(|()| host.tenants[0].take().unwrap());
        host.overwrite(0, 0..8);
        let tenant = &mut host.tenants[0];
        (tenant.disk).spoil(Path::new("layer.1"), 1, BadSector::Unreadable);
        tenant.snapshots.get_mut(&ids[0]).unwrap().bad_blocks = 1;
        tenant.delete(ids[1]);
        // While the fault may yet pass, the later layers are merged without it, and every snapshot opens.
        tenant.disk.set_unreadable_time(std::time::Duration::MAX);
        for _ in 0..30 {
            tenant.back_up().unwrap();
            tenant.end_readers();
        }
        assert_eq!(tenant.layers().len(), 2);
        tenant.check();
        tenant.disk.set_unreadable_time(std::time::Duration::ZERO);
        tenant.volume.keep_up_history().unwrap();
        assert_eq!(tenant.layers().len(), 1);
        tenant.check();
    });
}

#[test]
fn many_deleted_snapshots_that_wait_for_their_merge_lock_no_other() {
    seeds(0..1, || {
        let mut host = Host::new(BLOCKS);
        let tenant = &mut host.tenants[0];
        let ids = [(); 30].map(|()| tenant.take().unwrap());
        ids[1..].iter().for_each(|id| tenant.delete(*id));
        assert_eq!(tenant.layers().len(), 30);
        tenant.check();
    });
}
