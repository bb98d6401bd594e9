//! Why a stream ended, and why a command to a stream was not carried out.

use std::io;
use std::time::Duration;

use crate::protocol::error::ProtocolError;

/// Why the sender's end of a stream ended.
///
/// [`Error::Fenced`] puts the sender's ownership in question. After any
/// other error the caller only has to connect again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The connection or the local disk failed, or a frame arrived damaged.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer knows of a later epoch, and refuses streams from this one.
    #[error("the peer has fenced this owner's epoch")]
    Fenced,
    /// The peer sent a reply that the protocol does not allow.
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    /// The peer ended the stream. The text is the peer's own description of its error.
    #[error("{0}")]
    PeerFailed(String),
    /// The peer left a frame unacknowledged for this long, and did not say that it was busy.
    #[error("the peer has been silent for {0:?}")]
    PeerSilent(Duration),
    /// The peer's certificate was revoked while the stream ran.
    #[error("the peer's certificate was revoked")]
    PeerRevoked,
}

/// Why a command given through a [`crate::Mirror`] was not carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// No stream was running. A command never waits for the next stream.
    #[error("no stream to the peer is running")]
    NotConnected,
    /// The stream's thread has not taken its earlier commands.
    #[error("the stream has too many commands waiting")]
    QueueFull,
    /// The stream ended, or sent the cutover message, before it had finished the command.
    #[error("the stream ended before it had finished the command")]
    StreamEnded,
    /// The volume tracks no writes, so no peer can be caught up.
    #[error("the volume is not tracking writes for any peer")]
    NotTracking,
}
