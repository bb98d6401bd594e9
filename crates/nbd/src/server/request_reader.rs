//! Reads requests from a client's stream, no faster than the connection has memory for them.
//!
//! A *command* is what the client sends. Normally it becomes one request to the device. If the
//! memory for it cannot be borrowed (see `budget.rs`), it is run as a series of smaller *pieces*.
//! Commands without a payload wait for their memory in a queue, so that a flush can pass them.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tidewater_device::{BlockDevice, Buffer, Error, PAYLOAD_BYTES_MAX, Request};
use tokio::io::{AsyncBufRead, ReadBuf};

use super::budget::{ALLOWANCE_BYTES, Budget};
use super::reply::{Dialect, EXTENTS_BYTES_MAX};
use crate::error::ProtocolError;
use crate::protocol::{Command, REQUESTS_IN_FLIGHT_MAX, command, command_flag, magic};

/// The part of a command that the device runs as one request. It is the whole command unless memory
/// is short.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub command: Command,
    /// The number of the command's bytes that the earlier pieces covered.
    pub start: u32,
    pub length: u32,
}

/// What the reader found next on the stream.
pub(super) enum Arrival {
    /// A request that the caller must start.
    Request(Piece, Request),
    /// A command that the caller must reply to with this error.
    Refused(Command, Error),
    /// The client sent `DISCONNECT`, or closed the stream between requests.
    End,
    /// Nothing more can be read until a request finishes or a reply is sent. No wake-up has been
    /// registered, so the caller must poll again when that happens.
    NoRoom,
}

/// The requests that have been read and whose replies have not been sent, and their memory.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub requests: usize,
    pub bytes: usize,
}

/// The state machine that parses a connection's commands.
///
/// The caller calls [`Self::poll_next`] for each request, and reports each result to
/// [`Self::succeeded`] or [`Self::failed`].
pub(super) struct RequestReader<'a, Device> {
    device: &'a Device,
    dialect: Dialect,
    budget: Budget,
    header: [u8; Command::BYTES],
    /// How many bytes have arrived of the header or the payload that is awaited.
    arrived_bytes: usize,
    awaiting: Awaiting,
    /// The commands that wait for memory, oldest first. Nothing is read beyond a write or a goodbye.
    queue: VecDeque<Piece>,
}

/// What the reader is waiting for.
enum Awaiting {
    /// The next command's header.
    Header,
    /// Memory for this piece.
    Room(Piece),
    /// The rest of this piece's write data.
    Payload(Piece, Buffer),
    /// The device's result for a piece of a divided command. Such a piece runs alone, because the
    /// pieces of a read's reply must follow each other on the wire.
    Device,
    /// The rest of a refused write's payload, which is thrown away.
    Discard {
        command: Command,
        bytes: usize,
        error: Error,
    },
}

impl Piece {
    pub(super) fn is_last(&self) -> bool {
        self.start + self.length == self.command.length
    }

    /// Returns the memory that is set aside for the piece's payload or its reply.
    pub(super) fn buffer_bytes(&self) -> usize {
        match self.command.kind {
            command::READ | command::WRITE => self.length as usize,
            command::BLOCK_STATUS => EXTENTS_BYTES_MAX,
            _ => 0,
        }
    }

    fn is_whole(&self) -> bool {
        self.length == self.command.length
    }

    /// Returns the largest piece from `start` onward that fits in a connection's own allowance.
    fn small(command: Command, start: u32) -> Self {
        Self {
            command,
            start,
            length: (command.length - start).min(ALLOWANCE_BYTES),
        }
    }

    /// Builds the device's request. A write without `data` becomes a request to zero the same
    /// range, which lets [`RequestReader::check`] validate it before its payload has been read.
    fn request(&self, data: Option<Bytes>) -> Request {
        let offset = self.command.offset + u64::from(self.start);
        let fua = self.command.has(command_flag::FUA);
        match (self.command.kind, data) {
            (_, Some(data)) => Request::Write { offset, data, fua },
            (command::READ, None) => Request::Read {
                offset,
                length: self.length,
            },
            (command::FLUSH, None) => Request::Flush,
            (command::BLOCK_STATUS, None) => Request::Extents {
                offset,
                length: self.length.into(),
            },
            (_, None) => Request::Zero {
                offset,
                length: self.length.into(),
                fua,
            },
        }
    }
}

