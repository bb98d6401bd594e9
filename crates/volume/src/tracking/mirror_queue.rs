//! Guest writes on their way to a peer, straight from memory.

use std::collections::HashMap;
use std::sync::Arc;

use tidewater_ownership::Cut;

use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// Writes in the order in which they were applied. A write is dropped when a later one covers
/// exactly the same bytes, unless a cut lies between the two.
#[derive(Debug, Default)]
pub(crate) struct MirrorQueue {
    writes: Vec<Option<WriteOp>>,
    /// For each range of bytes, the index in `writes` of its newest write.
    newest: HashMap<ByteRange, usize>,
    cost_bytes: u64,
    /// A cut, and the index in `writes` before which it lies.
    cut: Option<(usize, Arc<Cut>)>,
}

impl MirrorQueue {
    pub(crate) fn push(&mut self, write: WriteOp) {
        self.cost_bytes += write.cost_bytes();
        let replaced = self.newest.insert(write.bytes(), self.writes.len());
        if let Some(old) = replaced.and_then(|index| self.writes[index].take()) {
            // The replaced write's empty slot stays in the list, so its fixed overhead still
            // counts.
            self.cost_bytes -= old.payload().len() as u64;
        }
        self.writes.push(Some(write));
    }

    pub(crate) fn push_cut(&mut self, cut: Arc<Cut>) {
        self.newest.clear();
        self.cut = Some((self.writes.len(), cut));
    }

    pub(crate) fn has_cut(&self) -> bool {
        self.cut.is_some()
    }

    /// Returns the cut, and how many of the writes from [`MirrorQueue::take`] come before it.
    pub(crate) fn take_cut(&mut self) -> Option<(usize, Arc<Cut>)> {
        let (index, cut) = self.cut.take()?;
        Some((self.writes[..index].iter().flatten().count(), cut))
    }

    pub(crate) fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    pub(crate) fn take(&mut self) -> Vec<WriteOp> {
        std::mem::take(self).writes.into_iter().flatten().collect()
    }
}
