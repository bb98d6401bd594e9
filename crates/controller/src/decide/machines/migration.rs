//! The steps of a migration, from its order to the detaching of the host that has lost the machine.
//!
//! Each [`Stage`] is a task for one of the two hosts, and ends when that host reports its result or
//! falls silent. The stage is in the registry, so any leader can take the next step.

use jiff::{SignedDuration, Timestamp};
use tidewater_api::libvirt::{
    BOOTED, DomainState, MARKED, MIGRATED, PAST_THE_SWITCH, RESUMED, RUNNING, SUSPENDED, UNMARKED,
};
use tidewater_ownership::{DiskRecord, HostName, NewcomerStage};

use super::verdict::{Evidence, Fence, Seen, Verdict};
use super::{detach, saved_memory, store};
use crate::changes::random_id;
use crate::cluster::Cluster;
use crate::planner::Transit;
use crate::store::{
    EvacuationEntry, Failure, Migration, RegistryUpdate, Settling, Stage, Versioned, VmEntry,
};
use crate::{assess, clock};

/// A destination that has no domain this long after a migration began is taken to get none. That matters
/// only if the source cannot be asked. The value is a judgement.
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
        result: None,
        started_at: Timestamp::now(),
        agent: None,
        is_held: false,
        was_paused: state == Some(DomainState::Paused),
    }
}

/// The update that orders the migration which the planner has chosen. It fails if `evacuation` is paused
/// or cancelled first, or if the destination is cordoned.
pub(crate) fn start_migration(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    evacuation: &Versioned<EvacuationEntry>,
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
    store(cluster, vm, &migrating)
        .expect(evacuation.id.as_str(), Some(evacuation))
        .expect(to, cluster.catalog.hosts.get(to))
        .note(format!("{vm} is to migrate from {from} to {to}"))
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
    match migration.stage {
        // The new guest's first write must not wait for its own host, whose libvirt may be waiting for that write.
        _ if !migration.is_confirmed() && has_been_seen_to_succeed(cluster, source, migration) => {
            next.result = Some(Ok(()));
        }
        Stage::Receiving | Stage::Confirming
            if migration.result.is_none()
                && cluster.is_known_down(source)
                && cluster.is_libvirt_down(source) =>
        {
            next.result = Some(Err(format!("{source} fell silent")));
        }
        Stage::Sending if is_called_off(cluster, migration) => {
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
            next.stage = Stage::Receiving;
            next.result = Some(result(source)?);
            let said =
                (cluster.libvirt(source)).and_then(|it| it.outcome(migration.task(Stage::Sending)));
            next.is_held &= !matches!(said, Some(Ok(said)) if said == RESUMED);
        }
        Stage::Watching => next.stage = result(source).map(|_| Stage::Receiving)?,
        Stage::Receiving => next.stage = result(&migration.to).map(|_| Stage::Confirming)?,
        Stage::Confirming => return conclude(cluster, vm, entry, migration),
    }
    let advanced = VmEntry {
        migration: Some(next),
        ..entry.clone()
    };
    Some(store(cluster, vm, &advanced))
}

