//! The process that takes one host, runs the operator's command for it, and says how that went.
//!
//! It has a session of its own, so it outlives its worker and that worker's terminal. A patch is thus never cut
//! short, and its outcome is never lost, unless this machine dies.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use clap::Args;
use rustix::io::Errno;
use rustix::process::{Pid, getppid, setsid, test_kill_process_group};
use tidewater_api::agent::this_boot;
use tidewater_api::{
    Client, ClientError, FinishHost, ProblemKind, Rollout, RolloutHostState, RolloutState, TakeHost,
};
use tokio::time::{Instant, sleep};

use super::{RETRY_DELAY, Turn, shell_for};
use crate::script::failure_of;

#[derive(Debug, Args)]
pub(crate) struct Supervise {
    #[command(flatten)]
    turn: Turn,
    #[arg(long)]
    exec: String,
    /// The supervisor that has died with this host in its hands.
    #[arg(long)]
    from: Option<String>,
}

impl Supervise {
    pub(super) async fn run(self, client: &Client) -> Result<()> {
        let Turn { id, host } = &self.turn;
        let worker = format!("process {}{}", setsid()?.as_raw_nonzero(), place());
        let request = TakeHost {
            worker: worker.clone(),
            from: self.from.clone(),
        };
        let Some(rollout) = take(client, &self.turn, &request).await? else {
            return Ok(());
        };
        let mut shell = shell_for(&self.exec, id, host);
        let failure = match self.from {
            // What that command began may have been done, or still run on the host. Taking the host first has shown
            // that no outcome was reported.
            Some(_) => {
                Some("its command was killed, and may or may not have patched it".to_owned())
            }
            None => failure_of(&mut shell, "its command", std::io::stderr()).await,
        };
        let (worker, ended_at) = (Some(worker), Instant::now());
        let outcome = FinishHost { failure, worker };
        let is_of_use = || ended_at.elapsed().as_secs_f64() < rollout.options.host_timeout_seconds;
        loop {
            match client.finish_host(id, host, &outcome).await {
                Err(ClientError::Unknown(_)) if is_of_use() => sleep(RETRY_DELAY).await,
                answer => return Ok(answer.map(drop)?),
            }
        }
    }
}

/// Takes the host, unless another worker was first or it may not go down any more.
///
/// An answer may be lost after the host was given to this process, whose end would then fail it. So this keeps asking
/// while that may be so, and while the worker that started it lives.
async fn take(client: &Client, turn: &Turn, request: &TakeHost) -> Result<Option<Rollout>> {
    let (Turn { id, host }, parent) = (turn, getppid());
    let is_held = |rollout: Rollout| {
        matches!(rollout.state, RolloutState::Running | RolloutState::Paused)
            && rollout.hosts.iter().any(|it| {
                it.state == RolloutHostState::Down && it.worker.as_ref() == Some(&request.worker)
            })
    };
    loop {
        let may_be_held = match client.take_host(id, host, request).await {
            Err(ClientError::Refused {
                kind: ProblemKind::Conflict,
                ..
            }) => match client.rollout(id).await {
                Err(ClientError::Unknown(_)) => true,
                shown => is_held(shown?),
            },
            Err(ClientError::Unknown(_)) => true,
            taken => return Ok(Some(taken?)),
        };
        if !may_be_held || getppid() != parent {
            return Ok(None);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Ends the name of each supervisor whose process id means the same here. The machine's name is for people.
fn place() -> String {
    let machine = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let namespace = fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino());
    format!(" on {} ({:x})", machine.trim(), this_boot() ^ namespace)
}

/// Whether the supervisor called `worker` has provably ended, together with all that it had started.
pub(super) fn has_died(worker: &str) -> bool {
    let group = || {
        let number = worker.strip_prefix("process ")?.strip_suffix(&place())?;
        Pid::from_raw(number.parse().ok().filter(|pid| *pid > 1)?)
    };
    this_boot() != 0
        && group().is_some_and(|group| test_kill_process_group(group) == Err(Errno::SRCH))
}
