//! The root service that treats a failed flush as a power cut: it shuts the drive's file system down without
//! flushing its journal, and mounts it again. Mounting replays the journal, which mends what the drive has dropped.
//!
//! It shuts down only a file system that holds a directory of the agent's settings, which belong to root, and nothing
//! but the agent's files. The agent may be in an attacker's hands, and so can only say when. If it names the file
//! system of `/srv`, which is in no setting, nothing happens. `tidewater_agent::replay` describes the exchange.

mod file_system;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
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
    /// The agent repeats its request every second, and the log says each thing once.
    complaints: BTreeSet<String>,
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
                Ok(is_begun) => replays.extend(is_begun.then_some(system)),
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
        replays.sort_by_key(|system| !system.holds_data);
        let deadline = Instant::now() + UNMOUNT_TIME;
        for system in replays {
            if let Err(error) = finish(&system, deadline) {
                history.held.insert(system.mounting);
                history.complain(&error.context(format!("{system} is shut down until a reboot")));
            }
        }
        Ok(())
    }

    /// Shuts `system` down if that is due, and returns whether it is to be mounted again.
    fn begin(
        &self,
        system: &FileSystem,
        request: &Request,
        user: u32,
        history: &mut History,
    ) -> Result<bool> {
        let replays = history.replays.entry(system.device()).or_default();
        replays.retain(|at| at.elapsed() < Duration::from_hours(1));
        let obstacle = system.obstacle().or_else(|| {
            (replays.len() >= self.replays_max).then(|| "it has failed too often".to_owned())
        });
        let is_down = system.has_shut_itself_down();
        let is_due = is_down
            || request.stopped.contains(&system.mounting)
            || (request.doubted.contains(&system.mounting) && obstacle.is_none());
        if !is_due || history.held.contains(&system.mounting) {
            return Ok(false);
        }
        system.expect_safe_place(user)?;
        if !is_down {
            system.shut_down(user)?;
        }
        if let Some(obstacle) = obstacle {
            tracing::error!("{system} is shut down until a reboot, because {obstacle}");
            history.held.insert(system.mounting);
            return Ok(false);
        }
        tracing::warn!("{system} is shut down, and will be mounted again");
        replays.push(Instant::now());
        Ok(true)
    }
}

/// Unmounts a file system that has been shut down, and mounts it again.
fn finish(system: &FileSystem, deadline: Instant) -> Result<()> {
    let _device = system.unmount(deadline)?;
    while let Err(error) = system.mount() {
        // An agent that started now would take the bare mount point for an empty drive.
        if !system.holds_data {
            return Err(error);
        }
        tracing::error!("cannot mount {system}, and the agent waits for that: {error:#}");
        std::thread::sleep(MOUNT_INTERVAL);
    }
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
