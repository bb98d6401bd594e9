//! `disk import --format qcow2`, which converts an image into a new disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::image::allocated_bytes;
use tidewater_rig::{Cluster, FileSystem, Run, TIMEOUT, have_root, wait_until};

use crate::harness::{ClusterExt, MIB, finish, run_scenario, three_hosts, with_cluster, words};

/// Runs one of QEMU's tools on the image at `path`.
fn qemu(line: &str, path: &Path, more: &[&str]) -> Result<String> {
    let words = words(line);
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).arg(path).args(more).run()
}

/// Makes an image of 100 GiB in `directory`, with `data_mib` of data in the middle and a little at its end.
fn make_image(directory: &Path, data_mib: u64) -> Result<PathBuf> {
    let path = directory.join("db.qcow2");
    qemu("qemu-img create -f qcow2", &path, &["100G"])?;
    let writes = [
        &format!("-cwrite -P 1 50G {data_mib}M"),
        "-cwrite -P 0 1G 8M",
        "-cwrite -c -P 2 2G 64K",
        "-cwrite -P 3 107374181888 512",
    ];
    qemu("qemu-io -f qcow2", &path, &writes)?;
    Ok(path)
}

fn import(path: &Path) -> String {
    let path = path.display();
    format!("disk import db --path {path} --host ash --format qcow2")
}

fn ensure_converted(cluster: &Cluster, path: &Path) -> Result<()> {
    let uri = cluster.cli().disk("db")?.attach_uri;
    qemu("qemu-img compare -f qcow2 -F raw", path, &[&uri]).map(drop)
}

/// Starts the conversion, and returns once ash has stalled in the middle of it.
fn begin_and_stall(cluster: &Cluster, path: &Path, stall: Duration) -> Result<std::process::Child> {
    let ash = cluster.node("ash");
    ash.stall_at("while-filling", stall)?;
    let command = cluster.begin(&import(path))?;
    wait_until("the conversion to stall", TIMEOUT, || {
        Ok(!ash.is_stall_pending("while-filling"))
    })?;
    Ok(command)
}

#[test]
fn a_qcow2_image_becomes_a_thin_disk_and_is_never_changed() -> Result<()> {
    with_cluster(|cluster| {
        let path = make_image(&cluster.node("ash").import_dir(), 20)?;
        let original = fs::read(&path)?;
        let disk = cluster.operate(&import(&path))?;
        assert_eq!(disk["size_bytes"], 100_u64 << 30);
        ensure_converted(cluster, &path)?;
        ensure!(allocated_bytes(&cluster.image("db", "ash")?)? < 22 * MIB);

        Connection::open(&cluster.node("ash").copy_uri("db"))?.write(50 << 30, &[9; 4096])?;
        cluster.move_to("db", "birch")?;
        cluster.operate("disk delete db --force")?;
        ensure!(fs::read(&path)? == original);
        qemu("qemu-io -f qcow2", &path, &["-cwrite 0 512"]).map(drop)
    })
}

#[test]
fn an_image_that_names_another_file_is_in_use_or_is_raw_is_refused() -> Result<()> {
    with_cluster(|cluster| {
        let directory = cluster.node("ash").import_dir();
        let ensure_refused = |path: &Path, reason: &str| {
            let refusal = cluster.refusal(&import(path))?;
            ensure!(refusal.contains(reason), refusal);
            Ok(())
        };
        let (secret, hostile) = (directory.join("secret"), directory.join("hostile"));
        fs::write(&secret, [7; 4096])?;
        ensure_refused(&secret, "not a qcow2 image")?;
        for (options, reason) in [
            ("backing_fmt=raw,backing_file", "names a backing file"),
            ("data_file_raw=on,data_file", "names a data file"),
        ] {
            let options = format!("-o{options}={}", secret.display());
            qemu("qemu-img create -f qcow2", &hostile, &["4K", &options])?;
            ensure_refused(&hostile, reason)?;
        }
        let path = make_image(&directory, 1)?;
        let _writer = File::options().write(true).open(&path)?;
        ensure_refused(&path, "in use")
    })
}

#[test]
fn a_conversion_shows_progress_is_not_served_and_outlasts_crashes() -> Result<()> {
    with_cluster(|cluster| {
        let path = make_image(&cluster.node("ash").import_dir(), 64)?;
        let command = begin_and_stall(cluster, &path, TIMEOUT)?;
        wait_until("the progress to be shown", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            Ok(disk["filling"]["bytes_remaining"].as_u64() >= Some(64 * MIB))
        })?;
        ensure!(Connection::open(&cluster.node("birch").follow_uri("db")).is_err());
        ensure!(qemu("qemu-io -f qcow2", &path, &["-cwrite 0 512"]).is_err());
        cluster.node("ash").kill();
        cluster.node("ash").start()?;
        assert_eq!(finish(command)?.0, Some(0));
        ensure_converted(cluster, &path)?;

        cluster.operate("disk delete db --force")?;
        let command = begin_and_stall(cluster, &path, Duration::from_secs(3))?;
        cluster.node("controller-0").restart()?;
        ensure!(matches!(finish(command)?.0, Some(0 | 3)));
        wait_until("the disk to be served", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["serving"] == true)
        })?;
        ensure_converted(cluster, &path)
    })
}

#[test]
fn an_image_that_is_written_during_its_conversion_makes_no_disk() -> Result<()> {
    with_cluster(|cluster| {
        let path = make_image(&cluster.node("ash").import_dir(), 1)?;
        let command = begin_and_stall(cluster, &path, Duration::from_secs(3))?;
        File::options()
            .write(true)
            .open(&path)?
            .write_all_at(b"QFI", 0)?;
        let (code, answer) = finish(command)?;
        assert_eq!(code, Some(1));
        ensure!(answer.to_string().contains("was written"), answer);
        cluster.refusal("disk show db").map(drop)
    })
}

#[test]
fn an_image_that_does_not_fit_leaves_nothing_behind() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let builder = three_hosts()?.file_systems(FileSystem::Ext4, 256 * MIB);
    run_scenario(builder, |cluster| {
        let path = make_image(&cluster.sandbox().path(""), 300)?;
        let refusal = cluster.refusal(&import(&path))?;
        ensure!(refusal.contains("too little free space"), refusal);
        let copies = cluster.node("ash").data_dir().join("copies");
        wait_until("the image to be deleted", TIMEOUT, || {
            Ok(fs::read_dir(&copies)?.count() == 0)
        })
    })
}
