//! Faults of a node's storage: a slow or failing device, a full file system, and snapshots.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{Advice, FallocateFlags, fadvise, fallocate},
    io::Errno,
};
use tempfile::{NamedTempFile, TempPath};

use super::Node;
use crate::{
    device::DeviceFault,
    file_system::{FileSystem, LoopMount, PowerLoss},
};

/// What a node's device held at one instant. It lacks whatever was only in the page cache.
#[derive(Debug)]
pub struct DeviceSnapshot(TempPath);

impl Node {
    /// Starts a fault of the node's device, in place of any earlier one. It lasts until
    /// `repair_device` or a power cut. Needs `Builder::faulty_devices`.
    pub fn break_device(&self, fault: DeviceFault) -> Result<()> {
        self.loop_mount()?
            .device()?
            .set_fault(Some(fault))
            .map(drop)
    }

    /// Ends the device's fault, and returns how many operations it delayed or failed.
    pub fn repair_device(&self) -> Result<u64> {
        self.loop_mount()?.device()?.set_fault(None)
    }

    /// The kind of its own file system, if it has one.
    pub fn file_system(&self) -> Option<FileSystem> {
        self.mount.as_ref().map(|mount| mount.kind)
    }

    /// Every file under the node's data directory.
    pub fn data_files(&self) -> Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        list_files(&self.data_dir(), &mut files)?;
        Ok(files)
    }

    /// Evicts the clean pages of the node's data files, so that reading them reaches the device.
    /// The kernel also starts to write the dirty pages back.
    pub fn drop_caches(&self) -> Result<()> {
        for path in self.data_files()? {
            if let Some(file) = unless_removed(File::open(path))? {
                fadvise(file, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    /// Takes all the free space of the node's file system, as another program's file would.
    /// Calling it again takes what has been freed since. Needs `Builder::file_systems`.
    pub fn fill_file_system(&self) -> Result<()> {
        self.loop_mount()?;
        let filler = match File::options()
            .create(true)
            .append(true)
            .open(self.filler_path())
        {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
            opened => opened?,
        };
        let mut step_bytes = 1 << 30;
        while step_bytes >= 4096 {
            match fallocate(
                &filler,
                FallocateFlags::empty(),
                filler.metadata()?.len(),
                step_bytes,
            ) {
                Err(Errno::NOSPC) => step_bytes /= 2,
                result => result?,
            }
        }
        Ok(())
    }

    /// Gives back the space that `fill_file_system` took.
    pub fn free_file_system(&self) -> Result<()> {
        if let Some(filler) = unless_removed(File::options().write(true).open(self.filler_path()))?
        {
            // XFS would free the blocks of a removed file only some time later.
            filler.set_len(0)?;
            filler.sync_all()?;
        }
        Ok(())
    }

    /// Copies the node's device as it is now, as a storage array would, while the node runs.
    /// Needs `Builder::faulty_devices`.
    pub fn snapshot_device(&self) -> Result<DeviceSnapshot> {
        let snapshot = NamedTempFile::new_in(self.sandbox.path(""))?.into_temp_path();
        self.loop_mount()?.copy_device_to(&snapshot)?;
        Ok(DeviceSnapshot(snapshot))
    }

    /// Cuts the node's power, unless it is off, and puts a snapshot in place of its device.
    /// `start` then boots from the snapshot.
    pub fn roll_back_device(&self, snapshot: &DeviceSnapshot) -> Result<()> {
        self.cut_power(PowerLoss::Total)?;
        self.loop_mount()?.replace_device_with(&snapshot.0)
    }

    fn loop_mount(&self) -> Result<&LoopMount> {
        self.mount
            .as_ref()
            .context("faults of storage need `Builder::file_systems`")
    }

    fn filler_path(&self) -> PathBuf {
        self.directory.join("filler")
    }
}

fn list_files(directory: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in unless_removed(fs::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let Some(entry) = unless_removed(entry)? else {
            break;
        };
        match unless_removed(entry.file_type())? {
            Some(kind) if kind.is_dir() => list_files(&entry.path(), files)?,
            Some(kind) if kind.is_file() => files.push(entry.path()),
            _ => {}
        }
    }
    Ok(())
}

/// A running node removes files at any time, and that is no error.
fn unless_removed<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
