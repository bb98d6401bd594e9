//! Orders the return of an evacuation, and tells the planner what each return wants next.

use std::collections::{BTreeMap, HashSet};

use tidewater_api::EvacuationState;
use tidewater_ownership::{DiskId, DiskRecord};

use super::planner_input::planner_disk;
use crate::assess;
use crate::changes::new_evacuation_id;
use crate::cluster::Cluster;
use crate::failure::{ApiError, ApiResult};
use crate::planner::{Disk, Order};
use crate::store::{EvacuationEntry, Home, HostEntry, RegistryUpdate, Versioned};

/// Checks that `evacuation` may be returned. If a return of it is under way or has completed, the
/// result is the id of that return.
pub(crate) fn existing_return(
    cluster: &Cluster,
    evacuation: &EvacuationEntry,
) -> ApiResult<Option<String>> {
    let id = &evacuation.id;
    let refuse = |why: String| Err(ApiError::conflict(format!("evacuation {id} {why}")));
    if let Some(original) = &evacuation.returns {
        return refuse(format!("is itself the return of evacuation {original}"));
    }
    if let Some((vm, _)) = &evacuation.vm {
        return refuse(format!(
            "only moves {vm}. Undo that with `tidewater vm move`"
        ));
    }
    if evacuation.is_preparing {
        return refuse("was never started, so nothing has left its hosts".to_owned());
    }
    if !evacuation.state.is_final() {
        return refuse(format!(
            "has not ended. Wait for it, or end it with `tidewater evacuation cancel {id}`"
        ));
    }
    let earlier = (evacuation.returned_by.as_ref())
        .and_then(|earlier| cluster.catalog.evacuations.get(earlier))
        .filter(|it| {
            !matches!(
                it.state,
                EvacuationState::Cancelled | EvacuationState::Failed
            )
        });
    if let Some(earlier) = earlier {
        return Ok(Some(earlier.id.clone()));
    }
    for host in &evacuation.hosts {
        if let Some(other) = cluster.catalog.emptying(host) {
            let other = &other.id;
            return refuse(format!(
                "cannot be returned while evacuation {other} empties {host}. Cancel that first"
            ));
        }
    }
    Ok(None)
}

/// The updates that uncordon the hosts of `evacuation`. There may be too many for one transaction.
pub(crate) fn uncordons(cluster: &Cluster, evacuation: &EvacuationEntry) -> Vec<RegistryUpdate> {
    let uncordon = |host| {
        let entry = cluster.catalog.hosts.get(host).filter(|it| it.cordoned)?;
        let open = HostEntry {
            cordoned: false,
            ..entry.value.clone()
        };
        let update = cluster.new_update().replace(host, Some(entry), &open);
        Some(update.note(format!("{host} is uncordoned")))
    };
    evacuation.hosts.iter().filter_map(uncordon).collect()
}

/// The id that [`reserve_return`] has stored for a return of `evacuation`, until that return is ordered.
pub(crate) fn reserved_return<'a>(
    cluster: &Cluster,
    evacuation: &'a EvacuationEntry,
) -> Option<&'a String> {
    (evacuation.returned_by.as_ref()).filter(|id| !cluster.catalog.evacuations.contains_key(*id))
}

/// The update that gives the next return of `evacuation` its id, so that simultaneous requests make only one.
/// The return is stored afterwards, because two entries that list every disk may not fit one transaction.
pub(crate) fn reserve_return(
    cluster: &Cluster,
    evacuation: &Versioned<EvacuationEntry>,
) -> Option<RegistryUpdate> {
    reserved_return(cluster, evacuation).is_none().then(|| {
        let returned = EvacuationEntry {
            returned_by: Some(new_evacuation_id()),
            ..evacuation.value.clone()
        };
        (cluster.new_update()).replace(evacuation.id.as_str(), Some(evacuation), &returned)
    })
}

/// The update that stores a new return of `evacuation`, under the `id` that was reserved for it.
pub(crate) fn order_return(
    cluster: &Cluster,
    evacuation: &Versioned<EvacuationEntry>,
    id: &str,
    hold: bool,
) -> RegistryUpdate {
    let entry = EvacuationEntry {
        id: id.to_owned(),
        hosts: Vec::new(),
        state: EvacuationState::Running,
        hold,
        started_at: assess::start_time(cluster),
        ended_at: None,
        error: None,
        homes: assess::homes_to_restore(cluster, evacuation),
        returns: Some(evacuation.id.clone()),
        returned_by: None,
        ..evacuation.value.clone()
    };
    (cluster.new_update())
        .expect(evacuation.id.as_str(), Some(evacuation))
        .replace(id, None, &entry)
        .note(format!("evacuation {} is returned as {id}", evacuation.id))
}

