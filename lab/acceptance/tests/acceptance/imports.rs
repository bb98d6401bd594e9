//! What `disk import` refuses, and what becomes of the file.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, Process, Run, TIMEOUT, have_root, image, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, finish, run_scenario, three_hosts, with_cluster, words};
use crate::kept_copies::{await_alert, read_mark, write_mark};

pub(crate) fn empty_image(cluster: &Cluster) -> Result<PathBuf> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    File::create(&path)?.set_len(4 * MIB)?;
    Ok(path)
}

/// The command line that imports `path` on `host`.
pub(crate) fn import(disk: &str, path: &Path, host: &str) -> String {
    format!("disk import {disk} --path {} --host {host}", path.display())
}

/// Starts a QEMU that holds the image open for writing, as a running VM does.
pub(crate) fn open_in_qemu(cluster: &Cluster, image: &Path) -> Result<Process> {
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

pub(crate) fn write_with_qemu(image: &Path) -> Result<String> {
    Command::new("qemu-io")
        .args(["-f", "raw", "-c", "write -P 5 0 512"])
        .arg(image)
        .run()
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
        let refusal = cluster.refusal(&format!("{} --move", import("db", &path, "ash")))?;
        ensure!(refusal.contains("in use"), "{refusal}");
        cluster.operate(&import("db", &path, "ash")).map(drop)
    })
}

/// Runs `scenario` with a durable file that begins with ones, first on the file system of the agent of ash
/// and then on another.
fn on_either_file_system(scenario: impl Fn(&Cluster, &Path) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = || anyhow::Ok(three_hosts()?.file_systems(FileSystem::Ext4, 128 * MIB));
    for hosts in [hosts()?, hosts()?.import_volumes()] {
        run_scenario(hosts.faulty_devices(), |cluster| {
            scenario(cluster, &marked_image(cluster)?)
        })?;
    }
    Ok(())
}

fn marked_image(cluster: &Cluster) -> Result<PathBuf> {
    let path = empty_image(cluster)?;
    let file = File::options().write(true).open(&path)?;
    file.write_all_at(&[1; 4096], 0)?;
    file.sync_all()?;
    File::open(cluster.node("ash").import_dir())?.sync_all()?;
    Ok(path)
}

fn moving(path: &Path) -> String {
    import("db", path, "ash") + " --move"
}

/// Starts `line`, and returns once ash has stalled at `point`. It stays there until the test ends that.
fn begin_and_stall(cluster: &Cluster, line: &str, point: &str) -> Result<Child> {
    let ash = cluster.node("ash");
    ash.stall_at(point, 4 * TIMEOUT)?;
    let command = cluster.begin(line)?;
    wait_until(point, TIMEOUT, || Ok(!ash.is_stall_pending(point)))?;
    Ok(command)
}

/// Waits until the directory of imports on ash has `count` files.
fn await_files(cluster: &Cluster, count: usize) -> Result<()> {
    wait_until("the directory to be tidy", TIMEOUT, || {
        Ok(fs::read_dir(cluster.node("ash").import_dir())?.count() == count)
    })
}

#[test]
fn nothing_that_is_done_to_the_file_after_its_import_reaches_the_disk() -> Result<()> {
    with_cluster(|cluster| {
        let path = marked_image(cluster)?;
        cluster.operate(&import("db", &path, "ash"))?;
        write_mark(cluster, "db", "ash", 2)?;
        assert_eq!(fs::read(&path)?[0], 1);
        write_with_qemu(&path)?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 2);

        cluster.node("ash").kill();
        fs::write(&path, vec![1; 4 << 20])?;
        cluster.node("ash").start()?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 2);
        Ok(())
    })
}

