//! Lists the blocks that become dirty while a backlog is sent ahead of a handoff.
//!
//! A block that the peer may lack is in flight, or is dirty or owed. In the second case it has either been so ever
//! since the list began, and is in any part that was packed meanwhile, or it has been listed.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_bitmap::Packer;

use super::Backlog;
use crate::units::{BlockRange, PackedBlocks, Runs};

/// Keeps a list useful when the slices are tiny.
const RUNS_MIN: u64 = 8;

/// The runs that have become dirty, and have yet to be sent. The backlog stops adding to it when it is dropped, or
/// has been neglected for long, as after a handoff that was given up.
pub(in crate::tracking) type Additions = Mutex<Runs>;

impl Backlog {
    /// Makes `blocks` dirty. All but owed blocks must become so through this.
    pub(super) fn set_dirty(&mut self, blocks: BlockRange) {
        self.dirty.set(blocks);
        if let Some(additions) = self.additions.upgrade() {
            let mut runs = additions.lock();
            runs.push(blocks);
            if runs.len() as u64 > self.slice_blocks.max(RUNS_MIN) {
                (*runs, self.additions) = (Runs::new(), Weak::new());
            }
        }
    }

    /// Begins a list of additions, in place of any other.
    pub(in crate::tracking) fn list_additions(&mut self) -> Arc<Additions> {
        let additions = Arc::default();
        self.additions = Arc::downgrade(&additions);
        additions
    }

    /// Whether `additions` is this backlog's list, and has missed nothing.
    pub(in crate::tracking) fn keeps(&self, additions: &Arc<Additions>) -> bool {
        self.additions.as_ptr() == Arc::as_ptr(additions)
    }

    /// Like [`Backlog::summary_part`], together with the `additions`, which are emptied.
    pub(in crate::tracking) fn part_with(
        &self,
        additions: &Additions,
        blocks: &mut BlockRange,
    ) -> PackedBlocks {
        let mut packer = Packer::for_speed();
        (additions.lock().drain(..)).for_each(|run| packer.push(run.numbers()));
        self.pack_up_to(packer.len_bytes() + self.record_bytes(), blocks, packer)
    }

    /// Returns what [`Backlog::unreplicated`] may have beyond parts that have covered the whole disk.
    pub(in crate::tracking) fn rest_with(&self, additions: &Additions) -> PackedBlocks {
        let mut runs = additions.lock().clone();
        runs.extend(self.in_flight_in(self.dirty.whole_disk()));
        runs.into()
    }
}
