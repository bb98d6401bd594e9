//! Rollouts, with real workers whose commands end when the test tells them to.

mod control_plane;
mod destinations;
mod guests;
mod migrations;
mod other_orders;
mod waves;
mod workers;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, words};

/// The operator's command for each host. It notes that it has begun, and then waits for its exit code.
struct Patches<'a> {
    cluster: &'a Cluster,
    directory: PathBuf,
}

impl<'a> Patches<'a> {
    fn new(cluster: &'a Cluster) -> Result<Self> {
        let directory = cluster.sandbox().path("patches");
        fs::create_dir(&directory)?;
        fs::write(directory.join("begun"), "")?;
        Ok(Self { cluster, directory })
    }

    /// The command, which goes by the `name` that its shell works out.
    fn command(&self, name: &str) -> String {
        format!(
            "cd {}; h={name}; echo $PPID >$h.group; echo $h >>begun
             while [ -e begun ] && [ ! -s $h.exit ]; do sleep 0.02; done
             code=$(cat $h.exit); rm $h.exit; exit $code",
            self.directory.display()
        )
    }

    /// Starts `tidewater rollout LINE --exec COMMAND`.
    fn worker(&self, line: &str) -> Result<Child> {
        let command = self.command("$TIDEWATER_HOST");
        let mut worker = self.cluster.cli().command(&["rollout"]);
        worker
            .args(words(line))
            .args(line.starts_with("start").then_some("--no-reboot"))
            .args(["--json", "--exec", &command]);
        Ok(worker.stdout(Stdio::piped()).spawn()?)
    }

    fn begun(&self) -> Result<Vec<String>> {
        let log = fs::read_to_string(self.directory.join("begun"))?;
        Ok(log.lines().map(str::to_owned).collect())
    }

    /// Waits for the command with this number, counting from 0, and returns its host.
    fn nth(&self, number: usize) -> Result<String> {
        wait_for("the next command", TIMEOUT, || {
            let host = self.begun()?.into_iter().nth(number);
            host.with_context(|| format!("{:?}", latest(self.cluster).map(|it| it.to_string())))
        })
    }

    fn end(&self, host: &str, code: u8) -> Result<()> {
        Ok(fs::write(
            self.directory.join(format!("{host}.exit")),
            code.to_string(),
        )?)
    }
}

fn latest(cluster: &Cluster) -> Result<Value> {
    let all = cluster.operate("rollout list")?;
    all.as_array()
        .and_then(|all| all.last())
        .cloned()
        .context("there is no rollout")
}

/// Runs `tidewater rollout LINE ID` for the latest rollout.
fn steer(cluster: &Cluster, line: &str) -> Result<Value> {
    cluster.operate(&format!("rollout {line} {}", latest_id(cluster)?))
}

fn latest_id(cluster: &Cluster) -> Result<String> {
    Ok(latest(cluster)?["id"].as_str().context("no id")?.to_owned())
}

fn hosts_in<'a>(rollout: &'a Value, states: &[&str]) -> Vec<&'a str> {
    let hosts = rollout["hosts"].as_array().into_iter().flatten();
    let hosts = hosts.filter(|host| states.iter().any(|state| host["state"] == *state));
    hosts.filter_map(|host| host["name"].as_str()).collect()
}

fn until(cluster: &Cluster, what: &str, holds: impl Fn(&Value) -> bool) -> Result<Value> {
    wait_for(what, TIMEOUT, || {
        let rollout = latest(cluster)?;
        ensure!(holds(&rollout), "{rollout}");
        Ok(rollout)
    })
}

/// Waits until some host is blocked for a reason that includes `words`.
fn until_blocked(cluster: &Cluster, words: &str) -> Result<Value> {
    until(cluster, words, |rollout| {
        rollout["hosts"].to_string().contains(words)
    })
}

/// The hosts for which `host list` has `field` set.
fn hosts_that_are(cluster: &Cluster, field: &str) -> Result<Vec<String>> {
    let hosts = cluster.operate("host list")?;
    let hosts = hosts
        .as_array()
        .into_iter()
        .flatten()
        .filter(|host| host[field] == true);
    Ok(hosts
        .filter_map(|host| Some(host["name"].as_str()?.to_owned()))
        .collect())
}
