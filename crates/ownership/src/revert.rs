//! The rules by which a disk goes back to one of its snapshots.
//!
//! ```text
//! Order ──▶ ordered ──Begin──▶ begun ──End──▶ over ──a forced start from before the end──▶ begun
//!              └──────────────────┴──CallOff──▶ over
//! ```
//!
//! Invariant: no guest reads a copy that has some of a revert's writes and lacks others, unless an operator has called that off.
//!
//! A disk's latest revert is a part of its [attachments](crate::Attachments). So each copy stores it, a restored registry learns it
//! from them, and the gate holds every guest until it is over. Its writes take the ordinary way to the replicas, and each
//! replica stores a stage before it is sent any write of that stage.
//!
//! Say that a standby is cut off halfway. The revert ends without it, and notes its last position. If the disk is ever started from
//! that standby, its position is lower, so it does the revert again. It has kept the snapshot for that, and has no later write to lose.

use serde::{Deserialize, Serialize};

use crate::attachments::Attachments;
use crate::backups::{BackupChange, BackupState};
use crate::change::Change;
use crate::ids::{CopyId, Epoch, Position, RevertId, SnapshotId};
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};
use crate::roll_call::Answer;
use crate::snapshots::SnapshotChange;

/// A revert is refused or waits unless its drive has this much to spare, so that it never costs a snapshot. It is a judgement,
/// which allows for the writes that are staged, their log, and the blocks that they displace.
pub const REVERT_ROOM_BYTES: u64 = 64 << 20;

/// A disk's latest revert. Of two versions, the later compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revert {
    /// The registry's generation in which this version was made. Each roll call renews it, because a replica may have stored
    /// a step that the owner never heard of, and that a restore has undone.
    pub(crate) decided_in: u64,
    /// Rises with each order, and whenever a revert must be done again.
    pub count: u32,
    /// The order, which the disks of a VM share.
    pub id: RevertId,
    /// How far it has got.
    pub stage: RevertStage,
    /// The last revert that was carried out, which may be an earlier one.
    pub done: Option<DoneRevert>,
    /// The snapshot to which the disk goes back.
    pub to: SnapshotId,
    /// The registry's generation at the order. Only in that one may the revert begin by itself, because a restore may bring
    /// back an order that was lost, after the guest has run on for days.
    pub ordered_in: u64,
}

/// How far a revert has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RevertStage {
    /// Guests are kept out, and the disk is unchanged.
    Ordered,
    /// The owner may write the snapshot's blocks back.
    Begun,
    /// It has been carried out, or called off.
    Over,
}

/// A revert that an owner has carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DoneRevert {
    /// A copy at this position has all of its writes. One below it has no guest's write that came after them.
    pub position: Position,
    /// See [`Revert::id`].
    pub id: RevertId,
    /// See [`Revert::to`].
    pub to: SnapshotId,
}

/// A step of a revert.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RevertChange {
    /// Fences every earlier guest and its saved memory, and keeps new ones out. It replaces any unfinished revert.
    Order {
        /// See [`Revert::id`].
        id: RevertId,
        /// See [`Revert::to`].
        to: SnapshotId,
    },
    /// Lets the owner write. It must have stored the order.
    Begin(RevertId),
    /// Lets guests use the disk as it is.
    CallOff(RevertId),
    /// The owner durably reads as the snapshot.
    End {
        /// The owner's copy.
        copy: CopyId,
        /// See [`Revert::count`].
        count: u32,
        /// See [`DoneRevert::position`]. The owner has done all the work in its epoch, and any other may have lost some.
        position: Position,
    },
}

impl Revert {
    /// Whether the disk may have been changed for the order `id`.
    pub fn has_acted_on(&self, id: RevertId) -> bool {
        (self.id, self.stage) == (id, RevertStage::Begun) || self.done.is_some_and(|it| it.id == id)
    }

    /// Whether a copy at `position` may have some of a revert's writes, and lack others.
    pub fn may_be_half_done_at(&self, position: Position) -> bool {
        self.stage == RevertStage::Begun || self.done_after(position).is_some()
    }

    /// The revert that a copy at `position` would have to do again, if the disk were started from it.
    pub fn done_after(&self, position: Position) -> Option<DoneRevert> {
        self.done.filter(|it| position < it.position)
    }
}

impl Attachments {
    /// The revert that keeps guests out, if one does.
    pub fn reverting(&self) -> Option<&Revert> {
        self.revert().filter(|it| it.stage != RevertStage::Over)
    }
}

