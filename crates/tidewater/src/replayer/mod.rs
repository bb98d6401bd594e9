//! The root service that treats a failed flush as a power cut: it shuts the drive's file system down without
//! flushing its journal, and mounts it again. Mounting replays the journal, which mends what the drive has dropped.
//!
//! It shuts down only a file system that holds a directory of the agent's settings, which belong to root, and nothing
//! but the agent's files. The agent may be in an attacker's hands, and so can only say when. If it names the file
//! system of `/srv`, which is in no setting, nothing happens. `tidewater_agent::replay` describes the exchange.
//!
//! A file system that is only *doubted* has probably failed nothing. So it is shut down only once it has been unmounted
//! everywhere, and stays in use if a shell has its working directory there.

mod file_system;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidewater_agent::mount_table::MountTable;
use tidewater_agent::replay::{Answer, Request, SOCKET, UNMOUNT_TIME};
use tidewater_volume::storage::Mounting;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use self::file_system::FileSystem;
use crate::setup::{AGENT_SETTINGS, Settings};

/// An agent sends its request at once, and that is short.
const REQUEST_TIME: Duration = Duration::from_secs(2);
const REQUEST_BYTES_MAX: u64 = 1 << 20;
/// The pause before another try to mount the agent's `--data`. It is a judgement.
const MOUNT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Args)]
pub(crate) struct Replayer {
    /// The agent's settings, whose DATA and OPTIONS name its drives
    #[arg(long, value_name = "FILE", default_value = AGENT_SETTINGS)]
    settings: PathBuf,
    /// The user that runs the agent
    #[arg(long, value_name = "NAME", default_value = "tidewater")]
    user: String,
    /// Where the agent reaches this service
    #[arg(long, value_name = "PATH", env = "TIDEWATER_REPLAYER_SOCKET", default_value = SOCKET)]
    socket: PathBuf,
    /// A drive that fails more often than this in an hour is left shut down, since each replay pauses all guests
    #[arg(long, value_name = "COUNT", default_value = "5")]
    replays_max: usize,
}

/// What the service has done so far.
#[derive(Default)]
struct History {
    /// When each device was replayed.
    replays: BTreeMap<u64, Vec<Instant>>,
    /// The file systems that could not be unmounted. The agent is not told to exit for them again.
    held: BTreeSet<Mounting>,
    /// The doubted ones that could not be unmounted. The next agent inherits that doubt, and goes on.
    spared: BTreeSet<Mounting>,
    /// The agent repeats its request every second, and the log says each thing once.
    complaints: BTreeSet<String>,
}

/// Why a file system is replayed.
#[derive(Clone, Copy, Debug)]
enum Cause {
    /// It has failed, and has been shut down.
    Failure,
    /// Nobody knows the result of one of its flushes. It has not been shut down yet.
    Doubt,
}

