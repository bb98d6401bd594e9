//! Containers that boot Debian with systemd, for testing what is installed as a package.
//!
//! Each container has an overlay of a root that `scripts/fetch-root` caches, a file system for its
//! changes, an address on a private bridge, and a cgroup. Its processes are in namespaces whose
//! first process belongs to the sandbox, so the kernel removes them when the sandbox ends, however
//! it ends. Only the cgroup has a name on the machine, and a janitor process removes that.

mod cgroup;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;

use self::cgroup::Cgroup;
use crate::{
    file_system::{FileSystem, LoopMount, MountOptions, PowerLoss},
    network::Network,
    place::Place,
    process::{Process, Run},
    sandbox::Sandbox,
    wait::{TIMEOUT, wait_for, wait_until},
};

/// The size of each container's drive. It is a sparse file, so only what is written takes room.
const DRIVE_BYTES: u64 = 32 << 30;

/// The sandbox is kept in memory if this much is free there. A machine's disk that other tests keep
/// busy would otherwise stall the syncs of several whole operating systems.
const MEMORY_FREE_BYTES_MIN: u64 = 16 << 30;

/// A network of containers, and a directory that they share. It needs root.
#[derive(Debug)]
pub struct Containers {
    network: Network,
    /// The cached root file system, which is never written.
    base: PathBuf,
    sandbox: Sandbox,
}

/// One container. It may reboot itself, and dropping it kills everything in it.
#[derive(Debug)]
pub struct Container {
    name: String,
    place: Place,
    drive: LoopMount,
    data_drive: Option<LoopMount>,
    /// Absent while the power is cut.
    running: Mutex<Option<Running>>,
}

#[derive(Debug)]
struct Running {
    // The fields are dropped in this order, and the cgroup can go only after its processes.
    supervisor: Process,
    cgroup: Cgroup,
}

impl Containers {
    /// Uses the root that has only systemd.
    pub fn new() -> Result<Self> {
        Self::with_root("systemd")
    }

    /// Uses one of the roots that `scripts/fetch-root` knows. Building one that is not cached yet
    /// takes about a minute.
    pub fn with_root(kind: &str) -> Result<Self> {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-root");
        let base = Command::new(script).arg(kind).run()?.trim_end().into();
        let memory = Path::new("/dev/shm");
        let is_roomy = rustix::fs::statvfs(memory)
            .is_ok_and(|space| space.f_bavail * space.f_frsize >= MEMORY_FREE_BYTES_MIN);
        let parent = match is_roomy {
            true => memory.into(),
            false => std::env::temp_dir(),
        };
        let containers = Self {
            network: Network::bridged()?,
            base,
            sandbox: Sandbox::new(&parent)?,
        };
        fs::create_dir(containers.shared_directory())?;
        Ok(containers)
    }

    /// The sandbox that holds the containers' files and logs. Every container has the logs in
    /// `/var/log/sandbox`.
    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox
    }

    /// The containers' network, which can be partitioned.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// A directory that has the same path on this machine and in every container.
    pub fn shared_directory(&self) -> PathBuf {
        self.sandbox.path("shared")
    }

    /// Adds an address on the containers' network, from which a test can reach them.
    pub fn add_client(&self) -> Result<Place> {
        self.network.add(0)
    }

    /// Boots a container with the host name `name`, and waits until systemd has started it up.
    ///
    /// Its `/srv` is directly on its ext4 drive, which also holds the changes to its root. Its
    /// journal is copied to the sandbox's log of the same name.
    pub fn boot(&self, name: &str) -> Result<Container> {
        self.boot_with(name, None)
    }

    /// Like [`Containers::boot`], with a second drive that holds only `/srv/data`.
    pub fn boot_with_data_drive(&self, name: &str) -> Result<Container> {
        self.boot_with(name, Some(self.add_drive(&format!("{name}-data"))?))
    }

    fn add_drive(&self, name: &str) -> Result<LoopMount> {
        let mount_point = self.sandbox.path(name);
        fs::create_dir(&mount_point)?;
        let options = MountOptions {
            kind: FileSystem::Ext4,
            size_bytes: DRIVE_BYTES,
            is_faulty: false,
        };
        LoopMount::create(options, &mount_point)
    }

    fn boot_with(&self, name: &str, data_drive: Option<LoopMount>) -> Result<Container> {
        let container = Container {
            name: name.into(),
            place: self.network.add(0)?,
            drive: self.add_drive(name)?,
            data_drive,
            running: Mutex::default(),
        };
        self.start(&container)?;
        Ok(container)
    }

    /// Cuts a container's power. It loses all that it had not synced, and its peers get no reset.
    pub fn cut_power(&self, container: &Container) -> Result<()> {
        // Unmounting the overlay would sync the drive, so its namespace must outlast the processes.
        let _mounts = File::open(format!("/proc/{}/ns/mnt", container.init_process()?))?;
        self.network.unplug(&container.place)?;
        *container.running.lock() = None;
        (container.drives()).try_for_each(|drive| drive.shut_down(PowerLoss::Total))?;
        container.drives().try_for_each(LoopMount::unmount)
    }

    /// Boots a container whose power was cut, and waits until systemd has started it up.
    pub fn restore_power(&self, container: &Container) -> Result<()> {
        container.drives().try_for_each(LoopMount::mount)?;
        self.network.reboot(&container.place)?;
        self.start(container)
    }

    fn start(&self, container: &Container) -> Result<()> {
        let name = &container.name;
        let cgroup = Cgroup::create(&format!("tidewater-{name}-{:016x}", fastrand::u64(..)))?;
        let mut boot = container.place.command("unshare");
        boot.args(["--mount", "--pid", "--mount-proc", "--kill-child"]);
        boot.args(["sh", "-ec", include_str!("boot.sh"), "boot", name]);
        boot.args([&self.base, &container.drive.mount_point]);
        boot.args([self.shared_directory(), self.sandbox.log_path(name)]);
        boot.args(&cgroup.paths);
        let supervisor = self.sandbox.spawn(&format!("{name}-boot"), &mut boot)?;
        let mut running = Running { supervisor, cgroup };

        wait_until(&format!("systemd to run in {name}"), TIMEOUT, || {
            let has_ended = running.supervisor.exit_status()?.is_some();
            Ok(has_ended || running.cgroup.init_process().is_ok())
        })?;
        ensure!(
            running.supervisor.exit_status()?.is_none(),
            "{name} did not boot"
        );
        *container.running.lock() = Some(running);
        container.await_start_up()
    }
}

