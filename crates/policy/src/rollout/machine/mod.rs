//! The state machine of a rollout. It reads no clock and no report, and writes nothing.
//!
//! ```text
//! Waiting  ⇄ Draining ⇄ Clearing ⇄ Ready ─▶ Down ─▶ Patched ─▶ Done
//!                                            ╰────────┴─────────┴──▶ Failed
//! ```
//!
//! These things stay true:
//!
//! - At most `max_out` hosts are out, and at most `max_down` of them have a *place*, from `Clearing` on.
//! - No host but the canaries has a place until the canaries are done.
//! - A host is handed out only while the rollout runs, a window is open, and nothing depends on the host.
//! - A host that was ever ready keeps its place until it is back, has failed, or an operator says otherwise. An
//!   orchestrator need not say that it has begun to patch it, so not even a cancellation opens it at once.
//! - A host is done only if it has all that it had before its first patch. No step lowers that baseline.
//! - While a host that is done is silent, no host is handed out, and the rollout does not complete. Suppose that a patch
//!   kills its host a minute after the reboot. That host then fails like any other, which by default halts the rollout.

mod commands;

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::units::show_seconds;
use tidewater_api::{RolloutState, TurnTimes};
use tidewater_cluster::store::rollouts::{Baseline, RolloutEntry, Stage, Stored, Turn};
use tidewater_ownership::HostName;

/// How many turns one step may change. Each takes up to four of a transaction's 127 operations.
pub const TURNS_PER_STEP_MAX: usize = 30;
/// How long a host may be ready with nobody taking it, before that needs an operator. It is a judgement.
pub(super) const UNTAKEN_MAX: SignedDuration = SignedDuration::from_mins(30);

/// What the reports say about one host.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// Whether an operator has removed the host.
    pub is_removed: bool,
    /// Whether this leader has listened for long enough that a missing report means something.
    pub has_listened: bool,
    /// Whether nothing keeps the host on, apart from the standbys that may stay.
    pub is_empty: bool,
    /// Whether nothing at all does.
    pub is_safe: bool,
    /// Whether all of this rests on evidence from after the turn last changed.
    pub is_current: bool,
    /// Whether the host is silent, and had no disk or guest when it was last heard.
    pub is_off: bool,
    /// What the host lacks of what it had before it went down.
    pub lack: Option<&'static str>,
    /// What works on it now.
    pub baseline: Baseline,
    /// What it had before an earlier patch, for which it is still held.
    pub before_failure: Option<Baseline>,
}

/// A host that is done, and does not report although nobody has powered it off.
#[derive(Clone, Debug)]
pub(crate) struct Silence {
    pub host: HostName,
    /// Whether this leader has heard other hosts for long enough to call this one down.
    pub is_certain: bool,
}

/// One step of a rollout, which is stored as a whole or not at all.
#[derive(Debug)]
pub struct Draft<'a> {
    pub stored: Stored<'a>,
    pub entry: RolloutEntry,
    /// The turns that this step changes.
    pub turns: BTreeMap<HostName, Turn>,
    now: Timestamp,
    silences: Vec<Silence>,
}

impl<'a> Draft<'a> {
    pub fn new(stored: Stored<'a>, now: Timestamp) -> Self {
        Self {
            stored,
            entry: stored.entry.value.clone(),
            turns: BTreeMap::new(),
            now,
            silences: Vec::new(),
        }
    }

    /// A step that knows which of the patched hosts are silent.
    pub(crate) fn knowing(self, silences: Vec<Silence>) -> Self {
        Self { silences, ..self }
    }

    /// Why the patch is in doubt, if a host that has had it is silent.
    pub fn doubt(&self) -> Option<String> {
        let mut hosts = self.silences.iter().map(|it| &it.host);
        let host = hosts.find(|host| self.turn(host).stage == Stage::Done)?;
        Some(format!("{host} has been patched, and does not report"))
    }

    pub fn is_unchanged(&self) -> bool {
        self.turns.is_empty() && self.entry == self.stored.entry.value
    }

    pub fn turn(&self, host: &HostName) -> &Turn {
        self.turns
            .get(host)
            .unwrap_or_else(|| self.stored.turn(host))
    }

    fn count(&self, stages: &[Stage]) -> usize {
        let changes = self.turns.iter();
        let gained = changes
            .clone()
            .filter(|(_, turn)| stages.contains(&turn.stage));
        let lost = changes.filter(|(host, _)| stages.contains(&self.stored.turn(host).stage));
        self.stored.count(stages) + gained.count() - lost.count()
    }

