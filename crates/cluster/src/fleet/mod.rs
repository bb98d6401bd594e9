//! Soft state: what the hosts have reported to the leader, and what the leader has worked out from
//! that.
//!
//! None of it is written to the registry with each report, so 2,000 hosts can each report every
//! second. A new leader has it back after one round of reports, which a large fleet sends during the election.

mod activities;
mod attention;
mod cloud;
mod control_plane;
mod event_log;
mod failovers;
mod headway;
mod health;
mod host_status;
mod lag;
mod laggards;
mod libvirt;
mod obstacles;
mod pace;
mod prerequisites;
mod pulses;
mod roll_calls;
mod rollouts;
mod shortage;
mod silences;
mod volumes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use imbl::{HashMap, OrdSet};
use jiff::SignedDuration;
use tidewater_api::agent::{
    CopyReport, CopyState, HANDOFFS_MAX, HostTask, LagBound, MonotonicTimestamp, Phase, Report,
    StandbyReport, Verified,
};
use tidewater_api::libvirt::{Task, TaskId};
use tidewater_api::reporting::Figures;
use tidewater_api::{Alert, AlertKind, MoveState, suspension};
use tidewater_ownership::{
    CopyId, CopyLocation, DiskId, DiskName, DiskRecord, HostName, Move, MoveId, MoveStats,
    Position, Role, Sequence,
};

pub use self::activities::shown_period;
pub use self::attention::{OVERDUE_SECONDS, ROUTINE_LAG_SECONDS};
pub use self::control_plane::{ControlPlane, Evidence, Place, Seat, Service, boot_of, machine_of};
pub use self::event_log::EventLog;
use self::failovers::Failovers;
pub use self::failovers::{Silence, WaitingRequest};
use self::headway::Headway;
use self::health::Judge;
pub use self::host_status::{
    FRESH_SECONDS, HEARING_SECONDS, HostStatus, Seconds, UP_SECONDS, VACANT_SECONDS_MAX,
};
use self::lag::Lag;
pub use self::lag::{LAG_SECONDS_MAX, LAG_SECONDS_RESOLVED, ReportedPosition};
pub use self::libvirt::{LIBVIRT_UP_SECONDS, LibvirtStatus};
pub use self::obstacles::Stalls;
use self::pace::Pace;
use self::roll_calls::RollCalls;
pub use self::roll_calls::{OpenRollCall, RollCallSubject, has_failed_to_open};
pub use self::rollouts::{Forecast, Hindrance, Inspection, Outlook};
pub use self::shortage::{figures, shortage};
pub use self::silences::{SilentGroup, SilentGroups};
pub use self::volumes::CINDER_UP_SECONDS;
use crate::clock;
use crate::shared::{Shared, Table};
use crate::store::{Catalog, Ending};

/// How many reasons for failed creations are kept for the requests that wait for them. The value
/// bounds memory, and was not tuned.
const CREATION_FAILURES_KEPT: usize = 1024;
/// How long the source of an ended move has to report its final statistics, to whichever controller
/// leads by then. A minute is a judgement that leaves room for an election.
const FINAL_STATS_TIMEOUT: SignedDuration = SignedDuration::from_secs(60);

/// This many periods of [`HEARING_SECONDS`] are longer than [`UP_SECONDS`].
const LISTENING_PERIODS_KEPT: usize = 4;

/// A new leader hears a fleet of up to this many hosts within [`HEARING_SECONDS`]. It is a judgement.
const SMALL_FLEET_HOSTS: usize = 64;
/// A new leader of 10,000 hosts has needed 34 s to hear them all.
const GATHERING_SECONDS_MAX: Seconds = 60.0;

/// One run of an agent that could not register.
#[derive(Clone, Debug)]
pub struct RefusedAgent {
    pub boot: u64,
    pub incarnation: u64,
    /// When it was first refused.
    pub since: Seconds,
}

