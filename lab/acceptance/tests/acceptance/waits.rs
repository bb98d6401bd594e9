//! The steps that tests take on the disk `db` while it waits for a host or for an operator.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cli, Cluster, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, words};
use crate::kept_copies::{await_alert, read_mark};

/// A read that has no answer after this time counts as held. Such reads are repeated in every poll.
const HELD_AFTER: Duration = Duration::from_millis(500);

/// What `disk show` and the alert must say about a wait.
#[derive(Debug)]
pub(crate) struct Wait {
    hosts: Vec<String>,
    candidates: Vec<String>,
    command: String,
}

impl Wait {
    /// The disk waits for silent `hosts`. The `candidates` are listed with the newest first.
    pub(crate) fn for_hosts(hosts: &[&str], candidates: &[&str]) -> Self {
        let command = format!("host waive {}", hosts.join(" "));
        Self::new(hosts, candidates, command)
    }

    /// An operator must choose one of the `candidates`, and the alert suggests the first.
    pub(crate) fn for_choice(candidates: &[&str]) -> Self {
        let command = format!("disk force-start db --use {}", candidates[0]);
        Self::new(&[], candidates, command)
    }

    fn new(hosts: &[&str], candidates: &[&str], command: String) -> Self {
        let owned = |names: &[&str]| names.iter().map(ToString::to_string).collect();
        Self {
            hosts: owned(hosts),
            candidates: owned(candidates),
            command,
        }
    }

    /// Fails unless the disk and its alert show exactly this wait now.
    pub(crate) fn check(&self, cli: &Cli) -> Result<()> {
        let disk = cli.disk("db")?;
        let waiting = disk.waiting.as_ref();
        let waiting = waiting.with_context(|| format!("it does not wait: {disk:?}"))?;
        let candidates = waiting.candidates.iter().map(|candidate| &candidate.host);
        ensure!(
            waiting.hosts == self.hosts && candidates.eq(&self.candidates),
            "{waiting:?}"
        );
        let command = format!("tidewater {}", self.command);
        let alerts = cli.alerts()?;
        let is_firing = alerts.iter().any(|alert| {
            alert.kind == "disk_waiting"
                && alert.disk.as_deref() == Some("db")
                && alert.command.as_ref() == Some(&command)
                && alert.message.contains(&command)
        });
        ensure!(is_firing, "{alerts:?}");
        Ok(())
    }

    /// Polls until this wait is shown. `ash`, which is the disk's first owner in every test, must
    /// serve nothing meanwhile.
    pub(crate) fn await_shown(self, cluster: &Cluster) -> Result<Self> {
        wait_for(&format!("{self:?}"), TIMEOUT, || {
            let shown = self.check(cluster.cli());
            assert_serves_nothing(cluster, "ash");
            shown
        })?;
        Ok(self)
    }

    /// Runs the command that the alert gives.
    pub(crate) fn run_command(&self, cli: &Cli) -> Result<()> {
        Ok(cli.run(&words(&self.command))?)
    }
}

/// # Panics
/// If the copy on `host` answers a read, so that no enclosing poll can try again.
pub(crate) fn assert_serves_nothing(cluster: &Cluster, host: &str) {
    let node = cluster.node(host);
    if node.is_running() {
        let read = Connection::open(&node.copy_uri("db"))
            .and_then(|copy| copy.read_within(0, 512, HELD_AFTER));
        let mark = read.ok().map(|sector| sector[0]);
        assert_eq!(mark, None, "{host} serves a copy that may be old");
    }
}

/// Waits until `host` owns the disk and nothing is awaited, and checks that it serves `mark`.
pub(crate) fn ensure_served(cluster: &Cluster, host: &str, mark: u8) -> Result<()> {
    wait_for(&format!("{host} to serve"), TIMEOUT, || {
        let disk = cluster.operate("disk show db")?;
        ensure!(
            disk["owner"] == host && disk["serving"] == true && disk["waiting"].is_null(),
            "{disk}"
        );
        let alerts = cluster.alert_kinds()?;
        ensure!(!alerts.contains(&"disk_waiting".into()), "{alerts:?}");
        Ok(())
    })?;
    assert_eq!(read_mark(cluster, "db", host)?, mark);
    Ok(())
}

/// Waits for the alert that the copy on `host` is kept, and checks that `mark` can be recovered
/// from it, as the disk `rescued`.
pub(crate) fn ensure_kept(cluster: &Cluster, host: &str, mark: u8) -> Result<()> {
    await_alert(cluster, "copy_kept", &format!("--from {host}"))?;
    wait_for("the recovery", TIMEOUT, || {
        cluster.operate(&format!("disk recover db --as rescued --from {host}"))
    })?;
    assert_eq!(read_mark(cluster, "rescued", host)?, mark);
    Ok(())
}
