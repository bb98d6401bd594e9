//! Watches the hosts that are done, until the rollout ends.
//!
//! While one of them may be unwell, no host is handed out and the rollout does not complete. Once that is certain, the host fails
//! like any other. Suppose that a patch reboots its host again after a minute, while the leader changes. The new leader holds
//! everything up until it hears that host. It then finds another boot than the turn has stored, and by default halts the rollout.
//!
//! An operator may power off a host that is cordoned and empty, but not while it soaks. It would then prove nothing.

use std::fmt::Debug;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::CheckedHost;
use tidewater_cluster::ApiResult;
use tidewater_cluster::store::rollouts::{Stage, Turn};
use tidewater_ownership::HostName;

use super::commands::tidy;
use super::{Draft, Facts, TURNS_PER_STEP_MAX};

/// What a step knows of the cluster, beside the rollout itself.
#[derive(Debug, Default)]
pub(crate) struct Knowledge<'a> {
    /// The soak of a rollout that names none.
    pub default_soak: SignedDuration,
    pub surroundings: Option<Box<dyn Surroundings + 'a>>,
    /// In the order of their hosts' names.
    pub signs: Vec<Sign>,
}

/// What a step may ask about any host.
pub(crate) trait Surroundings: Debug + Send + Sync {
    fn rack(&self, host: &HostName) -> Option<&str>;

    /// For how long this leader has heard the host without a break, up to its last report and since its turn was stored.
    fn seconds_heard(&self, host: &HostName) -> f64;
}

/// Something unusual about a host that is done.
#[derive(Clone, Debug)]
pub(crate) struct Sign {
    pub host: HostName,
    pub symptom: Symptom,
    /// Whether the host is cordoned and empty.
    pub is_emptied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Symptom {
    /// It has failed in this way.
    Fault(&'static str),
    /// It does not report, but this leader has not heard the others for long enough to call it down.
    Silence,
    /// Its agent has restarted. That is a fault only during its soak.
    Restart,
    /// It is well, and its turn should have this [`boot`](tidewater_cluster::store::rollouts::Turn::boot).
    Boot(Option<u64>),
}

impl Knowledge<'_> {
    /// For how long `host` has been seen to stay well since its turn was stored. Nobody knows when one that is ill fell so.
    pub(super) fn seconds_well(&self, host: &HostName) -> f64 {
        let sign = self.signs.binary_search_by(|it| it.host.cmp(host));
        let is_ill = sign
            .is_ok_and(|it| !matches!(self.signs[it].symptom, Symptom::Boot(_) | Symptom::Restart));
        (self.surroundings.as_ref().filter(|_| !is_ill)).map_or(0.0, |it| it.seconds_heard(host))
    }
}

impl Draft<'_> {
    fn may_be_off(&self, host: &HostName, is_emptied: bool) -> bool {
        is_emptied && !self.waves().soaking.contains_key(host)
    }

    /// Why the patch is in doubt, if a host that has had it may be unwell.
    pub fn doubt(&self) -> Option<String> {
        self.knowledge.signs.iter().find_map(|sign| {
            let (host, what) = match sign.symptom {
                Symptom::Silence => (&sign.host, "it does not report"),
                Symptom::Fault(what) => (&sign.host, what),
                Symptom::Boot(_) | Symptom::Restart => return None,
            };
            (self.turn(host).stage == Stage::Done && !self.may_be_off(host, sign.is_emptied))
                .then(|| format!("{host} has been patched, and {what}"))
        })
    }

    /// Fails the hosts that have not stayed well, and notes how long the others have.
    pub(super) fn watch(&mut self) {
        let due = self.knowledge.signs.iter().filter(|sign| {
            let may_be_off = || self.may_be_off(&sign.host, sign.is_emptied);
            match sign.symptom {
                Symptom::Fault(_) => !may_be_off(),
                Symptom::Boot(boot) => boot.is_some() || may_be_off(),
                Symptom::Restart => self.waves().soaking.contains_key(&sign.host),
                Symptom::Silence => false,
            }
        });
        for Sign { host, symptom, .. } in Vec::from_iter(due.take(TURNS_PER_STEP_MAX).cloned()) {
            match symptom {
                Symptom::Fault(what) => self.fail(&host, format!("after it was patched, {what}")),
                Symptom::Boot(boot) => self.stay_done(&host).boot = boot,
                Symptom::Restart => {
                    self.fail(&host, "its agent restarted during its soak".to_owned())
                }
                Symptom::Silence => {}
            }
        }
        let room = TURNS_PER_STEP_MAX.saturating_sub(self.turns.len());
        for host in Vec::from_iter(self.waves().unstored.iter().take(room).cloned()) {
            self.stay_done(&host);
        }
    }

    /// Rewrites the turn of a host that is done. The leader counts anew from each change, so this adds up what it has counted.
    fn stay_done(&mut self, host: &HostName) -> &mut Turn {
        let seconds = Some(self.seconds_soaked(host));
        let turn = self.enter(host, Stage::Done);
        turn.soaked_seconds = seconds;
        turn
    }

    /// Whether a host is done only once it has passed the operator's check. Nobody runs that after a cancellation, so
    /// it then takes an operator's word.
    pub(super) fn needs_checks(&self) -> bool {
        self.entry.safeguards.check && !self.entry.state.is_final()
    }

    /// Names the operator's check for which `host` waits, if it does. Only a check that began after this was shown can quote it.
    pub(crate) fn check_due(
        &self,
        host: &HostName,
        facts: impl FnOnce() -> Facts,
    ) -> Option<Timestamp> {
        let turn = self.needs_checks().then(|| self.turn(host))?;
        match turn.stage {
            // A result that arrived while its return is being stored would not count.
            Stage::Patched => turn.times.down_at.filter(|_| {
                let facts = facts();
                facts.is_back() && (turn.back_at.is_some() || !facts.may_note_return)
            }),
            Stage::Failed => turn.repaired_at.filter(|_| facts().lack.is_none()),
            _ => self.waves().soaking.get(host)?.check_due,
        }
    }

    /// Takes in the result of the operator's check. One that began before the host's latest return says nothing.
    pub fn take_check(
        &mut self,
        host: &HostName,
        request: &CheckedHost,
        facts: &Facts,
    ) -> ApiResult<()> {
        let (turn, since) = (self.member(host)?, Some(request.since));
        self.expect_unfinished()?;
        let is_awaited = since == self.check_due(host, || facts.clone());
        let counts = match turn.stage {
            Stage::Patched => since == turn.times.down_at,
            Stage::Failed => since == turn.repaired_at,
            Stage::Done => since >= turn.times.ended_at && !self.may_be_off(host, facts.is_emptied),
            _ => false,
        };
        match (&request.failure, turn.stage) {
            (Some(why), Stage::Failed) if counts => {
                self.enter(host, Stage::Failed).error = Some(tidy(why))
            }
            (Some(why), _) if counts => self.fail(host, tidy(why)),
            (None, Stage::Patched | Stage::Failed) if is_awaited => self.enter_done(host, facts),
            (None, Stage::Done) if is_awaited => self.stay_done(host).checked_since = since,
            _ => {}
        }
        Ok(())
    }
}