/// The leader's soft state.
///
/// [`Fleet::apply_report`] feeds it the hosts' reports, and [`Fleet::follow`] the changes to disk
/// records. It is replaced when leadership changes or the catalog is reloaded. A report counts only
/// for the copies and moves that the records put on its host, so a host cannot speak for another.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// A random id of this fleet's monotonic clock, which tells its timestamps from another
    /// leader's.
    clock: u64,
    /// The zero of that clock.
    started: Instant,
    /// The time at which that clock stands still, in a test or before its term.
    set_time: Option<Duration>,
    /// Since when this process has been able to receive reports without interruption.
    pub listening_since: Seconds,
    /// The latest earlier periods in which it listened for long enough to hear every host that was up.
    listened: VecDeque<Range<Seconds>>,
    /// When [`Fleet::notice_pause`] was last called.
    last_awake: Seconds,
    /// The latest period in which reports arrived with no gap longer than [`HEARING_SECONDS`].
    hearing: Range<Seconds>,
    /// When this leader learnt of the registry's generation.
    pub generation_since: Seconds,
    /// When a host last proved an upgrade or a revocation that the registry lacked.
    pub reminded_at: Seconds,
    pub hosts: Table<HostName, HostStatus>,
    /// How many hosts have sent this leader a report that it could date, and when the last of them first did.
    first_dated: (usize, Seconds),
    /// When each host was registered whose first report has yet to be applied.
    joining: HashMap<HostName, Seconds>,
    pub attention: attention::Attention,
    /// For each name of a disk, the hosts whose last reports have guests of it.
    guest_hosts: HashMap<DiskName, BTreeSet<HostName>>,
    /// The guests that an owner has reported since their own host's last report, which lacks them.
    unreported_guests: HashMap<HostName, BTreeSet<DiskName>>,
    pub roll_calls: RollCalls,
    pub failovers: Shared<Failovers>,
    pub health: Shared<Judge>,
    /// When a move to each host was last found to lag.
    lagged_at: HashMap<HostName, Seconds>,
    pub control_plane: Shared<control_plane::ControlPlane>,
    pub power_off_questions: HashMap<HostName, crate::store::PowerOffQuestion>,
    /// The latest inspection of each host that a rollout has had out.
    pub inspections: HashMap<HostName, rollouts::Inspection>,
    /// When this leader last saw each host's turn in a rollout change.
    pub turn_changed_at: HashMap<HostName, Seconds>,
    /// The outlook of each rollout that has not ended, by its id.
    pub rollouts: HashMap<String, std::sync::Arc<rollouts::Outlook>>,
    /// The moves that are under way, or ended within [`FINAL_STATS_TIMEOUT`].
    pub progress: HashMap<MoveId, MoveProgress>,
    /// The moves that may have been queued since their last events.
    pub newly_queued: OrdSet<MoveId>,
    /// The lag of each standby.
    pub lags: HashMap<CopyId, Lag>,
    /// The id of the return for which this leader has seen each standby being seeded.
    pub seeded_for: HashMap<CopyId, String>,
    /// When each host was last asked to report at once.
    pub report_asked_at: HashMap<HostName, Seconds>,
    /// How fast each replacement for a standby is being seeded.
    pub seeding_paces: HashMap<CopyId, Pace>,
    /// The standbys that have no recovery point yet, and their disks.
    pub seeding: HashMap<CopyId, DiskId>,
    /// The highest durable position at which this controller knows each copy to have been, by its host.
    high_water_marks: Table<HostName, BTreeMap<CopyId, Position>>,
    /// The hosts whose standbys must be held against their records again, with their next heartbeats.
    to_recheck: imbl::HashSet<HostName>,
    /// The disks that may have a standby whose first high-water mark has yet to be stored.
    pub unmarked: OrdSet<DiskId>,
    /// Why the last scheduled snapshot has failed, by the first disk of its schedule.
    pub snapshot_failures: HashMap<DiskId, String>,
    /// The one-off tasks in each host's orders, by their id.
    pub host_tasks: HashMap<HostName, BTreeMap<u64, PendingHostTask>>,
    /// What the bridge has reported of OpenStack's Nova.
    pub cloud: Shared<cloud::Cloud>,
    /// What each host's libvirt service has last reported.
    pub libvirt: Table<HostName, LibvirtStatus>,
    /// What the domains in those reports need of their destinations.
    pub prerequisites: Shared<prerequisites::Prerequisites>,
    /// For each host, the agent that was last refused that name.
    pub refused: HashMap<HostName, RefusedAgent>,
    /// The tasks for those services that requests are waiting for.
    pub libvirt_tasks: HashMap<HostName, BTreeMap<TaskId, Task>>,
    /// The latest disks that were deleted because they could not be created, with the reasons.
    creation_failures: Shared<VecDeque<(DiskId, String)>>,

    /// Each host's share of its rack's uplink, in bytes per second.
    pub grants: HashMap<HostName, u64>,
    /// Why the planner leaves a disk where it is.
    pub waiting: Shared<std::collections::HashMap<DiskId, tidewater_planner::Wait>>,
    pub obstacles: Shared<obstacles::Obstacles>,
    /// The disks that need a new standby, and have not been given one yet.
    pub unprotected: HashMap<DiskId, Unprotected>,
    /// Why it leaves a VM's machine where it is.
    pub waiting_machines: Shared<std::collections::HashMap<String, String>>,
    /// The alerts that are firing.
    pub alerts: Shared<BTreeMap<AlertKey, Alert>>,
    /// Those of them that began before this leader was listening, and that it has yet to judge.
    pub unchecked_alerts: Shared<BTreeSet<AlertKey>>,
    /// The hosts for which those of the kind `hosts_silent` stand.
    pub silent_groups: Shared<SilentGroups>,
    /// What is wrong with the store, once this leader has found that out.
    pub registry_troubles: Option<Vec<String>>,
    /// Whether the last push to each Alertmanager has succeeded.
    pub pushes_succeed: HashMap<url::Url, bool>,
    pub events: EventLog,
    /// The hosts whose last event says that they are up.
    pub announced_up: OrdSet<HostName>,
}

/// Identifies an alert. The kind comes first, so a sorted list has causes before their effects.
pub type AlertKey = (AlertKind, Option<DiskName>, Option<HostName>);

/// What the leader remembers about a move from one report to the next.
#[derive(Clone, Copy, Debug)]
pub struct MoveProgress {
    /// Whether this leader admitted the move, or its source has reported on it.
    pub is_heard: bool,
    /// The highest statistics that either end has reported. They are stored when the move ends.
    pub move_stats: MoveStats,
    /// The statistics with which the source has reported the completed handoff.
    pub last_stats: Option<MoveStats>,
    /// When the move was admitted or redirected, or else when this leader first saw it.
    pub since: Seconds,
    /// When the source was last in touch with the destination.
    pub contact: Seconds,
    /// When the two were last known to hear each other, although that did not count as contact.
    pub answered: Option<Seconds>,
    /// The count of bytes in the destination's last report.
    pub received_bytes: u64,
    /// The least that the source has reported as still to be sent, and when it first did. The bytes
    /// that were sent are no measure of progress, because mirrored writes and retries count too.
    pub least_remaining_bytes: u64,
    pub advanced: Seconds,
    pub pace: Pace,
    pub headway: Headway,
    pub watch: laggards::Watch,
    /// When this leader learnt that the move has ended.
    pub ended: Option<Seconds>,
    /// The state in the move's latest event.
    pub announced: Option<MoveState>,
}

