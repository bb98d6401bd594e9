//! The handshake with which every connection between two agents begins.
//!
//! After TLS, both sides exchange their versions, and from then on speak the older one. The caller
//! sends one [`PeerHello`], and the other agent sends one [`PeerResponse`]. The connection then
//! carries a replication stream or NBD, as the request says.
//!
//! These types are encoded by position, so the order of their fields and
//! variants is part of the protocol.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tidewater_mirror::LaneId;
use tidewater_mirror::wire::{FrameReader, FrameWriter, exchange_versions};
use tidewater_ownership::{
    Attachments, BackupId, ClientAddress, ConnectionId, CopyId, CopyLocation, CutId, DiskId,
    DiskName, Epoch, Gaps, HostName, PlainClient, PlainConnection, PlainNumber, Position, Rivalry,
    SnapshotId, Stamp, Stamps, Ticket, Tickets, WriterNote,
};
use tidewater_transport::{ClientCertProof, Connection};
use tidewater_version::{Addition, Version};
use tidewater_volume::RecoveryPoint;

use crate::context::Context;
pub use crate::context::sessions::Session;

/// The time allowed from dialling to the response. The accepting agent's own waits are shorter.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
/// The largest hello or response. It leaves room for a certificate proof with a long chain.
const BYTES_MAX: usize = 64 << 10;
/// A peer's reason for a refusal is cut to this length, because it ends up in logs and reports.
const REASON_CHARS_MAX: usize = 500;

/// The caller's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerHello {
    /// The disk that the request is about.
    pub disk: DiskId,
    /// The copy on the accepting host that the request is for.
    pub copy: CopyId,
    /// What the caller wants to do with that copy.
    pub request: PeerRequest,
}

