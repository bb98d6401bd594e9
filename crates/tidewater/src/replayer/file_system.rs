//! One file system under the agent's directories: the checks before it is shut down, and the steps of its replay.

use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{CWD, Mode, OFlags, openat};
use rustix::mount::{OpenTreeFlags, UnmountFlags, open_tree};
use tidewater_agent::mount_table::{Mount, MountTable, neighbour_of};
use tidewater_agent::replay::stranger_in;
use tidewater_volume::storage::Mounting;

/// `FS_IOC_SHUTDOWN`, which ext4 and XFS share, and its flag for writing nothing more, not even the journal.
const SHUTDOWN: u32 = 0x8004_587d;
const WITHOUT_LOG: u32 = 2;
/// The table of mounts has these among the options, but they describe a state. A failure also leaves `ro`.
const STATES: [&str; 6] = ["ro", "rw", "abort", "emergency_ro", "shutdown", "seclabel"];

/// An ext4 or an XFS that holds at least one of the agent's directories.
#[derive(Debug)]
pub(super) struct FileSystem {
    pub mounting: Mounting,
    /// Whether one of the directories is the agent's `--data`.
    pub holds_data: bool,
    /// A mount that shows all of it, and the directories by way of that mount.
    mount: Mount,
    directories: Vec<PathBuf>,
    /// Another place at which it is mounted, or a place in it at which something else is.
    other_mount: Option<PathBuf>,
}

impl FileSystem {
    /// Finds the file systems under `data` and `drives` that could be replayed.
    pub(super) fn all(data: &str, drives: &[&str]) -> Result<Vec<Self>> {
        let (table, mut all) = (MountTable::read()?, Vec::<Self>::new());
        for (index, path) in [data].iter().chain(drives).enumerate() {
            let whole = resolve(path.as_ref()).and_then(|path| table.whole_of(&path));
            let Some((mount, directory)) = whole else {
                continue;
            };
            let is_other = |it: &&Mount| {
                *it != mount && (it.device == mount.device || it.point.starts_with(&mount.point))
            };
            if let Some(known) = all.iter_mut().find(|it| it.mount == *mount) {
                known.directories.push(directory);
            } else if let Some(mounting) = Mounting::of_device(mount.device) {
                all.push(Self {
                    mounting,
                    holds_data: index == 0,
                    mount: mount.clone(),
                    directories: vec![directory],
                    other_mount: table.0.iter().find(is_other).map(|it| it.point.clone()),
                });
            }
        }
        Ok(all)
    }

    pub(super) fn device(&self) -> u64 {
        self.mount.device
    }

    /// Returns why it could not be put back as it is, once it had been unmounted.
    pub(super) fn obstacle(&self) -> Option<String> {
        (self.other_mount.as_ref()).map(|point| format!("{} is mounted too", point.display()))
    }

    /// An XFS that has heard of the failure answers nothing any more.
    pub(super) fn has_shut_itself_down(&self) -> bool {
        let has_failed = |error: io::Error| error.raw_os_error() == Some(libc::EIO);
        self.mount.kind == "xfs" && fs::metadata(&self.mount.point).is_err_and(has_failed)
    }

    /// Fails if `user` could put a link in the mount point's place, and so have its own files mounted anywhere.
    pub(super) fn expect_safe_place(&self, user: u32) -> Result<()> {
        let all_above = self.mount.point.ancestors().skip(1).filter(|_| user != 0);
        for (height, above) in all_above.enumerate() {
            let found = fs::symlink_metadata(above)?;
            // In a sticky directory only its owner can replace an entry. The bare mount point may be the agent's.
            let is_guarded =
                found.mode() & 0o022 == 0 || (found.mode() & 0o1000 != 0 && height > 0);
            ensure!(
                found.uid() != user && is_guarded,
                "the agent may be able to change {above:?}, which is above it"
            );
        }
        Ok(())
    }

