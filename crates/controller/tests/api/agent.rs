//! A scripted agent with no data. It follows its orders, wins its compare-and-swaps, and reports
//! what a test tells it to.
//!
//! It keeps what a real agent keeps for roll calls: each copy's doubt, its notes about its replicas,
//! and the proof of its epoch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_api::agent::*;
use tidewater_api::{Client, ClientError};
use tidewater_ownership::{
    Change, CopyId, DiskRecord, DurableEpochs, Epoch, HostName, Mode, MoveStats, Position,
    ReplicaNotes, RevertChange, RevertStage, Role, Sequence, Snapshot, SnapshotReport, Validity,
};
use tokio::task::JoinSet;

use crate::cluster::until;

const TICK: Duration = Duration::from_millis(50);
pub(crate) const ALLOCATED_BYTES: u64 = 1 << 30;
pub(crate) const SNAPSHOT_BYTES: u64 = 1 << 29;
pub(crate) const PAUSE_MICROS: u64 = 4000;

type Script = Box<dyn Fn(&mut Report) + Send>;

/// What the agent knows, and the switches through which a test steers it.
#[derive(Default)]
pub(crate) struct State {
    pub orders: Orders,
    pub copies: BTreeMap<CopyId, CopyReport>,
    pub seen: RegistryMark,
    /// Whether it refrains from taking disks over.
    pub declines: bool,
    /// Edits each report before it is sent.
    pub script: Option<Script>,
    pub refusal: Option<ClientError>,
    /// What the leaders have said of the lag of this host's standbys, and when.
    pub lag_bounds: BTreeMap<CopyId, (LagBound, Instant)>,
    handed_over: Vec<MoveReport>,
    pub arrivals: Vec<Arrival>,
    pub standing: Option<Standing>,
    pub deletions: Vec<Deletion>,
    pub snapshots: BTreeMap<CopyId, Vec<Snapshot>>,
    /// Whether its replicas are sent no snapshots.
    pub misses_snapshots: bool,
    /// Whether it makes sockets, stores attachments, fences the owner for a promotion, and sends its swaps all at once.
    pub follows_attachments: bool,
    /// Whether its owners say at once that they have carried a revert out.
    pub ends_reverts: bool,
}

pub(crate) struct Agent {
    pub name: HostName,
    pub registration: Registration,
    pub state: Arc<Mutex<State>>,
    pub client: Client,
    tasks: JoinSet<()>,
}

impl Agent {
    pub(crate) fn new(name: &str, rack: &str, client: Client) -> Self {
        let registration = Registration {
            rack: rack.to_owned(),
            peer_address: format!("{name}:7001"),
            nbd_address: format!("{name}:10809"),
            data_directory: format!("/data/{name}").into(),
            drives: Default::default(),
            uplink_bytes_per_second: Some(100_000_000),
        };
        let name = name.parse().unwrap();
        Self {
            name,
            registration,
            state: Arc::default(),
            client,
            tasks: JoinSet::new(),
        }
    }

    pub(crate) fn start(&mut self) {
        let name = self.name.clone();
        let state = self.state.clone();
        let client = self.client.clone();
        self.tasks
            .spawn(follow_orders(name.clone(), state.clone(), client.clone()));
        self.tasks
            .spawn(act(name.clone(), state.clone(), client.clone()));
        self.tasks
            .spawn(report(name, self.registration.clone(), state, client));
    }

    pub(crate) async fn stop(&mut self) {
        self.tasks.shutdown().await;
    }

    pub(crate) fn script(&self, script: impl Fn(&mut Report) + Send + 'static) {
        self.state.lock().script = Some(Box::new(script));
    }

    /// Stops the agent as a reboot does, which leaves each of its copies in doubt. A test can roll
    /// the copies back before it starts the agent again.
    pub(crate) async fn reboot(&mut self) {
        self.stop().await;
        let mut state = self.state.lock();
        state.orders = Orders::default();
        state.seen = RegistryMark::default();
        state.copies.values_mut().for_each(doubt);
    }

