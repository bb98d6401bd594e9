//! When a retired copy may be deleted without an operator's order: once it has expired, or to make room.
//!
//! Either needs a *sound owner*, because the copy may otherwise be the best that is left of its disk. A discard
//! is a compare-and-swap on a record that a roll call has settled in the registry's present generation. So a
//! leader that is outdated, or a registry that was restored, discards nothing. And the copy's own host spares
//! a copy that holds anything which the record does not know of.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_cluster::{Cluster, owner_flaw_beside};
use tidewater_ownership::{DiskRecord, Retired};

use crate::facts::snapshots::may_hold_last_instant;

/// What can become of a retired copy's space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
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
pub(crate) fn fate(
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
        || owner_flaw_beside(cluster, record, copy.copy).is_some()
        || may_hold_last_instant(cluster, record, retired)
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
