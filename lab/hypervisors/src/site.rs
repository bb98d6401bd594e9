//! The hosts, and what an operator does to the VMs on them.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tidewater_guests::{Firmware, make_boot_disk, make_boot_files, repository};
use tidewater_rig::{
    Authority, Cli, Container, Containers, Run, TIMEOUT, built_binary, have_root, wait_for,
    wait_until,
};

use crate::console::Vm;
use crate::domain::{self, KERNEL_OPTIONS, Storage};

/// The hosts' names. Each has an agent, a controller, a member of etcd and libvirtd.
pub const HOSTS: [&str; 3] = ["ash", "birch", "cedar"];

/// Each host has a rack to itself, so that etcd keeps its majority while a rack is down.
const RACKS: [&str; 3] = ["north", "east", "south"];

/// The size of each test VM's disks.
const DISK_SIZE: &str = "64M";

/// One command may wait for several emulated VMs to migrate, on a machine that is busy.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);

/// Makes a key with which root on any host may log in to the others.
const MAKE_SSH_KEY: &str = "
mkdir ssh
ssh-keygen -q -t ed25519 -N '' -f ssh/id_ed25519
cp ssh/id_ed25519.pub ssh/authorized_keys
printf '%s\\n' 'StrictHostKeyChecking no' 'LogLevel ERROR' 'ConnectTimeout 5' >ssh/config
";

/// A running cluster of three hosts.
#[derive(Debug)]
pub struct Site {
    hosts: Vec<Container>,
    cli: Cli,
    authority: Authority,
    containers: Containers,
}

impl Site {
    /// Starts the hosts, runs `scenario`, and keeps the logs if it fails. Without root the scenario
    /// is skipped.
    ///
    /// `TIDEWATER_LIBVIRT_ROOT=libvirt-stock` selects the Debian release's own libvirt and QEMU.
    pub fn run(scenario: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        Self::run_with(built_binary, scenario)
    }

    /// Like [`Site::run`], but the hosts and the operator begin with the executable that `binary` returns.
    pub fn run_with(
        binary: fn() -> Result<PathBuf>,
        scenario: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        if !have_root() {
            return Ok(());
        }
        let root = env::var("TIDEWATER_LIBVIRT_ROOT");
        let containers = Containers::with_root(root.as_deref().unwrap_or("libvirt"))?;
        let started = start(&containers, binary()?);
        let (hosts, cli, authority) = containers.sandbox().explain(started)?;
        let site = Self {
            hosts,
            cli,
            authority,
            containers,
        };
        let result = site.await_hosts().and_then(|()| scenario(&site));
        if result.is_err() {
            // Only these logs say why a QEMU has crashed. A host may have none, or no power.
            for host in &site.hosts {
                let kept = format!("/var/log/sandbox/{}-qemu.log", host.name());
                let _none = host.shell(&format!("cat /var/log/libvirt/qemu/*.log >{kept}"));
            }
        }
        site.containers.sandbox().explain(result)
    }

    /// The operator's command line, on a workstation that is none of the hosts.
    pub fn cli(&self) -> &Cli {
        &self.cli
    }

    /// The cluster's certificate authority. What it issues has the same path on every host.
    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    /// The hosts' network, power supply, logs and shared directory.
    pub fn containers(&self) -> &Containers {
        &self.containers
    }

    /// One of [`HOSTS`], on which a test can run `virsh` and `systemctl`.
    ///
    /// # Panics
    /// If there is no such host.
    pub fn host(&self, name: &str) -> &Container {
        let found = self.hosts.iter().find(|host| host.name() == name);
        found.unwrap_or_else(|| panic!("{name} is not one of {HOSTS:?}"))
    }

    /// Runs a shell script on all the hosts at once.
    pub fn on_every_host(&self, script: &str) -> Result<()> {
        on_each(&self.hosts, |host| host.shell(script)).map(drop)
    }

    /// Boots an operator's workstation. It has the package, and may log in to the hosts. Its
    /// `/etc/profile` tells `tidewater` where the cluster is.
    pub fn boot_workstation(&self) -> Result<Container> {
        let workstation = self.containers.boot("desk")?;
        let address = |host: &Container| format!("{}:7400", host.place().address());
        let controllers: Vec<_> = self.hosts.iter().map(address).collect();
        workstation.shell(&format!(
            "cd {}; cat hosts >/etc/hosts; cp -rT ssh /root/.ssh; dpkg --install tidewater.deb
             echo export TIDEWATER_CONTROLLER={} TIDEWATER_TLS={} >>/etc/profile",
            self.containers.shared_directory().display(),
            controllers.join(","),
            self.authority.issue("operator", "desk", None)?.display()
        ))?;
        Ok(workstation)
    }

    /// Waits until the controllers count every host as up.
    pub fn await_hosts(&self) -> Result<()> {
        wait_until("every host to be up", TIMEOUT, || {
            Ok(self.cli.hosts()?.iter().filter(|host| host.up).count() == HOSTS.len())
        })
    }

