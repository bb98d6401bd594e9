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
//! - No host gets a place or is handed out until every earlier wave is done and has soaked (`waves`). The canaries are the first wave.
//! - A host is handed out only while the rollout runs, a window is open, and nothing depends on the host.
//! - A host that was ever ready keeps its place until it is back, has failed, or an operator says otherwise. An
//!   orchestrator need not say that it has begun to patch it, so not even a cancellation opens it at once.
//! - A host is done only if it has all that it had before its first patch. No step lowers that baseline.
//! - While a host that is done may be unwell, no host is handed out, and the rollout does not complete (`watch`).

mod commands;
mod watch;
mod waves;

use std::cell::OnceCell;
use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::units::show_seconds;
use tidewater_api::{RolloutState, TurnTimes};
use tidewater_cluster::store::rollouts::{Baseline, RolloutEntry, Stage, Stored, Turn};
use tidewater_ownership::HostName;

pub(crate) use self::watch::{Knowledge, Sign, Surroundings, Symptom};
use self::waves::Waves;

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
    /// Whether the host is cordoned, and has neither a guest nor a copy in use.
    pub is_emptied: bool,
    /// The host's present boot, if that is known and the registry may store it.
    pub boot: Option<u64>,
    /// What the host lacks of what it had before it went down.
    pub lack: Option<&'static str>,
    /// Whether that is only what other hosts may be to blame for.
    pub lacks_only_standbys: bool,
    /// Whether the registry may store [`Turn::back_at`].
    pub may_note_return: bool,
    /// What works on it now.
    pub baseline: Baseline,
    /// What it had before an earlier patch, for which it is still held.
    pub before_failure: Option<Baseline>,
}

impl Facts {
    /// Whether a host that has been patched has shown that it has all that it had.
    fn is_back(&self) -> bool {
        self.is_current && self.lack.is_none()
    }
}

/// One step of a rollout, which is stored as a whole or not at all.
#[derive(Debug)]
pub struct Draft<'a> {
    pub stored: Stored<'a>,
    pub entry: RolloutEntry,
    /// The turns that this step changes.
    pub turns: BTreeMap<HostName, Turn>,
    now: Timestamp,
    knowledge: Knowledge<'a>,
    waves: OnceCell<Waves>,
}

impl<'a> Draft<'a> {
    pub fn new(stored: Stored<'a>, now: Timestamp) -> Self {
        Self {
            stored,
            entry: stored.entry.value.clone(),
            turns: BTreeMap::new(),
            now,
            knowledge: Knowledge::default(),
            waves: OnceCell::new(),
        }
    }

    /// A step that knows more than the rollout's entries. Only such a step may advance a host.
    pub(crate) fn knowing(self, knowledge: Knowledge<'a>) -> Self {
        Self { knowledge, ..self }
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

    /// The hosts that are in one of `stages` after this step.
    fn hosts_in(&self, stages: &'static [Stage]) -> impl Iterator<Item = &HostName> {
        let unchanged = (self.stored.hosts_in(stages)).filter(|it| !self.turns.contains_key(*it));
        let changed = (self.turns.iter()).filter(|(_, turn)| stages.contains(&turn.stage));
        unchanged.chain(changed.map(|(host, _)| host))
    }

    fn enter(&mut self, host: &HostName, stage: Stage) -> &mut Turn {
        if [stage, self.turn(host).stage]
            .iter()
            .any(|it| Stage::ENDED.contains(it))
        {
            self.waves.take();
        }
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
        if stage != Stage::Done {
            (turn.boot, turn.checked_since, turn.soaked_seconds) = (None, None, None);
        }
        (turn.repaired_at, turn.back_at) = (None, None);
        turn
    }

    /// Calls `host` done, so that its soak begins. One that had failed has no time for its patch, which would mislead the estimate.
    fn enter_done(&mut self, host: &HostName, facts: &Facts) {
        let (had_failed, now) = (self.turn(host).stage == Stage::Failed, self.now);
        let turn = self.enter(host, Stage::Done);
        turn.times.down_at.take_if(|_| had_failed);
        (turn.times.ended_at, turn.boot) = (Some(now), facts.boot);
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

    /// Why no further host may get a place now, if none may.
    pub(crate) fn lack_of_place(&self) -> Option<String> {
        self.end_of_wave().or_else(|| {
            (self.count(Stage::PLACED) >= self.entry.options.down_max())
                .then(|| "as many hosts are down as may be".to_owned())
        })
    }

    fn is_rack_full(&self, host: &HostName) -> bool {
        let rack = |host| self.knowledge.surroundings.as_ref()?.rack(host);
        let neighbours = || {
            self.hosts_in(Stage::OUT)
                .filter(|it| rack(it) == rack(host))
        };
        (self.entry.safeguards.max_out_per_rack).is_some_and(|most| neighbours().count() >= most)
    }

    /// Lets a waiting host begin to drain, if it may.
    pub fn drain(&mut self, host: &HostName) {
        if self.turn(host).stage == Stage::Waiting
            && self.count(Stage::OUT) < self.entry.options.max_out
            && !self.is_rack_full(host)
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
        let awaits_check = |host| self.turn(host).repaired_at.is_some();
        if self.entry.state == RolloutState::Running
            && self.stored.hosts_left() == 0
            && self.doubt().is_none()
            && !self.hosts_in(&[Stage::Failed]).any(awaits_check)
        {
            (self.entry.state, self.entry.ended_at) = (RolloutState::Completed, Some(self.now));
        }
    }

    /// Takes each host that is out to its next stage, if its `facts` allow that.
    pub fn advance(&mut self, facts: impl Fn(&HostName) -> Facts) {
        self.watch();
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

    fn advance_host(&mut self, host: &HostName, turn: &Turn, facts: Facts) {
        let is_open = || self.closure().is_none();
        let is_due = || is_open() && self.earlier_wave(host).is_none();
        let since = |moment: Option<Timestamp>| moment.map(|at| self.now.duration_since(at));
        let timeout = self.entry.options.host_timeout_seconds;
        let is_late = facts.has_listened
            && since(turn.times.down_at.max(turn.ready_at))
                .is_some_and(|it| it.as_secs_f64() > timeout);
        let boot = turn.before.as_ref().map_or(0, |it| it.boot);
        let next = match turn.stage {
            _ if facts.is_removed => Stage::Skipped,
            // A check that nobody runs is no fault of the host, so that does not time out.
            Stage::Patched if self.needs_checks() && facts.is_back() => {
                if turn.back_at.is_none() && facts.may_note_return {
                    self.enter(host, Stage::Patched).back_at = Some(self.now);
                }
                return;
            }
            Stage::Patched if self.entry.safeguards.check && facts.is_back() => {
                let why = "the rollout was cancelled before it had passed its check";
                return self.fail(host, why.to_owned());
            }
            Stage::Patched if facts.is_back() => return self.enter_done(host, &facts),
            Stage::Patched
                if turn.back_at.is_some()
                    && (facts.lack.is_none() || facts.lacks_only_standbys) =>
            {
                return;
            }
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
            Stage::Ready if !is_due() || (facts.has_listened && !facts.is_safe) => Stage::Clearing,
            // Sync standbys protect less for as long as their host is ready.
            Stage::Ready
                if self.entry.options.keep_standbys && since(turn.ready_at) > Some(UNTAKEN_MAX) =>
            {
                return self.halt(format!(
                    "nobody has patched {host}, which was ready for {UNTAKEN_MAX:#}"
                ));
            }
            Stage::Clearing
                if facts.is_safe && facts.is_current && is_due() && self.doubt().is_none() =>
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
        let is_canary = self.is_canary(host);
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
