//! The operator's command line.

use std::{
    ffi::OsString,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;

use crate::{
    place::Place,
    security::{Authority, security_args},
    types::{Alert, Disk, Evacuation, Host, Move, MoveState, StandbyState},
    wait::{TIMEOUT, wait_for},
};

/// A command that did not exit 0 with the JSON that the interface promises.
#[derive(Debug, thiserror::Error)]
#[error("`tidewater {command}` ended with {code:?}: {message}")]
pub struct CliError {
    pub command: String,
    /// 1: refused, 2: bad usage, 3: outcome unknown, 124: the rig's timeout, 0: bad JSON.
    pub code: Option<i32>,
    pub message: String,
}

impl CliError {
    /// The command is known to have had no effect, or to have failed for good.
    pub fn is_refusal(&self) -> bool {
        self.code == Some(1)
    }
}

type Result<T> = std::result::Result<T, CliError>;

#[derive(Clone, Debug)]
pub struct Cli {
    pub(crate) binary: PathBuf,
    pub(crate) place: Place,
    pub(crate) controllers: String,
    pub(crate) security: Vec<OsString>,
    pub(crate) timeout: Duration,
}

impl Cli {
    /// An operator of a cluster that the rig did not start. Without an authority it is insecure.
    pub fn outside(
        binary: PathBuf,
        controllers: &str,
        authority: Option<&Authority>,
    ) -> anyhow::Result<Self> {
        let place = Place::on_loopback(Ipv4Addr::LOCALHOST);
        let security = security_args(authority, "operator", "rig", None)?;
        Ok(Self {
            binary,
            place,
            controllers: controllers.into(),
            security,
            timeout: TIMEOUT,
        })
    }

    /// The same operator, giving up on a command after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// The same operator, asking only these controllers (`IP:PORT[,IP:PORT...]`).
    pub fn through(&self, controllers: impl ToString) -> Self {
        Self {
            controllers: controllers.to_string(),
            ..self.clone()
        }
    }

    /// The same operator, typing at another place.
    pub fn from(&self, place: &Place) -> Self {
        Self {
            place: place.clone(),
            ..self.clone()
        }
    }

    /// Someone else, whose certificates are in `directory`.
    pub fn with_identity(&self, directory: &Path) -> Self {
        Self {
            security: vec!["--tls".into(), directory.into()],
            ..self.clone()
        }
    }

    /// `tidewater ARGS` aimed at the cluster, without `--json`, for the caller to run.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = self.place.command("timeout");
        command
            .arg("--foreground")
            .arg(self.timeout.as_secs_f64().to_string())
            .arg(&self.binary);
        command
            .args(args)
            .args(["--controller", &self.controllers])
            .args(&self.security);
        command
    }

    /// Any command. Ask for a `serde_json::Value` where there is no type for its answer.
    pub fn json<T: DeserializeOwned>(&self, args: &[&str]) -> Result<T> {
        let fail = |code, message| CliError {
            command: args.join(" "),
            code,
            message,
        };
        let output = self.command(args).arg("--json").output();
        let output = output.map_err(|error| fail(None, error.to_string()))?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if !output.status.success() {
            return Err(fail(output.status.code(), text(&output.stderr)));
        }
        serde_json::from_slice(&output.stdout)
            .map_err(|error| fail(Some(0), format!("{error} in {}", text(&output.stdout))))
    }

    /// Any command whose answer doesn't matter.
    pub fn run(&self, args: &[&str]) -> Result<()> {
        self.json::<serde_json::Value>(args).map(drop)
    }

    pub fn hosts(&self) -> Result<Vec<Host>> {
        self.json(&["host", "list"])
    }

    pub fn alerts(&self) -> Result<Vec<Alert>> {
        self.json(&["alerts"])
    }

    pub fn disk_create(&self, disk: &str, size_bytes: u64, host: &str) -> Result<Disk> {
        self.json(&[
            "disk",
            "create",
            disk,
            "--size",
            &size_bytes.to_string(),
            "--host",
            host,
        ])
    }

    pub fn disk_import(&self, disk: &str, path: &Path, host: &str) -> Result<Disk> {
        self.json(&[
            "disk",
            "import",
            disk,
            "--path",
            &path.to_string_lossy(),
            "--host",
            host,
        ])
    }

    pub fn disk(&self, disk: &str) -> Result<Disk> {
        self.json(&["disk", "show", disk])
    }

    pub fn disks(&self) -> Result<Vec<Disk>> {
        self.json(&["disk", "list"])
    }

    pub fn disk_delete(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "delete", disk])
    }

    pub fn disk_verify(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "verify", disk])
    }

    pub fn disk_recover(&self, disk: &str, new: &str, flags: &[&str]) -> Result<Disk> {
        self.json(&[&["disk", "recover", disk, "--as", new], flags].concat())
    }

    pub fn move_start(&self, disk: &str, flags: &[&str]) -> Result<Move> {
        self.json(&[&["move", "start", disk], flags].concat())
    }

    pub fn move_show(&self, id: &str) -> Result<Move> {
        self.json(&["move", "show", id])
    }

    pub fn moves(&self) -> Result<Vec<Move>> {
        self.json(&["move", "list"])
    }

    pub fn move_complete(&self, id: &str, flags: &[&str]) -> Result<Move> {
        self.json(&[&["move", "complete", id], flags].concat())
    }

    pub fn move_abort(&self, id: &str) -> Result<Move> {
        self.json(&["move", "abort", id])
    }

    pub fn evacuate(&self, flags: &[&str]) -> Result<Evacuation> {
        self.json(&[&["evacuate"], flags].concat())
    }

    pub fn standby_add(&self, disk: &str, flags: &[&str]) -> Result<Disk> {
        self.json(&[&["standby", "add", disk], flags].concat())
    }

    pub fn standby_promote(&self, disk: &str) -> Result<Disk> {
        self.json(&["standby", "promote", disk])
    }

    /// Fails at once if the move ends in another state.
    pub fn wait_for_move(&self, id: &str, state: MoveState) -> anyhow::Result<Move> {
        let job = wait_for(&format!("move {id} to be {state:?}"), TIMEOUT, || {
            let job = self.move_show(id)?;
            ensure!(job.state == state || job.state.is_final(), "{job:?}");
            Ok(job)
        })?;
        ensure!(
            job.state == state,
            "the move ended without being {state:?}: {job:?}"
        );
        Ok(job)
    }

    pub fn wait_for_standby(&self, disk: &str, state: StandbyState) -> anyhow::Result<Disk> {
        wait_for(
            &format!("the standby of {disk} to be {state:?}"),
            TIMEOUT,
            || {
                let disk = self.disk(disk)?;
                let standby = disk.standby.as_ref().context("it has none")?;
                ensure!(standby.state == state, "{standby:?}");
                Ok(disk)
            },
        )
    }
}
