//! Gives a new standby to a disk whose standby is lost, or has been out of service for too long.
//!
//! A standby that is out of service is never simply removed. It may hold the disk's only recovery point if
//! the owner dies next, so it stays the standby while a *replacement* is seeded, as in an evacuation. Only
//! a replacement that has caught up with a live owner takes its place. If the old standby returns first,
//! it needs only what has changed, and the replacement is given up.
//!
//! Nothing is done for a disk unless its owner serves. So no wait for a silent standby is ever ended here.

use std::collections::BTreeMap;

use tidewater_ownership::{Change, CopyLocation, DiskId, DiskRecord, HostName};

use super::{planner_disk, revise, revise_within};
use crate::assess;
use crate::changes::new_copy_on;
use crate::cluster::Cluster;
use crate::failure::ApiResult;
use crate::planner::StandbyPlacer;
use crate::store::{RegistryUpdate, Versioned};

/// A host that is seeding this many standbys starts no more. It sends them one after another, as bulk
/// copies within its link's budget, so two keep that link busy. The others get their hosts later, when
/// it is known which have room.
const SEEDINGS_PER_OWNER_MAX: usize = 2;
/// How many disks' changes fit in one registry transaction. A VM with more disks is mended in parts.
const GROUP_MAX: usize = 24;

/// Disks on one host whose new standbys go to one host.
pub(crate) type Group = Vec<DiskId>;

/// Whether the disk is served, needs a new standby, and is not getting one.
pub(crate) fn is_unprotected(cluster: &Cluster, record: &DiskRecord) -> bool {
    let has_need = match &record.standby {
        None => (cluster.catalog.lost_standbys.get(&record.id)).is_some_and(|it| it.mode.is_some()),
        Some(standby) => {
            let replacement =
                (standby.replacement.as_ref()).filter(|_| !standby.background_replacement);
            unit(cluster, record)
                .any(|member| has_failed_standby(cluster, member, &standby.location.host))
                && replacement.is_none_or(|at| is_out_of_service(cluster, record, at))
        }
    };
    has_need
        && cluster.catalog.is_settled(record)
        && cluster.is_serving(record)
        && !cluster.may_have_lost_writes(record)
        && cluster.waiting(record).is_none()
        && (record.moving.as_ref()).is_none_or(|job| job.background || !record.is_promotion(job))
}

/// Divides the `due` disks into groups, and returns those whose owners' hosts may start to seed.
pub(crate) fn admit(cluster: &Cluster, due: &[DiskId]) -> Vec<Group> {
    let mut groups = BTreeMap::<_, Group>::new();
    for record in cluster.catalog.records(due) {
        let key = (&record.owner.host, record.vm.as_ref().ok_or(record.id));
        groups.entry(key).or_default().push(record.id);
    }
    // A group that found no host last time must not keep the others from their turn.
    let was_placeless = |disk: &DiskId| {
        (cluster.fleet.unprotected.get(disk)).is_some_and(|known| known.obstacle.is_some())
    };
    let mut seedings = BTreeMap::new();
    let mut admitted = Vec::new();
    for ((owner, _), group) in groups {
        let count = (seedings.entry(owner)).or_insert_with(|| count_seedings(cluster, owner));
        if *count < SEEDINGS_PER_OWNER_MAX {
            *count += group.iter().filter(|disk| !was_placeless(disk)).count();
            admitted.extend(group.chunks(GROUP_MAX).map(<[_]>::to_vec));
        }
    }
    admitted
}