/// What a caller wants from a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    /// An owner wants to stream its writes to its replica.
    Mirror {
        /// The owner's copy.
        from: CopyId,
        /// The epoch that the owner has won.
        epoch: Epoch,
        /// How far the owner has got, and what it may have skipped.
        history: OwnerHistory,
    },
    /// A host wants to send a guest's requests to the owner, as NBD. They are served only after the
    /// sessions that this one revokes have ended.
    Forward {
        /// Whose requests they are.
        session: Session,
        /// Proof of the guest's certificate. A host with no part in the disk needs it.
        cert_proof: Option<ClientCertProof>,
    },
    /// A copy that is being rebuilt wants the standby to fence an epoch, and to serve its recovery
    /// point as NBD.
    Fetch {
        /// The copy that is being rebuilt.
        from: CopyId,
        /// The epoch to fence.
        epoch: Epoch,
    },
    /// An owner of version 9 asks whether a guest is running.
    RetiredIsGuestRunning,
    /// An owner wants to add a connection to the stream that it is running to this replica. It is
    /// authorized like the stream itself.
    Lane {
        /// The owner's copy.
        from: CopyId,
        /// The epoch that the owner had won when it opened the stream.
        epoch: Epoch,
        /// Which lane of which stream the connection is.
        id: LaneId,
    },
    /// An owner wants its standby to export a backup that the disk's record lists.
    Backup {
        /// The owner's copy.
        from: CopyId,
        /// The backup.
        id: BackupId,
        /// Which instant the standby is to export.
        instant: BackupInstant,
    },
    /// An owner offers its standby the change record of a backup that the disk's record lists.
    ChangeRecord {
        /// The owner's copy.
        from: CopyId,
        /// The backup.
        id: BackupId,
        /// A position in the owner's epoch that covers every write in the backup.
        position: Position,
    },
    /// The host that is making this new disk wants the owner of its template to serve one instant of
    /// that, as NBD.
    Template(DiskName),
    /// An owner wants its standby to store the attachments, before it enforces them.
    Attachments {
        /// The owner's copy.
        from: CopyId,
        /// The attachments.
        list: Attachments,
    },
    /// An owner that is in doubt wants its standby to serve its recovery point as NBD, with no fence.
    Point {
        /// The owner's copy.
        from: CopyId,
    },
    /// Like [`PeerRequest::Forward`], for a guest on a plain export. The caller sends no write before that guest
    /// has shown that it was alive after the response. The owner refuses writes once another guest has begun since.
    Relay {
        /// Whose requests they are.
        session: Session,
        /// Proof of the guest's certificate.
        cert_proof: Option<ClientCertProof>,
        /// What has happened on the guest's connection so far.
        standing: Standing,
    },
    /// An agent of version 9 announces a guest that has booted, and holds it up until it gets a response.
    RetiredBoot,
    /// An owner of version 9 asks whether a hypervisor is connected.
    RetiredHasHypervisor,
    /// Like [`PeerRequest::Point`], but only if the standby has a doubtful tail that the owner lacks. A frame with the
    /// tail's blocks follows the response.
    Tail {
        /// The owner's copy.
        from: CopyId,
        /// How far the owner's writes reach.
        position: Position,
    },
    /// An owner that is about to hand over asks a guest's host whether that can reach this one.
    Reach(HostName),
    /// A guest's host tries the path to a move's destination, with this padding.
    Probe(Vec<u8>),
    /// An owner wants a response once its replica's drive has made a small durable write.
    TryDrive {
        /// The owner's copy.
        from: CopyId,
    },
    /// An owner leaves its verdict with its standby, which tells it to whoever opens the next stream.
    Verdict {
        /// The owner's copy.
        from: CopyId,
        /// For how long the standby has yet to be sound, if it limps.
        probation: Option<Duration>,
    },
    /// An owner that is in doubt wants its move's destination to serve its image as NBD, with no fence.
    Image {
        /// The owner's copy.
        from: CopyId,
    },
    /// A host that has opened a [`PeerRequest::Relay`] wants to know whether its guest must show that it is alive.
    Stamp {
        /// That host.
        through: HostName,
        /// Proof of the guest's certificate. A host with no part in the disk needs it.
        cert_proof: Option<ClientCertProof>,
    },
    /// The source of a handoff passes its stamps on to the destination.
    InheritStamps {
        /// The epoch in which the source serves no more.
        ended: Epoch,
        /// The stamps at its end.
        stamps: Stamps,
    },
    /// An owner wants another copy's version of some blocks that fail their checksums.
    DamagedBlocks {
        /// The owner's copy.
        from: CopyId,
        /// The numbers of the blocks.
        blocks: Vec<u64>,
    },
    /// Like [`PeerRequest::Relay`], with what the owner needs in order to let one address write at a time.
    RelayFrom {
        /// Whose requests they are.
        session: Session,
        /// Proof of the guest's certificate.
        cert_proof: Option<ClientCertProof>,
        /// What has happened on the guest's connection so far.
        standing: Standing,
        /// Where the guest is.
        address: ClientAddress,
        /// Whether any owner has taken a write on that connection.
        has_written: bool,
        /// The ticket of the writes that have waited for another address.
        ticket: Option<Ticket>,
    },
    /// A host wants to know what keeps a client of a plain export from writing.
    Rivalry {
        /// That client.
        client: PlainClient,
        /// Proof of its certificate. A host with no part in the disk needs it.
        cert_proof: Option<ClientCertProof>,
    },
    /// In version 12, the source of a handoff names the client that writes through the plain exports, and says for how long to keep its place.
    InheritWriter(PlainClient, Duration),
    /// In version 12, the source of a handoff has closed its gate, and passes on the tickets of the writes that wait.
    InheritTickets(Tickets),
    /// An owner wants to know which snapshots its replica holds, and to send it the others.
    Snapshots {
        /// The owner's copy.
        from: CopyId,
    },
    /// An owner wants another copy's version of some blocks that one of its snapshots has lost.
    SnapshotBlocks {
        /// The owner's copy.
        from: CopyId,
        /// That snapshot.
        snapshot: SnapshotId,
        /// The numbers of the blocks, each with its checksum if that is known.
        blocks: Vec<(u64, Option<u32>)>,
    },
    /// Like [`PeerRequest::RelayFrom`], for a connection that every owner can tell from all others.
    RelayNamed {
        /// Whose requests they are.
        session: Session,
        /// Proof of the guest's certificate.
        cert_proof: Option<ClientCertProof>,
        /// What has happened on the guest's connection so far.
        standing: Standing,
        /// That connection.
        relay: PlainRelay,
        /// The number under which it was opened. If there is none yet, it gets the owner's.
        number: Option<PlainNumber>,
    },
    /// A host says that a connection to a plain export has ended.
    Farewell {
        /// That connection.
        connection: PlainConnection,
        /// Whether its client has given it up, and so will not come back.
        has_closed: bool,
        /// Proof of the client's certificate. A host with no part in the disk needs it.
        cert_proof: Option<ClientCertProof>,
    },
    /// An owner tells its replica who writes through the plain exports.
    Writer {
        /// The owner's copy.
        from: CopyId,
        /// The writer.
        note: WriterNote,
        /// From the source of a handoff whose gate has closed, the tickets of the writes that wait.
        tickets: Option<Tickets>,
        /// Whether the response must wait until the note is durable.
        must_store: bool,
    },
    /// A copy that is being rebuilt asks the standby who has written through the plain exports.
    WriterOf {
        /// The copy that is being rebuilt.
        from: CopyId,
    },
    /// A copy that has been rebuilt up to its recovery point wants the standby to send it the snapshots.
    FetchSnapshots {
        /// The copy that is being rebuilt.
        from: CopyId,
        /// The epoch that the standby has fenced.
        epoch: Epoch,
    },
}