#[test]
fn a_copy_shows_progress_locks_its_file_and_fails_if_that_is_written() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        fs::write(&path, vec![1; 32 << 20])?;
        let line = import("db", &path, "ash");
        let command = begin_and_stall(cluster, &line, "while-filling")?;
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(b"late", 0)?;
        drop(file);
        ensure!(write_with_qemu(&path).is_err(), "the file is not locked");
        wait_until("the progress to be shown", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            Ok(disk["filling"]["bytes_remaining"].as_u64() > Some(0))
        })?;
        cluster.node("ash").end_stall("while-filling")?;
        let (code, answer) = finish(command)?;
        assert_eq!(code, Some(1));
        ensure!(answer.to_string().contains("was written"), answer);
        cluster.refusal("disk show db").map(drop)
    })
}

#[test]
fn an_import_fails_if_its_unfinished_image_is_deleted_or_replaced() -> Result<()> {
    with_cluster(|cluster| {
        let path = marked_image(cluster)?;
        for disk in ["deleted", "replaced"] {
            let line = import(disk, &path, "ash");
            let command = begin_and_stall(cluster, &line, "filled-before-sync")?;
            let image = cluster.image(disk, "ash")?;
            let size_bytes = image.metadata()?.len();
            fs::remove_file(&image)?;
            if disk == "replaced" {
                File::create(&image)?.set_len(size_bytes)?;
            }
            cluster.node("ash").end_stall("filled-before-sync")?;
            let (code, answer) = finish(command)?;
            assert_eq!(code, Some(1));
            ensure!(answer.to_string().contains("deleted or replaced"), answer);
        }
        Ok(())
    })
}

#[test]
fn a_copy_fails_if_its_file_is_written_and_gets_its_old_time_back() -> Result<()> {
    with_cluster(|cluster| {
        let path = marked_image(cluster)?;
        let line = import("db", &path, "ash");
        let command = begin_and_stall(cluster, &line, "while-filling")?;
        let file = File::options().write(true).open(&path)?;
        let before = file.metadata()?.modified()?;
        file.write_all_at(b"late", 0)?;
        file.set_modified(before)?;
        drop(file);
        cluster.node("ash").end_stall("while-filling")?;
        let (code, answer) = finish(command)?;
        assert_eq!(code, Some(1));
        ensure!(answer.to_string().contains("was written"), answer);
        Ok(())
    })
}

#[test]
fn a_file_that_is_deleted_while_it_is_copied_still_becomes_the_disk() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let is_elsewhere =
            path.metadata()?.dev() != cluster.node("ash").data_dir().metadata()?.dev();
        let line = match is_elsewhere {
            true => moving(path),
            false => import("db", path, "ash"),
        };
        let command = begin_and_stall(cluster, &line, "while-filling")?;
        fs::remove_file(path)?;
        cluster.node("ash").end_stall("while-filling")?;
        ensure!(command.wait_with_output()?.status.success());
        ensure!(read_mark(cluster, "db", "ash")? == 1);
        Ok(())
    })
}

#[test]
fn a_file_with_the_longest_name_is_moved() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let long = path.with_file_name("x".repeat(255));
        fs::rename(path, &long)?;
        cluster.operate(&moving(&long))?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 1);
        await_files(cluster, 0)
    })
}

#[test]
fn a_file_without_holes_makes_a_disk_without_holes() -> Result<()> {
    with_cluster(|cluster| {
        let path = empty_image(cluster)?;
        fs::write(&path, vec![0; 4 << 20])?;
        cluster.operate(&import("db", &path, "ash"))?;
        ensure!(image::allocated_bytes(&cluster.image("db", "ash")?)? >= 4 * MIB);
        Ok(())
    })
}

#[test]
fn a_file_is_cloned_where_its_file_system_can() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.file_systems(FileSystem::Xfs, 512 * MIB);
    run_scenario(hosts, |cluster| {
        // There is no room for a second copy of this.
        let path = empty_image(cluster)?;
        fs::write(&path, vec![1; 260 << 20])?;
        File::options()
            .write(true)
            .open(&path)?
            .set_len(300 * MIB)?;
        cluster.operate(&import("db", &path, "ash"))?;
        image::ensure_identical(&path, &cluster.image("db", "ash")?)?;
        write_mark(cluster, "db", "ash", 2)?;
        assert_eq!(fs::read(&path)?[0], 1);
        Ok(())
    })
}

