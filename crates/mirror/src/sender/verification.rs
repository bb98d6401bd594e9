//! Compares a peer with this copy, a step at a time, while the guest writes and blocks are copied.
//!
//! A step reads and hashes part of the image on another thread, with no lock held. Its hashes get
//! a place on the stream only afterwards, so a slow read delays nothing but the verification.
//!
//! The price is that blocks can change under a step. The stream therefore tells the step of every
//! block that it plans to send while the step is open. Those blocks and the dirty ones are left
//! out, since the peer is getting them anew. But the peer gets only the written part of a block
//! that the guest has written in part, so that write is laid over what the step has read. Every
//! block that is not left out must be equal on both ends. A block that this copy cannot read is
//! left out too, and is counted.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_ownership::Sequence;
use tidewater_volume::{
    BLOCK_BYTES, Backlog, BlockRange, BlockSet, PeerTracker, Runs, StoredSums, Volume, WriteOp,
    crash,
};

use crate::protocol::block_hashes::hashes;
use crate::protocol::message::{Blocks, HASH_BYTES, Key};
use crate::sender::audit::{Audit, AwaitedInspection};

/// The blocks of data in one step, which make 1 MiB. The peer applies nothing else while it reads
/// them, and this much takes an SSD about a millisecond.
const STEP_BLOCKS: u64 = 256;
/// Keeps a step's frame small where the image is sparse or the dirty blocks are scattered.
const STEP_SPANS_MAX: usize = 256;
/// Bounds the memory of a step whose read hangs. At 75,000 writes a second it lasts for 50 ms.
/// After that the step gives up the far end of its range, which a later step covers.
const CHANGED_RUNS_MAX: usize = 4096;
/// The same for the blocks that were written in part, each of which takes 8 KiB. It exceeds
/// [`STEP_BLOCKS`], so that a step is cut short only where the image is sparse.
const PATCHES_MAX: usize = 512;

/// The steps in one part of a scrub. Each part has to find its place in the image's extents anew, so it has
/// more than one. It still takes an SSD only about 10 ms.
const SCRUB_PART_STEPS: u64 = 8;
/// The most data that a verification in [`VerifyMode::Scrub`] reads.
pub const SCRUB_PART_BYTES: u64 = SCRUB_PART_STEPS * STEP_BLOCKS * BLOCK_BYTES;

/// Which blocks a verification covers, and what it does about those that differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerifyMode {
    /// It only counts them, because either copy may be the one that is wrong.
    Count,
    /// It also marks them as dirty, so that this copy's blocks replace the peer's. The peer keeps a copy
    /// of its own.
    Repair,
    /// It only counts them, and stops once it has read [`SCRUB_PART_BYTES`] of data at most.
    Scrub {
        /// The block at which to begin.
        from: u64,
    },
    /// It goes by stored checksums wherever it can, and has the peer read itself. It stops at the first block that differs or that
    /// either copy cannot read, and that is no finding: only a verification in another mode can say what is wrong.
    Audit,
}

/// The result of a verification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// How much of the disk was compared. Blocks that were being sent anyway do not count.
    pub bytes_compared: u64,
    /// The size of the blocks that differed.
    pub bytes_different: u64,
    /// The size of the blocks that this copy could not read, and that were therefore not compared.
    pub bytes_unreadable: u64,
    /// The first block that was not reached. It is the disk's number of blocks if all were.
    pub end_block: u64,
    /// Whether it has ended before it had covered all that it was to.
    pub is_cut_short: bool,
}

impl Comparison {
    /// Whether this result of a verification in `mode` shows that the peer is sound in all that the first pass had reached.
    pub fn vouches_for_peer(&self, mode: VerifyMode) -> bool {
        let is_complete = match mode {
            VerifyMode::Count | VerifyMode::Repair => true,
            VerifyMode::Audit => self.bytes_unreadable == 0,
            VerifyMode::Scrub { .. } => false,
        };
        is_complete && self.bytes_different == 0 && !self.is_cut_short
    }
}

/// What the caller of [`crate::Outbound::verify`] must do next.
#[derive(Debug)]
pub enum VerifyAction {
    /// Call again after the next reply, write or finished read.
    Wait,
    /// Run this on any thread, and give the result to [`crate::Outbound::hashed`].
    Read(StepReader),
    /// The verification has ended.
    Finish(Comparison),
}

