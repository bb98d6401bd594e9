//! The staging log, where acknowledged writes wait until the intent log durably lists their blocks.
//!
//! Batches alternate between two files: one takes writes while the other's batch is being applied.
//! The files are never synced. They protect against a crash of the agent, which the page cache
//! outlives.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use super::intent_log::Entry;
use crate::error::Corruption;
use crate::storage::{
    Directory, File, Reader, Reservation, Reserve, Writer, is_out_of_space, reuse_or_create,
};
use crate::units::{BLOCK_BYTES, ByteRange, overlap};
use crate::write_op::WriteOp;

use tidewater_ownership::Sequence;

pub(crate) const STAGING_FILES: [&str; 2] = ["stage.0", "stage.1"];

/// Longer writes are staged in pieces of this size. The value is a judgement, and was not measured.
pub(crate) const PIECE_BYTES_MAX: u64 = 1 << 20;
/// Recovery treats a larger batch as damage. It is far above
/// [`crate::storage::Limits::batch_bytes`].
const BATCH_COST_BYTES_MAX: u64 = 256 << 20;

/// Batches are held in memory too. Once all the batches of a host add up to this, each stays small.
/// See "Memory" in `journal/data-path.md` for the peak that led to this bound.
const HELD_BYTES_MAX: u64 = 128 << 20;

/// The total cost of all the batches in this process.
static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

/// The outcome of a write that did not fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staged {
    /// The write was made, and may be acknowledged.
    Yes,
    /// The write was not made. The caller must apply the staged writes, and then try again.
    Full,
}

/// Whether a thread that stages a write may wait for a lock that is held across I/O, such as the
/// reserve's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    None,
    Any,
}

/// A group of staged writes that share one sequence number and one sync of the intent log.
#[derive(Debug)]
pub(crate) struct Batch {
    pub sequence: Sequence,
    pub writes: Vec<WriteOp>,
    /// When the first write arrived.
    pub since: Instant,
    /// The total cost of the writes, which is this batch's part of `HELD_BYTES`.
    cost_bytes: u64,
    /// The bytes that the batch's trims cover.
    trims: Vec<ByteRange>,
    /// The reservations for those writes whose blocks in the image may not be allocated.
    reservations: Vec<Reservation>,
    /// Whether the batch must be applied even if it gets no write, so that the sequence number
    /// rises.
    is_required: bool,
}

impl Drop for Batch {
    fn drop(&mut self) {
        HELD_BYTES.fetch_sub(self.cost_bytes, Ordering::Relaxed);
    }
}

/// The batches that are not in the image yet, as they are held in memory. It does no I/O.
///
/// There are at most two: the open batch, which takes new writes, and the sealed one before it.
#[derive(Debug)]
pub(crate) struct StagingLog {
    batch_bytes_max: u64,
    open: Batch,
    /// How much of its file the open batch takes.
    open_bytes: u64,
    /// The batch that takes no more writes. It stays here until it is in the image.
    sealed: Option<Arc<Batch>>,
    /// The work that is left of both batches, in which no write counts for less than a block.
    unwritten_bytes: u64,
    /// The part of that which belongs to the open batch.
    open_work_bytes: u64,
}

/// The two files that hold the same batches as a [`StagingLog`], for recovery after a crash.
#[derive(Debug)]
pub(crate) struct StagingFiles {
    files: [Arc<dyn File>; 2],
    salt: u64,
    /// The batch that `writer` appends to.
    sequence: Sequence,
    writer: Writer,
    reserve: Arc<Reserve>,
}

impl Batch {
    fn new(sequence: Sequence) -> Self {
        Self {
            sequence,
            writes: Vec::new(),
            since: Instant::now(),
            cost_bytes: 0,
            trims: Vec::new(),
            reservations: Vec::new(),
            is_required: false,
        }
    }

    /// Whether there is any reason to apply this batch.
    fn is_pending(&self) -> bool {
        !self.writes.is_empty() || self.is_required
    }

