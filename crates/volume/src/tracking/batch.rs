//! The batch, which is the group of staged writes that become one record of the log.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tidewater_ownership::Sequence;

use super::write_buffer::Cursor;
use crate::log::{DataSum, Record};
use crate::storage::Reservation;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory, overlap};
use crate::write_op::WriteOp;

/// Longer writes are staged in pieces of this size. The value is a judgement, and was not measured.
pub(crate) const PIECE_BYTES_MAX: u64 = 1 << 20;

/// Once the batches and the write buffers of a host add up to this, each batch stays small.
/// See "Memory" in `journal/data-path.md` for the peak that led to this bound.
const HELD_BYTES_MAX: u64 = 128 << 20;

/// A full batch sets an eighth of this many words' bits.
const FILTER_WORDS: usize = 128;

/// The memory of all the batches and write buffers in this process.
pub(super) static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Whether the staged writes of this process hold so much memory that each batch should stay small.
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

/// What a thread that stages a write may wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    /// It touches only memory.
    None,
    /// It may ask the file system whether the write has room, which blocks if that hangs.
    Brief,
    /// It may also wait for the drive, and for a lock that is held across I/O.
    Any,
}

/// A group of staged writes that share one sequence number.
#[derive(Debug)]
pub(super) struct Batch {
    pub sequence: Sequence,
    pub writes: Vec<WriteOp>,
    /// Those of all the writes, in order.
    pub checksums: Vec<DataSum>,
    /// Has the [`filter_bits`] of every write. Most reads then hold the pipeline's lock for no search of `writes`.
    filter: [u64; FILTER_WORDS],
    /// Since when there has been a reason to apply the batch. That is its first write, or the need
    /// for the sequence number to rise.
    pub since: Option<Instant>,
    pub cursor: Cursor,
    /// The total cost of the writes, which is this batch's part of `HELD_BYTES`.
    cost_bytes: u64,
    /// The bytes that the batch's trims cover.
    trims: Vec<ByteRange>,
    /// The reservations for those writes whose blocks in the image may not be allocated.
    reservations: Vec<Reservation>,
    work_bytes: u64,
}

/// Returns the index of a word and a bit of it for each block of `bytes`.
fn filter_bits(bytes: ByteRange) -> impl Iterator<Item = (usize, u64)> {
    let blocks = BlockRange::covering(bytes)
        .numbers()
        .take(64 * FILTER_WORDS);
    blocks.map(|block| (in_memory(block / 64) % FILTER_WORDS, 1 << (block % 64)))
}

impl Drop for Batch {
    fn drop(&mut self) {
        HELD_BYTES.fetch_sub(self.cost_bytes, Ordering::Relaxed);
    }
}

impl Batch {
    pub(super) fn new(sequence: Sequence) -> Self {
        Self {
            sequence,
            writes: Vec::new(),
            checksums: Vec::new(),
            filter: [0; FILTER_WORDS],
            since: None,
            cursor: Cursor::default(),
            cost_bytes: 0,
            trims: Vec::new(),
            reservations: Vec::new(),
            work_bytes: 0,
        }
    }

    pub(super) fn cost_bytes(&self) -> u64 {
        self.cost_bytes
    }

    /// Returns the work of writing the batch to the image, in which no write counts for less than a
    /// block.
    pub(super) fn work_bytes(&self) -> u64 {
        self.work_bytes
    }

    pub(super) fn has_trim_in(&self, bytes: &ByteRange) -> bool {
        self.trims.iter().any(|trim| overlap(trim, bytes).is_some())
    }

    /// Returns the writes that touch `bytes`, oldest first.
    pub(super) fn writes_in(&self, bytes: &ByteRange) -> impl Iterator<Item = &WriteOp> {
        let may_have_any =
            filter_bits(bytes.clone()).any(|(word, bit)| self.filter[word] & bit != 0);
        let writes = if may_have_any { &self.writes[..] } else { &[] };
        (writes.iter()).filter(|write| overlap(&write.bytes(), bytes).is_some())
    }

    /// Returns the batch's record, with its data.
    pub(super) fn record(&self) -> Record {
        Record::with_checksums(self.sequence, &self.writes, &self.checksums)
    }

    pub(super) fn push(
        &mut self,
        write: WriteOp,
        checksums: &[DataSum],
        reservation: Option<Reservation>,
    ) {
        self.since.get_or_insert_with(Instant::now);
        self.reservations.extend(reservation);
        filter_bits(write.bytes()).for_each(|(word, bit)| self.filter[word] |= bit);
        self.checksums.extend_from_slice(checksums);
        self.work_bytes += (write.payload().len() as u64).max(BLOCK_BYTES);
        self.cost_bytes += write.cost_bytes();
        HELD_BYTES.fetch_add(write.cost_bytes(), Ordering::Relaxed);
        if matches!(write, WriteOp::Zero { .. }) {
            self.trims.push(write.bytes());
        }
        self.writes.push(write);
    }
}
