//! Gives a copy a new image, on another drive or in the place of an imported file, while the copy may be in use.
//!
//! The image is copied to a draft in rounds. The first has all of its data, and each later one has the
//! blocks that were written during the one before. The last round runs once the copy has been closed.
//! A crash leaves the copy with every write in its old image, and the migration starts again.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Volume;
use crate::crash;
use crate::drive_queue::DriveQueue;
use crate::error::VolumeError;
use crate::history::LayerCopier;
use crate::new_image::NewImage;
use crate::provenance::closed;
use crate::state::{Identity, StateFile};
use crate::storage::{Directory, block_on};
use crate::units::{BlockBitmap, BlockRange, ByteRange, block_count};
use crate::write_op::WriteOp;

/// The new image, until it is complete.
pub(crate) const DRAFT_FILE: &str = "image.new";
/// The most that one step copies, and so holds in memory. The constants here are judgements.
const STEP_BYTES_MAX: u64 = 8 << 20;
const STEP_PIECES_MAX: usize = 1024;
const PIECE_BYTES_MAX: u64 = 1 << 20;
/// The pause before a bad sector is tried again.
const REREAD_PAUSE: Duration = Duration::from_millis(500);

/// A migration that is under way. Every method blocks, and so does dropping it, which gives it up.
#[derive(Debug)]
pub struct Migration {
    volume: Arc<Volume>,
    /// The directory of the draft.
    directory: Arc<dyn Directory>,
    draft: NewImage,
    size_bytes: u64,
    /// Whether the draft must have all of its blocks.
    is_thick: bool,
    /// What this round has yet to copy is `run`, and then the blocks in `later`.
    run: ByteRange,
    later: BlockBitmap,
    /// Present if the draft is in another directory.
    layers: Option<LayerCopier>,
}

impl Migration {
    /// Starts the first round, with the draft in `directory`. The draft's writes give way to the guests of `drive`. It fails
    /// if the draft would leave less than `spare_bytes` free.
    pub fn begin(
        volume: &Arc<Volume>,
        directory: &Arc<dyn Directory>,
        drive: &Arc<DriveQueue>,
        spare_bytes: u64,
    ) -> io::Result<Self> {
        let size_bytes = volume.size_bytes();
        let mut data_bytes = volume.image.allocated_bytes();
        let is_preallocated = volume.identity.is_in_place() && data_bytes == size_bytes;
        let is_thick = is_preallocated || volume.notes.get().provisioning.is_thick();
        if is_thick {
            data_bytes = size_bytes;
        }
        let needed_bytes = data_bytes + spare_bytes + directory.reserve().headroom_bytes();
        directory.reserve().overwritten.give_way_to(needed_bytes);
        let free_bytes = directory.free_bytes()?;
        if free_bytes < needed_bytes {
            return Err(VolumeError::NoRoomForImage {
                needed_bytes,
                free_bytes,
            }
            .into());
        }
        let draft_name = Path::new(DRAFT_FILE);
        let mut migration = Self {
            volume: Arc::clone(volume),
            directory: Arc::clone(directory),
            draft: NewImage::create(Arc::clone(directory), draft_name, size_bytes, drive)?,
            size_bytes,
            is_thick,
            run: 0..0,
            later: BlockBitmap::new(0),
            layers: None,
        };
        if migration.is_thick {
            migration.draft.allocate()?;
        }
        migration.begin_round()?;
        migration.run = 0..size_bytes;
        Ok(migration)
    }

    /// Has the [files of the layers](crate::is_layer_file) copied too. The draft must be on another drive than the copy.
    #[must_use]
    pub fn with_layers(mut self) -> Self {
        self.layers = Some(LayerCopier::new(&self.directory));
        self
    }

    /// Copies a little. Returns true if that has ended a round, which is then durable, and begun the next.
    pub fn step(&mut self) -> io::Result<bool> {
        let image = Arc::clone(&self.volume.image);
        if self.copy_some()?
            || (self.layers.as_mut()).map_or(Ok(false), |it| it.step(image.history()))?
        {
            return Ok(false);
        }
        self.draft.sync()?;
        self.begin_round().map(|()| true)
    }

    /// Returns the space that the draft takes so far.
    pub fn allocated_bytes(&self) -> u64 {
        self.draft.allocated_bytes() + self.layers.as_ref().map_or(0, LayerCopier::copied_bytes)
    }

    /// Copies the rest, makes the draft durable and renames it to `name`. [`Volume::close`] must have succeeded.
    pub fn finish_image(&mut self, name: &Path) -> io::Result<()> {
        let volume = Arc::clone(&self.volume);
        assert!(
            volume.state.check_open().is_err(),
            "nothing writes any more"
        );
        while self.copy_some()? {}
        self.begin_round()?;
        while self.copy_some()? {}
        volume.image.check_readable()?;
        volume.image.check_length()?;
        self.draft.finish()?;
        (self.layers.iter_mut()).try_for_each(|it| it.finish(volume.image.history()))?;

        crash::point("migration-before-rename");
        self.directory.rename(Path::new(DRAFT_FILE), name)
    }