    /// Reads as much of batch `sequence` as its file still has.
    pub(crate) fn recover(
        directory: &dyn Directory,
        salt: u64,
        sequence: Sequence,
    ) -> io::Result<Self> {
        let mut batch = Self::new(sequence);
        if let Some(file) = directory.open(Path::new(STAGING_FILES[file_index(sequence)]))? {
            let mut reader = Reader::new(file, salt.wrapping_add(sequence.0));
            while let Some((bytes, payload)) = reader.read()? {
                let write = WriteOp::from_record(bytes, payload);
                let write = write
                    .filter(|write| batch.cost_bytes + write.cost_bytes() <= BATCH_COST_BYTES_MAX);
                batch.push(write.ok_or(Corruption::ImpossibleStagedWrite)?);
            }
        }
        Ok(batch)
    }

    pub(crate) fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    /// Returns the batch's entry for the intent log.
    pub(crate) fn intent(&self) -> Entry {
        Entry::batch(self.sequence, &self.writes)
    }

    fn push(&mut self, write: WriteOp) {
        if self.writes.is_empty() {
            self.since = Instant::now();
        }
        self.cost_bytes += write.cost_bytes();
        HELD_BYTES.fetch_add(write.cost_bytes(), Ordering::Relaxed);
        if matches!(write, WriteOp::Zero { .. }) {
            self.trims.push(write.bytes());
        }
        self.writes.push(write);
    }
}

fn file_index(sequence: Sequence) -> usize {
    usize::from(sequence.0 % 2 == 1)
}

fn writer(files: &[Arc<dyn File>; 2], salt: u64, sequence: Sequence) -> Writer {
    Writer::new(
        Arc::clone(&files[file_index(sequence)]),
        salt.wrapping_add(sequence.0),
    )
}

impl StagingFiles {
    /// Starts the files over. Their first batch follows `applied`.
    pub(crate) fn create(
        directory: &dyn Directory,
        salt: u64,
        applied: Sequence,
    ) -> io::Result<Self> {
        let reserve = directory.reserve();
        let [even, odd] = STAGING_FILES.map(|name| reuse_or_create(directory, Path::new(name)));
        let files = [even?, odd?];
        let sequence = applied.next();
        Ok(Self {
            writer: writer(&files, salt, sequence),
            files,
            salt,
            sequence,
            reserve,
        })
    }

