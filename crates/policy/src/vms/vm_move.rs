//! Orders the move of one VM, either for an operator or because its machine has left its disks behind.
//!
//! Such a move is an intent that puts the VM on one host. So the planner copies the
//! disks, migrates the machine and hands the disks over, and nothing depends on the request.

use std::collections::BTreeSet;

use tidewater_api::EvacuationState;
use tidewater_cluster::store::{Group, Intent, Producer, Put, RegistryUpdate, VmEntry, Wish};
use tidewater_cluster::{ApiError, ApiResult, Cluster, namesake_problem};
use tidewater_ownership::{HostName, Refusal};
use tidewater_planner::{self as planner, Disk, Seat, Unfit};

use super::restart::{has_failed_to_start, order_restart};
use super::store;
use crate::changes::GIVE_UP_SECONDS;
use crate::checks::{expect_settled, expect_usable};
use crate::facts::{machines, units};
use crate::intents;
use crate::placement::{self, planner_disk, sites};

/// Checks that `to` can take the whole VM or, without `to`, chooses a host that can.
pub fn choose_host(cluster: &Cluster, vm: &str, to: Option<&HostName>) -> ApiResult<HostName> {
    let machine = cluster.catalog.machines.get(vm);
    let is_open = |host: &&HostName| !cluster.is_closed(host) && cluster.is_up(host);
    // A VM whose disks are not with its machine is first of all brought together.
    let is_apart = |host: &&HostName| {
        is_open(host) && cluster.catalog.of_vm(vm).any(|it| it.owner.host != **host)
    };
    let own = machines::vm_host(cluster, vm).filter(|host| to.is_none() && is_apart(host));
    if let Some(host) = own.and_then(|host| choose_host(cluster, vm, Some(host)).ok()) {
        return Ok(host);
    }
    let takes_machine = machine.is_some_and(|it| Some(&it.host) != to);
    let leaving = cluster
        .catalog
        .of_vm(vm)
        .filter(|it| Some(&it.owner.host) != to);
    let disks = Vec::from_iter(leaving.map(|record| Disk {
        takes_machine,
        job: None,
        ..planner_disk(cluster, record)
    }));
    let disks = Vec::from_iter(&disks);
    let wants = placement::wants(cluster, placement::needs_of_vm(cluster, vm));
    let Some(to) = to else {
        let place = |mut sites: planner::Sites| {
            (sites.hosts).retain(|host, _| machine.is_none_or(|it| it.host != *host));
            planner::place_vm(&sites, &disks)
        };
        // The planner passes over the hosts that have some of the disks, although the rest can join those.
        let owners = cluster.catalog.of_vm(vm).map(|it| &it.owner.host);
        let mut owners = BTreeSet::from_iter(owners.filter(is_open)).into_iter();
        let mut join_others = || owners.find_map(|it| choose_host(cluster, vm, Some(it)).ok());
        return placement::among_sample(cluster, &wants, &disks, place)
            .or_else(|why| join_others().ok_or(why))
            .map_err(|why| ApiError::conflict(format!("no host can take {vm}: {why}")));
    };
    expect_usable(cluster, to)?;
    let sites = sites(cluster, [to].into_iter());
    let verdict = (sites.check_seat(to, &wants, Seat::Owner))
        .and_then(|()| sites.check_named(to, &disks, planner::Purpose::Move));
    // Such standbys take over only once the disks are together, and no move can go beside one until then.
    let awaits_this_move = cluster.catalog.of_vm(vm).any(|record| {
        record.active_replacement().is_some_and(|at| at.host == *to)
            && units::is_unit_apart(cluster, record)
    });
    let problem = match verdict {
        _ if !takes_machine && disks.is_empty() => {
            format!("it is already on {to}. Choose another host")
        }
        _ if awaits_this_move => format!(
            "{to} is getting a new standby of it, which waits until its disks are on one host. Choose another host"
        ),
        Err(Unfit::Full) => format!("{to} has no room for its disks"),
        Err(Unfit::Namesake(_)) => namesake_problem(to, vm),
        Err(Unfit::NoLibvirt) => machines::libvirt_problem(cluster, to),
        Err(why) => return Err(placement::refusal(vm, to, &why)),
        Ok(()) => return Ok(to.clone()),
    };
    Err(ApiError::conflict(format!("cannot move {vm}: {problem}")))
}

