//! `tidewater patcher`, which runs this host's own script when a rollout gives the host its turn.
//!
//! A controller says only *when*. What is run comes from this machine alone, so whoever controls the cluster can have
//! a host patched and rebooted, but cannot run anything else on it.

use std::fs;
use std::io::{ErrorKind, stderr};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::this_boot;
use tidewater_api::{Client, FinishHost, OwnTurn};
use tidewater_ownership::HostName;
use tidewater_transport::authority::{PUBLIC_MODE, write_atomically};
use tokio::process::Command;
use tokio::time::sleep;

use crate::script::failure_of;

const NOTE_FILE: &str = "turn.json";
/// The pause after a request that has failed, and between two looks while the machine shuts down.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub(crate) struct Patcher {
    /// This host's name in the cluster
    #[arg(long, value_name = "HOST")]
    name: HostName,
    /// The program that patches this host. Exit 0 means that it has. It should not reboot the host itself
    #[arg(long, value_name = "FILE", default_value = "/etc/tidewater/patch")]
    script: PathBuf,
    /// What `sh -c` runs once the script has succeeded. If it is empty, the host is not rebooted
    #[arg(long, value_name = "CMD", default_value = "systemctl reboot")]
    reboot: String,
    /// Where to note the turn, for after the reboot
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tidewater-patcher")]
    state: PathBuf,
}

/// How far the latest turn has got. It is durable before each step, so that the script runs at most once in a turn.
#[derive(Debug, Serialize, Deserialize)]
struct Note {
    turn: OwnTurn,
    progress: Progress,
}

#[derive(Debug, Serialize, Deserialize)]
enum Progress {
    Running,
    /// The script has succeeded in this boot, which is to end.
    Rebooting(u64),
    Ended {
        failure: Option<String>,
    },
}

impl Patcher {
    /// Runs until `stop`. That does not cut a script short, so one whose last line reboots is still seen to succeed.
    pub(crate) async fn run(self, client: Client, stop: impl Future<Output = ()>) -> Result<()> {
        fs::create_dir_all(&self.state)
            .with_context(|| format!("cannot make {}", self.state.display()))?;
        let mut stop = pin!(stop);
        loop {
            tokio::select! {
                biased;
                () = &mut stop => return Ok(()),
                turn = self.take_next_turn(&client) => self.patch(turn).await?,
            }
        }
    }

    async fn take_next_turn(&self, client: &Client) -> OwnTurn {
        let mut last_error = String::new();
        loop {
            match self.poll(client).await {
                Ok(Some(turn)) => return turn,
                Ok(None) => last_error.clear(),
                Err(error) => {
                    let error = format!("{error:#}");
                    if error != last_error {
                        tracing::warn!(error, "cannot go on, and will try again");
                    }
                    last_error = error;
                    sleep(PAUSE).await;
                }
            }
        }
    }

    /// Takes this host's turn if that is new, and otherwise reports how it went.
    async fn poll(&self, client: &Client) -> Result<Option<OwnTurn>> {
        let Some(turn) = client.own_turn(&self.name).await? else {
            return Ok(None);
        };
        let failure = match self
            .read_note()?
            .filter(|note| note.turn == turn)
            .map(|note| note.progress)
        {
            None => return Ok(Some(client.take_own_turn(&self.name, &turn.rollout).await?)),
            Some(Progress::Rebooting(boot)) if boot == this_boot() => {
                sleep(PAUSE).await;
                return Ok(None);
            }
            Some(Progress::Rebooting(_)) => None,
            Some(Progress::Running) => {
                Some("the host or its patcher stopped while its script ran".to_owned())
            }
            Some(Progress::Ended { failure }) => failure,
        };
        let outcome = FinishHost {
            failure,
            worker: None,
        };
        client
            .finish_own_turn(&self.name, &turn.rollout, &outcome)
            .await?;
        tracing::info!(
            rollout = turn.rollout,
            failure = outcome.failure,
            "reported the turn's outcome"
        );
        Ok(None)
    }

    async fn patch(&self, turn: OwnTurn) -> Result<()> {
        tracing::info!(rollout = turn.rollout, "it is this host's turn");
        self.write_note(&turn, Progress::Running)?;
        let mut failure = failure_of(
            &mut Command::new(&self.script),
            &self.script.to_string_lossy(),
            stderr(),
        )
        .await
        .map(|why| why + line_ends_of(&self.script));
        if failure.is_none() && !self.reboot.trim().is_empty() {
            self.write_note(&turn, Progress::Rebooting(this_boot()))?;
            failure = failure_of(
                Command::new("sh").args(["-c", &self.reboot]),
                "the reboot",
                stderr(),
            )
            .await;
            if failure.is_none() {
                return Ok(());
            }
        }
        self.write_note(&turn, Progress::Ended { failure })
    }

    fn read_note(&self) -> Result<Option<Note>> {
        let path = self.state.join(NOTE_FILE);
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            json => Ok(Some(serde_json::from_slice(&json?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn write_note(&self, turn: &OwnTurn, progress: Progress) -> Result<()> {
        let json = serde_json::to_string(&Note {
            turn: turn.clone(),
            progress,
        })?;
        Ok(write_atomically(
            &self.state,
            NOTE_FILE,
            &json,
            PUBLIC_MODE,
        )?)
    }
}

/// Names the cause of a failure that Windows line ends in `script` would explain. The kernel then looks for an
/// interpreter whose name ends in a carriage return, and says only that there is no such file.
fn line_ends_of(script: &Path) -> &'static str {
    let text = fs::read(script).unwrap_or_default();
    match text.split(|byte| *byte == b'\n').next() {
        Some(line) if line.ends_with(b"\r") => {
            ". It has Windows line ends (CRLF), so save it with LF"
        }
        _ => "",
    }
}
