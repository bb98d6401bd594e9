//! What operators and workers can ask of a rollout. Asking for what already holds changes nothing, and succeeds.

use tidewater_api::{FailedMigration, FinishHost, RolloutState, SetRollout, TakeHost};
use tidewater_cluster::store::rollouts::{Stage, Turn};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_ownership::HostName;

use super::{Draft, Facts};

/// Bounds the texts that callers can have stored for each host.
const TEXT_CHARACTERS_MAX: usize = 500;

impl Draft<'_> {
    /// Pauses, resumes or cancels the rollout. Resuming it after a halt forgives the failures until then.
    pub fn set_state(&mut self, state: RolloutState) -> ApiResult<()> {
        let before = self.entry.state;
        if before == state || (before, state) == (RolloutState::Halted, RolloutState::Paused) {
            return Ok(());
        }
        self.expect_unfinished()?;
        if before == RolloutState::Halted {
            self.entry.failures = 0;
        }
        (self.entry.state, self.entry.reason) = (state, None);
        self.entry.ended_at = state.is_final().then_some(self.now);
        Ok(())
    }

    /// Changes the limits. They bind whenever a host goes out or gets a place, so none that has is called back.
    pub(crate) fn set_limits(&mut self, request: &SetRollout) -> ApiResult<()> {
        self.expect_unfinished()?;
        let (options, safeguards) = (&mut self.entry.options, &mut self.entry.safeguards);
        options.max_out = request.max_out.unwrap_or(options.max_out);
        options.max_down = request.max_down.or(options.max_down);
        safeguards.max_out_per_rack = request.max_out_per_rack.or(safeguards.max_out_per_rack);
        safeguards.soak_seconds = request.soak_seconds.or(safeguards.soak_seconds);
        self.waves.take();
        Ok(())
    }

    /// Hands `host` out to a worker. `hindrance` says why it is not safe, if it is not.
    pub fn take(
        &mut self,
        host: &HostName,
        request: &TakeHost,
        facts: Facts,
        hindrance: impl FnOnce() -> String,
    ) -> ApiResult<()> {
        if request.worker.is_empty() || tidy(&request.worker) != request.worker {
            return Err(ApiError::invalid("a worker's name must be one short line"));
        }
        let turn = self.member(host)?;
        let is_repeat = turn.worker.as_ref() == Some(&request.worker);
        let is_free = is_repeat || turn.worker.is_none() || turn.worker == request.from;
        let refusal = match (turn.stage, &turn.worker) {
            (Stage::Down, Some(other)) if !is_free => Some(format!("{other} has taken it")),
            (Stage::Patched, _) => Some("it has been patched".to_owned()),
            (Stage::Ready | Stage::Down, _) if !facts.is_safe => Some(hindrance()),
            (Stage::Ready, _) => {
                (self.closure().or_else(|| self.doubt())).or_else(|| self.earlier_wave(host))
            }
            (Stage::Down, _) => self.closure().or_else(|| self.doubt()),
            (stage, _) => Some(self.closure().unwrap_or(format!("it is {}", stage.shown()))),
        };
        if let Some(why) = refusal {
            return Err(ApiError::conflict(format!(
                "{host} must not be patched now: {why}"
            )));
        }
        if !is_repeat {
            let now = self.now;
            let turn = self.enter_unpatched(host, Stage::Down, &facts);
            turn.worker = Some(request.worker.clone());
            turn.times.down_at = Some(now);
        }
        Ok(())
    }

    /// The hosts that this draft hands to a new worker.
    pub fn hosts_going_down(&self) -> Vec<HostName> {
        let taken = self.turns.iter().filter(|(host, turn)| {
            turn.stage == Stage::Down && turn.worker != self.stored.turn(host).worker
        });
        taken.map(|(host, _)| host.clone()).collect()
    }

    /// Takes in how the patch of `host` has gone.
    pub fn finish(
        &mut self,
        host: &HostName,
        request: &FinishHost,
        facts: &Facts,
    ) -> ApiResult<()> {
        let (turn, id) = (self.member(host)?, &self.entry.id);
        let shown = turn.stage.shown();
        // A command that has outlasted its timeout must not undo the failure, nor speak for a later try.
        if request.worker.is_some() && request.worker != turn.worker {
            return Err(ApiError::conflict(format!(
                "{host} is {shown}, and this worker no longer has it"
            )));
        }
        match (turn.stage, &request.failure) {
            (Stage::Failed, Some(_)) | (Stage::Patched | Stage::Done, None) => {}
            (Stage::Failed, None) => match facts.lack {
                Some(lack) => {
                    return Err(ApiError::conflict(format!(
                        "{host} has failed, and is not back: {lack}. If that is as you want it, run \
                         `tidewater rollout skip {id} --host {host}` and `tidewater host uncordon {host}`"
                    )));
                }
                None if !self.needs_checks() => self.enter_done(host, facts),
                None => {
                    let (error, at) = (turn.error.clone(), turn.repaired_at.unwrap_or(self.now));
                    let turn = self.enter(host, Stage::Failed);
                    (turn.error, turn.repaired_at) = (error, Some(at));
                }
            },
            (stage, Some(why)) if stage == Stage::Done || turn.may_be_patching() => {
                self.fail(host, tidy(why))
            }
            (_, None) if turn.may_be_patching() => _ = self.enter(host, Stage::Patched),
            _ => {
                return Err(ApiError::conflict(format!(
                    "{host} is {shown}, and has not been handed out. To leave it out, run \
                     `tidewater rollout skip {id} --host {host}`"
                )));
            }
        }
        Ok(())
    }

    /// Counts a migration that has failed as a host's failure would count. If the rollout goes on, it tries that VM again.
    pub fn fail_migration(
        &mut self,
        FailedMigration { vm, failure }: &FailedMigration,
    ) -> ApiResult<()> {
        self.expect_unfinished()?;
        self.entry.failures += 1;
        if self.entry.failures > self.entry.options.max_failures {
            self.halt(tidy(&format!("{vm} could not be migrated: {failure}")));
        }
        Ok(())
    }

    pub fn skip(&mut self, host: &HostName) -> ApiResult<()> {
        match self.member(host)?.stage {
            Stage::Skipped => return Ok(()),
            Stage::Done => {
                return Err(ApiError::conflict(format!(
                    "{host} has already been patched"
                )));
            }
            Stage::Waiting => self.expect_unfinished()?,
            _ => {}
        }
        self.enter(host, Stage::Skipped);
        Ok(())
    }

    /// Has `host` handed out once more. For one that is down, the operator vouches that its command has ended.
    pub fn retry(&mut self, host: &HostName) -> ApiResult<()> {
        self.expect_unfinished()?;
        match self.member(host)?.stage {
            Stage::Done => {
                return Err(ApiError::conflict(format!(
                    "{host} has already been patched"
                )));
            }
            Stage::Failed | Stage::Skipped => _ = self.enter(host, Stage::Waiting),
            _ if self.turn(host).has_gone_down() => {
                let turn = self.enter(host, Stage::Clearing);
                (turn.worker, turn.times.down_at) = (None, None);
                // An earlier try's reboot does not count for the next.
                turn.before.iter_mut().for_each(|it| it.boot = 0);
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn member(&self, host: &HostName) -> ApiResult<&Turn> {
        let id = &self.entry.id;
        match self.stored.parts.roster.contains(host) {
            true => Ok(self.turn(host)),
            false => Err(ApiError::not_found(format!(
                "{host} is not part of rollout {id}. `tidewater rollout show {id}` lists its hosts"
            ))),
        }
    }

    pub(super) fn expect_unfinished(&self) -> ApiResult<()> {
        let (id, state) = (&self.entry.id, self.entry.state);
        match state.is_final() {
            true => Err(ApiError::conflict(format!(
                "rollout {id} has ended as {state}. Start a new one"
            ))),
            false => Ok(()),
        }
    }
}

/// `text` as one line of bounded length.
pub(super) fn tidy(text: &str) -> String {
    let characters = text.chars().take(TEXT_CHARACTERS_MAX);
    characters
        .map(|it| if it.is_control() { ' ' } else { it })
        .collect()
}
