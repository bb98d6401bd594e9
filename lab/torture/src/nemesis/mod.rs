//! Makes faults, ends them again, and records when each may have been in force.
//!
//! Faults come in rounds, and each kind of round has a module of its own. To add a kind of fault,
//! name it in [`FaultKind`], make it in one of those modules, and say in `check` what it excuses.

pub(crate) mod failover;
mod flips;
mod hang;
mod machine;
mod outage;
mod restore;
mod rollback;
mod site;
mod stall;
mod storage;
mod store;
mod storm;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::File,
    io::Write,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_rig::{Cluster, Node, Role, SavedDevice, SavedState};

use crate::{
    harness::{Aftermath, Harness, sleep_ms},
    history::{Fault, FaultKind, Recovery, SECOND, Time},
    mix::Mix,
};

/// Makes one cluster's faults. The name is Jepsen's for this part of a test.
///
/// The run calls [`Nemesis::round`] repeatedly. Every fault of a round has ended and is in the
/// history when that call returns.
pub(crate) struct Nemesis<'a> {
    cluster: &'a Cluster,
    harness: &'a Harness<'a>,
    mix: Mix,
    /// The kinds of fault that this run asked for.
    kinds: &'a BTreeSet<FaultKind>,
    crash_points: &'a [String],
    /// The binary with which the cluster began.
    first_binary: PathBuf,
    /// The machines that are under a storm's fault now.
    victims: Mutex<HashSet<&'a str>>,
    /// Healing ends every partition, so a storm has one at a time.
    network: Mutex<()>,
    /// Copies of agents' directories, each taken while its agent was down. Its disks get a new
    /// epoch before any later write, so the registry can tell that going back to the copy is a
    /// rollback.
    saved_states: Mutex<HashMap<&'a str, SavedState>>,
    /// A snapshot of one machine's devices, taken since the last loss of any storage.
    saved_machine: Mutex<Option<(&'a Node, SavedDevice)>>,
    /// The disk of each bit that has been flipped, and the offset of its block.
    flipped: Mutex<Vec<(String, u64)>>,
}

#[derive(Clone, Copy, Debug)]
enum Round {
    Storm,
    StallHandoffs,
    HangReplica,
    RollBackDevice,
    ReplaceRegistry(FaultKind),
    RollBackMachine,
    EmptyMachine,
    LoseEtcdMember(FaultKind),
    RollBackEtcdMajority(FaultKind),
    FillRegistry,
    RebootInTurn,
    CutAllPower,
    LoseHostForGood,
    FailHostOver,
    FlipBits,
}

/// Each kind of round, the kind of fault that it is there for, and its weights in the usual mix and
/// in the mix of rollbacks. `journal/torture-faults.md` and `journal/torture-rollbacks.md` explain
/// the weights.
const ROUNDS: [(Round, Option<FaultKind>, usize, usize); 16] = {
    use FaultKind::*;
    [
        (Round::Storm, None, 20, 16),
        (Round::StallHandoffs, Some(ThreadStall), 9, 1),
        (Round::HangReplica, Some(Pause), 3, 1),
        (Round::RollBackDevice, Some(DeviceRolledBack), 5, 0),
        (
            Round::ReplaceRegistry(RegistryRestored),
            Some(RegistryRestored),
            3,
            2,
        ),
        (
            Round::ReplaceRegistry(RegistryLost),
            Some(RegistryLost),
            3,
            1,
        ),
        (Round::RollBackMachine, Some(MachineRolledBack), 0, 12),
        (Round::EmptyMachine, Some(MachineEmptied), 0, 3),
        (
            Round::LoseEtcdMember(EtcdMemberRolledBack),
            Some(EtcdMemberRolledBack),
            0,
            1,
        ),
        (
            Round::LoseEtcdMember(EtcdMemberEmptied),
            Some(EtcdMemberEmptied),
            0,
            1,
        ),
        (
            Round::RollBackEtcdMajority(EtcdMemberRolledBack),
            Some(EtcdMemberRolledBack),
            0,
            4,
        ),
        (
            Round::RollBackEtcdMajority(EtcdMemberEmptied),
            Some(EtcdMemberEmptied),
            0,
            2,
        ),
        (Round::FillRegistry, Some(FullRegistry), 0, 3),
        (Round::RebootInTurn, Some(Reboot), 0, 2),
        (Round::CutAllPower, Some(PowerCut), 0, 2),
        (Round::LoseHostForGood, Some(HostGone), 0, 3),
    ]
};

impl<'a> Nemesis<'a> {
    pub(crate) fn new(
        cluster: &'a Cluster,
        harness: &'a Harness,
        mix: Mix,
        kinds: &'a BTreeSet<FaultKind>,
        crash_points: &'a [String],
    ) -> Self {
        Self {
            cluster,
            harness,
            mix,
            kinds,
            crash_points,
            first_binary: cluster.node("controller-0").installed(),
            victims: Mutex::default(),
            network: Mutex::default(),
            saved_states: Mutex::default(),
            saved_machine: Mutex::default(),
            flipped: Mutex::default(),
        }
    }

