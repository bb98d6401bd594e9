//! The parts of [the write path](super::write) that block. Their thread must have no request on its ring.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::{Image, Room, WriteBatch, whole_blocks_in};
use crate::storage::{block_on, file_clock};
use crate::units::{ByteRange, in_memory, pieces};
use crate::write_op::WriteOp;

impl Image {
    /// Runs [`Image::write`] to its end on this thread.
    pub(crate) fn write_blocking(
        self: &Arc<Self>,
        batch: WriteBatch,
        room: Room,
    ) -> io::Result<()> {
        block_on(self.write(batch, room))
    }

    /// Gives `apply` the `writes` in parts. A lasting instant saves all that one part trims before any of that is freed, so
    /// no part trims more than a short step of data.
    pub(crate) fn for_each_part(
        &self,
        writes: &[WriteOp],
        mut apply: impl FnMut(&[WriteOp]) -> io::Result<()>,
    ) -> io::Result<()> {
        if !self.history().has_chain() || writes.iter().all(|it| it.data().is_some()) {
            return apply(writes);
        }
        let (mut part, mut trimmed_bytes) = (Vec::new(), 0);
        let step_bytes = self.history().short_step_bytes();
        for write in writes {
            let mut rest = write.bytes();
            if write.data().is_some() {
                part.push(write.clone());
                continue;
            }
            for data in self.data_in(write.bytes()) {
                for piece in pieces(data?, step_bytes) {
                    if trimmed_bytes + (piece.end - piece.start) > step_bytes {
                        let before = rest.start..piece.start;
                        part.extend((!before.is_empty()).then(|| WriteOp::zero(before)));
                        apply(&std::mem::take(&mut part))?;
                        (rest.start, trimmed_bytes) = (piece.start, 0);
                    }
                    trimmed_bytes += piece.end - piece.start;
                }
            }
            part.push(WriteOp::zero(rest));
        }
        apply(&part)
    }

    /// Makes one write whose old blocks have been preserved. It takes from the reserve, unless its `room` is just what is free.
    pub(super) fn write_one(&self, write: &WriteOp, room: Room) -> io::Result<()> {
        let make = || match write {
            WriteOp::Data { offset, data } => self.fill(*offset, data.clone()),
            WriteOp::Zero { .. } => {
                self.check()?;
                let result = self.zero(write.bytes());
                self.write_count.fetch_add(1, Ordering::Release);
                result
            }
        };
        if room == Room::Free {
            return make();
        }
        let bytes = (write.data()).map_or(0, |_| self.allocation.room_for(&write.bytes()));
        self.reserve.spend(bytes, make)
    }

    pub(super) fn fill(&self, offset: u64, data: Bytes) -> io::Result<()> {
        block_on(async { self.queue_write(offset, vec![data]).await })
    }

    /// Whether `writes`, which are in order, are several trims within one hole, as between the extents of a first pass.
    pub(super) fn changes_nothing(&self, writes: &[WriteOp]) -> io::Result<bool> {
        let [first, .., last] = writes else {
            return Ok(false);
        };
        let span = first.bytes().start..last.bytes().end;
        self.check()?;
        Ok(writes.iter().all(|it| it.data().is_none())
            && !self.has_spare_blocks(&span)
            && self.is_hole(&span)?)
    }

    /// Punches a hole. Part of a block cannot become a hole, so it is overwritten like any data.
    fn zero(&self, bytes: ByteRange) -> io::Result<()> {
        for part in self.data_at_ends(&bytes)? {
            let zeroes = vec![0; in_memory(part.end - part.start)];
            self.fill(part.start, zeroes.into())?;
        }
        let blocks = whole_blocks_in(&bytes);
        if blocks.is_empty() || (self.is_hole(&blocks)? && !self.has_spare_blocks(&blocks)) {
            return Ok(());
        }
        self.punch(blocks)
    }

    /// Makes `blocks` a hole, which in a thick image keeps its space.
    pub(super) fn punch(&self, blocks: ByteRange) -> io::Result<()> {
        let began = file_clock();
        let result = self.erase(blocks.clone());
        self.note_change(blocks);
        result.map(|()| self.tell_witness(began))
    }
}