/// A connection to a plain export, as its host describes it to an owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlainRelay {
    /// Its number.
    pub id: ConnectionId,
    /// Where its client is.
    pub address: ClientAddress,
    /// Whether any owner has taken a write on it.
    pub has_written: bool,
    /// Whether the client may have opened it by itself, in place of one that it has lost.
    pub reconnects: bool,
    /// It is false while the client ignores a request for a sign of life.
    pub is_in_sight: bool,
    /// The ticket of the writes that have waited for another address.
    pub ticket: Option<Ticket>,
}

/// What an owner must know of a guest on a plain export, as a session for it is opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// Whether this owner has answered a read or a write of the guest's. If not, it may be another's successor.
    pub is_known: bool,
    /// Whether a write is waiting for this session.
    pub has_write: bool,
}

/// The instant that a standby is to export for a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupInstant {
    /// A recovery point of its own, at this position or later.
    Own(Position),
    /// A common point of its VM, in which each of these disks is at its position or later.
    Common(Vec<(DiskId, Position)>),
    /// The common point that another standby of its VM has opened for the backup.
    Held(CutId),
}

/// What an owner tells a replica about the disk's history, as it opens a stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OwnerHistory {
    /// A position that covers every write which the owner has sent to any replica. A replica that is
    /// in doubt stays so until it has got this far.
    pub sent: Position,
    /// The gaps in the owner's record. A replica whose position is in one refuses the stream.
    pub gaps: Gaps,
}

/// The accepting agent's response to a [`PeerHello`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    /// The replica accepts the stream or the lane.
    Mirror,
    /// The owner accepts the guest's requests.
    Forward {
        /// The epoch since which no acknowledged write can have been lost.
        no_loss_since: Epoch,
        /// The size of the owner's copy.
        size_bytes: u64,
    },
    /// The caller's epoch is older than one that the accepting host knows of.
    Fenced,
    /// The request cannot be served now, for the given reason. Asking again may help.
    Refused(String),
    /// The registry gives the caller no such right, so asking again is unlikely to help.
    Forbidden(String),
    /// The standby serves its recovery point. It has fenced the epoch, if it was asked to.
    Fetch {
        /// The recovery point that is served.
        point: RecoveryPoint,
        /// The size of the disk at that point.
        size_bytes: u64,
    },
    /// Only agents of version 9 send this, and only to each other.
    RetiredIsGuestRunning,
    /// The standby takes part in the backup, or takes its change record.
    Backup,
    /// The owner serves one instant of its disk.
    Template {
        /// The size of the disk at that instant.
        size_bytes: u64,
    },
    /// The standby has stored the attachments.
    Attachments,
    /// The copy no longer has the disk, so the guest's requests should go to this owner.
    Moved(Redirect),
    /// The standby has no recovery point to serve.
    NoPoint,
    /// The response to [`PeerRequest::RetiredBoot`].
    Boot,
    /// Only agents of version 9 send this, and only to each other.
    RetiredHasHypervisor,
    /// Whether the host that was asked about has answered a probe.
    Reach(bool),
    /// The answer to a probe, with padding of its own.
    Probe(Vec<u8>),
    /// The replica has tried its drive, or has taken the verdict.
    Done,
    /// The standby accepts the stream. It limps, and has yet to be sound for this long.
    MirrorOnProbation(Duration),
    /// The copy's latest epoch, and the caller's stamp, unless that cannot be told.
    Stamp(Option<(Epoch, Stamp)>),
    /// The data of each of the first blocks that were asked for. It is empty if the copy cannot read it.
    /// One more empty block follows if they are from a standby's newest recovery point.
    Blocks(Vec<Vec<u8>>),
    /// The copy's latest epoch and what keeps the client from writing, unless the copy takes no plain writes at all.
    Rivalry(Option<(Epoch, Rivalry)>),
    /// The owner accepts a [`PeerRequest::RelayNamed`].
    RelayNamed {
        /// The epoch since which no acknowledged write can have been lost.
        no_loss_since: Epoch,
        /// The size of the owner's copy.
        size_bytes: u64,
        /// The number under which the client is served, now and by later owners.
        number: PlainNumber,
        /// Whether another address waits for this client to go.
        has_rival: bool,
        /// Whether the connection counts as one that has written.
        has_written: bool,
    },
    /// The standby's note of who has written through the plain exports.
    Writer(WriterNote),
}

