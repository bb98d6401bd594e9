//! Connections: how many, how slow, and whose.

use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tidewater_transport::{Connection, HandshakeLimiter, Identity, Listener, Role, Security};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

const HANDSHAKES_MAX: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// An agent keeps two or three, so this is room for about 10,000 hosts.
const CONNECTIONS_MAX: usize = 32_768;
/// Also ends a connection that stays idle.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// Ends a connection whose client does not read its answers.
const UNREAD_TIMEOUT_MILLIS: u32 = 30_000;

/// Who a connection proved to be. Nobody, without TLS.
#[derive(Clone, Debug)]
pub(super) struct Peer(pub Option<Arc<Identity>>);

/// Dropping this ends every connection.
pub(super) async fn serve(listener: TcpListener, router: Router, security: Security) {
    let listener = Listener::from(listener);
    let lobby = HandshakeLimiter::new(HANDSHAKES_MAX, HANDSHAKE_TIMEOUT);
    let mut connections = JoinSet::new();
    loop {
        let connection = tokio::select! {
            Some(_) = connections.join_next() => continue,
            connection = listener.accept(), if connections.len() < CONNECTIONS_MAX => connection,
        };
        let _ = rustix::net::sockopt::set_tcp_user_timeout(&connection, UNREAD_TIMEOUT_MILLIS);
        let router = router.clone();
        let security = security.clone();
        let lobby = lobby.clone();
        connections.spawn(async move {
            // Clients such as the command line know of no revocations, so a controller itself
            // closes the connections on which it has shown a certificate that is revoked.
            let own_revocation = security.revoked(security.identity().as_ref());
            tokio::select! {
                biased;
                () = own_revocation => {}
                () = attend(connection, router, &security, &lobby) => {}
            }
        });
    }
}

async fn attend(
    connection: Connection,
    router: Router,
    security: &Security,
    lobby: &HandshakeLimiter,
) {
    let origin = connection.origin();
    match lobby.admit(origin, security.accept(connection)).await {
        // A guest will only be refused, so it never gets a place that an agent may need.
        Ok(connection)
            if connection
                .peer()
                .is_some_and(|peer| peer.role == Role::Guest) =>
        {
            let refusal = async {
                converse(connection, router, security).await;
                Ok(())
            };
            let _ = lobby.admit(origin, refusal).await;
        }
        Ok(connection) => converse(connection, router, security).await,
        Err(error) => tracing::debug!(%error, "a client failed its handshake"),
    }
}

async fn converse(connection: Connection, router: Router, security: &Security) {
    let revoked = security.revoked(connection.peer());
    let peer = Peer(connection.peer().cloned().map(Arc::new));
    let service = TowerToHyperService::new(tower_layer::Layer::layer(&Extension(peer), router));
    let conversation = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(connection), service);
    tokio::select! {
        _ = conversation => {}
        () = revoked => {}
    }
}
