//! Judges which drives and paths work, but far more slowly than their peers.
//!
//! `rule` says what counts as slow, and when a verdict begins and ends. The [`Judge`] applies that to each report, and
//! keeps the sums over the fleet that it needs in `peers`.
//!
//! A verdict only ever steers where copies go. No right answer depends on one. `journal/slow-machines.md` has the reasons.

mod peers;
mod rule;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tidewater_api::health::{
    DriveHealth, Health, HostPart, Outage, PathHealth, SlowVerdict, Spread, Symptom,
};
use tidewater_ownership::HostName;
use tidewater_planner::DriveKey;

use self::peers::{DrivePeers, Flow, PathPeers, Sign};
use self::rule::{Case, Common, Company, Evidence};
use super::host_status::{Seconds, UP_SECONDS};
use crate::shared::Table;

/// What the judge must know of the hosts' places.
pub(crate) trait Network {
    fn hosts(&self) -> usize;
    /// The rack of `host`, if there is such a host.
    fn rack(&self, host: &HostName) -> Option<&str>;
    /// How many bytes a second one host should be able to send to another.
    fn link(&self, from: &HostName, to: &HostName) -> u64;
}

/// The leader's knowledge of slow drives, of slow paths and of paths that are cut.
#[derive(Clone, Debug, Default)]
pub struct Judge {
    /// For how long something must be found slow before it gets a verdict. Without this, nothing does.
    pub patience: Option<Seconds>,
    shares: Table<HostName, Share>,
    /// The hosts that have a share, in the order in which they are checked for silence.
    hosts: imbl::OrdSet<HostName>,
    /// The last host that was checked for silence. Each report checks the next.
    swept: Option<HostName>,
    drives: DrivePeers,
    paths: PathPeers,
    /// Until when losses count as common.
    congested_until: Seconds,
    cases: BTreeMap<HostName, BTreeMap<HostPart, Case>>,
    pub verdicts: Verdicts,
    /// As the hosts have last reported them. Most have no entry.
    pub outages: BTreeMap<HostName, Vec<Outage>>,
    pub unreached: BTreeMap<HostName, BTreeSet<HostName>>,
    /// The hosts whose disks may be affected by a verdict that has begun or ended, until they are taken.
    changed: BTreeSet<HostName>,
}

/// What one host's last report has put into the sums.
#[derive(Clone, Debug, Default)]
struct Share {
    heard_since: Seconds,
    heard_at: Seconds,
    drives: Vec<DriveHealth>,
    flows: Vec<Flow>,
    has_sound_path: bool,
    fills_link: bool,
}

/// The present verdicts, arranged for look-ups.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    pub drives: BTreeMap<HostName, BTreeMap<DriveKey, Symptom>>,
    /// Each slow path is listed under both of its ends.
    pub paths: BTreeMap<HostName, BTreeMap<HostName, Symptom>>,
    /// The hosts that are the cause of their slow paths.
    pub at_fault: BTreeSet<HostName>,
    culprits: usize,
}

impl Judge {
    pub fn new(patience: Option<Seconds>) -> Self {
        Self {
            patience,
            ..Self::default()
        }
    }