/// What the leader remembers about a disk whose standby is lost or out of service.
#[derive(Clone, Debug)]
pub struct Unprotected {
    /// Since when this leader has seen the disk served in that state, without interruption.
    pub since: Seconds,
    /// Why no host could take a new standby, at the last try.
    pub obstacle: Option<String>,
}

/// A one-off task for a host, which a request is waiting for.
#[derive(Clone, Debug)]
pub struct PendingHostTask {
    pub host_task: HostTask,
    /// The result, once the host has reported it.
    pub outcome: Option<Result<Verified, String>>,
}

/// Whether a new leader should still accept statistics for a move with this ending. It has only the
/// wall clock to go by.
pub fn is_recent(ending: &Ending) -> bool {
    clock::age(ending.at) < FINAL_STATS_TIMEOUT
}

/// Whether the report of a standby shows that it has a recovery point.
pub fn has_point(standby: &CopyReport) -> bool {
    // A standby that has just won the disk reports as an owner a moment before the catalog knows of
    // it.
    match standby.state {
        CopyState::Replica => standby.point_taken_at.is_some(),
        CopyState::Serving | CopyState::Closed => true,
        CopyState::Stale | CopyState::Quarantined | CopyState::Missing => false,
    }
}

fn is_standing_by(copy: &CopyReport) -> bool {
    copy.state == CopyState::Replica && has_point(copy)
}

/// Whether `host` owns the disk of the standby in `report`, at the epoch that the report is about.
fn is_from_owner(catalog: &Catalog, host: &HostName, report: &StandbyReport) -> bool {
    catalog.disks.get(&report.disk).is_some_and(|record| {
        record.owner.host == *host
            && record.epoch == report.epoch
            && record.role(report.copy) == Some(Role::Standby)
    })
}

impl Fleet {
    /// A fleet with no reports, which expects them for the current and recent moves in `catalog`.
    pub fn new(catalog: &Catalog) -> Self {
        let clock = fastrand::u64(..);
        let moving = catalog.records(&catalog.index.moving);
        let mut progress = HashMap::new();
        for job in moving.filter_map(|record| record.moving.as_ref()) {
            progress.insert(job.id, MoveProgress::new(0.0));
        }
        for entry in catalog.moves.values() {
            if (entry.ending.as_ref()).is_some_and(|it| is_recent(it) || !it.are_stats_final) {
                progress.insert(
                    entry.job.id,
                    MoveProgress {
                        ended: Some(0.0),
                        ..MoveProgress::new(0.0)
                    },
                );
            }
        }
        Self {
            clock,
            started: Instant::now(),
            set_time: None,
            listening_since: 0.0,
            listened: VecDeque::new(),
            last_awake: 0.0,
            hearing: 0.0..0.0,
            generation_since: 0.0,
            reminded_at: 0.0,
            hosts: Table::default(),
            first_dated: (0, 0.0),
            joining: HashMap::new(),
            attention: attention::Attention::new(catalog),
            newly_queued: progress.keys().copied().collect(),
            unmarked: catalog.index.protected.clone(),
            guest_hosts: HashMap::new(),
            unreported_guests: HashMap::new(),
            roll_calls: RollCalls::default(),
            failovers: Shared::default(),
            health: Shared::default(),
            lagged_at: HashMap::new(),
            control_plane: Shared::default(),
            power_off_questions: HashMap::new(),
            inspections: HashMap::new(),
            turn_changed_at: HashMap::new(),
            rollouts: HashMap::new(),
            progress,
            lags: HashMap::new(),
            seeding: HashMap::new(),
            seeded_for: HashMap::new(),
            report_asked_at: HashMap::new(),
            seeding_paces: HashMap::new(),
            high_water_marks: Table::default(),
            to_recheck: imbl::HashSet::new(),
            snapshot_failures: HashMap::new(),
            host_tasks: HashMap::new(),
            cloud: Shared::default(),
            libvirt: Table::default(),
            prerequisites: Shared::default(),
            refused: HashMap::new(),
            libvirt_tasks: HashMap::new(),
            creation_failures: Shared::default(),
            grants: HashMap::new(),
            waiting: Shared::default(),
            obstacles: Shared::default(),
            unprotected: HashMap::new(),
            waiting_machines: Shared::default(),
            alerts: Shared::default(),
            unchecked_alerts: Shared::default(),
            silent_groups: Shared::default(),
            registry_troubles: None,
            pushes_succeed: HashMap::new(),
            events: EventLog::new(clock, catalog),
            announced_up: OrdSet::new(),
        }
    }

