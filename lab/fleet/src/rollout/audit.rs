//! Holds what was seen of a rollout from outside against the rules of its fleet.
//!
//! The file systems enforce the hosts' capacities. Everything else is judged from `disk list`, which is polled, from
//! `move list` at the end, and from the times of the reboots. The rollout's own word decides only one thing. As a last
//! resort, small VMs may leave a host that still waits, so that a large one fits there. That host counts against the limit from
//! then on, but it takes VMs until the rollout says that its turn has begun.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use tidewater_rig::{CopyRole, Disk, Move, MoveState};

use super::description::{Description, Links};
use super::site::disks_of;

const HANDOFFS_MAX: usize = 2;
/// A standby's lag is counted again this many seconds after its host's reboot.
const CATCH_UP_SECONDS: u64 = 5;

/// One answer to `disk list`, which was true at some time in `asked`.
pub(super) struct Sample {
    asked: Range<Instant>,
    /// The disks of each VM.
    vms: Vec<Vec<Sighting>>,
}

struct Sighting {
    owner: usize,
    incoming: Option<usize>,
    /// The standby's host, and its lag in seconds.
    standby: Option<(usize, f64)>,
}

pub(super) struct Audit<'a> {
    fleet: &'a Description,
    links: Links,
    samples: &'a [Sample],
    /// When each host was off.
    reboots: &'a [Range<Instant>],
    /// When each host was out for certain.
    outs: Vec<Range<Instant>>,
    /// The part of that in which it must take no VM.
    closures: Vec<Range<Instant>>,
}

