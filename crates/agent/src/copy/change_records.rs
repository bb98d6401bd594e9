//! Which backlogs an owner keeps, and which of them passes to a replica that takes over a retired copy's image.
//!
//! The backlog of a retired copy is a *change record*. Losing one costs only a comparison in full, and keeping one costs a
//! guest the tracking of its writes. So it lasts for a limited time, unless those writes are tracked anyway.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use tidewater_mirror::OtherCopies;
use tidewater_ownership::{CopyId, DiskRecord, HostName, Move};
use tidewater_volume::Tracker;

use crate::context::Context;

/// Returns the peers whose backlogs an owner must keep, and how long it takes until the first of those expires.
pub(super) fn backlogs_to_keep(
    context: &Context,
    record: &DiskRecord,
) -> (Vec<CopyId>, Option<Duration>) {
    let mut kept = Vec::from_iter(record.replica_locations().map(|replica| replica.copy));
    kept.extend(record.tracked_backups().map(|backup| backup.id.as_peer()));
    let is_tracked_anyway = record.standby.is_some() || record.tracked_backups().next().is_some();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut expires_in = None;
    for copy in record
        .tracked_retired_copies()
        .filter(|_| keeps_records(context))
    {
        let since = record.retired_copy(copy).map_or(0, |it| it.since);
        let age = now.saturating_sub(Duration::from_secs(since));
        let left = context.config.record_changes_for.checked_sub(age);
        kept.extend((is_tracked_anyway || left.is_some()).then_some(copy));
        expires_in = expires_in.into_iter().chain(left).min();
    }
    (kept, expires_in)
}

/// Returns the copies that the handoff of `job` tells the new owner about.
pub(super) fn other_copies(context: &Context, record: &DiskRecord, job: &Move) -> OtherCopies {
    let others = OtherCopies::of(record, job);
    match keeps_records(context) {
        true => others.with_retired(record, job),
        false => others,
    }
}

pub(crate) fn keeps_records(context: &Context) -> bool {
    !context.config.record_changes_for.is_zero()
}

/// The latest retired copy with a change record on each host. The disk's record may drop it in the very step that adds its heir.
#[derive(Debug, Default)]
pub(super) struct Departed(BTreeMap<HostName, CopyId>);

impl Departed {
    /// Returns each retired copy whose change record is to become the backlog of a new replica, with that replica.
    pub(super) fn heirs(
        &mut self,
        record: &DiskRecord,
        tracker: Option<&Tracker>,
    ) -> Vec<(CopyId, CopyId)> {
        let retired = record.retired.iter().filter(|it| it.is_tracked);
        (self.0).extend(retired.map(|it| (it.location.host.clone(), it.location.copy)));
        let has_backlog = |copy| tracker.is_some_and(|it| it.peer_tracker(copy).is_some());
        self.0.retain(|_, copy| has_backlog(*copy));
        let new = record
            .replica_locations()
            .filter(|it| !has_backlog(it.copy));
        let pairs = new.filter_map(|heir| Some((*self.0.get(&heir.host)?, heir.copy)));
        // A standby that guests still wait for keeps its stream.
        pairs.filter(|(old, _)| !record.is_awaited(*old)).collect()
    }
}
