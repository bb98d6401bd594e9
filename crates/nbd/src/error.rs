//! The errors for a peer that breaks the NBD protocol, and for a URI that cannot be opened.
//!
//! The functions that find these errors also do I/O, so they return them inside an [`io::Error`].

use std::io;

use crate::protocol::{Command, ReplyForm};

/// The peer broke the protocol. Nothing that follows on the connection can be trusted, so the
/// connection must be closed. This converts to an [`io::Error`] of the kind `InvalidData`.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("unknown client flags {flags:#x}")]
    UnknownClientFlags { flags: u32 },
    #[error("an option has the wrong magic number, {magic:#x}")]
    OptionMagic { magic: u64 },
    #[error("option {option} states a length of {length} bytes, which is too long")]
    OptionTooLong { option: u32, length: usize },
    #[error("a request has the wrong magic number, {magic:#x}")]
    RequestMagic { magic: u32 },

    #[error("that is not an NBD server: check the port (its greeting has {magic:#x})")]
    GreetingMagic { magic: u64 },
    #[error("the server does not offer the fixed newstyle handshake: its flags are {flags:#x}")]
    NotFixedNewstyle { flags: u16 },
    #[error("the reply to option {option} has the wrong magic number, {magic:#x}")]
    OptionReplyMagic { option: u32, magic: u64 },
    #[error("the server replied to option {replied}, but option {option} was sent")]
    ReplyToOtherOption { option: u32, replied: u32 },
    #[error("the reply to option {option} states a length of {length} bytes, which is too long")]
    OptionReplyTooLong { option: u32, length: usize },
    #[error("the server sent {replies} replies to option {option} without acknowledging it")]
    TooManyOptionReplies { option: u32, replies: usize },
    #[error("the server did not describe the export")]
    ExportNotDescribed,

    #[error("a reply has the wrong magic number, {magic:#x}")]
    ReplyMagic { magic: u32 },
    #[error("a reply is fragmented, or has unknown flags: {flags:#x}")]
    ReplyFlags { flags: u16 },
    #[error("a reply has the cookie {cookie}, which no request in flight has")]
    UnknownCookie { cookie: u64 },
    #[error("{form:?} is not a valid reply to {command:?}")]
    MismatchedReply { form: ReplyForm, command: Command },
    #[error("a reply holds data from offset {received}, but offset {requested} was requested")]
    WrongOffset { requested: u64, received: u64 },
    #[error("a reply describes context {context}, which was not requested")]
    UnrequestedContext { context: u32 },
    #[error("a reply has an extent of {length} bytes, which is not a positive number of sectors")]
    ExtentLength { length: u32 },
}

impl From<ProtocolError> for io::Error {
    fn from(error: ProtocolError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// Why the client cannot open a URI. This converts to an [`io::Error`] of the kind `InvalidInput`.
#[derive(Debug, thiserror::Error)]
pub(crate) enum UriError {
    #[error(transparent)]
    Malformed(#[from] url::ParseError),
    #[error("nbds:// needs a certificate: give --tls DIR")]
    NoCertificate,
    #[error("it names no host")]
    NoHost,
    #[error("it lacks ?socket=PATH")]
    NoSocket,
    #[error("use nbd://, nbds:// or nbd+unix://, not {scheme}://")]
    UnknownScheme { scheme: String },
}

impl From<UriError> for io::Error {
    fn from(error: UriError) -> Self {
        Self::new(io::ErrorKind::InvalidInput, error)
    }
}
