//! An owner's earlier instants read as they were, through crashes, failed syncs, full drives and damage.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_ownership::{BackupId, CopyId, DurableEpochs, Epoch};
use tidewater_simulation::{
    BadSector, Disk, Fault, interleaved, new_identity, seeds, with_checksums,
};
use tidewater_volume::storage::{Directory, Limits};
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, ChangedBlocks, OpenBackup, Terms, Volume, WriteOp,
};

const SIZE_BYTES: u64 = 24 * BLOCK_BYTES + 1024;

/// An owner, its open backups, and what each of those should hold.
struct Owner {
    disk: Disk,
    volume: Arc<Volume>,
    open: BTreeMap<BackupId, OpenBackup>,
    /// Each also says whether the backup is known to have been kept, and not to have been ended.
    contents: BTreeMap<BackupId, (Vec<u8>, bool)>,
}

fn data(offset: u64, length: u64) -> WriteOp {
    let data = vec![fastrand::u8(1..); usize::try_from(length).unwrap()].into();
    WriteOp::Data { offset, data }
}

impl Owner {
    fn new(fold_bytes: u64) -> Self {
        let disk = Disk::new(Limits {
            fold_bytes,
            ..Limits::default()
        });
        let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(1)), SIZE_BYTES);
        let volume = Arc::new(volume.unwrap());
        let epochs = DurableEpochs {
            won: Epoch(1),
            asked: Epoch(1),
            ..DurableEpochs::default()
        };
        volume.persist_epochs(epochs).unwrap();
        volume.become_owner().unwrap();
        volume.image().checksums().inspect(|sums| sums.start());
        volume.write_blocking(&data(0, 16 * BLOCK_BYTES)).unwrap();
        let (open, contents) = Default::default();
        Self {
            disk,
            volume,
            open,
            contents,
        }
    }

    fn with_any_limits() -> Self {
        Self::new([1, 16 << 10, 4 << 20][fastrand::usize(..3)])
    }

    fn back_up(&mut self) -> io::Result<BackupId> {
        let terms = Terms {
            pinned_bytes_max: u64::MAX,
            may_last: true,
        };
        let frozen_view = self.volume.open_owner_view(terms)?;
        let content = self.volume.image().read(0..self.volume.size_bytes())?;
        // The guest goes on before the backup is durable.
        (0..fastrand::u8(..2))
            .try_for_each(|_| self.write().and_then(|()| self.volume.apply_staged()))?;
        let (id, changed) = (
            BackupId(fastrand::u64(..)),
            ChangedBlocks::new(frozen_view.size_bytes()),
        );
        changed.add(&vec![BlockRange::single(id.0 % 20)].into());
        let changes = Some(("monday".parse().unwrap(), changed));
        let backup = OpenBackup {
            frozen_view,
            changes,
        };
        let kept = self.volume.keep_backup(id, &backup);
        self.contents.insert(id, (content, kept.is_ok()));
        self.open.insert(id, backup);
        kept.map(|()| id)
    }

    fn end(&mut self, id: BackupId) -> io::Result<()> {
        self.contents.get_mut(&id).unwrap().1 = false;
        self.volume.end_backup(id, &self.open.remove(&id).unwrap())
    }

    fn write(&self) -> io::Result<()> {
        let sectors = self.volume.size_bytes() / 512;
        let start = fastrand::u64(..sectors);
        let (offset, length) = (start * 512, fastrand::u64(1..40).min(sectors - start) * 512);
        self.volume.write_blocking(&match fastrand::u8(..4) {
            0 => WriteOp::Zero { offset, length },
            _ => data(offset, length),
        })
    }

    fn overwrite(&self, block: u64) {
        (self
            .volume
            .write_blocking(&data(block * BLOCK_BYTES, BLOCK_BYTES)))
        .unwrap();
        self.volume.apply_staged().unwrap();
    }

    fn step(&mut self) -> io::Result<()> {
        let any = fastrand::choice(self.open.keys().copied());
        match (fastrand::u8(..16), any) {
            (0..3, _) if self.open.len() < 4 => self.back_up().map(drop),
            (3, Some(id)) => self.end(id),
            (4, _) => self.volume.flush(),
            (10, _) => self.volume.keep_up_history(),
            (5..8, _) => self.volume.apply_staged(),
            (8, _) => self
                .volume
                .grow(self.volume.size_bytes() + 512 * fastrand::u64(..3)),
            (9, _) => {
                _ = self.check();
                Ok(())
            }
            _ => self.write(),
        }
    }

    /// Checks all that the open backups return, and returns whether every backup that should be there can be read.
    fn check(&self) -> bool {
        let is_read = |id: &BackupId, content: &[u8]| {
            let Some(OpenBackup {
                frozen_view,
                changes,
            }) = self.open.get(id)
            else {
                return false;
            };
            assert_eq!(frozen_view.size_bytes(), content.len() as u64);
            let marked = changes
                .as_ref()
                .unwrap()
                .1
                .extents(id.0 % 20 * BLOCK_BYTES..SIZE_BYTES);
            assert!(marked[0].is_changed && marked[0].length == BLOCK_BYTES && marked.len() == 2);
            let mut blocks = (0..).step_by(3 * 4096).zip(content.chunks(3 * 4096));
            blocks.all(|(offset, expected)| {
                let bytes = offset..offset + expected.len() as u64;
                for extent in frozen_view
                    .extents(bytes.clone())
                    .iter()
                    .flatten()
                    .take(1)
                    .filter(|it| it.hole)
                {
                    let hole = &expected[..usize::try_from(extent.length).unwrap()];
                    assert!(hole.iter().all(|byte| *byte == 0), "data is called a hole");
                }
                let found = frozen_view.read(bytes);
                found
                    .inspect(|it| assert!(it == expected, "backup {id} has changed at {offset}"))
                    .is_ok()
            })
        };
        let lost = (self.contents.iter())
            .filter(|(id, (content, is_kept))| !is_read(id, content) && *is_kept);
        lost.count() == 0
    }

    /// Starts a new process, which may itself crash as it opens the copy.
    fn restart(&mut self, crash: Fault) {
        self.disk.crash(crash);
        self.open.clear();
        self.volume = loop {
            self.disk.restart();
            let is_armed = fastrand::bool();
            if is_armed {
                self.disk.arm(any_crash(), fastrand::u32(..150));
            }
            let opened = Volume::open(Arc::new(self.disk.clone()));
            self.disk.heal();
            if !self.disk.is_down() {
                break Arc::new(opened.unwrap().unwrap());
            }
        };
        self.volume.image().checksums().inspect(|sums| sums.start());
        self.open = self.volume.take_restored_backups().into_iter().collect();
    }

    fn files(&self) -> Vec<PathBuf> {
        let mut names = Vec::from_iter(self.disk.list().into_iter().map(|(name, _)| name));
        names.retain(|name| {
            ["layer", "history", "backup"]
                .iter()
                .any(|it| name.to_string_lossy().starts_with(it))
        });
        names
    }

    fn run(&mut self, steps: u32) {
        (0..steps).try_for_each(|_| self.step()).ok();
    }
}

