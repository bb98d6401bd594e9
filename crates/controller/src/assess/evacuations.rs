//! What an evacuation has left to do. It is worked out from the disk records each time, and not
//! stored, so it includes disks that arrive after the evacuation began.

use std::collections::BTreeMap;

use tidewater_api::MoveState;
use tidewater_ownership::{DiskId, DiskRecord};

use crate::cluster::Cluster;
use crate::store::{EvacuationEntry, Versioned};

/// The disks and standbys that are still on an evacuation's hosts.
#[derive(Debug, Default)]
pub(crate) struct RemainingWork<'a> {
    /// The disks that are owned by one of the hosts, or are being moved to one.
    pub disks: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
    /// The disks that have a standby on one of the hosts.
    pub standbys: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
}

impl RemainingWork<'_> {
    /// Each record once, even if both the disk and its standby have to leave.
    pub(crate) fn records(&self) -> impl Iterator<Item = &Versioned<DiskRecord>> {
        let standbys = self
            .standbys
            .iter()
            .filter(|(id, _)| !self.disks.contains_key(id));
        self.disks.iter().chain(standbys).map(|(_, record)| *record)
    }
}

/// What is still on the hosts of `evacuation`.
pub(crate) fn remaining_work<'a>(
    cluster: &'a Cluster,
    evacuation: &EvacuationEntry,
) -> RemainingWork<'a> {
    let mut remaining = RemainingWork::default();
    for host in &evacuation.hosts {
        for record in cluster
            .catalog
            .on_host(host)
            .filter(|record| !record.deleted)
        {
            let is_coming = record
                .moving
                .as_ref()
                .is_some_and(|job| job.to.host == *host);
            if record.owner.host == *host || is_coming {
                remaining.disks.insert(record.id, record);
            }
            if record
                .standby_locations()
                .any(|location| location.host == *host)
            {
                remaining.standbys.insert(record.id, record);
            }
        }
    }
    remaining
}

/// Whether the evacuation's latest move of this disk was aborted. The evacuation takes that as an
/// operator's wish to leave the disk where it is.
pub(crate) fn is_spared(cluster: &Cluster, evacuation: &str, disk: DiskId) -> bool {
    let latest = cluster
        .catalog
        .index
        .evacuated
        .get(evacuation)
        .and_then(|all| all.get(&disk));
    let ending = latest.and_then(|(_, id)| cluster.catalog.moves.get(id)?.ending.as_ref());
    ending.is_some_and(|ending| ending.state == MoveState::Aborted)
}
