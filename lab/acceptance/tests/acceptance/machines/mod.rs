//! VMs whose machines are libvirt's domains. The cluster, the libvirt services and the hook are real, and
//! `fake-virsh` stands in for libvirt. The domains use NBD, so that a test can act as their guests.

mod arrivals;
mod evacuations;
mod failovers;
mod faults;
mod power_off;
mod random;
mod reboots;
mod restarts;
mod restored_registry;
mod saved_memory;
mod starts;
mod upgrades;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidewater_acceptance::Connection;
use tidewater_rig::{Builder, Cluster, Process, Role, TIMEOUT, built_binary, wait_for, wait_until};

use crate::harness::{ClusterExt, run_scenario, three_hosts, words};

const VIRSH: &str = env!("CARGO_BIN_EXE_fake-virsh");
const HOSTS: [&str; 3] = ["ash", "birch", "cedar"];
const LOCAL_DISK: &str = "<disk type='file'><source file='/images/web.raw'/></disk>";
/// An operator's word, without which no failover starts a domain on NBD.
const NO_OVERLAYS: &str =
    "<metadata><overlays xmlns='urn:tidewater:overlays'>never</overlays></metadata>";

/// The libvirt services of a cluster's three hosts, each of which has 4 GiB for VMs.
struct Libvirt<'a> {
    cluster: &'a Cluster,
    services: Mutex<BTreeMap<String, Process>>,
}

fn with_libvirt(scenario: impl FnOnce(&Cluster, &Libvirt) -> Result<()>) -> Result<()> {
    run_with_libvirt(three_hosts()?, scenario)
}

fn run_with_libvirt(
    builder: Builder,
    scenario: impl FnOnce(&Cluster, &Libvirt) -> Result<()>,
) -> Result<()> {
    run_scenario(builder, |cluster| {
        let services = Mutex::default();
        let libvirt = Libvirt { cluster, services };
        for host in HOSTS {
            libvirt.start_service(host, "--memory 4G")?;
        }
        scenario(cluster, &libvirt)
    })
}

