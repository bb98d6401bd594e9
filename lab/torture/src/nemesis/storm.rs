//! A storm: overlapping streams of faults, each of which strikes one node after another.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use fastrand::Rng;
use tidewater_rig::{Node, Role, SavedState, wait_until};

use super::{Nemesis, weighted};
use crate::{
    harness::{Aftermath, Aim, sleep_ms},
    history::{FaultKind, SECOND, Time},
};

/// The faults of a storm, with their weights on an agent and on a controller or an etcd member.
const WEIGHTS: [(FaultKind, usize, usize); 14] = [
    (FaultKind::Partition, 8, 5),
    (FaultKind::Pause, 4, 3),
    (FaultKind::Kill, 7, 4),
    (FaultKind::PowerCut, 12, 0),
    (FaultKind::RegistryPowerCut, 0, 7),
    (FaultKind::ThreadStall, 3, 2),
    (FaultKind::SlowReads, 2, 0),
    (FaultKind::SlowSyncs, 3, 5),
    (FaultKind::FailingReads, 2, 0),
    (FaultKind::FailingSyncs, 3, 0),
    (FaultKind::FailingDevice, 2, 0),
    (FaultKind::FullFileSystem, 3, 0),
    (FaultKind::Reboot, 5, 0),
    (FaultKind::DroppedCache, 14, 0),
];

/// The loss of one agent's data directory in the middle of a storm.
enum Destruction<'a> {
    Empty,
    RollBack(&'a Node, SavedState),
}

impl<'a> Nemesis<'a> {
    pub(super) fn wants_storms(&self) -> bool {
        let kinds = WEIGHTS.map(|(kind, _, _)| kind).into_iter();
        kinds
            .chain([FaultKind::Emptied, FaultKind::RolledBack])
            .any(|kind| self.wants(kind))
    }

    pub(super) fn storm(&self, random: &mut Rng) -> Result<Aftermath> {
        let length_ms = random.u64(3000..10_000);
        let start = self.harness.now();
        let until = start + length_ms * SECOND / 1000;
        let destruction = self.choose_destruction(random);
        // Only the controllers' memory can stop a standby that was rolled back from being
        // promoted while its owner is down. Nothing of the kind is needed to notice an empty host.
        let spares_registry = matches!(destruction, Some(Destruction::RollBack(..)));
        thread::scope(|scope| {
            let streams: Vec<_> = (0..random.u8(1..=3))
                .map(|_| random.fork())
                .map(|random| scope.spawn(move || self.stream(until, spares_registry, random)))
                .collect();
            let destroyed = destruction.map(|destruction| {
                sleep_ms(random.u64(..length_ms));
                self.destroy_storage(destruction, random)
            });
            streams
                .into_iter()
                .try_for_each(|stream| stream.join().expect("faults don't panic"))?;
            Ok(Aftermath {
                may_have_started_cold: self.has_struck_registry_since(start),
                ..self.aftermath(destroyed.transpose()?)
            })
        })
    }

    /// Whether a controller or an etcd member has had a fault, other than of its clock.
    fn has_struck_registry_since(&self, start: Time) -> bool {
        let is_of_registry = |name: &String| self.cluster.node(name).role() != Role::Agent;
        self.harness.history.lock().faults.iter().any(|fault| {
            fault.span.end >= start
                && fault.kind != FaultKind::ClockJump
                && fault.node.as_ref().is_some_and(is_of_registry)
        })
    }

    fn stream(&self, until: Time, spares_registry: bool, mut random: Rng) -> Result<()> {
        let random = &mut random;
        while self.harness.now() < until {
            sleep_ms(random.u64(..500));
            let aim = random
                .bool()
                .then(|| self.harness.await_aim(Duration::from_secs(1)))
                .flatten();
            // Some faults last long enough for the timeouts to expire and the lag alert to fire.
            let is_long = random.u8(..8) == 0;
            let mut hold_ms = random.u64(if is_long { 5000..10_000 } else { 0..2000 });
            let node = match &aim {
                Some(Aim::Promotion { owner, .. }) => {
                    hold_ms += 2000;
                    self.cluster.node(owner)
                }
                Some(Aim::Handoff { from, to, .. }) if random.u8(..5) > 0 => {
                    self.cluster.node(if random.bool() { from } else { to })
                }
                None if random.u8(..3) > 0 => self.any_agent(random),
                _ if spares_registry => self.any_agent(random),
                _ => self.any_registry_node(random),
            };
            if self.victims.lock().insert(node.machine_name()) {
                let scale_ms = 8 << random.u32(..5);
                sleep_ms(random.u64(..scale_ms));
                let note = aim
                    .map(|aim| format!(" aimed at {aim:?}"))
                    .unwrap_or_default();
                let struck = self.strike(node, hold_ms, &note, random);
                self.victims.lock().remove(node.machine_name());
                struck.with_context(|| format!("in a fault of {}", node.name()))?;
            }
        }
        Ok(())
    }