/// The update that orders an operator's move of `vm` to `to`, and the id of that move. It takes the place of
/// a move that only brings the disks after their machine.
pub fn order_vm_move(
    cluster: &Cluster,
    vm: &str,
    to: &HostName,
    may_go_elsewhere: bool,
    give_up_seconds: Option<u64>,
) -> ApiResult<(RegistryUpdate, String)> {
    let refuse = |why: String| ApiError::conflict(format!("cannot move {vm}: {why}"));
    let machine = cluster.catalog.machines.get(vm);
    if machine.is_some_and(|machine| has_failed_to_start(cluster, vm, machine)) {
        // The move will send the restart to `to`, so it is refused if that would be.
        let _restart = order_restart(cluster, vm, to)?;
    }
    let mut update = cluster.new_update();
    let earlier = cluster.catalog.move_of_vm(vm);
    if let Some(earlier) = earlier {
        if earlier.moved_vm().is_some_and(|(_, there)| there == to) {
            return Ok((update, earlier.id.clone()));
        } else if machine.is_none() || !moves_only_disks(earlier) {
            let id = &earlier.id;
            return Err(refuse(format!(
                "it is being moved already. Wait for that, or run `tidewater evacuation cancel {id}`"
            )));
        }
        update = cancel(cluster, earlier);
    }
    for record in cluster.catalog.of_vm(vm) {
        expect_settled(cluster, record)?;
        let is_replaced = |id: &String| earlier.is_some_and(|earlier| earlier.id == *id);
        let job = intents::move_in_the_way(cluster, record);
        if let Some(job) = job.filter(|job| !job.evacuation.as_ref().is_some_and(is_replaced)) {
            return Err(refuse(format!(
                "{}: {}",
                record.name,
                Refusal::Moving(job.id)
            )));
        }
        // Of two requests that come at once, only one may be stored.
        update = update.replace(&record.id, Some(record), &record.value);
    }
    let mut entry = Intent {
        give_up_seconds: give_up_seconds.unwrap_or(GIVE_UP_SECONDS),
        ..new_move(cluster, vm, to, machine.is_none())
    };
    if let Wish::Put(put) = &mut entry.wish {
        put.may_go_elsewhere = may_go_elsewhere;
    }
    let note = format!("{vm} is to move to {to}, as evacuation {}", entry.id);
    let update = intents::store(cluster, update, &entry).note(note);
    Ok((update, entry.id))
}

/// The update that has the disks of a machine follow it, or notes that they need not.
pub(crate) fn follow(cluster: &Cluster, vm: &str, entry: &VmEntry) -> Option<RegistryUpdate> {
    let host = &entry.host;
    let disks_follow = entry.is_novas() || cluster.libvirt(host)?.report.disks_follow;
    if let Some(earlier) = cluster.catalog.move_of_vm(vm) {
        let leads_here = earlier.moved_vm().is_some_and(|(_, to)| to == host);
        let is_outdated = !leads_here && moves_only_disks(earlier);
        return is_outdated.then(|| cancel(cluster, earlier));
    }
    let disks = || cluster.catalog.of_vm(vm);
    // An evacuation may be about to bring the disks here.
    let is_busy = disks().any(|record| {
        record.foreground_move().is_some() || cluster.catalog.emptying(&record.owner.host).is_some()
    });
    // Nova may bring a server to a host that is being emptied, and it stays there if that is cancelled.
    let may_leave = entry.is_novas() && cluster.catalog.emptying(host).is_some();
    if is_busy || may_leave || !machines::are_disks_settled(cluster, vm) {
        return None;
    }
    let told = VmEntry {
        wants_disks: false,
        ..entry.clone()
    };
    let update = store(cluster, vm, &told);
    let is_due = disks_follow
        && cluster.catalog.emptying(host).is_none()
        && disks().any(|record| record.owner.host != *host);
    if !is_due {
        return Some(update);
    }
    let moving = new_move(cluster, vm, host, true);
    let note = format!(
        "the disks of {vm} follow it to {host}, as evacuation {}",
        moving.id
    );
    Some(intents::store(cluster, update, &moving).note(note))
}

/// A new intent that moves every disk of `vm` to `to`.
fn new_move(cluster: &Cluster, vm: &str, to: &HostName, leaves_machine: bool) -> Intent {
    let put = Put {
        group: Group::Vm(vm.to_owned()),
        owner: Some(to.clone()),
        standby: None,
        disks: Default::default(),
        may_go_elsewhere: false,
        leaves_machine,
        rank: 0,
    };
    crate::intents::new_intent(cluster, Wish::Put(put), Producer::Operator)
}

fn moves_only_disks(intent: &Intent) -> bool {
    intent.put().is_some_and(|put| put.leaves_machine)
}

fn cancel(cluster: &Cluster, intent: &Intent) -> RegistryUpdate {
    let cancelled = Intent {
        error: Some("its VM has moved on".to_owned()),
        ..intents::ended(cluster, intent, EvacuationState::Cancelled)
    };
    intents::store(cluster, cluster.new_update(), &cancelled)
}
