//! Reports that contradict the catalog.
//!
//! Mostly the mirror is just a moment behind. But a doubt that still stands once the mirror has
//! caught up proves that the registry has gone backwards.

use tidewater_api::agent::{RegistryMark, Report};
use tidewater_ownership::{CopyId, DiskId, Epoch, HostName, Role};

use crate::store::Catalog;

#[derive(Debug)]
pub(crate) struct RestoreEvidence {
    pub host: HostName,
    pub seen: RegistryMark,
    /// The host's copies that have won an epoch which their records do not give them.
    wins: Vec<Win>,
}

#[derive(Debug)]
struct Win {
    disk: DiskId,
    copy: CopyId,
    epoch: Epoch,
}

impl Win {
    /// Only a copy that the record puts on `host` is believed.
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
