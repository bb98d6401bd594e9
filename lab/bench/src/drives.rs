//! A repeatable drive for each host, and ballast that takes the memory that VMs would.
//!
//! A machine's own disk is shared by all hosts, and its speed varies severalfold. A loop device
//! over huge pages is repeatable to a few percent, and about as fast as a modest NVMe drive.

use std::{
    fs::{self, File},
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    process::Command,
    ptr, thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create, syncfs},
    mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap},
};
use tidewater_rig::{Run, Sandbox, serve_with_slow_flush, wait_for};

use crate::{
    direct,
    units::{GIB, MIB, index},
};

/// The file system that is made on each drive.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum FileSystem {
    Ext4,
    Xfs,
}

/// What the drives in memory are like.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Make {
    /// The file system on drives in memory
    #[arg(long, global = true, value_enum, default_value = "ext4")]
    file_system: FileSystem,
    /// The size of the sectors of drives in memory
    #[arg(long, global = true, default_value_t = 512)]
    sector_bytes: u64,
    /// Makes each flush of a drive in memory this much slower. With 0 it needs none, as if it were protected against power loss
    #[arg(long, global = true)]
    flush_us: Option<u64>,
}

/// The drives of one invocation. Fresh memory is slow to get, so every run reuses them.
#[derive(Debug)]
pub(crate) struct Drives {
    drives: Vec<Drive>,
    /// It unmounts everything, and the loop devices and their memory go with their last user.
    _sandbox: Sandbox,
}

/// One host's loop device, mounted.
#[derive(Debug)]
pub(crate) struct Drive {
    mount_point: PathBuf,
    /// The device's `stat` file in sysfs.
    statistics: PathBuf,
    /// The setting in sysfs by which the device's flushes have been turned off, if they have.
    write_cache: Option<PathBuf>,
}

impl Drop for Drive {
    fn drop(&mut self) {
        if let Some(Err(error)) = (self.write_cache.as_ref()).map(|it| fs::write(it, "write back"))
        {
            eprintln!("a loop device still ignores flushes: {error}");
        }
    }
}

/// What drives have done since they were attached.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Activity {
    pub(crate) read_bytes: u64,
    pub(crate) written_bytes: u64,
    /// Cache flushes that reached the device. They are nearly free here, but not on a real drive.
    pub(crate) syncs: u64,
    /// How many reads and writes there were, and for how long the drives had any request, in sum.
    pub(crate) requests: u64,
    pub(crate) busy_millis: u64,
}

impl Drives {
    pub(crate) fn create(dir: &Path, count: usize, size_bytes: u64, make: Make) -> Result<Self> {
        let total_bytes = count as u64 * size_bytes;
        ensure!(
            total_bytes + GIB < available_memory_bytes()?,
            "the drives need {} MiB of memory, which is not available: try --scale",
            total_bytes / MIB
        );
        let sandbox = Sandbox::new(dir)?;
        let memory = sandbox.path("memory");
        fs::create_dir(&memory)?;
        Command::new("mount")
            .args(["-ttmpfs", "-ohuge=always,size=100%", "drives"])
            .arg(&memory)
            .run()?;
        let drives = direct::in_parallel(0..count, |number| {
            let name = format!("drive-{number}");
            let mut backing = memory.join(&name);
            fill_with_zeroes(&backing, size_bytes)?;
            if let Some(micros @ 1..) = make.flush_us {
                let served = backing.with_extension("slow");
                serve_with_slow_flush(&backing, &served, Duration::from_micros(micros))?;
                backing = served;
            }
            Drive::attach(&backing, sandbox.path(&name), make)
        })?;
        Ok(Self {
            drives,
            _sandbox: sandbox,
        })
    }

    /// Returns `count` drives, without whatever the previous run left on them.
    pub(crate) fn emptied(&self, count: usize) -> Result<&[Drive]> {
        direct::in_parallel(&self.drives, Drive::empty)?;
        self.drives.get(..count).context("there are too few drives")
    }
}

/// Gives a file on tmpfs all its pages, so that no run pays for touching them first.
fn fill_with_zeroes(path: &Path, size_bytes: u64) -> Result<()> {
    const THREADS: u64 = 8;
    let file = File::options()
        .read(true)
        .write(true)
        .create_new(true)
        .open(path)?;
    file.set_len(size_bytes)?;
    // Calls of `write` would take turns at the inode's lock, and page faults do not.
    let share_bytes = size_bytes.div_ceil(THREADS).next_multiple_of(2 * MIB);
    let populate = |offset: u64| {
        let length = index(share_bytes.min(size_bytes - offset));
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, nothing refers to it, and it is removed whole.
        unsafe {
            let start = mmap(
                ptr::null_mut(),
                length,
                access,
                MapFlags::SHARED,
                &file,
                offset,
            )?;
            let populated = madvise(start, length, Advice::LinuxPopulateWrite);
            munmap(start, length)?;
            Ok(populated?)
        }
    };
    direct::in_parallel((0..size_bytes).step_by(index(share_bytes)), populate).map(drop)
}

