//! Gives a new standby to a disk whose standby is lost, or has been out of service for too long. The standbys
//! of a protected VM that have been left on several hosts are brought together in the same way.
//!
//! A standby that is out of service is never simply removed. It may hold the disk's only recovery point if
//! the owner dies next, so it stays the standby while a *replacement* is seeded, as in an evacuation. Only
//! a replacement that has caught up with a live owner takes its place. If the old standby returns first,
//! it needs only what has changed, and the replacement is given up.
//!
//! A standby that is on a slow drive or behind a slow path is replaced likewise, but sooner. It still protects its
//! disk, so it only gives way to one that is better in every respect.
//!
//! Nothing is done for a disk unless its owner serves. So no wait for a silent standby is ever ended here.

use std::collections::BTreeMap;

use tidewater_api::AlertKind;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiResult, Cluster, Flaw, flaws};
use tidewater_ownership::{Change, CopyLocation, DiskId, DiskRecord, HostName, UNIT_DISKS_MAX};
use tidewater_planner::{Disk, StandbyPlacer};

use crate::changes::new_copy_on;
use crate::disks::revise_within;
use crate::facts::standbys::{self, is_out_of_service};
use crate::facts::units;
use crate::health;
use crate::placement::planner_disk;

/// A host that is seeding this many standbys starts no more. It sends them one after another, as bulk
/// copies within its link's budget, so two keep that link busy. The others get their hosts later, when
/// it is known which have room.
const SEEDINGS_PER_OWNER_MAX: usize = 2;
/// A standby is replaced once it has been slow for this long. The verdict on a passing slowness has ended by then.
const SLOW_SECONDS: Seconds = 30.0;
/// Standbys that hold an order up are brought together after this long, in which the order itself may do that.
const AWAITED_SECONDS: Seconds = 3.0;
/// How many of one slow host's standbys are replaced at once. Few hosts count as slow at a time, so this
/// bounds the seedings in the whole fleet.
const REPLACEMENTS_PER_SLOW_HOST_MAX: usize = 4;
/// How many disks' changes fit in one registry transaction. Those of a VM with more disks are stored in
/// parts. A unit always fits.
const TRANSACTION_DISKS_MAX: usize = UNIT_DISKS_MAX;

/// Disks whose new standbys go to one host. They are a unit, the disks of one VM on one host, or one disk.
pub type Group = Vec<DiskId>;

/// Whether the disk needs a new standby, and is not getting one.
pub(crate) fn lacks_standby(cluster: &Cluster, record: &DiskRecord) -> bool {
    let has_need = match &record.standby {
        None => (cluster.catalog.lost_standbys.get(&record.id)).is_some_and(|it| it.mode.is_some()),
        Some(standby) => {
            let (host, target) = (&standby.location.host, target_host(cluster, record));
            let is_astray = |host| target.is_some_and(|target| target != host);
            (must_leave(cluster, record, host)
                || (is_astray(host) && is_scattered(cluster, record)))
                && record
                    .active_replacement()
                    .is_none_or(|at| is_failing(cluster, record, at) || is_astray(&at.host))
        }
    };
    has_need && (cluster.replace_standby_after.is_some() || holds_up_order(cluster, record))
}

/// Where the standbys of the record's unit belong, if it is part of one.
fn target_host<'a>(cluster: &'a Cluster, record: &'a DiskRecord) -> Option<&'a HostName> {
    units::standbys_host(units::unit(cluster, record))
}

/// Whether a host cannot be emptied until the standbys of the record's unit have been brought together.
fn holds_up_order(cluster: &Cluster, record: &DiskRecord) -> bool {
    let mut standbys = units::unit(cluster, record).filter_map(|it| it.standby.as_ref());
    is_scattered(cluster, record)
        && standbys.any(|it| cluster.catalog.emptying(&it.location.host).is_some())
}

fn is_failing(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    is_out_of_service(cluster, record, standby) || health::limps(cluster, record, standby)
}

/// A sync standby that its owner has stopped waiting for is out of service, but still gets every write.
fn follows_owner(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let is_only_late = standbys::standby_report(cluster, record, standby)
        .is_some_and(|it| it.is_limping)
        && cluster.is_up(&standby.host)
        && (cluster.copy_report(standby)).is_some_and(|it| it.error.is_none());
    is_only_late || !is_out_of_service(cluster, record, standby)
}

/// The disk's standby or replacement that works, but slowly.
pub(crate) fn slow_standby<'a>(
    cluster: &Cluster,
    record: &'a DiskRecord,
) -> Option<&'a CopyLocation> {
    let mut standbys = record
        .standby_locations()
        .filter(|at| !record.is_background(at));
    standbys.find(|at| health::limps(cluster, record, at) && follows_owner(cluster, record, at))
}

