//! The failover of a host as operators see it, with the next step for each disk that was refused.

use tidewater_api::{Failover, FailoverState, Loss, RefusedDisk, RestartedVm};
use tidewater_cluster::fleet::{Seconds, Silence, UP_SECONDS};
use tidewater_cluster::store::{FailoverEntry, FailoverGroup, FailoverStage, LostWrites};
use tidewater_cluster::{ApiError, ApiResult, Cluster, hung_drive};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Refusal};

use super::vms::machine_error;
use crate::checks::explain_wait;
use crate::disks::{recovery_advice, start_command};
use crate::facts::machines;
use crate::failover::{self, DISKS_PER_STEP_MAX, Decision, Group, Lost, Obstacle, Terms, Unit};
use crate::reverts;
use crate::standbys::PromotionObstacle;

/// A failover that has lasted this long says what it waits for, even if nothing is known to be wrong. It is a judgement, at
/// thirty times what a failover takes.
const OVERDUE_SECONDS: Seconds = 60.0;

/// The latest failover of `host`.
pub fn failover(cluster: &Cluster, host: &HostName) -> ApiResult<Failover> {
    let catalog = cluster.catalog;
    let entry = catalog.failovers.get(host);
    let entry = entry.ok_or_else(|| ApiError::not_found(format!("{host} has no failover")))?;
    let mut shown = Failover {
        is_automatic: entry.is_automatic,
        ordered_at: entry.ordered_at,
        blocked: blockage(cluster, host, entry),
        ..nothing_done(host)
    };
    let own = entry.groups.iter().map(|group| (host, group));
    for (from, group) in own.chain(taken_along(cluster, entry)) {
        let promoted = catalog.records(group.promotions.keys().chain(group.losses.keys()));
        let promoted = promoted.filter(|it| it.owner.host != *from);
        shown.promoted.extend(promoted.map(|it| it.name.clone()));
        let losses = group.losses.iter();
        (shown.losses)
            .extend(losses.filter_map(|(id, it)| Some(loss(catalog.disks.get(id)?, *it))));
        let fenced =
            (catalog.records(&group.attached)).filter(|it| it.attachments.on(from).is_none());
        shown.fenced.extend(fenced.map(|it| it.name.clone()));
        shown.vms.extend(restarted_vm(cluster, from, group));
    }
    let is_promoting =
        entry.is_active() || taken_along(cluster, entry).any(|(_, it)| it.is_active());
    if !is_promoting || shown.blocked.is_some() {
        let is_open = |group: &Group| {
            (group.disks.iter())
                .any(|it| entry.group_of(it.id).is_some_and(FailoverGroup::is_active))
        };
        for group in (failover::groups(cluster, host).into_iter()).filter(|it| !is_open(it)) {
            let unit = Unit::of(cluster, Lost::stored(cluster, host, entry), group);
            let decision = failover::decide(cluster, &unit);
            (shown.refused).extend(refusals(cluster, &unit, &decision, Some(entry)));
        }
    }
    if is_promoting {
        shown.state = FailoverState::Promoting;
    } else if shown.vms.iter().any(|vm| !vm.is_done && vm.error.is_none()) {
        shown.state = FailoverState::Restarting;
    }
    Ok(shown)
}

/// The groups of other orders' hosts that were begun together with those of `entry`.
fn taken_along<'a>(
    cluster: &'a Cluster,
    entry: &'a FailoverEntry,
) -> impl Iterator<Item = (&'a HostName, &'a FailoverGroup)> {
    let earlier = (cluster.catalog.failovers.iter())
        .filter(|(_, it)| it.id != entry.id && it.ordered_at <= entry.ordered_at);
    let groups = earlier.flat_map(|(host, it)| it.groups.iter().map(move |group| (host, group)));
    let soft = &cluster.fleet.failovers;
    groups.filter(move |(host, group)| {
        let own = (group.disks.first()).and_then(|disk| entry.group_of(*disk));
        own.is_some_and(|it| it.disks == group.disks)
            && cluster
                .host_status(host)
                .is_none_or(|it| it.received <= soft.seen_at(host))
    })
}

/// What a failover of `hosts` on these `terms` would do on each of them, by the reports since `asked_at`.
pub fn failover_plan(
    cluster: &Cluster,
    hosts: &[HostName],
    terms: Terms,
    asked_at: Seconds,
) -> Vec<Failover> {
    let lost = Lost::planned(hosts, terms, asked_at);
    let plan_for = |host| {
        let mut shown = Failover {
            dry_run: true,
            ..nothing_done(host)
        };
        for group in failover::groups(cluster, host) {
            foresee(cluster, &Unit::of(cluster, lost, group), &mut shown);
        }
        shown
    };
    hosts.iter().map(plan_for).collect()
}

