//! Remembers the callers' certificates whose issuers' clocks were ahead. A revocation of all that was issued until now
//! would miss those, unless it bars the name, which it does not for a host and its services.

use jiff::Timestamp;
use parking_lot::Mutex;
use tidewater_transport::Identity;

/// See the module's documentation.
#[derive(Debug, Default)]
pub(crate) struct Postdated(Mutex<Vec<Identity>>);

impl Postdated {
    pub(crate) fn note(&self, certificate: &Identity) {
        let now = Timestamp::now();
        if certificate.issued_at > now {
            let mut known = self.0.lock();
            known.retain(|it| it.issued_at > now && it != certificate);
            known.push(certificate.clone());
        }
    }

    pub(crate) fn all(&self) -> Vec<Identity> {
        self.0.lock().clone()
    }
}
