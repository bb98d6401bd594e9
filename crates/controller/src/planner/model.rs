//! What the planner knows, and what it decides.

use std::collections::BTreeMap;

use tidewater_ownership::{DiskId, HostName};

/// About how much a flash device could have copied in the time that a request takes it.
const WRITE_COST_BYTES: f64 = 16e3;
const FLUSH_COST_BYTES: f64 = 1e6;

#[derive(Clone, Debug, Default)]
pub struct Sites {
    pub hosts: BTreeMap<HostName, Site>,
    /// What each capped rack may send to the others, in bytes per second.
    pub rack_uplinks: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Site {
    pub rack: String,
    pub up: bool,
    pub cordoned: bool,
    pub evacuating: bool,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// What moves and new standbys have yet to put there.
    pub incoming_bytes: u64,
    pub copies: u64,
    /// In bytes per second, as the next is.
    pub uplink: Option<u64>,
    /// What it sends for standbys and for guests of other hosts.
    pub other_traffic: u64,
}

/// A disk that is moving, or has a copy on a host under evacuation.
#[derive(Clone, Debug)]
pub struct Disk {
    pub id: DiskId,
    pub vm: Option<String>,
    pub owner: HostName,
    pub allocated_bytes: u64,
    pub write_bytes_per_second: u64,
    pub writes_per_second: u64,
    pub flushes_per_second: u64,
    pub standby: Option<HostName>,
    pub replacement: Option<HostName>,
    /// Hosts with a stale copy, and its size: a move there sends only what has changed.
    pub seeds: Vec<(HostName, u64)>,
    /// Hosts that a move of this disk has lately failed to reach.
    pub abandoned: Vec<HostName>,
    /// Where other disks of its VM have gone.
    pub siblings: Option<HostName>,
    /// The evacuation that takes it off its owner.
    pub order: Option<Order>,
    /// Whether an evacuation wants its standby elsewhere now.
    pub standby_must_leave: bool,
    pub job: Option<Job>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    pub paused: bool,
    /// The operator lets the moves go.
    pub hold: bool,
    pub all_at_once: bool,
}

#[derive(Clone, Debug)]
pub struct Job {
    pub to: HostName,
    /// Whether it is the planner's to steer. An operator's own move only takes up room.
    pub planned: bool,
    pub stage: MoveStage,
    pub held: bool,
    pub rank: u64,
    pub limit_bytes_per_second: Option<u64>,
    pub bytes_remaining: u64,
    pub bytes_per_second: u64,
    pub seconds_admitted: f64,
    pub silent_seconds: f64,
    /// Its stream keeps failing while its destination is short of space.
    pub waits_for_space: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveStage {
    Queued,
    Copying,
    Ready,
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// Each inner list is to be applied together or not at all.
    pub decisions: Vec<Vec<Decision>>,
    pub waiting: Vec<(DiskId, Wait)>,
    /// As the decisions leave them.
    pub disks: Vec<Disk>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    pub disk: DiskId,
    /// In order.
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Queues a move.
    Start {
        to: HostName,
        rank: u64,
        held: bool,
    },
    /// Sends it elsewhere, and back to the queue.
    Redirect(HostName),
    Admit,
    ReleaseHold,
    RehomeStandby(HostName),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error("the evacuation is paused")]
    Paused,
    #[error("{0} is down")]
    SourceDown(HostName),
    #[error("the moves ahead of it fill the link of {0}")]
    SourceLink(HostName),
    #[error("the moves ahead of it fill the uplink of rack {0}")]
    RackUplink(String),
    #[error("other hosts fill the link of {0}")]
    DestinationLink(HostName),
    #[error("{0} has no space left for the moves that it is receiving")]
    DestinationFull(HostName),
    #[error("the other disks of its VM are not ready")]
    Siblings,
    #[error("no host can take it: {0}")]
    NoDestination(String),
    #[error("no host can take its standby: {0}")]
    NoStandbyHost(String),
}

impl Site {
    pub fn is_open(&self) -> bool {
        self.up && !self.cordoned && !self.evacuating
    }

    pub fn room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.incoming_bytes)
    }
}

impl Sites {
    /// The rack whose cap applies between two hosts, and that cap.
    pub fn cap_between(&self, from: &HostName, to: &HostName) -> Option<(&str, u64)> {
        let rack = &self.hosts.get(from)?.rack;
        let cap = *self.rack_uplinks.get(rack)?;
        (self.hosts.get(to)?.rack != *rack).then_some((rack, cap))
    }
}

impl Disk {
    /// What its guest costs the host's device, as the rate of a plain copy that would cost the same.
    pub fn load(&self) -> f64 {
        self.write_bytes_per_second as f64
            + self.writes_per_second as f64 * WRITE_COST_BYTES
            + self.flushes_per_second as f64 * FLUSH_COST_BYTES
    }

    /// What a copy on `host` would add to it.
    pub fn bytes_needed_on(&self, host: &HostName) -> u64 {
        if self.standby.as_ref() == Some(host) {
            return 0;
        }
        let seed = self.seeds.iter().find(|(holder, _)| holder == host);
        self.allocated_bytes
            .saturating_sub(seed.map_or(0, |(_, bytes)| *bytes))
    }

    /// What its move has yet to add to the destination.
    pub fn bytes_incoming(&self) -> u64 {
        self.job.as_ref().map_or(0, |job| {
            job.bytes_remaining.min(self.bytes_needed_on(&job.to))
        })
    }

    pub fn bytes_remaining(&self) -> u64 {
        self.job
            .as_ref()
            .map_or(self.allocated_bytes, |job| job.bytes_remaining)
    }
}
