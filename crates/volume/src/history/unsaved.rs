//! Finds the blocks that some writes would change for the first time since an instant.
//!
//! Invariant: a block that is not listed keeps its contents. Suppose that a guest writes to block 7 and trims a terabyte, of
//! which only block 9 has data. Just these two are listed, because a hole that is trimmed stays as it was.

use std::io;

use crate::image::Image;
use crate::units::{BlockBitmap, BlockRange, BlockSet, ByteRange, pieces};
use crate::write_op::WriteOp;

/// About this much old data is read at a time.
pub(super) const STEP_BYTES: u64 = 4 << 20;
/// At most this many pieces are read at a time. That keeps a drive busy, and each needs a buffer of its own.
const STEP_PIECES: usize = 512;
const PIECE_BYTES: u64 = 1 << 20;

/// What one layer has, and what it needs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Needs<'a> {
    pub saved: &'a BlockBitmap,
    /// The only blocks that will be read, unless all may be.
    pub kept: Option<&'a BlockBitmap>,
}

impl Needs<'_> {
    fn wanted_in(self, write: &WriteOp) -> impl Iterator<Item = BlockRange> {
        let blocks = write.blocks().overlap(self.saved.whole_disk());
        let kept = (self.kept.zip(blocks).into_iter()).flat_map(|(kept, blocks)| kept.runs(blocks));
        kept.chain(blocks.filter(|_| self.kept.is_none()))
    }

    /// Whether `writes` touch any block that is needed and has not been saved. This does no I/O.
    pub(super) fn is_touched_by(self, writes: &[WriteOp]) -> bool {
        let mut wanted = writes.iter().flat_map(|write| self.wanted_in(write));
        wanted.any(|run| self.saved.next_run(run) != Some(run))
    }

    /// Returns those blocks.
    pub(super) fn touched_by<'a>(self, writes: impl Iterator<Item = &'a WriteOp>) -> BlockSet {
        let mut unsaved = BlockSet::default();
        for run in writes.flat_map(|write| self.wanted_in(write)) {
            unsaved.insert(run);
            self.saved.runs(run).for_each(|it| unsaved.remove(it));
        }
        unsaved
    }

    /// Gives `save` the parts of `image` that `writes` would change, a step at a time. Each part begins with a block, and
    /// ends with one or at `size_bytes`. It blocks.
    pub(super) fn for_each_step(
        self,
        image: &Image,
        size_bytes: u64,
        writes: &[WriteOp],
        mut save: impl FnMut(&[ByteRange]) -> io::Result<()>,
    ) -> io::Result<()> {
        let written = self.touched_by(writes.iter().filter(|it| it.data().is_some()));
        let mut trimmed = self.touched_by(writes.iter().filter(|it| it.data().is_none()));
        if !trimmed.is_empty() {
            written.iter().for_each(|run| trimmed.remove(run));
        }
        let mut listed_to = 0;
        let data = (trimmed.iter()).flat_map(|run| image.data_in(run.to_bytes(size_bytes)));
        let data = data.map(|bytes| {
            // A file system's blocks may be smaller than ours.
            let whole = BlockRange::covering(bytes?).to_bytes(size_bytes);
            io::Result::Ok(
                whole
                    .start
                    .max(std::mem::replace(&mut listed_to, whole.end))..whole.end,
            )
        });
        let (mut step, mut step_bytes) = (Vec::new(), 0);
        for bytes in (written.iter().map(|run| Ok(run.to_bytes(size_bytes)))).chain(data) {
            for piece in pieces(bytes?, PIECE_BYTES) {
                step_bytes += piece.end - piece.start;
                step.push(piece);
                if step_bytes >= STEP_BYTES || step.len() >= STEP_PIECES {
                    save(&std::mem::take(&mut step))?;
                    step_bytes = 0;
                }
            }
        }
        if step.is_empty() { Ok(()) } else { save(&step) }
    }
}
