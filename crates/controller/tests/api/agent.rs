//! A scripted agent with no data. It follows its orders, wins its compare-and-swaps, and reports
//! what a test tells it to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_api::agent::*;
use tidewater_api::{Client, ClientError};
use tidewater_ownership::{
    Change, CopyId, DiskRecord, DurableEpochs, Epoch, HostName, Mode, MoveStats, Position,
    Predecessors, Role, Sequence, Validity,
};
use tokio::task::JoinSet;

const TICK: Duration = Duration::from_millis(50);
pub(crate) const ALLOCATED_BYTES: u64 = 1 << 30;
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
    lag_bounds: BTreeMap<CopyId, (LagBound, Instant)>,
    handed_over: Vec<MoveReport>,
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

    pub(crate) async fn compare_and_swap(
        &self,
        record: &DiskRecord,
        change: Change,
        possible_owners: &[&str],
    ) -> Result<CasResponse, ClientError> {
        let possible_owners = possible_owners
            .iter()
            .map(|host| host.parse().unwrap())
            .collect();
        let seen = self.state.lock().seen;
        self.client
            .compare_and_swap(
                &self.name,
                &CasRequest {
                    disk: record.id,
                    change,
                    seen,
                    possible_owners,
                    noted: RecordMark::default(),
                },
            )
            .await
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
        for request in swaps {
            let Ok(answer) = client.compare_and_swap(&name, &request).await else {
                continue;
            };
            let mut state = state.lock();
            state.seen = state.seen.max(answer.located.mark);
            let asker = request.change.requesting_copy().unwrap();
            if let Some((copy, epoch)) = state
                .copies
                .get_mut(&asker)
                .zip(request.change.target_epoch())
                && answer.won
            {
                copy.epochs.won = epoch;
                copy.state = CopyState::Serving;
            }
        }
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
    for number in 1.. {
        let echo = receipt.map(|(stamp, at)| (stamp, at.elapsed().as_micros().try_into().unwrap()));
        let report = state
            .lock()
            .report(&name, registration.clone(), (incarnation, number), echo);
        let sent_at = Instant::now();
        match client.report(&name, &report).await {
            Ok(Receipt {
                stamp, lag_bounds, ..
            }) => {
                receipt = Some((stamp, Instant::now()));
                let mut state = state.lock();
                for (copy, bound) in lag_bounds {
                    state.lag_bounds.insert(copy, (bound, sent_at));
                }
            }
            Err(ClientError::Unknown(_)) => {}
            Err(refusal) => state.lock().refusal = Some(refusal),
        }
        tokio::time::sleep(TICK).await;
    }
}

impl State {
    fn receive(&mut self, name: &HostName, orders: Orders) {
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
                if matches!(role, Role::Standby | Role::Incoming)
                    && copy.epochs.won == Epoch::UNINITIALIZED
                {
                    copy.predecessors = record.predecessors_of_next_owner();
                }
                if role == Role::Retired && record.epoch >= copy.epochs.won {
                    copy.state = CopyState::Stale;
                    copy.epochs.validity = Validity::Stale;
                }
            }
        }
        self.seen = orders.mark;
        self.orders = orders;
    }

    fn swaps(&self, name: &HostName) -> Vec<CasRequest> {
        let mut swaps = Vec::new();
        for record in &self.orders.records {
            let from = record.epoch;
            let mut changes = Vec::new();
            for (location, role) in record
                .copies()
                .filter(|(location, _)| location.host == *name)
            {
                let copy = location.copy;
                let won = self.copies.get(&copy).map(|copy| copy.epochs.won);
                let job = record
                    .moving
                    .as_ref()
                    .filter(|job| job.to.copy == copy && !job.held);
                let unlisted = record
                    .standby
                    .as_ref()
                    .filter(|standby| standby.mode == Mode::Sync && standby.in_sync_from.is_none());
                let is_listed = record
                    .standby
                    .as_ref()
                    .is_some_and(|standby| standby.in_sync_from.is_some());
                changes.push(match (role, job, unlisted) {
                    (Role::Discarded, ..) => Change::Release { copy },
                    _ if self.declines => continue,
                    (Role::Owner, ..) if won == Some(Epoch::UNINITIALIZED) => claim(record),
                    (Role::Owner, _, Some(standby)) => {
                        let from = Position {
                            epoch: from,
                            sequence: Sequence(1),
                        };
                        Change::MarkInSync {
                            copy,
                            standby: standby.location.copy,
                            from,
                        }
                    }
                    (Role::Standby, Some(job), _) if job.may_fail_over && is_listed => {
                        Change::Failover {
                            copy,
                            from,
                            id: job.id,
                            lost_writes: false,
                            position: None,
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
            let request = |change| CasRequest {
                disk: record.id,
                change,
                seen: self.seen,
                possible_owners: Vec::new(),
                noted: RecordMark::default(),
            };
            swaps.extend(changes.into_iter().map(request));
        }
        swaps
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
        let standbys = owned().flat_map(|record| {
            record.standby_locations().map(|location| StandbyReport {
                disk: record.id,
                copy: location.copy,
                epoch: record.epoch,
                seeded: Some(true),
                caught_up: true,
                lag_seconds: Some(0.0),
                durable: Position::default(),
                open_id: 0,
                bytes_per_second: 0,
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
            lag_bounds: lag_bounds.collect(),
            attachments: Default::default(),
            sockets: Default::default(),
            protocol_version: PROTOCOL_VERSION,
            changed_since: None,
            registration,
            incarnation,
            number,
            echo,
            seen: self.seen,
            certificate_expires_at: None,
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            guests: BTreeMap::new(),
            forwarded_bytes_per_second: 0,
            failing_guests: Default::default(),
            forwarders: Default::default(),
            forwarding_demand: Default::default(),
            copies: self.copies.values().cloned().collect(),
            moves: owned()
                .filter_map(move_report)
                .chain(self.handed_over.iter().cloned())
                .collect(),
            standbys: standbys.collect(),
            host_tasks: self
                .orders
                .host_tasks
                .iter()
                .map(|(id, _)| (*id, Ok(Verified::default())))
                .collect(),
        };
        self.script.iter().for_each(|script| script(&mut report));
        report
    }
}

fn new_copy(record: &DiskRecord, copy: CopyId, role: Role) -> CopyReport {
    CopyReport {
        disk: record.id,
        name: record.name.clone(),
        copy,
        size_bytes: record.size_bytes,
        imported_path: record.imported_path(copy).cloned(),
        state: if role == Role::Owner {
            CopyState::Closed
        } else {
            CopyState::Replica
        },
        epochs: DurableEpochs::default(),
        durable: Position::default(),
        open_id: 0,
        allocated_bytes: ALLOCATED_BYTES,
        write_bytes_per_second: 0,
        writes_per_second: 0,
        flushes_per_second: 0,
        bytes_received: 0,
        no_loss_since: None,
        attachments: Default::default(),
        cannot_open: false,
        last_heard: None,
        possible_owners: Vec::new(),
        predecessors: Predecessors::default(),
        was_replaced: false,
        is_claiming: false,
        kept: None,
        waiting: None,
        ahead_of_owner: None,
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
        is_yielding: false,
        peer_silent_seconds: 0.0,
        dirty_map: Vec::new(),
        error: None,
    })
}
