//! Sends the controller periodic reports, which are also the host's heartbeat.
//!
//! A report describes every copy, move and standby on the host. [`tidewater_api::reporting`] says how often one is due,
//! and what it leaves out.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tidewater_api::agent::{
    AgentId, Arrival, CopyReport, CopyState, Deletion, MonotonicTimestamp, Receipt, Registration,
    Report, Standing,
};
use tidewater_api::pulse::{Heartbeat, Upgraded};
use tidewater_api::reporting::{Abridger, BUSY_INTERVAL, INTERVAL, interval};
use tidewater_api::{ClientError, ProblemKind};
use tidewater_ownership::{Attachments, CopyId, DurableEpochs, Epoch, Position, ReplicaNotes};
use tidewater_version::Version;
use tokio::time::{sleep, sleep_until};

use super::{addresses, looks, taps};
use crate::context::{Context, Remembered};
use crate::control::activity::ActivityMeter;
use crate::control::lag_bounds::LagBounds;
use crate::control::positions::Positions;
use crate::copy::Meters;
use crate::export::longest_socket_name;
use crate::host::Host;
use crate::host::copy_store::StoreError;
use crate::host::disk::Disk;
use crate::meter::Meter;

/// The interval while a failover to this host is held. The leader releases a VM's promotions only while
/// all of their hosts have reported within 0.2 s. It also holds for a moment after a protected VM was handed
/// to its standbys, since this host may not reboot until it has reported their new common point.
const FAILOVER_INTERVAL: Duration = Duration::from_millis(50);
/// The shortest time between two reports, however many events ask for one. It is a judgement.
const INTERVAL_MIN: Duration = Duration::from_millis(10);

/// Builds reports, and keeps what must be carried from one report to the next.
pub(crate) struct Reporter {
    host: Arc<Host>,
    registration: Registration,
    agent: Option<AgentId>,
    number: u64,
    /// The leader's timestamp on the last receipt, and when that receipt arrived.
    receipt: Option<(MonotonicTimestamp, Instant)>,
    meters: HashMap<CopyId, Meters>,
    forwarded: Meter,
    lag_bounds: LagBounds,
}

