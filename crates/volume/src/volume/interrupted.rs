//! Puts the writes that an owner may have lost with its cache back into its image.
//!
//! The change index lists the blocks of the batches that had not been synced when the copy stopped. After a
//! power cut nobody was promised those. But a snapshot of the device looks just the same, and the guest may
//! have flushed them after it was taken. A standby that has them must then not be overwritten.
//!
//! Invariant: no sector is put back unless it is known to have been written. Suppose that an old log lists only block 7, and
//! the standby's block 7 differs from the owner's. The standby may have a flushed write there, or damage beside an unflushed
//! one. Either choice could lose data, so the owner keeps both versions, and waits for an operator.

use std::io;

use tidewater_bitmap::RangeSet;
use tidewater_ownership::Position;

use super::Volume;
use crate::error::VolumeError;
use crate::image::{Room, WriteBatch};
use crate::units::{ByteRange, pieces, within};
use crate::write_op::WriteOp;

impl Volume {
    /// Whether recovery has found writes that may be missing from the image, and they are yet to be dealt with.
    pub fn has_interrupted_writes(&self) -> bool {
        self.tracker().is_some_and(|tracker| {
            let batches = &tracker.interrupted.lock().batches;
            batches.iter().any(|(_, runs)| !runs.is_empty())
        })
    }

    /// Returns the bytes of those writes whose last version is in a recovery point at `point`. A sector that was
    /// written again after that point is left out, because the image may hold a newer version that was flushed.
    /// So is the rest of a block that was written in part, because the standby's version of that may be damaged.
    pub fn interrupted_bytes_in(&self, point: Position) -> RangeSet {
        let mut bytes = RangeSet::new();
        let own = self.durable_position();
        let is_in_history = point.epoch == own.epoch && point <= own;
        if let Some(tracker) = self.tracker().filter(|_| is_in_history) {
            for (sequence, writes) in &tracker.interrupted.lock().batches {
                for written in writes {
                    match *sequence <= point.sequence {
                        true => bytes.insert(written.clone()),
                        false => bytes.remove(written.clone()),
                    }
                }
            }
        }
        bytes
    }

    /// Puts `data` back at `offset`, unless the image has it. It must lie in [`Volume::interrupted_bytes_in`],
    /// and the gate must not have opened yet. Recovery has marked those blocks for every peer already.
    pub fn put_back(&self, offset: u64, data: &bytes::Bytes) -> io::Result<()> {
        // The standby does not have a sector that it has lost.
        let mut start = 0;
        for lost in self.unreadable.marks().find(offset, data) {
            self.put_back_data(offset + start as u64, &data.slice(start..lost.start))?;
            start = lost.end;
        }
        self.put_back_data(offset + start as u64, &data.slice(start..))
    }

    fn put_back_data(&self, offset: u64, data: &bytes::Bytes) -> io::Result<()> {
        let bytes = offset..offset + data.len() as u64;
        if bytes.is_empty() || self.image.read(bytes).is_ok_and(|held| held == data[..]) {
            return Ok(());
        }
        self.expect_equal_where_unsure(offset, data)?;
        let writes = Vec::from_iter(WriteOp::sparse(offset, data));
        (self.image).write_blocking(WriteBatch::new(&writes), Room::Reserve)
    }

    /// Like [`Volume::put_back`] for `bytes` that are to read as zeroes. It costs nothing where the image has a hole.
    pub fn put_back_hole(&self, bytes: ByteRange) -> io::Result<()> {
        self.image.data_in(bytes).try_for_each(|data| {
            let data = data?;
            for piece in
                (self.unsure_in(data.clone()).into_iter()).flat_map(|it| pieces(it, 1 << 20))
            {
                self.expect_equal_where_unsure(
                    piece.start,
                    &vec![0; within(&piece, piece.start).end],
                )?;
            }
            self.image
                .write_blocking(WriteBatch::new(&[WriteOp::zero(data)]), Room::Reserve)
        })
    }

    fn unsure_in(&self, bytes: ByteRange) -> Vec<ByteRange> {
        self.tracker().map_or(Vec::new(), |tracker| {
            let interrupted = tracker.interrupted.lock();
            interrupted.unsure.overlapping(bytes).collect()
        })
    }

    /// Fails if putting `data` at `offset` would change a sector that may not have been written.
    fn expect_equal_where_unsure(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        for bytes in self.unsure_in(offset..offset + data.len() as u64) {
            if self.image.read(bytes.clone())? != data[within(&bytes, offset)] {
                return Err(VolumeError::UnsureBlocks { bytes }.into());
            }
        }
        Ok(())
    }

    /// Makes durable what has been put back, and forgets the interrupted writes.
    pub fn end_interrupted_writes(&self) -> io::Result<()> {
        self.image.sync()?;
        if let Some(tracker) = self.tracker() {
            *tracker.interrupted.lock() = Default::default();
        }
        Ok(())
    }
}
