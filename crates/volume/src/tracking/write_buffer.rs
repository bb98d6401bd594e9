//! The write buffer, where an acknowledged write waits until the log or the image has it.
//!
//! It lies in shared memory. So it survives a crash of the agent, which is all that an unflushed write is
//! promised, and no drive can block the thread that fills it. Batches take turns with its three *slots*: one
//! takes writes, while the batches in the others are logged and applied.
//!
//! Several threads copy their writes into a slot at once. Each then links its entry to the one before, and
//! points the slot's word at it. A kill therefore leaves a list of whole writes, in the order of their batch.
//!
//! ```text
//! first page: for each slot, newest entry: u32 | the complement of that: u32
//! entry:      crc: u32 | previous: u32 | key: u64 | batch: u64 | offset: u64 | length: u64 | data bytes: u32 | data sum: u32 | zeroes | data
//! ```

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;
use tidewater_device::Buffer;
use tidewater_ownership::Sequence;

use super::batch::{HELD_BYTES, PIECE_BYTES_MAX};
use crate::log::{DataSum, Hashing, checksums};
use crate::state::IDENTITY_FILE;
use crate::storage::{Directory, Mapping, Piece, checked_word};
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};
use crate::write_op::WriteOp;

pub(super) const SLOTS: u64 = 3;
/// An entry's header takes one line of the processor's cache.
const HEADER_BYTES: usize = 64;
/// A slot gets this many pages at a time.
const STEP_BYTES: u64 = 64 << 10;
/// Recovery treats a larger batch as damage. It is far above [`crate::storage::Limits::batch_bytes`].
pub(crate) const BATCH_COST_BYTES_MAX: u64 = 256 << 20;

/// The buffer of a running tracker.
#[derive(Debug)]
pub(super) struct WriteBuffer {
    /// It is `None` if the host has no shared memory to spare.
    mapping: Option<Box<dyn Mapping>>,
    key: u64,
    slot_bytes: u64,
    /// How much of each slot has its pages.
    allocated: [AtomicU64; 3],
}

/// How far a batch has filled its slot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cursor {
    claimed_bytes: u64,
    /// Where the last entry that was published starts, or 0.
    newest: u64,
}

/// The room for one write's entry, within the slot of its batch.
#[derive(Debug)]
pub(super) struct Claim {
    sequence: Sequence,
    bytes: ByteRange,
}

/// What a crash has left of one batch.
#[derive(Debug, Default)]
pub(crate) struct Remains {
    pub writes: Vec<WriteOp>,
    /// Whether the batch may have had acknowledged writes that are not among those.
    pub is_damaged: bool,
}

impl Remains {
    pub(super) const LOST: Self = Self {
        writes: Vec::new(),
        is_damaged: true,
    };
}

/// Ties a buffer to the page cache of its copy's files. A device that was rolled back is mounted anew, and
/// the buffer's later writes would otherwise hide that.
fn key_for(directory: &dyn Directory, salt: u64) -> u64 {
    salt ^ directory
        .cache_identity(Path::new(IDENTITY_FILE))
        .unwrap_or(0)
}

fn word_offset(sequence: Sequence) -> u64 {
    8 * (sequence.0 % SLOTS)
}

fn combined(checksums: &[DataSum]) -> u32 {
    (checksums.iter()).fold(0, |all: u32, one| {
        all.wrapping_mul(31).wrapping_add(one.first)
    })
}

impl WriteBuffer {
    /// Makes an empty buffer, in place of any that the copy has.
    pub(super) fn create(directory: &dyn Directory, salt: u64) -> Self {
        // This takes a descriptor for a moment, and the buffer may take the last one.
        let key = key_for(directory, salt);
        let batch_bytes = directory.limits().batch_bytes;
        let slot_bytes = (batch_bytes + 2 * PIECE_BYTES_MAX).next_multiple_of(STEP_BYTES);
        let empty = [checked_word(0).to_le_bytes(); 3];
        let length = BLOCK_BYTES + SLOTS * slot_bytes;
        let mapping = directory
            .memory()
            .create(Piece::Writes, length, empty.as_flattened());
        if let Err(error) = &mapping {
            tracing::warn!(%error, "cannot use /dev/shm, so each write waits for a sync");
        }
        Self {
            mapping: mapping.ok(),
            key,
            slot_bytes,
            allocated: Default::default(),
        }
    }

    fn slot(&self, sequence: Sequence) -> (u64, &AtomicU64) {
        let slot = sequence.0 % SLOTS;
        (
            BLOCK_BYTES + slot * self.slot_bytes,
            &self.allocated[in_memory(slot)],
        )
    }

    fn point_at(&self, sequence: Sequence, entry: u64) {
        if let Some(mapping) = &self.mapping {
            mapping.publish(checked_word(entry), word_offset(sequence));
        }
    }

    /// Sets room aside for `write`, which is to join batch `sequence`.
    pub(super) fn claim(&self, sequence: Sequence, cursor: &mut Cursor, write: &WriteOp) -> Claim {
        let start = cursor.claimed_bytes;
        if start == 0 {
            self.point_at(sequence, 0);
        }
        cursor.claimed_bytes += (HEADER_BYTES + write.payload().len()) as u64;
        let bytes = start..cursor.claimed_bytes;
        Claim { sequence, bytes }
    }

