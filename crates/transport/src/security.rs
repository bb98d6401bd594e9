//! [`Security`], which makes connections with TLS (`--tls DIR`) or without it (`--insecure`).

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use jiff::Timestamp;
use rustls::pki_types::UnixTime;
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, ServerConfig};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::bulk;
use crate::cert_proof::ClientCertProof;
use crate::connection::Connection;
use crate::credentials::{CERTIFICATE_FILE, Directory, read_certificates};
use crate::dial::{dial, with_timeout};
use crate::error::Error;
use crate::identity::{Identity, expiry};
use crate::revocation::{Revocation, Revocations};
use crate::trust::{Expected, Trust};

/// A process's credentials, and its rules for whom to trust.
///
/// A process makes one value at startup, and uses it for every connection. The same calls work with
/// and without TLS. Without TLS, the methods that return an `Option` return `None`. Clones share
/// renewed certificates and revocations.
#[derive(Clone, Debug)]
pub struct Security(Option<Arc<Trust>>);

impl Security {
    /// Uses no TLS and no authentication.
    pub fn insecure() -> Self {
        Self(None)
    }

    /// Loads a `--tls` directory. Every later use checks the directory for changes, so a renewal
    /// needs no restart.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self, Error> {
        let directory = Directory::open(directory.as_ref())?;
        Ok(Self(Some(Arc::new(Trust {
            directory,
            revocations: watch::Sender::default(),
        }))))
    }

    /// Whether connections use TLS.
    pub fn is_tls(&self) -> bool {
        self.0.is_some()
    }

    /// Returns the identity in this process's own certificate.
    pub fn identity(&self) -> Option<Identity> {
        Some(self.0.as_ref()?.directory.current().identity.clone())
    }

    /// Returns when this process's certificate expires, or its authority if that is sooner.
    pub fn expires_at(&self) -> Option<Timestamp> {
        Some(self.0.as_ref()?.directory.current().expires_at)
    }

    /// Returns the TLS configuration for a client of the API. It accepts any controller as the
    /// server, at any address.
    pub fn client_config(&self) -> Option<ClientConfig> {
        Some(self.0.as_ref()?.client_config(Expected::Controller))
    }

    /// Returns the TLS configuration for a client of etcd. The server may show a controller's
    /// certificate, or one from the same authority that has no role and names the server's address.
    pub fn store_client_config(&self) -> Option<ClientConfig> {
        Some(self.0.as_ref()?.client_config(Expected::Store))
    }

    /// Like [`Security::store_client_config`], for finding out whether etcd admits more than the controllers. The
    /// client shows the authority's own certificate, which is trusted and is no controller's. It lacks that one's key,
    /// so every handshake fails, but the server's alert says whether it was the certificate or only the signature.
    pub fn stranger_client_config(&self) -> Option<ClientConfig> {
        let mut config = self.store_client_config()?;
        let stranger = self.0.as_ref()?.directory.current().stranger.clone();
        config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(stranger));
        Some(config)
    }

    /// Returns the TLS configuration for a server. It accepts any client whose certificate is from
    /// a trusted authority, has an identity and is not revoked.
    pub fn server_config(&self) -> Option<ServerConfig> {
        Some(self.0.as_ref()?.server_config().0)
    }

    /// Replaces the whole set of revocations. This affects new handshakes, and ends the futures of
    /// [`Security::revoked`] for the peers that are now revoked.
    pub fn set_revoked(&self, revocations: impl IntoIterator<Item = Revocation>) {
        let Some(trust) = &self.0 else { return };
        let revocations = Revocations::from_iter(revocations);
        trust.revocations.send_if_modified(|current| {
            let changed = *current != revocations;
            *current = revocations;
            changed
        });
    }

    /// Whether the certificate that proved `identity` has been revoked.
    pub fn is_revoked(&self, identity: &Identity) -> bool {
        self.0
            .as_ref()
            .is_some_and(|trust| trust.is_revoked(identity))
    }

    /// Reads the certificate in a file or in a `--tls` directory, and checks that this process's
    /// authority issued it. It may have expired, because expiry ends no open connection.
    pub fn identify_file(&self, path: &Path) -> Result<Identity, Error> {
        let path = if path.is_dir() {
            path.join(CERTIFICATE_FILE)
        } else {
            path.to_owned()
        };
        let foreign = |reason: &dyn fmt::Display| Error::Foreign {
            path: path.clone(),
            reason: reason.to_string(),
        };
        let trust = self
            .0
            .as_ref()
            .ok_or_else(|| foreign(&"this command runs without --tls"))?;
        let chain = read_certificates(&path)?;
        let (own, intermediates) = chain.split_first().ok_or_else(|| foreign(&"it is empty"))?;
        let identity =
            Identity::from_certificate(own).ok_or_else(|| foreign(&"it has no role and name"))?;
        let expires_at = chain.iter().filter_map(|link| expiry(link)).min();
        let last_valid = expires_at
            .unwrap_or(identity.issued_at)
            .as_duration()
            .unsigned_abs();
        (trust.directory.current())
            .verify_client(own, intermediates, UnixTime::since_unix_epoch(last_valid))
            .map_err(|error| foreign(&error))?;
        Ok(identity)
    }

    /// Returns a future that ends once `peer` is revoked, so that a server can close its
    /// connection. The future never ends if the peer has no identity.
    pub fn revoked(&self, peer: Option<&Identity>) -> impl Future<Output = ()> + Send + use<> {
        let watched = self.0.clone().zip(peer.cloned());
        async move {
            let Some((trust, peer)) = watched else {
                return std::future::pending().await;
            };
            let mut revocations = trust.revocations.subscribe();
            revocations
                .wait_for(|all| all.cover(&peer))
                .await
                .expect("`trust` holds the sender, so the channel stays open");
        }
    }

    /// Performs the server's side of a mutual TLS handshake. Without TLS, this returns the
    /// connection unchanged.
    pub async fn accept(&self, connection: Connection) -> io::Result<Connection> {
        let Some(trust) = &self.0 else {
            return Ok(connection);
        };
        let (config, check) = trust.server_config();
        let handshake = TlsAcceptor::from(Arc::new(config)).accept(connection.into_socket()?);
        let stream = with_timeout(handshake).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let chain = chain.iter().map(|link| link.to_vec()).collect();
        let signed = check.signed.get().cloned();
        let cert_proof = signed.map(|signed| ClientCertProof {
            chain,
            signed: signed.message,
            signature: signed.signature,
        });
        Ok(Connection::secured(
            stream.into(),
            cert_proof,
            trust.revocations.subscribe(),
        ))
    }

    /// Checks a proof that another host has passed on, and returns the identity of the client that
    /// connected to that host.
    pub fn verify_cert_proof(
        &self,
        cert_proof: &ClientCertProof,
    ) -> Result<Identity, rustls::Error> {
        cert_proof.verify(
            self.0
                .as_ref()
                .ok_or(rustls::Error::NoCertificatesPresented)?,
        )
    }

    /// Connects to an agent at `address`. Under TLS, the server must prove that it is `host_name`.
    pub async fn connect(&self, address: &str, host_name: &str) -> io::Result<Connection> {
        let connection = dial(address).await?.into();
        self.secure(connection, Expected::Host(host_name.to_owned()))
            .await
    }

    /// Works like [`Security::connect`], and also chooses the congestion control that suits a
    /// stream of gigabytes.
    pub async fn connect_for_bulk(&self, address: &str, host_name: &str) -> io::Result<Connection> {
        let connection = bulk::connect(address).await?.into();
        self.secure(connection, Expected::Host(host_name.to_owned()))
            .await
    }

    /// Performs the client's side of a mutual TLS handshake on an open connection. This is for
    /// guests, so any host is accepted as the server.
    pub async fn start_tls(&self, connection: Connection) -> io::Result<Connection> {
        self.secure(connection, Expected::AnyHost).await
    }

    /// Like [`Security::start_tls`], with a controller as the server.
    pub async fn start_tls_with_controller(
        &self,
        connection: Connection,
    ) -> io::Result<Connection> {
        self.secure(connection, Expected::Controller).await
    }

    async fn secure(&self, connection: Connection, expected: Expected) -> io::Result<Connection> {
        let Some(trust) = &self.0 else {
            return Ok(connection);
        };
        let connector = TlsConnector::from(Arc::new(trust.client_config(expected)));
        // The server is checked by role and name, so the address that rustls requires is a dummy.
        let handshake = connector.connect(Ipv4Addr::UNSPECIFIED.into(), connection.into_socket()?);
        Ok(Connection::secured(
            with_timeout(handshake).await?.into(),
            None,
            trust.revocations.subscribe(),
        ))
    }
}