/// Whether the disk is in a state to get a new standby, which a damaged owner needs most. A promotion that may take the disk without its
/// owner soon ends by itself.
pub(crate) fn may_mend(cluster: &Cluster, record: &DiskRecord) -> bool {
    cluster.catalog.is_settled(record)
        && cluster.is_serving(record)
        && !flaws(cluster, record, &record.owner).any(Flaw::may_have_lost_writes)
        && cluster.waiting(record).is_none()
        && (record.moving.as_ref()).is_none_or(|job| !job.may_fail_over)
}

/// Whether the record's unit gets no common point only because its standbys are on several hosts, and no move is about
/// to change that. The promotion of a single disk can leave it so.
pub(crate) fn is_scattered(cluster: &Cluster, record: &DiskRecord) -> bool {
    let members = || units::unit(cluster, record);
    let mut hosts = members().filter_map(|it| Some(&it.standby.as_ref()?.location.host));
    hosts
        .next()
        .is_some_and(|first| hosts.any(|host| host != first))
        && !units::is_unit_apart(cluster, record)
        && members().all(|member| member.foreground_move().is_none())
}

/// Whether the standbys of the VM of `record` are on several hosts, and no host can take them. They get no common
/// point by waiting, and the hosts that they are on can take them only once they are back in use.
pub(crate) fn cannot_gather(cluster: &Cluster, record: &DiskRecord) -> bool {
    let unprotected = &cluster.fleet.unprotected;
    let has_no_host = |id| unprotected.get(id).is_some_and(|it| it.obstacle.is_some());
    // An excuse begins an epoch, with which the search for a host starts anew. That must not take the excuse back.
    is_scattered(cluster, record)
        && (record.has_excused_standby()
            || units::unit(cluster, record).any(|member| has_no_host(&member.id)))
}

/// Divides the disks that have been unprotected for `--replace-standby-after` into groups, and returns those whose
/// owners' hosts may start to seed.
pub fn due(cluster: &Cluster) -> Vec<Group> {
    let delay = cluster.replace_standby_after.map(|it| it.as_secs_f64());
    let slow_host =
        |disk: &DiskId| Some(&slow_standby(cluster, cluster.catalog.disks.get(disk)?)?.host);
    // An earlier leader has waited out the delay if it has raised the alert.
    let was_due = |disk: &DiskId| {
        let record = cluster.catalog.disks.get(disk)?;
        let host = record.standby.as_ref()?.location.host.clone();
        (cluster.fleet.alerts).get(&(
            AlertKind::StandbyLost,
            Some(record.name.clone()),
            Some(host),
        ))
    };
    let due = cluster.fleet.unprotected.iter().filter(|(disk, known)| {
        let seconds = cluster.now - known.since;
        let is_awaited =
            || (cluster.catalog.disks.get(disk)).is_some_and(|it| holds_up_order(cluster, it));
        (seconds >= AWAITED_SECONDS && is_awaited())
            || delay.is_some_and(|delay| {
                seconds >= delay
                    || was_due(disk).is_some()
                    || (seconds >= SLOW_SECONDS && slow_host(disk).is_some())
            })
    });
    let mut groups = BTreeMap::<_, Group>::new();
    for record in cluster.catalog.records(due.map(|(disk, _)| disk)) {
        let owner = owner_of_unit(cluster, record);
        let key = (owner, record.vm.as_ref().ok_or(record.id));
        groups.entry(key).or_default().push(record.id);
    }
    // A group that found no host last time must not keep the others from their turn.
    let was_placeless = |disk: &DiskId| {
        (cluster.fleet.unprotected.get(disk)).is_some_and(|known| known.obstacle.is_some())
    };
    let mut turns = Turns::default();
    let mut admitted = Vec::from_iter(groups.into_values());
    admitted.retain(|group| {
        let count = group.iter().filter(|disk| !was_placeless(disk)).count();
        turns.take(cluster, group, count)
    });
    admitted
}

/// Keeps one round within the limits on seedings, for each owner and for each slow host.
#[derive(Debug, Default)]
pub struct Turns {
    seedings: BTreeMap<HostName, usize>,
    leavings: BTreeMap<HostName, usize>,
}

