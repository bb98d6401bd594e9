//! The encoding of the server's replies in the transmission phase.

use bytes::{BufMut, Bytes};
use tidewater_device::{ChangeExtent, Error, Extent};

use crate::outbox::Frame;
use crate::protocol::{
    Command, abridged, allocation, chunk, command_flag, dirty_bitmap, error_number, length_field,
    magic,
};

/// The most extents in one reply, which bounds its size. A client that wants more asks again from
/// where the reply ended.
const EXTENTS_MAX: usize = 2048;
/// The size of the extents in one reply, with both metadata contexts.
pub(super) const EXTENTS_BYTES_MAX: usize = 2 * EXTENTS_MAX * allocation::EXTENT_BYTES;

/// The protocol extensions that are in use on a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dialect {
    /// The client understands structured replies.
    pub structured: bool,
    /// The client has selected `base:allocation`, so it may ask for block status.
    pub allocation: bool,
    /// The client has selected the export's dirty bitmap, so it may ask for block status too.
    pub dirty_bitmap: bool,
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

/// Encodes the reply to a request for block status. It has a chunk for each of the two lists that is not
/// empty.
pub(super) fn block_status(
    command: &Command,
    extents: &[Extent],
    changes: &[ChangeExtent],
) -> Frame {
    let state = |is_set: bool, flags: u32| if is_set { flags } else { 0 };
    let mut chunks = Vec::new();
    if !extents.is_empty() {
        let states = (extents.iter()).map(|it| (it.length, state(it.hole, allocation::HOLE)));
        chunks.push(status_chunk(command, allocation::ID, states));
    }
    if !changes.is_empty() {
        let states =
            (changes.iter()).map(|it| (it.length, state(it.is_changed, dirty_bitmap::DIRTY)));
        chunks.push(status_chunk(command, dirty_bitmap::ID, states));
    }
    let put_header = |mut header: &mut dyn BufMut, index: usize| {
        let is_last = index + 1 == chunks.len();
        let flags = if is_last { chunk::DONE } else { 0 };
        put_chunk(
            &mut header,
            command,
            flags,
            chunk::BLOCK_STATUS,
            chunks[index].len(),
        );
    };
    let mut body = Vec::new();
    for (index, payload) in chunks.iter().enumerate() {
        if index > 0 {
            put_header(&mut body, index);
        }
        body.put_slice(payload);
    }
    Frame::new(|header| put_header(header, 0), body.into())
}

/// Returns the payload of a chunk that gives the length and the state of each extent in one context.
fn status_chunk(
    command: &Command,
    context: u32,
    states: impl Iterator<Item = (u64, u32)>,
) -> Vec<u8> {
    let count = if command.has(command_flag::ONE_EXTENT) {
        1
    } else {
        EXTENTS_MAX
    };
    let mut payload = context.to_be_bytes().to_vec();
    let mut uncovered = command.length;
    for (length, state) in states.take(count) {
        let length = u32::try_from(length).unwrap_or(u32::MAX).min(uncovered);
        if length > 0 {
            payload.put_u32(length);
            payload.put_u32(state);
            uncovered -= length;
        }
    }
    payload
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

/// Writes the header of a structured reply that has a single chunk.
fn put_only_chunk(header: &mut impl BufMut, command: &Command, kind: u16, length: usize) {
    put_chunk(header, command, chunk::DONE, kind, length);
}

fn put_chunk(header: &mut impl BufMut, command: &Command, flags: u16, kind: u16, length: usize) {
    header.put_u32(magic::STRUCTURED_REPLY);
    header.put_u16(flags);
    header.put_u16(kind);
    header.put_u64(command.cookie);
    header.put_u32(length_field(length));
}
