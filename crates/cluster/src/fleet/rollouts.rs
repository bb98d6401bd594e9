//! What only the leader knows of a rollout: its latest look at each host, what holds each up, and when all should end.

use std::collections::BTreeMap;

use jiff::Timestamp;
use tidewater_ownership::HostName;
use tidewater_registry::Revision;

use super::host_status::Seconds;
use crate::store::rollouts::{Stage, Stored};
use crate::view::Cluster;

/// The latest look that this leader has had at a host.
#[derive(Clone, Copy, Debug)]
pub struct Inspection {
    /// The version of the host's turn.
    pub turn: Revision,
    /// When the leader first looked at the host in that turn. Only later reports count.
    pub began: Seconds,
    pub is_port_open: bool,
    pub ended: Seconds,
}

/// A host that is held up for less than this is between two moves, or has just made its last. Hosts report at least
/// this often.
const MOMENT_SECONDS: Seconds = 1.0;

#[derive(Clone, Debug)]
pub struct Outlook {
    /// When the forecast's seconds begin.
    pub at: Timestamp,
    pub forecast: Option<Forecast>,
    pub hindrances: BTreeMap<HostName, Hindrance>,
}

/// What keeps a host in one stage.
#[derive(Clone, Debug)]
pub struct Hindrance {
    pub why: String,
    /// Since when this leader has seen the host held up there.
    pub since: Seconds,
    /// Whether the scheduler knows nothing of it, so that its forecast is void.
    pub is_unforeseen: bool,
    pub stage: Stage,
}

impl Outlook {
    /// What holds `host` up, unless it has moved on since, or has waited only for a moment.
    pub fn hindrance(
        &self,
        cluster: &Cluster,
        rollout: Stored,
        host: &HostName,
    ) -> Option<&Hindrance> {
        self.hindrances.get(host).filter(|it| {
            let is_brief =
                it.is_unforeseen && it.stage.is_out() && cluster.now - it.since < MOMENT_SECONDS;
            it.stage == rollout.turn(host).stage && !is_brief
        })
    }

    /// Each host that has a [`hindrance`](Self::hindrance).
    pub fn hindered(
        &self,
        cluster: &Cluster,
        rollout: Stored,
    ) -> impl Iterator<Item = (&HostName, &Hindrance)> {
        (self.hindrances.keys())
            .filter_map(move |host| Some((host, self.hindrance(cluster, rollout, host)?)))
    }
}

/// What the rest of a rollout will take.
#[derive(Clone, Debug)]
pub struct Forecast {
    pub seconds: f64,
    pub bytes: u64,
    /// How long a host was taken to be down, on average.
    pub reboot_seconds: f64,
    /// In how many seconds each host goes out, goes down and is back.
    pub hosts: Vec<(HostName, f64, f64, f64)>,
}
