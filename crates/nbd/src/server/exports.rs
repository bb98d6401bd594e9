//! The interface through which a server finds its disks, and the limits on connections to them.

use std::collections::HashMap;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_device::BlockDevice;
use tidewater_transport::{ClientCertProof, Identity, Role};

/// The most connections that one identity may have to one export, so that one guest cannot use up
/// the listener's limit. The value is a judgement.
pub const CONNECTIONS_PER_EXPORT_MAX: usize = 128;
/// The most connections that one listener serves. An idle connection was measured at 74 KiB of
/// memory and five file descriptors (see `journal/nbd.md`).
const CONNECTIONS_MAX: usize = 2048;

/// The disks that a server offers. The implementation decides which client may open which disk.
pub trait Exports: Send + Sync + 'static {
    /// The device that serves one connection.
    type Device: BlockDevice;

    /// Returns the names of the exports that `peer` may see.
    fn list(&self, peer: &Peer) -> Vec<String>;

    /// Opens the device for one connection, or for a client that only asks about the export.
    ///
    /// This runs on the listener's runtime, and is cancelled if the handshake times out. The device
    /// is then used on another thread.
    fn open(
        &self,
        name: &str,
        peer: &Peer,
    ) -> impl Future<Output = Result<Self::Device, Refusal>> + Send;

    /// Returns the name of the dirty bitmap that the export `name` offers to `peer`, if it has one. The
    /// export's device must then answer [`BlockDevice::changes`].
    fn dirty_bitmap(&self, _name: &str, _peer: &Peer) -> Option<String> {
        None
    }

    /// Called before `device` is served, if its client may reconnect by itself and hide that from its user. Closing
    /// the connection tells such a client nothing.
    fn expect_reconnects(&self, _device: &Self::Device) {}

    /// Called when a handshake has ended, with the socket over which `device` will be served. An
    /// error ends the connection.
    fn connected(&self, _device: &Self::Device, _socket: BorrowedFd<'_>) -> io::Result<()> {
        Ok(())
    }

    /// Returns the group of threads that is to serve `device`. Connections of different groups never
    /// share a thread, so one that blocks cannot delay the other.
    fn thread_group(&self, _device: &Self::Device) -> u64 {
        0
    }

    /// Returns the group to which `device` has come to belong, once that is no longer `group`.
    fn next_thread_group(&self, _device: &Self::Device, _group: u64) -> impl Future<Output = u64> {
        std::future::pending()
    }

    /// Ends all that `device` has on the calling thread, where none of its requests is running. Another thread will
    /// [start](BlockDevice::start) it again.
    fn leave_thread(&self, _device: &Self::Device) -> impl Future<Output = ()> {
        async {}
    }
}

/// What is known about a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    /// The client came over a Unix socket, so it had permission to open the socket's file. The number
    /// is the id of its process.
    Unix(Option<u32>),
    /// The client came over TCP, and has shown no certificate.
    Anonymous,
    /// The client proved this identity under TLS. The proof can be passed on to another host.
    Authenticated(Identity, ClientCertProof),
}

impl Peer {
    /// Returns the identity that the client proved, if it used TLS.
    pub fn identity(&self) -> Option<&Identity> {
        match self {
            Self::Unix(_) | Self::Anonymous => None,
            Self::Authenticated(identity, _) => Some(identity),
        }
    }
}

/// Why an export was not opened. The client is shown the message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// There is no export of that name.
    #[error("{0}")]
    NotFound(String),
    /// The client is not allowed to open the export.
    #[error("{0}")]
    Forbidden(String),
    /// The export cannot be opened now, but a later attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
}

/// The exports behind one listener, and the connections open to them.
pub(super) struct Catalogue<E> {
    pub exports: Arc<E>,
    counts: Arc<Mutex<ConnectionCounts>>,
}

#[derive(Default)]
struct ConnectionCounts {
    total: usize,
    by_user: HashMap<User, usize>,
}

/// The key under which connections are counted: an export, and the identity that uses it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct User {
    export: String,
    identity: Option<String>,
}

/// An open export. It counts toward the connection limits until it is dropped.
pub(super) struct Opened<Device> {
    pub device: Device,
    pub name: String,
    pub thread_group: u64,
    _counted: CountedConnection,
}

/// One connection's entry in [`ConnectionCounts`], which is removed when this is dropped.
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

    pub(super) fn dirty_bitmap(&self, name: &str, peer: &Peer) -> Option<String> {
        self.exports.dirty_bitmap(name, peer)
    }

    pub(super) fn expect_reconnects(&self, device: &E::Device) {
        self.exports.expect_reconnects(device);
    }

    pub(super) fn connected(&self, device: &E::Device, socket: BorrowedFd<'_>) -> io::Result<()> {
        self.exports.connected(device, socket)
    }

    pub(super) async fn open(&self, name: &str, peer: &Peer) -> Result<Opened<E::Device>, Refusal> {
        // A guest can reach its one disk under several export names, which share one limit.
        let guest = peer
            .identity()
            .filter(|identity| identity.role == Role::Guest);
        let export = guest.map_or(name, |guest| &guest.name).to_owned();
        let _counted = self.count_connection(User {
            export,
            identity: peer.identity().map(Identity::to_string),
        })?;
        let device = self.exports.open(name, peer).await?;
        Ok(Opened {
            thread_group: self.exports.thread_group(&device),
            device,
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
