//! Devices that are reverted to a snapshot, and who must notice when that device is the owner's.

use tidewater_ownership::{CopyId, DurableEpochs, Position, StartGrounds};

use super::{PEERS, Peer, World};
use crate::agent::open;
use crate::disk::{Fault, Files};

/// What a host's device held at one instant, with any of the writes that were in its cache.
#[derive(Clone, Debug)]
pub struct Snapshot {
    files: Files,
    copy: CopyId,
}

impl World {
    /// Takes a snapshot of the device of `peer`, or else of the owner.
    pub fn snapshot(&self, peer: Option<Peer>) -> Snapshot {
        Snapshot {
            files: self.disk(peer).snapshot(),
            copy: self.host(peer).copy(),
        }
    }

    /// Reverts the device of `peer` to `snapshot`, and starts that peer again.
    pub fn roll_back(&mut self, peer: Peer, snapshot: &Snapshot) {
        self.disk(Some(peer)).restore(snapshot.files.clone());
        self.peers[peer as usize].promised = Position::default();
        self.crash(Some(peer), Fault::PowerCut);
    }

    /// Flushes the disk, lets both peers and a controller see its position, and reverts the owner's
    /// device to `snapshot`. If the owner then lacks a flushed write, all three must be able to
    /// tell. The peers must be able to even after the owner has won new epochs and written more.
    /// The devices must be sound. This ends the history, because flushed writes may now be gone.
    pub fn expect_rollback_to_be_noticed(&mut self, snapshot: &Snapshot) {
        if snapshot.copy != self.owner.copy() {
            return;
        }
        assert!(self.flush(), "a sound disk flushes");
        self.bump_sequence();
        let high_water_mark = self.owner.volume.durable_position();
        for peer in PEERS {
            self.converge(peer);
            // A peer can have all of the data one turn before it has the position.
            self.exchange(peer);
        }

        self.streams = [None, None];
        self.owner.disk.restore(snapshot.files.clone());
        self.owner.restart(false, |_| Ok(()));
        if self.owner.image() == self.guest.current {
            return;
        }
        let position = self.owner.volume.durable_position();
        assert!(
            position < high_water_mark,
            "an owner that lost flushed writes is behind its witness"
        );

        // The machine would quarantine an owner that has forgotten an epoch. It is left out here,
        // to show that the peers notice the rollback even if the owner does serve again.
        let mut epoch = self.registry.record().epoch;
        for _ in 0..fastrand::u8(1..4) {
            epoch = epoch.next();
            let volume = &self.owner.volume;
            volume.begin_restart(StartGrounds::Presumed);
            let epochs = DurableEpochs {
                won: epoch,
                asked: epoch,
                ..volume.epochs()
            };
            volume
                .persist_epochs(epochs)
                .and_then(|()| open(volume))
                .expect("the disk is sound");
            for _ in 0..fastrand::u8(..20) {
                volume
                    .write_blocking(&self.guest.random_write())
                    .expect("the disk is sound");
                volume.bump_durable_sequence().expect("the disk is sound");
            }
            self.owner.disk.crash(Fault::Kill);
            self.owner.restart(false, |_| Ok(()));
        }
        for replica in &self.peers {
            let admitted = replica
                .volume
                .admit_owner(self.owner.volume.restart_history());
            let admitted = admitted.expect("the disk is sound");
            let held = replica.volume.highest_known_position();
            assert!(
                admitted.is_err(),
                "a replica refuses an owner that lacks its flushed writes: the replica is at {held}, \
                 and the owner went on from {position}"
            );
        }
    }
}
