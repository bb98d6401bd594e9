//! Reading with a low-water mark (`SO_RCVLOWAT`), so that the reader of a large message is woken
//! once, instead of once for each packet.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection::Connection;
use crate::tcp;

/// The most bytes of a message that TLS may already have taken from the socket: one record of 16
/// KiB, and a margin. The mark leaves these out, or it would wait for bytes that never come.
const BUFFERED_BYTES_MAX: usize = 32 << 10;
/// The highest mark. It is a judgement that more data would leave the processor's cache before it
/// was read.
const LOW_WATER_BYTES_MAX: usize = 512 << 10;

/// A connection on which a large read sleeps until most of its data has arrived.
///
/// The caller must pass a buffer of more than 32 KiB only if the peer is certain to fill it, as
/// with a message of known length. Otherwise the read could wait for ever. Writes are unaffected.
#[derive(Debug)]
pub struct LowWaterReader {
    connection: Connection,
    /// The socket's current low-water mark, which is remembered to save system calls.
    low_water_bytes: usize,
}

impl LowWaterReader {
    /// Wraps a connection whose low-water mark is still the default of one byte.
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            low_water_bytes: 1,
        }
    }
}

impl AsyncRead for LowWaterReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.connection).poll_read(context, buffer);
        let coming = buffer.remaining().saturating_sub(BUFFERED_BYTES_MAX);
        let low_water_bytes = coming.clamp(1, LOW_WATER_BYTES_MAX);
        if read.is_pending() && low_water_bytes != self.low_water_bytes {
            tcp::wake_reader_at(self.connection.as_fd(), low_water_bytes)?;
            self.low_water_bytes = low_water_bytes;
        }
        read
    }
}

impl AsyncWrite for LowWaterReader {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
