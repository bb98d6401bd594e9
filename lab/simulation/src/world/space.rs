//! What an owner must still do once its disk is full.

use std::io;

use tidewater_volume::storage::{Reserve, is_out_of_space};

use super::World;

/// This is a judgement of more than any one step of a simulated disk takes from the reserve.
const ENOUGH_BYTES: u64 = 1 << 20;

impl World {
    /// Returns the space that the owner's host has set aside for when its file system is full.
    pub fn reserve(&self) -> &Reserve {
        &self.owner.reserve
    }

    /// Checks that `what` has not failed for lack of space while the owner had enough in reserve.
    pub(super) fn expect_reserve_to_cover(&self, error: &io::Error, what: &str) {
        let has_enough = self.reserve().held_bytes() >= ENOUGH_BYTES;
        assert!(
            !(has_enough && is_out_of_space(error)),
            "{what} always finds room: {error}"
        );
    }
}
