//! The ways in which a peer can break the protocol.

use std::io;

use tidewater_version::{Mismatch, Version};

/// The other end of a connection sent something that the protocol does not allow.
///
/// The cause may be damage in transit, another version of Tidewater, a bug or a hostile peer. In
/// every case the connection is closed. Functions that also do I/O return this error inside an
/// [`io::Error`] of the kind [`io::ErrorKind::InvalidData`].
#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    /// The connection did not begin with Tidewater's magic number.
    #[error("the other end is not a Tidewater agent, or only one end uses TLS")]
    NotTidewater,
    /// The two agents have versions that do not work together.
    #[error(
        "the other agent speaks protocol {theirs}, and this one {}. {why}",
        Version::CURRENT
    )]
    VersionMismatch {
        /// The version of the other agent.
        theirs: Version,
        /// What an operator must do.
        why: Mismatch,
    },
    /// The header of the frame with this number is damaged, or a frame was lost or repeated.
    #[error("the header of frame {0} fails its checksum")]
    HeaderChecksum(u64),
    /// The value or the payload of the frame with this number is damaged.
    #[error("frame {0} fails its checksum")]
    BodyChecksum(u64),
    /// A frame's header announces more data than the reader accepts.
    #[error("a frame of {value_bytes} + {payload_bytes} bytes is too large")]
    FrameTooLarge {
        /// The announced length of the encoded message.
        value_bytes: usize,
        /// The announced length of the payload.
        payload_bytes: usize,
    },
    /// A frame is intact, but does not hold a value of the expected type.
    #[error("a frame cannot be decoded: {0}")]
    Undecodable(postcard::Error),

    /// The stream's first message was not [`crate::Message::Start`].
    #[error("the sender did not start the stream")]
    NotStarted,
    /// A placeholder's frame did not arrive on any lane.
    #[error("a frame did not arrive on the stream's other connections")]
    MissingFromLane,
    /// A frame on a lane had no placeholder, or did something that its placeholder had not announced.
    #[error("a frame on one of the stream's other connections is not what was announced")]
    NotAsAnnounced,
    /// A second [`crate::Message::Start`] arrived on one stream.
    #[error("the sender started the stream twice")]
    StartedTwice,
    /// The two copies differ in size. This can happen briefly while a disk is resized.
    #[error("the sender has a disk of {theirs} bytes, and this copy has {ours}")]
    SizeMismatch {
        /// The size of the receiver's copy, in bytes.
        ours: u64,
        /// The size of the sender's copy, in bytes.
        theirs: u64,
    },
    /// The sender resumes a lineage in which the receiver has no checkpoint.
    #[error("the sender resumes from a checkpoint that this copy does not have")]
    UnknownCheckpoint,
    /// A checkpoint names another lineage, or its number is out of range.
    #[error("the sender sent a checkpoint of another stream")]
    ForeignCheckpoint,
    /// The cutover message names another lineage, or miscounts the frames before it.
    #[error("the sender sent the cutover message of another stream")]
    ForeignCutover,
    /// The cutover message names a position other than that of the standby's recovery point.
    #[error("the sender sent the cutover message to a standby without its last recovery point")]
    CutoverWithoutLastPoint,
    /// The standbys' backlogs in the cutover message are impossible.
    #[error("the sender passed on too many standbys, or blocks outside the disk")]
    InvalidStandbyBacklogs,
    /// A frame's spans need more payload than the frame has.
    #[error("the sender sent a frame that is short of its payload")]
    ShortPayload,
    /// An early recovery point came first in its stream, or ended a catch-up.
    #[error("the sender ran ahead of its logs before the standby had caught up")]
    TailTooSoon,
    /// A cut is not of this disk, or does not follow a recovery point.
    #[error("a cut is of other disks, or does not follow a recovery point")]
    UnexpectedCut,
    /// A span is empty, or ends beyond the disk.
    #[error("the sender named bytes outside the disk")]
    SpanOutsideDisk,
    /// A span of hashes does not begin at a block, or a frame has too many hashes.
    #[error("the sender asked for a comparison that is too large, or misaligned")]
    InvalidComparison,
    /// A compressed span or its frame is too long, or the span expands to a length other than its own.
    #[error("a span does not decompress to its size")]
    WrongDecompressedSize,
    /// A compressed span is not valid for its codec, or expands beyond its length.
    #[error("a span cannot be decompressed: {0}")]
    Decompression(String),

    /// The receiver reported differing blocks that the disk does not have.
    #[error("the peer replied with blocks outside the disk")]
    DifferenceOutsideDisk,
    /// The receiver acknowledged a frame that was never sent.
    #[error("the peer acknowledged more frames than were sent")]
    TooManyReplies,
    /// The receiver sent a reply that is not allowed at this point of the stream.
    #[error("the peer sent an unexpected reply")]
    UnexpectedReply,
}

impl From<ProtocolError> for io::Error {
    fn from(error: ProtocolError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}
