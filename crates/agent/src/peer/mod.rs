//! Connections between agents.
//!
//! Each connection begins with the [`handshake`]. The accepting agent checks the request against
//! the disk's record in [`authorize`], and then hands the connection to a copy or to [`sessions`].
//! A peer may do only what the registry's record gives it a right to.

pub(crate) mod access;
mod authorize;
pub(crate) mod forwarding;
pub mod handshake;
pub(crate) mod newcomers;
pub(crate) mod reach;
mod sessions;
pub(crate) mod socket_route;

use std::io;
use std::sync::Arc;

use tidewater_transport::{Connection, HandshakeLimiter, Listener};

use self::authorize::{Grant, PeerAuthorizer};
use crate::copy;
use crate::host::Host;
use crate::peer::handshake::TIMEOUT;

/// How many handshakes may be under way at once. It is a judgement that bounds what strangers can
/// cost.
const HANDSHAKES_MAX: usize = 512;

/// Accepts other agents' connections for as long as this agent runs.
pub(crate) async fn serve(listener: Listener, host: Arc<Host>) {
    let authorizer = PeerAuthorizer { host };
    let limiter = HandshakeLimiter::new(HANDSHAKES_MAX, TIMEOUT);
    loop {
        let connection = listener.accept().await;
        let host = Arc::clone(&authorizer.host);
        // A peer keeps its handshake permit until it has been authorized.
        let admitted = limiter.admit(connection.origin(), authorizer.clone().admit(connection));
        tokio::spawn(async move {
            let served = match admitted.await {
                Ok(Some((connection, grant))) => serve_grant(connection, grant, &host).await,
                Ok(None) => Ok(()),
                Err(error) => Err(error),
            };
            if let Err(error) = served {
                tracing::debug!(%error, "a peer's connection ended");
            }
        });
    }
}

async fn serve_grant(mut connection: Connection, grant: Grant, host: &Host) -> io::Result<()> {
    let paths = &host.context.health.paths;
    match &grant {
        Grant::Stream { record, .. } => paths.watch(&record.owner.host, &mut connection),
        Grant::Forward { session, .. } => paths.watch(&session.through, &mut connection),
        _ => {}
    }
    match grant {
        Grant::Stream {
            copy,
            record,
            epoch,
            history,
        } => copy::take_stream(copy, &record, epoch, history, connection).await,
        Grant::Lane { copy, id } => copy::take_lane(&copy, id, connection).await,
        Grant::Forward {
            copy,
            session,
            guest,
            relay,
        } => sessions::forward(&host.connections, connection, copy, session, guest, relay).await,
        Grant::Backup {
            copy,
            backup,
            instant,
        } => copy::export_for_owner(copy, &backup, instant, connection).await,
        Grant::Template { copy, new } => copy::lend_template(copy, new, connection).await,
        Grant::ChangeRecord { copy, id, position } => {
            copy::take_change_record(copy, id, position, connection).await
        }
        Grant::Snapshots { copy } => copy::take_snapshots(copy, connection).await,
        Grant::FetchSnapshots { copy } => copy::lend_snapshots(copy, connection).await,
        Grant::Point { copy } => copy::lend_writes(copy, connection).await,
        Grant::Image { copy } => copy::lend_image(copy, connection).await,
        Grant::Tail { copy, position } => copy::lend_tail(copy, position, connection).await,
        Grant::Fetch { copy, epoch } => copy::lend_point(copy, epoch, connection).await,
    }
}
