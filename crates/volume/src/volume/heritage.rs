//! Passes what a retired copy knows of its image on to its *heir*, the new replica that takes that image over.
//!
//! Invariant: an heir resumes from a checkpoint only if its image durably had all of that checkpoint, and has not been
//! written since. Even then the heir serves no one before it has passed an audit, because a drive changes data
//! without a trace. Whatever is missing or does not fit only makes its owner compare every block.
//!
//! A copy that an evacuation retires makes its image durable, and then stores its *parting*. Suppose that its host reboots, and
//! that an operator puts an older image back. The parting names another time of last write, so the heir gets no
//! checkpoint and no checksums.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Validity};

use super::Volume;
use crate::checksums::{Checksums, remove_files};
use crate::replica::{INHERITED_FILE, Inherited};
use crate::state::{Checkpoint, Identity, State};
use crate::storage::{Directory, FileTime, Slot, is_same_moment};
use crate::units::Runs;

const PARTING_FILE: &str = "parting";
/// This many runs fit in that file.
const EARLY_RUNS_MAX: usize = 128;

/// What a retired copy's image held when it was last written.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Parting {
    inode: u64,
    modified: FileTime,
    /// The disk's owner has a record of the blocks that have changed since.
    checkpoint: Checkpoint,
    /// A sync standby's tail, which that record may lack.
    early_blocks: Runs,
}

/// What an heir may assume about an image that has not been written since its copy was retired. Its checksums still hold.
#[derive(Clone, Debug)]
pub struct Heritage {
    parting: Option<Parting>,
    /// Whether the snapshots are right even without the audit that follows a checkpoint. They are if they were an owner's, and
    /// if every block that they share with the image has a checksum, which is checked before that block is saved.
    has_sound_snapshots: bool,
}

impl Heritage {
    /// Gives up the checkpoint, unless `is_useful` accepts it.
    #[must_use]
    pub fn filter_checkpoint(self, is_useful: impl FnOnce(&Checkpoint) -> bool) -> Self {
        let parting = self.parting.filter(|it| is_useful(&it.checkpoint));
        Self { parting, ..self }
    }
}

impl Volume {
    /// Stores the parting of a retired copy whose image is durable, if it is at a known checkpoint. A former
    /// owner's is the one that its cutover has `handed_over`.
    pub(super) fn store_parting(&self, handed_over: Option<Checkpoint>) -> io::Result<()> {
        let (checkpoint, early_blocks) = if self.epochs().won > Epoch::UNINITIALIZED {
            (handed_over, Runs::new())
        } else {
            let early_blocks = self.replica.tail()?.blocks().iter().collect();
            (self.replica.checkpoint_in_image(), early_blocks)
        };
        let Some(checkpoint) = checkpoint.filter(|_| early_blocks.len() <= EARLY_RUNS_MAX) else {
            return Ok(());
        };
        // A power cut would otherwise cost the checksums of the regions that were written last.
        (self.image.checksums()).map_or(Ok(()), |it| it.close_regions())?;
        // An ordinary sync may leave out the time of the last write.
        self.image.sync_attributes()?;
        let image = self.directory.metadata(&self.identity.image);
        let image = image.ok_or(io::ErrorKind::NotFound)?;
        let parting = Parting {
            inode: image.inode,
            modified: image.modified,
            checkpoint,
            early_blocks,
        };
        crate::crash::point("retired-before-parting");
        Slot::create(&*self.directory, Path::new(PARTING_FILE), &parting).map(drop)
    }

    /// Returns what an heir of `size_bytes` may assume about the image. This copy must have been closed without an error. It blocks.
    pub fn heritage(&self, size_bytes: u64) -> Option<Heritage> {
        let is_sound = self.epochs().validity != Validity::Quarantined
            && self.image.checksums().is_some_and(|it| it.is_started())
            && !self.is_image_rolled_back
            && !self.is_image_deleted()
            && self.size_bytes() <= size_bytes;
        let image = (self.directory.metadata(&self.identity.image)).filter(|_| is_sound)?;
        let parting = Slot::<Parting>::read(&*self.directory, Path::new(PARTING_FILE));
        let fits =
            |it: &Parting| it.inode == image.inode && is_same_moment(image.modified, it.modified);
        match parting.ok().flatten() {
            Some(parting) if !fits(&parting) => None,
            None if !self.doubt.fits_retirement(&self.identity) => None,
            parting => Some(Heritage {
                parting,
                has_sound_snapshots: self.epochs().won > Epoch::UNINITIALIZED
                    && (self.image.checksums()).is_some_and(|it| it.unchecked_bytes() == 0),
            }),
        }
    }

    /// Creates and opens an heir. The image and its [checksums](crate::CHECKSUM_FILES) must be in `directory`, with all of its
    /// [history](crate::history_files) or none.
    pub fn create_heir(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        size_bytes: u64,
        heritage: Heritage,
    ) -> io::Result<Self> {
        let mut state = State {
            size_bytes,
            ..State::default()
        };
        if let Some(parting) = heritage.parting {
            let early_blocks = parting.early_blocks;
            Slot::create(
                &*directory,
                Path::new(INHERITED_FILE),
                &Inherited { early_blocks },
            )?;
            state.checkpoint = Some(parting.checkpoint);
        }
        let keeps_history = state.checkpoint.is_some() || heritage.has_sound_snapshots;
        let heir = Self::create_with(directory, identity, state, keeps_history)?;
        (heir.image.history()).set_inherited(heritage.has_sound_snapshots);
        Ok(heir)
    }

    /// Removes what an earlier copy in `directory` has said about the image.
    pub(super) fn disown_image(directory: &dyn Directory) -> io::Result<()> {
        remove_files(directory, &[PARTING_FILE, INHERITED_FILE])?;
        Checksums::forget(directory)
    }
}
