//! Snapshots: what they show after each thing that can happen to their disk, and their clones.

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, FileSystem, PowerLoss, TIMEOUT, have_root, wait_for, wait_until};

use super::vms::{create_vm, ensure_counted_instant, while_counting};
use super::{Export, KnownDisk, SIZE_BYTES, index};
use crate::drives::{add_drive, is_on};
use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts, with_cluster};

/// A snapshot's name, and all that it must show.
pub(super) type Known = (String, Vec<u8>);

impl KnownDisk<'_> {
    /// Takes a snapshot, and then changes the disk.
    fn snapshot(&self, name: &str) -> Result<Known> {
        (self.cluster).operate(&format!("snapshot create {} --name {name}", self.name))?;
        let content = self.content();
        self.change().map(|_| (name.to_owned(), content))
    }

    pub(super) fn delete_snapshot(&self, name: &str) -> Result<()> {
        let line = format!("snapshot delete {} --name {name}", self.name);
        self.cluster.operate(&line).map(drop)
    }

    /// Waits until the disk has just the snapshots `known`, all on `host`, and returns their exports there.
    fn snapshots_on(&self, host: &str, known: &[Known]) -> Result<Vec<Export>> {
        wait_for("the snapshots to be listed", TIMEOUT, || {
            let listed = (self.cluster).operate(&format!("snapshot list {}", self.name))?;
            let all = listed.as_array().context("no list")?;
            let names = all.iter().map(|it| it["name"].as_str());
            ensure!(
                names.eq(known.iter().map(|(name, _)| Some(&**name))),
                "{listed}"
            );
            let export = |shown: &serde_json::Value| {
                let part = &shown["disks"][0];
                ensure!(part["hosts"][0] == host, "{listed}");
                let uri = part["uri"].as_str().context("no URI")?.to_owned();
                Connection::open(&uri)?;
                let host = host.to_owned();
                Ok(Export { uri, host })
            };
            all.iter().map(export).collect()
        })
    }

    pub(super) fn ensure_snapshots(&self, host: &str, known: &[Known]) -> Result<()> {
        let exports = self.snapshots_on(host, known)?;
        (exports.iter().zip(known))
            .try_for_each(|(export, (_, content))| export.ensure_holds(content))
    }
}

pub(super) fn snapshots(disk: &KnownDisk, count: usize) -> Result<Vec<Known>> {
    (0..count)
        .map(|it| disk.snapshot(&format!("day-{it}")))
        .collect()
}

#[test]
fn each_snapshot_keeps_its_instant_while_the_others_are_deleted() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let mut known = snapshots(&disk, 5)?;
        for place in [2, 3, 0, 1, 0] {
            let export = disk.snapshots_on("ash", &known)?.remove(place);
            let reader = Connection::open(&export.uri)?;
            assert!(reader.write(0, &[1; 512]).is_err());
            disk.delete_snapshot(&known.remove(place).0)?;
            wait_until("its reader to fail", TIMEOUT, || {
                Ok(reader.read(0, 512).is_err())
            })?;
            assert!(Connection::open(&export.uri).is_err());
            disk.change()?;
            disk.ensure_snapshots("ash", &known)?;
        }
        wait_until("the layers to go", TIMEOUT, || {
            let files = cluster.node("ash").data_files()?;
            Ok(!files
                .iter()
                .any(|it| it.to_string_lossy().contains("/layer.")))
        })
    })
}

#[test]
fn snapshots_outlast_their_agent_a_power_cut_a_growth_and_a_backup() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(
        three_hosts()?.file_systems(FileSystem::Ext4, 512 * MIB),
        |cluster| {
            let (disk, ash) = (KnownDisk::create(cluster, "db", "")?, cluster.node("ash"));
            let kill = || {
                ash.kill();
                ash.start()
            };
            let cut_power = || ash.cut_power(PowerLoss::Total).and_then(|()| ash.start());
            let back_up = || {
                let (export, content) = (disk.begin("--name nightly")?, disk.content());
                disk.change()?;
                export.ensure_holds(&content)?;
                cluster.operate("backup end db --name nightly").map(drop)
            };
            let grow = || {
                cluster
                    .operate(&format!("disk resize db --size {}", 2 * SIZE_BYTES))
                    .map(drop)
            };
            let events: [&dyn Fn() -> Result<()>; 5] =
                [&|| ash.restart(), &kill, &cut_power, &back_up, &grow];
            let mut known = Vec::new();
            for event in events {
                known.push(disk.snapshot(&format!("day-{}", known.len()))?);
                event()?;
                disk.change()?;
                disk.ensure_snapshots("ash", &known)?;
            }
            Ok(())
        },
    )
}

