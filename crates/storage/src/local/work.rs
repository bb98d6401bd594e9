//! Reads how long a drive has been busy, and how much it has done.
//!
//! The kernel counts both anyway, so this adds nothing to a guest's request. Its counts include the work of
//! other processes, without which a drive that those keep busy would seem slow.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{AtFlags, StatxFlags, major};

use super::drives::{drive_under, drives_of, entry_of};
use crate::DriveCache;

/// Running totals of one drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveWork {
    /// For how long it has had any request.
    pub busy: Duration,
    /// The sum of its requests' durations. Unlike `busy`, this is not rounded up to the kernel's ticks.
    pub waited: Duration,
    /// For how long this process has been waiting for any sync. A limit of its cgroup shows only here.
    pub syncing: Duration,
    /// The requests that have ended.
    pub requests: u64,
    /// The data that those have read and written.
    pub bytes: u64,
}

/// The source of one file system's [`DriveWork`]. Reading it never waits for the drive.
#[derive(Debug)]
pub struct WorkCounter {
    /// The statistics of the file system's own device. A file system in memory has none.
    own: Option<fs::File>,
    /// Those of the whole drives under a partition, a volume or an array, which may have other users.
    lower: Vec<fs::File>,
    cache: Arc<DriveCache>,
    /// Whether a hard disk is among the drives.
    pub spins: bool,
}

impl WorkCounter {
    /// Opens the counter of the file system that holds `file`. It fails if that has no block device, like NFS or ZFS.
    pub fn under(file: &fs::File) -> io::Result<Self> {
        let mut counter = Self {
            own: None,
            lower: Vec::new(),
            cache: drive_under(file)?.cache,
            spins: false,
        };
        if rustix::fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC {
            return Ok(counter);
        }
        let device = block_device(file)?;
        let entry = entry_of(device).canonicalize()?;
        counter.own = Some(fs::File::open(entry.join("stat"))?);
        for drive in drives_of(device) {
            counter.spins |= spins(&drive);
            if drive != entry {
                counter.lower.push(fs::File::open(drive.join("stat"))?);
            }
        }
        Ok(counter)
    }

    /// Whether the file system is in memory, and so takes no time at all.
    pub fn is_in_memory(&self) -> bool {
        self.own.is_none()
    }

    /// Returns the present totals, unless the device has gone.
    pub fn read(&self) -> Option<DriveWork> {
        let own = read_statistics(self.own.as_ref()?)?;
        let lower = self.lower.iter().filter_map(read_statistics);
        let (requests, bytes) = lower.fold((0, 0), |(requests, bytes), it| {
            (requests + it.requests, bytes + it.bytes)
        });
        let is_whole = self.lower.is_empty();
        Some(DriveWork {
            syncing: self.cache.time_flushing(),
            requests: if is_whole { own.requests } else { requests },
            bytes: if is_whole { own.bytes } else { bytes },
            ..own
        })
    }
}

/// Virtual drives claim to rotate whatever they are made of, so only those on SATA or SAS are believed.
fn spins(drive: &Path) -> bool {
    drive.join("device/scsi_level").exists()
        && fs::read(drive.join("queue/rotational")).is_ok_and(|it| it.trim_ascii() == b"1")
}

/// Btrfs gives its files a device number of its own, so its device is taken from the list of mounts.
fn block_device(file: &fs::File) -> io::Result<u64> {
    let device = file.metadata()?.dev();
    if major(device) != 0 {
        return Ok(device);
    }
    let mount = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
    let (mounts, prefix) = (fs::read("/proc/self/mountinfo")?, format!("{mount} "));
    let mounts = String::from_utf8_lossy(&mounts);
    let line = mounts.lines().find(|line| line.starts_with(&prefix));
    let source = line.and_then(|line| line.split_once(" - btrfs ")?.1.split(' ').next());
    Ok(fs::metadata(source.ok_or(io::ErrorKind::Unsupported)?)?.rdev())
}

fn read_statistics(file: &fs::File) -> Option<DriveWork> {
    let mut text = [0; 512];
    let length = file.read_at(&mut text, 0).ok()?;
    parse(str::from_utf8(&text[..length]).ok()?)
}

/// The fields are those of Linux's `Documentation/block/stat.rst`. A flush is also counted among the writes.
fn parse(text: &str) -> Option<DriveWork> {
    let fields = text.split_ascii_whitespace().map(|it| it.parse().ok());
    let fields: Vec<u64> = fields.collect::<Option<_>>()?;
    let sum = |places: &[usize]| places.iter().filter_map(|at| fields.get(*at)).sum();
    Some(DriveWork {
        busy: Duration::from_millis(*fields.get(9)?),
        waited: Duration::from_millis(sum(&[3, 7, 14])),
        syncing: Duration::ZERO,
        requests: sum(&[0, 4, 11]),
        bytes: sum(&[2, 6]) * 512,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_writes_and_discards_are_added_up() {
        let work = parse("  10 0 80 5   20 0 160 7   0 9 99   1 0 4096 2   3 1\n").unwrap();
        assert_eq!((work.requests, work.bytes), (31, 240 * 512));
        assert_eq!((work.busy.as_millis(), work.waited.as_millis()), (9, 14));
        assert_eq!(parse("1 2 3"), None);
    }
}
