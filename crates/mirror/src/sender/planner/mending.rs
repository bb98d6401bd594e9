//! Sends a peer the blocks that it cannot read, as soon as this copy can read them.

use tidewater_volume::{Backlog, BlockSet, Runs};

use super::{Outbound, expect_within};
use crate::protocol::error::ProtocolError;

impl Outbound {
    /// Takes in that the peer cannot read `blocks`, and can read all others.
    pub(crate) fn mend(&mut self, blocks: &Runs) -> Result<(), ProtocolError> {
        let peer_tracker = std::sync::Arc::clone(&self.peer_tracker);
        let backlog = &mut *peer_tracker.backlog();
        expect_within(blocks, backlog)?;
        self.unmended = BlockSet::from_iter(blocks.iter().copied());
        self.peers_unreadable.clone_from(blocks);
        self.mark_unmended(backlog);
        Ok(())
    }

    /// Makes those of the peer's unreadable blocks dirty that are not known to be unreadable here.
    pub(super) fn mark_unmended(&mut self, backlog: &mut Backlog) {
        if self.unmended.is_empty() {
            return;
        }
        let mut readable = std::mem::take(&mut self.unmended);
        for own in self.volume.unreadable().get() {
            (readable.overlapping(own)).for_each(|run| self.unmended.insert(run));
            readable.remove(own);
        }
        readable.iter().for_each(|run| backlog.mark(run));
    }
}
