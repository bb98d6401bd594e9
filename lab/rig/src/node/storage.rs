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

/// What a machine's devices held at one instant.
#[derive(Debug)]
pub struct SavedDevice(Vec<TempPath>);

/// What an agent's import volume held at one instant.
#[derive(Debug)]
pub struct SavedImportVolume(TempPath);

impl Node {
    /// Starts a fault of the node's device, in place of any earlier one. It lasts until
    /// `repair_device` or a power cut. Needs `Builder::faulty_devices`.
    pub fn break_device(&self, fault: DeviceFault) -> Result<()> {
        self.loop_mount()?
            .device()?
            .set_fault(Some(fault))
            .map(drop)
    }

    /// Whether `break_device` can be used.
    pub fn has_faulty_device(&self) -> bool {
        self.loop_mount().and_then(LoopMount::device).is_ok()
    }

    /// Ends the device's fault, and returns how many operations it delayed or failed.
    pub fn repair_device(&self) -> Result<u64> {
        self.loop_mount()?.device()?.set_fault(None)
    }

    /// Starts a fault of the device under the agent's import volume, or with `None` ends it. Needs
    /// `Builder::faulty_devices`.
    pub fn set_import_volume_fault(&self, fault: Option<DeviceFault>) -> Result<()> {
        self.import_volume()?.device()?.set_fault(fault).map(drop)
    }

    /// Whether that fault has delayed or failed an operation.
    pub fn has_import_volume_fault_hit(&self) -> Result<bool> {
        Ok(self.import_volume()?.device()?.operations_hit() > 0)
    }

    /// The kind of its own file system, if it has one.
    pub fn file_system(&self) -> Option<FileSystem> {
        self.machine.mount.as_ref().map(|mount| mount.kind)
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

    /// Copies the machine's devices as they are now, as a storage array would, while its nodes run.
    ///
    /// On an agent's machine with `Builder::faulty_devices`, the copy lacks whatever was only in the
    /// page cache. Any other file system is frozen for the copy, which syncs it first.
    pub fn save_device(&self) -> Result<SavedDevice> {
        self.loop_mount()?;
        let frozen: Result<Vec<_>> = self.machine.mounts().map(LoopMount::freeze).collect();
        let _frozen = frozen?;
        let copies = self.machine.mounts().map(|mount| self.copy_device(mount));
        Ok(SavedDevice(copies.collect::<Result<_>>()?))
    }

    /// Cuts the machine's power, unless it is off, and puts a snapshot in place of its devices.
    /// Every node of the machine goes back in time, and `start` then boots from the snapshot.
    pub fn roll_back_device(&self, saved_state: &SavedDevice) -> Result<()> {
        self.cut_power(PowerLoss::Total)?;
        let mut pairs = self.machine.mounts().zip(&saved_state.0);
        pairs.try_for_each(|(mount, copy)| mount.replace_device_with(copy))
    }

    /// Cuts the machine's power, and gives it new, empty devices. It starts no process.
    pub fn erase_device(&self) -> Result<()> {
        self.cut_power(PowerLoss::Total)?;
        self.machine.mounts().try_for_each(LoopMount::erase)?;
        self.machine.create_directories()
    }

    /// Copies only the agent's import volume. Needs `Builder::import_volumes`.
    pub fn save_import_volume(&self) -> Result<SavedImportVolume> {
        let volume = self.import_volume()?;
        let _frozen = volume.freeze()?;
        self.copy_device(volume).map(SavedImportVolume)
    }

    /// Kills the agent unless it has been stopped, and mounts a snapshot in place of its import
    /// volume. The file system that holds its data stays mounted, and keeps everything.
    pub fn roll_back_import_volume(&self, saved_state: &SavedImportVolume) -> Result<()> {
        let volume = self.import_volume()?;
        self.kill();
        let _powered = self.machine.power_on()?;
        volume.shut_down(PowerLoss::Total)?;
        volume.unmount()?;
        volume.replace_device_with(&saved_state.0)?;
        volume.mount()
    }

    /// Shuts down the file system of the agent's import volume, as the kernel does when a device dies.
    /// Every operation on it then fails, until the next power cut.
    pub fn fail_import_volume(&self) -> Result<()> {
        self.import_volume()?.shut_down(PowerLoss::Total)
    }

    fn copy_device(&self, mount: &LoopMount) -> Result<TempPath> {
        let copy = NamedTempFile::new_in(self.sandbox.path(""))?.into_temp_path();
        mount.copy_device_to(&copy)?;
        Ok(copy)
    }

    fn import_volume(&self) -> Result<&LoopMount> {
        let volume = self.machine.import_volume.as_ref();
        volume.context("this needs `Builder::import_volumes`")
    }

    fn loop_mount(&self) -> Result<&LoopMount> {
        self.machine
            .mount
            .as_ref()
            .context("faults of storage need `Builder::file_systems`")
    }

    fn filler_path(&self) -> PathBuf {
        self.machine.directory.join("filler")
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