/// The reading and hashing for one step.
#[derive(Debug)]
pub struct StepReader {
    volume: Arc<Volume>,
    peer_tracker: Arc<PeerTracker>,
    key: Key,
    /// The step covers as much of the start of this range as its limits allow.
    blocks: BlockRange,
    data_end: u64,
    /// Whether the step looks up checksums, and reads no data.
    is_by_sums: bool,
}

/// What a [`StepReader`] found in the image.
#[derive(Debug)]
pub struct HashedStep {
    /// Adjacent runs of blocks, in order. A hole has no contents.
    spans: Vec<(BlockRange, Option<Contents>)>,
    /// What a step of an audit has in place of those.
    sums: Option<StoredSums>,
    /// The blocks that are bad sectors. Their contents mean nothing.
    unreadable: BlockSet,
    key: Key,
    data_end: u64,
    /// The newest batch of the guest's writes of which the read may have seen any part.
    sequence: Sequence,
}

/// The data of a run of blocks, and one hash for each block.
#[derive(Debug)]
struct Contents {
    data: Bytes,
    hashes: Bytes,
}

/// For each byte of a block, the latest value that was written to it, if any was.
type Patch = Vec<Option<u8>>;

/// The progress of one verification. It covers the blocks that the first pass had scanned when the
/// verification began.
#[derive(Debug)]
pub(crate) struct Verification {
    pub mode: VerifyMode,
    /// The Unix time at which the verification began, in milliseconds. It only names a repair's files.
    pub began_at: u64,
    /// The blocks that no frame has covered yet. In an audit, they are the next run to be compared by hash.
    remaining: BlockRange,
    /// How many more steps may be closed.
    steps_left: u64,
    /// The end of the extent of data that the last step stopped in. Finding it again can be slow.
    data_end: u64,
    step: Option<OpenStep>,
    /// For each step that has been planned and not yet acknowledged by the peer, whether it has only checksums.
    unacknowledged: VecDeque<bool>,
    pub audit: Option<Audit>,
    comparison: Comparison,
}

/// A step whose read has been ordered, and whose frame has not been planned.
#[derive(Debug)]
struct OpenStep {
    /// `changed` and `patches` are complete for these blocks, so the step may cover only these.
    watched: BlockRange,
    /// The blocks that have been sent whole.
    changed: BlockSet,
    /// What has been sent of the other blocks.
    patches: BTreeMap<u64, Patch>,
    /// The peer must have applied this many frames before the step is planned. They include the
    /// copy batches that were open when the step began, whose blocks are not in `changed`.
    frames_before: u64,
    hashed: Option<HashedStep>,
}

impl StepReader {
    /// Reads and hashes the step's blocks. This blocks on the disk.
    pub fn run(mut self) -> io::Result<HashedStep> {
        crash::point("verify-before-read");
        let image = self.volume.image();
        let size_bytes = image.size_bytes();
        let mut spans = Vec::new();
        let (first, mut unreadable) = (self.blocks.start, BlockSet::default());
        let sums = (self.is_by_sums.then(|| image.stored_sums(self.blocks))).transpose()?;
        let mut blocks_left = if self.is_by_sums { 0 } else { STEP_BLOCKS };
        while !self.blocks.is_empty() && blocks_left > 0 && spans.len() < STEP_SPANS_MAX {
            let BlockRange { start, end } = self.blocks;
            if start < self.data_end {
                let run = BlockRange::new(start, self.data_end.min(start + blocks_left).min(end));
                let data = image.read_what_is_readable(run, &mut unreadable)?;
                blocks_left -= run.len();
                self.blocks.start = run.end;
                let hashes = hashes(&self.key, &data).flatten().collect();
                let data = Bytes::from(data);
                spans.push((run, Some(Contents { data, hashes })));
                continue;
            }
            let data = image
                .data_in(BlockRange::new(start, end).to_bytes(size_bytes))
                .next()
                .transpose()?;
            let data = data.map_or(BlockRange::new(end, end), BlockRange::covering);
            if start < data.start {
                spans.push((BlockRange::new(start, data.start), None));
            }
            self.blocks.start = data.start;
            self.data_end = data.end;
        }
        // After a failed sync, what was read may be older than what the peer rightly has.
        image.check_readable()?;
        let sequence = self.peer_tracker.backlog().begun_sequence();
        let tried = BlockRange::new(first, self.blocks.start);
        self.volume.unreadable().note(tried, &unreadable);
        Ok(HashedStep {
            spans,
            sums,
            unreadable,
            key: self.key,
            data_end: self.data_end,
            sequence,
        })
    }
}

