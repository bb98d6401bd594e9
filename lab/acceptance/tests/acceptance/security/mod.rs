//! What is refused, tried as an attacker would. docs/security.md says why.

mod certificates;
mod floods;
mod guests;
mod hosts;
mod operators;
mod reports;
mod revocation;
mod rogue;

use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use tidewater_acceptance::{Guest, Layout};
use tidewater_rig::{Cluster, Run, built_binary};

use crate::harness::{GIB, MIB, run_scenario, three_hosts, words};

fn under_tls(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    run_scenario(three_hosts()?.tls(true), scenario)
}

/// Describes the cluster without starting it, for a test that must change something before any
/// process runs.
fn boot_and_play(cluster: &Cluster, scenario: impl FnOnce() -> Result<()>) -> Result<()> {
    cluster.nodes().iter().try_for_each(|node| node.start())?;
    let played = cluster.wait_until_up().and_then(|()| scenario());
    cluster
        .sandbox()
        .explain(played.and_then(|()| cluster.ensure_no_crash()))
}

/// A disk with data, and its guest's URI through `host`.
fn tenant(cluster: &Cluster, disk: &str, host: &str) -> Result<(Guest, String)> {
    let created = cluster.cli().disk_create(disk, GIB, host)?;
    let uri = cluster.guest_uri(&created.attach_uri, disk)?;
    Ok((Guest::install(Layout::scattered(GIB, 4 * MIB), &uri)?, uri))
}

/// `uri`, for whoever has the certificates in `directory`.
fn showing(directory: &Path, uri: &str) -> String {
    format!(
        "{}?tls-certificates={}",
        uri.replace("nbd:", "nbds:"),
        directory.display()
    )
}

/// Issues anew into the directory that the cluster keeps for this role and name.
fn reissue(cluster: &Cluster, role: &str, name: &str, flags: &str) -> Result<PathBuf> {
    let out = cluster.issue(role, name)?;
    let mut issue = Command::new(built_binary()?);
    issue
        .args(["tls", "issue"])
        .arg(out.with_file_name("ca"))
        .args(words(flags));
    issue
        .args(["--role", role, "--name", name, "--out"])
        .arg(&out)
        .run()?;
    Ok(out)
}

#[track_caller]
fn refused<T: Debug, E: Debug>(outcome: Result<T, E>, reason: &str) -> Result<()> {
    match outcome {
        Ok(granted) => bail!("expected {reason:?}, and got {granted:?}"),
        Err(error) => ensure!(
            format!("{error:?}").contains(reason),
            "not {reason:?}: {error:?}"
        ),
    }
    Ok(())
}
