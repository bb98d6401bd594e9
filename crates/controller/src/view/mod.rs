//! Hard and soft state side by side, and all that follows from the two. Nothing here does I/O.

mod alerts;
mod branches;
mod disks;
mod evacuations;
mod filters;
mod grants;
mod hosts;
mod kept;
mod moves;
mod news;
mod orders;
mod promotion;
mod removal;
mod revise;
mod rivals;
mod snapshot;
mod space;
mod standbys;
mod testimony;
mod verdicts;

pub(crate) use kept::keep;
pub(crate) use moves::LAST_REPORT_TIMEOUT;
pub(crate) use promotion::PromotionObstacle;
pub(crate) use revise::{GIVE_UP_SECONDS, new_copy_on, new_move};
pub(crate) use rivals::POSSIBLE_OWNERS_MAX;
pub(crate) use testimony::ReportTrust;
use tidewater_api::OwnerWait;
use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{CopyLocation, DiskName, DiskRecord, HostName, Position};
pub(crate) use verdicts::LostCasOutcome;

use crate::failure::{ApiError, ApiResult};
use crate::fleet::{Fleet, HostStatus, Seconds};
use crate::store::{Catalog, HostEntry, Versioned};

#[derive(Debug)]
pub(crate) struct Cluster {
    pub catalog: Catalog,
    /// Empty unless this controller leads.
    pub fleet: Fleet,
    pub leading: bool,
    /// Whether guests must use TLS, which the URIs that they are given have to say.
    pub uses_tls: bool,
}

impl Cluster {
    pub(crate) fn new(catalog: Catalog, leading: bool, uses_tls: bool) -> Self {
        Self {
            fleet: Fleet::new(&catalog),
            catalog,
            leading,
            uses_tls,
        }
    }

    pub(crate) fn record(&self, name: &DiskName) -> ApiResult<&Versioned<DiskRecord>> {
        self.catalog.named(name).ok_or_else(|| no_such_disk(name))
    }

    pub(crate) fn host_entry(&self, name: &HostName) -> ApiResult<&Versioned<HostEntry>> {
        self.catalog.hosts.get(name).ok_or_else(|| {
            ApiError::not_found(format!(
                "there is no host {name}. `tidewater host list` shows those whose agents have joined"
            ))
        })
    }

    pub(crate) fn presence(&self, host: &HostName) -> Option<&HostStatus> {
        self.fleet.hosts.get(host)
    }

    pub(crate) fn is_up(&self, host: &HostName) -> bool {
        self.presence(host)
            .is_some_and(|presence| presence.is_up(self.fleet.now()))
    }

    /// How long this leader has been listening. Until a host has had time to report, its silence
    /// means nothing.
    pub(crate) fn seconds_listening(&self) -> Seconds {
        self.fleet.now() - self.fleet.listening_since
    }

    pub(crate) fn is_known_down(&self, host: &HostName) -> bool {
        self.fleet.is_known_down(host)
    }

    /// The copy as its host last reported it, however long ago.
    pub(crate) fn copy_report(&self, location: &CopyLocation) -> Option<&CopyReport> {
        self.presence(&location.host)?.copies.get(&location.copy)
    }

    pub(crate) fn is_missing(&self, location: &CopyLocation) -> bool {
        self.copy_report(location)
            .is_some_and(|copy| copy.state == CopyState::Missing)
    }

    pub(crate) fn is_serving(&self, record: &DiskRecord) -> bool {
        let state = self.copy_report(&record.owner).map(|copy| copy.state);
        self.is_up(&record.owner.host) && state == Some(CopyState::Serving)
    }

    /// What the disk's owner is waiting for, unless that host has gone silent.
    pub(crate) fn owner_wait(&self, record: &DiskRecord) -> Option<OwnerWait> {
        self.reported_wait(record)
            .cloned()
            .or_else(|| self.wait_after_restore(record))
    }

    /// The wait that the owner's agent reports, and that only an order to that agent can end.
    pub(crate) fn reported_wait(&self, record: &DiskRecord) -> Option<&OwnerWait> {
        let wait = self.copy_report(&record.owner)?.waiting.as_ref();
        wait.filter(|_| self.is_up(&record.owner.host))
    }

    /// Whether the owner can't serve, and won't by just waiting a moment.
    pub(crate) fn is_owner_lost(&self, record: &DiskRecord) -> bool {
        let state = self.copy_report(&record.owner).map(|copy| copy.state);
        self.is_known_down(&record.owner.host)
            || matches!(state, Some(CopyState::Missing | CopyState::Quarantined))
    }

    pub(crate) fn allocated_bytes(&self, location: &CopyLocation) -> u64 {
        self.copy_report(location)
            .map_or(0, |copy| copy.allocated_bytes)
    }

    /// The highest position at which the copy has been seen, by this leader or an earlier one.
    pub(crate) fn high_water_mark(&self, location: &CopyLocation) -> Option<Position> {
        self.stored_high_water_mark(location)
            .max(self.fleet.high_water_marks.get(&location.copy).copied())
    }

    fn stored_high_water_mark(&self, location: &CopyLocation) -> Option<Position> {
        self.catalog
            .stored_high_water_marks
            .get(&location.host)?
            .0
            .get(&location.copy)
            .copied()
    }
}

pub(crate) fn no_such_disk(name: &DiskName) -> ApiError {
    ApiError::not_found(format!(
        "there is no disk {name}. `tidewater disk list` shows those there are"
    ))
}
