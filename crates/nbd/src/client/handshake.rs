//! The client's handshake, which turns a URI into a connection in its transmission phase.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::{Buf, BufMut};
use percent_encoding::percent_decode_str;
use tidewater_transport::{Connection, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use url::Url;

use super::replies::read_exactly;
use crate::error::{ProtocolError, UriError};
use crate::protocol::{
    OPTION_BYTES_MAX, allocation, export_flag, handshake_flag, info, magic, option, option_reply,
    prefixed,
};

/// The port that IANA has assigned to NBD.
const DEFAULT_PORT: u16 = 10809;
/// The time allowed for connecting and for the whole handshake. The server allows the same.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A bound on what a hostile server can send. The options in use need at most a few replies.
const REPLIES_PER_OPTION_MAX: usize = 16;

/// What the server said about the export in the handshake.
#[derive(Clone, Copy, Debug)]
pub(super) struct Export {
    pub size_bytes: u64,
    pub read_only: bool,
    /// The server's number for the `base:allocation` context, if it offers that.
    pub allocation_id: Option<u32>,
}

pub(super) async fn open(uri: &str, security: &Security) -> io::Result<(Connection, Export)> {
    let uri = Url::parse(uri).map_err(UriError::Malformed)?;
    let name: Vec<u8> = percent_decode_str(uri.path().trim_start_matches('/')).collect();
    let handshake = async {
        let mut connection = dial(&uri, security).await?;
        greet(&mut connection).await?;
        if security.is_tls() && !connection.is_unix() {
            ask(&mut connection, option::STARTTLS, &[]).await?;
            connection = security.start_tls(connection).await?;
        }
        let export = choose(&mut connection, &name).await?;
        Ok((connection, export))
    };
    tokio::time::timeout(TIMEOUT, handshake).await?
}

async fn dial(uri: &Url, security: &Security) -> io::Result<Connection> {
    match uri.scheme() {
        "nbds" if !security.is_tls() => Err(UriError::NoCertificate.into()),
        "nbd" | "nbds" => {
            let host = uri.host_str().ok_or(UriError::NoHost)?;
            let address = format!("{host}:{}", uri.port().unwrap_or(DEFAULT_PORT));
            Ok(tidewater_transport::dial(&address).await?.into())
        }
        "nbd+unix" => {
            let socket = uri.query_pairs().find(|(key, _)| key == "socket");
            let (_, path) = socket.ok_or(UriError::NoSocket)?;
            Ok(UnixStream::connect(&*path).await?.into())
        }
        scheme => {
            let scheme = scheme.to_owned();
            Err(UriError::UnknownScheme { scheme }.into())
        }
    }
}

async fn greet(connection: &mut Connection) -> io::Result<()> {
    for expected in [magic::GREETING, magic::OPTION] {
        let magic = connection.read_u64().await?;
        if magic != expected {
            return Err(ProtocolError::GreetingMagic { magic }.into());
        }
    }
    let flags = connection.read_u16().await?;
    if flags & handshake_flag::FIXED_NEWSTYLE == 0 {
        return Err(ProtocolError::NotFixedNewstyle { flags }.into());
    }
    connection
        .write_u32(handshake_flag::FIXED_NEWSTYLE.into())
        .await
}

/// Asks for structured replies and `base:allocation`, and then selects the export.
async fn choose(connection: &mut Connection, name: &[u8]) -> io::Result<Export> {
    ask(connection, option::STRUCTURED_REPLY, &[]).await?;

    let one_query = [
        prefixed(name),
        1_u32.to_be_bytes().into(),
        prefixed(allocation::NAME),
    ];
    let contexts = ask(connection, option::SET_META_CONTEXT, &one_query.concat()).await?;
    // A reply that is too short to hold a number counts as no offer of the context.
    let allocation_id = contexts
        .first()
        .and_then(|context| context.as_slice().try_get_u32().ok());

    let mut no_info_requests = prefixed(name);
    no_info_requests.put_u16(0);
    let info_replies = ask(connection, option::GO, &no_info_requests).await?;
    let export = info_replies
        .iter()
        .find_map(|reply| reply.strip_prefix(&info::EXPORT.to_be_bytes()));
    let mut export = export.ok_or(ProtocolError::ExportNotDescribed)?;
    Ok(Export {
        size_bytes: export.try_get_u64()?,
        read_only: export.try_get_u16()? & export_flag::READ_ONLY != 0,
        allocation_id,
    })
}

/// Sends an option, and returns the payloads of the replies before its acknowledgement.
async fn ask(connection: &mut Connection, option: u32, payload: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    let mut message = magic::OPTION.to_be_bytes().to_vec();
    message.put_u32(option);
    message.extend(prefixed(payload));
    connection.write_all(&message).await?;
    connection.flush().await?;

    let mut replies = Vec::new();
    while replies.len() < REPLIES_PER_OPTION_MAX {
        let (kind, payload) = read_option_reply(connection, option).await?;
        let refusal = match kind {
            option_reply::ACK => return Ok(replies),
            option_reply::UNKNOWN => ErrorKind::NotFound,
            option_reply::POLICY | option_reply::TLS_REQUIRED => ErrorKind::PermissionDenied,
            option_reply::ERROR.. => ErrorKind::Other,
            _ => {
                replies.push(payload);
                continue;
            }
        };
        return Err(io::Error::new(refusal, String::from_utf8_lossy(&payload)));
    }
    let replies = replies.len();
    Err(ProtocolError::TooManyOptionReplies { option, replies }.into())
}

/// Reads one reply to `option`, and returns its type and its payload.
async fn read_option_reply(connection: &mut Connection, option: u32) -> io::Result<(u32, Vec<u8>)> {
    let magic = connection.read_u64().await?;
    if magic != magic::OPTION_REPLY {
        return Err(ProtocolError::OptionReplyMagic { option, magic }.into());
    }
    let replied = connection.read_u32().await?;
    if replied != option {
        return Err(ProtocolError::ReplyToOtherOption { option, replied }.into());
    }
    let kind = connection.read_u32().await?;
    let length = connection.read_u32().await? as usize;
    if length > OPTION_BYTES_MAX {
        return Err(ProtocolError::OptionReplyTooLong { option, length }.into());
    }
    Ok((kind, read_exactly(connection, length).await?))
}
