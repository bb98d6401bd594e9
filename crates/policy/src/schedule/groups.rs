//! Reads one group as the scheduler's plain data.
//!
//! An intent takes all of a group's owners to one host, and all its standbys to another. So a VM whose disks are
//! apart is shown as if it were wholly on the host that it must leave first.

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::FRESH_SECONDS;
use tidewater_cluster::store::{Group, Intent, Producer};
use tidewater_ownership::{DiskId, DiskRecord, Epoch, HostName};
use tidewater_planner::{Need, Needs};
use tidewater_schedule::{self as pure, Place, Stage, Transfer, Way};

use super::survey::{Context, signed};
use crate::facts::{moves, standbys};
use crate::{capacity, placement};

/// What is known of a group, beside what the scheduler is told.
#[derive(Debug)]
pub struct GroupFacts {
    pub key: Group,
    /// The name of its VM or of its one disk.
    pub name: String,
    pub(super) needs: Needs,
    /// Each disk, with whether it has a standby.
    pub disks: Vec<(DiskId, Need, bool)>,
    /// The copies that have been ordered and that no record shows yet, each with its host.
    pub(super) unbegun: Vec<(usize, DiskId, Need)>,
    /// The hosts on which its machine takes memory.
    pub(super) runs_on: Vec<usize>,
    /// The hosts that it must not go to, each with the reason.
    pub shunned: Vec<(usize, &'static str)>,
    /// The hosts of its standbys, if those are apart.
    pub(super) scattered: Vec<usize>,
    /// Why it cannot be moved.
    pub pin: Option<String>,
    /// Whether the rollout's move of its owners, and of its standbys, is not advancing, for a reason that another
    /// destination might not have.
    pub is_hindered: [bool; 2],
    /// Whether the intent for that move has given up.
    pub has_failed: bool,
    pub measured_bytes_per_second: f64,
    /// What its moves send now, even if they are too young to have been measured.
    pub wire_bytes_per_second: f64,
}

/// The host of the record's owner, or of its standby.
fn host_of(record: &DiskRecord, is_owner: bool) -> Option<&HostName> {
    match is_owner {
        true => Some(&record.owner.host),
        false => record.standby_locations().next().map(|at| &at.host),
    }
}

/// The host that the record's owner or standby is being copied to in earnest.
fn destination_of(record: &DiskRecord, is_owner: bool) -> Option<&HostName> {
    let replacement = record.standby_locations().nth(1);
    match is_owner {
        true => record.foreground_move().map(|job| &job.to.host),
        false => replacement
            .filter(|_| record.background_replacement().is_none())
            .map(|at| &at.host),
    }
}

/// What the copy of the record's owner or standby to `to` has yet to send.
fn bytes_left(
    cluster: &Cluster,
    record: &DiskRecord,
    is_owner: bool,
    to: &HostName,
) -> Option<u64> {
    destination_of(record, is_owner).filter(|it| *it == to)?;
    match is_owner {
        true => Some(moves::bytes_remaining(
            cluster,
            record,
            record.moving.as_ref()?,
        )),
        false => standbys::bytes_lacking(cluster, record, record.standby_locations().nth(1)?),
    }
}

impl Context<'_> {
    pub(crate) fn group(
        &self,
        cluster: &Cluster,
        key: &Group,
    ) -> Option<(pure::Group, GroupFacts)> {
        let catalog = cluster.catalog;
        let records = Vec::from_iter(
            key.records(catalog)
                .filter(|it| cluster.may_have_copy(it))
                .map(|it| &it.value),
        );
        let first = *records.first()?;
        let journey = self.journeys.get(key);
        let wishes = journey.map_or([None; 2], |it| {
            [it.owner_to.as_ref(), it.standby_to.as_ref()]
        });
        let homes = journey.map_or([None; 2], |it| [Some(&it.home), it.standby_home.as_ref()]);
        let is_ours = wishes != [None; 2];
        // A rebalancing gives way, until its move has begun.
        let yields = |intent: &Intent| matches!(intent.producer, Producer::Rebalance(_));
        let (yielding, others): (Vec<_>, Vec<_>) = catalog
            .intents
            .putting(key)
            .filter(|it| it.is_active())
            .partition(|it| yields(it));
        let is_admitted = records
            .iter()
            .flat_map(|it| &it.moving)
            .any(|job| job.admitted);
        let put = others.first().or(yielding.first().filter(|_| is_admitted));
        let ordered = put
            .and_then(|it| it.put())
            .map_or([None; 2], |it| [it.owner.as_ref(), it.standby.as_ref()]);
        let machine = key
            .vm()
            .and_then(|vm| Some((vm, catalog.machines.get(vm)?)));
        let need = |record: &DiskRecord| Need {
            size_bytes: record.size_bytes,
            data_bytes: capacity::data_bytes(cluster, record),
            is_active: false,
        };
        let mut facts = GroupFacts {
            key: key.clone(),
            name: key.vm().cloned().unwrap_or_else(|| first.name.to_string()),
            needs: Needs {
                largest_disk_bytes: records.iter().map(|it| it.size_bytes).max()?,
                resides_on: None,
                ..placement::needs(cluster, first)
            },
            disks: records
                .iter()
                .map(|it| (it.id, need(it), it.standby.is_some()))
                .collect(),
            unbegun: Vec::new(),
            runs_on: Vec::new(),
            shunned: Vec::new(),
            scattered: self.indices(records.iter().filter_map(|it| host_of(it, false))),
            pin: records.iter().find_map(|it| pin(cluster, it)),
            is_hindered: wishes.map(|to| {
                to.is_some_and(|to| records.iter().any(|it| is_hindered(cluster, it, to)))
            }),
            has_failed: is_ours
                && catalog
                    .intents
                    .putting(key)
                    .any(|it| it.error.is_some() && matches!(it.producer, Producer::Rollout(_))),
            wire_bytes_per_second: (records.iter())
                .filter_map(|it| cluster.move_report(it, it.moving.as_ref()?))
                .map(|it| it.copy_bytes_per_second as f64)
                .sum(),
            measured_bytes_per_second: records
                .iter()
                .map(|it| moves::measured_bytes_per_second(cluster, it))
                .sum(),
        };
        if let Some((vm, entry)) = machine {
            facts.runs_on = self.indices(
                entry
                    .hosts()
                    .filter(|host| entry.is_novas() || cluster.is_domain_active(host, vm)),
            );
            let obstacle = facts
                .needs
                .machine
                .as_ref()
                .and_then(|it| it.obstacle.clone());
            facts.pin = facts.pin.or(obstacle);
        }
        let writes = records
            .iter()
            .filter_map(|it| cluster.copy_report(&it.owner));
        let mut group = pure::Group {
            write_bytes_per_second: writes.map(|it| it.write_bytes_per_second as f64).sum(),
            can_hand_over: facts.scattered.len() == 1
                && records
                    .iter()
                    .all(|it| self.can_hand_over(cluster, it, journey.is_some())),
            seeds: self.indices(
                seeds(first)
                    .filter(|host| records.iter().all(|it| seeds(it).any(|seed| seed == *host))),
            ),
            moved_at: first.retired.iter().map(|it| it.since).max().unwrap_or(0),
            handoffs: journey.map_or(0, |it| it.handoffs),
            ..pure::Group::default()
        };
        if facts.scattered.len() == 1 {
            facts.scattered.clear();
        }
        let mut ends = Vec::new();
        // The scheduler can't part an owner and a standby that share a host. It sees the standbys of such a VM only
        // once it has brought the owners together, or if those have no reason to move while a standby has.
        let has_owner = |host: &HostName| records.iter().any(|it| it.owner.host == *host);
        let is_crossed = records
            .iter()
            .filter_map(|it| host_of(it, false))
            .any(has_owner);
        let must_leave = |is_owner| {
            let hosts = records.iter().filter_map(|it| host_of(it, is_owner));
            (hosts.map(|it| self.stage(it))).any(|it| it.is_out() || it == Stage::Waiting)
        };
        let owners_stay = !must_leave(true) && wishes[0].is_none() && must_leave(false);
        if is_crossed && owners_stay {
            let owners = self.indices(records.iter().map(|it| &it.owner.host));
            (facts.shunned).extend(owners.into_iter().map(|it| (it, "owns one of its disks")));
        }
        let roles = [true, false]
            .into_iter()
            .filter(|is_owner| *is_owner || !is_crossed || owners_stay);
        for (index, is_owner) in roles.enumerate() {
            let begun = records.iter().find_map(|it| destination_of(it, is_owner));
            let begun = begun.filter(|_| !is_owner || is_admitted || yielding.is_empty());
            let to = if is_ours {
                wishes[index]
            } else {
                begun.or(ordered[index])
            };
            let machines_host = machine.filter(|_| is_owner).map(|(_, entry)| &entry.host);
            let hosts = records
                .iter()
                .filter_map(|it| host_of(it, is_owner))
                .chain(machines_host);
            let urgency = |host: &&HostName| {
                (
                    Some(*host) != to,
                    self.stage(host).is_out(),
                    self.stage(host) == Stage::Waiting,
                )
            };
            let Some(host) = hosts.max_by_key(urgency) else {
                break;
            };
            let mut place = Place::new(self.index(host)?, 0.0, 0);
            place.home = homes[index]
                .and_then(|home| self.index(home))
                .unwrap_or(place.host);
            let (end, mut left) = (to.and_then(|to| self.index(to)), 0.0);
            for record in records
                .iter()
                .filter(|it| host_of(it, is_owner).is_some_and(|at| Some(at) != to))
            {
                let data_bytes = cluster.bytes_of_data(&record.owner);
                place.data_bytes += data_bytes as f64;
                let space_bytes = signed(capacity::copy_bytes(cluster, record));
                place.space_bytes += space_bytes;
                // A copy is charged for logs that it may never have.
                place.residue_bytes += space_bytes
                    - signed(capacity::freed_bytes(capacity::data_bytes(cluster, record)));
                left += to
                    .and_then(|to| bytes_left(cluster, record, is_owner, to))
                    .unwrap_or(data_bytes) as f64;
                let is_there = |is_owner| {
                    [host_of(record, is_owner), destination_of(record, is_owner)].contains(&to)
                };
                facts.unbegun.extend(
                    end.filter(|_| !is_there(true) && !is_there(false))
                        .map(|end| (end, record.id, need(record))),
                );
            }
            ends.extend(end.map(|end| (index, end, (left / place.data_bytes.max(1.0)).min(1.0))));
            group.places.push(place);
        }
        // The scheduler can't bring a VM to a host that has standbys of only some of its disks. Those return as strays.
        if let [owner, standby] = &mut group.places[..]
            && (standby.home == owner.home
                || (standby.host, standby.home) == (owner.home, owner.host))
            && !group.can_hand_over
        {
            owner.home = owner.host;
        }
        // The owner goes first, and the standby once that has arrived.
        let next = ends
            .iter()
            .find(|(index, end, _)| group.places[*index].host != *end);
        if let Some(&(index, to, share_left)) = next.or(ends.first()) {
            // A copy takes its seed over as it begins, so the records no longer show that there was one.
            let is_return = to == group.places[index].home
                && facts.unbegun.is_empty()
                && !records.iter().any(|it| is_sent_whole(cluster, it));
            let way = Some(group.way(index, to)).filter(|way| *way != Way::Copy || !is_return);
            group.places[index].transfer = Some(Transfer {
                to,
                way: way.unwrap_or(Way::Changes),
                share_left,
            });
            let mover = put.map_or("another order".to_owned(), |it| it.value.to_string());
            let rival = (!is_ours)
                .then(|| format!("{mover} is moving {} to {}", facts.name, self.names[to]));
            facts.pin = facts.pin.or(rival);
        }
        group.is_pinned = facts.pin.is_some();
        Some((group, facts))
    }

