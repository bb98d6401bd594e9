//! The catalog's copy of the rollouts' entries, indexed so that no step needs a scan of all hosts.

mod baseline;
mod entries;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::{Arc, LazyLock};

use imbl::{OrdMap, OrdSet};
use jiff::{SignedDuration, Timestamp};
use tidewater_api::window::{self, BadWindow, Window};
use tidewater_ownership::HostName;
use tidewater_registry::Revision;

pub use self::baseline::Baseline;
pub use self::entries::{
    JourneyEntry, RolloutEntry, Roster, Sequence, Stage, Turn, journey_id, turn_id,
};
use super::catalog::{KeyChange, decode};
use super::entries::{Entry, Versioned};
use super::intents::Group;
use crate::failure::{ApiError, ApiResult};

/// All rollouts.
#[derive(Clone, Debug, Default)]
pub struct Rollouts {
    entries: BTreeMap<String, Versioned<RolloutEntry>>,
    parts: BTreeMap<String, Parts>,
    /// The id of the rollout that has each host out.
    out: OrdMap<HostName, String>,
    pub sequence: Option<Versioned<Sequence>>,
}

/// All of one rollout but its own entry.
#[derive(Clone, Debug, Default)]
pub struct Parts {
    pub roster: Arc<BTreeSet<HostName>>,
    pub turns: OrdMap<HostName, Versioned<Turn>>,
    by_stage: OrdMap<Stage, OrdSet<HostName>>,
    pub journeys: OrdMap<Group, JourneyEntry>,
}

/// One rollout, as the catalog has it.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    pub entry: &'a Versioned<RolloutEntry>,
    pub parts: &'a Parts,
}

/// A change that operators or a host must learn of.
#[derive(Debug)]
pub enum RolloutChange {
    /// The rollout with this id has another state.
    State(String),
    Turn {
        rollout: String,
        host: HostName,
        before: Stage,
    },
}

impl Rollouts {
    /// Applies a key's new value, if `prefix` is one of the rollouts'.
    pub fn apply(
        &mut self,
        prefix: &str,
        change: KeyChange,
    ) -> Result<Option<RolloutChange>, Box<dyn Error>> {
        let (id, rest) = change.id.split_once('/').unwrap_or((change.id, ""));
        let mut news = None;
        match prefix {
            Sequence::PREFIX => self.sequence = decode(change)?,
            RolloutEntry::PREFIX => news = self.set_entry(id, decode(change)?),
            Roster::PREFIX => {
                let roster = decode::<Roster>(change)?.map(|roster| roster.value.0);
                self.parts_of(id).roster = Arc::new(roster.unwrap_or_default());
            }
            Turn::PREFIX => news = self.set_turn(id, rest.parse()?, decode(change)?),
            JourneyEntry::PREFIX => {
                let (group, journeys) =
                    (serde_json::from_str(rest)?, &mut self.parts_of(id).journeys);
                match decode(change)? {
                    Some(journey) => journeys.insert(group, journey.value),
                    None => journeys.remove(&group),
                };
            }
            _ => return Ok(None),
        }
        self.parts.retain(|_, it| {
            !(it.roster.is_empty() && it.turns.is_empty() && it.journeys.is_empty())
        });
        Ok(news)
    }

    fn parts_of(&mut self, id: &str) -> &mut Parts {
        self.parts.entry(id.to_owned()).or_default()
    }

    fn set_entry(
        &mut self,
        id: &str,
        after: Option<Versioned<RolloutEntry>>,
    ) -> Option<RolloutChange> {
        let before = self.entries.remove(id).map(|entry| entry.state);
        let after = self.entries.entry(id.to_owned()).or_insert(after?);
        (before != Some(after.state)).then(|| RolloutChange::State(id.to_owned()))
    }

    fn set_turn(
        &mut self,
        id: &str,
        host: HostName,
        after: Option<Versioned<Turn>>,
    ) -> Option<RolloutChange> {
        let stage = after.as_ref().map(|turn| turn.stage);
        let before = self.parts_of(id).set_turn(&host, after);
        if stage.is_some_and(Stage::is_out) {
            self.out.insert(host.clone(), id.to_owned());
        } else if self.out.get(&host).is_some_and(|holder| holder == id) {
            self.out.remove(&host);
        }
        let rollout = id.to_owned();
        stage.map(|_| RolloutChange::Turn {
            rollout,
            host,
            before,
        })
    }

