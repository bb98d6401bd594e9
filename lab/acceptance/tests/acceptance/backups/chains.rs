//! Chains of incremental backups, and what happens to the record of changes between two of them.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, Run, TIMEOUT, have_root, wait_for, wait_until,
};

use super::{BLOCK_BYTES, BLOCKS, KnownDisk, every_block, index};
use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts, with_cluster};

/// The directory in which `examples/qcow2-backup` keeps its backups.
pub(super) struct Chain<'a> {
    cluster: &'a Cluster,
    directory: PathBuf,
}

impl<'a> Chain<'a> {
    pub(super) fn new(cluster: &'a Cluster) -> Self {
        let directory = cluster.sandbox().path("backups");
        Self { cluster, directory }
    }

    fn example(&self, verb: &str) -> Command {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/qcow2-backup");
        let mut command = self.cluster.cli().script(&script);
        command.arg(verb).arg(&self.directory);
        command
    }

    /// Takes a backup of `subject`, and returns its name.
    pub(super) fn take(&self, subject: &[&str]) -> Result<String> {
        Ok(self.example("take").args(subject).run()?.trim().to_owned())
    }

    pub(super) fn ensure_restores(&self, name: &str, disk: &str, content: &[u8]) -> Result<()> {
        let file = self.cluster.sandbox().path("restored.raw");
        self.example("restore")
            .args([name, disk])
            .arg(&file)
            .run()?;
        ensure!(fs::read(&file)? == content, "{name} restores other bytes");
        Ok(())
    }

    /// Returns how much the backup's own file covers, which is what was read for it.
    fn read_bytes(&self, name: &str) -> Result<u64> {
        let mut map = Command::new("qemu-img");
        map.args(["map", "--output=json"]);
        map.arg(self.directory.join(name).join("db.qcow2"));
        let extents: Vec<Value> = serde_json::from_str(&map.run()?)?;
        let own = extents.iter().filter(|extent| extent["depth"] == 0);
        Ok(own.filter_map(|extent| extent["length"].as_u64()).sum())
    }
}

#[test]
fn a_qcow2_chain_restores_exactly_across_a_move_a_promotion_and_a_power_cut() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.namespaces().tls(true);
    let hosts = hosts.file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        let mut backups = vec![(chain.take(&["db"])?, disk.content())];
        let moved = || cluster.move_to("db", "birch").map(drop);
        let promoted = || {
            disk.protect("--to cedar")?;
            cluster.operate("standby promote db")?;
            disk.await_standby()
        };
        let cut_power = || {
            let hosts = ["birch", "cedar"].map(|host| cluster.node(host));
            hosts
                .iter()
                .try_for_each(|it| it.cut_power(PowerLoss::Total))?;
            hosts.iter().try_for_each(|host| host.start())?;
            disk.await_standby()
        };
        let events: [&dyn Fn() -> Result<()>; 3] = [&moved, &promoted, &cut_power];
        for event in events {
            let mut changed = disk.change()?;
            event()?;
            changed.extend(disk.change()?);
            let name = chain.take(&["db"])?;
            let changed_bytes = changed.len() as u64 * BLOCK_BYTES;
            let read_bytes = chain.read_bytes(&name)?;
            println!("{changed_bytes} bytes were changed, and {read_bytes} read");
            assert!((changed_bytes..=2 * changed_bytes).contains(&read_bytes));
            backups.push((name, disk.content()));
        }
        for (name, content) in &backups {
            chain.ensure_restores(name, "db", content)?;
        }

        let image = cluster.node("ash").import_dir().join("restored.raw");
        let mut restore = chain.example("restore");
        restore.args(["latest", "db"]).arg(&image).run()?;
        let restored = cluster.cli().disk_import("restored", &image, "ash")?;
        let uri = cluster.guest_uri(&restored.attach_uri, "restored")?;
        let host = restored.owner;
        super::Export { uri, host }.ensure_holds(&disk.content())
    })
}

#[test]
fn unflushed_writes_that_a_backup_holds_and_a_power_cut_takes_are_marked() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.namespaces();
    let hosts = hosts.file_systems(FileSystem::Xfs, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        disk.protect("--to birch --sync")?;
        let connection = disk.connect()?;
        std::thread::scope(|scope| {
            let taking = scope.spawn(|| chain.take(&["db"]));
            while !taking.is_finished() {
                let data = vec![fastrand::u8(..); index(BLOCK_BYTES)];
                connection.write(fastrand::u64(..BLOCKS / 2) * BLOCK_BYTES, &data)?;
            }
            cluster.node("ash").cut_power(PowerLoss::Total)?;
            taking.join().expect("the script does not panic")
        })?;
        cluster.node("ash").start()?;
        let survived = disk.connect()?.read(0, 32 << 20)?;
        let name = chain.take(&["db"])?;
        assert!(chain.read_bytes(&name)? < super::SIZE_BYTES);
        chain.ensure_restores(&name, "db", &survived)
    })
}

