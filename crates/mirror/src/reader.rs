//! Turns claims into frames.

use std::io;
use std::sync::Arc;

use tidewater_volume::{Claim, Edit, View, crash};

use crate::message::{Blocks, Frame, Key};
use crate::packing::Packer;

/// One for each stream.
#[derive(Debug)]
pub struct Reader {
    pub(crate) view: Arc<View>,
    pub(crate) key: Key,
    pub(crate) packer: Packer,
}

impl Reader {
    /// It blocks, and may run on any thread, in any order.
    pub fn read(&self, claim: &Claim) -> io::Result<Frame> {
        crash::point("claim-before-read");
        let mut blocks = Blocks::default();
        for edit in self.view.read(claim)? {
            let Edit::Data { offset, data } = &edit else {
                blocks.push(edit);
                continue;
            };
            for part in Edit::sparse(*offset, data) {
                match part {
                    Edit::Data { offset, data } if claim.compare => {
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