    /// Takes in the `health` in a report of `host`. Only a report that `is_full` lists prompt drives.
    pub(crate) fn observe(
        &mut self,
        network: &impl Network,
        host: &HostName,
        mut health: Health,
        is_full: bool,
        now: Seconds,
    ) {
        health.truncate();
        tracing::trace!(%host, ?health, "measured");
        self.forget_if_silent(host, now);
        let old = self.withdraw(host).unwrap_or_else(|| {
            self.inherit(network, host, &health.verdicts, now);
            self.hosts.insert(host.clone());
            Share {
                heard_since: now,
                ..Share::default()
            }
        });
        if health.drives.is_empty() && !is_full {
            health.drives = old.drives;
            (health.drives.iter_mut()).for_each(|it| it.service_micros = Spread::default());
        }
        let fills_link = (health.sent_bytes_per_second)
            .is_some_and(|rate| rule::fills(rate.into(), network.link(host, host)));
        let known =
            (health.paths.iter()).filter(|it| it.peer != *host && network.rack(&it.peer).is_some());
        let paths = Vec::from_iter(known.map(|path| (path, network.link(host, &path.peer))));
        let share = Share {
            heard_since: old.heard_since,
            heard_at: now,
            drives: health.drives,
            flows: flows(network, host, &paths, fills_link),
            has_sound_path: health.has_sound_path
                || paths.iter().any(|(it, _)| !rule::is_lossy_peer(it)),
            fills_link,
        };
        self.count(&share, Sign::Plus);
        if paths.iter().zip(&share.flows).any(|((path, _), flow)| {
            rule::keeps_losing(path) && self.paths.losses.is_widespread_beside(flow)
        }) {
            self.congested_until = now + rule::CONGESTION_SECONDS;
        }
        let mut findings = self.weigh_paths(&paths, &share);
        for drive in share.drives.iter().filter(|it| rule::is_doubtful(it)) {
            let evidence = rule::weigh_drive(drive, self.drives.median_beside(drive));
            findings.insert(HostPart::Drive(drive.drive), evidence);
        }
        self.shares.insert(host.clone(), share);
        self.decide(network, host, &findings, now);
        keep_unless_empty(&mut self.outages, host, health.outages);
        keep_unless_empty(&mut self.unreached, host, health.unreached);
        self.sweep(now);
    }

    /// The verdicts that `host` is to repeat in its reports.
    pub fn verdicts_for(&self, host: &HostName) -> Vec<SlowVerdict> {
        let cases = self.cases.get(host).into_iter().flatten();
        let verdict = |(part, case): (&HostPart, &Case)| SlowVerdict {
            part: part.clone(),
            symptom: case.symptom,
            relapses: case.relapses,
        };
        cases.filter(|it| it.1.is_judged()).map(verdict).collect()
    }

