//! Guest writes on their way to a peer, straight from memory.

use std::collections::HashMap;

use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// Edits in the order they were applied, less those that a later one replaced.
#[derive(Debug, Default)]
pub(crate) struct MirrorQueue {
    writes: Vec<Option<WriteOp>>,
    /// Where the newest edit of exactly these bytes is.
    newest: HashMap<ByteRange, usize>,
    cost_bytes: u64,
}

impl MirrorQueue {
    pub(crate) fn push(&mut self, write: WriteOp) {
        self.cost_bytes += write.cost_bytes();
        let replaced = self.newest.insert(write.bytes(), self.writes.len());
        if let Some(old) = replaced.and_then(|index| self.writes[index].take()) {
            // Its slot stays, and goes on counting.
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
