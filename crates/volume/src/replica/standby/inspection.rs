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
use crate::checksums::StoredSums;
use crate::drive_queue::CopyQueue;
use crate::image::Image;
use crate::storage::{Access, block_on};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, Runs, block_count};

/// How many reads one thread has open. The drive's queue holds back those that it has no room for.
const READ_DEPTH: usize = 32;
/// This many reads count as one large request, however small they are. A slice of a sparse image then takes no longer.
const SMALL_READS_PER_REQUEST: u64 = 8;
/// Keeps the list well within one reply. Its last run grows to cover any more.
const DOUBTFUL_RUNS_MAX: usize = 4096;

/// One reading of a whole image. Several threads may take part.
#[derive(Debug)]
pub struct Inspection {
    image: Arc<Image>,
    /// Held while the next extents are looked for.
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
    /// The end of the extent of data with which they begin, if that is known. Finding it again can be slow.
    data_end: u64,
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
        Self {
            image: Arc::clone(image),
            cursor: Mutex::new(Cursor { rest, data_end: 0 }),
            findings: Mutex::new(Findings {
                blocks_left: rest.len(),
                doubtful: BlockSet::default(),
            }),
            bytes_left: image.allocated_bytes().into(),
        }
    }

    /// Reads the next slice, which takes about as long as `requests` of the drive's largest. Returns false if no
    /// block was left to take. What cannot be read is doubtful. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn read_slice(&self, requests: u64, turns: &CopyQueue) -> bool {
        let (slice, reads) = self.take_slice(requests, turns.request_bytes(Access::Read));
        let sums = self.image.checksums().filter(|it| it.is_started());
        let mut doubtful = BlockSet::default();
        if let Some((sums, reads)) = sums.zip(reads.ok()) {
            let read = async |run: BlockRange| {
                let turn = turns.turn(Access::Read, run.len_bytes()).await;
                let found = sums.doubtful_in(run, turn).await;
                let less = |left: u64| Some(left.saturating_sub(run.len_bytes()));
                self.bytes_left.fetch_update(Relaxed, Relaxed, less).ok();
                found.unwrap_or_else(|_| BlockSet::from_iter([run]))
            };
            let found = stream::iter(reads).map(read).buffer_unordered(READ_DEPTH);
            for found in block_on(found.collect::<Vec<_>>()) {
                found.iter().for_each(|run| doubtful.insert(run));
            }
        } else {
            doubtful.insert(slice);
        }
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
        !slice.is_empty()
    }

    /// Returns the next slice, and the reads of its data.
    fn take_slice(&self, requests: u64, request_bytes: u64) -> (BlockRange, io::Result<Runs>) {
        let Cursor { rest, data_end } = &mut *self.cursor.lock();
        let (start, request_blocks) = (rest.start, request_bytes / BLOCK_BYTES);
        let (mut reads, mut blocks) = (Runs::new(), 0);
        while !rest.is_empty() && blocks < requests * request_blocks {
            if rest.start < *data_end {
                let end = (rest.start + request_blocks).min(*data_end).min(rest.end);
                reads.push(BlockRange::new(rest.start, end));
                blocks += (end - rest.start).max(request_blocks / SMALL_READS_PER_REQUEST);
                rest.start = end;
                continue;
            }
            let mut extents = self.image.data_in(rest.to_bytes(self.image.size_bytes()));
            match extents.next().transpose() {
                Ok(Some(data)) => {
                    BlockRange {
                        start: rest.start,
                        end: *data_end,
                    } = BlockRange::covering(data)
                }
                Ok(None) => rest.start = rest.end,
                Err(error) => {
                    rest.start = rest.end;
                    return (BlockRange::new(start, rest.end), Err(error));
                }
            }
        }
        (BlockRange::new(start, rest.start), Ok(reads))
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