    /// Fails if the file system may hold anything but the files of `user`'s agent.
    pub(super) fn expect_only_files_of(&self, user: u32) -> Result<()> {
        let mut stranger = neighbour_of(&self.mount.point, &self.directories)?;
        for directory in &self.directories {
            stranger = match fs::symlink_metadata(directory)? {
                found if !found.is_dir() || found.uid() != user => Some(directory.clone()),
                _ => stranger.or(stranger_in(directory, user)?),
            };
        }
        if let Some(stranger) = stranger {
            bail!("it holds {stranger:?}, which is not the agent's");
        }
        Ok(())
    }

    /// Stops all writing to the drive, unless the file system may hold anything but the files of `user`'s agent.
    pub(super) fn shut_down(&self, user: u32) -> Result<()> {
        let top = fs::File::open(&self.mount.point)?;
        self.expect_only_files_of(user)?;
        self.shut_down_through(&top)
    }

    /// Opens the file system through a mount that is attached nowhere. While that is open, an unmount leaves the
    /// file system in the kernel, and writes nothing.
    pub(super) fn hold(&self) -> Result<fs::File> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let mount = open_tree(CWD, &self.mount.point, flags)?;
        Ok(openat(mount, ".", OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Stops all writing to the drive. `top` must be open on this file system.
    pub(super) fn shut_down_through(&self, top: &fs::File) -> Result<()> {
        ensure!(top.metadata()?.dev() == self.device(), "it has been moved");
        // SAFETY: the call only reads the four bytes of the flag, and the descriptor is open.
        let result = unsafe { libc::ioctl(top.as_raw_fd(), SHUTDOWN as _, &WITHOUT_LOG) };
        ensure!(result == 0, io::Error::last_os_error());
        Ok(())
    }

    /// Unmounts it as soon as nothing uses it. Returns its open device, without which a loop device might go away.
    pub(super) fn unmount(&self, deadline: Instant) -> Result<fs::File> {
        let source = &self.mount.source;
        let device = fs::File::open(source).with_context(|| format!("cannot open {source:?}"))?;
        let is_same = device.metadata()?.rdev() == self.device();
        ensure!(is_same, "{source:?} is no longer its device");
        while let Err(error) = rustix::mount::unmount(&self.mount.point, UnmountFlags::NOFOLLOW) {
            ensure!(Instant::now() < deadline, "cannot unmount it: {error}");
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(device)
    }

    /// Mounts it as it was.
    pub(super) fn mount(&self) -> Result<()> {
        let Mount { kind, options, .. } = &self.mount;
        let options = options.iter().map(String::as_str);
        let options = options.filter(|it| !STATES.contains(it)).chain(["rw"]);
        let options = Vec::from_iter(options).join(",");
        let flags = ["-t", kind, "-o", &options, "--"].map(OsStr::new);
        let paths = [&self.mount.source, &self.mount.point].map(|it| it.as_os_str());
        // An operator may have mounted it meanwhile.
        if !(MountTable::read()?.0.iter()).any(|it| it.device == self.device()) {
            run("mount", &[&flags[..], &paths].concat())?;
        }
        Ok(())
    }

    /// Whether it has never left the kernel, because another mount namespace has it too.
    pub(super) fn has_stayed(&self) -> bool {
        Mounting::of_device(self.device()) == Some(self.mounting)
    }
}

impl fmt::Display for FileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the file system at {:?}", self.mount.point)
    }
}

/// Follows the symbolic links in `path`, as far as its file systems still answer.
fn resolve(path: &Path) -> Option<PathBuf> {
    let resolve = |above: &Path| {
        let rest = path.strip_prefix(above).ok()?.components();
        Some(PathBuf::from_iter(
            above.canonicalize().ok()?.components().chain(rest),
        ))
    };
    path.ancestors().find_map(resolve)
}

/// Runs a program, and returns what it has printed.
pub(super) fn run(program: &str, arguments: &[&OsStr]) -> Result<String> {
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", said.trim());
    Ok(String::from_utf8(output.stdout)?)
}
