//! Certificates that were issued, and those that were revoked.

use jiff::Timestamp;
use serde::Serialize;
use tidewater_api::Revocation;
use tidewater_transport::authority::Issued;
use tidewater_transport::{Role, Serial};

use super::layout::{Row, cells, joined, moment, or_dash};

/// One entry of `tls list`.
#[derive(Debug, Serialize)]
pub(crate) struct ListedCertificate {
    role: Role,
    name: String,
    serial: Serial,
    issued_at: Timestamp,
    expires_at: Timestamp,
}

impl From<Issued> for ListedCertificate {
    fn from(issued: Issued) -> Self {
        let Issued {
            identity,
            expires_at,
        } = issued;
        Self {
            role: identity.role,
            name: identity.name,
            serial: identity.serial,
            issued_at: identity.issued_at,
            expires_at,
        }
    }
}

impl Row for ListedCertificate {
    const HEADINGS: &[&str] = &["ROLE", "NAME", "SERIAL", "ISSUED", "EXPIRES"];
    const WHEN_NONE: &str = "This authority has no record of any certificate.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.role,
            self.name,
            self.serial,
            moment(self.issued_at),
            moment(self.expires_at)
        ]
    }
}

impl Row for Revocation {
    const HEADINGS: &[&str] = &["ROLE", "NAME", "ALL ISSUED UNTIL", "SERIALS", "BARRED"];
    const WHEN_NONE: &str = "No certificate has been revoked.";

    fn cells(&self) -> Vec<String> {
        let until = tidewater_transport::Revocation::from(self).issued_until;
        let serials = Vec::from_iter(&self.serials);
        cells![
            self.role,
            self.name,
            or_dash(until.map(moment)),
            joined(&serials),
            or_dash(self.series.map(|_| "yes"))
        ]
    }
}
