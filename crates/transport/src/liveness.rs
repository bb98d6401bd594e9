//! Finds out whether the other end of a socket is still open, without relying on a clock.
//!
//! TCP delivers a close only after the data ahead of it, and never if the other machine has died.
//! But a socket that has been closed answers new data with a reset (RFC 1122, 4.2.2.13). So the
//! acknowledgement of a byte proves that the socket was still open when that byte was sent.
//!
//! A protocol may run out of bytes that it can send early. The answer to a TCP keepalive then serves, which is slower.

use std::io;
use std::mem::replace;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, sockopt};

use crate::tcp::{acknowledged_bytes, empty_segments, transferred_bytes, written_bytes};

/// No event announces an acknowledgement, so it is polled for. This is the timer's resolution.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a probe waits for bytes to be sent before it turns to keepalives. It is the shortest time between two of those.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(1);

/// Joins a future that asks whether a socket's peer is alive with the loop that writes to that
/// socket. The loop must call [`LivenessProbe::send_if_wanted`] after it has polled the future.
#[derive(Debug, Default)]
pub struct LivenessProbe {
    wants_bytes: AtomicBool,
    is_stuck: AtomicBool,
    is_put_off: AtomicBool,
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
        let began = Instant::now();
        let mut keepalives = None::<Keepalives<'_>>;
        let mut transferred = transferred_bytes(socket)?;
        self.is_put_off.store(false, Ordering::Relaxed);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            check_open(socket)?;
            let acknowledged = acknowledged_bytes(socket)?;
            let has_nothing_to_send = began.elapsed() >= KEEPALIVE_AFTER
                && acknowledged == written_before
                && written_bytes(socket)? == acknowledged;
            // Counted first, because the segment that closes the peer's side is empty too.
            let segments = empty_segments(socket)?;
            let is_stuck = has_nothing_to_send && may_hide_close(socket)?;
            self.is_stuck.store(is_stuck, Ordering::Relaxed);
            let transferred_before = replace(&mut transferred, transferred_bytes(socket)?);
            if has_nothing_to_send && transferred > transferred_before {
                self.is_put_off.store(true, Ordering::Relaxed);
            }
            match &keepalives {
                _ if acknowledged > written_before => return Ok(()),
                _ if !has_nothing_to_send || is_stuck => keepalives = None,
                Some(sent) if segments != sent.segments_before => return check_open(socket),
                Some(_) => {}
                None => keepalives = Some(Keepalives::send(socket)?),
            }
        }
    }

    /// Whether the probe that is under way has no bytes to send, and cannot rely on a keepalive either.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Ordering::Relaxed)
    }

    /// Whether the peer has sent data since the last call, while the probe had only keepalives left. The kernel
    /// sends none of those until the peer pauses, so such a peer has not ignored anything.
    pub fn was_put_off(&self) -> bool {
        self.is_put_off.swap(false, Ordering::Relaxed)
    }

    /// Calls `send` if a probe has begun. It must see to it that the peer is sent more bytes.
    pub fn send_if_wanted(&self, send: impl FnOnce()) {
        if self.wants_bytes.swap(false, Ordering::Relaxed) {
            send();
        }
    }
}

/// Has a socket send a keepalive every second, until this is dropped.
struct Keepalives<'a> {
    socket: BorrowedFd<'a>,
    segments_before: u32,
    usual_idle_time: Duration,
}

impl<'a> Keepalives<'a> {
    fn send(socket: BorrowedFd<'a>) -> io::Result<Self> {
        let keepalives = Self {
            socket,
            segments_before: empty_segments(socket)?,
            usual_idle_time: sockopt::tcp_keepidle(socket)?,
        };
        sockopt::set_socket_keepalive(socket, true)?;
        sockopt::set_tcp_keepidle(socket, KEEPALIVE_AFTER)?;
        Ok(keepalives)
    }
}

impl Drop for Keepalives<'_> {
    fn drop(&mut self) {
        let _closed = sockopt::set_tcp_keepidle(self.socket, self.usual_idle_time);
    }
}

/// Whether the peer has closed its side, or its close may be waiting behind data that has not been read. The kernel
/// of a process that has died goes on answering keepalives in both cases.
fn may_hide_close(socket: BorrowedFd<'_>) -> io::Result<bool> {
    let mut sockets = [PollFd::new(&socket, PollFlags::RDHUP)];
    let closed = rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))?;
    Ok(closed > 0 || rustix::io::ioctl_fionread(socket)? > 0)
}

/// Fails if the peer has reset the connection, or has closed both directions of a Unix socket.
pub fn check_open(socket: BorrowedFd<'_>) -> io::Result<()> {
    let mut sockets = [PollFd::new(&socket, PollFlags::empty())];
    match rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))? {
        0 => Ok(()),
        _ => Err(io::ErrorKind::ConnectionReset.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn with_no_bytes_to_send_only_a_live_peer_is_confirmed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        let usual = sockopt::tcp_keepidle(&socket).unwrap();
        let probe = LivenessProbe::default();
        let confirmed = tokio::time::timeout(30 * KEEPALIVE_AFTER, probe.confirm(socket.as_fd()));
        confirmed.await.unwrap().unwrap();
        assert_eq!(sockopt::tcp_keepidle(&socket).unwrap(), usual);

        drop(peer);
        let stuck = async {
            while !probe.is_stuck() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            confirmed = probe.confirm(socket.as_fd()) => assert!(confirmed.is_err()),
            () = stuck => {}
        }
    }
}