on_both_registries!(changes_are_recorded_exactly_through_restarts_and_an_evacuation);

fn changes_are_recorded_exactly_through_restarts_and_an_evacuation(
    cluster: &Cluster,
) -> Result<()> {
    let disk = KnownDisk::create(cluster, "db", "")?;
    assert_eq!(disk.marked_since("never", "first")?, every_block());
    assert!(disk.marked_since("first", "idle")?.is_empty());

    let mut changed = disk.change()?;
    cluster.node("ash").restart()?;
    cluster.node("controller-0").restart()?;
    changed.extend(disk.change()?);
    assert_eq!(disk.marked_since("idle", "restarted")?, changed);

    let mut later = disk.change()?;
    let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
    later.extend(disk.change()?);
    cluster.operate(&format!("evacuation return {id} --wait"))?;
    disk.begin("--name failed --since restarted")?;
    cluster.operate("backup end db --name failed --abandon")?;
    later.extend(disk.change()?);
    assert_eq!(disk.marked_since("restarted", "returned")?, later);

    changed.extend(later);
    assert_eq!(disk.marked_since("idle", "differential")?, changed);
    assert_eq!(disk.marked_since("failed", "last")?, every_block());
    Ok(())
}

#[test]
fn changes_are_recorded_through_one_failover_after_another() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.marked_since("never", "0")?;
        let mut changed = disk.change()?;
        disk.protect("--to birch --sync")?;
        for (number, [owner, standby]) in (1..).zip([["ash", "birch"], ["birch", "ash"]]) {
            let (owner, standby) = (cluster.node(owner), cluster.node(standby));
            wait_until("the standby to have the records", TIMEOUT, || {
                Ok(owner.log()?.matches("a change record of its own").count() >= number)
            })?;
            changed.extend(disk.change()?);
            standby.restart()?;
            changed.extend(disk.change()?);
            disk.await_standby()?;
            owner.kill();
            cluster.operate("standby promote db")?;
            changed.extend(disk.change()?);
            let (since, name) = ((number - 1).to_string(), number.to_string());
            let marked = disk.marked_since(&since, &name)?;
            // The standby's restart may have had some older blocks sent again.
            assert!(marked.is_superset(&changed) && marked.len() <= 2 * changed.len());
            changed = disk.change()?;
            owner.start()?;
        }
        Ok(())
    })
}

#[test]
fn the_blocks_by_which_a_disk_has_grown_are_marked() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        chain.take(&["db"])?;
        cluster.operate("disk resize db --size 40M")?;
        disk.content.borrow_mut().resize(40 << 20, 0);
        disk.write([(0, 512), (36 * MIB, MIB)].into_iter())?;
        let name = chain.take(&["db"])?;
        assert_eq!(chain.read_bytes(&name)?, 8 * MIB + BLOCK_BYTES);
        chain.ensure_restores(&name, "db", &disk.content())
    })
}

#[test]
fn a_chain_starts_anew_before_it_is_too_long_to_restore() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        // The backup becomes the top of 150 empty layers, whose names are as long as the script's.
        let top = chain.take(&["db"])?;
        let file = |name: &str| chain.directory.join(name).join("db.qcow2");
        let layers = Vec::from_iter((0..150).map(|number| format!("{number:022}")));
        fs::rename(chain.directory.join(&top), chain.directory.join(&layers[0]))?;
        for (below, name) in layers.iter().zip(layers[1..].iter().chain([&top])) {
            fs::create_dir(chain.directory.join(name))?;
            let mut create = Command::new("qemu-img");
            create.args(["create", "-q", "-u", "-f", "qcow2", "-F", "qcow2", "-b"]);
            create.arg(format!("../{below}/db.qcow2")).arg(file(name));
            create.arg(super::SIZE_BYTES.to_string()).run()?;
        }
        let mut name = top;
        for _ in 0..8 {
            disk.change()?;
            name = chain.take(&["db"])?;
        }
        assert!(chain.read_bytes(&name)? < super::SIZE_BYTES);
        chain.ensure_restores(&name, "db", &disk.content())
    })
}

#[test]
fn a_backup_whose_file_could_not_be_flushed_fails_and_is_not_the_latest() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        let (first, content) = (chain.take(&["db"])?, disk.content());
        disk.change()?;
        // Like the real program on a failing volume, this one exits 0 unless it is asked to flush.
        let stand_in = cluster.sandbox().path("failing/qemu-io");
        let programs = stand_in.with_file_name("");
        fs::create_dir(&programs)?;
        fs::write(
            cluster.sandbox().path("script"),
            "#!/bin/sh\n! grep -q flush\n",
        )?;
        // Another program writes it, so that no thread of this one can hold it open as it is executed.
        let mut install = Command::new("install");
        install.arg(cluster.sandbox().path("script"));
        install.arg(&stand_in).run()?;
        let mut take = chain.example("take");
        let path = take.get_envs().find(|(name, _)| *name == "PATH");
        let path = path.and_then(|(_, path)| path).unwrap_or_default();
        let path = format!("{}:{}", programs.display(), path.display());
        ensure!(take.arg("db").env("PATH", path).run().is_err());
        assert_eq!(fs::read_link(chain.directory.join("latest"))?, first);
        chain.ensure_restores("latest", "db", &content)
    })
}

