//! A random history of a sync standby: its enrollment, its loss, and its promotion by a
//! failover or a handoff.
//!
//! There are two hosts, and neither is told anything except through its own queues. So the first
//! owner can go on running, and taking its guests' requests, after the standby has won the disk.
//! Requests pass the real gate and wait for the real standby's acknowledgement.
//!
//! - [`driver`] carries out the effects of each host's `CopyMachine`.
//! - [`handoff`] runs the operations of a handoff.
//! - [`link`] is the stream between the hosts.
//! - [`requests`] submits the guests' requests, and checks the replies against a [`ledger`].
//! - [`blocking`] keeps the requests' blocking work deterministic.

mod blocking;
mod driver;
mod handoff;
mod ledger;
mod link;
mod requests;

use std::time::Instant;

use tidewater_device::SECTOR_BYTES;
use tidewater_ownership::{
    AttachmentNumber, Change, CopyId, DiskRecord, Epoch, Event, FailoverEvent, Mode, Position,
    StreamState,
};

use self::blocking::BlockingPool;
use self::driver::Enrolling;
use self::ledger::Ledger;
use self::link::Link;
use self::requests::{PendingRequest, Takeover};
use crate::disk::{Disk, Fault, index};
use crate::host::{Host, random_fault, refill};
use crate::random::{any, random_limits};
use crate::registry::{Registry, location};

/// The index of the host that owns the disk at first.
const FIRST_OWNER: usize = 0;
/// The index of the host that is the standby at first, and the owner once it has been promoted.
const STANDBY: usize = 1;
/// The copy that the record names as the next standby. It is never created.
const SUCCESSOR: CopyId = CopyId(3);

/// How many steps a history takes while the faults last. This is a judgement: it leaves time for
/// the standby to be enrolled and lost several times.
const STEPS: usize = 1500;
/// How many steps the last failover gets before the standby's device is repaired. Most failovers
/// need fewer.
const FAULTY_FAILOVER_STEPS: usize = 300;
/// How many steps without faults a history may take to reach a state that it must reach.
const CALM_STEPS_MAX: usize = 50_000;

#[derive(Clone, Copy, Debug)]
enum Step {
    Submit,
    PollRequest,
    RunBlockingWork,
    Connect,
    AdvanceLink,
    Exchange,
    ReportStream,
    DeliverRequest,
    SendRecord,
    DeliverMessage,
    AdvanceEnrollment,
    AdvanceFailover,
    AdvanceHandoff,
    TimeOutHandoff,
    EnforceAttachments,

    Attach,
    Promote,
    StartHandoff,
    AbortPromotion,
    TimeOutEnrollment,
    MisreportStream,
    Disconnect,
    ToggleIsolation,
    Arm,
    Crash,
    Repair,
}

/// The steps that keep the system going, with their weights.
const CALM_STEPS: [(Step, usize); 15] = [
    (Step::Submit, 40),
    (Step::PollRequest, 100),
    (Step::RunBlockingWork, 12),
    (Step::Connect, 10),
    (Step::AdvanceLink, 40),
    (Step::Exchange, 30),
    (Step::ReportStream, 8),
    (Step::DeliverRequest, 16),
    (Step::SendRecord, 8),
    (Step::DeliverMessage, 40),
    (Step::AdvanceEnrollment, 24),
    (Step::AdvanceFailover, 16),
    (Step::AdvanceHandoff, 30),
    (Step::TimeOutHandoff, 1),
    (Step::EnforceAttachments, 8),
];

/// The faults and the operator's commands, with their weights.
const DISTURBANCES: [(Step, usize); 11] = [
    (Step::Attach, 2),
    (Step::Promote, 3),
    (Step::StartHandoff, 1),
    (Step::AbortPromotion, 1),
    (Step::TimeOutEnrollment, 2),
    (Step::MisreportStream, 2),
    (Step::Disconnect, 1),
    (Step::ToggleIsolation, 1),
    (Step::Arm, 3),
    (Step::Crash, 1),
    (Step::Repair, 3),
];

