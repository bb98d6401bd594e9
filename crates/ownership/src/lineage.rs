//! What a record remembers in order to recognise a copy from another branch of the disk's history.
//!
//! A registry that was restored from a backup has forgotten the epochs that it gave out after that
//! backup. If it gives one of them out again, two copies hold different writes under one number, and
//! comparing their epochs no longer says which is newer. Both copies must then be preserved.

use serde::{Deserialize, Serialize};

use crate::ids::{CopyId, Epoch};
use crate::record::Record;

/// The epoch from which a restored registry carried on with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resumed {
    /// The registry's generation, which began with the restore.
    pub generation: u64,
    /// Every later epoch in the record was given out in that generation.
    pub from: Epoch,
}

impl Record {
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
        self.resumed.filter(|resumed| resumed.generation == generation).map(|resumed| resumed.from)
    }

    /// Notes that the registry carries on from the present epoch, unless it has already done so in
    /// `generation`. From then on the owner no longer waits for the hosts that have not reported.
    pub fn resume(&mut self, generation: u64) {
        if self.resumed_from(generation).is_none() {
            self.resumed = Some(Resumed { generation, from: self.epoch });
        }
        self.rivals.clear();
    }

    /// Whether `copy` has won the epoch `won` as a rival of the owner, and is neither a predecessor
    /// of the owner nor its successor. `generation` is the registry's present one.
    pub fn has_diverged(&self, copy: CopyId, won: Epoch, generation: u64) -> bool {
        let is_known_winner = self.owner.copy == copy
            || self.retired.iter().any(|old| old.holder.copy == copy && old.owned >= Some(won));
        if won == Epoch::UNBORN || is_known_winner {
            return false;
        }
        // A deleted disk can have no successor, so any later epoch is a branch too.
        let shares_owners_epoch =
            won >= self.first_epoch_of_owner() && (won <= self.epoch || self.deleted);
        let was_given_twice =
            self.resumed_from(generation).is_some_and(|from| won > from && self.epoch > from);
        shares_owners_epoch || was_given_twice
    }
}
