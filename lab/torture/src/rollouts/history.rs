//! What was seen of a rollout, and what its orchestrator did.

use serde::{Deserialize, Serialize};

use crate::history::{Seen, Span, Time};

/// Everything that is known of one rollout.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct RolloutHistory {
    /// The latest time at which it is known not to have existed.
    #[serde(default)]
    pub absent_at: Time,
    /// Each sighting of it, until it was over.
    pub sightings: Vec<Seen<Rollout>>,
    /// Each `rollout take` that exited 0.
    pub patches: Vec<Patch>,
    /// The hosts for which a `rollout retry` had an unknown outcome. It may have landed after a later take.
    pub late_retries: Vec<String>,
}

/// One host that was handed out.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Patch {
    /// The host.
    pub host: String,
    /// From when `rollout take` had exited until `rollout done` was first started. The host was certainly down.
    pub span: Span,
}

/// A rollout, as commands show it.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Rollout {
    pub id: String,
    pub state: String,
    pub reason: Option<String>,
    pub options: Limits,
    #[serde(default)]
    pub safeguards: Safeguards,
    pub hosts: Vec<Turn>,
}

/// The flags with which a rollout was started.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Limits {
    pub max_out: usize,
    pub max_down: usize,
    pub canary: usize,
    pub keep_standbys: bool,
}

/// How a rollout guards against a bad patch.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Safeguards {
    /// How long the canaries must stay well.
    pub soak_seconds: f64,
}

/// One host of a rollout.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[expect(missing_docs, reason = "the fields are those of the API")]
pub struct Turn {
    pub name: String,
    pub state: String,
    pub blocked_by: Option<String>,
    pub error: Option<String>,
}

impl Rollout {
    pub(crate) fn has_ended(&self) -> bool {
        matches!(&*self.state, "completed" | "cancelled")
    }

    /// Whether it has ended, and has no host out any more.
    pub(crate) fn is_over(&self) -> bool {
        self.has_ended() && self.hosts_in(&["draining", "ready", "down"]).count() == 0
    }

    /// The hosts that are in one of `states`.
    pub(crate) fn hosts_in<'a>(&'a self, states: &'a [&str]) -> impl Iterator<Item = &'a str> {
        let fitting = (self.hosts.iter()).filter(|it| states.contains(&it.state.as_str()));
        fitting.map(|it| it.name.as_str())
    }

    pub(crate) fn shows(&self, host: &str, states: &[&str]) -> bool {
        self.hosts_in(states).any(|it| it == host)
    }
}
