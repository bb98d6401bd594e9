//! After a reboot an image has every synced write, and no unsynced one that took a new block.

mod common;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use rustix::fs::{major, minor};
use tidewater_ownership::{DurableEpochs, Epoch};
use tidewater_volume::storage::{Directory, LocalDirectory};
use tidewater_volume::{Volume, WriteOp, block_on};

/// The blocks that are used. Some share a sector of the map, and the last lies in another of its groups.
const BLOCKS: [u64; 8] = [0, 1, 2, 4063, 4064, 32_512, 40_000, 3 << 20];

/// Opens the copy as the owner in a new epoch, with checksums.
fn open(directory: &Arc<LocalDirectory>) -> Arc<Volume> {
    let volume = Arc::new(Volume::open(directory.clone()).unwrap().unwrap());
    let epoch = Epoch(volume.epochs().won.0 + 1);
    let epochs = DurableEpochs {
        won: epoch,
        asked: epoch,
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    let sums = volume.image().checksums().unwrap();
    sums.start();
    sums.keep_up().unwrap();
    volume
}

/// Plays a random history in `folder`. With `shares`, another file often takes a share of the image's blocks.
fn play(folder: &Path, shares: bool) {
    let seed = fastrand::u64(..);
    println!("seed {seed}");
    let mut random = fastrand::Rng::with_seed(seed);
    let directory = Arc::new(LocalDirectory(folder.to_owned()));
    drop(Volume::create(directory.clone(), &common::identity(), 16 << 30).unwrap());
    let mut volume = open(&directory);
    if !folder.join("holes").exists() {
        return eprintln!("skipped: the drive has no volatile cache");
    }
    // What each block holds, and what a reboot would leave of it if that differs.
    let (mut values, mut undone) = ([0; BLOCKS.len()], [None; BLOCKS.len()]);
    let mut is_shared = [false; BLOCKS.len()];
    for value in 1..=200 {
        let index = random.usize(..BLOCKS.len());
        let offset = BLOCKS[index] * 4096;
        match random.u8(..10) {
            0..5 => {
                let data = vec![value; 4096].into();
                (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
                if std::mem::take(&mut is_shared[index]) || values[index] == 0 {
                    undone[index] = Some(values[index]);
                }
                values[index] = value;
                continue;
            }
            5..7 => {
                (volume.write_blocking(&WriteOp::zero(offset..offset + 4096))).unwrap();
                values[index] = 0;
                volume.flush().unwrap();
                if shares {
                    run(folder, "cp --reflink=always image other");
                    is_shared.fill(true);
                }
            }
            end => {
                drop(volume);
                if end > 7 {
                    directory.create(Path::new("lost-writes")).unwrap();
                    values = std::array::from_fn(|at| undone[at].unwrap_or(values[at]));
                }
                volume = open(&directory);
            }
        }
        undone.fill(None);
        let read = |block| volume.image().read(block * 4096..(block + 1) * 4096);
        assert_eq!(BLOCKS.map(|block| read(block).unwrap()[4095]), values);
    }
    Volume::erase_identity(&*directory).unwrap();
}

fn run(folder: &Path, line: &str) {
    let mut shell = Command::new("sh");
    let status = shell.args(["-c", line]).current_dir(folder).status();
    assert!(status.unwrap().success(), "{line}");
}

#[test]
fn a_reboot_undoes_just_the_unsynced_writes_to_holes_and_a_kill_undoes_none() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    play(folder.path(), false);
}

/// Runs `test` in a new file system on a loop device, which `mkfs` makes.
fn with_file_system(mkfs: &str, test: impl FnOnce(&Path)) {
    struct Mount<'a>(&'a Path);
    impl Drop for Mount<'_> {
        fn drop(&mut self) {
            run(self.0, "umount -l mounted");
        }
    }
    let folder = tempfile::tempdir().unwrap();
    if folder.path().metadata().unwrap().uid() != 0 {
        return eprintln!("skipped: only root can mount a file system");
    }
    let make = format!("truncate -s 320M device && {mkfs} -q device");
    run(
        folder.path(),
        &format!("mkdir mounted && {make} && mount -o loop device mounted"),
    );
    let _mount = Mount(folder.path());
    test(&folder.path().join("mounted"));
}

#[test]
fn a_reboot_gives_a_shared_block_its_data_back() {
    with_file_system("mkfs.xfs", |folder| play(folder, true));
}

/// The device counts, so the flushes of the map and of the file system's journal are included.
#[test]
fn a_commit_into_a_hole_takes_one_flush_of_the_device() {
    with_file_system("mkfs.ext4 -b 4096 -E lazy_itable_init=0", |folder| {
        let device = folder.metadata().unwrap().dev();
        let statistics = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        let flushes = || {
            let fields = std::fs::read_to_string(&statistics).unwrap();
            (fields.split_whitespace().nth(15).unwrap().parse::<u64>()).unwrap()
        };
        let directory = Arc::new(LocalDirectory(folder.to_owned()));
        drop(Volume::create(directory.clone(), &common::identity(), 4 << 30).unwrap());
        let volume = open(&directory);
        volume.allow_newest_format();
        let mut task = volume.track(|it| Ok(it.task().unwrap())).unwrap();
        // At this time only the work that cannot wait is due. The log grows during the first round.
        let (early, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let [_, counted] = [(); 2].map(|()| {
            let before = flushes();
            for commit in 0..1500 {
                let (offset, data) = (random.u64(..1 << 20) * 4096, vec![1; 4096].into());
                (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
                volume.flush().unwrap();
                if commit % 5 == 0 {
                    volume.apply_staged().unwrap();
                }
                task.start_due(early);
                while block_on(task.finish_one(|| early)) {}
            }
            flushes() - before
        });
        assert!(
            (1500..=1575).contains(&counted),
            "{counted} for 1500 commits"
        );
        volume.close().unwrap();
    });
}
