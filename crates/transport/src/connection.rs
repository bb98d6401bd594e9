//! [`Connection`], one type for every kind of byte stream, and the [`Listener`] that accepts them.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::sync::watch;
use tokio_rustls::TlsStream;

use crate::cert_proof::ClientCertProof;
use crate::gauge::Gauge;
use crate::identity::Identity;
use crate::plain::Plain;
use crate::read_ahead::ReadAhead;
use crate::revocation::Revocations;
use crate::socket::{Socket, forward_io};

/// How much data TLS may encrypt before the socket takes it, and so how much can be sent in one
/// system call. The value is a judgement.
const TLS_WRITE_BUFFER_BYTES: usize = 256 << 10;

/// The pause after a failed `accept`, which keeps a lasting failure from using a whole processor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A byte stream over TCP or a Unix socket, with or without TLS.
///
/// A connection starts without TLS, and [`Security`](crate::Security) upgrades it. TLS buffers what
/// is written, so a writer must always flush. Every read and write fails once the other end's certificate
/// has been revoked. One that is already waiting is not woken, so a caller that must end at once also waits for
/// [`Security::revoked`](crate::Security::revoked).
#[derive(Debug)]
pub struct Connection {
    stream: Stream,
    peer: Option<Identity>,
    cert_proof: Option<ClientCertProof>,
    /// Under TLS, the revocations that this process knows of.
    revocations: Option<watch::Receiver<Revocations>>,
    /// A duplicate of the socket for its [`Gauge`], which is closed with the connection.
    gauged: Option<Arc<OwnedFd>>,
    /// The version of the protocol between agents on which the two ends have agreed, or else 0.
    pub agreed_version: u32,
}

#[derive(Debug)]
enum Stream {
    Plain(Plain),
    Tls(Box<TlsStream<ReadAhead>>),
}

impl Connection {
    /// Returns the identity that the other end proved. It is present exactly when TLS is in use.
    pub fn peer(&self) -> Option<&Identity> {
        self.peer.as_ref()
    }

    /// Returns the proof of [`Connection::peer`], which a server can pass on to another host. Only
    /// the server's side of a TLS connection has one.
    pub fn cert_proof(&self) -> Option<&ClientCertProof> {
        self.cert_proof.as_ref()
    }

    /// Returns the other end's IP address, or `None` if this is not a connected TCP socket.
    pub fn origin(&self) -> Option<IpAddr> {
        let Socket::Tcp(stream) = self.socket() else {
            return None;
        };
        Some(stream.peer_addr().ok()?.ip())
    }

    /// Returns a gauge for the connection, in place of any earlier one.
    pub fn gauge(&mut self) -> io::Result<Gauge> {
        let duplicate = Arc::new(self.as_fd().try_clone_to_owned()?);
        Ok(Gauge(Arc::downgrade(self.gauged.insert(duplicate))))
    }

    /// Whether the connection is over a Unix socket.
    pub fn is_unix(&self) -> bool {
        matches!(self.socket(), Socket::Unix(_))
    }

    /// Returns the id of the process that connected to a Unix socket. It is zero for one in a PID namespace that
    /// this process cannot see into.
    pub fn peer_pid(&self) -> Option<u32> {
        let Socket::Unix(stream) = self.socket() else {
            return None;
        };
        stream.peer_cred().ok()?.pid()?.try_into().ok()
    }

    /// Has every further byte checked for damage on its way, as TLS does anyway. The other end must do the same, at
    /// the same place in the stream.
    pub fn add_checksums(&mut self) {
        if let Stream::Plain(plain) = &mut self.stream {
            plain.add_checksums();
        }
    }

