//! Faults of a whole site: every machine is rebooted in turn, or all lose power at once.
//!
//! If every machine returns, no disk may wait for an operator. If one is gone for good, the commands
//! that the alerts give must start every disk that another host owns.

use std::thread;

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{Node, Role, wait_for};

use super::{Nemesis, outage::any_power_loss};
use crate::{
    harness::{Aftermath, Subject, sleep_ms},
    history::{Action, FaultKind, RECOVERY, Recovery},
    rivals, session, waits,
};

impl<'a> Nemesis<'a> {
    /// Reboots each machine in good order, as when a rack is patched.
    pub(super) fn reboot_in_turn(&self, random: &mut Rng) -> Result<Aftermath> {
        for node in self.shuffled_agents(random) {
            let outage = self.begin_outage(node, FaultKind::Reboot, random)?;
            sleep_ms(random.u64(..1000));
            self.end_outage(outage)?;
            sleep_ms(random.u64(..2000));
        }
        Ok(self.aftermath(None))
    }

    pub(super) fn cut_all_power(&self, random: &mut Rng) -> Result<Aftermath> {
        self.power_cycle(&self.shuffled_agents(random), random)?;
        Ok(self.aftermath(None))
    }

    /// One machine dies for good, and most others lose power with it. Once the disks that it does
    /// not own are served again, an empty machine takes its name.
    pub(super) fn lose_host_for_good(&self, random: &mut Rng) -> Result<Aftermath> {
        let mut others = self.shuffled_agents(random);
        let can_go = others
            .iter()
            .position(|node| !self.holds_whole_registry(node));
        let gone = others.remove(can_go.expect("only one machine can hold the whole registry"));
        others.retain(|_| random.u8(..4) > 0);
        self.harness.stop_operators();
        self.harness.await_stopped_operators();
        let before = match self.view_all() {
            Ok(views) => views,
            Err(why) => return self.call_off(&why),
        };

        self.revive_machine(gone)?;
        let start = self.harness.now();
        gone.cut_power(any_power_loss(random))?;
        let off_since = self.harness.now();
        self.power_cycle(&others, random)?;
        thread::scope(|scope| {
            for subject in self.harness.subjects() {
                scope.spawn(move || self.await_service_without(gone, &subject));
            }
        });
        let lost_disks = self.lost_disks(&before, |disk| disk.owner == gone.name());

        gone.erase_device()?;
        self.cluster.start_machine(gone.name())?;
        self.repair_etcd_member_of(gone)?;
        self.record(
            FaultKind::HostGone,
            gone,
            start,
            Some(off_since),
            String::new(),
        );
        Ok(Aftermath {
            lost_disks,
            may_need_operator: true,
            may_have_started_cold: others
                .iter()
                .chain([&gone])
                .any(|node| self.shares_machine_with_registry(node)),
            ..self.aftermath(None)
        })
    }

    /// Records a failed recovery unless the disk is served in time, or is owned by `gone`.
    fn await_service_without(&self, gone: &Node, subject: &Subject) {
        let start = self.harness.now();
        let served = wait_for("the disk to be served", RECOVERY, || {
            let view = self.harness.view(&subject.name)?;
            if view.owner == gone.name() {
                return Ok(());
            }
            waits::ensure_no_wait(self.harness, &view, Some(gone.name()))?;
            // The guest of an attached disk may have been on the host that is gone.
            let actions = if rivals::is_attached(&view) {
                vec![session::read(0..1)]
            } else {
                vec![session::write(subject, 0..1, false), Action::Flush]
            };
            self.follow(&view.owner, subject)?.submit(actions)
        });
        if let Err(error) = served {
            self.harness.history.lock().recoveries.push(Recovery {
                span: self.harness.since(start),
                disk: Some(subject.name.clone()),
                still_wrong: Some(format!("while {} was gone: {error:#}", gone.name())),
            });
        }
    }

    /// Cuts the power of these machines, and brings them back in another order.
    fn power_cycle(&self, machines: &[&'a Node], random: &mut Rng) -> Result<()> {
        let cut = |node: &&'a Node| self.begin_outage(node, FaultKind::PowerCut, random);
        let mut outages: Vec<_> = machines.iter().map(cut).collect::<Result<_>>()?;
        random.shuffle(&mut outages);
        for outage in outages {
            sleep_ms(random.u64(..1500));
            self.end_outage(outage)?;
        }
        Ok(())
    }

    /// Whether a controller or an etcd member runs on the machine of `node`.
    pub(super) fn shares_machine_with_registry(&self, node: &Node) -> bool {
        let mut nodes = self.cluster.machine(node.name());
        nodes.any(|other| other.role() != Role::Agent)
    }

    fn shuffled_agents(&self, random: &mut Rng) -> Vec<&'a Node> {
        let mut agents: Vec<_> = self.cluster.with_role(Role::Agent).collect();
        random.shuffle(&mut agents);
        agents
    }
}
