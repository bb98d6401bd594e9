//! A loop-mounted file system that can lose power.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::ioctl::{Getter, Setter, ioctl};

use crate::{image, process::Run, wait::wait_for};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

/// What becomes of unsynced writes. Direct writes that reached the device survive either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// All are lost.
    Total,
    /// An arbitrary subset survives, which is what shows ordering bugs.
    Partial { seed: u64 },
}

/// `FS_IOC_SHUTDOWN`, and its arguments.
const SHUTDOWN: rustix::ioctl::Opcode = 0x8004_587D;
const FLUSH_ONLY_THE_LOG: u32 = 1;
const FLUSH_NOTHING: u32 = 2;

/// `struct loop_info64`, the opcodes that get and set it, and the index of its offset.
type LoopStatus = [u64; 29];
const GET_LOOP_STATUS: rustix::ioctl::Opcode = 0x4C05;
const SET_LOOP_STATUS: rustix::ioctl::Opcode = 0x4C04;
const OFFSET: usize = 3;

#[derive(Debug)]
pub(crate) struct LoopMount {
    kind: FileSystem,
    backing: PathBuf,
    mount_point: PathBuf,
}

impl LoopMount {
    pub(crate) fn create(kind: FileSystem, size_bytes: u64, mount_point: &Path) -> Result<Self> {
        let backing = mount_point.with_added_extension("device");
        File::create(&backing)?.set_len(size_bytes)?;
        let (program, options): (_, &[&str]) = match kind {
            FileSystem::Ext4 => ("mkfs.ext4", &["-q", "-b4096", "-m0", "-Elazy_journal_init=1"]),
            FileSystem::Xfs => ("mkfs.xfs", &["-q"]),
        };
        Command::new(program).args(options).arg(&backing).run()?;
        let this = Self { kind, backing, mount_point: mount_point.into() };
        this.mount()?;
        Ok(this)
    }

    /// Always on a new device: the last one's dead superblock may be pinned by a mount namespace.
    pub(crate) fn mount(&self) -> Result<()> {
        let device = wait_for("a free loop device", Duration::from_secs(10), || {
            Command::new("losetup").args(["--find", "--show"]).arg(&self.backing).run()
        })?;
        let options = match self.kind {
            FileSystem::Ext4 => ["-text4", "-onoinit_itable"],
            FileSystem::Xfs => ["-txfs", "-onouuid"],
        };
        let mounted =
            Command::new("mount").args(options).arg(device.trim()).arg(&self.mount_point).run();
        // Detaching a device that is in use makes it go when it is unmounted.
        Command::new("losetup").args(["--detach", device.trim()]).run()?;
        mounted.map(drop)
    }

    /// From here on nothing more reaches the device.
    pub(crate) fn shut_down(&self, loss: PowerLoss) -> Result<()> {
        let how = match loss {
            PowerLoss::Total => FLUSH_NOTHING,
            PowerLoss::Partial { seed } => {
                write_back_some(&self.mount_point, &mut fastrand::Rng::with_seed(seed))?;
                FLUSH_ONLY_THE_LOG
            }
        };
        let root = File::open(&self.mount_point)?;
        let device = root.metadata()?.dev();
        // SAFETY: on ext4 and XFS this opcode reads one u32, and writes nothing.
        unsafe { ioctl(&root, Setter::<SHUTDOWN, u32>::new(how)) }.context("cannot shut down")?;
        self.sever(device).context("cannot sever the loop device")
    }

    /// Moves the device past the end of its file. A dead ext4 still writes its cached metadata
    /// when its last user lets go, which may be long after its successor was mounted.
    fn sever(&self, device: u64) -> Result<()> {
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let entry = fs::canonicalize(format!("/sys/dev/block/{major}:{minor}"))?;
        let device = File::open(Path::new("/dev").join(entry.file_name().context("no name")?))?;
        // SAFETY: this opcode fills in one `loop_info64`, which has the size of a `LoopStatus`.
        let mut status = unsafe { ioctl(&device, Getter::<GET_LOOP_STATUS, LoopStatus>::new()) }?;
        status[OFFSET] = self.backing.metadata()?.len();
        // SAFETY: this one reads the same, and writes nothing.
        Ok(unsafe { ioctl(&device, Setter::<SET_LOOP_STATUS, LoopStatus>::new(status)) }?)
    }

    /// Lazily, since a checker may have an image open, and a severed device writes nothing.
    pub(crate) fn unmount(&self) -> Result<()> {
        Command::new("umount").arg("--lazy").arg(&self.mount_point).run().map(drop)
    }
}

/// Writes back random pieces of the files under `directory`, as the kernel might have.
fn write_back_some(directory: &Path, random: &mut fastrand::Rng) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            write_back_some(&entry.path(), random)?;
        } else if entry.file_type()?.is_file() && random.u8(..4) > 0 {
            let file = File::open(entry.path())?;
            let extents = image::extents(&file)?;
            for _ in 0..extents.len().min(1) * random.usize(1..=16) {
                let extent = &extents[random.usize(..extents.len())];
                let offset = random.u64(extent.clone());
                write_back(&file, offset, 4096 << random.u32(..12))?;
            }
        }
    }
    Ok(())
}

fn write_back(file: &File, offset: u64, length: i64) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the descriptor is open, and the call touches no memory of ours.
    let status =
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset.cast_signed(), length, flags) };
    match io::Error::last_os_error() {
        // A test may have filled the file system on purpose.
        error if status < 0 && error.kind() != io::ErrorKind::StorageFull => Err(error),
        _ => Ok(()),
    }
}