impl Libvirt<'_> {
    fn path(&self, host: &str, file: &str) -> PathBuf {
        self.cluster.sandbox().path("libvirt").join(host).join(file)
    }

    /// Starts the service on `host` in place of any that runs, and waits until it reports.
    fn start_service(&self, host: &str, options: &str) -> Result<()> {
        self.start_service_of(&built_binary()?, host, options)
    }

    /// Likewise with another executable, which the hook then runs too.
    fn start_service_of(&self, binary: &Path, host: &str, options: &str) -> Result<()> {
        self.kill_service(host);
        let name = format!("libvirt-{host}");
        let joinings = || {
            let log = fs::read_to_string(self.cluster.sandbox().log_path(&name));
            log.unwrap_or_default().matches("reporting to the").count()
        };
        let before = joinings();
        self.spawn_service(binary, host, options)?;
        wait_until("the service to report", TIMEOUT, || Ok(joinings() > before))
    }

    /// Starts the service on `host`, which has none, and does not wait.
    fn spawn_service(&self, binary: &Path, host: &str, options: &str) -> Result<()> {
        let controllers = self.cluster.with_role(Role::Controller);
        let controllers = Vec::from_iter(controllers.map(|it| it.listen_address().to_string()));
        let security = match self.cluster.issue("libvirt", host) {
            Ok(directory) => format!("--tls {}", directory.display()),
            Err(_) => "--insecure".to_owned(),
        };
        let directory = self.path(host, "");
        let shared = format!(
            "--name {host} --controller {} {security} --run-dir {} --state-dir {} --vhost-dir {}",
            controllers.join(","),
            directory.join("run").display(),
            directory.join("state").display(),
            self.cluster.node(host).data_dir().join("vhost").display(),
        );
        fs::create_dir_all(&directory)?;
        let hook = format!("exec {} libvirt-hook {shared} -- \"$@\"", binary.display());
        fs::write(directory.join("hook"), hook)?;
        let name = format!("libvirt-{host}");
        let mut command = self.cluster.node(host).place().command(binary);
        (command
            .arg("libvirt")
            .args(words(&shared))
            .args(words(options)))
        .args(["--virsh", VIRSH, "--connect"])
        .arg(directory)
        .env("TIDEWATER_LIBVIRT_LOG_DIR", self.path(host, "logs"))
        .arg("--peer-uri")
        .arg(self.path("{host}", ""));
        let process = self.cluster.sandbox().spawn(&name, &mut command)?;
        self.services.lock().insert(host.to_owned(), process);
        Ok(())
    }

    fn kill_service(&self, host: &str) {
        self.services.lock().remove(host);
    }

    fn command(&self, host: &str) -> Command {
        let mut command = Command::new(VIRSH);
        command.arg("--connect").arg(self.path(host, ""));
        command
    }

    /// Runs `virsh LINE` on `host`. Its error has all that it printed.
    fn virsh(&self, host: &str, line: &str) -> Result<()> {
        let output = self
            .command(host)
            .args(words(line))
            .stdin(Stdio::null())
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    /// Runs a plain `virsh migrate`, as an operator would.
    fn migrate(&self, vm: &str, from: &str, to: &str) -> Result<()> {
        let there = self.path(to, "");
        let options = "--live --persistent --undefinesource --desturi";
        self.virsh(
            from,
            &format!("migrate --domain {vm} {options} {}", there.display()),
        )
    }

    /// Creates or removes one of the files that steer the migrations from `host`.
    fn set(&self, host: &str, switch: &str, is_on: bool) -> Result<()> {
        match is_on {
            true => Ok(fs::write(self.path(host, switch), "")?),
            false => Ok(fs::remove_file(self.path(host, switch))?),
        }
    }

    /// Creates disks on `owner`, and defines a domain of 1 GiB on `host` that uses them.
    fn define(&self, vm: &str, host: &str, disks: &[&str], owner: &str) -> Result<()> {
        self.put_definition(vm, host, &self.create_disks(vm, host, disks, owner)?)?;
        self.await_vm(vm, host, "shut_off").map(drop)
    }

    /// Creates disks on `owner`, attaches them to `host`, and returns their elements for a definition.
    fn create_disks(&self, vm: &str, host: &str, disks: &[&str], owner: &str) -> Result<String> {
        let mut devices = String::new();
        for disk in disks {
            (self.cluster).operate(&format!(
                "disk create {disk} --size 64M --host {owner} --vm {vm}"
            ))?;
            let attached = self
                .cluster
                .operate(&format!("disk attach {disk} --host {host}"))?;
            let export = &attached["nbd_export"];
            devices +=
                &format!("<disk type='network'><source protocol='nbd' name={export}/></disk>");
        }
        Ok(devices)
    }

    fn put_definition(&self, vm: &str, host: &str, devices: &str) -> Result<()> {
        let memory = "<memory unit='KiB'>1048576</memory>";
        let xml = format!(
            "<domain>{NO_OVERLAYS}<name>{vm}</name>{memory}<devices>{devices}</devices></domain>"
        );
        fs::create_dir_all(self.path(host, vm))?;
        fs::write(self.path(host, vm).join("draft"), xml)?;
        Ok(fs::rename(
            self.path(host, vm).join("draft"),
            self.path(host, vm).join("stored"),
        )?)
    }

    /// Like [`Libvirt::define`], and starts the domain.
    fn boot(&self, vm: &str, host: &str, disks: &[&str], owner: &str) -> Result<()> {
        self.define(vm, host, disks, owner)?;
        self.virsh(host, &format!("start --domain {vm}"))?;
        self.await_vm(vm, host, "running")?;
        self.write(vm, host, 1)
    }

    fn has(&self, vm: &str, host: &str, file: &str) -> bool {
        self.path(host, vm).join(file).exists()
    }

    /// Waits until the service has stamped the guest of `vm`, which has been booted on `host` and has connected.
    fn await_stamp(&self, vm: &str, host: &str) -> Result<()> {
        wait_until("the stamp", TIMEOUT, || {
            let run = self.cluster.operate(&format!("disk show {vm}"))?["holder"]["run"].clone();
            Ok(fs::read_to_string(self.path(host, vm).join("stamp"))?.contains(text(&run)))
        })
    }

    /// Saves the memory of `vm`, as `virsh managedsave` does.
    fn save(&self, vm: &str, host: &str) -> Result<()> {
        self.set(host, &format!("{vm}/saved"), true)?;
        self.virsh(host, &format!("destroy --domain {vm}"))
    }

    /// Connects to each disk as the domain's hypervisor on `host` would.
    fn connect(&self, vm: &str, host: &str) -> Result<Vec<Connection>> {
        let xml = fs::read_to_string(self.path(host, vm).join("live"))?;
        let address = self.cluster.node(host).nbd_address();
        let open = |export: &str| {
            let (disk, _) = export["follow/".len()..]
                .split_once('@')
                .context("a plain export")?;
            Connection::open(
                &self
                    .cluster
                    .guest_uri(&format!("nbd://{address}/{export}"), disk)?,
            )
        };
        xml.split('"')
            .filter(|it| it.starts_with("follow/"))
            .map(open)
            .collect()
    }

    /// Acts as the guest on `host`: checks that each disk has what the previous turn wrote, and writes.
    fn write(&self, vm: &str, host: &str, turn: u8) -> Result<()> {
        for disk in self.connect(vm, host)? {
            ensure!(
                disk.read(8192, 512)? == vec![turn - 1; 512],
                "{vm} has lost a write"
            );
            disk.write(8192, &[turn; 512])?;
        }
        Ok(())
    }

    /// Waits until `vm show` has the machine in `state` on `host`, with its definition stored.
    fn await_vm(&self, vm: &str, host: &str, state: &str) -> Result<Value> {
        self.await_shown(vm, |shown| {
            let machine = &shown["machine"];
            shown["host"] == host && machine["state"] == state && machine["has_definition"] == true
        })
    }

    fn await_shown(&self, vm: &str, is_due: impl Fn(&Value) -> bool) -> Result<Value> {
        wait_for(&format!("a change of {vm}"), TIMEOUT, || {
            let shown = self.cluster.operate(&format!("vm show {vm}"))?;
            ensure!(is_due(&shown), "{shown}");
            Ok(shown)
        })
    }

    /// Waits until the VM and all its disks are on `host`, and checks that nothing of it is anywhere else.
    fn await_only_on(&self, vm: &str, host: &str, state: &str) -> Result<()> {
        let shown = self.await_shown(vm, |shown| {
            let is_here = shown["host"] == host && shown["disk_hosts"] == json!([host]);
            is_here && shown["machine"]["state"] == state && shown["moving"].is_null()
        })?;
        for other in HOSTS.into_iter().filter(|other| *other != host) {
            wait_until(&format!("{vm} to leave {other}"), TIMEOUT, || {
                Ok(!self.has(vm, other, "live") && !self.has(vm, other, "stored"))
            })?;
        }
        for disk in shown["disks"].as_array().context("no disks")? {
            let disk = self.cluster.operate(&format!("disk show {}", text(disk)))?;
            let mut attached = disk["attached"].as_array().into_iter().flatten();
            ensure!(attached.all(|attached| attached == host), "{disk}");
        }
        Ok(())
    }

    fn await_alert(&self, words: &str) -> Result<()> {
        wait_for("an alert", TIMEOUT, || {
            let alerts = format!("{:?}", self.cluster.cli().alerts()?);
            ensure!(alerts.contains(words), alerts);
            Ok(())
        })
    }

    fn host_of(&self, vm: &str) -> Result<String> {
        Ok(text(&self.cluster.operate(&format!("vm show {vm}"))?["host"]).to_owned())
    }

    /// Waits until `vm` is migrating to some host and has passed that host's hook, and returns the host.
    fn await_incoming(&self, vm: &str) -> Result<&'static str> {
        wait_for("a migration to begin", TIMEOUT, || {
            let is_receiving =
                |host: &&str| self.has(vm, host, "incoming") && self.has(vm, host, "live");
            HOSTS.into_iter().find(is_receiving).context("none has")
        })
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