/// The update that starts to seed new standbys for those disks of `group` that still need them. The
/// error says why that is not possible.
pub(crate) fn mend(
    cluster: &Cluster,
    placer: &mut StandbyPlacer,
    group: &Group,
) -> Result<Option<RegistryUpdate>, String> {
    let records = cluster.catalog.records(group);
    let records = Vec::from_iter(records.filter(|record| is_unprotected(cluster, record)));
    let Some(first) = records.first() else {
        return Ok(None);
    };
    let as_planned = |record: &&Versioned<DiskRecord>| {
        let mut disk = planner_disk(cluster, record);
        // A prepared replacement is no obstacle, because it can become the real one.
        disk.replacement.take_if(|_| disk.background_replacement);
        disk
    };
    let disks = Vec::from_iter(records.iter().map(as_planned));
    let host = (placer.place(&disks, preferred_host(cluster, first, group)))
        .map_err(|why| format!("no host can take it: {why}"))?;
    let update: ApiResult<_> = records
        .iter()
        .try_fold(cluster.new_update(), |update, record| {
            let lost = cluster.catalog.lost_standbys.get(&record.id);
            let location = new_copy_on(&host);
            let change = match lost.and_then(|lost| lost.mode) {
                Some(mode) => Change::AddStandby { location, mode },
                None if record
                    .background_replacement()
                    .is_some_and(|at| at.host == host) =>
                {
                    Change::ActivateReplacement
                }
                None => Change::RehomeStandby(Some(location)),
            };
            // An operator may just have said that the disk needs no standby.
            revise_within(
                cluster,
                update.expect(&record.id, lost),
                record,
                &[change],
                None,
            )
        });
    update.map(Some).map_err(|why| why.to_string())
}

/// The update that gives up the disk's replacement, if its old standby has come back and may stay.
pub(crate) fn drop_overtaken_replacement(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let standby = record.standby.as_ref()?;
    let (old, new) = (&standby.location, standby.replacement.as_ref()?);
    let catalog = cluster.catalog;
    let may_stay = !standby.ordered_replacement
        && catalog.hosts.get(&old.host).is_some_and(|it| !it.cordoned)
        && catalog.evacuation_of(&old.host).is_none()
        && !(catalog.active_evacuations()).any(|it| it.homes.contains_key(&record.id));
    // The standbys of a unit stay together, so they all follow once one has been replaced.
    let is_back = |member: &DiskRecord| {
        (member.standby.as_ref().map(|standby| &standby.location))
            .is_none_or(|at| at.host != new.host && !is_out_of_service(cluster, member, at))
    };
    let is_overtaken = may_stay
        && assess::is_caught_up(cluster, record, old)
        && unit(cluster, record).all(is_back);
    is_overtaken.then(|| revise(cluster, record, &[Change::RehomeStandby(None)]).ok())?
}

/// The disks whose standbys must share a host with that of `record`, including that disk itself.
fn unit<'a>(cluster: &'a Cluster, record: &'a DiskRecord) -> impl Iterator<Item = &'a DiskRecord> {
    let others = cluster.catalog.records(&record.protected_with);
    std::iter::once(record).chain(others.map(|other| &other.value))
}

/// Whether the disk's standby is on `host`, and is out of service.
fn has_failed_standby(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    let standby = record.standby.as_ref().map(|standby| &standby.location);
    standby.is_some_and(|at| at.host == *host && is_out_of_service(cluster, record, at))
}

/// Whether a standby or its replacement has stopped following its owner. A host that only the
/// controllers cannot hear still protects the disk.
fn is_out_of_service(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let is_followed =
        assess::standby_report(cluster, record, standby).is_some_and(|it| it.caught_up);
    !is_followed
        && (cluster.is_known_down(&standby.host)
            || cluster.is_missing(standby)
            || assess::standby_error(cluster, record, standby).is_some())
}

/// How many standbys `owner` is seeding, not counting those that are stuck or only being prepared.
fn count_seedings(cluster: &Cluster, owner: &HostName) -> usize {
    let owned = (cluster.catalog.on_host(owner)).filter(|record| record.owner.host == *owner);
    let is_seeding = |record: &&Versioned<DiskRecord>| {
        record.standby_locations().any(|at| {
            !assess::is_seeded(cluster, record, at)
                && !record.is_background(at)
                && !is_out_of_service(cluster, record, at)
        })
    };
    owned.filter(is_seeding).count()
}

/// The host of the disk's prepared replacement, or else the one that protects the rest of its VM.
fn preferred_host<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    group: &Group,
) -> Option<&'a HostName> {
    let siblings = record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm));
    let sound = siblings
        .filter(|it| !group.contains(&it.id))
        .filter_map(|sibling| {
            let newest = sibling.standby_locations().last()?;
            (!is_out_of_service(cluster, sibling, newest)).then_some(newest)
        });
    let mut locations = record.background_replacement().into_iter().chain(sound);
    Some(&locations.next()?.host)
}
