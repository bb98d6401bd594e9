//! Loses the registry, or restores it from a backup, while hosts are down.
//!
//! One host goes down, and its disks may be promoted elsewhere. Then the registry forgets that. The
//! host that was down returns first, and one that knows of the promotion returns some seconds
//! later. No host loses its storage in this round, so together the hosts know all that happened.

use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{Cli, Node, wait_for};

use super::{Nemesis, outage::Outage, weighted};
use crate::{
    harness::{Aftermath, Aim, COMMAND_TIMEOUT, may_fail, sleep_ms},
    history::{Fault, FaultKind, Order, RECOVERY, Recovery, SECOND, Time},
    waits,
};

impl<'a> Nemesis<'a> {
    /// Runs one such round. `kind` says whether the new registry is filled from a backup.
    pub(super) fn replace_registry(&self, kind: FaultKind, random: &mut Rng) -> Result<Aftermath> {
        let backup = self.cluster.sandbox().path("registry-backup.json");
        let backup = (kind == FaultKind::RegistryRestored).then_some(backup);
        if let Some(backup) = &backup {
            self.cluster.back_up_registry(backup)?;
            sleep_ms(random.u64(..3000));
        }
        let outages = [
            (FaultKind::Kill, 3),
            (FaultKind::PowerCut, 3),
            (FaultKind::Pause, 1),
        ];
        let (first_outage, late) = self.overtake_an_owner(&outages, random)?;
        let late = self.delay_peer(late, random)?;

        let controllers = self.stop_controllers_and_read_registry(random)?;
        let start = self.harness.now();
        // An empty registry takes the version of its first controller, and turns older agents away. So during an
        // upgrade the runbook has an older controller start first.
        let starting = self
            .cluster
            .with_role(tidewater_rig::Role::Controller)
            .filter(|_| backup.is_none());
        let installed = Vec::from_iter(starting.map(|node| (node, node.installed())));
        for (node, _) in &installed {
            node.install(&self.first_binary);
        }
        self.cluster.replace_registry(backup.as_deref())?;
        controllers
            .into_iter()
            .try_for_each(|outage| self.end_outage(outage))?;
        for (node, binary) in &installed {
            node.install(binary);
        }
        // Only the lost registry could have told that these snapshots are old.
        self.saved_states.lock().clear();
        self.end_outage(first_outage)?;
        sleep_ms(random.u64(2000..6000));
        self.end_outage(late)?;

        let aftermath = Aftermath {
            may_need_operator: true,
            ..self.aftermath(None)
        };
        self.await_corrected_registry(kind, start, &aftermath);
        self.delete_resurrected_disks();
        Ok(aftermath)
    }

    /// Silences one host with one of the weighted `outages`, preferably an owner whose standby is
    /// about to be promoted, and then stops the operators. Returns that outage, and another host
    /// that should return later: the disk's new owner, if it has one.
    pub(super) fn overtake_an_owner(
        &self,
        outages: &[(FaultKind, usize)],
        random: &mut Rng,
    ) -> Result<(Outage<'a>, &'a Node)> {
        let promotion = self.await_promotion();
        let first = promotion
            .as_ref()
            .map_or_else(|| self.any_agent(random), |(_, owner)| owner);
        let kind = weighted(outages.iter().copied(), random).expect("there is a choice");
        let outage = self.begin_outage(first, kind, random)?;
        let new_owner = promotion.and_then(|(disk, _)| self.await_new_owner(&disk, first));
        sleep_ms(random.u64(100..1500));

        // A command to a registry that has gone back might be about a disk as it once was.
        self.harness.stop_operators();
        let others = self
            .harness
            .hosts
            .keys()
            .filter(|host| *host != first.name());
        let late = new_owner.or_else(|| random.choice(others.cloned().collect::<Vec<_>>()));
        let late = late.expect("a cluster has more than one host");
        Ok((outage, self.cluster.node(&late)))
    }

