//! Compares a peer with this copy, a step at a time, while the guest keeps writing.

use std::io;

use tidewater_volume::{BLOCK_BYTES, Image, Runs, View, blocks_of, bytes_of};

use crate::message::{Blocks, Key};

/// The guest's flushes wait while a step reads, so steps are short.
const STEP_BLOCKS: u64 = 256;
const STEP_SPANS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    pub bytes_compared: u64,
    pub bytes_different: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Verification {
    next_block: u64,
    /// The end of the data that `next_block` is in, if it is known to be in data.
    data_end: u64,
    pub unanswered: usize,
    pub comparison: Comparison,
}

impl Verification {
    /// The next step, unless all that should be equal has been covered. The image must be between
    /// batches, and the stream level with it.
    pub(crate) fn step(
        &mut self,
        view: &View,
        image: &Image,
        key: &Key,
    ) -> io::Result<Option<Blocks>> {
        let (size_bytes, end) = (image.size_bytes(), view.backlog().unswept().start);
        let mut blocks = Blocks::default();
        let mut blocks_left = STEP_BLOCKS;
        while self.next_block < end && blocks_left > 0 && blocks.len() < STEP_SPANS_MAX {
            let start = self.next_block;
            let mut run = start..self.data_end.min(start + blocks_left).min(end);
            let is_hole = run.is_empty();
            if is_hole {
                let data = image.data_in(bytes_of(start..end, size_bytes)).next().transpose()?;
                let data = data.map_or(end..end, blocks_of);
                if data.start == start {
                    self.data_end = data.end;
                    continue;
                }
                run = start..data.start;
            }
            // What is dirty is known to differ.
            let dirty = view.backlog().next_dirty(run.clone()).unwrap_or(run.end..run.end);
            self.next_block = dirty.end;
            let bytes = bytes_of(start..dirty.start, size_bytes);
            self.comparison.bytes_compared += bytes.end - bytes.start;
            if is_hole && !bytes.is_empty() {
                blocks.expect_zeroes(bytes);
            } else if !bytes.is_empty() {
                blocks_left -= dirty.start - start;
                blocks.push_hashes(key, bytes.start, &image.read(bytes)?);
            }
        }
        self.unanswered += usize::from(blocks.len() > 0);
        Ok((blocks.len() > 0).then_some(blocks))
    }

    pub(crate) fn answered(&mut self, differing: &Runs) {
        self.unanswered -= 1;
        let blocks: u64 = differing.iter().map(|run| run.end - run.start).sum();
        let different = &mut self.comparison.bytes_different;
        *different = different.saturating_add(blocks.saturating_mul(BLOCK_BYTES));
    }
}
