//! Accepts the API's connections, completes their TLS handshakes, and limits how many there are and
//! how slow they may be. The limits are judgements, not measurements.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Router};
use hyper::server::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tidewater_transport::{Connection, HandshakeLimiter, Identity, Listener, Role, Security};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::access;
use super::reply::Shared;
use crate::controller::Controller;
use crate::lanes::{self, Lane};
use crate::relay;

/// How many connections may be in their TLS handshake at once.
const HANDSHAKES_MAX: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// An agent keeps two or three connections, so one controller has room for about 10,000 hosts.
const CONNECTIONS_MAX: usize = 32_768;
/// Clients leave this many descriptors, or a quarter of a small limit, to the registry, the other controllers and runtimes.
const OWN_DESCRIPTORS: usize = 512;
/// How long a client may take to send a request's headers. This also ends an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// A connection is closed once its client has read nothing of a response for this long.
const UNREAD_TIMEOUT_MILLIS: u32 = 30_000;

/// The first bytes of an HTTP/2 connection.
const HTTP2_START: &[u8] = b"PRI ";
/// The first bytes of a host's connection. The two are equally long.
const HOST_STARTS: [&[u8]; 2] = [b"POST /v1/agents", b"GET /v1/agents/"];

/// The identity in the client's certificate. There is none without TLS. Then comes the client's address.
#[derive(Clone, Debug)]
pub(super) struct Peer(pub Option<Arc<Identity>>, pub Option<std::net::IpAddr>);

/// Runs a request in its lane, or else on the main runtime, whichever threads serve its connection.
pub(super) async fn choose_threads(
    State(controller): Shared,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let lane = match path.ends_with("/orders") && controller.is_fleet_large() {
        true => Lane::Bulk,
        false => Lane::Reports,
    };
    match access::is_routine(path).then_some(lane) {
        lane if lane == Lane::current() => next.run(request).await,
        Some(lane) => lanes::run_on(lane.runtime(), next.run(request)).await,
        None => lanes::run_on(&controller.runtime, next.run(request)).await,
    }
}

/// Serves connections for ever. Dropping the future closes all of them. It is called in the lane of reports, and only
/// the hosts' and the followers' connections stay there.
pub(super) async fn serve(listener: TcpListener, router: Router, controller: &Controller) {
    let listener = Listener::from(listener);
    let handshakes = HandshakeLimiter::new(HANDSHAKES_MAX, HANDSHAKE_TIMEOUT);
    let (mut connections, connections_max) = (JoinSet::new(), connections_max());
    loop {
        let connection = tokio::select! {
            Some(_) = connections.join_next() => continue,
            connection = listener.accept(), if connections.len() < connections_max => connection,
        };
        if let Err(error) =
            rustix::net::sockopt::set_tcp_user_timeout(&connection, UNREAD_TIMEOUT_MILLIS)
        {
            tracing::debug!(%error, "cannot set a client connection's timeout");
        }
        let router = router.clone();
        let (security, others) = (controller.security.clone(), controller.runtime.clone());
        let (handshakes, is_fleet_large) = (handshakes.clone(), controller.is_fleet_large());
        connections.spawn(async move {
            // Clients such as the command line know of no revocations, so a controller itself
            // closes the connections on which it has shown a certificate that is revoked.
            let own_revocation = security.revoked(security.identity().as_ref());
            tokio::select! {
                biased;
                () = own_revocation => {}
                () = handshake_and_serve(connection, router, &security, &handshakes, &others, is_fleet_large) => {}
            }
        });
    }
}

fn connections_max() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let limit = (limit.and_then(|it| it.try_into().ok())).unwrap_or(usize::MAX);
    CONNECTIONS_MAX.min(limit - OWN_DESCRIPTORS.min(limit / 4))
}

async fn handshake_and_serve(
    connection: Connection,
    router: Router,
    security: &Security,
    handshakes: &HandshakeLimiter,
    others: &Handle,
    is_fleet_large: bool,
) {
    let origin = connection.origin();
    let own = security.clone();
    let accept = async move { own.accept(connection).await };
    let handshake = async {
        match is_fleet_large && security.is_tls() {
            true => lanes::run_on(Lane::Bulk.runtime(), accept).await,
            false => accept.await,
        }
    };
    match handshakes.admit(origin, handshake).await {
        // Every request of a guest is refused. Its connection stays under the handshake limiter, so
        // that it cannot hold a connection slot that an agent may need.
        Ok(connection)
            if connection
                .peer()
                .is_some_and(|peer| peer.role == Role::Guest) =>
        {
            let refusal = async {
                serve_requests(connection, router, security, others).await;
                Ok(())
            };
            if let Err(error) = handshakes.admit(origin, refusal).await {
                tracing::debug!(%error, "closed a guest's connection");
            }
        }
        Ok(connection) => serve_requests(connection, router, security, others).await,
        Err(error) => tracing::debug!(%error, "a client failed its handshake"),
    }
}

/// Serves a connection until it closes, or until the client's certificate is revoked.
async fn serve_requests(
    connection: Connection,
    router: Router,
    security: &Security,
    others: &Handle,
) {
    let revoked = security.revoked(connection.peer());
    // HTTP/2 lets one connection hold any number of requests, so only controllers may use it.
    let may_relay = (connection.peer()).is_none_or(|peer| peer.role == Role::Controller);
    let peer = Peer(
        connection.peer().cloned().map(Arc::new),
        connection.origin(),
    );
    let service = TowerToHyperService::new(tower_layer::Layer::layer(&Extension(peer), router));
    let mut connection = BufReader::with_capacity(HOST_STARTS[0].len(), connection);
    let serving = async {
        let Ok(Ok(start)) = timeout(HEADER_TIMEOUT, connection.fill_buf()).await else {
            return Ok(());
        };
        let is_hosts = HOST_STARTS.contains(&start);
        if may_relay && start.starts_with(HTTP2_START) {
            let mut server = http2::Builder::new(TokioExecutor::new());
            server
                .timer(TokioTimer::new())
                .max_concurrent_streams(None)
                .max_pending_accept_reset_streams(CONNECTIONS_MAX)
                .max_local_error_reset_streams(None)
                .initial_connection_window_size(relay::WINDOW_BYTES)
                .keep_alive_interval(relay::PING_INTERVAL)
                .keep_alive_timeout(relay::PING_TIMEOUT);
            return (server.serve_connection(TokioIo::new(connection), service)).await;
        }
        let mut server = http1::Builder::new();
        server
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(BUFFER_BYTES_MAX);
        let served = server.serve_connection(TokioIo::new(connection), service);
        match is_hosts {
            true => served.await,
            false => lanes::run_on(others, served).await,
        }
    };
    tokio::select! {
        outcome = serving => if let Err(error) = outcome {
            tracing::debug!(%error, "a client's connection failed");
        },
        () = revoked => {}
    }
}
