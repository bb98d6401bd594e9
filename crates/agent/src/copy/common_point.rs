//! A standby's part in the common point of a VM that is protected as a unit.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{DiskRecord, Mode, Role};
use tidewater_volume::{FrozenView, StandbyGroup, unblock};

use super::handle::LocalCopy;

impl LocalCopy {
    /// Lets the other standbys of the VM find this copy, if `record` makes it one of them. A copy that no
    /// longer needs a common point releases its pins, whose layers would otherwise keep growing. A provisional
    /// record may only have forgotten that need, and nothing is written under it.
    pub(super) fn reconcile_common_point(&self, record: &DiskRecord) {
        let is_member =
            record.needs_common_point() && record.role(self.id()) == Some(Role::Standby);
        (self.context.common_points).list_standby(&self.volume, is_member);
        if !record.needs_common_point() && record.provisional.is_none() {
            self.release_pins();
        }
    }

    /// Whether this copy must keep its VM's last common point once it is the owner. A VM whose standbys are
    /// synchronous can be failed over instead.
    pub(super) fn keeps_pins_as_owner(&self) -> bool {
        self.record_cache.record().is_none_or(|record| {
            let is_sync = (record.standby.as_ref()).is_some_and(|it| it.mode == Mode::Sync);
            record.needs_common_point() && !is_sync
        })
    }

    /// Starts to release this copy's pins, if it has any.
    pub(crate) fn release_pins(&self) {
        if !self.volume.replica().pinned_cuts().is_empty() {
            let volume = Arc::clone(&self.volume);
            tidewater_blocking::spawn_blocking(move || {
                if let Err(error) = volume.replica().discard_pins() {
                    tracing::warn!(%error, "cannot release a common point that is no longer needed");
                }
            });
        }
    }

    /// Returns the standbys with which this one must keep a point in common, if they are all open here.
    pub(crate) fn standby_group(&self) -> Option<StandbyGroup> {
        let record = self.record_cache.record()?;
        let is_standby = record.role(self.id()) == Some(Role::Standby);
        is_standby.then(|| self.context.common_points.group(&record))?
    }

    /// Returns when the VM's common point was taken, if there is one and this standby has a part in it.
    ///
    /// After a restart the other standbys may not be open yet, and there may be no record. The oldest pin
    /// then stands in, and the controller judges whether the others are missing for good.
    pub(super) fn common_point_taken_at(&self) -> Option<u64> {
        let oldest = self.volume.replica().pinned_cuts().into_iter().next()?;
        let cut = self
            .standby_group()
            .map_or(Some(oldest), |group| group.common_point())?;
        (cut.disks.contains(&self.volume.identity().disk)).then_some(cut.taken_at)
    }

    /// Opens this standby for a reader. That is at its VM's common point if it needs one, and otherwise
    /// at its own newest recovery point.
    pub(crate) async fn open_point(
        &self,
        pinned_bytes_max: u64,
    ) -> io::Result<Option<Arc<FrozenView>>> {
        let volume = Arc::clone(&self.volume);
        if !(self.record_cache.record()).is_some_and(|record| record.needs_common_point()) {
            return unblock(move || volume.replica().open_frozen_view(pinned_bytes_max)).await;
        }
        let Some(group) = self.standby_group() else {
            return Ok(None);
        };
        let own = volume.identity().disk;
        unblock(move || group.open_one(own, pinned_bytes_max)).await
    }
}
