//! The staging log, where acknowledged writes wait until the intent log durably lists their blocks.
//!
//! Batches take turns with three files: one takes writes, while the batches in the others are logged
//! and applied. The files are never synced. They protect against a crash of the agent, which the page cache
//! outlives.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use super::intent_log::Entry;
use crate::error::Corruption;
use crate::storage::{
    Directory, File, Reader, Reservation, Reserve, Writer, is_corrupt, is_out_of_space,
    read_around, reuse_or_create,
};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory, overlap};
use crate::write_op::WriteOp;

use tidewater_ownership::Sequence;

pub(crate) const STAGING_FILES: [&str; 3] = ["stage.0", "stage.1", "stage.2"];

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

/// Whether the batches of this process hold so much memory that each should stay small.
pub(crate) fn is_memory_short() -> bool {
    HELD_BYTES.load(Ordering::Relaxed) >= HELD_BYTES_MAX
}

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
    /// Since when there has been a reason to apply the batch. That is its first write, or the need
    /// for the sequence number to rise.
    pub since: Option<Instant>,
    /// The total cost of the writes, which is this batch's part of `HELD_BYTES`.
    cost_bytes: u64,
    /// The bytes that the batch's trims cover.
    trims: Vec<ByteRange>,
    /// The reservations for those writes whose blocks in the image may not be allocated.
    reservations: Vec<Reservation>,
    work_bytes: u64,
}

impl Drop for Batch {
    fn drop(&mut self) {
        HELD_BYTES.fetch_sub(self.cost_bytes, Ordering::Relaxed);
    }
}

/// The files that hold the batches which are not in the image yet, for recovery after a crash.
#[derive(Debug)]
pub(crate) struct StagingFiles {
    files: [Arc<dyn File>; 3],
    salt: u64,
    /// The batch that `writer` appends to.
    sequence: Sequence,
    writer: Writer,
    reserve: Arc<Reserve>,
}

impl Batch {
    pub(crate) fn new(sequence: Sequence) -> Self {
        Self {
            sequence,
            writes: Vec::new(),
            since: None,
            cost_bytes: 0,
            trims: Vec::new(),
            reservations: Vec::new(),
            work_bytes: 0,
        }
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
            let end_at_damage = |error| is_corrupt(&error).then_some(None).ok_or(error);
            while let Some((bytes, payload)) = reader.read().or_else(end_at_damage)? {
                let write = WriteOp::from_record(bytes, payload);
                let write = write
                    .filter(|write| batch.cost_bytes + write.cost_bytes() <= BATCH_COST_BYTES_MAX);
                batch.push(write.ok_or(Corruption::ImpossibleStagedWrite)?, None);
            }
        }
        Ok(batch)
    }

    /// Whether the file of batch `sequence` shows that it had more writes than can be read. The answer
    /// means nothing after a power cut, which may keep any part of the file.
    pub(crate) fn is_damaged(
        directory: &dyn Directory,
        salt: u64,
        sequence: Sequence,
    ) -> io::Result<bool> {
        let Some(file) = directory.open(Path::new(STAGING_FILES[file_index(sequence)]))? else {
            return Ok(false);
        };
        let salt = salt.wrapping_add(sequence.0);
        let mut first_salt = [0; 8];
        read_around(&file, &mut first_salt, 0)?;
        // A later batch has begun to take the file over.
        if u64::from_le_bytes(first_salt) == salt.wrapping_add(STAGING_FILES.len() as u64) {
            return Ok(false);
        }
        let mut reader = Reader::new(file, salt);
        let read = std::iter::from_fn(|| reader.read::<ByteRange>().transpose())
            .try_for_each(|record| record.map(drop));
        match read.and_then(|()| reader.finish()) {
            Err(error) if is_corrupt(&error) => Ok(true),
            result => result.map(|_| false),
        }
    }

    pub(crate) fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    /// Returns the work of writing the batch to the image, in which no write counts for less than a
    /// block.
    pub(crate) fn work_bytes(&self) -> u64 {
        self.work_bytes
    }

    pub(crate) fn has_trim_in(&self, bytes: &ByteRange) -> bool {
        self.trims.iter().any(|trim| overlap(trim, bytes).is_some())
    }

    /// Returns the batch's entry for the intent log.
    pub(crate) fn intent(&self) -> Entry {
        Entry::batch(self.sequence, &self.writes)
    }

    pub(crate) fn push(&mut self, write: WriteOp, reservation: Option<Reservation>) {
        self.reservations.extend(reservation);
        self.work_bytes += (write.payload().len() as u64).max(BLOCK_BYTES);
        self.cost_bytes += write.cost_bytes();
        HELD_BYTES.fetch_add(write.cost_bytes(), Ordering::Relaxed);
        if matches!(write, WriteOp::Zero { .. }) {
            self.trims.push(write.bytes());
        }
        self.writes.push(write);
    }
}

fn file_index(sequence: Sequence) -> usize {
    in_memory(sequence.0 % STAGING_FILES.len() as u64)
}

fn writer(files: &[Arc<dyn File>; 3], salt: u64, sequence: Sequence) -> Writer {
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
        let [first, second, third] =
            STAGING_FILES.map(|name| reuse_or_create(directory, Path::new(name)));
        let files = [first?, second?, third?];
        let sequence = applied.next();
        Ok(Self {
            writer: writer(&files, salt, sequence),
            files,
            salt,
            sequence,
            reserve,
        })
    }

    /// Adds `write` to batch `sequence`.
    ///
    /// On a full file system only a batch's first write may use the reserve, which bounds what one
    /// disk takes from it. If a later write does not fit, this returns [`Staged::Full`], and the
    /// write needs a new batch.
    pub(crate) fn append(
        &mut self,
        sequence: Sequence,
        write: &WriteOp,
        patience: Patience,
    ) -> io::Result<Staged> {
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
                return Ok(Staged::Full);
            }
        }
        let may_use_reserve = is_first
            && patience == Patience::Any
            && (write.payload().is_empty() || !self.reserve.is_nearly_spent());
        self.writer
            .set_reserve(may_use_reserve.then(|| Arc::clone(&self.reserve)));
        match self.writer.append_cached(&write.bytes(), write.payload()) {
            Ok(()) => Ok(Staged::Yes),
            Err(error) if is_out_of_space(&error) && !is_first => Ok(Staged::Full),
            Err(error) => Err(error),
        }
    }
}