#[test]
fn snapshots_change_drives_with_their_copy() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let mut known = snapshots(&disk, 3)?;
        let (data, drive) = (
            cluster.node("ash").data_dir(),
            cluster.sandbox().path("drive"),
        );
        add_drive(cluster, "ash", &drive)?;
        cluster.operate(&format!(
            "evacuate --host ash --drive {} --wait",
            data.display()
        ))?;
        ensure!(is_on(cluster, "db", "ash", &drive)?);
        known.push(disk.snapshot("later")?);
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn the_disks_of_a_vm_have_one_instant_in_each_snapshot() -> Result<()> {
    with_cluster(|cluster| {
        while_counting(&create_vm(cluster)?, |round| {
            let taken = cluster.operate(&format!("snapshot create --vm shop --name {round}"))?;
            ensure_counted_instant(&taken)
        })
    })
}

fn ensure_clone(cluster: &Cluster, (name, content): &Known, host: &str) -> Result<()> {
    let clone = format!("{name}-on-{host}");
    cluster.operate(&format!(
        "disk create {clone} --from db --snapshot {name} --host {host}"
    ))?;
    let (uri, host) = (cluster.node(host).follow_uri(&clone), host.to_owned());
    Export { uri, host }.ensure_holds(content)
}

#[test]
fn a_clone_is_its_snapshot_on_any_host_and_leaves_that_as_it_was() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let known = snapshots(&disk, 2)?;
        cluster.operate(&format!("disk resize db --size {}", 2 * SIZE_BYTES))?;
        for host in ["ash", "birch"] {
            (known.iter()).try_for_each(|it| ensure_clone(cluster, it, host))?;
        }
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn a_restored_registry_gets_back_the_snapshots_that_it_has_forgotten() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let mut known = vec![disk.snapshot("before")?];
        let restore = crate::registries::back_up(cluster)?;
        known.push(disk.snapshot("after")?);
        cluster.node("controller-0").kill();
        restore()?;
        cluster.node("controller-0").start()?;
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn a_namesake_opens_no_snapshot_of_a_deleted_disk() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let export = disk.snapshots_on("ash", &snapshots(&disk, 1)?)?.remove(0);
        // The owner's copy is kept, with its layers.
        cluster.node("ash").kill();
        cluster.operate("disk delete db --force")?;
        cluster.node("ash").start()?;
        wait_for("the namesake", TIMEOUT, || {
            cluster.operate("disk create db --size 32M --host ash")
        })?;
        assert!(Connection::open(&export.uri).is_err());
        assert_eq!(cluster.operate("snapshot list db")?, serde_json::json!([]));
        Ok(())
    })
}

#[test]
fn a_full_host_keeps_its_snapshots_and_refuses_only_the_overwrites_that_need_room() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(
        three_hosts()?.file_systems(FileSystem::Ext4, 320 * MIB),
        |cluster| {
            let disk = KnownDisk::create(cluster, "db", "")?;
            let overwrite =
                || disk.write((0..SIZE_BYTES / 2 / MIB).map(|piece| (piece * MIB, MIB)));
            let mut known = Vec::new();
            for name in ["old", "new"] {
                overwrite()?;
                cluster.operate(&format!("snapshot create db --name {name}"))?;
                known.push((name.to_owned(), disk.content()));
            }
            let exports = disk.snapshots_on("ash", &known)?;
            disk.write([(0, MIB)].into_iter())?;
            cluster.node("ash").fill_file_system()?;
            disk.write([(0, MIB)].into_iter())?;
            // The first few may be acknowledged from the reserve, and must then land.
            let mut pieces = 1..SIZE_BYTES / 2 / MIB;
            let refusal = pieces.find_map(|piece| {
                let before = disk.content();
                let written = disk.write([(piece * MIB, MIB)].into_iter());
                written
                    .inspect_err(|_| drop(disk.content.replace(before)))
                    .err()
            });
            let refusal = format!("{:#}", refusal.context("every overwrite was taken")?);
            ensure!(refusal.to_lowercase().contains("space"), "{refusal}");

            wait_until("the alert", TIMEOUT, || {
                Ok(cluster.alert_kinds()?.contains(&"host_full".to_owned()))
            })?;
            for (export, (name, content)) in exports.iter().zip(&known) {
                ensure!(export.read()? == *content, "{name} has changed");
            }
            disk.delete_snapshot("new")?;
            disk.delete_snapshot("old")?;
            wait_for("the deletions to make room", TIMEOUT, overwrite)?;
            let current = disk.connect()?.read(0, u32::try_from(MIB)?)?;
            ensure!(current == disk.content()[..index(MIB)]);
            Ok(())
        },
    )
}

