//! Waking a reader once for a large message, and not for each packet of it.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection::Connection;
use crate::tcp;

/// TLS may have taken this much of what is wanted from the socket already: a record, and to spare.
const BUFFERED_BYTES_MAX: usize = 32 << 10;
/// More would leave the processor's cache before it is read.
const LOW_WATER_BYTES_MAX: usize = 512 << 10;

/// A connection whose reader promises that any buffer of more than 32 KiB is one that the peer is
/// going to fill, as with a message of known length. It sleeps until most of that has come.
#[derive(Debug)]
pub struct LowWaterReader {
    connection: Connection,
    /// The socket's low-water mark.
    low_water_bytes: usize,
}

impl LowWaterReader {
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
