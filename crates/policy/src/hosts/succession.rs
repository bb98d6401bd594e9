//! Keeps the certificates of a former host from posing as the next host of its name.
//!
//! A removal revokes nothing, because the same machine may return with its copies. Its certificates end in the
//! transaction that gives the name to another data directory, if that one has a certificate from after the removal.
//! For a host that is replaced without a removal, its last sign of life counts as that moment.
//!
//! For example, `ash` is removed on Monday, and a new machine joins as `ash` on Tuesday. All that was issued to `ash` until
//! Monday is then revoked. Had the new machine been given the old certificate, nothing could tell the two apart.

use std::time::Duration;

use tidewater_api::Revocation;
use tidewater_api::agent::Report;
use tidewater_cluster::store::{HostEntry, RegistryUpdate, Waiver, revocation_id};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;
use tidewater_transport::{Identity, Role};

use crate::reminders::proven_standing;

/// What takes the place of the `entry` of a host that is removed now.
pub fn removal_waiver(entry: &HostEntry) -> Waiver {
    Waiver::RemovedAt {
        unix_seconds: clock::unix_seconds(),
        tenure: entry.tenure,
    }
}

/// Adds to the `update` that registers `host` the revocation of its namesake's certificates, if `report` and its
/// `certificate` are a successor's. `replaced` is the entry of another agent that has had the name until now.
pub fn revoke_predecessor(
    cluster: &Cluster,
    update: RegistryUpdate,
    host: &HostName,
    replaced: Option<&HostEntry>,
    report: &Report,
    certificate: Option<&Identity>,
) -> RegistryUpdate {
    let catalog = cluster.catalog;
    let proven = proven_standing(catalog, host, report).map(|it| it.tenure);
    let ends = match (replaced, catalog.waivers.get(host).map(|it| it.value)) {
        (
            _,
            Some(Waiver::RemovedAt {
                unix_seconds,
                tenure,
            }),
        ) if proven != Some(tenure.unwrap_or(0)) => [Some(unix_seconds), None],
        (Some(entry), _) if proven.is_none() => last_signs(cluster, host, entry),
        _ => return update,
    };
    let revocations = ends
        .into_iter()
        .flatten()
        .map(|at_unix_seconds| Revocation {
            at_unix_seconds,
            ..Revocation::of_none(Role::Host, host.as_str())
        });
    let spares_successor = |revocation: &Revocation| {
        certificate.is_some_and(|it| !tidewater_transport::Revocation::from(revocation).covers(it))
    };
    let Some(mut revocation) = revocations
        .filter(spares_successor)
        .max_by_key(|it| it.at_unix_seconds)
    else {
        return update;
    };
    let id = revocation_id(Role::Host, host.as_str());
    let earlier = catalog.revocations.get(&id);
    earlier.iter().for_each(|it| revocation.absorb(it));
    (update.replace(id.as_str(), earlier, &revocation))
        .note(format!("the certificates of the former {host} are revoked"))
}

/// Two Unix times at which the agent of `entry` had its certificate: when this leader last heard it, and when it got its name.
/// Both are rounded up.
fn last_signs(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> [Option<u64>; 2] {
    let silence = (cluster.host_status(host))
        .map(|it| Duration::from_secs_f64((cluster.now - it.received).max(0.0)).as_secs());
    [
        silence.map(|seconds| (clock::unix_seconds() + 1).saturating_sub(seconds)),
        entry.tenure.map(|millis| millis.div_ceil(1000)),
    ]
}
