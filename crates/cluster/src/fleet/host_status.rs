//! One host's latest report, and the rules for how old a report may be.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::path::PathBuf;

use tidewater_api::Filling;
use tidewater_api::agent::{
    AgentId, Arrival, CopyReport, CopyState, DifferingReplica, MoveReport, Phase, RegistryMark,
    Report, StandbyReport, System,
};
use tidewater_api::drives::{DriveReport, HUNG, SpaceReport};
use tidewater_api::pulse::Pulse;
use tidewater_api::reporting::Figures;
use tidewater_ownership::{
    AttachmentNumber, CopyId, DiskId, DiskName, DiskRecord, DriveId, Epoch, HostName, MoveId,
    PlainClient, RunId,
};
use tidewater_registry::Revision;

use super::activities::{Activities, Period};

/// A duration, or a time on the fleet's monotonic clock. That clock starts at zero with each
/// [`Fleet`](crate::fleet::Fleet).
pub type Seconds = f64;

/// A host counts as up for this long after a report arrives. Agents report at least once a second,
/// so this allows for several lost reports. It is a judgement.
pub const UP_SECONDS: Seconds = 5.0;
/// A leader that has just been elected, or has just ended a pause, hears a host that is up within this time.
/// With the half second between two checks of the alerts, it makes the 2 s within which a lag alert must fire.
pub const HEARING_SECONDS: Seconds = 1.5;
/// A report that was made longer ago than this is not taken as evidence of the present state. It is
/// a judgement, like [`UP_SECONDS`].
pub const FRESH_SECONDS: Seconds = 3.0;

/// What a host has last reported. The fields without a comment are those of its [`Report`].
#[derive(Clone, Debug)]
pub struct HostStatus {
    /// When the report arrived.
    pub received: Seconds,
    /// The report was made no earlier than this, however long it was delayed on its way. The bound
    /// comes from the leader's timestamp that the report echoes, so the first report to a leader
    /// has none.
    pub measured: Option<Seconds>,
    /// Since when the host has been up with only such reports, if this is one.
    pub undated_since: Option<Seconds>,
    /// Since when this leader has heard this run of the agent without interruption.
    pub up_since: Seconds,
    /// When this leader first heard this run of the agent, if it had heard an earlier one.
    pub restarted_at: Option<Seconds>,
    /// The version of the host's entry in the registry, against which the report was checked.
    pub(super) entry: Option<Revision>,
    /// The first of the report's arrivals.
    pub newest_arrival: Option<Arrival>,
    pub agent: Option<AgentId>,
    pub addresses: Vec<IpAddr>,
    pub is_shutting_down: bool,
    pub runs_vms: bool,
    pub shared_drives: Vec<std::path::PathBuf>,
    /// A random number that identifies one run of the agent.
    pub incarnation: u64,
    /// The report's sequence number within that run.
    pub number: u64,
    /// The agent's previous run, whose delayed reports must not replace this one.
    former_incarnation: Option<u64>,
    pub seen: RegistryMark,
    pub certificate_expires_at: Option<u64>,
    pub orders_generation: Option<u64>,
    /// What the agent could remind a registry of.
    pub standing: Option<tidewater_api::agent::Standing>,
    pub lost_revocation: Option<tidewater_api::Revocation>,
    pub recent_certificates: Vec<tidewater_api::agent::GuestCertificate>,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub space: Vec<SpaceReport>,
    pub drives: Vec<DriveReport>,
    pub file_bytes_max: Option<u64>,
    pub system: Option<System>,
    pub guests: BTreeMap<DiskName, u32>,
    pub tools: BTreeMap<DiskName, u32>,
    pub failing_guests: BTreeSet<DiskName>,
    pub mute_guests: BTreeSet<DiskName>,
    pub second_writers: BTreeMap<DiskName, (PlainClient, PlainClient)>,
    pub absent_guests: BTreeSet<DiskName>,
    pub fenced_guests: Option<BTreeSet<DiskName>>,
    /// Pairs of runs, of which the second has left the disk as the first did.
    pub unwritten_runs: BTreeMap<DiskId, (RunId, RunId)>,
    pub found_sockets: BTreeSet<DiskName>,
    foreign_disks: BTreeMap<DiskName, BTreeSet<DiskId>>,
    /// For each attached disk that no guest on this host is connected to, when the first report to
    /// say so arrived. A new attachment begins that time anew, because its guest has yet to come.
    pub vacant_since: BTreeMap<DiskName, Seconds>,
    /// For each disk that this host owns and whose guest waits for a handover, when that was first reported.
    pub awaiting_since: BTreeMap<DiskId, Seconds>,
    pub forwarders: BTreeMap<DiskName, Vec<HostName>>,
    pub sockets: BTreeMap<DiskName, Result<PathBuf, String>>,
    pub longest_socket_name: Option<usize>,
    pub attachments: BTreeMap<DiskName, AttachmentNumber>,
    pub fillings: BTreeMap<DiskId, Filling>,
    /// The drive that the host has chosen for each new disk.
    pub filled_drives: BTreeMap<DiskId, DriveId>,
    pub forwarded_bytes_per_second: u64,
    pub forwarding_demand: BTreeMap<HostName, u64>,
    pub activities: Activities,
    /// All of the host's copies, including those that the latest report left out as unchanged.
    pub copies: HashMap<CopyId, CopyReport>,
    /// The copies that may need an alert or a roll call. The list saves scanning all copies.
    pub troubled: Vec<CopyId>,
    /// The copies that lack snapshots which their records list, have damaged ones, or hold some that those have forgotten.
    pub snapshot_troubles: Vec<CopyId>,
    pub differing: Vec<DifferingReplica>,
    pub moves: HashMap<MoveId, MoveReport>,
    pub standbys: HashMap<CopyId, StandbyReport>,
}