impl Replayer {
    /// Answers one request at a time, until `stop` ends. A replay that has begun is finished first.
    pub(crate) async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "run this as root");
        let user = file_system::run("id", &["--user", "--", &self.user].map(AsRef::as_ref))?;
        let user = user.trim().parse()?;
        fs::remove_file(&self.socket).ok();
        let listener = UnixListener::bind(&self.socket)
            .with_context(|| format!("cannot listen on {}", self.socket.display()))?;
        fs::set_permissions(&self.socket, fs::Permissions::from_mode(0o666))?;
        tracing::info!("started");
        let (mut history, mut stop) = (History::default(), std::pin::pin!(stop));
        loop {
            let (stream, _) = tokio::select! {
                () = &mut stop => return Ok(()),
                accepted = listener.accept() => accepted?,
            };
            if stream.peer_cred().is_ok_and(|peer| peer.uid() == user)
                && let Err(error) = self.serve(stream, user, &mut history).await
            {
                history.complain(&error);
            }
        }
    }

    async fn serve(&self, mut stream: UnixStream, user: u32, history: &mut History) -> Result<()> {
        let (mut text, mut reader) = (Vec::new(), (&mut stream).take(REQUEST_BYTES_MAX));
        timeout(REQUEST_TIME, reader.read_to_end(&mut text)).await??;
        let request: Request = serde_json::from_slice(&text).context("a request is malformed")?;
        let settings = Settings::read(&self.settings)?;
        let drives = settings.flag_values("OPTIONS", "--drive");
        let mut replays = Vec::new();
        for system in FileSystem::all(settings.get("DATA"), &drives)? {
            match self.begin(&system, &request, user, history) {
                Ok(cause) => replays.extend(cause.map(|cause| (system, cause))),
                Err(error) => {
                    history.complain(&error.context(format!("{system} is not replayed")));
                }
            }
        }
        let must_exit = !replays.is_empty();
        // An agent that has gone holds no files either.
        (stream
            .write_all(&serde_json::to_vec(&Answer { must_exit })?)
            .await)
            .ok();
        drop(stream);
        // The agent goes on without any other drive, but not without this one.
        replays.sort_by_key(|(system, _)| !system.holds_data);
        let deadline = Instant::now() + UNMOUNT_TIME;
        for (system, cause) in replays {
            let (result, left, outcome) = match cause {
                Cause::Failure => (
                    finish(&system, deadline),
                    &mut history.held,
                    "is shut down until a reboot",
                ),
                Cause::Doubt => (
                    replay_if_unused(&system, deadline),
                    &mut history.spared,
                    "is not replayed",
                ),
            };
            if let Err(error) = result {
                left.insert(system.mounting);
                history.complain(&error.context(format!("{system} {outcome}")));
            }
        }
        Ok(())
    }

    /// Shuts `system` down if it has failed, and returns why it is to be mounted again, if it is.
    fn begin(
        &self,
        system: &FileSystem,
        request: &Request,
        user: u32,
        history: &mut History,
    ) -> Result<Option<Cause>> {
        let replays = history.replays.entry(system.device()).or_default();
        replays.retain(|at| at.elapsed() < Duration::from_hours(1));
        let obstacle = system.obstacle().or_else(|| {
            (replays.len() >= self.replays_max).then(|| "it has failed too often".to_owned())
        });
        let is_down = system.has_shut_itself_down();
        let has_failed = is_down || request.stopped.contains(&system.mounting);
        let is_doubted = request.doubted.contains(&system.mounting)
            && !history.spared.remove(&system.mounting)
            && obstacle.is_none();
        if !(has_failed || is_doubted) || history.held.contains(&system.mounting) {
            return Ok(None);
        }
        system.expect_safe_place(user)?;
        if !has_failed {
            system.expect_only_files_of(user)?;
            return Ok(Some(Cause::Doubt));
        } else if !is_down {
            system.shut_down(user)?;
        }
        if let Some(obstacle) = obstacle {
            tracing::error!("{system} is shut down until a reboot, because {obstacle}");
            history.held.insert(system.mounting);
            return Ok(None);
        }
        tracing::warn!("{system} is shut down, and will be mounted again");
        replays.push(Instant::now());
        Ok(Some(Cause::Failure))
    }
}

/// Unmounts a file system that has been shut down, and mounts it again.
fn finish(system: &FileSystem, deadline: Instant) -> Result<()> {
    let _device = system.unmount(deadline)?;
    mount_again(system)?;
    expect_replayed(system)
}

/// Replays a file system that has not been shut down. If anything else uses it, it is left mounted and working.
fn replay_if_unused(system: &FileSystem, deadline: Instant) -> Result<()> {
    let top = system.hold()?;
    let _device = system.unmount(deadline)?;
    let shut_down = || {
        let is_mounted = MountTable::is_mounted_anywhere(system.device())?;
        ensure!(!is_mounted, "another mount namespace has it");
        system.shut_down_through(&top)
    };
    if let Err(error) = shut_down() {
        return mount_again(system).and(Err(error));
    }
    tracing::warn!("{system} is shut down, and will be mounted again");
    drop(top);
    mount_again(system)?;
    expect_replayed(system)
}

fn mount_again(system: &FileSystem) -> Result<()> {
    while let Err(error) = system.mount() {
        // An agent that started now would take the bare mount point for an empty drive.
        if !system.holds_data {
            return Err(error);
        }
        tracing::error!("cannot mount {system}, and the agent waits for that: {error:#}");
        std::thread::sleep(MOUNT_INTERVAL);
    }
    Ok(())
}

fn expect_replayed(system: &FileSystem) -> Result<()> {
    ensure!(!system.has_stayed(), "another mount namespace has it");
    tracing::info!("{system} has been replayed");
    Ok(())
}

impl History {
    fn complain(&mut self, error: &anyhow::Error) {
        if self.complaints.len() > 1000 {
            self.complaints.clear();
        }
        if self.complaints.insert(format!("{error:#}")) {
            tracing::error!("{error:#}");
        }
    }
}
