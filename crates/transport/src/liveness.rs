//! Finds out whether the other end of a socket is still open, without relying on a clock.
//!
//! TCP delivers a close only after the data ahead of it, and never if the other machine has died.
//! But a socket that has been closed answers new data with a reset (RFC 1122, 4.2.2.13). So the
//! acknowledgement of a byte proves that the socket was still open when that byte was sent.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, sockopt};

use crate::tcp::{acknowledged_bytes, written_bytes};

/// No event announces an acknowledgement, so it is polled for. This is the timer's resolution.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Joins a future that asks whether a socket's peer is alive with the loop that writes to that
/// socket. The loop must call [`LivenessProbe::send_if_wanted`] after it has polled the future.
#[derive(Debug, Default)]
pub struct LivenessProbe {
    wants_bytes: AtomicBool,
}

impl LivenessProbe {
    /// Returns once the peer has proved that it was alive after this call began, and fails if it
    /// has gone.
    pub async fn confirm(&self, socket: BorrowedFd<'_>) -> io::Result<()> {
        // A Unix socket shows its peer's close at once.
        if sockopt::socket_domain(socket)? == AddressFamily::UNIX {
            return check_open(socket);
        }
        let written_before = written_bytes(socket)?;
        self.wants_bytes.store(true, Ordering::Relaxed);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            check_open(socket)?;
            if acknowledged_bytes(socket)? > written_before {
                return Ok(());
            }
        }
    }

    /// Calls `send` if a probe has begun. It must see to it that the peer is sent more bytes.
    pub fn send_if_wanted(&self, send: impl FnOnce()) {
        if self.wants_bytes.swap(false, Ordering::Relaxed) {
            send();
        }
    }
}

/// Fails if the peer has reset the connection, or has closed both directions of a Unix socket.
pub fn check_open(socket: BorrowedFd<'_>) -> io::Result<()> {
    let mut sockets = [PollFd::new(&socket, PollFlags::empty())];
    match rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))? {
        0 => Ok(()),
        _ => Err(io::ErrorKind::ConnectionReset.into()),
    }
}
