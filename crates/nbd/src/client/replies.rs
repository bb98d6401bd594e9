//! The client's decoding of replies.
//!
//! The memory for a reply is bounded by the request or by a constant, so a server cannot make the
//! client allocate more by stating a large length. Reads are sent with the "do not fragment" flag,
//! and every structured reply must be a single chunk, as those of this crate's server are.

use std::io;

use bytes::{Buf, BufMut};
use tidewater_device::{Error, Extent, Reply, SECTOR_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::handshake::Context;
use crate::error::ProtocolError;
use crate::protocol::{
    Command, ReplyForm, STRING_BYTES_MAX, allocation, chunk, command, dirty_bitmap, magic,
};

/// The longest block status reply that is accepted. This crate's server sends about 16 KiB at most.
const STATUS_BYTES_MAX: usize = 1 << 20;
const ERROR_BYTES_MAX: usize = size_of::<u32>() + size_of::<u16>() + STRING_BYTES_MAX;

/// The start of a reply, which says what request it belongs to and what follows.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub cookie: u64,
    form: ReplyForm,
}

pub(super) async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Header> {
    let mut header = [0; 16];
    reader.read_exact(&mut header).await?;
    let mut header = &header[..];
    let form = match header.get_u32() {
        magic::SIMPLE_REPLY => ReplyForm::Simple {
            error_number: header.get_u32(),
        },
        magic::STRUCTURED_REPLY => {
            let flags = header.get_u16();
            if flags != chunk::DONE {
                return Err(ProtocolError::ReplyFlags { flags }.into());
            }
            ReplyForm::Chunk {
                kind: header.get_u16(),
                length: reader.read_u32().await? as usize,
            }
        }
        magic => return Err(ProtocolError::ReplyMagic { magic }.into()),
    };
    Ok(Header {
        cookie: header.get_u64(),
        form,
    })
}

/// Reads the rest of the reply to `command`. The outer error means that the connection must be
/// closed. The inner one is an error that the server reported for this request.
pub(super) async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    header: Header,
    command: &Command,
    context: Option<Context>,
) -> io::Result<Result<Reply, Error>> {
    let form = header.form;
    let expects_content = matches!(command.kind, command::READ | command::BLOCK_STATUS);
    Ok(match form {
        ReplyForm::Simple { error_number: 0 }
        | ReplyForm::Chunk {
            kind: chunk::NONE,
            length: 0,
        } if !expects_content => Ok(Reply::Done),
        ReplyForm::Simple {
            error_number: number @ 1..,
        } => Err(command.error(number, "")),
        ReplyForm::Chunk {
            kind: chunk::ERROR,
            length: length @ ..=ERROR_BYTES_MAX,
        } => {
            let mut body = &read_exactly(reader, length).await?[..];
            let number = body.try_get_u32()?;
            let _message_bytes = body.try_get_u16()?;
            Err(command.error(number, &String::from_utf8_lossy(body)))
        }
        ReplyForm::Chunk {
            kind: chunk::DATA,
            length,
        } if command.kind == command::READ
            && length == size_of::<u64>() + command.length as usize =>
        {
            let received = reader.read_u64().await?;
            if received != command.offset {
                let requested = command.offset;
                return Err(ProtocolError::WrongOffset {
                    requested,
                    received,
                }
                .into());
            }
            Ok(Reply::Data(
                read_exactly(reader, command.length as usize).await?.into(),
            ))
        }
        ReplyForm::Chunk {
            kind: chunk::BLOCK_STATUS,
            length: length @ ..=STATUS_BYTES_MAX,
        } if command.kind == command::BLOCK_STATUS => {
            let mut body = &read_exactly(reader, length).await?[..];
            let id = body.try_get_u32()?;
            let context = (context.filter(|it| it.id == id))
                .ok_or(ProtocolError::UnrequestedContext { context: id })?;
            Ok(Reply::Extents(decode_extents(
                body,
                command.length,
                context,
            )?))
        }
        _ => {
            let command = *command;
            return Err(ProtocolError::MismatchedReply { form, command }.into());
        }
    })
}

/// Decodes a block status reply, and cuts it off at the `uncovered` bytes that were asked about.
fn decode_extents(
    mut body: &[u8],
    mut uncovered: u32,
    context: Context,
) -> io::Result<Vec<Extent>> {
    let mut extents = Vec::new();
    loop {
        let length = body.try_get_u32()?.min(uncovered);
        let state = body.try_get_u32()?;
        if length == 0 || !u64::from(length).is_multiple_of(SECTOR_BYTES) {
            return Err(ProtocolError::ExtentLength { length }.into());
        }
        let hole = match context.is_dirty_bitmap {
            true => state & dirty_bitmap::DIRTY == 0,
            false => state & allocation::HOLE == allocation::HOLE,
        };
        extents.push(Extent {
            length: length.into(),
            hole,
        });
        uncovered -= length;
        if body.is_empty() || uncovered == 0 {
            return Ok(extents);
        }
    }
}

/// Reads exactly `length` bytes into a new allocation, without zeroing it first.
pub(super) async fn read_exactly(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length).limit(length);
    while bytes.has_remaining_mut() {
        if reader.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into_inner())
}