    /// A new fleet for `catalog`, which replaces `old`. It keeps only what must never fall: the moves'
    /// statistics, and the high-water marks, which the registry may have lost in a rollback. Its alerts are
    /// those that the history leaves open.
    pub fn renewed(&self, old: &Catalog, catalog: &Catalog) -> Self {
        let mut fleet = Self::new(catalog);
        fleet.inherit_alerts(self, catalog);
        fleet.control_plane = self.control_plane.unprobed().into();
        fleet.health = Judge::new(self.health.patience).into();
        let copies = catalog.disks.values().flat_map(|record| record.copies());
        for (location, _) in copies {
            let stored = old.stored_high_water_marks.get(&location.host);
            let stored = stored.and_then(|marks| marks.0.get(&location.copy));
            if let Some(mark) = stored.copied().max(self.high_water_mark(location)) {
                fleet.raise_high_water_mark(&location.host, location.copy, mark);
            }
        }
        for (id, progress) in fleet.progress.iter_mut() {
            progress.move_stats = self
                .progress
                .get(id)
                .map(|old| old.move_stats)
                .unwrap_or_default();
        }
        fleet
    }

    fn inherit_alerts(&mut self, former: &Self, catalog: &Catalog) {
        self.events.inherit(&former.events, catalog);
        self.alerts = event_log::open_alerts(catalog, &self.events).into();
        // Before version 11, a leader left its predecessor's alerts open for good. So they end unless they are found again.
        let mut versions = catalog.hosts.values().map(|it| it.protocol_version);
        if catalog.hosts.is_empty() || !versions.all(|it| it.needs_a_stop()) {
            *self.unchecked_alerts = self.alerts.keys().cloned().collect();
        }
    }

    /// Makes all that a new fleet learns before [`Fleet::begin_term`] count as learnt in its term's first instant.
    pub fn stop_clock_at_zero(&mut self) {
        self.set_time = Some(Duration::ZERO);
    }

    /// Starts that clock, as this fleet replaces `former`. The history is read again, since the last leader may have added to it.
    pub fn begin_term(&mut self, former: &Self, catalog: &Catalog) {
        self.events = EventLog::new(self.clock, catalog);
        self.inherit_alerts(former, catalog);
        (self.started, self.set_time) = (Instant::now(), None);
    }

    /// Drops the progress of the moves that ended more than [`FINAL_STATS_TIMEOUT`] ago.
    pub fn forget_ended_moves(&mut self, catalog: &Catalog) {
        let oldest_kept = self.now() - FINAL_STATS_TIMEOUT.as_secs_f64();
        self.progress.retain(|id, progress| {
            catalog.moves.contains_key(id) && progress.ended.is_none_or(|at| at > oldest_kept)
        });
    }

    /// The present time on this fleet's monotonic clock. That goes on while this machine is suspended,
    /// because the standbys' lags grow by it.
    pub fn now(&self) -> Seconds {
        self.elapsed().as_secs_f64()
    }

    /// Moves the clock ahead and stops it, so that a test need not wait, and its own speed does not matter.
    pub fn skip_time(&mut self, time: Duration) {
        self.set_time = Some(self.elapsed() + time);
    }

    fn elapsed(&self) -> Duration {
        (self.set_time).unwrap_or_else(|| suspension::time_between(self.started, Instant::now()))
    }

    /// Detects that this process was paused, and so received no reports. The leader's loops call it
    /// several times a second, so a long gap between two calls means a pause.
    pub fn notice_pause(&mut self) {
        self.note_awake(self.now());
    }

    fn note_awake(&mut self, now: Seconds) {
        let paused_at = std::mem::replace(&mut self.last_awake, now);
        if now - paused_at > FRESH_SECONDS {
            let since = std::mem::replace(&mut self.listening_since, now);
            self.unchecked_alerts.extend(self.alerts.keys().cloned());
            if paused_at - since >= HEARING_SECONDS {
                self.listened.push_front(since..paused_at);
                self.listened.truncate(LISTENING_PERIODS_KEPT);
            }
        }
    }

    /// Whether this process has run for the last [`UP_SECONDS`] with no pause, noticed or not.
    pub fn has_long_listened(&self) -> bool {
        let now = self.now();
        now - self.last_awake <= FRESH_SECONDS && now - self.listening_since >= UP_SECONDS
    }

    /// Whether `host` has had time to report to this leader, and has not done so recently. A pause of this
    /// leader is left out of a host's silence, but does not make that begin again.
    pub fn is_known_down(&self, host: &HostName, now: Seconds) -> bool {
        let status = self.hosts.get(host);
        let alive_at = (status.map(|it| it.received)).or_else(|| self.joining.get(host).copied());
        if alive_at.is_some_and(|at| now - at < UP_SECONDS) {
            return false;
        }
        let heard = status.map_or(0.0, |status| status.received);
        let silence = |period: &Range<Seconds>| (period.end - period.start.max(heard)).max(0.0);
        let listening = now - self.listening_since;
        let earlier: Seconds = self.listened.iter().map(silence).sum();
        listening >= HEARING_SECONDS && listening + earlier >= UP_SECONDS
    }

    /// Notes that `host` has just been registered. The report that led to that is applied only afterwards.
    pub fn note_joining(&mut self, host: &HostName) {
        self.joining.insert(host.clone(), self.now());
    }

    /// Whether `report` echoes a receipt from this leader, and so can answer a roll call.
    pub fn can_date(&self, report: &Report) -> bool {
        (report.echo).is_some_and(|(stamp, _)| stamp.clock == self.clock)
    }

    /// Notes that this run of an agent could not register as `host`.
    pub fn note_refusal(&mut self, host: &HostName, boot: u64, incarnation: u64) {
        if (self.refused.get(host)).is_none_or(|known| known.incarnation != incarnation) {
            let refused = RefusedAgent {
                boot,
                incarnation,
                since: self.now(),
            };
            self.refused.insert(host.clone(), refused);
        }
    }

