//! Reads a backup as backup programs do, with `qemu-img` and `nbdinfo`.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tempfile::NamedTempFile;
use tidewater_rig::Run;

use crate::{
    sector::{DISK_SECTORS, SECTOR_BYTES, Stamp},
    trial::Trial,
};

const TIMEOUT_SECONDS: &str = "20";

/// Copies an export with `qemu-img`, which skips whatever `base:allocation` calls zeroes.
pub(crate) fn copy_export(trial: &Trial, disk: &str, uri: &str) -> Result<Vec<Stamp>> {
    let (_, place) = uri.split_once("://").context("the URI has no scheme")?;
    let (host, rest) = place.split_once(':').context("the URI has no port")?;
    let (port, export) = rest.split_once('/').context("the URI has no export")?;
    let certificates = trial.cluster.issue("guest", disk)?;
    let certificates = certificates.display();
    let file = NamedTempFile::new_in(trial.cluster.sandbox().path(""))?;
    (trial.cluster.client().command("timeout"))
        .args([TIMEOUT_SECONDS, "qemu-img", "convert", "-O", "raw"])
        .arg("--object")
        .arg(format!(
            "tls-creds-x509,id=tls,endpoint=client,dir={certificates}"
        ))
        .arg("--image-opts")
        .arg(format!(
            "driver=nbd,host={host},port={port},export={export},tls-creds=tls"
        ))
        .arg(file.path())
        .run()?;
    let stamps = Stamp::decode(&fs::read(file.path())?, 0);
    ensure!(stamps.len() == DISK_SECTORS, "the copy has another size");
    Ok(stamps)
}

/// Returns for each sector whether the export marks it as changed since the backup `since`.
pub(crate) fn read_bitmap(trial: &Trial, disk: &str, uri: &str, since: &str) -> Result<Vec<bool>> {
    #[derive(Deserialize)]
    struct Extent {
        offset: usize,
        length: usize,
        #[serde(rename = "type")]
        flags: u32,
    }
    let output = (trial.cluster.client().command("timeout"))
        .args([TIMEOUT_SECONDS, "nbdinfo", "--json"])
        .arg(format!("--map=qemu:dirty-bitmap:{since}"))
        .arg(trial.cluster.guest_uri(uri, disk)?)
        .output()?;
    ensure!(output.status.success(), "{}", output.stderr.escape_ascii());
    let mut is_marked = vec![false; DISK_SECTORS];
    for extent in serde_json::from_slice::<Vec<Extent>>(&output.stdout)? {
        let end = extent.offset + extent.length;
        is_marked[extent.offset / SECTOR_BYTES..end / SECTOR_BYTES].fill(extent.flags & 1 == 1);
    }
    Ok(is_marked)
}