    /// The hosts that have been affected by a change of the verdicts since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<HostName> {
        std::mem::take(&mut self.changed)
    }

    /// Whether some drive of `host` is slow enough to explain late answers, even if its peers are no better.
    pub(super) fn has_doubtful_drive(&self, host: &HostName) -> bool {
        self.verdicts.drives.contains_key(host)
            || (self.shares.get(host)).is_some_and(|it| it.drives.iter().any(rule::is_doubtful))
    }

    /// For how long `host` had been reporting without a break, as of its last report.
    pub fn seconds_heard(&self, host: &HostName) -> Seconds {
        (self.shares.get(host)).map_or(0.0, |it| it.heard_at - it.heard_since)
    }

    /// Says what each of one host's troubled `paths` shows. Their `flows` must have been counted.
    fn weigh_paths(&self, paths: &[PathOnLink], share: &Share) -> BTreeMap<HostPart, Evidence> {
        let own_narrow = paths.iter().map(narrow_rate).sum();
        let weigh = |(&(path, link), flow): (&PathOnLink, &Flow)| {
            let mut company = self.paths.company(flow);
            company.narrow = company.narrow.max(own_narrow);
            let losses =
                share.heard_at < self.congested_until || self.paths.losses.is_common_beside(flow);
            // Losses slow each path by a different amount, and a narrow or full link delays every answer.
            let low_rates = losses || self.paths.rates.is_common_beside(flow);
            let is_full = |end: &HostName| self.shares.get(end).is_some_and(|it| it.fills_link);
            let lateness = low_rates
                || share.fills_link
                || is_full(&path.peer)
                || self.paths.lateness.is_common_beside(flow);
            let common = Common {
                losses,
                low_rates,
                lateness,
            };
            (
                HostPart::Path(path.peer.clone()),
                rule::weigh_path(path, link, company, common),
            )
        };
        paths.iter().zip(&share.flows).map(weigh).collect()
    }

    /// Advances the cases of `host`. A part that is not among the `findings` counts as sound.
    fn decide(
        &mut self,
        network: &impl Network,
        host: &HostName,
        findings: &BTreeMap<HostPart, Evidence>,
        now: Seconds,
    ) {
        for (part, evidence) in findings {
            if let Evidence::Slow(symptom) = evidence {
                let cases = self.cases.entry(host.clone()).or_default();
                cases.entry(part.clone()).or_insert(Case::new(*symptom));
            }
        }
        let Some(cases) = self.cases.get_mut(host) else {
            return;
        };
        let mut has_changed = false;
        cases.retain(|part, case| {
            let evidence = findings.get(part).copied().unwrap_or(Evidence::Sound);
            let has_room = self.verdicts.has_room_for(host, part, network.hosts());
            let was_judged = case.is_judged();
            case.observe(part, evidence, now, self.patience.filter(|_| has_room));
            has_changed |= case.is_judged() != was_judged;
            !case.is_closed()
        });
        if cases.is_empty() {
            self.cases.remove(host);
        }
        if has_changed {
            self.arrange();
        }
    }

    /// Takes over the `verdicts` of a host that this leader has not been hearing.
    fn inherit(
        &mut self,
        network: &impl Network,
        host: &HostName,
        verdicts: &[SlowVerdict],
        now: Seconds,
    ) {
        let is_valid = |it: &&SlowVerdict| {
            self.patience.is_some()
                && self.verdicts.has_room_for(host, &it.part, network.hosts())
                && !matches!(&it.part, HostPart::Path(to) if to == host || network.rack(to).is_none())
        };
        let case = |it: &SlowVerdict| {
            let case = Case::inherited(it.symptom, it.relapses, now);
            (it.part.clone(), case)
        };
        let cases = BTreeMap::from_iter(verdicts.iter().filter(is_valid).map(case));
        if !cases.is_empty() {
            self.cases.insert(host.clone(), cases);
            self.arrange();
        }
    }

    /// Takes the share of `host` out of the sums.
    fn withdraw(&mut self, host: &HostName) -> Option<Share> {
        let share = self.shares.remove(host)?;
        self.count(&share, Sign::Minus);
        Some(share)
    }

    fn count(&mut self, share: &Share, sign: Sign) {
        self.drives.count(&share.drives, sign);
        self.paths.losses.count_sound(share.has_sound_path, sign);
        self.paths.lateness.count_sound(share.has_sound_path, sign);
        self.paths.rates.count_sound(share.fills_link, sign);
        share
            .flows
            .iter()
            .for_each(|flow| self.paths.count(flow, sign));
    }

    fn sweep(&mut self, now: Seconds) {
        let after = self.swept.take().map_or(Unbounded, Excluded);
        self.swept = self.hosts.range((after, Unbounded)).next().cloned();
        if let Some(host) = self.swept.clone() {
            self.forget_if_silent(&host, now);
        }
    }

    /// A host that is down is no peer, and has an alert of its own. If it was only cut off, it brings its verdicts back.
    fn forget_if_silent(&mut self, host: &HostName, now: Seconds) {
        if (self.shares.get(host)).is_some_and(|it| now - it.heard_at >= UP_SECONDS) {
            self.withdraw(host);
            self.hosts.remove(host);
            self.outages.remove(host);
            self.unreached.remove(host);
            if (self.cases.remove(host)).is_some_and(|it| it.values().any(Case::is_judged)) {
                self.arrange();
            }
        }
    }

    /// Works [`Judge::verdicts`] out anew.
    fn arrange(&mut self) {
        let mut new = Verdicts::default();
        for (host, cases) in &self.cases {
            for (part, case) in cases.iter().filter(|(_, case)| case.is_judged()) {
                new.add(host, part, case.symptom);
            }
        }
        new.find_culprits();
        let old = std::mem::replace(&mut self.verdicts, new);
        let new = &self.verdicts;
        let hosts = [&old, new].map(|it| it.drives.keys().chain(it.paths.keys()));
        let differs = |host: &&HostName| {
            old.drives.get(*host) != new.drives.get(*host)
                || old.paths.get(*host) != new.paths.get(*host)
                || old.at_fault.contains(*host) != new.at_fault.contains(*host)
        };
        (self.changed).extend(hosts.into_iter().flatten().filter(differs).cloned());
    }
}

