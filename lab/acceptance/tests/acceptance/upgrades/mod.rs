//! Clusters are upgraded from a real build of the last release, which `scripts/build-previous` makes.
//!
//! These guests use NBD. `lab/guests` upgrades a cluster under real VMs, also on vhost-user. Older releases are in the
//! samples of `lab/defects/upgrades/stopped_cluster_does_not_start.py`.

mod going_back;
mod guests;
mod migrations;
mod rolling;
mod stored;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{
    Builder, Cluster, Node, Role, TIMEOUT, built_binary, previous_binary, wait_for,
};
use tidewater_version::Version;

use crate::harness::ClusterExt;

pub(crate) const NEW: u32 = Version::CURRENT.0;
pub(crate) const OLD: u32 = NEW - 1;

/// Describes a cluster of the previous version, with `ash` and `birch` in one rack, and `cedar` and
/// `dogwood` in another.
fn old_cluster() -> Result<Builder> {
    Ok(Cluster::builder(previous_binary()?)
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south")
        .host("dogwood", "south"))
}

fn binary(version: u32) -> Result<PathBuf> {
    match version {
        OLD => previous_binary(),
        _ => built_binary(),
    }
}

/// Restarts a node with `version`, and waits until the cluster shows that version for it.
pub(crate) fn run_as(cluster: &Cluster, node: &Node, version: u32) -> Result<()> {
    println!("{} changes to version {version}", node.name());
    if node.is_running() {
        ensure!(node.stop()?.success());
    }
    node.install(&binary(version)?);
    node.start()?;
    let (list, name) = match node.role() {
        Role::Controller => ("controllers", node.listen_address().to_string()),
        _ => ("hosts", node.name().to_owned()),
    };
    wait_for("the new version to be shown", TIMEOUT, || {
        let status = cluster.operate("upgrade status")?;
        let mut daemons = status[list].as_array().into_iter().flatten();
        ensure!(
            daemons.any(|daemon| daemon["name"] == name && daemon["version"] == version),
            "{status}"
        );
        Ok(())
    })?;
    cluster.wait_until_up()
}

fn leader(cluster: &Cluster) -> Result<&Node> {
    let address = cluster.operate("status")?["leader"].clone();
    let mut controllers = cluster.with_role(Role::Controller);
    (controllers.find(|node| address == node.listen_address().to_string())).context("none leads")
}

fn followers(cluster: &Cluster) -> Result<Vec<&Node>> {
    let leader = leader(cluster)?.name();
    let controllers = cluster.with_role(Role::Controller);
    Ok(controllers.filter(|node| node.name() != leader).collect())
}

/// Runs `disk attach DISK ARGUMENTS`, and returns the attachment's NBD URI.
fn attach(cluster: &Cluster, disk: &str, arguments: &str) -> Result<String> {
    let attachment = cluster.operate(&format!("disk attach {disk} {arguments}"))?;
    Ok(attachment["nbd_uri"].as_str().context("no URI")?.to_owned())
}

/// Raises the cluster's version.
pub(crate) fn finish_upgrade(cluster: &Cluster) -> Result<()> {
    ensure!(cluster.operate("upgrade finish")?["cluster_version"] == NEW);
    Ok(())
}
