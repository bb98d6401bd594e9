//! Tells a replication stream what the kernel knows about its TCP connection.

use std::os::fd::{AsFd, OwnedFd};

use socket2::SockRef;
use tidewater_mirror::{Route, SocketCounters};
use tidewater_transport::{Connection, TcpSendCounters};

/// The headers of one segment: Ethernet, IP, and TCP with timestamps.
const HEADER_BYTES: f64 = 66.0;
/// The share of a link that is left unused, so that no queue builds up.
const SLACK: f64 = 0.003;

/// The [`Route`] of a stream that runs over a real socket.
#[derive(Debug)]
pub(crate) struct SocketRoute {
    overhead: f64,
    /// A duplicate of the socket. It is kept only if the link's rate has to be estimated from its
    /// counters.
    socket: Option<OwnedFd>,
}

/// The bytes that a link carries for each byte sent on `connection`.
pub(crate) fn overhead(connection: &Connection) -> f64 {
    let segment = SockRef::from(connection).tcp_mss().unwrap_or(1448).max(536);
    1.0 + SLACK + HEADER_BYTES / f64::from(segment)
}

impl SocketRoute {
    pub(crate) fn new(connection: &Connection, is_rate_known: bool) -> Self {
        let socket = (!is_rate_known).then(|| connection.as_fd().try_clone_to_owned().ok());
        Self {
            overhead: overhead(connection),
            socket: socket.flatten(),
        }
    }
}

impl Route for SocketRoute {
    fn overhead(&self) -> f64 {
        self.overhead
    }

    fn socket_counters(&self) -> Option<SocketCounters> {
        let TcpSendCounters {
            delivered_bytes,
            waiting_bytes,
            held_by_peer,
        } = TcpSendCounters::of(self.socket.as_ref()?.as_fd()).ok()?;
        Some(SocketCounters {
            delivered_bytes,
            waiting_bytes,
            held_by_peer,
        })
    }
}