impl Turns {
    /// Whether `group` may start. If so, `count` more seedings are held against the groups after it.
    pub fn take(&mut self, cluster: &Cluster, group: &Group, count: usize) -> bool {
        let records = || cluster.catalog.records(group);
        let Some(owner) = records().next().map(|it| owner_of_unit(cluster, it)) else {
            return false;
        };
        let seeding =
            (self.seedings.entry(owner.clone())).or_insert_with(|| count_seedings(cluster, owner));
        let leaving = records()
            .find_map(|it| slow_standby(cluster, it))
            .map(|at| {
                (self.leavings.entry(at.host.clone()))
                    .or_insert_with(|| count_leaving(cluster, &at.host))
            });
        let has_turn = *seeding < SEEDINGS_PER_OWNER_MAX
            && (leaving.as_deref()).is_none_or(|it| *it < REPLACEMENTS_PER_SLOW_HOST_MAX);
        if has_turn {
            (leaving.into_iter().chain([seeding])).for_each(|it| *it += count);
        }
        has_turn
    }
}

fn owner_of_unit<'a>(cluster: &'a Cluster, record: &'a DiskRecord) -> &'a HostName {
    let first = unit(cluster, record).min_by_key(|member| member.id);
    &first.unwrap_or(record).owner.host
}

/// The updates that start to seed new standbys for those disks of `group` that still need them, and for
/// the rest of their units. The error says why that is not possible.
pub fn mend(
    cluster: &Cluster,
    placer: &mut StandbyPlacer,
    group: &Group,
) -> Result<Vec<RegistryUpdate>, String> {
    let catalog = cluster.catalog;
    let mut records = BTreeMap::new();
    for record in
        (catalog.records(group)).filter(|it| lacks_standby(cluster, it) && may_mend(cluster, it))
    {
        // A unit that is apart gets no common point, without which a sound standby could not be replaced.
        let is_apart = units::is_unit_apart(cluster, record);
        let others = units::unit(cluster, record).filter(|member| {
            (member.standby.as_ref())
                .is_some_and(|it| !is_apart || must_leave(cluster, member, &it.location.host))
        });
        records.extend(others.chain([record]).map(|member| (member.id, member)));
    }
    let records = Vec::from_iter(records.into_values());
    if records.is_empty() {
        return Ok(Vec::new());
    }
    let as_planned = |record: &&Versioned<DiskRecord>| {
        let mut disk = planner_disk(cluster, record);
        // A prepared replacement is no obstacle, because it can become the real one.
        disk.replacement.take_if(|_| disk.background_replacement);
        disk
    };
    let disks = Vec::from_iter(records.iter().map(as_planned));
    let host = choose_host(cluster, placer, &records, &disks)?;
    let mend_one = |update: RegistryUpdate, record: &&Versioned<DiskRecord>| {
        let lost = catalog.lost_standbys.get(&record.id);
        let location = new_copy_on(&host);
        let is_there = |at: Option<&CopyLocation>| at.is_some_and(|at| at.host == host);
        let change = match lost.and_then(|lost| lost.mode) {
            Some(mode) => Change::AddStandby { location, mode },
            None if is_there(record.background_replacement()) => Change::ActivateReplacement,
            None if is_there(record.active_replacement()) => return Ok(update),
            None if is_there(record.standby_locations().next()) => Change::RehomeStandby(None),
            None => Change::RehomeStandby(Some(location)),
        };
        // An operator may just have said that the disk needs no standby.
        let update = update.expect(&record.id, lost);
        revise_within(cluster, update, record, &[change], None)
    };
    // A disk of a unit that cannot be mended yet follows the others later.
    let ready = records.iter().filter(|record| may_mend(cluster, record));
    let ready = Vec::from_iter(ready.copied());
    let parts = ready.chunks(TRANSACTION_DISKS_MAX);
    let updates = parts.map(|part| part.iter().try_fold(cluster.new_update(), mend_one));
    let updates: ApiResult<_> = updates.map(|it| Ok(it?.asked_for_by("mending"))).collect();
    updates.map_err(|why| why.to_string())
}

/// Chooses the host for the new standbys of `records`, which the planner knows as `disks`.
fn choose_host(
    cluster: &Cluster,
    placer: &mut StandbyPlacer,
    records: &[&Versioned<DiskRecord>],
    disks: &[Disk],
) -> Result<HostName, String> {
    let slow = Vec::from_iter(
        records
            .iter()
            .filter_map(|it| Some((&it.owner, slow_standby(cluster, it)?))),
    );
    let is_protected = |record: &&Versioned<DiskRecord>| {
        (record.standby_locations()).any(|at| follows_owner(cluster, record, at))
    };
    let is_optional = !slow.is_empty() && records.iter().all(is_protected);
    let host = match placer.place(disks, &preferred_hosts(cluster, records)) {
        Err(_) if !is_optional => placer.place_even_if_slow(disks),
        placed => placed,
    };
    let host = host.map_err(|why| format!("no host can take it: {why}"))?;
    let rack = |host| cluster.catalog.rack_of(host);
    let is_worse = health::ailment(cluster, &host).is_some()
        || disks.iter().any(|disk| disk.shuns(&host))
        || (slow.iter())
            .any(|(owner, old)| rack(&host) == rack(&owner.host) && rack(&host) != rack(&old.host));
    match is_optional && is_worse {
        true => Err("no other host would do better".to_owned()),
        false => Ok(host),
    }
}

