//! Runs the operator's command line against a cluster, and parses its JSON output.

use std::sync::Arc;
use std::{
    ffi::OsString,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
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
    /// The arguments that the command was given.
    pub command: String,
    /// The exit code. 1 is a refusal, 2 is bad usage, 3 is an unknown outcome and 124 is the rig's
    /// timeout. 0 means that the output was not the expected JSON. It is `None` if the command
    /// could not be started or was killed.
    pub code: Option<i32>,
    /// What the command wrote to stderr, or why its output could not be parsed.
    pub message: String,
}

impl CliError {
    /// Whether the command exited 1, which means that it had no effect or has failed for good.
    pub fn is_refusal(&self) -> bool {
        self.code == Some(1)
    }
}

type Result<T> = std::result::Result<T, CliError>;

/// An operator of one cluster. Each method runs the `tidewater` binary once and waits for it to
/// exit.
#[derive(Clone, Debug)]
pub struct Cli {
    pub(crate) binary: Arc<Mutex<PathBuf>>,
    pub(crate) place: Place,
    pub(crate) controllers: String,
    pub(crate) security: Vec<OsString>,
    pub(crate) timeout: Duration,
}

impl Cli {
    /// Makes an operator of a cluster that the rig did not start. It uses TLS only if there is an
    /// `authority`.
    pub fn outside(
        binary: PathBuf,
        controllers: &str,
        authority: Option<&Authority>,
    ) -> anyhow::Result<Self> {
        let place = Place::on_loopback(Ipv4Addr::LOCALHOST);
        let security = security_args(authority, "operator", "rig", None)?;
        Ok(Self {
            binary: Arc::new(binary.into()),
            place,
            controllers: controllers.into(),
            security,
            timeout: TIMEOUT,
        })
    }

    /// Returns the same operator, who gives up on each command after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Returns the same operator, who asks only these controllers (`IP:PORT[,IP:PORT...]`).
    pub fn through(&self, controllers: impl ToString) -> Self {
        Self {
            controllers: controllers.to_string(),
            ..self.clone()
        }
    }

    /// Returns the same operator, whose commands run at another place on the network.
    pub fn from(&self, place: &Place) -> Self {
        Self {
            place: place.clone(),
            ..self.clone()
        }
    }

    /// Returns the same operator, who runs the command line of another `binary`.
    pub fn with_binary(&self, binary: &Path) -> Self {
        Self {
            binary: Arc::new(Mutex::new(binary.into())),
            ..self.clone()
        }
    }

    /// Has this operator, and those made from it, run the command line of `binary` from now on.
    pub fn install(&self, binary: &Path) {
        *self.binary.lock() = binary.into();
    }

    /// Returns another user, whose certificates are in `directory`.
    pub fn with_identity(&self, directory: &Path) -> Self {
        Self {
            security: vec!["--tls".into(), directory.into()],
            ..self.clone()
        }
    }

    /// Builds the command `tidewater ARGS` for this cluster, without `--json`. The caller runs it.
    pub fn command(&self, args: &[&str]) -> Command {
        crate::dawdle::dawdle();
        let mut command = self.place.command("timeout");
        command
            .arg("--foreground")
            .arg(self.timeout.as_secs_f64().to_string())
            .arg(&*self.binary.lock());
        command
            .args(args)
            .args(["--controller", &self.controllers])
            .args(&self.security);
        command
    }

    /// Builds a command for a `script` that runs `tidewater` itself. Its environment names this cluster,
    /// and has the binary first in its `PATH`.
    pub fn script(&self, script: &Path) -> Command {
        let mut command = self.place.command(script);
        let mut path = OsString::from(self.binary.lock().parent().unwrap_or(Path::new(".")));
        path.push(":");
        path.push(std::env::var_os("PATH").unwrap_or_default());
        command
            .env("PATH", path)
            .env("TIDEWATER_CONTROLLER", &self.controllers);
        match &self.security[..] {
            [_, certificates] => command.env("TIDEWATER_TLS", certificates),
            _ => command.env("TIDEWATER_INSECURE", "1"),
        };
        command
    }

    /// Runs any command with `--json` and parses its output. Ask for a `serde_json::Value` if the
    /// rig has no type for that output.
    pub fn json<T: DeserializeOwned>(&self, args: &[&str]) -> Result<T> {
        self.json_unless(args, |output| !output.status.success())
    }