/// Whether the kernel's name is one that Linux could have, and is safe in a terminal and in a metric's label.
fn is_plausible(System { kernel, .. }: &System) -> bool {
    kernel.len() <= 64 && (kernel.chars()).all(|it| it.is_ascii_graphic() && !"\"\\".contains(it))
}

/// The [`HostStatus::undated_since`] of the heartbeat that follows `previous`.
fn undated_since(
    previous: Option<&HostStatus>,
    received: Seconds,
    measured: Option<Seconds>,
) -> Option<Seconds> {
    let unbroken = previous.filter(|it| it.is_up(received));
    (measured.is_none()).then(|| unbroken.and_then(|it| it.undated_since).unwrap_or(received))
}

fn apply_figures(copies: &mut HashMap<CopyId, CopyReport>, all: &[Figures]) {
    for figures in all {
        if let Some(copy) = copies.get_mut(&figures.0) {
            figures.apply_to(copy);
        }
    }
}

impl HostStatus {
    /// Whether the guests that the host reports under this disk's name all have a deleted disk of that name.
    pub fn means_namesake(&self, record: &DiskRecord) -> bool {
        (self.foreign_disks.get(&record.name)).is_some_and(|ids| !ids.contains(&record.id))
    }

    /// Whether anything on this host is connected to the disk itself, or is filling it. The reader of a snapshot or a
    /// backup does not count.
    pub fn has_guest_of(&self, record: &DiskRecord) -> bool {
        let readers =
            (self.tools.get(&record.name)).filter(|_| record.epoch != Epoch::UNINITIALIZED);
        self.guests.get(&record.name) > readers
    }