    fn enter(&mut self, host: &HostName, stage: Stage) -> &mut Turn {
        let turn =
            (self.turns.entry(host.clone())).or_insert_with(|| self.stored.turn(host).clone());
        turn.stage = stage;
        match stage {
            Stage::Waiting => turn.times = TurnTimes::default(),
            Stage::Draining => _ = turn.times.out_at.get_or_insert(self.now),
            Stage::Clearing => {}
            Stage::Ready => turn.ready_at = Some(self.now),
            Stage::Down | Stage::Patched => _ = turn.times.down_at.get_or_insert(self.now),
            Stage::Done | Stage::Failed | Stage::Skipped => {
                _ = turn.times.ended_at.get_or_insert(self.now)
            }
        }
        if !stage.has_place() {
            (turn.ready_at, turn.worker, turn.error) = (None, None, None);
        }
        turn
    }

    /// Like [`Self::enter`], for a host that has yet to be patched. Its baseline takes in what the host has now.
    fn enter_unpatched(&mut self, host: &HostName, stage: Stage, facts: &Facts) -> &mut Turn {
        let turn = self.enter(host, stage);
        let first = turn.before.as_ref().or(facts.before_failure.as_ref());
        turn.before = Some(first.unwrap_or(&facts.baseline).renewed(&facts.baseline));
        turn
    }

    /// Why no host may go out or be handed out now, if none may.
    pub(crate) fn closure(&self) -> Option<String> {
        match (
            self.entry.state,
            self.stored.after_open_for(self.now, SignedDuration::ZERO),
        ) {
            (RolloutState::Running, Ok(Some(open))) if open <= self.now => None,
            (RolloutState::Running, Ok(Some(open))) => {
                Some(format!("the next window opens at {open:.0}"))
            }
            (RolloutState::Running, Ok(None)) => Some("no window will open".to_owned()),
            (RolloutState::Running, Err(_)) => Some(
                "the leading controller does not know a window's time zone. Install tzdata there"
                    .to_owned(),
            ),
            (state, _) => Some(format!("the rollout is {state}")),
        }
    }

    fn awaits_canaries(&self) -> bool {
        self.count(&[Stage::Done]) < self.entry.options.canary
    }

    /// Why no further host may get a place now, if none may.
    pub(crate) fn lack_of_place(&self) -> Option<String> {
        let (options, placed) = (&self.entry.options, self.count(Stage::PLACED));
        if self.awaits_canaries() && placed + self.count(&[Stage::Done]) >= options.canary {
            Some("the canaries are not back yet".to_owned())
        } else {
            (placed >= options.down_max()).then(|| "as many hosts are down as may be".to_owned())
        }
    }

    /// Lets a waiting host begin to drain, if it may.
    pub fn drain(&mut self, host: &HostName) {
        if self.turn(host).stage == Stage::Waiting
            && self.count(Stage::OUT) < self.entry.options.max_out
            && self.closure().is_none()
        {
            self.enter(host, Stage::Draining);
        }
    }

    /// Lets a draining host wait again, and so take disks.
    pub fn retreat(&mut self, host: &HostName) {
        if self.turn(host).stage == Stage::Draining && self.closure().is_none() {
            self.enter(host, Stage::Waiting);
        }
    }

    /// Whether the rollout was cancelled while an orchestrator may have been patching the host of `turn`. Workers
    /// always take a host first. An orchestrator gets as long as a patch may take.
    pub(crate) fn awaits_report(&self, turn: &Turn) -> bool {
        let options = &self.entry.options;
        let is_recent =
            |at| self.now.duration_since(at).as_secs_f64() <= options.host_timeout_seconds;
        turn.may_be_patching()
            && (!options.exec || turn.worker.is_some())
            && self.entry.ended_at.is_some_and(is_recent)
    }

    /// Ends the rollout if every host has had its turn. The caller must know that no move is still to come.
    pub fn complete(&mut self) {
        if self.entry.state == RolloutState::Running
            && self.stored.hosts_left() == 0
            && self.doubt().is_none()
        {
            (self.entry.state, self.entry.ended_at) = (RolloutState::Completed, Some(self.now));
        }
    }

    /// Takes each host that is out to its next stage, if its `facts` allow that.
    pub fn advance(&mut self, facts: impl Fn(&HostName) -> Facts) {
        self.fail_silent_hosts();
        let stored = self.stored;
        let mut hosts = Vec::from_iter(stored.hosts_in(Stage::OUT));
        // A failure must halt the rollout before any host moves up. Places go to those that have been out longest.
        hosts.sort_by_cached_key(|host| {
            let turn = stored.turn(host);
            (std::cmp::Reverse(turn.stage), turn.times.out_at)
        });
        for host in hosts {
            if self.turns.len() < TURNS_PER_STEP_MAX {
                self.advance_host(host, stored.turn(host), facts(host));
            }
        }
    }