    /// Makes some seconds of faults, and returns once all have ended.
    pub(crate) fn round(&self, random: &mut Rng) -> Result<Aftermath> {
        let is_over = AtomicBool::new(false);
        let has_clock_jumps = self.wants(FaultKind::ClockJump) && random.bool();
        let clock_random = random.fork();
        thread::scope(|scope| {
            let clocks =
                has_clock_jumps.then(|| scope.spawn(|| self.jump_clocks(&is_over, clock_random)));
            let aftermath = self.perform(self.choose_round(random), random);
            is_over.store(true, Ordering::Relaxed);
            clocks.map_or(Ok(()), |clocks| clocks.join().expect("faults don't panic"))?;
            aftermath
        })
    }

    fn perform(&self, round: Round, random: &mut Rng) -> Result<Aftermath> {
        self.log(&format!("{round:?} begins"))?;
        let aftermath = match round {
            Round::Storm => self
                .keep_saved_machine(random)
                .and_then(|()| self.storm(random)),
            Round::StallHandoffs => self.stall_handoffs(random),
            Round::HangReplica => self.hang_replica(random),
            Round::RollBackDevice => self.roll_back_device(random),
            Round::ReplaceRegistry(kind) => self.replace_registry(kind, random),
            Round::RollBackMachine => self.roll_back_machine(random),
            Round::EmptyMachine => self.empty_machine(random),
            Round::LoseEtcdMember(kind) => self.lose_etcd_member(kind, random),
            Round::RollBackEtcdMajority(kind) => self.roll_back_etcd_majority(kind, random),
            Round::FillRegistry => self.fill_registry(random),
            Round::RebootInTurn => self.reboot_in_turn(random),
            Round::CutAllPower => self.cut_all_power(random),
            Round::FailHostOver => self.fail_host_over(random),
            Round::FlipBits => self.flip_bits(random),
            Round::LoseHostForGood => self.lose_host_for_good(random),
        }?;
        self.log(&format!("{round:?} leaves {aftermath:?}"))?;
        if aftermath.may_need_operator {
            // Going back to before this loss would undo its settlement, and so make two at a time.
            *self.saved_machine.lock() = None;
        }
        Ok(aftermath)
    }

    /// Logs how long each recovery from the faults that `ended` then has taken, so that a near miss shows.
    pub(crate) fn log_recoveries(&self, ended: Time) -> Result<()> {
        let recoveries = self.harness.history.lock().recoveries.clone();
        let is_due = |it: &&Recovery| it.span.start == ended && it.still_wrong.is_none();
        for Recovery { span, disk, .. } in recoveries.iter().filter(is_due) {
            let seconds = (span.end - ended) as f64 / SECOND as f64;
            let what = disk.as_deref().unwrap_or("every host");
            self.log(&format!("{what} recovered after {seconds:.1} s"))?;
        }
        Ok(())
    }

    /// Adds a line to the log of rounds, which lies beside the nodes' logs.
    fn log(&self, line: &str) -> Result<()> {
        let path = self.cluster.sandbox().log_path("rounds");
        let mut log = File::options().create(true).append(true).open(path)?;
        Ok(writeln!(log, "{:>12} µs: {line}", self.harness.now())?)
    }

    /// Ends a round that could not prepare its fault. The proof of recovery judges whatever was in
    /// the way.
    fn call_off(&self, why: &anyhow::Error) -> Result<Aftermath> {
        self.log(&format!("called off: {why:#}"))?;
        Ok(self.aftermath(None))
    }

    /// Starts a process that ended by itself, which none of Tidewater's may do. An etcd member that
    /// shares an agent's device does so when that device is full or fails.
    pub(crate) fn revive(&self, node: &Node) -> Result<()> {
        if let Some(status) = node.exit_status() {
            let is_excused = match node.role() {
                Role::Etcd => self.mix == Mix::Rollbacks,
                Role::Agent => status.code() == Some(1) && self.could_not_start(node)?,
                Role::Controller => false,
            };
            if !is_excused {
                self.harness
                    .surprise(format!("{} ended by itself: {status}", node.name()));
            }
            node.start()?;
        }
        Ok(())
    }

    /// Whether an agent has refused to start, because its last fault made its files fail just then. Its service
    /// manager would try again.
    fn could_not_start(&self, node: &Node) -> Result<bool> {
        let refusal = "for --data: Input/output error (os error 5)";
        let has_refused = node.log()?.trim_end().ends_with(refusal);
        let history = self.harness.history.lock();
        let last = history.faults.iter().rfind(|fault| {
            fault.kind != FaultKind::ClockJump && fault.node.as_deref() == Some(node.name())
        });
        let kinds = [FaultKind::FailingReads, FaultKind::FailingSyncs];
        Ok(has_refused && last.is_some_and(|fault| kinds.contains(&fault.kind)))
    }