/// The owner of a disk, as a former owner's host knows it. It is only a hint: a copy serves only while its
/// gate is open, whoever has sent a guest to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redirect {
    /// The owner's host.
    pub host: HostName,
    /// The copy that owns the disk.
    pub copy: CopyId,
    /// An epoch that it has won.
    pub epoch: Epoch,
    /// Where its host takes connections from other agents, if that is known.
    pub address: Option<String>,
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
    /// Returns whether no agent has answered, in time or at all.
    pub(crate) fn is_unanswered(&self) -> bool {
        use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
        [
            TimedOut,
            ConnectionRefused,
            HostUnreachable,
            NetworkUnreachable,
        ]
        .into_iter()
        .any(|kind| self.is_of_kind(kind))
    }

    fn is_of_kind(&self, kind: io::ErrorKind) -> bool {
        matches!(self, Self::Handshake { cause: HandshakeError::Io(error), .. } if error.kind() == kind)
    }

    /// Returns whether the peer was reached, and may serve the request later.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Handshake {
                cause: HandshakeError::Refused(_),
                ..
            }
        )
    }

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
    let (connection, response, _) = dial_for_version(context, to, hello).await?;
    Ok((connection, response))
}

/// Like [`dial`], and also returns the version on which the two agents have agreed.
pub(crate) async fn dial_for_version(
    context: &Context,
    to: &CopyLocation,
    hello: &PeerHello,
) -> Result<(Connection, PeerResponse, Version), DialError> {
    let host = &to.host;
    let address = context
        .address_of(host)
        .ok_or_else(|| DialError::NoAddress(host.clone()))?;
    dial_at(context, host, address, hello).await
}

/// Like [`dial`], at an address that need not have come from a controller.
pub(crate) async fn dial_at(
    context: &Context,
    host: &HostName,
    address: String,
    hello: &PeerHello,
) -> Result<(Connection, PeerResponse, Version), DialError> {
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
) -> Result<(Connection, PeerResponse, Version), HandshakeError> {
    let is_bulk = matches!(
        hello.request,
        PeerRequest::Mirror { .. } | PeerRequest::Lane { .. }
    );
    let (mut connection, version) = greet(context, host, address, is_bulk).await?;
    let shorten = |reason: String| reason.chars().take(REASON_CHARS_MAX).collect();
    match ask(&mut connection, hello, version).await? {
        PeerResponse::Refused(reason) => Err(HandshakeError::Refused(shorten(reason))),
        PeerResponse::Forbidden(reason) => Err(HandshakeError::Forbidden(shorten(reason))),
        response => {
            context.health.paths.watch(host, &mut connection);
            Ok((connection, response, version))
        }
    }
}

