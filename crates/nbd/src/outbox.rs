//! A queue of messages to be written to a socket. It writes many messages in one system call, and
//! never copies their payloads.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

/// The longest header. A request's header and a structured read reply's both have this length.
const HEADER_BYTES_MAX: usize = 28;
/// The most headers and bodies in one vectored write. That is room for two of the server's batches
/// of 16 replies.
const SLICES_PER_WRITE: usize = 64;

/// One message: a header, and a body that may be empty.
#[derive(Debug)]
pub(crate) struct Frame {
    header: [u8; HEADER_BYTES_MAX],
    unsent_header: std::ops::Range<usize>,
    /// The part of the body that has not been sent.
    body: Bytes,
    /// The body's original length.
    body_bytes: usize,
}

impl Frame {
    /// Builds a frame. `write_header` may write at most [`HEADER_BYTES_MAX`] bytes.
    pub(crate) fn new(write_header: impl FnOnce(&mut &mut [u8]), body: Bytes) -> Self {
        let mut header = [0; HEADER_BYTES_MAX];
        let mut unused = &mut header[..];
        write_header(&mut unused);
        let unsent_header = 0..HEADER_BYTES_MAX - unused.len();
        Self {
            header,
            unsent_header,
            body_bytes: body.len(),
            body,
        }
    }

    /// Leaves out the first `bytes` of the header, because they have been sent already.
    pub(crate) fn without_first(mut self, bytes: usize) -> Self {
        self.unsent_header.start += bytes;
        self
    }

    fn unsent(&self) -> [&[u8]; 2] {
        [&self.header[self.unsent_header.clone()], &self.body]
    }
}

/// The frames that have not been completely written, in order. The caller bounds their number.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    frames: VecDeque<Frame>,
    held_bytes: usize,
}

impl Outbox {
    pub(crate) fn push(&mut self, frame: Frame) {
        self.held_bytes += frame.body_bytes;
        self.frames.push_back(frame);
    }

    pub(crate) fn len(&self) -> usize {
        self.frames.len()
    }

    /// Returns the memory that the bodies use. A body counts in full until its last byte is sent.
    pub(crate) fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Writes as much as the stream accepts. Is ready once everything is written and flushed.
    pub(crate) fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        while !self.frames.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let parts = self
                .frames
                .iter()
                .flat_map(Frame::unsent)
                .filter(|part| !part.is_empty());
            let mut count = 0;
            for (slice, part) in slices.iter_mut().zip(parts) {
                *slice = IoSlice::new(part);
                count += 1;
            }
            match ready!(Pin::new(&mut *stream).poll_write_vectored(context, &slices[..count]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent_bytes => self.advance(sent_bytes),
            }
        }
        Pin::new(stream).poll_flush(context)
    }

    /// Removes the bytes that a write has sent from the front of the queue.
    fn advance(&mut self, mut sent_bytes: usize) {
        while let Some(frame) = self.frames.front_mut() {
            let of_header = sent_bytes.min(frame.unsent_header.len());
            let of_body = (sent_bytes - of_header).min(frame.body.len());
            frame.unsent_header.start += of_header;
            frame.body.advance(of_body);
            sent_bytes -= of_header + of_body;
            if !frame.unsent_header.is_empty() || !frame.body.is_empty() {
                return;
            }
            self.held_bytes -= frame.body_bytes;
            self.frames.pop_front();
        }
    }
}