    /// Wraps a stream whose TLS handshake has succeeded.
    pub(crate) fn secured(
        mut stream: TlsStream<ReadAhead>,
        cert_proof: Option<ClientCertProof>,
        mut revocations: watch::Receiver<Revocations>,
    ) -> Self {
        // A revocation may have arrived since the handshake checked the certificate.
        revocations.mark_changed();
        match &mut stream {
            TlsStream::Client(tls) => tls
                .get_mut()
                .1
                .set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES)),
            TlsStream::Server(tls) => tls
                .get_mut()
                .1
                .set_buffer_limit(Some(TLS_WRITE_BUFFER_BYTES)),
        }
        let certificate = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let peer = certificate.and_then(|der| Identity::from_certificate(der));
        assert!(
            peer.is_some(),
            "the handshake admitted a peer with no identity"
        );
        Self {
            stream: Stream::Tls(Box::new(stream)),
            peer,
            cert_proof,
            revocations: Some(revocations),
            gauged: None,
            agreed_version: 0,
        }
    }

    /// Returns the stream, unless the other end's certificate has been revoked.
    fn trusted_stream(&mut self) -> io::Result<&mut Stream> {
        if let Some((revocations, peer)) = self.revocations.as_mut().zip(self.peer.as_ref())
            && revocations.has_changed().unwrap_or(true)
            && revocations.borrow_and_update().cover(peer)
        {
            revocations.mark_changed();
            let why = format!("the certificate of {peer} has been revoked");
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, why));
        }
        Ok(&mut self.stream)
    }

    /// Returns the socket, on which a TLS handshake can start.
    pub(crate) fn into_socket(self) -> io::Result<ReadAhead> {
        match self.stream {
            Stream::Plain(plain) => Ok(ReadAhead::new(plain.socket)),
            Stream::Tls(_) => Err(io::Error::other("the connection already uses TLS")),
        }
    }

    /// Moves the socket to the calling thread's runtime.
    pub(crate) fn reregister(&mut self) -> io::Result<()> {
        self.socket_mut().reregister()
    }

    /// Lets the threads of several runtimes take turns at reading, without waking each other.
    pub fn share_between_threads(&mut self) -> io::Result<()> {
        self.socket_mut().share()
    }

    fn socket_mut(&mut self) -> &mut Socket {
        match &mut self.stream {
            Stream::Plain(plain) => &mut plain.socket,
            Stream::Tls(tls) => &mut tls.get_mut().0.socket,
        }
    }

    fn socket(&self) -> &Socket {
        match &self.stream {
            Stream::Plain(plain) => &plain.socket,
            Stream::Tls(tls) => &tls.get_ref().0.socket,
        }
    }
}

forward_io!(
    Connection,
    |connection| connection.trusted_stream()?,
    Stream::Plain,
    Stream::Tls
);

impl From<TcpStream> for Connection {
    fn from(stream: TcpStream) -> Self {
        Self {
            stream: Stream::Plain(Plain::new(Socket::tcp(stream))),
            peer: None,
            cert_proof: None,
            revocations: None,
            gauged: None,
            agreed_version: 0,
        }
    }
}

impl From<UnixStream> for Connection {
    fn from(stream: UnixStream) -> Self {
        Self {
            stream: Stream::Plain(Plain::new(Socket::Unix(stream))),
            peer: None,
            cert_proof: None,
            revocations: None,
            gauged: None,
            agreed_version: 0,
        }
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket().as_fd()
    }
}

/// A listening socket of either kind.
#[derive(Debug)]
pub enum Listener {
    /// Listens on a TCP port.
    Tcp(TcpListener),
    /// Listens on a Unix socket.
    Unix(UnixListener),
}

impl Listener {
    /// Waits for the next connection. Errors, such as a lack of file descriptors, are logged and
    /// retried, because a flood of connections must not end the service.
    pub async fn accept(&self) -> Connection {
        loop {
            let accepted = match self {
                Self::Tcp(listener) => listener.accept().await.map(|(stream, _)| stream.into()),
                Self::Unix(listener) => listener.accept().await.map(|(stream, _)| stream.into()),
            };
            match accepted {
                Ok(connection) => return connection,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

impl From<TcpListener> for Listener {
    fn from(listener: TcpListener) -> Self {
        Self::Tcp(listener)
    }
}

impl From<UnixListener> for Listener {
    fn from(listener: UnixListener) -> Self {
        Self::Unix(listener)
    }
}
