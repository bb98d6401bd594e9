//! A loop-mounted file system that can lose power.
//!
//! A power cut shuts the file system down, so that nothing more reaches its device, and then mounts
//! the device again. Whatever was only in the page cache is lost, and so is what a faulty device
//! had only in its write cache.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rustix::{
    ioctl::{Getter, Setter, ioctl},
    mount::{UnmountFlags, unmount},
};

use crate::{
    device::{self, Device},
    fuse, image,
    process::{Run, report_cleanup},
    wait::wait_for,
};

/// The kind of file system that a node is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    /// ext4, with blocks of 4 KiB and no reserved space.
    Ext4,
    /// XFS, with the defaults of `mkfs.xfs`.
    Xfs,
}

/// What becomes of unsynced writes. Writes that reached the device and were not flushed, as direct
/// writes do, can be lost only with `Builder::faulty_devices`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerLoss {
    /// Every unsynced write is lost.
    Total,
    /// An arbitrary subset of the unsynced writes survives, which exposes mistakes in the order of
    /// writes.
    Partial {
        /// Chooses the subset.
        seed: u64,
    },
    /// The page cache is lost, and an arbitrary subset of the device's unflushed blocks survives.
    /// This exposes mistakes in the order of direct writes. `Partial` seldom does, because it
    /// commits the file system's journal, which flushes the device.
    PartOfDeviceCache {
        /// Chooses the subset.
        seed: u64,
    },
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

/// The file system that a node is given.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MountOptions {
    pub(crate) kind: FileSystem,
    pub(crate) size_bytes: u64,
    /// Whether its device is served through FUSE, which lets it be slow or fail.
    pub(crate) is_faulty: bool,
}

/// One node's file system, and the sparse file that serves as its device.
#[derive(Debug)]
pub(crate) struct LoopMount {
    device: Option<Arc<Device>>,
    /// The loop device that was mounted last.
    loop_device: Mutex<PathBuf>,
    pub(crate) kind: FileSystem,
    backing: PathBuf,
    pub(crate) mount_point: PathBuf,
}

/// While this exists, nothing changes on a device.
#[derive(Debug)]
pub(crate) enum Frozen<'a> {
    /// The FUSE server keeps every operation waiting.
    Device {
        _guard: MutexGuard<'a, device::State>,
    },
    /// The kernel has synced the file system at this mount point, and keeps its writers waiting.
    FileSystem(&'a Path),
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        if let Self::FileSystem(mount_point) = self {
            let thawed = Command::new("fsfreeze")
                .arg("--unfreeze")
                .arg(mount_point)
                .run();
            report_cleanup("thaw a file system", thawed.map_err(io::Error::other));
        }
    }
}

impl LoopMount {
    pub(crate) fn create(options: MountOptions, mount_point: &Path) -> Result<Self> {
        let MountOptions {
            kind,
            size_bytes,
            is_faulty,
        } = options;
        let backing = mount_point.with_added_extension("device");
        File::create(&backing)?.set_len(size_bytes)?;
        let this = Self {
            device: is_faulty.then(Arc::default),
            loop_device: Mutex::default(),
            kind,
            backing,
            mount_point: mount_point.into(),
        };
        this.erase()?;
        this.mount()?;
        Ok(this)
    }

    /// Makes an empty file system on the device, which must not be mounted.
    pub(crate) fn erase(&self) -> Result<()> {
        let size_bytes = self.backing.metadata()?.len();
        File::create(&self.backing)?.set_len(size_bytes)?;
        let (program, options): (_, &[&str]) = match self.kind {
            FileSystem::Ext4 => (
                "mkfs.ext4",
                &["-q", "-b4096", "-m0", "-Elazy_journal_init=1"],
            ),
            FileSystem::Xfs => ("mkfs.xfs", &["-q"]),
        };
        Command::new(program)
            .args(options)
            .arg(&self.backing)
            .run()
            .map(drop)
    }

    /// Mounts the file system on a new loop device. The previous one cannot be used, because a
    /// mount namespace may still hold its superblock, which has been shut down.
    pub(crate) fn mount(&self) -> Result<()> {
        let device = self.attach_loop_device()?;
        *self.loop_device.lock() = device.trim().into();
        let options = match self.kind {
            FileSystem::Ext4 => ["-text4", "-onoinit_itable"],
            FileSystem::Xfs => ["-txfs", "-onouuid"],
        };
        let mounted = Command::new("mount")
            .args(options)
            .arg(device.trim())
            .arg(&self.mount_point)
            .run();
        // Detaching a device that is in use makes it go when it is unmounted.
        Command::new("losetup")
            .args(["--detach", device.trim()])
            .run()?;
        mounted.map(drop)
    }

    /// Removes what agents keep in `/dev/shm` for this file system's directories. If that outlasted a power cut, and the file
    /// system got the same loop device again, the next agent would see only a kill.
    pub(crate) fn erase_shared_memory(&self) -> Result<()> {
        let device = fs::metadata(&*self.loop_device.lock())?.rdev();
        let part = format!("-{}-{device:x}-", rustix::process::geteuid().as_raw());
        for entry in fs::read_dir("/dev/shm")? {
            let path = entry?.path();
            let name = path.to_string_lossy();
            if name.starts_with("/dev/shm/tidewater-") && name.contains(&part) {
                // Another agent may be removing it as an orphan.
                fs::remove_file(&path).ok();
            }
        }
        Ok(())
    }

