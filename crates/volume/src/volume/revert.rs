//! Finds the writes that take a disk back to one of its snapshots.
//!
//! Invariant: the disk and a snapshot differ only in blocks that the history has saved since, and beyond the snapshot's size.
//!
//! The writes go the ordinary way, so standbys, checksums, backups and later snapshots all follow. Say that a revert is cut short.
//! The next try finds the same blocks, and leaves out those that are equal by now.

use std::io;
use std::time::Instant;

use bytes::Bytes;
use tidewater_device::{Error, Request};
use tidewater_ownership::Position;

use super::Volume;
use crate::history::FrozenView;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, pieces, within};
use crate::write_op::WriteOp;

/// The most that one call of [`Volume::writes_back_to`] reads.
const READ_BYTES_MAX: u64 = 4 << 20;
/// The most that one call looks through.
const SPAN_BYTES_MAX: u64 = 1 << 30;

/// A layer has two blocks of heads for every 256 of data.
const DATA_PER_HEADS: u64 = 128;

/// One step of a revert.
#[derive(Debug, Default)]
pub struct RevertStep {
    /// The writes to make, in any order.
    pub writes: Vec<Request>,
    /// The blocks that must go back too, but that the snapshot cannot give.
    pub lost: Vec<u64>,
    /// The offset to go on from.
    pub next: u64,
}

impl Volume {
    /// Returns the next step from `offset` on that makes the disk read as `snapshot`. No write beyond `offset` may be staged.
    /// It blocks.
    pub fn writes_back_to(&self, snapshot: &FrozenView, offset: u64) -> Result<RevertStep, Error> {
        let size_bytes = snapshot.size_bytes();
        let (span, changed) = if offset < size_bytes {
            let span = offset..size_bytes.min(offset + SPAN_BYTES_MAX);
            snapshot.saved_at_start(&span, READ_BYTES_MAX)?
        } else {
            self.data_from(offset)?
        };
        let (mut step, mut read_bytes) = (RevertStep::default(), 0);
        step.next = span.end;
        for piece in changed
            .into_iter()
            .flat_map(|run| pieces(run, READ_BYTES_MAX / 4))
        {
            if read_bytes >= READ_BYTES_MAX {
                step.next = piece.start;
                break;
            }
            read_bytes += piece.end - piece.start;
            match piece.start >= size_bytes {
                true => step.writes.push(zeroing(&piece)),
                false => self.plan_revert(snapshot, piece, &mut step)?,
            }
        }
        Ok(step)
    }

    /// Adds to `step` what makes `piece` read as `snapshot`.
    fn plan_revert(
        &self,
        snapshot: &FrozenView,
        piece: ByteRange,
        step: &mut RevertStep,
    ) -> Result<(), Error> {
        let old = match snapshot.read(piece.clone()) {
            Err(Error::Io(_)) if piece.end - piece.start > BLOCK_BYTES => {
                let mut blocks = pieces(piece, BLOCK_BYTES);
                return blocks.try_for_each(|it| self.plan_revert(snapshot, it, step));
            }
            // A drive that reads neither may be sound again soon.
            Err(Error::Io(_)) if self.read_image(&piece).is_ok() => {
                step.lost.push(piece.start / BLOCK_BYTES);
                return Ok(());
            }
            old => old?,
        };
        // A block that cannot be read is mended by the write.
        if !self.read_image(&piece).is_ok_and(|now| now == old) {
            // Zeroes that were written as data would take room that nobody has claimed.
            let request = |write: WriteOp| match write {
                WriteOp::Data { offset, data } => Request::Write {
                    offset,
                    data,
                    fua: false,
                },
                WriteOp::Zero { .. } => zeroing(&write.bytes()),
            };
            (step.writes).extend(WriteOp::sparse(piece.start, &old.into()).map(request));
        }
        Ok(())
    }

    /// Returns the write that takes a `block` which `snapshot` has lost back to `data`, which is a whole block from another copy.
    /// Without that it marks the block as lost, so that just its reads fail.
    pub fn write_for_lost(
        &self,
        snapshot: &FrozenView,
        block: u64,
        data: Option<Bytes>,
    ) -> io::Result<Request> {
        let bytes = BlockRange::single(block).to_bytes(snapshot.size_bytes());
        let data = data.map_or_else(|| self.image.marks_for(block), Ok)?;
        Ok(Request::Write {
            offset: bytes.start,
            data: data.slice(within(&bytes, bytes.start)),
            fua: false,
        })
    }

    /// Whether blocks that a snapshot has been unable to give since `began` count as lost.
    pub fn has_lost_for_good(&self, began: Instant) -> bool {
        self.unreadable().has_lasted_since(began)
    }

    /// Returns about how much space it takes to make `bytes` read as `snapshot`. That is for the image's holes and its shared
    /// blocks, and for what later snapshots keep of the blocks that are overwritten. It blocks.
    pub fn room_to_revert(&self, snapshot: &FrozenView, bytes: ByteRange) -> io::Result<u64> {
        let image = &self.image;
        let (mut hole_bytes, mut unsaved_bytes, mut shared_bytes) = (0, 0, 0);
        let mut count_data_in = |run: ByteRange| {
            let mut data_bytes = 0;
            for data in image.data_in(run) {
                for piece in pieces(data?, READ_BYTES_MAX) {
                    let length = piece.end - piece.start;
                    data_bytes += length;
                    shared_bytes += length * u64::from(image.file().is_shared(&piece));
                    unsaved_bytes += image.history().unsaved_bytes_in(piece);
                }
            }
            io::Result::Ok(data_bytes)
        };
        let end = snapshot.size_bytes().clamp(bytes.start, bytes.end);
        for span in pieces(bytes.start..end, SPAN_BYTES_MAX) {
            for run in snapshot.saved_in(&span)? {
                hole_bytes += run.end - run.start - count_data_in(run)?;
            }
        }
        // What the disk has grown by is zeroed.
        count_data_in(end..bytes.end)?;
        // A trim of a thin image frees as much as it saves, so only the snapshot's old data can cost anything.
        let own_bytes = match image.is_thick() {
            true => unsaved_bytes,
            false => (hole_bytes + unsaved_bytes).min(self.snapshot_bytes()),
        };
        Ok(own_bytes + shared_bytes + unsaved_bytes / DATA_PER_HEADS)
    }

    fn read_image(&self, bytes: &ByteRange) -> io::Result<Vec<u8>> {
        self.image.read(bytes.clone())
    }

    /// Returns a span of the image that begins at `offset`, and the parts of it that may have data.
    fn data_from(&self, offset: u64) -> io::Result<(ByteRange, Vec<ByteRange>)> {
        let (mut end, mut data) = (offset, Vec::new());
        for extent in self
            .image
            .extents(offset..self.size_bytes().min(offset + SPAN_BYTES_MAX))?
        {
            data.extend((!extent.hole).then_some(end..end + extent.length));
            end += extent.length;
        }
        Ok((offset..end, data))
    }

    /// Returns the position of a copy that holds every write made so far. This copy never restarts below it. It blocks.
    pub fn settle_position(&self) -> io::Result<Position> {
        let position = Position {
            epoch: self.epochs().won,
            sequence: self.newest_sequence(),
        };
        self.bump_durable_sequence()?;
        Ok(position)
    }
}

fn zeroing(bytes: &ByteRange) -> Request {
    Request::Zero {
        offset: bytes.start,
        length: bytes.end - bytes.start,
        fua: false,
    }
}