impl Verification {
    /// Starts a verification of the blocks before `end`, all of which the first pass must have reached.
    pub(crate) fn new(end: u64, mode: VerifyMode, began_at: u64) -> Self {
        let (start, steps_left) = match mode {
            VerifyMode::Count | VerifyMode::Repair => (0, u64::MAX),
            VerifyMode::Audit => (end, u64::MAX),
            VerifyMode::Scrub { from } => (from, SCRUB_PART_STEPS),
        };
        Self {
            mode,
            began_at,
            remaining: BlockRange::new(start, end.max(start)),
            steps_left,
            data_end: 0,
            step: None,
            unacknowledged: VecDeque::new(),
            audit: None,
            comparison: Comparison::default(),
        }
    }

    /// Like [`Verification::new`], for an audit whose `inspection` has been ordered.
    pub(crate) fn audit(end: u64, inspection: AwaitedInspection) -> Self {
        Self {
            audit: Some(Audit::new(BlockRange::new(0, end), inspection)),
            ..Self::new(end, VerifyMode::Audit, 0)
        }
    }

    pub(crate) fn unacknowledged(&self) -> usize {
        self.unacknowledged.len()
    }

    pub(crate) fn has_found_difference(&self) -> bool {
        self.comparison.bytes_different > 0 && self.audit.is_none()
    }

    /// Returns the peer's inspection, if that is still under way.
    pub(crate) fn inspection(&self) -> Option<AwaitedInspection> {
        self.audit.as_ref()?.inspection
    }

    /// Whether it has nothing to do until the peer has read itself.
    pub(crate) fn only_awaits_inspection(&self) -> bool {
        self.has_planned_all() && self.unacknowledged.is_empty() && self.inspection().is_some()
    }

    /// Returns the result, once every block has been covered and every step acknowledged.
    pub(crate) fn result(&self) -> Option<Comparison> {
        let is_cut_short = self.steps_left == 0;
        let end_block = (self.audit.as_ref()).map_or(self.remaining.start, |it| it.unaudited.start);
        let is_over = self.has_planned_all()
            && self.unacknowledged.is_empty()
            && (is_cut_short || self.inspection().is_none());
        is_over.then_some(Comparison {
            end_block,
            is_cut_short,
            ..self.comparison
        })
    }

    /// Ends the verification after the step that is open. Its result then covers only a part of the disk.
    pub(crate) fn cut_short(&mut self) {
        self.steps_left = self.steps_left.min(u64::from(self.step.is_some()));
    }

    fn has_planned_all(&self) -> bool {
        let has_more = self.audit.as_ref().is_some_and(Audit::has_blocks);
        (self.remaining.is_empty() && !has_more) || self.steps_left == 0
    }

    /// Whether there are blocks left, and no step is open.
    pub(crate) fn needs_step(&self) -> bool {
        self.step.is_none() && !self.has_planned_all()
    }

    /// Opens the next step, which is planned only after the peer has applied `frames_before`.
    pub(crate) fn open_step(
        &mut self,
        volume: &Arc<Volume>,
        peer_tracker: &Arc<PeerTracker>,
        key: Key,
        frames_before: u64,
    ) -> StepReader {
        assert!(self.step.is_none(), "only one step is open at a time");
        let audit = self.audit.as_mut().filter(|_| self.remaining.is_empty());
        let mut unaudited = None;
        match audit.map(|audit| audit.take_doubtful().ok_or(audit.unaudited)) {
            Some(Ok(doubtful)) => (self.remaining, self.data_end) = (doubtful, 0),
            Some(Err(blocks)) => unaudited = Some(blocks),
            None => {}
        }
        let blocks = unaudited.unwrap_or(self.remaining);
        self.step = Some(OpenStep {
            watched: blocks,
            changed: BlockSet::default(),
            patches: BTreeMap::new(),
            frames_before,
            hashed: None,
        });
        let data_end = self.data_end;
        StepReader {
            volume: Arc::clone(volume),
            peer_tracker: Arc::clone(peer_tracker),
            key,
            blocks,
            data_end,
            is_by_sums: unaudited.is_some(),
        }
    }

