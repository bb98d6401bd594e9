//! Lanes, which are extra connections that carry a fast stream's large frames.
//!
//! One thread cannot read, encrypt and send as fast as a link carries data. So a large frame goes to
//! whichever lane is free, and a [`Placeholder`] keeps its place on the stream's own connection. That
//! connection alone gives the stream its order. A copy batch's placeholder is sent before its blocks have been
//! read, so the receiver usually knows what to do with a frame by the time that it arrives.
//!
//! A lane carries frames in one direction only. Each has as its value the number of its placeholder, and
//! its message. `journal/lanes-that-write.md` has the measurements.

use serde::{Deserialize, Serialize};
use tidewater_volume::{ByteRange, CopyBatch};

use crate::protocol::message::{Frame, Key, Message};
use crate::protocol::wire::FRAME_BYTES_MAX;

/// How many lanes a stream may have. They carry more than one drive can read.
pub(crate) const LANES_MAX: u8 = 16;
/// A frame with more ranges than this is applied in its turn, which bounds the receiver's search for overlaps.
const RANGES_MAX: usize = 256;

/// Announces a frame that is sent on a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placeholder {
    /// The size of the frame's payload, before zeroes are left out and the rest is compressed.
    payload_bytes: u64,
    /// If the frame does nothing but write blocks, the ranges in which those lie. Otherwise it is empty.
    writes: Vec<ByteRange>,
}

impl Placeholder {
    /// Announces `frame`.
    pub fn of_frame(frame: &Frame) -> Self {
        let spans = match &frame.message {
            Message::Blocks(spans) if !spans.iter().any(|span| span.compares()) => &spans[..],
            _ => &[],
        };
        Self {
            payload_bytes: frame.payload_bytes(),
            writes: spans.iter().map(|span| span.bytes.clone()).collect(),
        }
    }

    /// Announces the frame that will be read for `copy_batch`, from a disk of `size_bytes`.
    pub fn of_copy_batch(copy_batch: &CopyBatch, size_bytes: u64) -> Self {
        let runs = copy_batch.runs().filter(|_| !copy_batch.compare);
        Self {
            payload_bytes: copy_batch.data_bytes(),
            writes: runs.map(|run| run.to_bytes(size_bytes)).collect(),
        }
    }

    pub(crate) fn payload_bytes(&self) -> u64 {
        self.payload_bytes.min(FRAME_BYTES_MAX as u64)
    }

    /// Returns the ranges that probably get data. A copy batch lists those after its holes.
    pub(crate) fn likely_data(&self) -> &[ByteRange] {
        let mut left = self.payload_bytes();
        let data = self.writes.iter().rev().take_while(|run| {
            let rest = left.checked_sub(run.end.saturating_sub(run.start));
            left = rest.unwrap_or(left);
            rest.is_some()
        });
        let first = self.writes.len() - data.count();
        if left == 0 {
            &self.writes[first..]
        } else {
            &[]
        }
    }

    /// Returns the ranges that the frame writes, if it does nothing else and they are plausible.
    pub(crate) fn writes(&self) -> Option<&[ByteRange]> {
        let is_plausible = (1..=RANGES_MAX).contains(&self.writes.len())
            && !self.writes.iter().any(ByteRange::is_empty);
        is_plausible.then_some(&self.writes)
    }
}

/// Names one lane of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneId {
    pub(crate) stream: StreamId,
    pub(crate) index: u8,
}

impl LaneId {
    /// Names lane `index` of the stream whose [`Start`](crate::Message::Start) message had `key`.
    pub fn new(key: &Key, index: u8) -> Self {
        let stream = StreamId::of(key);
        Self { stream, index }
    }
}

/// Tells a stream from all others, so that a lane which is late cannot join a later stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamId([u8; 16]);

impl StreamId {
    /// Derives the identifier from the stream's random key, which both ends know.
    pub(crate) fn of(key: &Key) -> Self {
        let hash = blake3::hash(key);
        Self(*hash.as_bytes().first_chunk().expect("BLAKE3 has 32 bytes"))
    }
}
