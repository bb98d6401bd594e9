//! The rules for adding a copy to a record, and for removing it again.
//!
//! A copy that loses its role is *retired*. It is later *discarded*, which lets its host delete it.
//! The host then *releases* it, which removes it from the record.
//!
//! A retired copy that may hold flushed writes which the owner lacks is *kept*. No change except an
//! operator's [`crate::Change::DiscardKept`] discards it, not even the deletion of its disk.

use crate::ids::{CopyId, Epoch};
use crate::record::{CopyLocation, DiskRecord, KeepReason, Origin, Retired, Role, UnixSeconds};
use crate::refusal::{Refusal, require};

impl DiskRecord {
    /// Checks that `new` may be added. A host has at most one live copy of a disk. A retired copy's
    /// id is never used again, because its tombstone would then let the host delete live data.
    pub(super) fn expect_room_for(&self, new: &CopyLocation) -> Result<(), Refusal> {
        let mut live = std::iter::once(&self.owner)
            .chain(self.standby_locations())
            .chain(self.moving.iter().map(|job| &job.to));
        let is_vacant = live.all(|location| location.host != new.host);
        require(
            is_vacant && self.role(new.copy).is_none(),
            Refusal::Occupied(new.host.clone()),
        )
    }

    /// Lists a copy as retired. The caller must remove it from its former role.
    pub(crate) fn retire(
        &mut self,
        location: CopyLocation,
        owned: Option<Epoch>,
        since: UnixSeconds,
    ) -> &mut Retired {
        self.retired.push_mut(Retired {
            location,
            owned,
            since,
            discard: false,
            kept: None,
            was_found: false,
            stopped_first: false,
            is_tracked: false,
            successor: None,
            is_awaited: false,
            recovered_as: None,
        })
    }

    pub(super) fn end_import(&mut self) {
        if let Origin::Import {
            path,
            is_declared_raw,
            ..
        } = self.origin.clone()
        {
            self.origin = Origin::Raw {
                path,
                is_declared_raw,
                is_moved: false,
            };
        }
    }

    pub(crate) fn retired_mut(&mut self, copy: CopyId) -> Result<&mut Retired, Refusal> {
        self.retired
            .iter_mut()
            .find(|retired| retired.location.copy == copy)
            .ok_or(Refusal::Copy(copy))
    }

    pub(super) fn discard(&mut self, copy: CopyId) -> Result<(), Refusal> {
        let retired = self.retired_mut(copy)?;
        require(retired.kept.is_none(), Refusal::Kept(copy))?;
        retired.discard = true;
        Ok(())
    }

    /// Retires a copy and keeps it for an operator.
    ///
    /// This takes back a discard that the host has not confirmed. The host may have deleted the
    /// copy already, and then reports it as missing.
    pub(crate) fn keep(
        &mut self,
        location: &CopyLocation,
        owned: Epoch,
        reason: KeepReason,
        replacement: CopyId,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        let is_elsewhere = self
            .copies()
            .any(|(named, _)| named.copy == location.copy && named.host != location.host);
        require(!is_elsewhere, Refusal::Copy(location.copy))?;
        self.replace_copy(location, replacement)?;
        let (was_found, stopped_first) = (self.retired_copy(location.copy))
            .map_or((false, false), |old| {
                (old.was_found, old.stopped_first && old.owned == Some(owned))
            });
        self.retired.retain(|retired| retired.location != *location);
        let retired = self.retire(location.clone(), Some(owned), now);
        retired.kept = Some(reason);
        (retired.was_found, retired.stopped_first) = (was_found, stopped_first);
        Ok(())
    }

    /// Retires a replica, and gives its role to a new copy on the same host.
    pub(crate) fn reseed(
        &mut self,
        location: &CopyLocation,
        replacement: CopyId,
        now: UnixSeconds,
    ) -> Result<(), Refusal> {
        require(
            self.replica_locations().any(|replica| replica == location)
                && !self.is_awaited(location.copy),
            Refusal::Copy(location.copy),
        )?;
        self.replace_copy(location, replacement)?;
        self.retire(location.clone(), None, now);
        Ok(())
    }

    /// Gives every role that `old` has in the disk to a new copy on the same host.
    fn replace_copy(&mut self, old: &CopyLocation, new: CopyId) -> Result<(), Refusal> {
        require(self.role(new).is_none(), Refusal::Copy(new))?;
        if self.owner == *old && !self.deleted {
            // An agent creates the owner of an uninitialized disk if it is missing. It would then
            // serve an empty disk in place of the real one.
            self.expect_initialized()?;
            self.owner.copy = new;
        }
        if let Some(standby) = &mut self.standby {
            standby.replace_copy(old, new);
        }
        if let Some(job) = &mut self.moving {
            if job.to == *old {
                job.to.copy = new;
            }
            if job.successor == old.copy {
                job.successor = new;
            }
        }
        self.rebuilding.take_if(|location| location == old);
        Ok(())
    }

    pub(super) fn discard_kept(&mut self, copy: CopyId) -> Result<(), Refusal> {
        let retired = self.retired_mut(copy)?;
        require(retired.kept.is_some(), Refusal::Copy(copy))?;
        retired.discard = true;
        Ok(())
    }

    pub(super) fn release(&mut self, copy: CopyId) -> Result<(), Refusal> {
        require(
            self.role(copy) == Some(Role::Discarded),
            Refusal::Copy(copy),
        )?;
        self.retired.retain(|retired| retired.location.copy != copy);
        Ok(())
    }
}
