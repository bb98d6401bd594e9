//! `--exec`, which starts a supervisor for each host that is ready, and prints what their commands write.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tidewater_api::{Client, Rollout, RolloutHost, RolloutHostState, RolloutState};
use tidewater_ownership::HostName;
use tokio::time::sleep;

use super::{RETRY_DELAY, supervisor};
use crate::output::remark;

/// The shortest time between two tries to take one host. It is a judgement.
const TRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Worker {
    /// The flags with which a supervisor finds the cluster.
    access: Vec<OsString>,
    command: String,
    running: BTreeMap<HostName, Supervisor>,
    tried_at: BTreeMap<HostName, Instant>,
}

#[derive(Debug)]
struct Supervisor {
    process: Child,
    /// Its output goes to a file that has no name. A pipe would kill the command once this process had ended.
    output: BufReader<File>,
    /// The start of a line whose end has not been written yet.
    line: Vec<u8>,
}

impl Worker {
    pub(super) fn new(access: Vec<OsString>, command: String) -> Self {
        Self {
            access,
            command,
            running: BTreeMap::new(),
            tried_at: BTreeMap::new(),
        }
    }

    /// Tries to take each host of `rollout` that nobody is patching. The controller gives it to only one worker.
    pub(super) fn tend(&mut self, rollout: &Rollout) {
        self.running
            .retain(|host, supervisor| supervisor.relay(host));
        for host in rollout.hosts.iter().filter(|host| is_unattended(host)) {
            let is_due = self
                .tried_at
                .get(&host.name)
                .is_none_or(|at| at.elapsed() >= TRY_INTERVAL);
            if is_due
                && rollout.state == RolloutState::Running
                && !self.running.contains_key(&host.name)
            {
                self.tried_at.insert(host.name.clone(), Instant::now());
                match self.spawn(&rollout.id, host) {
                    Ok(supervisor) => drop(self.running.insert(host.name.clone(), supervisor)),
                    Err(error) => remark(format_args!(
                        "cannot start the command for {}: {error}",
                        host.name
                    )),
                }
            }
        }
    }

    fn spawn(&self, id: &str, host: &RolloutHost) -> io::Result<Supervisor> {
        let log = tempfile::Builder::new().append(true).tempfile()?;
        // This path runs the current program even if a patch has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command
            .arg0("tidewater")
            .args(["rollout", "supervise", id, "--host", host.name.as_str()]);
        command
            .arg(format!("--exec={}", self.command))
            .args(&self.access);
        let dead = (host.worker.iter()).filter(|_| host.state == RolloutHostState::Down);
        command.args(dead.map(|dead| format!("--from={dead}")));
        command
            .stdin(Stdio::null())
            .stdout(log.as_file().try_clone()?)
            .stderr(log.as_file().try_clone()?);
        Ok(Supervisor {
            output: BufReader::new(log.reopen()?),
            line: Vec::new(),
            process: command.spawn()?,
        })
    }

    /// Waits for the commands that still run, except for those whose hosts have been given up on.
    pub(super) async fn finish(mut self, client: &Client, rollout: &Rollout, patience: Duration) {
        let (mut latest, mut answered_at) = (rollout.clone(), Instant::now());
        loop {
            self.running
                .retain(|host, supervisor| supervisor.relay(host));
            let is_awaited = |it: &RolloutHost| {
                it.state == RolloutHostState::Down && self.running.contains_key(&it.name)
            };
            if !latest.hosts.iter().any(is_awaited) {
                return;
            }
            match client.rollout_after(&rollout.id, latest.revision).await {
                Ok(next) => (latest, answered_at) = (next, Instant::now()),
                Err(_) if answered_at.elapsed() < patience => sleep(RETRY_DELAY).await,
                Err(_) => return,
            }
        }
    }
}

fn is_unattended(host: &RolloutHost) -> bool {
    match host.state {
        RolloutHostState::Ready => true,
        RolloutHostState::Down => {
            !host.patched && host.worker.as_deref().is_none_or(supervisor::has_died)
        }
        _ => false,
    }
}

impl Supervisor {
    /// Prints the lines that have been written since the last call, and returns whether the process still runs.
    fn relay(&mut self, host: &HostName) -> bool {
        let is_running = matches!(self.process.try_wait(), Ok(None));
        loop {
            let is_whole =
                self.output.read_until(b'\n', &mut self.line).is_ok() && self.line.ends_with(b"\n");
            if self.line.is_empty() || (is_running && !is_whole) {
                return is_running;
            }
            remark(format_args!(
                "{host} | {}",
                String::from_utf8_lossy(&self.line).trim_end()
            ));
            self.line.clear();
        }
    }
}
