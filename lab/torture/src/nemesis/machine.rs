//! Takes one machine back in time with everything on it, or empties it.
//!
//! The promises leave out a rollback of writes that no other device holds. The checker excuses no
//! loss for that. Instead this module makes sure that every disk on the machine has a witness, which
//! is a standby or a surviving controller that has seen a later write than any in the snapshot. Such
//! a disk may become unavailable, but may never serve older data. A disk whose sync standby was
//! current, and a disk that another host owns, must recover with every flushed write.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tidewater_rig::{Disk, Node, Role, SavedDevice, StandbyMode, StandbyState, wait_for};

use super::{Nemesis, outage::Outage, rollback::WITNESS_TIME_MS};
use crate::{
    harness::{Aftermath, may_fail, sleep_ms},
    history::{Action, FaultKind, Order, SECTORS},
    session,
};

/// How long a round waits for a disk or a standby that it needs, before it makes no rollback.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);

/// What happens to the machine's storage.
enum Loss {
    Reverted(SavedDevice),
    Emptied,
}

impl Loss {
    fn kind(&self) -> FaultKind {
        match self {
            Self::Reverted(_) => FaultKind::MachineRolledBack,
            Self::Emptied => FaultKind::MachineEmptied,
        }
    }
}

impl<'a> Nemesis<'a> {
    /// Takes a snapshot for a later round to go back to, so that other faults come in between.
    pub(super) fn keep_saved_machine(&self, random: &mut Rng) -> Result<()> {
        let mut kept = self.saved_machine.lock();
        if kept.is_none() && self.wants(FaultKind::MachineRolledBack) {
            let node = self.any_machine(random);
            *kept = Some((node, node.save_device()?));
        }
        Ok(())
    }

    pub(super) fn roll_back_machine(&self, random: &mut Rng) -> Result<Aftermath> {
        self.keep_saved_machine(random)?;
        let kept = self.saved_machine.lock().take();
        let (node, saved_state) = kept.context("a state has just been saved")?;
        sleep_ms(random.u64(..3000));
        self.lose_storage(node, &Loss::Reverted(saved_state), random)
    }

    pub(super) fn empty_machine(&self, random: &mut Rng) -> Result<Aftermath> {
        self.lose_storage(self.any_machine(random), &Loss::Emptied, random)
    }

