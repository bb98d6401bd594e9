//! The messages that a sender sends, and the replies that a receiver returns.
//!
//! The receiver begins with [`Reply::Hello`], and the sender continues with [`Message::Start`].
//! After that the receiver acknowledges each frame, in order, with [`Reply::Applied`].
//!
//! The encoding stores the positions of fields and variants, and not their names. So a new version
//! may only append variants, and may send those only if [`crate::Route::version`] allows it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{
    CopyId, Cut, CutId, DiskRecord, Epoch, MoveId, MoveStats, Position, Sequence,
};
use tidewater_volume::{
    ByteRange, Checkpoint, PackedBlocks, RecoveryPoint, ResumeState, Runs, WriteOp,
};

use crate::protocol::block_hashes::hashes;
use crate::protocol::error::ProtocolError;
use crate::protocol::lane::Placeholder;

/// How many bytes of a block's keyed BLAKE3 hash are sent.
pub(crate) const HASH_BYTES: usize = 16;

/// The key for block hashes. Each stream has a new one, so a guest cannot prepare a collision.
pub(crate) type Key = [u8; 32];

/// The first thing on a stream: what the receiver has, so that the sender knows where to resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiverHello {
    /// The last checkpoint that the receiver made durable, if any.
    pub checkpoint: Option<Checkpoint>,
    /// The receiver's last recovery point. Only a standby has one.
    pub point: Option<RecoveryPoint>,
    /// The position that the receiver would have after a power cut.
    pub durable: Position,
    /// Identifies this opening of the receiver's copy. See [`tidewater_volume::Volume::open_id`].
    pub open_id: u64,
    /// Whether the receiver has any data. If so, comparing hashes may be cheaper than sending
    /// blocks.
    pub has_data: bool,
    /// How far the sender's count of bytes sent had come in the last frame that arrived. A sender
    /// that has restarted corrects its count with this.
    pub bytes_received: u64,
    /// The blocks that must be sent again, because the receiver has writes to them which the sender
    /// may not have logged.
    pub early_blocks: Runs,
    /// Whether the checkpoint came with a retired copy's image, which must then be audited. The kind of reply carries this.
    #[serde(skip)]
    pub is_heir: bool,
}

/// What the sender puts into a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The first message of every stream.
    Start {
        /// A random number that names the first pass to which this stream belongs. Checkpoints of
        /// different lineages cannot be compared.
        lineage: u64,
        /// Whether the stream continues from the receiver's checkpoint. If not, the receiver must
        /// forget that checkpoint.
        resumes: bool,
        /// The key for this stream's block hashes.
        key: Key,
        /// How many bytes earlier streams have sent to this peer.
        bytes_sent: u64,
        /// The size of the sender's copy. Neither copy grows while the stream runs.
        size_bytes: u64,
    },
    /// Writes or compares blocks. The frame's payload holds the spans' data or hashes, in order.
    Blocks(Vec<Span>),
    /// Tells a standby that copied blocks follow, so that the next recovery point may be far off.
    CatchUp,
    /// Tells a standby that the stream so far equals the disk at one instant.
    Point {
        /// The position and the time of that instant.
        point: RecoveryPoint,
        /// Whether the standby must sync the recovery point before it acknowledges this frame.
        durably: bool,
    },
    /// Asks the receiver to make all earlier frames durable, and then to send [`Reply::Saved`].
    Checkpoint(Checkpoint),
    /// Does nothing but draw an acknowledgement, which shows that both ends are alive.
    Ping,
    /// Announces a handoff from this epoch. The receiver does what it can in advance, so that the
    /// guest's pause is short.
    Prepare(Epoch),
    /// Tells the receiver to become the owner. It is the last message of its stream.
    Cutover(Box<CutoverMessage>),
    /// Tells a receiver with no recovery point how far the disk has got, before it gets the data.
    /// The receiver can then tell if its owner is rolled back to before a write that it holds.
    Reached(Position),
    /// In version 9 this stood for blocks on a lane.
    RetiredBlocksOnLane,
    /// In version 9 this stood for [`Message::Tail`].
    RetiredEarlyPoint,
    /// Compares blocks as [`Message::Blocks`] does, for a repair. The sender will replace those that
    /// differ, so the receiver first makes a durable copy of them.
    Repair {
        /// Names the files that hold the copies. It is the Unix time at which the repair began, in
        /// milliseconds.
        id: u64,
        /// What the payload holds.
        spans: Vec<Span>,
    },
    /// Tells a standby that the stream so far equals the disk at a cut of its whole VM. A durable
    /// recovery point follows in the same round.
    Cut(Cut),
    /// Keeps the place of a frame that is sent on a lane, which is an extra connection of the same stream.
    OnLane(Placeholder),
    /// Like [`Message::Point`], at an instant that may be later than the point's position. It must
    /// follow another point of the same stream, with no catch-up in between.
    Tail {
        /// The position that the sender has logged, and the time of the instant.
        point: RecoveryPoint,
        /// The newest batch of which the stream may hold writes.
        through: Sequence,
        /// Whether the standby must sync the recovery point before it acknowledges this frame.
        durably: bool,
    },
    /// Asks a standby to sync the writes of its recovery points, and only then to acknowledge this frame.
    Sync,
    /// Parts of the backlogs that the next cutover will complete. A [`Message::Prepare`] voids all earlier parts.
    Backlogs(Vec<(CopyId, PackedBlocks)>),
    /// Asks a standby to make its durable recovery points durable in its image, so that a cutover need not.
    Fold,
    /// Asks the receiver to read all of its image beside the stream, and then to send [`Reply::Inspected`]. It ends any
    /// earlier inspection.
    Inspect {
        /// Names the inspection in the replies.
        id: u64,
        /// Whether what the receiver has read for an inspection that an earlier stream left unfinished may count.
        resumes: bool,
    },
    /// Ends the inspection, whose result is no longer wanted.
    EndInspection,
}

