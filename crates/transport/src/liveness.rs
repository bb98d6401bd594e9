//! Finds out whether the other end of a socket is still open, without relying on a clock.
//!
//! TCP delivers a close only after the data ahead of it, and never if the other machine has died.
//! But a socket that has been closed answers new data with a reset (RFC 1122, 4.2.2.13). So the
//! acknowledgement of a byte proves that the socket was still open when that byte was sent.
//!
//! A protocol may run out of bytes that it can send early. The probe is then *stuck* until its next message. The
//! answer to a keepalive is no substitute, because an old duplicate looks the same.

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
    is_stuck: AtomicBool,
    has_been_stuck: AtomicBool,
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
        self.has_been_stuck.store(false, Ordering::Relaxed);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            check_open(socket)?;
            let acknowledged = acknowledged_bytes(socket)?;
            let is_stuck = acknowledged == written_before && written_bytes(socket)? == acknowledged;
            self.is_stuck.store(is_stuck, Ordering::Relaxed);
            self.has_been_stuck.fetch_or(is_stuck, Ordering::Relaxed);
            if acknowledged > written_before {
                return Ok(());
            }
        }
    }

    /// Whether the peer has acknowledged all that it was sent, and none of that proves the probe that is under way.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Ordering::Relaxed)
    }

    /// Whether that has been so since the last call.
    pub fn has_been_stuck(&self) -> bool {
        self.has_been_stuck.swap(false, Ordering::Relaxed)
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

/// Whether the peer has closed its sending side, or the connection has failed.
pub fn has_stopped_sending(socket: BorrowedFd<'_>) -> bool {
    let mut sockets = [PollFd::new(&socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default()))) == Ok(1)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn only_the_acknowledgement_of_a_new_byte_confirms_a_peer() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        // The peer's answers to these are the empty segments that an old duplicate could imitate.
        sockopt::set_socket_keepalive(&socket, true).unwrap();
        sockopt::set_tcp_keepidle(&socket, Duration::from_secs(1)).unwrap();
        let probe = LivenessProbe::default();
        let mut confirmed = std::pin::pin!(probe.confirm(socket.as_fd()));
        let early = tokio::time::timeout(Duration::from_secs(4), &mut confirmed).await;
        assert!(early.is_err() && probe.is_stuck());

        (&socket).write_all(&[0]).unwrap();
        confirmed.await.unwrap();
    }
}