/// Waits until the agent of `host` has shown that it runs. It answers without its drives or a controller.
pub(crate) async fn knock(context: &Context, host: &HostName) -> io::Result<()> {
    let address = context.address_of(host).ok_or(io::ErrorKind::NotFound)?;
    greet(context, host, &address, false).await.map(drop)
}

/// Connects to the first of the addresses of `host` at which an agent says its version.
async fn greet(
    context: &Context,
    host: &HostName,
    address: &str,
    is_bulk: bool,
) -> io::Result<(Connection, Version)> {
    let attempt = |address: std::net::SocketAddr| async move {
        let (security, address) = (&context.security, address.to_string());
        let mut connection = match is_bulk {
            true => security.connect_for_bulk(&address, host.as_str()).await?,
            false => security.connect(&address, host.as_str()).await?,
        };
        // Closing resets the connection, so that bytes which are still unsent cannot arrive later.
        SockRef::from(&connection).set_linger(Some(Duration::ZERO))?;
        let version = exchange_versions(&mut connection).await?;
        Ok((connection, version))
    };
    tidewater_transport::first_to_answer(address, attempt).await
}

/// Runs the caller's side of the handshake, and returns the peer's response.
pub async fn send_hello(
    connection: &mut Connection,
    hello: &PeerHello,
) -> io::Result<PeerResponse> {
    let version = exchange_versions(connection).await?;
    ask(connection, hello, version).await
}

/// Sends the hello on a connection whose version has been agreed, and returns the response.
async fn ask(
    connection: &mut Connection,
    hello: &PeerHello,
    version: Version,
) -> io::Result<PeerResponse> {
    expect_readable(hello, version)?;
    FrameWriter::new(&mut *connection).write(hello, &[]).await?;
    protect(connection, hello, version);
    Ok(FrameReader::new(connection, BYTES_MAX).read().await?.0)
}

/// Fails if a peer of this `version` could not decode `frame`.
fn expect_readable(frame: &impl Serialize, version: Version) -> io::Result<()> {
    match (version < Version::ADDITIONS).then(|| Addition::find(frame)) {
        Some(Some(addition)) => Err(io::Error::new(io::ErrorKind::Unsupported, addition)),
        _ => Ok(()),
    }
}

/// Runs the first half of the accepting side of the handshake, and returns the caller's hello.
pub async fn read_hello(connection: &mut Connection) -> io::Result<PeerHello> {
    let version = exchange_versions(connection).await?;
    let (hello, _) = FrameReader::new(&mut *connection, BYTES_MAX).read().await?;
    protect(connection, &hello, version);
    Ok(hello)
}

/// Gives all that follows `hello` checksums, unless it is made of frames, which have their own.
fn protect(connection: &mut Connection, hello: &PeerHello, version: Version) {
    use PeerRequest::*;
    let carries_nbd = match hello.request {
        Forward { .. }
        | Relay { .. }
        | RelayFrom { .. }
        | RelayNamed { .. }
        | Fetch { .. }
        | Point { .. }
        | Tail { .. }
        | Image { .. }
        | Template(_) => true,
        Mirror { .. }
        | Lane { .. }
        | Backup { .. }
        | ChangeRecord { .. }
        | Attachments { .. }
        | Reach(_)
        | Probe(_)
        | TryDrive { .. }
        | DamagedBlocks { .. }
        | PeerRequest::SnapshotBlocks { .. }
        | Verdict { .. }
        | PeerRequest::Stamp { .. }
        | InheritStamps { .. }
        | PeerRequest::Rivalry { .. }
        | InheritWriter(..)
        | Farewell { .. }
        | Writer { .. }
        | WriterOf { .. }
        | InheritTickets(_)
        | Snapshots { .. }
        | FetchSnapshots { .. }
        | RetiredIsGuestRunning
        | RetiredBoot
        | RetiredHasHypervisor => false,
    };
    connection.agreed_version = version.0;
    if carries_nbd {
        connection.add_checksums();
    }
}

/// Completes the accepting side of the handshake.
pub async fn send_response(connection: &mut Connection, response: &PeerResponse) -> io::Result<()> {
    expect_readable(response, Version(connection.agreed_version))?;
    tokio::time::timeout(TIMEOUT, FrameWriter::new(connection).write(response, &[]))
        .await?
        .map(drop)
}