    /// Reboots the host onto a snapshot that holds `copies`, and starts the agent again.
    pub(crate) async fn revert(&mut self, copies: BTreeMap<CopyId, CopyReport>) {
        self.stop().await;
        self.state.lock().copies = copies;
        self.reboot().await;
        self.start();
    }

    pub(crate) fn copies(&self) -> BTreeMap<CopyId, CopyReport> {
        self.state.lock().copies.clone()
    }

    /// Changes what the agent has stored about `copy`, once it has that copy.
    pub(crate) async fn edit(&self, copy: CopyId, change: impl Fn(&mut CopyReport)) {
        until(async || self.state.lock().copies.get_mut(&copy).map(&change)).await;
    }

    pub(crate) async fn compare_and_swap(
        &self,
        record: &DiskRecord,
        change: Change,
    ) -> Result<CasResponse, ClientError> {
        let request = self.state.lock().request(record, change);
        let answer = self.client.compare_and_swap(&self.name, &request).await?;
        self.state.lock().conclude(&answer);
        Ok(answer)
    }
}

/// Leaves `copy` as it is after its file system has been mounted anew.
pub(crate) fn doubt(copy: &mut CopyReport) {
    copy.is_in_doubt = true;
    copy.open_id = fastrand::u64(1..u64::MAX);
    copy.no_loss_since = None;
    if copy.state == CopyState::Serving {
        copy.state = CopyState::Closed;
    }
}

pub(crate) fn claim(record: &DiskRecord) -> Change {
    let size_bytes = record.size_bytes.max(512);
    Change::Claim {
        copy: record.owner.copy,
        from: record.epoch,
        lost_writes: false,
        size_bytes,
    }
}

async fn follow_orders(name: HostName, state: Arc<Mutex<State>>, client: Client) {
    let mut token = None;
    loop {
        match client.orders(&name, token).await {
            Ok(orders) => {
                token = Some(orders.token);
                state.lock().receive(&name, orders);
            }
            Err(_) => tokio::time::sleep(TICK).await,
        }
    }
}

async fn act(name: HostName, state: Arc<Mutex<State>>, client: Client) {
    loop {
        let swaps = state.lock().swaps(&name);
        let swap = async |request| {
            if let Ok(answer) = client.compare_and_swap(&name, &request).await {
                state.lock().conclude(&answer);
            }
        };
        // The standbys of a VM wait for each other.
        let at_once = if state.lock().follows_attachments {
            usize::MAX
        } else {
            1
        };
        stream::iter(swaps).for_each_concurrent(at_once, swap).await;
        tokio::time::sleep(TICK / 5).await;
    }
}

async fn report(
    name: HostName,
    registration: Registration,
    state: Arc<Mutex<State>>,
    client: Client,
) {
    let incarnation = fastrand::u64(..);
    let mut receipt: Option<(MonotonicTimestamp, Instant)> = None;
    let mut known_generation = 0;
    let mut last_verdicts = Vec::new();
    for number in 1.. {
        let echo = receipt.map(|(stamp, at)| (stamp, at.elapsed().as_micros().try_into().unwrap()));
        let mut report =
            state
                .lock()
                .report(&name, registration.clone(), (incarnation, number), echo);
        report.health.verdicts.clone_from(&last_verdicts);
        let sent_at = Instant::now();
        match client.report(&name, &report).await {
            Ok(Receipt {
                stamp,
                lag_bounds,
                generation,
                arrivals,
                standing,
                verdicts,
                ..
            }) => {
                last_verdicts = verdicts;
                receipt = Some((stamp, Instant::now()));
                let mut state = state.lock();
                state.standing = standing.or(state.standing);
                Arrival::merge(&mut state.arrivals, arrivals, &name);
                for (copy, bound) in lag_bounds {
                    state.lag_bounds.insert(copy, (bound, sent_at));
                }
                // A roll call counts only the reports that were made after this receipt.
                if std::mem::replace(&mut known_generation, generation) != generation {
                    continue;
                }
            }
            Err(ClientError::Unknown(_)) => {}
            Err(refusal) => state.lock().refusal = Some(refusal),
        }
        tokio::time::sleep(TICK).await;
    }
}

