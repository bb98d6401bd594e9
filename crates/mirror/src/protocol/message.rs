//! What the two ends of a stream say.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskRecord, Epoch, MoveId, MoveStats, Position};
use tidewater_volume::{ByteRange, Checkpoint, RecoveryPoint, ResumeState, Runs, WriteOp};

/// Of a keyed BLAKE3 hash. The key is new for each stream, so a guest can't prepare a collision.
pub(crate) const HASH_BYTES: usize = 16;

pub(crate) type Key = [u8; 32];

/// The receiver speaks first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiverHello {
    pub checkpoint: Option<Checkpoint>,
    pub point: Option<RecoveryPoint>,
    pub durable: Position,
    /// [`tidewater_volume::Volume::open_id`].
    pub open_id: u64,
    /// Whether it has any data, which may be worth comparing.
    pub has_data: bool,
    /// The sender's count of bytes sent, as far as they arrived.
    pub bytes_received: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Always the first. Unless it `resumes`, the receiver's checkpoint is void.
    Start {
        lineage: u64,
        resumes: bool,
        key: Key,
        bytes_sent: u64,
        /// The disk's, as the sender has it. Neither end grows while the stream runs.
        size_bytes: u64,
    },
    /// The payload has the spans' data or hashes, in order.
    Blocks(Vec<Span>),
    /// To a standby: the next point may be a long way off.
    CatchUp,
    /// The stream so far equals the disk at this point.
    Point {
        point: RecoveryPoint,
        durably: bool,
    },
    /// Asks for all that came before to be made durable.
    Checkpoint(Checkpoint),
    Ping,
    /// "Go" is coming. The receiver does now whatever it can, so that the guest needn't wait for it.
    Prepare(Epoch),
    /// Always the last.
    Cutover(Box<CutoverMessage>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub bytes: ByteRange,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data,
    Zeroes,
    /// One hash for each block. The receiver says which differ. It changes nothing, unless it finds
    /// a block in its seed.
    Hashes,
    /// The receiver changes nothing, and says which blocks are not zeroes.
    ExpectZeroes,
    /// Data, compressed to this many bytes.
    Compressed(u64),
}

/// The source has closed its gate, and every write that it took is on this stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutoverMessage {
    pub id: MoveId,
    /// How many frames came before.
    pub frames: u64,
    /// Names the stream's lineage, the epoch and the final sequence.
    pub checkpoint: Checkpoint,
    pub move_stats: MoveStats,
    /// What the disk's standbys are owed, for the new owner to carry on from.
    pub standbys: Vec<(ResumeState, Runs)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Hello(ReceiverHello),
    /// One for each frame, in order, with the blocks that it found to differ.
    Applied {
        differing: Runs,
        durable: Position,
    },
    Saved {
        checkpoint: u64,
        durable: Position,
    },
    /// The record as it was after the receiver's swap.
    CasResult(Box<DiskRecord>),
    /// The sender's epoch is too old.
    Fenced,
    Failed(String),
    /// The receiver is waiting for its disk. The connection is sound, and a new one would not help.
    Busy,
    /// Whether the receiving host's own guests need bulk copy to slow down. Sent when that changes.
    DevicePressure(bool),
}

/// A message and its payload.
#[derive(Clone, Debug)]
pub struct Frame {
    pub message: Message,
    pub payload: Vec<Bytes>,
}

impl From<Message> for Frame {
    fn from(message: Message) -> Self {
        Self {
            message,
            payload: Vec::new(),
        }
    }
}

impl Frame {
    pub(crate) fn payload_bytes(&self) -> u64 {
        self.payload.iter().map(|part| part.len() as u64).sum()
    }
}

/// Gathers spans into a frame.
#[derive(Debug, Default)]
pub(crate) struct Blocks {
    spans: Vec<Span>,
    payload: Vec<Bytes>,
}

impl Blocks {
    pub(crate) fn len(&self) -> usize {
        self.spans.len()
    }

    pub(crate) fn push(&mut self, write: WriteOp) {
        let bytes = write.bytes();
        match write {
            WriteOp::Data { data, .. } => self.push_span(bytes, Content::Data, data),
            WriteOp::Zero { .. } => self.push_span(bytes, Content::Zeroes, Bytes::new()),
        }
    }

    pub(crate) fn push_hashes(&mut self, key: &Key, offset: u64, data: &[u8]) {
        let hashes: Vec<u8> = hashes(key, data).flatten().collect();
        self.expect_hashes(offset..offset + data.len() as u64, hashes.into());
    }

    pub(crate) fn expect_hashes(&mut self, bytes: ByteRange, hashes: Bytes) {
        self.push_span(bytes, Content::Hashes, hashes);
    }

    pub(crate) fn push_compressed(&mut self, bytes: ByteRange, compressed: Bytes) {
        self.push_span(
            bytes,
            Content::Compressed(compressed.len() as u64),
            compressed,
        );
    }

    pub(crate) fn expect_zeroes(&mut self, bytes: ByteRange) {
        self.push_span(bytes, Content::ExpectZeroes, Bytes::new());
    }

    fn push_span(&mut self, bytes: ByteRange, content: Content, payload: Bytes) {
        self.spans.push(Span { bytes, content });
        self.payload.push(payload);
    }
}

impl From<Blocks> for Frame {
    fn from(Blocks { spans, payload }: Blocks) -> Self {
        Self {
            message: Message::Blocks(spans),
            payload,
        }
    }
}

pub(crate) fn hashes(key: &Key, data: &[u8]) -> impl Iterator<Item = [u8; HASH_BYTES]> {
    data.chunks(4096).map(|block| {
        let hash = blake3::keyed_hash(key, block);
        *hash.as_bytes().first_chunk().expect("BLAKE3 has 32 bytes")
    })
}
