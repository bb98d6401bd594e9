//! Ordinary maintenance, and the failure of a whole site's power, need no operator as long as every
//! host returns.

use std::path::PathBuf;
use std::thread;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern, Writing};
use tidewater_device::Request;
use tidewater_rig::{
    Builder, Cluster, CopyRole, Move, MoveState, Node, PowerLoss, Role, StandbyState, Store,
    TIMEOUT, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};
use crate::reverted_machines::with_machines;

/// The disks, which all begin on `ash` and have any replica on `birch`.
const DISKS: [&str; 4] = ["plain", "moving", "async", "sync"];
/// The part of each disk that its guest checks. One more MiB follows it.
const CHECKED_BYTES: u64 = 64 * MIB;

/// One disk of each kind, with their guests.
struct Site<'a> {
    cluster: &'a Cluster,
    guests: Vec<(&'static str, Guest)>,
    held: Move,
}

impl<'a> Site<'a> {
    fn populate(cluster: &'a Cluster) -> Result<Self> {
        let mut guests = Vec::new();
        for disk in DISKS {
            let created = cluster
                .cli()
                .disk_create(disk, CHECKED_BYTES + MIB, "ash")?;
            let layout = Layout::scattered(CHECKED_BYTES, 16 * MIB);
            guests.push((disk, Guest::install(layout, &created.attach_uri)?));
        }
        cluster.operate("standby add async --to birch")?;
        cluster.operate("standby add sync --to birch --sync")?;
        let held = cluster.hold("moving", "birch")?;
        let site = Self {
            cluster,
            guests,
            held,
        };
        site.await_standbys()?;
        Ok(site)
    }

    fn await_standbys(&self) -> Result<()> {
        for disk in ["async", "sync"] {
            let cli = self.cluster.cli();
            cli.wait_for_standby(disk, StandbyState::Current)?;
        }
        Ok(())
    }

    /// Starts every guest with `start`, which is given the disk's `follow/` export on `host`.
    fn start_guests(
        &self,
        host: &str,
        start: impl Fn(&Guest, &str, Pattern) -> Result<Writing>,
    ) -> Result<Vec<Writing>> {
        let host = self.cluster.node(host);
        let guests = self.guests.iter();
        guests
            .map(|(disk, guest)| start(guest, &host.follow_uri(disk), Pattern::FlushHeavy))
            .collect()
    }

    /// The images of all copies that are in use. A replica that starts over gets a new one.
    fn images(&self) -> Result<Vec<PathBuf>> {
        let disks = self.cluster.cli().disks()?.into_iter();
        let copies = disks.flat_map(|disk| disk.copies);
        let in_use = copies.filter(|copy| copy.role != CopyRole::Stale);
        Ok(in_use.map(|copy| copy.path).collect())
    }

    /// Checks that every disk is served with all of its guest's writes, and that neither a wait nor
    /// a kept copy is left.
    fn ensure_all_is_well(&self) -> Result<()> {
        self.await_standbys()?;
        for (disk, guest) in &self.guests {
            let owner = self.cluster.cli().disk(disk)?.owner;
            self.cluster.ensure_owner(disk, &owner, guest)?;
        }
        wait_for("nothing to need an operator", TIMEOUT, || {
            let disks = self.cluster.cli().disks()?;
            ensure!(disks.iter().all(|disk| disk.waiting.is_none()), "{disks:?}");
            let mut alerts = self.cluster.cli().alerts()?;
            alerts.retain(|alert| ["disk_waiting", "copy_kept"].contains(&&*alert.kind));
            ensure!(alerts.is_empty(), "{alerts:?}");
            Ok(())
        })
    }

    /// Checks that the same replicas as before catch up, and that the held move completes.
    fn ensure_replicas_carry_on(&self, images: &[PathBuf]) -> Result<()> {
        let cli = self.cluster.cli();
        self.ensure_all_is_well()?;
        cli.wait_for_move(&self.held.id, MoveState::Ready)?;
        assert_eq!(self.images()?, images);
        cli.move_complete(&self.held.id, &["--wait"])?;
        for disk in ["async", "sync"] {
            cli.disk_verify(disk)?;
        }
        self.ensure_all_is_well()
    }

    /// Cuts the power of every machine, while each disk has writes in flight and unflushed.
    fn fail_power(&self) -> Result<()> {
        let mut writers = Vec::new();
        for disk in DISKS {
            let guest = Connection::open(&self.cluster.node("ash").copy_uri(disk))?;
            guest.execute(Request::Flush)?;
            let (has_begun, begun) = std::sync::mpsc::channel();
            // The thread is never joined, because a guest hears nothing from a host without power.
            thread::spawn(move || -> Result<()> {
                for block in (0..=u8::MAX).cycle() {
                    guest.write(CHECKED_BYTES + u64::from(block) * 4096, &[block; 4096])?;
                    if block == u8::MAX {
                        has_begun.send(()).ok();
                    }
                }
                Ok(())
            });
            writers.push(begun);
        }
        writers.iter().try_for_each(|begun| begun.recv())?;
        self.cluster.nodes().iter().try_for_each(Node::pause)?;
        let mut nodes = self.cluster.nodes().iter();
        nodes.try_for_each(|node| node.cut_power(PowerLoss::Total))
    }
}

fn wait_for_more(writers: &mut [Writing]) -> Result<()> {
    writers.iter_mut().try_for_each(Writing::wait_for_more)
}

fn on_etcd(hosts: Builder) -> Builder {
    hosts.store(Store::Etcd { members: 3 }).controllers(2)
}

