//! What the leader remembers in order to hold roll calls: where each disk's copies are, and which
//! roll calls are open.

use imbl::{HashMap, OrdSet};
use tidewater_api::Waiting;
use tidewater_api::agent::{CopyReport, CopyState, DELETIONS_MAX, Deletion, RegistryMark};
use tidewater_ownership::{CopyLocation, DiskId, HostName};
use tidewater_registry::Revision;

use super::host_status::{HostStatus, Seconds};
use crate::shared::Table;
use crate::store::Catalog;

/// The soft state of all roll calls.
#[derive(Clone, Debug, Default)]
pub struct RollCalls {
    /// Every reported copy, by disk, whether or not a record names it.
    copies: Table<DiskId, Vec<CopyLocation>>,
    /// The disks with a reported copy that their records do not account for. Each gets a roll call.
    pub unaccounted: OrdSet<DiskId>,
    /// The latest state of the registry that any host has seen, since this was last checked.
    pub latest_seen: RegistryMark,
    /// The deletions that the registry has forgotten, each with a host that can prove it and its generation.
    pub deletions: HashMap<DiskId, (HostName, u64)>,
    pub open: HashMap<DiskId, OpenRollCall>,
}

/// A roll call that has not settled its disk yet, or whose disk still has no owner that can serve.
#[derive(Clone, Debug)]
pub struct OpenRollCall {
    pub question: RollCallSubject,
    /// Only the reports that were made after this time answer the question.
    pub since: Seconds,
    /// Whether every host that is concerned has answered, or is known to be down.
    pub is_complete: bool,
    /// What the operator is told that the disk waits for.
    pub waiting: Option<Waiting>,
    /// Whether the owner was found to have gone back to an unfinished copy, with no candidate left.
    pub is_owner_unfinished: bool,
}

/// What a roll call is about. When any of it changes, the roll call begins again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RollCallSubject {
    pub generation: u64,
    /// The revision that last wrote the disk's record.
    pub record: Revision,
    /// The `open_id` of the recorded owner, if that copy is in doubt.
    pub doubt: Option<u64>,
}

impl RollCalls {
    /// Returns where copies of `disk` have been reported.
    pub(crate) fn copies_of(&self, disk: DiskId) -> impl Iterator<Item = &CopyLocation> {
        self.copies.get(&disk).into_iter().flatten()
    }

    /// Takes in the copies that one report of `host` lists.
    pub fn add<'a>(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        copies: impl IntoIterator<Item = &'a CopyReport>,
    ) {
        for copy in copies {
            let location = CopyLocation {
                host: host.clone(),
                copy: copy.copy,
            };
            if !self.copies_of(copy.disk).any(|known| *known == location) {
                self.copies.entry(&copy.disk).push(location);
            }
            let is_accounted_for = catalog.disks.get(&copy.disk).is_some_and(|record| {
                record.role(copy.copy).is_some()
                    && copy.furthest.epoch <= record.epoch
                    && (copy.state != CopyState::Replica || copy.size_bytes <= record.size_bytes)
                    && !record.overlooks(copy.copy, copy.epochs.won, copy.furthest, copy.kept)
                    && (!matches!(copy.state, CopyState::Serving | CopyState::Replica)
                        || record.attachments.includes(&copy.attachments))
            });
            if !is_accounted_for
                && (copy.state != CopyState::Missing
                    || (has_failed_to_open(copy) && !catalog.disks.contains_key(&copy.disk)))
            {
                self.unaccounted.insert(copy.disk);
            }
        }
    }

    /// Takes in the deletions that one report of `host` lists.
    pub(super) fn add_deletions(&mut self, catalog: &Catalog, host: &HostName, all: &[Deletion]) {
        for &Deletion {
            disk,
            generation,
            proof,
        } in all.iter().take(DELETIONS_MAX)
        {
            let is_known = catalog.tombstones.contains_key(&disk)
                || catalog
                    .disks
                    .get(&disk)
                    .is_some_and(|record| record.deleted)
                || (self.deletions.get(&disk)).is_some_and(|(_, known)| *known >= generation);
            let registry = catalog.generation.as_ref().filter(|_| !is_known);
            if registry.is_some_and(|it| it.proof_of_deletion(disk, generation) == proof) {
                self.deletions.insert(disk, (host.clone(), generation));
            }
        }
    }

    /// Forgets the copies in an `earlier` report of `host` that are not among those which it has `now`.
    pub fn remove(&mut self, host: &HostName, earlier: &HostStatus, now: &[CopyReport]) {
        let kept =
            std::collections::HashSet::<_>::from_iter(now.iter().map(|it| (it.disk, it.copy)));
        let gone = (earlier.copies.values()).filter(|it| !kept.contains(&(it.disk, it.copy)));
        for copy in gone {
            if let Some(known) = self.copies.get_mut(&copy.disk) {
                known.retain(|at| at.host != *host || at.copy != copy.copy);
                if known.is_empty() {
                    self.copies.remove(&copy.disk);
                }
            }
        }
    }
}

/// Returns whether the copy exists, and its agent has failed to open it.
pub fn has_failed_to_open(copy: &CopyReport) -> bool {
    copy.cannot_open && copy.is_unreadable
}