impl Message {
    /// Whether there is no bound on how much a stream sends of this kind, so that it must wait for the rate limits.
    /// That includes trims, which have no payload. A guest is paused for the cutover, which is paid for afterwards.
    pub(crate) fn can_fill_link(&self) -> bool {
        match self {
            Self::Blocks(_) | Self::Repair { .. } | Self::Backlogs(_) | Self::OnLane(_) => true,
            Self::Start { .. }
            | Self::CatchUp
            | Self::Point { .. }
            | Self::Checkpoint(_)
            | Self::Ping
            | Self::Prepare(_)
            | Self::Cutover(_)
            | Self::Reached(_)
            | Self::RetiredBlocksOnLane
            | Self::RetiredEarlyPoint
            | Self::Cut(_)
            | Self::Tail { .. }
            | Self::Sync
            | Self::Fold
            | Self::Inspect { .. }
            | Self::EndInspection => false,
        }
    }

    /// Whether this marks a recovery point.
    pub fn is_point(&self) -> bool {
        matches!(self, Self::Point { .. } | Self::Tail { .. })
    }
}

/// A range of the disk within a [`Message::Blocks`], and what the frame carries for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    /// The range. The receiver checks that it is not empty and lies within the disk.
    pub bytes: ByteRange,
    /// What the payload holds for the range.
    pub content: Content,
}

impl Span {
    /// Whether the range is to be compared, and not written.
    pub(crate) fn compares(&self) -> bool {
        matches!(
            self.content,
            Content::Hashes | Content::ExpectZeroes | Content::Sums(_)
        )
    }

    pub(crate) fn expect_within(&self, size_bytes: u64) -> Result<(), ProtocolError> {
        match self.bytes.start < self.bytes.end && self.bytes.end <= size_bytes {
            true => Ok(()),
            false => Err(ProtocolError::SpanOutsideDisk),
        }
    }

    /// If this span is a write that is not compressed, returns that with its data from `payload`.
    pub(crate) fn take_write(&self, payload: &mut Bytes) -> Result<Option<WriteOp>, ProtocolError> {
        let (offset, length) = (self.bytes.start, self.bytes.end - self.bytes.start);
        Ok(match self.content {
            Content::Data => {
                let data = take_payload(payload, length)?;
                Some(WriteOp::Data { offset, data })
            }
            Content::Zeroes => Some(WriteOp::Zero { offset, length }),
            _ => None,
        })
    }
}

/// Splits the first `length` bytes off `payload`.
pub(crate) fn take_payload(payload: &mut Bytes, length: u64) -> Result<Bytes, ProtocolError> {
    match usize::try_from(length) {
        Ok(length) if length <= payload.len() => Ok(payload.split_to(length)),
        _ => Err(ProtocolError::ShortPayload),
    }
}

/// What a frame's payload holds for one [`Span`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The payload holds the data to write.
    Data,
    /// The range is to be zeroed. There is no payload.
    Zeroes,
    /// The payload holds one hash for each block, and the receiver reports the blocks that differ.
    /// It writes nothing.
    Hashes,
    /// The receiver reports the blocks that are not zeroes, and writes nothing. There is no
    /// payload.
    ExpectZeroes,
    /// The payload holds the data to write, compressed to this many bytes with LZ4.
    Compressed(u64),
    /// The payload holds the data to write, compressed to this many bytes with zstd.
    Zstd(u64),
    /// The receiver reports the whole range unless the checksums that it has stored for it have this digest. It neither
    /// reads nor writes its image. There is no payload.
    Sums(u64),
}

