//! Building blocks for changing a disk record: new copies, new moves, and applying changes to a
//! record.
//!
//! These functions do not check whether the disk is frozen, so the repairs after a restore can use
//! them. Everything else that a controller changes on its own authority goes through
//! `decide::revise`.

use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Move, MoveId, Refusal,
};

use crate::cluster::Cluster;
use crate::store::{RegistryUpdate, ReportedFigures, Versioned};
use crate::{assess, clock};

/// The change that keeps `location`'s copy, whose newest writes are of the epoch `owned`.
pub(crate) fn keep(location: &CopyLocation, owned: Epoch, reason: KeepReason) -> Change {
    let replacement = new_copy_on(&location.host).copy;
    Change::Keep {
        location: location.clone(),
        owned,
        reason,
        replacement,
    }
}

pub(crate) const GIVE_UP_SECONDS: u64 = 600;

/// Ids come from the system's generator, since a repeat would confuse two copies.
fn random_id() -> u64 {
    let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
    high ^ low.rotate_left(32)
}

pub(crate) fn new_copy_on(host: &HostName) -> CopyLocation {
    CopyLocation {
        host: host.clone(),
        copy: CopyId(random_id()),
    }
}

/// An admitted move that ranks by its time of arrival. One to the standby's host uses that copy.
pub(crate) fn new_move(record: &DiskRecord, to: &HostName) -> Move {
    let standby = record
        .standby
        .as_ref()
        .map(|standby| &standby.location)
        .filter(|location| location.host == *to);
    Move {
        id: MoveId(random_id()),
        to: standby.cloned().unwrap_or_else(|| new_copy_on(to)),
        successor: CopyId(random_id()),
        admitted: true,
        held: false,
        may_fail_over: false,
        limit_bytes_per_second: None,
        give_up_seconds: GIVE_UP_SECONDS,
        evacuation: None,
        rank: jiff::Timestamp::now().as_millisecond().unsigned_abs(),
        started_at: clock::unix_seconds(),
    }
}

/// [`RegistryUpdate::change`], with what this controller has heard of the moves.
pub(crate) fn apply_to_record(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
    reason: Option<&str>,
) -> Result<(RegistryUpdate, DiskRecord), Refusal> {
    let heard = |id| ReportedFigures {
        move_stats: cluster
            .fleet
            .progress
            .get(&id)
            .map(|progress| progress.move_stats)
            .unwrap_or_default(),
        is_from_source: cluster
            .catalog
            .moves
            .get(&id)
            .and_then(|entry| cluster.under_way(entry))
            .is_none_or(|(record, _)| assess::is_move_reported(cluster, record)),
    };
    update.change(cluster.catalog, record, changes, reason, heard)
}