#[test]
fn a_moved_file_is_gone_and_does_not_come_back_with_the_deletion_of_its_disk() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let before = fs::metadata(path)?;
        cluster.operate(&moving(path))?;
        ensure!(!path.exists());
        let own = cluster.image("db", "ash")?;
        let after = fs::metadata(&own)?;
        ensure!(after.dev() != before.dev() || after.ino() == before.ino());
        await_files(cluster, 0)?;

        cluster.node("ash").cut_power(PowerLoss::Total)?;
        cluster.node("ash").start()?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 1);
        cluster.operate("disk delete db --force")?;
        wait_until("the image to go", TIMEOUT, || Ok(!own.exists()))?;
        await_files(cluster, 0)
    })
}

#[test]
fn a_file_that_could_still_be_reached_is_not_moved() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let link = path.with_extension("link");
        fs::hard_link(path, &link)?;
        ensure!(cluster.refusal(&moving(path))?.contains("hard links"));
        fs::remove_file(&link)?;
        let refusal = cluster.refusal(&(moving(path) + " --format qcow2"))?;
        ensure!(refusal.contains("only a raw image"), "{refusal}");

        // These come after the first checks, and the second outlives the file's name.
        for reason in ["hard links", "in use"] {
            let command = begin_and_stall(cluster, &moving(path), "import-before-taking")?;
            let _writer = match reason {
                "in use" => Some(File::options().write(true).open(path)?),
                _ => fs::hard_link(path, &link).map(|()| None)?,
            };
            cluster.node("ash").end_stall("import-before-taking")?;
            let (code, answer) = finish(command)?;
            ensure!(
                code == Some(1) && answer.to_string().contains(reason),
                answer
            );
            assert_eq!(fs::read(path)?[0], 1);
            fs::remove_file(&link).ok();
            await_files(cluster, 1)?;
        }
        Ok(())
    })
}

#[test]
fn a_moved_file_is_given_back_if_a_power_cut_ends_its_import() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let ash = cluster.node("ash");
        for point in [
            "import-before-taking",
            "import-after-taking",
            "copy-after-identity",
        ] {
            let command = begin_and_stall(cluster, &moving(path), point)?;
            ash.cut_power(PowerLoss::Total)?;
            assert_ne!(finish(command)?.0, Some(0));
            wait_for("the disk to be given up", TIMEOUT, || {
                cluster.refusal("disk show db")
            })?;
            ash.start()?;
            wait_until("the file to be back", TIMEOUT, || Ok(path.exists()))?;
            assert_eq!(fs::read(path)?[0], 1);
            await_files(cluster, 1)?;
            cluster.wait_until_up()?;
        }
        Ok(())
    })
}

#[test]
fn a_file_that_is_given_back_never_replaces_a_new_one() -> Result<()> {
    on_either_file_system(|cluster, path| {
        let command = begin_and_stall(cluster, &moving(path), "import-after-taking")?;
        cluster.node("ash").kill();
        fs::write(path, "new")?;
        assert_ne!(finish(command)?.0, Some(0));
        wait_for("the disk to be given up", TIMEOUT, || {
            cluster.refusal("disk show db")
        })?;
        cluster.node("ash").start()?;
        cluster.wait_until_up()?;
        await_files(cluster, 2)?;
        assert_eq!(fs::read(path)?, b"new");
        let mut files = fs::read_dir(cluster.node("ash").import_dir())?.flatten();
        ensure!(files.any(|file| fs::read(file.path()).is_ok_and(|data| data[0] == 1)));
        Ok(())
    })
}

#[test]
fn an_image_that_is_replaced_under_its_agent_is_not_lost_in_silence() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate(&moving(&empty_image(cluster)?))?;
        let own = cluster.image("db", "ash")?;
        fs::rename(&own, own.with_extension("old"))?;
        fs::copy(own.with_extension("old"), &own)?;
        await_alert(cluster, "copy_error", "deleted or replaced")?;
        write_mark(cluster, "db", "ash", 1)?;
        cluster.node("ash").stop()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_quarantined", "of db on ash")
    })
}
