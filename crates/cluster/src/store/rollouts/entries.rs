//! The registry's entries for rollouts. Each step rewrites only a few small ones, however large the fleet is.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use tidewater_api::{RolloutHostState, RolloutOptions, RolloutState, Safeguards, TurnTimes};
use tidewater_ownership::{DiskId, HostName};

use super::baseline::Baseline;
use crate::store::homes::Home;
use crate::store::intents::Group;

/// An operator's order to patch some hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutEntry {
    pub id: String,
    pub options: RolloutOptions,
    #[serde(default, skip_serializing_if = "Safeguards::is_default")]
    pub safeguards: Safeguards,
    pub state: RolloutState,
    /// Why the rollout has stopped, unless an operator told it to.
    pub reason: Option<String>,
    /// How many hosts have failed since it was started, or was last resumed after a halt.
    pub failures: usize,
    /// What was sent for the intents that it has withdrawn.
    pub bytes_sent: u64,
    pub started_by: String,
    pub started_at: Timestamp,
    pub ended_at: Option<Timestamp>,
}

impl RolloutEntry {
    pub fn new(id: String, options: RolloutOptions, author: &str, now: Timestamp) -> Self {
        Self {
            id,
            options,
            safeguards: Safeguards::default(),
            state: RolloutState::Running,
            reason: None,
            failures: 0,
            bytes_sent: 0,
            started_by: author.to_owned(),
            started_at: now,
            ended_at: None,
        }
    }

    /// How long its waves soak, if the controller has this `default`.
    pub fn soak(&self, default: SignedDuration) -> SignedDuration {
        (self.safeguards.soak_seconds)
            .and_then(|it| SignedDuration::try_from_secs_f64(it).ok())
            .unwrap_or(default)
    }

    /// How many of the rollout's `hosts` must be done for each wave to be, the canaries first.
    pub fn wave_ends(&self, hosts: usize) -> impl Iterator<Item = usize> {
        let later = self.safeguards.waves.iter().map(move |it| it.of(hosts));
        let sizes = [self.options.canary].into_iter().chain(later);
        sizes.filter(|size| *size > 0).scan(0_usize, |end, size| {
            *end = end.saturating_add(size);
            Some(*end)
        })
    }
}

/// A rollout's hosts. The entry is written once, together with the rollout's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster(pub BTreeSet<HostName>);

/// Every change of any rollout expects and rewrites this one entry. So each is decided from all earlier ones, and
/// no limit can be passed by two steps that each stay within it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sequence {
    /// Rises whenever a rollout is paused, halts or ends. It is zero until one has.
    pub last_stop: u64,
}

impl Sequence {
    pub const ID: &str = "sequence";
}

/// How far one host has got. A host that has never left [`Stage::Waiting`] has no entry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    pub stage: Stage,
    pub times: TurnTimes,
    /// When the host last became ready. From the first such moment on, an orchestrator may be patching it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ready_at: Option<Timestamp>,
    /// Who has taken the host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker: Option<String>,
    /// Why the host has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The host as it was before its first patch. It outlasts every stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<Baseline>,
    /// When a host that waits for the operator's check was first found to be back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub back_at: Option<Timestamp>,
    /// The boot in which a host that is done must stay, unless that is unknown or an operator may reboot it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot: Option<u64>,
    /// The latest moment after which a host that is done has passed the operator's check, if that was awaited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked_since: Option<Timestamp>,
    /// For how long leaders had seen a host that is done stay well, when this was stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub soaked_seconds: Option<f64>,
    /// When an operator said that a host which has failed is repaired, if it has yet to pass its check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repaired_at: Option<Timestamp>,
}

/// The stages of a turn, in their usual order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Waiting,
    /// It takes no new copy, and its own are leaving.
    Draining,
    /// It is empty, and has one of the `max_down` places. It waits for evidence from after it got that place, and
    /// for guests to stop waiting for the standbys that it keeps.
    Clearing,
    /// It may be taken.
    Ready,
    /// It has been taken, or has fallen silent while it was ready.
    Down,
    /// Its patch has succeeded, and it has yet to show that it works.
    Patched,
    Done,
    Failed,
    Skipped,
}

impl Stage {
    /// The stages that count against `max_down`.
    pub const PLACED: &[Self] = &[Self::Clearing, Self::Ready, Self::Down, Self::Patched];
    /// The stages that count against `max_out`. Those that free a place come before those that need one.
    pub const OUT: &[Self] = &[
        Self::Patched,
        Self::Down,
        Self::Ready,
        Self::Clearing,
        Self::Draining,
    ];
    pub const ENDED: &[Self] = &[Self::Done, Self::Failed, Self::Skipped];

    pub fn is_out(self) -> bool {
        Self::OUT.contains(&self)
    }

    pub fn has_place(self) -> bool {
        Self::PLACED.contains(&self)
    }

    /// The state that operators see.
    pub fn shown(self) -> RolloutHostState {
        match self {
            Self::Waiting => RolloutHostState::Waiting,
            Self::Draining | Self::Clearing => RolloutHostState::Draining,
            Self::Ready => RolloutHostState::Ready,
            Self::Down | Self::Patched => RolloutHostState::Down,
            Self::Done => RolloutHostState::Done,
            Self::Failed => RolloutHostState::Failed,
            Self::Skipped => RolloutHostState::Skipped,
        }
    }
}

impl Turn {
    /// Whether someone may be patching or rebooting the host.
    pub fn may_be_patching(&self) -> bool {
        self.stage.has_place() && self.ready_at.is_some()
    }

    /// Whether the host has been taken or has fallen silent, and is not back.
    pub fn has_gone_down(&self) -> bool {
        matches!(self.stage, Stage::Down | Stage::Patched) || self.worker.is_some()
    }

    /// What becomes of the turn in a registry that has gone back, if its host was handed out. That patch may be long
    /// over, or may still run. So the host keeps its place and its worker, until somebody reports that patch, or
    /// it has had as long as a patch may take.
    pub fn in_doubt(&self) -> Option<Self> {
        matches!(self.stage, Stage::Ready | Stage::Down).then(|| Self {
            stage: Stage::Clearing,
            ..self.clone()
        })
    }
}

/// What a rollout has done with one group of disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JourneyEntry {
    /// Where its owners and its standbys were before the rollout first moved it.
    pub home: HostName,
    pub standby_home: Option<HostName>,
    /// How many handoffs have been ordered.
    pub handoffs: u8,
    /// With `--return`, where each disk was before the group first moved with it, and at which revision.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub disks: BTreeMap<DiskId, (u64, Home)>,
    /// Whether its disks have been sent to their own homes, so that the scheduler must forget the group's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_over: bool,
}

pub fn turn_id(rollout: &str, host: &HostName) -> String {
    format!("{rollout}/{host}")
}

pub fn journey_id(rollout: &str, group: &Group) -> String {
    let group = serde_json::to_string(group).expect("a group is plain data");
    format!("{rollout}/{group}")
}
