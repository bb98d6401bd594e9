//! The undo files in which version 11 keeps the old blocks of its pins, and their conversion to layers.
//!
//! Invariant: the list of pins says which of the two counts, and the other goes only once that is stored. Suppose that a crash
//! interrupts the conversion at an opening. The list still names the undo files, so the next opening drops the layers and starts again.
//!
//! Each undo file has all blocks that have changed since its cut. So the files make a chain, in the order of their cuts.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::PINS_MAX;

use crate::history::Holder;
use crate::image::Image;
use crate::replica::spill::{PIECE_BYTES, Spill};
use crate::storage::Directory;
use crate::units::in_memory;
use crate::write_op::WriteOp;

/// The data, the index and the checksums of each undo file. They have the format of a spill.
pub(super) const UNDO_FILES: [[&str; 3]; PINS_MAX] = [
    ["undo.0", "undo.0.index", "undo.0.sums"],
    ["undo.1", "undo.1.index", "undo.1.sums"],
    ["undo.2", "undo.2.index", "undo.2.sums"],
];

/// Where a pin's old blocks are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UndoState {
    /// The index of its names in [`UNDO_FILES`].
    number: usize,
    /// The disk's size at the cut.
    size_bytes: u64,
    salt: u64,
    /// How much of the index is durable.
    index_bytes: u64,
}

impl UndoState {
    /// They are in the copy's history. Version 11 takes this for damage, and gives its pins up before it writes to the image.
    pub(super) const IN_HISTORY: Self = Self {
        number: PINS_MAX,
        size_bytes: 0,
        salt: 0,
        index_bytes: 0,
    };

    /// Durably has `holder` keep the instant of this undo file in the history of `image`.
    pub(super) fn import(
        self,
        directory: &dyn Directory,
        image: &Image,
        holder: Holder,
    ) -> io::Result<()> {
        let files = (UNDO_FILES.get(self.number)).filter(|_| self.size_bytes <= image.size_bytes());
        let files = *files.ok_or(io::ErrorKind::InvalidData)?;
        let spill = Spill::open(
            directory,
            files,
            self.size_bytes,
            self.salt,
            self.index_bytes,
        )?;
        let mut from = 0;
        let steps = std::iter::from_fn(|| match spill.read_from(&mut from, PIECE_BYTES) {
            Ok(writes) if writes.is_empty() => None,
            Ok(writes) => Some(Vec::from_iter(writes.into_iter().map(Ok))),
            Err(error) => Some(vec![Err(error)]),
        });
        let old = steps.flatten().map(|write: io::Result<WriteOp>| {
            let write = write?;
            let zeroes = || vec![0; in_memory(write.bytes().end - write.bytes().start)].into();
            Ok((
                write.blocks().start,
                write.data().cloned().unwrap_or_else(zeroes),
            ))
        });
        image.history().import(image, holder, self.size_bytes, old)
    }
}

/// Removes every undo file.
pub(super) fn remove_all(directory: &dyn Directory) -> io::Result<()> {
    (UNDO_FILES.iter().flatten()).try_for_each(|name| directory.remove(Path::new(name)))
}