fn is_within(inner: &Range<Instant>, outer: &Range<Instant>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

impl Sample {
    pub(super) fn new(fleet: &Description, asked: Range<Instant>, disks: &[Disk]) -> Result<Self> {
        let disks: HashMap<_, _> = disks.iter().map(|disk| (&disk.name, disk)).collect();
        let index = |name: &String| {
            let found = fleet.hosts.iter().position(|host| host.name == *name);
            found.with_context(|| format!("{name} has a copy, although it is cordoned"))
        };
        let sighting = |(name, _)| {
            let disk = disks
                .get(&name)
                .with_context(|| format!("{name} is not listed"))?;
            let incoming = disk
                .copies
                .iter()
                .find(|copy| copy.role == CopyRole::Incoming);
            let standby = disk
                .standby
                .as_ref()
                .map(|it| index(&it.host).map(|host| (host, it.lag_seconds)));
            Ok(Sighting {
                owner: index(&disk.owner)?,
                incoming: incoming.map(|copy| index(&copy.host)).transpose()?,
                standby: standby.transpose()?,
            })
        };
        let vms = fleet
            .vms
            .iter()
            .map(|vm| disks_of(vm).map(sighting).collect());
        Ok(Self {
            asked,
            vms: vms.collect::<Result<_>>()?,
        })
    }

    /// How full each host is, in percent, without its stale copies.
    pub(super) fn fills(&self, fleet: &Description) -> Vec<f64> {
        let (owners, standbys): (Vec<_>, Vec<_>) = self
            .vms
            .iter()
            .map(|it| (it[0].owner, it[0].standby.map(|it| it.0)))
            .unzip();
        let hosts = fleet
            .used_mib(&owners, &standbys)
            .into_iter()
            .zip(&fleet.hosts);
        hosts
            .map(|(mib, host)| 100.0 * mib as f64 / host.capacity_mib as f64)
            .collect()
    }
}

impl<'a> Audit<'a> {
    /// The first of `samples` must be from before the rollout, and the last from after it. Each host's turn began at `closed_at`.
    pub(super) fn new(
        fleet: &'a Description,
        samples: &'a [Sample],
        reboots: &'a [Range<Instant>],
        closed_at: impl Iterator<Item = Instant>,
    ) -> Self {
        let mut outs = reboots.to_vec();
        for pair in samples.windows(2) {
            for (before, now) in pair[0]
                .vms
                .iter()
                .flatten()
                .zip(pair[1].vms.iter().flatten())
            {
                if now.incoming.is_some() || now.owner != before.owner {
                    outs[before.owner].start = outs[before.owner].start.min(pair[1].asked.end);
                }
            }
        }
        let closures = (outs.iter().zip(reboots).zip(closed_at))
            .map(|((out, reboot), at)| at.clamp(out.start, reboot.start)..out.end);
        Self {
            fleet,
            links: fleet.links(),
            samples,
            reboots,
            closures: closures.collect(),
            outs,
        }
    }

    /// How many hosts were being given a VM after one had left them, and before their turns.
    pub(super) fn last_resorts(&self) -> usize {
        let early = self.samples.iter().flat_map(|sample| {
            let hosts = sample.vms.iter().flatten().filter_map(|it| it.incoming);
            hosts.filter(|host| {
                is_within(
                    &sample.asked,
                    &(self.outs[*host].start..self.closures[*host].start),
                )
            })
        });
        BTreeSet::from_iter(early).len()
    }

    /// Every broken rule, in words. With `--return`, disks leave hosts that are not out, and must end at home.
    pub(super) fn breaches(&self, moves: &[Move], go_home: bool) -> BTreeSet<String> {
        let mut found = BTreeSet::new();
        let (outs, closures) = match go_home {
            true => (self.reboots, self.reboots),
            false => (&*self.outs, &*self.closures),
        };
        let together = outs.iter().map(|one| {
            outs.iter()
                .filter(|other| other.contains(&one.start))
                .count()
        });
        let most = together
            .max()
            .filter(|most| *most > self.fleet.max_hosts_out);
        found.extend(most.map(|most| format!("{most} hosts were out at once")));
        for (index, vm) in self.fleet.vms.iter().enumerate() {
            let mut faults = Vec::from_iter(
                self.samples
                    .windows(2)
                    .flat_map(|pair| self.faults(index, pair, closures)),
            );
            let routes = BTreeSet::from_iter(disks_of(vm).map(|(disk, _)| route(moves, &disk)));
            faults.extend(
                (routes.len() > 1).then(|| "had disks that went different ways".to_owned()),
            );
            faults.extend(
                routes
                    .iter()
                    .filter(|it| it.len() > HANDOFFS_MAX)
                    .map(|it| format!("was handed over {} times", it.len())),
            );
            let is_away = |last: &Sample| last.vms[index][0].owner != self.links.homes[index];
            faults.extend(
                (go_home && self.samples.last().is_some_and(is_away))
                    .then(|| "did not come back".to_owned()),
            );
            found.extend(
                faults
                    .into_iter()
                    .map(|fault| format!("{} {fault}", vm.name)),
            );
        }
        found
    }

    /// What is wrong with a VM in the second of a `pair` of samples. No host may take it during its time in `outs`.
    fn faults(&self, vm: usize, pair: &[Sample], outs: &[Range<Instant>]) -> Vec<String> {
        let (sample, racks, mut faults) = (&pair[1], &self.links.racks, Vec::new());
        let name = |host: usize| &self.fleet.hosts[host].name;
        for (before, disk) in pair[0].vms[vm].iter().zip(&sample.vms[vm]) {
            if is_within(&sample.asked, &self.reboots[disk.owner]) {
                faults.push(format!("was on {} while that rebooted", name(disk.owner)));
            }
            let copied_to = disk
                .incoming
                .filter(|host| is_within(&sample.asked, &outs[*host]));
            let is_new = |host: &usize| {
                *host != before.owner
                    && is_within(&(pair[0].asked.start..sample.asked.end), &outs[*host])
            };
            faults.extend(
                copied_to
                    .or(Some(disk.owner).filter(is_new))
                    .map(|host| format!("came to {} while that was out", name(host))),
            );
            let peer = self.links.clash(vm, disk.owner, |peer| {
                sample.vms[peer].iter().map(|it| it.owner)
            });
            faults.extend(peer.map(|peer| format!("was too near {}", self.fleet.vms[peer].name)));
            match disk.standby {
                None if self.links.standbys[vm].is_some() => {
                    faults.push("had no standby".to_owned())
                }
                Some((host, _)) if racks[host] == racks[disk.owner] => {
                    faults.push("was in its standby's rack".to_owned())
                }
                _ => {}
            }
        }
        faults
    }

    /// The longest lag of any standby, apart from the time from its host's reboot until it should have caught up.
    pub(super) fn worst_lag_seconds(&self) -> f64 {
        let lags = self.samples.iter().flat_map(|sample| {
            let standbys = sample.vms.iter().flatten().filter_map(|disk| disk.standby);
            standbys.filter(|(host, _)| {
                let reboot = &self.reboots[*host];
                sample.asked.end < reboot.start
                    || (sample.asked.start - reboot.end).as_secs() >= CATCH_UP_SECONDS
            })
        });
        lags.map(|(_, seconds)| seconds).fold(0.0, f64::max)
    }
}

/// The source and the destination of each of the disk's handoffs, sorted.
fn route<'a>(moves: &'a [Move], disk: &str) -> Vec<(&'a str, Option<&'a str>)> {
    let own = moves
        .iter()
        .filter(|it| it.disk == disk && it.state == MoveState::Completed);
    let mut route = Vec::from_iter(own.map(|it| (it.from.as_str(), it.to.as_deref())));
    route.sort_unstable();
    route
}

