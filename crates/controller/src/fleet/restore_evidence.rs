//! Finds the reports that show that the registry has gone backwards.
//!
//! A report can contradict the catalog in two ways: its host has seen a later revision of the
//! registry, or one of its copies has won an epoch that the disk record does not give it. Usually
//! the catalog is just a moment behind. But if the contradiction remains after the catalog has
//! caught up, the registry was restored.

use tidewater_api::agent::{RegistryMark, Report};
use tidewater_ownership::{CopyId, DiskId, Epoch, HostName, Role};

use crate::store::Catalog;

/// What one host has reported that contradicts the catalog.
#[derive(Debug)]
pub(crate) struct RestoreEvidence {
    pub host: HostName,
    /// The latest generation and revision of the registry that the host has seen.
    pub seen: RegistryMark,
    /// The host's copies that have won an epoch which their records do not give them.
    wins: Vec<Win>,
}

/// A copy's report that it has won an epoch.
#[derive(Debug)]
struct Win {
    disk: DiskId,
    copy: CopyId,
    epoch: Epoch,
}

impl Win {
    /// Whether the disk record fails to account for this win. Only a copy that the record puts on
    /// `host` counts, so that a host cannot freeze the cluster by inventing a copy.
    fn contradicts(&self, catalog: &Catalog, host: &HostName) -> bool {
        let Some(record) = catalog.disks.get(&self.disk) else {
            return false;
        };
        let generation = catalog.mark().generation;
        let is_unrecorded =
            self.epoch > record.epoch || record.has_diverged(self.copy, self.epoch, generation);
        if !is_unrecorded {
            return false;
        }
        let part = record
            .copies()
            .find(|(location, _)| location.copy == self.copy && location.host == *host);
        match part {
            Some((_, Role::Discarded)) => {
                record.discards_unknown_winner(self.copy, self.epoch, generation)
            }
            Some(_) => !record.deleted && record.keep_reason(self.copy).is_none(),
            None => false,
        }
    }
}

impl RestoreEvidence {
    /// The evidence in `report`, if the report contradicts the catalog.
    pub(crate) fn raised_by(catalog: &Catalog, host: &HostName, report: &Report) -> Option<Self> {
        let wins = report.copies.iter();
        let wins = wins.map(|copy| Win {
            disk: copy.disk,
            copy: copy.copy,
            epoch: copy.epochs.won,
        });
        let wins = wins.filter(|win| win.contradicts(catalog, host)).collect();
        Some(Self {
            host: host.clone(),
            seen: report.seen,
            wins,
        })
        .filter(|evidence| evidence.still_holds(catalog))
    }

    /// Whether the evidence contradicts `catalog`. A win does not count while its host is awaited,
    /// because the records are then being repaired anyway.
    pub(crate) fn still_holds(&self, catalog: &Catalog) -> bool {
        let has_won_more = self
            .wins
            .iter()
            .any(|win| win.contradicts(catalog, &self.host));
        let generation = catalog.generation.as_ref();
        (has_won_more && !catalog.awaits(&self.host))
            || generation
                .is_some_and(|generation| generation.is_disproved_by(self.seen, catalog.revision))
    }
}
