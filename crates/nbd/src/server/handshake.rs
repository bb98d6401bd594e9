//! The server's side of the handshake, in the form that the specification calls fixed newstyle.
//!
//! The stream is never read ahead. Plaintext that follows `STARTTLS` therefore reaches the TLS
//! layer, which rejects it, and cannot be mistaken for options that were sent under TLS.

use std::io;

use bytes::{Buf, BufMut, TryGetError};
use tidewater_device::{BlockDevice, PAYLOAD_BYTES_MAX, SECTOR_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::exports::{Catalogue, Exports, Opened, Peer, Refusal};
use super::reply::Dialect;
use crate::error::ProtocolError;
use crate::protocol::{
    OPTION_BYTES_MAX, STRING_BYTES_MAX, abridged, allocation, dirty_bitmap, export_flag,
    handshake_flag, info, magic, option, option_reply, prefixed,
};

const PREFERRED_BLOCK_BYTES: u32 = 4096;
/// The zeroes that follow the reply to `EXPORT_NAME`, unless the client has declined them.
const PADDING_BYTES: usize = 124;

/// Whether a connection may, must or already does use TLS.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tls {
    /// TLS is not offered, because the socket is a Unix socket or the server is insecure.
    Refused,
    /// The client must send `STARTTLS` before any option other than `ABORT`.
    Required,
    Established,
}

/// How a round of haggling ended.
pub(super) enum Outcome<Device> {
    /// The caller must start TLS and haggle again. Options from before TLS are forgotten.
    StartTls,
    Agreed(Agreement<Device>),
    Aborted,
}

/// The result of a successful handshake.
pub(super) struct Agreement<Device> {
    pub export: Opened<Device>,
    pub dialect: Dialect,
}

#[derive(Clone, Copy)]
pub(super) struct ClientFlags {
    wants_padding: bool,
}

/// Sends the server's greeting, and reads the client's flags.
pub(super) async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<ClientFlags> {
    let mut greeting = Vec::new();
    greeting.put_u64(magic::GREETING);
    greeting.put_u64(magic::OPTION);
    greeting.put_u16(handshake_flag::ALL);
    stream.write_all(&greeting).await?;
    stream.flush().await?;
    let flags = stream.read_u32().await?;
    if flags & !u32::from(handshake_flag::ALL) != 0 {
        return Err(ProtocolError::UnknownClientFlags { flags }.into());
    }
    Ok(ClientFlags {
        wants_padding: flags & u32::from(handshake_flag::NO_ZEROES) == 0,
    })
}

/// Answers options until one of them ends the handshake.
pub(super) async fn haggle<E: Exports>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    client_flags: ClientFlags,
    tls: Tls,
    peer: &Peer,
    catalogue: &Catalogue<E>,
) -> io::Result<Outcome<E::Device>> {
    let mut haggling = Haggling {
        client_flags,
        tls,
        peer,
        catalogue,
        structured: false,
        selected: None,
    };
    loop {
        let (option, payload) = read_option(stream).await?;
        let mut replies = OptionReplies {
            option,
            bytes: Vec::new(),
        };
        let outcome = match haggling.handle_option(&payload, &mut replies).await {
            Ok(outcome) => outcome,
            // The protocol has no error reply to this option, so the connection is closed.
            Err(Denial(_, why)) if option == option::EXPORT_NAME => {
                return Err(io::Error::other(why));
            }
            Err(Denial(kind, why)) => {
                replies.reply(kind, abridged(&why));
                None
            }
        };
        stream.write_all(&replies.bytes).await?;
        stream.flush().await?;
        if let Some(outcome) = outcome {
            return Ok(outcome);
        }
    }
}

async fn read_option(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u32, Vec<u8>)> {
    let magic = stream.read_u64().await?;
    if magic != magic::OPTION {
        return Err(ProtocolError::OptionMagic { magic }.into());
    }
    let option = stream.read_u32().await?;
    let length = stream.read_u32().await? as usize;
    if length > OPTION_BYTES_MAX {
        return Err(ProtocolError::OptionTooLong { option, length }.into());
    }
    let mut payload = vec![0; length];
    stream.read_exact(&mut payload).await?;
    Ok((option, payload))
}

/// The state of option negotiation on one connection.
struct Haggling<'a, E> {
    client_flags: ClientFlags,
    tls: Tls,
    peer: &'a Peer,
    catalogue: &'a Catalogue<E>,
    /// Whether the client has asked for structured replies.
    structured: bool,
    /// The export for which the client has selected metadata contexts, and their ids.
    selected: Option<(String, Vec<u32>)>,
}

/// All the replies to one option.
struct OptionReplies {
    option: u32,
    bytes: Vec<u8>,
}