fn any_crash() -> Fault {
    [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)]
}

fn survive_crashes() {
    let mut owner = Owner::with_any_limits();
    for _ in 0..5 {
        let crash = any_crash();
        owner.disk.arm(crash, fastrand::u32(..700));
        owner.run(30);
        owner.restart(crash);
        assert!(owner.check(), "a crash has cost a backup");
    }
    for id in Vec::from_iter(owner.open.keys().copied()) {
        owner.end(id).unwrap();
        assert!(owner.check(), "the end of one backup has cost another");
    }
    owner.overwrite(0);
}

#[test]
fn no_crash_costs_a_backup_or_changes_it() {
    seeds(0..1500, survive_crashes);
    seeds(0..300, || with_checksums(survive_crashes));
}

#[test]
fn after_an_error_or_on_a_full_drive_a_backup_is_right_or_is_given_up() {
    seeds(0..1500, || {
        let mut owner = Owner::with_any_limits();
        for _ in 0..4 {
            owner.disk.arm(
                [Fault::Error, Fault::Full][fastrand::usize(..2)],
                fastrand::u32(..500),
            );
            owner.run(20);
            owner.disk.heal();
            owner.check();
            owner.disk.arm(Fault::PowerCut, fastrand::u32(..300));
            owner.run(10);
            owner.restart(any_crash());
            owner.check();
        }
    });
}