impl Drive {
    fn attach(backing: &Path, mount_point: PathBuf, make: Make) -> Result<Self> {
        let device = wait_for("a free loop device", Duration::from_secs(10), || {
            Command::new("losetup")
                .args(["--find", "--show", "--direct-io=on"])
                .arg(format!("--sector-size={}", make.sector_bytes))
                .arg(backing)
                .run()
        })?;
        let device = device.trim();
        // Detaching a device that is in use makes it go when its last user does.
        let _in_use = File::open(device)?;
        Command::new("losetup").args(["--detach", device]).run()?;
        // A discard would give the pages back, and lazy initialisation would write during a run.
        let (program, options): (_, &[&str]) = match make.file_system {
            FileSystem::Ext4 => (
                "mkfs.ext4",
                &[
                    "-qm0",
                    "-b4096",
                    "-N16384",
                    "-Enodiscard,lazy_itable_init=0,lazy_journal_init=0",
                ],
            ),
            FileSystem::Xfs => ("mkfs.xfs", &["-qK"]),
        };
        Command::new(program).args(options).arg(device).run()?;
        fs::create_dir(&mount_point)?;
        Command::new("mount").arg(device).arg(&mount_point).run()?;
        let name = device.trim_start_matches("/dev/");
        // The setting outlasts the loop device's file, so it is put back when the drive is dropped.
        let write_cache = (make.flush_us == Some(0))
            .then(|| PathBuf::from(format!("/sys/block/{name}/queue/write_cache")));
        if let Some(setting) = &write_cache {
            fs::write(setting, "write through")?;
        }
        Ok(Self {
            mount_point,
            write_cache,
            statistics: format!("/sys/block/{name}/stat").into(),
        })
    }

    /// Where a run keeps this host's files.
    pub(crate) fn directory(&self) -> PathBuf {
        self.mount_point.join("run")
    }

    fn empty(&self) -> Result<()> {
        if self.directory().exists() {
            fs::remove_dir_all(self.directory())?;
        }
        fs::create_dir(self.directory())?;
        Ok(syncfs(File::open(&self.mount_point)?)?)
    }
}

impl Activity {
    /// Adds up the kernel's counters for these drives.
    pub(crate) fn of(drives: &[Drive]) -> Result<Self> {
        const SECTOR: u64 = 512;
        let mut sum = Self::default();
        for drive in drives {
            // The fields are described in the kernel's Documentation/block/stat.rst.
            let fields: Vec<u64> = fs::read_to_string(&drive.statistics)?
                .split_whitespace()
                .map(str::parse)
                .collect::<Result<_, _>>()?;
            sum.syncs += fields.get(15).context("the kernel counts no flushes")?;
            sum.read_bytes += fields[2] * SECTOR;
            sum.written_bytes += fields[6] * SECTOR;
            sum.requests += fields[0] + fields[4];
            sum.busy_millis += fields[9];
        }
        Ok(sum)
    }

    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            read_bytes: self.read_bytes - earlier.read_bytes,
            written_bytes: self.written_bytes - earlier.written_bytes,
            syncs: self.syncs - earlier.syncs,
            requests: self.requests - earlier.requests,
            busy_millis: self.busy_millis - earlier.busy_millis,
        }
    }
}

/// Memory that is held until this is dropped. Unlike a cgroup's limit, it also lowers the kernel's
/// limits on dirty pages.
#[derive(Debug)]
pub(crate) struct Ballast {
    pieces: Vec<OwnedFd>,
}

impl Ballast {
    /// Takes all the machine's available memory but `left_mib`.
    pub(crate) fn leaving(left_mib: u64) -> Result<Self> {
        const PIECES: u64 = 16;
        let piece_bytes = available_memory_bytes()?.saturating_sub(left_mib * MIB) / PIECES;
        let pieces = direct::in_parallel(0..PIECES, |_| {
            let piece = memfd_create("ballast", MemfdFlags::CLOEXEC)?;
            fallocate(&piece, FallocateFlags::empty(), 0, piece_bytes.max(1))?;
            Ok(piece)
        })?;
        Ok(Self { pieces })
    }
}

impl Drop for Ballast {
    /// Frees the pieces in parallel, because the kernel takes their pages back one at a time.
    fn drop(&mut self) {
        thread::scope(|scope| {
            for piece in self.pieces.drain(..) {
                scope.spawn(|| drop(piece));
            }
        });
    }
}

pub(crate) fn available_memory_bytes() -> Result<u64> {
    let table = fs::read_to_string("/proc/meminfo")?;
    let kib = table
        .lines()
        .find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"))
        .context("/proc/meminfo has no MemAvailable")?;
    Ok(kib.trim().parse::<u64>()? << 10)
}