    /// Takes in `report`. If it lists only the copies that have changed, the rest come from
    /// `previous`.
    pub fn new(
        report: Report,
        received: Seconds,
        measured: Option<Seconds>,
        mut previous: Option<Self>,
    ) -> Self {
        let activities = (previous.as_mut()).map(|it| std::mem::take(&mut it.activities));
        let activities =
            (activities.unwrap_or_default()).add(report.activity.map(Period::Plain), measured);
        let former_incarnation = previous.as_ref().and_then(|previous| {
            let restarted = previous.incarnation != report.incarnation;
            if restarted {
                Some(previous.incarnation)
            } else {
                previous.former_incarnation
            }
        });
        let undated_since = undated_since(previous.as_ref(), received, measured);
        let up_since = (previous.as_ref())
            .filter(|it| it.is_up(received) && it.incarnation == report.incarnation)
            .map_or(received, |it| it.up_since);
        let restarted_at =
            previous
                .as_ref()
                .and_then(|it| match it.incarnation == report.incarnation {
                    true => it.restarted_at,
                    false => Some(received),
                });
        let since = |disk: &DiskName| {
            let previous = previous.as_ref()?;
            let is_new = report.attachments.get(disk) > previous.attachments.get(disk);
            previous.vacant_since.get(disk).copied().filter(|_| !is_new)
        };
        let vacant_since = (report.sockets.keys())
            .filter(|disk| !report.guests.contains_key(disk))
            .map(|disk| (disk.clone(), since(disk).unwrap_or(received)))
            .collect();
        let awaited = previous.as_ref().map(|it| it.awaiting_since.clone());
        let mut base = previous.filter(|_| report.changed_since.is_some());
        let addresses =
            (base.as_mut()).map_or(report.addresses, |base| std::mem::take(&mut base.addresses));
        let mut copies = base.map(|base| base.copies).unwrap_or_default();
        copies.extend(report.copies.into_iter().map(|copy| (copy.copy, copy)));
        apply_figures(&mut copies, &report.figures);
        let since = |disk| awaited.as_ref()?.get(disk).copied();
        let awaiting_since = (copies.values().filter(|copy| copy.awaits_handover))
            .map(|copy| (copy.disk, since(&copy.disk).unwrap_or(received)))
            .collect();
        // A stale copy stays in doubt for good once its host has rebooted, and that does not matter.
        let troubled = copies.values().filter(|copy| {
            copy.error.is_some()
                || (copy.state == CopyState::Serving && !copy.unreadable_blocks.is_empty())
                || copy.in_place_problem.is_some()
                || (copy.is_in_doubt && copy.state != CopyState::Stale)
                || matches!(copy.state, CopyState::Quarantined | CopyState::Missing)
        });
        let snapshot_troubles = (copies.values()).filter(|it| {
            let tidewater_ownership::SnapshotReport {
                lost,
                forgotten,
                damaged,
                ..
            } = &it.snapshots;
            !(lost.is_empty() && forgotten.is_empty() && damaged.is_empty())
        });
        Self {
            snapshot_troubles: snapshot_troubles.map(|copy| copy.copy).collect(),
            received,
            measured,
            undated_since,
            up_since,
            restarted_at,
            entry: None,
            newest_arrival: report.arrivals.into_iter().next(),
            agent: report.agent,
            addresses,
            is_shutting_down: report.is_shutting_down,
            runs_vms: report.runs_vms,
            shared_drives: report.shared_drives,
            incarnation: report.incarnation,
            number: report.number,
            former_incarnation,
            seen: report.seen,
            certificate_expires_at: report.certificate_expires_at,
            orders_generation: report.orders_generation,
            standing: report.standing,
            lost_revocation: report.lost_revocation,
            recent_certificates: report.recent_certificates,
            capacity_bytes: report.capacity_bytes,
            free_bytes: report.free_bytes,
            space: report.space,
            drives: report.drives,
            file_bytes_max: report.file_bytes_max,
            system: report.system.filter(is_plausible),
            guests: report.guests,
            tools: report.tools,
            failing_guests: report.failing_guests,
            mute_guests: report.mute_guests,
            second_writers: report.second_writers,
            absent_guests: report.absent_guests,
            fenced_guests: report.fenced_guests,
            unwritten_runs: report.unwritten_runs,
            found_sockets: report.found_sockets,
            foreign_disks: report.foreign_disks,
            awaiting_since,
            vacant_since,
            forwarders: report.forwarders,
            sockets: report.sockets,
            longest_socket_name: report.longest_socket_name,
            attachments: report.attachments,
            fillings: report.fillings,
            filled_drives: report.filled_drives,
            forwarded_bytes_per_second: report.forwarded_bytes_per_second,
            forwarding_demand: report.forwarding_demand,
            activities,
            differing: report.differing,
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

    /// Takes in `pulse`, whose `figures` have been taken out of it.
    pub(super) fn take_in(
        &mut self,
        pulse: Pulse,
        figures: &[Figures],
        received: Seconds,
        measured: Option<Seconds>,
    ) {
        self.undated_since = undated_since(Some(self), received, measured);
        if !self.is_up(received) {
            self.up_since = received;
        }
        (self.received, self.measured) = (received, measured);
        (self.number, self.seen) = (pulse.number, pulse.seen);
        self.free_bytes = pulse.free_bytes;
        for (drive, free_bytes) in self.drives.iter_mut().zip(pulse.drives_free_bytes) {
            drive.free_bytes = free_bytes;
        }
        self.forwarded_bytes_per_second = pulse.forwarded_bytes_per_second;
        self.forwarding_demand = pulse.forwarding_demand;
        self.activities =
            std::mem::take(&mut self.activities).add(pulse.activity.map(Period::packed), measured);
        apply_figures(&mut self.copies, figures);
        self.standbys.clear();
        (self.standbys).extend(pulse.standbys.into_iter().map(|it| (it.copy, it)));
    }

    /// Whether this report may call for an alert that does not follow from its copies and standbys. Each such
    /// report has its host's alerts checked. Any other alert begins only when the host's turn has come.
    pub(super) fn may_need_alert(&self) -> bool {
        let is_newly_vacant = |since: &Seconds| self.received - since < 2.0 * VACANT_SECONDS_MAX;
        !self.failing_guests.is_empty()
            || !self.mute_guests.is_empty()
            || !self.second_writers.is_empty()
            || !self.snapshot_troubles.is_empty()
            || !self.awaiting_since.is_empty()
            || self.vacant_since.values().any(is_newly_vacant)
            || self.lost_revocation.is_some()
            || self.drives.iter().any(|it| it.problem.is_some())
            || super::shortage::may_be_short(self)
    }

    /// Whether `report` lists the changes since this report, so that the two together are complete.
    pub fn is_base_of(&self, report: &Report) -> bool {
        (report.incarnation, report.changed_since) == (self.incarnation, Some(self.number))
            && report.copies.iter().all(|copy| {
                (self.copies.get(&copy.copy)).is_some_and(|known| known.disk == copy.disk)
            })
    }

    /// Whether `report` was sent before this one, and so must be ignored. Incarnations have no
    /// order, so a report from the former incarnation counts only if it was provably made after
    /// this one arrived.
    pub(super) fn overtook(&self, report: &Report, measured: Option<Seconds>) -> bool {
        if report.incarnation == self.incarnation {
            return report.number <= self.number;
        }
        self.former_incarnation == Some(report.incarnation)
            && measured.is_none_or(|measured| measured <= self.received)
    }

    /// Whether one of the host's moves needs no headway now, because it is held or leaves the link to other copies.
    pub(super) fn is_move_at_rest(&self, own: &MoveReport) -> bool {
        let moves = self.moves.values().map(|it| it.copy_bytes_per_second);
        let seedings = self.standbys.values().filter(|it| !it.caught_up);
        let mut rates = moves.chain(seedings.map(|it| it.bytes_per_second));
        own.phase == Phase::Ready
            || (own.error.is_none() && rates.any(|rate| rate / 4 > own.copy_bytes_per_second))
    }

    /// The copies that are on a drive which does not respond.
    pub(super) fn copies_on_hung_drives(&self) -> impl Iterator<Item = &CopyReport> {
        let hung = self
            .drives
            .iter()
            .filter(|it| it.problem.as_deref() == Some(HUNG));
        hung.flat_map(|drive| self.copies.values().filter(|it| it.drive == drive.id))
    }

    /// Whether this report arrived within [`UP_SECONDS`].
    pub fn is_up(&self, now: Seconds) -> bool {
        now - self.received < UP_SECONDS
    }

    /// Whether this report is known to have been made within [`FRESH_SECONDS`].
    pub fn is_fresh(&self, now: Seconds) -> bool {
        self.measured_since(now - FRESH_SECONDS)
    }

    /// Whether this report is known to have been made at `moment` or later.
    pub fn measured_since(&self, moment: Seconds) -> bool {
        self.measured.is_some_and(|measured| measured >= moment)
    }
}

/// How long one end of a migration may have no guest before its attachment counts as left behind.
/// It is a judgement, which allows for a hypervisor to start, and for a script to detach the source.
pub const VACANT_SECONDS_MAX: Seconds = 15.0;
