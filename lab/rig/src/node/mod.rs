//! One node of a cluster: its process, its directory and its link, and the faults of each.

mod machine;
mod storage;

use std::{
    ffi::OsString,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

pub(crate) use self::machine::Machine;
use self::machine::{ProcessSlot, Resident};
pub use self::storage::{SavedDevice, SavedImportVolume};
use crate::{
    clock::WallClock,
    file_system::PowerLoss,
    place::Place,
    process::{Process, Run},
    sandbox::Sandbox,
    threads::Thread,
    usage::Usage,
    wait::{TIMEOUT, wait_for},
};

/// The program that a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A member of the etcd cluster that holds the registry.
    Etcd,
    /// `tidewater controller`.
    Controller,
    /// `tidewater agent`, which makes the node a host of disks.
    Agent,
}

/// How a node's process is started.
#[derive(Clone, Debug, Default)]
pub(crate) struct Launch {
    pub(crate) program: PathBuf,
    pub(crate) args: Vec<OsString>,
    pub(crate) env: Vec<(String, String)>,
}

/// A copy of a node's files, which [`Node::roll_back`] can put back.
#[derive(Debug)]
pub struct SavedState(tempfile::TempDir);

/// One member of a cluster, which runs at most one process at a time.
///
/// A test starts and stops the process, and makes faults, through the methods of this type. They
/// all take `&self`, so that faults can come from any thread. The node's name, address and files
/// stay the same across restarts.
///
/// A node has a machine to itself, unless `Builder::machine` says otherwise. Power cuts and faults
/// of the device affect every node of the machine.
#[derive(Debug)]
pub struct Node {
    name: String,
    role: Role,
    place: Place,
    directory: PathBuf,
    clock: Option<WallClock>,
    launch: Mutex<Launch>,
    // These two fields are declared before the sandbox, so that the process ends before its
    // directory is removed.
    process: ProcessSlot,
    machine: Arc<Machine>,
    sandbox: Arc<Sandbox>,
}

impl Node {
    pub(crate) fn new(
        name: &str,
        role: Role,
        place: Place,
        machine: Arc<Machine>,
        has_own_clock: bool,
        sandbox: Arc<Sandbox>,
    ) -> Result<Self> {
        let directory = if machine.name == name {
            machine.directory.clone()
        } else {
            machine.directory.join(name)
        };
        let clock = has_own_clock
            .then(|| WallClock::create(sandbox.path(&format!("{name}.clock"))))
            .transpose()?;
        let node = Self {
            name: name.into(),
            role,
            place,
            directory,
            clock,
            launch: Mutex::default(),
            process: ProcessSlot::default(),
            machine,
            sandbox,
        };
        node.machine.add(Resident {
            place: node.place.clone(),
            process: node.process.clone(),
            directories: [node.data_dir(), node.import_dir()],
        })?;
        Ok(node)
    }

    pub(crate) fn set_launch(&self, launch: Launch) {
        *self.launch.lock() = launch;
    }

    pub(crate) fn launch(&self) -> Launch {
        self.launch.lock().clone()
    }

    /// The name of the node's machine: that of the agent that shares it, or else the node's own.
    pub fn machine_name(&self) -> &str {
        &self.machine.name
    }

    /// The host's name, or `controller-N` or `etcd-N`.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The program that the node runs.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The node's place on the network.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// An agent's `--data`, a controller's embedded `--store`, or an etcd member's data.
    pub fn data_dir(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Where an agent may import images from. It is on the same file system as its data, unless the
    /// cluster has `Builder::import_volumes`.
    pub fn import_dir(&self) -> PathBuf {
        match &self.machine.import_volume {
            Some(volume) if self.role == Role::Agent => volume.mount_point.join("images"),
            _ => self.directory.join("import"),
        }
    }

    /// The address that is given to `--listen`. For etcd, it is where clients connect.
    pub fn listen_address(&self) -> SocketAddr {
        (self.place.address(), 17401).into()
    }

    /// The address at which an agent serves NBD.
    pub fn nbd_address(&self) -> SocketAddr {
        (self.place.address(), 17402).into()
    }

    /// The Unix socket at which an agent serves NBD, if the cluster has `Builder::nbd_sockets`.
    pub fn nbd_socket(&self) -> PathBuf {
        self.sandbox.path(&format!("{}.nbd", self.name))
    }

    /// The address at which an etcd member's peers reach it.
    pub(crate) fn etcd_peer_address(&self) -> SocketAddr {
        (self.place.address(), 17403).into()
    }

    /// A cluster with TLS refuses an etcd whose port for peers has none, unless that is on loopback.
    pub(crate) fn etcd_peer_scheme(&self, has_tls: bool) -> &'static str {
        match has_tls && !self.place.address().is_loopback() {
            true => "https",
            false => "http",
        }
    }

