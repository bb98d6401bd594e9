//! The setup and the steps that most acceptance tests share.

use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Guest, Layout};
use tidewater_rig::{Builder, Cluster, Move, MoveState, TIMEOUT, built_binary, wait_for};

pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const GIB: u64 = 1 << 30;
pub(crate) const TIB: u64 = 1 << 40;

/// Describes a cluster with the hosts `ash` and `birch` in the rack `north`, and `cedar` in
/// `south`.
pub(crate) fn three_hosts() -> Result<Builder> {
    let builder = Cluster::builder(built_binary()?);
    Ok(builder
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south"))
}

/// Like [`three_hosts`], for a test that allows no alert of lag. A drive that stalls makes a standby really lag.
pub(crate) fn hosts_in_memory() -> Result<Builder> {
    Ok(three_hosts()?.under("/dev/shm"))
}

/// Starts a cluster and runs `scenario` on it. It also fails if any process has crashed, and prints
/// the logs after a failure.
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

/// Runs `scenario` on the cluster of [`three_hosts`].
pub(crate) fn with_cluster(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    run_scenario(three_hosts()?, scenario)
}

/// The words of a command line.
pub(crate) fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

/// Steps that many tests take on a cluster.
pub(crate) trait ClusterExt {
    /// Runs `tidewater LINE --json`, which must succeed, and returns its output.
    fn operate(&self, line: &str) -> Result<Value>;
    /// Starts `tidewater LINE --json` in the background. [`finish`] waits for it.
    fn begin(&self, line: &str) -> Result<Child>;
    /// Runs a command that must exit 1, and returns its message.
    fn refusal(&self, line: &str) -> Result<String>;
    /// Creates a disk of 1 GiB with a few MiB of data, and returns its guest.
    fn small_disk(&self, disk: &str, host: &str) -> Result<Guest>;
    /// Creates a disk, fills it as `layout` says, and returns its guest.
    fn disk_with(&self, disk: &str, host: &str, layout: Layout) -> Result<Guest>;
    /// Moves a disk, and waits until the move has completed.
    fn move_to(&self, disk: &str, host: &str) -> Result<Move>;
    /// The kinds of the alerts that are firing, in the order in which they are listed.
    fn alert_kinds(&self) -> Result<Vec<String>>;
    /// Starts a held move, and waits until it is `ready`.
    fn hold(&self, disk: &str, host: &str) -> Result<Move>;
    /// Returns the path of the disk's image on `host`.
    fn image(&self, disk: &str, host: &str) -> Result<PathBuf>;
    /// Checks that the registry and every running host agree that only `host` may write, and that
    /// its copy has everything that `guest` wrote.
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

/// Waits for a command from [`ClusterExt::begin`], and returns its exit code and the one JSON value
/// that it printed.
pub(crate) fn finish(command: Child) -> Result<(Option<i32>, Value)> {
    let output = command.wait_with_output()?;
    Ok((
        output.status.code(),
        serde_json::from_slice(&output.stdout)?,
    ))
}

/// Waits until a move is under way, and returns it.
pub(crate) fn active_move(cluster: &Cluster) -> Result<Move> {
    wait_for("a move to start", TIMEOUT, || {
        let mut moves = cluster.cli().moves()?.into_iter();
        moves.find(|job| !job.state.is_final()).context("none has")
    })
}
