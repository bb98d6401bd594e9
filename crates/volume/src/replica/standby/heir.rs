//! Remembers that a replica has its checkpoint from a [retired copy](crate::Heritage), and so has yet to be audited.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Replica, StagingArea};
use crate::checksums::remove_files;
use crate::state::Checkpoint;
use crate::storage::{Slot, is_corrupt};
use crate::units::Runs;

/// This file is durable before the checkpoint is, and is removed only after that.
pub(crate) const INHERITED_FILE: &str = "inherited";

/// The contents of that file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherited {
    /// The blocks that every stream must send again, as it does a standby's tail.
    pub early_blocks: Runs,
}

impl Replica {
    /// Returns what came with an inherited checkpoint, unless a recovery point has been sealed since. If that cannot be read, this
    /// forgets the checkpoint instead.
    pub fn inherited(&self) -> io::Result<Option<Inherited>> {
        let name = Path::new(INHERITED_FILE);
        if self.point().is_some() || self.directory.open(name)?.is_none() {
            return Ok(None);
        }
        match Slot::read(&*self.directory, name) {
            Ok(Some(inherited)) => Ok(Some(inherited)),
            Err(error) if !is_corrupt(&error) => Err(error),
            _ => self.forget_checkpoint().map(|()| None),
        }
    }

    /// Follows the loss of the checkpoint.
    pub(super) fn forget_inheritance(&self) -> io::Result<()> {
        remove_files(&*self.directory, &[INHERITED_FILE])
    }

    /// Returns a standby's checkpoint, if its image itself is known to have all that this covers.
    pub(crate) fn checkpoint_in_image(&self) -> Option<Checkpoint> {
        let is_folded = matches!(self.inner.lock().area, StagingArea::Empty);
        let is_whole = is_folded && self.point().is_some() && !self.has_unproven_point();
        self.checkpoint().filter(|it| is_whole && it.number > 0)
    }
}
