//! Keeps a replica's version of the blocks that `disk verify --repair` or a comparison by hash replaces.
//!
//! Without checksums nobody knows whether the owner or the replica is right, so a repair must not destroy
//! either version. Each repair that finds a difference leaves two files in the replica's directory, which
//! an operator can read with ordinary tools:
//!
//! - `replaced-ID.raw` is a sparse file that has each block at its offset in the disk.
//! - `replaced-ID.txt` has a line with the offset and the length of each range, in bytes. A block of zeroes
//!   could not be told from a hole without it.
//!
//! Tidewater never reads these files, and deletes them only together with the copy. All other comparisons share one
//! such pair, the [`OVERWRITTEN_FILES`], which last only as a stale copy does.

use std::fmt::Write;
use std::io;
use std::path::Path;
use std::sync::Arc;

use super::Replica;
use crate::storage::{File, OVERWRITTEN_FILES, sync_and_evict};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, Runs, in_memory, pieces};
use crate::write_op::WriteOp;

/// How much is read at a time, which bounds the memory that a repair needs.
const PIECE_BYTES: u64 = 1 << 20;
/// Overwritten blocks are given room and synced this much at a time. The value is a judgement.
const GROUP_BYTES: u64 = 8 << 20;

impl Replica {
    /// Durably copies `blocks` to the files of the repair `id`. A block that the device cannot read is
    /// left out. This fails, rather than use the free space that the host must keep.
    pub fn keep_replaced(&self, id: u64, blocks: &Runs) -> io::Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        self.image.history().doubt_snapshots()?;
        let (data, list) = (format!("replaced-{id}.raw"), format!("replaced-{id}.txt"));
        self.keep([&data, &list], blocks, |bytes| {
            super::expect_room(&*self.directory, bytes)
        })
    }

    /// Like [`Replica::keep_replaced`], for blocks that may differ only because a guest has written them.
    /// They go to the [`OVERWRITTEN_FILES`], as far as the drive has room to spare.
    pub fn keep_overwritten(&self, blocks: &[BlockRange]) -> io::Result<()> {
        let piece_blocks = PIECE_BYTES / BLOCK_BYTES;
        let mut rest = (blocks.iter().flat_map(|run| run.pieces(piece_blocks))).peekable();
        while rest.peek().is_some() {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(run) = rest.next_if(|_| bytes < GROUP_BYTES) {
                bytes += run.len_bytes();
                group.push(run);
            }
            let write = || self.keep(OVERWRITTEN_FILES, &group, |_| Ok(()));
            self.overwritten.add(bytes, write)?;
        }
        Ok(())
    }

    fn keep(
        &self,
        [data, list]: [&str; 2],
        blocks: &[BlockRange],
        expect_room: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let data = self.open_or_create(data)?;
        let mut lines = String::new();
        let ranges = blocks
            .iter()
            .map(|run| run.to_bytes(self.image.size_bytes()));
        for piece in ranges.flat_map(|bytes| pieces(bytes, PIECE_BYTES)) {
            expect_room(piece.end - piece.start)?;
            if !self.copy_to(&*data, piece.clone(), &mut lines)? {
                for block in pieces(piece, BLOCK_BYTES) {
                    self.copy_to(&*data, block, &mut lines)?;
                }
            }
        }
        sync_and_evict(&*data)?;
        let list = self.open_or_create(list)?;
        list.write_at(&[lines.as_bytes()], list.length()?)?;
        list.sync()?;
        self.directory.sync()
    }

    /// Copies `bytes` to `file`, and adds their line to `lines`. Returns false if they cannot be read.
    fn copy_to(&self, file: &dyn File, bytes: ByteRange, lines: &mut String) -> io::Result<bool> {
        let data = match self.read(bytes.clone()) {
            Err(error) if is_unreadable(&error) => return Ok(false),
            read => read?,
        };
        if file.length()? < bytes.end {
            file.set_length(bytes.end)?;
        }
        for part in WriteOp::sparse(bytes.start, &data) {
            let ByteRange { start, end } = part.bytes();
            // Zeroes take no space, unless they replace what was kept earlier.
            if !part.payload().is_empty() || file.seek_data(start)?.is_some_and(|at| at < end) {
                let within = in_memory(start - bytes.start)..in_memory(end - bytes.start);
                file.write_at(&[&data[within]], start)?;
            }
        }
        let length = bytes.end - bytes.start;
        writeln!(lines, "{} {length}", bytes.start).expect("a string takes any text");
        Ok(true)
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