    /// Creates Tidewater disks with empty file systems on `host`, and boots a VM that uses them. The
    /// domain starts with its host, as a production VM would.
    pub fn start_vm(&self, name: &str, host: &str, disks: &[&str]) -> Result<Vm> {
        let create = |disk: &&str| {
            self.import(
                name,
                host,
                disk,
                &self.make_image(host, disk, "raw")?,
                false,
            )
        };
        let disks: Vec<_> = disks.iter().map(create).collect::<Result<_>>()?;
        self.start_domain(name, host, &disks)
    }

    /// Like [`Site::start_vm`], but `firmware` boots the VM from its disk `NAME-boot`, and its files are on `NAME`.
    /// It reaches both over NBD or over vhost-user.
    pub fn start_vm_from_disk(
        &self,
        name: &str,
        host: &str,
        firmware: Firmware,
        is_on_nbd: bool,
    ) -> Result<Vm> {
        let files = self.containers.shared_directory().join(name);
        make_boot_files(&files, include_str!("init.sh"))?;
        let (image, boot) = (
            make_boot_disk(&files, KERNEL_OPTIONS)?,
            format!("{name}-boot"),
        );
        let boot_path = format!("/srv/images/{boot}.raw");
        (self.host(host)).shell(&format!(
            "cp --sparse=always {} {boot_path}",
            image.display()
        ))?;
        let data_path = self.make_image(host, name, "raw")?;
        let disks = [
            self.import(name, host, name, &data_path, is_on_nbd)?,
            self.import(name, host, &boot, &boot_path, is_on_nbd)?,
        ];
        self.boot_domain(name, host, &disks, Some(firmware))
    }

    /// Makes a disk of `vm` from the image at `path` on `host`, and attaches it there.
    fn import(
        &self,
        vm: &str,
        host: &str,
        disk: &str,
        path: &str,
        is_on_nbd: bool,
    ) -> Result<Storage> {
        self.host(host).shell(&format!("chown tidewater {path}"))?;
        self.cli.run(&[
            "disk", "import", disk, "--path", path, "--host", host, "--vm", vm,
        ])?;
        let attachment: Value = self.cli.json(&["disk", "attach", disk, "--host", host])?;
        let text = |field| attachment[field].as_str().map(str::to_owned).context(field);
        Ok(match is_on_nbd {
            true => Storage::Nbd {
                socket: text("socket")?.replace(".sock", ".nbd"),
                export: text("nbd_export")?,
            },
            false => Storage::Socket(text("socket")?),
        })
    }

    /// Makes an image on `host` that holds an empty ext4, and returns its path. `format` is `raw` or
    /// `qcow2`.
    pub fn make_image(&self, host: &str, name: &str, format: &str) -> Result<String> {
        let path = format!("/srv/images/{name}.{format}");
        self.host(host).shell(&format!(
            "mkfs.ext4 -q -b 4096 {path}.new {DISK_SIZE}
             qemu-img convert -f raw -O {format} {path}.new {path}
             rm {path}.new; sync {path} /srv/images"
        ))?;
        Ok(path)
    }

    /// Makes a block device on `host` that holds an empty ext4, and returns its path there. The
    /// device exists for as long as the returned file is open, but its path only until a reboot.
    pub fn make_block_device(&self, host: &str, name: &str) -> Result<(String, File)> {
        let backing = self.containers.sandbox().path(&format!("{name}.device"));
        File::create(&backing)?;
        let mut format = Command::new("mkfs.ext4");
        format
            .args(["-q", "-b", "4096"])
            .arg(&backing)
            .arg(DISK_SIZE)
            .run()?;
        let device = wait_for("a free loop device", TIMEOUT, || {
            Command::new("losetup")
                .args(["--find", "--show"])
                .arg(&backing)
                .run()
        })?;
        let device = device.trim();
        // Detaching a device that is in use makes it go when its last user does.
        let open = File::open(device)?;
        Command::new("losetup").args(["--detach", device]).run()?;
        let numbers = Command::new("stat")
            .args(["--format=%Hr %Lr", device])
            .run()?;
        let path = format!("/dev/{name}");
        self.host(host)
            .shell(&format!("mknod {path} b {numbers}"))?;
        Ok((path, open))
    }

    /// Defines a domain on `host` with `disks`, boots it, and waits until it writes.
    pub fn start_domain(&self, name: &str, host: &str, disks: &[Storage]) -> Result<Vm> {
        self.boot_domain(name, host, disks, None)
    }

    fn boot_domain(
        &self,
        name: &str,
        host: &str,
        disks: &[Storage],
        firmware: Option<Firmware>,
    ) -> Result<Vm> {
        let log = self.containers.sandbox().log_path(&format!("vm-{name}"));
        fs::write(&log, "")?;
        let definition = self.definition_path(name);
        let boot_files = self.containers.shared_directory().join("boot");
        fs::write(&definition, domain::xml(name, disks, firmware, &boot_files))?;
        self.host(host).shell(&format!(
            "virsh define {}; virsh autostart {name}; sync -f /srv; virsh start {name}",
            definition.display()
        ))?;
        let vm = Vm {
            name: name.into(),
            log,
            disk_count: disks.len() - usize::from(firmware.is_some()),
        };
        vm.wait_for_boot(1)?;
        Ok(vm)
    }

