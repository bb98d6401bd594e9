//! Boots a host from a snapshot of its device that was taken while it ran.
//!
//! The checker excuses the loss of no flushed write for this. Every write that the snapshot lacks
//! must therefore have a witness, which is a controller or a replica that saw the disk at a later
//! position. If the controllers stay up, they are the witnesses. If they are killed together with
//! the host, the witnesses are the disk's standby and its move's destination, and those return
//! late. A disk that has neither is flushed before the snapshot, and kept idle until the host is
//! back.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use tidewater_rig::{MoveState, Node, StandbyState};

use super::Nemesis;
use crate::{
    harness::{Aftermath, Subject, sleep_ms},
    history::{Action, Export, FaultKind, SECTORS},
    rivals,
    session::{self, Session},
};

/// How long the witnesses are given to hear of a flush. Hosts report, and standbys make a point,
/// about once a second. The rest is for a busy machine.
pub(super) const WITNESS_TIME_MS: u64 = 3500;

/// How long the nemesis waits for the answer to a request of its own.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A disk whose owner is about to be rolled back.
struct DiskAtRisk {
    subject: Arc<Subject>,
    epoch: u64,
    /// The hosts that receive its writes as they happen.
    peers: Vec<String>,
}

impl<'a> Nemesis<'a> {
    pub(super) fn roll_back_device(&self, random: &mut Rng) -> Result<Aftermath> {
        // An operator who removed a standby or aborted a move would remove a witness.
        self.harness.stop_operators();
        self.harness.await_stopped_operators();
        // Most moves that are under way end within this time, and would otherwise spoil the round.
        sleep_ms(500);
        let Ok((node, disks)) = self.choose_owner(random) else {
            return Ok(self.aftermath(None));
        };
        let kills_controllers = random.u8(..3) > 0;
        let has_witness = |disk: &&DiskAtRisk| !kills_controllers || !disk.peers.is_empty();
        let (witnessed, unwitnessed): (Vec<_>, Vec<_>) = disks.iter().partition(has_witness);

        // With idle guests, a flush is the only thing that happens after the snapshot.
        let are_guests_idle = random.bool();
        let idle = disks
            .iter()
            .filter(|disk| are_guests_idle || !has_witness(disk));
        let idle_guests: Vec<_> = idle.map(|disk| disk.subject.quiet.write()).collect();
        let submit = |disks: &[&DiskAtRisk], action: &dyn Fn(&Subject) -> Action| {
            disks.iter().all(|disk| {
                self.submit(node, &disk.subject, action(&disk.subject))
                    .is_ok()
            })
        };
        let sector = random.u32(..SECTORS);
        let write = |subject: &Subject| session::write(subject, sector..sector + 1, false);
        let flush = |_: &Subject| Action::Flush;

        let is_prepared = submit(&unwitnessed, &flush) && submit(&witnessed, &write);
        sleep_ms(random.u64(..2500));
        let saved_state = node.save_device()?;
        let is_flushed =
            (are_guests_idle || submit(&witnessed, &write)) && submit(&witnessed, &flush);
        if !is_prepared || !is_flushed || !self.owns_no_others(node, &disks) {
            // Some write might have no witness. The proof of recovery judges any errors.
            return Ok(self.aftermath(None));
        }
        sleep_ms(WITNESS_TIME_MS);

        let controllers = if kills_controllers {
            self.kill_controllers(random)?
        } else {
            Vec::new()
        };
        self.revive(node)?;
        let start = self.harness.now();
        node.roll_back_device(&saved_state)?;
        let off_since = self.harness.now();
        self.saved_states.lock().remove(node.name());
        let peers: BTreeSet<_> = disks.iter().flat_map(|disk| &disk.peers).collect();
        let delay = |peer: &String| self.delay_peer(self.cluster.node(peer), random);
        let late_peers: Vec<_> = peers.into_iter().map(delay).collect::<Result<_>>()?;
        controllers
            .into_iter()
            .try_for_each(|outage| self.end_outage(outage))?;
        node.start()?;
        let detail = if are_guests_idle {
            "between a write and its flush"
        } else {
            "under load"
        };
        self.record(
            FaultKind::DeviceRolledBack,
            node,
            start,
            Some(off_since),
            detail.into(),
        );

        drop(idle_guests);
        sleep_ms(random.u64(2000..5000));
        late_peers
            .into_iter()
            .try_for_each(|outage| self.end_outage(outage))?;
        Ok(self.aftermath(Some(node)))
    }

    /// Picks a host, preferably the owner of a disk that has a peer, and lists the disks it owns.
    fn choose_owner(&self, random: &mut Rng) -> Result<(&'a Node, Vec<DiskAtRisk>)> {
        let moves = self.harness.ask(|cli| cli.moves()).value?;
        let mut disks = Vec::new();
        for subject in self.harness.subjects() {
            let view = self.harness.view(&subject.name)?;
            let standby = view
                .standby
                .filter(|standby| standby.state == StandbyState::Current);
            let ready = moves.iter().filter(|job| job.state == MoveState::Ready);
            let destinations = ready
                .filter(|job| job.disk == view.name)
                .flat_map(|job| job.to.clone());
            let peers = destinations.chain(standby.map(|standby| standby.host));
            let peers = peers.filter(|peer| *peer != view.owner).collect();
            disks.push((
                view.owner,
                DiskAtRisk {
                    subject,
                    epoch: view.epoch,
                    peers,
                },
            ));
        }
        let with_peers: Vec<_> = disks
            .iter()
            .filter(|(_, disk)| !disk.peers.is_empty())
            .collect();
        let node = match random.choice(with_peers) {
            Some((owner, _)) => self.cluster.node(owner),
            None => self.any_agent(random),
        };
        let owned = disks.into_iter().filter(|(owner, _)| owner == node.name());
        Ok((node, owned.map(|(_, disk)| disk).collect()))
    }

    /// False if a move has brought `node` a disk since `disks` were listed. If that was before the
    /// snapshot, nothing has made sure that the disk's later writes have a witness.
    fn owns_no_others(&self, node: &Node, disks: &[DiskAtRisk]) -> bool {
        self.harness.subjects().iter().all(|subject| {
            self.harness.view(&subject.name).is_ok_and(|view| {
                let is_listed =
                    |disk: &DiskAtRisk| disk.subject.name == view.name && disk.epoch == view.epoch;
                view.owner != node.name() || disks.iter().any(is_listed)
            })
        })
    }

    /// Sends one request, as a guest that is recorded like any other.
    pub(super) fn submit(&self, node: &Node, subject: &Subject, action: Action) -> Result<()> {
        let view = self.harness.view(&subject.name)?;
        rivals::open_for_writing(self.harness, subject, &view, node.name(), REQUEST_TIMEOUT)?
            .submit(vec![action])
    }

    /// Connects to the plain `follow/` export on `host`, as a guest that is recorded like any other.
    pub(super) fn follow<'b>(&'b self, host: &str, subject: &'b Subject) -> Result<Session<'b>> {
        Session::open(self.harness, subject, host, Export::Follow, REQUEST_TIMEOUT)
    }
}