#[test]
fn every_block_is_marked_after_the_owner_was_rolled_back() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let ash = cluster.node("ash");
        disk.marked_since("never", "first")?;
        ash.kill();
        let (old, old_content) = (ash.save_state()?, disk.content());
        ash.start()?;
        disk.change()?;
        disk.marked_since("first", "second")?;

        ash.roll_back(&old)?;
        ash.start()?;
        wait_for("the disk to be started", TIMEOUT, || {
            cluster.operate("disk force-start db --use ash")
        })?;
        disk.content.replace(old_content);
        disk.connect()?;
        assert_eq!(disk.marked_since("second", "third")?, every_block());
        assert_eq!(disk.marked_since("first", "fourth")?, every_block());
        let changed = disk.change()?;
        assert_eq!(disk.marked_since("fourth", "fifth")?, changed);
        Ok(())
    })
}

#[test]
fn a_chain_that_was_read_from_a_damaged_standby_is_right_again_after_the_repair() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        disk.protect("--to birch")?;
        let image = fs::File::options()
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&crate::verifying::with_hidden_flip(&disk.content()), 0)?;
        image.sync_all()?;
        chain.take(&["db"])?;
        let open = disk.begin("--name open")?;

        cluster.refusal("disk verify db --repair")?;
        let ended = cluster.operate("backup end db --name open");
        cluster.cli().disk_verify("db")?;
        chain.ensure_restores(&chain.take(&["db"])?, "db", &disk.content())?;
        assert_eq!(ended.is_err(), open.host == "birch");
        assert_eq!(chain.read_bytes(&chain.take(&["db"])?)?, 0);
        Ok(())
    })
}

#[test]
fn no_backup_gets_a_standbys_block_that_fails_its_checksum() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        disk.protect("--to birch")?;
        let image = fs::File::options()
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&[!disk.content()[0]], 0)?;
        image.sync_all()?;
        // A backup may fail until the block has been repaired.
        let taken =
            tidewater_rig::wait_for("a backup", tidewater_rig::TIMEOUT, || chain.take(&["db"]))?;
        chain.ensure_restores(&taken, "db", &disk.content())
    })
}

#[test]
fn a_restored_registry_does_not_trust_a_backup_that_was_read_from_a_damaged_standby() -> Result<()>
{
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        disk.protect("--to birch")?;
        let image = fs::File::options()
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&crate::verifying::with_hidden_flip(&disk.content()), 0)?;
        image.sync_all()?;
        chain.take(&["db"])?;
        let backup = cluster.sandbox().path("registry.json");
        cluster.back_up_registry(&backup)?;

        cluster.refusal("disk verify db --repair")?;
        cluster.cli().disk_verify("db")?;
        cluster.replace_registry(Some(&backup))?;
        cluster.wait_until_up()?;
        (cluster.cli()).wait_for_standby("db", tidewater_rig::StandbyState::Current)?;
        chain.ensure_restores(&chain.take(&["db"])?, "db", &disk.content())
    })
}

#[test]
fn a_backup_that_was_killed_is_not_restored_and_the_next_one_clears_it_away() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, chain) = (KnownDisk::create(cluster, "db", "")?, Chain::new(cluster));
        // This stands in for qemu-img, and kills the script once it has begun to copy.
        let tools = cluster.sandbox().path("tools");
        fs::create_dir(&tools)?;
        let killer = "#!/bin/sh\nPATH=${PATH#*:} qemu-img \"$@\"\nkill -KILL $PPID\n";
        fs::write(tools.join("qemu-img"), killer)?;
        fs::set_permissions(tools.join("qemu-img"), fs::Permissions::from_mode(0o755))?;
        let mut take = chain.example("take");
        let path = take.get_envs().find(|(name, _)| *name == "PATH");
        let path = path.and_then(|(_, path)| path).unwrap_or_default();
        let path = format!("{}:{}", tools.display(), path.display());
        assert!(take.env("PATH", path).arg("db").run().is_err());

        let left = fs::read_dir(&chain.directory)?
            .next()
            .expect("it had begun")?;
        let name = left.file_name().display().to_string();
        assert!(chain.ensure_restores(&name, "db", &disk.content()).is_err());

        chain.ensure_restores(&chain.take(&["db"])?, "db", &disk.content())?;
        assert!(!left.path().exists());
        let listed: Vec<Value> = cluster.cli().json(&["backup", "list", "db"])?;
        assert!(listed.iter().all(|it| it["state"] != "open"), "{listed:?}");
        Ok(())
    })
}
