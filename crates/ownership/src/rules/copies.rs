//! A copy's life: there is room for it, it is retired, it is discarded, and its host releases it.

use crate::ids::{CopyId, Epoch};
use crate::record::{Holder, Record, Retired, UnixSeconds};
use crate::refusal::{Refusal, require};

impl Record {
    /// A host has at most one live copy of a disk, and a retired copy never lives again: its
    /// tombstone would fall on live data.
    pub(super) fn expect_room_for(&self, new: &Holder) -> Result<(), Refusal> {
        let mut live = std::iter::once(&self.owner)
            .chain(self.standby_holders())
            .chain(self.moving.iter().map(|job| &job.to));
        let is_vacant = live.all(|holder| holder.host != new.host);
        require(is_vacant && self.role(new.copy).is_none(), Refusal::Occupied(new.host.clone()))
    }

    pub(super) fn retire(
        &mut self,
        holder: Holder,
        owned: Option<Epoch>,
        since: UnixSeconds,
    ) -> &mut Retired {
        self.retired.push_mut(Retired { holder, owned, since, discard: false })
    }

    pub(super) fn retired_mut(&mut self, copy: CopyId) -> Result<&mut Retired, Refusal> {
        self.retired.iter_mut().find(|it| it.holder.copy == copy).ok_or(Refusal::Copy(copy))
    }

    pub(super) fn release(&mut self, copy: CopyId) -> Result<(), Refusal> {
        require(self.retired_mut(copy)?.discard, Refusal::Copy(copy))?;
        self.retired.retain(|retired| retired.holder.copy != copy);
        Ok(())
    }
}
