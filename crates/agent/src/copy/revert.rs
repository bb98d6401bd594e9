//! Carries out the revert that a disk's record orders, and tells the replicas of it. [`Revert`] has the rules.
//!
//! Invariant: a replica has stored a stage of a revert before it is sent any write that was made in that stage.
//!
//! Say that a standby can reach its owner and no controller, and that the registry is then restored while the owner is dead. The
//! standby alone knows whether its image is half reverted, or has days of later writes. So each stage begins a new stream.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tidewater_device::Request;
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskRecord, Requester, Revert, RevertChange, RevertStage, Role,
    SnapshotId, halted_revert_advice,
};
use tidewater_volume::{BlockRange, BlockSet, RevertStep, unblock};
use tokio::time::sleep;

use super::attachments;
use super::handle::LocalCopy;
use super::snapshots::SnapshotError;

const WORK: &str = "revert the disk";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum RevertError {
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Device(#[from] tidewater_device::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "the snapshot has lost a block that no other copy gives. Bring back one that has it, or remove the disk's standby and \
         abort its move, so that the revert can end without that block"
    )]
    LostBlock,
}

/// Carries out each revert of a disk that the copy owns, for as long as the copy is open.
pub(super) async fn revert_when_ordered(copy: &LocalCopy) {
    let mut records = copy.record_cache.subscribe();
    let order = || {
        let record = copy.record_cache.record()?;
        let revert = *record.attachments.revert()?;
        let is_open = revert.stage == RevertStage::Begun || revert.is_halted();
        (is_open && record.owner.copy == copy.id()).then_some((revert, record.epoch))
    };
    loop {
        records.mark_unchanged();
        let given = order();
        let work = async {
            let Some((revert, _)) = given else {
                return pending().await;
            };
            if revert.is_halted() {
                copy.set_error(WORK, halted_revert_advice(&copy.disk_name()));
                return pending().await;
            }
            // Reverts are rare, so their future is kept out of that of every copy.
            if let Err(error) = Box::pin(copy.carry_out(revert)).await {
                let disk = copy.disk_name();
                let remedy = format!(
                    "No guest can use it meanwhile. If that cannot be mended, revert it to another snapshot, or take it \
                     as it is with `tidewater snapshot revert {disk} --abandon`"
                );
                copy.set_error(WORK, format_args!("{error}. {remedy}"));
            }
            sleep(RETRY_INTERVAL).await;
        };
        let replaced = async { while records.changed().await.is_ok() && order() == given {} };
        tokio::select! {
            () = work => {}
            () = replaced => {}
        }
        if order() != given {
            copy.clear_error(WORK);
        }
        if records.has_changed().is_err() {
            return;
        }
    }
}

impl LocalCopy {
    /// Does all of a revert, and asks the registry to record that.
    async fn carry_out(&self, Revert { count, to, .. }: Revert) -> Result<(), RevertError> {
        if self.ownership().await.is_none() {
            return Ok(());
        }
        let (volume, epoch) = (Arc::clone(&self.volume), self.volume.epochs().won);
        self.write_back(count, to).await?;
        let position = unblock(move || volume.settle_position()).await?;
        if position.epoch == epoch {
            let copy = self.id();
            let end = Change::Revert(RevertChange::End {
                copy,
                count,
                position,
            });
            let (disk, durable) = (self.volume.identity().disk, self.volume.durable_position());
            // The new record comes with the host's orders.
            (self.context.compare_and_swap(disk, end, durable, false)).await;
        }
        Ok(())
    }

    /// Makes the disk durably read as the snapshot `to`.
    async fn write_back(&self, count: u32, to: SnapshotId) -> Result<(), RevertError> {
        let execute = |request| self.execute(Requester::Revert(count), request, pending());
        let apply_staged = || {
            let volume = Arc::clone(&self.volume);
            unblock(move || volume.apply_staged())
        };
        // This waits until the writes of every earlier guest and revert have left the gate.
        execute(Request::Flush).await?;
        let (snapshot, mut offset) = (self.open_snapshot(to).await?, 0);
        let bytes = self.room_to_revert(Arc::clone(&snapshot)).await?;
        let (claim, mut failing_since) = (self.claim_for_revert(bytes).await?, None);
        while offset < self.volume.size_bytes() {
            apply_staged().await?;
            let (volume, view) = (Arc::clone(&self.volume), Arc::clone(&snapshot));
            let plan = move || {
                let step = volume.writes_back_to(&view, offset)?;
                let bytes = volume.room_to_revert(&view, offset..step.next)?;
                Ok::<_, RevertError>((step, bytes))
            };
            let (
                RevertStep {
                    mut writes,
                    lost,
                    next,
                },
                bytes,
            ) = unblock(plan).await?;
            if !lost.is_empty() {
                // An operator must hear of this while another copy may still have the whole snapshot.
                let volume = Arc::clone(&self.volume);
                unblock(move || volume.note_damaged_snapshot(to)).await?;
            }
            let (found, mut marked) =
                (self.fetch_lost_blocks(to, &lost).await, BlockSet::default());
            if found.contains(&None) {
                // A replica would refuse the mark, since it has a version of that block.
                let record = self.record_cache.record();
                if record.is_none_or(|it| it.replicas().next().is_some()) {
                    return Err(RevertError::LostBlock);
                } else if !(self.volume)
                    .has_lost_for_good(*failing_since.get_or_insert_with(Instant::now))
                {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
            }
            for (block, data) in lost.into_iter().zip(found) {
                data.is_none()
                    .then(|| marked.insert(BlockRange::single(block)));
                writes.push(self.volume.write_for_lost(&snapshot, block, data)?);
            }
            claim.shrink_to(claim.bytes().saturating_sub(bytes));
            try_join_all(writes.into_iter().map(execute)).await?;
            if !marked.is_empty() {
                apply_staged().await?;
                let volume = Arc::clone(&self.volume);
                unblock(move || volume.unreadable().note_lost(volume.image(), &marked)).await;
            }
            self.clear_error(WORK);
            (offset, failing_since) = (next, None);
        }
        Ok(execute(Request::Flush).await.map(drop)?)
    }

    /// Has the replica `to` store the disk's latest revert, if there is one, and returns that. A stream may begin afterwards.
    pub(super) async fn tell_revert(&self, to: &CopyLocation) -> io::Result<Option<Revert>> {
        let list = self.volume.gate().enforced_attachments();
        if list.revert().is_some() && !Box::pin(attachments::tell(self, to, &list)).await {
            return Err(io::Error::other("it cannot be told of the disk's revert"));
        }
        Ok(list.revert().copied())
    }

    /// Waits until this owner enforces a stage of a revert that the replica `to`, which has been `told` an earlier one, may lack.
    pub(super) async fn outdate_revert(&self, to: CopyId, told: Option<Revert>) {
        let is_shared = |revert: Option<&Revert>| {
            let shared = self.shared_attachments.lock();
            (shared.as_ref()).is_some_and(|(copy, list)| *copy == to && list.revert() >= revert)
        };
        let gate = self.volume.gate();
        (gate.await_enforced(|it| it.revert() != told.as_ref() && !is_shared(it.revert()))).await;
    }

    /// Whether this copy is a standby that may have to be reverted to the snapshot `id` again, if the disk is started from it.
    pub(super) fn may_revert_to(&self, record: &DiskRecord, id: SnapshotId) -> bool {
        let missed = (record.attachments.revert())
            .and_then(|it| it.done_after(self.volume.durable_position()));
        missed.is_some_and(|it| it.to == id) && record.role(self.id()) == Some(Role::Standby)
    }
}
