//! The cluster's certificate authority, which the `tidewater tls` commands use.
//!
//! An authority is a directory that holds its certificate, its private key, and a copy of every
//! certificate that it has issued. [`init`] creates one, [`issue`] signs a certificate with it, and
//! [`issued`] lists what it has signed. [`requests`] certifies keys that were made elsewhere.
//! Controllers and agents never need the authority's key.

mod numbering;
pub mod requests;
pub mod revocation_list;

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::DnsName;
use rustls::pki_types::pem::PemObject;
use tempfile::NamedTempFile;

pub use self::numbering::begin_series;
use crate::credentials::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, read_certificates};
use crate::error::Error;
use crate::identity::{DISK_ID_OID, DISK_ID_PREFIX, ISSUED_AT_OID, Identity, Role, expiry};

/// The name of the file that holds the authority's private key.
pub const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
/// The DNS name that every controller's certificate has, and no other. etcd must let in no certificate without it.
pub const CONTROLLERS_NAME: &str = "controllers.tidewater.internal";
/// Where an authority keeps a copy of each certificate that it issues, named by its serial number.
const ISSUED_DIRECTORY: &str = "issued";

const YEAR: Duration = Duration::from_hours(365 * 24);
/// How long a certificate is valid, unless the operator chooses otherwise.
pub const DEFAULT_VALIDITY: Duration = YEAR;
/// How long an authority is valid. It is meant to outlast the cluster, because replacing an
/// authority means reissuing every certificate.
const AUTHORITY_VALIDITY: Duration = YEAR.saturating_mul(20);
/// A certificate's validity starts this long before it is issued, so that it works at once on a
/// host whose clock is behind. An hour is a judgement.
const BACKDATING: Duration = Duration::from_hours(1);

/// The permissions of a file that only its owner may read.
pub const SECRET_MODE: u32 = 0o600;
/// The permissions of a file that anyone may read.
pub const PUBLIC_MODE: u32 = 0o644;

/// Creates a new authority in `directory`. Fails if the directory already holds one.
pub fn init(directory: &Path) -> Result<(), Error> {
    if [AUTHORITY_FILE, AUTHORITY_KEY_FILE]
        .iter()
        .any(|file| directory.join(file).exists())
    {
        return Err(Error::AuthorityExists(directory.to_owned()));
    }
    let name = "Tidewater cluster authority";
    let failed = |error: rcgen::Error| unissuable(name, error);
    let mut request = CertificateParams::default();
    describe(&mut request, name, AUTHORITY_VALIDITY);
    request.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    request.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = generate_key().map_err(failed)?;
    let certificate = request.self_signed(&key).map_err(failed)?;
    write_atomically(
        directory,
        AUTHORITY_KEY_FILE,
        &key.serialize_pem(),
        SECRET_MODE,
    )?;
    write_atomically(directory, AUTHORITY_FILE, &certificate.pem(), PUBLIC_MODE)
}

/// Issues a certificate to `role` and `name`, and writes it to the directory `out` with its new key
/// and the authority's certificate. That directory suits `--tls`, QEMU and libnbd. Issuing into the
/// same directory again renews the certificate.
///
/// `addresses` are the IP addresses and DNS names of a host or a controller. They default to those of
/// the certificate that is renewed, or else to loopback. Only other software checks them.
/// Tidewater checks the role and the name.
pub fn issue(
    authority: &Path,
    role: Role,
    name: &str,
    addresses: &[String],
    validity: Duration,
    out: &Path,
) -> Result<(), Error> {
    let addresses = match addresses {
        [] => renewed_addresses(role, name, out).unwrap_or_default(),
        given => given.to_vec(),
    };
    issue_as(
        authority,
        role,
        name,
        request(role, name, &addresses, validity)?,
        out,
    )
}

/// Like [`issue`], for a guest that may open only the disk with the id `disk_id`. No clock has a say in that.
pub fn issue_for_disk(
    authority: &Path,
    name: &str,
    disk_id: &str,
    validity: Duration,
    out: &Path,
) -> Result<(), Error> {
    let mut request = request(Role::Guest, name, &[], validity)?;
    (request.distinguished_name).push(
        DnType::from_oid(&DISK_ID_OID),
        format!("{DISK_ID_PREFIX}{disk_id}"),
    );
    issue_as(authority, Role::Guest, name, request, out)
}

