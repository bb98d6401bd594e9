//! Which wave a rollout is in, and which of its hosts are soaking.
//!
//! The waves are not stored. The hosts that are done fill them in the order in which they came back, so every leader finds the same
//! ones. A host has *soaked* once leaders have seen it stay well for the soak's length, by their monotonic clocks, and it has then
//! been checked. No host gets a place or is handed out beyond the first wave that is not full of such hosts. A wave that no host
//! follows does not soak.
//!
//! Take waves of 1 and 3, and a soak of ten minutes. The canary is back at 12:00, so three more may go down from 12:10. The last
//! of those is back at 12:30. No controller runs from 12:35 to 13:00, so the rest follow from 13:05. If one of the three fails,
//! another takes its place and soaks too.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::Wave;
use tidewater_cluster::store::rollouts::Stage;
use tidewater_ownership::HostName;

use super::Draft;

/// A change of leader loses at most this share of a soak, or [`UNSTORED_SECONDS_MIN`]. Each host costs its inverse in writes.
const UNSTORED_SHARE: f64 = 0.1;
const UNSTORED_SECONDS_MIN: f64 = 5.0;
/// The stages of the hosts that have been handed out, and are not back.
const HANDED_OUT: &[Stage] = &[Stage::Ready, Stage::Down, Stage::Patched];

/// The waves of a rollout at one moment.
#[derive(Debug)]
pub(crate) struct Waves {
    /// How many hosts must be done for each wave to be. The last wave is left out.
    pub ends: Vec<usize>,
    /// The hosts that have yet to soak.
    pub soaking: BTreeMap<HostName, Soak>,
    /// The hosts of whose soaks the registry should be told.
    pub unstored: Vec<HostName>,
    done: usize,
    /// How many hosts are done, or can still be.
    reach: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Soak {
    /// The index of the host's wave.
    pub wave: usize,
    /// When it should have been watched for long enough.
    pub until: Timestamp,
    /// Names the check that must still pass, once it has been.
    pub check_due: Option<Timestamp>,
}

impl Draft<'_> {
    pub(crate) fn soak(&self) -> SignedDuration {
        self.entry.soak(self.knowledge.default_soak)
    }

    pub(crate) fn waves(&self) -> &Waves {
        self.waves.get_or_init(|| {
            let hosts = self.stored.parts.roster.len();
            let reach = hosts.saturating_sub(self.count(&[Stage::Failed, Stage::Skipped]));
            let ends = Vec::from_iter(self.entry.wave_ends(hosts).filter(|end| *end < reach));
            let mut waves = Waves {
                soaking: BTreeMap::new(),
                unstored: Vec::new(),
                done: self.count(&[Stage::Done]),
                ends,
                reach,
            };
            if self.soak().is_positive() && !self.entry.state.is_final() {
                self.find_soaks(&mut waves);
            }
            waves
        })
    }

    /// For how long leaders have seen `host` stay well since it was done.
    pub(super) fn seconds_soaked(&self, host: &HostName) -> f64 {
        let stored = self.turn(host).soaked_seconds.unwrap_or(0.0);
        match self.turns.contains_key(host) {
            true => stored,
            false => stored + self.knowledge.seconds_well(host),
        }
    }

    fn find_soaks(&self, waves: &mut Waves) {
        let Some(&in_waves) = waves.ends.last() else {
            return;
        };
        let done = self.hosts_in(&[Stage::Done]);
        let mut done = Vec::from_iter(done.map(|host| (self.turn(host).times.ended_at, host)));
        if in_waves < done.len() {
            done.select_nth_unstable(in_waves);
            done.truncate(in_waves);
        }
        done.sort_unstable();
        let (soak, length) = (self.soak(), self.soak().as_secs_f64());
        let later = |at: Timestamp, time| at.checked_add(time).unwrap_or(Timestamp::MAX);
        for (rank, (ended_at, host)) in done.into_iter().enumerate() {
            let (turn, seconds) = (self.turn(host), self.seconds_soaked(host));
            let (stored, wave) = (
                turn.soaked_seconds.unwrap_or(0.0),
                waves.ends.partition_point(|end| *end <= rank),
            );
            let next_store = stored + (UNSTORED_SHARE * length).max(UNSTORED_SECONDS_MIN);
            if stored < length && seconds >= next_store.min(length) {
                waves.unstored.push(host.clone());
            }
            let end = later(ended_at.unwrap_or(self.now), soak);
            let is_over = seconds >= length;
            let lacks_check = self.entry.safeguards.check && turn.checked_since < Some(end);
            if !is_over || lacks_check {
                let left = SignedDuration::from_secs_f64((length - seconds).max(0.0));
                let soak = Soak {
                    wave,
                    until: later(self.now, left),
                    check_due: is_over.then_some(end),
                };
                waves.soaking.insert(host.clone(), soak);
            }
        }
    }

    /// Whether the failure of `host` must halt the rollout, however many others are allowed. A canary stays one after its soak.
    pub(super) fn is_canary(&self, host: &HostName) -> bool {
        let canaries = self.entry.wave_ends(self.stored.parts.roster.len()).next();
        let place = |host| (self.turn(host).times.ended_at, host);
        let is_done = self.turn(host).stage == Stage::Done;
        let earlier =
            (self.hosts_in(&[Stage::Done])).filter(|it| !is_done || place(*it) < place(host));
        canaries > Some(earlier.count())
    }

    /// Why the waves let no further host have a place, if they let none.
    pub(super) fn end_of_wave(&self) -> Option<String> {
        self.wave_filled_by(self.count(Stage::PLACED))
    }

    /// Why `host` may not be handed out although it has a place. A longer soak or a late failure can open an earlier wave again.
    pub(crate) fn earlier_wave(&self, host: &HostName) -> Option<String> {
        let own = usize::from(HANDED_OUT.contains(&self.turn(host).stage));
        self.wave_filled_by(self.count(HANDED_OUT) - own)
    }

    /// What the rollout waits for, if the hosts that are done and this many `others` fill the present wave.
    fn wave_filled_by(&self, others: usize) -> Option<String> {
        let waves = self.waves();
        let wave = waves.current()?;
        (waves.done + others >= waves.ends[wave]).then(|| {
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
