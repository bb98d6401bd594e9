//! What most scenarios begin and end with.

use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Guest, Layout};
use tidewater_rig::{Builder, Cluster, Move, MoveState, TIMEOUT, built_binary, wait_for};

pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const GIB: u64 = 1 << 30;
pub(crate) const TIB: u64 = 1 << 40;

/// `ash` and `birch` in the rack `north`, and `cedar` in `south`.
pub(crate) fn three_hosts() -> Result<Builder> {
    let builder = Cluster::builder(built_binary()?);
    Ok(builder
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south"))
}

/// The logs are shown if the scenario fails, and it does if any process has crashed.
pub(crate) fn run_scenario(
    builder: Builder,
    scenario: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let cluster = builder.start()?;
    cluster.client().enter()?;
    cluster
        .sandbox()
        .explain(scenario(&cluster).and_then(|()| cluster.ensure_no_crash()))
}

pub(crate) fn with_cluster(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    run_scenario(three_hosts()?, scenario)
}

/// The words of a command line.
pub(crate) fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

/// The steps that scenarios are told in.
pub(crate) trait ClusterExt {
    /// `tidewater LINE --json`, which must succeed.
    fn operate(&self, line: &str) -> Result<Value>;
    /// As `operate`, in the background. [`finish`] waits for it.
    fn begin(&self, line: &str) -> Result<Child>;
    /// A command that must exit 1. Returns what it said.
    fn refusal(&self, line: &str) -> Result<String>;
    /// A disk of 1 GiB with a few MiB of data.
    fn small_disk(&self, disk: &str, host: &str) -> Result<Guest>;
    fn disk_with(&self, disk: &str, host: &str, layout: Layout) -> Result<Guest>;
    fn move_to(&self, disk: &str, host: &str) -> Result<Move>;
    /// The kinds of the alerts that are firing, in the order in which they are listed.
    fn alert_kinds(&self) -> Result<Vec<String>>;
    /// A held move that is `ready`.
    fn hold(&self, disk: &str, host: &str) -> Result<Move>;
    fn image(&self, disk: &str, host: &str) -> Result<PathBuf>;
    /// The registry and every host agree that `host` alone may write, and it has all that `guest`
    /// wrote.
    fn ensure_owner(&self, disk: &str, host: &str, guest: &Guest) -> Result<()>;
}

impl ClusterExt for Cluster {
    fn operate(&self, line: &str) -> Result<Value> {
        Ok(self.cli().json(&words(line))?)
    }

    fn begin(&self, line: &str) -> Result<Child> {
        Ok(self
            .cli()
            .command(&words(line))
            .arg("--json")
            .stdout(Stdio::piped())
            .spawn()?)
    }

    fn refusal(&self, line: &str) -> Result<String> {
        let error = self
            .cli()
            .run(&words(line))
            .err()
            .with_context(|| format!("{line} worked"))?;
        ensure!(error.is_refusal(), error);
        Ok(error.message)
    }

    fn small_disk(&self, disk: &str, host: &str) -> Result<Guest> {
        self.disk_with(disk, host, Layout::scattered(GIB, 8 * MIB))
    }

    fn disk_with(&self, disk: &str, host: &str, layout: Layout) -> Result<Guest> {
        let created = self.cli().disk_create(disk, layout.size_bytes, host)?;
        Guest::install(layout, &created.attach_uri)
    }

    fn move_to(&self, disk: &str, host: &str) -> Result<Move> {
        let job = self.cli().move_start(disk, &["--to", host, "--wait"])?;
        ensure!(
            job.state == MoveState::Completed,
            "--wait exited 0 with {job:?}"
        );
        Ok(job)
    }

    fn alert_kinds(&self) -> Result<Vec<String>> {
        Ok(self
            .cli()
            .alerts()?
            .into_iter()
            .map(|alert| alert.kind)
            .collect())
    }

    fn hold(&self, disk: &str, host: &str) -> Result<Move> {
        let job = self.cli().move_start(disk, &["--to", host, "--hold"])?;
        self.cli().wait_for_move(&job.id, MoveState::Ready)
    }

    fn image(&self, disk: &str, host: &str) -> Result<PathBuf> {
        let disk = self.cli().disk(disk)?;
        Ok(disk
            .copy_on(host)
            .with_context(|| format!("no copy on {host}: {disk:?}"))?
            .path
            .clone())
    }

    fn ensure_owner(&self, disk: &str, host: &str, guest: &Guest) -> Result<()> {
        let owner = self.cli().disk(disk)?.owner;
        ensure!(owner == host, "{disk} is on {owner}, not on {host}");
        let uri = self.node(host).copy_uri(disk);
        let sector = wait_for("the owner to serve", TIMEOUT, || {
            Connection::open(&uri)?.read(0, 512)
        })?;
        guest.verify(&uri)?;
        let running = self
            .with_role(tidewater_rig::Role::Agent)
            .filter(|node| node.is_running());
        for node in running {
            let wrote = Connection::open(&node.copy_uri(disk))
                .and_then(|connection| connection.write(0, &sector));
            ensure!(
                wrote.is_ok() == (node.name() == host),
                "{} answered {wrote:?}",
                node.name()
            );
        }
        Ok(())
    }
}

/// The exit code of a command from [`ClusterExt::begin`], and the one value that it printed.
pub(crate) fn finish(command: Child) -> Result<(Option<i32>, Value)> {
    let output = command.wait_with_output()?;
    Ok((
        output.status.code(),
        serde_json::from_slice(&output.stdout)?,
    ))
}

/// The only move that is under way, once there is one.
pub(crate) fn active_move(cluster: &Cluster) -> Result<Move> {
    wait_for("a move to start", TIMEOUT, || {
        let mut moves = cluster.cli().moves()?.into_iter();
        moves.find(|job| !job.state.is_final()).context("none has")
    })
}
