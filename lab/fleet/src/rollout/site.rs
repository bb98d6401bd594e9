//! A described fleet as real agents, each on a file system of its size and behind a link of its rate.
//!
//! Guests reach their disks through one more agent, which holds nothing and is not patched. The racks' uplinks are
//! capped only by `rack set`.

use std::fs::File;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tidewater_rig::{
    Cluster, FileSystem, Node, Role, StandbyState, TIMEOUT, built_binary, wait_for,
};

use super::description::{Description, Host, MIB, Vm};

const GATEWAY: &str = "gateway";
/// How many commands are run at once.
const COMMANDS_AT_ONCE: usize = 4;

pub(super) struct Site<'a> {
    pub fleet: &'a Description,
    pub cluster: Cluster,
}

/// The names of the disks of `vm`, each with its size in bytes.
pub(super) fn disks_of(vm: &Vm) -> impl Iterator<Item = (String, u64)> {
    let sizes = vm.disks_mib.iter().enumerate();
    sizes.map(|(index, mib)| (format!("{}-{index}", vm.name), mib * MIB))
}

fn in_parallel<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let parts = items.chunks(items.len().div_ceil(COMMANDS_AT_ONCE).max(1));
        let threads =
            Vec::from_iter(parts.map(|part| scope.spawn(|| part.iter().try_for_each(&work))));
        threads
            .into_iter()
            .try_for_each(|it| it.join().expect("the work does not panic"))
    })
}

/// Fills the node's empty file system until `bytes` are left, since `mkfs` can't be told what to leave.
fn leave_only(node: &Node, bytes: u64) -> Result<()> {
    let space = statvfs(node.data_dir())?;
    let free_bytes = space.f_bavail * space.f_frsize;
    ensure!(
        free_bytes > bytes,
        "the file system of {} is too small",
        node.name()
    );
    let filler = File::create(node.data_dir().with_file_name("excess"))?;
    fallocate(&filler, FallocateFlags::empty(), 0, free_bytes - bytes)?;
    Ok(filler.sync_all()?)
}

impl<'a> Site<'a> {
    /// Starts the agents.
    pub(super) fn start(fleet: &'a Description, under: &Path) -> Result<Self> {
        let mut builder = Cluster::builder(built_binary()?)
            .under(under)
            .file_systems(FileSystem::Ext4, 1 << 30)
            .host(GATEWAY, GATEWAY);
        for host in &fleet.hosts {
            // ext4 takes a tenth of a small device, and a journal.
            let device_bytes = fleet.usable_bytes(host) / 8 * 9 + 17 * MIB;
            builder = builder
                .host(&host.name, &host.rack)
                .sized(&host.name, host.link_mbit, device_bytes)
                .args(
                    &*host.name,
                    &["--uplink", &format!("{}Mbit", host.link_mbit)],
                );
        }
        let cluster = builder.build()?;
        for host in &fleet.hosts {
            let node = cluster.node(&host.name);
            leave_only(node, fleet.usable_bytes(host))?;
            cluster
                .network()
                .limit_ingress(node.place(), host.link_mbit)?;
        }
        cluster.nodes().iter().try_for_each(Node::start)?;
        cluster.wait_until_up()?;
        Ok(Self { fleet, cluster })
    }

    fn run(&self, arguments: &[&str]) -> Result<()> {
        Ok(self.cluster.cli().run(arguments)?)
    }

    /// Sets the racks' uplinks, makes the empty disks, and states which VMs must stay apart.
    pub(super) fn furnish(&self) -> Result<()> {
        self.run(&["host", "cordon", GATEWAY])?;
        in_parallel(&self.fleet.vms, |vm| {
            disks_of(vm).try_for_each(|(disk, bytes)| {
                self.run(&[
                    "disk",
                    "create",
                    &disk,
                    "--size",
                    &bytes.to_string(),
                    "--host",
                    &vm.host,
                    "--vm",
                    &vm.name,
                ])
            })
        })?;
        for rack in &self.fleet.racks {
            self.run(&[
                "rack",
                "set",
                &rack.name,
                "--uplink",
                &format!("{}Mbit", rack.uplink_mbit),
            ])?;
        }
        in_parallel(&self.fleet.groups, |group| {
            (group.vms.iter()).try_for_each(|vm| {
                self.run(&[
                    "vm",
                    "set",
                    vm,
                    "--apart",
                    &group.name,
                    "--scope",
                    &group.scope,
                ])
            })
        })
    }

    pub(super) fn protect(&self) -> Result<()> {
        in_parallel(&self.fleet.vms, |vm| {
            (vm.standby_host.iter())
                .try_for_each(|host| self.run(&["vm", "protect", &vm.name, "--to", host]))
        })?;
        self.await_standbys()
    }

    fn await_standbys(&self) -> Result<()> {
        wait_for("the standbys to be current", 4 * TIMEOUT, || {
            for disk in self.cluster.cli().disks()? {
                ensure!(
                    disk.standby
                        .iter()
                        .all(|it| it.state == StandbyState::Current),
                    "{disk:?}"
                );
            }
            Ok(())
        })
    }

    /// Fails unless every standby has caught up, and equals its disk.
    pub(super) fn verify_standbys(&self) -> Result<()> {
        self.await_standbys()?;
        in_parallel(&self.fleet.vms, |vm| {
            let mut protected = disks_of(vm).filter(|_| vm.standby_host.is_some());
            protected.try_for_each(|(disk, _)| self.run(&["disk", "verify", &disk]))
        })
    }

    pub(super) fn guest_uri(&self, disk: &str) -> String {
        self.cluster.node(GATEWAY).follow_uri(disk)
    }

    /// Shuts `host` down in good order, and starts it again when its reboot is over. Returns what its link had sent.
    pub(super) fn reboot(&self, host: &Host) -> Result<u64> {
        let (began, node) = (Instant::now(), self.cluster.node(&host.name));
        let sent_bytes = node.place().traffic()?.sent_bytes;
        self.cluster.shut_down_machine(&host.name)?;
        let pause = |share: f64| {
            thread::sleep(
                Duration::from_secs_f64(share * host.reboot_s).saturating_sub(began.elapsed()),
            )
        };
        pause(0.75);
        node.restore_power()?;
        self.cluster
            .network()
            .limit_ingress(node.place(), host.link_mbit)?;
        pause(1.0);
        node.start()?;
        Ok(sent_bytes)
    }

    /// What the hosts' links have sent since each last booted, with headers.
    pub(super) fn sent_bytes(&self) -> Result<u64> {
        let hosts = self
            .cluster
            .with_role(Role::Agent)
            .filter(|node| node.name() != GATEWAY);
        hosts
            .map(|node| Ok(node.place().traffic()?.sent_bytes))
            .sum()
    }
}
