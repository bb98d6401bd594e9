//! Turns claims into frames.

use std::io;
use std::sync::Arc;

use tidewater_volume::{CopyBatch, PeerTracker, WriteOp, crash};

use crate::protocol::compression::Compressor;
use crate::protocol::message::{Blocks, Frame, Key};

/// One for each stream.
#[derive(Debug)]
pub struct Reader {
    pub(crate) view: Arc<PeerTracker>,
    pub(crate) key: Key,
    pub(crate) packer: Compressor,
}

impl Reader {
    /// It blocks, and may run on any thread, in any order.
    pub fn read(&self, claim: &CopyBatch) -> io::Result<Frame> {
        crash::point("claim-before-read");
        let mut blocks = Blocks::default();
        for edit in self.view.read(claim)? {
            let WriteOp::Data { offset, data } = &edit else {
                blocks.push(edit);
                continue;
            };
            for part in WriteOp::sparse(*offset, data) {
                match part {
                    WriteOp::Data { offset, data } if claim.compare => {
                        blocks.push_hashes(&self.key, offset, &data)
                    }
                    part => match self.packer.pack(part.payload()) {
                        Some(packed) => blocks.push_packed(part.bytes(), packed),
                        None => blocks.push(part),
                    },
                }
            }
        }
        Ok(blocks.into())
    }
}