    /// A halted rollout fails no more of them until it is resumed. A leader that is cut off from most of the fleet would
    /// otherwise cordon every host that has been patched.
    fn fail_silent_hosts(&mut self) {
        if matches!(
            self.entry.state,
            RolloutState::Running | RolloutState::Paused
        ) {
            let dead = self.silences.iter().filter(|it| it.is_certain);
            for host in Vec::from_iter(dead.take(TURNS_PER_STEP_MAX).map(|it| it.host.clone())) {
                self.fail(
                    &host,
                    "it stopped reporting after it was patched".to_owned(),
                );
            }
        }
    }

    fn advance_host(&mut self, host: &HostName, turn: &Turn, facts: Facts) {
        let is_open = || self.closure().is_none();
        let since = |moment: Option<Timestamp>| moment.map(|at| self.now.duration_since(at));
        let timeout = self.entry.options.host_timeout_seconds;
        let is_late = facts.has_listened
            && since(turn.times.down_at.max(turn.ready_at))
                .is_some_and(|it| it.as_secs_f64() > timeout);
        let boot = turn.before.as_ref().map_or(0, |it| it.boot);
        let next = match turn.stage {
            _ if facts.is_removed => Stage::Skipped,
            Stage::Patched if facts.is_current && facts.lack.is_none() => Stage::Done,
            // Only its silence had suggested a patch, and it has not rebooted.
            Stage::Down
                if turn.worker.is_none() && facts.is_safe && boot == facts.baseline.boot =>
            {
                self.enter(host, Stage::Clearing).times.down_at = None;
                return;
            }
            Stage::Down | Stage::Patched if is_late => {
                let lack = facts.lack.unwrap_or(match turn.stage {
                    Stage::Down => "nobody has said that it was patched",
                    _ => "it has not reported since it was patched",
                });
                return self.fail(
                    host,
                    format!("it was not back within {}: {lack}", show_seconds(timeout)),
                );
            }
            Stage::Clearing | Stage::Ready
                if self.stored.explains_silence(turn, self.now) && facts.is_off =>
            {
                Stage::Down
            }
            Stage::Draining | Stage::Clearing | Stage::Ready if self.entry.state.is_final() => {
                if self.awaits_report(turn) && turn.stage == Stage::Clearing {
                    return;
                } else if self.awaits_report(turn) {
                    Stage::Clearing
                } else {
                    Stage::Waiting
                }
            }
            Stage::Ready if !is_open() || (facts.has_listened && !facts.is_safe) => Stage::Clearing,
            // Sync standbys protect less for as long as their host is ready.
            Stage::Ready
                if self.entry.options.keep_standbys && since(turn.ready_at) > Some(UNTAKEN_MAX) =>
            {
                return self.halt(format!(
                    "nobody has patched {host}, which was ready for {UNTAKEN_MAX:#}"
                ));
            }
            Stage::Clearing
                if facts.is_safe && facts.is_current && is_open() && self.doubt().is_none() =>
            {
                return self.offer(host, turn, &facts);
            }
            Stage::Clearing if !turn.may_be_patching() && facts.has_listened && !facts.is_empty => {
                Stage::Draining
            }
            Stage::Draining if facts.is_empty && self.lack_of_place().is_none() && is_open() => {
                self.enter_unpatched(host, Stage::Clearing, &facts);
                return;
            }
            _ => return,
        };
        self.enter(host, next);
    }

    /// Lets a host that has been cleared go down.
    fn offer(&mut self, host: &HostName, turn: &Turn, facts: &Facts) {
        if turn.worker.is_some() {
            // The turn was in doubt. Its worker may still be at work, and gets the whole timeout again.
            self.enter(host, Stage::Down).ready_at = Some(self.now);
        } else if turn.may_be_patching() && turn.before.as_ref().is_some_and(|it| it.boot != 0) {
            self.enter(host, Stage::Ready);
        } else {
            self.enter_unpatched(host, Stage::Ready, facts);
        }
    }

    fn fail(&mut self, host: &HostName, why: String) {
        let is_canary = self.awaits_canaries();
        self.entry.failures += 1;
        if is_canary || self.entry.failures > self.entry.options.max_failures {
            let role = if is_canary { "the canary " } else { "" };
            self.halt(format!("{role}{host} has failed: {why}"));
        }
        self.enter(host, Stage::Failed).error = Some(why);
    }

    fn halt(&mut self, reason: String) {
        if matches!(
            self.entry.state,
            RolloutState::Running | RolloutState::Paused
        ) {
            (self.entry.state, self.entry.reason) = (RolloutState::Halted, Some(reason));
        }
    }
}

#[cfg(test)]
mod tests;