fn await_etcd(cluster: &Cluster) -> Result<()> {
    wait_until("every member of etcd to serve", TIMEOUT, || {
        let mut members = cluster.with_role(Role::Etcd);
        Ok(members.all(|member| cluster.is_etcd_member_healthy(member.name())))
    })
}

fn restart_each_process_in_turn(cluster: &Cluster) -> Result<()> {
    let site = Site::populate(cluster)?;
    let images = site.images()?;
    let mut writers = site.start_guests("cedar", Guest::start_reconnecting)?;
    for node in cluster.nodes() {
        node.stop()?;
        node.start()?;
        await_etcd(cluster)?;
        cluster.wait_until_up()?;
        wait_for_more(&mut writers)?;
    }
    writers.into_iter().try_for_each(Writing::stop)?;
    site.ensure_replicas_carry_on(&images)
}

#[test]
fn nothing_waits_in_a_rolling_restart_with_the_embedded_store() -> Result<()> {
    run_scenario(three_hosts()?, restart_each_process_in_turn)
}

#[test]
fn nothing_waits_in_a_rolling_restart_with_etcd() -> Result<()> {
    run_scenario(on_etcd(three_hosts()?), restart_each_process_in_turn)
}

/// Evacuates the rack of `ash` and `birch`, reboots both at once, and moves the disks back. The
/// guests run in the other rack, and see no error.
fn patch_a_rack(hosts: Builder) -> Result<()> {
    with_machines(hosts.host("douglas", "south"), |cluster| {
        const RACK: [&str; 2] = ["ash", "birch"];
        let site = Site::populate(cluster)?;
        cluster.cli().move_abort(&site.held.id)?;
        let mut writers = site.start_guests("cedar", Guest::start)?;
        cluster.cli().evacuate(&["--rack", "north", "--wait"])?;
        wait_for("the rack to be safe to power off", TIMEOUT, || {
            let hosts = cluster.cli().hosts()?;
            let mut in_rack = hosts.iter().filter(|host| host.rack == "north");
            let is_safe = in_rack.all(|host| host.other["safe_to_power_off"] == true);
            ensure!(is_safe, "{hosts:?}");
            Ok(())
        })?;
        for host in RACK {
            cluster.shut_down_machine(host)?;
        }
        wait_for_more(&mut writers)?;
        for host in RACK {
            cluster.start_machine(host)?;
        }
        await_etcd(cluster)?;
        cluster.wait_until_up()?;
        // Its last report before the shutdown can make ash count as up. This waits for a new one.
        cluster.operate("host wait ash --safe")?;
        for host in RACK {
            cluster.operate(&format!("host uncordon {host}"))?;
        }
        for disk in DISKS {
            cluster.move_to(disk, "ash")?;
        }
        wait_for_more(&mut writers)?;
        writers.into_iter().try_for_each(Writing::stop)?;
        site.ensure_all_is_well()
    })
}

#[test]
fn nothing_waits_when_a_rack_is_patched() -> Result<()> {
    patch_a_rack(three_hosts()?)
}

#[test]
fn nothing_waits_when_the_rack_of_the_only_controller_is_patched() -> Result<()> {
    patch_a_rack(three_hosts()?.machine("ash", &["controller-0"]))
}

#[test]
fn nothing_waits_when_a_rack_with_a_controller_and_an_etcd_member_is_patched() -> Result<()> {
    patch_a_rack(on_etcd(three_hosts()?).machine("ash", &["controller-0", "etcd-0"]))
}

fn every_host_returns(cluster: &Cluster) -> Result<()> {
    let site = Site::populate(cluster)?;
    let images = site.images()?;
    site.fail_power()?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_until_up()?;
    site.ensure_replicas_carry_on(&images)
}

#[test]
fn nothing_waits_after_a_power_failure_with_the_embedded_store() -> Result<()> {
    with_machines(three_hosts()?, every_host_returns)
}

#[test]
fn nothing_waits_after_a_power_failure_with_etcd() -> Result<()> {
    with_machines(on_etcd(three_hosts()?), every_host_returns)
}

#[test]
fn one_waiver_starts_every_disk_whose_owner_has_returned_from_a_power_failure() -> Result<()> {
    with_machines(three_hosts()?, |cluster| {
        let site = Site::populate(cluster)?;
        let bystander = cluster.small_disk("bystander", "cedar")?;
        let stranded = cluster.small_disk("stranded", "birch")?;
        site.fail_power()?;
        let mut others = cluster.nodes().iter().filter(|node| node.name() != "birch");
        others.try_for_each(Node::start)?;
        wait_for("every disk to wait for birch", TIMEOUT, || {
            for disk in cluster.cli().disks()? {
                assert_ne!(disk.other["serving"], true, "{} is served", disk.name);
                let waiting = disk.waiting.context("a disk does not wait")?;
                ensure!(waiting.hosts == ["birch"], "{waiting:?}");
            }
            ensure!(cluster.alert_kinds()?.contains(&"disk_waiting".into()));
            Ok(())
        })?;

        cluster.operate("host waive --silent")?;
        for (disk, guest) in &site.guests {
            cluster.ensure_owner(disk, "ash", guest)?;
        }
        cluster.ensure_owner("bystander", "cedar", &bystander)?;
        let writers = site.start_guests("cedar", Guest::start)?;
        writers.into_iter().try_for_each(Writing::stop)?;

        // The replicas on `birch` may be ahead by unflushed writes, so they may be kept.
        cluster.node("birch").start()?;
        cluster.ensure_owner("stranded", "birch", &stranded)?;
        site.await_standbys()?;
        for (disk, guest) in &site.guests {
            cluster.ensure_owner(disk, "ash", guest)?;
        }
        Ok(())
    })
}
