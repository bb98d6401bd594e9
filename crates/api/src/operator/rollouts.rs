//! Rollouts, which empty, patch and refill hosts, a few at a time.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;
use utoipa::{IntoParams, ToSchema};

use super::{Safeguards, Wave};

/// An order to patch some hosts, and its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    /// The id by which the rollout is shown and steered.
    pub id: String,
    /// Whether the rollout is under way, or how it ended.
    pub state: RolloutState,
    /// Whether this is only a plan, and nothing was stored.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// Why the rollout has halted, or what else keeps all of its hosts from going down.
    pub reason: Option<String>,
    /// The rollout's hosts, by name.
    pub hosts: Vec<RolloutHost>,
    /// How many hosts are in each state.
    #[schema(value_type = Object)]
    pub counts: BTreeMap<RolloutHostState, u64>,
    /// How much its moves have sent, and its new standbys have been given.
    pub bytes_sent: u64,
    /// An estimate of how much is still to be sent.
    pub bytes_left: Option<u64>,
    /// An estimate of the time left, waits for windows included. There is none while the rollout is paused
    /// or halted, or if it cannot end without help.
    pub seconds_left: Option<f64>,
    /// How long the estimate expects each host to be down.
    pub patch_seconds: Option<f64>,
    /// How the rollout was ordered.
    pub options: RolloutOptions,
    /// What keeps a bad patch from spreading.
    #[serde(default, skip_serializing_if = "Safeguards::is_default")]
    pub safeguards: Safeguards,
    /// Its waves, from the canaries to the hosts that are left.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waves: Vec<Wave>,
    /// Who ordered it.
    pub started_by: String,
    /// When it was ordered.
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    /// When it ended.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    /// Changes whenever the state of the rollout or of one of its hosts does.
    pub revision: u64,
}

/// Whether a rollout is under way, or how it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RolloutState {
    /// Hosts take their turns.
    Running,
    /// An operator has paused it. No move starts, and no host goes down.
    Paused,
    /// It has stopped itself in the same way, and waits for an operator.
    Halted,
    /// Every host is done, failed or skipped.
    Completed,
    /// An operator has ended it.
    Cancelled,
}

impl RolloutState {
    /// Whether the state can no longer change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Completed | Self::Cancelled)
    }
}

/// One host's part in a rollout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RolloutHost {
    /// The host's name.
    #[schema(value_type = String)]
    pub name: HostName,
    /// How far the host has got.
    pub state: RolloutHostState,
    /// What keeps the host from its next state, other than the usual wait for its turn, its moves or its patch.
    pub blocked_by: Option<String>,
    /// What limits the copies that empty it, while it drains.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited_by: Vec<super::SharedBottleneck>,
    /// Why the host has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Whether a host that is down has been patched, and only has to report again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub patched: bool,
    /// Who has taken the host, while it is down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker: Option<String>,
    /// When the soak of a host that is done can end, while it lasts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub soaks_until: Option<Timestamp>,
    /// Set while the host waits for the operator's check. Its result must quote this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub check_due: Option<Timestamp>,
    /// When the host went out, went down and came back.
    #[serde(default, skip_serializing_if = "TurnTimes::is_empty")]
    pub times: TurnTimes,
    /// When it is expected to do what it has not done yet.
    #[serde(default, skip_serializing_if = "TurnTimes::is_empty")]
    pub expected: TurnTimes,
}

/// The moments of one host's turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TurnTimes {
    /// When the host began to drain.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub out_at: Option<Timestamp>,
    /// When it was handed out to be patched.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub down_at: Option<Timestamp>,
    /// When it was back, had failed or was skipped.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
}

impl TurnTimes {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// How far a host has got in a rollout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RolloutHostState {
    /// Its turn has not come.
    Waiting,
    /// It is being emptied, or is empty and may not go down yet.
    Draining,
    /// It may be patched and rebooted now. It already counts against `max_down`.
    Ready,
    /// It has been handed out to be patched, and is not back.
    Down,
    /// It has been patched, and is back in use.
    Done,
    /// Its patch has failed, it was not back in time, or it has not stayed well. It has been cordoned.
    Failed,
    /// It is left out.
    Skipped,
}