impl DiskRecord {
    /// Refuses a `change` that would show a disk which is half reverted, or keep its revert from ending.
    pub(crate) fn expect_no_revert_in_the_way(&self, change: &Change) -> Result<(), Refusal> {
        let is_in_the_way = |revert: &Revert| match change {
            Change::Attach(..)
            | Change::Resume(..)
            | Change::Bind { .. }
            | Change::Backup(BackupChange::Begin { .. })
            | Change::Snapshot(SnapshotChange::Begin { .. }) => true,
            Change::Snapshot(SnapshotChange::Delete(id)) => *id == revert.to,
            _ => false,
        };
        require(
            !self.attachments.reverting().is_some_and(is_in_the_way),
            Refusal::Reverting,
        )
    }

    pub(crate) fn change_revert(&mut self, change: &RevertChange) -> Result<(), Refusal> {
        require(self.provisional.is_none(), Refusal::AttachmentsUnknown)?;
        let open = (self.attachments.reverting().copied()).ok_or(Refusal::NoRevert);
        let (revert, stage) = match *change {
            RevertChange::Order { id, to } => return self.order_revert(id, to),
            RevertChange::Begin(id) | RevertChange::CallOff(id) => {
                let revert = open?;
                require(revert.id == id, Refusal::NoRevert)?;
                match change {
                    RevertChange::Begin(_) => (revert, RevertStage::Begun),
                    _ => (revert, RevertStage::Over),
                }
            }
            RevertChange::End {
                copy,
                count,
                position,
            } => {
                let revert @ Revert { id, to, .. } = open?;
                require(self.owner.copy == copy, Refusal::Copy(copy))?;
                let is_same = (revert.count, revert.stage) == (count, RevertStage::Begun);
                require(is_same, Refusal::NoRevert)?;
                self.expect_epoch(position.epoch)?;
                let done = Some(DoneRevert { position, id, to });
                (Revert { done, ..revert }, RevertStage::Over)
            }
        };
        let decided_in = self.generation;
        self.attachments.set_revert(Revert {
            decided_in,
            stage,
            ..revert
        });
        Ok(())
    }

    fn order_revert(&mut self, id: RevertId, to: SnapshotId) -> Result<(), Refusal> {
        require(self.snapshot(to).is_some(), Refusal::NoSnapshot)?;
        let is_instant_due = !self.snapshots.pending.is_empty()
            || (self.backups.iter()).any(|it| it.state == BackupState::Beginning);
        require(!is_instant_due, Refusal::InstantDue)?;
        self.attachments.expect_idle()?;
        self.attachments.renumber();
        let last = self.attachments.revert();
        let has_begun = last.is_some_and(|it| it.stage == RevertStage::Begun);
        self.attachments.set_revert(Revert {
            decided_in: self.generation,
            ordered_in: self.generation,
            count: last.map_or(0, |it| it.count).saturating_add(1),
            id,
            stage: match has_begun {
                true => RevertStage::Begun,
                false => RevertStage::Ordered,
            },
            done: last.and_then(|it| it.done),
            to,
        });
        Ok(())
    }

    /// Carries the revert into `generation`, whose roll call has chosen `owner`. One of which that has never heard is called
    /// off, because a restore may have brought it back.
    pub(crate) fn settle_revert(&mut self, owner: &Answer, generation: u64) {
        let Some(&revert) = self.attachments.revert() else {
            return;
        };
        let is_unheard = (owner.attachments.revert())
            .is_none_or(|it| it.id != revert.id && !it.may_be_half_done_at(owner.position));
        self.attachments.set_revert(Revert {
            decided_in: generation,
            stage: match is_unheard {
                true => RevertStage::Over,
                false => revert.stage,
            },
            ..revert
        });
    }

    /// Has `owner`, from which an operator has started the disk, do the last revert again if it lacks any of that.
    pub(crate) fn repeat_missed_revert(&mut self, owner: &Answer) {
        // A former owner that distrusts its image claims less than that may hold.
        let position = match owner.epochs.won == Epoch::UNINITIALIZED {
            true => owner.position,
            false => owner.furthest.max(owner.position),
        };
        let Some(&last) = self.attachments.revert() else {
            return;
        };
        if let Some(DoneRevert { id, to, .. }) = last.done_after(position) {
            let (id, to) = match last.stage {
                RevertStage::Over => (id, to),
                RevertStage::Ordered | RevertStage::Begun => (last.id, last.to),
            };
            self.attachments.set_revert(Revert {
                decided_in: self.generation,
                count: last.count.saturating_add(1),
                id,
                stage: RevertStage::Begun,
                to,
                ..last
            });
        }
    }
}