#[test]
fn damage_to_any_file_of_the_history_never_changes_what_a_backup_returns() {
    seeds(0..1500, || {
        let mut owner = Owner::with_any_limits();
        owner.back_up().unwrap();
        for _ in 0..3 {
            owner.disk.arm(Fault::PowerCut, fastrand::u32(..1500));
            owner.run(25);
            owner.disk.crash(any_crash());
            owner.disk.restart();
            let Some(name) = fastrand::choice(owner.files()) else {
                return;
            };
            match (
                fastrand::choice(owner.disk.used_bytes(&name)),
                fastrand::u8(..3),
            ) {
                (None, _) => {}
                (Some(at), 0) => owner.disk.damage(&name, at),
                (Some(at), 1) => owner.disk.spoil(&name, at / BLOCK_BYTES, BadSector::Erased),
                (Some(at), _) => owner
                    .disk
                    .spoil(&name, at / BLOCK_BYTES, BadSector::Unreadable),
            }
            owner.restart(Fault::Kill);
            owner.check();
            // Two bad sectors in one head are beyond the layer's means.
            if fastrand::bool() {
                return;
            }
            for id in Vec::from_iter(owner.open.keys().copied()) {
                owner.end(id).unwrap();
            }
            owner.back_up().unwrap();
        }
    });
}

#[test]
fn one_bad_sector_in_a_head_costs_nothing() {
    for (block, how) in [
        (0, BadSector::Erased),
        (0, BadSector::Unreadable),
        (257, BadSector::Unwritable),
    ] {
        let mut owner = Owner::new(4 << 20);
        owner.back_up().unwrap();
        owner.overwrite(3);
        owner.disk.spoil(Path::new("layer.0"), block, how);
        owner.restart(Fault::PowerCut);
        owner.overwrite(4);
        assert!(owner.check(), "{how:?}");
    }
}

#[test]
fn a_write_is_saved_once_however_many_backups_are_open_and_nothing_is_left_of_them() {
    let mut owner = Owner::new(4 << 20);
    let ids = [(); 4].map(|()| owner.back_up().unwrap());
    let saved_blocks = |owner: &Owner| -> usize {
        (owner
            .files()
            .iter()
            .map(|it| owner.disk.sound_blocks(it).len()))
        .sum()
    };
    owner.volume.write_blocking(&data(0, SIZE_BYTES)).unwrap();
    owner.volume.apply_staged().unwrap();
    owner.back_up().unwrap();
    let before = saved_blocks(&owner);
    (0..20).for_each(|block| owner.overwrite(block % 10));
    // The newest layer may not have had its two heads yet.
    assert!(saved_blocks(&owner) - before <= 10 + 2);

    for id in [ids[2], ids[0], ids[3]]
        .into_iter()
        .chain(Vec::from_iter(owner.open.keys().copied()))
    {
        if owner.open.contains_key(&id) {
            owner.end(id).unwrap();
        }
        assert!(owner.check());
    }
    assert_eq!(owner.files(), Vec::<PathBuf>::new());
}

