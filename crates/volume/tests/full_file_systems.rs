//! An owner on a real file system that fills up. No task applies its staged writes, so each test decides
//! when they reach the image.

mod common;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;
use tidewater_ownership::{DurableEpochs, Epoch, Provisioning};
use tidewater_volume::storage::{
    Directory, LocalDirectory, Operation, Reserve, WithReserve, block_on, cache_under,
    is_out_of_space,
};
use tidewater_volume::{Migration, Staged, Volume, WriteOp};

const MIB: u64 = 1 << 20;
const RESERVE_BYTES: u64 = 16 * MIB;

/// A file system on a loop device, with a reserve.
struct Drive {
    root: TempDir,
    reserve: Arc<Reserve>,
}

impl Drive {
    /// Makes a file system with the command `mkfs`. Returns `None` without root, except in CI.
    fn new(mkfs: &str, mebibytes: u64) -> Option<Self> {
        let root = tempfile::tempdir().unwrap();
        let script = format!(
            "mkdir mounted && truncate -s {mebibytes}M device && {mkfs} -q device && mount -o loop device mounted"
        );
        if let Err(error) = run(root.path(), &script) {
            assert!(std::env::var("CI").as_deref() != Ok("true"), "{error}");
            // The test harness hides what a passing test prints in any other way.
            let notice = format!("\n*** SKIPPED, NOT PASSED: {error} ***\n");
            io::stderr().write_all(notice.as_bytes()).unwrap();
            return None;
        }
        let directory = LocalDirectory(root.path().join("mounted"));
        let reserve = Arc::new(Reserve::open(Arc::new(directory)).unwrap());
        reserve.resize(RESERVE_BYTES).unwrap();
        Some(Self { root, reserve })
    }

    /// Like [`Drive::new`], in a mount namespace of this thread's own. Any program that makes a namespace keeps all the
    /// file systems that it sees mounted, and [`Drive::replay`] would then get the same, stopped one back.
    fn for_replay(mkfs: &str, mebibytes: u64) -> Option<Self> {
        // SAFETY: only unsharing the table of descriptors is unsound.
        if unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.is_ok() {
            run(Path::new("/"), "mount --make-rprivate /").unwrap();
        }
        Self::new(mkfs, mebibytes)
    }

    fn path(&self) -> PathBuf {
        self.root.path().join("mounted")
    }

    fn run(&self, script: &str) {
        run(&self.path(), script).unwrap();
    }

    fn directory(&self) -> Arc<dyn Directory> {
        Arc::new(WithReserve {
            directory: LocalDirectory(self.path()),
            reserve: Arc::clone(&self.reserve),
        })
    }

    /// Makes an owner, whose image is the file `image` if that exists.
    fn owner(&self, size_bytes: u64, is_tracked: bool) -> Arc<Volume> {
        let volume = Volume::create(self.directory(), &common::identity(), size_bytes);
        let volume = Arc::new(volume.unwrap());
        if is_tracked {
            volume.track(|_| Ok(())).unwrap();
        }
        volume
    }

    /// Makes an image of 64 MiB that shares all of its blocks.
    fn clone_image(&self) {
        self.run("yes | head -c 64M > template && sync template && cp --reflink template image");
    }

    /// Fails a flush for another file, after the journal has taken every change so far.
    fn fail_flush(&self) {
        self.run("sync -f .");
        let cache = cache_under(&fs::File::open(self.path()).unwrap()).unwrap();
        (cache.flush(|| Err(io::Error::other("the drive has failed")))).unwrap_err();
    }

    /// Mounts the file system anew. Every volume on it must have been dropped.
    fn replay(mut self) -> Self {
        self.reserve = Arc::default();
        let script = "device=$(findmnt -no SOURCE mounted) && exec 3< $device && umount mounted && mount $device mounted";
        run(self.root.path(), script).unwrap();
        self
    }

