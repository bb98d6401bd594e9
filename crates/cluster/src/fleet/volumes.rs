//! What cinder-volume has reported of the volumes that it cannot bring into line with Cinder's records.

use std::collections::BTreeMap;

use tidewater_api::nova::CinderReport;
use tidewater_ownership::DiskName;

use super::Fleet;
use super::host_status::Seconds;
use crate::view::Cluster;

/// A report is believed for this long. Cinder polls its back ends each minute by default. It is a judgement.
pub const CINDER_UP_SECONDS: Seconds = 600.0;
/// The most back ends that are heard, and the most volumes of each.
const KEPT_MAX: usize = 100;

/// Each back end's latest report that had any problems, with the time of its arrival.
pub(super) type Reports = BTreeMap<String, (Seconds, Vec<(DiskName, String)>)>;

impl Fleet {
    pub fn absorb_cinder_report(&mut self, report: CinderReport) {
        let now = self.now();
        let reports = self.cloud.volumes.get_or_insert_default();
        reports.retain(|name, (at, _)| *name != report.backend && now - *at < CINDER_UP_SECONDS);
        if !report.problems.is_empty() && reports.len() < KEPT_MAX {
            let problems = report.problems.into_iter().take(KEPT_MAX).collect();
            reports.insert(report.backend, (now, problems));
        }
    }
}

impl<'a> Cluster<'a> {
    /// Whether any cinder-volume has reported to this leader.
    pub fn has_heard_cinder(&self) -> bool {
        self.fleet.cloud.volumes.is_some()
    }

    /// The disks that cinder-volume cannot mend, each with the reason.
    pub fn unmended_volumes(&self) -> impl Iterator<Item = &'a (DiskName, String)> {
        (self.fleet.cloud.volumes.iter().flat_map(BTreeMap::values))
            .filter(|(at, _)| self.now - *at < CINDER_UP_SECONDS)
            .flat_map(|(_, problems)| problems)
    }
}