    /// The NBD URI of this host's own copy of `disk`, without TLS.
    pub fn copy_uri(&self, disk: &str) -> String {
        format!("nbd://{}/{disk}", self.nbd_address())
    }

    /// The NBD URI that reaches `disk` through this host wherever its owner is, without TLS.
    pub fn follow_uri(&self, disk: &str) -> String {
        self.copy_uri(&format!("follow/{disk}"))
    }

    /// Reads everything that the node has logged, across restarts.
    pub fn log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.sandbox.log_path(&self.name))?).into_owned())
    }

    /// The id of the node's process, if that is running or paused.
    pub fn process_id(&self) -> Option<u32> {
        let mut slot = self.process.lock();
        let process = slot.as_mut()?;
        matches!(process.exit_status(), Ok(None)).then(|| process.id())
    }

    /// How long ago the node's latest process was started.
    pub(crate) fn age(&self) -> Option<Duration> {
        (self.process.lock().as_ref()).map(|process| process.started.elapsed())
    }

    /// Whether the node has a process. A paused process counts as running.
    pub fn is_running(&self) -> bool {
        self.process_id().is_some()
    }

    /// How the process ended, if it has ended by itself since it was last started.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.process.lock().as_mut()?.exit_status().ok()?
    }

    /// What the process has used since it was last started.
    pub fn usage(&self) -> Result<Usage> {
        Usage::of(
            self.process_id()
                .with_context(|| format!("{} is not running", self.name))?,
        )
    }

    /// The threads of its process, oldest first. `Thread::stop` stops one of them.
    pub fn threads(&self) -> Result<Vec<Thread>> {
        Thread::all_of(
            self.process_id()
                .with_context(|| format!("{} is not running", self.name))?,
        )
    }

    /// Sets its wall clock this far ahead of the true time, or behind it if negative. A running
    /// process sees the jump within two seconds, and the offset outlasts restarts. The times in
    /// its log jump too. Needs `Builder::adjustable_clocks`.
    pub fn set_clock_offset(&self, seconds: i64) -> Result<()> {
        self.clock
            .as_ref()
            .context("this needs `Builder::adjustable_clocks`")?
            .set_offset(seconds)
    }

    /// The binary that the node's next start will run.
    pub fn installed(&self) -> PathBuf {
        self.launch.lock().program.clone()
    }

    /// Makes the node run `binary` from its next start on, as installing a package would.
    pub fn install(&self, binary: &Path) {
        self.launch.lock().program = binary.into();
    }

    /// Starts the process unless it is running, and restores the power first if that was cut. It
    /// does not wait for the process to answer.
    pub fn start(&self) -> Result<()> {
        self.start_with(|_| {})
    }

    /// Like [`Node::start`], but `adjust` can add arguments or environment variables. They apply
    /// only until the next restart.
    pub fn start_with(&self, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        let _powered = self.machine.power_on()?;
        let mut slot = self.process.lock();
        let launch = self.launch.lock();
        if let Some(process) = &mut *slot
            && process.exit_status()?.is_none()
        {
            return Ok(());
        }
        let mut command = self.place.command(&launch.program);
        command.env("TIDEWATER_STALL_DIR", self.stall_dir());
        command.env("TIDEWATER_ACCEPT_SHARED_DRIVE", "true");
        command.env("TIDEWATER_SOAK", "0");
        command.envs(self.clock.iter().flat_map(WallClock::environment));
        adjust(command.args(&launch.args).envs(launch.env.iter().cloned()));
        let process = slot.insert(self.sandbox.spawn(&self.name, &mut command)?);
        if self.clock.is_some() {
            process.leftovers = WallClock::leftovers(process.id());
        }
        Ok(())
    }

    /// Makes the next thread that reaches `point` sleep for `duration`. `lab/crash-points.md`
    /// lists the points. Only a binary that has crash points obeys this.
    pub fn stall_at(&self, point: &str, duration: Duration) -> Result<()> {
        let directory = self.stall_dir();
        fs::create_dir_all(&directory)?;
        let draft = directory.join("draft");
        fs::write(&draft, duration.as_millis().to_string())?;
        Ok(fs::rename(draft, directory.join(point))?)
    }

    /// Whether a stall that was asked for at `point` has yet to begin.
    pub fn is_stall_pending(&self, point: &str) -> bool {
        self.stall_dir().join(point).exists()
    }

    /// Wakes the thread that has stalled at `point`.
    pub fn end_stall(&self, point: &str) -> Result<()> {
        fs::create_dir_all(self.stall_dir())?;
        Ok(fs::write(
            self.stall_dir().join(format!("{point}.end")),
            "",
        )?)
    }

    /// Withdraws a stall that was asked for at `point`. False if it has already begun.
    pub fn cancel_stall(&self, point: &str) -> Result<bool> {
        match fs::remove_file(self.stall_dir().join(point)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            removed => Ok(removed.map(|()| true)?),
        }
    }

    fn stall_dir(&self) -> PathBuf {
        self.sandbox.path(&format!("{}.stalls", self.name))
    }

    /// Kills the process with SIGKILL, which keeps the page cache. Returns once the process is
    /// gone.
    pub fn kill(&self) {
        *self.process.lock() = None;
    }

    /// Stops the process with SIGTERM, and returns how it ended.
    pub fn stop(&self) -> Result<ExitStatus> {
        let mut process = self.process.lock().take().context("it was not started")?;
        process.terminate()?;
        process.resume()?;
        wait_for(&format!("{} to stop", self.name), TIMEOUT, || {
            process.exit_status()?.context("it is still running")
        })
    }

    /// Kills the process and starts it again.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Stops the process with SIGSTOP, so that its connections stay open and silent. It does
    /// nothing if there is no process.
    pub fn pause(&self) -> Result<()> {
        self.process.lock().as_mut().map_or(Ok(()), Process::pause)
    }

    /// Lets a paused process run again.
    pub fn resume(&self) -> Result<()> {
        self.process.lock().as_mut().map_or(Ok(()), Process::resume)
    }

    /// Cuts the machine's power. The process sees no I/O error, its peers get no reset, and unsynced
    /// writes are lost. The node stays off until `start` or `restore_power`. Needs
    /// `Builder::file_systems`.
    pub fn cut_power(&self, loss: PowerLoss) -> Result<()> {
        self.machine.cut_power(loss)
    }

    /// Syncs the machine's file systems and then switches it off, so that nothing is lost.
    pub(crate) fn power_off(&self) -> Result<()> {
        self.restore_power()?;
        self.machine.sync()?;
        self.cut_power(PowerLoss::Total)
    }

    /// Brings back the machine's files and links after a power cut, but starts no process.
    pub fn restore_power(&self) -> Result<()> {
        self.machine.power_on().map(drop)
    }

    /// Kills the process and empties the node's data directory.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        self.restore_power()?;
        fs::remove_dir_all(self.data_dir())?;
        fs::create_dir(self.data_dir())?;
        self.machine.sync()
    }

    /// Copies the node's data and imported images, and keeps their holes. The process must be
    /// paused or down.
    pub fn save_state(&self) -> Result<SavedState> {
        self.restore_power()?;
        let saved_state = tempfile::tempdir_in(self.sandbox.path(""))?;
        copy_directory(&self.data_dir(), &saved_state.path().join("data"))?;
        copy_directory(&self.import_dir(), &saved_state.path().join("import"))?;
        Ok(SavedState(saved_state))
    }

    /// Kills the process and replaces the node's files with those of `snapshot`.
    pub fn roll_back(&self, saved_state: &SavedState) -> Result<()> {
        ensure!(
            saved_state.0.path().exists(),
            "the saved state is of a cluster that has ended"
        );
        self.wipe()?;
        fs::remove_dir_all(self.import_dir())?;
        copy_directory(&saved_state.0.path().join("data"), &self.data_dir())?;
        copy_directory(&saved_state.0.path().join("import"), &self.import_dir())?;
        self.machine.sync()
    }
}

fn copy_directory(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    copy.args(["--archive", "--sparse=auto", "--no-target-directory"]);
    copy.args([from, to]).run().map(drop)
}
