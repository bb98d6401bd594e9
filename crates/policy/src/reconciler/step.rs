//! The next change for one group, host or intent, or the reason why it waits. Nothing here does I/O.
//!
//! A change that is refused, as it is for an unsettled disk, is left out. The record's next change, or its deadline,
//! brings another try.

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{Seconds, UP_SECONDS};
use tidewater_cluster::store::{Group, RegistryUpdate, Versioned};
use tidewater_ownership::{Change, CopyId, DiskId, DiskRecord, HostName, Move};

use super::{Subject, elsewhere};
use crate::changes::new_move;
use crate::intents::{self, DiskGoal, Fate};
use crate::standbys::{self, mending};
use crate::{disks, hosts, moves, vms};

/// About how many queued moves are looked at in a second, when nothing about them changes.
const QUEUED_LOOKS_PER_SECOND: usize = 500;

/// What comes next for one subject.
#[derive(Debug, Default)]
pub struct Next {
    pub updates: Vec<RegistryUpdate>,
    /// Set if time alone may bring a further step.
    pub wait: Option<Wait>,
    pub notes: Vec<Note>,
    /// The subjects that must be looked at after this one.
    pub affected: Vec<Subject>,
}

/// What a subject waits for.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// A disk's first copy is being made.
    Creation,
    /// A move is under way.
    Move,
    /// A move is queued. No timeout runs for it, so one among thousands is left alone for this long.
    Turn(Seconds),
    /// A standby is being replaced, or a new copy is taking over an old one's image.
    Replacement,
    /// A standby is out of service, and may yet come back.
    Mending,
    /// A machine is being migrated, restarted or adopted, or needs watching.
    Machine,
    /// An intent's groups are not where it wants them.
    Groups,
    /// Records have yet to agree with a host's report, or with its removal.
    Records,
    /// A host is down unless it reports within this time.
    Report(Seconds),
}

/// Something for the leader's soft state.
#[derive(Debug)]
pub enum Note {
    CreationFailed(DiskId, String),
    /// The replacement is being seeded for this intent. See [`moves::comparison::is_needed`](crate::moves::comparison::is_needed).
    SeededFor(CopyId, String),
    /// The disk has come to need a new standby, and is in a state to get one.
    Unprotected(DiskId),
    /// That is no longer so.
    Protected(DiskId),
}

impl Next {
    /// After how long the subject must be looked at again, unless it is at rest.
    pub fn seconds_until_due(&self) -> Option<Seconds> {
        match self.wait {
            _ if !self.updates.is_empty() => Some(0.0),
            Some(Wait::Report(seconds) | Wait::Turn(seconds)) => Some(seconds.max(0.0)),
            wait => wait.map(|_| 0.0),
        }
    }

    fn wait_if(&mut self, condition: bool, wait: Wait) {
        self.wait = self.wait.or(condition.then_some(wait));
    }

    fn change(
        &mut self,
        cluster: &Cluster,
        record: &Versioned<DiskRecord>,
        changes: impl IntoIterator<Item = Change>,
    ) {
        let changes = Vec::from_iter(changes);
        if !changes.is_empty() {
            self.updates
                .extend(disks::revise(cluster, record, &changes));
        }
    }
}

pub fn step(cluster: &Cluster, subject: &Subject) -> Next {
    let mut next = Next::default();
    match subject {
        Subject::AllOn(host) => next.affected.extend(super::wakeups::all_on(cluster, host)),
        Subject::Host(host) => step_host(cluster, host, &mut next),
        Subject::Group(group) => step_group(cluster, group, &mut next),
        Subject::Intent(id) => step_intent(cluster, id, &mut next),
    }
    next
}

fn step_group(cluster: &Cluster, group: &Group, next: &mut Next) {
    let (index, mut has_move) = (&cluster.catalog.index, false);
    for goal in intents::goal(cluster, group, None).disks {
        step_disk(cluster, goal.record, next);
        if let Some((job, fate)) = goal.record.moving.as_ref().zip(goal.fate.as_ref()) {
            next.updates
                .extend(step_move(cluster, goal.record, job, fate));
            next.wait_if(index.streaming.contains(&goal.record.id), Wait::Move);
            has_move = true;
        }
        step_replacement(cluster, &goal, next);
        step_mending(cluster, &goal, next);
    }
    next.updates
        .extend(group.vm().and_then(|vm| vms::advance(cluster, vm)));
    if let Some(vm) = group.vm().filter(|vm| cluster.catalog.machines.is_busy(vm)) {
        next.updates.extend(vms::advance_machine(cluster, vm));
        next.wait = Some(Wait::Machine);
    }
    next.wait_if(
        has_move,
        Wait::Turn((index.moving.len() / QUEUED_LOOKS_PER_SECOND) as f64),
    );
    let active = (intents::concerning(cluster, group).into_iter()).filter(|it| it.is_active());
    next.affected
        .extend(active.map(|it| Subject::Intent(it.id.clone())));
}

