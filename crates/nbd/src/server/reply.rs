//! The encoding of the server's replies in the transmission phase.

use bytes::{BufMut, Bytes};
use tidewater_device::{Error, Extent};

use crate::outbox::Frame;
use crate::protocol::{
    Command, abridged, allocation, chunk, command_flag, error_number, length_field, magic,
};

/// The most extents in one reply, which bounds its size. A client that wants more asks again from
/// where the reply ended.
const EXTENTS_MAX: usize = 2048;
pub(super) const EXTENTS_BYTES_MAX: usize = EXTENTS_MAX * allocation::EXTENT_BYTES;

/// The protocol extensions that are in use on a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dialect {
    /// The client understands structured replies.
    pub structured: bool,
    /// The client has selected `base:allocation`, so it may ask for block status.
    pub allocation: bool,
    /// The client is another agent, which understands more error numbers than NBD defines.
    pub is_for_agent: bool,
}

impl Dialect {
    /// Returns the bytes with which every reply on the connection begins.
    pub(super) fn magic(self) -> [u8; 4] {
        if self.structured {
            magic::STRUCTURED_REPLY.to_be_bytes()
        } else {
            magic::SIMPLE_REPLY.to_be_bytes()
        }
    }
}

pub(super) fn done(command: &Command, dialect: Dialect) -> Frame {
    if !dialect.structured {
        return simple(command, 0, Bytes::new());
    }
    let header = |header: &mut &mut [u8]| put_only_chunk(header, command, chunk::NONE, 0);
    Frame::new(header, Bytes::new())
}

/// Encodes the reply to a read. The header announces the whole length that `command` asked for. If
/// `data` is only the first piece, the rest must follow at once through [`more_data`].
pub(super) fn data(command: &Command, dialect: Dialect, data: Bytes) -> Frame {
    if !dialect.structured {
        return simple(command, 0, data);
    }
    let length = size_of::<u64>() + command.length as usize;
    let header = |header: &mut &mut [u8]| {
        put_only_chunk(header, command, chunk::DATA, length);
        header.put_u64(command.offset);
    };
    Frame::new(header, data)
}

/// Encodes a later piece of a read's reply, which has no header of its own.
pub(super) fn more_data(data: Bytes) -> Frame {
    Frame::new(|_| {}, data)
}

pub(super) fn extents(command: &Command, extents: &[Extent]) -> Frame {
    let count = if command.has(command_flag::ONE_EXTENT) {
        1
    } else {
        EXTENTS_MAX
    };
    let mut body = Vec::with_capacity(extents.len().min(count) * allocation::EXTENT_BYTES);
    let mut uncovered = command.length;
    for extent in extents.iter().take(count) {
        let length = u32::try_from(extent.length)
            .unwrap_or(u32::MAX)
            .min(uncovered);
        if length > 0 {
            body.put_u32(length);
            body.put_u32(if extent.hole { allocation::HOLE } else { 0 });
            uncovered -= length;
        }
    }
    let length = size_of::<u32>() + body.len();
    let header = |header: &mut &mut [u8]| {
        put_only_chunk(header, command, chunk::BLOCK_STATUS, length);
        header.put_u32(allocation::ID);
    };
    Frame::new(header, body.into())
}

pub(super) fn error(command: &Command, dialect: Dialect, error: &Error) -> Frame {
    if !dialect.structured {
        return simple(
            command,
            error_number(error, dialect.is_for_agent),
            Bytes::new(),
        );
    }
    let message = Bytes::copy_from_slice(abridged(&error.to_string()));
    let message_bytes = message.len();
    let length = size_of::<u32>() + size_of::<u16>() + message_bytes;
    let header = |header: &mut &mut [u8]| {
        put_only_chunk(header, command, chunk::ERROR, length);
        header.put_u32(error_number(error, dialect.is_for_agent));
        header.put_uint(message_bytes as u64, size_of::<u16>());
    };
    Frame::new(header, message)
}

fn simple(command: &Command, error_number: u32, body: Bytes) -> Frame {
    let header = |header: &mut &mut [u8]| {
        header.put_u32(magic::SIMPLE_REPLY);
        header.put_u32(error_number);
        header.put_u64(command.cookie);
    };
    Frame::new(header, body)
}

/// Writes the header of a structured reply. This server always replies with a single chunk.
fn put_only_chunk(header: &mut impl BufMut, command: &Command, kind: u16, length: usize) {
    header.put_u32(magic::STRUCTURED_REPLY);
    header.put_u16(chunk::DONE);
    header.put_u16(kind);
    header.put_u64(command.cookie);
    header.put_u32(length_field(length));
}
