//! The rules by which a protected VM is started from its standbys' common point, under its disks' own names.
//!
//! ```text
//! one transaction:  every standby is named the owner, with `rewind_to`
//! each standby:     notes that start, and makes the common point its own newest recovery point
//! one transaction:  `EndRewind` for every disk, after which each may claim an epoch
//! ```
//!
//! Invariant: once any of the disks has been served, the standbys of all of them durably equal the common point.
//!
//! A standby goes back in one recovery point, and keeps its pin until it has won the disk. So whatever the registry forgets, it is a
//! sound standby, and doing that step again changes nothing. Say that the registry is restored when only one disk has been claimed,
//! and that the old host returns. The other standbys have noted the start, so their disks wait, and are not served from a later instant.

use serde::{Deserialize, Serialize};

use crate::ids::{CutId, Position};
use crate::record::DiskRecord;
use crate::roll_call::{Answer, RollCall};

/// One standby's part in a common point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedPoint {
    /// The instant, which all of the VM's disks share.
    pub cut: CutId,
    /// The position of the standby's last recovery point before that instant.
    pub position: Position,
}

/// What a standby says about going back to its VM's common point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RewindReport {
    /// Its owner is silent, and it could go back to this.
    Possible(PinnedPoint),
    /// It durably equals this cut, and has taken no stream since.
    Done(CutId),
}

impl DiskRecord {
    /// Like [`DiskRecord::start_from_standby`], but the standby must go back to `point` before it serves.
    ///
    /// One that is in sync never does, since a restored registry could then promote it as if it had every write.
    pub fn start_from_common_point(&self, point: PinnedPoint, call: &RollCall) -> Option<Self> {
        let mut next = (self.start_from_standby(call)).filter(|_| self.in_sync().is_none())?;
        let chosen = call.answers.iter().find(|it| it.location == next.owner)?;
        next.repeat_missed_revert(&Answer {
            position: point.position,
            ..chosen.clone()
        });
        next.rewind_to = Some(point.cut);
        Some(next)
    }

    /// Lets the owner claim the disk. The VM has no standbys left, so it is no longer protected.
    pub(crate) fn end_rewind(&mut self) {
        if self.rewind_to.take().is_some() {
            self.protected_with.clear();
        }
    }
}
