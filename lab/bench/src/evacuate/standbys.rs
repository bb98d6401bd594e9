//! What an evacuation must leave of each protected disk's standby, and keep of it meanwhile.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, Disk, StandbyState};

/// Fails if the disk's standby has no recovery point. Every standby had one before the order.
pub(super) fn ensure_protected(disk: &Disk) -> Result<()> {
    let state = disk.standby.as_ref().map(|standby| standby.state);
    ensure!(
        state != Some(StandbyState::Seeding),
        "unprotected: {disk:?}"
    );
    Ok(())
}

/// Checks that the disk's standby has left `sources`, and is in another rack than its owner if there is
/// one. Returns its image, which has every write because the guests have stopped.
pub(super) fn final_image(cluster: &Cluster, disk: &str, sources: &[String]) -> Result<PathBuf> {
    let shown = (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
    let host = &shown.standby.as_ref().context("it has no standby")?.host;
    ensure!(!sources.contains(host), "a standby has stayed: {shown:?}");
    let hosts = cluster.cli().hosts()?.into_iter();
    let racks = BTreeMap::from_iter(hosts.map(|host| (host.name, host.rack)));
    let owners_rack = &racks[&shown.owner];
    ensure!(
        racks[host] != *owners_rack || racks.values().all(|rack| rack == owners_rack),
        "a standby shares its owner's rack: {shown:?}"
    );
    // A verification makes the standby apply all that it has staged to its image.
    cluster.cli().disk_verify(disk)?;
    Ok(shown
        .copy_on(host)
        .context("it is not listed")?
        .path
        .clone())
}