/// An error reply to an option: its type from `option_reply`, and its message.
struct Denial(u32, String);

impl<E: Exports> Haggling<'_, E> {
    /// Handles one option and appends its replies. Returns an outcome if the option ends haggling.
    async fn handle_option(
        &mut self,
        payload: &[u8],
        replies: &mut OptionReplies,
    ) -> Result<Option<Outcome<E::Device>>, Denial> {
        let outcome = match replies.option {
            option::ABORT => Some(Outcome::Aborted),
            option::STARTTLS => Some(self.start_tls(payload)?),
            _ if self.tls == Tls::Required => {
                let why = "TLS is required: use nbds:// with a guest's certificate";
                return Err(Denial(option_reply::TLS_REQUIRED, why.into()));
            }
            option::EXPORT_NAME => {
                let agreement = self.open(payload, false).await?;
                replies.bytes = size_and_flags(&agreement);
                if self.client_flags.wants_padding {
                    replies.bytes.put_bytes(0, PADDING_BYTES);
                }
                return Ok(Some(Outcome::Agreed(agreement)));
            }
            option::INFO | option::GO => {
                let agreement = self.describe(payload, replies).await?;
                (replies.option == option::GO).then_some(Outcome::Agreed(agreement))
            }
            option::LIST => {
                expect_end(payload)?;
                for name in self.catalogue.list(self.peer) {
                    replies.reply(option_reply::SERVER, &prefixed(name.as_bytes()));
                }
                None
            }
            option::STRUCTURED_REPLY => {
                expect_end(payload)?;
                self.structured = true;
                None
            }
            option::LIST_META_CONTEXT | option::SET_META_CONTEXT => {
                self.match_contexts(payload, replies)?;
                None
            }
            other => {
                return Err(Denial(
                    option_reply::UNSUPPORTED,
                    format!("unknown option {other}"),
                ));
            }
        };
        replies.reply(option_reply::ACK, &[]);
        Ok(outcome)
    }

    fn start_tls(&self, payload: &[u8]) -> Result<Outcome<E::Device>, Denial> {
        expect_end(payload)?;
        match self.tls {
            Tls::Required => Ok(Outcome::StartTls),
            Tls::Established => Err(invalid("TLS has already started")),
            Tls::Refused => Err(Denial(
                option_reply::POLICY,
                "this socket has no TLS: use nbd://".into(),
            )),
        }
    }

    /// Whether the client may open the export again by itself after losing its connection, without telling its user.
    /// NBD has no way to ask. So this is assumed, unless the handshake is that of a client which is known not to.
    fn may_reconnect(&self, asks_for_info: bool) -> bool {
        match (self.selected.is_some(), asks_for_info) {
            // libnbd, and so fio. It reports a lost connection to its caller.
            (false, true) => false,
            // This crate's client, which does so too.
            (true, false) => false,
            // QEMU, which has `reconnect-delay`, and nbdkit, which has a filter that retries.
            (true, true) => true,
            // The kernel's `nbd-client`, which has `-persist`.
            (false, false) => true,
        }
    }

    async fn open(&self, name: &[u8], asks_for_info: bool) -> Result<Agreement<E::Device>, Denial> {
        let name = export_name(name)?;
        let export = self
            .catalogue
            .open(name, self.peer)
            .await
            .inspect_err(|refusal| {
                tracing::debug!(export = ?name, peer = ?self.peer, %refusal, "refused an export");
            })?;
        if self.may_reconnect(asks_for_info) {
            self.catalogue.expect_reconnects(&export.device);
        }
        let is_selected = |id| {
            (self.selected.as_ref())
                .is_some_and(|(export, ids)| export == name && ids.contains(&id))
        };
        Ok(Agreement {
            export,
            dialect: Dialect {
                structured: self.structured,
                allocation: is_selected(allocation::ID),
                dirty_bitmap: is_selected(dirty_bitmap::ID),
                is_for_agent: false,
            },
        })
    }

    /// Handles `INFO` and `GO`. It always reports the size, the flags and the block sizes,
    /// whichever items the client requested.
    async fn describe(
        &self,
        mut payload: &[u8],
        replies: &mut OptionReplies,
    ) -> Result<Agreement<E::Device>, Denial> {
        let name = take_string(&mut payload)?;
        let info_requests = usize::from(payload.try_get_u16()?);
        if payload.len() != info_requests * size_of::<u16>() {
            return Err(malformed());
        }
        let agreement = self.open(name, info_requests > 0).await?;
        let export = [&info::EXPORT.to_be_bytes()[..], &size_and_flags(&agreement)].concat();
        replies.reply(option_reply::INFO, &export);

        let mut block_sizes = info::BLOCK_SIZE.to_be_bytes().to_vec();
        block_sizes.put_uint(SECTOR_BYTES, size_of::<u32>());
        block_sizes.put_u32(PREFERRED_BLOCK_BYTES);
        block_sizes.put_u32(PAYLOAD_BYTES_MAX);
        replies.reply(option_reply::INFO, &block_sizes);
        Ok(agreement)
    }

    /// Handles the options that list and select metadata contexts.
    fn match_contexts(
        &mut self,
        mut payload: &[u8],
        replies: &mut OptionReplies,
    ) -> Result<(), Denial> {
        let selecting = replies.option == option::SET_META_CONTEXT;
        if selecting {
            self.selected = None;
            if !self.structured {
                return Err(invalid("ask for structured replies first"));
            }
        }
        let name = export_name(take_string(&mut payload)?)?;
        let queries = (0..payload.try_get_u32()?).map(|_| take_string(&mut payload));
        let queries = queries.collect::<Result<Vec<_>, _>>()?;
        expect_end(payload)?;

        let mut contexts = vec![(allocation::ID, allocation::NAME.to_vec())];
        if let Some(bitmap) = self.catalogue.dirty_bitmap(name, self.peer) {
            let context = format!("{}{bitmap}", dirty_bitmap::PREFIX);
            contexts.push((dirty_bitmap::ID, context.into_bytes()));
        }
        // In a list, a query that ends with a colon stands for every context that starts with it.
        let matches = |query: &[u8], context: &[u8]| {
            query == context || (!selecting && query.ends_with(b":") && context.starts_with(query))
        };
        if selecting || !queries.is_empty() {
            contexts.retain(|(_, context)| queries.iter().any(|query| matches(query, context)));
        }
        for (id, context) in &contexts {
            let id = if selecting { *id } else { 0 };
            let reply = [&id.to_be_bytes()[..], context].concat();
            replies.reply(option_reply::META_CONTEXT, &reply);
        }
        if selecting {
            let ids = contexts.into_iter().map(|(id, _)| id).collect();
            self.selected = Some((name.to_owned(), ids));
        }
        Ok(())
    }
}