fn issue_as(
    authority: &Path,
    role: Role,
    name: &str,
    request: CertificateParams,
    out: &Path,
) -> Result<(), Error> {
    let key = generate_key().map_err(|error| unissuable(name, error))?;
    let (trusted, certificate) = sign(authority, role, name, request, &key)?;
    record(authority, &certificate)?;
    install(out, &trusted, &key.serialize_pem(), &certificate)
}

/// The addresses in the certificate that `directory` has for this holder, if it has one.
fn renewed_addresses(role: Role, name: &str, directory: &Path) -> Option<Vec<String>> {
    let chain = read_certificates(&directory.join(CERTIFICATE_FILE)).ok()?;
    let der = chain.first()?;
    Identity::from_certificate(der).filter(|holder| holder.is(role, name))?;
    crate::identity::addresses(der)
}

/// Writes a directory for `--tls` from the authority's certificate, a key and the key's certificate,
/// all as PEM.
pub fn install(out: &Path, trusted: &str, key: &str, certificate: &str) -> Result<(), Error> {
    write_atomically(out, AUTHORITY_FILE, trusted, PUBLIC_MODE)?;
    write_atomically(out, KEY_FILE, key, SECRET_MODE)?;
    write_atomically(out, CERTIFICATE_FILE, certificate, PUBLIC_MODE)
}

/// Signs a certificate for `key`, and returns the authority's certificate and the new one, as PEM.
/// The caller must [`record`] it before giving it to anyone.
fn sign(
    authority: &Path,
    role: Role,
    name: &str,
    mut request: CertificateParams,
    key: &impl PublicKeyData,
) -> Result<(String, String), Error> {
    let (trusted, issuer) = load(authority)?;
    request.serial_number = Some(
        numbering::next_serial(authority, role, name)?
            .to_bytes()
            .into(),
    );
    let certificate = request
        .signed_by(key, &issuer)
        .map_err(|error| unissuable(name, error))?;
    Identity::from_certificate(certificate.der())
        .ok_or_else(|| unissuable(name, "the name does not fit in a certificate"))?;
    Ok((trusted, certificate.pem()))
}

/// Keeps a copy of a `certificate` in PEM that the authority has signed, so that every certificate in use
/// can be listed. It is harmless to repeat.
pub fn record(authority: &Path, certificate: &str) -> Result<(), Error> {
    let directory = authority.join(ISSUED_DIRECTORY);
    let identity = (CertificateDer::from_pem_slice(certificate.as_bytes()).ok())
        .and_then(|der| Identity::from_certificate(&der))
        .ok_or_else(|| Error::unusable(&directory, "a certificate has no role and name"))?;
    let file = format!("{}.pem", identity.serial);
    write_atomically(&directory, &file, certificate, PUBLIC_MODE)
}

/// A certificate that an authority has issued.
#[derive(Clone, Debug)]
pub struct Issued {
    /// The certificate's holder, time of issue and serial number.
    pub identity: Identity,
    /// The end of the certificate's validity.
    pub expires_at: Timestamp,
}

/// The certificates that [`issue`] has recorded in `authority`, oldest first.
pub fn issued(authority: &Path) -> Result<Vec<Issued>, Error> {
    // A mistyped directory must not pass for an authority that has issued nothing.
    read_certificates(&authority.join(AUTHORITY_FILE))?;
    let directory = authority.join(ISSUED_DIRECTORY);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.map_err(|error| Error::unusable(&directory, error))?,
    };
    let mut issued = Vec::new();
    for entry in entries {
        let path = entry
            .map_err(|error| Error::unusable(&directory, error))?
            .path();
        if path.extension().is_none_or(|extension| extension != "pem") {
            continue;
        }
        for der in read_certificates(&path)? {
            let (identity, expires_at) = Identity::from_certificate(&der)
                .zip(expiry(&der))
                .ok_or_else(|| Error::unusable(&path, "it has no role and name"))?;
            issued.push(Issued {
                identity,
                expires_at,
            });
        }
    }
    issued.sort_by_key(|certificate| certificate.identity.issued_at);
    Ok(issued)
}

