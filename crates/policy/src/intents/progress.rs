//! How far an intent has got, and what holds it up.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::Blocked;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{Group, Intent, Versioned, Wish};
use tidewater_ownership::{CopyLocation, DiskId, DiskRecord, HostName, Move, MoveId};

use super::claims::move_in_the_way;
use super::demand::{demand, groups, must_stay, scope};
use super::figures;
use super::goal::{goal, own_move};
use super::homes::home;
use super::tally::Tally;
use crate::facts::moves::is_copied;
use crate::facts::standbys::{bytes_lacking, is_seeded, standby_report};
use crate::{health, hosts, moves};

/// An intent does not end while a guest has been cut off for this long from a disk that it has moved.
const OUTAGE_SECONDS: Seconds = 1.0;

/// An intent's figures. [`tidewater_api::Evacuation`] describes them.
#[derive(Debug)]
pub struct Progress {
    pub bytes_sent: u64,
    pub bytes_seeded: Option<u64>,
    pub bytes_remaining: u64,
    pub is_unheard: bool,
    pub seconds_left: Option<Seconds>,
    pub blocked: Vec<Blocked>,
}

/// What is not yet where an intent wants it.
#[derive(Debug, Default)]
pub(crate) struct RemainingWork<'a> {
    /// The disks whose owners must move. For an evacuation, that includes those on their way to its hosts.
    pub disks: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
    /// The destinations of those, if the intent names any.
    pub destinations: BTreeMap<DiskId, HostName>,
    /// The disks whose standbys must move.
    pub standbys: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
    /// The VMs whose machines must migrate.
    pub machines: BTreeSet<String>,
}

impl<'a> RemainingWork<'a> {
    /// Each record once, even if both the disk and its standby have to leave.
    pub(crate) fn records(&self) -> impl Iterator<Item = &'a Versioned<DiskRecord>> {
        let standbys = self
            .standbys
            .iter()
            .filter(|(id, _)| !self.disks.contains_key(id));
        self.disks.iter().chain(standbys).map(|(_, record)| *record)
    }
}

/// How far `intent` has got.
pub(crate) fn progress(cluster: &Cluster, intent: &Intent) -> Progress {
    progress_from(cluster, intent, &Tally::of(cluster, intent))
}

/// The same, from the `tally` of all its groups.
pub fn progress_from(cluster: &Cluster, intent: &Intent, tally: &Tally) -> Progress {
    let mut blocked = tally.blocked.clone();
    if intent.is_active() {
        blocked.extend(stranded_guests(cluster, intent));
        let is_unlisted = |new: &Blocked| tally.blocked.iter().all(|it| it.disk != new.disk);
        blocked.extend(undismissed_standbys(cluster, intent).filter(is_unlisted));
    }
    let (bytes_sent, is_unheard) = figures::bytes_sent(cluster, intent);
    Progress {
        bytes_sent,
        bytes_seeded: tally.bytes_seeded,
        bytes_remaining: tally.bytes_remaining,
        is_unheard: is_unheard || tally.is_unreported,
        seconds_left: tally.seconds_left.filter(|_| blocked.is_empty()),
        blocked,
    }
}

/// What holds up the `remaining` work, and the moves of other orders that it waits for.
pub(super) fn hindrances(
    cluster: &Cluster,
    intent: &Intent,
    remaining: &RemainingWork,
) -> (Vec<Blocked>, Vec<MoveId>) {
    let (mut blocked, mut other_moves) = (Vec::new(), Vec::new());
    for record in remaining.records().filter(|_| intent.is_active()) {
        let must_move = remaining.disks.contains_key(&record.id);
        let rival = must_move.then(|| rival(cluster, intent, record)).flatten();
        if let Some(Rival::Move(job)) = rival {
            other_moves.push(job.id);
        }
        blocked.extend(why_blocked(cluster, intent, record, rival).map(|reason| {
            let disk = record.name.clone();
            Blocked { disk, reason }
        }));
    }
    (blocked, other_moves)
}

