//! Revoked certificates, and the test of whether an identity is among them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;

use crate::identity::{Identity, Role, Serial};
use crate::series::Series;

/// How many of a controller's ended series are [numbered](Revocation::numbered). This only bounds the work.
const NUMBERED_SERIES_MAX: u32 = 16;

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
    /// If the name is barred, every certificate is revoked but the ones that this lets in.
    pub bar: Option<Bar>,
}

/// The certificates of a barred name that are known to be newer than its revocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bar {
    /// The number of the [`Series`] that was begun by that revocation.
    pub series: u32,
    /// Those of other series that an operator has admitted since.
    pub admitted: BTreeSet<Serial>,
}

impl Bar {
    fn keeps_out(&self, it: &Identity) -> bool {
        !Series::new(it.role, &it.name, self.series).has(&it.serial)
            && !self.admitted.contains(&it.serial)
    }
}

/// The role and the name of the [`Revocation`] that is about the holder with this `role` and `name`.
///
/// Every controller and agent must be able to read every revocation, so a role that the previous release does
/// not know is filed as a guest, under a name that no disk can have. A role's place never changes once it is released.
pub fn filed_under(role: Role, name: &str) -> (Role, Cow<'_, str>) {
    match role {
        Role::Cinder | Role::Nova | Role::Bridge | Role::Maintainer => {
            (Role::Guest, format!("{role}:{name}").into())
        }
        Role::Controller
        | Role::Host
        | Role::Operator
        | Role::Viewer
        | Role::Guest
        | Role::Libvirt
        | Role::Backup => (role, name.into()),
    }
}

impl Revocation {
    /// Whether this revocation includes the certificate that proved `identity`. Revoking a host
    /// revokes its libvirt service and its Nova too.
    pub fn covers(&self, identity: &Identity) -> bool {
        let is_hosts_service = self.role == Role::Host
            && (identity.is(Role::Libvirt, &self.name) || identity.is(Role::Nova, &self.name));
        let (role, name) = filed_under(identity.role, &identity.name);
        ((role == self.role && name == self.name) || is_hosts_service)
            && (self
                .issued_until
                .is_some_and(|until| identity.issued_at <= until)
                || self.serials.contains(&identity.serial)
                || self.bar.as_ref().is_some_and(|bar| bar.keeps_out(identity)))
    }

    /// The serial numbers for a list such as etcd's. For a controller they include all of the series that have ended,
    /// whether or not those were issued.
    pub fn numbered(&self) -> impl Iterator<Item = Serial> {
        let bar = self.bar.as_ref().filter(|_| self.role == Role::Controller);
        let current = bar.map_or(0, |bar| bar.series);
        let ended = (current.saturating_sub(NUMBERED_SERIES_MAX)..current)
            .flat_map(|number| Series::new(self.role, &self.name, number).of_controller());
        self.serials.iter().cloned().chain(ended)
    }
}

/// All the revocations that a process knows of. They are indexed by name, because every handshake
/// looks one up, and so does every open connection whenever they change.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Revocations(BTreeMap<String, Vec<Revocation>>);

impl Revocations {
    pub(crate) fn cover(&self, identity: &Identity) -> bool {
        let (_, filed_name) = filed_under(identity.role, &identity.name);
        let names = [identity.name.as_str(), &filed_name];
        let mut same_name = names.into_iter().filter_map(|it| self.0.get(it)).flatten();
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
