//! Ends an evacuation, a return or the move of a VM.

use tidewater_api::EvacuationState;
use tidewater_version::Version;

use crate::cluster::Cluster;
use crate::intents;
use crate::store::EvacuationEntry;

/// `entry` as it is once it has ended in `state`. That fixes the figures which follow from where its disks are.
pub(crate) fn ended(
    cluster: &Cluster,
    entry: &EvacuationEntry,
    state: EvacuationState,
) -> EvacuationEntry {
    let may_store = cluster.catalog.cluster_version() >= Version::SEEDED_BYTES;
    EvacuationEntry {
        state,
        ended_at: Some(intents::end_time(cluster, entry)),
        bytes_seeded: intents::bytes_seeded(cluster, entry).filter(|_| may_store),
        ..entry.clone()
    }
}
