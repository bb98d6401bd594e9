//! The NBD server.
//!
//! Handshakes run on the listener's runtime (`handshake.rs`), and open a device through
//! [`Exports`]. Each connection then moves to a thread of a pool for the transmission phase
//! (`transmission.rs`).

mod budget;
mod exports;
mod handshake;
mod hang_up;
mod reply;
mod request_reader;
mod transmission;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tidewater_transport::{Connection, HandshakeLimiter, Listener, Security, ThreadPool};
use tracing::Instrument;

pub use self::budget::SHARED_BUFFER_BYTES;
use self::exports::Catalogue;
pub use self::exports::{CONNECTIONS_PER_EXPORT_MAX, Exports, Peer, Refusal};
use self::handshake::{Agreement, Outcome, Tls};
pub use self::hang_up::ClientStream;
use self::transmission::Suspended;
pub use self::transmission::transmit;

/// The most handshakes in progress on one listener. Beyond this, a new one evicts an old one. This
/// value and the timeout below are judgements, and were not measured.
const HANDSHAKES_MAX: usize = 512;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

/// The most threads on which the devices of one serving thread may run blocking work.
pub const HELPERS_MAX: usize = 8;
/// The threads that serve clients, for each group. A client may open several connections so as to use several cores,
/// so this pool is large (see `journal/footprint.md`).
static THREADS: ThreadPool = ThreadPool::new("nbd", 32, HELPERS_MAX);

/// Accepts and serves clients for ever. Dropping the future closes the listener, and leaves the
/// open connections running.
///
/// Under TLS, a TCP client learns nothing until it has shown a certificate, and is disconnected if
/// that certificate is revoked. Access to a Unix socket is controlled by its file's permissions.
pub async fn serve(listener: impl Into<Listener>, security: Security, exports: Arc<impl Exports>) {
    let listener = listener.into();
    let catalogue = Catalogue::new(exports);
    let limiter = HandshakeLimiter::new(HANDSHAKES_MAX, HANDSHAKE_TIMEOUT);
    loop {
        let connection = listener.accept().await;
        let origin = connection.origin();
        let handshake = limiter.admit(
            origin,
            negotiate(connection, security.clone(), catalogue.clone()),
        );
        let (security, exports) = (security.clone(), Arc::clone(&catalogue.exports));
        tokio::spawn(async move {
            match handshake.await {
                Ok(Some((connection, agreement))) => {
                    serve_on_pool(connection, agreement, &security, exports).await
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "an NBD handshake failed"),
            }
        });
    }
}

/// Serves one anonymous client, handshake included, on the calling task. Any stream will do, which
/// lets tests feed the server arbitrary bytes.
pub async fn serve_stream(
    mut stream: impl ClientStream,
    exports: Arc<impl Exports>,
) -> io::Result<()> {
    let client_flags = handshake::greet(&mut stream).await?;
    let catalogue = Catalogue::new(exports);
    let peer = Peer::Anonymous;
    match handshake::haggle(&mut stream, client_flags, Tls::Refused, &peer, &catalogue).await? {
        Outcome::Agreed(Agreement { export, dialect }) => {
            transmission::run(stream, &export.device, dialect, std::future::pending()).await
        }
        Outcome::StartTls | Outcome::Aborted => Ok(()),
    }
}

/// Runs the whole handshake, and upgrades to TLS if the client asks. Returns `None` if the client
/// ends the handshake without choosing an export.
async fn negotiate<E: Exports>(
    mut connection: Connection,
    security: Security,
    catalogue: Catalogue<E>,
) -> io::Result<Option<(Connection, Agreement<E::Device>)>> {
    let client_flags = handshake::greet(&mut connection).await?;
    loop {
        let (peer, tls) = match connection.peer().zip(connection.cert_proof()) {
            Some((identity, cert_proof)) => (
                Peer::Authenticated(identity.clone(), cert_proof.clone()),
                Tls::Established,
            ),
            None if connection.is_unix() => (Peer::Unix(connection.peer_pid()), Tls::Refused),
            None if security.is_tls() => (Peer::Anonymous, Tls::Required),
            None => (Peer::Anonymous, Tls::Refused),
        };
        match handshake::haggle(&mut connection, client_flags, tls, &peer, &catalogue).await? {
            Outcome::StartTls => connection = security.accept(connection).await?,
            Outcome::Agreed(agreement) => {
                catalogue.connected(&agreement.export.device, connection.as_fd())?;
                return Ok(Some((connection, agreement)));
            }
            Outcome::Aborted => return Ok(None),
        }
    }
}

/// Runs the transmission phase on one of [`THREADS`], until the client leaves or is revoked.
///
/// The connection follows its device from group to group. If it has its thread to itself, that thread goes along.
async fn serve_on_pool<E: Exports>(
    connection: Connection,
    agreement: Agreement<E::Device>,
    security: &Security,
    exports: Arc<E>,
) {
    let Agreement { export, dialect } = agreement;
    let span = tracing::info_span!("nbd", export = export.name);
    let served = async move {
        let mut next = Some((Suspended::new(connection), export));
        while let Some((Suspended { stream, sent_early }, mut export)) = next.take() {
            let (revoked, exports) = (security.revoked(stream.peer()), Arc::clone(&exports));
            // All of `export` moves to the thread, so that it is counted for as long as it is served.
            let outcome = THREADS.serve(export.thread_group, stream, async move |stream| {
                let mut group = export.thread_group;
                let misplaced = async {
                    loop {
                        group = exports.next_thread_group(&export.device, group).await;
                        if !THREADS.regroup_this_thread(group) {
                            break;
                        }
                    }
                };
                let suspended = Suspended { stream, sent_early };
                let ran =
                    transmission::resume(suspended, &export.device, dialect, revoked, misplaced);
                let Some(suspended) = ran.await? else {
                    return Ok(None);
                };
                exports.leave_thread(&export.device).await;
                export.thread_group = group;
                Ok(Some((suspended, export)))
            });
            match outcome.await.flatten() {
                Ok(suspended) => next = suspended,
                Err(error) => tracing::info!(%error, "a guest's connection ended"),
            }
        }
    };
    served.instrument(span).await;
}
