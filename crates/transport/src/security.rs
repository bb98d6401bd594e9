//! What `--tls DIR` or `--insecure` means for a process.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use jiff::Timestamp;
use rustls::pki_types::UnixTime;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::bulk;
use crate::cert_proof::ClientCertProof;
use crate::connection::Connection;
use crate::credentials::{CERTIFICATE_FILE, Directory, read_certificates};
use crate::error::Error;
use crate::identity::{Identity, expiry};
use crate::revocation::{Revocation, Revocations};
use crate::trust::{Expected, Trust};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A process's credentials, and whom it trusts. Clones share renewals and revocations.
#[derive(Clone, Debug)]
pub struct Security(Option<Arc<Trust>>);

impl Security {
    /// No TLS, and no authentication.
    pub fn insecure() -> Self {
        Self(None)
    }

    /// Every later use looks at the directory again, so a renewal needs no restart.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self, Error> {
        let directory = Directory::open(directory.as_ref())?;
        Ok(Self(Some(Arc::new(Trust {
            directory,
            revocations: watch::Sender::default(),
        }))))
    }

    pub fn is_tls(&self) -> bool {
        self.0.is_some()
    }

    pub fn identity(&self) -> Option<Identity> {
        Some(self.0.as_ref()?.directory.current().identity.clone())
    }

    /// When this process's certificate runs out, or its authority if that is sooner.
    pub fn expires_at(&self) -> Option<Timestamp> {
        Some(self.0.as_ref()?.directory.current().expires_at)
    }

    /// For clients of the API. Only a controller passes as the server, at whatever address.
    pub fn client_config(&self) -> Option<ClientConfig> {
        Some(self.0.as_ref()?.client_config(Expected::Controller))
    }

    /// For clients of etcd, which may show a controller's certificate, or one from the same
    /// authority that has no role and names the address dialled.
    pub fn store_client_config(&self) -> Option<ClientConfig> {
        Some(self.0.as_ref()?.client_config(Expected::Store))
    }

    /// Admits any client with an identity that is not revoked.
    pub fn server_config(&self) -> Option<ServerConfig> {
        Some(self.0.as_ref()?.server_config().0)
    }

    /// Replaces the whole set of revocations.
    pub fn set_revoked(&self, revocations: impl IntoIterator<Item = Revocation>) {
        let Some(trust) = &self.0 else { return };
        let revocations = Revocations::from_iter(revocations);
        trust.revocations.send_if_modified(|current| {
            let changed = *current != revocations;
            *current = revocations;
            changed
        });
    }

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
        let verifier = &trust.directory.current().client_verifier;
        verifier
            .verify_client_cert(own, intermediates, UnixTime::since_unix_epoch(last_valid))
            .map_err(|error| foreign(&error))?;
        Ok(identity)
    }

    /// Ends once a connection's peer is revoked: never, if it has no identity.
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

    /// The server's side of mutual TLS. When insecure, returns the connection as it is.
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
        Ok(Connection::secured(stream.into(), cert_proof))
    }

    /// Whom a voucher from another host speaks for.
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

    /// Dials `address`, where under TLS only the host of that name may answer.
    pub async fn connect(&self, address: &str, host_name: &str) -> io::Result<Connection> {
        let connection = with_timeout(TcpStream::connect(address)).await?.into();
        self.secure(connection, Expected::Host(host_name.to_owned()))
            .await
    }

    /// Like [`Security::connect`], for a stream that carries gigabytes.
    pub async fn connect_for_bulk(&self, address: &str, host_name: &str) -> io::Result<Connection> {
        let connection = with_timeout(bulk::connect(address)).await?.into();
        self.secure(connection, Expected::Host(host_name.to_owned()))
            .await
    }

    /// The client's side of mutual TLS on an open connection, for a guest: any host will do.
    pub async fn start_tls(&self, connection: Connection) -> io::Result<Connection> {
        self.secure(connection, Expected::AnyHost).await
    }

    async fn secure(&self, connection: Connection, expected: Expected) -> io::Result<Connection> {
        let Some(trust) = &self.0 else {
            return Ok(connection);
        };
        let connector = TlsConnector::from(Arc::new(trust.client_config(expected)));
        // Hosts are not known by address, so none is named.
        let handshake = connector.connect(Ipv4Addr::UNSPECIFIED.into(), connection.into_socket()?);
        Ok(Connection::secured(
            with_timeout(handshake).await?.into(),
            None,
        ))
    }
}

async fn with_timeout<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, step)
        .await
        .map_err(|_| {
            io::Error::new(
                io::ErrorKind::TimedOut,
                format!("no answer in {HANDSHAKE_TIMEOUT:?}"),
            )
        })?
}
