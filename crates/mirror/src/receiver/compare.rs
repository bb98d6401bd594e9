//! The receiver's side of a comparison, which finds the blocks that differ from the sender's.
//!
//! A piece that cannot be read is tried block by block.
//! Blocks that cannot be read count as different, so the owner sends them again. Ending the stream would not
//! help, because ext4 keeps failing reads of blocks whose writes once failed, until they are rewritten.

use std::io;

use tidewater_volume::{
    BLOCK_BYTES, BlockRange, ByteRange, Replica, Runs, StoredSums, Volume, WriteOp, is_mismatch,
    is_unreadable, pieces,
};

use crate::protocol::message::{HASH_BYTES, Key, hashes};

/// How much is read at a time. It bounds the memory that a comparison needs.
const PIECE_BYTES: u64 = 1 << 20;
/// After this many bad blocks the rest of their piece counts as different unread, because a failing drive can take
/// seconds over each. It is a judgement.
const BAD_BLOCKS_MAX: u8 = 4;
/// Keeps the list of differing blocks well within the size limit of one reply.
const DIFFERING_RUNS_MAX: usize = 1 << 16;

/// Adds to `differing` the blocks of `bytes` that do not match the sender's hashes.
pub(crate) fn by_hash(
    replica: &Replica,
    key: &Key,
    bytes: ByteRange,
    their_hashes: &[u8],
    differing: &mut Runs,
) -> io::Result<()> {
    let mut their_hashes = their_hashes.chunks(HASH_BYTES);
    for piece in pieces(bytes, PIECE_BYTES) {
        let ours = match replica.read(piece.clone()) {
            Err(error) if is_unreadable(&error) => {
                let mut tries_left = BAD_BLOCKS_MAX;
                let blocks = pieces(piece.clone(), BLOCK_BYTES);
                for (block, hash) in blocks.zip(&mut their_hashes) {
                    match is_block_readable(replica, &piece, &block, &mut tries_left) {
                        true => by_hash(replica, key, block, hash, differing)?,
                        false => add(differing, BlockRange::covering(block)),
                    }
                }
                continue;
            }
            result => result?,
        };
        let blocks = BlockRange::covering(piece).numbers();
        let pairs = hashes(key, &ours).zip(&mut their_hashes);
        for (block, (ours, theirs)) in blocks.zip(pairs) {
            if ours != theirs {
                add(differing, BlockRange::single(block));
            }
        }
    }
    Ok(())
}

/// Returns the runs among `spans` whose stored checksums are not known to have their digests. They must be in order.
pub(crate) fn by_sums(replica: &Replica, spans: &[(ByteRange, u64)]) -> io::Result<Runs> {
    let (mut differing, mut sums) = (Runs::new(), StoredSums::default());
    let Some(((first, _), (last, _))) = spans.first().zip(spans.last()) else {
        return Ok(differing);
    };
    // The checksums are those of the image, which lacks what a catch-up has staged.
    let is_catching_up = replica.first_staged_in(first.start..last.end)?.is_some();
    for (bytes, digest) in spans {
        let blocks = BlockRange::covering(bytes.clone());
        if blocks.end > sums.end() {
            sums = replica.stored_sums(BlockRange::covering(bytes.start..last.end))?;
        }
        let is_staged = is_catching_up && replica.first_staged_in(bytes.clone())?.is_some();
        if is_staged || sums.digest(blocks) != Some(*digest) {
            add(&mut differing, blocks);
        }
    }
    Ok(differing)
}

/// Adds to `differing` the blocks of `bytes` that are not zeroes. `drain` must empty that list. It is called before
/// the list is full, when its last run could come to span the holes of the whole disk.
pub(crate) fn with_zeroes(
    volume: &Volume,
    bytes: ByteRange,
    differing: &mut Runs,
    mut drain: impl FnMut(&mut Runs) -> io::Result<()>,
) -> io::Result<()> {
    let mut read = |bytes| {
        pieces(bytes, PIECE_BYTES).try_for_each(|piece| {
            if differing.len() >= DIFFERING_RUNS_MAX / 2 {
                drain(differing)?;
            }
            read_for_zeroes(volume.replica(), piece, differing)
        })
    };
    let mut rest = bytes;
    while !rest.is_empty() {
        // A standby may have staged data where its image still has a hole.
        let staged = volume.replica().first_staged_in(rest.clone())?;
        let staged = staged.unwrap_or(rest.end..rest.end);
        for data in volume.image().data_in(rest.start..staged.start) {
            read(data?)?;
        }
        rest.start = staged.end;
        read(staged)?;
    }
    Ok(())
}

/// Reads all of `bytes`, and adds to `differing` the blocks that are not zeroes.
fn read_for_zeroes(replica: &Replica, bytes: ByteRange, differing: &mut Runs) -> io::Result<()> {
    for piece in pieces(bytes, PIECE_BYTES) {
        let data = match replica.read(piece.clone()) {
            Err(error) if is_unreadable(&error) => {
                let mut tries_left = BAD_BLOCKS_MAX;
                for block in pieces(piece.clone(), BLOCK_BYTES) {
                    match is_block_readable(replica, &piece, &block, &mut tries_left) {
                        true => read_for_zeroes(replica, block, differing)?,
                        false => add(differing, BlockRange::covering(block)),
                    }
                }
                continue;
            }
            result => result?,
        };
        for write in WriteOp::sparse(piece.start, &data).filter(|part| !part.payload().is_empty()) {
            add(differing, BlockRange::covering(write.bytes()));
        }
    }
    Ok(())
}

/// Tries one `block` of a `piece` that cannot be read as a whole. Each bad sector uses up one of `tries_left`.
fn is_block_readable(
    replica: &Replica,
    piece: &ByteRange,
    block: &ByteRange,
    tries_left: &mut u8,
) -> bool {
    if block == piece || *tries_left == 0 {
        return false;
    }
    let read = replica.read(block.clone());
    *tries_left -= u8::from(read.as_ref().is_err_and(|error| !is_mismatch(error)));
    read.is_ok()
}

/// Appends `run`. Once the list is full, its last run grows to cover the new one. That reports
/// equal blocks as different, which only costs the time to send them.
pub(super) fn add(runs: &mut Runs, run: BlockRange) {
    let is_full = runs.len() >= DIFFERING_RUNS_MAX;
    match runs.last_mut() {
        Some(last) if last.end == run.start || is_full => {
            *last = BlockRange::new(last.start.min(run.start), last.end.max(run.end));
        }
        _ => runs.push(run),
    }
}
