//! The rules by which a disk goes back to one of its snapshots.
//!
//! ```text
//! Order ──▶ ordered ──Begin──▶ begun ──End──▶ over ──a forced start from before the end──▶ halted
//!              └──────────────────┴──CallOff──▶ over ◀──────────────CallOff──────────────────┘
//! ```
//!
//! Invariant: no guest reads a copy that has some of a revert's writes and lacks others, unless an operator has called that off.
//! And nothing is written back without an order that has yet to end.
//!
//! A disk's latest revert is a part of its [attachments](crate::Attachments). So each copy stores it, a restored registry learns it
//! from them, and the gate holds every guest until it is over. Its writes take the ordinary way to the replicas, and each
//! replica stores a stage before it is sent any write of that stage.
//!
//! Say that a standby is cut off halfway. The revert ends without it, and notes its last position. If the disk is ever started from
//! that standby, its position is lower. But a copy may understate its position, and so have days of later writes. So the disk is
//! *torn*, and its revert *halted*: guests are kept out until an operator orders another revert, or takes the disk as it is.
//!
//! A disk is also torn if an order replaces a revert that has begun. That order waits for the VM's other disks like any other.

use serde::{Deserialize, Serialize};

use crate::attachments::Attachments;
use crate::backups::{BackupChange, BackupState};
use crate::change::Change;
use crate::ids::{CopyId, DiskName, Epoch, Position, RevertId, Sequence, SnapshotId};
use crate::record::DiskRecord;
use crate::refusal::{Refusal, require};
use crate::roll_call::Answer;
use crate::snapshots::SnapshotChange;

/// A revert is refused or waits unless its drive has this much to spare, beside what its blocks will take. It is a judgement,
/// which allows for the writes that are staged, and for their log.
pub const REVERT_ROOM_BYTES: u64 = 64 << 20;

/// The [`DoneRevert::position`] of a torn disk, which no copy reaches.
const UNREACHED: Position = Position {
    epoch: Epoch(u64::MAX),
    sequence: Sequence(u64::MAX),
};

/// A disk's latest revert. Of two versions, the later compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revert {
    /// The registry's generation in which this version was made. Each roll call renews it, because a replica may have stored
    /// a step that the owner never heard of, and that a restore has undone.
    pub(crate) decided_in: u64,
    /// Rises with each order, and whenever a disk is found torn or its revert is halted.
    pub count: u32,
    /// The order, which the disks of a VM share.
    pub id: RevertId,
    /// How far it has got.
    pub stage: RevertStage,
    /// The last revert that was carried out or has left the disk torn, which may be an earlier one.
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
    /// Guests are kept out, and nothing is written.
    Ordered,
    /// The owner may write the snapshot's blocks back.
    Begun,
    /// It has been carried out, or called off.
    Over,
}

/// A revert that an owner has carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DoneRevert {
    /// A copy at this position has all of its writes. One that reports less may lack some.
    pub position: Position,
    /// See [`Revert::id`].
    pub id: RevertId,
    /// See [`Revert::to`].
    pub to: SnapshotId,
}

/// Why an owner has no room claimed for a revert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RevertRoom {
    /// It is still finding out how much that takes.
    Unclaimed,
    /// Its drive has too little.
    Lacking {
        /// The order.
        revert: RevertId,
        /// How much that needs.
        bytes: u64,
    },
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
    /// Ends an order that has not begun. The revert of a torn disk is halted, and any other is over.
    Withdraw(RevertId),
}

impl Revert {
    /// Whether the disk may have been left with a part of an earlier revert's writes.
    fn is_torn(&self) -> bool {
        self.done.is_some_and(|it| it.position == UNREACHED)
    }

    /// Whether the disk is torn and has no order, so that only an operator can let guests in.
    pub fn is_halted(&self) -> bool {
        self.stage == RevertStage::Ordered && self.is_torn() && self.has_acted_on(self.id)
    }

    /// Whether the order `id` has been carried out, and nothing has torn the disk since.
    pub fn has_done(&self, id: RevertId) -> bool {
        !self.is_torn() && self.done.is_some_and(|it| it.id == id)
    }

    /// The next version, which has no order but the one that has torn the disk.
    fn halted(self, torn: DoneRevert) -> Self {
        Self {
            count: self.count.saturating_add(1),
            id: torn.id,
            stage: RevertStage::Ordered,
            done: Some(torn),
            to: torn.to,
            ..self
        }
    }

    /// Whether the disk may have been changed for the order `id`.
    pub fn has_acted_on(&self, id: RevertId) -> bool {
        (self.id, self.stage) == (id, RevertStage::Begun) || self.done.is_some_and(|it| it.id == id)
    }