    /// The rollout with this id, or an error for the operator.
    pub fn get(&self, id: &str) -> ApiResult<Stored<'_>> {
        let found = self.entries.get(id).zip(self.parts.get(id));
        found
            .map(|(entry, parts)| Stored { entry, parts })
            .ok_or_else(|| {
                ApiError::not_found(format!(
                    "there is no rollout {id}. `tidewater rollout list` shows them all"
                ))
            })
    }

    pub fn all(&self) -> impl Iterator<Item = Stored<'_>> {
        self.entries.keys().filter_map(|id| self.get(id).ok())
    }

    /// The rollouts that have not ended, or that were cancelled and still have a host out.
    pub fn active(&self) -> impl Iterator<Item = Stored<'_>> {
        self.all()
            .filter(|it| !it.entry.state.is_final() || it.count(Stage::OUT) > 0)
    }

    /// The [`Sequence::last_stop`].
    pub fn last_stop(&self) -> u64 {
        self.sequence.as_ref().map_or(0, |it| it.last_stop)
    }

    pub fn has_hosts_out(&self) -> bool {
        !self.out.is_empty()
    }

    /// The rollout that has `host` out.
    pub fn holding(&self, host: &HostName) -> Option<Stored<'_>> {
        self.get(self.out.get(host)?).ok()
    }

    /// The turn of `host`, if it is out.
    pub fn turn_of(&self, host: &HostName) -> Option<&Versioned<Turn>> {
        self.holding(host)?.parts.turns.get(host)
    }

    /// Whether `host`, if it is silent, is probably down for its patch.
    pub fn explain_silence(&self, host: &HostName) -> bool {
        (self.holding(host)).is_some_and(|it| it.explains_silence(it.turn(host), Timestamp::now()))
    }

    /// Whether a rollout has handed `host` out, and it is not back.
    pub fn is_patching(&self, host: &HostName) -> bool {
        self.turn_of(host)
            .is_some_and(|turn| turn.may_be_patching())
    }

    /// Like [`Self::is_patching`], but without the hosts that may wait for hours with no patch in progress. Those are the
    /// ones that are back and wait for a check, those whose offers were withdrawn before anybody took them, and those whose
    /// turns a restore has brought back.
    pub fn expects_reboot(&self, host: &HostName) -> bool {
        self.turn_of(host).is_some_and(|turn| {
            let is_away = turn.has_gone_down() && turn.back_at.is_none();
            turn.stage == Stage::Ready || (is_away && turn.stage != Stage::Clearing)
        })
    }

    /// The revision that a report of `host` must have seen, if its turn waits for such a report.
    pub fn awaited_report(&self, host: &HostName) -> Option<Revision> {
        let turn = self.turn_of(host)?;
        matches!(turn.stage, Stage::Clearing | Stage::Patched).then_some(turn.version)
    }
}

impl Parts {
    pub fn new(roster: BTreeSet<HostName>) -> Self {
        Self {
            roster: Arc::new(roster),
            ..Self::default()
        }
    }

    /// Replaces or deletes a host's turn, and returns the stage that it had.
    pub fn set_turn(&mut self, host: &HostName, after: Option<Versioned<Turn>>) -> Stage {
        let before = self
            .turns
            .remove(host)
            .map(|turn| turn.stage)
            .unwrap_or_default();
        self.by_stage.entry(before).or_default().remove(host);
        if let Some(after) = after {
            self.by_stage
                .entry(after.stage)
                .or_default()
                .insert(host.clone());
            self.turns.insert(host.clone(), after);
        }
        before
    }
}

impl<'a> Stored<'a> {
    /// Whether a patch would explain the silence of the host of `turn`. Workers always take a host first. An
    /// orchestrator need not, and gets as long as a patch may take even if the host has ceased to be ready.
    pub fn explains_silence(self, turn: &Turn, now: Timestamp) -> bool {
        let options = &self.entry.options;
        let is_recent = |at| now.duration_since(at).as_secs_f64() <= options.host_timeout_seconds;
        match turn.stage {
            Stage::Ready => !options.exec,
            Stage::Clearing => !options.exec && turn.ready_at.is_some_and(is_recent),
            _ => turn.may_be_patching(),
        }
    }

    /// Whether `host` is done, and has yet to show that its patch is good. This goes by what is stored, which trails a
    /// soak by one step. Once a host of the last wave is done, which does not soak, all the others have soaked.
    pub fn is_soaking(self, host: &HostName, default_soak: SignedDuration) -> bool {
        let (entry, turn, soak) = (self.entry, self.turn(host), self.entry.soak(default_soak));
        if turn.stage != Stage::Done || entry.state.is_final() || !soak.is_positive() {
            return false;
        }
        let hosts = self.parts.roster.len();
        let reach = hosts.saturating_sub(self.count(&[Stage::Failed, Stage::Skipped]));
        let done = self.count(&[Stage::Done]);
        let end = turn.times.ended_at.and_then(|at| at.checked_add(soak).ok());
        entry
            .wave_ends(hosts)
            .any(|end| (done..reach).contains(&end))
            && (turn.soaked_seconds.unwrap_or(0.0) < soak.as_secs_f64()
                || (entry.safeguards.check && turn.checked_since < end))
    }

    pub fn id(self) -> &'a str {
        &self.entry.id
    }

    pub fn turn(self, host: &HostName) -> &'a Turn {
        static WAITING: LazyLock<Turn> = LazyLock::new(Turn::default);
        self.parts
            .turns
            .get(host)
            .map_or(&*WAITING, |turn| &turn.value)
    }

    /// The hosts that have reached one of `stages`.
    pub fn hosts_in(self, stages: &'a [Stage]) -> impl Iterator<Item = &'a HostName> {
        stages
            .iter()
            .filter_map(|stage| self.parts.by_stage.get(stage))
            .flatten()
    }

    pub fn count(self, stages: &[Stage]) -> usize {
        let sets = stages
            .iter()
            .filter_map(|stage| self.parts.by_stage.get(stage));
        sets.map(OrdSet::len).sum()
    }

    /// How many hosts have yet to end their turns.
    pub fn hosts_left(self) -> usize {
        self.parts
            .roster
            .len()
            .saturating_sub(self.count(Stage::ENDED))
    }

    /// How long each host that is done was down.
    pub fn seconds_down(self) -> impl Iterator<Item = (&'a HostName, f64)> {
        self.hosts_in(&[Stage::Done]).filter_map(move |host| {
            let times = self.turn(host).times;
            let down = times.ended_at?.duration_since(times.down_at?);
            Some((host, down.as_secs_f64().max(0.0)))
        })
    }

    /// When the rollout's windows will have been open for `work` from `now` on, and one is open.
    pub fn after_open_for(
        self,
        now: Timestamp,
        work: SignedDuration,
    ) -> Result<Option<Timestamp>, BadWindow> {
        Ok(window::after_open_for(&self.windows()?, now, work))
    }

    pub fn windows(self) -> Result<Vec<Window>, BadWindow> {
        self.entry
            .options
            .windows
            .iter()
            .map(|it| it.parse())
            .collect()
    }
}
