//! The file that describes a fleet, and the time that no rollout of it can beat.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(super) const MIB: u64 = 1 << 20;
/// The share of a link that the bound and the best schedule take to carry data.
pub(super) const GOODPUT: f64 = 0.99;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(super) struct Description {
    pub name: String,
    pub max_hosts_out: usize,
    /// How much larger each file system is than its host's capacity for data. On a host of 80 MiB, the agent's reserve
    /// and its copies' own files take 4%. On a real one they take 0.3%.
    #[serde(default)]
    pub slack_percent: u64,
    #[serde(default)]
    pub lower_bound: Bound,
    #[serde(default)]
    pub simulated: Simulated,
    pub racks: Vec<Rack>,
    pub hosts: Vec<Host>,
    #[serde(default)]
    pub groups: Vec<Group>,
    pub vms: Vec<Vm>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(super) struct Bound {
    pub seconds: f64,
    /// The name of the largest term.
    pub binding: String,
    pub least_mib_sent: u64,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(super) struct Simulated {
    pub best_found: Option<Schedule>,
}

/// What a schedule takes if handoffs are free, standbys stay, and the fleet may end in any shape.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(super) struct Schedule {
    pub seconds: f64,
    pub mib_sent: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Rack {
    pub name: String,
    pub uplink_mbit: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Host {
    pub name: String,
    pub rack: String,
    pub link_mbit: u64,
    pub reboot_s: f64,
    pub capacity_mib: u64,
}

/// VMs that must stay apart.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Group {
    pub name: String,
    /// `host` or `rack`.
    pub scope: String,
    pub vms: Vec<String>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(super) struct Vm {
    pub name: String,
    pub host: String,
    /// Each disk is full of data that can't be compressed.
    pub disks_mib: Vec<u64>,
    pub standby_host: Option<String>,
    /// What its guest writes to its first disk.
    #[serde(default)]
    pub write_kib_s: u64,
}

/// What the names in a [`Description`] refer to, as indices.
#[derive(Clone, Debug)]
pub(super) struct Links {
    /// Each host's rack.
    pub racks: Vec<usize>,
    /// Each VM's host.
    pub homes: Vec<usize>,
    pub standbys: Vec<Option<usize>>,
    /// For each VM, the VMs that it must stay away from, each with whether that goes for its whole rack.
    pub peers: Vec<Vec<(usize, bool)>>,
}

pub(super) fn mib_per_second(mbit: u64) -> f64 {
    mbit as f64 * 1e6 / 8.0 / MIB as f64
}

impl Vm {
    pub(super) fn mib(&self) -> u64 {
        self.disks_mib.iter().sum()
    }
}

impl Links {
    /// A VM that `vm` must stay away from, and that is too near `host`.
    pub(super) fn clash<I: IntoIterator<Item = usize>>(
        &self,
        vm: usize,
        host: usize,
        hosts_of: impl Fn(usize) -> I,
    ) -> Option<usize> {
        let is_near = |&&(peer, by_rack): &&(usize, bool)| {
            let mut hosts = hosts_of(peer).into_iter();
            hosts.any(|it| it == host || (by_rack && self.racks[it] == self.racks[host]))
        };
        self.peers[vm].iter().find(is_near).map(|(peer, _)| *peer)
    }
}

impl Description {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let read = || {
            let mut this: Self = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(
                this.max_hosts_out > 0 && !this.hosts.is_empty(),
                "no host can go out"
            );
            ensure!(this.vms.iter().all(|vm| vm.mib() > 0), "a VM has no disk");
            this.try_links()?;
            this.lower_bound = this.bound();
            Ok(this)
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// What the file system of `host` has free when it is empty.
    pub(super) fn usable_bytes(&self, host: &Host) -> u64 {
        host.capacity_mib * MIB / 100 * (100 + self.slack_percent)
    }

    pub(super) fn links(&self) -> Links {
        self.try_links().expect("the names were checked")
    }

    fn try_links(&self) -> Result<Links> {
        fn index<'a>(names: impl Iterator<Item = &'a String>) -> impl Fn(&String) -> Result<usize> {
            let indices: HashMap<_, _> = names.zip(0..).collect();
            move |name| {
                indices
                    .get(name)
                    .copied()
                    .with_context(|| format!("nothing is named {name}"))
            }
        }
        let rack = index(self.racks.iter().map(|it| &it.name));
        let host = index(self.hosts.iter().map(|it| &it.name));
        let vm = index(self.vms.iter().map(|it| &it.name));
        let mut peers = vec![Vec::new(); self.vms.len()];
        for group in &self.groups {
            let members = group.vms.iter().map(&vm).collect::<Result<Vec<_>>>()?;
            for &member in &members {
                let others = members.iter().filter(|other| **other != member);
                peers[member].extend(others.map(|other| (*other, group.scope == "rack")));
            }
        }
        let standbys = self
            .vms
            .iter()
            .map(|it| it.standby_host.as_ref().map(&host).transpose());
        Ok(Links {
            racks: self
                .hosts
                .iter()
                .map(|it| rack(&it.rack))
                .collect::<Result<_>>()?,
            homes: self
                .vms
                .iter()
                .map(|it| host(&it.host))
                .collect::<Result<_>>()?,
            standbys: standbys.collect::<Result<_>>()?,
            peers,
        })
    }

    /// What each host holds, if the VMs and their standbys are on these hosts.
    pub(super) fn used_mib(&self, owners: &[usize], standbys: &[Option<usize>]) -> Vec<u64> {
        let mut used = vec![0; self.hosts.len()];
        for (index, vm) in self.vms.iter().enumerate() {
            for host in standbys[index].into_iter().chain([owners[index]]) {
                used[host] += vm.mib();
            }
        }
        used
    }

    /// Every VM without a standby must cross its host's link once. That bounds the time in three ways: by the
    /// slowest host, by how many hosts may be out, and by how long the fleet's free space is tied up.
    pub(super) fn bound(&self) -> Bound {
        let links = self.links();
        let used = self.used_mib(&links.homes, &links.standbys);
        let mut leaving = vec![0; self.hosts.len()];
        for (vm, home) in self.vms.iter().zip(links.homes) {
            leaving[home] += vm.mib() * u64::from(vm.standby_host.is_none());
        }
        let (mut slowest, mut out, mut tied_up, mut all_free) = (0.0, 0.0, 0.0, 0.0);
        for (index, host) in self.hosts.iter().enumerate() {
            let mib = leaving[index] as f64;
            let drain = mib / (GOODPUT * mib_per_second(host.link_mbit));
            let free = host.capacity_mib.saturating_sub(used[index]) as f64;
            slowest = f64::max(slowest, drain + host.reboot_s);
            out += drain + host.reboot_s;
            tied_up += mib * (drain / 2.0 + host.reboot_s) + free * (drain + host.reboot_s);
            all_free += free;
        }
        let terms = [
            (out / self.max_hosts_out as f64, "hosts_out"),
            (tied_up / all_free, "spare"),
        ];
        let (seconds, binding) =
            terms.into_iter().fold(
                (slowest, "slowest_host"),
                |a, b| if b.0 > a.0 { b } else { a },
            );
        Bound {
            seconds,
            binding: binding.into(),
            least_mib_sent: leaving.iter().sum(),
        }
    }
}
