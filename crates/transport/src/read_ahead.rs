//! Reads a busy TLS connection's socket in large pieces.
//!
//! rustls asks its socket for about 4 KiB at a time, which at 25 Gb/s is 700,000 system calls a
//! second. Copying the data once more costs far less than those.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::socket::Socket;

/// The buffer stays in the processor's second-level cache. The value is a judgement.
const BUFFER_BYTES: usize = 128 << 10;
/// The buffer is freed after this many reads in a row for which it was not needed.
const SMALL_READS_MAX: u32 = 64;

/// A socket that has a read buffer only while data arrives in bulk, so that a host's many quiet
/// connections take no memory for one. A read waits only when the buffer is empty.
#[derive(Debug)]
pub(crate) struct ReadAhead {
    pub socket: Socket,
    buffer: Box<[u8]>,
    /// The part of `buffer` that has yet to be passed on.
    unread: std::ops::Range<usize>,
    small_reads: u32,
}

impl ReadAhead {
    pub(crate) fn new(socket: Socket) -> Self {
        Self {
            socket,
            buffer: Box::default(),
            unread: 0..0,
            small_reads: 0,
        }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        wanted: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let socket = Pin::new(&mut this.socket);
        if this.buffer.is_empty() {
            ready!(socket.poll_read(context, wanted))?;
            if wanted.remaining() == 0 {
                this.buffer = vec![0; BUFFER_BYTES].into();
            }
            return Poll::Ready(Ok(()));
        }
        if this.unread.is_empty() {
            let mut buffer = ReadBuf::new(&mut this.buffer);
            ready!(socket.poll_read(context, &mut buffer))?;
            this.unread = 0..buffer.filled().len();
            let is_small = this.unread.len() < wanted.remaining();
            this.small_reads = if is_small { this.small_reads + 1 } else { 0 };
        }
        let length = this.unread.len().min(wanted.remaining());
        wanted.put_slice(&this.buffer[this.unread.start..][..length]);
        this.unread.start += length;
        if this.small_reads >= SMALL_READS_MAX {
            this.buffer = Box::default();
            this.small_reads = 0;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn no_byte_is_lost_when_the_buffer_comes_and_goes() {
        let (mut writer, reader) = UnixStream::pair().unwrap();
        let mut reader = ReadAhead::new(Socket::Unix(reader));
        let bulk: Vec<u8> = (0..=250).cycle().take(50_000).collect();
        for _ in 0..2 {
            for sent in [&bulk[..]].into_iter().chain(bulk.chunks(7).take(100)) {
                writer.write_all(sent).await.unwrap();
                let mut received: Vec<u8> = Vec::new();
                while received.len() < sent.len() {
                    let mut piece = [0; 4096];
                    let length = reader.read(&mut piece).await.unwrap();
                    received.extend(&piece[..length]);
                }
                assert_eq!(received, sent);
                assert!(sent.len() < 4096 || !reader.buffer.is_empty());
            }
            assert!(reader.buffer.is_empty());
        }
        drop(writer);
        assert_eq!(reader.read(&mut [0; 8]).await.unwrap(), 0);
    }
}