    /// Call for each write that the stream plans to mirror, in order.
    pub(crate) fn note_mirrored(&mut self, write: &WriteOp) {
        let (bytes, blocks) = (write.bytes(), write.blocks());
        let whole = BlockRange::inside(bytes.clone());
        self.note_sent(std::iter::once(whole).filter(|run| !run.is_empty()));
        let Some(step) = self.step.as_mut().filter(|_| !bytes.is_empty()) else {
            return;
        };
        for block in [blocks.start, blocks.end - 1] {
            if whole.contains(block) || !step.watched.contains(block) {
                continue;
            }
            let start = block * BLOCK_BYTES;
            let patch = step.patches.entry(block);
            let patch = patch.or_insert_with(|| vec![None; index(BLOCK_BYTES)]);
            for at in bytes.start.max(start)..bytes.end.min(start + BLOCK_BYTES) {
                // A write of zeroes has no payload.
                let byte = write.payload().get(index(at - bytes.start));
                patch[index(at - start)] = Some(byte.copied().unwrap_or(0));
            }
            if step.patches.len() > PATCHES_MAX {
                let (last, _) = step.patches.pop_last().expect("the map is not empty");
                step.watched.end = step.watched.end.min(last);
            }
        }
    }

    /// Call for all blocks that the stream plans to send whole.
    pub(crate) fn note_sent(&mut self, runs: impl Iterator<Item = BlockRange>) {
        let Some(OpenStep {
            watched, changed, ..
        }) = &mut self.step
        else {
            return;
        };
        for run in runs {
            changed.insert(BlockRange::new(
                run.start.max(watched.start),
                run.end.min(watched.end),
            ));
            if changed.range_count() > CHANGED_RUNS_MAX {
                let last = changed.iter().next_back().expect("the set is not empty");
                watched.end = watched.end.min(last.start);
                changed.remove(last);
            }
        }
    }

    pub(crate) fn hashed(&mut self, hashed: HashedStep) {
        if let Some(step) = &mut self.step {
            step.hashed = Some(hashed);
        }
    }

    /// Returns whether the open step can be planned. Every write that its read or a copy batch's
    /// read may have seen must have reached the backlog, or the step would not know to leave those
    /// blocks out.
    pub(crate) fn is_step_ready(&self, backlog: &Backlog, frames_applied: u64) -> bool {
        self.step.as_ref().is_some_and(|step| {
            frames_applied >= step.frames_before
                && !backlog.has_copied_unrecorded_writes()
                && step
                    .hashed
                    .as_ref()
                    .is_some_and(|hashed| backlog.sequence() >= hashed.sequence)
        })
    }