/// Whether mending has a use for `new`, which is being seeded to replace the standby `old`. It has none once the old
/// standby has come back. `was_cancelled` says that an intent has asked for `new`, and no longer does.
pub(crate) fn wants_replacement(
    cluster: &Cluster,
    record: &DiskRecord,
    old: &CopyLocation,
    new: &CopyLocation,
    was_cancelled: bool,
) -> bool {
    let standbys =
        || unit(cluster, record).filter_map(|it| Some((it, &it.standby.as_ref()?.location)));
    // The standbys of a unit stay together, so they all follow once one has been replaced.
    let is_overtaken = standbys::is_caught_up(cluster, record, old)
        && !is_scattered(cluster, record)
        && standbys().all(|(it, at)| at.host != new.host && !is_failing(cluster, it, at));
    // Only mending goes on after a cancellation, and it has no use for a replacement unless a standby is away.
    let is_in_service = |(member, at): (&DiskRecord, &CopyLocation)| {
        let is_heard =
            cluster.is_up(&at.host) && standbys::standby_report(cluster, member, at).is_some();
        at.host == old.host && is_heard && !is_failing(cluster, member, at)
    };
    let may_be_mended = cluster.replace_standby_after.is_some() && !standbys().all(is_in_service);
    let is_called_off = was_cancelled && !may_be_mended && cluster.is_serving(record);
    !(cluster.catalog.hosts.contains_key(&old.host) && (is_overtaken || is_called_off))
}

/// The disks whose standbys must share a host with that of `record`, including that disk itself.
pub(crate) fn unit<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> impl Iterator<Item = &'a DiskRecord> {
    let others = units::unit(cluster, record).filter(|it| it.id != record.id);
    std::iter::once(record).chain(others.map(|other| &other.value))
}

/// Whether the disk's standby must leave `host`, because it or another of its unit is slow or out of service there.
fn must_leave(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    unit(cluster, record).any(|member| {
        let standby = member.standby.as_ref().map(|standby| &standby.location);
        standby.is_some_and(|at| at.host == *host && is_failing(cluster, member, at))
    })
}

/// How many standbys `owner` is seeding, not counting those that are stuck or only being prepared.
fn count_seedings(cluster: &Cluster, owner: &HostName) -> usize {
    let owned = (cluster.catalog.on_host(owner)).filter(|record| record.owner.host == *owner);
    let is_seeding = |record: &&Versioned<DiskRecord>| {
        record.standby_locations().any(|at| {
            !standbys::is_seeded(cluster, record, at)
                && !record.is_background(at)
                && !is_out_of_service(cluster, record, at)
        })
    };
    owned.filter(is_seeding).count()
}

/// How many of the standbys on `host` have a replacement that is getting on.
fn count_leaving(cluster: &Cluster, host: &HostName) -> usize {
    let is_leaving = |record: &&Versioned<DiskRecord>| {
        (record.standby.iter()).any(|it| it.location.host == *host)
            && record
                .active_replacement()
                .is_some_and(|at| !is_failing(cluster, record, at))
    };
    cluster.catalog.on_host(host).filter(is_leaving).count()
}

/// The host on which the scattered standbys of `records` belong, those of their prepared replacements, and then those
/// that protect other disks of their VM.
/// A host on which one of `records` has a copy that is out of service is left out.
fn preferred_hosts<'a>(
    cluster: &'a Cluster,
    records: &[&'a Versioned<DiskRecord>],
) -> Vec<&'a HostName> {
    let siblings = records[0]
        .vm
        .iter()
        .flat_map(|it| cluster.catalog.of_vm(it));
    let sound = siblings.filter_map(|sibling| {
        let newest = sibling.standby_locations().last()?;
        (!is_failing(cluster, sibling, newest)).then_some(newest)
    });
    let prepared = records.iter().filter_map(|it| it.background_replacement());
    let has_failed = |host: &HostName| {
        records.iter().any(|record| {
            let mut copies = record.standby_locations();
            copies.any(|at| at.host == *host && is_failing(cluster, record, at))
        })
    };
    let target = target_host(cluster, records[0]).filter(|_| is_scattered(cluster, records[0]));
    let mut hosts = Vec::from_iter(
        target
            .into_iter()
            .chain(prepared.chain(sound).map(|at| &at.host)),
    );
    hosts.dedup();
    hosts.retain(|host| !has_failed(host));
    hosts
}