impl State {
    fn receive(&mut self, name: &HostName, mut orders: Orders) {
        if orders.mark < self.seen {
            return;
        }
        for old in self
            .orders
            .records
            .iter()
            .filter(|old| old.owner.host == *name)
        {
            let has_left = orders
                .records
                .iter()
                .any(|new| new.id == old.id && new.owner != old.owner);
            self.handed_over
                .extend(move_report(old).filter(|_| has_left).map(|report| {
                    let move_stats = MoveStats {
                        pause_micros: PAUSE_MICROS,
                        ..report.move_stats
                    };
                    MoveReport {
                        phase: Phase::HandedOver,
                        move_stats,
                        ..report
                    }
                }));
        }
        for record in &orders.records {
            for (location, role) in record
                .copies()
                .filter(|(location, _)| location.host == *name)
            {
                if role == Role::Discarded {
                    self.copies.remove(&location.copy);
                    continue;
                }
                if role == Role::Owner
                    && record.epoch > Epoch::UNINITIALIZED
                    && !self.copies.contains_key(&location.copy)
                {
                    continue;
                }
                let copy = self
                    .copies
                    .entry(location.copy)
                    .or_insert_with(|| new_copy(record, location.copy, role));
                copy.size_bytes = record.size_bytes;
                copy.proof = (copy.proof).or(orders.replica_proofs.get(&copy.copy).copied());
                copy.examined_for =
                    (orders.examinations.get(&copy.copy).copied()).or(copy.examined_for);
                follow_record(copy, record, role);
                if self.follows_attachments {
                    copy.attachments = record.attachments.clone();
                    if (record.moving.as_ref())
                        .is_some_and(|it| it.may_fail_over && it.to == *location)
                    {
                        copy.epochs.fence = record.epoch.next();
                    }
                }
                let stored = self.snapshots.entry(copy.copy).or_default();
                let is_ordered = |it: &&Snapshot| {
                    match role {
                    Role::Owner => (orders.host_tasks.iter()).any(
                        |(_, task)| matches!(task, HostTask::TakeSnapshot { id, .. } if *id == it.id),
                    ),
                    Role::Standby | Role::Incoming => !self.misses_snapshots,
                    Role::Retired | Role::Discarded => false,
                }
                };
                let listed = record
                    .snapshots
                    .taken
                    .iter()
                    .chain(&record.snapshots.pending);
                let is_new = |it: &&Snapshot| stored.iter().all(|old| old.id != it.id);
                let new = Vec::from_iter(listed.filter(is_ordered).filter(is_new).cloned());
                stored.extend(new);
                stored.retain(|it| !record.disowns_snapshot(it));
                let bytes = stored.len() as u64 * SNAPSHOT_BYTES;
                copy.snapshots = SnapshotReport::new(Some(record), copy.copy, stored, &[], bytes);
            }
        }
        // The host carries on with what it knows of the disks that are not settled.
        let known = std::mem::take(&mut self.orders.records).into_iter();
        let unsettled = known.filter(|record| {
            record.generation < orders.mark.generation && orders.unsettled.contains(&record.name)
        });
        orders.records.extend(unsettled);
        Deletion::merge(&mut self.deletions, orders.deletions.clone());
        self.seen = orders.mark;
        self.orders = orders;
    }

    /// Stores what a copy must store before it asks for `change`, and returns the request.
    fn request(&mut self, record: &DiskRecord, change: Change) -> CasRequest {
        let asker = change.requesting_copy();
        let mut position = Position::default();
        if let Some(copy) = asker.and_then(|copy| self.copies.get_mut(&copy)) {
            position = copy.durable;
            copy.epochs.asked = copy
                .epochs
                .asked
                .max(change.target_epoch().unwrap_or_default());
            if let Change::MarkInSync { standby, from, .. } = change {
                copy.notes.in_sync = Some((standby, from.epoch));
            }
        }
        CasRequest {
            disk: record.id,
            change,
            seen: self.seen,
            position,
        }
    }

