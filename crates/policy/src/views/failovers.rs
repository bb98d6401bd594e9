//! The failover of a host as operators see it, with the next step for each disk that was refused.

use tidewater_api::{Failover, FailoverState, Loss, RefusedDisk, RestartedVm};
use tidewater_cluster::fleet::{Seconds, Silence};
use tidewater_cluster::store::{FailoverEntry, FailoverGroup, FailoverStage, LostWrites};
use tidewater_cluster::{ApiError, ApiResult, Cluster, hung_drive};
use tidewater_ownership::{DiskRecord, HostName, Refusal};

use super::vms::machine_error;
use crate::checks::explain_wait;
use crate::disks::{recovery_advice, start_command};
use crate::facts::machines;
use crate::failover::{self, Choice, DISKS_PER_STEP_MAX, Group, Obstacle, Terms};
use crate::reverts::may_be_half_reverted;
use crate::standbys::PromotionObstacle;

/// The latest failover of `host`.
pub fn failover(cluster: &Cluster, host: &HostName) -> ApiResult<Failover> {
    let entry = cluster.catalog.failovers.get(host);
    let entry = entry.ok_or_else(|| ApiError::not_found(format!("{host} has no failover")))?;
    let catalog = cluster.catalog;
    let promotions =
        (entry.groups.iter()).flat_map(|it| it.promotions.keys().chain(it.losses.keys()));
    let losses = entry.groups.iter().flat_map(|it| &it.losses);
    let losses = losses.filter_map(|(id, lost)| Some(loss(cluster, catalog.disks.get(id)?, *lost)));
    let promoted = (catalog.records(promotions)).filter(|record| record.owner.host != *host);
    let attached = entry.groups.iter().flat_map(|group| &group.attached);
    let fenced = (catalog.records(attached)).filter(|it| it.attachments.on(host).is_none());
    let vms = Vec::from_iter(
        entry
            .groups
            .iter()
            .filter_map(|it| restarted_vm(cluster, host, it)),
    );
    let (state, refused) = if entry.is_active() {
        (FailoverState::Promoting, Vec::new())
    } else {
        let groups = failover::groups(cluster, host);
        let refused = groups.iter().flat_map(|it| refusals(cluster, entry, it));
        match vms.iter().any(|vm| !vm.is_done && vm.error.is_none()) {
            true => (FailoverState::Restarting, refused.collect()),
            false => (FailoverState::Ended, refused.collect()),
        }
    };
    Ok(Failover {
        host: host.clone(),
        is_automatic: entry.is_automatic,
        ordered_at: entry.ordered_at,
        dry_run: false,
        state,
        losses: losses.collect(),
        promoted: promoted.map(|record| record.name.clone()).collect(),
        refused,
        fenced: fenced.map(|record| record.name.clone()).collect(),
        vms,
        blocked: blockage(cluster, host, entry),
    })
}

/// What a failover of `host` on these `terms` would do, by the reports since `asked_at`.
pub fn failover_plan(
    cluster: &Cluster,
    host: &HostName,
    terms: Terms,
    asked_at: Seconds,
) -> Failover {
    let entry = failover::new_entry(cluster, terms);
    let mut plan = Failover {
        host: host.clone(),
        is_automatic: false,
        ordered_at: entry.ordered_at,
        dry_run: true,
        state: FailoverState::Ended,
        promoted: Vec::new(),
        losses: Vec::new(),
        refused: Vec::new(),
        fenced: Vec::new(),
        vms: Vec::new(),
        blocked: None,
    };
    for group in failover::groups(cluster, host) {
        let choice = failover::choose(cluster, &group, &entry, asked_at);
        let lossy = group.owned().filter(|_| choice != Choice::Accept);
        (plan.losses).extend(
            lossy.filter_map(|it| Some(loss(cluster, it, failover::estimate(cluster, it).ok()?))),
        );
        if matches!(choice, Choice::Accept | Choice::AcceptLoss) {
            plan.promoted
                .extend(group.owned().map(|it| it.name.clone()));
            plan.fenced
                .extend(group.attached().map(|it| it.name.clone()));
        } else {
            plan.refused.extend(refusals(cluster, &entry, &group));
        }
    }
    plan
}

/// Whether the disk's standby would have to finish a revert if it took over, or has taken over and is doing so.
fn repeats_revert(cluster: &Cluster, record: &DiskRecord) -> bool {
    record.attachments.reverting().is_some()
        || (record.standby.as_ref()).is_some_and(|it| {
            cluster.is_up(&it.location.host) && may_be_half_reverted(cluster, &it.location)
        })
}

