//! Turns claims into frames.

use std::io;
use std::sync::Arc;

use tidewater_volume::{CopyBatch, PeerTracker, WriteOp, crash};

use crate::protocol::compression::Compressor;
use crate::protocol::message::{Blocks, Frame, Key};

/// One for each stream.
#[derive(Debug)]
pub struct Reader {
    pub(crate) peer_tracker: Arc<PeerTracker>,
    pub(crate) key: Key,
    pub(crate) compressor: Compressor,
}

impl Reader {
    /// It blocks, and may run on any thread, in any order.
    pub fn read(&self, copy_batch: &CopyBatch) -> io::Result<Frame> {
        crash::point("claim-before-read");
        let mut blocks = Blocks::default();
        for write in self.peer_tracker.read(copy_batch)? {
            let WriteOp::Data { offset, data } = &write else {
                blocks.push(write);
                continue;
            };
            for part in WriteOp::sparse(*offset, data) {
                match part {
                    WriteOp::Data { offset, data } if copy_batch.compare => {
                        blocks.push_hashes(&self.key, offset, &data)
                    }
                    part => match self.compressor.compress(part.payload()) {
                        Some(compressed) => blocks.push_compressed(part.bytes(), compressed),
                        None => blocks.push(part),
                    },
                }
            }
        }
        Ok(blocks.into())
    }
}
