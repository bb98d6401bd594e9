//! Keeps the certificates of a removed host from posing as the next host of its name.
//!
//! A removal revokes nothing, because the same machine may return with its copies. Its certificates end in the
//! transaction that gives the name to another data directory, if that one has a certificate from after the removal.
//!
//! For example, `ash` is removed on Monday, and a new machine joins as `ash` on Tuesday. All that was issued to `ash` until
//! Monday is then revoked. Had the new machine been given the old certificate, nothing could tell the two apart.

use tidewater_api::Revocation;
use tidewater_api::agent::Report;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{HostEntry, RegistryUpdate, Waiver, revocation_id};
use tidewater_ownership::HostName;
use tidewater_transport::{Identity, Role};

use crate::reminders::proven_standing;

/// What takes the place of the `entry` of a host that is removed now.
pub fn removal_waiver(entry: &HostEntry) -> Waiver {
    Waiver::RemovedAt {
        unix_seconds: tidewater_cluster::clock::unix_seconds(),
        tenure: entry.tenure,
    }
}

/// Adds to the `update` that registers `host` the revocation of its removed namesake's certificates, if `report` and
/// its `certificate` are a successor's.
pub fn revoke_predecessor(
    cluster: &Cluster,
    update: RegistryUpdate,
    host: &HostName,
    report: &Report,
    certificate: Option<&Identity>,
) -> RegistryUpdate {
    let catalog = cluster.catalog;
    let Some(Waiver::RemovedAt {
        unix_seconds,
        tenure,
    }) = catalog.waivers.get(host).map(|it| it.value)
    else {
        return update;
    };
    let has_returned =
        proven_standing(catalog, host, report).is_some_and(|it| it.tenure == tenure.unwrap_or(0));
    let id = revocation_id(Role::Host, host.as_str());
    let earlier = catalog.revocations.get(&id);
    let mut revocation = Revocation {
        at_unix_seconds: unix_seconds,
        ..Revocation::of_none(Role::Host, host.as_str())
    };
    let enforced = tidewater_transport::Revocation::from(&revocation);
    if has_returned || certificate.is_none_or(|it| enforced.covers(it)) {
        return update;
    }
    earlier.iter().for_each(|it| revocation.absorb(it));
    (update.replace(id.as_str(), earlier, &revocation))
        .note(format!("the certificates of the former {host} are revoked"))
}