    /// Copies the data of `write` into its `claim`, which needs no lock. Returns `false` if there is no memory for it.
    pub(super) fn fill(&self, claim: &Claim, write: &WriteOp) -> bool {
        let Some(mapping) = self
            .mapping
            .as_ref()
            .filter(|_| claim.bytes.end <= self.slot_bytes)
        else {
            return false;
        };
        let (slot, allocated) = self.slot(claim.sequence);
        let had_bytes = allocated.load(Ordering::Acquire);
        if had_bytes < claim.bytes.end {
            let bytes = claim.bytes.end.next_multiple_of(STEP_BYTES);
            if mapping.allocate(slot + had_bytes..slot + bytes).is_err() {
                return false;
            }
            let had_bytes = allocated.fetch_max(bytes, Ordering::AcqRel);
            HELD_BYTES.fetch_add(bytes.saturating_sub(had_bytes), Ordering::Relaxed);
        }
        mapping.write(
            write.payload(),
            slot + claim.bytes.start + HEADER_BYTES as u64,
        );
        true
    }

    /// Makes a filled `claim` the newest write of its batch.
    pub(super) fn publish(
        &self,
        claim: &Claim,
        cursor: &mut Cursor,
        write: &WriteOp,
        checksums: &[DataSum],
    ) {
        let entry = self.slot(claim.sequence).0 + claim.bytes.start;
        let mut header = [0; HEADER_BYTES];
        let mut fields = &mut header[4..];
        fields.put_uint_le(std::mem::replace(&mut cursor.newest, entry), 4);
        fields.put_u64_le(self.key);
        fields.put_u64_le(claim.sequence.0);
        fields.put_u64_le(write.bytes().start);
        fields.put_u64_le(write.bytes().end - write.bytes().start);
        fields.put_uint_le(write.payload().len() as u64, 4);
        fields.put_u32_le(combined(checksums));
        let check = crc(&header[4..]);
        (&mut header[..4]).put_u32_le(check);
        (self.mapping.as_ref().expect("the claim was filled")).write(&header, entry);
        self.point_at(claim.sequence, entry);
    }

    /// Frees the slot of batch `sequence`, apart from what that batch has filled up to `cursor`. No write
    /// may be under way.
    pub(super) fn shrink(&self, sequence: Sequence, cursor: &Cursor) {
        let (slot, allocated) = self.slot(sequence);
        let kept_bytes = cursor.claimed_bytes.next_multiple_of(STEP_BYTES);
        let had_bytes = allocated.fetch_min(kept_bytes, Ordering::AcqRel);
        if let Some(mapping) = self.mapping.as_ref().filter(|_| had_bytes > kept_bytes) {
            self.point_at(sequence, cursor.newest);
            mapping.free(slot + kept_bytes..slot + had_bytes);
            HELD_BYTES.fetch_sub(had_bytes - kept_bytes, Ordering::Relaxed);
        }
    }
}

impl Drop for WriteBuffer {
    fn drop(&mut self) {
        let allocated = self.allocated.iter_mut().map(|bytes| *bytes.get_mut());
        HELD_BYTES.fetch_sub(allocated.sum(), Ordering::Relaxed);
    }
}

/// Reads what the buffer that had this `salt` still has of batch `sequence`.
pub(super) fn recover(
    directory: &dyn Directory,
    salt: u64,
    sequence: Sequence,
) -> io::Result<Remains> {
    let Some(mapping) = directory.memory().open(Piece::Writes)? else {
        return Ok(Remains::LOST);
    };
    let key = key_for(directory, salt);
    let mut word = [0; 8];
    mapping.read(&mut word, word_offset(sequence))?;
    let mut entry = u64::from((&word[..]).get_u32_le());
    if checked_word(entry).to_le_bytes() != word && !mapping.is_blank()? {
        return Ok(Remains::LOST);
    }
    let (mut remains, mut cost_bytes) = (Remains::default(), 0);
    while entry != 0 {
        let mut header = [0; HEADER_BYTES];
        mapping.read(&mut header, entry)?;
        let mut fields = &header[..];
        let (check, previous) = (fields.get_u32_le(), fields.get_u32_le());
        if check != crc(&header[4..]) || fields.get_u64_le() != key {
            return Ok(Remains::LOST);
        } else if fields.get_u64_le() != sequence.0 {
            // The batch had no write, or a later one has taken its slot.
            return Ok(Remains::default());
        }
        let (offset, length) = (fields.get_u64_le(), fields.get_u64_le());
        let data_bytes = u64::from(fields.get_u32_le());
        cost_bytes += data_bytes + HEADER_BYTES as u64;
        if cost_bytes > BATCH_COST_BYTES_MAX {
            return Ok(Remains::LOST);
        }
        let mut data = Buffer::new(in_memory(data_bytes));
        mapping.read(&mut data, entry + HEADER_BYTES as u64)?;
        let write = WriteOp::from_record(offset..offset.saturating_add(length), data.freeze());
        let sum = fields.get_u32_le();
        let fits = |write: &WriteOp, hashing| combined(&checksums(write, hashing)) == sum;
        match write.filter(|it| fits(it, Hashing::Once) || fits(it, Hashing::Apart)) {
            Some(write) => remains.writes.push(write),
            None => return Ok(Remains::LOST),
        }
        entry = previous.into();
    }
    remains.writes.reverse();
    Ok(remains)
}
