//! The two ways in which a test takes a node back in time.
//!
//! Files that are put back have new inodes, which alone make an agent doubt them. A reverted device keeps its
//! inodes and their times, so only the positions of the disk's copies show that it is old.

use anyhow::{Context, Result};
use tidewater_rig::{Cluster, FileSystem, Node, SavedDevice, SavedState, have_root};

use crate::harness::{GIB, run_scenario, three_hosts, with_cluster};

/// What a node once had.
pub(crate) enum Past {
    Files(SavedState),
    Device(SavedDevice),
}

/// Plays `story` on hosts that have directories, and then on hosts that have devices.
pub(crate) fn with_each_past(story: impl Fn(&Cluster) -> Result<()>) -> Result<()> {
    with_cluster(&story).context("with files that are put back")?;
    if have_root() {
        let hosts = three_hosts()?.file_systems(FileSystem::Ext4, 4 * GIB);
        run_scenario(hosts, story).context("with a reverted device")?;
    }
    Ok(())
}

impl Past {
    /// The node must be paused or down.
    pub(crate) fn of(node: &Node) -> Result<Self> {
        match node.file_system() {
            Some(_) => node.save_device().map(Self::Device),
            None => node.save_state().map(Self::Files),
        }
    }

    /// Leaves the node down.
    pub(crate) fn restore(&self, node: &Node) -> Result<()> {
        match self {
            Self::Files(files) => node.roll_back(files),
            Self::Device(device) => node.roll_back_device(device),
        }
    }
}
