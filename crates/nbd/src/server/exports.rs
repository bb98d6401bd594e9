//! What a server offers, to whom, and how many times over.

use std::collections::HashMap;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_device::BlockDevice;
use tidewater_transport::{ClientCertProof, Identity, Role};

/// For each identity, so that one guest cannot take the places of the others.
pub const CONNECTIONS_PER_EXPORT_MAX: usize = 128;
/// For each listener.
const CONNECTIONS_MAX: usize = 2048;

pub trait Exports: Send + Sync + 'static {
    type Device: BlockDevice;

    /// The names that `peer` may know of.
    fn list(&self, peer: &Peer) -> Vec<String>;

    /// Makes the device for one connection, or for one question about the export's size.
    ///
    /// This runs on the listener's runtime, and is cancelled if the handshake times out. The
    /// device is then used on another thread.
    fn open(
        &self,
        name: &str,
        peer: &Peer,
    ) -> impl Future<Output = Result<Self::Device, Refusal>> + Send;

    /// Called when a handshake has ended, with the socket over which `device` will be served. An
    /// error ends the connection.
    fn connected(&self, _device: &Self::Device, _socket: BorrowedFd<'_>) -> io::Result<()> {
        Ok(())
    }
}

/// What is known about a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    /// It was allowed to open the socket's file.
    Unix,
    /// It came over TCP, to a server that runs without TLS.
    Anonymous,
    Authenticated(Identity, ClientCertProof),
}

impl Peer {
    pub fn identity(&self) -> Option<&Identity> {
        match self {
            Self::Unix | Self::Anonymous => None,
            Self::Authenticated(identity, _) => Some(identity),
        }
    }
}

/// Why an export was not opened. The client is shown the message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    Unavailable(String),
}

/// The exports behind one listener, and the connections open to them.
pub(super) struct Catalogue<E> {
    exports: Arc<E>,
    counts: Arc<Mutex<ConnectionCounts>>,
}

#[derive(Default)]
struct ConnectionCounts {
    total: usize,
    by_user: HashMap<User, usize>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct User {
    export: String,
    identity: Option<String>,
}

pub(super) struct Opened<Device> {
    pub device: Device,
    pub name: String,
    _counted: CountedConnection,
}

/// One connection's entry in the census.
struct CountedConnection {
    user: User,
    counts: Arc<Mutex<ConnectionCounts>>,
}

impl<E: Exports> Catalogue<E> {
    pub(super) fn new(exports: Arc<E>) -> Self {
        Self {
            exports,
            counts: Arc::default(),
        }
    }

    pub(super) fn list(&self, peer: &Peer) -> Vec<String> {
        self.exports.list(peer)
    }

    pub(super) fn connected(&self, device: &E::Device, socket: BorrowedFd<'_>) -> io::Result<()> {
        self.exports.connected(device, socket)
    }

    pub(super) async fn open(&self, name: &str, peer: &Peer) -> Result<Opened<E::Device>, Refusal> {
        // A guest has one disk, by however many names.
        let guest = peer
            .identity()
            .filter(|identity| identity.role == Role::Guest);
        let export = guest.map_or(name, |guest| &guest.name).to_owned();
        let _counted = self.count_connection(User {
            export,
            identity: peer.identity().map(Identity::to_string),
        })?;
        Ok(Opened {
            device: self.exports.open(name, peer).await?,
            name: name.to_owned(),
            _counted,
        })
    }

    fn count_connection(&self, user: User) -> Result<CountedConnection, Refusal> {
        let full = |what: &str, count: usize| {
            Err(Refusal::Unavailable(format!(
                "{what} already has {count} connections: close some"
            )))
        };
        let mut counts = self.counts.lock();
        if counts.total == CONNECTIONS_MAX {
            return full("this host", CONNECTIONS_MAX);
        }
        let count = counts.by_user.entry(user.clone()).or_default();
        if *count == CONNECTIONS_PER_EXPORT_MAX {
            return full(&user.export, CONNECTIONS_PER_EXPORT_MAX);
        }
        *count += 1;
        counts.total += 1;
        Ok(CountedConnection {
            user,
            counts: self.counts.clone(),
        })
    }
}

impl<E> Clone for Catalogue<E> {
    fn clone(&self) -> Self {
        Self {
            exports: self.exports.clone(),
            counts: self.counts.clone(),
        }
    }
}

impl Drop for CountedConnection {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.total -= 1;
        let count = counts
            .by_user
            .get_mut(&self.user)
            .expect("every place is counted");
        *count -= 1;
        if *count == 0 {
            counts.by_user.remove(&self.user);
        }
    }
}
