//! Makes faults, ends them again, and records when each may have been in force.
//!
//! Faults come in rounds, and each kind of round has a module of its own. To add a kind of fault,
//! name it in [`FaultKind`], make it in one of those modules, and say in `check` what it excuses.

mod outage;
mod restore;
mod rollback;
mod stall;
mod storage;
mod storm;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_rig::{Cluster, Node, Role, Snapshot};

use crate::{
    harness::{Harness, sleep_ms},
    history::{Fault, FaultKind, Time},
};

/// Makes one cluster's faults. The name is Jepsen's for this part of a test.
///
/// The run calls [`Nemesis::round`] repeatedly. Every fault of a round has ended and is in the
/// history when that call returns.
pub(crate) struct Nemesis<'a> {
    cluster: &'a Cluster,
    harness: &'a Harness<'a>,
    /// The kinds of fault that this run asked for.
    kinds: &'a BTreeSet<FaultKind>,
    crash_points: &'a [String],
    /// The nodes that are under a storm's fault now.
    victims: Mutex<HashSet<&'a str>>,
    /// Healing ends every partition, so a storm has one at a time.
    network: Mutex<()>,
    /// Copies of agents' directories, each taken while its agent was down. Its disks get a new
    /// epoch before any later write, so the registry can tell that going back to the copy is a
    /// rollback.
    snapshots: Mutex<HashMap<&'a str, Snapshot>>,
}

/// What a round leaves behind.
pub(crate) struct Aftermath {
    /// When its last fault ended. Recovery is timed from then.
    pub(crate) ended: Time,
    /// The hosts whose storage was emptied or rolled back.
    pub(crate) destroyed: Vec<String>,
}

#[derive(Clone, Copy)]
enum Round {
    Storm,
    StallHandoffs,
    RollBackDevice,
    ReplaceRegistry(FaultKind),
}

impl<'a> Nemesis<'a> {
    pub(crate) fn new(
        cluster: &'a Cluster,
        harness: &'a Harness,
        kinds: &'a BTreeSet<FaultKind>,
        crash_points: &'a [String],
    ) -> Self {
        Self {
            cluster,
            harness,
            kinds,
            crash_points,
            victims: Mutex::default(),
            network: Mutex::default(),
            snapshots: Mutex::default(),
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
            let aftermath = match self.choose_round(random) {
                Round::Storm => self.storm(random),
                Round::StallHandoffs => self.stall_handoffs(random),
                Round::RollBackDevice => self.roll_back_device(random),
                Round::ReplaceRegistry(kind) => self.replace_registry(kind, random),
            };
            is_over.store(true, Ordering::Relaxed);
            clocks.map_or(Ok(()), |clocks| clocks.join().expect("faults don't panic"))?;
            aftermath
        })
    }

    /// Starts any process that ended by itself, which none may do.
    pub(crate) fn revive(&self, node: &Node) -> Result<()> {
        if let Some(status) = node.exit_status() {
            self.harness
                .surprise(format!("{} ended by itself: {status}", node.name()));
            node.start()?;
        }
        Ok(())
    }

    /// The weights are explained in `journal/torture-faults.md`.
    fn choose_round(&self, random: &mut Rng) -> Round {
        use FaultKind::{DeviceRolledBack, RegistryLost, RegistryRestored, ThreadStall};
        let rounds = [
            (Round::Storm, 20, self.wants_storms()),
            (Round::StallHandoffs, 9, self.wants(ThreadStall)),
            (Round::RollBackDevice, 5, self.wants(DeviceRolledBack)),
            (
                Round::ReplaceRegistry(RegistryRestored),
                3,
                self.wants(RegistryRestored),
            ),
            (
                Round::ReplaceRegistry(RegistryLost),
                3,
                self.wants(RegistryLost),
            ),
        ];
        let wanted = rounds.into_iter().filter(|(_, _, is_wanted)| *is_wanted);
        weighted(wanted.map(|(round, weight, _)| (round, weight)), random).unwrap_or(Round::Storm)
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
        let destroyed = destroyed
            .map(|node| node.name().into())
            .into_iter()
            .collect();
        Aftermath {
            ended: self.harness.now(),
            destroyed,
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
