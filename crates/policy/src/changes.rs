//! Building blocks for changing a disk record: new copies, new moves, and applying changes to a
//! record.
//!
//! These functions do not check whether the record is settled. What a controller changes on its own
//! authority goes through `disks::revise`, which does.

use tidewater_cluster::store::{RegistryUpdate, ReportedFigures, Versioned};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{
    BackupId, Change, CopyId, CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Move, MoveId,
    Refusal,
};

use crate::facts::moves;

/// The change that keeps the copy at `location` until an operator discards it. `owned` is the epoch
/// of its newest writes. If the copy has a role, a new copy on the same host takes that role.
pub fn keep(location: &CopyLocation, owned: Epoch, reason: KeepReason) -> Change {
    Change::Keep {
        location: location.clone(),
        owned,
        reason,
        replacement: new_copy_id(),
    }
}

/// How long a move may be without contact between its two hosts before it fails, unless the
/// operator gives `--give-up`.
pub const GIVE_UP_SECONDS: u64 = 600;

/// A random id from the operating system's generator. A repeated id would confuse two copies, so a
/// seeded generator is not good enough.
pub fn random_id() -> u64 {
    let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
    high ^ low.rotate_left(32)
}

/// An id that no copy has had.
pub(crate) fn new_copy_id() -> CopyId {
    CopyId(random_id())
}

/// An id that no backup has had.
pub fn new_backup_id() -> BackupId {
    BackupId(random_id())
}

/// An id that no snapshot has had.
pub fn new_snapshot_id() -> tidewater_ownership::SnapshotId {
    tidewater_ownership::SnapshotId(random_id())
}

/// The location of a new copy on `host`.
pub fn new_copy_on(host: &HostName) -> CopyLocation {
    CopyLocation {
        host: host.clone(),
        copy: new_copy_id(),
    }
}

/// The destination of a move to `host`. It is the disk's standby if that is there, and otherwise a new
/// copy.
pub(crate) fn destination_on(record: &DiskRecord, host: &HostName) -> CopyLocation {
    let standby = record.standby.as_ref().map(|standby| &standby.location);
    (standby.filter(|location| location.host == *host).cloned())
        .unwrap_or_else(|| new_copy_on(host))
}

/// A new move that is already admitted, and is ranked by the time of its creation. A move to the
/// standby's host uses the standby as its destination, and so is a promotion.
pub fn new_move(record: &DiskRecord, to: &HostName) -> Move {
    Move {
        id: MoveId(random_id()),
        to: destination_on(record, to),
        successor: new_copy_id(),
        admitted: true,
        held: false,
        may_fail_over: false,
        has_left_standby: false,
        limit_bytes_per_second: None,
        give_up_seconds: GIVE_UP_SECONDS,
        evacuation: None,
        rank: jiff::Timestamp::now().as_millisecond().unsigned_abs(),
        started_at: clock::unix_seconds(),
        background: false,
        is_return: false,
        is_round_trip: false,
        may_go_elsewhere: false,
    }
}

/// The change that withdraws the disk's move, so that `job` can start. The caller must know that the move gives
/// way. A background move needs none, because `job` replaces it and may take over its copy.
pub fn make_way_for(record: &DiskRecord, job: &Move) -> Option<Change> {
    Some(Change::Withdraw {
        id: record.foreground_move()?.id,
        reason: format!("move {} took its place", job.id),
    })
}

/// Adds `changes` to `update`, and returns the record that they make. A move that they end is
/// stored with the statistics that this leader has received, and with `reason` if it is aborted.
pub fn apply_to_record(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
    reason: Option<&str>,
) -> Result<(RegistryUpdate, DiskRecord), Refusal> {
    let heard = |id| reported_figures(cluster, id);
    update.change(cluster.catalog, record, changes, reason, heard)
}

/// What this leader knows of the figures of a move that is ending.
pub(crate) fn reported_figures(cluster: &Cluster, id: MoveId) -> ReportedFigures {
    ReportedFigures {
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
            .is_none_or(|(record, _)| moves::is_move_reported(cluster, record)),
    }
}

/// An id for a new evacuation.
pub fn new_evacuation_id() -> String {
    format!("{:012x}", random_id() & 0xffff_ffff_ffff)
}