    /// Adds `write` to batch `sequence`, and returns how much of its file that batch now takes.
    ///
    /// On a full file system only a batch's first write may use the reserve, which bounds what one
    /// disk takes from it. If a later write does not fit, this returns `None`, and the write needs
    /// a new batch.
    pub(crate) fn append(
        &mut self,
        sequence: Sequence,
        write: &WriteOp,
        patience: Patience,
    ) -> io::Result<Option<u64>> {
        if sequence != self.sequence {
            self.writer = writer(&self.files, self.salt, sequence);
            self.sequence = sequence;
        }
        let is_first = self.writer.length() == 0;
        if !is_first && !self.reserve.is_whole() {
            // Any free space must go to refill the reserve, or has just been released from it for
            // another file.
            let allocated_bytes = self.files[file_index(sequence)].allocated_bytes()?;
            if self.writer.length() + write.cost_bytes() + BLOCK_BYTES > allocated_bytes {
                return Ok(None);
            }
        }
        let may_use_reserve = is_first
            && patience == Patience::Any
            && (write.payload().is_empty() || !self.reserve.is_nearly_spent());
        self.writer
            .set_reserve(may_use_reserve.then(|| Arc::clone(&self.reserve)));
        match self.writer.append(&write.bytes(), write.payload()) {
            Ok(()) => Ok(Some(self.writer.length())),
            Err(error) if is_out_of_space(&error) && !is_first => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl StagingLog {
    /// Returns an empty staging log, whose first batch follows `applied`.
    pub(crate) fn new(applied: Sequence, batch_bytes_max: u64) -> Self {
        Self {
            batch_bytes_max,
            open: Batch::new(applied.next()),
            open_bytes: 0,
            sealed: None,
            unwritten_bytes: 0,
            open_work_bytes: 0,
        }
    }

    /// Returns the number of the batch that takes new writes.
    pub(crate) fn open_sequence(&self) -> Sequence {
        self.open.sequence
    }

    /// Whether some staged writes must reach the image before there is room for another.
    ///
    /// Room is made as each write lands, and not a batch at a time. A guest that is faster than the
    /// device is therefore slowed evenly, and a flush never has much to wait for.
    pub(crate) fn is_full(&self) -> bool {
        let is_memory_short = HELD_BYTES.load(Ordering::Relaxed) >= HELD_BYTES_MAX;
        self.open_bytes >= self.batch_bytes_max
            || self.unwritten_bytes > self.batch_bytes_max / 4
            || (is_memory_short && self.is_filling())
    }

    /// Adds a write to the open batch. `open_bytes` is what [`StagingFiles::append`] returned for
    /// it.
    pub(crate) fn push(
        &mut self,
        write: WriteOp,
        reservation: Option<Reservation>,
        open_bytes: u64,
    ) {
        let work_bytes = (write.payload().len() as u64).max(BLOCK_BYTES);
        self.unwritten_bytes += work_bytes;
        self.open_work_bytes += work_bytes;
        self.open.reservations.extend(reservation);
        self.open.push(write);
        self.open_bytes = open_bytes;
    }

    /// Makes sure that the open batch is applied even if it gets no write.
    pub(crate) fn require_open_batch(&mut self) {
        if !self.open.is_pending() {
            self.open.since = Instant::now();
            self.open.is_required = true;
        }
    }

    /// Whether the open batch should be applied now, so that the guest never finds it full.
    pub(crate) fn is_filling(&self) -> bool {
        self.open_bytes >= self.batch_bytes_max / 16
    }

    /// Returns the oldest batch that is not in the image, after sealing it against further writes.
    pub(crate) fn seal(&mut self) -> Option<Arc<Batch>> {
        if self.sealed.is_none() && self.open.is_pending() {
            let next = self.open.sequence.next();
            self.open_bytes = 0;
            self.open_work_bytes = 0;
            self.sealed = Some(Arc::new(std::mem::replace(
                &mut self.open,
                Batch::new(next),
            )));
        }
        self.sealed.clone()
    }

    /// Records that `bytes` of the sealed batch have reached the image.
    pub(crate) fn written(&mut self, bytes: u64) {
        let left_bytes = self.unwritten_bytes.saturating_sub(bytes);
        self.unwritten_bytes = left_bytes.max(self.open_work_bytes);
    }

    /// Drops the sealed batch, which is now in the image.
    pub(crate) fn applied(&mut self) {
        self.unwritten_bytes = self.open_work_bytes;
        self.sealed = None;
    }

    /// Returns the number of the batch that holds the newest write.
    pub(crate) fn newest_sequence(&self) -> Sequence {
        Sequence(self.open.sequence.0 - u64::from(!self.open.is_pending()))
    }

    /// Returns when the oldest write that is not in the image arrived.
    pub(crate) fn waiting_since(&self) -> Option<Instant> {
        self.batches()
            .find(|batch| batch.is_pending())
            .map(|batch| batch.since)
    }

    /// Whether a trim that is not in the image yet touches `bytes`.
    pub(crate) fn has_trim_in(&self, bytes: &ByteRange) -> bool {
        self.batches()
            .flat_map(|batch| &batch.trims)
            .any(|trim| overlap(trim, bytes).is_some())
    }

    /// Returns the staged writes that touch `bytes`, oldest first.
    pub(crate) fn writes_in(&self, bytes: &ByteRange) -> Vec<WriteOp> {
        let writes = self.batches().flat_map(|batch| &batch.writes);
        writes
            .filter(|write| overlap(&write.bytes(), bytes).is_some())
            .cloned()
            .collect()
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.sealed.as_deref().into_iter().chain([&self.open])
    }
}
