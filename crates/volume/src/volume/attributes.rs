//! Lets an open copy accept a `chown` or a `chmod` of its files, which after a power cut would look like a restore.
//! It also renews the seal of an image that has grown or has been defragmented.

use std::io;

use tidewater_ownership::Validity;

use super::Volume;
use crate::provenance::{has_latest_writes, seal};
use crate::state::Caches;

impl Volume {
    /// Stores that the copy's files are still current, if only their attributes have changed. Call this every few
    /// seconds. It blocks.
    pub fn accept_new_attributes(&self) -> io::Result<()> {
        let (directory, identity, state) = (&*self.directory, &self.identity, &self.state);
        self.renew_seal()?;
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

    fn renew_seal(&self) -> io::Result<()> {
        let (file, is_live) = (self.image.file(), || {
            self.epochs().validity == Validity::Live
        });
        if !is_live() || !seal::is_lacking(file, self.size_bytes()) {
            return Ok(());
        }
        // The time of a closed or stale image must stay as it is.
        let _switching = self.switching.lock();
        self.state.check_open()?;
        let is_new = is_live() && seal::put_on(file, self.size_bytes());
        seal::store(&*self.directory, &self.identity, &self.image, is_new)
    }
}