    /// Runs `snapshot create` with `args`, and returns the snapshot if that has been taken, even if a standby lacks it so far.
    pub fn snapshot_create(&self, args: &[&str]) -> Result<serde_json::Value> {
        self.json_unless(&[&["snapshot", "create"], args].concat(), |output| {
            let names_standby = String::from_utf8_lossy(&output.stdout).contains("\"missing_on\"");
            output.status.code() != Some(if names_standby { 3 } else { 0 })
        })
    }

    fn json_unless<T: DeserializeOwned>(
        &self,
        args: &[&str],
        has_failed: impl Fn(&std::process::Output) -> bool,
    ) -> Result<T> {
        let fail = |code, message| CliError {
            command: args.join(" "),
            code,
            message,
        };
        let output = self.command(args).arg("--json").output();
        let output = output.map_err(|error| fail(None, error.to_string()))?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if has_failed(&output) {
            return Err(fail(output.status.code(), text(&output.stderr)));
        }
        serde_json::from_slice(&output.stdout)
            .map_err(|error| fail(Some(0), format!("{error} in {}", text(&output.stdout))))
    }

    /// Runs any command, and checks only that it succeeds and prints JSON.
    pub fn run(&self, args: &[&str]) -> Result<()> {
        self.json::<serde_json::Value>(args).map(drop)
    }

    /// Runs `host list`.
    pub fn hosts(&self) -> Result<Vec<Host>> {
        self.json(&["host", "list"])
    }

    /// Runs `alerts`, which lists the alerts that are firing.
    pub fn alerts(&self) -> Result<Vec<Alert>> {
        self.json(&["alerts"])
    }

    /// Runs `disk create`, which makes an empty disk on `host`.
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

    /// Runs `disk import`. `path` must be under the host's [`crate::Node::import_dir`].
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

    /// Runs `disk show`.
    pub fn disk(&self, disk: &str) -> Result<Disk> {
        self.json(&["disk", "show", disk])
    }

    /// Runs `disk list`.
    pub fn disks(&self) -> Result<Vec<Disk>> {
        self.json(&["disk", "list"])
    }

    /// Runs `disk delete` without `--force`.
    pub fn disk_delete(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "delete", disk])
    }

    /// Runs `disk verify`, which fails if the copies differ.
    pub fn disk_verify(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "verify", disk])
    }

    /// Runs `disk recover`, and returns the new disk.
    pub fn disk_recover(&self, disk: &str, new: &str, flags: &[&str]) -> Result<Disk> {
        self.json(&[&["disk", "recover", disk, "--as", new], flags].concat())
    }

    /// Runs `move start` with further `flags`, such as `--to HOST`.
    pub fn move_start(&self, disk: &str, flags: &[&str]) -> Result<Move> {
        self.json(&[&["move", "start", disk], flags].concat())
    }

    /// Runs `move show`.
    pub fn move_show(&self, id: &str) -> Result<Move> {
        self.json(&["move", "show", id])
    }

    /// Runs `move list`.
    pub fn moves(&self) -> Result<Vec<Move>> {
        self.json(&["move", "list"])
    }

    /// Runs `move complete`, which releases a held move.
    pub fn move_complete(&self, id: &str, flags: &[&str]) -> Result<Move> {
        self.json(&[&["move", "complete", id], flags].concat())
    }

    /// Runs `move abort`.
    pub fn move_abort(&self, id: &str) -> Result<Move> {
        self.json(&["move", "abort", id])
    }

    /// Runs `evacuate`. The `flags` name the host or the rack.
    pub fn evacuate(&self, flags: &[&str]) -> Result<Evacuation> {
        self.json(&[&["evacuate"], flags].concat())
    }

    /// Runs `standby add`, which returns before the standby is seeded.
    pub fn standby_add(&self, disk: &str, flags: &[&str]) -> Result<Disk> {
        self.json(&[&["standby", "add", disk], flags].concat())
    }

    /// Runs `standby promote`.
    pub fn standby_promote(&self, disk: &str) -> Result<Disk> {
        self.json(&["standby", "promote", disk])
    }

    /// Polls until the move is in `state`. It fails at once if the move ends in another state.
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

    /// Polls until the disk's standby is in `state`.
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
