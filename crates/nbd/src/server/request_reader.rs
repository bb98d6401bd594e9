//! Turns a client's bytes into requests, no faster than there is room for them.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{BufMut, Bytes};
use tidewater_device::{BlockDevice, Error, PAYLOAD_BYTES_MAX, Request};
use tokio::io::{AsyncBufRead, AsyncReadExt};

use super::budget::{ALLOWANCE_BYTES, Budget};
use super::reply::{Dialect, EXTENTS_BYTES_MAX};
use crate::protocol::{Command, REQUESTS_IN_FLIGHT_MAX, command, command_flag};

/// What the device is asked to do in one go: a whole command, unless memory is short.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub command: Command,
    /// How much of the command the earlier pieces covered.
    pub start: u32,
    pub length: u32,
}

pub(super) enum Arrival {
    Request(Piece, Request),
    Refused(Command, Error),
    /// The client said goodbye, or hung up between requests.
    End,
    /// Nothing more is read until the load falls, which the caller sees for itself.
    NoRoom,
}

/// The requests that have been taken in, and whose replies have not yet left.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub requests: usize,
    pub bytes: usize,
}

pub(super) struct RequestReader<'a, Device> {
    device: &'a Device,
    dialect: Dialect,
    budget: Budget,
    header: Vec<u8>,
    awaiting: Awaiting,
}

enum Awaiting {
    Header,
    Room(Piece),
    Payload(Piece, Vec<u8>),
    /// The end of a piece. Pieces run alone, since a read's must follow each other on the wire.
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

    /// The memory set aside for its payload or its reply.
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

    /// As much of the command from `start` on as a connection's own allowance holds.
    fn small(command: Command, start: u32) -> Self {
        Self {
            command,
            start,
            length: (command.length - start).min(ALLOWANCE_BYTES),
        }
    }

    /// A write without `data` stands for its range.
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
        let header = Vec::with_capacity(Command::BYTES);
        Self {
            device,
            dialect,
            budget: Budget::default(),
            header,
            awaiting: Awaiting::Header,
        }
    }

    /// Pending only while the stream is.
    pub(super) fn poll_next(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncBufRead + Unpin),
        load: Load,
    ) -> Poll<io::Result<Arrival>> {
        loop {
            match &mut self.awaiting {
                Awaiting::Device => return Poll::Ready(Ok(Arrival::NoRoom)),
                Awaiting::Header if load.requests >= REQUESTS_IN_FLIGHT_MAX => {
                    return Poll::Ready(Ok(Arrival::NoRoom));
                }
                Awaiting::Header => {
                    let Some(command) = ready!(self.poll_command(context, stream))? else {
                        return Poll::Ready(Ok(Arrival::End));
                    };
                    let whole = Piece {
                        command,
                        start: 0,
                        length: command.length,
                    };
                    self.awaiting = match self.check(&whole) {
                        Ok(()) => Awaiting::Room(whole),
                        Err(error) => refuse(command, command.length, error),
                    };
                }
                &mut Awaiting::Room(piece) => {
                    if !self.budget.try_grow_to(load.bytes + piece.buffer_bytes()) {
                        if load.requests > 0 {
                            return Poll::Ready(Ok(Arrival::NoRoom));
                        }
                        self.awaiting = Awaiting::Room(Piece::small(piece.command, piece.start));
                    } else if piece.command.kind == command::WRITE {
                        let payload = Vec::with_capacity(piece.buffer_bytes());
                        self.awaiting = Awaiting::Payload(piece, payload);
                    } else {
                        return Poll::Ready(Ok(self.deliver(piece, None)));
                    }
                }
                &mut Awaiting::Payload(piece, ref mut payload) => {
                    ready!(poll_fill(context, stream, payload, piece.buffer_bytes()))?;
                    let data = std::mem::take(payload).into();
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

    /// Call when the device has done a piece, so that what follows it can be taken in.
    pub(super) fn succeeded(&mut self, piece: &Piece) {
        if !piece.is_last() {
            self.awaiting = Awaiting::Room(Piece::small(piece.command, piece.start + piece.length));
        } else if !piece.is_whole() {
            self.awaiting = Awaiting::Header;
        }
    }

    /// Call when the device has failed a piece. Returns the error if it can be sent now. Otherwise
    /// it arrives as a refusal, once the client has sent all of the command.
    pub(super) fn failed(&mut self, piece: &Piece, error: Error) -> Option<Error> {
        if piece.is_whole() {
            return Some(error);
        }
        let unread = piece.command.length - piece.start - piece.length;
        self.awaiting = refuse(piece.command, unread, error);
        None
    }

    /// Gives back to the pool what `load`, and a payload on its way in, no longer need.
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
        match ready!(poll_fill(context, stream, &mut self.header, Command::BYTES)) {
            Err(error)
                if error.kind() == io::ErrorKind::UnexpectedEof && self.header.is_empty() =>
            {
                self.device.hang_up();
                return Poll::Ready(Ok(None));
            }
            filled => filled?,
        }
        let command = Command::decode(&self.header)?;
        self.header.clear();
        Poll::Ready(Ok((command.kind != command::DISCONNECT).then_some(command)))
    }

    /// Judges a command before any memory is spent on it.
    fn check(&self, whole: &Piece) -> Result<(), Error> {
        let command = &whole.command;
        let other_flags = match command.kind {
            command::READ => command_flag::DO_NOT_FRAGMENT,
            command::WRITE if command.length <= PAYLOAD_BYTES_MAX => 0,
            command::FLUSH | command::TRIM => 0,
            command::WRITE_ZEROES => command_flag::NO_HOLE,
            command::BLOCK_STATUS if self.dialect.allocation => command_flag::ONE_EXTENT,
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

/// Reads until `buffer` holds `length` bytes, straight into its unused capacity.
fn poll_fill(
    context: &mut Context<'_>,
    stream: &mut (impl AsyncBufRead + Unpin),
    buffer: &mut Vec<u8>,
    length: usize,
) -> Poll<io::Result<()>> {
    while let missing @ 1.. = length - buffer.len() {
        if ready!(pin!(stream.read_buf(&mut (&mut *buffer).limit(missing))).poll(context))? == 0 {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
    }
    Poll::Ready(Ok(()))
}