/// The steps that need no goal.
fn step_disk(cluster: &Cluster, record: &Versioned<DiskRecord>, next: &mut Next) {
    if let Some(reason) = disks::why_creation_failed(cluster, record) {
        next.notes.push(Note::CreationFailed(record.id, reason));
        next.updates
            .extend(disks::abandon_creation(cluster, record));
    }
    let end_import = disks::has_left_import(cluster, record).then_some(Change::EndImport);
    next.change(cluster, record, end_import);
    next.change(cluster, record, disks::save_seed(cluster, record));
    next.change(cluster, record, disks::reuse_seed(cluster, record));
    next.change(cluster, record, disks::keep_unreached_copy(cluster, record));
    next.change(cluster, record, crate::snapshots::expiries(record));
    next.updates.extend(crate::reverts::decide(cluster, record));
    let pruning = standbys::prune_unit(cluster, record);
    next.updates
        .extend(pruning.or_else(|| standbys::follow_unit(cluster, record)));
    let index = &cluster.catalog.index;
    next.wait_if(index.uninitialized.contains(&record.id), Wait::Creation);
    next.wait_if(index.reusing.contains(&record.id), Wait::Replacement);
    next.wait_if(!record.snapshots.pending.is_empty(), Wait::Records);
    next.wait_if(crate::reverts::waiting(record).is_some(), Wait::Records);
}

/// The update that passes the disk's move on, redirects it, or ends it without a handoff.
fn step_move(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    job: &Move,
    fate: &Fate,
) -> Option<RegistryUpdate> {
    let id = job.id;
    let abort = match fate {
        Fate::Unwanted(reason) => Some(reason.clone()),
        _ => moves::why_promotion_fails(cluster, record, job),
    };
    let change = match fate {
        Fate::Inherited(heir) => Change::StartMove(Move {
            id: new_move(record, &job.to.host).id,
            evacuation: Some(heir.id.clone()),
            give_up_seconds: heir.give_up_seconds,
            ..job.clone()
        }),
        Fate::Misdirected(reason) => Change::Withdraw {
            id,
            reason: reason.clone(),
        },
        _ if abort.is_some() => Change::Abort(id),
        _ => match moves::why_fail(cluster, record, job) {
            Some(reason) => Change::Fail { id, reason },
            None => return elsewhere::redirect_move(cluster, record, job),
        },
    };
    let update = cluster.new_update();
    disks::revise_within(cluster, update, record, &[change], abort.as_deref()).ok()
}

/// Drops a standby's replacement, or lets it take over.
fn step_replacement(cluster: &Cluster, goal: &DiskGoal, next: &mut Next) {
    let record = goal.record;
    if !cluster.catalog.index.rehoming.contains(&record.id) {
        return;
    }
    next.wait = Some(Wait::Replacement);
    if goal.has_needless_replacement {
        return next.change(cluster, record, [Change::RehomeStandby(None)]);
    }
    if let Some((new, intent)) = record.active_replacement().zip(goal.awaits_standby)
        && cluster.fleet.seeded_for.get(&new.copy) != Some(&intent.id)
    {
        next.notes
            .push(Note::SeededFor(new.copy, intent.id.clone()));
    }
    let dismissal = standbys::dismiss_standby(cluster, record).map(|change| vec![change]);
    let changes = dismissal.or_else(|| standbys::reseed_damaged_replacement(cluster, record));
    next.change(cluster, record, changes.unwrap_or_default());
    next.updates
        .extend(standbys::replace_standbys(cluster, record));
}

/// Times how long the disk has been unprotected. `planning` gives it a new standby once that is too long.
fn step_mending(cluster: &Cluster, goal: &DiskGoal, next: &mut Next) {
    let disk = goal.record.id;
    next.wait_if(goal.needs_mending, Wait::Mending);
    let is_unprotected = goal.needs_mending && mending::may_mend(cluster, goal.record);
    match (
        cluster.fleet.unprotected.contains_key(&disk),
        is_unprotected,
    ) {
        (false, true) => next.notes.push(Note::Unprotected(disk)),
        (true, false) => next.notes.push(Note::Protected(disk)),
        _ => {}
    }
}

fn step_host(cluster: &Cluster, host: &HostName, next: &mut Next) {
    let catalog = cluster.catalog;
    if !catalog.hosts.contains_key(host) {
        next.wait_if(catalog.count_on(host) > 0, Wait::Records);
        if catalog.is_removed(host) {
            match hosts::removal_steps(cluster, host) {
                Ok(steps) => next.updates.extend(steps),
                Err(error) => tracing::warn!(%host, %error, "cannot clear up after a removed host"),
            }
        }
        return;
    }
    let noted = hosts::note_guests(cluster, host);
    (next.updates).extend(noted.or_else(|| crate::nova::note_host(cluster, host)));
    next.updates
        .extend(disks::reported_differences(cluster, host));
    next.updates
        .extend(crate::snapshots::adoptions(cluster, host));
    let status = cluster.host_status(host);
    next.wait_if(
        status.is_some_and(|it| !it.differing.is_empty() || !it.snapshot_troubles.is_empty()),
        Wait::Records,
    );
    if cluster.is_known_down(host) {
        next.affected.extend(groups_on(cluster, host));
    } else {
        let heard = status.map_or(0.0, |it| it.received);
        next.wait_if(true, Wait::Report(heard + UP_SECONDS - cluster.now));
    }
}

fn step_intent(cluster: &Cluster, id: &str, next: &mut Next) {
    let Some(intent) = cluster.catalog.intents.get(id) else {
        return;
    };
    next.wait_if(intent.is_active(), Wait::Groups);
    next.updates = intents::take_hosts(cluster, intent);
    if next.updates.is_empty() {
        next.updates = intents::migration(cluster, intent);
    }
    if next.updates.is_empty() {
        let conclusion = intents::conclusion(cluster, intent);
        next.updates
            .extend(conclusion.or_else(|| elsewhere::redirect_vm(cluster, intent)));
    }
}

/// The groups that have a copy or an attachment on `host`. A group may be yielded more than once.
pub fn groups_on(cluster: &Cluster, host: &HostName) -> impl Iterator<Item = Subject> {
    (cluster.catalog.on_host(host)).map(|record| Subject::Group(Group::of(record)))
}
