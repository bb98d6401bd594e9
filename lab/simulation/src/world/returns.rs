//! New replicas that take over a retired copy's image.

use std::sync::Arc;

use tidewater_ownership::{Change, CopyId, Event, Mode};
use tidewater_volume::storage::{Directory, RESERVE_FILE};
use tidewater_volume::{CHECKSUM_FILES, Volume, history_files};

use super::{Peer, SavedState, World, new_copy};
use crate::disk::{Fault, IMAGE, SavedImage};
use crate::host::{Host, random_fault};
use crate::registry::location;
use crate::tolerate;

/// What happens to the device of a retired copy before a new replica takes over its image.
#[derive(Clone, Debug)]
pub enum Mishap {
    /// The drive changes the byte at this offset.
    Rot(u64),
    /// A program changes it.
    Edit(u64),
    /// Another program writes this data at this offset of the image.
    Overwrite(u64, Vec<u8>),
    /// An older image is put back.
    PutBack(SavedImage),
    /// The whole device is reverted.
    Revert(SavedState),
    /// The power fails after this many operations of the retirement, or else at its end.
    PowerCut(u32),
}

impl World {
    /// Has `mishap` befall the next copy that is retired.
    pub fn plan_mishap(&mut self, mishap: Mishap) {
        self.mishap = Some(mishap);
    }

    /// Makes every later move part of an evacuation, so that its source keeps its image for a return.
    pub fn record_changes(&mut self) {
        self.registry.is_evacuating = true;
    }

    /// Retires the standby, and gives its image to a new standby.
    pub fn return_standby(&mut self) {
        if self.is_busy_with(Peer::Standby) {
            return;
        }
        self.disconnect(Peer::Standby);
        let successor = self.renew_copy_of(Peer::Standby);
        let record = self.registry.record().clone();
        self.raise(Some(Peer::Standby), Event::RecordReceived(record));
        self.registry.release_retired_copies();
        self.retire_and_succeed(Peer::Standby, successor);
    }

    /// Reverts the device of `peer` to when it last held a retired copy, whose image a new replica then
    /// takes over for a second time.
    pub(crate) fn return_again(&mut self, peer: Peer) {
        let Some(files) = self.peers[peer as usize].when_retired.clone() else {
            return;
        };
        if !self.is_busy_with(peer) {
            self.disconnect(peer);
            let successor = self.renew_copy_of(peer);
            self.registry.release_retired_copies();
            self.disk(Some(peer)).restore(files);
            self.take_over_image(peer, successor);
        }
    }

    /// Has the retired copy on `peer` make its image durable, and replaces it with `successor`. While
    /// the faults last, the host may crash at any step, or be rolled back.
    pub(super) fn retire_and_succeed(&mut self, peer: Peer, successor: CopyId) {
        let host = &mut self.peers[peer as usize];
        let strikes = |one_in: u8| self.has_faults && fastrand::u8(..one_in) == 0;
        if strikes(4) {
            host.disk.arm(random_fault(), fastrand::u32(..30));
        }
        if let Some(Mishap::PowerCut(operations)) = self.mishap {
            host.disk.arm(Fault::PowerCut, operations);
        }
        if !host.disk.is_down() {
            let seed = (host.agent.standby_seed).filter(|it| it.successor == host.copy());
            tolerate(host.volume.sync_retired(seed.map(|it| it.checkpoint)));
        }
        match self.mishap.take() {
            Some(Mishap::Rot(offset)) => host.disk.rot(offset),
            Some(Mishap::Edit(offset)) => host.disk.damage(IMAGE.as_ref(), offset),
            Some(Mishap::Overwrite(offset, data)) => {
                let image = host.disk.open(IMAGE.as_ref()).ok().flatten();
                let image = image.expect("the disk is sound");
                (image.write_at(&[&data], offset).and_then(|()| image.sync()))
                    .expect("the disk is sound");
            }
            Some(Mishap::PutBack(image)) => host.disk.revert_image(image),
            Some(Mishap::Revert(state)) => host.disk.restore(state.files),
            Some(Mishap::PowerCut(_)) => host.disk.crash(Fault::PowerCut),
            None => {}
        }
        let earlier = host.when_retired.replace(host.disk.save_state());
        match earlier {
            Some(files) if strikes(8) => host.disk.restore(files),
            _ if strikes(2) => host.disk.crash(Fault::PowerCut),
            _ if strikes(4) => host.disk.crash(Fault::Kill),
            _ => {}
        }
        self.take_over_image(peer, successor);
    }