    /// The file from which a domain was first defined. It has the same path on every host.
    pub fn definition_path(&self, name: &str) -> PathBuf {
        let shared = self.containers.shared_directory();
        shared.join(format!("{name}.xml"))
    }

    /// The hosts that have a definition of the VM. Hosts without power are left out.
    pub fn hosts_defining(&self, vm: &Vm) -> Result<Vec<&str>> {
        self.hosts_listing(vm, "--all --persistent")
    }

    /// The hosts on which libvirt has a QEMU for the VM. Hosts without power are left out.
    pub fn hosts_running(&self, vm: &Vm) -> Result<Vec<&str>> {
        self.hosts_listing(vm, "")
    }

    fn hosts_listing(&self, vm: &Vm, flags: &str) -> Result<Vec<&str>> {
        let mut found = Vec::new();
        for host in self.hosts.iter().filter(|host| host.has_power()) {
            let domains = host.shell(&format!("virsh list --name {flags}"))?;
            if domains.lines().any(|domain| domain == vm.name()) {
                found.push(host.name());
            }
        }
        Ok(found)
    }

    /// The one host that runs the VM.
    pub fn host_of(&self, vm: &Vm) -> Result<&str> {
        match self.hosts_running(vm)?[..] {
            [host] => Ok(host),
            ref hosts => bail!("{} runs on {hosts:?}", vm.name()),
        }
    }

    /// Kills the VM and boots it from its stored definition. The guest then checks all its files
    /// against the disks alone, and must find every version that it had synced.
    pub fn check_after_cold_boot(&self, vm: &Vm) -> Result<()> {
        let (name, boots) = (vm.name(), vm.boots()?);
        let host = self.host(self.host_of(vm)?);
        host.shell(&format!("virsh destroy {name}; virsh start {name}"))?;
        vm.wait_for_boot(boots + 1)
    }
}

/// Boots the hosts while the package is built, and then installs it on all of them.
fn start(containers: &Containers, binary: PathBuf) -> Result<(Vec<Container>, Cli, Authority)> {
    let shared = containers.shared_directory();
    let mut package = Command::new(repository().join("scripts/package"));
    package.arg(&binary).arg(shared.join("tidewater.deb"));
    let mut package = containers.sandbox().spawn("package", &mut package)?;
    make_boot_files(&shared.join("boot"), include_str!("init.sh"))?;
    let hosts = on_each(&HOSTS, |name| containers.boot(name))?;
    ensure!(package.wait()?.success(), "the package was not built");

    let list = |separator, entry: fn(&str, String) -> String| {
        let entry = |host: &Container| entry(host.name(), host.place().address().to_string());
        hosts.iter().map(entry).collect::<Vec<_>>().join(separator)
    };
    let names = list("\n", |name, address| format!("{address} {name}"));
    fs::write(
        shared.join("hosts"),
        format!("127.0.0.1 localhost\n{names}\n"),
    )?;
    let members = list(",", |name, address| {
        format!("{name}=https://{address}:2380")
    });
    let stores = list(",", |_, address| format!("{address}:2379"));
    let controllers = list(",", |_, address| format!("{address}:7400"));

    Command::new(&binary)
        .args(["tls", "init"])
        .arg(shared.join("ca"))
        .run()?;
    hosts[0].shell(&format!("cd {}; {MAKE_SSH_KEY}", shared.display()))?;
    let placed: Vec<_> = hosts.iter().zip(RACKS).collect();
    on_each(&placed, |(host, rack)| {
        host.shell(&format!(
            "name={} address={} rack={rack} shared={}
             members={members} stores={stores} controllers={controllers}
             {}",
            host.name(),
            host.place().address(),
            shared.display(),
            include_str!("install.sh")
        ))
        .with_context(|| {
            let state = host.shell("systemctl list-jobs; ps -eLo pid,stat,etimes,wchan:32,comm");
            format!(
                "{} was not set up. It runs:\n{}",
                host.name(),
                state.unwrap_or_default()
            )
        })
    })?;

    let authority = Authority::adopt(&binary, &shared.join("ca"), shared.join("tls"))?;
    let cli = Cli::outside(binary, &controllers, Some(&authority))?
        .from(&containers.add_client()?)
        .with_timeout(COMMAND_TIMEOUT);
    Ok((hosts, cli, authority))
}

/// Runs `work` on all `items` at once.
fn on_each<I: Sync, T: Send>(items: &[I], work: impl Fn(&I) -> Result<T> + Sync) -> Result<Vec<T>> {
    let work = &work;
    thread::scope(|scope| {
        let spawn = |item| scope.spawn(move || work(item));
        let threads: Vec<_> = items.iter().map(spawn).collect();
        let join = |thread: thread::ScopedJoinHandle<_>| thread.join().expect("it has panicked");
        threads.into_iter().map(join).collect()
    })
}
