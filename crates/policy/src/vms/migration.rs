//! The steps of a migration, from its order to the detaching of the host that has lost the machine.
//!
//! Each [`Stage`] is a task for one of the two hosts, and ends when that host reports its result or
//! falls silent. The stage is in the registry, so any leader can take the next step. The disks wait for no
//! stage: the source's word hands them over, or ends their successors.

use jiff::{SignedDuration, Timestamp};
use tidewater_api::libvirt::{
    DomainState, MARKED, MIGRATED, RESUMED, RUNNING, SUSPENDED, UNMARKED,
};
use tidewater_cluster::store::{
    Failure, Intent, Migration, RegistryUpdate, Settling, Stage, VmEntry,
};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{DiskRecord, HostName};
use tidewater_planner::Transit;

use super::succession::{self, Disks};
use super::verdict::{Evidence, Seen, Verdict};
use super::{detach, revise_each, store};
use crate::changes::random_id;
use crate::facts::guests::has_guest;
use crate::facts::machines::{self, is_called_off};
use crate::intents;

/// A destination that has no domain this long after a migration began is taken to get none. That matters
/// only if the source cannot tell. It outlasts the destination's hook.
const ARRIVAL_TIMEOUT: SignedDuration = SignedDuration::from_secs(30);

/// A new migration to `to`, in its first `stage`, of a domain whose state was last reported as `state`.
pub(super) fn new_migration(to: &HostName, stage: Stage, state: Option<DomainState>) -> Migration {
    Migration {
        to: to.clone(),
        stage,
        id: random_id(),
        evacuation: None,
        bytes_per_second: None,
        disks: Vec::new(),
        successions: Default::default(),
        is_offline: false,
        attempt: None,
        result: None,
        started_at: Timestamp::now(),
        agent: None,
        is_held: false,
        was_paused: state == Some(DomainState::Paused),
    }
}

/// The update that orders the migration which the planner has chosen. It fails if `evacuation` is paused
/// or cancelled first, or if the destination is cordoned.
pub fn start_migration(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    evacuation: &Intent,
    Transit {
        from,
        to,
        bytes_per_second,
    }: &Transit,
) -> RegistryUpdate {
    let state = cluster.domain_state(from, vm);
    let migration = Migration {
        evacuation: Some(evacuation.id.clone()),
        bytes_per_second: *bytes_per_second,
        is_held: state == Some(DomainState::Running),
        ..new_migration(to, Stage::Sending, state)
    };
    let migrating = VmEntry {
        migration: Some(migration),
        ..entry.clone()
    };
    let update = intents::expect(cluster, store(cluster, vm, &migrating), &evacuation.id)
        .expect(to, cluster.catalog.hosts.get(to))
        .note(format!("{vm} is to migrate from {from} to {to}"));
    // If the VM's group has moved since the plan was made, nothing is ordered, and the next round sees why.
    crate::placement::arrive(cluster, update, Some(vm), to).unwrap_or_else(|_| cluster.new_update())
}

