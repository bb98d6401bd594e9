//! The leader's soft state about disks and standbys that should move, and cannot.

use std::collections::{BTreeMap, HashMap};

use tidewater_ownership::{CopyLocation, DiskId, HostName};

use super::host_status::Seconds;

/// How long a host that a replacement has failed to reach is avoided. The value is a judgement, and is the
/// default time after which a move gives up.
const AVOIDED_SECONDS: Seconds = 600.0;

/// What has kept disks from advancing, as of the last round of planning.
#[derive(Clone, Debug, Default)]
pub struct Obstacles {
    /// Why each disk or its standby cannot move, and since when it has had some obstacle in every round.
    pub blocked: HashMap<DiskId, (String, Seconds)>,
    /// Why each disk's queued promotion has not been admitted, if the comparison with its standby has failed.
    pub failed_comparisons: HashMap<DiskId, String>,
    /// The orders that make no progress.
    pub stalls: Stalls,
    /// Each disk's replacement, if it is out of service, and since when.
    failing: HashMap<DiskId, (CopyLocation, Seconds)>,
    /// The hosts on which each disk's replacements were given up while they were failing, and when.
    unreached: HashMap<DiskId, HashMap<HostName, Seconds>>,
}

impl Obstacles {
    /// Takes in the findings of a round: the `blocked` disks with their reasons, and every replacement with
    /// whether it is out of service.
    pub fn note(
        &mut self,
        now: Seconds,
        blocked: HashMap<DiskId, String>,
        replacements: Vec<(DiskId, CopyLocation, bool)>,
    ) {
        let former = std::mem::take(&mut self.blocked);
        for (disk, reason) in blocked {
            let since = former.get(&disk).map_or(now, |(_, since)| *since);
            self.blocked.insert(disk, (reason, since));
        }
        let mut former = std::mem::take(&mut self.failing);
        for (disk, location, is_failing) in replacements {
            let since = match former.remove(&disk) {
                Some((old, since)) if old == location => since,
                Some((old, _)) => {
                    (self.unreached.entry(disk).or_default()).insert(old.host, now);
                    now
                }
                None => now,
            };
            if is_failing {
                self.failing.insert(disk, (location, since));
            }
        }
        self.unreached.retain(|_, hosts| {
            hosts.retain(|_, at| now - *at < AVOIDED_SECONDS);
            !hosts.is_empty()
        });
    }

    /// How long `replacement`, which is a copy of `disk`, has been out of service.
    pub fn seconds_failing(
        &self,
        disk: DiskId,
        replacement: &CopyLocation,
        now: Seconds,
    ) -> Seconds {
        let known = self.failing.get(&disk).filter(|(at, _)| at == replacement);
        known.map_or(0.0, |(_, since)| now - since)
    }

    /// The hosts that the disk's earlier replacements have lately failed to reach.
    pub fn unreached(&self, disk: DiskId) -> impl Iterator<Item = &HostName> {
        self.unreached
            .get(&disk)
            .into_iter()
            .flat_map(HashMap::keys)
    }
}

/// What the last look has found.
#[derive(Clone, Debug, Default)]
pub struct Stalls {
    /// One message for each order that has stalled.
    pub messages: BTreeMap<String, String>,
    /// Whether no intent has stood still ever since this leader's first look.
    pub is_complete: bool,
}
