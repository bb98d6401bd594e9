//! The storage and the power supply that one or more nodes share.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::syncfs;

use crate::{
    file_system::{LoopMount, MountOptions, PowerLoss},
    network::Network,
    place::Place,
    process::Process,
};

/// The process of one node, if it has been started.
pub(super) type ProcessSlot = Arc<Mutex<Option<Process>>>;

/// A directory, and the nodes that keep their files in it.
///
/// If the directory is a file system of its own, a power cut or a reverted device affects all of
/// those nodes at once. Each of them still has its own place on the network.
#[derive(Debug)]
pub(crate) struct Machine {
    /// The name of the machine's first node, which is its agent if it has one.
    pub(super) name: String,
    pub(super) directory: PathBuf,
    pub(super) mount: Option<LoopMount>,
    /// A second file system, which holds only the images that the agent may import.
    pub(super) import_volume: Option<LoopMount>,
    state: Mutex<State>,
    network: Arc<Network>,
}

/// This is always locked before any node's process is.
#[derive(Debug, Default)]
pub(super) struct State {
    is_off: bool,
    nodes: Vec<Resident>,
}

/// What the machine must know of a node in order to cut and restore its power.
#[derive(Debug)]
pub(super) struct Resident {
    pub(super) place: Place,
    pub(super) process: ProcessSlot,
    pub(super) directories: [PathBuf; 2],
}

impl Machine {
    pub(crate) fn create(
        name: &str,
        directory: PathBuf,
        file_system: Option<MountOptions>,
        has_import_volume: bool,
        network: Arc<Network>,
    ) -> Result<Arc<Self>> {
        let mount_at = |mount_point: &Path| {
            fs::create_dir(mount_point).with_context(|| format!("is {name} named twice?"))?;
            let create = |options| LoopMount::create(options, mount_point);
            file_system.map(create).transpose()
        };
        let mount = mount_at(&directory)?;
        let import_volume = has_import_volume
            .then(|| {
                mount_at(&directory.with_added_extension("import"))?
                    .context("import volumes need `Builder::file_systems`")
            })
            .transpose()?;
        Ok(Arc::new(Self {
            name: name.into(),
            directory,
            mount,
            import_volume,
            state: Mutex::default(),
            network,
        }))
    }

    pub(super) fn add(&self, node: Resident) -> Result<()> {
        self.state.lock().nodes.push(node);
        self.create_directories()
    }

    /// Creates whichever of the nodes' directories are missing.
    pub(super) fn create_directories(&self) -> Result<()> {
        let state = self.power_on()?;
        let mut directories = state.nodes.iter().flat_map(|node| &node.directories);
        directories.try_for_each(fs::create_dir_all)?;
        self.sync()
    }

    /// The machine's own file system, and then its import volume.
    pub(super) fn mounts(&self) -> impl Iterator<Item = &LoopMount> {
        self.mount.iter().chain(&self.import_volume)
    }

    pub(super) fn cut_power(&self, loss: PowerLoss) -> Result<()> {
        self.mount
            .as_ref()
            .context("power cuts need `Builder::file_systems`")?;
        let mut state = self.state.lock();
        if state.is_off {
            return Ok(());
        }
        for node in &state.nodes {
            let mut process = node.process.lock();
            process.as_mut().map_or(Ok(()), Process::pause)?;
        }
        for node in &state.nodes {
            self.network.unplug(&node.place)?;
        }
        self.mounts().try_for_each(|mount| mount.shut_down(loss))?;
        for node in &state.nodes {
            *node.process.lock() = None;
        }
        state.is_off = true;
        self.mounts().try_for_each(LoopMount::erase_shared_memory)?;
        self.mounts().try_for_each(LoopMount::unmount)
    }

    /// Restores the power if it was cut. It cannot be cut again until the result is dropped.
    pub(super) fn power_on(&self) -> Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if state.is_off {
            self.mounts().try_for_each(LoopMount::mount)?;
            for node in &state.nodes {
                self.network.reboot(&node.place)?;
            }
            state.is_off = false;
        }
        Ok(state)
    }

    /// Syncs the machine's file systems, so that the next power cut cannot undo what the rig did to
    /// the files.
    pub(super) fn sync(&self) -> Result<()> {
        for mount in self.mounts() {
            let root = File::open(&mount.mount_point)?;
            // The first call also reports writes that failed under a fault that has since ended.
            syncfs(&root)
                .or_else(|_earlier| syncfs(&root))
                .context("cannot sync its files")?;
            // XFS does not flush its device if its log has nothing to write.
            mount.flush_write_cache();
        }
        Ok(())
    }
}