impl Container {
    fn drives(&self) -> impl Iterator<Item = &LoopMount> {
        std::iter::once(&self.drive).chain(&self.data_drive)
    }

    /// The container's host name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The container's place on the network.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// Whether the container's power is on.
    pub fn has_power(&self) -> bool {
        self.running.lock().is_some()
    }

    /// Stops every process in the container, as if its machine had been paused. Its connections stay open.
    pub fn pause(&self) -> Result<()> {
        self.signal_all(Signal::STOP)
    }

    /// Lets a paused container go on.
    pub fn resume(&self) -> Result<()> {
        self.signal_all(Signal::CONT)
    }

    fn signal_all(&self, signal: Signal) -> Result<()> {
        let running = self.running.lock();
        let running = running.as_ref().context("the container has no power")?;
        running.cgroup.signal_all(signal);
        Ok(())
    }

    /// A command that runs in the container as root, with none of this process's environment.
    pub fn command(&self, program: &str) -> Result<Command> {
        let mut command = Command::new("nsenter");
        command.arg(format!("--target={}", self.init_process()?));
        command.args([
            "--mount", "--uts", "--ipc", "--net", "--pid", "--root", "--wd",
        ]);
        command.args([
            "env",
            "--ignore-environment",
            "HOME=/root",
            "PATH=/usr/sbin:/usr/bin",
            program,
        ]);
        Ok(command)
    }

    /// Runs a shell script in the container, stops at its first failure, and returns its output. A
    /// script that hangs is ended after [`TIMEOUT`].
    pub fn shell(&self, script: &str) -> Result<String> {
        let mut command = self.command("timeout")?;
        command.arg(TIMEOUT.as_secs().to_string());
        command.args(["sh", "-ec", script]).run()
    }

    /// One property of a systemd unit, such as its `ActiveState`.
    pub fn unit_property(&self, unit: &str, property: &str) -> Result<String> {
        let value = self.shell(&format!(
            "systemctl show --value --property={property} {unit}"
        ))?;
        Ok(value.trim_end().into())
    }

    /// A random number that changes each time the container boots.
    pub fn boot_id(&self) -> Result<String> {
        // No command may enter a container that is shutting down. systemd would stop it with SIGSTOP,
        // which makes `nsenter` stop too, and the container cannot end until `nsenter` has reaped it.
        let init = self.init_process()?;
        let path = format!("/proc/{init}/root/proc/sys/kernel/random/boot_id");
        Ok(fs::read_to_string(path)?)
    }

    /// Reboots in good order, and waits until systemd has started the container up again.
    pub fn reboot(&self) -> Result<()> {
        let before = self.boot_id()?;
        // The command itself might be killed by the shutdown, so a timer runs it.
        self.shell(
            "systemd-run --on-active=1ms --timer-property=AccuracySec=1ms systemctl reboot",
        )?;
        wait_until(&format!("{} to reboot", self.name), TIMEOUT, || {
            Ok(self.boot_id()? != before)
        })?;
        self.await_start_up()
    }

    fn await_start_up(&self) -> Result<()> {
        wait_for(&format!("{} to start up", self.name), TIMEOUT, || {
            self.shell("systemctl is-active multi-user.target")
        })
        .map(drop)
    }

    /// The id of the container's systemd, as this machine sees it.
    fn init_process(&self) -> Result<u32> {
        let running = self.running.lock();
        let running = running.as_ref();
        let running = running.with_context(|| format!("{} has no power", self.name))?;
        running.cgroup.init_process()
    }
}
