//! Keeps a move's destination, or a standby's replacement, that has outlived the owner's data.
//!
//! Such a copy is normally expendable, because the owner has everything that it has. Once the
//! owner's copy is quarantined, missing or written off, it may hold the only instance of flushed
//! writes. It keeps its role for as long as the operator leaves it there, because the owner's data
//! may yet be put back, and is kept as soon as it has no role.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, KeepReason, Position};

use crate::changes::keep;
use crate::cluster::Cluster;
use crate::restore;

/// The move's destination and the standby's replacement, if they may hold writes that the lost
/// owner lacks. Positions are not compared, because a destination's image runs ahead of the
/// position that it reports.
pub(crate) fn newer_destinations<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a CopyLocation> {
    let standby = record.standby.as_ref().map(|standby| &standby.location);
    record.replicas().filter(move |replica| {
        Some(*replica) != standby
            && lost_owners_position(cluster, record).is_some()
            && cluster.copy_report(replica).is_none_or(|copy| {
                !is_gone(copy) && (has_received(copy) || !cluster.is_up(&replica.host))
            })
    })
}

/// The changes that keep each newer destination which has no role in `after`. That includes the
/// destination of a move that ended before the owner was known to be lost.
pub(crate) fn keep_newer_destinations(
    cluster: &Cluster,
    before: &DiskRecord,
    after: &DiskRecord,
) -> Vec<Change> {
    let Some(owners_position) = lost_owners_position(cluster, before) else {
        return Vec::new();
    };
    // After a restore, a host that is still awaited may turn out to have the true owner.
    let is_certain = restore::awaited_hosts(cluster).next().is_none();
    // A retired copy with a recovery point was a standby, which `restore` looks after.
    let is_newer = |copy: &CopyReport| {
        !is_gone(copy)
            && copy.point_taken_at.is_none()
            && has_received(copy)
            && (owners_position == Position::default()
                || copy.durable > owners_position
                || copy.ahead_of_owner.is_some())
    };
    let abandoned = before
        .retired
        .iter()
        .filter(|retired| is_certain && retired.owned.is_none() && retired.is_expendable())
        .map(|retired| &retired.location)
        .filter(|location| cluster.copy_report(location).is_some_and(is_newer));
    newer_destinations(cluster, before)
        .chain(abandoned)
        .filter(|location| {
            after.replicas().all(|replica| replica != *location)
                && after.keep_reason(location.copy).is_none()
        })
        .map(|location| keep(location, before.epoch, KeepReason::AheadOfOwner))
        .collect()
}

/// The position that is left to the owner, if it has lost writes that no sync standby can give
/// back. An owner whose host is merely down, or that cannot be opened for now, has lost nothing.
fn lost_owners_position(cluster: &Cluster, record: &DiskRecord) -> Option<Position> {
    if record.deleted || record.in_sync().is_some() {
        return None;
    }
    if record.is_written_off() {
        return Some(Position::default());
    }
    let owner = cluster.copy_report(&record.owner)?;
    (owner.state == CopyState::Quarantined || is_gone(owner)).then_some(owner.durable)
}

fn is_gone(copy: &CopyReport) -> bool {
    copy.state == CopyState::Missing && !copy.cannot_open
}

/// Whether the copy may have any of the disk's data. Nothing is known of one that cannot be opened.
fn has_received(copy: &CopyReport) -> bool {
    copy.durable > Position::default()
        || copy.bytes_received > 0
        || copy.allocated_bytes > 0
        || copy.cannot_open
}
