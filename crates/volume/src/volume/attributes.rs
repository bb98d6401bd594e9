//! Lets an open copy accept a `chown` or a `chmod` of its files, which after a power cut would look like a restore.

use std::io;

use super::Volume;
use crate::provenance::{Caches, has_latest_writes};

impl Volume {
    /// Stores that the copy's files are still current, if only their attributes have changed. Call this every few
    /// seconds. It blocks.
    pub fn accept_new_attributes(&self) -> io::Result<()> {
        let (directory, identity, state) = (&*self.directory, &self.identity, &self.state);
        self.doubt.follow_attributes(identity, || {
            let is_same = Caches::of(directory, identity).for_witness == state.caches.for_witness
                && has_latest_writes(directory, identity, state.witness());
            if is_same {
                // A state file that was last changed by anything but a write is taken for a restored one.
                state.rewrite()?;
            }
            Ok(is_same)
        })
    }
}
