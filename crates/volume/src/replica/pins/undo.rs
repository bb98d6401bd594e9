//! The undo file of one pin, which holds what the image's overwritten blocks were at the pinned cut.

use std::io;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewater_ownership::PINS_MAX;

use crate::error::VolumeError;
use crate::image::Image;
use crate::replica::spill::Spill;
use crate::storage::{Directory, is_media_error};
use crate::units::{BlockRange, BlockSet, ByteRange, block_count, overlap, pieces};
use crate::write_op::WriteOp;

/// The data, the index and the checksums of each undo file. They have the format of a spill.
pub(super) const UNDO_FILES: [[&str; 3]; PINS_MAX] = [
    ["undo.0", "undo.0.index", "undo.0.sums"],
    ["undo.1", "undo.1.index", "undo.1.sums"],
    ["undo.2", "undo.2.index", "undo.2.sums"],
];

/// What must be stored for [`Undo::open`] to find an undo file again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UndoState {
    /// The index of its names in [`UNDO_FILES`].
    pub number: usize,
    /// The disk's size at the cut.
    size_bytes: u64,
    salt: u64,
    /// How much of the index is durable.
    index_bytes: u64,
}

/// An open undo file. A block is saved at most once, so the file never outgrows the disk.
#[derive(Debug)]
pub(in crate::replica) struct Undo {
    size_bytes: u64,
    /// It is `None` once the file has been closed.
    saved: RwLock<Option<Spill>>,
}

impl Undo {
    /// Makes an empty undo file.
    pub(super) fn create(
        directory: &dyn Directory,
        number: usize,
        size_bytes: u64,
    ) -> io::Result<(Self, UndoState)> {
        let spill = Spill::create(directory, UNDO_FILES[number], size_bytes)?;
        let state = UndoState {
            number,
            size_bytes,
            salt: spill.salt(),
            index_bytes: 0,
        };
        Ok((Self::new(spill, size_bytes), state))
    }

    pub(super) fn open(
        directory: &dyn Directory,
        state: UndoState,
        image: &Image,
    ) -> io::Result<Self> {
        let UndoState {
            number,
            size_bytes,
            salt,
            index_bytes,
        } = state;
        let files = UNDO_FILES
            .get(number)
            .filter(|_| size_bytes <= image.size_bytes());
        let files = files.ok_or(io::ErrorKind::InvalidData)?;
        let spill = Spill::open(directory, *files, size_bytes, salt, index_bytes)?;
        Ok(Self::new(spill, size_bytes))
    }

    fn new(spill: Spill, size_bytes: u64) -> Self {
        let saved = RwLock::new(Some(spill));
        Self { size_bytes, saved }
    }

    /// Lets go of the file, so that it can be opened anew. Its readers fail from now on.
    pub(super) fn close(&self) {
        *self.saved.write() = None;
    }

    /// Returns the disk's size at the cut.
    pub(in crate::replica) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the parts of `image` that `writes` would change for the first time since the cut.
    pub(super) fn unsaved(&self, writes: &[WriteOp], image: &Image) -> io::Result<Vec<ByteRange>> {
        let whole_disk = BlockRange::new(0, block_count(self.size_bytes));
        let mut changed = BlockSet::default();
        for write in writes {
            match write {
                WriteOp::Data { .. } => changed.insert(write.blocks()),
                // Zeroing a hole changes nothing, and a trim may cover terabytes of holes.
                WriteOp::Zero { .. } => {
                    for data in image.data_in(write.bytes()) {
                        changed.insert(BlockRange::covering(data?));
                    }
                }
            }
        }
        let saved = self.saved.read();
        let saved = saved.as_ref().ok_or(VolumeError::Closed)?;
        let mut unsaved = Vec::new();
        for mut run in changed.overlapping(whole_disk) {
            while !run.is_empty() {
                let present = saved.first_present_in(run);
                let present = present.unwrap_or(BlockRange::new(run.end, run.end));
                let before = BlockRange::new(run.start, present.start);
                unsaved.extend(pieces(before.to_bytes(self.size_bytes), 1 << 20));
                run.start = present.end;
            }
        }
        Ok(unsaved)
    }

    /// Copies `pieces` of `image` into the file. They are not durable before [`Undo::sync`].
    pub(super) fn save(&self, pieces: &[ByteRange], image: &Image) -> io::Result<()> {
        let mut old = Vec::new();
        for (piece, data) in pieces.iter().zip(image.read_all_or_find_damage(pieces)?) {
            old.extend(WriteOp::sparse(piece.start, &data));
        }
        let mut saved = self.saved.write();
        let saved = saved.as_mut().ok_or(VolumeError::Closed)?;
        match saved.put_all(&old) {
            // A drive that refuses this too may take it later, so its error does not count as damage.
            Err(error) if is_media_error(&error) => saved.put_all_elsewhere(&old),
            result => result,
        }
    }

    /// Makes the saved blocks durable, and updates `state`, which the caller must then store.
    pub(super) fn sync(&self, state: &mut UndoState) -> io::Result<()> {
        let mut saved = self.saved.write();
        state.index_bytes = saved.as_mut().ok_or(VolumeError::Closed)?.sync_index()?;
        Ok(())
    }

    /// Puts the saved blocks over `buffer`, which holds the image from `offset` on.
    pub(in crate::replica) fn overlay(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let saved = self.saved.read();
        (saved.as_ref().ok_or(VolumeError::Closed)?).overlay_checked(buffer, offset)
    }

    /// Returns the first part of `bytes` that has been saved.
    pub(in crate::replica) fn first_saved_in(
        &self,
        bytes: &ByteRange,
    ) -> io::Result<Option<ByteRange>> {
        let saved = self.saved.read();
        let saved = saved.as_ref().ok_or(VolumeError::Closed)?;
        let run = saved.first_present_in(BlockRange::covering(bytes.clone()));
        Ok(run.and_then(|run| overlap(&run.to_bytes(self.size_bytes), bytes)))
    }
}