    /// Closes a step that is ready, and returns its frame unless all its blocks were left out. The
    /// mirror queue must have been planned since the step was found to be ready.
    pub(crate) fn close_step(&mut self, backlog: &Backlog, size_bytes: u64) -> Option<Blocks> {
        let OpenStep {
            watched,
            changed,
            patches,
            hashed,
            ..
        } = self.step.take()?;
        let hashed = hashed?;
        self.steps_left -= 1;
        if let Some((audit, sums)) = self.audit.as_mut().zip(hashed.sums) {
            let first_sent = |blocks| {
                let runs = changed.overlapping(blocks).next().into_iter();
                (runs.chain(backlog.next_dirty(blocks))).min_by_key(|run| run.start)
            };
            let first_patched = |blocks: BlockRange| {
                Some(BlockRange::single(
                    *patches.range(blocks.numbers()).next()?.0,
                ))
            };
            let (frame, bytes) =
                audit.close_step(&sums, watched.end, size_bytes, first_sent, first_patched);
            self.comparison.bytes_compared += bytes;
            return self.await_reply(frame, true);
        }
        let mut frame = Blocks::default();
        for (span, contents) in &hashed.spans {
            let end = span.end.min(watched.end);
            while BlockRange::new(span.start, end).contains(self.remaining.start)
                && frame.len() < STEP_SPANS_MAX
            {
                let start = self.remaining.start;
                let rest = BlockRange::new(start, end);
                let unreadable = hashed.unreadable.overlapping(rest).next();
                if let Some(run) = unreadable.filter(|run| run.start == start) {
                    self.comparison.bytes_unreadable += run.len_bytes();
                    self.remaining.start = run.end;
                    continue;
                }
                let skipped = [
                    unreadable,
                    backlog.next_dirty(BlockRange::new(start, end)),
                    changed.overlapping(BlockRange::new(start, end)).next(),
                ];
                let skipped = skipped.into_iter().flatten().min_by_key(|run| run.start);
                let skipped = skipped.unwrap_or(BlockRange::new(end, end));
                if start == skipped.start {
                    self.remaining.start = skipped.end;
                    continue;
                }
                let patched = patches.range(start..skipped.start).next();
                let (end, patch) = match patched {
                    Some((&block, patch)) if block == start => (start + 1, Some(patch)),
                    Some((&block, _)) => (block, None),
                    None => (skipped.start, None),
                };
                self.remaining.start = end;
                let bytes = BlockRange::new(start, end).to_bytes(size_bytes);
                let length = bytes.end - bytes.start;
                self.comparison.bytes_compared += length;
                let place = |block: u64| index(block - span.start) * HASH_BYTES;
                match (patch, contents) {
                    (Some(patch), _) => {
                        let offset = index((start - span.start) * BLOCK_BYTES);
                        let read = |at| contents.as_ref().map_or(0, |it| it.data[offset + at]);
                        let block = (0..index(length)).map(|at| patch[at].unwrap_or(read(at)));
                        let hash = hashes(&hashed.key, &Vec::from_iter(block))
                            .flatten()
                            .collect();
                        frame.expect_hashes(bytes, hash);
                    }
                    (None, Some(Contents { hashes, .. })) => {
                        frame.expect_hashes(bytes, hashes.slice(place(start)..place(end)));
                    }
                    (None, None) => frame.expect_zeroes(bytes),
                }
            }
        }
        // A step that was cut short may have stopped in a hole before its last extent of data.
        let is_in_last_extent = hashed
            .spans
            .last()
            .is_some_and(|(span, data)| data.is_some() && span.start <= self.remaining.start);
        self.data_end = if is_in_last_extent {
            hashed.data_end
        } else {
            0
        };
        self.stop_audit_at_flaw();
        self.await_reply(frame, false)
    }

    fn await_reply(&mut self, frame: Blocks, is_by_sums: bool) -> Option<Blocks> {
        let frame = Some(frame).filter(|frame| frame.len() > 0)?;
        self.unacknowledged.push_back(is_by_sums);
        Some(frame)
    }

    fn stop_audit_at_flaw(&mut self) {
        let has_flaw = self.comparison.bytes_different > 0 || self.comparison.bytes_unreadable > 0;
        if has_flaw && self.audit.is_some() {
            self.cut_short();
        }
    }

    /// Counts the peer's reply to the oldest step. The blocks that the peer calls `unreadable` are sent to it in any
    /// case, so they count only as part of a repair or an audit. Otherwise they are left out, like any block that is being sent.
    pub(crate) fn acknowledged(&mut self, differing: &Runs, unreadable: &Runs) {
        let is_by_sums = self.unacknowledged.pop_front();
        let is_by_sums = is_by_sums.expect("every acknowledged step was sent");
        if let Some(audit) = self.audit.as_mut().filter(|_| is_by_sums) {
            return audit.doubt(differing);
        }
        let mut differing = BlockSet::from_iter(differing.iter().copied());
        let bytes_of = |set: &BlockSet| set.iter().map(|run| run.len_bytes()).sum::<u64>();
        let named = bytes_of(&differing);
        if !matches!(self.mode, VerifyMode::Repair | VerifyMode::Audit) {
            unreadable.iter().for_each(|run| differing.remove(*run));
        }
        let (different, result) = (bytes_of(&differing), &mut self.comparison);
        result.bytes_different = result.bytes_different.saturating_add(different);
        result.bytes_compared = result.bytes_compared.saturating_sub(named - different);
        self.stop_audit_at_flaw();
    }
}

/// Converts an offset within a step's data or within a write.
fn index(offset: u64) -> usize {
    usize::try_from(offset).expect("the offset is within a buffer")
}
