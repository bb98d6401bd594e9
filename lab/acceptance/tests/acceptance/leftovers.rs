//! What is said of a standby's image once it has been replaced or deleted.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, with_cluster};
use crate::kept_copies::{await_alert, write_mark};

/// Makes `db` on ash with a standby on birch, and returns the path of that standby's image.
fn protected_disk(cluster: &Cluster) -> Result<String> {
    cluster.small_disk("db", "ash")?;
    write_mark(cluster, "db", "ash", 1)?;
    cluster.operate("standby add db --to birch --sync")?;
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    let disk = cluster.operate("disk show db")?;
    Ok(disk["copies"][1]["path"]
        .as_str()
        .context("no path")?
        .into())
}

#[test]
fn a_replaced_standby_is_listed_and_keeps_its_host_on_while_it_serves_a_backup() -> Result<()> {
    with_cluster(|cluster| {
        let path = protected_disk(cluster)?;
        cluster.operate("backup begin db --name nightly")?;
        let evacuation = cluster.operate("evacuate --host birch --wait")?;
        let reasons = evacuation["unsafe_hosts"].to_string();
        ensure!(reasons.contains("an open backup of db"), "{reasons}");
        let leftovers =
            || Ok::<Value, anyhow::Error>(cluster.operate("disk show db")?["leftovers"].take());
        wait_for("the old standby to be listed", TIMEOUT, || {
            let image = &leftovers()?[0];
            ensure!(
                image["path"] == path && image["allocated_bytes"].as_u64() > Some(0),
                "{image}"
            );
            Ok(())
        })?;
        let is_safe = || Ok(cluster.operate("host list")?[1]["safe_to_power_off"] == true);
        ensure!(!is_safe()?, "birch is called safe");

        cluster.operate("backup end db --name nightly")?;
        wait_until("birch to be safe", TIMEOUT, is_safe)?;
        cluster.operate("disk discard-copy db --host birch")?;
        wait_until("the image to go", TIMEOUT, || Ok(leftovers()?.is_null()))
    })
}

#[test]
fn a_standby_whose_image_is_deleted_raises_an_alert() -> Result<()> {
    with_cluster(|cluster| {
        std::fs::remove_file(protected_disk(cluster)?)?;
        await_alert(cluster, "standby_error", "deleted or replaced")
    })
}
