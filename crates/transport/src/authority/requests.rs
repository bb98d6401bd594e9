//! Certificates for keys that are made on another machine, and never leave it.
//!
//! That machine calls [`generate_key`] and sends the signing request, and the authority calls
//! [`certify`]. The machine has no certificate yet, so they talk over TLS in which only the authority
//! proves who it is.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rcgen::{CertificateParams, CertificateSigningRequestParams, ExtendedKeyUsagePurpose, IsCa};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{AUTHORITY_VALIDITY, DEFAULT_VALIDITY, describe, load, request, sign, unissuable};
use crate::credentials::PROVIDER;
use crate::error::Error;
use crate::identity::Role;

/// The name in the certificate of the authority's own service. No other certificate may have it.
const SERVICE_NAME: &str = "authority.tidewater.internal";

/// A new private key, and a request to certify it, both as PEM.
#[derive(Clone, Serialize, Deserialize)]
#[expect(missing_debug_implementations, reason = "it holds a secret")]
pub struct NewKey {
    /// The private key.
    pub key: String,
    /// The signing request, which holds the public key and proves possession of the private one.
    pub signing_request: String,
}

/// Makes a key on this machine.
pub fn generate_key() -> Result<NewKey, Error> {
    let generate = || {
        let key = super::generate_key()?;
        let signing_request = CertificateParams::default().serialize_request(&key)?;
        Ok(NewKey {
            key: key.serialize_pem(),
            signing_request: signing_request.pem()?,
        })
    };
    generate().map_err(|error: rcgen::Error| unissuable("this machine", error))
}

/// Issues a certificate for the key in `signing_request`, and returns it as PEM. Only the key is taken
/// from the request, so the requester cannot choose its role, its name or its addresses. The caller
/// must [`record`](super::record) the certificate before giving it to anyone.
pub fn certify(
    authority: &Path,
    role: Role,
    name: &str,
    addresses: &[String],
    signing_request: &str,
) -> Result<String, Error> {
    let asked = CertificateSigningRequestParams::from_pem(signing_request)
        .map_err(|error| unissuable(name, error))?;
    let contents = request(role, name, addresses, DEFAULT_VALIDITY)?;
    Ok(sign(authority, role, name, contents, &asked.public_key)?.1)
}

/// Returns bytes that are fit for a secret.
pub fn random_bytes<const COUNT: usize>() -> [u8; COUNT] {
    let mut bytes = [0; COUNT];
    (PROVIDER.secure_random.fill(&mut bytes)).expect("the kernel has random numbers");
    bytes
}

/// The authority's side of connections from machines that have no certificate.
#[derive(Clone, Debug)]
pub struct Acceptor(Arc<ServerConfig>);

impl Acceptor {
    /// Signs a certificate for the service itself. Its key is never stored, and it has no role, so it
    /// is good for nothing else.
    pub fn new(authority: &Path) -> Result<Self, Error> {
        let (_, issuer) = load(authority)?;
        let build = || -> Result<_, Box<dyn std::error::Error>> {
            let mut contents = CertificateParams::new([SERVICE_NAME.to_owned()])?;
            describe(&mut contents, SERVICE_NAME, AUTHORITY_VALIDITY);
            contents.is_ca = IsCa::ExplicitNoCa;
            contents.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            let key = super::generate_key()?;
            let chain = vec![contents.signed_by(&key, &issuer)?.into()];
            Ok(ServerConfig::builder_with_provider(PROVIDER.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_no_client_auth()
                .with_single_cert(chain, PrivatePkcs8KeyDer::from(key.serialize_der()).into())?)
        };
        let config = build().map_err(|error| unissuable(SERVICE_NAME, error))?;
        Ok(Self(Arc::new(config)))
    }

    /// Performs the server's side of the handshake.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<S>> {
        TlsAcceptor::from(self.0.clone()).accept(socket).await
    }
}

/// Performs the client's side of the handshake. It succeeds only with the service of an authority in
/// `trusted`, and not with the holders of that authority's other certificates.
pub async fn connect(
    socket: TcpStream,
    trusted: &str,
) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(trusted.as_bytes()).flatten());
    let config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let name = ServerName::try_from(SERVICE_NAME).map_err(io::Error::other)?;
    let connector = TlsConnector::from(Arc::new(config));
    connector.connect(name, socket).await
}
