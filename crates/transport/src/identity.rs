//! The identity in a certificate. The subject's organizational unit (`OU`) is the holder's role,
//! and its common name (`CN`) is the holder's name.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;
use x509_parser::prelude::{ASN1Time, AttributeTypeAndValue, X509Certificate};

/// The subject's `description` attribute, in which Tidewater's authority records the exact time of
/// issue. A revocation needs that time. `notBefore` does not give it, because it is backdated for
/// the sake of slow clocks, and counts only whole seconds.
pub(crate) const ISSUED_AT_OID: [u64; 4] = [2, 5, 4, 13];

/// The subject's `serialNumber` attribute, in which a guest's certificate may have its disk's id.
pub(crate) const DISK_ID_OID: [u64; 4] = [2, 5, 4, 5];
/// Comes before that id, because another authority may use the attribute for something else.
pub(crate) const DISK_ID_PREFIX: &str = "disk ";

/// The kind of holder that a certificate was issued to, which determines what it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A controller process.
    Controller,
    /// A host's agent. The name is the host's name.
    Host,
    /// A person or program that may change the cluster.
    Operator,
    /// A person or program that may read the cluster's state, and change nothing.
    Viewer,
    /// A client of one disk. The name is the disk's name.
    Guest,
    /// A host's libvirt service and hook, which run as root. The name is the host's name.
    Libvirt,
    /// OpenStack's volume service, which manages the disks that are named like its volumes.
    Cinder,
    /// OpenStack's compute service on one host, which hands volumes over. The name is the host's name.
    Nova,
    /// The service that tells the controllers about Nova, and asks Nova for their migrations.
    Bridge,
    /// A person or program that may empty and patch hosts, and fail them over, but can neither read nor destroy data.
    Maintainer,
    /// A program that makes backups and reads them.
    Backup,
}

/// The text that was given is not the name of a [`Role`].
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a role: use controller, host, libvirt, operator, maintainer, viewer, backup, guest, cinder, nova or bridge"
)]
pub struct UnknownRole(String);

/// The holder of a certificate, and the fields that distinguish that certificate from the holder's
/// others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The holder's role.
    pub role: Role,
    /// The holder's name, which is meaningful only together with the role.
    pub name: String,
    /// When the certificate was issued, by the issuer's clock. For a certificate from another
    /// authority's software, this is the start of its validity.
    pub issued_at: Timestamp,
    /// The certificate's serial number.
    pub serial: Serial,
    /// The id of the only disk that a guest may open, if its certificate names one.
    pub disk_id: Option<String>,
}

/// A certificate's serial number, as lowercase hexadecimal digits with no leading zeroes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Serial(String);

/// The text that was given is not a serial number.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a serial number: give up to {SERIAL_DIGITS_MAX} hexadecimal digits")]
pub struct InvalidSerial(String);

/// RFC 5280 allows 20 bytes. This leaves room for authorities that exceed the limit.
const SERIAL_DIGITS_MAX: usize = 128;

impl FromStr for Serial {
    type Err = InvalidSerial;

    /// Also accepts what OpenSSL prints: capital letters, leading zeroes and colons.
    fn from_str(text: &str) -> Result<Self, InvalidSerial> {
        let digits = text.replace(':', "").to_ascii_lowercase();
        let is_hexadecimal = digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        if !is_hexadecimal || !(1..=SERIAL_DIGITS_MAX).contains(&digits.len()) {
            return Err(InvalidSerial(text.to_owned()));
        }
        Ok(Self(match digits.trim_start_matches('0') {
            "" => "0".to_owned(),
            significant => significant.to_owned(),
        }))
    }
}

impl Serial {
    /// The number in big-endian bytes.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let digits = format!("{:0>1$}", self.0, self.0.len().next_multiple_of(2));
        let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).expect("it was parsed as hex");
        (0..digits.len()).step_by(2).map(byte).collect()
    }
}

