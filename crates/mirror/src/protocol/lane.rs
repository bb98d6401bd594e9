//! Lanes, which are extra connections that carry a fast stream's large payloads.
//!
//! One thread cannot encrypt and send as fast as a link carries data. So a large frame of blocks is
//! split in two. Its spans stay on the stream's own connection, in a [`Message::BlocksOnLane`], and
//! its payload goes to the lane which that message names. The receiver joins the two before it reads
//! the next frame, so lanes change nothing about the order of a stream.
//!
//! A lane carries frames in one direction only. Each has the payload, and as its value the number of
//! the stream's frame that the payload belongs to. `journal/lanes.md` has the measurements.
//!
//! [`Message::BlocksOnLane`]: crate::Message::BlocksOnLane

use serde::{Deserialize, Serialize};

use crate::protocol::message::Key;

/// How many lanes a stream may have. On an older processor one carries about 8 Gb/s, so this leaves
/// some to spare at 25 Gb/s.
pub(crate) const LANES: u8 = 4;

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
