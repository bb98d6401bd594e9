//! Watches the hosts that are done, until the rollout ends.
//!
//! While one of them may be unwell, no host is handed out and the rollout does not complete. Once that is certain, the host fails
//! like any other. Suppose that a patch reboots its host again after a minute, while the leader changes. The new leader holds
//! everything up until it hears that host. It then finds another boot than the turn has stored, and by default halts the rollout.
//!
//! An operator may power off a host that is cordoned and empty, but not while it soaks. It would then prove nothing.

use std::fmt::Debug;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{CheckedHost, RolloutState};
use tidewater_cluster::ApiResult;
use tidewater_cluster::store::Catalog;
use tidewater_cluster::store::rollouts::Stage;
use tidewater_ownership::HostName;

use super::commands::tidy;
use super::{Draft, Facts, TURNS_PER_STEP_MAX};

/// What a step knows of the cluster, beside the rollout itself.
#[derive(Debug, Default)]
pub(crate) struct Knowledge<'a> {
    /// The soak of a rollout that names none.
    pub default_soak: SignedDuration,
    pub racks: Option<&'a dyn Racks>,
    /// In the order of their hosts' names.
    pub signs: Vec<Sign>,
}

/// Says which rack each host is in.
pub(crate) trait Racks: Debug + Sync {
    fn rack(&self, host: &HostName) -> Option<&str>;
}

impl Racks for Catalog {
    fn rack(&self, host: &HostName) -> Option<&str> {
        self.rack_of(host)
    }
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
    /// Its last report is from before the end of its soak.
    Unheard,
    /// It is well, and its turn should have this [`boot`](tidewater_cluster::store::rollouts::Turn::boot).
    Boot(Option<u64>),
}

impl Knowledge<'_> {
    pub(super) fn is_unheard(&self, host: &HostName) -> bool {
        let from = &self.signs[self.signs.partition_point(|it| it.host < *host)..];
        (from.iter().take_while(|it| it.host == *host)).any(|it| it.symptom == Symptom::Unheard)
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
                Symptom::Unheard | Symptom::Boot(_) => return None,
            };
            (self.turn(host).stage == Stage::Done && !self.may_be_off(host, sign.is_emptied))
                .then(|| format!("{host} has been patched, and {what}"))
        })
    }

    /// Fails the hosts that have not stayed well. A halted rollout fails no more of them until it is resumed. A leader
    /// that is cut off from most of the fleet would otherwise cordon every host that has been patched.
    pub(super) fn watch(&mut self) {
        let is_halted = self.entry.state == RolloutState::Halted;
        let due = self.knowledge.signs.iter().filter(|sign| {
            let may_be_off = || self.may_be_off(&sign.host, sign.is_emptied);
            match sign.symptom {
                Symptom::Fault(_) => !is_halted && !may_be_off(),
                Symptom::Boot(boot) => boot.is_some() || may_be_off(),
                Symptom::Silence | Symptom::Unheard => false,
            }
        });
        for Sign { host, symptom, .. } in Vec::from_iter(due.take(TURNS_PER_STEP_MAX).cloned()) {
            match symptom {
                Symptom::Fault(what) => self.fail(&host, format!("after it was patched, {what}")),
                Symptom::Boot(boot) => self.enter(&host, Stage::Done).boot = boot,
                Symptom::Silence | Symptom::Unheard => {}
            }
        }
    }

    /// Whether a host is done only once it has passed the operator's check. Nobody runs that after a cancellation.
    pub(super) fn needs_checks(&self) -> bool {
        self.entry.safeguards.check && !self.entry.state.is_final()
    }

    /// The moment after which the operator's check of `host` must begin, if the host waits for one.
    pub(crate) fn check_due(
        &self,
        host: &HostName,
        facts: impl FnOnce() -> Facts,
    ) -> Option<Timestamp> {
        let turn = self.needs_checks().then(|| self.turn(host))?;
        match turn.stage {
            Stage::Patched => turn.times.down_at.filter(|_| facts().is_back()),
            _ => Some(self.waves().soaking.get(host)?.until)
                .filter(|until| *until <= self.now && turn.checked_since < Some(*until)),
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
            Stage::Done => since >= turn.times.ended_at && !self.may_be_off(host, facts.is_emptied),
            _ => false,
        };
        match (&request.failure, turn.stage) {
            (Some(why), _) if counts => self.fail(host, tidy(why)),
            (None, Stage::Patched) if is_awaited => self.enter_done(host, facts),
            (None, Stage::Done) if is_awaited => {
                self.enter(host, Stage::Done).checked_since = since
            }
            _ => {}
        }
        Ok(())
    }
}