    /// Takes in the answer to a compare-and-swap. A copy that has won an epoch starts to serve.
    fn conclude(&mut self, answer: &CasResponse) {
        let record = &answer.located.record;
        self.seen = self.seen.max(answer.located.mark);
        let Some((grant, copy)) = answer.grant.zip(self.copies.get_mut(&record.owner.copy)) else {
            return;
        };
        copy.epochs.won = grant.epoch;
        copy.proof = Some(grant.proof);
        copy.state = CopyState::Serving;
        copy.point_taken_at = None;
        copy.no_loss_since = Some(record.no_loss_since);
        enter_epoch(copy, grant.epoch);
        follow_record(copy, record, Role::Owner);
    }

    fn swaps(&mut self, name: &HostName) -> Vec<CasRequest> {
        let mut swaps = Vec::new();
        for record in &self.orders.records.clone() {
            if record.generation < self.orders.mark.generation {
                continue;
            }
            let from = record.epoch;
            let mut changes = Vec::new();
            for (location, role) in record
                .copies()
                .filter(|(location, _)| location.host == *name)
            {
                let copy = location.copy;
                let own = self.copies.get(&copy);
                let own = own.filter(|own| own.epochs.validity == Validity::Live);
                let is_approved = own.is_some_and(|own| {
                    record.approves_owner(own.is_in_doubt.then_some(own.open_id))
                });
                let must_claim = own.is_some_and(|own| {
                    own.state != CopyState::Serving || record.approved.is_some()
                });
                let job = record
                    .moving
                    .as_ref()
                    .filter(|job| job.to.copy == copy && job.admitted && !job.held);
                let sync = record.standby.as_ref().filter(|it| it.mode == Mode::Sync);
                let unlisted = sync.and_then(|standby| match standby.in_sync_from {
                    None => Some(&standby.location),
                    Some(_) => (standby.enrolled_replacement())
                        .filter(|it| it.mark().is_none())
                        .map(|it| it.location),
                });
                let is_listed = record
                    .standby
                    .as_ref()
                    .is_some_and(|standby| standby.in_sync_from.is_some());
                let revert = (record.attachments.revert())
                    .filter(|it| self.ends_reverts && it.stage == RevertStage::Begun);
                changes.push(match (role, job, unlisted) {
                    (Role::Discarded, ..) => Change::Release { copy },
                    _ if self.declines => continue,
                    (Role::Owner, ..) if !is_approved => continue,
                    (Role::Owner, ..) if must_claim => claim(record),
                    (Role::Owner, ..) if let Some(revert) = revert => {
                        Change::Revert(RevertChange::End {
                            copy,
                            count: revert.count,
                            position: start_of(from),
                        })
                    }
                    (Role::Owner, _, Some(standby)) => {
                        let from = Position {
                            epoch: from,
                            sequence: Sequence(1),
                        };
                        Change::MarkInSync {
                            copy,
                            standby: standby.copy,
                            from,
                        }
                    }
                    (Role::Standby, Some(job), _) if job.may_fail_over && is_listed => {
                        Change::Failover {
                            copy,
                            from,
                            id: job.id,
                            lost_writes: false,
                        }
                    }
                    (Role::Incoming | Role::Standby, Some(job), _) => Change::Commit {
                        copy,
                        from,
                        id: job.id,
                        move_stats: MoveStats::default(),
                    },
                    _ => continue,
                });
            }
            swaps.extend(
                changes
                    .into_iter()
                    .map(|change| self.request(record, change)),
            );
        }
        swaps
    }

