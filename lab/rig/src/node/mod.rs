//! One machine of a cluster: its process, its directory and its link, and the faults of each.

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
use rustix::fs::syncfs;

pub use self::storage::DeviceSnapshot;
use crate::{
    clock::WallClock,
    file_system::{LoopMount, MountOptions, PowerLoss},
    network::Network,
    place::Place,
    process::{Process, Run},
    sandbox::Sandbox,
    threads::Thread,
    usage::Usage,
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
pub struct Snapshot(tempfile::TempDir);

/// One machine of a cluster, which runs at most one process at a time.
///
/// A test starts and stops the process, and makes faults, through the methods of this type. They
/// all take `&self`, so that faults can come from any thread. The node's name, address and files
/// stay the same across restarts.
#[derive(Debug)]
pub struct Node {
    name: String,
    role: Role,
    place: Place,
    directory: PathBuf,
    mount: Option<LoopMount>,
    clock: Option<WallClock>,
    // This field is declared before the sandbox, so that the process ends before its directory is
    // removed.
    state: Mutex<State>,
    network: Arc<Network>,
    sandbox: Arc<Sandbox>,
}

#[derive(Debug, Default)]
struct State {
    launch: Launch,
    process: Option<Process>,
    powered_off: bool,
}

impl Node {
    pub(crate) fn new(
        name: &str,
        role: Role,
        place: Place,
        file_system: Option<MountOptions>,
        has_own_clock: bool,
        network: Arc<Network>,
        sandbox: Arc<Sandbox>,
    ) -> Result<Self> {
        let directory = sandbox.path(name);
        fs::create_dir(&directory).with_context(|| format!("is {name} named twice?"))?;
        let create = |options| LoopMount::create(options, &directory);
        let mount = file_system.map(create).transpose()?;
        let clock = has_own_clock
            .then(|| WallClock::create(directory.with_added_extension("clock")))
            .transpose()?;
        let name = name.into();
        let state = Mutex::default();
        let node = Self {
            name,
            role,
            place,
            directory,
            mount,
            clock,
            state,
            network,
            sandbox,
        };
        fs::create_dir(node.data_dir())?;
        fs::create_dir(node.import_dir())?;
        node.sync_files()?;
        Ok(node)
    }

    pub(crate) fn set_launch(&self, launch: Launch) {
        self.state.lock().launch = launch;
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

    /// Where an agent may import images from. It is on the same file system as its data.
    pub fn import_dir(&self) -> PathBuf {
        self.directory.join("import")
    }

    /// The address that is given to `--listen`. For etcd, it is where clients connect.
    pub fn listen_address(&self) -> SocketAddr {
        (self.place.address(), 17401).into()
    }

    /// The address at which an agent serves NBD.
    pub fn nbd_address(&self) -> SocketAddr {
        (self.place.address(), 17402).into()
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
        let mut state = self.state.lock();
        let process = state.process.as_mut()?;
        matches!(process.exit_status(), Ok(None)).then(|| process.id())
    }

    /// Whether the node has a process. A paused process counts as running.
    pub fn is_running(&self) -> bool {
        self.process_id().is_some()
    }

    /// How the process ended, if it has ended by itself since it was last started.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.state.lock().process.as_mut()?.exit_status().ok()?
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

    /// Starts the process unless it is running, and restores the power first if that was cut. It
    /// does not wait for the process to answer.
    pub fn start(&self) -> Result<()> {
        self.start_with(|_| {})
    }

    /// Like [`Node::start`], but `adjust` can add arguments or environment variables. They apply
    /// only until the next restart.
    pub fn start_with(&self, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        self.restore_power()?;
        let mut state = self.state.lock();
        if let Some(process) = &mut state.process
            && process.exit_status()?.is_none()
        {
            return Ok(());
        }
        let mut command = self.place.command(&state.launch.program);
        command.env("TIDEWATER_STALL_DIR", self.stall_dir());
        command.envs(self.clock.iter().flat_map(WallClock::environment));
        adjust(
            command
                .args(&state.launch.args)
                .envs(state.launch.env.iter().cloned()),
        );
        let process = state
            .process
            .insert(self.sandbox.spawn(&self.name, &mut command)?);
        if self.clock.is_some() {
            process.leftovers = WallClock::leftovers(process.id());
        }
        Ok(())
    }

    /// Makes the next thread that reaches `point` sleep for `duration`. `docs/crash-points.md`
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
        self.state.lock().process = None;
    }

    /// Stops the process with SIGTERM, and returns how it ended.
    pub fn stop(&self) -> Result<ExitStatus> {
        let mut process = self
            .state
            .lock()
            .process
            .take()
            .context("it was not started")?;
        process.terminate()?;
        process.resume()?;
        process.wait()
    }

    /// Kills the process and starts it again.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Stops the process with SIGSTOP, so that its connections stay open and silent. It does
    /// nothing if there is no process.
    pub fn pause(&self) -> Result<()> {
        self.state
            .lock()
            .process
            .as_mut()
            .map_or(Ok(()), Process::pause)
    }

    /// Lets a paused process run again.
    pub fn resume(&self) -> Result<()> {
        self.state
            .lock()
            .process
            .as_mut()
            .map_or(Ok(()), Process::resume)
    }

    /// Cuts the node's power. The process sees no I/O error, its peers get no reset, and unsynced
    /// writes are lost. The node stays off until `start` or `restore_power`. Needs
    /// `Builder::file_systems`.
    pub fn cut_power(&self, loss: PowerLoss) -> Result<()> {
        let mount = self
            .mount
            .as_ref()
            .context("power cuts need `Builder::file_systems`")?;
        let mut state = self.state.lock();
        if state.powered_off {
            return Ok(());
        }
        state.process.as_mut().map_or(Ok(()), Process::pause)?;
        self.network.unplug(&self.place)?;
        mount.shut_down(loss)?;
        state.process = None;
        state.powered_off = true;
        mount.unmount()
    }

    /// Brings back the node's files and link after a power cut, but does not start its process.
    pub fn restore_power(&self) -> Result<()> {
        let mut state = self.state.lock();
        if let (true, Some(mount)) = (state.powered_off, &self.mount) {
            mount.mount()?;
            self.network.reboot(&self.place)?;
            state.powered_off = false;
        }
        Ok(())
    }

    /// Kills the process and empties the node's data directory.
    pub fn wipe(&self) -> Result<()> {
        self.kill();
        self.restore_power()?;
        fs::remove_dir_all(self.data_dir())?;
        fs::create_dir(self.data_dir())?;
        self.sync_files()
    }

    /// Copies the node's data and imported images, and keeps their holes. The process must be
    /// paused or down.
    pub fn snapshot(&self) -> Result<Snapshot> {
        self.restore_power()?;
        let snapshot = tempfile::tempdir_in(self.sandbox.path(""))?;
        copy_files(&self.directory, snapshot.path())?;
        Ok(Snapshot(snapshot))
    }

    /// Kills the process and replaces the node's files with those of `snapshot`.
    pub fn roll_back(&self, snapshot: &Snapshot) -> Result<()> {
        ensure!(
            snapshot.0.path().exists(),
            "the snapshot is of a cluster that has ended"
        );
        self.wipe()?;
        fs::remove_dir_all(self.import_dir())?;
        copy_files(snapshot.0.path(), &self.directory)?;
        self.sync_files()
    }

    /// Syncs the node's file system, so that the next power cut cannot undo what the rig did to the
    /// files.
    fn sync_files(&self) -> Result<()> {
        if self.mount.is_some() {
            let root = fs::File::open(&self.directory)?;
            // The first call also reports writes that failed under a fault that has since ended.
            syncfs(&root)
                .or_else(|_earlier| syncfs(&root))
                .context("cannot sync its files")?;
        }
        Ok(())
    }
}

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    copy.args(["--archive", "--sparse=auto"])
        .args([from.join("data"), from.join("import")]);
    copy.arg(to).run().map(drop)
}