    /// Takes all the free space, as another program would.
    fn fill(&self) {
        let mut options = fs::File::options();
        let options = options.create(true).append(true);
        let mut file = options.open(self.path().join("ballast")).unwrap();
        for step in [16 * MIB, MIB, 4096] {
            let allocate = |file: &fs::File| {
                let flags = rustix::fs::FallocateFlags::empty();
                rustix::fs::fallocate(file, flags, file.metadata().unwrap().len(), step)
            };
            while allocate(&file).is_ok() {}
        }
        while file.write_all(&[1; 4096]).is_ok() {}
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        if let Err(error) = run(self.root.path(), "umount --lazy mounted") {
            eprintln!("{error}");
        }
    }
}

fn run(directory: &Path, script: &str) -> Result<(), String> {
    let mut shell = Command::new("sh");
    shell.arg("-c").current_dir(directory);
    let output = shell
        .arg(format!("PATH=$PATH:/usr/sbin:/sbin; {script}"))
        .output()
        .unwrap();
    match output.status.success() {
        true => Ok(()),
        false => Err(format!(
            "{script}: {}",
            String::from_utf8_lossy(&output.stderr)
        )),
    }
}

fn block_at(offset: u64) -> WriteOp {
    let data = vec![7; 4096].into();
    WriteOp::Data { offset, data }
}

/// Makes `writes` until one is refused for lack of space, and returns those that were acknowledged.
fn write_until_refused(
    volume: &Arc<Volume>,
    writes: impl Iterator<Item = WriteOp>,
) -> Vec<WriteOp> {
    let is_taken = |write: &WriteOp| match volume.write_blocking(write) {
        Err(error) if is_out_of_space(&error) => false,
        result => result.map(|()| true).unwrap(),
    };
    writes.take_while(is_taken).collect()
}

/// Stages small writes that are far apart, and has another program take the free space before they
/// are applied.
fn expect_staged_writes_to_find_room(drive: &Drive, size_bytes: u64, step_bytes: usize) {
    let volume = drive.owner(size_bytes, true);
    let writes = (0..size_bytes).step_by(step_bytes).map(block_at);
    let is_staged = |write: &WriteOp| matches!(volume.try_write(write), Ok(Staged::Yes));
    let staged = Vec::from_iter(writes.take_while(is_staged));
    assert!(staged.len() > 100);
    drive.fill();
    volume.flush().unwrap();
    assert!(drive.reserve.held_bytes() > RESERVE_BYTES / 4);
    for write in staged {
        assert!(volume.image().read(write.bytes()).unwrap() == write.payload());
    }
}

#[test]
fn small_writes_to_shared_blocks_of_xfs_find_room() {
    if let Some(drive) = Drive::new("mkfs.xfs", 320) {
        drive.clone_image();
        expect_staged_writes_to_find_room(&drive, 64 * MIB, 128 << 10);
    }
}

#[test]
fn small_writes_under_an_extent_size_hint_find_room() {
    if let Some(drive) = Drive::new("mkfs.xfs", 320) {
        drive.run("xfs_io -f -c 'extsize 1m' image");
        expect_staged_writes_to_find_room(&drive, 128 * MIB, 1 << 20);
    }
}

#[test]
fn small_writes_to_large_clusters_of_ext4_find_room() {
    if let Some(drive) = Drive::new("mkfs.ext4 -b 4096 -m 0 -O bigalloc -C 65536", 160) {
        expect_staged_writes_to_find_room(&drive, 64 * MIB, 64 << 10);
    }
}

#[test]
fn zeroing_parts_of_shared_blocks_does_not_use_the_reserve_up() {
    for is_tracked in [false, true] {
        let Some(drive) = Drive::new("mkfs.xfs", 320) else {
            return;
        };
        drive.clone_image();
        let volume = drive.owner(64 * MIB, is_tracked);
        drive.fill();
        let starts = (0..64 * MIB).step_by(128 << 10);
        write_until_refused(&volume, starts.map(|at| WriteOp::zero(at..at + 512)));
        volume.flush().unwrap();
        assert!(drive.reserve.held_bytes() > RESERVE_BYTES / 2);
        volume.write_blocking(&WriteOp::zero(0..MIB)).unwrap();
        volume.flush().unwrap();
    }
}