/// What holds up one disk of a put. It costs far less than [`progress`], for a producer that has thousands.
pub(crate) fn blockage(cluster: &Cluster, intent: &Intent, record: &DiskRecord) -> Option<Blocked> {
    let to = &intent.put().filter(|_| intent.is_active())?.owner;
    let must_move = to.as_ref().is_some_and(|to| *to != record.owner.host);
    let rival = must_move.then(|| rival(cluster, intent, record)).flatten();
    let reason = why_blocked(cluster, intent, record, rival)?;
    let disk = record.name.clone();
    Some(Blocked { disk, reason })
}

/// Whether nothing is left that `intent` could move.
pub(crate) fn is_done(cluster: &Cluster, intent: &Intent) -> bool {
    let catalog = cluster.catalog;
    let stays = |record: &DiskRecord| {
        must_stay(cluster, &intent.id, record.id) && move_in_the_way(cluster, record).is_none()
    };
    let is_fulfilled = scope(cluster, intent).all(|group| {
        let demand = demand(cluster, intent, &group);
        demand.machine.is_none()
            && demand.standbys.is_empty()
            && catalog.records(demand.owners.keys()).all(|it| stays(it))
            && (intent.avoid().is_some() || group.records(catalog).all(|it| catalog.is_settled(it)))
    });
    // A record that was rolled back may not show that its disk is on one of these hosts. And a host
    // that is powered off before its retired copies are synced makes a return slow. Guests that
    // still wait for a replaced standby would stall if the controllers were powered off too.
    let mut emptied = intent.avoid().into_iter().flat_map(|it| &it.hosts);
    is_fulfilled
        && stranded_guests(cluster, intent).next().is_none()
        && emptied.all(|host| {
            !cluster.has_unsettled_disks(host)
                && (intent.avoid().and_then(|it| it.drive))
                    .is_none_or(|it| crate::capacity::is_drive_empty(cluster, host, it))
                && !hosts::has_retiring_copies(cluster, host)
                && !hosts::has_awaited_retired_standby(cluster, host)
        })
}

/// The disks that `intent` has moved, and whose guests cannot reach them now.
fn stranded_guests<'a>(cluster: &'a Cluster, intent: &'a Intent) -> impl Iterator<Item = Blocked> {
    health::outages(cluster, OUTAGE_SECONDS).filter_map(|(record, host)| {
        cluster.catalog.completed_move(&intent.id, record.id)?;
        Some(Blocked {
            disk: record.name.clone(),
            reason: health::describe_outage(record, host),
        })
    })
}

/// The disks whose standbys have left the intent's hosts, and whose owners cannot say that no guest waits for those.
fn undismissed_standbys<'a>(
    cluster: &'a Cluster,
    intent: &'a Intent,
) -> impl Iterator<Item = Blocked> {
    let blocked = &cluster.fleet.obstacles.blocked;
    let is_emptied =
        |at: &CopyLocation| intent.avoid().is_some_and(|it| it.hosts.contains(&at.host));
    blocked.iter().filter_map(move |(id, (reason, _))| {
        let record = cluster.catalog.disks.get(id)?;
        record.awaited_copies().any(is_emptied).then(|| Blocked {
            disk: record.name.clone(),
            reason: reason.clone(),
        })
    })
}

/// The sum of the intent's demands.
pub(crate) fn remaining_work<'a>(cluster: &'a Cluster, intent: &Intent) -> RemainingWork<'a> {
    remaining_in(cluster, intent, &Vec::from_iter(groups(cluster, intent)))
}

