//! When a retired copy may be deleted without an operator's order: once it has expired, or to make room.
//!
//! Either needs a *sound owner*, because the copy may otherwise be the best that is left of its disk. A discard
//! is a compare-and-swap on a record that a roll call has settled in the registry's present generation. So a
//! leader that is outdated, or a registry that was restored, discards nothing. And the copy's own host spares
//! a copy that holds anything which the record does not know of.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Change, DiskId, DiskRecord, KeepReason, Retired};

use crate::cluster::Cluster;
use crate::config::Config;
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
        || record.overlooks(copy.copy, copy.epochs.won, copy.furthest)
    {
        return Fate::Stays;
    } else if retired.discard {
        return Fate::Goes;
    }
    // The copy remembers that it was kept, in case the registry has forgotten.
    if retired.kept.or(copy.kept).is_some()
        || standbys::may_hold_last_common_point(cluster, record, retired)
    {
        return Fate::Stays;
    }
    // An owner that a failover has overtaken may still be writing until it has heard of that.
    let has_stopped =
        copy.state == CopyState::Stale || retired.stopped_first || retired.owned.is_none();
    let is_read =
        copy.holds_instant == Some(true) || cluster.catalog.recovery_from(copy.copy).is_some();
    match has_stopped && !is_read && has_sound_owner(cluster, record) {
        true => Fate::MayGiveWay,
        false => Fate::MaySeed,
    }
}

/// Whether the disk's owner serves, is not in doubt, and has no known difference or damage.
fn has_sound_owner(cluster: &Cluster, record: &DiskRecord) -> bool {
    let status = cluster.host_status(&record.owner.host);
    let Some((status, owner)) =
        status.and_then(|it| Some((it, it.copies.get(&record.owner.copy)?)))
    else {
        return false;
    };
    let serves = status.is_up(cluster.now)
        && owner.state == CopyState::Serving
        && owner.epochs.won == record.epoch;
    let is_in_doubt = owner.is_in_doubt
        || !cluster.catalog.is_settled(record)
        || record.provisional.is_some()
        || record.rebuilding.is_some()
        || cluster.waiting(record).is_some();
    // A replica that differs is kept once it loses its role, and the owner may still be the wrong one.
    let differs = !record.differences.is_empty()
        || (record.kept_copies()).any(|(_, reason)| reason == KeepReason::Differs)
        || status.differing.iter().any(|it| it.disk == record.id);
    let is_damaged = owner.error.is_some()
        || (status.drives.iter()).any(|it| it.id == owner.drive && it.problem.is_some());
    serves && !is_in_doubt && !differs && !is_damaged
}

/// The updates that discard those retired copies of `disks` whose retention has ended.
pub(crate) fn expired_copies(
    cluster: &Cluster,
    config: &Config,
    disks: &[DiskId],
) -> Vec<RegistryUpdate> {
    let now = clock::unix_seconds();
    let is_expired = |retired: &&Retired| {
        let keep = match retired.is_abandoned() {
            true => config.keep_abandoned,
            false => config.keep_stale,
        };
        retired.is_expendable() && now.saturating_sub(retired.since) > keep.unsigned_abs().as_secs()
    };
    let records = cluster.catalog.records(disks);
    let discards = records.filter_map(|record| {
        // A move that is queued for that host will take the copy over.
        let destination = record.moving.as_ref().map(|job| &job.to.host);
        let mut expired = (record.retired.iter().filter(is_expired))
            .filter(|retired| !standbys::may_hold_last_common_point(cluster, record, retired));
        let unwanted = expired.find(|retired| Some(&retired.location.host) != destination)?;
        let copy = unwanted.location.copy;
        has_sound_owner(cluster, record)
            .then(|| disks::revise(cluster, record, &[Change::Discard { copy }]).ok())?
    });
    discards.collect()
}