/// Starts to track an owner on a file system that is full already, as a move does, and overwrites its data.
fn expect_tracking_to_work(volume: &Arc<Volume>) {
    volume.track(|_| Ok(())).unwrap();
    volume.store_attachments(&Default::default()).unwrap();
    for _ in 0..10 {
        volume.write_blocking(&first_mebibyte()).unwrap();
        volume.flush().unwrap();
    }
}

fn first_mebibyte() -> WriteOp {
    let data = vec![7; 1 << 20].into();
    WriteOp::Data { offset: 0, data }
}

#[test]
fn tracking_starts_on_a_file_system_that_is_out_of_inodes() {
    let Some(drive) = Drive::new("mkfs.ext4 -b 4096 -m 0 -N 128", 64) else {
        return;
    };
    (drive.reserve.keep_spares(&drive.path(), 16, Some(false))).unwrap();
    let volume = drive.owner(MIB, false);
    let create = |number: u32| fs::File::create(drive.path().join(number.to_string()));
    assert!(is_out_of_space(
        &(0..).find_map(|number| create(number).err()).unwrap()
    ));
    expect_tracking_to_work(&volume);
}

#[test]
fn an_owner_does_without_a_reserve_whose_blocks_it_would_not_get() {
    for is_tracked in [false, true] {
        let Some(drive) = Drive::new("mkfs.ext4 -b 4096 -m 0", 128) else {
            return;
        };
        (drive.reserve.keep_spares(&drive.path(), 16, Some(true))).unwrap();
        let volume = drive.owner(8 * MIB, is_tracked);
        volume.write_blocking(&first_mebibyte()).unwrap();
        volume.write_blocking(&block_at(4 * MIB)).unwrap();
        // This stands for root's share, which swallows whatever the reserve frees.
        drive.reserve.resize(0).unwrap();
        drive.fill();
        volume.flush().unwrap();
        expect_tracking_to_work(&volume);
    }
}

#[test]
fn without_fallocate_a_reserve_is_kept_all_the_same() {
    if let Some(drive) = Drive::new("mkfs.ext3 -b 4096 -m 0", 32) {
        let volume = drive.owner(MIB, false);
        volume.write_blocking(&first_mebibyte()).unwrap();
        drive.fill();
        expect_tracking_to_work(&volume);
    }
}

#[test]
fn a_full_btrfs_takes_overwrites_and_opens_its_copy_again() {
    if let Some(drive) = Drive::new("mkfs.btrfs", 256) {
        let volume = drive.owner(MIB, false);
        volume.write_blocking(&first_mebibyte()).unwrap();
        volume.close().unwrap();
        drop(volume);
        drive.fill();
        let volume = Arc::new(Volume::open(drive.directory()).unwrap().unwrap());
        volume.write_blocking(&first_mebibyte()).unwrap();
        expect_tracking_to_work(&volume);
    }
}

#[test]
fn a_full_btrfs_refuses_the_writes_that_it_would_have_to_copy() {
    let Some(drive) = Drive::new("mkfs.btrfs", 256) else {
        return;
    };
    // The image was made by another program, and another file shares the blocks of the state.
    drive.run("yes | head -c 64M > image");
    let volume = drive.owner(64 * MIB, true);
    drive.run("touch saved && chattr +C saved && cp --reflink=always state saved");
    drive.fill();
    let write_at = |offset| WriteOp::Data {
        offset,
        data: vec![7; 1 << 16].into(),
    };
    let written = write_until_refused(&volume, (0..64 * MIB).step_by(1 << 16).map(write_at));
    assert!(written.len() < 1024);
    volume.close().unwrap();
    drop(volume);
    let volume = Volume::open(drive.directory()).unwrap().unwrap();
    assert!(volume.is_tracked() && !volume.lost_writes());
}

