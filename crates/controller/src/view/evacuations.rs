//! What an evacuation has left to do.

use std::collections::{BTreeMap, HashSet};

use tidewater_api::{Blocked, Evacuation, EvacuationState, Move, MoveState};
use tidewater_ownership::{DiskId, DiskRecord, HostName};

use super::Cluster;
use super::revise::new_move;
use crate::failure::{ApiError, ApiResult};
use crate::planner::{self, Wait};
use crate::store::{EvacuationEntry, MoveEntry, Versioned};

#[derive(Debug, Default)]
pub(crate) struct RemainingWork<'a> {
    /// Owned by its hosts, or on their way to one.
    pub disks: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
    pub standbys: BTreeMap<DiskId, &'a Versioned<DiskRecord>>,
}

impl RemainingWork<'_> {
    /// Each once, even if both the disk and its standby have to leave.
    fn records(&self) -> impl Iterator<Item = &Versioned<DiskRecord>> {
        let standbys = self
            .standbys
            .iter()
            .filter(|(id, _)| !self.disks.contains_key(id));
        self.disks.iter().chain(standbys).map(|(_, record)| *record)
    }
}

impl Cluster {
    pub(crate) fn evacuation_entry(&self, id: &str) -> ApiResult<&Versioned<EvacuationEntry>> {
        let missing = || {
            ApiError::not_found(format!(
                "there is no evacuation {id}. `tidewater evacuation list` shows them all"
            ))
        };
        self.catalog.evacuations.get(id).ok_or_else(missing)
    }