    fn indices<'a>(&self, hosts: impl Iterator<Item = &'a HostName>) -> Vec<usize> {
        let mut indices = Vec::from_iter(hosts.filter_map(|host| self.index(host)));
        indices.sort_unstable();
        indices.dedup();
        indices
    }

    /// Whether the disk's standby can take over, or will once it has caught up.
    ///
    /// The reports say little about a standby just after its host's reboot, or after a handover. It is trusted then,
    /// and if it does not take over after all, that hinders its move.
    fn can_hand_over(&self, cluster: &Cluster, record: &DiskRecord, has_moved: bool) -> bool {
        record.standby_locations().next().is_some_and(|at| {
            let is_unsettled =
                has_moved || !matches!(self.stage(&at.host), Stage::Waiting | Stage::Skipped);
            record.expect_equal_after_handoff(at).is_ok()
                && record.imported_path(record.owner.copy).is_none()
                && (is_unsettled
                    || (standbys::is_seeded(cluster, record, at)
                        && !standbys::is_out_of_service(cluster, record, at)))
        })
    }
}

/// The hosts with a stale copy that a move would take over.
fn seeds(record: &DiskRecord) -> impl Iterator<Item = &HostName> {
    let reusable = record.retired.iter().filter(|it| {
        it.is_expendable() && !it.is_abandoned() && record.imported_path(it.location.copy).is_none()
    });
    reusable.map(|it| &it.location.host)
}

