//! Proof that a certificate's holder has connected to a host.
//!
//! A host that forwards a guest's I/O to the disk's owner must show that the guest really connected
//! to it. A certificate is public, so the certificate alone proves nothing. The proof adds the
//! signature that the certificate's key made during a TLS handshake. Under TLS 1.3, only the server
//! of that handshake has seen the signature.
//!
//! The proof does not say which server that was, or when. Any host that is shown a proof can
//! therefore present it again. For that reason only a guest's certificate makes a proof. An operator's opens every
//! disk, and any server that it was ever shown to, even for its metrics, could use it for that.

use std::fmt;

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, Error};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::credentials::PROVIDER;
use crate::identity::{Identity, Role, expiry};
use crate::trust::Trust;

/// The first bytes of what a client signs in a TLS 1.2 and in a TLS 1.3 handshake. A proof must
/// begin with one of these. Otherwise a certificate signing request could pass as a proof, since it
/// is signed by the same key and is not secret.
const HANDSHAKE_BEGINNINGS: [&[u8]; 2] = [&[1], &[b' '; 64]];

/// A client's certificate, with the signature that the client made during a TLS handshake.
///
/// A server gets one from [`Connection::cert_proof`](crate::Connection::cert_proof), and another
/// host checks it with [`Security::verify_cert_proof`](crate::Security::verify_cert_proof).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCertProof {
    /// The holder's certificate and then any intermediates, each in DER.
    pub chain: Vec<Vec<u8>>,
    /// The handshake message that the client signed.
    pub signed: Vec<u8>,
    /// The signature of `signed`, made with the certificate's key.
    pub signature: Vec<u8>,
}

impl ClientCertProof {
    /// Checks the certificate and the signature, and returns the holder's identity.
    ///
    /// The certificate is accepted even if it has expired. Expiry does not end an open connection, so it
    /// must not end one when the disk next moves either.
    pub(crate) fn verify(&self, trust: &Trust) -> Result<Identity, Error> {
        let chain: Vec<_> = self
            .chain
            .iter()
            .map(|der| CertificateDer::from(&der[..]))
            .collect();
        let (own, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        let identity = trust.identify(own)?;
        if identity.role != Role::Guest {
            let why = format!("{identity} is no guest, and may not open a disk by a proof");
            return Err(Error::General(why));
        }
        let expired_at = chain.iter().filter_map(|link| expiry(link)).min();
        let last_moment = expired_at
            .and_then(|at| at.as_duration().try_into().ok())
            .map(UnixTime::since_unix_epoch);
        let now = UnixTime::now();
        let moment = last_moment.map_or(now, |last| last.min(now));
        trust
            .directory
            .current()
            .verify_client(own, intermediates, moment)?;

        // The verifier has just parsed this certificate, so no error is expected here.
        let key = EndEntityCert::try_from(own).map_err(|_| CertificateError::BadEncoding)?;
        let is_signed = PROVIDER
            .signature_verification_algorithms
            .all
            .iter()
            .any(|algorithm| {
                key.verify_signature(*algorithm, &self.signed, &self.signature)
                    .is_ok()
            });
        let is_handshake = HANDSHAKE_BEGINNINGS
            .iter()
            .any(|beginning| self.signed.starts_with(beginning));
        if is_signed && is_handshake {
            Ok(identity)
        } else {
            Err(CertificateError::BadSignature.into())
        }
    }
}

/// A proof gives access to a disk, so its contents are kept out of logs.
impl fmt::Debug for ClientCertProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientCertProof")
            .finish_non_exhaustive()
    }
}
