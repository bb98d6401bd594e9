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
//!
//! Invariant: a kept block is durable before the image's is overwritten, and before a checkpoint or a recovery point covers its
//! comparison. Suppose that a first pass finds that block 7 differs, and the power fails before either. The next stream goes on
//! from the last checkpoint, so it compares block 7 again. A sync for each frame took most of a return's time (`journal/audits.md`).

use std::fmt::Write;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_bitmap::RangeSet;

use super::Replica;
use crate::storage::{File, OVERWRITTEN_FILES, sync_and_evict};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, Runs, in_memory, pieces, within};
use crate::write_op::WriteOp;

/// How much is read at a time, which bounds the memory that a repair needs.
const PIECE_BYTES: u64 = 1 << 20;
/// Overwritten blocks are given room this much at a time. The value is a judgement.
const GROUP_BYTES: u64 = 8 << 20;
/// A file grows by this much at a time, since each change of its length goes through the journal.
const LENGTH_STEP_BYTES: u64 = 64 << 20;
/// At most about this much of them waits for a sync, which bounds the page cache that they take and the time of that sync.
const UNSYNCED_BYTES_MAX: u64 = 32 << 20;

/// Data that a comparison has read already, by its offset in the disk. It is in order.
type ReadData = [(u64, Bytes)];

impl Replica {
    /// Durably copies `blocks` to the files of the repair `id`. A block that the device cannot read is
    /// left out. This fails, rather than use the free space that the host must keep.
    pub fn keep_replaced(&self, id: u64, blocks: &Runs) -> io::Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        self.image.history().doubt_snapshots()?;
        let (data, list) = (format!("replaced-{id}.raw"), format!("replaced-{id}.txt"));
        let expect_room = |bytes| super::expect_room(&*self.directory, bytes);
        let kept = self.copy(&*self.open_or_create(&data)?, blocks, &[], expect_room)?;
        self.list([&data, &list], &kept)
    }

    /// Like [`Replica::keep_replaced`], for blocks that may differ only because a guest has written them. They go to the
    /// [`OVERWRITTEN_FILES`], as far as the drive has room to spare. Several threads may keep different blocks at once.
    pub fn keep_overwritten(&self, blocks: &[BlockRange], read: &ReadData) -> io::Result<()> {
        let piece_blocks = PIECE_BYTES / BLOCK_BYTES;
        let mut rest = (blocks.iter().flat_map(|run| run.pieces(piece_blocks))).peekable();
        while rest.peek().is_some() {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(run) = rest.next_if(|_| bytes < GROUP_BYTES) {
                bytes += run.len_bytes();
                group.push(run);
            }
            let write = |file: &dyn File| self.copy(file, &group, read, |_| Ok(()));
            self.overwritten.add(bytes, write)?;
            // A standby's staged writes reach its image by other ways than a stream's.
            self.sync_overwritten_if(|kept| {
                self.point().is_some() || kept.count() >= UNSYNCED_BYTES_MAX
            })?;
        }
        Ok(())
    }

    /// Makes the kept blocks durable, if `writes` are about to overwrite any of them.
    pub(super) fn sync_overwritten_for(&self, writes: &[WriteOp]) -> io::Result<()> {
        self.sync_overwritten_if(|kept| {
            (writes.iter()).any(|it| kept.overlapping(it.bytes()).next().is_some())
        })
    }

    pub(super) fn sync_overwritten_if(&self, is_due: impl Fn(&RangeSet) -> bool) -> io::Result<()> {
        (self.overwritten).list_if(is_due, |kept| self.list(OVERWRITTEN_FILES, kept))
    }

    /// Copies `blocks` to `file`, and returns the bytes that could be read.
    fn copy(
        &self,
        file: &dyn File,
        blocks: &[BlockRange],
        read: &ReadData,
        expect_room: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<RangeSet> {
        let mut copied = RangeSet::new();
        let ranges = (blocks.iter()).map(|run| run.to_bytes(self.image.size_bytes()));
        let end = ranges.clone().map(|it| it.end).max().unwrap_or(0);
        let shaping = self.shaping_kept_files.lock();
        if file.length()? < end {
            file.set_length(
                (end.next_multiple_of(LENGTH_STEP_BYTES)).min(self.image.size_bytes()),
            )?;
        }
        drop(shaping);
        let mut copy = |bytes: ByteRange| {
            let data = match find(read, &bytes).map_or_else(|| self.read(bytes.clone()), Ok) {
                Err(error) if is_unreadable(&error) => return Ok(false),
                data => data?,
            };
            write_sparsely(file, bytes.start, &data)?;
            copied.insert(bytes);
            io::Result::Ok(true)
        };
        for piece in ranges.flat_map(|bytes| pieces(bytes, PIECE_BYTES)) {
            expect_room(piece.end - piece.start)?;
            if !copy(piece.clone())? {
                pieces(piece, BLOCK_BYTES).try_for_each(|block| copy(block).map(drop))?;
            }
        }
        Ok(copied)
    }

    /// Makes the file `data` durable, and then adds what it has `kept` to its `list`.
    fn list(&self, [data, list]: [&str; 2], kept: &RangeSet) -> io::Result<()> {
        let mut lines = String::new();
        for ByteRange { start, end } in kept.iter().flat_map(|it| pieces(it, PIECE_BYTES)) {
            writeln!(lines, "{start} {}", end - start).expect("a string takes any text");
        }
        sync_and_evict(&*self.open_or_create(data)?)?;
        let list = self.open_or_create(list)?;
        list.write_at(&[lines.as_bytes()], drop_torn_line(&*list)?)?;
        list.sync()?;
        self.directory.sync()
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let name = Path::new(name);
        (self.directory.open(name)?).map_or_else(|| self.directory.create(name), Ok)
    }
}

/// Cuts off what a power cut has left of a last line, which would spoil the next. Returns the list's length.
fn drop_torn_line(list: &dyn File) -> io::Result<u64> {
    let length = list.length()?;
    let mut end = length;
    while end > 0 {
        let start = end.saturating_sub(BLOCK_BYTES);
        let mut tail = vec![0; in_memory(end - start)];
        if list.read_at(&mut tail, start).is_err() {
            break;
        }
        let newline = tail.iter().rposition(|byte| *byte == b'\n');
        end = start + newline.map_or(0, |at| at as u64 + 1);
        if newline.is_some() {
            break;
        }
    }
    if end < length {
        list.set_length(end)?;
    }
    Ok(end)
}

fn find(read: &ReadData, bytes: &ByteRange) -> Option<Bytes> {
    let (offset, data) = read[..read.partition_point(|it| it.0 <= bytes.start)].last()?;
    let is_inside = *offset <= bytes.start && bytes.end <= offset + data.len() as u64;
    is_inside.then(|| data.slice(within(bytes, *offset)))
}

/// Zeroes take no space, unless they replace what was kept earlier.
fn write_sparsely(file: &dyn File, offset: u64, data: &Bytes) -> io::Result<()> {
    for part in WriteOp::sparse(offset, data) {
        let ByteRange { start, end } = part.bytes();
        if !part.payload().is_empty() || file.seek_data(start)?.is_some_and(|at| at < end) {
            let within = in_memory(start - offset)..in_memory(end - offset);
            file.write_at(&[&data[within]], start)?;
        }
    }
    Ok(())
}

/// Returns whether `error` says that the device or the file system cannot produce some blocks.
pub fn is_unreadable(error: &io::Error) -> bool {
    crate::storage::is_media_error(error)
}
