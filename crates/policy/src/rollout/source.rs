//! Lets a long look at a rollout take many short views of the cluster.

use std::sync::Arc;

use tidewater_cluster::reading::{ITEMS_PER_HOLD, Reader};
use tidewater_cluster::store::rollouts::Stored;
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::HostName;

/// Where a rollout is found, by a reader that takes the lock more than once.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    Id(&'a str),
    /// The rollout of a dry run.
    Proposed(Stored<'a>),
}

impl Source<'_> {
    pub fn read<T>(
        self,
        reader: &impl Reader,
        look: impl FnOnce(&Cluster, Stored) -> T,
    ) -> ApiResult<T> {
        reader.read(|cluster| match self {
            Self::Id(id) => Ok(look(cluster, cluster.catalog.rollouts.get(id)?)),
            Self::Proposed(rollout) => Ok(look(cluster, rollout)),
        })
    }

    /// Calls `look` for each of the rollout's hosts, as [`Reader::read_in_slices`] would.
    pub(super) fn read_each_host(
        self,
        reader: &impl Reader,
        mut look: impl FnMut(&Cluster, Stored, &HostName),
    ) -> ApiResult<()> {
        let roster = self.read(reader, |_, rollout| Arc::clone(&rollout.parts.roster))?;
        Vec::from_iter(roster.iter())
            .chunks(ITEMS_PER_HOLD)
            .try_for_each(|hosts| {
                self.read(reader, |cluster, rollout| {
                    hosts.iter().for_each(|host| look(cluster, rollout, host))
                })
            })
    }
}
