//! The interface through which the benchmark drives a contender's evacuation.

use std::path::PathBuf;

use anyhow::Result;
use tidewater_rig::{Place, Sandbox, Usage};

use crate::{guest::Attachment, report::Figures};

/// Hosts with a workload's disks on them, ready to be evacuated. A disk is identified by its
/// position in the workload's plan.
pub(super) trait Mover {
    fn sandbox(&self) -> &Sandbox;

    fn attachment(&self, disk: usize) -> Result<Attachment>;

    /// Whether guests carry on after a handoff. If not, they are refused, and the source's image
    /// stays as it was at switchover.
    fn guests_follow(&self) -> bool;

    /// Copies every disk once ahead of the order, and returns whether this contender can do that.
    fn copy_ahead(&mut self, _timeout_seconds: f64) -> Result<bool> {
        Ok(false)
    }

    /// How long the contender says that the evacuation would take if it were ordered now.
    fn estimated_seconds(&self) -> Result<f64> {
        Ok(f64::NAN)
    }

    fn order(&mut self) -> Result<()>;

    /// Waits a moment, and names the disks that are handed over and durable. It may name those
    /// that stay as well.
    fn poll(&mut self) -> Result<Vec<usize>>;

    /// Follows the last poll.
    fn stop_sampling(&mut self) -> Result<()> {
        Ok(())
    }

    /// Whether nothing else keeps the sources in use, once their disks have been handed over.
    fn is_finished(&self) -> bool {
        true
    }

    /// The image of a protected disk's standby, once it has every write. It is `None` for a contender
    /// that keeps no standbys.
    fn standby_image(&self, _disk: usize) -> Result<Option<PathBuf>> {
        Ok(None)
    }

    /// Each host's link, and what each of its running processes has used.
    fn hosts(&self) -> Result<Vec<(Place, Vec<Usage>)>>;

    /// A disk's image on its source, and on its owner.
    fn images(&self, disk: usize) -> Result<(PathBuf, PathBuf)>;

    /// Adds what only this contender can tell.
    fn own_figures(&self, _figures: &mut Figures) -> Result<()> {
        Ok(())
    }
}