impl Verdicts {
    pub fn is_empty(&self) -> bool {
        self.drives.is_empty() && self.paths.is_empty()
    }

    /// Each slow path once, if neither of its ends is known to be the cause.
    pub fn lone_paths(&self) -> impl Iterator<Item = (&HostName, &HostName, Symptom)> {
        let all = (self.paths.iter())
            .flat_map(|(one, peers)| peers.iter().map(move |(other, it)| (one, other, *it)));
        all.filter(|(one, other, _)| {
            one < other && !self.at_fault.contains(*one) && !self.at_fault.contains(*other)
        })
    }

    fn add(&mut self, host: &HostName, part: &HostPart, symptom: Symptom) {
        match part {
            HostPart::Drive(drive) => {
                (self.drives.entry(host.clone()).or_default()).insert(*drive, symptom);
            }
            HostPart::Path(peer) => {
                for (one, other) in [(host, peer), (peer, host)] {
                    (self.paths.entry(one.clone()).or_default()).insert(other.clone(), symptom);
                }
            }
        }
    }

    fn find_culprits(&mut self) {
        let at_fault = (self.paths.iter())
            .filter(|(_, peers)| rule::is_at_fault(peers.keys().map(|it| self.paths[it].len())));
        self.at_fault = at_fault.map(|(host, _)| host.clone()).collect();
        self.culprits = self.drives.len() + self.at_fault.len() + self.lone_paths().count();
    }

    /// Whether `part` of `host` may get a verdict. One more about the same host adds no culprit.
    fn has_room_for(&self, host: &HostName, part: &HostPart, hosts: usize) -> bool {
        let explains = |end: &HostName| {
            let mut peers = self.paths.get(end).into_iter().flat_map(BTreeMap::keys);
            self.at_fault.contains(end) || peers.any(|peer| self.paths[peer].len() == 1)
        };
        self.culprits < rule::culprits_max(hosts)
            || match part {
                HostPart::Drive(_) => self.drives.contains_key(host),
                HostPart::Path(peer) => explains(host) || explains(peer),
            }
    }
}

/// A troubled path, and how many bytes a second it should be able to carry.
type PathOnLink<'a> = (&'a PathHealth, u64);

fn narrow_rate(&(path, link): &PathOnLink) -> u128 {
    u128::from(path.bytes_per_second) * u128::from(rule::is_narrow(path, link))
}

/// The shares that the `paths` of `host` have in the sums.
fn flows(
    network: &impl Network,
    host: &HostName,
    paths: &[PathOnLink],
    fills_link: bool,
) -> Vec<Flow> {
    let own_narrow = paths.iter().map(narrow_rate).sum();
    let flow = |it @ &(path, link): &PathOnLink| {
        let ends = [host.clone(), path.peer.clone()];
        Flow {
            racks: (ends.each_ref()).map(|end| network.rack(end).unwrap_or("").to_owned()),
            ends,
            rates: Company {
                troubled: path.bytes_per_second.into(),
                // Paths that fill their own host's link say nothing about that of its rack.
                narrow: narrow_rate(it) * u128::from(!rule::fills(own_narrow, link)),
            },
            is_lossy: rule::is_lossy_peer(path),
            is_late: path.is_late,
            is_starved: !fills_link && path.held_percent.high > 0,
        }
    };
    paths.iter().map(flow).collect()
}

fn keep_unless_empty<List>(lists: &mut BTreeMap<HostName, List>, host: &HostName, list: List)
where
    List: Default + PartialEq,
{
    match list == List::default() {
        true => lists.remove(host),
        false => lists.insert(host.clone(), list),
    };
}

#[cfg(test)]
mod tests;
