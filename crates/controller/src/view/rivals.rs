//! Whether another copy took a disk from its recorded owner before the registry was restored.
//!
//! An owner reports the replicas that could have done so, and the record lists them as its
//! *rivals*. No epoch is given out until each has been ruled out, or an operator ends the wait. A
//! copy that turns out to have served beside the owner is kept.

use std::collections::BTreeSet;

use tidewater_api::OwnerWait;
use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{CopyLocation, DiskRecord, Epoch, HostName, Validity};

use super::Cluster;
use crate::fleet::UP_SECONDS;

/// An honest owner has at most a standby, its replacement and a move's destination, and as many
/// again that it has yet to forget. The bound keeps a dishonest one from inflating its record.
pub(crate) const POSSIBLE_OWNERS_MAX: usize = 16;

impl Cluster {
    /// The replicas that the owner reports as its rivals, and that cannot be ruled out yet.
    pub(crate) fn reported_possible_owners(&self, record: &DiskRecord) -> Vec<CopyLocation> {
        let reported = self
            .copy_report(&record.owner)
            .into_iter()
            .flat_map(|copy| &copy.possible_owners);
        reported
            .take(POSSIBLE_OWNERS_MAX)
            .filter(|rival| self.may_have_won(record, rival))
            .cloned()
            .collect()
    }

    /// Whether `rival` may have taken the disk from the recorded owner. If it has done so and still
    /// has the copy, its host's report changes the owner before that host counts as heard.
    pub(crate) fn may_have_won(&self, record: &DiskRecord, rival: &CopyLocation) -> bool {
        // An owner that cannot serve needs no holding back, and its disk must be free to delete.
        let owner_state = self.copy_report(&record.owner).map(|copy| copy.state);
        let is_owner_unusable = matches!(
            owner_state,
            Some(CopyState::Missing | CopyState::Quarantined | CopyState::Stale)
        );
        if is_owner_unusable || self.catalog.was_removed_since_restore(&rival.host) {
            return false;
        }
        let presence = self
            .post_restore_report(&rival.host)
            .filter(|_| !self.catalog.awaits(&rival.host));
        let Some(presence) = presence else {
            return true;
        };
        if presence
            .copies
            .get(&rival.copy)
            .is_some_and(|copy| copy.state != CopyState::Missing)
        {
            return false;
        }
        // The copy is gone. It may have won, passed the disk on to any host, and been deleted.
        let has_seen_later_owner = presence.copies.values().any(|copy| {
            copy.disk == record.id && copy.kept.is_none() && copy.durable.epoch > record.epoch
        });
        // A registry that started empty cannot tell which hosts have yet to report.
        let knows_hosts = record.rebuilt_in != Some(self.catalog.mark().generation);
        has_seen_later_owner || !knows_hosts || self.awaited_hosts().next().is_some()
    }

    /// What the owner waits for, if it needs an epoch and the restored registry gives out none.
    pub(crate) fn wait_after_restore(&self, record: &DiskRecord) -> Option<OwnerWait> {
        let owner = self.copy_report(&record.owner)?;
        let is_blocked = (owner.is_claiming || owner.waiting.is_some())
            && self.is_up(&record.owner.host)
            && !self.catalog.awaits(&record.owner.host)
            && record
                .resumed_from(self.catalog.mark().generation)
                .is_none();
        if !is_blocked {
            return None;
        }
        let named = record.copies().map(|(location, _)| &location.host);
        let possible_owners = record.possible_owners.iter().map(|rival| &rival.host);
        let hosts: BTreeSet<_> = named
            .filter(|host| self.catalog.awaits(host))
            .chain(possible_owners)
            .cloned()
            .collect();
        let reason = if hosts
            .iter()
            .any(|host| self.post_restore_report(host).is_none())
        {
            "the registry was restored, and the disk may have been taken over there before that"
        } else {
            "the registry was restored, and the disk may have been passed on from there to a host \
             that has not reported since"
        };
        (!hosts.is_empty()).then(|| OwnerWait {
            hosts: hosts.into_iter().collect(),
            reason: reason.to_owned(),
        })
    }

    /// Whether the reported copy acknowledges writes without depending on any other. Such a copy
    /// cannot have been succeeded by another in the ordinary way.
    pub(crate) fn serves_alone(copy: &CopyReport) -> bool {
        copy.state == CopyState::Serving && copy.possible_owners.is_empty()
    }

    /// The copies on `host` that act as owners, and that no record accounts for. The registry was
    /// then probably rolled back without anyone saying so. A host could also make this up, so it
    /// leads to nothing but an alert.
    pub(super) fn unknown_owners(&self, host: &HostName) -> impl Iterator<Item = &CopyReport> {
        let is_settled = !self.catalog.awaits(host) && self.seconds_listening() >= UP_SECONDS;
        let presence = self
            .presence(host)
            .filter(|_| is_settled && self.is_up(host));
        presence
            .into_iter()
            .flat_map(|presence| presence.copies.values())
            .filter(|copy| {
                let won = copy.epochs.won;
                if won == Epoch::UNINITIALIZED || copy.epochs.validity != Validity::Live {
                    return false;
                }
                match self.catalog.disks.get(&copy.disk) {
                    Some(record) => {
                        record.owner.copy != copy.copy
                            && record.role(copy.copy).is_none()
                            && won >= record.first_epoch_of_owner()
                    }
                    None => !self
                        .catalog
                        .tombstones
                        .get(&copy.disk)
                        .is_some_and(|end| end.covers(copy)),
                }
            })
    }
}