    /// Returns the path of a new loop device that shows the backing file.
    fn attach_loop_device(&self) -> Result<String> {
        let attach = |file: &Path| {
            wait_for("a free loop device", Duration::from_secs(10), || {
                Command::new("losetup")
                    .args(["--find", "--show"])
                    .arg(file)
                    .run()
            })
        };
        let Some(device) = &self.device else {
            return attach(&self.backing);
        };
        device.set_fault(None)?;
        let served = self.backing.with_added_extension("fuse");
        File::create(&served)?;
        fuse::serve(&self.backing, &served, Arc::clone(device))?;
        let attached = attach(&served);
        // The loop device keeps the FUSE mount alive, so nothing is left to clean up after it.
        unmount(&served, UnmountFlags::DETACH)?;
        attached
    }

    /// The faults of the device.
    pub(crate) fn device(&self) -> Result<&Device> {
        self.device
            .as_deref()
            .context("this needs `Builder::faulty_devices`")
    }

    /// Keeps the device's contents as they are, until the result is dropped.
    pub(crate) fn freeze(&self) -> Result<Frozen<'_>> {
        if let Some(device) = &self.device {
            return Ok(Frozen::Device {
                _guard: device.freeze(),
            });
        }
        Command::new("fsfreeze")
            .arg("--freeze")
            .arg(&self.mount_point)
            .run()?;
        Ok(Frozen::FileSystem(&self.mount_point))
    }

    /// Copies what the device holds. The caller has frozen it.
    pub(crate) fn copy_device_to(&self, saved_state: &Path) -> Result<()> {
        Command::new("cp")
            .arg("--sparse=always")
            .arg(&self.backing)
            .arg(saved_state)
            .run()
            .map(drop)
    }

    /// Overwrites the device, which must have been shut down.
    pub(crate) fn replace_device_with(&self, saved_state: &Path) -> Result<()> {
        Command::new("cp")
            .arg("--sparse=always")
            .arg(saved_state)
            .arg(&self.backing)
            .run()
            .map(drop)
    }

    /// Cuts the power. After this call nothing more reaches the device.
    pub(crate) fn shut_down(&self, loss: PowerLoss) -> Result<()> {
        let how = match loss {
            PowerLoss::Total | PowerLoss::PartOfDeviceCache { .. } => {
                if let Some(device) = &self.device {
                    device.cache.cut_power();
                }
                FLUSH_NOTHING
            }
            PowerLoss::Partial { seed } => {
                let written =
                    write_back_some(&self.mount_point, &mut fastrand::Rng::with_seed(seed));
                match written.map_err(anyhow::Error::downcast::<io::Error>) {
                    Ok(()) => {}
                    Err(error) => self.unless_broken(Err(error?))?,
                }
                FLUSH_ONLY_THE_LOG
            }
        };
        let shut_down = File::open(&self.mount_point).and_then(|root| {
            // SAFETY: on ext4 and XFS this opcode reads one u32, and writes nothing.
            Ok(unsafe { ioctl(&root, Setter::<SHUTDOWN, u32>::new(how)) }?)
        });
        self.unless_broken(shut_down).context("cannot shut down")?;
        self.sever().context("cannot sever the loop device")?;
        self.empty_write_cache(loss)
    }

    /// Undoes the device's unflushed writes, or some of them. Nothing more may reach the device.
    fn empty_write_cache(&self, loss: PowerLoss) -> Result<()> {
        let Some(device) = &self.device else {
            return Ok(());
        };
        let backing = File::options().write(true).open(&self.backing)?;
        let mut random = match loss {
            PowerLoss::Total => None,
            PowerLoss::Partial { seed } | PowerLoss::PartOfDeviceCache { seed } => {
                Some(fastrand::Rng::with_seed(seed))
            }
        };
        let is_lost = || random.as_mut().is_none_or(fastrand::Rng::bool);
        Ok(device.cache.settle(&backing, is_lost)?)
    }

    /// Flushes the device's write cache, as an orderly shutdown does after its sync.
    pub(crate) fn flush_write_cache(&self) {
        if let Some(device) = &self.device {
            device.cache.flush();
        }
    }

    /// A file system whose device has failed may already have shut itself down, or be unable to
    /// write back. A power cut has nothing left to do to it then.
    fn unless_broken(&self, result: io::Result<()>) -> io::Result<()> {
        match result.as_ref().err().and_then(io::Error::raw_os_error) {
            Some(libc::EIO | libc::EROFS) if self.device.is_some() => Ok(()),
            _ => result,
        }
    }

    /// Moves the loop device past the end of its file, so that its writes go nowhere. An ext4 that
    /// was shut down still writes its cached metadata when its last user closes it, which may be
    /// long after the file system was mounted again.
    fn sever(&self) -> Result<()> {
        let device = File::open(&*self.loop_device.lock())?;
        // SAFETY: this opcode fills in one `loop_info64`, which has the size of a `LoopStatus`.
        let mut status = unsafe { ioctl(&device, Getter::<GET_LOOP_STATUS, LoopStatus>::new()) }?;
        status[OFFSET] = self.backing.metadata()?.len();
        // SAFETY: this one reads the same, and writes nothing.
        Ok(unsafe { ioctl(&device, Setter::<SET_LOOP_STATUS, LoopStatus>::new(status)) }?)
    }

    /// Unmounts lazily, because a checker may have an image open. That is safe after `sever`.
    pub(crate) fn unmount(&self) -> Result<()> {
        Command::new("umount")
            .arg("--lazy")
            .arg(&self.mount_point)
            .run()
            .map(drop)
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
