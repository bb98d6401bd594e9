//! Three hosts, and a disk on ash with an empty file system.

use anyhow::{Context, Result};
use serde_json::Value;
use tidewater_guests::{Machine, check_file_system, make_file_system};
use tidewater_rig::{Builder, Cluster, Run, TIMEOUT, built_binary, wait_until};

pub(crate) const DISK: &str = "db";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Protocol {
    Vhost,
    Nbd,
}

pub(crate) fn three_hosts() -> Result<Builder> {
    Ok(Cluster::builder(built_binary()?).hosts(["ash", "birch", "cedar"]))
}

pub(crate) fn run_scenario(
    cluster: Builder,
    scenario: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let cluster = cluster.start()?;
    let run = || {
        let image = cluster.node("ash").import_dir().join("db.raw");
        make_file_system(&image)?;
        let import = ["disk", "import", DISK, "--path", &image.to_string_lossy()];
        cluster
            .cli()
            .run(&[&import[..], &["--host", "ash", "--vm", "web"]].concat())?;
        scenario(&cluster)?;
        cluster.ensure_no_crash()
    };
    cluster.sandbox().explain(run())
}

/// The lines for QEMU's disk, as `disk attach` prints them.
pub(crate) fn attach(cluster: &Cluster, host: &str, protocol: Protocol) -> Result<String> {
    attach_with(cluster, host, &[], protocol)
}

/// Like [`attach`], with flags such as `--successor`.
pub(crate) fn attach_with(
    cluster: &Cluster,
    host: &str,
    flags: &[&str],
    protocol: Protocol,
) -> Result<String> {
    recipe(
        cluster,
        DISK,
        &[&["--host", host], flags].concat(),
        protocol,
    )
}

/// Runs `disk attach DISK FLAGS`, and returns the lines that it prints for QEMU.
pub(crate) fn recipe(
    cluster: &Cluster,
    disk: &str,
    flags: &[&str],
    protocol: Protocol,
) -> Result<String> {
    let printed = cluster
        .cli()
        .command(&[&["disk", "attach", disk], flags].concat())
        .run()?;
    let heading = if protocol == Protocol::Vhost {
        "QEMU, with"
    } else {
        "QEMU over NBD"
    };
    let recipe = printed
        .split("\n\n")
        .find(|line| line.starts_with(heading))
        .context("no recipe")?;
    let lines = recipe
        .lines()
        .skip(1)
        .filter(|line| !line.contains("memory-backend"));
    Ok(lines.collect::<String>())
}

/// A guest that has begun to write.
pub(crate) fn boot<'a>(cluster: &'a Cluster, host: &str, disks: &str) -> Result<Machine<'a>> {
    let mut guest = Machine::new(cluster.sandbox(), "web", host)?;
    guest.boot(cluster.client(), disks)?;
    guest.run("open_disk && start_writing")?;
    guest.wait_for_more()?;
    Ok(guest)
}

/// The guest has had no error and reads back every file, and the owner's image passes e2fsck.
pub(crate) fn expect_no_harm(cluster: &Cluster, guest: &Machine) -> Result<()> {
    guest.run("stop_writing")?;
    guest.verify()?;
    guest.run("! dmesg | grep -E 'I/O error|EXT4-fs (error|warning)' && umount /mnt")?;
    let disk = cluster.cli().disk(DISK)?;
    let image = cluster.sandbox().path("final.raw");
    let uri = cluster.guest_uri(&disk.attach_uri, DISK)?;
    cluster
        .client()
        .command("nbdcopy")
        .arg(uri)
        .arg(&image)
        .run()?;
    check_file_system(&image)
}

/// Waits for the alert which says that a guest on `host` gets only errors.
pub(crate) fn await_failing_guest(cluster: &Cluster, host: &str) -> Result<()> {
    wait_until("the alert about the guest", TIMEOUT, || {
        let alerts: Vec<Value> = cluster.cli().json(&["alerts"])?;
        Ok(alerts
            .iter()
            .any(|alert| alert["kind"] == "guest_failing" && alert["host"] == host))
    })
}

pub(crate) fn is_safe_to_power_off(cluster: &Cluster, host: &str) -> Result<bool> {
    let hosts = cluster.cli().hosts()?;
    Ok(hosts
        .iter()
        .any(|listed| listed.name == host && listed.other["safe_to_power_off"] == true))
}