#[test]
fn an_idle_frozen_view_gives_its_space_to_the_guest_of_another_disk() {
    let Some(drive) = Drive::new("mkfs.ext4 -b 4096 -m 0", 128) else {
        return;
    };
    let volume = drive.owner(MIB, false);
    volume.write_blocking(&first_mebibyte()).unwrap();
    let frozen_view = volume.open_owner_view(u64::MAX).unwrap();
    volume.write_blocking(&first_mebibyte()).unwrap();
    volume.flush().unwrap();
    drive.run("mkdir other");
    let directory = Arc::new(WithReserve {
        directory: LocalDirectory(drive.path().join("other")),
        reserve: Arc::clone(&drive.reserve),
    });
    let other = Arc::new(Volume::create(directory, &common::identity(), MIB).unwrap());
    drive.reserve.reclaim();
    assert_eq!(frozen_view.failure(), None);

    drive.fill();
    other.write_blocking(&block_at(0)).unwrap();
    assert!(frozen_view.failure().is_some());
}

#[test]
fn without_fallocate_only_the_writes_that_fit_are_acknowledged() {
    let Some(drive) = Drive::new("mkfs.ext3 -b 4096 -m 0", 32) else {
        return;
    };
    // An image that is imported from another file system has no reserve.
    drive.reserve.resize(0).unwrap();
    let volume = drive.owner(64 * MIB, true);
    // This gives the logs their blocks.
    let write_at = |offset| WriteOp::Data {
        offset,
        data: vec![7; 1 << 16].into(),
    };
    for _ in 0..3 {
        volume.write_blocking(&write_at(0)).unwrap();
        volume.flush().unwrap();
    }
    let written = write_until_refused(&volume, (0..64 * MIB).step_by(1 << 16).map(write_at));
    assert!((100..1000).contains(&written.len()));
    volume.flush().unwrap();
    for write in written {
        assert!(volume.image().read(write.bytes()).unwrap() == write.payload());
    }
}