    pub(crate) fn remains(&self, evacuation: &EvacuationEntry) -> RemainingWork<'_> {
        let mut remains = RemainingWork::default();
        for host in &evacuation.hosts {
            for record in self.catalog.on_host(host).filter(|record| !record.deleted) {
                let is_coming = record
                    .moving
                    .as_ref()
                    .is_some_and(|job| job.to.host == *host);
                if record.owner.host == *host || is_coming {
                    remains.disks.insert(record.id, record);
                }
                if record
                    .standby_locations()
                    .any(|location| location.host == *host)
                {
                    remains.standbys.insert(record.id, record);
                }
            }
        }
        remains
    }

    fn latest_moves(&self, evacuation: &str) -> impl Iterator<Item = &Versioned<MoveEntry>> {
        let latest = self
            .catalog
            .index
            .evacuated
            .get(evacuation)
            .into_iter()
            .flatten();
        latest.filter_map(|(_, (_, id))| self.catalog.moves.get(id))
    }

    /// Whether an operator aborted the evacuation's move of this disk, which then stays.
    pub(crate) fn is_spared(&self, evacuation: &str, disk: DiskId) -> bool {
        let latest = self
            .catalog
            .index
            .evacuated
            .get(evacuation)
            .and_then(|all| all.get(&disk));
        let ending = latest.and_then(|(_, id)| self.catalog.moves.get(id)?.ending.as_ref());
        ending.is_some_and(|ending| ending.state == MoveState::Aborted)
    }

    pub(crate) fn evacuation(&self, entry: &EvacuationEntry) -> Evacuation {
        let is_active = !entry.state.is_final();
        // One that was cancelled or has failed must not pass for having emptied its hosts.
        let remains = match entry.state {
            EvacuationState::Completed => RemainingWork::default(),
            _ => self.remains(entry),
        };
        let moves = self.moves_of(entry, &remains);
        let disks: Vec<_> = remains
            .disks
            .values()
            .map(|record| self.planner_disk(record))
            .collect();
        let sources: HashSet<&HostName> = disks.iter().map(|disk| &disk.owner).collect();
        let destinations = disks.iter().filter_map(|disk| Some(&disk.job.as_ref()?.to));
        let sites = self.bare_sites(sources.into_iter().chain(destinations));
        let bytes_remaining = disks.iter().map(planner::Disk::bytes_remaining);
        Evacuation {
            id: entry.id.clone(),
            state: entry.state,
            hosts: entry.hosts.clone(),
            disks_left: remains.disks.len() as u64,
            standbys_left: remains.standbys.len() as u64,
            bytes_sent: moves
                .iter()
                .map(|it| it.bytes_sent)
                .fold(0, u64::saturating_add),
            bytes_remaining: bytes_remaining.fold(0, u64::saturating_add),
            seconds_left: planner::seconds_left(&sites, &disks).filter(|_| is_active),
            blocked: if is_active {
                self.blocked(&entry.id, &remains)
            } else {
                Vec::new()
            },
            moves,
            started_at: entry.started_at,
            ended_at: entry.ended_at,
            error: entry.error.clone(),
        }
    }

    /// What the planner would do first, with nothing changed.
    pub(crate) fn rehearse(&self, entry: &EvacuationEntry) -> Evacuation {
        let (sites, disks) = self.snapshot(Some(entry));
        let mut plan = planner::plan(sites.clone(), disks);
        let remains = self.remains(entry);
        plan.disks
            .retain(|disk| remains.disks.contains_key(&disk.id));
        plan.disks
            .sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
        let mut queued = Vec::new();
        for disk in &mut plan.disks {
            let record = remains
                .disks
                .get(&disk.id)
                .filter(|record| record.moving.is_none());
            queued.extend(record.and_then(|record| self.rehearse_move(record, disk)));
        }
        let bytes_remaining = plan.disks.iter().map(planner::Disk::bytes_remaining);
        let homeless = plan.waiting.iter().filter_map(|(disk, wait)| {
            let record = remains.disks.get(disk).or(remains.standbys.get(disk))?;
            matches!(wait, Wait::NoDestination(_) | Wait::NoStandbyHost(_)).then(|| Blocked {
                disk: record.name.clone(),
                reason: wait.to_string(),
            })
        });
        let mut rehearsal = Evacuation {
            state: EvacuationState::Planned,
            bytes_remaining: bytes_remaining.fold(0, u64::saturating_add),
            seconds_left: planner::seconds_left(&sites, &plan.disks),
            ..self.evacuation(entry)
        };
        rehearsal.moves.extend(queued);
        rehearsal.blocked.extend(homeless);
        rehearsal
    }

    /// The move that the plan has for `disk`. A destination that holds a stale copy or the standby
    /// is sent only what differs. That is not known beforehand, so the move is counted as what the
    /// copy there lacks in size, and the plan's own figure is lowered to match.
    fn rehearse_move(&self, record: &DiskRecord, disk: &mut planner::Disk) -> Option<Move> {
        let to = disk.job.as_ref()?.to.clone();
        let bytes_remaining = disk.bytes_needed_on(&to);
        disk.job.as_mut()?.bytes_remaining = bytes_remaining;
        let waiting = (bytes_remaining < disk.allocated_bytes)
            .then(|| format!("plus whatever differs from the copy that {to} has"));
        let shown = self.show_move(&MoveEntry::new(record, new_move(record, &to), None));
        Some(Move {
            state: MoveState::Queued,
            bytes_remaining,
            waiting,
            ..shown
        })
    }

    /// Until it ends, these include the moves that operators have started themselves.
    fn moves_of(&self, entry: &EvacuationEntry, remains: &RemainingWork) -> Vec<Move> {
        let mut moves: BTreeMap<_, _> = self
            .latest_moves(&entry.id)
            .map(|it| (it.disk, it))
            .collect();
        if !entry.state.is_final() {
            let jobs = remains
                .disks
                .values()
                .filter_map(|record| record.moving.as_ref());
            let under_way = jobs.filter_map(|job| self.catalog.moves.get(&job.id));
            moves.extend(under_way.map(|it| (it.disk, it)));
        }
        let mut moves: Vec<_> = moves.into_values().collect();
        moves.sort_by_key(|entry| (entry.job.rank, entry.started_at));
        moves
            .into_iter()
            .map(|entry| self.show_move(entry))
            .collect()
    }

    fn blocked(&self, evacuation: &str, remains: &RemainingWork) -> Vec<Blocked> {
        let unmoved = remains.records().filter(|record| record.moving.is_none());
        let blocked = unmoved.filter_map(|record| {
            let reason = match self.is_spared(evacuation, record.id) {
                true => "its move was aborted",
                false => self.fleet.waiting.get(&record.id)?,
            };
            Some(Blocked {
                disk: record.name.clone(),
                reason: reason.to_owned(),
            })
        });
        blocked.collect()
    }
}
