//! Devices that are reverted to a snapshot, and who must notice when that device is the owner's.

use tidewater_ownership::{CopyId, Position};

use super::{PEERS, Peer, World};
use crate::disk::{Fault, Files};

/// What a host's device held at one instant, with any of the writes that were in its cache.
#[derive(Clone, Debug)]
pub struct SavedState {
    pub(super) files: Files,
    copy: CopyId,
}

impl World {
    /// Takes a snapshot of the device of `peer`, or else of the owner.
    pub fn save_state(&self, peer: Option<Peer>) -> SavedState {
        SavedState {
            files: self.disk(peer).save_state(),
            copy: self.host(peer).copy(),
        }
    }

    /// Reverts the device of `peer` to `snapshot`, and starts that peer again.
    pub fn roll_back(&mut self, peer: Peer, saved_state: &SavedState) {
        self.disk(Some(peer)).restore(saved_state.files.clone());
        self.peers[peer as usize].promised = Position::default();
        self.crash(Some(peer), Fault::PowerCut);
    }

    /// Flushes the disk, lets both peers and a controller see its position, and reverts the owner's
    /// device to `snapshot`. If the owner then lacks a flushed write, all three must be able to
    /// tell, since a roll call compares the owner's position with theirs.
    /// The devices must be sound. This ends the history, because flushed writes may now be gone.
    pub fn expect_rollback_to_be_noticed(&mut self, saved_state: &SavedState) {
        if saved_state.copy != self.owner.copy() {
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

        self.revert_owner(saved_state);
        if self.owner.image() == self.guest.current {
            return;
        }
        let position = self.owner.volume.durable_position();
        assert!(
            position < high_water_mark,
            "an owner that lost flushed writes is behind its witness"
        );

        assert!(
            self.owner.volume.is_in_doubt(),
            "a reverted owner is in doubt"
        );
        for replica in &self.peers {
            let held = replica.volume.highest_known_position();
            assert!(
                position < held,
                "an owner that lost flushed writes is behind its replicas: the replica is at \
                 {held}, and the owner at {position}"
            );
        }
    }

    /// Reverts the owner's device to `snapshot` and opens its copy again, unless the snapshot is of another
    /// copy. Returns whether it has done so.
    pub(super) fn revert_owner(&mut self, saved_state: &SavedState) -> bool {
        if saved_state.copy != self.owner.copy() {
            return false;
        }
        self.streams = [None, None];
        self.owner.disk.restore(saved_state.files.clone());
        self.owner.restart(false, |_| Ok(()));
        true
    }

    /// Asserts that a roll call would approve an owner that has started at `position`.
    pub(super) fn expect_no_replica_ahead(&self, position: Position) {
        for replica in &self.peers {
            let held = replica.volume.highest_known_position();
            assert!(
                held <= position,
                "a sound owner is not accused: a replica is at {held}, and the owner at {position}"
            );
        }
    }
}
