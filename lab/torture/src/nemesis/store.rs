//! Faults of the registry's own storage: an etcd member that comes back old or empty, and a full
//! file system.

use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{Node, Role, SavedState, wait_until};

use super::Nemesis;
use crate::{
    harness::{Aftermath, sleep_ms},
    history::FaultKind,
};

/// How long an etcd member is given to serve, before its operator replaces it.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

impl<'a> Nemesis<'a> {
    /// Takes one member back, or empties it if `kind` says so, while the two others are healthy.
    /// The registry forgets nothing, so this excuses nothing.
    pub(super) fn lose_etcd_member(&self, kind: FaultKind, random: &mut Rng) -> Result<Aftermath> {
        let [member, ..] = self.shuffled_members(random);
        let saved_state = saved_state_for(member, kind)?;
        sleep_ms(random.u64(..3000));
        let start = self.harness.now();
        take_back(member, saved_state.as_ref())?;
        // The others need this long to elect a leader, if the member was theirs.
        sleep_ms(random.u64(2500..4000));
        member.start()?;
        self.repair_etcd_member_of(member)?;
        self.record(kind, member, start, None, String::new());
        Ok(self.aftermath(None))
    }

    /// Takes one member back while another lags and the third is down. The first two then form a
    /// majority that has forgotten the last seconds, while the controllers keep running. In those
    /// seconds a standby may have been promoted, and its former owner returns before it does.
    pub(super) fn roll_back_etcd_majority(
        &self,
        kind: FaultKind,
        random: &mut Rng,
    ) -> Result<Aftermath> {
        let [old, lagging, third] = self.shuffled_members(random);
        let saved_state = saved_state_for(old, kind)?;
        let lag = self.begin_outage(lagging, FaultKind::Kill, random)?;
        let outages = [
            (FaultKind::Partition, 3),
            (FaultKind::Pause, 1),
            (FaultKind::Kill, 1),
        ];
        let (first_outage, late) = self.overtake_an_owner(&outages, random)?;

        // No host may act on anything that the registry decides after it has been read.
        let names = |role| {
            self.cluster
                .with_role(role)
                .map(Node::name)
                .collect::<Vec<_>>()
        };
        self.cluster
            .partition(&names(Role::Agent), &names(Role::Controller))?;
        self.read_registry(&self.harness.cli)?;
        let start = self.harness.now();
        third.kill();
        take_back(old, saved_state.as_ref())?;
        self.cluster.heal()?;
        self.end_outage(first_outage)?;
        let late = self.delay_peer(late, random)?;
        // An empty member refuses to start if another can tell it that it once had data.
        old.start()?;
        sleep_ms(1000);
        self.end_outage(lag)?;
        let has_majority = self.await_member(old);
        self.promote_until_peers_return(vec![late], random)?;
        if has_majority {
            // Its log contradicts the majority's, so etcd cannot take it back.
            self.cluster.replace_etcd_member(third.name())?;
        } else {
            old.kill();
            third.start()?;
            self.cluster.replace_etcd_member(old.name())?;
            // The other two may have been a majority for a moment before `old` exited. If so, this
            // member's log contradicts theirs, and it answers reads but has missed the replacement.
            let members_known_to = |node: &Node| self.cluster.etcd_members_known_to(node.name());
            let agreed = wait_until("etcd's members to agree", MEMBER_TIMEOUT, || {
                Ok(members_known_to(third)? == members_known_to(old)?)
            });
            if agreed.is_err() {
                self.cluster.replace_etcd_member(third.name())?;
            }
        }
        let detail = if has_majority {
            "beside a lagging member"
        } else {
            "and it exited"
        };
        self.record(kind, old, start, None, detail.into());
        let aftermath = Aftermath {
            may_need_operator: true,
            ..self.aftermath(None)
        };
        self.await_corrected_registry(FaultKind::RegistryRolledBack, start, &aftermath);
        self.delete_resurrected_disks();
        Ok(aftermath)
    }

    /// Replaces the etcd member on the machine of `node`, if there is one and it does not serve.
    pub(super) fn repair_etcd_member_of(&self, node: &Node) -> Result<()> {
        let members = self
            .cluster
            .machine(node.name())
            .filter(|other| other.role() == Role::Etcd);
        members
            .filter(|member| !self.await_member(member))
            .try_for_each(|member| self.cluster.replace_etcd_member(member.name()))
    }

    /// Keeps the file systems under the registry full for some seconds, in which an agent may die.
    /// No controller is restarted, so it must recover by itself.
    pub(super) fn fill_registry(&self, random: &mut Rng) -> Result<Aftermath> {
        let mut stores: Vec<_> = self.cluster.with_role(Role::Etcd).collect();
        random.shuffle(&mut stores);
        stores.truncate(random.usize(1..=3));
        if stores.is_empty() {
            stores.push(self.cluster.node("controller-0"));
        }
        let start = self.harness.now();
        let fill = || stores.iter().try_for_each(|node| node.fill_file_system());
        self.repeat_for(random.u64(..3000), fill)?;
        let agent = self.any_agent(random);
        let outage = random
            .bool()
            .then(|| self.begin_outage(agent, FaultKind::Kill, random))
            .transpose()?;
        self.repeat_for(random.u64(..4000), fill)?;
        for node in stores {
            node.free_file_system()?;
            self.revive_machine(node)?;
            let machine = self.cluster.node(node.machine_name());
            self.record(FaultKind::FullRegistry, machine, start, None, String::new());
        }
        outage.map_or(Ok(()), |outage| self.end_outage(outage))?;
        Ok(self.aftermath(None))
    }

    /// Waits until an etcd member serves or has exited, and returns whether it serves.
    fn await_member(&self, member: &Node) -> bool {
        let served = wait_until("an etcd member", MEMBER_TIMEOUT, || {
            Ok(!member.is_running() || self.cluster.is_etcd_member_healthy(member.name()))
        });
        served.is_ok() && member.is_running()
    }

    fn shuffled_members(&self, random: &mut Rng) -> [&'a Node; 3] {
        let mut members = ["etcd-0", "etcd-1", "etcd-2"].map(|name| self.cluster.node(name));
        random.shuffle(&mut members);
        members
    }
}

/// Copies a member's files, unless it is going to be emptied.
fn saved_state_for(member: &Node, kind: FaultKind) -> Result<Option<SavedState>> {
    if kind == FaultKind::EtcdMemberEmptied {
        return Ok(None);
    }
    member.pause()?;
    let saved_state = member.save_state();
    member.resume()?;
    saved_state.map(Some)
}

fn take_back(member: &Node, saved_state: Option<&SavedState>) -> Result<()> {
    saved_state.map_or_else(
        || member.wipe(),
        |saved_state| member.roll_back(saved_state),
    )
}
