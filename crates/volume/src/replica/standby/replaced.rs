//! Keeps a replica's version of the blocks that `disk verify --repair` replaces.
//!
//! Without checksums nobody knows whether the owner or the replica is right, so a repair must not destroy
//! either version. Each repair that finds a difference leaves two files in the replica's directory, which
//! an operator can read with ordinary tools:
//!
//! - `replaced-ID.raw` is a sparse file that has each block at its offset in the disk.
//! - `replaced-ID.txt` has a line with the offset and the length of each range, in bytes. A block of zeroes
//!   could not be told from a hole without it.
//!
//! Tidewater never reads these files, and deletes them only together with the copy.

use std::fmt::Write;
use std::io;
use std::path::Path;
use std::sync::Arc;

use super::Replica;
use crate::storage::File;
use crate::units::{BLOCK_BYTES, ByteRange, Runs, pieces};

/// How much is read at a time, which bounds the memory that a repair needs.
const PIECE_BYTES: u64 = 1 << 20;

impl Replica {
    /// Durably copies `blocks` to the files of the repair `id`. A block that the device cannot read is
    /// left out. This fails, rather than use the free space that the host must keep.
    pub fn keep_replaced(&self, id: u64, blocks: &Runs) -> io::Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        let data = self.open_or_create(&format!("replaced-{id}.raw"))?;
        let mut lines = String::new();
        let ranges = blocks
            .iter()
            .map(|run| run.to_bytes(self.image.size_bytes()));
        for piece in ranges.flat_map(|bytes| pieces(bytes, PIECE_BYTES)) {
            super::expect_room(&*self.directory, piece.end - piece.start)?;
            if !self.copy_to(&*data, piece.clone(), &mut lines)? {
                for block in pieces(piece, BLOCK_BYTES) {
                    self.copy_to(&*data, block, &mut lines)?;
                }
            }
        }
        data.sync()?;
        let list = self.open_or_create(&format!("replaced-{id}.txt"))?;
        list.write_at(&[lines.as_bytes()], list.length()?)?;
        list.sync()?;
        self.directory.sync()
    }

    /// Copies `bytes` to `file`, and adds their line to `lines`. Returns false if they cannot be read.
    fn copy_to(&self, file: &dyn File, bytes: ByteRange, lines: &mut String) -> io::Result<bool> {
        match self.read(bytes.clone()) {
            Err(error) if is_unreadable(&error) => Ok(false),
            read => {
                file.write_at(&[&read?], bytes.start)?;
                let length = bytes.end - bytes.start;
                writeln!(lines, "{} {length}", bytes.start).expect("a string takes any text");
                Ok(true)
            }
        }
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let name = Path::new(name);
        (self.directory.open(name)?).map_or_else(|| self.directory.create(name), Ok)
    }
}

/// Returns whether `error` says that the device or the file system cannot produce some blocks.
pub fn is_unreadable(error: &io::Error) -> bool {
    crate::storage::is_media_error(error)
}
