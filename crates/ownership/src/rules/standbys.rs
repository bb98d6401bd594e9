//! The rules for a disk's standby: adding it, marking it as in sync, moving it to another host,
//! removing it, and rebuilding an owner from it.

use crate::ids::{CopyId, Position};
use crate::record::{CopyLocation, DiskRecord, Mode, Standby, UnixSeconds};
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
        let location = location.clone();
        self.standby = Some(Standby {
            location,
            mode,
            in_sync_from: None,
            replacement: None,
            background_replacement: false,
            ordered_replacement: false,
        });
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
        if let Some(old) = self.standby_mut()?.replacement.take() {
            self.retire(old, None, now).discard = true;
        }
        if let Some(to) = to {
            self.expect_room_for(to)?;
            // A standby goes back into an imported file only if a standby has had that file before.
            self.offer_imported_file(to, |retired| retired.owned.is_none());
        }
        let standby = self.standby_mut()?;
        standby.replacement = to.cloned();
        standby.background_replacement = false;
        standby.ordered_replacement = false;
        Ok(())
    }

    pub(super) fn replace_standby(
        &mut self,
        with: CopyId,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        self.expect_no_promotion()?;
        let standby = self.standby_mut()?;
        let new = standby
            .replacement
            .take_if(|location| location.copy == with);
        let old = std::mem::replace(&mut standby.location, new.ok_or(Refusal::Copy(with))?);
        standby.in_sync_from = None;
        standby.background_replacement = false;
        standby.ordered_replacement = false;
        // Only an evacuation or its return replaces a standby, so this one may be wanted again.
        self.retire(old, None, now).is_tracked = true;
        Ok(())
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
            standby.in_sync_from = None;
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
