//! The certificates and the key in a `--tls` directory.
//!
//! Every use of the credentials checks whether the files have changed, and reads them again if so.
//! A renewal therefore needs neither a restart nor a background thread.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use jiff::Timestamp;
use parking_lot::Mutex;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CipherSuite, RootCertStore};

use crate::error::Error;
use crate::identity::{Identity, expiry};

// QEMU and libnbd require these three file names of a client, and every role uses the same ones.
/// The file of authorities to trust. It holds more than one while an authority is being replaced.
pub const AUTHORITY_FILE: &str = "ca-cert.pem";
/// The file that holds the holder's certificate, followed by any intermediates.
pub const CERTIFICATE_FILE: &str = "client-cert.pem";
/// The file that holds the private key of the holder's certificate.
pub const KEY_FILE: &str = "client-key.pem";

/// The most intermediates that may come with a certificate. A stranger chooses them, and the search for a
/// path to an authority may try them in every order, on a thread that others wait for. Four have 64 orders.
const INTERMEDIATES_MAX: usize = 4;

/// The cryptographic algorithms that every handshake uses.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = aws_lc_rs::default_provider();
    // All disk data passes through the cipher, so AES-128, which has the fewest rounds, is first.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    // aws-lc uses vector AES only together with AVX-512, and ring only needs AVX2 (`journal/lanes-that-write.md`).
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        provider.cipher_suites[0] = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    Arc::new(provider)
});

/// The contents of the directory, checked so that the key matches the certificate.
#[derive(Debug)]
pub(crate) struct Credentials {
    pub identity: Identity,
    /// When the certificate, an intermediate or the last of the authorities expires, whichever is
    /// first.
    pub expires_at: Timestamp,
    pub key: Arc<CertifiedKey>,
    /// An authority's own certificate, with the holder's key, which does not fit it.
    pub stranger: Arc<CertifiedKey>,
    authorities: Arc<RootCertStore>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl Credentials {
    /// Checks that one of the authorities has issued a client's certificate.
    pub(crate) fn verify_client(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        (self.client_verifier).verify_client_cert(certificate, bounded(intermediates)?, now)
    }

    /// Checks that one of the authorities has issued a server's certificate.
    pub(crate) fn verify_server(
        &self,
        certificate: &ParsedCertificate<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        verify_server_cert_signed_by_trust_anchor(
            certificate,
            &self.authorities,
            bounded(intermediates)?,
            now,
            PROVIDER.signature_verification_algorithms.all,
        )
    }
}

/// Refuses more than [`INTERMEDIATES_MAX`] intermediates.
fn bounded<'a, 'der>(
    intermediates: &'a [CertificateDer<'der>],
) -> Result<&'a [CertificateDer<'der>], rustls::Error> {
    match intermediates.len() {
        0..=INTERMEDIATES_MAX => Ok(intermediates),
        count => Err(rustls::Error::General(format!(
            "the certificate comes with {count} intermediates, and at most {INTERMEDIATES_MAX} are accepted"
        ))),
    }
}

/// A `--tls` directory, with a cache of its contents.
#[derive(Debug)]
pub(crate) struct Directory {
    path: PathBuf,
    latest: Mutex<Loaded>,
}

/// The credentials that were last read successfully, and the state of the files at that time.
#[derive(Debug)]
struct Loaded {
    fingerprint: Fingerprint,
    credentials: Arc<Credentials>,
}

/// The inode, size and change time (seconds and nanoseconds) of each of the three files, or `None`
/// for a file that is missing. Any change to a file changes the fingerprint.
type Fingerprint = [Option<(u64, u64, i64, i64)>; 3];

impl Directory {
    pub(crate) fn open(path: &Path) -> Result<Self, Error> {
        let latest = Loaded {
            fingerprint: fingerprint(path),
            credentials: Arc::new(read(path)?),
        };
        Ok(Self {
            path: path.to_owned(),
            latest: Mutex::new(latest),
        })
    }

    /// Returns the credentials, after reading the files again if they have changed.
    ///
    /// A renewal replaces the files one by one, so for a moment the key does not match the
    /// certificate. Whenever the files cannot be used, the last good credentials are returned.
    pub(crate) fn current(&self) -> Arc<Credentials> {
        let mut latest = self.latest.lock();
        // The fingerprint is taken first, so that a change during the read is seen by the next
        // call.
        let fingerprint = fingerprint(&self.path);
        if fingerprint != latest.fingerprint {
            match read(&self.path) {
                Ok(renewed) => {
                    tracing::info!(expires_at = %renewed.expires_at, "loaded renewed certificates");
                    *latest = Loaded {
                        fingerprint,
                        credentials: Arc::new(renewed),
                    };
                }
                Err(error) => tracing::warn!(%error, "keeping the certificates loaded earlier"),
            }
        }
        latest.credentials.clone()
    }
}

fn fingerprint(directory: &Path) -> Fingerprint {
    [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| {
        // A file that cannot be examined has no fingerprint. Reading it reports the error.
        let file = directory.join(name).metadata().ok()?;
        Some((file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
    })
}

fn read(directory: &Path) -> Result<Credentials, Error> {
    let path = directory.join(AUTHORITY_FILE);
    let mut authorities = RootCertStore::empty();
    let mut trusted_until = None;
    let mut roots = read_certificates(&path)?;
    for authority in roots.clone() {
        trusted_until = trusted_until.max(expiry(&authority));
        authorities
            .add(authority)
            .map_err(|error| Error::unusable(&path, error))?;
    }
    let authorities = Arc::new(authorities);
    let client_verifier =
        WebPkiClientVerifier::builder_with_provider(authorities.clone(), PROVIDER.clone())
            .build()
            .map_err(|error| Error::unusable(&path, error))?;

    let path = directory.join(CERTIFICATE_FILE);
    let chain = read_certificates(&path)?;
    bounded(chain.get(1..).unwrap_or_default()).map_err(|error| Error::unusable(&path, error))?;
    let identity = chain
        .first()
        .and_then(|own| Identity::from_certificate(own));
    let expires_at = chain
        .iter()
        .filter_map(|link| expiry(link))
        .chain(trusted_until)
        .min();
    let (identity, expires_at) = identity.zip(expires_at).ok_or_else(|| {
        Error::unusable(
            &path,
            "its subject needs one OU (the role) and one CN (the name)",
        )
    })?;

    let path = directory.join(KEY_FILE);
    let key = PrivateKeyDer::from_pem_file(&path).map_err(|error| Error::unusable(&path, error))?;
    let key = CertifiedKey::from_der(chain, key, &PROVIDER)
        .map_err(|error| Error::unusable(&path, error))?;
    roots.truncate(1);
    Ok(Credentials {
        stranger: Arc::new(CertifiedKey::new(roots, key.key.clone())),
        identity,
        expires_at,
        key: Arc::new(key),
        authorities,
        client_verifier,
    })
}

/// Reads every certificate in a PEM file.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| Error::unusable(path, error))
}
