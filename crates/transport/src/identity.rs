//! Who a certificate speaks for: its subject's `OU` is the role, and its `CN` the name.

use std::fmt;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{ASN1Time, AttributeTypeAndValue, X509Certificate};

/// The subject's `description`, where our authority notes the exact time of issue. `notBefore`
/// cannot tell: it is backdated for the sake of slow clocks, and counts whole seconds.
pub(crate) const ISSUED_AT_OID: [u64; 4] = [2, 5, 4, 13];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Controller,
    Host,
    Operator,
    Viewer,
    /// A guest's name is that of its disk.
    Guest,
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a role: use controller, host, operator, viewer or guest")]
pub struct UnknownRole(String);

/// The holder of a certificate, and what tells that certificate from others of the same holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    pub issued_at: Timestamp,
    pub serial: Serial,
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
    pub const ALL: [Self; 5] = [
        Self::Controller,
        Self::Host,
        Self::Operator,
        Self::Viewer,
        Self::Guest,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Host => "host",
            Self::Operator => "operator",
            Self::Viewer => "viewer",
            Self::Guest => "guest",
        }
    }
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
    /// Reads a DER certificate, without verifying it. A subject with no role or name, or with
    /// several, is nobody.
    pub fn from_certificate(der: &[u8]) -> Option<Self> {
        let certificate = parse(der)?;
        let subject = certificate.subject();
        let noted = subject.iter_attributes().filter(|attribute| {
            attribute
                .attr_type()
                .iter()
                .is_some_and(|arcs| arcs.eq(ISSUED_AT_OID))
        });
        Some(Self {
            role: only(subject.iter_organizational_unit())?.parse().ok()?,
            name: only(subject.iter_common_name())?.to_owned(),
            issued_at: only(noted)
                .and_then(|text| text.parse().ok())
                .or_else(|| timestamp(certificate.validity().not_before))?,
            serial: certificate.raw_serial_as_string().parse().ok()?,
        })
    }

    pub fn is(&self, role: Role, name: &str) -> bool {
        self.role == role && self.name == name
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role, self.name)
    }
}

pub(crate) fn expiry(der: &[u8]) -> Option<Timestamp> {
    timestamp(parse(der)?.validity().not_after)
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

fn only<'a>(mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>) -> Option<&'a str> {
    match (values.next(), values.next()) {
        (Some(value), None) => value.as_str().ok(),
        _ => None,
    }
}