impl TryFrom<String> for Serial {
    type Error = InvalidSerial;

    fn try_from(text: String) -> Result<Self, InvalidSerial> {
        text.parse()
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 11] = [
        Self::Controller,
        Self::Host,
        Self::Operator,
        Self::Viewer,
        Self::Guest,
        Self::Libvirt,
        Self::Cinder,
        Self::Nova,
        Self::Bridge,
        Self::Maintainer,
        Self::Backup,
    ];

    /// Returns the role as it is spelled in a certificate and on the command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Host => "host",
            Self::Operator => "operator",
            Self::Viewer => "viewer",
            Self::Guest => "guest",
            Self::Libvirt => "libvirt",
            Self::Cinder => "cinder",
            Self::Nova => "nova",
            Self::Bridge => "bridge",
            Self::Maintainer => "maintainer",
            Self::Backup => "backup",
        }
    }
}

/// Whether a disk is named like a volume of OpenStack, by a UUID in lowercase. The roles [`Role::Cinder`] and
/// [`Role::Nova`] reach no other disk.
pub fn is_volume_name(disk: &str) -> bool {
    let is_allowed = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f' | b'-');
    disk.bytes().all(is_allowed) && disk.split('-').map(str::len).eq([8, 4, 4, 4, 12])
}

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(text: &str) -> Result<Self, UnknownRole> {
        let role = Self::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| UnknownRole(text.to_owned()))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl Identity {
    /// Reads the identity in a DER certificate, without verifying the certificate. Returns `None`
    /// unless the subject has exactly one role and exactly one name.
    pub fn from_certificate(der: &[u8]) -> Option<Self> {
        let certificate = parse(der)?;
        let subject = certificate.subject();
        let noted = |oid: [u64; 4]| {
            only(subject.iter_attributes().filter(|attribute| {
                (attribute.attr_type().iter()).is_some_and(|arcs| arcs.eq(oid))
            }))
        };
        Some(Self {
            role: only(subject.iter_organizational_unit())?.parse().ok()?,
            name: only(subject.iter_common_name())?.to_owned(),
            issued_at: noted(ISSUED_AT_OID)
                .and_then(|text| text.parse().ok())
                .or_else(|| timestamp(certificate.validity().not_before))?,
            serial: certificate.raw_serial_as_string().parse().ok()?,
            disk_id: (noted(DISK_ID_OID).and_then(|it| it.strip_prefix(DISK_ID_PREFIX)))
                .map(str::to_owned),
        })
    }

    /// Whether the holder has this role and this name.
    pub fn is(&self, role: Role, name: &str) -> bool {
        self.role == role && self.name == name
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role, self.name)
    }
}

/// Returns the end of a DER certificate's validity, or `None` if it cannot be parsed.
pub fn expiry(der: &[u8]) -> Option<Timestamp> {
    timestamp(parse(der)?.validity().not_after)
}

/// Returns the IP addresses and DNS names in a DER certificate.
pub(crate) fn addresses(der: &[u8]) -> Option<Vec<String>> {
    let certificate = parse(der)?;
    let names = certificate.subject_alternative_name().ok()??;
    let address = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
            .ok()
            .map(|address| address.to_string()),
        _ => None,
    };
    Some((names.value.general_names.iter().filter_map(address)).collect())
}

fn parse(der: &[u8]) -> Option<X509Certificate<'_>> {
    x509_parser::parse_x509_certificate(der)
        .ok()
        .map(|(_, certificate)| certificate)
}

fn timestamp(time: ASN1Time) -> Option<Timestamp> {
    // "Never expires" is written as the last second of 9999, which is just past `MAX`.
    Timestamp::from_second(time.timestamp().min(Timestamp::MAX.as_second())).ok()
}

/// Returns the text of an attribute that appears exactly once.
fn only<'a>(mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> Option<&'a str> {
    match (values.next(), values.next()) {
        (Some(value), None) => value.as_str().ok(),
        _ => None,
    }
}
