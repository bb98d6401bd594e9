//! Reports that are ahead of the catalog.
//!
//! Mostly the mirror is just a moment behind. But a doubt that still stands once the mirror has
//! caught up proves that the registry has gone backwards.

use tidewater_api::agent::{RegistryMark, Report};
use tidewater_ownership::{DiskId, Epoch, HostName};

use crate::store::Catalog;

#[derive(Debug)]
pub(crate) struct Doubt {
    pub host: HostName,
    pub seen: RegistryMark,
    won: Vec<(DiskId, Epoch)>,
}

impl Doubt {
    pub(crate) fn raised_by(catalog: &Catalog, host: &HostName, report: &Report) -> Option<Self> {
        // Only a copy that the record puts on this host is believed.
        let ahead = report.copies.iter().filter(|copy| {
            catalog.disks.get(&copy.disk).is_some_and(|record| {
                copy.memory.won > record.epoch
                    && record.keep_reason(copy.copy).is_none()
                    && record.copies().any(|(it, _)| it.copy == copy.copy && it.host == *host)
            })
        });
        let won = ahead.map(|copy| (copy.disk, copy.memory.won)).collect();
        Some(Self { host: host.clone(), seen: report.seen, won }).filter(|it| it.stands(catalog))
    }

    pub(crate) fn stands(&self, catalog: &Catalog) -> bool {
        let has_won_more = self.won.iter().any(|(disk, won)| {
            catalog.disks.get(disk).is_some_and(|record| *won > record.epoch && !record.deleted)
        });
        let generation = catalog.generation.as_ref();
        (has_won_more && !catalog.awaits(&self.host))
            || generation.is_some_and(|it| it.is_disproved_by(self.seen, catalog.revision))
    }
}
