//! Decides which frames may be written by a lane, or compared by a helper, ahead of their turn.
//!
//! The image must end up as if every frame had been applied in the stream's order, and whatever looks at
//! the image must find every earlier frame there. The second holds because the stream's own thread
//! waits at each placeholder until its frame has been written. For the first, a frame may overtake only:
//!
//! - writes and comparisons of other bytes;
//! - a checkpoint, which promises nothing about later frames;
//! - a position, which the lane notes before it writes.
//!
//! If the stream ends with a gap behind such a frame, the next one sends everything again that followed
//! the last saved checkpoint, as it would after a power cut. Nothing overtakes on a replica with a
//! recovery point, whose staged writes form one sequence.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use tidewater_bitmap::RangeSet;
use tidewater_ownership::Position;
use tidewater_volume::{ByteRange, CopyQueue, Volume};

use crate::protocol::compression::decompress_frame;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Key, Message, Span};
use crate::receiver::early::{EarlyComparison, Findings, begins_with_comparisons};

/// Follows the frames of one stream that have arrived, and have not yet had their turn.
#[derive(Debug, Default)]
pub struct Order {
    /// The bytes that each of them touches, oldest first. Nothing may overtake a `None`.
    unapplied: VecDeque<Option<Vec<ByteRange>>>,
    /// The highest position that has been announced.
    reached: Option<Position>,
    /// How many frames have arrived.
    frames: u64,
    key: Option<Key>,
    pub(super) findings: Findings,
}

/// Permission to write one frame at any time before its turn.
#[derive(Debug)]
pub struct Clearance {
    bytes: RangeSet,
    /// Those of the bytes that probably get data.
    pub(super) likely_data: Vec<ByteRange>,
    reached: Option<Position>,
}

impl Order {
    /// Returns the permission to compare `message` early, if it may be. It must be the next to [arrive](Self::arrive).
    pub fn early_comparison(&self, message: &Message, volume: &Volume) -> Option<EarlyComparison> {
        let Message::Blocks(spans) = message else {
            return None;
        };
        if !begins_with_comparisons(spans) || volume.replica().point().is_some() {
            return None;
        }
        self.clear(&Vec::from_iter(spans.iter().map(|it| it.bytes.clone())))?;
        Some(EarlyComparison {
            frame: self.frames,
            key: self.key?,
            findings: self.findings.clone(),
        })
    }

    /// Takes in the next message on the stream's own connection. If that is a placeholder whose frame
    /// may be written to `volume` ahead of its turn, this returns the permission.
    pub fn arrive(&mut self, message: &Message, volume: &Volume) -> Option<Clearance> {
        self.frames += 1;
        if let Message::Start { key, .. } = message {
            self.key.get_or_insert(*key);
        }
        let touched = match message {
            _ if volume.replica().point().is_some() => None,
            Message::OnLane(placeholder) => placeholder.writes().map(Vec::from),
            Message::Blocks(spans) => Some(spans.iter().map(|span| span.bytes.clone()).collect()),
            Message::Reached(position) => {
                self.reached = self.reached.max(Some(*position));
                Some(Vec::new())
            }
            Message::Checkpoint(_) | Message::Ping => Some(Vec::new()),
            _ => None,
        };
        let on_lane = (touched.as_deref()).filter(|_| matches!(message, Message::OnLane(_)));
        let mut clearance = on_lane.and_then(|writes| self.clear(writes));
        if let (Some(clearance), Message::OnLane(placeholder)) = (&mut clearance, message) {
            let runs = placeholder.likely_data().iter();
            clearance
                .likely_data
                .extend(runs.filter(|run| run.end <= volume.size_bytes()).cloned());
        }
        self.unapplied.push_back(touched);
        clearance
    }

    /// Records that the oldest `frames` have had their turn, and are completely applied.
    pub fn applied(&mut self, frames: usize) {
        self.unapplied.drain(..frames);
    }

    fn clear(&self, writes: &[ByteRange]) -> Option<Clearance> {
        let bytes = RangeSet::from_iter(writes.iter().cloned());
        // Most copy batches lie in one small region, which saves most of the lookups.
        let region = bytes.iter().next()?.start..bytes.iter().next_back()?.end;
        let is_apart = |earlier: &ByteRange| {
            let near = earlier.start.max(region.start)..earlier.end.min(region.end);
            near.is_empty() || bytes.overlapping(near).next().is_none()
        };
        let mut earlier = self.unapplied.iter();
        let is_free = earlier.all(|frame| frame.as_ref().is_some_and(|it| it.iter().all(is_apart)));
        let reached = self.reached;
        is_free.then_some(Clearance {
            bytes,
            likely_data: Vec::new(),
            reached,
        })
    }
}

impl Clearance {
    /// Writes the frame, which must do only what its placeholder has announced. It blocks.
    pub fn write(
        self,
        volume: &Volume,
        (message, payload): (Message, Bytes),
        turns: &CopyQueue,
    ) -> io::Result<()> {
        let Message::Blocks(spans) = message else {
            return Err(ProtocolError::NotAsAnnounced.into());
        };
        let (spans, mut payload) = decompress_frame(spans, payload)?;
        let to_write = |span: &Span| {
            span.expect_within(volume.size_bytes())?;
            let mut announced = self.bytes.overlapping(span.bytes.clone());
            let write = span.take_write(&mut payload)?;
            let write = write.filter(|_| announced.next().as_ref() == Some(&span.bytes));
            write.ok_or(ProtocolError::NotAsAnnounced)
        };
        let writes = spans.iter().map(to_write).collect::<Result<_, _>>()?;
        if let Some(position) = self.reached {
            volume.replica().note_reached(position)?;
        }
        volume.replica().apply_in_turns(writes, turns)
    }
}
