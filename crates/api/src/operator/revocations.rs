//! Revoking certificates.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_transport::{Bar, Role, Serial};
use utoipa::ToSchema;

/// A request to revoke certificates of one role and name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    /// `controller`, `host`, `libvirt`, `operator`, `maintainer`, `viewer` or `guest`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The name in the certificates.
    pub name: String,
    /// The serial numbers of certificates to revoke, in hexadecimal.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub serials: BTreeSet<Serial>,
    /// Also revokes every other certificate that was issued to this role and name until now. The name
    /// of a controller, an operator, a viewer, Cinder or a bridge is then barred. See the revocation's `series`.
    #[serde(default)]
    pub every_certificate: bool,
    /// Without this or a serial number, the name must be one that the cluster knows: a host, a
    /// disk for a guest, or a name that was revoked before.
    #[serde(default)]
    pub allow_unknown_name: bool,
}

/// A request to accept one new certificate of a name that is barred.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Admit {
    /// The role in the certificate.
    #[schema(value_type = String)]
    pub role: Role,
    /// The name in the certificate.
    pub name: String,
    /// Its serial number, in hexadecimal.
    #[schema(value_type = String)]
    pub serial: Serial,
    /// When it was issued, which must be after the revocation.
    #[schema(value_type = String, format = DateTime)]
    pub issued_at: Timestamp,
}

/// The revoked certificates of one role and name. The registry stores this, and agents are sent it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Revocation {
    /// The role in the certificates.
    #[schema(value_type = String)]
    pub role: Role,
    /// The name in the certificates.
    pub name: String,
    /// Every certificate that was issued until this time is revoked. It is 0 if only the
    /// certificates in `serials` are.
    pub at_unix_seconds: u64,
    /// The serial numbers of certificates that are revoked whenever they were issued.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub serials: BTreeSet<Serial>,
    /// How often the name has been barred, if it has. Its only certificates that work are then those in `admitted`, and
    /// those that the authority has issued since `tls revoke --authority` told it this number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series: Option<u32>,
    /// The serial numbers that have been admitted since the name was last barred.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub admitted: BTreeSet<Serial>,
    /// A keyed hash that no host can forge. It is only in orders, so that a host can give the revocation
    /// back to a registry that has lost it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub proof: Option<u64>,
}

impl Revocation {
    /// X.509 allows a common name 64 characters, and a disk's name may be longer than that.
    pub const NAME_BYTES_MAX: usize = 256;
    /// Every host is sent every revocation. This is more than two years of daily certificates.
    pub const SERIALS_MAX: usize = 1024;

    /// An entry for `role` and `name` that revokes nothing yet.
    pub fn of_none(role: Role, name: &str) -> Self {
        Self {
            role,
            name: name.to_owned(),
            at_unix_seconds: 0,
            serials: BTreeSet::new(),
            series: None,
            admitted: BTreeSet::new(),
            proof: None,
        }
    }

    /// Whether this has every decision that `other` has.
    pub fn includes(&self, other: &Self) -> bool {
        (self.role, &self.name) == (other.role, &other.name)
            && self.at_unix_seconds >= other.at_unix_seconds
            && self.serials.is_superset(&other.serials)
            && (self.series > other.series
                || (self.series == other.series && self.admitted.is_superset(&other.admitted)))
    }

    /// Adds the decisions of `other`, which is about the same name. A later bar voids the admissions of an earlier one.
    pub fn absorb(&mut self, other: &Self) {
        self.at_unix_seconds = self.at_unix_seconds.max(other.at_unix_seconds);
        self.serials.extend(other.serials.iter().cloned());
        if other.series > self.series {
            self.series = other.series;
            self.admitted.clear();
        }
        if other.series == self.series {
            self.admitted.extend(other.admitted.iter().cloned());
        }
    }
}

impl From<&Revocation> for tidewater_transport::Revocation {
    fn from(stored: &Revocation) -> Self {
        let seconds = i64::try_from(stored.at_unix_seconds).unwrap_or(i64::MAX);
        let until = Timestamp::from_second(seconds).unwrap_or(Timestamp::MAX);
        Self {
            role: stored.role,
            name: stored.name.clone(),
            issued_until: (seconds > 0).then_some(until),
            serials: stored.serials.clone(),
            bar: stored.series.map(|series| Bar {
                series,
                admitted: stored.admitted.clone(),
            }),
        }
    }
}
