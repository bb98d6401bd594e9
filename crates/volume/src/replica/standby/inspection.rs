//! A replica's part in an audit: it reads all of its image against its own checksums, and compares those with its owner's.
//!
//! Invariant: neither step decides anything. Each only names *doubtful* blocks, which the owner then compares by hash. So an
//! *inspection* needs no lock, and runs beside the stream at the drive's speed. Suppose that it reads a block just as
//! the stream writes it. The block does not fit its checksum, is compared, and turns out to be equal.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;

use super::Replica;
use crate::checksums::{Checksums, StoredSums};
use crate::drive_queue::CopyQueue;
use crate::image::Image;
use crate::storage::{Access, block_on};
use crate::units::{BLOCK_BYTES, BlockBitmap, BlockRange, BlockSet, Runs, block_count};
use crate::write_op::WriteOp;

/// How many reads one thread has open. The drive's queue holds back those that it has no room for.
const READ_DEPTH: usize = 32;
/// A slice of a sparse image is longer by as much as that has holes, but at most this many times.
const SPREAD_MAX: u64 = 8;
/// A read goes on across a hole of up to this many blocks, which costs less than another request.
const GAP_BLOCKS_MAX: u64 = 8;
/// Keeps the list well within one reply. Its last run grows to cover any more.
const DOUBTFUL_RUNS_MAX: usize = 4096;

/// One reading of a whole image. Several threads may take part.
#[derive(Debug)]
pub struct Inspection {
    image: Arc<Image>,
    /// The image's size over that of its data, within [`SPREAD_MAX`].
    spread: u64,
    /// For a sparse image, the blocks that a stream has written whole since this began. Many of them lie alone in holes.
    sent: Option<BlockBitmap>,
    /// Held while the start of the next slice is looked for.
    cursor: Mutex<Cursor>,
    /// This lock is never held over I/O.
    findings: Mutex<Findings>,
    /// An estimate of the data that has yet to be read.
    bytes_left: AtomicU64,
}

#[derive(Debug)]
struct Cursor {
    /// The blocks that no thread has taken.
    rest: BlockRange,
    /// The last extent of data that was found. Finding its end again can be slow.
    data: BlockRange,
}

/// What follows the blocks of a slice that are holes by both the file and the checksums.
#[derive(Debug)]
struct Part {
    blocks: BlockRange,
    /// There is no data in it before this extent, which may reach past it at either end.
    first_data: BlockRange,
}

#[derive(Debug)]
struct Findings {
    /// How many blocks have yet to be read, or to be passed over as holes.
    blocks_left: u64,
    doubtful: BlockSet,
}

impl Inspection {
    fn new(image: &Arc<Image>) -> Self {
        let rest = BlockRange::covering(0..image.size_bytes());
        let spread = (image.size_bytes() / image.allocated_bytes().max(1)).clamp(1, SPREAD_MAX);
        Self {
            image: Arc::clone(image),
            spread,
            sent: (spread > 1).then(|| BlockBitmap::new(rest.end)),
            cursor: Mutex::new(Cursor {
                rest,
                data: BlockRange::default(),
            }),
            findings: Mutex::new(Findings {
                blocks_left: rest.len(),
                doubtful: BlockSet::default(),
            }),
            bytes_left: image.allocated_bytes().into(),
        }
    }

    /// Reads the next slice, which takes about as long as `requests` of the drive's largest. Returns false if no
    /// block was left to take. What cannot be read is doubtful. It blocks.
    pub fn read_slice(&self, requests: u64, turns: &CopyQueue) -> bool {
        let request_blocks = turns.request_bytes(Access::Read) / BLOCK_BYTES;
        let sums = self.image.checksums().filter(|it| it.is_started());
        let (slice, found) = self.take_slice(sums, requests, request_blocks);
        let doubtful = (sums.zip(found))
            .and_then(|(sums, found)| self.read(sums, &found, request_blocks, turns).ok())
            .unwrap_or_else(|| BlockSet::from_iter([slice]));
        let findings = &mut *self.findings.lock();
        findings.blocks_left -= slice.len();
        doubtful
            .iter()
            .for_each(|run| findings.doubtful.insert(run));
        let first_excess = findings.doubtful.iter().nth(DOUBTFUL_RUNS_MAX);
        if let Some(run) = first_excess {
            let end = block_count(self.image.size_bytes());
            findings.doubtful.insert(BlockRange::new(run.start, end));
        }
        if let Some(sent) = self.sent.as_ref().filter(|_| findings.blocks_left == 0) {
            sent.clear(sent.whole_disk());
        }
        !slice.is_empty()
    }

