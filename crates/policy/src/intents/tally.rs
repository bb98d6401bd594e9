//! Sums up what an intent has left to do, a few groups at a time. In one hold of the state's lock, 6,000 disks would
//! keep reports, handoffs and failovers waiting for a tenth of a second whenever an operator looked.

use std::collections::{BTreeSet, HashMap};

use tidewater_api::{Blocked, Bottleneck, EvacuationState, Move};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::reading::{ITEMS_PER_HOLD, Reader};
use tidewater_cluster::store::{Group, Intent, Versioned};
use tidewater_ownership::MoveId;
use tidewater_planner::{self as planner, Disk, Sites};

use super::demand::{groups, scope};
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

/// A tally that lacks some groups yet.
struct Count {
    tally: Tally,
    sites: Sites,
    disks: Vec<Disk>,
    /// See `figures::seconds_comparing`.
    comparing: Option<Seconds>,
}

impl Tally {
    /// Counts all groups in the caller's hold of the lock.
    pub fn whole(cluster: &Cluster, intent: &Intent) -> Self {
        let mut count = Count::new(intent);
        // An evacuation that was cancelled or has failed must not appear to have emptied its hosts.
        if intent.state != EvacuationState::Completed {
            count.add(cluster, intent, &Vec::from_iter(groups(cluster, intent)));
        }
        count.finish(intent)
    }

    /// Counts in slices, if the intent `id` is active and has too many groups for one. The result holds only for as
    /// long as the intent is at the version that comes with it.
    pub fn in_slices(reader: &impl Reader, id: &str) -> Option<(Versioned<Intent>, Self)> {
        let (intent, mut groups) = reader.read(|cluster| {
            let intent = cluster
                .catalog
                .intents
                .get(id)
                .filter(|it| it.is_active())?;
            let groups = Vec::from_iter(scope(cluster, intent));
            (groups.len() > ITEMS_PER_HOLD).then(|| (intent.clone(), groups))
        })?;
        let tally = reader.lengthy(groups.len(), || {
            // The scope has each host's groups together, so a slice names few hosts.
            let mut seen = BTreeSet::new();
            groups.retain(|group| seen.insert(group.clone()));
            let mut count = Count::new(&intent);
            reader.read_in_slices(&groups, |cluster, some| count.add(cluster, &intent, some));
            count.finish(&intent)
        });
        Some((intent, tally))
    }
}

impl Count {
    fn new(intent: &Intent) -> Self {
        let bytes_seeded = if intent.is_active() {
            Some(0)
        } else {
            intent.bytes_seeded
        };
        Self {
            tally: Tally {
                bytes_seeded,
                ..Tally::default()
            },
            sites: Sites::default(),
            disks: Vec::new(),
            comparing: Some(0.0),
        }
    }

    fn add(&mut self, cluster: &Cluster, intent: &Intent, groups: &[Group]) {
        let (tally, remaining) = (&mut self.tally, remaining_in(cluster, intent, groups));
        tally.disks_left += remaining.disks.len() as u64;
        tally.standbys_left += remaining.standbys.len() as u64;
        tally.machines.extend(remaining.machines.iter().cloned());
        let (blocked, other_moves) = hindrances(cluster, intent, &remaining);
        tally.blocked.extend(blocked);
        tally.other_moves.extend(other_moves);
        tally.is_unreported |=
            (remaining.records()).any(|it| cluster.copy_report(&it.owner).is_none());
        tally.is_unprepared |= intent.is_preparing && !is_prepared(cluster, intent, &remaining);
        if intent.is_active() {
            let seeded = tally
                .bytes_seeded
                .zip(bytes_seeded_in(cluster, intent, groups));
            tally.bytes_seeded = seeded.map(|(sum, more)| sum.saturating_add(more));
            for record in remaining.disks.values() {
                tally.limits.extend(bottleneck::of_move(cluster, record));
                let entry =
                    own_move(intent, record).and_then(|it| cluster.catalog.moves.get(&it.id));
                (tally.under_way).extend(entry.map(|it| (it.job.id, show_move(cluster, it))));
            }
            for record in remaining.standbys.values() {
                tally
                    .limits
                    .extend(bottleneck::of_new_standby(cluster, record));
            }
        }
        let (sites, disks) = figures::work_left(cluster, intent, &remaining);
        let comparing = self
            .comparing
            .zip(figures::seconds_comparing(cluster, &disks));
        self.comparing = comparing.map(|(one, other)| one.max(other));
        self.sites.hosts.extend(sites.hosts);
        self.sites.rack_uplinks = sites.rack_uplinks;
        self.disks.extend(disks);
    }

    fn finish(self, intent: &Intent) -> Tally {
        let Self {
            tally,
            sites,
            disks,
            comparing,
        } = self;
        let has_machines = !tally.machines.is_empty();
        Tally {
            bytes_remaining: planner::bytes_left(&sites, &disks),
            seconds_left: comparing
                .and_then(|it| figures::estimate(intent, it, has_machines, &sites, &disks)),
            ..tally
        }
    }
}
