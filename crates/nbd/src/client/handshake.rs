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
    OPTION_BYTES_MAX, allocation, dirty_bitmap, export_flag, handshake_flag, info, magic, option,
    option_reply, prefixed,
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
    /// The context that block status is asked in, if the server offers that.
    pub context: Option<Context>,
}

/// A metadata context.
#[derive(Clone, Copy, Debug)]
pub(super) struct Context {
    /// The server's number for it.
    pub id: u32,
    /// Otherwise it is `base:allocation`.
    pub is_dirty_bitmap: bool,
}

pub(super) async fn open(
    uri: &str,
    dirty_bitmap: Option<&str>,
    security: &Security,
) -> io::Result<(Connection, Export)> {
    let uri = Url::parse(uri).map_err(UriError::Malformed)?;
    let name: Vec<u8> = percent_decode_str(uri.path().trim_start_matches('/')).collect();
    let handshake = async {
        let mut connection = dial(&uri, security).await?;
        greet(&mut connection).await?;
        if security.is_tls() && !connection.is_unix() {
            ask(&mut connection, option::STARTTLS, &[]).await?;
            connection = security.start_tls(connection).await?;
        }
        let export = choose(&mut connection, &name, dirty_bitmap).await?;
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

/// Asks for structured replies and for the dirty bitmap of that name or else `base:allocation`, and then selects the export.
async fn choose(
    connection: &mut Connection,
    name: &[u8],
    bitmap: Option<&str>,
) -> io::Result<Export> {
    ask(connection, option::STRUCTURED_REPLY, &[]).await?;

    let one_query = [
        prefixed(name),
        1_u32.to_be_bytes().into(),
        bitmap.map_or_else(
            || prefixed(allocation::NAME),
            |it| prefixed(format!("{}{it}", dirty_bitmap::PREFIX).as_bytes()),
        ),
    ];
    let contexts = ask(connection, option::SET_META_CONTEXT, &one_query.concat()).await?;
    // A reply that is too short to hold a number counts as no offer of the context.
    let context = contexts
        .first()
        .and_then(|context| context.as_slice().try_get_u32().ok())
        .map(|id| Context {
            id,
            is_dirty_bitmap: bitmap.is_some(),
        });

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
        context,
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