    /// A verification finds every standby equal.
    fn result_of(&self, task: &HostTask) -> Verified {
        let records = self.orders.records.iter();
        let verified =
            records.filter(|it| matches!(task, HostTask::Verify(disk) | HostTask::Audit { disk, .. } if *disk == it.id));
        let compared = verified
            .flat_map(DiskRecord::standby_locations)
            .map(|at| Comparison {
                host: at.host.clone(),
                copy: at.copy,
                bytes_compared: ALLOCATED_BYTES,
                is_incomplete: false,
                bytes_different: 0,
            });
        let snapshots = match task {
            HostTask::TakeSnapshot { id, owners } => (owners.iter())
                .filter_map(|copy| {
                    self.snapshots
                        .get(copy)?
                        .iter()
                        .find(|it| it.id == *id)
                        .cloned()
                })
                .collect(),
            _ => Vec::new(),
        };
        Verified {
            snapshots,
            compared: compared.collect(),
            ..Verified::default()
        }
    }

    fn report(
        &self,
        name: &HostName,
        registration: Registration,
        (incarnation, number): (u64, u64),
        echo: Option<(MonotonicTimestamp, u64)>,
    ) -> Report {
        let owned = || {
            self.orders
                .records
                .iter()
                .filter(|record| record.owner.host == *name)
        };
        let missing = owned()
            .filter(|record| !record.deleted && !self.copies.contains_key(&record.owner.copy));
        let missing = missing.map(|record| CopyReport {
            state: CopyState::Missing,
            ..new_copy(record, record.owner.copy, Role::Owner)
        });
        let standbys = owned().flat_map(|record| {
            record.standby_locations().map(|location| StandbyReport {
                waits_for: None,
                is_limping: false,
                disk: record.id,
                copy: location.copy,
                epoch: record.epoch,
                seeded: Some(true),
                caught_up: true,
                lag_seconds: Some(0.0),
                durable: start_of(record.epoch),
                open_id: 0,
                bytes_per_second: 0,
                bytes_sent: None,
                bytes_remaining: 0,
                error: None,
            })
        });
        let lag_bounds = self.lag_bounds.iter().map(|(copy, (bound, since))| {
            (
                *copy,
                LagBound {
                    seconds: bound.seconds + since.elapsed().as_secs_f64(),
                    ..*bound
                },
            )
        });
        let mut report = Report {
            differing: Vec::new(),
            lag_bounds: lag_bounds.collect(),
            attachments: Default::default(),
            sockets: Default::default(),
            file_bytes_max: None,
            system: None,
            longest_socket_name: None,
            protocol_version: tidewater_version::Version::CURRENT,
            agent: None,
            addresses: Vec::new(),
            is_shutting_down: false,
            runs_vms: false,
            shared_drives: Vec::new(),
            figures: Vec::new(),
            changed_since: None,
            arrivals: self.arrivals.clone(),
            deletions: self.deletions.clone(),
            handoffs: Vec::new(),
            registration,
            incarnation,
            number,
            echo,
            seen: self.seen,
            certificate_expires_at: None,
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            space: vec![Default::default()],
            drives: Vec::new(),
            guests: BTreeMap::new(),
            fillings: BTreeMap::new(),
            filled_drives: BTreeMap::new(),
            activity: None,
            health: Default::default(),
            forwarded_bytes_per_second: 0,
            failing_guests: Default::default(),
            mute_guests: Default::default(),
            second_writers: Default::default(),
            absent_guests: Default::default(),
            fenced_guests: Some(Default::default()),
            unwritten_runs: Default::default(),
            found_sockets: Default::default(),
            foreign_disks: Default::default(),
            tools: Default::default(),
            orders_generation: None,
            standing: self.standing,
            lost_revocation: None,
            recent_certificates: Vec::new(),
            forwarders: Default::default(),
            forwarding_demand: Default::default(),
            copies: self.copies.values().cloned().chain(missing).collect(),
            moves: owned()
                .filter_map(move_report)
                .chain(self.handed_over.iter().cloned())
                .collect(),
            standbys: standbys.collect(),
            host_tasks: self
                .orders
                .host_tasks
                .iter()
                .map(|(id, task)| (*id, Ok(self.result_of(task))))
                .collect(),
        };
        for record in self
            .orders
            .records
            .iter()
            .filter(|_| self.follows_attachments)
        {
            if let Some(attachment) = record.attachments.on(name) {
                (report.sockets).insert(record.name.clone(), Ok("/socket".into()));
                (report.attachments).insert(record.name.clone(), attachment.number);
            }
        }
        self.script.iter().for_each(|script| script(&mut report));
        report
    }
}

