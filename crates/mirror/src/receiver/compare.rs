//! The receiver's side of a comparison, which finds the blocks that differ from the sender's.
//!
//! A piece that cannot be read is tried block by block.
//! Blocks that cannot be read count as different, so the owner sends them again. Ending the stream would not
//! help, because ext4 keeps failing reads of blocks whose writes once failed, until they are rewritten.

use std::io;

use bytes::Bytes;
use tidewater_volume::{
    BLOCK_BYTES, BlockRange, ByteRange, CopyQueue, Replica, Runs, StoredSums, Volume, WriteOp,
    is_mismatch, is_unreadable, pieces,
};

use crate::protocol::block_hashes::hashes;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Content, HASH_BYTES, Key, Span, take_payload};

/// The most that one frame's hashes can make the receiver read. It is far above any honest frame.
const COMPARED_BYTES_MAX: u64 = 64 << 20;
/// How much is read at a time. It bounds the memory that a comparison needs.
const PIECE_BYTES: u64 = 1 << 20;
/// A frame holds on to at most this many pieces in which it has found differences. Any others are read again.
const KEPT_PIECES_MAX: usize = 16;
/// After this many bad blocks the rest of their piece counts as different unread, because a failing drive can take
/// seconds over each. It is a judgement.
const BAD_BLOCKS_MAX: u8 = 4;
/// Keeps the list of differing blocks well within the size limit of one reply.
const DIFFERING_RUNS_MAX: usize = 1 << 16;

/// The comparisons of one frame. The sender may be the damaged one, so the blocks that differ are kept.
pub(super) struct Comparison<'a> {
    volume: &'a Volume,
    key: &'a Key,
    turns: &'a CopyQueue,
    repair: Option<u64>,
    compared_bytes: u64,
    /// The differing blocks that have yet to be kept, and the others.
    found: Runs,
    kept: Runs,
    /// The pieces that the former were found in, so that they need not be read again.
    read: Vec<(u64, Bytes)>,
}

impl<'a> Comparison<'a> {
    pub(super) fn new(
        volume: &'a Volume,
        key: &'a Key,
        turns: &'a CopyQueue,
        repair: Option<u64>,
    ) -> Self {
        Self {
            volume,
            key,
            turns,
            repair,
            compared_bytes: 0,
            found: Runs::new(),
            kept: Runs::new(),
            read: Vec::new(),
        }
    }

    /// Compares a `span` of hashes, which are taken from `payload`, or of expected zeroes.
    pub(super) fn add(&mut self, span: &Span, payload: &mut Bytes) -> io::Result<()> {
        span.expect_within(self.volume.size_bytes())?;
        let bytes = span.bytes.clone();
        if span.content == Content::ExpectZeroes {
            let mut found = std::mem::take(&mut self.found);
            with_zeroes(self.volume, bytes, &mut found, |it| self.keep_runs(it))?;
            self.found = found;
            return Ok(());
        }
        let length = bytes.end - bytes.start;
        self.compared_bytes += length;
        if self.compared_bytes > COMPARED_BYTES_MAX || !bytes.start.is_multiple_of(BLOCK_BYTES) {
            return Err(ProtocolError::InvalidComparison.into());
        }
        let theirs = take_payload(payload, length.div_ceil(BLOCK_BYTES) * HASH_BYTES as u64)?;
        self.add_hashes(bytes, &theirs)
    }

    /// Keeps the blocks that have differed so far.
    pub(super) fn keep(&mut self) -> io::Result<()> {
        let mut found = std::mem::take(&mut self.found);
        self.keep_runs(&mut found)
    }

    /// Keeps the blocks that differ, and returns them.
    pub(super) fn finish(mut self) -> io::Result<Runs> {
        self.keep()?;
        if !self.kept.is_empty() {
            self.volume.unreadable().recheck(self.volume.image());
        }
        Ok(self.kept)
    }

    fn keep_runs(&mut self, found: &mut Runs) -> io::Result<()> {
        let (replica, read) = (self.volume.replica(), std::mem::take(&mut self.read));
        match self.repair {
            Some(id) => replica.keep_replaced(id, found)?,
            None => replica.keep_overwritten(found, &read)?,
        }
        (found.drain(..)).for_each(|run| add(&mut self.kept, run));
        Ok(())
    }

    /// Finds the blocks of `bytes` that do not match the sender's hashes.
    fn add_hashes(&mut self, bytes: ByteRange, their_hashes: &[u8]) -> io::Result<()> {
        let (replica, mut their_hashes) = (self.volume.replica(), their_hashes.chunks(HASH_BYTES));
        for piece in pieces(bytes, PIECE_BYTES) {
            let ours = match replica.read_in_turn(piece.clone(), self.turns) {
                Err(error) if is_unreadable(&error) => {
                    let mut tries_left = BAD_BLOCKS_MAX;
                    let blocks = pieces(piece.clone(), BLOCK_BYTES);
                    for (block, hash) in blocks.zip(&mut their_hashes) {
                        match is_block_readable(replica, &piece, &block, &mut tries_left) {
                            true => self.add_hashes(block, hash)?,
                            false => add(&mut self.found, BlockRange::covering(block)),
                        }
                    }
                    continue;
                }
                result => result?,
            };
            let blocks = BlockRange::covering(piece.clone()).numbers();
            let pairs = hashes(self.key, &ours).zip(&mut their_hashes);
            let mut differs = false;
            for (block, _) in blocks.zip(pairs).filter(|(_, (one, other))| one != other) {
                add(&mut self.found, BlockRange::single(block));
                differs = true;
            }
            if differs && self.read.len() < KEPT_PIECES_MAX {
                self.read.push((piece.start, ours));
            }
        }
        Ok(())
    }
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
fn with_zeroes(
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
fn add(runs: &mut Runs, run: BlockRange) {
    let is_full = runs.len() >= DIFFERING_RUNS_MAX;
    match runs.last_mut() {
        Some(last) if last.end == run.start || is_full => {
            *last = BlockRange::new(last.start.min(run.start), last.end.max(run.end));
        }
        _ => runs.push(run),
    }
}
