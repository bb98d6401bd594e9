//! The client's handshake, which turns a URI into a connection in its transmission phase.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::{Buf, BufMut};
use percent_encoding::percent_decode_str;
use tidewater_transport::{Connection, Security};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use url::Url;

use super::replies::read_exactly;
use crate::protocol::{
    OPTION_BYTES_MAX, allocation, export_flag, handshake_flag, info, magic, option, option_reply,
    prefixed, violation,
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
    let uri = Url::parse(uri).map_err(|error| bad_uri(&error.to_string()))?;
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
        "nbds" if !security.is_tls() => Err(bad_uri("nbds:// needs a certificate: give --tls DIR")),
        "nbd" | "nbds" => {
            let host = uri.host_str().ok_or_else(|| bad_uri("it names no host"))?;
            let address = format!("{host}:{}", uri.port().unwrap_or(DEFAULT_PORT));
            Ok(TcpStream::connect(address).await?.into())
        }
        "nbd+unix" => {
            let socket = uri.query_pairs().find(|(key, _)| key == "socket");
            let (_, path) = socket.ok_or_else(|| bad_uri("it lacks ?socket=PATH"))?;
            Ok(UnixStream::connect(&*path).await?.into())
        }
        _ => Err(bad_uri("use nbd://, nbds:// or nbd+unix://")),
    }
}

async fn greet(connection: &mut Connection) -> io::Result<()> {
    let is_fixed_newstyle = connection.read_u64().await? == magic::GREETING
        && connection.read_u64().await? == magic::OPTION
        && connection.read_u16().await? & handshake_flag::FIXED_NEWSTYLE != 0;
    if !is_fixed_newstyle {
        return Err(violation("that is not an NBD server: check the port"));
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
    let allocation_id = contexts
        .first()
        .and_then(|context| context.as_slice().try_get_u32().ok());

    let mut no_info_requests = prefixed(name);
    no_info_requests.put_u16(0);
    let info_replies = ask(connection, option::GO, &no_info_requests).await?;
    let export = info_replies
        .iter()
        .find_map(|reply| reply.strip_prefix(&info::EXPORT.to_be_bytes()));
    let mut export = export.ok_or_else(|| violation("the server did not describe the export"))?;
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
        let answers_option = connection.read_u64().await? == magic::OPTION_REPLY
            && connection.read_u32().await? == option;
        let kind = connection.read_u32().await?;
        let length = connection.read_u32().await? as usize;
        if !answers_option || length > OPTION_BYTES_MAX {
            break;
        }
        let payload = read_exactly(connection, length).await?;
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
    Err(violation(format!(
        "the server's answer to option {option} makes no sense"
    )))
}

fn bad_uri(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}
