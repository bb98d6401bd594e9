//! A TCP or Unix socket that can move from one runtime to another.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::{TcpStream, UnixStream};

use crate::shared::SharedSocket;

/// A connected socket without TLS.
#[derive(Debug)]
pub(crate) enum Socket {
    Tcp(TcpStream),
    Unix(UnixStream),
    Shared(Box<SharedSocket>),
}

impl Socket {
    /// Wraps a TCP stream, and turns on `TCP_NODELAY` and keepalive.
    ///
    /// Keepalive only frees the resources of a peer that has vanished, which takes two minutes. It
    /// is slow on purpose, because a guest sees a dropped connection as a failed disk.
    pub(crate) fn tcp(stream: TcpStream) -> Self {
        let tune = || -> io::Result<()> {
            stream.set_nodelay(true)?;
            sockopt::set_socket_keepalive(&stream, true)?;
            sockopt::set_tcp_keepidle(&stream, Duration::from_secs(60))?;
            sockopt::set_tcp_keepintvl(&stream, Duration::from_secs(10))?;
            Ok(sockopt::set_tcp_keepcnt(&stream, 6)?)
        };
        if let Err(error) = tune() {
            tracing::debug!(%error, "cannot tune a socket");
        }
        Self::Tcp(stream)
    }

    /// Moves the socket from the runtime that it was registered with to the calling thread's.
    pub(crate) fn reregister(&mut self) -> io::Result<()> {
        let duplicate = self.as_fd().try_clone_to_owned()?;
        *self = match self {
            Self::Tcp(_) => Self::Tcp(TcpStream::from_std(duplicate.into())?),
            Self::Unix(_) => Self::Unix(UnixStream::from_std(duplicate.into())?),
            Self::Shared(_) => Self::Shared(SharedSocket::new(duplicate)?.into()),
        };
        Ok(())
    }

    /// Turns a TCP socket into a [`SharedSocket`].
    pub(crate) fn share(&mut self) -> io::Result<()> {
        if let Self::Tcp(stream) = self {
            *self = Self::Shared(SharedSocket::new(stream.as_fd().try_clone_to_owned()?)?.into());
        }
        Ok(())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(stream) => stream.as_fd(),
            Self::Unix(stream) => stream.as_fd(),
            Self::Shared(socket) => socket.as_fd(),
        }
    }
}

/// Implements `AsyncRead` and `AsyncWrite` for a type that holds one of several streams.
macro_rules! forward_io {
    ($type:ty, |$this:ident| $held:expr, $($variant:path),+) => {
        const _: () = {
            use std::io::{IoSlice, Result};
            use std::pin::Pin;
            use std::task::{Context, Poll};

            use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

            impl AsyncRead for $type {
                fn poll_read(
                    self: Pin<&mut Self>,
                    context: &mut Context<'_>,
                    buffer: &mut ReadBuf<'_>,
                ) -> Poll<Result<()>> {
                    let $this = self.get_mut();
                    match $held { $($variant(io) => Pin::new(io).poll_read(context, buffer)),+ }
                }
            }

            impl AsyncWrite for $type {
                fn poll_write(
                    self: Pin<&mut Self>,
                    context: &mut Context<'_>,
                    bytes: &[u8],
                ) -> Poll<Result<usize>> {
                    let $this = self.get_mut();
                    match $held { $($variant(io) => Pin::new(io).poll_write(context, bytes)),+ }
                }

                fn poll_write_vectored(
                    self: Pin<&mut Self>,
                    context: &mut Context<'_>,
                    slices: &[IoSlice<'_>],
                ) -> Poll<Result<usize>> {
                    let $this = self.get_mut();
                    match $held {
                        $($variant(io) => Pin::new(io).poll_write_vectored(context, slices)),+
                    }
                }

                fn is_write_vectored(&self) -> bool {
                    true
                }

                fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
                    let $this = self.get_mut();
                    match $held { $($variant(io) => Pin::new(io).poll_flush(context)),+ }
                }

                fn poll_shutdown(
                    self: Pin<&mut Self>,
                    context: &mut Context<'_>,
                ) -> Poll<Result<()>> {
                    let $this = self.get_mut();
                    match $held { $($variant(io) => Pin::new(io).poll_shutdown(context)),+ }
                }
            }
        };
    };
}
pub(crate) use forward_io;

forward_io!(
    Socket,
    |socket| socket,
    Socket::Tcp,
    Socket::Unix,
    Socket::Shared
);