    /// Makes the files that have been copied to the draft's directory fit the new image. Call this before that directory
    /// gets its identity, or after a crash the image would be taken for one from a backup, and lose its checksums and snapshots.
    pub fn adopt_state(&self) -> io::Result<()> {
        StateFile::forget_image(&*self.directory)?;
        closed::carry_over(&*self.directory, &self.volume.identity)
    }

    /// Stores that the draft's directory, which has been given all of the copy's files, is as current as the copy
    /// was. Without this the copy is taken for one that was put back from a backup, which only costs time.
    pub fn vouch_for_files(&self) {
        self.vouch_for(&self.volume.identity);
    }

    pub(crate) fn vouch_for(&self, identity: &Identity) {
        crash::point("migration-before-fingerprint");
        if let Err(error) = self.volume.doubt.carry_over(&*self.directory, identity) {
            tracing::warn!(%error, "the copy will be compared with the disk's others");
        }
    }

    /// Makes the blocks that have been written since the last round began the next one's work.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn begin_round(&mut self) -> io::Result<()> {
        let image = &self.volume.image;
        let none = || BlockBitmap::new(block_count(self.size_bytes));
        self.later = image.swap_changes(Some(none())).unwrap_or_else(none);
        if image.size_bytes() != self.size_bytes {
            return Err(VolumeError::GrewDuringMigration.into());
        }
        // A write that is still in flight could land in what was taken for a hole.
        block_on(image.drained())
    }

    /// Copies the next part of this round. Returns false if nothing was left of it.
    fn copy_some(&mut self) -> io::Result<bool> {
        let image = &self.volume.image;
        let (mut writes, mut reads, mut read_bytes) = (Vec::new(), Vec::new(), 0);
        while read_bytes < STEP_BYTES_MAX && writes.len() + reads.len() < STEP_PIECES_MAX {
            if self.run.is_empty() {
                let Some(blocks) = self.later.take_run(self.later.whole_disk(), u64::MAX) else {
                    break;
                };
                self.run = blocks.to_bytes(self.size_bytes);
            }
            let ByteRange { start, end } = self.run;
            let data_start = (image.seek_data(start)?).map_or(end, |at| at.min(end));
            let window = data_start..end.min(data_start + PIECE_BYTES_MAX);
            let data = image.data_in(window.clone()).next().transpose()?;
            let data = data.unwrap_or(window.end..window.end);
            if start < data.start {
                // A hole that should be data is none once that is known.
                if !image.is_hole(&(start..data.start))? {
                    continue;
                }
                writes.push(WriteOp::zero(start..data.start));
            }
            self.run.start = data.end;
            if !data.is_empty() {
                read_bytes += data.end - data.start;
                reads.push(data);
            }
        }
        if writes.is_empty() && reads.is_empty() {
            return Ok(false);
        }
        for (offset, data) in self.read(&reads)? {
            match self.is_thick {
                true => writes.push(WriteOp::Data { offset, data }),
                // Some file systems call their holes data.
                false => writes.extend(WriteOp::sparse(offset, &data)),
            }
        }
        self.draft.write(&writes)?;
        crash::point("while-migrating");
        Ok(true)
    }

    /// Returns the offset and the data of each of `pieces`. One that may yet turn out to be readable is left for later.
    fn read(&self, pieces: &[ByteRange]) -> io::Result<Vec<(u64, Bytes)>> {
        let image = &self.volume.image;
        if let Ok(data) = image.read_all(pieces) {
            return Ok(pieces.iter().map(|it| it.start).zip(data).collect());
        }
        let mut found = Vec::new();
        for piece in pieces {
            let read = image.read_shared(piece.clone()).map(Some);
            match read.or_else(|error| image.salvage(piece.clone(), error))? {
                Some(data) => found.push((piece.start, data)),
                // Once the copy is closed, its guest is waiting.
                None if self.volume.state.check_open().is_err() => {
                    let offset = piece.start;
                    return Err(VolumeError::UnreadableForNow { offset }.into());
                }
                None => self.later.set(BlockRange::covering(piece.clone())),
            }
        }
        if found.len() < pieces.len() {
            std::thread::sleep(REREAD_PAUSE);
        }
        Ok(found)
    }
}

impl Drop for Migration {
    fn drop(&mut self) {
        self.volume.image.swap_changes(None);
        if let Err(error) = self.directory.remove(Path::new(DRAFT_FILE)) {
            tracing::warn!(%error, "cannot remove the draft of an image");
        }
    }
}
