//! Keeps the standby seed from a cutover until the copy's image becomes a standby.
//!
//! After a promotion, the former owner's image becomes the new owner's standby. The standby seed
//! says which recovery point that image equals, so that the two need not compare it by hash. A seed
//! is true only while the source has not served again since its cutover.

use parking_lot::Mutex;
use tidewater_mirror::StandbySeed;
use tidewater_ownership::Epoch;

/// Holds the seed of the latest cutover, with the epoch that this cutover was to end.
///
/// A seed stays after its attempt was abandoned. That is harmless. A source that has begun a cutover serves again only at a later
/// epoch, and a seed is given out only for the epoch that it was stored under.
#[derive(Debug, Default)]
pub(super) struct SeedSlot(Mutex<Option<(Epoch, StandbySeed)>>);

impl SeedSlot {
    /// Stores the seed of a cutover from `epoch`, unless a later cutover has stored its own.
    pub(super) fn store(&self, epoch: Epoch, seed: StandbySeed) {
        let mut slot = self.0.lock();
        if slot.is_none_or(|(stored_epoch, _)| stored_epoch < epoch) {
            *slot = Some((epoch, seed));
        }
    }

    /// Returns the seed, if its cutover was from `won`, the last epoch that the copy has won.
    pub(super) fn get(&self, won: Epoch) -> Option<StandbySeed> {
        let (epoch, seed) = (*self.0.lock())?;
        (epoch == won).then_some(seed)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::{CopyId, Position, Sequence};
    use tidewater_volume::{Checkpoint, RecoveryPoint};

    use super::*;

    fn store_seed_from(slot: &SeedSlot, epoch: Epoch) {
        let position = Position {
            epoch,
            sequence: Sequence(7),
        };
        let checkpoint = Checkpoint {
            lineage: 1,
            number: 1,
            position,
        };
        let point = RecoveryPoint {
            position,
            taken_at: 0,
        };
        slot.store(
            epoch,
            StandbySeed {
                successor: CopyId(1),
                checkpoint,
                point,
            },
        );
    }

    #[test]
    fn the_seed_of_an_abandoned_cutover_is_not_used_in_a_later_epoch() {
        let slot = SeedSlot::default();
        store_seed_from(&slot, Epoch(1));
        assert!(slot.get(Epoch(1)).is_some());
        assert!(slot.get(Epoch(2)).is_none());

        store_seed_from(&slot, Epoch(3));
        store_seed_from(&slot, Epoch(2));
        let seed = slot
            .get(Epoch(3))
            .expect("a late thread does not displace a newer seed");
        assert_eq!(seed.point.position.epoch, Epoch(3));
    }
}
