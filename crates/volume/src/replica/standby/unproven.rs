//! Remembers that a standby's image may be older than its recovery point.
//!
//! A backup of files that are in use can copy the image long before the rest. A standby that is put back from one
//! keeps its point, because it may be all that is left of the disk. But that point is *unproven* until the owner
//! has compared the image by hash, which the next point shows. No position can show it, since an idle disk has only one.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use tidewater_ownership::Epoch;

use super::Replica;
use crate::storage::reuse_or_create;

/// An empty file that exists while the point is unproven.
pub(super) const UNPROVEN_FILE: &str = "unproven";

impl Replica {
    /// Returns whether this is a standby whose image may lack writes of its recovery point. This never waits for I/O.
    pub fn has_unproven_point(&self) -> bool {
        self.is_unproven.load(SeqCst) && self.is_seeded_standby()
    }

    /// Durably marks a standby's point as unproven. No stream may be able to resume from its checkpoint.
    pub(crate) fn distrust_point(&self) -> io::Result<()> {
        if self.is_seeded_standby() {
            reuse_or_create(&*self.directory, Path::new(UNPROVEN_FILE))?;
            self.directory.sync()?;
            self.is_unproven.store(true, SeqCst);
        }
        Ok(())
    }

    /// Removes that mark. A new point must be durable.
    pub(super) fn trust_point(&self) -> io::Result<()> {
        if self.is_unproven.load(SeqCst) {
            self.directory.remove(Path::new(UNPROVEN_FILE))?;
            self.directory.sync()?;
            self.is_unproven.store(false, SeqCst);
        }
        Ok(())
    }

    fn is_seeded_standby(&self) -> bool {
        self.point().is_some() && self.state.get().epochs.won == Epoch::UNINITIALIZED
    }
}
