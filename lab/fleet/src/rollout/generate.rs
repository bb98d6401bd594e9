//! Makes up fleets, each with something in it that a simple schedule handles badly.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use fastrand::Rng;

use super::best;
use super::description::{Description, Group, Host, Rack, Vm};

/// How many fleets are made up before one is found that has a schedule.
const DRAFTS_MAX: usize = 20;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    kind: Kind,
    /// Where to write it.
    file: PathBuf,
    #[arg(long, default_value_t = 18, value_parser = clap::value_parser!(u16).range(8..))]
    hosts: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    max_out: u16,
    /// How many schedules the search for the best one tries. With 0 there is no search.
    #[arg(long, default_value_t = 20_000)]
    tries: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Kind {
    /// A mild form of each of the next seven.
    Mixed,
    /// Every host is 90% full.
    Full,
    /// A few VMs fit only on a host that is nearly empty.
    Giants,
    /// Hosts and racks differ widely in size and in how full they are.
    Uneven,
    /// Most of the free space is in one rack, which has a thin uplink.
    Uplink,
    /// Nearly all the free space is in one rack, whose uplink carries as much as one host's link.
    Spare,
    /// A fifth of the hosts have slow links and long reboots.
    Slow,
    /// Most VMs have a standby.
    Standbys,
    /// Equal hosts with 22 TB of data, 80% full, at 25 Gb/s and with reboots of 15 minutes. It is for the model.
    Life,
}

pub(super) fn run(options: &Options, seed: u64) -> Result<()> {
    let mut random = Rng::with_seed(seed);
    let mut drafts = (0..DRAFTS_MAX).map(|_| {
        let mut fleet = Draft::make(options, &mut random);
        fleet.name = format!("{:?}-{}-{seed}", options.kind, options.hosts).to_lowercase();
        fleet.lower_bound = fleet.bound();
        fleet.simulated.best_found = best::search(&fleet, options.tries, seed);
        fleet
    });
    let fleet = drafts.find(|it| options.tries == 0 || it.simulated.best_found.is_some());
    let fleet = fleet.context("no such fleet has a schedule that the search can find")?;
    Ok(fs::write(
        &options.file,
        serde_json::to_string(&fleet)?
            .replace("{\"name\"", "\n{\"name\"")
            .trim_start(),
    )?)
}

struct Draft<'a> {
    kind: Kind,
    fleet: Description,
    /// What is yet to be put on each host.
    wanted_mib: Vec<u64>,
    random: &'a mut Rng,
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "sizes are small and positive"
)]
fn whole(value: f64) -> u64 {
    value.round().max(1.0) as u64
}