/// Does to `copy` what a real agent and its streams would, once `record` gives it `role`.
fn follow_record(copy: &mut CopyReport, record: &DiskRecord, role: Role) {
    copy.kept = copy.kept.or(record.keep_reason(copy.copy));
    copy.notes.seen = copy.notes.seen.max(record.mark());
    // An owner streams once it has claimed its epoch, but never over writes that it may lack.
    let gets_stream = record.approved.is_none()
        && record.provisional.is_none()
        && !record.overlooks(copy.copy, copy.epochs.won, copy.furthest, copy.kept);
    match role {
        Role::Owner if copy.state == CopyState::Serving => {
            copy.notes.replicas = record.replica_locations().cloned().collect();
        }
        Role::Standby | Role::Incoming if gets_stream && copy.furthest.epoch < record.epoch => {
            enter_epoch(copy, record.epoch);
        }
        Role::Retired if record.epoch >= copy.epochs.won && !record.is_awaited(copy.copy) => {
            copy.state = CopyState::Stale;
            copy.epochs.validity = Validity::Stale;
        }
        _ => {}
    }
}

/// Brings `copy` up to date in a new epoch, which ends its doubt.
fn enter_epoch(copy: &mut CopyReport, epoch: Epoch) {
    copy.durable = start_of(epoch);
    copy.furthest = copy.durable;
    copy.is_in_doubt = false;
}

fn start_of(epoch: Epoch) -> Position {
    Position {
        epoch,
        sequence: Sequence(0),
    }
}

fn new_copy(record: &DiskRecord, copy: CopyId, role: Role) -> CopyReport {
    CopyReport {
        disk: record.id,
        name: record.name.clone(),
        copy,
        size_bytes: record.size_bytes,
        imported_path: None,
        in_place_problem: None,
        unenforced_attachments: None,
        awaits_handover: false,
        standby_lacks_attachments: false,
        plain_writer: None,
        state: if role == Role::Owner {
            CopyState::Closed
        } else {
            CopyState::Replica
        },
        epochs: DurableEpochs::default(),
        durable: Position::default(),
        open_id: 0,
        allocated_bytes: ALLOCATED_BYTES,
        data_bytes: None,
        pieces: None,
        write_bytes_per_second: 0,
        writes_per_second: 0,
        flushes_per_second: 0,
        bytes_received: 0,
        no_loss_since: None,
        attachments: Default::default(),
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
        cannot_open: false,
        is_unreadable: false,
        drive: None,
        furthest: Position::default(),
        is_in_doubt: false,
        notes: ReplicaNotes::default(),
        proof: None,
        kept: None,
        provisioning: Default::default(),
        common_point_taken_at: None,
        awaited_standby: None,
        point_taken_at: (role == Role::Standby)
            .then(|| jiff::Timestamp::now().as_millisecond().unsigned_abs()),
        error: None,
    }
}

/// A held move is ready, and any other fills the link.
fn move_report(record: &DiskRecord) -> Option<MoveReport> {
    let job = record.moving.as_ref().filter(|job| job.admitted)?;
    Some(MoveReport {
        disk: record.id,
        id: job.id,
        to: job.to.copy,
        phase: if job.held {
            Phase::Ready
        } else {
            Phase::Copying
        },
        move_stats: MoveStats {
            passes: 1,
            bytes_sent: 1000,
            pause_micros: 0,
        },
        bytes_remaining: if job.held { 0 } else { ALLOCATED_BYTES },
        copy_bytes_per_second: if job.held { 0 } else { 50_000_000 },
        dirty_bytes_per_second: 0,
        throttled: 0.0,
        is_comparing: false,
        is_copied: job.held,
        is_yielding: false,
        waits_for: None,
        is_destination_slow: false,
        cannot_converge: false,
        unreached_by: None,
        peer_silent_seconds: 0.0,
        dirty_map: Vec::new(),
        error: None,
    })
}