impl<'a, Device: BlockDevice> RequestReader<'a, Device> {
    pub(super) fn new(device: &'a Device, dialect: Dialect) -> Self {
        Self {
            device,
            dialect,
            budget: Budget::default(),
            header: [0; Command::BYTES],
            arrived_bytes: 0,
            awaiting: Awaiting::Header,
            queue: VecDeque::new(),
        }
    }

    /// Whether all that has been read has been delivered.
    pub(super) fn is_between_commands(&self) -> bool {
        matches!(self.awaiting, Awaiting::Header)
            && self.arrived_bytes == 0
            && self.queue.is_empty()
    }

    /// Reads until there is something to report. Returns `Pending` only if the stream did.
    pub(super) fn poll_next(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncBufRead + Unpin),
        load: Load,
    ) -> Poll<io::Result<Arrival>> {
        loop {
            match &mut self.awaiting {
                Awaiting::Device => return Poll::Ready(Ok(Arrival::NoRoom)),
                Awaiting::Header => {
                    if let Some(&next) = self.queue.front() {
                        if next.command.kind == command::DISCONNECT {
                            return Poll::Ready(Ok(Arrival::End));
                        } else if load.requests == 0
                            || self.budget.try_grow_to(load.bytes + next.buffer_bytes())
                        {
                            self.queue.pop_front();
                            self.awaiting = Awaiting::Room(next);
                            continue;
                        }
                    }
                    let last = self.queue.back().map(|it| it.command.kind);
                    if load.requests + self.queue.len() >= REQUESTS_IN_FLIGHT_MAX
                        || matches!(last, Some(command::WRITE | command::DISCONNECT))
                    {
                        return Poll::Ready(Ok(Arrival::NoRoom));
                    }
                    let Some(command) = ready!(self.poll_command(context, stream))? else {
                        return Poll::Ready(Ok(Arrival::End));
                    };
                    let whole = Piece {
                        command,
                        start: 0,
                        length: command.length,
                    };
                    match (command.kind, self.check(&whole)) {
                        (command::FLUSH, Ok(())) => {
                            return Poll::Ready(Ok(self.deliver(whole, None)));
                        }
                        (command::DISCONNECT, _) | (_, Ok(())) => self.queue.push_back(whole),
                        (_, Err(error)) => self.awaiting = refuse(command, command.length, error),
                    }
                }
                &mut Awaiting::Room(piece) => {
                    if !self.budget.try_grow_to(load.bytes + piece.buffer_bytes()) {
                        if load.requests > 0 {
                            return Poll::Ready(Ok(Arrival::NoRoom));
                        }
                        self.awaiting = Awaiting::Room(Piece::small(piece.command, piece.start));
                    } else if piece.command.kind == command::WRITE {
                        let payload = Buffer::new(piece.buffer_bytes());
                        self.awaiting = Awaiting::Payload(piece, payload);
                    } else {
                        return Poll::Ready(Ok(self.deliver(piece, None)));
                    }
                }
                &mut Awaiting::Payload(piece, ref mut payload) => {
                    ready!(poll_fill(context, stream, payload, &mut self.arrived_bytes))?;
                    let data = std::mem::replace(payload, Buffer::new(0)).freeze();
                    return Poll::Ready(Ok(self.deliver(piece, Some(data))));
                }
                Awaiting::Discard {
                    command,
                    bytes: 0,
                    error,
                } => {
                    let refused = Arrival::Refused(*command, error.clone());
                    self.awaiting = Awaiting::Header;
                    return Poll::Ready(Ok(refused));
                }
                Awaiting::Discard { bytes, .. } => {
                    let buffered = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?.len();
                    if buffered == 0 {
                        return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                    }
                    Pin::new(&mut *stream).consume(buffered.min(*bytes));
                    *bytes = bytes.saturating_sub(buffered);
                }
            }
        }
    }

    /// Records that the device has finished a piece, so that what follows it can be read.
    pub(super) fn succeeded(&mut self, piece: &Piece) {
        if !piece.is_last() {
            self.awaiting = Awaiting::Room(Piece::small(piece.command, piece.start + piece.length));
        } else if !piece.is_whole() {
            self.awaiting = Awaiting::Header;
        }
    }

    /// Records that the device has failed a piece. Returns the error if it can be sent now.
    /// Otherwise the error comes back as [`Arrival::Refused`], once the rest of the command has
    /// been read and discarded.
    pub(super) fn failed(&mut self, piece: &Piece, error: Error) -> Option<Error> {
        if piece.is_whole() {
            return Some(error);
        }
        let unread = piece.command.length - piece.start - piece.length;
        self.awaiting = refuse(piece.command, unread, error);
        None
    }

    /// Whether a piece of a divided command is running, so that no other request can be.
    pub(super) fn is_running_piece(&self) -> bool {
        matches!(self.awaiting, Awaiting::Device)
    }

    /// Returns to the pool the memory that neither `load` nor a partly read payload needs.
    pub(super) fn release_unused_buffers(&mut self, load: Load) {
        let arriving = match &self.awaiting {
            Awaiting::Payload(piece, _) => piece.buffer_bytes(),
            _ => 0,
        };
        self.budget.shrink_to(load.bytes + arriving);
    }

    fn poll_command(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncBufRead + Unpin),
    ) -> Poll<io::Result<Option<Command>>> {
        match ready!(poll_fill(
            context,
            stream,
            &mut self.header,
            &mut self.arrived_bytes
        )) {
            Err(error)
                if error.kind() == io::ErrorKind::UnexpectedEof && self.arrived_bytes == 0 =>
            {
                self.device.hang_up();
                return Poll::Ready(Ok(None));
            }
            filled => filled?,
        }
        let command = decode_command(&self.header)?;
        if command.kind == command::DISCONNECT {
            self.device.note_goodbye();
        }
        Poll::Ready(Ok(Some(command)))
    }

    /// Validates a command's type, flags and range, before any memory is allocated for it.
    fn check(&self, whole: &Piece) -> Result<(), Error> {
        let command = &whole.command;
        let other_flags = match command.kind {
            command::READ => command_flag::DO_NOT_FRAGMENT,
            command::WRITE if command.length <= PAYLOAD_BYTES_MAX => 0,
            command::FLUSH | command::TRIM => 0,
            command::WRITE_ZEROES => command_flag::NO_HOLE,
            command::BLOCK_STATUS if self.dialect.allocation || self.dialect.dirty_bitmap => {
                command_flag::ONE_EXTENT
            }
            _ => return Err(command.invalid()),
        };
        if command.has(!(command_flag::FUA | other_flags)) {
            return Err(command.invalid());
        }
        let end = command.offset.saturating_add(command.length.into());
        let writes_past_end = matches!(command.kind, command::WRITE | command::WRITE_ZEROES)
            && end > self.device.size_bytes();
        match whole.request(None).check(self.device) {
            Err(Error::Invalid { .. }) if writes_past_end => Err(Error::NoSpace),
            result => result,
        }
    }

    fn deliver(&mut self, piece: Piece, data: Option<Bytes>) -> Arrival {
        self.awaiting = if piece.is_whole() {
            Awaiting::Header
        } else {
            Awaiting::Device
        };
        Arrival::Request(piece, piece.request(data))
    }
}