    fn any_registry_node(&self, random: &mut Rng) -> &'a Node {
        let nodes = self
            .cluster
            .nodes()
            .iter()
            .filter(|node| node.role() != Role::Agent);
        random
            .choice(nodes.collect::<Vec<_>>())
            .expect("a cluster has a controller")
    }

    /// Makes one fault, holds it for `hold_ms`, and records it with `note` added to its detail.
    fn strike(&self, node: &'a Node, hold_ms: u64, note: &str, random: &mut Rng) -> Result<()> {
        self.revive(node)?;
        let is_agent = node.role() == Role::Agent;
        let wanted = WEIGHTS.into_iter().filter(|(kind, _, _)| self.wants(*kind));
        let wanted =
            wanted.filter(|(kind, ..)| !kind.needs_faulty_device() || node.has_faulty_device());
        let weights =
            wanted.map(|(kind, agent, other)| (kind, if is_agent { agent } else { other }));
        match weighted(weights, random) {
            None => Ok(()),
            Some(FaultKind::Partition) => self.partition(node, hold_ms, note, random),
            Some(FaultKind::ThreadStall) => {
                self.stall_any_thread(node, hold_ms, note, random);
                Ok(())
            }
            Some(FaultKind::FullFileSystem) => self.fill_file_system(node, hold_ms, note, random),
            Some(FaultKind::DroppedCache) => self.drop_cache(node, hold_ms, note, random),
            Some(kind) if kind.needs_faulty_device() => {
                self.break_device(node, kind, hold_ms, note, random)
            }
            Some(kind) => self.silence(node, kind, hold_ms, note, random),
        }
    }

    fn silence(
        &self,
        node: &'a Node,
        kind: FaultKind,
        hold_ms: u64,
        note: &str,
        random: &mut Rng,
    ) -> Result<()> {
        let ends_an_agent = node.role() == Role::Agent && kind != FaultKind::Pause;
        let point = random
            .choice(self.crash_points)
            .filter(|_| ends_an_agent && random.u8(..4) == 0);
        let crash = point.map(|point| self.crash_at(node, point)).transpose()?;
        let mut outage = self.begin_outage(node, kind, random)?;
        if let Some((start, detail)) = crash {
            outage.extend_back_to(start);
            outage.detail.insert_str(0, &detail);
        }
        outage.detail += note;
        sleep_ms(hold_ms);
        if ends_an_agent && self.wants(FaultKind::RolledBack) && random.u8(..3) == 0 {
            let saved_state = node.save_state()?;
            self.saved_states.lock().insert(node.name(), saved_state);
        }
        self.end_outage(outage)
    }

    /// Restarts an agent so that it crashes at `point`, and leaves it down. Returns when that
    /// began, and whether it got there.
    fn crash_at(&self, node: &Node, point: &str) -> Result<(Time, String)> {
        let start = self.harness.now();
        node.kill();
        node.start_with(|command| {
            command.env("TIDEWATER_CRASH_AT", point);
        })?;
        let crash = wait_until("the crash", Duration::from_secs(5), || {
            Ok(!node.is_running())
        });
        node.kill();
        Ok((
            start,
            format!("{} {point} ", if crash.is_ok() { "at" } else { "short of" }),
        ))
    }

    fn partition(&self, node: &Node, hold_ms: u64, note: &str, random: &mut Rng) -> Result<()> {
        let Some(_network) = self.network.try_lock() else {
            return Ok(());
        };
        let shape = random.u8(..4);
        let mut near = vec![node.name()];
        let mut far = Vec::new();
        for other in self
            .cluster
            .nodes()
            .iter()
            .filter(|other| other.name() != node.name())
        {
            match shape {
                1 if other.role() == Role::Agent => {}
                2 if other.role() != Role::Agent => {}
                3 if random.bool() => near.push(other.name()),
                _ => far.push(other.name()),
            }
        }
        let start = self.harness.now();
        let (arrow, blocked) = match random.u8(..4) {
            0 => ("to", self.cluster.block(&near, &far)),
            1 => ("from", self.cluster.block(&far, &near)),
            _ => ("to and from", self.cluster.partition(&near, &far)),
        };
        blocked?;
        sleep_ms(hold_ms);
        self.cluster.heal()?;
        self.record(
            FaultKind::Partition,
            node,
            start,
            None,
            format!("{near:?} {arrow} {far:?}{note}"),
        );
        Ok(())
    }

    /// Plans the loss of an agent's directory, which one storm in three has. A snapshot is chosen
    /// before the storm can take a newer one, so the controllers have had a whole calm in which to
    /// learn what came after it.
    fn choose_destruction(&self, random: &mut Rng) -> Option<Destruction<'a>> {
        if random.u8(..3) > 0 {
            return None;
        }
        let node = self.any_agent(random);
        match self.saved_states.lock().remove(node.name()) {
            Some(saved_state) => Some(Destruction::RollBack(node, saved_state)),
            None => self.wants(FaultKind::Emptied).then_some(Destruction::Empty),
        }
    }

    /// Returns the host whose storage it destroyed.
    fn destroy_storage(&self, destruction: Destruction<'a>, random: &mut Rng) -> Result<&'a Node> {
        let aim = self
            .harness
            .await_aim(Duration::from_millis(random.u64(..1000)));
        let node = match (&destruction, &aim) {
            (Destruction::RollBack(node, _), _) => node,
            (_, Some(Aim::Handoff { from, .. })) if random.bool() => self.cluster.node(from),
            (_, Some(Aim::Handoff { to: host, .. } | Aim::Promotion { owner: host, .. })) => {
                self.cluster.node(host)
            }
            (_, None) => self.any_agent(random),
        };
        while !self.victims.lock().insert(node.machine_name()) {
            sleep_ms(10);
        }
        sleep_ms(random.u64(..50));
        self.revive(node)?;
        let start = self.harness.now();
        let kind = match &destruction {
            Destruction::RollBack(_, saved_state) => {
                node.roll_back(saved_state).map(|()| FaultKind::RolledBack)
            }
            Destruction::Empty => node.wipe().map(|()| FaultKind::Emptied),
        }?;
        // A snapshot from before this would bring back, unwitnessed, what has just been lost.
        self.saved_states.lock().remove(node.name());
        sleep_ms(random.u64(..2000));
        node.start()?;
        let detail = aim
            .map(|aim| format!("aimed at {aim:?}"))
            .unwrap_or_default();
        self.record(kind, node, start, None, detail);
        self.victims.lock().remove(node.machine_name());
        Ok(node)
    }
}
