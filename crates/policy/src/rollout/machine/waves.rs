//! Which wave a rollout is in, and which of its hosts are soaking.
//!
//! Nothing of this is stored. The hosts that are done fill the waves in the order in which they came back, so every leader finds
//! the same waves. A host has *soaked* once it has been done for the soak's length, and has since been heard and checked. No host
//! gets a place beyond the first wave that is not full of such hosts. A wave that no host follows does not soak.
//!
//! Take waves of 1 and 3, and a soak of ten minutes. The canary is back at 12:00, so three more may go down from 12:10. The last
//! of those is back at 12:30, and the rest follow from 12:40. If one of the three fails, another takes its place and soaks too.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::Wave;
use tidewater_cluster::store::rollouts::{RolloutEntry, Stage, Turn};
use tidewater_ownership::HostName;

use super::Draft;

/// The waves of a rollout at one moment.
#[derive(Debug)]
pub(crate) struct Waves {
    /// How many hosts must be done for each wave to be. The last wave is left out.
    pub ends: Vec<usize>,
    /// The hosts that have yet to soak.
    pub soaking: BTreeMap<HostName, Soak>,
    done: usize,
    /// How many hosts are done, or can still be.
    reach: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Soak {
    /// The index of the host's wave.
    pub wave: usize,
    pub until: Timestamp,
}

/// How long the waves of `entry` soak, if the controller has this `default`.
pub(crate) fn soak_of(entry: &RolloutEntry, default: SignedDuration) -> SignedDuration {
    let chosen = entry.safeguards.soak_seconds;
    chosen
        .and_then(|it| SignedDuration::try_from_secs_f64(it).ok())
        .unwrap_or(default)
}

/// When a `soak` of the host that is done in `turn` can end.
pub(crate) fn soak_end(turn: &Turn, soak: SignedDuration) -> Option<Timestamp> {
    let end = turn.times.ended_at?.checked_add(soak);
    soak.is_positive().then(|| end.unwrap_or(Timestamp::MAX))
}

impl Draft<'_> {
    pub(crate) fn soak(&self) -> SignedDuration {
        soak_of(&self.entry, self.knowledge.default_soak)
    }

    pub(crate) fn waves(&self) -> &Waves {
        self.waves.get_or_init(|| {
            let hosts = self.stored.parts.roster.len();
            let reach = hosts.saturating_sub(self.count(&[Stage::Failed, Stage::Skipped]));
            let ends = Vec::from_iter(self.entry.wave_ends(hosts).filter(|end| *end < reach));
            Waves {
                soaking: self.soaking(&ends),
                done: self.count(&[Stage::Done]),
                ends,
                reach,
            }
        })
    }

    fn soaking(&self, ends: &[usize]) -> BTreeMap<HostName, Soak> {
        let (soak, is_final) = (self.soak(), self.entry.state.is_final());
        let Some(&in_waves) = ends.last().filter(|_| soak.is_positive() && !is_final) else {
            return BTreeMap::new();
        };
        let done = self.hosts_in(&[Stage::Done]);
        let mut done = Vec::from_iter(done.map(|host| (self.turn(host).times.ended_at, host)));
        if in_waves < done.len() {
            done.select_nth_unstable(in_waves);
            done.truncate(in_waves);
        }
        done.sort_unstable();
        let soaking = done.iter().enumerate().filter_map(|(rank, (_, host))| {
            let turn = self.turn(host);
            let until = soak_end(turn, soak)?;
            let is_checked = !self.entry.safeguards.check || turn.checked_since >= Some(until);
            let has_soaked = until <= self.now && is_checked && !self.knowledge.is_unheard(host);
            let wave = ends.partition_point(|end| *end <= rank);
            (!has_soaked).then(|| ((*host).clone(), Soak { wave, until }))
        });
        soaking.collect()
    }

    /// Whether the failure of `host` must halt the rollout, however many others are allowed.
    pub(super) fn is_canary(&self, host: &HostName) -> bool {
        let canaries = self.entry.wave_ends(self.stored.parts.roster.len()).next();
        let waves = self.waves();
        canaries > Some(waves.done) || waves.soaking.get(host).is_some_and(|it| it.wave == 0)
    }

    /// Why the waves let no further host have a place, if they let none.
    pub(super) fn end_of_wave(&self) -> Option<String> {
        let waves = self.waves();
        let wave = waves.current()?;
        (waves.done + self.count(Stage::PLACED) >= waves.ends[wave]).then(|| {
            self.wait_for_soak().unwrap_or_else(|| match wave {
                0 => "the canaries are not back yet".to_owned(),
                _ => format!("wave {} is not back yet", wave + 1),
            })
        })
    }

    /// What the rollout waits for, if a whole wave is back and has yet to soak.
    pub(crate) fn wait_for_soak(&self) -> Option<String> {
        let waves = self.waves();
        let wave = waves.current().filter(|it| waves.done >= waves.ends[*it])?;
        let members = waves.soaking.iter().filter(|(_, it)| it.wave == wave);
        let (host, Soak { until, .. }) = members.max_by_key(|(_, it)| it.until)?;
        Some(match *until > self.now {
            true => format!("wave {} soaks until {until:.0}", wave + 1),
            false => format!("{host} has yet to show that it is well after its soak"),
        })
    }
}

impl Waves {
    /// The index of the first wave that has yet to be done and to soak, unless only the last is left.
    fn current(&self) -> Option<usize> {
        let unfilled = self.ends.iter().position(|end| self.done < *end);
        self.soaking
            .values()
            .map(|it| it.wave)
            .chain(unfilled)
            .min()
    }

    /// Every wave, with the last.
    pub(crate) fn shown(&self) -> Vec<Wave> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        let spans = starts.zip(self.ends.iter().chain([&self.reach]));
        let waves = spans.enumerate().map(|(index, (start, end))| Wave {
            hosts: end - start,
            done: self.done.clamp(start, *end) - start,
            soaking: self.soaking.values().filter(|it| it.wave == index).count(),
        });
        waves.collect()
    }
}