    /// Whether a report of `host` has arrived in the registry's present generation.
    pub fn has_heard(&self, host: &HostName) -> bool {
        let status = self.hosts.get(host);
        status.is_some_and(|status| status.received >= self.generation_since)
    }

    /// The timestamp for a receipt. The host echoes it in its next report, which bounds that
    /// report's age without comparing two machines' clocks.
    pub fn stamp(&self) -> MonotonicTimestamp {
        let micros = self.elapsed().as_micros().try_into().unwrap_or(u64::MAX);
        MonotonicTimestamp {
            clock: self.clock,
            micros,
        }
    }

    /// The earliest time at which a report with this `echo` can have been made.
    fn date(&self, echo: Option<(MonotonicTimestamp, u64)>, now: Seconds) -> Option<Seconds> {
        let (stamp, micros_since) = echo.filter(|(stamp, _)| stamp.clock == self.clock)?;
        Some(
            Duration::from_micros(stamp.micros.saturating_add(micros_since))
                .as_secs_f64()
                .min(now),
        )
    }

    /// Whether as many hosts have sent this leader a report that it could date as are registered.
    pub fn has_heard_all(&self) -> bool {
        self.first_dated.0 >= self.attention.host_count()
    }

    /// Whether a large fleet's first reports to this leader are still coming in, so that a missing one means little.
    pub fn is_still_gathering(&self, now: Seconds) -> bool {
        let ((heard, last_at), all) = (self.first_dated, self.attention.host_count());
        all > SMALL_FLEET_HOSTS
            && heard < all
            && now < GATHERING_SECONDS_MAX
            && (now - last_at < HEARING_SECONDS || (2 * heard < all && now < UP_SECONDS))
    }

    /// Whether reports have kept arriving for the last [`UP_SECONDS`]. If not, this leader may be the one that is cut off.
    pub fn has_long_heard_hosts(&self, now: Seconds) -> bool {
        now - self.hearing.end <= HEARING_SECONDS && now - self.hearing.start >= UP_SECONDS
    }

    /// Notes that some host has been heard, and returns the time.
    fn note_heartbeat(&mut self) -> Seconds {
        let now = self.now();
        if now - std::mem::replace(&mut self.hearing.end, now) > HEARING_SECONDS {
            self.hearing.start = now;
        }
        now
    }

    /// Applies a report, unless a later one has overtaken it.
    pub fn apply_report(&mut self, catalog: &Catalog, host: &HostName, mut report: Report) {
        let now = self.note_heartbeat();
        let measured = self.date(report.echo, now);
        let previous = self.hosts.get(host);
        if previous.is_some_and(|previous| previous.overtook(&report, measured)) {
            return;
        }
        if measured.is_some() && previous.is_none_or(|it| it.measured.is_none()) {
            self.first_dated = (self.first_dated.0 + 1, now);
        }
        self.joining.remove(host);
        self.attention.compare(host, previous, &report, now);
        let calls = &mut self.roll_calls;
        calls.latest_seen = calls.latest_seen.max(report.seen);
        if let Some(previous) = previous.filter(|_| report.changed_since.is_none()) {
            calls.remove(host, previous, &report.copies);
        }
        calls.add(catalog, host, &report.copies);
        calls.add_deletions(catalog, host, &report.deletions);
        for (id, stats) in report.handoffs.iter().take(HANDOFFS_MAX) {
            let is_source = catalog.moves.get(id).is_some_and(|it| it.from == *host);
            if let Some(progress) = self.progress.get_mut(id).filter(|_| is_source) {
                progress.last_stats = Some(*stats);
            }
        }
        for (id, outcome) in report.host_tasks.drain(..) {
            if let Some(pending) = self
                .host_tasks
                .get_mut(host)
                .and_then(|all| all.get_mut(&id))
            {
                pending.outcome = Some(outcome);
            }
        }
        let mut health = std::mem::take(&mut report.health);
        self.mark_late_paths(catalog, host, &mut health, &report.standbys, &report.moves);
        let is_full = report.changed_since.is_none();
        self.health.observe(catalog, host, health, is_full, now);
        self.index_guests(host, &report.guests);
        self.index_forwarders(&report.forwarders);
        self.apply_copy_reports(catalog, host, &report.copies);
        let lag_bounds = std::mem::take(&mut report.lag_bounds);
        let figures = report.figures.clone();
        let mut status = HostStatus::new(report, now, measured, self.hosts.remove(host));
        status.entry = catalog.hosts.get(host).map(|it| it.version);
        self.apply_measurements(catalog, host, &status, &figures, lag_bounds);
        self.hosts.insert(host.clone(), status);
        self.watch_for_laggards(catalog, host);
    }

    /// Applies what a report and a pulse have in common, once `status` has taken that in.
    fn apply_measurements(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        status: &HostStatus,
        figures: &[Figures],
        lag_bounds: BTreeMap<CopyId, LagBound>,
    ) {
        self.apply_figures(catalog, host, status, figures);
        self.apply_standby_reports(catalog, host, status);
        self.apply_lag_bounds(catalog, host, status, lag_bounds);
        self.apply_move_reports(catalog, host, status);
        self.attention.enter(catalog, host, Some(status));
    }

    /// The hosts whose last reports have a guest of `disk`, or that have forwarded requests for it since.
    pub fn hosts_with_guests(&self, disk: &DiskName) -> impl Iterator<Item = &HostName> {
        self.guest_hosts.get(disk).into_iter().flatten()
    }

