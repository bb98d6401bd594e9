//! Sums up what an intent has left to do.

use std::collections::{BTreeSet, HashMap};

use tidewater_api::{Blocked, Bottleneck, EvacuationState, Move};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::Intent;
use tidewater_ownership::MoveId;
use tidewater_planner as planner;

use super::demand::groups;
use super::figures;
use super::goal::own_move;
use super::progress::{bytes_seeded_in, hindrances, is_prepared, remaining_in};
use crate::facts::bottleneck;
use crate::moves::show_move;

/// The sums over all of an intent's groups. The fields without a comment are those of [`tidewater_api::Evacuation`].
#[derive(Debug, Default)]
pub struct Tally {
    pub disks_left: u64,
    pub standbys_left: u64,
    /// The VMs whose machines must migrate.
    pub machines: BTreeSet<String>,
    pub blocked: Vec<Blocked>,
    pub(crate) other_moves: Vec<MoveId>,
    /// The intent's own moves that had not ended.
    pub under_way: HashMap<MoveId, Move>,
    /// What limits each copy, with the bytes that it has left.
    pub limits: Vec<(Bottleneck, u64)>,
    pub bytes_seeded: Option<u64>,
    pub bytes_remaining: u64,
    pub seconds_left: Option<Seconds>,
    /// Whether some disk's owner has not reported.
    pub(super) is_unreported: bool,
    /// Whether a preparation has something left to copy.
    pub(crate) is_unprepared: bool,
}

impl Tally {
    pub fn of(cluster: &Cluster, intent: &Intent) -> Self {
        // An evacuation that was cancelled or has failed must not appear to have emptied its hosts.
        let groups = match intent.state {
            EvacuationState::Completed => Vec::new(),
            _ => Vec::from_iter(groups(cluster, intent)),
        };
        let remaining = remaining_in(cluster, intent, &groups);
        let (blocked, other_moves) = hindrances(cluster, intent, &remaining);
        let (sites, disks) = figures::work_left(cluster, intent, &remaining);
        let has_machines = !remaining.machines.is_empty();
        let mut tally = Self {
            disks_left: remaining.disks.len() as u64,
            standbys_left: remaining.standbys.len() as u64,
            machines: remaining.machines.iter().cloned().collect(),
            blocked,
            other_moves: other_moves.into_iter().collect(),
            under_way: HashMap::new(),
            limits: Vec::new(),
            bytes_seeded: intent.bytes_seeded,
            bytes_remaining: planner::bytes_left(&sites, &disks),
            seconds_left: figures::seconds_comparing(cluster, &disks)
                .and_then(|it| figures::estimate(intent, it, has_machines, &sites, &disks)),
            is_unreported: (remaining.records()).any(|it| cluster.copy_report(&it.owner).is_none()),
            is_unprepared: intent.is_preparing
                && intent.state != EvacuationState::Completed
                && !is_prepared(cluster, intent, &remaining),
        };
        if intent.is_active() {
            tally.bytes_seeded = bytes_seeded_in(cluster, intent, &groups);
            for record in remaining.disks.values() {
                tally.limits.extend(bottleneck::of_move(cluster, record));
                let entry =
                    own_move(intent, record).and_then(|it| cluster.catalog.moves.get(&it.id));
                (tally.under_way).extend(entry.map(|it| (it.job.id, show_move(cluster, it))));
            }
            for record in remaining.standbys.values() {
                (tally.limits).extend(bottleneck::of_new_standby(cluster, record));
            }
        }
        tally
    }
}
