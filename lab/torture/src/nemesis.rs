//! Makes faults, ends them again, and records when each may have been in force.

use std::{
    collections::{HashMap, HashSet},
    thread,
    time::Duration,
};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use tidewater_rig::{Cluster, Node, PowerLoss, Role, Snapshot, wait_until};

use crate::{
    history::{Fault, FaultKind, SECOND, Time},
    stage::{Aim, Stage, sleep_ms},
};

pub(crate) struct Nemesis<'a> {
    cluster: &'a Cluster,
    stage: &'a Stage<'a>,
    crash_points: &'a [String],
    /// The nodes that are under a fault now.
    victims: Mutex<HashSet<&'a str>>,
    /// Healing ends every partition, so there is one at a time.
    network: Mutex<()>,
    /// Each was taken while its agent was down. Its disks have had a new epoch before any later
    /// write, so the registry is a witness that going back to it is a rollback.
    snapshots: Mutex<HashMap<&'a str, Snapshot>>,
}

/// The fault's kind and detail, and when the node went off, if it did.
type Struck = Result<(FaultKind, String, Option<Time>)>;

impl<'a> Nemesis<'a> {
    pub(crate) fn new(cluster: &'a Cluster, stage: &'a Stage, crash_points: &'a [String]) -> Self {
        let (victims, network, snapshots) = Default::default();
        Self { cluster, stage, crash_points, victims, network, snapshots }
    }

    /// Some seconds of faults. Returns, once all have ended, the hosts whose storage is gone.
    pub(crate) fn round(&self, random: &mut Rng) -> Result<Vec<String>> {
        // Alone, since a second fault could silence the only witness.
        if random.u8(..6) == 0 {
            return Ok(vec![self.destroy_storage(random)?]);
        }
        let until = self.stage.now() + random.u64(2 * SECOND..10 * SECOND);
        thread::scope(|scope| {
            let storms: Vec<_> = (0..random.u8(1..=3))
                .map(|_| random.fork())
                .map(|random| scope.spawn(move || self.storm(until, random)))
                .collect();
            storms.into_iter().try_for_each(|storm| storm.join().expect("faults don't panic"))
        })?;
        Ok(Vec::new())
    }

    /// Starts any process that ended by itself, which none may do.
    pub(crate) fn revive(&self, node: &Node) -> Result<()> {
        if let Some(status) = node.exit_status() {
            self.stage.surprise(format!("{} ended by itself: {status}", node.name()));
            node.start()?;
        }
        Ok(())
    }

    fn storm(&self, until: Time, mut random: Rng) -> Result<()> {
        let random = &mut random;
        while self.stage.now() < until {
            sleep_ms(random.u64(..700));
            let aim = random.bool().then(|| self.stage.await_aim(Duration::from_secs(1))).flatten();
            // Some outlast the timeouts and the lag alert.
            let is_long = random.u8(..8) == 0;
            let mut hold_ms = random.u64(if is_long { 5000..10_000 } else { 0..2000 });
            let name = match &aim {
                Some(Aim::Promotion { owner }) => {
                    hold_ms += 2000;
                    owner
                }
                Some(Aim::Handoff { from, to }) if random.u8(..5) > 0 => {
                    if random.bool() {
                        from
                    } else {
                        to
                    }
                }
                None if random.u8(..3) > 0 => self.stage.any_host(random),
                _ => self.any_registry_node(random),
            };
            let node = self.cluster.node(name);
            if self.victims.lock().insert(node.name()) {
                let scale_ms = 8 << random.u32(..5);
                sleep_ms(random.u64(..scale_ms));
                self.inflict(node, aim.as_ref(), || self.strike(node, hold_ms, random))?;
                self.victims.lock().remove(node.name());
            }
        }
        Ok(())
    }

