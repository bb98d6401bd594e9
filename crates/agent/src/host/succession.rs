//! Makes a disk's standby from the image of its former owner, after a handoff to its old standby.
//!
//! [`tidewater_volume::Succession`] says how the image keeps its recovery point through a crash.

use std::sync::Arc;

use tidewater_ownership::{CopyId, DiskRecord, Retired, Role};
use tidewater_volume::{Succession, crash, unblock};

use super::copy_store::{CopyStore, StoreError};
use super::disk::{Disk, Stored};
use crate::copy::LocalCopy;

impl Disk {
    /// Makes the standby `id` from its predecessor's image. Returns `None` if it has no predecessor
    /// whose image it can take, and so has to be made like any other replica.
    pub(super) async fn make_successor(
        &self,
        record: &Arc<DiskRecord>,
        id: CopyId,
    ) -> Result<Option<Stored>, StoreError> {
        let drive = match self.predecessor(record, id) {
            Some((predecessor, retired)) => {
                let succession = self.close_for_succession(&predecessor, retired).await;
                let store = CopyStore::new(&self.context, &predecessor.drive);
                unblock(move || store.begin_succession(id, &succession)).await?;
                Some(Arc::clone(&predecessor.drive))
            }
            None => self.context.drives.locate(id)?,
        };
        let Some(drive) = drive else { return Ok(None) };
        let store = CopyStore::new(&self.context, &drive);
        let record = Arc::clone(record);
        let volume = unblock(move || store.create_successor(&record, id)).await?;
        Ok(volume.map(|volume| Stored { volume, drive }))
    }

    /// Returns the open copy whose image the standby `id` is to take over, and its entry in `record`.
    fn predecessor<'a>(
        &self,
        record: &'a DiskRecord,
        id: CopyId,
    ) -> Option<(Arc<LocalCopy>, &'a Retired)> {
        let roles = self.roles(record);
        let retired = (record.retired.iter())
            .find(|retired| retired.successor == Some(id))
            .filter(|retired| roles.contains(&(retired.location.copy, Role::Discarded)));
        let found = retired.and_then(|retired| Some((self.copy(retired.location.copy)?, retired)));
        // An imported file goes back to its operator, who may have changed it already.
        found.filter(|(copy, _)| copy.volume.imported_file().is_none())
    }

    /// Closes a former owner, and returns what its successor may assume about its image.
    async fn close_for_succession(&self, copy: &LocalCopy, retired: &Retired) -> Succession {
        crash::point("predecessor-before-close");
        let volume = Arc::clone(&copy.volume);
        // The successor gets whichever file has the image's name.
        let is_sound =
            self.close(copy.id()).await && !unblock(move || volume.is_image_deleted()).await;
        let seed = (copy.standby_seed())
            .filter(|seed| is_sound && Some(seed.successor) == retired.successor);
        let after_restart = || {
            let owned = retired.owned.filter(|_| is_sound)?;
            (copy.volume).point_after_restart(owned, retired.since.saturating_mul(1000))
        };
        Succession {
            predecessor: copy.id(),
            image: copy.volume.identity().image.clone(),
            point: seed.map(|seed| seed.point).or_else(after_restart),
            checkpoint: seed.map(|seed| seed.checkpoint),
        }
    }
}