/// For each disk that some return wants to change, that return and its destinations.
///
/// An evacuation that is emptying the owner's host comes first, and the move of the disk's VM next. Two
/// returns can want one disk, if it was evacuated twice. They then take turns, the later evacuation's
/// first, so that the disk ends where it began.
pub(crate) fn returning_disks<'a>(
    cluster: &'a Cluster,
) -> BTreeMap<DiskId, (&'a Versioned<EvacuationEntry>, Home)> {
    let catalog = &cluster.catalog;
    let mut returns = Vec::from_iter(catalog.active_evacuations().filter(|it| it.is_return()));
    returns.sort_by_key(|it| {
        let original = (it.returns.as_ref()).and_then(|id| catalog.evacuations.get(id));
        (it.vm.is_some(), original.map(|it| it.started_at))
    });
    let mut disks = BTreeMap::new();
    for entry in returns {
        for (disk, mut to) in assess::destinations(cluster, entry) {
            let record = &catalog.disks[&disk];
            to.owner
                .take_if(|_| assess::is_spared(cluster, &entry.id, disk));
            let other_move = record.moving.as_ref().filter(|job| job.is_return);
            let is_taken = other_move.is_some_and(|job| job.evacuation.as_ref() != Some(&entry.id));
            if !is_taken && catalog.emptying(&record.owner.host).is_none() {
                disks.insert(disk, (entry, to));
            }
        }
    }
    disks
}

/// Adds to the planner's `disks` the next step of each return.
pub(super) fn add_returns(cluster: &Cluster, disks: &mut BTreeMap<DiskId, Disk>) {
    let returning = returning_disks(cluster);
    // The disks of one VM hand over together, so all of them wait for the slowest standby.
    let waiting_vms: HashSet<_> = (returning.iter())
        .map(|(disk, (_, to))| (&cluster.catalog.disks[disk], to))
        .filter(|(record, to)| sends_standby_ahead(record, to))
        .filter_map(|(record, _)| record.vm.as_ref())
        .collect();
    for (id, (entry, to)) in &returning {
        let record = &cluster.catalog.disks[id];
        let disk = (disks.entry(*id)).or_insert_with(|| planner_disk(cluster, record));
        let paused = entry.state == EvacuationState::Paused;
        let is_vm_waiting = record
            .vm
            .as_ref()
            .is_some_and(|vm| waiting_vms.contains(vm));
        let has_begun = record.moving.as_ref().is_some_and(|job| job.is_return);
        let next_host = to.owner.as_ref().or(to.standby.as_ref());
        let is_stalled = paused || next_host.is_some_and(|host| cluster.is_known_down(host));
        // Such a return may wait for days, so it leaves the disk to any evacuation that has work for it.
        if is_stalled && !has_begun && (disk.order.is_some() || disk.standby_must_leave) {
            continue;
        }
        if to.owner.is_none() || sends_standby_ahead(record, to) {
            // A standby whose host is being emptied must not wait for its own host.
            let standby = disk.standby.as_ref();
            if !paused && standby.is_some_and(|host| cluster.catalog.emptying(host).is_none()) {
                disk.standby_home = to.owner.clone().or(to.standby.clone());
                disk.standby_must_leave |= disk.standby_home.is_some();
            }
        } else if has_begun || !is_vm_waiting {
            // The new move replaces one that is only prepared.
            disk.job.take_if(|job| job.background);
            disk.home.clone_from(&to.owner);
            disk.order = Some(Order {
                paused,
                hold: entry.hold,
                all_at_once: entry.all_at_once,
                ignores_cordon: entry.vm.is_some(),
                ..Order::default()
            });
        }
    }
}

/// Whether the disk was handed over to its standby, and no new standby is on the disk's old host yet.
///
/// The standby then returns to that host first, and is promoted there. That promotion leaves a standby
/// where it first was, so the changes are sent only once.
fn sends_standby_ahead(record: &DiskRecord, to: &Home) -> bool {
    let standby = record.standby.as_ref().map(|it| &it.location.host);
    to.standby.as_ref() == Some(&record.owner.host)
        && to.owner.is_some()
        && standby != to.owner.as_ref()
        && !record.moving.as_ref().is_some_and(|job| job.is_return)
}
