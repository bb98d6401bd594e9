//! Tells a replication stream what the kernel knows about its TCP connections, and opens its lanes.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use socket2::SockRef;
use tidewater_mirror::{LaneDialer, LaneId, OutgoingLane, Route, SocketCounters, SocketHold};
use tidewater_ownership::{CopyId, CopyLocation, DiskId, Epoch};
use tidewater_transport::{Connection, TcpSendCounters};
use tidewater_version::Version;
use tidewater_volume::Identity;

use crate::context::Context;
use crate::peer::handshake::{PeerHello, PeerRequest, PeerResponse, dial};
use crate::threads;

/// The headers of one segment: Ethernet, IP, and TCP with timestamps.
const HEADER_BYTES: f64 = 66.0;
/// The share of a link that is left unused, so that no queue builds up.
const SLACK: f64 = 0.003;

/// The [`Route`] of a stream that runs over a real socket.
#[derive(Debug)]
pub(crate) struct SocketRoute {
    context: Arc<Context>,
    to: CopyLocation,
    disk: DiskId,
    from: CopyId,
    epoch: Epoch,
    /// The group of threads for the drive that the lanes read.
    thread_group: u64,
    version: Version,
    overhead: f64,
    /// A duplicate of the stream's socket.
    socket: Option<Arc<OwnedFd>>,
    /// Duplicates of the sockets of the lanes that are open, whose counters also show a queue on a known link.
    lane_sockets: Mutex<Vec<Weak<OwnedFd>>>,
}

/// The bytes that a link carries for each byte sent on `connection`.
pub(crate) fn overhead(connection: &Connection) -> f64 {
    let segment = SockRef::from(connection).tcp_mss().unwrap_or(1448).max(536);
    1.0 + SLACK + HEADER_BYTES / f64::from(segment)
}

fn duplicate(connection: &Connection) -> Option<Arc<OwnedFd>> {
    connection.as_fd().try_clone_to_owned().ok().map(Arc::new)
}

impl SocketRoute {
    /// Describes the stream on `connection`, which the copy `from` has opened at `epoch`.
    pub(crate) fn new(
        connection: &Connection,
        context: &Arc<Context>,
        to: &CopyLocation,
        from: &Identity,
        epoch: Epoch,
        thread_group: u64,
        version: Version,
    ) -> Self {
        Self {
            context: Arc::clone(context),
            to: to.clone(),
            disk: from.disk,
            from: from.copy,
            epoch,
            thread_group,
            version,
            overhead: overhead(connection),
            socket: duplicate(connection),
            lane_sockets: Mutex::default(),
        }
    }

    async fn dial_lane(&self, id: LaneId) -> io::Result<Connection> {
        let Self { from, epoch, .. } = *self;
        let hello = PeerHello {
            disk: self.disk,
            copy: self.to.copy,
            request: PeerRequest::Lane { from, epoch, id },
        };
        match dial(&self.context, &self.to, &hello).await {
            Ok((connection, PeerResponse::Mirror)) => Ok(connection),
            Ok(_) => Err(io::Error::other("the peer knows of a later epoch")),
            Err(error) => Err(io::Error::other(error)),
        }
    }
}

impl Route for SocketRoute {
    fn version(&self) -> Version {
        self.version
    }

    fn overhead(&self) -> f64 {
        self.overhead
    }

    fn socket_hold(&self) -> Option<SocketHold> {
        let hold = |socket: Arc<OwnedFd>| {
            let counters = TcpSendCounters::of(socket.as_fd()).ok()?;
            (counters.is_held_by_path.then_some(SocketHold::Path))
                .or(counters.is_held_by_peer.then_some(SocketHold::Peer))
        };
        let lane_sockets = self.lane_sockets.lock();
        let lane_sockets = lane_sockets.iter().filter_map(Weak::upgrade);
        (lane_sockets.chain(self.socket.clone()))
            .filter_map(hold)
            .max()
    }

    fn socket_counters(&self) -> Option<SocketCounters> {
        let mut lane_sockets = self.lane_sockets.lock();
        lane_sockets.retain(|socket| socket.strong_count() > 0);
        let lane_sockets = lane_sockets.iter().filter_map(Weak::upgrade);
        let mut total = None::<SocketCounters>;
        // The stream's own socket counts only if the link's rate has to be estimated.
        let own = (self.socket.clone()).filter(|_| self.context.config.uplink.is_none());
        for socket in lane_sockets.chain(own) {
            let total = total.get_or_insert_default();
            let counters = TcpSendCounters::of(socket.as_fd()).ok()?;
            total.delivered_bytes += counters.delivered_bytes;
            total.waiting_bytes += counters.waiting_bytes;
            total.held_by_peer += counters.held_by_peer;
        }
        total
    }
}

impl LaneDialer for SocketRoute {
    async fn run_lane(&self, id: LaneId, lane: OutgoingLane) -> io::Result<()> {
        let connection = self.dial_lane(id).await.inspect_err(|error| {
            tracing::info!(%error, "cannot add a connection to the stream; will try again");
        })?;
        let socket = duplicate(&connection);
        (self.lane_sockets.lock()).extend(socket.as_ref().map(Arc::downgrade));
        let revoked = self.context.security.revoked(connection.peer());
        let is_tls = connection.peer().is_some();
        threads::SEND_LANE
            .serve(self.thread_group, connection, async move |connection| {
                tokio::select! {
                    biased;
                    () = revoked => Err(io::Error::other("the peer has been revoked")),
                    result = lane.run(connection, is_tls) => result,
                }
            })
            .await?
    }
}