/// Whether `source` says that libvirt has ended its guest for the migration. An ordered migration that has failed
/// may have left its definition there, so only its first answer counts.
fn has_been_seen_to_succeed(cluster: &Cluster, source: &HostName, migration: &Migration) -> bool {
    let has_said = |stage| {
        let said = (cluster.libvirt(source)).and_then(|it| it.outcome(migration.task(stage)));
        matches!(said, Some(Ok(said)) if said == MIGRATED)
    };
    migration.is_announced()
        && (has_said(Stage::Watching)
            || (migration.evacuation.is_none() && has_said(Stage::Confirming)))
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

fn is_called_off(cluster: &Cluster, migration: &Migration) -> bool {
    let evacuations = &cluster.catalog.evacuations;
    let evacuation = migration
        .evacuation
        .as_ref()
        .and_then(|id| evacuations.get(id));
    evacuation.is_none_or(|evacuation| evacuation.state.is_final())
}

/// Whether the hypervisor at the destination has lost a connection over vhost-user. QEMU 7.2 never makes that
/// again, and a migration is cheap to repeat, so the version is not asked for.
fn is_disconnected(cluster: &Cluster, vm: &str, entry: &VmEntry, migration: &Migration) -> bool {
    let agent = cluster.host_status(&migration.to).zip(migration.agent);
    agent.is_some_and(|(now, then)| now.incarnation != then)
        && !assess::on_vhost_user(cluster, vm, entry).is_empty()
}

/// The result of the task that `host` has in `stage`, or `None` while it is awaited. A host that has fallen
/// silent counts as having failed.
pub(super) fn stage_result(
    cluster: &Cluster,
    host: &HostName,
    migration: &Migration,
    stage: Stage,
) -> Option<Result<(), String>> {
    if cluster.is_libvirt_down(host) {
        return Some(Err(assess::libvirt_problem(cluster, host)));
    }
    let outcome = cluster.libvirt(host)?.outcome(migration.task(stage))?;
    Some(outcome.clone().map(drop))
}

/// Whether the agent on `host` reports that no hypervisor there has any of the migration's disks open.
pub(super) fn has_no_guest(cluster: &Cluster, host: &HostName, migration: &Migration) -> bool {
    let status = cluster.host_status(host).filter(|_| cluster.is_up(host));
    let mut records = cluster.catalog.records(&migration.disks);
    status.is_some_and(|status| !records.any(|record| status.guests.contains_key(&record.name)))
}

/// The verdict on the migration, if there is one yet.
pub(super) fn verdict(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<Verdict> {
    evidence(cluster, vm, entry, migration)?.verdict()
}

/// Whether the source has said that it has ended its guest for the migration. A guest that writes at the
/// destination then has the machine, even if the libvirt service there does not report.
pub(super) fn has_source_let_go(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> bool {
    evidence(cluster, vm, entry, migration).is_some_and(|known| {
        let writing = Evidence {
            destination: Seen::Running,
            ..known
        };
        !known.source.may_be_active() && writing.verdict() == Some(Verdict::Arrived)
    })
}

/// What is known of the migration's end, once both hosts have answered or fallen silent.
fn evidence(
    cluster: &Cluster,
    vm: &str,
    entry: &VmEntry,
    migration: &Migration,
) -> Option<Evidence> {
    (migration.stage == Stage::Confirming).then_some(())?;
    let (from, to) = (&entry.host, &migration.to);
    let seen = |host, stage| {
        let result = stage_result(cluster, host, migration, stage)?;
        let status = cluster.libvirt(host).filter(|_| result.is_ok());
        Some(status.map_or(Seen::Unknown, |_| cluster.domain_state(host, vm).into()))
    };
    let said = (cluster.libvirt(from)).and_then(|it| it.outcome(migration.task(Stage::Confirming)));
    let source = match (seen(from, Stage::Confirming)?, said) {
        // It may have been resumed, and have written, before something else paused it.
        (Seen::Paused, Some(Ok(said))) if said.starts_with(PAST_THE_SWITCH) => Seen::Running,
        // Somebody is trying to start the domain again, which the hook refuses until the verdict.
        (Seen::Paused, Some(Ok(said))) if said == MIGRATED => Seen::ShutOff,
        (source, _) => source,
    };
    let has_migrated = matches!(said, Some(Ok(said)) if said == MIGRATED);
    // The service of an earlier version says nothing, and is believed as it always was.
    let has_ended_well = has_migrated || matches!(said, Some(Ok(said)) if said.is_empty());
    let has_memory = !has_booted(cluster, vm, from, migration);
    Some(Evidence {
        source,
        may_have_resumed: has_memory && !has_ended_well && !migration.is_confirmed(),
        destination: seen(to, Stage::Receiving)?,
        fence: fence(cluster, from, migration),
        is_confirmed: migration.is_confirmed(),
        is_overdue: clock::age(migration.started_at) > ARRIVAL_TIMEOUT,
        has_failed: has_memory && matches!(migration.result, Some(Err(_))) && !has_migrated,
    })
}

/// Whether the destination's guest is a boot that may have the disks, as one is that follows `virsh migrate --offline`
/// at once. It has no memory from a switch, so it does not matter how the source's guest has ended.
fn has_booted(cluster: &Cluster, vm: &str, from: &HostName, migration: &Migration) -> bool {
    let status = cluster.libvirt(&migration.to);
    let said = status.and_then(|it| it.outcome(migration.task(Stage::Receiving)));
    matches!(said, Some(Ok(said)) if said == BOOTED)
        && fence(cluster, from, migration) != Fence::Lost
        && !cluster.domain(from, vm).is_some_and(|it| it.is_saved)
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
    let verdict = evidence.verdict()?;
    assess::are_disks_settled(cluster, vm).then_some(())?;
    let mut ended = VmEntry {
        migration: None,
        ..entry.clone()
    };
    let settling = |autostart, resume| Settling {
        task: random_id(),
        autostart,
        resume,
    };
    let was_held = entry.settling.is_some_and(|it| it.resume);
    let is_boot = verdict == Verdict::Arrived && has_booted(cluster, vm, from, migration);
    let (loser, may_linger) = match verdict {
        Verdict::Arrived => {
            ended.host = to.clone();
            ended.wants_disks = true;
            ended.failure = None;
            if is_boot {
                ended.found.clear();
                ended.is_running = true;
            }
            // The guest may save its memory before its new host next reports it as running.
            if ended.is_running && !migration.disks.is_empty() {
                let records = cluster.catalog.records(&migration.disks);
                saved_memory::note_disks(cluster, &mut ended, records);
            }
            let is_owed = entry.autostart
                && migration.evacuation.is_some()
                && stage_result(cluster, to, migration, Stage::Receiving) != Some(Ok(()));
            let is_held = (migration.is_held || was_held)
                && matches!(evidence.destination, Seen::Paused | Seen::Unknown);
            ended.settling = (is_owed || is_held).then(|| settling(is_owed, is_held));
            ended.moved_by = migration.evacuation.clone().or(ended.moved_by);
            // An ordered migration undefines its source, unless libvirt has died before that.
            let is_defined = evidence.source == Seen::ShutOff && migration.evacuation.is_some();
            let is_left = match evidence.is_confirmed {
                true => is_defined && matches!(evidence.destination, Seen::Running | Seen::Paused),
                false => is_defined || evidence.source.may_be_active(),
            };
            (from, is_left)
        }
        Verdict::Stayed => {
            ended.failure = Some(failure(entry, migration));
            // libvirt gives a guest that was restored paused the same reason as one that a migration has stopped.
            if matches!(evidence.source, Seen::Paused | Seen::Unknown) && !migration.was_paused {
                let is_owed = entry.settling.is_some_and(|it| it.autostart);
                ended.settling = Some(settling(is_owed, was_held));
            }
            // The only guest that runs is given up, so the machine boots anew.
            ended.restart = evidence.is_arrival_outdated().then(random_id);
            (to, evidence.destination.may_be_active())
        }
    };
    if may_linger {
        ended.leftovers.insert(loser.clone(), random_id());
    }
    let note = format!("the migration of {vm} from {from} to {to} ends: {verdict:?}, {evidence:?}");
    let update = store(cluster, vm, &ended).note(note);
    // If neither host has a hypervisor of this VM, a guest on the source is another VM's, and keeps its disk.
    let has_moved_shut_off = verdict == Verdict::Arrived
        && !evidence.source.may_be_active()
        && !evidence.destination.may_be_active();
    let source = cluster.host_status(from).filter(|_| has_moved_shut_off);
    let loser_of = |record: &DiskRecord| {
        let is_used = source.is_some_and(|it| it.guests.contains_key(&record.name));
        match is_used && record.attachments.on(from).is_some() {
            true => to,
            false => loser,
        }
    };
    detach(cluster, update, vm, loser_of, is_boot).ok()
}

/// What the attachments of the migration's disks say about the guest at its destination.
pub(super) fn fence(cluster: &Cluster, from: &HostName, migration: &Migration) -> Fence {
    let records = (cluster.catalog.records(&migration.disks)).filter(|record| !record.deleted);
    let disks = Vec::from_iter(records.map(|record| &record.attachments));
    let may_write = |attachments: &&tidewater_ownership::Attachments| {
        let newcomer = attachments.on(&migration.to);
        newcomer.is_some_and(|newcomer| newcomer.stage != NewcomerStage::SecondBoot)
    };
    if (disks.iter()).any(|disk| may_write(disk) && disk.on(from).is_none()) {
        Fence::Won
    } else if disks.is_empty() || !disks.iter().all(may_write) {
        Fence::Lost
    } else {
        Fence::Open
    }
}

fn failure(entry: &VmEntry, migration: &Migration) -> Failure {
    let reason = match &migration.result {
        Some(Err(reason)) => reason,
        Some(Ok(())) => "the domain did not keep running there",
        None => "libvirt gave it up, and told whoever had asked for it why",
    };
    let earlier = (entry.failure.as_ref()).filter(|it| it.evacuation == migration.evacuation);
    Failure {
        to: migration.to.clone(),
        reason: reason.to_owned(),
        at: Timestamp::now(),
        evacuation: migration.evacuation.clone(),
        count: earlier.map_or(1, |earlier| earlier.count.saturating_add(1)),
    }
}
