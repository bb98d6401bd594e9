//! The changes that keep the standbys of a VM together, when the VM is protected as a unit.

use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster, Flaw, flaws};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, HostName, Mode, UNIT_DISKS_MAX};

use crate::changes::new_copy_on;
use crate::disks::{revise, revise_within};
use crate::facts::standbys::{self};
use crate::facts::units::{self, is_given_up};
use crate::facts::{moves, snapshots};

/// The update that makes `records` a unit with its standbys on `host`. A standby on another host is
/// replaced, and keeps protecting its disk until then.
pub fn protect(
    cluster: &Cluster,
    records: &[&Versioned<DiskRecord>],
    host: &HostName,
    mode: Mode,
) -> ApiResult<RegistryUpdate> {
    if records.len() > UNIT_DISKS_MAX {
        return Err(ApiError::conflict(format!(
            "at most {UNIT_DISKS_MAX} disks can be protected as a unit. Use `tidewater standby add` for each"
        )));
    }
    let disks = Vec::from_iter(records.iter().map(|record| record.id));
    let mut update = cluster.new_update();
    for record in records {
        let mut changes = standby_changes(record, host, mode)?;
        if record.protected_with != disks {
            changes.push(Change::ProtectWith(disks.clone()));
        }
        if !changes.is_empty() {
            update = revise_within(cluster, update, record, &changes, None)?;
        }
    }
    Ok(update)
}

/// The changes that give the disk a standby on `host`, if it has none there.
pub fn standby_changes(record: &DiskRecord, host: &HostName, mode: Mode) -> ApiResult<Vec<Change>> {
    let in_the_way = (record.moving.iter()).filter(|job| job.background && job.to.host == *host);
    let withdrawal = in_the_way.map(|job| Change::Withdraw {
        id: job.id,
        reason: format!("{host} was chosen for the disk's standby"),
    });
    let location = new_copy_on(host);
    let changes = match &record.standby {
        None => vec![Change::AddStandby { location, mode }],
        Some(standby) if standby.mode != mode => {
            let disk = &record.name;
            return Err(ApiError::conflict(format!(
                "{disk} has an asynchronous standby, and needs a synchronous one because of --sync or because another \
                 disk of its VM has one. First run `tidewater standby remove {disk}`"
            )));
        }
        Some(standby) if standby.location.host == *host && standby.replacement().is_none() => {
            return Ok(Vec::new());
        }
        Some(standby) if standby.location.host == *host => vec![Change::RehomeStandby(None)],
        Some(standby) if (standby.replacement_location()).is_some_and(|at| at.host == *host) => {
            vec![Change::OrderReplacement]
        }
        Some(_) => vec![
            Change::RehomeStandby(Some(location)),
            Change::OrderReplacement,
        ],
    };
    Ok(withdrawal.chain(changes).collect())
}

/// The update that takes the disks which have left the record's unit off its list, if there are any.
pub(crate) fn prune_unit(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let members = || units::unit(cluster, record);
    (members().count() < record.protected_with.len()).then_some(())?;
    let left = members().map(|member| member.id).collect();
    revise(cluster, record, &[Change::ProtectWith(left)]).ok()
}

/// The update that makes the record's replacement its standby, if that is ready. The disks of a unit whose
/// replacements are on one host change over together, in an update that is returned for the first of them.
///
/// A standby that is in sync takes two updates. The first has the owner enroll the replacement, and the
/// record refuses the second until the owner has done so.
pub(crate) fn replace_standbys(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let host = &record.active_replacement()?.host;
    // Standbys that are together are never parted, unless their host has been given up.
    let old_host = &record.standby.as_ref()?.location.host;
    let are_all_on = |host| units::standbys_on(cluster, record, host).is_some();
    if are_all_on(old_host) && !are_all_on(host) && !is_given_up(cluster, old_host) {
        return None;
    }
    let members = units::unit(cluster, record).filter(|member| member.id != record.id);
    let together = members.filter(|member| {
        member
            .active_replacement()
            .is_some_and(|at| at.host == *host)
    });
    let (mut enrollments, mut replacements) = (Vec::new(), Vec::new());
    for member in together.chain([record]) {
        let ready = member
            .active_replacement()
            .filter(|_| member.id >= record.id)?;
        units::may_replace_standby(cluster, member, ready).then_some(())?;
        if snapshots::lost_by_replacing(cluster, member, ready).is_some() {
            return None;
        }
        let (standby, copy) = (member.standby.as_ref()?, ready.copy);
        if standby.in_sync_from.is_some() && standby.enrolled_replacement().is_none() {
            enrollments.push((member, vec![Change::EnrollReplacement { copy }]));
        }
        replacements.push((member, vec![Change::ReplaceStandby { with: copy }]));
    }
    let changes = match enrollments.is_empty() {
        true => replacements,
        false => enrollments,
    };
    (changes.into_iter()).try_fold(cluster.new_update(), |update, (member, changes)| {
        revise_within(cluster, update, member, &changes, None).ok()
    })
}