/// Makes a key on the curve P-256. The library's default is P-384, whose handshakes cost several times
/// as much, and every host reconnects when a controller dies (`journal/scale.md`).
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Reads the authority's certificate, as PEM, and the key that signs for it.
fn load(authority: &Path) -> Result<(String, Issuer<'static, KeyPair>), Error> {
    let read = |path| fs::read_to_string(path).map_err(|error| Error::unusable(path, error));
    let trusted_path = authority.join(AUTHORITY_FILE);
    let key_path = authority.join(AUTHORITY_KEY_FILE);
    let trusted = read(&trusted_path)?;
    let signing_key =
        KeyPair::from_pem(&read(&key_path)?).map_err(|error| Error::unusable(&key_path, error))?;
    let issuer = Issuer::from_ca_cert_pem(&trusted, signing_key)
        .map_err(|error| Error::unusable(&trusted_path, error))?;
    Ok((trusted, issuer))
}

/// Validates the operator's input, and builds the contents of a holder's certificate.
fn request(
    role: Role,
    name: &str,
    addresses: &[String],
    validity: Duration,
) -> Result<CertificateParams, Error> {
    if name.is_empty() || name.contains(char::is_control) {
        return Err(unissuable(name, "give a name of printable characters"));
    }
    if validity > AUTHORITY_VALIDITY {
        return Err(unissuable(
            name,
            "it would outlive any authority: ask for 20 years at most",
        ));
    }
    let is_address = |text: &str| text.parse::<IpAddr>().is_ok() || DnsName::try_from(text).is_ok();
    if let Some(bad) = addresses.iter().find(|address| !is_address(address)) {
        let reason = format!("{bad:?} is not an address: give an IP or a DNS name, with no port");
        return Err(unissuable(name, reason));
    }
    let serves = matches!(role, Role::Controller | Role::Host);
    let mut addresses = match addresses {
        [] if serves => ["localhost", "127.0.0.1", "::1"].map(String::from).into(),
        given => given.to_vec(),
    };
    let is_named = (addresses.iter()).any(|it| it.eq_ignore_ascii_case(CONTROLLERS_NAME));
    if role == Role::Controller && !is_named {
        addresses.push(CONTROLLERS_NAME.to_owned());
    } else if role != Role::Controller && is_named {
        let reason =
            format!("{CONTROLLERS_NAME} lets its holder rewrite the registry: leave it out");
        return Err(unissuable(name, reason));
    }
    let mut request = CertificateParams::new(addresses).map_err(|error| unissuable(name, error))?;
    describe(&mut request, name, validity);
    request
        .distinguished_name
        .push(DnType::OrganizationalUnitName, role.as_str());
    request.is_ca = IsCa::ExplicitNoCa;
    request.use_authority_key_identifier_extension = true;
    // The basic key usage extension is left out. If it is present, QEMU demands key encipherment,
    // which an ECDSA key cannot do.
    request.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    request
        .extended_key_usages
        .extend(serves.then_some(ExtendedKeyUsagePurpose::ServerAuth));
    Ok(request)
}

/// Sets a certificate's validity period, its common name and its exact time of issue.
fn describe(request: &mut CertificateParams, name: &str, validity: Duration) {
    let now = SystemTime::now();
    let issued_at = Timestamp::now();
    request.not_before = (now - BACKDATING).into();
    request.not_after = (now + validity).into();
    request.distinguished_name = DistinguishedName::new();
    request.distinguished_name.push(DnType::CommonName, name);
    request
        .distinguished_name
        .push(DnType::from_oid(&ISSUED_AT_OID), issued_at.to_string());
}

fn unissuable(name: &str, reason: impl ToString) -> Error {
    Error::Unissuable {
        name: name.to_owned(),
        reason: reason.to_string(),
    }
}

/// Writes a file durably, through a rename. A process that reads the directory meanwhile sees the
/// whole old file or the whole new one. A daemon that could read the old file can read the new one,
/// because that gets the same owner and group if the caller may give it away.
pub fn write_atomically(
    directory: &Path,
    name: &str,
    contents: &(impl AsRef<[u8]> + ?Sized),
    mode: u32,
) -> Result<(), Error> {
    const GROUP_MAY_READ: u32 = 0o040;
    let path = directory.join(name);
    let write = || -> io::Result<()> {
        fs::create_dir_all(directory)?;
        let mut file = NamedTempFile::new_in(directory)?;
        let mut mode = mode;
        if let Ok(old) = path.metadata() {
            match fchown(file.as_file(), Some(old.uid()), Some(old.gid())) {
                Ok(()) => mode |= old.mode() & GROUP_MAY_READ,
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
        }
        file.as_file()
            .set_permissions(Permissions::from_mode(mode))?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(directory)?.sync_all()
    };
    write().map_err(|reason| Error::Unwritable { path, reason })
}
