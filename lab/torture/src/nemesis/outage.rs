//! The faults that silence a whole node: a kill, a pause, a power cut, a reboot or a partition.

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{Node, PowerLoss, Role};

use super::Nemesis;
use crate::history::{FaultKind, Time};

/// A node that is silent until this value is given to [`Nemesis::end_outage`].
#[must_use]
pub(super) struct Outage<'a> {
    node: &'a Node,
    kind: FaultKind,
    start: Time,
    /// When the node's process was gone, if the fault ends it.
    off_since: Option<Time>,
    pub(super) detail: String,
}

impl Outage<'_> {
    /// Includes in the fault what was done to the node since `start`.
    pub(super) fn extend_back_to(&mut self, start: Time) {
        self.start = start;
    }
}

impl<'a> Nemesis<'a> {
    /// `kind` is a kill, a pause, a power cut, a reboot, or a partition from every other node. The
    /// power cut of a machine that has an agent is recorded as that agent's, whichever node is named.
    pub(super) fn begin_outage(
        &self,
        node: &'a Node,
        kind: FaultKind,
        random: &mut Rng,
    ) -> Result<Outage<'a>> {
        let first_node = self.cluster.node(node.machine_name());
        let (node, kind) = match (kind, first_node.role()) {
            (FaultKind::RegistryPowerCut, Role::Agent) => (first_node, FaultKind::PowerCut),
            _ => (node, kind),
        };
        self.revive_machine(node)?;
        let start = self.harness.now();
        let mut detail = String::new();
        match kind {
            FaultKind::Kill => node.kill(),
            FaultKind::Pause => node.pause()?,
            FaultKind::PowerCut | FaultKind::RegistryPowerCut => {
                let loss = any_power_loss(random);
                node.cut_power(loss)?;
                detail = format!("{loss:?}");
            }
            FaultKind::Reboot => self.cluster.shut_down_machine(node.name())?,
            FaultKind::Partition => {
                let everyone: Vec<_> = self.cluster.nodes().iter().map(Node::name).collect();
                self.cluster.partition(&[node.name()], &everyone)?;
            }
            other => unreachable!("{other:?} is not an outage"),
        }
        let is_off = !matches!(kind, FaultKind::Pause | FaultKind::Partition);
        Ok(Outage {
            node,
            kind,
            start,
            off_since: is_off.then(|| self.harness.now()),
            detail,
        })
    }

    /// Brings the node back, and records the fault. Ending one partition ends them all.
    pub(super) fn end_outage(&self, outage: Outage) -> Result<()> {
        let Outage {
            node,
            kind,
            start,
            off_since,
            detail,
        } = outage;
        match kind {
            FaultKind::Pause => node.resume()?,
            FaultKind::Partition => self.cluster.heal()?,
            FaultKind::Kill => node.start()?,
            _ => self.cluster.start_machine(node.name())?,
        }
        self.record(kind, node, start, off_since, detail);
        Ok(())
    }

    /// Kills every controller, so that they all forget what the hosts have reported.
    pub(super) fn kill_controllers(&self, random: &mut Rng) -> Result<Vec<Outage<'a>>> {
        let controllers = self.cluster.with_role(Role::Controller);
        controllers
            .map(|node| self.begin_outage(node, FaultKind::Kill, random))
            .collect()
    }

    /// Silences a host that knows what the others have forgotten, for it to return after them. A
    /// machine that holds part of the registry keeps its power, so that etcd loses no second member.
    pub(super) fn delay_peer(&self, node: &'a Node, random: &mut Rng) -> Result<Outage<'a>> {
        let kinds = [
            FaultKind::Partition,
            FaultKind::Pause,
            FaultKind::Kill,
            FaultKind::PowerCut,
        ];
        let is_shared = self.cluster.machine(node.name()).count() > 1;
        let kind = kinds[random.usize(..kinds.len() - usize::from(is_shared))];
        let mut outage = self.begin_outage(node, kind, random)?;
        outage.detail += " of a late peer";
        Ok(outage)
    }
}

pub(super) fn any_power_loss(random: &mut Rng) -> PowerLoss {
    let seed = random.u64(..);
    match (random.bool(), seed % 2) {
        (true, 0) => PowerLoss::Total,
        (true, _) => PowerLoss::PartOfDeviceCache { seed },
        (false, _) => PowerLoss::Partial { seed },
    }
}