/// Reports for as long as the agent runs. It returns only if the cluster rejects the agent before
/// it has accepted any report, or has given its name to another. Such an agent gets no orders, and so
/// would never learn that its copies have been replaced.
pub(crate) async fn keep_reporting(
    host: Arc<Host>,
    registration: Registration,
    agent: AgentId,
    arrivals: &Remembered<Vec<Arrival>>,
    deletions: &Remembered<Vec<Deletion>>,
    standing: &Remembered<Option<Standing>>,
) -> ClientError {
    let context = Arc::clone(&host.context);
    let mut reporter = Reporter::new(host, registration);
    reporter.agent = Some(agent);
    let (mut addresses, runs_vms) = tokio::join!(
        looks::watch(addresses::INTERVAL, addresses::find, addresses::unknown()),
        looks::watch(taps::INTERVAL, taps::find, true),
    );
    let mut positions = Positions::default();
    let mut activity = ActivityMeter::default();
    let mut abridger = Abridger::default();
    let mut is_failing = false;
    let (mut lacked, mut hurry_until) = (0, Instant::now());
    loop {
        positions.raise(&reporter.host).await;
        let begun_at = Instant::now();
        let mut report = reporter.measure();
        report.activity = activity.measure(&reporter.host);
        let lacking = lacking_common_points(&reporter.host, &report);
        if std::mem::replace(&mut lacked, lacking) < lacking {
            hurry_until = Instant::now() + INTERVAL;
        }
        let awaits_point = lacking > 0 && Instant::now() < hurry_until;
        let interval = match awaits_point || has_held_failover(&reporter.host) {
            true => FAILOVER_INTERVAL,
            false => interval(&report, abridger.is_fleet_large),
        };
        if addresses.borrow().has_changed() || reporter.receipt.is_none() {
            abridger.forget();
        }
        report.addresses.clone_from(&addresses.borrow_and_update());
        report.arrivals.clone_from(&arrivals.borrow());
        report.deletions.clone_from(&deletions.borrow());
        report.handoffs.clone_from(&context.handoffs.lock());
        report.standing = *standing.borrow();
        report.is_shutting_down = is_shutting_down();
        report.runs_vms = *runs_vms.borrow();
        // A leader that has missed a report asks for a full one. Until then, reports stay small, so that a fleet
        // without a leader does not flood the other controllers.
        let heartbeat = abridger.heartbeat(report);
        let sent_at = Instant::now();
        match send(&context, &heartbeat).await {
            Ok(receipt) => {
                activity.note_receipt(receipt.stamp, Instant::now());
                if std::mem::take(&mut is_failing) || reporter.receipt.is_none() {
                    tracing::info!("in touch with a controller");
                }
                let generation =
                    std::mem::replace(&mut *context.reports_to.lock(), receipt.generation);
                let former = reporter.receipt.replace((receipt.stamp, Instant::now()));
                // A leader cannot tell the age of a report that does not echo its own clock, so it
                // takes no lag from it.
                if former.is_none_or(|(stamp, _)| stamp.clock != receipt.stamp.clock) {
                    context.report_due.notify_one();
                }
                if !receipt.arrivals.is_empty() {
                    arrivals
                        .change(|known| Arrival::merge(known, receipt.arrivals, context.name()));
                }
                // A registry that was begun after a loss may have an earlier version, until its upgrade is finished too.
                let version = |it: Option<Standing>| it.map(|it| it.cluster_version);
                if receipt.standing.is_some()
                    && version(receipt.standing) >= version(*standing.borrow())
                {
                    standing.change(|known| *known = receipt.standing);
                }
                let version = version(*standing.borrow()).max(Some(Version::FIRST));
                let raise = |known: &mut Option<_>| std::mem::replace(known, version) != version;
                context.cluster_version.send_if_modified(raise);
                context.drives.learn_fill_limit(receipt.fill_limit);
                abridger.is_fleet_large = receipt.wants_fewer_reports;
                // A leader that has not taken the report in has not learnt the earlier verdicts either.
                if !receipt.wants_every_copy {
                    *context.health.verdicts.lock() = receipt.verdicts;
                    context.sessions.note_reported(begun_at);
                    activity.note_delivery();
                }
                for bound in receipt.lag_bounds.values() {
                    context.downlink.observe_lag(bound.seconds, Instant::now());
                }
                reporter.lag_bounds.remember(receipt.lag_bounds, sent_at);
                // A roll call counts only the reports that were made after this receipt.
                if receipt.wants_every_copy || generation != receipt.generation {
                    abridger.forget();
                    continue;
                }
                *context.reported_at.lock() = Some(Instant::now());
            }
            Err(
                error @ ClientError::Refused {
                    kind: ProblemKind::Invalid | ProblemKind::Conflict | ProblemKind::Forbidden,
                    ..
                },
            ) if reporter.receipt.is_none() => {
                return error;
            }
            Err(
                error @ ClientError::Refused {
                    kind: ProblemKind::Superseded,
                    ..
                },
            ) => return error,
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot report to a controller. Guests and mirrors carry on, except that a guest which starts or has just migrated waits for one");
                }
            }
        }
        // Retrying at once, or in unison with other hosts, would keep an overloaded leader
        // overloaded.
        let interval = if is_failing {
            BUSY_INTERVAL.mul_f64(1.0 + 2.0 * fastrand::f64())
        } else {
            interval
        };
        let earliest = Instant::now() + INTERVAL_MIN;
        tokio::select! {
            () = context.report_due.notified() => {}
            () = sleep(interval) => {}
        }
        if Instant::now() < earliest {
            sleep_until(earliest.into()).await;
        }
    }
}

/// Sends `heartbeat` in a form that no controller takes which is older than the cluster has ever been.
async fn send(context: &Context, heartbeat: &Heartbeat) -> Result<Receipt, ClientError> {
    let (client, reached) = (&context.client, *context.cluster_version.borrow());
    let (Heartbeat::Report(report), Some(reached)) =
        (heartbeat, reached.filter(|it| *it >= Version::ADDITIONS))
    else {
        return client.report(context.name(), heartbeat).await;
    };
    let mut answer = client
        .report(context.name(), &Upgraded::Since(reached, report))
        .await;
    if let Err(ClientError::Refused { message, .. }) = &mut answer
        && message.contains("missing field `protocol_version`")
    {
        *message = format!(
            "the leading controller has missed the cluster's upgrade. Upgrade it to version {reached}"
        );
    }
    answer
}

/// Whether systemd has a shutdown or a reboot scheduled, or has begun one. Its files are in memory, so this cannot hang.
fn is_shutting_down() -> bool {
    // Logins are also refused during a boot, with other words.
    let refusal = std::fs::read_to_string("/run/nologin").unwrap_or_default();
    refusal.contains("going down")
        || std::path::Path::new("/run/systemd/shutdown/scheduled").exists()
}

