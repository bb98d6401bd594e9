//! How a connection between agents begins.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tidewater_mirror::wire::{FrameReader, FrameWriter, exchange_versions};
use tidewater_ownership::{
    CopyId, CopyLocation, DiskId, Epoch, HostName, Position, ReplicaAhead, Requester,
    RestartHistory,
};
use tidewater_transport::{ClientCertProof, Connection};
use tidewater_volume::RecoveryPoint;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::context::Context;

/// From dialling to the answer. Whoever answers takes less, even if it has to wait for something.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
/// Room for a voucher with a long chain.
const BYTES_MAX: usize = 64 << 10;
/// A peer's reason for a refusal is cut to this length, because it ends up in logs and reports.
const REASON_CHARS_MAX: usize = 500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerHello {
    pub disk: DiskId,
    /// The copy that is wanted.
    pub copy: CopyId,
    pub request: PeerRequest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// An owner's stream follows, unless its `history` shows that it lacks what the replica holds.
    Mirror {
        from: CopyId,
        epoch: Epoch,
        history: RestartHistory,
    },
    /// A guest's requests follow, as NBD. They start once the session's earlier attempts have ended.
    /// A host that has no part in the disk needs the guest's voucher.
    Forward {
        session: Session,
        attempt: u64,
        cert_proof: Option<ClientCertProof>,
    },
    /// An owner that is starting asks where its replica has got to.
    Probe { from: CopyId },
    /// A copy that is being rebuilt has the standby fence `epoch`, and reads its point, as NBD.
    Fetch { from: CopyId, epoch: Epoch },
}

/// One guest's connection to the host that forwards for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session {
    pub through: HostName,
    /// Of that host's agent. A guest outlives it, and sends its requests again through the next.
    pub incarnation: u64,
    pub id: u64,
    /// The attachment that the guest connected through, if any. It must be one to `through`.
    pub requester: Requester,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    Mirror,
    Forward {
        no_loss_since: Epoch,
        size_bytes: u64,
    },
    Probe(Position),
    /// The epoch is too old.
    Fenced,
    Refused(String),
    /// The registry gives the caller no such right, so asking again is unlikely to help.
    Forbidden(String),
    Fetch {
        point: RecoveryPoint,
        size_bytes: u64,
        history: RestartHistory,
    },
    /// The replica takes no stream from this owner, since it holds writes that the owner lacks.
    Ahead(ReplicaAhead),
}

/// Why a connection to a peer was not established.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DialError {
    #[error("{0} has no address")]
    NoAddress(HostName),
    #[error("{host} ({address}): {cause}")]
    Handshake {
        host: HostName,
        address: String,
        cause: HandshakeError,
    },
}

/// Why the handshake with a peer whose address is known failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    /// The peer sent [`PeerResponse::Refused`].
    #[error("{0}")]
    Refused(String),
    /// The peer sent [`PeerResponse::Forbidden`].
    #[error("{0}")]
    Forbidden(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DialError {
    /// Returns whether the caller lacks the right to connect, which an operator must put right.
    pub(crate) fn is_forbidden(&self) -> bool {
        match self {
            Self::NoAddress(_) => false,
            Self::Handshake { cause, .. } => match cause {
                HandshakeError::Refused(_) => false,
                HandshakeError::Forbidden(_) => true,
                HandshakeError::Io(error) => error.kind() == io::ErrorKind::PermissionDenied,
            },
        }
    }
}

/// Connects to the host of `to`, and sends the hello. A refusal is returned as an error.
pub(crate) async fn dial(
    context: &Context,
    to: &CopyLocation,
    hello: &PeerHello,
) -> Result<(Connection, PeerResponse), DialError> {
    let host = &to.host;
    let address = context
        .address_of(host)
        .ok_or_else(|| DialError::NoAddress(host.clone()))?;
    let dialled = tokio::time::timeout(TIMEOUT, connect(context, host, &address, hello)).await;
    let result = dialled.unwrap_or_else(|elapsed| Err(HandshakeError::Io(elapsed.into())));
    result.map_err(|cause| DialError::Handshake {
        host: host.clone(),
        address,
        cause,
    })
}

async fn connect(
    context: &Context,
    host: &HostName,
    address: &str,
    hello: &PeerHello,
) -> Result<(Connection, PeerResponse), HandshakeError> {
    let security = &context.security;
    let mut connection = match hello.request {
        PeerRequest::Mirror { .. } => security.connect_for_bulk(address, host.as_str()).await?,
        _ => security.connect(address, host.as_str()).await?,
    };
    // Closing resets the connection, so that bytes which are still unsent cannot arrive later.
    SockRef::from(&connection).set_linger(Some(Duration::ZERO))?;
    let shorten = |reason: String| reason.chars().take(REASON_CHARS_MAX).collect();
    match send_hello(&mut connection, hello).await? {
        PeerResponse::Refused(reason) => Err(HandshakeError::Refused(shorten(reason))),
        PeerResponse::Forbidden(reason) => Err(HandshakeError::Forbidden(shorten(reason))),
        response => Ok((connection, response)),
    }
}

/// The caller's side.
pub async fn send_hello(
    connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
    hello: &PeerHello,
) -> io::Result<PeerResponse> {
    exchange_versions(connection).await?;
    FrameWriter::new(&mut *connection).write(hello, &[]).await?;
    Ok(FrameReader::new(connection, BYTES_MAX).read().await?.0)
}

/// The side of whoever is called.
pub async fn read_hello(
    connection: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<PeerHello> {
    exchange_versions(connection).await?;
    Ok(FrameReader::new(connection, BYTES_MAX).read().await?.0)
}

pub async fn send_response(connection: &mut Connection, response: &PeerResponse) -> io::Result<()> {
    tokio::time::timeout(TIMEOUT, FrameWriter::new(connection).write(response, &[]))
        .await?
        .map(drop)
}