/// How many times a VM was handed over on average.
pub(super) fn handoffs_per_vm(fleet: &Description, moves: &[Move]) -> f64 {
    let firsts = fleet.vms.iter().filter_map(|vm| disks_of(vm).next());
    firsts
        .map(|(disk, _)| route(moves, &disk).len())
        .sum::<usize>() as f64
        / fleet.vms.len() as f64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    /// The breaches and the last resorts if `small` leaves `a` at 1 s, `large` is sent there at 3 s, and its turn begins at `turn_at`.
    fn judged(turn_at: u64) -> (BTreeSet<String>, usize) {
        let host = |name| json!({"name": name, "rack": "r", "link_mbit": 100, "reboot_s": 1.0, "capacity_mib": 80});
        let vm = |name, host| json!({"name": name, "host": host, "disks_mib": [1]});
        let fleet = json!({"name": "two", "max_hosts_out": 2, "racks": [{"name": "r", "uplink_mbit": 100}],
            "hosts": [host("a"), host("b")], "vms": [vm("small", "a"), vm("large", "b")]});
        let (fleet, start) = (serde_json::from_value(fleet).unwrap(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let sample = |seconds, disks: [(usize, Option<usize>); 2]| Sample {
            asked: at(seconds)..at(seconds),
            vms: Vec::from(disks.map(|(owner, incoming)| {
                vec![Sighting {
                    owner,
                    incoming,
                    standby: None,
                }]
            })),
        };
        let samples = [
            sample(0, [(0, None), (1, None)]),
            sample(1, [(0, Some(1)), (1, None)]),
            sample(2, [(1, None), (1, None)]),
            sample(3, [(1, None), (1, Some(0))]),
        ];
        let reboots = [at(20)..at(21), at(10)..at(11)];
        let audit = Audit::new(&fleet, &samples, &reboots, [at(turn_at), at(3)].into_iter());
        (audit.breaches(&[], false), audit.last_resorts())
    }

    #[test]
    fn a_host_that_has_sent_a_vm_may_take_one_only_before_its_turn() {
        assert_eq!(judged(15), (BTreeSet::new(), 1));
        assert_eq!(
            judged(1),
            (["large came to a while that was out".to_owned()].into(), 0)
        );
    }
}