/// A host, and the state that its process loses in a crash.
struct Node {
    host: Host,
    /// The newest record that this process has received.
    record: DiskRecord,
    /// Whether this process has opened its gate at any time.
    has_opened: bool,
    requests: Vec<PendingRequest>,
    enrollment: Option<Enrolling>,
    /// The result that the failover's operation will have.
    failover_result: Option<FailoverEvent>,
}

/// Everything that one history consists of.
struct Cluster {
    nodes: [Node; 2],
    registry: Registry,
    pool: BlockingPool,
    now: Instant,
    sectors: u64,
    /// Whether faults may strike a host while it starts.
    has_faults: bool,

    link: Option<Link>,
    /// The state of the stream that the first owner's machine was last told of.
    reported_stream: StreamState,
    /// The durable position that the standby last reported to the first owner.
    standby_position: Position,
    /// Whether the first owner can reach neither the standby nor the registry. It keeps running,
    /// but is not restarted if it crashes.
    is_owner_isolated: bool,

    /// What each host's guests have been told. The standby's starts as a copy of the other.
    ledgers: [Ledger; 2],
    /// The start of the write session that the guests are in.
    no_loss_since: Epoch,
    takeover: Option<Takeover>,
    /// Every attachment that the registry has granted, oldest first.
    attachments: Vec<AttachmentNumber>,
    /// The newest attachment that has had a write acknowledged.
    newest_writer: Option<AttachmentNumber>,
}

/// Runs one random history in which the standby comes to own the disk. The caller seeds `fastrand`
/// first.
pub fn explore_failover() {
    let mut cluster = Cluster::new();
    let calm = CALM_STEPS.map(|(step, weight)| vec![step; weight]).concat();
    cluster.run_until(&calm, "a new disk is served", |cluster| {
        cluster.nodes[FIRST_OWNER].has_opened
    });
    cluster.registry.order(&Change::AddStandby {
        location: location(cluster.copy(STANDBY)),
        mode: Mode::Sync,
    });

    // Each history makes some queues slower than others, and leaves some disturbances out.
    let slowed =
        CALM_STEPS.map(|(step, weight)| vec![step; (weight * any(&[1, 4, 4, 8])).div_ceil(4)]);
    let disturbances = DISTURBANCES.map(|(step, weight)| vec![step; weight * any(&[0, 1, 1, 3])]);
    let with_faults = [slowed.concat(), disturbances.concat()].concat();
    cluster.has_faults = true;
    for _ in 0..STEPS {
        cluster.take_step(any(&with_faults));
    }
    trace!(
        "the faults end; the standby has won: {}",
        cluster.has_standby_won()
    );
    cluster.finish(&calm);
}

impl Node {
    fn new(host: Host, record: DiskRecord) -> Self {
        Self {
            host,
            record,
            has_opened: false,
            requests: Vec::new(),
            enrollment: None,
            failover_result: None,
        }
    }
}

impl Cluster {
    fn new() -> Self {
        let limits = random_limits();
        let sectors = fastrand::u64(1..any(&[40, 200]));
        let size_bytes = sectors * SECTOR_BYTES;
        let ids = [CopyId(1), CopyId(2)];
        let registry = Registry::new(ids[FIRST_OWNER], size_bytes);
        let nodes = ids.map(|copy| {
            let host = Host::install(Disk::new(limits), copy, size_bytes, false);
            Node::new(host, registry.record().clone())
        });
        Self {
            nodes,
            no_loss_since: registry.record().no_loss_since,
            registry,
            pool: BlockingPool::new(),
            now: Instant::now(),
            sectors,
            has_faults: false,
            link: None,
            reported_stream: StreamState::Lost,
            standby_position: Position::default(),
            is_owner_isolated: false,
            ledgers: [Ledger::new(index(sectors)), Ledger::new(index(sectors))],
            takeover: None,
            attachments: Vec::new(),
            newest_writer: None,
        }
    }