/// Counts the standbys in `report` that need a point in common with others, and have none.
fn lacking_common_points(host: &Host, report: &Report) -> usize {
    let needs_one = |copy: &&CopyReport| {
        let record = host
            .disk(copy.disk)
            .and_then(|disk| disk.record_cache.record());
        record.is_some_and(|it| {
            it.needs_common_point() && it.standby_locations().any(|at| at.copy == copy.copy)
        })
    };
    report
        .copies
        .iter()
        .filter(|copy| copy.common_point_taken_at.is_none())
        .filter(needs_one)
        .count()
}

fn has_held_failover(host: &Host) -> bool {
    let mut records = (host.disks().into_iter()).filter_map(|disk| disk.record_cache.record());
    records.any(|record| record.holds_failover_to(host.context.name()))
}

impl Reporter {
    pub(crate) fn new(host: Arc<Host>, registration: Registration) -> Self {
        Self {
            host,
            registration,
            agent: None,
            number: 0,
            receipt: None,
            meters: HashMap::new(),
            forwarded: Meter::default(),
            lag_bounds: LagBounds::default(),
        }
    }

    /// Builds a full report of the host as it is now. Its rates are measured against earlier calls.
    pub(crate) fn measure(&mut self) -> Report {
        let host = &self.host;
        let context = &self.host.context;
        tidewater_api::suspension::notice();
        let now = Instant::now();
        // A capacity of zero tells the controller that the space is unknown.
        let (mut drives, space) = context.drives.report(&context.config);
        let capacity_bytes = drives.iter().map(|drive| drive.capacity_bytes).sum();
        let free_bytes = drives.iter().map(|drive| drive.free_bytes).sum();
        let file_bytes_max = drives.iter().filter_map(|it| it.file_bytes_max).max();
        self.registration.drives = context.drives.list();
        if drives.len() == 1 && self.registration.drives.in_use.is_empty() {
            drives.retain(|drive| drive.problem.is_some());
        }
        let micros = |since: Instant| {
            u64::try_from(now.saturating_duration_since(since).as_micros()).unwrap_or(0)
        };
        let ended = |(id, result): (&u64, &Option<_>)| Some((*id, result.clone()?));
        self.number += 1;
        // One is picked at random, because one that the registry will not take back must not hide the others.
        let (orders_generation, lost_revocation) = {
            let (generation, lost) = &*context.lost_revocations.lock();
            let turn = (!lost.is_empty()).then(|| fastrand::usize(..lost.len()));
            (*generation, turn.map(|turn| lost[turn].clone()))
        };
        let known = host.known_disks();
        host.guest_list.refresh(host);
        // A guest that returns meanwhile is then in both lists, and never in neither.
        let absent_guests = host.old_list.absent(host);
        let guests = host.guests(&known);
        // A fence that comes meanwhile then shows in `fenced_guests`.
        let attachments = host.attachment_numbers();
        let mut report = Report {
            differing: Vec::new(),
            protocol_version: Version::CURRENT,
            registration: self.registration.clone(),
            agent: self.agent.clone(),
            addresses: Vec::new(),
            is_shutting_down: false,
            runs_vms: false,
            shared_drives: context.shared_drives.lock().clone(),
            incarnation: context.incarnation,
            number: self.number,
            echo: self.receipt.map(|(stamp, at)| (stamp, micros(at))),
            seen: *context.seen.lock(),
            certificate_expires_at: context
                .security
                .expires_at()
                .and_then(|at| at.as_second().try_into().ok()),
            orders_generation,
            standing: None,
            lost_revocation,
            recent_certificates: context.certificates.to_report(),
            capacity_bytes,
            free_bytes,
            file_bytes_max,
            system: Some(tidewater_api::agent::System::read()),
            space,
            drives,
            health: context.health.measure(&context.drives, now),
            guests: guests.all,
            tools: guests.tools,
            foreign_disks: guests.foreign,
            failing_guests: context.guests.failing(&known),
            absent_guests,
            fenced_guests: Some(host.guest_list.fenced(host)),
            unwritten_runs: host.guest_list.unwritten_runs(host),
            found_sockets: host.found_sockets.lock().clone(),
            second_writers: context.guests.second_writers(),
            mute_guests: context.guests.mute(&known),
            forwarders: context.sessions.to_report(),
            sockets: host.sockets.lock().clone(),
            longest_socket_name: Some(longest_socket_name(host)),
            attachments,
            fillings: BTreeMap::new(),
            filled_drives: BTreeMap::new(),
            forwarded_bytes_per_second: self
                .forwarded
                .rate(host.forwarded_bytes.load(Ordering::Relaxed), now),
            forwarding_demand: context.forwarding.demand(now),
            activity: None,
            changed_since: None,
            arrivals: Vec::new(),
            deletions: Vec::new(),
            handoffs: Vec::new(),
            copies: Vec::new(),
            figures: Vec::new(),
            moves: Vec::new(),
            standbys: Vec::new(),
            lag_bounds: self.lag_bounds.at(now),
            host_tasks: host.host_tasks.lock().iter().filter_map(ended).collect(),
        };
        let mut old_meters = std::mem::take(&mut self.meters);
        for disk in host.disks() {
            let copies = disk.copies.borrow().clone();
            for (id, copy) in copies {
                let meters = self
                    .meters
                    .entry(id)
                    .or_insert(old_meters.remove(&id).unwrap_or_default());
                copy.report(&mut report, meters, now);
                if copy.volume.image().failure().is_some() {
                    disk.attention.notify_one();
                }
            }
            report.copies.extend(missing(&disk));
            if let Some(record) = disk.record_cache.record()
                && record.epoch == Epoch::UNINITIALIZED
                && record.owner.host == *context.name()
                && !record.deleted
            {
                let filling = disk.filling.lock().clone().unwrap_or_default();
                report.fillings.insert(record.id, filling);
                let drive = *disk.chosen_drive.lock();
                report.filled_drives.extend(drive.map(|it| (record.id, it)));
            }
        }
        self.lag_bounds.retain(&report.copies);
        report
    }
}