/// The update that takes the migration's next step, if that is due.
pub(super) fn advance(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<RegistryUpdate> {
    let mut next = migration.clone();
    let source = &entry.host;
    let result = |host| stage_result(cluster, host, migration, migration.stage);
    let said = |stage| {
        cluster
            .libvirt(source)?
            .outcome(migration.task(stage))?
            .as_ref()
            .ok()
    };
    if migration.is_live() && succession::disks(cluster, migration) == Disks::Waiting {
        let word = said(Stage::Watching);
        if migration.is_confirmed() || word.is_some_and(|word| word == MIGRATED) {
            return succession::complete(cluster, vm, entry, migration).ok();
        } else if word.is_some() {
            let fence = |it: &DiskRecord| succession::fence(it, &migration.to);
            return revise_each(cluster, store(cluster, vm, entry), vm, fence).ok();
        }
    }
    match migration.stage {
        Stage::Sending if result(source).is_none() && migration.is_confirmed() => return None,
        Stage::Sending if is_called_off(cluster, migration) && !migration.is_confirmed() => {
            next.stage = Stage::Watching;
            next.result = Some(Err("it was called off".to_owned()));
        }
        Stage::Sending
            if result(source).is_none() && is_disconnected(cluster, vm, entry, migration) =>
        {
            next.stage = Stage::Watching;
            next.result = Some(Err(format!("the agent on {} has restarted", migration.to)));
        }
        Stage::Sending if result(source).is_none() => {
            return correct_entry(cluster, vm, entry, migration);
        }
        Stage::Sending => {
            next.stage = Stage::Watching;
            if !migration.is_confirmed() {
                next.result = Some(result(source)?);
            }
            next.is_held &=
                said(Stage::Sending).is_none_or(|said| said != RESUMED && said != SUSPENDED);
        }
        Stage::Watching => next.stage = result(source).map(|_| Stage::Receiving)?,
        Stage::Receiving => return conclude(cluster, vm, entry, migration),
    }
    let advanced = VmEntry {
        migration: Some(next),
        ..entry.clone()
    };
    Some(store(cluster, vm, &advanced))
}

/// The update that corrects the machine's mark for autostart, or whether its guest runs, if the source waits for
/// that before it sends the domain.
fn correct_entry(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<RegistryUpdate> {
    let mut corrected = entry.clone();
    match (cluster.libvirt(&entry.host)?).progress(migration.task(Stage::Sending))? {
        said @ (MARKED | UNMARKED) => corrected.autostart = said == MARKED,
        said @ (RUNNING | SUSPENDED) => {
            let migration = corrected.migration.as_mut()?;
            (migration.is_held, migration.was_paused) = (said == RUNNING, said == SUSPENDED);
        }
        _ => return None,
    }
    (corrected != *entry).then(|| store(cluster, vm, &corrected))
}

/// Whether the hypervisor at the destination has lost a connection over vhost-user. QEMU 7.2 never makes that
/// again, and a migration is cheap to repeat, so the version is not asked for.
fn is_disconnected(cluster: &Cluster, vm: &str, entry: &VmEntry, migration: &Migration) -> bool {
    let agent = cluster.host_status(&migration.to).zip(migration.agent);
    agent.is_some_and(|(now, then)| now.incarnation != then)
        && !machines::on_vhost_user(cluster, vm, entry).is_empty()
}

/// The result of the task that `host` has in `stage`, or `None` while it is awaited. A host that has fallen
/// silent counts as having failed.
fn stage_result(
    cluster: &Cluster,
    host: &HostName,
    migration: &Migration,
    stage: Stage,
) -> Option<Result<(), String>> {
    if cluster.is_libvirt_down(host) {
        return Some(Err(machines::libvirt_problem(cluster, host)));
    }
    let outcome = cluster.libvirt(host)?.outcome(migration.task(stage))?;
    Some(outcome.clone().map(drop))
}

/// What is known of the migration's end, once both hosts have answered or fallen silent.
fn evidence(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<Evidence> {
    let seen = |host, stage| {
        let result = stage_result(cluster, host, migration, stage)?;
        let status = cluster.libvirt(host).filter(|_| result.is_ok());
        Some(status.map_or(Seen::Unknown, |_| cluster.domain_state(host, vm).into()))
    };
    let source = seen(&entry.host, Stage::Watching)?;
    let destination = seen(&migration.to, Stage::Receiving)?;
    // A restored registry may still have a definition on its way that has since come back, and has been given the disks.
    let is_undone = migration.is_offline
        && source != Seen::Absent
        && succession::disks(cluster, migration) == Disks::Lost
        && machines::holds_its_disks(cluster, vm, &entry.host);
    Some(Evidence {
        source,
        destination,
        disks: (migration.is_live()).then(|| succession::disks(cluster, migration)),
        is_confirmed: migration.is_confirmed() && !is_undone,
        has_failed: matches!(migration.result, Some(Err(_))),
        is_overdue: clock::age(migration.started_at) > ARRIVAL_TIMEOUT,
    })
}

/// Notes in `entry` that its `migration` has brought the machine to its destination. `resume` says that the guest
/// may still be paused for it.
pub(super) fn arrive(cluster: &Cluster, entry: &mut VmEntry, migration: &Migration, resume: bool) {
    let autostart = entry.autostart
        && migration.evacuation.is_some()
        && stage_result(cluster, &migration.to, migration, Stage::Receiving) != Some(Ok(()));
    entry.settling = (autostart || resume).then(|| Settling {
        task: random_id(),
        autostart,
        resume,
    });
    entry.host = migration.to.clone();
    entry.wants_disks = true;
    (entry.migration, entry.failure) = (None, None);
    entry.moved_by = migration.evacuation.clone().or(entry.moved_by.take());
}

/// The update that ends the migration, once there is a verdict.
fn conclude(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<RegistryUpdate> {
    let (from, to) = (&entry.host, &migration.to);
    let evidence = evidence(cluster, vm, entry, migration)?;
    let (source, destination) = (evidence.source, evidence.destination);
    let verdict = evidence.verdict()?;
    machines::are_disks_settled(cluster, vm).then_some(())?;
    let mut ended = entry.clone();
    let was_held = entry.settling.is_some_and(|it| it.resume);
    let (loser, may_linger) = match verdict {
        Verdict::Arrived => {
            let may_be_paused = matches!(destination, Seen::Paused | Seen::Unknown);
            let resume = (migration.is_held || was_held) && may_be_paused;
            arrive(cluster, &mut ended, migration, resume);
            // An ordered migration undefines its source, unless libvirt has died before that.
            let is_defined = migration.evacuation.is_some()
                && source != Seen::Absent
                && matches!(destination, Seen::Running | Seen::Paused);
            let is_fenced = source.may_be_active() && !evidence.is_confirmed;
            (from, is_defined || is_fenced)
        }
        Verdict::Stayed => {
            ended.migration = None;
            // libvirt gives a guest that was restored paused the same reason as one that a migration has stopped.
            if matches!(source, Seen::Paused | Seen::Unknown) && !migration.was_paused {
                ended.settling = Some(Settling {
                    task: random_id(),
                    autostart: entry.settling.is_some_and(|it| it.autostart),
                    resume: was_held,
                });
            }
            let is_saved = cluster.domain(from, vm).is_some_and(|it| it.is_saved);
            ended.restart = (evidence.has_lost_only_guest() && !is_saved).then(random_id);
            ended.failure = Some(failure(&ended, migration));
            (to, destination.may_be_active())
        }
    };
    if may_linger {
        ended.leftovers.insert(loser.clone(), random_id());
    }
    let note = format!("the migration of {vm} from {from} to {to} ends: {verdict:?}, {evidence:?}");
    let changes_of = |record: &DiskRecord| {
        let successor = record.attachments.successor();
        match verdict {
            Verdict::Stayed => succession::end(record, to),
            // No hypervisor of this VM has run, so a guest on the source is another VM's, and keeps its disk.
            _ if migration.is_offline && has_guest(cluster, record, from) => {
                succession::end(record, to)
            }
            _ if migration.is_offline => {
                let handover = succession::handover(record, migration).into_iter();
                handover.chain(detach(cluster, vm, record, from)).collect()
            }
            // A restored registry has forgotten which run this guest's memory is from, so an operator must say.
            _ if successor.is_some_and(|it| it.process().is_some()) => Vec::new(),
            _ => detach(cluster, vm, record, from),
        }
    };
    let update = store(cluster, vm, &ended).note(note);
    revise_each(cluster, update, vm, changes_of).ok()
}

fn failure(entry: &VmEntry, migration: &Migration) -> Failure {
    let reason = match &migration.result {
        _ if entry.restart.is_some() => "its guest has ended without a handover, so it boots anew",
        Some(Err(reason)) => reason,
        Some(Ok(())) => "the domain did not keep running there",
        None => "libvirt gave it up, and told whoever had asked for it why",
    };
    entry.next_failure(migration, reason)
}