/// Adds what would become of `unit` to the dry run of its first group's host.
fn foresee(cluster: &Cluster, unit: &Unit, shown: &mut Failover) {
    let decision = failover::decide(cluster, unit);
    let Decision::Accept(plan) = decision else {
        let losses = (unit.groups[0].owned())
            .filter_map(|it| Some(loss(it, failover::estimate(cluster, unit, it).ok()?)));
        shown.losses.extend(losses);
        return (shown.refused).extend(refusals(cluster, unit, &decision, None));
    };
    for (group, begun) in unit.groups.iter().zip(&plan.groups) {
        if *group.host == shown.host || !unit.lost.names(cluster, group.host) {
            shown
                .promoted
                .extend(group.owned().map(|it| it.name.clone()));
            shown
                .fenced
                .extend(group.attached().map(|it| it.name.clone()));
            let losses = group
                .owned()
                .filter_map(|it| Some(loss(it, *begun.losses.get(&it.id)?)));
            shown.losses.extend(losses);
        }
    }
    shown.blocked = shown.blocked.take().or(plan.blocked);
}

fn nothing_done(host: &HostName) -> Failover {
    Failover {
        host: host.clone(),
        is_automatic: false,
        ordered_at: jiff::Timestamp::now(),
        dry_run: false,
        state: FailoverState::Ended,
        promoted: Vec::new(),
        losses: Vec::new(),
        refused: Vec::new(),
        fenced: Vec::new(),
        vms: Vec::new(),
        blocked: None,
    }
}

fn loss(record: &DiskRecord, lost: LostWrites) -> Loss {
    Loss {
        disk: record.name.clone(),
        loss_seconds: lost.seconds,
        point_taken_at: lost.point_taken_at,
    }
}