    /// Replaces the guests of the last report of `host` with these, for [`Fleet::hosts_with_guests`].
    pub(crate) fn index_guests(&mut self, host: &HostName, guests: &BTreeMap<DiskName, u32>) {
        let before = self.hosts.get(host).map(|status| &status.guests);
        let unreported = self.unreported_guests.remove(host).unwrap_or_default();
        if before == Some(guests) && unreported.is_empty() {
            return;
        }
        for disk in before
            .into_iter()
            .flat_map(BTreeMap::keys)
            .chain(&unreported)
        {
            if (self.guest_hosts.get_mut(disk)).is_some_and(|it| it.remove(host) && it.is_empty()) {
                self.guest_hosts.remove(disk);
            }
        }
        for (disk, _) in guests.iter().filter(|(_, count)| **count > 0) {
            let hosts = self.guest_hosts.entry(disk.clone()).or_default();
            hosts.insert(host.clone());
        }
    }

    /// Takes an owner's word for the guests of other hosts, which may have fallen silent before they could report them.
    fn index_forwarders(&mut self, forwarders: &BTreeMap<DiskName, Vec<HostName>>) {
        for (disk, hosts) in forwarders {
            for host in hosts {
                if !self.hosts_with_guests(disk).any(|known| known == host) {
                    (self.guest_hosts.entry(disk.clone()).or_default()).insert(host.clone());
                    (self.unreported_guests.entry(host.clone()).or_default()).insert(disk.clone());
                }
            }
        }
    }

