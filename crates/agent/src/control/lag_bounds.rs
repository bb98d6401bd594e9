//! Keeps the lag of this host's standbys for the next leader.
//!
//! Only an owner can measure its standby's lag. If the owner is lost and the leader then changes,
//! the new leader has no measurement. So each leader tells a standby's host the latest one, and
//! the host repeats it in every report, aged on its own monotonic clock. The bounds are kept only
//! in memory, because nothing can measure the time that passes while the agent is not running.

use std::collections::{BTreeMap, HashSet};
use std::time::Instant;

use tidewater_api::agent::{CopyReport, LagBound};
use tidewater_api::suspension;
use tidewater_ownership::CopyId;

/// The latest bound for each standby, with a moment at or before the one at which it held.
#[derive(Debug, Default)]
pub(crate) struct LagBounds(BTreeMap<CopyId, (LagBound, Instant)>);

impl LagBounds {
    /// Takes the bounds from the receipt for a report that was sent at `sent_at`. Counting from
    /// the report keeps each bound true, however long the receipt was delayed.
    pub(crate) fn remember(&mut self, bounds: BTreeMap<CopyId, LagBound>, sent_at: Instant) {
        self.0.extend(
            bounds
                .into_iter()
                .map(|(copy, bound)| (copy, (bound, sent_at))),
        );
    }

    /// Forgets the bounds of copies that have left this host.
    pub(crate) fn retain(&mut self, copies: &[CopyReport]) {
        if !self.0.is_empty() {
            let present: HashSet<_> = copies.iter().map(|report| report.copy).collect();
            self.0.retain(|copy, _| present.contains(copy));
        }
    }

    /// Returns the bounds, aged to `now`.
    pub(crate) fn at(&self, now: Instant) -> BTreeMap<CopyId, LagBound> {
        let aged = self.0.iter().map(|(copy, (bound, since))| {
            let seconds = bound.seconds + suspension::time_between(*since, now).as_secs_f64();
            (*copy, LagBound { seconds, ..*bound })
        });
        aged.collect()
    }
}