#[test]
fn a_full_drive_costs_a_guest_no_overwrite() {
    let mut owner = Owner::new(4 << 20);
    owner.back_up().unwrap();
    owner.volume.write_blocking(&data(0, SIZE_BYTES)).unwrap();
    let id = owner.back_up().unwrap();
    owner.volume.flush().unwrap();
    owner.volume.apply_staged().unwrap();
    owner.volume.track(|tracker| tracker.sync_image()).unwrap();
    owner.disk.fill();
    // The random write that comes with the backup may have been a trim, and a write into its hole is no overwrite.
    let has_data = |block: &u64| {
        let extents = owner
            .volume
            .extents(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES);
        extents.unwrap().iter().all(|it| !it.hole)
    };
    let blocks = Vec::from_iter((0..).filter(has_data).take(16));
    blocks.into_iter().for_each(|block| owner.overwrite(block));
    assert!(
        owner.open[&id]
            .frozen_view
            .failure()
            .unwrap()
            .contains("space")
    );
    owner.disk.make_room();
    owner.restart(Fault::PowerCut);
    assert!(owner.open.is_empty());
}

#[test]
fn a_reader_sees_its_instant_between_any_two_operations_of_a_merge() {
    seeds(0..100, || {
        let mut owner = Owner::with_any_limits();
        let ids = [(); 3].map(|()| {
            let id = owner.back_up().unwrap();
            (0..6).for_each(|_| owner.overwrite(fastrand::u64(..24)));
            id
        });
        let (view, content) = (
            Arc::clone(&owner.open[&ids[0]].frozen_view),
            owner.contents[&ids[0]].0.clone(),
        );
        let read = move || assert!(view.read(0..SIZE_BYTES).unwrap() == content);
        interleaved(read, || [2, 1].map(|it| owner.end(ids[it]).unwrap()));
        (0..24).for_each(|block| owner.overwrite(block));
        assert!(owner.check());
    });
}

#[test]
fn a_newest_layer_that_has_lost_its_end_fails_its_backup() {
    for crash in [Fault::Kill, Fault::PowerCut] {
        let mut owner = Owner::new(4 << 20);
        owner.back_up().unwrap();
        owner.overwrite(0);
        let layer = owner.disk.open(Path::new("layer.0")).unwrap().unwrap();
        let mut older = vec![0; layer.length().unwrap().try_into().unwrap()];
        layer.read_at(&mut older, 0).unwrap();
        // The write that comes with the backup may have saved the first few blocks already.
        let mut newer = older.clone();
        for block in 1.. {
            owner.overwrite(block);
            newer.resize(layer.length().unwrap().try_into().unwrap(), 0);
            layer.read_at(&mut newer, 0).unwrap();
            if newer != older {
                break;
            }
        }
        if crash == Fault::PowerCut {
            owner.volume.keep_up_history().unwrap();
        }
        layer
            .write_at(&[&older], 0)
            .and_then(|()| layer.sync())
            .unwrap();
        owner.disk.crash(crash);
        owner.disk.restart();
        let volume = Volume::open(Arc::new(owner.disk.clone())).unwrap().unwrap();
        assert!(volume.take_restored_backups().is_empty(), "{crash:?}");
    }
}

#[test]
fn a_layer_that_has_been_cut_short_or_removed_fails_its_backup_and_the_older_ones() {
    for is_removed in [false, true] {
        let mut owner = Owner::new(4 << 20);
        let ids = [0, 1, 2].map(|block| {
            let id = owner.back_up().unwrap();
            owner.overwrite(block);
            id
        });
        owner.volume.close().unwrap();
        let name = Path::new("layer.1");
        match is_removed {
            true => owner.disk.remove(name).unwrap(),
            false => owner
                .disk
                .open(name)
                .unwrap()
                .unwrap()
                .set_length(0)
                .unwrap(),
        }
        owner.disk.sync().unwrap();
        owner
            .disk
            .open(name)
            .unwrap()
            .inspect(|file| file.sync().unwrap());
        owner.restart(Fault::Kill);
        let is_read =
            |id| (owner.open.get(&id)).is_some_and(|it| it.frozen_view.read(0..512).is_ok());
        assert_eq!(ids.map(is_read), [false, false, true]);
    }
}
