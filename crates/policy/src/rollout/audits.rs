//! Chooses the standbys that are audited ahead of their disks' turn, so that a host that keeps its standbys is empty in seconds.
//!
//! Invariant: an audit made ahead admits only a move of the same rollout, between the same two copies, neither of which has been
//! opened anew since it began. Suppose that ash is next, and that its disk's standby on birch has passed. If birch is rebooted
//! before ash's turn, the audit no longer fits, and is made again.

use tidewater_api::RolloutState;
use tidewater_cluster::store::Producer;
use tidewater_cluster::store::rollouts::{Stage, Stored};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{CopyId, CopyLocation, DiskId, DiskRecord, HostName, Move};

use crate::facts::standbys;

/// An audit begins at most this long before its host is expected to go out. That is enough to read 2 TiB, and
/// leaves most of the hour for which it counts.
const LEAD_SECONDS: f64 = 900.0;

/// A handoff to a standby that a rollout is expected to order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Foreseen {
    pub disk: DiskId,
    rollout: String,
    /// The owner and the standby, each with its [`open_id`](tidewater_api::agent::CopyReport::open_id).
    copies: [(CopyId, u64); 2],
}

impl Foreseen {
    /// Returns what would have been foreseen of the promotion `job`, if a rollout has ordered it.
    pub fn of_move(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<Self> {
        match &(cluster.catalog.intents.get(job.evacuation.as_ref()?)?).producer {
            Producer::Rollout(id) => Self::new(cluster, id, record, &job.to),
            _ => None,
        }
    }

    fn new(cluster: &Cluster, id: &str, record: &DiskRecord, to: &CopyLocation) -> Option<Self> {
        let opened = |at: &CopyLocation| Some((at.copy, cluster.copy_report(at)?.open_id));
        Some(Self {
            disk: record.id,
            rollout: id.to_owned(),
            copies: [opened(&record.owner)?, opened(to)?],
        })
    }
}

/// The handoffs whose standbys should be audited now, the earliest first. A rollout that moves standbys too is left
/// out, because it waits for those copies and not for audits.
pub fn foreseen(cluster: &Cluster) -> Vec<Foreseen> {
    let is_wanted = |rollout: &Stored| {
        rollout.entry.state == RolloutState::Running && rollout.entry.options.keep_standbys
    };
    let mut all = Vec::new();
    for rollout in cluster.catalog.rollouts.active().filter(is_wanted) {
        let draining = rollout.hosts_in(&[Stage::Draining]);
        for host in draining.chain(next_hosts(cluster, rollout)) {
            let owned = (cluster.catalog.on_host(host)).filter(|it| it.owner.host == *host);
            all.extend(owned.filter_map(|record| of_disk(cluster, rollout, record)));
        }
    }
    all
}

/// As many of the waiting hosts as may be out at once, if the forecast has them go out soon.
fn next_hosts<'a>(cluster: &Cluster<'a>, rollout: Stored) -> Vec<&'a HostName> {
    let outlook = cluster.fleet.rollouts.get(rollout.id());
    let Some((at, forecast)) = outlook.and_then(|it| Some((it.at, it.forecast.as_ref()?))) else {
        return Vec::new();
    };
    let horizon = clock::age(at).as_secs_f64() + LEAD_SECONDS;
    let soon = (forecast.hosts.iter()).filter(|(host, out_at, ..)| {
        *out_at <= horizon && rollout.turn(host).stage == Stage::Waiting
    });
    let mut soon = Vec::from_iter(soon);
    soon.sort_by(|one, other| one.1.total_cmp(&other.1));
    soon.truncate(rollout.entry.options.max_out);
    soon.into_iter().map(|(host, ..)| host).collect()
}

fn of_disk(cluster: &Cluster, rollout: Stored, record: &DiskRecord) -> Option<Foreseen> {
    let standby = &record.standby.as_ref()?.location;
    let is_fit = record.foreground_move().is_none()
        && !record.differs(standby.copy)
        && !rollout.turn(&standby.host).stage.is_out()
        && cluster.is_serving(record)
        && standbys::is_caught_up(cluster, record, standby);
    is_fit.then(|| Foreseen::new(cluster, rollout.id(), record, standby))?
}
