//! The rules for a disk's standby: adding it, marking it as in sync, moving it to another host,
//! removing it, and rebuilding an owner from it.

use crate::ids::{CopyId, Position};
use crate::record::{CopyLocation, DiskRecord, Mode, Replica, ReplicaStage, Standby, UnixSeconds};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    pub(super) fn add_standby(
        &mut self,
        location: &CopyLocation,
        mode: Mode,
    ) -> Result<(), Refusal> {
        self.expect_initialized()?;
        if let Some(standby) = &self.standby {
            return Err(Refusal::HasStandby(standby.location.host.clone()));
        }
        self.expect_room_for(location)?;
        self.standby = Some(Standby::new(location.clone(), mode));
        Ok(())
    }

    pub(super) fn mark_in_sync(
        &mut self,
        owner: CopyId,
        standby: CopyId,
        from: Position,
    ) -> Result<(), Refusal> {
        require(self.owner.copy == owner, Refusal::Copy(owner))?;
        self.expect_epoch(from.epoch)?;
        let listed = self.standby_mut()?;
        if let Some(new) = (listed.enrolled_replacement()).filter(|it| it.location.copy == standby)
        {
            // The owner notes only the last copy that it has had marked, and that must be the replacement.
            require(listed.in_sync_from.is_some(), Refusal::OutOfSync)?;
            let from = new.mark().map_or(from, |earlier| earlier.max(from));
            listed.advance_replacement(|_| ReplicaStage::InSync(from));
            return Ok(());
        }
        let is_sync = listed.location.copy == standby && listed.mode == Mode::Sync;
        require(is_sync, Refusal::Copy(standby))?;
        listed.in_sync_from = listed.in_sync_from.max(Some(from));
        Ok(())
    }

    pub(super) fn remove_standby(&mut self, now: UnixSeconds) -> Result<(), Refusal> {
        require(self.standby.is_some(), Refusal::NoStandby)?;
        self.expect_no_promotion()?;
        self.discard_standbys(now);
        Ok(())
    }

    pub(super) fn rehome_standby(
        &mut self,
        to: Option<&CopyLocation>,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        let standby = self.standby_mut()?;
        let is_awaited = standby.enrolled_replacement().is_some();
        if let Some(old) = standby.set_replacement(None) {
            let retired = self.retire(old, None, now);
            (retired.discard, retired.is_awaited) = (true, is_awaited);
        }
        if let Some(to) = to {
            self.expect_room_for(to)?;
        }
        self.standby_mut()?.set_replacement(to.cloned());
        Ok(())
    }

    pub(super) fn enroll_replacement(&mut self, copy: CopyId) -> Result<(), Refusal> {
        let standby = self.standby_mut()?;
        let is_listed = standby
            .replacement_location()
            .is_some_and(|at| at.copy == copy);
        require(is_listed && standby.mode == Mode::Sync, Refusal::Copy(copy))?;
        standby.advance_replacement(|stage| match stage {
            ReplicaStage::InSync(_) => stage,
            _ => ReplicaStage::Enrolling,
        });
        Ok(())
    }

    /// Replaces the standby with a copy that protects the disk no less. If the standby is in sync, only
    /// the owner's own mark shows that, because any report may be from an owner that has died since.
    pub(super) fn replace_standby(
        &mut self,
        with: CopyId,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        // A rebuild relies on the fence at the old standby, which guests would stop waiting for.
        require(self.rebuilding.is_none(), Refusal::Copy(with))?;
        let old = self.standby_mut()?.clone();
        if let Some(replacement) = old.replacement_location() {
            self.expect_no_difference(replacement)?;
        }
        let mark = old.replacement().and_then(Replica::mark);
        require(
            old.in_sync_from.is_none() || mark.is_some(),
            Refusal::OutOfSync,
        )?;
        self.abandon_standby(with, now)?;
        self.standby_mut()?.in_sync_from = mark;
        // Guests begin to wait for a standby before it is marked.
        self.retired_mut(old.location.copy)?.is_awaited = old.mode == Mode::Sync;
        Ok(())
    }

    pub(super) fn abandon_standby(
        &mut self,
        with: CopyId,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        self.expect_no_promotion()?;
        let standby = self.standby_mut()?;
        let new = standby.set_replacement(None).filter(|at| at.copy == with);
        let old = std::mem::replace(&mut standby.location, new.ok_or(Refusal::Copy(with))?);
        standby.in_sync_from = None;
        // Only an evacuation or its return replaces a standby, so this one may be wanted again.
        self.retire(old, None, now).is_tracked = true;
        Ok(())
    }

    /// Returns the one copy that guests must go on waiting for, if they have waited for the standby `old`
    /// and its replacement `new`, and this record has retired the other. `is_asking` says that a request
    /// of the owner's is still open.
    pub fn remaining_standby(&self, old: CopyId, new: CopyId, is_asking: bool) -> Option<CopyId> {
        let standby = self.standby.as_ref()?.location.copy;
        // Only a marked replacement is in the owner's notes, from which a roll call learns of the exchange.
        let is_exchanged = standby == new && self.in_sync().is_some();
        // An open request could still get the replacement marked, in a record that has been restored.
        let is_called_off = standby == old && self.retired_copy(new).is_some() && !is_asking;
        (is_exchanged || is_called_off).then_some(standby)
    }

    /// Ends the stream to each retired standby that must not have one any more. That is so once the
    /// disk has another owner than `owner`, or the standby's host has another copy of the disk.
    pub(crate) fn dismiss_needless_standbys(&mut self, owner: &CopyLocation) {
        let has_owner = self.owner == *owner && !self.deleted;
        for awaited in Vec::from_iter(self.awaited_copies().cloned()) {
            let is_alone =
                (self.replica_locations()).all(|at| *at == awaited || at.host != awaited.host);
            if let Ok(retired) = self.retired_mut(awaited.copy) {
                retired.is_awaited = has_owner && is_alone && retired.kept.is_none();
            }
        }
    }

    /// Returns whether the standby is listed as in sync, and is not known to differ from the owner.
    pub(crate) fn can_rebuild(&self) -> bool {
        self.in_sync()
            .is_some_and(|standby| !self.differs(standby.copy))
    }

    /// Tells the owner's host to make a new copy from the standby.
    pub(crate) fn rebuild(&mut self, copy: CopyId) -> Result<(), Refusal> {
        require(self.can_rebuild(), Refusal::OutOfSync)?;
        let host = self.owner.host.clone();
        let is_new = self.rebuilding.is_none() && self.role(copy).is_none();
        require(is_new, Refusal::Occupied(host.clone()))?;
        self.rebuilding = Some(CopyLocation { host, copy });
        Ok(())
    }

    /// Discards a copy that is being rebuilt from a standby which is no longer fit for that.
    pub(crate) fn discard_pointless_rebuild(&mut self, now: UnixSeconds) {
        if !self.can_rebuild()
            && let Some(unfinished) = self.rebuilding.take()
        {
            self.retire(unfinished, None, now).discard = true;
        }
    }

    pub(crate) fn clear_in_sync(&mut self) {
        if let Some(standby) = &mut self.standby {
            standby.unmark();
        }
    }

    pub(super) fn discard_standbys(&mut self, now: UnixSeconds) {
        for location in self.standby_locations().cloned().collect::<Vec<_>>() {
            self.retire(location, None, now).discard = true;
        }
        self.standby = None;
    }

    pub(super) fn standby_mut(&mut self) -> Result<&mut Standby, Refusal> {
        self.standby.as_mut().ok_or(Refusal::NoStandby)
    }
}