    fn any_registry_node(&self, random: &mut Rng) -> &'a str {
        let nodes = self.cluster.nodes().iter().filter(|node| node.role() != Role::Agent);
        random.choice(nodes.collect::<Vec<_>>()).expect("a cluster has a controller").name()
    }

    fn inflict(
        &self,
        node: &Node,
        aim: Option<&Aim>,
        fault: impl FnOnce() -> Struck,
    ) -> Result<()> {
        self.revive(node)?;
        let start = self.stage.now();
        let (kind, mut detail, off_since) = fault()?;
        detail.extend(aim.map(|aim| format!(" aimed at {aim:?}")));
        let (span, node) = (self.stage.since(start), Some(node.name().into()));
        let off_since = off_since.unwrap_or(span.end);
        self.stage.history.lock().faults.push(Fault { span, kind, off_since, node, detail });
        Ok(())
    }

    fn strike(&self, node: &'a Node, hold_ms: u64, random: &mut Rng) -> Struck {
        let dice = random.u8(..100);
        if dice < 25
            && let Some(_network) = self.network.try_lock()
        {
            return self.partition(node, hold_ms, random);
        }
        if (25..40).contains(&dice) {
            node.pause()?;
            sleep_ms(hold_ms);
            node.resume()?;
            return Ok((FaultKind::Pause, String::new(), None));
        }
        let is_agent = node.role() == Role::Agent;
        let mut detail = String::new();
        if let Some(point) =
            random.choice(self.crash_points).filter(|_| is_agent && dice.is_multiple_of(4))
        {
            node.kill();
            node.start_with(|command| _ = command.env("TIDEWATER_CRASH_AT", point))?;
            let crash = wait_until("the crash", Duration::from_secs(5), || Ok(!node.is_running()));
            detail = format!("{} {point} ", if crash.is_ok() { "at" } else { "short of" });
        }
        let kind = if dice < 62 {
            node.kill();
            FaultKind::Kill
        } else {
            let seed = random.u64(..);
            let loss = if random.bool() { PowerLoss::Total } else { PowerLoss::Partial { seed } };
            node.cut_power(loss)?;
            detail += &format!("{loss:?}");
            if is_agent { FaultKind::PowerCut } else { FaultKind::RegistryPowerCut }
        };
        let off_since = self.stage.now();
        sleep_ms(hold_ms);
        if is_agent && random.u8(..3) == 0 {
            let snapshot = node.snapshot()?;
            self.snapshots.lock().insert(node.name(), snapshot);
        }
        node.start()?;
        Ok((kind, detail, Some(off_since)))
    }

    fn partition(&self, node: &Node, hold_ms: u64, random: &mut Rng) -> Struck {
        let shape = random.u8(..4);
        let mut near = vec![node.name()];
        let mut far = Vec::new();
        for other in self.cluster.nodes().iter().filter(|other| other.name() != node.name()) {
            match shape {
                1 if other.role() == Role::Agent => {}
                2 if other.role() != Role::Agent => {}
                3 if random.bool() => near.push(other.name()),
                _ => far.push(other.name()),
            }
        }
        let (arrow, blocked) = match random.u8(..4) {
            0 => ("to", self.cluster.block(&near, &far)),
            1 => ("from", self.cluster.block(&far, &near)),
            _ => ("to and from", self.cluster.partition(&near, &far)),
        };
        blocked?;
        sleep_ms(hold_ms);
        self.cluster.heal()?;
        Ok((FaultKind::Partition, format!("{near:?} {arrow} {far:?}"), None))
    }

    fn destroy_storage(&self, random: &mut Rng) -> Result<String> {
        let aim = self.stage.await_aim(Duration::from_millis(random.u64(..1000)));
        let node = self.cluster.node(match &aim {
            Some(Aim::Handoff { from, .. }) if random.bool() => from,
            Some(Aim::Handoff { to: host, .. } | Aim::Promotion { owner: host }) => host,
            None => self.stage.any_host(random),
        });
        sleep_ms(random.u64(..50));
        self.inflict(node, aim.as_ref(), || {
            let snapshot = self.snapshots.lock().remove(node.name());
            let kind = match snapshot {
                Some(snapshot) => node.roll_back(&snapshot).map(|()| FaultKind::RolledBack),
                None => node.wipe().map(|()| FaultKind::Emptied),
            }?;
            sleep_ms(random.u64(..2000));
            node.start()?;
            Ok((kind, String::new(), None))
        })?;
        Ok(node.name().into())
    }
}
