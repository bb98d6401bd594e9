//! Revoked certificates, and the test of whether an identity is among them.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;

use crate::identity::{Identity, Role, Serial};

/// The revoked certificates of one role and name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revocation {
    /// The role of the certificates' holder.
    pub role: Role,
    /// The name of the certificates' holder.
    pub name: String,
    /// Every certificate that was issued up to this time is revoked. This covers certificates that
    /// nobody has a record of, and leaves the name usable with a newer certificate.
    pub issued_until: Option<Timestamp>,
    /// These certificates are revoked whenever they were issued, so no clock affects them.
    pub serials: BTreeSet<Serial>,
}

impl Revocation {
    /// Whether this revocation includes the certificate that proved `identity`. Revoking a host
    /// revokes its libvirt service and its Nova too.
    pub fn covers(&self, identity: &Identity) -> bool {
        let is_hosts_service = self.role == Role::Host
            && (identity.is(Role::Libvirt, &self.name) || identity.is(Role::Nova, &self.name));
        (identity.is(self.role, &self.name) || is_hosts_service)
            && (self
                .issued_until
                .is_some_and(|until| identity.issued_at <= until)
                || self.serials.contains(&identity.serial))
    }
}

/// All the revocations that a process knows of. They are indexed by name, because every handshake
/// looks one up, and so does every open connection whenever they change.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Revocations(BTreeMap<String, Vec<Revocation>>);

impl Revocations {
    pub(crate) fn cover(&self, identity: &Identity) -> bool {
        let mut same_name = self.0.get(&identity.name).into_iter().flatten();
        same_name.any(|revocation| revocation.covers(identity))
    }
}

impl FromIterator<Revocation> for Revocations {
    fn from_iter<T: IntoIterator<Item = Revocation>>(revocations: T) -> Self {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for revocation in revocations {
            by_name
                .entry(revocation.name.clone())
                .or_default()
                .push(revocation);
        }
        Self(by_name)
    }
}