#[test]
fn a_failed_flush_puts_back_the_shared_blocks_that_were_not_synced() {
    let Some(drive) = Drive::for_replay("mkfs.xfs", 400) else {
        return;
    };
    drive.clone_image();
    let volume = drive.owner(64 * MIB, false);
    let overwrite = |offset, bytes| {
        let data = vec![7; bytes].into();
        (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
    };
    // This is more than can be saved without a sync.
    (0..8).for_each(|piece| overwrite(piece * MIB, 1 << 20));
    volume.flush().unwrap();
    overwrite(8 * MIB + 512, 8192);

    drive.fail_flush();
    drop(volume);
    let drive = drive.replay();

    let volume = Volume::open(drive.directory()).unwrap().unwrap();
    let expected = [vec![7; 8 << 20], b"y\n".repeat(1 << 19)].concat();
    assert!(volume.image().read(0..9 * MIB).unwrap() == expected);
}

/// To drop a volume is to kill it.
#[test]
fn a_failed_flush_undoes_only_the_unsynced_writes_to_holes() {
    for steps in [
        "kill fail close",
        "fail close",
        "fail kill",
        "fail close thick",
        "fail kill replica",
    ] {
        let Some(drive) = Drive::for_replay("mkfs.ext4", 64) else {
            return;
        };
        let open = |drive: &Drive| Volume::open(drive.directory()).map(|it| Arc::new(it.unwrap()));
        let mut volume = drive.owner(MIB, false);
        let is_owner = !steps.ends_with("replica");
        if is_owner {
            let (won, asked) = (Epoch(1), Epoch(1));
            (volume.persist_epochs(DurableEpochs {
                won,
                asked,
                ..DurableEpochs::default()
            }))
            .unwrap();
        }
        volume.image().set_thick(steps.ends_with("thick"));
        volume.provision().unwrap();
        let write = |sector: u64, value| {
            let (offset, data) = (sector * 512, vec![value; 512].into());
            (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
        };
        write(0, 1);
        volume.flush().unwrap();
        for sector in [1, 1024, 1025] {
            write(sector, 2);
        }

        if steps.starts_with("kill") {
            drop(volume);
            volume = open(&drive).unwrap();
        }
        drive.fail_flush();
        volume.image().read(512 << 10..513 << 10).unwrap_err();
        if steps.contains("close") {
            volume.close().unwrap_err();
        }
        drop(volume);
        open(&drive).unwrap_err();
        let drive = drive.replay();
        let volume = open(&drive).unwrap();

        let first = |sector: u64| {
            volume
                .image()
                .read(sector * 512..sector * 512 + 512)
                .unwrap()[0]
        };
        assert_eq!([0, 1, 1024, 1025].map(first), [1, 2, 0, 0], "{steps}");
        assert_eq!(volume.lost_writes(), is_owner, "{steps}");
        let is_thick = volume.image().allocated_bytes() == MIB;
        assert_eq!(is_thick, steps.ends_with("thick"), "{steps}");
        Volume::erase_identity(&*drive.directory()).unwrap();
    }
}

/// A crash may undo the allocation of blocks as well as the writes to them, and another program may then fill the drive.
#[test]
fn undoing_writes_whose_blocks_were_lost_needs_no_space() {
    let Some(drive) = Drive::new("mkfs.ext4", 64) else {
        return;
    };
    let file = drive.directory().create(Path::new("image")).unwrap();
    file.set_length(8 * MIB).unwrap();
    file.watch_new_blocks(None).unwrap();
    file.allocate(0..8 * MIB).unwrap();
    for offset in (0..4).map(|at| at * 2 * MIB) {
        let write = Operation::write(offset, vec![7; 2 << 20].into());
        block_on(Arc::clone(&file).submit(write)).unwrap();
    }
    drive.run("fallocate --punch-hole --offset 1M --length 6M image && sync -f .");
    drive.fill();

    file.undo_new_blocks().unwrap();

    drive.run("cmp --bytes 8M image /dev/zero");
    assert_eq!(file.allocated_bytes().unwrap() / MIB, 2);
}

/// Makes a thick owner of 8 MiB, with data in its first half.
fn thick_owner(drive: &Drive, is_tracked: bool) -> Arc<Volume> {
    let volume = drive.owner(8 * MIB, is_tracked);
    (volume
        .notes()
        .update(|it| it.provisioning = Provisioning::Thick))
    .unwrap();
    volume.image().set_thick(true);
    volume.provision().unwrap();
    for offset in (0..4).map(|at| at * MIB) {
        let data = vec![7; 1 << 20].into();
        volume
            .write_blocking(&WriteOp::Data { offset, data })
            .unwrap();
    }
    volume.flush().unwrap();
    volume
}

#[test]
fn a_thick_copy_frees_nothing_before_it_has_seen_its_record() {
    if let Some(drive) = Drive::new("mkfs.ext4", 128) {
        drop(thick_owner(&drive, true));
        let volume = Volume::open(drive.directory()).unwrap().unwrap();
        volume.put_back_hole(0..MIB).unwrap();
        assert_eq!(volume.image().allocated_bytes(), 8 * MIB);
    }
}

#[test]
fn a_thick_image_on_a_full_xfs_keeps_the_very_blocks_that_are_trimmed() {
    if let Some(drive) = Drive::new("mkfs.xfs", 320) {
        let volume = thick_owner(&drive, false);
        drive.run("filefrag -v image > ../before");
        drive.fill();
        volume.write_blocking(&WriteOp::zero(MIB..6 * MIB)).unwrap();
        drive.run("filefrag -v image | cmp - ../before");
        assert!(volume.image().read(MIB..2 * MIB).unwrap() == vec![0; 1 << 20]);
    }
}

#[test]
fn the_draft_of_a_thick_image_keeps_its_blocks_while_its_drive_fills() {
    if let Some((from, to)) = Drive::new("mkfs.ext4", 128).zip(Drive::new("mkfs.ext4", 256)) {
        let volume = thick_owner(&from, false);
        let mut migration = Migration::begin(&volume, &to.directory(), &Arc::default(), 0).unwrap();
        to.fill();
        while !migration.step().unwrap() {}
        assert_eq!(migration.allocated_bytes(), 8 * MIB);
    }
}
