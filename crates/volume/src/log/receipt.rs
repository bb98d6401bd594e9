//! The first two blocks of an owner's log, which each name the newest record whose data is known to be durable.
//!
//! ```text
//! receipt: crc: u32 | salt: u64 | sequence: u64
//! ```
//!
//! A record that the drive has confirmed and then dropped looks like one that was never written. So a log that falls idle
//! gets a receipt. It lies within one sector, and therefore cannot be torn itself.
//!
//! Without stamps, an erased record looks like that too, so each flush waits for its receipt. Version 10 wrote none.
//! The heads of such a log that has them end with its [`seal`], if they have room.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc;
use tidewater_ownership::Sequence;

use crate::storage::zeroes;
use crate::units::{BLOCK_BYTES, in_memory};

/// The room that both copies take. The ring follows them.
pub(super) const BYTES: u64 = 2 * BLOCK_BYTES;
const FIELDS_BYTES: usize = 20;

/// Returns both copies of the receipt for record `sequence`.
pub(super) fn encode(salt: u64, sequence: Sequence) -> Bytes {
    let mut copies = zeroes(in_memory(BYTES));
    for copy in copies.chunks_mut(in_memory(BLOCK_BYTES)) {
        let (mut check, fields) = copy[..FIELDS_BYTES].split_at_mut(4);
        let mut rest = &mut *fields;
        rest.put_u64_le(salt);
        rest.put_u64_le(sequence.0);
        check.put_u32_le(crc(fields));
    }
    copies.freeze()
}

/// Returns the bytes which say that the log with this `salt` has receipts.
pub(super) fn seal(salt: u64) -> [u8; 8] {
    (!salt).to_le_bytes()
}

/// Returns the record that the receipts of `log` name, unless both are gone.
pub(super) fn newest(log: &[u8], salt: u64) -> Option<Sequence> {
    let parse = |block: &[u8]| {
        let mut fields = block.get(..FIELDS_BYTES)?;
        let is_whole = fields.get_u32_le() == crc(fields) && fields.get_u64_le() == salt;
        is_whole.then(|| Sequence(fields.get_u64_le()))
    };
    let blocks = log.chunks(in_memory(BLOCK_BYTES));
    blocks.take(2).filter_map(parse).max()
}

/// Returns the newest record for which a flush may have been answered, or `None` if `log` has never had receipts. It
/// has no stamps. If both receipts are gone, that is the one after `last`, which is the newest that has left a trace.
pub(super) fn newest_confirmed(log: &[u8], salt: u64, last: Sequence) -> Option<Sequence> {
    let mut blocks = log.chunks(in_memory(BLOCK_BYTES));
    let mut is_sealed = || blocks.any(|block| block.ends_with(&seal(salt)));
    newest(log, salt).or_else(|| is_sealed().then(|| last.next()))
}
