//! Stories that fail an owner straight after its guest's last request, and then promote its sync standby.
//!
//! Nothing may come between the request and the fault, or a standby that gets writes late would pass. But a
//! standby that stalls on a busy machine is rightly given up, in a new epoch, and is then not promoted. Only
//! such a story is played again.

use anyhow::{Result, bail};
use tidewater_rig::{Builder, Cluster, Disk, StandbyState};

use crate::harness::{run_scenario, three_hosts};

/// An owner that gives its standby up this many times in a row has no reason to.
const PLAYS_MAX: usize = 4;

/// The disks as they were shown once their standbys were in sync.
pub(crate) struct InSync<'a> {
    cluster: &'a Cluster,
    disks: Vec<Disk>,
}

#[derive(Debug, thiserror::Error)]
#[error("the standby was given up before its owner failed: {0:?}")]
struct GivenUp(Disk);

/// Plays `story` on the cluster of [`three_hosts`].
pub(crate) fn with_sync_standbys(story: impl Fn(&Cluster) -> Result<()>) -> Result<()> {
    run_with_sync_standbys(three_hosts, story)
}

/// Like [`run_scenario`], but begins again if [`InSync`] finds that a standby was given up.
pub(crate) fn run_with_sync_standbys(
    hosts: fn() -> Result<Builder>,
    story: impl Fn(&Cluster) -> Result<()>,
) -> Result<()> {
    for _ in 0..PLAYS_MAX {
        let mut given_up = None;
        run_scenario(hosts()?, |cluster| {
            let error = story(cluster).err();
            given_up = error.map(|it| it.downcast::<GivenUp>()).transpose()?;
            Ok(())
        })?;
        let Some(why) = given_up else { return Ok(()) };
        eprintln!("playing again, because {why}");
    }
    bail!("a sync standby was given up in each of {PLAYS_MAX} plays")
}

impl<'a> InSync<'a> {
    /// Waits for the standbys of `disks`. The guest's last requests come after this.
    pub(crate) fn reach(cluster: &'a Cluster, disks: &[&str]) -> Result<Self> {
        let reach = |disk: &&str| cluster.cli().wait_for_standby(disk, StandbyState::Current);
        let disks = disks.iter().map(reach).collect::<Result<_>>()?;
        Ok(Self { cluster, disks })
    }

    /// Promotes each standby.
    pub(crate) fn promote(&self) -> Result<()> {
        for disk in &self.disks {
            self.unless_given_up(self.cluster.cli().standby_promote(&disk.name))??;
        }
        Ok(())
    }

    /// Passes on the `answer` to a failover, unless a disk has stayed with its failed owner, in a new epoch.
    pub(crate) fn unless_given_up<T>(&self, answer: T) -> Result<T> {
        for before in &self.disks {
            let now = self.cluster.cli().disk(&before.name)?;
            if now.owner == before.owner && now.epoch > before.epoch {
                bail!(GivenUp(now));
            }
        }
        Ok(answer)
    }
}
