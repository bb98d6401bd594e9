//! The checks that a TLS handshake makes of the other end's certificate.
//!
//! Tidewater's own servers are recognized by role and name, and never by address. Addresses change,
//! and any host's certificate may name `localhost`, which would let it pose as a controller there.

use std::sync::{Arc, OnceLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption, verify_server_name};
use rustls::crypto::{verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use tokio::sync::watch;

use crate::credentials::{Directory, PROVIDER};
use crate::identity::{Identity, Role};
use crate::revocation::Revocations;

/// A process's credentials and the revocations that it knows of. rustls consults it during each
/// handshake, so a configuration that was built earlier still sees renewals and revocations.
#[derive(Debug)]
pub(crate) struct Trust {
    pub directory: Directory,
    pub revocations: watch::Sender<Revocations>,
}

/// The server that a client intends to reach.
#[derive(Debug)]
pub(crate) enum Expected {
    Controller,
    Host(String),
    AnyHost,
    /// A member of etcd. It shows a controller's certificate, or one with no role that names the
    /// address that the client connected to.
    Store,
}

/// Verifies a server's certificate on behalf of a client.
#[derive(Debug)]
struct ServerCheck {
    trust: Arc<Trust>,
    expected: Expected,
}

/// Verifies a client's certificate on behalf of a server. It also keeps the first signature that it
/// is shown, from which the server builds a client certificate proof.
#[derive(Debug)]
pub(crate) struct ClientCheck {
    trust: Arc<Trust>,
    pub signed: OnceLock<SignedMessage>,
}

/// The handshake message that a client signed with its certificate's key, and the signature.
#[derive(Clone, Debug)]
pub(crate) struct SignedMessage {
    pub message: Vec<u8>,
    pub signature: Vec<u8>,
}

const HAS_VERSIONS: &str = "aws-lc-rs supports the default TLS versions";

// Neither side resumes TLS sessions. A resumed session shows no certificate, so it would still be
// accepted after a revocation or a change of authority.
impl Trust {
    pub(crate) fn client_config(self: &Arc<Self>, expected: Expected) -> ClientConfig {
        let check = ServerCheck {
            trust: self.clone(),
            expected,
        };
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .expect(HAS_VERSIONS)
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(check))
            .with_client_cert_resolver(self.clone());
        config.resumption = Resumption::disabled();
        config
    }

    pub(crate) fn server_config(self: &Arc<Self>) -> (ServerConfig, Arc<ClientCheck>) {
        let check = Arc::new(ClientCheck {
            trust: self.clone(),
            signed: OnceLock::new(),
        });
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .expect(HAS_VERSIONS)
            .with_client_cert_verifier(check.clone())
            .with_cert_resolver(self.clone());
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        (config, check)
    }

    pub(crate) fn is_revoked(&self, identity: &Identity) -> bool {
        self.revocations.borrow().cover(identity)
    }

    /// Returns the identity in a certificate, unless it has none or is revoked. The caller must
    /// verify the certificate's chain.
    pub(crate) fn identify(&self, certificate: &CertificateDer<'_>) -> Result<Identity, Error> {
        let identity = Identity::from_certificate(certificate)
            .ok_or(CertificateError::ApplicationVerificationFailure)?;
        if self.is_revoked(&identity) {
            return Err(CertificateError::Revoked.into());
        }
        Ok(identity)
    }
}

/// Implements the three signature methods that rustls requires of both kinds of verifier. `$note`
/// is called with the verifier, each signed message and its signature.
macro_rules! signature_checks {
    ($note:expr) => {
        signature_checks!(verify_tls12_signature, $note);
        signature_checks!(verify_tls13_signature, $note);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER
                .signature_verification_algorithms
                .supported_schemes()
        }
    };
    ($verify:ident, $note:expr) => {
        fn $verify(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            $note(self, message, signature);
            $verify(
                message,
                certificate,
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }
    };
}

impl ServerCertVerifier for ServerCheck {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        address: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let parsed = ParsedCertificate::try_from(certificate)?;
        let credentials = self.trust.directory.current();
        credentials.verify_server(&parsed, intermediates, now)?;
        if matches!(self.expected, Expected::Store)
            && Identity::from_certificate(certificate).is_none()
        {
            return verify_server_name(&parsed, address).map(|()| ServerCertVerified::assertion());
        }
        let server = self.trust.identify(certificate)?;
        let wanted = match &self.expected {
            Expected::Controller | Expected::Store if server.role != Role::Controller => {
                "a controller".to_owned()
            }
            Expected::AnyHost if server.role != Role::Host => "a host".to_owned(),
            Expected::Host(name) if !server.is(Role::Host, name) => format!("host {name}"),
            _ => return Ok(ServerCertVerified::assertion()),
        };
        Err(Error::General(format!(
            "{server} answered, not {wanted}: check the address"
        )))
    }

    signature_checks!(|_, _, _| ());
}

impl ClientCheck {
    fn keep(&self, message: &[u8], signature: &DigitallySignedStruct) {
        self.signed.get_or_init(|| SignedMessage {
            message: message.to_vec(),
            signature: signature.signature().to_vec(),
        });
    }
}

impl ClientCertVerifier for ClientCheck {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let credentials = self.trust.directory.current();
        let verified = credentials.verify_client(certificate, intermediates, now)?;
        self.trust.identify(certificate).map(|_| verified)
    }

    signature_checks!(Self::keep);
}

impl ResolvesServerCert for Trust {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.directory.current().key.clone())
    }
}

impl ResolvesClientCert for Trust {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.directory.current().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
