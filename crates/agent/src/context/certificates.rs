//! The newest certificates with which guests have opened disks on this host.
//!
//! A later disk of the same name refuses them by their dates. One whose issuer's clock was ahead would escape that, so
//! they are stored and reported, and the deletion of their disk revokes those that are dated after it.

use std::path::Path;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::agent::GuestCertificate;
use tidewater_ownership::DiskId;
use tidewater_transport::{Identity, Role};

use super::Remembered;

/// An older certificate is in the past for the controllers too, since certificates allow clocks no more skew than this.
const AGE_MAX: SignedDuration = SignedDuration::from_hours(1);
/// This bounds a report. The oldest make way. It is a judgement.
const COUNT_MAX: usize = 256;

/// The certificates, the newest first.
#[derive(Debug)]
pub(crate) struct RecentCertificates(Remembered<Vec<GuestCertificate>>);

impl RecentCertificates {
    /// Reads those that were stored in the `data` directory.
    pub(crate) fn load(data: &Path) -> Self {
        Self(Remembered::load(data.join("certificates.json")))
    }

    /// See [`Remembered::keep_stored`].
    pub(crate) fn keep_stored(&self) -> impl Future<Output = ()> + use<> {
        self.0.keep_stored()
    }

    /// Notes that `client` has opened `disk`. Returns whether that is news.
    pub(crate) fn note(&self, client: &Identity, disk: DiskId) -> bool {
        let shown = GuestCertificate {
            disk,
            serial: client.serial.clone(),
            issued_at: client.issued_at,
        };
        let is_news =
            client.role == Role::Guest && is_recent(&shown) && !self.0.borrow().contains(&shown);
        if is_news {
            self.0.change(|known| {
                known.retain(|it| is_recent(it) && *it != shown);
                let place = known.partition_point(|it| it.issued_at > shown.issued_at);
                known.insert(place, shown);
                known.truncate(COUNT_MAX);
            });
        }
        is_news
    }

    pub(crate) fn to_report(&self) -> Vec<GuestCertificate> {
        let known = self.0.borrow();
        known.iter().filter(|it| is_recent(it)).cloned().collect()
    }
}

fn is_recent(certificate: &GuestCertificate) -> bool {
    certificate.issued_at > Timestamp::now() - AGE_MAX
}