#[test]
fn snapshots_follow_their_disk_through_a_move_and_its_return() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let mut known = snapshots(&disk, 3)?;
        cluster.move_to("db", "birch")?;
        disk.ensure_snapshots("birch", &known)?;
        disk.delete_snapshot(&known.remove(1).0)?;
        known.push(disk.snapshot("away")?);
        cluster.move_to("db", "ash")?;
        disk.change()?;
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn snapshots_follow_their_disk_through_a_promotion_and_a_failover() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let mut known = snapshots(&disk, 2)?;
        disk.protect("--to birch --sync")?;
        known.push(disk.snapshot("protected")?);
        cluster.operate("standby promote db")?;
        disk.ensure_snapshots("birch", &known)?;

        disk.await_standby()?;
        known.push(disk.snapshot("promoted")?);
        cluster.node("birch").kill();
        cluster.operate("standby promote db")?;
        disk.change()?;
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn an_owner_that_is_rebuilt_gets_its_snapshots_back() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, ash) = (KnownDisk::create(cluster, "db", "")?, cluster.node("ash"));
        disk.protect("--to birch --sync")?;
        let known = snapshots(&disk, 3)?;
        wait_until("the standby to be in sync", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["standby"]["can_promote"] == true)
        })?;
        ash.wipe()?;
        ash.start()?;
        wait_for("the disk to be served", TIMEOUT, || disk.change())?;
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn a_snapshot_that_the_standby_lacks_is_taken_with_exit_3() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        cluster.node("birch").kill();
        let taken = cluster
            .cli()
            .run(&["snapshot", "create", "db", "--name", "monday"]);
        let error = taken.err().context("it has exited 0")?;
        ensure!(
            error.code == Some(3) && error.message.contains("on birch lacks it"),
            "{error}"
        );
        disk.ensure_snapshots("ash", &[("monday".into(), disk.content())])
    })
}

/// Takes a snapshot of a disk that is full of data, and overwrites half of that.
fn large_snapshot(disk: &KnownDisk, name: &str) -> Result<Known> {
    let pieces = |bytes: u64| (0..bytes / MIB).map(|piece| (piece * MIB, MIB));
    disk.write(pieces(SIZE_BYTES))?;
    let known = disk.snapshot(name)?;
    disk.write(pieces(SIZE_BYTES / 2)).map(|()| known)
}

#[test]
fn a_move_is_ready_only_with_its_snapshots_and_a_return_does_not_send_them_again() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        let known = [large_snapshot(&disk, "monday")?];
        let held = cluster.hold("db", "birch")?;
        let layers = cluster.node("birch").data_files()?.into_iter();
        let layers = layers.filter(|it| it.to_string_lossy().contains("/layer."));
        let layer_bytes: u64 = layers
            .filter_map(|it| it.metadata().ok())
            .map(|it| it.len())
            .sum();
        ensure!(layer_bytes >= SIZE_BYTES / 2, "only {layer_bytes} bytes");
        cluster.operate(&format!("move abort {}", held.id))?;

        cluster.operate("evacuate --host ash --wait")?;
        let moves = cluster.operate("move list")?;
        let bytes = moves
            .as_array()
            .context("no list")?
            .iter()
            .filter(|it| it["state"] == "completed");
        let bytes: u64 = bytes.filter_map(|it| it["bytes_sent"].as_u64()).sum();
        ensure!(bytes >= SIZE_BYTES * 3 / 2, "{moves}");
        cluster.operate("host uncordon ash")?;
        let back = cluster.move_to("db", "ash")?;
        ensure!(back.bytes_sent < SIZE_BYTES / 8, "{back:?}");
        disk.change()?;
        disk.ensure_snapshots("ash", &known)
    })
}

#[test]
fn a_standby_that_has_lost_its_layers_gets_them_again_by_itself() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, birch) = (KnownDisk::create(cluster, "db", "")?, cluster.node("birch"));
        disk.protect("--to birch --sync")?;
        let known = snapshots(&disk, 2)?;
        birch.stop()?;
        let list = cluster.image("db", "birch")?.with_file_name("history");
        std::fs::remove_file(&list)?;
        birch.start()?;
        wait_until("the standby to hold them", TIMEOUT, || {
            let listed = cluster.operate("snapshot list db")?;
            Ok(list.exists() && listed[0]["disks"][0]["hosts"][1] == "birch")
        })?;
        disk.await_standby()?;
        cluster.operate("standby promote db")?;
        disk.ensure_snapshots("birch", &known)
    })
}

#[test]
fn snapshots_outlast_a_change_of_their_files_mode() -> Result<()> {
    with_cluster(|cluster| {
        let (disk, ash) = (KnownDisk::create(cluster, "db", "")?, cluster.node("ash"));
        let known = snapshots(&disk, 2)?;
        let image = cluster.image("db", "ash")?;
        ash.stop()?;
        for file in std::fs::read_dir(image.parent().context("no directory")?)? {
            let path = file?.path();
            std::fs::set_permissions(&path, path.metadata()?.permissions())?;
        }
        ash.start()?;
        wait_for("the disk to be served", TIMEOUT, || disk.change())?;
        disk.ensure_snapshots("ash", &known)
    })
}
