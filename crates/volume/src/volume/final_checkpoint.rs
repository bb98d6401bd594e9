//! Lets a return tell whether an imported file has been touched since its disk left it.
//!
//! A copy that an evacuation has retired stores its *final checkpoint*, which describes its image. A return
//! writes to an imported file only if that description still fits. It is no proof of the image's contents,
//! which the drive may have changed, and a power cut can undo a file's times while it keeps the write. So
//! a replica that takes over a retired copy's image is always compared by hash, and after a reboot an imported file
//! must also have [its digest](super::import_digest). The final checkpoint has these rules:
//!
//! - It is stored only after the image is durable, and after the logs that recovery would apply to the
//!   image are gone. A snapshot of the device that has the checkpoint therefore has the data too.
//! - It names the image's inode and the time of that inode's last change, which no program can set. So
//!   it does not fit an image that was written, replaced or put back from a backup.
//! - It is used once, because the retired copy ceases to exist before its image is written again.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Epoch, Position, Validity};

use super::Volume;
use crate::state::Checkpoint;
use crate::storage::{FileTime, Slot};
use crate::units::Runs;

const FINAL_CHECKPOINT_FILE: &str = "final-checkpoint";

/// What a retired copy's image holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalCheckpoint {
    /// It has no position, because a replica that starts from it holds no point of the disk that it
    /// could offer to anyone.
    checkpoint: Checkpoint,
    /// The blocks that a sync standby was sent before its owner had logged them.
    early_blocks: Runs,
}

#[derive(Debug, Serialize, Deserialize)]
struct Contents {
    copy: CopyId,
    held: FinalCheckpoint,
    image: ImageVersion,
}

/// The facts about an image that change whenever anything writes to it or replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ImageVersion {
    inode: u64,
    created: FileTime,
    changed: FileTime,
}

impl Volume {
    /// Makes this retired copy's image durable, and stores its final checkpoint. Nothing may write to
    /// the copy any more. It stores nothing if the image cannot be vouched for.
    ///
    /// A former owner passes the checkpoint that it named in its last cutover as `handed_over`, and must
    /// not have served or been reopened since. A former standby passes `None`, and its own is used.
    pub fn store_final_checkpoint(&self, handed_over: Option<Checkpoint>) -> io::Result<()> {
        assert_eq!(
            self.epochs().validity,
            Validity::Stale,
            "only a retired copy's image is final"
        );
        if let Some(tracker) = self.tracker() {
            tracker.disconnect_readers("the disk has been evacuated from this host");
        }
        self.track_only(&[])?;
        let _switching = self.switching.lock();
        self.state.check_open()?;
        self.replica.reset_to_last_point()?;
        self.image.sync()?;
        // An ordinary sync may leave out the time of the last change.
        self.image.sync_attributes()?;
        self.release_import(true)?;

        // This may forget a standby's checkpoint.
        let early_blocks = self.replica.early_blocks()?;
        let state = self.state.get();
        let own = state.checkpoint.filter(|_| state.point.is_some());
        let checkpoint = handed_over
            .or(own.filter(|_| state.epochs.won == Epoch::UNINITIALIZED))
            .filter(|_| state.intents.is_none());
        // Without a sync counter, nothing would show that the image's own file system was rolled back.
        let hides_rollback = self.image.has_sync_counter() && state.sync_counter == 0;
        let Some((checkpoint, image)) = checkpoint.zip(self.image_version()) else {
            return Ok(());
        };
        if hides_rollback || self.is_image_rolled_back || !self.is_import_unedited() {
            return Ok(());
        }
        let contents = Contents {
            copy: self.identity.copy,
            held: FinalCheckpoint {
                checkpoint: Checkpoint {
                    position: Position::default(),
                    ..checkpoint
                },
                early_blocks,
            },
            image,
        };
        self.import_check.trust_times();
        crate::crash::point("retired-before-final-checkpoint");
        Slot::create(
            &*self.directory,
            Path::new(FINAL_CHECKPOINT_FILE),
            &contents,
        )
        .map(drop)
    }

    /// Returns the final checkpoint, unless the image is known to have been touched since that was stored.
    /// The copy may be closed. It blocks.
    pub fn final_checkpoint(&self) -> Option<FinalCheckpoint> {
        let (_, stored) =
            Slot::<Contents>::open(&*self.directory, Path::new(FINAL_CHECKPOINT_FILE))
                .inspect_err(|error| tracing::warn!(%error, "cannot read a final checkpoint"))
                .ok()??;
        let is_intact = stored.copy == self.identity.copy
            && Some(stored.image) == self.image_version()
            && !self.is_image_rolled_back;
        if !is_intact {
            tracing::info!("the retired image may have changed, so it will only be read");
        }
        is_intact.then_some(stored.held)
    }

    fn image_version(&self) -> Option<ImageVersion> {
        let image = self.directory.metadata(&self.identity.image)?;
        Some(ImageVersion {
            inode: image.inode,
            created: image.created,
            changed: image.changed,
        })
    }
}