/// Encodes the export's size and its transmission flags.
fn size_and_flags(agreement: &Agreement<impl BlockDevice>) -> Vec<u8> {
    use export_flag::*;
    let device = &agreement.export.device;
    // A read-only device may be a frozen view that was opened for this connection. It does not offer
    // `MULTI_CONN`, because a client that read over several connections would mix points in time.
    let access = if device.is_read_only() {
        READ_ONLY
    } else {
        FUA | TRIM | WRITE_ZEROES | MULTI_CONN
    };
    let whole_reads = if agreement.dialect.structured {
        DO_NOT_FRAGMENT
    } else {
        0
    };
    let mut bytes = device.size_bytes().to_be_bytes().to_vec();
    bytes.put_u16(HAS_FLAGS | FLUSH | access | whole_reads);
    bytes
}

impl OptionReplies {
    fn reply(&mut self, kind: u32, payload: &[u8]) {
        self.bytes.put_u64(magic::OPTION_REPLY);
        self.bytes.put_u32(self.option);
        self.bytes.put_u32(kind);
        self.bytes.extend(prefixed(payload));
    }
}

impl From<Refusal> for Denial {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Forbidden(why) => Self(option_reply::POLICY, why),
            Refusal::NotFound(why) | Refusal::Unavailable(why) => Self(option_reply::UNKNOWN, why),
        }
    }
}

/// An option's payload that ends in the middle of a field is malformed.
impl From<TryGetError> for Denial {
    fn from(_: TryGetError) -> Self {
        malformed()
    }
}

/// Removes a length-prefixed string from the front of `payload`.
fn take_string<'a>(payload: &mut &'a [u8]) -> Result<&'a [u8], Denial> {
    let length = payload.try_get_u32()?;
    payload.split_off(..length as usize).ok_or_else(malformed)
}

fn export_name(bytes: &[u8]) -> Result<&str, Denial> {
    let name = str::from_utf8(bytes).ok();
    name.filter(|name| name.len() <= STRING_BYTES_MAX && !name.contains(char::is_control))
        .ok_or_else(|| invalid("an export's name is printable UTF-8, of 4096 bytes at most"))
}

fn expect_end(payload: &[u8]) -> Result<(), Denial> {
    if payload.is_empty() {
        Ok(())
    } else {
        Err(malformed())
    }
}

fn malformed() -> Denial {
    invalid("the option's length does not match its contents")
}

fn invalid(why: &str) -> Denial {
    Denial(option_reply::INVALID, why.to_owned())
}