    /// Whether a copy at `position` may have some of a revert's writes, and lack others.
    pub fn may_be_half_done_at(&self, position: Position) -> bool {
        self.stage == RevertStage::Begun || self.done_after(position).is_some()
    }

    /// The revert whose end a copy at `position` may lack.
    pub fn done_after(&self, position: Position) -> Option<DoneRevert> {
        self.done.filter(|it| position < it.position)
    }
}

/// Says why guests are kept out of `disk`, whose revert is halted, and what an operator can do.
pub fn halted_revert_advice(disk: &DiskName) -> String {
    format!(
        "it may have only a part of a revert, so guests are kept out. To take it as it is, with any later writes, run \
         `tidewater snapshot revert {disk} --abandon`. To give those up, revert it or its VM again"
    )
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
        match self.attachments.reverting().filter(|it| is_in_the_way(it)) {
            Some(revert) if revert.is_halted() => Err(Refusal::RevertHalted),
            Some(_) => Err(Refusal::Reverting),
            None => Ok(()),
        }
    }

    pub(crate) fn change_revert(&mut self, change: &RevertChange) -> Result<(), Refusal> {
        require(self.provisional.is_none(), Refusal::AttachmentsUnknown)?;
        let open = (self.attachments.reverting().copied()).ok_or(Refusal::NoRevert);
        let (revert, stage) = match *change {
            RevertChange::Order { id, to } => return self.order_revert(id, to),
            RevertChange::Begin(id) | RevertChange::Withdraw(id) => {
                let revert = open?;
                require(revert.id == id && !revert.is_halted(), Refusal::NoRevert)?;
                match (change, revert.done.filter(|_| revert.is_torn())) {
                    (RevertChange::Begin(_), _) => (revert, RevertStage::Begun),
                    _ if revert.stage != RevertStage::Ordered => return Err(Refusal::NoRevert),
                    (_, Some(torn)) => (revert.halted(torn), RevertStage::Ordered),
                    (_, None) => (revert, RevertStage::Over),
                }
            }
            RevertChange::CallOff(id) => {
                let revert = open?;
                require(revert.id == id, Refusal::NoRevert)?;
                let done = revert.done.filter(|_| !revert.is_torn());
                (Revert { done, ..revert }, RevertStage::Over)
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
        let begun = last.filter(|it| it.stage == RevertStage::Begun);
        let torn = begun.map(|&Revert { id, to, .. }| DoneRevert {
            position: UNREACHED,
            id,
            to,
        });
        self.attachments.set_revert(Revert {
            decided_in: self.generation,
            ordered_in: self.generation,
            count: last.map_or(0, |it| it.count).saturating_add(1),
            id,
            stage: RevertStage::Ordered,
            done: torn.or(last.and_then(|it| it.done)),
            to,
        });
        Ok(())
    }

    /// Carries the revert into `generation`, whose roll call has chosen `owner`. One of which that has never heard is called
    /// off, because a restore may have brought it back. A torn disk stays so, but its order does not begin by itself.
    pub(crate) fn settle_revert(&mut self, owner: &Answer, generation: u64) {
        let Some(&revert) = self.attachments.revert() else {
            return;
        };
        let is_unheard = (owner.attachments.revert())
            .is_none_or(|it| it.id != revert.id && !it.may_be_half_done_at(owner.position));
        self.attachments.set_revert(Revert {
            decided_in: generation,
            stage: match is_unheard && !revert.is_torn() {
                true => RevertStage::Over,
                false => revert.stage,
            },
            ..revert
        });
    }

    /// Takes the disk for torn if `owner`, from which an operator has started it, may lack a part of its last revert.
    pub(crate) fn note_missed_revert(&mut self, owner: &Answer) {
        // A former owner that distrusts its image claims less than that may hold.
        let position = match owner.epochs.won == Epoch::UNINITIALIZED {
            true => owner.position,
            false => owner.furthest.max(owner.position),
        };
        let Some(&last) = self.attachments.revert() else {
            return;
        };
        let Some(missed) = last.done_after(position).filter(|_| !last.is_torn()) else {
            return;
        };
        let torn = DoneRevert {
            position: UNREACHED,
            ..missed
        };
        let next = match last.stage {
            RevertStage::Over => last.halted(torn),
            RevertStage::Ordered | RevertStage::Begun => Revert {
                count: last.count.saturating_add(1),
                done: Some(torn),
                ..last
            },
        };
        self.attachments.set_revert(Revert {
            decided_in: self.generation,
            ..next
        });
    }
}