    fn copy(&self, node: usize) -> CopyId {
        self.nodes[node].host.copy()
    }

    fn is_down(&self, node: usize) -> bool {
        self.nodes[node].host.disk.is_down()
    }

    fn has_standby_won(&self) -> bool {
        self.registry.record().owner.copy == self.copy(STANDBY)
    }

    /// Takes `step` on a random host, and then restarts the hosts that have crashed.
    fn take_step(&mut self, step: Step) {
        let node = any(&[FIRST_OWNER, STANDBY]);
        trace!("{step:?}, node {node}");
        let disk = self.nodes[node].host.disk.clone();
        match step {
            Step::Submit => self.submit(node),
            Step::PollRequest => self.poll_request(node),
            Step::RunBlockingWork => self.pool.run_queued(),
            Step::Connect => self.connect(),
            Step::AdvanceLink => self.step_link(),
            Step::Exchange => self.exchange(),
            Step::ReportStream => self.report_stream(),
            Step::DeliverRequest => self.deliver_request(),
            Step::SendRecord => self.send_record(node),
            Step::DeliverMessage => self.deliver_message(node),
            Step::AdvanceEnrollment => self.advance_enrollment(false),
            Step::AdvanceFailover => self.advance_failover(),
            Step::EnforceAttachments => self.enforce_attachments(node),
            Step::Attach => self.attach(),
            Step::AdvanceHandoff => self.advance_handoff(),
            Step::TimeOutHandoff => self.time_out_handoff(),
            Step::StartHandoff => self.start_handoff(),
            Step::Promote => self.promote(),
            Step::AbortPromotion => self.registry.abort_move(),
            Step::TimeOutEnrollment => self.advance_enrollment(true),
            Step::MisreportStream => {
                self.reported_stream = any(&[StreamState::Lost, StreamState::CaughtUp]);
            }
            Step::Disconnect => self.link = None,
            Step::ToggleIsolation => self.is_owner_isolated = !self.is_owner_isolated,
            Step::Arm => disk.arm(random_fault(), fastrand::u32(..any(&[8, 80]))),
            Step::Crash => disk.crash(any(&[Fault::Kill, Fault::PowerCut])),
            Step::Repair => self.repair(node),
        }
        while self.is_down(FIRST_OWNER) && !self.is_owner_isolated {
            self.restart(FIRST_OWNER);
        }
        while self.is_down(STANDBY) {
            self.restart(STANDBY);
        }
    }

    /// Starts a move to the standby that only a handoff can complete.
    fn start_handoff(&mut self) {
        if self.registry.record().moving.is_none() && !self.has_standby_won() {
            self.registry
                .start_move(self.copy(STANDBY), SUCCESSOR, false);
        }
    }

    /// Asks for a promotion, as an operator would, if the record lists the standby as in sync. The
    /// standby's device is often about to fail, so that faults strike the failover itself.
    fn promote(&mut self) {
        let record = self.registry.record();
        let has_begun = record.moving.as_ref().is_some_and(|job| job.may_fail_over);
        if record.in_sync().is_none() || has_begun {
            return;
        }
        self.registry.abort_move();
        self.registry
            .start_move(self.copy(STANDBY), SUCCESSOR, true);
        if self.has_faults && fastrand::bool() {
            self.is_owner_isolated = true;
            self.arm_standby();
        }
    }

    /// Makes one of the standby's next few storage operations meet a fault. An error is the most
    /// likely one, because a failed sync loses writes while the process goes on.
    fn arm_standby(&self) {
        let fault = any(&[Fault::Error, random_fault()]);
        let disk = &self.nodes[STANDBY].host.disk;
        disk.arm(fault, fastrand::u32(..any(&[2, 8, 30])));
    }