    /// Does what an agent does when it is told to make a replica on a host that has a discarded copy.
    fn take_over_image(&mut self, peer: Peer, successor: CopyId) {
        let host = &mut self.peers[peer as usize];
        host.disk.heal();
        let retired = if host.disk.is_down() {
            host.disk.restart();
            let reopened = Volume::open(Arc::new(host.disk.clone()));
            reopened.expect("the disk is sound").map(Arc::new)
        } else {
            Some(Arc::clone(&host.volume))
        };
        let size_bytes = self.owner.size_bytes;
        let heritage =
            (retired.filter(|it| it.close().is_ok())).and_then(|it| it.heritage(size_bytes));
        trace!("  the {peer:?} takes over an image, with {heritage:?}");
        // A real replica has a directory of its own.
        let history = history_files(&host.disk).unwrap_or_default();
        for (name, _) in host.disk.list() {
            let is_passed_on = heritage.is_some()
                && (CHECKSUM_FILES.iter().any(|it| name == **it) || history.contains(&name));
            if name != *IMAGE && name != *RESERVE_FILE && !is_passed_on {
                host.disk.remove(&name).expect("the disk is sound");
            }
        }
        let heritage = heritage.filter(|_| host.disk.sync().is_ok());
        let (disk, when_retired) = (host.disk.clone(), host.when_retired.take());
        let predecessor = host.predecessor.or(Some(host.copy()));
        *host = match heritage {
            Some(heritage) => Host::inherit(disk, successor, size_bytes, heritage, self.has_faults),
            None => Host::install(disk, successor, size_bytes, false),
        };
        (host.when_retired, host.predecessor) = (when_retired, predecessor);
    }

    /// Returns the retired copies whose heirs have yet to be sent anything.
    pub(super) fn departed(&self) -> Vec<CopyId> {
        self.peers.iter().filter_map(|it| it.predecessor).collect()
    }

    /// Does what an owner does before its first stream to an heir.
    pub(super) fn bequeath_record(&mut self, peer: Peer) {
        let (heir, owner) = (&mut self.peers[peer as usize], &self.owner.volume);
        let retired = heir.predecessor.take();
        if let Some((retired, tracker)) = retired.zip(owner.tracker()) {
            let others = tracker.peer_trackers().into_iter().map(|it| it.peer());
            let kept = Vec::from_iter(others.filter(|it| *it != retired).chain([heir.copy()]));
            tolerate(owner.track(|it| it.bequeath_backlog(retired, heir.copy())));
            tolerate(owner.track_only(&kept));
        }
    }

    /// Returns whether `peer` is part of a move or a handoff, and so cannot be replaced now.
    fn is_busy_with(&self, peer: Peer) -> bool {
        self.registry.record().moving.is_some()
            || self.is_guest_paused()
            || self.registry.may_name_owner(self.host(Some(peer)).copy())
    }

    /// Returns the id for a new copy in the part of `peer`, and lists it if it is the standby.
    fn renew_copy_of(&mut self, peer: Peer) -> CopyId {
        let copy = new_copy();
        if peer == Peer::Standby {
            self.registry.order(&Change::RemoveStandby);
            self.registry.order(&Change::AddStandby {
                location: location(copy),
                mode: Mode::Async,
            });
            self.send(None, Event::RecordReceived(self.registry.record().clone()));
        }
        copy
    }
}
