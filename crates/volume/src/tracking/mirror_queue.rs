//! Guest writes on their way to a peer, straight from memory.

use std::collections::HashMap;

use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// Writes in the order in which they were applied. A write is dropped when a later one covers
/// exactly the same bytes.
#[derive(Debug, Default)]
pub(crate) struct MirrorQueue {
    writes: Vec<Option<WriteOp>>,
    /// For each range of bytes, the index in `writes` of its newest write.
    newest: HashMap<ByteRange, usize>,
    cost_bytes: u64,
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

    pub(crate) fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    pub(crate) fn take(&mut self) -> Vec<WriteOp> {
        std::mem::take(self).writes.into_iter().flatten().collect()
    }
}