/// Returns the state that skips the `unread` bytes of a write's payload, then reports `error`.
fn refuse(command: Command, unread: u32, error: Error) -> Awaiting {
    let bytes = if command.kind == command::WRITE {
        unread as usize
    } else {
        0
    };
    Awaiting::Discard {
        command,
        bytes,
        error,
    }
}

/// Reads until `buffer` is full. `arrived_bytes` keeps the progress between calls, and is zero again
/// after a success.
fn poll_fill(
    context: &mut Context<'_>,
    stream: &mut (impl AsyncBufRead + Unpin),
    buffer: &mut [u8],
    arrived_bytes: &mut usize,
) -> Poll<io::Result<()>> {
    while *arrived_bytes < buffer.len() {
        let mut rest = ReadBuf::new(&mut buffer[*arrived_bytes..]);
        ready!(Pin::new(&mut *stream).poll_read(context, &mut rest))?;
        if rest.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        *arrived_bytes += rest.filled().len();
    }
    *arrived_bytes = 0;
    Poll::Ready(Ok(()))
}

/// Parses a request's header, as [`Command::encode`] writes it.
fn decode_command(mut header: &[u8]) -> io::Result<Command> {
    let magic = header.try_get_u32()?;
    if magic != magic::REQUEST {
        return Err(ProtocolError::RequestMagic { magic }.into());
    }
    Ok(Command {
        flags: header.try_get_u16()?,
        kind: header.try_get_u16()?,
        cookie: header.try_get_u64()?,
        offset: header.try_get_u64()?,
        length: header.try_get_u32()?,
    })
}
