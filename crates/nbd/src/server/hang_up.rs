//! Notices that a client has gone while the server is not reading from it.
//!
//! A server normally learns of a hang-up by reading to the end of the stream. When a connection has
//! as many requests in progress as it may, or its client has said goodbye, the server stops reading.
//! If it missed the hang-up then, the dead client's waiting writes would land later, over those of
//! the guest that replaced it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll, ready};

use tidewater_transport::Connection;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, Interest};

/// A stream that the server can serve a client over.
pub trait ClientStream: AsyncRead + AsyncWrite + Unpin {
    /// Returns the socket under the stream. If there is none, a hang-up is noticed only by reading.
    fn socket(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

impl ClientStream for Connection {
    fn socket(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

impl ClientStream for DuplexStream {}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> ClientStream for tokio::io::Join<R, W> {}

/// Watches a socket for its peer's hang-up, without consuming any data.
///
/// Each watch needs another descriptor, so it starts only when it is first polled.
#[derive(Default)]
pub(super) struct HangUpWatch {
    reading: Option<AsyncFd<OwnedFd>>,
    writing: Option<AsyncFd<OwnedFd>>,
}

impl HangUpWatch {
    /// Ready once the client has reset `stream`, or has closed at least its sending side.
    pub(super) fn poll_close(
        &mut self,
        context: &mut Context<'_>,
        stream: &impl ClientStream,
    ) -> Poll<io::Result<()>> {
        poll_closed(&mut self.reading, Interest::READABLE, context, stream)
    }

    /// Ready once nothing more can be sent to the client.
    pub(super) fn poll_reset(
        &mut self,
        context: &mut Context<'_>,
        stream: &impl ClientStream,
    ) -> Poll<io::Result<()>> {
        poll_closed(&mut self.writing, Interest::WRITABLE, context, stream)
    }
}

/// Ready once the `direction` of `stream` is closed.
fn poll_closed(
    watch: &mut Option<AsyncFd<OwnedFd>>,
    direction: Interest,
    context: &mut Context<'_>,
    stream: &impl ClientStream,
) -> Poll<io::Result<()>> {
    let watched = match (watch, stream.socket()) {
        (Some(watched), _) => watched,
        (None, None) => return Poll::Pending,
        (unwatched, Some(socket)) => {
            let duplicate = socket.try_clone_to_owned()?;
            // SAFETY: the watch owns the duplicate, and never replaces it.
            let watched = unsafe { AsyncFd::register_with_interest(duplicate, direction) };
            unwatched.insert(watched?)
        }
    };
    loop {
        let mut event = ready!(if direction.is_readable() {
            watched.poll_read_ready(context)
        } else {
            watched.poll_write_ready(context)
        })?;
        if event.ready().is_read_closed() || event.ready().is_write_closed() {
            return Poll::Ready(Ok(()));
        }
        event.clear_ready();
    }
}
