//! Keeps the certificates of a disk's guests from opening a later disk of its name.
//!
//! A disk whose name is known to have been used opens only to certificates that name its id, because a date is only as good
//! as its issuer's clock. Where the registry cannot tell whether the name has been used, it takes the latest time at which
//! it could have been, and agents refuse any older certificate. The new disk's id says which it is. So a deletion adds
//! nothing to the revocations, which every host is sent.
//!
//! For example, `db` is deleted on Monday, the registry restarts cold on Tuesday, and `db` and `web` are made on Wednesday.
//! The guest of `db` needs a certificate with its id. The registry may have forgotten a `web`, so that one refuses all that
//! was issued before Tuesday.

use std::collections::BTreeSet;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::Revocation;
use tidewater_cluster::store::{Catalog, Generation, RegistryUpdate, Tombstone, revocation_id};
use tidewater_cluster::{Cluster, clock, own_name};
use tidewater_ownership::{DiskId, DiskName, DiskRecord, NAME_NEVER_FREED};
use tidewater_transport::{Role, Serial};

/// A stored time that is further ahead than this is from a clock that was wrong. Certificates allow clocks as much.
const SKEW_MAX: SignedDuration = SignedDuration::from_hours(1);

/// The Unix time in milliseconds from which a certificate without a disk's id opens a new disk of this `name`.
pub(super) fn trusted_from(cluster: &Cluster, name: &DiskName) -> u64 {
    let is_namesake = |id| (cluster.catalog.tombstones.get(&id)).is_none_or(|it| it.name.is_some());
    match former_disks(cluster, name).any(|(id, _)| is_namesake(id)) {
        true => NAME_NEVER_FREED,
        // The time is rounded up.
        false => (freed_at(cluster, name).as_millisecond() + 1)
            .max(0)
            .unsigned_abs(),
    }
}

/// The latest time at which a disk that is gone, or is now listed under another name, can have had `name`.
fn freed_at(cluster: &Cluster, name: &DiskName) -> Timestamp {
    let (catalog, now) = (cluster.catalog, Timestamp::now());
    let forgotten = (catalog.generation.as_ref())
        .filter(|generation| may_have_forgotten(catalog, generation))
        .map(|generation| clock::from_unix_millis(generation.number));
    let times = former_disks(cluster, name)
        .map(|(_, at)| at)
        .chain(forgotten);
    let plausible = times.map(|at| if at > now + SKEW_MAX { now } else { at });
    plausible.fold(now - Tombstone::KEPT_FOR, Timestamp::max)
}

/// Whether there are signs of disks from before this `generation`.
fn may_have_forgotten(catalog: &Catalog, generation: &Generation) -> bool {
    let first_id = DiskId::from_u128(u128::from(generation.number) << 80);
    generation.is_restart || catalog.highest_disk_id(first_id).is_some()
}

/// The update that follows when a host brings the standing of another registry, which may have been lost with all its
/// tombstones. One without a name stands for those.
pub(crate) fn recall_lost_registry(cluster: &Cluster) -> Option<RegistryUpdate> {
    let generation = cluster.catalog.generation.as_ref()?;
    let at = clock::from_unix_millis(generation.number);
    if may_have_forgotten(cluster.catalog, generation) || clock::age(at) > Tombstone::KEPT_FOR {
        return None;
    }
    let update = (cluster.new_update()).put(&DiskId::from_u128(0), &Tombstone::of_unknown(at));
    Some(
        update.note(
            "a host has known another registry, whose disks may have had any name".to_owned(),
        ),
    )
}

/// The disks that may have had `name` and have it no more, each with the latest time at which it can have lost it.
fn former_disks<'a>(
    cluster: &'a Cluster,
    name: &'a DiskName,
) -> impl Iterator<Item = (DiskId, Timestamp)> + 'a {
    let (catalog, now) = (cluster.catalog, Timestamp::now());
    let gone = (catalog.tombstones.iter())
        .filter(move |(_, it)| it.name.as_ref().is_none_or(|it| it == name))
        .map(|(id, it)| (*id, it.at));
    let listed = (catalog.records(&catalog.index.deleted))
        .chain(catalog.records(&catalog.index.renamed))
        .filter(move |it| it.name == *name || own_name(cluster, it).as_ref() == Some(name));
    gone.chain(listed.map(move |it| (it.id, now)))
}

/// The certificates that the disk's guests have shown, and that are dated in the future.
pub fn postdated_serials(cluster: &Cluster, record: &DiskRecord) -> BTreeSet<Serial> {
    let now = Timestamp::now();
    let hosts = BTreeSet::from_iter(record.copies().map(|(at, _)| &at.host));
    let shown = (hosts.into_iter().filter_map(|it| cluster.host_status(it)))
        .flat_map(|status| &status.recent_certificates)
        .filter(|it| it.disk == record.id && it.issued_at > now);
    shown.map(|it| it.serial.clone()).collect()
}

/// Adds to the `update` that deletes a disk the revocation of its [`postdated_serials`]. The next disk would take those
/// certificates for its own.
pub(super) fn revoke_postdated(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &DiskRecord,
) -> RegistryUpdate {
    let serials = postdated_serials(cluster, record);
    if serials.is_empty() {
        return update;
    }
    revoke(cluster, update, &record.name, |it| {
        let room = Revocation::SERIALS_MAX.saturating_sub(it.serials.len());
        it.serials.extend(serials.into_iter().take(room));
    })
}

/// Adds to the `update` that gives a disk its `name` back the revocation of that name's certificates, if a later disk may
/// have had it. That one's guests have certificates which are newer than this disk's id says.
pub fn revoke_successors(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &DiskRecord,
    name: &DiskName,
) -> RegistryUpdate {
    if former_disks(cluster, name).all(|(id, _)| id <= record.id) {
        return update;
    }
    revoke(cluster, update, name, |it| {
        it.at_unix_seconds = it.at_unix_seconds.max(clock::unix_seconds() + 1);
    })
}

fn revoke(
    cluster: &Cluster,
    update: RegistryUpdate,
    name: &DiskName,
    widen: impl FnOnce(&mut Revocation),
) -> RegistryUpdate {
    let id = revocation_id(Role::Guest, name.as_str());
    let earlier = cluster.catalog.revocations.get(&id);
    let mut revocation = earlier.map_or_else(
        || Revocation::of_none(Role::Guest, name.as_str()),
        |it| it.value.clone(),
    );
    widen(&mut revocation);
    (update.replace(id.as_str(), earlier, &revocation)).note(format!(
        "certificates of the former guests of {name} are revoked"
    ))
}
