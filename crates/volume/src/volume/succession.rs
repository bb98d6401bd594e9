//! Turns the image of a former owner into a standby, after it has handed the disk to its standby.
//!
//! The two copies have different ids and directories, so the image has to pass from the *predecessor*
//! to its *successor*. The disk has no other standby, so no crash may lose the image or its recovery
//! point on the way. The agent takes these steps:
//!
//! 1. It closes the predecessor, which then describes its image in a [`Succession`].
//! 2. It stores that in the successor's empty directory. After a crash it goes on from here.
//! 3. It erases the predecessor's identity, and moves the image. Any pins go with the image, since
//!    they may be part of a VM's last common point.
//! 4. It creates the successor, whose state has the recovery point before its identity exists.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Epoch, Sequence, Validity};

use super::Volume;
use crate::state::{Checkpoint, Identity, RecoveryPoint, State};
use crate::storage::{Directory, Slot};

const SUCCESSION_FILE: &str = "succession";

/// What a successor is made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The former owner.
    pub predecessor: CopyId,
    /// Its [`Identity::image`], which is the successor's too.
    pub image: PathBuf,
    /// The recovery point that the image equals, unless the image cannot be trusted.
    pub point: Option<RecoveryPoint>,
    /// The checkpoint from which the new owner's stream resumes. Without one, that stream compares
    /// the image by hash.
    pub checkpoint: Option<Checkpoint>,
}

impl Succession {
    /// Makes this durable in `directory`, where the successor is about to be created.
    pub fn store(&self, directory: &dyn Directory) -> io::Result<()> {
        Slot::create(directory, Path::new(SUCCESSION_FILE), self).map(drop)
    }

    /// Returns the succession that a crash or an error has interrupted in `directory`, if any.
    pub fn load(directory: &dyn Directory) -> io::Result<Option<Self>> {
        Ok(Slot::open(directory, Path::new(SUCCESSION_FILE))?.map(|(_, stored)| stored))
    }

    /// Removes the file, which stops being true once the successor's image is written.
    pub(super) fn forget(directory: &dyn Directory) -> io::Result<()> {
        directory.remove(Path::new(SUCCESSION_FILE))
    }
}

impl Volume {
    /// Returns a recovery point for the image of this closed copy, if the copy has restarted since it
    /// handed the disk over at the end of the epoch `owned`. That was at `handed_over_at`, in
    /// milliseconds of Unix time.
    ///
    /// An owner that has crashed or lost power still holds a state of the disk that respects flush
    /// order. If it may lack unflushed writes, the point claims no more than the start of the epoch.
    pub fn point_after_restart(&self, owned: Epoch, handed_over_at: u64) -> Option<RecoveryPoint> {
        let mut position = self.durable_position();
        if self.lost_writes() || self.is_in_doubt() {
            position.sequence = Sequence::default();
        }
        let is_trusted = self.epochs().won == owned
            && self.epochs().validity != Validity::Quarantined
            && !self.is_image_rolled_back;
        is_trusted.then_some(RecoveryPoint {
            position,
            taken_at: handed_over_at,
        })
    }

    /// Creates and opens the successor. Its image must already be where `identity` says.
    pub fn create_successor(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        size_bytes: u64,
        succession: &Succession,
    ) -> io::Result<Self> {
        let state = State {
            size_bytes,
            point: succession.point,
            checkpoint: succession.checkpoint,
            ..State::default()
        };
        // Only an image that comes with its recovery point is known to be as its last copy left it.
        if state.point.is_none() {
            Self::disown_image(&*directory)?;
        }
        let keeps_history = state.point.is_some();
        Self::create_with(directory, identity, state, keeps_history)
    }
}