/// Reports the copies of `disk` that are here or should be, and that are not open.
fn missing(disk: &Disk) -> Vec<CopyReport> {
    let record = disk.record_cache.record();
    let unopened = disk.unopened.lock().clone();
    let errors = disk.missing.lock();
    let ids = errors.keys().copied();
    let ids: BTreeSet<_> = ids.chain(unopened.iter().map(|found| found.copy)).collect();
    let report = |copy: CopyId| {
        let found = unopened.iter().find(|found| found.copy == copy);
        let named = record.as_ref().map(|record| (record.id, &record.name));
        let (id, name) = named.or(found.map(|found| (found.disk, &found.name)))?;
        let error = errors.get(&copy);
        let in_place = found.filter(|it| it.is_in_place());
        Some(CopyReport {
            disk: id,
            name: name.clone(),
            copy,
            size_bytes: record.as_ref().map_or(0, |record| record.size_bytes),
            imported_path: in_place.map(|it| it.image.clone()),
            in_place_problem: (in_place.filter(|_| error.is_none()))
                .map(|_| "the file is being copied now".to_owned()),
            awaits_handover: false,
            standby_lacks_attachments: false,
            plain_writer: None,
            drive: None,
            state: error.map_or(CopyState::Closed, |_| CopyState::Missing),
            epochs: DurableEpochs::default(),
            durable: Position::default(),
            allocated_bytes: 0,
            data_bytes: None,
            pieces: None,
            write_bytes_per_second: 0,
            writes_per_second: 0,
            flushes_per_second: 0,
            bytes_received: 0,
            open_id: 0,
            point_taken_at: None,
            common_point_taken_at: None,
            awaited_standby: None,
            no_loss_since: None,
            attachments: Attachments::default(),
            unenforced_attachments: None,
            furthest: Position::default(),
            is_in_doubt: false,
            notes: ReplicaNotes::default(),
            proof: None,
            kept: None,
            provisioning: Default::default(),
            may_be_incomplete: false,
            is_retiring: false,
            is_on_probation: false,
            is_owner_silent: false,
            apply_error: None,
            fault_kind: None,
            unreadable_blocks: Vec::new(),
            uncompared: Vec::new(),
            unchecked_bytes: None,
            examined_for: None,
            was_retired_whole: false,
            forgoes_blocks: false,
            snapshots: Default::default(),
            holds_instant: None,
            cannot_open: error.is_some_and(|error| !matches!(error, StoreError::DirectoryGone)),
            is_unreadable: found.is_some() || error.is_some_and(StoreError::may_hide_copy),
            error: error.map(ToString::to_string),
        })
    };
    let is_closed = |copy: &CopyId| disk.copy(*copy).is_none();
    ids.into_iter()
        .filter(is_closed)
        .filter_map(report)
        .collect()
}
