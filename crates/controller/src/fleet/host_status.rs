//! One host's latest report.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;

use tidewater_api::agent::{CopyReport, CopyState, MoveReport, Report, StandbyReport};
use tidewater_ownership::{AttachmentNumber, CopyId, DiskName, HostName, MoveId};

/// On the leader's monotonic clock, since it took office.
pub(crate) type Seconds = f64;

/// A host is up for this long after a report.
pub(crate) const UP_SECONDS: Seconds = 5.0;
/// A report that is older proves nothing about the present.
pub(crate) const FRESH_SECONDS: Seconds = 3.0;

#[derive(Debug)]
pub(crate) struct HostStatus {
    pub received: Seconds,
    /// The report was measured no earlier than this, however long it was delayed.
    pub measured: Option<Seconds>,
    incarnation: u64,
    number: u64,
    former_incarnation: Option<u64>,
    pub certificate_expires_at: Option<u64>,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub guests: BTreeMap<DiskName, u32>,
    pub forwarders: BTreeMap<DiskName, Vec<HostName>>,
    pub sockets: BTreeMap<DiskName, Result<PathBuf, String>>,
    pub attachments: BTreeMap<DiskName, AttachmentNumber>,
    pub forwarded_bytes_per_second: u64,
    pub forwarding_demand: BTreeMap<HostName, u64>,
    pub copies: HashMap<CopyId, CopyReport>,
    /// The copies that may deserve an alert.
    pub troubled: Vec<CopyId>,
    pub moves: HashMap<MoveId, MoveReport>,
    pub standbys: HashMap<CopyId, StandbyReport>,
}

impl HostStatus {
    pub(super) fn new(
        report: Report,
        received: Seconds,
        measured: Option<Seconds>,
        previous: Option<Self>,
    ) -> Self {
        let former_incarnation = previous.as_ref().and_then(|previous| {
            let restarted = previous.incarnation != report.incarnation;
            if restarted {
                Some(previous.incarnation)
            } else {
                previous.former_incarnation
            }
        });
        let base = previous.filter(|_| report.changed_since.is_some());
        let mut copies = base.map(|base| base.copies).unwrap_or_default();
        copies.extend(report.copies.into_iter().map(|copy| (copy.copy, copy)));
        let troubled = copies.values().filter(|copy| {
            copy.error.is_some()
                || copy.waiting.is_some()
                || copy.ahead_of_owner.is_some()
                || copy.is_claiming
                || matches!(copy.state, CopyState::Quarantined | CopyState::Missing)
        });
        Self {
            received,
            measured,
            incarnation: report.incarnation,
            number: report.number,
            former_incarnation,
            certificate_expires_at: report.certificate_expires_at,
            capacity_bytes: report.capacity_bytes,
            free_bytes: report.free_bytes,
            guests: report.guests,
            forwarders: report.forwarders,
            sockets: report.sockets,
            attachments: report.attachments,
            forwarded_bytes_per_second: report.forwarded_bytes_per_second,
            forwarding_demand: report.forwarding_demand,
            troubled: troubled.map(|copy| copy.copy).collect(),
            copies,
            moves: report
                .moves
                .into_iter()
                .map(|report| (report.id, report))
                .collect(),
            standbys: report
                .standbys
                .into_iter()
                .map(|standby| (standby.copy, standby))
                .collect(),
        }
    }

    /// Whether `report` says what has changed since this one, and so needs this for the rest.
    pub(crate) fn is_base_of(&self, report: &Report) -> bool {
        (report.incarnation, report.changed_since) == (self.incarnation, Some(self.number))
            && report
                .copies
                .iter()
                .all(|copy| self.copies.contains_key(&copy.copy))
    }

    /// Whether `report` was sent before this one. Incarnations have no order, so one that was
    /// replaced counts again only on proof that it has outlived its replacement's last report.
    pub(super) fn overtook(&self, report: &Report, measured: Option<Seconds>) -> bool {
        if report.incarnation == self.incarnation {
            return report.number <= self.number;
        }
        self.former_incarnation == Some(report.incarnation)
            && measured.is_none_or(|measured| measured <= self.received)
    }

    pub(crate) fn is_up(&self, now: Seconds) -> bool {
        now - self.received < UP_SECONDS
    }

    pub(crate) fn is_fresh(&self, now: Seconds) -> bool {
        self.measured_since(now - FRESH_SECONDS)
    }

    pub(crate) fn measured_since(&self, moment: Seconds) -> bool {
        self.measured.is_some_and(|measured| measured >= moment)
    }
}
