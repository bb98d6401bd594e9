//! What `disk import` refuses, and how an imported image is kept from other programs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, Process, Run, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, with_cluster, words};
use crate::kept_copies::{await_alert, read_mark, write_mark};

fn empty_image(cluster: &Cluster) -> Result<PathBuf> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    File::create(&path)?.set_len(4 * MIB)?;
    Ok(path)
}

/// The command line that imports `path` on `host`.
fn import(disk: &str, path: &Path, host: &str) -> String {
    format!("disk import {disk} --path {} --host {host}", path.display())
}

/// Starts a QEMU that holds the image open for writing, as a running VM does.
fn open_in_qemu(cluster: &Cluster, image: &Path) -> Result<Process> {
    let ready = cluster.sandbox().path("qemu.pid");
    let mut qemu = Command::new("qemu-nbd");
    qemu.args(["--format=raw", "--persistent", "--socket"])
        .arg(ready.with_extension("socket"));
    let qemu = cluster
        .sandbox()
        .spawn("qemu", qemu.arg("--pid-file").arg(&ready).arg(image))?;
    wait_until("QEMU to open the image", TIMEOUT, || Ok(ready.exists()))?;
    Ok(qemu)
}

fn write_with_qemu(image: &Path) -> Result<String> {
    Command::new("qemu-io")
        .args(["-f", "raw", "-c", "write -P 5 0 512"])
        .arg(image)
        .run()
}

#[test]
fn an_image_that_is_deleted_or_replaced_under_its_agent_is_not_lost_in_silence() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let replacement = path.with_extension("new");
        cluster.operate(&import("deleted", &path, "ash"))?;
        fs::remove_file(&path)?;
        write_mark(cluster, "deleted", "ash", 1)?;
        await_alert(cluster, "copy_error", "deleted or replaced")?;
        cluster.operate("move start deleted --to birch --wait")?;
        ensure!(read_mark(cluster, "deleted", "birch")? == 1);

        let path = path.with_extension("second");
        File::create(&path)?.set_len(1 << 20)?;
        cluster.operate(&import("replaced", &path, "ash"))?;
        let mut copy = Command::new("cp");
        ensure!(
            copy.arg("-a")
                .args([&path, &replacement])
                .status()?
                .success()
        );
        fs::rename(&replacement, &path)?;
        await_alert(cluster, "copy_error", "of replaced on ash")?;
        write_mark(cluster, "replaced", "ash", 2)?;
        cluster.node("ash").stop()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_quarantined", "of replaced on ash")
    })
}

#[test]
fn an_image_that_is_renamed_and_replaced_under_its_agent_is_not_served_from_the_replacement()
-> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let renamed = path.with_extension("old");
        cluster.operate(&import("renamed", &path, "ash"))?;
        fs::rename(&path, &renamed)?;
        fs::copy(&renamed, &path)?;
        await_alert(cluster, "copy_error", "deleted or replaced")?;
        write_mark(cluster, "renamed", "ash", 1)?;
        cluster.node("ash").stop()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_quarantined", "of renamed on ash")
    })
}

#[test]
fn an_image_in_another_format_is_refused_unless_the_operator_declares_it_raw() -> Result<()> {
    with_cluster(|cluster| {
        let directory = cluster.node("ash").import_dir();
        for (format, options) in [
            ("qcow2", ""),
            ("qcow", ""),
            ("qed", ""),
            ("vmdk", ""),
            ("vmdk", "-o subformat=monolithicFlat"),
            ("vdi", ""),
            ("vhdx", ""),
            ("vpc", ""),
            ("parallels", ""),
        ] {
            let path = directory.join(format);
            let mut create = Command::new("qemu-img");
            create
                .args(["create", "-f", format])
                .args(words(options))
                .arg(&path)
                .arg("4M")
                .run()?;
            File::options().write(true).open(&path)?.set_len(16 * MIB)?;
            let refusal = cluster.refusal(&import("db", &path, "ash"))?;
            ensure!(refusal.contains(&format!("a {format} image")), "{refusal}");
        }

        cluster.operate(&(import("db", &directory.join("qcow2"), "ash") + " --format raw"))?;
        // The format is examined only at the import, since a guest may write anything later.
        cluster.node("ash").restart()?;
        let uri = cluster.node("ash").copy_uri("db");
        let sector = wait_for("ash to serve", TIMEOUT, || {
            Connection::open(&uri)?.read(0, 512)
        })?;
        ensure!(sector.starts_with(b"QFI\xfb"));
        Ok(())
    })
}

#[test]
fn a_file_is_refused_for_as_long_as_another_process_has_it_open_for_writing() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let ensure_refused = || {
            let refusal = cluster.refusal(&import("db", &path, "ash"))?;
            ensure!(refusal.contains("in use"), "{refusal}");
            Ok(())
        };
        let qemu = open_in_qemu(cluster, &path)?;
        ensure_refused()?;
        drop(qemu);

        let writer_without_locks = File::options().write(true).open(&path)?;
        ensure_refused()?;
        drop(writer_without_locks);

        let _reader = File::open(&path)?;
        cluster.operate(&import("db", &path, "ash")).map(drop)
    })
}

#[test]
fn qemu_can_read_an_imported_image_but_not_write_it_until_the_disk_is_deleted() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let uri = cluster.cli().disk_import("db", &path, "ash")?.attach_uri;
        let ensure_only_readable = || {
            let refusal = write_with_qemu(&path)
                .err()
                .context("QEMU wrote to the image")?;
            ensure!(refusal.to_string().contains("lock"), "{refusal}");
            let mut compare = Command::new("qemu-img");
            compare
                .args(words("compare -f raw -F raw"))
                .arg(&path)
                .arg(&uri)
                .run()
                .map(drop)
        };
        ensure_only_readable()?;

        cluster.node("ash").restart()?;
        wait_for("ash to serve", TIMEOUT, || {
            Connection::open(&uri)?.write(0, &[7; 512])
        })?;
        ensure_only_readable()?;

        cluster.cli().disk_delete("db")?;
        wait_for("the image to be released", TIMEOUT, || {
            write_with_qemu(&path)
        })
        .map(drop)
    })
}

#[test]
fn an_image_that_qemu_opened_while_the_agent_was_down_is_not_served_until_it_is_closed()
-> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let uri = cluster.cli().disk_import("db", &path, "ash")?.attach_uri;
        cluster.node("ash").kill();
        let qemu = open_in_qemu(cluster, &path)?;
        cluster.node("ash").start()?;
        wait_until("an alert that names QEMU", TIMEOUT, || {
            let alerts = cluster.cli().alerts()?;
            Ok(alerts
                .iter()
                .any(|alert| alert.message.contains("QEMU has it open for writing")))
        })?;

        drop(qemu);
        wait_for("ash to serve", TIMEOUT, || {
            Connection::open(&uri)?.write(0, &[7; 512])
        })
    })
}

#[test]
fn one_file_never_becomes_two_disks_through_another_name_or_another_agent() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        let other_name = path.with_file_name("link.raw");
        fs::hard_link(&path, &other_name)?;
        cluster.cli().disk_import("db", &path, "ash")?;

        let refusal = cluster.refusal(&import("twin", &other_name, "ash"))?;
        ensure!(refusal.contains("a copy of disk db"), "{refusal}");
        let refusal = cluster.refusal(&import("twin", &path, "birch"))?;
        ensure!(refusal.contains("in use"), "{refusal}");
        Ok(())
    })
}
