//! A TCP socket that several threads read in turns, and that wakes only the one which has read it last.
//!
//! An ordinary socket belongs to one runtime. Its thread is woken by every packet, and no other may read before that.

use std::io::{self, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::thread::{self, ThreadId};

use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

#[derive(Debug)]
pub(crate) struct SharedSocket {
    /// It is watched for room to write, by the runtime that has made it.
    stream: AsyncFd<TcpStream>,
    /// A duplicate that the last reader's runtime watches.
    reader: Option<(ThreadId, AsyncFd<OwnedFd>)>,
}

fn watch<T: AsRawFd + From<OwnedFd>>(
    socket: OwnedFd,
    interest: Interest,
) -> io::Result<AsyncFd<T>> {
    // SAFETY: the `AsyncFd` owns the descriptor, and this module never replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(socket.into(), interest) }?)
}

impl SharedSocket {
    pub(crate) fn new(socket: OwnedFd) -> io::Result<Self> {
        Ok(Self {
            stream: watch(socket, Interest::WRITABLE)?,
            reader: None,
        })
    }

    fn watch_from_here(&mut self) -> io::Result<&AsyncFd<OwnedFd>> {
        let here = THIS_THREAD.with(|thread| *thread);
        let reader = match self.reader.take().filter(|(thread, _)| *thread == here) {
            Some((_, reader)) => reader,
            None => watch(self.as_fd().try_clone_to_owned()?, Interest::READABLE)?,
        };
        Ok(&self.reader.insert((here, reader)).1)
    }
}

impl AsFd for SharedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.get_ref().as_fd()
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            // A thread that polls must not have to wait for its runtime to notice the data.
            match self.stream.get_ref().read(buffer.initialize_unfilled()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(|bytes| buffer.advance(bytes))),
            }
            ready!(self.watch_from_here()?.poll_read_ready(context))?.clear_ready();
        }
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            match self.stream.get_ref().write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
            ready!(self.stream.poll_write_ready(context))?.clear_ready();
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.get_ref().shutdown(Shutdown::Write))
    }
}