    /// The first controller's machine is chosen more often, since it has most to forget.
    fn any_machine(&self, random: &mut Rng) -> &'a Node {
        if random.u8(..3) == 0 {
            self.cluster
                .node(self.cluster.node("controller-0").machine_name())
        } else {
            self.any_agent(random)
        }
    }

    fn lose_storage(&self, node: &'a Node, loss: &Loss, random: &mut Rng) -> Result<Aftermath> {
        // An operator who removed a standby would remove a witness.
        self.harness.stop_operators();
        self.harness.await_stopped_operators();
        let has_controller = self
            .cluster
            .machine(node.name())
            .any(|other| other.role() == Role::Controller);
        let takes_registry = self.holds_whole_registry(node);
        let kills_controllers = takes_registry || random.u8(..3) == 0;
        // A controller is told how far a copy has come, and not what its image holds.
        let needs_standby = kills_controllers || has_controller;
        let before = match self.arrange_witnesses(node, needs_standby, random) {
            Ok(views) => views,
            Err(why) => return self.call_off(&why),
        };

        let mut controllers = Vec::new();
        if takes_registry {
            controllers = self.stop_controllers_and_read_registry(random)?;
        }
        self.revive_machine(node)?;
        let start = self.harness.now();
        match loss {
            Loss::Reverted(saved_state) => node.roll_back_device(saved_state)?,
            Loss::Emptied => node.erase_device()?,
        }
        let off_since = self.harness.now();
        let late_peers = self.delay_some_peers(node, random)?;
        if !takes_registry {
            self.read_registry(&self.harness.cli)?;
            if kills_controllers {
                controllers = self.kill_controllers(random)?;
            }
        }
        let lost_disks = self.lost_disks(&before, |disk| disk.owner == node.name());
        controllers
            .into_iter()
            .try_for_each(|outage| self.end_outage(outage))?;
        self.cluster.start_machine(node.name())?;
        let detail = format!("with {} peers delayed", late_peers.len());
        self.record(loss.kind(), node, start, Some(off_since), detail);

        self.promote_until_peers_return(late_peers, random)?;
        self.repair_etcd_member_of(node)?;
        let aftermath = Aftermath {
            lost_disks,
            may_need_operator: true,
            may_have_started_cold: kills_controllers || self.shares_machine_with_registry(node),
            ..self.aftermath(None)
        };
        if takes_registry {
            self.await_corrected_registry(FaultKind::RegistryRolledBack, start, &aftermath);
        }
        self.delete_resurrected_disks();
        Ok(aftermath)
    }

    /// Whether the registry is the embedded one, and lies on the machine of `node`.
    pub(super) fn holds_whole_registry(&self, node: &Node) -> bool {
        self.cluster.with_role(Role::Etcd).next().is_none()
            && self.cluster.node("controller-0").machine_name() == node.machine_name()
    }

    /// Gives each disk that `node` owns a standby if `needs_standby`, flushes a write to it, and
    /// lets the witnesses hear of that. Returns the last view of every disk, by its name.
    fn arrange_witnesses(
        &self,
        node: &Node,
        needs_standby: bool,
        random: &mut Rng,
    ) -> Result<BTreeMap<String, Disk>> {
        let has_witness = |view: &Disk| {
            let mut standby = view.standby.iter();
            !needs_standby || standby.any(|standby| standby.state == StandbyState::Current)
        };
        wait_for("the standbys", PREPARATION_TIMEOUT, || {
            for view in self
                .view_all()?
                .values()
                .filter(|view| view.owner == node.name())
            {
                if view.standby.is_none() && needs_standby {
                    self.add_standby(view, random)?;
                }
                ensure!(has_witness(view), "{} has no current standby", view.name);
            }
            Ok(())
        })?;
        let mut epochs = BTreeMap::new();
        for subject in self.harness.subjects() {
            let view = self.harness.view(&subject.name)?;
            if view.owner == node.name() {
                let sector = random.u32(..SECTORS);
                self.submit(
                    node,
                    &subject,
                    session::write(&subject, sector..sector + 1, false),
                )?;
                self.submit(node, &subject, Action::Flush)?;
                epochs.insert(view.name, view.epoch);
            }
        }
        sleep_ms(WITNESS_TIME_MS);
        let views = self.view_all()?;
        for view in views.values().filter(|view| view.owner == node.name()) {
            let witness_time = Duration::from_millis(WITNESS_TIME_MS).as_secs_f64();
            let has_the_flush = view
                .standby
                .iter()
                .any(|standby| standby.lag_seconds < witness_time);
            ensure!(
                epochs.get(&view.name) == Some(&view.epoch),
                "{} has moved",
                view.name
            );
            ensure!(
                has_witness(view) && (has_the_flush || !needs_standby),
                "{} has no witness",
                view.name
            );
        }
        Ok(views)
    }

    fn add_standby(&self, view: &Disk, random: &mut Rng) -> Result<()> {
        let others = self
            .harness
            .hosts
            .keys()
            .filter(|host| **host != view.owner);
        let host = random
            .choice(others.collect::<Vec<_>>())
            .context("a cluster has more than one host")?;
        let mut arguments = vec!["standby", "add", &view.name, "--to", host];
        arguments.extend((random.u8(..3) > 0).then_some("--sync"));
        let order = Order::Other(arguments.join(" "));
        self.harness
            .order(&view.name, order, |cli| cli.run(&arguments))
    }

    /// Runs `disk show` for every disk under test.
    pub(super) fn view_all(&self) -> Result<BTreeMap<String, Disk>> {
        let subjects = self.harness.subjects();
        let view = |name: &String| Ok((name.clone(), self.harness.view(name)?));
        subjects.iter().map(|subject| view(&subject.name)).collect()
    }

    /// The disks whose last view `is_hit`, except those that had a current sync standby in the same
    /// epoch `before`. Their epochs are noted, since only the registry still knows of those.
    pub(super) fn lost_disks(
        &self,
        before: &BTreeMap<String, Disk>,
        is_hit: impl Fn(&Disk) -> bool,
    ) -> BTreeSet<String> {
        let mut lost = BTreeSet::new();
        for (name, before) in before {
            let Some(last) = self.harness.last_view(name) else {
                continue;
            };
            let is_same_epoch = last.epoch == before.epoch;
            // A silent host's copies may be listed with less detail.
            let was_hit = is_hit(&last) || is_same_epoch && is_hit(before);
            let was_in_sync = before.standby.iter().any(|standby| {
                standby.mode == StandbyMode::Sync && standby.state == StandbyState::Current
            });
            if was_hit && !(is_same_epoch && was_in_sync) {
                self.harness
                    .record(name, |history| history.destroyed_epoch = Some(last.epoch));
                lost.insert(name.clone());
            }
        }
        lost
    }

    /// Silences about half of the other hosts, any of which may know what `node` has forgotten.
    fn delay_some_peers(&self, node: &Node, random: &mut Rng) -> Result<Vec<Outage<'a>>> {
        let mut peers: Vec<_> = self.cluster.with_role(Role::Agent).collect();
        peers.retain(|peer| peer.name() != node.name() && random.bool());
        peers
            .into_iter()
            .map(|peer| self.delay_peer(peer, random))
            .collect()
    }

    /// Brings the late peers back after some seconds. Meanwhile an impatient operator tries to
    /// promote standbys, which must be refused or lose nothing.
    pub(super) fn promote_until_peers_return(
        &self,
        late_peers: Vec<Outage>,
        random: &mut Rng,
    ) -> Result<()> {
        // The longer delay outlasts any timeout that a host might be tempted to apply.
        let is_long = !late_peers.is_empty() && random.u8(..4) == 0;
        let delay_ms = random.u64(if is_long { 11_000..14_000 } else { 2000..5000 });
        thread::scope(|scope| {
            for subject in self.harness.subjects() {
                let after_ms = random.u64(..delay_ms);
                if random.bool() {
                    scope.spawn(move || {
                        sleep_ms(after_ms);
                        let name = &subject.name;
                        may_fail(
                            self.harness
                                .order(name, Order::Promote, |cli| cli.standby_promote(name)),
                        );
                    });
                }
            }
            sleep_ms(delay_ms);
            late_peers
                .into_iter()
                .try_for_each(|outage| self.end_outage(outage))
        })
    }
}
