//! What a host shows another, to prove that it has been talking to a certificate's holder.
//!
//! A certificate is public, so it proves nothing alone. A voucher adds the signature that its key
//! made during a handshake, which under TLS 1.3 only that handshake's server has seen. It does not
//! say which server that was, or when: whoever is shown a voucher can show it again.

use std::fmt;

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, Error};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::credentials::PROVIDER;
use crate::identity::{Identity, Role, expiry};
use crate::trust::Trust;

/// How what a client signs begins, in TLS 1.2 and in 1.3. A certificate request is signed by the
/// same key, and is no secret, but begins with neither.
const HANDSHAKE_BEGINNINGS: [&[u8]; 2] = [&[1], &[b' '; 64]];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCertProof {
    /// The holder's certificate, and then any intermediates.
    pub chain: Vec<Vec<u8>>,
    pub signed: Vec<u8>,
    pub signature: Vec<u8>,
}

impl ClientCertProof {
    /// A guest's certificate may have expired since it connected. That ends no connection, so it
    /// must not end one at the disk's next move either. An operator's opens too much for that.
    pub(crate) fn verify(&self, trust: &Trust) -> Result<Identity, Error> {
        let chain: Vec<_> = self
            .chain
            .iter()
            .map(|der| CertificateDer::from(&der[..]))
            .collect();
        let (own, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        let identity = trust.identify(own)?;
        let expired_at = chain.iter().filter_map(|link| expiry(link)).min();
        let last_moment = expired_at
            .filter(|_| identity.role == Role::Guest)
            .and_then(|at| at.as_duration().try_into().ok())
            .map(UnixTime::since_unix_epoch);
        let now = UnixTime::now();
        let moment = last_moment.map_or(now, |last| last.min(now));
        trust
            .directory
            .current()
            .client_verifier
            .verify_client_cert(own, intermediates, moment)?;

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

/// It opens a disk, so it stays out of logs.
impl fmt::Debug for ClientCertProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientCertProof")
            .finish_non_exhaustive()
    }
}
