//! When a retired copy may be deleted without an operator's order: once it has expired, or to make room.
//!
//! Either needs a *sound owner*, because the copy may otherwise be the best that is left of its disk. A discard
//! is a compare-and-swap on a record that a roll call has settled in the registry's present generation. So a
//! leader that is outdated, or a registry that was restored, discards nothing. And the copy's own host spares
//! a copy that holds anything which the record does not know of.

use std::collections::BTreeSet;

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Change, DiskId, DiskRecord, KeepReason, Retired};

use crate::changes::keep;
use crate::cluster::Cluster;
use crate::disks::Flaw;
use crate::store::RegistryUpdate;
use crate::{clock, disks, standbys};

/// What can become of a retired copy's space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// It is of no use to anything else.
    Stays,
    /// Only a new copy of the same disk may take it over.
    MaySeed,
    /// The copy is discarded if its space is needed.
    MayGiveWay,
    /// The copy has been discarded.
    Goes,
}

/// The fate of `retired`, which its host has reported as `copy`.
pub(super) fn fate(
    cluster: &Cluster,
    record: &DiskRecord,
    retired: &Retired,
    copy: &CopyReport,
) -> Fate {
    if copy.imported_path.is_some()
        || retired.is_awaited
        || record.overlooks(copy.copy, copy.epochs.won, copy.furthest, copy.kept)
    {
        return Fate::Stays;
    } else if retired.discard {
        return Fate::Goes;
    }
    if retired.kept.is_some()
        || disks::owner_flaw_beside(cluster, record, copy.copy).is_some()
        || standbys::may_hold_last_common_point(cluster, record, retired)
    {
        return Fate::Stays;
    }
    // An owner that a failover has overtaken may still be writing until it has heard of that.
    let has_stopped =
        copy.state == CopyState::Stale || retired.stopped_first || retired.owned.is_none();
    let is_read =
        copy.holds_instant == Some(true) || cluster.catalog.recovery_from(copy.copy).is_some();
    match has_stopped && !is_read && cluster.is_serving(record) {
        true => Fate::MayGiveWay,
        false => Fate::MaySeed,
    }
}

/// How long a retired copy is kept.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Retention {
    /// For what a move that was given up has left at its destination.
    pub abandoned: jiff::SignedDuration,
    /// For any other copy.
    pub stale: jiff::SignedDuration,
}

/// The updates that discard those retired copies of `disks` whose retention has ended, or keep them for an
/// operator if their owner has never compared them. The disks whose updates
/// are held back stay in the set, to be looked at again.
pub(crate) fn expired_copies(
    cluster: &Cluster,
    retention: Retention,
    disks: &mut BTreeSet<DiskId>,
) -> Vec<RegistryUpdate> {
    let now = clock::unix_seconds();
    let is_expired = |retired: &&Retired| {
        let keep = match retired.is_abandoned() {
            true => retention.abandoned,
            false => retention.stale,
        };
        retired.is_expendable() && now.saturating_sub(retired.since) > keep.unsigned_abs().as_secs()
    };
    let due = std::mem::take(disks);
    let records = cluster.catalog.records(&due);
    let discards = records.filter_map(|record| {
        // A move that is queued for that host will take the copy over.
        let destination = record.moving.as_ref().map(|job| &job.to.host);
        let flaw = |it: &Retired| disks::owner_flaw_beside(cluster, record, it.location.copy);
        let mut expired = (record.retired.iter().filter(is_expired))
            .filter(|it| matches!(flaw(it), None | Some(Flaw::Uncompared)))
            .filter(|retired| !standbys::may_hold_last_common_point(cluster, record, retired));
        let unwanted = expired.find(|retired| Some(&retired.location.host) != destination)?;
        let at = &unwanted.location;
        let change = match flaw(unwanted) {
            // A retired copy cannot be compared any more, so this flaw would never end.
            Some(_) => keep(at, record.epoch, KeepReason::AheadOfOwner),
            None => Change::Discard { copy: at.copy },
        };
        let update = disks::revise(cluster, record, &[change]).ok()?;
        disks.extend(update.why_held_back().map(|_| record.id));
        Some(update)
    });
    discards.collect()
}
