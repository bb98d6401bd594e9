//! The parts of a disk's history that its owner may have skipped, by which a copy that holds
//! skipped writes is recognized when it turns up.
//!
//! Comparing two positions is not enough for that. An owner that was rolled back wins a new epoch
//! as it starts, and from then on its position is higher than that of any replica:
//!
//! ```text
//!                    the replica is here: epoch 3, sequence 90
//!                                          v
//! epoch 3   ------+------------------------+----      lost by the rollback
//!                  \
//! epoch 4           +------------------------------>  the owner goes on from sequence 40
//! ```
//!
//! So the record lists the position from which an owner went on after a roll call, and the epoch in
//! which it did so. A copy whose position lies between the two holds writes that the owner lacks.
//! This is Kafka's leader-epoch history, less the epochs that cannot have skipped anything.
//!
//! A power loss does not look like this. An owner makes a sequence number durable before it
//! gives it to a replica as a position, so it never restarts below a replica, even if it has lost unflushed data.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Position};

/// The most gaps that a record lists. It is a judgement, which keeps a record below 2 KiB.
const GAPS_MAX: usize = 8;

/// The positions that an owner may have skipped when it went on after a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Gap {
    /// The position from which the owner went on.
    pub after: Position,
    /// The first epoch that the owner could win afterwards.
    pub until: Epoch,
    /// Whether an operator ended the wait. Otherwise every replica has said that it is not ahead,
    /// and can get into the gap only through writes that were still on their way to it.
    pub is_overruled: bool,
}

/// A disk's latest gaps, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gaps(Vec<Gap>);

impl Gaps {
    /// Adds the newest gap. A full list forgets the gaps that no operator caused first, so that a
    /// host which reboots again and again does not push out the gaps that matter. Those are never
    /// forgotten: the oldest two become one, which may only have a copy kept without need.
    pub(crate) fn add(&mut self, gap: Gap) {
        let covers =
            |old: &Gap| old.is_overruled && old.after <= gap.after && old.until >= gap.until;
        if self.0.contains(&gap) || self.0.iter().any(covers) {
            return;
        }
        if self.0.len() >= GAPS_MAX {
            let harmless = self.0.iter().position(|old| !old.is_overruled);
            let removed = self.0.remove(harmless.unwrap_or(0));
            if removed.is_overruled {
                let oldest = &mut self.0[0];
                oldest.after = oldest.after.min(removed.after);
                oldest.until = oldest.until.max(removed.until);
            }
        }
        self.0.push(gap);
    }

    /// Returns the gaps that an operator has caused.
    #[must_use]
    pub fn overruled(&self) -> Self {
        Self(
            self.0
                .iter()
                .copied()
                .filter(|gap| gap.is_overruled)
                .collect(),
        )
    }

    /// Returns whether an operator has let an owner skip positions of `epoch` or of a later one.
    pub fn has_overruled_since(&self, epoch: Epoch) -> bool {
        (self.0.iter()).any(|gap| gap.is_overruled && gap.until > epoch)
    }

    /// Adds the gaps that an owner at `epoch` has noted, and that a rolled-back record may lack. A
    /// gap that the owner never got across has skipped nothing.
    pub(crate) fn adopt(&mut self, noted: &Self, epoch: Epoch) {
        for gap in noted.0.iter().filter(|gap| gap.until <= epoch) {
            self.add(*gap);
        }
    }

    /// Returns whether a copy that the record does not know, at `position`, may come from a history
    /// that a failover has cut off.
    ///
    /// A forced start skips the epochs that the registry may have forgotten, so its gap spans them. A
    /// failover wins the very next epoch, so the forgotten history may have reached any later one.
    pub(crate) fn may_have_cut_off(&self, position: Position) -> bool {
        let is_failover = |gap: &&Gap| gap.is_overruled && gap.until == gap.after.epoch.next();
        (self.0.iter().filter(is_failover)).any(|gap| gap.after < position)
    }

    /// Returns whether a copy at `position` holds writes that the owner has skipped.
    pub fn contain(&self, position: Position) -> bool {
        self.0
            .iter()
            .any(|gap| gap.after < position && position.epoch < gap.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sequence;

    fn at(epoch: u64, sequence: u64) -> Position {
        Position {
            epoch: Epoch(epoch),
            sequence: Sequence(sequence),
        }
    }

    fn gap(after: Position, until: u64, is_overruled: bool) -> Gap {
        Gap {
            after,
            until: Epoch(until),
            is_overruled,
        }
    }

    #[test]
    fn only_a_copy_between_a_restart_and_the_epoch_that_followed_is_ahead() {
        let mut gaps = Gaps::default();
        gaps.add(gap(at(3, 40), 5, true));
        gaps.add(gap(at(5, 200), 6, false));
        for held in [
            at(0, 0),
            at(2, 900),
            at(3, 40),
            at(5, 40),
            at(5, 200),
            at(6, 300),
        ] {
            assert!(!gaps.contain(held), "{held}");
        }
        for held in [at(3, 41), at(4, 0), at(5, 201)] {
            assert!(gaps.contain(held), "{held}");
        }
    }

    #[test]
    fn no_gap_that_an_operator_caused_is_pushed_out_by_others() {
        let mut gaps = Gaps::default();
        for epoch in 1..100 {
            gaps.add(gap(at(epoch, 40), epoch + 1, true));
        }
        assert_eq!(gaps.0.len(), GAPS_MAX);
        assert!((1..100).all(|epoch| gaps.contain(at(epoch, 41))));
        assert!(!gaps.contain(at(1, 40)) && !gaps.contain(at(100, 0)));
    }

    #[test]
    fn a_forced_start_is_remembered_through_any_number_of_reboots() {
        let mut gaps = Gaps::default();
        gaps.add(gap(at(1, 40), 2, true));
        for epoch in 2..1000 {
            gaps.add(gap(at(epoch, 40), epoch + 1, false));
        }
        assert_eq!(gaps.0.len(), GAPS_MAX);
        assert!(gaps.contain(at(1, 41)));
    }
}
