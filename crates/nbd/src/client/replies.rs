//! The client's decoding of replies.
//!
//! The memory for a reply is bounded by the request or by a constant, so a server cannot make the
//! client allocate more by stating a large length. Reads are sent with the "do not fragment" flag,
//! and every structured reply must be a single chunk, as those of this crate's server are.

use std::io;

use bytes::{Buf, BufMut};
use tidewater_device::{Error, Extent, Reply, SECTOR_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::protocol::{Command, STRING_BYTES_MAX, allocation, chunk, command, magic, violation};

/// The longest block status reply that is accepted. This crate's server sends about 16 KiB at most.
const STATUS_BYTES_MAX: usize = 1 << 20;
const ERROR_BYTES_MAX: usize = size_of::<u32>() + size_of::<u16>() + STRING_BYTES_MAX;

/// The start of a reply, which says what request it belongs to and what follows.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub cookie: u64,
    form: Form,
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Simple { error_number: u32 },
    Chunk { kind: u16, length: usize },
}

pub(super) async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Header> {
    let mut header = [0; 16];
    reader.read_exact(&mut header).await?;
    let mut header = &header[..];
    let form = match header.get_u32() {
        magic::SIMPLE_REPLY => Form::Simple {
            error_number: header.get_u32(),
        },
        magic::STRUCTURED_REPLY if header.get_u16() == chunk::DONE => Form::Chunk {
            kind: header.get_u16(),
            length: reader.read_u32().await? as usize,
        },
        _ => {
            return Err(violation(
                "a reply is fragmented, or has the wrong magic number",
            ));
        }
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
    allocation_id: Option<u32>,
) -> io::Result<Result<Reply, Error>> {
    let form = header.form;
    let expects_content = matches!(command.kind, command::READ | command::BLOCK_STATUS);
    Ok(match form {
        Form::Simple { error_number: 0 }
        | Form::Chunk {
            kind: chunk::NONE,
            length: 0,
        } if !expects_content => Ok(Reply::Done),
        Form::Simple {
            error_number: number @ 1..,
        } => Err(command.error(number, "")),
        Form::Chunk {
            kind: chunk::ERROR,
            length: length @ ..=ERROR_BYTES_MAX,
        } => {
            let mut body = &read_exactly(reader, length).await?[..];
            let number = body.try_get_u32()?;
            let _message_bytes = body.try_get_u16()?;
            Err(command.error(number, &String::from_utf8_lossy(body)))
        }
        Form::Chunk {
            kind: chunk::DATA,
            length,
        } if command.kind == command::READ
            && length == size_of::<u64>() + command.length as usize =>
        {
            if reader.read_u64().await? != command.offset {
                return Err(violation("a reply holds data from the wrong offset"));
            }
            Ok(Reply::Data(
                read_exactly(reader, command.length as usize).await?.into(),
            ))
        }
        Form::Chunk {
            kind: chunk::BLOCK_STATUS,
            length: length @ ..=STATUS_BYTES_MAX,
        } if command.kind == command::BLOCK_STATUS => {
            let mut body = &read_exactly(reader, length).await?[..];
            if Some(body.try_get_u32()?) != allocation_id {
                return Err(violation(
                    "a reply describes a context that was not asked for",
                ));
            }
            Ok(Reply::Extents(decode_extents(body, command.length)?))
        }
        _ => return Err(violation(format!("{form:?} does not answer {command:?}"))),
    })
}

/// Decodes a block status reply, and cuts it off at the `uncovered` bytes that were asked about.
fn decode_extents(mut body: &[u8], mut uncovered: u32) -> io::Result<Vec<Extent>> {
    let mut extents = Vec::new();
    loop {
        let length = body.try_get_u32()?.min(uncovered);
        let state = body.try_get_u32()?;
        if length == 0 || !u64::from(length).is_multiple_of(SECTOR_BYTES) {
            return Err(violation(format!("an extent of {length} bytes")));
        }
        let hole = state & allocation::HOLE == allocation::HOLE;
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