    /// Kills the controllers, and records what their store holds. The history then has every move
    /// and every standby that a host can have acted on, although the store is about to forget them.
    pub(super) fn stop_controllers_and_read_registry(
        &self,
        random: &mut Rng,
    ) -> Result<Vec<Outage<'a>>> {
        let outages = self.kill_controllers(random)?;
        self.cluster
            .read_stopped_registry(|cli| self.read_registry(cli))?;
        Ok(outages)
    }

    /// Records a sighting of every move, and then a view of every disk under test.
    pub(super) fn read_registry(&self, cli: &Cli) -> Result<()> {
        let cli = cli.with_timeout(COMMAND_TIMEOUT);
        wait_for("the registry to be read", RECOVERY, || {
            let moves = self.harness.ask(|_| cli.moves());
            for job in moves.value? {
                self.harness.saw_move(moves.span, &job);
            }
            let disks = self.harness.ask(|_| cli.disks());
            let subjects = self.harness.subjects();
            for disk in disks.value? {
                if subjects.iter().any(|subject| subject.name == disk.name) {
                    self.harness.saw_disk(disks.span, &disk);
                }
            }
            Ok(())
        })
    }

    /// Waits a few seconds for an operator who is about to promote a standby that is in sync.
    /// Returns that disk and its owner.
    fn await_promotion(&self) -> Option<(String, &'a Node)> {
        let until = self.harness.now() + 6 * SECOND;
        while self.harness.now() < until {
            let aim = self.harness.await_aim(Duration::from_secs(1));
            if let Some(Aim::Promotion {
                disk,
                owner,
                is_in_sync: true,
            }) = aim
            {
                return Some((disk, self.cluster.node(&owner)));
            }
        }
        None
    }

    /// Waits a few seconds for `disk` to be seen on another host than `old_owner`.
    fn await_new_owner(&self, disk: &str, old_owner: &Node) -> Option<String> {
        let until = self.harness.now() + 5 * SECOND;
        while self.harness.now() < until {
            match self.harness.last_view(disk) {
                Some(view) if view.owner != old_owner.name() => return Some(view.owner),
                _ => sleep_ms(50),
            }
        }
        None
    }

    /// Waits until every host is up and no disk waits any more, apart from the lost ones, and gives
    /// the alerts' commands meanwhile. Then it records the fault `kind`, from `start` until now. The
    /// registry's answers are judged again from here on.
    pub(super) fn await_corrected_registry(
        &self,
        kind: FaultKind,
        start: Time,
        aftermath: &Aftermath,
    ) {
        let is_corrected = || {
            self.harness.ensure_hosts_are_up()?;
            for subject in self.harness.subjects() {
                let name = &subject.name;
                if !aftermath.lost_disks.contains(name) {
                    waits::ensure_no_wait(self.harness, &self.harness.view(name)?, None)?;
                }
            }
            Ok(())
        };
        // A host that is up has made one report, and it may take a second to correct the registry.
        let corrected = wait_for("the registry to be corrected", RECOVERY, || {
            is_corrected()?;
            sleep_ms(1500);
            is_corrected()
        });
        let span = self.harness.since(start);
        let mut history = self.harness.history.lock();
        if let Err(error) = corrected {
            history.recoveries.push(Recovery {
                span: self.harness.since(aftermath.ended),
                disk: None,
                still_wrong: Some(format!("{error:#}")),
            });
        }
        history.faults.push(Fault {
            span,
            kind,
            off_since: span.end,
            node: None,
            detail: String::new(),
        });
    }

    /// Disks that had been deleted may be listed again. No operator tends them, and they would be
    /// in the way of evacuations. One that can't be deleted now is tried again after the next time.
    /// The deletion is forced, because the backup may list the disk as attached.
    pub(super) fn delete_resurrected_disks(&self) {
        let listed = self
            .harness
            .ask(|cli| cli.disks())
            .value
            .unwrap_or_default();
        let subjects = self.harness.subjects();
        for disk in listed {
            if subjects.iter().any(|subject| subject.name == disk.name) {
                continue;
            }
            if self.delete_by_force(&disk.name).is_err() && disk.waiting.is_some() {
                may_fail(waits::end_wait(self.harness, &disk.name, None));
                may_fail(self.delete_by_force(&disk.name));
            }
        }
    }

    /// If the disk has been under test, the order goes into its history, where it explains the end of its move.
    fn delete_by_force(&self, disk: &str) -> Result<()> {
        let delete = |cli: &Cli| cli.run(&["disk", "delete", disk, "--force"]);
        if self.harness.history.lock().disks.contains_key(disk) {
            let order = Order::Other(format!("disk delete {disk}"));
            return self.harness.order(disk, order, delete);
        }
        Ok(self.harness.ask(delete).value?)
    }
}