impl RolloutHostState {
    /// Every state, in the order in which hosts pass them.
    pub const ALL: [Self; 7] = [
        Self::Waiting,
        Self::Draining,
        Self::Ready,
        Self::Down,
        Self::Done,
        Self::Failed,
        Self::Skipped,
    ];

    /// Whether the host counts against `max_out`.
    pub fn is_out(self) -> bool {
        matches!(self, Self::Draining | Self::Ready | Self::Down)
    }
}

/// A request to start a rollout. It covers every host that any of `all`, `hosts`, `racks` and `labels` selects.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartRollout {
    /// Selects every host.
    pub all: bool,
    /// Selects these hosts.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// Selects the hosts of these racks.
    pub racks: Vec<String>,
    /// Selects the hosts that have one of these labels, each of which is `KEY=VALUE`.
    pub labels: Vec<String>,
    /// Only shows the plan.
    pub dry_run: bool,
    /// How the hosts take their turns.
    pub options: RolloutOptions,
    /// What keeps a bad patch from spreading.
    #[serde(skip_serializing_if = "Safeguards::is_default")]
    pub safeguards: Safeguards,
}

/// How the hosts of a rollout take their turns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RolloutOptions {
    /// How many hosts may be draining, ready or down at once. The default is 1.
    pub max_out: usize,
    /// How many may be ready or down at once. The default is `max_out`.
    pub max_down: Option<usize>,
    /// How many hosts must be back, and have soaked, before any other goes down. The default is 1.
    pub canary: usize,
    /// How many hosts may fail without halting the rollout. A canary's failure always halts it.
    pub max_failures: usize,
    /// How long a host may be down before it has failed. The default is 3,600.
    pub host_timeout_seconds: f64,
    /// When hosts may go out and down, such as `Mon-Fri 22:00-06:00 Europe/Berlin`. With none, they always may.
    pub windows: Vec<String>,
    /// Leaves standbys on a host through its reboot.
    pub keep_standbys: bool,
    /// Brings every VM back to where it began.
    #[serde(rename = "return")]
    pub returns: bool,
    /// Counts a host as back only once it has rebooted.
    pub expect_reboot: bool,
    /// Also patches a host without which no controller can work, alone and last.
    pub allow_controller_outage: bool,
    /// Says that the operator's command patches the hosts, so that their own scripts must not.
    pub exec: bool,
    /// How long a host is expected to be down, until one has shown that.
    pub patch_seconds: Option<f64>,
}

impl Default for RolloutOptions {
    fn default() -> Self {
        Self {
            max_out: 1,
            max_down: None,
            canary: 1,
            max_failures: 0,
            host_timeout_seconds: 3600.0,
            windows: Vec::new(),
            keep_standbys: false,
            returns: false,
            expect_reboot: false,
            allow_controller_outage: false,
            exec: false,
            patch_seconds: None,
        }
    }
}

impl RolloutOptions {
    /// How many hosts may be ready or down at once.
    pub fn down_max(&self) -> usize {
        self.max_down.unwrap_or(self.max_out).min(self.max_out)
    }
}

/// The query of a request for rollouts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RolloutQuery {
    /// Lists only the hosts that are out, soak, have failed or are blocked.
    #[serde(default)]
    pub brief: bool,
}

/// The query with which a client waits for a change of a rollout.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RolloutCursor {
    /// Waits up to a second for the rollout's `revision` to differ from this.
    pub after: Option<u64>,
}

/// A request to be the one who patches a host that is ready.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TakeHost {
    /// The caller's name, which no other worker may use.
    pub worker: String,
    /// Takes the host over from this worker, which the caller knows to have died together with its command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
}

/// Says how the patch of a host has gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FinishHost {
    /// Why the patch has failed, if it has.
    pub failure: Option<String>,
    /// If this is given, the request is refused unless that worker still has the host.
    pub worker: Option<String>,
}

/// Tells a host's `tidewater patcher` that its turn has come. It says nothing about what to run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnTurn {
    /// The rollout's id.
    pub rollout: String,
    /// When the host took this turn, if it has. That tells it from an earlier try.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub taken_at: Option<Timestamp>,
}
