//! Certificate revocation lists in DER, for software that does not ask the cluster.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

use jiff::Timestamp;
use rcgen::{
    CertificateParams, CertificateRevocationListParams, Issuer, KeyIdMethod, KeyPair,
    RevokedCertParams,
};

use super::{AUTHORITY_VALIDITY, BACKDATING, generate_key, issued, load, unissuable};
use crate::error::Error;
use crate::identity::Serial;
use crate::revocation::Revocation;

/// Has `authority` sign a list of the serial numbers in `revocations`, and those of the [`issued`] certificates that
/// they cover.
pub fn signed(authority: &Path, revocations: &[Revocation]) -> Result<Vec<u8>, Error> {
    let issued = issued(authority)?.into_iter().map(|issued| issued.identity);
    let covered = issued.filter(|identity| revocations.iter().any(|entry| entry.covers(identity)));
    let listed = revocations.iter().flat_map(Revocation::numbered);
    let serials = covered.map(|identity| identity.serial).chain(listed);
    encode(&serials.collect(), &load(authority)?.1)
        .map_err(|error| Error::unusable(authority, error))
}

/// Makes a list that is signed with a key which nobody trusts. etcd does not check the signature of its list.
pub fn unsigned(serials: &BTreeSet<Serial>) -> Result<Vec<u8>, Error> {
    generate_key()
        .and_then(|key| encode(serials, &Issuer::new(CertificateParams::default(), key)))
        .map_err(|error| unissuable("a revocation list", error))
}

/// The serial numbers in a list in DER or PEM, unless it cannot be parsed.
pub fn serials(list: &[u8]) -> Option<BTreeSet<Serial>> {
    let pem = x509_parser::pem::parse_x509_pem(list).ok();
    let der = pem.as_ref().map_or(list, |(_, pem)| &pem.contents);
    let (_, list) = x509_parser::parse_x509_crl(der).ok()?;
    let revoked = list.iter_revoked_certificates();
    revoked
        .map(|it| it.raw_serial_as_string().parse().ok())
        .collect()
}

fn encode(
    serials: &BTreeSet<Serial>,
    issuer: &Issuer<'_, KeyPair>,
) -> Result<Vec<u8>, rcgen::Error> {
    let now = SystemTime::now();
    let revoke = |serial: &Serial| RevokedCertParams {
        serial_number: serial.to_bytes().into(),
        revocation_time: now.into(),
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: (now - BACKDATING).into(),
        next_update: (now + AUTHORITY_VALIDITY).into(),
        crl_number: Timestamp::now().as_second().unsigned_abs().into(),
        issuing_distribution_point: None,
        revoked_certs: serials.iter().map(revoke).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    Ok(list.signed_by(issuer)?.der().to_vec())
}