    /// Returns the next slice, and its part that is worth a look. Without `sums`, or after an error, it has all the rest and no such part.
    fn take_slice(
        &self,
        sums: Option<&Arc<Checksums>>,
        requests: u64,
        request_blocks: u64,
    ) -> (BlockRange, Option<Part>) {
        let Cursor { rest, data } = &mut *self.cursor.lock();
        let (all, mut is_known) = (*rest, true);
        if data.end <= rest.start {
            let mut extents = (self.image).unchecked_data_in(all.to_bytes(self.image.size_bytes()));
            match extents.next().transpose() {
                Ok(next) => {
                    *data = next.map_or(BlockRange::new(all.end, all.end), BlockRange::covering)
                }
                Err(_) => is_known = false,
            }
        }
        let Some(sums) = sums.filter(|_| is_known) else {
            rest.start = rest.end;
            return (all, None);
        };
        let hole = BlockRange::new(all.start, data.start.max(all.start));
        let start = sums.first_unblank(hole).unwrap_or(hole.end);
        let is_dense = data.start <= start && start + requests * request_blocks <= data.end;
        // A drive that has room for few requests must not meet a dense part of a sparse image.
        let spread = if is_dense || requests == 1 {
            1
        } else {
            self.spread
        };
        rest.start = all.end.min(start + spread * requests * request_blocks);
        let blocks = BlockRange::new(start, rest.start);
        let part = Part {
            blocks,
            first_data: *data,
        };
        (BlockRange::new(all.start, rest.start), Some(part))
    }

    /// Returns the doubtful blocks of `part`.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn read(
        &self,
        sums: &Checksums,
        part: &Part,
        request_blocks: u64,
        turns: &CopyQueue,
    ) -> io::Result<BlockSet> {
        if part.blocks.is_empty() {
            return Ok(BlockSet::default());
        }
        // This one read of the table serves all the reads below. Any block that it leaves here has wrongly become a hole.
        let mut doubtful = block_on(sums.with_data_in(part.blocks))?;
        let mut extents = Runs::from_iter(part.first_data.overlap(part.blocks));
        let later = part
            .first_data
            .end
            .clamp(part.blocks.start, part.blocks.end);
        let later = BlockRange::new(later, part.blocks.end).to_bytes(self.image.size_bytes());
        for data in self.image.unchecked_data_in(later) {
            let data = BlockRange::covering(data?);
            let sent = self.sent.as_ref().and_then(|it| it.next_run(data));
            match extents.last_mut() {
                _ if sent == Some(data) => doubtful.remove(data),
                Some(last) if data.start <= last.end + GAP_BLOCKS_MAX => last.end = data.end,
                _ => extents.push(data),
            }
        }
        extents.iter().for_each(|run| doubtful.remove(*run));
        let read = async |run: BlockRange| {
            let turn = turns.turn(Access::Read, run.len_bytes()).await;
            let found = sums.doubtful_in(run, turn).await;
            let less = |left: u64| Some(left.saturating_sub(run.len_bytes()));
            self.bytes_left.fetch_update(Relaxed, Relaxed, less).ok();
            found.unwrap_or_else(|_| BlockSet::from_iter([run]))
        };
        let reads = extents.iter().flat_map(|run| run.pieces(request_blocks));
        let found = stream::iter(reads).map(read).buffer_unordered(READ_DEPTH);
        for found in block_on(found.collect::<Vec<_>>()) {
            found.iter().for_each(|run| doubtful.insert(run));
        }
        Ok(doubtful)
    }

    /// Estimates how much data has yet to be read. This never waits for I/O.
    pub fn bytes_left(&self) -> u64 {
        self.bytes_left.load(Relaxed)
    }

    /// Returns the doubtful blocks, once every slice has been read. This never waits for I/O.
    pub fn result(&self) -> Option<Runs> {
        let findings = self.findings.lock();
        (findings.blocks_left == 0).then(|| findings.doubtful.iter().collect())
    }
}

impl Replica {
    /// Begins an inspection. If it `resumes`, one that an earlier stream has left unfinished goes on instead. It blocks.
    pub fn inspect(&self, resumes: bool) -> Arc<Inspection> {
        let mut latest = self.inspection.lock();
        latest.take_if(|it| !resumes || it.result().is_some());
        Arc::clone(latest.get_or_insert_with(|| Arc::new(Inspection::new(&self.image))))
    }

    /// Tells an unfinished inspection that it need not read the blocks which `writes` have filled.
    pub(super) fn note_filled(&self, writes: &[WriteOp]) {
        let latest = self.inspection.lock().clone();
        let unfinished = latest.filter(|it| it.findings.lock().blocks_left > 0);
        if let Some(sent) = unfinished.as_ref().and_then(|it| it.sent.as_ref()) {
            let data = writes.iter().filter(|it| it.data().is_some());
            let blocks =
                data.filter_map(|it| BlockRange::inside(it.bytes()).overlap(sent.whole_disk()));
            blocks.for_each(|run| sent.set(run));
        }
    }

    /// Like [`Image::stored_sums`], once the image has every recovery point. It says nothing of the blocks that
    /// [`Replica::first_staged_in`] returns. It blocks.
    pub fn stored_sums(&self, blocks: BlockRange) -> io::Result<StoredSums> {
        if self.point().is_some() {
            self.run_image_step(|folder, inner| self.fold_to_newest(folder, inner))?;
        }
        self.image.stored_sums(blocks)
    }
}

impl Image {
    /// Looks up the checksums of a first part of `blocks`, and reads none of their data. It blocks.
    pub fn stored_sums(&self, blocks: BlockRange) -> io::Result<StoredSums> {
        match self.checksums().filter(|it| it.is_started()) {
            Some(sums) => sums.stored(blocks),
            None => Ok(StoredSums::unknown(blocks)),
        }
    }
}