    /// Raises the high-water marks of the host's live copies, and notes which standbys are seeded.
    fn apply_copy_reports<'a>(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        copies: impl IntoIterator<Item = &'a CopyReport>,
    ) {
        for report in copies {
            let Some(record) = catalog.disks.get(&report.disk) else {
                continue;
            };
            let last = Position {
                sequence: Sequence(u64::MAX),
                ..report.furthest
            };
            // Further writes alone could take such a replica into a gap.
            if is_standing_by(report)
                && record.overlooks(report.copy, report.epochs.won, last, None)
            {
                self.to_recheck.insert(host.clone());
            }
            let part = record
                .copies()
                .find(|(location, _)| location.copy == report.copy && location.host == *host);
            match part.map(|(_, role)| role) {
                Some(Role::Standby) => {
                    if has_point(report) {
                        let now = self.now();
                        let lag = self.lags.entry(report.copy).or_default();
                        lag.had_point = Some(true);
                        if self.seeding.remove(&report.copy).is_some() {
                            lag.seeded_at = Some(now);
                        }
                        self.raise_high_water_mark(host, report.copy, report.durable);
                    } else {
                        self.seeding.insert(report.copy, report.disk);
                        if let Some(lag) = self.lags.get_mut(&report.copy) {
                            lag.was_measured = false;
                        }
                    }
                }
                Some(Role::Owner) => self.raise_high_water_mark(host, report.copy, report.durable),
                Some(Role::Incoming) => {
                    self.raise_high_water_mark(host, report.copy, report.durable);
                    self.apply_destination_count(record, report.bytes_received);
                }
                Some(Role::Retired | Role::Discarded) | None => {}
            }
        }
    }

    /// Applies the destination's count of the bytes sent, which stands in for the count of a source
    /// that is out of reach.
    fn apply_destination_count(&mut self, record: &DiskRecord, bytes_sent: u64) {
        let now = self.now();
        let is_source_heard =
            (self.hosts.get(&record.owner.host)).is_some_and(|it| it.is_fresh(now));
        let progress = record
            .moving
            .as_ref()
            .and_then(|job| self.progress.get_mut(&job.id));
        if let Some(progress) = progress {
            let has_changed =
                std::mem::replace(&mut progress.received_bytes, bytes_sent) != bytes_sent;
            if has_changed && !is_source_heard {
                progress.answered = Some(now);
            }
            let seen = MoveStats {
                passes: u64::from(bytes_sent > 0),
                bytes_sent,
                pause_micros: 0,
            };
            progress.move_stats = progress.move_stats.higher(seen);
        }
    }

    /// Applies what `host` reports, as their owner, about the standbys of its disks.
    fn apply_standby_reports(&mut self, catalog: &Catalog, host: &HostName, status: &HostStatus) {
        for report in status.standbys.values() {
            let is_from_owner = is_from_owner(catalog, host, report);
            if is_from_owner {
                self.note_contact_with_standby(
                    &catalog.disks[&report.disk],
                    report,
                    status.received,
                );
            }
            if is_from_owner && catalog.index.rehoming.contains(&report.disk) {
                let pace = self.seeding_paces.entry(report.copy).or_default();
                pace.observe(status.received, report.bytes_remaining);
            }
            if !is_from_owner || report.seeded != Some(true) {
                continue;
            }
            let mut standbys = catalog.disks[&report.disk].standby_locations();
            if let Some(at) = standbys.find(|it| it.copy == report.copy) {
                self.raise_high_water_mark(&at.host, at.copy, report.durable);
            }
            let lag = self.lags.entry(report.copy).or_default();
            let position = ReportedPosition {
                open_id: report.open_id,
                durable: report.durable,
            };
            lag.observe_position(position, status.received);
            let Some(measured) = status.measured else {
                continue;
            };
            if report.caught_up {
                lag.caught_up_at = Some(measured);
                lag.point_reported_at.get_or_insert(status.received);
            }
            if let Some(lag_seconds) = report.lag_seconds {
                lag.observe(measured, lag_seconds, position);
            }
        }
    }

    /// A queued promotion has no report of its own, so its contact is that of the standby's stream.
    fn note_contact_with_standby(
        &mut self,
        record: &DiskRecord,
        report: &StandbyReport,
        at: Seconds,
    ) {
        if let Some(job) = record
            .queued_promotion()
            .filter(|job| job.to.copy == report.copy)
            && (report.caught_up
                || (report.error.is_none() && !self.is_known_down(&job.to.host, at)))
            && let Some(progress) = self.progress.get_mut(&job.id)
        {
            progress.contact = at;
        }
    }

    /// Applies the lags that `host` has kept from earlier receipts, for the standbys that it holds.
    fn apply_lag_bounds(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        status: &HostStatus,
        bounds: BTreeMap<CopyId, LagBound>,
    ) {
        let Some(measured) = status.measured else {
            return;
        };
        for (copy, bound) in bounds {
            let record = status
                .copies
                .get(&copy)
                .and_then(|own| catalog.disks.get(&own.disk));
            let mut standbys = record
                .into_iter()
                .flat_map(|record| record.standby_locations());
            if standbys.any(|location| location.copy == copy && location.host == *host) {
                self.lags
                    .entry(copy)
                    .or_default()
                    .observe_relayed(measured, bound);
            }
        }
    }

    /// The lags that `host` should keep for the next leader.
    pub fn lag_bounds(&self, host: &HostName) -> BTreeMap<CopyId, LagBound> {
        let now = self.now();
        let copies = self
            .hosts
            .get(host)
            .into_iter()
            .flat_map(|status| status.copies.values());
        (copies.filter(|it| it.state != CopyState::Serving))
            .filter_map(|it| Some((it.copy, self.lags.get(&it.copy)?.to_relay(now)?)))
            .collect()
    }

    /// Applies what `host` reports about the moves whose source it is.
    fn apply_move_reports(&mut self, catalog: &Catalog, host: &HostName, status: &HostStatus) {
        // No stream can open from a hung drive, so that time says nothing about the link.
        for copy in status.copies_on_hung_drives() {
            let record = catalog
                .disks
                .get(&copy.disk)
                .filter(|it| it.owner.copy == copy.copy);
            if let Some(progress) =
                record.and_then(|it| self.progress.get_mut(&it.moving.as_ref()?.id))
            {
                progress.answered = Some(status.received);
            }
        }
        for report in status.moves.values() {
            let is_source = catalog
                .moves
                .get(&report.id)
                .is_some_and(|entry| entry.from == *host);
            let Some(progress) = self.progress.get_mut(&report.id).filter(|_| is_source) else {
                continue;
            };
            // A source that has not counted yet reports zero, which no later report could beat.
            if (1..progress.least_remaining_bytes).contains(&report.bytes_remaining) {
                progress.least_remaining_bytes = report.bytes_remaining;
                progress.advanced = status.received;
            }
            progress.move_stats = progress.move_stats.higher(report.move_stats);
            if report.is_waiting_for_room() {
                progress.answered = Some(status.received);
            }
            progress.is_heard = true;
            (progress.pace).observe(status.received, report.bytes_remaining);
            match status.is_move_at_rest(report) {
                true => progress.headway = Headway::new(status.received),
                false => progress.headway.observe(
                    status.received,
                    report.bytes_remaining,
                    report.move_stats.bytes_sent,
                ),
            }
            if report.phase == Phase::HandedOver {
                progress.last_stats = Some(report.move_stats);
            }
            progress.contact = progress
                .since
                .max(status.received - report.peer_silent_seconds);
        }
    }

    /// The highest durable position at which this controller knows the copy to have been.
    pub fn high_water_mark(&self, location: &CopyLocation) -> Option<Position> {
        let marks = self.high_water_marks.get(&location.host)?;
        marks.get(&location.copy).copied()
    }

    fn raise_high_water_mark(&mut self, host: &HostName, copy: CopyId, position: Position) {
        let mark = (self.high_water_marks.entry(host).entry(copy)).or_default();
        *mark = position.max(*mark);
    }

    /// Applies the `figures` that `status` has taken in. Most are of owners and standbys that the leader has seen before,
    /// under the same records, and only raise their marks.
    fn apply_figures(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        status: &HostStatus,
        figures: &[Figures],
    ) {
        let rechecks = self.to_recheck.contains(host) && self.to_recheck.remove(host).is_some();
        let copies = status.copies.values().take_while(|_| rechecks);
        let mut others = Vec::from_iter(copies.filter(|it| is_standing_by(it)));
        let marks = self.high_water_marks.entry(host);
        for copy in figures.iter().filter_map(|it| status.copies.get(&it.0)) {
            match marks.get_mut(&copy.copy) {
                _ if rechecks && is_standing_by(copy) => {}
                Some(mark) if copy.state == CopyState::Serving || is_standing_by(copy) => {
                    *mark = copy.durable.max(*mark)
                }
                _ => others.push(copy),
            }
        }
        (self.roll_calls).add(catalog, host, others.iter().copied());
        self.apply_copy_reports(catalog, host, others);
    }

    /// Starts and ends the soft state of the copies and the move in a disk record that has changed.
    pub fn follow(&mut self, before: Option<&DiskRecord>, after: Option<&DiskRecord>) {
        let now = self.now();
        if let Some(gone) = before.filter(|_| after.is_none()) {
            self.unprotected.remove(&gone.id);
        }
        let others =
            (after.into_iter().flat_map(DiskRecord::copies)).filter(|it| it.1 != Role::Owner);
        (self.to_recheck).extend(others.map(|(at, _)| at.host.clone()));
        let old_job = before.and_then(|record| record.moving.as_ref());
        let new_id = after.and_then(|record| Some(record.moving.as_ref()?.id));
        let ended_job = old_job.filter(|job| Some(job.id) != new_id);
        if let Some(progress) = ended_job.and_then(|job| self.progress.get_mut(&job.id)) {
            progress.ended = Some(now);
        }
        if let Some(job) = after.and_then(|record| record.moving.as_ref()) {
            let old_job = old_job.filter(|old| old.id == job.id);
            let progress = self
                .progress
                .entry(job.id)
                .or_insert(MoveProgress::new(now));
            let is_new_stage = |old: &Move| {
                (old.admitted, old.background, &old.to) != (job.admitted, job.background, &job.to)
            };
            if old_job.is_none_or(is_new_stage) {
                self.newly_queued.extend((!job.admitted).then_some(job.id));
                progress.is_heard |= old_job.is_none_or(|old| !old.admitted);
                *progress = MoveProgress {
                    since: now,
                    contact: now,
                    advanced: now,
                    pace: Pace::default(),
                    headway: Headway::new(now),
                    watch: Default::default(),
                    ..*progress
                };
            }
        }
        for location in after.into_iter().flat_map(DiskRecord::standby_locations) {
            self.unmarked.extend(after.map(|record| record.id));
            if before.is_none_or(|before| before.role(location.copy).is_none()) {
                let promoted = old_job.filter(|job| job.successor == location.copy);
                let old = promoted.and_then(|job| self.lags.get(&job.to.copy));
                let mut lag = old.map_or(Lag::new(now), |old| old.inherited(now));
                if after.is_some_and(|record| record.inherits_point(location.copy)) {
                    lag.had_point = Some(true);
                } else {
                    self.seeding
                        .extend(after.map(|record| (location.copy, record.id)));
                }
                self.lags.insert(location.copy, lag);
            }
        }
        for (location, _) in before.into_iter().flat_map(DiskRecord::copies) {
            // Any host can have a copy listed under any id, even one that another disk uses.
            let retired = before.and_then(|before| before.retired_copy(location.copy));
            if retired.is_some_and(|retired| retired.was_found) {
                continue;
            }
            let role = after.and_then(|after| after.role(location.copy));
            if role != Some(Role::Standby) {
                self.lags.remove(&location.copy);
                self.seeding.remove(&location.copy);
                self.seeded_for.remove(&location.copy);
                self.seeding_paces.remove(&location.copy);
            }
            if role.is_none() {
                let marks = self.high_water_marks.get_mut(&location.host);
                marks.and_then(|marks| marks.remove(&location.copy));
            }
        }
    }

    /// Notes that the registry's entry for `host` has changed, and forgets a host that has none any more. Returns
    /// whether that has changed the prerequisites that every libvirt service is asked about.
    pub fn follow_host(&mut self, catalog: &Catalog, host: &HostName) -> bool {
        (self.attention).note_entry(catalog, host, self.hosts.get(host));
        if catalog.hosts.contains_key(host) {
            return false;
        }
        self.index_guests(host, &Default::default());
        if let Some(status) = self.hosts.remove(host) {
            self.roll_calls.remove(host, &status, &[]);
        }
        self.announced_up.remove(host);
        self.to_recheck.remove(host);
        self.joining.remove(host);
        self.set_libvirt(host, None)
    }

    /// Remembers why `disk` could not be created, for the request that is waiting for it.
    pub fn note_creation_failure(&mut self, disk: DiskId, reason: String) {
        self.creation_failures.truncate(CREATION_FAILURES_KEPT);
        self.creation_failures.push_front((disk, reason));
    }

    /// Why `disk` could not be created, if that failure was recent.
    pub fn creation_failure(&self, disk: DiskId) -> Option<&str> {
        self.creation_failures
            .iter()
            .find(|(id, _)| *id == disk)
            .map(|(_, reason)| reason.as_str())
    }
}

impl MoveProgress {
    fn new(now: Seconds) -> Self {
        Self {
            is_heard: false,
            move_stats: MoveStats::default(),
            last_stats: None,
            since: now,
            contact: now,
            answered: None,
            received_bytes: 0,
            least_remaining_bytes: u64::MAX,
            advanced: now,
            pace: Pace::default(),
            headway: Headway::new(now),
            watch: Default::default(),
            ended: None,
            announced: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_keeps_pausing_finds_a_silent_host_down_but_not_just_after_a_pause() {
        let host = "ash".parse().unwrap();
        let mut fleet = Fleet::new(&Catalog::default());
        let mut is_down_at = |now| {
            fleet.note_awake(now);
            fleet.is_known_down(&host, now)
        };
        let first_run = [1.0, 2.0, 3.0].map(&mut is_down_at);
        assert_eq!(first_run, [false; 3]);
        let second_run = [7.0, 8.0, 9.0, 10.0].map(&mut is_down_at);
        assert_eq!(second_run, [false, false, true, true]);
        let third_run = [14.0, 15.0, 16.0].map(&mut is_down_at);
        assert_eq!(third_run, [false, false, true]);
    }
}