/// Whether the disk has a move, and that has found no stale copy to compare it with.
fn is_sent_whole(cluster: &Cluster, record: &DiskRecord) -> bool {
    record.moving.as_ref().is_some_and(|job| {
        let Some(report) = cluster.move_report(record, job) else {
            return !record.has_seed_on(&job.to.host) && seeds(record).all(|it| *it != job.to.host);
        };
        let bytes = (report.move_stats.bytes_sent).saturating_add(report.bytes_remaining);
        !report.is_comparing && bytes > cluster.bytes_of_data(&record.owner) / 2
    })
}

fn pin(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let name = &record.name;
    if record.epoch == Epoch::UNINITIALIZED {
        return Some(format!("{name} is still being created"));
    }
    moves::source_problem(cluster, record).map(|why| format!("{name} cannot move: {why}"))
}

fn is_hindered(cluster: &Cluster, record: &DiskRecord, to: &HostName) -> bool {
    let is_stuck = |job| {
        moves::silent_seconds(cluster, record, job) >= FRESH_SECONDS
            || moves::is_waiting_for_room(cluster, record, job)
    };
    let mut standbys = record.standby_locations().filter(|at| at.host == *to);
    cluster.is_known_down(to)
        || crate::health::why_leave(cluster, record, to).is_some()
        || cluster.fleet.obstacles.blocked.contains_key(&record.id)
        || record
            .moving
            .iter()
            .filter(|job| job.to.host == *to)
            .any(is_stuck)
        || standbys.any(|at| standbys::is_out_of_service(cluster, record, at))
}