/// The sum of its demands on `groups`.
pub(super) fn remaining_in<'a>(
    cluster: &'a Cluster,
    intent: &Intent,
    groups: &[Group],
) -> RemainingWork<'a> {
    let mut remaining = RemainingWork::default();
    let record = |disk: &DiskId| (*disk, &cluster.catalog.disks[disk]);
    for group in groups {
        let demand = demand(cluster, intent, group);
        remaining.disks.extend(demand.owners.keys().map(record));
        let fixed =
            (demand.owners.iter()).filter_map(|(disk, to)| Some((*disk, to.host()?.clone())));
        remaining.destinations.extend(fixed);
        remaining
            .standbys
            .extend(demand.standbys.keys().map(record));
        remaining
            .machines
            .extend(demand.machine.and(group.vm()).cloned());
    }
    remaining
}

/// What keeps an intent from moving a disk.
#[derive(Clone, Copy)]
enum Rival<'a> {
    Move(&'a Move),
    Intent(&'a Intent),
}

fn rival<'a>(cluster: &'a Cluster, intent: &Intent, record: &'a DiskRecord) -> Option<Rival<'a>> {
    own_move(intent, record).is_none().then_some(())?;
    let goal = goal(cluster, &Group::of(record), None);
    let disk = goal.disks.iter().find(|it| it.record.id == record.id)?;
    let mut acting = disk.awaits_standby.into_iter().chain(disk.mover());
    match &record.moving {
        _ if acting.clone().any(|it| it.id == intent.id) => None,
        Some(job) => Some(Rival::Move(job)),
        None => acting.next().map(Rival::Intent),
    }
}

/// Why the disk does not advance, if it has no move of `intent` or has met an obstacle.
fn why_blocked(
    cluster: &Cluster,
    intent: &Intent,
    record: &DiskRecord,
    rival: Option<Rival>,
) -> Option<String> {
    let obstacle = cluster.fleet.obstacles.blocked.get(&record.id);
    let obstacle = obstacle.map(|(reason, _)| reason.clone());
    match rival {
        Some(Rival::Move(job)) => Some(wait_for_move(cluster, job)),
        _ if record.moving.is_some() => obstacle.or_else(|| moves::obstacle(cluster, record)),
        _ if must_stay(cluster, &intent.id, record.id) => {
            // The abort keeps no intent from ending, but a standby that must still leave does.
            let standbys = || demand(cluster, intent, &Group::of(record)).standbys;
            let of_standby = obstacle.filter(|_| standbys().contains_key(&record.id));
            let also = of_standby.map(|it| format!(", and {it}"));
            Some(format!("its move was aborted{}", also.unwrap_or_default()))
        }
        Some(Rival::Intent(rival)) => Some(format!("{rival} comes first")),
        None => cluster
            .fleet
            .waiting
            .get(&record.id)
            .map(ToString::to_string)
            .or(obstacle),
    }
}

/// Names the move of another order, and says what ends the wait for it.
pub(crate) fn wait_for_move(cluster: &Cluster, job: &Move) -> String {
    let (id, to) = (job.id, &job.to.host);
    let order = (job.evacuation.as_ref()).and_then(|id| cluster.catalog.intents.get(id));
    let order = order
        .map(|it| format!(" of {}", it.value))
        .unwrap_or_default();
    match awaits_operator(cluster, job) {
        true => format!(
            "move {id}{order} to {to} is held. Run `tidewater move complete {id}` or `tidewater move abort {id}`"
        ),
        false => format!("it waits for move {id}{order} to {to}"),
    }
}

/// Whether only an operator releases the hold of `job`.
pub(crate) fn awaits_operator(cluster: &Cluster, job: &Move) -> bool {
    let holds = |id: &String| (cluster.catalog.intents.get(id)).is_some_and(|it| it.hold);
    job.held && !job.background && !job.may_fail_over && job.evacuation.as_ref().is_none_or(holds)
}

/// Whether everything that a preparation can copy ahead has been copied once. That leaves out a disk
/// that an operator has spared or has let go, and a standby whose disk must move first.
pub(super) fn is_prepared(
    cluster: &Cluster,
    evacuation: &Intent,
    remaining: &RemainingWork,
) -> bool {
    let is_disk_ready = |record: &&Versioned<DiskRecord>| match own_move(evacuation, record) {
        Some(job) => !job.background || is_copied(cluster, record, job),
        None => must_stay(cluster, &evacuation.id, record.id),
    };
    let is_standby_ready = |record: &&Versioned<DiskRecord>| {
        let replacement = record.standby_locations().nth(1);
        cluster.catalog.evacuation_of(&record.owner.host).is_some()
            || replacement.is_some_and(|location| is_seeded(cluster, record, location))
    };
    let mut hosts = evacuation.hosts();
    hosts.all(|host| !cluster.has_unsettled_disks(host))
        && remaining.disks.values().all(is_disk_ready)
        && remaining.standbys.values().all(is_standby_ready)
}

/// How much data the intent's new standbys have been given. It is not known while some disk's owner has not
/// reported.
pub(crate) fn bytes_seeded(cluster: &Cluster, intent: &Intent) -> Option<u64> {
    if !intent.is_active() {
        return intent.bytes_seeded;
    }
    bytes_seeded_in(cluster, intent, &Vec::from_iter(groups(cluster, intent)))
}

/// The share of `groups` in the [`bytes_seeded`] of an active intent.
pub(super) fn bytes_seeded_in(cluster: &Cluster, intent: &Intent, groups: &[Group]) -> Option<u64> {
    let mut sum = 0_u64;
    let is_protected = |group: &&Group| {
        group
            .records(cluster.catalog)
            .any(|it| it.standby.is_some())
    };
    for group in groups.iter().filter(is_protected) {
        let leaving = demand(cluster, intent, group).standbys;
        for record in group.records(cluster.catalog) {
            let Some(standby) = &record.standby else {
                continue;
            };
            let seeding = standby
                .replacement_location()
                .filter(|_| leaving.contains_key(&record.id));
            if seeding.is_some() || has_seeded(cluster, intent, record, &standby.location.host) {
                cluster.copy_report(&record.owner)?;
                let whole = cluster.bytes_of_data(&record.owner);
                let lacking = seeding.map(|at| bytes_lacking(cluster, record, at).unwrap_or(whole));
                let given = whole.saturating_sub(lacking.unwrap_or(0));
                // A standby that takes a stale copy over is sent only the changes. Each owner counts its own bytes,
                // and only a put is sure to move the owner before the standby.
                let report = standby_report(cluster, record, seeding.unwrap_or(&standby.location));
                let sent = intent.put().and(report).and_then(|it| it.bytes_sent);
                sum = sum.saturating_add(sent.map_or(given, |sent| sent.min(given)));
            }
        }
    }
    Some(sum)
}

/// Whether the disk's standby on `host` is one that `intent` has had seeded.
fn has_seeded(cluster: &Cluster, intent: &Intent, record: &DiskRecord, host: &HostName) -> bool {
    let (catalog, owner) = (cluster.catalog, &record.owner.host);
    match &intent.wish {
        Wish::Avoid(avoid) => {
            let first =
                (catalog.homes.of_disk(&intent.id, record.id)).and_then(|it| it.standby.as_ref());
            let had_to_leave = first.is_some_and(|it| avoid.hosts.contains(it) || it == owner);
            had_to_leave && !avoid.hosts.contains(host)
        }
        // A promotion leaves a standby behind, and sends it nothing.
        Wish::Put(put) => {
            let moved = catalog.completed_move(&intent.id, record.id);
            put.standby.as_ref() == Some(host) && moved.is_none_or(|it| it.from != *host)
        }
        // A standby that has gone ahead of its disk is on the disk's home.
        Wish::Return { .. } => home(cluster, intent, record).is_some_and(|home| {
            let is_ahead = |first| first == owner && home.owner.as_ref() == Some(host);
            (home.standby.as_ref()).is_some_and(|first| first == host || is_ahead(first))
        }),
    }
}
