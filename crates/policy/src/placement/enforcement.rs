//! Holds stored changes to the operators' rules, and finds the rules that are broken all the same.

use std::collections::HashMap;
use std::fmt::Display;

use tidewater_api::AlertKind;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName};
use tidewater_planner::{Member, Needs, Seat, Unfit, keeps_rules};

use super::facts::{hosts_of, members, rules_of};
use crate::firing::Firing;

/// The answer to an operator who has named a `host` that may not take the disk or VM of this `name`.
pub fn refusal(name: impl Display, host: &HostName, why: &Unfit) -> ApiError {
    let advice = match why {
        Unfit::Immobile(why) => return ApiError::conflict(why),
        Unfit::Lacks(_) => "",
        Unfit::Label(..) | Unfit::Beside { .. } => {
            ". Choose another host, or change that rule with `tidewater vm set`"
        }
        _ => ". Choose another host",
    };
    ApiError::conflict(format!("{name} may not go to {host}, which {why}{advice}"))
}

/// Refuses an `update` that sends `vm` to `host` against its rules.
///
/// A plan is made from an earlier view, and requests are decided side by side. So the update also writes the entry
/// of the VM's group. Of two that were each decided without the other, one then conflicts.
pub fn arrive(
    cluster: &Cluster,
    update: RegistryUpdate,
    vm: Option<&str>,
    host: &HostName,
) -> ApiResult<RegistryUpdate> {
    let rules = &cluster.catalog.rules;
    let Some(vm) = vm.filter(|vm| rules.of_vm(vm).is_some()) else {
        return Ok(update);
    };
    let needs = rules_of(cluster, vm);
    if needs.resides_on.as_ref() == Some(host) {
        return Ok(update);
    }
    if let Some(why) = breach(
        cluster,
        host,
        &needs,
        Seat::Disks,
        &members(cluster, &needs),
    ) {
        return Err(refusal(vm, host, &why));
    }
    let group = (needs.apart.as_ref()).and_then(|it| rules.groups.get_key_value(&it.group));
    Ok(match group {
        Some((name, entry)) => update.replace(name.as_str(), Some(entry), &entry.value),
        None => update,
    })
}

/// Like [`arrive`], if a record's move has another destination `after` the update than `before` it. A failover
/// is never refused.
pub(crate) fn guard_move(
    cluster: &Cluster,
    update: RegistryUpdate,
    before: &DiskRecord,
    after: &DiskRecord,
) -> ApiResult<RegistryUpdate> {
    let former = before.moving.as_ref().map(|job| &job.to.host);
    match &after.moving {
        Some(job) if !job.may_fail_over && former != Some(&job.to.host) => {
            arrive(cluster, update, after.vm.as_deref(), &job.to.host)
        }
        _ => Ok(update),
    }
}

/// Refuses an `update` that makes the disk part of `vm`, if its owner or its standby is where that VM may not be.
pub fn join(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &DiskRecord,
    vm: Option<&str>,
) -> ApiResult<RegistryUpdate> {
    if let Some(vm) = vm.filter(|vm| cluster.catalog.rules.of_vm(vm).is_some()) {
        let needs = rules_of(cluster, vm);
        for CopyLocation { host, .. } in record.standby_locations() {
            if let Some(why) = breach(
                cluster,
                host,
                &needs,
                Seat::Standby,
                &members(cluster, &needs),
            ) {
                return Err(refusal(format_args!("a standby of {vm}"), host, &why));
            }
        }
    }
    arrive(cluster, update, vm, &record.owner.host)
}

fn breach(
    cluster: &Cluster,
    host: &HostName,
    needs: &Needs,
    seat: Seat,
    members: &[Member],
) -> Option<Unfit> {
    let entry = cluster.catalog.hosts.get(host)?;
    let rack = &entry.registration.rack;
    keeps_rules(host, rack, &entry.labels, needs, seat, members).err()
}

/// Says how `vm` breaks one of its rules, and what mends that.
pub(crate) fn broken_rule(cluster: &Cluster, vm: &str) -> Option<String> {
    cluster.catalog.rules.of_vm(vm)?;
    let needs = rules_of(cluster, vm);
    Some(first_breach(cluster, vm, &needs, &members(cluster, &needs))?.1)
}

fn first_breach<'a>(
    cluster: &Cluster<'a>,
    vm: &str,
    needs: &Needs,
    members: &[Member],
) -> Option<(&'a HostName, String)> {
    let of_owner = hosts_of(cluster, vm).into_iter().find_map(|host| {
        let why = breach(cluster, host, needs, Seat::Disks, members)?;
        let advice = format!("Run `tidewater vm move {vm}`");
        Some((
            host,
            format!("{vm} is placed on {host}, which {why}. {advice}"),
        ))
    });
    let mut standbys = (cluster.catalog.of_vm(vm)).flat_map(|record| record.standby_locations());
    of_owner.or_else(|| {
        standbys.find_map(|standby| {
            let host = &standby.host;
            let why = breach(cluster, host, needs, Seat::Standby, members)?;
            let advice = format!("Run `tidewater vm protect {vm} --to HOST`");
            Some((
                host,
                format!("{vm} has a standby on {host}, which {why}. {advice}"),
            ))
        })
    })
}

/// Raises an alert for each of `vms` that breaks one of its rules.
pub fn check_rules(cluster: &Cluster, vms: &[String], firing: &mut Firing) {
    let mut groups = HashMap::new();
    for vm in vms {
        let needs = rules_of(cluster, vm);
        let group = needs.apart.as_ref().map(|apart| apart.group.clone());
        let members = (groups.entry(group)).or_insert_with(|| members(cluster, &needs));
        if let Some((host, message)) = first_breach(cluster, vm, &needs, members)
            && let Some(record) = cluster.catalog.of_vm(vm).next()
        {
            firing.about_disk(AlertKind::RuleBroken, record, host, message);
        }
    }
}
