//! Claims the room that a revert will take on its owner's drive, before anything is written.
//!
//! Invariant: a revert that does not fit changes nothing. Say that a guest has trimmed 100 GB since a snapshot, and that 50 GB are
//! free. The owner reports that as soon as it learns of the order, and the controller calls the revert off.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::{REVERT_ROOM_BYTES, Revert, RevertId, RevertRoom, RevertStage};
use tidewater_volume::FrozenView;
use tidewater_volume::storage::{RoomClaim, is_out_of_space};
use tidewater_volume::unblock;

use super::handle::LocalCopy;
use crate::drives::Patience;

/// The room of the last revert that a copy has been ordered to make.
#[derive(Debug, Default)]
pub(super) struct RevertClaim {
    claim: Mutex<Option<Arc<RoomClaim>>>,
    /// The last order that has been looked at, and how much it needs if that does not fit.
    judged: Mutex<Option<(RevertId, Option<u64>)>>,
}

/// Claims the room of each revert that the copy is ordered to make, and holds that until the revert is over.
pub(super) async fn claim_when_ordered(copy: &LocalCopy) {
    let (mut records, state) = (copy.record_cache.subscribe(), &copy.snapshots.revert_claim);
    loop {
        records.mark_unchanged();
        match copy.own_revert() {
            None => *state.claim.lock() = None,
            Some(revert) if copy.revert_room() == Some(RevertRoom::Unclaimed) => {
                // Reverts are rare, so their future is kept out of that of every copy.
                let lacking_bytes = Box::pin(copy.try_to_claim(revert)).await;
                *state.judged.lock() = Some((revert.id, lacking_bytes));
                copy.context.report_due.notify_one();
            }
            Some(_) => {}
        }
        if records.changed().await.is_err() {
            return;
        }
    }
}

impl LocalCopy {
    fn own_revert(&self) -> Option<Revert> {
        let record = self.record_cache.record()?;
        (record.attachments.reverting().copied())
            .filter(|it| !it.is_halted() && record.owner.copy == self.id())
    }

    /// Returns what keeps the latest revert from beginning, or has called it off.
    pub(super) fn revert_room(&self) -> Option<RevertRoom> {
        let judged = *self.snapshots.revert_claim.judged.lock();
        let ordered = self
            .own_revert()
            .filter(|it| it.stage == RevertStage::Ordered);
        match (ordered, judged) {
            (Some(revert), _) if judged.is_none_or(|(id, _)| id != revert.id) => {
                Some(RevertRoom::Unclaimed)
            }
            (_, Some((revert, Some(bytes)))) => Some(RevertRoom::Lacking { revert, bytes }),
            _ => None,
        }
    }

    /// Returns how much `revert` needs, if that does not fit. Any other trouble shows once it has begun.
    async fn try_to_claim(&self, revert: Revert) -> Option<u64> {
        let snapshot = self.open_snapshot(revert.to).await.ok()?;
        let bytes = self.room_to_revert(snapshot).await.ok()?;
        let claimed = self.claim_for_revert(bytes).await;
        (claimed.as_ref().is_err_and(is_out_of_space)).then_some(bytes + REVERT_ROOM_BYTES)
    }

    /// Returns the space that going back to `snapshot` will take.
    pub(super) async fn room_to_revert(&self, snapshot: Arc<FrozenView>) -> io::Result<u64> {
        let volume = Arc::clone(&self.volume);
        unblock(move || {
            volume.apply_staged()?;
            volume.room_to_revert(&snapshot, 0..volume.size_bytes())
        })
        .await
    }

    /// Claims `bytes` in place of what has been claimed so far. Stale copies give way to that.
    pub(super) async fn claim_for_revert(&self, bytes: u64) -> io::Result<Arc<RoomClaim>> {
        let new = || Arc::new(RoomClaim::new(Arc::clone(&self.drive.reserve)));
        let claim = Arc::clone((self.snapshots.revert_claim.claim.lock()).get_or_insert_with(new));
        let (directory, own) = (
            self.drive.with_reserve(self.drive.path.clone()),
            Arc::clone(&claim),
        );
        let renew = move || own.renew(&*directory, bytes, REVERT_ROOM_BYTES);
        (self.drive.with_room(&self.context, Patience::Own, renew)).await?;
        Ok(claim)
    }
}