fn loss(cluster: &Cluster, record: &DiskRecord, lost: LostWrites) -> Loss {
    Loss {
        repeats_revert: repeats_revert(cluster, record),
        disk: record.name.clone(),
        loss_seconds: lost.seconds,
        point_taken_at: lost.point_taken_at,
    }
}

/// The sentence that ends the refusal of a disk, about the loss that would bring it back under its own name.
fn loss_advice(cluster: &Cluster, entry: &FailoverEntry, record: &DiskRecord) -> String {
    let is_asked = entry.loss_seconds_max.is_some() && record.standby.is_some();
    match failover::estimate(cluster, record) {
        Ok(LostWrites { seconds, .. }) if entry.loss_seconds_max < Some(seconds) => format!(
            ". To keep its name, and lose any writes of the last {seconds} s, give --accept-loss {}m within two minutes{}",
            seconds.div_ceil(60) + 2,
            match repeats_revert(cluster, record) {
                true => ". It then goes back to the snapshot of its last revert",
                false => "",
            }
        ),
        Err(why) if is_asked => format!(". No loss can be accepted, because {why}"),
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

/// Says what the failover waits for, if none of its remaining groups can advance by itself.
fn blockage(cluster: &Cluster, host: &HostName, entry: &FailoverEntry) -> Option<String> {
    let why_blocked = |record: &DiskRecord| {
        let owner = &record.owner.host;
        match cluster.waiting(record) {
            Some(waiting) => Some(explain_wait(record.name.as_str(), waiting)),
            None if owner == host => None,
            None if cluster.is_owner_lost(record) => Some(format!(
                "{} is on {owner}, which does not serve it",
                record.name
            )),
            None => hung_drive(cluster, &record.owner),
        }
    };
    let active = entry.groups.iter().filter(|group| group.is_active());
    let reasons = active.map(|group| {
        (cluster.catalog.records(&group.disks)).find_map(|record| why_blocked(record))
    });
    let reasons: Vec<_> = reasons.collect::<Option<_>>()?;
    (reasons.into_iter().next()).filter(|_| entry.choosing_in.is_none())
}

/// Explains why each disk of `group` still depends on the failed host. A disk that is only attached
/// there is listed unless another disk of its VM is the obstacle.
fn refusals(cluster: &Cluster, entry: &FailoverEntry, group: &Group) -> Vec<RefusedDisk> {
    let host = group.host;
    let obstacle =
        |record: &DiskRecord| failover::obstacle(cluster, group, record, entry.is_automatic);
    let culprit = group.disks.iter().find(|record| obstacle(record).is_some());
    let explain = |record: &DiskRecord| {
        let disk = &record.name;
        let stage = entry.group_of(record.id).map(|group| &group.stage);
        let again = format!("Run `tidewater failover --host {host}` again");
        let reason = match (obstacle(record), culprit) {
            (Some(obstacle), _) if record.owner.host == *host => {
                explain_obstacle(cluster, host, record, &obstacle)
                    + &loss_advice(cluster, entry, record)
            }
            (Some(obstacle), _) => explain_obstacle(cluster, host, record, &obstacle),
            (None, None) if record.owner.host != *host && record.attachments.on(host).is_some() => {
                format!("its guest on {host} has not been fenced. {again}")
            }
            _ if record.owner.host != *host => return None,
            (None, Some(culprit)) => format!(
                "{}, which belongs to the same VM, cannot be failed over. Deal with that disk first. \
                 To promote this one alone, run `tidewater standby promote {disk}`{}",
                culprit.name,
                if record.needs_common_point() {
                    ", which gives up the VM's common point"
                } else {
                    ""
                }
            ),
            (None, None) => format!("it can be promoted now. {again}"),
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
    (group.disks.iter().filter_map(|record| refusal(record))).collect()
}

/// The reason for a refusal, followed by the next step.
fn explain_obstacle(
    cluster: &Cluster,
    host: &HostName,
    record: &DiskRecord,
    obstacle: &Obstacle,
) -> String {
    let disk = &record.name;
    let again = format!("run `tidewater failover --host {host}` again");
    let obstacle = match (obstacle, cluster.waiting(record)) {
        (Obstacle::Standby(obstacle), _) => obstacle,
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
    let seen_at = cluster.fleet.failovers.seen_at(host);
    let is_alive = cluster.is_serving(record) && cluster.has_reported_since(host, seen_at);
    let next_step = match obstacle {
        PromotionObstacle::Unsettled => format!("Wait for that, and {again}"),
        PromotionObstacle::StandbyDown(_) => format!("Bring either host back, and {again}"),
        _ if is_alive => {
            format!("{host} still serves it, so run `tidewater move start {disk}`")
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
