//! How each new epoch begins: with a handoff, one that fails, or the owner's restart.

use std::io;

use tidewater_mirror::{Cutover, Heir, bequest};
use tidewater_ownership::{Attempt, CopyId, Epoch, Memory, MoveId, StartGrounds, Tally};
use tidewater_volume::Volume;

use super::{Peer, World, new_copy};
use crate::disk::Fault;
use crate::host::Host;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Handoff {
    pub to: Peer,
    /// What the owner's image will become.
    successor: CopyId,
    heir: Option<Heir>,
}

/// What a copy does on winning `epoch`.
pub(super) fn take_over(volume: &Volume, epoch: Epoch) -> io::Result<()> {
    volume.replica().resign()?;
    volume.remember(Memory { won: epoch, asked: epoch, ..volume.memory() })?;
    volume.gate().open();
    Ok(())
}

impl World {
    /// Closes the gate and says "go", if nothing is dirty.
    pub fn say_go(&mut self, to: Peer) {
        self.order_go(to);
        self.obey(to);
    }

    /// Closes the gate, and puts the command to say "go" in the stream's queue.
    pub fn order_go(&mut self, to: Peer) {
        if self.handoff.is_some()
            || self.stream(to).is_none()
            || self.owner.volume.commit().is_err()
        {
            return;
        }
        let successor = new_copy();
        let destination = self.peers[to as usize].copy();
        let standby = (to == Peer::Standby).then_some(successor);
        let (standbys, heir) =
            bequest(&self.owner.volume, destination, standby, 0).expect("a stream is tracked");
        let cutover = Cutover {
            attempt: Attempt { id: MoveId(1), to: destination, from: self.epoch },
            tally: Tally::default(),
            standbys,
        };
        self.always(to, |stream| stream.commands.push_back(cutover));
        self.handoff = Some(Handoff { to, successor, heir });
    }

    /// Lets the stream's thread take one command. A handoff whose command is declined is given up.
    pub(crate) fn obey(&mut self, peer: Peer) {
        let now = self.now;
        let pace = self.pace;
        if self.on_stream(peer, |stream| stream.obey(now, &pace)).flatten() == Some(self.epoch) {
            self.give_up();
        }
    }

    /// The source stops waiting for the destination, wins the next epoch and serves again. Its
    /// stream goes on, with whatever commands and frames are still on their way.
    pub fn give_up(&mut self) {
        if self.handoff.take().is_some() {
            self.claim();
        }
    }

    /// Hands the disk to `peer`. The old owner's image takes that peer's part.
    pub fn hand_over(&mut self, peer: Peer) {
        self.converge(peer);
        let destination = self.peers[peer as usize].copy();
        self.say_go(peer);
        self.exchange(peer);
        assert_eq!(self.owner.copy(), destination, "a level peer takes the disk");
    }

    pub(super) fn swap_roles(&mut self) {
        let Handoff { to, successor, heir } = self.handoff.take().expect("\"go\" was said");
        trace!("  the {to:?} wins");
        self.streams = [None, None];
        std::mem::swap(&mut self.owner, &mut self.peers[to as usize]);
        // The guest may have flushed none of it, but the old owner can no longer be asked.
        self.guest.flushed();

        let old = &mut self.peers[to as usize];
        let heir = heir.filter(|_| old.volume.close().is_ok() && !old.disk.is_down());
        *old = Host::install(old.disk.clone(), successor, old.volume.size_bytes(), false);
        if let Some(Heir { checkpoint, point }) = heir {
            old.volume.replica().assume(checkpoint, point).expect("the disk is sound");
        }
        self.claim();
    }

    pub(super) fn claim(&mut self) {
        self.epoch = self.epoch.next();
        if take_over(&self.owner.volume, self.epoch).is_ok() {
            self.note_position();
        } else {
            self.owner.disk.crash(Fault::Kill);
        }
    }

    pub(super) fn restart_owner(&mut self) {
        (self.streams, self.handoff) = ([None, None], None);
        let epoch = &mut self.epoch;
        let losses = self.owner.restart(self.is_stormy, |volume| {
            *epoch = epoch.next();
            volume.begin_restart(StartGrounds::Presumed);
            take_over(volume, *epoch)
        });
        self.guest.restarted(self.owners_disk(), losses.lost_cache, losses.admits_loss);
        self.note_position();
    }
}