impl Draft<'_> {
    fn make(options: &Options, random: &mut Rng) -> Description {
        let fleet = Description {
            max_hosts_out: options.max_out.into(),
            // Without it, two fifths of the free space would be gone, and no host could be emptied.
            slack_percent: 4 * u64::from(matches!(options.kind, Kind::Full | Kind::Spare)),
            ..Description::default()
        };
        let mut draft = Draft {
            kind: options.kind,
            fleet,
            wanted_mib: Vec::new(),
            random,
        };
        draft.add_hosts(options.hosts.into());
        draft.add_giants();
        draft.add_vms();
        draft.add_groups();
        draft.fleet
    }

    fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.random.f64()
    }

    fn add_hosts(&mut self, count: usize) {
        let kind = self.kind;
        let racks = (count / if kind == Kind::Life { 40 } else { 6 }).max(4);
        let is_roomy = |rack| rack == 0 && matches!(kind, Kind::Mixed | Kind::Uplink | Kind::Spare);
        self.fleet.racks.extend((0..racks).map(|rack| Rack {
            name: format!("r{rack}"),
            uplink_mbit: match kind {
                Kind::Life => 200_000,
                Kind::Uplink if is_roomy(rack) => 60,
                Kind::Spare if is_roomy(rack) => 100,
                _ if is_roomy(rack) => 150,
                _ => 200,
            },
        }));
        for index in 0..count {
            let rack = match kind {
                Kind::Uneven if index >= racks => {
                    self.random.usize(..racks).min(self.random.usize(..racks))
                }
                Kind::Mixed | Kind::Uplink | Kind::Spare if index < count / 6 => 0,
                Kind::Mixed | Kind::Uplink | Kind::Spare => 1 + index % (racks - 1),
                _ => index % racks,
            };
            let (capacity_mib, fill) = match kind {
                Kind::Life => (27.5e12 / 1_048_576.0, 0.8),
                Kind::Uneven => (48.0 * self.between(0.0, 2.0).exp2(), self.between(0.5, 0.9)),
                Kind::Spare if is_roomy(rack) => (100.0, 0.1),
                Kind::Spare => (80.0, 0.96),
                _ if is_roomy(rack) => (100.0, 0.3),
                Kind::Mixed | Kind::Giants if self.random.u8(..6) == 0 => (160.0, 0.78),
                Kind::Full | Kind::Uplink => (80.0, 0.9),
                Kind::Giants => (80.0, 0.82),
                _ => (80.0, 0.75),
            };
            let is_slow =
                (kind == Kind::Slow && index % 5 == 4) || (kind == Kind::Mixed && index % 18 == 17);
            let (link_mbit, reboot_s) = match kind {
                Kind::Life => (25_000, 900.0),
                _ if is_slow => (self.random.u64(25..=50), 5.0),
                _ => (100, 2.0),
            };
            self.wanted_mib.push(whole(capacity_mib * fill));
            self.fleet.hosts.push(Host {
                name: format!("h{index}"),
                rack: format!("r{rack}"),
                link_mbit,
                reboot_s,
                capacity_mib: whole(capacity_mib),
            });
        }
    }

    fn add_giants(&mut self) {
        let count = match self.kind {
            Kind::Giants => self.fleet.hosts.len() / 5,
            Kind::Mixed | Kind::Uneven => self.fleet.hosts.len().div_ceil(18),
            _ => 0,
        };
        for _ in 0..count {
            let disks_mib = vec![self.random.u64(36..=48), self.random.u64(8..=16)];
            self.add_vm(disks_mib, false);
        }
    }

    /// Adds VMs until the hosts are as full as they should be.
    fn add_vms(&mut self) {
        let (unit_mib, standby_share) = match self.kind {
            Kind::Life => (250_000.0, 0.125),
            Kind::Standbys => (1.0, 0.7),
            _ => (1.0, 0.2),
        };
        let mut misfits = 0;
        while misfits < 4 * self.fleet.hosts.len() {
            let has_several = self.kind != Kind::Life && self.random.u8(..5) == 0;
            let disks = if has_several {
                self.random.usize(2..=4)
            } else {
                1
            };
            let disks_mib = Vec::from_iter((0..disks).map(|_| {
                let normal = (0..12).map(|_| self.random.f64()).sum::<f64>() - 6.0;
                whole(unit_mib * (1.1 + 0.9 * normal).exp().min(24.0))
            }));
            let has_standby = self.random.f64() < standby_share;
            misfits += usize::from(self.add_vm(disks_mib, has_standby).is_none());
        }
    }

    fn add_vm(&mut self, disks_mib: Vec<u64>, has_standby: bool) -> Option<()> {
        let mib = disks_mib.iter().sum();
        let host = self.host_for(mib, None)?;
        let standby = has_standby
            .then(|| self.host_for(mib, Some(host)))
            .flatten();
        standby
            .into_iter()
            .chain([host])
            .for_each(|it| self.wanted_mib[it] -= mib);
        let link_share = 0.003 * self.between(0.0, 4.0).exp2();
        let hosts = &self.fleet.hosts;
        let write_kib_s = whole(link_share * hosts[host].link_mbit as f64 * 122.0);
        self.fleet.vms.push(Vm {
            name: format!("vm{}", self.fleet.vms.len()),
            host: hosts[host].name.clone(),
            disks_mib,
            standby_host: standby.map(|it| hosts[it].name.clone()),
            write_kib_s: write_kib_s * u64::from(self.random.u8(..12) == 0),
        });
        Some(())
    }

    /// A random host that still wants `mib`, and is not in the rack of `other`.
    fn host_for(&mut self, mib: u64, other: Option<usize>) -> Option<usize> {
        let hosts = &self.fleet.hosts;
        let suits = |host: &usize| {
            self.wanted_mib[*host] >= mib
                && other.is_none_or(|it| hosts[it].rack != hosts[*host].rack)
        };
        self.random
            .choice(Vec::from_iter((0..hosts.len()).filter(suits)))
    }

    fn add_groups(&mut self) {
        let links = self.fleet.links();
        let mut free = Vec::from_iter(0..self.fleet.vms.len());
        self.random.shuffle(&mut free);
        for index in 0..self.fleet.hosts.len() / 3 {
            let (scope, size) = if index % 2 == 0 {
                ("host", 3)
            } else {
                ("rack", 2)
            };
            let place = |vm: &usize| {
                if scope == "host" {
                    links.homes[*vm]
                } else {
                    links.racks[links.homes[*vm]]
                }
            };
            let mut members = free.split_off(free.len().saturating_sub(size));
            members.sort_by_key(place);
            members.dedup_by_key(|vm| place(vm));
            self.fleet.groups.push(Group {
                name: format!("g{index}"),
                scope: scope.into(),
                vms: members
                    .iter()
                    .map(|vm| self.fleet.vms[*vm].name.clone())
                    .collect(),
            });
        }
    }
}