    /// Repairs the device of `node`, and restarts the process if the device's faults have harmed
    /// it.
    fn repair(&mut self, node: usize) {
        let host = &self.nodes[node].host;
        host.disk.heal();
        refill(&host.reserve);
        if host.has_failed() {
            host.disk.crash(Fault::Kill);
        }
    }

    fn restart(&mut self, node: usize) {
        // The dead process's blocking work must fail now, and not run against the new process.
        self.pool.run_queued();
        if node == FIRST_OWNER {
            self.link = None;
            self.reported_stream = StreamState::Lost;
        } else if let Some(link) = &mut self.link {
            link.is_receiving = false;
        }
        let target = &mut self.nodes[node];
        target.requests.clear();
        target.enrollment = None;
        target.failover_result = None;
        target.has_opened = false;
        target.host.restart(self.has_faults, |_| Ok(()));
        if node == FIRST_OWNER && !self.has_standby_won() {
            let [owner, standby] = self.nodes.each_ref().map(|node| &node.host.volume);
            assert!(
                standby.highest_known_position() <= owner.durable_position(),
                "a sound owner is not accused"
            );
        }
        self.raise(node, Event::RecordReceived(self.registry.record().clone()));
    }

    fn run_until(&mut self, steps: &[Step], promise: &str, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..CALM_STEPS_MAX {
            if is_done(self) {
                return;
            }
            self.take_step(any(steps));
        }
        panic!("{promise}, but that has not happened in {CALM_STEPS_MAX} steps");
    }

    /// Cuts the first owner off or cuts its power, and asks for a promotion. The standby's device
    /// may fail during the failover.
    fn lose_owner(&mut self, calm: &[Step]) {
        self.is_owner_isolated = true;
        if fastrand::bool() {
            self.nodes[FIRST_OWNER].host.disk.crash(Fault::PowerCut);
        }
        self.promote();
        if !self.has_standby_won() && fastrand::bool() {
            self.arm_standby();
            for _ in 0..FAULTY_FAILOVER_STEPS {
                self.take_step(any(calm));
            }
            self.repair(STANDBY);
        }
    }

    /// Stops the faults. If the standby does not own the disk yet, it must come to be in sync, and
    /// must then take the disk, by a handoff or from an owner that is dead or silent.
    fn finish(&mut self, calm: &[Step]) {
        self.has_faults = false;
        self.is_owner_isolated = false;
        self.registry.abort_move();
        for node in [FIRST_OWNER, STANDBY] {
            self.repair(node);
            if self.is_down(node) {
                self.restart(node);
            }
        }
        self.run_until(calm, "a sound standby comes to be in sync", |cluster| {
            let is_in_sync = cluster.registry.record().in_sync().is_some()
                && cluster.nodes[STANDBY].host.volume.epochs().fence
                    <= cluster.registry.record().epoch;
            is_in_sync || cluster.has_standby_won()
        });
        for _ in 0..fastrand::u8(..100) {
            self.take_step(any(calm));
        }
        self.run_until(calm, "a sound standby stays in sync", |cluster| {
            cluster.registry.record().in_sync().is_some() || cluster.has_standby_won()
        });

        // Guests keep migrating and being fenced while the disk changes hands.
        let calm = &[calm, &[Step::Attach]].concat();
        if fastrand::u8(..3) == 0 {
            self.start_handoff();
        } else {
            self.lose_owner(calm);
        }
        self.run_until(calm, "a standby that is in sync takes over", |cluster| {
            cluster.nodes[STANDBY].has_opened
        });
        for _ in 0..fastrand::u8(..100) {
            self.take_step(any(calm));
        }
        self.is_owner_isolated = false;
        self.run_until(calm, "the old owner stands down", |cluster| {
            let machine = &cluster.nodes[FIRST_OWNER].host.agent.machine;
            !machine.ownership().is_live()
        });
    }
}