/// Why the record's replacement does not take the standby's place, if that will not pass by itself.
pub fn replacement_obstacle(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    if let Some(old) = record.awaited_copies().next()
        && let Some(problem) = moves::source_problem(cluster, record)
    {
        let host = &old.host;
        return Some(format!(
            "its owner has yet to give up the former standby on {host}, and {problem}"
        ));
    }
    let new = record.standby.as_ref()?.replacement_location()?;
    let (owner, host) = (&record.owner.host, &new.host);
    if let Some(problem) = moves::source_problem(cluster, record) {
        return Some(format!(
            "its new standby on {host} cannot be seeded, since {problem}"
        ));
    }
    if standbys::is_out_of_service(cluster, record, new) {
        let cause = standbys::standby_error(cluster, record, new);
        let cause = cause.map(|it| format!(" ({it})")).unwrap_or_default();
        return Some(format!(
            "its new standby on {host} makes no progress{cause}. Check that host and the path to it \
             from {owner}. `tidewater host list` shows whether another could take it"
        ));
    }
    if let Some(flaw) = flaws(cluster, record, new).next() {
        return Some(format!("its new standby on {host} {flaw}"));
    }
    if let Some(job) = record.foreground_move()
        && record.is_promotion(job)
        && standbys::is_out_of_service(cluster, record, &job.to)
    {
        return Some(format!(
            "its new standby on {host} cannot take over while a move to the old one waits. \
             `tidewater move abort {}` ends that move",
            job.id
        ));
    }
    if let Some(lacked) = snapshots::lost_by_replacing(cluster, record, new)
        && let Some((_, why)) = (snapshots::report(cluster, new).iter())
            .find_map(|it| it.lost.iter().find(|(id, _)| *id == lacked.id))
    {
        let (disk, name) = (&record.name, &lacked.name);
        return Some(format!(
            "its new standby on {host} lacks the snapshot {name}, because {why}. Make room there, or run \
             `tidewater snapshot delete {disk} --name {name}`"
        ));
    }
    let vm = record.vm.as_ref()?;
    let is_waiting = record.active_replacement().is_some()
        && standbys::is_seeded(cluster, record, new)
        && units::unit(cluster, record).all(|member| member.foreground_move().is_none())
        && !units::may_replace_standby(cluster, record, new);
    if !is_waiting {
        None
    } else if units::is_unit_apart(cluster, record) {
        Some(format!(
            "its new standby on {host} gets no common point while the disks of {vm} are on several \
             hosts. Run `tidewater vm move {vm}`"
        ))
    } else {
        let is_alone = units::standbys_on(cluster, record, host).is_none();
        let mode = record.standby.as_ref()?.mode;
        is_alone.then(|| lone_standby_advice(vm, host, mode))
    }
}

/// Why a new standby on `host` cannot take over while its VM's other standbys are elsewhere, and what to do.
pub(crate) fn lone_standby_advice(vm: &str, host: &HostName, mode: Mode) -> String {
    let sync = match mode {
        Mode::Sync => " --sync",
        Mode::Async => "",
    };
    format!(
        "its new standby on {host} gets no common point while other standbys of {vm} are \
         elsewhere. Run `tidewater vm protect {vm} --to {host}{sync}`"
    )
}

/// The changes that seed the record's replacement anew, if it was found to differ or is damaged. One that
/// differs is kept.
pub(crate) fn reseed_damaged_replacement(
    cluster: &Cluster,
    record: &DiskRecord,
) -> Option<Vec<Change>> {
    let is_damaged = |at: &&CopyLocation| {
        record.differs(at.copy) || flaws(cluster, record, at).any(Flaw::is_damage)
    };
    let damaged = record.active_replacement().filter(is_damaged)?;
    let rehome = Change::RehomeStandby(Some(new_copy_on(&damaged.host)));
    let order = record
        .replacement()?
        .is_ordered()
        .then_some(Change::OrderReplacement);
    Some([rehome].into_iter().chain(order).collect())
}

/// The changes that follow the removal of the record's standby, if guests may be waiting for it or for its
/// replacement. Only a new epoch releases them, so they would hang if the controllers were lost before that.
pub fn await_removed_standby(cluster: &Cluster, record: &DiskRecord) -> Vec<Change> {
    let standby =
        (record.standby.iter()).filter(|it| it.mode == Mode::Sync && cluster.is_serving(record));
    let awaited = standby.flat_map(|it| {
        [&it.location]
            .into_iter()
            .chain(it.enrolled_replacement().map(|it| it.location))
    });
    awaited.map(|at| Change::Await { copy: at.copy }).collect()
}

/// The change that ends the stream to a retired standby, if the owner serves without that standby.
pub(crate) fn dismiss_standby(cluster: &Cluster, record: &DiskRecord) -> Option<Change> {
    let owner = cluster.copy_report(&record.owner)?;
    // An owner that has this record needs no controller to stop waiting for a replacement.
    (cluster.is_serving(record) && owner.notes.seen >= record.mark()).then_some(())?;
    // The report names only the older of two copies that guests wait for.
    let waits_for_retired = (owner.awaited_standby).is_some_and(|copy| record.is_awaited(copy));
    let copy = record.awaited_copies().next()?.copy;
    (!waits_for_retired).then_some(Change::Dismiss { copy })
}

/// The update that gives the disk a replacement again, if an operator is moving its unit's standbys. A
/// rebuild or a failover of the disk discards the one that it had.
pub(crate) fn follow_unit(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let standby = record
        .standby
        .as_ref()
        .filter(|it| it.replacement().is_none())?;
    let mut others = units::unit(cluster, record).filter_map(|member| member.replacement());
    let host = &others.find(|other| other.is_ordered())?.location.host;
    (standby.location.host != *host).then_some(())?;
    revise(
        cluster,
        record,
        &standby_changes(record, host, standby.mode).ok()?,
    )
    .ok()
}