/// The last message of a handoff. It means that the source has closed its gate, and that every
/// write which it accepted is on this stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutoverMessage {
    /// The move that the handoff completes.
    pub id: MoveId,
    /// How many frames came before this one. The receiver checks that it has applied as many.
    pub frames: u64,
    /// The stream's lineage and the source's final position. The receiver asks for the epoch after
    /// the one in this position.
    pub checkpoint: Checkpoint,
    /// What the move has cost so far.
    pub move_stats: MoveStats,
    /// The backlogs of the disk's standbys and backups, for the new owner to carry on. Each also has the blocks
    /// that [`Message::Backlogs`] has brought for its peer.
    pub standbys: Vec<(ResumeState, PackedBlocks)>,
}

/// What the receiver sends back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The first reply of every stream.
    Hello(ReceiverHello),
    /// Acknowledges the oldest frame that was not yet acknowledged. The frame need not be durable.
    Applied {
        /// The blocks that the frame's comparisons found to differ.
        differing: Runs,
        /// The position that the receiver would have after a power cut.
        durable: Position,
    },
    /// A checkpoint is durable, and so are all earlier ones.
    Saved {
        /// The number of the checkpoint.
        checkpoint: u64,
        /// The position that the receiver would have after a power cut.
        durable: Position,
    },
    /// The response to the cutover message: the disk record after the receiver's compare-and-swap.
    CasResult(#[serde(with = "super::as_json")] Box<DiskRecord>),
    /// The receiver is ending the stream, for the reason given.
    Failed(String),
    /// The receiver is waiting for its disk. The connection works, so a new one would not help.
    Busy,
    /// The receiver's host has no CPU time to spare for decompressing. This is sent only on a stream that
    /// has carried [`Content::Zstd`].
    ShortOfCpu,
    /// The standbys on the receiver's host have this cut as their common point. It is sent only on a
    /// stream that has carried a [`Message::Cut`].
    CommonPoint(CutId),
    /// The receiver cannot read these blocks, and wants them again. It replaces any earlier list.
    Unreadable(Runs),
    /// Like [`Reply::Busy`], but the receiver has read more of a frame's blocks since.
    Comparing,
    /// The receiver's drive is getting on with an inspection.
    Inspecting {
        /// As in [`Message::Inspect`].
        id: u64,
        /// An estimate of the data that has yet to be read.
        bytes_left: u64,
    },
    /// The receiver has read all of its image.
    Inspected {
        /// As in [`Message::Inspect`].
        id: u64,
        /// The blocks that did not fit their checksums, or could not be read.
        doubtful: Runs,
    },
    /// Takes the place of [`Reply::Hello`] if the receiver [is an heir](ReceiverHello::is_heir).
    HelloOfHeir(ReceiverHello),
}

/// A message and its payload.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The part that is encoded as the frame's value.
    pub message: Message,
    /// The data or hashes of a [`Message::Blocks`]. The parts are sent one after the other, without
    /// being copied into one buffer.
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

/// Builds a frame of [`Message::Blocks`], and keeps its spans and its payload in the same order.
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

    /// Asks the receiver to compare its blocks at `offset` with `data`, which is hashed here.
    pub(crate) fn push_hashes(&mut self, key: &Key, offset: u64, data: &[u8]) {
        let hashes: Vec<u8> = hashes(key, data).flatten().collect();
        self.expect_hashes(offset..offset + data.len() as u64, hashes.into());
    }

    /// Asks the receiver to compare `bytes` with hashes that have already been computed.
    pub(crate) fn expect_hashes(&mut self, bytes: ByteRange, hashes: Bytes) {
        self.push_span(bytes, Content::Hashes, hashes);
    }

    pub(crate) fn expect_zeroes(&mut self, bytes: ByteRange) {
        self.push_span(bytes, Content::ExpectZeroes, Bytes::new());
    }

    pub(crate) fn expect_sums(&mut self, bytes: ByteRange, digest: u64) {
        self.push_span(bytes, Content::Sums(digest), Bytes::new());
    }

    /// Returns the comparisons as a frame of the repair `id`.
    pub(crate) fn into_repair(self, id: u64) -> Frame {
        let Self { spans, payload } = self;
        let message = Message::Repair { id, spans };
        Frame { message, payload }
    }

    pub(crate) fn push_span(&mut self, bytes: ByteRange, content: Content, payload: Bytes) {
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
