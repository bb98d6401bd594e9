//! What a record remembers in order to recognise a copy from another branch of the disk's history.
//!
//! A registry that was restored from a backup has forgotten the epochs that it gave out after that
//! backup. If it gives one of them out again, two copies hold different writes under one number, and
//! comparing their epochs no longer says which is newer. Both copies must then be preserved.

use serde::{Deserialize, Serialize};

use crate::ids::{CopyId, Epoch, Position};
use crate::record::DiskRecord;

/// The epoch from which a restored registry carried on with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resumed {
    /// The registry's generation, which began with the restore.
    pub generation: u64,
    /// Every later epoch in the record was given out in that generation.
    pub from: Epoch,
}

/// The most predecessors that are listed. An honest record has only a few former owners, so the
/// value is a generous judgement. The bound keeps reports and a copy's stored notes small.
const PREDECESSORS_MAX: usize = 16;

/// The earlier owners whose writes a copy contains, each with the last of its epochs that the copy
/// includes. A replica stores this list before it can win an epoch, so the list survives a restore
/// of the registry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessors(Vec<(CopyId, Epoch)>);

impl Predecessors {
    /// Whether none is known, as for a disk's first copy.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last epoch of `copy` that is part of the history, if `copy` is a predecessor.
    pub fn last_epoch_of(&self, copy: CopyId) -> Option<Epoch> {
        self.0
            .iter()
            .find(|(listed, _)| *listed == copy)
            .map(|(_, epoch)| *epoch)
    }

    /// Whether all that `copy` acknowledged up to the end of the epoch `won` is part of the history.
    pub fn include(&self, copy: CopyId, won: Epoch) -> bool {
        self.last_epoch_of(copy) >= Some(won)
    }
}

impl DiskRecord {
    /// The predecessors of whichever replica takes the disk over from this record.
    pub fn predecessors_of_next_owner(&self) -> Predecessors {
        let retired = self
            .retired
            .iter()
            .rev()
            .filter(|retired| retired.kept.is_none());
        let former = retired.filter_map(|retired| Some((retired.location.copy, retired.owned?)));
        let owners = std::iter::once((self.owner.copy, self.epoch)).chain(former);
        Predecessors(owners.take(PREDECESSORS_MAX).collect())
    }

    /// The first epoch that the record knows to have been its present owner's.
    pub fn first_epoch_of_owner(&self) -> Epoch {
        self.owner_since.unwrap_or(self.epoch)
    }

    /// Whether the owner's copy has been given up for lost, and replaced by one that does not exist.
    pub fn is_written_off(&self) -> bool {
        self.first_epoch_of_owner() > self.epoch
    }

    /// The epoch from which the registry carried on with this disk in `generation`, if it has.
    pub fn resumed_from(&self, generation: u64) -> Option<Epoch> {
        self.resumed
            .filter(|resumed| resumed.generation == generation)
            .map(|resumed| resumed.from)
    }

    /// Notes that the registry carries on from the present epoch, unless it has already done so in
    /// `generation`. From then on the owner no longer waits for the hosts that have not reported.
    pub fn resume(&mut self, generation: u64) {
        if self.resumed_from(generation).is_none() {
            self.resumed = Some(Resumed {
                generation,
                from: self.epoch,
            });
        }
        self.possible_owners.clear();
    }

    /// Returns whether the record discards `copy` without knowing that it has won the epoch `won`.
    /// The registry has then been restored, and the copy may hold writes that no other copy has.
    pub fn discards_unknown_winner(&self, copy: CopyId, won: Epoch, generation: u64) -> bool {
        let is_unaware = self.retired.iter().any(|retired| {
            retired.location.copy == copy
                && retired.discard
                && retired.kept.is_none()
                && retired.owned < Some(won)
        });
        is_unaware
            && self.owner.copy != copy
            && (won > self.epoch || self.has_diverged(copy, won, generation))
    }

    /// Returns whether the record discards the former owner `copy`, although its standby took over
    /// below `confirmed`, a position that the standby had confirmed as durable. The standby has then
    /// been rolled back, and `copy` may hold flushed writes that no other copy has.
    pub fn discards_confirmed_writes(&self, copy: CopyId, confirmed: Position) -> bool {
        self.retired.iter().any(|retired| {
            retired.location.copy == copy
                && retired.discard
                && retired.kept.is_none()
                && retired.failed_over_at.is_some_and(|at| at < confirmed)
        })
    }

    /// Returns whether `copy` won the epoch `won` on another branch of the disk's history, so that
    /// it is neither a predecessor of the owner nor its successor. `generation` is the registry's
    /// current one.
    pub fn has_diverged(&self, copy: CopyId, won: Epoch, generation: u64) -> bool {
        let is_known_winner = self.owner.copy == copy
            || self
                .retired
                .iter()
                .any(|old| old.location.copy == copy && old.owned >= Some(won));
        if won == Epoch::UNINITIALIZED || is_known_winner {
            return false;
        }
        // A deleted disk can have no successor, so any later epoch is a branch too.
        let shares_owners_epoch =
            won >= self.first_epoch_of_owner() && (won <= self.epoch || self.deleted);
        let was_given_twice = self
            .resumed_from(generation)
            .is_some_and(|from| won > from && self.epoch > from);
        shares_owners_epoch || was_given_twice
    }
}