/// The sentence that ends the refusal of a disk, about the loss that would bring it back under its own name.
fn loss_advice(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> String {
    let (host, standby) = (&record.owner.host, record.standby.as_ref());
    let accepted = (unit.lost.terms_of(cluster, host)).and_then(Terms::loss_seconds_max);
    match failover::estimate(cluster, unit, record) {
        Ok(LostWrites { seconds, .. }) if accepted < Some(seconds) => format!(
            ". To keep its name, and lose any writes of the last {seconds} s, give --accept-loss {}m within two minutes{}",
            seconds.div_ceil(60) + 2,
            match standby.is_some_and(|it| reverts::may_be_half_reverted(cluster, &it.location)) {
                true => ". Its standby may lack the end of a revert, which keeps guests out",
                false => "",
            }
        ),
        Err(why) if accepted.is_some() && standby.is_some() => {
            format!(". No loss can be accepted, because {why}")
        }
        _ => String::new(),
    }
}

/// What has become of the group's machine, if it had one on the `failed` host.
fn restarted_vm(
    cluster: &Cluster,
    failed: &HostName,
    group: &FailoverGroup,
) -> Option<RestartedVm> {
    let (vm, restart) = group.vm.as_ref().zip(group.restart.as_ref())?;
    let machine = cluster.catalog.machines.get(vm)?;
    let place = machine.migration.as_ref().map(|migration| &migration.to);
    let is_stranded = machine.host == *failed || place == Some(failed);
    let host = Some(&machine.host).filter(|_| !is_stranded || restart.is_ok());
    let is_done = host.is_some() && machine.restart.is_none();
    let problem = match (restart, host) {
        _ if is_done => None,
        (Err(why), None) => Some(why.clone()),
        _ if cluster.is_libvirt_down(&machine.host) => {
            Some(machines::libvirt_problem(cluster, &machine.host))
        }
        _ => machine_error(cluster, machine),
    };
    let next_step = match host {
        Some(_) => format!(". It is tried again, and `tidewater vm show {vm}` says how it stands"),
        // The reason for a refusal includes its next step.
        None => String::new(),
    };
    Some(RestartedVm {
        vm: vm.clone(),
        host: host.cloned(),
        is_done,
        error: problem.map(|problem| format!("{problem}{next_step}")),
    })
}

/// The message of the alert that fires while automatic failovers are held back.
pub(crate) fn held_back_alert(cluster: &Cluster) -> Option<String> {
    let Silence { silent, expected } = cluster.fleet.failovers.held_back?;
    Some(format!(
        "{silent} of {expected} hosts are silent, so the controllers or their network may be at \
         fault, and no host is failed over automatically. Run `tidewater failover --host HOST` for \
         each host that has really failed"
    ))
}

/// Says what the failover waits for, if none of its remaining groups can advance by itself, or if they are overdue.
fn blockage(cluster: &Cluster, host: &HostName, entry: &FailoverEntry) -> Option<String> {
    let soft = &cluster.fleet.failovers;
    let lasted = (soft.has_seen(host, entry.id)).then(|| cluster.now - soft.seen_at(host));
    let trouble = |record: &DiskRecord, at: &CopyLocation| {
        // A copy tries again by itself, and many an error passes.
        let fault = (cluster.copy_report(at).and_then(|it| it.fault()))
            .filter(|(kind, _)| !kind.is_damage() && lasted > Some(UP_SECONDS));
        let fault = fault.map(|(_, error)| {
            format!(
                "the copy of {} on {} has failed: {error}",
                record.name, at.host
            )
        });
        hung_drive(cluster, at).or(fault)
    };
    let why_blocked = |group: &FailoverGroup, record: &DiskRecord| {
        let (disk, owner) = (&record.name, &record.owner.host);
        let promotion = record.moving.as_ref().filter(|job| job.may_fail_over);
        match (cluster.waiting(record), promotion) {
            (Some(waiting), _) => Some(explain_wait(disk.as_str(), waiting)),
            // A promotion that stalls is given up, with its reason.
            (None, Some(_)) => None,
            _ if owner == host || !failover::is_awaited(cluster, group, record) => None,
            _ if cluster.is_owner_lost(record) => {
                Some(format!("{disk} is on {owner}, which does not serve it"))
            }
            _ => (reverts::why_stuck(cluster, record).map(|why| format!("{disk}: {why}")))
                .or_else(|| trouble(record, &record.owner)),
        }
    };
    let what_is_awaited = |group: &FailoverGroup, record: &DiskRecord| {
        let (disk, owner) = (&record.name, &record.owner.host);
        match record.moving.as_ref().filter(|job| job.may_fail_over) {
            Some(job) => Some(format!(
                "the standby of {disk} on {} has not taken over yet",
                job.to.host
            )),
            None if !failover::is_awaited(cluster, group, record) => None,
            None if !cluster.is_serving(record) => {
                Some(format!("{owner} does not serve {disk} yet"))
            }
            None if record.attachments.reverting().is_some() => {
                Some(format!("{disk} is still being reverted"))
            }
            None => Some(format!(
                "the copies of {disk} have not all stored the fence of its guest yet"
            )),
        }
    };
    let groups = entry
        .groups
        .iter()
        .chain(taken_along(cluster, entry).map(|(_, it)| it));
    let reasons = groups.filter(|group| group.is_active()).map(|group| {
        let records = || cluster.catalog.records(&group.disks);
        let overdue = || {
            let awaited = records().find_map(|record| what_is_awaited(group, record));
            awaited.unwrap_or_else(|| {
                "the leader has not stored its next step, and its log may say why".to_owned()
            })
        };
        (records().find_map(|record| why_blocked(group, record)))
            .or_else(|| (lasted > Some(OVERDUE_SECONDS)).then(overdue))
    });
    let reasons: Vec<_> = reasons.collect::<Option<_>>()?;
    (reasons.into_iter().next()).filter(|_| entry.choosing_in.is_none())
}

/// Explains why each disk of the unit's first group still depends on that group's host. A disk that is only attached
/// there is listed unless another disk of its VM is the obstacle.
fn refusals(
    cluster: &Cluster,
    unit: &Unit,
    decision: &Decision,
    entry: Option<&FailoverEntry>,
) -> Vec<RefusedDisk> {
    let Group { host, disks, .. } = &unit.groups[0];
    let obstacle = |record: &DiskRecord| failover::obstacle(cluster, unit, record);
    let why_not = |record: &DiskRecord| {
        let why = explain_obstacle(cluster, unit, record, &obstacle(record)?);
        Some(match unit.owns(record) {
            true => why + &loss_advice(cluster, unit, record),
            false => why,
        })
    };
    let culprit = unit.members().find(|record| obstacle(record).is_some());
    let explain = |record: &DiskRecord| {
        let (disk, is_owned) = (&record.name, record.owner.host == **host);
        // Another lost host lists its own disks.
        let own = why_not(record).filter(|_| is_owned || !unit.owns(record));
        let stage = entry
            .and_then(|it| it.group_of(record.id))
            .map(|group| &group.stage);
        let again = format!("Run `tidewater failover --host {host}` again");
        let reason = match (decision, own, culprit) {
            (Decision::Refuse(Some(why)), ..) if is_owned || unit.owned().next().is_none() => {
                format!("{why}. {again}")
            }
            (_, Some(own), _) => own,
            (_, None, None) if !is_owned && record.attachments.on(host).is_some() => {
                format!("its guest on {host} has not been fenced. {again}")
            }
            (_, None, Some(culprit))
                if !is_owned && !disks.iter().any(|it| it.id == culprit.id) =>
            {
                format!(
                    "{}, which belongs to the same VM, cannot be failed over",
                    culprit.name
                )
            }
            _ if !is_owned => return None,
            (_, None, Some(culprit)) => format!(
                "{}, which belongs to the same VM, cannot be failed over{}. Deal with that disk first. \
                 To promote this one alone, run `tidewater standby promote {disk}`{}",
                culprit.name,
                (why_not(culprit).filter(|_| culprit.owner.host != **host))
                    .map_or(String::new(), |why| format!(" ({why})")),
                if record.needs_common_point() {
                    ", which gives up the VM's common point"
                } else {
                    ""
                }
            ),
            (_, None, None) => format!("it can be promoted now. {again}"),
        };
        Some(match stage {
            Some(FailoverStage::Failed(why)) => format!("{why}; {reason}"),
            _ => reason,
        })
    };
    let refusal = |record: &DiskRecord| {
        let (disk, reason) = (record.name.clone(), explain(record)?);
        Some(RefusedDisk { disk, reason })
    };
    // A disk that depends on several of the order's hosts is listed once.
    let is_listed = |record: &DiskRecord| {
        record.owner.host == **host || !unit.lost.names(cluster, &record.owner.host)
    };
    (disks
        .iter()
        .filter(|it| is_listed(it))
        .filter_map(|record| refusal(record)))
    .collect()
}

/// The reason for a refusal, followed by the next step.
fn explain_obstacle(
    cluster: &Cluster,
    unit: &Unit,
    record: &DiskRecord,
    obstacle: &Obstacle,
) -> String {
    let (disk, host) = (&record.name, &record.owner.host);
    let again = format!(
        "run `tidewater failover --host {}` again",
        unit.groups[0].host
    );
    let obstacle = match (obstacle, cluster.waiting(record)) {
        (Obstacle::Standby(obstacle), _) => obstacle,
        (Obstacle::StandbyLost(standby), _) => {
            return format!(
                "its standby is on {standby}, which is being failed over too. Move it away with `tidewater evacuate`, or \
                 fail over {host} alone"
            );
        }
        (Obstacle::OwnerDown, _) => {
            return format!(
                "it is on {host}, which is down too. Bring that back and {again}, or run `tidewater failover --host {host}`"
            );
        }
        (Obstacle::OwnerLost, _) => {
            return format!(
                "its copy on {host} is lost. Do as `tidewater alerts` says, or take it out of its VM, and {again}"
            );
        }
        (Obstacle::Waiting, waiting) => {
            let waiting = waiting.expect("the obstacle is the disk's wait");
            return format!("{}. After that, {again}", explain_wait("it", waiting));
        }
        (Obstacle::Unconfirmed, _) => {
            return format!(
                "the registry has restarted, and {host} has not confirmed that the standby is still in \
                 sync. To rely on it all the same, run `tidewater failover --host {host}`"
            );
        }
        (Obstacle::TooManyDisks, _) => {
            return format!(
                "its VM has more than {DISKS_PER_STEP_MAX} disks. Run `tidewater standby promote \
                 {disk}`, and then `tidewater disk attach {disk} --host HOST --force`"
            );
        }
    };
    let is_alive =
        cluster.is_serving(record) && cluster.has_reported_since(host, unit.lost.asked_at);
    let next_step = match obstacle {
        PromotionObstacle::Unsettled => format!("Wait for that, and {again}"),
        PromotionObstacle::StandbyDown(_) => format!("Bring either host back, and {again}"),
        _ if is_alive => {
            format!("{host} still serves it, so run `tidewater move start {disk}`")
        }
        PromotionObstacle::Patching(_) => {
            format!("Wait until its rollout has it as done, and {again}")
        }
        PromotionObstacle::InDoubt(standby) => format!(
            "Bring {host} back, or accept that with `{}`",
            start_command(cluster, record, standby)
        ),
        _ => format!("Bring {host} back, or {}", recovery_advice(cluster, record)),
    };
    match obstacle {
        PromotionObstacle::Refused(Refusal::NoStandby) => format!("it has no standby. {next_step}"),
        _ => format!("{obstacle}. {next_step}"),
    }
}
