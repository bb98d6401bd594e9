//! Which host plays the owner's part: how that changes after a handoff, and the owner's restart.

use tidewater_ownership::{CopyId, Epoch, Event, Position};
use tidewater_volume::Succession;

use super::{Peer, World, new_copy};
use crate::agent::Agent;
use crate::disk::Fault;
use crate::guest::expect_equal;
use crate::host::Host;
use crate::random::any;

impl World {
    /// Has the standby restart and take the disk alone, from whichever point it has. It keeps its part, so the history ends.
    pub fn fail_over(&mut self) {
        self.streams = [None, None];
        let standby = &mut self.peers[Peer::Standby as usize];
        standby.disk.crash(any(&[Fault::Kill, Fault::PowerCut]));
        let mut is_first = true;
        standby.restart(self.has_faults, |volume| {
            if is_first {
                volume.track_only(&[])?;
                is_first = false;
            }
            volume.become_owner()
        });
    }

    /// Returns the peer that has won the disk in the registry, while no host has acted on that.
    pub(super) fn winner(&self) -> Option<Peer> {
        self.peer_with(self.registry.record().owner.copy)
    }

    /// Checks what must hold whenever `peer` is able to win the disk.
    pub(super) fn expect_fit_to_win(&self, peer: Peer) {
        assert!(
            self.is_guest_paused(),
            "a destination wins only while the source's gate is closed"
        );
        let found = self.peers[peer as usize].image_even_if_stopped();
        expect_equal(
            &found,
            &self.guest.current,
            "the copies are identical at the cutover",
        );
    }

    /// Makes the winner the owner, and gives the winner's part to the old owner's image.
    ///
    /// This happens when either host hears of the win or crashes. The other one then hears too.
    pub(super) fn exchange_roles(&mut self) {
        let to = self
            .winner()
            .expect("an owner stands down only for a winner");
        trace!("  the {to:?} wins");
        assert!(
            self.is_guest_paused(),
            "a source that has lost the disk does not serve again"
        );
        let record = self.registry.record().clone();
        if !self.owner.disk.is_down() {
            self.raise(None, Event::RecordReceived(record.clone()));
            assert!(
                !self.owner.agent.machine.ownership().is_live(),
                "an old owner stands down"
            );
        }
        self.streams = [None, None];
        std::mem::swap(&mut self.owner, &mut self.peers[to as usize]);
        // The guest may have flushed none of it, but the old owner can no longer be asked.
        self.guest.flushed();

        let successor = match (to, &record.standby) {
            (Peer::Standby, Some(standby)) => standby.location.copy,
            _ => new_copy(),
        };
        match to == Peer::Destination && self.registry.is_evacuating {
            true => self.retire_and_succeed(to, successor),
            false => self.reuse_old_owners_image(to, successor),
        }
        self.registry.release_retired_copies();
        self.known_record = self.registry.record().clone();
        self.open_new_owner();
    }

    /// Makes a new copy from the old owner's image, which is now on `peer`.
    fn reuse_old_owners_image(&mut self, peer: Peer, successor: CopyId) {
        let old = &mut self.peers[peer as usize];
        let standby_seed = old
            .agent
            .standby_seed
            .filter(|_| old.volume.close().is_ok() && !old.disk.is_down());
        let (disk, size_bytes) = (old.disk.clone(), old.volume.size_bytes());
        *old = match standby_seed {
            Some(seed) => {
                let succession = Succession {
                    predecessor: old.copy(),
                    image: old.volume.identity().image.clone(),
                    point: Some(seed.point),
                    checkpoint: Some(seed.checkpoint),
                };
                let mut host = Host::succeed(disk, successor, size_bytes, &succession);
                host.inherit_backups(old);
                host
            }
            None => Host::install(disk, successor, size_bytes, false),
        };
    }

    fn open_new_owner(&mut self) {
        while !self.owner.disk.is_down()
            && self.owner.agent.machine.ownership().is_asking_for_epoch()
        {
            assert!(
                !self.owner.agent.inbox.is_empty(),
                "a winner has an answer to hear"
            );
            self.deliver_message(None);
        }
        if self.owner.disk.is_down() || self.owner.agent.machine.ownership().serving().is_some() {
            return;
        }
        // The process that asked for the disk has crashed, so its successor must claim the disk.
        self.expect_no_replica_ahead(self.owner.volume.durable_position());
        match Agent::start_owner(&self.owner.volume, &mut self.registry) {
            Ok(agent) => self.install_owner_agent(agent),
            Err(error) => {
                trace!("  the winner cannot claim the disk: {error}");
                self.owner.disk.crash(Fault::Kill);
            }
        }
    }

    /// Starts the owner again after a crash, unless a peer has won the disk in the meantime.
    pub(super) fn restart_owner(&mut self) {
        // A request that is on its way may reach the registry before the owner's new claim does.
        if fastrand::bool() {
            self.deliver_request();
        }
        if self.winner().is_some() {
            return self.exchange_roles();
        }
        self.streams = [None, None];
        let mut started = None;
        let mut lowest = Position {
            epoch: Epoch(u64::MAX),
            ..Position::default()
        };
        let losses = self.owner.restart(self.has_faults, |volume| {
            lowest = lowest.min(volume.durable_position());
            started = Some(Agent::start_owner(volume, &mut self.registry)?);
            Ok(())
        });
        self.expect_no_replica_ahead(lowest);
        if losses.lost_cache {
            self.backups.note_loss();
        }
        self.owner.agent = started.expect("the owner has started");
        self.known_record = self.registry.record().clone();
        self.guest
            .restarted(self.owners_disk(), losses.lost_cache, losses.admits_loss);
        self.note_position();
    }

    pub(super) fn install_owner_agent(&mut self, agent: Agent) {
        self.owner.agent = agent;
        self.known_record = self.registry.record().clone();
        self.note_position();
    }
}