    /// Reboots the machine of a host that a rollout has handed out. That is no fault, so it excuses nothing.
    pub(crate) fn reboot_for_patch(&self, host: &str, random: &mut Rng) -> Result<()> {
        let node = self.cluster.node(host);
        while !self.victims.lock().insert(node.machine_name()) {
            sleep_ms(10);
        }
        let rebooted = self.revive_machine(node).and_then(|()| {
            self.cluster.shut_down_machine(host)?;
            // Some hosts are back before they are missed.
            sleep_ms(random.u64(..4000));
            self.cluster.start_machine(host)
        });
        self.victims.lock().remove(node.machine_name());
        rebooted
    }

    fn revive_machine(&self, node: &Node) -> Result<()> {
        self.cluster
            .machine(node.name())
            .try_for_each(|node| self.revive(node))
    }

    fn choose_round(&self, random: &mut Rng) -> Round {
        if self.mix == Mix::Failovers {
            return if random.bool() {
                Round::FailHostOver
            } else {
                Round::Storm
            };
        }
        if self.wants(FaultKind::FlippedBit) && random.bool() {
            return Round::FlipBits;
        }
        let has_etcd = self.cluster.with_role(Role::Etcd).next().is_some();
        let wanted = ROUNDS.into_iter().filter(|(round, kind, ..)| {
            let needs_etcd = matches!(
                round,
                Round::LoseEtcdMember(_) | Round::RollBackEtcdMajority(_)
            );
            (has_etcd || !needs_etcd)
                && kind.map_or_else(|| self.wants_storms(), |kind| self.wants(kind))
        });
        let weights = wanted.map(|(round, _, usual, rollbacks)| match self.mix {
            Mix::Usual | Mix::Failovers => (round, usual),
            Mix::Rollbacks => (round, rollbacks),
            Mix::Vms | Mix::Rollouts | Mix::Caches | Mix::Flips
                if matches!(round, Round::Storm) =>
            {
                (round, usual)
            }
            Mix::Vms if matches!(round, Round::CutAllPower) => (round, rollbacks),
            Mix::Vms | Mix::Rollouts | Mix::Caches | Mix::Flips => (round, 0),
        });
        weighted(weights, random).unwrap_or(Round::Storm)
    }

    /// Keeps moving the wall clocks of single processes, on top of whatever else goes wrong.
    fn jump_clocks(&self, is_over: &AtomicBool, mut random: Rng) -> Result<()> {
        let nodes = self
            .cluster
            .nodes()
            .iter()
            .filter(|node| node.role() != Role::Etcd);
        let nodes: Vec<_> = nodes.collect();
        while !is_over.load(Ordering::Relaxed) {
            let node = nodes[random.usize(..nodes.len())];
            // Some jumps are longer than `--give-up`, which is ten minutes.
            let seconds = random.i64(60..1200) * if random.bool() { 1 } else { -1 };
            let start = self.harness.now();
            node.set_clock_offset(seconds)?;
            self.record(
                FaultKind::ClockJump,
                node,
                start,
                None,
                format!("{seconds:+} s"),
            );
            for _ in 0..random.u32(20..100) {
                if !is_over.load(Ordering::Relaxed) {
                    sleep_ms(50);
                }
            }
        }
        nodes.iter().try_for_each(|node| node.set_clock_offset(0))
    }

    fn wants(&self, kind: FaultKind) -> bool {
        self.kinds.contains(&kind)
    }

    fn any_agent(&self, random: &mut Rng) -> &'a Node {
        self.cluster.node(self.harness.any_host(random))
    }

    /// Records a fault that began at `start` and has just ended.
    fn record(
        &self,
        kind: FaultKind,
        node: &Node,
        start: Time,
        off_since: Option<Time>,
        detail: String,
    ) {
        let span = self.harness.since(start);
        let off_since = off_since.unwrap_or(span.end);
        let node = Some(node.name().into());
        self.harness.history.lock().faults.push(Fault {
            span,
            kind,
            off_since,
            node,
            detail,
        });
    }

    /// The aftermath of a round whose last fault has just ended.
    fn aftermath(&self, destroyed: Option<&Node>) -> Aftermath {
        Aftermath {
            ended: self.harness.now(),
            destroyed: destroyed.iter().map(|node| node.name().into()).collect(),
            ..Aftermath::default()
        }
    }
}

/// Picks one of `choices`, each with a chance in proportion to its weight.
fn weighted<T: Copy>(choices: impl IntoIterator<Item = (T, usize)>, random: &mut Rng) -> Option<T> {
    let tickets = choices
        .into_iter()
        .flat_map(|(choice, weight)| vec![choice; weight]);
    random.choice(tickets.collect::<Vec<_>>())
}
