//! What an *audit* adds to a [verification](super::verification): it spares this copy the reading of most blocks.
//!
//! Invariant: an audit passes only if each block has been sent, or has been compared by hash, or has the same stored
//! checksum in both copies and has been read against that by the peer. It never chooses what is sent, because two
//! contents can have the same checksum.
//!
//! The peer *inspects* its whole image beside the stream. Meanwhile steps carry digests of this copy's checksums. Blocks
//! about which either leaves any doubt are compared by hash. Suppose that a power cut has left one block of this copy
//! without a checksum. The 4 MiB around it are then read at both ends, and the rest of 2 TiB only by the peer.

use std::time::{Duration, Instant};

use tidewater_volume::{BlockRange, BlockSet, Runs, StoredSums};

use crate::protocol::message::Blocks;

/// Bounds the frame of a step whose blocks are parted by many dirty ones.
const STEP_SPANS_MAX: usize = 1024;

/// The progress of one audit.
#[derive(Debug)]
pub(crate) struct Audit {
    /// The blocks whose checksums no step has covered yet.
    pub unaudited: BlockRange,
    /// The blocks that have yet to be compared by hash.
    doubtful: BlockSet,
    /// Set until the peer has sent the result of its inspection.
    pub inspection: Option<AwaitedInspection>,
}

/// What is known of an inspection that has been ordered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AwaitedInspection {
    pub id: u64,
    pub bytes_left: u64,
    /// When the peer last said that its drive is getting on.
    pub advanced_at: Instant,
}

impl AwaitedInspection {
    /// A peer that has had nothing to say for this long counts as out of contact. It is a judgement.
    const OVERDUE_AFTER: Duration = Duration::from_secs(3);

    pub(crate) fn is_overdue(&self, now: Instant) -> bool {
        now > self.advanced_at + Self::OVERDUE_AFTER
    }
}

impl Audit {
    pub(crate) fn new(blocks: BlockRange, inspection: AwaitedInspection) -> Self {
        Self {
            unaudited: blocks,
            doubtful: BlockSet::default(),
            inspection: Some(inspection),
        }
    }

    /// Whether a step could be opened now.
    pub(crate) fn has_blocks(&self) -> bool {
        !self.unaudited.is_empty() || !self.doubtful.is_empty()
    }

    /// Has `runs` compared by hash, as far as the audit covers them.
    pub(crate) fn doubt(&mut self, runs: &Runs) {
        let covered = runs.iter().filter_map(|run| run.before(self.unaudited.end));
        covered.for_each(|run| self.doubtful.insert(run));
    }

    /// Takes the next blocks to compare by hash.
    pub(crate) fn take_doubtful(&mut self) -> Option<BlockRange> {
        let run = self.doubtful.iter().next()?;
        self.doubtful.remove(run);
        Some(run)
    }

    /// Returns the frame for the blocks before `end` of which `sums` were looked up, and how many bytes it covers.
    ///
    /// `first_sent` finds the first blocks in a range that the peer is getting anew, which are left out. `first_patched`
    /// finds the first of which it is getting only a part, so that `sums` may be older than the peer's.
    pub(crate) fn close_step(
        &mut self,
        sums: &StoredSums,
        end: u64,
        size_bytes: u64,
        first_sent: impl Fn(BlockRange) -> Option<BlockRange>,
        first_patched: impl Fn(BlockRange) -> Option<BlockRange>,
    ) -> (Blocks, u64) {
        let (mut frame, mut covered_bytes) = (Blocks::default(), 0);
        while self.unaudited.start < end.min(sums.end()) && frame.len() < STEP_SPANS_MAX {
            let start = self.unaudited.start;
            let mut run = BlockRange::new(start, sums.piece_at(start).end.min(end));
            let (sent, patched) = (first_sent(run), first_patched(run));
            if let Some(sent) = sent.filter(|it| it.start == start) {
                self.unaudited.start = sent.end;
                continue;
            }
            run.end = (sent.iter().chain(&patched)).fold(run.end, |end, it| end.min(it.start));
            let digest = sums.digest(run).filter(|_| !run.is_empty());
            run.end = run.end.max(start + 1);
            self.unaudited.start = run.end;
            let bytes = run.to_bytes(size_bytes);
            match digest {
                Some(digest) => {
                    covered_bytes += bytes.end - bytes.start;
                    frame.expect_sums(bytes, digest);
                }
                None => self.doubtful.insert(run),
            }
        }
        (frame, covered_bytes)
    }
}
